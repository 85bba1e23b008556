//! The range of the hashes of the partition key in each segment of a partitioned run, whose rows are ordered by that
//! hash. Unlike the summary of the attribute itself, it is exact for keys of any length.

use std::ops::RangeInclusive;

use pagevec_vector::PodVec;

use super::{FieldSummary, RunSummary, ValueBounds};
use crate::{RowBatch, RunTop, SegmentInfo, hash_partition_key};

/// The field of a [`RunSummary`] that has the ranges. No attribute has this name.
const KEY_HASH_FIELD: &str = "";

impl RunSummary {
    /// Records the range of the hashes of the attribute `name` in each segment. `order` maps a position to its index in
    /// `rows`.
    pub fn add_key_hash_bounds(
        &mut self,
        rows: &RowBatch,
        order: &[u32],
        segments: &[SegmentInfo],
        name: &str,
    ) {
        let measure_segment = |info: &SegmentInfo| {
            let row_indexes = &order[info.first_position as usize..][..info.row_count as usize];
            let hashes = row_indexes
                .iter()
                .map(|&index| hash_partition_key(rows.attributes[index as usize].get(name)));
            let (min, max) = hashes.fold((u64::MAX, 0), |(min, max), hash| (min.min(hash), max.max(hash)));
            ValueBounds { min, max, has_missing: false, has_present: true }
        };
        let segment_bounds = Vec::from_iter(segments.iter().map(measure_segment));
        let field = FieldSummary {
            name: KEY_HASH_FIELD.to_owned(),
            run_bounds: segment_bounds
                .iter()
                .copied()
                .fold(ValueBounds::ALL_MISSING, ValueBounds::merge_bounds),
            bloom_offsets: PodVec(vec![0; segment_bounds.len() + 1]),
            bloom_words: PodVec::default(),
            segment_bounds,
        };
        self.fields.insert(0, field);
    }

    /// Returns a range that has the key hashes of one segment, or of the whole run if `segment_index` is `None`.
    pub(super) fn get_key_hash_range(&self, segment_index: Option<usize>) -> RangeInclusive<u64> {
        let Some(field) = self.find_field(KEY_HASH_FIELD) else { return 0..=u64::MAX };
        let bounds = segment_index.map_or(field.run_bounds, |index| field.segment_bounds[index]);
        bounds.min..=bounds.max
    }
}

impl RunTop {
    /// Returns a range that has the hash of the partition key of every row of a segment.
    pub fn get_key_hash_range(&self, segment_index: usize) -> RangeInclusive<u64> {
        self.summary.as_ref().map_or(0..=u64::MAX, |summary| summary.get_key_hash_range(Some(segment_index)))
    }
}
