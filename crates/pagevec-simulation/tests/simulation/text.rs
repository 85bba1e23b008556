//! Text indexes that are enabled late, and the erasure of their terms. The random seeds cover the filters.

use pagevec_catalog::{ANALYZER_REVISIONS_FEATURE, TEXT_INDEXES_FEATURE};
use pagevec_index::{SearchRequest, WriteRequest};
use pagevec_node::{ErrorCode, Result};
use pagevec_simulation::{LabelMode, Patch, Query, Topology, run_scenario, set_label_mode};

use super::*;

async fn enable_text_indexes(simulation: &Simulation) {
    set_label_mode(LabelMode::Indexed);
    let schema = Write::default().create_request(SHAPE).schema;
    let request = WriteRequest { schema, ..WriteRequest::default() };
    simulation.call_node(0, async move |node| node.write(&SCOPE, request).await).await.unwrap();
}

/// The model checks the answers. The three groups use all kinds of index.
async fn read_all_groups(simulation: &Simulation) -> Result<()> {
    for group in [0, 1, 2].map(Some) {
        simulation.query(1, NAME, Query { group, ..Query::exact(1000) }).await?;
        simulation.count_rows(2, NAME, group).await?;
    }
    simulation.search_labels(0, NAME).await
}

#[test]
fn existing_attribute_is_refused_until_its_runs_overlays_and_log_are_indexed() {
    let mut topology = Topology::default();
    // A small log then waits for hours, unless the backfill requests its flush.
    topology.indexer.flush_interval = None;
    run_scenario(topology, async |simulation| {
        set_label_mode(LabelMode::Unindexed);
        upsert_rows(&simulation, 0, 0..200).await;
        for ids in [0..1, 0..30] {
            let patch = Write::from_patch(ids, Patch { group: Some(1), serial: None });
            simulation.write(0, NAME, SHAPE, patch).await.unwrap();
            simulation.wait_until("the flush", || simulation.get_head(NAME).log.is_empty()).await;
        }
        simulation.wait_until("the end of the term", || simulation.get_head(NAME).jobs.is_empty()).await;
        upsert_rows(&simulation, 0, 200..205).await;
        assert!(!simulation.get_head(NAME).features.reader.contains(TEXT_INDEXES_FEATURE));

        let upload = simulation.intercept(|node, access, key| {
            INDEXERS.contains(&node) && access == Access::Put && is_data_key(key)
        });
        enable_text_indexes(&simulation).await;
        let upload = upload.await;
        let delete = Write { deleted_group: Some(1), ..Write::default() }.create_request(SHAPE);
        let search = SearchRequest {
            filter: delete.delete_filter.clone(),
            vector: vec![1.0; 4],
            top_k: 10,
            ..Default::default()
        };
        let result = simulation.call_node(1, async move |node| node.query(&SCOPE, search).await).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::Conflict);
        assert_eq!(simulation.search_labels(1, NAME).await.unwrap_err().code, ErrorCode::Conflict);
        let result = simulation.call_node(0, async move |node| node.write(&SCOPE, delete).await).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::Conflict);
        drop(upload);

        let is_indexed = || {
            simulation.get_head(NAME).log.is_empty()
                && read_manifest(&simulation).runs.iter().all(|run| !run.info.text_indexes.is_empty())
        };
        simulation.wait_until("the backfill", is_indexed).await;
        read_all_groups(&simulation).await.unwrap();
        let head = simulation.get_head(NAME);
        assert!(head.features.reader.contains(TEXT_INDEXES_FEATURE));
        assert!(head.features.reader.contains(ANALYZER_REVISIONS_FEATURE));
        assert!(head.schema.unwrap().attributes["label"].filterable);
    });
}

