//! The record mirror: answers under its faults, its refill, and what purges require of it.

use std::time::Duration;

use pagevec_index::{Hit, Strategy};
use pagevec_simulation::{Query, StoreFaults, Topology, is_mirror_key, run_scenario};
use tokio::time::{Instant, sleep};

use super::purges::{contains_marker, generate_marker_rows, wait_for_erasure};
use super::*;

const LOCATION: &str = "mirror";
const MARKER_DIRECTORY: &str = "cluster/mirrors/";
const MINUTE: Duration = Duration::from_secs(60);

fn create_topology() -> Topology {
    let mut topology = Topology { mirror_location: Some(LOCATION), ..Topology::default() };
    topology.limits.max_exact_bytes = 0;
    topology.indexer.max_run_part_bytes = 1024;
    topology.indexer.block_row_count = 4;
    topology
}

async fn index_marker_rows(simulation: &Simulation) {
    simulation.write(0, NAME, SHAPE, generate_marker_rows(simulation, 0..120, 7..8)).await.unwrap();
    simulation.wait_until_settled(NAME).await;
    assert!(is_filled(simulation));
}

fn is_filled(simulation: &Simulation) -> bool {
    let objects = simulation.list_mirror_objects(NAME);
    !objects.is_empty() && objects == simulation.list_expected_mirror_objects(NAME)
}

/// Returns the hits of approximate searches, and reads every row.
async fn run_queries(simulation: &Simulation) -> Vec<Vec<Hit>> {
    let mut answers = Vec::new();
    // No search returns the marker row, whose distance exceeds the absolute tolerance of the model.
    for (index, top_k) in [3, 10, 100].into_iter().enumerate() {
        let query = Query { vector_index: index, top_k, group: None, strategy: Strategy::LookAhead };
        answers.push(simulation.query(index, NAME, query).await.unwrap().hits);
    }
    simulation.look_up(0, NAME, None, 200).await.unwrap();
    answers
}

fn count_main_reads(simulation: &Simulation) -> impl Fn() -> u64 + use<> {
    create_request_counter(simulation, |access, key| {
        access == Access::Get && is_data_key(key) && !is_mirror_key(key)
    })
}

fn get_erased_version(simulation: &Simulation) -> u64 {
    simulation.get_head(NAME).purge.proof.erased_through_version
}

#[test]
fn answers_are_identical_under_every_fault_and_queries_cause_a_refill() {
    let faults: [fn(&Simulation); 6] = [
        |simulation| simulation.replace_mirror_objects(|_| None),
        |simulation| simulation.replace_mirror_objects(|bytes| Some(vec![0; bytes.len()])),
        |simulation| simulation.replace_mirror_objects(|bytes| Some(bytes[..bytes.len() / 2].to_vec())),
        |simulation| simulation.set_mirror_faults(StoreFaults::outage(Duration::from_millis(5))),
        |simulation| simulation.set_mirror_faults(StoreFaults::outage(MINUTE)),
        |simulation| simulation.set_mirror_faults(StoreFaults { corruption_rate: 1.0, ..Default::default() }),
    ];
    run_scenario(create_topology(), async |simulation| {
        index_marker_rows(&simulation).await;
        let expected_answers = run_queries(&simulation).await;
        let take_main_read_count = count_main_reads(&simulation);
        for (index, inject_fault) in faults.into_iter().enumerate() {
            take_main_read_count();
            assert_eq!(run_queries(&simulation).await, expected_answers);
            assert_eq!(take_main_read_count(), 0, "before fault {index}");
            inject_fault(&simulation);
            let start = Instant::now();
            assert_eq!(run_queries(&simulation).await, expected_answers, "fault {index}");
            assert!(take_main_read_count() > 0 && start.elapsed() < Duration::from_secs(2), "fault {index}");
            simulation.set_mirror_faults(StoreFaults::default());
            for _ in 0..40 {
                assert_eq!(run_queries(&simulation).await, expected_answers, "after fault {index}");
                sleep(Duration::from_millis(500)).await;
            }
            assert!(is_filled(&simulation), "after fault {index}");
            simulation.wait_until_settled(NAME).await;
        }
    });
}

