//! A set of the rows of one segment.

use std::ops::Range;

use super::{fill_low_bits, iterate_set_bits};

/// Bit `i % 64` of word `i / 64` is row `i`. Rows beyond the last word are absent.
#[derive(Clone, Debug, Default)]
pub struct RowMask {
    pub words: Vec<u64>,
}

impl RowMask {
    /// `compute_word` takes each range of up to 64 rows.
    pub fn from_words(row_count: usize, compute_word: impl Fn(Range<usize>) -> u64) -> Self {
        let first_rows = (0..row_count).step_by(64);
        Self { words: first_rows.map(|first| compute_word(first..row_count.min(first + 64))).collect() }
    }

    /// Ignores a row beyond the last word.
    pub fn insert_row(&mut self, row: usize) {
        if let Some(word) = self.words.get_mut(row / 64) {
            *word |= 1 << (row % 64);
        }
    }

    pub fn set_row(&mut self, row: usize, is_present: bool) {
        let word = &mut self.words[row / 64];
        *word = *word & !(1 << (row % 64)) | u64::from(is_present) << (row % 64);
    }

    pub fn insert_all(&mut self, other: &Self) {
        self.words.resize(self.words.len().max(other.words.len()), 0);
        self.words.iter_mut().zip(&other.words).for_each(|(word, other_word)| *word |= other_word);
    }

    /// Intersects each nonzero word with the result of `match_rows`, which takes its rows below `row_count` and its bits.
    pub fn retain_words(&mut self, row_count: usize, match_rows: impl Fn(Range<usize>, u64) -> u64) {
        for (index, word) in self.words.iter_mut().enumerate().filter(|(_, word)| **word != 0) {
            *word &= match_rows(64 * index..row_count.min(64 * index + 64), *word);
        }
    }

    /// Removes the rows from `row_count` on.
    pub fn truncate_rows(&mut self, row_count: usize) {
        self.words.truncate(row_count.div_ceil(64));
        if let Some(word) = self.words.get_mut(row_count / 64) {
            *word &= fill_low_bits(row_count % 64);
        }
    }

    pub fn contains_row(&self, row: usize) -> bool {
        self.words.get(row / 64).is_some_and(|word| word >> (row % 64) & 1 == 1)
    }

    /// Returns whether any of `rows` is present.
    #[inline]
    pub fn contains_any_row(&self, rows: Range<usize>) -> bool {
        let Some(last_row) = rows.clone().last() else { return false };
        let get_word = |index: usize| self.words.get(index).copied().unwrap_or(0);
        let first_bits = get_word(rows.start / 64) & u64::MAX << (rows.start % 64);
        let last_bits = get_word(last_row / 64) & fill_low_bits(last_row % 64 + 1);
        let is_one_word = rows.start / 64 == last_row / 64;
        std::hint::select_unpredictable(is_one_word, first_bits & last_bits, first_bits | last_bits) != 0
            || (rows.start / 64 + 1..last_row / 64).any(|index| get_word(index) != 0)
    }

    pub fn iterate_rows(&self) -> impl Iterator<Item = usize> {
        let words = self.words.iter().enumerate();
        words.flat_map(|(index, &word)| iterate_set_bits(word).map(move |offset| 64 * index + offset))
    }

    /// Returns the bits of 1 to 64 rows.
    #[inline]
    pub fn get_bits(&self, rows: Range<usize>) -> u64 {
        let get_word =
            |offset: usize| u128::from(self.words.get(rows.start / 64 + offset).copied().unwrap_or(0));
        ((get_word(1) << 64 | get_word(0)) >> (rows.start % 64)) as u64 & fill_low_bits(rows.len())
    }
}
