//! The unindexed deletes and overwrites that the owners of segments apply. See `journal/unindexed-deletes.md`.

use std::cell::{Cell, OnceCell};
use std::sync::{Arc, OnceLock};

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::rows::IdReference;
use crate::{Extent, FormatError, IdColumn, LogView, Segment, SegmentData};

/// A log object with this many deletes is applied in every search, whether or not it masks a candidate.
const MIN_BULK_DELETE_COUNT: usize = 256;
/// A lookup of a masked id misses the CPU cache three times in a table of at least this many ids.
const MIN_LARGE_LEVEL_ID_COUNT: usize = 4096;
/// A scan that has met this many masked rows of a segment tests the others in bitmaps, which later scans reuse.
const MAX_MASKED_LOOKUP_COUNT: u32 = 32;

/// A non-empty prefix of a log. A scan treats the rows whose ids it upserts or deletes as deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogMask {
    extents: Vec<Extent>,
    /// Starts with the objects at `extents`. The receiver supplies it, so no id is sent.
    #[serde(skip)]
    log: OnceLock<LogView>,
}

impl PartialEq for LogMask {
    fn eq(&self, other: &Self) -> bool {
        self.extents == other.extents
    }
}

impl LogMask {
    fn new(log: &LogView, entry_count: usize) -> Option<Self> {
        let extents = log.get_entries()[..entry_count].iter().map(|entry| entry.index.get_extent()).collect();
        (entry_count > 0).then(|| Self { extents, log: log.clone().into() })
    }

    /// Returns the mask of all entries of `log`, unless there is none.
    pub fn from_log(log: &LogView) -> Option<Self> {
        Self::new(log, log.get_entries().len())
    }

    /// Returns the shortest prefix of `log` that has all bulk deletes. Other writes leave it unchanged, so a traversal
    /// with this mask is reused on a newer log.
    pub(super) fn from_bulk_deletes(log: &LogView) -> Option<Self> {
        let mut entries = log.get_entries().iter();
        Self::new(
            log,
            entries.rposition(|entry| entry.index.get_deletes().len() >= MIN_BULK_DELETE_COUNT)? + 1,
        )
    }

    /// Returns the index sections of the log objects, in commit order.
    pub fn get_extents(&self) -> &[Extent] {
        &self.extents
    }

    /// Returns false for a deserialized mask until [`Self::set_log`] is called.
    pub fn has_log(&self) -> bool {
        self.log.get().is_some()
    }

    /// Supplies the ids. Fails unless `log` starts with the objects of [`Self::get_extents`].
    pub fn set_log(&self, log: LogView) -> Result<(), FormatError> {
        if let Some(extent) = self.extents.get(log.count_common_entries(&self.extents)) {
            return Err(FormatError::new(extent, "the log of a mask lacks this object"));
        }
        self.log.get_or_init(|| log);
        Ok(())
    }

    /// Returns whether [`Self::list_id_pages`] and [`Self::find_masked_positions`] look up each row of `data` in a large table.
    pub fn is_costly(&self, data: &SegmentData) -> bool {
        data.segment.get_resident_ids().is_none()
            && self.log.get().is_some_and(|log| {
                log.lacks_large_bitmap(MIN_LARGE_LEVEL_ID_COUNT, self.extents.len(), &data.segment)
            })
    }

    /// Returns the pages that [`Self::find_masked_positions`] needs and that `data` lacks.
    pub fn list_id_pages(&self, data: &SegmentData) -> Vec<Extent> {
        self.log.get().map(|log| log.list_mask_pages(self.extents.len(), data)).unwrap_or_default()
    }

    /// Returns bitmaps of the masked positions of `data`, which is a segment of a run.
    pub fn find_masked_positions(&self, data: &SegmentData) -> Result<Vec<Arc<RoaringBitmap>>, FormatError> {
        match self.log.get() {
            Some(log) => log.find_masked_positions(self.extents.len(), data),
            None => Err(FormatError::new(&data.segment.page, "the log of log_mask is not loaded")),
        }
    }
}

/// Applies a [`LogMask`] to a segment with resident ids. They are looked up one by one, since most scans meet few of them.
pub(super) struct ResidentMask<'a> {
    log: &'a LogView,
    entry_count: usize,
    segment: &'a Segment,
    ids: &'a IdColumn,
    masked_lookup_count: Cell<u32>,
    /// The masked positions of each of the leading levels of `log`.
    level_bitmaps: OnceCell<Vec<Arc<RoaringBitmap>>>,
}

