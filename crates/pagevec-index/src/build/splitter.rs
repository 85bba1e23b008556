//! One level of spatial partitioning. See `journal/splitter.md`.
//!
//! The order of fields and variants is the stored format: see `docs/internals/format.md`.

use std::collections::BTreeMap;

use pagevec_vector::{KMeans, KMeansOptions, Metric};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::adjacency::{count_labels, list_indexes};
use super::frame::{Frame, Vectors};

/// Rows that are quantized and assigned at a time.
const TASK_ROW_COUNT: usize = 384;
/// A mean of fewer rows would approximate each of them.
const MIN_CENTER_ROW_COUNT: usize = 4;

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
    /// The largest child exceeds the mean size by 5% plus the sampling error.
    pub fn train(sample: &[f32], dimension: usize, metric: Metric, child_count: usize, seed: u64) -> Self {
        let vectors = Vectors { values: sample, dimension, metric };
        let rows = list_indexes(vectors.get_row_count());
        let frame = Frame::fit(vectors, &rows);
        let matrix = frame.quantize_rows(vectors, &rows);
        let options =
            KMeansOptions { cluster_count: child_count, iteration_count: 20, max_load: Some(1.05), seed };
        let (mut model, mut labels) = KMeans::train(&matrix, &vec![1; rows.len()], &options);
        // Balancing fails on duplicates. Their cluster gets several children, so the other rows need fewer.
        let sizes = count_labels(&labels, child_count);
        let shares: Vec<usize> =
            sizes.iter().map(|size| (size * child_count + rows.len() / 2) / rows.len()).collect();
        let spare_count: usize = shares.iter().map(|share| share.saturating_sub(1)).sum();
        if spare_count > 0 {
            let is_counted = |row: usize| row.is_multiple_of(shares[labels[row] as usize].max(1));
            let weights: Vec<u32> = (0..rows.len()).map(|row| u32::from(is_counted(row))).collect();
            let options = KMeansOptions { cluster_count: (child_count - spare_count).max(1), ..options };
            (model, labels) = KMeans::train(&matrix, &weights, &options);
        }
        Self::from_clusters(metric, frame, model, &labels, child_count)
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
        let splitter = Self::from_clusters(vectors.metric, frame, model, &labels, options.cluster_count);
        splitter.replace_clusters_with_children(&mut labels);
        (splitter, labels)
    }

    /// Gives each cluster one child, and the children that no training row reaches to the largest clusters.
    fn from_clusters(
        metric: Metric,
        frame: Frame,
        model: KMeans,
        labels: &[u32],
        child_count: usize,
    ) -> Self {
        let sizes = count_labels(labels, child_count);
        let mut children: Vec<Vec<u32>> =
            (0..model.get_cluster_count() as u32).map(|cluster| vec![cluster]).collect();
        for spare_child in (0..child_count).filter(|&child| sizes[child] == 0) {
            let largest = (0..children.len()).max_by_key(|&cluster| sizes[cluster] / children[cluster].len());
            children[largest.unwrap_or(0)].push(spare_child as u32);
        }
        Self { metric, frame, model, children, child_count }
    }

    /// Returns the center of a child whose rows are like the row-major `sample`, unless that has too few rows.
    pub fn compute_center(&self, sample: &[f32]) -> Option<Vec<f32>> {
        let vectors = Vectors { values: sample, dimension: self.frame.get_dimension(), metric: self.metric };
        (vectors.get_row_count() >= MIN_CENTER_ROW_COUNT).then(|| vectors.compute_mean())
    }

    /// Returns a splitter that keeps nothing of the former rows of the children in `centers`, which has their results
    /// of [`Self::compute_center`]. Returns `None` if no child has a center.
    pub fn replace_centers(&self, centers: &BTreeMap<u32, Option<Vec<f32>>>) -> Option<Self> {
        let centroids = self.model.get_centroids().chunks(self.frame.get_dimension()).enumerate();
        let points =
            Vec::from_iter(self.children.iter().zip(centroids).map(|(children, (cluster, centroid))| {
                let mut new_centers = children.iter().filter_map(|child| centers.get(child)).peekable();
                match new_centers.peek() {
                    Some(_) => new_centers.find_map(Clone::clone),
                    // A repetition derives from the rows of another child.
                    None if self.model.repeats_centroid(cluster) => None,
                    None => Some(self.frame.unmap_point(centroid)),
                }
            }));
        let values = Vec::from_iter(points.iter().flatten().flatten().copied());
        let frame = (!values.is_empty()).then(|| self.frame.move_center(&values))?;
        let centroids = Vec::from_iter(points.iter().map(|point| Some(frame.map_point(point.as_ref()?))));
        let model = self.model.replace_centroids(&centroids)?;
        Some(Self { frame, model, children: self.children.clone(), ..*self })
    }

    /// Removes each center that is the mean of too few rows of the training `sample`, such as that of one outlier.
    pub fn remove_isolated_centers(self, sample: &[f32]) -> Self {
        let sizes = count_labels(&self.assign(sample), self.child_count);
        // In a smaller sample, ordinary children have as few rows.
        if sizes.iter().sum::<usize>() < self.child_count * MIN_CENTER_ROW_COUNT.pow(2) {
            return self;
        }
        let small_children = (0..).zip(sizes).filter(|(_, size)| (1..MIN_CENTER_ROW_COUNT).contains(size));
        let centers = BTreeMap::from_iter(small_children.map(|(child, _)| (child, None)));
        if centers.is_empty() { self } else { self.replace_centers(&centers).unwrap_or(self) }
    }

    /// Returns the number of children.
    pub fn get_child_count(&self) -> usize {
        self.child_count
    }

    /// Returns the child of each of the row-major `vectors`.
    ///
    /// Identical vectors share a child, unless the sample had so many of them that they fill several.
    pub fn assign(&self, vectors: &[f32]) -> Vec<u32> {
        self.assign_selected(vectors, &list_indexes(vectors.len() / self.frame.get_dimension()))
    }

    /// Like [`Self::assign`], for the vectors with the indexes `rows`.
    pub fn assign_selected(&self, vectors: &[f32], rows: &[u32]) -> Vec<u32> {
        let vectors = Vectors { values: vectors, dimension: self.frame.get_dimension(), metric: self.metric };
        self.assign_rows(vectors, rows)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn successive_replacements_keep_no_copy_of_a_removed_center() {
        const DIMENSION: usize = 4;
        let create_axis = |axis| (0..DIMENSION).map(move |index| f32::from(index == axis));
        let values = (0..400).flat_map(|row| create_axis(row % DIMENSION)).zip(0u16..);
        let sample =
            Vec::from_iter(values.map(|(value, index)| value + 0.05 * f32::from(index).powi(2).sin()));
        let mut splitter = Splitter::train(&sample, DIMENSION, Metric::EuclideanSquared, DIMENSION, 1);
        let axes = BTreeMap::from_iter(splitter.assign(&sample).into_iter().zip(0..DIMENSION));
        assert_eq!(axes.len(), DIMENSION);
        assert!(splitter.children.iter().all(|children| children.len() == 1), "{splitter:?}");
        for (child, axis) in axes.into_iter().take(DIMENSION - 1) {
            splitter = splitter.replace_centers(&BTreeMap::from([(child, None)])).unwrap();
            for centroid in splitter.model.get_centroids().chunks(DIMENSION) {
                let center = splitter.frame.unmap_point(centroid);
                assert!(center[axis].abs() < 0.1, "{center:?} derives from child {child}");
            }
        }
    }
}
