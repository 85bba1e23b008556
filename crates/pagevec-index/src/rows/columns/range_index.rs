//! A lossy inverted index from ranges of a column's values to the [lines](LINE_BYTES) of the column that hold them.
//! It is derived when a column is decoded, and takes about one byte per row at most. See `journal/filter-matches.md`.

use std::ops::RangeInclusive;

use super::packed::LINE_BYTES;
use super::{PackedIntegers, RowMask};

/// A shorter column is scanned in a few microseconds.
const MIN_ROW_COUNT: usize = 16_384;
/// A bucket ends once it has one row per this many lines, so that nearly all gaps between its lines fit a byte.
const LINES_PER_BUCKET_ROW: usize = 64;
/// A search tests fewer rows itself than a list of more than one in this many rows would read.
const ROWS_PER_LISTED_ROW: usize = 32;
/// Bounds the share of the memory that the bucket headers take.
const MIN_BUCKET_ROW_COUNT: usize = 64;
/// This gap advances by its value and lists no line.
const SKIP_GAP: u8 = u8::MAX;

/// A value's *prefix* is the top 16 bits of its difference from `base`. A *bucket* is a range of prefixes.
#[derive(Clone, Debug)]
pub struct RangeIndex {
    base: u64,
    shift: u32,
    /// The first prefix of each bucket, ascending from 0.
    first_prefixes: Vec<u16>,
    /// The totals of the preceding buckets, for each bucket and for the end.
    offsets: Vec<BucketOffsets>,
    /// For each bucket, the differences between its ascending lines. One above `max_listed_row_count` has none.
    gaps: Vec<u8>,
    max_listed_row_count: usize,
    line_count: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct BucketOffsets {
    row_count: u32,
    gap_count: u32,
}

impl RangeIndex {
    /// Returns `None` if `values` are too few or all equal.
    pub fn build(values: &PackedIntegers) -> Option<Self> {
        if !(MIN_ROW_COUNT..1 << 31).contains(&values.len()) || values.get_constant().is_some() {
            return None;
        }
        let (prefixes, shift) = values.compute_prefixes();
        let line_row_count = LINE_BYTES / (values.get_memory_bytes() / values.len());
        let line_count = values.len().div_ceil(line_row_count);
        let max_listed_row_count = line_count.min(values.len() / ROWS_PER_LISTED_ROW);
        let bucket_row_count = (line_count / LINES_PER_BUCKET_ROW).max(MIN_BUCKET_ROW_COUNT) as u32;
        let mut histogram = vec![0u32; 1 << u16::BITS];
        prefixes.iter().for_each(|&prefix| histogram[usize::from(prefix)] += 1);

        let mut first_prefixes = vec![0];
        let mut cursors = vec![0];
        let mut total = 0;
        let assign_bucket = |(prefix, row_count): (usize, u32)| {
            let current_row_count = total - cursors[cursors.len() - 1];
            if current_row_count.min(row_count) > 0 && current_row_count.max(row_count) >= bucket_row_count {
                first_prefixes.push(prefix as u16);
                cursors.push(total);
            }
            total += row_count;
            (cursors.len() - 1) as u16
        };
        let bucket_by_prefix: Vec<u16> = histogram.into_iter().enumerate().map(assign_bucket).collect();

        // A counting sort, which leaves each cursor at the end of its bucket.
        let mut lines = vec![0u32; values.len()];
        for (row, &prefix) in prefixes.iter().enumerate() {
            let cursor = &mut cursors[usize::from(bucket_by_prefix[usize::from(prefix)])];
            lines[*cursor as usize] = row as u32 >> line_row_count.ilog2();
            *cursor += 1;
        }
        let mut offsets = Vec::with_capacity(cursors.len() + 1);
        let mut gaps = Vec::new();
        offsets.push(BucketOffsets::default());
        for (bucket, &end) in cursors.iter().enumerate() {
            let bucket_lines = &lines[offsets[bucket].row_count as usize..end as usize];
            if bucket_lines.len() <= max_listed_row_count {
                encode_gaps(bucket_lines, &mut gaps);
            }
            offsets.push(BucketOffsets { row_count: end, gap_count: gaps.len() as u32 });
        }
        first_prefixes.shrink_to_fit();
        gaps.shrink_to_fit();
        Some(Self {
            base: values.get_min(),
            shift,
            first_prefixes,
            offsets,
            gaps,
            max_listed_row_count,
            line_count,
        })
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.first_prefixes[..]) + size_of_val(&self.offsets[..]) + self.gaps.len()
    }

    /// Returns an upper bound on the number of rows whose value is in one of the non-empty `ranges`.
    pub fn count_candidate_rows(&self, ranges: &[RangeInclusive<u64>]) -> usize {
        let offsets = ranges.iter().map(|range| self.find_offsets(range));
        offsets.map(|offsets| (offsets[offsets.len() - 1].row_count - offsets[0].row_count) as usize).sum()
    }

    /// Returns ascending lines that include every row whose value is in one of the non-empty `ranges`.
    /// Returns `None` if there are too many candidate rows.
    pub fn list_candidate_lines(&self, ranges: &[RangeInclusive<u64>]) -> Option<Vec<u32>> {
        let row_count = self.count_candidate_rows(ranges);
        if row_count > self.max_listed_row_count {
            return None;
        }
        let mut lines = Vec::with_capacity(row_count);
        for [start, end] in ranges.iter().flat_map(|range| self.find_offsets(range).array_windows()) {
            let mut line = 0;
            for &gap in &self.gaps[start.gap_count as usize..end.gap_count as usize] {
                line += u32::from(gap);
                lines.extend((gap != SKIP_GAP).then_some(line));
            }
        }
        if !lines.is_sorted_by(|left, right| left < right) {
            // A mask with one bit per line merges the buckets in linear time.
            let mut mask = RowMask { words: vec![0; self.line_count.div_ceil(64)] };
            lines.drain(..).for_each(|line| mask.insert_row(line as usize));
            mask.iterate_rows().for_each(|line| lines.push(line as u32));
        }
        Some(lines)
    }

    /// Returns the offsets of the buckets that overlap `range`, and of their end.
    fn find_offsets(&self, range: &RangeInclusive<u64>) -> &[BucketOffsets] {
        let count_buckets_up_to = |value: u64| {
            let prefix = value.saturating_sub(self.base) >> self.shift;
            self.first_prefixes.partition_point(|&first_prefix| u64::from(first_prefix) <= prefix)
        };
        &self.offsets[count_buckets_up_to(*range.start()) - 1..=count_buckets_up_to(*range.end())]
    }
}

fn encode_gaps(sorted_lines: &[u32], gaps: &mut Vec<u8>) {
    let mut previous_line = 0;
    for line in sorted_lines.chunk_by(u32::eq).map(|equal_lines| equal_lines[0]) {
        while line - previous_line >= u32::from(SKIP_GAP) {
            gaps.push(SKIP_GAP);
            previous_line += u32::from(SKIP_GAP);
        }
        gaps.push((line - previous_line) as u8);
        previous_line = line;
    }
}
