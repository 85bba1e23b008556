//! A set of ids that is tested against every row of many segments.

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Extent;
use crate::rows::columns::{IdHash, IdHashTables, Key, NumberSet};
use crate::rows::{IdColumn, IdReference, RowId};

/// Sorted distinct ids, followed by any digests. The lookup tables are built on first use and are not serialized.
#[derive(Default, Serialize)]
#[serde(transparent)]
pub struct IdSet {
    ids: Vec<RowId>,
    #[serde(skip)]
    hashes: IdHashTables,
    /// For each segment with paged ids, the pages that may have a member.
    #[serde(skip)]
    pub(crate) page_indexes: SegmentResults,
    /// For each such segment, the rows that are members.
    #[serde(skip)]
    pub(crate) member_rows: SegmentResults,
}

/// Indexes that are computed once per segment. The set of a patch serves every query until the next flush.
#[derive(Default)]
pub(crate) struct SegmentResults(Mutex<FxHashMap<Extent, Arc<[usize]>>>);

impl SegmentResults {
    /// `key` is an extent that only this segment has.
    pub fn get_or_compute(&self, key: Extent, compute: impl FnOnce() -> Arc<[usize]>) -> Arc<[usize]> {
        let lock_results = || self.0.lock().expect("a map does not panic");
        let known = lock_results().get(&key).cloned();
        known.unwrap_or_else(|| {
            let indexes = compute();
            lock_results().insert(key, indexes.clone());
            indexes
        })
    }
}

impl IdSet {
    pub fn new(mut ids: Vec<RowId>) -> Self {
        ids.sort_unstable();
        ids.dedup();
        Self { ids, ..Self::default() }
    }

    pub fn get_ids(&self) -> &[RowId] {
        &self.ids
    }

    pub fn contains(&self, id: &RowId) -> bool {
        self.ids.binary_search(id).is_ok() || self.contains_digest_of(Key::from_id(id))
    }

    /// If so, the order of ids rules out no row.
    pub(crate) fn has_digests(&self) -> bool {
        matches!(self.ids.last(), Some(RowId::Digest(_)))
    }

    pub fn mixes_ids_and_digests(&self) -> bool {
        self.has_digests() && !self.get_whole_ids().is_empty()
    }

    /// Returns the members that are no digests.
    pub(crate) fn get_whole_ids(&self) -> &[RowId] {
        &self.ids[..self.ids.partition_point(|id| !matches!(id, RowId::Digest(_)))]
    }

    pub(crate) fn contains_digest_of(&self, key: Key<'_>) -> bool {
        self.has_digests() && key.to_digest().is_some_and(|digest| self.ids.binary_search(&digest).is_ok())
    }

    /// Returns the `IdHash` values of the ids.
    pub(crate) fn get_hashes(&self, bit_count: u8) -> Arc<NumberSet> {
        self.hashes.get_or_build(bit_count, self.ids.iter().map(IdReference::from))
    }

    /// Builds the lookup tables before their first use.
    pub(crate) fn build_tables(&self) {
        self.hashes.get_fingerprints(self.ids.iter().map(IdReference::from));
        if self.ids.first().is_some_and(|id| IdReference::from(id).is_byte_string()) {
            self.get_hashes(IdHash::MAX_BIT_COUNT);
        }
    }

    /// The ids from `first` to `last`, inclusive.
    pub(super) fn get_ids_between(&self, first: &RowId, last: &RowId) -> &[RowId] {
        let tail = &self.ids[self.ids.partition_point(|id| id < first)..];
        &tail[..tail.partition_point(|id| id <= last)]
    }

    /// Tests 1 to 64 rows of `column` for membership.
    pub(super) fn match_rows(&self, column: &IdColumn, rows: Range<usize>) -> u64 {
        let fingerprints = self.hashes.get_fingerprints(self.ids.iter().map(IdReference::from));
        let is_member = |key: Key<'_>| {
            self.ids.binary_search_by(|id| Key::from_id(id).cmp(&key)).is_ok() || self.contains_digest_of(key)
        };
        column.match_members(rows, |numbers, rows| numbers.match_set(rows, fingerprints), is_member)
    }
}

impl<'de> Deserialize<'de> for IdSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::new)
    }
}

impl PartialEq for IdSet {
    fn eq(&self, other: &Self) -> bool {
        self.ids == other.ids
    }
}

impl fmt::Debug for IdSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("IdSet").field(&self.ids).finish()
    }
}
