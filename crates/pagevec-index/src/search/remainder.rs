//! Estimates the neighbors that the tasks of a step have missed because a filter or deletes exclude the rows near the
//! query. See `journal/excluded-neighborhoods.md`.
//!
//! The first stages [rank](super::density::estimate_densities) all groups, whether or not their rows can be returned. The
//! *remainder* uses no rank: a group's rows within the bound follow from its margin, whatever the nearer groups hold.

use pagevec_vector::{compute_dot_product, sum_terms};
use rustc_hash::FxHashMap;

use super::density::estimate_fractions_within_bound;
use super::descent::{Descent, ExpandedSegment};
use super::math::{compute_exponential, get_sort_key};
use super::parameters::{BLOCK_SCORE_PER_LEVEL, CALIBRATED_MISS_SHARE, LEVELS_PER_LOG_MISS};
use super::protocol::{StepMode, TraversalStep};
use super::router::{compute_score_offset, compute_task_cost};
use super::row_selection::SegmentMatches;
use super::selectivity::compute_filter_spread;
use super::steps::get_step_width;
use super::{SearchParameters, SegmentKey};

/// Searched groups stand for the unsearched ones if up to this many times their fraction of rows is within the bound.
const MAX_COMPARABLE_FRACTION_RATIO: f32 = 4.0;
/// The ranks are wrong if the unsearched groups may have this many times the selectivity of the rows within the bound.
const MIN_EXCLUSION_RATIO: f32 = 2.0;
/// The searched groups of a segment count as at most this fraction of the neighbors, or one row in the first step. If they
/// held more, their blocks would have been scanned at any score offset.
const MAX_SEARCHED_FRACTION: f32 = 0.1;
/// A further stage must promise this fraction of the neighbors that the read plan may miss.
const MIN_GAIN_FRACTION: f32 = 0.5;

/// How widely the tasks of one step have searched a segment. See [`TraversalStep`].
#[derive(Clone, Copy, Default)]
struct SegmentCoverage {
    group_count: u32,
    score_offset: f32,
    matches: SegmentMatches,
}

/// What the tasks of one step have searched.
#[derive(Default)]
pub(super) struct StepCoverage(FxHashMap<SegmentKey, SegmentCoverage>);

/// What the tasks up to one step have found.
#[derive(Clone, Copy)]
pub(super) struct StepResult {
    pub index: usize,
    pub width: usize,
    pub bound: f32,
    /// See [`is_truncated`](super::boost::is_truncated).
    pub is_truncated: bool,
    /// See [`compute_cosine_deviation`](super::row_selection::ScanStatistics::compute_cosine_deviation).
    pub cosine_deviation: f32,
    /// See [`compute_local_selectivity`](super::row_selection::ScanStatistics::compute_local_selectivity).
    pub local_selectivity: f32,
}

/// A task that searches a segment more widely than those before it.
pub(super) struct FurtherTask {
    pub key: SegmentKey,
    pub step: TraversalStep,
    /// The fraction of the neighbors that it is expected to add, less its cost.
    pub net_gain: f32,
}

/// The rows within the bound of one step, in the groups of a descent.
pub(super) struct Remainder<'a> {
    segments: &'a [ExpandedSegment],
    distances: &'a [f32],
    coverage: &'a StepCoverage,
    result: StepResult,
    /// The fraction of the neighbors per row of each group, if all of its rows can be returned.
    densities: Vec<f32>,
    /// The rows of each group are in one of these, and the other has 0.
    searched_row_counts: Vec<f32>,
    unsearched_row_counts: Vec<f32>,
    /// The fraction of the rows of an unsearched group that are assumed to match the filter.
    selectivity: f32,
}

impl StepCoverage {
    /// Records a task on segment `key` that has reported `matches` for `step`.
    pub fn record_task(&mut self, key: SegmentKey, step: &TraversalStep, matches: SegmentMatches) {
        let (group_count, score_offset) = match matches.are_all_scanned {
            true => (u32::MAX, f32::MAX),
            false => (step.group_count, step.score_offset),
        };
        let coverage = self.0.entry(key).or_insert(SegmentCoverage { group_count, score_offset, matches });
        coverage.group_count = coverage.group_count.max(group_count);
        coverage.score_offset = coverage.score_offset.max(score_offset);
        coverage.matches = matches;
    }

