//! Recall of queries for which the models of the codes, of the traversal or of the read plan are wrong.

use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

pub fn draw_gaussians(random: &mut StdRng, count: usize) -> Vec<f32> {
    let mut draw = || {
        (-2.0 * (1.0 - random.random::<f32>()).ln()).sqrt()
            * (std::f32::consts::TAU * random.random::<f32>()).cos()
    };
    (0..count).map(|_| draw()).collect()
}

/// Returns the sum of `terms`, each a weight and a vector, scaled to unit length.
pub fn mix_vectors(terms: &[(f32, &[f32])]) -> Vec<f32> {
    let sum_axis = |axis: usize| terms.iter().map(|(weight, vector)| weight * vector[axis]).sum();
    let mut vector: Vec<f32> = (0..terms[0].1.len()).map(sum_axis).collect();
    pagevec_vector::normalize_vector(&mut vector);
    vector
}

/// Returns `count` unit vectors in 20 topics of 10 subtopics, whose variance falls along the axes.
fn draw_topic_vectors(random: &mut StdRng, count: usize, dimension: usize) -> Vec<Vec<f32>> {
    let centers: Vec<_> = (0..220).map(|_| draw_gaussians(random, dimension)).collect();
    let draw_vector = |_| {
        let (subtopic, mut vector) = (random.random_range(0..200), draw_gaussians(random, dimension));
        for (axis, value) in vector.iter_mut().enumerate() {
            *value = (*value + centers[subtopic][axis] + centers[200 + subtopic / 10][axis])
                * (axis as f32 + 6.0).powf(-0.6);
        }
        mix_vectors(&[(1.0, &vector)])
    };
    (0..count).map(draw_vector).collect()
}

pub fn draw_direction(random: &mut StdRng, dimension: usize) -> Vec<f32> {
    mix_vectors(&[(1.0, &draw_gaussians(random, dimension))])
}

pub fn create_model(metric: Metric, rows: &[Vec<f32>]) -> Model {
    let mut model = Model::new(metric, rows[0].len());
    model.add_run(0, &rows.concat());
    model
}

/// Checks the mean recall of `requests` by default and with a `recall_target`.
fn check_recall(model: &Model, requests: impl Iterator<Item = SearchRequest>) {
    let requests: Vec<_> = requests.collect();
    for (recall_target, min_recall) in [(None, 0.95), (Some(0.99), 0.99)] {
        let search = |request: &SearchRequest| {
            model.check_search(&SearchRequest { recall_target, ..request.clone() }).1
        };
        let recall = requests.iter().map(search).sum::<f64>() / requests.len() as f64;
        println!("recall {recall:.4} with recall_target {recall_target:?}");
        assert!(recall + 1e-9 >= min_recall, "recall {recall} with recall_target {recall_target:?}");
    }
}

fn list_hit_ids(model: &Model, request: SearchRequest) -> impl Iterator<Item = u64> + use<> {
    model.index.search(request, DEFAULT_EFFORT).unwrap().hits.into_iter().map(|hit| get_integer_id(&hit.id))
}

#[test]
fn recall_holds_when_a_filter_excludes_the_earlier_results() {
    let queries = GENERATOR.generate_queries(900..940);
    for page_count in [7, 24] {
        let exclude_pages = |query| {
            let (mut request, mut seen_ids) = (create_request(query, 10), Vec::new());
            for _ in 0..page_count {
                seen_ids.extend(list_hit_ids(&SHARED, request.clone()).map(pagevec_index::RowId::from));
                request.filter = Some(!Filter::id_in(seen_ids.clone()));
            }
            request
        };
        check_recall(&SHARED, queries.chunks(DIMENSION).map(exclude_pages));
    }
}

#[test]
fn recall_holds_when_the_earlier_results_are_deleted() {
    let model = Model { layout: Default::default(), ..Model::new(Metric::Cosine, 300) };
    check_recall_after_deleting_results(model, 90_000);
}

