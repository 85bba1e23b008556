//! Searches whose candidates exceed their memory limit, which is scaled down with the rows.

use pagevec_index::{Extent, FormatError, ScanQuery, ScanReply, SearchBackend, SegmentTask};
use pagevec_index::{MemoryIndex, RangeRead, RangeScorer, ScoredRange};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use super::*;

const MAX_RESCAN_BYTES: u64 = 100_000;

/// The first five rows make the error of the codes exceed the distances among all other rows.
fn draw_unresolved_vectors(seed: u64, row_count: usize) -> Vec<f32> {
    let mut vectors = draw_uniform(seed, row_count, 24, 0.0, 1.0);
    for (index, row) in vectors.chunks_mut(24).enumerate() {
        row[2] = if index < 5 { -3e13 * (index + 1) as f32 } else { 7e11 };
    }
    vectors
}

fn create_search(model: &Model, request: SearchRequest) -> Search {
    Search::new(model.index.get_view().clone(), request, DEFAULT_EFFORT)
        .with_max_rescan_bytes(MAX_RESCAN_BYTES)
}

#[test]
fn rows_that_codes_cannot_separate_are_searched_within_any_memory_limit() {
    let mut model = Model { basis: Some(None), ..Model::new(Metric::EuclideanSquared, 24) };
    model.add_run(0, &draw_unresolved_vectors(3, 3_000));
    model.add_run(3_000, &draw_unresolved_vectors(4, 10_000));
    model.delete_from_runs(|id| id % 7 == 0);
    model.add_log(12_000, &draw_unresolved_vectors(5, 2_000), &[50, 51, 4_000]);
    model.add_log(0, &[], &Vec::from_iter(5_000..5_100));
    model.add_log(12_900, &draw_unresolved_vectors(6, 200), &[13_500]);
    let text_filter = Filter::compare("text", Operator::Gt, format!("{:040}", 2_000).as_str());
    for (index, query) in draw_unresolved_vectors(7, 21).chunks(24).skip(5).enumerate() {
        let mut request = SearchRequest {
            strategy: if index % 2 == 0 { Strategy::LookAhead } else { Strategy::Exhaustive },
            filter: (index % 4 >= 2).then(|| text_filter.clone()),
            include_vector: true,
            include_attributes: true,
            ..create_request(query, [10, 100, 1][index % 3])
        };
        let nearest_row = model.search_exactly(&request)[0];
        request.excluded_id = (index % 5 == 0).then(|| nearest_row.id.into());
        request.distance_limit = (index >= 12).then_some(1.2 * nearest_row.distance as f32);
        let mut search = create_search(&model, request.clone());
        assert_eq!(block_on(search.run_within_limit(model.index.get_log(), &model.index)).unwrap(), None);
        let hits = block_on(search.run(model.index.get_log(), &model.index)).unwrap().hits;
        let expected_ids = Vec::from_iter(model.search_exactly(&request).iter().map(|row| row.id));
        assert_eq!(
            Vec::from_iter(hits.iter().map(|hit| get_integer_id(&hit.id))),
            expected_ids,
            "query {index}"
        );
        for hit in hits {
            assert_eq!(hit.vector.zip(hit.attributes).as_ref(), model.rows.get(&get_integer_id(&hit.id)));
        }
    }
}

#[test]
fn pages_are_disjoint_if_only_some_exceed_the_memory_limit() {
    let mut vectors = draw_unresolved_vectors(8, 4_000);
    // These rows are nearer to the query than all others, by more than the error of the codes.
    vectors.chunks_mut(24).skip(5).take(25).for_each(|row| row[2] = 1e14);
    let mut model = Model { basis: Some(None), ..Model::new(Metric::EuclideanSquared, 24) };
    model.add_run(0, &vectors);
    let (query, log) = (&model.rows[&5].0, model.index.get_log());
    let (mut ids, mut batched_page_count) = (BTreeSet::new(), 0);
    for offset in (0..100).step_by(10) {
        let mut search = create_search(&model, create_request(query, offset + 10)).with_offset(offset);
        batched_page_count +=
            usize::from(block_on(search.run_within_limit(log, &model.index)).unwrap().is_none());
        ids.extend(block_on(search.run(log, &model.index)).unwrap().hits.into_iter().map(|hit| hit.id));
    }
    assert_eq!(ids.len(), 100);
    assert!((1..10).contains(&batched_page_count), "{batched_page_count} pages exceed the limit");
}

/// Records the largest number of scored records of a round.
struct CountingBackend<'a> {
    index: &'a MemoryIndex,
    max_record_count: AtomicUsize,
}

impl SearchBackend for CountingBackend<'_> {
    type Error = FormatError;

    async fn scan(
        &self,
        query: Arc<ScanQuery>,
        tasks: Vec<SegmentTask>,
    ) -> Result<Vec<ScanReply>, FormatError> {
        self.index.scan(query, tasks).await
    }

    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<bytes::Bytes>, FormatError> {
        self.index.read(extents).await
    }

    async fn read_scored(
        &self,
        reads: Vec<RangeRead>,
        scorer: Arc<RangeScorer>,
    ) -> Result<Vec<ScoredRange>, FormatError> {
        let ranges = self.index.read_scored(reads, scorer.clone()).await?;
        if scorer.is_transient {
            self.max_record_count.fetch_max(ranges.iter().map(Vec::len).sum(), Ordering::Relaxed);
        }
        Ok(ranges)
    }
}

#[test]
fn a_batch_holds_no_more_rows_than_the_memory_limit_allows() {
    let mut model = Model { basis: Some(None), ..Model::new(Metric::EuclideanSquared, 24) };
    model.add_run(0, &draw_unresolved_vectors(9, 20_000));
    let backend = CountingBackend { index: &model.index, max_record_count: AtomicUsize::new(0) };
    let mut search = create_search(&model, create_request(&model.rows[&50].0, 10));
    block_on(search.run(model.index.get_log(), &backend)).unwrap();
    let record_count = backend.max_record_count.into_inner();
    assert!((1..=MAX_RESCAN_BYTES as usize / 200).contains(&record_count), "{record_count} records");
}
