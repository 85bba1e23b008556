//! Approximations built from correctly rounded operations, since the platform's `exp` and `ln` may differ
//! between machines in the last bit.

use std::f32::consts::{LN_2, LOG2_E};

/// Returns `e^x` within 0.02%, for `x` clamped to ±60.
#[inline(always)]
pub fn compute_exponential(x: f32) -> f32 {
    // Adding this rounds to an integer in the low bits. Unlike an `as` cast, that vectorizes.
    let rounding_offset = f32::EPSILON.recip();
    let shifted = x.clamp(-60.0, 60.0) * LOG2_E + 127.0;
    let exponent = (shifted - 0.5) + rounding_offset;
    let fraction = shifted - (exponent - rounding_offset);
    f32::from_bits(exponent.to_bits() << 23)
        * (1.0 + fraction * (0.695_43 + fraction * (0.226_94 + fraction * 0.077_38)))
}

/// Returns the natural logarithm of a positive `x` within 0.001.
#[inline(always)]
pub fn compute_logarithm(x: f32) -> f32 {
    let exponent = (x.to_bits() >> 23) as i32 - 127;
    let fraction = f32::from_bits((x.to_bits() & 0x7F_FFFF) | (127 << 23)) - 1.0;
    (exponent as f32 + fraction * (1.424_59 + fraction * (-0.589_2 + fraction * 0.165_38))) * LN_2
}

/// Returns the probability that a unit Gaussian is below `z`, within 0.001.
#[inline]
pub fn compute_normal_probability(z: f32) -> f32 {
    1.0 / (1.0 + compute_exponential(-z * (1.5976 + 0.070_566 * z * z)))
}

/// Returns a key whose integer order is the order of the floats.
#[inline]
pub fn get_sort_key(value: f32) -> i32 {
    let bits = value.to_bits() as i32;
    bits ^ ((bits >> 31) & i32::MAX)
}

/// Returns a key that orders by `value`, and then by `index`, which is below 2^32.
#[inline]
pub fn pack_sort_key(value: f32, index: usize) -> i64 {
    (i64::from(get_sort_key(value)) << 32) | index as i64
}

/// Keeps the `count` items with the smallest keys, in ascending order. Keys must be distinct.
pub fn keep_smallest<T, K: Ord>(items: &mut Vec<T>, count: usize, get_key: impl Fn(&T) -> K) {
    if items.len() > count {
        items.select_nth_unstable_by_key(count, &get_key);
        items.truncate(count);
    }
    items.sort_unstable_by_key(get_key);
}

/// Takes pairs of an index and a value, and returns the indexes of the `count` smallest values, smallest first.
pub fn list_smallest(values: impl Iterator<Item = (usize, f32)>, count: usize) -> Vec<usize> {
    let mut keys = values.map(|(index, value)| pack_sort_key(value, index)).collect();
    keep_smallest(&mut keys, count, |&key| key);
    keys.into_iter().map(|key| key as u32 as usize).collect()
}

/// Removes and returns the `items` at the ascending `indexes`. That changes the order of the others.
pub fn remove_indexes<T>(items: &mut Vec<T>, indexes: &[usize]) -> Vec<T> {
    let mut removed: Vec<T> = indexes.iter().rev().map(|&index| items.swap_remove(index)).collect();
    removed.reverse();
    removed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn approximations_are_within_their_stated_errors() {
        for x in (-4_000..4_000).map(|step| step as f32 / 100.0) {
            assert!((compute_exponential(x) / x.exp() - 1.0).abs() < 2e-4, "exp({x})");
            assert!((compute_logarithm(x.exp()) - x).abs() < 1e-3, "ln(exp({x}))");
        }
        for (z, expected) in [(0.0, 0.5), (1.0, 0.8413), (-2.0, 0.0228), (f32::INFINITY, 1.0), (-1e20, 0.0)] {
            assert!((compute_normal_probability(z) - expected).abs() < 1e-3, "probability({z})");
        }
    }
}
