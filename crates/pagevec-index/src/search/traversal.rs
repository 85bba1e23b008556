//! The coordinator's side of the traversal of the runs.
//!
//! *Entry* segments are searched first, until they give a step a bound. The other segments that are worth a task then
//! follow with that bound. One stage carries all steps whose bound is known, so steps add no round trips.
//! Further stages follow only if a filter or deletes have excluded the rows near the query.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join;
use rustc_hash::FxHashSet;

use super::boost::{compute_extra_effort, find_probe_distance, has_excess_exclusions, is_truncated};
use super::context::Context;
use super::pool::{Pool, RowEstimate};
use super::protocol::{StepMode, StepReply, Work};
use super::remainder::{StepCoverage, StepResult};
use super::router::{EntryResult, Router, Visit};
use super::row_selection::SegmentMatches;
use super::sign_scan::{list_sign_scan_segments, widen_reads_for_scattered_rows};
use super::{IndexView, ScanQuery, SearchBackend, SearchOutput, SegmentKey};
use crate::{FormatError, RowId};

/// Up to this [cost](IndexView::max_routing_cost), all routing takes about a millisecond and stays on the caller's thread.
const MAX_INLINE_ROUTING_COST: usize = 32_768;

/// What the runs yield in each step of a query.
#[derive(Debug)]
pub struct Traversal {
    pub(super) steps: Vec<StepReply>,
    /// Only the counts of scan work are set.
    pub work: SearchOutput,
}

impl Traversal {
    /// Runs the steps of `query`, which have only their widths.
    pub(super) async fn new<B: SearchBackend>(
        context: &Context<'_, B>,
        query: &ScanQuery,
    ) -> Result<Self, B::Error> {
        let mut traversal =
            Self { steps: vec![StepReply::default(); query.steps.len()], work: Default::default() };
        if query.parameters.is_exhaustive {
            let (index, pruner) = (context.index, context.index.create_pruner(query.get_filter()));
            let may_match = |key: &SegmentKey| {
                pruner.may_match_segment(&index.get_runs()[key.0 as usize], key.1 as usize)
            };
            let tasks = index.list_segments().filter(may_match).map(|key| (key, Work::ScanAll)).collect();
            let replies = context.run_stage(query, tasks, &mut traversal.work).await?;
            traversal.merge_replies(replies);
        } else {
            traversal.run_stages(context, query.clone()).await?;
            widen_reads_for_scattered_rows(query, &mut traversal.steps);
        }
        Ok(traversal)
    }

    /// Returns whether a candidate is known to have `id`.
    pub fn contains(&self, id: &RowId) -> bool {
        self.steps.iter().flat_map(|step| &step.candidates).any(|row| row.id.as_ref() == Ok(id))
    }

    /// Returns the [alignment](super::boost) of the query.
    pub fn get_alignment(&self) -> Option<f32> {
        self.steps[0].statistics.and_then(|statistics| statistics.alignment)
    }

    /// Returns the bound of `step`, plus the padding of the candidates within it.
    pub(super) fn compute_padded_bound(&self, step: usize) -> f32 {
        let bound = self.steps[step].boundary.bound;
        let rows = self.steps[..=step].iter().flat_map(|step| &step.candidates).map(|row| &row.estimate);
        rows.filter(|row| row.rank_distance <= bound)
            .map(RowEstimate::compute_padded_distance)
            .fold(bound, f32::max)
    }

