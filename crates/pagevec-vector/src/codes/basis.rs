//! A PCA basis: orders the bands of the rotated space by their variance. See `journal/spectral-codes.md`.
//!
//! The order of fields is the stored format: see `docs/internals/format.md`.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::kernels::prefetch;
use super::rotation::{BAND_DIMENSION, MAX_DIMENSION, Rotation, get_rotated_dimension};
use crate::{
    Cpu, Metric, PodVec, compute_dot_product, compute_squared_distance, normalize_vector, sum_terms,
};

/// Above this dimension, the product with the matrix would cost a query more than the shorter scan saves.
const MAX_MATRIX_DIMENSION: usize = 2_048;
/// Components only have to reach their band, and those that converge slowly have about equal variances.
const ITERATION_COUNT: usize = 8;
/// This fraction of the mean variance is added to every variance, so that the covariance has full rank.
const REGULARIZATION: f32 = 0.01;
/// The center is zero if the median would double the norms of more than this fraction of the rows.
const MAX_DISPLACED_FRACTION: f32 = 0.01;
/// Sparse rows have their energy in a few components, which differ by row. Bits along the mean spectrum would lose
/// the rows in rare components. A sample gets no matrix if [`RARE_ROW_FRACTION`] of its rows have most of their energy
/// outside the first band, and this many times as much there as the median row.
const MAX_TRAILING_ENERGY_RATIO: f32 = 4.0;
const RARE_ROW_FRACTION: f32 = 0.001;
/// A median reveals a row if most of its nonzero components are within this fraction of that row's.
const REVEALING_TOLERANCE: f32 = 0.02;
const MAX_MEDIAN_COUNT: usize = 4;
/// Rows that share one pass over the matrix.
const BATCH_ROW_COUNT: usize = 4;

/// A translation and an orthogonal map. Each band of the output is a random rotation of 128 principal components.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Basis {
    center: PodVec<f32>,
    /// The image of each input axis, in units of `step`. If it is empty, the fixed rotation applies.
    matrix: PodVec<i16>,
    step: f32,
}

impl std::fmt::Debug for Basis {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("Basis").field("dimension", &self.get_dimension()).finish_non_exhaustive()
    }
}

impl Basis {
    /// The version of [`Self::train`]. In version 0, the center could be the vector of a row.
    pub const VERSION: u8 = 1;
    /// Training uses at most this many rows.
    pub const MAX_SAMPLE_ROW_COUNT: usize = 16_384;

    /// Trains a basis on the row-major `vectors`, which hold at least one row, on the ambient thread pool.
    ///
    /// The result does not depend on the thread count or the instruction set.
    pub fn train(vectors: &[f32], dimension: usize, metric: Metric) -> Self {
        let stride = (vectors.len() / dimension).div_ceil(Self::MAX_SAMPLE_ROW_COUNT);
        let mut rows: Vec<Vec<f32>> =
            vectors.chunks_exact(dimension).step_by(stride).map(Vec::from).collect();
        if metric == Metric::Cosine {
            rows.iter_mut().for_each(|row| normalize_vector(row));
        }
        // The median, and unit lengths around it, bound the influence of outliers.
        let Some(mut center) = find_aggregate_median(&mut rows) else {
            return Self::from_center(PodVec(vec![0.0; dimension]));
        };
        // Rows of widely varying norms are densest around zero, where another center would cost them precision.
        let is_displaced =
            |row: &&Vec<f32>| compute_squared_distance(row, &center) > 4.0 * compute_dot_product(row, row);
        if rows.iter().filter(is_displaced).count() as f32 > MAX_DISPLACED_FRACTION * rows.len() as f32 {
            center.fill(0.0);
        }
        if !(BAND_DIMENSION + 1..=MAX_MATRIX_DIMENSION).contains(&dimension) {
            return Self::from_center(center);
        }
        for row in &mut rows {
            row.iter_mut().zip(center.iter()).for_each(|(value, center)| *value -= center);
            normalize_vector(row);
        }
        let components = find_principal_components(&compute_covariance(&rows, dimension));
        if !is_spectrum_shared(&rows, &components[..BAND_DIMENSION]) {
            return Self::from_center(center);
        }
        let (mut rotation, mut matrix) = (Rotation::new(BAND_DIMENSION), Vec::new());
        for axis in 0..dimension {
            for band in gather_column(&components, axis).chunks(BAND_DIMENSION) {
                rotation.append_rotated(band, &mut matrix);
            }
        }
        let step =
            matrix.iter().fold(0.0, |maximum: f32, value| maximum.max(value.abs())) / f32::from(i16::MAX);
        Self { center, matrix: matrix.iter().map(|value| (value / step).round() as i16).collect(), step }
    }

