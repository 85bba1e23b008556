//! A small set of the rows of one segment.

use std::ops::Range;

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
    #[inline]
    pub fn get_bits(&self, range: Range<usize>) -> u64 {
        self.find_rows(range.clone()).iter().fold(0, |bits, &row| bits | 1 << (row as usize - range.start))
    }

    #[inline]
    fn count_rows_below(&self, limit: usize) -> usize {
        let Some(&[start, end]) = self.directory.get(limit >> self.shift..).and_then(<[_]>::first_chunk)
        else {
            return self.rows.len();
        };
        start as usize
            + self.rows[start as usize..end as usize].partition_point(|&row| (row as usize) < limit)
    }
}
