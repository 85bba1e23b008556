//! Names the pages that text conditions need in one segment, and evaluates the conditions on them.

use std::borrow::Cow;
use std::ops::Range;

use pagevec_text::{PostingsSource, TextIndex};

use super::text_pages::{PostingsPage, TermsPage, TextPage, format_index_field};
use super::{Extent, FormatError, PageList, SectionKind, Segment, SegmentData};
use crate::rows::{Key, RowMask, TextCondition, TextMatcher};
use crate::{Filter, TextIndexes};

/// The inverted index of one attribute of one segment, with the postings that a request has loaded.
pub(crate) struct LoadedTextIndex<'a> {
    terms: &'a TermsPage,
    /// `None` if the body is inline.
    postings_section: Option<Extent>,
    data: &'a SegmentData,
}

impl LoadedTextIndex<'_> {
    /// Calls `read` with the index, and converts its error.
    pub fn read_index<T, E: ToString>(
        &self,
        read: impl FnOnce(&TextIndex) -> Result<T, E>,
    ) -> Result<T, FormatError> {
        read(&self.terms.index).map_err(|error| FormatError::new(&self.terms.extent, error.to_string()))
    }

    /// Returns the pages that hold `ranges` of the body.
    pub fn locate_ranges(&self, ranges: Vec<Range<usize>>) -> impl Iterator<Item = Extent> {
        ranges
            .into_iter()
            .filter_map(|range| Some(PostingsPage::locate_range(&self.postings_section?, range)))
    }
}

impl PostingsSource for LoadedTextIndex<'_> {
    fn find_bytes(&self, range: Range<usize>) -> Option<&[u8]> {
        let Some(section) = &self.postings_section else { return self.terms.inline_body.get(range) };
        self.data.list_text_pages().find_map(|page| match page {
            TextPage::Postings(page) => page.find_range(section, range.clone()),
            _ => None,
        })
    }
}

impl TextCondition {
    fn get_section_kind(&self) -> SectionKind {
        if self.is_pattern() { SectionKind::Strings } else { SectionKind::Terms }
    }

    fn get_section_field(&self) -> Cow<'_, str> {
        let name = &self.attribute;
        self.get_analyzer().map_or(name.into(), |options| format_index_field(name, options))
    }
}

/// Sorts `extents`, and removes duplicates.
fn deduplicate_extents(mut extents: Vec<Extent>) -> Vec<Extent> {
    extents.sort_unstable();
    extents.dedup();
    extents
}

impl Segment {
    /// Returns whether the segment was written with all of `indexes`, or has no rows.
    pub fn has_text_indexes(&self, indexes: &TextIndexes) -> bool {
        self.get_row_count() == 0
            || indexes.iter().all(|(name, set)| {
                set.tokens.is_none_or(|options| {
                    self.sections.has_section(SectionKind::Terms, &format_index_field(name, options))
                }) && (!set.has_strings || self.sections.has_section(SectionKind::Strings, name))
            })
    }

    /// Returns the pages of terms that `filter` needs.
    pub(super) fn list_terms_pages(&self, filter: &Filter) -> Vec<Extent> {
        let conditions =
            filter.list_text_conditions().into_iter().filter(|condition| !condition.is_pattern());
        let sections = conditions.filter_map(|condition| {
            self.sections.find_pages(SectionKind::Terms, &condition.get_section_field())
        });
        deduplicate_extents(sections.flat_map(PageList::list_extents).collect())
    }

    /// Returns the pages with the strings that `rows` have in the attribute `name`.
    pub(super) fn list_string_pages(&self, name: &str, rows: &RowMask) -> Vec<Extent> {
        let Some(pages) = self.sections.find_pages(SectionKind::Strings, name) else { return Vec::new() };
        let row_count = u64::from(self.get_row_count());
        let separators =
            pages.separators.iter().flat_map(|keys| (0..keys.len()).map(|index| keys.get(index)));
        let end_rows = separators.filter_map(Key::as_number).chain([row_count]);
        let mut first_row = 0;
        let mut extents = Vec::new();
        for (extent, end_row) in pages.list_extents().zip(end_rows) {
            let end_row = end_row.min(row_count) as usize;
            extents.extend(rows.contains_any_row(first_row..end_row).then_some(extent));
            first_row = end_row;
        }
        extents
    }
}

