//! Bounds the number of namespaces that one indexer works on at once, and with it their memory and connections.

use std::future::pending;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::flush_policy::LogSize;

const MEMORY_BYTES_PER_PERMIT: u64 = 32 << 20;
const MIN_PERMIT_COUNT: u64 = 4;
const MAX_PERMIT_COUNT: u64 = 128;
/// A garbage collection pass can list 32 prefixes at once, so it counts as this many jobs.
const JOBS_PER_GC_PASS: usize = 4;

/// The queues that all namespaces share.
pub struct AdmissionQueues {
    /// For flushes and the starts of terms. Thousands of small logs do not delay a medium one, and a large one
    /// needs no permit.
    small_logs: Arc<Semaphore>,
    medium_logs: Arc<Semaphore>,
    /// For namespaces without regions. The few with regions use the workers of all indexers.
    pub compactions: Arc<Semaphore>,
    pub gc_passes: Arc<Semaphore>,
}

impl AdmissionQueues {
    pub fn new(memory_bytes: u64) -> Self {
        let count =
            (memory_bytes / MEMORY_BYTES_PER_PERMIT).clamp(MIN_PERMIT_COUNT, MAX_PERMIT_COUNT) as usize;
        let [small_logs, medium_logs, compactions, gc_passes] =
            [count, count, count, 1 + count / JOBS_PER_GC_PASS].map(|count| Arc::new(Semaphore::new(count)));
        Self { small_logs, medium_logs, compactions, gc_passes }
    }
}

async fn acquire_permit(queue: Arc<Semaphore>) -> OwnedSemaphorePermit {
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
        if self.permit.is_some() || log_size == LogSize::Large {
            return true;
        }
        let queue = if log_size == LogSize::Small { &queues.small_logs } else { &queues.medium_logs };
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
