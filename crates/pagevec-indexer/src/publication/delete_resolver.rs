//! Resolves ids and filters to row positions. The query nodes find them, since they hold the columns in memory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pagevec_catalog::RunPositions;
use pagevec_error::{Error, Result};
use pagevec_index::limits::MAX_FILTER_NODE_COUNT;
use pagevec_index::{Filter, RowId, SelectMatch, SelectMode, SelectQuery};
use pagevec_serving::later_writes::{WriteSet, read_later_writes, read_write_sets};
use pagevec_serving::state::{Manifest, find_import_commit};
use pagevec_serving::{Artifacts, IndexVersion, LoadedVersion, RunSelection, SegmentClient, pack_by_bytes};
use tokio::sync::SemaphorePermit;

use crate::building::memory_budget::SelectBudget;
use crate::config::IndexerConfig;
use crate::scheduling::retry::retry_transient;
use crate::transfer::staged::{MAX_ID_BATCH_BYTES, PartSummary, measure_id_bytes, read_summaries};

/// Batches of ids that are resolved at once.
const SELECT_CONCURRENCY: usize = 4;
const BITMAP_READ_CONCURRENCY: usize = 64;
/// The memory of the delete filters of one select, unless it has only one.
const MAX_FILTER_BATCH_BYTES: u64 = 16 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Receives matches in batches, so that only their positions have to fit in memory.
pub type MatchVisitor<'a> = &'a mut (dyn FnMut(Vec<SelectMatch>) + Send);
pub type WriteStream<'a> = BoxStream<'a, Result<WriteSet>>;

pub fn insert_positions(positions: &mut RunPositions, matches: &[SelectMatch]) {
    for found in matches {
        positions.entry(found.run_id).or_default().insert(found.position);
    }
}

pub fn contains_position(positions: &RunPositions, found: &SelectMatch) -> bool {
    positions.get(&found.run_id).is_some_and(|positions| positions.contains(found.position))
}

/// Returns the memory that a select takes for `id`: the filter, its pruned form, the messages, and the match while
/// the replies are merged.
fn estimate_select_bytes(id: &RowId) -> u64 {
    (4 * id.get_memory_bytes() + 3 * size_of::<SelectMatch>()) as u64
}

/// Returns the share of [`MAX_FILTER_BATCH_BYTES`] that `filter` takes by its memory or by its conditions, so that a
/// select costs about as much as the largest filter of a request.
fn measure_filter_cost(filter: &Filter) -> u64 {
    let condition_bytes = MAX_FILTER_BATCH_BYTES / MAX_FILTER_NODE_COUNT as u64;
    (filter.get_memory_bytes() as u64).max(filter.count_conditions() as u64 * condition_bytes)
}

pub struct DeleteResolver {
    pub segments: Arc<SegmentClient>,
    pub artifacts: Artifacts,
    pub config: Arc<IndexerConfig>,
    pub budget: Arc<SelectBudget>,
}

impl DeleteResolver {
    /// Returns the live rows with `ids` in `runs`. A repeated id can repeat its match.
    pub async fn find_ids(&self, runs: &RunSelection, ids: &[RowId]) -> Result<Vec<SelectMatch>> {
        let mut matches = Vec::new();
        self.visit_id_matches(runs, ids.iter().cloned(), &mut |batch| matches.extend(batch)).await?;
        Ok(matches)
    }

    /// Like [`Self::find_ids`], within the memory of `budget`. A match has its id in the form that `ids` has.
    pub async fn visit_id_matches(
        &self,
        runs: &RunSelection,
        ids: impl ExactSizeIterator<Item = RowId> + Send,
        visit: MatchVisitor<'_>,
    ) -> Result<()> {
        let select_batch = |batch| self.select_batch(runs, batch);
        // Concurrent requests share the loads of segments that are not resident.
        let mut replies =
            stream::iter(self.split_ids(ids)).map(select_batch).buffer_unordered(SELECT_CONCURRENCY).boxed();
        while let Some((matches, _permit)) = replies.try_next().await? {
            visit(matches);
        }
        Ok(())
    }

