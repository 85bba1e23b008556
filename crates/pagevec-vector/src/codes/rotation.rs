//! The fixed random rotation that makes every coordinate of a vector about Gaussian.

use std::f32::consts::FRAC_1_SQRT_2;
use std::sync::LazyLock;

use crate::{Cpu, Metric, compute_dot_product};

/// Rotated vectors are zero-padded to whole *bands* of this many dimensions.
pub(super) const BAND_DIMENSION: usize = 128;
/// The largest supported vector dimension.
pub const MAX_DIMENSION: usize = 4_096;
/// Offset between the windows of `SIGNS` that consecutive steps use.
const SIGN_STRIDE: usize = 48;
/// The weights of every second butterfly, which also undo the growth by `sqrt(2)` in the one before. With
/// equal weights a sparse vector would rotate onto a few lattice values, which biases the estimates.
const UNEVEN_WEIGHTS: (f32, f32) = (0.8 * FRAC_1_SQRT_2, 0.6 * FRAC_1_SQRT_2);
const MAX_STEP_COUNT: usize = 2 * MAX_DIMENSION.ilog2() as usize;

/// Pseudo-random `+1` and `-1` values from SplitMix64. They are part of the stored format.
static SIGNS: LazyLock<Vec<f32>> = LazyLock::new(|| {
    let draw_sign = |index: u64| {
        let state = index.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let state = (state ^ (state >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let state = (state ^ (state >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        if state >> 63 == 0 { 1.0 } else { -1.0 }
    };
    (1..=(MAX_DIMENSION + MAX_STEP_COUNT * SIGN_STRIDE) as u64).map(draw_sign).collect()
});

/// Returns the dimension of a rotated vector.
pub fn get_rotated_dimension(dimension: usize) -> usize {
    dimension.next_multiple_of(BAND_DIMENSION)
}

pub(super) fn is_rotated_dimension(dimension: usize) -> bool {
    (1..=MAX_DIMENSION).contains(&dimension) && dimension.is_multiple_of(BAND_DIMENSION)
}

/// Returns the squared norm of each band of `rotated`.
pub(super) fn list_band_norms(rotated: &[f32]) -> impl Iterator<Item = f32> {
    rotated.chunks(BAND_DIMENSION).map(|band| compute_dot_product(band, band))
}

/// Returns the sums of [`list_band_norms`] over the row-major `rows`.
pub(super) fn sum_band_norms(rows: &[f32], dimension: usize) -> Vec<f32> {
    let mut sums = vec![0.0; dimension / BAND_DIMENSION];
    for row in rows.chunks_exact(dimension) {
        sums.iter_mut().zip(list_band_norms(row)).for_each(|(sum, norm)| *sum += norm);
    }
    sums
}

/// A pseudo-random orthogonal map.
///
/// Each step flips signs at random and applies one constant-geometry Hadamard butterfly. Unlike a whole
/// Hadamard transform, that is orthogonal for any even dimension, so 768 is not padded to 1,024.
#[derive(Clone, Debug)]
pub(super) struct Rotation {
    scratch: Vec<f32>,
}

impl Rotation {
    /// Creates the rotation for vectors of `dimension`, which is at most [`MAX_DIMENSION`].
    pub fn new(dimension: usize) -> Self {
        assert!((1..=MAX_DIMENSION).contains(&dimension), "dimension {dimension} is out of range");
        Self { scratch: vec![0.0; get_rotated_dimension(dimension)] }
    }

    /// Appends the rotated `vector` to `output`.
    pub fn append_rotated(&mut self, vector: &[f32], output: &mut Vec<f32>) {
        let (start, dimension) = (output.len(), self.scratch.len());
        output.extend_from_slice(vector);
        output.resize(start + dimension, 0.0);
        let output = &mut output[start..];
        let signs = SIGNS.as_slice();
        Cpu::detect().vectorize(
            #[inline(always)]
            || {
                for pair_index in 0..dimension.next_power_of_two().ilog2() as usize {
                    let signs = &signs[2 * pair_index * SIGN_STRIDE..];
                    apply_butterfly(output, signs, (1.0, 1.0), &mut self.scratch);
                    apply_butterfly(&self.scratch, &signs[SIGN_STRIDE..], UNEVEN_WEIGHTS, output);
                }
            },
        );
    }

    /// Returns the zero-padded vector that rotates to `rotated`.
    pub(super) fn invert_rotation(rotated: &[f32]) -> Vec<f32> {
        let (mut vector, mut input) = (rotated.to_vec(), rotated.to_vec());
        for step in (0..2 * rotated.len().next_power_of_two().ilog2() as usize).rev() {
            std::mem::swap(&mut vector, &mut input);
            let (cosine, sine) = if step % 2 == 0 { (1.0, 1.0) } else { UNEVEN_WEIGHTS };
            let (low, high) = vector.split_at_mut(rotated.len() / 2);
            let inputs = input.as_chunks::<2>().0.iter().zip(&SIGNS[step * SIGN_STRIDE..]);
            for ((low, high), ([first, second], sign)) in low.iter_mut().zip(high).zip(inputs) {
                (*low, *high) = (sign * (cosine * first + sine * second), sine * first - cosine * second);
            }
        }
        vector
    }
}

#[inline(always)]
fn apply_butterfly(input: &[f32], signs: &[f32], (cosine, sine): (f32, f32), output: &mut [f32]) {
    let (low, high) = input.split_at(input.len() / 2);
    let (pairs, _) = output.as_chunks_mut::<2>();
    for (((pair, low), high), sign) in pairs.iter_mut().zip(low).zip(high).zip(signs) {
        let low = low * sign;
        *pair = [cosine * low + sine * high, sine * low - cosine * high];
    }
}

/// Converts a distance under `metric` to the squared distance between the rotated vectors.
pub fn convert_to_squared_distance(metric: Metric, distance: f32) -> f32 {
    match metric {
        Metric::Cosine => 2.0 * distance,
        Metric::EuclideanSquared => distance,
    }
}
