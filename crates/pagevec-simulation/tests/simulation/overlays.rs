//! Patches that a flush has stored as overlays. The model checks every read, and the stored overlays.

use std::collections::BTreeSet;
use std::time::Duration;

use pagevec_node::ErrorCode;
use pagevec_simulation::{Patch, Query, Topology, run_scenario};

use super::*;

/// No generated row has this group, so every summary and key index rules it out.
pub(super) const NEW_GROUP: Patch = Patch { group: Some(70), serial: None };

pub(super) async fn flush_patch(simulation: &Simulation, ids: impl IntoIterator<Item = u64>, patch: Patch) {
    simulation.write(0, NAME, SHAPE, Write::from_patch(ids, patch)).await.unwrap();
    simulation.wait_until("the flush", || simulation.get_head(NAME).log.is_empty()).await;
}

async fn assert_new_group_count(simulation: &Simulation, expected_count: usize) {
    let query = Query { group: NEW_GROUP.group, ..Query::exact(1000) };
    assert_eq!(simulation.query(1, NAME, query).await.unwrap().hits.len(), expected_count);
    assert_eq!(simulation.look_up(2, NAME, NEW_GROUP.group, 1000).await.unwrap().len(), expected_count);
    simulation.count_rows(0, NAME, Some(0)).await.unwrap();
    simulation.assert_readable(NAME).await;
}

fn count_layers(simulation: &Simulation) -> Vec<usize> {
    read_manifest(simulation).runs.iter().map(|run| run.overlay.layers.len()).collect()
}

#[test]
fn flush_of_patches_builds_no_run_and_stores_one_object_for_all_runs() {
    let mut topology = Topology::default();
    topology.segments.max_unindexed_task_count = 0;
    topology.limits.max_exact_bytes = 0;
    run_scenario(topology, async |simulation| {
        index_rows(&simulation, 0, 0..400).await;
        let describe_runs = || {
            Vec::from_iter(read_manifest(&simulation).runs.iter().map(|run| (run.id, run.get_live_count())))
        };
        let runs = describe_runs();
        assert!(simulation.get_head(NAME).features.is_empty());
        flush_patch(&simulation, (0..400).step_by(2), NEW_GROUP).await;
        simulation.wait_until_settled(NAME).await;
        assert!(simulation.get_head(NAME).features.reader.contains("overlays"));
        assert!(runs.len() > 8);
        assert_eq!(describe_runs(), runs);
        let manifest = read_manifest(&simulation);
        assert_eq!(
            BTreeSet::from_iter(manifest.runs.iter().flat_map(|run| run.overlay.list_artifact_ids())).len(),
            1
        );
        assert_new_group_count(&simulation, 200).await;

        restart_all_nodes(&simulation).await;
        assert_new_group_count(&simulation, 200).await;
        simulation.assert_no_garbage(NAME);
    });
}

#[test]
fn layers_stay_few_and_an_export_keeps_those_that_a_flush_merges() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        flush_patch(&simulation, [0], NEW_GROUP).await;
        let export = simulation.begin_export(0, NAME).await.unwrap();
        for id in 0..40 {
            flush_patch(&simulation, [id], Patch { serial: Some(9000 + id), ..NEW_GROUP }).await;
            assert!(matches!(count_layers(&simulation)[..], [1..=5]));
        }
        simulation.wait_until_settled(NAME).await;
        assert_new_group_count(&simulation, 40).await;
        simulation.read_export(NAME, &export).await.unwrap();
    });
}

/// Resumes a compaction `resume_delay` after the commit of the last flush. Returns how often it has resolved late patches.
async fn flush_patches_during_compaction(simulation: &Arc<Simulation>, resume_delay: Duration) -> u64 {
    let upload = start_compaction(simulation).await;
    flush_patch(simulation, 10..30, Patch { group: Some(71), serial: Some(9000) }).await;
    flush_patch(simulation, 15..35, NEW_GROUP).await;
    delete_rows(simulation, 15..17).await;
    upsert_rows(simulation, 0, 20..21).await;
    flush_patch(simulation, [0], NEW_GROUP).await;
    assert_eq!(count_publications(simulation, PublicationKind::Compaction), 0);
    if !resume_delay.is_zero() {
        tokio::time::sleep(resume_delay).await;
    }
    drop(upload);
    simulation.wait_until_settled(NAME).await;
    assert_new_group_count(simulation, 18).await;
    simulation.get_event_count("compaction with late patches")
}

