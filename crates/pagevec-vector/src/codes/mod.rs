//! RaBitQ residual codes: distance estimates with a known standard error from 1 or 2 bits per dimension.
//!
//! A rotated row `x` in a block with decoded centroid `c` has the residual `r = x - c`, coded as a vector
//! `y` of `±1` (1 bit) or `±1` and `±3` (2 bits). For a query `q`,
//!
//! ```text
//! |q - x|² ≈ |q - c|² + offset - factor · <q, y>
//! factor = 2 |r|² / <r, y>        offset = |r|² + factor · <c, y>
//! ```
//!
//! Folding `<c, y>` into the offset lets all blocks share one quantized query. That fails for a block that
//! is far smaller than its distance from the origin, such as a cluster of near-duplicates. Such a *local*
//! block has a more precise centroid, and the query is quantized again relative to it.
//!
//! The order of fields and variants is the stored format: see `docs/format.md`.

mod centroids;
mod encode;
mod kernels;
mod query;
mod rotation;
mod scan;
#[cfg(test)]
mod tests;

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
pub use centroids::{CellDistance, CellSummary, CentroidTable};
use kernels::TILE_PADDING;
pub use kernels::{TILE_ROW_COUNT, prefetch};
pub use query::QuantizedQuery;
pub use rotation::{MAX_DIMENSION, Rotation, convert_to_squared_distance, get_rotated_dimension};
pub use scan::{Estimate, ScanLimit, Scanner};
use serde::{Deserialize, Serialize};

use crate::PodVec;

/// Decodes the 16-bit offset and factor that each row has in one plane.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct ScalarScales {
    minimum_offset: f32,
    offset_step: f32,
    factor_step: f32,
}

impl ScalarScales {
    /// Returns the offset and the factor.
    #[inline(always)]
    fn decode(&self, word: u32) -> (f32, f32) {
        let (offset, factor) = ((word & 0xFFFF) as i32 as f32, (word >> 16) as i32 as f32);
        (self.minimum_offset + offset * self.offset_step, factor * self.factor_step)
    }
}

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
struct BlockHeader {
    first_row: u32,
    row_count: u32,
    /// The entries of `BlockCodes::corrections` that add to the centroid. Only a local block has any.
    first_correction: u32,
    correction_count: u32,
    /// Per plane.
    scales: [ScalarScales; 2],
}

/// The codes of a sequence of blocks of rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockCodes {
    /// The dimension of the rotated vectors.
    dimension: usize,
    has_second_plane: bool,
    blocks: PodVec<BlockHeader>,
    centroids: CentroidTable,
    corrections: CentroidTable,
    /// Sign bits in tiles of up to 64 rows of one block, word-major. The last word of a row has its scalars.
    first_plane: PodVec<u32>,
    /// Second bits, row-major, likewise with the scalars last.
    second_plane: PodVec<u32>,
}

impl BlockCodes {
    /// Creates an empty sequence for rotated vectors of `dimension`, with 1 or 2 `code_bits` per dimension.
    pub fn new(dimension: usize, code_bits: u8) -> Self {
        assert!(matches!(code_bits, 1 | 2), "code_bits must be 1 or 2, not {code_bits}");
        Self {
            dimension,
            has_second_plane: code_bits == 2,
            blocks: PodVec::default(),
            centroids: CentroidTable::default(),
            corrections: CentroidTable::default(),
            first_plane: PodVec(vec![0; TILE_PADDING]),
            second_plane: PodVec::default(),
        }
    }

    /// Returns the dimension of the rotated vectors.
    pub fn get_dimension(&self) -> usize {
        self.dimension
    }

    /// Returns the number of blocks.
    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    /// Returns the number of rows.
    pub fn get_row_count(&self) -> u32 {
        self.blocks.last().map_or(0, |block| block.first_row + block.row_count)
    }

    /// Returns the rows of `block`.
    #[inline]
    pub fn get_block_rows(&self, block: usize) -> Range<u32> {
        let header = &self.blocks[block];
        header.first_row..header.first_row + header.row_count
    }

    /// Returns the block of `row`.
    pub fn find_block(&self, row: u32) -> usize {
        self.blocks.partition_point(|block| block.first_row <= row).saturating_sub(1)
    }

    /// Returns whether `block` is far smaller than its distance from the origin.
    fn is_local_block(&self, block: usize) -> bool {
        self.blocks[block].correction_count > 0
    }

    /// Returns the centroid of each block.
    pub fn get_centroids(&self) -> &CentroidTable {
        &self.centroids
    }

    /// Returns the heap bytes in use.
    pub fn get_memory_bytes(&self) -> usize {
        let plane_bytes = self.first_plane.get_memory_bytes() + self.second_plane.get_memory_bytes();
        plane_bytes
            + self.blocks.get_memory_bytes()
            + self.centroids.get_memory_bytes()
            + self.corrections.get_memory_bytes()
    }

    /// Returns whether deserialized codes are well formed. Other methods may panic if they are not.
    pub fn is_valid(&self) -> bool {
        let mut row_count = 0u64;
        let has_valid_blocks = self.blocks.iter().all(|block| {
            let is_contiguous = u64::from(block.first_row) == row_count;
            row_count += u64::from(block.row_count);
            is_contiguous
                && block.first_correction as usize + block.correction_count as usize <= self.corrections.len()
        });
        if !has_valid_blocks || row_count > u32::MAX.into() || !(1..=MAX_DIMENSION).contains(&self.dimension)
        {
            return false;
        }
        let word_count = row_count as usize * self.get_words_per_row();
        self.dimension == get_rotated_dimension(self.dimension)
            && self.first_plane.len() == word_count + TILE_PADDING
            && self.second_plane.len() == if self.has_second_plane { word_count } else { 0 }
            && self.centroids.len() == self.blocks.len()
            && self.centroids.is_valid(self.dimension)
            && self.corrections.is_valid(self.dimension)
    }

    #[inline]
    fn get_words_per_row(&self) -> usize {
        self.dimension / 32 + 1
    }
}
