//! Bounds the batches of long operations that a node loads or executes at once.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::fair_queue::{FairQueue, Turn};
use super::pages::PageKey;
use crate::query_costs::SchedulingTag;
use crate::scope::TenantId;

/// The permit of all batches that have waited for the same pages.
#[derive(Default)]
pub struct BatchPermit {
    permit: OnceCell<Turn>,
    /// They load together, and execute one at a time.
    pub execution_lock: tokio::sync::Mutex<()>,
}

type BatchKey = (TenantId, Vec<PageKey>);

/// Equal batches of a tenant start together, so they share the loads of pages that the cache has no room for.
pub struct BatchPermits {
    queue: FairQueue,
    waiting: Mutex<FxHashMap<BatchKey, Weak<BatchPermit>>>,
}

impl BatchPermits {
    pub fn new(permit_count: usize) -> Self {
        Self { queue: FairQueue::new(permit_count), waiting: Mutex::default() }
    }

    pub async fn acquire_permit(
        &self,
        pages: Vec<PageKey>,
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
        shared.permit.get_or_init(|| self.queue.wait_for_turn(tag, arrival_time)).await;
        shared
    }
}
