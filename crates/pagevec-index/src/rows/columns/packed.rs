//! Integer arrays in the narrowest machine width.

use std::ops::Range;

use bytemuck::Pod;
use pagevec_vector::{Cpu, PodVec, prefetch};
use serde::{Deserialize, Serialize};

use super::set::NumberSet;
use super::{collect_mask, fill_low_bits, iterate_set_bits};

/// The values are divided into *lines* of this size, which is that of a cache line.
pub const LINE_BYTES: usize = 64;
/// How many lines ahead a pass over scattered lines prefetches values.
const PREFETCH_LINE_COUNT: usize = 48;

/// Unsigned integers, stored as differences from their minimum in 0, 1, 2, 4 or 8 bytes each. Whole machine
/// widths cost a little more memory than bit packing, but are compared in place by vector instructions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedIntegers {
    base: u64,
    differences: Differences,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Differences {
    Zero { length: u32 },
    U8(PodVec<u8>),
    U16(PodVec<u16>),
    U32(PodVec<u32>),
    U64(PodVec<u64>),
}

/// Expands `$body` once per width with `$values` bound to the stored vector, and `$zero` for width zero.
macro_rules! match_width {
    ($packed:expr, $values:ident => $body:expr, $length:pat => $zero:expr) => {
        match &$packed.differences {
            Differences::Zero { length: $length } => $zero,
            Differences::U8($values) => $body,
            Differences::U16($values) => $body,
            Differences::U32($values) => $body,
            Differences::U64($values) => $body,
        }
    };
}

trait Width: Copy + Ord + Into<u64> + TryFrom<u64> {
    /// Has one bit for each value of a line.
    type LineMask: Pod + Into<u64> + TryFrom<u64>;
    const MAX: Self;
    fn subtract_wrapping(self, other: Self) -> Self;
}

macro_rules! implement_width {
    ($($integer:ty => $line_mask:ty),+) => {$(
        impl Width for $integer {
            type LineMask = $line_mask;
            const MAX: Self = <$integer>::MAX;
            fn subtract_wrapping(self, other: Self) -> Self {
                self.wrapping_sub(other)
            }
        }
    )+};
}
implement_width!(u8 => u64, u16 => u32, u32 => u16, u64 => u8);

impl PackedIntegers {
    pub fn new(values: &[u64]) -> Self {
        let base = values.iter().copied().min().unwrap_or(0);
        let differences = values.iter().map(|value| value - base);
        let differences = match Self::choose_width_bytes(differences.clone().max().unwrap_or(0)) {
            0 => {
                Differences::Zero { length: values.len().try_into().expect("a column has under 2^32 values") }
            }
            1 => Differences::U8(differences.map(|difference| difference as u8).collect()),
            2 => Differences::U16(differences.map(|difference| difference as u16).collect()),
            4 => Differences::U32(differences.map(|difference| difference as u32).collect()),
            _ => Differences::U64(differences.collect()),
        };
        Self { base, differences }
    }

    /// The bytes per value of an array whose largest and smallest values differ by `span`.
    pub fn choose_width_bytes(span: u64) -> usize {
        span.checked_ilog2().map_or(0, |high_bit| (high_bit as usize / 8 + 1).next_power_of_two())
    }

    pub fn len(&self) -> usize {
        match_width!(self, values => values.len(), length => *length as usize)
    }

    pub fn get_memory_bytes(&self) -> usize {
        match_width!(self, values => values.get_memory_bytes(), _ => 0)
    }

    /// The smallest value.
    pub fn get_min(&self) -> u64 {
        self.base
    }

    /// The common value, if all are equal.
    pub fn get_constant(&self) -> Option<u64> {
        matches!(self.differences, Differences::Zero { .. }).then_some(self.base)
    }

    #[inline]
    pub fn get(&self, index: usize) -> u64 {
        self.base.wrapping_add(match_width!(self, values => widen_value(values[index]), _ => 0))
    }

    /// Starts loading the values in `range`.
    pub fn prefetch_range(&self, range: Range<usize>) {
        match_width!(self, values => prefetch(&values[range]), _ => {});
    }

