//! Approximate squared distances between many rows at once, from exact 8-bit integer products.

mod kernel;
mod nearest;
mod packed;

pub use nearest::{Neighbor, find_nearest_rows};
pub use packed::{PackedMatrix, list_indexes_within_limits};
use rayon::prelude::*;

use crate::{Cpu, prefetch, quantize_vector};

/// Values that one multiply-add instruction combines. Rows are padded with zeros to a multiple of it.
const QUAD_LENGTH: usize = 4;
/// Fewest values that are worth a task of the thread pool.
const MIN_TASK_VALUE_COUNT: usize = 1 << 16;

/// The scalars that turn the integer product of two rows into a distance.
#[derive(Clone, Copy, Debug, Default)]
struct RowFactors {
    scale: f32,
    squared_norm: f32,
    code_sum: i32,
}

/// Row-major 8-bit rows with one scale per row.
///
/// The quantization error of a row is proportional to its magnitude, so callers center the rows first.
#[derive(Clone, Debug)]
pub struct QuantizedMatrix {
    dimension: usize,
    stride: usize,
    codes: Vec<i8>,
    factors: Vec<RowFactors>,
    cpu: Cpu,
}

impl QuantizedMatrix {
    /// Quantizes `row_count` rows in parallel. `fill_row` overwrites its buffer with the row at an index.
    pub fn from_fn(row_count: usize, dimension: usize, fill_row: impl Fn(usize, &mut [f32]) + Sync) -> Self {
        let cpu = Cpu::detect();
        let stride = dimension.next_multiple_of(QUAD_LENGTH);
        let mut codes = vec![0i8; row_count * stride];
        let mut factors = vec![RowFactors::default(); row_count];
        let rows = codes.par_chunks_mut(stride).zip(&mut factors).enumerate();
        rows.with_min_len(MIN_TASK_VALUE_COUNT / stride).for_each_init(
            || vec![0.0; dimension],
            |values, (index, (codes, factors))| {
                fill_row(index, values);
                let scale = quantize_vector(values, &mut codes[..dimension]);
                let (code_sum, square_sum) = cpu.vectorize(
                    #[inline(always)]
                    || {
                        let codes = codes.iter().map(|&code| i32::from(code));
                        codes.fold((0, 0), |(sum, square_sum), code| (sum + code, square_sum + code * code))
                    },
                );
                *factors = RowFactors { scale, squared_norm: scale * scale * square_sum as f32, code_sum };
            },
        );
        Self { dimension, stride, codes, factors, cpu }
    }

    /// Returns the number of rows.
    pub fn get_row_count(&self) -> usize {
        self.factors.len()
    }

    /// Returns the number of values in a row.
    pub fn get_dimension(&self) -> usize {
        self.dimension
    }

    /// Returns the squared norm of `row`.
    pub fn get_squared_norm(&self, row: u32) -> f32 {
        self.factors[row as usize].squared_norm
    }

    /// Returns the expected squared distance between `row` and the values that it was quantized from.
    pub fn estimate_squared_error(&self, row: u32) -> f32 {
        let scale = self.factors[row as usize].scale;
        scale * scale * self.dimension as f32 / 12.0
    }

    /// Overwrites `mean` with the mean of `rows`, or with zeros if there are none.
    pub fn compute_mean(&self, rows: &[u32], mean: &mut [f32]) {
        mean.fill(0.0);
        self.add_rows(rows, 1.0 / rows.len() as f32, mean);
    }

    /// Adds each of `rows`, times `weight`, to `sums`.
    pub fn add_rows(&self, rows: &[u32], weight: f32, sums: &mut [f32]) {
        rows.iter().take(4).for_each(|&row| self.prefetch_row(row));
        self.cpu.vectorize(
            #[inline(always)]
            || {
                for (index, &row) in rows.iter().enumerate() {
                    if let Some(&later_row) = rows.get(index + 4) {
                        self.prefetch_row(later_row);
                    }
                    let scale = self.factors[row as usize].scale * weight;
                    for (sum, &code) in sums.iter_mut().zip(self.get_codes(row)) {
                        *sum += scale * f32::from(code);
                    }
                }
            },
        );
    }

    #[inline(always)]
    fn get_codes(&self, row: u32) -> &[i8] {
        &self.codes[row as usize * self.stride..][..self.stride]
    }

    #[inline(always)]
    fn prefetch_row(&self, row: u32) {
        prefetch(&self.factors[row as usize..][..1]);
        prefetch(self.get_codes(row));
    }
}

#[cfg(test)]
mod tests;