#[test]
fn recall_holds_when_the_earlier_results_are_deleted_from_small_segments() {
    check_recall_after_deleting_results(Model::new(Metric::Cosine, 300), 50_000);
}

fn check_recall_after_deleting_results(mut model: Model, row_count: usize) {
    let mut random = StdRng::seed_from_u64(11);
    let draw_vector =
        |_| (5..).zip(draw_gaussians(&mut random, 300)).map(|(axis, value)| value / axis as f32).collect();
    let vectors: Vec<Vec<f32>> = (0..row_count + 30).map(draw_vector).collect();
    model.add_run(0, &vectors[30..].concat());
    let requests = vectors[..30].iter().map(|query| create_request(query, 10));
    for _ in 0..28 {
        let ids: BTreeSet<u64> = requests.clone().flat_map(|request| list_hit_ids(&model, request)).collect();
        model.delete_from_runs(|id| ids.contains(&id));
    }
    check_recall(&model, requests);
}

#[test]
fn recall_holds_when_a_filter_matches_only_the_farthest_rows() {
    let select_farthest = |query| {
        let rows = SHARED.search_exactly(&create_request(query, usize::MAX));
        let ids = rows.iter().rev().take(500).map(|row| row.id.into()).collect();
        SearchRequest { filter: Some(Filter::id_in(ids)), ..create_request(query, 10) }
    };
    check_recall(&SHARED, GENERATOR.generate_queries(940..980).chunks(DIMENSION).map(select_farthest));
}

#[test]
fn recall_holds_for_single_terms_on_term_counts() {
    const TERM_COUNT: usize = 640;
    let mut random = StdRng::seed_from_u64(12);
    let [word_zipf, phrase_zipf] =
        [10_000, 250].map(|count| WeightedIndex::new((1..=count).map(|rank| 1.0 / rank as f32)).unwrap());
    let axes: Vec<usize> = (0..10_000).map(|_| random.random_range(0..TERM_COUNT)).collect();
    let phrases: Vec<[usize; 4]> = (0..250).map(|_| [(); 4].map(|()| random.sample(&word_zipf))).collect();
    let count_terms = |words: &[usize]| {
        let mut counts = vec![0.0; TERM_COUNT];
        words.iter().for_each(|&word| counts[axes[word]] += 1.0);
        counts
    };
    let draw_row = |_| {
        let mut words: Vec<usize> = (0..5).flat_map(|_| phrases[random.sample(&phrase_zipf)]).collect();
        words.extend((0..7).map(|_| random.sample(&word_zipf)));
        count_terms(&words)
    };
    let model = create_model(Metric::Cosine, &(0..15_000).map(draw_row).collect::<Vec<_>>());
    check_recall(&model, (400..460).map(|word| create_request(&count_terms(&[word]), 10)));
}

#[test]
fn recall_holds_for_inner_products_through_an_extra_coordinate() {
    for dimension in [384, 600] {
        let mut random = StdRng::seed_from_u64(13);
        let mean = mix_vectors(&[(1.0, &draw_gaussians(&mut random, dimension))]);
        let vectors = draw_topic_vectors(&mut random, 12_060, dimension).into_iter();
        let mut vectors: Vec<_> =
            vectors.map(|vector| mix_vectors(&[(1.0, &vector), (1.3, &mean)])).collect();
        let norms: Vec<f32> =
            draw_gaussians(&mut random, 12_000).iter().map(|noise| (0.06 * noise).exp()).collect();
        let max_norm = norms.iter().copied().fold(0.0, f32::max);
        for (row, norm) in vectors[60..].iter_mut().zip(norms) {
            row.iter_mut().for_each(|value| *value *= norm);
            row.push((max_norm * max_norm - norm * norm).sqrt());
        }
        let model = create_model(Metric::EuclideanSquared, &vectors[60..]);
        check_recall(
            &model,
            vectors[..60].iter().map(|query| create_request(&[query, &[0.0][..]].concat(), 10)),
        );
    }
}

