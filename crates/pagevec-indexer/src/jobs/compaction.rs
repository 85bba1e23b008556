//! The job that rewrites runs. It has no checkpoints, because its input is a few runs.

use std::sync::Arc;

use pagevec_catalog::{EditInput, ManifestEdit};
use pagevec_error::Result;
use pagevec_serving::Snapshot;

use super::context::Job;
use crate::candidate::{Base, EditKind, ResolvedEdit};
use crate::delete_resolver::insert_positions;
use crate::planner::Compaction;
use crate::prefetcher::BACKGROUND_PREFETCH_TIMEOUT;
use crate::run_builder::BuildInput;
use crate::source::Source;

/// Runs `compaction`, which was planned on `snapshot` at `now_ms` and whose inputs are locked for `job`.
pub async fn run_compaction(
    job: Job,
    snapshot: Arc<Snapshot>,
    compaction: Compaction,
    now_ms: u64,
) -> Result<()> {
    let (job, index, run_indexes) = (&job, &snapshot.index, &compaction.run_indexes);
    let input_ids = run_indexes.iter().map(|&run_index| index.manifest.runs[run_index].id).collect();
    let sources =
        run_indexes.iter().map(|&run_index| Source::from_compaction_input(index, run_index)).collect();
    // No delete that reaches the inputs from now on was committed before this time.
    let oldest_ms = snapshot.head.log.first().map_or(now_ms, |entry| entry.time_ms);
    let removed_region = compaction.removes_children.then(|| compaction.region.clone());
    let input = BuildInput {
        region: compaction.region,
        is_push_down: compaction.is_push_down,
        removed_region: removed_region.clone(),
        ..BuildInput::new(&snapshot, job.publisher.get_validation_set())
    };
    drop(snapshot);
    let output = &job.run_builder.build_runs(&job.steps, input, sources).await?;
    let edit = &ManifestEdit { removed_region, ..output.create_edit(EditInput::Runs(input_ids), oldest_ms) };

    let (builder, mut preview) = (&job.candidate_builder, None);
    if output.runs.iter().map(|run| run.info.memory_bytes).sum::<u64>() > job.config.max_serial_prefetch_bytes
    {
        let prefetch = || async {
            let base = job.term.confirm_snapshot().await?;
            builder.prefetch_preview(&base, edit, BACKGROUND_PREFETCH_TIMEOUT).await
        };
        preview = Some(job.retry_step(prefetch).await?);
    }
    let preview = &preview;
    let rebase = |base: Base| async move {
        let mut resolved = ResolvedEdit::new(EditKind::Compaction, edit.clone(), &output.ground_truth);
        resolved.preview = preview.clone();
        let late_deletes = job.locks.borrow().list_late_deletes(job.ticket.number);
        if !late_deletes.is_empty() {
            let preview = match resolved.preview {
                Some(preview) => preview,
                None => builder.prefetch_preview(&base.snapshot, edit, job.config.prefetch_timeout).await?,
            };
            // An overwritten id is also live in another run, where it must stay.
            let first_run_index = preview.tops.len() - output.runs.len();
            let matches = job.resolver.find_ids(&preview.run_set, first_run_index, &late_deletes).await?;
            insert_positions(&mut resolved.edit.deleted_positions, &matches);
            resolved.preview = Some(preview);
        }
        builder.build_candidate(&base, resolved).await
    };
    job.publisher.publish_candidate(job.ticket, rebase).await
}
