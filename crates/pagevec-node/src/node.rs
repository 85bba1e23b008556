//! One pagevec process: its life cycle, and the operations that it delegates to its components.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::WriteIdentity;
use pagevec_cluster::{Cluster, Member, Transport};
use pagevec_error::Result;
use pagevec_index::{Filter, RowBatch, Schema, SchemaUpdate, SearchRequest, WriteRequest};
use pagevec_indexer::{
    CopyOutcome, ExportDescription, ExportService, ImportService, ImportStatus, Indexer, NamespaceCopy,
    RecallSample,
};
use pagevec_serving::state::{ConflictPolicy, Head, ImportState, find_import};
use pagevec_serving::{
    BatchOutcome, CountOutcome, ImportRequest, LookupOutcome, LookupRequest, MemoryPool, MemoryReservation,
    NamespaceDescription, NamespacePage, OpenSnapshot, QueryOutcome, QueryPermit, ReadBatch, ReadQuota,
    ReadRequest, ReadResult, ReadVersion, RetentionService, Scope, Serving, WriteOutcome,
};
use pagevec_storage::{Environment, Store};

use crate::config::NodeConfig;

/// A query node, an indexer, or both. It holds no state that the bucket cannot restore.
pub struct Node {
    pub(crate) config: NodeConfig,
    pub(crate) environment: Environment,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) serving: Serving,
    pub(crate) indexer: Indexer,
    pub(crate) store: Store,
}

impl Node {
    /// Joins the cluster that the bucket describes. The node serves requests at once, and
    /// [`Self::is_ready`] tells when it is warm.
    pub async fn start(
        mut config: NodeConfig,
        store: Store,
        environment: Environment,
        transport: Arc<dyn Transport>,
    ) -> Result<Arc<Self>> {
        config.limits.deletion_retention =
            config.limits.deletion_retention.min(config.indexer.get_max_deletion_retention());
        let cluster =
            Cluster::start(config.cluster.clone(), store.clone(), environment.clone(), transport).await?;
        let store = cluster.restrict_writes(&store);
        let serving = Serving::new(
            cluster.clone(),
            store.clone(),
            environment.clone(),
            config.limits.clone(),
            config.segments.clone(),
        );
        let indexer =
            Indexer::new(&cluster, store.clone(), &serving, config.limits.clone(), config.indexer.clone());
        let node = Arc::new(Self { config, environment, cluster, serving, indexer, store });
        node.register_health_handler();
        node.serving.handover.join().await.inspect_err(|_| node.stop())?;
        node.start_fleet_tasks();
        Ok(node)
    }

    /// Hands the node's segments to the other nodes and leaves the cluster. It still serves requests.
    pub async fn drain(&self) {
        self.serving.drain_node().await;
    }

    /// Ends all background work and connections. Without [`Self::drain`], the peers see a crash.
    pub fn stop(&self) {
        self.cluster.stop();
    }

    /// Returns whether the node has loaded its assigned segments, has store access, and is neither excluded nor leaving.
    pub fn is_ready(&self) -> bool {
        self.find_unready_cause().is_none()
    }

    /// Returns false while this node cannot read or cannot write the store, although a peer can.
    pub fn has_store_access(&self) -> bool {
        self.cluster.has_store_access()
    }

    /// Returns true while the other nodes exclude this one because of a lasting network partition.
    pub fn is_excluded(&self) -> bool {
        self.cluster.is_excluded()
    }

    /// Returns this node as [`Self::list_members`] of any node lists it.
    pub fn get_local_member(&self) -> Member {
        self.cluster.get_local_member()
    }

    /// See [`Cluster::compute_bucket_id`].
    pub fn compute_bucket_id(&self, location: &str) -> String {
        self.cluster.compute_bucket_id(location)
    }

    /// Returns the live nodes.
    pub fn list_members(&self) -> Arc<Vec<Member>> {
        self.cluster.get_members()
    }

    /// Returns the pool to which callers charge the bodies and the results of their requests.
    pub fn get_memory_pool(&self) -> &Arc<MemoryPool> {
        &self.serving.memory_pool
    }

    /// Returns the bytes of codes, graph layers, ids, columns and log that this node holds.
    pub fn get_index_memory_bytes(&self) -> u64 {
        self.serving.get_index_memory_bytes()
    }

    /// Returns the part of [`Self::get_index_memory_bytes`] that requests have loaded, which assigned segments evict.
    pub fn get_transient_memory_bytes(&self) -> u64 {
        self.serving.get_transient_memory_bytes()
    }

