//! The terms of the estimates and of their standard errors that all rows of a block share.

use super::BlockCodes;
use super::allocation::BitAllocation;
use super::kernels::{TABLE_BYTES_PER_WORD, WeightedBand, gather_lanes};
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

/// The [`BlockTerms`] of several blocks, in columns.
pub(super) struct TermColumns<const COUNT: usize> {
    scales: [[f32; COUNT]; 3],
    centroid_distances: [f32; COUNT],
    step: f32,
    error_slopes: [f32; COUNT],
    error_floors: [f32; COUNT],
}

impl<const COUNT: usize> TermColumns<COUNT> {
    #[inline(always)]
    pub fn get_terms(&self, lane: usize) -> BlockTerms {
        let [minimum_offsets, offset_steps, factor_steps] = &self.scales;
        BlockTerms {
            scales: ScalarScales {
                minimum_offset: minimum_offsets[lane],
                offset_step: offset_steps[lane],
                factor_step: factor_steps[lane],
            },
            centroid_distance: self.centroid_distances[lane],
            step: self.step,
            error_slope: self.error_slopes[lane],
            error_floor: self.error_floors[lane],
        }
    }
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

/// A band in which the query may have a larger share of its energy than the rows.
struct HeavyBand {
    index: usize,
    query_share: f32,
    row_share: Option<f32>,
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
    /// In ascending order.
    heavy_bands: Vec<HeavyBand>,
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
            .map(|index| HeavyBand {
                index,
                query_share: self.band_norms[index] / self.query.squared_norm,
                row_share: row_shares[index],
            })
            .filter(|band| band.query_share > SPECTRAL_BIAS_TERMS[0].0 * band.row_share.unwrap_or(0.0));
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
    fn compute_spectral_bias(&self, band: &HeavyBand, error: BandError, tolerance: f32) -> f32 {
        let code_norm = self.allocation.norm;
        // In a band without planes, the error is the residual itself.
        let residual_share = BAND_DIMENSION as f32 * error.get_variance() / (code_norm * code_norm);
        let row_share = band.row_share.unwrap_or(residual_share);
        let excess = band.query_share - tolerance * row_share;
        let bias = excess * error.get_max_bias() / row_share.max(f32::MIN_POSITIVE).sqrt();
        if excess > 0.0 { bias } else { 0.0 }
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
        self.compute_term_columns(codes, &[block], level, [bias_fraction]).get_terms(0)
    }

    /// Like [`Self::compute_block_terms`], with one vector lane for each of `blocks`.
    #[inline(always)]
    #[allow(clippy::needless_range_loop)]
    pub fn compute_term_columns<const COUNT: usize>(
        &self,
        codes: &BlockCodes,
        blocks: &[usize; COUNT],
        level: usize,
        bias_fractions: [f32; COUNT],
    ) -> TermColumns<COUNT> {
        let (query, terms, band_count) = (&self.query, self.levels[level.min(1)], self.band_norms.len());
        let (tolerance, fraction) = SPECTRAL_BIAS_TERMS[usize::from(level + 1 == codes.levels.len())];
        let level = &codes.levels[level];
        let centroid_band_count = if self.is_local { 0 } else { codes.centroids.dimension / BAND_DIMENSION };
        let centroid_scales = codes.centroids.gather_scales(blocks);
        let has_bias = bias_fractions != [0.0; COUNT];
        let [mut centroid_distances, mut centroid_norms, mut biases, mut spectral_biases] = [[0.0; COUNT]; 4];
        let mut variances = [terms.rounding_variance; COUNT];
        let mut heavy_bands = self.heavy_bands.iter().peekable();
        for (band, &query_norm) in self.band_norms.iter().enumerate() {
            let errors = level.gather_errors(blocks, band_count, band);
            let mut distances = [query_norm; COUNT];
            if band < centroid_band_count {
                let norms = gather_lanes(&codes.centroid_band_norms[band..], blocks, centroid_band_count);
                let sums = codes.centroids.compute_band_sums(query, blocks, band);
                for lane in 0..COUNT {
                    distances[lane] += norms[lane] - 2.0 * (sums[lane] * centroid_scales[lane] * query.step);
                    centroid_norms[lane] += norms[lane];
                }
            }
            for lane in 0..COUNT {
                centroid_distances[lane] += distances[lane];
                variances[lane] += errors[lane].get_variance() * distances[lane].abs();
            }
            if has_bias {
                for lane in 0..COUNT {
                    let bias =
                        bias_fractions[lane] * errors[lane].get_max_bias() * distances[lane].abs().sqrt();
                    biases[lane] += if bias_fractions[lane] > 0.0 { bias } else { 0.0 };
                }
            }
            if let Some(band) = heavy_bands.next_if(|heavy_band| heavy_band.index == band) {
                for lane in 0..COUNT {
                    spectral_biases[lane] += self.compute_spectral_bias(band, errors[lane], tolerance);
                }
            }
        }
        let scales = level.gather_scales(blocks, band_count);
        let [_, offset_steps, factor_steps] = scales;
        let (errors, query_norm) = (self.errors, query.squared_norm.sqrt());
        let code_deviation = terms.max_code_norm / (3.0 * query.values.len() as f32).sqrt();
        let [mut error_slopes, mut error_floors] = [[0.0; COUNT]; 2];
        for lane in 0..COUNT {
            centroid_distances[lane] = f32::max(centroid_distances[lane], 0.0);
            let centroid_gap = centroid_distances[lane].sqrt();
            let bias =
                f32::max(biases[lane], fraction * spectral_biases[lane] * centroid_gap.min(query_norm));
            // Query rounding changes the distance to the centroid by `2 |c| step / sqrt(12)`.
            let centroid_error = 0.58 * query.step * f32::sqrt(centroid_norms[lane]);
            let displacement = errors.compute_displacement(centroid_gap);
            let rounding_error = displacement * (centroid_gap + displacement) + f32::MIN_POSITIVE;
            let compaction_error =
                2.0 * errors.coordinate_error * centroid_gap + errors.squared_compaction_error;
            error_slopes[lane] = (variances[lane] + bias * bias).sqrt() + displacement * code_deviation;
            // A 16-bit factor is off by up to half a step, and `|<q, y>| <= |q| |y|`. Five errors cover that product.
            let max_dot = query_norm * terms.max_code_norm;
            let scalar_error =
                offset_steps[lane] + factor_steps[lane] * (0.1 * max_dot + 0.5 * error_slopes[lane]);
            error_floors[lane] = centroid_error + rounding_error + compaction_error + scalar_error;
        }
        TermColumns { scales, centroid_distances, step: terms.step, error_slopes, error_floors }
    }
}
