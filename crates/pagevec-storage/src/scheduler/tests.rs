//! Fleets of schedulers against a model of the store, in virtual time. `--nocapture` prints the figures.

use std::sync::Arc;

use futures::future::{join_all, try_join_all};

use super::*;

const PREFIX_COUNT: usize = 32;
const READS_PER_QUERY: usize = 4;

#[derive(Default)]
struct Model {
    /// The share of requests that take a further 200 to 1,000 ms.
    tail_fraction: f64,
    /// Requests per second and prefix, with a burst of 0.1 s.
    prefix_limit: Option<f64>,
    /// Whether all prefixes count against one limit, as in a new bucket.
    is_one_partition: bool,
    /// The share of requests that fail, and their error.
    failure: Option<(f64, StoreError)>,
    next_slots: [Option<Instant>; PREFIX_COUNT],
    request_times: Vec<Instant>,
    served_count: usize,
}

struct Fleet {
    environment: Environment,
    nodes: Vec<Scheduler>,
    model: Mutex<Model>,
}

#[derive(Debug)]
struct Report {
    success_rate: f64,
    refused_fraction: f64,
    failed_fraction: f64,
    p99_ms: u128,
    /// Relative to the reads of the offered queries.
    request_ratio: f64,
    /// Relative to the reads of the successful queries.
    served_ratio: f64,
}

enum QueryResult {
    Succeeded(Duration),
    Refused,
    Failed,
}

fn create_unavailable_error() -> StoreError {
    StoreError::Unavailable { message: "500".to_owned() }
}

fn create_throttled_error() -> StoreError {
    StoreError::Throttled { message: "503".to_owned() }
}

impl Fleet {
    fn new(node_count: usize, model: Model) -> Arc<Self> {
        let environment = Environment::simulated(1);
        let nodes = (0..node_count).map(|_| Scheduler::new(environment.clone(), Telemetry::new())).collect();
        Arc::new(Self { environment, nodes, model: Mutex::new(model) })
    }

    fn draw_index(&self, count: usize) -> usize {
        self.environment.draw_u64() as usize % count
    }

    fn decide_response(&self, prefix: usize) -> (Result<(), StoreError>, usize) {
        let (mut model, now) = (self.model.lock(), Instant::now());
        model.request_times.push(now);
        let is_slow = self.environment.draw_fraction() < model.tail_fraction;
        let latency_ms = 20 + self.draw_index(61) + if is_slow { 200 + self.draw_index(801) } else { 0 };
        if let Some((fraction, error)) = &model.failure
            && self.environment.draw_fraction() < *fraction
        {
            return (Err(error.clone()), latency_ms);
        }
        if let Some(limit) = model.prefix_limit {
            let partition = if model.is_one_partition { 0 } else { prefix };
            let slot = model.next_slots[partition].map_or(now, |slot| slot.max(now));
            if slot > now + Duration::from_millis(100) {
                return (Err(create_throttled_error()), latency_ms);
            }
            model.next_slots[partition] = Some(slot + Duration::from_secs_f64(1.0 / limit));
        }
        model.served_count += 1;
        (Ok(()), latency_ms)
    }

    async fn read(&self, node: usize, prefix: usize, priority: Priority) -> Result<(), StoreError> {
        let key = format!("{prefix}/part");
        let request = Request { operation: RequestKind::Get, key: &key, byte_count: 4096, priority };
        let attempt = || async {
            let (result, latency_ms) = self.decide_response(prefix);
            sleep(Duration::from_millis(latency_ms as u64)).await;
            result
        };
        self.nodes[node].execute(request, attempt).await
    }

    async fn run_query(self: Arc<Self>, prefix_count: usize) -> QueryResult {
        let (start, node) = (Instant::now(), self.draw_index(self.nodes.len()));
        let prefixes = [(); READS_PER_QUERY].map(|()| self.draw_index(prefix_count));
        let keys = prefixes.map(|prefix| format!("{prefix}/part"));
        if self.nodes[node]
            .check_admission()
            .and_then(|()| self.nodes[node].check_read_admission(keys))
            .is_err()
        {
            return QueryResult::Refused;
        }
        match try_join_all(prefixes.map(|prefix| self.read(node, prefix, Priority::Query))).await {
            Ok(_) => QueryResult::Succeeded(start.elapsed()),
            Err(_) => QueryResult::Failed,
        }
    }

