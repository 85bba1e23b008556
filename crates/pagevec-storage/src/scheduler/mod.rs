//! Decides when each store request is sent, repeated, hedged or abandoned.
//!
//! `journal/store-scheduler.md` has the measurements behind the constants.

mod admission;
mod latency;
mod prefix_health;
mod rate_limit;
mod request;
mod telemetry;
#[cfg(test)]
mod tests;

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use self::admission::Admission;
pub(crate) use self::latency::TransferLatencyTracker;
use self::prefix_health::PrefixHealthMap;
use self::rate_limit::RateLimits;
pub use self::request::Priority;
pub(crate) use self::request::{Request, RequestKind};
pub(crate) use self::telemetry::Telemetry;
use crate::{Budget, Environment, StoreError, send_hedged};

const MAX_ATTEMPT_COUNT: u32 = 10;
const INITIAL_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// A read round is refused if the debt of one of its prefixes exceeds this.
const MAX_ADMITTED_DEBT: Duration = Duration::from_millis(100);
/// Such a refusal affects other queries only if most prefixes were impaired within this time.
const PREFIX_HEALTH_PERIOD: Duration = Duration::from_secs(3);

pub(crate) struct Scheduler {
    environment: Environment,
    /// In-flight bytes by priority, so that bulk traffic cannot occupy the capacity of queries.
    in_flight_bytes: [Semaphore; Priority::ALL.len()],
    state: Mutex<State>,
    telemetry: Telemetry,
}

struct State {
    rate_limits: RateLimits,
    prefix_health: PrefixHealthMap,
    admission: Admission,
    read_latency: TransferLatencyTracker,
    write_latency: TransferLatencyTracker,
    retry_budget: Budget,
    hedge_budget: Budget,
    /// The latest start of a read that has succeeded.
    last_successful_read_start: Option<Instant>,
    /// The latest start of a query's read that has timed out.
    last_timed_out_read_start: Option<Instant>,
    /// The attempts that have timed out or were throttled.
    congested_attempt_count: u64,
}

impl State {
    fn select_latency_tracker(&mut self, request: &Request) -> &mut TransferLatencyTracker {
        if request.operation.is_write() { &mut self.write_latency } else { &mut self.read_latency }
    }
}

impl Scheduler {
    pub fn new(environment: Environment, telemetry: Telemetry) -> Self {
        let state = State {
            rate_limits: RateLimits::default(),
            prefix_health: PrefixHealthMap::default(),
            admission: Admission::new(),
            read_latency: TransferLatencyTracker::default(),
            write_latency: TransferLatencyTracker::default(),
            retry_budget: Budget::new(0.5, 100.0),
            hedge_budget: Budget::new(0.1, 20.0),
            last_successful_read_start: None,
            last_timed_out_read_start: None,
            congested_attempt_count: 0,
        };
        Self {
            environment,
            in_flight_bytes: Priority::ALL
                .map(|priority| Semaphore::new(priority.get_max_in_flight_bytes() as usize)),
            state: Mutex::new(state),
            telemetry,
        }
    }

    /// Runs `attempt` until it succeeds, fails permanently, or exhausts the deadline or the retry budget.
    pub async fn execute<T, F>(&self, request: Request<'_>, attempt: impl Fn() -> F) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        self.execute_with_timeout_handler(request, attempt, || ()).await
    }

