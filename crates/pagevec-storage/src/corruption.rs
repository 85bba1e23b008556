//! Recovery from bytes that were corrupted in transit.

/// The same failure in this many attempts shows that the stored bytes are corrupt.
const MAX_EQUAL_FAILURE_COUNT: usize = 4;
/// Bounds the reads of an operation that meets many corrupt objects.
const MAX_ATTEMPT_COUNT: usize = 32;

tokio::task_local! {
    static IS_REREADING: ();
}

/// Repeats `read_and_decode` while it fails with an error that satisfies `is_corrupt`, until one error has
/// occurred four times. An attempt can have many reads, and damage in transit hits another one each time.
///
/// Range reads that a repeated attempt starts in this task bypass the block cache and replace its entries, so
/// corrupt bytes do not stay cached.
pub async fn retry_on_corruption<T, E: PartialEq + Clone, F: Future<Output = Result<T, E>>>(
    is_corrupt: impl Fn(&E) -> bool,
    mut read_and_decode: impl FnMut() -> F,
) -> Result<T, E> {
    let mut errors = Vec::new();
    loop {
        let attempt = read_and_decode();
        let result = if errors.is_empty() { attempt.await } else { IS_REREADING.scope((), attempt).await };
        let Some(error) = result.as_ref().err().filter(|error| is_corrupt(error)) else { return result };
        metrics::counter!("pagevec_store_corrupt_reads_total").increment(1);
        errors.push(error.clone());
        let equal_count = errors.iter().filter(|&other| other == error).count();
        if equal_count == MAX_EQUAL_FAILURE_COUNT || errors.len() == MAX_ATTEMPT_COUNT {
            return result;
        }
    }
}

/// Returns true inside a repeated attempt of [`retry_on_corruption`].
pub(crate) fn is_rereading() -> bool {
    IS_REREADING.try_with(|()| ()).is_ok()
}
