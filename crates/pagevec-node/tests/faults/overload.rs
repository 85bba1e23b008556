//! Which queries are refused while the CPUs or the store are overloaded, slow or stalled.

use std::collections::BTreeSet;
use std::sync::LazyLock;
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

/// Sends `fault_rate` queries per second during `fault`. Returns the outcomes before it, during it, and from 5 s after it.
async fn send_queries_around_fault(
    fleet: &Fleet,
    normal_rate: usize,
    fault_rate: usize,
    fault: impl Future,
) -> [Outcomes; 3] {
    let before = fleet.send_queries(normal_rate, 8).await.await;
    let (during, _) = tokio::join!(biased; fleet.send_queries(fault_rate, FAULT_SECONDS), fault);
    let (after, during) = (fleet.send_queries(normal_rate, 13).await.await, during.await);
    println!("before: {before}\nduring: {during}\nafter: {after}");
    [before, during, after.select_seconds(5..)]
}

/// Sends `fault_rate` queries per second during `fault`, and asserts that the service is normal 5 s after its end.
async fn measure_fault(fleet: &Fleet, normal_rate: usize, fault_rate: usize, fault: impl Future) -> Outcomes {
    let [before, during, after] = send_queries_around_fault(fleet, normal_rate, fault_rate, fault).await;
    assert_normal_service(&after, &before);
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

/// Offers at least `load_percent` of the capacity. Returns the capacity, and the outcomes before, during and after that load.
async fn measure_overload(fleet: &Fleet, load_percent: usize) -> (usize, [Outcomes; 3]) {
    let capacity = find_capacity(fleet, 40).await;
    // The true capacity is up to one step higher.
    let rate = capacity * 5 / 4 * load_percent / 100;
    (capacity, send_queries_around_fault(fleet, capacity / 3, rate, async {}).await)
}

fn assert_throughput(outcomes: &Outcomes, capacity: usize, min_throughput_percent: usize) {
    let successes = outcomes.select_successes();
    assert!(
        successes.0.len() >= capacity * FAULT_SECONDS as usize * min_throughput_percent / 100,
        "the throughput is below {min_throughput_percent}% of the capacity: {outcomes}"
    );
}

/// Asserts the throughput, the latency and the recovery in [`measure_overload`].
async fn offer_overload(fleet: &Fleet, load_percent: usize, min_throughput_percent: usize) -> Outcomes {
    let (capacity, [before, outcomes, after]) = measure_overload(fleet, load_percent).await;
    assert_throughput(&outcomes, capacity, min_throughput_percent);
    assert_normal_service(&after, &before);
    assert!(outcomes.select_successes().compute_percentile_ms(99) <= 1000, "{outcomes}");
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

/// Each node gets under four queries per second, and the link has 80% of their demand.
async fn saturate_shared_link(node_count: usize) -> Outcomes {
    const SATURATION_SECONDS: u64 = 60;
    let (fleet, rate) = (Fleet::start(node_count, Traffic::Uniform).await, node_count * 15 / 4);
    fleet.freeze_version();
    fleet.send_queries(rate, 5).await.await;
    fleet.bucket.shared_link.lock().transferred_bytes = 0;
    let before = fleet.send_queries(rate, 5).await.await;
    let demand_bytes = fleet.bucket.shared_link.lock().transferred_bytes;
    fleet.bucket.shared_link.lock().bytes_per_second = Some(0.8 * demand_bytes as f64 / 5.0);
    let outcomes = fleet.send_queries(rate, SATURATION_SECONDS).await.await;
    println!("{outcomes}");
    assert!(outcomes.count_failures() <= outcomes.0.len() / 2, "{outcomes}");
    fleet.bucket.shared_link.lock().bytes_per_second = None;
    assert_normal_service(&fleet.send_queries(rate, 15).await.await.select_seconds(10..), &before);
    outcomes
}

#[tokio::test(start_paused = true)]
async fn sixteen_nodes_keep_half_of_their_throughput_on_a_saturated_shared_link() {
    saturate_shared_link(16).await;
}

#[tokio::test(start_paused = true)]
async fn fifty_two_nodes_keep_two_thirds_of_their_throughput_on_a_saturated_shared_link() {
    let outcomes = saturate_shared_link(52).await;
    assert!(outcomes.count_failures() <= outcomes.0.len() / 3, "{outcomes}");
}

/// Makes two fast nodes the only coordinators of ten slow replicas.
fn configure_idle_coordinators(fleet: &Fleet) {
    fleet.bypassed_indexes.lock().extend(2..12);
    fleet.freeze_version();
    (0..12).for_each(|index| fleet.set_cpu_slowdown(index, if index < 2 { 0.0 } else { 4.0 }));
}

/// Returns the refusals.
async fn overload_replicas_of_idle_coordinators(fleet: Fleet, load_percent: usize) -> Outcomes {
    configure_idle_coordinators(&fleet);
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

/// By seed, the capacity of the replicas and the outcomes at three times that rate.
static REPLICA_OVERLOADS: LazyLock<Vec<(usize, Outcomes)>> = LazyLock::new(|| {
    #[tokio::main(flavor = "current_thread", start_paused = true)]
    async fn run_seed(seed: u64) -> (usize, Outcomes) {
        let fleet = Fleet::start_with_seed(12, Traffic::Uniform, seed).await;
        configure_idle_coordinators(&fleet);
        let (capacity, [_, outcomes, _]) = measure_overload(&fleet, 300).await;
        (capacity, outcomes)
    }
    run_seeds(1..32, run_seed)
});

#[test]
#[ignore = "run by scripts/test-many-seeds.sh"]
fn overloaded_replicas_keep_their_latency_on_every_seed() {
    for (_, outcomes) in &*REPLICA_OVERLOADS {
        assert!(outcomes.select_successes().compute_percentile_ms(99) <= 1000, "{outcomes}");
        assert!(outcomes.select_failures().compute_percentile_ms(100) <= 1000, "{outcomes}");
    }
}

/// A known issue: the throughput is 197 to 222 queries/s, and the seeds that find a capacity of 233 require 210.
#[test]
#[ignore = "run by scripts/test-many-seeds.sh"]
#[should_panic(expected = "the throughput is below 90% of the capacity")]
fn overloaded_replicas_keep_their_throughput_on_every_seed() {
    for (capacity, outcomes) in &*REPLICA_OVERLOADS {
        assert_throughput(outcomes, *capacity, 90);
    }
}

fn check_end_of_refusals(seeds: Range<u64>) {
    #[tokio::main(flavor = "current_thread", start_paused = true)]
    async fn run_seed(seed: u64) -> Outcomes {
        let fleet = Fleet::start_with_seed(12, Traffic::Uniform, seed).await;
        configure_idle_coordinators(&fleet);
        fleet.send_queries(find_capacity(&fleet, 40).await / 3, 8).await.await
    }
    for outcomes in run_seeds(seeds, run_seed) {
        let failure_count = outcomes.count_failures();
        assert_eq!(failure_count, 0, "queries fail 5 s after the overload of `find_capacity`: {outcomes}");
    }
}

#[test]
fn refusals_end_within_five_seconds_after_an_overload_on_eight_seeds() {
    check_end_of_refusals(1..9);
}

#[test]
#[ignore = "run by scripts/test-many-seeds.sh"]
fn refusals_end_within_five_seconds_after_an_overload_on_every_seed() {
    check_end_of_refusals(1..128);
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
async fn overload_replicas_of_sixty_coordinators(fleet: Fleet, load_percent: usize) {
    const OVERLOAD_SECONDS: u64 = 15;
    fleet.freeze_version();
    (0..60).for_each(|index| fleet.set_cpu_slowdown(index, 4.0));
    let capacity = find_capacity(&fleet, 400).await;
    let outcomes = fleet.send_queries(capacity * 5 / 4 * load_percent / 100, OVERLOAD_SECONDS).await.await;
    println!("{outcomes}");
    let (successes, refusals) = (outcomes.select_successes(), outcomes.select_failures());
    assert!(successes.0.len() >= capacity * OVERLOAD_SECONDS as usize * 80 / 100, "{outcomes}");
    assert!(!refusals.0.is_empty() && refusals.compute_percentile_ms(90) <= 300, "{outcomes}");
    let p99_ms = successes.compute_percentile_ms(99);
    assert!(p99_ms <= 1200, "the p99 of the successes has regressed: {outcomes}");
    assert!(p99_ms <= 1000, "the p99 of the successes exceeds 1 s: {outcomes}");
}

#[tokio::test(start_paused = true)]
async fn sixty_overloaded_coordinators_keep_throughput_and_latency() {
    overload_replicas_of_sixty_coordinators(Fleet::start(60, Traffic::Uniform).await, 300).await;
}

#[tokio::test(start_paused = true)]
async fn sixty_slightly_overloaded_coordinators_keep_throughput_and_latency() {
    // This fleet's highest throughput is about 125%, so the load is 1.2 times that.
    overload_replicas_of_sixty_coordinators(Fleet::start(60, Traffic::Uniform).await, 150).await;
}

/// Returns the outcomes before, during and after each period of a slow store.
async fn slow_down_store(fleet: &Fleet) -> Vec<[Outcomes; 3]> {
    let mut periods = Vec::new();
    for latency_ms in [400..401, 350..750, 1100..1300] {
        let set_fault = |is_slow| {
            *fleet.bucket.latency_ms.lock() = if is_slow { latency_ms.clone() } else { NORMAL_LATENCY_MS }
        };
        periods.push(send_queries_around_fault(fleet, 120, 120, hold_fault(set_fault)).await);
    }
    periods
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn slow_down_store_with_seed(seed: u64) -> Vec<[Outcomes; 3]> {
    slow_down_store(&Fleet::start_with_seed(4, Traffic::Uniform, seed).await).await
}

fn assert_service_around_slow_store(periods: &[[Outcomes; 3]]) {
    for period @ [_, _, after] in periods {
        period.iter().for_each(|outcomes| assert_eq!(outcomes.count_failures(), 0, "{outcomes}"));
        assert!(after.compute_percentile_ms(99) <= MAX_NORMAL_P99_MS, "{after}");
    }
    for [before, _, after] in periods {
        assert!(
            after.compute_percentile_ms(99) <= compute_max_normal_p99_ms(before),
            "the p99 exceeds 1.5 times that before the fault: {before}\n{after}"
        );
    }
}

async fn check_service_around_slow_store(fleet: &Fleet) {
    assert_service_around_slow_store(&slow_down_store(fleet).await);
}

#[tokio::test(start_paused = true)]
async fn store_that_is_slow_at_any_load_causes_no_refusal() {
    check_service_around_slow_store(&Fleet::start(4, Traffic::Uniform).await).await;
}

#[test]
fn latency_is_normal_after_a_slow_store_on_the_pooled_queries_of_eight_seeds() {
    let periods_by_seed = run_seeds(0..8, slow_down_store_with_seed);
    periods_by_seed.iter().for_each(|periods| assert_service_around_slow_store(periods));
    for period_index in 0..periods_by_seed[0].len() {
        let [before, during, after] = [0, 1, 2].map(|phase_index| {
            let phases = periods_by_seed.iter().map(|periods| &periods[period_index][phase_index]);
            Outcomes(phases.flat_map(|phase| phase.0.clone()).collect())
        });
        println!("all seeds: {before}\n{after}");
        assert_eq!(during.count_failures(), 0, "{during}");
        assert_normal_service(&after, &before);
    }
}

/// The jobs that a slow store has delayed publish their indexes in quick succession.
#[test]
#[ignore = "run by scripts/test-many-seeds.sh"]
fn latency_is_normal_after_a_slow_store_on_every_seed() {
    for periods in run_seeds(0..96, slow_down_store_with_seed) {
        assert_service_around_slow_store(&periods);
    }
}

/// At this rate, about six searches are waiting for their confirmation at any time.
#[tokio::test(start_paused = true)]
async fn publications_repeat_few_of_the_searches_that_overlap_them() {
    const EVENTS: [&str; 2] = ["announced swap", "search that began on another index"];
    let fleet = Fleet::start(4, Traffic::Uniform).await;
    fleet.send_queries(120, 2).await.await;
    fleet.take_event_counts(EVENTS);
    let outcomes = fleet.send_queries(120, 120).await.await;
    let [publication_count, repetition_count] = fleet.take_event_counts(EVENTS);
    println!("{publication_count} publications, {repetition_count} repetitions: {outcomes}");
    assert!(publication_count >= 5, "{publication_count} publications");
    assert!(repetition_count < 2 * publication_count, "{repetition_count} searches were repeated");
}

#[tokio::test(start_paused = true)]
async fn latency_is_normal_after_a_slow_store_without_publications() {
    let fleet = Fleet::start(4, Traffic::Uniform).await;
    fleet.freeze_version();
    check_service_around_slow_store(&fleet).await;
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

#[tokio::test(start_paused = true)]
async fn bursts_are_served_within_ten_seconds_after_a_stall_of_the_store() {
    const BURST_QUERY_COUNT: u64 = 50;
    let fleet = Fleet::start(34, Traffic::Uniform).await;
    fleet.freeze_version();
    fleet.bypassed_indexes.lock().extend(1..34);
    (0..34).for_each(|index| fleet.set_cpu_slowdown(index, 0.1));
    let send_bursts = async |seconds: u64| {
        let mut queries = Vec::new();
        for second in 0..seconds {
            queries.extend((0..BURST_QUERY_COUNT).map(|_| fleet.send_query(fleet.random.draw_u64(), second)));
            sleep(Duration::from_millis(950)).await;
        }
        queries
    };
    join_all(send_bursts(3).await).await;
    for stall_seconds in [5, 8, 11, 14] {
        fleet.bucket.stalled_key_patterns.lock().push("/n-".to_owned());
        drop(send_bursts(stall_seconds).await);
        fleet.bucket.stalled_key_patterns.lock().clear();
        let outcomes = Outcomes(join_all(send_bursts(15).await).await.into_iter().flatten().collect());
        println!("{outcomes}");
        assert_eq!(outcomes.select_seconds(10..).count_failures(), 0, "{outcomes}");
    }
}

#[tokio::test(start_paused = true)]
async fn searches_of_over_200_ms_are_served_within_ten_seconds_after_a_stall_of_the_store() {
    let fleet = Fleet::start(16, Traffic::Uniform).await;
    fleet.freeze_version();
    fleet.bypassed_indexes.lock().extend(1..16);
    (0..16).for_each(|index| fleet.set_cpu_slowdown(index, 0.1));
    *fleet.bucket.latency_ms.lock() = 270..330;
    let before = fleet.send_queries(150, 5).await.await;
    fleet.bucket.stalled_key_patterns.lock().push("/n-".to_owned());
    drop(fleet.send_queries(150, 12).await);
    fleet.bucket.stalled_key_patterns.lock().clear();
    let after = fleet.send_queries(150, 15).await.await;
    println!("{after}");
    assert_eq!(before.count_failures() + after.select_seconds(10..).count_failures(), 0, "{before}\n{after}");
}
