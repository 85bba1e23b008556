//! When the log is indexed. See `journal/sparse-writes.md`.
//!
//! A flush costs about 60 store requests whatever its size. So by default a small log waits until it has grown, a
//! query node requests the flush, or the erasure deadline requires it. A medium one waits for the [`FlushBudget`].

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
use crate::placement::fleet_monitor::FleetMonitor;
use crate::scheduling::flush_budget::FlushBudget;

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
    /// Approaches the size at which writes are refused, or slows the searches that scan it.
    Large,
}

#[derive(Clone, Copy)]
pub struct FlushPlan {
    pub log_size: LogSize,
    pub start_time: Instant,
    /// Whether the log waits for longer than the flush interval, and needs no leader meanwhile.
    pub is_deferred: bool,
    /// Whether a query node has requested the flush, as its searches do.
    pub is_searched: bool,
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
    pub fleet_monitor: Arc<FleetMonitor>,
    pub budget: FlushBudget,
}

impl FlushPolicy {
    /// Returns `None` if the log of `head`, which belongs to the namespace `name`, is empty. A purge waits for the
    /// flush of the writes up to `purged_version`.
    pub fn plan_flush(
        &self,
        name: &Arc<str>,
        state: &FlushState,
        head: &Head,
        purged_version: u64,
        now_ms: u64,
    ) -> Option<FlushPlan> {
        let Some(first) = head.log.first() else {
            self.budget.cancel_flush(name);
            return None;
        };
        let now = Instant::now();
        let mut first_entry = state.first_entry.lock();
        first_entry.take_if(|(id, _)| *id != first.id);
        let arrival_time = first_entry.get_or_insert((first.id, now)).1;
        let start_time = arrival_time + self.config.get_flush_interval();
        // A grant of the budget has the version of the first entry, and a request that of the head.
        let is_searched = self.config.flush_interval.is_none()
            && first.version < state.requested_version.load(Ordering::SeqCst);
        let log_size = self.classify_range(&head.log, is_searched);
        let mut plan = FlushPlan { log_size, start_time, is_deferred: false, is_searched };
        if log_size == LogSize::Large || self.is_flush_urgent(head, purged_version) {
            plan.start_time = now;
        } else if self.config.flush_interval.is_none() {
            // Both clocks count, so that neither a restart nor a fast committer clock postpones an erasure.
            let max_delay = self.get_max_deferral();
            let age = Duration::from_millis(now_ms.saturating_sub(first.time_ms));
            let limit = (arrival_time + max_delay).min(now + max_delay.saturating_sub(age));
            let is_requested = first.version <= state.requested_version.load(Ordering::SeqCst);
            plan.is_deferred = self.may_defer_flush(head) && !is_requested && limit > start_time.max(now);
            if plan.is_deferred
                && plan.log_size == LogSize::Medium
                && self.budget.try_acquire_flush(name, first.version, start_time.max(now))
            {
                state.requested_version.fetch_max(first.version, Ordering::SeqCst);
                plan.is_deferred = false;
            }
            plan.start_time = if plan.is_deferred { limit } else { limit.min(start_time) };
        }
        if !plan.is_deferred || plan.log_size == LogSize::Small {
            self.budget.cancel_flush(name);
        }
        Some(plan)
    }

    /// Returns the wall-clock time up to which the log of `head` may wait, unless a flush is requested or granted.
    pub fn find_latest_flush_time(&self, head: &Head, now_ms: u64) -> Option<u64> {
        let first = head.log.first().filter(|_| self.may_defer_flush(head))?;
        Some(first.time_ms.min(now_ms) + self.get_max_deferral().as_millis() as u64)
    }

    fn get_max_deferral(&self) -> Duration {
        self.config.erasure_deadline / MAX_DEFERRAL_FRACTION
    }

    fn is_flush_urgent(&self, head: &Head, purged_version: u64) -> bool {
        self.classify_log(&head.log) == LogSize::Large
            || head.find_oldest_logged_version() <= Some(purged_version)
            || head.get_log_patch_bytes() * PATCH_FLUSH_FRACTION >= self.limits.max_log_patch_bytes
            || list_committed_imports(head).any(|(_, commit)| commit.is_blocked_by_log(head))
    }

    fn may_defer_flush(&self, head: &Head) -> bool {
        // The publication of an import can wait for a flush.
        let has_import = list_committed_imports(head).next().is_some();
        // Without a pending flush the scheduler would end the upload job of a bulk load.
        let is_bulk_load = head.find_newest_upload_job().is_some();
        self.config.flush_interval.is_none()
            && !has_import
            && !is_bulk_load
            && !self.is_flush_urgent(head, head.purge.requested_version)
    }

    /// Like [`Self::classify_log`], for the consecutive `entries` of a log whose plan has `is_searched`.
    pub fn classify_range(&self, entries: &[LogEntry], is_searched: bool) -> LogSize {
        let code_bytes = entries.iter().filter(|entry| entry.row_count > 0).map(|entry| entry.index_length);
        if is_searched && code_bytes.sum::<u64>() >= self.config.max_searched_log_bytes {
            LogSize::Large
        } else {
            self.classify_log(entries)
        }
    }

    pub fn classify_log(&self, log: &[LogEntry]) -> LogSize {
        let index_bytes: u64 = log.iter().map(LogEntry::estimate_index_bytes).sum();
        let byte_limit =
            self.limits.get_log_byte_limit(&self.cluster).min(self.fleet_monitor.estimate_log_capacity());
        if index_bytes * FLUSH_FRACTION >= byte_limit || log.len() * 3 >= self.limits.max_log_entry_count {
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
