//! Publishing the output of a task: apply deletes, warm the owners, pass the recall check, swap the head.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use pagevec_catalog::{
    ArtifactId, EditInput, ManifestDelta, ManifestEdit, PublicationKind, RegionPath, RunPositions,
    apply_edit, get_epoch, preview_edit,
};
use pagevec_cluster::Role;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{RowId, RunInfo, SelectMatch};
use pagevec_serving::state::{ConflictPolicy, ImportCommit, Manifest};
use pagevec_serving::{Artifacts, Derivation, IndexChange, LoadedIndex, Namespace, Prepare, Snapshot};
use rustc_hash::FxHashSet;
use tokio::time::Instant;

use super::delete_resolver::{DeleteResolver, insert_positions};
use super::task::{TaskIds, TaskOutput};
use super::validation::{CandidateIndex, ValidationSet};
use crate::Node;

const PREPARE_TIMEOUT: Duration = Duration::from_secs(3600);

/// What a task's runs replace.
pub enum Change {
    /// The log up to `flushed_version`, which upserts or deletes `ids`.
    Flush { flushed_version: u64, ids: Vec<RowId>, oldest_ms: u64 },
    /// The runs `input_ids`. Flushes and imports have deleted `late_deletes` from them since the task began,
    /// and none of those deletes was committed before `oldest_ms`. The children of `removed_region` are removed.
    Compaction {
        input_ids: Vec<ArtifactId>,
        late_deletes: Vec<RowId>,
        oldest_ms: u64,
        removed_region: Option<RegionPath>,
    },
    /// Every row with an id of the import that was written before `commit`.
    Import { job_id: u64, commit: ImportCommit },
}

/// A change that is ready for the swap.
pub struct Candidate {
    pub change: IndexChange,
    /// Time spent on deletes and warming, on the ground truth, and on the recall check.
    pub phase_durations: [Duration; 3],
    pub validation_set: ValidationSet,
    /// The rows that the change deletes from runs that are being compacted.
    pub deleted_inputs: Vec<SelectMatch>,
}

/// Derives the next index from `base`.
pub struct CandidateBuilder<'a> {
    pub node: &'a Arc<Node>,
    pub namespace: &'a Namespace,
    pub artifacts: &'a Artifacts,
    pub ids: &'a TaskIds,
    pub job_id: u64,
    pub base: &'a Snapshot,
    pub busy_ids: FxHashSet<ArtifactId>,
    /// Whether to calibrate a raised effort again, so that it falls once compaction has caught up.
    pub may_lower_effort: bool,
    pub validation_set: ValidationSet,
    pub deleted_inputs: Vec<SelectMatch>,
}

impl<'a> CandidateBuilder<'a> {
    pub async fn build_candidate(mut self, change: &Change, output: &TaskOutput) -> Result<Candidate> {
        let start = Instant::now();
        let (kind, flushed_version, import_id) = match *change {
            Change::Flush { flushed_version, .. } => (PublicationKind::Flush, flushed_version, None),
            Change::Compaction { .. } => (PublicationKind::Compaction, 0, None),
            Change::Import { job_id, .. } => (PublicationKind::Import, 0, Some(job_id)),
        };
        let index = self.build_index(change, output).await?;
        let first_added_index = index.tops.len() - output.runs.len();

        let warm_end = Instant::now();
        let candidate = CandidateIndex::new(self.node, self.artifacts, self.base, &index);
        candidate
            .update_ground_truth(&mut self.validation_set, &output.ground_truth, first_added_index)
            .await?;
        let ground_truth_end = Instant::now();
        let (pointer, publication) = candidate
            .check_recall(&mut self.validation_set, self.ids.allocate(), kind, self.may_lower_effort)
            .await?;
        let phase_durations = [warm_end - start, ground_truth_end - warm_end, ground_truth_end.elapsed()];
        let flushed_entries =
            self.base.head.log.iter().filter(|entry| get_epoch(entry.id) <= flushed_version);
        let written_row_count =
            output.added_row_count.max(flushed_entries.map(|entry| u64::from(entry.row_count)).sum());
        let change = IndexChange {
            job_id: self.job_id,
            base_manifest_id: self.base.index.manifest_id,
            base_version: self.base.head.version,
            first_added_run_index: first_added_index,
            index: pointer,
            flushed_version,
            import_id,
            discards_rows: index.live_row_count < self.base.index.live_row_count + written_row_count,
            publication,
        };
        self.node.serving.snapshot_cache.set_candidate(self.namespace, index);
        Ok(Candidate {
            change,
            phase_durations,
            validation_set: self.validation_set,
            deleted_inputs: self.deleted_inputs,
        })
    }

    /// Stores and loads the next manifest. Removes the rows that it deletes from the validation set.
    async fn build_index(&mut self, change: &Change, output: &TaskOutput) -> Result<Arc<LoadedIndex>> {
        let mut edit = create_edit(change, output);
        self.resolve_base_deletes(change, &mut edit.deleted_positions).await?;
        let preview = self.resolve_output_deletes(change, &mut edit).await?;
        let mut manifest = apply_edit(&self.base.index.manifest, edit)
            .map_err(|error| Error::new(ErrorCode::Internal, format!("invalid manifest edit: {error}")))?;
        self.store_delete_bitmaps(&mut manifest).await?;
        self.store_and_prefetch_manifest(&manifest, preview).await
    }

