//! Recall measurement on demand.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{
    ExactQuery, Filter, Hit, NeighborList, RowBatch, RowMatcher, SearchOutput, SearchRequest, Strategy,
};
use pagevec_serving::{
    Artifacts, LoadedVersion, LookupRequest, Namespace, NamespaceRegistry, QueryService, ReadSet,
    VersionCache,
};
use pagevec_storage::{Priority, Store};

use crate::building::source::Source;
use crate::validation::recall_check::compute_strict_recall;
use crate::validation::{QueryClass, RowScanner, ValidationSet};

const SAMPLE_CONCURRENCY: usize = 8;
/// A request reads up to this many times `IndexerConfig::ground_truth_scan_bytes` of indexed rows.
const SCAN_BUDGET_FACTOR: u64 = 32;

/// One sampled query of a recall measurement.
#[derive(Clone, Debug)]
pub struct RecallSample {
    /// The query vector: a stored row, which is excluded from both answers.
    pub vector: Vec<f32>,
    /// The answer of the default search.
    pub approximate_hits: Vec<Hit>,
    /// The answer of the exhaustive search.
    pub exact_hits: Vec<Hit>,
    /// Share of `exact_hits` that `approximate_hits` matches.
    pub recall: f64,
    /// The version that both searches have read.
    pub version: u64,
}

/// Measures the recall of published versions, one request at a time.
pub struct RecallService {
    pub(crate) store: Store,
    pub(crate) namespaces: Arc<NamespaceRegistry>,
    pub(crate) version_cache: Arc<VersionCache>,
    pub(crate) query_service: Arc<QueryService>,
    pub(crate) scanner: RowScanner,
    pub(crate) ground_truth_scan_bytes: u64,
    pub(crate) measurement_mutex: tokio::sync::Mutex<()>,
}

impl RecallService {
    /// Compares the default search with the exact neighbors on one version. The queries are `vector`, or
    /// else up to `sample_count` stored rows.
    pub async fn measure_recall(
        &self,
        name: &str,
        vector: Option<Vec<f32>>,
        sample_count: usize,
        top_k: usize,
        mut filter: Option<Filter>,
    ) -> Result<Vec<RecallSample>> {
        let namespace = &self.namespaces.open(name)?;
        let (lock, timeout) = (self.measurement_mutex.lock(), self.query_service.get_timeout());
        let _guard = tokio::time::timeout(timeout, lock).await.map_err(|_| {
            Error::new(ErrorCode::Overloaded, format!("other recall measurements took more than {timeout:?}"))
        })?;
        let snapshot = &self.version_cache.confirm_version(namespace).await?;
        pagevec_serving::state::check_finished_restore(name, &snapshot.head)?;
        if let Some(filter) = &mut filter {
            snapshot.get_schema().conform_filter(filter)?;
        }
        let mut queries = match vector {
            Some(vector) => {
                vec![ExactQuery { vector, excluded_id: None, neighbors: NeighborList::new(top_k) }]
            }
            None => self.sample_queries(namespace, snapshot, sample_count, top_k).await?,
        };
        let template = SearchRequest { filter, top_k, ..SearchRequest::default() };
        let answers = self.search_each(namespace, snapshot, &template, queries.iter().collect()).await?;
        self.find_ground_truth(namespace, snapshot, template, &mut queries).await?;
        let create_sample = |(query, output): (ExactQuery, SearchOutput)| {
            let rows = query.neighbors.get_rows().iter().take(top_k).cloned();
            let exact_hits: Vec<_> =
                rows.map(|(id, distance)| Hit { id, distance, vector: None, attributes: None }).collect();
            let exact_distances = Vec::from_iter(exact_hits.iter().map(|hit| hit.distance));
            let recall = compute_strict_recall(&output, &exact_distances, snapshot.index.view.get_metric());
            RecallSample {
                vector: query.vector,
                approximate_hits: output.hits,
                exact_hits,
                recall,
                version: snapshot.head.version,
            }
        };
        Ok(queries.into_iter().zip(answers).map(create_sample).collect())
    }

