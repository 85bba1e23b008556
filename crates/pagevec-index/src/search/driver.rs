//! The entry point of a search, and the state that it keeps for a newer log.

use std::sync::Arc;

use roaring::RoaringBitmap;

use super::batch_scan::search_in_batches;
use super::beam::search_beam;
use super::candidates::{CandidateStream, TraversalCache};
use super::context::Context;
use super::group_plan::{GroupAnswer, GroupCandidates};
use super::look_ahead::LookAhead;
use super::math::get_sort_key;
use super::pool::Boundary;
use super::rerank::{RerankCache, Reranker};
use super::steps::find_step;
use super::ties::{compute_max_copy_radius, compute_tie_tolerance};
use super::{
    EffortBoost, EstimatedRow, Estimates, IndexView, LogMask, RotatedQueries, ScanFilter, ScanQuery,
    SearchBackend, SearchOutput, SearchParameters, SearchRequest, Traversal,
};
use crate::Filter;
use crate::{FormatError, LogView, RowLocation};

/// A verified search merges few ranges, because the network link of its node bounds a recall check.
const VERIFICATION_RANGE_BYTES: u32 = 60_000;

/// The inputs of a [`Search`] that do not depend on the log.
#[derive(Debug)]
struct Inputs {
    index: Arc<IndexView>,
    request: SearchRequest,
    query: ScanQuery,
}

/// One search on one manifest. It can be run again on a newer log at little cost.
#[derive(Debug)]
pub struct Search {
    inputs: Inputs,
    offset: usize,
    verified_run_indexes: Option<RoaringBitmap>,
    traversals: TraversalCache,
    reads: RerankCache,
}

impl Inputs {
    /// Returns `None` if the answer for `log` is empty.
    fn create_context<'a, B>(
        &'a self,
        log: &'a LogView,
        backend: &'a B,
    ) -> Result<Option<Context<'a, B>>, FormatError> {
        let (Self { index, request, .. }, mut query) = (self, self.query.clone());
        let (row_count, dimension) =
            (index.get_row_count() + log.get_live_row_count(), index.get_dimension());
        if request.top_k == 0 || row_count == 0 {
            return Ok(None);
        } else if request.vector.len() != dimension {
            let message = format!("the query has dimension {}, the index {dimension}", request.vector.len());
            return Err(FormatError::new(&Default::default(), message));
        } else if index.is_always_exhaustive(row_count) {
            query.parameters = query.parameters.make_exhaustive();
        }
        query.is_mask_complete = query.parameters.is_exhaustive || query.parameters.is_beam;
        let create_mask = if query.is_mask_complete { LogMask::from_log } else { LogMask::from_bulk_deletes };
        query.log_mask = create_mask(log).map(Arc::new);
        let last_step = if query.parameters.is_exhaustive { 0 } else { find_step(request.top_k) };
        Ok(Some(Context { index, log, request, query, last_step, backend }))
    }
}

fn create_boosted_parameters(request: &SearchRequest, effort: u8, boost: EffortBoost) -> SearchParameters {
    SearchParameters {
        boost: boost.adapt_to_query(&request.vector),
        ..SearchParameters::new(request, effort)
    }
}

impl Search {
    /// Prepares `request` at `effort`, a level from 0 to [`MAX_EFFORT`](super::MAX_EFFORT).
    pub fn new(index: Arc<IndexView>, request: SearchRequest, effort: u8) -> Self {
        Self::with_boost(index, request, effort, EffortBoost::default())
    }

    /// Like [`Self::new`], with extra effort if the query is out of distribution.
    pub fn with_boost(index: Arc<IndexView>, request: SearchRequest, effort: u8, boost: EffortBoost) -> Self {
        let parameters = create_boosted_parameters(&request, effort, boost);
        Self::with_parameters(index, request, parameters)
    }

