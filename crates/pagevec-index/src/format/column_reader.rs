//! Reads the values of one attribute from the columns of a segment.

use std::collections::BTreeSet;

use super::segment_data::KeyPages;
use super::{Extent, FormatError, PageList, SectionKind, SegmentData};
use crate::rows::PackedIntegers;
use crate::{AttributeColumn, ValueKey};

/// The codes of one attribute, which sort as its values do, and the dictionary that decodes them.
pub(crate) struct ColumnReader<'a> {
    /// `None` if no row of the segment has the attribute.
    pub column: Option<&'a AttributeColumn>,
    scalar_codes: Option<&'a PackedIntegers>,
    paged_dictionary: Option<(&'a PageList, KeyPages<'a>)>,
    segment_page: &'a Extent,
}

impl SegmentData {
    /// Returns whether the values of the attribute `name` are stored apart from its column.
    pub(crate) fn has_paged_dictionary(&self, name: &str) -> bool {
        self.segment.sections.find_pages(SectionKind::Dictionary, name).is_some()
    }

    /// Returns the page that [`Self::open_column`] needs, unless it is loaded.
    pub(crate) fn find_missing_column(&self, name: &str) -> Option<Extent> {
        let pages = self.segment.sections.find_pages(SectionKind::Column, name)?;
        self.find_column(name).is_none().then(|| pages.get_extent(0))
    }

    pub(crate) fn open_column(&self, name: &str) -> Result<ColumnReader<'_>, FormatError> {
        if let Some(extent) = self.find_missing_column(name) {
            return Err(FormatError::new(&extent, format!("column {name:?} is not loaded")));
        }
        let dictionary = self.segment.sections.find_pages(SectionKind::Dictionary, name);
        let column = self.find_column(name);
        Ok(ColumnReader {
            column,
            scalar_codes: column.and_then(AttributeColumn::get_scalar_codes),
            paged_dictionary: dictionary.map(|dictionary| (dictionary, self.find_loaded_pages(name))),
            segment_page: &self.segment.page,
        })
    }
}

impl ColumnReader<'_> {
    /// Returns the code of `row`, for a scalar attribute.
    #[inline]
    pub fn get_code(&self, row: usize) -> u64 {
        self.scalar_codes.map_or(AttributeColumn::MISSING_CODE, |codes| codes.get(row))
    }

    pub fn gather_codes(&self, rows: &[usize]) -> Vec<u64> {
        rows.iter().map(|&row| self.get_code(row)).collect()
    }

    /// Returns the code of each element of `row`, or the one code of a scalar or of a missing value.
    pub fn list_codes(&self, row: usize) -> impl Iterator<Item = u64> {
        let missing_code = self.column.is_none().then_some(AttributeColumn::MISSING_CODE);
        self.column.into_iter().flat_map(move |column| column.list_codes(row)).chain(missing_code)
    }

    /// Returns the pages that [`Self::decode_key`] needs for `codes` and that are not loaded.
    pub fn list_missing_pages(&self, codes: impl Iterator<Item = u64>) -> Vec<Extent> {
        let (Some(column), Some((dictionary, pages))) = (self.column, &self.paged_dictionary) else {
            return Vec::new();
        };
        let ranks = codes.filter_map(|code| code.checked_sub(1));
        let page_indexes = ranks.map(|rank| dictionary.find_rank_page(rank, column.get_max_code()));
        dictionary.plan_reads(&BTreeSet::from_iter(page_indexes.filter(|index| !pages.contains_key(index))))
    }

    pub fn decode_key(&self, code: u64) -> Result<ValueKey, FormatError> {
        let (Some(column), Some(rank)) = (self.column, code.checked_sub(1)) else {
            return Ok(ValueKey::Missing);
        };
        let key = match &self.paged_dictionary {
            Some((dictionary, pages)) => (pages.get(&dictionary.find_rank_page(rank, column.get_max_code())))
                .and_then(|page| page.find_key(rank)),
            None => column.find_key(rank),
        };
        key.map(ValueKey::from).ok_or_else(|| {
            let message = format!("column {:?} has no loaded value for code {code}", column.get_name());
            FormatError::new(self.segment_page, message)
        })
    }

    /// Returns the value of `row`.
    pub fn read_key(&self, row: usize) -> Result<ValueKey, FormatError> {
        let keys = self.list_codes(row).map(|code| self.decode_key(code));
        Ok(ValueKey::from_elements(keys.collect::<Result<_, _>>()?))
    }
}