    pub fn count_segments(&self) -> usize {
        self.0.len()
    }

    /// Returns the `row_counts` of those groups of `segments` that a task has expanded, and 0 for the others. A task expands
    /// the groups with the smallest `distances`.
    fn count_searched_rows(
        &self,
        segments: &[ExpandedSegment],
        distances: &[f32],
        row_counts: &[f32],
    ) -> Vec<f32> {
        let (mut searched_row_counts, mut sort_keys) = (vec![0.0; distances.len()], Vec::new());
        for segment in segments {
            let Some(coverage) = self.0.get(&segment.key) else { continue };
            let keys = distances[segment.groups.clone()].iter().map(|&distance| get_sort_key(distance));
            let count = (coverage.group_count as usize).div_ceil(segment.group_stride);
            let mut last_key = i32::MAX;
            if count < keys.len() {
                sort_keys.clear();
                sort_keys.extend(keys.clone());
                last_key = *sort_keys.select_nth_unstable(count.saturating_sub(1)).1;
            }
            let groups = keys.zip(&row_counts[segment.groups.clone()]);
            for (searched_count, (key, &row_count)) in
                searched_row_counts[segment.groups.clone()].iter_mut().zip(groups)
            {
                *searched_count = if key <= last_key { row_count } else { 0.0 };
            }
        }
        searched_row_counts
    }
}

impl<'a> Remainder<'a> {
    /// Covers the first `segment_count` segments of `descent`. The tasks of `coverage` have found `result`.
    pub fn new(
        descent: &'a Descent,
        segment_count: usize,
        coverage: &'a StepCoverage,
        result: StepResult,
    ) -> Self {
        let segments = &descent.segments[..segment_count];
        let groups = ..segments.last().map_or(0, |segment| segment.groups.end);
        let (distances, row_counts) = (&descent.group_distances[groups], &descent.group_row_counts[groups]);
        let mut densities = estimate_fractions_within_bound(
            distances,
            &descent.group_radii,
            result.bound,
            result.cosine_deviation,
        );
        let inverse_width = 1.0 / result.width as f32;
        densities.iter_mut().for_each(|density| *density *= inverse_width);
        let searched_row_counts = coverage.count_searched_rows(segments, distances, row_counts);
        let unsearched_row_counts =
            row_counts.iter().zip(&searched_row_counts).map(|(total, searched)| total - searched).collect();
        let remainder = Self {
            segments,
            distances,
            coverage,
            result,
            densities,
            searched_row_counts,
            unsearched_row_counts,
            selectivity: 1.0,
        };
        // If the matches are clustered, any unsearched group can be one of their clusters.
        Self {
            selectivity: remainder.estimate_comparable_selectivity().max(result.local_selectivity),
            ..remainder
        }
    }

    /// Returns whether the rows near the query are excluded, and further tasks would add enough neighbors for a stage.
    pub fn needs_stage(&self, parameters: &SearchParameters) -> bool {
        let near_selectivity = self.compute_searched_selectivity(|density| density, f32::MIN_POSITIVE);
        let sum_gains = || self.list_further_tasks(parameters).iter().map(|task| task.net_gain).sum::<f32>();
        (self.result.is_truncated || self.selectivity >= MIN_EXCLUSION_RATIO * near_selectivity)
            && sum_gains() > MIN_GAIN_FRACTION * parameters.max_miss_share
    }

    /// Returns the tasks that are worth their cost.
    pub fn list_further_tasks(&self, parameters: &SearchParameters) -> Vec<FurtherTask> {
        let spread = (self.result.width as f32 / get_step_width(0) as f32).sqrt();
        let min_density = parameters.min_group_density / spread;
        self.segments.iter().filter_map(|segment| self.plan_task(segment, min_density, parameters)).collect()
    }

    /// Returns the selectivity of the searched groups that are about as far as the unsearched ones. Nearer groups say
    /// nothing about those, so without any it is 1.
    fn estimate_comparable_selectivity(&self) -> f32 {
        let (densities, row_counts) = (&self.densities, &self.unsearched_row_counts);
        let fraction = f32::MIN_POSITIVE + compute_dot_product(densities, row_counts);
        let weighted_density: f32 =
            sum_terms(densities, row_counts, |density, row_count| density * row_count * density);
        let max_density = MAX_COMPARABLE_FRACTION_RATIO * weighted_density / fraction;
        self.compute_searched_selectivity(|density| f32::from(density <= max_density), 1.0)
    }

