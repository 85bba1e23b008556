//! The work and the memory of each node through writes, uneven traffic and resizes. `examples/placement_study.rs`
//! runs the same fleet with hundreds of nodes.

mod fleet;
mod growth;
mod workload;

use std::time::Duration;

use pagevec_index::{Filter, Operator, RowId, SearchRequest, WriteRequest};
use pagevec_node::{ErrorCode, IndexerConfig, LookupRequest, Role, Scope};
use pagevec_storage::Environment;
use tokio::time::{Instant, sleep, sleep_until};

use self::fleet::{Fleet, INDEXER_INDEX, Load, NAME, SCOPE, wait_until};
use self::workload::{DIMENSION, Traffic, generate_rows};

const DEMAND_LOADS: &str = "pagevec_segment_loads_total{cause=\"demand\"}";
const ALL_LOADS: &str = "pagevec_segment_loads_total";
const ADAPTATIONS: &str = "pagevec_placement_adaptations_total";

async fn start_fleet(node_count: usize, node_bytes: u64, row_count: u64, run_row_count: u64) -> Fleet {
    let mut fleet = Fleet::new(run_row_count);
    fleet.start_nodes(Role::Query, 0..node_count, node_bytes).await;
    fleet.start_indexer().await;
    fleet.import_rows(NAME, row_count, DIMENSION).await;
    fleet
}

fn get_capacity_ratio(fleet: &Fleet) -> f64 {
    fleet.list_query_nodes()[0].get_capacity_used_ratio()
}

#[tokio::test(start_paused = true)]
async fn a_tiny_flush_creates_no_hot_node_on_a_full_fleet_in_many_regions_or_one() {
    const ROW_COUNT: u64 = 16_000;
    for (run_row_count, node_bytes) in [(2000, 110_000), (ROW_COUNT, 140_000)] {
        let fleet = start_fleet(24, node_bytes, ROW_COUNT, run_row_count).await;
        let before = fleet.measure_load(Traffic::Zipf, 20).await;
        let load_count = fleet.sum_counter(ALL_LOADS);
        assert!(get_capacity_ratio(&fleet) > 0.5, "{}", get_capacity_ratio(&fleet));
        fleet.flush_rows(ROW_COUNT..ROW_COUNT + 1).await;
        let after = fleet.measure_load(Traffic::Zipf, 20).await;
        println!("{before:?}\n{after:?} {}", get_capacity_ratio(&fleet));
        assert!(after.calls_per_query <= before.calls_per_query + 1.0);
        assert!(after.tasks_per_query <= 1.2 * before.tasks_per_query + 1.0);
        assert!(after.message_imbalance <= 1.5 && after.scan_imbalance <= 1.25 * before.scan_imbalance);
        assert!(fleet.sum_counter(ALL_LOADS) - load_count >= 24.0 && fleet.sum_counter(DEMAND_LOADS) == 0.0);
    }
}

#[tokio::test(start_paused = true)]
async fn the_segments_of_hot_topics_gain_replicas_without_reloading_the_index() {
    let (before, after) = rebalance_hot_topics(0).await;
    assert!(after.message_imbalance <= 2.0 && after.scan_imbalance <= 0.8 * before.scan_imbalance);
}

