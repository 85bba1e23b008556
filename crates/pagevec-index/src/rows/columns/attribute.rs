//! One attribute of a segment's rows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use rustc_hash::FxHashMap;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::dictionary::Dictionary;
use super::packed::PackedIntegers;
use super::{Key, KeyArray, NumberSet, RangeIndex, ScalarColumn, iterate_set_bits};
use crate::rows::limits::MAX_FILTERABLE_STRING_BYTES;
use crate::rows::{Attributes, Value};

/// The index of a row's first code is stored for every row whose index is a multiple of this.
const CHECKPOINT_ROW_COUNT: usize = 64;

/// The values of one attribute as order-preserving dictionary codes. It serves filters, orders and groups. The
/// attributes of returned rows come from the row records.
///
/// A scalar has one code, an array one per element, and a missing value the single code `MISSING_CODE`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct AttributeColumn {
    name: String,
    dictionary: Dictionary,
    /// Dictionary index plus one.
    codes: PackedIntegers,
    /// The number of codes of each row. For scalars it is constant and takes no memory.
    code_counts: PackedIntegers,
    #[serde(skip)]
    checkpoints: Vec<usize>,
    /// For scalars, unless the dictionary is paged: most such columns hold long text that filters rarely name.
    #[serde(skip)]
    index: Option<Box<RangeIndex>>,
}

/// A condition on codes.
pub enum CodeTest {
    /// From the first code to the second, inclusive.
    Range(u64, u64),
    Set(NumberSet),
}

impl AttributeColumn {
    pub(crate) const MISSING_CODE: u64 = 0;