    /// Returns the mean selectivity of the searched groups, each of whose rows has the weight `get_weight(density)`. A
    /// selectivity of 1 has `prior_weight`.
    fn compute_searched_selectivity(&self, get_weight: impl Fn(f32) -> f32, prior_weight: f32) -> f32 {
        let (mut total_weight, mut matching_weight) = (prior_weight, prior_weight);
        for segment in self.segments {
            let Some(coverage) = self.coverage.0.get(&segment.key) else { continue };
            let (densities, row_counts) =
                (&self.densities[segment.groups.clone()], &self.searched_row_counts[segment.groups.clone()]);
            let weight: f32 =
                sum_terms(densities, row_counts, |density, row_count| get_weight(density) * row_count);
            total_weight += weight;
            matching_weight += weight * coverage.matches.selectivity;
        }
        matching_weight / total_weight
    }

    /// A task has a gain only if it expands a further group, or raises the score offset by a level. So the stages end.
    fn plan_task(
        &self,
        segment: &ExpandedSegment,
        min_density: f32,
        parameters: &SearchParameters,
    ) -> Option<FurtherTask> {
        let coverage = self.coverage.0.get(&segment.key).copied().unwrap_or_default();
        let selectivity = self.selectivity.max(coverage.matches.selectivity);
        let searched_selectivity = selectivity.min(coverage.matches.max_selectivity);
        let min_group_density = min_density / compute_filter_spread(self.selectivity);
        let densities = &self.densities[segment.groups.clone()];
        let sum_dense_groups = |row_counts: &[f32], selectivity: f32| -> (f32, f32) {
            let row_counts = &row_counts[segment.groups.clone()];
            let count_rows = |density: f32, row_count: f32| {
                if density * selectivity >= min_group_density { row_count } else { 0.0 }
            };
            let compute_fraction =
                |density, row_count| density * selectivity * count_rows(density, row_count);
            (sum_terms(densities, row_counts, compute_fraction), sum_terms(densities, row_counts, count_rows))
        };
        let (searched_fraction, searched_row_count) =
            sum_dense_groups(&self.searched_row_counts, searched_selectivity);
        let (unsearched_fraction, unsearched_row_count) =
            sum_dense_groups(&self.unsearched_row_counts, selectivity);
        let row_count = searched_row_count + unsearched_row_count;
        let searched_fraction = MAX_SEARCHED_FRACTION.min(searched_fraction);
        let score_offset = compute_score_offset((searched_fraction + unsearched_fraction).min(1.0));
        let level_count = ((score_offset - coverage.score_offset) / BLOCK_SCORE_PER_LEVEL).max(0.0);
        let miss_share =
            CALIBRATED_MISS_SHARE * (compute_exponential(level_count / LEVELS_PER_LOG_MISS) - 1.0);
        let searched_gain = if level_count >= 1.0 { miss_share.min(1.0) * searched_fraction } else { 0.0 };
        let cost =
            min_group_density * row_count + min_density * compute_task_cost(segment, parameters.task_cost);
        let net_gain = unsearched_fraction + searched_gain - cost;
        (net_gain > 0.0).then(|| {
            let dense_groups = segment.groups.clone().filter(|&group| {
                let is_searched = self.searched_row_counts[group] > 0.0;
                self.densities[group] * if is_searched { searched_selectivity } else { selectivity }
                    >= min_group_density
            });
            let max_distance = dense_groups.map(|group| self.distances[group]).fold(f32::MIN, f32::max);
            let groups =
                self.distances[segment.groups.clone()].iter().filter(|&&distance| distance <= max_distance);
            let step = TraversalStep {
                index: self.result.index,
                score_offset,
                group_count: (groups.count() * segment.group_stride) as u32,
                selectivity,
                is_forced: false,
                mode: StepMode::Traversal,
            };
            FurtherTask { key: segment.key, step, net_gain }
        })
    }
}
