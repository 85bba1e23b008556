//! Bounds the number of namespaces that one indexer works on at once, and with it their memory and connections.

use std::future::pending;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::scheduling::flush_policy::LogSize;

const MEMORY_BYTES_PER_PERMIT: u64 = 32 << 20;
const MIN_PERMIT_COUNT: u64 = 4;
const MAX_PERMIT_COUNT: u64 = 128;
/// A full log has 128 MiB, and about as much again in tables. Builds need the other half of the memory.
const MEMORY_BYTES_PER_LARGE_LOG: u64 = 512 << 20;
/// One slow flush must not stop those of all other namespaces.
const MIN_LARGE_LOG_COUNT: u64 = 2;
/// A garbage collection pass can list 32 prefixes at once, so it counts as this many jobs.
const JOBS_PER_GC_PASS: usize = 4;

/// The queues that all namespaces share.
pub struct AdmissionQueues {
    /// For flushes and the starts of terms. Thousands of small logs do not delay a medium one, nor those a large one.
    small_logs: Arc<Semaphore>,
    medium_logs: Arc<Semaphore>,
    large_logs: Arc<Semaphore>,
    /// For namespaces without regions. The few with regions use the workers of all indexers.
    pub compactions: Arc<Semaphore>,
    pub gc_passes: Arc<Semaphore>,
    /// See [`crate::scheduling::stalled_terms`].
    pub stalled_terms: Arc<Semaphore>,
}

impl AdmissionQueues {
    pub fn new(memory_bytes: u64) -> Self {
        let count =
            (memory_bytes / MEMORY_BYTES_PER_PERMIT).clamp(MIN_PERMIT_COUNT, MAX_PERMIT_COUNT) as usize;
        let [small_logs, medium_logs, compactions, stalled_terms, gc_passes] =
            [count, count, count, count, 1 + count / JOBS_PER_GC_PASS]
                .map(|count| Arc::new(Semaphore::new(count)));
        let large_count = (memory_bytes / MEMORY_BYTES_PER_LARGE_LOG).max(MIN_LARGE_LOG_COUNT);
        let large_logs = Arc::new(Semaphore::new(large_count as usize));
        Self { small_logs, medium_logs, large_logs, compactions, gc_passes, stalled_terms }
    }
}

pub async fn acquire_permit(queue: Arc<Semaphore>) -> OwnedSemaphorePermit {
    queue.acquire_owned().await.expect("the semaphore is never closed")
}

/// Runs `task` with a permit of `queue`.
pub async fn run_admitted<F: Future + Unpin>(queue: Arc<Semaphore>, task: F) -> F::Output {
    let _permit = acquire_permit(queue).await;
    task.await
}

/// One namespace's position in the queue for its log size. It changes queues as the log grows.
#[derive(Default)]
pub struct FlushAdmission {
    request: Option<(LogSize, BoxFuture<'static, OwnedSemaphorePermit>)>,
    /// The caller holds it while it works.
    pub permit: Option<OwnedSemaphorePermit>,
}

impl FlushAdmission {
    /// Returns whether the namespace may proceed. Otherwise it stays queued.
    pub fn try_admit(&mut self, queues: &AdmissionQueues, log_size: LogSize) -> bool {
        let request = self.request.take().filter(|(queued_size, _)| *queued_size == log_size);
        if self.permit.is_some() {
            return true;
        }
        let queue = match log_size {
            LogSize::Small => &queues.small_logs,
            LogSize::Medium => &queues.medium_logs,
            LogSize::Large => &queues.large_logs,
        };
        let mut request = request.unwrap_or_else(|| (log_size, acquire_permit(queue.clone()).boxed()));
        self.permit = (&mut request.1).now_or_never();
        self.request = self.permit.is_none().then_some(request);
        self.permit.is_some()
    }

    /// Completes when a queued namespace gets its permit. Cancelling it keeps the position.
    pub async fn wait_for_permit(&mut self) {
        let Some((_, acquisition)) = &mut self.request else { return pending().await };
        self.permit = Some(acquisition.await);
        self.request = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_logs_are_admitted_by_the_memory_and_delay_no_other() {
        let (queues, mut admissions) = (AdmissionQueues::new(2 << 30), <[FlushAdmission; 24]>::default());
        let results = admissions.each_mut().map(|admission| admission.try_admit(&queues, LogSize::Large));
        assert_eq!(results, std::array::from_fn(|index| index < 4));
        assert!(FlushAdmission::default().try_admit(&queues, LogSize::Medium));
        admissions[0].permit = None;
        assert!(admissions[4].try_admit(&queues, LogSize::Large));
    }
}
