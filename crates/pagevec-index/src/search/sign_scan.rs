//! When a search compares the query's signs with those of every residual, and which blocks it then scans.
//!
//! Centroids represent topics. Rows that share only a rare name with the query are in unrelated blocks, and only their
//! residuals resemble it. See `journal/sign-scan.md`.

use super::math::keep_smallest;
use super::segment_scan::SegmentScan;
use super::selectivity::correct_alignment;
use super::{IndexView, ScanQuery, SegmentKey};
use crate::ResolvedFilter;

/// A sign scan may add this many blocks even to the traversal of a small segment.
const MIN_BLOCK_LIMIT: usize = 4;

/// Returns whether the query of an entry segment's `scan` needs a sign scan, given its `alignment` and the
/// `selectivity` of its filter there.
///
/// A filter lowers the alignment of every query. The query's spectrum does not depend on it, and a segment that cannot
/// compare spectra corrects the alignment instead.
pub(super) fn needs_sign_scan(scan: &SegmentScan, alignment: Option<f32>, selectivity: f32) -> bool {
    let parameters = &scan.query.parameters;
    if alignment.unwrap_or(0.0) >= parameters.max_sign_scan_alignment {
        return false;
    }
    match scan.segment.codes.compute_trailing_energy_ratio(scan.scanner.query()) {
        Some(ratio) => ratio >= parameters.min_sign_scan_energy_ratio,
        None => alignment.is_some_and(|alignment| {
            correct_alignment(alignment, selectivity) < parameters.max_sign_scan_alignment
        }),
    }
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
