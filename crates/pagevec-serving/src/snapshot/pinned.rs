//! Loads a pinned version as one evictable page, so that it never displaces the current version.

use std::sync::Arc;

use pagevec_catalog::Pin;
use pagevec_error::{Result, catch_panic};
use pagevec_index::Extent;
use pagevec_storage::{Retention, SingleFlight};

use super::cache::SnapshotCache;
use super::detached_load::join_detached_load;
use super::load_limits::BytePermit;
use super::loaded::Snapshot;
use crate::namespace::Namespace;
use crate::segments::{NamespaceKey, PageKey, PageLoader, SegmentsConfig};
use crate::state::{Head, create_missing_namespace_error};

/// A section or a top layer exists as it was read and decoded, and a log has tables of its ids besides.
const LOAD_COPY_COUNT: u64 = 3;

/// A pinned version, which counts toward the limit on such loads until all clones are dropped.
#[derive(Clone)]
pub struct PinnedVersion {
    pub snapshot: Arc<Snapshot>,
    _permit: Option<Arc<BytePermit>>,
}

type PinnedLoads = SingleFlight<PageKey, Result<PinnedVersion>>;

impl SnapshotCache {
    /// Loads the version of `pin`, which belongs to `namespace`. The load continues if the caller is dropped.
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
        // Reservations evict pages of any class. Those of this version go to an empty cache, which sums them.
        let mut private_loader =
            PageLoader::new(self.cluster.clone(), self.store.clone(), &SegmentsConfig::new(0));
        private_loader.load_limits = self.page_loader.load_limits.clone();
        let page_loader = std::mem::replace(&mut self.page_loader, private_loader.into());
        let load = async move {
            let schema =
                head.schema.as_ref().ok_or_else(|| create_missing_namespace_error(&namespace.name))?;
            let (index, (log, log_indexes)) = futures::try_join!(
                self.create_index(&namespace, schema, head.get_manifest_id(), manifest, Vec::new()),
                self.load_log(&namespace, &head.log, None)
            )?;
            let memory_bytes = self.page_loader.cache.get_usage().reserved_bytes;
            Result::<_>::Ok((Snapshot { head, index, log, log_indexes }, memory_bytes))
        };
        let snapshot = page_loader.cache.get_or_load(key, Retention::Transient, stored_bytes, load).await?;
        Ok(PinnedVersion { snapshot, _permit: Some(permit.into()) })
    }
}
