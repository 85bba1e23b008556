//! The `consistency` field of a query.

use std::time::Duration;

use serde::Deserialize;

use crate::http::ApiError;

const DEFAULT_MAX_STALENESS_SECONDS: u64 = 10;
const MAX_STALENESS_SECONDS: u64 = 60;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Consistency {
    level: Option<ConsistencyLevel>,
    max_staleness_seconds: Option<u64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ConsistencyLevel {
    Strong,
    Eventual,
}

/// Returns the age up to which the query may reuse a version check, or `None` for a strong read.
pub(super) fn parse_max_staleness(consistency: Option<Consistency>) -> Result<Option<Duration>, ApiError> {
    let Consistency { level, max_staleness_seconds } = consistency.unwrap_or_default();
    match (level, max_staleness_seconds) {
        (Some(ConsistencyLevel::Eventual), seconds) => match seconds.unwrap_or(DEFAULT_MAX_STALENESS_SECONDS)
        {
            seconds @ ..=MAX_STALENESS_SECONDS => Ok(Some(Duration::from_secs(seconds))),
            seconds => Err(ApiError::invalid(format!(
                "consistency.max_staleness_seconds must be at most {MAX_STALENESS_SECONDS}, got {seconds}"
            ))),
        },
        (_, Some(_)) => {
            Err(ApiError::invalid(r#"consistency.max_staleness_seconds needs the level "eventual""#))
        }
        (_, None) => Ok(None),
    }
}
