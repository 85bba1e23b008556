//! The pages that hold the indexed patches of runs. See `journal/column-overlays.md`.
//!
//! The names of fields are the stored format: see `docs/internals/format.md`.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use pagevec_vector::PodVec;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::frame::{FrameKind, decode_page};
use super::overlay_writer::estimate_page_bytes;
use super::{Extent, FormatError, SegmentData, are_valid_offsets, get_offset_range};
use crate::rows::{PackedIntegers, PatchedMatches, RowMask, TextCondition};
use crate::{AttributeColumn, Attributes, Filter, Patch, Value};

/// Changes of attributes, for some segments of one or more runs.
#[derive(Debug, Serialize, Deserialize)]
pub struct OverlayPage {
    /// Where the page was read from.
    #[serde(skip)]
    pub(super) extent: Extent,
    /// Ascending.
    pub(super) run_ids: Vec<u128>,
    pub(super) columns: Vec<OverlayColumn>,
}

/// The changes of one attribute. An *entry* is an index into `rows` and `value_indexes`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct OverlayColumn {
    pub name: String,
    /// The ascending results of [`encode_row`].
    pub rows: PackedIntegers,
    pub value_indexes: PackedIntegers,
    /// The distinct values as ranges of `value_bytes`.
    pub value_offsets: PodVec<u32>,
    pub value_bytes: PodVec<u8>,
    /// Has one row per distinct value. `None` if all are removals, or if the attribute is unfilterable.
    pub keys: Option<AttributeColumn>,
}

/// `run_index` is an index into [`OverlayPage::run_ids`].
pub(super) fn encode_row(run_index: usize, position: u32) -> u64 {
    (run_index as u64) << u32::BITS | u64::from(position)
}

/// The new value of one attribute of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttributeChange<'a> {
    pub position: u32,
    pub name: &'a str,
    /// The result of [`Self::encode_value`].
    pub value_bytes: &'a [u8],
}

impl AttributeChange<'_> {
    /// `None` removes the attribute.
    pub fn encode_value(value: Option<&Value>) -> Vec<u8> {
        postcard::to_allocvec(&value).expect("values serialize without error")
    }

    /// Returns the most bytes that the change would add to a record.
    pub fn measure_record_bytes(&self) -> u64 {
        // The length of the name takes up to two bytes, and the record has no tag for the `Option`.
        (self.name.len() + 1 + self.value_bytes.len()) as u64
    }

    /// Returns the share of a page that the change takes if `row_count` rows have it.
    pub fn estimate_page_bytes(&self, row_count: u64) -> u64 {
        estimate_page_bytes(Some(self.value_bytes)) + row_count.saturating_sub(1) * estimate_page_bytes(None)
    }
}

/// Decodes the result of [`AttributeChange::encode_value`], which was read from `extent`.
pub(crate) fn decode_value(extent: &Extent, value_bytes: &[u8]) -> Result<Option<Value>, FormatError> {
    postcard::from_bytes(value_bytes)
        .map_err(|error| FormatError::new(extent, format!("patched value: {error}")))
}

impl OverlayColumn {
    fn is_well_formed(&self) -> bool {
        let value_count = self.value_offsets.len().saturating_sub(1);
        are_valid_offsets(&self.value_offsets, self.value_bytes.len())
            && self.keys.as_ref().is_none_or(|keys| keys.len() == value_count)
            && self.value_indexes.len() == self.rows.len()
            && (1..self.rows.len()).all(|entry| self.rows.get(entry - 1) < self.rows.get(entry))
            && (0..self.rows.len()).all(|entry| self.value_indexes.get(entry) < value_count as u64)
    }

    /// Returns the number of entries whose row is below `row`.
    fn count_entries_below(&self, row: u64) -> usize {
        let mut entries = 0..self.rows.len();
        while !entries.is_empty() {
            let middle = entries.start.midpoint(entries.end);
            if self.rows.get(middle) < row { entries.start = middle + 1 } else { entries.end = middle }
        }
        entries.start
    }

    fn get_change(&self, entry: usize) -> AttributeChange<'_> {
        let value = get_offset_range(&self.value_offsets, self.value_indexes.get(entry) as usize);
        AttributeChange {
            position: self.rows.get(entry) as u32,
            name: &self.name,
            value_bytes: &self.value_bytes[value],
        }
    }
}

impl OverlayPage {
    /// Verifies and decodes one page of an [`OverlayWriter`](super::OverlayWriter).
    pub fn decode(extent: &Extent, bytes: Bytes) -> Result<Self, FormatError> {
        let page = Self { extent: *extent, ..decode_page(FrameKind::Overlay, extent, &bytes)? };
        let is_valid = page.run_ids.is_sorted() && page.columns.iter().all(OverlayColumn::is_well_formed);
        FormatError::ensure(is_valid, extent, "the overlay is malformed").map(|()| page)
    }

    /// Returns each column with its entries for `positions` of the run `run_id`.
    fn list_entries(
        &self,
        run_id: u128,
        positions: RangeInclusive<u32>,
        is_selected: impl Fn(&str) -> bool,
    ) -> impl Iterator<Item = (&OverlayColumn, Range<usize>)> {
        let run_index = self.run_ids.binary_search(&run_id).ok();
        self.columns.iter().filter(move |column| is_selected(&column.name)).filter_map(move |column| {
            let start = column.count_entries_below(encode_row(run_index?, *positions.start()));
            Some((column, start..column.count_entries_below(encode_row(run_index?, *positions.end()) + 1)))
        })
    }

