//! Loads pages into the cache: segments, stored delete bitmaps and large attribute columns.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, try_join_all};
use futures::{FutureExt, TryFutureExt};
use pagevec_catalog::ArtifactId;
use pagevec_cluster::Cluster;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{AttributeColumn, Extent, Filter, Segment, SegmentInfo};
use pagevec_storage::{PageCache, Priority, Retention, Store};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, oneshot};
use xxhash_rust::xxh3::xxh3_64;

use crate::artifacts::Artifacts;

/// Caps the admitted bytes on large nodes at what the store delivers in a few seconds.
const MAX_COLD_BYTES: u64 = 1 << 30;
/// The buffers of the running reads take at most this fraction of the cache's capacity.
const READ_BUFFER_DIVISOR: u64 = 4;

/// Identifies a cached page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageKey {
    namespace_hash: u64,
    extent: Extent,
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
        PageKey { namespace_hash: self.hash, extent }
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
}

impl From<&SegmentInfo> for SegmentPage {
    fn from(segment: &SegmentInfo) -> Self {
        Self { extent: segment.page, memory_bytes: segment.memory_bytes }
    }
}

/// The columns that `filter` needs and that are not part of `segment`.
pub fn list_large_columns(segment: &Segment, filter: Option<&Filter>) -> Vec<Extent> {
    filter.map(|filter| segment.list_large_columns(filter)).unwrap_or_default()
}

pub type SegmentLoad = Shared<BoxFuture<'static, Result<Arc<Segment>>>>;

#[derive(Default)]
struct RunningLoads {
    by_key: FxHashMap<PageKey, SegmentLoad>,
    total_bytes: u64,
}

pub struct PageLoader {
    pub cache: PageCache<PageKey>,
    cluster: Arc<Cluster>,
    pub store: Store,
    running_loads: Mutex<RunningLoads>,
    max_cold_bytes: u64,
    /// One permit per byte.
    read_buffers: Semaphore,
    read_buffer_bytes: u64,
}

impl PageLoader {
    pub fn new(cluster: Arc<Cluster>, store: Store, capacity_bytes: u64) -> Self {
        let max_cold_bytes = capacity_bytes.min(MAX_COLD_BYTES);
        let read_buffer_bytes = (max_cold_bytes / READ_BUFFER_DIVISOR).max(1);
        Self {
            cache: PageCache::new(capacity_bytes),
            cluster,
            store,
            running_loads: Mutex::default(),
            max_cold_bytes,
            read_buffers: Semaphore::new(read_buffer_bytes as usize),
            read_buffer_bytes,
        }
    }

    /// The decoded size of the segments that are being loaded.
    pub fn get_loading_bytes(&self) -> u64 {
        self.running_loads.lock().total_bytes
    }

    pub fn is_loading(&self, key: &PageKey) -> bool {
        self.running_loads.lock().by_key.contains_key(key)
    }

    /// Starts or joins the load of a segment. The load continues if the result is dropped, so a query
    /// that gives up still leaves the segment resident for the next one.
    ///
    /// A new load at [`Priority::Query`] is refused if too many bytes are already being loaded. Callers
    /// at other priorities limit their own concurrency.
    pub fn start_segment_load(
        self: &Arc<Self>,
        namespace: &NamespaceKey,
        page: SegmentPage,
        retention: Retention,
        priority: Priority,
    ) -> Result<SegmentLoad> {
        let key = namespace.get_page_key(page.extent);
        let mut loads = self.running_loads.lock();
        if let Some(load) = loads.by_key.get(&key) {
            return Ok(load.clone());
        }
        let (loading_bytes, limit) = (loads.total_bytes, self.max_cold_bytes);
        if priority == Priority::Query && loading_bytes > 0 && loading_bytes + page.memory_bytes > limit {
            metrics::counter!("pagevec_segment_loads_refused_total").increment(1);
            let message =
                format!("the index is cold: {loading_bytes} bytes are loading, and the limit is {limit}");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        let (sender, receiver) = oneshot::channel();
        let create_stop_error = |_| Err(Error::new(ErrorCode::NodeUnreachable, "the node is stopping"));
        let load = receiver.unwrap_or_else(create_stop_error).boxed().shared();
        loads.by_key.insert(key, load.clone());
        loads.total_bytes += page.memory_bytes;
        drop(loads);

        let cause = if priority == Priority::Query { "demand" } else { "background" };
        metrics::counter!("pagevec_segment_loads_total", "cause" => cause).increment(1);
        let registration = scopeguard::guard(self.clone(), move |loader| {
            let mut loads = loader.running_loads.lock();
            loads.by_key.remove(&key);
            loads.total_bytes -= page.memory_bytes;
        });
        let (loader, namespace) = (self.clone(), namespace.clone());
        self.cluster.spawn(async move {
            let read = loader.read_page(&namespace, page.extent, priority, |extent, bytes| {
                let segment = Segment::decode(extent, bytes)?;
                let memory_bytes = segment.get_memory_bytes() as u64;
                Ok((segment, memory_bytes))
            });
            let result = loader.cache.get_or_load(key, retention, page.memory_bytes, read).await;
            drop(registration);
            sender.send(result).ok();
        });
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
        let read = async {
            let bitmap: RoaringBitmap =
                Artifacts::new(&self.store, &namespace.name, priority).read_sealed(artifact_id, 0).await?;
            let memory_bytes = bitmap.serialized_size() as u64;
            Ok((bitmap, memory_bytes))
        };
        self.cache.get_or_load(namespace.get_deletes_key(artifact_id), retention, 0, read).await
    }

    /// Loads attribute columns that are too large to be part of their segment.
    pub async fn load_columns(
        &self,
        namespace: &NamespaceKey,
        extents: Vec<Extent>,
    ) -> Result<Vec<Arc<AttributeColumn>>> {
        try_join_all(extents.into_iter().map(|extent| {
            let read = self.read_page(namespace, extent, Priority::Query, |extent, bytes| {
                let column = AttributeColumn::decode(extent, bytes)?;
                let memory_bytes = column.get_memory_bytes() as u64;
                Ok((column, memory_bytes))
            });
            self.cache.get_or_load(namespace.get_page_key(extent), Retention::Transient, extent.length, read)
        }))
        .await
    }

    async fn read_page<T: Send + 'static>(
        &self,
        namespace: &NamespaceKey,
        extent: Extent,
        priority: Priority,
        decode: fn(&Extent, Bytes) -> Result<T>,
    ) -> Result<T> {
        let _buffer = self.read_buffers.acquire_many(extent.length.min(self.read_buffer_bytes) as u32).await;
        let decode = |bytes| self.store.get_environment().compute(move || decode(&extent, bytes));
        Artifacts::new(&self.store, &namespace.name, priority).read_decoded(extent, decode).await
    }
}
