//! Bounded retries of maintenance steps.

use std::time::Duration;

use pagevec_error::Result;
use pagevec_storage::Environment;

const MAX_ATTEMPT_COUNT: u32 = 6;

/// Repeats `attempt` a bounded number of times while it fails with a transient or corruption error.
pub async fn retry_transient<T, F>(
    environment: &Environment,
    delay: Duration,
    attempt: impl Fn() -> F,
) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    for attempt_count in 1..MAX_ATTEMPT_COUNT {
        match attempt().await {
            Err(error) if error.is_transient() || error.is_corrupt() => {
                tracing::debug!(%error, attempt_count, "retrying a maintenance step");
                tokio::time::sleep(environment.add_jitter(delay * attempt_count)).await;
            }
            result => return result,
        }
    }
    attempt().await
}
