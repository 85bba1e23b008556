//! The job that turns the log into a run, deleted positions and overlays.

use std::sync::Arc;

use pagevec_catalog::EditInput;
use pagevec_error::Result;
use pagevec_serving::LoadedVersion;
use pagevec_serving::later_writes::store_write_sets;
use pagevec_serving::state::Head;
use pagevec_storage::Priority;
use tokio::sync::Mutex;

use super::context::Job;
use super::flush_input::{FlushInput, prepare_flush_input};
use crate::building::run_builder::{BuildInput, BuildOutput};
use crate::building::source::{Size, Source};
use crate::collection::purge::{find_delete_version, find_next_delete_version};
use crate::publication::base::Base;
use crate::publication::candidate::{EditKind, ResolvedEdit};
use crate::publication::deleted_rows::LocatedRows;
use crate::publication::patch_resolver::FlushedPatches;

/// With `is_large`, the size of the log has started the flush.
pub async fn build_flushed_runs(
    job: &Job,
    snapshot: Arc<LoadedVersion>,
    sources: Vec<Source>,
    is_large: bool,
) -> Result<BuildOutput> {
    let input = BuildInput {
        added_row_count: Size::from_sources(&sources).row_count,
        // Under heavy writes the run is soon merged, and copies would quadruple the upload that writers wait for.
        allows_copies: !is_large,
        ..BuildInput::new(&snapshot, job.publisher.get_validation_set())
    };
    drop(snapshot);
    job.run_builder.build_runs(&job.steps, input, sources).await
}

/// Indexes the log of `snapshot`. `prebuilt_output` has the rows that this log upserts, and no patches. The job has begun
/// at `start_head`.
pub async fn run_flush(
    job: &Job,
    start_head: &Head,
    snapshot: Arc<LoadedVersion>,
    prebuilt_output: Option<BuildOutput>,
    is_large: bool,
) -> Result<()> {
    let flushed_version = snapshot.head.log.last().expect("a flush has a log entry").version;
    // Every publication since `start_head` can make the basis of the new run stale.
    let oldest_version = find_next_delete_version(start_head);
    let oldest_ms = start_head.log[0].time_ms;
    let import_count = job.publisher.find_import_count(snapshot.index.manifest_id);
    let FlushInput { sources, masked_ids, overlay_patches, temporary_keys } =
        prepare_flush_input(job, &snapshot).await?;
    let added_row_count = Size::from_sources(&sources).row_count;
    let runs = &snapshot.index.global_runs;
    let find_indexed_rows = |ids: Vec<_>| async move { job.resolver.find_ids(runs, &ids).await };
    store_write_sets(
        &job.term.open_artifacts(Priority::Warming),
        &snapshot,
        flushed_version,
        job.config.max_select_filter_count,
        &find_indexed_rows,
    )
    .await?;
    let environment = job.term.catalog.store.get_environment();
    let output = &match prebuilt_output {
        Some(output) if temporary_keys.is_empty() => {
            drop(snapshot);
            environment.count_event_if(true, "flush of a concurrent build");
            output
        }
        discarded_output => {
            environment.count_event_if(discarded_output.is_some(), "repeated build of a flush");
            build_flushed_runs(job, snapshot, sources, is_large).await?
        }
    };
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
