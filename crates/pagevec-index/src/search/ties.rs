//! The distances that an approximate search treats as equal. See `journal/bugs/noisy-copies-stop-flushes.md`.
//!
//! *Noisy copies* are the rows of a block that differ only by rounding, as embeddings of one text do. No code can
//! separate them, so the search gives them equal estimates and treats them like identical rows, provided that their
//! distances from the query also differ only by rounding.

use bytemuck::{Pod, Zeroable};
use pagevec_vector::{Estimate, Scanner};
use serde::{Deserialize, Serialize};

use super::SearchParameters;
use crate::Metric;

/// Squared distances within this fraction are always equal. It is a few `f32` rounding steps.
const TIE_TOLERANCE: f32 = 4e-7;
/// The largest radius of a block of noisy copies, relative to the norm of the query.
const MAX_RELATIVE_COPY_RADIUS: f32 = 2e-4;

/// Returns the difference up to which any two squared distances near `squared_distance` are equal.
pub fn compute_tie_tolerance(metric: Metric, squared_distance: f32) -> f32 {
    match metric {
        Metric::Cosine => TIE_TOLERANCE * squared_distance.max(1.0),
        // A positive tolerance ends the search at distance 0. Subnormal distances are distinct, so it is the smallest one.
        Metric::EuclideanSquared if squared_distance == 0.0 => 0f32.next_up(),
        Metric::EuclideanSquared => TIE_TOLERANCE * squared_distance,
    }
}

/// Returns about the norm of an embedding. It ignores a common offset and large components such as timestamps, and is 0
/// for up to four components, since small differences between such vectors are meaningful.
pub fn estimate_robust_norm(vector: &[f32]) -> f32 {
    /// The lower quartile of the magnitude of a unit Gaussian.
    const GAUSSIAN_QUARTILE: f32 = 0.32;
    let mut values: Vec<f32> = vector.iter().copied().filter(|&value| value != 0.0).collect();
    let Some(last_index) = values.len().checked_sub(1) else { return 0.0 };
    let median = *values.select_nth_unstable_by(last_index / 2, f32::total_cmp).1;
    values.iter_mut().for_each(|value| *value = (*value - median).abs());
    let quartile = *values.select_nth_unstable_by(last_index / 4, f32::total_cmp).1;
    quartile / GAUSSIAN_QUARTILE * (values.len() as f32).sqrt()
}

/// Returns the largest radius of a block of noisy copies in a search for `vector`.
pub(super) fn compute_max_copy_radius(metric: Metric, vector: &[f32]) -> f32 {
    MAX_RELATIVE_COPY_RADIUS * if metric == Metric::Cosine { 1.0 } else { estimate_robust_norm(vector) }
}

/// What distinguishes a noisy copy from an identical row. All fields are 0 for other rows.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct CopyNoise {
    /// The difference up to which the squared distances of the copies are equal.
    pub tolerance: f32,
    /// Orders the copies with equal estimates, as far as their codes can.
    pub rank: u32,
}

impl CopyNoise {
    /// Rounds the estimate of `row` to a grid, if its block of `radius` holds noisy copies.
    #[inline]
    pub fn round_estimate(
        row: &mut Estimate,
        radius: f32,
        parameters: &SearchParameters,
        scanner: &Scanner,
    ) -> Self {
        const RANKS_PER_STEP: f32 = 16.0;
        let distance = row.squared_distance.max(0.0).sqrt();
        if radius == 0.0
            || radius > parameters.max_copy_radius
            || radius > scanner.compute_resolution(distance)
        {
            return Self::default();
        }
        // Half of the standard deviation of the squared distances in the block.
        let spread = radius * (distance + radius) / (scanner.get_dimension() as f32).sqrt();
        if spread > parameters.max_copy_spread.max(TIE_TOLERANCE * row.squared_distance) {
            return Self::default();
        }
        // A power of two of 2 to 4 errors. No other step has the same cell centers, so equal keys sort next to each other.
        let step = f32::from_bits((4.0 * row.error).to_bits() & f32::INFINITY.to_bits());
        let position = row.squared_distance.max(row.first_pass_bound + 0.5 * step).max(0.0) / step;
        (row.squared_distance, row.error) = ((position.floor() + 0.5) * step, 0.4 * step);
        Self {
            tolerance: 8.0 * radius * (distance + radius),
            rank: (RANKS_PER_STEP * position.fract()) as u32,
        }
    }

    pub fn is_copy(&self) -> bool {
        self.tolerance > 0.0
    }
}
