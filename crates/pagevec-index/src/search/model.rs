//! How promising a cell is, from geometry and from the graph's votes. See `journal/in-memory-walk.md`.
//!
//! The *margin* of a cell is the cosine that a member's residual would need with the direction of the
//! query, to be within the bound. No fixed margin separates useful cells from useless ones. The *reference*,
//! the mean margin of the cells in which the nearest rows were found, does: the density of neighbors
//! falls exponentially with the margin's excess over it. A *score* is the logarithm of that density.

use bytemuck::{Pod, Zeroable};
use pagevec_vector::CellDistance;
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
const BLOCK_PRIOR: Prior = Prior { share: 0.5, margin: 0.35 };
/// The margin is lower than the true mean, because votes reach blocks whose groups are not expanded.
const GROUP_PRIOR: Prior = Prior { share: 0.35, margin: 0.37 };
/// What the references of blocks and of groups rise by in a run that gets no votes from the nearest rows.
const ISOLATED_BLOCK_MARGIN: f32 = 0.04;
const ISOLATED_GROUP_MARGIN: f32 = 0.045;
/// The fall of the score per unit of margin.
const MARGIN_SLOPE: f32 = 20.0;
/// Votes add `ln(1 + VOTE_SCALE * votes)` to a score, times the vote weight.
const VOTE_SCALE: f32 = 20.0;
/// The lowest score to visit rises by `ln(1 + rows scanned per neighbor / this)`, times the slope. That
/// shifts work from queries with a flat profile, which gain least from it, to the others.
const TYPICAL_ROWS_PER_NEIGHBOR: f32 = 200.0;
const SCANNED_ROWS_SLOPE: f32 = 0.5;
/// The same across segments, from the rows per top-10 neighbor in groups that score above `PROMISING_SCORE`.
/// It also lowers the score to visit for a query with fewer such rows than is typical.
const TYPICAL_PROMISING_ROWS_PER_NEIGHBOR: f32 = 8_000.0;
/// In a small namespace, the typical number is at most this share of all rows.
const MAX_TYPICAL_SHARE: f32 = 1.0 / 16.0;
const PROMISING_ROWS_SLOPE: f32 = 0.5;
const PROMISING_SCORE: f32 = -1.5;
const MIN_PROMISING_ROWS_RATIO: f32 = 0.02;
/// Each further exit block of a row gets this share of the vote for the one before.
pub(super) const EXIT_DECAY: f32 = 0.7;

struct Prior {
    share: f32,
    margin: f32,
}

/// The position of a cell's rows relative to the query.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct CellShape {
    mean_distance: f32,
    inverse_spread: f32,
}

impl CellShape {
    #[inline]
    pub fn new(cell: CellDistance) -> Self {
        // The share of the radius stands for its variation, which matters for a query near the centroid.
        let squared_radius = cell.radius * cell.radius;
        let spread = 2.0 * cell.radius * (cell.squared_distance + 0.1 * squared_radius).sqrt();
        Self {
            mean_distance: cell.squared_distance + squared_radius - cell.error,
            inverse_spread: 1.0 / (spread + 8.0 * cell.error).max(f32::MIN_POSITIVE),
        }
    }

    #[inline]
    fn compute_margin(&self, bound: f32) -> f32 {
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
    /// Cells that score below this are not visited.
    pub min_score: f32,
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
        let penalty =
            SCANNED_ROWS_SLOPE * compute_logarithm(1.0 + rows_per_neighbor / TYPICAL_ROWS_PER_NEIGHBOR);
        Self {
            bound: bound.get(),
            block_reference: compute_reference(|provenance| &provenance.block, BLOCK_PRIOR),
            group_reference: compute_reference(|provenance| &provenance.group, GROUP_PRIOR),
            vote_weight: parameters.vote_weight,
            min_score: if bound.is_full() { parameters.min_score + penalty } else { f32::NEG_INFINITY },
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

    /// Without a bound there are no margins, and scores only order cells by distance.
    #[inline]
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
    #[inline]
    pub fn score_group(&self, group: &CellShape) -> f32 {
        self.score_cell(group, self.group_reference)
    }

    /// Returns what to add to the lowest score to visit, given the nearby `groups` and their row counts.
    pub fn compute_flatness_penalty<'a>(
        &self,
        groups: impl Iterator<Item = &'a (CellShape, u32)>,
        width: usize,
        total_row_count: u64,
    ) -> f32 {
        let count_promising_rows = |(group, row_count): &(CellShape, u32)| {
            *row_count as f32 / (1.0 + compute_exponential(2.0 * (PROMISING_SCORE - self.score_group(group))))
        };
        // The promising groups grow far more slowly than the number of neighbors.
        let typical_row_count =
            TYPICAL_PROMISING_ROWS_PER_NEIGHBOR.min(MAX_TYPICAL_SHARE * total_row_count as f32).max(1.0);
        let ratio = groups.map(count_promising_rows).sum::<f32>()
            / (typical_row_count * 10.0 * (width as f32 / 10.0).sqrt().sqrt());
        PROMISING_ROWS_SLOPE * compute_logarithm(MIN_PROMISING_ROWS_RATIO + ratio)
    }

    /// Returns what walking a segment gains over scanning as many rows at the lowest score, in rows.
    /// `groups` are its groups with their row counts, and `votes` is the sum of the votes for its blocks.
    pub fn estimate_segment_gain(&self, groups: &[(CellShape, u32)], votes: f32) -> f32 {
        let compute_group_gain = |(group, row_count): &(CellShape, u32)| {
            *row_count as f32 * (compute_exponential(self.score_group(group) - self.min_score) - 1.0).max(0.0)
        };
        let vote_gain = self.vote_weight * VOTE_SCALE * votes * compute_exponential(-self.min_score);
        vote_gain + groups.iter().map(compute_group_gain).sum::<f32>()
    }
}

/// Returns the weight of the first vote of a row that has `rank` nearer rows. It is 1 at the bound.
#[inline]
pub(super) fn compute_voter_weight(rank: usize, width: usize) -> f32 {
    let weight = 3.0 / (2.0 + rank as f32 / width as f32);
    weight * weight
}
