//! Shares the threads of an owner among tenants, and measures what their subqueries cost.
//!
//! A subquery runs in slices. Between two, other tenants get their turn. A slice owns its turn, so a cancelled one
//! keeps it until its thread is free. See `journal/fair-scheduling.md`.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pagevec_error::Result;
use pagevec_index::SegmentData;
use pagevec_storage::Environment;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::fair_queue::FairQueue;
use super::subquery::SegmentOperation;
use crate::query_costs::{SchedulingTag, SubqueryCost};

/// The CPU time after which a slice starts no further task.
const SLICE_DURATION: Duration = Duration::from_millis(3);
/// Measured subqueries take at most this fraction of the I/O threads, which serve all tenants in the order of arrival.
const INLINE_TIME_DIVISOR: u32 = 4;
/// The period over which that fraction is averaged.
const INLINE_BURST_DURATION: Duration = Duration::from_millis(20);
/// The first tasks may be much cheaper than the others, so each call has at most this many per finished one.
const MAX_CHUNK_GROWTH: usize = 3;

pub type Input<O> = (<O as SegmentOperation>::Task, SegmentData);

/// The tasks of a subquery whose pages are in memory, and the results so far.
pub struct Computation<O: SegmentOperation> {
    operation: Arc<O>,
    inputs: std::vec::IntoIter<Input<O>>,
    finished_task_count: usize,
    is_divisible: bool,
    pub outputs: Vec<O::Output>,
    pub cost: SubqueryCost,
}

