//! Which candidates each step reads. A step's ranges contain those of the step before.

use rustc_hash::FxHashSet;

use super::SearchParameters;
use super::candidates::StepRow;
use super::error_model::compute_probability;
use super::math::get_sort_key;
use super::parameters::MAX_ERROR_MULTIPLE;
use super::pool::{Boundary, RowEstimate};
use super::range_cover::{CoverItem, RangeCover, ReadProfile, find_range, remove_nested_ranges};
use super::steps::{find_step, get_step_width};
use crate::Extent;

/// A candidate is imprecise if its error exceeds that of each of the best candidates by this factor.
const IMPRECISE_ERROR_RATIO: f32 = 4.0;
/// Few ordinary queries have more candidates per neighbor.
const USUAL_CANDIDATE_RATIO: f32 = 2.5;
const UNRESOLVED_CANDIDATE_RATIO: usize = 9;
const MAX_CROWDING: f32 = 6.0;

pub(super) struct PlanStep {
    /// The number of leading rows of the plan that are candidates in this step.
    pub row_count: usize,
    pub boundary: Boundary,
}

#[derive(Default)]
pub(super) struct ReadPlan {
    pub rows: Vec<StepRow>,
    pub steps: Vec<PlanStep>,
    /// Those of the last step, disjoint and ascending.
    pub ranges: Vec<Extent>,
    /// The number of steps that were read.
    pub read_step_count: usize,
}

/// Returns 1 for a usual `row_count` of candidates, and more if the codes can hardly tell the `width` nearest from the
/// others. Such a query has low recall in one round. It reads more and longer ranges.
pub(super) fn compute_crowding(row_count: usize, width: usize) -> f32 {
    let ratio = row_count as f32 / (USUAL_CANDIDATE_RATIO * width as f32);
    (ratio * ratio).clamp(1.0, MAX_CROWDING)
}

impl ReadPlan {
    /// Appends the step for the `width` nearest rows, whose candidates have been appended to `rows`.
    pub fn add_step(self, width: usize, boundary: Boundary, parameters: &SearchParameters) -> Self {
        // An exhaustive search needs every candidate.
        let row_count = if parameters.is_exhaustive { self.rows.len().max(width) } else { width };
        let probabilities = self.compute_probabilities(row_count);
        // The answer must be full even if the log masks every row that it may mask.
        let spare_count = self.list_live_rows().count().saturating_sub(row_count);
        // Without dearer bytes, a wide search would read most of the rows near the query several times over.
        let byte_factor = width as f32 / get_step_width(0) as f32 / compute_crowding(self.rows.len(), width);
        self.cover_step(width, boundary, &probabilities, spare_count, byte_factor.sqrt(), parameters)
    }

    /// Like [`Self::add_step`], with the probability that each row is in the answer. At most `spare_count` stay unread,
    /// and `byte_factor` multiplies the cost of a byte.
    pub fn cover_step(
        mut self,
        width: usize,
        boundary: Boundary,
        probabilities: &[f32],
        spare_count: usize,
        byte_factor: f32,
        parameters: &SearchParameters,
    ) -> Self {
        let unread = self.mark_read_rows((0..self.rows.len()).collect());
        let old_count = self.ranges.len();
        let byte_cost = byte_factor * parameters.read_cost / parameters.bytes_per_read;
        let mirrored_rows = self.rows.iter().filter(|row| row.is_mirrored && row.read_step != usize::MAX);
        let mirrored_ids = FxHashSet::from_iter(mirrored_rows.map(|row| row.records[0].artifact_id));
        // An old range is worth what it costs, so a range that contains it pays only for the added bytes.
        let old_items = self.ranges.iter().map(|range| {
            let profile = ReadProfile::new(mirrored_ids.contains(&range.artifact_id), parameters);
            let value = profile.cost_fraction * (parameters.read_cost + byte_cost * range.length as f32);
            CoverItem { value, extents: std::slice::from_ref(range), profile }
        });
        let new_items = unread.iter().map(|&index| CoverItem {
            value: probabilities[index],
            extents: &self.rows[index].records,
            profile: ReadProfile::new(self.rows[index].is_mirrored, parameters),
        });
        let mut cover = RangeCover::new(old_items.chain(new_items), byte_cost);
        let (mut miss_count, mut unread_count) =
            (cover.values[old_count..].iter().sum::<f32>(), unread.len());
        loop {
            let is_required =
                unread_count > spare_count || miss_count > parameters.max_miss_share * width as f32;
            let count_row = |item, value| {
                if item >= old_count {
                    (miss_count, unread_count) = (miss_count - value, unread_count - 1);
                }
            };
            match cover.take_best_range(count_row) {
                Some((range, gain)) if is_required || gain >= parameters.read_cost => self.ranges.push(range),
                _ => break,
            }
        }
        remove_nested_ranges(&mut self.ranges);
        self.mark_read_rows(unread);
        self.steps.push(PlanStep { row_count: self.rows.len(), boundary });
        self
    }

    /// Returns the first step that is worth reading for the `width` rows of `step`. With truncated distances and very
    /// many candidates, a round that does not read most of them is certain to need another.
    pub fn find_first_useful_step(&self, step: usize, width: usize) -> usize {
        let PlanStep { row_count, boundary, .. } = self.steps[step];
        let is_unresolved = boundary.is_truncated && row_count / UNRESOLVED_CANDIDATE_RATIO >= width;
        if is_unresolved { find_step(row_count) } else { step }
    }

