//! Where the records of each row are stored.

use pagevec_vector::{PodVec, prefetch};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Extent;
use crate::rows::PackedIntegers;

/// The addresses of the records of one row, the primary record first.
pub(crate) type Addresses = SmallVec<[u32; 8]>;

/// The number of rows that share one entry of `LocationIndex::checkpoints`.
const CHECKPOINT_ROW_COUNT: usize = 32;

/// Maps 32-bit record addresses to bytes: the high bits are the part, the low bits an offset in units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecordSpace {
    pub artifact_id: u128,
    /// A unit is `1 << unit_shift` bytes. Records are padded to whole units.
    pub unit_shift: u8,
    /// The number of low address bits that hold the offset.
    pub offset_bits: u8,
    /// The byte offset of address 0 in its part: the length of a log object's index section.
    #[serde(skip)]
    pub base_offset: u64,
    /// See [`RunInfo::is_mirrored`](super::RunInfo::is_mirrored). Only the space of a top has it.
    #[serde(skip)]
    pub is_mirrored: bool,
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
}

impl RecordLocations {
    /// Appends a row.
    pub(super) fn push(&mut self, unit_count: u32, addresses: &[u32]) {
        self.counts
            .push(u8::try_from(addresses.len()).expect("a row has at most MAX_RECORDS_PER_ROW records"));
        self.entries.push(unit_count);
        self.entries.extend(addresses);
    }
}

/// [`RecordLocations`] in memory, where a record length takes only the bytes that the segment's lengths need.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "RecordLocations", into = "RecordLocations")]
pub(crate) struct LocationIndex {
    counts: PodVec<u8>,
    unit_counts: PackedIntegers,
    addresses: Vec<u32>,
    /// The index in `addresses` of every `CHECKPOINT_ROW_COUNT`-th row.
    checkpoints: Vec<u32>,
}

impl TryFrom<RecordLocations> for LocationIndex {
    type Error = &'static str;

    fn try_from(RecordLocations { counts, entries }: RecordLocations) -> Result<Self, Self::Error> {
        let address_count = count_addresses(&counts);
        if counts.contains(&0) || counts.len() + address_count != entries.len() {
            return Err("the record counts do not match the record locations");
        }
        let (mut unit_counts, mut addresses) =
            (Vec::with_capacity(counts.len()), Vec::with_capacity(address_count));
        let mut checkpoints = Vec::with_capacity(counts.len().div_ceil(CHECKPOINT_ROW_COUNT));
        for (row, &count) in counts.iter().enumerate() {
            if row % CHECKPOINT_ROW_COUNT == 0 {
                checkpoints.push(addresses.len() as u32);
            }
            let row_entries = &entries[row + addresses.len()..][..=usize::from(count)];
            unit_counts.push(u64::from(row_entries[0]));
            addresses.extend_from_slice(&row_entries[1..]);
        }
        Ok(Self { counts, unit_counts: PackedIntegers::new(&unit_counts), addresses, checkpoints })
    }
}

impl From<LocationIndex> for RecordLocations {
    fn from(index: LocationIndex) -> Self {
        let mut locations = Self::default();
        for (unit_count, addresses) in (0..index.get_row_count()).map(|row| index.get(row)) {
            locations.push(unit_count, addresses);
        }
        locations
    }
}

impl LocationIndex {
    pub(super) fn get_row_count(&self) -> usize {
        self.counts.len()
    }

    /// Starts loading what [`Self::get`] needs to find the addresses.
    #[inline]
    pub fn prefetch_row(&self, row: usize) {
        prefetch(&self.counts[row - row % CHECKPOINT_ROW_COUNT..=row]);
        prefetch(&self.checkpoints[row / CHECKPOINT_ROW_COUNT..][..1]);
    }

    /// Returns the record length in units and the addresses of `row`.
    #[inline]
    pub fn get(&self, row: usize) -> (u32, &[u32]) {
        let checkpoint = self.checkpoints[row / CHECKPOINT_ROW_COUNT] as usize;
        let start = checkpoint + count_addresses(&self.counts[row - row % CHECKPOINT_ROW_COUNT..row]);
        (self.unit_counts.get(row) as u32, &self.addresses[start..][..usize::from(self.counts[row])])
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.counts.get_memory_bytes()
            + self.unit_counts.get_memory_bytes()
            + size_of_val(self.addresses.as_slice())
            + size_of_val(self.checkpoints.as_slice())
    }
}

#[inline]
fn count_addresses(counts: &[u8]) -> usize {
    counts.iter().copied().map(usize::from).sum()
}