    /// Returns the changes of `positions` of the run `run_id`.
    pub fn list_changes(
        &self,
        run_id: u128,
        positions: RangeInclusive<u32>,
    ) -> impl Iterator<Item = AttributeChange<'_>> {
        (self.list_entries(run_id, positions, |_| true))
            .flat_map(|(column, entries)| entries.map(|entry| column.get_change(entry)))
    }

    /// Applies the changes of the run `run_id` to `rows`, which are sorted by their distinct positions.
    pub fn patch_rows(&self, run_id: u128, rows: &mut [(u32, &mut Attributes)]) -> Result<(), FormatError> {
        let Some(((first, _), (last, _))) = rows.first().zip(rows.last()) else { return Ok(()) };
        for change in self.list_changes(run_id, *first..=*last) {
            let Ok(index) = rows.binary_search_by_key(&change.position, |&(position, _)| position) else {
                continue;
            };
            let (_, attributes) = &mut rows[index];
            match decode_value(&self.extent, change.value_bytes)? {
                Some(value) => attributes.insert(change.name, value),
                None => attributes.retain(|name| name != change.name),
            }
        }
        Ok(())
    }

    pub fn get_memory_bytes(&self) -> usize {
        let measure_column = |column: &OverlayColumn| {
            size_of::<OverlayColumn>()
                + column.name.len()
                + column.rows.get_memory_bytes()
                + column.value_indexes.get_memory_bytes()
                + column.value_offsets.get_memory_bytes()
                + column.value_bytes.get_memory_bytes()
                + column.keys.as_ref().map_or(0, AttributeColumn::get_memory_bytes)
        };
        size_of::<Self>()
            + size_of_val(self.run_ids.as_slice())
            + self.columns.iter().map(measure_column).sum::<usize>()
    }
}

impl SegmentData {
    fn list_overlay_pages(&self) -> impl Iterator<Item = &OverlayPage> {
        self.pages.iter().filter_map(|page| page.get_overlay())
    }

    /// Returns the entries of this segment for the attribute `name`, oldest layer first.
    fn list_patched_entries<'a>(
        &'a self,
        name: &'a str,
    ) -> impl Iterator<Item = (&'a OverlayColumn, Range<usize>)> {
        let first_position = self.segment.get_first_position();
        let last_row = self.segment.get_row_count().checked_sub(1);
        let list_page_entries = move |page: &'a OverlayPage| {
            let positions = first_position..=first_position + last_row?;
            Some(page.list_entries(self.segment.get_run_id(), positions, move |other| other == name))
        };
        self.list_overlay_pages()
            .filter_map(list_page_entries)
            .flatten()
            .filter(|(_, entries)| !entries.is_empty())
    }

    /// Returns the changes of the attribute `name` in this segment. A later one replaces an earlier one of its row.
    pub(crate) fn list_changes<'a>(&'a self, name: &'a str) -> impl Iterator<Item = AttributeChange<'a>> {
        self.list_patched_entries(name)
            .flat_map(|(column, entries)| entries.map(|entry| column.get_change(entry)))
    }

    /// Evaluates `condition`, a comparison of the attribute `name`, on the rows whose overlay changes that attribute.
    pub(super) fn match_patched_rows(&self, name: &str, condition: &Filter) -> Option<PatchedMatches> {
        let create_mask = || RowMask::from_words(self.segment.get_row_count() as usize, |_| 0);
        let mut result = None;
        let mut value_matches = RowMask::default();
        for (column, entries) in self.list_patched_entries(name) {
            let PatchedMatches { patched_rows, matching_rows } = result.get_or_insert_with(|| {
                PatchedMatches { patched_rows: create_mask(), matching_rows: create_mask() }
            });
            let filter = condition.resolve_paged(None, &|_| column.keys.as_ref(), None);
            filter.evaluate(0..column.value_offsets.len() - 1, &mut value_matches.words);
            for entry in entries {
                let row = (column.rows.get(entry) as u32 - self.segment.get_first_position()) as usize;
                patched_rows.insert_row(row);
                matching_rows
                    .set_row(row, value_matches.contains_row(column.value_indexes.get(entry) as usize));
            }
        }
        result
    }

    /// Corrects `matches` for the rows whose overlay changes the attribute of `condition`. A flush writes such an
    /// overlay only before the attribute has a text index.
    pub(super) fn match_patched_text(
        &self,
        condition: &TextCondition,
        matches: &mut RowMask,
    ) -> Result<(), FormatError> {
        let mut results = FxHashMap::default();
        for change in self.list_changes(&condition.attribute) {
            if !results.contains_key(change.value_bytes) {
                let value = decode_value(&self.segment.page, change.value_bytes)?;
                results.insert(change.value_bytes, condition.matches_value(value.as_ref()));
            }
            let row = (change.position - self.segment.get_first_position()) as usize;
            matches.set_row(row, results[change.value_bytes]);
        }
        Ok(())
    }

    /// Returns what turns the record at `position` of the run into its indexed row. It can be empty.
    pub fn find_overlay_patch(&self, position: u32) -> Result<Patch, FormatError> {
        let mut patch = Patch::default();
        for page in self.list_overlay_pages() {
            for change in page.list_changes(self.segment.get_run_id(), position..=position) {
                patch.set_attribute(change.name, decode_value(&page.extent, change.value_bytes)?);
            }
        }
        Ok(patch)
    }
}
