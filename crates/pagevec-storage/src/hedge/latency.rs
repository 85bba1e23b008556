//! Derives the hedge delay from recent latencies.

use std::time::Duration;

const SAMPLE_CAPACITY: usize = 256;
const SAMPLES_PER_UPDATE: usize = 32;
/// The delay is a multiple of a moderate quantile, not a high quantile itself. So a distribution without a
/// tail is never hedged, and a heavy tail does not raise the delay.
const QUANTILE: f64 = 0.9;

/// The hedge delay of one kind of request.
pub struct HedgePolicy {
    /// The delay until there are enough samples.
    pub initial_delay: Duration,
    pub min_delay: Duration,
    /// The delay as a multiple of the 90th percentile of recent latencies.
    pub latency_multiplier: f64,
}

/// Estimates the time after which a request is slower than usual.
#[derive(Default)]
pub struct LatencyTracker {
    /// A ring buffer.
    samples: Vec<Duration>,
    sample_count: usize,
    quantile_latency: Option<Duration>,
    median_latency: Option<Duration>,
}

impl LatencyTracker {
    pub fn compute_hedge_delay(&self, policy: &HedgePolicy) -> Duration {
        self.quantile_latency.map_or(policy.initial_delay, |latency| {
            latency.mul_f64(policy.latency_multiplier).max(policy.min_delay)
        })
    }

    /// Returns `None` until there are enough samples.
    pub fn get_median_latency(&self) -> Option<Duration> {
        self.median_latency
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
            let (lower_samples, quantile_latency, _) = samples.select_nth_unstable(index);
            self.quantile_latency = Some(*quantile_latency);
            self.median_latency = Some(*lower_samples.select_nth_unstable(self.samples.len() / 2).1);
        }
    }
}
