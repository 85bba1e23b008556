//! Scans the codes of segments into a pool.

use pagevec_vector::{Cpu, Estimate, RotatedQuery, ScanLimit, Scanner, prefetch};
use rustc_hash::FxHashSet;

use super::ScanQuery;
use super::model::{CellShape, RowCells};
use super::pool::{Pool, RowEstimate};
use super::row_selection::RowSelection;
use super::ties::CopyNoise;
use crate::format::QuantizedRows;
use crate::{BasisId, FormatError, Segment, SegmentData};

/// Every fourth row of a tile.
const SAMPLED_ROW_MASK: u64 = 0x1111_1111_1111_1111;

/// What the scans of one query keep from segment to segment. New buffers would be cache misses.
#[derive(Default)]
pub(super) struct ScanCache {
    /// The query in the basis of the last segment.
    rotated: Option<(Option<BasisId>, RotatedQuery)>,
    /// The query relative to `origin`, which is that of the last segment.
    scanner: Option<Scanner>,
    origin: Vec<f32>,
    estimates: Vec<Estimate>,
}

impl ScanCache {
    fn prepare_scanner(&mut self, query: &ScanQuery, segment: &Segment) -> Result<(), FormatError> {
        let rotated = match &mut self.rotated {
            Some((basis_id, _)) if *basis_id == segment.basis_id && self.origin == *segment.origin => {
                return Ok(());
            }
            Some((basis_id, rotated)) if *basis_id == segment.basis_id => rotated,
            entry => {
                let rotated = query.rotated.get_query(segment.basis_id, &segment.page)?;
                &mut entry.insert((segment.basis_id, rotated.into_owned())).1
            }
        };
        self.origin.clone_from(&segment.origin);
        if let Some(scanner) = &mut self.scanner {
            scanner.set_query(rotated, &segment.origin);
        } else {
            let scanner = Scanner::new(rotated, &segment.origin, Cpu::detect());
            self.scanner = Some(match query.parameters.is_exhaustive {
                true => scanner.with_worst_case_bias(query.parameters.candidate_error_multiple),
                false => scanner,
            });
        }
        Ok(())
    }
}

/// Starts loading what every traversal of `segment` reads first.
pub(super) fn prefetch_segment(segment: &Segment) {
    prefetch(&segment.origin);
    prefetch(&segment.group_offsets);
    segment.groups.prefetch_cells(0..segment.groups.len());
    segment.codes.prefetch_allocation();
}

/// The scan of one segment.
pub(super) struct SegmentScan<'a> {
    pub query: &'a ScanQuery,
    pub segment: &'a Segment,
    pub scanner: &'a mut Scanner,
    estimates: &'a mut Vec<Estimate>,
    pub selection: RowSelection<'a>,
    /// The source in the keys of the rows.
    pub source: u32,
    /// The 8-bit rows of a log object, and the rotated query.
    pub refinement: Option<(&'a QuantizedRows, &'a [f32])>,
    pub pool: &'a mut Pool,
    pub sign_scan_row_count: u64,
    /// The positions of the rows that an earlier task has returned, and that are in `pool` as guides.
    pub known_positions: FxHashSet<u32>,
}

