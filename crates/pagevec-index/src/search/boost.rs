//! Extra effort for queries that are out of distribution, or whose nearest rows are excluded. See `journal/recall-check.md`.
//!
//! The *alignment* of a query is the mean cosine between it and its nearest rows, relative to the centroids of
//! those rows' groups. It is lower for a query that lies between the clusters than for a stored row.

use pagevec_vector::CellDistance;

use super::math::{compute_exponential, compute_logarithm};
use super::model::{CellShape, list_informative_margins};
use super::parameters::LEVELS_PER_LOG_MISS;
use super::pool::NearestRows;
use super::row_selection::ScanStatistics;
use super::selectivity::correct_alignment;
use super::{ScanQuery, SearchParameters};

/// The extra effort rises from 0 to its maximum over this fraction of the threshold, so the few ordinary
/// queries below the threshold get little of it.
const RAMP_FRACTION: f32 = 0.1;
/// Few ordinary queries have a larger sum of lateness over rank.
const USUAL_LATENESS: f32 = 0.6;
/// The margin at a bound of 0 of a block whose centroid is 1.5 radii from the query.
const MIN_OUTSIDE_MARGIN: f32 = 1.075;
/// The squared distance of a near-duplicate is below this fraction of the query's squared norm.
const NEAR_DUPLICATE_FRACTION: f32 = 1.0 / 16.0;
/// A centroid is probed if it is at most twice as far as the bound.
const PROBE_DISTANCE_FACTOR: f32 = 4.0;
/// The squared distance of a row from its block's centroid is rarely above this many squared radii.
const MAX_ENCLOSED_RATIO: f32 = 1.5;
/// The block of a row that equals the query has a sufficient score, unless its mean distance exceeds this many bounds.
const MIN_WIDE_BLOCK_RATIO: f32 = 2.0;
/// A query is sparse if it has this many components for each one that is not zero.
const MIN_SPARSE_DIMENSION_RATIO: usize = 16;
const SPARSE_EXTRA_EFFORT: u8 = 8;

/// How much effort a query gains from a low alignment. The default adds none.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct EffortBoost {
    /// A query with at least this alignment gets no extra effort.
    pub alignment_threshold: f32,
    pub max_extra_effort: u8,
}

impl EffortBoost {
    /// Returns the boost for `vector`. No validation query resembles a sparse one, such as a keyword on term counts.
    pub(super) fn adapt_to_query(self, vector: &[f32]) -> Self {
        let nonzero_count = vector.iter().filter(|&&value| value != 0.0).count();
        match nonzero_count * MIN_SPARSE_DIMENSION_RATIO <= vector.len() {
            true => Self {
                alignment_threshold: f32::MAX,
                max_extra_effort: self.max_extra_effort.max(SPARSE_EXTRA_EFFORT),
            },
            false => self,
        }
    }

    /// Returns the fraction of `max_extra_effort` that a query with `alignment` gets.
    pub fn compute_fraction(&self, alignment: f32) -> f32 {
        let ramp_width = (RAMP_FRACTION * self.alignment_threshold).max(f32::MIN_POSITIVE);
        ((self.alignment_threshold - alignment) / ramp_width).clamp(0.0, 1.0)
    }

    pub fn compute_extra_effort(&self, alignment: f32) -> u8 {
        (self.compute_fraction(alignment) * f32::from(self.max_extra_effort)).round() as u8
    }
}

/// Returns the alignment of a query with the `nearest` rows, if they have a bound. A selective filter moves those away
/// from any query, which lowers the alignment and so errs toward more effort.
pub(super) fn compute_alignment(nearest: &NearestRows) -> Option<f32> {
    let cosines = nearest.rows.iter().map(|row| row.estimate.cells.group.compute_margin(nearest.bound));
    let sum: f32 = cosines.map(|cosine| cosine.clamp(0.0, 1.0)).sum();
    (nearest.bound + sum).is_finite().then(|| sum / nearest.rows.len() as f32)
}

/// Returns more than 1 if the nearest rows are excluded over twice as often as the other scanned rows.
fn compute_exclusion_excess(statistics: ScanStatistics, width: usize) -> f32 {
    statistics.estimate_rank(width) * statistics.compute_selectivity() / (2 * width) as f32
}

