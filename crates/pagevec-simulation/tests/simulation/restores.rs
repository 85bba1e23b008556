//! Restores of backups, and the recovery of a replica that lacks objects.

use std::time::Duration;

use pagevec_catalog::{RecoveryError, get_epoch, parse_artifact_id};
use pagevec_index::WriteRequest;
use pagevec_node::{BackupSnapshot, ErrorCode, RestoreChange, WriteIdentity};
use pagevec_simulation::{Backup, Query, StoreFaults, Topology, run_scenario};
use tokio::time::sleep;

use super::*;

const OLD_SHAPE: Shape = Shape { dimension: 2, metric: Metric::Cosine };

fn create_backup(simulation: &Simulation, checksum: u64) -> Backup {
    let contents = [(OLD_SHAPE, 0..30), (SHAPE, 0..0), (SHAPE, 10..50), (SHAPE, 20..45)];
    let contents = contents.map(|(shape, ids)| (shape, simulation.generate_upserts(shape, ids).upserts));
    Backup { checksum, version: 1 << 50, contents: contents.into() }
}

#[test]
fn restore_under_faults_exposes_only_the_rows_of_the_backup() {
    run_scenario(Topology::default(), async |simulation| {
        let backup = create_backup(&simulation, 1);
        simulation.restore_backup_under_faults(NAME, &backup, Duration::from_secs(40)).await;
        simulation.wait_until_ready().await;
        delete_rows(&simulation, 20..25).await;
        index_rows(&simulation, 0, 100..105).await;
        simulation.assert_readable(NAME).await;
        for name in ["hold-0", "hold-1", "hold-2"] {
            simulation.query_snapshot(0, NAME, name, Query::exact(50)).await.unwrap();
        }
        let error = simulation.restore_backup(NAME, &backup, u32::MAX).await.unwrap_err();
        assert!(error.message.contains("would overwrite"), "{error}");
    });
}

#[test]
fn unfinished_restore_refuses_clients_and_the_delayed_requests_of_a_replaced_one() {
    run_scenario(Topology::default(), async |simulation| {
        simulation.restore_backup(NAME, &create_backup(&simulation, 1), 3).await.unwrap();
        let restore_id = simulation.get_head(NAME).restore.unwrap().id;
        let results = [
            simulation.count_rows(0, NAME, None).await,
            simulation.write(1, NAME, SHAPE, Write::from_deletes(10..11)).await,
            simulation.begin_import(2, NAME, SHAPE).await,
            simulation.begin_export(0, NAME).await.map(|export| export.job_id),
            simulation.create_snapshot(1, NAME, "other").await,
            simulation.release_snapshot(2, NAME, "hold-0").await,
        ];
        assert_eq!(results.map(|result| result.unwrap_err().code), [ErrorCode::Conflict; 6]);
        let begin_step = |step_index| RestoreChange::BeginStep {
            restore_id,
            step_index,
            declaration: Default::default(),
            receipts: Default::default(),
        };
        let finish = |step_index| RestoreChange::Finish {
            restore_id,
            step_index,
            created_at_ms: 1,
            history: Default::default(),
        };
        let snapshot =
            BackupSnapshot { name: "late".into(), version: 1, original_version: 1, created_at_ms: 1 };
        let add_snapshot =
            RestoreChange::AddSnapshot { restore_id, step_index: 1, snapshot, erased_version: None };
        for change in [begin_step(0), begin_step(1), begin_step(4), finish(1), finish(3), add_snapshot] {
            assert_eq!(simulation.change_restore(NAME, change).await.unwrap_err().code, ErrorCode::Conflict);
        }

        let backup = create_backup(&simulation, 2);
        simulation.restore_backup(NAME, &backup, 3).await.unwrap();
        assert_eq!(simulation.change_restore(NAME, finish(2)).await.unwrap_err().code, ErrorCode::Conflict);
        simulation.delete_namespace_without_key(0, NAME).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert!(simulation.get_head(NAME).jobs.is_empty());
        simulation.restore_backup_under_faults(NAME, &backup, Duration::ZERO).await;
        for name in ["hold-0", "hold-1", "hold-2"] {
            simulation.release_snapshot(0, NAME, name).await.unwrap();
        }
        simulation.delete_namespace(0, NAME).await.unwrap();
        let error = simulation.restore_backup(NAME, &backup, u32::MAX).await.unwrap_err();
        assert!(error.message.contains("would undo its deletion"), "{error}");
    });
}

