//! Publishes an import without delaying flushes.
//!
//! All work that grows with the import runs outside the publisher, on a pinned version: resolving deletes,
//! prefetching and calibrating. Inside the publisher, the work is proportional to the writes since then.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use pagevec_catalog::{EditInput, ImportRefusal, ManifestEdit, RunPositions};
use pagevec_error::{ErrorCode, Result};
use pagevec_index::{RowId, RunInfo, SelectMatch};
use pagevec_serving::state::{
    ConflictPolicy, ImportCommit, create_missing_job_error, list_committed_imports,
};
use pagevec_serving::{Control, LoadedIndex, LoadedVersion};
use rustc_hash::FxHashSet;
use tokio::sync::Mutex;

use super::context::Job;
use super::pending_conflicts::PendingConflictCheck;
use crate::building::run_builder::BuildOutput;
use crate::publication::base::Base;
use crate::publication::candidate::{EditKind, ResolvedEdit};
use crate::publication::delete_resolver::{contains_position, insert_positions};
use crate::publication::deleted_rows::DeletedRows;
use crate::publication::prefetcher::BACKGROUND_PREFETCH_TIMEOUT;

const FLUSH_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct BuiltImport {
    pub import_id: u64,
    pub commit: ImportCommit,
    pub row_count: u64,
    pub output: BuildOutput,
}

impl BuiltImport {
    fn create_edit(&self) -> ManifestEdit<RunInfo> {
        self.output.create_edit(EditInput::NewRows(self.row_count), self.commit.time_ms, self.commit.version)
    }
}

pub async fn publish_import(job: &Job, import: &BuiltImport) -> Result<()> {
    let replaces_rows = import.commit.conflict_policy == ConflictPolicy::Replace;
    if replaces_rows {
        // Every row that the import replaces is indexed by now, because its build waited for that.
        job.publisher.freeze_runs().await;
    }
    let Base { snapshot, pin, .. } = job.pin_base().await?;
    let replaced_positions = match replaces_rows {
        true => job.resolver.find_replaced_rows(&snapshot, import.import_id).await?,
        false => RunPositions::new(),
    };
    let edit = import.create_edit();
    let prefetch = || job.candidate_builder.prefetch_preview(&snapshot, &edit, BACKGROUND_PREFETCH_TIMEOUT);
    let prepared = &Mutex::new(PreparedImport {
        job,
        import,
        preview: job.retry_step(prefetch).await?,
        base_index: snapshot.index.clone(),
        replaced_positions,
        located_ids: FxHashSet::default(),
        replaced_validation_rows: Vec::new(),
        superseded_positions: RunPositions::new(),
        applied_version: None,
        checked_version: import.commit.version,
        conflict_counts: BTreeMap::new(),
    });
    drop((snapshot, pin));
    let resolve_edit = |base: Base| async move { prepared.lock().await.resolve_edit(&base).await };
    loop {
        match job.publish_edit(resolve_edit).await {
            // The matches of delete filters in the log would hide too many imported rows.
            Err(error) if error.code == ErrorCode::WriteBacklog => wait_for_flush(job).await?,
            result => return result,
        }
    }
}

/// Returns once the oldest entry of the log, if any, has left it.
async fn wait_for_flush(job: &Job) -> Result<()> {
    let get_first_entry =
        || async { Result::<_>::Ok(job.retry_step(|| job.term.confirm_head()).await?.log.first().copied()) };
    let first_entry = get_first_entry().await?;
    while first_entry.is_some() && get_first_entry().await? == first_entry {
        tokio::time::sleep(FLUSH_POLL_INTERVAL).await;
    }
    Ok(())
}

/// The results that stay valid while other jobs publish.
struct PreparedImport<'a> {
    job: &'a Job,
    import: &'a BuiltImport,
    /// Its last runs are those of the import.
    preview: Arc<LoadedIndex>,
    base_index: Arc<LoadedIndex>,
    /// The live rows of `base_index` that the import replaces. Their runs are frozen.
    replaced_positions: RunPositions,
    /// The ids that validation sets have named so far. `replaced_positions` only shrinks, so each is looked up once.
    located_ids: FxHashSet<RowId>,
    /// The rows with those ids among `replaced_positions`.
    replaced_validation_rows: Vec<SelectMatch>,
    /// The rows of the import that later writes overwrite or delete.
    superseded_positions: RunPositions,
    /// The last version whose writes `superseded_positions` covers.
    applied_version: Option<u64>,
    /// The imports that were committed up to this version have been checked for conflicts with this one.
    checked_version: u64,
    /// The conflicts of those that have any, by job id.
    conflict_counts: BTreeMap<u64, u64>,
}