impl<'a> SegmentScan<'a> {
    pub fn new(
        query: &'a ScanQuery,
        (source, data): (u32, &'a SegmentData),
        pool: &'a mut Pool,
        cache: &'a mut ScanCache,
    ) -> Result<Self, FormatError> {
        let (segment, selection) = (&*data.segment, RowSelection::new(query, data)?);
        cache.prepare_scanner(query, segment)?;
        let scanner = cache.scanner.as_mut().expect("the scanner is prepared");
        let has_dimension = segment.codes.get_dimension() == scanner.get_dimension();
        FormatError::ensure(has_dimension, &segment.page, "the segment and the query differ in dimension")?;
        Ok(Self {
            query,
            segment,
            scanner,
            estimates: &mut cache.estimates,
            selection,
            source,
            refinement: None,
            pool,
            sign_scan_row_count: 0,
            known_positions: FxHashSet::default(),
        })
    }

    /// Adds the near rows of `blocks` to the pool.
    pub fn scan_blocks(&mut self, blocks: &[u32]) {
        self.scan_scored_blocks(blocks, |_| RowCells::default());
    }

    /// Like [`Self::scan_blocks`]. `create_cells` takes the index in `blocks` of each block with a near row.
    pub fn scan_scored_blocks(&mut self, blocks: &[u32], create_cells: impl Fn(usize) -> RowCells) {
        self.estimate_rows(blocks);
        let Self { query, segment, pool, .. } = self;
        for rows in self.estimates.chunk_by(|left, right| left.block_index == right.block_index) {
            let block_index = rows[0].block_index as usize;
            let (cells, radius) = (
                create_cells(block_index),
                segment.codes.get_centroids().get_radius(blocks[block_index] as usize),
            );
            for mut row in rows.iter().copied() {
                if let Some((quantized_rows, rotated)) = self.refinement {
                    quantized_rows.refine_estimate(rotated, &mut row);
                }
                let key = (self.source, segment.get_first_position() + row.row);
                if !self.known_positions.contains(&key.1) {
                    let noise = CopyNoise::round_estimate(&mut row, radius, &query.parameters, self.scanner);
                    pool.insert_row(key, RowEstimate::new(&row, noise, cells, &query.parameters));
                }
            }
        }
        self.estimates.clear();
    }

    /// Appends the rows of `blocks` that may be within the pool's bound to `self.estimates`.
    fn estimate_rows(&mut self, blocks: &[u32]) {
        let Self { query, segment, pool, .. } = self;
        pool.prune_rows(query.get_width());
        let limit = ScanLimit {
            squared_distance: pool.max_bound,
            error_multiple: query.parameters.candidate_error_multiple,
        };
        self.scanner.scan_blocks(&segment.codes, blocks, limit, &mut self.selection, self.estimates);
    }

    /// Returns the variance of the cosine between the direction of the query and a residual in the block of the row at
    /// `position`. It includes the excluded rows, since a filter can leave only those on one side of a block.
    /// If `is_sampled`, it measures every fourth row.
    pub fn measure_cosine_variance(&mut self, position: u32, is_sampled: bool) -> f32 {
        let codes = &self.segment.codes;
        let block = codes.find_block(position - self.segment.get_first_position());
        let mut shape = CellShape::default();
        let record_shape = |_, block_shape| shape = block_shape;
        codes.get_centroids().measure_cells(
            self.scanner.query(),
            block..block + 1,
            CellShape::new,
            record_shape,
        );
        let limit = ScanLimit { squared_distance: f32::INFINITY, error_multiple: 0.0 };
        let mask = if is_sampled { SAMPLED_ROW_MASK } else { u64::MAX };
        self.scanner.scan_blocks(codes, &[block as u32], limit, |_, _| mask, self.estimates);
        let row_count = self.estimates.len().max(1) as f32;
        let cosines = self.estimates.drain(..).map(|row| shape.compute_margin(row.squared_distance));
        // `min` also replaces the NaN of an overflow.
        cosines.map(|cosine| (cosine * cosine).min(1.0)).sum::<f32>() / row_count
    }

    /// Scans every block, in batches that start small so that the bound tightens early.
    pub fn scan_all_blocks(&mut self) {
        let blocks: Vec<u32> = (0..self.segment.codes.get_block_count() as u32).collect();
        blocks.chunk_by(|_, next| !next.is_power_of_two()).for_each(|batch| self.scan_blocks(batch));
    }

    /// Adds the near rows among the ascending `positions` to the pool.
    pub fn scan_positions(&mut self, positions: &[u32]) -> Result<(), FormatError> {
        let segment = self.segment;
        let rows: Vec<u32> =
            positions.iter().map(|position| position.wrapping_sub(segment.get_first_position())).collect();
        let are_inside = rows.iter().all(|&row| row < segment.get_row_count());
        FormatError::ensure(are_inside, &segment.page, "a task names a position outside of the segment")?;
        let mut blocks: Vec<u32> = rows.iter().map(|&row| segment.codes.find_block(row) as u32).collect();
        blocks.dedup();
        self.selection.listed_rows = Some(rows);
        self.scan_blocks(&blocks);
        Ok(())
    }
}
