//! The search of a segment in which so few rows match the filter that a traversal would cost more than their scan.

use super::boost::compute_alignment;
use super::model::{CellShape, RowCells};
use super::protocol::TraversalStep;
use super::row_selection::{ScanStatistics, SegmentMatches};
use super::segment_scan::SegmentScan;
use super::sign_scan::needs_sign_scan;
use crate::ResolvedFilter;

/// A traversal costs about as much as the scan of one match per group, and at least as much as that of this many.
const MIN_TRAVERSAL_COST: usize = 64;

/// Scans all rows that match the filter, if they are few. Returns whether it has.
pub(super) fn scan_few_matches(scan: &mut SegmentScan) -> bool {
    // Any other filter would read its columns until it exceeds the higher limit.
    let is_materialized = scan.selection.filter.as_ref().is_some_and(ResolvedFilter::is_materialized);
    let max_match_count = MIN_TRAVERSAL_COST.max(if is_materialized { scan.segment.groups.len() } else { 0 });
    let Some(blocks) = scan.selection.list_matching_blocks(max_match_count) else { return false };
    let mut cells = Vec::with_capacity(blocks.len());
    scan.segment.codes.get_centroids().measure_cells(
        scan.scanner.query(),
        blocks.iter().map(|&block| block as usize),
        CellShape::new,
        |_, block| cells.push(RowCells { block, group: block, excess_score: f32::MAX }),
    );
    scan.scan_scored_blocks(&blocks, |index| cells[index]);
    true
}

/// Returns the statistics of `step` after [`scan_few_matches`].
pub(super) fn compute_match_statistics(scan: &mut SegmentScan, step: &TraversalStep) -> ScanStatistics {
    let scan_step = &scan.query.steps[step.index];
    let row_count = u64::from(scan.segment.get_row_count());
    let selectivity = scan.selection.statistics.matching_row_count as f32 / row_count as f32;
    let mut statistics = ScanStatistics {
        covered_row_count: row_count,
        segment_row_count: row_count,
        segment_matches: SegmentMatches::from_complete_scan(selectivity),
        ..scan.selection.compute_statistics(scan.pool.find_bound(scan_step.width))
    };
    if step.index == 0 && scan_step.bound.is_infinite() {
        statistics.alignment = compute_alignment(&scan.pool.find_nearest_rows(scan_step.width));
        statistics.needs_sign_scan = Some(needs_sign_scan(scan, statistics.alignment));
    }
    statistics
}
