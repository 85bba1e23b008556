//! Allocates bit planes to bands by reverse water-filling. See `journal/spectral-codes.md`.
//!
//! A *plane* is one bit for each dimension of one band. Successive planes of a band halve the step of a uniform
//! quantizer, and planes are ordered by the error that they remove, so every prefix is a narrower code. A *level*
//! is a prefix for which rows have scalars.
//!
//! The order of fields and variants is the stored format: see `docs/internals/format.md`.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use super::MAX_BAND_COUNT;
use super::rotation::{BAND_DIMENSION, get_rotated_dimension};
use crate::PodVec;

/// The first pass, and one level for each [`CodeWidth`].
pub(super) const MAX_LEVEL_COUNT: usize = 4;
/// By bit count, the mean squared error of the best uniform quantizer for a unit Gaussian.
pub(super) const DISTORTIONS: [f32; 8] = [1.0, 0.363, 0.119, 0.0374, 0.0115, 0.0035, 0.001_04, 0.0003];
/// By bit count, about a quarter of the range of that quantizer.
const FIRST_STEPS: [f32; 8] = [0.0, 0.8, 1.0, 1.18, 1.36, 1.54, 1.72, 1.9];
/// The error of a band without planes is not random, so the band's first plane counts this many times.
const FIRST_PLANE_PRIORITY: f32 = 5.0;
/// Queries are assumed to spread this fraction of their variance evenly, and the rest as the rows do.
const QUERY_FLATNESS: f32 = 0.15;
/// The first pass has the fewest planes that explain this fraction of the variance, as 1 bit per dimension does.
const FIRST_PASS_VARIANCE_FRACTION: f32 = 0.62;
/// The largest step. It leaves room for weights above it.
const MAX_STEP: f32 = 160.0;

/// The mean number of bits per dimension of the codes that are in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CodeWidth {
    /// 1 bit.
    Narrow,
    /// 1.5 bits.
    Medium,
    /// 2 bits.
    #[default]
    Full,
}

impl CodeWidth {
    /// All widths in ascending order.
    pub const ALL: [Self; 3] = [Self::Narrow, Self::Medium, Self::Full];

    /// Returns the width of 1 or 2 `code_bits` per dimension.
    pub fn from_bits(code_bits: u8) -> Self {
        assert!(matches!(code_bits, 1 | 2), "code_bits must be 1 or 2, not {code_bits}");
        if code_bits == 1 { Self::Narrow } else { Self::Full }
    }

    /// Returns the mean number of bits per dimension.
    pub fn get_bits(self) -> f64 {
        1.0 + 0.5 * f64::from(self as u8)
    }

    /// Returns the bytes of the planes of one row, for input vectors of `dimension`.
    pub fn get_row_bytes(self, dimension: usize) -> usize {
        self.count_planes(get_rotated_dimension(dimension) / BAND_DIMENSION) * BAND_DIMENSION / 8
    }

    pub(super) fn count_planes(self, band_count: usize) -> usize {
        band_count * (2 + self as usize) / 2
    }

    /// Returns the ascending plane counts of the levels up to this width.
    pub(super) fn list_plane_counts(self, band_count: usize, first_pass_plane_count: usize) -> Vec<usize> {
        let mut counts = vec![first_pass_plane_count];
        counts.extend(Self::ALL[..=self as usize].iter().map(|width| width.count_planes(band_count)));
        counts.dedup();
        counts
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Plane {
    pub band: u8,
    /// The bit is the sign of what earlier planes left of a coordinate, which then moves toward zero by this.
    pub step: u8,
    /// Per level, what the bit adds to or subtracts from the code vector.
    pub weights: [u8; MAX_LEVEL_COUNT],
}

/// The planes of a code.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct BitAllocation {
    pub planes: PodVec<Plane>,
    /// A residual is scaled to this norm before it is quantized.
    pub norm: f32,
    /// The planes that narrowing has removed, which [`Self::compute_spectrum`] still needs.
    #[serde(skip)]
    pub removed_planes: Vec<Plane>,
}

impl BitAllocation {
    /// Returns the allocation for bands of equal variance, with levels of `plane_counts`.
    pub fn create_uniform(band_count: usize, plane_counts: &[usize]) -> Self {
        const DEVIATION: u8 = 10;
        const MEAN_MAGNITUDE: u8 = 8;
        let create_plane = |index: usize| {
            let step = if index < band_count { DEVIATION } else { DEVIATION / 2 };
            let mut weights = [0; MAX_LEVEL_COUNT];
            for (weight, &plane_count) in weights.iter_mut().zip(plane_counts) {
                let is_only_plane = index < band_count && index + band_count >= plane_count;
                *weight = if is_only_plane { MEAN_MAGNITUDE } else { step };
            }
            Plane { band: (index % band_count) as u8, step, weights }
        };
        Self {
            planes: (0..plane_counts[plane_counts.len() - 1]).map(create_plane).collect(),
            norm: f32::from(DEVIATION) * ((band_count * BAND_DIMENSION) as f32).sqrt(),
            removed_planes: Vec::new(),
        }
    }

