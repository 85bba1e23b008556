//! The recall of one class of validation queries, and what it implies for the settings.

use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{EffortBoost, Metric, SearchOutput, compute_tie_tolerance};

use super::REQUIRED_RECALL;
use crate::validation::RECALL_DEPTH;

/// Above this mean, most of a query's reads are for rows that the codes cannot tell from its neighbors.
const MAX_MEAN_READ_COUNT: usize = 4 * RECALL_DEPTH;
/// A mean is decisive if it is this many standard errors from its threshold.
const DECISIVE_ERROR_MULTIPLE: f64 = 3.0;
/// A batch can lack the rare bad queries, so the standard deviation of a query's recall counts as at least this.
const MIN_STANDARD_DEVIATION: f64 = 0.07;
/// The alignment threshold takes these quantiles of the stored rows' alignments, in turn.
const THRESHOLD_QUANTILES: [f64; 4] = [0.05, 0.12, 0.25, 0.5];
pub(super) const EXTRA_EFFORT_STEP: u8 = 2;
/// An index that needs any extra effort gets this much, since some queries are harder than every class: those whose
/// neighbors share only a name with them.
const MIN_EXTRA_EFFORT: u8 = 8;
pub(super) const MAX_EXTRA_EFFORT: u8 = 16;
/// From this recall on, a class gets only the smallest boost, since a larger one also slows ordinary queries.
pub(super) const SAFE_RECALL: f64 = 0.965;
/// More extra effort helps a query that gets at least this fraction of it.
const MIN_EFFECTIVE_BOOST_FRACTION: f32 = 0.25;
/// The queries without tied neighbors have a mean of their own from this count on.
const MIN_UNTIED_QUERY_COUNT: usize = 8;
/// At most one in this many stored rows may be missing from the answer for its own vector.
const QUERIES_PER_OWN_ROW_MISS: usize = 100;

/// Returns the share of the exact neighbors, given by their ascending `exact_distances`, that `output` matches. Rows that
/// the search treats as tied with the last distance are interchangeable, but do not replace a closer row.
pub fn compute_recall(output: &SearchOutput, exact_distances: &[f32]) -> f64 {
    compute_recall_with_tolerance(output, exact_distances, output.tie_tolerance)
}

/// Like [`compute_recall`], but only distances within `f32` rounding are tied, whatever the search has assumed.
pub fn compute_strict_recall(output: &SearchOutput, exact_distances: &[f32], metric: Metric) -> f64 {
    let tolerance = exact_distances.last().map_or(0.0, |&last| compute_tie_tolerance(metric, last));
    compute_recall_with_tolerance(output, exact_distances, tolerance)
}

fn compute_recall_with_tolerance(output: &SearchOutput, exact_distances: &[f32], tolerance: f32) -> f64 {
    let Some(&last) = exact_distances.last() else { return 1.0 };
    let ties = last - tolerance..=last + tolerance;
    let tied_slot_count = exact_distances.iter().filter(|&distance| ties.contains(distance)).count();
    let closer_count = output.hits.iter().filter(|hit| hit.distance < *ties.start()).count();
    let tied_count = output.hits.iter().filter(|hit| ties.contains(&hit.distance)).count();
    (closer_count + tied_count.min(tied_slot_count)).min(exact_distances.len()) as f64
        / exact_distances.len() as f64
}

/// The result of one query. The default is that of a failed one.
#[derive(Default)]
pub(super) struct Sample {
    recall: f64,
    alignment: Option<f32>,
    read_count: usize,
    /// Whether the last neighbor is nearer than the row at twice its rank. Otherwise it is one of many duplicates.
    is_untied: bool,
    has_missed_own_row: bool,
}

impl Sample {
    /// Takes the ascending `exact_distances` of the known matching rows. With `is_own_vector`, the query equals the
    /// excluded row.
    pub fn new(output: &SearchOutput, exact_distances: &[f32], is_own_vector: bool) -> Self {
        let is_tied = |rank: usize, distance: f32| {
            exact_distances.get(rank).is_some_and(|other| other - distance <= output.tie_tolerance)
        };
        let nearest = &exact_distances[..exact_distances.len().min(RECALL_DEPTH)];
        Self {
            recall: compute_recall(output, nearest),
            alignment: output.alignment,
            read_count: output.read_count as usize,
            is_untied: nearest.last().is_none_or(|&last| !is_tied(2 * RECALL_DEPTH - 1, last)),
            has_missed_own_row: is_own_vector && !output.has_found_excluded_row && !is_tied(0, 0.0),
        }
    }
}

#[derive(Default)]
pub(super) struct Measurement {
    pub samples: Vec<Sample>,
    /// The queries that have no answer or no ground truth. Each has a recall of 0.
    failed_count: usize,
}

impl Measurement {
    pub fn add_answer(&mut self, answer: Option<Sample>) {
        self.failed_count += usize::from(answer.is_none());
        self.samples.push(answer.unwrap_or_default());
    }

