//! Holders of purged rows that no version references: restored snapshots, imports and revoked leaders.

use std::time::Duration;

use futures::FutureExt;
use pagevec_catalog::{get_epoch, get_nonce, parse_artifact_id};
use pagevec_simulation::{Backup, StoreFaults, Topology, run_scenario};
use tokio::time::sleep;

use super::import_order::upload_import;
use super::purges::{
    MARKER_VECTOR, contains_marker, generate_marker_rows, measure_center_distance, wait_for_erasure,
};
use super::*;

fn create_backup(simulation: &Simulation) -> Backup {
    let held_rows = generate_marker_rows(simulation, 0..40, 7..8).upserts;
    let mut rows = held_rows.clone();
    rows.remove(&7);
    Backup { checksum: 1, version: 5, contents: vec![(SHAPE, held_rows), (SHAPE, rows)] }
}

#[test]
fn restored_snapshot_limits_the_proof_to_its_original_version() {
    run_scenario(Topology::default(), async |simulation| {
        let backup = create_backup(&simulation);
        simulation.restore_backup(NAME, &backup, u32::MAX).await.unwrap();
        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        let proof = simulation.get_head(NAME).purge.proof;
        assert!(contains_marker(&simulation) && proof.erased_through_version < backup.version, "{proof:?}");
        simulation.release_snapshot(0, NAME, "hold-0").await.unwrap();
        wait_for_erasure(&simulation, version).await;
        assert!(!contains_marker(&simulation));
    });
}

#[test]
fn purge_during_a_restore_is_not_proven_for_the_rows_of_a_snapshot() {
    run_scenario(Topology::default(), async |simulation| {
        let backup = create_backup(&simulation);
        simulation.restore_backup(NAME, &backup, 1).await.unwrap();
        simulation.purge_namespace(0, NAME).await.unwrap();
        sleep(Duration::from_secs(120)).await;
        assert_eq!(simulation.get_head(NAME).purge.proof.erased_through_version, 0);
        simulation.restore_backup(NAME, &backup, u32::MAX).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert!(simulation.get_head(NAME).purge.proof.erased_through_version < backup.version);
    });
}

#[test]
fn revoked_leader_stores_no_row_after_the_proof() {
    run_scenario(Topology::default(), async |simulation| {
        // The indexer that the election prefers joins after the other has become the leader.
        let is_upload =
            |node, access, key: &str| INDEXERS.contains(&node) && access == Access::Put && is_data_key(key);
        let first_upload = simulation.intercept(is_upload).map(|upload| upload.node);
        let (elected, ()) = futures::join!(first_upload, index_rows(&simulation, 0, 0..5));
        simulation.kill_node(elected);
        let job_id =
            upload_import(&simulation, &[&generate_marker_rows(&simulation, 5..45, 7..8).upserts]).await;
        let is_part_read = move |_, access, key: &str| {
            access == Access::Get
                && key == format_part_key(NAME, pagevec_catalog::make_artifact_id(job_id, 0), 0)
        };
        let part_read = simulation.intercept(is_part_read);
        simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
        let leader = part_read.await.node;
        // The leader has the rows, and repeats its failing uploads.
        let is_failing = |node, access, key: &str| {
            INDEXERS.contains(&node)
                && access == Access::Put
                && parse_artifact_id(key).is_some_and(|id| get_nonce(id) >= 1 << 63)
        };
        let failing_requests = Some((is_failing as _, Duration::from_millis(30)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        simulation.restart_node(elected);
        simulation.wait_until_ready().await;

        simulation.delete_namespace(0, NAME).await.unwrap();
        wait_for_erasure(&simulation, simulation.purge_namespace(0, NAME).await.unwrap()).await;
        assert_ne!(leader, elected);
        let late_upload = simulation.intercept(move |_, access, key| {
            access == Access::Put && parse_artifact_id(key).is_some_and(|id| get_epoch(id) == job_id)
        });
        simulation.set_store_faults(StoreFaults::default());
        sleep(Duration::from_secs(30)).await;
        assert!(late_upload.now_or_never().is_none(), "the revoked job has uploaded after the proof");
    });
}

#[test]
fn purge_waits_for_the_splitter_that_an_import_has_copied() {
    for has_failed_build in [false, true] {
        let mut topology = Topology::default();
        topology.indexer.max_run_row_count = 100;
        run_scenario(topology, async move |simulation| {
            let mut rows = simulation.generate_upserts(SHAPE, 0..400).upserts;
            for (_, row) in rows.range_mut(..220) {
                row.vector =
                    row.vector.iter().zip(MARKER_VECTOR).map(|(noise, value)| value + 0.01 * noise).collect();
            }
            let job_id = upload_import(&simulation, &[&rows]).await;
            simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
            simulation.wait_until_settled(NAME).await;
            let job_id =
                upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, 400..800).upserts]).await;
            delete_rows(&simulation, 0..400).await;
            let version = simulation.purge_namespace(0, NAME).await.unwrap();
            let splitter_copy = simulation.intercept(move |_, access, key| {
                access == Access::Put
                    && parse_artifact_id(key)
                        .is_some_and(|id| get_epoch(id) == job_id && get_nonce(id) >= 1 << 63)
            });
            simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
            splitter_copy.await.resume();
            if has_failed_build {
                let is_failing = |node, access, key: &str| {
                    INDEXERS.contains(&node)
                        && access == Access::Get
                        && parse_artifact_id(key).is_some_and(|id| get_nonce(id) == 0)
                };
                let failing_requests = Some((is_failing as _, Duration::from_millis(30)));
                simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
                let is_proven = || simulation.get_head(NAME).purge.proof.erased_through_version >= version;
                for _ in 0..200 {
                    sleep(Duration::from_secs(1)).await;
                    assert!(!is_proven() || measure_center_distance(&simulation) > 1000.0);
                }
                simulation.set_store_faults(StoreFaults::default());
                sleep(Duration::from_secs(60)).await;
            }
            wait_for_erasure(&simulation, version).await;
            let distance = measure_center_distance(&simulation);
            assert!(distance > 1000.0, "a center is {distance} from the purged vector");
        });
    }
}
