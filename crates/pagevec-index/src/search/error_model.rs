//! How many neighbors a read plan is expected to miss, given the exact distances that were read.

use rustc_hash::FxHashMap;

use super::SearchParameters;
use super::candidates::StepRow;
use super::math::{compute_normal_probability, get_sort_key};
use super::parameters::MAX_ERROR_MULTIPLE;
use super::pool::{Boundary, EXTRA_ROW_COUNT, RowEstimate};
use super::read_plan::{PlanStep, ReadPlan, compute_crowding};
use super::ties::compute_tie_tolerance;
use crate::Metric;

/// The reported errors are conservative for rows that are nearer than their centroid, as candidates are.
const ERROR_SCALE: f32 = 0.9;
/// The number of rows within a squared distance grows with about this power of it. So more rows are
/// underestimated than overestimated, which shifts the posterior by up to this many standard errors.
const DENSITY_EXPONENT: f32 = 12.0;
const MAX_PRIOR_SHIFT: f32 = 0.6;
/// A row is *unresolved* if it was read and proved to be beyond the answer by less than this fraction of its error.
const UNRESOLVED_ERROR_FRACTION: f32 = 0.5;
/// The bound is far too small if it is farther below the answer than this many read rows per neighbor are above it.
const DENSE_ROW_RATIO: usize = 2;
/// One row per neighbor suffices if those are within this fraction of the last squared distance, as near-duplicates are.
const MAX_NEAR_DUPLICATE_GAP_FRACTION: f32 = 0.01;
/// Tied copies have a standard deviation of up to 4 rounding tolerances, and the nearest of millions is 8 of those from
/// the farthest that a search returns. The recall check counts any larger difference as a miss.
const MAX_COPY_TOLERANCE_RATIO: f32 = 32.0;
/// Below this `min_hop_share`, as with a `recall_target` of 0.99, truncated distances need a bound beyond the cutoff.
const MAX_STRICT_HOP_SHARE: f32 = 0.15;

/// Returns the probability that a row with this estimate and standard error is within the squared distance `cutoff`.
#[inline]
pub(super) fn compute_probability(distance: f32, error: f32, cutoff: f32) -> f32 {
    let error = (ERROR_SCALE * error).max(f32::MIN_POSITIVE);
    let shift = (DENSITY_EXPONENT * error / cutoff.max(f32::MIN_POSITIVE)).min(MAX_PRIOR_SHIFT);
    compute_normal_probability((cutoff - distance) / error - shift)
}

/// What the exact distances of one step tell about the codes and the neighbors of a query.
pub(super) struct ErrorModel {
    /// The largest squared distance at which an unread row would enter the answer.
    pub cutoff: f32,
    /// The difference up to which a squared distance equals that of the last row.
    pub tie_tolerance: f32,
    pub width: usize,
    /// The [unresolved](UNRESOLVED_ERROR_FRACTION) rows per neighbor. From about 1 on, the order of the estimates is
    /// increasingly noise, and the plan has assumed too small a cutoff.
    unresolved_ratio: f32,
    /// By how much the bound may be below `cutoff`: by no more than [`DENSE_ROW_RATIO`] allows, or than the errors of the
    /// neighbors explain. Codes underestimate the distances of rows with an unusual spectrum by far more than their errors.
    max_bound_gap: f32,
    /// The factor by which the codes understate their errors.
    error_factor: f32,
    /// The exact squared distance and the reported error of each candidate that is in the answer, less duplicates.
    neighbors: Vec<(f32, f32)>,
    /// The exact squared distance of each code key that was read.
    code_distances: FxHashMap<(u32, u32), f32>,
    /// Whether equal code keys stand for equal vectors, as they do unless the search has seen a collision. Rows whose
    /// squared distances are subnormal always collide.
    trusts_code_keys: bool,
}

