//! The state of nodes and namespaces that metrics and `pagevec status` report.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::{Member, Role, Rpc};
use pagevec_error::Result;
use pagevec_indexer::GetReadFailure;
use pagevec_serving::state::Head;
use pagevec_serving::{Namespace, RequiredObjects, RunDeletions, Scope, find_job_holder};
use pagevec_storage::VERSIONING_MESSAGE;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Node, ProcessUsage};

const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const MIRROR_TIMEOUT: Duration = Duration::from_secs(1);

/// What a node reports about itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeHealth {
    /// The id of the member.
    pub id: String,
    /// Why the node is not ready, if it is not.
    pub unready_cause: Option<String>,
    /// Codes, graph layers, ids, columns and logs in memory.
    pub index_memory_bytes: u64,
    /// The memory that requests can reserve.
    pub memory_pool_bytes: usize,
    /// The memory that requests have reserved.
    pub memory_pool_used_bytes: usize,
    /// The segments that placement assigns to the node.
    pub assigned_segment_count: usize,
    /// Those of them that are not in memory.
    pub missing_segment_count: usize,
    /// The fraction of the fleet's usable memory that the namespaces active on this node need at least.
    pub capacity_used_ratio: f64,
    /// The resources of the whole process.
    pub process: ProcessUsage,
}

/// The newest version of a namespace that a node knows, in the terms of its promises.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NamespaceHealth {
    /// Recall@10 of the last publication.
    #[serde(skip)]
    pub recall: Option<f32>,
    /// Whether that publication has an alarm.
    #[serde(skip)]
    pub has_recall_alarm: bool,
    /// Size of the log.
    #[serde(skip)]
    pub unindexed_bytes: u64,
    /// Time since the last publication.
    pub publication_age_seconds: Option<u64>,
    /// The size of the log, as a fraction of that at which writes are refused.
    pub log_fill_ratio: f64,
    /// Time since the log outgrew the size up to which it may stay unindexed, or 0.
    pub backlog_age_seconds: u64,
    /// The lowest number of live nodes that a segment is assigned to.
    pub min_replica_count: Option<usize>,
    /// The configured number of replicas.
    pub target_replica_count: usize,
    /// Deleted or overwritten rows in the runs, and deleted ids in the log.
    pub pending_erasure_row_count: u64,
    /// Time since the oldest of those deletions or of the log entries that may overwrite a row, or 0.
    pub pending_erasure_age_seconds: u64,
    /// Whether the last two fields lack the runs, because the node has not read the manifest yet.
    #[serde(skip)]
    pub is_erasure_unknown: bool,
    /// The configured limit of that age.
    pub erasure_deadline_seconds: u64,
    /// Whether a purge has been requested and has not finished.
    pub is_purge_pending: bool,
    /// Whether it waits for the end of a snapshot, an export or an import, or a bucket retains deleted objects.
    pub is_purge_blocked: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct ReportHealth;

impl Rpc for ReportHealth {
    const METHOD: &'static str = "node.report_health";
    type Reply = NodeHealth;
}

/// Requests [`NamespaceHealth::min_replica_count`].
#[derive(Clone, Serialize, Deserialize)]
struct CountReplicas {
    namespace: Arc<str>,
}

impl Rpc for CountReplicas {
    const METHOD: &'static str = "node.count_replicas";
    type Reply = Option<usize>;
}

/// Asks an indexer for [`pagevec_cluster::Cluster::list_foreign_writers`] and the paused nodes.
#[derive(Clone, Serialize, Deserialize)]
struct ListForeignWriters;

impl Rpc for ListForeignWriters {
    const METHOD: &'static str = "node.list_foreign_writers";
    type Reply = Vec<Arc<str>>;
}

impl Node {
    /// Returns the HTTP addresses of the paused nodes and of those of other fleets for which purges wait.
    pub async fn list_foreign_writers(&self) -> Vec<Arc<str>> {
        let indexers = self.cluster.list_members_with_role(Role::Indexer);
        let mut addresses =
            self.cluster.broadcast(indexers, ListForeignWriters, REPORT_TIMEOUT).await.concat();
        addresses.sort();
        addresses.dedup();
        addresses
    }

