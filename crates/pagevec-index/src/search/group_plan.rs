//! One read plan for the nearest rows under a limit per group. See `journal/group-limits.md`.
//!
//! A row is in the answer if it is within two thresholds: that of its group, and the cutoff of the whole answer. So most
//! rows of a near group are not worth a read. Steps are nested as in an ordinary search, so pages are disjoint.

use pagevec_vector::convert_to_squared_distance;
use rustc_hash::{FxHashMap, FxHashSet};

use super::error_model::compute_probability;
use super::look_ahead::FILTER_READ_EFFORT;
use super::math::{compute_normal_probability, get_sort_key};
use super::parameters::MAX_ERROR_MULTIPLE;
use super::pool::{Boundary, RowEstimate};
use super::protocol::RowKey;
use super::read_plan::{ReadPlan, compute_crowding};
use super::rerank::Reranker;
use super::steps::get_step_width;
use super::{EstimatedRow, Estimates, SearchBackend, SearchOutput, SearchParameters};

/// A row with a lower probability does not enter the plan.
const MIN_PROBABILITY: f32 = 1e-3;
/// A step fails if more than this fraction of its rows is expected to be wrong. That estimate is several times too high.
const MAX_MISS_FRACTION: f32 = 0.2;
/// It also fails if more than this fraction is expected to be among the rows that are no candidates.
const MAX_UNLISTED_FRACTION: f32 = 0.05;
/// The cost of a byte rises with the width, since the gaps between near groups hold only rows that the limit discards. At
/// this factor, about 64 KB cost as much as a read.
const MAX_BYTE_FACTOR: f32 = 32.0;
const BISECTION_STEP_COUNT: usize = 16;

struct Group {
    /// The most rows that the answer may have.
    capacity: usize,
    /// Its [`Estimates::bound`] when later traversals began to exclude it, or infinity.
    bound: f32,
}

/// The rows that the traversals had found when a step was added.
#[derive(Clone, Copy)]
struct Step {
    row_count: usize,
    bound: f32,
}

/// The candidates of several traversals, each with its group. Later traversals can exclude groups.
#[derive(Default)]
pub struct GroupCandidates {
    groups: Vec<Group>,
    /// With their indexes into `groups`.
    rows: Vec<(EstimatedRow, usize)>,
    row_indexes: FxHashMap<RowKey, usize>,
    /// The largest [`Estimates::bound`] so far.
    bound: Option<f32>,
    steps: Vec<Step>,
}

/// Returns the squared distance within which `count` of `rows` are expected. Each counts only up to its own threshold.
fn find_threshold(rows: &[(&RowEstimate, f32)], count: usize) -> f32 {
    let count_rows = |distance: f32| -> f32 {
        rows.iter().map(|(row, threshold)| compute_row_probability(row, distance.min(*threshold))).sum()
    };
    if count_rows(f32::INFINITY) < count as f32 + 0.5 {
        return f32::INFINITY;
    }
    let mut low = rows.iter().map(|(row, _)| row.distance - 3.0 * row.error).fold(f32::MAX, f32::min);
    let mut high = rows.iter().map(|(row, _)| row.distance + 3.0 * row.error).fold(f32::MIN, f32::max);
    for _ in 0..BISECTION_STEP_COUNT {
        let middle = 0.5 * low + 0.5 * high;
        *(if count_rows(middle) >= count as f32 { &mut high } else { &mut low }) = middle;
    }
    high
}

fn compute_row_probability(row: &RowEstimate, threshold: f32) -> f32 {
    if threshold.is_infinite() { 1.0 } else { compute_probability(row.distance, row.error, threshold) }
}

impl GroupCandidates {
    /// Returns the index of a new group, of which the answer may have `capacity` rows.
    pub fn add_group(&mut self, capacity: usize) -> usize {
        self.groups.push(Group { capacity, bound: f32::INFINITY });
        self.groups.len() - 1
    }

    /// Adds a traversal of all groups that are not excluded. `group_indexes` has that of each row.
    pub fn add_estimates(&mut self, estimates: Estimates, group_indexes: Vec<usize>) {
        self.bound = Some(self.bound.map_or(estimates.bound, |bound| bound.max(estimates.bound)));
        for (row, group_index) in estimates.rows.into_iter().zip(group_indexes) {
            self.row_indexes.entry(row.candidate.key).or_insert_with(|| {
                self.rows.push((row, group_index));
                self.rows.len() - 1
            });
        }
    }

    /// Records that later traversals omit a group.
    pub fn exclude_group(&mut self, group_index: usize) {
        self.groups[group_index].bound = self.bound.expect("a traversal has found the group");
    }

    /// Returns the number of rows that the next step looks for.
    pub fn get_next_width(&self) -> usize {
        get_step_width(self.steps.len())
    }

    /// Returns the number of rows that the steps look for.
    pub fn get_planned_width(&self) -> usize {
        self.steps.len().checked_sub(1).map_or(0, get_step_width)
    }

