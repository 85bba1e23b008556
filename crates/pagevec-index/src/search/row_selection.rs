//! Applies the filter and the deletes to a scan, and counts the near rows that they exclude.

use std::ops::Range;
use std::sync::Arc;

use pagevec_vector::{RowSelector, TILE_ROW_COUNT, iterate_set_bits};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::ScanQuery;
use super::log_mask::ResidentMask;
use crate::{FormatError, ResolvedFilter, SegmentData};

/// Matches are dense in a group if each of its two sampled blocks has this many.
const MIN_DENSE_MATCH_COUNT: u32 = 2;
/// How far ahead the columns are prefetched while consecutive blocks are tested.
const PREFETCH_ROW_COUNT: usize = 256;

/// What the scans so far tell about a query, and about the rows that it must pass over.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct ScanStatistics {
    pub scanned_row_count: u64,
    /// The scanned rows that match the filter.
    pub matching_row_count: u64,
    /// The number of rows among which about `matching_row_count` match. It includes blocks without a match.
    pub covered_row_count: u64,
    /// All rows of the segments that were scanned.
    pub segment_row_count: u64,
    /// The rows that are deleted or do not match, and whose first estimate is within the bound.
    pub excluded_row_count: u64,
    /// The ordered pairs of a match and another row of its tile, and those of two matches.
    pub row_pair_count: u64,
    pub match_pair_count: u64,
    /// The sum and the number of the results of [`measure_cosine_variance`](super::segment_scan::SegmentScan::measure_cosine_variance).
    /// Each task with a candidate in the first step adds one.
    pub cosine_variance_sum: f32,
    pub cosine_variance_count: u32,
    /// A merge does not keep this.
    pub segment_matches: SegmentMatches,
    /// See [`compute_alignment`](super::boost::compute_alignment).
    pub alignment: Option<f32>,
    /// See [`needs_sign_scan`](super::sign_scan::needs_sign_scan).
    pub needs_sign_scan: Option<bool>,
}

/// What one task knows about the matches in the groups that it has expanded.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct SegmentMatches {
    /// About the fraction of their rows that match.
    pub selectivity: f32,
    /// It is larger than `selectivity` only if the task has scanned none of the blocks that have a match.
    pub max_selectivity: f32,
    /// Whether the task has scanned all matches of the segment.
    pub are_all_scanned: bool,
}

impl SegmentMatches {
    pub fn from_complete_scan(selectivity: f32) -> Self {
        Self { selectivity, max_selectivity: selectivity, are_all_scanned: true }
    }
}

impl ScanStatistics {
    pub fn merge(&mut self, other: Self) {
        // The backend may skip a segment without a match, so the work on one must not affect the answer.
        if other.matching_row_count > 0 {
            self.scanned_row_count += other.scanned_row_count;
            self.matching_row_count += other.matching_row_count;
            self.covered_row_count += other.covered_row_count;
            self.segment_row_count += other.segment_row_count;
            self.excluded_row_count += other.excluded_row_count;
            self.row_pair_count += other.row_pair_count;
            self.match_pair_count += other.match_pair_count;
            self.cosine_variance_sum += other.cosine_variance_sum;
            self.cosine_variance_count += other.cosine_variance_count;
            self.alignment = self.alignment.or(other.alignment);
            self.needs_sign_scan = self.needs_sign_scan.or(other.needs_sign_scan);
        }
    }

    /// Returns about which fraction of the rows near the query match the filter.
    pub fn compute_selectivity(&self) -> f32 {
        ((self.matching_row_count + 1) as f32 / (self.covered_row_count + 1) as f32).min(1.0)
    }

    /// Returns the fraction of the rows beside a match that match too. It equals the selectivity if the filter is independent
    /// of the vectors, and is larger if the matches are clustered.
    pub fn compute_local_selectivity(&self) -> f32 {
        (self.match_pair_count as f32 / self.row_pair_count.max(1) as f32).max(self.compute_selectivity())
    }

    /// Returns the standard deviation of the cosine between a residual and the direction of the query. It is about the inverse
    /// square root of the intrinsic dimension, which is at most `dimension`.
    pub fn compute_cosine_deviation(&self, dimension: usize) -> f32 {
        (self.cosine_variance_sum / self.cosine_variance_count.max(1) as f32)
            .max(1.0 / dimension as f32)
            .sqrt()
    }

