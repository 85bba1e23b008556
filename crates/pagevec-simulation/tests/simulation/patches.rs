//! Patches and conditional writes. The model checks their results and every read.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use pagevec_node::{ConflictPolicy, ErrorCode};
use pagevec_simulation::{Condition, Patch, Query, Topology, run_scenario};

use super::import_order::{ROWS_PART, block_reads, upload_import};
use super::*;

/// No generated row has this group.
const NEW_GROUP: Patch = Patch { group: Some(70), serial: None };

async fn assert_filters_see_patches(simulation: &Simulation, expected_count: usize) {
    for group in [Some(0), NEW_GROUP.group] {
        simulation.count_rows(1, NAME, group).await.unwrap();
        simulation.query(2, NAME, Query { group, ..Query::exact(500) }).await.unwrap();
    }
    assert_eq!(simulation.look_up(0, NAME, NEW_GROUP.group, 500).await.unwrap().len(), expected_count);
    simulation.assert_readable(NAME).await;
}

#[test]
fn patch_reads_no_row_and_is_visible_before_and_after_its_flush() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..300).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        upsert_rows(&simulation, 0, 280..320).await;
        simulation.assert_readable(NAME).await;
        let read_count = Arc::new(AtomicU64::new(0));
        let counter = read_count.clone();
        let count_reads = simulation.intercept(move |_, access, key| {
            counter.fetch_add(u64::from(access == Access::Get && is_data_key(key)), Ordering::Relaxed);
            false
        });
        let write = Write {
            patch_condition: Some(Condition::BelowNewGroup),
            ..Write::from_patch((0..400).step_by(2), NEW_GROUP)
        };
        simulation.write(1, NAME, SHAPE, write).await.unwrap();
        assert_eq!(read_count.load(Ordering::Relaxed), 0);
        drop(count_reads);

        delete_rows(&simulation, 0..10).await;
        upsert_rows(&simulation, 0, 6..20).await;
        simulation
            .write(1, NAME, SHAPE, Write::from_patch(0..40, Patch { group: None, serial: Some(9999) }))
            .await
            .unwrap();
        QUERY_NODES.for_each(|index| simulation.restart_node(index));
        tokio::time::sleep(Duration::from_secs(20)).await;
        assert_filters_see_patches(&simulation, 150).await;
        let export = simulation.begin_export(0, NAME).await.unwrap();
        restart_indexers(&simulation).await;
        simulation.wait_until_settled(NAME).await;
        assert_filters_see_patches(&simulation, 150).await;
        simulation.read_export(NAME, &export).await.unwrap();
        simulation.cancel_job(0, NAME, export.job_id).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        simulation.assert_no_garbage(NAME);
    });
}

#[test]
fn search_sends_no_patched_ids_and_replicas_apply_the_patches_of_its_version() {
    let mut topology = Topology { replica_count: 1, ..Topology::default() };
    (topology.indexer.max_broadcast_bytes, topology.indexer.max_run_row_count) = (0, 500);
    topology.limits.max_exact_bytes = 0;
    run_scenario(topology, async |simulation| {
        index_rows(&simulation, 0, 0..3000).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let query = Query { group: Some(1), ..Query::exact(3) };
        let measure_search = async || {
            simulation.query(0, NAME, query.clone()).await.unwrap();
            let byte_count = simulation.get_exchanged_bytes(0);
            simulation.query(0, NAME, query.clone()).await.unwrap();
            simulation.get_exchanged_bytes(0) - byte_count
        };
        let unpatched_bytes = measure_search().await;
        let matching_ids = simulation.look_up(0, NAME, query.group, 3000).await.unwrap();
        let other_ids = (0..3000).filter(|id| !matching_ids.contains(id));
        simulation.write(0, NAME, SHAPE, Write::from_patch(other_ids, NEW_GROUP)).await.unwrap();
        let patched_bytes = measure_search().await;
        assert!(patched_bytes < unpatched_bytes + 2000, "{patched_bytes} bytes against {unpatched_bytes}");

        for id in matching_ids.iter().take(30) {
            simulation.write(1, NAME, SHAPE, Write::from_patch([*id], NEW_GROUP)).await.unwrap();
            simulation.query(1 + *id as usize % 2, NAME, query.clone()).await.unwrap();
        }
        simulation.query(0, NAME, Query { top_k: 3000, ..query.clone() }).await.unwrap();
    });
}