    fn from_center(center: PodVec<f32>) -> Self {
        Self { center, matrix: PodVec::default(), step: 0.0 }
    }

    /// Returns the dimension of the input vectors.
    pub fn get_dimension(&self) -> usize {
        self.center.len()
    }

    /// Returns the heap bytes in use.
    pub fn get_memory_bytes(&self) -> usize {
        self.center.get_memory_bytes() + self.matrix.get_memory_bytes()
    }

    /// Returns whether a deserialized basis is well formed. Other methods may panic if it is not.
    pub fn is_valid(&self) -> bool {
        let dimension = self.get_dimension();
        (1..=MAX_DIMENSION).contains(&dimension)
            && [0, dimension * get_rotated_dimension(dimension)].contains(&self.matrix.len())
    }

    /// Multiplies `ROW_COUNT` rows by the matrix, `WIDTH` outputs at a time. Each sum is in the order of the axes.
    #[inline(always)]
    fn multiply_rows<const ROW_COUNT: usize, const WIDTH: usize>(&self, rows: &[f32], output: &mut [f32]) {
        let (dimension, chunk_count) = (self.get_dimension(), output.len() / ROW_COUNT / WIDTH);
        let (matrix, output) = (self.matrix.as_chunks::<WIDTH>().0, output.as_chunks_mut::<WIDTH>().0);
        // A few axes at a time, so that the matrix is read about sequentially.
        for first_axis in (0..dimension).step_by(16) {
            for chunk in 0..chunk_count {
                let mut sums = [[0.0; WIDTH]; ROW_COUNT];
                for row in 0..ROW_COUNT {
                    sums[row] = output[row * chunk_count + chunk];
                }
                for axis in first_axis..dimension.min(first_axis + 16) {
                    let entries = &matrix[axis * chunk_count + chunk];
                    // The matrix has usually left the cache when the next query arrives.
                    if ROW_COUNT == 1
                        && let Some(later_entries) = matrix.get((axis + 16) * chunk_count + chunk)
                    {
                        prefetch(later_entries);
                    }
                    let mut values = [0.0; ROW_COUNT];
                    for row in 0..ROW_COUNT {
                        values[row] = rows[row * dimension + axis];
                    }
                    for lane in 0..WIDTH {
                        for row in 0..ROW_COUNT {
                            sums[row][lane] += values[row] * f32::from(entries[lane]);
                        }
                    }
                }
                for row in 0..ROW_COUNT {
                    output[row * chunk_count + chunk] = sums[row];
                }
            }
        }
        output.as_flattened_mut().iter_mut().for_each(|value| *value *= self.step);
    }
}

