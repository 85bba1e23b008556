//! Symmetric 8-bit quantization.

use crate::Cpu;

/// Rounds the finite `values` to `codes` in `-127..=127` and returns the scale, so that each value is about
/// `scale * code`. The scale is 0 if all values are zero or too small for it to be a normal `f32`.
pub fn quantize_vector(values: &[f32], codes: &mut [i8]) -> f32 {
    assert_eq!(values.len(), codes.len(), "values and codes must have equal lengths");
    Cpu::detect().vectorize(
        #[inline(always)]
        || {
            // Magnitudes order like their bit patterns, and an integer maximum vectorizes.
            let max_magnitude =
                f32::from_bits(values.iter().map(|value| value.abs().to_bits()).fold(0, u32::max));
            let scale = max_magnitude / 127.0;
            if !scale.is_normal() {
                codes.fill(0);
                return 0.0;
            }
            // Adding 1.5 * 2^23 leaves the value, rounded to an integer, in the low mantissa bits.
            let inverse_scale = 1.0 / scale;
            for (code, value) in codes.iter_mut().zip(values) {
                *code = (value * inverse_scale + 12_582_912.0).to_bits() as i8;
            }
            scale
        },
    )
}
