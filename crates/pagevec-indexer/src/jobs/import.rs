//! The job that builds a committed import. Its steps have checkpoints, so a new attempt continues the last one.

use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join;
use pagevec_catalog::ImportRefusal;
use pagevec_error::Result;
use pagevec_serving::Control;
use pagevec_serving::state::{
    ConflictPolicy, ImportCommit, create_missing_job_error, find_import, list_committed_imports,
};
use tokio_util::sync::CancellationToken;

use super::context::{Job, JobMode};
use super::import_conflicts::ConflictCheck;
use super::import_publication::{BuiltImport, publish_import};
use super::maintenance_job::{EndedJob, JobLauncher, MaintenanceJob};
use super::pending_conflicts::list_earlier_imports;
use crate::AUDIT_LOG_TARGET;
use crate::building::artifact_ids::is_import_output;
use crate::building::deduplication::{DeduplicationPlan, list_import_sources};
use crate::building::run_builder::{BuildInput, BuildOutput};
use crate::building::source::Size;
use crate::scheduling::read_failures::find_artifact_id;
use crate::scheduling::run_locks::RunLocks;
use crate::transfer::namespace_copy::release_copy_exports;
use crate::transfer::progress::{ImportFailure, ImportProgress};

/// A build that has failed on one of its own outputs for this long starts again.
const RESTART_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct ImportBuildJob {
    /// The job id of the running import, and the token that stops its build.
    running_import: Option<(u64, CancellationToken)>,
}

impl MaintenanceJob for ImportBuildJob {
    /// Starts the import that was committed first, unless one is running. Stops one that has been cancelled.
    fn start_due_jobs(&mut self, launcher: &mut JobLauncher) {
        let head = &launcher.version.head;
        if let Some((import_id, cancellation)) = &self.running_import {
            if head.find_job(*import_id).is_none() {
                cancellation.cancel();
            }
        } else if let Some((import_id, commit)) =
            list_committed_imports(head).min_by_key(|(_, commit)| commit.version)
            && !commit.is_blocked_by_log(head)
            // The import stores the validation set, and that of an earlier manifest has the vectors of deleted rows.
            && launcher.factory.locks.borrow().get_manifest_id() == head.get_manifest_id()
        {
            let cancellation = self.running_import.insert((import_id, CancellationToken::new())).1.clone();
            let mut input =
                BuildInput::new(launcher.version, launcher.factory.publisher.get_validation_set());
            // A delete filter since the commit needs its columns, even if the head has made them unfilterable.
            if let Some(schema) = find_import(head, import_id).ok().and_then(|import| import.schema.clone()) {
                input.partition_key = input.partition_key.or(schema.get_partition_key().map(str::to_owned));
                input.schema = schema;
                input.schema.inherit_text_options(launcher.version.get_schema());
            }
            launcher
                .spawn_job(JobMode::Import { import_id, recovery_version: commit.recovery_version }, |job| {
                    run_import(job, input, import_id, commit, cancellation).boxed()
                });
        }
    }

    fn end_job(&mut self, job: EndedJob) {
        self.running_import = None;
        job.locks.send_modify(RunLocks::release_import_locks);
        job.gc_schedule.request_listing();
    }
}

/// Builds and publishes the import `import_id`. `cancellation` stops the build once the head no longer lists it.
async fn run_import(
    job: Job,
    input: BuildInput,
    import_id: u64,
    commit: ImportCommit,
    cancellation: CancellationToken,
) -> Result<()> {
    let built = cancellation.run_until_cancelled(build_import(&job, input, import_id, commit)).await;
    let built = built.ok_or_else(|| create_missing_job_error(import_id))?;
    let publish = async {
        let built = built?;
        let copy = find_import(&job.term.namespace.get_newest_head(), import_id)?.copy.clone();
        if let Some(copy) = &copy {
            // Its request may have been interrupted.
            release_copy_exports(&job.term.catalog, &job.term.namespace.name, copy).await;
        }
        publish_import(&job, &built).await?;
        log_publication(&job, &built, copy.map(|copy| copy.source)).await;
        Ok(())
    };
    let Err(error) = publish.await else { return Ok(()) };
    let failure_duration = job.term.namespace.get_state::<ImportFailure>().record_error(import_id, &error);
    if failure_duration > RESTART_DELAY
        && find_artifact_id(&error).is_some_and(|id| is_import_output(import_id, id))
    {
        job.term.commit_control(Control::RestartImport { job_id: import_id }).await?;
        let namespace = &job.term.namespace.name;
        tracing::error!(%error, %namespace, import_id, "building an import again, because an output is lost");
        return Ok(());
    }
    // Until then the object can be restored. Later imports, patches and purges wait for the import.
    if failure_duration > job.job_lifetime {
        let refusal = ImportRefusal::MissingObject;
        job.term.commit_control(Control::RefuseImport { job_id: import_id, refusal }).await?;
        let namespace = &job.term.namespace.name;
        tracing::error!(%error, %namespace, import_id, "discarded an import that lacks an object");
        return Err(create_missing_job_error(import_id));
    }
    Err(error)
}

