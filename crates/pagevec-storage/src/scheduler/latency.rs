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

/// The time after which a request is slower than usual.
#[derive(Default)]
pub struct LatencyTracker {
    /// A ring buffer.
    samples: Vec<Duration>,
    sample_count: usize,
    hedge_delay: Option<Duration>,
}

impl LatencyTracker {
    /// Returns `None` until there are enough samples.
    pub fn get_hedge_delay(&self) -> Option<Duration> {
        self.hedge_delay
    }

    /// Adds the latency of a successful request.
    pub fn record_latency(&mut self, latency: Duration) {
        match self.samples.get_mut(self.sample_count % SAMPLE_CAPACITY) {
            Some(oldest) => *oldest = latency,
            None => self.samples.push(latency),
        }
        self.sample_count += 1;
        if self.sample_count.is_multiple_of(SAMPLES_PER_UPDATE) {
            let mut samples = self.samples.clone();
            let index = (samples.len() as f64 * QUANTILE) as usize;
            self.hedge_delay = Some(samples.select_nth_unstable(index).1.mul_f64(QUANTILE_MULTIPLIER));
        }
    }
}

/// Tracks the latency of store requests, less the transfer time of their bodies.
#[derive(Default)]
pub(super) struct TransferLatencyTracker(LatencyTracker);

fn estimate_transfer_time(byte_count: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND)
}

impl TransferLatencyTracker {
    pub fn get_hedge_delay(&self, byte_count: u64) -> Duration {
        self.0.get_hedge_delay().map_or(INITIAL_DELAY, |delay| delay.max(MIN_DELAY))
            + estimate_transfer_time(byte_count).mul_f64(QUANTILE_MULTIPLIER)
    }

    pub fn record_latency(&mut self, latency: Duration, byte_count: u64) {
        self.0.record_latency(latency.saturating_sub(estimate_transfer_time(byte_count)));
    }
}
