//! One simulated core, on which the tasks of a process run in the order in which they become ready.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The resolution of tokio's timers. Shorter work accumulates until it reaches this.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// The time after which the operating system preempts a compute thread.
const PREEMPTION_INTERVAL: Duration = Duration::from_millis(4);

/// The simulated CPU time of a process's work. By default, no work takes time.
#[derive(Clone, Default)]
pub struct CpuCosts {
    pub per_poll: Duration,
    /// By the name that is passed to [`super::Environment::count_event_if`].
    pub per_event: Vec<(&'static str, Duration)>,
}

pub(super) struct SimulatedCpu {
    pub costs: Mutex<CpuCosts>,
    busy_until: Mutex<Instant>,
    used_time: Mutex<Duration>,
    run_queue: tokio::sync::Mutex<()>,
}

impl SimulatedCpu {
    pub fn new() -> Arc<Self> {
        let busy_until = Mutex::new(Instant::now());
        Arc::new(Self {
            costs: Mutex::default(),
            busy_until,
            used_time: Mutex::default(),
            run_queue: Default::default(),
        })
    }

    pub fn charge_poll(&self) {
        self.charge_time(self.costs.lock().per_poll);
    }

    pub fn charge_event(&self, event: &str) {
        let costs = self.costs.lock();
        self.charge_time(
            costs.per_event.iter().filter(|(name, _)| *name == event).map(|(_, cost)| cost).sum(),
        );
    }

    fn charge_time(&self, cost: Duration) {
        *self.used_time.lock() += cost;
        self.occupy_core(cost);
    }

    fn occupy_core(&self, cost: Duration) {
        let mut busy_until = self.busy_until.lock();
        *busy_until = Instant::now().max(*busy_until) + cost;
    }

    pub fn get_used_time(&self) -> Duration {
        *self.used_time.lock()
    }

    /// Runs `work` as a compute thread would: it alternates with the tasks, and the caller waits for its cost.
    pub async fn run_work<T>(&self, work: impl FnOnce() -> T) -> T {
        let initial_time = self.get_used_time();
        let output = work();
        let mut remaining_time = self.get_used_time() - initial_time;
        *self.busy_until.lock() -= remaining_time;
        while !remaining_time.is_zero() {
            self.occupy_core(remaining_time.min(PREEMPTION_INTERVAL));
            remaining_time = remaining_time.saturating_sub(PREEMPTION_INTERVAL);
            tokio::task::yield_now().await;
        }
        output
    }

    pub fn is_busy(&self) -> bool {
        *self.busy_until.lock() > Instant::now() + TIMER_RESOLUTION || self.run_queue.try_lock().is_err()
    }

    /// Returns when the work of all earlier callers is done.
    pub async fn wait_until_idle(self: Arc<Self>) {
        let _queue_head = self.run_queue.lock().await;
        let start = *self.busy_until.lock() - TIMER_RESOLUTION;
        if start > Instant::now() {
            sleep_until(start).await;
        }
    }
}