    /// Returns the fraction of the query nodes' usable memory that one replica of the open namespaces takes at the
    /// smallest code width.
    pub fn get_capacity_used_ratio(&self) -> f64 {
        self.serving.get_capacity_used_ratio()
    }

    /// Describes the current version of a namespace.
    pub async fn describe_namespace(&self, scope: &Scope) -> Result<NamespaceDescription> {
        self.serving.metadata_service.describe_namespace(scope.get_namespace()).await
    }

    /// Returns the schema of the current version, or of one that can lack the writes of the last `max_staleness`.
    pub async fn get_schema(&self, scope: &Scope, max_staleness: Option<Duration>) -> Result<Schema> {
        if let Some(max_staleness) = max_staleness
            && let Some(version) = self.serving.query_service.find_recent_version(scope, max_staleness)?
        {
            return Ok(version.get_schema().clone());
        }
        Ok(self.describe_namespace(scope).await?.schema)
    }

    /// Has the writes to a namespace that this node has seen indexed, even if its log is small.
    pub fn request_flush(&self, scope: &Scope) -> Result<()> {
        self.serving.metadata_service.request_flush(scope.get_namespace())
    }

    /// Returns the newest version of a namespace that this node has seen, without a store request.
    pub fn get_cached_head(&self, scope: &Scope) -> Result<Arc<Head>> {
        self.serving.metadata_service.get_cached_head(scope.get_namespace())
    }

    /// Returns the dimension of a namespace, for estimates. It may be stale.
    pub async fn get_dimension(&self, scope: &Scope) -> Result<usize> {
        self.serving.metadata_service.get_dimension(scope.get_namespace()).await
    }

    /// Lists up to `page_size` existing namespaces that start with `prefix` and follow `cursor`.
    pub async fn list_namespaces(
        &self,
        prefix: &str,
        cursor: Option<&str>,
        page_size: usize,
    ) -> Result<NamespacePage> {
        self.serving.metadata_service.list_namespaces(prefix, cursor, page_size).await
    }

    /// Has every query node load its segments of a namespace in the background.
    pub async fn warm_namespace(&self, scope: &Scope, partition_key: Option<&str>) -> Result<()> {
        self.serving.metadata_service.warm_namespace(scope.get_namespace(), partition_key).await
    }

    /// Admits one query, or refuses it because the node or the store is overloaded.
    pub fn admit_query(&self, scope: &Scope) -> Result<QueryPermit> {
        self.serving.query_service.admit_query(scope)
    }

    /// Runs `request` within the query timeout. The reads and the waits inside it share that one deadline.
    pub async fn run_with_query_deadline<T, E: From<pagevec_error::Error>>(
        &self,
        request: impl Future<Output = Result<T, E>> + Unpin,
    ) -> Result<T, E> {
        self.serving.query_service.run_with_deadline(request).await
    }

    /// Answers `batch`, if `permit` can be extended to all of its requests. Its records and rows are charged to `quota`.
    pub async fn execute_batch(
        &self,
        scope: &Scope,
        batch: ReadBatch<'_>,
        permit: &mut QueryPermit,
        quota: &ReadQuota,
    ) -> Result<BatchOutcome> {
        self.serving.query_service.check_store_access(scope, &batch, permit)?;
        self.serving.query_service.execute_batch(scope, batch, permit, quota).await
    }

    /// Admits `requests`, and answers them from one version that includes every write acknowledged before this call.
    pub async fn read_batch(
        &self,
        scope: &Scope,
        requests: &[ReadRequest],
        quota: &ReadQuota,
    ) -> Result<BatchOutcome> {
        let batch = ReadBatch { requests, cursors: &[], version: ReadVersion::Current };
        self.execute_batch(scope, batch, &mut self.admit_query(scope)?, quota).await
    }

    /// Like [`Self::read_batch`], but the version can lack the writes of the last `max_staleness`.
    pub async fn read_recent_version(
        &self,
        scope: &Scope,
        requests: &[ReadRequest],
        max_staleness: Duration,
    ) -> Result<BatchOutcome> {
        let batch = ReadBatch { requests, cursors: &[], version: ReadVersion::Recent { max_staleness } };
        self.execute_batch(scope, batch, &mut self.admit_query(scope)?, &ReadQuota::default()).await
    }

    /// Like [`Self::read_batch`], for the version of `snapshot`.
    pub async fn read_snapshot(
        &self,
        scope: &Scope,
        snapshot: &OpenSnapshot,
        requests: &[ReadRequest],
    ) -> Result<BatchOutcome> {
        let batch = ReadBatch { requests, cursors: &[], version: ReadVersion::Snapshot(snapshot) };
        self.execute_batch(scope, batch, &mut self.admit_query(scope)?, &ReadQuota::default()).await
    }

