//! Named snapshots, restorable deletions and purges.

use std::time::Duration;

use pagevec_index::Strategy;
use pagevec_node::ErrorCode;
use pagevec_simulation::{Query, Topology, run_scenario};
use tokio::time::sleep;

use super::retention::index_marker_row;
use super::*;

fn get_erased_version(simulation: &Simulation) -> u64 {
    simulation.get_head(NAME).purge.proof.erased_through_version
}

#[test]
fn snapshot_repeats_its_answers_after_writes_compactions_and_restarts() {
    let mut topology = Topology::default();
    topology.limits.max_exact_bytes = 0;
    run_scenario(topology, async |simulation| {
        index_rows(&simulation, 0, 0..120).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        delete_rows(&simulation, 10..15).await;
        upsert_rows(&simulation, 0, 115..125).await;
        let (query, object_count) =
            (Query { strategy: Strategy::LookAhead, ..Query::exact(7) }, simulation.list_objects(NAME).len());
        let version = simulation.query(0, NAME, query.clone()).await.unwrap().version;
        assert_eq!(simulation.create_snapshot(1, NAME, "hold").await, Ok(version));
        assert_eq!(simulation.list_objects(NAME).len(), object_count + 1);
        assert_eq!(simulation.create_snapshot(2, NAME, "hold").await.unwrap_err().code, ErrorCode::Conflict);
        assert_eq!(simulation.delete_namespace(0, NAME).await.unwrap_err().code, ErrorCode::Conflict);
        assert_eq!(
            simulation.cancel_job(0, NAME, version + 1).await.unwrap_err().code,
            ErrorCode::JobNotFound
        );

        restart_indexers(&simulation).await;
        simulation.list_nodes().for_each(|index| simulation.set_clock_skew(index, 400 * 24 * 3600 * 1000));
        delete_rows(&simulation, 0..60).await;
        index_rows(&simulation, 0, 60..200).await;
        restart_all_nodes(&simulation).await;
        for index in QUERY_NODES {
            simulation.query_snapshot(index, NAME, "hold", query.clone()).await.unwrap();
        }
        assert_eq!(simulation.get_event_count("repeated answer"), 3);

        simulation.restore_snapshot(2, NAME, "hold").await.unwrap();
        simulation.release_snapshot(0, NAME, "hold").await.unwrap();
        index_rows(&simulation, 0, 500..502).await;
        assert_eq!(simulation.count_rows(1, NAME, None).await, Ok(122));
        simulation.assert_readable(NAME).await;
        simulation.assert_no_garbage(NAME);
        let error = simulation.query_snapshot(1, NAME, "hold", query).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::SnapshotNotFound);
    });
}

#[test]
fn snapshot_queries_use_only_evictable_memory() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..150).await;
        upsert_rows(&simulation, 0, 150..190).await;
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        index_rows(&simulation, 0, 0..190).await;
        restart_all_nodes(&simulation).await;
        simulation.assert_readable(NAME).await;
        sleep(Duration::from_secs(20)).await;
        let measure_memory = async || {
            let measure = simulation.call_node(0, async |node| {
                let transient_bytes = node.get_transient_memory_bytes();
                Ok((node.get_index_memory_bytes() - transient_bytes, transient_bytes))
            });
            measure.await.unwrap()
        };
        let before = measure_memory().await;
        simulation.query_snapshot(0, NAME, "hold", Query::exact(190)).await.unwrap();
        let after = measure_memory().await;
        assert!(
            after.0 == before.0 && after.1 > before.1,
            "resident and transient bytes: {before:?}, then {after:?}"
        );
    });
}

