//! The resident part of a segment's long ids: a hash and a page index per row.
//!
//! A hash only decides which pages an operation needs. Every match is made on the whole id in a page.
//!
//! The order of fields is the stored format: see `docs/internals/format.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::section_writer::SectionWriter;
use super::{KeyPageOptions, PageList, SortedKeyPage};
use crate::rows::{IdCondition, IdHash, Key, NumberSet, PackedIntegers, RowMask};
use crate::{ID_FIELD, IdColumn, IdSet, IdType, RowId};

/// Up to this many ids, one vectorized comparison per id is faster than a table lookup per row.
const MAX_COMPARISON_COUNT: usize = 4;

/// The first `limit` rows in ascending or descending order of id.
#[derive(Clone, Copy)]
pub(crate) struct IdLimit {
    pub limit: usize,
    pub descending: bool,
}

impl IdLimit {
    pub const UNLIMITED: Self = Self { limit: usize::MAX, descending: false };
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PagedIds {
    pub id_type: IdType,
    pub hash_bit_count: u8,
    pub hashes: PackedIntegers,
    pub page_indexes: PackedIntegers,
}

impl PagedIds {
    /// Stores `ids` in pages, unless `options` keep them resident.
    pub fn write_pages(
        ids: &IdColumn,
        options: &KeyPageOptions,
        writer: &mut SectionWriter,
    ) -> Option<(Self, PageList)> {
        let keys = (0..ids.len()).map(|row| ids.get_key(row));
        let max_bytes =
            options.max_id_bytes_per_row.saturating_mul(ids.len()).saturating_add(options.page_bytes);
        if keys.clone().map(Key::get_byte_count).sum::<usize>() <= max_bytes {
            return None;
        }
        let mut entries: Vec<(Key, u64)> = keys.clone().zip(0..).collect();
        entries.sort_unstable();
        let (sorted_keys, rows): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        let page_list = writer.write_key_pages(ID_FIELD, &sorted_keys, &rows, options.page_bytes);
        let hash_bit_count = options.id_hash_bit_count;
        let (hashes, page_indexes): (Vec<u64>, Vec<u64>) = keys
            .map(|key| {
                (u64::from(IdHash::from_key(key, hash_bit_count).value), page_list.find_page(key) as u64)
            })
            .unzip();
        let paged_ids = Self {
            id_type: ids.get_id_type(),
            hash_bit_count,
            hashes: PackedIntegers::new(&hashes),
            page_indexes: PackedIntegers::new(&page_indexes),
        };
        Some((paged_ids, page_list))
    }

    pub fn is_well_formed(&self, row_count: usize, page_list: &PageList) -> bool {
        (self.hashes.len(), self.page_indexes.len()) == (row_count, row_count)
            && (0..row_count).all(|row| self.get_page_index(row) < page_list.count_pages())
    }

    pub fn get_hash(&self, row: usize) -> IdHash {
        IdHash { value: self.hashes.get(row) as u32, bit_count: self.hash_bit_count }
    }

    pub fn get_page_index(&self, row: usize) -> usize {
        self.page_indexes.get(row) as usize
    }

    /// Returns the pages that [`Self::match_condition`] needs.
    pub fn list_condition_pages(&self, page_list: &PageList, condition: &IdCondition<'_>) -> BTreeSet<usize> {
        match condition {
            IdCondition::Below { key, .. } => BTreeSet::from([page_list.find_page(*key)]),
            IdCondition::Member(set) => {
                let indexes = set
                    .page_indexes
                    .get_or_compute(page_list.get_extent(0), || self.list_member_pages(page_list, set));
                indexes.iter().copied().collect()
            }
        }
    }

    fn list_member_pages(&self, page_list: &PageList, set: &IdSet) -> Arc<[usize]> {
        let mut hashes_by_page = BTreeMap::<usize, FxHashSet<u32>>::new();
        for row in self.match_hashes(set).iterate_rows() {
            hashes_by_page.entry(self.get_page_index(row)).or_default().insert(self.get_hash(row).value);
        }
        // A collision with an id that sorts into another page needs no load.
        hashes_by_page.retain(|&page_index, hashes| {
            let mut ids = Self::select_page_members(page_list, set, page_index).iter();
            set.has_digests()
                || ids.any(|id| hashes.contains(&IdHash::from_id(id, self.hash_bit_count).value))
        });
        hashes_by_page.into_keys().collect()
    }

