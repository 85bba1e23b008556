//! A segment with the pages and the deletes that one request needs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roaring::RoaringBitmap;

use super::{
    Extent, FormatError, IdLimit, PageList, PageMemory, PatternMatches, SectionKind, SectionPage, Segment,
    SortedKeyPage,
};
use crate::rows::{IdCondition, Key, PagedKeys, PatchedMatches, RowMask, TextCondition, fill_low_bits};
use crate::{AttributeColumn, Filter, ID_FIELD, ResolvedFilter};

/// A segment with what one request needs besides.
#[derive(Clone, Debug)]
pub struct SegmentData {
    pub segment: Arc<Segment>,
    /// Deleted positions of the run; a row is deleted if any bitmap has it.
    pub deleted: Vec<Arc<RoaringBitmap>>,
    /// The overlay pages of the attributes that the request uses, oldest layer first, and the pages that its
    /// [`PageLister`](super::PageLister) has named.
    pub pages: Vec<Arc<SectionPage>>,
    /// Lives as long as `pages`, also in a computation that outlasts its request.
    pub page_memory: Vec<PageMemory>,
    /// The result of its [`PatternScan`](super::PatternScan).
    pub pattern_matches: Vec<PatternMatches>,
}

type PatternCandidates<'a> = (&'a Arc<TextCondition>, RowMask);

/// Loaded pages by their index.
pub(super) type KeyPages<'a> = BTreeMap<usize, &'a SortedKeyPage>;

impl SegmentData {
    /// Returns `segment` with no deleted rows and no pages.
    pub fn new(segment: Arc<Segment>) -> Self {
        Self {
            segment,
            deleted: Vec::new(),
            pages: Vec::new(),
            page_memory: Vec::new(),
            pattern_matches: Vec::new(),
        }
    }

    /// Returns whether the row at `position` of the run is deleted.
    #[inline]
    pub fn is_deleted(&self, position: u32) -> bool {
        self.deleted.iter().any(|bitmap| bitmap.contains(position))
    }

    /// Binds `filter` to the columns. Fails if a page that it needs is absent or malformed.
    pub fn resolve_filter<'a>(&'a self, filter: &'a Filter) -> Result<ResolvedFilter<'a>, FormatError> {
        let mut loaded = self.evaluate_tokens(filter)?;
        for (condition, _) in std::mem::take(&mut loaded.pending_patterns) {
            loaded.insert_matches(condition, self.find_pattern_matches(condition)?)?;
        }
        Ok(loaded.resolve_filter(filter))
    }

    /// Returns each pattern of `filter`, with the rows for which it can change the result.
    pub(super) fn list_pattern_candidates<'a>(
        &'a self,
        filter: &'a Filter,
    ) -> Result<Vec<PatternCandidates<'a>>, FormatError> {
        Ok(self.evaluate_tokens(filter)?.pending_patterns)
    }

    fn find_pattern_matches(&self, condition: &TextCondition) -> Result<RowMask, FormatError> {
        let mut entries = self.pattern_matches.iter().filter(|matches| *matches.condition == *condition);
        let Some(mut union) = entries.next().map(|matches| matches.rows.clone()) else {
            let message = format!("the strings of {:?} are not scanned", condition.attribute);
            return Err(FormatError::new(&self.segment.page, message));
        };
        entries.for_each(|matches| union.insert_all(&matches.rows));
        Ok(union)
    }

    /// Finds the loaded pages of `filter`, and evaluates its text conditions except for the patterns.
    fn evaluate_tokens<'a>(&'a self, filter: &'a Filter) -> Result<LoadedKeys<'a>, FormatError> {
        let segment = &*self.segment;
        if let Some((name, extent)) =
            segment.list_large_columns(filter).find(|(name, _)| self.find_column(name).is_none())
        {
            return Err(FormatError::new(&extent, format!("column {name:?} is not loaded")));
        }
        let mut loaded = LoadedKeys {
            data: self,
            pages_by_field: BTreeMap::new(),
            text_matches: Vec::new(),
            pending_patterns: Vec::new(),
        };
        for (field, pages, page_indexes) in segment.list_key_pages(filter) {
            loaded.pages_by_field.insert(field, self.get_key_pages(field, pages, &page_indexes)?);
        }
        if filter.get_text_cost_rank().is_some() {
            let all_rows =
                RowMask::from_words(segment.get_row_count() as usize, |rows| fill_low_bits(rows.len()));
            loaded.evaluate_subfilter(filter, &all_rows)?;
        }
        Ok(loaded)
    }

    /// Returns the column of the attribute `name`, if any row has it and it is loaded.
    pub(super) fn find_column(&self, name: &str) -> Option<&AttributeColumn> {
        let resident_page = self.segment.sections.find_resident_page(SectionKind::Column, name);
        let pages = resident_page.into_iter().chain(self.pages.iter().map(Arc::as_ref));
        (pages.filter_map(SectionPage::get_column))
            .find(|column| column.get_name() == name && column.len() == self.segment.get_row_count() as usize)
    }

    pub(super) fn find_loaded_pages(&self, field: &str) -> KeyPages<'_> {
        let pages = self.pages.iter().flat_map(|page| page.get_key_pages());
        pages.filter(|page| page.field == field).map(|page| (page.page_index, page)).collect()
    }

    /// Fails unless all of `page_indexes` are loaded.
    pub(super) fn get_key_pages(
        &self,
        field: &str,
        pages: &PageList,
        page_indexes: &BTreeSet<usize>,
    ) -> Result<KeyPages<'_>, FormatError> {
        let loaded_pages = self.find_loaded_pages(field);
        let get_page = |&index: &usize| match loaded_pages.get(&index) {
            Some(&page) => Ok((index, page)),
            None => {
                let message = format!("key page {index} of {field:?} is not loaded");
                Err(FormatError::new(&pages.get_extent(index), message))
            }
        };
        page_indexes.iter().map(get_page).collect()
    }

    /// Returns the pages that [`Self::list_paged_ids`] needs and that are not loaded.
    pub(crate) fn list_id_pages(&self, rows: &RowMask, limit: IdLimit) -> Vec<Extent> {
        let Some((ids, pages)) = self.segment.get_paged_ids() else { return Vec::new() };
        let mut page_indexes = ids.list_row_pages(pages, rows, limit);
        let loaded_pages = self.find_loaded_pages(ID_FIELD);
        page_indexes.retain(|index| !loaded_pages.contains_key(index));
        pages.plan_reads(&page_indexes)
    }

    /// Returns the id and the index of those of `rows` that are within `limit`, or nothing if the ids are resident.
    pub(crate) fn list_paged_ids(
        &self,
        rows: &RowMask,
        limit: IdLimit,
    ) -> Result<Vec<(Key<'_>, usize)>, FormatError> {
        let Some((ids, pages)) = self.segment.get_paged_ids() else { return Ok(Vec::new()) };
        let pages = self.get_key_pages(ID_FIELD, pages, &ids.list_row_pages(pages, rows, limit))?;
        let entries = (pages.into_values())
            .flat_map(|page| {
                (0..page.keys.len()).map(|index| (page.keys.get(index), page.rows.get(index) as usize))
            })
            .filter(|&(_, row)| rows.contains_row(row));
        Ok(if limit.descending {
            entries.rev().take(limit.limit).collect()
        } else {
            entries.take(limit.limit).collect()
        })
    }
}

