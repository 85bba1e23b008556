//! The partition keys that have had traffic recently. Only their segments of the partitioned layout are in the page sets.
//!
//! A coordinator reports a key to all query nodes when it first sees it, and again after half of its lifetime. Keys
//! outlast runs and owners, so a compaction or a change of the nodes leaves their segments warm.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::{ArtifactId, RegionPath, can_region_hold_key};
use pagevec_cluster::{Member, Role, Rpc};
use pagevec_error::Result;
use pagevec_index::{CodeWidth, RunTop};
use pagevec_storage::Retention;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::{LoadCause, RunSet, SegmentCache};
use crate::segments::run_set::{RunState, SegmentAddress};

/// Longer than a night, because the size of the active keys affects the code width.
const KEY_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(3600);
/// Reports and changes of the page set are collected for this long.
const BATCH_DELAY: Duration = Duration::from_millis(250);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// The segments of further keys of a namespace are loaded only when a request needs them.
const MAX_KEY_COUNT: usize = 65_536;
/// The loads of a hint are not paced, so few run at once.
const HINT_CONCURRENCY: usize = 2;

/// Keys that have had traffic.
#[derive(Clone, Serialize, Deserialize)]
struct ReportKeys {
    namespace: Arc<str>,
    key_hashes: Vec<u64>,
}

impl Rpc for ReportKeys {
    const METHOD: &'static str = "segments.report_keys";
    type Reply = ();
}

/// Has a node load its first replicas of one key, even if that evicts those of other keys.
#[derive(Clone, Serialize, Deserialize)]
struct WarmKey {
    namespace: Arc<str>,
    key_hash: u64,
}

impl Rpc for WarmKey {
    const METHOD: &'static str = "segments.warm_key";
    type Reply = ();
}

/// Asks for the active keys of each namespace, with their remaining lifetimes.
#[derive(Clone, Serialize, Deserialize)]
struct ListKeys;

impl Rpc for ListKeys {
    const METHOD: &'static str = "segments.list_keys";
    type Reply = Vec<(Arc<str>, Vec<(u64, Duration)>)>;
}

/// The segments of one run that may hold an active key.
struct ActiveSegments {
    top: Weak<RunTop>,
    region: RegionPath,
    indexes: RoaringBitmap,
}

/// The active keys of one namespace.
#[derive(Default)]
pub(super) struct ActiveKeys {
    /// By key hash.
    expiry_times: BTreeMap<u64, Instant>,
    unreported_hashes: Vec<u64>,
    /// Whether the page set is outdated.
    has_changed: bool,
    /// Derived from `expiry_times`, by run id.
    segments: FxHashMap<ArtifactId, ActiveSegments>,
    notify: Arc<Notify>,
}

impl ActiveKeys {
    /// Returns whether the key is active afterwards.
    fn insert_key(&mut self, key_hash: u64, lifetime: Duration) -> bool {
        let expiry_time = Instant::now() + lifetime;
        if let Some(known_time) = self.expiry_times.get_mut(&key_hash) {
            *known_time = expiry_time.max(*known_time);
            return true;
        }
        if self.expiry_times.len() >= MAX_KEY_COUNT {
            return false;
        }
        self.expiry_times.insert(key_hash, expiry_time);
        self.segments.retain(|_, run| !can_region_hold_key(&run.region, key_hash));
        self.has_changed = true;
        self.notify.notify_one();
        true
    }

    fn remove_expired_keys(&mut self) {
        let now = Instant::now();
        if self.expiry_times.extract_if(.., |_, expiry_time| *expiry_time <= now).count() > 0 {
            self.segments.clear();
            self.has_changed = true;
        }
    }

