//! Thousands of copies of one vector that differ only by rounding.

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::hard_queries::{create_model, draw_direction, mix_vectors};
use super::*;

struct CopyGenerator {
    random: StdRng,
    original: Vec<f32>,
}

impl CopyGenerator {
    fn new(dimension: usize) -> Self {
        let mut random = StdRng::seed_from_u64(21);
        Self { original: draw_direction(&mut random, dimension), random }
    }

    fn draw_copies(&mut self, count: usize, noise: f32) -> Vec<Vec<f32>> {
        let Self { random, original } = self;
        (0..count)
            .map(|_| mix_vectors(&[(1.0, original), (noise, &draw_direction(random, original.len()))]))
            .collect()
    }
}

#[test]
fn a_search_near_noisy_copies_reads_few_of_them_and_finds_closer_rows() {
    for (dimension, noise) in [(32, 1e-6), (64, 3e-5), (200, 3e-6)] {
        check_search_near_copies(Metric::Cosine, dimension, noise, false);
    }
}

#[test]
fn a_euclidean_search_near_noisy_copies_finds_closer_rows() {
    check_search_near_copies(Metric::EuclideanSquared, 96, 3e-7, true);
}

/// A known issue: Euclidean distances from a nearby query differ by more than their rounding, so the copies are no ties.
#[test]
#[should_panic(expected = "the candidates exceed max_rescan_bytes")]
fn a_euclidean_search_near_noisy_copies_reads_few_of_them() {
    check_search_near_copies(Metric::EuclideanSquared, 96, 3e-7, false);
}

fn check_search_near_copies(metric: Metric, dimension: usize, noise: f32, allows_batches: bool) {
    let mut generator = CopyGenerator::new(dimension);
    let rows = [(12_000, noise), (1_000, 0.3), (15_000, 9.0)]
        .map(|(count, noise)| generator.draw_copies(count, noise));
    let mut model = create_model(metric, &rows.concat());
    model.add_log(50_000, &generator.draw_copies(3_000, noise).concat(), &[]);
    let mut queries = [noise, 0.1, 0.4].map(|noise| generator.draw_copies(10, noise)).concat();
    queries.extend_from_slice(&rows[1][..10]);
    let mut recall_sum = 0.0;
    for query in &queries {
        let request = create_request(query, 10);
        // The candidates for all copies take 4 MB.
        let mut search = Search::new(model.index.get_view().clone(), request.clone(), DEFAULT_EFFORT)
            .with_max_rescan_bytes(1 << 20);
        let log = model.index.get_log();
        let output = match allows_batches {
            true => block_on(search.run(log, &model.index)).unwrap(),
            false => block_on(search.run_within_limit(log, &model.index))
                .unwrap()
                .expect("the candidates exceed max_rescan_bytes"),
        };
        recall_sum += pagevec_dataset::compute_recall(
            &model.search_exactly(&request),
            output.hits.iter().map(|hit| hit.distance.into()),
        );
    }
    let recall = recall_sum / queries.len() as f64;
    assert!(recall >= 0.95, "recall {recall} for {metric:?} with noise {noise}");
}

#[test]
fn an_unindexed_row_among_thousands_of_noisy_copies_is_found_by_its_own_vector() {
    for (dimension, noise) in [(128, 2e-7), (128, 3e-6), (768, 2e-7)] {
        let mut generator = CopyGenerator::new(dimension);
        let rows = [generator.draw_copies(4_000, noise), generator.draw_copies(1_000, 9.0)].concat();
        let mut model = Model::new(Metric::EuclideanSquared, dimension);
        model.add_log(0, &rows.concat(), &[]);
        for id in (0..4_000).step_by(200) {
            for distance_limit in [None, Some(0.0)] {
                let request = SearchRequest { distance_limit, ..create_request(&rows[id], 10) };
                let hits = model.index.search(request, DEFAULT_EFFORT).unwrap().hits;
                let first_id = hits.first().map(|hit| get_integer_id(&hit.id));
                assert_eq!(
                    first_id,
                    Some(id as u64),
                    "dimension {dimension}, noise {noise}, limit {distance_limit:?}"
                );
            }
        }
    }
}

/// Returns the recall of queries at `query_noise` from the center of a Euclidean cluster whose radius is 2e-6 of its norm.
fn measure_tight_cluster_recall(query_noise: f32, max_rescan_bytes: u64) -> f64 {
    let mut generator = CopyGenerator::new(128);
    let mut draw_vectors = |count, noise| {
        let mut vectors = generator.draw_copies(count, noise);
        vectors.iter_mut().flatten().for_each(|value| *value *= 6e6);
        vectors
    };
    let rows = [draw_vectors(4_000, 2e-6), draw_vectors(4_000, 9.0)].concat();
    let model = create_model(Metric::EuclideanSquared, &rows);
    let measure_recall = |query: &Vec<f32>| {
        let request = create_request(query, 10);
        let mut search = Search::new(model.index.get_view().clone(), request.clone(), DEFAULT_EFFORT)
            .with_max_rescan_bytes(max_rescan_bytes);
        let hits = block_on(search.run(model.index.get_log(), &model.index)).unwrap().hits;
        pagevec_dataset::compute_recall(
            &model.search_exactly(&request),
            hits.iter().map(|hit| hit.distance.into()),
        )
    };
    draw_vectors(30, query_noise).iter().map(measure_recall).sum::<f64>() / 30.0
}

