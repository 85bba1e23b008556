//! Recursive k-means partitioning into parts of a target weight.

use pagevec_vector::KMeansOptions;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rayon::prelude::*;

use super::adjacency::{Adjacency, count_labels};
use super::frame::Vectors;
use super::splitter::Splitter;

/// Most children of one k-means node.
const MAX_FAN_OUT: usize = 64;
/// Most training rows per child of a node.
const SAMPLE_ROWS_PER_CHILD: usize = 128;

/// Splits sets of rows until each part is light enough.
#[derive(Clone, Copy, Debug)]
pub struct Partitioner<'a> {
    pub vectors: Vectors<'a>,
    /// The row of `vectors` that each row stands for; the same if `None`.
    pub vector_rows: Option<&'a [u32]>,
    /// The weight of each row; 1 if `None`.
    pub weights: Option<&'a [u32]>,
    /// The mean weight of the parts of a split.
    pub target_weight: usize,
    /// A heavier set is split, unless it is a single row.
    pub max_weight: usize,
    /// See [`KMeansOptions`].
    pub max_load: Option<f32>,
    pub iteration_count: usize,
    pub seed: u64,
}

impl Partitioner<'_> {
    /// Returns the non-empty parts of `rows`, in depth-first order.
    pub fn partition_rows(&self, rows: &[u32]) -> Adjacency {
        let weight: usize = rows.iter().map(|&row| self.get_weight(row) as usize).sum();
        if weight <= self.max_weight || rows.len() == 1 {
            let mut parts = Adjacency::default();
            if !rows.is_empty() {
                parts.push(rows);
            }
            return parts;
        }
        let child_count = choose_fan_out(((weight + self.target_weight / 2) / self.target_weight).max(2));
        let child_count = child_count.min(rows.len());
        let mut labels = self.split_rows(rows, child_count);
        // A split that leaves nearly every row together would not terminate in logarithmic depth.
        let sizes = count_labels(&labels, child_count);
        if let Some(largest) = sizes.iter().position(|&size| size * 16 > rows.len() * 15) {
            let members = labels.iter_mut().filter(|label| **label as usize == largest);
            members.skip(sizes[largest] / 2).for_each(|label| *label = child_count as u32);
        }
        let mut children = vec![Vec::new(); child_count + 1];
        labels.iter().zip(rows).for_each(|(&label, &row)| children[label as usize].push(row));
        let min_task_length = if rows.len() < 1_024 { usize::MAX } else { 1 };
        let parts =
            children.into_par_iter().with_min_len(min_task_length).map(|rows| self.partition_rows(&rows));
        Adjacency::concatenate(parts.collect())
    }

    fn get_weight(&self, row: u32) -> u32 {
        self.weights.map_or(1, |weights| weights[row as usize])
    }

    fn map_rows(&self, rows: &[u32]) -> Vec<u32> {
        rows.iter()
            .map(|&row| self.vector_rows.map_or(row, |vector_rows| vector_rows[row as usize]))
            .collect()
    }

    fn split_rows(&self, rows: &[u32], child_count: usize) -> Vec<u32> {
        let seed = self.seed ^ (u64::from(rows[0]) << 32 | rows.len() as u64);
        let (iteration_count, max_load) = (self.iteration_count, self.max_load);
        let options = KMeansOptions { cluster_count: child_count, iteration_count, max_load, seed };
        let train = |rows: &[u32]| {
            let weights: Vec<u32> = rows.iter().map(|&row| self.get_weight(row)).collect();
            Splitter::train_on_rows(self.vectors, &self.map_rows(rows), &weights, &options)
        };
        let sample_count = SAMPLE_ROWS_PER_CHILD * child_count;
        // Balance must be exact, not a sampled estimate.
        if rows.len() <= sample_count || self.max_load.is_some() {
            return train(rows).1;
        }
        let indexes =
            rand::seq::index::sample(&mut Xoshiro256PlusPlus::seed_from_u64(seed), rows.len(), sample_count);
        let sample: Vec<u32> = indexes.iter().map(|index| rows[index]).collect();
        train(&sample).0.assign_rows(self.vectors, &self.map_rows(rows))
    }
}

/// Returns the least fan-out that reaches `part_count` parts in as few levels as [`MAX_FAN_OUT`] does.
fn choose_fan_out(part_count: usize) -> usize {
    let level_count = (part_count - 1).ilog(MAX_FAN_OUT) + 1;
    (2..MAX_FAN_OUT).find(|fan_out| fan_out.pow(level_count) >= part_count).unwrap_or(MAX_FAN_OUT)
}
