//! Stops the uploads of revoked jobs before a listing that an erasure relies on. See `journal/row-holders.md`.
//!
//! A leader notices the end of its term only at its next read of the head, and a worker only when the leader's call ends.
//! Until then both store rows that the listing would miss, and so does a query node with an older head.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use pagevec_cluster::{Cluster, Member, ProbeResult, Rpc};
use pagevec_error::Result;
use pagevec_serving::NamespaceRegistry;
use pagevec_serving::state::{Head, create_missing_job_error};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::scheduling::scheduler::MAX_SLEEP;

/// An upload whose last byte has been sent takes effect although it is cancelled. This is the time allowed for that.
const UPLOAD_COMPLETION_DELAY: Duration = Duration::from_secs(2);
/// An indexer that is unreachable for this long has failed, or has read the head by itself.
const REVOCATION_TIMEOUT: Duration = MAX_SLEEP.saturating_mul(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Asks a node to cancel its work for the jobs that a version lacks, and to end the uploads that began before it.
#[derive(Clone, Serialize, Deserialize)]
pub struct StopRevokedJobs {
    namespace: Arc<str>,
    version: u64,
    live_job_ids: Vec<u64>,
}

impl Rpc for StopRevokedJobs {
    const METHOD: &'static str = "indexer.stop_revoked_jobs";
    /// The [`Cluster::list_absent_nodes`] of the node, which the caller lacks if it has started later.
    type Reply = Vec<Member>;
}

impl StopRevokedJobs {
    /// `head` must be durable.
    pub fn new(namespace: Arc<str>, head: &Head) -> Self {
        Self { namespace, version: head.version, live_job_ids: head.jobs.iter().map(|job| job.id).collect() }
    }

    /// Sends this to every node whose process may exist. Returns false if one of them is paused, or is a reachable member that
    /// has not answered within [`REVOCATION_TIMEOUT`].
    pub async fn send_to_nodes(&self, cluster: &Arc<Cluster>) -> bool {
        let (mut nodes, mut called_ids) = (cluster.get_members().to_vec(), BTreeSet::new());
        nodes.extend(cluster.list_absent_nodes());
        loop {
            nodes.retain(|node| called_ids.insert(node.id));
            if nodes.is_empty() {
                return true;
            }
            let replies = join_all(nodes.iter().map(|node| self.send_to_node(cluster, node))).await;
            let Some(replies) = Option::<Vec<_>>::from_iter(replies) else { return false };
            nodes = replies.concat();
        }
    }

    /// Returns `None` if `node` can still store rows, and otherwise the absent nodes that it has named.
    async fn send_to_node(&self, cluster: &Arc<Cluster>, node: &Member) -> Option<Vec<Member>> {
        let deadline = Instant::now() + REVOCATION_TIMEOUT;
        loop {
            let timeout = deadline.saturating_duration_since(Instant::now()).max(RETRY_DELAY);
            if let Ok(absent_nodes) = cluster.call(node, self.clone(), timeout).await {
                return Some(absent_nodes);
            }
            let probe_result = cluster.probe_process_with_retries(node).await;
            let is_member = cluster.get_members().iter().any(|member| member.id == node.id);
            let has_timed_out = Instant::now() >= deadline;
            match probe_result {
                ProbeResult::Paused | ProbeResult::Inconclusive => return None,
                ProbeResult::Responsive if is_member && has_timed_out => return None,
                // A node that has resumed becomes a member with its next heartbeat.
                ProbeResult::Responsive if !has_timed_out => {}
                ProbeResult::Unreachable if is_member && !has_timed_out => {}
                _ => return Some(Vec::new()),
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

struct RunningTask {
    namespace: Arc<str>,
    job_id: u64,
    cancellation: CancellationToken,
}

/// The terms and the steps that run on this indexer and store objects.
#[derive(Default)]
pub struct RevocableTasks {
    tasks: Mutex<BTreeMap<u64, RunningTask>>,
    next_task_id: AtomicU64,
}

impl RevocableTasks {
    /// Runs `task`, or fails with `JobNotFound` once the job `job_id` of `namespace` is known to be revoked.
    pub async fn run_task<T>(
        &self,
        namespace: Arc<str>,
        job_id: u64,
        task: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (task_id, cancellation) =
            (self.next_task_id.fetch_add(1, Ordering::Relaxed), CancellationToken::new());
        self.tasks
            .lock()
            .insert(task_id, RunningTask { namespace, job_id, cancellation: cancellation.clone() });
        scopeguard::defer! { self.tasks.lock().remove(&task_id); }
        tokio::select! {
            biased;
            () = cancellation.cancelled() => Err(create_missing_job_error(job_id)),
            result = task => result,
        }
    }

    pub fn register_handler(self: &Arc<Self>, cluster: &Arc<Cluster>, namespaces: &Arc<NamespaceRegistry>) {
        let components = Arc::new((self.clone(), cluster.clone(), namespaces.clone()));
        cluster.register_method(&components, async |components, request: StopRevokedJobs| {
            let (tasks, cluster, namespaces) = &*components;
            tasks.stop_revoked_tasks(&request).await;
            namespaces.open(&request.namespace)?.wait_for_earlier_uploads(request.version).await;
            Ok(cluster.list_absent_nodes())
        });
    }

    async fn stop_revoked_tasks(&self, request: &StopRevokedJobs) {
        let is_revoked = |task: &&RunningTask| {
            task.namespace == request.namespace
                && task.job_id <= request.version
                && !request.live_job_ids.contains(&task.job_id)
        };
        let cancellations = Vec::from_iter(
            self.tasks.lock().values().filter(is_revoked).map(|task| task.cancellation.clone()),
        );
        if !cancellations.is_empty() {
            cancellations.iter().for_each(CancellationToken::cancel);
            sleep(UPLOAD_COMPLETION_DELAY).await;
        }
    }
}
