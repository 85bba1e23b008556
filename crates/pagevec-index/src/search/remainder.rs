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
/// A sample has this many tasks per gain that a stage must promise, so clusters of matches with that gain get as many.
const SAMPLES_PER_MIN_GAIN: f32 = 2.0;

/// How widely the tasks of one step have searched a segment. See [`TraversalStep`].
#[derive(Clone, Copy, Default)]
struct SegmentCoverage {
    group_count: u32,
    score_offset: f32,
    matches: SegmentMatches,
}

/// What the tasks of one step have searched.
#[derive(Default)]
pub(super) struct StepCoverage {
    segments: FxHashMap<SegmentKey, SegmentCoverage>,
    /// The [`FurtherStage::sample`] of the last stage.
    pub sample: Option<Sample>,
}

/// Segments that were drawn in proportion to their gains. Each has the weight of the gain that it represents in other segments.
pub(super) type Sample = Vec<(SegmentKey, f32)>;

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

/// The tasks of one step in a further stage.
pub(super) struct FurtherStage {
    pub tasks: Vec<FurtherTask>,
    /// It is set if `tasks` only measure the selectivity of the remainder.
    pub sample: Option<Sample>,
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
}

impl StepCoverage {
    /// Records a task on segment `key` that has reported `matches` for `step`.
    pub fn record_task(&mut self, key: SegmentKey, step: &TraversalStep, matches: SegmentMatches) {
        let (group_count, score_offset) = match matches.are_all_scanned {
            true => (u32::MAX, f32::MAX),
            false => (step.group_count, step.score_offset),
        };
        let coverage =
            self.segments.entry(key).or_insert(SegmentCoverage { group_count, score_offset, matches });
        coverage.group_count = coverage.group_count.max(group_count);
        coverage.score_offset = coverage.score_offset.max(score_offset);
        coverage.matches = matches;
    }

    pub fn count_segments(&self) -> usize {
        self.segments.len()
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
            let Some(coverage) = self.segments.get(&segment.key) else { continue };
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
        Self { segments, distances, coverage, result, densities, searched_row_counts, unsearched_row_counts }
    }

    /// Returns whether a further stage must follow. A sample in the last stage decides that, if there was one.
    pub fn needs_stage(&self, parameters: &SearchParameters) -> bool {
        let selectivity = self.estimate_comparable_selectivity().max(self.estimate_cluster_selectivity());
        self.justifies_stage(selectivity, parameters)
    }

    /// Returns the best `max_count` tasks. If only unseen clusters of matches justify them, it first returns a sample.
    pub fn plan_stage(&self, max_count: usize, parameters: &SearchParameters) -> FurtherStage {
        let comparable_selectivity = self.estimate_comparable_selectivity();
        // If the matches are clustered, any unsearched group can be one of their clusters.
        let selectivity = comparable_selectivity.max(self.result.local_selectivity);
        let mut tasks = self.list_further_tasks(selectivity, parameters);
        tasks.sort_by_key(|task| get_sort_key(-task.net_gain));
        let interval = compute_min_gain(parameters) / SAMPLES_PER_MIN_GAIN;
        if self.coverage.sample.is_none()
            && sum_gains(&tasks) < interval * max_count as f32
            && !self.justifies_stage(comparable_selectivity, parameters)
        {
            return draw_sample(tasks, interval);
        }
        tasks.truncate(max_count);
        FurtherStage { tasks, sample: None }
    }

    /// Returns whether the rows near the query are excluded, and further tasks would add enough neighbors for a stage, if the
    /// unsearched groups have `selectivity`.
    fn justifies_stage(&self, selectivity: f32, parameters: &SearchParameters) -> bool {
        let near_selectivity = self.compute_searched_selectivity(|density| density, f32::MIN_POSITIVE);
        (self.result.is_truncated || selectivity >= MIN_EXCLUSION_RATIO * near_selectivity)
            && sum_gains(&self.list_further_tasks(selectivity, parameters)) > compute_min_gain(parameters)
    }

    /// Returns the tasks that are worth their cost if the unsearched groups have `selectivity`.
    fn list_further_tasks(&self, selectivity: f32, parameters: &SearchParameters) -> Vec<FurtherTask> {
        let spread = (self.result.width as f32 / get_step_width(0) as f32).sqrt();
        let min_density = parameters.min_group_density / spread;
        let plan_task = |segment| self.plan_task(segment, selectivity, min_density, parameters);
        self.segments.iter().filter_map(plan_task).collect()
    }

    /// Returns the selectivity that clusters of matches can give the unsearched groups: the mean of the sample, in which the
    /// selectivity beside a match has the weight 1.
    fn estimate_cluster_selectivity(&self) -> f32 {
        let (mut total_weight, mut matching_weight) = (1.0, self.result.local_selectivity);
        for (key, weight) in self.coverage.sample.iter().flatten() {
            total_weight += weight;
            matching_weight += weight * self.coverage.segments[key].matches.selectivity;
        }
        matching_weight / total_weight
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
            let Some(coverage) = self.coverage.segments.get(&segment.key) else { continue };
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
        unsearched_selectivity: f32,
        min_density: f32,
        parameters: &SearchParameters,
    ) -> Option<FurtherTask> {
        let coverage = self.coverage.segments.get(&segment.key).copied().unwrap_or_default();
        let selectivity = unsearched_selectivity.max(coverage.matches.selectivity);
        let searched_selectivity = selectivity.min(coverage.matches.max_selectivity);
        let min_group_density = min_density / compute_filter_spread(unsearched_selectivity);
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

/// Returns the fraction of the neighbors that a further stage must promise.
fn compute_min_gain(parameters: &SearchParameters) -> f32 {
    MIN_GAIN_FRACTION * parameters.max_miss_share
}

fn sum_gains(tasks: &[FurtherTask]) -> f32 {
    tasks.iter().map(|task| task.net_gain).sum()
}

/// Systematic sampling: keeps one of `tasks` per `interval` of their cumulative gain.
fn draw_sample(mut tasks: Vec<FurtherTask>, interval: f32) -> FurtherStage {
    let mut position = 0.5;
    tasks.retain(|task| {
        position = f32::fract(position) + task.net_gain / interval;
        position >= 1.0
    });
    let sample = tasks.iter().map(|task| (task.key, (1.0 - task.net_gain / interval).max(0.0))).collect();
    FurtherStage { tasks, sample: Some(sample) }
}
