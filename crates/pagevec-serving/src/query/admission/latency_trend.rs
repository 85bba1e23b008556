//! Infers from the latencies of searches whether all of them wait in a queue outside this node.
//!
//! Such a queue delays even the fastest search, whereas a few slow machines do not. So does a store that is slow at any
//! load, but its latency rises in one step, and does not fall when queries are refused.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::{DRAIN_TIMEOUT, TARGET_LATENCY};

/// An interval has at least this duration and this number of searches.
const MIN_INTERVAL_DURATION: Duration = Duration::from_millis(100);
const MIN_INTERVAL_SEARCH_COUNT: u32 = 5;
/// An interval of this duration ends with fewer searches. Otherwise the reads of a node with a few queries per second
/// would time out before it has seen them grow.
const MAX_INTERVAL_DURATION: Duration = Duration::from_millis(400);
/// A search that takes longer is slow.
pub const MAX_QUEUED_LATENCY: Duration = Duration::from_millis(450);
/// Refusals by replicas and timeouts concern every search once this many in a row were slow.
const MIN_SLOW_STREAK_LENGTH: u32 = 32;
const HISTORY_DURATION: Duration = Duration::from_secs(10);
/// Reads are queued if their latency has grown by this much, and by a quarter, beyond its largest step.
const MAX_UNQUEUED_GROWTH: Duration = Duration::from_millis(300);
/// For this long after a queue of reads has drained, slow reads are evidence without a growth.
const RECURRENCE_PERIOD: Duration = Duration::from_secs(30);

/// The searches of one interval.
#[derive(Default)]
pub struct Interval {
    pub search_count: u32,
    pub slow_count: u32,
    /// The searches that have timed out, or that all replicas of a segment have refused.
    failed_count: u32,
    read_latencies: Vec<Duration>,
}

#[derive(Default)]
pub struct LatencyTrend {
    /// The end and the first quartile of the read latencies of each recent interval.
    history: VecDeque<(Instant, Duration)>,
    interval: Interval,
    slow_streak_length: u32,
    /// Whether reads have been slow under a limit, and not fast since.
    has_read_queue: bool,
    /// The lowest entry of `history` when `has_read_queue` began, other than as a recurrence.
    unqueued_latency: Duration,
    /// When `has_read_queue` last ended.
    drained_at: Option<Instant>,
    /// The entry of `history` whose latency refusals have not lowered.
    accepted: Option<(Instant, Duration)>,
}

impl LatencyTrend {
    /// If this search completes an interval, returns that, and whether it is evidence of a queue.
    pub fn record_search(
        &mut self,
        latency: Duration,
        read_latency: Duration,
        has_failed: bool,
    ) -> Option<(Interval, bool)> {
        let (interval, now) = (&mut self.interval, Instant::now());
        let is_slow = has_failed || latency > MAX_QUEUED_LATENCY;
        let duration = self.history.back().map(|&(end, _)| now - end);
        // After an idle period, the last searches of an overload would outnumber the first fast one.
        if !is_slow && duration >= Some(DRAIN_TIMEOUT) {
            *interval = Interval::default();
        }
        interval.read_latencies.push(read_latency);
        interval.search_count += 1;
        self.slow_streak_length = if is_slow { self.slow_streak_length.saturating_add(1) } else { 0 };
        interval.slow_count += u32::from(is_slow);
        interval.failed_count += u32::from(has_failed);
        if interval.search_count < MIN_INTERVAL_SEARCH_COUNT && duration < Some(MAX_INTERVAL_DURATION)
            || duration.is_some_and(|duration| duration < MIN_INTERVAL_DURATION)
        {
            return None;
        }
        self.history.retain(|&(end, _)| now - end < HISTORY_DURATION);
        // The minimum would be that of a search that has joined the read of another.
        let quartile = *interval.read_latencies.select_nth_unstable(interval.search_count as usize / 4).1;
        self.history.push_back((now, quartile));
        let interval = std::mem::take(&mut self.interval);
        let has_full_queue = interval.failed_count > 0 && self.slow_streak_length >= MIN_SLOW_STREAK_LENGTH;
        if self.has_read_queue && self.is_unqueued(quartile) {
            (self.has_read_queue, self.drained_at, self.accepted) = (false, Some(now), None);
        }
        let has_growing_queue = self.slow_streak_length
            >= interval.search_count.max(MIN_INTERVAL_SEARCH_COUNT)
            && self.has_read_latency_grown();
        let has_recurring_queue = self.has_slow_reads() && self.has_drained_recently();
        let is_accepted = (self.accepted)
            .is_some_and(|(end, latency)| now - end < RECURRENCE_PERIOD && quartile <= latency * 5 / 4);
        Some((interval, has_full_queue || (has_growing_queue || has_recurring_queue) && !is_accepted))
    }

    /// Returns whether three quarters of the reads of the last interval were slow.
    pub fn has_slow_reads(&self) -> bool {
        self.history.back().is_some_and(|&(_, latency)| latency > MAX_QUEUED_LATENCY)
    }

    /// Returns the highest first quartile of the read latencies of the recent intervals.
    pub fn get_max_read_latency(&self) -> Duration {
        self.history.iter().map(|&(_, latency)| latency).max().unwrap_or_default()
    }

    /// Records that reads are slow while a limit is in force.
    pub fn record_read_queue(&mut self) {
        if !self.has_read_queue && !self.has_drained_recently() {
            self.unqueued_latency =
                self.history.iter().map(|&(_, latency)| latency).min().unwrap_or_default();
        }
        self.has_read_queue = true;
    }

    pub fn has_read_queue(&self) -> bool {
        self.has_read_queue
    }

    /// Returns whether a queue of reads has drained recently, and a search with `read_latency` has met no new one.
    pub fn is_recovering(&self, read_latency: Duration) -> bool {
        self.has_drained_recently() && self.is_unqueued(read_latency)
    }

    fn is_unqueued(&self, read_latency: Duration) -> bool {
        read_latency < (self.unqueued_latency * 3 / 2).clamp(TARGET_LATENCY, MAX_QUEUED_LATENCY)
    }

    fn has_drained_recently(&self) -> bool {
        self.drained_at.is_some_and(|time| time.elapsed() < RECURRENCE_PERIOD)
    }

    /// Makes only a further growth evidence. The history stays, because other nodes may have kept a queue from draining.
    pub fn accept_read_latency(&mut self) {
        (self.interval, self.slow_streak_length, self.has_read_queue) = Default::default();
        self.accepted = self.history.back().copied();
    }

    fn has_read_latency_grown(&self) -> bool {
        let latencies = || self.history.iter().map(|&(_, latency)| latency);
        let steps =
            latencies().zip(latencies().skip(1)).map(|(earlier, later)| later.saturating_sub(earlier));
        let unqueued_latency = latencies().min().unwrap_or_default() + steps.max().unwrap_or_default();
        // A growing queue has no falling latency, so the largest fall since the rise measures the store's own variation.
        let raised_latencies = || latencies().rev().take_while(|&latency| latency > unqueued_latency);
        let falls = raised_latencies()
            .zip(raised_latencies().skip(1))
            .map(|(later, earlier)| earlier.saturating_sub(later));
        let unqueued_latency = unqueued_latency + falls.max().unwrap_or_default();
        latencies().next_back() > Some(unqueued_latency + unqueued_latency / 4 + MAX_UNQUEUED_GROWTH)
    }
}
