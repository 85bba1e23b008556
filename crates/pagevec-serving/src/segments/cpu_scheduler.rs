//! Shares the threads of an owner among tenants, and measures what their subqueries cost.
//!
//! A subquery runs in slices. Between two, other tenants get their turn. A slice owns its turn, so a cancelled one
//! keeps it until its thread is free. While threads are idle, a wide subquery runs several slices at once. See `journal/fair-scheduling.md`.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use pagevec_error::Result;
use pagevec_index::SegmentData;
use pagevec_storage::Environment;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::fair_queue::{FairQueue, Turn};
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
/// A subquery gets one thread per this much remaining CPU time, which far exceeds the cost of a wake-up.
const MIN_DURATION_PER_THREAD: Duration = Duration::from_millis(1);
/// The same before any task has finished, in tasks of a default query.
const MIN_TASK_COST_PER_THREAD: usize = 16;

pub type Input<O> = (<O as SegmentOperation>::Task, SegmentData);

/// The tasks of a subquery whose pages are in memory, and the results so far.
pub struct Computation<O: SegmentOperation> {
    operation: Arc<O>,
    /// Concurrent slices take their chunks from it.
    inputs: Arc<Mutex<std::vec::IntoIter<Input<O>>>>,
    finished_task_count: usize,
    is_divisible: bool,
    pub outputs: Vec<O::Output>,
    pub cost: SubqueryCost,
}

/// The work of one thread in one turn.
struct Slice<O: SegmentOperation> {
    /// Its own tasks' results and cost, and the remaining inputs of all slices.
    part: Computation<O>,
    /// The tasks that earlier slices have finished, and their CPU time.
    earlier_task_count: usize,
    earlier_cpu_time: Duration,
    /// Leaves tasks for the concurrent slices.
    max_chunk_task_count: usize,
}

impl<O: SegmentOperation> Computation<O> {
    /// Unless it `is_divisible`, it has one slice and one output.
    pub fn new(operation: Arc<O>, inputs: Vec<Input<O>>, is_divisible: bool) -> Self {
        Self {
            operation,
            inputs: Arc::new(inputs.into_iter().into()),
            finished_task_count: 0,
            is_divisible,
            outputs: Vec::new(),
            cost: SubqueryCost::default(),
        }
    }

    /// Returns whether slices have taken all tasks.
    pub fn is_finished(&self) -> bool {
        self.inputs.lock().len() == 0
    }

    /// Returns the number of threads, at least 1, for which the remaining tasks are worth a wake-up.
    fn count_useful_threads(&self) -> usize {
        let task_count = self.inputs.lock().len();
        let thread_count = match self.finished_task_count {
            _ if !self.is_divisible => 1,
            0 => task_count.saturating_mul(self.operation.estimate_task_cost()) / MIN_TASK_COST_PER_THREAD,
            finished_count => {
                let duration = self.cost.cpu_time.mul_f64(task_count as f64 / finished_count as f64);
                duration.div_duration_f64(MIN_DURATION_PER_THREAD) as usize
            }
        };
        thread_count.min(task_count).max(1)
    }

    fn create_slice(&self, max_chunk_task_count: usize) -> Slice<O> {
        let part = Self {
            operation: self.operation.clone(),
            inputs: self.inputs.clone(),
            finished_task_count: 0,
            is_divisible: self.is_divisible,
            outputs: Vec::new(),
            cost: SubqueryCost::default(),
        };
        let (earlier_task_count, earlier_cpu_time) = (self.finished_task_count, self.cost.cpu_time);
        Slice { part, earlier_task_count, earlier_cpu_time, max_chunk_task_count }
    }

    fn merge_part(&mut self, part: Self) {
        self.outputs.extend(part.outputs);
        self.finished_task_count += part.finished_task_count;
        self.cost.cpu_time += part.cost.cpu_time;
    }
}

impl<O: SegmentOperation> Slice<O> {
    fn run_tasks(mut self, environment: &Environment) -> Result<Computation<O>> {
        let start_time = environment.get_thread_cpu_time();
        while self.part.cost.cpu_time < SLICE_DURATION {
            let task_count = self.count_fitting_tasks();
            let part = &mut self.part;
            let chunk = Vec::from_iter(part.inputs.lock().by_ref().take(task_count));
            if chunk.is_empty() {
                break;
            }
            for _ in &chunk {
                environment
                    .count_event_if(part.operation.get_filter().is_some(), "segment task with a filter");
            }
            part.finished_task_count += chunk.len();
            part.outputs.push(part.operation.execute(chunk)?);
            part.cost.cpu_time = environment.get_thread_cpu_time().saturating_sub(start_time);
        }
        Ok(self.part)
    }

