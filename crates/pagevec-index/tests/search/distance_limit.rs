//! Approximate searches with a `distance_limit`.

use super::*;

#[test]
fn an_approximate_search_returns_every_row_within_its_distance_limit() {
    let count_hits = |query| {
        let request = create_request(query, 20);
        let distance_limit = Some(SHARED.search_exactly(&request)[9].distance as f32);
        SHARED.check_search(&SearchRequest { distance_limit, ..request }).0.hits.len()
    };
    let hit_count: usize = GENERATOR.generate_queries(700..800).chunks(DIMENSION).map(count_hits).sum();
    assert!(hit_count >= 950, "the recall with distance_limit is only {hit_count} in 1000");
    assert!(hit_count >= 1_000, "{hit_count} of 1000 rows within the limit are returned");
}

/// Returns the scanned codes of searches that have too few rows within their limit, each with those without the limit.
pub(super) fn check_recall_and_count_codes() -> Vec<(u64, u64)> {
    let (queries, mut code_counts) = (GENERATOR.generate_queries(350..390), Vec::new());
    for recall_target in [None, Some(0.998)] {
        for query in queries.chunks(DIMENSION) {
            let request = SearchRequest { recall_target, ..create_request(query, 20) };
            let (neighbors, (unlimited, _)) =
                (SHARED.search_exactly(&request), SHARED.check_search(&request));
            for limit in [0.0, neighbors[4].distance as f32] {
                let (output, recall) =
                    SHARED.check_search(&SearchRequest { distance_limit: Some(limit), ..request.clone() });
                assert!(output.hits.iter().all(|hit| hit.distance <= limit));
                assert_eq!(recall, 1.0);
                code_counts.push((output.scanned_code_count, unlimited.scanned_code_count));
            }
        }
    }
    code_counts
}

#[test]
fn a_short_answer_has_a_recall_of_1() {
    check_recall_and_count_codes();
}

#[test]
fn a_distance_limit_adds_no_scan_work_to_a_full_answer() {
    for query in GENERATOR.generate_queries(350..370).chunks(DIMENSION) {
        let neighbors = SHARED.search_exactly(&create_request(query, 100));
        for (top_k, rank) in [(1, 5), (10, 99)] {
            let request = create_request(query, top_k);
            let [limited, unlimited] = [Some(neighbors[rank].distance as f32), None].map(|distance_limit| {
                SHARED.check_search(&SearchRequest { distance_limit, ..request.clone() }).0.scanned_code_count
            });
            assert!(limited <= unlimited, "{limited} codes instead of {unlimited} for top_k {top_k}");
        }
    }
}

/// At effort 0, the approximate steps miss many of these rows.
#[test]
fn pages_return_each_row_within_the_distance_limit_once() {
    const PAGE_ROW_COUNT: usize = 7;
    let mut model = Model::new(Metric::EuclideanSquared, 64);
    model.add_run(0, &draw_uniform(1, 20_000, 64, 0.0, 1.0));
    model.add_log(19_900, &draw_uniform(2, 200, 64, 0.0, 1.0), &Vec::from_iter(0..200));
    for (index, query) in draw_uniform(3, 12, 64, 0.0, 1.0).chunks(64).enumerate() {
        let filter = (index % 3 == 0).then(|| Filter::compare("residue", Operator::Lt, 500));
        let strategy = [Strategy::LookAhead, Strategy::Beam][index % 2];
        let mut request =
            SearchRequest { filter, strategy, include_vector: true, ..create_request(query, 4 + 3 * index) };
        let expected = model.search_exactly(&request);
        request.distance_limit = expected.last().map(|row| row.distance as f32);
        let list_hits = |offset: usize| {
            let request = SearchRequest { top_k: offset + PAGE_ROW_COUNT, ..request.clone() };
            let mut search = Search::new(model.index.get_view().clone(), request, 0).with_offset(offset);
            block_on(search.run(model.index.get_log(), &model.index)).unwrap().hits
        };
        let mut hits = Vec::from_iter((0..=expected.len()).step_by(PAGE_ROW_COUNT).flat_map(list_hits));
        hits.sort_by(|left, right| left.distance.total_cmp(&right.distance));
        assert_eq!(
            Vec::from_iter(hits.iter().map(|hit| get_integer_id(&hit.id))),
            Vec::from_iter(expected.iter().map(|row| row.id)),
            "{strategy:?}"
        );
        assert!(hits.iter().all(|hit| hit.vector.is_some()));
    }
}
