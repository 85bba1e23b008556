//! Assigns the steps of this node's jobs to indexers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::{Cluster, Health, Member, NodeId, Role};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// One step computes while the other one transfers.
pub const SLOTS_PER_WORKER: usize = 2;
const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct WorkerPool {
    pub cluster: Arc<Cluster>,
    used_slot_counts: Mutex<BTreeMap<NodeId, usize>>,
    queue: tokio::sync::Mutex<()>,
    slot_released: Notify,
}

/// A worker's capacity for one step.
pub struct WorkerSlot<'a> {
    pool: &'a WorkerPool,
    pub worker: Member,
}

impl Drop for WorkerSlot<'_> {
    fn drop(&mut self) {
        let mut counts = self.pool.used_slot_counts.lock();
        counts.entry(self.worker.id).and_modify(|count| *count -= 1);
        counts.retain(|_, count| *count > 0);
        self.pool.slot_released.notify_one();
    }
}

impl WorkerPool {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            cluster,
            used_slot_counts: Mutex::default(),
            queue: Default::default(),
            slot_released: Notify::new(),
        }
    }

    /// Waits for a free slot, and takes it on the least busy indexer. An indexer in `failed_ids` or without the store
    /// is used only if there is no other: one that fails every step always has free slots. With `is_urgent`, it exceeds
    /// [`SLOTS_PER_WORKER`] instead of waiting.
    pub async fn acquire_slot(&self, failed_ids: &[NodeId], is_urgent: bool) -> WorkerSlot<'_> {
        let _turn = if is_urgent { None } else { Some(self.queue.lock().await) };
        loop {
            let mut workers = self.cluster.list_members_with_role(Role::Indexer);
            workers.retain(|worker| self.cluster.get_health(worker) != Health::Suspected);
            let is_usable =
                |worker: &Member| !failed_ids.contains(&worker.id) && !self.cluster.is_disconnected(worker);
            if workers.iter().any(is_usable) {
                workers.retain(is_usable);
            }
            {
                let mut counts = self.used_slot_counts.lock();
                let get_count = |worker: &Member| counts.get(&worker.id).copied().unwrap_or(0);
                workers.retain(|worker| is_urgent || get_count(worker) < SLOTS_PER_WORKER);
                // The local node counts as busier, because it also runs the flushes and the recall check.
                let get_load =
                    |worker: &Member| 2 * get_count(worker) + 3 * usize::from(self.cluster.is_local(worker));
                if let Some(worker) = workers.into_iter().min_by_key(get_load) {
                    *counts.entry(worker.id).or_default() += 1;
                    return WorkerSlot { pool: self, worker };
                }
            }
            tokio::time::timeout(MEMBERSHIP_POLL_INTERVAL, self.slot_released.notified()).await.ok();
        }
    }
}
