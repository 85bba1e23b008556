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
    /// The children of each cluster: one, except where geometry cannot separate the rows. Such a cluster
    /// takes over the children of empty clusters.
    children: Vec<Vec<u32>>,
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
        let (model, mut labels) = KMeans::train(&frame.quantize_rows(vectors, rows), weights, options);
        let mut sizes = vec![0; options.cluster_count];
        labels.iter().for_each(|&label| sizes[label as usize] += 1);
        let mut children: Vec<Vec<u32>> = (0..sizes.len() as u32).map(|cluster| vec![cluster]).collect();
        for empty_cluster in (0..sizes.len()).filter(|&cluster| sizes[cluster] == 0) {
            let largest = (0..sizes.len()).max_by_key(|&cluster| sizes[cluster] / children[cluster].len());
            children[largest.unwrap_or(0)].push(empty_cluster as u32);
        }
        let splitter = Self { metric: vectors.metric, frame, model, children };
        splitter.replace_clusters_with_children(&mut labels);
        (splitter, labels)
    }

    /// Returns the number of children.
    pub fn child_count(&self) -> usize {
        self.children.len()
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
