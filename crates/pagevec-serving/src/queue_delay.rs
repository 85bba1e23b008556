//! Estimates how long a query waits in queues: for the local CPU, for the replicas and for the store.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// An interval has at least this duration and this number of samples.
const MIN_INTERVAL_DURATION: Duration = Duration::from_millis(100);
const MIN_INTERVAL_SAMPLE_COUNT: u32 = 5;
/// Bounds the effect of one sample on a mean.
const MAX_SAMPLE_DELAY: Duration = Duration::from_secs(1);
/// How long the last mean of a queue is used in intervals without a sample of it.
const MEAN_LIFETIME: Duration = Duration::from_secs(1);

/// A queue on the path of a query.
#[derive(Clone, Copy, Debug)]
pub enum Queue {
    /// The local task scheduler. A sample is the delay of a timer.
    Scheduler,
    /// The network and the replicas. A sample is the duration of a stage of subqueries less its service time.
    Replicas,
    /// The store and the link to it. A sample is the latency of a read beyond that of an idle store.
    Store,
}

/// How often a typical query waits in each [`Queue`].
const WAIT_COUNTS: [u32; 3] = [4, 2, 1];

#[derive(Default)]
struct Samples {
    total_delay: Duration,
    count: u32,
    last_mean: Option<(Duration, Instant)>,
}

/// Collects the samples of one coordinator.
pub struct QueueDelayEstimator(Mutex<Interval>);

struct Interval {
    start: Instant,
    queues: [Samples; 3],
}

impl Default for QueueDelayEstimator {
    fn default() -> Self {
        Self(Mutex::new(Interval { start: Instant::now(), queues: Default::default() }))
    }
}

impl QueueDelayEstimator {
    pub fn record_delay(&self, queue: Queue, delay: Duration) {
        let samples = &mut self.0.lock().queues[queue as usize];
        samples.total_delay += delay.min(MAX_SAMPLE_DELAY);
        samples.count += 1;
    }

    /// If the current interval is complete, starts the next one and returns the mean queue delay of a query.
    pub fn finish_interval(&self, now: Instant) -> Option<Duration> {
        let mut interval = self.0.lock();
        let sample_count: u32 = interval.queues.iter().map(|samples| samples.count).sum();
        if now - interval.start < MIN_INTERVAL_DURATION || sample_count < MIN_INTERVAL_SAMPLE_COUNT {
            return None;
        }
        interval.start = now;
        let delays = interval.queues.iter_mut().zip(WAIT_COUNTS).filter_map(|(samples, wait_count)| {
            let last_mean = (samples.total_delay.checked_div(samples.count).map(|mean| (mean, now)))
                .or(samples.last_mean.filter(|(_, computed_at)| now - *computed_at < MEAN_LIFETIME));
            *samples = Samples { last_mean, ..Samples::default() };
            Some(last_mean?.0 * wait_count)
        });
        Some(delays.sum())
    }
}
