//! Flushes of consecutive log ranges whose builds overlap.

use std::time::Duration;

use pagevec_simulation::{StoreFaults, Topology, run_scenario};

use super::purges::{contains_marker, generate_marker_rows, wait_for_erasure};
use super::*;

/// Three log entries start a flush.
fn create_topology() -> Topology {
    let mut topology = Topology::default();
    topology.limits.max_log_entry_count = 9;
    topology.indexer.flush_interval = Some(Duration::from_secs(20));
    topology
}

fn intercept_build(simulation: &Simulation) -> impl Future<Output = Interception> + use<> {
    simulation
        .intercept(|node, access, key| INDEXERS.contains(&node) && access == Access::Put && is_data_key(key))
}

/// Indexes the ids `0..10`, and stops the flush of `10..25`. Row 12 has the marker vector.
async fn start_first_flush(simulation: &Simulation) -> Interception {
    index_rows(simulation, 0, 0..10).await;
    let build = intercept_build(simulation);
    for first_id in [10, 15, 20] {
        let write = generate_marker_rows(simulation, first_id..first_id + 5, 12..13);
        simulation.write(0, NAME, SHAPE, write).await.unwrap();
    }
    build.await
}

/// Deletes, overwrites and patches rows of the index and of the first flush. Returns once another indexer has built them.
async fn build_second_range(simulation: &Simulation, leader: usize) {
    let build = intercept_build(simulation);
    simulation.write(0, NAME, SHAPE, Write::from_deletes([2, 12, 13])).await.unwrap();
    simulation.write(0, NAME, SHAPE, simulation.generate_upserts(SHAPE, [3, 14, 30])).await.unwrap();
    simulation.write(0, NAME, SHAPE, Write::from_patch([4, 16], simulation.generate_patch())).await.unwrap();
    assert_ne!(build.await.node, leader);
    assert_eq!(simulation.get_head(NAME).log.len(), 6);
}

async fn check_settled_rows(simulation: &Simulation) {
    simulation.wait_until_settled(NAME).await;
    let expected_ids = Vec::from_iter((0..25).chain([30]).filter(|id| ![2, 12, 13].contains(id)));
    assert_eq!(simulation.look_up(0, NAME, None, 100).await.unwrap(), expected_ids);
    simulation.assert_readable(NAME).await;
    simulation.assert_no_garbage(NAME);
}

#[test]
fn second_range_is_built_during_the_first_flush_and_changes_its_rows() {
    run_scenario(create_topology(), async |simulation| {
        let first_build = start_first_flush(&simulation).await;
        build_second_range(&simulation, first_build.node).await;
        // The publication of the second range must leave this entry in the log.
        upsert_rows(&simulation, 0, 30..31).await;
        first_build.resume();
        check_settled_rows(&simulation).await;
        assert_eq!(simulation.get_event_count("flush of a concurrent build"), 1);
        assert_eq!(count_publications(&simulation, PublicationKind::Flush), 4);
    });
}

#[test]
fn second_range_is_built_again_if_it_rewrites_an_indexed_row() {
    let mut topology = create_topology();
    topology.indexer.max_overlay_patch_bytes = 0;
    run_scenario(topology, async |simulation| {
        let first_build = start_first_flush(&simulation).await;
        build_second_range(&simulation, first_build.node).await;
        first_build.resume();
        check_settled_rows(&simulation).await;
        assert_eq!(simulation.get_event_count("repeated build of a flush"), 1);
    });
}

#[test]
fn purge_erases_a_row_that_the_second_range_deletes_with_or_without_a_new_leader() {
    for restarts_leader in [false, true] {
        run_scenario(create_topology(), async |simulation| {
            let first_build = start_first_flush(&simulation).await;
            build_second_range(&simulation, first_build.node).await;
            let version = simulation.purge_namespace(0, NAME).await.unwrap();
            if restarts_leader {
                simulation.restart_node(first_build.node);
            }
            first_build.resume();
            wait_for_erasure(&simulation, version).await;
            assert!(!contains_marker(&simulation));
            check_settled_rows(&simulation).await;
        });
    }
}

#[test]
fn continuous_writes_do_not_fill_the_log_during_a_long_flush() {
    let mut topology = Topology::default();
    // The paced half of these entries lasts for 20 s.
    topology.limits.max_log_entry_count = 256;
    run_scenario(topology, async |simulation| {
        index_rows(&simulation, 0, 0..10).await;
        let start = tokio::time::Instant::now();
        // The probes succeed, so the leader keeps its role.
        let is_failing: fn(usize, Access, &str) -> bool = |node, access, key| {
            INDEXERS.contains(&node) && access == Access::Put && is_data_key(key) && !key.contains("!probe")
        };
        let failing_requests = Some((is_failing, Duration::from_secs(3600)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        for _ in 0..128 {
            upsert_rows(&simulation, 0, 11..12).await;
        }
        let unpaced_duration = start.elapsed();
        assert!(unpaced_duration < Duration::from_secs(17), "{unpaced_duration:?}");
        while start.elapsed() < unpaced_duration + Duration::from_secs(18) {
            let write_start = tokio::time::Instant::now();
            upsert_rows(&simulation, 0, 11..12).await;
            assert!(write_start.elapsed() < Duration::from_millis(500));
        }
        assert!(simulation.get_head(NAME).log.len() > 200);
        simulation.set_store_faults(StoreFaults::default());
        simulation.wait_until_settled(NAME).await;
        simulation.assert_readable(NAME).await;
    });
}
