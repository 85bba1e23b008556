//! Estimates distances from the codes.

use std::ops::Range;

use super::BlockCodes;
use super::estimator::Estimator;
use super::kernels::{
    Prefetcher, TILE_ROW_COUNT, Tile, WORDS_PER_PLANE, prefetch, prefetch_strided, select_at_most,
    sum_row_entries, sum_selected_values, sum_table_entries,
};
use super::query::{QuantizedQuery, TABLE_BIAS, TABLE_DIVISOR};
use super::rotated_query::{ROUNDING_ERROR, RotatedQuery};
use crate::iterate_set_bits;

/// The first pass of the fallback allocation omits bands that matter, so its error has this fraction of the bias.
const FALLBACK_BIAS_FRACTION: f32 = 0.25;
/// The first pass allows at least this many times the standard errors of the limit.
const MIN_FIRST_PASS_MARGIN: f32 = 1.15;
/// A local block is skipped only if it is at least this many standard errors beyond the limit.
const BLOCK_ERROR_MULTIPLE: f32 = 6.0;
/// How many tiles ahead the scan prefetches.
const PREFETCH_TILE_COUNT: usize = 2;
/// How many blocks ahead it prefetches the inputs of its [`RowSelector`].
const PREFETCH_SELECTION_BLOCK_COUNT: usize = 4;
/// A tile is *sparse* if it has at least this many rows per selected row. A cache line holds a word of 16 rows.
const MIN_SPARSE_ROW_RATIO: u32 = 32;

/// An estimated squared distance from the query to a row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Estimate {
    /// The index of the row in its [`BlockCodes`].
    pub row: u32,
    /// The index of the row's block in the list of blocks that was scanned.
    pub block_index: u32,
    /// The unbiased estimate.
    pub squared_distance: f32,
    /// Its standard error; conservative for rows that are nearer than their centroid.
    pub error: f32,
    /// The smallest [`ScanLimit::squared_distance`] at which the scan returns the row.
    pub first_pass_bound: f32,
}

/// Chooses the rows of a scan by masks of up to 64 rows, whose bit 0 is `first_row`.
pub trait RowSelector {
    /// Starts loading what [`Self::select_rows`] will read for `rows`.
    fn prefetch_rows(&self, _rows: Range<u32>) {}

    /// Returns the rows to scan.
    fn select_rows(&mut self, first_row: u32, row_count: u32) -> u64;

    /// Returns the rows to refine. `near_rows` have passed the first pass, whether or not they are `selected_rows`.
    /// If at most one in 32 rows is selected, the others have no first pass and are not among `near_rows`.
    /// `get_distance` takes the bit index of one, and returns the larger of its first estimate and first-pass bound.
    fn select_near_rows(
        &mut self,
        _first_row: u32,
        near_rows: u64,
        selected_rows: u64,
        _get_distance: impl Fn(u32) -> f32,
    ) -> u64 {
        near_rows & selected_rows
    }
}

impl<F: FnMut(u32, u32) -> u64> RowSelector for F {
    fn select_rows(&mut self, first_row: u32, row_count: u32) -> u64 {
        self(first_row, row_count)
    }
}

/// Keeps the rows whose estimate is at most `error_multiple` standard errors above `squared_distance`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScanLimit {
    /// May be infinite.
    pub squared_distance: f32,
    /// The number of standard errors.
    pub error_multiple: f32,
}

impl ScanLimit {
    /// Returns whether a row with this estimate and standard error is within the limit.
    #[inline]
    pub fn admits(&self, squared_distance: f32, error: f32) -> bool {
        squared_distance - self.error_multiple * error <= self.squared_distance
    }
}

/// The rows of one tile that a scan considers.
#[derive(Clone, Copy)]
struct TileTask {
    block_index: u32,
    block: u32,
    first_row: u32,
    row_count: u32,
    mask: u64,
    selected_row_count: u32,
    /// A lower bound on the squared distance of all rows.
    min_distance: f32,
}

impl TileTask {
    /// Returns whether the first pass reads only the selected rows.
    #[inline]
    fn is_sparse(&self) -> bool {
        self.selected_row_count * MIN_SPARSE_ROW_RATIO <= self.row_count
    }

    /// Starts loading the block's centroid and the rows of a sparse tile. Returns the prefetcher for any other tile.
    #[inline]
    fn start_prefetch(&self, codes: &BlockCodes) -> Prefetcher {
        let (words_per_row, block) = (codes.get_tile_words_per_row(), self.block as usize);
        codes.centroids.prefetch_cell(block);
        prefetch(codes.get_centroid_band_norms(block));
        prefetch(codes.levels[0].get_words(block, codes.get_band_count()));
        let row_count = self.row_count as usize;
        let words = &codes.tiles[self.first_row as usize * words_per_row..][..row_count * words_per_row];
        if !self.is_sparse() {
            return Prefetcher::new(words);
        }
        iterate_set_bits(self.mask).for_each(|row| prefetch_strided(&words[row..], row_count, words_per_row));
        Prefetcher::new(&words[..0])
    }
}

