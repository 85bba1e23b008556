//! Encodes blocks of rows.

use super::kernels::{TILE_PADDING, TILE_ROW_COUNT};
use super::{BlockCodes, BlockHeader, CellSummary, ScalarScales};
use crate::distance::sum_terms;
use crate::{Cpu, compute_dot_product};

/// A block is local if its squared radius is below this share of its centroid's squared norm.
const LOCAL_RADIUS_SHARE: f32 = 1.0 / 16.0;
/// Each correction divides the centroid's error by about 9.
const MAX_CORRECTION_COUNT: u32 = 3;
/// The step of the best uniform 4-level quantizer for a unit Gaussian.
const GAUSSIAN_STEP: f32 = 0.9957;

/// One plane of the rows of a block, row-major.
#[derive(Default)]
struct Plane {
    words: Vec<u32>,
    /// The offset and the factor of each row.
    scalars: Vec<(f32, f32)>,
}

impl Plane {
    /// Appends the `bits` of a row and the scalars of the code vector whose elements `get_code` returns.
    #[inline(always)]
    fn push_row(
        &mut self,
        residual: &[f32],
        folded_centroid: &[f32],
        get_bit: impl Fn(f32) -> bool,
        get_code: impl Fn(f32) -> f32,
    ) {
        for values in residual.as_chunks::<32>().0 {
            let bits: [u32; 32] = std::array::from_fn(|bit| u32::from(get_bit(values[bit])) << bit);
            self.words.push(bits.into_iter().fold(0, |word, bit| word | bit));
        }
        self.words.push(0);
        let squared_norm = sum_terms(residual, residual, |value, _| value * value);
        let projection = sum_terms(residual, residual, |value, _| value * get_code(value));
        let centroid_dot = sum_terms(residual, folded_centroid, |value, centroid| centroid * get_code(value));
        let factor = if projection > 0.0 { 2.0 * squared_norm / projection } else { 0.0 };
        self.scalars.push((squared_norm + factor * centroid_dot, factor));
    }

    /// Quantizes the scalars into the last word of each row.
    fn pack_scalars(&mut self, words_per_row: usize) -> ScalarScales {
        let offsets = self.scalars.iter().map(|scalars| scalars.0);
        let minimum_offset = offsets.clone().fold(f32::MAX, f32::min);
        let offset_step = (offsets.fold(f32::MIN, f32::max) - minimum_offset) / 65_535.0;
        let factor_step = self.scalars.iter().map(|scalars| scalars.1).fold(0.0, f32::max) / 65_535.0;
        let quantize = |value: f32, step: f32| u32::from((value / step + 0.5) as u16);
        for (row, (offset, factor)) in self.words.chunks_exact_mut(words_per_row).zip(&self.scalars) {
            row[words_per_row - 1] =
                quantize(offset - minimum_offset, offset_step) | (quantize(*factor, factor_step) << 16);
        }
        ScalarScales { minimum_offset, offset_step, factor_step }
    }
}

impl BlockCodes {
    /// Appends a block of row-major rotated `rows` that `summary` describes.
    pub fn push_block(&mut self, rows: &[f32], summary: &CellSummary) {
        let first_correction = self.corrections.len() as u32;
        let (levels, folded_centroid) = self.push_centroid(summary);
        let mut planes = [Plane::default(), Plane::default()];
        let mut residual = vec![0.0; self.dimension];
        Cpu::detect().vectorize(
            #[inline(always)]
            || {
                for row in rows.chunks_exact(self.dimension) {
                    residual.copy_from_slice(row);
                    for level in &levels {
                        residual.iter_mut().zip(level).for_each(|(value, centroid)| *value -= centroid);
                    }
                    let get_sign = |value: f32| if value >= 0.0 { 1.0 } else { -1.0 };
                    planes[0].push_row(&residual, &folded_centroid, |value| value >= 0.0, get_sign);
                    if self.has_second_plane {
                        // The code is twice the first plane's sign plus the second plane's sign.
                        let variance = compute_dot_product(&residual, &residual) / self.dimension as f32;
                        let step = GAUSSIAN_STEP * variance.sqrt();
                        let get_bit = |value: f32| value >= get_sign(value) * step;
                        let get_code =
                            |value: f32| 2.0 * get_sign(value) + if get_bit(value) { 1.0 } else { -1.0 };
                        planes[1].push_row(&residual, &folded_centroid, get_bit, get_code);
                    }
                }
            },
        );
        let words_per_row = self.get_words_per_row();
        let mut scales = [planes[0].pack_scalars(words_per_row), ScalarScales::default()];
        if self.has_second_plane {
            scales[1] = planes[1].pack_scalars(words_per_row);
            self.second_plane.extend(&planes[1].words);
        }
        let first_row = self.get_row_count();
        self.first_plane.truncate(first_row as usize * words_per_row);
        for tile in planes[0].words.chunks(TILE_ROW_COUNT * words_per_row) {
            for word_index in 0..words_per_row {
                self.first_plane.extend(tile[word_index..].iter().step_by(words_per_row));
            }
        }
        self.first_plane.extend([0; TILE_PADDING]);
        let (row_count, correction_count) = (summary.row_count, levels.len() as u32 - 1);
        self.blocks.push(BlockHeader { first_row, row_count, first_correction, correction_count, scales });
    }

    /// Stores the centroid and its corrections. Returns them decoded, and the centroid to fold into offsets.
    fn push_centroid(&mut self, summary: &CellSummary) -> (Vec<Vec<f32>>, Vec<f32>) {
        let mut levels = vec![self.centroids.push(summary)];
        let mut remainder = summary.clone();
        while levels.len() as u32 <= MAX_CORRECTION_COUNT
            && summary.squared_radius
                < LOCAL_RADIUS_SHARE * compute_dot_product(&remainder.centroid, &remainder.centroid)
        {
            remainder.subtract_origin(&levels[levels.len() - 1]);
            levels.push(self.corrections.push(&remainder));
        }
        let folded_centroid = if levels.len() == 1 { levels[0].clone() } else { vec![0.0; self.dimension] };
        (levels, folded_centroid)
    }
}
