//! Coordinators on a paused clock, whose reads share one first-in, first-out queue.

use std::fmt;
use std::ops::Range;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use object_store::memory::InMemory;
use pagevec_cluster::{ClusterConfig, MemoryNetwork, Role};
use pagevec_storage::{Environment, Store};
use tokio::sync::Semaphore;
use tokio::time::sleep_until;

use super::*;
use crate::query_waits::{mark_query_sheddable, time_long_scan, time_read_round};

/// The queue serves 1,000 queries per second.
const SERVER_COUNT: usize = 10;
const SERVICE_TIME: Duration = Duration::from_millis(10);
const UNQUEUED_LATENCY_MS: Range<u64> = 80..81;
const READ_COUNT: usize = 6;

struct Model {
    environment: Environment,
    coordinators: Vec<(Arc<Cluster>, Arc<Admission>)>,
    subquery_latency_ms: Mutex<Range<u64>>,
    unqueued_latency_ms: Mutex<Range<u64>>,
    servers: Semaphore,
}

/// The sorted latencies of the queries of one period.
#[derive(Default)]
struct Latencies {
    successful: Vec<Duration>,
    refused: Vec<Duration>,
}

impl fmt::Display for Latencies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, latencies) in [("successful", &self.successful), ("refused", &self.refused)] {
            if !latencies.is_empty() {
                let [p50, p99] = [50, 99].map(|percent| get_percentile(latencies, percent));
                write!(formatter, "{} {name} (p50 {p50:?}, p99 {p99:?}) ", latencies.len())?;
            }
        }
        Ok(())
    }
}

fn get_percentile(latencies: &[Duration], percent: usize) -> Duration {
    latencies[latencies.len() * percent / 100]
}

async fn start_clusters(node_count: usize) -> Vec<Arc<Cluster>> {
    let (environment, network) = (Environment::simulated(1), MemoryNetwork::new(Duration::ZERO));
    let store = Store::new(Arc::new(InMemory::new()), environment.clone());
    let mut clusters = Vec::new();
    for index in 0..node_count {
        let config = ClusterConfig::new(Role::Query, 1 << 30, format!("peer{index}:80"));
        let transport = network.bind(&format!("peer{index}:1"));
        let cluster = Cluster::start(config, store.clone(), environment.clone(), transport).await.unwrap();
        cluster.join().await.unwrap();
        cluster.set_state(MemberState::Active).await;
        clusters.push(cluster);
    }
    clusters
}

/// Returns when the last query has been sent. The result waits for the responses.
async fn offer_load(
    rate: u32,
    seconds: u32,
    run_query: impl Fn() -> BoxFuture<'static, Result<()>>,
) -> BoxFuture<'static, Latencies> {
    let (start, mut queries) = (Instant::now(), Vec::new());
    for index in 0..rate * seconds {
        sleep_until(start + Duration::from_secs(index.into()) / rate).await;
        let sent_at = Instant::now();
        queries.push(tokio::spawn(run_query().map(move |result| (result.is_ok(), sent_at.elapsed()))));
    }
    Box::pin(async move {
        let mut outcomes: Vec<_> = join_all(queries).await.into_iter().map(Result::unwrap).collect();
        outcomes.sort();
        let mut latencies = Latencies::default();
        for (is_ok, latency) in outcomes {
            if is_ok { &mut latencies.successful } else { &mut latencies.refused }.push(latency);
        }
        latencies
    })
}

impl Model {
    async fn start(node_count: usize) -> Arc<Self> {
        // A larger cluster has the same minimum limit, and takes long to connect.
        let clusters = start_clusters(node_count.min(MIN_CLUSTER_LIMIT / 2 + 1)).await;
        let clusters = clusters.into_iter().cycle().take(node_count);
        let coordinators = clusters.map(|cluster| (cluster, Admission::new(1024))).collect();
        Arc::new(Self {
            environment: Environment::simulated(1),
            coordinators,
            subquery_latency_ms: Mutex::new(0..1),
            unqueued_latency_ms: Mutex::new(UNQUEUED_LATENCY_MS),
            servers: Semaphore::new(SERVER_COUNT),
        })
    }

    fn draw_coordinator(&self) -> &(Arc<Cluster>, Arc<Admission>) {
        &self.coordinators[self.environment.draw_u64() as usize % self.coordinators.len()]
    }

