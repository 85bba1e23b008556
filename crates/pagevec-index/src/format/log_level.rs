//! The ids of consecutive log objects, and the rows of runs that they mask.

use std::hint::black_box;
use std::sync::{Arc, Mutex, MutexGuard};

use hashbrown::HashTable;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::{Extent, FormatError, IdLimit, LogEntry, Segment, SegmentData};
use crate::IdColumn;
use crate::rows::{IdHash, IdHashTables, IdReference, Key, NumberSet, RowMask};

/// The cache lines of this many lookups fit into the first-level cache.
const LOOKUP_BATCH_SIZE: usize = 64;

/// Bitmaps by the page of a segment and a number of leading log entries.
type MaskCache = FxHashMap<(Extent, usize), Arc<RoaringBitmap>>;

/// The changes of one id within a level. The id itself stays in its log object.
#[derive(Clone, Copy, Debug)]
pub(super) struct IdChanges {
    pub first_entry_index: u32,
    pub last_entry_index: u32,
    /// See [`super::LogIndex::get_written_id`] of the last entry.
    pub position: u32,
}

impl IdChanges {
    /// `other` has the changes of the same id in other entries.
    pub fn combine_with(self, other: Self) -> Self {
        let last = if self.last_entry_index > other.last_entry_index { self } else { other };
        Self { first_entry_index: self.first_entry_index.min(other.first_entry_index), ..last }
    }

    #[inline]
    pub fn get_id(self, entries: &[LogEntry]) -> IdReference<'_> {
        entries[self.last_entry_index as usize].index.get_written_id(self.position)
    }
}

/// Every method takes the `entries` of a log that has this level.
#[derive(Debug)]
pub(super) struct Level {
    pub changes: HashTable<IdChanges>,
    /// The number of entries in this level and the earlier ones.
    end_entry_index: usize,
    hashes: IdHashTables,
    masked_positions: Mutex<MaskCache>,
}

impl Level {
    pub fn new(changes: HashTable<IdChanges>, end_entry_index: usize) -> Self {
        Self { changes, end_entry_index, hashes: IdHashTables::default(), masked_positions: Mutex::default() }
    }

    /// `hash` is that of `id`.
    #[inline]
    pub fn find_changes(&self, entries: &[LogEntry], id: IdReference<'_>, hash: u64) -> Option<IdChanges> {
        self.changes.find(hash, |changes| changes.get_id(entries) == id).copied()
    }

