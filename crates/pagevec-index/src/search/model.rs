//! How promising a cell is, from geometry and from the graph's votes. See `journal/in-memory-walk.md`.
//!
//! The *margin* of a cell is the cosine that a member's residual would need with the direction of the
//! query, to be within the bound. No fixed margin separates useful cells from useless ones. The *reference*,
//! the mean margin of the cells in which the nearest rows were found, does: the density of neighbors
//! falls exponentially with the margin's excess over it. A *score* is the logarithm of that density.

use bytemuck::{Pod, Zeroable};
use pagevec_vector::{CellDistance, Cpu, sum_terms};
use serde::{Deserialize, Serialize};

use super::SearchParameters;
use super::bound::DistanceBound;
use super::math::{compute_exponential, compute_logarithm};

/// A reference starts from this margin, with the weight of this many rows.
const PRIOR_MARGIN: f32 = 0.4;
const PRIOR_ROW_COUNT: f32 = 4.0;
/// A cell with a smaller margin lies within the bound as a whole, which says nothing about other cells.
const MIN_INFORMATIVE_MARGIN: f32 = 0.05;
/// A reference moves this share of the way from the mean margin to a margin typical of text embeddings.
const BLOCK_PRIOR: Prior = Prior { share: 0.3, margin: 0.33 };
/// The margin is lower than the true mean, because votes reach blocks whose groups are not expanded.
const GROUP_PRIOR: Prior = Prior { share: 0.35, margin: 0.38 };
/// What the references of blocks and of groups rise by in a run that gets no votes from the nearest rows.
const ISOLATED_BLOCK_MARGIN: f32 = 0.03;
const ISOLATED_GROUP_MARGIN: f32 = 0.06;
/// The fall of the score per unit of margin.
const MARGIN_SLOPE: f32 = 20.0;
/// Votes add `ln(1 + VOTE_SCALE * votes)` to a score, times the vote weight.
const VOTE_SCALE: f32 = 20.0;
/// The lowest score to visit rises by `ln(1 + rows scanned per neighbor / this)`, times the slope. That
/// shifts work from queries with a flat profile, which gain least from it, to the others.
const TYPICAL_ROWS_PER_NEIGHBOR: f32 = 200.0;
const SCANNED_ROWS_SLOPE: f32 = 0.5;
/// The same across segments, from the rows per top-10 neighbor in groups that score above `PROMISING_SCORE`.
/// It also lowers the scores to visit for a query with fewer such rows than is typical.
const TYPICAL_PROMISING_ROWS_PER_NEIGHBOR: f32 = 12_000.0;
/// In a small namespace, the typical number is at most this share of all rows.
const MAX_TYPICAL_SHARE: f32 = 0.09;
const PROMISING_SCORE: f32 = -1.7;
const BLOCK_ADAPTATION: Adaptation = Adaptation { slope: 0.3, min_ratio: 0.03 };
/// A tight cluster of neighbors hardly shows in the centroid of its group, so even a query for which no group
/// looks promising must expand the best ones.
const GROUP_ADAPTATION: Adaptation = Adaptation { slope: 0.5, min_ratio: 1e-4 };
/// The neighbors in a segment grow with this power of its groups' density, since the best groups hold most of them.
const SEGMENT_GAIN_POWER: f32 = 1.6;
/// The gain of a segment from its votes, relative to their weight in the score of a block.
const SEGMENT_VOTE_FACTOR: f32 = 26.0;
/// Each further exit block of a row gets this share of the vote for the one before.
pub(super) const EXIT_DECAY: f32 = 0.7;

struct Prior {
    share: f32,
    margin: f32,
}

/// Raises a lowest score by `slope * ln(min_ratio + promising rows / typical number)`.
struct Adaptation {
    slope: f32,
    min_ratio: f32,
}

/// The shapes of groups, and their row counts.
pub(super) type Groups<'a> = (&'a [CellShape], &'a [f32]);

/// The position of a cell's rows relative to the query.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct CellShape {
    mean_distance: f32,
    inverse_spread: f32,
}

impl CellShape {
    #[inline(always)]
    pub fn new(cell: CellDistance) -> Self {
        // The share of the radius stands for its variation, which matters for a query near the centroid.
        let squared_radius = cell.radius * cell.radius;
        let spread = 2.0 * cell.radius * (cell.squared_distance + 0.1 * squared_radius).sqrt();
        Self {
            mean_distance: cell.squared_distance + squared_radius - cell.error,
            inverse_spread: 1.0 / (spread + 8.0 * cell.error).max(f32::MIN_POSITIVE),
        }
    }

    /// Returns about 1 if the query is as far from the centroid as the cell's rows are, and less if it is farther.
    pub fn compute_relative_spread(&self) -> f32 {
        1.0 / (self.mean_distance * self.inverse_spread)
    }

    #[inline(always)]
    pub fn compute_margin(&self, bound: f32) -> f32 {
        (self.mean_distance - bound) * self.inverse_spread
    }
}

/// The block and the group in which a row was found.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct Provenance {
    pub block: CellShape,
    pub group: CellShape,
}

/// Scores cells against the nearest rows found so far.
#[derive(Clone, Copy)]
pub(super) struct Scorer {
    bound: f32,
    block_reference: f32,
    group_reference: f32,
    vote_weight: f32,
    /// Cells that score below these are not visited.
    pub min_block_score: f32,
    pub min_group_score: f32,
}

