//! Decides when a slow subquery is repeated on other replicas. See `journal/stalled-machines.md`.

use std::time::Duration;

use pagevec_storage::{Budget, HedgePolicy, LatencyTracker};
use tokio::time::{Instant, sleep, sleep_until};

const MIN_DELAY: Duration = Duration::from_millis(15);
const POLICY: HedgePolicy = HedgePolicy {
    initial_delay: MIN_DELAY,
    min_delay: MIN_DELAY,
    // The work per subquery varies more than the latency of a store request.
    latency_multiplier: 2.5,
};
const HEDGES_PER_CALL: f64 = 0.05;
/// The hedge of a single task is one call, whereas that of several goes to the other replicas of each.
const HEDGES_PER_SINGLE_TASK: f64 = 0.4;
const HEDGE_BURST_COUNT: f64 = 64.0;
/// The first size class ends at twice this cost, in tasks of a default query. Each further one ends at twice the last.
const BASE_TASK_COST: usize = 8;
const SIZE_CLASS_COUNT: usize = 8;
/// A timer that is later than this shows a pause or a backlog of the local node.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(3);

/// Calls of about the same work, whose latencies are comparable.
#[derive(Clone, Copy)]
pub struct CallClass {
    has_filter: bool,
    size_class: usize,
    /// Whether the call is a whole stage of one task.
    is_single_task: bool,
}

impl CallClass {
    /// `task_cost` is that of the call, in tasks of a default query. `stage_task_count` includes the other calls.
    pub fn new(has_filter: bool, task_cost: usize, stage_task_count: usize) -> Self {
        let size_class = ((task_cost / BASE_TASK_COST).max(1).ilog2() as usize).min(SIZE_CLASS_COUNT - 1);
        Self { has_filter, size_class, is_single_task: stage_task_count == 1 }
    }
}

/// The ages at which a call may be hedged, in ascending order.
pub struct HedgeDelays {
    /// Only for a stage of one task, and within a budget of its own.
    pub early_delay: Option<Duration>,
    /// For any call whose owner the failure detector has reported.
    pub common_delay: Duration,
    /// For a call of the class, within the common budget.
    pub class_delay: Duration,
}

/// The state of hedging that all operations of a coordinator share.
pub struct HedgeControl {
    /// That of all calls, which shows a queue long before a rare class does.
    latency: LatencyTracker,
    class_latencies: [[LatencyTracker; SIZE_CLASS_COUNT]; 2],
    pub budget: Budget,
    pub early_budget: Budget,
}

impl Default for HedgeControl {
    fn default() -> Self {
        Self {
            latency: LatencyTracker::default(),
            class_latencies: Default::default(),
            budget: Budget::new(HEDGES_PER_CALL, HEDGE_BURST_COUNT),
            early_budget: Budget::new(HEDGES_PER_SINGLE_TASK, HEDGE_BURST_COUNT),
        }
    }
}

impl HedgeControl {
    /// Returns the median latency of all calls, once there are enough samples.
    pub fn get_median_latency(&self) -> Option<Duration> {
        self.latency.get_median_latency()
    }

    pub fn compute_delays(&self, class: CallClass) -> HedgeDelays {
        let latency = &self.class_latencies[usize::from(class.has_filter)][class.size_class];
        let common_delay = self.latency.compute_hedge_delay(&POLICY);
        let policy = HedgePolicy { initial_delay: MIN_DELAY * (1 << class.size_class), ..POLICY };
        // Stalls of a fifth of the time raise the 90th percentile to their duration, but hardly move the median.
        let median_latency = latency.get_median_latency().filter(|_| class.is_single_task);
        let early_delay = median_latency
            .map(|median_latency| median_latency.mul_f64(POLICY.latency_multiplier).max(MIN_DELAY))
            .filter(|&delay| delay < common_delay);
        HedgeDelays {
            early_delay,
            common_delay,
            class_delay: latency.compute_hedge_delay(&policy).max(common_delay),
        }
    }

    pub fn record_call(&mut self, class: CallClass, latency: Duration) {
        // A pause of this node delays all of its calls, and must not postpone later hedges by that time.
        let HedgeDelays { common_delay, class_delay, .. } = self.compute_delays(class);
        self.latency.record_latency(latency.min(common_delay));
        self.class_latencies[usize::from(class.has_filter)][class.size_class]
            .record_latency(latency.min(class_delay));
        self.budget.record_success();
        if class.is_single_task {
            self.early_budget.record_success();
        }
    }
}

/// Sleeps until `deadline`. If this node was paused then, it also leaves time to receive the replies that have queued.
pub async fn wait_for_replies(deadline: Instant) {
    sleep_until(deadline).await;
    if deadline.elapsed() > MAX_TIMER_LATENESS {
        sleep(deadline.elapsed().min(MIN_DELAY)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records calls with the latency in ms that `get_latency_ms` returns for their index and class.
    fn record_calls(get_call: impl Fn(u64) -> (CallClass, u64)) -> HedgeControl {
        let mut control = HedgeControl::default();
        for (class, latency_ms) in (0..4000).map(get_call) {
            control.record_call(class, Duration::from_millis(latency_ms));
        }
        control
    }

    #[test]
    fn rare_costly_calls_are_not_hedged_at_their_usual_latency() {
        let narrow_class = CallClass::new(false, 5, 90);
        for costly_class in [CallClass::new(false, 200, 900), CallClass::new(true, 5, 90)] {
            let control =
                record_calls(|index| if index % 50 == 0 { (costly_class, 30) } else { (narrow_class, 2) });
            assert_eq!(control.compute_delays(narrow_class).class_delay, MIN_DELAY);
            assert_eq!(control.compute_delays(costly_class).class_delay, Duration::from_millis(75));
        }
    }

    #[test]
    fn frequent_stalls_do_not_postpone_the_hedge_of_a_single_task() {
        let (single_class, narrow_class) = (CallClass::new(false, 1, 1), CallClass::new(false, 1, 90));
        let control = record_calls(|index| (narrow_class, if index % 5 == 0 { 40 } else { 4 }));
        assert_eq!(control.compute_delays(single_class).early_delay, Some(MIN_DELAY));
        let delays = control.compute_delays(narrow_class);
        assert_eq!((delays.early_delay, delays.class_delay), (None, Duration::from_millis(100)));
    }
}
