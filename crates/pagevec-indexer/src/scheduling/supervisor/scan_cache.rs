//! The results of earlier scans of the heads, so that a scan reads only the heads that have changed.
//!
//! An entry applies only while the head and its copy have the ETags that were listed before they were read. So a stale,
//! lost or overwritten cache costs only reads.

use std::collections::BTreeMap;
use std::time::Duration;

use pagevec_catalog::PlacementSummary;
use pagevec_storage::{Priority, Store, StoreError, seal, unseal};
use serde::{Deserialize, Serialize};

use crate::config::IndexerConfig;

const SCAN_CACHE_KEY: &str = "cluster/head-scan";

/// What a supervisor needs to know of a head until its work is due.
#[derive(Clone, Serialize, Deserialize)]
pub struct HeadSummary {
    /// See [`pagevec_catalog::list_head_fingerprints`].
    pub fingerprint: u128,
    /// The wall-clock time from which the namespace has work.
    pub due_ms: Option<u64>,
    /// The first version of a log that waits for the flush budget.
    pub queued_version: Option<u64>,
    pub has_index: bool,
    pub placement: Option<PlacementSummary>,
}

/// The settings on which [`HeadSummary::due_ms`] depends.
#[derive(PartialEq, Serialize, Deserialize)]
struct ScheduleSettings {
    release: String,
    has_mirror: bool,
    erasure_deadline: Duration,
    max_listing_delay: Duration,
    flush_interval: Option<Duration>,
}

impl ScheduleSettings {
    fn new(store: &Store, config: &IndexerConfig) -> Self {
        let IndexerConfig { erasure_deadline, max_listing_delay, flush_interval, .. } = *config;
        Self {
            release: env!("CARGO_PKG_VERSION").to_owned(),
            has_mirror: store.get_mirror().is_some(),
            erasure_deadline,
            max_listing_delay,
            flush_interval,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct ScanCache {
    settings: ScheduleSettings,
    heads: BTreeMap<String, HeadSummary>,
}

/// Returns the cached summaries by namespace. A cache that is unreadable or has other settings counts as empty.
pub async fn read_scan_cache(store: &Store, config: &IndexerConfig) -> BTreeMap<String, HeadSummary> {
    let read_cache = async {
        let object = store.get(SCAN_CACHE_KEY, Priority::Background).await?;
        object.map(|(bytes, _)| unseal::<ScanCache>(SCAN_CACHE_KEY, &bytes)).transpose()
    };
    let cache = read_cache.await.unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read the cache of the head scan; all heads are read");
        None
    });
    cache
        .filter(|cache| cache.settings == ScheduleSettings::new(store, config))
        .map(|cache| cache.heads)
        .unwrap_or_default()
}

/// Adds `summaries` to the cache. It is read again first, because other indexers add their own namespaces.
pub async fn extend_scan_cache(
    store: &Store,
    config: &IndexerConfig,
    summaries: Vec<(String, HeadSummary)>,
) -> Result<(), StoreError> {
    let mut heads = read_scan_cache(store, config).await;
    heads.extend(summaries);
    let cache = ScanCache { settings: ScheduleSettings::new(store, config), heads };
    store.put(SCAN_CACHE_KEY, seal(SCAN_CACHE_KEY, &cache), Priority::Background).await
}