#[test]
fn recall_holds_for_an_entity_that_occurs_in_all_topics() {
    let mut random = StdRng::seed_from_u64(14);
    let topics = draw_topic_vectors(&mut random, 20_080, 640);
    let entities: Vec<_> =
        (0..800).map(|_| mix_vectors(&[(1.0, &draw_gaussians(&mut random, 640))])).collect();
    let pairs = topics.iter().zip(entities.iter().cycle());
    let rows: Vec<_> =
        pairs.clone().skip(80).map(|(topic, entity)| mix_vectors(&[(1.0, topic), (0.45, entity)])).collect();
    let queries = pairs.take(80).map(|(topic, entity)| mix_vectors(&[(0.55, topic), (1.0, entity)]));
    check_recall(&create_model(Metric::Cosine, &rows), queries.map(|query| create_request(&query, 10)));
}

#[test]
fn recall_holds_for_inner_products_with_widely_varying_norms() {
    let mut random = StdRng::seed_from_u64(15);
    let mut vectors = draw_topic_vectors(&mut random, 20_040, 100);
    let norms: Vec<f32> =
        draw_gaussians(&mut random, 20_000).iter().map(|noise| (1.3 * noise).exp()).collect();
    let max_norm = norms.iter().copied().fold(0.0, f32::max);
    for (row, norm) in vectors[40..].iter_mut().zip(norms) {
        row.iter_mut().for_each(|value| *value *= norm);
        row.push((max_norm * max_norm - norm * norm).sqrt());
    }
    let mut model = Model { layout: Default::default(), ..Model::new(Metric::EuclideanSquared, 101) };
    model.add_run(0, &vectors[40..].concat());
    check_recall(&model, vectors[..40].iter().map(|query| create_request(&[query, &[0.0][..]].concat(), 10)));
}

#[test]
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

#[test]
fn a_sparse_query_gets_extra_effort() {
    let mut random = StdRng::seed_from_u64(21);
    let draw_row = |index: usize| {
        let mut row = draw_direction(&mut random, 32);
        row[index % 32] += 0.7;
        row
    };
    let model = create_model(Metric::Cosine, &Vec::from_iter((0..30_000).map(draw_row)));
    let count_codes = |other_value: f32| -> u64 {
        let search_axis = |axis| {
            let query = Vec::from_iter((0..32).map(|index| if index == axis { 1.0 } else { other_value }));
            model.index.search(create_request(&query, 10), DEFAULT_EFFORT).unwrap().scanned_code_count
        };
        (0..32).map(search_axis).sum()
    };
    let (sparse_count, dense_count) = (count_codes(0.0), count_codes(1e-20));
    assert!(sparse_count > dense_count * 5 / 4, "{sparse_count} codes, and {dense_count} for a dense query");
}

#[test]
fn a_filter_that_leaves_few_blocks_has_all_of_them_scanned() {
    let mut random = StdRng::seed_from_u64(20);
    let centers: Vec<_> = (0..40).map(|_| draw_direction(&mut random, 32)).collect();
    let draw_row =
        |index: usize| mix_vectors(&[(1.0, &centers[index / 500]), (0.3, &draw_direction(&mut random, 32))]);
    let rows: Vec<_> = (0..20_000).map(draw_row).collect();
    let mut model = Model { layout: Default::default(), ..Model::new(Metric::Cosine, 32) };
    model.add_run(0, &rows.concat());
    let filter = Some(Filter::compare("id", Operator::Lt, pagevec_index::RowId::from(2_000)));
    let (output, _) = model.check_search(&SearchRequest { filter, ..create_request(&rows[0], 10) });
    assert!(output.scanned_code_count >= 2_000, "{} codes", output.scanned_code_count);
}

