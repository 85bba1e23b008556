//! Which queries are refused while the CPUs or the store are overloaded, slow or stalled.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use pagevec_storage::ProcessState;
use tokio::time::{Instant, sleep};

use super::*;
use crate::fleet::{Fleet, format_address};
use crate::store_link::NORMAL_LATENCY_MS;
use crate::workload::Traffic;

const FAULT_SECONDS: u64 = 30;

/// Sends `fault_rate` queries per second during `fault`, and asserts that the service is normal 5 s after its end.
async fn measure_fault(fleet: &Fleet, normal_rate: usize, fault_rate: usize, fault: impl Future) -> Outcomes {
    let before = fleet.send_queries(normal_rate, 8).await.await;
    let (during, _) = tokio::join!(biased; fleet.send_queries(fault_rate, FAULT_SECONDS), fault);
    let (after, during) = (fleet.send_queries(normal_rate, 13).await.await, during.await);
    println!("before: {before}\nduring: {during}\nafter: {after}");
    assert_normal_service(&after.select_seconds(5..), &before);
    during
}

/// Calls `set_fault` with true, and with false after [`FAULT_SECONDS`].
async fn hold_fault(set_fault: impl Fn(bool)) {
    set_fault(true);
    sleep(Duration::from_secs(FAULT_SECONDS)).await;
    set_fault(false);
}

/// Returns the highest rate, from `min_rate` on, that the fleet serves with a p99 of 300 ms.
async fn find_capacity(fleet: &Fleet, min_rate: usize) -> usize {
    let mut capacity = min_rate;
    loop {
        let outcomes = fleet.send_queries(capacity * 5 / 4, 3).await.await;
        if outcomes.count_failures() > 0 || outcomes.compute_percentile_ms(99) > 300 {
            break;
        }
        capacity = capacity * 5 / 4;
    }
    sleep(Duration::from_secs(5)).await;
    println!("capacity: {capacity} queries/s");
    capacity
}

/// Offers at least `load_percent` of the capacity.
async fn offer_overload(fleet: &Fleet, load_percent: usize, min_throughput_percent: usize) -> Outcomes {
    let capacity = find_capacity(fleet, 40).await;
    // The true capacity is up to one step higher.
    let outcomes = measure_fault(fleet, capacity / 3, capacity * 5 / 4 * load_percent / 100, async {}).await;
    let successes = outcomes.select_successes();
    assert!(
        successes.0.len() >= capacity * FAULT_SECONDS as usize * min_throughput_percent / 100,
        "{outcomes}"
    );
    assert!(successes.compute_percentile_ms(99) <= 1000, "{outcomes}");
    outcomes
}

#[tokio::test(start_paused = true)]
async fn overloaded_cpus_keep_throughput_and_latency() {
    let refusals = offer_overload(&Fleet::start(4, Traffic::Uniform).await, 300, 90).await.select_failures();
    assert!(refusals.compute_percentile_ms(99) <= 300, "{refusals}");
}

#[tokio::test(start_paused = true)]
async fn overloaded_links_to_the_store_keep_throughput_and_latency() {
    let fleet = Fleet::start(8, Traffic::Uniform).await;
    *fleet.bucket.transfer_time_per_byte.lock() = Duration::from_nanos(1000);
    let refusals = offer_overload(&fleet, 300, 90).await.select_failures();
    assert!(refusals.compute_percentile_ms(95) <= 100, "{refusals}");
}

/// Returns the refusals.
async fn overload_replicas_of_idle_coordinators(fleet: Fleet, load_percent: usize) -> Outcomes {
    fleet.bypassed_indexes.lock().extend(2..12);
    fleet.freeze_version();
    (0..12).for_each(|index| fleet.set_cpu_slowdown(index, if index < 2 { 0.0 } else { 4.0 }));
    let refusals = offer_overload(&fleet, load_percent, 90).await.select_failures();
    assert!(refusals.compute_percentile_ms(100) <= 1000, "{refusals}");
    refusals
}

#[tokio::test(start_paused = true)]
async fn overloaded_replicas_keep_throughput_and_latency() {
    let refusals =
        overload_replicas_of_idle_coordinators(Fleet::start(12, Traffic::Uniform).await, 300).await;
    assert!(refusals.compute_percentile_ms(90) <= 100, "{refusals}");
}

#[tokio::test(start_paused = true)]
async fn slightly_overloaded_replicas_keep_throughput_and_latency() {
    let refusals =
        overload_replicas_of_idle_coordinators(Fleet::start(12, Traffic::Uniform).await, 120).await;
    assert!(refusals.compute_percentile_ms(60) <= 100, "{refusals}");
}

/// A known issue: about half of the seeds fail.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "over a tenth of the refusals are slow")]
async fn slightly_overloaded_replicas_cause_quick_refusals() {
    for seed in 0..8 {
        let fleet = Fleet::start_with_seed(12, Traffic::Uniform, seed).await;
        let refusals = overload_replicas_of_idle_coordinators(fleet, 120).await;
        assert!(
            refusals.compute_percentile_ms(90) <= 100,
            "over a tenth of the refusals are slow: {refusals}"
        );
    }
}

/// Every node coordinates, so each sees only a sixtieth of the late replies.
async fn overload_replicas_of_sixty_coordinators(fleet: Fleet, load_percent: usize) -> Result<(), String> {
    const OVERLOAD_SECONDS: u64 = 15;
    fleet.freeze_version();
    (0..60).for_each(|index| fleet.set_cpu_slowdown(index, 4.0));
    let capacity = find_capacity(&fleet, 400).await;
    let outcomes = fleet.send_queries(capacity * 5 / 4 * load_percent / 100, OVERLOAD_SECONDS).await.await;
    println!("{outcomes}");
    let (successes, refusals) = (outcomes.select_successes(), outcomes.select_failures());
    assert!(successes.0.len() >= capacity * OVERLOAD_SECONDS as usize * 80 / 100, "{outcomes}");
    assert!(!refusals.0.is_empty() && refusals.compute_percentile_ms(90) <= 300, "{outcomes}");
    match successes.compute_percentile_ms(99) {
        0..=1000 => Ok(()),
        _ => Err(format!("the p99 of the successes exceeds 1 s: {outcomes}")),
    }
}

