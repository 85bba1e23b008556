//! Adaptive request rate limits, per prefix and direction.
//!
//! A prefix is unlimited until the store throttles it. Each response then moves its limit toward slightly above
//! the rate that the store accepts from this node, so nodes share a prefix without coordination and keep it
//! saturated.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::Request;

/// The response counts decay with time and with each response, so they cover at most about this much of both.
const DECAY_TIME: Duration = Duration::from_secs(2);
const DECAY_RESPONSE_COUNT: f64 = 256.0;
const MIN_OBSERVED_SECONDS: f64 = 0.02;
/// A limit starts when the recent throttled responses exceed both of these. Fewer are sporadic errors.
const SPORADIC_FRACTION: f64 = 0.05;
const SPORADIC_COUNT: f64 = 4.0;
/// The limit settles where there are this many throttled responses per accepted one.
const EXCESS_RATIO: f64 = 0.15;
/// A throttled response lowers the limit by this many requests per second, so the limit settles with a time
/// constant of 0.5 s at any rate.
const STEP_REQUESTS_PER_SECOND: f64 = 2.0;
/// A step is at most this fraction of the limit, so that a low limit does not follow single responses.
const MAX_STEP_FRACTION: f64 = 0.08;
const MIN_REQUESTS_PER_SECOND: f64 = 3.0;
/// The limit is removed after this long without a throttled response that it should have prevented.
const LIMIT_LIFETIME: Duration = Duration::from_secs(3);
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
            self.limits.retain(|_, limit| now < limit.last_response + CLEANUP_INTERVAL);
            self.next_cleanup = Some(now + CLEANUP_INTERVAL);
        }
        let limit = self.limits.entry(request.hash_prefix()).or_insert_with(|| RateLimit::new(now));
        limit.pacing.take_if(|pacing| pacing.expiry <= now);
        limit
    }
}

pub(super) struct RateLimit {
    last_response: Instant,
    /// The time that the counts cover.
    observed_seconds: f64,
    response_count: f64,
    throttled_count: f64,
    pacing: Option<Pacing>,
}

struct Pacing {
    requests_per_second: f64,
    next_slot: Instant,
    expiry: Instant,
}

impl RateLimit {
    fn new(now: Instant) -> Self {
        Self {
            last_response: now,
            observed_seconds: 0.0,
            response_count: 0.0,
            throttled_count: 0.0,
            pacing: None,
        }
    }

    pub fn is_active(&self) -> bool {
        self.pacing.is_some()
    }

    /// Returns how far the requests sent so far are ahead of the limit.
    pub fn get_debt(&self, now: Instant) -> Duration {
        self.pacing.as_ref().map_or(Duration::ZERO, |pacing| pacing.next_slot.duration_since(now))
    }

    pub fn reserve_slot(&mut self, now: Instant) {
        if let Some(pacing) = &mut self.pacing {
            let interval = Duration::from_secs_f64(1.0 / pacing.requests_per_second);
            // Head requests take slots without waiting, and must not raise the debt without bound.
            pacing.next_slot = (pacing.next_slot.max(now) + interval).min(now + LIMIT_LIFETIME);
        }
    }

    pub fn record_response(&mut self, now: Instant, is_throttled: bool) {
        let gap = now - std::mem::replace(&mut self.last_response, now);
        let decay = (-gap.div_duration_f64(DECAY_TIME) - DECAY_RESPONSE_COUNT.recip()).exp();
        self.observed_seconds = self.observed_seconds * decay + gap.min(DECAY_TIME).as_secs_f64();
        self.response_count = self.response_count * decay + 1.0;
        self.throttled_count = self.throttled_count * decay + f64::from(is_throttled);
        let seconds = self.observed_seconds.max(MIN_OBSERVED_SECONDS);
        if let Some(pacing) = &mut self.pacing {
            pacing.adjust_rate(now, is_throttled, (self.response_count - self.throttled_count) / seconds);
        } else if self.throttled_count > SPORADIC_COUNT.max(SPORADIC_FRACTION * self.response_count) {
            let requests_per_second = self.response_count / seconds;
            self.pacing = Some(Pacing { requests_per_second, next_slot: now, expiry: now + LIMIT_LIFETIME });
        }
    }
}

impl Pacing {
    fn adjust_rate(&mut self, now: Instant, is_throttled: bool, accepted_rate: f64) {
        let step = STEP_REQUESTS_PER_SECOND.min(MAX_STEP_FRACTION * self.requests_per_second);
        let is_in_use = self.next_slot > now;
        if is_throttled {
            // Retries run ahead of the limit, so without a floor they would drive it to zero.
            let floor = ((1.0 + EXCESS_RATIO) * accepted_rate).min(self.requests_per_second);
            self.requests_per_second =
                (self.requests_per_second - step).max(floor).max(MIN_REQUESTS_PER_SECOND);
            if is_in_use {
                self.expiry = now + LIMIT_LIFETIME;
            }
        } else if is_in_use {
            self.requests_per_second += EXCESS_RATIO * step;
        }
    }
}