#[test]
fn recall_holds_among_forty_scattered_rows() {
    let mut random = StdRng::seed_from_u64(16);
    let mut model = Model { code_bits: 1, ..Model::new(Metric::Cosine, 768) };
    model.add_run(0, &draw_gaussians(&mut random, 20_000 * 768));
    let queries = draw_gaussians(&mut random, 300 * 768);
    let filter = Some(Filter::compare("residue", Operator::Lt, 2));
    let (recall, _) = model.measure_queries(&queries, &SearchRequest { filter, ..Default::default() });
    assert!(recall >= 0.95, "recall {recall} with a filter");
    model.add_log(0, &[], &Vec::from_iter((0..20_000).filter(|id| id % 1_000 >= 2)));
    let (recall, _) = model.measure_queries(&queries, &Default::default());
    assert!(recall >= 0.95, "recall {recall} after unindexed deletes");
}

#[test]
fn a_filtered_query_gets_the_extra_effort() {
    let boost = pagevec_index::EffortBoost { alignment_threshold: 2.0, max_extra_effort: 8 };
    let count_codes = |filter: Option<Filter>, boost| -> u64 {
        let run_search = |query| {
            let request = SearchRequest { filter: filter.clone(), ..create_request(query, 10) };
            let mut search = Search::with_boost(SHARED.index.get_view().clone(), request, 4, boost);
            block_on(search.run(SHARED.index.get_log(), &SHARED.index)).unwrap().scanned_code_count
        };
        GENERATOR.generate_queries(980..1_000).chunks(DIMENSION).map(run_search).sum()
    };
    let (plain_count, boosted_count) = (count_codes(None, Default::default()), count_codes(None, boost));
    let filtered_count = count_codes(Some(!Filter::id_in(vec![0.into()])), boost);
    assert!(
        boosted_count > plain_count * 3 / 2,
        "{boosted_count} codes with the boost, {plain_count} without"
    );
    assert!(
        filtered_count > boosted_count * 9 / 10,
        "{filtered_count} codes with a filter, {boosted_count} without"
    );
}

#[test]
fn rows_between_two_topics_are_found_by_their_own_vectors() {
    let mut random = StdRng::seed_from_u64(17);
    let topics: Vec<_> = (0..50).map(|_| draw_direction(&mut random, 64)).collect();
    let draw_row = |_| {
        let (weight, noise) = (0.5 * random.random::<f32>().powi(3), draw_direction(&mut random, 64));
        let [first, second] = [(); 2].map(|()| &topics[random.random_range(0..topics.len())][..]);
        mix_vectors(&[(weight, first), (1.0 - weight, second), (0.2, &noise)])
    };
    let rows: Vec<_> = (0..100_000).map(draw_row).collect();
    check_own_rows(&create_model(Metric::Cosine, &rows));
}

#[test]
fn rows_of_widely_varying_norms_are_found_by_their_own_vectors() {
    let mut random = StdRng::seed_from_u64(18);
    let topics: Vec<_> = (0..200).map(|_| draw_direction(&mut random, 32)).collect();
    let draw_row = |index: usize| {
        let norm = (1.7 * draw_gaussians(&mut random, 1)[0]).exp();
        let row = mix_vectors(&[(1.0, &topics[index % 200]), (0.6, &draw_direction(&mut random, 32))]);
        row.into_iter().map(move |value| norm * value)
    };
    let mut model = Model { layout: Default::default(), ..Model::new(Metric::EuclideanSquared, 32) };
    model.add_run(0, &Vec::from_iter((0..120_000).flat_map(draw_row)));
    check_own_rows(&model);
}

/// Requires half of the 1% of misses that are allowed.
fn check_own_rows(model: &Model) {
    let is_missed =
        |id: &u64| !list_hit_ids(model, create_request(&model.rows[id].0, 10)).any(|hit| hit == *id);
    let miss_count = (0..3_000).filter(is_missed).count();
    println!("{miss_count} of 3,000 rows are missed");
    assert!(miss_count <= 15);
}
