//! Selects that return attribute values: rows in the order of attributes, and counts by group.
//!
//! Each segment is evaluated on its dictionary codes, and decodes only the values that it returns. See
//! `journal/attribute-selects.md`.

mod first_rows;
mod group_counts;
mod group_indexes;
mod patched_reply;
mod patched_rows;
mod reply_builder;

use std::cmp::Ordering;
use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::first_rows::find_first_rows;
use self::group_counts::count_groups;
use self::patched_rows::PatchedRows;
use self::reply_builder::ReplyBuilder;
use crate::format::{ColumnReader, IdLimit};
use crate::rows::RowMask;
use crate::{Extent, FormatError, PageStage, RowId, SegmentData, ValueKey};

/// What a select computes from the `attributes` of the matching rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttributeSelect {
    pub attributes: Vec<String>,
    pub output: AttributeOutput,
    /// A reduced reply of more bytes has only an [`AttributeReply::excess`]. While it grows, it takes up to twice as many.
    pub max_reply_bytes: Option<usize>,
}

/// The result of an [`AttributeSelect`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AttributeOutput {
    /// Every attribute must be a scalar.
    FirstRows(RowOrder),
    /// The number of rows for each of the `limit` smallest combinations of values. One attribute may be an array. A
    /// row then counts once for each of its distinct elements.
    GroupCounts { limit: usize },
    /// Every row, with its id. The filter must bound their number.
    AllRows,
    /// The rows at these positions of each run or log object, without their ids.
    RowsAt(BTreeMap<u128, RoaringBitmap>),
    /// Likewise, but without the rows of segments that would have to load a page for one of the attributes.
    ResidentRowsAt(BTreeMap<u128, RoaringBitmap>),
}

/// Selects the first rows in the order of some attributes and then of the id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowOrder {
    /// Has one entry for each leading attribute, which are those that order the rows. The others form the group.
    pub is_descending: Vec<bool>,
    /// Without a direction, ties are in no particular order, and no ids are loaded or returned.
    pub is_id_descending: Option<bool>,
    pub limit: usize,
    pub max_group_row_count: Option<usize>,
}

/// A row with the value of each attribute of its select.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyedRow {
    pub keys: Vec<ValueKey>,
    pub id: Option<RowId>,
    pub position: u32,
    /// The row's primary record, which is part of its run or log object.
    pub record: Extent,
}

/// The answer of one or more segments to an [`AttributeSelect`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeReply {
    #[serde(with = "crate::search::packed")]
    pub rows: Vec<KeyedRow>,
    /// The values and the row count of each group.
    #[serde(with = "crate::search::packed")]
    pub groups: Vec<(Vec<ValueKey>, u64)>,
    /// If this is set, the reply is no answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub excess: Option<ReplySize>,
}

/// The size of a partial reply that has exceeded [`AttributeSelect::max_reply_bytes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplySize {
    pub byte_count: usize,
    pub entry_count: usize,
}

impl KeyedRow {
    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.id.as_ref().map_or(0, RowId::get_memory_bytes) + measure_keys(&self.keys)
    }
}

fn measure_keys(keys: &[ValueKey]) -> usize {
    keys.iter().map(ValueKey::get_memory_bytes).sum()
}

fn measure_group(group: &(Vec<ValueKey>, u64)) -> usize {
    size_of_val(group) + measure_keys(&group.0)
}

fn reverse_if(order: Ordering, is_descending: bool) -> Ordering {
    if is_descending { order.reverse() } else { order }
}

impl AttributeReply {
    /// Returns the number of rows and groups.
    pub fn count_entries(&self) -> usize {
        self.rows.len() + self.groups.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.rows.iter().map(KeyedRow::get_memory_bytes).chain(self.groups.iter().map(measure_group)).sum()
    }

    /// Adds the reply of other rows. [`AttributeSelect::reduce_reply`] restores the order and the limits.
    pub fn append(&mut self, mut other: Self) {
        self.rows.append(&mut other.rows);
        self.groups.append(&mut other.groups);
        self.excess = self.excess.max(other.excess);
    }
}

/// What one segment returns, before its values are decoded.
enum Selection {
    Rows(RowMask),
    Groups(Vec<(Vec<u64>, u64)>),
}

impl AttributeSelect {
    /// Creates a select whose caller bounds the size of the reply.
    pub fn new(attributes: Vec<String>, output: AttributeOutput) -> Self {
        Self { attributes, output, max_reply_bytes: None }
    }

