//! Jobs and queries whose input objects are lost, damaged or retired.

use std::time::Duration;

use pagevec_catalog::{
    ArtifactId, format_part_key, get_epoch, get_nonce, make_artifact_id, parse_artifact_id,
};
use pagevec_node::{ErrorCode, ImportStatus, Result};
use pagevec_simulation::{Query, Topology, run_scenario};
use tokio::time::sleep;

use super::recovered_replicas::read_stored_head;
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
            assert!(check_objects(&simulation).await.unwrap_err().message.contains(&key));
            simulation.replace_object(&key, original);
            simulation.wait_until_settled(NAME).await;
            assert!(matches!(get_status(&simulation, job_ids[1]).await, Ok(ImportStatus::Done { .. })));
        });
    }
}

#[test]
fn import_with_a_lost_run_is_built_again_and_keeps_a_later_delete() {
    // The first import is additive, and the second replaces rows.
    for first_id in [20, 10] {
        run_scenario(Topology::default(), async |simulation| {
            index_rows(&simulation, 0, 0..20).await;
            let job_id = upload_import(&simulation, first_id..40).await;
            let is_output = move |key: &str| {
                parse_artifact_id(key).is_some_and(|id| get_epoch(id) == job_id && get_nonce(id) >> 63 == 1)
            };
            // The publication reads the top layers after the last checkpoint.
            let read = simulation.intercept(move |_, access, key| access == Access::Get && is_output(key));
            simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
            let read = read.await;
            let lost_keys =
                Vec::from_iter(simulation.list_objects(NAME).into_keys().filter(|key| is_output(key)));
            assert!(!lost_keys.is_empty());
            lost_keys.iter().for_each(|key| drop(simulation.replace_object(key, None)));
            read.resume();
            delete_rows(&simulation, 30..32).await;
            sleep(Duration::from_secs(200)).await;
            assert!(matches!(get_status(&simulation, job_id).await, Ok(ImportStatus::Done { .. })));
            simulation.wait_until_settled(NAME).await;
            assert_eq!(simulation.count_rows(0, NAME, None).await, Ok(38));
            simulation.assert_readable(NAME).await;
            simulation.assert_no_garbage(NAME);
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

#[test]
fn new_node_serves_a_namespace_whose_lost_top_layers_its_peers_hold() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..100).await;
        assert_eq!(simulation.count_rows(1, NAME, None).await, Ok(100));
        let top = read_manifest(&simulation).runs[0].info.top;
        simulation.replace_object(&format_part_key(NAME, top.artifact_id, top.part), None).unwrap();
        simulation.restart_node(1);
        simulation.wait_until_ready().await;
        assert_eq!(simulation.count_rows(0, NAME, None).await, Ok(100));
        assert_eq!(simulation.count_rows(1, NAME, None).await, Ok(100));
    });
}

async fn check_objects(simulation: &Simulation) -> Result<()> {
    simulation.call_node(2, async |node| node.check_objects(&SCOPE).await).await
}

#[test]
fn object_check_names_each_missing_object_of_the_current_version_and_of_a_snapshot() {
    // The long log exceeds the objects that are read without a listing.
    for (log_entry_count, max_checked_count) in [(0, usize::MAX), (260, 3)] {
        run_scenario(Topology::default(), async |simulation| {
            index_rows(&simulation, 0, 0..100).await;
            simulation.create_snapshot(0, NAME, "hold").await.unwrap();
            delete_rows(&simulation, 0..60).await;
            simulation.wait_until_settled(NAME).await;
            INDEXERS.for_each(|index| simulation.kill_node(index));
            for _ in 0..log_entry_count {
                upsert_rows(&simulation, 0, 0..1).await;
            }
            let count_listings = create_request_counter(&simulation, |access, key| {
                access == Access::List && key.contains(&format!("/n-{NAME}"))
            });
            assert_eq!(check_objects(&simulation).await, Ok(()));
            assert_eq!(count_listings(), if log_entry_count > 0 { 32 } else { 0 });
            for key in simulation.list_objects(NAME).into_keys().take(max_checked_count) {
                let object = simulation.replace_object(&key, None);
                let error = check_objects(&simulation).await.unwrap_err();
                assert!(error.message.contains(&key), "{key}: {error}");
                simulation.replace_object(&key, object);
            }
            assert_eq!(check_objects(&simulation).await, Ok(()));
        });
    }
}

