//! The recall check: validation queries on a candidate index choose its search effort before it is published.

mod attribute_filter;
mod group_limit;
mod measurement;
mod partitioned_layout;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use pagevec_catalog::RecallAlarm;
use pagevec_error::Result;
use pagevec_index::{
    Attributes, DEFAULT_EFFORT, EffortBoost, ExactQuery, Filter, MAX_EFFORT, Operator, RowId, SearchOutput,
    Value,
};
use tokio::time::{Instant, timeout_at};

use self::attribute_filter::{AttributeFilter, choose_attribute_filter};
use self::group_limit::run_group_query;
pub use self::measurement::compute_strict_recall;
use self::measurement::{EXTRA_EFFORT_STEP, MAX_EXTRA_EFFORT, Measurement, SAFE_RECALL, Sample};
pub use self::partitioned_layout::PartitionAnswer;
use crate::validation::{QueryClass, RECALL_DEPTH, ValidationQuery};

/// No index is published if stored rows are below this recall. Another class below it raises an alarm.
const REQUIRED_RECALL: f64 = 0.95;
/// From this effort on, a query scans about 200 times the codes of the default effort.
const NEAR_EXHAUSTIVE_EFFORT: u8 = 32;
/// Below this recall the target is more than `LARGE_EFFORT_STEP` levels away.
const LARGE_STEP_RECALL: f64 = 0.85;
const LARGE_EFFORT_STEP: u8 = 4;
/// Effort that is raised for another class than stored rows must remove this share of its misses. A step usually removes a quarter.
const MIN_MISS_REDUCTION: f64 = 0.05;
/// Queries run in batches of this size, until the mean is decisive.
const BATCH_QUERY_COUNT: usize = 64;
/// Queries that run at once.
pub const CONCURRENT_QUERY_COUNT: usize = 16;
/// An id range matches this many of the known neighbors of an exclusion query, and so about 9% of all rows.
const RANGE_NEIGHBOR_COUNT: usize = 2 * RECALL_DEPTH;

/// How the filter of a query follows from its known neighbors.
#[derive(Clone, Copy, Debug)]
enum FilterKind {
    Unfiltered,
    WithoutNearest,
    /// It stands for a selective filter that is independent of the vectors.
    IdRange,
    /// See [`choose_attribute_filter`].
    Attribute,
    /// See [`Searcher::search_partition`].
    PartitionKey,
    /// See [`run_group_query`].
    GroupLimit,
    /// No filter, but the queries are those of [`Searcher::draw_deleted_rows`].
    DeletedRows,
}

impl FilterKind {
    fn create_id_filter(self, class: QueryClass, neighbors: &[(RowId, f32)]) -> Option<Filter> {
        let mut ids: Vec<RowId> = neighbors.iter().map(|row| row.0.clone()).collect();
        match self {
            Self::Unfiltered
            | Self::Attribute
            | Self::PartitionKey
            | Self::GroupLimit
            | Self::DeletedRows => None,
            Self::WithoutNearest => {
                ids.truncate(class.get_excluded_count().min(ids.len().saturating_sub(RECALL_DEPTH)));
                (!ids.is_empty()).then(|| !Filter::id_in(ids))
            }
            Self::IdRange => {
                ids.sort_unstable();
                ids.truncate(RANGE_NEIGHBOR_COUNT);
                Some(match ids.last()? {
                    // A range of long ids would load their pages in every segment.
                    RowId::Text(_) => Filter::id_in(ids),
                    id => Filter::compare("id", Operator::Lte, id.clone()),
                })
            }
        }
    }
}

type QueryKind = (QueryClass, FilterKind);

const DERIVED_KINDS: [QueryKind; 2] =
    [(QueryClass::Mean, FilterKind::Unfiltered), (QueryClass::Perturbed, FilterKind::Unfiltered)];
const FILTERED_KINDS: [QueryKind; 3] = [
    (QueryClass::Exclusion, FilterKind::WithoutNearest),
    (QueryClass::Exclusion, FilterKind::IdRange),
    (QueryClass::Exclusion, FilterKind::Attribute),
];
/// The queries whose nearest rows a limit or deletes exclude.
const INDIRECT_EXCLUSION_KINDS: [QueryKind; 2] =
    [(QueryClass::Exclusion, FilterKind::GroupLimit), (QueryClass::Exclusion, FilterKind::DeletedRows)];

