//! Estimates distances from the codes.

use super::kernels::{
    Prefetcher, TABLE_BYTES_PER_WORD, TILE_ROW_COUNT, Tile, prefetch, select_at_most, sum_selected_values,
    sum_table_entries,
};
use super::query::{QuantizedQuery, TABLE_BIAS, TABLE_DIVISOR};
use super::{BlockCodes, BlockHeader};

/// Per plane, `|y|² (1 - cos²(r, y)) / dimension` for a Gaussian residual `r` with code `y`.
const CODE_VARIANCES: [f32; 2] = [0.363, 0.42];
/// Per plane, the variance per dimension that table and query rounding add to `<q, y>`, in squared steps.
const QUERY_VARIANCES: [f32; 2] = [1.5, 6.0];
/// Per plane, the largest magnitude of an element of `y`.
const MAX_CODE_MAGNITUDES: [f32; 2] = [1.0, 3.0];
/// Standard error of `f32` rounding in the rotation, relative to the norms involved.
const ROUNDING_ERROR: f32 = 4e-7;
/// A local block is skipped only if it is at least this many standard errors beyond the limit.
const BLOCK_ERROR_MULTIPLE: f32 = 6.0;
/// How many tiles ahead the scan prefetches.
const PREFETCH_TILE_COUNT: usize = 2;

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
struct TileTask {
    block_index: u32,
    block: u32,
    first_row: u32,
    row_count: u32,
    mask: u64,
}

impl TileTask {
    /// Starts loading the block's centroid, and returns the prefetcher for the tile's words.
    #[inline]
    fn start_prefetch(&self, codes: &BlockCodes) -> Prefetcher {
        let words_per_row = codes.get_words_per_row();
        codes.centroids.prefetch_cell(self.block as usize, codes.dimension);
        Prefetcher::new(
            &codes.first_plane[self.first_row as usize * words_per_row..]
                [..self.row_count as usize * words_per_row],
        )
    }
}

/// A row that passed the first plane, with what the second plane needs.
struct Survivor {
    block_index: u32,
    row: u32,
    block: u32,
    sign_dot: i32,
    centroid_distance: f32,
}

/// Scans [`BlockCodes`] for one query.
pub struct Scanner {
    query: QuantizedQuery,
    tables: Vec<[u8; TABLE_BYTES_PER_WORD]>,
    /// The sum of the norms of the query before and after centering, times [`ROUNDING_ERROR`].
    rounding_error: f32,
    /// Whether the origin is the centroid of the one block that this scanner scans.
    is_local: bool,
    tiles: Vec<TileTask>,
    survivors: Vec<Survivor>,
}

impl Scanner {
    /// Prepares the `rotated` query for codes whose rows were centered on `origin`, which is empty for zero.
    pub fn new(rotated: &[f32], origin: &[f32], cpu: crate::Cpu) -> Self {
        let query = QuantizedQuery::new(rotated, origin, cpu);
        let centered_norm = if origin.is_empty() { 0.0 } else { query.squared_norm.sqrt() };
        let norm = crate::compute_dot_product(rotated, rotated).sqrt();
        Self::from_query(query, ROUNDING_ERROR * (norm + centered_norm), false)
    }

    fn from_query(query: QuantizedQuery, rounding_error: f32, is_local: bool) -> Self {
        let tables = query.build_tables();
        Self { query, tables, rounding_error, is_local, tiles: Vec::new(), survivors: Vec::new() }
    }

    /// Returns the query, for measuring centroids that have the same origin.
    pub fn query(&self) -> &QuantizedQuery {
        &self.query
    }

