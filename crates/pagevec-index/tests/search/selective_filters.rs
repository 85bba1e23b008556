//! The recall and the work of searches whose filter matches few rows.

use pagevec_index::{EffortBoost, RowId, SearchParameters};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::hard_queries::{draw_direction, draw_gaussians, mix_vectors};
use super::*;

/// The scores of blocks do not model rows that differ mostly in their norms.
#[test]
fn recall_holds_for_a_filter_on_the_largest_norms() {
    const ROW_COUNT: usize = 60_000;
    for (seed, dimension, norm_deviation) in [(1, 64, 0.3), (2, 64, 1.0), (3, 128, 0.6)] {
        let mut random = StdRng::seed_from_u64(seed);
        let topics = Vec::from_iter((0..200).map(|_| draw_direction(&mut random, dimension)));
        let mut log_norms = draw_gaussians(&mut random, ROW_COUNT + 60);
        log_norms[..ROW_COUNT].sort_by(|left, right| right.total_cmp(left));
        let draw_row = |(topic, log_norm): (&Vec<f32>, f32)| {
            let row = mix_vectors(&[(1.0, topic), (0.6, &draw_direction(&mut random, dimension))]);
            row.into_iter().map(move |value| (norm_deviation * log_norm).exp() * value)
        };
        let vectors = Vec::from_iter(topics.iter().cycle().zip(log_norms).flat_map(draw_row));
        let (rows, queries) = vectors.split_at(ROW_COUNT * dimension);
        let mut model =
            Model { layout: Default::default(), ..Model::new(Metric::EuclideanSquared, dimension) };
        model.add_run(0, rows);
        let filter = Some(Filter::compare("id", Operator::Lt, RowId::from(3_000)));
        let (recall, _) = model.measure_queries(queries, &SearchRequest { filter, ..Default::default() });
        assert!(recall >= 0.95, "recall {recall} with norm_deviation {norm_deviation}");
    }
}

/// The boost is for queries that are unlike the rows. Its threshold is the first that a recall check tries.
#[test]
fn selectivity_alone_triggers_no_extra_effort() {
    let queries = GENERATOR.generate_queries(2_000..2_100);
    let search = |query, filter: &Option<Filter>, boost| {
        let request = SearchRequest { filter: filter.clone(), ..create_request(query, 10) };
        let mut search = Search::with_boost(SHARED.index.get_view().clone(), request, 0, boost);
        block_on(search.run(&Default::default(), &SHARED.index)).unwrap()
    };
    let outputs = queries.chunks(DIMENSION).map(|query| search(query, &None, EffortBoost::default()));
    let mut alignments = Vec::from_iter(outputs.map(|output| output.alignment.unwrap()));
    alignments.sort_by(f32::total_cmp);
    let boost = EffortBoost { alignment_threshold: alignments[5], max_extra_effort: 8 };
    for residue_limit in [200, 50] {
        let filter = Some(Filter::compare("residue", Operator::Lt, residue_limit));
        let count_codes = |query, boost| search(query, &filter, boost).scanned_code_count;
        let is_boosted = |query| count_codes(query, boost) > count_codes(query, EffortBoost::default());
        let boosted_count = queries.chunks(DIMENSION).filter(|query| is_boosted(query)).count();
        assert!(boosted_count <= 20, "{boosted_count} queries are boosted at residue_limit {residue_limit}");
    }
}

/// These filters leave a match in over a quarter of the blocks, and the segments differ in their norms.
#[test]
fn recall_holds_for_a_wider_filter_on_large_norms() {
    const ROW_COUNT: usize = 60_000;
    const DIMENSION: usize = 64;
    const INTRINSIC_DIMENSION: usize = 24;
    let mut random = StdRng::seed_from_u64(4);
    let [topics, axes] = [200, DIMENSION]
        .map(|count| Vec::from_iter((0..count).map(|_| draw_direction(&mut random, INTRINSIC_DIMENSION))));
    let mut log_norms = draw_gaussians(&mut random, ROW_COUNT + 60);
    log_norms[..ROW_COUNT].sort_by(|left, right| right.total_cmp(left));
    let draw_row = |(topic, log_norm): (&Vec<f32>, f32)| {
        let latent = mix_vectors(&[(1.0, topic), (0.6, &draw_direction(&mut random, INTRINSIC_DIMENSION))]);
        let row = Vec::from_iter(axes.iter().map(|axis| pagevec_vector::compute_dot_product(axis, &latent)));
        let row = mix_vectors(&[(1.0, &row), (0.12, &draw_direction(&mut random, DIMENSION))]);
        row.into_iter().map(move |value| log_norm.exp() * value)
    };
    let vectors = Vec::from_iter(topics.iter().cycle().zip(log_norms).flat_map(draw_row));
    let (rows, queries) = vectors.split_at(ROW_COUNT * DIMENSION);
    let mut model = Model { layout: Default::default(), ..Model::new(Metric::EuclideanSquared, DIMENSION) };
    (model.layout.segment_row_count, model.layout.copy_count) = (16_384, 0);
    model.add_run(0, rows);
    for match_count in [4_800, 6_000, 9_000, 12_000] {
        let filter = Some(Filter::compare("id", Operator::Lt, RowId::from(match_count)));
        let (recall, _) = model.measure_queries(queries, &SearchRequest { filter, ..Default::default() });
        assert!(recall >= 0.95, "recall {recall} with match_count {match_count}");
    }
}