    /// Offers 2,000 queries per second for `seconds`, over the first `prefix_count` prefixes.
    async fn offer_load(self: &Arc<Self>, name: &str, seconds: u32, prefix_count: usize) -> Report {
        self.model.lock().request_times.clear();
        self.model.lock().served_count = 0;
        let start = Instant::now();
        let mut queries = Vec::new();
        for index in 0..2000 * seconds {
            sleep_until(start + Duration::from_micros(500) * index).await;
            queries.push(tokio::spawn(self.clone().run_query(prefix_count)));
        }
        let query_count = queries.len() as f64;
        let (mut latencies, mut refused_count, mut failed_count) = (Vec::new(), 0.0, 0.0);
        for result in join_all(queries).await {
            match result.unwrap() {
                QueryResult::Succeeded(latency) => latencies.push(latency.as_millis()),
                QueryResult::Refused => refused_count += 1.0,
                QueryResult::Failed => failed_count += 1.0,
            }
        }
        latencies.sort_unstable();
        let model = self.model.lock();
        let report = Report {
            success_rate: latencies.len() as f64 / start.elapsed().as_secs_f64(),
            refused_fraction: refused_count / query_count,
            failed_fraction: failed_count / query_count,
            p99_ms: latencies.get(latencies.len() * 99 / 100).copied().unwrap_or_default(),
            request_ratio: model.request_times.len() as f64 / (query_count * READS_PER_QUERY as f64),
            served_ratio: model.served_count as f64 / (latencies.len() * READS_PER_QUERY) as f64,
        };
        println!("{name}, {} nodes, {prefix_count} prefixes: {report:.4?}", self.nodes.len());
        report
    }
}

#[tokio::test(start_paused = true)]
async fn uniform_latency_is_not_hedged() {
    let report = Fleet::new(10, Model::default()).offer_load("brief", 10, PREFIX_COUNT).await;
    assert!(report.request_ratio < 1.001 && report.failed_fraction + report.refused_fraction == 0.0);
}

#[tokio::test(start_paused = true)]
async fn hedging_removes_the_latency_tail() {
    let fleet = Fleet::new(10, Model { tail_fraction: 0.01, ..Model::default() });
    let report = fleet.offer_load("tail", 10, PREFIX_COUNT).await;
    assert!(report.p99_ms < 200 && report.request_ratio < 1.02 && report.failed_fraction == 0.0);
}

#[tokio::test(start_paused = true)]
async fn hedges_stay_within_their_budget_when_most_reads_are_slow() {
    let fleet = Fleet::new(10, Model { tail_fraction: 0.6, ..Model::default() });
    assert!(fleet.offer_load("slow store", 10, PREFIX_COUNT).await.request_ratio < 1.11);
}

