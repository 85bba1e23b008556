//! The steps of one search: walk, log scan, read plan, rerank and hop.

use std::sync::Arc;

use pagevec_vector::{PodVec, Rotation, convert_to_squared_distance};

use super::beam::search_beam;
use super::bound::DistanceBound;
use super::log_scan::LogScan;
use super::protocol::Candidate;
use super::read_plan::{ReadPlanner, compute_probabilities, compute_probability};
use super::rerank::{RerankCache, Reranker, is_masked};
use super::walk::{Candidates, walk_runs};
use super::{IndexView, ScanQuery, SearchBackend, SearchOutput, SearchParameters, SearchRequest};
use crate::{Filter, FormatError, LogView};

/// The walk bounds at least this many rows, because the bound of fewer is too erratic to steer by.
const MIN_WALK_WIDTH: usize = 10;
/// When the log masks too many candidates, the walk repeats for this many times as many rows.
const WIDENING_FACTOR: usize = 4;
/// The walk is not repeated if this share of `top_k` is within its bound and not masked.
const MIN_UNMASKED_SHARE: f32 = 0.8;
/// An exhaustive search reads up to twice `top_k` plus this many rows per round.
const EXHAUSTIVE_ROUND_ROW_COUNT: usize = 512;
/// The most read rounds after the first. Three rounds of up to 80 ms fit in 300 ms.
const MAX_HOP_COUNT: usize = 2;
/// A hop reads the rows that are at least this likely to be among the nearest.
const MIN_HOP_PROBABILITY: f32 = 0.2;
/// The list size of beam search, as a multiple of `top_k`.
const BEAM_LIST_FACTOR: usize = 3;

/// A walk over the runs for one width, and the scan of the log that continues it.
#[derive(Debug)]
struct CachedWalk {
    parameters: SearchParameters,
    runs: Candidates,
    log: LogScan,
}

/// One search on one manifest. It can be run again on a newer log at little cost.
#[derive(Debug)]
pub struct Search {
    index: Arc<IndexView>,
    /// Its filter has moved to `filter`.
    request: SearchRequest,
    filter: Option<Arc<Filter>>,
    parameters: SearchParameters,
    rotated: Arc<PodVec<f32>>,
    walks: Vec<CachedWalk>,
    cache: RerankCache,
}

impl Search {
    /// Prepares `request` at `effort`, a level from 0 to [`MAX_EFFORT`](super::MAX_EFFORT).
    pub fn new(index: Arc<IndexView>, request: SearchRequest, effort: u8) -> Self {
        let parameters = SearchParameters::new(&request, effort);
        Self::with_parameters(index, request, parameters)
    }

    /// Prepares `request` with explicit thresholds.
    pub fn with_parameters(
        index: Arc<IndexView>,
        mut request: SearchRequest,
        parameters: SearchParameters,
    ) -> Self {
        let mut rotated = PodVec::default();
        if request.vector.len() == index.dimension() && !request.vector.is_empty() {
            Rotation::new(index.metric(), index.dimension()).append_rotated(&request.vector, &mut rotated);
        }
        let (filter, rotated) = (request.filter.take().map(Arc::new), Arc::new(rotated));
        Self { index, request, filter, parameters, rotated, walks: Vec::new(), cache: RerankCache::default() }
    }

    /// Returns the nearest rows of the runs and `log`.
    ///
    /// The future may be dropped at any point. A later call, with the same deletes behind `backend` and the
    /// same or a longer log, reuses the finished work and returns exactly what a fresh search would.
    pub async fn run<B: SearchBackend>(
        &mut self,
        log: &LogView,
        backend: &B,
    ) -> Result<SearchOutput, B::Error> {
        let (dimension, row_count) = (self.index.dimension(), self.index.row_count() + log.live_row_count());
        if self.request.top_k == 0 || row_count == 0 {
            return Ok(SearchOutput::default());
        }
        if self.rotated.is_empty() {
            let message =
                format!("the query has dimension {}, the index {dimension}", self.request.vector.len());
            return Err(FormatError::new(&Default::default(), message).into());
        }
        let is_small = row_count * 4 * dimension as u64 <= self.parameters.max_exact_bytes;
        let mut parameters = if is_small { self.parameters.make_exhaustive() } else { self.parameters };
        if parameters.is_beam {
            let output = self.run_beam(log, backend).await?;
            if output.hits.len() == self.request.top_k {
                return Ok(output);
            }
            // A filter or deletes cut the graph. Only the walk can prove how many rows match.
            parameters.is_beam = false;
        }
        let (query, found) = self.find_candidates(parameters, log, backend).await?;
        let mut reranker =
            Reranker::new((&self.index, log), (&self.request, &query), backend, &mut self.cache, found.work);
        if parameters.is_exhaustive {
            read_until_exact(&mut reranker, found.rows).await?;
        } else {
            read_likely_rows(&mut reranker, found.rows).await?;
        }
        Ok(reranker.finish()?)
    }

    fn create_query(&self, parameters: SearchParameters, width: usize) -> ScanQuery {
        let limit = convert_to_squared_distance(
            self.index.metric(),
            self.request.distance_limit.unwrap_or(f32::INFINITY),
        );
        let bound = DistanceBound::new(width, limit, parameters.get_bound_error_multiple());
        ScanQuery { rotated: self.rotated.clone(), filter: self.filter.clone(), parameters, bound }
    }

