//! Other tenants of the machines take a fifth of the CPU time, in short slices.

use std::time::Duration;

use futures::future::join_all;
use pagevec_storage::ProcessState;
use tokio::time::sleep;

use super::*;
use crate::fleet::{Fleet, read_fleet_seed};
use crate::workload::Traffic;

/// It uses about a quarter of the CPU time, like 2,000 queries per second on 40 nodes of 8 cores with four billion rows.
const RATE_PER_NODE: usize = 16;
const STALLED_FRACTION: f64 = 0.2;
const MIN_STALL_MS: u64 = 5;
const MAX_STALL_MS: u64 = 50;

/// Pauses the node `index` after exponentially distributed gaps, and never returns.
async fn stall_node(fleet: &Fleet, index: usize) {
    let mean_stall = Duration::from_millis(MIN_STALL_MS + MAX_STALL_MS) / 2;
    let mean_gap = mean_stall.mul_f64((1.0 - STALLED_FRACTION) / STALLED_FRACTION);
    loop {
        sleep(mean_gap.mul_f64(-(1.0 - fleet.random.draw_fraction()).ln())).await;
        fleet.set_process_state(index, ProcessState::Paused);
        let stall_ms = MIN_STALL_MS + fleet.random.draw_u64() % (MAX_STALL_MS - MIN_STALL_MS + 1);
        sleep(Duration::from_millis(stall_ms)).await;
        fleet.set_process_state(index, ProcessState::Running);
    }
}

/// Asserts that no query fails, and returns the p99.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn measure_p99_ms_under_stalls(node_count: usize, seed: u64) -> u128 {
    let rate = RATE_PER_NODE * node_count;
    let fleet = Fleet::start_with_seed(node_count, Traffic::Zipf, seed).await;
    fleet.send_queries(rate, 3).await.await;
    let stalls = join_all((0..node_count).map(|index| stall_node(&fleet, index)));
    let outcomes = tokio::select! {
        biased;
        _ = stalls => unreachable!("the stalls never end"),
        outcomes = async { fleet.send_queries(rate, 20).await.await } => outcomes,
    };
    println!("{outcomes}");
    assert_eq!(outcomes.count_failures(), 0, "{outcomes}");
    outcomes.compute_percentile_ms(99)
}

#[test]
fn short_stalls_of_all_nodes_keep_the_latency_limit_and_refuse_nothing() {
    assert!(measure_p99_ms_under_stalls(12, read_fleet_seed()) <= MAX_NORMAL_P99_MS);
}

/// A known issue on most seeds: a query calls more nodes of a larger fleet, so it meets more stalls.
#[test]
#[should_panic(expected = "exceeds the latency limit")]
fn short_stalls_of_forty_nodes_keep_the_latency_limit_on_every_seed() {
    let p99_ms = run_seeds(0..5, |seed| measure_p99_ms_under_stalls(40, seed)).into_iter().max().unwrap();
    assert!(p99_ms <= 375, "the p99 has regressed to {p99_ms} ms");
    assert!(p99_ms <= MAX_NORMAL_P99_MS, "a p99 of {p99_ms} ms exceeds the latency limit");
}