    /// Appends the step for [`Self::get_next_width`] rows, unless the traversals have left out rows within the squared
    /// distance `cutoff`. Returns whether it has.
    pub fn add_step(&mut self, cutoff: f32) -> bool {
        let bound = self.bound.filter(|&bound| cutoff <= bound);
        self.steps.extend(bound.map(|bound| Step { row_count: self.rows.len(), bound }));
        bound.is_some()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.rows.len() * (size_of::<(EstimatedRow, usize)>() + size_of::<(RowKey, usize)>())
    }

    /// Returns the first `width` of the ascending `row_indexes` that the groups have room for.
    fn admit_rows(&self, row_indexes: impl Iterator<Item = usize>, width: usize) -> Vec<usize> {
        let mut counts = vec![0; self.groups.len()];
        let is_admitted = |&index: &usize| {
            let (_, group_index) = self.rows[index];
            counts[group_index] += 1;
            counts[group_index] <= self.groups[group_index].capacity
        };
        row_indexes.filter(is_admitted).take(width).collect()
    }

    /// Returns the value of reading each row of `step`, which is about its probability of being among the `width` rows,
    /// and the [crowding](compute_crowding) of the admitted rows.
    fn compute_values(&self, step: Step, width: usize, min_leader_value: f32) -> (Vec<f32>, f32) {
        let rows = &self.rows[..step.row_count];
        let get_estimate = |index: usize| &rows[index].0.candidate.estimate;
        let mut live_indexes = Vec::from_iter((0..rows.len()).filter(|&index| rows[index].0.is_live()));
        live_indexes.sort_by_key(|&index| get_sort_key(get_estimate(index).distance));
        let mut members = vec![Vec::new(); self.groups.len()];
        live_indexes
            .iter()
            .for_each(|&index| members[rows[index].1].push((get_estimate(index), f32::INFINITY)));
        let find_group_threshold = |(rows, group): (&Vec<_>, &Group)| find_threshold(rows, group.capacity);
        let thresholds = Vec::from_iter(members.iter().zip(&self.groups).map(find_group_threshold));
        let limited_rows = live_indexes.iter().map(|&index| (get_estimate(index), thresholds[rows[index].1]));
        let limited_rows = limited_rows
            .filter(|(row, threshold)| row.distance - MAX_ERROR_MULTIPLE * row.error <= *threshold);
        let cutoff = find_threshold(&Vec::from_iter(limited_rows), width);
        let leaders = self.admit_rows(live_indexes.into_iter(), usize::MAX);
        let near_count = leaders.iter().filter(|&&index| get_estimate(index).lower_bound <= cutoff).count();
        let crowding = compute_crowding(near_count, width);
        let mut values = Vec::from_iter(rows.iter().map(|(row, group_index)| {
            let threshold = cutoff.min(thresholds[*group_index]);
            (crowding.sqrt() * compute_row_probability(&row.candidate.estimate, threshold)).min(1.0)
        }));
        // The answer must be full, even if the probability of a group is spread over many ranges.
        for &index in leaders.iter().take(width) {
            values[index] = values[index].max(min_leader_value);
        }
        (values, crowding)
    }

    /// Returns the plan of all steps.
    pub(super) fn plan_reads(&self, parameters: &SearchParameters) -> ReadPlan {
        // As with a filter, a range rarely yields a further row.
        let parameters = parameters.widen_reads(FILTER_READ_EFFORT);
        let mut plan = ReadPlan::default();
        let mut planned_keys = FxHashSet::default();
        for (step_index, &step) in self.steps.iter().enumerate() {
            let width = get_step_width(step_index);
            let (values, crowding) = self.compute_values(step, width, 2.0 * parameters.read_cost);
            for ((row, _), &value) in self.rows.iter().zip(&values) {
                if value >= MIN_PROBABILITY && planned_keys.insert(row.candidate.key) {
                    plan.rows.push(row.candidate.clone());
                }
            }
            let values = plan.rows.iter().map(|row| values[self.row_indexes[&row.key]].max(f32::EPSILON));
            let values = Vec::from_iter(values);
            let byte_factor =
                (width as f32 / get_step_width(0) as f32).min(MAX_BYTE_FACTOR) / crowding.sqrt();
            plan = plan.cover_step(width, Boundary::default(), &values, usize::MAX, byte_factor, &parameters);
        }
        plan
    }