    async fn run_stages<B: SearchBackend>(
        &mut self,
        context: &Context<'_, B>,
        mut query: ScanQuery,
    ) -> Result<(), B::Error> {
        // The pool has the candidates of the entry segments, which guide the other segments.
        let (mut pool, mut sent_keys) = (Pool::new(&query.parameters), FxHashSet::default());
        let (mut step, mut pooled_count) = (0, 0);
        let mut sign_scan_segments = Vec::new();
        let mut coverages = Vec::from_iter(self.steps.iter().map(|_| StepCoverage::default()));
        let (index, first_query, parameters) = (context.index.clone(), query.clone(), query.parameters);
        let (mut router, visits) = run_routing(context, move || {
            let mut router = create_router(&index, &first_query)?;
            let visits = router.choose_entries(0..first_query.steps.len());
            Ok::<_, FormatError>((router, visits))
        })
        .await?;
        // The followers of a filtered search depend on the selectivity that the entry measures.
        let expansion = async {
            if query.filter.is_some() {
                return router;
            }
            run_routing(context, move || {
                router.expand_for_followers(&parameters);
                router
            })
            .await
        };
        let (result, mut router) =
            join(self.run_visits(context, &query, visits, &mut coverages), expansion).await;
        result?;
        let mut segment_counts = Vec::new();
        loop {
            let mut entry_results = Vec::new();
            while let Some((found, scan_step)) = self.steps.get_mut(step).zip(query.steps.get_mut(step)) {
                found.candidates[pooled_count..]
                    .iter()
                    .for_each(|row| pool.insert_row(row.key, row.estimate));
                let nearest = pool.find_nearest_rows(scan_step.width);
                let new_rows = nearest.rows.iter().filter(|row| sent_keys.insert(row.key));
                scan_step.rows.extend(new_rows.map(|row| row.estimate));
                (scan_step.bound, found.boundary.bound) =
                    (nearest.bound, found.boundary.bound.min(nearest.bound));
                if nearest.bound.is_infinite() {
                    pooled_count = found.candidates.len();
                    break;
                }
                let mut statistics = found.statistics.unwrap_or_default();
                if query.filter.is_some() {
                    // An entry segment without a match reports nothing.
                    statistics.covered_row_count +=
                        router.count_entry_rows().saturating_sub(statistics.segment_row_count);
                    if step == 0 {
                        router.adapt_to_filter(statistics.compute_selectivity());
                    }
                }
                found.boundary.is_truncated = is_truncated(&query, statistics, &nearest);
                let extra_effort = compute_extra_effort(&query.parameters, statistics, &nearest);
                found.boundary.extra_effort = extra_effort;
                let rank = statistics.estimate_rank(nearest.width) * statistics.compute_selectivity();
                let probe_distance = find_probe_distance(&query, step, &nearest);
                entry_results.push(EntryResult { step, rank, extra_effort, probe_distance });
                if step == 0 && statistics.needs_sign_scan == Some(true) {
                    sign_scan_segments = list_sign_scan_segments(context.index, &query);
                }
                (step, pooled_count) = (step + 1, 0);
            }
            let (unbounded_steps, mut visits) = (step..self.steps.len(), Vec::new());
            if !entry_results.is_empty() || !unbounded_steps.is_empty() {
                (router, visits, segment_counts, sign_scan_segments) = run_routing(context, move || {
                    for entry_result in entry_results {
                        let mut followers = router.choose_followers(entry_result, &parameters);
                        if !sign_scan_segments.is_empty() {
                            router.add_sign_scans(entry_result.step, &sign_scan_segments, &mut followers);
                        }
                        visits.extend(followers);
                        segment_counts.push(router.count_expanded_segments());
                    }
                    if visits.is_empty() && !unbounded_steps.is_empty() {
                        visits = router.choose_entries(unbounded_steps);
                    }
                    (router, visits, segment_counts, sign_scan_segments)
                })
                .await;
            }
            if visits.is_empty() {
                // The entry segments may have few of the excluded rows.
                for (index, step) in query.steps.iter().enumerate().filter(|(_, step)| step.bound.is_finite())
                {
                    let rows = self.steps[..=index].iter().flat_map(|found| &found.candidates);
                    let match_count = rows.filter(|row| row.estimate.rank_distance <= step.bound).count();
                    let found = &mut self.steps[index];
                    found.boundary.is_truncated |=
                        has_excess_exclusions(found.statistics.unwrap_or_default(), step.width, match_count);
                }
                return self.search_remainder(context, router, &query, coverages, segment_counts).await;
            }
            self.run_visits(context, &query, visits, &mut coverages).await?;
        }
    }

    /// Adds stages while the [remainder](super::remainder) of a step holds too many of its neighbors. `router` had expanded
    /// `segment_counts` after each step that has a bound.
    async fn search_remainder<B: SearchBackend>(
        &mut self,
        context: &Context<'_, B>,
        mut router: Router,
        query: &ScanQuery,
        mut coverages: Vec<StepCoverage>,
        segment_counts: Vec<usize>,
    ) -> Result<(), B::Error> {
        let mut open_steps = BTreeMap::from_iter(segment_counts.into_iter().enumerate());
        open_steps.retain(|&step, _| query.filter.is_some() || self.steps[step].boundary.is_truncated);
        while let Some((&last_step, _)) = open_steps.last_key_value() {
            let (stage_query, results) =
                self.create_further_query(query, last_step, context.index.get_dimension());
            let (index, query, mut visits) = (context.index.clone(), query.clone(), Vec::new());
            (router, visits, coverages, open_steps) = run_routing(context, move || {
                open_steps.retain(|&step, &mut segment_count| {
                    router
                        .estimate_remainder(segment_count, &coverages[step], results[step])
                        .needs_stage(&query.parameters)
                });
                if !open_steps.is_empty() {
                    // The expansions for later steps must not affect earlier ones, so each stage has a new router.
                    router = create_router(&index, &query)?;
                }
                open_steps.retain(|&step, segment_count| {
                    let previous_count = visits.len();
                    visits.extend(router.choose_further_visits(
                        &mut coverages[step],
                        results[step],
                        &query.parameters,
                    ));
                    *segment_count = router.count_expanded_segments();
                    visits.len() > previous_count
                });
                Ok::<_, FormatError>((router, visits, coverages, open_steps))
            })
            .await?;
            if open_steps.is_empty() {
                break;
            }
            self.run_visits(context, &stage_query, visits, &mut coverages).await?;
            // A task repeats the candidates of earlier ones on its segment.
            let mut keys = FxHashSet::default();
            self.steps.iter_mut().for_each(|step| step.candidates.retain(|row| keys.insert(row.key)));
        }
        Ok(())
    }

