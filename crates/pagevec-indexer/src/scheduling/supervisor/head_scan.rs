//! Finds the namespaces that have work, when notifications may have been lost. See `journal/many-namespaces.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::list_head_fingerprints;
use pagevec_cluster::Role;
use pagevec_error::{Error, Result};
use pagevec_serving::Wake;
use pagevec_serving::state::HeadPair;
use pagevec_storage::{Priority, Store, StoreError};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::scan_cache::{HeadSummary, extend_scan_cache, read_scan_cache};
use super::{MAX_SLEEP, Supervisor, SupervisorState};
use crate::collection::mirror::is_mirror_adoption_due;
use crate::collection::purge::is_proof_due;
use crate::scheduling::flush_policy::LogSize;

pub const SCAN_CONCURRENCY: usize = 32;
/// Reading fewer heads is cheaper than maintaining the cache.
const MIN_CACHED_HEAD_COUNT: usize = 64;
/// The cache is updated this long after that many namespaces have changed.
const CACHE_UPDATE_DELAY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct ScanState {
    /// The wall-clock time at which each namespace is woken whose head a scan has found in the cache.
    due_times_ms: Mutex<BTreeMap<String, u64>>,
    due_times_changed: Notify,
    /// Up to [`MIN_CACHED_HEAD_COUNT`] namespaces that were woken since the last update of the cache.
    woken_names: Mutex<BTreeSet<Arc<str>>>,
    cache_outdated: Notify,
}

impl ScanState {
    pub(super) fn record_wake(&self, name: &Arc<str>) {
        let mut names = self.woken_names.lock();
        if names.len() < MIN_CACHED_HEAD_COUNT
            && names.insert(name.clone())
            && names.len() == MIN_CACHED_HEAD_COUNT
        {
            self.cache_outdated.notify_one();
        }
    }
}

/// The heads that this indexer is responsible for.
#[derive(Default)]
struct HeadListing {
    cached: Vec<(String, HeadSummary)>,
    /// Each with its fingerprint, if it is to be cached.
    changed: Vec<(String, Option<u128>)>,
}

/// Returns whether `pair` has work now, whatever time its head names.
fn has_unscheduled_work(store: &Store, pair: &HeadPair) -> bool {
    pair.is_copy_ahead()
        || is_proof_due(&pair.stored.head)
        || is_mirror_adoption_due(store, &pair.stored.head)
}

impl Supervisor {
    /// Wakes each namespace that has work, now or when that is due.
    pub(super) async fn scan_heads(self: &Arc<Self>) -> Result<()> {
        let HeadListing { cached, changed } = self.list_heads().await?;
        for (name, summary) in cached {
            self.schedule_cached_head(name, summary);
        }
        self.read_changed_heads(changed, true).await
    }

    async fn list_heads(&self) -> Result<HeadListing> {
        let store = &self.catalog.store;
        let mut heads = list_head_fingerprints(store, MIN_CACHED_HEAD_COUNT).await?;
        let mut cache = BTreeMap::new();
        if heads.iter().any(|(_, fingerprint)| fingerprint.is_some()) {
            cache = read_scan_cache(store, &self.services.config).await;
        }
        // The election skips a node that is still joining, so two indexers look at each name.
        heads.retain(|(name, _)| {
            self.cluster.rank(name, Role::Indexer).iter().take(2).any(|member| self.cluster.is_local(member))
        });
        let mut listing = HeadListing::default();
        for (name, fingerprint) in heads {
            match cache.remove(&name).filter(|summary| Some(summary.fingerprint) == fingerprint) {
                Some(summary) => listing.cached.push((name, summary)),
                None => listing.changed.push((name, fingerprint)),
            }
        }
        Ok(listing)
    }

    fn schedule_cached_head(&self, name: String, summary: HeadSummary) {
        if summary.has_index {
            self.placement_summaries.lock().entry(name.clone()).or_insert(summary.placement);
        }
        let is_elected =
            self.cluster.elect(&name, Role::Indexer).is_some_and(|member| self.cluster.is_local(&member));
        if let Some(version) = summary.queued_version.filter(|_| is_elected) {
            self.services.flush_policy.budget.enqueue_flush(&name.as_str().into(), version);
        }
        if let Some(due_ms) = summary.due_ms {
            self.scan_state.due_times_ms.lock().insert(name, due_ms);
            self.scan_state.due_times_changed.notify_one();
        }
    }

