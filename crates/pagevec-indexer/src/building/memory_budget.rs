//! The memory that all namespaces share on one indexer.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

/// Fraction of an indexer's memory that all steps together may reserve. Transfers and schedulers use the rest.
const STEP_MEMORY_FRACTION: f64 = 0.7;
/// Fraction of an indexer's memory that one build may take. The rest is for flushes and transfers.
pub const BUILD_MEMORY_FRACTION: f64 = 0.5;
/// Fraction of an indexer's memory for one [`SelectBudget`].
const SELECT_MEMORY_FRACTION: f64 = 0.125;
/// Fraction of an indexer's memory for the parts that it copies to the record mirror.
const MIRROR_MEMORY_FRACTION: f64 = 0.03;
const MAX_TRANSFER_CONCURRENCY: u64 = 48;
const MAX_TRANSFER_BYTES: u64 = 1 << 30;

pub struct MemoryBudget {
    pub memory_bytes: u64,
    /// In KiB.
    step_memory: Arc<Semaphore>,
    /// The part of `step_memory` that is open to steps that are not urgent.
    background_memory: Arc<Semaphore>,
    /// Separate from `step_memory`, so that a slow mirror delays no build, and a long build no copy.
    mirror_memory: Arc<Semaphore>,
}

fn convert_to_kib(byte_count: u64, fraction: f64) -> u32 {
    (byte_count as f64 * fraction / 1024.0) as u32
}

impl MemoryBudget {
    pub fn new(memory_bytes: u64) -> Self {
        let create_semaphore =
            |fraction| Arc::new(Semaphore::new(convert_to_kib(memory_bytes, fraction) as usize));
        Self {
            memory_bytes,
            step_memory: create_semaphore(STEP_MEMORY_FRACTION),
            background_memory: create_semaphore(BUILD_MEMORY_FRACTION),
            mirror_memory: create_semaphore(MIRROR_MEMORY_FRACTION),
        }
    }

    /// Waits until `byte_count` is free.
    pub async fn reserve_memory(&self, byte_count: u64, is_urgent: bool) -> Vec<OwnedSemaphorePermit> {
        let kib_count =
            convert_to_kib(byte_count, 1.0).min(convert_to_kib(self.memory_bytes, BUILD_MEMORY_FRACTION));
        let mut permits = Vec::new();
        for semaphore in [&self.background_memory, &self.step_memory].into_iter().skip(is_urgent.into()) {
            let permit = semaphore.clone().acquire_many_owned(kib_count).await;
            permits.push(permit.expect("the semaphore is never closed"));
        }
        permits
    }

    /// Waits until `byte_count` is free for a copy to the record mirror.
    pub async fn reserve_mirror_memory(&self, byte_count: u64) -> SemaphorePermit<'_> {
        let kib_count =
            convert_to_kib(byte_count, 1.0).min(convert_to_kib(self.memory_bytes, MIRROR_MEMORY_FRACTION));
        self.mirror_memory.acquire_many(kib_count).await.expect("the semaphore is never closed")
    }

    /// Returns the memory that one step may take.
    pub fn get_build_bytes(&self) -> u64 {
        (self.memory_bytes as f64 * BUILD_MEMORY_FRACTION) as u64
    }

    /// Returns the memory for the objects that one step has in flight.
    pub fn get_transfer_bytes(&self) -> u64 {
        MAX_TRANSFER_BYTES.min(self.memory_bytes / 24)
    }

    /// Returns how many objects of `byte_count` one step transfers at a time.
    pub fn get_transfer_concurrency(&self, byte_count: u64) -> usize {
        (self.get_transfer_bytes() / byte_count.max(1)).clamp(1, MAX_TRANSFER_CONCURRENCY) as usize
    }
}

/// The memory of the requests that resolve ids to positions.
pub struct SelectBudget {
    pub max_bytes: u64,
    /// In KiB.
    free_memory: Semaphore,
}

impl SelectBudget {
    pub fn new(indexer_memory_bytes: u64) -> Self {
        let kib_count = convert_to_kib(indexer_memory_bytes, SELECT_MEMORY_FRACTION);
        Self { max_bytes: u64::from(kib_count) << 10, free_memory: Semaphore::new(kib_count as usize) }
    }

    /// Waits until `byte_count` is free.
    pub async fn reserve_memory(&self, byte_count: u64) -> SemaphorePermit<'_> {
        let kib_count = convert_to_kib(byte_count.min(self.max_bytes), 1.0);
        self.free_memory.acquire_many(kib_count).await.expect("the semaphore is never closed")
    }
}
