//! What a recovery keeps of a bucket that lacks objects: writes, imports, snapshots, purges and idempotency keys.

use std::time::Duration;

use pagevec_catalog::{
    LostSnapshot, RecoveryError, format_head_copy_key, format_head_key, get_epoch, get_nonce,
    make_artifact_id, parse_artifact_id,
};
use pagevec_index::WriteRequest;
use pagevec_node::{ErrorCode, ImportStatus, Result, WriteIdentity};
use pagevec_serving::state::{Head, HeadContent};
use pagevec_simulation::{StoreFaults, Topology, run_scenario};
use tokio::time::sleep;

use super::head_forks::request_count;
use super::import_order::{ROWS_PART, block_reads, upload_import};
use super::overlays::{NEW_GROUP, flush_patch};
use super::purges::wait_for_erasure;
use super::*;

/// Indexes the ids `0..100`, and stops the indexers and the model.
async fn create_replica(simulation: &Simulation) {
    index_rows(simulation, 0, 0..100).await;
    INDEXERS.for_each(|index| simulation.kill_node(index));
    simulation.disable_model();
}

/// Returns the keys of the validation set and of the splitters, on which no row depends.
fn list_replaceable_keys(simulation: &Simulation) -> Vec<String> {
    let mut ids =
        Vec::from_iter(read_manifest(simulation).regions.values().filter_map(|region| region.splitter_id));
    assert!(!ids.is_empty(), "the index has no splitter");
    ids.push(simulation.get_head(NAME).index.unwrap().validation_set_id);
    ids.into_iter().map(|id| format_part_key(NAME, id, 0)).collect()
}

/// Deletes the row `id` with the idempotency key `id`, and returns the version in the response.
pub(super) async fn delete_keyed_row(simulation: &Simulation, id: u64) -> Result<u64> {
    delete_keyed_row_at(simulation, id, 0).await
}

async fn delete_keyed_row_at(simulation: &Simulation, id: u64, arrival_time_ms: u64) -> Result<u64> {
    let request = WriteRequest { deletes: vec![id.into()], ..WriteRequest::default() };
    let identity = Some(WriteIdentity {
        key_hash: Some(!id),
        fingerprint: id,
        arrival_time_ms,
        ..WriteIdentity::default()
    });
    let write =
        simulation.call_node(0, async move |node| node.write_with_identity(&SCOPE, request, identity).await);
    Ok(write.await?.version)
}

async fn count_rows(simulation: &Simulation) -> u64 {
    simulation.call_node(1, async |node| node.count(&SCOPE, None).await).await.unwrap().count
}

async fn get_import_status(simulation: &Simulation, job_id: u64) -> Result<ImportStatus> {
    simulation.call_node(0, async move |node| node.get_import(&SCOPE, job_id).await).await
}

/// Works without the model.
pub fn read_stored_head(simulation: &Simulation) -> Arc<Head> {
    let key = format_head_copy_key(NAME);
    unseal::<HeadContent>(&key, &simulation.get_object(&key).unwrap()).unwrap().0
}

fn remove_log_object(simulation: &Simulation, version: u64) {
    let entry = *simulation.get_head(NAME).log.iter().find(|entry| entry.version == version).unwrap();
    simulation.replace_object(&format_part_key(NAME, entry.id, 0), None).unwrap();
}

