//! The terms of the estimates and of their standard errors that all rows of a block share.

use super::BlockCodes;
use super::allocation::BitAllocation;
use super::kernels::{TABLE_BYTES_PER_WORD, WeightedBand};
use super::level::{BandError, ScalarScales};
use super::query::QuantizedQuery;
use super::rotated_query::QueryErrors;
use super::rotation::{BAND_DIMENSION, list_band_norms};

/// The variance per table input that rounding adds to a sum of table entries, in squared steps.
const TABLE_VARIANCE: f32 = 1.5;
/// For the first pass and for the final estimate: the factor by which a query's share of a band may exceed that of the
/// rows, and the fraction of the bias of the excess that the standard error includes. A row that the first pass drops is
/// lost, whereas a larger final error costs reads.
const SPECTRAL_BIAS_TERMS: [(f32, f32); 2] = [(1.2, 0.4), (1.5, 0.07)];

/// Turns the dot products of the rows of one block and level into estimates.
#[derive(Clone, Copy)]
pub(super) struct BlockTerms {
    pub scales: ScalarScales,
    /// The squared distance from the query to the decoded centroid.
    pub centroid_distance: f32,
    /// The size of one unit of a dot product.
    step: f32,
    /// The standard error per unit of a row's factor.
    error_slope: f32,
    pub error_floor: f32,
}

impl BlockTerms {
    /// Returns the squared distance and its standard error for a row with these `scalars`.
    #[inline(always)]
    pub fn estimate_distance(&self, scalars: u32, dot: i32) -> (f32, f32) {
        let (offset, factor) = self.scales.decode(scalars);
        (
            self.centroid_distance + offset - factor * (dot as f32 * self.step),
            factor * self.error_slope + self.error_floor,
        )
    }
}

/// What one level needs of the query.
#[derive(Clone, Copy, Default)]
struct LevelTerms {
    step: f32,
    /// The variance that the rounding of the query adds to `<q, y>`.
    rounding_variance: f32,
    /// An upper bound on `|y|`.
    max_code_norm: f32,
}

/// A query, prepared for one origin and one allocation.
pub(super) struct Estimator {
    pub query: QuantizedQuery,
    pub errors: QueryErrors,
    /// Whether the origin is the centroid of the one block that this estimator serves.
    is_local: bool,
    /// The standard error includes this fraction of the largest possible bias.
    pub bias_fraction: f32,
    band_norms: Vec<f32>,
    /// The number of planes of the first pass and the last level for which the remaining fields were prepared.
    prepared_levels: Option<(usize, usize)>,
    allocation: BitAllocation,
    /// The query's coordinates for the planes of the first pass, times their weights.
    weighted_query: QuantizedQuery,
    /// The bands in which the query may have a larger share of its energy than the rows, with those two shares.
    heavy_bands: Vec<(usize, f32, Option<f32>)>,
    /// The lookup tables of the first pass.
    pub tables: Vec<[u8; TABLE_BYTES_PER_WORD]>,
    /// The planes of the widest level.
    pub planes: Vec<WeightedBand>,
    /// The dot product of the query and the code whose bits are all set.
    pub weighted_sum: i32,
    /// For the first pass and for the widest level.
    levels: [LevelTerms; 2],
}

impl Estimator {
    pub fn new(query: QuantizedQuery, errors: QueryErrors, is_local: bool, bias_fraction: f32) -> Self {
        Self {
            band_norms: list_band_norms(&query.centered).collect(),
            weighted_query: QuantizedQuery::create_empty(query.cpu),
            query,
            errors,
            is_local,
            bias_fraction,
            prepared_levels: None,
            allocation: BitAllocation::default(),
            heavy_bands: Vec::new(),
            tables: Vec::new(),
            planes: Vec::new(),
            weighted_sum: 0,
            levels: Default::default(),
        }
    }

    /// Replaces the query with `rotated - origin`, and keeps the buffers.
    pub fn set_query(&mut self, rotated: &[f32], origin: &[f32]) {
        self.query.set_vector(rotated, origin);
        self.band_norms.clear();
        self.band_norms.extend(list_band_norms(&self.query.centered));
        self.prepared_levels = None;
    }

