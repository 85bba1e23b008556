//! The job that rewrites runs. It has no checkpoints, because its input is a few runs of full capacity at most.

use std::sync::Arc;

use pagevec_catalog::{EditInput, ManifestEdit, RunPositions};
use pagevec_error::Result;
use pagevec_serving::LoadedVersion;
use tokio::sync::Mutex;

use super::context::Job;
use crate::building::run_builder::{BuildInput, BuildOutput};
use crate::building::source::Source;
use crate::building::step_runner::join_steps;
use crate::collection::purge::find_next_delete_version;
use crate::publication::base::Base;
use crate::publication::candidate::{EditKind, ResolvedEdit};
use crate::publication::delete_resolver::insert_positions;
use crate::publication::prefetcher::BACKGROUND_PREFETCH_TIMEOUT;
use crate::scheduling::planner::{Compaction, list_input_runs};

/// Runs `compactions` and publishes them together. They were planned on `snapshot` at `now_ms`, and their inputs are
/// locked for `job`.
pub async fn run_compactions(
    job: Job,
    snapshot: Arc<LoadedVersion>,
    compactions: Vec<Compaction>,
    now_ms: u64,
) -> Result<()> {
    let (job, index) = (&job, &snapshot.index);
    let input_ids = list_input_runs(&compactions, &index.manifest).map(|run| run.id).collect();
    // No delete that reaches the inputs from now on was committed before this time.
    let oldest_ms = snapshot.head.log.first().map_or(now_ms, |entry| entry.time_ms);
    let oldest_version = find_next_delete_version(&snapshot.head);
    let removed_region =
        compactions.iter().find(|compaction| compaction.removes_children).map(|merge| merge.region.clone());
    let validation_set = job.publisher.get_validation_set();
    let build_compaction = |Compaction { region, run_indexes, is_push_down, .. }| {
        let sources =
            run_indexes.iter().map(|&run_index| Source::from_compaction_input(index, run_index)).collect();
        let input = BuildInput {
            region,
            is_push_down,
            removed_region: removed_region.clone(),
            ..BuildInput::new(&snapshot, validation_set.clone())
        };
        job.run_builder.build_runs(&job.steps, input, sources)
    };
    let builds = compactions.into_iter().map(build_compaction).collect();
    drop(snapshot);
    let output = &join_steps(builds).await?.into_iter().reduce(merge_outputs).expect("a batch is not empty");
    let edit = &ManifestEdit {
        removed_region,
        ..output.create_edit(EditInput::Runs(input_ids), oldest_ms, oldest_version)
    };

    let (builder, mut preview) = (&job.candidate_builder, None);
    if output.runs.iter().map(|run| run.info.memory_bytes).sum::<u64>() > job.config.max_serial_prefetch_bytes
    {
        let prefetch = || async {
            let base = job.term.confirm_version().await?;
            builder.prefetch_preview(&base, edit, BACKGROUND_PREFETCH_TIMEOUT).await
        };
        preview = Some(job.retry_step(prefetch).await?);
    }
    let state = &Mutex::new((preview, 0, RunPositions::new()));
    let resolve_edit = |base: Base| async move {
        let (preview, resolved_count, positions) = &mut *state.lock().await;
        if *resolved_count < base.late_delete_count {
            let preview = match preview {
                Some(preview) => preview,
                None => preview.insert(
                    builder.prefetch_preview(&base.snapshot, edit, job.config.prefetch_timeout).await?,
                ),
            };
            let late_deletes = job.locks.borrow().get_late_deletes(job.ticket.number);
            let ids = (*resolved_count..base.late_delete_count).map(|index| late_deletes.get_id(index));
            // An overwritten id is also live in another run, where it must stay.
            let first_run_index = preview.tops.len() - output.runs.len();
            let mut insert_matches = |matches: Vec<_>| insert_positions(positions, &matches);
            job.resolver
                .visit_id_matches(&preview.run_set, first_run_index, ids, &mut insert_matches)
                .await?;
            *resolved_count = base.late_delete_count;
        }
        let edit = ManifestEdit { deleted_positions: positions.clone(), ..edit.clone() };
        Ok(ResolvedEdit {
            preview: preview.clone(),
            ..ResolvedEdit::new(EditKind::Compaction, edit, &output.ground_truth)
        })
    };
    job.publish_edit(resolve_edit).await
}

fn merge_outputs(mut output: BuildOutput, other: BuildOutput) -> BuildOutput {
    output.runs.extend(other.runs);
    output.regions.extend(other.regions);
    output.lost_splitter_ids.extend(other.lost_splitter_ids);
    output.ground_truth.merge_task(&other.ground_truth);
    output
}
