//! Nodes of a fleet with rotating head readers and log relays are lost, and others join.
//!
//! `FLEET_NODE_COUNT=200` runs them at the size of `journal/lost-nodes.md`, which takes several minutes each.

use super::*;
use crate::fleet::Fleet;
use crate::workload::Traffic;

/// As on 200 nodes at 2,000 queries per second.
const RATE_PER_NODE: usize = 10;
/// A heartbeat expires within 25 s, and then the segments are loaded.
const EXPIRY_SECONDS: u64 = 30;
const RELOAD_SECONDS: u64 = 5;

async fn start_fleet() -> (Fleet, usize) {
    let node_count = std::env::var("FLEET_NODE_COUNT").map_or(60, |count| count.parse().unwrap());
    let fleet = Fleet::start(node_count, Traffic::Zipf).await;
    fleet.send_queries(RATE_PER_NODE * node_count, 1).await.await;
    (fleet, node_count)
}

/// Loses the committer, and all replicas of some segments.
async fn lose_tenth(
    fleet: &Fleet,
    node_count: usize,
    lose_node: fn(&Fleet, usize),
    recovery_seconds: u64,
) -> Outcomes {
    let baseline = fleet.send_queries(RATE_PER_NODE * node_count, 1).await.await;
    fleet
        .bucket
        .find_only_replicas(node_count / 10 - 1)
        .into_iter()
        .for_each(|index| lose_node(fleet, index));
    let queries = fleet.send_queries(RATE_PER_NODE * node_count, recovery_seconds + 1);
    let (outcomes, ()) =
        tokio::join!(biased; queries, async { lose_node(fleet, fleet.find_committer().await) });
    let outcomes = outcomes.await;
    println!("a tenth: {outcomes}");
    assert_normal_service(&outcomes.select_seconds(recovery_seconds..), &baseline);
    outcomes
}

#[track_caller]
fn assert_no_success_takes_a_second(outcomes: &Outcomes) {
    let max_latency_ms = outcomes.select_successes().compute_percentile_ms(100);
    assert!(max_latency_ms <= 1100, "the slowest success has regressed: {outcomes}");
    assert!(max_latency_ms < 1000, "a successful query has taken a second: {outcomes}");
}

#[track_caller]
fn assert_every_second_meets_the_limit(outcomes: &Outcomes) {
    println!("{outcomes}");
    assert_eq!(outcomes.count_failures(), 0, "{outcomes}");
    assert!(outcomes.split_by_second().all(|second| second.compute_percentile_ms(99) <= 300), "{outcomes}");
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_the_committer_keeps_the_latency_limit() {
    let (fleet, node_count) = start_fleet().await;
    for lose_node in [Fleet::kill_node, Fleet::lose_machine] {
        lose_node(&fleet, fleet.find_committer().await);
        assert_every_second_meets_the_limit(&fleet.send_queries(RATE_PER_NODE * node_count, 8).await.await);
    }
}

#[tokio::test(start_paused = true)]
async fn no_successful_query_takes_a_second_after_a_tenth_of_the_machines_is_lost() {
    let (fleet, node_count) = start_fleet().await;
    let outcomes = lose_tenth(&fleet, node_count, Fleet::lose_machine, EXPIRY_SECONDS).await;
    assert!(outcomes.count_failures() > 0);
    assert_no_success_takes_a_second(&outcomes);
}

/// Some other seeds fail the last assertion: see `journal/bugs/ended-load-blocks-io-threads.md`.
#[tokio::test(start_paused = true)]
async fn no_successful_query_takes_a_second_while_a_tenth_of_the_nodes_is_replaced() {
    let (fleet, node_count) = start_fleet().await;
    let loss_outcomes = lose_tenth(&fleet, node_count, Fleet::kill_node, RELOAD_SECONDS).await;
    let joins = fleet.start_nodes(node_count..node_count + node_count / 10);
    let (outcomes, ()) = tokio::join!(biased; fleet.send_queries(RATE_PER_NODE * node_count, 12), joins);
    assert_every_second_meets_the_limit(&outcomes.await);
    assert_no_success_takes_a_second(&loss_outcomes);
}

#[tokio::test(start_paused = true)]
async fn queries_succeed_within_seconds_while_all_replicas_of_a_segment_are_silent() {
    let fleet = Fleet::start(8, Traffic::Uniform).await;
    fleet.bucket.find_only_replicas(2).into_iter().for_each(|index| fleet.lose_machine(index));
    let outcomes = fleet.send_queries(8 * RATE_PER_NODE, EXPIRY_SECONDS + 2).await.await;
    assert_eq!(outcomes.select_seconds(EXPIRY_SECONDS..).count_failures(), 0, "{outcomes}");
    let failure_count = outcomes.select_seconds(RELOAD_SECONDS..).count_failures();
    assert_eq!(failure_count, 0, "queries fail until the silent replicas expire: {outcomes}");
}
