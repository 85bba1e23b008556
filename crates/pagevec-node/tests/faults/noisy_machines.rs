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

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn send_queries_under_stalls(node_count: usize, seed: u64) -> Outcomes {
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
    outcomes
}

fn is_within_limit(outcomes: &Outcomes, max_p99_ms: u128) -> bool {
    outcomes.count_failures() == 0 && outcomes.compute_percentile_ms(99) <= max_p99_ms
}

#[test]
fn short_stalls_of_all_nodes_keep_the_latency_limit_and_refuse_nothing() {
    let outcomes = send_queries_under_stalls(12, read_fleet_seed());
    assert!(is_within_limit(&outcomes, MAX_NORMAL_P99_MS), "{outcomes}");
}

/// A known issue: on some seeds the recall check raises the effort, on a few until the queries need all remaining CPU time.
#[test]
#[should_panic(expected = "a seed refuses queries or exceeds the latency limit")]
fn short_stalls_of_forty_nodes_keep_the_latency_limit_on_every_seed() {
    let runs = run_seeds(0..5, |seed| send_queries_under_stalls(40, seed));
    assert!(runs.iter().filter(|run| is_within_limit(run, 375)).count() >= 3, "most seeds have regressed");
    assert!(runs.iter().all(|run| run.count_failures() < run.0.len() / 2), "the refusals have regressed");
    for run in &runs {
        assert!(
            is_within_limit(run, MAX_NORMAL_P99_MS),
            "a seed refuses queries or exceeds the latency limit: {run}"
        );
    }
}