    /// Sets the neighbors of `queries` to the exact answers to `template`. If the index is too large to read, that
    /// uses the neighbors that a query has from the validation set, or else exhaustive search.
    async fn find_ground_truth(
        &self,
        namespace: &Namespace,
        snapshot: &Arc<LoadedVersion>,
        template: SearchRequest,
        queries: &mut [ExactQuery],
    ) -> Result<()> {
        let (index, artifacts) =
            (&snapshot.index, &Artifacts::new(&self.store, &namespace.name, Priority::Warming));
        let (metric, dimension) = (index.view.get_metric(), index.view.get_dimension());
        let create_row_filter = |is_run: bool| {
            let (snapshot, filter) =
                (snapshot.clone(), Arc::new(template.filter.clone().map(RowMatcher::new)));
            move |rows: &mut RowBatch| {
                snapshot.log.get_patches().patch_rows(rows);
                let is_match = |(id, attributes)| {
                    !(is_run && snapshot.log.masks(id))
                        && filter.iter().all(|filter| filter.matches(id, attributes))
                };
                let matches: Vec<bool> = rows.ids.iter().zip(&rows.attributes).map(is_match).collect();
                rows.retain_rows(|index| matches[index]);
            }
        };
        let sources: Vec<_> = Source::list_global_runs(index).collect();
        let is_readable = sources.iter().map(Source::count_stored_bytes).sum::<u64>()
            <= SCAN_BUDGET_FACTOR * self.ground_truth_scan_bytes;
        let mut unanswered: Vec<_> = queries.iter_mut().collect();
        unanswered.retain(|query| {
            is_readable || template.filter.is_some() || query.neighbors.get_rows().len() < template.top_k
        });
        unanswered.iter_mut().for_each(|query| query.neighbors = NeighborList::new(template.top_k));
        if is_readable {
            self.scanner
                .scan_sources(artifacts, metric, dimension, sources, unanswered, create_row_filter(true))
                .await?;
        } else {
            let exhaustive = SearchRequest { strategy: Strategy::Exhaustive, ..template.clone() };
            let inputs = unanswered.iter().map(|query| &**query).collect();
            let answers = self.search_each(namespace, snapshot, &exhaustive, inputs).await?;
            for (query, output) in unanswered.into_iter().zip(answers) {
                output.hits.iter().for_each(|hit| query.neighbors.insert_row(&hit.id, hit.distance));
            }
        }
        let (log_sources, queries) = (Source::list_log(snapshot).collect(), queries.iter_mut().collect());
        self.scanner
            .scan_sources(artifacts, metric, dimension, log_sources, queries, create_row_filter(false))
            .await
    }

    /// Returns the answer to `template` for each of `queries`.
    async fn search_each(
        &self,
        namespace: &Namespace,
        snapshot: &LoadedVersion,
        template: &SearchRequest,
        queries: Vec<&ExactQuery>,
    ) -> Result<Vec<SearchOutput>> {
        let searches = queries.into_iter().map(|query| {
            self.query_service.run_read(move || async move {
                let request = SearchRequest {
                    vector: query.vector.clone(),
                    excluded_id: query.excluded_id.clone(),
                    ..template.clone()
                };
                let reads = ReadSet::new(Artifacts::new(&self.store, &namespace.name, Priority::Warming));
                self.query_service.search_version(snapshot, request, &reads).await
            })
        });
        stream::iter(searches.collect::<Vec<_>>()).buffered(SAMPLE_CONCURRENCY).try_collect().await
    }

    /// Takes the stored rows of the validation set, a sample of the distinct rows, and then the first rows in id order.
    async fn sample_queries(
        &self,
        namespace: &Namespace,
        snapshot: &LoadedVersion,
        sample_count: usize,
        top_k: usize,
    ) -> Result<Vec<ExactQuery>> {
        let mut set = ValidationSet::read(
            &Artifacts::new(&self.store, &namespace.name, Priority::Warming),
            &snapshot.head,
        )
        .await?;
        set.remove_rows(|id| snapshot.log.masks(id));
        let unsearched_numbers = set.list_unsearched_numbers();
        for query in set.queries.iter_mut().filter(|query| unsearched_numbers.contains(query.number)) {
            query.exact.neighbors = NeighborList::new(top_k);
        }
        let row_queries = set.queries.into_iter().filter(|query| query.class == QueryClass::Row);
        let mut queries: Vec<_> = row_queries.take(sample_count).map(|query| query.exact).collect();
        if queries.len() < sample_count {
            let filter =
                Some(!Filter::id_in(queries.iter().filter_map(|query| query.excluded_id.clone()).collect()));
            let limit = sample_count - queries.len();
            let request = LookupRequest { filter, limit, include_vector: true, ..LookupRequest::default() };
            let reads = ReadSet::new(Artifacts::new(&self.store, &namespace.name, Priority::Query));
            let found = self.query_service.lookup_rows(namespace, snapshot, &request, &reads).await?.rows;
            queries.extend(found.into_iter().filter_map(|row| {
                Some(ExactQuery {
                    vector: row.vector?,
                    excluded_id: Some(row.id),
                    neighbors: NeighborList::new(top_k),
                })
            }));
        }
        Ok(queries)
    }
}
