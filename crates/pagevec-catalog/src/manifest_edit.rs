//! The only way to derive the next manifest: a pure function that checks that rows are conserved.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;

use crate::manifest::Layout;
use crate::{ArtifactId, Manifest, OverlayEdit, Region, RegionPath, Run};

/// Row positions by run id.
pub type RunPositions = BTreeMap<ArtifactId, RoaringBitmap>;

/// The result of one flush, import or compaction.
#[derive(Clone, Debug)]
pub struct ManifestEdit<R> {
    /// The rows from which `added_runs` were built.
    pub input: EditInput,
    /// The runs to append.
    pub added_runs: Vec<Run<R>>,
    /// The region that is no longer divided, together with its descendants.
    pub removed_region: Option<RegionPath>,
    /// Splitters that cannot be read, or derive from purged rows. `added_regions` replaces their regions.
    pub lost_splitter_ids: Vec<ArtifactId>,
    /// The regions that were divided. A region that is already divided keeps its children.
    pub added_regions: BTreeMap<RegionPath, Region>,
    /// Live rows to delete, in existing runs and in `added_runs`.
    pub deleted_positions: RunPositions,
    /// New overlays by run id, of existing runs and of `added_runs`.
    pub overlays: BTreeMap<ArtifactId, OverlayEdit>,
    /// A wall-clock time at or before each delete of `deleted_positions`, and each new patch of `overlays`.
    pub delete_time_ms: u64,
    /// A version at or before each of them.
    pub delete_version: u64,
}

/// The rows that the added runs of an edit must hold.
#[derive(Clone, Debug)]
pub enum EditInput {
    /// This many rows of the log or of an import.
    NewRows(u64),
    /// The live rows of these runs, which the edit removes.
    Runs(BTreeSet<ArtifactId>),
}

/// An edit that would lose or duplicate rows. Each variant is a defect in the code that made the edit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EditError {
    #[error("run {0:032x} is not in the manifest")]
    UnknownRun(ArtifactId),
    #[error("run {0:032x} is already in the manifest")]
    DuplicateRun(ArtifactId),
    #[error("the edit deletes positions of run {0:032x} that are not live rows")]
    PositionsNotLive(ArtifactId),
    #[error("the compaction deletes rows of run {0:032x}, which is not its output")]
    UnrelatedDelete(ArtifactId),
    #[error("the edit replaces an overlay of run {0:032x} that it was not derived from")]
    OutdatedOverlay(ArtifactId),
    #[error("the added runs hold {actual_count} rows, expected {expected_count}")]
    RowCountMismatch { expected_count: u64, actual_count: u64 },
    #[error(
        "the partitioned layout has {partitioned_count} live rows, but the converted global runs have {global_count}"
    )]
    LayoutMismatch { global_count: u64, partitioned_count: u64 },
}

/// Returns `base` with the runs and regions of `edit`, but without its deletes. The result serves to find
/// positions in the added runs, and must not be published.
pub fn preview_edit<R: Clone>(base: &Manifest<R>, edit: &ManifestEdit<R>) -> Manifest<R> {
    let mut manifest = base.clone();
    if let EditInput::Runs(input_ids) = &edit.input {
        manifest.runs.retain(|run| !input_ids.contains(&run.id));
    }
    // An edit can replace every run and still keep the rows in their regions.
    if manifest.runs.is_empty() && edit.added_runs.iter().all(|run| run.region.is_empty()) {
        manifest.regions.clear();
    }
    if let Some(removed_path) = &edit.removed_region {
        manifest.regions.retain(|path, _| !path.starts_with(removed_path));
    }
    for lost_id in &edit.lost_splitter_ids {
        manifest.regions.retain(|_, region| region.splitter_id != Some(*lost_id));
    }
    manifest.runs.extend(edit.added_runs.iter().cloned());
    for (path, region) in &edit.added_regions {
        manifest.regions.entry(path.clone()).or_insert(*region);
    }
    manifest
}

