//! The odds that a row of a cell is among the nearest rows, from geometry and from the graph's votes.

use pagevec_vector::CellDistance;

use super::math::{compute_exponential, compute_logarithm};

/// The position of a cell's rows relative to the query.
#[derive(Clone, Copy, Debug)]
pub(super) struct CellShape {
    mean_distance: f32,
    inverse_spread: f32,
    pub row_count: u32,
}

impl CellShape {
    #[inline]
    pub fn new(cell: CellDistance) -> Self {
        let spread = 2.0 * (cell.squared_distance + cell.squared_radius).sqrt() * cell.squared_radius.sqrt();
        Self {
            mean_distance: cell.squared_distance + cell.squared_radius - cell.error,
            inverse_spread: 1.0 / (spread + 8.0 * cell.error).max(f32::MIN_POSITIVE),
            row_count: cell.row_count,
        }
    }

    /// Returns the log-odds that one row of a block is within `bound`.
    #[inline]
    pub fn compute_block_log_odds(&self, bound: f32) -> f32 {
        -3.0 - 30.0 * (self.mean_distance - bound) * self.inverse_spread
    }

    /// Returns the log-odds that one row of a group is within `bound`.
    #[inline]
    pub fn compute_group_log_odds(&self, bound: f32) -> f32 {
        -3.0 - 22.0 * (self.mean_distance - bound) * self.inverse_spread
    }

    /// Returns a key that is smallest for the cell to visit first.
    #[inline]
    pub fn get_rank(&self, bound: f32, log_odds: f32) -> f32 {
        if bound.is_finite() { -log_odds } else { self.mean_distance }
    }
}

/// Returns what `votes` add to the log-odds of a block.
#[inline]
pub(super) fn compute_vote_log_odds(votes: f32) -> f32 {
    if votes > 0.0 { compute_logarithm(1.0 + 20.0 * votes) } else { 0.0 }
}

/// Returns the weight of the votes of a row with this `estimate`.
#[inline]
pub(super) fn compute_voter_weight(estimate: f32, bound: f32) -> f32 {
    if estimate <= bound { 1.0 } else { compute_exponential(10.0 * (1.0 - estimate / bound)) }
}

/// Returns the number of neighbors that `votes` for a segment promise.
pub(super) fn estimate_voted_neighbors(votes: f32) -> f32 {
    0.01 * votes
}