/// A setting is raised when the recall is below `minimum`, until it reaches `target`. The margin over
/// [`REQUIRED_RECALL`] covers the sampling error.
struct RecallLimits {
    minimum: f64,
    target: f64,
}

const ROW_LIMITS: RecallLimits = RecallLimits { minimum: 0.96, target: 0.97 };
/// A derived query is still near its source rows, so a text on a new subject misses up to twice as many neighbors.
const DERIVED_LIMITS: RecallLimits = RecallLimits { minimum: 0.97, target: 0.98 };
/// These queries are the worst cases of their kind, and all others pay for the settings that they raise.
const INDIRECT_EXCLUSION_LIMITS: RecallLimits =
    RecallLimits { minimum: REQUIRED_RECALL, target: REQUIRED_RECALL };

/// The search settings of an index.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SearchSettings {
    pub effort: u8,
    pub boost: EffortBoost,
}

/// Searches the candidate index.
pub trait Searcher: Sync {
    /// Returns `query` with its neighbors in all runs, or `None` if a search for them reaches its limit.
    fn complete_ground_truth(
        &self,
        query: &ValidationQuery,
    ) -> impl Future<Output = Result<Option<ExactQuery>>> + Send;

    /// Returns the [`RECALL_DEPTH`] nearest rows, as a client's query would. It limits its own concurrency.
    /// Returns `None` if a client would get an error, because the search reaches its limit.
    fn search(
        &self,
        query: &ExactQuery,
        filter: Option<Filter>,
        settings: SearchSettings,
    ) -> impl Future<Output = Result<Option<SearchOutput>>> + Send;

    /// Returns the ids and the distances of the [`RECALL_DEPTH`] nearest rows that match `filter`, from a scan of all codes.
    /// Returns `None` if that reaches its limit.
    fn find_exact_rows(
        &self,
        query: &ExactQuery,
        _query_number: u32,
        filter: Filter,
    ) -> impl Future<Output = Result<Option<Vec<(RowId, f32)>>>> + Send {
        let settings = SearchSettings { effort: MAX_EFFORT, boost: EffortBoost::default() };
        self.search(query, Some(filter), settings).map_ok(|output| output.map(list_rows))
    }

    /// Returns the attributes that validation queries filter on.
    fn list_attribute_names(&self) -> Vec<&str>;

    /// Returns the attributes of a row near `query`, or none if its search fails.
    fn read_nearest_attributes(&self, query: &ExactQuery) -> impl Future<Output = Result<Attributes>> + Send;

    /// Returns the ids of the live rows that match `filter`, which must bound their number.
    fn select_ids(&self, filter: Filter) -> impl Future<Output = Result<Vec<RowId>>> + Send;

    /// Returns those of [`Self::list_attribute_names`] that `limit.per` accepts.
    fn list_group_attribute_names(&self) -> Vec<&str> {
        Vec::new()
    }

    /// Returns the value of one of those attributes for each live row among `ids`.
    fn select_values(
        &self,
        _name: &str,
        _ids: Vec<RowId>,
    ) -> impl Future<Output = Result<BTreeMap<RowId, Option<Value>>>> + Send {
        std::future::ready(Ok(BTreeMap::new()))
    }

    /// Runs a client's request for `top_k` rows with a limit of one per value of the attribute `name`. Returns `None` if
    /// it reaches a limit.
    fn search_groups(
        &self,
        _query: &ExactQuery,
        _name: &str,
        _top_k: usize,
        _settings: SearchSettings,
    ) -> impl Future<Output = Result<Option<SearchOutput>>> + Send {
        std::future::ready(Ok(None))
    }

    /// Returns up to `count` rows of the deleted clusters in the runs, with their live neighbors. Each call returns the same
    /// ones. They are never stored, so they need no erasure.
    fn draw_deleted_rows(&self, _count: usize) -> impl Future<Output = Result<&[ValidationQuery]>> + Send {
        std::future::ready(Ok(&[][..]))
    }

    /// Returns whether clients' queries can read a partitioned layout.
    fn has_partitioned_layout(&self) -> bool {
        false
    }

    /// Searches that layout with a filter on the key of a row near `query`. Returns `None` if a search reaches its limit.
    fn search_partition(
        &self,
        _query: &ValidationQuery,
        _settings: SearchSettings,
    ) -> impl Future<Output = Result<Option<PartitionAnswer>>> + Send {
        std::future::ready(Ok(None))
    }
}

