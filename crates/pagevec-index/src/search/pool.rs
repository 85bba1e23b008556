//! The candidate pool: rows in the order of their estimated distances.
//!
//! A wider search holds more rows in its pools. No method's result for a given width depends on those further rows,
//! so each step of a search is the same whatever steps follow it.

use bytemuck::{Pod, Zeroable};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::SearchParameters;
use super::math::{get_sort_key, keep_smallest};
use super::model::RowCells;
use super::protocol::RowKey;
use super::steps::get_step_width;
use super::ties::CopyNoise;

/// This many rows beyond the width guide a traversal, with their edges and their cells.
pub(super) const EXTRA_ROW_COUNT: usize = 30;
/// This many noisy copies beyond the width are candidates if they may equal the query, so that it finds its own row.
const EXTRA_COPY_COUNT: usize = 256;
/// The rows within a bound were selected for their underestimates, so it can be this many standard errors too small.
const BOUND_ERROR_MULTIPLE: f32 = 1.0;

/// Returns the most candidates that `step` takes from one pool.
pub(super) fn compute_step_capacity(step: usize, width: usize, base_candidate_count: usize) -> usize {
    width.max(get_step_width(step)).saturating_mul(2).saturating_add(base_candidate_count)
}

/// What a scan knows about the squared distance of a row.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct RowEstimate {
    pub distance: f32,
    /// The standard error of `distance`.
    pub error: f32,
    /// The smallest bound at which a scan returns the row.
    pub first_pass_bound: f32,
    /// The smallest bound at which the row is a candidate.
    pub lower_bound: f32,
    /// The distance with which the row counts in a bound. It is infinite only if the log may mask the row.
    pub rank_distance: f32,
    pub noise: CopyNoise,
    pub cells: RowCells,
}

impl RowEstimate {
    pub fn new(
        row: &pagevec_vector::Estimate,
        noise: CopyNoise,
        cells: RowCells,
        parameters: &SearchParameters,
    ) -> Self {
        let pagevec_vector::Estimate { squared_distance: distance, error, first_pass_bound, .. } = *row;
        let margin = parameters.candidate_error_multiple * error;
        let lower_bound = (distance - margin).max(first_pass_bound).min(f32::MAX);
        let rank_distance = if parameters.is_exhaustive { distance + margin } else { distance };
        // An estimate below its margin is mostly noise, and would exclude nearer rows whose estimates are precise.
        let rank_distance = rank_distance.max(margin).max(lower_bound).min(f32::MAX);
        Self { distance, error, first_pass_bound, lower_bound, rank_distance, noise, cells }
    }

    /// Returns the distance with which the row counts in a [padded bound](Pool::find_padded_bound).
    pub fn compute_padded_distance(&self) -> f32 {
        self.rank_distance + BOUND_ERROR_MULTIPLE * self.error
    }

