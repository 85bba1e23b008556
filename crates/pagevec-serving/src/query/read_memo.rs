//! The decoded range reads that the rounds of one request share.

use std::hash::Hash;
use std::sync::Arc;

use futures::TryFutureExt;
use futures::future::{Either, Ready, ready};
use pagevec_error::Result;
use pagevec_storage::{SharedLoad, SingleFlight, WakeFilter};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Keeps the result of each successful read. It keeps no unfinished read alive, because one that is not polled would
/// retain its permits of the store client.
pub(super) struct ReadMemo<K, T> {
    unfinished_reads: SingleFlight<K, Result<T>>,
    results: Arc<Mutex<FxHashMap<K, T>>>,
}

impl<K, T> Default for ReadMemo<K, T> {
    fn default() -> Self {
        Self { unfinished_reads: SingleFlight::default(), results: Arc::default() }
    }
}

impl<K: Clone + Eq + Hash + Send + 'static, T: Clone + Send + Sync + 'static> ReadMemo<K, T> {
    /// Returns the result or the unfinished read of `key`. If there is neither, calls `start_read`.
    pub fn join_read<F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        key: K,
        start_read: impl FnOnce(&K) -> F,
    ) -> Either<Ready<Result<T>>, SharedLoad<Result<T>>> {
        if let Some(result) = self.results.lock().get(&key) {
            return Either::Left(ready(Ok(result.clone())));
        }
        Either::Right(self.unfinished_reads.join_load(key, |key| {
            let (read, key, results) = (start_read(key), key.clone(), self.results.clone());
            // Each wakeup of a round polls all of its reads.
            WakeFilter::new(read).inspect_ok(move |result| _ = results.lock().insert(key, result.clone()))
        }))
    }
}
