//! Polling and retries for setup and audit steps. Measured requests are never retried.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};

use crate::history::Failure;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_TIMEOUT: Duration = Duration::from_secs(300);

/// Polls `condition` until it is true. `description` completes "timed out waiting until".
pub async fn wait_until(
    description: &str,
    timeout: Duration,
    mut condition: impl AsyncFnMut() -> Result<bool>,
) -> Result<()> {
    let start = Instant::now();
    while !condition().await? {
        if start.elapsed() > timeout {
            bail!("timed out after {timeout:?} waiting until {description}");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Repeats an idempotent request while it fails for a reason other than its content.
pub async fn retry_request<T, F>(mut send: impl FnMut() -> F) -> Result<T, Failure>
where
    F: Future<Output = Result<T, Failure>>,
{
    let start = Instant::now();
    loop {
        match send().await {
            Err(failure)
                if start.elapsed() < RETRY_TIMEOUT
                    && failure.code != Failure::MALFORMED_RESPONSE
                    && failure.status.is_none_or(|status| status == 429 || status >= 500) =>
            {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}
