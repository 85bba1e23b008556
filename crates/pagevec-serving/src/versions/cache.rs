//! Loading a version for queries: the manifest, the top layers and the log's index sections.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use pagevec_catalog::{ArtifactId, ManifestDelta, get_epoch};
use pagevec_cluster::{Cluster, Role, Rpc};
use pagevec_error::{Error, ErrorCode, Result, catch_panic};
use pagevec_index::{Extent, LogView, RunInfo, Schema};
use pagevec_storage::{Priority, SingleFlight, Store};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::Instant;

use super::candidates::Candidates;
use super::detached_load::join_detached_load;
use super::loaded::{IndexVersion, LoadedIndex, LoadedVersion};
use super::recent_check::{CheckStart, record_version_check};
use super::recent_logs::LogFetcher;
use super::tops::load_tops;
use crate::artifacts::Artifacts;
use crate::head::HeadReader;
use crate::namespace::{Namespace, NamespaceRegistry};
use crate::query::{Stage, enter_stage};
use crate::segments::{PageLoader, RunSet, RunSetChange, RunSetSource, RunState, ShardNode};
use crate::state::{Head, Manifest, create_missing_namespace_error};

const CLOSE_IDLE_INTERVAL: Duration = Duration::from_secs(5);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(10);
/// Several jobs prepare their manifests at once, each from the index of its moment. So a node keeps up to this many
/// candidates and replaced indexes for this long, and reads neither their manifests nor their top layers again.
const MAX_RECENT_INDEX_COUNT: usize = 16;
const RECENT_INDEX_LIFETIME: Duration = Duration::from_secs(15);
/// Such an index is released at once if the top layers of its retired runs exceed this fraction of the page cache.
const RETIRED_TOP_CAPACITY_DIVISOR: u64 = 64;
/// A node that lacks more of a mask's log loads the current version. Otherwise it would index those objects again for
/// each longer mask.
const MAX_MISSING_LOG_BYTES: u64 = 256 << 10;

/// Makes a query node load its assigned segments of a manifest that is about to be published.
#[derive(Clone, Serialize, Deserialize)]
pub struct Prepare {
    pub namespace: Arc<str>,
    pub schema: Schema,
    pub manifest_id: ArtifactId,
    pub derivation: Derivation,
    /// The manifests of earlier requests that no job uses any more.
    pub released_manifest_ids: Vec<ArtifactId>,
}

/// How a manifest follows from another one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Derivation {
    pub base_manifest_id: Option<ArtifactId>,
    pub delta: Arc<ManifestDelta<RunInfo>>,
}

impl Rpc for Prepare {
    const METHOD: &'static str = "namespace.prepare";
    type Reply = ();
}

/// Makes a query node load the current version without waiting for a query.
#[derive(Clone, Serialize, Deserialize)]
pub struct Refresh {
    pub namespace: Arc<str>,
}

impl Rpc for Refresh {
    const METHOD: &'static str = "namespace.refresh";
    type Reply = ();
}

type RecentIndex = (Instant, Arc<LoadedIndex>);

#[derive(Default)]
struct CacheEntry {
    /// The newest version that is loaded for queries.
    snapshot: Mutex<Option<Arc<LoadedVersion>>>,
    /// The index of a `snapshot` that was dropped for the memory of its log.
    index_without_log: Mutex<Option<Arc<LoadedIndex>>>,
    /// The one load that may replace `snapshot`. It yields its version and its result.
    version_load: SingleFlight<(), (u64, Result<Arc<LoadedVersion>>)>,
    candidates: Mutex<Candidates<Arc<LoadedIndex>, (ArtifactId, pagevec_index::CodeWidth)>>,
    /// Oldest first, each with its expiration.
    recent_indexes: Arc<Mutex<VecDeque<RecentIndex>>>,
}

/// Holds the newest loaded version of each open namespace, and sends each change of its runs to `changes`.
#[derive(Clone)]
pub struct VersionCache {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) store: Store,
    pub(crate) namespaces: Arc<NamespaceRegistry>,
    pub(crate) head_reader: Arc<HeadReader>,
    pub(crate) log_fetcher: Arc<LogFetcher>,
    pub(crate) page_loader: Arc<PageLoader>,
    pub(crate) changes: UnboundedSender<RunSetChange>,
    pub(crate) max_exact_bytes: u64,
}

impl VersionCache {
    /// Returns the newest loaded version, which may be stale.
    pub fn get_loaded_version(&self, namespace: &Namespace) -> Option<Arc<LoadedVersion>> {
        namespace.get_state::<CacheEntry>().snapshot.lock().clone()
    }

