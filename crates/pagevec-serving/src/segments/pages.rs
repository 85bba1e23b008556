//! Loads pages into the cache: segments, stored delete bitmaps and the sections that are loaded on demand.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use pagevec_catalog::{ArtifactId, format_part_key};
use pagevec_cluster::Cluster;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{
    CodeWidth, Extent, LoadedPages, PageMemory, PageStage, SectionPage, Segment, SegmentInfo,
};
use pagevec_storage::{PageCache, Priority, Retention, SharedLoad, Store, retry_on_corruption};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::config::SegmentsConfig;
use crate::artifacts::Artifacts;
use crate::memory_pool::{MAX_EXEMPT_BYTES, MemoryClass, MemoryPool};
use crate::versions::LoadLimits;

/// Caps the admitted bytes on large nodes at what the store delivers in a few seconds.
const MAX_COLD_BYTES: u64 = 1 << 30;
/// A larger page is read at [`Priority::Warming`] even if a query waits, so that record reads do not queue behind it.
const MAX_QUERY_PRIORITY_BYTES: u64 = 4 << 20;
/// The load of a larger column may outlast each request that needs it, so it continues without them. Smaller pages are
/// cancelled, because abandoned requests would queue thousands of them ahead of those of live requests.
const MAX_CANCELLABLE_BYTES: u64 = 1 << 20;
/// Covers the wait for a buffer, all requests and the decoding of the largest segment on a slow link.
const LOAD_TIMEOUT: Duration = Duration::from_secs(300);
/// The pages of one stage of a batch take about this fraction of the largest reservation that the pool guarantees.
const PAGE_BATCH_DIVISOR: u64 = 8;
/// They are at most about this multiple of [`SegmentsConfig::max_batch_bytes`]. Each batch waits for a round of reads.
const PAGE_BATCH_FACTOR: u64 = 4;

/// Identifies a cached page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageKey {
    namespace_hash: u64,
    extent: Extent,
    /// Answers depend on the width of a segment, so each width is a page of its own.
    code_width: CodeWidth,
}

/// The name of a namespace, with its hash.
#[derive(Clone, Serialize, Deserialize)]
pub struct NamespaceKey {
    pub name: Arc<str>,
    hash: u64,
}

impl NamespaceKey {
    pub fn new(name: &str) -> Self {
        Self { name: name.into(), hash: xxh3_64(name.as_bytes()) }
    }

    pub fn get_page_key(&self, extent: Extent) -> PageKey {
        PageKey { namespace_hash: self.hash, extent, code_width: CodeWidth::Full }
    }

    pub fn get_segment_key(&self, page: SegmentPage) -> PageKey {
        PageKey { code_width: page.code_width, ..self.get_page_key(page.extent) }
    }

    /// A stored bitmap is a whole object of unknown length, so its extent is empty.
    pub fn get_deletes_key(&self, artifact_id: ArtifactId) -> PageKey {
        self.get_page_key(Extent { artifact_id, part: 0, offset: 0, length: 0 })
    }
}

/// The location and the decoded size of a segment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SegmentPage {
    pub extent: Extent,
    pub memory_bytes: u64,
    pub code_width: CodeWidth,
}

impl From<&SegmentInfo> for SegmentPage {
    fn from(segment: &SegmentInfo) -> Self {
        Self { extent: segment.page, memory_bytes: segment.memory_bytes, code_width: segment.code_width }
    }
}

/// Why a segment is loaded.
#[derive(Clone, Copy)]
pub enum LoadCause {
    /// A query waits for it.
    Demand,
    /// A new manifest assigns it to this node.
    Publication,
    Background,
}

impl From<Priority> for LoadCause {
    /// Returns the cause of a load that a subquery with `priority` starts.
    fn from(priority: Priority) -> Self {
        if priority == Priority::Query { Self::Demand } else { Self::Background }
    }
}

pub type SegmentLoad = SharedLoad<Result<Arc<Segment>>>;