    /// Finds the nearest rows.
    pub async fn query(&self, scope: &Scope, request: SearchRequest) -> Result<QueryOutcome> {
        let BatchOutcome { version, mut results, statistics, .. } =
            self.read_batch(scope, &[request.into()], &ReadQuota::default()).await?;
        let Some(ReadResult::Hits(hits)) = results.pop() else { unreachable!("a search returns hits") };
        Ok(QueryOutcome { version, hits, statistics })
    }

    /// Returns the first matching rows.
    pub async fn lookup(&self, scope: &Scope, request: LookupRequest) -> Result<LookupOutcome> {
        let BatchOutcome { version, mut results, statistics, .. } =
            self.read_batch(scope, &[ReadRequest::Lookup(request)], &ReadQuota::default()).await?;
        let Some(ReadResult::Rows(rows)) = results.pop() else { unreachable!("a lookup returns rows") };
        Ok(LookupOutcome { version, rows, statistics })
    }

    /// Counts the matching rows exactly.
    pub async fn count(&self, scope: &Scope, filter: Option<Filter>) -> Result<CountOutcome> {
        let outcome = self.read_batch(scope, &[ReadRequest::Count(filter)], &ReadQuota::default()).await?;
        let [ReadResult::Count(count)] = outcome.results[..] else {
            unreachable!("a count returns a number")
        };
        Ok(CountOutcome { version: outcome.version, count })
    }

    /// Commits a write atomically. The first write creates the namespace.
    pub async fn write(&self, scope: &Scope, request: WriteRequest) -> Result<WriteOutcome> {
        self.serving.commit_client.write(scope.get_namespace(), request, None).await
    }

    /// Like [`Self::write`]. Of the attempts that `identity` relates, at most one takes effect.
    pub async fn write_with_identity(
        &self,
        scope: &Scope,
        request: WriteRequest,
        identity: Option<WriteIdentity>,
    ) -> Result<WriteOutcome> {
        self.serving.commit_client.write(scope.get_namespace(), request, identity).await
    }

    /// Like [`Self::write_with_identity`], but waits for most of the write timeout while a backlog refuses the write.
    pub async fn write_after_backlog(
        &self,
        scope: &Scope,
        request: WriteRequest,
        identity: Option<WriteIdentity>,
    ) -> Result<WriteOutcome> {
        self.serving.commit_client.write_after_backlog(scope.get_namespace(), request, identity).await
    }

    /// Deletes a namespace, and returns the version that did it. Its objects are collected later.
    pub async fn delete_namespace(&self, scope: &Scope) -> Result<u64> {
        Ok(self.serving.retention_service.delete_namespace(scope.get_namespace(), None).await?.version)
    }

    /// Returns the operations on snapshots, purges, and the deletion of a namespace by a client's request.
    pub fn get_retention_service(&self) -> &RetentionService {
        &self.serving.retention_service
    }

    /// Loads the snapshot `snapshot_name` for queries.
    pub async fn open_snapshot(&self, scope: &Scope, snapshot_name: &str) -> Result<OpenSnapshot> {
        self.serving.query_service.open_snapshot(scope.get_namespace(), snapshot_name).await
    }

    /// Compares the default search with the exact neighbors, for `vector` or for `sample_count` stored rows.
    pub async fn measure_recall(
        &self,
        scope: &Scope,
        vector: Option<Vec<f32>>,
        sample_count: usize,
        top_k: usize,
        filter: Option<Filter>,
    ) -> Result<Vec<RecallSample>> {
        self.indexer
            .recall_service
            .measure_recall(scope.get_namespace(), vector, sample_count, top_k, filter)
            .await
    }

    /// Returns the service with all steps of an import.
    pub fn get_import_service(&self) -> &ImportService {
        &self.indexer.import_service
    }

    /// Opens an import, or finds the unfinished one with `resume_key`, and returns its job id.
    pub async fn begin_import(
        &self,
        scope: &Scope,
        declaration: SchemaUpdate,
        resume_key: Option<u128>,
    ) -> Result<u64> {
        let request = ImportRequest { declaration, resume_key, ..ImportRequest::default() };
        self.indexer.import_service.begin_import(scope.get_namespace(), request, None).await
    }

    /// Validates and stores one part of an import.
    pub async fn put_import_part(
        &self,
        scope: &Scope,
        job_id: u64,
        part_index: u32,
        rows: RowBatch,
    ) -> Result<()> {
        self.indexer.import_service.put_import_part(scope.get_namespace(), job_id, part_index, rows).await
    }