/// A row that passed the first pass.
struct Survivor {
    block_index: u32,
    row: u32,
    block: u32,
    first_pass_bound: f32,
}

/// Scans [`BlockCodes`] for one query.
pub struct Scanner {
    estimator: Estimator,
    tiles: Vec<TileTask>,
    survivors: Vec<Survivor>,
    /// The planes of the first pass of each survivor.
    survivor_words: Vec<u32>,
}

impl Scanner {
    /// Prepares `query` for codes whose rows were centered on `origin`, which is empty for zero.
    pub fn new(query: &RotatedQuery, origin: &[f32], cpu: crate::Cpu) -> Self {
        let estimator = Estimator::new(QuantizedQuery::create_empty(cpu), query.errors, false, 0.0);
        let mut scanner = Self::from_estimator(estimator);
        scanner.set_query(query, origin);
        scanner
    }

    /// Like [`Self::new`], but keeps the buffers and the [bias](Self::with_worst_case_bias).
    pub fn set_query(&mut self, query: &RotatedQuery, origin: &[f32]) {
        self.estimator.set_query(query.get_values(), origin);
        self.estimator.errors = query.errors;
        if !origin.is_empty() {
            self.estimator.errors.displacement += ROUNDING_ERROR * self.estimator.query.squared_norm.sqrt();
        }
    }

    /// Includes the error that no rotation randomizes, from a query whose correlation with a row differs between
    /// bands. `error_multiple` standard errors on a row and as many on the bound together cover its worst case.
    pub fn with_worst_case_bias(mut self, error_multiple: f32) -> Self {
        self.estimator.bias_fraction = 0.5 / error_multiple;
        self
    }

    fn from_estimator(estimator: Estimator) -> Self {
        Self { estimator, tiles: Vec::new(), survivors: Vec::new(), survivor_words: Vec::new() }
    }

    /// Returns the query, for measuring centroids that have the same origin.
    pub fn query(&self) -> &QuantizedQuery {
        &self.estimator.query
    }

    /// Returns the dimension of the codes that the query fits.
    pub fn get_dimension(&self) -> usize {
        self.query().values.len()
    }

    /// Returns the radius below which the rounding of the projection hides the differences between the rows of a block
    /// at `distance` from the query.
    pub fn compute_resolution(&self, distance: f32) -> f32 {
        (self.get_dimension() as f32).sqrt() * self.estimator.errors.compute_displacement(distance)
    }

    /// Appends to `output` the best estimates of the rows of `blocks` whose first pass is within `limit`,
    /// and returns the number of codes scanned.
    pub fn scan_blocks(
        &mut self,
        codes: &BlockCodes,
        blocks: &[u32],
        limit: ScanLimit,
        mut selector: impl RowSelector,
        output: &mut Vec<Estimate>,
    ) -> u64 {
        assert_eq!(codes.dimension, self.query().values.len(), "the query and the codes differ in dimension");
        self.estimator.prepare_allocation(codes, &codes.allocation);
        let mut tiles = std::mem::take(&mut self.tiles);
        tiles.clear();
        tiles.reserve(2 * blocks.len());
        blocks.iter().for_each(|&block| prefetch(&codes.blocks[block as usize..][..1]));
        for (block_index, &block) in (0..).zip(blocks) {
            if let Some(&later_block) = blocks.get(block_index as usize + PREFETCH_SELECTION_BLOCK_COUNT) {
                selector.prefetch_rows(codes.get_block_rows(later_block as usize));
            }
            let rows = codes.get_block_rows(block as usize);
            for first_row in rows.clone().step_by(TILE_ROW_COUNT) {
                let row_count = (rows.end - first_row).min(TILE_ROW_COUNT as u32);
                let mask = selector.select_rows(first_row, row_count) & (u64::MAX >> (64 - row_count));
                if mask != 0 {
                    tiles.push(TileTask {
                        block_index,
                        block,
                        first_row,
                        row_count,
                        mask,
                        selected_row_count: mask.count_ones(),
                        min_distance: f32::MIN,
                    });
                }
            }
        }
        tiles.iter().take(PREFETCH_TILE_COUNT).for_each(|tile| tile.start_prefetch(codes).finish());
        self.survivors.reserve(TILE_ROW_COUNT * tiles.len().min(8));
        let mut local: Option<(u32, Scanner)> = None;
        for (index, tile) in tiles.iter().enumerate() {
            let next = tiles.get(index + PREFETCH_TILE_COUNT);
            if !codes.is_local_block(tile.block as usize) {
                self.scan_tile(codes, tile, next, limit, &mut selector, output);
                continue;
            }
            local.take_if(|(block, _)| *block != tile.block);
            let tile = &TileTask { min_distance: self.bound_local_block(codes, tile.block, limit), ..*tile };
            if tile.min_distance > limit.squared_distance {
                next.into_iter().for_each(|next| next.start_prefetch(codes).finish());
                continue;
            }
            let (_, scanner) = local.get_or_insert_with(|| (tile.block, self.localize(codes, tile.block)));
            scanner.scan_tile(codes, tile, next, limit, &mut selector, output);
            scanner.refine_survivors(codes, output);
        }
        self.refine_survivors(codes, output);
        let scanned_count = tiles.iter().map(|tile| u64::from(tile.row_count)).sum();
        self.tiles = tiles;
        scanned_count
    }

