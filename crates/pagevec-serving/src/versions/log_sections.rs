//! Loads the index sections of log objects, from the committer or from the store.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::LogEntry;
use pagevec_error::{Error, Result};
use pagevec_index::{Extent, LogIndex, LogView};
use pagevec_storage::Priority;

use super::cache::VersionCache;
use super::loaded::{LoadedVersion, ReservedLog};
use crate::artifacts::Artifacts;
use crate::fallback::race_with_fallback;
use crate::namespace::Namespace;
use crate::state::get_log_index_extent;

pub(super) const LOAD_CONCURRENCY: usize = 256;
/// Time without the committer's copy of a log index after which a node also reads it from the store.
const LOG_READ_DELAY: Duration = Duration::from_millis(40);
/// More bytes at once could exceed the timeout of [`Priority::Head`], which is that of a lone read.
pub(super) const MAX_URGENT_BYTES: u64 = 1 << 20;

/// Returns whether the sections at `extents` are too large to be read at once, and to be decoded on an I/O thread.
pub(super) fn is_bulk_load(extents: &[Extent]) -> bool {
    extents.iter().map(|extent| extent.length).sum::<u64>() > MAX_URGENT_BYTES
}

impl VersionCache {
    /// Returns the log of `entries` and the section of each, reusing those of `previous`.
    pub(super) async fn load_log(
        &self,
        namespace: &Namespace,
        entries: &[LogEntry],
        previous: Option<&LoadedVersion>,
    ) -> Result<(LogView, Vec<Arc<ReservedLog>>)> {
        let find_loaded = |entry: &LogEntry| {
            let loaded_entries = &previous?.head.log;
            let start = loaded_entries.partition_point(|loaded| loaded.version < entry.version);
            let position = start + loaded_entries[start..].iter().position(|loaded| loaded.id == entry.id)?;
            Some(previous?.log_indexes[position].clone())
        };
        let mut sections: Vec<_> = entries.iter().map_while(find_loaded).collect();
        let extents = Vec::from_iter(entries[sections.len()..].iter().map(get_log_index_extent));
        let is_bulk = is_bulk_load(&extents);
        let loads = stream::iter(extents).map(|extent| async move {
            let index = self.read_log_section(namespace, extent, is_bulk).await?;
            self.page_loader.load_limits.log_loads.section_count.fetch_add(is_bulk.into(), Ordering::Relaxed);
            let _reservation = self.page_loader.cache.reserve(index.get_memory_bytes() as u64);
            Result::<_>::Ok(Arc::new(ReservedLog { index, _reservation }))
        });
        sections.extend(loads.buffered(LOAD_CONCURRENCY).try_collect::<Vec<_>>().await?);
        let prefix = previous.filter(|previous| entries.starts_with(&previous.head.log));
        let mut log = prefix.map(|previous| previous.log.clone()).unwrap_or_default();
        let push_sections = move || {
            sections[log.get_entries().len()..].iter().for_each(|section| log.push(section.index.clone()));
            (log, sections)
        };
        Ok(if is_bulk { self.store.get_environment().compute(push_sections).await } else { push_sections() })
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
        let fetch = async { decode(self.log_fetcher.fetch_log(namespace, extent.artifact_id).await?).await };
        race_with_fallback(fetch, LOG_READ_DELAY, store_read).await
    }
}