#[test]
fn outage_delays_only_the_proof_of_a_purge() {
    run_scenario(create_topology(), async |simulation| {
        index_marker_rows(&simulation).await;
        simulation.set_mirror_faults(StoreFaults::outage(Duration::from_millis(5)));
        restart_all_nodes(&simulation).await;
        delete_rows(&simulation, 7..8).await;
        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        upsert_rows(&simulation, 0, 200..300).await;
        sleep(3 * MINUTE).await;
        let head = simulation.get_head(NAME);
        assert!(head.log.is_empty() && head.collection_failure_ms.is_some());
        assert!(contains_marker(&simulation) && get_erased_version(&simulation) < version);
        let objects = simulation.list_mirror_objects(NAME);
        assert!(objects.keys().any(|key| !simulation.list_expected_mirror_objects(NAME).contains_key(key)));
        run_queries(&simulation).await;

        simulation.set_mirror_faults(StoreFaults::default());
        wait_for_erasure(&simulation, version).await;
        assert!(!contains_marker(&simulation));
        simulation.wait_until_settled(NAME).await;
        assert!(is_filled(&simulation) && simulation.get_head(NAME).collection_failure_ms.is_none());
    });
}

#[test]
fn purge_waits_for_a_refill_that_holds_its_rows() {
    let mut topology = create_topology();
    topology.indexer.max_run_row_count = 1000;
    topology.indexer.max_run_part_bytes = 1 << 20;
    run_scenario(topology, async |simulation| {
        index_marker_rows(&simulation).await;
        let (key, _) = simulation.list_mirror_objects(NAME).pop_first().unwrap();
        simulation.replace_mirror_objects(|_| None);
        let upload =
            simulation.intercept(move |_, access, other_key| access == Access::Put && other_key == key);
        run_queries(&simulation).await;
        let upload = upload.await;
        delete_rows(&simulation, 7..8).await;
        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        simulation.wait_until("the row has left the main bucket", || !contains_marker(&simulation)).await;
        sleep(Duration::from_secs(5)).await;
        assert!(get_erased_version(&simulation) < version);
        upload.resume();
        wait_for_erasure(&simulation, version).await;
        assert!(!contains_marker(&simulation));
    });
}

#[test]
fn snapshot_and_deletion_leave_no_retired_run_in_the_mirror() {
    run_scenario(create_topology(), async |simulation| {
        index_marker_rows(&simulation).await;
        let objects = simulation.list_mirror_objects(NAME);
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        index_rows(&simulation, 0, 0..120).await;
        assert!(is_filled(&simulation) && simulation.list_mirror_objects(NAME) != objects);
        let version = simulation.get_head(NAME).version;
        simulation.query_snapshot(1, NAME, "hold", Query::exact(20)).await.unwrap();
        sleep(MINUTE).await;
        assert_eq!(simulation.get_head(NAME).version, version, "a query of a snapshot has caused a refill");

        simulation.restore_snapshot(0, NAME, "hold").await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert_eq!(simulation.list_mirror_objects(NAME), objects);
        simulation.release_snapshot(0, NAME, "hold").await.unwrap();
        simulation.delete_namespace(0, NAME).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert!(simulation.list_objects(NAME).is_empty());
    });
}

#[test]
fn idle_namespace_is_converted_once_the_indexers_have_a_mirror() {
    run_scenario(Topology { mirror_location: None, ..create_topology() }, async |simulation| {
        index_rows(&simulation, 0, 0..120).await;
        assert!(simulation.get_head(NAME).features.is_empty());
        simulation.set_mirror_location(Some(LOCATION));
        restart_all_nodes(&simulation).await;
        let is_converted = || read_manifest(&simulation).runs.iter().all(|run| run.info.is_mirrored);
        simulation.wait_until("all runs are mirrored", || is_converted() && is_filled(&simulation)).await;
        simulation.assert_readable(NAME).await;
    });
}

#[test]
fn indexer_without_the_mirror_proves_no_purge_until_its_marker_is_deleted() {
    run_scenario(create_topology(), async |simulation| {
        let marker =
            simulation.intercept(|_, access, key| access == Access::Put && key.starts_with(MARKER_DIRECTORY));
        let (marker_key, ()) = futures::join!(async { marker.await.key }, index_marker_rows(&simulation));
        let expected_answers = run_queries(&simulation).await;
        simulation.set_mirror_location(None);
        restart_all_nodes(&simulation).await;
        assert_eq!(run_queries(&simulation).await, expected_answers);

        delete_rows(&simulation, 7..8).await;
        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        sleep(3 * MINUTE).await;
        assert!(contains_marker(&simulation) && get_erased_version(&simulation) < version);
        assert!(simulation.get_head(NAME).collection_failure_ms.is_some());
        assert!(read_manifest(&simulation).runs.iter().all(|run| !run.info.is_mirrored));

        simulation.replace_mirror_objects(|_| None);
        simulation.replace_object(&marker_key, None);
        wait_for_erasure(&simulation, version).await;
        simulation.wait_until_settled(NAME).await;
    });
}

