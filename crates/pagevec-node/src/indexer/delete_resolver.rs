//! Resolves ids and filters to row positions. The query nodes find them, since they hold the columns in memory.

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use pagevec_catalog::RunPositions;
use pagevec_error::Result;
use pagevec_index::{Filter, RowId, SelectMatch, SelectMode, SelectQuery};
use pagevec_serving::later_writes::{WriteSet, read_later_writes};
use pagevec_serving::state::find_import_commit;
use pagevec_serving::{Artifacts, RunSet, SegmentClient, Snapshot};

use super::staged::read_summaries;
use crate::IndexerConfig;
use crate::import::PartSummary;

/// Receives matches in batches, so that only their positions have to fit in memory.
pub type MatchVisitor<'a> = &'a mut (dyn FnMut(Vec<SelectMatch>) + Send);

pub fn insert_positions(positions: &mut RunPositions, matches: &[SelectMatch]) {
    for found in matches {
        positions.entry(found.run_id).or_default().insert(found.position);
    }
}

#[derive(Clone, Copy)]
pub struct DeleteResolver<'a> {
    pub segments: &'a SegmentClient,
    pub artifacts: &'a Artifacts,
    pub config: &'a IndexerConfig,
}

impl<'a> DeleteResolver<'a> {
    /// Returns the live rows with `ids` in the runs from `first_run_index` on. A repeated id can repeat its match.
    pub async fn find_ids(
        self,
        runs: &RunSet,
        first_run_index: usize,
        ids: &[RowId],
    ) -> Result<Vec<SelectMatch>> {
        // The last item of `read_batch` exceeds the limit, and its remainder must not cost another request.
        let request_count = (ids.len() / self.config.max_select_id_count).max(1);
        let mut matches = Vec::new();
        for batch in ids.chunks(ids.len().div_ceil(request_count).max(1)) {
            let query =
                SelectQuery { filter: Some(Filter::id_in(batch.to_vec())), mode: SelectMode::Positions };
            matches.extend(self.segments.select_from_run(runs, first_run_index, query).await?.matches);
        }
        Ok(matches)
    }

    /// Visits the rows of `base` that the import `job_id` replaces: those that have one of its ids and were
    /// written before its commit.
    pub async fn visit_replaced_rows(
        self,
        base: &Snapshot,
        job_id: u64,
        visit: MatchVisitor<'_>,
    ) -> Result<()> {
        let (runs, commit) = (&base.index.run_set, find_import_commit(&base.head, job_id)?);
        if runs.get_runs().is_empty() {
            return Ok(());
        }
        let mut later_positions = RunPositions::new();
        let mut later_writes = read_later_writes(self.artifacts, base, job_id, commit).await?;
        while let Some(batch) = self.read_batch(&mut later_writes).await? {
            insert_positions(&mut later_positions, &self.find_ids(runs, 0, &batch.ids).await?);
        }
        let mut imported_ids = self.read_imported_ids(job_id, commit.part_count);
        let mut batch_count = 0;
        while let Some(batch) = self.read_batch(&mut imported_ids).await? {
            batch_count += 1;
            self.artifacts.store.get_environment().count_event_if(batch_count == 2, "several select batches");
            let mut matches = self.find_ids(runs, 0, &batch.ids).await?;
            matches.retain(|found| {
                later_positions.get(&found.run_id).is_none_or(|positions| !positions.contains(found.position))
            });
            visit(matches);
        }
        Ok(())
    }

    /// Visits the rows of the import `job_id` that a write between its commit and `base` overwrites or deletes.
    /// The import consists of `runs` from `first_run_index` on.
    pub async fn visit_superseded_rows(
        self,
        base: &Snapshot,
        job_id: u64,
        runs: &RunSet,
        first_run_index: usize,
        visit: MatchVisitor<'_>,
    ) -> Result<()> {
        let commit = find_import_commit(&base.head, job_id)?;
        let mut later_writes = read_later_writes(self.artifacts, base, job_id, commit).await?;
        while let Some(WriteSet { ids, delete_filters }) = self.read_batch(&mut later_writes).await? {
            visit(self.find_ids(runs, first_run_index, &ids).await?);
            if !delete_filters.is_empty() {
                self.visit_filter_matches(runs, first_run_index, Filter::Or(delete_filters), visit).await?;
            }
        }
        Ok(())
    }

    /// Bisects the runs from `first_run_index` on until a reply has one run or `max_select_id_count` matches.
    async fn visit_filter_matches(
        self,
        runs: &RunSet,
        first_run_index: usize,
        filter: Filter,
        visit: MatchVisitor<'_>,
    ) -> Result<()> {
        let create_query = |mode| SelectQuery { filter: Some(filter.clone()), mode };
        let mut ranges = vec![(first_run_index, runs.get_runs().len())];
        while let Some((start, end)) = ranges.pop() {
            let select = |mode| self.segments.select_in_runs(runs, start..end, create_query(mode));
            let match_count = select(SelectMode::Count).await?.count;
            if match_count > self.config.max_select_id_count as u64 && end - start > 1 {
                ranges.extend([(start, start.midpoint(end)), (start.midpoint(end), end)]);
            } else if match_count > 0 {
                visit(select(SelectMode::Positions).await?.matches);
            }
        }
        Ok(())
    }

    /// Streams the ids of each part of an import.
    pub fn read_imported_ids(self, job_id: u64, part_count: u32) -> BoxStream<'a, Result<WriteSet>> {
        let convert = |summary: PartSummary| WriteSet { ids: summary.ids, ..WriteSet::default() };
        read_summaries(self.artifacts, job_id, part_count).map_ok(convert).fuse().boxed()
    }

    /// Merges the next items of the fused `writes` until they fill a request, which visits every segment.
    pub async fn read_batch(self, writes: &mut BoxStream<'_, Result<WriteSet>>) -> Result<Option<WriteSet>> {
        let Some(mut batch) = writes.try_next().await? else { return Ok(None) };
        while batch.ids.len() < self.config.max_select_id_count
            && batch.delete_filters.len() < self.config.max_select_filter_count
            && let Some(next) = writes.try_next().await?
        {
            batch.ids.extend(next.ids);
            batch.delete_filters.extend(next.delete_filters);
        }
        Ok(Some(batch))
    }
}