    /// Returns each band's fraction of the variance that the allocation was fitted to, unless the band has no plane.
    pub fn compute_spectrum(&self, band_count: usize) -> [Option<f32>; MAX_BAND_COUNT] {
        let compute_variance = |band: usize| {
            let planes = self.planes.iter().chain(&self.removed_planes);
            let mut planes = planes.filter(|plane| usize::from(plane.band) == band);
            let step = f32::from(planes.next()?.step) / FIRST_STEPS.get(1 + planes.count())? / self.norm;
            Some(BAND_DIMENSION as f32 * step * step)
        };
        let mut variances = [None; MAX_BAND_COUNT];
        (0..band_count).for_each(|band| variances[band] = compute_variance(band));
        let coded_sum: f32 = variances.iter().flatten().sum();
        for variance in &mut variances[..band_count] {
            *variance = variance.filter(|value| value.is_normal()).map(|value| value / coded_sum.max(1.0));
        }
        variances
    }

    /// Like `clone_from`, which the derived implementation does with new buffers.
    pub fn copy_from(&mut self, other: &Self) {
        self.planes.0.clone_from(&other.planes);
        self.norm = other.norm;
        self.removed_planes.clone_from(&other.removed_planes);
    }

    /// Returns the allocation for bands with these `variances`, which sum to 1, and the plane counts of its levels.
    pub fn fit(variances: &[f32], width: CodeWidth) -> (Self, Vec<usize>) {
        let band_count = variances.len();
        let (mut bit_counts, mut order) = (vec![0; band_count], Vec::new());
        let (mut explained_variance, mut first_pass_plane_count) = (0.0, 0);
        for _ in 0..width.count_planes(band_count) {
            let get_reduction = |band: usize| {
                variances[band] * (DISTORTIONS[bit_counts[band]] - DISTORTIONS[bit_counts[band] + 1])
            };
            // The error of a band is multiplied by the query, which has about the same spectrum.
            let get_gain = |band: usize| {
                let query_variance =
                    (1.0 - QUERY_FLATNESS) * variances[band] + QUERY_FLATNESS / band_count as f32;
                get_reduction(band)
                    * query_variance
                    * if bit_counts[band] == 0 { FIRST_PLANE_PRIORITY } else { 1.0 }
            };
            let band = (0..band_count)
                .filter(|&band| bit_counts[band] + 1 < DISTORTIONS.len())
                .min_by(|&left, &right| get_gain(right).total_cmp(&get_gain(left)))
                .expect("the mean bit count is below the maximum");
            first_pass_plane_count += usize::from(explained_variance < FIRST_PASS_VARIANCE_FRACTION);
            explained_variance += get_reduction(band);
            order.push((band, bit_counts[band]));
            bit_counts[band] += 1;
        }
        let plane_counts = width.list_plane_counts(band_count, first_pass_plane_count.min(band_count));
        let get_first_step = |band: usize| FIRST_STEPS[bit_counts[band]] * variances[band].sqrt();
        let scale = MAX_STEP / (0..band_count).map(get_first_step).fold(0.0, f32::max);
        let create_plane = |&(band, bit): &(usize, usize)| {
            let step = (scale * get_first_step(band) / (1 << bit) as f32).round();
            let mut weights = [0; MAX_LEVEL_COUNT];
            for (weight, &plane_count) in weights.iter_mut().zip(&plane_counts) {
                let bit_count = order[..plane_count].iter().filter(|plane| plane.0 == band).count();
                *weight = (step * compute_gain(FIRST_STEPS[bit_counts[band]], bit_count)).round() as u8;
            }
            Plane { band: band as u8, step: step as u8, weights }
        };
        let planes = order.iter().map(create_plane).collect();
        (
            Self { planes, norm: scale * (BAND_DIMENSION as f32).sqrt(), removed_planes: Vec::new() },
            plane_counts,
        )
    }
}

/// Returns the factor that makes the code of a unit Gaussian unbiased, if it has `bit_count` planes from `first_step`.
fn compute_gain(first_step: f32, bit_count: usize) -> f32 {
    let (mut variance, mut covariance) = (0.0, f32::EPSILON);
    for value in (0..256).map(|index| (index as f32 + 0.5) / 64.0) {
        // The limit definition of the exponential rounds equally on every platform.
        let density = (0..8).fold(1.0 - value * value / 512.0, |power, _| power * power);
        let code = (0..bit_count)
            .fold(0.0, |code, bit| code + (first_step / (1 << bit) as f32).copysign(value - code));
        variance += density * value * value;
        covariance += density * code * value;
    }
    variance / covariance
}