    /// Builds the tables for `allocation` of `codes`, unless it has them.
    pub fn prepare_allocation(&mut self, codes: &BlockCodes, allocation: &BitAllocation) {
        let (first_pass_plane_count, last_level) = (codes.levels[0].plane_count, codes.levels.len() - 1);
        let levels = Some((first_pass_plane_count, last_level));
        if self.prepared_levels == levels && self.allocation == *allocation {
            return;
        }
        self.prepared_levels = levels;
        self.allocation.copy_from(allocation);
        let bands = self.query.centered.as_chunks::<BAND_DIMENSION>().0;
        // The fallback allocation says nothing about the spectrum of its rows.
        let is_fitted = codes.fallback_allocation.as_ref().is_some_and(|fallback| fallback != allocation);
        let fitted_band_count = if is_fitted { bands.len() } else { 0 };
        let row_shares = allocation.compute_spectrum(fitted_band_count);
        // An excess in the first band only makes near rows seem nearer.
        let heavy_bands = (1..fitted_band_count)
            .map(|band| (band, self.band_norms[band] / self.query.squared_norm, row_shares[band]))
            .filter(|&(_, query_share, row_share)| {
                query_share > SPECTRAL_BIAS_TERMS[0].0 * row_share.unwrap_or(0.0)
            });
        self.heavy_bands.clear();
        self.heavy_bands.extend(heavy_bands);
        let weighted = &mut self.weighted_query;
        weighted.centered.clear();
        for plane in &allocation.planes[..first_pass_plane_count] {
            let weight = f32::from(plane.weights[0]);
            weighted.centered.extend(bands[usize::from(plane.band)].iter().map(|value| value * weight));
        }
        weighted.quantize_centered(&[]);
        weighted.build_tables(&mut self.tables);
        let planes = allocation.planes.iter();
        self.planes.clear();
        self.planes
            .extend(planes.map(|plane| WeightedBand { band: plane.band, weight: plane.weights[last_level] }));
        self.weighted_sum = self
            .planes
            .iter()
            .map(|plane| i32::from(plane.weight) * i32::from(self.query.band_sums[usize::from(plane.band)]))
            .sum();

        let compaction_variance = self.errors.coordinate_error * self.errors.coordinate_error;
        let create_terms = |level: usize, step: f32, table_input_count: usize| {
            let weights = allocation.planes[..codes.levels[level].plane_count]
                .iter()
                .map(|plane| f32::from(plane.weights[level]));
            // This is `|y|²` for independent bits. If all bits of a coordinate agree, it is up to 3 times as much.
            let code_norm = BAND_DIMENSION as f32 * weights.map(|weight| weight * weight).sum::<f32>();
            let step_count = if table_input_count > 0 {
                TABLE_VARIANCE * table_input_count as f32
            } else {
                code_norm / 12.0
            };
            let rounding_variance = step * step * step_count + compaction_variance * code_norm;
            LevelTerms { step, rounding_variance, max_code_norm: (3.0 * code_norm).sqrt() }
        };
        self.levels = [
            create_terms(0, weighted.step, weighted.values.len()),
            create_terms(last_level, self.query.step, 0),
        ];
    }

    /// Returns the bias of `<q, y>` per unit of `|q|`, for a row that points along the query. A row has one factor for
    /// all bands, so the biases of its bands cancel only for a query that has the spectrum of the rows. See
    /// `journal/recall-regressions.md`.
    #[inline(always)]
    fn compute_spectral_bias(&self, errors: &[BandError], tolerance: f32) -> f32 {
        let compute_bias = |&(band, query_share, row_share): &(usize, f32, Option<f32>)| {
            let code_norm = self.allocation.norm;
            // In a band without planes, the error is the residual itself.
            let row_share = row_share.unwrap_or_else(|| {
                BAND_DIMENSION as f32 * errors[band].get_variance() / (code_norm * code_norm)
            });
            let excess = query_share - tolerance * row_share;
            if excess > 0.0 {
                excess * errors[band].get_max_bias() / row_share.max(f32::MIN_POSITIVE).sqrt()
            } else {
                0.0
            }
        };
        self.heavy_bands.iter().map(compute_bias).sum()
    }

    /// Returns the terms of `block` in `level`, which is the first or the last one.
    #[inline(always)]
    pub fn compute_block_terms(
        &self,
        codes: &BlockCodes,
        block: usize,
        level: usize,
        bias_fraction: f32,
    ) -> BlockTerms {
        let (query, terms) = (&self.query, self.levels[level.min(1)]);
        let (scales, band_errors) = codes.levels[level].get_block(block, self.band_norms.len());
        let centroid_norms = if self.is_local { &[] } else { codes.get_centroid_band_norms(block) };
        let (mut centroid_distance, mut centroid_norm, mut variance, mut bias) =
            (0.0, 0.0, terms.rounding_variance, 0.0);
        for (band, (&query_norm, error)) in self.band_norms.iter().zip(band_errors).enumerate() {
            let mut distance = query_norm;
            if let Some(norm) = centroid_norms.get(band) {
                distance += norm - 2.0 * codes.centroids.compute_band_dot(query, block, band);
                centroid_norm += norm;
            }
            centroid_distance += distance;
            variance += error.get_variance() * distance.abs();
            if bias_fraction > 0.0 {
                bias += bias_fraction * error.get_max_bias() * distance.abs().sqrt();
            }
        }
        let centroid_distance = f32::max(centroid_distance, 0.0);
        let centroid_gap = centroid_distance.sqrt();
        let (tolerance, fraction) = SPECTRAL_BIAS_TERMS[usize::from(level + 1 == codes.levels.len())];
        let spectral_bias = fraction * self.compute_spectral_bias(band_errors, tolerance);
        let bias = f32::max(bias, spectral_bias * centroid_gap.min(query.squared_norm.sqrt()));
        // Query rounding changes the distance to the centroid by `2 |c| step / sqrt(12)`.
        let centroid_error = 0.58 * query.step * f32::sqrt(centroid_norm);
        let displacement = self.errors.compute_displacement(centroid_gap);
        let rounding_error = displacement * (centroid_gap + displacement) + f32::MIN_POSITIVE;
        let compaction_error =
            2.0 * self.errors.coordinate_error * centroid_gap + self.errors.squared_compaction_error;
        let code_deviation = terms.max_code_norm / (3.0 * query.values.len() as f32).sqrt();
        let error_slope = (variance + bias * bias).sqrt() + displacement * code_deviation;
        // A 16-bit factor is off by up to half a step, and `|<q, y>| <= |q| |y|`. Five errors cover that product.
        let max_dot = query.squared_norm.sqrt() * terms.max_code_norm;
        let scalar_error = scales.offset_step + scales.factor_step * (0.1 * max_dot + 0.5 * error_slope);
        let error_floor = centroid_error + rounding_error + compaction_error + scalar_error;
        BlockTerms { scales, centroid_distance, step: terms.step, error_slope, error_floor }
    }
}