    /// Returns a lower bound on the squared distance of the rows of the local `block`, by the triangle inequality.
    /// That costs far less than quantizing the query for the block.
    fn bound_local_block(&self, codes: &BlockCodes, block: u32, limit: ScanLimit) -> f32 {
        let corrections = codes.blocks[block as usize].get_corrections();
        let correction_norm: f32 = corrections.map(|index| codes.corrections.get_max_norm(index)).sum();
        let terms = self.estimator.compute_block_terms(codes, block as usize, 0, 0.0);
        // In a local block, the offset of a row is its squared distance from the corrected centroid.
        let radius = terms.scales.decode(u16::MAX.into()).0.sqrt();
        let error = BLOCK_ERROR_MULTIPLE.max(limit.error_multiple) * terms.error_floor;
        let gap = (terms.centroid_distance - error).max(0.0).sqrt() - radius - correction_norm;
        if gap > 0.0 { gap * gap } else { f32::MIN }
    }

    /// Returns a scanner whose origin is the corrected centroid of the local `block`.
    fn localize(&self, codes: &BlockCodes, block: u32) -> Scanner {
        let (header, Estimator { query, errors, bias_fraction, .. }) =
            (&codes.blocks[block as usize], &self.estimator);
        let mut centered = query.centered.clone();
        codes.centroids.subtract_centroid(block as usize, &mut centered);
        header.get_corrections().for_each(|index| codes.corrections.subtract_centroid(index, &mut centered));
        let mut estimator =
            Estimator::new(QuantizedQuery::new(&centered, &[], query.cpu), *errors, true, *bias_fraction);
        let fallback = codes.fallback_allocation.as_ref().filter(|_| header.uses_fallback != 0);
        estimator.prepare_allocation(codes, fallback.unwrap_or(&codes.allocation));
        Self::from_estimator(estimator)
    }

