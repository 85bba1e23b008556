//! The log of one version: its objects in commit order, and which of their rows later ones supersede.

use std::sync::Arc;

use hashbrown::HashTable;
use roaring::RoaringBitmap;

use super::log_level::{IdChanges, Level};
use super::{Extent, FormatError, IdLimit, LogIndex, LogPatches, Segment, SegmentData};
use crate::rows::{IdHash, IdReference, IdUnion, RowMask};
use crate::{IdColumn, RowId};

/// A level merges into the one before unless that is this many times larger.
const LEVEL_SIZE_RATIO: usize = 4;
/// A coordinator is rarely more versions behind the owners that it calls.
const EARLIER_PATCHES_COUNT: usize = 2;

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
    /// Every id in the log, in tables of geometrically falling size. Later tables take precedence.
    levels: Arc<Vec<Arc<Level>>>,
    patches: Arc<LogPatches>,
    /// Its last few values, oldest first.
    earlier_patches: Vec<Arc<LogPatches>>,
    live_row_count: u64,
}

impl LogView {
    /// Appends the next log object, in amortized time logarithmic in the log's size per row.
    pub fn push(&mut self, index: Arc<LogIndex>) {
        let previous_patches = self.patches.clone();
        self.patches.apply_entry(&index, self.entries.len());
        if !Arc::ptr_eq(&previous_patches, &self.patches) {
            self.earlier_patches.drain(..usize::from(self.earlier_patches.len() == EARLIER_PATCHES_COUNT));
            self.earlier_patches.push(previous_patches);
        }
        let row_count = index.get_segment().get_row_count();
        let id_count = index.count_written_ids();
        let (entries, levels) = (Arc::make_mut(&mut self.entries), Arc::make_mut(&mut self.levels));
        let entry_index = entries.len() as u32;
        entries.push(LogEntry { index, superseded: Arc::default() });
        self.live_row_count += u64::from(row_count);
        let compute_hash = |changes: &IdChanges| changes.get_id(entries).compute_hash();
        let (mut table, mut previous_changes) = (HashTable::with_capacity(id_count as usize), Vec::new());
        for position in 0..id_count {
            let changes =
                IdChanges { first_entry_index: entry_index, last_entry_index: entry_index, position };
            let (id, hash) = (changes.get_id(entries), compute_hash(&changes));
            // An object can also delete the digest of an id that it upserts. The upsert wins.
            if table.find(hash, |other: &IdChanges| other.get_id(entries) == id).is_none() {
                previous_changes
                    .extend(levels.iter().rev().find_map(|level| level.find_changes(entries, id, hash)));
                table.insert_unique(hash, changes, compute_hash);
            }
        }
        while let Some(older) = levels.pop_if(|older| older.changes.len() <= LEVEL_SIZE_RATIO * table.len()) {
            let older =
                Arc::try_unwrap(older).map_or_else(|older| older.changes.clone(), |older| older.changes);
            let (mut merged, smaller) =
                if older.len() < table.len() { (table, older) } else { (older, table) };
            for changes in smaller {
                let has_same_id = |other: &IdChanges| other.get_id(entries) == changes.get_id(entries);
                (merged.entry(compute_hash(&changes), has_same_id, compute_hash))
                    .and_modify(|other| *other = other.combine_with(changes))
                    .or_insert(changes);
            }
            table = merged;
        }
        levels.push(Arc::new(Level::new(table, entries.len())));
        for IdChanges { last_entry_index, position, .. } in previous_changes {
            let entry = &mut entries[last_entry_index as usize];
            if position < entry.index.get_segment().get_row_count() {
                Arc::make_mut(&mut entry.superseded).insert(position);
                self.live_row_count -= 1;
            }
        }
    }

    /// Builds the tables that the first search would otherwise build, while all other searches wait for it.
    pub fn build_search_tables(&self) {
        self.levels.iter().for_each(|level| level.build_hashes(&self.entries));
        self.patches.build_filter_tables();
    }

    /// Returns whether the log upserts or deletes `id`, which hides any row with that id in the runs.
    pub fn masks(&self, id: &RowId) -> bool {
        self.find_first_entry(id).is_some()
    }

    /// Returns the index of the first entry that upserts or deletes `id`.
    #[inline]
    pub(crate) fn find_first_entry(&self, id: &RowId) -> Option<usize> {
        let id = IdReference::from(id);
        let hash = self.levels.first().map(|_| id.compute_hash())?;
        Some(
            self.levels
                .iter()
                .find_map(|level| level.find_changes(&self.entries, id, hash))?
                .first_entry_index as usize,
        )
    }

