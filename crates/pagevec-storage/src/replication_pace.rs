//! Adapts the share of the warming window that [`crate::Priority::Replication`] uses to the latency of the queries' reads.
//!
//! After the loss of a zone all nodes load at once, and no fixed window suits every link. See `journal/paced-loads.md`.

use std::time::Duration;

use tokio::time::Instant;

use crate::scheduler::TransferLatencyTracker;

const MIN_SHARE: f64 = 1.0 / 32.0;
const INITIAL_SHARE: f64 = 1.0 / 8.0;
/// The natural logarithm of the factor by which a late read lowers the share.
const LATE_READ_STEP: f64 = 0.35;
/// The share settles where the fraction of late reads is the usual one times this factor, plus the next constant.
const LATE_FRACTION_FACTOR: f64 = 1.25;
const ADDED_LATE_FRACTION: f64 = 0.01;
/// The usual fraction of late reads is that of about this many recent ones.
const BASELINE_READ_COUNT: f64 = 1024.0;
/// Reads within this time after a request of a load are excluded from the baseline, which would otherwise follow the queue.
const LOAD_ACTIVITY_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct ReplicationPace {
    /// The latency of the reads without loads. A read is *late* if it exceeds their hedge delay.
    baseline: TransferLatencyTracker,
    usual_late_fraction: f64,
    share: f64,
    last_load_request: Option<Instant>,
}

impl ReplicationPace {
    pub fn new() -> Self {
        Self {
            baseline: TransferLatencyTracker::default(),
            usual_late_fraction: 0.0,
            share: INITIAL_SHARE,
            last_load_request: None,
        }
    }

    /// Records a request of a load, and returns the fraction of the window that it may read.
    pub fn start_load_request(&mut self) -> f64 {
        self.last_load_request = Some(Instant::now());
        self.share
    }

    /// Records a successful read of `byte_count` bytes by a query.
    pub fn record_query_read(&mut self, latency: Duration, byte_count: u64) {
        let late_count = f64::from(latency > self.baseline.get_hedge_delay(byte_count));
        if self.last_load_request.is_some_and(|time| time.elapsed() < LOAD_ACTIVITY_TIMEOUT) {
            let target_fraction = LATE_FRACTION_FACTOR * self.usual_late_fraction + ADDED_LATE_FRACTION;
            let factor = (LATE_READ_STEP * (target_fraction - late_count)).exp();
            self.share = (self.share * factor).clamp(MIN_SHARE, 1.0);
        } else {
            self.baseline.record_latency(latency, byte_count);
            self.usual_late_fraction += (late_count - self.usual_late_fraction) / BASELINE_READ_COUNT;
            self.share = INITIAL_SHARE;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Environment;

    #[tokio::test(start_paused = true)]
    async fn share_falls_only_if_more_reads_are_late_than_without_loads() {
        let random = Environment::simulated(1);
        let record_reads = |pace: &mut ReplicationPace, late_fraction: f64| {
            for _ in 0..5000 {
                let latency_ms = if random.draw_fraction() < late_fraction { 300 } else { 50 };
                pace.record_query_read(Duration::from_millis(latency_ms), 1);
            }
        };
        for usual_late_fraction in [0.0, 0.04] {
            let mut pace = ReplicationPace::new();
            record_reads(&mut pace, usual_late_fraction);
            assert_eq!(pace.start_load_request(), INITIAL_SHARE);
            record_reads(&mut pace, usual_late_fraction);
            assert!(pace.start_load_request() > 2.0 * INITIAL_SHARE);
            record_reads(&mut pace, usual_late_fraction + 0.2);
            assert!(pace.start_load_request() < 2.0 * MIN_SHARE);
        }
    }
}
