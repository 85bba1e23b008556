//! Limits the number of running queries to what the CPUs can finish.
//!
//! A query mostly waits for the store, so a count of running queries does not tell load from latency,
//! and no fixed limit suits every machine and namespace. The signal of overload is instead a standing
//! queue in the task scheduler: timers fire late for a whole interval, which a burst does not cause.
//! A backlog, as after a pause, would delay those timers for seconds, so a long run queue lowers the limit at once.
//! See `journal/admission.md`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::cluster::{Cluster, MemberState};
use crate::error::{Error, ErrorCode, Result};

/// This many queries are always admitted, and the scheduler is not observed below it.
const MIN_LIMIT: usize = 48;
/// Queries that pile up behind cold segments would all reach the store at the same moment.
const JOINING_LIMIT: usize = 64;
/// The tasks per worker thread in the runtime's global queue that count as a backlog.
const BACKLOG_TASKS_PER_THREAD: usize = 128;
/// A backlog lowers the limit to the number of running queries, but not below this.
const BACKLOG_LIMIT: usize = 64;
const PROBE_DELAY: Duration = Duration::from_millis(10);
const PROBES_PER_ADJUSTMENT: usize = 5;
/// The median lateness of a timer at which the limit falls. A query waits for a CPU about eight times, so it
/// still ends within 300 ms.
const TARGET_LATENESS: Duration = Duration::from_millis(16);
/// While the limit is far above the load, a decrease needs this many late intervals in a row, so that a burst
/// refuses nothing.
const ONSET_INTERVAL_COUNT: u32 = 4;
/// At this median lateness the limit halves at once, because such intervals are long and therefore few.
const SEVERE_LATENESS: Duration = Duration::from_millis(64);
const DECREASE_RATIO: f64 = 0.85;
const INCREASE_RATIO: f64 = 1.1;

/// Counts the running queries of a node.
pub struct Admission {
    max_limit: usize,
    state: Mutex<State>,
}

struct State {
    running_count: usize,
    limit: usize,
    late_interval_count: u32,
    is_observing: bool,
}

/// The right to run one query. It is taken before the request is parsed, so that a refusal is cheap.
pub struct QueryPermit(Arc<Admission>);

impl Drop for QueryPermit {
    fn drop(&mut self) {
        self.0.state.lock().running_count -= 1;
    }
}

impl Admission {
    pub fn new(max_limit: usize) -> Arc<Self> {
        Arc::new(Self {
            max_limit,
            state: Mutex::new(State {
                running_count: 0,
                limit: max_limit,
                late_interval_count: 0,
                is_observing: false,
            }),
        })
    }

    pub fn admit(self: &Arc<Self>, cluster: &Cluster) -> Result<QueryPermit> {
        let mut state = self.state.lock();
        if state.running_count >= BACKLOG_LIMIT && has_backlog() {
            state.limit = state.limit.min(state.running_count);
        }
        if state.running_count >= state.limit {
            let message = format!("the node is running its current limit of {} queries", state.limit);
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        if state.running_count >= JOINING_LIMIT && cluster.get_local_member().state < MemberState::Active {
            let message =
                format!("the node is still loading its segments, and {JOINING_LIMIT} queries are running");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        state.running_count += 1;
        if state.running_count > MIN_LIMIT && !std::mem::replace(&mut state.is_observing, true) {
            cluster.spawn(self.clone().observe_scheduler());
        }
        Ok(QueryPermit(self.clone()))
    }

    async fn observe_scheduler(self: Arc<Self>) {
        loop {
            let mut latenesses = [Duration::ZERO; PROBES_PER_ADJUSTMENT];
            for lateness in &mut latenesses {
                let deadline = Instant::now() + PROBE_DELAY;
                sleep_until(deadline).await;
                *lateness = deadline.elapsed();
            }
            latenesses.sort_unstable();
            let mut state = self.state.lock();
            state.adjust_limit(latenesses[PROBES_PER_ADJUSTMENT / 2], self.max_limit);
            metrics::gauge!("pagevec_query_limit").set(state.limit as f64);
            if state.limit == self.max_limit && state.running_count <= MIN_LIMIT {
                state.is_observing = false;
                return;
            }
        }
    }
}

fn has_backlog() -> bool {
    let metrics = tokio::runtime::Handle::current().metrics();
    metrics.global_queue_depth() > BACKLOG_TASKS_PER_THREAD * metrics.num_workers()
}

impl State {
    fn adjust_limit(&mut self, lateness: Duration, max_limit: usize) {
        self.late_interval_count = if lateness > TARGET_LATENESS { self.late_interval_count + 1 } else { 0 };
        let is_limiting = self.limit < max_limit && self.limit <= 2 * self.running_count;
        let required_count = if is_limiting { 1 } else { ONSET_INTERVAL_COUNT };
        let limit = if lateness > SEVERE_LATENESS {
            self.limit.min(self.running_count) as f64 / 2.0
        } else if self.late_interval_count >= required_count {
            self.limit.min(self.running_count) as f64 * DECREASE_RATIO
        } else {
            self.limit as f64 * INCREASE_RATIO
        };
        self.limit = (limit as usize).max(MIN_LIMIT).min(max_limit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standing_queue_lowers_the_limit() {
        let mut state = State { running_count: 200, limit: 1000, late_interval_count: 0, is_observing: true };
        let mut observe = |lateness, interval_count| {
            (0..interval_count).for_each(|_| state.adjust_limit(lateness, 1000));
            state.limit
        };
        let late = 2 * TARGET_LATENESS;
        assert_eq!(observe(late, ONSET_INTERVAL_COUNT - 1), 1000);
        assert_eq!(observe(Duration::ZERO, 1), 1000);
        assert_eq!(observe(late, ONSET_INTERVAL_COUNT), 170);
        assert_eq!(observe(late, 100), MIN_LIMIT);
        assert_eq!(observe(Duration::ZERO, 100), 1000);
        assert_eq!(observe(2 * SEVERE_LATENESS, 1), 100);
    }
}
