//! Paging and the effort boost, which are layers above the search.

use pagevec_index::{
    EffortBoost, Extent, FormatError, PagedSearch, ScanQuery, ScanReply, SearchBackend, SearchOutput,
    SegmentTask, list_tier_widths,
};

use super::*;

fn search_page(request: &SearchRequest, effort: u8, offset: usize, page_size: usize) -> SearchOutput {
    let index = &SHARED.index;
    let request = SearchRequest { top_k: offset + page_size, ..request.clone() };
    let mut search =
        PagedSearch::new(request, offset, |request| Search::new(index.get_view().clone(), request, effort));
    block_on(search.run(index.get_log(), index)).unwrap()
}

fn collect_ids(output: SearchOutput) -> BTreeSet<u64> {
    assert!(output.hits.is_sorted_by_key(|hit| hit.distance));
    output.hits.iter().map(|hit| get_integer_id(&hit.id)).collect()
}

/// Records the distinct extents that are read from the shared index.
#[derive(Default)]
struct ExtentRecorder(std::sync::Mutex<BTreeSet<Extent>>);

impl SearchBackend for ExtentRecorder {
    type Error = FormatError;

    async fn scan(
        &self,
        query: std::sync::Arc<ScanQuery>,
        tasks: Vec<SegmentTask>,
    ) -> Result<Vec<ScanReply>, FormatError> {
        SHARED.index.scan(query, tasks).await
    }

    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<bytes::Bytes>, FormatError> {
        self.0.lock().unwrap().extend(&extents);
        SHARED.index.read(extents).await
    }
}

#[test]
fn tiers_share_reads_and_keep_their_answers() {
    const EFFORT: u8 = 6;
    let (index, mut shared_count, mut separate_count) = (&SHARED.index, 0, 0);
    let create_search = |request| Search::new(index.get_view().clone(), request, EFFORT);
    for query in GENERATOR.generate_queries(720..732).chunks(DIMENSION) {
        let (shared, separate) = (ExtentRecorder::default(), ExtentRecorder::default());
        let (mut expected_ids, mut hits, mut planned_bytes) = (BTreeSet::new(), Vec::new(), 0);
        for width in list_tier_widths(100) {
            let output =
                block_on(create_search(create_request(query, width)).run(index.get_log(), &separate))
                    .unwrap();
            planned_bytes += output.read_bytes;
            hits.extend(output.hits);
            hits.sort_by(|left, right| left.distance.total_cmp(&right.distance));
            for hit in &hits {
                if expected_ids.len() < width {
                    expected_ids.insert(get_integer_id(&hit.id));
                }
            }
        }
        let mut search = PagedSearch::new(create_request(query, 100), 0, create_search);
        let output = block_on(search.run(index.get_log(), &shared)).unwrap();
        let repeated = ExtentRecorder::default();
        assert_eq!(block_on(search.run(index.get_log(), &repeated)).unwrap(), output);
        assert_eq!(repeated.0.lock().unwrap().len(), 0);
        assert_eq!((output.read_bytes, collect_ids(output)), (planned_bytes, expected_ids));
        shared_count += shared.0.lock().unwrap().len();
        separate_count += separate.0.lock().unwrap().len();
    }
    assert!(
        5 * shared_count <= 4 * separate_count,
        "{shared_count} shared reads, {separate_count} separate reads"
    );
}