/// Returns whether the followers of a step have met more excluded rows than the selectivity explains. They count those
/// within the bound of the entry segments, which holds `match_count` of the rows found: often far more than `width`.
pub(super) fn has_excess_exclusions(statistics: ScanStatistics, width: usize, match_count: usize) -> bool {
    let further_excess =
        match_count.saturating_sub(width) as f32 * (1.0 - statistics.compute_selectivity()) / width as f32;
    compute_exclusion_excess(statistics, width) > 1.0 + further_excess
}

/// Near rows in blocks that were barely worth a scan are *late*, and show that the scores are wrong for this query.
fn compute_lateness(nearest: &NearestRows) -> f32 {
    let scores = nearest.rows.iter().take(nearest.width).map(|row| row.estimate.cells.excess_score.max(0.0));
    scores.zip(1..).map(|(score, rank)| compute_exponential(-0.5 * score) / rank as f32).sum()
}

/// Returns the effort levels that the traversal for the `nearest` rows gains. See `journal/recall-regressions.md`.
pub(super) fn compute_extra_effort(
    parameters: &SearchParameters,
    statistics: ScanStatistics,
    nearest: &NearestRows,
) -> f32 {
    let lateness = compute_lateness(nearest);
    // That is likelier if the other rows owe their rank to their blocks alone, so that better ones may be anywhere.
    let informative_share =
        list_informative_margins(nearest).count() as f32 / nearest.rows.len().max(1) as f32;
    let lateness = lateness * (1.0 + 2.0 * (1.0 - informative_share));
    // A client that excludes or deletes earlier results leaves the rows that those searches missed.
    let miss_factor = compute_exclusion_excess(statistics, nearest.width).max(lateness / USUAL_LATENESS);
    // There is no alignment if no entry segment has enough matching rows.
    let alignment = correct_alignment(statistics.alignment.unwrap_or(0.0), statistics.compute_selectivity());
    let boost_levels = parameters.boost.compute_extra_effort(alignment);
    (LEVELS_PER_LOG_MISS * compute_logarithm(miss_factor))
        .min(parameters.max_correction_effort)
        .max(boost_levels.into())
}

/// Returns whether the distribution of distances may be truncated just below those of the `nearest` rows: because many
/// nearer rows are excluded, or because the filter leaves only rows that are farther than their blocks.
pub(super) fn is_truncated(query: &ScanQuery, statistics: ScanStatistics, nearest: &NearestRows) -> bool {
    let margins =
        nearest.rows.iter().map(|row| row.estimate.cells.block.compute_margin(row.estimate.distance));
    compute_exclusion_excess(statistics, nearest.width) > 1.0
        || (query.filter.is_some() && margins.sum::<f32>() <= 0.0)
}

/// Returns the squared distance up to which the first step also scans the cells with the nearest centroids, if the query
/// is near a dense cluster: the `nearest` rows are its near-duplicates, or it is outside the blocks of most of them.
///
/// Scores rank a block by the mean distance of its rows. The blocks of the cluster's core therefore outrank the
/// wider block that holds a copy of the query, although its centroid is as near. See `journal/unresolved-rows.md`.
pub(super) fn find_probe_distance(query: &ScanQuery, step: usize, nearest: &NearestRows) -> Option<f32> {
    let blocks = nearest.rows.iter().map(|row| row.estimate.cells.block);
    let outside_count = blocks.filter(|block| block.compute_margin(0.0) > MIN_OUTSIDE_MARGIN).count();
    let has_duplicates = nearest.bound < NEAR_DUPLICATE_FRACTION * query.rotated.get_squared_norm();
    (step == 0 && (has_duplicates || 2 * outside_count > nearest.rows.len()))
        .then_some(PROBE_DISTANCE_FACTOR * nearest.bound)
}

/// Returns the squared distance of the query from the centroid of `cell`, in squared radii.
#[inline(always)]
pub(super) fn compute_enclosure_ratio(cell: CellDistance) -> f32 {
    (cell.squared_distance - cell.error) / (cell.radius * cell.radius)
}

/// Returns whether a cell is much wider than `bound`, and the query could be one of its rows.
#[inline(always)]
pub(super) fn is_enclosing_cell(shape: &CellShape, enclosure_ratio: f32, bound: f32) -> bool {
    (shape.mean_distance > MIN_WIDE_BLOCK_RATIO * bound)
        & (shape.compute_margin(0.0) <= 1.0)
        & (enclosure_ratio <= MAX_ENCLOSED_RATIO)
}
