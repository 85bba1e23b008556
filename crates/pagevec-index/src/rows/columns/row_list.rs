//! A small set of the rows of one segment.

use std::ops::Range;

/// A lookup tests this many consecutive rows if they suffice, since a loop over fewer has an unpredictable branch.
const WINDOW_ROW_COUNT: usize = 4;

/// Ascending rows, with a directory that finds those of a range in about constant time.
pub struct RowList {
    rows: Vec<u32>,
    /// Entry `i` is the number of rows below `i << shift`. There are about as many entries as rows.
    directory: Vec<u32>,
    shift: u32,
}

impl RowList {
    /// Takes ascending `rows`.
    pub fn new(rows: Vec<u32>) -> Self {
        let end_row = rows.last().map_or(0, |&row| row as usize + 1);
        let shift = (end_row / rows.len().max(1)).max(1).ilog2();
        let mut directory = vec![0; (end_row >> shift) + 2];
        rows.iter().for_each(|&row| directory[(row as usize >> shift) + 1] += 1);
        let mut total = 0;
        for entry in &mut directory {
            total += *entry;
            *entry = total;
        }
        Self { rows, directory, shift }
    }

    pub fn get_rows(&self) -> &[u32] {
        &self.rows
    }

    /// Returns the rows that are in `range`.
    #[inline]
    pub fn find_rows(&self, range: Range<usize>) -> &[u32] {
        &self.rows[self.count_rows_below(range.start)..self.count_rows_below(range.end)]
    }

    /// Returns the bits of 1 to 64 rows.
    #[inline(always)]
    pub fn get_bits(&self, range: Range<usize>) -> u64 {
        let add_bit = |bits: u64, &row: &u32| {
            let offset = (row as usize).wrapping_sub(range.start);
            bits | u64::from(offset < range.len()) << (offset % 64)
        };
        let rows = &self.rows[self.count_rows_below(range.start)..];
        match rows.first_chunk::<WINDOW_ROW_COUNT>() {
            Some(window @ [.., last_row]) if *last_row as usize >= range.end => {
                window.iter().fold(0, add_bit)
            }
            _ => rows.iter().take_while(|&&row| (row as usize) < range.end).fold(0, add_bit),
        }
    }

    #[inline(always)]
    fn count_rows_below(&self, limit: usize) -> usize {
        let Some(&[start, end]) = self.directory.get(limit >> self.shift..).and_then(<[_]>::first_chunk)
        else {
            return self.rows.len();
        };
        let (rows, is_below) = (&self.rows[start as usize..], |row: &u32| (*row as usize) < limit);
        start as usize
            + match rows.first_chunk::<WINDOW_ROW_COUNT>() {
                Some(window) if (end - start) as usize <= WINDOW_ROW_COUNT => {
                    window.iter().map(|row| usize::from(is_below(row))).sum()
                }
                _ => rows[..(end - start) as usize].partition_point(is_below),
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookups_equal_a_linear_search_in_sparse_and_dense_ranges() {
        let rows = Vec::from_iter(
            (0..3_000).filter(|row| row % 97 == 0 || (1_000..1_040).contains(row) && row % 7 != 0),
        );
        let list = RowList::new(rows.clone());
        for range in (0..3_100).flat_map(|start| [1, 5, 63, 64].map(|length| start..start + length)) {
            let expected =
                Vec::from_iter(rows.iter().copied().filter(|&row| range.contains(&(row as usize))));
            assert_eq!(list.find_rows(range.clone()), expected);
            let expected_bits = expected.iter().map(|&row| 1u64 << (row as usize - range.start)).sum::<u64>();
            assert_eq!(list.get_bits(range), expected_bits);
        }
    }
}
