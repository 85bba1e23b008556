//! Runs the steps of one job on workers.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::{Member, NodeId};
use pagevec_error::Result;
use pagevec_serving::Artifacts;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::building::artifact_ids::IdAllocator;
use crate::building::checkpoints::Checkpoints;
use crate::building::step_durations::MIN_OVERDUE_DELAY;
use crate::building::worker::{Step, StepHeader};
use crate::building::worker_pool::{MEMBERSHIP_POLL_INTERVAL, WorkerPool, WorkerSlot};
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
    /// One final step waits in `queue`, so that the others delay no step that has successors.
    final_step_queue: tokio::sync::Mutex<()>,
}

impl StepRunner {
    pub fn new(pool: Arc<WorkerPool>, artifacts: Artifacts, ids: Arc<IdAllocator>, mode: StepMode) -> Self {
        let is_local = matches!(mode, StepMode::Urgent);
        Self {
            artifacts,
            ids,
            mode,
            is_local,
            pool,
            queue: Default::default(),
            final_step_queue: Default::default(),
        }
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
    pub async fn call_workers<I: Clone, T, R: Step<Reply = Vec<T>>>(
        &self,
        inputs: Vec<I>,
        create_request: impl Fn(StepHeader, I) -> R,
    ) -> Result<Vec<T>> {
        let create_request = &create_request;
        let call = |input: I| self.call_worker(move |header| create_request(header, input.clone()));
        Ok(join_steps(inputs.into_iter().map(call).collect()).await?.into_iter().flatten().collect())
    }

    /// Runs a request on a worker, and also on a second one if it is overdue. Each attempt writes a new artifact.
    pub async fn call_worker<R: Step>(&self, create_request: impl Fn(StepHeader) -> R) -> Result<R::Reply> {
        let (environment, failed_ids) = (self.artifacts.store.get_environment(), Mutex::new(Vec::new()));
        let create_request = || {
            let (namespace, output_id) = (self.artifacts.namespace.clone(), self.ids.allocate_id());
            environment.count_event_if(matches!(self.mode, StepMode::Stored(_)), R::METHOD);
            create_request(StepHeader { namespace, output_id, is_urgent: self.is_urgent() })
        };
        retry_transient(environment, RETRY_DELAY, || async {
            if self.is_local {
                return self.send_step(&self.pool.cluster.get_local_member(), create_request()).await;
            }
            let mut excluded_ids = failed_ids.lock().clone();
            let slot = self.acquire_slot(&excluded_ids, R::IS_FINAL).await;
            let request = create_request();
            let (input_bytes, worker_id) = (request.get_input_bytes(), slot.worker.id);
            excluded_ids.push(worker_id);
            let repetition = async {
                self.wait_until_overdue(&slot.worker, R::METHOD, input_bytes, &excluded_ids).await;
                // The steps of the job that have not started go first.
                let slot = self.acquire_slot(&excluded_ids, true).await;
                environment.count_event_if(true, "repeated overdue step");
                self.send_step(&slot.worker, create_request()).await
            };
            tokio::select! {
                biased;
                result = self.send_step(&slot.worker, request) => {
                    result.inspect_err(|_| failed_ids.lock().push(worker_id))
                }
                Ok(reply) = repetition => {
                    tracing::warn!(method = R::METHOD, node = %worker_id, "another indexer has finished an overdue step first");
                    self.pool.record_slow_worker(worker_id);
                    Ok(reply)
                }
            }
        })
        .await
    }

    fn is_urgent(&self) -> bool {
        matches!(self.mode, StepMode::Urgent)
    }

    async fn acquire_slot(&self, excluded_ids: &[NodeId], is_final: bool) -> WorkerSlot<'_> {
        let _final_turn = if is_final { Some(self.final_step_queue.lock().await) } else { None };
        let _turn = self.queue.lock().await;
        self.pool.acquire_slot(excluded_ids, self.is_urgent()).await
    }

    async fn send_step<R: Step>(&self, worker: &Member, request: R) -> Result<R::Reply> {
        let (input_bytes, start_time) = (request.get_input_bytes(), Instant::now());
        let reply = self.pool.cluster.call(worker, request, WORKER_TIMEOUT).await?;
        self.pool.durations.lock().record_step(R::METHOD, input_bytes, start_time.elapsed());
        Ok(reply)
    }

    /// Returns once a step that starts now on `worker` is overdue, and an indexer other than `excluded_ids` can repeat it.
    async fn wait_until_overdue(
        &self,
        worker: &Member,
        method: &str,
        input_bytes: u64,
        excluded_ids: &[NodeId],
    ) {
        let start_time = Instant::now();
        loop {
            sleep(MEMBERSHIP_POLL_INTERVAL).await;
            let delay = self.pool.durations.lock().compute_overdue_delay(method, input_bytes);
            // Writes wait for an urgent step, so the first of its kind has a limit too.
            let is_late = delay
                .or(self.is_urgent().then_some(MIN_OVERDUE_DELAY))
                .is_some_and(|delay| start_time.elapsed() > delay);
            if (is_late || self.pool.cluster.is_starved(worker))
                && !self.pool.list_usable_workers(excluded_ids).is_empty()
            {
                return;
            }
        }
    }
}

/// Runs `steps` concurrently. A failure does not cancel the others, whose checkpoints the next attempt uses.
pub async fn join_steps<T>(steps: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    futures::future::join_all(steps).await.into_iter().collect()
}

#[cfg(test)]
mod tests;