pub struct PageLoader {
    pub cache: PageCache<PageKey>,
    cluster: Arc<Cluster>,
    pub store: Store,
    loading_bytes: AtomicU64,
    /// The part of `loading_bytes` whose loads queries have started.
    cold_bytes: AtomicU64,
    /// The limit on `cold_bytes`.
    pub max_cold_bytes: u64,
    /// The `max_bytes` of [`pagevec_index::PageBatches`].
    pub max_page_batch_bytes: u64,
    pub memory_pool: Arc<MemoryPool>,
    pub load_limits: LoadLimits,
}

impl PageLoader {
    pub fn new(cluster: Arc<Cluster>, store: Store, config: &SegmentsConfig) -> Self {
        let max_cold_bytes = config.memory_bytes.min(MAX_COLD_BYTES);
        let cache = PageCache::new(config.memory_bytes);
        let memory_pool = MemoryPool::new(config.memory_pool, cache.clone());
        Self {
            max_page_batch_bytes: (memory_pool.get_guaranteed_reservation_bytes() as u64
                / PAGE_BATCH_DIVISOR)
                .min(PAGE_BATCH_FACTOR.saturating_mul(config.max_batch_bytes)),
            memory_pool,
            load_limits: LoadLimits::new(config.memory_bytes),
            cache,
            cluster,
            store,
            loading_bytes: AtomicU64::new(0),
            cold_bytes: AtomicU64::new(0),
            max_cold_bytes,
        }
    }

    /// The decoded size of the segments that are being loaded.
    pub fn get_loading_bytes(&self) -> u64 {
        self.loading_bytes.load(Ordering::Relaxed)
    }

    /// Returns whether loads of `byte_count` bytes for [`LoadCause::Demand`] would be admitted now.
    pub fn has_room_for_cold_bytes(&self, byte_count: u64) -> bool {
        byte_count == 0 || self.cold_bytes.load(Ordering::Relaxed) + byte_count <= self.max_cold_bytes
    }

    pub fn is_loading(&self, key: &PageKey) -> bool {
        self.cache.is_loading(key)
    }

    /// Starts or joins the load of a segment. The load continues if the result is dropped, so a query
    /// that gives up still leaves the segment resident for the next one.
    ///
    /// A new load for [`LoadCause::Demand`] is refused if too many bytes are already being loaded. Other
    /// callers limit their own concurrency.
    pub fn start_segment_load(
        self: &Arc<Self>,
        namespace: &NamespaceKey,
        page: SegmentPage,
        retention: Retention,
        cause: LoadCause,
    ) -> Result<SegmentLoad> {
        let priority = if matches!(cause, LoadCause::Demand) { Priority::Query } else { Priority::Warming };
        self.start_load_with_priority(namespace, page, retention, cause, priority, ())
    }

