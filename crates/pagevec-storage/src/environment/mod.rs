//! The wall clock, randomness and compute threads of one node.

mod sequential_pool;
#[cfg(feature = "test-support")]
mod simulated;
#[cfg(feature = "test-support")]
mod simulated_cpu;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pagevec_error::CancellationFlag;
use rand::Rng;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::time::{ClockId, clock_gettime};

use self::sequential_pool::SequentialPool;
#[cfg(feature = "test-support")]
pub use self::{simulated::ProcessState, simulated_cpu::CpuCosts};

/// A thread with this value gets a quarter of a core that it shares with a normal thread. With 19 it would get 1.4%,
/// and builds would miss the erasure deadline on a busy machine.
const LOW_PRIORITY_NICE_VALUE: i32 = 5;

/// Every source of nondeterminism other than the store, the transport and tokio's clock.
#[derive(Clone)]
pub struct Environment(Arc<Kind>);

enum Kind {
    System {
        sequential: SequentialPool,
        foreground: ThreadPool,
        heavy: ThreadPool,
        background: ThreadPool,
    },
    #[cfg(feature = "test-support")]
    Simulated(simulated::Simulated),
}

impl Environment {
    /// Uses the operating system, with four pools of `compute_thread_count` threads. 0 means one per core.
    pub fn system(compute_thread_count: usize) -> Self {
        Self::create_pools(compute_thread_count, || ())
    }

    /// Like [`Self::system`], but the heavy pool and the background pool yield the CPU to queries.
    pub fn with_query_priority(compute_thread_count: usize) -> Self {
        Self::create_pools(compute_thread_count, lower_thread_priority)
    }

