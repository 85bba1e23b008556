//! What the running jobs of one term have reserved: compaction inputs, frozen runs and pinned artifacts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use pagevec_catalog::ArtifactId;
use pagevec_index::{IdList, Patch, RowId};

use crate::publication::base::VersionPin;
use crate::publication::patch_resolver::{IdPatches, PatchesByRun};

/// The reservations, as of the last publication that was recorded.
#[derive(Default)]
pub struct RunLocks {
    manifest_id: Option<ArtifactId>,
    /// By job number.
    compactions: BTreeMap<u32, CompactionInputs>,
    /// While runs are frozen, the exceptions: the runs that hold only rows which were flushed since.
    unfrozen_ids: Option<BTreeSet<ArtifactId>>,
    pins: Vec<Weak<VersionPin>>,
}

struct CompactionInputs {
    run_ids: BTreeSet<ArtifactId>,
    /// The delete bitmaps, overlays and splitters that the compaction reads. A publication can retire them at any time.
    read_ids: Vec<ArtifactId>,
    /// The rows that publications have deleted from the runs since the compaction began.
    late_deletes: Arc<IdList>,
    /// Likewise, the combined patch of each row that they have patched, until the compaction takes it.
    late_patches: BTreeMap<RowId, Arc<Patch>>,
}

impl RunLocks {
    pub fn new(manifest_id: Option<ArtifactId>) -> Self {
        Self { manifest_id, ..Self::default() }
    }

    pub fn get_manifest_id(&self) -> Option<ArtifactId> {
        self.manifest_id
    }

    fn is_frozen(&self, run_id: ArtifactId) -> bool {
        self.unfrozen_ids.as_ref().is_some_and(|ids| !ids.contains(&run_id))
    }

    /// Returns whether no new compaction may read `run_id`.
    pub fn is_locked(&self, run_id: ArtifactId) -> bool {
        self.is_frozen(run_id) || self.find_job_number(run_id).is_some()
    }

    /// Returns the job that has locked `run_id` as an input.
    pub fn find_job_number(&self, run_id: ArtifactId) -> Option<u32> {
        self.compactions
            .iter()
            .find(|(_, inputs)| inputs.run_ids.contains(&run_id))
            .map(|(&number, _)| number)
    }

    /// Reserves `run_ids` of the manifest `manifest_id`. Returns false if one is locked, or if another manifest was
    /// recorded last: the compaction would miss or repeat the deletes between the two.
    pub fn lock_inputs(
        &mut self,
        job_number: u32,
        manifest_id: Option<ArtifactId>,
        run_ids: BTreeSet<ArtifactId>,
        read_ids: Vec<ArtifactId>,
    ) -> bool {
        let is_available = manifest_id == self.manifest_id && run_ids.iter().all(|&id| !self.is_locked(id));
        if is_available {
            self.compactions.insert(
                job_number,
                CompactionInputs {
                    run_ids,
                    read_ids,
                    late_deletes: Arc::default(),
                    late_patches: BTreeMap::new(),
                },
            );
        }
        is_available
    }

    pub fn unlock_inputs(&mut self, job_number: u32) {
        self.compactions.remove(&job_number);
    }

    /// Returns the artifacts that running jobs read, and that garbage collection must retain.
    pub fn list_retained_ids(&self) -> Vec<ArtifactId> {
        let mut ids: Vec<_> =
            self.compactions.values().flat_map(|inputs| &inputs.read_ids).copied().collect();
        self.pins.iter().filter_map(Weak::upgrade).for_each(|pin| ids.extend(pin.list_artifact_ids()));
        ids
    }

    pub fn register_pin(&mut self, pin: &Arc<VersionPin>) {
        self.pins.retain(|pin| pin.strong_count() > 0);
        self.pins.push(Arc::downgrade(pin));
    }

    /// Returns the rows that were deleted from the inputs of a job, in the order of their publications.
    pub fn get_late_deletes(&self, job_number: u32) -> Arc<IdList> {
        self.compactions.get(&job_number).map(|inputs| inputs.late_deletes.clone()).unwrap_or_default()
    }

