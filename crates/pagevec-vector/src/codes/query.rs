//! The integer form of a query that the kernels consume.

use super::MAX_BAND_COUNT;
use super::kernels::TABLE_BYTES_PER_WORD;
use super::rotation::BAND_DIMENSION;
use crate::{Cpu, compute_dot_product};

/// Largest magnitude of a quantized coordinate; keeps every lookup table entry within 7 bits.
const MAX_VALUE: f32 = 126.0;
/// A table entry is a signed sum of four coordinates divided by `TABLE_DIVISOR`, plus `TABLE_BIAS`.
pub(super) const TABLE_DIVISOR: i32 = 8;
pub(super) const TABLE_BIAS: i32 = 64;

/// A rotated query, relative to some origin, quantized to 8 bits per coordinate.
#[derive(Clone, Debug)]
pub struct QuantizedQuery {
    /// The query minus the origin, before quantization.
    pub(super) centered: Vec<f32>,
    pub(super) squared_norm: f32,
    pub(super) values: Vec<i8>,
    /// The sum of `values` in each band.
    pub(super) band_sums: [i16; MAX_BAND_COUNT],
    /// The size of one unit of `values`.
    pub(super) step: f32,
    pub(super) cpu: Cpu,
}

impl QuantizedQuery {
    /// Quantizes `rotated - origin`. An empty `origin` stands for zero.
    pub fn new(rotated: &[f32], origin: &[f32], cpu: Cpu) -> Self {
        let mut centered = rotated.to_vec();
        let mut values = vec![0i8; rotated.len()];
        let mut band_sums = [0; MAX_BAND_COUNT];
        let step = cpu.vectorize(
            #[inline(always)]
            || {
                centered.iter_mut().zip(origin).for_each(|(value, origin)| *value -= origin);
                // Non-negative floats order like their bits, and an integer maximum vectorizes.
                let maximum = centered.iter().map(|value| value.abs().to_bits()).max().unwrap_or(0);
                let step = (f32::from_bits(maximum) / MAX_VALUE).max(f32::MIN_POSITIVE);
                let inverse_step = 1.0 / step;
                for (value, centered) in values.iter_mut().zip(&centered) {
                    *value = round_to_integer(centered * inverse_step).clamp(-126, 126) as i8;
                }
                for (sum, band) in band_sums.iter_mut().zip(values.as_chunks::<BAND_DIMENSION>().0) {
                    *sum = band.iter().map(|&value| i16::from(value)).sum();
                }
                step
            },
        );
        Self {
            squared_norm: compute_dot_product(&centered, &centered),
            centered,
            values,
            band_sums,
            step,
            cpu,
        }
    }

    /// Returns the lookup tables for sign bits: for every 32 dimensions, the tables of the four low nibbles
    /// and then those of the four high nibbles, 16 entries each.
    pub(super) fn build_tables(&self) -> Vec<[u8; TABLE_BYTES_PER_WORD]> {
        const SIGNS: [[i16; 16]; 4] = {
            let mut signs = [[0; 16]; 4];
            let mut index = 0;
            while index < 64 {
                signs[index / 16][index % 16] = 2 * (((index % 16) >> (index / 16)) & 1) as i16 - 1;
                index += 1;
            }
            signs
        };
        let (words, _) = self.values.as_chunks::<32>();
        let mut tables = vec![[0; TABLE_BYTES_PER_WORD]; words.len()];
        self.cpu.vectorize(
            #[inline(always)]
            || {
                for (word, table) in words.iter().zip(&mut tables) {
                    let mut sums = [[0i16; 16]; 8];
                    for (nibble, values) in word.as_chunks::<4>().0.iter().enumerate() {
                        sums[nibble % 2 * 4 + nibble / 2] = std::array::from_fn(|entry| {
                            (0..4).map(|bit| SIGNS[bit][entry] * i16::from(values[bit])).sum()
                        });
                    }
                    for (entry, sum) in table.iter_mut().zip(std::hint::black_box(&sums).as_flattened()) {
                        // Rounds half away from zero, so that the rounding errors have no bias.
                        *entry = (((sum + 4 + (sum >> 15)) >> 3) + TABLE_BIAS as i16) as u8;
                    }
                }
            },
        );
        tables
    }
}

/// Rounds a value of magnitude below 2^22 to the nearest integer. Unlike an `as` cast, this vectorizes.
#[inline(always)]
pub(super) fn round_to_integer(value: f32) -> i32 {
    const OFFSET: f32 = (3 << 22) as f32;
    (value + OFFSET).to_bits().wrapping_sub(OFFSET.to_bits()) as i32
}
