//! The hedge delay of store requests.

use std::time::Duration;

use tokio::time::Instant;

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
pub(crate) struct TransferLatencyTracker {
    latency: LatencyTracker,
    /// When a request first exceeded its hedge delay, unless an attempt has ended within its own since.
    overdue_since: Option<Instant>,
}

fn estimate_transfer_time(byte_count: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND)
}

impl TransferLatencyTracker {
    pub fn get_hedge_delay(&self, byte_count: u64) -> Duration {
        self.latency.compute_hedge_delay(&HEDGE_POLICY)
            + estimate_transfer_time(byte_count).mul_f64(HEDGE_POLICY.latency_multiplier)
    }

    pub fn record_latency(&mut self, latency: Duration, byte_count: u64) {
        self.latency.record_latency(latency.saturating_sub(estimate_transfer_time(byte_count)));
    }

    pub fn record_timely_attempt(&mut self) {
        self.overdue_since = None;
    }

    /// Records that the request that began at `start` has exceeded its hedge delay. Returns whether all attempts have
    /// been late since before `start`. A hedge would then be late too, and lengthen the queue of a saturated link.
    pub fn record_overdue_request(&mut self, start: Instant) -> bool {
        *self.overdue_since.get_or_insert_with(Instant::now) < start
    }
}
