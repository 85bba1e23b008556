//! The latencies and the refusals of whole fleets under overload and faults, in simulated time.

mod bounded_memory;
mod client;
mod expensive_queries;
mod fleet;
mod forwarded_writes;
mod full_logs;
mod hot_prefix;
mod large_filters;
mod lost_nodes;
mod lost_zone;
mod noisy_machines;
mod outcomes;
mod overload;
mod query_forms;
mod shared_prefixes;
mod slow_link;
mod stalled_loads;
mod store_link;
#[path = "../placement/workload.rs"]
mod workload;

use std::ops::Range;

use self::outcomes::Outcomes;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAX_NORMAL_P99_MS: u128 = 300;

/// The definition of the scenarios: 1.5 times the p99 of `baseline`, and at most [`MAX_NORMAL_P99_MS`].
fn compute_max_normal_p99_ms(baseline: &Outcomes) -> u128 {
    (baseline.compute_percentile_ms(99) * 3 / 2).min(MAX_NORMAL_P99_MS)
}

/// Calls `run_seed` for each of `seeds` on a new thread, in batches of one thread per core.
fn run_seeds<T: Send + 'static>(seeds: Range<u64>, run_seed: fn(u64) -> T) -> Vec<T> {
    let run_batch = |batch: &[u64]| {
        let threads = Vec::from_iter(batch.iter().map(|&seed| std::thread::spawn(move || run_seed(seed))));
        threads.into_iter().map(|thread| thread.join().unwrap())
    };
    let core_count = std::thread::available_parallelism().unwrap().get();
    Vec::from_iter(seeds).chunks(core_count).flat_map(run_batch).collect()
}

#[track_caller]
fn assert_normal_service(outcomes: &Outcomes, baseline: &Outcomes) {
    let max_p99_ms = compute_max_normal_p99_ms(baseline);
    assert_eq!(baseline.count_failures() + outcomes.count_failures(), 0, "{baseline}\n{outcomes}");
    assert!(outcomes.compute_percentile_ms(99) <= max_p99_ms, "{baseline}\n{outcomes}");
}