    /// Returns the number of rows that `step` reads and that are certainly within the squared distance `cutoff`.
    pub fn count_certain_rows(&self, step: usize, cutoff: f32) -> usize {
        let rows = self.rows.iter().filter(|row| row.read_step <= step).map(|row| &row.estimate);
        rows.filter(|row| row.rank_distance + MAX_ERROR_MULTIPLE * row.error < cutoff).count()
    }

    /// Returns the estimates of the rows that the log cannot mask.
    fn list_live_rows(&self) -> impl Iterator<Item = &RowEstimate> {
        self.rows.iter().map(|row| &row.estimate).filter(|row| row.rank_distance.is_finite())
    }

    /// Marks those of the rows at `indexes` that are in `ranges`, and returns the unread ones.
    fn mark_read_rows(&mut self, mut indexes: Vec<usize>) -> Vec<usize> {
        let step = self.steps.len();
        indexes.retain(|&index| {
            let row = &mut self.rows[index];
            let find_copy = || row.records.iter().find_map(|record| find_range(&self.ranges, record));
            if let Some(range) = (row.read_step > step).then(find_copy).flatten() {
                row.read_step = step;
                if step == 0 {
                    // The first step scores its ranges as a whole, for their incidental rows.
                    row.records = self.ranges[range..=range].into();
                }
            }
            row.read_step > step
        });
        indexes
    }

    /// Returns the probability that each row is among the `width` nearest.
    fn compute_probabilities(&self, width: usize) -> Vec<f32> {
        let (cutoff, crowding) = (self.find_cutoff(width), compute_crowding(self.rows.len(), width));
        let cutoff_error = self.list_live_rows().take(width).map(|row| row.error).sum::<f32>() / width as f32;
        let compute_value = |row: &StepRow| {
            // The estimate of a row of a small write is far more precise than the cutoff.
            let error = row.estimate.error.max(if row.is_in_log { cutoff_error } else { 0.0 });
            // The recall check calibrates the effort on runs only, and their ranges also yield incidental rows.
            let factor = if row.is_in_log { MAX_CROWDING } else { crowding }.sqrt();
            f32::EPSILON.max(factor * compute_probability(row.estimate.distance, error, cutoff)).min(1.0)
        };
        let mut probabilities: Vec<f32> = self.rows.iter().map(compute_value).collect();
        if self.steps.is_empty() {
            self.list_redundant_log_rows(width).for_each(|index| probabilities[index] = f32::EPSILON);
        }
        probabilities
    }

    /// Returns the squared distance within which `width` rows are expected.
    fn find_cutoff(&self, width: usize) -> f32 {
        let mut rows: Vec<(f32, f32)> = self.list_live_rows().map(|row| (row.distance, row.error)).collect();
        if rows.len() <= width {
            return f32::INFINITY;
        }
        // The probabilities of imprecise candidates are far too high. They would displace the precise ones.
        rows.sort_by_key(|&(distance, error)| get_sort_key(distance + 3.0 * error));
        let max_error = IMPRECISE_ERROR_RATIO * rows[..width].iter().map(|row| row.1).fold(0.0, f32::max);
        rows.retain(|&(_, error)| error <= max_error);
        let mut low = rows.iter().map(|(distance, error)| distance - 3.0 * error).fold(f32::MAX, f32::min);
        let mut high = rows.iter().map(|(distance, error)| distance + 3.0 * error).fold(f32::MIN, f32::max);
        let mut probabilities = vec![0.0; rows.len()];
        for _ in 0..f32::MANTISSA_DIGITS {
            let cutoff = 0.5 * low + 0.5 * high;
            probabilities
                .iter_mut()
                .zip(&rows)
                .for_each(|(value, row)| *value = compute_probability(row.0, row.1, cutoff));
            let excess = probabilities.iter().sum::<f32>() / width as f32 - 1.0;
            if excess.abs() < 0.005 {
                break;
            }
            *(if excess > 0.0 { &mut high } else { &mut low }) = cutoff;
        }
        0.5 * low + 0.5 * high
    }

    /// Returns the log rows that repeat an earlier one, and may equal `width` duplicates in the runs. Each would cost a
    /// read. If that earlier row proves nearer than those, a later step reads them.
    fn list_redundant_log_rows(&self, width: usize) -> impl Iterator<Item = usize> {
        let are_tied =
            |left: &StepRow, right: &StepRow| left.estimate.get_code_key() == right.estimate.get_code_key();
        let run_ties: Vec<_> =
            self.rows.chunk_by(are_tied).filter(|rows| rows.len() >= width && !rows[0].is_in_log).collect();
        (1..self.rows.len()).filter(move |&index| {
            let row = &self.rows[index];
            let may_equal = |other: &RowEstimate| {
                (other.distance - row.estimate.distance).abs() <= 3.0 * (other.error + row.estimate.error)
            };
            row.is_in_log
                && !row.estimate.noise.is_copy()
                && are_tied(&self.rows[index - 1], row)
                && run_ties.iter().any(|rows| may_equal(&rows[0].estimate))
        })
    }
}
