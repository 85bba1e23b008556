//! The deterministic [`Environment`] of tests and simulations.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::task::{Poll, Waker, ready};

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use super::simulated_cpu::SimulatedCpu;

/// The wall clock of a simulated environment at its creation: 2030-01-01.
const SIMULATED_START_UNIX_MS: u64 = 1_893_456_000_000;

pub(super) struct Simulated {
    generator: Mutex<Xoshiro256PlusPlus>,
    start: Instant,
    clock_offset_ms: AtomicI64,
    process: Mutex<Process>,
    pub cpu: Arc<SimulatedCpu>,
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
    labels_by_id: BTreeMap<u64, u64>,
}

impl Simulated {
    pub fn new(seed: u64) -> Self {
        Self {
            generator: Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)),
            start: Instant::now(),
            clock_offset_ms: AtomicI64::new(0),
            process: Mutex::default(),
            cpu: SimulatedCpu::new(),
        }
    }

    pub fn take_event_counts(&self) -> BTreeMap<&'static str, u64> {
        std::mem::take(&mut self.process.lock().event_counts)
    }

    pub fn set_clock_offset_ms(&self, offset_ms: i64) {
        self.clock_offset_ms.store(offset_ms, Ordering::Relaxed);
    }

    pub fn set_process_state(&self, state: ProcessState) {
        let mut process = self.process.lock();
        process.state = state;
        process.tasks.iter().for_each(Waker::wake_by_ref);
    }

    pub fn count_event(&self, event: &'static str) {
        *self.process.lock().event_counts.entry(event).or_default() += 1;
        self.cpu.charge_event(event);
    }

    pub fn label_id(&self, id: u64, label: u64) {
        self.process.lock().labels_by_id.insert(id, label);
    }

    pub fn find_label(&self, id: u64) -> Option<u64> {
        self.process.lock().labels_by_id.get(&id).copied()
    }

    pub fn draw_u64(&self) -> u64 {
        self.generator.lock().next_u64()
    }

    pub fn get_unix_time_ms(&self) -> u64 {
        (SIMULATED_START_UNIX_MS + self.start.elapsed().as_millis() as u64)
            .saturating_add_signed(self.clock_offset_ms.load(Ordering::Relaxed))
    }

    /// Polls `task` while the process runs, and drops it when the process is killed.
    pub async fn run_task<F: Future>(&self, task: Pin<Box<F>>) -> F::Output {
        let (mut task, mut is_registered, mut cpu_wait) = (Some(task), false, None);
        std::future::poll_fn(|context| {
            if !std::mem::replace(&mut is_registered, true) {
                self.process.lock().tasks.push(context.waker().clone());
            }
            let state = self.process.lock().state;
            task.take_if(|_| state == ProcessState::Killed);
            match &mut task {
                Some(task) if state == ProcessState::Running => {
                    if cpu_wait.is_some() || self.cpu.is_busy() {
                        let wait =
                            cpu_wait.get_or_insert_with(|| Box::pin(self.cpu.clone().wait_until_idle()));
                        ready!(wait.as_mut().poll(context));
                        cpu_wait = None;
                    }
                    self.cpu.charge_poll();
                    task.as_mut().poll(context)
                }
                _ => Poll::Pending,
            }
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Environment;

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
}