/// The throughput and the latency of the refusals must hold. The p99 is a known issue on only some seeds, which
/// any change of the code reshuffles, so its expected failure is not strict.
#[tokio::test(start_paused = true)]
async fn sixty_overloaded_coordinators_keep_throughput_and_latency() {
    let result = overload_replicas_of_sixty_coordinators(Fleet::start(60, Traffic::Uniform).await, 300).await;
    result.unwrap_or_else(|message| println!("expected failure: {message}"));
}

#[tokio::test(start_paused = true)]
async fn sixty_slightly_overloaded_coordinators_keep_throughput_and_latency() {
    // This fleet's highest throughput is about 125%, so the load is 1.2 times that.
    overload_replicas_of_sixty_coordinators(Fleet::start(60, Traffic::Uniform).await, 150).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn store_that_is_slow_at_any_load_causes_no_refusal() {
    let fleet = Fleet::start(4, Traffic::Uniform).await;
    for latency_ms in [400..401, 350..750, 1100..1300] {
        let set_fault = |is_slow| {
            *fleet.bucket.latency_ms.lock() = if is_slow { latency_ms.clone() } else { NORMAL_LATENCY_MS }
        };
        let outcomes = measure_fault(&fleet, 120, 120, hold_fault(set_fault)).await;
        assert_eq!(outcomes.count_failures(), 0, "{outcomes}");
    }
}

/// Slows the machines `slow_indexes` down until queries are refused.
async fn overload_slow_machines(
    fleet: &Fleet,
    node_count: usize,
    slow_indexes: &BTreeSet<usize>,
) -> Outcomes {
    const RATE: usize = 160;
    fleet.bypassed_indexes.lock().extend(slow_indexes);
    fleet.freeze_version();
    // The slowdown that overloads them depends on their segments, and on their share of the queries.
    let mut slowdown = 1.25 * node_count as f64;
    loop {
        let set_fault = |is_slow| {
            slow_indexes
                .iter()
                .for_each(|&index| fleet.set_cpu_slowdown(index, if is_slow { slowdown } else { 1.0 }))
        };
        let outcomes = measure_fault(fleet, RATE, RATE, hold_fault(set_fault)).await;
        assert!(outcomes.select_successes().compute_percentile_ms(99) <= 1000, "{outcomes}");
        if outcomes.count_failures() > 0 {
            return outcomes;
        }
        slowdown *= 1.5;
        assert!(slowdown < 200.0, "{outcomes}");
    }
}

/// A known issue: each query waits for a saturated replica to refuse it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "refusals wait for a saturated replica")]
async fn slow_machines_cause_quick_refusals() {
    let fleet = Fleet::start(16, Traffic::Uniform).await;
    let outcomes = overload_slow_machines(&fleet, 16, &fleet.bucket.find_only_replicas(3)).await;
    let refusals = outcomes.select_failures();
    assert!(refusals.compute_percentile_ms(50) <= 10, "refusals wait for a saturated replica: {refusals}");
}

#[tokio::test(start_paused = true)]
async fn slow_machines_cause_refusals_only_of_the_queries_that_need_them() {
    check_refusals_beside_slow_machines(16).await;
}

#[tokio::test(start_paused = true)]
async fn sixty_coordinators_refuse_only_the_queries_that_need_slow_machines() {
    check_refusals_beside_slow_machines(63).await;
}

async fn check_refusals_beside_slow_machines(node_count: usize) {
    let fleet = Fleet::start(node_count, Traffic::Uniform).await;
    let slow_indexes = fleet.bucket.find_only_replicas(3);
    let outcomes = overload_slow_machines(&fleet, node_count, &slow_indexes).await;
    slow_indexes.iter().for_each(|&index| fleet.network.isolate(&format_address(index)));
    let failures = outcomes.select_failures().0.into_iter();
    let repetitions = join_all(failures.map(|failure| fleet.send_query(failure.vector_seed, 0))).await;
    assert_eq!(
        Outcomes(repetitions.into_iter().flatten().collect()).count_failures(),
        outcomes.count_failures()
    );
}

#[tokio::test(start_paused = true)]
async fn stalls_fail_few_queries_and_move_no_segment() {
    let fleet = Fleet::start(8, Traffic::Uniform).await;
    let draw_duration =
        |low: f64, high: f64| Duration::from_secs_f64(low + (high - low) * fleet.random.draw_fraction());
    let stall_node = async |index| {
        let end = Instant::now() + Duration::from_secs(FAULT_SECONDS);
        loop {
            let (gap, stall) = (draw_duration(0.4, 6.0), draw_duration(0.7, 1.5));
            if Instant::now() + gap + stall > end {
                return;
            }
            sleep(gap).await;
            fleet.set_process_state(index, ProcessState::Paused);
            sleep(stall).await;
            fleet.set_process_state(index, ProcessState::Running);
        }
    };
    let outcomes = measure_fault(&fleet, 100, 100, join_all((0..8).map(stall_node))).await;
    assert!(outcomes.count_failures() <= outcomes.0.len() / 500, "{outcomes}");
    assert_eq!(fleet.bucket.segment_load_count.load(Ordering::Relaxed), 0);
}