    /// Like [`Self::start_segment_load`], and a new load reads at `priority`. It holds `permit` until it ends or stalls.
    pub fn start_load_with_priority(
        self: &Arc<Self>,
        namespace: &NamespaceKey,
        page: SegmentPage,
        retention: Retention,
        cause: LoadCause,
        priority: Priority,
        permit: impl Send + 'static,
    ) -> Result<SegmentLoad> {
        let cause = match cause {
            LoadCause::Demand => "demand",
            LoadCause::Publication => "publication",
            LoadCause::Background => "background",
        };
        let key = namespace.get_segment_key(page);
        let mut is_new = false;
        let start_load = || {
            let (loading_bytes, limit) = (self.cold_bytes.load(Ordering::Relaxed), self.max_cold_bytes);
            if priority == Priority::Query && loading_bytes > 0 && loading_bytes + page.memory_bytes > limit {
                metrics::counter!("pagevec_segment_loads_refused_total").increment(1);
                let message =
                    format!("the index is cold: {loading_bytes} bytes are loading, and the limit is {limit}");
                return Err(Error::new(ErrorCode::Overloaded, message));
            }
            is_new = true;
            let cold_bytes = if priority == Priority::Query { page.memory_bytes } else { 0 };
            self.cold_bytes.fetch_add(cold_bytes, Ordering::Relaxed);
            self.loading_bytes.fetch_add(page.memory_bytes, Ordering::Relaxed);
            metrics::counter!("pagevec_segment_loads_total", "cause" => cause).increment(1);
            let admission = scopeguard::guard(self.clone(), move |loader| {
                loader.cold_bytes.fetch_sub(cold_bytes, Ordering::Relaxed);
            });
            let registration = scopeguard::guard(self.clone(), move |loader| {
                loader.loading_bytes.fetch_sub(page.memory_bytes, Ordering::Relaxed);
            });
            let read = self.clone().read_page(
                namespace.name.clone(),
                page.extent,
                priority,
                (admission, permit),
                move |extent, bytes| {
                    let segment = Segment::decode_with_width(extent, bytes, page.code_width)?;
                    let memory_bytes = segment.get_memory_bytes() as u64;
                    Ok((segment, memory_bytes))
                },
            );
            Ok(read.inspect(move |_| drop(registration)))
        };
        let load =
            SharedLoad::new(self.cache.try_join_load(key, retention, page.memory_bytes, start_load)?);
        let suspension = (priority == Priority::Query).then(|| self.store.suspend_warming_window());
        if is_new || suspension.is_some() {
            self.cluster.spawn(load.clone().map(move |_| drop(suspension)));
        }
        Ok(load)
    }

    /// Loads the stored delete bitmap of a run.
    pub async fn load_deletes(
        &self,
        namespace: &NamespaceKey,
        artifact_id: ArtifactId,
        retention: Retention,
        priority: Priority,
    ) -> Result<Arc<RoaringBitmap>> {
        let artifacts = Artifacts::new(&self.store, &namespace.name, priority);
        let read = async move {
            let bitmap: RoaringBitmap = artifacts.read_sealed(artifact_id, 0).await?;
            let memory_bytes = bitmap.serialized_size() as u64;
            Ok((bitmap, memory_bytes))
        };
        self.load_detached(namespace.get_deletes_key(artifact_id), retention, 0, || read).await
    }

    /// Returns the page `key`. A new load gets a task, so that it finishes even if all of its waiters time out.
    pub async fn load_detached<
        T: Send + Sync + 'static,
        F: Future<Output = Result<(T, u64)>> + Send + 'static,
    >(
        &self,
        key: PageKey,
        retention: Retention,
        estimated_bytes: u64,
        start_load: impl FnOnce() -> F,
    ) -> Result<Arc<T>> {
        let mut is_new = false;
        let load = self.cache.try_join_load(key, retention, estimated_bytes, || {
            is_new = true;
            Ok(start_load())
        })?;
        let load = SharedLoad::new(load);
        if is_new {
            self.cluster.spawn(load.clone().map(drop));
        }
        load.await
    }

    /// Loads pages of the sections that are not resident.
    pub async fn load_pages(
        self: &Arc<Self>,
        namespace: &NamespaceKey,
        extents: Vec<Extent>,
    ) -> Result<Vec<Arc<SectionPage>>> {
        try_join_all(
            extents
                .into_iter()
                .map(|extent| self.load_page(namespace, extent, Retention::Transient, Priority::Query)),
        )
        .await
    }

