//! The fixed random rotation that makes every coordinate of a vector about Gaussian.

use std::f32::consts::FRAC_1_SQRT_2;
use std::sync::LazyLock;

use crate::{Cpu, Metric, normalize_vector};

/// Rotated vectors are zero-padded to a multiple of this many dimensions.
pub(super) const DIMENSION_ALIGNMENT: usize = 128;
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
    dimension.next_multiple_of(DIMENSION_ALIGNMENT)
}

/// Maps vectors to the space of the codes, in which both metrics are squared Euclidean distances.
///
/// Each step flips signs at random and applies one constant-geometry Hadamard butterfly. Unlike a whole
/// Hadamard transform, that is orthogonal for any even dimension, so 768 is not padded to 1,024.
#[derive(Clone, Debug)]
pub struct Rotation {
    metric: Metric,
    scratch: Vec<f32>,
}

impl Rotation {
    /// Creates the rotation for vectors of `dimension`, which is at most [`MAX_DIMENSION`].
    pub fn new(metric: Metric, dimension: usize) -> Self {
        assert!((1..=MAX_DIMENSION).contains(&dimension), "dimension {dimension} is out of range");
        Self { metric, scratch: vec![0.0; get_rotated_dimension(dimension)] }
    }

    /// Appends the rotated `vector` to `output`. Under the cosine metric it has unit length.
    pub fn append_rotated(&mut self, vector: &[f32], output: &mut Vec<f32>) {
        let (start, dimension) = (output.len(), self.scratch.len());
        output.extend_from_slice(vector);
        output.resize(start + dimension, 0.0);
        let output = &mut output[start..];
        if self.metric == Metric::Cosine {
            normalize_vector(output);
        }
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