#[test]
fn conditional_writes_share_a_swap_unless_they_name_one_row() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..50).await;
        let count_versions = async |ids: Vec<u64>| {
            let patch_row = |id| Write {
                patch_condition: Some(Condition::BelowNewGroup),
                ..Write::from_patch([id], NEW_GROUP)
            };
            let writes = ids.into_iter().map(|id| simulation.write(0, NAME, SHAPE, patch_row(id)));
            BTreeSet::from_iter(join_all(writes).await.into_iter().map(Result::unwrap)).len()
        };
        assert!(count_versions((0..40).collect()).await <= 3);
        assert_eq!(count_versions(vec![45; 8]).await, 8);
        assert_filters_see_patches(&simulation, 41).await;
    });
}

#[test]
fn patch_waits_for_an_import_that_can_change_its_result() {
    for (policy, imported_ids) in [(ConflictPolicy::Replace, 5..30), (ConflictPolicy::Fail, 10..30)] {
        run_scenario(Topology::default(), async move |simulation| {
            index_rows(&simulation, 0, 0..10).await;
            INDEXERS.for_each(|index| simulation.kill_node(index));
            let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
            let rows = simulation.generate_upserts(SHAPE, imported_ids.clone()).upserts;
            simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
            simulation
                .call_node(2, async move |node| node.commit_import(&SCOPE, job_id, 1, policy).await)
                .await
                .unwrap();

            let is_refused = async |write| {
                let result = simulation.write(0, NAME, SHAPE, write).await;
                result.is_err_and(|error| error.code == ErrorCode::WriteBacklog)
            };
            assert_eq!(
                is_refused(Write::from_patch(4..8, NEW_GROUP)).await,
                policy == ConflictPolicy::Replace
            );
            assert!(is_refused(Write::from_patch(8..12, NEW_GROUP)).await);
            assert!(is_refused(Write { patched_group: Some((1, NEW_GROUP)), ..Write::default() }).await);
            let upsert = simulation.generate_upserts(SHAPE, [20]);
            assert!(is_refused(Write { upsert_condition: Some(Condition::MinGroup(99)), ..upsert }).await);
            restart_indexers(&simulation).await;
            simulation.wait_until_settled(NAME).await;
            assert!(!is_refused(Write::from_patch(8..12, NEW_GROUP)).await);
            assert_filters_see_patches(&simulation, if policy == ConflictPolicy::Replace { 4 } else { 8 })
                .await;
        });
    }
}

#[test]
fn import_that_replaces_no_row_delays_no_patch_of_a_visible_row() {
    for first_id in [10, 9] {
        run_scenario(Topology::default(), async move |simulation| {
            index_rows(&simulation, 0, 0..10).await;
            let job_id =
                upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, first_id..40).upserts])
                    .await;
            let blocked_reads = block_reads(&simulation, job_id, ROWS_PART);
            simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
            upsert_rows(&simulation, 0, 30..32).await;
            tokio::time::sleep(Duration::from_secs(10)).await;
            let result = simulation.write(0, NAME, SHAPE, Write::from_patch([2, 9, 31], NEW_GROUP)).await;
            assert_eq!(result.is_ok(), first_id == 10);
            drop(blocked_reads);
            simulation.wait_until_settled(NAME).await;
            assert_filters_see_patches(&simulation, if first_id == 10 { 3 } else { 0 }).await;
        });
    }
}

#[test]
fn partial_patch_by_filter_ends_or_is_refused() {
    let mut topology = Topology::default();
    topology.limits.max_filter_patch_count = 12;
    run_scenario(topology, async |simulation| {
        let mut write = simulation.generate_upserts(SHAPE, 0..30);
        write.upserts.values_mut().for_each(|row| row.group = 2);
        simulation.write(0, NAME, SHAPE, write).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        // The model has no partial patches, so nothing may be indexed.
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let send_step = async |patch, allows_partial| {
            let mut request =
                Write { patched_group: Some((2, patch)), ..Write::default() }.create_request(SHAPE);
            request.filter_patch.as_mut().unwrap().allows_partial = allows_partial;
            let result = simulation.call_node(0, async move |node| node.write(&SCOPE, request).await).await;
            result
                .map(|outcome| (outcome.patched_count, outcome.has_remaining_rows))
                .map_err(|error| error.code)
        };
        assert_eq!(send_step(NEW_GROUP, false).await, Err(ErrorCode::InvalidInput));
        assert_eq!(
            send_step(Patch { group: None, serial: Some(1) }, true).await,
            Err(ErrorCode::InvalidInput)
        );
        for expected in [(12, true), (12, true), (6, false), (0, false)] {
            assert_eq!(send_step(NEW_GROUP, true).await, Ok(expected));
        }
    });
}