    /// Drops the loaded version, but not its index, if its log has over `min_bytes`. Returns the released bytes.
    pub(super) fn release_log(&self, namespace: &Namespace, min_bytes: u64) -> u64 {
        let entry = namespace.get_state::<CacheEntry>();
        let mut loaded = entry.snapshot.lock();
        let Some(snapshot) = loaded.take_if(|snapshot| snapshot.get_log_memory_bytes() > min_bytes) else {
            return 0;
        };
        // Only its manifest id tells an index from that of a deleted predecessor.
        *entry.index_without_log.lock() = snapshot.index.manifest_id.map(|_| snapshot.index.clone());
        drop(loaded);
        snapshot.get_log_memory_bytes()
    }

    /// Keeps `index` loaded until it is published or replaced.
    pub fn set_candidate(&self, namespace: &Namespace, index: Arc<LoadedIndex>) {
        let list_runs = |index: &LoadedIndex| {
            index.manifest.runs.iter().map(|run| (run.id, run.info.code_width)).collect()
        };
        let published_runs = self.get_loaded_version(namespace).map(|snapshot| list_runs(&snapshot.index));
        let runs = list_runs(&index);
        self.retain_recent_index(namespace, index.clone());
        namespace.get_state::<CacheEntry>().candidates.lock().insert_index(
            index,
            &runs,
            &published_runs.unwrap_or_default(),
        );
    }

    fn retain_recent_index(&self, namespace: &Namespace, index: Arc<LoadedIndex>) {
        let (shared, expiration) =
            (&namespace.get_state::<CacheEntry>().recent_indexes, Instant::now() + RECENT_INDEX_LIFETIME);
        let mut indexes = shared.lock();
        indexes.retain(|(_, other)| other.manifest_id != index.manifest_id);
        if indexes.len() == MAX_RECENT_INDEX_COUNT {
            indexes.pop_front();
        }
        // Only its manifest id tells an index from that of a deleted predecessor.
        indexes.extend(index.manifest_id.map(|_| (expiration, index)));
        let shared = Arc::downgrade(shared);
        self.cluster.spawn(async move {
            tokio::time::sleep_until(expiration).await;
            shared.upgrade().inspect(|indexes| indexes.lock().retain(|(other, _)| *other > expiration));
        });
    }

    /// Drops the recent indexes whose top layers would displace assigned segments for [`RECENT_INDEX_LIFETIME`].
    fn release_retired_tops(&self, entry: &CacheEntry, current: &Arc<LoadedIndex>) {
        let candidates = entry.candidates.lock().list_indexes();
        let needed_tops: FxHashSet<_> =
            candidates.iter().chain([current]).flat_map(|index| &index.tops).map(Arc::as_ptr).collect();
        let max_bytes = self.page_loader.cache.get_usage().capacity_bytes / RETIRED_TOP_CAPACITY_DIVISOR;
        entry.recent_indexes.lock().retain(|(_, index)| {
            let retired_tops = index.tops.iter().filter(|top| !needed_tops.contains(&Arc::as_ptr(top)));
            retired_tops.map(|reserved| reserved.top.get_memory_bytes() as u64).sum::<u64>() <= max_bytes
        });
    }

    /// Loads the manifest of `request` as the candidate of its namespace.
    pub async fn load_candidate(&self, request: Prepare) -> Result<Arc<LoadedIndex>> {
        let Prepare { namespace, schema, manifest_id, derivation, .. } = request;
        let namespace = self.namespaces.open(&namespace)?;
        let index = self.load_index(&namespace, &schema, Some(manifest_id), Some(derivation)).await?;
        self.set_candidate(&namespace, index.clone());
        Ok(index)
    }

    /// Keeps top layers and idle logs, which cannot be evicted page by page, within half of the memory. Closing a
    /// namespace drops its replicas, so a query node releases logs instead, and closes none for their sake.
    pub async fn close_idle_namespaces(self: Arc<Self>) {
        loop {
            tokio::time::sleep(CLOSE_IDLE_INTERVAL).await;
            self.release_idle_logs();
            let cache = &self.page_loader.cache;
            let max_bytes = cache.get_usage().capacity_bytes / 2;
            let queried_log_bytes = self.release_idle_logs_beyond(max_bytes);
            let is_over_budget = || cache.get_usage().reserved_bytes > max_bytes + queried_log_bytes;
            self.namespaces
                .close_idle(is_over_budget, |name| _ = self.changes.send(RunSetChange::Removed(name.into())));
        }
    }