    /// The wrapping sum of the values in `range`.
    pub fn sum_range(&self, range: Range<usize>) -> u64 {
        let sum = self.base.wrapping_mul(range.len() as u64);
        match_width!(self, values => values[range].iter().copied().map(widen_value).fold(sum, u64::wrapping_add), _ => sum)
    }

    /// Tests 1 to 64 values for `low <= value <= high`, where `low <= high`.
    pub fn match_range(&self, range: Range<usize>, low: u64, high: u64) -> u64 {
        let Some(high) = high.checked_sub(self.base) else { return 0 };
        let low = low.saturating_sub(self.base);
        let mask = match_width!(
            self,
            values => match_differences(&values[range.start..], low, high),
            _ => if low == 0 { u64::MAX } else { 0 }
        );
        mask & fill_low_bits(range.len())
    }

    /// Clears the bit of each value outside `low..=high` in `words`, which has at most one bit per value.
    pub fn retain_range(&self, words: &mut [u64], low: u64, high: u64) {
        let Some(high) = high.checked_sub(self.base) else { return words.fill(0) };
        let low = low.saturating_sub(self.base);
        match_width!(self, values => retain_differences(values, words, low, high), _ => if low > 0 { words.fill(0) });
    }

    /// Returns the ascending indexes of the values in the ascending `lines` that are in `low..=high` and pass `is_match`.
    pub fn list_line_matches(
        &self,
        lines: &[u32],
        low: u64,
        high: u64,
        is_match: impl Fn(u64) -> bool,
    ) -> Vec<u32> {
        let Some(high) = high.checked_sub(self.base) else { return Vec::new() };
        let low = low.saturating_sub(self.base);
        let is_match = |difference: u64| is_match(self.base.wrapping_add(difference));
        match_width!(
            self,
            values => list_line_differences(values, lines, low, high, is_match),
            _ => unreachable!("a constant column has no lines")
        )
    }

    /// Removes the `indexes` whose values do not pass `is_match`.
    pub fn retain_indexes(&self, indexes: &mut Vec<u32>, is_match: impl Fn(u64) -> bool) {
        let prefetch_value = |&index: &u32| self.prefetch_range(index as usize..index as usize + 1);
        indexes.iter().take(PREFETCH_LINE_COUNT).for_each(prefetch_value);
        let mut length = 0;
        for rank in 0..indexes.len() {
            indexes.get(rank + PREFETCH_LINE_COUNT).into_iter().for_each(prefetch_value);
            indexes[length] = indexes[rank];
            length += usize::from(is_match(self.get(indexes[rank] as usize)));
        }
        indexes.truncate(length);
    }

    /// Returns each value's difference from the minimum, shifted right so that all fit 16 bits, and that shift.
    pub fn compute_prefixes(&self) -> (Vec<u16>, u32) {
        match_width!(self, values => compute_prefixes(values), length => (vec![0; *length as usize], 0))
    }

    /// Tests 1 to 64 values for membership in `set`.
    pub fn match_set(&self, range: Range<usize>, set: &NumberSet) -> u64 {
        match_width!(
            self,
            values => set.match_numbers(self.base, &values[range]),
            _ => if set.contains(self.base) { fill_low_bits(range.len()) } else { 0 }
        )
    }
}

#[inline(always)]
fn widen_value<T: Width>(value: T) -> u64 {
    value.into()
}

fn compute_prefixes<T: Width>(values: &[T]) -> (Vec<u16>, u32) {
    let used_bits = values.iter().fold(0, |bits, &value| bits | widen_value(value));
    let shift = (u64::BITS - used_bits.leading_zeros()).saturating_sub(u16::BITS);
    (values.iter().map(|&value| (widen_value(value) >> shift) as u16).collect(), shift)
}

/// Returns the predicate `low <= value <= high`, unless `low` exceeds every `T`.
fn create_range_predicate<T: Width>(low: u64, high: u64) -> Option<impl Fn(&T) -> bool + Copy> {
    let low = T::try_from(low).ok()?;
    let span = T::try_from(high).unwrap_or(T::MAX).subtract_wrapping(low);
    Some(move |value: &T| value.subtract_wrapping(low) <= span)
}