impl Scorer {
    /// Creates the scorer for a walk that has scanned `matching_row_count` rows of its segment.
    pub fn new(bound: &DistanceBound, parameters: &SearchParameters, matching_row_count: u64) -> Self {
        let compute_reference = |get_shape: fn(&Provenance) -> &CellShape, prior: Prior| {
            let (mut sum, mut count) = (PRIOR_MARGIN * PRIOR_ROW_COUNT, PRIOR_ROW_COUNT);
            for row in bound.get_nearest_rows() {
                let margin = get_shape(&row.provenance).compute_margin(bound.get());
                if margin > MIN_INFORMATIVE_MARGIN {
                    (sum, count) = (sum + margin.min(1.0), count + 1.0);
                }
            }
            (1.0 - prior.share) * (sum / count) + prior.share * prior.margin
        };
        let rows_per_neighbor = matching_row_count as f32 / bound.get_width() as f32;
        let penalty = match bound.is_full() {
            true => {
                SCANNED_ROWS_SLOPE * compute_logarithm(1.0 + rows_per_neighbor / TYPICAL_ROWS_PER_NEIGHBOR)
            }
            false => f32::NEG_INFINITY,
        };
        Self {
            bound: bound.get(),
            block_reference: compute_reference(|provenance| &provenance.block, BLOCK_PRIOR),
            group_reference: compute_reference(|provenance| &provenance.group, GROUP_PRIOR),
            vote_weight: parameters.vote_weight,
            min_block_score: parameters.min_block_score + penalty,
            min_group_score: parameters.min_group_score + penalty,
        }
    }

    /// Adapts to a run that lacks the share `isolation` of the votes.
    pub fn isolate(self, isolation: f32) -> Self {
        Self {
            block_reference: self.block_reference + ISOLATED_BLOCK_MARGIN * isolation,
            group_reference: self.group_reference + ISOLATED_GROUP_MARGIN * isolation,
            ..self
        }
    }

    /// Visits the best cells whatever their scores.
    pub fn remove_thresholds(self) -> Self {
        Self { min_block_score: f32::NEG_INFINITY, min_group_score: f32::NEG_INFINITY, ..self }
    }

    /// Without a bound there are no margins, and scores only order cells by distance.
    #[inline(always)]
    fn score_cell(&self, cell: &CellShape, reference: f32) -> f32 {
        if self.bound.is_finite() {
            MARGIN_SLOPE * (reference - cell.compute_margin(self.bound))
        } else {
            -cell.mean_distance
        }
    }

    #[inline]
    pub fn score_block(&self, block: &CellShape, votes: f32) -> f32 {
        let bonus =
            if votes > 0.0 { self.vote_weight * compute_logarithm(1.0 + VOTE_SCALE * votes) } else { 0.0 };
        self.score_cell(block, self.block_reference) + bonus
    }

    /// Scores a group, a segment or a run.
    #[inline(always)]
    pub fn score_group(&self, group: &CellShape) -> f32 {
        self.score_cell(group, self.group_reference)
    }

    /// Adapts the lowest scores of `parameters` to how many of the nearby `groups` are promising.
    pub fn adapt_thresholds(
        &self,
        parameters: &mut SearchParameters,
        groups: Groups,
        width: usize,
        total_row_count: u64,
    ) {
        let row_count = self.sum_rows(
            groups,
            #[inline(always)]
            |score| 1.0 / (1.0 + compute_exponential(2.0 * (PROMISING_SCORE - score))),
        );
        // The promising groups grow far more slowly than the number of neighbors.
        let typical_row_count =
            TYPICAL_PROMISING_ROWS_PER_NEIGHBOR.min(MAX_TYPICAL_SHARE * total_row_count as f32).max(1.0);
        let ratio = row_count / (typical_row_count * 10.0 * (width as f32 / 10.0).sqrt().sqrt());
        let compute_shift = |Adaptation { slope, min_ratio }| slope * compute_logarithm(min_ratio + ratio);
        parameters.min_block_score += compute_shift(BLOCK_ADAPTATION);
        parameters.min_group_score += compute_shift(GROUP_ADAPTATION);
    }

    /// Returns what walking a segment gains over scanning as many rows at the lowest score, in rows.
    /// `votes` is the sum of the votes for its blocks.
    pub fn estimate_segment_gain(&self, groups: Groups, votes: f32) -> f32 {
        let group_gain = self.sum_rows(
            groups,
            #[inline(always)]
            |score| (compute_exponential(SEGMENT_GAIN_POWER * (score - self.min_group_score)) - 1.0).max(0.0),
        );
        let vote_density = self.vote_weight * VOTE_SCALE * votes;
        group_gain + SEGMENT_VOTE_FACTOR * vote_density * compute_exponential(-self.min_block_score)
    }

    /// Sums the row counts of `groups`, each weighted by a function of its score.
    #[inline(always)]
    fn sum_rows(&self, (shapes, row_counts): Groups, weigh: impl Fn(f32) -> f32) -> f32 {
        Cpu::detect().vectorize(
            #[inline(always)]
            || {
                sum_terms(
                    shapes,
                    row_counts,
                    #[inline(always)]
                    |shape, row_count| row_count * weigh(self.score_group(&shape)),
                )
            },
        )
    }
}

/// Returns the weight of the first vote of a row that has `rank` nearer rows. It is 1 at the bound.
#[inline]
pub(super) fn compute_voter_weight(rank: usize, width: usize) -> f32 {
    let weight = 3.0 / (2.0 + rank as f32 / width as f32);
    weight * weight
}
