//! Runs validation queries on an index that the query nodes have loaded.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use pagevec_catalog::IndexPointer;
use pagevec_error::{ErrorCode, Result};
use pagevec_index::{
    AttributeOutput, AttributeSelect, Attributes, DEFAULT_EFFORT, ExactQuery, Filter, IndexView, LogView,
    NeighborList, Operator, RowId, ScalarType, Schema, Search, SearchOutput, SearchParameters, SearchRequest,
    SelectMode, SelectQuery, SelectReply, Strategy, Value, compute_tie_tolerance, hash_partition_key,
};
use pagevec_serving::state::{find_import, list_committed_imports};
use pagevec_serving::{Artifacts, Backend, GroupLimit, IndexVersion, LoadedIndex, LoadedVersion, ReadSet};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tokio::sync::{OnceCell, Semaphore};

use super::deleted_clusters::list_deleted_clusters;
use super::sampling::{QueryClass, RECALL_DEPTH, ValidationQuery};
use super::set::{NeighborLists, ValidationSet};
use crate::scheduling::retry::retry_transient;
use crate::validation::recall_check::{
    CONCURRENT_QUERY_COUNT, PartitionAnswer, SearchSettings, Searcher, list_distances, list_rows,
};
use crate::validation::validator::Validator;

/// Until a query has been compared with every run, a *wide search* of the others' codes supplies its neighbors. It counts as
/// this many searches.
const WIDE_SEARCH_PERMIT_COUNT: u32 = 4;
/// Concurrent searches of all jobs but the flush: about 70 queries per second.
const BACKGROUND_PERMIT_COUNT: u64 = 8;
/// Indexer memory per concurrent search. Its reads take about a twentieth of that.
const MEMORY_PER_SEARCH: u64 = 32 << 20;
/// A candidate is also in the replies, the pools and the scored records, which `max_rescan_bytes` does not count.
const MEMORY_PER_RESCAN_BYTE: u64 = 4;
/// The part of the memory of a search for rows that codes cannot separate. A search that needs more is repeated with the limit
/// of a client's query, once that memory is free.
const INITIAL_RESCAN_BYTES: u64 = MEMORY_PER_SEARCH / MEMORY_PER_RESCAN_BYTE;
/// The ground truth of a partition with at most this many rows is an exhaustive search. That of a larger one, which must
/// not be loaded whole, is the known neighbors that have its key.
const MAX_EXHAUSTIVE_PARTITION_ROW_COUNT: u64 = 1 << 19;
/// The deleted rows of a check are drawn from at least this many parts, if those have any.
const DELETED_ROW_PART_COUNT: usize = 16;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Bounds the load that the trials of one namespace put on the query nodes.
pub struct SearchLimits {
    permits: Semaphore,
    permit_count: u32,
    /// Held by the one trial that measures more than stored rows.
    pub extended_check: Arc<tokio::sync::Mutex<()>>,
}

impl SearchLimits {
    /// Returns the limits of flushes, those that all other trials share, and those of the holder of the publisher's lock.
    /// The first and the last must not queue behind other searches.
    pub fn create_limits(memory_bytes: u64) -> [Arc<Self>; 3] {
        let extended_check = Arc::<tokio::sync::Mutex<()>>::default();
        [CONCURRENT_QUERY_COUNT as u64, BACKGROUND_PERMIT_COUNT, CONCURRENT_QUERY_COUNT as u64].map(
            |max_count| {
                let permit_count = (memory_bytes / MEMORY_PER_SEARCH)
                    .clamp(WIDE_SEARCH_PERMIT_COUNT.into(), max_count)
                    as u32;
                let permits = Semaphore::new(permit_count as usize);
                Arc::new(Self { permits, permit_count, extended_check: extended_check.clone() })
            },
        )
    }
}

/// A validation query with a filter on one partition key.
struct PartitionQuery {
    request: SearchRequest,
    view: Arc<IndexView>,
    exact_distances: Vec<f32>,
}

/// A filter, and the nearest rows that match it, unless their search has reached its limit.
type ExactSearch = (Filter, Option<Vec<(RowId, f32)>>);

