//! The candidates of the runs and the log that a version has, step by step.

use pagevec_vector::convert_to_squared_distance;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::context::Context;
use super::log_scan::LogScan;
use super::pool::{Boundary, Pool, PoolRow, RowEstimate, compute_step_capacity};
use super::protocol::{Candidate, RowKey};
use super::steps::{find_step, get_step_width};
use super::{LogMask, ScanQuery, SearchBackend, SearchOutput, Traversal};
use crate::Extent;

/// A candidate is also in a reply, in a pool and in the cover of a plan. Its scored record is charged when it is read.
const BYTES_PER_CANDIDATE: usize = 3 * size_of::<StepRow>();

/// The traversals that a search keeps for a later run on a newer log.
#[derive(Debug, Default)]
pub(super) struct TraversalCache(pub Vec<(ScanQuery, Traversal, LogScan)>);

impl TraversalCache {
    /// Returns the index of the traversal of `step_count` steps with the mask of `query`, which is done only once.
    pub async fn traverse_runs<B: SearchBackend>(
        &mut self,
        context: &Context<'_, B>,
        query: &ScanQuery,
        step_count: usize,
    ) -> Result<usize, B::Error> {
        let get_key = |query: &ScanQuery| (query.parameters, query.is_mask_complete, query.log_mask.clone());
        let mut queries = self.0.iter().map(|(query, ..)| (query.steps.len(), get_key(query)));
        if let Some(index) = queries.position(|key| key == (step_count, get_key(query))) {
            return Ok(index);
        }
        let query = query.with_widths((0..step_count).map(|step| context.get_width(step)));
        let runs = Traversal::new(context, &query).await?;
        let max_bound = (0..step_count).map(|step| runs.compute_padded_bound(step)).fold(0.0, f32::max);
        let log_scan = LogScan::new(&query, max_bound);
        self.0.push((query, runs, log_scan));
        Ok(self.0.len() - 1)
    }
}

/// A candidate that a step has taken.
#[derive(Clone, Debug)]
pub(super) struct StepRow {
    pub key: RowKey,
    pub estimate: RowEstimate,
    pub is_in_log: bool,
    pub is_mirrored: bool,
    /// Each of these has the row.
    pub records: SmallVec<[Extent; 4]>,
    /// The first step that reads the row, or `usize::MAX`.
    pub read_step: usize,
}

impl StepRow {
    pub fn new<B: SearchBackend>(context: &Context<'_, B>, candidate: Candidate) -> Self {
        let Candidate { key, estimate, unit_count, addresses, .. } = candidate;
        let space = context.get_space(key.0);
        let records = addresses.iter().map(|&address| space.get_extent(address, unit_count)).collect();
        Self {
            key,
            estimate,
            is_in_log: space.is_log(),
            is_mirrored: space.is_mirrored,
            records,
            read_step: usize::MAX,
        }
    }
}

/// Merges a traversal of the runs with the log.
pub(super) struct CandidateStream<'a, B> {
    context: &'a Context<'a, B>,
    cache: &'a mut TraversalCache,
    /// The query of `context`, or that with a complete mask.
    query: ScanQuery,
    pool: Pool,
    /// The rows of `pool`. That of a run has its candidate until it is taken.
    candidates: FxHashMap<RowKey, Option<Candidate>>,
    /// The largest lower bound of a candidate that the log may mask.
    max_masked_bound: Option<f32>,
    /// The index of the traversal in `cache`.
    traversal_index: Option<usize>,
    /// Only rows that may be within this squared distance are taken.
    pub limit: f32,
    /// For each step that was taken, the rows that the owners have returned up to it.
    pub reply_row_counts: Vec<usize>,
    pub work: SearchOutput,
}

