//! Open bugs. Each test fails on its last assertion.

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::hard_queries::{create_model, draw_direction, mix_vectors};
use super::*;

/// The limit is scaled down with the rows. Validation queries that fail like this stop the flushes of a namespace.
#[test]
#[should_panic(expected = "a valid query fails")]
fn rows_that_codes_cannot_separate_are_searched_within_any_memory_limit() {
    let mut vectors = draw_uniform(3, 3_000, 24, 0.0, 1.0);
    for (index, row) in vectors.chunks_mut(24).enumerate() {
        row[2] = if index < 5 { -3e13 * (index + 1) as f32 } else { 7e11 };
    }
    let mut model = Model { basis: Some(None), ..Model::new(Metric::EuclideanSquared, 24) };
    model.add_run(0, &vectors);
    let search =
        Search::new(model.index.get_view().clone(), create_request(&model.rows[&50].0, 10), DEFAULT_EFFORT);
    let result = block_on(search.with_max_rescan_bytes(100_000).run(model.index.get_log(), &model.index));
    assert!(result.is_ok(), "a valid query fails: {result:?}");
}

/// The limit is scaled down with the rows. Beyond it, noisy copies are ties even if their distances differ.
#[test]
#[should_panic(expected = "the cluster has a recall of")]
fn recall_holds_in_a_tight_cluster_that_exceeds_the_memory_limit() {
    let recall = super::noisy_copies::measure_tight_cluster_recall(2e-6, 400_000);
    assert!(recall >= 0.95, "the cluster has a recall of {recall}");
}

#[test]
#[should_panic(expected = "scattered neighbors have a recall of")]
fn neighbors_that_share_only_a_name_with_the_query_are_found_without_extra_effort() {
    let mut random = StdRng::seed_from_u64(19);
    let [topics, names] =
        [100, 3_001].map(|count| Vec::from_iter((0..count).map(|_| draw_direction(&mut random, 128))));
    let mut draw_vector = |index: usize, topic_weight: f32, name_weight: f32| {
        let noise = draw_direction(&mut random, 128);
        mix_vectors(&[
            (topic_weight, &topics[index % 100]),
            (0.5 * topic_weight, &noise),
            (name_weight, &names[index % 3_001]),
        ])
    };
    let rows: Vec<_> = (0..30_000).map(|index| draw_vector(index, 1.0, 0.55)).collect();
    let queries: Vec<_> = (30_000..30_040).flat_map(|index| draw_vector(index, 0.35, 1.0)).collect();
    let (recall, _) = create_model(Metric::Cosine, &rows).measure_queries(&queries, &Default::default());
    assert!(recall >= 0.95, "scattered neighbors have a recall of {recall}");
}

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