#[test]
fn compaction_keeps_the_patches_that_are_flushed_while_it_runs() {
    run_scenario(Topology::default(), async |simulation| {
        // The leader records the patches of a flush only when the reply to its commit arrives.
        assert_eq!(flush_patches_during_compaction(&simulation, Duration::from_millis(500)).await, 1);
    });
}

#[test]
fn compaction_keeps_the_patches_of_a_flush_whose_reply_is_outstanding() {
    run_scenario(Topology::default(), async |simulation| {
        let resolution_count = flush_patches_during_compaction(&simulation, Duration::ZERO).await;
        assert!((1..=2).contains(&resolution_count), "late patches were resolved {resolution_count} times");
    });
}

#[test]
fn compaction_resolves_late_patches_once_while_the_reply_to_a_flush_is_outstanding() {
    run_scenario(Topology::default(), async |simulation| {
        let resolution_count = flush_patches_during_compaction(&simulation, Duration::ZERO).await;
        assert_eq!(resolution_count, 1, "late patches were resolved again");
    });
}

#[test]
fn purge_erases_overwritten_values_from_records_and_overlays() {
    run_scenario(Topology::default(), async |simulation| {
        let serials = [0x1357_9bdf_0246_8ace, 0x2468_ace0_1357_9bdf, 0x3579_bdf1_2468_ace0];
        let is_stored = |serial: u64| {
            let bytes = pagevec_index::AttributeChange::encode_value(Some(&(serial as i64).into()));
            simulation.contains_bytes(&bytes[1..])
        };
        let mut write = simulation.generate_upserts(SHAPE, 0..200);
        write.upserts.get_mut(&7).unwrap().serial = serials[0];
        simulation.write(0, NAME, SHAPE, write).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        let mut write = Write::from_patch(0..200, NEW_GROUP);
        write.patches.get_mut(&7).unwrap().serial = Some(serials[1]);
        simulation.write(0, NAME, SHAPE, write).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        flush_patch(&simulation, [7], Patch { group: None, serial: Some(serials[2]) }).await;
        simulation.wait_until_settled(NAME).await;
        assert_eq!(serials.map(is_stored), [true; 3]);

        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        simulation
            .wait_until("the proof", || {
                simulation.get_head(NAME).purge.proof.erased_through_version >= version
            })
            .await;
        assert_eq!(serials.map(is_stored), [false, false, true]);
        assert_eq!(count_layers(&simulation).iter().sum::<usize>(), 0);
        assert_new_group_count(&simulation, 200).await;
    });
}

#[test]
fn bulk_patches_leave_a_bounded_reserve_for_small_ones() {
    let mut topology = Topology::default();
    topology.indexer.max_run_row_count = 1000;
    topology.limits.max_log_patch_bytes = 20_000;
    run_scenario(topology, async |simulation| {
        index_rows(&simulation, 0, 0..600).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let send_patch = async |ids: Range<u64>| {
            simulation
                .write(0, NAME, SHAPE, Write::from_patch(ids, NEW_GROUP))
                .await
                .map_err(|error| error.code)
        };
        send_patch(0..500).await.unwrap();
        assert_eq!(send_patch(0..500).await, Err(ErrorCode::WriteBacklog));
        let mut results = Vec::new();
        for id in 500..520 {
            results.push(send_patch(id..id + 1).await);
        }
        assert!(results[..4].iter().all(Result::is_ok), "{results:?}");
        assert_eq!(results[19], Err(ErrorCode::WriteBacklog));
    });
}
