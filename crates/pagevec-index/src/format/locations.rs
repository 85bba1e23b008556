//! Where the records of each row are stored.

use std::ops::Range;

use pagevec_vector::{PodVec, prefetch};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Extent;

/// The addresses of the records of one row, the primary record first.
pub(crate) type Addresses = SmallVec<[u32; 8]>;

/// The number of rows that share one entry of `RecordLocations::checkpoints`.
const CHECKPOINT_ROW_COUNT: usize = 32;

/// Maps 32-bit record addresses to bytes: the high bits are the part, the low bits an offset in units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecordSpace {
    pub artifact_id: u128,
    /// A unit is `1 << unit_shift` bytes. Records are padded to whole units.
    pub unit_shift: u8,
    /// The number of low address bits that hold the offset.
    pub offset_bits: u8,
    /// The byte offset of address 0 in its part: the length of a log object's index section.
    #[serde(skip)]
    pub base_offset: u64,
}

impl RecordSpace {
    /// Returns the part that holds `address`.
    #[inline]
    pub fn get_part(&self, address: u32) -> u32 {
        (u64::from(address) >> self.offset_bits) as u32
    }

    /// Returns the bytes of `unit_count` units from `address`.
    pub fn get_extent(&self, address: u32, unit_count: u32) -> Extent {
        let offset = (u64::from(address) & ((1 << self.offset_bits) - 1)) << self.unit_shift;
        let (artifact_id, length) = (self.artifact_id, u64::from(unit_count) << self.unit_shift);
        Extent { artifact_id, part: self.get_part(address), offset: self.base_offset + offset, length }
    }

    /// Returns whether the records are those of a log object.
    pub fn is_log(&self) -> bool {
        self.base_offset > 0
    }

    pub(super) fn is_valid(&self, artifact_id: u128) -> bool {
        self.artifact_id == artifact_id && self.unit_shift <= 24 && self.offset_bits <= 32
    }
}

/// The record length and the record addresses of each row of a segment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RecordLocations {
    /// The number of records of each row.
    counts: PodVec<u8>,
    /// For each row, its record length in units and then its addresses.
    entries: PodVec<u32>,
    /// The index in `entries` of every `CHECKPOINT_ROW_COUNT`-th row.
    #[serde(skip)]
    checkpoints: Vec<u32>,
}

impl RecordLocations {
    /// Appends a row. [`Self::index_rows`] must follow before any lookup.
    pub(super) fn push(&mut self, unit_count: u32, addresses: &[u32]) {
        self.counts
            .push(u8::try_from(addresses.len()).expect("a row has at most MAX_RECORDS_PER_ROW records"));
        self.entries.push(unit_count);
        self.entries.extend(addresses);
    }

    /// Prepares lookups, and returns whether the entries are well formed for `row_count` rows.
    pub(super) fn index_rows(&mut self, row_count: usize) -> bool {
        let mut entry_count = 0;
        let chunks = self.counts.chunks(CHECKPOINT_ROW_COUNT);
        let checkpoints = chunks.map(|counts| {
            let checkpoint = entry_count as u32;
            entry_count += count_entries(counts);
            checkpoint
        });
        self.checkpoints = checkpoints.collect();
        self.counts.len() == row_count && entry_count == self.entries.len() && !self.counts.contains(&0)
    }

    /// Starts loading what [`Self::find_entries`] reads.
    #[inline]
    pub fn prefetch_row(&self, row: usize) {
        prefetch(&self.counts[row - row % CHECKPOINT_ROW_COUNT..=row]);
        prefetch(&self.checkpoints[row / CHECKPOINT_ROW_COUNT..][..1]);
    }

    /// Returns the record length in units and the addresses of `row`.
    #[inline]
    pub fn get(&self, row: usize) -> (u32, &[u32]) {
        let entries = &self.entries[self.find_entries(row)];
        (entries[0], &entries[1..])
    }

    #[inline]
    fn find_entries(&self, row: usize) -> Range<usize> {
        let checkpoint = self.checkpoints[row / CHECKPOINT_ROW_COUNT] as usize;
        let start = checkpoint + count_entries(&self.counts[row - row % CHECKPOINT_ROW_COUNT..row]);
        start..start + 1 + usize::from(self.counts[row])
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.counts.get_memory_bytes()
            + self.entries.get_memory_bytes()
            + 4 * self.counts.len().div_ceil(CHECKPOINT_ROW_COUNT)
    }
}

#[inline]
fn count_entries(counts: &[u8]) -> usize {
    counts.iter().map(|&count| 1 + usize::from(count)).sum()
}
