//! Exports with a filter, without an attribute, or of the changes since a snapshot. The model checks each result.

use pagevec_index::ChangeType::{Delete, Insert, Update};
use pagevec_simulation::{
    ExportOptions, LabelMode, Patch, SelectionReport, Topology, run_scenario, set_label_mode,
};

use super::*;

const HOLD: &str = "hold";
/// No generated row has this group.
const RARE_GROUP: u64 = 7;
const ENTER: Patch = Patch { group: Some(RARE_GROUP), serial: None };
const LEAVE: Patch = Patch { group: Some(0), serial: None };
const NEW_SERIAL: Patch = Patch { group: None, serial: Some(9000) };

async fn send_write(simulation: &Simulation, write: Write) {
    simulation.write(0, NAME, SHAPE, write).await.unwrap();
}

async fn read_current_version(simulation: &Simulation, options: ExportOptions) -> SelectionReport {
    let export = simulation.begin_export(0, NAME).await.unwrap();
    let report = simulation.read_selection(NAME, &export, &options).await.unwrap();
    simulation.cancel_job(0, NAME, export.job_id).await.unwrap();
    report
}

async fn read_changes(simulation: &Simulation, group: Option<u64>) -> SelectionReport {
    read_current_version(simulation, ExportOptions { group, omits_serial: false, since: Some(HOLD.into()) })
        .await
}

/// Reads the current version and each snapshot with every combination of options.
async fn check_all_options(simulation: &Simulation) {
    let head = simulation.get_head(NAME);
    let names = Vec::from_iter(head.list_snapshots().map(|(name, ..)| Some(name.to_owned())).chain([None]));
    let export = simulation.begin_export(0, NAME).await.unwrap();
    for since in names {
        for (group, omits_serial) in [(None, false), (Some(0), true), (Some(RARE_GROUP), false)] {
            let options = ExportOptions { group, omits_serial, since: since.clone() };
            simulation.read_selection(NAME, &export, &options).await.unwrap();
        }
    }
    simulation.cancel_job(0, NAME, export.job_id).await.unwrap();
}

fn check_history(label_mode: LabelMode, declares_partition_key: bool) {
    run_scenario(Topology::default(), async move |simulation| {
        set_label_mode(label_mode);
        send_write(
            &simulation,
            Write { declares_partition_key, ..simulation.generate_upserts(SHAPE, 0..600) },
        )
        .await;
        send_write(&simulation, Write::from_patch([1, 2, 3, 4], ENTER)).await;
        simulation.create_snapshot(0, NAME, "unindexed").await.unwrap();
        simulation.wait_until_settled(NAME).await;
        simulation.create_snapshot(0, NAME, HOLD).await.unwrap();

        INDEXERS.for_each(|index| simulation.kill_node(index));
        send_write(&simulation, Write::from_patch([1], LEAVE)).await;
        send_write(&simulation, Write::from_patch([2], NEW_SERIAL)).await;
        send_write(&simulation, Write::from_deletes([3])).await;
        send_write(&simulation, Write::from_patch([4, 5], ENTER)).await;
        let expected = [(1, Delete), (2, Update), (3, Delete), (5, Insert)].into();
        restart_indexers(&simulation).await;
        for _ in 0..2 {
            assert_eq!(read_changes(&simulation, Some(RARE_GROUP)).await.changes, expected);
            check_all_options(&simulation).await;
            simulation.wait_until_settled(NAME).await;
        }

        let rows = simulation.generate_upserts(SHAPE, 500..700).upserts;
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        simulation.put_import_part(0, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
        simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
        delete_rows(&simulation, 100..300).await;
        simulation.purge_namespace(0, NAME).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert_eq!(read_changes(&simulation, Some(RARE_GROUP)).await.changes, expected);
        check_all_options(&simulation).await;

        simulation.create_snapshot(0, NAME, "later").await.unwrap();
        simulation.restore_snapshot(0, NAME, HOLD).await.unwrap();
        assert_eq!(read_changes(&simulation, None).await.changes, [].into());
        check_all_options(&simulation).await;
    });
}

#[test]
fn changes_are_exact_after_patches_compactions_imports_and_restores() {
    check_history(LabelMode::Absent, false);
}

#[test]
fn changes_are_exact_with_a_partition_key() {
    check_history(LabelMode::Absent, true);
}

#[test]
fn changes_are_exact_with_text_filters() {
    check_history(LabelMode::Indexed, false);
}

#[test]
fn comparison_omits_the_unchanged_rows_of_shared_runs() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..600).await;
        simulation.create_snapshot(0, NAME, HOLD).await.unwrap();
        assert_eq!(read_changes(&simulation, None).await.compared_row_count, 0);
        send_write(&simulation, Write::from_patch([1, 2], NEW_SERIAL)).await;
        upsert_rows(&simulation, 0, 3..4).await;
        delete_rows(&simulation, 4..5).await;
        for _ in 0..2 {
            assert_eq!(read_changes(&simulation, None).await.compared_row_count, 7);
            simulation.wait_until("the flush", || simulation.get_head(NAME).log.is_empty()).await;
        }
    });
}

#[test]
fn text_filter_applies_to_a_snapshot_that_lacks_its_index() {
    run_scenario(Topology::default(), async |simulation| {
        set_label_mode(LabelMode::Unindexed);
        index_rows(&simulation, 0, 0..100).await;
        send_write(&simulation, Write::from_patch([1, 2], ENTER)).await;
        simulation.create_snapshot(0, NAME, HOLD).await.unwrap();
        set_label_mode(LabelMode::Indexed);
        upsert_rows(&simulation, 0, 2..3).await;
        for _ in 0..2 {
            assert_eq!(read_changes(&simulation, Some(RARE_GROUP)).await.changes, [(2, Delete)].into());
            simulation.wait_until_settled(NAME).await;
        }
    });
}