pub struct CandidateSearcher<'a> {
    validator: &'a Validator,
    limits: &'a SearchLimits,
    artifacts: &'a Artifacts,
    index: &'a Arc<LoadedIndex>,
    base: &'a IndexVersion,
    /// The union of [`list_schemas`].
    schema: Schema,
    published_effort: u8,
    /// The name of the key, if `index` has a partitioned layout.
    partition_key: Option<&'a str>,
    /// By query number.
    partition_queries: Mutex<BTreeMap<u32, Arc<PartitionQuery>>>,
    /// The attributes that validation queries filter on.
    attribute_names: Vec<&'a str>,
    /// By query number, the filters that have needed an exact search, and its results.
    exact_searches: Mutex<BTreeMap<u32, Vec<ExactSearch>>>,
    /// By query number, the runs that need a wide search, and the neighbors after it.
    unsearched_runs: BTreeMap<u32, RoaringBitmap>,
    searched_lists: Mutex<NeighborLists>,
    deleted_rows: OnceCell<Vec<ValidationQuery>>,
    /// Once a query node has refused a search, as one with too little memory does, searches run one at a time.
    is_overloaded: AtomicBool,
}

impl<'a> CandidateSearcher<'a> {
    pub fn new(
        validator: &'a Validator,
        limits: &'a SearchLimits,
        artifacts: &'a Artifacts,
        index: &'a Arc<LoadedIndex>,
        base: &'a IndexVersion,
        set: &ValidationSet,
    ) -> Self {
        Self {
            validator,
            limits,
            artifacts,
            index,
            base,
            schema: list_schemas(base)
                .fold(base.get_schema().clone(), |schema, other| schema.merge(other).unwrap_or(schema)),
            published_effort: base.get_effort(),
            partition_key: list_schemas(base)
                .find_map(Schema::get_partition_key)
                .filter(|_| index.has_partitioned_layout()),
            partition_queries: Mutex::default(),
            attribute_names: list_filter_attributes(&index.view, base.get_schema()),
            exact_searches: Mutex::default(),
            unsearched_runs: set.list_unsearched_runs(&index.manifest),
            searched_lists: Mutex::default(),
            deleted_rows: OnceCell::new(),
            is_overloaded: AtomicBool::new(false),
        }
    }

    /// Returns the live rows that the wide search of `query` scans.
    pub fn count_unsearched_rows(&self, query: &ValidationQuery) -> u64 {
        let run_indexes = self.unsearched_runs.get(&query.number).into_iter().flatten();
        let manifest_indexes = self.index.global_runs.get_run_indexes();
        run_indexes
            .map(|index| self.index.manifest.runs[manifest_indexes[index as usize]].get_live_count())
            .sum()
    }

    pub fn into_searched_lists(self) -> NeighborLists {
        self.searched_lists.into_inner()
    }

    /// Confines `query` to the value of the attribute `name` in a row near it. Returns `None` if a search reaches its limit.
    async fn create_partition_query(
        &self,
        name: &str,
        query: &ValidationQuery,
    ) -> Result<Option<PartitionQuery>> {
        let value = self.read_nearest_attributes(&query.exact).await?.get(name).cloned();
        let runs = self.index.run_set.select_key_runs([hash_partition_key(value.as_ref())].into());
        let view = self.index.open_view(&runs);
        let filter = Filter::Compare { attribute: name.to_owned(), operator: Operator::Eq, value };
        let request =
            SearchRequest { filter: Some(filter.clone()), ..create_request(&query.exact, RECALL_DEPTH) };
        let exact_distances = if runs.count_candidate_rows() <= MAX_EXHAUSTIVE_PARTITION_ROW_COUNT {
            let request = SearchRequest { strategy: Strategy::Exhaustive, ..request.clone() };
            let create_search = |_| Search::new(view.clone(), request.clone(), self.published_effort);
            let Some(output) = self.run_search(1, create_search).await? else { return Ok(None) };
            list_distances(&output)
        } else {
            let Some(exact) = self.complete_ground_truth(query).await? else { return Ok(None) };
            let rows = exact.neighbors.get_rows();
            let known_rows = Filter::id_in(rows.iter().map(|(id, _)| id.clone()).collect());
            let matching_ids = self.select_ids(Filter::And(vec![known_rows, filter])).await?;
            rows.iter().filter(|(id, _)| matching_ids.contains(id)).map(|&(_, distance)| distance).collect()
        };
        Ok(Some(PartitionQuery { request, view, exact_distances }))
    }

    /// Returns the [`RECALL_DEPTH`] nearest rows that match `filter`, from a scan of all codes.
    async fn scan_all_codes(
        &self,
        query: &ExactQuery,
        filter: Option<Filter>,
    ) -> Result<Option<Vec<(RowId, f32)>>> {
        let request = SearchRequest { filter, ..create_request(query, RECALL_DEPTH) };
        let run_indexes = RoaringBitmap::from_iter(0..self.index.view.get_runs().len() as u32);
        let create_search = |view| {
            Search::with_verification(view, request.clone(), self.published_effort, run_indexes.clone())
        };
        Ok(self.run_search(WIDE_SEARCH_PERMIT_COUNT, create_search).await?.map(list_rows))
    }

