//! The ids of the rows of a run's segment that a log may mask.

use super::segment_data::KeyPages;
use super::{Extent, FormatError, IdLimit, LogView, Segment, SegmentData};
use crate::RowId;
use crate::rows::RowMask;

/// All ids of a segment if they are resident, and otherwise those whose hash occurs in the log.
pub struct MaskableIds<'a> {
    segment: &'a Segment,
    hash_matches: RowMask,
    pages: KeyPages<'a>,
}

impl<'a> MaskableIds<'a> {
    /// Returns the pages that [`Self::new`] needs and that the `columns` of `data` lack.
    pub fn list_pages(data: &SegmentData, log: &LogView) -> Vec<Extent> {
        data.list_id_pages(&match_log_hashes(&data.segment, log), IdLimit::UNLIMITED)
    }

    pub fn new(data: &'a SegmentData, log: &LogView) -> Result<Self, FormatError> {
        let hash_matches = match_log_hashes(&data.segment, log);
        let pages = match &data.segment.paged_ids {
            Some(ids) => {
                data.get_key_pages(&ids.directory, &ids.list_row_pages(&hash_matches, IdLimit::UNLIMITED))?
            }
            None => KeyPages::new(),
        };
        Ok(Self { segment: &data.segment, hash_matches, pages })
    }

    /// Returns `None` if the hash of the id of `row` proves that the log does not mask it.
    #[inline]
    pub fn get_id(&self, row: usize) -> Option<RowId> {
        let Some(ids) = &self.segment.paged_ids else { return Some(self.segment.ids.get(row)) };
        let page = self.hash_matches.contains_row(row).then(|| self.pages[&ids.get_page_index(row)])?;
        Some(page.find_row_key(row as u64)?.to_id(ids.id_type))
    }
}

fn match_log_hashes(segment: &Segment, log: &LogView) -> RowMask {
    let Some(ids) = &segment.paged_ids else { return RowMask::default() };
    ids.match_hash_tables(&log.list_hash_tables(ids.hash_bit_count).collect::<Vec<_>>())
}