    /// Builds one column per attribute that any of the rows has, sorted by name. An attribute with a string
    /// beyond the filterable size limit gets none: the schema has made it permanently unfilterable.
    pub fn build_all<'a>(rows: impl IntoIterator<Item = &'a Attributes>) -> Vec<Self> {
        Self::build_all_except(rows, &BTreeSet::new())
    }

    /// Like [`Self::build_all`], without the attributes in `excluded_names`.
    pub fn build_all_except<'a>(
        rows: impl IntoIterator<Item = &'a Attributes>,
        excluded_names: &BTreeSet<String>,
    ) -> Vec<Self> {
        let mut entries_by_name: BTreeMap<&str, Vec<(usize, &Value)>> = BTreeMap::new();
        let mut row_count = 0;
        for attributes in rows {
            for (name, value) in attributes.iter() {
                entries_by_name.entry(name).or_default().push((row_count, value));
            }
            row_count += 1;
        }
        let is_filterable = |value: &Value| {
            value
                .get_elements()
                .iter()
                .all(|element| element.get_logical_bytes() <= MAX_FILTERABLE_STRING_BYTES)
        };
        (entries_by_name.into_iter())
            .filter(|(name, _)| !excluded_names.contains(*name))
            .filter(|(_, entries)| entries.iter().all(|(_, value)| is_filterable(value)))
            .map(|(name, entries)| Self::build(name, &entries, row_count))
            .collect()
    }

    /// `entries` has the row index and value of each row that has the attribute, in row order.
    fn build<'a>(name: &str, entries: &[(usize, &'a Value)], row_count: usize) -> Self {
        let iterate_keys = |value: &'a Value| value.get_elements().iter().filter_map(Key::from_value);
        let keys = entries.iter().flat_map(|&(_, value)| iterate_keys(value));
        let mut code_by_key: FxHashMap<Key, u64> =
            keys.clone().map(|key| (key, Self::MISSING_CODE)).collect();
        let mut sorted_keys: Vec<Key> = code_by_key.keys().copied().collect();
        sorted_keys.sort_unstable();
        let dictionary = Dictionary::new(&sorted_keys, keys.count() + row_count - entries.len());
        for (key, code) in &mut code_by_key {
            *code = dictionary.search_key(*key).expect("the dictionary has every key") + 1;
        }

        let (mut codes, mut code_counts) = (Vec::with_capacity(row_count), Vec::with_capacity(row_count));
        let mut entries = entries.iter().peekable();
        for row_index in 0..row_count {
            let previous_length = codes.len();
            match entries.next_if(|entry| entry.0 == row_index) {
                Some(&(_, value)) => codes.extend(iterate_keys(value).map(|key| code_by_key[&key])),
                None => codes.push(Self::MISSING_CODE),
            }
            code_counts.push((codes.len() - previous_length) as u64);
        }
        let (codes, code_counts) = (PackedIntegers::new(&codes), PackedIntegers::new(&code_counts));
        let column = Self {
            name: name.to_owned(),
            dictionary,
            codes,
            code_counts,
            checkpoints: Vec::new(),
            index: None,
        };
        column.compute_derived_fields().expect("the code counts sum to the number of codes")
    }

    /// Returns `None` unless the code counts sum to the number of codes.
    fn compute_derived_fields(mut self) -> Option<Self> {
        let mut code_count = 0usize;
        if let Some(count) = self.code_counts.get_constant() {
            code_count = self.len().checked_mul(count as usize)?;
        } else {
            for row_index in 0..self.len() {
                if row_index % CHECKPOINT_ROW_COUNT == 0 {
                    self.checkpoints.push(code_count);
                }
                code_count = code_count.checked_add(self.code_counts.get(row_index) as usize)?;
            }
        }
        if !matches!(self.dictionary, Dictionary::Paged { .. }) {
            self.index = self.get_scalar_codes().and_then(RangeIndex::build).map(Box::new);
        }
        (code_count == self.codes.len()).then_some(self)
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// The number of rows, including those that lack the attribute.
    pub fn len(&self) -> usize {
        self.code_counts.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.name.len()
            + self.dictionary.get_memory_bytes()
            + self.codes.get_memory_bytes()
            + self.code_counts.get_memory_bytes()
            + size_of_val(self.checkpoints.as_slice())
            + self.get_index_memory_bytes()
    }

    /// Returns the part of [`Self::get_memory_bytes`] that the range index takes.
    pub fn get_index_memory_bytes(&self) -> usize {
        self.index.as_deref().map_or(0, RangeIndex::get_memory_bytes)
    }

    /// Removes and returns the sorted keys if they take more than `max_bytes`. The caller stores them in pages.
    pub(crate) fn take_large_dictionary(&mut self, max_bytes: usize) -> Option<KeyArray> {
        let length = self.dictionary.len();
        let Dictionary::Listed(keys) = &mut self.dictionary else { return None };
        let keys =
            (keys.get_memory_bytes() > max_bytes).then(|| std::mem::replace(keys, KeyArray::new(&[])))?;
        self.dictionary = Dictionary::Paged { length };
        self.index = None;
        Some(keys)
    }

    /// Returns the code of each of `keys`, or as the error the code of the next larger key.
    /// `search_pages` searches the pages of a paged dictionary.
    pub(in crate::rows) fn search_codes(
        &self,
        keys: &[Key<'_>],
        search_pages: impl Fn(Key<'_>) -> Option<Result<u64, u64>>,
    ) -> impl Iterator<Item = Result<u64, u64>> {
        let searches = keys.iter().zip(self.dictionary.search_keys(keys));
        searches.map(move |(&key, search)| {
            search_pages(key).unwrap_or(search).map(|index| index + 1).map_err(|index| index + 1)
        })
    }

    /// The outcome of a range test if it is the same for all rows and known without reading them.
    pub(in crate::rows) fn classify_code_range(&self, low: u64, high: u64) -> Option<bool> {
        let (min, max) = (self.codes.get_min(), self.dictionary.len());
        if high < min || low > max {
            return Some(false);
        }
        (low <= min && high >= max && self.code_counts.get_min() > 0).then_some(true)
    }

    pub(crate) fn get_max_code(&self) -> u64 {
        self.dictionary.len()
    }

    /// Returns the key whose code is `rank + 1`, unless it is stored in a page.
    pub(crate) fn find_key(&self, rank: u64) -> Option<Key<'_>> {
        self.dictionary.find_key(rank)
    }

    pub(crate) fn has_one_code_per_row(&self) -> bool {
        self.code_counts.get_constant() == Some(1)
    }

    /// Returns the code of each row, if each has exactly one.
    pub(crate) fn get_scalar_codes(&self) -> Option<&PackedIntegers> {
        self.has_one_code_per_row().then_some(&self.codes)
    }

    /// Returns [`Self::get_scalar_codes`] with their index.
    pub(in crate::rows) fn get_scalar_column(&self) -> Option<ScalarColumn<'_>> {
        self.get_scalar_codes().map(|values| ScalarColumn { values, index: self.index.as_deref() })
    }

    /// Returns the index in `codes` of the first code of `row`.
    #[inline]
    fn find_first_code(&self, row: usize) -> usize {
        match self.code_counts.get_constant() {
            Some(count) => row * count as usize,
            None => {
                let checkpoint = row / CHECKPOINT_ROW_COUNT;
                let skipped_rows = checkpoint * CHECKPOINT_ROW_COUNT..row;
                self.checkpoints[checkpoint] + self.code_counts.sum_range(skipped_rows) as usize
            }
        }
    }

    #[inline]
    pub(crate) fn list_codes(&self, row: usize) -> impl Iterator<Item = u64> {
        let start = self.find_first_code(row);
        (start..start + self.code_counts.get(row) as usize).map(|index| self.codes.get(index))
    }

    /// Tests 1 to 64 rows for any code in the non-empty range `codes`.
    pub(crate) fn match_code_range(&self, rows: Range<usize>, codes: RangeInclusive<u64>) -> u64 {
        self.match_rows(rows, &CodeTest::Range(*codes.start(), *codes.end()))
    }

    /// Tests 1 to 64 rows for any code that passes `test`.
    pub(in crate::rows) fn match_rows(&self, rows: Range<usize>, test: &CodeTest) -> u64 {
        let match_codes = |range| match test {
            CodeTest::Range(low, high) => self.codes.match_range(range, *low, *high),
            CodeTest::Set(set) => self.codes.match_set(range, set),
        };
        if self.has_one_code_per_row() {
            return match_codes(rows);
        }
        let start = self.find_first_code(rows.start);
        let end = start + self.code_counts.sum_range(rows.clone()) as usize;
        // Codes are tested 64 at a time, and only the matching ones are mapped back to rows.
        let (mut mask, mut visited_row_count, mut visited_end) = (0, 0, start);
        for first_code in (start..end).step_by(64) {
            for offset in iterate_set_bits(match_codes(first_code..end.min(first_code + 64))) {
                while visited_end <= first_code + offset {
                    visited_end += self.code_counts.get(rows.start + visited_row_count) as usize;
                    visited_row_count += 1;
                }
                mask |= 1 << (visited_row_count - 1);
            }
        }
        mask
    }
}

impl Serialize for AttributeColumn {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for AttributeColumn {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        (Self::deserialize(deserializer)?.compute_derived_fields())
            .filter(|column| column.dictionary.is_well_formed())
            .ok_or_else(|| D::Error::custom("inconsistent attribute column"))
    }
}