/// The pages that [`Segment::list_key_pages`] names for one filter.
struct LoadedKeys<'a> {
    data: &'a SegmentData,
    pages_by_field: BTreeMap<&'a str, KeyPages<'a>>,
    /// Each mask has only matches, and all matches that can change the filter's result.
    text_matches: Vec<(&'a TextCondition, RowMask)>,
    /// The patterns that `text_matches` lacks, with the rows for which they can change the filter's result.
    pending_patterns: Vec<PatternCandidates<'a>>,
}

impl<'a> LoadedKeys<'a> {
    fn resolve_filter(&self, filter: &'a Filter) -> ResolvedFilter<'a> {
        let data = self.data;
        filter.resolve_paged(data.segment.get_resident_ids(), &|name| data.find_column(name), Some(self))
    }

    /// Records the `matches` among the stored values, corrected for the overlay.
    fn insert_matches(
        &mut self,
        condition: &'a TextCondition,
        mut matches: RowMask,
    ) -> Result<(), FormatError> {
        self.data.match_patched_text(condition, &mut matches)?;
        self.text_matches.push((condition, matches));
        Ok(())
    }

    /// Evaluates the text conditions of `filter` for `candidates`, less the rows that a cheaper conjunct rejects.
    fn evaluate_subfilter(&mut self, filter: &'a Filter, candidates: &RowMask) -> Result<(), FormatError> {
        match filter {
            Filter::Text(condition) if condition.is_pattern() => {
                self.pending_patterns.push((condition, candidates.clone()))
            }
            Filter::Text(condition) => {
                self.insert_matches(condition, self.data.match_tokens(condition, candidates)?)?
            }
            Filter::Not(child) => self.evaluate_subfilter(child, candidates)?,
            Filter::Or(children) => {
                children.iter().try_for_each(|child| self.evaluate_subfilter(child, candidates))?;
            }
            Filter::And(children) if filter.get_text_cost_rank().is_some() => {
                let row_count = self.data.segment.get_row_count() as usize;
                let mut candidates = candidates.clone();
                let mut conjuncts = Vec::from_iter(children);
                conjuncts.sort_by_cached_key(|child| child.get_text_cost_rank());
                for (index, child) in conjuncts.into_iter().enumerate() {
                    self.evaluate_subfilter(child, &candidates)?;
                    if index + 1 < children.len() && !child.has_pattern() {
                        let resolved = self.resolve_filter(child);
                        candidates.retain_words(row_count, |rows, _| {
                            resolved.evaluate_word(rows.start, rows.len())
                        });
                    }
                }
            }
            Filter::And(_) | Filter::Compare { .. } | Filter::IdIn(_) => {}
        }
        Ok(())
    }
}

impl PagedKeys for LoadedKeys<'_> {
    fn match_ids(&self, condition: &IdCondition<'_>) -> Option<RowMask> {
        let (ids, pages) = self.data.segment.get_paged_ids()?;
        Some(ids.match_condition(pages, condition, self.pages_by_field.get(ID_FIELD)?.values().copied()))
    }

    fn match_patched_rows(&self, attribute: &str, condition: &Filter) -> Option<PatchedMatches> {
        self.data.match_patched_rows(attribute, condition)
    }

    fn match_text(&self, condition: &TextCondition) -> RowMask {
        // A rewritten filter shares a condition among several nodes, which have different candidates.
        let entries = self.text_matches.iter().filter(|(other, _)| std::ptr::eq(*other, condition));
        let mut union = RowMask::default();
        entries.for_each(|(_, matches)| union.insert_all(matches));
        union
    }

    fn search_dictionary(&self, attribute: &str, key: Key<'_>) -> Option<Result<u64, u64>> {
        let pages = self.data.segment.sections.find_pages(SectionKind::Dictionary, attribute)?;
        Some(self.pages_by_field.get(attribute)?.get(&pages.find_page(key))?.search_rank(key))
    }
}
