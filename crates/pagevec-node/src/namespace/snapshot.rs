//! Loading a version for queries: the manifest, the top layers and the log's index sections.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::{ArtifactId, LogEntry, ManifestDelta};
use pagevec_index::{
    DEFAULT_EFFORT, EffortBoost, IndexView, LogIndex, LogView, Metric, RunInfo, RunTop, Schema,
};
use pagevec_storage::{Priority, Reservation};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Namespace;
use super::confirm::race_with_fallback;
use crate::Node;
use crate::cluster::{Role, Rpc};
use crate::error::{Error, ErrorCode, Result};
use crate::segments::{RunSet, RunState};
use crate::state::{Head, Manifest, Run, get_log_index_extent, report_missing_namespace};

const LOAD_CONCURRENCY: usize = 256;
/// Time without the committer's copy of a log index after which a node also reads it from the store.
const LOG_READ_DELAY: Duration = Duration::from_millis(40);

/// A manifest with the top layers of its runs.
pub struct LoadedIndex {
    pub manifest_id: Option<ArtifactId>,
    pub manifest: Manifest,
    pub tops: Vec<Arc<ReservedTop>>,
    pub run_set: Arc<RunSet>,
    pub view: Arc<IndexView>,
    pub live_row_count: u64,
}

fn create_view(
    metric: Metric,
    dimension: usize,
    max_exact_bytes: u64,
    runs: &[Run],
    tops: &[Arc<ReservedTop>],
) -> Arc<IndexView> {
    let runs = tops.iter().zip(runs).map(|(reserved, run)| (reserved.top.clone(), &run.region[..]));
    Arc::new(IndexView::new(metric, dimension, runs.collect()).with_max_exact_bytes(max_exact_bytes))
}

/// A top layer that counts toward the memory budget for as long as any version uses it.
pub struct ReservedTop {
    pub top: Arc<RunTop>,
    _reservation: Reservation,
}

struct ReservedLog {
    index: Arc<LogIndex>,
    _reservation: Reservation,
}

/// Everything that a query needs to read one version of an existing namespace.
pub struct Snapshot {
    pub head: Arc<Head>,
    pub index: Arc<LoadedIndex>,
    pub log: LogView,
    /// One per entry of `head.log`.
    log_indexes: Vec<Arc<ReservedLog>>,
}

impl Snapshot {
    pub fn get_schema(&self) -> &Schema {
        self.head.schema.as_ref().expect("a snapshot is loaded only for a head with a schema")
    }

    pub fn get_effort(&self) -> u8 {
        self.head.index.map_or(DEFAULT_EFFORT, |index| index.effort)
    }

    pub fn get_boost(&self) -> EffortBoost {
        self.head.index.map_or_else(EffortBoost::default, |index| EffortBoost {
            alignment_threshold: index.alignment_threshold,
            max_extra_effort: index.max_extra_effort,
        })
    }

    /// An unindexed overwrite or delete still counts the row that it masks.
    pub fn get_approximate_row_count(&self) -> u64 {
        self.index.live_row_count + self.log.get_live_row_count()
    }
}

