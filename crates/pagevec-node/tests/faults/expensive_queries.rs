//! One key sends more expensive queries than the CPUs can serve, and another key sends ordinary ones.

use std::time::Duration;

use pagevec_index::{Filter, Operator, Ranking, RowId, SearchRequest};
use pagevec_node::{ErrorCode, ReadRequest, TextSearchRequest};

use crate::client::Client;
use crate::fleet::Fleet;
use crate::workload::Traffic;
use crate::{MAX_NORMAL_P99_MS, run_seeds};

const NODE_COUNT: usize = 8;
const ORDINARY_RATE: usize = 30;
const OVERLOAD_SECONDS: u64 = 20;

fn create_filter() -> Option<Filter> {
    Some(Filter::compare("id", Operator::Lt, RowId::Integer(100)))
}

const FILTERED_SEARCHES: Client =
    Client::new(|search| vec![SearchRequest { filter: create_filter(), ..search }.into()]);
const FILTERED_COUNTS: Client = Client::new(|_| vec![ReadRequest::Count(create_filter())]);
const KEYWORD_SEARCHES: Client = Client::new(|_| {
    vec![ReadRequest::TextSearch(TextSearchRequest {
        ranking: Ranking::from_json(&serde_json::json!(["text", "BM25", "lien"])).unwrap(),
        filter: create_filter(),
        top_k: 10,
        offset: 0,
        group_limit: None,
        include_vector: false,
        include_attributes: false,
    })]
});

/// Makes the filter of each query of `client` take `query_cost` in all, and offers 3 and 25 times the capacity.
/// Returns the lower throughput, as a fraction of the capacity.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn check_overload(seed: u64, client: Client, query_cost: Duration) -> f64 {
    let fleet = Fleet::start_with_seed(NODE_COUNT, Traffic::Uniform, seed).await;
    overload_fleet(fleet, seed, Client { key_name: "expensive", ..client }, query_cost).await
}

async fn overload_fleet(fleet: Fleet, seed: u64, client: Client, query_cost: Duration) -> f64 {
    fleet.freeze_version();
    fleet.take_filtered_task_count();
    // With another key, so that the first overload meets no estimate.
    let sample = fleet.send_client_queries(Client { key_name: "sample", ..client }, 50, 4).await.await;
    let tasks_per_query = fleet.take_filtered_task_count() as f64 / sample.0.len() as f64;
    (0..NODE_COUNT).for_each(|index| fleet.set_cpu_costs(index, 0.1, query_cost.div_f64(tasks_per_query)));
    // An upper bound, because the CPUs also have other work.
    let capacity = NODE_COUNT as f64 / query_cost.as_secs_f64();

    let mut throughput_ratio = f64::INFINITY;
    for load in if seed.is_multiple_of(2) { [3.0, 25.0] } else { [25.0, 3.0] } {
        let (expensive, ordinary) = tokio::join!(
            biased;
            fleet.send_client_queries(client, (load * capacity) as usize, OVERLOAD_SECONDS),
            fleet.send_queries(ORDINARY_RATE, OVERLOAD_SECONDS)
        );
        let expensive = expensive.await;
        let ordinary = ordinary.await;
        let successes = expensive.select_successes();
        // The queries of the first seconds fill the queues.
        let steady_successes = successes.select_seconds(5..);
        let throughput = steady_successes.0.len() as f64 / (OVERLOAD_SECONDS - 5) as f64;
        let useful_ratio =
            successes.0.len() as f64 * tasks_per_query / fleet.take_filtered_task_count() as f64;
        let report = format!(
            "seed {seed}, {load} times {capacity:.1} queries/s of {tasks_per_query:.0} tasks: throughput {:.0}%, useful tasks {:.0}%\n\
             expensive: {expensive}\nordinary: {ordinary}",
            100.0 * throughput / capacity,
            100.0 * useful_ratio,
        );
        println!("{report}");
        throughput_ratio = throughput_ratio.min(throughput / capacity);
        assert!(useful_ratio >= 0.9, "{report}");
        assert_eq!(ordinary.count_failures(), 0, "{report}");
        assert!(ordinary.compute_percentile_ms(99) <= MAX_NORMAL_P99_MS, "{report}");
        let refusals = expensive.select_seconds(5..).select_failures();
        assert!(
            refusals.0.iter().all(|refusal| refusal.error_code == Some(ErrorCode::Overloaded)),
            "{report}"
        );
        assert!(refusals.compute_percentile_ms(99) <= 100, "{report}");
    }
    throughput_ratio
}

fn check_throughput(ratios: Vec<f64>) {
    let mean_ratio = ratios.iter().sum::<f64>() / ratios.len() as f64;
    assert!(mean_ratio >= 0.8, "the mean throughput is below 80%: {ratios:?}");
    assert!(ratios.iter().all(|&ratio| ratio >= 0.8), "the throughput of a seed is below 80%: {ratios:?}");
}

#[test]
fn searches_of_400_ms_keep_their_throughput_and_delay_no_other_key() {
    check_throughput(run_seeds(0..6, |seed| {
        check_overload(seed, FILTERED_SEARCHES, Duration::from_millis(400))
    }));
}

#[test]
fn searches_of_60_ms_keep_their_throughput_and_delay_no_other_key() {
    check_throughput(run_seeds(0..4, |seed| {
        check_overload(seed, FILTERED_SEARCHES, Duration::from_millis(60))
    }));
}

#[test]
fn counts_keep_their_throughput_and_delay_no_other_key() {
    check_throughput(run_seeds(0..4, |seed| {
        check_overload(seed, FILTERED_COUNTS, Duration::from_millis(200))
    }));
}

#[test]
fn keyword_searches_keep_their_throughput_and_delay_no_vector_search_of_their_own_key() {
    #[tokio::main(flavor = "current_thread", start_paused = true)]
    async fn check_keyword_overload(seed: u64) -> f64 {
        let fleet = Fleet::start_with_seed(NODE_COUNT, Traffic::Uniform, seed).await;
        fleet.add_text("lien").await;
        overload_fleet(fleet, seed, KEYWORD_SEARCHES, Duration::from_millis(200)).await
    }
    check_throughput(run_seeds(0..2, check_keyword_overload));
}
