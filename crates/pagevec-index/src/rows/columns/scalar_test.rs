//! Conditions on a column that has one integer per row: the codes of a scalar attribute, or integer ids.

use std::ops::{Range, RangeInclusive};

use super::{NumberSet, PackedIntegers, RangeIndex, RowMask, retain_set_bits};

/// Up to this many rows of a word are probed in a set one by one.
const MAX_PROBED_ROW_COUNT: u32 = 12;

/// One integer per row, and their index.
#[derive(Clone, Copy)]
pub struct ScalarColumn<'a> {
    pub(super) values: &'a PackedIntegers,
    pub(super) index: Option<&'a RangeIndex>,
}

/// Matches the rows whose integer is in one of `ranges`.
pub struct ScalarTest<'a> {
    column: ScalarColumn<'a>,
    /// None is empty. There is exactly one unless `set` is present.
    ranges: Vec<RangeInclusive<u64>>,
    /// The union of `ranges`.
    set: Option<NumberSet>,
}

impl<'a> ScalarTest<'a> {
    /// Returns `None` if `range` is empty.
    pub fn from_range(column: ScalarColumn<'a>, range: RangeInclusive<u64>) -> Option<Self> {
        (!range.is_empty()).then(|| Self { column, ranges: vec![range], set: None })
    }

    pub fn from_members(column: ScalarColumn<'a>, members: &[u64]) -> Self {
        let ranges = members.iter().map(|&member| member..=member).collect();
        Self { column, ranges, set: Some(NumberSet::new(members)) }
    }

    fn get_bounds(&self) -> Option<(u64, u64)> {
        self.set.is_none().then(|| self.ranges[0].clone().into_inner())
    }

    /// Returns the negation, if it is a single non-empty range.
    pub fn negate_range(&self) -> Option<Self> {
        match self.get_bounds()? {
            (0, high) => Self::from_range(self.column, high.checked_add(1)?..=u64::MAX),
            (low, u64::MAX) => Self::from_range(self.column, 0..=low - 1),
            _ => None,
        }
    }

    /// Returns the conjunction with `other`, if it is a single non-empty range.
    pub fn intersect_range(&self, other: &Self) -> Option<Self> {
        let (low, high) =
            self.get_bounds().filter(|_| std::ptr::eq(self.column.values, other.column.values))?;
        let (other_low, other_high) = other.get_bounds()?;
        Self::from_range(self.column, low.max(other_low)..=high.min(other_high))
    }

    /// Returns a key that is smaller for a test that a conjunction should evaluate earlier.
    pub fn compute_evaluation_order(&self) -> (bool, usize) {
        let row_count = self.column.index.map(|index| index.count_candidate_rows(&self.ranges));
        (self.set.is_some(), row_count.unwrap_or(self.column.values.len()))
    }

    /// Returns the ascending matches, if the index narrows them.
    pub fn list_indexed_matches(&self) -> Option<Vec<u32>> {
        let lines = self.column.index?.list_candidate_lines(&self.ranges)?;
        let low = self.ranges.iter().map(|range| *range.start()).min()?;
        let high = self.ranges.iter().map(|range| *range.end()).max()?;
        Some(self.column.values.list_line_matches(&lines, low, high, |value| self.matches_value(value)))
    }

    /// Removes the `rows` that do not match.
    pub fn retain_rows(&self, rows: &mut Vec<u32>) {
        self.column.values.retain_indexes(rows, |value| self.matches_value(value));
    }

    #[inline(always)]
    fn matches_value(&self, value: u64) -> bool {
        match &self.set {
            Some(set) => set.contains(value),
            None => self.ranges[0].contains(&value),
        }
    }

    pub fn prefetch_rows(&self, rows: Range<usize>) {
        self.column.values.prefetch_range(rows);
    }

    /// Tests 1 to 64 rows.
    #[inline]
    pub fn match_rows(&self, rows: Range<usize>) -> u64 {
        match &self.set {
            Some(set) => self.column.values.match_set(rows, set),
            None => self.column.values.match_range(rows, *self.ranges[0].start(), *self.ranges[0].end()),
        }
    }

    /// Removes the rows that do not match from `mask`, which has only rows of the column.
    pub fn retain_matches(&self, mask: &mut RowMask) {
        let values = self.column.values;
        let Some(set) = &self.set else {
            return values.retain_range(&mut mask.words, *self.ranges[0].start(), *self.ranges[0].end());
        };
        mask.retain_words(values.len(), |rows, word| match word.count_ones() {
            ..=MAX_PROBED_ROW_COUNT => {
                retain_set_bits(word, |offset| set.contains(values.get(rows.start + offset)))
            }
            _ => values.match_set(rows, set),
        });
    }
}