    /// Returns the mean recall and its standard error: of all queries, and of those without tied neighbors if they are
    /// enough. Duplicates are easy to find, so they would hide the misses of the others.
    fn list_means(&self) -> impl Iterator<Item = (f64, f64)> {
        [(false, 1), (true, MIN_UNTIED_QUERY_COUNT)].into_iter().filter_map(|(omits_ties, min_count)| {
            let samples = self.samples.iter().filter(|sample| sample.is_untied || !omits_ties);
            let recalls: Vec<f64> = samples.map(|sample| sample.recall).collect();
            let count = recalls.len() as f64;
            let mean = recalls.iter().sum::<f64>() / count;
            let variance = recalls.iter().map(|recall| (recall - mean).powi(2)).sum::<f64>() / count;
            (recalls.len() >= min_count)
                .then(|| (mean, variance.sqrt().max(MIN_STANDARD_DEVIATION) / count.sqrt()))
        })
    }

    pub fn has_own_row_misses(&self) -> bool {
        let miss_count = self.samples.iter().filter(|sample| sample.has_missed_own_row).count();
        miss_count > self.samples.len().div_ceil(QUERIES_PER_OWN_ROW_MISS)
    }

    pub fn compute_mean(&self) -> Option<f64> {
        self.list_means().map(|(mean, _)| mean).reduce(f64::min)
    }

    pub fn is_below(&self, threshold: f64) -> bool {
        self.compute_mean().is_some_and(|mean| mean < threshold)
    }

    /// More effort repairs no failed query. If those alone keep the mean below `minimum`, the required recall suffices.
    pub fn needs_more_effort(&self, minimum: f64) -> bool {
        let max_recall = 1.0 - self.failed_count as f64 / self.samples.len() as f64;
        [minimum, REQUIRED_RECALL].into_iter().any(|limit| limit <= max_recall && self.is_below(limit))
            || self.has_own_row_misses()
    }

    /// Fails unless these stored rows show the required recall of an index with `row_count` rows at `effort`.
    pub fn require_recall(&self, row_count: u64, effort: u8) -> Result<()> {
        let cause = match self.compute_mean() {
            Some(recall) if recall < REQUIRED_RECALL => format!(
                "its recall@{RECALL_DEPTH} is {recall:.3} at effort {effort}, where {} of {} validation queries \
                 fail, and {REQUIRED_RECALL} is required",
                self.failed_count,
                self.samples.len()
            ),
            None if row_count > 0 => format!("none of its {row_count} rows was drawn as a validation query"),
            _ => return Ok(()),
        };
        metrics::counter!("pagevec_recall_refusals_total").increment(1);
        Err(Error::new(ErrorCode::Internal, format!("the index is not published: {cause}")))
    }

    pub fn has_excessive_reads(&self) -> bool {
        let read_count: usize = self.samples.iter().map(|sample| sample.read_count).sum();
        self.failed_count > 0 || read_count > MAX_MEAN_READ_COUNT * self.samples.len()
    }

    pub fn is_decisive(&self, threshold: f64) -> bool {
        let scores = self.list_means().map(|(mean, standard_error)| (mean - threshold) / standard_error);
        scores.reduce(f64::min).is_some_and(|score| score.abs() >= DECISIVE_ERROR_MULTIPLE)
    }

    pub fn list_alignment_thresholds(&self) -> Vec<f32> {
        let mut alignments: Vec<f32> = self.samples.iter().filter_map(|sample| sample.alignment).collect();
        alignments.sort_by(f32::total_cmp);
        let get_quantile =
            |quantile: f64| alignments.get((quantile * alignments.len() as f64) as usize).copied();
        THRESHOLD_QUANTILES.into_iter().filter_map(get_quantile).collect()
    }

    /// Returns `boost` with more extra effort if it applies to most of the misses, and otherwise with the next
    /// of `thresholds`. Returns `None` if neither can help.
    pub fn raise_boost(&self, boost: EffortBoost, thresholds: &[f32]) -> Option<EffortBoost> {
        let (mut boosted_misses, mut other_misses) = (0.0, 0.0);
        for Sample { recall, alignment, .. } in &self.samples {
            match alignment.is_some_and(|value| boost.compute_fraction(value) >= MIN_EFFECTIVE_BOOST_FRACTION)
            {
                true => boosted_misses += 1.0 - recall,
                false => other_misses += 1.0 - recall,
            }
        }
        let with_more_effort = (boosted_misses > 0.0 && boost.max_extra_effort < MAX_EXTRA_EFFORT)
            .then(|| EffortBoost { max_extra_effort: boost.max_extra_effort + EXTRA_EFFORT_STEP, ..boost });
        let next_threshold = thresholds.iter().find(|&&threshold| threshold > boost.alignment_threshold);
        let with_next_threshold = next_threshold.map(|&alignment_threshold| EffortBoost {
            alignment_threshold,
            max_extra_effort: boost.max_extra_effort.max(MIN_EXTRA_EFFORT),
        });
        let is_safe = boost.max_extra_effort >= MIN_EXTRA_EFFORT && !self.is_below(SAFE_RECALL);
        match boosted_misses >= other_misses {
            _ if is_safe => None,
            true => with_more_effort.or(with_next_threshold),
            false => with_next_threshold.or(with_more_effort),
        }
    }
}
