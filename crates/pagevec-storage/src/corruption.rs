//! Recovery from bytes that were corrupted in transit.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::scheduler::RequestKind;
use crate::{FailedTransfer, Store};

/// The same failure in this many attempts shows that the stored bytes are corrupt.
const MAX_EQUAL_FAILURE_COUNT: usize = 4;
/// Bounds the reads of an operation that meets many corrupt objects.
const MAX_ATTEMPT_COUNT: usize = 32;

tokio::task_local! {
    /// The largest download of the repeated attempts of the innermost [`retry_on_corruption`].
    static LARGEST_REREAD: Arc<Mutex<Option<(Store, FailedTransfer)>>>;
}

/// Repeats `read_and_decode` while it fails with an error that satisfies `is_corrupt`, until one error has
/// occurred four times. An attempt can have many reads, and damage in transit hits another one each time.
///
/// Range reads that a repeated attempt starts in this task bypass the block cache and replace its entries, so
/// corrupt bytes do not stay cached. After four failures, the largest of those downloads counts as a failed transfer
/// of [`Store::take_failed_transfer`], because only a probe distinguishes a faulty link from a corrupt object.
pub async fn retry_on_corruption<T, E: PartialEq + Clone, F: Future<Output = Result<T, E>>>(
    is_corrupt: impl Fn(&E) -> bool,
    mut read_and_decode: impl FnMut() -> F,
) -> Result<T, E> {
    let (mut errors, mut largest_reread) = (Vec::new(), None);
    loop {
        let attempt = read_and_decode();
        let result = if errors.is_empty() {
            attempt.await
        } else {
            LARGEST_REREAD.scope(Arc::clone(largest_reread.get_or_insert_default()), attempt).await
        };
        let Some(error) = result.as_ref().err().filter(|error| is_corrupt(error)) else { return result };
        metrics::counter!("pagevec_store_corrupt_reads_total").increment(1);
        errors.push(error.clone());
        if errors.len() == MAX_EQUAL_FAILURE_COUNT
            && let Some((store, transfer)) = largest_reread.take().and_then(|reread| reread.lock().take())
        {
            store.record_failed_transfer(transfer);
        }
        let equal_count = errors.iter().filter(|&other| other == error).count();
        if equal_count == MAX_EQUAL_FAILURE_COUNT || errors.len() == MAX_ATTEMPT_COUNT {
            return result;
        }
    }
}

/// Returns true inside a repeated attempt of [`retry_on_corruption`].
pub(crate) fn is_rereading() -> bool {
    LARGEST_REREAD.try_with(|_| ()).is_ok()
}

/// Records a download of `byte_count` bytes of `key`, if it is part of a repeated attempt of [`retry_on_corruption`].
pub(crate) fn record_reread(store: &Store, key: &str, byte_count: u64) {
    _ = LARGEST_REREAD.try_with(|largest| {
        let mut largest = largest.lock();
        if largest.as_ref().is_none_or(|(_, transfer)| transfer.byte_count < byte_count) {
            *largest = Some((store.clone(), FailedTransfer::new(RequestKind::Get, key, byte_count)));
        }
    });
}