/// Writes while the model, which rejects a version with a lost object, is disabled.
async fn send_unchecked_write(simulation: &Simulation, ids: Range<u64>, deleted_ids: Range<u64>) {
    let mut request = simulation.generate_upserts(SHAPE, ids).create_request(SHAPE);
    request.deletes = deleted_ids.map(Into::into).collect();
    simulation.call_node(0, async move |node| node.write(&SCOPE, request).await).await.unwrap();
}

async fn count_unchecked_rows(simulation: &Simulation) -> u64 {
    simulation.call_node(1, async |node| node.count(&SCOPE, None).await).await.unwrap().count
}

/// Replaces the object that `find_key` names, and requires that later writes are indexed and compacted.
fn check_maintenance_without_object(row_count: u64, find_key: fn(&Manifest) -> String, is_damaged: bool) {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..row_count).await;
        delete_rows(&simulation, 0..4).await;
        simulation.wait_until_settled(NAME).await;
        assert_eq!(simulation.count_rows(0, NAME, None).await, Ok(row_count - 4));
        let key = find_key(&read_manifest(&simulation));
        let damage =
            simulation.get_object(&key).filter(|_| is_damaged).map(|bytes| vec![0; bytes.len()].into());
        simulation.disable_model();
        let loss_version = read_stored_head(&simulation).version;
        let object = simulation.replace_object(&key, damage);
        for round in 0..8 {
            send_unchecked_write(&simulation, 1000 + 5 * round..1005 + 5 * round, 4 + round..5 + round).await;
            sleep(Duration::from_secs(20)).await;
            let head = read_stored_head(&simulation);
            assert!(head.log.is_empty(), "round {round} is not flushed without {key}");
            assert!(head.publications.back().unwrap().recall >= Some(0.95));
        }
        let mut publications = read_stored_head(&simulation).publications.clone();
        publications.retain(|publication| publication.version > loss_version);
        assert!(publications.iter().any(|publication| publication.kind == PublicationKind::Compaction));
        assert_eq!(check_objects(&simulation).await.unwrap_err().code, ErrorCode::CorruptData);

        simulation.replace_object(&key, object);
        sleep(Duration::from_secs(200)).await;
        assert_ne!(read_stored_head(&simulation).maintenance_due_ms, Some(0));
        assert_eq!(check_objects(&simulation).await, Ok(()));
        assert_eq!(count_unchecked_rows(&simulation).await, row_count - 12 + 40);
    });
}

#[test]
fn flushes_and_compactions_continue_beside_a_lost_or_damaged_run() {
    for (row_count, is_damaged) in [(40, false), (40, true), (150, false)] {
        let find_key = |manifest: &Manifest| format_part_key(NAME, manifest.runs[0].id, 0);
        check_maintenance_without_object(row_count, find_key, is_damaged);
    }
}

#[test]
fn flushes_and_compactions_continue_beside_a_lost_delete_bitmap() {
    let find_key =
        |manifest: &Manifest| format_part_key(NAME, manifest.runs[0].deletes.get_stored_id().unwrap(), 0);
    check_maintenance_without_object(40, find_key, false);
}

#[test]
fn restarted_indexers_flush_a_namespace_whose_top_layers_are_lost() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        assert_eq!(simulation.count_rows(0, NAME, None).await, Ok(40));
        let top = read_manifest(&simulation).runs[0].info.top;
        simulation.disable_model();
        simulation.replace_object(&format_part_key(NAME, top.artifact_id, top.part), None).unwrap();
        restart_indexers(&simulation).await;
        sleep(Duration::from_secs(30)).await;
        send_unchecked_write(&simulation, 30..50, 0..0).await;
        simulation.wait_until("the log is flushed", || read_stored_head(&simulation).log.is_empty()).await;
        assert_eq!(count_unchecked_rows(&simulation).await, 50);
    });
}

/// A known issue: only the segments tell whether the run has an id that the flush overwrites.
#[test]
#[should_panic(expected = "the log is not flushed")]
fn flush_continues_after_the_last_replica_of_a_lost_segment_has_ended() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        let key = format_part_key(NAME, read_manifest(&simulation).runs[0].id, 0);
        simulation.disable_model();
        simulation.replace_object(&key, None).unwrap();
        restart_all_nodes(&simulation).await;
        sleep(Duration::from_secs(30)).await;
        send_unchecked_write(&simulation, 30..50, 0..0).await;
        sleep(Duration::from_secs(200)).await;
        assert!(check_objects(&simulation).await.unwrap_err().message.contains(&key));
        assert!(read_stored_head(&simulation).log.is_empty(), "the log is not flushed");
    });
}
