//! Encodes blocks of rows.

use super::allocation::{BitAllocation, DISTORTIONS};
use super::kernels::{TILE_PADDING, TILE_ROW_COUNT, WORDS_PER_PLANE};
use super::level::{BandError, ScalarScales};
use super::rotation::{BAND_DIMENSION, list_band_norms, sum_band_norms};
use super::{BlockCodes, BlockHeader, CellSummary};
use crate::distance::sum_terms;
use crate::{Cpu, compute_dot_product};

/// A centroid gets a correction if the block's squared radius is below this fraction of its squared norm.
const LOCAL_RADIUS_FRACTION: f32 = 1.0 / 16.0;
/// It also gets one if truncation removes more than this fraction of the squared radius from it.
const MAX_TRUNCATED_FRACTION: f32 = 0.5;
/// Each correction divides the centroid's error by about 9, so this many reach the rounding of `f32`.
const MAX_CORRECTION_COUNT: usize = 6;
/// Identical rows need no codes that separate them.
const IDENTICAL_ROW_CORRECTION_COUNT: usize = 3;
/// Bounds the factor of a row whose residual lies in bands without planes.
const MIN_CODE_COSINE: f32 = 1.0 / 16.0;

type Band = [f32; BAND_DIMENSION];

/// Sums and maxima over the rows of a block, for one band of one level.
#[derive(Clone, Copy, Default)]
struct BandStatistics {
    squared_error: f32,
    squared_bias: f32,
    max_bias: f32,
    /// The squared norm of the residuals, on the scale of the errors.
    squared_norm: f32,
}

/// One level of the rows of a block.
#[derive(Clone)]
struct EncodedLevel {
    /// The offset and the factor of each row.
    scalars: Vec<(f32, f32)>,
    bands: Vec<BandStatistics>,
}

impl EncodedLevel {
    /// Appends a row that has the `code` vector. `band_norms` are the squared norms of the bands of `residual`.
    #[inline(always)]
    fn push_row(&mut self, residual: &[Band], band_norms: &[f32], code: &[Band], folded_centroid: &[f32]) {
        let mut products = [(0.0, 0.0); super::MAX_BAND_COUNT];
        let (mut projection, mut code_norm) = (0.0, 0.0);
        for ((residual, code), products) in residual.iter().zip(code).zip(&mut products) {
            *products = (multiply_vectors(residual, code), multiply_vectors(code, code));
            (projection, code_norm) = (projection + products.0, code_norm + products.1);
        }
        let squared_norm: f32 = band_norms.iter().sum();
        if squared_norm < f32::MIN_POSITIVE {
            return self.scalars.push((0.0, 0.0));
        }
        // The length of the code along the residual.
        let norm = squared_norm.sqrt();
        let length = (projection / norm).max(MIN_CODE_COSINE * code_norm.sqrt());
        let factor = 2.0 * norm / length;
        let centroid_dot = multiply_vectors(folded_centroid, &code.as_flattened()[..folded_centroid.len()]);
        self.scalars.push((squared_norm + factor * centroid_dot, factor));
        for ((band, band_norm), (projection, code_norm)) in
            self.bands.iter_mut().zip(band_norms).zip(products)
        {
            let expected = length * (band_norm / squared_norm).sqrt();
            let actual = if *band_norm < f32::MIN_POSITIVE { 0.0 } else { projection / band_norm.sqrt() };
            band.squared_error += code_norm - 2.0 * expected * actual + expected * expected;
            band.squared_bias += (actual - expected) * (actual - expected);
            band.max_bias = band.max_bias.max((actual - expected).abs());
            band.squared_norm += expected * expected;
        }
    }
}

#[inline(always)]
fn multiply_vectors(left: &[f32], right: &[f32]) -> f32 {
    sum_terms(left, right, |left, right| left * right)
}

/// Returns the sign bits of `remainder`, stores them in `signs` as `±1`, and moves `remainder` toward zero by `step`.
#[inline(always)]
fn quantize_plane(remainder: &mut Band, step: f32, signs: &mut Band) -> [u32; WORDS_PER_PLANE] {
    let mut words = [0; WORDS_PER_PLANE];
    for (word, values) in words.iter_mut().zip(remainder.as_chunks::<32>().0) {
        for (bit, &value) in values.iter().enumerate() {
            *word |= u32::from(value >= 0.0) << bit;
        }
    }
    for (sign, value) in signs.iter_mut().zip(remainder) {
        *sign = if *value >= 0.0 { 1.0 } else { -1.0 };
        *value -= step * *sign;
    }
    words
}

