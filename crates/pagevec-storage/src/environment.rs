//! The wall clock, randomness and compute threads of one node.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::task::{Poll, Waker};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::time::Instant;

/// The wall clock of a simulated environment at its creation: 2030-01-01.
const SIMULATED_START_UNIX_MS: u64 = 1_893_456_000_000;

/// Every source of nondeterminism other than the store, the transport and tokio's clock.
#[derive(Clone)]
pub struct Environment(Arc<Kind>);

enum Kind {
    System {
        foreground: ThreadPool,
        background: ThreadPool,
    },
    Simulated {
        generator: Mutex<Xoshiro256PlusPlus>,
        start: Instant,
        clock_offset_ms: AtomicI64,
        process: Mutex<Process>,
    },
}

/// The scheduling state of a simulated process.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum ProcessState {
    /// Its tasks run.
    #[default]
    Running,
    /// Its tasks are not polled, while time passes.
    Paused,
    /// Its tasks are dropped.
    Killed,
}

#[derive(Default)]
struct Process {
    state: ProcessState,
    tasks: Vec<Waker>,
    event_counts: BTreeMap<&'static str, u64>,
}

impl Environment {
    /// Uses the operating system, with two pools of `compute_thread_count` threads. 0 means one per core.
    pub fn system(compute_thread_count: usize) -> Self {
        let build_pool = |name: &'static str, on_start: fn()| {
            ThreadPoolBuilder::new()
                .num_threads(compute_thread_count)
                .thread_name(move |index| format!("{name}-{index}"))
                .start_handler(move |_| on_start())
                .build()
                .unwrap_or_else(|error| panic!("cannot start the {name} thread pool: {error}"))
        };
        Self(Arc::new(Kind::System {
            foreground: build_pool("compute", || ()),
            background: build_pool("background", lower_thread_priority),
        }))
    }

    /// Derives randomness from `seed` and the wall clock from tokio's clock, and computes on the calling thread.
    pub fn simulated(seed: u64) -> Self {
        Self(Arc::new(Kind::Simulated {
            generator: Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)),
            start: Instant::now(),
            clock_offset_ms: AtomicI64::new(0),
            process: Mutex::default(),
        }))
    }

    /// Returns true if computations run inline, where they must not block on another task.
    pub fn is_simulated(&self) -> bool {
        matches!(*self.0, Kind::Simulated { .. })
    }

    /// Counts `event` if `has_occurred`, so that a simulation can require that it reaches a branch. Does nothing
    /// in a system environment.
    pub fn count_event_if(&self, has_occurred: bool, event: &'static str) {
        if let (true, Kind::Simulated { process, .. }) = (has_occurred, &*self.0) {
            *process.lock().event_counts.entry(event).or_default() += 1;
        }
    }

    /// Returns and resets the counts of [`Self::count_event_if`].
    pub fn take_event_counts(&self) -> BTreeMap<&'static str, u64> {
        match &*self.0 {
            Kind::System { .. } => BTreeMap::new(),
            Kind::Simulated { process, .. } => std::mem::take(&mut process.lock().event_counts),
        }
    }

    /// Returns 64 random bits, from a cryptographic generator unless simulated.
    pub fn draw_u64(&self) -> u64 {
        match &*self.0 {
            Kind::System { .. } => rand::rng().next_u64(),
            Kind::Simulated { generator, .. } => generator.lock().next_u64(),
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
            Kind::Simulated { start, clock_offset_ms, .. } => (SIMULATED_START_UNIX_MS
                + start.elapsed().as_millis() as u64)
                .saturating_add_signed(clock_offset_ms.load(Ordering::Relaxed)),
        }
    }

    /// Sets the offset of the simulated wall clock.
    ///
    /// # Panics
    /// If the environment is not simulated.
    pub fn set_clock_offset_ms(&self, offset_ms: i64) {
        match &*self.0 {
            Kind::System { .. } => panic!("set_clock_offset_ms requires a simulated environment"),
            Kind::Simulated { clock_offset_ms, .. } => clock_offset_ms.store(offset_ms, Ordering::Relaxed),
        }
    }

    /// Pauses, resumes or kills every task that was wrapped by [`Self::bind_task`].
    ///
    /// # Panics
    /// If the environment is not simulated.
    pub fn set_process_state(&self, state: ProcessState) {
        let Kind::Simulated { process, .. } = &*self.0 else {
            panic!("set_process_state requires a simulated environment");
        };
        let mut process = process.lock();
        process.state = state;
        process.tasks.iter().for_each(Waker::wake_by_ref);
    }

    /// Wraps the root future of a spawned task, so that a simulation can pause and kill it with its process.
    pub fn bind_task<F: Future>(&self, task: F) -> impl Future<Output = F::Output> + use<F> {
        let environment = self.clone();
        let task = Box::pin(task);
        async move {
            let Kind::Simulated { process, .. } = &*environment.0 else { return task.await };
            let (mut task, mut is_registered) = (Some(task), false);
            std::future::poll_fn(|context| {
                if !std::mem::replace(&mut is_registered, true) {
                    process.lock().tasks.push(context.waker().clone());
                }
                let state = process.lock().state;
                task.take_if(|_| state == ProcessState::Killed);
                match &mut task {
                    Some(task) if state == ProcessState::Running => task.as_mut().poll(context),
                    _ => Poll::Pending,
                }
            })
            .await
        }
    }

    /// Runs latency-sensitive `work` off the I/O threads. It is skipped if the future is dropped first.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match &*self.0 {
            Kind::System { foreground, .. } => run_on_pool(foreground, work).await,
            Kind::Simulated { .. } => work(),
        }
    }

    /// Runs long `work` on the low-priority pool, which is also the ambient rayon pool inside `work`.
    pub async fn compute_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match &*self.0 {
            Kind::System { background, .. } => run_on_pool(background, work).await,
            Kind::Simulated { .. } => work(),
        }
    }
}

/// Runs `work` on `pool`. A panic continues in the calling task, because rayon would abort the process.
async fn run_on_pool<T: Send + 'static>(pool: &ThreadPool, work: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    pool.spawn(move || {
        if !sender.is_closed() {
            let _ = sender.send(catch_unwind(AssertUnwindSafe(work)));
        }
    });
    receiver.await.expect("the pool runs every job").unwrap_or_else(|panic| resume_unwind(panic))
}

/// Raises the nice value of the calling thread. Only Linux keeps that value per thread.
fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::setpriority_process(None, 19) {
        tracing::warn!(%error, "cannot lower the priority of a background thread");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn simulated_environment_follows_the_seed_and_the_paused_clock() {
        let environment = Environment::simulated(5);
        assert_eq!(environment.draw_u128(), Environment::simulated(5).draw_u128());
        tokio::time::sleep(Duration::from_secs(10)).await;
        environment.set_clock_offset_ms(-3_000);
        assert_eq!(environment.get_unix_time_ms(), SIMULATED_START_UNIX_MS + 7_000);
    }

    #[tokio::test(start_paused = true)]
    async fn bound_task_follows_the_process_state() {
        let environment = Environment::simulated(5);
        let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
        tokio::spawn(environment.bind_task(async move { while sender.send(()).await.is_ok() {} }));
        environment.set_process_state(ProcessState::Paused);
        assert!(tokio::time::timeout(Duration::from_secs(1), receiver.recv()).await.is_err());
        environment.set_process_state(ProcessState::Running);
        assert_eq!(receiver.recv().await, Some(()));
        environment.set_process_state(ProcessState::Killed);
        assert_eq!(receiver.recv().await, None);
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
