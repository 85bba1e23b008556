//! The job that publishes another resident prefix of the codes of some runs. It rewrites no run.

use pagevec_catalog::{EditInput, ManifestEdit};
use pagevec_error::Result;

use super::context::Job;
use crate::candidate::{Base, EditKind, ResolvedEdit};
use crate::code_width::CodeWidthChanges;

/// Rows keep their positions, so the job locks no run.
pub async fn run_width_change(job: Job, changes: CodeWidthChanges) -> Result<()> {
    let (job, builder, changes) = (&job, &job.candidate_builder, &changes);
    let prefetch =
        || async { builder.prefetch_width_changes(&*job.term.confirm_snapshot().await?, changes).await };
    let preview = &job.retry_step(prefetch).await?;
    let rebase = |base: Base| async move {
        let edit = ManifestEdit {
            input: EditInput::NewRows(0),
            added_runs: Vec::new(),
            removed_region: None,
            added_regions: Default::default(),
            deleted_positions: Default::default(),
            delete_time_ms: 0,
            lost_splitter_ids: Default::default(),
        };
        let ground_truth = base.validation_set.begin_task(false, Vec::new());
        let mut resolved = ResolvedEdit::new(EditKind::Compaction, edit, &ground_truth);
        (resolved.preview, resolved.width_changes) = (Some(preview.clone()), changes.clone());
        builder.build_candidate(&base, resolved).await
    };
    job.publisher.publish_candidate(job.ticket, rebase).await
}
