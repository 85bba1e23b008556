//! The `rerank_by` field of a multi-query, which merges its lists of rows by reciprocal rank fusion.

use std::num::NonZeroU32;

use pagevec_index::RankFusion;
use serde::Deserialize;
use serde_json::Value as Json;

use crate::http::ApiError;

const DEFAULT_RANK_CONSTANT: u32 = 60;
/// Bounds a weight and its inverse, so that no score overflows or becomes 0.
const MAX_WEIGHT: f64 = 1e9;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct RrfOptions {
    rank_constant: Option<NonZeroU32>,
    weights: Option<Vec<f64>>,
}

pub(super) fn parse_fusion(
    rerank_by: &Json,
    query_count: usize,
    offset: usize,
    limit: usize,
) -> Result<RankFusion, ApiError> {
    let options = match rerank_by.as_array().map(Vec::as_slice) {
        Some([name]) if name == "RRF" => RrfOptions::default(),
        Some([name, options @ Json::Object(_)]) if name == "RRF" => serde_path_to_error::deserialize(options)
            .map_err(|error| ApiError::invalid(format!("rerank_by: {:.400}", error.to_string())))?,
        _ => {
            return Err(ApiError::unsupported(
                r#"this rerank_by is not supported; use ["RRF"], or ["RRF", options] with rank_constant and weights"#,
            ));
        }
    };
    let weights = options.weights.unwrap_or_else(|| vec![1.0; query_count]);
    if weights.len() != query_count {
        let message = format!("rerank_by has {} weights for {query_count} queries", weights.len());
        return Err(ApiError::invalid(message));
    }
    if let Some(weight) = weights.iter().find(|weight| !(1.0 / MAX_WEIGHT..=MAX_WEIGHT).contains(*weight)) {
        return Err(ApiError::invalid(format!(
            "rerank_by: weights must be between {:e} and {MAX_WEIGHT:e}, got {weight}",
            1.0 / MAX_WEIGHT
        )));
    }
    let rank_constant = options.rank_constant.map_or(DEFAULT_RANK_CONSTANT, NonZeroU32::get);
    Ok(RankFusion { rank_constant, weights, offset, limit })
}
