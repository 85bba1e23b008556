//! Derives the hedge delay from recent latencies.

use std::time::Duration;

const SAMPLE_CAPACITY: usize = 256;
const SAMPLES_PER_UPDATE: usize = 32;
/// The delay is a multiple of a moderate quantile, not a high quantile itself. So a distribution without a
/// tail is never hedged, and a heavy tail does not raise the delay.
const QUANTILE: f64 = 0.9;
const QUANTILE_MULTIPLIER: f64 = 1.3;
const INITIAL_DELAY: Duration = Duration::from_millis(150);
/// Below this delay, a late response is more often due to this process than to the store.
const MIN_DELAY: Duration = Duration::from_millis(20);
/// The bandwidth of one S3 connection.
const BYTES_PER_SECOND: f64 = 90e6;

pub(super) struct LatencyTracker {
    /// A ring buffer of latencies, less their transfer time.
    samples: Vec<Duration>,
    sample_count: usize,
    delay: Duration,
}

fn estimate_transfer_time(byte_count: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND)
}

impl LatencyTracker {
    pub fn new() -> Self {
        Self { samples: Vec::new(), sample_count: 0, delay: INITIAL_DELAY }
    }

    pub fn get_hedge_delay(&self, byte_count: u64) -> Duration {
        self.delay + estimate_transfer_time(byte_count).mul_f64(QUANTILE_MULTIPLIER)
    }

    pub fn record_latency(&mut self, latency: Duration, byte_count: u64) {
        let sample = latency.saturating_sub(estimate_transfer_time(byte_count));
        match self.samples.get_mut(self.sample_count % SAMPLE_CAPACITY) {
            Some(oldest) => *oldest = sample,
            None => self.samples.push(sample),
        }
        self.sample_count += 1;
        if self.sample_count.is_multiple_of(SAMPLES_PER_UPDATE) {
            let mut samples = self.samples.clone();
            let index = (samples.len() as f64 * QUANTILE) as usize;
            self.delay = samples.select_nth_unstable(index).1.mul_f64(QUANTILE_MULTIPLIER).max(MIN_DELAY);
        }
    }
}