#[test]
fn recovery_builds_an_import_again_whose_checkpoints_name_missing_objects() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..100).await;
        let job_id =
            upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, 100..300).upserts]).await;
        // The first upload of the term follows the checkpoints of the build.
        let publication = simulation.intercept(move |node, access, key| {
            let is_of_term = parse_artifact_id(key).is_some_and(|id| get_epoch(id) != job_id);
            INDEXERS.contains(&node) && access == Access::Put && is_of_term
        });
        simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
        let publication = publication.await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        drop(publication);
        sleep(Duration::from_secs(10)).await;
        simulation.disable_model();
        let is_built = |id| get_epoch(id) == job_id && get_nonce(id) >= 1 << 63;
        let keys = simulation.list_objects(NAME).into_keys();
        let built_keys = Vec::from_iter(keys.filter(|key| parse_artifact_id(key).is_some_and(is_built)));
        assert!(!built_keys.is_empty());
        built_keys.iter().for_each(|key| drop(simulation.replace_object(key, None)));

        simulation.recover_head(NAME, false).await.unwrap();
        restart_indexers(&simulation).await;
        sleep(Duration::from_secs(120)).await;
        assert!(matches!(get_import_status(&simulation, job_id).await, Ok(ImportStatus::Done { .. })));
        assert_eq!(count_rows(&simulation).await, 300);
    });
}

#[test]
fn recovery_keeps_the_complete_writes_beside_imports_and_cancels_the_later_imports() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..100).await;
        let mut job_ids = Vec::new();
        for ids in [100..110, 110..130, 130..170] {
            job_ids
                .push(upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, ids).upserts]).await);
        }
        INDEXERS.for_each(|index| simulation.kill_node(index));
        simulation.commit_import(0, NAME, job_ids[0], 1).await.unwrap();
        let kept_version = delete_rows(&simulation, 99..102).await;
        let lost_version = delete_rows(&simulation, 0..1).await;
        simulation.commit_import(0, NAME, job_ids[1], 1).await.unwrap();
        simulation.disable_model();
        remove_log_object(&simulation, lost_version);

        let recovery = simulation.recover_head(NAME, true).await.unwrap();
        assert_eq!(
            (recovery.source_version, &recovery.cancelled_import_ids[..]),
            (kept_version, &job_ids[1..])
        );
        restart_indexers(&simulation).await;
        sleep(Duration::from_secs(120)).await;
        assert_eq!(count_rows(&simulation).await, 107);
    });
}

#[test]
fn recovery_cancels_only_the_import_that_lacks_a_part_and_names_every_loss_first() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..100).await;
        let job_id =
            upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, 100..110).upserts]).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
        let kept_version = delete_rows(&simulation, 0..3).await;
        let lost_version = delete_rows(&simulation, 3..4).await;
        simulation.disable_model();
        let key = format_part_key(NAME, make_artifact_id(job_id, 0), 0);
        simulation.replace_object(&key, None);
        let expected = RecoveryError::IncompleteImport { import_id: job_id, key };
        assert_eq!(simulation.recover_head(NAME, false).await.as_ref(), Err(&expected));
        remove_log_object(&simulation, lost_version);
        let error = simulation.recover_head(NAME, false).await.unwrap_err();
        let RecoveryError::SeveralLosses(losses) = &error else { panic!("{error}") };
        assert!(matches!(&losses[..], [RecoveryError::IncompleteVersion { .. }, last] if *last == expected));

        let recovery = simulation.recover_head(NAME, true).await.unwrap();
        assert_eq!((recovery.source_version, recovery.cancelled_import_ids), (kept_version, vec![job_id]));
        assert_eq!(get_import_status(&simulation, job_id).await.unwrap_err().code, ErrorCode::JobNotFound);
        assert_eq!(count_rows(&simulation).await, 97);
    });
}

#[test]
fn recovery_reports_an_import_that_lacks_an_earlier_write_set() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..100).await;
        let job_id =
            upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, 100..110).upserts]).await;
        let _blocked_reads = block_reads(&simulation, job_id, ROWS_PART);
        simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
        for id in [100, 101] {
            delete_rows(&simulation, id..id + 1).await;
            simulation.wait_until("the log is flushed", || simulation.get_head(NAME).log.is_empty()).await;
        }
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let is_write_set = |id| get_epoch(id) == job_id && get_nonce(id) >> 32 == 1;
        let keys = simulation.list_objects(NAME).into_keys();
        let keys = Vec::from_iter(keys.filter(|key| parse_artifact_id(key).is_some_and(is_write_set)));
        assert_eq!(keys.len(), 2);
        for key in keys {
            let bytes = simulation.replace_object(&key, None);
            let expected = RecoveryError::IncompleteImport { import_id: job_id, key: key.clone() };
            assert_eq!(simulation.recover_head(NAME, false).await, Err(expected));
            simulation.replace_object(&key, bytes);
        }
    });
}

