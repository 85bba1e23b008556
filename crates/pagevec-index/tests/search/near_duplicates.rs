//! Large clusters of near-duplicates, some of which share blocks with distant rows and so have imprecise codes.

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::hard_queries::{draw_direction, mix_vectors};
use super::*;

/// Searches `row_count` embeddings and three clusters of 10,000 rows with `radius`, at `query_offset` from their centers.
fn check_recall(seed: u64, dimension: usize, row_count: usize, radius: f32, query_offset: f32) {
    const INTRINSIC_DIMENSION: usize = 24;
    const QUERY_COUNT: usize = 120;
    let mut random = StdRng::seed_from_u64(seed);
    let axes = Vec::from_iter((0..INTRINSIC_DIMENSION).map(|_| draw_direction(&mut random, dimension)));
    let topics = Vec::from_iter((0..200).map(|_| draw_direction(&mut random, INTRINSIC_DIMENSION)));
    let mut rows = Vec::from_iter(topics.iter().cycle().take(row_count + 3).map(|topic| {
        let weights = mix_vectors(&[(1.0, topic), (0.6, &draw_direction(&mut random, INTRINSIC_DIMENSION))]);
        let mut vector = vec![0.0; dimension];
        for (weight, axis) in weights.iter().zip(&axes) {
            vector.iter_mut().zip(axis).for_each(|(value, component)| *value += weight * component);
        }
        mix_vectors(&[(1.0, &vector), (0.12, &draw_direction(&mut random, dimension))])
    }));
    let centers = rows.split_off(row_count);
    let mut draw_variant = |index: usize, offset: f32| {
        mix_vectors(&[(1.0, &centers[index % 3]), (offset, &draw_direction(&mut random, dimension))])
    };
    rows.extend((0..30_000).map(|index| draw_variant(index, radius)));
    rows.extend((0..300).map(|index| draw_variant(index, 0.3)));
    let mut model = Model { layout: Default::default(), ..Model::new(Metric::Cosine, dimension) };
    model.add_run(0, &rows.concat());
    let count_neighbors = |index| {
        let request = create_request(&draw_variant(index, query_offset), 10);
        // The rounding of a cosine distance.
        let max_distance = model.search_exactly(&request)[9].distance as f32 + 2e-7;
        let hits = model.index.search(request, DEFAULT_EFFORT).unwrap().hits;
        hits.iter().filter(|hit| hit.distance <= max_distance).count()
    };
    let recall = (0..QUERY_COUNT).map(count_neighbors).sum::<usize>() as f64 / (10 * QUERY_COUNT) as f64;
    assert!(recall >= 0.95, "recall {recall}");
}

#[test]
fn recall_holds_near_a_large_cluster_of_near_duplicates() {
    check_recall(2, 96, 30_000, 0.003, 0.25);
}

#[test]
fn recall_holds_inside_a_large_cluster_of_near_duplicates() {
    check_recall(4, 768, 30_000, 0.02, 0.003);
}
