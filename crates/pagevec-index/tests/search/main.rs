//! Search against exact search, on an in-memory namespace.

mod batch_scan;
mod distance_limit;
mod distributions;
mod excluded_topics;
mod hard_queries;
mod known_issues;
mod layers;
mod magnitudes;
mod model;
mod near_duplicates;
mod noisy_copies;
mod rare_names;
mod routing;
mod run_graph;
mod selective_filters;
mod text;
mod unindexed_writes;
mod verification;

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::sync::atomic::Ordering;

use futures::executor::block_on;
use model::{Model, create_request, draw_uniform, get_integer_id};
use pagevec_dataset::{Generator, GeneratorOptions};
use pagevec_index::{DEFAULT_EFFORT, Filter, Metric, Operator, Search, SearchRequest, Strategy};

const DIMENSION: usize = 256;
const ROW_COUNT: u64 = 30_000;

static GENERATOR: LazyLock<Generator> = LazyLock::new(|| {
    Generator::with_options(GeneratorOptions { dimension: DIMENSION, ..Default::default() })
});
static SHARED: LazyLock<Model> = LazyLock::new(|| create_text_model(2));

/// Three overlapping runs of falling size and a log.
fn create_text_model(code_bits: u8) -> Model {
    let mut model = Model { code_bits, ..Model::new(Metric::Cosine, DIMENSION) };
    for rows in [0..24_000, 24_000..28_000, 28_000..29_000] {
        model.add_run(rows.start, &GENERATOR.generate_rows(rows));
    }
    for rows in [29_000..29_001, 29_001..29_100, 29_100..ROW_COUNT] {
        model.add_log(rows.start, &GENERATOR.generate_rows(rows), &[]);
    }
    model
}

#[test]
fn look_ahead_reaches_its_recall_in_one_round_of_few_reads() {
    let queries = GENERATOR.generate_queries(0..200);
    let template = SearchRequest { include_vector: true, include_attributes: true, ..Default::default() };
    let (recall, read_count) = SHARED.measure_queries(&queries, &template);
    assert!(recall >= 0.96 && read_count <= 8.0, "recall {recall}, {read_count} reads");
    let search = |query| SHARED.index.search(create_request(query, 10), DEFAULT_EFFORT).unwrap();
    let outputs: Vec<_> = queries.chunks(DIMENSION).map(search).collect();
    assert!(outputs.iter().filter(|output| output.read_rounds > 1).count() <= 2);
    assert!(outputs.iter().map(|output| output.scanned_code_count).sum::<u64>() < 200 * 23_000);
}

#[test]
fn mirrored_runs_reach_the_same_recall_in_few_bytes() {
    let queries = GENERATOR.generate_queries(200..400);
    let mut model = Model { is_mirrored: true, ..Model::new(Metric::Cosine, DIMENSION) };
    model.layout.copy_count = 0;
    model.add_run(0, &GENERATOR.generate_rows(0..12_000));
    let (recall, read_count) = model.measure_queries(&queries, &SearchRequest::default());
    let search = |query| model.index.search(create_request(query, 10), DEFAULT_EFFORT).unwrap();
    let byte_count = queries.chunks(DIMENSION).map(|query| search(query).read_bytes).sum::<u64>() / 200;
    assert!(recall >= 0.97 && read_count <= 16.0, "recall {recall}, {read_count} reads");
    assert!(byte_count <= 100_000, "byte_count is {byte_count}");

    // A conversion has runs of both kinds, and a wide search extends the ranges of its earlier steps.
    model.is_mirrored = false;
    model.add_run(12_000, &GENERATOR.generate_rows(12_000..18_000));
    for top_k in [10, 200] {
        let template = SearchRequest { top_k, ..Default::default() };
        let (recall, _) = model.measure_queries(&queries[..40 * DIMENSION], &template);
        assert!(recall >= 0.97, "recall {recall} at top_k {top_k}");
    }
}

#[test]
fn a_row_in_a_sparse_run_is_found_by_its_own_vector() {
    // In 8 dimensions the nearest rows of the dense run leave a bound that no cell of the sparse run reaches.
    let mut model = Model::new(Metric::EuclideanSquared, 8);
    model.add_run(0, &draw_uniform(1, 100_000, 8, 0.0, 1.0));
    let recent = draw_uniform(2, 600, 8, 0.0, 1.0);
    model.add_run(100_000, &recent);
    for (id, vector) in (100_000..).zip(recent.chunks(8)) {
        let hits = model.index.search(create_request(vector, 1), DEFAULT_EFFORT).unwrap().hits;
        assert_eq!(get_integer_id(&hits[0].id), id);
    }
}