    /// See [`Searcher::draw_deleted_rows`].
    async fn create_deleted_row_queries(&self, count: usize) -> Result<Vec<ValidationQuery>> {
        if count == 0 || self.index.view.is_always_exhaustive(self.index.view.get_row_count()) {
            return Ok(Vec::new());
        }
        let (scanner, dimension) = (&self.validator.scanner, self.index.view.get_dimension());
        let sources = list_deleted_clusters(self.artifacts, self.index).await?;
        let rows =
            scanner.draw_rows(self.artifacts, &sources, dimension, DELETED_ROW_PART_COUNT, count).await?;
        let create_query = |vector: &[f32]| {
            let neighbors = NeighborList::new(RECALL_DEPTH);
            let mut exact = ExactQuery { vector: vector.to_vec(), excluded_id: None, neighbors };
            async move {
                self.validator.environment.count_event_if(true, "validation query of a deleted row");
                let Some(rows) = self.scan_all_codes(&exact, None).await? else { return Ok(None) };
                rows.iter().for_each(|(id, distance)| exact.neighbors.insert_row(id, *distance));
                // No query of the set has this number, so the neighbors count as complete.
                let (number, class, source_ids) = (u32::MAX, QueryClass::Row, Vec::new());
                Result::<_>::Ok(Some(ValidationQuery { number, class, source_ids, exact }))
            }
        };
        let queries = try_join_all((0..rows.len()).map(|index| create_query(rows.get_vector(index)))).await?;
        Ok(queries.into_iter().flatten().collect())
    }

    /// Returns what clients would read if the index were published with `settings` and an empty log.
    fn create_version(&self, SearchSettings { effort, boost }: SearchSettings) -> Arc<LoadedVersion> {
        let mut version = self.base.clear_log();
        version.index = self.index.clone();
        let head = Arc::make_mut(&mut version.head);
        head.schema = Some(self.schema.clone());
        head.index = Some(IndexPointer {
            manifest_id: self.index.manifest_id.unwrap_or_default(),
            validation_set_id: 0,
            effort,
            max_extra_effort: boost.max_extra_effort,
            alignment_threshold: boost.alignment_threshold,
            calibrated_row_count: 0,
            placement: None,
        });
        version.into()
    }

    /// Repeats `attempt` after transient errors. Each attempt holds `permit_count` permits, or all after an overload.
    async fn run_with_permits<T, F>(&self, permit_count: u32, attempt: impl Fn() -> F) -> Result<Option<T>>
    where
        F: Future<Output = Result<Option<T>>>,
    {
        retry_transient(&self.validator.environment, RETRY_DELAY, || async {
            let is_overloaded = self.is_overloaded.load(Ordering::Relaxed);
            let permits = self.limits.permits.acquire_many(if is_overloaded {
                self.limits.permit_count
            } else {
                permit_count
            });
            let _permits = permits.await.expect("the semaphore is never closed");
            match attempt().await {
                Ok(output) => Ok(output),
                Err(error) if error.code == ErrorCode::InvalidInput => Ok(None),
                Err(error) => {
                    self.is_overloaded.fetch_or(error.code == ErrorCode::Overloaded, Ordering::Relaxed);
                    Err(error)
                }
            }
        })
        .await
    }

    async fn select_rows(&self, query: SelectQuery) -> Result<SelectReply> {
        retry_transient(&self.validator.environment, RETRY_DELAY, || async {
            let _permit = self.limits.permits.acquire().await.expect("the semaphore is never closed");
            self.validator.segment_client.select(&self.index.global_runs, query.clone()).await
        })
        .await
    }

    /// Returns `None` if a client's query would be refused as invalid.
    async fn run_search(
        &self,
        permit_count: u32,
        create_search: impl Fn(Arc<IndexView>) -> Search,
    ) -> Result<Option<SearchOutput>> {
        let create_small_search = |view| create_search(view).with_max_rescan_bytes(INITIAL_RESCAN_BYTES);
        if let Some(output) = self.attempt_search(permit_count, false, create_small_search).await? {
            return Ok(Some(output));
        }
        let rescan_bytes = SearchParameters::new(&SearchRequest::default(), DEFAULT_EFFORT).max_rescan_bytes;
        let _memory =
            self.validator.scanner.budget.reserve_memory(MEMORY_PER_RESCAN_BYTE * rescan_bytes, true).await;
        self.attempt_search(permit_count, true, create_search).await
    }