impl SegmentData {
    fn list_text_pages(&self) -> impl Iterator<Item = &TextPage> {
        self.pages.iter().filter_map(|page| page.get_text())
    }

    /// Returns `None` if the segment has no inverted index for `condition`, or an empty one.
    fn open_text_index(&self, condition: &TextCondition) -> Result<Option<LoadedTextIndex<'_>>, FormatError> {
        let (name, field) = (&condition.attribute, condition.get_section_field());
        let find_extent =
            |kind| self.segment.sections.find_pages(kind, &field).map(|pages| pages.get_extent(0));
        let Some(extent) = find_extent(SectionKind::Terms) else { return Ok(None) };
        let terms = self.list_text_pages().find_map(|page| match page {
            TextPage::Terms(page) if page.extent == extent => Some(page),
            _ => None,
        });
        let terms = terms
            .ok_or_else(|| FormatError::new(&extent, format!("the terms of {name:?} are not loaded")))?;
        if Some(terms.index.get_options()) != condition.get_analyzer() {
            return Err(FormatError::new(
                &extent,
                format!("the terms of {name:?} are those of another analyzer"),
            ));
        }
        Ok(Some(LoadedTextIndex { terms, postings_section: find_extent(SectionKind::Postings), data: self }))
    }

    /// Returns the pages of postings that `filter` needs. The pages of its terms must be loaded.
    pub(crate) fn list_postings_pages(&self, filter: &Filter) -> Result<Vec<Extent>, FormatError> {
        let mut extents = Vec::new();
        for condition in filter.list_text_conditions().into_iter().filter(|condition| !condition.is_pattern())
        {
            if let TextMatcher::Tokens(query) = self.compile_condition(condition)?
                && let Some(loaded) = self.open_text_index(condition)?
            {
                extents.extend(loaded.locate_ranges(loaded.read_index(|index| index.list_ranges(query))?));
            }
        }
        Ok(deduplicate_extents(extents))
    }

    pub(super) fn compile_condition<'a>(
        &self,
        condition: &'a TextCondition,
    ) -> Result<&'a TextMatcher, FormatError> {
        condition.get_matcher().map_err(|error| FormatError::new(&self.segment.page, error.to_string()))
    }

    /// Fails if the segment may have values that the index of `condition` lacks.
    pub(super) fn check_backfill(&self, condition: &TextCondition) -> Result<(), FormatError> {
        let Segment { sections, page, .. } = &*self.segment;
        let name = &condition.attribute;
        if condition.is_backfilled
            && self.segment.get_row_count() > 0
            && !sections.has_section(condition.get_section_kind(), &condition.get_section_field())
        {
            return Err(FormatError::new(page, format!("the segment has no text index of {name:?}")));
        }
        Ok(())
    }

    /// Like [`Self::open_text_index`], where `None` proves that no row has a token.
    pub(crate) fn open_condition_index(
        &self,
        condition: &TextCondition,
    ) -> Result<Option<LoadedTextIndex<'_>>, FormatError> {
        self.check_backfill(condition)?;
        self.open_text_index(condition)
    }

    /// Returns the rows of `candidates` whose stored value satisfies `condition`, which is no pattern.
    pub(super) fn match_tokens(
        &self,
        condition: &TextCondition,
        candidates: &RowMask,
    ) -> Result<RowMask, FormatError> {
        let row_count = self.segment.get_row_count() as usize;
        let mut matches = RowMask::from_words(row_count, |_| 0);
        if let Some(loaded) = self.open_condition_index(condition)?
            && let TextMatcher::Tokens(query) = self.compile_condition(condition)?
        {
            let words = loaded.read_index(|index| index.match_rows(query, &candidates.words, &loaded))?;
            matches.insert_all(&RowMask { words });
            matches.truncate_rows(row_count);
        }
        Ok(matches)
    }
}