    /// Returns the rows that have the hash of any id of `set`.
    fn match_hashes(&self, set: &IdSet) -> RowMask {
        if set.get_ids().len() > MAX_COMPARISON_COUNT {
            return self.match_hash_tables(&[set.get_hashes(self.hash_bit_count)]);
        }
        let hashes: Vec<u64> =
            set.get_ids().iter().map(|id| IdHash::from_id(id, self.hash_bit_count).value.into()).collect();
        RowMask::from_words(self.hashes.len(), |rows| {
            hashes.iter().fold(0, |word, &hash| word | self.hashes.match_range(rows.clone(), hash, hash))
        })
    }

    /// Returns the rows whose hash is in any of `tables`.
    pub fn match_hash_tables(&self, tables: &[Arc<NumberSet>]) -> RowMask {
        RowMask::from_words(self.hashes.len(), |rows| {
            tables.iter().fold(0, |word, table| word | self.hashes.match_set(rows.clone(), table))
        })
    }

    /// Returns the ids of `set` that sort into the page `page_index`.
    fn select_page_members<'a>(page_list: &PageList, set: &'a IdSet, page_index: usize) -> &'a [RowId] {
        let ids = set.get_whole_ids();
        let count_ids_before = |end| ids.partition_point(|id| page_list.find_page(Key::from_id(id)) < end);
        &ids[count_ids_before(page_index)..count_ids_before(page_index + 1)]
    }

    fn list_member_rows<'a>(
        &self,
        page_list: &PageList,
        set: &IdSet,
        pages: impl Iterator<Item = &'a SortedKeyPage>,
    ) -> Arc<[usize]> {
        let (mut rows, digest_candidates) = (Vec::new(), set.has_digests().then(|| self.match_hashes(set)));
        for page in pages {
            let (ids, get_row) = (Self::select_page_members(page_list, set, page.page_index), |index| {
                page.rows.get(index) as usize
            });
            rows.extend(ids.iter().flat_map(|id| page.find_equal_range(Key::from_id(id))).map(get_row));
            if let Some(candidates) = &digest_candidates {
                rows.extend(
                    (0..page.keys.len())
                        .filter(|&index| candidates.contains_row(get_row(index)))
                        .filter(|&index| set.contains_digest_of(page.keys.get(index)))
                        .map(get_row),
                );
            }
        }
        rows.into()
    }

    /// Returns the rows that satisfy `condition`. `pages` must include [`Self::list_condition_pages`].
    pub fn match_condition<'a>(
        &self,
        page_list: &PageList,
        condition: &IdCondition<'_>,
        pages: impl Iterator<Item = &'a SortedKeyPage>,
    ) -> RowMask {
        let (row_count, mut ranges) = (self.hashes.len(), Vec::new());
        let mut mask = RowMask::from_words(row_count, |_| 0);
        match *condition {
            IdCondition::Member(ref set) => {
                let rows = set
                    .member_rows
                    .get_or_compute(page_list.get_extent(0), || self.list_member_rows(page_list, set, pages));
                rows.iter().for_each(|&row| mask.insert_row(row));
            }
            IdCondition::Below { key, is_inclusive } => {
                let page_index = page_list.find_page(key);
                if let Some(last) = (page_index as u64).checked_sub(1) {
                    mask =
                        RowMask::from_words(row_count, |rows| self.page_indexes.match_range(rows, 0, last));
                }
                for page in pages.filter(|page| page.page_index == page_index) {
                    let range = page.find_equal_range(key);
                    ranges.push((page, 0..if is_inclusive { range.end } else { range.start }));
                }
            }
        }
        for (page, range) in ranges {
            range.for_each(|index| mask.insert_row(page.rows.get(index) as usize));
        }
        mask
    }

    /// Returns the pages that have the ids of those of `rows` that are within `limit`.
    pub fn list_row_pages(
        &self,
        page_list: &PageList,
        rows: &RowMask,
        IdLimit { limit, descending }: IdLimit,
    ) -> BTreeSet<usize> {
        let mut row_counts = vec![0; page_list.count_pages()];
        rows.iterate_rows().for_each(|row| row_counts[self.get_page_index(row)] += 1);
        let mut page_indexes: Vec<usize> =
            (0..row_counts.len()).filter(|&index| row_counts[index] > 0).collect();
        if descending {
            page_indexes.reverse();
        }
        let mut preceding_count = 0;
        let is_required = |&page_index: &usize| {
            preceding_count += row_counts[page_index];
            preceding_count - row_counts[page_index] < limit
        };
        page_indexes.into_iter().take_while(is_required).collect()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.hashes.get_memory_bytes() + self.page_indexes.get_memory_bytes()
    }
}