    fn create_pools(compute_thread_count: usize, set_low_priority: fn()) -> Self {
        let build_pool = |name: &'static str, on_start: fn()| {
            ThreadPoolBuilder::new()
                .num_threads(compute_thread_count)
                .thread_name(move |index| format!("{name}-{index}"))
                .start_handler(move |_| on_start())
                .build()
                .unwrap_or_else(|error| panic!("cannot start the {name} thread pool: {error}"))
        };
        let foreground = build_pool("compute", || ());
        Self(Arc::new(Kind::System {
            sequential: SequentialPool::new(foreground.current_num_threads()),
            foreground,
            heavy: build_pool("heavy", set_low_priority),
            background: build_pool("background", set_low_priority),
        }))
    }

    /// Makes each compute thread that outlasts an idle period call `function`, and does not wait for them.
    pub fn spawn_on_each_thread(&self, function: fn()) {
        match &*self.0 {
            Kind::System { foreground, heavy, background, .. } => {
                for pool in [foreground, heavy, background] {
                    pool.spawn_broadcast(move |_| function());
                }
            }
            #[cfg(feature = "test-support")]
            Kind::Simulated(_) => {}
        }
    }

    /// Returns the number of threads in each pool.
    pub fn get_compute_thread_count(&self) -> usize {
        match &*self.0 {
            Kind::System { foreground, .. } => foreground.current_num_threads(),
            #[cfg(feature = "test-support")]
            Kind::Simulated(_) => 1,
        }
    }

    /// Returns the number of cores that the threads of one pool can use, within the affinity and the quota of the process.
    pub fn count_usable_cores(&self) -> usize {
        match self.get_compute_thread_count() {
            1 => 1,
            thread_count => {
                thread_count.min(std::thread::available_parallelism().map_or(thread_count, usize::from))
            }
        }
    }

    /// Returns the CPU time that the calling thread has used.
    pub fn get_thread_cpu_time(&self) -> Duration {
        match &*self.0 {
            Kind::System { .. } => {
                clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a CPU time is not negative")
            }
            #[cfg(feature = "test-support")]
            Kind::Simulated(simulated) => simulated.cpu.get_used_time(),
        }
    }

    /// Returns the CPU time that all threads of the process have used.
    pub fn get_process_cpu_time(&self) -> Duration {
        match &*self.0 {
            Kind::System { .. } => {
                clock_gettime(ClockId::ProcessCPUTime).try_into().expect("a CPU time is not negative")
            }
            #[cfg(feature = "test-support")]
            Kind::Simulated(simulated) => simulated.cpu.get_used_time(),
        }
    }

    /// Counts `event` if `has_occurred`, so that a simulation can require that it reaches a branch. Does nothing
    /// in a system environment.
    #[cfg_attr(not(feature = "test-support"), expect(unused_variables))]
    pub fn count_event_if(&self, has_occurred: bool, event: &'static str) {
        #[cfg(feature = "test-support")]
        if has_occurred && let Kind::Simulated(simulated) = &*self.0 {
            simulated.count_event(event);
        }
    }

    /// Tells a simulation what the random `id` stands for. Does nothing in a system environment.
    #[cfg_attr(not(feature = "test-support"), expect(unused_variables))]
    pub fn label_id(&self, id: u64, label: u64) {
        #[cfg(feature = "test-support")]
        if let Kind::Simulated(simulated) = &*self.0 {
            simulated.label_id(id, label);
        }
    }

    /// Returns the label that [`Self::label_id`] has given `id`.
    #[cfg(feature = "test-support")]
    pub fn find_label(&self, id: u64) -> Option<u64> {
        if let Kind::Simulated(simulated) = &*self.0 { simulated.find_label(id) } else { None }
    }

    /// Returns 64 random bits, from a cryptographic generator unless simulated.
    pub fn draw_u64(&self) -> u64 {
        match &*self.0 {
            Kind::System { .. } => rand::rng().next_u64(),
            #[cfg(feature = "test-support")]
            Kind::Simulated(simulated) => simulated.draw_u64(),
        }
    }

    /// Returns 128 random bits, for unique ids.
    pub fn draw_u128(&self) -> u128 {
        u128::from(self.draw_u64()) << 64 | u128::from(self.draw_u64())
    }

    /// Returns a uniform value in `[0, 1)`.
    pub fn draw_fraction(&self) -> f64 {
        (self.draw_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns a uniform duration between 0.5 and 1.5 times `mean`.
    pub fn add_jitter(&self, mean: Duration) -> Duration {
        mean.mul_f64(0.5 + self.draw_fraction())
    }

    /// Returns the wall clock. It can jump in either direction, so safety must not depend on it.
    pub fn get_unix_time_ms(&self) -> u64 {
        match &*self.0 {
            Kind::System { .. } => {
                SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
            }
            #[cfg(feature = "test-support")]
            Kind::Simulated(simulated) => simulated.get_unix_time_ms(),
        }
    }

    /// Wraps the root future of a spawned task, so that a simulation can pause and kill it with its process.
    pub fn bind_task<F: Future>(&self, task: F) -> impl Future<Output = F::Output> + use<F> {
        let environment = self.clone();
        let task = Box::pin(task);
        async move {
            match &*environment.0 {
                Kind::System { .. } => task.await,
                #[cfg(feature = "test-support")]
                Kind::Simulated(simulated) => simulated.run_task(task).await,
            }
        }
    }

    /// Runs latency-sensitive `work` off the I/O threads. If the future is dropped, `work` is skipped, or ends at its
    /// next [`pagevec_error::unwind_if_cancelled`].
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match &*self.0 {
            Kind::System { foreground, .. } => run_on_pool(|job| foreground.spawn(job), true, work).await,
            #[cfg(feature = "test-support")]
            Kind::Simulated(simulated) => simulated.cpu.run_work(work).await,
        }
    }

    /// Like [`Self::compute`], for the steps of ordinary queries. It takes less CPU time per call, but `work` must use no
    /// parallel iterator.
    pub async fn compute_sequential<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match &*self.0 {
            Kind::System { sequential, .. } => run_on_pool(|job| sequential.spawn_job(job), true, work).await,
            #[cfg(feature = "test-support")]
            Kind::Simulated(simulated) => simulated.cpu.run_work(work).await,
        }
    }

    /// Runs the `work` of an expensive query on its own low-priority pool. It is cancelled like that of
    /// [`Self::compute`].
    pub async fn compute_heavy<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.count_event_if(true, "computation on the heavy pool");
        match &*self.0 {
            Kind::System { heavy, .. } => run_on_pool(|job| heavy.spawn(job), true, work).await,
            #[cfg(feature = "test-support")]
            Kind::Simulated(simulated) => simulated.cpu.run_work(work).await,
        }
    }

    /// Runs long `work` on the low-priority pool, which is also the ambient rayon pool inside `work`.
    pub async fn compute_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match &*self.0 {
            Kind::System { background, .. } => run_on_pool(|job| background.spawn(job), false, work).await,
            #[cfg(feature = "test-support")]
            Kind::Simulated(simulated) => simulated.cpu.run_work(work).await,
        }
    }
}

#[cfg(feature = "test-support")]
impl Environment {
    /// Derives randomness from `seed` and the wall clock from tokio's clock, and computes on the calling thread.
    pub fn simulated(seed: u64) -> Self {
        Self(Arc::new(Kind::Simulated(simulated::Simulated::new(seed))))
    }

