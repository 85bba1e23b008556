//! Bounds the batches of long operations that a node loads or executes at once.
//!
//! A costly pattern or a stalled load keeps a permit until its query times out. So each tenant can always run one batch.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::fair_queue::{FairQueue, Turn};
use super::pages::PageKey;
use crate::memory_pool::{MemoryClass, MemoryPool, MemoryReservation};
use crate::query_costs::SchedulingTag;
use crate::scope::TenantId;

/// The permit of all batches that have waited for the same pages.
#[derive(Default)]
pub struct BatchPermit {
    permit: OnceCell<(Turn, Option<MemoryReservation>)>,
    /// They load together, and execute one at a time.
    pub execution_lock: tokio::sync::Mutex<()>,
}

type BatchKey = (TenantId, Vec<PageKey>);

/// Equal batches of a tenant start together, so they share the loads of pages that the cache has no room for.
pub struct BatchPermits {
    queue: FairQueue,
    memory_pool: Arc<MemoryPool>,
    waiting: Mutex<FxHashMap<BatchKey, Weak<BatchPermit>>>,
}

impl BatchPermits {
    pub fn new(permit_count: usize, memory_pool: Arc<MemoryPool>) -> Self {
        Self {
            queue: FairQueue::with_one_permit_per_tenant(permit_count),
            memory_pool,
            waiting: Mutex::default(),
        }
    }

    /// A permit beyond the limit also reserves `count_cold_bytes`, the size of the `pages` that are not in memory.
    pub async fn acquire_permit(
        &self,
        pages: Vec<PageKey>,
        count_cold_bytes: impl FnOnce() -> u64,
        tag: SchedulingTag,
        arrival_time: Instant,
    ) -> Arc<BatchPermit> {
        let key = (tag.tenant_id, pages);
        let shared = {
            let mut waiting = self.waiting.lock();
            let shared = waiting.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            waiting.insert(key.clone(), Arc::downgrade(&shared));
            shared
        };
        scopeguard::defer! { self.waiting.lock().remove(&key); }
        let acquire_permit = async || {
            let turn = self.queue.wait_for_turn(tag, arrival_time).await;
            let memory = match if turn.is_excess { count_cold_bytes() } else { 0 } {
                0 => None,
                byte_count => {
                    Some(self.memory_pool.wait_for_bytes(MemoryClass::Batch, byte_count as usize).await)
                }
            };
            (turn, memory)
        };
        shared.permit.get_or_init(acquire_permit).await;
        shared
    }
}
