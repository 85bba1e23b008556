//! Adaptive request rate limits, per prefix and direction.
//!
//! A prefix is unlimited until the store throttles it. Its limit is then slightly above the rate that the store
//! accepted from this node, so nodes share a prefix without coordination and keep probing for more.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Request;

/// A measurement window ends after `MIN_WINDOW` if it has `WINDOW_RESPONSE_COUNT` responses.
const MIN_WINDOW: Duration = Duration::from_millis(200);
const MAX_WINDOW: Duration = Duration::from_secs(1);
const WINDOW_RESPONSE_COUNT: u32 = 30;
/// A window is throttled if its throttled responses exceed both of these. Fewer are sporadic errors.
const SPORADIC_FRACTION: f64 = 0.05;
const SPORADIC_COUNT: f64 = 3.0;
/// The limit after a throttled window, relative to the accepted rate.
const PROBE_FACTOR: f64 = 1.1;
/// The growth of the limit after a window without throttling.
const GROWTH_FACTOR: f64 = 1.25;
const MIN_REQUESTS_PER_SECOND: f64 = 3.0;
/// The limit is removed after this long without a throttled window.
const LIMIT_LIFETIME: Duration = Duration::from_secs(3);
/// Unused slots accumulate for this long.
const BURST_DURATION: Duration = Duration::from_millis(100);
/// Idle prefixes are removed at this interval.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct RateLimits {
    /// Keyed by a hash, to avoid an allocation per request. A collision only merges two limits.
    limits: FxHashMap<u64, RateLimit>,
    next_cleanup: Option<Instant>,
}

impl RateLimits {
    pub fn get_or_insert(&mut self, request: &Request, now: Instant) -> &mut RateLimit {
        if self.next_cleanup.is_none_or(|time| time <= now) {
            self.limits.retain(|_, limit| now < limit.window.start + CLEANUP_INTERVAL);
            self.next_cleanup = Some(now + CLEANUP_INTERVAL);
        }
        let hash = xxh3_64_with_seed(request.get_prefix().as_bytes(), request.operation.is_write().into());
        let limit =
            self.limits.entry(hash).or_insert_with(|| RateLimit { window: Window::new(now), pacing: None });
        limit.pacing.take_if(|pacing| pacing.expiry <= now);
        limit
    }
}

pub(super) struct RateLimit {
    window: Window,
    pacing: Option<Pacing>,
}

struct Window {
    start: Instant,
    accepted_count: u32,
    throttled_count: u32,
}

impl Window {
    fn new(start: Instant) -> Self {
        Self { start, accepted_count: 0, throttled_count: 0 }
    }
}

struct Pacing {
    requests_per_second: f64,
    next_slot: Instant,
    expiry: Instant,
}

impl RateLimit {
    pub fn is_active(&self) -> bool {
        self.pacing.is_some()
    }

    /// Returns the time until the next free slot.
    pub fn get_queue_delay(&self, now: Instant) -> Duration {
        self.pacing
            .as_ref()
            .map_or(Duration::ZERO, |pacing| pacing.next_slot.duration_since(now + BURST_DURATION))
    }

    pub fn reserve_slot(&mut self, now: Instant) {
        if let Some(pacing) = &mut self.pacing {
            let interval = Duration::from_secs_f64(1.0 / pacing.requests_per_second);
            // Head requests take slots without waiting, and must not lengthen the queue without bound.
            pacing.next_slot = (pacing.next_slot.max(now) + interval).min(pacing.expiry);
        }
    }

    pub fn record_response(&mut self, now: Instant, is_throttled: bool) {
        let window = &mut self.window;
        if now > window.start + 2 * MAX_WINDOW {
            // The prefix was idle, so this window's rate says nothing about the limit.
            *window = Window::new(now);
        }
        window.throttled_count += u32::from(is_throttled);
        window.accepted_count += u32::from(!is_throttled);
        let elapsed = now - window.start;
        let response_count = window.accepted_count + window.throttled_count;
        if elapsed < if response_count < WINDOW_RESPONSE_COUNT { MAX_WINDOW } else { MIN_WINDOW } {
            return;
        }
        if f64::from(window.throttled_count)
            > (SPORADIC_FRACTION * f64::from(response_count)).max(SPORADIC_COUNT)
        {
            let accepted_rate = f64::from(window.accepted_count) / elapsed.as_secs_f64();
            self.pacing = Some(Pacing {
                requests_per_second: (accepted_rate * PROBE_FACTOR).max(MIN_REQUESTS_PER_SECOND),
                next_slot: self.pacing.as_ref().map_or(now, |pacing| pacing.next_slot),
                expiry: now + LIMIT_LIFETIME,
            });
        } else if let Some(pacing) = &mut self.pacing {
            pacing.requests_per_second *= GROWTH_FACTOR;
        }
        *window = Window::new(now);
    }
}
