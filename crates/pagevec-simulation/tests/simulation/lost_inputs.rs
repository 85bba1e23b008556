//! Jobs and queries whose input objects are lost, damaged or retired.

use std::time::Duration;

use pagevec_catalog::{ArtifactId, format_part_key, make_artifact_id};
use pagevec_node::{ErrorCode, ImportStatus, Result};
use pagevec_simulation::{Query, Topology, run_scenario};
use tokio::time::sleep;

use super::*;

fn get_root_splitter_id(simulation: &Simulation) -> Option<ArtifactId> {
    read_manifest(simulation).regions[&Vec::new()].splitter_id
}

pub async fn upload_import(simulation: &Simulation, ids: Range<u64>) -> u64 {
    let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
    let rows = simulation.generate_upserts(SHAPE, ids).upserts;
    simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
    job_id
}

async fn get_status(simulation: &Simulation, job_id: u64) -> Result<ImportStatus> {
    simulation.call_node(2, async move |node| node.get_import(&SCOPE, job_id).await).await
}

#[test]
fn missing_or_corrupt_splitter_is_trained_again() {
    for bytes in [None, Some("not an envelope".into())] {
        run_scenario(Topology::default(), async |simulation| {
            index_rows(&simulation, 0, 0..100).await;
            let lost_id = get_root_splitter_id(&simulation).unwrap();
            simulation.replace_object(&format_part_key(NAME, lost_id, 0), bytes.clone()).unwrap();
            let job_id = upload_import(&simulation, 90..160).await;
            simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
            simulation.wait_until_settled(NAME).await;
            index_rows(&simulation, 0, 150..195).await;
            assert_ne!(get_root_splitter_id(&simulation), Some(lost_id));
            simulation.assert_readable(NAME).await;
            simulation.assert_no_garbage(NAME);
        });
    }
}

#[test]
fn import_with_a_lost_part_reports_it_until_the_part_is_restored() {
    for (part, bytes) in [(0, None), (1, None), (1, Some("not an envelope".into()))] {
        run_scenario(Topology::default(), async |simulation| {
            let job_ids = [upload_import(&simulation, 0..30).await, upload_import(&simulation, 20..35).await];
            INDEXERS.for_each(|index| simulation.kill_node(index));
            for job_id in job_ids {
                simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
            }
            let key = format_part_key(NAME, make_artifact_id(job_ids[0], 0), part);
            let original = simulation.replace_object(&key, bytes.clone());
            restart_indexers(&simulation).await;
            sleep(Duration::from_secs(100)).await;
            for job_id in job_ids {
                let error = get_status(&simulation, job_id).await.unwrap_err();
                assert!(error.code == ErrorCode::CorruptData && error.message.contains(&key), "{error}");
            }
            simulation.replace_object(&key, original);
            simulation.wait_until_settled(NAME).await;
            assert!(matches!(get_status(&simulation, job_ids[1]).await, Ok(ImportStatus::Done { .. })));
        });
    }
}

#[test]
fn import_with_a_lost_part_ends_after_the_job_lifetime() {
    let mut topology = Topology::default();
    topology.limits.job_lifetime = Duration::from_secs(300);
    run_scenario(topology, async |simulation| {
        let job_ids = [upload_import(&simulation, 0..30).await, upload_import(&simulation, 20..35).await];
        INDEXERS.for_each(|index| simulation.kill_node(index));
        for job_id in job_ids {
            simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
        }
        simulation.replace_object(&format_part_key(NAME, make_artifact_id(job_ids[0], 0), 0), None);
        // The time without an indexer does not count.
        sleep(Duration::from_secs(400)).await;
        restart_indexers(&simulation).await;
        sleep(Duration::from_secs(250)).await;
        assert!(simulation.get_head(NAME).find_job(job_ids[0]).is_some());
        sleep(Duration::from_secs(250)).await;
        assert!(matches!(get_status(&simulation, job_ids[1]).await, Ok(ImportStatus::Done { .. })));
        let error = get_status(&simulation, job_ids[0]).await.unwrap_err();
        assert!(error.code == ErrorCode::CorruptData && error.message.contains("was not applied"), "{error}");
        simulation.wait_until_settled(NAME).await;
        simulation.assert_readable(NAME).await;
        simulation.assert_no_garbage(NAME);
    });
}

#[test]
fn lost_records_of_the_loaded_version_are_a_permanent_error() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..11).await;
        simulation.query(0, NAME, Query::exact(5)).await.unwrap();
        let metadata_keys: Vec<_> =
            simulation.get_head(NAME).list_artifact_ids().map(|id| format_part_key(NAME, id, 0)).collect();
        let key = simulation.list_objects(NAME).into_keys().find(|key| !metadata_keys.contains(key)).unwrap();
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        simulation.query_snapshot(0, NAME, "hold", Query::exact(5)).await.unwrap();
        let run = simulation.replace_object(&key, None);
        for error in [
            simulation.query(0, NAME, Query::exact(5)).await.unwrap_err(),
            simulation.query_snapshot(0, NAME, "hold", Query::exact(5)).await.unwrap_err(),
            simulation.query_snapshot(1, NAME, "hold", Query::exact(5)).await.unwrap_err(),
        ] {
            assert!(error.code == ErrorCode::CorruptData && error.message.contains(&key), "{error:?}");
        }
        simulation.replace_object(&key, run);
        simulation.query(0, NAME, Query::exact(5)).await.unwrap();
    });
}

#[test]
fn delete_bitmap_is_retained_while_a_compaction_reads_it() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        delete_rows(&simulation, 0..4).await;
        simulation.wait_until_settled(NAME).await;
        let get_bitmap_id = || read_manifest(&simulation).runs[0].deletes.get_stored_id().unwrap();
        let (bitmap_id, observer) = (get_bitmap_id(), simulation.clone());
        // The merged rows exceed one run, so this is a splitter, and a later step reads the inputs again.
        let upload = simulation.intercept(move |node, access, key| {
            INDEXERS.contains(&node)
                && access == Access::Put
                && is_data_key(key)
                && observer.get_head(NAME).log.is_empty()
        });
        upsert_rows(&simulation, 0, 40..70).await;
        let upload = upload.await;
        delete_rows(&simulation, 4..8).await;
        simulation.wait_until("the bitmap is replaced", || get_bitmap_id() != bitmap_id).await;
        sleep(Duration::from_secs(2)).await;
        upload.resume();
        simulation.wait_until_settled(NAME).await;
        assert_eq!(simulation.get_event_count("failed job"), 0);
        simulation.assert_no_garbage(NAME);
    });
}

/// A known issue: a node gets the top layers of a run only from the store.
#[test]
#[should_panic(expected = "a new node cannot open the namespace")]
fn new_node_serves_a_namespace_whose_lost_top_layers_its_peers_hold() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..100).await;
        assert_eq!(simulation.count_rows(1, NAME, None).await, Ok(100));
        let top = read_manifest(&simulation).runs[0].info.top;
        simulation.replace_object(&format_part_key(NAME, top.artifact_id, top.part), None).unwrap();
        simulation.restart_node(1);
        simulation.wait_until_ready().await;
        assert_eq!(simulation.count_rows(0, NAME, None).await, Ok(100));
        match simulation.count_rows(1, NAME, None).await {
            Err(error) if error.code == ErrorCode::CorruptData => {
                panic!("a new node cannot open the namespace: {error}")
            }
            result => assert_eq!(result, Ok(100)),
        }
    });
}
