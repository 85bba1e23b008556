//! Loads a pinned version so that it never displaces the current version.

use std::sync::Arc;

use pagevec_catalog::Pin;
use pagevec_error::{Result, catch_panic};
use pagevec_index::Extent;
use pagevec_storage::{Retention, SingleFlight};
use rustc_hash::FxHashMap;

use super::cache::VersionCache;
use super::detached_load::join_detached_load;
use super::load_limits::BytePermit;
use super::loaded::{LoadedVersion, ReservedBasis, ReservedTop};
use crate::memory_pool::{MemoryClass, MemoryReservation};
use crate::namespace::Namespace;
use crate::segments::{NamespaceKey, PageKey, PageLoader, SegmentsConfig};
use crate::state::{Head, create_missing_namespace_error};

/// A section or a top layer exists as it was read and decoded, and a log has tables of its ids besides.
const LOAD_COPY_COUNT: u64 = 3;

/// A pinned version, which counts toward the limit on such loads until all clones are dropped.
#[derive(Clone)]
pub struct PinnedVersion {
    pub snapshot: Arc<LoadedVersion>,
    _permit: Option<Arc<BytePermit>>,
}

type PinnedLoads = SingleFlight<PageKey, Result<PinnedVersion>>;

impl VersionCache {
    /// Loads the version of `pin`, which belongs to `namespace`, as one evictable page. The load continues if the
    /// caller is dropped.
    pub async fn load_pinned_version(&self, namespace: &Namespace, pin: Pin) -> Result<PinnedVersion> {
        let extent = Extent { artifact_id: pin.head_id, part: 0, offset: 0, length: 0 };
        let key = NamespaceKey::new(&namespace.name).get_page_key(extent);
        if let Some(snapshot) = self.page_loader.cache.get(&key) {
            return Ok(PinnedVersion { snapshot, _permit: None });
        }
        let load = self.clone().read_pinned_version(Namespace::new(&namespace.name), pin, key);
        let load = async { catch_panic("the load of a pinned version", load).await.flatten() };
        join_detached_load(&self.cluster, namespace.get_state::<PinnedLoads>(), key, || load).await
    }

    /// Loads the version `head` for a reader that keeps it between requests. It shares what the current version has
    /// loaded. The memory pool accounts for its log and its other top layers, which therefore evict no replica.
    pub async fn load_retained_version(
        &self,
        namespace: &Namespace,
        head: Arc<Head>,
    ) -> Result<(LoadedVersion, MemoryReservation)> {
        // The rest of the pool is for the reads of that version.
        let pool = &self.page_loader.memory_pool;
        let limit_bytes = |byte_count: u64| (byte_count as usize).min(pool.get_max_reservation_bytes() / 2);
        let log_bytes = head.get_log_index_bytes();
        let memory = pool.reserve_bytes(MemoryClass::Body, limit_bytes(log_bytes)).await?;
        let mut cache = self.clone();
        cache.detach_page_loader();
        let mut snapshot = cache.build_version(namespace, head, self.get_loaded_version(namespace)).await?;
        snapshot.log_indexes.clear();
        let top_bytes = cache.page_loader.cache.get_usage().reserved_bytes;
        Ok((snapshot, memory.grow_or_wait(limit_bytes(log_bytes + top_bytes)).await?))
    }

    /// Reservations evict pages of any class. This directs further ones to an empty cache, which sums them, and returns
    /// the node's loader.
    fn detach_page_loader(&mut self) -> Arc<PageLoader> {
        let mut private_loader =
            PageLoader::new(self.cluster.clone(), self.store.clone(), &SegmentsConfig::new(0));
        private_loader.load_limits = self.page_loader.load_limits.clone();
        std::mem::replace(&mut self.page_loader, private_loader.into())
    }

    /// Charges all of `tops` to this loader, because those that the current version shares can outlast it.
    fn replace_reservations(&self, tops: &mut [Arc<ReservedTop>]) {
        let (cache, mut bases) = (&self.page_loader.cache, FxHashMap::default());
        for reserved in tops {
            let basis = reserved.basis.as_deref().map(|ReservedBasis { basis, .. }| {
                let reserve_basis = || {
                    let _reservation = cache.reserve(basis.get_memory_bytes() as u64);
                    Arc::new(ReservedBasis { basis: basis.clone(), _reservation })
                };
                bases.entry(Arc::as_ptr(basis)).or_insert_with(reserve_basis).clone()
            });
            let _reservation = cache.reserve(reserved.top.get_memory_bytes() as u64);
            *reserved = Arc::new(ReservedTop { top: reserved.top.clone(), basis, _reservation });
        }
    }

    /// `namespace` must be private to this load, because a page must not share the reservations of another version.
    async fn read_pinned_version(
        mut self,
        namespace: Namespace,
        pin: Pin,
        key: PageKey,
    ) -> Result<PinnedVersion> {
        let head: Arc<Head> = Arc::new(pin.read_head(&self.store, &namespace.name).await?);
        let manifest = self.read_manifest(&namespace.name, head.get_manifest_id()).await?;
        let top_lengths = manifest.runs.iter().map(|run| run.info.top.length);
        let stored_bytes: u64 = top_lengths.chain(head.log.iter().map(|entry| entry.index_length)).sum();
        let limit = &self.page_loader.load_limits.pinned_versions;
        let permit = limit.acquire_bytes(&namespace.name, LOAD_COPY_COUNT * stored_bytes).await;
        let current = self.get_loaded_version(&*self.namespaces.open(&namespace.name)?);
        let current_indexes = Vec::from_iter(current.map(|current| current.index.clone()));
        let page_loader = self.detach_page_loader();
        let load = async move {
            let schema =
                head.schema.as_ref().ok_or_else(|| create_missing_namespace_error(&namespace.name))?;
            let (mut index, (log, log_indexes)) = futures::try_join!(
                self.create_index(&namespace, schema, head.get_manifest_id(), manifest, current_indexes),
                self.load_log(&namespace, &head.log, None)
            )?;
            self.replace_reservations(&mut Arc::get_mut(&mut index).expect("the index is new").tops);
            let memory_bytes = self.page_loader.cache.get_usage().reserved_bytes;
            Result::<_>::Ok((LoadedVersion { head, index, log, log_indexes }, memory_bytes))
        };
        let snapshot = page_loader.cache.get_or_load(key, Retention::Transient, stored_bytes, load).await?;
        Ok(PinnedVersion { snapshot, _permit: Some(permit.into()) })
    }
}
