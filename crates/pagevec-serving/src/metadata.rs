//! Describes, lists and warms namespaces.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::Either;
use pagevec_catalog::{Layout, Pin};
use pagevec_cluster::{Cluster, Member};
use pagevec_error::Result;
use pagevec_index::{CodeWidth, LogView, Schema};
use pagevec_storage::Store;

use crate::election::Election;
use crate::head::HeadReader;
use crate::indexer_notifier::IndexerNotifier;
use crate::namespace::{Namespace, NamespaceRegistry, check_namespace_name};
use crate::namespace_listing::list_existing_namespaces;
use crate::query::QueryService;
use crate::request::{NamespaceDescription, NamespacePage};
use crate::retention::PurgeStatus;
use crate::run_deletions::RunDeletions;
use crate::segments::SegmentCache;
use crate::state::{
    Head, HeadPair, JobKind, Manifest, Run, create_missing_namespace_error, get_log_index_extent,
};
use crate::versions::{LoadedIndex, VersionCache};

/// Answers the requests about namespaces as a whole.
pub struct MetadataService {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) store: Store,
    pub(crate) namespaces: Arc<NamespaceRegistry>,
    pub(crate) election: Arc<Election>,
    pub(crate) head_reader: Arc<HeadReader>,
    pub(crate) indexer_notifier: Arc<IndexerNotifier>,
    pub(crate) version_cache: Arc<VersionCache>,
    pub(crate) segment_cache: Arc<SegmentCache>,
    pub(crate) query_service: Arc<QueryService>,
}

/// Returns the mean bits per dimension of the codes in memory, unless there is no run.
fn compute_code_bits(runs: &[Run]) -> Option<f64> {
    let count_bits = |Run { info, .. }: &Run| {
        f64::from(info.row_count)
            * match info.code_width {
                CodeWidth::Narrow => 1.0,
                CodeWidth::Medium => 1.5,
                CodeWidth::Full => 2.0,
            }
    };
    let row_count: f64 = runs.iter().map(|run| f64::from(run.info.row_count)).sum();
    let mean = runs.iter().map(count_bits).sum::<f64>() / row_count;
    mean.is_finite().then(|| (mean * 100.0).round() / 100.0)
}

impl MetadataService {
    /// Describes the current version of a namespace.
    pub async fn describe_namespace(&self, name: &str) -> Result<NamespaceDescription> {
        let namespace = self.namespaces.open(name)?;
        let (head, manifest, log) =
            self.query_service.run_read(|| self.read_current_version(&namespace)).await?;
        let manifest = match &manifest {
            Either::Left(index) => &index.manifest,
            Either::Right(manifest) => manifest,
        };
        let (head, runs) = (&head, &manifest.runs);
        let unindexed_bytes = head.log.iter().map(|entry| entry.length).sum();
        let patched_count = log.get_patches().list_ids().filter(|id| !log.masks(id)).count() as u64;
        let has_partition_key = head.schema.as_ref().and_then(Schema::get_partition_key).is_some();
        let list_job_ids = |has_kind: fn(&JobKind) -> bool| {
            head.jobs.iter().filter(|job| has_kind(&job.kind)).map(|job| job.id).collect()
        };
        Ok(NamespaceDescription {
            version: head.version,
            schema: head.schema.clone().ok_or_else(|| create_missing_namespace_error(name))?,
            created_at_ms: head.created_at_ms,
            updated_at_ms: head.updated_at_ms,
            approximate_row_count: manifest.count_live_rows(&[]) + log.get_live_row_count(),
            approximate_logical_bytes: Layout::Global
                .filter_runs(runs)
                .map(|run| run.get_live_bytes())
                .sum::<u64>()
                + unindexed_bytes,
            unindexed_row_count: log.get_live_row_count() + patched_count,
            unindexed_bytes,
            run_count: runs.len(),
            unconverted_row_count: runs
                .iter()
                .filter(|run| run.info.has_older_format() || (has_partition_key && run.is_unconverted()))
                .map(|run| run.get_live_count())
                .sum(),
            code_bits: compute_code_bits(runs),
            is_settled: head.maintenance_due_ms != Some(0),
            committer_address: self.election.elect_committer(&namespace).http_address.to_string(),
            open_import_ids: list_job_ids(|kind| matches!(kind, JobKind::Import(_))),
            open_export_ids: list_job_ids(|kind| matches!(kind, JobKind::Pin(Pin { name: None, .. }))),
            purge: PurgeStatus::new(head),
            publications: head.publications.iter().copied().collect(),
        })
    }