    /// Returns about how many rows are as near as the `width` nearest ones that are live and match the filter.
    pub fn estimate_rank(&self, width: usize) -> f32 {
        // The noise of the first estimates about doubles the count.
        (width as f32 / self.compute_selectivity()).max(width as f32 + self.excluded_row_count as f32 / 2.0)
    }
}

/// Rows are indexes in the segment.
pub(super) struct RowSelection<'a> {
    data: &'a SegmentData,
    pub filter: Option<ResolvedFilter<'a>>,
    log_mask: Option<ResidentMask<'a>>,
    /// The masked positions of a segment with paged ids.
    masked_positions: Vec<Arc<RoaringBitmap>>,
    /// Restricts the scan to these ascending rows.
    pub listed_rows: Option<Vec<u32>>,
    pub statistics: ScanStatistics,
    /// The first estimates of the near rows that are deleted, and of those that do not match.
    deleted_distances: Vec<f32>,
    rejected_distances: Vec<f32>,
}

impl<'a> RowSelection<'a> {
    pub fn new(query: &'a ScanQuery, data: &'a SegmentData) -> Result<Self, FormatError> {
        let filter = query.get_filter().map(|filter| data.resolve_filter(filter)).transpose()?;
        let filter =
            filter.map(|filter| filter.materialize_if_selective(data.segment.get_row_count() as usize));
        let (log_mask, ids) = (query.log_mask.as_deref(), data.segment.get_resident_ids());
        let paged_mask = log_mask.filter(|_| query.is_mask_complete && ids.is_none());
        Ok(Self {
            data,
            filter: filter.filter(|filter| !filter.matches_everything()),
            log_mask: log_mask.and_then(|mask| ResidentMask::new(mask, &data.segment)),
            masked_positions: paged_mask.map_or(Ok(Vec::new()), |mask| mask.find_masked_positions(data))?,
            listed_rows: None,
            statistics: ScanStatistics::default(),
            deleted_distances: Vec::new(),
            rejected_distances: Vec::new(),
        })
    }

    /// Returns whether any row of `block` matches the filter.
    #[inline(always)]
    pub fn has_match(&self, block: usize) -> bool {
        let Some(filter) = &self.filter else { return true };
        let rows = self.data.segment.codes.get_block_rows(block);
        filter.matches_any_row(rows.start as usize..rows.end as usize)
    }

    /// Like [`Self::has_match`], for a caller that tests the following blocks too.
    #[inline(always)]
    pub fn test_next_block(&self, block: usize) -> bool {
        if let Some(filter) = self.filter.as_ref().filter(|filter| !filter.is_materialized()) {
            let codes = &self.data.segment.codes;
            let rows = codes.get_block_rows(block);
            let shift_row =
                |row: u32| (row as usize + PREFETCH_ROW_COUNT).min(codes.get_row_count() as usize);
            filter.prefetch_rows(shift_row(rows.start)..shift_row(rows.end));
        }
        self.has_match(block)
    }

    /// Returns whether a sample suggests that nearly all of `blocks` have a match. Testing each would then load more bytes
    /// than their centroids have, and reject few.
    pub fn has_dense_matches(&self, blocks: Range<usize>) -> bool {
        let Some(filter) = &self.filter else { return true };
        let is_dense = |block: usize| {
            let rows = self.data.segment.codes.get_block_rows(block);
            let matches = filter.evaluate_word(rows.start as usize, rows.len().min(TILE_ROW_COUNT));
            matches.count_ones() >= MIN_DENSE_MATCH_COUNT
        };
        blocks.len() > 2 && list_sampled_blocks(&blocks).into_iter().all(is_dense)
    }

    /// Returns the mask of those of 1 to 64 `blocks` that have a match, if an index has listed the matches.
    pub fn match_listed_blocks(&self, blocks: Range<usize>) -> Option<u64> {
        let codes = &self.data.segment.codes;
        let rows = codes.get_block_rows(blocks.start).start..codes.get_block_rows(blocks.end - 1).end;
        let matches = self.filter.as_ref()?.find_listed_matches(rows.start as usize..rows.end as usize)?;
        let offsets = matches.iter().map(|&row| codes.find_block_among(blocks.clone(), row) - blocks.start);
        Some(offsets.fold(0, |mask, offset| mask | 1 << offset))
    }