    /// Returns the ids of each request.
    fn split_ids(&self, mut ids: impl ExactSizeIterator<Item = RowId>) -> impl Iterator<Item = Vec<RowId>> {
        // A batch of `merge_writes` exceeds the limit, and its remainder must not cost another request.
        let max_count = ids.len().div_ceil((ids.len() / self.config.max_select_id_count).max(1));
        // One digest in a request would turn all long ids of its reply into digests.
        let mut open_batches = <[(Vec<RowId>, u64); 2]>::default();
        std::iter::from_fn(move || {
            for id in ids.by_ref() {
                let (batch, byte_count) = &mut open_batches[usize::from(matches!(id, RowId::Digest(_)))];
                *byte_count += estimate_select_bytes(&id);
                batch.push(id);
                if batch.len() >= max_count || *byte_count >= self.budget.max_bytes {
                    *byte_count = 0;
                    return Some(std::mem::take(batch));
                }
            }
            open_batches.iter_mut().map(|(batch, _)| std::mem::take(batch)).find(|batch| !batch.is_empty())
        })
    }

    /// Returns the matches of `ids`, and the reservation of their memory.
    async fn select_batch(
        &self,
        runs: &RunSelection,
        ids: Vec<RowId>,
    ) -> Result<(Vec<SelectMatch>, SemaphorePermit<'_>)> {
        let byte_count = ids.iter().map(estimate_select_bytes).sum();
        let permit = self.budget.reserve_memory(byte_count).await;
        let filter = Filter::id_in(ids);
        let query = SelectQuery { filter: Some(filter), mode: SelectMode::Positions };
        Ok((self.segments.select(runs, query).await?.matches, permit))
    }

    /// Returns the rows of `base` that the import `import_id` replaces: those that have one of its ids and were
    /// written before its commit.
    pub async fn find_replaced_rows(&self, base: &IndexVersion, import_id: u64) -> Result<RunPositions> {
        let (runs, commit) =
            (&base.index.run_set.select_all_runs(), find_import_commit(&base.head, import_id)?);
        if runs.count_runs() == 0 {
            return Ok(RunPositions::new());
        }
        let mut positions =
            self.find_positions(runs, self.read_imported_ids(import_id, commit.part_count)).await?;
        if !positions.is_empty() {
            // A write that is still in the log has no row in `runs`, so a row with its id is a replaced one.
            let later_writes =
                self.merge_writes(read_write_sets(&self.artifacts, import_id, commit, None).await?);
            for (run_id, later_positions) in self.find_positions(runs, later_writes).await? {
                positions.entry(run_id).and_modify(|positions| *positions -= later_positions);
            }
            positions.retain(|_, positions| !positions.is_empty());
        }
        Ok(positions)
    }

    async fn find_positions(&self, runs: &RunSelection, batches: WriteStream<'_>) -> Result<RunPositions> {
        let environment = self.artifacts.store.get_environment();
        let find_batch = |batch: WriteSet| async move {
            let find_positions = || async {
                let mut positions = RunPositions::new();
                let mut insert_matches = |matches: Vec<_>| insert_positions(&mut positions, &matches);
                self.visit_id_matches(runs, batch.ids.iter().cloned(), &mut insert_matches).await?;
                Ok(positions)
            };
            retry_transient(environment, RETRY_DELAY, find_positions).await
        };
        let mut replies = batches.map_ok(find_batch).try_buffer_unordered(SELECT_CONCURRENCY).boxed();
        let (mut positions, mut batch_count) = (RunPositions::new(), 0);
        while let Some(batch_positions) = replies.try_next().await? {
            batch_count += 1;
            environment.count_event_if(batch_count == 2, "several select batches");
            for (run_id, run_positions) in batch_positions {
                *positions.entry(run_id).or_default() |= run_positions;
            }
        }
        Ok(positions)
    }