    /// Returns the `width` nearest rows of a step, unless too many are expected to be wrong. `read_rows` are the live
    /// rows that it has read, nearest first, each with its squared distance.
    fn select_rows(
        &self,
        step: Step,
        width: usize,
        read_rows: &[(usize, f32)],
        is_read: impl Fn(&RowKey) -> bool,
        parameters: &SearchParameters,
    ) -> Option<Vec<usize>> {
        let get_estimate = |index: usize| &self.rows[index].0.candidate.estimate;
        let distances = FxHashMap::from_iter(read_rows.iter().copied());
        let answer = self.admit_rows(read_rows.iter().map(|&(index, _)| index), width);
        let cutoff = answer.get(width - 1).map_or(f32::INFINITY, |index| distances[index]);
        // As in the error model, the reported errors have the weight of `width` rows beside the measured ones.
        let square_excess = |&(index, distance): &(usize, f32)| {
            let row = get_estimate(index);
            let excess = ((row.distance - distance) / row.error).clamp(0.0, MAX_ERROR_MULTIPLE);
            2.0 * excess * excess
        };
        let variance_sum = width as f32 + read_rows.iter().map(square_excess).sum::<f32>();
        let error_factor = (variance_sum / (width + read_rows.len()) as f32).max(1.0).sqrt();

        let mut thresholds = vec![cutoff; self.groups.len()];
        let mut counts = vec![0; self.groups.len()];
        let mut miss_count = 0.0;
        for &index in &answer {
            let (_, group_index) = self.rows[index];
            let group = &self.groups[group_index];
            counts[group_index] += 1;
            if counts[group_index] == group.capacity {
                thresholds[group_index] = distances[&index];
            }
            // A row at this distance is no candidate if its estimate is too far beyond the bound.
            let excess = (distances[&index] - step.bound.min(group.bound)) / get_estimate(index).error;
            miss_count +=
                compute_normal_probability((excess - parameters.candidate_error_multiple) / error_factor);
        }
        if miss_count > MAX_UNLISTED_FRACTION * width as f32
            || (cutoff.is_infinite() && step.bound.is_finite())
        {
            return None;
        }
        for (row, group_index) in &self.rows[..step.row_count] {
            let threshold = thresholds[*group_index];
            let RowEstimate { distance, error, .. } = row.candidate.estimate;
            let is_unread = !is_read(&row.candidate.key);
            // An answer with fewer rows states that no further one is admitted.
            if threshold.is_infinite() && (is_unread || self.groups[*group_index].bound.is_finite()) {
                return None;
            } else if is_unread {
                miss_count += compute_probability(distance, error_factor * error, threshold);
            }
        }
        (miss_count <= MAX_MISS_FRACTION * width as f32).then_some(answer)
    }

    /// Reads `plan` in one round, and fills the answer from its steps up to the first that does not suffice.
    pub(super) async fn read_answer<B: SearchBackend>(
        &self,
        plan: ReadPlan,
        mut reranker: Reranker<'_, B>,
    ) -> Result<GroupAnswer, B::Error> {
        let context = reranker.context;
        let planned_rows = Vec::from_iter(plan.rows.iter().filter(|row| row.read_step != usize::MAX));
        reranker.add_rows(&planned_rows, &plan.ranges).await?;
        let read_steps = FxHashMap::from_iter(planned_rows.iter().map(|row| (row.key, row.read_step)));
        let mut answer = Vec::new();
        let mut final_width = 0;
        for (step_index, &step) in self.steps.iter().enumerate() {
            let width = get_step_width(step_index);
            let read_rows = reranker.find_nearest_rows(usize::MAX, step_index).into_iter();
            let read_rows = Vec::from_iter(read_rows.map(|(key, distance)| {
                (self.row_indexes[&key], convert_to_squared_distance(context.index.get_metric(), distance))
            }));
            let is_read = |key: &RowKey| read_steps.get(key).is_some_and(|&step| step <= step_index);
            let Some(rows) = self.select_rows(step, width, &read_rows, is_read, &context.query.parameters)
            else {
                break;
            };
            let old_rows = FxHashSet::from_iter(answer.iter().copied());
            let new_rows = rows.into_iter().filter(|index| !old_rows.contains(index));
            answer = self.admit_rows(answer.into_iter().chain(new_rows), width);
            final_width = width;
        }
        answer.truncate(context.request.top_k);
        let rows = answer.iter().map(|&index| &self.rows[index]);
        let hits =
            Vec::from_iter(rows.clone().map(|(row, _)| reranker.records[&row.candidate.key].hit.clone()));
        context.backend.charge_memory(hits.iter().map(|hit| hit.get_memory_bytes()).sum())?;
        Ok(GroupAnswer {
            output: SearchOutput {
                hits,
                locations: rows.clone().map(|(row, _)| row.location).collect(),
                ..reranker.work
            },
            group_indexes: rows.map(|(_, group_index)| *group_index).collect(),
            final_width,
        })
    }
}

/// The result of [`Search::read_groups`](super::Search::read_groups).
#[derive(Default)]
pub struct GroupAnswer {
    /// Its hits are in the order of their positions in the answer, which is not quite that of their distances.
    pub output: SearchOutput,
    /// That of each hit.
    pub group_indexes: Vec<usize>,
    /// The number of leading positions that are final, including those for which no row exists.
    pub final_width: usize,
}