    fn find_segments(&mut self, run: &RunState) -> &RoaringBitmap {
        let has_active_key = |&segment_index: &u32| {
            let range = run.top.get_key_hash_range(segment_index as usize);
            let hashes = self.expiry_times.range(range.start()..).map(|(&key_hash, _)| key_hash);
            hashes
                .take_while(|key_hash| key_hash <= range.end())
                .any(|key_hash| can_region_hold_key(&run.region, key_hash))
        };
        let create_entry = || ActiveSegments {
            top: Arc::downgrade(&run.top),
            region: run.region.clone(),
            indexes: (0..run.top.get_segments().len() as u32).filter(has_active_key).collect(),
        };
        &self.segments.entry(run.info.id).or_insert_with(create_entry).indexes
    }
}

impl SegmentCache {
    pub(super) fn register_key_handlers(self: &Arc<Self>) {
        self.cluster.register_method(self, async |cache, ReportKeys { namespace, key_hashes }| {
            cache.update_active_keys(&namespace, |keys| {
                key_hashes.iter().for_each(|&key_hash| _ = keys.insert_key(key_hash, KEY_LIFETIME));
            });
            Ok(())
        });
        self.cluster.register_method(self, |cache, request: WarmKey| cache.load_key_segments(request));
        self.cluster.register_method(self, async |cache, ListKeys| {
            let list_lifetimes = |keys: &ActiveKeys| {
                let entries = keys.expiry_times.iter();
                entries.map(|(&key_hash, &expiry_time)| (key_hash, expiry_time - Instant::now())).collect()
            };
            Ok(cache
                .active_keys
                .lock()
                .iter()
                .map(|(name, keys)| (name.clone(), list_lifetimes(keys)))
                .collect())
        });
    }

    /// Records a request of a client for the keys with `key_hashes`.
    pub(crate) fn record_key_traffic(self: &Arc<Self>, namespace: &Arc<str>, key_hashes: &[u64]) {
        let renewal_time = Instant::now() + KEY_LIFETIME / 2;
        self.update_active_keys(namespace, |keys| {
            for &key_hash in key_hashes {
                let is_due = keys.expiry_times.get(&key_hash).is_none_or(|&time| time < renewal_time);
                if is_due && keys.insert_key(key_hash, KEY_LIFETIME) {
                    keys.unreported_hashes.push(key_hash);
                    keys.notify.notify_one();
                }
            }
        });
    }

    /// Has all query nodes load their segments of one key in the background.
    pub(crate) fn spawn_key_warming(self: &Arc<Self>, namespace: &Arc<str>, key_hash: u64) {
        self.record_key_traffic(namespace, &[key_hash]);
        let request = WarmKey { namespace: namespace.clone(), key_hash };
        let cluster = self.cluster.clone();
        let members = cluster.list_members_with_role(Role::Query);
        self.cluster.spawn(async move { drop(cluster.broadcast(members, request, REPORT_TIMEOUT).await) });
    }

    async fn load_key_segments(self: Arc<Self>, WarmKey { namespace, key_hash }: WarmKey) -> Result<()> {
        self.update_active_keys(&namespace, |keys| _ = keys.insert_key(key_hash, KEY_LIFETIME));
        self.source.refresh_run_set(&namespace).await?;
        let Some(run_set) = self.find_active_run_set(&namespace) else { return Ok(()) };
        let serving = self.locator.get_routes(&run_set).serving.clone();
        let is_first_replica = |address: &SegmentAddress| {
            serving.get_owners(*address).take(1).any(|owner| self.cluster.is_local(&owner.member))
        };
        let addresses = Vec::from_iter(run_set.list_key_segments(key_hash).filter(is_first_replica));
        let cache = self.clone();
        self.cluster.spawn(async move {
            let load_segment = async |address| {
                let page = run_set.get_segment(address).into();
                let cause = LoadCause::Background;
                cache
                    .loader
                    .start_segment_load(&run_set.namespace, page, Retention::Transient, cause)?
                    .await
                    .map(drop)
            };
            let loads =
                stream::iter(addresses).map(Ok).try_for_each_concurrent(HINT_CONCURRENCY, &load_segment);
            if let Err(error) = loads.await {
                tracing::debug!(%error, %namespace, "cannot warm a partition key");
            }
        });
        Ok(())
    }

