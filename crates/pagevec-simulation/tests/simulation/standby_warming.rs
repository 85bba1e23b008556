//! What a standby has loaded when it is ready, and when the active fleet publishes.

use std::time::Duration;

use futures::join;
use pagevec_simulation::{StoreFaults, Topology, run_scenario};
use tokio::time::sleep;

use super::standby::{NEW_NODES, NEW_QUERY_NODE, run_with_standby};
use super::*;

async fn assert_warm(simulation: &Simulation, index: usize) {
    let reports =
        simulation.call_node(index, async |node| Ok(node.collect_node_health().await)).await.unwrap();
    assert!(reports.iter().any(|report| report.assigned_segment_count > 0), "no node has a segment");
    assert!(reports.iter().all(|report| report.missing_segment_count == 0), "{reports:?}");
}

async fn fail_index_reads(simulation: &Simulation, duration: Duration) {
    let is_failing: fn(usize, Access, &str) -> bool = |_, _, key| is_data_key(key);
    let failing_requests = Some((is_failing, Duration::ZERO));
    simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
    sleep(duration).await;
    simulation.set_store_faults(StoreFaults::default());
}

#[test]
fn standby_is_unready_until_its_reads_of_the_index_succeed() {
    run_with_standby(async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        join!(fail_index_reads(&simulation, Duration::from_secs(100)), simulation.start_standby_fleet());
        assert_warm(&simulation, NEW_QUERY_NODE).await;
    });
}

#[test]
fn restarted_fleet_is_unready_during_brief_errors_of_the_index_reads() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        join!(fail_index_reads(&simulation, Duration::from_secs(30)), restart_all_nodes(&simulation));
        assert_warm(&simulation, 0).await;
    });
}

#[test]
fn standby_without_a_list_of_queried_namespaces_loads_the_largest() {
    run_with_standby(async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        // All objects have the same modification time, so the first names count as the last written ones.
        for index in 0..8 {
            let name = format!("a-{index}").leak();
            simulation.write(0, name, SHAPE, simulation.generate_upserts(SHAPE, 0..1)).await.unwrap();
        }
        assert!(simulation.get_object("nodes/!warm").is_none());
        simulation.start_standby_fleet().await;
        let head = simulation.call_node(NEW_QUERY_NODE, async |node| node.get_cached_head(&SCOPE)).await;
        assert!(head.unwrap().index.is_some(), "the standby is ready without the largest namespace");
    });
}

#[test]
#[should_panic(expected = "the standby has not loaded the run before its publication")]
fn standby_loads_a_run_before_its_publication() {
    run_with_standby(async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        simulation.start_standby_fleet().await;
        let (observer, manifest_id) = (simulation.clone(), simulation.get_head(NAME).get_manifest_id());
        let has_read_early = Arc::new(std::sync::atomic::AtomicBool::new(false));
        let shared = has_read_early.clone();
        let old_keys = simulation.list_objects(NAME);
        drop(simulation.intercept(move |node, _, key| {
            let is_unpublished = observer.get_head(NAME).get_manifest_id() == manifest_id;
            let is_new = is_data_key(key) && !old_keys.contains_key(key);
            let is_log =
                observer.get_head(NAME).log.iter().any(|entry| format_part_key(NAME, entry.id, 0) == key);
            shared
                .fetch_or(NEW_NODES.contains(&node) && is_unpublished && is_new && !is_log, Ordering::SeqCst);
            false
        }));
        index_rows(&simulation, 0, 40..60).await;
        assert!(
            has_read_early.load(Ordering::SeqCst),
            "the standby has not loaded the run before its publication"
        );
    });
}
