//! Sorted keys that are too large to keep in memory: long ids, and the dictionaries of text attributes.
//!
//! They are stored in pages. Resident separators map a key to the one page that can have it.
//!
//! The order of fields is the stored format: see `docs/internals/format.md`.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::frame::{FrameKind, encode_page};
use super::section_writer::SectionWriter;
use super::{Extent, PageList};

use crate::rows::{IdHash, Key, KeyArray, PackedIntegers};

/// A page index takes one byte per row.
const MAX_PAGE_COUNT: usize = 256;
/// This many consecutive pages are adjacent in one part, so that one read can cover them.
const GROUP_PAGE_COUNT: usize = 16;
/// A whole group is read if that takes at most this many bytes per read that it saves.
const MAX_BYTES_PER_SAVED_READ: u64 = 512 << 10;

/// Which keys of a run's segments are stored in pages. See `journal/row-memory.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPageOptions {
    /// The ids of a segment stay in memory if they take at most this many bytes per row, plus one page.
    pub max_id_bytes_per_row: usize,
    /// The dictionary of a large column is loaded whole if it takes at most this many bytes per row, plus one page.
    pub max_dictionary_bytes_per_row: usize,
    /// The size of a page, unless a segment would then have more than 256 of one field.
    pub page_bytes: usize,
    /// The width of the resident hash of a paged id, up to 32. A collision costs a page load, and changes no answer.
    pub id_hash_bit_count: u8,
}

impl Default for KeyPageOptions {
    fn default() -> Self {
        Self {
            max_id_bytes_per_row: 16,
            max_dictionary_bytes_per_row: 64,
            page_bytes: 32 << 10,
            id_hash_bit_count: IdHash::MAX_BIT_COUNT,
        }
    }
}

/// Consecutive keys of one field of one segment, in ascending order.
#[derive(Debug, Serialize, Deserialize)]
pub struct SortedKeyPage {
    pub(super) field: String,
    pub(super) page_index: usize,
    /// The number of keys in the earlier pages.
    first_rank: u64,
    pub(super) keys: KeyArray,
    /// For ids, the row of each. Empty for a dictionary.
    pub(super) rows: PackedIntegers,
}

impl SortedKeyPage {
    /// Returns the frame of this page, which is not sealed yet.
    fn encode_frame(&self) -> Vec<u8> {
        encode_page(FrameKind::SortedKeys, self, self.get_memory_bytes())
    }

    pub(super) fn is_well_formed(&self) -> bool {
        self.keys.is_well_formed() && (self.field != crate::ID_FIELD || self.rows.len() == self.keys.len())
    }

    /// Returns the indexes of the keys that equal `key`. The range starts after all smaller keys.
    pub(super) fn find_equal_range(&self, key: Key<'_>) -> Range<usize> {
        self.keys.find_partition_point(|other| other < key)
            ..self.keys.find_partition_point(|other| other <= key)
    }

    /// Returns the index of `key` among the keys of all pages, or as the error the number of smaller keys.
    pub(super) fn search_rank(&self, key: Key<'_>) -> Result<u64, u64> {
        let range = self.find_equal_range(key);
        let rank = self.first_rank.wrapping_add(range.start as u64);
        if range.is_empty() { Err(rank) } else { Ok(rank) }
    }

    /// Returns the key with index `rank` among the keys of all pages, if it is in this one.
    pub(super) fn find_key(&self, rank: u64) -> Option<Key<'_>> {
        let index = rank.checked_sub(self.first_rank)? as usize;
        (index < self.keys.len()).then(|| self.keys.get(index))
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.field.len() + self.keys.get_memory_bytes() + self.rows.get_memory_bytes()
    }
}

impl SectionWriter {
    /// Stores `sorted_keys`, of which there is at least one. `rows` is empty or has one entry per key.
    pub(super) fn write_key_pages(
        &mut self,
        field: &str,
        sorted_keys: &[Key<'_>],
        rows: &[u64],
        page_bytes: usize,
    ) -> PageList {
        let total_bytes: usize = sorted_keys.iter().map(|key| key.get_byte_count()).sum();
        let page_count = total_bytes.div_ceil(page_bytes.max(1)).clamp(1, MAX_PAGE_COUNT);
        // Equal keys must share a page.
        let mut offsets: Vec<usize> = (0..sorted_keys.len())
            .step_by(sorted_keys.len().div_ceil(page_count))
            .filter(|&start| start == 0 || sorted_keys[start - 1] < sorted_keys[start])
            .collect();
        let separators: Vec<Key> = offsets[1..]
            .iter()
            .map(|&start| shorten_separator(sorted_keys[start - 1], sorted_keys[start]))
            .collect();
        offsets.push(sorted_keys.len());
        let create_page = |page_index: usize| {
            let range = offsets[page_index]..offsets[page_index + 1];
            SortedKeyPage {
                field: field.to_owned(),
                page_index,
                first_rank: range.start as u64,
                keys: KeyArray::new(&sorted_keys[range.clone()]),
                rows: PackedIntegers::new(rows.get(range).unwrap_or_default()),
            }
        };
        let mut extents = Vec::new();
        while extents.len() <= separators.len() {
            let page_indexes = (extents.len()..=separators.len()).take(GROUP_PAGE_COUNT);
            extents.extend(
                self.append_frames(page_indexes.map(|index| create_page(index).encode_frame()).collect()),
            );
        }
        let mut pages = PageList::new(&extents);
        pages.separators = Some(KeyArray::new(&separators).into());
        pages
    }
}

/// For pages of sorted keys.
impl PageList {
    /// Returns the index of the only page that can have `key`.
    pub fn find_page(&self, key: Key<'_>) -> usize {
        self.separators
            .as_ref()
            .map_or(0, |separators| separators.find_partition_point(|separator| separator <= key))
    }

    /// Returns the page of the key with index `rank` among `key_count` distinct keys. All their pages but the last have
    /// the same length, and no smaller length gives as few pages.
    pub fn find_rank_page(&self, rank: u64, key_count: u64) -> usize {
        (rank / key_count.div_ceil(self.count_pages() as u64).max(1)) as usize
    }

    /// Returns ranges that cover `page_indexes`. Each is one page or one whole group, so requests share them in a cache.
    pub fn plan_reads(&self, page_indexes: &BTreeSet<usize>) -> Vec<Extent> {
        let mut reads = Vec::new();
        for start in (0..self.count_pages()).step_by(GROUP_PAGE_COUNT) {
            let group_indexes = start..self.count_pages().min(start + GROUP_PAGE_COUNT);
            let pages = page_indexes.range(group_indexes.clone()).map(|&index| self.get_extent(index));
            let group = self.join_extents(group_indexes);
            if pages.clone().count() as u64 > group.length.div_ceil(MAX_BYTES_PER_SAVED_READ) {
                reads.push(group);
            } else {
                reads.extend(pages);
            }
        }
        reads
    }
}

/// Returns the shortest prefix of `next` that is above `previous`.
fn shorten_separator<'a>(previous: Key<'_>, next: Key<'a>) -> Key<'a> {
    let (Key::Bytes(previous), Key::Bytes(bytes)) = (previous, next) else { return next };
    Key::Bytes(&bytes[..=previous.iter().zip(bytes).take_while(|(left, right)| left == right).count()])
}