impl ErrorModel {
    /// Fits the model to `samples`, which pair estimates with exact squared distances. `last_distance` is that of the
    /// last row of a full answer, and `limit` that of the request.
    pub fn fit<'a>(
        samples: impl Iterator<Item = (&'a RowEstimate, f32)>,
        width: usize,
        last_distance: f32,
        limit: f32,
        metric: Metric,
        parameters: &SearchParameters,
    ) -> Self {
        let get_tolerance = |distance: f32| {
            if parameters.is_exhaustive { 0.0 } else { compute_tie_tolerance(metric, distance) }
        };
        let (mut copy_tolerance, mut unresolved_count, mut gaps) = (0f32, 0, Vec::new());
        let mut code_distances =
            FxHashMap::with_capacity_and_hasher(samples.size_hint().1.unwrap_or(0), Default::default());
        // Beside the measured errors, the reported ones have the weight of `width` rows.
        let (mut has_collision, mut variance_sum, mut neighbors) = (false, width as f32, Vec::new());
        for (estimate, distance) in samples {
            let first_distance = *code_distances.entry(estimate.get_code_key()).or_insert_with(|| {
                // Only an overestimate hides a neighbor, and the rows were selected for their underestimates.
                let excess = ((estimate.distance - distance) / estimate.error).clamp(0.0, MAX_ERROR_MULTIPLE);
                variance_sum += 2.0 * excess * excess;
                neighbors
                    .extend((distance <= last_distance.min(limit)).then_some((distance, estimate.error)));
                let gap = distance - last_distance;
                if gap > estimate.noise.tolerance + get_tolerance(distance) {
                    unresolved_count += usize::from(gap < UNRESOLVED_ERROR_FRACTION * estimate.error);
                    gaps.push(gap);
                }
                distance
            });
            has_collision |=
                !estimate.noise.is_copy() && (distance - first_distance).abs() > get_tolerance(distance);
            if (distance - last_distance).abs() <= estimate.noise.tolerance {
                copy_tolerance = copy_tolerance.max(estimate.noise.tolerance);
            }
        }
        gaps.sort_unstable_by(f32::total_cmp);
        let dense_gap =
            (gaps.get(width).filter(|&&gap| gap < MAX_NEAR_DUPLICATE_GAP_FRACTION * last_distance))
                .or(gaps.get(width.saturating_mul(DENSE_ROW_RATIO)));
        let mut errors = Vec::from_iter(neighbors.iter().map(|&(_, error)| error));
        errors.sort_unstable_by(f32::total_cmp);
        let explained_gap = errors.get(errors.len() / 2).map(|error| MAX_ERROR_MULTIPLE * error);
        Self {
            max_bound_gap: dense_gap.copied().into_iter().chain(explained_gap).fold(f32::INFINITY, f32::min),
            cutoff: if last_distance.is_finite() {
                last_distance - get_tolerance(last_distance)
            } else {
                limit
            },
            error_factor: (variance_sum / (width + code_distances.len()) as f32).max(1.0).sqrt(),
            tie_tolerance: if last_distance.is_finite() {
                get_tolerance(last_distance)
                    + copy_tolerance.min(MAX_COPY_TOLERANCE_RATIO * get_tolerance(last_distance))
            } else {
                0.0
            },
            unresolved_ratio: unresolved_count as f32 / width as f32,
            neighbors,
            width,
            code_distances,
            trusts_code_keys: !has_collision && !parameters.is_exhaustive && !last_distance.is_subnormal(),
        }
    }

    /// A further round doubles the latency, so only a clear miss starts one. If the distances are truncated or
    /// unresolved, most queries of a client miss, so a smaller one must.
    pub fn needs_resumption(&self, plan: &ReadPlan, step: usize, parameters: &SearchParameters) -> bool {
        let PlanStep { row_count, boundary, .. } = plan.steps[step];
        let mut crowding = compute_crowding(row_count, self.width);
        if !boundary.is_truncated {
            crowding = (self.unresolved_ratio * self.unresolved_ratio).clamp(1.0, crowding);
        }
        !self.is_sufficient(plan, step, parameters.min_hop_share / crowding, parameters)
    }

    /// Returns whether the step with `boundary` had no room for a row that may enter the answer.
    pub fn has_overflow(&self, Boundary { capacity_bound, tie_bound, .. }: Boundary) -> bool {
        let overflow_bound =
            if self.trusts_code_keys { capacity_bound } else { capacity_bound.min(tie_bound) };
        self.cutoff >= 0.0 && overflow_bound <= self.cutoff.min(f32::MAX)
    }