    /// Like [`Self::load_pages`], but first waits for the memory of those that are not cached. The caller keeps the
    /// pages alive even if the cache evicts them.
    pub async fn load_stage_pages(
        self: &Arc<Self>,
        namespace: &NamespaceKey,
        stage: PageStage,
        extents: Vec<Extent>,
    ) -> Result<LoadedPages> {
        let find_cached = |extent: &Extent| self.cache.get(&namespace.get_page_key(*extent));
        let cached_pages: Vec<Option<Arc<SectionPage>>> = extents.iter().map(find_cached).collect();
        let misses = extents.into_iter().zip(&cached_pages).filter(|(_, page)| page.is_none());
        let missing_extents = Vec::from_iter(misses.map(|(extent, _)| extent));
        if missing_extents.is_empty() {
            return Ok(LoadedPages { pages: cached_pages.into_iter().flatten().collect(), memory: None });
        }
        let has_columns = matches!(stage, PageStage::Filter | PageStage::Columns);
        let environment = self.store.get_environment();
        environment.count_event_if(has_columns, "column outside its segment");
        environment.count_event_if(!has_columns, "ids outside their segment");
        let mut memory = None::<PageMemory>;
        let byte_count: usize = missing_extents.iter().map(|extent| extent.length as usize).sum();
        if byte_count > MAX_EXEMPT_BYTES {
            memory = Some(Arc::new(self.memory_pool.wait_for_bytes(stage.into(), byte_count).await));
        }
        let mut new_pages = self.load_pages(namespace, missing_extents).await?.into_iter();
        let pages = cached_pages.into_iter().filter_map(|page| page.or_else(|| new_pages.next())).collect();
        Ok(LoadedPages { pages, memory })
    }

    /// Like [`Self::load_pages`], but adds no page to the cache.
    pub async fn read_pages(
        self: &Arc<Self>,
        namespace: &NamespaceKey,
        extents: Vec<Extent>,
    ) -> Result<Vec<Arc<SectionPage>>> {
        let read_page = |extent| async move {
            if let Some(page) = self.cache.get(&namespace.get_page_key(extent)) {
                return Ok(page);
            }
            let decode = |extent: &Extent, bytes| Ok(SectionPage::decode(extent, bytes)?.into());
            self.clone().read_page(namespace.name.clone(), extent, Priority::Query, (), decode).await
        };
        try_join_all(extents.into_iter().map(read_page)).await
    }

    pub async fn load_page(
        self: &Arc<Self>,
        namespace: &NamespaceKey,
        extent: Extent,
        retention: Retention,
        priority: Priority,
    ) -> Result<Arc<SectionPage>> {
        let read = self.clone().read_page(namespace.name.clone(), extent, priority, (), |extent, bytes| {
            let page = SectionPage::decode(extent, bytes)?;
            let memory_bytes = page.get_memory_bytes() as u64;
            Ok((page, memory_bytes))
        });
        let key = namespace.get_page_key(extent);
        if extent.length > MAX_CANCELLABLE_BYTES {
            self.load_detached(key, retention, extent.length, || read).await
        } else {
            self.cache.get_or_load(key, retention, extent.length, read).await
        }
    }

    /// Releases `permit`, like the read buffer, if the object stalls.
    async fn read_page<T: Send + 'static>(
        self: Arc<Self>,
        namespace: Arc<str>,
        extent: Extent,
        priority: Priority,
        permit: impl Send,
        decode: impl Fn(&Extent, Bytes) -> Result<T> + Copy + Send + Sync + 'static,
    ) -> Result<T> {
        let priority =
            if extent.length > MAX_QUERY_PRIORITY_BYTES { priority.max(Priority::Warming) } else { priority };
        let (key, permit) =
            (format_part_key(&namespace, extent.artifact_id, extent.part), Mutex::new(Some(permit)));
        let acquire_permits = || {
            // The bytes and the decoded page coexist, and the cache counts the page only once it is loaded.
            let memory = self.memory_pool.wait_for_bytes(MemoryClass::Load, 2 * extent.length as usize);
            let permit = permit.lock().take();
            memory.map(|memory| (memory, permit))
        };
        let read = retry_on_corruption(Error::is_corrupt, || async {
            let range = extent.offset..extent.offset + extent.length;
            let (bytes, _permits) =
                self.store.get_range_with_permit(&key, range, priority, acquire_permits).await?;
            self.store.get_environment().compute(move || decode(&extent, bytes)).await
        });
        timeout(LOAD_TIMEOUT, read).await.unwrap_or_else(|_| {
            let message = format!("a page of {} bytes did not load within {LOAD_TIMEOUT:?}", extent.length);
            Err(Error::new(ErrorCode::DeadlineExceeded, message))
        })
    }
}
