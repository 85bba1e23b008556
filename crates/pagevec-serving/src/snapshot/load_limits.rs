//! Bounds on the version loads of all namespaces of one node.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// These bytes arrive within the timeout of one warming read on a link of about 0.6 MB/s.
const MAX_LOG_READ_BYTES: u64 = 8 << 20;
/// A quarter of the memory that a process needs beyond `--memory`.
const MAX_PINNED_BYTES: u64 = 256 << 20;

/// Admits work by its size, in the order of arrival. Work that exceeds the capacity runs alone.
#[derive(Clone)]
pub(super) struct ByteSemaphore {
    semaphore: Arc<Semaphore>,
    capacity_bytes: u64,
}

impl ByteSemaphore {
    fn new(capacity_bytes: u64) -> Self {
        Self { semaphore: Semaphore::new(capacity_bytes as usize).into(), capacity_bytes }
    }

    pub async fn acquire_bytes(&self, byte_count: u64) -> OwnedSemaphorePermit {
        let permit_count = byte_count.min(self.capacity_bytes) as u32;
        self.semaphore.clone().acquire_many_owned(permit_count).await.expect("the semaphore is never closed")
    }
}

#[derive(Clone)]
pub struct LoadLimits {
    /// The sections of large logs that are in flight.
    pub(super) log_reads: ByteSemaphore,
    /// The pinned versions that are being loaded, or read by the queries that have waited for that load. The page cache
    /// may have no room for them.
    pub(super) pinned_versions: ByteSemaphore,
}

impl LoadLimits {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            log_reads: ByteSemaphore::new(MAX_LOG_READ_BYTES),
            pinned_versions: ByteSemaphore::new(MAX_PINNED_BYTES.min(memory_bytes)),
        }
    }
}
