//! Repeats a slow or failed request on another source.

use std::time::Duration;

use futures::FutureExt;
use futures::future::select;
use pagevec_error::{ErrorCode, Result};

/// Returns the first success of `primary` and `fallback`, or the last error. `fallback` starts when
/// `primary` fails or has taken `delay`. A lost head is final, because another node may know fewer versions.
pub async fn race_with_fallback<T>(
    primary: impl Future<Output = Result<T>> + Send,
    delay: Duration,
    fallback: impl Future<Output = Result<T>> + Send,
) -> Result<T> {
    let mut primary = primary.boxed();
    let should_fall_back =
        |result: &Result<T>| result.as_ref().is_err_and(|error| error.code != ErrorCode::HeadLost);
    let (result, other) = match tokio::time::timeout(delay, &mut primary).await {
        Ok(result) if should_fall_back(&result) => return fallback.await,
        Ok(result) => return result,
        Err(_) => select(primary, fallback.boxed()).await.factor_first(),
    };
    if should_fall_back(&result) { other.await } else { result }
}
