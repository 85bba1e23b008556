//! The matching rows of a segment whose overlay changes an attribute of a select. Their codes do not order them.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::format::{ColumnReader, decode_value};
use crate::rows::RowMask;
use crate::{FormatError, SegmentData, ValueKey};

pub(super) struct PatchedRows<'a> {
    data: &'a SegmentData,
    pub rows: RowMask,
    /// For each attribute, the encoded value of each row whose overlay has one. Empty if none has.
    values: Vec<Vec<Option<&'a [u8]>>>,
}

/// Identifies a value without decoding it.
#[derive(PartialEq, Eq, Hash)]
enum EncodedValue<'a> {
    Patched(&'a [u8]),
    Codes(SmallVec<[u64; 2]>),
}

impl<'a> PatchedRows<'a> {
    pub fn new(data: &'a SegmentData, names: &'a [String], matches: &RowMask) -> Self {
        let row_count = data.segment.get_row_count() as usize;
        let mut rows = RowMask::from_words(row_count, |_| 0);
        let mut values = vec![Vec::new(); names.len()];
        for (name, values) in names.iter().zip(&mut values) {
            for change in data.list_changes(name) {
                let row = (change.position - data.segment.get_first_position()) as usize;
                if matches.contains_row(row) {
                    rows.insert_row(row);
                    values.resize(row_count, None);
                    values[row] = Some(change.value_bytes);
                }
            }
        }
        Self { data, rows, values }
    }

    /// Returns the other rows of `matches`.
    pub fn exclude_from(&self, matches: &RowMask) -> RowMask {
        RowMask {
            words: matches
                .words
                .iter()
                .zip(&self.rows.words)
                .map(|(word, patched)| word & !patched)
                .collect(),
        }
    }

    fn find_value(&self, attribute_index: usize, row: usize) -> Option<&'a [u8]> {
        *self.values[attribute_index].get(row)?
    }

    /// Returns the rows whose value of one attribute is still that of its column.
    pub fn list_unchanged_rows(&self, attribute_index: usize) -> impl Iterator<Item = usize> {
        self.rows.iterate_rows().filter(move |&row| self.find_value(attribute_index, row).is_none())
    }

    /// Returns the current values of any `row` of the segment.
    pub fn read_keys(&self, columns: &[ColumnReader], row: usize) -> Result<Vec<ValueKey>, FormatError> {
        let read_key = |(index, column): (usize, &ColumnReader)| match self.find_value(index, row) {
            Some(bytes) => Ok(ValueKey::from_value(decode_value(&self.data.segment.page, bytes)?.as_ref())),
            None => column.read_key(row),
        };
        columns.iter().enumerate().map(read_key).collect()
    }

    /// Divides the rows into sets with equal values. Returns one row of each set, and the size of the set.
    pub fn count_equal_rows(&self, columns: &[ColumnReader]) -> impl Iterator<Item = (usize, u64)> {
        let mut counts = FxHashMap::<SmallVec<[EncodedValue; 2]>, (usize, u64)>::default();
        for row in self.rows.iterate_rows() {
            let values =
                columns.iter().enumerate().map(|(index, column)| match self.find_value(index, row) {
                    Some(bytes) => EncodedValue::Patched(bytes),
                    None => EncodedValue::Codes(column.list_codes(row).collect()),
                });
            let (_, row_count) = counts.entry(values.collect()).or_insert((row, 0));
            *row_count += 1;
        }
        counts.into_values()
    }
}
