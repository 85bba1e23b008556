//! Bounds on the version loads of all namespaces of one node.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// These bytes arrive within the timeout of one warming read on a link of about 0.6 MB/s.
const MAX_LOG_READ_BYTES: u64 = 8 << 20;
/// A quarter of the memory that a process needs beyond `--memory`.
const MAX_PINNED_BYTES: u64 = 256 << 20;

/// The permits of the namespace and of the node.
pub(super) type BytePermit = [OwnedSemaphorePermit; 2];

/// Admits work by its size, in the order of arrival. One namespace holds or queues for at most `namespace_bytes` of the
/// capacity, so that its slow work leaves the rest to others. Larger work counts as `namespace_bytes`.
#[derive(Clone)]
pub(super) struct ByteSemaphore {
    semaphore: Arc<Semaphore>,
    namespace_semaphores: Arc<Mutex<FxHashMap<String, Weak<Semaphore>>>>,
    namespace_bytes: u64,
}

impl ByteSemaphore {
    fn new(capacity_bytes: u64, namespace_bytes: u64) -> Self {
        let semaphore = Semaphore::new(capacity_bytes as usize).into();
        Self { semaphore, namespace_semaphores: Arc::default(), namespace_bytes }
    }

    fn open_namespace_semaphore(&self, namespace: &str) -> Arc<Semaphore> {
        let mut semaphores = self.namespace_semaphores.lock();
        semaphores.get(namespace).and_then(Weak::upgrade).unwrap_or_else(|| {
            let semaphore = Arc::new(Semaphore::new(self.namespace_bytes as usize));
            semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
            semaphores.insert(namespace.to_owned(), Arc::downgrade(&semaphore));
            semaphore
        })
    }

    pub async fn acquire_bytes(&self, namespace: &str, byte_count: u64) -> BytePermit {
        let permit_count = byte_count.min(self.namespace_bytes) as u32;
        let acquire_permit = |semaphore: Arc<Semaphore>| async move {
            semaphore.acquire_many_owned(permit_count).await.expect("the semaphore is never closed")
        };
        let namespace_permit = acquire_permit(self.open_namespace_semaphore(namespace)).await;
        [namespace_permit, acquire_permit(self.semaphore.clone()).await]
    }
}

#[derive(Clone)]
pub struct LoadLimits {
    /// The sections of large logs that are in flight.
    pub(super) log_reads: ByteSemaphore,
    /// The pinned versions that are being loaded, or read by the queries that have waited for that load. The page cache
    /// may have no room for them.
    pub(super) pinned_versions: ByteSemaphore,
    pub(super) log_loads: Arc<LogLoads>,
}

/// The loads of the logs of current versions.
#[derive(Default)]
pub(super) struct LogLoads {
    /// The memory of those in progress.
    pub byte_count: AtomicU64,
    /// Rises with each section that a large load has read.
    pub section_count: AtomicU64,
    /// The large loads that do not fit, in the order of arrival.
    pub queue: tokio::sync::Mutex<()>,
}

impl LoadLimits {
    pub fn new(memory_bytes: u64) -> Self {
        let pinned_bytes = MAX_PINNED_BYTES.min(memory_bytes);
        Self {
            log_reads: ByteSemaphore::new(MAX_LOG_READ_BYTES, MAX_LOG_READ_BYTES / 2),
            // With a share above half, at most one admitted version exceeds its permit.
            pinned_versions: ByteSemaphore::new(pinned_bytes, pinned_bytes / 4 * 3),
            log_loads: Arc::default(),
        }
    }
}
