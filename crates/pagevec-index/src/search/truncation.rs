//! Records where candidate lists were truncated, so that the search can return to the dropped rows.

use std::collections::BTreeMap;
use std::ops::Range;

use pagevec_vector::ScanLimit;
use serde::{Deserialize, Serialize};

/// Dropped rows are tracked per range of this many positions, which bounds the candidates of one repeated scan.
pub(super) const RANGE_ROW_COUNT: u32 = 16_384;

/// Why a row within the candidate limit was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum DropReason {
    /// The list had its maximum length.
    Capacity,
    /// Enough rows had the same estimate and error. They are duplicates unless different vectors have equal codes.
    Tie,
}

/// The smallest lower bound on the squared distance of the dropped rows, per source, range index and reason.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Truncations(BTreeMap<(u32, u32, DropReason), f32>);

/// Positions of one source that include dropped rows.
pub(super) struct TruncatedRange {
    pub source: u32,
    /// May extend beyond the last row of the source.
    pub positions: Range<u32>,
    pub lower_bound: f32,
}

impl Truncations {
    /// Records the row at `position` of `source`, given as its estimate and standard error.
    pub fn insert_row(
        &mut self,
        (source, position): (u32, u32),
        (estimate, error): (f32, f32),
        limit: ScanLimit,
        reason: DropReason,
    ) {
        self.insert_range(
            (source, position / RANGE_ROW_COUNT, reason),
            estimate - limit.error_multiple * error,
        );
    }

    fn insert_range(&mut self, key: (u32, u32, DropReason), lower_bound: f32) {
        self.0.entry(key).and_modify(|bound| *bound = bound.min(lower_bound)).or_insert(lower_bound);
    }

    /// Adds the truncations of the scan of one segment of `source`.
    pub fn merge_segment(&mut self, source: u32, segment: &Self) {
        for (&(_, range_index, reason), &lower_bound) in &segment.0 {
            self.insert_range((source, range_index, reason), lower_bound);
        }
    }

    /// Returns the ranges in ascending order of their lower bounds.
    pub fn list_ranges(&self, includes_ties: bool) -> Vec<TruncatedRange> {
        let entries = self.0.iter().filter(|((.., reason), _)| includes_ties || *reason != DropReason::Tie);
        let mut ranges: Vec<TruncatedRange> = Vec::new();
        for (&(source, range_index, _), &lower_bound) in entries {
            let start = range_index.saturating_mul(RANGE_ROW_COUNT);
            let positions = start..start.saturating_add(RANGE_ROW_COUNT);
            match ranges.last_mut().filter(|last| last.source == source && last.positions == positions) {
                Some(last) => last.lower_bound = last.lower_bound.min(lower_bound),
                None => ranges.push(TruncatedRange { source, positions, lower_bound }),
            }
        }
        ranges.sort_by(|left, right| left.lower_bound.total_cmp(&right.lower_bound));
        ranges
    }
}