    /// Returns the number of tasks that are expected to take the rest of the slice, and at least 1.
    fn count_fitting_tasks(&self) -> usize {
        let Computation { operation, finished_task_count, is_divisible, cost, .. } = &self.part;
        let task_count = match self.earlier_task_count + finished_task_count {
            _ if !is_divisible => return usize::MAX,
            0 if operation.has_bounded_tasks() => MIN_TASK_COST_PER_THREAD / operation.estimate_task_cost(),
            finished_count => {
                let growth =
                    (SLICE_DURATION - cost.cpu_time).div_duration_f64(self.earlier_cpu_time + cost.cpu_time);
                (growth.min(MAX_CHUNK_GROWTH as f64) * finished_count as f64).ceil() as usize
            }
        };
        task_count.min(self.max_chunk_task_count).max(1)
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
        computation.merge_part(computation.create_slice(usize::MAX).run_tasks(&self.environment)?);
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
        let run_slice = async |slice: Slice<O>, turn: Turn| {
            let environment = self.environment.clone();
            let run_tasks = move || slice.run_tasks(&environment).map(|part| (part, turn));
            if is_heavy {
                self.environment.compute_heavy(run_tasks).await
            } else {
                self.environment.compute_sequential(run_tasks).await
            }
        };
        let wait_start_time = Instant::now();
        let mut turns = vec![queue.wait_for_turn(tag, arrival_time).await];
        computation.cost.queue_delay += wait_start_time.elapsed();
        let mut slices = FuturesUnordered::new();
        loop {
            // Only the last slice waits for its next turn, so no thread is added while another subquery waits.
            let free_turns = std::iter::from_fn(|| queue.wait_for_turn(tag, arrival_time).now_or_never());
            let thread_count = computation.count_useful_threads();
            if !computation.is_finished() {
                turns.extend(free_turns.take(thread_count.saturating_sub(slices.len() + turns.len())));
            }
            let chunk_task_count = computation.inputs.lock().len().div_ceil(slices.len() + turns.len());
            slices.extend(
                turns.drain(..).map(|turn| run_slice(computation.create_slice(chunk_task_count), turn)),
            );
            let (part, mut turn) = slices.next().await.expect("a slice is running")?;
            computation.merge_part(part);
            if slices.is_empty() {
                if computation.is_finished() {
                    return Ok(computation);
                }
                let wait_start_time = Instant::now();
                turn.yield_permit().await;
                computation.cost.queue_delay += wait_start_time.elapsed();
                turns.push(turn);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use pagevec_index::{Extent, Filter, FormatError, PageLister, PageStage};
    use parking_lot::Condvar;
    use serde::{Deserialize, Serialize};

    use super::super::tests::decode_first_segment;
    use super::*;

    /// Returns its tasks. The first chunks wait until `thread_count` of them have begun.
    #[derive(Default, Serialize, Deserialize)]
    struct EchoOperation {
        thread_count: usize,
        /// The number of begun chunks, that of running ones, and its maximum.
        #[serde(skip)]
        chunk_counts: Mutex<[usize; 3]>,
        #[serde(skip)]
        chunk_begun: Condvar,
    }

    impl PageLister for EchoOperation {
        fn list_pages(&self, _: PageStage, _: &SegmentData) -> Result<Vec<Extent>, FormatError> {
            Ok(Vec::new())
        }

        fn get_filter(&self) -> Option<&Filter> {
            None
        }
    }

    impl SegmentOperation for EchoOperation {
        const METHOD: &'static str = "test.echo";
        type Task = usize;
        type Output = Vec<usize>;

        fn list_used_attributes(&self) -> Option<BTreeSet<&str>> {
            None
        }

        fn is_long(&self) -> bool {
            false
        }

        fn execute(&self, inputs: Vec<Input<Self>>) -> Result<Vec<usize>> {
            let mut counts = self.chunk_counts.lock();
            *counts = [counts[0] + 1, counts[1] + 1, counts[2].max(counts[1] + 1)];
            self.chunk_begun.notify_all();
            let is_too_early = |counts: &mut [usize; 3]| counts[0] < self.thread_count;
            self.chunk_begun.wait_while_for(&mut counts, is_too_early, Duration::from_secs(60));
            counts[1] -= 1;
            Ok(inputs.into_iter().map(|(task, _)| task).collect())
        }
    }

    #[tokio::test]
    async fn wide_subquery_is_divided_among_the_idle_threads() {
        let scheduler = Arc::new(CpuScheduler::new(Environment::system(4)));
        let (tag, data) = (SchedulingTag::default(), SegmentData::new(decode_first_segment()));
        for (task_count, busy_count, thread_count) in
            [(200, 0, 4), (200, 2, 2), (200, 3, 1), (40, 0, 2), (20, 0, 1)]
        {
            let busy_turns =
                (0..busy_count).map(|_| scheduler.foreground_queue.wait_for_turn(tag, Instant::now()));
            let _busy_turns = futures::future::join_all(busy_turns).await;
            let operation = Arc::new(EchoOperation { thread_count, ..EchoOperation::default() });
            let inputs = Vec::from_iter((0..task_count).map(|task| (task, data.clone())));
            let computation = Computation::new(operation.clone(), inputs, true);
            assert_eq!(computation.count_useful_threads().min(4 - busy_count), thread_count);
            let computation =
                scheduler.finish_computation(computation, tag, Instant::now(), false).await.unwrap();
            let mut tasks = computation.outputs.concat();
            tasks.sort_unstable();
            assert_eq!(tasks, Vec::from_iter(0..task_count));
            let max_running_count = operation.chunk_counts.lock()[2];
            assert!(
                (thread_count..=4 - busy_count).contains(&max_running_count),
                "{max_running_count} threads"
            );
        }
    }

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
