//! When a search compares the query's signs with those of every residual, and which blocks it then scans.
//!
//! Centroids represent topics. Rows that share only a rare name with the query are in unrelated blocks, and only their
//! residuals resemble it. See `journal/sign-scan.md`.

use pagevec_vector::{CentroidTable, ScanLimit};

use super::boost::compute_alignment;
use super::look_ahead::FILTER_READ_EFFORT;
use super::math::{get_sort_key, keep_smallest, list_smallest};
use super::model::{CellShape, RowCells, compute_routing_distance};
use super::pool::{Pool, RowEstimate};
use super::protocol::StepReply;
use super::segment_scan::SegmentScan;
use super::{IndexView, ScanQuery, SegmentKey};
use crate::ResolvedFilter;
use crate::format::get_offset_range;

/// A sign scan may add this many blocks even to the traversal of a small segment.
const MIN_BLOCK_LIMIT: usize = 4;
/// The alignment without a filter is measured on this many nearest blocks of this many nearest groups.
const PROBED_BLOCK_COUNT: usize = 16;
const PROBED_GROUP_COUNT: usize = 4;

/// Returns whether the query of an entry segment's `scan` needs a sign scan, given its `alignment` with the matching rows.
///
/// A filter lowers the alignment of an ordinary query more than that of a name, so no correction separates the two. The
/// query's spectrum does not depend on the filter. A segment that cannot compare spectra measures the alignment without it.
pub(super) fn needs_sign_scan(scan: &mut SegmentScan, alignment: Option<f32>) -> bool {
    let parameters = &scan.query.parameters;
    let is_low = |alignment: f32| alignment < parameters.max_sign_scan_alignment;
    if !is_low(alignment.unwrap_or(0.0)) {
        return false;
    }
    match scan.segment.codes.compute_trailing_energy_ratio(scan.scanner.query()) {
        Some(ratio) => ratio >= parameters.min_sign_scan_energy_ratio,
        // Too few rows match for a bound, so the coordinator adds many entry segments, each of which would measure.
        None if alignment.is_none() => false,
        None => scan.selection.filter.is_none() || measure_unfiltered_alignment(scan).is_some_and(is_low),
    }
}

/// Returns the alignment of the query with all rows of the nearest blocks. A wider scan would yield a slightly higher one.
fn measure_unfiltered_alignment(scan: &mut SegmentScan) -> Option<f32> {
    let (segment, parameters) = (scan.segment, &scan.query.parameters);
    let list_nearest_cells = |table: &CentroidTable, cells: Vec<usize>, count| {
        let mut measured_cells = Vec::with_capacity(cells.len());
        table.measure_cells(
            scan.scanner.query(),
            cells.into_iter(),
            |cell| (CellShape::new(cell), compute_routing_distance(cell)),
            |cell, (shape, distance)| measured_cells.push((cell, shape, distance)),
        );
        let indexes = list_smallest(measured_cells.iter().map(|cell| cell.2).enumerate(), count);
        Vec::from_iter(indexes.into_iter().map(|index| (measured_cells[index].0, measured_cells[index].1)))
    };
    let list_blocks = |group: usize| get_offset_range(&segment.group_offsets, group);
    let groups = list_nearest_cells(&segment.groups, (0..segment.groups.len()).collect(), PROBED_GROUP_COUNT);
    let blocks = groups.iter().flat_map(|&(group, _)| list_blocks(group)).collect();
    let blocks = list_nearest_cells(segment.codes.get_centroids(), blocks, PROBED_BLOCK_COUNT);
    let width = scan.query.steps[0].width;
    let (mut pool, mut estimates) = (Pool::new(parameters), Vec::new());
    for (block, block_shape) in blocks {
        let (_, group_shape) = *groups.iter().find(|&&(group, _)| list_blocks(group).contains(&block))?;
        let cells = RowCells { block: block_shape, group: group_shape, excess_score: f32::MAX };
        pool.prune_rows(width);
        let limit = ScanLimit {
            squared_distance: pool.max_bound,
            error_multiple: parameters.candidate_error_multiple,
        };
        scan.scanner.scan_blocks(&segment.codes, &[block as u32], limit, |_, _| u64::MAX, &mut estimates);
        for row in estimates.drain(..) {
            pool.insert_row(
                (scan.source, row.row),
                RowEstimate::new(&row, Default::default(), cells, parameters),
            );
        }
        scan.selection.statistics.scanned_row_count += segment.codes.get_block_rows(block).len() as u64;
    }
    compute_alignment(&pool.find_nearest_rows(width))
}

/// Returns the segments that may match the filter of `query`, or none if they exceed `max_sign_scan_row_count`.
pub(super) fn list_sign_scan_segments(index: &IndexView, query: &ScanQuery) -> Vec<SegmentKey> {
    let pruner = index.create_pruner(query.get_filter());
    let mut segments = Vec::new();
    let mut row_count = 0;
    for (run_index, run) in (0..).zip(index.get_runs()) {
        for segment_index in pruner.list_segments(run) {
            row_count += u64::from(run.get_segments()[segment_index].row_count);
            if row_count > query.parameters.max_sign_scan_row_count {
                return Vec::new();
            }
            segments.push((run_index, segment_index as u32));
        }
    }
    segments
}

/// Returns those of `blocks` whose live, matching rows have the signs that are most similar to the query's.
pub(super) fn select_blocks_by_signs(scan: &mut SegmentScan, blocks: &[u32]) -> Vec<u32> {
    let codes = &scan.segment.codes;
    let parameters = &scan.query.parameters;
    scan.sign_scan_row_count +=
        blocks.iter().map(|&block| codes.get_block_rows(block as usize).len() as u64).sum::<u64>();
    let mut blocks = blocks.to_vec();
    if scan.selection.filter.as_ref().is_some_and(ResolvedFilter::is_materialized) {
        blocks.retain(|&block| scan.selection.has_match(block as usize));
    }
    let is_eligible = |row| scan.selection.is_live_match(row);
    let mut matches =
        codes.find_sign_matches(scan.scanner.query(), &blocks, parameters.max_sign_distance, is_eligible);
    let block_limit = (parameters.max_sign_block_fraction * codes.get_block_count() as f32) as usize;
    keep_smallest(&mut matches, block_limit.max(MIN_BLOCK_LIMIT), |found| (found.distance, found.block));
    matches.iter().map(|found| found.block).collect()
}

/// Gives all `steps` the read effort of a filter if a sign scan has found one of the nearest rows of the first. The neighbors
/// are then as scattered as the matches of a filter, and a read plan would miss all that it is allowed to.
pub(super) fn widen_reads_for_scattered_rows(query: &ScanQuery, steps: &mut [StepReply]) {
    if steps[0].statistics.is_none_or(|statistics| statistics.needs_sign_scan != Some(true)) {
        return;
    }
    let mut estimates = Vec::from_iter(steps[0].candidates.iter().map(|row| &row.estimate));
    let get_key = |row: &&RowEstimate| (get_sort_key(row.rank_distance), row.cells.is_scored());
    keep_smallest(&mut estimates, query.steps[0].width, get_key);
    if estimates.iter().any(|row| !row.cells.is_scored()) {
        for StepReply { boundary, .. } in steps {
            boundary.extra_effort = boundary.extra_effort.max(FILTER_READ_EFFORT);
        }
    }
}
