//! Stops the uploads of revoked jobs before a listing that an erasure relies on. See `journal/row-holders.md`.
//!
//! A leader notices the end of its term only at its next read of the head, and a worker only when the leader's call ends.
//! Until then both store rows that the listing would miss, and so does a query node with an older head.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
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
    term_id: u64,
    /// The jobs of that term with lower numbers have ended. A step of theirs still runs if its cancellation was lost.
    first_running_job_number: u32,
}

impl Rpc for StopRevokedJobs {
    const METHOD: &'static str = "indexer.stop_revoked_jobs";
    /// The [`Cluster::list_absent_nodes`] of the node, which the caller lacks if it has started later.
    type Reply = Vec<Member>;
}

impl StopRevokedJobs {
    /// `head` must be durable.
    pub fn new(namespace: Arc<str>, head: &Head, term_id: u64, first_running_job_number: u32) -> Self {
        let live_job_ids = head.jobs.iter().map(|job| job.id).collect();
        Self { namespace, version: head.version, live_job_ids, term_id, first_running_job_number }
    }

    /// Sends this to every node whose process may exist. Returns false if one of them is paused, or is a reachable member that
    /// has not answered within [`REVOCATION_TIMEOUT`].
    pub async fn send_to_nodes(&self, cluster: &Arc<Cluster>) -> bool {
        let (mut nodes, mut called_ids) = (cluster.get_members().to_vec(), BTreeSet::new());
        nodes.extend(cluster.list_absent_nodes());
        let (mut calls, mut is_confirmed) = (FuturesUnordered::new(), true);
        loop {
            // A named node is called at once, because each lost machine takes seconds.
            let new_nodes = nodes.into_iter().filter(|node| called_ids.insert(node.id));
            calls.extend(new_nodes.map(|node| async move { self.send_to_node(cluster, &node).await }));
            let Some(reply) = calls.next().await else { return is_confirmed };
            is_confirmed &= reply.is_some();
            nodes = reply.unwrap_or_default();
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
    job_number: Option<u32>,
    cancellation: CancellationToken,
}

/// The terms and the steps that run on this indexer and store objects.
#[derive(Default)]
pub struct RevocableTasks {
    tasks: Mutex<BTreeMap<u64, RunningTask>>,
    next_task_id: AtomicU64,
}

impl RevocableTasks {
    /// Runs `task`, or fails with `JobNotFound` once the job `job_id` of `namespace` is known to be revoked. A step
    /// has the `job_number` of its output, and also fails once that job of the term is known to have ended.
    pub async fn run_task<T>(
        &self,
        namespace: Arc<str>,
        job_id: u64,
        job_number: Option<u32>,
        task: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (task_id, cancellation) =
            (self.next_task_id.fetch_add(1, Ordering::Relaxed), CancellationToken::new());
        self.tasks.lock().insert(
            task_id,
            RunningTask { namespace, job_id, job_number, cancellation: cancellation.clone() },
        );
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
            let has_ended = task.job_id == request.term_id
                && task.job_number.is_some_and(|number| number < request.first_running_job_number);
            let is_missing = task.job_id <= request.version && !request.live_job_ids.contains(&task.job_id);
            task.namespace == request.namespace && (has_ended || is_missing)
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

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn steps_of_the_ended_jobs_of_a_live_term_are_stopped() {
        let tasks = RevocableTasks::default();
        let keys =
            [("a", 5, Some(2)), ("a", 5, Some(3)), ("a", 5, None), ("a", 4, Some(2)), ("b", 5, Some(2))];
        let mut futures = keys.map(|(namespace, job_id, job_number)| {
            tasks.run_task::<()>(namespace.into(), job_id, job_number, std::future::pending()).boxed()
        });
        let mut poll_tasks = || futures.each_mut().map(|future| future.now_or_never().is_some());
        assert_eq!(poll_tasks(), [false; 5]);
        let request = StopRevokedJobs {
            namespace: "a".into(),
            version: 9,
            live_job_ids: vec![4, 5],
            term_id: 5,
            first_running_job_number: 3,
        };
        tasks.stop_revoked_tasks(&request).await;
        assert_eq!(poll_tasks(), [true, false, false, false, false]);
    }
}
