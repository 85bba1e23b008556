//! The running bound on the distance of the k-th nearest row.

use std::collections::BinaryHeap;

use serde::{Deserialize, Serialize};

/// Tracks the `width` smallest squared distances seen so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DistanceBound {
    width: usize,
    /// Rows beyond this squared distance are of no interest.
    limit: f32,
    /// A row counts with its estimate plus this many standard errors.
    error_multiple: f32,
    /// The bits of non-negative floats, which order like the floats.
    nearest: BinaryHeap<u32>,
}

impl DistanceBound {
    pub fn new(width: usize, limit: f32, error_multiple: f32) -> Self {
        Self { width, limit, error_multiple, nearest: BinaryHeap::new() }
    }

    /// Returns the number of nearest rows that the bound encloses once it is full.
    pub fn width(&self) -> usize {
        self.width
    }

    /// Returns whether `width` rows are within the limit.
    pub fn is_full(&self) -> bool {
        self.nearest.len() >= self.width
    }

    /// Returns the bound, which is the limit until it is full.
    #[inline]
    pub fn get(&self) -> f32 {
        self.nearest.peek().filter(|_| self.is_full()).map_or(self.limit, |&bits| f32::from_bits(bits))
    }

    /// Returns the distance with which a row counts.
    #[inline]
    pub fn pad_estimate(&self, estimate: f32, error: f32) -> f32 {
        (estimate + self.error_multiple * error).max(0.0).abs()
    }

    #[inline]
    pub fn insert(&mut self, estimate: f32, error: f32) {
        let distance = self.pad_estimate(estimate, error);
        if distance > self.get() {
            return;
        }
        if !self.is_full() {
            self.nearest.push(distance.to_bits());
        } else if let Some(mut farthest) = self.nearest.peek_mut() {
            *farthest = distance.to_bits();
        }
    }
}