    /// Returns `query` with the bounds and rows of all tasks so far, and the result of each step up to `last_step`.
    fn create_further_query(
        &self,
        query: &ScanQuery,
        last_step: usize,
        dimension: usize,
    ) -> (ScanQuery, Vec<StepResult>) {
        let mut query = query.with_widths(query.steps[..=last_step].iter().map(|step| step.width));
        let (mut pool, mut sent_keys) = (Pool::new(&query.parameters), FxHashSet::default());
        let mut results = Vec::new();
        for (index, (found, scan_step)) in self.steps.iter().zip(&mut query.steps).enumerate() {
            found.candidates.iter().for_each(|row| pool.insert_row(row.key, row.estimate));
            let nearest = pool.find_nearest_rows(scan_step.width);
            let new_rows = nearest.rows.iter().filter(|row| sent_keys.insert(row.key));
            (*scan_step.rows, scan_step.row_keys) = new_rows.map(|row| (row.estimate, row.key)).unzip();
            scan_step.bound = nearest.bound;
            results.push(StepResult {
                index,
                width: scan_step.width,
                bound: nearest.bound,
                is_truncated: found.boundary.is_truncated,
                cosine_deviation: self.steps[0]
                    .statistics
                    .unwrap_or_default()
                    .compute_cosine_deviation(dimension),
                local_selectivity: found.statistics.unwrap_or_default().compute_local_selectivity(),
            });
        }
        (query, results)
    }

    /// Runs one stage of `visits`, and records them in the `coverages` of their steps.
    async fn run_visits<B: SearchBackend>(
        &mut self,
        context: &Context<'_, B>,
        query: &ScanQuery,
        mut visits: Vec<Visit>,
        coverages: &mut [StepCoverage],
    ) -> Result<(), B::Error> {
        visits.sort_unstable_by_key(|(key, step)| (*key, step.index));
        let has_same_segment = |left: &Visit, right: &Visit| left.0 == right.0;
        let create_task =
            |visits: &[Visit]| (visits[0].0, Work::Traverse(visits.iter().map(|visit| visit.1).collect()));
        let tasks = visits.chunk_by(has_same_segment).map(create_task).collect();
        let replies = context.run_tasks(query, tasks, &mut self.work).await?;
        for (reply, visits) in replies.into_iter().zip(visits.chunk_by(has_same_segment)) {
            for (position, step) in visits
                .iter()
                .map(|visit| &visit.1)
                .enumerate()
                .filter(|(_, step)| step.mode != StepMode::SignScan)
            {
                // A segment without a match reports no step.
                let statistics = reply.steps.get(position).and_then(|step| step.statistics);
                let matches = statistics
                    .map_or(SegmentMatches::from_complete_scan(0.0), |statistics| statistics.segment_matches);
                coverages[step.index].record_task(reply.key, step, matches);
            }
            self.merge_replies(reply.steps);
        }
        Ok(())
    }

    fn merge_replies(&mut self, replies: impl IntoIterator<Item = StepReply>) {
        for StepReply { index, candidates, boundary, statistics } in replies {
            let step = &mut self.steps[index];
            step.candidates.extend(candidates);
            step.boundary.merge(boundary);
            statistics
                .into_iter()
                .for_each(|statistics| step.statistics.get_or_insert_default().merge(statistics));
        }
    }
}

fn create_router(index: &Arc<IndexView>, query: &ScanQuery) -> Result<Router, FormatError> {
    Router::new(index, &query.rotated, index.create_pruner(query.get_filter()))
}

/// Runs `work` of the router. In a large index it would delay the other queries of the caller's thread.
async fn run_routing<B: SearchBackend, T: Send + 'static>(
    context: &Context<'_, B>,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    match context.index.max_routing_cost <= MAX_INLINE_ROUTING_COST {
        true => work(),
        false => context.backend.compute(work).await,
    }
}
