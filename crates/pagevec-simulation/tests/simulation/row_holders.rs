//! Holders of purged rows that no version references: restored snapshots, imports and revoked leaders.

use std::time::Duration;

use futures::FutureExt;
use pagevec_catalog::{get_epoch, get_nonce, make_artifact_id, parse_artifact_id};
use pagevec_simulation::{Backup, StoreFaults, Topology, run_scenario};
use tokio::time::sleep;

use super::import_order::{ROWS_PART, block_reads, upload_import};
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
            access == Access::Get && key == format_part_key(NAME, make_artifact_id(job_id, 0), 0)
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

/// If few rows remain, the purge drops the splitter, and the import publishes its copy. Otherwise the copy stays a
/// checkpoint, here of an import that waits for its next attempt.
#[test]
fn purge_waits_for_the_splitter_that_an_import_has_copied() {
    for (deleted_count, has_failed_build) in [(399, false), (220, true)] {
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
            INDEXERS.for_each(|index| simulation.kill_node(index));
            delete_rows(&simulation, 0..deleted_count).await;
            let version = simulation.purge_namespace(0, NAME).await.unwrap();
            let job_id =
                upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, 400..800).upserts]).await;
            simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
            let splitter_key =
                format_part_key(NAME, read_manifest(&simulation).regions[&vec![]].splitter_id.unwrap(), 0);
            let splitter_read =
                simulation.intercept(move |_, access, key| access == Access::Get && key == splitter_key);
            INDEXERS.for_each(|index| simulation.restart_node(index));
            splitter_read.await.resume();
            // The next step of the import reads its rows.
            let part_key = format_part_key(NAME, make_artifact_id(job_id, 0), ROWS_PART);
            let blocked_reads = (!has_failed_build).then(|| block_reads(&simulation, job_id, ROWS_PART));
            let part = has_failed_build.then(|| simulation.replace_object(&part_key, None));
            let is_proven = || simulation.get_head(NAME).purge.proof.erased_through_version >= version;
            let assert_unproven = async || {
                sleep(Duration::from_secs(60)).await;
                assert!(measure_center_distance(&simulation) < 1.0, "the import has no copy of the splitter");
                assert!(!is_proven(), "the purge is proven beside the copy");
            };
            assert_unproven().await;
            // The refit of a published copy reads it.
            let block_refit = |_| {
                let observer = simulation.clone();
                simulation.intercept(move |node, access, key| {
                    INDEXERS.contains(&node)
                        && access == Access::Get
                        && parse_artifact_id(key).is_some_and(|id| get_epoch(id) == job_id)
                        && observer.get_head(NAME).find_import_version(job_id).is_some()
                })
            };
            let refit_reads = Vec::from_iter((0..1000).filter(|_| !has_failed_build).map(block_refit));
            drop((blocked_reads, part.map(|bytes| simulation.replace_object(&part_key, bytes))));
            if !has_failed_build {
                assert_unproven().await;
            }
            drop(refit_reads);
            wait_for_erasure(&simulation, version).await;
            let distance = measure_center_distance(&simulation);
            assert!(distance > 1000.0, "a center is {distance} from the purged vector");
        });
    }
}
