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
    for (metric, dimension, noise) in [
        (Metric::Cosine, 32, 1e-6),
        (Metric::Cosine, 64, 3e-5),
        (Metric::Cosine, 200, 3e-6),
        (Metric::EuclideanSquared, 96, 3e-7),
    ] {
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
            let output = block_on(search.run(model.index.get_log(), &model.index)).unwrap();
            recall_sum += pagevec_dataset::compute_recall(
                &model.search_exactly(&request),
                output.hits.iter().map(|hit| hit.distance.into()),
            );
        }
        let recall = recall_sum / queries.len() as f64;
        assert!(recall >= 0.95, "recall {recall} for {metric:?} with noise {noise}");
    }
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
