//! Block centroids and the nearest blocks of each block.

use pagevec_vector::{PackedMatrix, QuantizedMatrix, find_nearest_rows};
use rayon::prelude::*;

use super::adjacency::{Adjacency, list_indexes};

/// Blocks whose nearest blocks are found by one matrix product.
const TASK_BLOCK_COUNT: usize = 64;

/// The quantized means of blocks of rows.
pub struct Centroids {
    pub matrix: QuantizedMatrix,
    /// An estimate of the mean squared distance from each centroid to its rows.
    pub squared_radii: Vec<f32>,
}

impl Centroids {
    /// Computes the centroid of the `rows` in each list of `blocks`.
    pub fn new(rows: &QuantizedMatrix, blocks: &Adjacency) -> Self {
        let matrix = QuantizedMatrix::from_fn(blocks.len(), rows.get_dimension(), |block, centroid| {
            rows.compute_mean(blocks.get(block as u32), centroid);
        });
        let squared_radii = (0..blocks.len() as u32).into_par_iter().with_min_len(256).map(|block| {
            let weight = 1.0 / blocks.get(block).len() as f32;
            let mean_squared_norm: f32 =
                blocks.get(block).iter().map(|&row| weight * rows.get_squared_norm(row)).sum();
            (mean_squared_norm - matrix.get_squared_norm(block)).abs()
        });
        Self { squared_radii: squared_radii.collect(), matrix }
    }

    /// Calls `process_block` in parallel with each block and its `count` nearest among the sorted `targets`,
    /// nearest first. Returns the concatenation of its outputs.
    pub fn map_neighborhoods(
        &self,
        targets: &[u32],
        count: usize,
        process_block: impl Fn(u32, &[u32]) -> Vec<u32> + Sync,
    ) -> Vec<u32> {
        let count = count.min(targets.len());
        let blocks = list_indexes(self.matrix.get_row_count());
        let outputs = blocks.par_chunks(TASK_BLOCK_COUNT).map(|blocks| {
            // Blocks that are near in the hierarchy come first, which tightens the selection early.
            let mut targets = targets.to_vec();
            let first_index = targets.partition_point(|&target| target < blocks[0]).saturating_sub(count / 2);
            targets.rotate_left(first_index);
            let nearest =
                find_nearest_rows(&PackedMatrix::new(&self.matrix, blocks), &self.matrix, &targets, count);
            let neighborhoods = blocks.par_iter().zip(nearest.par_chunks(count)).with_min_len(4);
            let outputs = neighborhoods.map(|(&block, nearest)| {
                let neighborhood: Vec<u32> =
                    nearest.iter().map(|target| targets[target.get_index() as usize]).collect();
                process_block(block, &neighborhood)
            });
            outputs.collect::<Vec<_>>().concat()
        });
        outputs.collect::<Vec<_>>().concat()
    }
}