    /// A namespace that is not loaded stays so, because its top layers and segments could evict those of namespaces
    /// that are in use.
    async fn read_current_version(
        &self,
        namespace: &Arc<Namespace>,
    ) -> Result<(Arc<Head>, Either<Arc<LoadedIndex>, Manifest>, LogView)> {
        if self.version_cache.get_loaded_version(namespace).is_some() {
            let snapshot = self.version_cache.confirm_version(namespace).await?;
            return Ok((snapshot.head.clone(), Either::Left(snapshot.index.clone()), snapshot.log.clone()));
        }
        let head = self.head_reader.confirm_head(namespace).await?;
        let extents = Vec::from_iter(head.log.iter().map(get_log_index_extent));
        let result = futures::try_join!(
            self.version_cache.read_manifest(&namespace.name, head.get_manifest_id()),
            self.version_cache.load_evictable_log(namespace.clone(), LogView::default(), &extents)
        );
        let (manifest, log) = self.version_cache.check_for_lost_object(namespace, &head, result).await?;
        RunDeletions::record_manifest(namespace, &head, &manifest);
        Ok((head, Either::Right(manifest), log))
    }

    /// Returns the newest version of a namespace that this node has seen, without a store request.
    pub fn get_cached_head(&self, name: &str) -> Result<Arc<Head>> {
        Ok(self.namespaces.open(name)?.get_newest_head())
    }

    /// Returns the node that commits the writes of `namespace`.
    pub fn elect_committer(&self, namespace: &Namespace) -> Member {
        self.election.elect_committer(namespace)
    }

    /// Returns the open namespaces whose committer this node is. It knows their current heads without a store request.
    pub fn list_committed_namespaces(&self) -> Vec<Arc<Namespace>> {
        let mut namespaces = self.namespaces.list_open_namespaces();
        namespaces.retain(|namespace| {
            let head = namespace.get_newest_head();
            (head.schema.is_some() || head.collection_failure_ms.is_some() || head.purge.is_pending())
                && self.cluster.is_local(&self.election.elect_committer(namespace))
        });
        namespaces
    }

    /// Returns the dimension of a namespace, for estimates. It is stale if the namespace has been deleted or
    /// created again since this node last read its head.
    pub async fn get_dimension(&self, name: &str) -> Result<usize> {
        let namespace = self.namespaces.open(name)?;
        let mut head = namespace.get_newest_head();
        if head.schema.is_none() {
            head = self.query_service.run_read(|| self.head_reader.confirm_head(&namespace)).await?;
        }
        head.schema
            .as_ref()
            .map(|schema| schema.dimension)
            .ok_or_else(|| create_missing_namespace_error(name))
    }

    /// Lists up to `page_size` existing namespaces that start with `prefix` and follow `cursor`.
    pub async fn list_namespaces(
        &self,
        prefix: &str,
        cursor: Option<&str>,
        page_size: usize,
    ) -> Result<NamespacePage> {
        [Some(prefix).filter(|prefix| !prefix.is_empty()), cursor]
            .into_iter()
            .flatten()
            .try_for_each(check_namespace_name)?;
        let open_namespaces = self.namespaces.list_open_namespaces().into_iter();
        let min_versions = &BTreeMap::from_iter(
            open_namespaces.map(|namespace| (namespace.name.clone(), namespace.get_min_version())),
        );
        // Only a suspect head opens its namespace.
        let check_head = |name: String, pair: Option<HeadPair>| async move {
            let min_version = min_versions.get(&*name).copied().unwrap_or(0).max(1);
            let pair = match pair.filter(|pair| {
                pair.is_consistent() && pair.stored.head.version >= min_version && !pair.is_copy_ahead()
            }) {
                Some(pair) => pair,
                None => self.head_reader.read_head_pair(&self.namespaces.open(&name)?).await?,
            };
            Ok(pair)
        };
        list_existing_namespaces(&self.cluster, &self.store, prefix, cursor, page_size, check_head).await
    }

    /// Has the writes that this node has seen indexed, even if the log is small.
    pub fn request_flush(&self, name: &str) -> Result<()> {
        self.indexer_notifier.request_flush(&self.namespaces.open(name)?);
        Ok(())
    }

    /// Has every query node load its share of a namespace in the background, and of the partition whose key has the
    /// value `partition_key`.
    pub async fn warm_namespace(&self, name: &str, partition_key: Option<&str>) -> Result<()> {
        let namespace = self.namespaces.open(name)?;
        let head = self.head_reader.confirm_head(&namespace).await?;
        let schema = head.schema.as_ref().ok_or_else(|| create_missing_namespace_error(name))?;
        if let Some(text) = partition_key {
            let key_hash =
                schema.hash_partition_key_text(text).map_err(|error| error.with_context("partition_key"))?;
            self.segment_cache.spawn_key_warming(&namespace.name, key_hash);
        }
        self.version_cache.spawn_refresh(&namespace);
        Ok(())
    }
}