/// How much one check does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CheckScope {
    /// Measures stored rows, and raises the effort if they are below their minimum.
    Rows,
    /// Also measures the partitioned layout and the derived classes, and raises the effort and the boost likewise.
    AllClasses,
    /// Finds the lowest settings that reach the targets.
    Calibration,
}

/// The settings to publish, and what was measured with them.
#[derive(Clone, Debug)]
pub struct RecallReport {
    pub settings: SearchSettings,
    /// The scope that was completed by the deadline.
    pub scope: CheckScope,
    /// The recall of stored rows, and the number of queries behind it. `None` only for an index without rows.
    pub recall: Option<f64>,
    pub query_count: usize,
    pub mean_query_recall: Option<f64>,
    pub perturbed_query_recall: Option<f64>,
    pub exclusion_query_recall: Option<f64>,
    pub partition_query_recall: Option<f64>,
    pub alarm: Option<RecallAlarm>,
}

/// Runs `queries`, which are in random order, through `searcher`.
pub struct RecallCheck<'a, S> {
    pub searcher: &'a S,
    pub queries: &'a [ValidationQuery],
    /// The live rows of the index.
    pub row_count: u64,
    /// From this time on, only stored rows are measured.
    pub deadline: Option<Instant>,
}

impl<S: Searcher> RecallCheck<'_, S> {
    /// Returns settings near `previous` with which the index may be published, or an error if there are none.
    pub async fn choose_settings(
        &self,
        previous: SearchSettings,
        mut scope: CheckScope,
    ) -> Result<RecallReport> {
        let (effort, mut rows) = self.raise_effort(previous.effort, scope).await?;
        let (mut settings, mut derived_recalls) = (SearchSettings { effort, ..previous }, [None; 2]);
        let mut exclusion_query_recall = None;
        let mut partition_query_recall = None;
        if scope >= CheckScope::AllClasses {
            let extension = async {
                if scope == CheckScope::Calibration && effort == previous.effort {
                    self.lower_effort(&mut settings.effort, &mut rows).await?;
                }
                let mut settings = settings;
                let partition_recall = self.raise_partition_effort(&mut settings.effort).await?;
                if scope == CheckScope::Calibration {
                    settings.boost = EffortBoost::default();
                }
                let derived =
                    self.raise_boost(DERIVED_KINDS, DERIVED_LIMITS, &mut settings, &rows, scope).await?;
                let filtered =
                    self.raise_boost(FILTERED_KINDS, ROW_LIMITS, &mut settings, &rows, scope).await?;
                let (kinds, limits) = (INDIRECT_EXCLUSION_KINDS, INDIRECT_EXCLUSION_LIMITS);
                let indirect = self.raise_boost(kinds, limits, &mut settings, &rows, scope).await?;
                let exclusion_recall = filtered.into_iter().chain(indirect).flatten().reduce(f64::min);
                Result::<_>::Ok((settings, derived, exclusion_recall, partition_recall))
            };
            match run_until_deadline(self.deadline, extension).await {
                Some(result) => {
                    (settings, derived_recalls, exclusion_query_recall, partition_query_recall) = result?
                }
                // The unmeasured classes may need the effort that stored rows do not.
                None if previous.boost.max_extra_effort > 0 || self.searcher.has_partitioned_layout() => {
                    (scope, settings.effort) = (CheckScope::Rows, effort)
                }
                None => scope = CheckScope::Rows,
            }
        }
        let alarm = if derived_recalls.iter().flatten().any(|&recall| recall < REQUIRED_RECALL) {
            Some(RecallAlarm::LowOutOfDistributionRecall)
        } else if exclusion_query_recall.is_some_and(|recall| recall < REQUIRED_RECALL) {
            Some(RecallAlarm::LowExclusionRecall)
        } else {
            (rows.has_excessive_reads()
                || settings.effort + settings.boost.max_extra_effort >= NEAR_EXHAUSTIVE_EFFORT)
                .then_some(RecallAlarm::NearExhaustiveEffort)
        };
        let [mean_query_recall, perturbed_query_recall] = derived_recalls;
        let (recall, query_count) = (rows.compute_mean(), rows.samples.len());
        Ok(RecallReport {
            settings,
            scope,
            recall,
            query_count,
            mean_query_recall,
            perturbed_query_recall,
            exclusion_query_recall,
            partition_query_recall,
            alarm,
        })
    }

    /// Measures stored rows at `effort`, without raising it. Returns the recall and the number of queries, or `None` if
    /// they do not show the required recall.
    pub async fn confirm_recall(&self, effort: u8) -> Result<Option<(f64, usize)>> {
        let measurement = self.measure_rows(effort, REQUIRED_RECALL).await?;
        let recall = measurement.compute_mean().filter(|&recall| recall >= REQUIRED_RECALL);
        Ok(recall.map(|recall| (recall, measurement.samples.len())))
    }

    /// Stored rows run without the boost, so the effort holds whatever the boost becomes.
    async fn measure_rows(&self, effort: u8, threshold: f64) -> Result<Measurement> {
        let settings = SearchSettings { effort, boost: EffortBoost::default() };
        self.measure_class((QueryClass::Row, FilterKind::Unfiltered), settings, threshold).await
    }

    async fn raise_effort(&self, mut effort: u8, scope: CheckScope) -> Result<(u8, Measurement)> {
        let (mut minimum, threshold) = ROW_LIMITS.get_initial_limits(scope);
        let mut measurement = self.measure_rows(effort, threshold).await?;
        while measurement.needs_more_effort(minimum) && effort < MAX_EFFORT {
            let step = choose_effort_step(&measurement);
            (effort, minimum) = ((effort + step).min(MAX_EFFORT), ROW_LIMITS.target);
            measurement = self.measure_rows(effort, minimum).await?;
        }
        measurement.require_recall(self.row_count, effort)?;
        Ok((effort, measurement))
    }

    /// Keeps `measurement` that of `effort`, also if it is cancelled.
    async fn lower_effort(&self, effort: &mut u8, measurement: &mut Measurement) -> Result<()> {
        while *effort > DEFAULT_EFFORT {
            let lower = self.measure_rows(*effort - 1, ROW_LIMITS.target).await?;
            if lower.is_below(ROW_LIMITS.target) || lower.has_own_row_misses() {
                break;
            }
            (*effort, *measurement) = (*effort - 1, lower);
        }
        Ok(())
    }

    /// Raises the boost of `settings` as far as `kinds` need it for `limits`, and returns their recalls with it. If no
    /// boost suffices, as when their alignments are at least those of rows, it raises the effort while that helps.
    async fn raise_boost<const KIND_COUNT: usize>(
        &self,
        kinds: [QueryKind; KIND_COUNT],
        limits: RecallLimits,
        settings: &mut SearchSettings,
        rows: &Measurement,
        scope: CheckScope,
    ) -> Result<[Option<f64>; KIND_COUNT]> {
        let thresholds = rows.list_alignment_thresholds();
        let (mut minimum, mut threshold) = limits.get_initial_limits(scope);
        let mut previous_attempt = None;
        loop {
            let measurements =
                try_join_all(kinds.map(|kind| self.measure_class(kind, *settings, threshold))).await?;
            let mut failures = measurements.iter().filter(|measurement| measurement.is_below(minimum));
            let recalls: [_; KIND_COUNT] = std::array::from_fn(|index| measurements[index].compute_mean());
            let lowest_recall = recalls.into_iter().flatten().fold(1.0, f64::min);
            if let Some((required_recall, previous_settings, previous_recalls)) = previous_attempt.take()
                && lowest_recall < required_recall
            {
                *settings = previous_settings;
                return Ok(previous_recalls);
            }
            if let Some(boost) = failures.find_map(|failure| failure.raise_boost(settings.boost, &thresholds))
            {
                settings.boost = boost;
            } else if lowest_recall < minimum
                && (settings.boost.max_extra_effort >= MAX_EXTRA_EFFORT || lowest_recall < SAFE_RECALL)
                && settings.effort + EXTRA_EFFORT_STEP + MAX_EXTRA_EFFORT < MAX_EFFORT
            {
                let required_recall = lowest_recall + MIN_MISS_REDUCTION * (1.0 - lowest_recall);
                previous_attempt = Some((required_recall, *settings, recalls));
                settings.effort += EXTRA_EFFORT_STEP;
            } else {
                return Ok(recalls);
            }
            (minimum, threshold) = (limits.target, limits.target);
        }
    }

    /// Runs as many queries of `class` as it takes to tell their mean recall from `threshold`. The sample is always a
    /// prefix of the queries, so that it does not favor the fast ones.
    async fn measure_class(
        &self,
        (class, filter_kind): QueryKind,
        settings: SearchSettings,
        threshold: f64,
    ) -> Result<Measurement> {
        let mut queries: Vec<_> = self.queries.iter().filter(|query| query.class == class).collect();
        match filter_kind {
            FilterKind::Attribute if self.searcher.list_attribute_names().is_empty() => queries.clear(),
            FilterKind::GroupLimit if self.searcher.list_group_attribute_names().is_empty() => {
                queries.clear()
            }
            FilterKind::DeletedRows => {
                queries = self.searcher.draw_deleted_rows(queries.len()).await?.iter().collect()
            }
            _ => {}
        }
        // A group query that shows nothing has no answer in the measurement, and not a failed one.
        let find_answer = |query| async move {
            match filter_kind {
                FilterKind::GroupLimit => {
                    Ok(run_group_query(self.searcher, query, settings).await?.map(Some))
                }
                _ => self.run_query(query, filter_kind, settings).await.map(Some),
            }
        };
        let mut measurement = Measurement::default();
        for batch in queries.chunks(BATCH_QUERY_COUNT) {
            let searches: Vec<_> = batch.iter().map(|query| find_answer(query).boxed()).collect();
            let mut answers = stream::iter(searches).buffered(CONCURRENT_QUERY_COUNT);
            while let Some(answer) = answers.try_next().await? {
                answer.into_iter().for_each(|answer| measurement.add_answer(answer));
            }
            if measurement.is_decisive(threshold) {
                break;
            }
        }
        tracing::debug!(
            ?class,
            ?filter_kind,
            ?settings,
            recall = measurement.compute_mean(),
            "measured recall"
        );
        Ok(measurement)
    }

    /// Returns `None` if `query` has no answer or no ground truth.
    async fn run_query(
        &self,
        query: &ValidationQuery,
        filter_kind: FilterKind,
        settings: SearchSettings,
    ) -> Result<Option<Sample>> {
        if let FilterKind::PartitionKey = filter_kind {
            let answer = self.searcher.search_partition(query, settings).await?;
            return Ok(answer.map(|answer| Sample::new(&answer.output, &answer.exact_distances, false)));
        }
        let ValidationQuery { class, number, .. } = *query;
        let Some(query) = self.searcher.complete_ground_truth(query).await? else { return Ok(None) };
        let rows = query.neighbors.get_rows();
        let other_row_count = self.row_count.saturating_sub(query.excluded_id.is_some().into());
        if (rows.len() as u64) < other_row_count.min(RECALL_DEPTH as u64) {
            return Ok(None);
        }
        let attribute_filter = match filter_kind {
            FilterKind::Attribute => choose_attribute_filter(self.searcher, &query, number).await?,
            _ => None,
        };
        let (filter, distances) = match attribute_filter {
            Some(AttributeFilter { filter, exact_distances }) => (Some(filter), exact_distances),
            None => {
                let filter = filter_kind.create_id_filter(class, rows);
                let is_match = |id| filter.iter().all(|filter| filter.matches(id, &Default::default()));
                let distances = rows.iter().filter(|row| is_match(&row.0)).map(|row| row.1).collect();
                (filter, distances)
            }
        };
        let output = self.searcher.search(&query, filter, settings).await?;
        let is_own_vector = class == QueryClass::Row && query.excluded_id.is_some();
        Ok(output.map(|output| Sample::new(&output, &distances, is_own_vector)))
    }
}

pub(super) fn list_distances(output: &SearchOutput) -> Vec<f32> {
    output.hits.iter().map(|hit| hit.distance).collect()
}

pub(super) fn list_rows(output: SearchOutput) -> Vec<(RowId, f32)> {
    output.hits.into_iter().map(|hit| (hit.id, hit.distance)).collect()
}

fn choose_effort_step(measurement: &Measurement) -> u8 {
    if measurement.is_below(LARGE_STEP_RECALL) { LARGE_EFFORT_STEP } else { 1 }
}

/// Returns `None` if `deadline` passes first.
async fn run_until_deadline<F: Future>(deadline: Option<Instant>, task: F) -> Option<F::Output> {
    match deadline {
        Some(deadline) => timeout_at(deadline, task).await.ok(),
        None => Some(task.await),
    }
}

impl RecallLimits {
    /// Returns the recall that the first measurement must reach, and the one that it must be told from.
    fn get_initial_limits(&self, scope: CheckScope) -> (f64, f64) {
        match scope {
            CheckScope::Calibration => (self.target, self.target),
            _ => (self.minimum, REQUIRED_RECALL),
        }
    }
}