#[test]
fn a_representative_filter_gets_no_effort_of_a_later_page() {
    let (view, boost) = (SHARED.index.get_view(), EffortBoost::default());
    let count_codes = |mut search: Search| {
        block_on(search.run(&Default::default(), &SHARED.index)).unwrap().scanned_code_count
    };
    let (mut page_code_count, mut representative_code_count) = (0, 0);
    for query in GENERATOR.generate_queries(2_000..2_020).chunks(DIMENSION) {
        let request = create_request(query, 10);
        let hits = SHARED.index.search(request.clone(), 0).unwrap().hits;
        let filter = Some(!Filter::id_in(hits.into_iter().map(|hit| hit.id).collect()));
        let page_request = SearchRequest { filter: filter.clone(), ..request.clone() };
        page_code_count += count_codes(Search::with_boost(view.clone(), page_request, 0, boost));
        representative_code_count +=
            count_codes(Search::with_representative_filter(view.clone(), request, filter, 0, boost));
    }
    assert!(representative_code_count < page_code_count, "{representative_code_count} of {page_code_count}");
}

/// Like a matter, the filter matches a sixteenth of the topics, and 3% of the rows of the others. The selectivity beside a
/// match is then far above that of most unsearched segments. Assuming it for all of them takes 431 tasks per query.
#[test]
fn clustered_matches_in_few_topics_do_not_multiply_the_tasks() {
    const ROW_COUNT: u64 = 60_000;
    const TOPIC_COUNT: u64 = 48;
    const QUERY_COUNT: u64 = 40;
    const DIMENSION: usize = 12;
    let draw_vector = |seed: u64| draw_gaussians(&mut StdRng::seed_from_u64(seed), DIMENSION);
    let draw_row = |id: u64| {
        let topic = id * TOPIC_COUNT / ROW_COUNT % TOPIC_COUNT;
        mix_vectors(&[(1.0, &draw_vector(1 << 40 | topic)), (0.8, &draw_vector(2 << 40 | id))])
    };
    let mut model = Model::new(Metric::Cosine, DIMENSION);
    (model.layout.segment_row_count, model.layout.group_row_count, model.layout.copy_count) = (64, 64, 0);
    model.add_run(0, &Vec::from_iter((0..ROW_COUNT).flat_map(draw_row)));
    let main_topics = Filter::compare("id", Operator::Lt, RowId::from(ROW_COUNT / 16));
    let filter = Some(Filter::Or(vec![Filter::compare("residue", Operator::Lt, 30), main_topics]));
    let (mut task_count, mut recall) = (0, 0.0);
    for query in (0..QUERY_COUNT).map(|index| draw_row(ROW_COUNT + index * ROW_COUNT / QUERY_COUNT)) {
        let request = SearchRequest { filter: filter.clone(), ..create_request(&query, 10) };
        let expected = model.search_exactly(&request);
        let mut parameters = SearchParameters::new(&request, DEFAULT_EFFORT);
        // Otherwise segments of 64 rows are so cheap that the followers include most of them.
        parameters.min_group_density *= 100.0;
        let mut search = Search::with_parameters(model.index.get_view().clone(), request, parameters);
        let output = block_on(search.run(&Default::default(), &model.index)).unwrap();
        let distances = output.hits.iter().map(|hit| hit.distance.into());
        recall += pagevec_dataset::compute_recall(&expected, distances) / QUERY_COUNT as f64;
        task_count += u64::from(output.segment_task_count);
    }
    let task_count = task_count / QUERY_COUNT;
    assert!(task_count <= 300 && recall >= 0.95, "{task_count} tasks per query, recall {recall}");
}