#[test]
fn recovery_cancels_an_upload_whose_schema_can_lack_the_attributes_of_a_part() {
    run_scenario(Topology::default(), async |simulation| {
        create_replica(&simulation).await;
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let keys = [format_head_key(NAME), format_head_copy_key(NAME), format!("created/{NAME}!marker")];
        let objects = keys.map(|key| (simulation.get_object(&key), key));
        let rows = simulation.generate_upserts(SHAPE, 100..104).upserts;
        simulation.put_import_part(0, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        for (bytes, key) in objects {
            simulation.replace_object(&key, bytes);
        }
        assert_eq!(simulation.recover_head(NAME, false).await.unwrap().cancelled_import_ids, [job_id]);
    });
}

#[test]
fn recovery_from_an_older_head_revives_no_cancelled_import() {
    run_scenario(Topology::default(), async |simulation| {
        let is_deletion = |_, access, _: &str| access == Access::Delete;
        let failing_requests = Some((is_deletion as _, Duration::from_millis(30)));
        index_rows(&simulation, 0, 0..100).await;
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        let job_id =
            upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, 100..110).upserts]).await;
        let _blocked_reads = block_reads(&simulation, job_id, ROWS_PART);
        simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
        upsert_rows(&simulation, 0, 200..201).await;
        simulation.wait_until("the log is flushed", || simulation.get_head(NAME).log.is_empty()).await;
        sleep(Duration::from_secs(1)).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        simulation.cancel_job(0, NAME, job_id).await.unwrap();
        simulation.disable_model();
        let manifest_id = simulation.get_head(NAME).get_manifest_id().unwrap();
        simulation.replace_object(&format_part_key(NAME, manifest_id, 0), None);
        assert_eq!(simulation.recover_head(NAME, true).await.unwrap().cancelled_import_ids, [job_id]);
    });
}

#[test]
fn recovery_reports_a_snapshot_that_lacks_any_one_of_its_objects() {
    let mut topology = Topology::default();
    topology.indexer.max_run_part_bytes = 1000;
    run_scenario(topology, async |simulation| {
        index_rows(&simulation, 0, 0..200).await;
        let run = read_manifest(&simulation).runs.pop().unwrap();
        assert!(run.info.top.part > 1, "the run has too few parts");
        delete_rows(&simulation, 0..1).await;
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        let pin = simulation.get_head(NAME).list_snapshots().next().unwrap().2.clone();
        let replaceable_keys = list_replaceable_keys(&simulation);
        let mut pinned_keys = Vec::from_iter(simulation.list_objects(NAME).into_keys());
        pinned_keys.retain(|key| !replaceable_keys.contains(key));
        delete_rows(&simulation, 1..190).await;
        simulation.purge_namespace(0, NAME).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        simulation.disable_model();
        for key in pinned_keys {
            let bytes = simulation.replace_object(&key, None);
            let expected = RecoveryError::IncompletePin { pinned_version: pin.version, key: key.clone() };
            assert_eq!(simulation.recover_head(NAME, false).await, Err(expected));
            simulation.replace_object(&key, bytes);
        }

        simulation.replace_object(&format_part_key(NAME, run.id, 1), None);
        assert_eq!(
            simulation.recover_head(NAME, true).await.unwrap().released_pins,
            std::slice::from_ref(&pin)
        );
        let head = read_stored_head(&simulation);
        let expected = LostSnapshot { name: "hold".into(), original_version: pin.version };
        assert_eq!(head.lost_snapshots, [expected]);
    });
}