    /// Tells every query node to load the current version of `namespace`.
    pub fn spawn_refresh(&self, namespace: &Namespace) {
        let (cluster, members) = (self.cluster.clone(), self.cluster.list_members_with_role(Role::Query));
        let request = Refresh { namespace: namespace.name.clone() };
        self.cluster.spawn(async move { drop(cluster.broadcast(members, request, REFRESH_TIMEOUT).await) });
    }

    /// Loads the current version of `name`, or releases the memory of a deleted namespace.
    pub async fn refresh_namespace(&self, name: &str) -> Result<()> {
        match self.confirm_version(&self.namespaces.open(name)?).await {
            Err(error) if error.code != ErrorCode::NamespaceNotFound => Err(error),
            _ => Ok(()),
        }
    }

    /// Loads the current version of each namespace that has a loaded one. It does not count as their use.
    pub async fn refresh_loaded_namespaces(&self) {
        for namespace in self.namespaces.list_open_namespaces() {
            if self.get_loaded_version(&namespace).is_some()
                && let Err(error) = self.confirm_version(&namespace).await
            {
                tracing::debug!(%error, namespace = %namespace.name, "cannot load the current version");
            }
        }
    }

    /// Returns a snapshot at least as new as every version that was published before this call.
    pub async fn confirm_version(&self, namespace: &Arc<Namespace>) -> Result<Arc<LoadedVersion>> {
        let _stage = enter_stage(Stage::VersionCheck);
        let start = CheckStart::new(self.store.get_environment());
        let head = self.head_reader.confirm_head(namespace).await?;
        let version = self.wait_for_version(namespace, head.version).await?;
        record_version_check(namespace, start);
        Ok(version)
    }

    /// Like [`Self::confirm_version`], but loads the log only if `admit_log` accepts the confirmed head.
    pub async fn confirm_index_version(
        &self,
        namespace: &Arc<Namespace>,
        admit_log: impl FnOnce(&Head) -> bool,
    ) -> Result<IndexVersion> {
        let start = CheckStart::new(self.store.get_environment());
        let head = self.head_reader.confirm_head(namespace).await?;
        let is_admitted = admit_log(&head);
        let Some(schema) = head.schema.as_ref().filter(|_| !is_admitted) else {
            let version = self.wait_for_version(namespace, head.version).await?;
            record_version_check(namespace, start);
            return Ok(version.to_index_version());
        };
        self.release_unqueried_log(namespace);
        let manifest_id = head.get_manifest_id();
        let loaded = self.list_loaded_indexes(namespace, schema, None);
        if let Some(index) = loaded.into_iter().find(|index| index.manifest_id == manifest_id) {
            return Ok(IndexVersion::new(head, index));
        }
        let result = self.load_index(namespace, schema, manifest_id, None).await;
        let index = self.check_for_lost_object(namespace, &head, result).await?;
        // Only its manifest id tells an index from that of a deleted predecessor.
        if manifest_id.is_some() {
            self.set_candidate(namespace, index.clone());
        }
        Ok(IndexVersion::new(head, index))
    }

    /// Returns a snapshot of at least `min_version`, which the node has seen. Each load is a task of its own, so that it
    /// keeps its progress when its waiters time out.
    pub(super) async fn wait_for_version(
        &self,
        namespace: &Arc<Namespace>,
        min_version: u64,
    ) -> Result<Arc<LoadedVersion>> {
        loop {
            if let Some(snapshot) = self.find_loaded_version(namespace, min_version) {
                return Ok(snapshot);
            }
            let _stage = enter_stage(Stage::VersionLoad);
            let load = join_detached_load(
                &self.cluster,
                &namespace.get_state::<CacheEntry>().version_load,
                (),
                || {
                    let (cache, namespace) = (self.clone(), namespace.clone());
                    async move {
                        let head = namespace.get_newest_head();
                        let (version, load) = (head.version, cache.replace_snapshot(&namespace, head));
                        (version, catch_panic("the load of a version", load).await.flatten())
                    }
                },
            );
            let (version, result) = load.await;
            if version >= min_version {
                return result;
            }
        }
    }

    fn find_loaded_version(&self, namespace: &Namespace, min_version: u64) -> Option<Arc<LoadedVersion>> {
        self.get_loaded_version(namespace).filter(|snapshot| snapshot.head.version >= min_version)
    }

