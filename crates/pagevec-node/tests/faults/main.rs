//! The latencies and the refusals of whole fleets under overload and faults, in simulated time.

mod fleet;
mod forwarded_writes;
mod full_logs;
mod large_filters;
mod lost_nodes;
mod outcomes;
mod overload;
mod slow_link;
mod store_link;
#[path = "../placement/workload.rs"]
#[expect(dead_code, reason = "the placement tests use further kinds of traffic")]
mod workload;

use self::outcomes::Outcomes;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The definition of the scenarios: 1.5 times the p99 of `baseline`, and at most 300 ms.
#[track_caller]
fn assert_normal_service(outcomes: &Outcomes, baseline: &Outcomes) {
    let max_p99_ms = (baseline.compute_percentile_ms(99) * 3 / 2).min(300);
    assert_eq!(baseline.count_failures() + outcomes.count_failures(), 0, "{baseline}\n{outcomes}");
    assert!(outcomes.compute_percentile_ms(99) <= max_p99_ms, "{baseline}\n{outcomes}");
}