    async fn attempt_search(
        &self,
        permit_count: u32,
        allows_batches: bool,
        create_search: impl Fn(Arc<IndexView>) -> Search,
    ) -> Result<Option<SearchOutput>> {
        self.run_with_permits(permit_count, || async {
            self.validator.environment.count_event_if(true, "validation search");
            let reads = &ReadSet::new(self.artifacts.clone());
            let (mut search, log) = (create_search(self.index.view.clone()), LogView::default());
            let backend = Backend::new(&self.validator.segment_client, &self.index.run_set, &search, reads);
            match allows_batches {
                true => search.run(&log, &backend).await.map(Some),
                false => search.run_within_limit(&log, &backend).await,
            }
        })
        .await
    }
}

impl Searcher for CandidateSearcher<'_> {
    async fn complete_ground_truth(&self, query: &ValidationQuery) -> Result<Option<ExactQuery>> {
        let mut exact = query.exact.clone();
        if let Some(neighbors) = self.searched_lists.lock().get(&query.number) {
            return Ok(Some(ExactQuery { neighbors: neighbors.clone(), ..exact }));
        }
        if let Some(run_indexes) = self.unsearched_runs.get(&query.number) {
            // The neighbors among most rows bound the scan as well as an approximate search would.
            let has_bound = 2 * self.count_unsearched_rows(query) <= self.index.live_row_count;
            let request = SearchRequest {
                distance_limit: has_bound.then(|| exact.neighbors.get_radius()),
                ..create_request(&exact, query.class.get_neighbor_count())
            };
            let create_search = |view| {
                Search::with_verification(view, request.clone(), self.published_effort, run_indexes.clone())
            };
            let permit_count = if has_bound { 1 } else { WIDE_SEARCH_PERMIT_COUNT };
            let Some(output) = self.run_search(permit_count, create_search).await? else {
                return Ok(None);
            };
            output.hits.iter().for_each(|hit| exact.neighbors.insert_row(&hit.id, hit.distance));
            self.searched_lists.lock().insert(query.number, exact.neighbors.clone());
        }
        Ok(Some(exact))
    }

    async fn search(
        &self,
        query: &ExactQuery,
        filter: Option<Filter>,
        settings: SearchSettings,
    ) -> Result<Option<SearchOutput>> {
        let (SearchSettings { effort, boost }, request) = (settings, create_request(query, RECALL_DEPTH));
        let create_search =
            |view| Search::with_representative_filter(view, request.clone(), filter.clone(), effort, boost);
        self.run_search(1, create_search).await
    }

    async fn find_exact_rows(
        &self,
        query: &ExactQuery,
        query_number: u32,
        filter: Filter,
    ) -> Result<Option<Vec<(RowId, f32)>>> {
        let known_searches = self.exact_searches.lock().get(&query_number).cloned().unwrap_or_default();
        if let Some((_, rows)) = known_searches.into_iter().find(|search| search.0 == filter) {
            return Ok(rows);
        }
        let rows = self.scan_all_codes(query, Some(filter.clone())).await?;
        self.exact_searches.lock().entry(query_number).or_default().push((filter, rows.clone()));
        Ok(rows)
    }

    fn list_group_attribute_names(&self) -> Vec<&str> {
        let mut names = self.attribute_names.clone();
        names.retain(|name| self.schema.get_column_type("limit.per", name, false).is_ok());
        names
    }

    async fn select_values(&self, name: &str, ids: Vec<RowId>) -> Result<BTreeMap<RowId, Option<Value>>> {
        if ids.is_empty() {
            return Ok(BTreeMap::new());
        }
        let scalar_type = self.schema.get_column_type("limit.per", name, false)?;
        let select = AttributeSelect::new(vec![name.to_owned()], AttributeOutput::AllRows);
        let query =
            SelectQuery { filter: Some(Filter::id_in(ids)), mode: SelectMode::Attributes(select.into()) };
        let rows = self.select_rows(query).await?.attributes.rows.into_iter();
        Ok(rows.filter_map(|row| Some((row.id?, row.keys.first()?.to_scalar(scalar_type)))).collect())
    }

    async fn search_groups(
        &self,
        query: &ExactQuery,
        name: &str,
        top_k: usize,
        settings: SearchSettings,
    ) -> Result<Option<SearchOutput>> {
        let version = self.create_version(settings);
        let request = SearchRequest { excluded_id: None, ..create_request(query, top_k) };
        let limit = GroupLimit { attributes: vec![name.to_owned()], max_row_count: 1 };
        let hits = self.run_with_permits(1, || {
            self.validator.environment.count_event_if(true, "validation search with a group limit");
            self.validator.query_service.search_groups(self.artifacts, &version, &request, &limit).boxed()
        });
        Ok(hits.await?.map(|hits| {
            let last_distance = hits.last().map_or(0.0, |hit| hit.distance);
            let tie_tolerance = compute_tie_tolerance(self.index.view.get_metric(), last_distance);
            SearchOutput { hits, tie_tolerance, ..SearchOutput::default() }
        }))
    }

    async fn draw_deleted_rows(&self, count: usize) -> Result<&[ValidationQuery]> {
        Ok(self.deleted_rows.get_or_try_init(|| self.create_deleted_row_queries(count).boxed()).await?)
    }

    fn has_partitioned_layout(&self) -> bool {
        self.partition_key.is_some()
    }

    async fn search_partition(
        &self,
        query: &ValidationQuery,
        SearchSettings { effort, boost }: SearchSettings,
    ) -> Result<Option<PartitionAnswer>> {
        let Some(name) = self.partition_key else { return Ok(None) };
        let known_query = self.partition_queries.lock().get(&query.number).cloned();
        let partition_query = match known_query {
            Some(known_query) => known_query,
            None => {
                let Some(new_query) = self.create_partition_query(name, query).await? else {
                    return Ok(None);
                };
                self.partition_queries.lock().entry(query.number).or_insert(new_query.into()).clone()
            }
        };
        let PartitionQuery { request, view, exact_distances } = &*partition_query;
        self.validator.environment.count_event_if(true, "validation search of a partition");
        let output =
            self.run_search(1, |_| Search::with_boost(view.clone(), request.clone(), effort, boost)).await?;
        Ok(output.map(|output| PartitionAnswer { output, exact_distances: exact_distances.clone() }))
    }

    fn list_attribute_names(&self) -> Vec<&str> {
        self.attribute_names.clone()
    }

    async fn read_nearest_attributes(&self, query: &ExactQuery) -> Result<Attributes> {
        let request = SearchRequest { include_attributes: true, ..create_request(query, 1) };
        let output = self.run_search(1, |view| Search::new(view, request.clone(), 0)).await?;
        Ok(output.and_then(|mut output| output.hits.pop()?.attributes).unwrap_or_default())
    }

    async fn select_ids(&self, filter: Filter) -> Result<Vec<RowId>> {
        let query = SelectQuery { filter: Some(filter), mode: SelectMode::Positions };
        Ok(self.select_rows(query).await?.matches.into_iter().map(|row| row.id).collect())
    }
}