#[test]
fn one_bit_codes_reach_the_same_recall() {
    let (recall, _) =
        create_text_model(1).measure_queries(&GENERATOR.generate_queries(0..100), &Default::default());
    assert!(recall >= 0.96, "recall {recall}");
}

#[test]
fn recall_holds_for_every_top_k_strategy_and_target() {
    let queries = GENERATOR.generate_queries(200..260);
    for (template, min_recall) in [
        (create_request(&[], 1), 0.93),
        (create_request(&[], 100), 0.95),
        (create_request(&[], 10_000), 0.95),
        (create_request(&[], 40_000), 1.0),
        (SearchRequest { strategy: Strategy::Beam, ..Default::default() }, 0.95),
        (SearchRequest { strategy: Strategy::Exhaustive, ..Default::default() }, 1.0),
        (SearchRequest { recall_target: Some(0.995), ..Default::default() }, 0.99),
        (SearchRequest { recall_target: Some(1.0), ..Default::default() }, 1.0),
    ] {
        let query_count = if template.top_k > 100 { 3 } else { 60 };
        let (recall, _) = SHARED.measure_queries(&queries[..query_count * DIMENSION], &template);
        assert!(recall >= min_recall, "recall {recall} for {template:?}");
    }
}

#[test]
fn a_filter_that_only_distant_runs_match_visits_only_their_segments() {
    let mut model = Model::new(Metric::EuclideanSquared, 64);
    for run_index in 0..300 {
        let vectors: Vec<f32> =
            draw_uniform(run_index, 20, 64, 0.0, 1.0).iter().map(|value| value + run_index as f32).collect();
        model.add_run(20 * run_index, &vectors);
    }
    for (filter, expected_counts) in [
        (Filter::id_in(vec![4_001.into(), 4_002.into(), 5_999.into()]), (3, 2)),
        (Filter::compare("residue", Operator::Eq, 777), (6, 6)),
        (Filter::compare("residue", Operator::Gt, 999), (0, 0)),
    ] {
        for strategy in [Strategy::LookAhead, Strategy::Exhaustive] {
            let request =
                SearchRequest { filter: Some(filter.clone()), strategy, ..create_request(&[0.5; 64], 10) };
            let (output, _) = model.check_search(&request);
            assert_eq!(
                (output.hits.len(), output.segment_task_count),
                expected_counts,
                "{strategy:?}, {filter:?}"
            );
        }
    }
}

#[test]
fn filters_of_any_selectivity_return_the_full_count() {
    let queries = GENERATOR.generate_queries(300..340);
    let mut filters: Vec<Filter> =
        [500, 20, 1, 0].map(|limit| Filter::compare("residue", Operator::Lt, limit)).into();
    filters.push(Filter::id_in(vec![7.into(), 25_000.into(), 29_500.into()]));
    filters.push(Filter::compare("text", Operator::Gte, format!("{:040}", 23_900).as_str()));
    for filter in filters {
        for (strategy, min_recall) in
            [(Strategy::LookAhead, 0.95), (Strategy::Exhaustive, 1.0), (Strategy::Beam, 0.95)]
        {
            let template = SearchRequest { filter: Some(filter.clone()), strategy, ..Default::default() };
            let (recall, _) = SHARED.measure_queries(&queries, &template);
            assert!(recall >= min_recall, "recall {recall} for {strategy:?} with {filter:?}");
        }
    }
}

#[test]
fn probes_exclude_their_row_and_respect_the_distance_limit() {
    for id in [3, 24_500, 29_050] {
        let request =
            SearchRequest { excluded_id: Some(id.into()), ..create_request(&SHARED.rows[&id].0, 10) };
        let distance_limit = Some(SHARED.search_exactly(&request)[4].distance as f32);
        let request = SearchRequest { distance_limit, strategy: Strategy::Exhaustive, ..request };
        let (output, recall) = SHARED.check_search(&request);
        assert_eq!((output.hits.len(), recall), (5, 1.0));
    }
}

