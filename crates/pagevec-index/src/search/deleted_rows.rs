//! The deleted and masked rows that the scan of one segment meets.

use super::LogMask;
use crate::{FormatError, MaskableIds, SegmentData};

/// The estimates of deleted rows serve only to detect a deleted region, for which this many suffice.
const MAX_ESTIMATE_COUNT: usize = 2_048;

/// Rows are indexes in the segment.
pub(super) struct DeletedRows<'a> {
    data: &'a SegmentData,
    log_mask: Option<(&'a LogMask, MaskableIds<'a>)>,
    estimates: Vec<f32>,
    /// The rows that were skipped before the scan had a bound. They are assumed to be within it.
    skipped_count: u32,
}

impl<'a> DeletedRows<'a> {
    /// Ignores `log_mask` if `data` is a log object.
    pub fn new(data: &'a SegmentData, log_mask: Option<&'a LogMask>) -> Result<Self, FormatError> {
        let log_mask = log_mask.filter(|_| !data.segment.space.is_log());
        let load_ids = |mask: &'a LogMask| match mask.get_log() {
            Some(log) => Ok((mask, MaskableIds::new(data, log)?)),
            None => Err(FormatError::new(&data.segment.page, "the log of log_mask is not loaded")),
        };
        let log_mask = log_mask.map(load_ids).transpose()?;
        Ok(Self { data, log_mask, estimates: Vec::new(), skipped_count: 0 })
    }

    #[inline]
    pub fn contains(&self, row: u32) -> bool {
        let segment = &self.data.segment;
        self.data.is_deleted(segment.get_first_position() + row)
            || (self.log_mask.as_ref())
                .is_some_and(|(mask, ids)| ids.get_id(row as usize).is_some_and(|id| mask.contains(&id)))
    }

    /// Returns whether rows are to be tested before their codes are scanned, instead of only the near ones afterwards.
    pub fn should_skip(&self, has_bound: bool) -> bool {
        self.estimates.len() > if has_bound { MAX_ESTIMATE_COUNT } else { 0 }
    }

    /// Returns `row_mask`, whose bit 0 is `first_row`, without the deleted rows.
    pub fn skip_rows(&mut self, first_row: u32, row_mask: u64, has_bound: bool) -> u64 {
        let (mut remaining, mut deleted_mask) = (row_mask, 0u64);
        while remaining != 0 {
            let offset = remaining.trailing_zeros();
            deleted_mask |= u64::from(self.contains(first_row + offset)) << offset;
            remaining &= remaining - 1;
        }
        self.skipped_count += if has_bound { 0 } else { deleted_mask.count_ones() };
        row_mask & !deleted_mask
    }

    pub fn record_estimate(&mut self, squared_distance: f32) {
        self.estimates.push(squared_distance);
    }

    /// Returns about how many deleted rows were found within the squared distance `bound`.
    pub fn count_within(&self, bound: f32) -> u32 {
        self.skipped_count + self.estimates.iter().filter(|&&estimate| estimate <= bound).count() as u32
    }
}