    /// Reads `heads` and caches their summaries. With `should_wake`, it also wakes those that have work.
    async fn read_changed_heads(
        self: &Arc<Self>,
        heads: Vec<(String, Option<u128>)>,
        should_wake: bool,
    ) -> Result<()> {
        let read_head = |(name, fingerprint): (String, Option<u128>)| async move {
            let pair = match HeadPair::read(&self.catalog.store, &name, Priority::Background).await {
                Ok(pair) => Some(pair),
                // The supervisor retries an unreadable head, which must not keep the scan from the other namespaces.
                Err(StoreError::Corrupt { .. } | StoreError::UnsupportedFormat { .. }) => None,
                Err(error) => return Err(Error::from(error)),
            };
            pair.as_ref().inspect(|pair| self.record_placement_summary(&name, pair.get_newest_head()));
            let has_work = |pair: &HeadPair| {
                pair.stored.head.maintenance_due_ms.is_some()
                    || has_unscheduled_work(&self.catalog.store, pair)
            };
            if should_wake && pair.as_ref().is_none_or(has_work) {
                self.wake_namespace(Wake { namespace: name.as_str().into(), flush_version: 0 })?;
            }
            let Some((pair, fingerprint)) = pair.zip(fingerprint) else { return Ok(None) };
            // A head whose manifest is unreadable stays uncached.
            Ok(self.summarize_head(&name, &pair, fingerprint).await.ok().map(|summary| (name, summary)))
        };
        let summaries: Vec<_> =
            stream::iter(heads).map(read_head).buffer_unordered(SCAN_CONCURRENCY).try_collect().await?;
        let summaries = Vec::from_iter(summaries.into_iter().flatten());
        if !summaries.is_empty()
            && let Err(error) = extend_scan_cache(&self.catalog.store, &self.services.config, summaries).await
        {
            tracing::warn!(%error, "cannot store the cache of the head scan");
        }
        Ok(())
    }

    async fn summarize_head(&self, name: &str, pair: &HeadPair, fingerprint: u128) -> Result<HeadSummary> {
        let head = pair.get_newest_head();
        head.features.check_writer_support(name)?;
        let policy = &self.services.flush_policy;
        let flush_ms = head
            .log_only_until_ms
            .map(|_| policy.find_latest_flush_time(head, self.environment.get_unix_time_ms()).unwrap_or(0));
        let maintenance_ms = match has_unscheduled_work(&self.catalog.store, pair) {
            true => Some(0),
            false => self.find_maintenance_time(name, None, &SupervisorState::default(), head).await?,
        };
        let queued_entry = head.log.first().filter(|_| policy.classify_log(&head.log) == LogSize::Medium);
        Ok(HeadSummary {
            fingerprint,
            due_ms: flush_ms.into_iter().chain(maintenance_ms).min(),
            queued_version: queued_entry.map(|entry| entry.version),
            has_index: head.index.is_some(),
            placement: head.index.and_then(|index| index.placement),
        })
    }

    /// Wakes the namespaces of cached heads when their work is due.
    pub(crate) async fn wake_due_namespaces(self: Arc<Self>) {
        let ScanState { due_times_ms, due_times_changed, .. } = &self.scan_state;
        loop {
            let now_ms = self.environment.get_unix_time_ms();
            let due_names = Vec::from_iter(due_times_ms.lock().extract_if(.., |_, due_ms| *due_ms <= now_ms));
            for (name, _) in due_names {
                self.wake_namespace(Wake { namespace: name.into(), flush_version: 0 }).ok();
            }
            let delay = due_times_ms
                .lock()
                .values()
                .min()
                .map(|due_ms| Duration::from_millis(due_ms.saturating_sub(now_ms)));
            match delay {
                Some(delay) => drop(timeout(delay.min(MAX_SLEEP), due_times_changed.notified()).await),
                None => due_times_changed.notified().await,
            }
        }
    }

    /// Updates the cache after many namespaces have changed, so that the next scan has few heads to read.
    pub(crate) async fn maintain_scan_cache(self: Arc<Self>) {
        loop {
            self.scan_state.cache_outdated.notified().await;
            sleep(self.environment.add_jitter(CACHE_UPDATE_DELAY)).await;
            self.scan_state.woken_names.lock().clear();
            let update = async { self.read_changed_heads(self.list_heads().await?.changed, false).await };
            if let Err(error) = update.await {
                tracing::warn!(%error, "cannot update the cache of the head scan");
            }
        }
    }
}