#[test]
fn recovery_keeps_every_delete_and_snapshot_without_the_validation_set_and_the_splitters() {
    for is_head_lost in [false, true] {
        run_scenario(Topology::default(), async |simulation| {
            index_rows(&simulation, 0, 0..100).await;
            INDEXERS.for_each(|index| simulation.kill_node(index));
            simulation.create_snapshot(0, NAME, "hold").await.unwrap();
            let version = delete_rows(&simulation, 0..10).await;
            let replaceable_keys = list_replaceable_keys(&simulation);
            simulation.disable_model();
            for key in replaceable_keys {
                simulation.replace_object(&key, None).unwrap();
            }
            if is_head_lost {
                simulation.replace_object(&format_head_key(NAME), None);
            }
            let recovery = simulation.recover_head(NAME, false).await.unwrap();
            assert_eq!((recovery.source_version, recovery.released_pins), (version, Vec::new()));
            INDEXERS.for_each(|index| simulation.restart_node(index));
            sleep(Duration::from_secs(300)).await;
            let head = read_stored_head(&simulation);
            assert!(head.log.is_empty() && head.list_snapshots().count() == 1, "{head:?}");
            assert_eq!(request_count(&simulation, 0).await, Ok(90));
        });
    }
}

#[test]
fn recovery_reports_a_truncated_log_object_run_or_overlay() {
    let mut topology = Topology::default();
    topology.indexer.max_run_part_bytes = 1000;
    run_scenario(topology, async |simulation| {
        index_rows(&simulation, 0, 0..200).await;
        flush_patch(&simulation, 10..20, NEW_GROUP).await;
        simulation.wait_until_settled(NAME).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let complete_version = delete_rows(&simulation, 0..1).await;
        delete_rows(&simulation, 1..2).await;
        let run = read_manifest(&simulation).runs.pop().unwrap();
        assert!(run.info.top.part > 1, "the run has too few parts");
        let log_id = simulation.get_head(NAME).log.last().unwrap().id;
        simulation.disable_model();
        let truncate_object = |key: &str, removed_byte_count: usize| {
            let bytes = simulation.get_object(key).unwrap();
            simulation
                .replace_object(key, Some(bytes.slice(..bytes.len().saturating_sub(removed_byte_count))))
        };
        let overlay_id = run.overlay.layers[0].artifact_id;
        for (id, part) in [(log_id, 0), (overlay_id, 0), (run.id, 1), (run.id, run.info.top.part)] {
            for removed_byte_count in [1, usize::MAX] {
                let key = format_part_key(NAME, id, part);
                let bytes = truncate_object(&key, removed_byte_count);
                let message = simulation.recover_head(NAME, false).await.unwrap_err().to_string();
                assert!(message.contains(&format!("/{id:032x}-")), "{key}: {message}");
                let check = simulation.call_node(0, async |node| node.check_row_objects(&SCOPE).await);
                let message = check.await.unwrap_err().message;
                assert!(message.contains(&format!("/{id:032x}-")), "{key}: {message}");
                simulation.replace_object(&key, bytes);
            }
        }

        truncate_object(&format_part_key(NAME, log_id, 0), 1);
        let source_version = simulation.recover_head(NAME, true).await.unwrap().source_version;
        assert!(source_version >= complete_version, "{source_version}");
        assert_eq!(request_count(&simulation, 0).await, Ok(199));
    });
}

#[test]
fn recovery_of_an_older_head_reports_the_snapshots_that_were_created_after_it() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..100).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        simulation.create_snapshot(0, NAME, "kept").await.unwrap();
        let old_head = simulation.get_object(&format_head_key(NAME));
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        let pinned_versions = vec![simulation.get_head(NAME).list_snapshots().last().unwrap().2.version];
        simulation.disable_model();
        simulation.replace_object(&format_head_key(NAME), old_head);
        simulation.replace_object(&format_head_copy_key(NAME), None);
        let error = simulation.recover_head(NAME, false).await.unwrap_err();
        let expected = RecoveryError::LaterPins { pinned_versions: pinned_versions.clone() };
        assert!(matches!(&error, RecoveryError::SeveralLosses(losses) if losses[1] == expected), "{error}");
        assert_eq!(
            simulation.recover_head(NAME, true).await.unwrap().discarded_pin_versions,
            pinned_versions
        );
        assert_eq!(read_stored_head(&simulation).list_snapshots().count(), 1);
    });
}

