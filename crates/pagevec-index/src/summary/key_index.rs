//! The stored key index of one field of a run.
//!
//! An entry is the high bits of a value's hash, followed by the index in the run of a *key block*: up to
//! [`KEY_BLOCK_ROW_COUNT`] consecutive rows of one segment. Each id has an entry. An attribute value has one per
//! segment, which names the segment's first key block.

use pagevec_vector::PodVec;
use rayon::slice::ParallelSliceMut;
use serde::{Deserialize, Serialize};

use crate::format::{FrameKind, SectionKind, decode_pages};
use crate::rows::{IdReference, Key, Test};
use crate::{Extent, Filter, FormatError, ID_FIELD, RunTop, SegmentInfo};

pub const KEY_BLOCK_ROW_COUNT: u32 = 4096;
pub(super) const MAX_KEY_BLOCK_COUNT: u32 = 1 << 20;
/// The bits of an entry that hold its key block.
pub(super) const BLOCK_MASK: u64 = MAX_KEY_BLOCK_COUNT as u64 - 1;
/// A key index has up to 2 to this power slices. A smaller shard is read with the rest of its slice.
const MAX_SHARD_BITS: u32 = 6;
const MIN_SLICE_ENTRY_COUNT: u64 = 256;

pub(super) fn compute_hash(key: Key<'_>) -> u64 {
    key.compute_hash()
}

pub(super) fn create_entry(hash: u64, block: u32) -> u64 {
    hash & !BLOCK_MASK | u64::from(block)
}

pub(super) fn count_key_blocks(segment: &SegmentInfo) -> u32 {
    segment.row_count.div_ceil(KEY_BLOCK_ROW_COUNT)
}

/// The hashes whose highest `bit_count` bits equal `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyShard {
    pub bit_count: u32,
    pub index: u32,
}

impl KeyShard {
    /// Returns the `bit_count` that divides `entry_count` entries into shards of at least `min_entry_count`.
    pub fn choose_bit_count(entry_count: u64, min_entry_count: u64) -> u32 {
        (entry_count / min_entry_count).max(1).ilog2().min(MAX_SHARD_BITS)
    }

    pub fn from_hash(hash: u64, bit_count: u32) -> Self {
        Self { bit_count, index: hash.unbounded_shr(u64::BITS - bit_count) as u32 }
    }
}

/// Sorts `entries`, and divides them into one slice per shard.
pub(super) fn split_into_slices(mut entries: Vec<u64>) -> Vec<PodVec<u64>> {
    entries.par_sort_unstable();
    let bit_count = KeyShard::choose_bit_count(entries.len() as u64, MIN_SLICE_ENTRY_COUNT);
    let find_start =
        |index| entries.partition_point(|&entry| KeyShard::from_hash(entry, bit_count).index < index);
    (0..1 << bit_count)
        .map(|index| PodVec(entries[find_start(index)..find_start(index + 1)].to_vec()))
        .collect()
}

/// The slices of one run's key index that hold the entries of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPage {
    pub extent: Extent,
    /// The number of key blocks in the run.
    pub block_count: u32,
    /// The expected number of entries in the shard.
    pub estimated_entry_count: u64,
}

impl KeyPage {
    /// Verifies the `bytes` of `self.extent`, and returns the entries of `shard`.
    pub fn decode_entries(&self, bytes: &[u8], shard: KeyShard) -> Result<Vec<u64>, FormatError> {
        let slices: Vec<PodVec<u64>> = decode_pages(FrameKind::KeySlice, &self.extent, bytes)?;
        let mut entries: Vec<u64> = slices.into_iter().flat_map(|slice| slice.0).collect();
        entries.retain(|&entry| KeyShard::from_hash(entry, shard.bit_count) == shard);
        let are_blocks_valid = entries.iter().all(|entry| entry & BLOCK_MASK < self.block_count.into());
        FormatError::ensure(are_blocks_valid, &self.extent, "an entry names a key block outside of the run")?;
        Ok(entries)
    }
}

impl RunTop {
    /// Returns `None` if the run has no key index of `field`.
    pub fn get_key_page(&self, field: &str, shard: KeyShard) -> Option<KeyPage> {
        let slices = self.sections.find_pages(SectionKind::KeyIndex, field)?;
        let slice_count = slices.count_pages();
        let first_slice = (shard.index as usize * slice_count) >> shard.bit_count;
        Some(KeyPage {
            extent: slices.join_extents(first_slice..first_slice + (slice_count >> shard.bit_count).max(1)),
            block_count: self.get_segments().iter().map(count_key_blocks).sum(),
            estimated_entry_count: (slices.join_extents(0..slice_count).length / size_of::<u64>() as u64)
                >> shard.bit_count,
        })
    }

    pub(crate) fn has_valid_key_indexes(&self) -> bool {
        (self.sections.list_on_demand(SectionKind::KeyIndex))
            .all(|(_, slices)| (0..=MAX_SHARD_BITS).any(|bit_count| slices.count_pages() == 1 << bit_count))
    }

    /// Returns the index of the segment that has key block `block`, and the index of the block in that segment.
    pub fn locate_key_block(&self, mut block: u32) -> Option<(usize, u32)> {
        for (segment_index, segment) in self.get_segments().iter().enumerate() {
            match block.checked_sub(count_key_blocks(segment)) {
                Some(remainder) => block = remainder,
                None => return Some((segment_index, block)),
            }
        }
        None
    }
}

/// Values of one field, of which every row that matches some filter has at least one.
pub struct RequiredKeys<'a> {
    pub field: &'a str,
    pub(crate) keys: Vec<IdReference<'a>>,
}

impl<'a> RequiredKeys<'a> {
    /// Returns the most selective equality condition that the conformed `filter` implies. Among attributes,
    /// `count_entries` decides: it returns the size of a field's key index, in any unit.
    pub fn from_filter(filter: &'a Filter, count_entries: &dyn Fn(&str) -> u64) -> Option<Self> {
        match filter {
            Filter::IdIn(set) => {
                Some(Self { field: ID_FIELD, keys: set.get_ids().iter().map(IdReference::from).collect() })
            }
            Filter::Compare { attribute, operator, value: Some(value) }
                if operator.decompose() == (Test::Member, false) =>
            {
                let keys =
                    value.get_elements().iter().filter_map(Key::from_value).map(IdReference::Key).collect();
                Some(Self { field: attribute, keys })
            }
            Filter::And(children) => (children
                .iter()
                .filter_map(|child| Self::from_filter(child, count_entries)))
            .max_by_key(|Self { field, keys }| {
                (*field == ID_FIELD, count_entries(field) / keys.len().max(1) as u64)
            }),
            Filter::Or(children) => {
                let mut alternatives = children.iter().map(|child| Self::from_filter(child, count_entries));
                let mut union = alternatives.next()??;
                for alternative in alternatives {
                    union.keys.extend(alternative.filter(|other| other.field == union.field)?.keys);
                }
                Some(union)
            }
            Filter::Compare { .. } | Filter::Not(_) | Filter::Text(_) => None,
        }
    }

    /// Returns the hash of each value.
    pub fn compute_hashes(&self) -> Vec<u64> {
        self.keys.iter().copied().map(IdReference::compute_hash).collect()
    }
}