impl<'a, B: SearchBackend> CandidateStream<'a, B> {
    pub fn new(context: &'a Context<'a, B>, cache: &'a mut TraversalCache) -> Self {
        let limit = context.request.distance_limit.unwrap_or(f32::INFINITY);
        let limit = convert_to_squared_distance(context.index.get_metric(), limit);
        let (query, pool) = (context.query.clone(), Pool::new(&context.query.parameters));
        let (candidates, max_masked_bound, traversal_index, reply_row_counts, work) = Default::default();
        Self {
            context,
            cache,
            query,
            pool,
            candidates,
            max_masked_bound,
            traversal_index,
            limit,
            reply_row_counts,
            work,
        }
    }

    /// Returns the rows that `step` adds to those of the step before, and their boundary.
    pub async fn take_step(&mut self, step: usize) -> Result<(Vec<StepRow>, Boundary), B::Error> {
        let (context, width) = (self.context, self.context.get_width(step));
        let mut index = self.merge_steps(step, step).await?;
        if self.needs_complete_mask(self.cache.0[index].1.steps[step].boundary, width) {
            (self.query.log_mask, self.query.is_mask_complete) =
                (LogMask::from_log(context.log).map(Into::into), true);
            (self.max_masked_bound, self.traversal_index) = (None, None);
            let uncertain_rows =
                self.pool.sort_rows().iter().filter(|row| row.estimate.rank_distance.is_infinite());
            uncertain_rows.for_each(|row| _ = self.candidates.remove(&row.key));
            self.pool.retain_rows(|row| row.rank_distance.is_finite());
            index = self.merge_steps(0, step).await?;
        }
        let steps = &self.cache.0[index].1.steps[..=step];
        self.reply_row_counts.push(steps.iter().map(|step| step.candidates.len()).sum());
        let found = &steps[step];
        // The ranks of an exhaustive search already include their errors.
        let padded_bound = (!self.query.parameters.is_exhaustive).then(|| {
            let run_bound = self.cache.0[index].1.compute_padded_bound(step);
            self.pool.find_padded_bound(width).min(run_bound).min(self.limit)
        });
        let (rows, mut boundary) =
            self.pool.take_candidates(step, width, found.boundary.bound.min(self.limit), padded_bound);
        if boundary.bound == self.limit {
            boundary.bound = f32::INFINITY;
        }
        boundary.merge(found.boundary);
        let find_candidate = |row: &PoolRow| match context.get_log_entry(row.key.0) {
            Some(entry) => Some(Candidate::new(entry.index.get_segment(), row, &context.query.parameters)),
            None => self.candidates.get_mut(&row.key)?.take(),
        };
        let rows = rows.iter().filter_map(find_candidate).map(|row| StepRow::new(context, row)).collect();
        Ok((rows, boundary))
    }

    /// Also drops the cached traversals.
    pub fn release_candidates(self) {
        self.cache.0.clear();
    }

    /// Returns whether the log leaves too few of the candidates within `boundary`.
    fn needs_complete_mask(&mut self, boundary: Boundary, width: usize) -> bool {
        let Some(masked_bound) = self
            .max_masked_bound
            .filter(|_| Boundary { tight_bound: f32::INFINITY, ..boundary } != Boundary::default())
        else {
            return false;
        };
        let rows =
            self.pool.sort_rows().iter().map(|row| row.estimate).filter(|row| row.rank_distance.is_finite());
        let near_count = rows.clone().filter(|row| row.rank_distance <= boundary.bound).count();
        // Only some of many duplicates are candidates, so masking those may hide others that are live.
        boundary.tie_bound.min(boundary.copy_bound) <= masked_bound
            || (near_count as f32) < (1.0 - self.query.parameters.min_hop_share) * width as f32
            || rows.filter(|row| row.lower_bound <= boundary.bound).count() < width
    }

