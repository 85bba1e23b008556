//! Where owners apply the unindexed deletes of a log.

use super::*;

const RUN_ID: u128 = 3;
const LIVE_ROW_COUNT: u64 = 100;

struct MaskedBackend {
    node: TestNode,
    run: StoredRun,
}

impl SearchBackend for MaskedBackend {
    type Error = Error;

    async fn scan(&self, query: Arc<ScanQuery>, tasks: Vec<SegmentTask>) -> Result<Vec<ScanReply>> {
        self.node.scan(query, tasks).await
    }

    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>> {
        Ok(extents.iter().map(|extent| slice_part(&self.run.parts, extent)).collect())
    }
}

/// Such ids are too long to be resident.
fn create_long_id(row: u64) -> RowId {
    RowId::Text(format!("{row:010}").repeat(50))
}

#[tokio::test(start_paused = true)]
async fn the_mask_of_a_bulk_delete_of_long_ids_is_built_on_a_compute_thread() {
    let mut fixture = Fixture::new(4.0, 1).await;
    // The search widens among the deleted rows, which alone must not move it to a compute thread.
    fixture.config.max_inline_task_count = usize::MAX;
    let run = build_run_with_ids(RUN_ID, (0..10 * LIVE_ROW_COUNT).map(create_long_id));
    for (&part, bytes) in &run.parts {
        let key = format_part_key(NAMESPACE, RUN_ID, part);
        fixture.store.put(&key, bytes.clone(), Priority::Background).await.unwrap();
    }
    let mut node = fixture.start_node(0, Role::Query).await;
    node.run_set = Arc::new(RunSet::new(NAMESPACE, vec![run.state.clone()], Vec::new()));
    node.source.publish_run_set(node.run_set.clone());
    sleep(Duration::from_secs(10)).await;

    let edits =
        LogEdits { deletes: (LIVE_ROW_COUNT..5000).map(create_long_id).collect(), ..LogEdits::default() };
    let rows = RowBatch::new(DIMENSION);
    let (bytes, length) = write_log(4, &rows, edits, Metric::EuclideanSquared, &[], &Default::default());
    let extent = Extent { artifact_id: 4, part: 0, offset: 0, length };
    let mut log = LogView::default();
    log.push(LogIndex::decode(&extent, Bytes::from(bytes).slice(..length as usize)).unwrap().into());

    let backend = MaskedBackend { node, run };
    let count_offloaded_subqueries = async || {
        let vector = generate_vector(ROW_COUNT);
        let request = SearchRequest { vector, top_k: 10, ..SearchRequest::default() };
        let mut search = Search::new(backend.node.create_view().into(), request, DEFAULT_EFFORT);
        let hits = search.run(&log, &backend).await.unwrap().hits;
        assert_eq!(hits.iter().filter(|hit| hit.id < create_long_id(LIVE_ROW_COUNT)).count(), 10);
        fixture.store.get_environment().take_event_counts().remove("subquery on a compute thread")
    };
    let (first_count, second_count) =
        (count_offloaded_subqueries().await, count_offloaded_subqueries().await);
    assert!(first_count > second_count, "{first_count:?} without cached bitmaps, {second_count:?} with them");
}
