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
        let mut query = Self::create_empty(cpu);
        query.set_vector(rotated, origin);
        query
    }

    pub(super) fn create_empty(cpu: Cpu) -> Self {
        let band_sums = [0; MAX_BAND_COUNT];
        Self { centered: Vec::new(), squared_norm: 0.0, values: Vec::new(), band_sums, step: 0.0, cpu }
    }

    /// Like [`Self::new`], in the existing buffers.
    pub(super) fn set_vector(&mut self, rotated: &[f32], origin: &[f32]) {
        rotated.clone_into(&mut self.centered);
        self.quantize_centered(origin);
    }

    /// Subtracts `origin` from `centered`, and derives the other fields from it.
    pub(super) fn quantize_centered(&mut self, origin: &[f32]) {
        self.values.resize(self.centered.len(), 0);
        let centered = &mut self.centered[..];
        let values = &mut self.values[..];
        let band_sums = &mut self.band_sums;
        self.step = self.cpu.vectorize(
            #[inline(always)]
            move || {
                centered.iter_mut().zip(origin).for_each(|(value, origin)| *value -= origin);
                // Non-negative floats order like their bits, and an integer maximum vectorizes.
                let maximum = centered.iter().map(|value| value.abs().to_bits()).fold(0, u32::max);
                let step = (f32::from_bits(maximum) / MAX_VALUE).max(f32::MIN_POSITIVE);
                let inverse_step = 1.0 / step;
                for (value, centered) in values.iter_mut().zip(centered) {
                    *value = round_to_integer(*centered * inverse_step).clamp(-126, 126) as i8;
                }
                for (sum, band) in band_sums.iter_mut().zip(values.as_chunks::<BAND_DIMENSION>().0) {
                    *sum = band.iter().map(|&value| i16::from(value)).sum();
                }
                step
            },
        );
        self.squared_norm = compute_dot_product(&self.centered, &self.centered);
    }

    /// Replaces `tables` with the lookup tables for sign bits: for every 32 dimensions, the tables of the four low nibbles
    /// and then those of the four high nibbles, 16 entries each.
    pub(super) fn build_tables(&self, tables: &mut Vec<[u8; TABLE_BYTES_PER_WORD]>) {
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
        tables.resize(words.len(), [0; TABLE_BYTES_PER_WORD]);
        self.cpu.vectorize(
            #[inline(always)]
            move || {
                // Opaque to the optimizer, which otherwise replaces the multiplications with many shuffles.
                let signs = *std::hint::black_box(&SIGNS);
                for (word, table) in words.iter().zip(tables) {
                    for (nibble, values) in word.as_chunks::<4>().0.iter().enumerate() {
                        let mut sums = [0i16; 16];
                        // Opaque to the optimizer, which otherwise vectorizes across the tables with many shuffles.
                        for (signs, &value) in signs.iter().zip(std::hint::black_box(values)) {
                            sums.iter_mut()
                                .zip(signs)
                                .for_each(|(sum, sign)| *sum += sign * i16::from(value));
                        }
                        // Rounds half away from zero, so that the rounding errors have no bias.
                        table.as_chunks_mut::<16>().0[nibble % 2 * 4 + nibble / 2] =
                            sums.map(|sum| (((sum + 4 + (sum >> 15)) >> 3) + TABLE_BIAS as i16) as u8);
                    }
                }
            },
        );
    }
}

/// Rounds a value of magnitude below 2^22 to the nearest integer. Unlike an `as` cast, this vectorizes.
#[inline(always)]
pub(super) fn round_to_integer(value: f32) -> i32 {
    const OFFSET: f32 = (3 << 22) as f32;
    (value + OFFSET).to_bits().wrapping_sub(OFFSET.to_bits()) as i32
}
