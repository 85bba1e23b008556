//! Open bugs. Each test fails on its last assertion.

use super::hard_queries::mix_vectors;
use super::rare_names::{CORPUS, generate_wide_topics, scale_row_limit};
use super::*;

/// The scan of enclosing blocks, which finds rows by their own vectors, exceeds this limit.
#[test]
#[should_panic(expected = "codes per query")]
fn a_default_search_scans_under_three_quarters_of_a_small_index() {
    let count_codes =
        |query| SHARED.index.search(create_request(query, 10), DEFAULT_EFFORT).unwrap().scanned_code_count;
    let code_count: u64 = GENERATOR.generate_queries(0..200).chunks(DIMENSION).map(count_codes).sum();
    assert!(code_count < 200 * ROW_COUNT * 3 / 4, "{} codes per query", code_count / 200);
}

/// The wider read plan behind deleted rows exceeds this limit.
#[test]
#[should_panic(expected = "reads per query")]
fn a_search_on_a_deleted_topic_takes_at_most_eight_reads() {
    let (model, queries) = super::unindexed_writes::create_model_with_deleted_topics();
    let (_, read_count) = model.measure_queries(&queries, &Default::default());
    assert!(read_count <= 8.0, "{read_count} reads per query");
}

/// The scan that completes a short answer exceeds this limit.
#[test]
#[should_panic(expected = "codes with distance_limit")]
fn a_distance_limit_adds_no_scan_work() {
    for (code_count, unlimited_code_count) in super::distance_limit::check_recall_and_count_codes() {
        assert!(code_count <= unlimited_code_count, "{code_count} codes with distance_limit");
    }
}

/// Five standard errors bound the error of a code only for a query that is independent of it.
#[test]
#[should_panic(expected = "the nearest row is missed")]
fn an_exhaustive_search_is_exact_for_a_query_along_the_error_of_a_code() {
    const DIMENSION: usize = 768;
    let mut model = Model { basis: Some(None), ..Model::new(Metric::EuclideanSquared, DIMENSION) };
    model.add_run(0, &draw_uniform(1, 500, DIMENSION, 0.0, 1.0));
    let row = model.rows[&0].0.clone();
    // The error of the estimate is linear in the query, so each axis yields one component of its gradient.
    let estimate_distance = |axis: usize, offset: f32| {
        let mut request =
            SearchRequest { filter: Some(Filter::id_in(vec![0.into()])), ..create_request(&row, 1) };
        request.vector[axis] += offset;
        let mut search = Search::new(model.index.get_view().clone(), request, DEFAULT_EFFORT);
        block_on(search.estimate_nearest_rows(model.index.get_log(), &model.index)).unwrap().rows[0]
            .squared_distance
    };
    let gradient = Vec::from_iter(
        (0..DIMENSION).map(|axis| estimate_distance(axis, 20.0) - estimate_distance(axis, -20.0)),
    );
    let direction = mix_vectors(&[(1.0, &gradient)]);
    let move_row = |distance: f32| {
        Vec::from_iter(row.iter().zip(&direction).map(|(value, step)| value + distance * step))
    };
    model.add_log(500, &move_row(20.1), &[]);
    let request = SearchRequest { strategy: Strategy::Exhaustive, ..create_request(&move_row(10.0), 1) };
    assert_eq!(model.search_exactly(&request)[0].id, 0);
    assert!(model.check_search(&request).1 == 1.0, "the nearest row is missed");
}

/// A sign scan is linear in the rows, so by default it has a row limit.
#[test]
#[should_panic(expected = "name queries have a recall")]
fn name_queries_reach_their_recall_above_the_row_limit_of_the_sign_scan() {
    let recall = CORPUS.measure_queries(&CORPUS.name_queries, &Default::default(), scale_row_limit).recall;
    assert!(recall >= 0.9, "the recall of names has fallen to {recall}");
    assert!(recall >= 0.95, "name queries have a recall of {recall}");
}

/// The sign scan requires more energy in the trailing components than the rows have, which spares ordinary queries.
#[test]
#[should_panic(expected = "name queries have a recall")]
fn name_queries_with_the_spectrum_of_the_rows_reach_their_recall() {
    let (model, queries) = generate_wide_topics(384, 0.55);
    let (recall, _) = model.measure_queries(&queries, &Default::default());
    assert!(recall >= 0.7, "the recall of names has fallen to {recall}");
    assert!(recall >= 0.95, "name queries have a recall of {recall}");
}
