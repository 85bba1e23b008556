//! 8-bit vectors of the log rows that codes cannot tell from the rows of other log objects.
//!
//! The order of fields and variants is the stored format: see `docs/internals/format.md`.

use bytemuck::{Pod, Zeroable};
use pagevec_vector::{
    CellSummary, Estimate, PodVec, Projection, compute_squared_distance, quantize_vector, sum_terms,
};
use serde::{Deserialize, Serialize};

use crate::RowBatch;

/// A row's code is precise enough if its squared residual is at most this multiple of the squared rounding error.
const MAX_RESIDUAL_RATIO: f32 = 16.0;

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
struct RowHeader {
    position: u32,
    scale: f32,
    /// The squared distance between the rotated vector and its 8-bit form.
    squared_error: f32,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct QuantizedRows {
    /// In ascending order of position.
    headers: PodVec<RowHeader>,
    values: PodVec<i8>,
}

fn compute_quantized_distance(rotated: &[f32], values: &[i8], scale: f32) -> f32 {
    sum_terms(rotated, values, |exact, value| {
        let difference = exact - scale * f32::from(value);
        difference * difference
    })
}

impl QuantizedRows {
    /// Quantizes the rows at the ascending `row_indexes`. `blocks` has all row indexes in the order of positions.
    pub fn encode(rows: &RowBatch, projection: Projection, blocks: &[Vec<u32>], row_indexes: &[u32]) -> Self {
        let is_selected = |row_index: &u32| row_indexes.binary_search(row_index).is_ok();
        let (mut quantized, mut first_position) = (Self::default(), 0);
        for block in blocks {
            if block.iter().any(is_selected) {
                let rotated = projection
                    .project_rows(block.iter().map(|&row_index| rows.get_vector(row_index as usize)));
                let dimension = rotated.len() / block.len();
                let centroid = CellSummary::from_rows(&rotated, dimension).centroid;
                for ((position, row), row_index) in
                    (first_position..).zip(rotated.chunks(dimension)).zip(block)
                {
                    if is_selected(row_index) {
                        quantized.push_unresolved_row(position, row, &centroid);
                    }
                }
            }
            first_position += block.len() as u32;
        }
        quantized
    }

    fn push_unresolved_row(&mut self, position: u32, rotated: &[f32], centroid: &[f32]) {
        let mut values = vec![0; rotated.len()];
        let scale = quantize_vector(rotated, &mut values);
        let squared_error = compute_quantized_distance(rotated, &values, scale);
        if compute_squared_distance(rotated, centroid) > MAX_RESIDUAL_RATIO * squared_error {
            self.headers.push(RowHeader { position, scale, squared_error });
            self.values.extend(values);
        }
    }

    pub fn is_valid(&self, rotated_dimension: usize) -> bool {
        self.values.len() == self.headers.len() * rotated_dimension
    }

    /// Replaces `estimate` with that for the `rotated` query from the row's 8-bit vector, if that is more precise.
    pub fn refine_estimate(&self, rotated: &[f32], estimate: &mut Estimate) {
        let Ok(index) = self.headers.binary_search_by_key(&estimate.row, |header| header.position) else {
            return;
        };
        let RowHeader { scale, squared_error, .. } = self.headers[index];
        let distance = compute_quantized_distance(
            rotated,
            &self.values[index * rotated.len()..][..rotated.len()],
            scale,
        );
        let error = 2.0 * (distance / rotated.len() as f32).sqrt() * squared_error.sqrt();
        if error < estimate.error {
            (estimate.squared_distance, estimate.error) = (distance - squared_error, error);
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.headers.get_memory_bytes() + self.values.get_memory_bytes()
    }
}
