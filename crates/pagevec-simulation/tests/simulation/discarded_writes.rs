//! Idempotency keys and confirmations of imports whose effect a restore or a cancellation has undone.

use pagevec_node::{CommitImportRequest, ErrorCode, NamespaceHistory, Node, RestoreChange, WriteIdentity};
use pagevec_simulation::{Backup, Topology, run_scenario};

use super::import_order::upload_import;
use super::import_receipts::{assert_refused, import_rows};
use super::recovered_replicas::delete_keyed_row;
use super::*;

fn create_identity(key_hash: u64) -> Option<WriteIdentity> {
    Some(WriteIdentity { key_hash: Some(key_hash), fingerprint: !key_hash, ..WriteIdentity::default() })
}

#[test]
fn a_repeated_key_succeeds_only_while_no_snapshot_restore_has_undone_its_write() {
    run_scenario(Topology::default(), async |simulation| {
        upsert_rows(&simulation, 0, 0..10).await;
        simulation.disable_model();
        let mut versions = Vec::new();
        for (id, name) in [(0, "first"), (1, "second"), (2, "third")] {
            versions.push(delete_keyed_row(&simulation, id).await.unwrap());
            let create = async move |node: Arc<Node>| {
                node.get_retention_service().create_snapshot(NAME, name, None).await
            };
            simulation.call_node(0, create).await.unwrap();
        }
        for (name, kept_count) in [("first", 1), ("third", 3), ("second", 2)] {
            let restore = async move |node: Arc<Node>| {
                node.get_retention_service().restore_snapshot(NAME, name, None).await
            };
            simulation.call_node(1, restore).await.unwrap();
            for (id, &version) in (0..).zip(&versions) {
                let expected = if id < kept_count { Ok(version) } else { Err(ErrorCode::WriteDiscarded) };
                assert_eq!(
                    delete_keyed_row(&simulation, id).await.map_err(|error| error.code),
                    expected,
                    "{name}"
                );
            }
        }
    });
}

#[test]
fn a_key_of_a_deleted_namespace_is_refused_after_the_restore_of_a_backup() {
    run_scenario(Topology::default(), async |simulation| {
        let rows = simulation.generate_upserts(SHAPE, 0..10).upserts;
        upsert_rows(&simulation, 0, 20..30).await;
        delete_keyed_row(&simulation, 0).await.unwrap();
        simulation.delete_namespace(0, NAME).await.unwrap();
        let backup = Backup { checksum: 1, version: 1, contents: vec![(SHAPE, rows)] };
        simulation.restore_backup(NAME, &backup, u32::MAX).await.unwrap();
        assert_eq!(delete_keyed_row(&simulation, 0).await.unwrap_err().code, ErrorCode::WriteDiscarded);
    });
}

#[test]
fn a_key_that_only_a_later_snapshot_restore_has_revived_is_refused_after_the_restore_of_a_backup() {
    run_scenario(Topology::default(), async |simulation| {
        let rows = simulation.generate_upserts(SHAPE, 0..10).upserts;
        upsert_rows(&simulation, 0, 0..10).await;
        simulation.create_snapshot(0, NAME, "before").await.unwrap();
        let delete_row =
            async || delete_keyed_row(&simulation, 20).await.map(drop).map_err(|error| error.code);
        delete_row().await.unwrap();
        simulation.create_snapshot(0, NAME, "after").await.unwrap();
        simulation.restore_snapshot(0, NAME, "before").await.unwrap();
        let record_backup =
            async |node: Arc<Node>| node.get_retention_service().record_backup(NAME, (1, 1)).await;
        let version = simulation.call_node(0, record_backup).await.unwrap().version;
        simulation.restore_snapshot(0, NAME, "after").await.unwrap();
        for name in ["before", "after"] {
            simulation.release_snapshot(0, NAME, name).await.unwrap();
        }
        simulation.delete_namespace(0, NAME).await.unwrap();
        let backup = Backup { checksum: 1, version, contents: vec![(SHAPE, rows); 2] };
        simulation.restore_backup(NAME, &backup, 1).await.unwrap();
        let restore_id = simulation.get_head(NAME).restore.unwrap().id;
        let history = NamespaceHistory { backup_marks: vec![(1, 1)], ..Default::default() };
        let finish = RestoreChange::Finish { restore_id, step_index: 0, created_at_ms: 1, history };
        simulation.change_restore(NAME, finish).await.unwrap();
        assert_eq!(delete_row().await, Err(ErrorCode::WriteDiscarded));
    });
}

#[test]
fn a_used_confirmation_stays_invalid_after_a_restore() {
    run_scenario(Topology::default(), async |simulation| {
        let rows = simulation.generate_upserts(SHAPE, 0..5).upserts;
        let version = import_rows(&simulation, &rows, None).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        delete_rows(&simulation, 0..1).await;
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        import_rows(&simulation, &rows, Some(version)).await.unwrap();
        // These merge the archive of the confirmed import.
        for id in 10..20 {
            import_rows(&simulation, &simulation.generate_upserts(SHAPE, [id]).upserts, None).await.unwrap();
            simulation.wait_until_settled(NAME).await;
        }
        let restore_version = simulation.restore_snapshot(0, NAME, "hold").await.unwrap();
        simulation.restore_snapshot(0, NAME, "hold").await.unwrap();
        delete_rows(&simulation, 1..2).await;
        let error = import_rows(&simulation, &rows, Some(version)).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::RepeatedImport);
        assert_refused(&simulation, &rows, restore_version).await;
        import_rows(&simulation, &rows, Some(restore_version)).await.unwrap();
    });
}

