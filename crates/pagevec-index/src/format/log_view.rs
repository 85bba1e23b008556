//! The log of one version: its objects in commit order, and which of their rows later ones supersede.

use std::sync::Arc;

use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::{Extent, LogIndex};
use crate::RowId;
use crate::rows::{IdHash, IdHashTables, NumberSet};

/// A level merges into the one before unless that is this many times larger.
const LEVEL_SIZE_RATIO: usize = 4;

#[derive(Clone, Copy, Debug)]
struct IdState {
    /// The index of the first entry that upserts or deletes the id.
    first_entry_index: u32,
    /// The entry index and position of the id's newest row, or `None` if its newest change is a delete.
    newest_row: Option<(u32, u32)>,
}

/// The ids of consecutive log objects.
#[derive(Debug)]
struct Level {
    rows: FxHashMap<RowId, IdState>,
    hashes: IdHashTables,
}

/// One log object in a [`LogView`].
#[derive(Clone, Debug)]
pub struct LogEntry {
    pub index: Arc<LogIndex>,
    /// The positions of the rows that later objects overwrite or delete.
    pub superseded: Arc<RoaringBitmap>,
}

/// An immutable snapshot of the log. Clones share everything, and a push leaves them unchanged.
#[derive(Clone, Debug, Default)]
pub struct LogView {
    entries: Arc<Vec<LogEntry>>,
    /// Every id in the log, in maps of geometrically falling size. Later maps take precedence.
    levels: Arc<Vec<Arc<Level>>>,
    live_row_count: u64,
}

impl LogView {
    /// Appends the next log object, in amortized time logarithmic in the log's size per row.
    pub fn push(&mut self, index: Arc<LogIndex>) {
        let (entry_index, segment) = (self.entries.len() as u32, index.get_segment());
        let upserts = (0..segment.get_row_count())
            .map(|row| (index.get_upserted_ids().get(row as usize), Some((entry_index, row))));
        let mut superseded = Vec::new();
        let apply_change = |(id, newest_row)| {
            let previous = self.find_id(&id);
            superseded.extend(previous.and_then(|state| state.newest_row));
            let first_entry_index = previous.map_or(entry_index, |state| state.first_entry_index);
            (id, IdState { first_entry_index, newest_row })
        };
        let deletes = index.get_deletes().iter().map(|id| (id.clone(), None));
        let mut level: FxHashMap<RowId, IdState> = deletes.chain(upserts).map(apply_change).collect();
        self.live_row_count =
            self.live_row_count + u64::from(segment.get_row_count()) - superseded.len() as u64;
        let entries = Arc::make_mut(&mut self.entries);
        for (entry_index, position) in superseded {
            Arc::make_mut(&mut entries[entry_index as usize].superseded).insert(position);
        }
        entries.push(LogEntry { index, superseded: Arc::default() });
        let levels = Arc::make_mut(&mut self.levels);
        while let Some(older) = levels.pop_if(|older| older.rows.len() <= LEVEL_SIZE_RATIO * level.len()) {
            let mut merged =
                Arc::try_unwrap(older).map_or_else(|older| older.rows.clone(), |older| older.rows);
            merged.extend(level);
            level = merged;
        }
        levels.push(Arc::new(Level { rows: level, hashes: IdHashTables::default() }));
    }

    fn find_id(&self, id: &RowId) -> Option<IdState> {
        self.levels.iter().rev().find_map(|level| level.rows.get(id).copied())
    }

    /// Returns whether the log upserts or deletes `id`, which hides any row with that id in the runs.
    pub fn masks(&self, id: &RowId) -> bool {
        self.find_first_entry(id).is_some()
    }

    /// Returns the index of the first entry that upserts or deletes `id`.
    #[inline]
    pub(crate) fn find_first_entry(&self, id: &RowId) -> Option<usize> {
        Some(self.levels.iter().find_map(|level| level.rows.get(id))?.first_entry_index as usize)
    }

    /// Returns how many leading entries have the index sections at the leading `extents`.
    pub fn count_common_entries(&self, extents: &[Extent]) -> usize {
        self.entries
            .iter()
            .zip(extents)
            .take_while(|(entry, extent)| entry.index.get_extent() == **extent)
            .count()
    }

    /// Returns whether [`Self::masks`] is true for any id with `hash`.
    pub(crate) fn may_mask(&self, hash: IdHash) -> bool {
        self.list_hash_tables(hash.bit_count).any(|hashes| hashes.contains(hash.value.into()))
    }

    /// Returns sets whose union is the hashes of the masked ids.
    pub(super) fn list_hash_tables(&self, bit_count: u8) -> impl Iterator<Item = Arc<NumberSet>> {
        self.levels.iter().map(move |level| level.hashes.get_or_build(bit_count, level.rows.keys()))
    }

    /// Returns each id that [`Self::masks`] once, in ascending order.
    pub fn list_masked_ids(&self) -> Vec<RowId> {
        let mut ids: Vec<RowId> = self.levels.iter().flat_map(|level| level.rows.keys().cloned()).collect();
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Returns the log objects in commit order.
    pub fn get_entries(&self) -> &[LogEntry] {
        &self.entries
    }

    /// Returns about how many bytes the objects and the maps of ids occupy.
    pub fn get_memory_bytes(&self) -> usize {
        let index_bytes: usize = self.entries.iter().map(|entry| entry.index.get_memory_bytes()).sum();
        let ids = self.levels.iter().flat_map(|level| level.rows.keys());
        let heap_bytes: usize = ids.map(|id| id.get_memory_bytes() - size_of::<RowId>()).sum();
        let slot_count: usize = self.levels.iter().map(|level| level.rows.capacity()).sum();
        index_bytes + heap_bytes + slot_count * size_of::<(RowId, IdState)>()
    }

    /// Returns the number of log rows that are not superseded.
    pub fn get_live_row_count(&self) -> u64 {
        self.live_row_count
    }
}
