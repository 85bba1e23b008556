//! The coordinator's side of the traversal of the runs.
//!
//! *Entry* segments are searched first, until they give a step a bound. The other segments that are worth a task then
//! follow with that bound. One stage carries all steps whose bound is known, so steps add no round trips.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use super::boost::{compute_exclusion_excess, compute_extra_effort, find_probe_distance, is_truncated};
use super::context::Context;
use super::pool::{Pool, RowEstimate};
use super::protocol::{StepList, StepReply, TraversalStep, Work};
use super::router::Router;
use super::sign_scan::list_sign_scan_segments;
use super::{ScanQuery, SearchBackend, SearchOutput, SegmentKey};
use crate::RowId;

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
        let (index, pruner) = (context.index, context.index.create_pruner(query.get_filter()));
        if query.parameters.is_exhaustive {
            let may_match = |key: &SegmentKey| {
                pruner.may_match_segment(&index.get_runs()[key.0 as usize], key.1 as usize)
            };
            let tasks = index.list_segments().filter(may_match).map(|key| (key, Work::ScanAll)).collect();
            let replies = context.run_stage(query, tasks, &mut traversal.work).await?;
            traversal.merge_replies(replies);
        } else {
            traversal.run_stages(context, Router::new(index, &query.rotated, pruner)?, query.clone()).await?;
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
        mut router: Router<'_>,
        mut query: ScanQuery,
    ) -> Result<(), B::Error> {
        // The pool has the candidates of the entry segments, which guide the other segments.
        let (mut pool, mut sent_keys) = (Pool::new(&query.parameters), FxHashSet::default());
        let (mut step, mut pooled_count) = (0, 0);
        let mut sign_scan_segments = Vec::new();
        loop {
            let mut visits = Vec::new();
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
                        router.adapt_to_filter(statistics.compute_selectivity(), nearest.bound);
                    }
                }
                found.boundary.is_truncated = is_truncated(&query, statistics, &nearest);
                let extra_effort = compute_extra_effort(&query.parameters, statistics, &nearest);
                found.boundary.extra_effort = extra_effort;
                let rank = statistics.estimate_rank(nearest.width) * statistics.compute_selectivity();
                let probe_distance = find_probe_distance(&query, step, &nearest);
                let mut followers =
                    router.choose_followers(step, rank, extra_effort, probe_distance, &query.parameters);
                if step == 0 && statistics.needs_sign_scan == Some(true) {
                    sign_scan_segments = list_sign_scan_segments(context.index, &query);
                }
                if !sign_scan_segments.is_empty() {
                    router.add_sign_scans(step, &sign_scan_segments, &mut followers);
                }
                visits.extend(followers);
                (step, pooled_count) = (step + 1, 0);
            }
            if visits.is_empty() && step < self.steps.len() {
                visits = router.choose_entries(step..self.steps.len());
            }
            if visits.is_empty() {
                // The entry segments may have few of the excluded rows.
                for (found, step) in
                    self.steps.iter_mut().zip(&query.steps).filter(|(_, step)| step.bound.is_finite())
                {
                    found.boundary.is_truncated |=
                        compute_exclusion_excess(found.statistics.unwrap_or_default(), step.width) > 1.0;
                }
                return Ok(());
            }
            let mut tasks = BTreeMap::<SegmentKey, StepList<TraversalStep>>::new();
            visits.into_iter().for_each(|(key, step)| tasks.entry(key).or_default().push(step));
            let tasks = tasks.into_iter().map(|(key, steps)| (key, Work::Traverse(steps))).collect();
            let replies = context.run_stage(&query, tasks, &mut self.work).await?;
            self.merge_replies(replies);
        }
    }

    fn merge_replies(&mut self, replies: Vec<StepReply>) {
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
