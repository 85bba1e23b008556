//! Makes the traversals of one query share their I/O thread.
//!
//! Local subqueries never yield. Hundreds of them in one poll would delay the probe of the run queue, and their owner
//! would refuse the later ones as an overload.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

const YIELD_INTERVAL: Duration = Duration::from_millis(2);

/// The time of the last yield. Its lock holds back the other futures of the task during a yield.
pub struct YieldTimer(Mutex<Instant>);

impl YieldTimer {
    pub fn start() -> Self {
        Self(Instant::now().into())
    }

    pub async fn yield_if_due(&self) {
        let mut yield_time = self.0.lock().await;
        if yield_time.elapsed() >= YIELD_INTERVAL {
            tokio::task::yield_now().await;
            *yield_time = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn other_tasks_run_between_the_long_steps_of_one_task() {
        let (timer, probes) = (YieldTimer::start(), std::sync::Mutex::new(Vec::new()));
        let run_step = async |_| {
            timer.yield_if_due().await;
            let mut probes = probes.lock().unwrap();
            assert!(probes.iter().rev().skip(1).all(tokio::task::JoinHandle::is_finished));
            probes.push(tokio::spawn(async {}));
            std::thread::sleep(YIELD_INTERVAL);
        };
        join_all((0..10).map(run_step)).await;
    }
}
