//! The hedge delay of store requests.

use std::time::Duration;

use crate::{HedgePolicy, LatencyTracker};

const HEDGE_POLICY: HedgePolicy = HedgePolicy {
    initial_delay: Duration::from_millis(150),
    // Below this delay, a late response is more often due to this process than to the store.
    min_delay: Duration::from_millis(20),
    latency_multiplier: 1.3,
};
/// The bandwidth of one S3 connection.
const BYTES_PER_SECOND: f64 = 90e6;

/// Tracks the latency of store requests, less the transfer time of their bodies.
#[derive(Default)]
pub(super) struct TransferLatencyTracker(LatencyTracker);

fn estimate_transfer_time(byte_count: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND)
}

impl TransferLatencyTracker {
    pub fn get_hedge_delay(&self, byte_count: u64) -> Duration {
        self.0.compute_hedge_delay(&HEDGE_POLICY)
            + estimate_transfer_time(byte_count).mul_f64(HEDGE_POLICY.latency_multiplier)
    }

    pub fn record_latency(&mut self, latency: Duration, byte_count: u64) {
        self.0.record_latency(latency.saturating_sub(estimate_transfer_time(byte_count)));
    }
}
