//! Carries the ground truth that a job has computed to an index that was published meanwhile.

use std::sync::Arc;

use pagevec_catalog::ArtifactId;
use pagevec_index::RowId;
use pagevec_serving::state::Manifest;
use roaring::RoaringBitmap;
use rustc_hash::FxHashSet;

use super::sampling::QueryClass;
use super::set::ValidationSet;
use crate::publication::base::HistoryCursor;

/// A job's copy of the validation set.
pub struct SetUpdate {
    set: ValidationSet,
    run_ids: FxHashSet<ArtifactId>,
    /// The queries that only this copy has.
    drawn_numbers: RoaringBitmap,
    cursor: Arc<HistoryCursor>,
}

impl SetUpdate {
    /// `set` belongs to `manifest`, which has the deletes up to `cursor`.
    pub fn new(
        set: ValidationSet,
        manifest: &Manifest,
        drawn_numbers: RoaringBitmap,
        cursor: Arc<HistoryCursor>,
    ) -> Self {
        Self { set, run_ids: manifest.runs.iter().map(|run| run.id).collect(), drawn_numbers, cursor }
    }

    /// Returns whether all rows that were deleted up to `cursor` are known.
    pub fn applies_at(&self, cursor: &HistoryCursor) -> bool {
        self.cursor.import_count == cursor.import_count
    }

    /// Merges the copy into `set`, whose index has `run_ids` and the deletes up to `cursor`. The job's own runs have
    /// lost `deleted_ids`, and still have `live_ids`. It adds the drawn queries of `missing_classes`, which no other
    /// publication has refilled, and returns their numbers.
    pub fn merge_into_set<'a>(
        &'a self,
        set: &mut ValidationSet,
        run_ids: &[ArtifactId],
        cursor: &HistoryCursor,
        deleted_ids: impl Iterator<Item = &'a RowId>,
        live_ids: &FxHashSet<RowId>,
        missing_classes: &[QueryClass],
    ) -> RoaringBitmap {
        let mut copy = self.set.clone();
        let hashes: FxHashSet<_> =
            deleted_ids.map(RowId::compute_hash).chain(self.cursor.list_deleted_hashes(cursor)).collect();
        // A delete filter can match a row, and not the imported row that replaces it.
        copy.remove_rows(|id| hashes.contains(&id.compute_hash()) && !live_ids.contains(id));
        copy.queries.retain(|query| {
            !self.drawn_numbers.contains(query.number) || missing_classes.contains(&query.class)
        });
        set.merge_set(run_ids, copy, &self.run_ids, &self.drawn_numbers)
    }
}