#[test]
fn pages_of_any_sizes_are_disjoint_and_add_up_to_the_wider_answer() {
    // At a low effort, searches of different widths disagree often.
    const EFFORT: u8 = 4;
    let (mut disagreement_count, residue_limits) = (0, [None, Some(300), Some(2)]);
    for (query, limit) in
        GENERATOR.generate_queries(700..712).chunks(DIMENSION).zip(residue_limits.iter().cycle())
    {
        let filter = limit.map(|limit| Filter::compare("residue", Operator::Lt, limit));
        let request = SearchRequest { filter, ..create_request(query, 0) };
        let search_once =
            |top_k| SHARED.index.search(SearchRequest { top_k, ..request.clone() }, EFFORT).unwrap();
        disagreement_count += usize::from(search_once(7).hits != search_once(14).hits[..7]);
        for page_sizes in [&[7; 16][..], &[1, 2, 9, 45, 3, 60], &[50, 50]] {
            let (mut ids, mut offset) = (BTreeSet::new(), 0);
            for &page_size in page_sizes {
                let page = collect_ids(search_page(&request, EFFORT, offset, page_size));
                assert!(ids.is_disjoint(&page), "offset {offset}, page size {page_size}");
                ids.extend(page);
                offset += page_size;
            }
            assert_eq!(ids, collect_ids(search_page(&request, EFFORT, 0, offset)));
            assert_eq!(ids.len(), search_once(offset).hits.len());
            assert!(search_once(100).hits[..50].iter().all(|hit| ids.contains(&get_integer_id(&hit.id))));
        }
    }
    assert!(disagreement_count > 0);
}

#[test]
fn the_first_ten_rows_and_exact_pages_take_one_search() {
    for query in GENERATOR.generate_queries(720..730).chunks(DIMENSION) {
        for (strategy, offset) in [(Strategy::LookAhead, 0), (Strategy::Exhaustive, 35)] {
            let request = SearchRequest { strategy, ..create_request(query, offset + 10) };
            let mut expected = SHARED.index.search(request.clone(), DEFAULT_EFFORT).unwrap();
            expected.hits.drain(..offset);
            assert_eq!(
                search_page(&request, DEFAULT_EFFORT, offset, 10),
                SearchOutput { alignment: None, ..expected }
            );
        }
    }
}

#[test]
fn the_boost_raises_the_recall_of_means_and_leaves_most_other_queries_unchanged() {
    const EFFORT: u8 = 4;
    let index = &SHARED.index;
    let search = |query: &[f32], boost| {
        let mut search =
            Search::with_boost(index.get_view().clone(), create_request(query, 10), EFFORT, boost);
        block_on(search.run(index.get_log(), index)).unwrap()
    };
    let queries = GENERATOR.generate_queries(800..900);
    let outputs: Vec<_> =
        queries.chunks(DIMENSION).map(|query| search(query, EffortBoost::default())).collect();
    let mut alignments: Vec<f32> = outputs.iter().map(|output| output.alignment.unwrap()).collect();
    alignments.sort_by(f32::total_cmp);
    let boost = EffortBoost { alignment_threshold: alignments[25], max_extra_effort: 12 };
    let pairs = queries.chunks(DIMENSION).zip(&outputs);
    assert!(pairs.filter(|(query, output)| search(query, boost) == **output).count() >= 75);

    let full_boost = EffortBoost { alignment_threshold: 2.0, max_extra_effort: 3 };
    for query in queries.chunks(DIMENSION).take(10) {
        let [initial, wider] =
            [EFFORT, EFFORT + 3].map(|effort| index.search(create_request(query, 10), effort).unwrap());
        let log_row_count = index.get_log().get_live_row_count();
        let expected_count = initial.scanned_code_count + wider.scanned_code_count - log_row_count;
        assert!(search(query, full_boost).scanned_code_count.abs_diff(expected_count) <= expected_count / 50);
    }

    let compute_mean = |rows: &[f32]| -> Vec<f32> {
        (0..DIMENSION).map(|index| rows[index..].iter().step_by(DIMENSION).sum()).collect()
    };
    let means: Vec<_> =
        GENERATOR.generate_queries(1_000..2_200).chunks(12 * DIMENSION).map(compute_mean).collect();
    let [plain_count, boosted_count] = [EffortBoost::default(), boost].map(|boost| {
        let count_found = |query: &Vec<f32>| {
            let ids = collect_ids(search(query, boost));
            SHARED
                .search_exactly(&create_request(query, 10))
                .iter()
                .filter(|row| ids.contains(&row.id))
                .count()
        };
        means.iter().map(count_found).sum::<usize>()
    });
    assert!(
        plain_count < 950 && boosted_count >= 950,
        "{plain_count} and {boosted_count} of 1,000 neighbors"
    );
}