#[test]
fn deleted_and_overwritten_rows_are_never_returned() {
    let mut model = create_text_model(2);
    let queries = GENERATOR.generate_queries(400..460);
    model.delete_from_runs(|id| id < 29_000 && id % 3 == 0);
    model.add_log(1_000, &GENERATOR.generate_rows(50_000..52_000), &(28_500..29_500).collect::<Vec<_>>());
    for (index, query) in queries.chunks(DIMENSION).take(8).enumerate() {
        let nearest = model.search_exactly(&create_request(query, 1_000));
        let mut ids: BTreeSet<u64> = nearest.iter().map(|neighbor| neighbor.id).collect();
        if index % 2 == 0 {
            let flushed_ids: BTreeSet<u64> =
                ids.extract_if(..29_000, |&id| !model.index.get_log().masks(&id.into())).collect();
            model.delete_from_runs(|id| flushed_ids.contains(&id));
        }
        model.add_log(0, &[], &Vec::from_iter(ids));
    }
    for (strategy, min_recall) in
        [(Strategy::LookAhead, 0.95), (Strategy::Exhaustive, 1.0), (Strategy::Beam, 0.95)]
    {
        for queries in [&queries[..8 * DIMENSION], &queries] {
            let (recall, _) =
                model.measure_queries(queries, &SearchRequest { strategy, ..Default::default() });
            assert!(recall >= min_recall, "recall {recall} for {strategy:?}");
        }
    }
}

#[test]
fn the_answer_does_not_depend_on_the_split_over_owners() {
    let mut model = create_text_model(2);
    model.delete_from_runs(|id| id < 29_000 && id % 5 == 0);
    for (index, query) in GENERATOR.generate_queries(500..540).chunks(DIMENSION).enumerate() {
        let filter = (index % 2 == 0).then(|| Filter::compare("residue", Operator::Lt, 100));
        let request = SearchRequest { filter, ..create_request(query, 10 + index) };
        let outputs = [1, 2, 5, 100].map(|owner_count| {
            model.index.owner_count = owner_count;
            model.index.search(request.clone(), DEFAULT_EFFORT).unwrap()
        });
        assert!(outputs.iter().all(|output| *output == outputs[0]));
    }
}

#[test]
fn a_second_run_equals_a_fresh_search_and_repeats_no_work() {
    let mut model = create_text_model(2);
    model.delete_from_runs(|id| id < 29_000 && id % 7 == 0);
    for (step, query) in (0..).zip(GENERATOR.generate_queries(600..630).chunks(DIMENSION)) {
        let request = create_request(query, 10);
        let mut search = Search::new(model.index.get_view().clone(), request.clone(), DEFAULT_EFFORT);
        let mut run_again =
            |model: &Model| block_on(search.run(model.index.get_log(), &model.index)).unwrap();
        let count_traffic = |model: &Model| {
            [&model.index.traffic.call_count, &model.index.traffic.read_count]
                .map(|count| count.load(Ordering::Relaxed))
        };
        let first = run_again(&model);
        let opposite: Vec<f32> = query.iter().map(|value| -value).collect();
        model.add_log(60_000 + step, &opposite, &[90_000]);
        let traffic = count_traffic(&model);
        assert_eq!(run_again(&model).hits, first.hits);
        assert_eq!(count_traffic(&model), traffic);

        let hit_ids: Vec<u64> = first.hits.iter().map(|hit| get_integer_id(&hit.id)).collect();
        let changes: [(u64, &[f32], &[u64]); 4] = [
            (70_000, query, &hit_ids[..1]),
            (hit_ids[1], query, &[]),
            (70_000, &opposite, &[]),
            (0, &[], &hit_ids),
        ];
        for (first_id, vectors, deletes) in changes {
            model.add_log(first_id, vectors, deletes);
            assert_eq!(run_again(&model), model.check_search(&request).0);
        }
    }
}