    /// Adds the rows of the base that `change` overwrites or deletes to `positions`.
    async fn resolve_base_deletes(&mut self, change: &Change, positions: &mut RunPositions) -> Result<()> {
        let (resolver, base) = (self.create_resolver(), self.base);
        let mut delete_rows = |mut matches: Vec<SelectMatch>| {
            insert_positions(positions, &matches);
            self.validation_set.remove_rows(&matches.iter().map(|found| &found.id).collect());
            matches.retain(|found| self.busy_ids.contains(&found.run_id));
            self.deleted_inputs.extend(matches);
        };
        match change {
            Change::Flush { ids, .. } => delete_rows(resolver.find_ids(&base.index.run_set, 0, ids).await?),
            Change::Import { job_id, commit } if commit.conflict_policy == ConflictPolicy::Replace => {
                resolver.visit_replaced_rows(base, *job_id, &mut delete_rows).await?;
            }
            Change::Import { .. } | Change::Compaction { .. } => {}
        }
        Ok(())
    }

    /// Deletes the rows of the added runs that were overwritten or deleted during the task. Returns the
    /// unpublished index in which it searched for them, if there can be any.
    async fn resolve_output_deletes(
        &self,
        change: &Change,
        edit: &mut ManifestEdit<RunInfo>,
    ) -> Result<Option<Arc<LoadedIndex>>> {
        let (resolver, base) = (self.create_resolver(), self.base);
        let (late_ids, import_id) = match change {
            Change::Compaction { late_deletes, .. } if !late_deletes.is_empty() => (&late_deletes[..], None),
            Change::Import { job_id, .. } => (&[][..], Some(*job_id)),
            Change::Compaction { .. } | Change::Flush { .. } => return Ok(None),
        };
        let preview =
            self.store_and_prefetch_manifest(&preview_edit(&base.index.manifest, edit), None).await?;
        // An overwritten id is also live in another run, where it must stay.
        let (runs, first_run_index) = (&preview.run_set, preview.tops.len() - edit.added_runs.len());
        let mut delete_rows = |matches: Vec<SelectMatch>| {
            insert_positions(&mut edit.deleted_positions, &matches);
        };
        match import_id {
            Some(job_id) => {
                resolver.visit_superseded_rows(base, job_id, runs, first_run_index, &mut delete_rows).await?
            }
            None => delete_rows(resolver.find_ids(runs, first_run_index, late_ids).await?),
        }
        Ok(Some(preview))
    }

    fn create_resolver(&self) -> DeleteResolver<'a> {
        DeleteResolver {
            segments: &self.node.serving.segment_client,
            artifacts: self.artifacts,
            config: &self.node.indexer.config,
        }
    }

    /// Moves the pending deletes of each run with more than `max_pending_delete_count` to a new bitmap object.
    async fn store_delete_bitmaps(&self, manifest: &mut Manifest) -> Result<()> {
        let mut uploads = Vec::new();
        for run in &mut manifest.runs {
            if run.deletes.get_pending().len() > self.node.indexer.config.max_pending_delete_count {
                let id = self.ids.allocate();
                uploads.push(async move {
                    let deleted = self.artifacts.read_deletes(&run.deletes).await?;
                    self.artifacts.put_sealed(id, 0, &deleted).await?;
                    run.deletes.set_stored_bitmap(id, &deleted);
                    Ok::<_, Error>(())
                });
            }
        }
        try_join_all(uploads).await.map(drop)
    }

    /// Stores `manifest`, and has every query node load its segments. A node that fails to does so on demand.
    async fn store_and_prefetch_manifest(
        &self,
        manifest: &Manifest,
        previous: Option<Arc<LoadedIndex>>,
    ) -> Result<Arc<LoadedIndex>> {
        let (manifest_id, schema) = (self.ids.allocate(), self.base.get_schema());
        self.artifacts.put_sealed(manifest_id, 0, manifest).await?;
        let base = previous.as_ref().unwrap_or(&self.base.index);
        let delta = Arc::new(ManifestDelta::compute(&base.manifest, manifest));
        let derivation = Derivation { base_manifest_id: base.manifest_id, delta };
        let request = Prepare {
            namespace: self.namespace.name.clone(),
            schema: schema.clone(),
            manifest_id,
            derivation,
        };
        let mut members = self.node.cluster.list_members_with_role(Role::Query);
        members.retain(|member| !self.node.cluster.is_disconnected(member));
        // This node reads the manifest back, so that a damaged upload is never published.
        let (index, _) = futures::join!(
            self.node.serving.snapshot_cache.load_index(
                self.namespace,
                schema,
                Some(manifest_id),
                previous,
                None
            ),
            self.node.cluster.broadcast(members, request, PREPARE_TIMEOUT)
        );
        index
    }
}

/// Returns the edit that adds `output`, without deletes.
fn create_edit(change: &Change, output: &TaskOutput) -> ManifestEdit<RunInfo> {
    let new_rows = EditInput::NewRows(output.added_row_count);
    let (input, delete_time_ms, removed_region) = match change {
        Change::Flush { oldest_ms, .. } => (new_rows, *oldest_ms, None),
        Change::Import { commit, .. } => (new_rows, commit.time_ms, None),
        Change::Compaction { input_ids, oldest_ms, removed_region, .. } => {
            (EditInput::Runs(input_ids.iter().copied().collect()), *oldest_ms, removed_region.clone())
        }
    };
    ManifestEdit {
        input,
        added_runs: output.runs.clone(),
        removed_region,
        added_regions: output.regions.clone(),
        deleted_positions: RunPositions::new(),
        delete_time_ms,
    }
}
