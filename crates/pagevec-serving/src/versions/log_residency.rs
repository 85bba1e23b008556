//! Keeps the logs of all namespaces within the memory that the replicas leave. Committers limit only each log alone.

use std::sync::atomic::Ordering;
use std::time::Duration;

use pagevec_catalog::LogEntry;
use pagevec_cluster::Role;
use pagevec_storage::Retention;
use tokio::time::{Instant, sleep};

use super::cache::VersionCache;
use super::log_sections::MAX_URGENT_BYTES;
use crate::namespace::Namespace;
use crate::segments::MAX_MEMORY_FILL_RATIO;

/// A log that was used within this time is released only for a first replica: each of its queries would reload it.
const MIN_IDLE_TIME: Duration = Duration::from_secs(10);
/// A log below this fraction of the memory is released only for a first replica, or beyond the limit of all reservations.
const MIN_RELEASED_LOG_DIVISOR: u64 = 256;
const LOAD_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// If the large loads in progress complete no section for this time, the next one starts.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

impl VersionCache {
    /// Releases logs of other namespaces until that of `entries` fits. If it still does not, a large load waits for those
    /// in progress, whose logs it can then release. The result counts the load until it is dropped.
    pub(super) async fn admit_log_load(&self, namespace: &Namespace, entries: &[LogEntry]) -> impl Drop {
        let loaded_version =
            self.get_loaded_version(namespace).and_then(|loaded| Some(loaded.head.log.last()?.version));
        let new_entries = entries.iter().rev().take_while(|entry| Some(entry.version) > loaded_version);
        let preloaded_sections =
            self.get_preloaded_log(namespace).map(|log| log.1.clone()).unwrap_or_default();
        let is_missing = |entry: &&LogEntry| {
            preloaded_sections.iter().all(|section| section.index.get_extent().artifact_id != entry.id)
        };
        let byte_count: u64 = new_entries.filter(is_missing).map(LogEntry::estimate_index_bytes).sum();
        drop(preloaded_sections);
        let log_loads = &self.page_loader.load_limits.log_loads;
        let get_loading_bytes = || log_loads.byte_count.load(Ordering::SeqCst);
        let try_fit = || self.release_logs(get_loading_bytes() + byte_count, Some(namespace));
        let must_wait = byte_count > 0 && !try_fit() && byte_count > MAX_URGENT_BYTES;
        // It is held until this load is counted.
        let queue_head = if must_wait { Some(log_loads.queue.lock().await) } else { None };
        if queue_head.is_some() {
            let get_section_count = || log_loads.section_count.load(Ordering::Relaxed);
            let (mut section_count, mut progress_time) = (get_section_count(), Instant::now());
            while !try_fit()
                && get_loading_bytes() > MAX_URGENT_BYTES
                && progress_time.elapsed() < STALL_TIMEOUT
            {
                sleep(LOAD_POLL_INTERVAL).await;
                if section_count != get_section_count() {
                    (section_count, progress_time) = (get_section_count(), Instant::now());
                }
            }
        }
        log_loads.byte_count.fetch_add(byte_count, Ordering::SeqCst);
        scopeguard::guard((), move |()| {
            log_loads.byte_count.fetch_sub(byte_count, Ordering::SeqCst);
            // The loads that seemed stalled can have ended meanwhile.
            if must_wait {
                self.release_logs(0, Some(namespace));
            }
        })
    }

    /// Releases the log of `namespace`, unless it is small or this node answers queries.
    pub fn release_unqueried_log(&self, namespace: &Namespace) {
        if !self.cluster.get_local_member().role.includes(Role::Query) {
            let capacity_bytes = self.page_loader.cache.get_usage().capacity_bytes;
            self.release_log(namespace, capacity_bytes / MIN_RELEASED_LOG_DIVISOR);
        }
    }