    /// Loads `head`, and makes it the version on which queries start.
    async fn replace_snapshot(
        &self,
        namespace: &Arc<Namespace>,
        head: Arc<Head>,
    ) -> Result<Arc<LoadedVersion>> {
        if let Some(snapshot) = self.find_loaded_version(namespace, head.version) {
            return Ok(snapshot);
        }
        let entry = namespace.get_state::<CacheEntry>();
        if head.schema.is_none() {
            *entry.snapshot.lock() = None;
            *entry.index_without_log.lock() = None;
            entry.candidates.lock().remove_indexes(|_| true);
            entry.recent_indexes.lock().clear();
            _ = self.changes.send(RunSetChange::Removed(namespace.name.clone()));
        }
        let admission = self.admit_log_load(namespace, &head.log).await;
        let result =
            self.build_version(namespace, head.clone(), self.find_base_version(namespace, &head)).await;
        let snapshot = Arc::new(self.check_for_lost_object(namespace, &head, result).await?);
        let (previous, index_without_log) = {
            let mut loaded = entry.snapshot.lock();
            (loaded.replace(snapshot.clone()), entry.index_without_log.lock().take())
        };
        self.release_preloaded_log(namespace, head.version);
        drop(admission);
        let previous_index = previous.map(|previous| previous.index.clone()).or(index_without_log);
        if previous_index.as_ref().is_none_or(|previous| !Arc::ptr_eq(previous, &snapshot.index)) {
            previous_index.inspect(|previous| self.retain_recent_index(namespace, previous.clone()));
            entry.candidates.lock().remove_indexes(|candidate| Arc::ptr_eq(candidate, &snapshot.index));
            self.release_retired_tops(entry, &snapshot.index);
            _ = self.changes.send(RunSetChange::Replaced(snapshot.index.run_set.clone()));
        }
        Ok(snapshot)
    }

    /// Returns `result`, which is from a load of `head`. A missing object is lost if `head` is still current, because
    /// garbage collection never deletes an object of the current version.
    pub(crate) async fn check_for_lost_object<T>(
        &self,
        namespace: &Arc<Namespace>,
        head: &Head,
        result: Result<T>,
    ) -> Result<T> {
        match result {
            Err(error)
                if error.code == ErrorCode::VersionRetired
                    && self.head_reader.confirm_head(namespace).await?.has_same_content(head) =>
            {
                let message = format!(
                    "version {} of namespace {:?} is current, but {error}: restore that object",
                    head.version, namespace.name
                );
                Err(Error::new(ErrorCode::CorruptData, message))
            }
            result => result,
        }
    }

    /// Loads exactly the version `head`, reusing what the node holds of other versions.
    pub async fn load_version(&self, namespace: &Namespace, head: Arc<Head>) -> Result<LoadedVersion> {
        if head.version == namespace.get_newest_head().version {
            let current =
                self.wait_for_version(&self.namespaces.open(&namespace.name)?, head.version).await?;
            return self.build_version(namespace, head, Some(current)).await;
        }
        self.build_version(namespace, head, self.get_loaded_version(namespace)).await
    }

    /// Like [`Self::load_version`], but all reads belong to the caller. It reuses the log of `previous`.
    pub(super) async fn build_version(
        &self,
        namespace: &Namespace,
        head: Arc<Head>,
        previous: Option<Arc<LoadedVersion>>,
    ) -> Result<LoadedVersion> {
        let schema = head.schema.as_ref().ok_or_else(|| create_missing_namespace_error(&namespace.name))?;
        let (index, (log, log_indexes)) = futures::try_join!(
            self.load_index(namespace, schema, head.get_manifest_id(), None),
            self.load_log(namespace, &head.log, previous.as_deref())
        )?;
        Ok(LoadedVersion { head, index, log, log_indexes })
    }

    /// Loads a manifest, reusing what the current version and the candidates hold. If one of
    /// them is the base of `derivation`, the manifest is not read from the store.
    pub async fn load_index(
        &self,
        namespace: &Namespace,
        schema: &Schema,
        manifest_id: Option<ArtifactId>,
        derivation: Option<Derivation>,
    ) -> Result<Arc<LoadedIndex>> {
        let loaded = self.list_loaded_indexes(namespace, schema, None);
        if let Some(index) = loaded.iter().find(|index| index.manifest_id == manifest_id) {
            return Ok(index.clone());
        }
        let derived = derivation.and_then(|Derivation { base_manifest_id, delta }| {
            Some(delta.apply(&loaded.iter().find(|index| index.manifest_id == base_manifest_id)?.manifest))
        });
        let manifest = match derived {
            Some(manifest) => manifest,
            None => self.read_manifest(&namespace.name, manifest_id).await?,
        };
        self.create_index(namespace, schema, manifest_id, manifest, loaded).await
    }

    pub(crate) async fn read_manifest(
        &self,
        name: &str,
        manifest_id: Option<ArtifactId>,
    ) -> Result<Manifest> {
        let Some(id) = manifest_id else { return Ok(Manifest::default()) };
        Ok(Manifest::read_from_store(&self.store, name, id, Priority::Warming).await?)
    }