    /// Returns the most rows or groups that a reduced reply has.
    pub fn get_limit(&self) -> usize {
        match self.output {
            AttributeOutput::FirstRows(RowOrder { limit, .. }) | AttributeOutput::GroupCounts { limit } => {
                limit
            }
            AttributeOutput::AllRows | AttributeOutput::RowsAt(_) | AttributeOutput::ResidentRowsAt(_) => {
                usize::MAX
            }
        }
    }

    /// Sorts `reply` and applies the limits. A row or group that this removes from the reply of some segments is not in
    /// that of all segments either, so replies can be reduced in any grouping.
    pub fn reduce_reply(&self, reply: &mut AttributeReply) {
        let AttributeReply { rows, groups, .. } = reply;
        match &self.output {
            AttributeOutput::FirstRows(order) => order.reduce_rows(rows),
            AttributeOutput::GroupCounts { limit } => reduce_groups(groups, *limit),
            AttributeOutput::AllRows | AttributeOutput::RowsAt(_) | AttributeOutput::ResidentRowsAt(_) => {
                rows.sort_by_key(|row| row.record)
            }
        }
        let Some(max_bytes) = self.max_reply_bytes else { return };
        let size = ReplySize { byte_count: reply.get_memory_bytes(), entry_count: reply.count_entries() };
        if let excess @ Some(_) = reply.excess.or((size.byte_count > max_bytes).then_some(size)) {
            *reply = AttributeReply { excess, ..AttributeReply::default() };
        }
    }

    fn returns_ids(&self) -> bool {
        match &self.output {
            AttributeOutput::FirstRows(order) => order.is_id_descending.is_some(),
            output => *output == AttributeOutput::AllRows,
        }
    }

    fn needs_id_pages(&self, data: &SegmentData) -> bool {
        self.returns_ids() && data.segment.get_resident_ids().is_none()
    }

    fn omits_segment(&self, data: &SegmentData) -> bool {
        let needs_page =
            |name: &String| data.find_missing_column(name).is_some() || data.has_paged_dictionary(name);
        matches!(self.output, AttributeOutput::ResidentRowsAt(_)) && self.attributes.iter().any(needs_page)
    }

    /// Returns false if [`Self::list_missing_pages`] is empty in `stage` for any rows.
    pub(crate) fn may_need_pages(&self, stage: PageStage, data: &SegmentData) -> bool {
        let mut names = self.attributes.iter();
        match stage {
            PageStage::Filter | PageStage::Postings | PageStage::Strings | PageStage::Mask => false,
            PageStage::Columns => names.any(|name| data.find_missing_column(name).is_some()),
            PageStage::Keys => self.needs_id_pages(data) || names.any(|name| data.has_paged_dictionary(name)),
        }
    }

    /// Returns the columns that `data` lacks, or once it has them, the pages of the returned ids and values.
    pub(crate) fn list_missing_pages(
        &self,
        data: &SegmentData,
        matches: &RowMask,
    ) -> Result<Vec<Extent>, FormatError> {
        if matches.iterate_rows().next().is_none() || self.omits_segment(data) {
            return Ok(Vec::new());
        }
        let mut pages: Vec<_> =
            self.attributes.iter().filter_map(|name| data.find_missing_column(name)).collect();
        if !pages.is_empty() {
            return Ok(pages);
        }
        let columns = self.open_columns(data)?;
        let patched = PatchedRows::new(data, &self.attributes, matches);
        match self.select_in_segment(data, &columns, matches, &patched) {
            Selection::Rows(rows) => {
                for column in &columns {
                    pages.extend(
                        column.list_missing_pages(rows.iterate_rows().flat_map(|row| column.list_codes(row))),
                    );
                }
                if self.needs_id_pages(data) {
                    pages.extend(data.list_id_pages(&rows, IdLimit::UNLIMITED));
                }
            }
            Selection::Groups(groups) => {
                for (index, column) in columns.iter().enumerate() {
                    let patched_codes =
                        patched.list_unchanged_rows(index).flat_map(|row| column.list_codes(row));
                    pages.extend(column.list_missing_pages(
                        groups.iter().map(|(codes, _)| codes[index]).chain(patched_codes),
                    ));
                }
            }
        }
        Ok(pages)
    }