impl<O: SegmentOperation> Computation<O> {
    /// Unless it `is_divisible`, it has one slice and one output.
    pub fn new(operation: Arc<O>, inputs: Vec<Input<O>>, is_divisible: bool) -> Self {
        Self {
            operation,
            inputs: inputs.into_iter(),
            finished_task_count: 0,
            is_divisible,
            outputs: Vec::new(),
            cost: SubqueryCost::default(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.inputs.as_slice().is_empty()
    }

    fn run_slice(&mut self, environment: &Environment) -> Result<()> {
        let end_time = self.cost.cpu_time + SLICE_DURATION;
        let mut clock_time = environment.get_thread_cpu_time();
        while !self.is_finished() && self.cost.cpu_time < end_time {
            let task_count = self.count_fitting_tasks(end_time - self.cost.cpu_time);
            for _ in 0..task_count {
                environment
                    .count_event_if(self.operation.get_filter().is_some(), "segment task with a filter");
            }
            self.outputs.push(self.operation.execute(self.inputs.by_ref().take(task_count).collect())?);
            self.finished_task_count += task_count;
            let start_time = std::mem::replace(&mut clock_time, environment.get_thread_cpu_time());
            self.cost.cpu_time += clock_time.saturating_sub(start_time);
        }
        Ok(())
    }

    /// Returns the number of tasks that are expected to take `duration`, and at least 1.
    fn count_fitting_tasks(&self, duration: Duration) -> usize {
        if !self.is_divisible {
            return self.inputs.len();
        }
        let growth = duration.div_duration_f64(self.cost.cpu_time).min(MAX_CHUNK_GROWTH as f64);
        ((growth * self.finished_task_count as f64).ceil() as usize).clamp(1, self.inputs.len())
    }
}

/// Runs the computations of all subqueries except short scans without a filter.
pub struct CpuScheduler {
    environment: Environment,
    foreground_queue: FairQueue,
    heavy_queue: FairQueue,
    /// When the I/O threads will have earned the time that slices have taken from them.
    inline_debt_end: Mutex<Instant>,
}

impl CpuScheduler {
    pub fn new(environment: Environment) -> Self {
        let thread_count = environment.get_compute_thread_count();
        Self {
            environment,
            foreground_queue: FairQueue::new(thread_count),
            heavy_queue: FairQueue::new(thread_count),
            inline_debt_end: Instant::now().into(),
        }
    }

    /// Returns whether the I/O threads have time for [`Self::run_inline_slice`].
    pub fn has_inline_time(&self) -> bool {
        *self.inline_debt_end.lock() < Instant::now() + INLINE_BURST_DURATION
    }

    /// Runs one slice on the calling I/O thread.
    pub fn run_inline_slice<O: SegmentOperation>(&self, computation: &mut Computation<O>) -> Result<()> {
        let start_time = Instant::now();
        computation.run_slice(&self.environment)?;
        let debt = computation.cost.cpu_time * INLINE_TIME_DIVISOR
            / self.environment.get_compute_thread_count() as u32;
        let mut debt_end = self.inline_debt_end.lock();
        *debt_end = start_time.max(*debt_end) + debt;
        Ok(())
    }

    /// Runs the remaining slices on compute threads: those of the low-priority pool if it `is_heavy`.
    pub async fn finish_computation<O: SegmentOperation>(
        self: &Arc<Self>,
        computation: Computation<O>,
        tag: SchedulingTag,
        arrival_time: Instant,
        is_heavy: bool,
    ) -> Result<Computation<O>> {
        // A local subquery is part of its caller's future, which would keep a turn for as long as it is not polled.
        let scheduler = self.clone();
        let slices = async move { scheduler.run_slices(computation, tag, arrival_time, is_heavy).await };
        let (task, result) = slices.remote_handle();
        tokio::spawn(self.environment.bind_task(task));
        result.await
    }

    /// Runs `work` on the low-priority pool like one slice, and adds its cost to `cost`.
    pub async fn run_step<T: Send + 'static>(
        self: &Arc<Self>,
        tag: SchedulingTag,
        arrival_time: Instant,
        cost: &mut SubqueryCost,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let scheduler = self.clone();
        let step = async move {
            let wait_start_time = Instant::now();
            let turn = scheduler.heavy_queue.wait_for_turn(tag, arrival_time).await;
            let queue_delay = wait_start_time.elapsed();
            let environment = scheduler.environment.clone();
            let measure_work = move || {
                let start_time = environment.get_thread_cpu_time();
                let output = work();
                ((output, queue_delay, environment.get_thread_cpu_time().saturating_sub(start_time)), turn)
            };
            scheduler.environment.compute_heavy(measure_work).await.0
        };
        // As in `finish_computation`.
        let (task, result) = step.remote_handle();
        tokio::spawn(self.environment.bind_task(task));
        let (output, queue_delay, cpu_time) = result.await;
        cost.queue_delay += queue_delay;
        cost.cpu_time += cpu_time;
        output
    }

    async fn run_slices<O: SegmentOperation>(
        &self,
        mut computation: Computation<O>,
        tag: SchedulingTag,
        arrival_time: Instant,
        is_heavy: bool,
    ) -> Result<Computation<O>> {
        let queue = if is_heavy { &self.heavy_queue } else { &self.foreground_queue };
        let mut wait_start_time = Instant::now();
        let mut turn = queue.wait_for_turn(tag, arrival_time).await;
        loop {
            computation.cost.queue_delay += wait_start_time.elapsed();
            let environment = self.environment.clone();
            let run_slice = move || computation.run_slice(&environment).map(|()| (computation, turn));
            (computation, turn) = if is_heavy {
                self.environment.compute_heavy(run_slice).await?
            } else {
                self.environment.compute(run_slice).await?
            };
            if computation.is_finished() {
                return Ok(computation);
            }
            wait_start_time = Instant::now();
            turn.yield_permit().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn cancelled_step_keeps_its_turn_until_it_ends() {
        let scheduler = Arc::new(CpuScheduler::new(Environment::system(1)));
        let (tag, arrival_time, mut cost) =
            (SchedulingTag::default(), Instant::now(), SubqueryCost::default());
        let (start_sender, start_receiver) = tokio::sync::oneshot::channel();
        let (end_sender, end_receiver) = std::sync::mpsc::channel::<()>();
        let work = move || start_sender.send(()).map(|()| end_receiver.recv());
        tokio::select! {
            _ = scheduler.run_step(tag, arrival_time, &mut cost, work) => panic!("the work waits for end_sender"),
            _ = start_receiver => {}
        }
        // The task of the step observes its cancellation.
        tokio::task::yield_now().await;
        assert!(scheduler.heavy_queue.wait_for_turn(tag, arrival_time).now_or_never().is_none());
        drop(end_sender);
        scheduler.heavy_queue.wait_for_turn(tag, arrival_time).await;
    }
}
