//! One client floods a key prefix, which the store throttles or stalls.

use std::time::Duration;

use futures::future::join_all;
use pagevec_index::SearchRequest;
use pagevec_storage::Environment;
use tokio::time::sleep;

use super::*;
use crate::client::Client;
use crate::fleet::Fleet;
use crate::store_link::PrefixLimit;
use crate::workload::{Traffic, generate_query};

const NODE_COUNT: usize = 16;
const COORDINATOR_COUNT: usize = 4;
const HOT_RATE: usize = 200;
const OTHER_RATE: u64 = 40;
const FAULT_SECONDS: u64 = 15;
/// No two of its searches have the same vector.
const HOT_CLIENT: Client = Client::new(|search| {
    let random = Environment::simulated(search.vector[0].to_bits().into());
    vec![SearchRequest { vector: generate_query(Traffic::HotTopics, &random), ..search }.into()]
});

struct Scenario {
    fleet: Fleet,
    /// The prefix with the most reads of [`HOT_CLIENT`].
    prefix: String,
    reads_per_second: f64,
    /// The seeds of searches that read nothing from `prefix`.
    other_seeds: Vec<u64>,
}

impl Scenario {
    async fn start() -> Self {
        let fleet = Fleet::start(NODE_COUNT, Traffic::Uniform).await;
        fleet.freeze_version();
        fleet.bypassed_indexes.lock().extend(COORDINATOR_COUNT..NODE_COUNT);
        (0..NODE_COUNT).for_each(|index| fleet.set_cpu_slowdown(index, 0.1));
        fleet.send_client_queries(HOT_CLIENT, HOT_RATE, 1).await.await;
        fleet.bucket.read_counts.lock().clear();
        fleet.send_client_queries(HOT_CLIENT, HOT_RATE, 1).await.await;
        let read_counts = fleet.bucket.read_counts.lock().clone();
        let (prefix, read_count) = read_counts.into_iter().max_by_key(|&(_, count)| count).unwrap();
        let mut other_seeds = Vec::new();
        for seed in 0..100 {
            fleet.bucket.read_counts.lock().clear();
            assert_eq!(fleet.send_query(seed, 0).await.unwrap().error_code, None);
            if !fleet.bucket.read_counts.lock().contains_key(&prefix) {
                other_seeds.push(seed);
            }
        }
        Self { fleet, prefix, reads_per_second: read_count as f64, other_seeds }
    }

    fn limit_prefix(&self, demand_fraction: f64) {
        let limit = PrefixLimit::new(&self.prefix, demand_fraction * self.reads_per_second);
        *self.fleet.bucket.prefix_limit.lock() = Some(limit);
    }

    /// Asserts that the other searches are served normally beside those of [`HOT_CLIENT`], and returns the latter.
    async fn flood_prefix(&self) -> Outcomes {
        let send_other_queries = async {
            let mut queries = Vec::new();
            for (index, &seed) in (0..OTHER_RATE * FAULT_SECONDS).zip(self.other_seeds.iter().cycle()) {
                queries.push(self.fleet.send_query(seed, index / OTHER_RATE));
                sleep(Duration::from_millis(1000 / OTHER_RATE)).await;
            }
            Outcomes(join_all(queries).await.into_iter().flatten().collect())
        };
        let send_hot_queries = self.fleet.send_client_queries(HOT_CLIENT, HOT_RATE, FAULT_SECONDS);
        let (hot_queries, others) = tokio::join!(biased; send_hot_queries, send_other_queries);
        let hot_outcomes = hot_queries.await;
        println!("hot: {hot_outcomes}\nothers: {others}");
        assert_eq!(others.count_failures(), 0, "{others}");
        assert!(others.compute_percentile_ms(99) <= MAX_NORMAL_P99_MS, "{others}");
        hot_outcomes
    }
}

#[tokio::test(start_paused = true)]
async fn fully_throttled_prefix_fails_only_the_searches_that_read_it() {
    let scenario = Scenario::start().await;
    scenario.limit_prefix(1e-6);
    assert!(scenario.flood_prefix().await.count_failures() > HOT_RATE * FAULT_SECONDS as usize / 3);
}

#[tokio::test(start_paused = true)]
async fn stalled_prefix_fails_only_the_searches_that_read_it() {
    let scenario = Scenario::start().await;
    scenario.fleet.bucket.stalled_key_patterns.lock().push(scenario.prefix.clone());
    assert!(scenario.flood_prefix().await.count_failures() > HOT_RATE * FAULT_SECONDS as usize / 3);
}

#[tokio::test(start_paused = true)]
async fn hot_topics_are_served_from_memory_while_their_prefix_is_throttled() {
    let scenario = Scenario::start().await;
    scenario.limit_prefix(0.1);
    let outcomes = scenario.flood_prefix().await.select_seconds(10..);
    assert_eq!(outcomes.count_failures(), 0, "{outcomes}");
    assert!(outcomes.compute_percentile_ms(99) <= MAX_NORMAL_P99_MS, "{outcomes}");
}