    /// Removes from `positions`, which are live in `previous`, those that are deleted in `current`.
    pub async fn remove_deleted_positions(
        &self,
        positions: &mut RunPositions,
        previous: &Manifest,
        current: &Manifest,
    ) -> Result<()> {
        let previous_ids: BTreeSet<_> = previous.list_artifact_ids().collect();
        let mut reads = Vec::new();
        for run in &current.runs {
            let Some(run_positions) = positions.get_mut(&run.id) else { continue };
            *run_positions -= &**run.deletes.get_pending();
            if run.deletes.get_stored_id().is_some_and(|id| !previous_ids.contains(&id)) {
                reads.push(async move {
                    Ok::<_, Error>((run.id, self.artifacts.read_deletes(&run.deletes).await?))
                });
            }
        }
        let mut bitmaps = stream::iter(reads).buffer_unordered(BITMAP_READ_CONCURRENCY);
        while let Some((run_id, deleted)) = bitmaps.try_next().await? {
            positions.entry(run_id).and_modify(|positions| *positions -= deleted);
        }
        Ok(())
    }

    /// Adds to `positions` the live rows that any of `filters` matches in `runs`.
    pub async fn insert_filter_matches(
        &self,
        runs: &RunSelection,
        filters: Vec<Filter>,
        positions: &mut RunPositions,
    ) -> Result<()> {
        // A log object has the disjunction of the filters of its swap.
        let alternatives = filters.into_iter().flat_map(|filter| match filter {
            Filter::Or(children) => children,
            other => vec![other],
        });
        for batch in pack_by_bytes(alternatives, MAX_FILTER_BATCH_BYTES, measure_filter_cost) {
            let query = SelectQuery { filter: Some(Filter::Or(batch)), mode: SelectMode::Bitmaps };
            for (run_id, matches) in self.segments.select(runs, query).await?.positions {
                *positions.entry(run_id).or_default() |= matches;
            }
        }
        Ok(())
    }

    /// Streams the ids of an import, in batches of one request each.
    pub fn read_imported_ids(&self, import_id: u64, part_count: u32) -> WriteStream<'_> {
        let convert = |summary: PartSummary| WriteSet { ids: summary.ids, ..WriteSet::default() };
        self.merge_writes(read_summaries(&self.artifacts, import_id, 0..part_count).map_ok(convert).boxed())
    }

    /// Streams the writes between the commit of `import_id` and `snapshot`, in batches of one request each. It
    /// omits the write sets up to `known_version`.
    pub async fn read_later_writes(
        &self,
        snapshot: &LoadedVersion,
        import_id: u64,
        known_version: Option<u64>,
    ) -> Result<WriteStream<'_>> {
        let commit = find_import_commit(&snapshot.head, import_id)?;
        Ok(self.merge_writes(
            read_later_writes(
                &self.artifacts,
                snapshot,
                import_id,
                commit,
                known_version,
                self.config.max_select_filter_count,
            )
            .await?,
        ))
    }

    /// Merges consecutive items of `writes` until they fill a request. The result may be polled after its end.
    fn merge_writes<'a>(&'a self, writes: WriteStream<'a>) -> WriteStream<'a> {
        let batches = stream::try_unfold(writes.fuse().boxed(), move |mut writes| async move {
            let Some(mut batch) = writes.try_next().await? else { return Ok(None) };
            let mut id_bytes = measure_id_bytes(&batch.ids);
            let measure_filters = |writes: &WriteSet| -> u64 {
                writes.delete_filters.iter().map(|filter| filter.get_memory_bytes() as u64).sum()
            };
            let mut filter_bytes = measure_filters(&batch);
            while batch.ids.len() < self.config.max_select_id_count
                && id_bytes < MAX_ID_BATCH_BYTES
                && filter_bytes < MAX_FILTER_BATCH_BYTES
                && batch.delete_filters.len() < self.config.max_select_filter_count
                && let Some(next) = writes.try_next().await?
            {
                id_bytes += measure_id_bytes(&next.ids);
                filter_bytes += measure_filters(&next);
                batch.ids.extend(next.ids);
                batch.delete_filters.extend(next.delete_filters);
                batch.is_ambiguous |= next.is_ambiguous;
            }
            Ok(Some((batch, writes)))
        });
        batches.fuse().boxed()
    }
}