#[test]
fn recovery_offers_the_newest_version_of_which_a_replica_has_every_object() {
    run_scenario(Topology::default(), async |simulation| {
        // Deletions are not replicated.
        let is_deletion = |_, access, _: &str| access == Access::Delete;
        let failing_requests = Some((is_deletion as _, Duration::from_millis(30)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        let flush_rows = async |ids| {
            sleep(Duration::from_secs(3)).await;
            upsert_rows(&simulation, 0, ids).await;
            simulation.wait_until("the log is flushed", || simulation.get_head(NAME).log.is_empty()).await;
        };
        flush_rows(0..100).await;
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        delete_rows(&simulation, 0..1).await;
        flush_rows(100..103).await;
        sleep(Duration::from_secs(1)).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        upsert_rows(&simulation, 0, 200..205).await;
        simulation.disable_model();
        let run = read_manifest(&simulation).runs.pop().unwrap();
        let missing_key = format_part_key(NAME, run.id, run.info.top.part);
        simulation.replace_object(&missing_key, None);

        let error = simulation.recover_head(NAME, false).await.unwrap_err();
        let RecoveryError::IncompleteVersion { key, complete_version, .. } = error else { panic!("{error}") };
        assert_eq!(key, missing_key);
        let recovery = simulation.recover_head(NAME, true).await.unwrap();
        assert_eq!((recovery.source_version, recovery.released_pins.len()), (complete_version, 0));
        simulation.set_store_faults(StoreFaults::default());
        restart_indexers(&simulation).await;
        sleep(Duration::from_secs(60)).await;
        let read = simulation.call_node(1, async |node| {
            let snapshots = node.get_retention_service().list_snapshots(NAME).await?;
            Ok((node.count(&SCOPE, None).await?.count, snapshots.len()))
        });
        assert_eq!(read.await.unwrap(), (102, 1));
    });
}

#[test]
fn recovery_finds_the_previous_publication_if_the_replica_has_no_object_of_the_last_one() {
    run_scenario(Topology::default(), async |simulation| {
        let is_deletion = |_, access, _: &str| access == Access::Delete;
        let failing_requests = Some((is_deletion as _, Duration::from_millis(30)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        let rows = simulation.generate_upserts(SHAPE, 0..100).upserts;
        simulation.put_import_part(0, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
        simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
        simulation.wait_until("the import is published", || simulation.get_head(NAME).index.is_some()).await;
        let import_version = simulation.get_head(NAME).find_import_version(job_id).unwrap();
        sleep(Duration::from_secs(3)).await;
        let slot_keys = (0..17).map(|slot| format!("head-history/{NAME}!{slot}"));
        let slots = Vec::from_iter(slot_keys.map(|key| (simulation.get_object(&key), key)));
        upsert_rows(&simulation, 0, 100..103).await;
        simulation.wait_until("the log is flushed", || simulation.get_head(NAME).log.is_empty()).await;
        sleep(Duration::from_secs(1)).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        simulation.disable_model();
        for (bytes, key) in slots {
            simulation.replace_object(&key, bytes);
        }
        let manifest_id = simulation.get_head(NAME).get_manifest_id().unwrap();
        simulation.replace_object(&format_part_key(NAME, manifest_id, 0), None);
        assert_eq!(simulation.recover_head(NAME, true).await.unwrap().source_version, import_version);
    });
}

#[test]
fn recovery_keeps_the_writes_before_a_missing_log_object_and_forgets_the_keys_of_the_others() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..20).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let kept_version = delete_rows(&simulation, 0..1).await;
        simulation.disable_model();
        let delete_row = async |id: u64| {
            let request = WriteRequest { deletes: vec![id.into()], ..WriteRequest::default() };
            let identity =
                Some(WriteIdentity { key_hash: Some(id), fingerprint: id, ..WriteIdentity::default() });
            let write = simulation
                .call_node(0, async move |node| node.write_with_identity(&SCOPE, request, identity).await);
            write.await.unwrap().version
        };
        let count_rows = async || {
            simulation.call_node(1, async |node| node.count(&SCOPE, None).await).await.unwrap().count
        };
        let lost_version = delete_row(1).await;
        delete_row(2).await;
        let is_lost = |key: &String| parse_artifact_id(key).is_some_and(|id| get_epoch(id) == lost_version);
        simulation.replace_object(&simulation.list_objects(NAME).into_keys().find(is_lost).unwrap(), None);

        assert_eq!(simulation.recover_head(NAME, true).await.unwrap().source_version, kept_version);
        assert_eq!(count_rows().await, 19);
        delete_row(2).await;
        assert_eq!(count_rows().await, 18);
    });
}
