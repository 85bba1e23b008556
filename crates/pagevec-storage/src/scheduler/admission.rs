//! Refuses queries before they use CPU, when their reads would fail or be refused.

use std::time::Duration;

use tokio::time::Instant;

use crate::StoreError;

/// An outage is this many consecutive failures, with no success for `MIN_OUTAGE_DURATION`.
const OUTAGE_FAILURE_COUNT: u32 = 20;
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(1);
/// During an outage one query is admitted per interval, to detect the recovery.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The time constant of the decay of the query counts.
const DECAY_TIME: Duration = Duration::from_millis(500);
/// Queries admitted per query whose reads were accepted. The excess keeps the read queues full.
const ADMISSION_FACTOR: f64 = 2.0;
/// This many recent queries are always admitted, so that low traffic is never refused at random.
const MIN_ADMITTED_COUNT: f64 = 10.0;

pub(super) struct Admission {
    consecutive_failure_count: u32,
    first_failure: Instant,
    next_probe: Instant,
    last_decay: Instant,
    query_count: f64,
    refusal_count: f64,
}

impl Admission {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            consecutive_failure_count: 0,
            first_failure: now,
            next_probe: now,
            last_decay: now,
            query_count: 0.0,
            refusal_count: 0.0,
        }
    }

    pub fn record_success(&mut self) {
        self.consecutive_failure_count = 0;
    }

    pub fn record_failure(&mut self, now: Instant) {
        if self.consecutive_failure_count == 0 {
            self.first_failure = now;
        }
        self.consecutive_failure_count = self.consecutive_failure_count.saturating_add(1);
    }

    pub fn record_refusal(&mut self) {
        self.refusal_count += 1.0;
    }

    pub fn check_query(
        &mut self,
        now: Instant,
        draw_fraction: impl FnOnce() -> f64,
    ) -> Result<(), StoreError> {
        let failure_count = self.consecutive_failure_count;
        if failure_count >= OUTAGE_FAILURE_COUNT && now >= self.first_failure + MIN_OUTAGE_DURATION {
            if now < self.next_probe {
                return Err(StoreError::Unavailable {
                    message: format!("the last {failure_count} requests failed"),
                });
            }
            self.next_probe = now + PROBE_INTERVAL;
        }
        let decay = (-(now - self.last_decay).div_duration_f64(DECAY_TIME)).exp();
        self.last_decay = now;
        self.query_count = self.query_count * decay + 1.0;
        self.refusal_count *= decay;
        let accepted_count = (self.query_count - self.refusal_count).max(0.0);
        let probability = (ADMISSION_FACTOR * accepted_count + MIN_ADMITTED_COUNT) / self.query_count;
        if probability < 1.0 && draw_fraction() > probability {
            self.record_refusal();
            let message = format!("this node admits {:.0}% of the queries", 100.0 * probability);
            return Err(StoreError::Throttled { message });
        }
        Ok(())
    }
}