#[tokio::test(start_paused = true)]
async fn reads_are_not_hedged_while_all_attempts_are_late() {
    let (scheduler, attempt_count) =
        (Scheduler::new(Environment::simulated(1), Telemetry::new()), Mutex::new(0));
    let count_attempts = async |latency_ms| {
        let request =
            Request { operation: RequestKind::Get, key: "0/part", byte_count: 1, priority: Priority::Query };
        let attempt = || async {
            *attempt_count.lock() += 1;
            sleep(Duration::from_millis(latency_ms)).await;
            Ok(())
        };
        scheduler.execute(request, attempt).await.unwrap();
        std::mem::take(&mut *attempt_count.lock())
    };
    for (latency_ms, expected_count) in [(500, 2), (500, 1), (500, 1), (50, 1), (500, 2)] {
        assert_eq!(count_attempts(latency_ms).await, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn throttling_at_half_the_demand_keeps_goodput_and_recovers() {
    for (node_count, prefix_count) in [(1, 32), (10, 32), (40, 32), (10, 1), (40, 4)] {
        let allowed_query_rate = 1000.0;
        let prefix_limit = allowed_query_rate * READS_PER_QUERY as f64 / prefix_count as f64;
        let fleet = Fleet::new(node_count, Model { prefix_limit: Some(prefix_limit), ..Model::default() });
        let report = fleet.offer_load("half the demand", 30, prefix_count).await;
        assert!(report.success_rate > 0.8 * allowed_query_rate);
        assert!(report.served_ratio < 1.05 && report.request_ratio < 1.0);
        fleet.model.lock().prefix_limit = None;
        fleet.offer_load("limit lifted", 4, prefix_count).await;
        let report = fleet.offer_load("recovered", 1, prefix_count).await;
        assert!(report.refused_fraction == 0.0 && report.p99_ms < 100);
    }
}

/// A store splits a partition only after a period of excess demand, so the nodes must not back off below the limit.
#[tokio::test(start_paused = true)]
async fn demand_on_a_throttled_partition_stays_above_its_limit() {
    for node_count in [10, 40] {
        let fleet = Fleet::new(node_count, Model { is_one_partition: true, ..Model::default() });
        fleet.offer_load("no limit", 3, PREFIX_COUNT).await;
        fleet.model.lock().prefix_limit = Some(4000.0);
        assert!(fleet.offer_load("one partition", 10, PREFIX_COUNT).await.success_rate > 800.0);
        let start = Instant::now();
        let report = fleet.offer_load("one partition, settled", 20, PREFIX_COUNT).await;
        let mut counts_per_second = [0; 20];
        for time in &fleet.model.lock().request_times {
            counts_per_second
                .get_mut((*time - start).as_secs() as usize)
                .into_iter()
                .for_each(|count| *count += 1);
        }
        assert!(counts_per_second.iter().all(|&count| count > 4000), "{counts_per_second:?}");
        assert!(report.p99_ms < 300);
    }
}

#[tokio::test(start_paused = true)]
async fn sporadic_errors_are_invisible_to_queries() {
    for (fraction, error) in [(0.1, create_unavailable_error()), (0.02, create_throttled_error())] {
        let fleet = Fleet::new(10, Model { failure: Some((fraction, error)), ..Model::default() });
        let report = fleet.offer_load("sporadic errors", 10, PREFIX_COUNT).await;
        assert!(report.failed_fraction + report.refused_fraction < 0.001 && report.p99_ms < 300);
    }
}

#[tokio::test(start_paused = true)]
async fn outage_causes_no_retry_storm_and_recovers() {
    for error in [create_unavailable_error(), create_throttled_error()] {
        let fleet = Fleet::new(10, Model { failure: Some((1.0, error)), ..Model::default() });
        assert!(fleet.offer_load("outage", 10, PREFIX_COUNT).await.request_ratio < 1.0);
        fleet.model.lock().failure = None;
        fleet.offer_load("outage ended", 4, PREFIX_COUNT).await;
        let report = fleet.offer_load("recovered", 1, PREFIX_COUNT).await;
        assert!(report.failed_fraction + report.refused_fraction == 0.0 && report.p99_ms < 100);
    }
}

/// Returns the latency of one read per priority on a throttled prefix, after `burst_read_count` query reads that
/// skip admission.
async fn measure_priority_latencies(burst_read_count: usize) -> Vec<Duration> {
    let fleet = Fleet::new(1, Model { prefix_limit: Some(4000.0), ..Model::default() });
    let measure_latency = async |priority| {
        sleep(Duration::from_secs(3)).await;
        let start = Instant::now();
        fleet.read(0, 0, priority).await.unwrap();
        start.elapsed()
    };
    let burst = async {
        sleep(Duration::from_millis(2900)).await;
        join_all((0..burst_read_count).map(|_| fleet.read(0, 0, Priority::Query))).await
    };
    let priorities = [Priority::Head, Priority::Query, Priority::Warming, Priority::Background];
    let latencies = join_all(priorities.map(measure_latency));
    tokio::join!(fleet.offer_load("priorities", 20, 1), burst, latencies).2
}

#[tokio::test(start_paused = true)]
async fn throttled_prefix_serves_head_first_and_background_last() {
    let latencies = measure_priority_latencies(8000).await;
    assert!(latencies.is_sorted(), "{latencies:?}");
    // Without a burst, neither a head read nor a query read waits.
    let latencies = measure_priority_latencies(0).await;
    assert!(latencies[0].max(latencies[1]) < latencies[2] && latencies[2] < latencies[3], "{latencies:?}");
}

#[tokio::test(start_paused = true)]
async fn large_transfers_do_not_delay_urgent_reads() {
    for (priority, read_priority, expected_count) in
        [(Priority::Background, Priority::Query, 8), (Priority::Head, Priority::Head, 100)]
    {
        let fleet = Fleet::new(1, Model::default());
        let started_count = Mutex::new(0);
        let transfers = join_all((0..100).map(|_| {
            let request =
                Request { operation: RequestKind::Put, key: "0/part", byte_count: 32 << 20, priority };
            fleet.nodes[0].execute(request, || {
                *started_count.lock() += 1;
                std::future::pending::<Result<(), StoreError>>()
            })
        }));
        let read = async {
            sleep(Duration::from_millis(1)).await;
            timeout(Duration::from_millis(100), fleet.read(0, 0, read_priority)).await
        };
        tokio::select! {
            biased;
            _ = transfers => unreachable!("the transfers never finish"),
            result = read => result.unwrap().unwrap(),
        }
        assert_eq!(*started_count.lock(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn unresponsive_store_fails_a_query_read_in_bounded_time() {
    let (scheduler, start) = (Scheduler::new(Environment::simulated(1), Telemetry::new()), Instant::now());
    let request =
        Request { operation: RequestKind::Get, key: "0/part", byte_count: 1, priority: Priority::Query };
    let error = scheduler.execute(request, std::future::pending::<Result<(), StoreError>>).await.unwrap_err();
    assert!(matches!(error, StoreError::Unavailable { .. }) && start.elapsed() < Duration::from_secs(6));
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_a_throttled_prefix_hold_no_connection() {
    const THROTTLED_READ_COUNT: usize = 5000;
    let fleet = Fleet::new(1, Model { prefix_limit: Some(500.0), ..Model::default() });
    let throttled_reads = join_all((0..THROTTLED_READ_COUNT).map(|_| fleet.read(0, 0, Priority::Query)));
    let other_reads = async {
        sleep(Duration::from_millis(700)).await;
        for _ in 0..20 {
            timeout(Duration::from_millis(100), fleet.read(0, 1, Priority::Query)).await.unwrap().unwrap();
        }
    };
    let (results, ()) = tokio::join!(throttled_reads, other_reads);
    assert!(results.iter().any(Result::is_err));
}