    fn open_columns<'a>(&self, data: &'a SegmentData) -> Result<Vec<ColumnReader<'a>>, FormatError> {
        self.attributes.iter().map(|name| data.open_column(name)).collect()
    }

    /// Groups omit the `patched` rows, and the first rows include all of them.
    fn select_in_segment(
        &self,
        data: &SegmentData,
        columns: &[ColumnReader],
        matches: &RowMask,
        patched: &PatchedRows,
    ) -> Selection {
        let segment = &data.segment;
        let mut rows = RowMask::from_words(segment.get_row_count() as usize, |_| 0);
        match &self.output {
            AttributeOutput::GroupCounts { limit } => {
                return Selection::Groups(count_groups(columns, &patched.exclude_from(matches), *limit));
            }
            AttributeOutput::FirstRows(order) => {
                rows.insert_all(&patched.rows);
                find_first_rows(order, segment, columns, &patched.exclude_from(matches))
                    .into_iter()
                    .for_each(|row| rows.insert_row(row));
            }
            AttributeOutput::AllRows => rows.insert_all(matches),
            AttributeOutput::RowsAt(positions) | AttributeOutput::ResidentRowsAt(positions) => {
                (positions.get(&segment.get_run_id()).into_iter().flatten())
                    .filter_map(|position| position.checked_sub(segment.get_first_position()))
                    .filter(|&row| matches.contains_row(row as usize))
                    .for_each(|row| rows.insert_row(row as usize))
            }
        }
        Selection::Rows(rows)
    }

    /// Adds the result for the `matches` of one segment to `reply`.
    pub(crate) fn add_segment(
        &self,
        reply: &mut AttributeReply,
        data: &SegmentData,
        matches: &RowMask,
    ) -> Result<(), FormatError> {
        if self.omits_segment(data) || reply.excess.is_some() {
            return Ok(());
        }
        let mut builder = ReplyBuilder::new(self, reply);
        let (segment, columns) = (&data.segment, self.open_columns(data)?);
        let patched = PatchedRows::new(data, &self.attributes, matches);
        match self.select_in_segment(data, &columns, matches, &patched) {
            Selection::Rows(rows) => {
                let entries: Vec<_> = if self.needs_id_pages(data) {
                    let entries = data.list_paged_ids(&rows, IdLimit::UNLIMITED)?.into_iter();
                    entries.map(|(key, row)| (Some(key.to_id(segment.get_id_type())), row)).collect()
                } else {
                    let ids = segment.get_resident_ids().filter(|_| self.returns_ids());
                    rows.iterate_rows().map(|row| (ids.map(|ids| ids.get(row)), row)).collect()
                };
                for (id, row) in entries {
                    if builder.is_oversized() {
                        break;
                    }
                    let keys = patched.read_keys(&columns, row)?;
                    let position = segment.get_first_position() + row as u32;
                    builder.add_row(KeyedRow { keys, id, position, record: segment.get_record(row) });
                }
            }
            Selection::Groups(groups) => {
                for (codes, count) in groups {
                    if builder.is_oversized() {
                        break;
                    }
                    let keys = columns.iter().zip(codes).map(|(column, code)| column.decode_key(code));
                    builder.add_group(keys.collect::<Result<_, _>>()?, count);
                }
                for (row, row_count) in patched.count_equal_rows(&columns) {
                    if builder.is_oversized() {
                        break;
                    }
                    builder.add_element_groups(patched.read_keys(&columns, row)?, row_count);
                }
            }
        }
        self.reduce_reply(reply);
        Ok(())
    }
}

impl RowOrder {
    fn reduce_rows(&self, rows: &mut Vec<KeyedRow>) {
        rows.sort_by(|left, right| {
            let mut orders = (left.keys.iter().zip(&right.keys).zip(&self.is_descending))
                .map(|((left, right), &is_descending)| reverse_if(left.cmp(right), is_descending));
            (orders.find(|order| order.is_ne()))
                .unwrap_or_else(|| reverse_if(left.id.cmp(&right.id), self.is_id_descending == Some(true)))
                .then_with(|| left.record.cmp(&right.record))
        });
        if let Some(max_count) = self.max_group_row_count {
            retain_first_of_groups(rows, max_count, |row| &row.keys[self.is_descending.len()..]);
        }
        rows.truncate(self.limit);
    }
}

/// Sorts `groups`, adds the counts of equal ones, and keeps the first `limit`.
fn reduce_groups<K: Ord>(groups: &mut Vec<(K, u64)>, limit: usize) {
    groups.sort();
    groups.dedup_by(|(key, count), (kept_key, kept_count)| {
        let is_equal = key == kept_key;
        *kept_count += if is_equal { *count } else { 0 };
        is_equal
    });
    groups.truncate(limit);
}

/// Keeps the first `max_count` of the `rows` of each group.
pub fn retain_first_of_groups<T>(rows: &mut Vec<T>, max_count: usize, get_group: impl Fn(&T) -> &[ValueKey]) {
    let mut counts = FxHashMap::<_, usize>::default();
    let is_kept = rows
        .iter()
        .map(|row| *counts.entry(get_group(row)).and_modify(|count| *count += 1).or_insert(1) <= max_count);
    let mut is_kept = Vec::from_iter(is_kept).into_iter();
    rows.retain(|_| is_kept.next() == Some(true));
}