    /// Returns the current index, the candidates, the recent indexes and `known`.
    pub fn list_loaded_indexes(
        &self,
        namespace: &Namespace,
        schema: &Schema,
        known: impl IntoIterator<Item = Arc<LoadedIndex>>,
    ) -> Vec<Arc<LoadedIndex>> {
        let current = self.get_loaded_version(namespace).filter(|snapshot| {
            // An empty index has no manifest id, so only the schema tells it from that of a deleted predecessor.
            let other = snapshot.get_schema();
            (other.metric, other.dimension) == (schema.metric, schema.dimension)
        });
        let entry = namespace.get_state::<CacheEntry>();
        let mut candidates = entry.candidates.lock().list_indexes();
        candidates.extend(entry.recent_indexes.lock().iter().rev().map(|(_, index)| index.clone()));
        let current =
            current.map(|snapshot| snapshot.index.clone()).or_else(|| entry.index_without_log.lock().clone());
        current.into_iter().chain(candidates).chain(known).collect()
    }

    /// Returns `manifest` with its top layers. Only those that `loaded` lacks are read.
    pub async fn create_index(
        &self,
        namespace: &Namespace,
        schema: &Schema,
        manifest_id: Option<ArtifactId>,
        manifest: Manifest,
        loaded: Vec<Arc<LoadedIndex>>,
    ) -> Result<Arc<LoadedIndex>> {
        let artifacts = &Artifacts::new(&self.store, &namespace.name, Priority::Warming);
        let tops = load_tops(self, artifacts, &manifest.runs, &loaded).await?;
        let run_states = manifest.runs.iter().zip(&tops).map(|(run, reserved)| RunState {
            top: reserved.top.clone(),
            info: run.info.clone(),
            region: run.region.clone(),
            deletes: run.deletes.clone(),
            overlay: run.overlay.clone(),
            shards: run.shards.clone(),
        });
        let shard_nodes =
            manifest.list_shard_nodes().map(|(slot, memory_bytes)| ShardNode { slot, memory_bytes });
        let run_set = Arc::new(RunSet::new(&namespace.name, run_states.collect(), shard_nodes.collect()));
        let global_runs = run_set.select_global_runs();
        let view = global_runs
            .create_view(schema.metric, schema.dimension)
            .with_graph(&manifest.graph, loaded.iter().map(|index| &*index.view))
            .with_max_exact_bytes(self.max_exact_bytes);
        Ok(Arc::new(LoadedIndex {
            manifest_id,
            global_runs,
            view: Arc::new(view),
            run_set,
            live_row_count: manifest.count_live_rows(&[]),
            is_partitioned_layout_complete: manifest.is_partitioned_layout_complete(),
            manifest,
            tops,
        }))
    }
}

impl RunSetSource for VersionCache {
    fn load_log_prefix(
        self: Arc<Self>,
        name: Arc<str>,
        extents: &[Extent],
    ) -> BoxFuture<'_, Result<LogView>> {
        Box::pin(async move {
            let namespace = self.namespaces.open(&name)?;
            // A version takes over the preloaded log before that is released, so this is read first.
            let preloaded = self.get_preloaded_log(&namespace).map(|preloaded| preloaded.0.clone());
            let known =
                self.get_loaded_version(&namespace).map(|known| (known.head.clone(), known.log.clone()));
            let (known_head, mut known_log) = known.unwrap_or_default();
            let has_extents = |log: &LogView| log.count_common_entries(extents) == extents.len();
            if let Some(log) = preloaded.filter(|log| !has_extents(&known_log) && has_extents(log)) {
                return Ok(log);
            }
            // An older object that `known_log` lacks belongs to a pinned or a flushed version.
            let newer_extents = extents.iter().rev().take_while(|extent| {
                let epoch = get_epoch(extent.artifact_id);
                known_head.log.last().is_none_or(|entry| entry.id != extent.artifact_id)
                    && (epoch > known_head.version || known_head.find_job(epoch).is_some())
            });
            if newer_extents.map(|extent| extent.length).sum::<u64>() > MAX_MISSING_LOG_BYTES {
                known_log =
                    self.confirm_version(&namespace).await.map_or(known_log, |current| current.log.clone());
            }
            self.load_evictable_log(namespace, known_log, extents).await
        })
    }

    fn refresh_run_set<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            (self.refresh_namespace(name).await)
                .inspect_err(|error| tracing::warn!(%error, namespace = name, "cannot open the namespace"))
        })
    }
}