#[test]
fn a_used_confirmation_stays_invalid_after_the_restore_of_a_snapshot_without_receipts() {
    run_scenario(Topology::default(), async |simulation| {
        upsert_rows(&simulation, 0, 10..11).await;
        simulation.create_snapshot(0, NAME, "empty").await.unwrap();
        let rows = simulation.generate_upserts(SHAPE, 0..5).upserts;
        let version = import_rows(&simulation, &rows, None).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        delete_rows(&simulation, 0..1).await;
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        import_rows(&simulation, &rows, Some(version)).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        let restore_version = simulation.restore_snapshot(0, NAME, "empty").await.unwrap();
        simulation.restore_snapshot(0, NAME, "hold").await.unwrap();
        assert_refused(&simulation, &rows, restore_version).await;
    });
}

#[test]
fn an_import_that_a_restore_has_undone_is_not_reported_as_done() {
    run_scenario(Topology::default(), async |simulation| {
        upsert_rows(&simulation, 0, 10..11).await;
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        let job_id = upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, 0..5).upserts]).await;
        let commit_import = async || {
            let request = CommitImportRequest { part_count: 1, ..Default::default() };
            let commit = async move |node: Arc<Node>| {
                node.get_import_service().commit_import(NAME, job_id, request, create_identity(1)).await
            };
            simulation.call_node(0, commit).await.map_err(|error| error.code)
        };
        commit_import().await.unwrap();
        simulation.wait_until_settled(NAME).await;
        simulation.restore_snapshot(0, NAME, "hold").await.unwrap();
        assert_eq!(commit_import().await, Err(ErrorCode::WriteDiscarded));
        let status = simulation.call_node(1, async move |node| node.get_import(&SCOPE, job_id).await).await;
        assert_eq!(status.unwrap_err().code, ErrorCode::WriteDiscarded);
        simulation.release_snapshot(0, NAME, "hold").await.unwrap();
        simulation.delete_namespace(0, NAME).await.unwrap();
        let contents = vec![(SHAPE, simulation.generate_upserts(SHAPE, 10..11).upserts)];
        simulation
            .restore_backup(NAME, &Backup { checksum: 1, version: 1, contents }, u32::MAX)
            .await
            .unwrap();
        assert_eq!(commit_import().await, Err(ErrorCode::WriteDiscarded));
    });
}

#[test]
fn a_purge_that_follows_the_backup_is_refused_after_its_restore() {
    run_scenario(Topology::default(), async |simulation| {
        let version = upsert_rows(&simulation, 0, 0..10).await;
        let purge_namespace = async || {
            let purge = async |node: Arc<Node>| {
                node.get_retention_service().purge_namespace(NAME, create_identity(1)).await
            };
            simulation.call_node(0, purge).await.map_err(|error| error.code)
        };
        purge_namespace().await.unwrap();
        simulation.delete_namespace(0, NAME).await.unwrap();
        let contents = vec![(SHAPE, simulation.generate_upserts(SHAPE, 0..10).upserts)];
        simulation.restore_backup(NAME, &Backup { checksum: 1, version, contents }, u32::MAX).await.unwrap();
        assert_eq!(purge_namespace().await, Err(ErrorCode::WriteDiscarded));
    });
}

#[test]
fn a_restore_begins_again_after_a_recovery_has_released_one_of_its_snapshots() {
    run_scenario(Topology::default(), async |simulation| {
        let contents =
            [0..10, 10..20, 20..30].map(|ids| (SHAPE, simulation.generate_upserts(SHAPE, ids).upserts));
        let backup = Backup { checksum: 1, version: 5, contents: contents.into() };
        simulation.restore_backup(NAME, &backup, 2).await.unwrap();
        let head_id = simulation.get_head(NAME).list_snapshots().next().unwrap().2.head_id;
        simulation.disable_model();
        simulation.replace_object(&format_part_key(NAME, head_id, 0), None);
        assert_eq!(simulation.recover_head(NAME, true).await.unwrap().lost_snapshots.len(), 1);
        simulation.restore_backup(NAME, &backup, u32::MAX).await.unwrap();
        let snapshots =
            simulation.call_node(0, async |node| node.get_retention_service().list_snapshots(NAME).await);
        assert_eq!(snapshots.await.unwrap().len(), 2);
    });
}

#[test]
fn an_unpublished_confirmed_import_confirms_no_other() {
    run_scenario(Topology::default(), async |simulation| {
        let rows = simulation.generate_upserts(SHAPE, 0..5).upserts;
        let first_version = import_rows(&simulation, &rows, None).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        delete_rows(&simulation, 0..1).await;
        let second_version = import_rows(&simulation, &rows, Some(first_version)).await.unwrap();
        assert_refused(&simulation, &rows, second_version).await;
        restart_indexers(&simulation).await;
        simulation.wait_until_settled(NAME).await;
        import_rows(&simulation, &rows, None).await.unwrap();
    });
}
