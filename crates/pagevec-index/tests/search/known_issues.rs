//! Open bugs. Each test fails on its last assertion.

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
