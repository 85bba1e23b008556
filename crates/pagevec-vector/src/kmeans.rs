//! Lloyd's k-means on quantized rows, with optional balancing by additive biases.

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::matrix::{Neighbor, PackedMatrix, QuantizedMatrix};

/// Rows per task of an assignment pass.
const TASK_ROW_COUNT: usize = 384;
/// Nearest clusters of a row that balancing chooses between.
const CHOICE_COUNT: usize = 6;
/// Most bias adjustments per iteration.
const BALANCE_ROUND_COUNT: usize = 16;
/// Share of the biases kept from one iteration to the next, so that they can fall again.
const BIAS_DECAY: f32 = 0.8;

/// Parameters of [`KMeans::train`].
#[derive(Clone, Copy, Debug)]
pub struct KMeansOptions {
    /// Number of clusters; at least 1.
    pub cluster_count: usize,
    /// Number of Lloyd iterations.
    pub iteration_count: usize,
    /// Target for the weight of the heaviest cluster, relative to the mean. `None` turns balancing off.
    pub max_load: Option<f32>,
    /// Seed of the initial centroids.
    pub seed: u64,
}

/// Trained clusters. A row belongs to the cluster that minimizes squared distance plus bias.
///
/// The order of fields is the stored format: see `docs/internals/format.md`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KMeans {
    centroids: Vec<f32>,
    biases: Vec<f32>,
}

impl KMeans {
    /// Clusters the rows of the non-empty `matrix`, and returns the cluster of each row too.
    ///
    /// `weights` has one entry per row and only affects balancing. Identical rows always share a cluster.
    pub fn train(matrix: &QuantizedMatrix, weights: &[u32], options: &KMeansOptions) -> (Self, Vec<u32>) {
        let (row_count, cluster_count) = (matrix.get_row_count(), options.cluster_count);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(options.seed);
        let seeds = rand::seq::index::sample(&mut random, row_count, cluster_count.min(row_count)).into_vec();
        let mut members: Vec<Vec<u32>> =
            seeds.iter().cycle().take(cluster_count).map(|&row| vec![row as u32]).collect();
        let mut model = Self {
            centroids: vec![0.0; cluster_count * matrix.get_dimension()],
            biases: vec![0.0; cluster_count],
        };
        let total_weight: u64 = weights.iter().map(|&weight| u64::from(weight)).sum();
        let mut labels = Vec::new();
        for iteration in 0..=options.iteration_count {
            let centroids = model.centroids.par_chunks_mut(matrix.get_dimension()).zip(&members);
            centroids
                .with_min_len((8 * TASK_ROW_COUNT * cluster_count).div_ceil(row_count))
                .for_each(|(centroid, members)| matrix.compute_mean(members, centroid));
            let new_labels = match options.max_load {
                // Distances to single rows say little about the final sizes, so the first pass is unbalanced.
                Some(max_load) if iteration > 0 => {
                    let capacity = (total_weight as f64 * f64::from(max_load) / cluster_count as f64).ceil();
                    model.assign_balanced(matrix, weights, capacity as u64)
                }
                _ => model.prepare(matrix.get_dimension()).assign(matrix),
            };
            if std::mem::replace(&mut labels, new_labels) == labels || iteration == options.iteration_count {
                break;
            }
            members.iter_mut().for_each(Vec::clear);
            labels.iter().zip(0..).for_each(|(&label, row)| members[label as usize].push(row));
            // The last iterations may isolate outliers, which would distort the centroid of a large cluster.
            if iteration + 2 < options.iteration_count {
                model.reseed_small_clusters(&mut members, row_count);
            }
        }
        (model, labels)
    }

    /// Returns the row-major centroids.
    pub fn get_centroids(&self) -> &[f32] {
        &self.centroids
    }