    /// Appends to `output` the best estimates of the rows of `blocks` whose first plane is within `limit`,
    /// and returns the number of codes scanned.
    ///
    /// `select_rows(first_row, row_count)` masks up to 64 rows; bit 0 is `first_row`.
    pub fn scan_blocks(
        &mut self,
        codes: &BlockCodes,
        blocks: &[u32],
        limit: ScanLimit,
        mut select_rows: impl FnMut(u32, u32) -> u64,
        output: &mut Vec<Estimate>,
    ) -> u64 {
        assert_eq!(codes.dimension, self.query.values.len(), "the query and the codes differ in dimension");
        let mut tiles = std::mem::take(&mut self.tiles);
        tiles.clear();
        tiles.reserve(2 * blocks.len());
        blocks.iter().for_each(|&block| prefetch(&codes.blocks[block as usize..][..1]));
        for (block_index, &block) in (0..).zip(blocks) {
            let rows = codes.get_block_rows(block as usize);
            for first_row in rows.clone().step_by(TILE_ROW_COUNT) {
                let row_count = (rows.end - first_row).min(TILE_ROW_COUNT as u32);
                let mask = select_rows(first_row, row_count) & (u64::MAX >> (64 - row_count));
                if mask != 0 {
                    tiles.push(TileTask { block_index, block, first_row, row_count, mask });
                }
            }
        }
        tiles.iter().take(PREFETCH_TILE_COUNT).for_each(|tile| tile.start_prefetch(codes).finish());
        self.survivors.reserve(TILE_ROW_COUNT * tiles.len().min(8));
        let mut local: Option<(u32, Scanner)> = None;
        for (index, tile) in tiles.iter().enumerate() {
            let next = tiles.get(index + PREFETCH_TILE_COUNT);
            if !codes.is_local_block(tile.block as usize) {
                self.scan_tile(codes, tile, next, limit, output);
                continue;
            }
            local.take_if(|(block, _)| *block != tile.block);
            if local.is_none() && !self.may_admit_local_block(codes, tile.block, limit) {
                next.into_iter().for_each(|next| next.start_prefetch(codes).finish());
                continue;
            }
            let (_, scanner) = local.get_or_insert_with(|| (tile.block, self.localize(codes, tile.block)));
            scanner.scan_tile(codes, tile, next, limit, output);
            scanner.refine_survivors(codes, output);
        }
        self.refine_survivors(codes, output);
        let scanned_count = tiles.iter().map(|tile| u64::from(tile.row_count)).sum();
        self.tiles = tiles;
        scanned_count
    }

    /// Returns whether a row of the local `block` can be within `limit`, by the triangle inequality. That costs
    /// far less than quantizing the query for the block.
    fn may_admit_local_block(&self, codes: &BlockCodes, block: u32, limit: ScanLimit) -> bool {
        let header = &codes.blocks[block as usize];
        let corrections = header.first_correction..header.first_correction + header.correction_count;
        let correction_norm: f32 = corrections.map(|index| codes.corrections.get_norm(index as usize)).sum();
        // In a local block, the offset of a row is its squared distance from the corrected centroid.
        let radius = header.scales[0].decode(u16::MAX.into()).0.sqrt();
        let max_gap = limit.squared_distance.max(0.0).sqrt() + radius + correction_norm;
        let centroid_distance = codes.centroids.compute_decoded_distance(&self.query, block as usize);
        let (_, error) = self.compute_error_terms(header, 0, centroid_distance);
        ScanLimit {
            squared_distance: max_gap * max_gap,
            error_multiple: BLOCK_ERROR_MULTIPLE.max(limit.error_multiple),
        }
        .admits(centroid_distance, error)
    }

    /// Returns a scanner whose origin is the corrected centroid of the local `block`.
    fn localize(&self, codes: &BlockCodes, block: u32) -> Scanner {
        let header = &codes.blocks[block as usize];
        let mut centered = self.query.centered.clone();
        codes.centroids.subtract_centroid(block as usize, &mut centered);
        for correction in 0..header.correction_count {
            codes
                .corrections
                .subtract_centroid((header.first_correction + correction) as usize, &mut centered);
        }
        Self::from_query(QuantizedQuery::new(&centered, &[], self.query.cpu), self.rounding_error, true)
    }

    /// Returns the terms of the standard error in `plane`: one per unit of a row's factor, and a constant.
    #[inline]
    fn compute_error_terms(&self, header: &BlockHeader, plane: usize, centroid_distance: f32) -> (f32, f32) {
        let query = &self.query;
        let query_variance = QUERY_VARIANCES[plane] * query.step * query.step * query.values.len() as f32;
        let slope = (CODE_VARIANCES[plane] * centroid_distance + query_variance).sqrt();
        // Query rounding changes the distance to the centroid by `2 |c| step / sqrt(12)`, and a block that
        // is not local has `|c| <= |q| + |q - c|`.
        let (query_norm, centroid_gap) = (query.squared_norm.sqrt(), centroid_distance.sqrt());
        let centroid_error =
            if self.is_local { 0.0 } else { 0.58 * query.step * (query_norm + centroid_gap) };
        // Rounding displaces a row in proportion to its own norm, which may be far above that of the query.
        let displacement = self.rounding_error + ROUNDING_ERROR * centroid_gap;
        let rounding_error = displacement * (centroid_gap + displacement) + f32::MIN_POSITIVE;
        // A 16-bit factor is off by up to half a step, and `|<q, y>| <= |q| |y|`. Five errors cover that product.
        let (scales, slope) = (&header.scales[plane], slope + displacement);
        let max_dot = query_norm * MAX_CODE_MAGNITUDES[plane] * (query.values.len() as f32).sqrt();
        let scalar_error = scales.offset_step + scales.factor_step * (0.1 * max_dot + 0.5 * slope);
        (slope, centroid_error + rounding_error + scalar_error)
    }

