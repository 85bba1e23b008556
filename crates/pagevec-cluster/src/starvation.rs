//! Detecting that the machine gives the local node too little CPU time, while its peers have enough.
//!
//! Such a node answers pings and writes its heartbeats, but delays everything that waits for its roles. It is *starved* if
//! its timers are late although it uses little CPU time. A node that its own work saturates is not, because that work would
//! move with its roles. See `journal/bugs/starved-node-keeps-its-roles.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::directory::EXPIRY_LISTING_COUNT;
use crate::{Cluster, Health, Member, MemberState, NodeId, Role, Rpc};

/// The mean delay of the timers of a starved node is at least this, and this multiple of that of most probed peers.
const MIN_STARVED_DELAY: Duration = Duration::from_millis(20);
const PEER_DELAY_FACTOR: u32 = 3;
/// A starved node uses less than this fraction of the time of its cores.
const MAX_STARVED_UTILIZATION: f64 = 0.5;
/// The timers of an idle node can be this late, because of their resolution.
const MAX_IDLE_DELAY: Duration = Duration::from_millis(3);
const MAX_IDLE_UTILIZATION: f64 = 0.01;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const MEASUREMENT_DURATION: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A node without its roles and its traffic may not seem starved. So the validity of its reports doubles each time that it
/// is starved again, up to this multiple.
const MAX_VALIDITY_FACTOR: u32 = 8;
/// See [`Cluster::was_recently_starved`].
const REPORT_RETENTION: Duration = Duration::from_secs(3600);

/// Asks a peer for the mean delay of its timers. A starved peer replies `None`.
#[derive(Clone, Serialize, Deserialize)]
struct MeasureTimerDelay;

impl Rpc for MeasureTimerDelay {
    const METHOD: &'static str = "cluster.measure_timer_delay";
    type Reply = Option<Duration>;
}

/// Tells a node that the sender, which may be that node, counts as starved for `validity`.
#[derive(Clone, Serialize, Deserialize)]
struct ReportStarvation {
    id: NodeId,
    validity: Duration,
}

impl Rpc for ReportStarvation {
    const METHOD: &'static str = "cluster.report_starvation";
    type Reply = ();
}

/// The last report of the local node.
#[derive(Clone, Copy)]
struct LocalReport {
    expiry_time: Instant,
    validity: Duration,
    /// Whether an earlier check has had the same result.
    is_confirmed: bool,
}

#[derive(Default)]
pub(crate) struct StarvationState {
    /// The time until which each node counts as starved.
    expiry_times: RwLock<FxHashMap<NodeId, Instant>>,
    local_report: Mutex<Option<LocalReport>>,
    is_check_requested: AtomicBool,
    check_lock: Arc<tokio::sync::Mutex<()>>,
}

/// How the local node was scheduled in a period.
struct Measurement {
    timer_delay: Duration,
    utilization: f64,
}

impl Measurement {
    fn is_starved(&self) -> bool {
        self.timer_delay >= MIN_STARVED_DELAY && self.utilization < MAX_STARVED_UTILIZATION
    }

    /// Whether the node's own work does not explain the delay. A single timer of a starved node is often far less late
    /// than the mean.
    fn has_unexplained_delay(&self) -> bool {
        let load = self.utilization / MAX_STARVED_UTILIZATION;
        load < 1.0 && self.timer_delay > MIN_STARVED_DELAY.mul_f64(load).max(MAX_IDLE_DELAY)
    }
}

impl Cluster {
    /// Whether `member` has reported that it gets too little CPU time while its peers have enough.
    pub fn is_starved(&self, member: &Member) -> bool {
        self.is_node_starved(member.id)
    }

    /// Whether `member` was starved within the last hour, and so may be again as soon as it has work.
    pub fn was_recently_starved(&self, member: &Member) -> bool {
        self.starvation
            .expiry_times
            .read()
            .get(&member.id)
            .is_some_and(|time| time.elapsed() < REPORT_RETENTION)
    }

    fn is_node_starved(&self, id: NodeId) -> bool {
        self.starvation.expiry_times.read().get(&id).is_some_and(|&expiry_time| Instant::now() < expiry_time)
    }

    /// Whether clients should use the other query nodes, because two checks have found this one starved, and the healthy
    /// ones are at least as many as the starved ones.
    pub fn should_refuse_traffic(&self) -> bool {
        let report = *self.starvation.local_report.lock();
        report.is_some_and(|report| report.is_confirmed && Instant::now() < report.expiry_time) && {
            let nodes = self.list_members_with_role(Role::Query);
            let (starved_nodes, other_nodes): (Vec<_>, Vec<_>) =
                nodes.iter().partition(|node| self.is_starved(node));
            let healthy_nodes = other_nodes.into_iter().filter(|node| {
                node.state == MemberState::Active
                    && self.get_health(node) != Health::Suspected
                    && !self.is_disconnected(node)
            });
            starved_nodes.iter().any(|node| self.is_local(node))
                && healthy_nodes.count() >= starved_nodes.len()
        }
    }

    /// Makes the next heartbeat check for starvation, because tasks queue for the threads of this node.
    pub fn request_starvation_check(&self) {
        self.starvation.is_check_requested.store(true, Ordering::Relaxed);
    }

