//! Loads the index sections of log objects, from the committer or from the store.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::LogEntry;
use pagevec_error::{Error, Result};
use pagevec_index::{Extent, LogIndex, LogView};
use pagevec_storage::Priority;
use rustc_hash::FxHashMap;

use super::cache::VersionCache;
use super::loaded::{LoadedVersion, ReservedLog};
use super::recent_logs::RELAY_HEDGE_DELAY;
use crate::artifacts::Artifacts;
use crate::fallback::race_with_fallback;
use crate::namespace::Namespace;
use crate::state::get_log_index_extent;

pub(super) const LOAD_CONCURRENCY: usize = 256;
/// Time without the committer's copy of a log index after which a node also reads it from the store.
const LOG_READ_DELAY: Duration = Duration::from_millis(40);
const MIN_TRANSFER_BYTES_PER_SECOND: f64 = 20e6;
/// More bytes at once could exceed the timeout of [`Priority::Head`], which is that of a lone read.
pub(super) const MAX_URGENT_BYTES: u64 = 1 << 20;

/// Returns whether the sections at `extents` are too large to be read at once, and to be decoded on an I/O thread.
pub(super) fn is_bulk_load(extents: &[Extent]) -> bool {
    extents.iter().map(|extent| extent.length).sum::<u64>() > MAX_URGENT_BYTES
}

/// Returns the bytes that [`LogView::push`] adds to its tables for `entries`, which is proportional to its time.
pub(super) fn estimate_table_bytes(entries: &[LogEntry]) -> u64 {
    entries.iter().map(|entry| entry.estimate_index_bytes() - entry.index_length).sum()
}

/// Returns the time in which a node that is not overloaded fetches and decodes `byte_count` bytes.
pub(super) fn estimate_transfer_time(byte_count: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / MIN_TRANSFER_BYTES_PER_SECOND)
}

/// A log, and the section of each of its entries.
pub(super) type LoadedLog = (LogView, Vec<Arc<ReservedLog>>);

impl VersionCache {
    /// Returns the log of `entries`, reusing that of `previous` and the preloaded one.
    pub(super) async fn load_log(
        &self,
        namespace: &Namespace,
        entries: &[LogEntry],
        previous: Option<&LoadedVersion>,
    ) -> Result<LoadedLog> {
        let extents = Vec::from_iter(entries.iter().map(get_log_index_extent));
        self.wait_for_preload(namespace, &extents, previous.map(|previous| &previous.log)).await;
        self.extend_known_log(namespace, entries, previous).await
    }

    /// Like [`Self::load_log`], but it waits for no preload.
    pub(super) async fn extend_known_log(
        &self,
        namespace: &Namespace,
        entries: &[LogEntry],
        previous: Option<&LoadedVersion>,
    ) -> Result<LoadedLog> {
        let extents = Vec::from_iter(entries.iter().map(get_log_index_extent));
        let preloaded = self.get_preloaded_log(namespace);
        let known_logs = (preloaded.iter().map(|preloaded| (&preloaded.0, &preloaded.1)))
            .chain(previous.map(|previous| (&previous.log, &previous.log_indexes)));
        let known_sections: &FxHashMap<_, _> = &(known_logs.clone().flat_map(|(_, sections)| sections))
            .map(|section| (section.index.get_extent(), section))
            .collect();
        let mut log = (known_logs.map(|(log, _)| log))
            .filter(|log| log.count_common_entries(&extents) == log.get_entries().len())
            .max_by_key(|log| log.get_entries().len())
            .cloned()
            .unwrap_or_default();
        let missing_extents =
            Vec::from_iter(extents.iter().copied().filter(|extent| !known_sections.contains_key(extent)));
        let is_bulk = is_bulk_load(&missing_extents);
        let loads = stream::iter(missing_extents).map(|extent| async move {
            let index = self.read_log_section(namespace, extent, is_bulk).await?;
            self.page_loader.load_limits.log_loads.section_count.fetch_add(is_bulk.into(), Ordering::Relaxed);
            let _reservation = self.page_loader.cache.reserve(index.get_memory_bytes() as u64);
            Result::<_>::Ok(Arc::new(ReservedLog { index, _reservation }))
        });
        let mut new_sections = loads.buffered(LOAD_CONCURRENCY).try_collect::<Vec<_>>().await?.into_iter();
        let sections = Vec::from_iter(extents.iter().map(|extent| match known_sections.get(extent) {
            Some(&section) => section.clone(),
            None => new_sections.next().expect("each missing extent has a section"),
        }));
        let is_costly =
            is_bulk || estimate_table_bytes(&entries[log.get_entries().len()..]) > MAX_URGENT_BYTES;
        let push_sections = move || {
            sections[log.get_entries().len()..].iter().for_each(|section| log.push(section.index.clone()));
            if is_costly {
                log.build_search_tables();
            }
            (log, sections)
        };
        Ok(if is_costly {
            self.store.get_environment().compute(push_sections).await
        } else {
            push_sections()
        })
    }

    /// Reads one section without a reservation. `is_bulk` is the result of [`is_bulk_load`] for the whole load.
    pub(super) async fn read_log_section(
        &self,
        namespace: &Namespace,
        extent: Extent,
        is_bulk: bool,
    ) -> Result<Arc<LogIndex>> {
        let decode = |bytes| async move {
            let decode = move || LogIndex::decode(&extent, bytes).map(Arc::new).map_err(Error::from);
            if is_bulk { self.store.get_environment().compute(decode).await } else { decode() }
        };
        let store_read = async {
            // `fetch` needs no permit: the committer holds only the last few sections of a namespace.
            let _permit = if is_bulk {
                Some(
                    self.page_loader
                        .load_limits
                        .log_reads
                        .acquire_bytes(&namespace.name, extent.length)
                        .await,
                )
            } else {
                None
            };
            let _suspension = is_bulk.then(|| self.store.suspend_warming_window());
            let priority = if is_bulk { Priority::Warming } else { Priority::Head };
            Artifacts::new(&self.store, &namespace.name, priority).read_decoded(extent, decode).await
        };
        let fetch = async { decode(self.log_fetcher.fetch_log(namespace, extent).await?).await };
        // All nodes would read a large section from the store if one relay stalled.
        let delay = match extent.length > MAX_URGENT_BYTES {
            true => 2 * RELAY_HEDGE_DELAY + estimate_transfer_time(extent.length),
            false => LOG_READ_DELAY,
        };
        race_with_fallback(fetch, delay, store_read).await
    }
}
