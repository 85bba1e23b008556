//! A sorted view of shared lists of ids.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use hashbrown::HashTable;

use super::{IdList, RowId};

/// The distinct ids of some lists, in ascending order. It takes 8 bytes per id beside the lists, and up to 12 more
/// after the first [`Self::find_index`].
#[derive(Default)]
pub struct IdUnion {
    lists: Vec<Arc<IdList>>,
    /// The index of a list, and an index in that list.
    locations: Vec<(u32, u32)>,
    /// The indexes in `locations`. A binary search would miss the cache twice in each step.
    indexes_by_hash: OnceLock<HashTable<u32>>,
}

impl IdUnion {
    pub fn new(lists: Vec<Arc<IdList>>) -> Self {
        let mut locations = Vec::with_capacity(lists.iter().map(|ids| ids.len()).sum());
        for (list_index, ids) in (0..).zip(&lists) {
            locations.extend((0..ids.len() as u32).map(|index| (list_index, index)));
        }
        let get_entry =
            |(list_index, index): (u32, u32)| lists[list_index as usize].get_entry(index as usize);
        locations.sort_unstable_by_key(|location| get_entry(*location));
        locations.dedup_by_key(|location| get_entry(*location));
        Self { lists, locations, indexes_by_hash: OnceLock::new() }
    }

    pub fn get_id(&self, index: u32) -> RowId {
        let (list_index, index) = self.locations[index as usize];
        self.lists[list_index as usize].get_id(index as usize)
    }

    /// Returns the [`RowId::compute_hash`] of the id at `index`.
    pub fn compute_hash(&self, index: u32) -> u64 {
        let (list_index, index) = self.locations[index as usize];
        self.lists[list_index as usize].get_reference(index as usize).compute_hash()
    }

    /// An id and its digest have different indexes.
    pub fn find_index(&self, id: &RowId) -> Option<u32> {
        let table = self.indexes_by_hash.get_or_init(|| {
            let mut table = HashTable::with_capacity(self.locations.len());
            for index in self.list_indexes() {
                table.insert_unique(self.compute_hash(index), index, |&index| self.compute_hash(index));
            }
            table
        });
        table.find(id.compute_hash(), |&index| self.get_id(index) == *id).copied()
    }

    pub fn list_indexes(&self) -> Range<u32> {
        0..self.locations.len() as u32
    }
}
