//! Compares the signs of a query with those of every residual in one band. See `journal/sign-scan.md`.
//!
//! The *sign plane* is the first plane of band 1, which centroids hardly depend on, or of band 0 if band 1 has none.

use std::ops::Range;

use super::kernels::{PlaneWords, WORDS_PER_PLANE, compute_sign_distance, find_min_sign_distance, prefetch};
use super::rotation::{BAND_DIMENSION, list_band_norms};
use super::{BlockCodes, QuantizedQuery};

/// A sign distance covers this many of the largest coordinates of the query's band. The others would add mostly noise.
pub const COMPARED_SIGN_COUNT: usize = 72;
/// How many blocks ahead the scan prefetches.
const PREFETCH_BLOCK_COUNT: usize = 6;

/// A block in which a residual has about the signs of the query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignMatch {
    pub block: u32,
    /// The smallest Hamming distance of an eligible row, out of [`COMPARED_SIGN_COUNT`].
    pub distance: u32,
}

/// The signs of one band of a query.
#[derive(Clone, Copy, Default)]
struct QuerySigns {
    signs: PlaneWords,
    /// Selects the compared coordinates.
    mask: PlaneWords,
}

impl QuerySigns {
    fn new(query: &QuantizedQuery, band: u8) -> Self {
        let values = &query.centered[usize::from(band) * BAND_DIMENSION..][..BAND_DIMENSION];
        // Orders by falling magnitude, and then by axis.
        let mut keys: [u64; BAND_DIMENSION] =
            std::array::from_fn(|axis| u64::from(!values[axis].abs().to_bits()) << 8 | axis as u64);
        let mut result = Self::default();
        for axis in keys.select_nth_unstable(COMPARED_SIGN_COUNT).0.iter().map(|&key| usize::from(key as u8))
        {
            result.signs[axis / 32] |= u32::from(values[axis] >= 0.0) << (axis % 32);
            result.mask[axis / 32] |= 1 << (axis % 32);
        }
        result
    }
}

impl BlockCodes {
    /// Returns the index of the sign plane in the allocation.
    pub(super) fn find_sign_plane(&self) -> usize {
        self.allocation.planes.iter().position(|plane| plane.band == 1).unwrap_or(0)
    }

    /// Moves the sign plane from `refinements` to `separate_signs`, unless it is in the tiles. A sign scan would
    /// otherwise load a cache line per row.
    pub(super) fn separate_sign_plane(&mut self) {
        let Some(plane) = self.find_sign_plane().checked_sub(self.levels[0].plane_count) else { return };
        let row_length = self.get_refinement_words_per_row();
        let old_length = self.refinements.len();
        let mut new_length = plane * WORDS_PER_PLANE;
        self.separate_signs.reserve_exact(old_length / row_length);
        for start in (new_length..old_length).step_by(row_length) {
            self.separate_signs
                .push(*self.refinements[start..].first_chunk().expect("each row has the plane"));
            let retained_words = start + WORDS_PER_PLANE..old_length.min(start + row_length);
            self.refinements.copy_within(retained_words.clone(), new_length);
            new_length += retained_words.len();
        }
        self.refinements.truncate(new_length);
    }

    /// Returns the fraction of the energy of `query` that is outside band 0, divided by that of a typical residual.
    /// Returns `None` if no basis orders the bands.
    pub fn compute_trailing_energy_ratio(&self, query: &QuantizedQuery) -> Option<f32> {
        self.fallback_allocation.as_ref()?;
        let residual_fraction = 1.0 - self.allocation.compute_spectrum(self.get_band_count())[0]?;
        let query_fraction = list_band_norms(&query.centered).skip(1).sum::<f32>() / query.squared_norm;
        Some(query_fraction / residual_fraction)
    }

    /// Returns those of `blocks` that have a row within the sign distance `max_distance` for which `is_eligible` holds.
    ///
    /// [`Self::narrow_to`] must have been called.
    pub fn find_sign_matches(
        &self,
        query: &QuantizedQuery,
        blocks: &[u32],
        max_distance: u32,
        is_eligible: impl Fn(u32) -> bool,
    ) -> Vec<SignMatch> {
        let plane = self.find_sign_plane();
        let fitted_signs = QuerySigns::new(query, self.allocation.planes[plane].band);
        // In the fallback allocation, only the first plane of each band holds signs.
        let fallback = self.fallback_allocation.as_ref().filter(|_| plane < self.get_band_count());
        let fallback_signs = fallback.map(|allocation| QuerySigns::new(query, allocation.planes[plane].band));
        let mut matches = Vec::new();
        query.cpu.vectorize(
            #[inline(always)]
            || {
                for (index, &block) in blocks.iter().enumerate() {
                    if let Some(&later_block) = blocks.get(index + PREFETCH_BLOCK_COUNT) {
                        for rows in self.list_tiles(later_block) {
                            prefetch(self.get_signs(plane, rows));
                        }
                    }
                    let uses_fallback = self.blocks[block as usize].uses_fallback != 0;
                    let signs = if uses_fallback { fallback_signs } else { Some(fitted_signs) };
                    let Some(QuerySigns { signs, mask }) = signs else { continue };
                    let mut min_distance = u32::MAX;
                    for rows in self.list_tiles(block) {
                        let words = self.get_signs(plane, rows.clone());
                        if find_min_sign_distance(query.cpu, words, signs, mask) > max_distance {
                            continue;
                        }
                        for (row, &words) in rows.zip(words) {
                            let distance = compute_sign_distance(words, signs, mask);
                            if distance <= max_distance && distance < min_distance && is_eligible(row as u32)
                            {
                                min_distance = distance;
                            }
                        }
                    }
                    if min_distance != u32::MAX {
                        matches.push(SignMatch { block, distance: min_distance });
                    }
                }
            },
        );
        matches
    }

    /// Returns the sign `plane` of the `rows` of one tile.
    #[inline(always)]
    fn get_signs(&self, plane: usize, rows: Range<usize>) -> &[PlaneWords] {
        self.separate_signs.get(rows.clone()).unwrap_or_else(|| {
            let planes = self.tiles[rows.start * self.get_tile_words_per_row()..].as_chunks().0;
            &planes[plane * rows.len()..][..rows.len()]
        })
    }
}
