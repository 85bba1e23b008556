//! The check of a built import against the later ones with `on_conflict: fail`.
//!
//! Its publication omits the rows that later writes supersede, so their own checks would not find those ids.

use futures::TryStreamExt;
use pagevec_catalog::RunPositions;
use pagevec_error::Result;
use pagevec_index::Filter;
use pagevec_serving::later_writes::read_later_writes;
use pagevec_serving::state::find_import_commit;
use pagevec_serving::{RunSet, Snapshot};
use rustc_hash::FxHashMap;

use super::context::Job;
use crate::delete_resolver::{WriteStream, contains_position};

pub struct PendingConflictCheck<'a> {
    pub job: &'a Job,
    pub snapshot: &'a Snapshot,
    pub built_import_id: u64,
    /// The runs from `first_run_index` on have all rows of the built import.
    pub runs: &'a RunSet,
    pub first_run_index: usize,
    pub later_import_id: u64,
}

impl PendingConflictCheck<'_> {
    /// Returns a lower bound on the ids of the later import that the built one had at its commit, or 0 if it has ended.
    pub async fn count_open_conflicts(&self) -> Result<u64> {
        let result = self.count_conflicts().await;
        if result.is_err() && self.job.term.confirm_head().await?.find_job(self.later_import_id).is_none() {
            return Ok(0);
        }
        result
    }

    /// Returns a lower bound on the conflicts, and 0 only if there are none. The writes between the two commits are
    /// those that follow only the built import.
    async fn count_conflicts(&self) -> Result<u64> {
        let (resolver, deleted_positions) = (&self.job.resolver, self.find_filtered_rows().await?);
        let part_count = find_import_commit(&self.snapshot.head, self.later_import_id)?.part_count;
        let mut batches = resolver.read_imported_ids(self.later_import_id, part_count);
        while let Some(batch) = batches.try_next().await? {
            let mut rows = resolver.find_ids(self.runs, self.first_run_index, &batch.ids).await?;
            rows.retain(|row| !contains_position(&deleted_positions, row));
            if rows.is_empty() {
                continue;
            }
            let mut write_counts =
                FxHashMap::from_iter(rows.into_iter().map(|row| (row.id.into_shortest_form(), 0i64)));
            for (import_id, increment) in [(self.built_import_id, 1), (self.later_import_id, -1)] {
                let mut later_writes = self.read_later_writes(import_id).await?;
                while let Some(writes) = later_writes.try_next().await? {
                    for id in writes.ids {
                        write_counts.entry(id.into_shortest_form()).and_modify(|count| *count += increment);
                    }
                }
            }
            // The later import's own check decides the ids that were written between the commits.
            if let count @ 1.. = write_counts.values().filter(|count| **count <= 0).count() {
                return Ok(count as u64);
            }
        }
        Ok(0)
    }

    /// Returns the built rows that the delete filters between the two commits match.
    async fn find_filtered_rows(&self) -> Result<RunPositions> {
        let (mut positions, mut newer_filter_count) = (RunPositions::new(), 0);
        let mut later_writes = self.read_later_writes(self.later_import_id).await?;
        while let Some(writes) = later_writes.try_next().await? {
            newer_filter_count += writes.delete_filters.len();
        }
        let mut later_writes = self.read_later_writes(self.built_import_id).await?;
        while let Some(writes) = later_writes.try_next().await? {
            let mut filters = writes.delete_filters;
            newer_filter_count -= filters.drain(filters.len().saturating_sub(newer_filter_count)..).len();
            if !filters.is_empty() {
                (self.job.resolver)
                    .insert_filter_matches(
                        self.runs,
                        self.first_run_index,
                        Filter::Or(filters),
                        &mut positions,
                    )
                    .await?;
            }
        }
        Ok(positions)
    }

    /// Streams the write sets of `import_id`, newest first. The filters of each are oldest first.
    async fn read_later_writes(&self, import_id: u64) -> Result<WriteStream<'_>> {
        let commit = find_import_commit(&self.snapshot.head, import_id)?;
        read_later_writes(&self.job.resolver.artifacts, self.snapshot, import_id, commit, None).await
    }
}
