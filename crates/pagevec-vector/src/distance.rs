//! Distances between full-precision vectors, summed in a fixed order.

use std::ops::{Add, AddAssign};

use serde::{Deserialize, Serialize};

use crate::{Cpu, InstructionSet};

/// Independent partial sums per reduction. The count is part of the result's definition.
pub const LANE_COUNT: usize = 32;

/// The distance function of a namespace.
///
/// The order of variants is the stored format: see `docs/internals/format.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Metric {
    /// One minus the cosine similarity. Vectors need not be normalized, but must not be zero.
    #[serde(rename = "cosine_distance")]
    Cosine,
    /// The sum of squared differences.
    #[serde(rename = "euclidean_squared")]
    EuclideanSquared,
}

impl Metric {
    /// Returns the exact distance between two vectors of equal dimension.
    pub fn compute_distance(self, left: &[f32], right: &[f32]) -> f32 {
        ExactScorer::new(self, left).compute_distance(bytemuck::cast_slice(right))
    }
}

/// Computes exact distances from one query. Sums are in `f64`, so the result is the rounded true value.
#[derive(Clone, Debug)]
pub struct ExactScorer {
    metric: Metric,
    query: Vec<f64>,
    query_squared_norm: f64,
    cpu: Cpu,
}

impl ExactScorer {
    /// Prepares `query` for scoring under `metric`.
    pub fn new(metric: Metric, query: &[f32]) -> Self {
        Self::with_cpu(metric, query, Cpu::detect())
    }

    fn with_cpu(metric: Metric, query: &[f32], cpu: Cpu) -> Self {
        let query: Vec<f64> = query.iter().map(|&value| f64::from(value)).collect();
        let query_squared_norm = sum_terms(&query, &query, |left, right| left * right);
        Self { metric, query, query_squared_norm, cpu }
    }

    /// Returns the distance to a vector given as little-endian `f32` bytes of any alignment.
    pub fn compute_distance(&self, vector_bytes: &[u8]) -> f32 {
        let (vector, _) = vector_bytes.as_chunks::<4>();
        self.cpu.vectorize(
            #[inline(always)]
            || match self.metric {
                Metric::Cosine => {
                    let (dot, squared_norm) = match self.cpu.get_instruction_set() {
                        InstructionSet::Portable => {
                            sum_products(&self.query, vector, |left, right, sum| left * right + sum)
                        }
                        _ => sum_products(&self.query, vector, f64::mul_add),
                    };
                    (1.0 - dot / (squared_norm * self.query_squared_norm).sqrt()).clamp(0.0, 2.0) as f32
                }
                Metric::EuclideanSquared => {
                    sum_terms(&self.query, vector, |query, row| (query - widen(row)) * (query - widen(row)))
                        .min(f64::from(f32::MAX)) as f32
                }
            },
        )
    }
}

/// Returns the dot product in `f32` arithmetic.
#[inline]
pub fn compute_dot_product(left: &[f32], right: &[f32]) -> f32 {
    Cpu::detect().vectorize(
        #[inline(always)]
        || sum_terms(left, right, |left, right| left * right),
    )
}

/// Returns the squared Euclidean distance in `f32` arithmetic.
#[inline]
pub fn compute_squared_distance(left: &[f32], right: &[f32]) -> f32 {
    Cpu::detect().vectorize(
        #[inline(always)]
        || sum_terms(left, right, |left, right| (left - right) * (left - right)),
    )
}

/// Scales `vector` to unit length, without overflow or underflow. A zero vector stays zero.
pub fn normalize_vector(vector: &mut [f32]) {
    Cpu::detect().vectorize(
        #[inline(always)]
        || {
            let squared_norm = sum_terms(vector, vector, |value, _| f64::from(value) * f64::from(value));
            if squared_norm > 0.0 {
                let scale = 1.0 / squared_norm.sqrt();
                for value in vector {
                    *value = (f64::from(*value) * scale) as f32;
                }
            }
        },
    )
}

#[inline(always)]
fn widen(bytes: [u8; 4]) -> f64 {
    f32::from_le_bytes(bytes).into()
}

