//! When the log is indexed. See `journal/sparse-writes.md`.
//!
//! A flush costs about 60 store requests whatever its size. So by default a small log waits until it has grown, a
//! query node requests the flush, or the erasure deadline requires it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use pagevec_catalog::{ArtifactId, LogEntry};
use pagevec_cluster::Cluster;
use pagevec_serving::Limits;
use pagevec_serving::state::{Head, list_committed_imports};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::config::IndexerConfig;

/// The log is indexed at once when it reaches this fraction of the size at which writes are refused.
const FLUSH_FRACTION: u64 = 6;
/// The same for its patches. They are cheap to flush, and each filter on their attributes has to apply them.
const PATCH_FLUSH_FRACTION: u64 = 48;
/// A small log waits for at most this fraction of the erasure deadline. The rewrite of a run follows by one half.
const MAX_DEFERRAL_FRACTION: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LogSize {
    /// Cheaper to search than to index.
    Small,
    Medium,
    /// Approaches the size at which writes are refused.
    Large,
}

#[derive(Clone, Copy)]
pub struct FlushPlan {
    pub log_size: LogSize,
    pub start_time: Instant,
    /// Whether the log waits for longer than the flush interval, and needs no leader meanwhile.
    pub is_deferred: bool,
}

/// What an indexer knows about the log of one namespace, across terms.
#[derive(Default)]
pub struct FlushState {
    /// The first log entry, and when this node first saw it. Its age does not depend on another node's clock.
    first_entry: Mutex<Option<(ArtifactId, Instant)>>,
    /// See [`pagevec_serving::Wake::flush_version`].
    pub requested_version: AtomicU64,
}

pub struct FlushPolicy {
    pub config: Arc<IndexerConfig>,
    pub cluster: Arc<Cluster>,
    pub limits: Limits,
}

impl FlushPolicy {
    /// Returns `None` if the log of `head` is empty.
    pub fn plan_flush(&self, state: &FlushState, head: &Head, now_ms: u64) -> Option<FlushPlan> {
        let (first, now, config) = (head.log.first()?, Instant::now(), &self.config);
        let mut first_entry = state.first_entry.lock();
        first_entry.take_if(|(id, _)| *id != first.id);
        let arrival_time = first_entry.get_or_insert((first.id, now)).1;
        let start_time = arrival_time + config.get_flush_interval();
        let mut plan = FlushPlan { log_size: self.classify_log(&head.log), start_time, is_deferred: false };
        if plan.log_size == LogSize::Large
            || head.find_oldest_logged_version() <= Some(head.purge.requested_version)
            || head.get_log_patch_bytes() * PATCH_FLUSH_FRACTION >= self.limits.max_log_patch_bytes
            || list_committed_imports(head).any(|(_, commit)| commit.is_blocked_by_log(head))
        {
            plan.start_time = now;
        } else if config.flush_interval.is_none() {
            // Both clocks count, so that neither a restart nor a fast committer clock postpones an erasure.
            let max_delay = config.erasure_deadline / MAX_DEFERRAL_FRACTION;
            let age = Duration::from_millis(now_ms.saturating_sub(first.time_ms));
            let limit = (arrival_time + max_delay).min(now + max_delay.saturating_sub(age));
            let is_requested = first.version <= state.requested_version.load(Ordering::SeqCst);
            // The publication of an import can wait for a flush.
            let has_import = list_committed_imports(head).next().is_some();
            plan.is_deferred = plan.log_size == LogSize::Small
                && !is_requested
                && !has_import
                && limit > start_time.max(now);
            plan.start_time = if plan.is_deferred { limit } else { limit.min(start_time) };
        }
        Some(plan)
    }

    pub fn classify_log(&self, log: &[LogEntry]) -> LogSize {
        let index_bytes: u64 = log.iter().map(LogEntry::estimate_index_bytes).sum();
        if index_bytes * FLUSH_FRACTION >= self.limits.get_log_byte_limit(&self.cluster)
            || log.len() * 3 >= self.limits.max_log_entry_count
        {
            LogSize::Large
        } else if log.len() > self.config.max_small_log_entry_count
            || log.iter().any(|entry| entry.patch_bytes > 0)
            || log.iter().map(|entry| entry.length).sum::<u64>() > self.config.max_small_log_bytes
        {
            LogSize::Medium
        } else {
            LogSize::Small
        }
    }
}
