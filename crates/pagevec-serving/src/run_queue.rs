//! Measures whether tasks queue for the threads of this node, by sending probes through their queue.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::Cluster;
use parking_lot::Mutex;
use tokio::time::Instant;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// A probe that returns within this time has met no queue.
const MAX_UNQUEUED_DELAY: Duration = Duration::from_millis(20);
/// A queue that lasts longer is no burst.
const MAX_BURST_DURATION: Duration = Duration::from_millis(400);
/// The backlog of a pause may take as long as the pause to drain, up to this.
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(750);

/// Observes the queue of one set of threads. Only arriving work starts a probe, so an idle node stays idle.
#[derive(Default)]
pub struct RunQueueMonitor(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    last_arrival: Option<Instant>,
    last_probe_start: Option<Instant>,
    is_probe_queued: bool,
    /// For how long work has arrived at a queue. Each probe that meets none halves it.
    queued_duration: Duration,
    backlog_deadline: Option<Instant>,
}

impl RunQueueMonitor {
    /// Records the arrival of work. If the queue is longer-lived than a burst, returns the time that the current probe
    /// has spent in it. `create_probe` returns a future that passes the queue once.
    pub fn measure_standing_queue<F>(
        &self,
        cluster: &Cluster,
        create_probe: impl FnOnce() -> F,
    ) -> Option<Duration>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let gap = now - state.last_arrival.replace(now).unwrap_or(now);
        // Neither a pause of the process nor a single long task is a standing queue.
        state.queued_duration =
            (state.queued_duration + gap.min(MAX_UNQUEUED_DELAY)).min(2 * MAX_BURST_DURATION);
        state.backlog_deadline = state.backlog_deadline.max(Some(now + MAX_BACKLOG_DURATION.min(gap)));
        let is_standing = state.queued_duration >= MAX_BURST_DURATION
            && state.backlog_deadline <= Some(now + MAX_BURST_DURATION / 2);
        if is_standing {
            cluster.request_starvation_check();
        }
        let probe_age = state.last_probe_start.map_or(Duration::MAX, |start| now - start);
        if state.is_probe_queued {
            return is_standing.then_some(probe_age);
        }
        if probe_age >= MIN_PROBE_INTERVAL {
            (state.last_probe_start, state.is_probe_queued) = (Some(now), true);
            drop(state);
            let (state, probe) = (self.0.clone(), create_probe());
            cluster.spawn(async move {
                probe.await;
                metrics::gauge!("pagevec_query_queue_delay_seconds").set(now.elapsed());
                let mut state = state.lock();
                state.is_probe_queued = false;
                if now.elapsed() <= MAX_UNQUEUED_DELAY {
                    state.queued_duration /= 2;
                }
            });
        }
        is_standing.then_some(Duration::ZERO)
    }
}