    /// Releases the idle logs of a full node, so that it can load the second replicas that they have evicted.
    pub(super) fn release_idle_logs(&self) {
        let usage = self.page_loader.cache.get_usage();
        let log_share_bytes = compute_log_share(usage.capacity_bytes);
        if usage.reserved_bytes > log_share_bytes {
            self.release_logs(log_share_bytes, None);
        }
    }

    /// Releases the idle logs of a query node, least recently used first, while its reservations exceed `max_bytes`. If they
    /// still do, returns the bytes of the remaining logs, which [`Self::admit_log_load`] bounds.
    pub(super) fn release_idle_logs_beyond(&self, max_bytes: u64) -> u64 {
        let has_excess = || self.page_loader.cache.get_usage().reserved_bytes > max_bytes;
        if !has_excess() || !self.cluster.get_local_member().role.includes(Role::Query) {
            return 0;
        }
        let (namespaces, mut remaining_bytes) = (self.namespaces.list_by_last_use(), 0);
        for (index, (namespace, last_use)) in namespaces.iter().enumerate() {
            // The most recently used namespace keeps its log even if that alone exceeds `max_bytes`.
            if last_use.elapsed() >= MIN_IDLE_TIME && index + 1 < namespaces.len() && has_excess() {
                self.release_log(namespace, 0);
            }
            remaining_bytes +=
                self.get_loaded_version(namespace).map_or(0, |loaded| loaded.get_log_memory_bytes());
        }
        remaining_bytes
    }

    /// Releases logs, least recently used first, until `byte_count` further bytes evict no replica. Without a
    /// `loading_namespace`, only idle logs are released. Returns whether the first replicas have room.
    fn release_logs(&self, byte_count: u64, loading_namespace: Option<&Namespace>) -> bool {
        let usage = self.page_loader.cache.get_usage();
        let [primary_bytes, secondary_bytes] = [Retention::Primary, Retention::Secondary]
            .map(|retention| usage.bytes_by_retention[retention as usize]);
        // Replicas that exceed their share of the memory cause no reload of a log.
        let free_bytes = (usage.capacity_bytes.saturating_sub(primary_bytes + secondary_bytes))
            .max(compute_log_share(usage.capacity_bytes));
        let mut excess_bytes = (usage.reserved_bytes + byte_count).saturating_sub(free_bytes);
        // An indexer admits its logs by their flushes, and by its `LogBudget`.
        if excess_bytes == 0 || !self.cluster.get_local_member().role.includes(Role::Query) {
            return true;
        }
        let mut namespaces = self.namespaces.list_by_last_use();
        match loading_namespace {
            Some(loading) => namespaces.retain(|(namespace, _)| namespace.name != loading.name),
            None => drop(namespaces.pop()),
        }
        // Without this condition, the namespaces could release each other's small logs at each query, and gain nothing.
        let loaded = namespaces.iter().filter_map(|(namespace, _)| self.get_loaded_version(namespace));
        let can_protect_primaries =
            loaded.map(|loaded| loaded.get_log_memory_bytes()).sum::<u64>() + secondary_bytes >= excess_bytes;
        for (namespace, last_use) in namespaces {
            let protects_primaries = loading_namespace.is_some() && excess_bytes > secondary_bytes;
            if excess_bytes == 0 || last_use.elapsed() < MIN_IDLE_TIME && !protects_primaries {
                break;
            }
            let min_bytes = if protects_primaries && can_protect_primaries {
                0
            } else {
                usage.capacity_bytes / MIN_RELEASED_LOG_DIVISOR
            };
            excess_bytes = excess_bytes.saturating_sub(self.release_log(&namespace, min_bytes));
        }
        excess_bytes <= secondary_bytes
    }
}

/// Returns the part of `capacity_bytes` that placement never assigns.
fn compute_log_share(capacity_bytes: u64) -> u64 {
    (capacity_bytes as f64 * (1.0 - MAX_MEMORY_FILL_RATIO)) as u64
}