#[test]
fn unreachable_mirror_keeps_few_terms_open_and_all_settle_after_its_return() {
    let topology = Topology { roles: vec![pagevec_node::Role::All], replica_count: 1, ..create_topology() };
    run_scenario(topology, async |simulation| {
        simulation.set_mirror_faults(StoreFaults::outage(Duration::from_millis(5)));
        let names = Vec::from_iter((0..12).map(|index| &*format!("tenant-{index}").leak()));
        for name in &names {
            simulation.write(0, name, SHAPE, simulation.generate_upserts(SHAPE, 0..9)).await.unwrap();
        }
        for _restart in 0..2 {
            sleep(3 * MINUTE).await;
            assert!(names.iter().all(|name| simulation.get_head(name).index.is_some()));
            // Each open term reads its head every 10 s.
            let read_keys = Arc::new(parking_lot::Mutex::new(std::collections::BTreeSet::new()));
            let recorded_keys = read_keys.clone();
            drop(simulation.intercept(move |_, _, key| {
                recorded_keys.lock().extend(key.starts_with("heads/").then(|| key.to_owned()));
                false
            }));
            sleep(Duration::from_secs(11)).await;
            // Four terms have a permit, and can pass it on within that time.
            assert!(read_keys.lock().len() <= 8, "{} terms are open", read_keys.lock().len());
            restart_all_nodes(&simulation).await;
        }
        simulation.set_mirror_faults(StoreFaults::default());
        for name in names {
            simulation.wait_until_settled(name).await;
            assert_eq!(simulation.list_mirror_objects(name), simulation.list_expected_mirror_objects(name));
        }
    });
}

/// Starts a mirror outage on one node, and returns 12 namespaces that it has stalled. The node has 4 permits.
async fn stall_namespaces(simulation: &Simulation) -> Vec<&'static str> {
    simulation.set_mirror_faults(StoreFaults::outage(Duration::from_millis(5)));
    let names = Vec::from_iter((0..12).map(|index| &*format!("tenant-{index}").leak()));
    for name in &names {
        simulation.write(0, name, SHAPE, simulation.generate_upserts(SHAPE, 0..9)).await.unwrap();
    }
    sleep(3 * MINUTE).await;
    names
}

#[test]
fn busy_namespaces_release_their_permits_after_a_mirror_outage() {
    let topology = Topology { roles: vec![pagevec_node::Role::All], replica_count: 1, ..create_topology() };
    run_scenario(topology, async |simulation| {
        let names = stall_namespaces(&simulation).await;
        let (idle_names, busy_names) = names.split_at(6);
        let write_rows = async || {
            let write = |&name| simulation.write(0, name, SHAPE, simulation.generate_upserts(SHAPE, 0..1));
            futures::future::try_join_all(busy_names.iter().map(write)).await.unwrap();
            sleep(Duration::from_millis(500)).await;
        };
        for _ in 0..160 {
            write_rows().await;
        }
        for name in idle_names {
            assert!(
                simulation.get_head(name).collection_failure_ms.is_some(),
                "{name} has recorded no failure"
            );
        }
        simulation.set_mirror_faults(StoreFaults::default());
        for _ in 0..160 {
            write_rows().await;
        }
        for name in idle_names {
            assert_eq!(simulation.get_head(name).collection_failure_ms, None, "{name}");
        }
    });
}

#[test]
fn restarted_indexer_handles_a_change_of_a_stalled_namespace_at_once() {
    let topology = Topology { roles: vec![pagevec_node::Role::All], replica_count: 1, ..create_topology() };
    run_scenario(topology, async |simulation| {
        let names = stall_namespaces(&simulation).await;
        restart_all_nodes(&simulation).await;
        sleep(Duration::from_secs(20)).await;
        let get_term_id = |name| simulation.get_head(name).find_maintenance_job();
        let old_ids = Vec::from_iter(names.iter().map(|name| get_term_id(name)));
        for name in &names {
            simulation.purge_namespace(0, name).await.unwrap();
        }
        sleep(Duration::from_secs(15)).await;
        let new_count = names.iter().zip(old_ids).filter(|(name, id)| get_term_id(name) != *id).count();
        assert!(new_count >= 8, "{new_count} of the 8 waiting namespaces have begun a term");
    });
}
