//! Stops the uploads of revoked jobs before a listing that an erasure relies on. See `journal/row-holders.md`.
//!
//! A leader notices the end of its term only at its next read of the head, and a worker only when the leader's call ends.
//! Until then both store rows that the listing would miss.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use pagevec_cluster::{Cluster, Member, Role, Rpc};
use pagevec_error::Result;
use pagevec_serving::state::{Head, create_missing_job_error};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::scheduling::scheduler::MAX_SLEEP;

/// An upload whose last byte has been sent takes effect although it is cancelled. This is the time allowed for that.
const UPLOAD_COMPLETION_DELAY: Duration = Duration::from_secs(2);
/// An indexer that does not answer for this long is paused, has failed, or has read the head by itself.
const REVOCATION_TIMEOUT: Duration = MAX_SLEEP.saturating_mul(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Asks an indexer to cancel its work for the jobs that a version lacks.
#[derive(Clone, Serialize, Deserialize)]
pub struct StopRevokedJobs {
    namespace: Arc<str>,
    version: u64,
    live_job_ids: Vec<u64>,
}

impl Rpc for StopRevokedJobs {
    const METHOD: &'static str = "indexer.stop_revoked_jobs";
    type Reply = ();
}

impl StopRevokedJobs {
    /// `head` must be durable.
    pub fn new(namespace: Arc<str>, head: &Head) -> Self {
        Self { namespace, version: head.version, live_job_ids: head.jobs.iter().map(|job| job.id).collect() }
    }

    /// Returns once each indexer has answered, has left the cluster or has exceeded [`REVOCATION_TIMEOUT`].
    pub async fn send_to_indexers(&self, cluster: &Arc<Cluster>) {
        let send = async |member: Member| {
            while cluster.call(&member, self.clone(), REVOCATION_TIMEOUT).await.is_err()
                && cluster.get_members().iter().any(|other| other.id == member.id)
            {
                sleep(RETRY_DELAY).await;
            }
        };
        let calls = join_all(cluster.list_members_with_role(Role::Indexer).into_iter().map(send));
        timeout(REVOCATION_TIMEOUT, calls).await.ok();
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

    pub async fn stop_revoked_tasks(self: Arc<Self>, request: StopRevokedJobs) -> Result<()> {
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
        Ok(())
    }
}