#[inline(always)]
fn add_plane(code: &mut Band, weight: f32, signs: &Band) {
    for (value, sign) in code.iter_mut().zip(signs) {
        *value += weight * sign;
    }
}

/// Returns, per band, the correlation between `residuals`, which a query near them shares. Its cause is the part of
/// their mean that the stored centroid omits.
fn compute_correlations(residuals: &[f32], dimension: usize) -> Vec<f32> {
    let row_count = (residuals.len() / dimension) as f32;
    let mean = CellSummary::from_rows(residuals, dimension).centroid;
    let norms = list_band_norms(&mean).zip(sum_band_norms(residuals, dimension));
    norms.map(|(mean_norm, total)| mean_norm * row_count / total.max(f32::MIN_POSITIVE)).collect()
}

/// The rows of a block under one allocation.
struct EncodedRows {
    /// The planes, row-major.
    words: Vec<u32>,
    levels: Vec<EncodedLevel>,
}

impl EncodedRows {
    /// Returns the error variance of the widest level relative to that of no code, for queries like the rows.
    fn compute_distortion(&self) -> f32 {
        let bands = self.levels[self.levels.len() - 1].bands.iter();
        bands.clone().map(|band| band.squared_error * band.squared_norm).sum::<f32>()
            / bands.map(|band| band.squared_norm * band.squared_norm).sum::<f32>().max(f32::MIN_POSITIVE)
    }
}

impl BlockCodes {
    /// Appends a block of row-major rotated `rows` that `summary` describes.
    pub fn push_block(&mut self, rows: &[f32], summary: &CellSummary) {
        let (first_row, first_correction) = (self.get_row_count(), self.corrections.len() as u32);
        let centroids = self.push_centroid(summary);
        let mut residuals = rows.to_vec();
        for residual in residuals.chunks_exact_mut(self.dimension) {
            for centroid in &centroids {
                residual.iter_mut().zip(centroid).for_each(|(value, centroid)| *value -= centroid);
            }
        }
        let folded_centroid = if centroids.len() == 1 { &centroids[0][..] } else { &[] };
        let encoded = self.encode_rows(&residuals, folded_centroid, &self.allocation);
        // The margin keeps blocks with a flat spectrum, which both allocations fit, from becoming local.
        let max_distortion = encoded.compute_distortion() / 1.25;
        let uniform_distortion = DISTORTIONS[self.allocation.planes.len() / self.get_band_count()];
        let fallback = (self.fallback_allocation.as_ref())
            .filter(|_| uniform_distortion / (1.0 - uniform_distortion) < max_distortion)
            .map(|allocation| self.encode_rows(&residuals, &[], allocation))
            .filter(|fallback| fallback.compute_distortion() < max_distortion);
        // Without a fitted allocation, one rotation randomizes all bands together, which leaves no bias.
        let correlations =
            self.fallback_allocation.as_ref().map(|_| compute_correlations(&residuals, self.dimension));
        self.push_rows(fallback.as_ref().unwrap_or(&encoded), correlations.as_deref());
        self.blocks.push(BlockHeader {
            first_row,
            row_count: summary.row_count,
            first_correction,
            correction_count: centroids.len() as u16 - 1,
            uses_fallback: fallback.is_some().into(),
        });
    }

    /// Stores the centroid and its corrections, and returns them decoded.
    fn push_centroid(&mut self, summary: &CellSummary) -> Vec<Vec<f32>> {
        let mut centroids = vec![self.centroids.push(summary)];
        self.centroid_band_norms.extend(list_band_norms(&centroids[0]));
        let truncated = &summary.centroid[centroids[0].len()..];
        let mut is_too_short =
            compute_dot_product(truncated, truncated) > MAX_TRUNCATED_FRACTION * summary.squared_radius;
        let mut remainder = summary.clone();
        let max_correction_count =
            if summary.squared_radius > 0.0 { MAX_CORRECTION_COUNT } else { IDENTICAL_ROW_CORRECTION_COUNT };
        while centroids.len() <= max_correction_count
            && (std::mem::take(&mut is_too_short)
                || summary.squared_radius
                    < LOCAL_RADIUS_FRACTION * compute_dot_product(&remainder.centroid, &remainder.centroid))
        {
            remainder.subtract_origin(&centroids[centroids.len() - 1]);
            centroids.push(self.corrections.push(&remainder));
        }
        centroids
    }