    /// Returns the import `job_id` of `head`, if it still accepts parts.
    pub fn find_uploading_import(head: &Head, job_id: u64) -> Option<&ImportState> {
        find_import(head, job_id).ok().filter(|import| import.commit.is_none())
    }

    /// Returns the schema of each committed import of `head`.
    pub fn list_pending_schemas(head: &Head) -> impl Iterator<Item = &Schema> {
        pagevec_serving::state::list_committed_imports(head)
            .filter_map(|(job_id, _)| find_import(head, job_id).ok()?.schema.as_ref())
    }

    /// Returns the schema of `head` after the publication of its committed imports.
    pub fn compute_future_schema(head: &Head) -> Result<Option<Schema>> {
        Ok(pagevec_serving::merge_pending_schemas(head)?.or_else(|| head.schema.clone()))
    }

    /// Returns the progress of an import, or the error that ended it.
    pub async fn get_import(&self, scope: &Scope, job_id: u64) -> Result<ImportStatus> {
        self.indexer.import_service.get_import(scope.get_namespace(), job_id).await
    }

    /// Hands the parts `0..part_count` of an import to the indexers.
    pub async fn commit_import(
        &self,
        scope: &Scope,
        job_id: u64,
        part_count: u32,
        conflict_policy: ConflictPolicy,
    ) -> Result<()> {
        let request =
            crate::CommitImportRequest { part_count, on_conflict: conflict_policy, ..Default::default() };
        self.indexer.import_service.commit_import(scope.get_namespace(), job_id, request, None).await
    }

    /// Cancels an import that has not been published, or releases an export.
    pub async fn cancel_job(&self, scope: &Scope, job_id: u64) -> Result<()> {
        self.indexer.import_service.cancel_job(scope.get_namespace(), job_id, None).await
    }

    /// Copies the current version of `source` to the empty namespace of `scope`, and waits until it is published.
    pub async fn copy_namespace(
        &self,
        scope: &Scope,
        source: &Scope,
        identity: WriteIdentity,
    ) -> Result<CopyOutcome> {
        self.create_copy(scope, source, identity).copy_rows().await
    }

    /// See [`NamespaceCopy::wait_for_earlier_outcome`].
    pub async fn wait_for_earlier_copy(
        &self,
        scope: &Scope,
        source: &Scope,
        identity: WriteIdentity,
    ) -> Result<Option<CopyOutcome>> {
        self.create_copy(scope, source, identity).wait_for_earlier_outcome().await
    }

    fn create_copy<'a>(
        &'a self,
        scope: &'a Scope,
        source: &'a Scope,
        identity: WriteIdentity,
    ) -> NamespaceCopy<'a> {
        let Indexer { import_service, export_service, .. } = &self.indexer;
        NamespaceCopy {
            import_service,
            export_service,
            name: scope.get_namespace(),
            source: source.get_namespace(),
            identity,
        }
    }

    /// Returns the service with all steps of an export.
    pub fn get_export_service(&self) -> &ExportService {
        &self.indexer.export_service
    }

    /// Pins the current version until [`Self::finish_export`], or until the job expires.
    pub async fn begin_export(&self, scope: &Scope) -> Result<ExportDescription> {
        self.indexer.export_service.begin_export(scope.get_namespace(), None, None).await
    }

    /// Like [`Self::begin_export`], for the version of a snapshot.
    pub async fn begin_snapshot_export(
        &self,
        scope: &Scope,
        snapshot_name: String,
    ) -> Result<ExportDescription> {
        self.indexer.export_service.begin_export(scope.get_namespace(), Some(snapshot_name), None).await
    }

    /// Describes a live export.
    pub async fn get_export(&self, scope: &Scope, job_id: u64) -> Result<ExportDescription> {
        self.indexer.export_service.get_export(scope.get_namespace(), job_id).await
    }

    /// Returns one part of an export. Each live row of the version is in exactly one part.
    pub async fn get_export_part(&self, scope: &Scope, job_id: u64, part_index: u32) -> Result<RowBatch> {
        Ok(self.get_reserved_export_part(scope, job_id, part_index).await?.0)
    }

    /// Like [`Self::get_export_part`], with the memory for the rows and for an encoded copy.
    pub async fn get_reserved_export_part(
        &self,
        scope: &Scope,
        job_id: u64,
        part_index: u32,
    ) -> Result<(RowBatch, MemoryReservation)> {
        self.indexer.export_service.get_export_part(scope.get_namespace(), job_id, part_index).await
    }

    /// Releases an export. Fails for any other job.
    pub async fn finish_export(&self, scope: &Scope, job_id: u64) -> Result<()> {
        self.indexer.export_service.finish_export(scope.get_namespace(), job_id, None).await
    }
}
