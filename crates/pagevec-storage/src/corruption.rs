//! Recovery from bytes that were corrupted in transit.

const MAX_ATTEMPT_COUNT: usize = 4;

tokio::task_local! {
    static IS_REREADING: ();
}

/// Repeats `read_and_decode` while it fails with an error that satisfies `is_corrupt`, up to four attempts.
///
/// Range reads that a repeated attempt starts in this task bypass the block cache and replace its entries, so
/// corrupt bytes do not stay cached.
pub async fn retry_on_corruption<T, E, F: Future<Output = Result<T, E>>>(
    is_corrupt: impl Fn(&E) -> bool,
    mut read_and_decode: impl FnMut() -> F,
) -> Result<T, E> {
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        let attempt = read_and_decode();
        let result = if attempt_count == 1 { attempt.await } else { IS_REREADING.scope((), attempt).await };
        if !result.as_ref().is_err_and(&is_corrupt) {
            return result;
        }
        metrics::counter!("pagevec_store_corrupt_reads_total").increment(1);
        if attempt_count == MAX_ATTEMPT_COUNT {
            return result;
        }
    }
}

/// Returns true inside a repeated attempt of [`retry_on_corruption`].
pub(crate) fn is_rereading() -> bool {
    IS_REREADING.try_with(|()| ()).is_ok()
}