    fn scan_tile(
        &mut self,
        codes: &BlockCodes,
        task: &TileTask,
        next: Option<&TileTask>,
        limit: ScanLimit,
        selector: &mut impl RowSelector,
        output: &mut Vec<Estimate>,
    ) {
        let (estimator, TileTask { block_index, block, .. }) = (&self.estimator, *task);
        let (word_count, row_count) = (estimator.tables.len(), task.row_count as usize);
        let (cpu, words) = (estimator.query.cpu, &codes.tiles[task.first_row as usize * (word_count + 1)..]);
        let mut sums = [0; TILE_ROW_COUNT];
        let mut prefetcher = next.map_or(Prefetcher::new::<u32>(&[]), |next| next.start_prefetch(codes));
        let tile = Tile { words, row_count };
        let first_pass_rows = if task.is_sparse() {
            iterate_set_bits(task.mask)
                .for_each(|row| sums[row] = sum_row_entries(tile, &estimator.tables, row));
            task.mask
        } else {
            sum_table_entries(cpu, tile, &estimator.tables, &mut prefetcher, &mut sums);
            u64::MAX >> (64 - row_count)
        };
        prefetcher.finish();

        let last_level = codes.levels.len() - 1;
        let omits_bands = last_level > 0 && codes.blocks[block as usize].uses_fallback != 0;
        let bias_fraction =
            estimator.bias_fraction.max(if omits_bands { FALLBACK_BIAS_FRACTION } else { 0.0 });
        let table_bias = TABLE_BIAS * 8 * word_count as i32;
        let scalars: &[u32; TILE_ROW_COUNT] =
            words[word_count * row_count..].first_chunk().expect("tiles are padded");
        // The first pass is biased for rows that lie away from the query, which a filter can make the nearest ones.
        // With few selected rows, refining more of them costs little beside the scan.
        let selected_fraction = task.selected_row_count as f32 / row_count as f32;
        let error_multiple =
            limit.error_multiple * (2.0 - 2.0 * selected_fraction).max(MIN_FIRST_PASS_MARGIN);
        // The closure owns its inputs and outputs. Through references they might alias, and it would not vectorize.
        let (terms, lower_bounds) = cpu.vectorize(
            #[inline(always)]
            move || {
                let terms = estimator.compute_block_terms(codes, block as usize, 0, bias_fraction);
                let mut lower_bounds = [0.0; TILE_ROW_COUNT];
                let compute_lower_bound = |index: usize| {
                    let (estimate, error) =
                        terms.estimate_distance(scalars[index], (sums[index] - table_bias) * TABLE_DIVISOR);
                    estimate - error_multiple * error
                };
                if task.is_sparse() {
                    for index in iterate_set_bits(first_pass_rows) {
                        lower_bounds[index] = compute_lower_bound(index);
                    }
                } else {
                    for (index, lower_bound) in lower_bounds.iter_mut().enumerate() {
                        *lower_bound = compute_lower_bound(index);
                    }
                }
                (terms, lower_bounds)
            },
        );
        let estimate_row = |index: usize| {
            terms.estimate_distance(scalars[index], (sums[index] - table_bias) * TABLE_DIVISOR)
        };
        let near_rows = select_at_most(cpu, &lower_bounds, limit.squared_distance) & first_pass_rows;
        let mut mask = selector.select_near_rows(task.first_row, near_rows, task.mask, |index| {
            estimate_row(index as usize).0.max(task.min_distance)
        });
        if mask != 0 {
            prefetch(codes.levels[last_level].get_words(block as usize, codes.get_band_count()));
        }
        while mask != 0 {
            let index = mask.trailing_zeros() as usize;
            mask &= mask - 1;
            let row = task.first_row + index as u32;
            let first_pass_bound = lower_bounds[index].max(task.min_distance);
            if last_level > 0 {
                prefetch(codes.get_refinement(row));
                if let Some(signs) = codes.separate_signs.get(row as usize) {
                    prefetch(signs);
                }
                self.survivors.push(Survivor { block_index, row, block, first_pass_bound });
                self.survivor_words.extend((0..word_count).map(|word| words[word * row_count + index]));
            } else {
                let (squared_distance, error) = estimate_row(index);
                output.push(Estimate { row, block_index, squared_distance, error, first_pass_bound });
            }
        }
    }

    /// Estimates the survivors in the widest level. It weights the planes of the first pass anew, without tables.
    fn refine_survivors(&mut self, codes: &BlockCodes, output: &mut Vec<Estimate>) {
        let (estimator, query) = (&self.estimator, &self.estimator.query);
        let (first_planes, other_planes) = estimator.planes.split_at(codes.levels[0].plane_count);
        let sign_plane = codes.find_sign_plane().saturating_sub(first_planes.len());
        let mut first_words = self.survivor_words.chunks_exact(first_planes.len() * WORDS_PER_PLANE);
        output.reserve(self.survivors.len());
        query.cpu.vectorize(
            #[inline(always)]
            || {
                for survivors in self.survivors.chunk_by(|left, right| left.block == right.block) {
                    let (block, level) = (survivors[0].block as usize, codes.levels.len() - 1);
                    let terms = estimator.compute_block_terms(codes, block, level, estimator.bias_fraction);
                    for (&Survivor { block_index, row, first_pass_bound, .. }, first_words) in
                        survivors.iter().zip(&mut first_words)
                    {
                        let words = codes.get_refinement(row);
                        let sum_planes =
                            |words, planes| sum_selected_values(query.cpu, words, planes, &query.values);
                        let other_sum = match codes.separate_signs.get(row as usize) {
                            Some(signs) => {
                                let (earlier_words, later_words) =
                                    words.split_at(sign_plane * WORDS_PER_PLANE);
                                sum_planes(earlier_words, &other_planes[..sign_plane])
                                    + sum_planes(signs, &other_planes[sign_plane..=sign_plane])
                                    + sum_planes(later_words, &other_planes[sign_plane + 1..])
                            }
                            None => sum_planes(words, other_planes),
                        };
                        let selected_sum = sum_planes(first_words, first_planes) + other_sum;
                        let (squared_distance, error) = terms.estimate_distance(
                            words[words.len() - 1],
                            2 * selected_sum - estimator.weighted_sum,
                        );
                        output.push(Estimate { row, block_index, squared_distance, error, first_pass_bound });
                    }
                }
            },
        );
        self.survivors.clear();
        self.survivor_words.clear();
    }
}