#[test]
fn repeated_deletion_without_a_key_can_be_undone_until_its_snapshot_expires() {
    let mut topology = Topology::default();
    topology.indexer.erasure_deadline = Duration::from_secs(400);
    run_scenario(topology, async |simulation| {
        // Only the indexers have the short deadline.
        for index in QUERY_NODES {
            simulation.restart_node_with(index, |config| config.indexer.erasure_deadline *= 1000);
        }
        simulation.wait_until_ready().await;
        let first_marker = index_marker_row(&simulation, 1).await;
        simulation.delete_namespace_without_key(0, NAME).await.unwrap();
        let marker = index_marker_row(&simulation, 2).await;
        upsert_rows(&simulation, 0, 3..6).await;
        let version = simulation.delete_namespace_without_key(1, NAME).await.unwrap();
        upsert_rows(&simulation, 0, 9..10).await;
        simulation.delete_namespace_without_key(2, NAME).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert!(!simulation.contains_bytes(&first_marker));

        simulation.restore_snapshot(0, NAME, &format!("deleted-{version}")).await.unwrap();
        assert_eq!(simulation.look_up(1, NAME, None, 10).await.unwrap(), [2, 3, 4, 5]);
        simulation.delete_namespace_without_key(0, NAME).await.unwrap();
        sleep(Duration::from_secs(90)).await;
        assert!(simulation.contains_bytes(&marker));
        sleep(Duration::from_secs(30)).await;
        assert!(!simulation.contains_bytes(&marker) && simulation.list_objects(NAME).is_empty());
    });
}

#[test]
fn purge_is_proven_under_continuous_deletes() {
    let mut topology = Topology::default();
    (topology.indexer.gc_grace, topology.indexer.max_run_row_count) = (Duration::from_secs(4), 1000);
    run_scenario(topology, async |simulation| {
        upsert_rows(&simulation, 0, 0..900).await;
        let markers = [index_marker_row(&simulation, 900).await, index_marker_row(&simulation, 901).await];
        delete_rows(&simulation, 900..901).await;
        simulation.wait_until_settled(NAME).await;
        upsert_rows(&simulation, 0, 901..902).await;
        assert!(markers.iter().all(|marker| simulation.contains_bytes(marker)));
        let version = simulation.purge_namespace(1, NAME).await.unwrap();
        for id in (0..40).take_while(|_| get_erased_version(&simulation) < version) {
            delete_rows(&simulation, id..id + 1).await;
            sleep(Duration::from_millis(500)).await;
        }
        assert_eq!(get_erased_version(&simulation), version);
        assert!(!markers.iter().any(|marker| simulation.contains_bytes(marker)));
    });
}

#[test]
fn purge_names_the_pins_that_delay_it_and_completes_after_their_release() {
    run_scenario(Topology::default(), async |simulation| {
        upsert_rows(&simulation, 0, 0..40).await;
        let marker = index_marker_row(&simulation, 77).await;
        let held_version = simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        let delete_version = delete_rows(&simulation, 77..78).await;
        simulation.wait_until_settled(NAME).await;
        // This version lacks the row, but its run has the bytes.
        let export = simulation.begin_export(0, NAME).await.unwrap();
        simulation.purge_namespace(0, NAME).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        simulation.create_snapshot(0, NAME, "later").await.unwrap();
        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        let get_status = async || {
            simulation.wait_until_settled(NAME).await;
            let description = simulation.call_node(2, async |node| node.describe_namespace(&SCOPE).await);
            let status = description.await.unwrap().purge;
            (
                status.erased_through_version,
                status.blocking_snapshot_names,
                status.blocking_export_ids,
                simulation.contains_bytes(&marker),
            )
        };
        assert_eq!(get_status().await, (held_version, vec!["hold".into()], vec![export.job_id], true));
        simulation.release_snapshot(1, NAME, "hold").await.unwrap();
        assert_eq!(get_status().await, (delete_version - 1, vec![], vec![export.job_id], true));
        restart_all_nodes(&simulation).await;
        simulation.cancel_job(1, NAME, export.job_id).await.unwrap();
        assert_eq!(get_status().await, (version, vec![], vec![], false));
    });
}
