//! Chooses the byte ranges that cover the most probable neighbors at the least cost.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::SearchParameters;
use super::math::{compute_normal_probability, get_sort_key, keep_smallest};
use super::protocol::Candidate;
use crate::Extent;
use crate::format::RecordSpace;

/// The reported errors are conservative for rows that are nearer than their centroid, as candidates are.
const ERROR_SCALE: f32 = 0.9;
/// The number of rows within a squared distance grows with about this power of it. So more rows are
/// underestimated than overestimated, which shifts the posterior by up to this many standard errors.
const DENSITY_EXPONENT: f32 = 12.0;
const MAX_PRIOR_SHIFT: f32 = 0.6;
/// Every candidate counts with at least this probability, since it may be needed to fill the answer.
const MIN_PROBABILITY: f32 = 0.001;
/// Reads that are made only to meet `SearchParameters::max_miss_share` stop at `top_k` plus this many.
const MAX_EXTRA_READ_COUNT: usize = 100;
/// The recall check calibrates the effort on runs, whose ranges also yield neighbors that were no candidates. Log
/// rows have neither advantage, so their probabilities are multiplied by this.
const LOG_PROBABILITY_FACTOR: f32 = 2.5;
/// A candidate is imprecise if its error exceeds that of each of the `top_k` best candidates by this factor.
const IMPRECISE_ERROR_RATIO: f32 = 4.0;

/// Returns the probability that `candidate` is within the squared distance `cutoff`.
#[inline]
pub(super) fn compute_probability(candidate: &Candidate, cutoff: f32) -> f32 {
    let error = (ERROR_SCALE * candidate.error).max(f32::MIN_POSITIVE);
    let shift = (DENSITY_EXPONENT * error / cutoff.max(f32::MIN_POSITIVE)).min(MAX_PRIOR_SHIFT);
    compute_normal_probability((cutoff - candidate.estimate) / error - shift)
}

/// Returns the ranges that are worth reading for the `top_k` nearest of `candidates`. They cover every candidate
/// if there are at most `top_k`. `get_space` takes a candidate's source.
pub(super) fn plan_reads(
    candidates: &[Candidate],
    top_k: usize,
    get_space: impl Fn(u32) -> RecordSpace,
    parameters: &SearchParameters,
) -> Vec<Extent> {
    ReadPlanner::new(candidates, compute_probabilities(candidates, top_k), get_space, parameters)
        .cover_likely(top_k)
}

/// Returns the probability that each candidate is among the `top_k` nearest. They sum to about `top_k`.
fn compute_probabilities(candidates: &[Candidate], top_k: usize) -> Vec<f32> {
    const BISECTION_COUNT: usize = 24;
    let mut probabilities = vec![1.0; candidates.len()];
    if candidates.len() <= top_k {
        return probabilities;
    }
    // The probabilities of imprecise candidates are far too high. They would displace the precise ones, so they do
    // not count toward the cutoff.
    let mut best: Vec<&Candidate> = candidates.iter().collect();
    keep_smallest(&mut best, top_k, |row| (get_sort_key(row.estimate + 3.0 * row.error), row.get_key()));
    let max_error = IMPRECISE_ERROR_RATIO * best.iter().map(|row| row.error).fold(0.0, f32::max);
    let precise = candidates.iter().filter(|row| row.error <= max_error);
    let mut low = precise.clone().map(|row| row.estimate - 3.0 * row.error).fold(f32::MAX, f32::min);
    let mut high = precise.map(|row| row.estimate + 3.0 * row.error).fold(f32::MIN, f32::max);
    for _ in 0..BISECTION_COUNT {
        let cutoff = 0.5 * low + 0.5 * high;
        probabilities
            .iter_mut()
            .zip(candidates)
            .for_each(|(value, row)| *value = compute_probability(row, cutoff));
        let counted = probabilities.iter().zip(candidates).filter(|(_, row)| row.error <= max_error);
        let excess = counted.map(|(value, _)| value).sum::<f32>() / top_k as f32 - 1.0;
        if excess.abs() < 0.005 {
            break;
        }
        *(if excess > 0.0 { &mut high } else { &mut low }) = cutoff;
    }
    probabilities
}

/// One record of a candidate.
struct Location {
    extent: Extent,
    candidate: usize,
}

/// A weighted set cover of candidates by ranges of consecutive locations.
struct ReadPlanner<'a> {
    parameters: &'a SearchParameters,
    /// In storage order.
    locations: Vec<Location>,
    /// The probability of each candidate, or 0 once it is covered.
    values: Vec<f32>,
    /// The last evaluation that counted each candidate, so that two copies in one range count once.
    visits: Vec<u32>,
    visit_count: u32,
}