/// Returns the categorical attributes of `view`, and the filterable ones that its overlays change, except for floats and
/// dates. Other attributes can have large columns, which the query nodes would load only for the check.
fn list_filter_attributes<'a>(view: &'a IndexView, schema: &Schema) -> Vec<&'a str> {
    // An exhaustive search does not depend on where the matches are.
    if view.is_always_exhaustive(view.get_row_count()) {
        return Vec::new();
    }
    let largest_run = view.get_runs().iter().max_by_key(|run| run.get_row_count());
    let mut names = largest_run.map(|run| run.list_categorical_attributes()).unwrap_or_default();
    for name in view.list_patched_attributes() {
        let is_categorical = schema.attributes.get(name).is_some_and(|attribute| {
            attribute.filterable
                && !matches!(attribute.attribute_type.scalar, ScalarType::Float | ScalarType::Datetime)
        });
        if is_categorical && !names.contains(&name) {
            names.push(name);
        }
    }
    names
}

/// Returns the schema of `base`, and those of its committed imports, which only their publications adopt.
fn list_schemas(base: &IndexVersion) -> impl Iterator<Item = &Schema> {
    let imports =
        list_committed_imports(&base.head).filter_map(|(job_id, _)| find_import(&base.head, job_id).ok());
    std::iter::once(base.get_schema()).chain(imports.filter_map(|import| import.schema.as_ref()))
}

fn create_request(query: &ExactQuery, top_k: usize) -> SearchRequest {
    SearchRequest {
        excluded_id: query.excluded_id.clone(),
        vector: query.vector.clone(),
        top_k,
        ..SearchRequest::default()
    }
}
