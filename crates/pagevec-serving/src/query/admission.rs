//! Limits the number of running queries to what the CPUs can finish.
//!
//! A query mostly waits for the store, so a count of running queries does not tell load from latency,
//! and no fixed limit suits every machine and namespace. The signal of overload is instead a standing
//! queue in the task scheduler: timers fire late for a whole interval, which a burst does not cause.
//! A backlog, as after a pause, would delay those timers for seconds, so a long run queue lowers the limit at once.
//! See `journal/admission.md`.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::{Cluster, MemberState};
use pagevec_error::{Error, ErrorCode, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The scheduler is not observed up to this many running queries, and only saturation lowers the limit further.
const UNSATURATED_MIN_LIMIT: usize = 48;
const SATURATED_MIN_LIMIT: usize = 16;
/// A node is saturated if it refuses more than this fraction of the queries. A longer queue then only adds latency.
const SATURATION_REFUSAL_FRACTION: f64 = 0.2;
/// Queries that pile up behind cold segments would all reach the store at the same moment.
const JOINING_LIMIT: usize = 64;
/// The tasks per worker thread in the runtime's global queue that count as a backlog.
const BACKLOG_TASKS_PER_THREAD: usize = 128;
/// A backlog lowers the limit to the number of running queries, but not below this.
const BACKLOG_LIMIT: usize = 64;
const PROBE_DELAY: Duration = Duration::from_millis(10);
const PROBES_PER_ADJUSTMENT: usize = 5;
/// The lateness of a timer at which the limit falls. A query waits for a CPU about eight times, so it still ends
/// within 300 ms.
const TARGET_LATENESS: Duration = Duration::from_millis(16);
/// The target of a saturated node whose queries take longer than `SLOW_QUERY_DURATION` on average. They also wait
/// for other nodes, which its timers do not show. A slow store alone causes less lateness than this.
const SLOW_QUERY_TARGET_LATENESS: Duration = Duration::from_millis(4);
const SLOW_QUERY_DURATION: Duration = Duration::from_millis(250);
/// The first decrease needs late intervals in a row for this long, so that a burst refuses nothing.
const ONSET_DURATION: Duration = Duration::from_millis(500);
/// At this median lateness the first decrease follows one interval, whatever its length.
const SEVERE_LATENESS: Duration = Duration::from_millis(64);
/// The bounds of the factor by which one interval changes the limit.
const MIN_RATIO: f64 = 0.5;
const MAX_RATIO: f64 = 1.2;

/// Counts the running queries of a node.
pub struct Admission {
    max_limit: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    running_count: usize,
    limit: usize,
    interval: IntervalCounters,
    late_duration: Duration,
    is_observing: bool,
}

/// The queries since the last adjustment of the limit.
#[derive(Clone, Copy, Default)]
struct IntervalCounters {
    arrival_count: u64,
    refusal_count: u64,
    finished_count: u64,
    /// The sum over the finished queries.
    duration: Duration,
}

/// The right to run one query. It is taken before the request is parsed, so that a refusal is cheap.
pub struct QueryPermit {
    admission: Arc<Admission>,
    start: Instant,
}

impl Drop for QueryPermit {
    fn drop(&mut self) {
        let duration = self.start.elapsed();
        let mut state = self.admission.state.lock();
        state.running_count -= 1;
        state.interval.finished_count += 1;
        state.interval.duration += duration;
    }
}

impl Admission {
    pub fn new(max_limit: usize) -> Arc<Self> {
        Arc::new(Self { max_limit, state: Mutex::new(State { limit: max_limit, ..State::default() }) })
    }

    pub fn admit(self: &Arc<Self>, cluster: &Cluster) -> Result<QueryPermit> {
        let mut state = self.state.lock();
        if state.running_count >= BACKLOG_LIMIT && has_backlog() {
            state.limit = state.limit.min(state.running_count);
        }
        state.interval.arrival_count += 1;
        if state.running_count >= state.limit {
            state.interval.refusal_count += 1;
            let message = format!("the node is running its current limit of {} queries", state.limit);
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        if state.running_count >= JOINING_LIMIT && cluster.get_local_member().state < MemberState::Active {
            let message =
                format!("the node is still loading its segments, and {JOINING_LIMIT} queries are running");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        state.running_count += 1;
        if state.running_count > UNSATURATED_MIN_LIMIT && !std::mem::replace(&mut state.is_observing, true) {
            cluster.spawn(self.clone().observe_scheduler());
        }
        Ok(QueryPermit { admission: self.clone(), start: Instant::now() })
    }

    async fn observe_scheduler(self: Arc<Self>) {
        loop {
            let mut latenesses = [Duration::ZERO; PROBES_PER_ADJUSTMENT];
            for lateness in &mut latenesses {
                let deadline = Instant::now() + PROBE_DELAY;
                sleep_until(deadline).await;
                *lateness = deadline.elapsed();
            }
            let mut state = self.state.lock();
            state.adjust_limit(latenesses, self.max_limit);
            metrics::gauge!("pagevec_query_limit").set(state.limit as f64);
            if state.limit == self.max_limit && state.running_count <= UNSATURATED_MIN_LIMIT {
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
    /// The median decides whether limiting begins, because it ignores a single stall. The mean then sets the
    /// limit, because it includes the few long waits that make up most of a query's latency.
    fn adjust_limit(&mut self, mut latenesses: [Duration; PROBES_PER_ADJUSTMENT], max_limit: usize) {
        latenesses.sort_unstable();
        let median = latenesses[PROBES_PER_ADJUSTMENT / 2];
        let mean = latenesses.iter().sum::<Duration>() / PROBES_PER_ADJUSTMENT as u32;
        let IntervalCounters { arrival_count, refusal_count, finished_count, duration } =
            std::mem::take(&mut self.interval);
        let is_saturated = refusal_count as f64 > SATURATION_REFUSAL_FRACTION * arrival_count as f64;
        let is_slow = duration.div_duration_f64(SLOW_QUERY_DURATION) > finished_count as f64;
        let was_late = !self.late_duration.is_zero();
        self.late_duration = if median > TARGET_LATENESS {
            self.late_duration + (PROBE_DELAY + mean) * PROBES_PER_ADJUSTMENT as u32
        } else {
            Duration::ZERO
        };
        let has_standing_queue =
            median > SEVERE_LATENESS || (was_late && self.late_duration >= ONSET_DURATION);
        if self.limit == max_limit && !has_standing_queue {
            return;
        }
        let target = if is_saturated && is_slow { SLOW_QUERY_TARGET_LATENESS } else { TARGET_LATENESS };
        // The square root damps the response, because one interval is a noisy sample.
        let ratio = target.div_duration_f64(mean).sqrt().clamp(MIN_RATIO, MAX_RATIO);
        let base = if ratio < 1.0 { self.limit.min(self.running_count) } else { self.limit };
        let min_limit =
            if is_saturated { SATURATED_MIN_LIMIT } else { UNSATURATED_MIN_LIMIT.min(self.limit) };
        self.limit = ((base as f64 * ratio).round() as usize).max(min_limit).min(max_limit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_LIMIT: usize = 1000;

    /// Applies `interval_count` intervals of 100 arrivals each, and returns the limit.
    fn observe_intervals(
        state: &mut State,
        latenesses_ms: [u64; 5],
        refusal_count: u64,
        interval_count: usize,
    ) -> usize {
        for _ in 0..interval_count {
            state.interval =
                IntervalCounters { arrival_count: 100, refusal_count, ..IntervalCounters::default() };
            state.adjust_limit(latenesses_ms.map(Duration::from_millis), MAX_LIMIT);
        }
        state.limit
    }

    fn create_state(limit: usize) -> State {
        State { running_count: 200, limit, ..State::default() }
    }

    #[test]
    fn only_a_standing_queue_begins_to_lower_the_limit() {
        let state = &mut create_state(MAX_LIMIT);
        assert_eq!(observe_intervals(state, [25; 5], 0, 2), MAX_LIMIT);
        assert_eq!(observe_intervals(state, [0, 0, 5000, 0, 0], 0, 10), MAX_LIMIT);
        assert_eq!(observe_intervals(state, [0, 5000, 25, 25, 0], 0, 1), MAX_LIMIT);
        assert_eq!(observe_intervals(state, [0; 5], 0, 1), MAX_LIMIT);
        assert_eq!(observe_intervals(state, [25; 5], 0, 3), 160);
        assert_eq!(observe_intervals(state, [0; 5], 0, 20), MAX_LIMIT);
        assert_eq!(observe_intervals(state, [100; 5], 0, 1), 100);
    }

    #[test]
    fn a_few_long_waits_keep_lowering_the_limit() {
        assert_eq!(observe_intervals(&mut create_state(100), [1, 3, 13, 97, 125], 0, 1), 58);
    }

    #[test]
    fn only_saturation_lowers_the_limit_to_its_minimum() {
        let state = &mut create_state(100);
        assert_eq!(observe_intervals(state, [25; 5], 10, 100), UNSATURATED_MIN_LIMIT);
        assert_eq!(observe_intervals(state, [25; 5], 60, 100), SATURATED_MIN_LIMIT);
        assert_eq!(observe_intervals(state, [0; 5], 60, 7), 59);
    }

    #[test]
    fn slow_queries_lower_the_limit_only_under_saturation_and_some_lateness() {
        for (refusal_count, duration_ms, lateness_ms, expected_limit) in
            [(60, 500, 9, 67), (60, 200, 9, 120), (10, 500, 9, 120), (60, 500, 1, 120)]
        {
            let mut state = create_state(100);
            let duration = Duration::from_millis(40 * duration_ms);
            state.interval =
                IntervalCounters { arrival_count: 100, refusal_count, finished_count: 40, duration };
            state.adjust_limit([Duration::from_millis(lateness_ms); 5], MAX_LIMIT);
            assert_eq!(state.limit, expected_limit);
        }
    }
}
