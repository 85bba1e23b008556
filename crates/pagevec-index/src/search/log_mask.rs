//! The unindexed deletes and overwrites that the owners of segments apply. See `journal/unindexed-deletes.md`.

use std::sync::{Arc, OnceLock};

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::rows::{IdReference, Key};
use crate::{Extent, FormatError, LogView, SegmentData};

/// A log object with this many deletes is applied in every search, whether or not it masks a candidate.
const MIN_BULK_DELETE_COUNT: usize = 256;

/// A non-empty prefix of a log. A scan treats the rows whose ids it upserts or deletes as deleted.
#[derive(Debug, Serialize, Deserialize)]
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

    /// Requires [`Self::has_log`].
    #[inline]
    pub(super) fn contains(&self, id: Key<'_>) -> bool {
        let log = self.log.get().expect("the receiver of a mask calls set_log");
        log.find_first_change(IdReference::Key(id))
            .is_some_and(|entry_index| entry_index < self.extents.len())
    }
}
