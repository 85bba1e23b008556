//! The filter of a scan. The owners of segments apply the log's patches to it themselves, so no patched id is sent.

use std::sync::OnceLock;

use pagevec_error::Result;
use serde::{Deserialize, Serialize};

use crate::{Extent, Filter, FormatError, LogView, RowMatcher};

/// A filter on the current attributes of rows.
#[derive(Debug, Serialize, Deserialize)]
pub struct ScanFilter {
    filter: Filter,
    /// The index sections of the log objects whose patches apply. Empty if none affects `filter`.
    log_extents: Vec<Extent>,
    /// `filter` as one on the stored attributes.
    #[serde(skip)]
    rewritten: OnceLock<Filter>,
    #[serde(skip)]
    matcher: OnceLock<RowMatcher>,
}

impl From<Filter> for ScanFilter {
    fn from(filter: Filter) -> Self {
        Self { filter, log_extents: Vec::new(), rewritten: OnceLock::new(), matcher: OnceLock::new() }
    }
}

impl ScanFilter {
    /// Returns the conformed `filter` for the version that has `log`.
    pub fn new(filter: Filter, log: &LogView) -> Result<Self> {
        let (mut result, patches) = (Self::from(filter), log.get_patches());
        if patches.affects_filter(&result.filter) {
            let entries = &log.get_entries()[..patches.get_entry_count()];
            result.log_extents = entries.iter().map(|entry| entry.index.get_extent()).collect();
            result.set_log(log)?;
        }
        Ok(result)
    }

    /// Returns the log objects that a deserialized filter needs for [`Self::set_log`], if any.
    pub fn get_missing_log(&self) -> Option<&[Extent]> {
        (!self.log_extents.is_empty() && self.rewritten.get().is_none()).then_some(&self.log_extents)
    }

    /// Supplies the patches. Fails unless `log` starts with the objects of [`Self::get_missing_log`].
    pub fn set_log(&self, log: &LogView) -> Result<()> {
        if let Some(extent) = self.log_extents.get(log.count_common_entries(&self.log_extents)) {
            return Err(FormatError::new(extent, "the log of a filter lacks this object").into());
        }
        let rewritten = log.get_prefix_patches(self.log_extents.len()).rewrite_filter(self.filter.clone())?;
        self.rewritten.get_or_init(|| rewritten);
        Ok(())
    }

    /// See [`Filter::is_costly`].
    pub fn is_costly(&self) -> bool {
        self.rewritten.get().unwrap_or(&self.filter).is_costly()
    }

    /// Returns [`Self::get_stored_filter`] for single rows.
    pub(super) fn get_row_matcher(&self) -> &RowMatcher {
        self.matcher.get_or_init(|| RowMatcher::new(self.get_stored_filter().clone()))
    }

    /// Returns the filter on the current attributes, which is the one that is serialized.
    pub fn get_source_filter(&self) -> &Filter {
        &self.filter
    }

    /// Returns the filter on the stored attributes.
    pub fn get_stored_filter(&self) -> &Filter {
        assert!(self.get_missing_log().is_none(), "set_log has not been called");
        self.rewritten.get().unwrap_or(&self.filter)
    }
}
