//! Turns patches by id into overlays of the runs that hold their rows, and follows those rows across a rebase.

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::sync::Arc;

use pagevec_catalog::{ArtifactId, Layout, OverlayEdit};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Patch, RowId, Schema, SelectMatch};
use pagevec_serving::{RunSelection, RunSet};

use super::base::Base;
use crate::building::overlay_layers::{LayerStore, RunPatches};
use crate::jobs::context::Job;

/// Distinct ids in ascending order, each with its patch.
pub type IdPatches = Vec<(RowId, Arc<Patch>)>;

/// A live row of a run, and its patch.
pub type LocatedPatch = (SelectMatch, Arc<Patch>);

/// The rows that a flush patches, by run id.
pub type PatchesByRun = BTreeMap<ArtifactId, Arc<Vec<LocatedPatch>>>;

pub fn group_by_run(patches: Vec<LocatedPatch>) -> PatchesByRun {
    let mut groups = PatchesByRun::new();
    for (row, patch) in patches {
        Arc::make_mut(groups.entry(row.run_id).or_default()).push((row, patch));
    }
    groups
}

/// Finds the rows of each of `patches` in `runs`, in the same order. An id has at most one row in each layout.
pub async fn locate_patches(
    job: &Job,
    runs: &RunSelection,
    patches: &IdPatches,
) -> Result<Vec<LocatedPatch>> {
    let ids = Vec::from_iter(patches.iter().map(|(id, _)| id.clone()));
    let mut rows = job.resolver.find_ids(runs, &ids).await?;
    rows.sort_unstable_by(|left, right| (&left.id, left.run_id).cmp(&(&right.id, right.run_id)));
    let layouts =
        BTreeMap::from_iter(runs.list_runs().map(|run| (run.info.id, Layout::from_region(&run.region))));
    let has_distinct_layouts = |copies: &[SelectMatch]| match copies {
        [first, second] => {
            layouts[&first.run_id].zip(layouts[&second.run_id]).is_some_and(|(left, right)| left != right)
        }
        _ => copies.len() == 1,
    };
    let groups = rows.chunk_by(|left, right| left.id == right.id);
    if !groups.clone().map(|copies| &copies[0].id).eq(&ids) || !groups.clone().all(has_distinct_layouts) {
        let message = format!("{} ids are patched, but {} live rows have them", ids.len(), rows.len());
        return Err(Error::new(ErrorCode::Internal, message));
    }
    let row_patches =
        groups.zip(patches).flat_map(|(copies, (_, patch))| repeat_n(patch.clone(), copies.len()));
    let row_patches = Vec::from_iter(row_patches);
    Ok(rows.into_iter().zip(row_patches).collect())
}

/// Stores `patches` as new layers above the overlays of `edits`, or else of `runs`, and then updates `edits`.
pub async fn extend_overlays(
    job: &Job,
    schema: &Schema,
    runs: &RunSet,
    patches: &PatchesByRun,
    edits: &mut BTreeMap<ArtifactId, OverlayEdit>,
) -> Result<()> {
    if patches.is_empty() {
        return Ok(());
    }
    let mut inputs = BTreeMap::new();
    for run in runs.get_runs() {
        let Some(rows) = patches.get(&run.info.id) else { continue };
        let mut run = run.clone();
        if let Some(edit) = edits.get(&run.info.id) {
            run.overlay = edit.replacement.clone();
        }
        let patches = rows.iter().map(|(row, patch)| (row.position, patch.clone())).collect();
        inputs.insert(run.info.id, RunPatches { run, patches });
    }
    let builder = &job.candidate_builder;
    let store = LayerStore { artifacts: &builder.artifacts, ids: &builder.ids, config: &job.config };
    let mut overlays = store.store_patches(schema, inputs).await?;
    for run in runs.get_runs() {
        if let Some(replacement) = overlays.remove(&run.info.id) {
            edits.insert(run.info.id, OverlayEdit { expected: run.overlay.clone(), replacement });
        }
    }
    Ok(())
}

/// The patches that a flush adds to overlays.
pub struct FlushedPatches {
    pub patches: PatchesByRun,
    /// The stored overlays of those runs of `patches` that have one.
    pub edits: BTreeMap<ArtifactId, OverlayEdit>,
    /// The import count of the version in which `patches` were located, if it is known.
    import_count: Option<u32>,
}

impl FlushedPatches {
    pub fn new(patches: Vec<LocatedPatch>, import_count: Option<u32>) -> Self {
        Self { patches: group_by_run(patches), edits: BTreeMap::new(), import_count }
    }

    /// Makes `patches` and `edits` those of `base`. After compactions, it repeats the work only for their outputs.
    pub async fn rebase_patches(&mut self, job: &Job, base: &Base) -> Result<()> {
        let runs = &base.snapshot.index.run_set;
        // An import can have deleted rows that the new layers have copied from earlier ones.
        let has_same_rows = self.import_count == Some(base.cursor.import_count);
        let is_current = |run_id: &ArtifactId| has_same_rows && runs.find_run_index(*run_id).is_some();
        let moved_rows =
            self.patches.iter().filter(|(run_id, _)| !is_current(run_id)).flat_map(|(_, rows)| rows.iter());
        let mut moved_patches: IdPatches =
            moved_rows.map(|(row, patch)| (row.id.clone(), patch.clone())).collect();
        moved_patches.sort_unstable_by(|(left, _), (right, _)| left.cmp(right));
        moved_patches.dedup_by(|(left, _), (right, _)| left == right);
        let environment = job.resolver.artifacts.store.get_environment();
        environment
            .count_event_if(has_same_rows && !moved_patches.is_empty(), "flush with moved patched rows");
        let mut relocated = group_by_run(locate_patches(job, &runs.select_all_runs(), &moved_patches).await?);
        // The outputs of a compaction are new runs. A row in any other is the unmoved copy in the other layout.
        relocated.retain(|run_id, _| !(is_current(run_id) && self.patches.contains_key(run_id)));

        // No suspension separates these changes, so a cancellation leaves a consistent state.
        self.patches.retain(|run_id, _| is_current(run_id));
        self.patches.extend(relocated);
        self.edits.retain(|run_id, _| is_current(run_id));

        self.import_count = Some(base.cursor.import_count);

        let mut unstored_patches = self.patches.clone();
        unstored_patches.retain(|run_id, _| !self.edits.contains_key(run_id));
        extend_overlays(job, base.snapshot.get_schema(), runs, &unstored_patches, &mut self.edits).await
    }
}
