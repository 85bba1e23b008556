//! Loads a log as evictable pages, whichever version the node holds.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagevec_error::Result;
use pagevec_index::{Extent, LogIndex, LogView};
use pagevec_storage::Retention;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::cache::VersionCache;
use super::log_sections::{LOAD_CONCURRENCY, is_bulk_load};
use crate::memory_pool::MemoryClass;
use crate::namespace::Namespace;
use crate::segments::NamespaceKey;

impl VersionCache {
    /// Returns a log that starts with the objects at `extents`. Unless `known_log` does, the result and the objects
    /// that it lacks are evictable pages. Their load continues if the caller is dropped.
    pub(crate) async fn load_evictable_log(
        &self,
        namespace: Arc<Namespace>,
        known_log: LogView,
        extents: &[Extent],
    ) -> Result<LogView> {
        let Some(&last_extent) = extents[known_log.count_common_entries(extents)..].last() else {
            return Ok(known_log);
        };
        // An uploaded object does not determine its predecessors, so the key has their hash. No stored page is empty.
        let id_bytes = Vec::from_iter(extents.iter().flat_map(|extent| extent.artifact_id.to_le_bytes()));
        let extent = Extent { offset: xxh3_64(&id_bytes), length: 0, ..last_extent };
        let key = NamespaceKey::new(&namespace.name).get_page_key(extent);
        let start_load = || self.clone().build_evictable_log(namespace, known_log, extents.to_vec());
        Ok(LogView::clone(&*self.page_loader.load_detached(key, Retention::Transient, 0, start_load).await?))
    }

    /// Returns the log of `extents`, and the size of its tables.
    async fn build_evictable_log(
        self,
        namespace: Arc<Namespace>,
        known_log: LogView,
        mut extents: Vec<Extent>,
    ) -> Result<(LogView, u64)> {
        let is_prefix = known_log.count_common_entries(&extents) == known_log.get_entries().len();
        let mut log = if is_prefix { known_log.clone() } else { LogView::default() };
        extents.drain(..log.get_entries().len());
        let stored_bytes: u64 = extents.iter().map(|extent| extent.length).sum();
        let _memory =
            self.page_loader.memory_pool.wait_for_bytes(MemoryClass::Load, 2 * stored_bytes as usize).await;
        let known_sections: &FxHashMap<_, _> =
            &known_log.get_entries().iter().map(|entry| (entry.index.get_extent(), &entry.index)).collect();
        let (cache, namespace, is_bulk) = (&self, &namespace, is_bulk_load(&extents));
        let loads = stream::iter(extents).map(|extent| async move {
            match known_sections.get(&extent) {
                Some(&section) => Ok(section.clone()),
                None => cache.load_evictable_section(namespace.clone(), extent, is_bulk).await,
            }
        });
        let sections: Vec<_> = loads.buffered(LOAD_CONCURRENCY).try_collect().boxed().await?;
        let push_sections = move || {
            sections.into_iter().for_each(|section| log.push(section));
            let memory_bytes = log.get_table_bytes() as u64;
            Ok((log, memory_bytes))
        };
        self.store.get_environment().compute(push_sections).await
    }

    async fn load_evictable_section(
        &self,
        namespace: Arc<Namespace>,
        extent: Extent,
        is_bulk: bool,
    ) -> Result<Arc<LogIndex>> {
        let (key, cache) = (NamespaceKey::new(&namespace.name).get_page_key(extent), self.clone());
        let load = async move {
            let section = cache.read_log_section(&namespace, extent, is_bulk).await?;
            let memory_bytes = section.get_memory_bytes() as u64;
            Result::<_>::Ok((section, memory_bytes))
        };
        Ok(Arc::clone(
            &*self.page_loader.cache.get_or_load(key, Retention::Transient, extent.length, load).await?,
        ))
    }
}