    /// Returns whether `step` of `plan` is expected to miss at most `max_miss_share` of the neighbors. An exhaustive search
    /// must read every row that its error bound does not rule out.
    pub fn is_sufficient(
        &self,
        plan: &ReadPlan,
        step: usize,
        max_miss_share: f32,
        parameters: &SearchParameters,
    ) -> bool {
        let PlanStep { row_count, boundary: boundary @ Boundary { bound, tight_bound, is_truncated, .. } } =
            plan.steps[step];
        let mut unread =
            plan.rows[..row_count].iter().filter(|row| row.read_step > step).map(|row| &row.estimate);
        if self.cutoff < 0.0 {
            return true;
        } else if self.has_overflow(boundary) {
            return false;
        } else if bound.is_infinite() && unread.clone().next().is_none() {
            return true;
        } else if self.cutoff.is_infinite() {
            return false;
        } else if parameters.is_exhaustive {
            return unread.all(|row| row.lower_bound > self.cutoff);
        } else if bound < self.cutoff
            && (tight_bound <= self.cutoff
                || self.cutoff - bound > self.max_bound_gap
                || (is_truncated && parameters.min_hop_share < MAX_STRICT_HOP_SHARE))
        {
            // Underestimates have set the bound, so rows with smaller errors may lie between it and the cutoff.
            return false;
        }
        // A neighbor is no candidate if its estimate is too far beyond the bound.
        let compute_risk = |&(distance, error): &(f32, f32)| {
            compute_normal_probability(
                ((distance - bound) / error - parameters.candidate_error_multiple) / self.error_factor,
            )
        };
        let mut allowance =
            max_miss_share * self.width as f32 - self.neighbors.iter().map(compute_risk).sum::<f32>();
        // Each step adds further noisy copies, which must not count against it once it reads enough of them.
        let mut copy_counts = FxHashMap::<_, usize>::default();
        let mut is_surplus_copy = |row: &RowEstimate| {
            row.noise.is_copy()
                && *copy_counts.entry(row.get_code_key()).and_modify(|count| *count += 1).or_insert(1)
                    > self.width
        };
        let read_rows = plan.rows[..row_count].iter().filter(|row| row.read_step <= step);
        read_rows.for_each(|row| _ = is_surplus_copy(&row.estimate));
        let mut nearer_count = 0.0;
        for row in unread.filter(|row| !is_surplus_copy(row)) {
            let is_trusted = self.trusts_code_keys || row.noise.is_copy();
            match self.code_distances.get(&row.get_code_key()).filter(|_| is_trusted) {
                Some(&distance) => allowance -= f32::from(distance + row.noise.tolerance <= self.cutoff),
                None => {
                    nearer_count +=
                        compute_probability(row.distance, self.error_factor * row.error, self.cutoff)
                }
            }
        }
        // The first count is too high where rows get denser with distance, and too low where all are about equally far.
        // The second is too high among few candidates.
        nearer_count *= if is_truncated { compute_crowding(row_count, self.neighbors.len()) } else { 1.0 };
        nearer_count <= allowance || self.extrapolate_miss_count(&plan.rows[..row_count], step) <= allowance
    }

    /// Returns by how many corrected errors `distance` exceeds the cutoff.
    fn standardize(&self, distance: f32, error: f32) -> f32 {
        (distance - self.cutoff) / (self.error_factor * error)
    }

    /// Estimates the neighbors among the `rows` that `step` does not read, by inverse probability weighting: a neighbor
    /// that was found stands for others at its distance whose estimates fell among those of the unread rows. That
    /// assumes nothing about the distribution of distances, which excluded rows truncate.
    fn extrapolate_miss_count(&self, rows: &[StepRow], step: usize) -> f32 {
        let score_row = |row: &StepRow| {
            (self.standardize(row.estimate.distance, row.estimate.error), row.read_step > step)
        };
        let mut scores: Vec<(f32, bool)> = rows.iter().map(score_row).collect();
        scores.sort_unstable_by_key(|&(score, is_unread)| (get_sort_key(score), is_unread));
        let compute_odds = |&(distance, error): &(f32, f32)| {
            let center = self.standardize(distance, error);
            let mut probability = f32::from(scores[0].1);
            for pair in scores.windows(2).filter(|pair| pair[0].1 != pair[1].1) {
                let tail = compute_normal_probability(center - 0.5 * (pair[0].0 + pair[1].0));
                probability += if pair[1].1 { tail } else { -tail };
            }
            probability / (1.0 - probability).max(f32::EPSILON)
        };
        let sample = self.neighbors.iter().step_by(self.neighbors.len().div_ceil(EXTRA_ROW_COUNT).max(1));
        match sample.len() {
            0 => f32::INFINITY,
            count => sample.map(compute_odds).sum::<f32>() * self.neighbors.len() as f32 / count as f32,
        }
    }
}
