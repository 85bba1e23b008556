//! The job that turns the log into a run, deleted positions and overlays.

use std::sync::Arc;

use futures::FutureExt;
use pagevec_catalog::EditInput;
use pagevec_error::Result;
use pagevec_serving::LoadedVersion;
use pagevec_serving::later_writes::store_write_sets;
use pagevec_storage::Priority;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::context::{Job, JobMode};
use super::flush_input::{FlushInput, prepare_flush_input};
use super::maintenance_job::{JobLauncher, MaintenanceJob};
use crate::building::run_builder::BuildInput;
use crate::building::source::Size;
use crate::collection::purge::{find_delete_version, find_next_delete_version};
use crate::publication::base::Base;
use crate::publication::candidate::{EditKind, ResolvedEdit};
use crate::publication::deleted_rows::LocatedRows;
use crate::publication::patch_resolver::FlushedPatches;
use crate::scheduling::flush_policy::LogSize;

pub struct FlushJob;

impl MaintenanceJob for FlushJob {
    fn is_urgent(&self) -> bool {
        true
    }

    fn start_due_jobs(&mut self, launcher: &mut JobLauncher) {
        let Some(plan) = launcher.flush_plan.filter(|_| launcher.count_own_jobs() == 0) else { return };
        if Instant::now() < plan.start_time {
            launcher.wake_times.push(plan.start_time);
        } else if launcher
            .flush_admission
            .try_admit(&launcher.factory.services.admission_queues, plan.log_size)
        {
            let permit = launcher.flush_admission.permit.take();
            let version = launcher.version.clone();
            launcher.spawn_job(JobMode::Urgent, |job| {
                run_flush(job, version, plan.log_size == LogSize::Large).inspect(|_| drop(permit)).boxed()
            });
        }
    }
}

/// Indexes the log of `snapshot`. With `is_large`, its size has started the flush.
async fn run_flush(job: Job, snapshot: Arc<LoadedVersion>, is_large: bool) -> Result<()> {
    let Some((first, last)) = snapshot.head.log.first().zip(snapshot.head.log.last()) else { return Ok(()) };
    let (job, flushed_version, oldest_ms) = (&job, last.version, first.time_ms);
    // An import that is published during the flush can make the basis of the new run stale.
    let oldest_version = find_next_delete_version(&snapshot.head);
    let import_count = job.publisher.find_import_count(snapshot.index.manifest_id);
    let FlushInput { sources, masked_ids, overlay_patches, temporary_keys } =
        prepare_flush_input(job, &snapshot).await?;
    let added_row_count = Size::from_sources(&sources).row_count;
    let input = BuildInput {
        added_row_count,
        // Under heavy writes the run is soon merged, and copies would quadruple the upload that writers wait for.
        allows_copies: !is_large,
        ..BuildInput::new(&snapshot, job.publisher.get_validation_set())
    };
    let runs = &snapshot.index.global_runs;
    let find_indexed_rows = |ids: Vec<_>| async move { job.resolver.find_ids(runs, &ids).await };
    store_write_sets(
        &job.term.open_artifacts(Priority::Warming),
        &snapshot,
        flushed_version,
        &find_indexed_rows,
    )
    .await?;
    drop(snapshot);
    let output = &job.run_builder.build_runs(&job.steps, input, sources).await?;
    // After a failure, the next listing finds them.
    job.term.catalog.store.delete(temporary_keys).await.ok();

    let masked_rows = &Mutex::new(LocatedRows::new(masked_ids));
    let patches = &Mutex::new(FlushedPatches::new(overlay_patches, import_count));
    let resolve_edit = |base: Base| async move {
        let delete_version = find_delete_version(&base.snapshot.head, oldest_version);
        let edit = output.create_edit(EditInput::NewRows(added_row_count), oldest_ms, delete_version);
        let mut resolved = ResolvedEdit::new(EditKind::Flush { flushed_version }, edit, &output.ground_truth);
        resolved.deleted_rows = masked_rows.lock().await.locate_rows(&job.resolver, &base).await?;
        for (&run_id, positions) in &resolved.deleted_rows.positions {
            *resolved.edit.deleted_positions.entry(run_id).or_default() |= positions;
        }
        let mut patches = patches.lock().await;
        patches.rebase_patches(job, &base).await?;
        resolved.patches = patches.patches.clone();
        resolved.edit.overlays = patches.edits.clone();
        Ok(resolved)
    };
    job.publish_edit(resolve_edit).await
}