#[test]
fn backfill_applies_an_overlay_that_was_flushed_while_the_index_was_enabled() {
    run_scenario(Topology::default(), async |simulation| {
        set_label_mode(LabelMode::Unindexed);
        index_rows(&simulation, 0, 0..40).await;
        let upload = simulation.intercept(|node, access, key| {
            INDEXERS.contains(&node) && access == Access::Put && is_data_key(key)
        });
        let patch = Write::from_patch(0..20, Patch { group: Some(1), serial: None });
        simulation.write(0, NAME, SHAPE, patch).await.unwrap();
        let upload = upload.await;
        enable_text_indexes(&simulation).await;
        simulation
            .wait_until("the backfill", || !read_manifest(&simulation).runs[0].info.text_indexes.is_empty())
            .await;
        read_all_groups(&simulation).await.unwrap();
        drop(upload);
        simulation.wait_until_settled(NAME).await;
        assert!(!read_manifest(&simulation).runs[0].overlay.is_empty());
        read_all_groups(&simulation).await.unwrap();
    });
}

#[test]
fn text_delete_waits_for_an_import_that_was_committed_without_the_index() {
    run_scenario(Topology::default(), async |simulation| {
        set_label_mode(LabelMode::Unindexed);
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        let rows = simulation.generate_upserts(SHAPE, 0..36).upserts;
        simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
        simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
        enable_text_indexes(&simulation).await;
        let delete = Write { deleted_group: Some(1), ..Write::default() };
        let request = delete.create_request(SHAPE);
        let result = simulation.call_node(0, async move |node| node.write(&SCOPE, request).await).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::WriteBacklog);
        restart_indexers(&simulation).await;
        simulation.wait_until_settled(NAME).await;
        read_all_groups(&simulation).await.unwrap();
        simulation.write(0, NAME, SHAPE, delete).await.unwrap();
        simulation.assert_readable(NAME).await;
    });
}

#[test]
fn text_delete_applies_to_a_committed_import_that_introduces_its_attribute() {
    run_scenario(Topology::default(), async |simulation| {
        set_label_mode(LabelMode::Indexed);
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        let rows = simulation.generate_upserts(SHAPE, 0..36).upserts;
        simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
        simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
        for group in [0, 2] {
            let delete = Write { deleted_group: Some(group), ..Write::default() };
            simulation.write(0, NAME, SHAPE, delete).await.unwrap();
        }
        assert!(simulation.get_head(NAME).schema.unwrap().list_backfilled_indexes().is_empty());
        restart_indexers(&simulation).await;
        simulation.wait_until_settled(NAME).await;
        assert_eq!(simulation.count_rows(0, NAME, Some(2)).await.unwrap(), 0);
        read_all_groups(&simulation).await.unwrap();
    });
}

#[test]
fn patch_rewrites_the_row_and_a_purge_erases_its_earlier_text() {
    run_scenario(Topology::default(), async |simulation| {
        set_label_mode(LabelMode::Indexed);
        let mut write = simulation.generate_upserts(SHAPE, 0..40);
        write.upserts.get_mut(&7).unwrap().group = 70;
        simulation.write(0, NAME, SHAPE, write).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        let run_id = read_manifest(&simulation).runs[0].id;
        let patch = Write::from_patch([7], Patch { group: Some(1), serial: None });
        simulation.write(0, NAME, SHAPE, patch).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert!(read_manifest(&simulation).runs.iter().all(|run| run.overlay.is_empty()));
        assert_eq!(simulation.count_rows(0, NAME, Some(70)).await.unwrap(), 0);
        // The term dictionary is compressed, so the test also looks for the object that holds it.
        let find_traces = || {
            [
                simulation.contains_bytes("№g70".as_bytes()),
                simulation.get_object(&format_part_key(NAME, run_id, 0)).is_some(),
            ]
        };
        assert_eq!(find_traces(), [true; 2]);

        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        simulation
            .wait_until("the proof", || {
                simulation.get_head(NAME).purge.proof.erased_through_version >= version
            })
            .await;
        assert_eq!(find_traces(), [false; 2]);
        read_all_groups(&simulation).await.unwrap();
    });
}
