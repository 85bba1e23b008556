//! How promising a block is, from geometry and from the graph's votes. See `journal/in-memory-walk.md`.
//!
//! The *margin* of a cell is the cosine that a member's residual would need with the direction of the
//! query, to be within the bound. No fixed margin separates useful cells from useless ones. The *reference*,
//! the mean margin of the cells in which the nearest rows were found, does: the density of neighbors
//! falls exponentially with the margin's excess over it. A *score* is the logarithm of that density.

use pagevec_vector::CellDistance;

use super::SearchParameters;
use super::bound::DistanceBound;
use super::math::compute_logarithm;
use super::provenance::CellShape;

/// A reference starts from this margin, with the weight of this many rows.
const PRIOR_MARGIN: f32 = 0.4;
const PRIOR_ROW_COUNT: f32 = 4.0;
/// A cell with a smaller margin lies within the bound as a whole, which says nothing about other cells.
const MIN_INFORMATIVE_MARGIN: f32 = 0.05;
/// The reference moves this fraction of the way from the mean margin to `PRIOR_MARGIN`.
const PRIOR_FRACTION: f32 = 0.25;
/// The fall of the score per unit of margin.
const MARGIN_SLOPE: f32 = 17.0;
/// The lowest score to scan rises by `RANK_SLOPE * ln(1 + rows scanned per neighbor / RANK_ROW_COUNT)`. That shifts
/// work from queries with a flat profile, which gain least from it, to the others.
const RANK_SLOPE: f32 = 1.25;
const RANK_ROW_COUNT: f32 = 10.0;
/// Votes add `ln(1 + VOTE_SCALE * votes)` to a score, times the vote weight.
const VOTE_SCALE: f32 = 20.0;
/// Each further exit block of a row gets this fraction of the vote for the one before.
pub(super) const EXIT_DECAY: f32 = 0.7;
/// The weight of the squared radius in a routing distance.
const RADIUS_WEIGHT: f32 = 0.35;

/// Returns the distance by which groups, segments and runs are ranked.
#[inline(always)]
pub(super) fn compute_routing_distance(cell: CellDistance) -> f32 {
    ((cell.squared_distance - cell.error).max(0.0) + RADIUS_WEIGHT * cell.radius * cell.radius).min(f32::MAX)
}

/// Scores blocks against the nearest rows found so far.
#[derive(Clone, Copy)]
pub(super) struct Scorer {
    bound: f32,
    reference: f32,
    vote_weight: f32,
    /// Blocks that score below this are not scanned.
    pub min_score: f32,
}

impl Scorer {
    /// Creates the scorer for a walk that has scanned `matching_row_count` rows of its segment.
    pub fn new(bound: &DistanceBound, parameters: &SearchParameters, matching_row_count: u64) -> Self {
        let (mut sum, mut count) = (PRIOR_MARGIN * PRIOR_ROW_COUNT, PRIOR_ROW_COUNT);
        for row in bound.get_nearest_rows() {
            let margin = row.provenance.block.compute_margin(bound.get());
            if margin > MIN_INFORMATIVE_MARGIN {
                (sum, count) = (sum + margin.min(1.0), count + 1.0);
            }
        }
        let rows_per_neighbor = matching_row_count as f32 / bound.get_width() as f32;
        let penalty = RANK_SLOPE * compute_logarithm(1.0 + rows_per_neighbor / RANK_ROW_COUNT);
        Self {
            bound: bound.get(),
            reference: (1.0 - PRIOR_FRACTION) * (sum / count) + PRIOR_FRACTION * PRIOR_MARGIN,
            vote_weight: parameters.vote_weight,
            min_score: if bound.is_full() { parameters.min_block_score + penalty } else { f32::NEG_INFINITY },
        }
    }

    /// Without a bound there are no margins, and scores only order blocks by distance.
    #[inline]
    pub fn score_block(&self, block: &CellShape, votes: f32) -> f32 {
        if !self.bound.is_finite() {
            return -block.mean_distance;
        }
        let bonus =
            if votes > 0.0 { self.vote_weight * compute_logarithm(1.0 + VOTE_SCALE * votes) } else { 0.0 };
        MARGIN_SLOPE * (self.reference - block.compute_margin(self.bound)) + bonus
    }
}

/// Returns the weight of the first vote of a row that has `rank` nearer rows. It is 1 at the bound.
#[inline]
pub(super) fn compute_voter_weight(rank: usize, width: usize) -> f32 {
    let weight = 3.0 / (2.0 + rank as f32 / width as f32);
    weight * weight
}