    /// Returns and resets the counts of [`Self::count_event_if`]. Panics unless the environment is simulated.
    pub fn take_event_counts(&self) -> std::collections::BTreeMap<&'static str, u64> {
        self.get_simulated().take_event_counts()
    }

    /// Sets the offset of the wall clock. Panics unless the environment is simulated.
    pub fn set_clock_offset_ms(&self, offset_ms: i64) {
        self.get_simulated().set_clock_offset_ms(offset_ms);
    }

    /// Makes the tasks of [`Self::bind_task`] share one core. Panics unless the environment is simulated.
    pub fn set_cpu_costs(&self, costs: CpuCosts) {
        *self.get_simulated().cpu.costs.lock() = costs;
    }

    /// Pauses, resumes or kills every task of [`Self::bind_task`]. Panics unless the environment is simulated.
    pub fn set_process_state(&self, state: ProcessState) {
        self.get_simulated().set_process_state(state);
    }

    fn get_simulated(&self) -> &simulated::Simulated {
        let Kind::Simulated(simulated) = &*self.0 else { panic!("the environment is not simulated") };
        simulated
    }
}

/// Cancels a computation when its future is dropped.
struct CancelOnDrop(CancellationFlag);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel_computation();
    }
}

/// Passes `work` to `spawn_job`. A panic continues in the calling task, because rayon would abort the process.
async fn run_on_pool<T: Send + 'static>(
    spawn_job: impl FnOnce(Box<dyn FnOnce() + Send>),
    is_cancellable: bool,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let flag = CancellationFlag::default();
    let _guard = is_cancellable.then(|| CancelOnDrop(flag.clone()));
    let work = move || flag.run_cancellable(work);
    let (sender, receiver) = tokio::sync::oneshot::channel();
    spawn_job(Box::new(move || {
        if !sender.is_closed() {
            let _ = sender.send(catch_unwind(AssertUnwindSafe(work)));
        }
    }));
    receiver.await.expect("the pool runs every job").unwrap_or_else(|panic| resume_unwind(panic))
}

/// Raises the nice value of the calling thread. Only Linux keeps that value per thread.
fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    if rustix::process::getpriority_process(None).is_ok_and(|current| current < LOW_PRIORITY_NICE_VALUE)
        && let Err(error) = rustix::process::setpriority_process(None, LOW_PRIORITY_NICE_VALUE)
    {
        tracing::warn!(%error, "cannot lower the priority of a background thread");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn occupied_heavy_pool_delays_no_other_computation() {
        let environment = Environment::system(1);
        let (sender, receiver) = std::sync::mpsc::channel();
        let heavy = environment.compute_heavy(move || receiver.recv());
        let (received, _) = tokio::join!(heavy, environment.compute(move || sender.send(7)));
        assert_eq!(received, Ok(7));
    }

    #[tokio::test]
    async fn dropped_computation_stops_without_a_result() {
        let environment = Environment::system(1);
        let cached_result = Arc::new(std::sync::OnceLock::new());
        let (start_sender, start_receiver) = tokio::sync::oneshot::channel();
        let (drop_sender, drop_receiver) = std::sync::mpsc::channel::<()>();
        let result = cached_result.clone();
        let work = environment.compute_heavy(move || {
            result.get_or_init(|| {
                start_sender.send(()).unwrap();
                drop_receiver.recv().unwrap_err();
                pagevec_error::unwind_if_cancelled();
            });
        });
        tokio::select! {
            () = work => panic!("the work waits for drop_sender"),
            _ = start_receiver => {}
        }
        drop(drop_sender);
        environment.compute_heavy(pagevec_error::unwind_if_cancelled).await;
        assert_eq!(cached_result.get(), None);
    }

    #[tokio::test]
    async fn sequential_pool_runs_live_jobs_in_order_on_its_threads() {
        let environment = Environment::system(1);
        let (start_sender, start_receiver) = std::sync::mpsc::channel::<()>();
        let (index_sender, index_receiver) = std::sync::mpsc::channel();
        let create_job = |index| {
            let index_sender = index_sender.clone();
            environment
                .compute_sequential(move || index_sender.send(index).map(|()| std::thread::current().id()))
        };
        let mut first = Box::pin(environment.compute_sequential(move || start_receiver.recv()));
        let mut jobs = Vec::from_iter((0..3).map(|index| Box::pin(create_job(index))));
        assert!(futures::poll!(&mut first).is_pending());
        for job in &mut jobs {
            assert!(futures::poll!(job).is_pending());
        }
        drop(jobs.remove(1));
        drop(start_sender);
        let thread_ids = futures::future::try_join_all(jobs).await.unwrap();
        assert_eq!(Vec::from_iter(index_receiver.try_iter()), [0, 2]);
        assert!(thread_ids[0] == thread_ids[1] && thread_ids[0] != std::thread::current().id());
    }

    #[tokio::test]
    async fn panic_in_a_computation_fails_only_its_task() {
        let environment = Environment::system(1);
        let clone = environment.clone();
        let task = tokio::spawn(async move { clone.compute(|| panic!("expected by the test")).await });
        assert!(task.await.unwrap_err().is_panic());
        assert_eq!(environment.compute(|| 1).await, 1);
        assert_eq!(environment.compute_background(rayon::current_num_threads).await, 1);
    }
}
