//! Scans the codes of segments into a pool.

use pagevec_vector::{Cpu, ScanLimit, Scanner};

use super::ScanQuery;
use super::model::RowCells;
use super::pool::{Pool, RowEstimate};
use super::row_selection::RowSelection;
use super::ties::CopyNoise;
use crate::format::QuantizedRows;
use crate::{BasisId, FormatError, Segment, SegmentData};

/// The quantized query for the basis and the origin of the last segment, which the next one usually shares.
pub(super) type CachedScanner = Option<(Option<BasisId>, Vec<f32>, Scanner)>;

/// The scan of one segment.
pub(super) struct SegmentScan<'a> {
    pub query: &'a ScanQuery,
    pub segment: &'a Segment,
    pub scanner: &'a mut Scanner,
    pub selection: RowSelection<'a>,
    /// The source in the keys of the rows.
    pub source: u32,
    /// The 8-bit rows of a log object, and the rotated query.
    pub refinement: Option<(&'a QuantizedRows, &'a [f32])>,
    pub pool: &'a mut Pool,
    pub sign_scan_row_count: u64,
}

impl<'a> SegmentScan<'a> {
    pub fn new(
        query: &'a ScanQuery,
        (source, data): (u32, &'a SegmentData),
        pool: &'a mut Pool,
        cache: &'a mut CachedScanner,
    ) -> Result<Self, FormatError> {
        let (segment, selection) = (&*data.segment, RowSelection::new(query, data)?);
        cache.take_if(|(basis_id, origin, _)| {
            *basis_id != segment.basis_id || origin[..] != segment.origin[..]
        });
        let (_, _, scanner) = match cache {
            Some(entry) => entry,
            None => {
                cache.insert((segment.basis_id, segment.origin.to_vec(), create_scanner(query, segment)?))
            }
        };
        let has_dimension = segment.codes.get_dimension() == scanner.get_dimension();
        FormatError::ensure(has_dimension, &segment.page, "the segment and the query differ in dimension")?;
        Ok(Self {
            query,
            segment,
            scanner,
            selection,
            source,
            refinement: None,
            pool,
            sign_scan_row_count: 0,
        })
    }

    /// Adds the near rows of `blocks` to the pool. A traversal passes the `cells` of each block.
    pub fn scan_blocks(&mut self, blocks: &[u32], cells: &[RowCells]) {
        let (query, segment, pool, mut estimates) = (self.query, self.segment, &mut *self.pool, Vec::new());
        pool.prune_rows(query.get_width());
        let limit = ScanLimit {
            squared_distance: pool.max_bound,
            error_multiple: query.parameters.candidate_error_multiple,
        };
        self.scanner.scan_blocks(&segment.codes, blocks, limit, &mut self.selection, &mut estimates);
        for mut row in estimates {
            if let Some((quantized_rows, rotated)) = self.refinement {
                quantized_rows.refine_estimate(rotated, &mut row);
            }
            let cells = cells.get(row.block_index as usize).copied().unwrap_or_default();
            let key = (self.source, segment.get_first_position() + row.row);
            let radius = segment.codes.get_centroids().get_radius(blocks[row.block_index as usize] as usize);
            let noise = CopyNoise::round_estimate(&mut row, radius, &query.parameters, self.scanner);
            pool.insert_row(key, RowEstimate::new(&row, noise, cells, &query.parameters));
        }
    }

    /// Scans every block, in batches that start small so that the bound tightens early.
    pub fn scan_all_blocks(&mut self) {
        let blocks: Vec<u32> = (0..self.segment.codes.get_block_count() as u32).collect();
        blocks.chunk_by(|_, next| !next.is_power_of_two()).for_each(|batch| self.scan_blocks(batch, &[]));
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
        self.scan_blocks(&blocks, &[]);
        Ok(())
    }
}

fn create_scanner(query: &ScanQuery, segment: &Segment) -> Result<Scanner, FormatError> {
    let rotated = query.rotated.get_query(segment.basis_id, &segment.page)?;
    let scanner = Scanner::new(&rotated, &segment.origin, Cpu::detect());
    Ok(match query.parameters.is_exhaustive {
        true => scanner.with_worst_case_bias(query.parameters.candidate_error_multiple),
        false => scanner,
    })
}