    async fn run_query(self: Arc<Self>) -> Result<()> {
        let (cluster, admission) = self.draw_coordinator();
        let permit = admission.admit_query(cluster, TenantId::default())?;
        let search = async {
            let draw_latency = |latency_ms: &Mutex<Range<u64>>| {
                let Range { start, end } = *latency_ms.lock();
                Duration::from_millis(start + self.environment.draw_u64() % (end - start))
            };
            sleep(draw_latency(&self.subquery_latency_ms)).await;
            let _round = time_read_round(|_| false);
            let server = self.servers.acquire().await;
            sleep(SERVICE_TIME).await;
            drop(server);
            sleep((0..READ_COUNT).map(|_| draw_latency(&self.unqueued_latency_ms)).max().unwrap()).await;
            Ok(())
        };
        permit.run_query(search.boxed()).await
    }

    async fn offer_load(self: &Arc<Self>, rate: u32, seconds: u32) -> BoxFuture<'static, Latencies> {
        offer_load(rate, seconds, || self.clone().run_query().boxed()).await
    }
}

#[tokio::test(start_paused = true)]
async fn three_times_the_capacity_of_a_remote_queue_keeps_throughput_and_latency() {
    for node_count in [1, 4, 24, 64] {
        let model = Model::start(node_count).await;
        let before = model.offer_load(700, 5).await;
        let overload = model.offer_load(3000, 30).await;
        let recovery = model.offer_load(700, 3).await;
        let after = model.offer_load(700, 5).await;
        let (before, overload, _, after) = tokio::join!(before, overload, recovery, after);
        let (success_count, p99) = (overload.successful.len(), get_percentile(&overload.successful, 99));
        let shed_count = overload.refused.iter().filter(|latency| !latency.is_zero()).count();
        let case = format!("{node_count} nodes: {success_count} successful, p99 {p99:?}, {shed_count} shed");
        println!("{case}");
        assert!(success_count > 27_000 && p99 <= Duration::from_secs(1), "{case}");
        assert_eq!(get_percentile(&overload.refused, 90), Duration::ZERO, "{case}");
        for period in [before, after] {
            assert_eq!(period.refused.len(), 0, "{case}");
            assert!(get_percentile(&period.successful, 99) < Duration::from_millis(100), "{case}");
        }
        model.coordinators.iter().for_each(|(cluster, _)| cluster.stop());
    }
}

/// Each node gets under four queries per second, and a read that times out still occupies the link.
#[tokio::test(start_paused = true)]
async fn many_nodes_keep_half_of_their_throughput_on_a_saturated_link() {
    const READ_TIMEOUT: Duration = Duration::from_millis(1500);
    for (node_count, rate) in [(16, 60), (52, 200)] {
        let model = Model::start(node_count).await;
        let transfer_duration = Duration::from_secs(1) / (rate * 8 / 10);
        let link_idle_at = Arc::new(Mutex::new(Instant::now()));
        let run_query = || {
            let (model, link_idle_at) = (model.clone(), link_idle_at.clone());
            let search = async move {
                let _round = time_read_round(|_| false);
                let end = Instant::now().max(*link_idle_at.lock()) + transfer_duration;
                *link_idle_at.lock() = end;
                let result = tokio::time::timeout(READ_TIMEOUT, sleep_until(end)).await;
                result.map_err(|_| Error::new(ErrorCode::StoreUnavailable, "the read has timed out"))
            };
            let query = async move {
                let (cluster, admission) = model.draw_coordinator();
                let permit = admission.admit_query(cluster, TenantId::default())?;
                permit.run_query(search.boxed()).await
            };
            query.boxed()
        };
        let (onset, overload) =
            (offer_load(rate, 10, run_query).await, offer_load(rate, 60, run_query).await);
        let (_, overload) = tokio::join!(onset, overload);
        println!("{node_count} nodes: {overload}");
        assert!(overload.successful.len() >= overload.refused.len(), "{node_count} nodes: {overload}");
    }
}

