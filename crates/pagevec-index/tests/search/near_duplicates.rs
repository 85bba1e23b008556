//! Large clusters of near-duplicates, whose distances differ by about the errors of their codes.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::hard_queries::{draw_direction, mix_vectors};
use super::*;

const INTRINSIC_DIMENSION: usize = 24;
const QUERY_COUNT: usize = 120;

/// Embeddings and clusters of near-duplicates.
struct Dataset {
    random: StdRng,
    rows: Vec<Vec<f32>>,
    centers: Vec<Vec<f32>>,
}

impl Dataset {
    /// Draws `row_count` embeddings, and the centers of `cluster_count` empty clusters.
    fn new(seed: u64, dimension: usize, row_count: usize, cluster_count: usize) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let axes = Vec::from_iter((0..INTRINSIC_DIMENSION).map(|_| draw_direction(&mut random, dimension)));
        let topics = Vec::from_iter((0..200).map(|_| draw_direction(&mut random, INTRINSIC_DIMENSION)));
        let mut rows = Vec::from_iter(topics.iter().cycle().take(row_count + cluster_count).map(|topic| {
            let weights =
                mix_vectors(&[(1.0, topic), (0.6, &draw_direction(&mut random, INTRINSIC_DIMENSION))]);
            let mut vector = vec![0.0; dimension];
            for (weight, axis) in weights.iter().zip(&axes) {
                vector.iter_mut().zip(axis).for_each(|(value, component)| *value += weight * component);
            }
            mix_vectors(&[(1.0, &vector), (0.12, &draw_direction(&mut random, dimension))])
        }));
        let centers = rows.split_off(row_count);
        Self { random, rows, centers }
    }

    /// Returns `count` vectors at `offset` from the centers, in turn.
    fn draw_variants(&mut self, count: usize, offset: f32) -> Vec<Vec<f32>> {
        let draw_variant = |center: &Vec<f32>| {
            mix_vectors(&[(1.0, center), (offset, &draw_direction(&mut self.random, center.len()))])
        };
        self.centers.iter().cycle().take(count).map(draw_variant).collect()
    }

    /// Adds `count` rows at `radius` from the centers, and 300 rows around them.
    fn with_near_duplicates(mut self, count: usize, radius: f32) -> Self {
        let variants = [self.draw_variants(count, radius), self.draw_variants(300, 0.3)];
        self.rows.extend(variants.concat());
        self
    }

    fn shuffle_rows(mut self) -> Self {
        self.rows.shuffle(&mut self.random);
        self
    }

    /// Stores the first rows in runs of `run_row_counts`, and the others in log objects that cycle through
    /// `write_row_counts`.
    fn create_model(&self, metric: Metric, run_row_counts: &[usize], write_row_counts: &[usize]) -> Model {
        let mut model = Model { layout: Default::default(), ..Model::new(metric, self.rows[0].len()) };
        for (index, &row_count) in run_row_counts.iter().chain(write_row_counts.iter().cycle()).enumerate() {
            let first_id = model.rows.len();
            let Some(rows) = self.rows[first_id..].chunks(row_count).next() else { break };
            match index < run_row_counts.len() {
                true => model.add_run(first_id as u64, &rows.concat()),
                false => model.add_log(first_id as u64, &rows.concat(), &[]),
            }
        }
        assert_eq!(model.rows.len(), self.rows.len());
        model
    }

    /// Checks the recall of queries at `query_offset` from the centers, and returns their mean number of reads.
    fn check_recall(&mut self, model: &Model, query_offset: f32) -> usize {
        // The rounding of a cosine distance.
        let tolerance = if model.index.get_view().get_metric() == Metric::Cosine { 2e-7 } else { 0.0 };
        let mut neighbor_count = 0;
        let mut read_count = 0;
        for query in self.draw_variants(QUERY_COUNT, query_offset) {
            let request = create_request(&query, 10);
            let max_distance = model.search_exactly(&request)[9].distance as f32 + tolerance;
            let output = model.index.search(request, DEFAULT_EFFORT).unwrap();
            neighbor_count += output.hits.iter().filter(|hit| hit.distance <= max_distance).count();
            read_count += output.read_count as usize;
        }
        let recall = neighbor_count as f64 / (10 * QUERY_COUNT) as f64;
        assert!(recall >= 0.95, "recall {recall}");
        read_count / QUERY_COUNT
    }
}

#[test]
fn recall_holds_near_a_large_cluster_of_near_duplicates() {
    let mut dataset = Dataset::new(2, 96, 30_000, 3).with_near_duplicates(30_000, 0.003);
    dataset.check_recall(&dataset.create_model(Metric::Cosine, &[usize::MAX], &[]), 0.25);
}

#[test]
fn recall_holds_inside_a_large_cluster_of_near_duplicates() {
    let mut dataset = Dataset::new(4, 768, 30_000, 3).with_near_duplicates(30_000, 0.02);
    dataset.check_recall(&dataset.create_model(Metric::Cosine, &[usize::MAX], &[]), 0.003);
}

/// Near-duplicates that share a block with distant rows have imprecise codes, and each of them would need a read.
#[test]
fn queries_near_30_000_indexed_near_duplicates_take_few_reads() {
    for (seed, run_row_counts) in [(11, &[usize::MAX][..]), (12, &[40_000, 15_000, 5_000, 300])] {
        let mut dataset =
            Dataset::new(seed, 96, 30_000, 1).with_near_duplicates(30_000, 0.001).shuffle_rows();
        let model = dataset.create_model(Metric::EuclideanSquared, run_row_counts, &[]);
        let read_count = dataset.check_recall(&model, 0.02);
        assert!(read_count <= 30, "{read_count} reads in runs of {run_row_counts:?} rows");
    }
}

/// The rows of small writes have almost exact estimates, and the underestimates of other rows set the bound.
#[test]
fn recall_holds_for_near_duplicates_in_small_writes_beside_a_run() {
    for seed in 20..30 {
        let mut dataset = Dataset::new(seed, 96, 2_000, 1).with_near_duplicates(2_000, 0.01).shuffle_rows();
        dataset.check_recall(&dataset.create_model(Metric::EuclideanSquared, &[2_000], &[20]), 0.02);
    }
}

#[test]
fn recall_holds_for_near_duplicates_in_small_and_large_writes() {
    let write_row_counts = [&[1_000][..], &[20; 50]].concat();
    for seed in 30..40 {
        let mut dataset = Dataset::new(seed, 96, 2_000, 1).with_near_duplicates(2_000, 0.01).shuffle_rows();
        dataset.check_recall(&dataset.create_model(Metric::Cosine, &[], &write_row_counts), 0.15);
    }
}
