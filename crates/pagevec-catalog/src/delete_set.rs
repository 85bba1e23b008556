//! The deleted positions of a run.
//!
//! The names of fields are the stored format: see `docs/internals/format.md`.

use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::ArtifactId;

/// The union of two disjoint bitmaps: a stored one, and the pending positions in the manifest.
///
/// Random deletes touch every run, so rewriting one bitmap object per run would cost thousands of
/// PUTs per flush. Positions accumulate in the manifest until they are worth an object.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeleteSet {
    stored: Option<ArtifactId>,
    /// The length of the stored bitmap, which is never empty. 0 is unknown.
    #[serde(default)]
    stored_count: u64,
    /// Successive manifests share this bitmap.
    pending: Arc<RoaringBitmap>,
    oldest_ms: Option<u64>,
    /// A version at or before that of every delete.
    #[serde(default)]
    oldest_version: u64,
}

impl DeleteSet {
    /// Returns the set of `positions`, with no stored bitmap and no erasure deadline.
    pub fn from_positions(positions: RoaringBitmap) -> Self {
        Self { pending: Arc::new(positions), ..Self::default() }
    }

    /// Returns the number of deleted positions.
    pub fn get_count(&self) -> u64 {
        self.stored_count + self.pending.len()
    }

    /// Returns the artifact whose part 0 is the stored bitmap.
    pub fn get_stored_id(&self) -> Option<ArtifactId> {
        self.stored
    }

    /// Returns the positions that are not in the stored bitmap.
    pub fn get_pending(&self) -> &Arc<RoaringBitmap> {
        &self.pending
    }

    /// Returns the wall-clock time of the oldest delete, from which the erasure deadline runs.
    pub fn get_oldest_ms(&self) -> Option<u64> {
        self.oldest_ms
    }

    /// Returns a version at or before that of the oldest delete.
    pub fn get_oldest_version(&self) -> Option<u64> {
        self.oldest_ms.map(|_| self.oldest_version)
    }

    /// Returns the stored bitmap if its length is unknown. It can overlap the pending positions, and
    /// [`Self::get_count`] is valid only after it has been passed to [`Self::set_stored_bitmap`].
    pub fn get_uncounted_bitmap_id(&self) -> Option<ArtifactId> {
        self.stored.filter(|_| self.stored_count == 0)
    }

    /// Adds `positions`, which were deleted at `time_ms` and must not be in the stored bitmap.
    pub fn insert_positions(&mut self, positions: &RoaringBitmap, time_ms: u64) {
        if !positions.is_empty() {
            *Arc::make_mut(&mut self.pending) |= positions;
            self.lower_oldest_time(time_ms);
        }
    }

    /// Has the run rewritten as if one of its rows had been deleted at `version` and `time_ms`.
    pub fn require_erasure(&mut self, version: u64, time_ms: u64) {
        self.lower_oldest_version(version);
        self.lower_oldest_time(time_ms);
    }

    fn lower_oldest_time(&mut self, time_ms: u64) {
        self.oldest_ms = Some(self.oldest_ms.map_or(time_ms, |oldest_ms| oldest_ms.min(time_ms)));
    }

    /// Records that the next [`Self::insert_positions`] adds deletes from `version` on.
    pub(crate) fn lower_oldest_version(&mut self, version: u64) {
        self.oldest_version = self.get_oldest_version().map_or(version, |oldest| oldest.min(version));
    }

    /// Records that the artifact `id` holds `bitmap`, which must include the previous stored bitmap.
    pub fn set_stored_bitmap(&mut self, id: ArtifactId, bitmap: &RoaringBitmap) {
        (self.stored, self.stored_count) = (Some(id), bitmap.len());
        self.pending = Arc::new(&*self.pending - bitmap);
    }

    /// Adopts the stored bitmap of `after`, which holds the positions of `before`, if this set includes all of them.
    pub fn reuse_stored_bitmap(&mut self, before: &Self, after: &Self) {
        if before.stored == self.stored && before.pending.is_subset(&self.pending) {
            (self.stored, self.stored_count) = (after.stored, after.stored_count);
            self.pending = Arc::new(&*self.pending - &*before.pending);
        }
    }

    /// Returns this set with the pending positions of `other` inverted. Doing so twice restores it.
    pub(crate) fn toggle_pending(&self, other: &Self) -> Self {
        Self { pending: Arc::new(&*self.pending ^ &*other.pending), ..*self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reused_bitmap_keeps_the_version_of_an_older_delete() {
        let add_delete = |set: &DeleteSet, position, version| {
            let mut set = set.clone();
            set.lower_oldest_version(version);
            set.insert_positions(&[position].into(), 1000 * version);
            set
        };
        let before = add_delete(&DeleteSet::default(), 3, 90);
        let (mut after, mut rebased) = (before.clone(), add_delete(&before, 8, 40));
        after.set_stored_bitmap(5, &[3].into());
        rebased.reuse_stored_bitmap(&before, &after);
        assert_eq!((rebased.get_stored_id(), rebased.get_count()), (Some(5), 2));
        assert_eq!((rebased.get_oldest_version(), rebased.get_oldest_ms()), (Some(40), Some(40_000)));
    }
}
