//! Draws validation queries, and does the part of their ground truth that a job can wait for.

use std::sync::Arc;

use pagevec_error::Result;
use pagevec_index::{Filter, RowId, SelectMatch, SelectMode, SelectQuery};
use pagevec_serving::{Artifacts, LoadedIndex, QueryService, SegmentClient};
use pagevec_storage::Environment;
use roaring::RoaringBitmap;

use crate::building::source::Source;
use crate::config::IndexerConfig;
use crate::validation::{
    QueryClass, RowScanner, TaskGroundTruth, ValidationQuery, ValidationSet, derive_queries,
};

/// A trial reads at most this many runs. Their delete bitmaps take one store request after another.
const MAX_SCANNED_RUN_COUNT: usize = 32;
/// A sample has this many further rows, which reveal its duplicates and replace them.
const SPARE_ROW_COUNT: usize = 256;

pub struct Validator {
    pub config: Arc<IndexerConfig>,
    pub environment: Environment,
    pub scanner: RowScanner,
    pub segment_client: Arc<SegmentClient>,
    pub query_service: Arc<QueryService>,
}

impl Validator {
    /// Returns the queries for a task that builds `sources`, of whose rows `added_row_count` are not in `index`.
    pub async fn prepare_ground_truth(
        &self,
        artifacts: &Artifacts,
        index: &LoadedIndex,
        set: &ValidationSet,
        sources: &[Source],
        added_row_count: u64,
    ) -> Result<TaskGroundTruth> {
        let row_count = index.live_row_count + added_row_count;
        let added_fraction = added_row_count as f64 / row_count.max(1) as f64;
        let classes =
            set.plan_new_queries(added_fraction, self.bind_target_count(row_count), &self.environment);
        Ok(set.begin_task(added_row_count > 0, self.draw_queries(artifacts, index, sources, &classes).await?))
    }

    pub fn bind_target_count(&self, row_count: u64) -> impl Fn(QueryClass) -> usize + Copy {
        move |class| class.compute_target_count(row_count, self.config.max_probe_count)
    }

    async fn draw_queries(
        &self,
        artifacts: &Artifacts,
        index: &LoadedIndex,
        sources: &[Source],
        classes: &[QueryClass],
    ) -> Result<Vec<ValidationQuery>> {
        let row_count: usize = classes.iter().map(|class| class.get_source_count()).sum();
        let (dimension, max_row_count) = (index.view.get_dimension(), row_count + SPARE_ROW_COUNT);
        let rows = self.scanner.draw_rows(artifacts, sources, dimension, row_count, max_row_count).await?;
        Ok(derive_queries(classes, &rows, index.view.get_metric(), &self.environment))
    }

    /// Returns the live rows with `ids` in the global runs from `first_run_index` on.
    pub async fn find_rows(
        &self,
        index: &LoadedIndex,
        first_run_index: usize,
        ids: Vec<RowId>,
    ) -> Result<Vec<SelectMatch>> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let query = SelectQuery { filter: Some(Filter::id_in(ids)), mode: SelectMode::Positions };
        Ok(self
            .segment_client
            .select(&index.global_runs.skip_runs_before(first_run_index), query)
            .await?
            .matches)
    }

    /// Draws queries for the classes that have lost most of theirs, and returns their numbers.
    pub async fn refill_set(
        &self,
        artifacts: &Artifacts,
        index: &LoadedIndex,
        set: &mut ValidationSet,
    ) -> Result<RoaringBitmap> {
        let get_target_count = self.bind_target_count(index.live_row_count);
        let classes = set.plan_refill(get_target_count);
        if classes.is_empty() {
            return Ok(RoaringBitmap::new());
        }
        let run_ids: Vec<_> = index.global_runs.list_runs().map(|run| run.info.id).collect();
        let sources: Vec<_> = Source::list_global_runs(index).collect();
        let numbers =
            set.add_queries(self.draw_queries(artifacts, index, &sources, &classes).await?, &run_ids);
        set.evict_queries(&numbers, get_target_count, &self.environment);
        Ok(numbers)
    }

    /// Completes the ground truth of `set` if that takes few reads. Otherwise a validation job does.
    pub async fn scan_small_runs(
        &self,
        artifacts: &Artifacts,
        index: &LoadedIndex,
        set: &mut ValidationSet,
    ) -> Result<()> {
        let run_indexes: Vec<_> =
            set.list_pending_runs(&index.manifest, 1).take(MAX_SCANNED_RUN_COUNT + 1).collect();
        let sources: Vec<_> =
            run_indexes.iter().map(|&run_index| Source::from_run(index, run_index)).collect();
        if sources.len() > MAX_SCANNED_RUN_COUNT
            || sources.iter().map(Source::count_stored_bytes).sum::<u64>()
                > self.config.ground_truth_scan_bytes
        {
            return Ok(());
        }
        let run_ids: Vec<_> =
            run_indexes.iter().map(|&run_index| index.manifest.runs[run_index].id).collect();
        let (numbers, mut queries) = set.list_pending_queries(&run_ids);
        let (metric, dimension) = (index.view.get_metric(), index.view.get_dimension());
        self.scanner
            .scan_sources(artifacts, metric, dimension, sources, queries.iter_mut().collect(), |_| {})
            .await?;
        set.record_scan(
            &run_ids,
            numbers.into_iter().zip(queries.into_iter().map(|query| query.neighbors)).collect(),
        );
        Ok(())
    }
}