/// Makes a query node load its share of a manifest that is about to be published.
#[derive(Clone, Serialize, Deserialize)]
pub struct Prepare {
    pub namespace: Arc<str>,
    pub schema: Schema,
    pub manifest_id: ArtifactId,
    pub derivation: Derivation,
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

pub fn register_snapshot_handlers(node: &Arc<Node>) {
    node.register(async |node, request: Prepare| {
        let namespace = node.namespaces.open(&request.namespace)?;
        let Prepare { schema, manifest_id, derivation, .. } = request;
        let index = node.load_index(&namespace, &schema, Some(manifest_id), None, Some(derivation)).await?;
        namespace.set_candidate(index.clone());
        node.segments.prepare(&index.run_set).await
    });
    node.register(async |node, request: Refresh| node.refresh_namespace(&request.namespace).await);
}

impl Node {
    /// Loads the current version of `name`, or releases the memory of a deleted namespace.
    pub(crate) async fn refresh_namespace(self: &Arc<Self>, name: &str) -> Result<()> {
        match self.confirm_snapshot(&self.namespaces.open(name)?).await {
            Err(error) if error.code != ErrorCode::NamespaceNotFound => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns a snapshot at least as new as every version that was published before this call.
    pub(crate) async fn confirm_snapshot(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
    ) -> Result<Arc<Snapshot>> {
        let head = self.confirm_head(namespace).await?;
        let find_loaded =
            || namespace.get_snapshot().filter(|snapshot| snapshot.head.version >= head.version);
        if let Some(snapshot) = find_loaded() {
            return Ok(snapshot);
        }
        let _loading = namespace.snapshot_loading.lock().await;
        if let Some(snapshot) = find_loaded() {
            return Ok(snapshot);
        }
        let head = namespace.get_newest_head();
        if head.schema.is_none() {
            *namespace.snapshot.lock() = None;
            *namespace.candidate.lock() = None;
            self.segments.deactivate(&namespace.name);
        }
        let snapshot = match self.load_snapshot(namespace, head.clone()).await {
            // Garbage collection never deletes an object that the current version references.
            Err(error)
                if error.code == ErrorCode::VersionRetired
                    && self.confirm_head(namespace).await?.has_same_content(&head) =>
            {
                let message = format!(
                    "version {} of namespace {:?} is current, but {error}: restore that object",
                    head.version, namespace.name
                );
                return Err(Error::new(ErrorCode::CorruptData, message));
            }
            result => Arc::new(result?),
        };
        let previous = namespace.snapshot.lock().replace(snapshot.clone());
        if previous.is_none_or(|previous| !Arc::ptr_eq(&previous.index, &snapshot.index)) {
            namespace.candidate.lock().take_if(|candidate| Arc::ptr_eq(candidate, &snapshot.index));
            if self.role.includes(Role::Query) {
                self.segments.activate(snapshot.index.run_set.clone());
            }
        }
        Ok(snapshot)
    }

    /// Loads exactly the version `head`, reusing what the node holds of other versions.
    pub(crate) async fn load_snapshot(&self, namespace: &Namespace, head: Arc<Head>) -> Result<Snapshot> {
        let schema = head.schema.as_ref().ok_or_else(|| report_missing_namespace(&namespace.name))?;
        let previous = namespace.get_snapshot();
        let (index, log_indexes) = futures::try_join!(
            self.load_index(namespace, schema, head.get_manifest_id(), None, None),
            self.load_log_indexes(namespace, &head.log, previous.as_deref())
        )?;
        let (mut log, reused_count) =
            match previous.filter(|previous| head.log.starts_with(&previous.head.log)) {
                Some(previous) => (previous.log.clone(), previous.head.log.len()),
                None => (LogView::default(), 0),
            };
        log_indexes[reused_count..].iter().for_each(|entry| log.push(entry.index.clone()));
        Ok(Snapshot { head, index, log, log_indexes })
    }

    /// Loads a manifest, reusing what the current version, the candidate and `known` hold. If one of
    /// them is the base of `derivation`, the manifest is not read from the store.
    pub(crate) async fn load_index(
        &self,
        namespace: &Namespace,
        schema: &Schema,
        manifest_id: Option<ArtifactId>,
        known: Option<Arc<LoadedIndex>>,
        derivation: Option<Derivation>,
    ) -> Result<Arc<LoadedIndex>> {
        let current = namespace.get_snapshot().filter(|snapshot| {
            // An empty index has no manifest id, so only the schema tells it from that of a deleted predecessor.
            let other = snapshot.get_schema();
            (other.metric, other.dimension) == (schema.metric, schema.dimension)
        });
        let candidate = namespace.candidate.lock().clone();
        let loaded: Vec<_> = [current.map(|snapshot| snapshot.index.clone()), candidate, known]
            .into_iter()
            .flatten()
            .collect();
        if let Some(index) = loaded.iter().find(|index| index.manifest_id == manifest_id) {
            return Ok(index.clone());
        }
        let artifacts = &self.open_artifacts(namespace, Priority::Warming);
        let derived = derivation.and_then(|Derivation { base_manifest_id, delta }| {
            Some(delta.apply(&loaded.iter().find(|index| index.manifest_id == base_manifest_id)?.manifest))
        });
        let manifest = match (derived, manifest_id) {
            (Some(manifest), _) => manifest,
            (None, Some(id)) => artifacts.read_manifest(id).await?,
            (None, None) => Manifest::default(),
        };
        let loaded_tops: FxHashMap<_, _> = loaded
            .iter()
            .flat_map(|index| index.manifest.runs.iter().map(|run| run.id).zip(&index.tops))
            .collect();
        let loads: Vec<_> = manifest
            .runs
            .iter()
            .map(|run| (run.info.top, loaded_tops.get(&run.id).copied().cloned()))
            .collect();
        let tops: Vec<_> = stream::iter(loads)
            .map(|(extent, loaded_top)| async move {
                if let Some(top) = loaded_top {
                    return Ok(top);
                }
                let decode = |bytes| ready(RunTop::decode(&extent, bytes).map_err(Error::from));
                let top = Arc::new(artifacts.read_decoded(extent, decode).await?);
                let _reservation = self.segments.get_cache().reserve(top.get_memory_bytes() as u64);
                Ok::<_, Error>(Arc::new(ReservedTop { top, _reservation }))
            })
            .buffered(LOAD_CONCURRENCY)
            .try_collect()
            .await?;
        let run_states = manifest.runs.iter().zip(&tops).map(|(run, reserved)| RunState {
            top: reserved.top.clone(),
            info: run.info.clone(),
            deletes: run.deletes.clone(),
        });
        Ok(Arc::new(LoadedIndex {
            manifest_id,
            run_set: Arc::new(RunSet::new(&namespace.name, run_states.collect())),
            view: create_view(
                schema.metric,
                schema.dimension,
                self.limits.max_exact_bytes,
                &manifest.runs,
                &tops,
            ),
            live_row_count: manifest.count_live_rows(&[]),
            manifest,
            tops,
        }))
    }

    async fn load_log_indexes(
        &self,
        namespace: &Namespace,
        entries: &[LogEntry],
        previous: Option<&Snapshot>,
    ) -> Result<Vec<Arc<ReservedLog>>> {
        let find_loaded = |entry: &LogEntry| {
            let position = previous?.head.log.binary_search_by_key(&entry.id, |entry| entry.id).ok()?;
            Some(previous?.log_indexes[position].clone())
        };
        let mut indexes: Vec<_> = entries.iter().map_while(find_loaded).collect();
        let loads = stream::iter(entries[indexes.len()..].to_vec())
            .map(|entry| self.load_log_index(namespace, entry));
        indexes.extend(loads.buffered(LOAD_CONCURRENCY).try_collect::<Vec<_>>().await?);
        Ok(indexes)
    }

    async fn load_log_index(&self, namespace: &Namespace, entry: LogEntry) -> Result<Arc<ReservedLog>> {
        let extent = get_log_index_extent(&entry);
        let decode = |bytes| ready(LogIndex::decode(&extent, bytes).map_err(Error::from));
        let artifacts = self.open_artifacts(namespace, Priority::Head);
        let store_read = artifacts.read_decoded(extent, decode);
        let fetch = async { decode(self.fetch_log(namespace, entry.id).await?).await };
        let index = race_with_fallback(fetch, LOG_READ_DELAY, store_read).await?;
        let _reservation = self.segments.get_cache().reserve(index.get_memory_bytes() as u64);
        Ok(Arc::new(ReservedLog { index: Arc::new(index), _reservation }))
    }
}
