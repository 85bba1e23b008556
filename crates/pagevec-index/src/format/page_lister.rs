//! How an operation names the pages that it needs beside a segment.

use bytes::Bytes;

use super::{Extent, FormatError, PatternScan, SectionPage, SegmentData};
use crate::Filter;

/// One round of page loads. Its pages can depend on those of the earlier stages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PageStage {
    /// The columns, dictionary pages, id pages and terms that the filter tests.
    Filter,
    /// The postings of the tokens that the operation searches for.
    Postings,
    /// The strings of the rows that a pattern decides, given the other conditions. No operation lists them: its host
    /// runs a [`PatternScan`] for [`PageLister::get_pattern_filter`].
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
/// [`SegmentData::pages`]. [`PageBatches`](super::PageBatches) does so in bounded memory.
pub trait PageLister {
    /// Returns the pages of `stage`. `data` has the deletes, and the pages of the earlier stages.
    fn list_pages(&self, stage: PageStage, data: &SegmentData) -> Result<Vec<Extent>, FormatError>;

    /// The filter that the operation evaluates on the segments.
    fn get_filter(&self) -> Option<&Filter>;

    /// Returns the filter whose [`PatternScan`] is due in `stage`.
    fn get_pattern_filter(&self, stage: PageStage) -> Option<&Filter> {
        self.get_filter().filter(|filter| stage == PageStage::Strings && filter.has_pattern())
    }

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
            _ => Ok(Vec::new()),
        }
    }

    fn get_filter(&self) -> Option<&Filter> {
        *self
    }
}

impl SegmentData {
    /// Adds all pages of `operation`, for a host that has the stored bytes in memory.
    pub fn load_pages(
        &mut self,
        operation: &impl PageLister,
        mut read_extent: impl FnMut(&Extent) -> Result<Bytes, FormatError>,
    ) -> Result<(), FormatError> {
        let mut read_pages = |extents: Vec<Extent>| -> Result<Vec<_>, FormatError> {
            extents
                .iter()
                .map(|extent| Ok(SectionPage::decode(extent, read_extent(extent)?)?.into()))
                .collect()
        };
        for stage in PageStage::ALL {
            self.pages.extend(read_pages(operation.list_pages(stage, self)?)?);
            if let Some(filter) = operation.get_pattern_filter(stage) {
                let mut scan = PatternScan::new(filter, vec![self.clone()])?;
                while let Some(extents) = scan.list_next_pages(PatternScan::DEFAULT_GROUP_BYTES) {
                    scan = scan.match_pages(&read_pages(extents)?)?;
                }
                *self = scan.into_segments().remove(0);
            }
        }
        Ok(())
    }
}
