//! The layout of codes that the kernels read.

/// The maximum number of rows in a tile.
pub const TILE_ROW_COUNT: usize = 64;
/// Kernels may load, and then ignore, this many words past the end of a tile.
pub const TILE_PADDING: usize = 64;
/// Eight tables of 16 entries serve the eight nibbles of a code word.
pub const TABLE_BYTES_PER_WORD: usize = 128;

/// The sign bits of up to [`TILE_ROW_COUNT`] rows.
#[derive(Clone, Copy)]
pub struct Tile<'a> {
    /// Plane `p` of row `r` starts at word `4 * (p * row_count + r)`, so one row takes a cache line per plane. At least
    /// [`TILE_PADDING`] words follow.
    pub words: &'a [u32],
    pub row_count: usize,
}

/// The words of one row in one plane.
pub const WORDS_PER_PLANE: usize = 4;
pub type PlaneWords = [u32; WORDS_PER_PLANE];
/// The lookup tables for the words of one plane.
pub type PlaneTables = [[u8; TABLE_BYTES_PER_WORD]; WORDS_PER_PLANE];

impl Tile<'_> {
    #[inline(always)]
    pub fn get_plane(&self, plane: usize, row: usize) -> PlaneWords {
        self.words.as_chunks().0[plane * self.row_count + row]
    }
}

/// The band of a plane, and the weight of its bits.
#[derive(Clone, Copy)]
pub struct WeightedBand {
    pub band: u8,
    pub weight: u8,
}