    /// Returns why no purge gets a proof, if the bucket or a reachable record mirror is known to retain deleted objects.
    pub async fn find_bucket_retention(&self) -> Result<Option<String>> {
        if let Some(cause) = self.serving.retention_service.find_bucket_retention().await? {
            return Ok(Some(cause.to_owned()));
        }
        let Some(mirror) = self.store.get_mirror() else { return Ok(None) };
        let is_versioned = timeout(MIRROR_TIMEOUT, mirror.store.is_versioned()).await == Ok(Ok(true));
        Ok(is_versioned.then(|| format!("record mirror: {VERSIONING_MESSAGE}")))
    }

    pub(crate) fn register_health_handler(self: &Arc<Self>) {
        self.cluster.register_method(self, async |node: Arc<Self>, ReportHealth| Ok(node.get_health()));
        self.cluster.register_method(&self.cluster, async |cluster, ListForeignWriters| {
            Ok([cluster.list_foreign_writers(), cluster.list_paused_nodes()].concat())
        });
        self.cluster.register_method(self, async |node: Arc<Self>, CountReplicas { namespace }| {
            Ok(node.count_min_replicas(&*node.serving.namespaces.open(&namespace)?))
        });
    }

    /// Returns why [`Self::is_ready`] is false, if it is.
    pub fn find_unready_cause(&self) -> Option<&'static str> {
        if self.is_excluded() {
            Some("a network partition separates the node from other nodes")
        } else if !self.has_store_access() {
            Some("the node cannot read or cannot write the object store, although other nodes can")
        } else if self.cluster.should_refuse_traffic() {
            Some("the node gets too little CPU time, and other nodes have capacity")
        } else {
            (!self.serving.handover.is_warm()).then_some("the node is loading its share of the index")
        }
    }

    /// Returns the other running nodes that are excluded because of a lasting network partition.
    pub fn list_excluded_peers(&self) -> Vec<Member> {
        self.cluster.list_excluded_peers()
    }

    /// Describes this node.
    pub fn get_health(&self) -> NodeHealth {
        let (assigned_segment_count, missing_segment_count) =
            self.serving.segment_cache.count_assigned_segments();
        NodeHealth {
            id: self.cluster.get_local_member().id.to_string(),
            unready_cause: self.find_unready_cause().map(str::to_owned),
            index_memory_bytes: self.get_index_memory_bytes(),
            memory_pool_bytes: self.get_memory_pool().get_capacity_bytes(),
            memory_pool_used_bytes: self.get_memory_pool().get_used_bytes(),
            assigned_segment_count,
            missing_segment_count,
            capacity_used_ratio: self.get_capacity_used_ratio(),
            process: ProcessUsage::read_current(),
        }
    }

    /// Returns the reports of the members that answer.
    pub async fn collect_node_health(&self) -> Vec<NodeHealth> {
        self.cluster.broadcast(self.list_members().to_vec(), ReportHealth, REPORT_TIMEOUT).await
    }

    /// Describes the version of a namespace that this node has seen last.
    pub async fn get_namespace_health(&self, scope: &Scope) -> Result<NamespaceHealth> {
        let (serving, namespace) = (&self.serving, self.serving.namespaces.open(scope.get_namespace())?);
        let read_health = || async {
            let head = namespace.get_newest_head();
            let run_deletions = serving.version_cache.read_run_deletions(&namespace, &head).await?;
            Ok(self.describe_health(&namespace, &head, Some(run_deletions)))
        };
        let mut health = serving.query_service.run_read(read_health).await?;
        let committer = serving.metadata_service.elect_committer(&namespace);
        if serving.version_cache.get_loaded_version(&namespace).is_none()
            && !self.cluster.is_local(&committer)
        {
            // A committer that does not answer has its own warning.
            let request = CountReplicas { namespace: namespace.name.clone() };
            health.min_replica_count =
                self.cluster.call(&committer, request, REPORT_TIMEOUT).await.unwrap_or_default();
        }
        Ok(health)
    }

    /// Fails if an object with rows of a namespace or of its snapshots is missing.
    pub async fn check_row_objects(&self, scope: &Scope) -> Result<()> {
        let namespace = self.serving.namespaces.open(scope.get_namespace())?;
        self.serving.metadata_service.check_objects(&namespace, RequiredObjects::Rows).await
    }

    /// Fails if an object of a namespace is missing, or if its maintenance keeps failing on a damaged one.
    pub async fn check_objects(&self, scope: &Scope) -> Result<()> {
        let namespace = self.serving.namespaces.open(scope.get_namespace())?;
        self.serving.metadata_service.check_objects(&namespace, RequiredObjects::All).await?;
        let Some(leader) = find_job_holder(&self.cluster, &namespace.name, &namespace.get_newest_head())
        else {
            return Ok(());
        };
        let request = GetReadFailure { namespace: namespace.name.clone() };
        // A leader that does not answer has its own warning.
        self.cluster.call(&leader, request, REPORT_TIMEOUT).await.unwrap_or_default().map_or(Ok(()), Err)
    }

    /// Returns `None` if this node has not loaded `namespace`, or if that has no segment.
    fn count_min_replicas(&self, namespace: &Namespace) -> Option<usize> {
        let snapshot = self.serving.version_cache.get_loaded_version(namespace)?;
        self.serving.segment_locator.count_min_replicas(&snapshot.index.run_set)
    }

    /// Describes the open namespaces whose committer this node is.
    pub fn list_namespace_health(&self) -> Vec<(Arc<str>, NamespaceHealth)> {
        let namespaces = self.serving.metadata_service.list_committed_namespaces();
        let describe_namespace = |namespace: &Arc<Namespace>| {
            let head = namespace.get_newest_head();
            let run_deletions = self.serving.version_cache.poll_run_deletions(namespace, &head);
            (namespace.name.clone(), self.describe_health(namespace, &head, run_deletions))
        };
        namespaces.iter().map(describe_namespace).collect()
    }

    fn describe_health(
        &self,
        namespace: &Namespace,
        head: &Head,
        run_deletions: Option<RunDeletions>,
    ) -> NamespaceHealth {
        let Self { serving, config, .. } = self;
        let now_ms = self.environment.get_unix_time_ms();
        let get_age_seconds = |time_ms: u64| now_ms.saturating_sub(time_ms) / 1000;

        let log_byte_limit =
            config.limits.get_log_byte_limit(&self.cluster).min(serving.segment_cache.get_log_capacity());
        let mut log_bytes = 0;
        let first_due_entry = head.log.iter().enumerate().find(|(index, entry)| {
            log_bytes += entry.length;
            *index >= config.indexer.max_small_log_entry_count
                || log_bytes > config.indexer.max_small_log_bytes
        });
        let RunDeletions { row_count, oldest_time_ms } = run_deletions.unwrap_or_default();
        // Only the flush finds the rows that an entry overwrites. The first entry of an empty namespace has none.
        let overwriting_entries = head.log.iter().skip(usize::from(head.get_manifest_id().is_none()));
        // The uncollected runs were rewritten at most the erasure delay after their deletes.
        let uncollected_ms = head
            .collection_failure_ms
            .map(|time_ms| time_ms.saturating_sub(config.indexer.get_erasure_delay_ms()));
        let deletion_times_ms =
            overwriting_entries.map(|entry| entry.time_ms).chain(oldest_time_ms).chain(uncollected_ms);
        let publication = head.publications.back();
        NamespaceHealth {
            recall: publication.and_then(|publication| publication.recall),
            has_recall_alarm: publication.is_some_and(|publication| publication.alarm.is_some()),
            unindexed_bytes: head.log.iter().map(|entry| entry.length).sum(),
            publication_age_seconds: publication.map(|publication| get_age_seconds(publication.time_ms)),
            log_fill_ratio: f64::max(
                head.log.len() as f64 / config.limits.max_log_entry_count as f64,
                head.get_log_index_bytes() as f64 / log_byte_limit.max(1) as f64,
            ),
            backlog_age_seconds: first_due_entry.map_or(0, |(_, entry)| get_age_seconds(entry.time_ms)),
            min_replica_count: self.count_min_replicas(namespace),
            target_replica_count: config.segments.replica_count,
            pending_erasure_row_count: row_count
                + head.log.iter().map(|entry| u64::from(entry.delete_count)).sum::<u64>(),
            pending_erasure_age_seconds: deletion_times_ms.min().map_or(0, get_age_seconds),
            is_erasure_unknown: run_deletions.is_none(),
            erasure_deadline_seconds: config.indexer.erasure_deadline.as_secs(),
            is_purge_pending: head.purge.is_pending(),
            is_purge_blocked: head.get_pending_work().is_some_and(|work| work.is_purge_blocked),
        }
    }
}
