//! The tiles of a scan, and the order in which their memory is requested.

use super::BlockCodes;
use super::kernels::{Prefetcher, WORDS_PER_PLANE, prefetch_element};
use crate::iterate_set_bits;

/// The number of blocks whose terms are computed together.
pub(super) const BATCH_BLOCK_COUNT: usize = 16;
/// How many words of dense tiles ahead the scan prefetches. It is about what the memory delivers during one cache miss.
const PREFETCH_WORD_COUNT: usize = 1_536;

/// The rows of one tile that a scan considers.
#[derive(Clone, Copy)]
pub(super) struct TileTask {
    pub block_index: u32,
    pub block: u32,
    /// The index of the block among those that have a task.
    pub block_rank: u32,
    pub first_row: u32,
    pub row_count: u32,
    pub mask: u64,
    /// Whether the first pass reads only the selected rows.
    pub is_sparse: bool,
}

impl TileTask {
    /// Returns the planes and the scalars of the tile.
    #[inline(always)]
    pub fn get_words<'a>(&self, codes: &'a BlockCodes) -> &'a [u32] {
        let words_per_row = codes.get_tile_words_per_row();
        &codes.tiles[self.first_row as usize * words_per_row..][..self.row_count as usize * words_per_row]
    }

    /// Starts loading the selected rows.
    #[inline(always)]
    fn prefetch_rows(&self, codes: &BlockCodes) {
        let (words, row_count) = (self.get_words(codes), self.row_count as usize);
        for row in iterate_set_bits(self.mask) {
            for plane in 0..codes.levels[0].plane_count {
                let first_word = WORDS_PER_PLANE * (plane * row_count + row);
                prefetch_element(words, first_word);
                prefetch_element(words, first_word + WORDS_PER_PLANE - 1);
            }
            prefetch_element(words, words.len() - row_count + row);
        }
    }
}

/// Loads the inputs of a scan ahead of their use.
pub(super) struct ScanPrefetcher<'a> {
    codes: &'a BlockCodes,
    /// The tiles whose pages it has not requested.
    later_page_tiles: &'a [TileTask],
    /// The tiles whose block terms and sparse rows it has not requested.
    later_tiles: &'a [TileTask],
    /// The tiles from the next dense one that it will request.
    later_dense_tiles: std::slice::Iter<'a, TileTask>,
    /// The words of the requested dense tiles that the scan has not reached.
    word_count: usize,
    /// The rest of the last such tile, which the kernel requests while it computes.
    pub last_tile: Prefetcher,
}

impl<'a> ScanPrefetcher<'a> {
    #[inline(always)]
    pub fn new(codes: &'a BlockCodes, tiles: &'a [TileTask]) -> Self {
        let last_tile = Prefetcher::new::<u32>(&[]);
        Self {
            codes,
            later_page_tiles: tiles,
            later_tiles: tiles,
            later_dense_tiles: tiles.iter(),
            word_count: 0,
            last_tile,
        }
    }

    /// Requests the first and the last line of each tile of the blocks below `end_rank`, so that their page walks overlap.
    #[inline(always)]
    pub fn request_pages(&mut self, end_rank: usize) {
        let (words, words_per_row) = (&self.codes.tiles[..], self.codes.get_tile_words_per_row());
        while let [tile, later_tiles @ ..] = self.later_page_tiles
            && (tile.block_rank as usize) < end_rank
        {
            let (first_word, row_count) = (tile.first_row as usize * words_per_row, tile.row_count as usize);
            prefetch_element(words, first_word + WORDS_PER_PLANE * tile.mask.trailing_zeros() as usize);
            prefetch_element(
                words,
                first_word + (words_per_row - 1) * row_count + tile.mask.ilog2() as usize,
            );
            self.later_page_tiles = later_tiles;
        }
    }

    /// Requests the terms and the sparse rows of the blocks below `end_rank`.
    #[inline(always)]
    pub fn request_blocks(&mut self, end_rank: usize) {
        while let [tile, later_tiles @ ..] = self.later_tiles
            && (tile.block_rank as usize) < end_rank
        {
            // The scan requests the terms of the first batch before it knows the tiles.
            if tile.block_index as usize >= BATCH_BLOCK_COUNT {
                self.codes.prefetch_terms(tile.block as usize);
            }
            if tile.is_sparse {
                tile.prefetch_rows(self.codes);
            }
            self.later_tiles = later_tiles;
        }
    }

    #[inline(always)]
    pub fn request_dense_tiles(&mut self) {
        while self.word_count < PREFETCH_WORD_COUNT {
            self.last_tile.finish();
            let Some(tile) = self.later_dense_tiles.find(|tile| !tile.is_sparse) else { return };
            self.last_tile = Prefetcher::new(tile.get_words(self.codes));
            self.word_count += tile.get_words(self.codes).len();
        }
    }

    /// Records that the scan has reached `tile`.
    #[inline(always)]
    pub fn advance(&mut self, tile: &TileTask) {
        if !tile.is_sparse {
            self.word_count -= tile.get_words(self.codes).len();
            self.request_dense_tiles();
        }
    }
}