/// Returns a per-axis median that reveals no row, because a basis outlives the rows of its sample. Removes from
/// `rows` those that a median has revealed, such as a majority of near-duplicates.
fn find_aggregate_median(rows: &mut Vec<Vec<f32>>) -> Option<PodVec<f32>> {
    let mut removed_rows = Vec::new();
    for _ in 0..MAX_MEDIAN_COUNT {
        let find_median =
            |axis| *gather_column(rows, axis).select_nth_unstable_by(rows.len() / 2, f32::total_cmp).1;
        let median: Vec<f32> = (0..rows.first()?.len()).into_par_iter().map(find_median).collect();
        let nonzero_count = median.iter().filter(|&&value| value != 0.0).count();
        let is_revealed = |row: &mut Vec<f32>| {
            let is_near = |(value, median): &(&f32, &f32)| {
                (*value - *median).abs() < REVEALING_TOLERANCE * median.abs()
            };
            2 * row.iter().zip(&median).filter(is_near).count() > nonzero_count
        };
        removed_rows.extend(rows.extract_if(.., is_revealed));
        if !removed_rows.iter_mut().any(is_revealed) {
            return Some(PodVec(median));
        }
    }
    None
}

fn gather_column(rows: &[Vec<f32>], axis: usize) -> Vec<f32> {
    rows.iter().map(|row| row[axis]).collect()
}

/// Applies [`MAX_TRAILING_ENERGY_RATIO`] to centered `rows` of unit or zero length.
fn is_spectrum_shared(rows: &[Vec<f32>], first_band: &[Vec<f32>]) -> bool {
    let compute_trailing_energy = |row: &Vec<f32>| {
        let leading_energy: f32 =
            first_band.iter().map(|component| compute_dot_product(row, component).powi(2)).sum();
        compute_dot_product(row, row) - leading_energy
    };
    let mut energies: Vec<f32> = rows.par_iter().map(compute_trailing_energy).collect();
    energies.sort_by(|left, right| right.total_cmp(left));
    let rare_energy = energies[(RARE_ROW_FRACTION * rows.len() as f32) as usize];
    rare_energy <= (MAX_TRAILING_ENERGY_RATIO * energies[rows.len() / 2]).max(0.5)
}

/// Returns a multiple of the regularized covariance of centered `rows` of unit length.
fn compute_covariance(rows: &[Vec<f32>], dimension: usize) -> Vec<Vec<f32>> {
    const CHUNK_ROW_COUNT: usize = 512;
    let mut covariance = vec![vec![0.0; dimension]; dimension];
    for rows in rows.chunks(CHUNK_ROW_COUNT) {
        let columns: Vec<_> = (0..dimension).map(|axis| gather_column(rows, axis)).collect();
        covariance.par_iter_mut().zip(&columns).for_each(|(sums, column)| {
            sums.iter_mut().zip(&columns).for_each(|(sum, other)| *sum += compute_dot_product(column, other));
        });
    }
    let shift = REGULARIZATION * rows.len() as f32 / dimension as f32;
    covariance.iter_mut().enumerate().for_each(|(axis, row)| row[axis] += shift);
    covariance
}

/// Returns orthonormal vectors in about descending order of variance, by orthogonal iteration. A library's
/// eigensolver would round differently on each instruction set.
fn find_principal_components(covariance: &[Vec<f32>]) -> Vec<Vec<f32>> {
    // Starting from the axes of the largest variance also orders a diagonal covariance.
    let mut axes: Vec<usize> = (0..covariance.len()).collect();
    axes.sort_by(|&left, &right| covariance[right][right].total_cmp(&covariance[left][left]));
    let mut components: Vec<Vec<f32>> = axes.iter().map(|&axis| covariance[axis].clone()).collect();
    for _ in 0..ITERATION_COUNT {
        orthonormalize_vectors(&mut components);
        components.par_iter_mut().for_each(|component| {
            *component = covariance.iter().map(|row| compute_dot_product(row, component)).collect();
        });
    }
    // The second pass removes the rounding errors of the first.
    (0..2).for_each(|_| orthonormalize_vectors(&mut components));
    components
}

/// Applies the modified Gram-Schmidt process.
fn orthonormalize_vectors(mut vectors: &mut [Vec<f32>]) {
    while let Some((first, others)) = vectors.split_first_mut() {
        normalize_vector(first);
        for other in others.iter_mut() {
            let dot = compute_dot_product(first, other);
            other.iter_mut().zip(first.iter()).for_each(|(value, first)| *value -= dot * first);
        }
        vectors = others;
    }
}