fn list_line_differences<T: Width>(
    values: &[T],
    lines: &[u32],
    low: u64,
    high: u64,
    is_match: impl Fn(u64) -> bool,
) -> Vec<u32> {
    let Some(is_in_range) = create_range_predicate(low, high) else { return Vec::new() };
    Cpu::detect().vectorize(
        #[inline(always)]
        move || {
            let line_length = LINE_BYTES / size_of::<T>();
            let mut indexes = Vec::with_capacity(lines.len());
            lines.iter().take(PREFETCH_LINE_COUNT).for_each(|&line| prefetch_line(values, line));
            for (rank, &line) in lines.iter().enumerate() {
                if let Some(&later_line) = lines.get(rank + PREFETCH_LINE_COUNT) {
                    prefetch_line(values, later_line);
                }
                let start = line as usize * line_length;
                // Only the last line is incomplete. A constant length compiles to one vector comparison.
                let mask = match values.get(start..start + line_length) {
                    Some(line_values) => collect_mask(line_values.iter().map(is_in_range)),
                    None => collect_mask(values[start..].iter().map(is_in_range)),
                };
                for index in iterate_set_bits(mask).map(|offset| start + offset) {
                    indexes.extend(is_match(values[index].into()).then_some(index as u32));
                }
            }
            indexes
        },
    )
}

/// Starts loading `line`, which spans two cache lines unless `values` are aligned.
#[inline(always)]
fn prefetch_line<T>(values: &[T], line: u32) {
    let line_length = LINE_BYTES / size_of::<T>();
    let start = line as usize * line_length;
    prefetch(&values[start..values.len().min(start + line_length)]);
}

/// Reads only the lines of which `words` has a row.
fn retain_differences<T: Width>(values: &[T], words: &mut [u64], low: u64, high: u64) {
    let Some(is_in_range) = create_range_predicate(low, high) else { return words.fill(0) };
    let line_length = LINE_BYTES / size_of::<T>();
    let word_count = values.len() / 64;
    if let Some(word) = words.get_mut(word_count) {
        *word &= collect_mask(values[64 * word_count..].iter().map(is_in_range));
    }
    let word_count = word_count.min(words.len());
    let masks: &mut [T::LineMask] = bytemuck::cast_slice_mut(&mut words[..word_count]);
    Cpu::detect().vectorize(
        #[inline(always)]
        move || {
            let mut lines = Vec::with_capacity(masks.len());
            for (group, masks) in masks.chunks(64).enumerate() {
                let nonzero_masks = collect_mask(masks.iter().map(|&mask| mask.into() != 0));
                lines.extend(iterate_set_bits(nonzero_masks).map(|offset| (64 * group + offset) as u32));
            }
            let prefetch_line = |&line: &u32| prefetch_line(values, line);
            lines.iter().take(PREFETCH_LINE_COUNT).for_each(prefetch_line);
            for (rank, &line) in lines.iter().enumerate() {
                lines.get(rank + PREFETCH_LINE_COUNT).into_iter().for_each(prefetch_line);
                let line_values = &values[line as usize * line_length..][..LINE_BYTES / size_of::<T>()];
                let mask = &mut masks[line as usize];
                let matches = (*mask).into() & collect_mask(line_values.iter().map(is_in_range));
                *mask = matches.try_into().unwrap_or(*mask);
            }
        },
    );
}

/// Tests the first 64 of `values`, however few the caller needs: a constant length compiles to a few vector
/// instructions without a loop.
fn match_differences<T: Width>(values: &[T], low: u64, high: u64) -> u64 {
    let Some(is_in_range) = create_range_predicate(low, high) else { return 0 };
    let Some(values) = values.first_chunk::<64>() else {
        return collect_mask(values.iter().map(is_in_range));
    };
    Cpu::detect().vectorize(
        #[inline(always)]
        move || collect_mask(values.iter().map(is_in_range)),
    )
}
