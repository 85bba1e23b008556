//! The log of one version: its objects in commit order, and which of their rows later ones supersede.

use std::sync::Arc;

use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::LogIndex;
use crate::RowId;

/// A level merges into the one before unless that is this many times larger.
const LEVEL_SIZE_RATIO: usize = 4;

/// The entry index and position of an id's newest row, or `None` if its newest change is a delete.
type NewestRow = Option<(u32, u32)>;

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
    levels: Arc<Vec<Arc<FxHashMap<RowId, NewestRow>>>>,
    live_row_count: u64,
}

impl LogView {
    /// Appends the next log object, in amortized time logarithmic in the log's size per row.
    pub fn push(&mut self, index: Arc<LogIndex>) {
        let (entry_index, segment) = (self.entries.len() as u32, index.get_segment());
        let upserts = (0..segment.get_row_count())
            .map(|row| (segment.get_ids().get(row as usize), Some((entry_index, row))));
        let mut level: FxHashMap<RowId, NewestRow> =
            index.get_deletes().iter().map(|id| (id.clone(), None)).chain(upserts).collect();
        let superseded: Vec<(u32, u32)> = level.keys().filter_map(|id| self.find_id(id).flatten()).collect();
        self.live_row_count =
            self.live_row_count + u64::from(segment.get_row_count()) - superseded.len() as u64;
        let entries = Arc::make_mut(&mut self.entries);
        for (entry_index, position) in superseded {
            Arc::make_mut(&mut entries[entry_index as usize].superseded).insert(position);
        }
        entries.push(LogEntry { index, superseded: Arc::default() });
        let levels = Arc::make_mut(&mut self.levels);
        while let Some(older) = levels.pop_if(|older| older.len() <= LEVEL_SIZE_RATIO * level.len()) {
            let mut merged = Arc::unwrap_or_clone(older);
            merged.extend(level);
            level = merged;
        }
        levels.push(Arc::new(level));
    }

    fn find_id(&self, id: &RowId) -> Option<NewestRow> {
        self.levels.iter().rev().find_map(|level| level.get(id).copied())
    }

    /// Returns whether the log upserts or deletes `id`, which hides any row with that id in the runs.
    pub fn masks(&self, id: &RowId) -> bool {
        self.find_id(id).is_some()
    }

    /// Returns each id that [`Self::masks`] once, in ascending order.
    pub fn list_masked_ids(&self) -> Vec<RowId> {
        let mut ids: Vec<RowId> = self.levels.iter().flat_map(|level| level.keys().cloned()).collect();
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Returns the log objects in commit order.
    pub fn get_entries(&self) -> &[LogEntry] {
        &self.entries
    }

    /// Returns the number of log rows that are not superseded.
    pub fn get_live_row_count(&self) -> u64 {
        self.live_row_count
    }
}
