//! Hedged requests: the race, the estimate of its delay, and the budget of extra requests.

mod budget;
mod latency;

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};

pub use self::budget::Budget;
pub use self::latency::{HedgePolicy, LatencyTracker};

/// Awaits `primary`. If `trigger` completes first, also runs the future of `start_hedge`, and returns the first
/// result that satisfies `is_final`, or else the last result. The other future is dropped.
///
/// A `trigger` that never completes declines the hedge, for example when its [`Budget`] is exhausted.
pub async fn send_hedged<T, F: Future<Output = T>>(
    mut primary: impl Future<Output = T> + Unpin,
    trigger: impl Future<Output = ()>,
    start_hedge: impl FnOnce() -> F,
    is_final: impl Fn(&T) -> bool,
) -> T {
    if let Either::Left((result, _)) = select(&mut primary, pin!(trigger)).await {
        return result;
    }
    // Few requests are hedged, so the hedge does not enlarge this future.
    let (result, other) = match select(primary, Box::pin(start_hedge())).await {
        Either::Left((result, hedge)) => (result, Either::Left(hedge)),
        Either::Right((result, primary)) => (result, Either::Right(primary)),
    };
    if is_final(&result) { result } else { other.await }
}

/// Hedges `primary` with `fallback` after `delay`, or as soon as `primary` has a result that is not final.
pub async fn send_with_fallback<T>(
    primary: impl Future<Output = T> + Unpin,
    delay: Duration,
    fallback: impl Future<Output = T>,
    is_final: impl Fn(&T) -> bool,
) -> T {
    let mut fallback = Some(fallback);
    let start_hedge = || fallback.take().expect("a hedge starts once");
    let result = send_hedged(primary, tokio::time::sleep(delay), start_hedge, &is_final).await;
    match fallback {
        Some(fallback) if !is_final(&result) => fallback.await,
        _ => result,
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    const DELAY: Duration = Duration::from_secs(10);

    async fn respond_after((seconds, result): (u64, Result<u8, u8>)) -> Result<u8, u8> {
        sleep(Duration::from_secs(seconds)).await;
        result
    }

    #[tokio::test(start_paused = true)]
    async fn first_final_result_or_last_result_is_returned() {
        // Each is a latency in seconds and a result.
        for (primary, hedge, expected, expected_with_fallback) in [
            ((3, Ok(1)), (5, Ok(2)), (3, Ok(1)), None),
            ((3, Err(1)), (5, Ok(2)), (3, Err(1)), Some((8, Ok(2)))),
            ((12, Ok(1)), (5, Ok(2)), (12, Ok(1)), None),
            ((12, Err(1)), (5, Ok(2)), (15, Ok(2)), None),
            ((40, Ok(1)), (5, Ok(2)), (15, Ok(2)), None),
            ((40, Ok(1)), (5, Err(2)), (40, Ok(1)), None),
            ((40, Err(1)), (5, Err(2)), (40, Err(1)), None),
        ] {
            let (start, start_hedge) = (Instant::now(), || respond_after(hedge));
            let result =
                send_hedged(pin!(respond_after(primary)), sleep(DELAY), start_hedge, Result::is_ok).await;
            assert_eq!((start.elapsed().as_secs(), result), expected);

            let start = Instant::now();
            let result =
                send_with_fallback(pin!(respond_after(primary)), DELAY, start_hedge(), Result::is_ok).await;
            assert_eq!((start.elapsed().as_secs(), result), expected_with_fallback.unwrap_or(expected));
        }
    }
}
