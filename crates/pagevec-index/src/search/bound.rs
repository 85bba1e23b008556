//! The nearest rows found so far, which bound the distance of the k-th nearest row.

use bytemuck::{Pod, Zeroable};
use pagevec_vector::PodVec;
use serde::{Deserialize, Serialize};

use super::math::get_sort_key;
use super::provenance::Provenance;

/// The bound remembers this many rows beyond its width, to rank voters and to steady the reference margin.
const EXTRA_ROW_COUNT: usize = 30;
/// A row counts with at least this many standard errors. A smaller estimate is mostly noise, and would exclude
/// nearer rows whose estimates are precise.
const MIN_DISTANCE_ERROR_MULTIPLE: f32 = 2.0;

/// A near row, as the walk remembers it.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct NearRow {
    /// The padded estimate of the squared distance.
    pub distance: f32,
    pub provenance: Provenance,
}

/// Tracks the smallest squared distances seen so far.
///
/// Unless it pads estimates to a true bound, it counts duplicates once. They would otherwise fill it and
/// leave the walk with no votes and no reference margin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DistanceBound {
    width: usize,
    /// Rows beyond this squared distance are of no interest.
    limit: f32,
    /// A row counts with its estimate plus this many standard errors.
    error_multiple: f32,
    /// In ascending order of distance.
    nearest: PodVec<NearRow>,
}

impl DistanceBound {
    pub fn new(width: usize, limit: f32, error_multiple: f32) -> Self {
        Self { width: width.max(1), limit, error_multiple, nearest: PodVec::default() }
    }

    /// Returns the number of nearest rows that the bound encloses once it is full.
    pub fn get_width(&self) -> usize {
        self.width
    }

    /// Returns whether `width` rows are within the limit.
    pub fn is_full(&self) -> bool {
        self.nearest.len() >= self.width
    }

    /// Returns the bound, which is the limit until it is full.
    #[inline]
    pub fn get(&self) -> f32 {
        self.get_distance(self.width)
    }

    /// Returns the distance beyond which a row is not remembered.
    #[inline]
    pub fn get_retention_limit(&self) -> f32 {
        self.get_distance(self.width.saturating_add(EXTRA_ROW_COUNT))
    }

    #[inline]
    fn get_distance(&self, rank: usize) -> f32 {
        self.nearest.get(rank.wrapping_sub(1)).map_or(self.limit, |row| row.distance.max(0.0))
    }

    pub fn get_nearest_rows(&self) -> &[NearRow] {
        &self.nearest
    }

    /// Returns the distance with which a row counts.
    #[inline]
    pub fn pad_estimate(&self, estimate: f32, error: f32) -> f32 {
        (estimate + self.error_multiple * error).max(MIN_DISTANCE_ERROR_MULTIPLE * error)
    }

    /// Inserts rows given as their estimate, its standard error and their provenance.
    pub fn insert_rows(&mut self, rows: impl Iterator<Item = (f32, f32, Provenance)>) {
        let (retention_limit, old_count) = (self.get_retention_limit(), self.nearest.len());
        for (estimate, error, provenance) in rows {
            let distance = self.pad_estimate(estimate, error);
            if distance <= retention_limit {
                self.nearest.push(NearRow { distance, provenance });
            }
        }
        if self.nearest.len() > old_count {
            // The stable sort merges the two sorted halves.
            self.nearest[old_count..].sort_by_key(|row| get_sort_key(row.distance));
            self.nearest.sort_by_key(|row| get_sort_key(row.distance));
            if self.error_multiple == 0.0 {
                self.nearest.dedup_by_key(|row| row.distance);
            }
            self.nearest.truncate(self.width.saturating_add(EXTRA_ROW_COUNT));
        }
    }
}