    /// Copies the active keys of the first of `peers` that answers. Returns whether there are any.
    pub(in crate::segments) async fn copy_active_keys(self: &Arc<Self>, peers: &[Member]) -> bool {
        for peer in peers {
            let Ok(namespaces) = self.cluster.call(peer, ListKeys, REPORT_TIMEOUT).await else { continue };
            for (name, lifetimes) in &namespaces {
                self.update_active_keys(name, |keys| {
                    lifetimes
                        .iter()
                        .for_each(|&(key_hash, lifetime)| _ = keys.insert_key(key_hash, lifetime));
                });
            }
            return !namespaces.is_empty();
        }
        false
    }

    /// Returns the segments of the partitioned layout that may hold an active key.
    pub(super) fn list_active_segments(&self, run_set: &RunSet) -> Vec<SegmentAddress> {
        let mut namespaces = self.active_keys.lock();
        let Some(keys) = namespaces.get_mut(&run_set.namespace.name) else { return Vec::new() };
        keys.segments.retain(|_, run| run.top.strong_count() > 0);
        let mut addresses = Vec::new();
        for (run_index, run) in run_set.get_runs().iter().enumerate().filter(|(_, run)| !run.is_resident()) {
            let indexes = keys.find_segments(run).iter();
            addresses
                .extend(indexes.map(|index| SegmentAddress { run_index, segment_index: index as usize }));
        }
        addresses
    }

    /// Returns the size of one replica of those segments, at each code width in ascending order.
    pub(in crate::segments) fn measure_active_segments(&self, run_set: &RunSet) -> [u64; 3] {
        let addresses = self.list_active_segments(run_set);
        CodeWidth::ALL.map(|width| {
            let measure_segment = |&address: &SegmentAddress| {
                let info = &run_set.get_runs()[address.run_index].info;
                let row_bytes = info.compute_memory_bytes(width) / u64::from(info.row_count);
                row_bytes * u64::from(run_set.get_segment(address).row_count)
            };
            addresses.iter().map(measure_segment).sum()
        })
    }

    fn update_active_keys(self: &Arc<Self>, namespace: &Arc<str>, update: impl FnOnce(&mut ActiveKeys)) {
        let mut namespaces = self.active_keys.lock();
        update(namespaces.entry(namespace.clone()).or_insert_with(|| {
            let keys = ActiveKeys::default();
            self.cluster.spawn(self.clone().maintain_active_keys(namespace.clone(), keys.notify.clone()));
            keys
        }));
    }

    /// Reports new keys and updates the page set, until all keys of `namespace` have expired.
    async fn maintain_active_keys(self: Arc<Self>, namespace: Arc<str>, notify: Arc<Notify>) {
        loop {
            timeout(EXPIRY_CHECK_INTERVAL, notify.notified()).await.ok();
            sleep(BATCH_DELAY).await;
            let mut namespaces = self.active_keys.lock();
            let keys = namespaces.get_mut(&namespace).expect("only this task removes the entry");
            keys.remove_expired_keys();
            let key_hashes = std::mem::take(&mut keys.unreported_hashes);
            let has_changed = std::mem::take(&mut keys.has_changed);
            let is_empty = keys.expiry_times.is_empty() && namespaces.remove(&namespace).is_some();
            drop(namespaces);
            if let Some(active) = self.residency.read().namespaces.get(&namespace).filter(|_| has_changed) {
                active.run_set.send_modify(|_| {});
            }
            if !key_hashes.is_empty() {
                self.spawn_report(ReportKeys { namespace: namespace.clone(), key_hashes });
            }
            if is_empty {
                return;
            }
        }
    }

    /// A lost report is not repeated. The node that misses it loads the segments when a request needs them.
    fn spawn_report(&self, report: ReportKeys) {
        let cluster = self.cluster.clone();
        let members = cluster.list_members_with_role(Role::Query);
        self.cluster.spawn(async move { drop(cluster.broadcast(members, report, REPORT_TIMEOUT).await) });
    }
}
