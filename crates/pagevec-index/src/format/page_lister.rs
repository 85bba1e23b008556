//! How an operation names the pages that it needs beside a segment.

use bytes::Bytes;

use super::{Extent, FormatError, SectionPage, SegmentData};
use crate::Filter;

/// One round of page loads. Its pages can depend on those of the earlier stages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PageStage {
    /// The columns, dictionary pages, id pages and terms that the filter tests.
    Filter,
    /// The postings of the tokens that the operation searches for.
    Postings,
    /// The strings of the rows that a pattern decides, given the other conditions.
    Strings,
    /// The ids of the rows that the log may overwrite or delete.
    Mask,
    /// The columns whose values the operation returns, if a live row matches.
    Columns,
    /// The returned ids and values.
    Keys,
}

impl PageStage {
    pub const ALL: [Self; 6] =
        [Self::Filter, Self::Postings, Self::Strings, Self::Mask, Self::Columns, Self::Keys];
}

/// An operation on segments. Before it executes, its host adds the pages of each of [`PageStage::ALL`] in turn to
/// [`SegmentData::pages`].
pub trait PageLister {
    /// Returns the pages of `stage`. `data` has the deletes, and the pages of the earlier stages.
    fn list_pages(&self, stage: PageStage, data: &SegmentData) -> Result<Vec<Extent>, FormatError>;

    /// Whether [`Self::list_pages`] tests every row of `data`, which must not delay an I/O thread.
    fn has_costly_page_list(&self, _stage: PageStage, _data: &SegmentData) -> bool {
        false
    }
}

/// An operation that needs only its filter.
impl PageLister for Option<&Filter> {
    fn list_pages(&self, stage: PageStage, data: &SegmentData) -> Result<Vec<Extent>, FormatError> {
        match (self, stage) {
            (Some(filter), PageStage::Filter) => Ok(data.segment.list_filter_pages(filter)),
            (Some(filter), PageStage::Postings) => data.list_postings_pages(filter),
            (Some(filter), PageStage::Strings) if filter.has_pattern() => data.list_pattern_pages(filter),
            _ => Ok(Vec::new()),
        }
    }
}

impl SegmentData {
    /// Adds all pages of `operation`, for a host that has the stored bytes in memory.
    pub fn load_pages(
        &mut self,
        operation: &impl PageLister,
        mut read_extent: impl FnMut(&Extent) -> Result<Bytes, FormatError>,
    ) -> Result<(), FormatError> {
        for stage in PageStage::ALL {
            for extent in operation.list_pages(stage, self)? {
                self.pages.push(SectionPage::decode(&extent, read_extent(&extent)?)?.into());
            }
        }
        Ok(())
    }
}
