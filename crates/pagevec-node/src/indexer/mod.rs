//! The indexer role: turns the log and imports into runs, compacts runs and collects garbage.
//!
//! `election` finds each namespace a `leader`. The leader asks the `planner` what to rewrite, runs each
//! `task` on `worker`s, and passes the output through `publish` and the `recall_check`.

mod capacity;
mod delete_resolver;
mod election;
mod garbage_collection;
mod import_conflicts;
mod leader;
mod planner;
mod publish;
mod recall;
mod recall_check;
mod source;
mod staged;
mod task;
mod validation;
mod worker;

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use pagevec_index::RowId;
use pagevec_serving::Wake;
use pagevec_storage::Environment;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::capacity::BUILD_MEMORY_SHARE;
pub use self::source::{Source, seal_batch};
pub use self::validation::{QueryClass, ValidationSet};
use crate::{IndexerConfig, Node};
use pagevec_cluster::{Health, Member, NodeId, Role};
use pagevec_error::Result;

/// Share of an indexer's memory that all tasks together may reserve. Transfers and leaders use the rest.
const TASK_MEMORY_SHARE: f64 = 0.7;
/// One task computes while the other one transfers.
const TASKS_PER_WORKER: usize = 2;
const MAX_TRANSFER_CONCURRENCY: u64 = 48;
const MAX_TRANSFER_BYTES: u64 = 1 << 30;
const MAX_ATTEMPT_COUNT: u32 = 6;
const WORKER_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The settings and the resources that all namespaces share on one indexer.
pub struct Indexer {
    config: IndexerConfig,
    memory_bytes: u64,
    /// In KiB.
    task_memory: Arc<Semaphore>,
    /// The part of `task_memory` that is open to tasks that are not urgent.
    background_memory: Arc<Semaphore>,
    /// Tasks that this node has assigned to each worker.
    assignment_counts: Mutex<BTreeMap<NodeId, usize>>,
    assignment_queue: tokio::sync::Mutex<()>,
    assignment_ended: Notify,
    /// Held by a recall measurement, which reads whole runs.
    recall_measurement: tokio::sync::Mutex<()>,
}

/// A worker's slot for one task.
struct Assignment<'a> {
    indexer: &'a Indexer,
    worker: Member,
}

impl Drop for Assignment<'_> {
    fn drop(&mut self) {
        let mut counts = self.indexer.assignment_counts.lock();
        counts.entry(self.worker.id).and_modify(|count| *count -= 1);
        counts.retain(|_, count| *count > 0);
        self.indexer.assignment_ended.notify_one();
    }
}

fn hash_id(id: &RowId, seed: u64) -> u64 {
    xxh3_64_with_seed(&FxBuildHasher.hash_one(id).to_le_bytes(), seed)
}

fn convert_to_kib(byte_count: u64, share: f64) -> u32 {
    (byte_count as f64 * share / 1024.0) as u32
}

impl Indexer {
    pub fn new(config: IndexerConfig, memory_bytes: u64) -> Self {
        let create_budget = |share| Arc::new(Semaphore::new(convert_to_kib(memory_bytes, share) as usize));
        Self {
            config,
            memory_bytes,
            task_memory: create_budget(TASK_MEMORY_SHARE),
            background_memory: create_budget(BUILD_MEMORY_SHARE),
            assignment_counts: Mutex::default(),
            assignment_queue: tokio::sync::Mutex::default(),
            assignment_ended: Notify::new(),
            recall_measurement: tokio::sync::Mutex::default(),
        }
    }

    pub fn get_ground_truth_scan_bytes(&self) -> u64 {
        self.config.ground_truth_scan_bytes
    }

    /// Waits until `byte_count` of the task memory is free.
    async fn reserve_memory(&self, byte_count: u64, is_urgent: bool) -> Vec<OwnedSemaphorePermit> {
        let kib_count =
            convert_to_kib(byte_count, 1.0).min(convert_to_kib(self.memory_bytes, BUILD_MEMORY_SHARE));
        let mut permits = Vec::new();
        for budget in [&self.background_memory, &self.task_memory].into_iter().skip(is_urgent.into()) {
            permits.push(
                budget.clone().acquire_many_owned(kib_count).await.expect("the semaphore is never closed"),
            );
        }
        permits
    }

    /// Returns the memory for the objects that one task has in flight.
    fn get_transfer_bytes(&self) -> u64 {
        MAX_TRANSFER_BYTES.min(self.memory_bytes / 24)
    }

    /// Returns how many objects of `byte_count` one task transfers at a time.
    fn get_transfer_concurrency(&self, byte_count: u64) -> usize {
        (self.get_transfer_bytes() / byte_count.max(1)).clamp(1, MAX_TRANSFER_CONCURRENCY) as usize
    }
}

impl Node {
    pub(crate) fn register_indexer_handlers(self: &Arc<Self>) {
        self.cluster.register_method(self, async |node, Wake(name)| node.wake_supervisor(&name));
        self.cluster.register_method(self, Self::build_run);
        self.cluster.register_method(self, Self::partition_rows);
    }

    /// Waits for a free slot, and takes it on the least busy indexer.
    async fn assign_worker(&self) -> Assignment<'_> {
        let indexer = &self.indexer;
        let _turn = indexer.assignment_queue.lock().await;
        loop {
            let mut workers = self.cluster.list_members_with_role(Role::Indexer);
            workers.retain(|worker| self.cluster.get_health(worker) != Health::Suspected);
            {
                let mut counts = indexer.assignment_counts.lock();
                let get_count = |worker: &Member| counts.get(&worker.id).copied().unwrap_or(0);
                workers.retain(|worker| get_count(worker) < TASKS_PER_WORKER);
                // The local node counts as busier, because it also runs the flushes and the recall check.
                let get_load =
                    |worker: &Member| 2 * get_count(worker) + 3 * usize::from(self.cluster.is_local(worker));
                if let Some(worker) = workers.into_iter().min_by_key(get_load) {
                    *counts.entry(worker.id).or_default() += 1;
                    return Assignment { indexer, worker };
                }
            }
            tokio::time::timeout(WORKER_POLL_INTERVAL, indexer.assignment_ended.notified()).await.ok();
        }
    }
}

/// Repeats `attempt` a bounded number of times while it fails with a transient or corruption error.
async fn retry_transient<T, F>(
    environment: &Environment,
    delay: Duration,
    attempt: impl Fn() -> F,
) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    for attempt_count in 1..MAX_ATTEMPT_COUNT {
        match attempt().await {
            Err(error) if error.is_transient() || error.is_corrupt() => {
                tracing::debug!(%error, attempt_count, "retrying a maintenance step");
                tokio::time::sleep(environment.add_jitter(delay * attempt_count)).await;
            }
            result => return result,
        }
    }
    attempt().await
}