    /// Records the `patches` of the last publication for the compactions of their runs.
    pub fn record_patches(&mut self, patches: &PatchesByRun) {
        for CompactionInputs { run_ids, late_patches, .. } in self.compactions.values_mut() {
            for (row, patch) in
                run_ids.iter().filter_map(|run_id| patches.get(run_id)).flat_map(|rows| rows.iter())
            {
                (late_patches.entry(row.id.clone()))
                    .and_modify(|earlier| *earlier = earlier.combine_with(patch).into())
                    .or_insert_with(|| patch.clone());
            }
        }
    }

    /// Returns the patches of the inputs of a job that were recorded since the previous call.
    pub fn take_late_patches(&mut self, job_number: u32) -> IdPatches {
        self.compactions
            .get_mut(&job_number)
            .into_iter()
            .flat_map(|inputs| std::mem::take(&mut inputs.late_patches))
            .collect()
    }

    /// Keeps new compactions from moving the rows that are indexed now, so that their positions stay valid.
    pub fn freeze_runs(&mut self) {
        self.unfrozen_ids = Some(BTreeSet::new());
    }

    /// Returns whether a compaction that began before [`Self::freeze_runs`] is still running.
    pub fn is_compacting_frozen_runs(&self) -> bool {
        self.compactions.values().flat_map(|inputs| &inputs.run_ids).any(|&id| self.is_frozen(id))
    }

    pub fn release_import_locks(&mut self) {
        self.unfrozen_ids = None;
    }

    /// Records that the job `job_number` has published `manifest_id`. Each of `deleted_rows` is a run and an id.
    pub fn record_publication(
        &mut self,
        job_number: u32,
        manifest_id: ArtifactId,
        added_run_ids: impl IntoIterator<Item = ArtifactId>,
        deleted_rows: impl IntoIterator<Item = (ArtifactId, RowId)>,
    ) {
        self.manifest_id = Some(manifest_id);
        let inputs = self.compactions.remove(&job_number);
        let has_frozen_rows =
            inputs.is_some_and(|inputs| inputs.run_ids.iter().any(|&id| self.is_frozen(id)));
        if let Some(unfrozen_ids) = self.unfrozen_ids.as_mut().filter(|_| !has_frozen_rows) {
            unfrozen_ids.extend(added_run_ids);
        }
        for (run_id, id) in deleted_rows {
            if let Some(inputs) =
                self.compactions.values_mut().find(|inputs| inputs.run_ids.contains(&run_id))
            {
                Arc::make_mut(&mut inputs.late_deletes).push(&id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compaction_gets_every_delete_after_its_manifest() {
        let mut locks = RunLocks::new(Some(100));
        assert!(locks.lock_inputs(0, Some(100), [1, 2].into(), vec![]));
        assert!(!locks.lock_inputs(1, Some(100), [2, 3].into(), vec![]));
        assert!(!locks.lock_inputs(1, Some(101), [3].into(), vec![]));
        locks.record_publication(2, 101, [4], [(2, 7.into()), (3, 8.into())]);
        assert!(!locks.lock_inputs(1, Some(100), [3].into(), vec![]));
        assert!(locks.lock_inputs(1, Some(101), [3].into(), vec![]));
        assert_eq!(
            [0, 1].map(|number| Vec::from_iter(locks.get_late_deletes(number).iter())),
            [vec![7.into()], vec![]]
        );
    }

    #[test]
    fn rows_stay_frozen_across_a_running_compaction() {
        let mut locks = RunLocks::new(Some(100));
        assert!(locks.lock_inputs(0, Some(100), [1].into(), vec![]));
        locks.freeze_runs();
        locks.record_publication(1, 101, [3], []);
        assert!(locks.lock_inputs(2, Some(101), [3].into(), vec![]) && locks.is_compacting_frozen_runs());
        locks.record_publication(0, 102, [4], []);
        assert!(!locks.is_compacting_frozen_runs());
        locks.record_publication(2, 103, [5], []);
        assert_eq!([2, 4, 5].map(|id| locks.is_locked(id)), [true, true, false]);
        locks.release_import_locks();
        assert!(!locks.is_locked(4));
    }
}