    /// Rows with equal codes and centroids have equal keys. They are duplicates, unless their codes collide.
    pub fn get_code_key(&self) -> (u32, u32) {
        (self.distance.to_bits(), self.error.to_bits())
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct PoolRow {
    pub key: RowKey,
    pub estimate: RowEstimate,
    /// Whether the row has been passed on as a candidate.
    pub is_taken: bool,
}

/// Where the candidates of a step end. Each bound is infinite if it leaves out no row.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Boundary {
    /// The scanned rows whose lower bound is at most this are candidates, except for the following.
    pub bound: f32,
    /// The smallest lower bound of the rows beyond the step's number of candidates.
    pub capacity_bound: f32,
    /// The smallest lower bound of the rows whose code key enough candidates have.
    pub tie_bound: f32,
    /// The same for noisy copies, which are known to be interchangeable.
    pub copy_bound: f32,
    /// About the distance of the nearest [tight](super::model::is_tight) block, whose rows have almost no error.
    pub tight_bound: f32,
    /// See [`is_truncated`](super::boost::is_truncated).
    pub is_truncated: bool,
    /// See [`compute_extra_effort`](super::boost::compute_extra_effort).
    pub extra_effort: f32,
}

impl Default for Boundary {
    fn default() -> Self {
        Self {
            bound: f32::INFINITY,
            capacity_bound: f32::INFINITY,
            tie_bound: f32::INFINITY,
            copy_bound: f32::INFINITY,
            tight_bound: f32::INFINITY,
            is_truncated: false,
            extra_effort: 0.0,
        }
    }
}

impl Boundary {
    pub fn merge(&mut self, other: Self) {
        self.bound = self.bound.min(other.bound);
        self.capacity_bound = self.capacity_bound.min(other.capacity_bound);
        self.tie_bound = self.tie_bound.min(other.tie_bound);
        self.copy_bound = self.copy_bound.min(other.copy_bound);
        self.tight_bound = self.tight_bound.min(other.tight_bound);
        self.is_truncated |= other.is_truncated;
        self.extra_effort = self.extra_effort.max(other.extra_effort);
    }
}

/// The rows that guide a traversal for the `width` nearest rows.
pub(super) struct NearestRows {
    pub width: usize,
    /// The distance of row number `width`, or infinity if there are fewer.
    pub bound: f32,
    /// Nearest first, without duplicates.
    pub rows: Vec<PoolRow>,
}

#[derive(Debug)]
pub(super) struct Pool {
    rows: Vec<PoolRow>,
    /// The number of leading rows that are in order.
    sorted_count: usize,
    /// The bound of no step is larger.
    pub max_bound: f32,
    /// Whether `max_bound` also covers the [padded bounds](Self::find_padded_bound).
    pub is_padded: bool,
    /// Otherwise identical vectors count once, since they would leave a traversal with nothing to guide it.
    is_exhaustive: bool,
    base_candidate_count: usize,
    /// For each code key with more noisy copies than any step takes, the rank and the key of the last one that is kept.
    last_copies: FxHashMap<(u32, u32), (u32, RowKey)>,
}

impl Pool {
    pub fn new(&SearchParameters { is_exhaustive, base_candidate_count, .. }: &SearchParameters) -> Self {
        Self {
            rows: Vec::new(),
            sorted_count: 0,
            max_bound: f32::INFINITY,
            is_padded: false,
            is_exhaustive,
            base_candidate_count,
            last_copies: FxHashMap::default(),
        }
    }

    /// Restores the state of a new pool, but keeps the buffer.
    pub fn clear(&mut self) {
        self.rows.clear();
        self.last_copies.clear();
        self.sorted_count = 0;
        self.max_bound = f32::INFINITY;
        self.is_padded = false;
    }

    /// Returns whether a row has been inserted since the last call of a method that sorts.
    pub fn has_new_rows(&self) -> bool {
        self.sorted_count < self.rows.len()
    }

    #[inline]
    pub fn insert_row(&mut self, key: RowKey, estimate: RowEstimate) {
        let last_copy =
            estimate.noise.is_copy().then(|| self.last_copies.get(&estimate.get_code_key())).flatten();
        if last_copy.is_none_or(|&last| (estimate.noise.rank, key) < last) {
            self.rows.push(PoolRow { key, estimate, is_taken: false });
        }
    }

    /// Returns all rows, nearest first.
    pub fn sort_rows(&mut self) -> &mut [PoolRow] {
        if self.has_new_rows() {
            let get_key =
                |row: &PoolRow| (get_sort_key(row.estimate.rank_distance), row.estimate.noise.rank, row.key);
            // Most scans add no row, or a few that are behind the others.
            if !self.rows[self.sorted_count.saturating_sub(1)..].is_sorted_by_key(get_key) {
                self.rows[self.sorted_count..].sort_by_cached_key(get_key);
                // The stable sort merges the two sorted halves.
                self.rows.sort_by_key(get_key);
            }
            self.sorted_count = self.rows.len();
        }
        &mut self.rows
    }

    /// Removes and returns all rows, in any order.
    pub fn drain_rows(&mut self) -> Vec<PoolRow> {
        self.sorted_count = 0;
        std::mem::take(&mut self.rows)
    }

    pub fn remove_row(&mut self, key: RowKey) {
        if let Some(index) = self.rows.iter().position(|row| row.key == key) {
            self.rows.remove(index);
            self.sorted_count -= usize::from(index < self.sorted_count);
        }
    }

    pub fn retain_rows(&mut self, is_retained: impl Fn(&RowEstimate) -> bool) {
        self.sort_rows();
        self.rows.retain(|row| is_retained(&row.estimate));
        self.sorted_count = self.rows.len();
    }

    /// Tightens `max_bound` for a last step of `max_width`, if the new rows are enough to pay for sorting.
    pub fn prune_rows(&mut self, max_width: usize) {
        if self.sorted_count == self.rows.len() || 2 * self.rows.len() > 3 * self.sorted_count {
            self.remove_surplus_copies(max_width.saturating_add(EXTRA_COPY_COUNT + 1));
            let bound =
                if self.is_padded { self.find_padded_bound(max_width) } else { self.find_bound(max_width) };
            if bound < self.max_bound {
                self.max_bound = bound;
                self.retain_rows(|row| row.first_pass_bound <= bound);
            }
        }
    }