    /// Returns a model with one of `centroids` for each cluster, or `None` if all are `None`. A cluster without a
    /// centroid repeats another one, with a higher bias.
    pub fn replace_centroids(&self, centroids: &[Option<Vec<f32>>]) -> Option<Self> {
        let first_cluster = centroids.iter().position(Option::is_some)?;
        let (first_centroid, first_bias) = (centroids[first_cluster].as_ref()?, self.biases[first_cluster]);
        let clusters = centroids.iter().zip(&self.biases).map(|(centroid, &bias)| match centroid {
            Some(centroid) => (centroid.as_slice(), bias),
            None => (first_centroid.as_slice(), first_bias + first_bias.abs() + 1.0),
        });
        let (centroids, biases): (Vec<_>, _) = clusters.unzip();
        Some(Self { centroids: centroids.concat(), biases })
    }

    /// Returns whether `cluster` only repeats another centroid, as [`Self::replace_centroids`] makes it.
    pub fn repeats_centroid(&self, cluster: usize) -> bool {
        let dimension = self.centroids.len() / self.get_cluster_count();
        let centroid = &self.centroids[cluster * dimension..][..dimension];
        let mut clusters = self.centroids.chunks(dimension).zip(&self.biases);
        clusters.any(|(other, &bias)| bias < self.biases[cluster] && other == centroid)
    }

    /// Returns the number of clusters.
    pub fn get_cluster_count(&self) -> usize {
        self.biases.len()
    }

    /// Packs the centroids, whose length is `dimension`, for assignment.
    pub fn prepare(&self, dimension: usize) -> ClusterAssigner {
        let matrix = QuantizedMatrix::from_fn(self.get_cluster_count(), dimension, |cluster, values| {
            values.copy_from_slice(&self.centroids[cluster * dimension..][..dimension]);
        });
        let centroids = PackedMatrix::new(&matrix, &(0..self.get_cluster_count() as u32).collect::<Vec<_>>());
        let mut biases = self.biases.clone();
        biases.resize(centroids.get_lane_count(), 0.0);
        ClusterAssigner { centroids, biases }
    }

    /// Gives each nearly empty cluster half of the members of the largest one.
    fn reseed_small_clusters(&mut self, members: &mut [Vec<u32>], row_count: usize) {
        let min_size = (row_count / (8 * members.len())).max(1);
        for cluster in 0..members.len() {
            if members[cluster].len() < min_size {
                let largest = (0..members.len()).max_by_key(|&other| members[other].len()).unwrap_or(0);
                let half_size = members[largest].len().div_ceil(2);
                members[cluster] = members[largest].split_off(half_size);
                self.biases[cluster] = self.biases[largest];
            }
        }
    }

    /// Raises the bias of each cluster above `capacity` until its excess rows prefer their next choice.
    fn assign_balanced(&mut self, matrix: &QuantizedMatrix, weights: &[u32], capacity: u64) -> Vec<u32> {
        self.biases.iter_mut().for_each(|bias| *bias *= BIAS_DECAY);
        let choices = self.prepare(matrix.get_dimension()).rank_clusters::<CHOICE_COUNT>(matrix);
        let choice_count = CHOICE_COUNT.min(self.get_cluster_count());
        let mut increments = vec![0.0; self.get_cluster_count()];
        let mut labels = vec![0; choices.len()];
        // Per cluster: its rows, ordered by how much farther their second choice is.
        let mut margins = vec![Vec::new(); self.get_cluster_count()];
        for round in 0..=BALANCE_ROUND_COUNT {
            margins.iter_mut().for_each(Vec::clear);
            for (row, choices) in choices.iter().enumerate() {
                let (mut best, mut second) = (Neighbor::NONE, Neighbor::NONE);
                for choice in &choices[..choice_count] {
                    let biased = Neighbor::new(
                        choice.get_distance() + increments[choice.get_index() as usize],
                        choice.get_index(),
                    );
                    (best, second) = (best.min(biased), second.min(best.max(biased)));
                }
                labels[row] = best.get_index();
                margins[best.get_index() as usize]
                    .push(Neighbor::new(second.get_distance() - best.get_distance(), row as u32));
            }
            let mut is_balanced = true;
            for (margins, increment) in margins.iter_mut().zip(&mut increments) {
                let load: u64 =
                    margins.iter().map(|margin| u64::from(weights[margin.get_index() as usize])).sum();
                if load > capacity && round < BALANCE_ROUND_COUNT {
                    let excess_count = (margins.len() as u64 * (load - capacity)).div_ceil(load) as usize;
                    let last_index = margins.len() - 1;
                    *increment += margins.select_nth_unstable(excess_count.min(last_index)).1.get_distance();
                    is_balanced = false;
                }
            }
            if is_balanced {
                break;
            }
        }
        self.biases.iter_mut().zip(increments).for_each(|(bias, increment)| *bias += increment);
        labels
    }
}

