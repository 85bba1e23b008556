//! One pagevec process: its life cycle, and the operations that it delegates to its components.

use std::sync::Arc;

use pagevec_catalog::WriteIdentity;
use pagevec_cluster::{Cluster, Member, Role, Transport};
use pagevec_error::Result;
use pagevec_index::{Filter, SearchRequest, WriteRequest};
use pagevec_serving::state::Head;
use pagevec_serving::{
    CountOutcome, Limits, LookupOutcome, LookupRequest, NamespaceDescription, NamespacePage, QueryOutcome,
    QueryPermit, Serving, WriteOutcome,
};
use pagevec_storage::{Environment, Store};

use crate::config::NodeConfig;
use crate::indexer::Indexer;

/// A query node, an indexer, or both. It holds no state that the bucket cannot restore.
pub struct Node {
    pub(crate) limits: Limits,
    pub(crate) store: Store,
    pub(crate) environment: Environment,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) serving: Serving,
    pub(crate) indexer: Indexer,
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
            serving: Serving::new(
                cluster.clone(),
                store.clone(),
                environment.clone(),
                config.limits.clone(),
                config.segments,
            ),
            indexer: Indexer::new(config.indexer, memory_bytes),
            limits: config.limits,
            store,
            environment,
            cluster,
        });
        if role.includes(Role::Indexer) {
            node.register_indexer_handlers();
        }
        node.serving.handover.join().await.inspect_err(|_| node.stop())?;
        if role.includes(Role::Indexer) {
            node.cluster.spawn(node.clone().watch_for_orphaned_namespaces());
        }
        Ok(node)
    }

    /// Hands the node's segments to the other nodes and leaves the cluster. It still serves requests.
    pub async fn drain(&self) {
        self.serving.handover.drain().await;
    }

    /// Ends all background work and connections. Without [`Self::drain`], the peers see a crash.
    pub fn stop(&self) {
        self.cluster.stop();
    }

    /// Returns whether the node has loaded its assigned segments and is not leaving.
    pub fn is_ready(&self) -> bool {
        self.serving.handover.is_warm()
    }

    /// Returns the live nodes.
    pub fn list_members(&self) -> Arc<Vec<Member>> {
        self.cluster.get_members()
    }

    /// Returns the bytes of codes, graph layers, ids, columns and log that this node holds.
    pub fn get_index_memory_bytes(&self) -> u64 {
        self.serving.get_index_memory_bytes()
    }

    /// Describes the current version of a namespace.
    pub async fn describe_namespace(&self, name: &str) -> Result<NamespaceDescription> {
        self.serving.metadata_service.describe_namespace(name).await
    }

    /// Returns the newest version of a namespace that this node has seen, without a store request.
    pub fn get_cached_head(&self, name: &str) -> Result<Arc<Head>> {
        self.serving.metadata_service.get_cached_head(name)
    }

    /// Returns the dimension of a namespace, for estimates. It may be stale.
    pub async fn get_dimension(&self, name: &str) -> Result<usize> {
        self.serving.metadata_service.get_dimension(name).await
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
    pub async fn warm_namespace(&self, name: &str) -> Result<()> {
        self.serving.metadata_service.warm_namespace(name).await
    }

    /// Admits one query, or refuses it because the node or the store is overloaded.
    pub fn admit_query(&self) -> Result<QueryPermit> {
        self.serving.query_service.admit_query()
    }

    /// Finds the nearest rows in a version that includes every write acknowledged before this call.
    pub async fn query(&self, name: &str, request: SearchRequest) -> Result<QueryOutcome> {
        self.serving.query_service.query_page(name, request, 0).await
    }

    /// Like [`Self::query`], without the first `offset` of the `request.top_k` rows.
    pub async fn query_page(
        &self,
        name: &str,
        request: SearchRequest,
        offset: usize,
    ) -> Result<QueryOutcome> {
        self.serving.query_service.query_page(name, request, offset).await
    }

    /// Returns the first matching rows in id order.
    pub async fn lookup(&self, name: &str, request: LookupRequest) -> Result<LookupOutcome> {
        self.serving.query_service.lookup(name, request).await
    }

    /// Counts the matching rows exactly.
    pub async fn count(&self, name: &str, filter: Option<Filter>) -> Result<CountOutcome> {
        self.serving.query_service.count(name, filter).await
    }

    /// Commits a write atomically. The first write creates the namespace.
    pub async fn write(&self, name: &str, request: WriteRequest) -> Result<WriteOutcome> {
        self.serving.commit_client.write(name, request, None).await
    }

    /// Like [`Self::write`]. Of the attempts that `identity` relates, at most one takes effect.
    pub async fn write_with_identity(
        &self,
        name: &str,
        request: WriteRequest,
        identity: Option<WriteIdentity>,
    ) -> Result<WriteOutcome> {
        self.serving.commit_client.write(name, request, identity).await
    }

    /// Deletes a namespace, and returns the version that did it. Its objects are collected later.
    pub async fn delete_namespace(&self, name: &str) -> Result<u64> {
        self.serving.commit_client.delete_namespace(name, None).await
    }

    /// Like [`Self::delete_namespace`]. Of the attempts that `identity` relates, at most one takes effect.
    pub async fn delete_namespace_with_identity(
        &self,
        name: &str,
        identity: Option<WriteIdentity>,
    ) -> Result<u64> {
        self.serving.commit_client.delete_namespace(name, identity).await
    }
}