#[test]
fn thousands_of_duplicates_need_few_reads_and_hide_no_closer_row() {
    let mut vectors = GENERATOR.generate_rows(0..10_000);
    let original = vectors[..DIMENSION].to_vec();
    vectors.extend(original.repeat(8_000));
    let noise = draw_uniform(1, 3_000, DIMENSION, 0.0, 1e-3);
    let template = vectors[DIMENSION..2 * DIMENSION].repeat(3_000);
    vectors.extend(noise.iter().zip(&template).map(|(noise, value)| value + noise));
    let mut model = Model::new(Metric::Cosine, DIMENSION);
    model.add_run(0, &vectors);
    let blend = |row: &[f32]| -> Vec<f32> {
        row.iter().zip(&original).map(|(left, right)| left + 0.9 * right).collect()
    };
    let mut queries: Vec<f32> =
        vectors[2 * DIMENSION..100 * DIMENSION].chunks(DIMENSION).flat_map(blend).collect();
    queries.extend(&original);
    let (recall, read_count) = model.measure_queries(&queries, &Default::default());
    assert!(recall >= 0.95 && read_count <= 8.0, "duplicates: recall {recall}, {read_count} reads");
    let (recall, read_count) =
        model.measure_queries(&vectors[20_000 * DIMENSION..][..30 * DIMENSION], &Default::default());
    assert!(recall >= 0.95 && read_count <= 42.0, "near-duplicates: recall {recall}, {read_count} reads");
    for _ in 0..8 {
        let (output, recall) = model.check_search(&create_request(&original, 100));
        assert_eq!((recall, model.check_search(&create_request(&original, 10)).1), (1.0, 1.0));
        model.add_log(0, &[], &output.hits.iter().map(|hit| get_integer_id(&hit.id)).collect::<Vec<_>>());
    }
}

#[test]
fn recall_holds_on_uniform_vectors_of_any_dimension_offset_and_scale() {
    for (metric, dimension, row_count, center, spread) in [
        (Metric::EuclideanSquared, 8, 140_000, 0.0, 1.0),
        (Metric::EuclideanSquared, 32, 40_000, 1_000.0, 1.0),
        (Metric::EuclideanSquared, 100, 15_000, 0.0, 1e12),
        (Metric::Cosine, 100, 15_000, 3e-20, 1e-20),
        (Metric::Cosine, 4_096, 2_000, 0.0, 1.0),
    ] {
        let mut model = Model::new(metric, dimension);
        model.add_run(0, &draw_uniform(1, row_count, dimension, center, spread));
        model.add_log(1 << 40, &draw_uniform(2, 100, dimension, center, spread), &[]);
        let (recall, _) =
            model.measure_queries(&draw_uniform(3, 40, dimension, center, spread), &Default::default());
        assert!(recall >= 0.95, "recall {recall} for {metric:?} in {dimension} dimensions around {center}");
    }
}

#[test]
fn routing_reaches_every_one_of_many_runs() {
    let mut model = Model::new(Metric::Cosine, DIMENSION);
    for first_id in (0..20_000).step_by(50) {
        model.add_run(first_id, &GENERATOR.generate_rows(first_id..first_id + 50));
    }
    let queries = GENERATOR.generate_queries(0..10);
    let filter = Some(Filter::id_in(vec![3.into(), 9_999.into(), 19_990.into()]));
    assert_eq!(model.measure_queries(&queries, &SearchRequest { filter, ..Default::default() }).0, 1.0);
    let exhaustive = SearchRequest { strategy: Strategy::Exhaustive, ..Default::default() };
    assert_eq!(model.measure_queries(&queries, &exhaustive).0, 1.0);
}

#[test]
fn small_namespaces_are_exact_with_ties_broken_by_id() {
    for metric in [Metric::Cosine, Metric::EuclideanSquared] {
        for (dimension, row_count) in [(1, 1), (1, 900), (2, 3_000), (3, 50), (16, 3_000), (768, 90)] {
            let draw_lattice = |seed, count| -> Vec<f32> {
                draw_uniform(seed, count, dimension, 0.0, 6.0)
                    .iter()
                    .map(|value| value.floor() + 0.5)
                    .collect()
            };
            let mut model = Model::new(metric, dimension);
            assert!(model.check_search(&create_request(&vec![1.0; dimension], 3)).0.hits.is_empty());
            model.add_run(0, &draw_lattice(1, row_count));
            model.add_log(row_count as u64 / 2, &draw_lattice(2, row_count.min(100)), &[1 << 50]);
            for query in draw_lattice(3, 30).chunks(dimension) {
                let request = create_request(query, 10);
                let ids: Vec<u64> =
                    model.check_search(&request).0.hits.iter().map(|hit| get_integer_id(&hit.id)).collect();
                let expected: Vec<u64> =
                    model.search_exactly(&request).iter().map(|neighbor| neighbor.id).collect();
                assert_eq!(ids, expected, "{metric:?}, {row_count} rows of dimension {dimension}");
            }
        }
    }
}