/// A [`KMeans`] model packed for the matrix product.
#[derive(Clone, Debug)]
pub struct ClusterAssigner {
    centroids: PackedMatrix,
    biases: Vec<f32>,
}

impl ClusterAssigner {
    /// Returns the cluster of each row of `matrix`.
    pub fn assign(&self, matrix: &QuantizedMatrix) -> Vec<u32> {
        self.rank_clusters::<1>(matrix).iter().map(|[nearest]| nearest.get_index()).collect()
    }

    /// Returns the `COUNT` best clusters of each row, best first, with their biased distances.
    fn rank_clusters<const COUNT: usize>(&self, matrix: &QuantizedMatrix) -> Vec<[Neighbor; COUNT]> {
        let rows: Vec<u32> = (0..matrix.get_row_count() as u32).collect();
        let mut rankings = vec![[Neighbor::NONE; COUNT]; rows.len()];
        rankings.par_chunks_mut(TASK_ROW_COUNT).zip(rows.par_chunks(TASK_ROW_COUNT)).for_each(
            |(rankings, rows)| {
                self.centroids.visit_distances(
                    matrix,
                    rows,
                    #[inline(always)]
                    |index, distances| {
                        let mut previous = None;
                        for choice in &mut rankings[index] {
                            let biased = distances.iter().zip(&self.biases).zip(0..);
                            let neighbors = biased
                                .map(|((distance, bias), cluster)| Neighbor::new(distance + bias, cluster));
                            *choice = Neighbor::find_successor(neighbors, previous);
                            previous = Some(*choice);
                        }
                    },
                );
            },
        );
        rankings
    }
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;

    /// Returns rows around `centers`, which lie on the first axis, in round-robin order.
    fn generate_rows(row_count: usize, centers: &[f32]) -> QuantizedMatrix {
        QuantizedMatrix::from_fn(row_count, 8, |row, values| {
            let mut random = Xoshiro256PlusPlus::seed_from_u64(row as u64);
            values.fill_with(|| random.random_range(-1.0..1.0));
            values[0] += centers[row % centers.len()];
        })
    }

    #[test]
    fn separate_clusters_are_recovered() {
        let matrix = generate_rows(1_000, &[-10.0, 10.0]);
        let options = KMeansOptions { cluster_count: 2, iteration_count: 8, max_load: None, seed: 1 };
        let (model, labels) = KMeans::train(&matrix, &[1; 1_000], &options);
        assert!(labels.chunks(2).all(|pair| pair == &labels[..2] && pair[0] != pair[1]));
        assert_eq!(model.prepare(8).assign(&matrix), labels);
    }

    #[test]
    fn balancing_bounds_the_weight_of_a_cluster() {
        let matrix = generate_rows(4_000, &[0.0, 0.0, 0.0, 0.0, 0.0, 3.0, -3.0, 6.0]);
        let weights: Vec<u32> = (0..4_000).map(|row| if row % 8 == 7 { 5 } else { 1 }).collect();
        let options = KMeansOptions { cluster_count: 10, iteration_count: 12, max_load: Some(1.1), seed: 1 };
        let mut loads = [0; 10];
        for (label, weight) in KMeans::train(&matrix, &weights, &options).1.into_iter().zip(&weights) {
            loads[label as usize] += weight;
        }
        assert!(loads.iter().all(|&load| load <= 700), "loads {loads:?} have mean 600");
    }
}