    pub(crate) fn register_starvation_handlers(self: &Arc<Self>) {
        self.register_method(self, async |cluster, MeasureTimerDelay| {
            let measurement = cluster.measure_timers(SAMPLE_INTERVAL, MEASUREMENT_DURATION).await;
            Ok((!cluster.is_node_starved(cluster.local_id)).then_some(measurement.timer_delay))
        });
        self.register_method(self, async |cluster, ReportStarvation { id, validity }| {
            let (mut expiry_times, now) = (cluster.starvation.expiry_times.write(), Instant::now());
            expiry_times.retain(|_, expiry_time| expiry_time.elapsed() < REPORT_RETENTION);
            expiry_times.insert(id, now + validity);
            Ok(())
        });
    }

    /// Sleeps for `duration`, and then starts a check if there is a sign of starvation. So a healthy node sets no further timer.
    pub(crate) async fn sleep_and_check_starvation(self: &Arc<Self>, duration: Duration) {
        let measurement = self.measure_timers(duration, duration).await;
        let has_queue = self.starvation.is_check_requested.swap(false, Ordering::Relaxed)
            && measurement.utilization < MAX_STARVED_UTILIZATION;
        if measurement.has_unexplained_delay() || has_queue || self.is_node_starved(self.local_id) {
            self.start_starvation_check();
        }
    }

    /// Like [`Self::sleep_and_check_starvation`], for a second periodic timer. An idle node has no queue that shows its
    /// starvation, and each timer can expire just while the node runs.
    pub(crate) async fn sleep_and_check_idle_node(self: &Arc<Self>, duration: Duration) {
        let measurement = self.measure_timers(duration, duration).await;
        if measurement.utilization < MAX_IDLE_UTILIZATION
            && measurement.has_unexplained_delay()
            && !self.is_node_starved(self.local_id)
        {
            self.start_starvation_check();
        }
    }

    fn start_starvation_check(self: &Arc<Self>) {
        let Ok(guard) = self.starvation.check_lock.clone().try_lock_owned() else { return };
        let cluster = self.clone();
        self.spawn(async move {
            if cluster.measure_starvation().await {
                cluster.renew_local_report();
            }
            drop(guard);
            cluster.broadcast_local_report().await;
        });
    }

    /// Sleeps for `interval` repeatedly, until `duration` has passed.
    async fn measure_timers(&self, interval: Duration, duration: Duration) -> Measurement {
        let (start_time, initial_cpu_time) = (Instant::now(), self.environment.get_process_cpu_time());
        let mut timer_count = 0;
        while timer_count == 0 || start_time.elapsed() < duration {
            sleep(interval).await;
            timer_count += 1;
        }
        let elapsed = start_time.elapsed();
        let cpu_time = self.environment.get_process_cpu_time().saturating_sub(initial_cpu_time);
        Measurement {
            timer_delay: (elapsed / timer_count).saturating_sub(interval),
            utilization: cpu_time.div_duration_f64(elapsed * self.environment.count_usable_cores() as u32),
        }
    }

    /// Returns whether the local node is starved. It measures twice, so that a single pause does not count. The peers
    /// measure during the second period.
    async fn measure_starvation(self: &Arc<Self>) -> bool {
        let measure_timers = || self.measure_timers(SAMPLE_INTERVAL, MEASUREMENT_DURATION);
        if !measure_timers().await.is_starved() {
            return false;
        }
        let peers = self.list_probed_peers();
        let calls = join_all(peers.iter().map(|peer| self.call(peer, MeasureTimerDelay, CALL_TIMEOUT)));
        let (replies, measurement) = tokio::join!(biased; calls, measure_timers());
        let max_delay = MIN_STARVED_DELAY.min(measurement.timer_delay / PEER_DELAY_FACTOR);
        let fast_count = replies.into_iter().flatten().flatten().filter(|&delay| delay <= max_delay).count();
        measurement.is_starved() && 2 * fast_count > peers.len()
    }

    fn renew_local_report(&self) {
        if !self.is_node_starved(self.local_id) {
            tracing::warn!("this node gets much less CPU time than its peers; it hands over its roles");
        }
        let (mut report, now) = (self.starvation.local_report.lock(), Instant::now());
        let min_validity = self.heartbeat_interval * EXPIRY_LISTING_COUNT;
        let max_validity = MAX_VALIDITY_FACTOR * min_validity;
        let previous = report.filter(|previous| now < previous.expiry_time + max_validity);
        let validity = previous.map_or(min_validity, |LocalReport { expiry_time, validity, .. }| {
            if now < expiry_time { validity } else { max_validity.min(2 * validity) }
        });
        *report =
            Some(LocalReport { expiry_time: now + validity, validity, is_confirmed: previous.is_some() });
    }

    /// Sends the report after each check while it is valid, so that new members agree on the elections.
    async fn broadcast_local_report(self: &Arc<Self>) {
        let report = *self.starvation.local_report.lock();
        if let Some(validity) =
            report.and_then(|report| report.expiry_time.checked_duration_since(Instant::now()))
        {
            let report = ReportStarvation { id: self.local_id, validity };
            self.broadcast(self.get_members().to_vec(), report, CALL_TIMEOUT).await;
        }
    }
}