/// Returns `<query, vector>` and `<vector, vector>` in one pass, in the order of [`sum_terms`].
///
/// The product of two `f32` values is exact in `f64`, so it does not matter whether `multiply_add` is fused.
#[inline(always)]
fn sum_products(
    query: &[f64],
    vector: &[[u8; 4]],
    multiply_add: impl Fn(f64, f64, f64) -> f64,
) -> (f64, f64) {
    assert_eq!(query.len(), vector.len(), "vectors must have equal dimensions");
    let (query_chunks, query_tail) = query.as_chunks::<LANE_COUNT>();
    let (vector_chunks, vector_tail) = vector.as_chunks::<LANE_COUNT>();
    let (mut dots, mut squares) = ([0.0; LANE_COUNT], [0.0; LANE_COUNT]);
    for (query, vector) in query_chunks.iter().zip(vector_chunks) {
        for lane in 0..LANE_COUNT {
            let value = widen(vector[lane]);
            dots[lane] = multiply_add(query[lane], value, dots[lane]);
            squares[lane] = multiply_add(value, value, squares[lane]);
        }
    }
    let tail = query_tail.iter().zip(vector_tail).map(|(&query, &value)| (query, widen(value)));
    let (dot, square) =
        tail.fold((0.0, 0.0), |(dot, square), (query, value)| (dot + query * value, square + value * value));
    (add_lanes(dots) + dot, add_lanes(squares) + square)
}

/// Sums `term` over pairs of elements: element `i` goes to lane `i % LANE_COUNT`, then lanes add pairwise.
#[inline(always)]
pub fn sum_terms<L: Copy, R: Copy, T>(left: &[L], right: &[R], term: impl Fn(L, R) -> T) -> T
where
    T: Copy + Default + Add<Output = T> + AddAssign,
{
    assert_eq!(left.len(), right.len(), "vectors must have equal dimensions");
    let (left_chunks, left_tail) = left.as_chunks::<LANE_COUNT>();
    let (right_chunks, right_tail) = right.as_chunks::<LANE_COUNT>();
    let mut lanes = [T::default(); LANE_COUNT];
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        for lane in 0..LANE_COUNT {
            lanes[lane] += term(left[lane], right[lane]);
        }
    }
    let mut tail = T::default();
    for (&left, &right) in left_tail.iter().zip(right_tail) {
        tail += term(left, right);
    }
    add_lanes(lanes) + tail
}

#[inline(always)]
fn add_lanes<T: Copy + Add<Output = T>>(lanes: [T; LANE_COUNT]) -> T {
    // Opaque to the optimizer, which otherwise narrows the loop's vectors to suit the reduction.
    let lanes = std::hint::black_box(lanes);
    let half: [T; 16] = std::array::from_fn(|lane| lanes[lane] + lanes[lane + 16]);
    let quarter: [T; 8] = std::array::from_fn(|lane| half[lane] + half[lane + 8]);
    let eighth: [T; 4] = std::array::from_fn(|lane| quarter[lane] + quarter[lane + 4]);
    (eighth[0] + eighth[2]) + (eighth[1] + eighth[3])
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn exact_distances_match_a_reference_on_every_instruction_set(
            pairs in prop::collection::vec((0.01f32..1.0, -1.0f32..1.0), 1..900),
            exponent in -60i32..50,
        ) {
            let scale = 2f32.powi(exponent);
            let (left, right): (Vec<f32>, Vec<f32>) = pairs.iter().map(|(a, b)| (a * scale, b * scale)).unzip();
            let sum = |term: fn(f64, f64) -> f64| -> f64 {
                left.iter().zip(&right).map(|(&a, &b)| term(a.into(), b.into())).sum()
            };
            let cosine = 1.0 - sum(|a, b| a * b) / (sum(|a, _| a * a) * sum(|_, b| b * b)).sqrt();
            let euclidean = sum(|a, b| (a - b) * (a - b));
            for (metric, expected) in [(Metric::Cosine, cosine), (Metric::EuclideanSquared, euclidean)] {
                let distance = metric.compute_distance(&left, &right);
                prop_assert!((f64::from(distance) - expected).abs() <= 2e-7 * expected.max(1.0));
                for cpu in Cpu::list_supported() {
                    let scorer = ExactScorer::with_cpu(metric, &left, cpu);
                    prop_assert_eq!(scorer.compute_distance(bytemuck::cast_slice(&right)), distance);
                }
            }
        }
    }
}