    fn scan_tile(
        &mut self,
        codes: &BlockCodes,
        task: &TileTask,
        next: Option<&TileTask>,
        limit: ScanLimit,
        output: &mut Vec<Estimate>,
    ) {
        let (words_per_row, row_count) = (codes.get_words_per_row(), task.row_count as usize);
        let (cpu, words) = (self.query.cpu, &codes.first_plane[task.first_row as usize * words_per_row..]);
        let mut sums = [0; TILE_ROW_COUNT];
        let mut prefetcher = next.map_or(Prefetcher::new::<u32>(&[]), |next| next.start_prefetch(codes));
        sum_table_entries(cpu, Tile { words, row_count }, &self.tables, &mut prefetcher, &mut sums);
        prefetcher.finish();

        let header = &codes.blocks[task.block as usize];
        let centroid_distance = match self.is_local {
            true => self.query.squared_norm,
            false => codes.centroids.compute_decoded_distance(&self.query, task.block as usize),
        };
        let (error_slope, error_floor) = self.compute_error_terms(header, 0, centroid_distance);
        let (scales, step, bias) =
            (header.scales[0], self.query.step, TABLE_BIAS * (codes.dimension as i32 / 4));
        let compute_estimate = move |scalars: u32, sign_dot: i32| {
            let (offset, factor) = scales.decode(scalars);
            (
                centroid_distance + offset - factor * (sign_dot as f32 * step),
                factor * error_slope + error_floor,
            )
        };
        let scalars: &[u32; TILE_ROW_COUNT] =
            words[(words_per_row - 1) * row_count..].first_chunk().expect("tiles are padded");
        // The closure owns its inputs and outputs. Through references they might alias, and it would not vectorize.
        let (sign_dots, lower_bounds) = cpu.vectorize(
            #[inline(always)]
            move || {
                let (mut sign_dots, mut lower_bounds) = ([0; TILE_ROW_COUNT], [0.0; TILE_ROW_COUNT]);
                for index in 0..TILE_ROW_COUNT {
                    sign_dots[index] = (sums[index] - bias) * TABLE_DIVISOR;
                    let (estimate, error) = compute_estimate(scalars[index], sign_dots[index]);
                    lower_bounds[index] = estimate - limit.error_multiple * error;
                }
                (sign_dots, lower_bounds)
            },
        );
        let mut mask = task.mask & select_at_most(cpu, &lower_bounds, limit.squared_distance);
        while mask != 0 {
            let index = mask.trailing_zeros() as usize;
            mask &= mask - 1;
            let (row, block, sign_dot) = (task.first_row + index as u32, task.block, sign_dots[index]);
            let block_index = task.block_index;
            if codes.has_second_plane {
                prefetch(&codes.second_plane[row as usize * words_per_row..][..words_per_row]);
                self.survivors.push(Survivor { block_index, row, block, sign_dot, centroid_distance });
            } else {
                let (squared_distance, error) = compute_estimate(scalars[index], sign_dot);
                output.push(Estimate { row, block_index, squared_distance, error });
            }
        }
    }

    fn refine_survivors(&mut self, codes: &BlockCodes, output: &mut Vec<Estimate>) {
        let (query, words_per_row) = (&self.query, codes.get_words_per_row());
        output.reserve(self.survivors.len());
        for survivors in self.survivors.chunk_by(|left, right| left.block == right.block) {
            let (block, centroid_distance) = (survivors[0].block, survivors[0].centroid_distance);
            let header = &codes.blocks[block as usize];
            let (error_slope, error_floor) = self.compute_error_terms(header, 1, centroid_distance);
            for &Survivor { block_index, row, sign_dot, .. } in survivors {
                let words = &codes.second_plane[row as usize * words_per_row..][..words_per_row];
                let selected_sum = sum_selected_values(query.cpu, &words[..words_per_row - 1], &query.values);
                let dot = 2 * sign_dot + 2 * selected_sum - query.value_sum;
                let (offset, factor) = header.scales[1].decode(words[words_per_row - 1]);
                let squared_distance = centroid_distance + offset - factor * (dot as f32 * query.step);
                let error = factor * error_slope + error_floor;
                output.push(Estimate { row, block_index, squared_distance, error });
            }
        }
        self.survivors.clear();
    }
}
