//! The one deadline that all reads and waits of a query share.

use std::time::Duration;

use tokio::time::Instant;

tokio::task_local! {
    static DEADLINE: Instant;
}

/// Makes `deadline` the limit of [`compute_deadline`] inside `query`.
pub(super) fn set_query_deadline<F: Future>(deadline: Instant, query: F) -> impl Future<Output = F::Output> {
    DEADLINE.scope(deadline, query)
}

/// Returns the end of `timeout`, or the deadline of the current query if that is earlier.
pub(crate) fn compute_deadline(timeout: Duration) -> Instant {
    let end = Instant::now() + timeout;
    DEADLINE.try_get().map_or(end, |deadline| deadline.min(end))
}