    /// Like [`Self::execute`], and calls `handle_timeout` after each attempt that has timed out.
    pub async fn execute_with_timeout_handler<T, F>(
        &self,
        request: Request<'_>,
        attempt: impl Fn() -> F,
        handle_timeout: impl Fn(),
    ) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        let start = Instant::now();
        let result =
            self.run_attempts(&request, start + request.compute_timeout(), attempt, handle_timeout).await;
        self.telemetry.record_operation(&request, start.elapsed());
        result
    }

    async fn run_attempts<T, F>(
        &self,
        request: &Request<'_>,
        deadline: Instant,
        attempt: impl Fn() -> F,
        handle_timeout: impl Fn(),
    ) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        let mut permit = Some(self.acquire_permit(request, deadline).await?);
        let mut attempt_count = 0;
        loop {
            self.wait_for_rate_limit(request, deadline, &mut permit).await?;
            if permit.is_none() {
                permit = Some(self.acquire_permit(request, deadline).await?);
            }
            attempt_count += 1;
            let attempt_start = Instant::now();
            let error = match self.send_attempt(request, &attempt).await {
                Err(error) if error.is_transient() && request.operation != RequestKind::Swap => error,
                result => return result,
            };
            if attempt_start.elapsed() >= request.compute_attempt_timeout() {
                handle_timeout();
            }
            let backoff = INITIAL_BACKOFF.saturating_mul(1 << (attempt_count - 1)).min(MAX_BACKOFF);
            let retry_time = Instant::now() + self.environment.add_jitter(backoff);
            if attempt_count == MAX_ATTEMPT_COUNT
                || retry_time >= deadline
                || !self.try_start_retry(request, &error)
            {
                return Err(error);
            }
            permit.take_if(|_| matches!(error, StoreError::Throttled { .. }));
            sleep_until(retry_time).await;
        }
    }

    async fn acquire_permit(
        &self,
        request: &Request<'_>,
        deadline: Instant,
    ) -> Result<SemaphorePermit<'_>, StoreError> {
        let semaphore = &self.in_flight_bytes[request.priority.get_index()];
        let Ok(Ok(permit)) = timeout_at(deadline, semaphore.acquire_many(request.compute_charge())).await
        else {
            return Err(StoreError::Throttled { message: format!("{request} found no free connection") });
        };
        Ok(permit)
    }

    fn try_start_retry(&self, request: &Request, error: &StoreError) -> bool {
        // The rate limit already bounds the retries of throttled requests.
        let is_allowed =
            matches!(error, StoreError::Throttled { .. }) || self.state.lock().retry_budget.try_spend();
        if is_allowed {
            tracing::debug!(%request, %error, "retrying");
            self.telemetry.retries.increment(1);
        }
        is_allowed
    }

    /// Releases `permit` before it waits, because the requests of other prefixes need it.
    async fn wait_for_rate_limit(
        &self,
        request: &Request<'_>,
        deadline: Instant,
        permit: &mut Option<SemaphorePermit<'_>>,
    ) -> Result<(), StoreError> {
        let deferral_end = Instant::now() + request.priority.get_max_deferral();
        loop {
            let now = Instant::now();
            let (delay, is_deferred) = {
                let rate_limits = &mut self.state.lock().rate_limits;
                let limit = rate_limits.get_or_insert(request, now);
                let delay = limit.get_debt(now).saturating_sub(request.priority.get_allowed_debt());
                if !delay.is_zero() && now + delay >= deadline {
                    return Err(StoreError::Throttled { message: format!("{request} would wait {delay:?}") });
                }
                let is_deferred = !delay.is_zero() && now < deferral_end;
                if !is_deferred {
                    limit.reserve_slot(now);
                }
                (delay, is_deferred)
            };
            if !delay.is_zero() {
                *permit = None;
                sleep(delay).await;
            }
            if !is_deferred {
                return Ok(());
            }
        }
    }

    /// Sends one attempt, and a second if the first is slower than usual. The first definite result wins.
    async fn send_attempt<T, F>(
        &self,
        request: &Request<'_>,
        attempt: &impl Fn() -> F,
    ) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        let first = pin!(self.send_once(request, attempt()));
        if !request.is_hedged() {
            return first.await;
        }
        let start = Instant::now();
        let hedge_delay =
            self.state.lock().select_latency_tracker(request).get_hedge_delay(request.byte_count);
        let trigger = async {
            sleep_until(start + hedge_delay).await;
            if !self.try_start_hedge(request, start) {
                std::future::pending().await
            }
        };
        let is_final = |result: &Result<T, StoreError>| !result.as_ref().is_err_and(StoreError::is_transient);
        let result = send_hedged(first, trigger, || self.send_once(request, attempt()), is_final).await;
        if result.is_ok() {
            self.state
                .lock()
                .select_latency_tracker(request)
                .record_latency(start.elapsed(), request.byte_count);
        }
        result
    }

    fn try_start_hedge(&self, request: &Request, start: Instant) -> bool {
        let mut state = self.state.lock();
        let is_allowed = !state.select_latency_tracker(request).record_overdue_request(start)
            && !state.rate_limits.get_or_insert(request, Instant::now()).is_active()
            && state.hedge_budget.try_spend();
        self.telemetry.hedges.increment(is_allowed.into());
        is_allowed
    }

    async fn send_once<T>(
        &self,
        request: &Request<'_>,
        attempt: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        self.telemetry.record_attempt(request);
        let (start, attempt_timeout) = (Instant::now(), request.compute_attempt_timeout());
        let result = timeout(attempt_timeout, attempt).await.unwrap_or_else(|_| {
            Err(StoreError::Unavailable { message: format!("{request} timed out after {attempt_timeout:?}") })
        });
        let now = Instant::now();
        let mut state = self.state.lock();
        if request.priority == Priority::Query && request.operation == RequestKind::Get {
            let has_failed = result.as_ref().is_err_and(StoreError::is_transient);
            state.prefix_health.record_attempt(request.hash_prefix(), start, has_failed);
        }
        match &result {
            Err(StoreError::Throttled { .. }) => {
                let limit = state.rate_limits.get_or_insert(request, now);
                limit.record_response(now, true);
                // A prefix with a limit gets no hedges, and must not use up those of the others.
                if !limit.is_active() {
                    state.hedge_budget.try_spend();
                }
                state.congested_attempt_count += 1;
                self.telemetry.throttled_attempts.increment(1);
            }
            Err(StoreError::Unavailable { .. }) => {
                if request.priority == Priority::Query && now - start >= attempt_timeout {
                    state.last_timed_out_read_start = state.last_timed_out_read_start.max(Some(start));
                }
                state.congested_attempt_count += u64::from(now - start >= attempt_timeout);
                state.admission.record_failure(now);
                self.telemetry.failed_attempts.increment(1);
            }
            _ => {
                state.rate_limits.get_or_insert(request, now).record_response(now, false);
                let tracker = state.select_latency_tracker(request);
                if now - start <= tracker.get_hedge_delay(request.byte_count) {
                    tracker.record_timely_attempt();
                }
                if request.operation == RequestKind::Get {
                    state.last_successful_read_start = state.last_successful_read_start.max(Some(start));
                }
                state.admission.record_success();
                state.retry_budget.record_success();
                state.hedge_budget.record_success();
            }
        }
        result
    }

    pub fn count_congested_attempts(&self) -> u64 {
        self.state.lock().congested_attempt_count
    }

    pub fn has_timed_out_reads(&self) -> bool {
        let state = self.state.lock();
        state.last_timed_out_read_start > state.last_successful_read_start
    }

    /// Returns whether a read that began at `start` or later has succeeded.
    pub fn has_successful_read_since(&self, start: Instant) -> bool {
        self.state.lock().last_successful_read_start >= Some(start)
    }

    pub fn are_most_prefixes_timely(&self, start: Instant) -> bool {
        self.state.lock().prefix_health.are_most_timely(start)
    }

    pub fn is_prefix_throttled(&self, key: &str) -> bool {
        self.state.lock().rate_limits.get_or_insert(&Request::for_query_read(key), Instant::now()).is_active()
    }

    pub fn check_admission(&self) -> Result<(), StoreError> {
        let result =
            self.state.lock().admission.check_query(Instant::now(), || self.environment.draw_fraction());
        self.telemetry.refused_queries.increment(result.is_err().into());
        result
    }

    pub fn check_read_admission(&self, keys: impl IntoIterator<Item: AsRef<str>>) -> Result<(), StoreError> {
        let now = Instant::now();
        let mut state = self.state.lock();
        for key in keys {
            let key = key.as_ref();
            let debt = state.rate_limits.get_or_insert(&Request::for_query_read(key), now).get_debt(now);
            if debt > MAX_ADMITTED_DEBT {
                if !state.prefix_health.are_most_timely(now - PREFIX_HEALTH_PERIOD) {
                    state.admission.record_refusal();
                }
                self.telemetry.refused_queries.increment(1);
                let message = format!("the prefix of {key} is {debt:?} ahead of its rate limit");
                return Err(StoreError::Throttled { message });
            }
        }
        Ok(())
    }
}
