//! One limit on the running queries of a node. It falls while they queue, and rises otherwise.
//!
//! A query mostly waits for the store, so no fixed limit suits every machine and namespace. A high latency is no
//! evidence of a queue either, because a slow store or a cold segment causes it at any load. See
//! `journal/queue-detection.md`.

mod latency_trend;
mod running_counts;

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::{Cluster, MemberState};
use pagevec_error::{Error, ErrorCode, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::latency_trend::{LatencyTrend, MAX_QUEUED_LATENCY};
use self::running_counts::RunningCounts;
use crate::query_waits::{get_query_waits, mark_query_spared, track_query};
use crate::run_queue::RunQueueMonitor;
use crate::scope::TenantId;

/// The limit falls to the number of queries that the node finishes in this time. By Little's law, that is then their
/// mean latency, wherever they queue.
const TARGET_LATENCY: Duration = Duration::from_millis(200);
/// If most searches stay slow for this long, refusals do not help, and the limit is lifted.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// That time is at least this multiple of the recent read latency. A queue takes its own delay to drain, as long again to
/// show that, and longer while other nodes still fill it.
const DRAIN_LATENCY_FACTOR: u32 = 4;
/// The times in which the limit halves while queries queue, and doubles otherwise.
const HALVING_DURATION: Duration = Duration::from_millis(250);
const DOUBLING_DURATION: Duration = Duration::from_secs(4);
/// The limit is also lifted after this long without evidence of a queue. Using over half of the limit counts as
/// evidence, because random arrivals can leave a second without a refusal even at 1.5 times the capacity.
const RELEASE_DELAY: Duration = Duration::from_secs(1);
/// Only queries reveal a remote queue, so its limit also stays for this many of them.
const RELEASE_ARRIVAL_COUNT: u32 = 16;
/// The nodes share their queues, so each one's minimum limit is its fraction of this, from 1 to the next constant.
const MIN_CLUSTER_LIMIT: usize = 64;
const SMALL_CLUSTER_MIN_LIMIT: usize = 32;
/// Random arrivals cause this many running queries even at 10 queries/s, so fewer do not explain a local queue.
const MIN_QUEUED_QUERY_COUNT: usize = 6;
/// The tasks per worker thread in the runtime's global queue that count as a backlog.
const BACKLOG_TASKS_PER_THREAD: usize = 128;
/// A search of this age is cancelled under overload. Its timer waits in the run queue of its coordinator, so the rest of
/// a second is left for that.
const SHEDDING_AGE: Duration = Duration::from_millis(750);
/// The same for a search that waits for its reads, which are its last step.
const READ_SHEDDING_AGE: Duration = Duration::from_millis(900);
const SHEDDING_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Counts the running queries of a node.
pub struct Admission {
    max_limit: usize,
    run_queue: RunQueueMonitor,
    state: Mutex<State>,
    limit_gauge: metrics::Gauge,
}

struct State {
    running_count: usize,
    running_counts_by_tenant: RunningCounts<TenantId>,
    running_counts_by_key: RunningCounts<u64>,
    /// The finished queries, each with a weight that decays with the time constant [`TARGET_LATENCY`].
    finished_count: f64,
    /// It is infinite unless there has been a queue.
    limit: f64,
    min_limit: usize,
    last_evidence: Option<Instant>,
    /// Whether the current limit is due to a queue outside this node, of which only the latency tells.
    has_remote_evidence: bool,
    updated_at: Instant,
    latency_trend: LatencyTrend,
    /// Since when most searches have been slow while the limit was in force.
    slow_since: Option<Instant>,
    last_success: Option<Instant>,
    /// The queries that have arrived since `last_evidence`.
    arrival_count: u32,
}

/// The right to run one request. It is taken before the request is parsed, so that a refusal is cheap.
pub struct QueryPermit {
    admission: Arc<Admission>,
    pub(super) tenant_id: TenantId,
    query_count: usize,
    /// The error of the store's circuit breaker at the admission.
    pub(super) store_outage: Option<Error>,
}

impl QueryPermit {
    /// Fails during an outage of the store. Call it as soon as the request is known to need the store.
    pub fn check_store_access(&self) -> Result<()> {
        self.store_outage.clone().map_or(Ok(()), Err)
    }

    /// Counts the request as `query_count` queries. It needs room for only one, because it would otherwise starve under a
    /// limit. The others then delay further admissions.
    pub(super) fn grow_to(&mut self, query_count: usize) -> Result<()> {
        if query_count > self.query_count {
            let mut state = self.admission.state.lock();
            self.admission.check_limit(&mut state, self.tenant_id, self.query_count)?;
            state.add_running_queries(self.tenant_id, query_count - self.query_count);
            self.query_count = query_count;
        }
        Ok(())
    }

    /// Keeps the request from counting as finished. Otherwise quick refusals would raise the limit.
    pub(super) fn discount_request(&self) {
        self.admission.state.lock().finished_count -= self.query_count as f64;
    }

    /// Runs `query` and records its latency. Cancelling old queries empties a queue that formed before the limit fell.
    pub(crate) async fn run_query<T>(&self, query: impl Future<Output = Result<T>> + Unpin) -> Result<T> {
        track_query(async {
            let result = tokio::select! {
                biased;
                result = query => result,
                error = self.wait_for_shedding() => Err(error),
            };
            let waits = get_query_waits();
            let latency = waits.compute_latency();
            let has_failed = result.is_err() && (latency >= SHEDDING_AGE || waits.is_sheddable);
            if has_failed {
                self.discount_request();
            }
            // Refusing other queries would not speed up a prefix that is slow or throttled by itself.
            let has_slow_prefix =
                waits.has_timely_store && waits.longest_read_round > Some(MAX_QUEUED_LATENCY);
            // Queries without reads would hide a queue of reads.
            if !has_slow_prefix && (has_failed || result.is_ok() && waits.longest_read_round.is_some()) {
                let mut state = self.admission.state.lock();
                state.record_search(latency, waits.longest_read_round.unwrap_or_default(), has_failed);
            }
            result
        })
        .await
    }

    async fn wait_for_shedding(&self) -> Error {
        sleep(SHEDDING_AGE).await;
        let cause = loop {
            let waits = get_query_waits();
            if waits.compute_latency() >= if waits.is_reading() { READ_SHEDDING_AGE } else { SHEDDING_AGE } {
                if waits.is_sheddable {
                    break "needs a replica that is overloaded, or that is loading the segments of lost nodes";
                }
                let (should_shed, is_overloaded) = {
                    let state = self.admission.state.lock();
                    (state.should_shed(self.query_count), state.is_overloaded())
                };
                if should_shed {
                    break "runs on an overloaded node";
                } else if is_overloaded {
                    // The decision under overload is final, since a later one would delay the refusal.
                    mark_query_spared();
                    return std::future::pending().await;
                }
            }
            sleep(SHEDDING_CHECK_INTERVAL).await;
        };
        Error::new(ErrorCode::Overloaded, format!("the query has taken over {SHEDDING_AGE:?}, and {cause}"))
    }
}

impl Drop for QueryPermit {
    fn drop(&mut self) {
        let mut state = self.admission.state.lock();
        state.remove_running_queries(self.tenant_id, self.query_count);
        state.finished_count += self.query_count as f64;
    }
}

impl Admission {
    pub fn new(max_limit: usize) -> Arc<Self> {
        let state = Mutex::new(State {
            running_count: 0,
            running_counts_by_tenant: RunningCounts::default(),
            running_counts_by_key: RunningCounts::default(),
            finished_count: 0.0,
            limit: f64::INFINITY,
            min_limit: SMALL_CLUSTER_MIN_LIMIT,
            last_evidence: None,
            has_remote_evidence: false,
            updated_at: Instant::now(),
            latency_trend: LatencyTrend::default(),
            slow_since: None,
            last_success: None,
            arrival_count: 0,
        });
        let limit_gauge = metrics::gauge!("pagevec_query_limit");
        limit_gauge.set(max_limit as f64);
        Arc::new(Self { max_limit, run_queue: RunQueueMonitor::default(), state, limit_gauge })
    }

    pub fn admit_query(self: &Arc<Self>, cluster: &Cluster, tenant_id: TenantId) -> Result<QueryPermit> {
        let has_run_queue = self.run_queue.measure_standing_queue(cluster, tokio::task::yield_now).is_some();
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.min_limit =
            (MIN_CLUSTER_LIMIT / cluster.get_members().len().max(1)).clamp(1, SMALL_CLUSTER_MIN_LIMIT);
        // Until a node is active, its queries queue for the segments that it is loading.
        let has_local_queue = state.running_count
            >= state.min_limit.max(MIN_QUEUED_QUERY_COUNT.min(state.limit as usize))
            && (has_run_queue || has_backlog() || cluster.get_local_member().state < MemberState::Active);
        state.update_limit(has_local_queue, now);
        self.check_limit(&mut state, tenant_id, 0)?;
        state.add_running_queries(tenant_id, 1);
        Ok(QueryPermit { admission: self.clone(), tenant_id, query_count: 1, store_outage: None })
    }

    /// Fails unless a request that counts as `own_count` running queries has room beside the others.
    fn check_limit(&self, state: &mut State, tenant_id: TenantId, own_count: usize) -> Result<()> {
        let other_count = state.running_count - own_count;
        let limit = self.max_limit.min(state.limit as usize);
        self.limit_gauge.set(limit as f64);
        if other_count >= limit && other_count - state.count_excess_of_other_tenant(tenant_id, limit) >= limit
        {
            state.record_evidence(Instant::now());
            let message = format!("the node is running its current limit of {limit} queries");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }

    /// Records that a read has timed out. After slow reads that is evidence, seconds before its search fails.
    pub fn record_read_timeout(&self) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.latency_trend.has_slow_reads() {
            state.record_read_queue(now, now);
        }
    }
}

/// The requests that arrived during a pause would all be admitted before a probe has shown a standing queue.
fn has_backlog() -> bool {
    let metrics = tokio::runtime::Handle::current().metrics();
    metrics.global_queue_depth() > BACKLOG_TASKS_PER_THREAD * metrics.num_workers()
}

impl State {
    fn add_running_queries(&mut self, tenant_id: TenantId, query_count: usize) {
        self.running_count += query_count;
        self.running_counts_by_tenant.add_queries(tenant_id, query_count);
        self.running_counts_by_key.add_queries(tenant_id.principal_hash, query_count);
    }

    fn remove_running_queries(&mut self, tenant_id: TenantId, query_count: usize) {
        self.running_count -= query_count;
        self.running_counts_by_tenant.remove_queries(tenant_id, query_count);
        self.running_counts_by_key.remove_queries(tenant_id.principal_hash, query_count);
    }

    /// Returns the running queries that do not count against `tenant_id`. A key can divide its load among any number of tenants.
    fn count_excess_of_other_tenant(&self, tenant_id: TenantId, limit: usize) -> usize {
        let key_excess = self.running_counts_by_key.count_excess_of_other(tenant_id.principal_hash, limit);
        key_excess.max(self.running_counts_by_tenant.count_excess_of_other(tenant_id, limit))
    }

    fn has_evidence(&self, now: Instant) -> bool {
        let lacks_samples = self.has_remote_evidence && self.arrival_count < RELEASE_ARRIVAL_COUNT;
        self.last_evidence.is_some_and(|time| now - time < RELEASE_DELAY || lacks_samples)
    }

    fn record_evidence(&mut self, now: Instant) {
        self.last_evidence = Some(now);
        self.arrival_count = 0;
    }

    fn record_read_queue(&mut self, now: Instant, slow_since: Instant) {
        self.record_evidence(now);
        self.latency_trend.record_read_queue();
        self.has_remote_evidence = true;
        self.slow_since = Some(slow_since);
    }

    /// A request of `query_count` queries is spared beside fewer than `min_limit` others, so that some finish even if all are slow.
    fn should_shed(&self, query_count: usize) -> bool {
        self.is_overloaded() && self.running_count - query_count >= self.min_limit
    }

    fn is_overloaded(&self) -> bool {
        self.limit.is_finite() && self.has_evidence(Instant::now())
    }

    fn record_search(&mut self, latency: Duration, read_latency: Duration, has_failed: bool) {
        let now = Instant::now();
        if let Some((interval, is_evidence)) =
            self.latency_trend.record_search(latency, read_latency, has_failed)
        {
            self.has_remote_evidence = is_evidence || self.has_remote_evidence && self.has_evidence(now);
            if is_evidence {
                self.record_evidence(now);
            }
            let is_slow = self.has_remote_evidence && 2 * interval.slow_count > interval.search_count;
            self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));
            if is_slow && self.latency_trend.has_slow_reads() {
                self.latency_trend.record_read_queue();
            }
        }
        if !has_failed {
            self.last_success = Some(now);
            if self.limit < SMALL_CLUSTER_MIN_LIMIT as f64
                && latency <= MAX_QUEUED_LATENCY
                && self.latency_trend.is_recovering(read_latency)
            {
                // A stall of the store leaves a limit of 1, and a queue of reads that recurs is noticed at once.
                self.limit += 1.0;
            } else if latency < TARGET_LATENCY {
                // Doubling alone would leave a small limit within the variation of random arrivals for seconds.
                self.limit += 1.0 / self.limit;
            }
        } else if read_latency >= READ_SHEDDING_AGE && self.last_success < Some(now - read_latency) {
            // While all reads time out, lifting the limit gains no success. The next search may take as long to fail.
            self.record_read_queue(now, now + latency);
        }
    }

    fn update_limit(&mut self, has_local_queue: bool, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.arrival_count = self.arrival_count.saturating_add(1);
        self.finished_count *= (-elapsed.div_duration_f64(TARGET_LATENCY)).exp();
        let compute_drain_timeout =
            || DRAIN_TIMEOUT.max(DRAIN_LATENCY_FACTOR * self.latency_trend.get_max_read_latency());
        if self.slow_since.take_if(|start| now - *start >= compute_drain_timeout()).is_some() {
            self.last_evidence = None;
            self.latency_trend.accept_read_latency();
        }
        if has_local_queue || self.has_evidence(now) && 2.0 * self.running_count as f64 > self.limit {
            self.record_evidence(now);
        }
        let limit = if !self.has_evidence(now) {
            f64::INFINITY
        } else if has_local_queue || self.slow_since.is_some() {
            self.limit.min(self.running_count as f64) / elapsed.div_duration_f64(HALVING_DURATION).exp2()
        } else {
            self.limit * elapsed.div_duration_f64(DOUBLING_DURATION).exp2()
        };
        // A link to the store may carry fewer than `min_limit` queries per node.
        let is_draining_reads = self.slow_since.is_some() && self.latency_trend.has_read_queue();
        let min_limit = if is_draining_reads { 1 } else { self.min_limit };
        self.limit = limit.max(self.finished_count).max(min_limit as f64);
    }
}

#[cfg(test)]
mod tests;