#[tokio::test(start_paused = true)]
async fn single_stalls_refuse_nothing() {
    let model = Model::start(8).await;
    for _ in 0..5 {
        let stall = async {
            let _servers = model.servers.acquire_many(SERVER_COUNT as u32).await;
            sleep(Duration::from_millis(400)).await;
        };
        let (latencies, ()) = tokio::join!(biased; model.offer_load(200, 2), stall);
        assert_eq!(latencies.await.refused.len(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slight_overload_of_a_remote_queue_keeps_throughput_and_latency() {
    for node_count in [2, 60] {
        let latencies = Model::start(node_count).await.offer_load(1200, 30).await.await;
        println!("{latencies}");
        assert!(latencies.successful.len() > 27_000, "{latencies}");
        assert!(get_percentile(&latencies.successful, 99) <= Duration::from_secs(1), "{latencies}");
        assert_eq!(get_percentile(&latencies.refused, 99), Duration::ZERO, "{latencies}");
    }
}

#[tokio::test(start_paused = true)]
async fn store_that_is_slow_at_any_load_causes_no_refusal() {
    for node_count in [2, 60] {
        let model = Model::start(node_count).await;
        for slow_latency_ms in [400..401, 350..750, 1100..1300] {
            let mut periods = Vec::new();
            for (latency_ms, seconds) in [(20..80, 2), (slow_latency_ms, 30), (20..80, 7)] {
                *model.unqueued_latency_ms.lock() = latency_ms;
                periods.push(model.offer_load(700, seconds).await);
            }
            for latencies in join_all(periods).await {
                assert!(latencies.refused.is_empty(), "{node_count} nodes: {latencies}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_end_if_they_do_not_speed_up_a_store_that_slowed_down_gradually() {
    for node_count in [2, 60] {
        let (model, mut periods) = (Model::start(node_count).await, Vec::new());
        for (latency_ms, seconds) in [(20, 1), (200, 1), (400, 1), (600, 1), (800, 10), (800, 20)] {
            *model.unqueued_latency_ms.lock() = latency_ms..latency_ms + 50;
            periods.push(model.offer_load(700, seconds).await);
        }
        let [.., first, last] = &join_all(periods).await[..] else { unreachable!() };
        println!("{first}; then {last}");
        assert!(last.refused.is_empty(), "{first}; then {last}");
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_are_slow_at_any_load_cause_no_refusal() {
    for node_count in [2, 60] {
        let model = Model::start(node_count).await;
        for slow_latency_ms in [0..700, 300..500, 1000..1100] {
            for (latency_ms, seconds) in [(0..1, 7), (slow_latency_ms, 30)] {
                *model.subquery_latency_ms.lock() = latency_ms;
                let latencies = model.offer_load(700, seconds).await.await;
                assert!(latencies.refused.is_empty(), "{node_count} nodes: {latencies}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_limit_is_lifted_although_no_further_search_ends() {
    let (admission, start) = (Admission::new(1024), Instant::now());
    let mut state = admission.state.lock();
    (state.limit, state.running_count) = (32.0, 32);
    (state.last_evidence, state.slow_since) = (Some(start), Some(start));
    (1..=40).for_each(|step| state.update_limit(false, start + Duration::from_millis(100) * step));
    assert!(state.limit.is_infinite(), "{}", state.limit);
}

#[tokio::test(start_paused = true)]
async fn a_limit_without_refusals_is_lifted_only_if_it_is_mostly_unused() {
    for (running_count, is_lifted) in [(99, false), (40, true)] {
        let (admission, start) = (Admission::new(1024), Instant::now());
        let mut state = admission.state.lock();
        (state.limit, state.running_count, state.last_evidence) = (100.0, running_count, Some(start));
        (1..=20).for_each(|step| state.update_limit(false, start + RELEASE_DELAY * step / 10));
        assert_eq!(state.limit.is_infinite(), is_lifted, "{running_count} queries");
    }
}

#[tokio::test(start_paused = true)]
async fn multi_query_counts_as_all_of_its_queries() {
    let cluster = start_clusters(1).await.remove(0);
    let admission = Admission::new(20);
    let mut permits =
        Vec::from_iter((0..3).map(|_| admission.admit_query(&cluster, TenantId::default()).unwrap()));
    permits[0].grow_to(16).unwrap();
    assert_eq!(
        Vec::from_iter((0..20).flat_map(|_| admission.admit_query(&cluster, TenantId::default()))).len(),
        2
    );
    permits[1].grow_to(16).unwrap();
    assert_eq!(permits[2].grow_to(2).unwrap_err().code, ErrorCode::Overloaded);
    assert!(admission.admit_query(&cluster, TenantId::default()).is_err());
    drop(permits);
    assert_eq!(
        Vec::from_iter((0..30).flat_map(|_| admission.admit_query(&cluster, TenantId::default()))).len(),
        20
    );
}

#[tokio::test(start_paused = true)]
async fn slow_searches_before_an_idle_period_do_not_lower_the_limit_after_it() {
    const LIMIT: f64 = 100.0;
    let admission = Admission::new(1024);
    {
        let mut state = admission.state.lock();
        // The fast searches complete an interval, so the slow ones remain in an incomplete one.
        let fast_latencies = [SERVICE_TIME; 5];
        for latency in fast_latencies.into_iter().chain([SHEDDING_AGE; 2]) {
            state.record_search(latency, SERVICE_TIME, false);
        }
        state.record_evidence(Instant::now());
        state.has_remote_evidence = true;
        state.limit = LIMIT;
    }
    sleep(DRAIN_TIMEOUT).await;
    let mut state = admission.state.lock();
    state.record_search(SERVICE_TIME, SERVICE_TIME, false);
    state.update_limit(false, Instant::now());
    assert!(state.limit >= LIMIT, "the limit is {}", state.limit);
}

#[tokio::test(start_paused = true)]
async fn long_scan_defers_shedding_unless_reads_are_waiting() {
    const SCAN_DURATION: Duration = Duration::from_secs(3);
    let cluster = start_clusters(1).await.remove(0);
    for (has_read_round, expected_age) in [(false, SCAN_DURATION + SHEDDING_AGE), (true, READ_SHEDDING_AGE)] {
        let query = async move {
            mark_query_sheddable();
            let _round = has_read_round.then(|| time_read_round(|_| false));
            let scan = time_long_scan();
            sleep(SCAN_DURATION).await;
            drop(scan);
            std::future::pending::<Result<()>>().await
        };
        let start = Instant::now();
        Admission::new(1)
            .admit_query(&cluster, TenantId::default())
            .unwrap()
            .run_query(query.boxed())
            .await
            .unwrap_err();
        assert_eq!(start.elapsed(), expected_age);
    }
}

#[tokio::test(start_paused = true)]
async fn busiest_tenant_leaves_half_of_the_limit_to_the_others() {
    let cluster = start_clusters(1).await.remove(0);
    let admission = Admission::new(20);
    let take_permits = |key_name| {
        let tenant_id = crate::Scope::new(key_name, "documents").compute_tenant_id();
        Vec::from_iter((0..30).flat_map(|_| admission.admit_query(&cluster, tenant_id)))
    };
    let permits = ["first", "second", "third", "first"].map(take_permits);
    assert_eq!(permits.map(|permits| permits.len()), [20, 10, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn busiest_key_leaves_half_of_the_limit_to_the_others_however_many_namespaces_it_queries() {
    let cluster = start_clusters(1).await.remove(0);
    for namespace_count in [2, 3, 30] {
        let admission = Admission::new(20);
        let take_permits = |key_name| {
            let scopes = (0..30)
                .map(|index| crate::Scope::new(key_name, &format!("matter-{}", index % namespace_count)));
            Vec::from_iter(
                scopes.flat_map(|scope| admission.admit_query(&cluster, scope.compute_tenant_id())),
            )
        };
        let permits = ["first", "second", "first"].map(take_permits);
        assert_eq!(permits.map(|permits| permits.len()), [20, 10, 0], "{namespace_count} namespaces");
    }
}

#[tokio::test(start_paused = true)]
async fn query_that_was_spared_under_overload_is_not_shed_later() {
    let cluster = start_clusters(1).await.remove(0);
    let admission = Admission::new(100);
    let query = async {
        sleep(SHEDDING_AGE - SHEDDING_CHECK_INTERVAL).await;
        admission.state.lock().limit = 100.0;
        admission.state.lock().record_evidence(Instant::now());
        sleep(3 * SHEDDING_CHECK_INTERVAL).await;
        admission.state.lock().add_running_queries(TenantId::default(), SMALL_CLUSTER_MIN_LIMIT);
        assert!(admission.state.lock().should_shed(1));
        mark_query_sheddable();
        sleep(3 * SHEDDING_CHECK_INTERVAL).await;
        Ok(())
    };
    let permit = admission.admit_query(&cluster, TenantId::default()).unwrap();
    permit.run_query(query.boxed()).await.unwrap();
}