    /// Returns whether the levels from `first_level_index` on change `id` within the first `entry_count` entries.
    #[inline]
    pub(crate) fn masks_in_levels(
        &self,
        first_level_index: usize,
        entry_count: usize,
        id: IdReference<'_>,
    ) -> bool {
        let levels = &self.levels[first_level_index..];
        let Some(hash) = levels.first().map(|_| id.compute_hash()) else { return false };
        levels.iter().any(|level| level.masks_id(&self.entries, entry_count, id, hash))
    }

    /// Returns a bitmap like those of [`Self::find_masked_positions`] for each leading level that has at least `min_id_count`
    /// ids. `ids` are the resident ones of `segment`.
    pub(crate) fn mask_large_levels(
        &self,
        min_id_count: usize,
        entry_count: usize,
        segment: &Segment,
        ids: &IdColumn,
    ) -> Vec<Arc<RoaringBitmap>> {
        let levels = self.levels.iter().take_while(|level| level.changes.len() >= min_id_count);
        levels.map(|level| level.look_up_masked_positions(&self.entries, entry_count, segment, ids)).collect()
    }

    /// Returns whether [`Self::find_masked_positions`] must build the bitmap of a level with at least `min_id_count` ids.
    pub(crate) fn lacks_large_bitmap(
        &self,
        min_id_count: usize,
        entry_count: usize,
        segment: &Segment,
    ) -> bool {
        let mut levels = self.levels.iter().filter(|level| level.changes.len() >= min_id_count);
        levels.any(|level| !level.has_cached_positions(entry_count, segment))
    }

    /// Returns the pages that [`Self::find_masked_positions`] needs and that `data` lacks.
    pub(crate) fn list_mask_pages(&self, entry_count: usize, data: &SegmentData) -> Vec<Extent> {
        if data.segment.paged_ids.is_none() {
            return Vec::new();
        }
        let mut rows = RowMask::default();
        for level in self.levels.iter() {
            rows.insert_all(&level.list_unverified_rows(&self.entries, entry_count, &data.segment));
        }
        data.list_id_pages(&rows, IdLimit::UNLIMITED)
    }

    /// Returns bitmaps of the rows of `data`, a segment of a run, that the first `entry_count` entries mask. They are
    /// cached, and a small push invalidates only those of other small objects.
    pub(crate) fn find_masked_positions(
        &self,
        entry_count: usize,
        data: &SegmentData,
    ) -> Result<Vec<Arc<RoaringBitmap>>, FormatError> {
        self.levels
            .iter()
            .map(|level| level.find_masked_positions(&self.entries, entry_count, data))
            .collect()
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
        self.levels
            .iter()
            .any(|level| level.get_hashes(&self.entries, hash.bit_count).contains(hash.value.into()))
    }

    /// Returns the ids and digests that the log upserts or deletes, and `other_ids`. The result shares the deletes.
    pub fn list_changed_ids(&self, other_ids: impl IntoIterator<Item = RowId>) -> IdUnion {
        let upserted_ids = self.entries.iter().flat_map(|entry| entry.index.list_upserted_ids());
        let written_ids = Arc::new(upserted_ids.chain(other_ids).collect());
        IdUnion::new(
            self.entries.iter().map(|entry| entry.index.deletes.clone()).chain([written_ids]).collect(),
        )
    }

    /// Returns the patches that the stored rows lack, in the log and in the runs.
    pub fn get_patches(&self) -> &Arc<LogPatches> {
        &self.patches
    }

    /// Returns the patches of the first `entry_count` objects, for a coordinator that has an older version.
    pub(crate) fn get_prefix_patches(&self, entry_count: usize) -> Arc<LogPatches> {
        let mut known = self.earlier_patches.iter().chain([&self.patches]);
        known.rfind(|patches| patches.get_entry_count() <= entry_count).cloned().unwrap_or_else(|| {
            let mut patches = Arc::<LogPatches>::default();
            for (entry_index, entry) in self.entries[..entry_count].iter().enumerate() {
                patches.apply_entry(&entry.index, entry_index);
            }
            patches
        })
    }

    /// Returns the log objects in commit order.
    pub fn get_entries(&self) -> &[LogEntry] {
        &self.entries
    }

    /// Returns the bytes that the tables of ids occupy, without the objects.
    pub fn get_table_bytes(&self) -> usize {
        self.levels.iter().map(|level| level.changes.allocation_size()).sum()
    }

    /// Returns the number of log rows that are not superseded.
    pub fn get_live_row_count(&self) -> u64 {
        self.live_row_count
    }
}
