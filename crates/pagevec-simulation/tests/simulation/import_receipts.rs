//! The receipts of imports under merges, restarts, races, restores and lost objects.

use std::collections::BTreeMap;

use pagevec_catalog::{format_part_key, get_epoch};
use pagevec_node::{ErrorCode, Result};
use pagevec_simulation::{Row, Simulation, Topology, run_scenario};

use crate::import_order::upload_import;
use crate::{INDEXERS, NAME, SHAPE, delete_rows, restart_all_nodes, restart_indexers, upsert_rows};

type Table = BTreeMap<u64, Row>;

/// Returns the version of the commit. A refused import is cancelled.
pub(super) async fn import_rows(
    simulation: &Simulation,
    rows: &Table,
    reimport_after: Option<u64>,
) -> Result<u64> {
    let job_id = upload_import(simulation, &[rows]).await;
    if let Err(error) = simulation.commit_reimport(0, NAME, job_id, 1, reimport_after).await {
        simulation.cancel_job(0, NAME, job_id).await.unwrap();
        return Err(error);
    }
    Ok(get_epoch(simulation.get_head(NAME).import_receipts.archives.last().unwrap().id))
}

pub(super) async fn assert_refused(simulation: &Simulation, rows: &Table, expected_version: u64) {
    let error = import_rows(simulation, rows, None).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::RepeatedImport);
    assert!(error.message.ends_with(&format!("reimport_after {expected_version}")), "{error}");
}

#[test]
fn receipts_outlive_merges_purges_and_restarts_in_few_objects() {
    run_scenario(Topology::default(), async |simulation| {
        let mut imports = Vec::new();
        // The head records only 64 publications.
        for id in 0..70 {
            let rows = simulation.generate_upserts(SHAPE, [id]).upserts;
            imports.push((import_rows(&simulation, &rows, None).await.unwrap(), rows));
            simulation.wait_until_settled(NAME).await;
            assert!(simulation.get_head(NAME).import_receipts.archives.len() <= 8);
        }
        simulation.assert_no_garbage(NAME);
        delete_rows(&simulation, 0..70).await;
        simulation.purge_namespace(0, NAME).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        restart_all_nodes(&simulation).await;
        for (version, rows) in &imports {
            assert_refused(&simulation, rows, *version).await;
        }
    });
}

#[test]
fn a_confirmation_of_two_uploads_does_not_undo_a_delete_between_their_commits() {
    run_scenario(Topology::default(), async |simulation| {
        let rows = simulation.generate_upserts(SHAPE, 0..5).upserts;
        let version = import_rows(&simulation, &rows, None).await.unwrap();
        delete_rows(&simulation, 0..1).await;
        let first_id = upload_import(&simulation, &[&rows]).await;
        let second_id = upload_import(&simulation, &[&rows]).await;
        simulation.commit_reimport(0, NAME, first_id, 1, Some(version)).await.unwrap();
        delete_rows(&simulation, 1..2).await;
        let error = simulation.commit_reimport(1, NAME, second_id, 1, Some(version)).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::RepeatedImport);
        simulation.commit_reimport(1, NAME, first_id, 1, Some(version)).await.unwrap();
    });
}

#[test]
fn a_cancelled_reimport_does_not_confirm_the_next_one() {
    run_scenario(Topology::default(), async |simulation| {
        INDEXERS.for_each(|index| simulation.kill_node(index));
        upsert_rows(&simulation, 0, 10..11).await;
        let rows = simulation.generate_upserts(SHAPE, 0..5).upserts;
        let cancel_import = async || {
            simulation.cancel_job(0, NAME, simulation.get_head(NAME).jobs.last().unwrap().id).await.unwrap();
        };
        let first_version = import_rows(&simulation, &rows, None).await.unwrap();
        delete_rows(&simulation, 0..1).await;
        cancel_import().await;
        assert_refused(&simulation, &rows, first_version).await;
        let second_version = import_rows(&simulation, &rows, Some(first_version)).await.unwrap();
        cancel_import().await;
        assert_refused(&simulation, &rows, second_version).await;
    });
}

#[test]
fn a_restore_has_the_receipts_of_its_snapshot_and_a_deletion_drops_them() {
    run_scenario(Topology::default(), async |simulation| {
        let tables = Vec::from_iter((0..10).map(|id| simulation.generate_upserts(SHAPE, [id]).upserts));
        let version = import_rows(&simulation, &tables[0], None).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        delete_rows(&simulation, 0..1).await;
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        // After these, only the snapshot references the first archive.
        for rows in &tables[1..] {
            import_rows(&simulation, rows, None).await.unwrap();
            simulation.wait_until_settled(NAME).await;
        }
        simulation.restore_snapshot(0, NAME, "hold").await.unwrap();
        simulation.release_snapshot(0, NAME, "hold").await.unwrap();
        simulation.wait_until_settled(NAME).await;
        simulation.assert_no_garbage(NAME);
        assert_refused(&simulation, &tables[0], version).await;
        import_rows(&simulation, &tables[1], None).await.unwrap();

        simulation.delete_namespace_without_key(0, NAME).await.unwrap();
        upsert_rows(&simulation, 0, 10..11).await;
        import_rows(&simulation, &tables[0], None).await.unwrap();
    });
}

#[test]
fn a_restore_keeps_the_receipts_of_an_import_that_was_unpublished_at_its_snapshot() {
    run_scenario(Topology::default(), async |simulation| {
        INDEXERS.for_each(|index| simulation.kill_node(index));
        upsert_rows(&simulation, 0, 0..2).await;
        let rows = simulation.generate_upserts(SHAPE, 0..5).upserts;
        let version = import_rows(&simulation, &rows, None).await.unwrap();
        delete_rows(&simulation, 0..1).await;
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        let job_id = simulation.get_head(NAME).import_receipts.archives[0].pending_job_id.unwrap();
        simulation.cancel_job(0, NAME, job_id).await.unwrap();
        restart_indexers(&simulation).await;
        simulation.restore_snapshot(0, NAME, "hold").await.unwrap();
        simulation.release_snapshot(0, NAME, "hold").await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert_refused(&simulation, &rows, version).await;
        assert!(simulation.get_head(NAME).import_receipts.archives[0].was_discarded);
        import_rows(&simulation, &simulation.generate_upserts(SHAPE, 5..9).upserts, None).await.unwrap();
        import_rows(&simulation, &rows, Some(version)).await.unwrap();
    });
}

#[test]
fn a_damaged_archive_fails_imports_and_a_missing_one_needs_one_confirmation() {
    run_scenario(Topology::default(), async |simulation| {
        let rows = simulation.generate_upserts(SHAPE, 0..5).upserts;
        let version = import_rows(&simulation, &rows, None).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        let key = format_part_key(NAME, simulation.get_head(NAME).import_receipts.archives[0].id, 0);
        for (bytes, expected_code) in
            [(Some("not an envelope".into()), ErrorCode::CorruptData), (None, ErrorCode::RepeatedImport)]
        {
            simulation.replace_object(&key, bytes);
            delete_rows(&simulation, 0..1).await;
            let error = import_rows(&simulation, &rows, None).await.unwrap_err();
            assert!(error.code == expected_code && error.message.contains(&key), "{error:?}");
        }
        import_rows(&simulation, &rows, Some(version)).await.unwrap();
        import_rows(&simulation, &simulation.generate_upserts(SHAPE, 5..9).upserts, None).await.unwrap();
    });
}
