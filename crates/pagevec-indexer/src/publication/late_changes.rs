//! Repeats in the outputs of a compaction the deletes and the patches that reach its inputs while it runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagevec_catalog::{ArtifactId, ManifestEdit, OverlayEdit, RunPositions};
use pagevec_error::Result;
use pagevec_index::RunInfo;
use pagevec_serving::{LoadedIndex, RunSelection};

use super::base::Base;
use super::delete_resolver::insert_positions;
use super::patch_resolver::{IdPatches, extend_overlays, group_by_run, locate_patches};
use crate::jobs::context::Job;

/// Each method takes the `edit` of the compaction, continues the previous call, and can be cancelled.
#[derive(Default)]
pub struct LateChanges {
    /// An index that ends with the outputs, in which none of their rows is deleted or patched.
    pub preview: Option<Arc<LoadedIndex>>,
    pub deleted_positions: RunPositions,
    pub overlays: BTreeMap<ArtifactId, OverlayEdit>,
    pub resolved_delete_count: usize,
    /// Taken from the locks, but not yet in `overlays`.
    pub unresolved_patches: IdPatches,
}

impl LateChanges {
    /// Returns the preview, and the index in it of the first output. An overwritten id is also live in an earlier run.
    async fn load_preview(
        &mut self,
        job: &Job,
        base: &Base,
        edit: &ManifestEdit<RunInfo>,
    ) -> Result<RunSelection> {
        let preview = match &self.preview {
            Some(preview) => preview,
            None => self.preview.insert(
                job.candidate_builder
                    .prefetch_preview(&base.snapshot, edit, job.config.prefetch_timeout)
                    .await?,
            ),
        };
        Ok(preview.run_set.select_all_runs().skip_runs_before(preview.tops.len() - edit.added_runs.len()))
    }

    pub async fn resolve_deletes(
        &mut self,
        job: &Job,
        base: &Base,
        edit: &ManifestEdit<RunInfo>,
    ) -> Result<()> {
        if self.resolved_delete_count >= base.late_delete_count {
            return Ok(());
        }
        let added_runs = self.load_preview(job, base, edit).await?;
        let late_deletes = job.locks.borrow().get_late_deletes(job.ticket.number);
        let ids =
            (self.resolved_delete_count..base.late_delete_count).map(|index| late_deletes.get_id(index));
        let mut insert_matches = |matches: Vec<_>| insert_positions(&mut self.deleted_positions, &matches);
        job.resolver.visit_id_matches(&added_runs, ids, &mut insert_matches).await?;
        self.resolved_delete_count = base.late_delete_count;
        Ok(())
    }

    /// The result can include patches after `base`. It is then rebased, because only an edit of the last index is published.
    pub async fn resolve_patches(
        &mut self,
        job: &Job,
        base: &Base,
        edit: &ManifestEdit<RunInfo>,
    ) -> Result<()> {
        // Those of a failed call are older than any in the locks.
        self.store_unresolved_patches(job, base, edit).await?;
        job.locks.send_if_modified(|locks| {
            self.unresolved_patches = locks.take_late_patches(job.ticket.number);
            false
        });
        self.store_unresolved_patches(job, base, edit).await
    }

    async fn store_unresolved_patches(
        &mut self,
        job: &Job,
        base: &Base,
        edit: &ManifestEdit<RunInfo>,
    ) -> Result<()> {
        if self.unresolved_patches.is_empty() {
            return Ok(());
        }
        job.resolver.artifacts.store.get_environment().count_event_if(true, "compaction with late patches");
        let added_runs = self.load_preview(job, base, edit).await?;
        let patches = group_by_run(locate_patches(job, &added_runs, &self.unresolved_patches).await?);
        extend_overlays(
            job,
            base.snapshot.get_schema(),
            added_runs.get_run_set(),
            &patches,
            &mut self.overlays,
        )
        .await?;
        self.unresolved_patches = IdPatches::new();
        Ok(())
    }
}