    fn encode_rows(
        &self,
        residuals: &[f32],
        folded_centroid: &[f32],
        allocation: &BitAllocation,
    ) -> EncodedRows {
        let band_count = self.get_band_count();
        let level = EncodedLevel { scalars: Vec::new(), bands: vec![BandStatistics::default(); band_count] };
        let mut encoded = EncodedRows { words: Vec::new(), levels: vec![level; self.levels.len()] };
        let (mut scratch, mut band_norms) = (vec![[0.0; BAND_DIMENSION]; band_count], vec![0.0; band_count]);
        let mut signs = vec![[0.0; BAND_DIMENSION]; allocation.planes.len()];
        Cpu::detect().vectorize(
            #[inline(always)]
            || {
                for residual in residuals.as_chunks::<BAND_DIMENSION>().0.chunks_exact(band_count) {
                    for (norm, band) in band_norms.iter_mut().zip(residual) {
                        *norm = multiply_vectors(band, band);
                    }
                    let unit = band_norms.iter().sum::<f32>().sqrt() / allocation.norm;
                    scratch.copy_from_slice(residual);
                    for (plane, signs) in allocation.planes.iter().zip(&mut signs) {
                        let remainder = &mut scratch[usize::from(plane.band)];
                        encoded.words.extend(quantize_plane(remainder, unit * f32::from(plane.step), signs));
                    }
                    for (index, level) in encoded.levels.iter_mut().enumerate() {
                        scratch.as_flattened_mut().fill(0.0);
                        for (plane, signs) in
                            allocation.planes[..self.levels[index].plane_count].iter().zip(&signs)
                        {
                            add_plane(
                                &mut scratch[usize::from(plane.band)],
                                plane.weights[index].into(),
                                signs,
                            );
                        }
                        level.push_row(residual, &band_norms, &scratch, folded_centroid);
                    }
                }
            },
        );
        encoded
    }

    fn push_rows(&mut self, encoded: &EncodedRows, correlations: Option<&[f32]>) {
        let mut scalars: Vec<Vec<u32>> = Vec::new();
        for (level, encoded) in self.levels.iter_mut().zip(&encoded.levels) {
            let scales = ScalarScales::fit(&encoded.scalars);
            let row_count = encoded.scalars.iter().filter(|scalars| scalars.1 > 0.0).count().max(1) as f32;
            let create_error = |(index, band): (usize, &BandStatistics)| {
                let variance = band.squared_error / (row_count * BAND_DIMENSION as f32);
                correlations.map_or(BandError::new(variance, 0.0), |correlations| {
                    let bias_variance =
                        correlations[index] * correlations[index] * band.squared_bias / row_count;
                    BandError::new(variance + bias_variance, band.max_bias)
                })
            };
            level.push_block(scales, encoded.bands.iter().enumerate().map(create_error));
            scalars.push(encoded.scalars.iter().map(|&scalars| scales.encode(scalars)).collect());
        }
        let rows: Vec<&[u32]> =
            encoded.words.chunks_exact(self.allocation.planes.len() * WORDS_PER_PLANE).collect();
        let first_pass_word_count = self.levels[0].plane_count * WORDS_PER_PLANE;
        self.remove_tile_padding();
        for (rows, scalars) in rows.chunks(TILE_ROW_COUNT).zip(scalars[0].chunks(TILE_ROW_COUNT)) {
            for first_word in (0..first_pass_word_count).step_by(WORDS_PER_PLANE) {
                self.tiles.extend(rows.iter().flat_map(|row| &row[first_word..][..WORDS_PER_PLANE]));
            }
            self.tiles.extend(scalars);
        }
        self.tiles.extend([0; TILE_PADDING]);
        for (row_index, row) in rows.iter().enumerate() {
            self.refinements.extend(&row[first_pass_word_count..]);
            self.refinements.extend(scalars[1..].iter().map(|level| level[row_index]));
        }
    }

    fn remove_tile_padding(&mut self) {
        let length = self.tiles.len() - TILE_PADDING;
        self.tiles.truncate(length);
    }

    /// Appends the blocks of `other`. Both must be clones of one empty sequence.
    pub fn append_blocks(&mut self, other: &Self) {
        let (row_count, correction_count) = (self.get_row_count(), self.corrections.len() as u32);
        self.blocks.extend(other.blocks.iter().map(|block| BlockHeader {
            first_row: row_count + block.first_row,
            first_correction: correction_count + block.first_correction,
            ..*block
        }));
        self.levels
            .iter_mut()
            .zip(&other.levels)
            .for_each(|(level, other)| level.words.extend(other.words.iter()));
        self.centroids.append_cells(&other.centroids);
        self.centroid_band_norms.extend(other.centroid_band_norms.iter());
        self.corrections.append_cells(&other.corrections);
        self.remove_tile_padding();
        self.tiles.extend(other.tiles.iter());
        self.refinements.extend(other.refinements.iter());
    }
}