    /// Starts loading the columns that [`Self::has_dense_matches`] reads for `blocks`.
    pub fn prefetch_sample(&self, blocks: Range<usize>) {
        let Some(filter) = self.filter.as_ref().filter(|filter| !filter.is_materialized()) else { return };
        let codes = &self.data.segment.codes;
        for block in list_sampled_blocks(&blocks).into_iter().filter(|block| blocks.contains(block)) {
            let first_row = codes.get_block_rows(block).start as usize;
            filter.prefetch_rows(first_row..(first_row + TILE_ROW_COUNT).min(codes.get_row_count() as usize));
        }
    }

    /// Returns the ascending blocks with a match, if there is a filter that at most `max_match_count` rows match.
    pub fn list_matching_blocks(&self, max_match_count: usize) -> Option<Vec<u32>> {
        let codes = &self.data.segment.codes;
        let rows = self.filter.as_ref()?.list_matches(codes.get_row_count() as usize, max_match_count)?;
        Some(codes.find_blocks(&rows))
    }

    /// Returns whether `row` matches the filter and is not deleted.
    pub fn is_live_match(&self, row: u32) -> bool {
        self.filter.as_ref().is_none_or(|filter| filter.evaluate_word(row as usize, 1) == 1)
            && !self.is_deleted(row)
    }

    #[inline]
    fn is_deleted(&self, row: u32) -> bool {
        let position = self.data.segment.get_first_position() + row;
        self.data.is_deleted(position)
            || self.masked_positions.iter().any(|bitmap| bitmap.contains(position))
            || self.log_mask.as_ref().is_some_and(|mask| mask.contains_row(row))
    }

    /// Returns the number of scanned rows that match, less the deleted ones within `bound`.
    pub fn count_live_rows(&self, bound: f32) -> u64 {
        self.statistics.matching_row_count - count_within(&self.deleted_distances, bound)
    }

    pub fn compute_statistics(&self, bound: f32) -> ScanStatistics {
        let excluded_row_count =
            count_within(&self.deleted_distances, bound) + count_within(&self.rejected_distances, bound);
        ScanStatistics { excluded_row_count, ..self.statistics }
    }
}

fn list_sampled_blocks(blocks: &Range<usize>) -> [usize; 2] {
    [blocks.start, blocks.start + blocks.len() / 2]
}

fn count_within(distances: &[f32], bound: f32) -> u64 {
    distances.iter().filter(|&&distance| distance <= bound).count() as u64
}

fn list_set_bits(mask: u64) -> impl Iterator<Item = u32> {
    iterate_set_bits(mask).map(|index| index as u32)
}

impl RowSelector for &mut RowSelection<'_> {
    #[inline]
    fn prefetch_rows(&self, rows: Range<u32>) {
        if let Some(filter) = &self.filter {
            filter.prefetch_rows(rows.start as usize..rows.end as usize);
        }
    }

    #[inline(always)]
    fn select_rows(&mut self, first_row: u32, row_count: u32) -> u64 {
        let mask = match &self.filter {
            Some(filter) => filter.evaluate_word(first_row as usize, row_count as usize),
            None => u64::MAX >> (64 - row_count),
        };
        self.statistics.scanned_row_count += if mask == 0 { 0 } else { u64::from(row_count) };
        let match_count = u64::from(mask.count_ones());
        self.statistics.matching_row_count += match_count;
        self.statistics.row_pair_count += match_count * u64::from(row_count - 1);
        self.statistics.match_pair_count += match_count * match_count - match_count;
        mask
    }

    #[inline]
    fn select_near_rows(
        &mut self,
        first_row: u32,
        near_rows: u64,
        selected_rows: u64,
        get_distance: impl Fn(u32) -> f32,
    ) -> u64 {
        self.rejected_distances.extend(list_set_bits(near_rows & !selected_rows).map(&get_distance));
        let mut live_rows = 0;
        for (index, row) in list_set_bits(near_rows & selected_rows).map(|index| (index, first_row + index)) {
            if self.is_deleted(row) {
                self.deleted_distances.push(get_distance(index));
            } else if self.listed_rows.as_ref().is_none_or(|rows| rows.binary_search(&row).is_ok()) {
                live_rows |= 1 << index;
            }
        }
        live_rows
    }
}