#[test]
fn one_rebalancing_spreads_hot_topics_on_every_seed() {
    std::thread::scope(|scope| {
        for seed in 1..9 {
            scope.spawn(move || check_hot_topic_imbalance(seed));
        }
    });
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn check_hot_topic_imbalance(seed: u64) {
    let (before, after) = rebalance_hot_topics(seed).await;
    let max_imbalance = (0.8 * before.scan_imbalance).min(1.5);
    assert!(after.scan_imbalance <= max_imbalance, "a node remains overloaded with seed {seed}");
}

/// Returns the load before and after the rebalancing.
async fn rebalance_hot_topics(seed: u64) -> (Load, Load) {
    let mut fleet = Fleet::new(8000);
    fleet.random = Environment::simulated(seed);
    fleet.start_nodes(Role::Query, 0..40, 1_400_000).await;
    fleet.start_indexer().await;
    fleet.import_rows(NAME, 160_000, DIMENSION).await;
    sleep(Duration::from_secs(20)).await;
    let load_count = fleet.sum_counter(ALL_LOADS);
    let before = fleet.measure_load(Traffic::HotTopics, 40).await;
    for _ in 0..8 {
        if fleet.list_placement_versions().await.is_empty() {
            fleet.measure_load(Traffic::HotTopics, 50).await;
        }
    }
    fleet.wait_for_rebalancing().await;
    fleet.stop_nodes([INDEXER_INDEX]);
    // Coordinators need some queries to learn the load of each node.
    fleet.measure_load(Traffic::HotTopics, 60).await;
    let after = fleet.measure_load(Traffic::HotTopics, 60).await;
    println!("{before:?}\n{after:?}");
    assert!(after.calls_per_query <= before.calls_per_query);
    assert!(fleet.sum_counter(ALL_LOADS) <= 1.8 * load_count && fleet.sum_counter(DEMAND_LOADS) == 0.0);
    fleet.stop_nodes(0..40);
    (before, after)
}

#[tokio::test(start_paused = true)]
async fn a_resized_fleet_serves_at_once_and_regains_its_locality_without_writes() {
    const ROW_COUNT: u64 = 30_000;
    for (old_count, new_count) in [(6, 24), (24, 6)] {
        let compute_node_bytes = |node_count| 330_000 + 4_500_000 / node_count as u64;
        let start_fresh_fleet =
            |node_count| start_fleet(node_count, compute_node_bytes(node_count), ROW_COUNT, 400);
        let mut fresh_fleet = start_fresh_fleet(new_count).await;
        let fresh = fresh_fleet.measure_load(Traffic::Uniform, 480 / new_count as u32).await;
        fresh_fleet.stop_nodes((0..new_count).chain([INDEXER_INDEX]));
        drop(fresh_fleet);

        let mut fleet = start_fresh_fleet(old_count).await;
        fleet.stop_nodes((0..old_count).chain([INDEXER_INDEX]));
        fleet.start_nodes(Role::Query, 3..3 + new_count, compute_node_bytes(new_count)).await;
        let hashed = fleet.measure_load(Traffic::Uniform, 480 / new_count as u32).await;
        fleet.start_indexer().await;
        fleet.wait_for_rebalancing().await;
        let rebalanced = fleet.measure_load(Traffic::Uniform, 480 / new_count as u32).await;
        println!("{fresh:?}\n{hashed:?}\n{rebalanced:?} {}", get_capacity_ratio(&fleet));
        assert!(rebalanced.calls_per_query <= 1.2 * fresh.calls_per_query);
        assert!(hashed.calls_per_query > 1.2 * fresh.calls_per_query);
        assert_eq!(fleet.sum_counter(DEMAND_LOADS), 0.0);

        let (versions, adaptation_count) =
            (fleet.list_placement_versions().await, fleet.sum_counter(ADAPTATIONS));
        fleet.flush_rows(ROW_COUNT..ROW_COUNT + 3).await;
        fleet.wait_for_rebalancing().await;
        assert_eq!(
            (fleet.list_placement_versions().await, fleet.sum_counter(ADAPTATIONS)),
            (versions, adaptation_count)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_added_after_other_resizes_gets_its_share_and_little_else_moves() {
    const NODE_BYTES: u64 = 800_000;
    let mut fleet = start_fleet(9, NODE_BYTES, 30_000, 30_000).await;
    let replica_count = fleet.sum_counter(ALL_LOADS);
    fleet.start_nodes(Role::Query, 9..14, NODE_BYTES).await;
    fleet.wait_for_rebalancing().await;
    fleet.stop_nodes(9..14);
    fleet.wait_for_rebalancing().await;
    let load_count = fleet.sum_counter(ALL_LOADS);
    fleet.start_nodes(Role::Query, 20..21, NODE_BYTES).await;
    fleet.wait_for_rebalancing().await;
    let byte_counts: Vec<u64> =
        fleet.list_query_nodes().iter().map(|node| node.get_index_memory_bytes()).collect();
    let mean_bytes = byte_counts.iter().sum::<u64>() / 10;
    assert!(byte_counts.iter().all(|bytes| bytes.abs_diff(mean_bytes) < mean_bytes / 4), "{byte_counts:?}");
    let moved_count = fleet.sum_counter(ALL_LOADS) - load_count;
    assert!(moved_count <= 0.35 * replica_count, "{moved_count} of {replica_count} replicas moved");
}

#[tokio::test(start_paused = true)]
async fn a_fleet_that_restarts_at_new_addresses_loads_each_replica_once() {
    let mut fleet = start_fleet(10, 700_000, 20_000, 500).await;
    let replica_count = fleet.sum_counter(ALL_LOADS);
    fleet.stop_nodes(0..10);
    fleet.start_nodes(Role::Query, 10..20, 700_000).await;
    let load_count = fleet.sum_counter(ALL_LOADS);
    fleet.wait_for_rebalancing().await;
    assert_eq!((fleet.sum_counter(ALL_LOADS), fleet.list_placement_versions().await.len()), (load_count, 1));
    assert!(load_count <= 2.05 * replica_count, "{load_count} loads of {replica_count} replicas");
}

#[tokio::test(start_paused = true)]
async fn only_the_replicas_of_a_lost_node_are_loaded_and_no_call_reaches_them_early() {
    let mut fleet = start_fleet(16, 400_000, 20_000, 1000).await;
    let replica_count = fleet.sum_counter(ALL_LOADS);
    fleet.stop_nodes([5, INDEXER_INDEX]);
    fleet.measure_load(Traffic::Uniform, 50).await;
    let load_count = fleet.sum_counter(ALL_LOADS) - replica_count;
    assert!((1.0..=1.5 * replica_count / 16.0).contains(&load_count), "{load_count} of {replica_count}");
    assert_eq!([DEMAND_LOADS, "pagevec_subquery_misses_total"].map(|name| fleet.sum_counter(name)), [0.0; 2]);
}

#[tokio::test(start_paused = true)]
async fn no_query_waits_for_a_segment_after_the_loss_of_a_zone() {
    const ROW_COUNT: u64 = 12_000;
    let mut fleet = Fleet::new(1000);
    fleet.zone_count = 3;
    fleet.start_nodes(Role::Query, 0..12, 600_000).await;
    fleet.start_indexer().await;
    fleet.import_rows(NAME, ROW_COUNT, DIMENSION).await;
    fleet.flush_rows(ROW_COUNT..ROW_COUNT + 900).await;
    fleet.wait_for_rebalancing().await;
    fleet.stop_nodes((1..12).step_by(3).chain([INDEXER_INDEX]));
    fleet.measure_load(Traffic::Uniform, 30).await;
    assert_eq!(fleet.sum_counter(DEMAND_LOADS), 0.0);
}

#[tokio::test(start_paused = true)]
async fn namespaces_that_fit_only_one_at_a_time_narrow_their_codes_together() {
    const WIDE_DIMENSION: usize = 384;
    let mut fleet = Fleet::new(1000);
    fleet.start_nodes(Role::Query, 0..3, 760_000).await;
    fleet.start_indexer().await;
    let (node, names) = (fleet.list_query_nodes()[1], [NAME, "second", "third", "fourth"]);
    let get_code_bits =
        async |name| node.describe_namespace(&Scope::anonymous(name)).await.unwrap().code_bits.unwrap();
    for name in names {
        fleet.import_rows(name, 2000, WIDE_DIMENSION).await;
        assert_eq!(get_code_bits(NAME).await, 2.0);
    }
    fleet.wait_for_rebalancing().await;
    fleet.wait_for_rebalancing().await;
    let load_count = fleet.sum_counter(DEMAND_LOADS);
    println!("{}", get_capacity_ratio(&fleet));
    for name in names {
        assert_eq!(get_code_bits(name).await, 1.0);
        node.query(
            &Scope::anonymous(name),
            SearchRequest { vector: vec![1.0; WIDE_DIMENSION], ..Default::default() },
        )
        .await
        .unwrap();
    }
    assert_eq!(fleet.sum_counter(DEMAND_LOADS), load_count);

    for name in &names[1..] {
        node.delete_namespace(&Scope::anonymous(name)).await.unwrap();
    }
    fleet.wait_for_rebalancing().await;
    assert_eq!(get_code_bits(NAME).await, 2.0);
}

#[tokio::test(start_paused = true)]
async fn a_slow_rebalancing_does_not_postpone_narrower_codes() {
    const WIDE_DIMENSION: usize = 384;
    let mut fleet = Fleet::new(1000);
    fleet.start_nodes(Role::Query, 0..3, 4_000_000).await;
    fleet.start_indexer().await;
    fleet.import_rows(NAME, 24_000, WIDE_DIMENSION).await;
    fleet.wait_for_rebalancing().await;
    fleet.stop_nodes(0..3);
    fleet.warming_bytes_per_second = Some(12_000);
    let narrowing_time = Instant::now() + IndexerConfig::default().fleet_resize_delay;
    fleet.start_nodes(Role::Query, 3..10, 1_200_000).await;
    let node = fleet.list_query_nodes()[0];
    let get_code_bits = async || node.describe_namespace(&SCOPE).await.unwrap().code_bits.unwrap();
    sleep_until(narrowing_time).await;
    let publication_count = fleet.list_placement_versions().await.len();
    assert!(publication_count > 0 && !node.describe_namespace(&SCOPE).await.unwrap().is_settled);
    wait_until("the codes are narrowed", async || get_code_bits().await < 2.0).await;
    // The step that was in progress, and the first change of widths.
    assert!(fleet.list_placement_versions().await.len() <= publication_count + 2);
}

#[tokio::test(start_paused = true)]
async fn segments_are_divided_for_a_fleet_of_much_smaller_nodes() {
    const ROW_COUNT: u64 = 60_000;
    let mut fleet = start_fleet(2, 8_000_000, ROW_COUNT, ROW_COUNT).await;
    fleet.stop_nodes(0..2);
    fleet.start_nodes(Role::Query, 2..22, 800_000).await;
    fleet.list_query_nodes()[0]
        .query(&SCOPE, SearchRequest { vector: vec![1.0; DIMENSION], ..Default::default() })
        .await
        .unwrap();
    let compute_imbalance = || {
        let nodes = fleet.list_query_nodes();
        let byte_counts = nodes.iter().map(|node| node.get_index_memory_bytes() as f64);
        byte_counts.clone().fold(0.0, f64::max) * nodes.len() as f64 / byte_counts.sum::<f64>()
    };
    fleet.wait_for_rebalancing().await;
    fleet.wait_for_rebalancing().await;
    assert!(fleet.measure_load(Traffic::Uniform, 20).await.message_imbalance <= 1.5);
    assert!(compute_imbalance() <= 1.25, "{}", compute_imbalance());
    let load_count = fleet.sum_counter(ALL_LOADS);
    fleet.wait_for_rebalancing().await;
    assert_eq!(fleet.sum_counter(ALL_LOADS), load_count);
}

#[tokio::test(start_paused = true)]
async fn the_id_index_loads_on_nodes_that_are_small_beside_it() {
    let fleet = start_fleet(20, 250_000, 36_000, 36_000).await;
    let look_up_ids = async || {
        for id in (0..36_000).step_by(90).map(RowId::Integer) {
            let request = LookupRequest {
                filter: Some(Filter::compare("id", Operator::Eq, id)),
                limit: 5,
                ..Default::default()
            };
            assert_eq!(fleet.list_query_nodes()[4].lookup(&SCOPE, request).await.unwrap().rows.len(), 1);
        }
        fleet.sum_counter("pagevec_select_tasks_total")
    };
    let initial_task_count = look_up_ids().await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(look_up_ids().await - initial_task_count, 400.0);
    assert_eq!(fleet.sum_counter("pagevec_key_index_loads_refused_total"), 0.0);
}

#[tokio::test(start_paused = true)]
async fn a_full_log_evicts_no_replica() {
    const ROW_COUNT: u64 = 24_000;
    let mut fleet = start_fleet(3, 900_000, ROW_COUNT, ROW_COUNT).await;
    sleep(Duration::from_secs(1)).await;
    assert!(get_capacity_ratio(&fleet) > 0.35, "{}", get_capacity_ratio(&fleet));
    fleet.stop_nodes([INDEXER_INDEX]);
    for first_id in (ROW_COUNT..).step_by(100) {
        let request = WriteRequest {
            upserts: generate_rows(first_id..first_id + 100, DIMENSION),
            ..Default::default()
        };
        if let Err(error) = fleet.list_query_nodes()[0].write(&SCOPE, request).await {
            assert!(
                error.code == ErrorCode::WriteBacklog && first_id > ROW_COUNT + 500,
                "{first_id}: {error}"
            );
            break;
        }
    }
    fleet.measure_load(Traffic::Uniform, 20).await;
    assert_eq!(fleet.sum_counter("pagevec_page_cache_evictions_total"), 0.0);
}

#[tokio::test(start_paused = true)]
async fn a_namespace_of_few_segments_gains_its_second_replica_when_nodes_are_added() {
    const NODE_BYTES: u64 = 200_000;
    for has_flush in [false, true] {
        let mut fleet = start_fleet(1, NODE_BYTES, 400, 400).await;
        fleet.start_nodes(Role::Query, 1..3, NODE_BYTES).await;
        let count_replicas = async || {
            let node = fleet.list_query_nodes()[0];
            node.lookup(&SCOPE, LookupRequest::default()).await.unwrap();
            node.get_namespace_health(&SCOPE).await.unwrap().min_replica_count
        };
        assert_eq!(count_replicas().await, Some(1));
        if has_flush {
            fleet.flush_rows(400..403).await;
        }
        wait_until("each segment has two replicas", async || count_replicas().await >= Some(2)).await;
        fleet.stop_nodes((0..3).chain([INDEXER_INDEX]));
    }
}

/// A known issue: while the indexer publishes, small nodes load the same segments thousands of times in the background.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "segments are reloaded")]
async fn growth_to_the_capacity_loads_each_segment_a_few_times() {
    const STEP_ROW_COUNT: u64 = 2000;
    let mut row_count = 8 * STEP_ROW_COUNT;
    let fleet = start_fleet(6, 400_000, row_count, 8000).await;
    let initial_load_count = fleet.sum_counter(ALL_LOADS);
    while get_capacity_ratio(&fleet) < 0.95 {
        let load_count = fleet.sum_counter(ALL_LOADS);
        fleet.flush_rows(row_count..row_count + STEP_ROW_COUNT).await;
        fleet.wait_for_rebalancing().await;
        row_count += STEP_ROW_COUNT;
        let (count, ratio) = (fleet.sum_counter(ALL_LOADS) - load_count, get_capacity_ratio(&fleet));
        println!("{count} loads at {ratio:.2} of the capacity, {initial_load_count} for the import");
        assert!(
            count <= 10.0 * initial_load_count,
            "segments are reloaded: {count} loads at {ratio:.2} of the capacity"
        );
    }
}