impl<'a> PreparedImport<'a> {
    /// Extends `superseded_positions` to the writes up to `snapshot`.
    async fn apply_later_writes(&mut self, snapshot: &LoadedVersion) -> Result<()> {
        let (resolver, import_id) = (&self.job.resolver, self.import.import_id);
        let first_run_index = self.preview.tops.len() - self.import.output.runs.len();
        let runs = &self.preview.run_set.select_all_runs().skip_runs_before(first_run_index);
        let mut batches = resolver.read_later_writes(snapshot, import_id, self.applied_version).await?;
        while let Some(writes) = batches.try_next().await? {
            if writes.is_ambiguous {
                let refusal = ImportRefusal::AmbiguousWrites;
                self.job.term.commit_control(Control::RefuseImport { job_id: import_id, refusal }).await?;
                let namespace = &self.job.term.namespace.name;
                tracing::error!(%namespace, import_id, "refused an import whose later writes were not fully recorded");
                return Err(create_missing_job_error(import_id));
            }
            let mut delete_rows =
                |matches: Vec<SelectMatch>| insert_positions(&mut self.superseded_positions, &matches);
            resolver.visit_id_matches(runs, writes.ids.into_iter(), &mut delete_rows).await?;
            resolver
                .insert_filter_matches(runs, writes.delete_filters, &mut self.superseded_positions)
                .await?;
        }
        self.applied_version = Some(snapshot.head.version);
        Ok(())
    }

    /// Finds the later imports of `snapshot` that may not replace the rows of this one, but would.
    async fn check_later_imports(&mut self, snapshot: &LoadedVersion) -> Result<()> {
        for (later_import_id, commit) in Vec::from_iter(list_committed_imports(&snapshot.head)) {
            if commit.version > self.checked_version && commit.conflict_policy == ConflictPolicy::Fail {
                let check = PendingConflictCheck {
                    job: self.job,
                    snapshot,
                    built_import_id: self.import.import_id,
                    runs: self
                        .preview
                        .global_runs
                        .skip_runs_before(self.preview.tops.len() - self.import.output.runs.len()),
                    later_import_id,
                };
                if let count @ 1.. = check.count_open_conflicts().await? {
                    self.conflict_counts.insert(later_import_id, count);
                }
            }
        }
        self.checked_version = snapshot.head.version;
        Ok(())
    }

    /// `base` must be no older than that of the previous call.
    async fn resolve_edit(&mut self, base: &Base) -> Result<ResolvedEdit<'a>> {
        let snapshot = self.job.term.load_log(&base.snapshot).await?;
        self.apply_later_writes(&snapshot).await?;
        self.check_later_imports(&snapshot).await?;
        drop(snapshot);
        let (resolver, index, import) = (&self.job.resolver, &base.snapshot.index, self.import);
        let kind = EditKind::Import { import_id: import.import_id };
        let mut resolved = ResolvedEdit::new(kind, import.create_edit(), &import.output.ground_truth);
        let positions = &mut self.replaced_positions;
        if !positions.is_empty() {
            resolver.remove_deleted_positions(positions, &self.base_index.manifest, &index.manifest).await?;
            self.base_index = index.clone();
            let mut ids = base.validation_set.list_row_ids();
            ids.retain(|id| !self.located_ids.contains(id));
            let rows = self.job.candidate_builder.validator.find_rows(index, 0, ids.clone()).await?;
            self.located_ids.extend(ids);
            self.replaced_validation_rows.extend(rows);
            self.replaced_validation_rows.retain(|row| contains_position(positions, row));
            resolved.deleted_rows = DeletedRows::from_matches(&self.replaced_validation_rows).into();
        }
        resolved.edit.deleted_positions = positions.clone();
        resolved.edit.deleted_positions.extend(self.superseded_positions.clone());
        resolved.preview = Some(self.preview.clone());
        resolved.refused_imports = self.conflict_counts.clone().into_iter().collect();
        Ok(resolved)
    }
}