#[test]
fn recall_holds_in_and_near_a_tight_cluster_far_from_the_origin() {
    let recalls = [2e-6, 2e-5, 1e-3, 2e-2].map(|noise| measure_tight_cluster_recall(noise, 128 << 20));
    assert!(recalls.iter().all(|&recall| recall >= 0.95), "recalls {recalls:?}");
}

/// The limit is scaled down with the rows.
#[test]
fn recall_holds_in_a_tight_cluster_that_exceeds_the_memory_limit() {
    let recall = measure_tight_cluster_recall(2e-6, 400_000);
    assert!(recall >= 0.95, "the cluster has a recall of {recall}");
}

#[test]
fn noisy_copies_can_be_paged_deleted_and_found_by_their_own_vectors() {
    let mut generator = CopyGenerator::new(64);
    let rows = [generator.draw_copies(250, 1e-6), generator.draw_copies(5_000, 9.0)].concat();
    let mut model = create_model(Metric::Cosine, &rows);
    let list_ids = |model: &Model, query: &[f32], offset: usize| -> Vec<u64> {
        let search =
            Search::new(model.index.get_view().clone(), create_request(query, offset + 10), DEFAULT_EFFORT);
        let output = block_on(search.with_offset(offset).run(model.index.get_log(), &model.index)).unwrap();
        output.hits.iter().map(|hit| get_integer_id(&hit.id)).collect()
    };
    for (id, row) in (0..250).zip(&rows) {
        assert!(list_ids(&model, row, 0).contains(&id), "row {id} is missed");
    }
    let (query, expected_ids) = (&generator.draw_copies(1, 0.1)[0], BTreeSet::from_iter(0..250));
    let paged_ids: BTreeSet<_> = (0..25).flat_map(|page| list_ids(&model, query, 10 * page)).collect();
    assert_eq!(paged_ids, expected_ids);
    let delete_page = |_| {
        let ids = list_ids(&model, query, 0);
        model.add_log(0, &[], &ids);
        ids
    };
    assert_eq!((0..25).flat_map(delete_page).collect::<BTreeSet<_>>(), expected_ids);
}

/// The groups of the copies are nearer to a variant than the groups of the other variants.
#[test]
fn variants_of_a_text_with_many_copies_find_each_other() {
    let mut generator = CopyGenerator::new(32);
    let rows = [(120_000, 1e-6), (12_000, 0.3), (4_000, 9.0)]
        .map(|(count, noise)| generator.draw_copies(count, noise));
    let mut model = Model { layout: Default::default(), ..Model::new(Metric::Cosine, 32) };
    model.add_run(0, &rows.concat().concat());
    let (recall, _) = model.measure_queries(&rows[1][..60].concat(), &Default::default());
    assert!(recall >= 0.95, "recall {recall}");
}

#[test]
fn copies_just_behind_the_excluded_rows_are_found() {
    let measure_recall = |noise| {
        let mut generator = CopyGenerator::new(128);
        let rows = [generator.draw_copies(5_000, noise), generator.draw_copies(1_000, 9.0)].concat();
        let model = create_model(Metric::Cosine, &rows);
        let measure_query = |query: &Vec<f32>| {
            let excluded_rows = model.search_exactly(&create_request(query, 200));
            let filter = !Filter::id_in(excluded_rows.iter().map(|row| row.id.into()).collect());
            let request = SearchRequest { filter: Some(filter), ..create_request(query, 10) };
            let hits = model.index.search(request.clone(), DEFAULT_EFFORT).unwrap().hits;
            pagevec_dataset::compute_recall(
                &model.search_exactly(&request),
                hits.iter().map(|hit| hit.distance.into()),
            )
        };
        rows[5_000..5_100].iter().map(measure_query).sum::<f64>() / 100.0
    };
    let recalls = [0.0, 1e-7, 1e-5, 1e-3].map(measure_recall);
    assert!(recalls.iter().all(|&recall| recall >= 0.95), "recalls behind excluded rows: {recalls:?}");
}

/// Seen from a variant, the near-duplicates differ by less than the errors of their codes.
#[test]
fn variants_find_their_nearest_rows_among_near_duplicates_in_several_runs() {
    let mut random = StdRng::seed_from_u64(77);
    let originals = Vec::from_iter((0..5).map(|_| draw_direction(&mut random, 96)));
    let mut draw_row = |index: usize, noise| {
        mix_vectors(&[(1.0, &originals[index % 5]), (noise, &draw_direction(&mut random, 96))])
    };
    let get_noise = |index: usize| match index % 99 {
        0 => 0.3,
        1..34 => 3e-3,
        _ => 1e3,
    };
    let rows = Vec::from_iter((0..30_000).map(|index| draw_row(index, get_noise(index))));
    let queries = Vec::from_iter((0..200).flat_map(|index| draw_row(index, 0.3)));
    let mut model = Model { layout: Default::default(), ..Model::new(Metric::Cosine, 96) };
    for (first_id, rows) in (0..).step_by(5_000).zip(rows.chunks(5_000)) {
        model.add_run(first_id, &rows.concat());
    }
    let (recall, _) = model.measure_queries(&queries, &Default::default());
    assert!(recall >= 0.97, "recall {recall}");
}
