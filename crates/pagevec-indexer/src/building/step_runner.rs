//! Runs the steps of one job on workers.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::Rpc;
use pagevec_error::Result;
use pagevec_serving::Artifacts;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::building::artifact_ids::IdAllocator;
use crate::building::checkpoints::Checkpoints;
use crate::building::worker::StepHeader;
use crate::building::worker_pool::WorkerPool;
use crate::scheduling::retry::retry_transient;

/// A failed or unreachable worker is detected long before this.
const WORKER_TIMEOUT: Duration = Duration::from_secs(12 * 3600);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Where the steps of a job run, and whether their results outlive it.
pub enum StepMode {
    /// Ahead of other steps.
    Urgent,
    /// On any indexer.
    Background,
    /// On any indexer, unless the step has a checkpoint.
    Stored(Checkpoints),
}

pub struct StepRunner {
    pub artifacts: Artifacts,
    pub ids: Arc<IdAllocator>,
    pub mode: StepMode,
    /// Whether the steps run on this node. That is the default for [`StepMode::Urgent`].
    pub is_local: bool,
    pool: Arc<WorkerPool>,
    /// One step of each job waits in the pool's queue, so that a large job does not starve the others.
    queue: tokio::sync::Mutex<()>,
}

impl StepRunner {
    pub fn new(pool: Arc<WorkerPool>, artifacts: Artifacts, ids: Arc<IdAllocator>, mode: StepMode) -> Self {
        let is_local = matches!(mode, StepMode::Urgent);
        Self { artifacts, ids, mode, is_local, pool, queue: Default::default() }
    }

    /// Returns the result of `step`, whose `step_name` is unique within the job. Every value that shapes the input
    /// of a later step must pass through this function: see [`Checkpoints`].
    pub async fn run_once<T: Serialize + DeserializeOwned>(
        &self,
        step_name: &str,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        match &self.mode {
            StepMode::Stored(checkpoints) => Box::pin(checkpoints.run_once(step_name, step)).await,
            StepMode::Urgent | StepMode::Background => step.await,
        }
    }

    pub async fn has_checkpoint(&self, step_name: &str) -> Result<bool> {
        let StepMode::Stored(checkpoints) = &self.mode else { return Ok(false) };
        checkpoints.has_result(step_name).await
    }

    /// Runs one request per item of `inputs`, and concatenates the replies in that order.
    pub async fn call_workers<I: Clone, T, R: Rpc<Reply = Vec<T>>>(
        &self,
        inputs: Vec<I>,
        create_request: impl Fn(StepHeader, I) -> R,
    ) -> Result<Vec<T>> {
        let create_request = &create_request;
        let call = |input: I| self.call_worker(move |header| create_request(header, input.clone()));
        Ok(join_steps(inputs.into_iter().map(call).collect()).await?.into_iter().flatten().collect())
    }

    /// Runs a request on a worker. Each attempt writes a new artifact.
    pub async fn call_worker<R: Rpc>(&self, create_request: impl Fn(StepHeader) -> R) -> Result<R::Reply> {
        let (cluster, failed_ids) = (&self.pool.cluster, Mutex::new(Vec::new()));
        let is_urgent = matches!(self.mode, StepMode::Urgent);
        let environment = self.artifacts.store.get_environment();
        retry_transient(environment, RETRY_DELAY, || async {
            let mut slot = None;
            if !self.is_local {
                let _turn = self.queue.lock().await;
                let failed_ids = failed_ids.lock().clone();
                slot = Some(self.pool.acquire_slot(&failed_ids, is_urgent).await);
            }
            let worker = slot.as_ref().map_or_else(|| cluster.get_local_member(), |slot| slot.worker.clone());
            let namespace = self.artifacts.namespace.clone();
            let request =
                create_request(StepHeader { namespace, output_id: self.ids.allocate_id(), is_urgent });
            environment.count_event_if(matches!(self.mode, StepMode::Stored(_)), R::METHOD);
            let result = cluster.call(&worker, request, WORKER_TIMEOUT).await;
            result.inspect_err(|_| failed_ids.lock().push(worker.id))
        })
        .await
    }
}

/// Runs `steps` concurrently. A failure does not cancel the others, whose checkpoints the next attempt uses.
pub async fn join_steps<T>(steps: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    futures::future::join_all(steps).await.into_iter().collect()
}
