//! Finds the candidates of the runs and the log, and keeps them for a later run on a newer log.

use std::sync::Arc;

use pagevec_vector::convert_to_squared_distance;

use super::bound::DistanceBound;
use super::context::Context;
use super::id_resolver::IdResolver;
use super::log_scan::LogScan;
use super::protocol::Candidate;
use super::walk::{Candidates, walk_runs};
use super::{
    IndexView, LogMask, RotatedQueries, ScanQuery, SearchBackend, SearchOutput, SearchParameters,
    SearchRequest,
};
use crate::{Filter, LogView, RowId};

/// When too few candidates remain and the log masks a minority of them, the walk repeats for this many times as many rows.
const WIDENING_FACTOR: usize = 4;
/// The walk is not repeated if this share of the required rows is within its bound and not masked.
const MIN_UNMASKED_SHARE: f32 = 0.8;

/// A walk over the runs for one width, and the scan of the log that continues it.
#[derive(Debug)]
pub(super) struct CachedWalk {
    parameters: SearchParameters,
    log_mask: Option<Arc<LogMask>>,
    pub runs: Candidates,
    log: Option<LogScan>,
}

/// The in-memory half of a search.
#[derive(Debug)]
pub(super) struct Finder {
    rotated: Arc<RotatedQueries>,
    filter: Option<Arc<Filter>>,
    /// The request's limit as a squared distance.
    limit: f32,
    walks: Vec<CachedWalk>,
    id_resolver: IdResolver,
}

impl Finder {
    /// Prepares the query of `request`, whose vector has the dimension of `index`, and takes its filter.
    pub fn new(index: &IndexView, request: &mut SearchRequest) -> Self {
        let limit =
            convert_to_squared_distance(index.get_metric(), request.distance_limit.unwrap_or(f32::INFINITY));
        Self {
            rotated: Arc::new(RotatedQueries::new(index, &request.vector)),
            filter: request.filter.take().map(Arc::new),
            limit,
            walks: Vec::new(),
            id_resolver: IdResolver::default(),
        }
    }

    pub fn has_filter(&self) -> bool {
        self.filter.is_some()
    }

    /// Returns the query for the `width` nearest rows, with an empty bound.
    pub fn create_query(&self, parameters: SearchParameters, width: usize) -> ScanQuery {
        let bound = DistanceBound::new(width, self.limit, parameters.get_bound_error_multiple());
        ScanQuery {
            rotated: self.rotated.clone(),
            filter: self.filter.clone(),
            log_mask: None,
            parameters,
            bound,
        }
    }

    /// Returns the walk over the runs for `query`, which is done only once.
    pub async fn walk_runs<B: SearchBackend>(
        &mut self,
        index: &IndexView,
        query: &ScanQuery,
        backend: &B,
    ) -> Result<&mut CachedWalk, B::Error> {
        let (parameters, width) = (query.parameters, query.get_width());
        let is_cached = |walk: &CachedWalk| {
            walk.parameters == parameters
                && walk.runs.bound.get_width() == width
                && walk.log_mask == query.log_mask
        };
        let walk_index = self.walks.iter().position(is_cached).unwrap_or(self.walks.len());
        if walk_index == self.walks.len() {
            let runs = walk_runs(index, query, backend).await?;
            self.walks.push(CachedWalk { parameters, log_mask: query.log_mask.clone(), runs, log: None });
        }
        Ok(&mut self.walks[walk_index])
    }

    /// Returns the unmasked candidates for the `row_count` nearest rows, and adds the cost to `work`.
    ///
    /// A walk without a `log_mask` holds for any log. If the log masks most of its candidates, it is repeated with a
    /// `log_mask` that covers them, and if necessary once more with the whole log.
    pub async fn find_candidates<B: SearchBackend>(
        &mut self,
        context: &Context<'_, B>,
        parameters: SearchParameters,
        log_mask: &mut Option<Arc<LogMask>>,
        row_count: usize,
        work: &mut SearchOutput,
    ) -> Result<Candidates, B::Error> {
        let Context { index, log, request, backend } = *context;
        let share = if parameters.is_exhaustive { 1.0 } else { MIN_UNMASKED_SHARE };
        let required_count = (f64::from(share) * row_count as f64).round() as usize;
        let mut width = get_initial_width(request, row_count);
        let is_in_run = |row: &Candidate| (row.source as usize) < index.get_runs().len();
        loop {
            let query = ScanQuery { log_mask: log_mask.clone(), ..self.create_query(parameters, width) };
            let walk = self.walk_runs(index, &query, backend).await?;
            walk.log.take_if(|scan| !scan.is_prefix_of(log));
            let scan = walk.log.get_or_insert_with(|| LogScan::new(walk.runs.clone()));
            scan.extend(log, index.get_runs().len(), &query, backend).await?;

            let mut found = scan.found.clone();
            work.add_scan_work(&found.work);
            found.prune(&query);
            self.id_resolver.resolve_matching_hashes(context, &query, &mut found.rows, work).await?;
            let is_cut = found.rows.len() >= parameters.get_max_candidate_count(width);
            let is_visible = |row: &Candidate| {
                row.id.get_known().is_none_or(|id| !is_masked(request, log, is_in_run(row), id))
            };
            // Duplicates are cut off at `width` rows, so masking some of those may hide others that are live.
            let mut ties = found
                .rows
                .chunk_by(|left, right| (left.estimate, left.error) == (right.estimate, right.error));
            let hides_duplicates = !parameters.is_exhaustive
                && ties.any(|rows| {
                    rows.len() >= width && rows.iter().filter(|row| is_visible(row)).count() < request.top_k
                });
            let masked: Vec<Candidate> = found.rows.extract_if(.., |row| !is_visible(row)).collect();
            found.hidden_count += masked.iter().filter(|row| row.estimate <= found.bound.get()).count();
            let is_within =
                |row: &&Candidate| found.bound.pad_estimate(row.estimate, row.error) <= found.bound.get();
            let has_enough = found.rows.len() >= request.top_k
                && found.rows.iter().filter(is_within).count() >= required_count;
            if !hides_duplicates && (has_enough || (!found.bound.is_full() && !is_cut)) {
                return Ok(found);
            }
            let masking_entries = masked
                .iter()
                .filter(|row| is_in_run(row))
                .filter_map(|row| log.find_first_entry(row.id.get_known()?));
            match masking_entries.clone().max().filter(|_| masking_entries.count() > found.rows.len()) {
                Some(last_index) => {
                    let entry_count =
                        if log_mask.is_some() { log.get_entries().len() } else { last_index + 1 };
                    *log_mask = Some(Arc::new(LogMask::new(log, entry_count)));
                    width = get_initial_width(request, row_count);
                }
                None => width = width.saturating_mul(WIDENING_FACTOR),
            }
        }
    }
}

/// Returns the width of the first walk for the `row_count` nearest rows of `request`.
pub(super) fn get_initial_width(request: &SearchRequest, row_count: usize) -> usize {
    row_count.saturating_add(request.excluded_id.is_some().into())
}

/// Returns whether the row with `id` is excluded by `request`, or is in a run and hidden by `log`.
pub(super) fn is_masked(request: &SearchRequest, log: &LogView, is_in_run: bool, id: &RowId) -> bool {
    request.excluded_id.as_ref() == Some(id) || (is_in_run && log.masks(id))
}
