//! Chooses inserts, overwrites and deletes such that the checker can order them.
//!
//! Concurrent writes can share a version, so no id is in two writes at once. The ids of a write with
//! an unknown outcome stay locked forever, because that write may still take effect.

use rand::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::history::{Change, History, Write};

/// Half of the overwrites and deletes go to this many newest ids, which are often still unindexed.
const RECENT_ID_COUNT: u64 = 20_000;

/// The ids and source rows that have been used.
pub struct Writer {
    next_id: u64,
    next_source_row: u64,
    /// The last acknowledged source row of each id that has been upserted.
    source_rows: FxHashMap<u64, u64>,
    locked_ids: FxHashSet<u64>,
}

impl Writer {
    /// Creates a writer that continues after the writes of `earlier_histories`.
    pub fn new(initial_row_count: u64, earlier_histories: &[History]) -> Self {
        let mut writer = Self {
            next_id: initial_row_count,
            next_source_row: initial_row_count,
            source_rows: FxHashMap::default(),
            locked_ids: FxHashSet::default(),
        };
        for write in earlier_histories.iter().flat_map(|history| &history.writes) {
            for change in &write.request {
                writer.next_id = writer.next_id.max(change.id + 1);
                writer.next_source_row =
                    writer.next_source_row.max(change.source_row.map_or(0, |row| row + 1));
            }
            writer.finish_write(write);
        }
        writer
    }

    /// The lowest source row that no write has used.
    pub fn get_next_source_row(&self) -> u64 {
        self.next_source_row
    }

    /// Returns `row_count` changes and locks their ids.
    pub fn plan_write(
        &mut self,
        random: &mut impl Rng,
        row_count: usize,
        change_fraction: f64,
    ) -> Vec<Change> {
        (0..row_count).map(|_| self.plan_change(random, change_fraction)).collect()
    }

    fn plan_change(&mut self, random: &mut impl Rng, change_fraction: f64) -> Change {
        let mut existing_id = None;
        if self.next_id > 0 && random.random::<f64>() < change_fraction {
            let first_id = if random.random() { self.next_id.saturating_sub(RECENT_ID_COUNT) } else { 0 };
            let mut candidates =
                std::iter::repeat_with(|| random.random_range(first_id..self.next_id)).take(8);
            existing_id = candidates.find(|id| !self.locked_ids.contains(id));
        }
        let id = existing_id.unwrap_or(self.next_id);
        self.next_id = self.next_id.max(id + 1);
        self.locked_ids.insert(id);
        if existing_id.is_some() && random.random() {
            return Change { id, source_row: None };
        }
        self.next_source_row += 1;
        Change { id, source_row: Some(self.next_source_row - 1) }
    }

    /// Returns deletes of those of `ids` that are not locked, and locks them.
    pub fn plan_deletes(&mut self, ids: impl IntoIterator<Item = u64>) -> Vec<Change> {
        ids.into_iter()
            .filter(|&id| self.locked_ids.insert(id))
            .map(|id| Change { id, source_row: None })
            .collect()
    }

    /// Returns the last source row that `id` had, or any source row if it had none.
    pub fn get_source_row(&self, id: u64) -> u64 {
        self.source_rows.get(&id).copied().unwrap_or(id)
    }

    /// Unlocks the ids of `write` unless its outcome is unknown.
    pub fn finish_write(&mut self, write: &Write) {
        let is_unknown = write.result.as_ref().is_err_and(|failure| !failure.is_definite());
        for change in &write.request {
            if is_unknown {
                self.locked_ids.insert(change.id);
            } else {
                self.locked_ids.remove(&change.id);
            }
            self.source_rows
                .extend(change.source_row.filter(|_| write.result.is_ok()).map(|row| (change.id, row)));
        }
    }
}