impl<'a> ResidentMask<'a> {
    /// Requires [`LogMask::has_log`]. Returns `None` if the ids of `segment` are paged.
    pub fn new(mask: &'a LogMask, segment: &'a Segment) -> Option<Self> {
        Some(Self {
            ids: segment.get_resident_ids()?,
            log: mask.log.get().expect("the receiver of a mask calls set_log"),
            entry_count: mask.extents.len(),
            segment,
            masked_lookup_count: Cell::new(0),
            level_bitmaps: OnceCell::new(),
        })
    }

    #[inline]
    pub fn contains_row(&self, row: u32) -> bool {
        let bitmaps = self.level_bitmaps.get().map_or(&[][..], Vec::as_slice);
        if bitmaps.iter().any(|bitmap| bitmap.contains(self.segment.get_first_position() + row)) {
            return true;
        }
        let id = IdReference::Key(self.ids.get_key(row as usize));
        let is_masked = self.log.masks_in_levels(bitmaps.len(), self.entry_count, id);
        self.masked_lookup_count.update(|count| count + u32::from(is_masked));
        if self.masked_lookup_count.get() == MAX_MASKED_LOOKUP_COUNT {
            self.level_bitmaps.get_or_init(|| {
                self.log.mask_large_levels(MIN_LARGE_LEVEL_ID_COUNT, self.entry_count, self.segment, self.ids)
            });
        }
        is_masked
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use proptest::prelude::*;

    use super::*;
    use crate::{Attributes, LogEdits, LogIndex, Metric, RowBatch, RowId, write_log};

    const ROW_COUNT: u64 = 300;

    fn create_log_object(
        artifact_id: u128,
        rows: &RowBatch,
        deletes: impl Iterator<Item = u64>,
    ) -> Arc<LogIndex> {
        let edits = LogEdits { deletes: deletes.map(RowId::Integer).collect(), ..LogEdits::default() };
        let (bytes, length) =
            write_log(artifact_id, rows, edits, Metric::EuclideanSquared, &[], &Default::default());
        let extent = Extent { artifact_id, part: 0, offset: 0, length };
        LogIndex::decode(&extent, Bytes::from(bytes).slice(..length as usize)).unwrap().into()
    }

    /// Returns an object whose segment has the ids below [`ROW_COUNT`].
    fn create_stored_rows() -> Arc<LogIndex> {
        let mut rows = RowBatch::new(1);
        (0..ROW_COUNT).for_each(|id| rows.push(id.into(), &[id as f32], Attributes::default()));
        create_log_object(u128::MAX, &rows, 0..0)
    }

    #[test]
    fn a_scan_among_many_deleted_rows_looks_up_few_ids() {
        let (stored_rows, mut log) = (create_stored_rows(), LogView::default());
        log.push(create_log_object(0, &RowBatch::new(1), 0..MIN_LARGE_LEVEL_ID_COUNT as u64));
        let mask = LogMask::from_log(&log).unwrap();
        let mask = ResidentMask::new(&mask, stored_rows.get_segment()).unwrap();
        assert!((0..ROW_COUNT as u32).all(|row| mask.contains_row(row)));
        assert_eq!(mask.masked_lookup_count.get(), MAX_MASKED_LOOKUP_COUNT);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn each_prefix_masks_exactly_its_ids(
            writes in prop::collection::vec((0..ROW_COUNT, 1..7usize, prop::sample::select(vec![1, 40, 5_000, 30_000])), 1..6),
        ) {
            let (stored_rows, mut log) = (create_stored_rows(), LogView::default());
            let list_ids = |&(first_id, step, count): &(u64, usize, usize)| (first_id..).step_by(step).take(count);
            for (artifact_id, write) in (0..).zip(&writes) {
                log.push(create_log_object(artifact_id, &RowBatch::new(1), list_ids(write)));
            }
            for entry_count in 1..=writes.len() {
                let mask = LogMask::new(&log, entry_count).unwrap();
                let mask = ResidentMask::new(&mask, stored_rows.get_segment()).unwrap();
                let ids = writes[..entry_count].iter().flat_map(|write| list_ids(write).take(ROW_COUNT as usize));
                let ids = std::collections::BTreeSet::from_iter(ids.map(RowId::Integer));
                for row in (0..ROW_COUNT as u32).cycle().take(2 * ROW_COUNT as usize) {
                    let id = stored_rows.get_upserted_ids().get(row as usize);
                    prop_assert_eq!(mask.contains_row(row), ids.contains(&id));
                }
            }
        }
    }
}
