//! The stationary operand of a matrix product.

use super::kernel::{self, LANE_COUNT, MAX_TILE_PANEL_COUNT, Quads, TILE_ROW_COUNT};
use super::{QUAD_LENGTH, QuantizedMatrix};
use crate::Cpu;

/// Rows of a [`QuantizedMatrix`], called columns here, transposed into panels of 16 SIMD lanes.
#[derive(Clone, Debug)]
pub struct PackedMatrix {
    column_count: usize,
    quad_count: usize,
    panels: Vec<Quads>,
    scales: Vec<f32>,
    /// Infinite for padding lanes, which makes their distances infinite.
    squared_norms: Vec<f32>,
    cpu: Cpu,
}

impl PackedMatrix {
    /// Packs the rows `columns` of `matrix`.
    pub fn new(matrix: &QuantizedMatrix, columns: &[u32]) -> Self {
        let quad_count = matrix.stride / QUAD_LENGTH;
        let lane_count = columns.len().next_multiple_of(LANE_COUNT);
        let mut panels = Vec::with_capacity(lane_count / LANE_COUNT * quad_count);
        columns.iter().take(LANE_COUNT).for_each(|&column| matrix.prefetch_row(column));
        for (index, panel_columns) in columns.chunks(LANE_COUNT).enumerate() {
            let next_columns = columns.iter().skip((index + 1) * LANE_COUNT).take(LANE_COUNT);
            next_columns.for_each(|&column| matrix.prefetch_row(column));
            let last_lane = panel_columns.len() - 1;
            let rows = std::array::from_fn(|lane| matrix.get_codes(panel_columns[lane.min(last_lane)]));
            kernel::append_panel(matrix.cpu, rows, &mut panels);
        }
        let (mut scales, mut squared_norms) = (vec![0.0; lane_count], vec![f32::INFINITY; lane_count]);
        for (lane, &column) in columns.iter().enumerate() {
            let factors = matrix.factors[column as usize];
            (scales[lane], squared_norms[lane]) = (factors.scale, factors.squared_norm);
        }
        Self { column_count: columns.len(), quad_count, panels, scales, squared_norms, cpu: matrix.cpu }
    }

    /// Returns the number of columns.
    pub fn get_column_count(&self) -> usize {
        self.column_count
    }

    /// Returns the number of columns, rounded up to whole panels.
    pub fn get_lane_count(&self) -> usize {
        self.scales.len()
    }

    /// Calls `visit` with each index into `rows` and the squared distances from that row of `matrix` to the
    /// columns, padded with infinity to [`Self::get_lane_count`].
    ///
    /// Distances are non-negative, exactly symmetric and equal on every instruction set. Mark `visit`
    /// `#[inline(always)]` to have it vectorized.
    #[inline]
    pub fn visit_distances(
        &self,
        matrix: &QuantizedMatrix,
        rows: &[u32],
        mut visit: impl FnMut(usize, &[f32]),
    ) {
        assert_eq!(matrix.stride, self.quad_count * QUAD_LENGTH, "matrices must have equal dimensions");
        let panel_count = self.get_lane_count() / LANE_COUNT;
        // Tiles of equal width: 5 panels are faster as 3 + 2 than as 4 + 1.
        let tile_width = panel_count.div_ceil(panel_count.div_ceil(MAX_TILE_PANEL_COUNT).max(1)).max(1);
        let mut products = vec![[[0; LANE_COUNT]; TILE_ROW_COUNT]; panel_count];
        let mut distances = vec![0.0; self.get_lane_count()];
        self.cpu.vectorize(
            #[inline(always)]
            || {
                for (tile_index, tile_rows) in rows.chunks(TILE_ROW_COUNT).enumerate() {
                    let first_index = tile_index * TILE_ROW_COUNT;
                    let next_rows = rows.get(first_index + TILE_ROW_COUNT..).unwrap_or_default();
                    for &row in &next_rows[..next_rows.len().min(TILE_ROW_COUNT)] {
                        matrix.prefetch_row(row);
                    }
                    let last_index = tile_rows.len() - 1;
                    let codes =
                        std::array::from_fn(|index| matrix.get_codes(tile_rows[index.min(last_index)]));
                    let tiles = self.panels.chunks(tile_width * self.quad_count);
                    for (panels, products) in tiles.zip(products.chunks_mut(tile_width)) {
                        kernel::multiply_tile(self.cpu, panels, codes, products);
                    }
                    for (index, &row) in tile_rows.iter().enumerate() {
                        let factors = matrix.factors[row as usize];
                        let offset = kernel::get_product_offset(self.cpu, factors.code_sum);
                        let scales = self.scales.as_chunks::<LANE_COUNT>().0;
                        let norms = self.squared_norms.as_chunks::<LANE_COUNT>().0;
                        let outputs = distances.as_chunks_mut::<LANE_COUNT>().0;
                        for (((output, products), scales), norms) in
                            outputs.iter_mut().zip(&products).zip(scales).zip(norms)
                        {
                            let (products, mut values) = (products[index], [0.0; LANE_COUNT]);
                            for lane in 0..LANE_COUNT {
                                let dot = scales[lane] * factors.scale * (products[lane] - offset) as f32;
                                let distance = (norms[lane] + factors.squared_norm) - (dot + dot);
                                values[lane] = if distance > 0.0 { distance } else { 0.0 };
                            }
                            *output = values;
                        }
                        visit(first_index + index, &distances);
                    }
                }
            },
        );
    }
}

/// Replaces `indexes` with each `i` for which `distances[i] <= max(limits[i], common_limit)`.
///
/// Both slices have the length [`PackedMatrix::get_lane_count`].
#[inline(always)]
pub fn list_indexes_within_limits(
    distances: &[f32],
    limits: &[f32],
    common_limit: f32,
    indexes: &mut Vec<usize>,
) {
    indexes.clear();
    let (distances, limits) = (distances.as_chunks::<LANE_COUNT>().0, limits.as_chunks::<LANE_COUNT>().0);
    // One mask for up to eight panels, because the end of each loop over a mask is a mispredicted branch.
    for (word, (distances, limits)) in distances.chunks(8).zip(limits.chunks(8)).enumerate() {
        let mut mask = 0u128;
        for (distances, limits) in distances.iter().zip(limits).rev() {
            mask = mask << LANE_COUNT | u128::from(kernel::compare_lanes(distances, limits, common_limit));
        }
        for _ in 0..mask.count_ones() {
            indexes.push(word * 128 + mask.trailing_zeros() as usize);
            mask &= mask - 1;
        }
    }
}
