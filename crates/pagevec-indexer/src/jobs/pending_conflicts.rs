//! The check of a built import against the later ones with `on_conflict: fail`.
//!
//! Its publication omits the rows that later writes supersede, so their own checks would not find those ids. They
//! would also take a replaced row for an existing one, although a filter has deleted its replacement.

use futures::TryStreamExt;
use pagevec_catalog::RunPositions;
use pagevec_error::Result;
use pagevec_index::RowId;
use pagevec_serving::later_writes::read_later_writes;
use pagevec_serving::state::{Head, ImportCommit, find_import_commit, list_committed_imports};
use pagevec_serving::{LoadedVersion, RunSelection};
use pagevec_storage::Priority;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::context::Job;
use crate::building::checkpoints::Checkpoints;
use crate::publication::delete_resolver::{WriteStream, contains_position};

/// Ids that an import shares with a later one, and that no write between their commits names, in their shortest form.
/// It is a checkpoint of the later import, and counts only if the earlier one is published.
#[derive(Default, Serialize, Deserialize)]
pub struct SharedIds {
    /// Those whose imported row no filter between the commits matches.
    pub live_ids: Vec<RowId>,
    /// The others.
    pub deleted_ids: Vec<RowId>,
    /// The checkpoints with the remaining ids, which are divided to bound the leader's memory.
    #[serde(default)]
    pub page_names: Vec<String>,
}

/// Returns the checkpoints that hold the [`SharedIds`] of `later_import_id`.
pub fn open_shared_ids(job: &Job, later_import_id: u64) -> Checkpoints {
    Checkpoints::new(job.term.open_artifacts(Priority::Background), later_import_id)
}

pub fn format_step_name(earlier_import_id: u64) -> String {
    format!("shared_ids/{earlier_import_id}")
}

/// Lists the imports that were pending at `commit` and have been published, in that order.
pub fn list_earlier_imports(head: &Head, commit: ImportCommit) -> impl Iterator<Item = u64> {
    head.finished_imports.iter().filter(move |(_, version)| *version > commit.version).map(|(id, _)| *id)
}

pub struct PendingConflictCheck<'a> {
    pub job: &'a Job,
    pub snapshot: &'a LoadedVersion,
    pub built_import_id: u64,
    /// They have each row of the built import once.
    pub runs: RunSelection,
    pub later_import_id: u64,
}

impl PendingConflictCheck<'_> {
    /// Returns a lower bound on the ids of the later import that the built one had at its commit, or 0 if it has ended
    /// or its own check decides.
    pub async fn count_open_conflicts(&self) -> Result<u64> {
        let result = self.count_conflicts().await;
        if result.is_err() && self.job.term.confirm_head().await?.find_job(self.later_import_id).is_none() {
            return Ok(0);
        }
        result
    }

    /// Returns a lower bound on the conflicts, or stores the shared ids and returns 0.
    async fn count_conflicts(&self) -> Result<u64> {
        let (resolver, head) = (&self.job.resolver, &self.snapshot.head);
        let (has_filters, deleted_positions) = self.find_filtered_rows().await?;
        let later_commit = find_import_commit(head, self.later_import_id)?;
        let versions = find_import_commit(head, self.built_import_id)?.version + 1..later_commit.version;
        // An import between the two can replace a live row by one that a filter deletes, unless it is cancelled.
        let is_final = !has_filters
            || !list_committed_imports(head).any(|(_, commit)| versions.contains(&commit.version));
        let checkpoints = open_shared_ids(self.job, self.later_import_id);
        let step_name = format_step_name(self.built_import_id);
        let (mut shared, mut page_rows, mut page_names) = (SharedIds::default(), 0..0, Vec::new());
        let mut batches = resolver.read_imported_ids(self.later_import_id, later_commit.part_count);
        while let Some(batch) = batches.try_next().await? {
            if shared.live_ids.len() + shared.deleted_ids.len() >= self.job.config.max_select_id_count {
                let page_name = format!("{step_name}/{}-{}", page_rows.start, page_rows.end);
                let page = std::mem::take(&mut shared);
                checkpoints.run_once(&page_name, async { Ok(page) }).await?;
                page_names.push(page_name);
                page_rows.start = page_rows.end;
            }
            page_rows.end += batch.ids.len();
            let rows = resolver.find_ids(&self.runs, &batch.ids).await?.into_iter();
            let rows =
                rows.map(|row| (contains_position(&deleted_positions, &row), row.id.into_shortest_form()));
            let rows = Vec::from_iter(rows);
            if rows.is_empty() {
                continue;
            }
            // The writes between the two commits are those that follow only the built import.
            let mut write_counts = FxHashMap::from_iter(rows.iter().map(|(_, id)| (id.clone(), 0i64)));
            for (import_id, increment) in [(self.built_import_id, 1), (self.later_import_id, -1)] {
                let mut later_writes = self.read_later_writes(import_id).await?;
                while let Some(writes) = later_writes.try_next().await? {
                    for id in writes.ids {
                        write_counts.entry(id.into_shortest_form()).and_modify(|count| *count += increment);
                    }
                }
            }
            // The later import's own check decides the ids that were written between the commits.
            for (is_deleted, id) in rows {
                if write_counts.remove(&id).is_some_and(|count| count <= 0) {
                    if is_deleted { &mut shared.deleted_ids } else { &mut shared.live_ids }.push(id);
                }
            }
            if is_final && !shared.live_ids.is_empty() {
                return Ok(shared.live_ids.len() as u64);
            }
        }
        if !(shared.live_ids.is_empty() && shared.deleted_ids.is_empty() && page_names.is_empty()) {
            checkpoints.run_once(&step_name, async { Ok(SharedIds { page_names, ..shared }) }).await?;
        }
        Ok(0)
    }

    /// Returns whether there are delete filters between the two commits, and the built rows that they match.
    async fn find_filtered_rows(&self) -> Result<(bool, RunPositions)> {
        let (mut positions, mut newer_filter_count, mut has_filters) = (RunPositions::new(), 0, false);
        let mut later_writes = self.read_later_writes(self.later_import_id).await?;
        while let Some(writes) = later_writes.try_next().await? {
            newer_filter_count += writes.delete_filters.len();
        }
        let mut later_writes = self.read_later_writes(self.built_import_id).await?;
        while let Some(writes) = later_writes.try_next().await? {
            let mut filters = writes.delete_filters;
            newer_filter_count -= filters.drain(filters.len().saturating_sub(newer_filter_count)..).len();
            if !filters.is_empty() {
                has_filters = true;
                (self.job.resolver).insert_filter_matches(&self.runs, filters, &mut positions).await?;
            }
        }
        Ok((has_filters, positions))
    }

    /// Streams the write sets of `import_id`, newest first. The filters of each are oldest first.
    async fn read_later_writes(&self, import_id: u64) -> Result<WriteStream<'_>> {
        let commit = find_import_commit(&self.snapshot.head, import_id)?;
        read_later_writes(
            &self.job.resolver.artifacts,
            self.snapshot,
            import_id,
            commit,
            None,
            self.job.config.max_select_filter_count,
        )
        .await
    }
}