    fn list_ids<'a>(&self, entries: &'a [LogEntry]) -> impl Iterator<Item = IdReference<'a>> {
        self.changes.iter().map(|changes| changes.get_id(entries))
    }

    pub fn get_hashes(&self, entries: &[LogEntry], bit_count: u8) -> Arc<NumberSet> {
        self.hashes.get_or_build(bit_count, self.list_ids(entries))
    }

    /// Builds the table of [`Self::get_hashes`], unless the ids are integers, which are always resident.
    pub fn build_hashes(&self, entries: &[LogEntry]) {
        if self.list_ids(entries).any(IdReference::is_byte_string) {
            self.get_hashes(entries, IdHash::MAX_BIT_COUNT);
        }
    }

    /// Returns no row if the ids of `segment` are resident.
    fn match_paged_hashes(&self, entries: &[LogEntry], segment: &Segment) -> RowMask {
        let Some(ids) = &segment.paged_ids else { return RowMask::default() };
        ids.match_hash_tables(&[self.get_hashes(entries, ids.hash_bit_count)])
    }

    fn lock_cache(&self) -> MutexGuard<'_, MaskCache> {
        self.masked_positions.lock().expect("no holder of the lock panics")
    }

    fn get_cache_key(&self, segment: &Segment, entry_count: usize) -> (Extent, usize) {
        (segment.page, entry_count.min(self.end_entry_index))
    }

    /// Returns the rows whose id pages [`Self::find_masked_positions`] needs.
    pub fn list_unverified_rows(
        &self,
        entries: &[LogEntry],
        entry_count: usize,
        segment: &Segment,
    ) -> RowMask {
        let is_cached = self.has_cached_positions(entry_count, segment);
        if is_cached { RowMask::default() } else { self.match_paged_hashes(entries, segment) }
    }

    /// Returns whether [`Self::find_masked_positions`] has its result for `segment`.
    pub fn has_cached_positions(&self, entry_count: usize, segment: &Segment) -> bool {
        self.lock_cache().contains_key(&self.get_cache_key(segment, entry_count))
    }

    /// Returns whether this level changes `id` within the first `entry_count` entries. `hash` is that of `id`.
    #[inline]
    pub fn masks_id(&self, entries: &[LogEntry], entry_count: usize, id: IdReference<'_>, hash: u64) -> bool {
        self.find_changes(entries, id, hash)
            .is_some_and(|changes| (changes.first_entry_index as usize) < entry_count)
    }

    /// Returns the positions of those `rows` of `segment` for whose ids [`Self::masks_id`] is true.
    fn select_masked_rows<'a>(
        &self,
        entries: &[LogEntry],
        entry_count: usize,
        segment: &Segment,
        mut rows: impl Iterator<Item = (Key<'a>, usize)>,
    ) -> RoaringBitmap {
        let (mut batch, mut positions) = (Vec::with_capacity(LOOKUP_BATCH_SIZE), RoaringBitmap::new());
        loop {
            let next_rows = rows.by_ref().take(LOOKUP_BATCH_SIZE);
            batch.extend(next_rows.map(|(key, row)| (IdReference::Key(key), key.compute_hash(), row as u32)));
            if batch.is_empty() {
                return positions;
            }
            // A lookup has four dependent cache misses. Those of a batch overlap in these loops, which compare no id.
            let matches = batch.iter().filter_map(|&(_, hash, _)| self.changes.find(hash, |_| true).copied());
            for changes in Vec::from_iter(matches) {
                black_box(changes.get_id(entries));
            }
            let masked_rows =
                batch.drain(..).filter(|&(id, hash, _)| self.masks_id(entries, entry_count, id, hash));
            positions.extend(masked_rows.map(|(_, _, row)| segment.get_first_position() + row));
        }
    }

    /// Like [`Self::find_masked_positions`] for a `segment` with the resident `ids`, but it builds no table. That of a large
    /// level would take longer than the lookups of a few segments.
    pub fn look_up_masked_positions(
        &self,
        entries: &[LogEntry],
        entry_count: usize,
        segment: &Segment,
        ids: &IdColumn,
    ) -> Arc<RoaringBitmap> {
        let cache_key = self.get_cache_key(segment, entry_count);
        if let Some(positions) = self.lock_cache().get(&cache_key) {
            return positions.clone();
        }
        let rows = (0..ids.len()).map(|row| (ids.get_key(row), row));
        let positions = self.select_masked_rows(entries, entry_count, segment, rows);
        self.lock_cache().entry(cache_key).or_insert(Arc::new(positions)).clone()
    }

    /// Returns the positions of the rows of `data` whose ids this level changes within the first `entry_count` entries.
    pub fn find_masked_positions(
        &self,
        entries: &[LogEntry],
        entry_count: usize,
        data: &SegmentData,
    ) -> Result<Arc<RoaringBitmap>, FormatError> {
        let (segment, cache_key) = (&data.segment, self.get_cache_key(&data.segment, entry_count));
        if let Some(positions) = self.lock_cache().get(&cache_key) {
            return Ok(positions.clone());
        }
        let positions = match segment.get_resident_ids() {
            Some(ids) => {
                let fingerprints = self.hashes.get_fingerprints(self.list_ids(entries));
                let candidates = RowMask::from_words(ids.len(), |rows| {
                    ids.match_members(rows, |numbers, rows| numbers.match_set(rows, fingerprints), |_| true)
                });
                let rows = candidates.iterate_rows().map(|row| (ids.get_key(row), row));
                self.select_masked_rows(entries, entry_count, segment, rows)
            }
            None => {
                let candidates =
                    data.list_paged_ids(&self.match_paged_hashes(entries, segment), IdLimit::UNLIMITED)?;
                self.select_masked_rows(entries, entry_count, segment, candidates.into_iter())
            }
        };
        Ok(self.lock_cache().entry(cache_key).or_insert(Arc::new(positions)).clone())
    }
}