    /// Like [`Self::with_boost`] for an unfiltered `request`, to which it adds `filter`. That stands for any filter with the
    /// same matches, so a list of excluded ids does not get the effort of a later page.
    pub fn with_representative_filter(
        index: Arc<IndexView>,
        request: SearchRequest,
        filter: Option<Filter>,
        effort: u8,
        boost: EffortBoost,
    ) -> Self {
        let parameters = create_boosted_parameters(&request, effort, boost);
        Self::with_parameters(index, SearchRequest { filter, ..request }, parameters)
    }

    /// Prepares `request` with explicit thresholds.
    pub fn with_parameters(
        index: Arc<IndexView>,
        mut request: SearchRequest,
        mut parameters: SearchParameters,
    ) -> Self {
        if !parameters.is_exhaustive {
            parameters.max_copy_radius = compute_max_copy_radius(index.get_metric(), &request.vector);
            parameters.max_copy_spread = compute_tie_tolerance(index.get_metric(), 0.0);
        }
        let query = ScanQuery {
            rotated: Arc::new(RotatedQueries::new(&index, &request.vector)),
            filter: request.filter.take().map(|filter| Arc::new(filter.into())),
            log_mask: None,
            is_mask_complete: false,
            parameters: parameters.scale_to_index(&index),
            steps: Vec::new(),
        };
        let (offset, verified_run_indexes, traversals, reads) = Default::default();
        Self { inputs: Inputs { index, request, query }, offset, verified_run_indexes, traversals, reads }
    }

    /// Like [`Self::new`], but a scan of all codes of the runs `run_indexes` follows. It finds the rows that an exhaustive
    /// search would, except that it reads only some of many tied rows. With a `distance_limit`, only that scan runs.
    pub fn with_verification(
        index: Arc<IndexView>,
        request: SearchRequest,
        effort: u8,
        run_indexes: RoaringBitmap,
    ) -> Self {
        let parameters = SearchParameters {
            read_cost: 1.0,
            bytes_per_read: VERIFICATION_RANGE_BYTES as f32,
            max_range_bytes: VERIFICATION_RANGE_BYTES,
            ..SearchParameters::new(&request, effort)
        };
        Self { verified_run_indexes: Some(run_indexes), ..Self::with_parameters(index, request, parameters) }
    }

    /// Returns the runs that the search reads.
    pub fn get_view(&self) -> &Arc<IndexView> {
        &self.inputs.index
    }

    /// Replaces the filter of the request.
    pub fn with_filter(mut self, filter: Option<ScanFilter>) -> Self {
        self.inputs.query.filter = filter.map(Arc::new);
        self
    }

    /// Omits the first `offset` of the `top_k` rows. The pages of one query and version are disjoint.
    pub fn with_offset(self, offset: usize) -> Self {
        Self { offset, ..self }
    }

    /// Replaces [`SearchParameters::max_rescan_bytes`].
    pub fn with_max_rescan_bytes(mut self, max_rescan_bytes: u64) -> Self {
        self.inputs.query.parameters.max_rescan_bytes = max_rescan_bytes;
        self
    }

    /// Does only the traversal of the runs, which [`Self::run`] reuses on any log with the same bulk deletes. Does
    /// nothing if the traversal depends on the whole log.
    pub async fn traverse_runs<B: SearchBackend>(
        &mut self,
        log: &LogView,
        backend: &B,
    ) -> Result<Option<&Traversal>, B::Error> {
        let context = self.inputs.create_context(log, backend)?;
        let Some(context) = context.filter(|context| !context.query.is_mask_complete) else {
            return Ok(None);
        };
        let index = self.traversals.traverse_runs(&context, &context.query, context.last_step + 1).await?;
        Ok(Some(&self.traversals.0[index].1))
    }

