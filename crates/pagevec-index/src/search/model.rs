//! How promising a block is, from geometry and from the graph's edges. See `journal/in-memory-walk.md`.
//!
//! The *margin* of a cell is the cosine that a member's residual would need with the direction of the
//! query, to be within the bound. No fixed margin separates useful cells from useless ones. The *reference*,
//! the mean margin of the cells in which the nearest rows were found, does: the density of neighbors
//! falls exponentially with the margin's excess over it. A *score* is the logarithm of that density.

use bytemuck::{Pod, Zeroable};
use pagevec_vector::{CellDistance, TILE_ROW_COUNT};
use serde::{Deserialize, Serialize};

use super::math::compute_logarithm;
use super::pool::NearestRows;
use super::steps::get_step_width;

/// A reference starts from this margin, with the weight of the rows of the first step.
const PRIOR_MARGIN: f32 = 0.4;
/// A cell with a smaller margin lies within the bound as a whole, which says nothing about other cells.
const MIN_INFORMATIVE_MARGIN: f32 = 0.12;
/// If over this share of the nearest rows has less than [`MIN_SELECTIVE_MARGIN`], those are ordinary rows of the nearest
/// cluster. Their margins then say nothing about nearer rows in other clusters either.
const MAX_LOW_MARGIN_SHARE: f32 = 0.75;
const MIN_SELECTIVE_MARGIN: f32 = 0.2;
/// A cell is tight if its squared radius is below this fraction of its squared distance.
const MAX_TIGHT_RADIUS_FRACTION: f32 = 1e-4;
/// The fall of the score per unit of margin.
const MARGIN_SLOPE: f32 = 17.0;
/// The density of neighbors falls with this power of the rows that were scanned before. That shifts work from queries
/// with a flat profile, which gain least from it, to the others.
const RANK_POWER: f32 = 1.25;
/// Edges of total weight `w` add `ln(1 + EDGE_SCALE * w)` to a score, times `SearchParameters::edge_weight`.
const EDGE_SCALE: f32 = 20.0;
/// The weight of the squared radius in a routing distance.
pub(crate) const RADIUS_WEIGHT: f32 = 0.35;

/// The position of a cell's rows relative to the query.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct CellShape {
    pub mean_distance: f32,
    pub inverse_spread: f32,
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

    #[inline(always)]
    pub fn compute_margin(&self, bound: f32) -> f32 {
        (self.mean_distance - bound) * self.inverse_spread
    }
}

/// The block and the group in which a row was found.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct RowCells {
    pub block: CellShape,
    pub group: CellShape,
    /// By how much the block's score exceeded the one that a scan required, without extra effort.
    pub excess_score: f32,
}

impl RowCells {
    /// Returns false for a block that was scanned whatever its score, as by a sign scan.
    pub fn is_scored(&self) -> bool {
        self.block.inverse_spread != 0.0
    }
}

/// Returns the distance by which groups, segments and runs are ranked.
#[inline(always)]
pub(super) fn compute_routing_distance(cell: CellDistance) -> f32 {
    ((cell.squared_distance - cell.error).max(0.0) + RADIUS_WEIGHT * cell.radius * cell.radius).min(f32::MAX)
}

/// Returns whether the rows of `cell` are copies of one vector, as seen from the query.
#[inline(always)]
pub(super) fn is_tight(cell: CellDistance) -> bool {
    cell.radius * cell.radius < MAX_TIGHT_RADIUS_FRACTION * cell.squared_distance
}

/// Returns the margins of the blocks of the `nearest` rows, except for blocks that are about within the bound as a whole.
pub(super) fn list_informative_margins(nearest: &NearestRows) -> impl Iterator<Item = f32> {
    let margins = nearest.rows.iter().map(|row| row.estimate.cells.block.compute_margin(nearest.bound));
    let low_count = margins.clone().filter(|&margin| margin < MIN_SELECTIVE_MARGIN).count();
    let min_margin = if low_count as f32 > MAX_LOW_MARGIN_SHARE * nearest.rows.len() as f32 {
        MIN_SELECTIVE_MARGIN
    } else {
        MIN_INFORMATIVE_MARGIN
    };
    margins.filter(move |&margin| margin > min_margin).map(|margin| margin.min(1.0))
}

/// Returns what `row_count` scanned rows of a segment take off the scores of its other blocks.
pub(super) fn compute_rank_penalty(row_count: u64, width: usize) -> f32 {
    // A wider step has more edges to follow, so its scan need not grow in proportion.
    RANK_POWER * compute_logarithm((row_count + TILE_ROW_COUNT as u64) as f32)
        - compute_logarithm((width as f32).sqrt())
}

/// Replaces the weight of the edges into each of `blocks` with its score against the `nearest` rows. Without a bound
/// there are no margins, and scores only order blocks by distance.
#[inline(always)]
pub(super) fn score_blocks(
    nearest: &NearestRows,
    edge_weight: f32,
    blocks: &[CellShape],
    values: &mut [f32],
) {
    let prior_count = get_step_width(0) as f32;
    let (sum, count) = list_informative_margins(nearest)
        .fold((PRIOR_MARGIN * prior_count, prior_count), |(sum, count), margin| (sum + margin, count + 1.0));
    let (reference, bound) = (sum / count, nearest.bound);
    for (block, value) in blocks.iter().zip(values) {
        let bonus = edge_weight * compute_logarithm(1.0 + EDGE_SCALE * *value);
        let score = MARGIN_SLOPE * (reference - block.compute_margin(bound)) + bonus;
        *value = if bound.is_finite() { score } else { -block.mean_distance }.max(f32::MIN);
    }
}

/// Returns the weight of the edge at `edge_index` of a row that has `rank` nearer rows. The first one is 1 at the bound.
#[inline]
pub(super) fn compute_edge_weight(rank: usize, width: usize, edge_index: usize) -> f32 {
    let weight = 3.0 / (2.0 + rank as f32 / width as f32);
    weight * weight / (1 + edge_index) as f32
}
