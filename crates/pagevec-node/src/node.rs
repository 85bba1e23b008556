//! One pagevec process: its life cycle and the operations on namespaces as a whole.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use pagevec_catalog::list_namespace_names;
use pagevec_storage::{Environment, Priority, Store};
use tokio::sync::Semaphore;

use crate::artifacts::Artifacts;
use crate::cluster::{Cluster, Member, Role, Rpc, Transport};
use crate::config::{Limits, NodeConfig};
use crate::error::Result;
use crate::indexer::Indexer;
use crate::namespace::{
    Namespace, Refresh, Registry, check_namespace_name, register_head_handlers, register_log_handler,
    register_snapshot_handlers,
};
use crate::query::Admission;
use crate::segments::Segments;
use crate::state::{Head, JobKind, StoredHead, report_missing_namespace};
use crate::write::register_commit_handler;
use crate::{NamespaceDescription, NamespacePage};

const CLOSE_IDLE_INTERVAL: Duration = Duration::from_secs(5);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(10);

/// A query node, an indexer, or both. It holds no state that the bucket cannot restore.
pub struct Node {
    pub(crate) role: Role,
    pub(crate) limits: Limits,
    pub(crate) store: Store,
    pub(crate) environment: Environment,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) segments: Arc<Segments>,
    pub(crate) namespaces: Registry,
    pub(crate) indexer: Indexer,
    pub(crate) admission: Arc<Admission>,
    pub(crate) commit_memory: Arc<Semaphore>,
}

impl Node {
    /// Joins the cluster that the bucket describes. The node serves requests at once, and
    /// [`Self::is_ready`] tells when it is warm.
    pub async fn start(
        config: NodeConfig,
        store: Store,
        environment: Environment,
        transport: Arc<dyn Transport>,
    ) -> Result<Arc<Self>> {
        let (role, memory_bytes) = (config.cluster.role, config.cluster.memory_bytes);
        let cluster = Cluster::start(config.cluster, store.clone(), environment.clone(), transport).await?;
        let node = Arc::new(Self {
            role,
            segments: Segments::new(cluster.clone(), store.clone(), environment.clone(), config.segments),
            namespaces: Registry::default(),
            indexer: Indexer::new(config.indexer, memory_bytes),
            admission: Admission::new(config.limits.max_query_count),
            commit_memory: Arc::new(Semaphore::new(config.limits.commit_queue_bytes)),
            limits: config.limits,
            store,
            environment,
            cluster,
        });
        register_head_handlers(&node);
        register_log_handler(&node);
        register_snapshot_handlers(&node);
        register_commit_handler(&node);
        if role.includes(Role::Indexer) {
            node.register_indexer_handlers();
        }
        let opener = node.clone();
        let joined = node.segments.join(move |name| {
            let node = opener.clone();
            async move {
                if let Err(error) = node.refresh_namespace(&name).await {
                    tracing::warn!(%error, namespace = name, "cannot open the namespace");
                }
            }
        });
        joined.await.inspect_err(|_| node.stop())?;
        if role.includes(Role::Indexer) {
            node.cluster.spawn(node.clone().watch_for_orphaned_namespaces());
        }
        node.cluster.spawn(node.clone().close_idle_namespaces());
        Ok(node)
    }

    /// Hands the node's segments to the other nodes and leaves the cluster. It still serves requests.
    pub async fn drain(self: &Arc<Self>) {
        self.segments.drain().await;
    }

    /// Ends all background work and connections. Without [`Self::drain`], the peers see a crash.
    pub fn stop(&self) {
        self.cluster.stop();
    }

    /// Returns whether the node has loaded its share of the segments and is not leaving.
    pub fn is_ready(&self) -> bool {
        self.segments.is_warm()
    }

    /// Returns the live nodes.
    pub fn list_members(&self) -> Arc<Vec<Member>> {
        self.cluster.get_members()
    }

    /// Returns the bytes of codes, graph layers, ids, columns and log that this node holds.
    pub fn get_index_memory_bytes(&self) -> u64 {
        let usage = self.segments.get_cache().get_usage();
        usage.page_bytes + usage.reserved_bytes
    }

    /// Describes the current version of a namespace.
    pub async fn describe_namespace(self: &Arc<Self>, name: &str) -> Result<NamespaceDescription> {
        let namespace = self.namespaces.open(name)?;
        let snapshot = self.run_read(|| self.confirm_snapshot(&namespace)).await?;
        let (head, runs) = (&snapshot.head, &snapshot.index.manifest.runs);
        let unindexed_bytes = head.log.iter().map(|entry| entry.length).sum();
        let list_job_ids = |has_kind: fn(&JobKind) -> bool| {
            head.jobs.iter().filter(|job| has_kind(&job.kind)).map(|job| job.id).collect()
        };
        Ok(NamespaceDescription {
            version: head.version,
            schema: snapshot.get_schema().clone(),
            created_at_ms: head.created_at_ms,
            updated_at_ms: head.updated_at_ms,
            approximate_row_count: snapshot.get_approximate_row_count(),
            approximate_logical_bytes: runs.iter().map(|run| run.get_live_bytes()).sum::<u64>()
                + unindexed_bytes,
            unindexed_row_count: snapshot.log.get_live_row_count(),
            unindexed_bytes,
            run_count: runs.len(),
            is_settled: head.maintenance_due_ms != Some(0),
            committer_address: self.elect_committer(&namespace).http_address.to_string(),
            open_import_ids: list_job_ids(|kind| matches!(kind, JobKind::Import(_))),
            open_export_ids: list_job_ids(|kind| matches!(kind, JobKind::Export)),
            publications: head.publications.iter().copied().collect(),
        })
    }