/// Maps vectors to the space of the codes, in which both metrics are squared Euclidean distances.
#[derive(Clone, Copy, Debug)]
pub struct Projection<'a> {
    pub metric: Metric,
    /// The dimension of the input vectors, and of `basis`.
    pub dimension: usize,
    /// Without a basis, the center is zero and the fixed rotation applies.
    pub basis: Option<&'a Basis>,
}

impl Projection<'_> {
    /// Returns the row-major images of `vectors`.
    pub fn project_rows<'v>(&self, vectors: impl IntoIterator<Item = &'v [f32]>) -> Vec<f32> {
        self.rotate_rows(&self.center_rows(vectors), Cpu::detect())
    }

    /// The first half of [`Self::project_rows`]: normalizes under the cosine metric, and subtracts the center.
    pub fn center_rows<'v>(&self, vectors: impl IntoIterator<Item = &'v [f32]>) -> Vec<f32> {
        let mut rows = vectors.into_iter().collect::<Vec<_>>().concat();
        for row in rows.chunks_exact_mut(self.dimension) {
            if self.metric == Metric::Cosine {
                normalize_vector(row);
            }
            row.iter_mut().zip(self.get_center()).for_each(|(value, center)| *value -= center);
        }
        rows
    }

    /// The second half of [`Self::project_rows`], which is linear.
    pub fn rotate_rows(&self, rows: &[f32], cpu: Cpu) -> Vec<f32> {
        let (dimension, rotated_dimension) = (self.dimension, get_rotated_dimension(self.dimension));
        let length = rows.len() / dimension * rotated_dimension;
        let mut output = Vec::with_capacity(length);
        let Some(basis) = self.get_matrix_basis() else {
            let mut rotation = Rotation::new(dimension);
            rows.chunks_exact(dimension).for_each(|row| rotation.append_rotated(row, &mut output));
            return output;
        };
        output.resize(length, 0.0);
        let outputs = output.chunks_mut(BATCH_ROW_COUNT * rotated_dimension);
        for (rows, output) in rows.chunks(BATCH_ROW_COUNT * dimension).zip(outputs) {
            cpu.vectorize(
                #[inline(always)]
                || {
                    if rows.len() == BATCH_ROW_COUNT * dimension {
                        return basis.multiply_rows::<BATCH_ROW_COUNT, 64>(rows, output);
                    }
                    for (row, output) in rows.chunks(dimension).zip(output.chunks_mut(rotated_dimension)) {
                        basis.multiply_rows::<1, BAND_DIMENSION>(row, output);
                    }
                },
            );
        }
        output
    }

    /// Returns the vector whose image is `rotated`.
    pub fn restore_vector(&self, rotated: &[f32]) -> Vec<f32> {
        let mut vector = match self.get_matrix_basis() {
            Some(basis) => (basis.matrix.chunks_exact(rotated.len()))
                .map(|image| basis.step * sum_terms(image, rotated, |entry, value| f32::from(entry) * value))
                .collect(),
            None => Rotation::invert_rotation(rotated),
        };
        vector.truncate(self.dimension);
        vector.iter_mut().zip(self.get_center()).for_each(|(value, center)| *value += center);
        vector
    }

    fn get_center(&self) -> &[f32] {
        self.basis.map_or(&[], |basis| &basis.center)
    }

    /// Returns whether the bands of the output have descending variances.
    pub(super) fn orders_bands(&self) -> bool {
        self.get_matrix_basis().is_some()
    }

    fn get_matrix_basis(&self) -> Option<&Basis> {
        self.basis.filter(|basis| !basis.matrix.is_empty())
    }

    /// Returns the relative standard error of a squared distance that the rounded matrix causes.
    pub(super) fn get_distortion(&self) -> f32 {
        self.basis.map_or(0.0, |basis| basis.step)
    }
}
