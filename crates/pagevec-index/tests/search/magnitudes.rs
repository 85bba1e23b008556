//! Recall for vectors near the limits of `f32`.

use super::*;

/// Searches rows with components up to `spread`, to the first of which `offset` is added. Unlike
/// `pagevec_dataset::compute_recall`, it counts no farther row as a tie.
fn check_recall(metric: Metric, spread: f32, offset: f32) {
    const DIMENSION: usize = 32;
    const QUERY_COUNT: usize = 10;
    let draw_vectors = |seed, count| {
        let mut vectors = draw_uniform(seed, count, DIMENSION, 0.0, spread);
        vectors.iter_mut().step_by(DIMENSION).for_each(|value| *value += offset);
        vectors
    };
    for is_indexed in [false, true] {
        let mut model = Model::new(metric, DIMENSION);
        match is_indexed {
            true => model.add_run(0, &draw_vectors(1, 5_000)),
            false => model.add_log(0, &draw_vectors(1, 5_000), &[]),
        }
        for strategy in [Strategy::LookAhead, Strategy::Beam] {
            let count_neighbors = |query| {
                let request = SearchRequest { strategy, ..create_request(query, 10) };
                let max_distance = model.search_exactly(&request)[9].distance as f32;
                model.check_search(&request).0.hits.iter().filter(|hit| hit.distance <= max_distance).count()
            };
            let count: usize = draw_vectors(2, QUERY_COUNT).chunks(DIMENSION).map(count_neighbors).sum();
            let recall = count as f64 / (10 * QUERY_COUNT) as f64;
            assert!(
                recall >= 0.95,
                "recall {recall}: {strategy:?}, spread {spread:e}, is_indexed {is_indexed}"
            );
        }
    }
}

#[test]
fn recall_holds_for_subnormal_squared_distances() {
    for spread in [1e-23, 1e-22, 3e-20] {
        check_recall(Metric::EuclideanSquared, spread, 0.0);
    }
}

#[test]
fn recall_holds_for_rows_whose_codes_collide() {
    check_recall(Metric::EuclideanSquared, 1e-10, 1.0);
}

#[test]
fn recall_holds_at_the_limits_of_the_norm() {
    for (metric, spread) in
        [(Metric::EuclideanSquared, 2e14), (Metric::Cosine, 2e14), (Metric::Cosine, 1e-15)]
    {
        check_recall(metric, spread, 0.0);
    }
}
