//! What each block stores to turn the dot products of one level into estimates and errors.
//!
//! The order of fields is the stored format: see `docs/internals/format.md`.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use super::kernels::gather_lanes;
use crate::PodVec;

const SCALE_WORD_COUNT: usize = size_of::<ScalarScales>() / 4;

/// Decodes the 16-bit offset and factor that each row has in one level.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct ScalarScales {
    pub minimum_offset: f32,
    pub offset_step: f32,
    pub factor_step: f32,
}

impl ScalarScales {
    /// Returns the scales that cover the offsets and factors of `scalars`.
    pub fn fit(scalars: &[(f32, f32)]) -> Self {
        let offsets = scalars.iter().map(|scalars| scalars.0);
        let minimum_offset = offsets.clone().fold(f32::MAX, f32::min);
        let offset_step = (offsets.fold(f32::MIN, f32::max) - minimum_offset) / 65_535.0;
        let factor_step = scalars.iter().map(|scalars| scalars.1).fold(0.0, f32::max) / 65_535.0;
        Self { minimum_offset, offset_step, factor_step }
    }

    pub fn encode(&self, (offset, factor): (f32, f32)) -> u32 {
        let quantize = |value: f32, step: f32| u32::from((value / step + 0.5) as u16);
        quantize(offset - self.minimum_offset, self.offset_step) | (quantize(factor, self.factor_step) << 16)
    }

    /// Returns the offset and the factor.
    #[inline(always)]
    pub fn decode(&self, word: u32) -> (f32, f32) {
        let (offset, factor) = ((word & 0xFFFF) as i32 as f32, (word >> 16) as i32 as f32);
        (self.minimum_offset + offset * self.offset_step, factor * self.factor_step)
    }
}

/// Describes one band of the error vectors `y - 2 r / factor` of a block's rows, as two `bfloat16` values: the variance in the low half, and the bias in the high one.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct BandError(u32);

impl BandError {
    pub fn new(variance: f32, max_bias: f32) -> Self {
        Self(bytemuck::cast(
            [variance, max_bias].map(|value| value.max(0.0).to_bits().div_ceil(1 << 16) as u16),
        ))
    }

    /// Returns the mean square of a coordinate.
    #[inline(always)]
    pub fn get_variance(self) -> f32 {
        f32::from_bits(self.0 << 16)
    }

    /// Returns the largest component along the residual, which the rotation within the band does not randomize.
    #[inline(always)]
    pub fn get_max_bias(self) -> f32 {
        f32::from_bits(self.0 & 0xFFFF_0000)
    }
}

/// A prefix of the planes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Level {
    pub plane_count: usize,
    /// Per block, its [`ScalarScales`] and the [`BandError`] of each band.
    pub words: PodVec<u32>,
}

impl Level {
    pub fn new(plane_count: usize) -> Self {
        Self { plane_count, words: PodVec::default() }
    }

    pub fn push_block(&mut self, scales: ScalarScales, errors: impl Iterator<Item = BandError>) {
        self.words.extend(bytemuck::cast::<_, [u32; SCALE_WORD_COUNT]>(scales));
        self.words.extend(errors.map(bytemuck::cast::<_, u32>));
    }

    pub fn has_blocks(&self, block_count: usize, band_count: usize) -> bool {
        self.words.len() == block_count * (SCALE_WORD_COUNT + band_count)
    }

    #[inline(always)]
    pub fn get_words(&self, block: usize, band_count: usize) -> &[u32] {
        &self.words[block * (SCALE_WORD_COUNT + band_count)..][..SCALE_WORD_COUNT + band_count]
    }

    /// Returns each field of the [`ScalarScales`] of `blocks`.
    #[inline(always)]
    pub fn gather_scales<const COUNT: usize>(
        &self,
        blocks: &[usize; COUNT],
        band_count: usize,
    ) -> [[f32; COUNT]; SCALE_WORD_COUNT] {
        let (words, mut fields) = (bytemuck::cast_slice(&self.words), [[0.0; COUNT]; SCALE_WORD_COUNT]);
        for (index, field) in fields.iter_mut().enumerate() {
            *field = gather_lanes(&words[index..], blocks, SCALE_WORD_COUNT + band_count);
        }
        fields
    }

    /// Returns the errors of `blocks` in `band`.
    #[inline(always)]
    pub fn gather_errors<const COUNT: usize>(
        &self,
        blocks: &[usize; COUNT],
        band_count: usize,
        band: usize,
    ) -> [BandError; COUNT] {
        let errors = bytemuck::cast_slice(&self.words[SCALE_WORD_COUNT + band..]);
        gather_lanes(errors, blocks, SCALE_WORD_COUNT + band_count)
    }
}