/// Returns the manifest that follows `base`, unless `edit` would lose or duplicate rows.
pub fn apply_edit<R: Clone>(base: &Manifest<R>, edit: ManifestEdit<R>) -> Result<Manifest<R>, EditError> {
    let base_runs: BTreeMap<_, _> = base.runs.iter().map(|run| (run.id, run)).collect();
    let mut added_ids = BTreeSet::new();
    for run in &edit.added_runs {
        if base_runs.contains_key(&run.id) || !added_ids.insert(run.id) {
            return Err(EditError::DuplicateRun(run.id));
        }
    }
    let mut manifest = preview_edit(base, &edit);
    delete_positions(&mut manifest, &edit)?;
    replace_overlays(&mut manifest, &edit)?;
    // The deletes of a compaction repeat those of its inputs.
    if matches!(edit.input, EditInput::NewRows(_)) {
        let positions =
            Layout::Global.filter_runs(&manifest.runs).filter_map(|run| edit.deleted_positions.get(&run.id));
        manifest.total_delete_count += positions.map(RoaringBitmap::len).sum::<u64>();
    }

    let (expected_count, actual_count) = match &edit.input {
        EditInput::NewRows(row_count) => (*row_count, Layout::Global.count_live_rows(&edit.added_runs)),
        EditInput::Runs(input_ids) => {
            if let Some(id) = edit.deleted_positions.keys().find(|id| !added_ids.contains(id)) {
                return Err(EditError::UnrelatedDelete(*id));
            }
            let find_input = |id: &ArtifactId| base_runs.get(id).copied().ok_or(EditError::UnknownRun(*id));
            let inputs: Vec<_> = input_ids.iter().map(find_input).collect::<Result<_, _>>()?;
            // Rows that were deleted from the inputs during the build must be deleted from the outputs.
            let outputs = &manifest.runs[manifest.runs.len() - added_ids.len()..];
            (Layout::Global.count_live_rows(inputs), Layout::Global.count_live_rows(outputs))
        }
    };
    if actual_count != expected_count {
        return Err(EditError::RowCountMismatch { expected_count, actual_count });
    }
    check_layout_counts(&manifest)?;
    Ok(manifest)
}

/// Fails if an edit has added or deleted more rows in one layout of `manifest` than in the other.
fn check_layout_counts<R>(manifest: &Manifest<R>) -> Result<(), EditError> {
    let global_count = Layout::Global.count_live_rows(&manifest.runs) - manifest.count_unconverted_rows();
    let partitioned_count = Layout::Partitioned.count_live_rows(&manifest.runs);
    if partitioned_count != global_count {
        return Err(EditError::LayoutMismatch { global_count, partitioned_count });
    }
    Ok(())
}

fn delete_positions<R>(manifest: &mut Manifest<R>, edit: &ManifestEdit<R>) -> Result<(), EditError> {
    let mut runs: BTreeMap<_, _> = manifest.runs.iter_mut().map(|run| (run.id, run)).collect();
    for (id, positions) in &edit.deleted_positions {
        let run = runs.get_mut(id).ok_or(EditError::UnknownRun(*id))?;
        if positions.max() >= Some(run.row_count)
            || positions.len() > run.get_live_count()
            || !positions.is_disjoint(run.deletes.get_pending())
        {
            return Err(EditError::PositionsNotLive(*id));
        }
        if !positions.is_empty() {
            run.deletes.lower_oldest_version(edit.delete_version);
            // The splitter of the root derives from global rows only.
            let first_depth = usize::from(!Layout::Global.contains_region(&run.region));
            for depth in first_depth..run.region.len() {
                if let Some(region) = manifest.regions.get_mut(&run.region[..depth]) {
                    region.record_delete(run.region[depth], edit.delete_version, edit.delete_time_ms);
                }
            }
        }
        run.deletes.insert_positions(positions, edit.delete_time_ms);
    }
    Ok(())
}

/// The records of a patched run hold overwritten values, so it needs erasure. Each run that references a new overlay
/// object is thus rewritten no later than for any delete or patch of a value in that object.
fn replace_overlays<R>(manifest: &mut Manifest<R>, edit: &ManifestEdit<R>) -> Result<(), EditError> {
    let mut runs: BTreeMap<_, _> = manifest.runs.iter_mut().map(|run| (run.id, run)).collect();
    for (id, OverlayEdit { expected, replacement }) in &edit.overlays {
        let run = runs.get_mut(id).ok_or(EditError::UnknownRun(*id))?;
        if run.overlay != *expected {
            return Err(EditError::OutdatedOverlay(*id));
        }
        run.overlay = replacement.clone();
        run.deletes.require_erasure(edit.delete_version, edit.delete_time_ms);
    }
    Ok(())
}

#[cfg(test)]
mod layout_tests;
#[cfg(test)]
mod tests;