    /// Adds the steps from `first_step` to `last_step` to the pool, and returns the index of their traversal.
    async fn merge_steps(&mut self, first_step: usize, last_step: usize) -> Result<usize, B::Error> {
        let (index, log) = (self.resume_traversal(last_step).await?, self.context.log);
        for row in
            self.cache.0[index].1.steps[first_step..=last_step].iter().flat_map(|step| &step.candidates)
        {
            let mut estimate = row.estimate;
            if !self.query.is_mask_complete
                && row.id.as_ref().map_or_else(|&hash| log.may_mask(hash), |id| log.masks(id))
            {
                // Noisy copies with one code key share their distance, but not their lower bound.
                let bound = if estimate.noise.is_copy() { estimate.distance } else { estimate.lower_bound };
                self.max_masked_bound = Some(bound.max(self.max_masked_bound.unwrap_or(f32::MIN)));
                if row.id.is_ok() {
                    continue;
                }
                // The hashes may collide. So the row is read, since its record has the id, but it counts in no bound.
                estimate.rank_distance = f32::INFINITY;
            }
            self.candidates.entry(row.key).or_insert_with(|| {
                self.pool.insert_row(row.key, estimate);
                Some(Candidate { estimate, ..row.clone() })
            });
        }
        Ok(index)
    }

    /// Returns the index of a traversal that has `step`, and adds the log's rows within its bounds to the pool.
    async fn resume_traversal(&mut self, step: usize) -> Result<usize, B::Error> {
        let last_step = match self.traversal_index {
            Some(index) if step < self.cache.0[index].1.steps.len() => return Ok(index),
            Some(index) => {
                // A plan that reads all current candidates is about as wide as they are many. But the replies can grow
                // in proportion to the width.
                let row_count = self.candidates.len();
                let max_growth = (self.query.parameters.get_max_rescan_row_count() / row_count.max(1)).max(2);
                let last_step =
                    find_step((2 * row_count).min(get_step_width(step).saturating_mul(max_growth))).max(step);
                // The replies of concurrent searches must not arrive before their memory is reserved.
                let growth = self.sum_capacities(last_step + 1)
                    / self.sum_capacities(self.cache.0[index].1.steps.len());
                let expected_count = (growth * row_count as f32) as usize;
                let max_row_count = self.query.parameters.get_max_rescan_row_count();
                reserve_memory(self.context, expected_count.min(max_row_count)).await?;
                last_step
            }
            None => self.context.last_step,
        };
        let index = self.cache.traverse_runs(self.context, &self.query, last_step.max(step) + 1).await?;
        let (_, runs, log_scan) = &mut self.cache.0[index];
        log_scan.extend(self.context).await?;
        self.work.alignment = runs.get_alignment();
        self.work.scan_stages += runs.work.scan_stages;
        self.work.segment_task_count += runs.work.segment_task_count;
        self.work.scanned_code_count += runs.work.scanned_code_count + log_scan.scanned_code_count;
        self.work.sign_scan_row_count += runs.work.sign_scan_row_count;
        let new_rows =
            log_scan.pool.sort_rows().iter().filter(|row| self.candidates.insert(row.key, None).is_none());
        new_rows.for_each(|row| self.pool.insert_row(row.key, row.estimate));
        let reply_row_count: usize = runs.steps.iter().map(|step| step.candidates.len()).sum();
        let row_count = reply_row_count + log_scan.pool.sort_rows().len();
        reserve_memory(self.context, row_count).await?;
        Ok(*self.traversal_index.insert(index))
    }

    /// Returns the most candidates that one segment returns in the first `step_count` steps.
    fn sum_capacities(&self, step_count: usize) -> f32 {
        let base_count = self.query.parameters.base_candidate_count;
        (0..step_count)
            .map(|step| compute_step_capacity(step, self.context.get_width(step), base_count) as f32)
            .sum()
    }
}

/// The first `base_candidate_count` candidates are exempt, so that a full memory pool refuses no ordinary search.
pub(super) async fn reserve_memory<B: SearchBackend>(
    context: &Context<'_, B>,
    candidate_count: usize,
) -> Result<(), B::Error> {
    let charged_count = candidate_count.saturating_sub(context.query.parameters.base_candidate_count);
    context.backend.reserve_candidate_memory(charged_count * BYTES_PER_CANDIDATE).await
}