    /// Keeps the first `max_count` noisy copies with each code key.
    fn remove_surplus_copies(&mut self, max_count: usize) {
        self.sort_rows();
        let (mut code_key, mut count) = (None, 0);
        self.rows.retain(|PoolRow { key, estimate, .. }| {
            if !estimate.noise.is_copy() {
                return true;
            }
            count = if code_key.replace(estimate.get_code_key()) == code_key { count + 1 } else { 1 };
            if count == max_count {
                self.last_copies.insert(estimate.get_code_key(), (estimate.noise.rank, *key));
            }
            count <= max_count
        });
        self.sorted_count = self.rows.len();
    }

    fn group_duplicates(&mut self) -> impl Iterator<Item = &mut [PoolRow]> {
        let is_exhaustive = self.is_exhaustive;
        self.sort_rows().chunk_by_mut(move |left, right| {
            !is_exhaustive && left.estimate.get_code_key() == right.estimate.get_code_key()
        })
    }

    /// Returns [`NearestRows::bound`].
    pub fn find_bound(&mut self, width: usize) -> f32 {
        self.group_duplicates().nth(width - 1).map_or(f32::INFINITY, |rows| rows[0].estimate.rank_distance)
    }

    /// Returns a bound that allows for the errors of the `width` rows within it. A row whose own error is far smaller,
    /// such as one of a small write, can be a neighbor up to this distance. See `journal/near-duplicates.md`.
    pub fn find_padded_bound(&mut self, width: usize) -> f32 {
        let distances = self.group_duplicates().map(|rows| rows[0].estimate.compute_padded_distance());
        let mut distances = Vec::from_iter(distances);
        if distances.len() < width {
            return f32::INFINITY;
        }
        *distances.select_nth_unstable_by(width - 1, f32::total_cmp).1
    }

    pub fn find_nearest_rows(&mut self, width: usize) -> NearestRows {
        let (bound, max_count) = (self.find_bound(width), width.saturating_add(EXTRA_ROW_COUNT));
        let mut rows = Vec::with_capacity(max_count.min(self.rows.len()));
        let distinct_rows = self.group_duplicates().map(|rows| rows[0]);
        rows.extend(distinct_rows.filter(|row| row.estimate.first_pass_bound <= bound).take(max_count));
        NearestRows { width, bound, rows }
    }

    /// Returns the candidates within `max_bound` that `step` adds for the `width` nearest rows. They include all rows
    /// whose estimate is within `padded_bound`.
    pub fn take_candidates(
        &mut self,
        step: usize,
        width: usize,
        max_bound: f32,
        padded_bound: Option<f32>,
    ) -> (Vec<PoolRow>, Boundary) {
        let max_count = compute_step_capacity(step, width, self.base_candidate_count);
        let (bound, is_exhaustive) = (self.find_bound(width).min(max_bound), self.is_exhaustive);
        let (mut rows, mut boundary) = (Vec::new(), Boundary { bound, ..Boundary::default() });
        let all_rows = self.group_duplicates().flat_map(|rows| rows.iter_mut().enumerate());
        let is_candidate = |row: &RowEstimate| {
            row.lower_bound <= bound || padded_bound.is_some_and(|bound| row.rank_distance <= bound)
        };
        for (tie_count, row) in all_rows.filter(|(_, row)| !row.is_taken && is_candidate(&row.estimate)) {
            let may_equal_query = row.estimate.noise.is_copy() && row.estimate.lower_bound <= 0.0;
            match tie_count < width.saturating_add(if may_equal_query { EXTRA_COPY_COUNT } else { 0 }) {
                true => rows.push(row),
                false if row.estimate.noise.is_copy() => {
                    boundary.copy_bound = boundary.copy_bound.min(row.estimate.lower_bound)
                }
                false => boundary.tie_bound = boundary.tie_bound.min(row.estimate.lower_bound),
            }
        }
        if is_exhaustive {
            keep_smallest(&mut rows, max_count.saturating_add(1), |row| {
                (get_sort_key(row.estimate.lower_bound), row.key)
            });
        }
        let excess_rows = rows.drain(max_count.min(rows.len())..);
        boundary.capacity_bound =
            excess_rows.map(|row| row.estimate.lower_bound).fold(f32::INFINITY, f32::min);
        rows.iter_mut().for_each(|row| row.is_taken = true);
        (rows.into_iter().map(|row| *row).collect(), boundary)
    }
}
