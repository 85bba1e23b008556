//! One level of spatial partitioning.

use pagevec_vector::{KMeans, KMeansOptions, Metric};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::adjacency::list_indexes;
use super::frame::{Frame, Vectors};

/// Rows that are quantized and assigned at a time.
const TASK_ROW_COUNT: usize = 384;

/// Assigns vectors to spatially coherent children of about equal size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Splitter {
    metric: Metric,
    frame: Frame,
    model: KMeans,
    /// The children of each cluster: one, except for a heavy cluster that geometry cannot separate.
    children: Vec<Vec<u32>>,
    child_count: usize,
}

impl Splitter {
    /// Trains a splitter with `child_count` children on the row-major, non-empty `sample`.
    ///
    /// Children differ by about `1 / sqrt(sample rows per child)` in size, plus 5%.
    pub fn train(sample: &[f32], dimension: usize, metric: Metric, child_count: usize, seed: u64) -> Self {
        let vectors = Vectors { values: sample, dimension, metric };
        let rows = list_indexes(vectors.row_count());
        let options =
            KMeansOptions { cluster_count: child_count, iteration_count: 20, max_load: Some(1.05), seed };
        Self::train_on_rows(vectors, &rows, &vec![1; rows.len()], &options).0
    }

    /// Trains on `rows` with one weight each, and returns their children too.
    pub(super) fn train_on_rows(
        vectors: Vectors,
        rows: &[u32],
        weights: &[u32],
        options: &KMeansOptions,
    ) -> (Self, Vec<u32>) {
        let frame = Frame::fit(vectors, rows);
        let matrix = frame.quantize_rows(vectors, rows);
        let child_count = options.cluster_count;
        let (mut model, mut labels) = KMeans::train(&matrix, weights, options);
        let mut loads = sum_weights(&labels, weights, child_count);
        // Balancing fails only on duplicates. Such a cluster gets several children, so the others need fewer.
        let total_weight = loads.iter().sum::<usize>();
        let shares: Vec<usize> =
            loads.iter().map(|load| (load * child_count + total_weight / 2) / total_weight).collect();
        let spare_count: usize = shares.iter().map(|share| share.saturating_sub(1)).sum();
        if options.max_load.is_some() && spare_count > 0 {
            let is_counted = |index: usize| index.is_multiple_of(shares[labels[index] as usize].max(1));
            let reduced_weights: Vec<u32> =
                (0..rows.len()).map(|index| weights[index] * u32::from(is_counted(index))).collect();
            let options = KMeansOptions { cluster_count: (child_count - spare_count).max(1), ..*options };
            (model, labels) = KMeans::train(&matrix, &reduced_weights, &options);
            loads = sum_weights(&labels, weights, options.cluster_count);
        }
        let mut children: Vec<Vec<u32>> = (0..loads.len() as u32).map(|cluster| vec![cluster]).collect();
        for spare_child in (0..child_count).filter(|&child| loads.get(child).is_none_or(|&load| load == 0)) {
            let heaviest = (0..loads.len()).max_by_key(|&cluster| loads[cluster] / children[cluster].len());
            children[heaviest.unwrap_or(0)].push(spare_child as u32);
        }
        let splitter = Self { metric: vectors.metric, frame, model, children, child_count };
        splitter.replace_clusters_with_children(&mut labels);
        (splitter, labels)
    }

    /// Returns the number of children.
    pub fn child_count(&self) -> usize {
        self.child_count
    }

    /// Returns the child of each of the row-major `vectors`.
    ///
    /// Identical vectors share a child, unless the sample had so many of them that they fill several.
    pub fn assign(&self, vectors: &[f32]) -> Vec<u32> {
        let vectors = Vectors { values: vectors, dimension: self.frame.dimension(), metric: self.metric };
        self.assign_rows(vectors, &list_indexes(vectors.row_count()))
    }

    /// Returns the child of each of `rows`.
    pub(super) fn assign_rows(&self, vectors: Vectors, rows: &[u32]) -> Vec<u32> {
        let assigner = self.model.prepare(vectors.dimension);
        let mut labels = vec![0; rows.len()];
        labels.par_chunks_mut(TASK_ROW_COUNT).zip(rows.par_chunks(TASK_ROW_COUNT)).for_each(
            |(labels, rows)| {
                labels.copy_from_slice(&assigner.assign(&self.frame.quantize_rows(vectors, rows)));
            },
        );
        self.replace_clusters_with_children(&mut labels);
        labels
    }

    /// Distributes the rows of each cluster over its children in round-robin order.
    fn replace_clusters_with_children(&self, labels: &mut [u32]) {
        if self.children.iter().any(|children| children.len() > 1) {
            let mut cycles: Vec<_> = self.children.iter().map(|children| children.iter().cycle()).collect();
            labels.iter_mut().for_each(|label| *label = *cycles[*label as usize].next().unwrap_or(label));
        }
    }
}

/// Returns the total of `weights` for each of the `labels`.
fn sum_weights(labels: &[u32], weights: &[u32], label_count: usize) -> Vec<usize> {
    let mut sums = vec![0; label_count];
    labels.iter().zip(weights).for_each(|(&label, &weight)| sums[label as usize] += weight as usize);
    sums
}
