//! Assigns the steps of this node's jobs to indexers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::{Cluster, Health, Member, NodeId, Role};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::building::step_durations::StepDurations;

/// One step computes while the other one transfers.
pub const SLOTS_PER_WORKER: usize = 2;
pub const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// For this long after its step has lost against a repetition, a worker gets only the steps that no other has a slot for.
const SLOW_WORKER_DURATION: Duration = Duration::from_secs(120);

pub struct WorkerPool {
    pub cluster: Arc<Cluster>,
    pub durations: Mutex<StepDurations>,
    used_slot_counts: Mutex<BTreeMap<NodeId, usize>>,
    /// The time until which each slow worker is chosen last.
    slow_workers: Mutex<BTreeMap<NodeId, Instant>>,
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
            durations: Mutex::default(),
            used_slot_counts: Mutex::default(),
            slow_workers: Mutex::default(),
            queue: Default::default(),
            slot_released: Notify::new(),
        }
    }

    pub fn record_slow_worker(&self, id: NodeId) {
        let (mut slow_workers, now) = (self.slow_workers.lock(), Instant::now());
        slow_workers.retain(|_, end| *end > now);
        slow_workers.insert(id, now + SLOW_WORKER_DURATION);
    }

    fn is_slow(&self, worker: &Member) -> bool {
        self.slow_workers.lock().get(&worker.id).is_some_and(|end| *end > Instant::now())
    }

    /// Returns the indexers that answer, reach the store and are not starved, other than `failed_ids`.
    pub fn list_usable_workers(&self, failed_ids: &[NodeId]) -> Vec<Member> {
        let mut workers = self.list_workers();
        workers.retain(|worker| {
            !failed_ids.contains(&worker.id)
                && !self.cluster.is_disconnected(worker)
                && !self.cluster.is_starved(worker)
        });
        workers
    }

    fn list_workers(&self) -> Vec<Member> {
        let mut workers = self.cluster.list_members_with_role(Role::Indexer);
        workers.retain(|worker| self.cluster.get_health(worker) != Health::Suspected);
        workers
    }

    /// Waits for a free slot, and takes it on the least busy indexer. One that [`Self::list_usable_workers`] omits
    /// is used only if there is no other: one that fails every step always has free slots. With `is_urgent`, it exceeds
    /// [`SLOTS_PER_WORKER`] instead of waiting.
    pub async fn acquire_slot(&self, failed_ids: &[NodeId], is_urgent: bool) -> WorkerSlot<'_> {
        let _turn = if is_urgent { None } else { Some(self.queue.lock().await) };
        loop {
            let mut workers = self.list_usable_workers(failed_ids);
            if workers.is_empty() {
                workers = self.list_workers();
            }
            {
                let mut counts = self.used_slot_counts.lock();
                let get_count = |worker: &Member| counts.get(&worker.id).copied().unwrap_or(0);
                workers.retain(|worker| is_urgent || get_count(worker) < SLOTS_PER_WORKER);
                // The local node counts as busier, because it also runs the flushes and the recall check.
                let get_load =
                    |worker: &Member| 2 * get_count(worker) + 3 * usize::from(self.cluster.is_local(worker));
                if let Some(worker) =
                    workers.into_iter().min_by_key(|worker| (self.is_slow(worker), get_load(worker)))
                {
                    *counts.entry(worker.id).or_default() += 1;
                    return WorkerSlot { pool: self, worker };
                }
            }
            tokio::time::timeout(MEMBERSHIP_POLL_INTERVAL, self.slot_released.notified()).await.ok();
        }
    }
}