impl<'a> ReadPlanner<'a> {
    /// Prepares a plan for `candidates` with these `probabilities`.
    fn new(
        candidates: &[Candidate],
        mut probabilities: Vec<f32>,
        get_space: impl Fn(u32) -> RecordSpace,
        parameters: &'a SearchParameters,
    ) -> Self {
        let mut keyed = Vec::new();
        for (candidate, row) in candidates.iter().enumerate() {
            let factor = if get_space(row.source).is_log() { LOG_PROBABILITY_FACTOR } else { 1.0 };
            probabilities[candidate] = MIN_PROBABILITY.max(factor * probabilities[candidate]).min(1.0);
            keyed.extend(
                row.addresses.iter().map(|&address| (row.source, address, candidate, row.unit_count)),
            );
        }
        keyed.sort_unstable();
        let locate = |(source, address, candidate, unit_count)| Location {
            extent: get_space(source).get_extent(address, unit_count),
            candidate,
        };
        let (locations, visits) = (keyed.into_iter().map(locate).collect(), vec![0; probabilities.len()]);
        Self { parameters, locations, values: probabilities, visits, visit_count: 0 }
    }

    /// Returns the ranges that are worth their cost, and enough to cover `top_k` candidates.
    fn cover_likely(mut self, top_k: usize) -> Vec<Extent> {
        let mut missed: f32 = self.values.iter().sum();
        let mut required_count = top_k.min(self.values.len());
        // Lazy greedy: the gain of a range only falls as others are chosen.
        let mut queue: BinaryHeap<(i32, Reverse<usize>)> = (0..self.locations.len())
            .map(|first| (get_sort_key(self.find_best_range(first).0), Reverse(first)))
            .collect();
        let (mut ranges, mut cover_counts) = (Vec::new(), vec![0u32; self.values.len()]);
        while let Some((_, Reverse(first))) = queue.pop() {
            if self.values[self.locations[first].candidate] == 0.0 {
                continue;
            }
            let (gain, last) = self.find_best_range(first);
            if queue.peek().is_some_and(|&(key, _)| key > get_sort_key(gain)) {
                queue.push((get_sort_key(gain), Reverse(first)));
                continue;
            }
            let misses_too_many = missed > self.parameters.max_miss_share * top_k as f32
                && ranges.len() < top_k + MAX_EXTRA_READ_COUNT;
            if gain < self.parameters.read_cost && required_count == 0 && !misses_too_many {
                break;
            }
            for location in &self.locations[first..=last] {
                missed -= std::mem::take(&mut self.values[location.candidate]);
                required_count =
                    required_count.saturating_sub(usize::from(cover_counts[location.candidate] == 0));
                cover_counts[location.candidate] += 1;
            }
            ranges.push((first, last));
        }
        self.trim_ranges(ranges, cover_counts)
    }

    /// Returns the best value net of bytes of a range that starts at location `first`, and its last location.
    fn find_best_range(&mut self, first: usize) -> (f32, usize) {
        self.visit_count += 1;
        let start = self.locations[first].extent;
        let byte_cost = self.parameters.read_cost / self.parameters.bytes_per_read;
        let (mut value, mut best) = (0.0, (f32::NEG_INFINITY, first));
        for (last, location) in self.locations.iter().enumerate().skip(first) {
            let length = location.extent.get_end().wrapping_sub(start.offset);
            let is_same_part =
                (location.extent.artifact_id, location.extent.part) == (start.artifact_id, start.part);
            if last > first && (!is_same_part || length > self.parameters.max_range_bytes.into()) {
                break;
            }
            if std::mem::replace(&mut self.visits[location.candidate], self.visit_count) != self.visit_count {
                value += self.values[location.candidate];
            }
            let gain = value - byte_cost * length as f32;
            if gain > best.0 {
                best = (gain, last);
            }
        }
        best
    }

    /// Cuts from the ends of each range the candidates that another range also covers.
    fn trim_ranges(&self, ranges: Vec<(usize, usize)>, mut cover_counts: Vec<u32>) -> Vec<Extent> {
        let mut release = |location: &Location| {
            let count = &mut cover_counts[location.candidate];
            let is_redundant = *count > 1;
            *count -= u32::from(is_redundant);
            is_redundant
        };
        let trim = |(first, last): (usize, usize)| {
            let mut locations = self.locations[first..=last].iter();
            let start = locations.find(|location| !release(location))?.extent;
            let end =
                locations.rfind(|location| !release(location)).map_or(start, |location| location.extent);
            Some(Extent { length: end.get_end() - start.offset, ..start })
        };
        ranges.into_iter().filter_map(trim).collect()
    }
}
