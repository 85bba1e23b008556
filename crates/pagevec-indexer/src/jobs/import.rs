//! The job that builds a committed import. Its steps have checkpoints, so a new attempt continues the last one.

use pagevec_error::Result;
use pagevec_serving::Control;
use pagevec_serving::state::{ConflictPolicy, ImportCommit, create_missing_job_error};
use tokio_util::sync::CancellationToken;

use super::context::Job;
use super::import_conflicts::count_conflicts;
use super::import_publication::{BuiltImport, publish_import};
use crate::deduplication::{DeduplicationPlan, list_import_sources};
use crate::progress::{ImportFailure, ImportProgress};
use crate::run_builder::BuildInput;
use crate::source::Size;

/// Builds and publishes the import `import_id`. `cancellation` stops the build once the head no longer lists it.
pub async fn run_import(
    job: Job,
    input: BuildInput,
    import_id: u64,
    commit: ImportCommit,
    cancellation: CancellationToken,
) -> Result<()> {
    let built = cancellation.run_until_cancelled(build_import(&job, input, import_id, commit)).await;
    let built = built.ok_or_else(|| create_missing_job_error(import_id))?;
    let result = async { publish_import(&job, &built?).await }.await;
    result.inspect_err(|error| job.term.namespace.get_state::<ImportFailure>().record_error(import_id, error))
}

async fn build_import(
    job: &Job,
    input: BuildInput,
    import_id: u64,
    commit: ImportCommit,
) -> Result<BuiltImport> {
    if commit.conflict_policy == ConflictPolicy::Fail && !input.index.manifest.runs.is_empty() {
        refuse_conflicting_import(job, import_id, commit.part_count).await?;
    }
    let plan =
        DeduplicationPlan::new(&job.config, job.run_builder.compute_capacity(&input.index, 0).build_bytes);
    let sources = list_import_sources(&job.steps, plan, import_id, commit.part_count).await?;
    let row_count = Size::from_sources(&sources).row_count;
    let progress = job.term.namespace.get_state::<ImportProgress>().begin_build(import_id, row_count);
    let input = BuildInput { added_row_count: row_count, progress, ..input };
    let output = job.run_builder.build_runs(&job.steps, input, sources).await?;
    Ok(BuiltImport { import_id, commit, row_count, output })
}

/// Ends the import and fails with `JobNotFound` if it would replace a row.
async fn refuse_conflicting_import(job: &Job, import_id: u64, part_count: u32) -> Result<()> {
    let conflict_count =
        job.steps.run_once("count_conflicts", count_conflicts(job, import_id, part_count)).await?;
    if conflict_count > 0 {
        job.term.commit_control(Control::RefuseImport { job_id: import_id, conflict_count }).await?;
        let namespace = &job.term.namespace.name;
        tracing::info!(%namespace, import_id, conflict_count, "refused an import that replaces rows");
        return Err(create_missing_job_error(import_id));
    }
    Ok(())
}
