//! Finds the written rows that nearly equal a recently written one. See `journal/unindexed-duplicates.md`.

use std::collections::VecDeque;

use pagevec_vector::{Cpu, Metric, Projection};

use crate::RowBatch;

/// A row is compared with this many preceding rows.
const WINDOW_ROW_COUNT: usize = 4_096;
/// Signatures match if they differ in at most this many bits, which corresponds to a cosine of 0.88.
const MAX_HAMMING_DISTANCE: u32 = 20;
const SIGNATURE_BITS: usize = u128::BITS as usize;
/// In fewer dimensions most rows would match, and the rounding errors of rotated coordinates are correlated.
const MIN_DIMENSION: usize = 32;

/// The signatures of the last rows written to one namespace: the signs of their centered, rotated coordinates.
#[derive(Debug)]
pub struct DuplicateDetector {
    signatures: VecDeque<u128>,
    /// The mean of the rows without a match. A large cluster would otherwise become the center and lose its signature.
    moving_mean: [f32; SIGNATURE_BITS],
    mean_row_count: usize,
}

impl Default for DuplicateDetector {
    fn default() -> Self {
        Self { signatures: VecDeque::new(), moving_mean: [0.0; SIGNATURE_BITS], mean_row_count: 0 }
    }
}

impl DuplicateDetector {
    /// Records `rows`, and returns the ascending indexes of those that match a preceding row.
    pub fn find_near_duplicates(&mut self, rows: &RowBatch, metric: Metric) -> Vec<u32> {
        if rows.dimension < MIN_DIMENSION {
            return Vec::new();
        }
        let projection = Projection { metric, dimension: rows.dimension, basis: None };
        let insert_row = |&row_index: &u32| {
            self.insert_row(&projection.project_rows([rows.get_vector(row_index as usize)]))
        };
        (0..rows.len() as u32).filter(insert_row).collect()
    }

    /// Returns whether `rotated` matches a preceding row.
    fn insert_row(&mut self, rotated: &[f32]) -> bool {
        let signs = rotated.iter().zip(&self.moving_mean).map(|(value, mean)| value > mean);
        let signature = signs.fold(0u128, |signature, sign| signature << 1 | u128::from(sign));
        let min_distance = Cpu::detect().vectorize(
            #[inline(always)]
            || {
                let (mut min_distance, (older, newer)) = (u32::MAX, self.signatures.as_slices());
                for signatures in [older, newer] {
                    for other in signatures {
                        min_distance = min_distance.min((other ^ signature).count_ones());
                    }
                }
                min_distance
            },
        );
        if self.signatures.len() == WINDOW_ROW_COUNT {
            self.signatures.pop_front();
        }
        self.signatures.push_back(signature);
        let has_match = min_distance <= MAX_HAMMING_DISTANCE;
        if !has_match {
            self.mean_row_count = WINDOW_ROW_COUNT.min(self.mean_row_count + 1);
            let weight = 1.0 / self.mean_row_count as f32;
            self.moving_mean
                .iter_mut()
                .zip(rotated)
                .for_each(|(mean, value)| *mean += weight * (value - *mean));
        }
        has_match
    }
}