    /// Returns the candidates for the `top_k` nearest rows of the runs and `log`. It reads no record.
    pub async fn estimate_nearest_rows<B: SearchBackend>(
        &mut self,
        log: &LogView,
        backend: &B,
    ) -> Result<Estimates, B::Error> {
        let Some(context) = self.inputs.create_context(log, backend)? else {
            return Ok(Estimates::default());
        };
        let (mut stream, mut rows) = (CandidateStream::new(&context, &mut self.traversals), Vec::new());
        let mut bound = f32::NEG_INFINITY;
        for step in 0..=context.last_step {
            let (step_rows, boundary) = stream.take_step(step).await?;
            rows.extend(step_rows);
            if !context.query.parameters.is_exhaustive {
                let Boundary { capacity_bound, tie_bound, copy_bound, .. } = boundary;
                bound = boundary.bound.min(capacity_bound).min(tie_bound).min(copy_bound);
            }
        }
        rows.sort_unstable_by_key(|row| (get_sort_key(row.estimate.distance), row.key));
        let rows = rows.into_iter().map(|candidate| {
            let (source, position) = candidate.key;
            let location = RowLocation { run_id: context.get_space(source).artifact_id, position };
            EstimatedRow { location, squared_distance: candidate.estimate.distance, candidate }
        });
        Ok(Estimates { rows: rows.collect(), bound, scanned_code_count: stream.work.scanned_code_count })
    }

    /// Reads in one round those `candidates` that may be among the `top_k` rows that their groups admit. They must be
    /// estimates for the same vector, runs and `log`.
    pub async fn read_groups<B: SearchBackend>(
        &mut self,
        candidates: Arc<GroupCandidates>,
        log: &LogView,
        backend: &B,
    ) -> Result<GroupAnswer, B::Error> {
        let Some(context) = self.inputs.create_context(log, backend)? else {
            return Ok(GroupAnswer::default());
        };
        let (planned_candidates, parameters) = (candidates.clone(), context.query.parameters);
        let plan = backend.compute_heavy(move || planned_candidates.plan_reads(&parameters)).await;
        candidates.read_answer(plan, Reranker::new(&context, &mut self.reads)).await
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
        Ok(self.find_nearest_rows(log, backend, true).await?.expect("a scan in batches has no limit"))
    }

    /// Like [`Self::run`], but returns `None` instead of continuing in batches.
    pub async fn run_within_limit<B: SearchBackend>(
        &mut self,
        log: &LogView,
        backend: &B,
    ) -> Result<Option<SearchOutput>, B::Error> {
        self.find_nearest_rows(log, backend, false).await
    }

    async fn find_nearest_rows<B: SearchBackend>(
        &mut self,
        log: &LogView,
        backend: &B,
        allows_batches: bool,
    ) -> Result<Option<SearchOutput>, B::Error> {
        let Some(context) = self.inputs.create_context(log, backend)? else {
            return Ok(Some(SearchOutput::default()));
        };
        let mut stream = CandidateStream::new(&context, &mut self.traversals);
        let mut reranker = Reranker::new(&context, &mut self.reads);
        let verified_run_indexes = self.verified_run_indexes.as_ref();
        let skips_search = verified_run_indexes.is_some() && context.request.distance_limit.is_some();
        let is_complete = match context.query.parameters.is_beam {
            _ if skips_search => true,
            true => search_beam(&mut reranker, &mut stream).await?,
            false => {
                LookAhead { reranker: &mut reranker, stream: &mut stream, plan: Default::default() }
                    .search()
                    .await?
            }
        };
        if !is_complete && !allows_batches {
            return Ok(None);
        }
        let work = std::mem::take(&mut stream.work);
        let verifies_answer =
            verified_run_indexes.is_some() && (skips_search || !context.query.parameters.is_exhaustive);
        if verifies_answer {
            reranker.clear_answer();
        }
        if !is_complete || verifies_answer {
            stream.release_candidates();
            let is_scanned_run = |index| verified_run_indexes.is_none_or(|indexes| indexes.contains(index));
            search_in_batches(&mut reranker, is_scanned_run, verifies_answer.then_some(work.tie_tolerance))
                .await?;
        }
        reranker.finish(self.offset, work).map(Some)
    }
}