/// Writes the audit line. Those of the import's requests have the same job id, and the name of the key.
async fn log_publication(job: &Job, import: &BuiltImport, source: Option<String>) {
    let head = job.retry_step(|| job.term.confirm_head()).await;
    let mut finished_imports = head.iter().flat_map(|head| &head.finished_imports);
    let index_version = finished_imports.find(|(id, _)| *id == import.import_id).map(|(_, version)| version);
    tracing::info!(
        target: AUDIT_LOG_TARGET, operation = "publish_import", namespace = &*job.term.namespace.name, outcome = "ok",
        index_version, row_count = import.row_count, job_id = import.import_id, source, "audit"
    );
}

async fn build_import(
    job: &Job,
    input: BuildInput,
    import_id: u64,
    mut commit: ImportCommit,
) -> Result<BuiltImport> {
    let has_rows = !input.index.manifest.runs.is_empty();
    let has_earlier_import =
        list_earlier_imports(&job.term.namespace.get_newest_head(), commit).next().is_some();
    if commit.conflict_policy == ConflictPolicy::Fail
        && (has_rows || commit.write_set_version.is_some() || has_earlier_import)
    {
        refuse_conflicting_import(job, import_id, commit.part_count).await?;
    }
    // After a failure, the publication looks for replaced rows as usual.
    let check_additive = async {
        commit.conflict_policy == ConflictPolicy::Replace
            && has_rows
            && mark_additive_import(job, import_id, commit.part_count).await == Ok(true)
    };
    let (is_additive, (row_count, output)) =
        try_join(check_additive.map(Ok), build_runs(job, input, import_id, commit.part_count)).await?;
    if is_additive {
        commit.conflict_policy = ConflictPolicy::Fail;
    }
    Ok(BuiltImport { import_id, commit, row_count, output })
}

/// Returns the number of distinct ids of the import, and its runs.
async fn build_runs(
    job: &Job,
    input: BuildInput,
    import_id: u64,
    part_count: u32,
) -> Result<(u64, BuildOutput)> {
    let plan = DeduplicationPlan::new(
        &job.config,
        job.run_builder.compute_capacity(&input.schema, &input.index, 0).build_bytes,
    );
    let sources = list_import_sources(&job.steps, plan, import_id, part_count).await?;
    let row_count = Size::from_sources(&sources).row_count;
    let progress = job.term.namespace.get_state::<ImportProgress>().begin_build(import_id, row_count);
    let input = BuildInput { added_row_count: row_count, may_skip_root: true, progress, ..input };
    Ok((row_count, job.run_builder.build_runs(&job.steps, input, sources).await?))
}

/// Returns whether the import replaces no row, and records that in the head. Patches of visible rows then need not
/// wait for it, and its publication neither looks up its ids again nor suspends compaction.
async fn mark_additive_import(job: &Job, import_id: u64, part_count: u32) -> Result<bool> {
    let check = ConflictCheck { job, import_id, part_count };
    let conflict_count = job.steps.run_once("count_conflicts", check.count_replaced_rows()).await?;
    if conflict_count == 0 {
        job.term.commit_control(Control::MarkImportAdditive { job_id: import_id }).await?;
        job.term.catalog.store.get_environment().count_event_if(true, "additive import");
    }
    Ok(conflict_count == 0)
}

/// Ends the import and fails with `JobNotFound` if one of its ids had a row at its commit.
async fn refuse_conflicting_import(job: &Job, import_id: u64, part_count: u32) -> Result<()> {
    let check = ConflictCheck { job, import_id, part_count };
    let conflict_count = job.steps.run_once("count_conflicts", check.count_conflicts()).await?;
    if conflict_count > 0 {
        let refusal = ImportRefusal::Conflicts(conflict_count);
        job.term.commit_control(Control::RefuseImport { job_id: import_id, refusal }).await?;
        let namespace = &job.term.namespace.name;
        tracing::info!(%namespace, import_id, conflict_count, "refused an import that replaces rows");
        return Err(create_missing_job_error(import_id));
    }
    Ok(())
}