    /// Returns the newest version of a namespace that this node has seen, without a store request.
    pub fn get_cached_head(&self, name: &str) -> Result<Arc<Head>> {
        Ok(self.namespaces.open(name)?.get_newest_head())
    }

    /// Returns the dimension of a namespace, for estimates. It is stale if the namespace has been deleted or
    /// created again since this node last read its head.
    pub async fn get_dimension(self: &Arc<Self>, name: &str) -> Result<usize> {
        let namespace = self.namespaces.open(name)?;
        let mut head = namespace.get_newest_head();
        if head.schema.is_none() {
            head = self.run_read(|| self.confirm_head(&namespace)).await?;
        }
        head.schema.as_ref().map(|schema| schema.dimension).ok_or_else(|| report_missing_namespace(name))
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
        let mut page = NamespacePage { names: Vec::new(), next_cursor: cursor.map(str::to_owned) };
        // A deleted namespace keeps its head, so one listing may not fill the page.
        while page.names.len() < page_size {
            let (cursor, limit) = (page.next_cursor.take(), page_size - page.names.len());
            let mut names = list_namespace_names(
                &self.store,
                prefix,
                cursor.as_deref(),
                Some(limit + 1),
                Priority::Query,
            )
            .await?;
            if names.len() > limit {
                names.truncate(limit);
                page.next_cursor = names.last().cloned();
            }
            let heads =
                try_join_all(names.iter().map(|name| StoredHead::read(&self.store, name, Priority::Query)))
                    .await?;
            let existing = names.into_iter().zip(heads).filter(|(_, stored)| stored.head.schema.is_some());
            page.names.extend(existing.map(|(name, _)| name));
            if page.next_cursor.is_none() {
                break;
            }
        }
        Ok(page)
    }

    /// Has every query node load its share of a namespace in the background.
    pub async fn warm_namespace(self: &Arc<Self>, name: &str) -> Result<()> {
        let namespace = self.namespaces.open(name)?;
        self.confirm_head(&namespace).await?.schema.as_ref().ok_or_else(|| report_missing_namespace(name))?;
        self.spawn_refresh(&namespace);
        Ok(())
    }

    /// Tells every query node to load the current version of `namespace`.
    pub(crate) fn spawn_refresh(&self, namespace: &Namespace) {
        let (cluster, members) = (self.cluster.clone(), self.list_members_with_role(Role::Query));
        let request = Refresh { namespace: namespace.name.clone() };
        self.cluster.spawn(async move { drop(cluster.broadcast(members, request, REFRESH_TIMEOUT).await) });
    }

    pub(crate) fn list_members_with_role(&self, role: Role) -> Vec<Member> {
        self.cluster.get_members().iter().filter(|member| member.role.includes(role)).cloned().collect()
    }

    /// Returns the size of the log's index sections at which writes are refused. Every query node holds them.
    pub(crate) fn get_log_byte_limit(&self) -> u64 {
        let shares =
            self.list_members_with_role(Role::Query).into_iter().map(|member| member.memory_bytes / 3);
        shares.fold(self.limits.max_log_index_bytes, u64::min)
    }

    pub(crate) fn open_artifacts(&self, namespace: &Namespace, priority: Priority) -> Artifacts {
        Artifacts { store: self.store.clone(), namespace: namespace.name.clone(), priority }
    }

    /// Sets the handler of one call.
    pub(crate) fn register<R, F>(
        self: &Arc<Self>,
        handler: impl Fn(Arc<Self>, R) -> F + Send + Sync + 'static,
    ) where
        R: Rpc,
        F: Future<Output = Result<R::Reply>> + Send + 'static,
    {
        let node = self.clone();
        self.cluster.register(move |request| handler(node.clone(), request));
    }

    /// Keeps top layers and logs, which cannot be evicted page by page, within half of the memory.
    async fn close_idle_namespaces(self: Arc<Self>) {
        loop {
            tokio::time::sleep(CLOSE_IDLE_INTERVAL).await;
            let is_over_budget = || {
                let usage = self.segments.get_cache().get_usage();
                usage.reserved_bytes > usage.capacity_bytes / 2
            };
            self.namespaces.close_idle(is_over_budget, |name| self.segments.deactivate(name));
        }
    }
}