    /// Returns the unmasked candidates of the runs and the log. Owners do not know the log, so the walk
    /// widens until the masks leave enough of them.
    async fn find_candidates<B: SearchBackend>(
        &mut self,
        parameters: SearchParameters,
        log: &LogView,
        backend: &B,
    ) -> Result<(ScanQuery, Candidates), B::Error> {
        let (top_k, run_count) = (self.request.top_k, self.index.runs().len());
        let required_count = if parameters.is_exhaustive {
            top_k
        } else {
            (MIN_UNMASKED_SHARE * top_k as f32).ceil() as usize
        };
        let mut width = (top_k + usize::from(self.request.excluded_id.is_some())).max(MIN_WALK_WIDTH);
        let mut work = SearchOutput::default();
        loop {
            let query = self.create_query(parameters, width);
            let is_cached =
                |walk: &CachedWalk| walk.parameters == parameters && walk.runs.bound.width() == width;
            let walk_index = match self.walks.iter().position(is_cached) {
                Some(walk_index) => walk_index,
                None => {
                    let runs = walk_runs(&self.index, &query, backend).await?;
                    self.walks.push(CachedWalk { parameters, log: LogScan::new(runs.clone()), runs });
                    self.walks.len() - 1
                }
            };
            let walk = &mut self.walks[walk_index];
            if !walk.log.is_prefix_of(log) {
                walk.log = LogScan::new(walk.runs.clone());
            }
            walk.log.extend(log, run_count, &query, backend).await?;

            let mut found = walk.log.found.clone();
            work.scan_stages += found.work.scan_stages;
            work.segment_task_count += found.work.segment_task_count;
            work.scanned_code_count += found.work.scanned_code_count;
            found
                .rows
                .retain(|row| !is_masked(&self.request, log, (row.source as usize) < run_count, &row.id));
            found.prune(&query);
            let is_within =
                |row: &&Candidate| found.bound.pad_estimate(row.estimate, row.error) <= found.bound.get();
            let has_enough =
                found.rows.len() >= top_k && found.rows.iter().filter(is_within).count() >= required_count;
            if has_enough || !found.bound.is_full() {
                return Ok((query, Candidates { work, ..found }));
            }
            width = width.saturating_mul(WIDENING_FACTOR);
        }
    }

    async fn run_beam<B: SearchBackend>(
        &mut self,
        log: &LogView,
        backend: &B,
    ) -> Result<SearchOutput, B::Error> {
        let request = SearchRequest { top_k: BEAM_LIST_FACTOR * self.request.top_k, ..self.request.clone() };
        let query = self.create_query(self.parameters, request.top_k);
        let mut scan = LogScan::new(Candidates::new(query.bound.clone()));
        scan.extend(log, self.index.runs().len(), &query, backend).await?;
        scan.found.rows.retain(|row| !is_masked(&request, log, false, &row.id));
        let mut reranker =
            Reranker::new((&self.index, log), (&request, &query), backend, &mut self.cache, scan.found.work);
        search_beam(&mut reranker, &scan.found.rows).await?;
        reranker.nearest.truncate(self.request.top_k);
        Ok(reranker.finish()?)
    }
}

/// Reads `candidates` nearest first, until the exact k-th distance rules out the rest.
async fn read_until_exact<B: SearchBackend>(
    reranker: &mut Reranker<'_, B>,
    mut candidates: Vec<Candidate>,
) -> Result<(), B::Error> {
    let round_row_count = 2 * reranker.request.top_k + EXHAUSTIVE_ROUND_ROW_COUNT;
    reranker.candidate_keys.extend(candidates.iter().map(Candidate::get_key));
    while !candidates.is_empty() {
        let round: Vec<Candidate> = candidates.drain(..round_row_count.min(candidates.len())).collect();
        reranker.read_all(&round).await?;
        let limit = reranker.query.get_candidate_limit(reranker.get_exact_bound());
        candidates.retain(|row| {
            limit.admits(row.estimate, row.error) && !reranker.read_keys.contains(&row.get_key())
        });
    }
    Ok(())
}

/// Reads the probable neighbors in one round, then hops over the stored edges while that promises enough.
async fn read_likely_rows<B: SearchBackend>(
    reranker: &mut Reranker<'_, B>,
    mut candidates: Vec<Candidate>,
) -> Result<(), B::Error> {
    let (top_k, parameters) = (reranker.request.top_k, &reranker.query.parameters);
    let probabilities = compute_probabilities(&candidates, top_k);
    let planner =
        ReadPlanner::new(candidates.iter(), probabilities, |source| reranker.get_space(source), parameters);
    reranker.read_ranges(planner.cover_likely(top_k), &candidates).await?;
    let min_gain = parameters.min_hop_share * top_k.max(MIN_WALK_WIDTH) as f32;
    for _ in 0..MAX_HOP_COUNT {
        // Neighbors that were read only by chance show that the walk missed a region. Without any, the
        // stage that estimates the edges is not worth its cost.
        let is_unexpected = |key| !reranker.candidate_keys.contains(&key);
        if (reranker.nearest.iter().filter(|(row, _)| is_unexpected(row.key)).count() as f32)
            < min_gain.floor()
        {
            break;
        }
        let mut keys = reranker.list_neighbors(|_| true)?;
        keys.retain(|&key| is_unexpected(key));
        let bound = reranker.get_exact_bound();
        candidates.extend(reranker.estimate_rows(keys, bound).await?);
        reranker.candidate_keys.extend(candidates.iter().map(Candidate::get_key));
        candidates.retain(|row| !reranker.read_keys.contains(&row.get_key()));
        if candidates.iter().map(|row| compute_probability(row, bound)).sum::<f32>() < min_gain {
            break;
        }
        let likely: Vec<_> =
            candidates.extract_if(.., |row| compute_probability(row, bound) >= MIN_HOP_PROBABILITY).collect();
        reranker.read_all(&likely).await?;
    }
    Ok(())
}
