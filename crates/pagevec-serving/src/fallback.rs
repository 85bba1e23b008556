//! Repeats a slow or failed request on another source.

use std::time::Duration;

use futures::FutureExt;
use pagevec_error::{ErrorCode, Result};
use pagevec_storage::send_with_fallback;

/// Returns the first success of `primary` and `fallback`, or the last error. `fallback` starts when
/// `primary` fails or has taken `delay`. A lost head is final, because another node may know fewer versions.
pub fn race_with_fallback<'a, T: 'a>(
    primary: impl Future<Output = Result<T>> + Send + 'a,
    delay: Duration,
    fallback: impl Future<Output = Result<T>> + Send + 'a,
) -> impl Future<Output = Result<T>> + 'a {
    let is_final =
        |result: &Result<T>| !result.as_ref().is_err_and(|error| error.code != ErrorCode::HeadLost);
    // Each async function that takes a future by value holds it twice, and races are nested.
    send_with_fallback(primary.boxed(), delay, fallback.boxed(), is_final)
}