#[test]
fn recovery_discards_the_purge_of_a_discarded_delete_and_repeats_the_earlier_proof() {
    run_scenario(Topology::default(), async |simulation| {
        upsert_rows(&simulation, 0, 0..100).await;
        wait_for_erasure(&simulation, simulation.purge_namespace(0, NAME).await.unwrap()).await;
        simulation.wait_until_settled(NAME).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let lost_version = delete_rows(&simulation, 0..1).await;
        let purge_version = simulation.purge_namespace(0, NAME).await.unwrap();
        simulation.disable_model();
        remove_log_object(&simulation, lost_version);

        let recovery = simulation.recover_head(NAME, true).await.unwrap();
        assert_eq!(recovery.discarded_purge_version, Some(purge_version));
        let get_erased_version = async || {
            let status = simulation
                .call_node(2, async |node| node.get_retention_service().get_purge_status(NAME).await);
            status.await.unwrap().erased_through_version
        };
        assert_eq!(get_erased_version().await, 0);
        restart_indexers(&simulation).await;
        sleep(Duration::from_secs(120)).await;
        assert_eq!((get_erased_version().await, count_rows(&simulation).await), (lost_version - 1, 100));
    });
}

fn create_archiving_topology() -> Topology {
    let mut topology = Topology::default();
    topology.limits.idempotency.max_inline_record_count = 4;
    topology.limits.idempotency.retention = Duration::from_secs(300);
    topology
}

#[test]
fn recovery_keeps_the_keys_of_the_kept_writes_in_an_archive_of_a_discarded_version() {
    run_scenario(create_archiving_topology(), async |simulation| {
        create_replica(&simulation).await;
        let mut versions = Vec::new();
        for id in 0..20 {
            versions.push(delete_keyed_row(&simulation, id).await.unwrap());
        }
        let head = read_stored_head(&simulation);
        assert!(head.idempotency_archives.iter().any(|archive| get_epoch(archive.id) > versions[10]));
        let entry = head.log.iter().find(|entry| entry.version == versions[10]).unwrap();
        simulation.replace_object(&format_part_key(NAME, entry.id, 0), None);

        let recovery = simulation.recover_head(NAME, true).await.unwrap();
        for (id, first_version) in (0..).zip(versions) {
            let version = delete_keyed_row(&simulation, id).await.unwrap();
            assert!(
                if id < 10 { version == first_version } else { version > recovery.version },
                "{id} got {version}"
            );
        }
        assert_eq!(count_rows(&simulation).await, 80);
    });
}

#[test]
fn recovery_without_an_archive_refuses_unknown_keys_until_its_records_expire() {
    run_scenario(create_archiving_topology(), async |simulation| {
        create_replica(&simulation).await;
        let mut last_version = 0;
        for id in 0..6 {
            last_version = delete_keyed_row(&simulation, id).await.unwrap();
        }
        let head = read_stored_head(&simulation);
        let archive =
            head.idempotency_archives.iter().find(|archive| archive.has_keys == Some(true)).unwrap();
        let key = format_part_key(NAME, archive.id, 0);
        simulation.replace_object(&key, None);
        assert_eq!(
            simulation.recover_head(NAME, false).await,
            Err(RecoveryError::MissingArchive { key: key.clone() })
        );

        assert_eq!(simulation.recover_head(NAME, true).await.unwrap().missing_archive_keys, [key]);
        let error = delete_keyed_row_at(&simulation, 0, archive.time_ms + 300_000).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::OutcomeUnknown);
        assert_eq!(delete_keyed_row(&simulation, 5).await, Ok(last_version));
        delete_keyed_row_at(&simulation, 6, archive.time_ms + 300_001).await.unwrap();
        assert_eq!(count_rows(&simulation).await, 93);
    });
}
