//! Distinguishes a few slow or throttled prefixes from a queue that all reads of the node share.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// An attempt that takes longer has possibly waited in a queue.
const MAX_TIMELY_LATENCY: Duration = Duration::from_millis(200);

#[derive(Default)]
struct PrefixHealth {
    /// The latest start of an attempt that has succeeded in time.
    last_timely_start: Option<Instant>,
    /// The latest end of any other attempt.
    last_impaired_end: Option<Instant>,
}

/// The recent reads of queries, by the hash of their prefix. Those have a fixed number of prefixes.
#[derive(Default)]
pub(super) struct PrefixHealthMap {
    prefixes: FxHashMap<u64, PrefixHealth>,
}

impl PrefixHealthMap {
    /// Records an attempt that began at `start` and has just ended.
    pub fn record_attempt(&mut self, prefix_hash: u64, start: Instant, has_failed: bool) {
        let health = self.prefixes.entry(prefix_hash).or_default();
        if has_failed || start.elapsed() > MAX_TIMELY_LATENCY {
            health.last_impaired_end = Some(Instant::now());
        } else {
            health.last_timely_start = health.last_timely_start.max(Some(start));
        }
    }

    /// Returns whether at least half of the prefixes that were read since `start`, and at least one, had only timely
    /// attempts. A single timely read proves nothing, because small reads overtake large ones on a saturated link.
    pub fn are_most_timely(&self, start: Instant) -> bool {
        let mut timely_count = 0;
        let mut impaired_count = 0;
        for health in self.prefixes.values() {
            if health.last_impaired_end > Some(start) {
                impaired_count += 1;
            } else if health.last_timely_start > Some(start) {
                timely_count += 1;
            }
        }
        timely_count >= impaired_count.max(1)
    }
}
