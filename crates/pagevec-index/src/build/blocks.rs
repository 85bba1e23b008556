//! Scan blocks: hierarchical k-means, then Lloyd passes over all blocks at once.

use pagevec_vector::{PackedMatrix, QuantizedMatrix, find_nearest_rows};
use rayon::prelude::*;

use super::LayoutOptions;
use super::adjacency::{Adjacency, list_indexes};
use super::frame::{Frame, Vectors};
use super::partition::Partitioner;

/// Blocks whose nearest blocks are found by one matrix product.
const TASK_BLOCK_COUNT: usize = 64;
/// Lloyd passes over all blocks.
const PASS_COUNT: usize = 4;
/// Nearest blocks that the rows of a block may move to in one pass.
const NEIGHBORHOOD_BLOCK_COUNT: usize = 256;

/// Returns the input rows of each scan block, and the row-major block centroids in `frame`.
pub fn build_blocks(vectors: Vectors, frame: &Frame, options: &LayoutOptions) -> (Adjacency, Vec<f32>) {
    let partitioner = Partitioner {
        vectors,
        weights: None,
        target_weight: options.block_row_count,
        max_weight: 2 * options.block_row_count,
        max_load: None,
        iteration_count: 4,
        seed: options.seed,
    };
    let mut blocks = partitioner.partition_rows(&list_indexes(vectors.row_count()));
    if blocks.len() == 1 {
        return (blocks, vec![0.0; vectors.dimension]);
    }
    // The passes name rows by their index in this matrix, in which near rows are adjacent.
    let input_rows = blocks.values().to_vec();
    let matrix = frame.quantize_rows(vectors, &input_rows);
    let mut matrix_rows = vec![0; input_rows.len()];
    input_rows.iter().zip(0..).for_each(|(&input_row, row)| matrix_rows[input_row as usize] = row);
    for _ in 0..PASS_COUNT {
        blocks.values_mut().iter_mut().for_each(|row| *row = matrix_rows[*row as usize]);
        let labels = reassign_rows(&matrix, &blocks, options.block_row_count / 3);
        let members = blocks.values();
        let reassigned = Adjacency::group_pairs(blocks.len(), members.len(), |index| {
            [(labels[index as usize], input_rows[members[index as usize] as usize])]
        });
        let parts = (0..blocks.len() as u32).into_par_iter().with_min_len(16);
        blocks = Adjacency::concatenate(
            parts.map(|block| partitioner.partition_rows(reassigned.get(block))).collect(),
        );
    }
    let mut centroids = vec![0.0; blocks.len() * vectors.dimension];
    centroids.par_chunks_mut(vectors.dimension).enumerate().with_min_len(16).for_each(|(block, centroid)| {
        let rows: Vec<u32> = blocks.get(block as u32).iter().map(|&row| matrix_rows[row as usize]).collect();
        matrix.compute_mean(&rows, centroid);
    });
    (blocks, centroids)
}

/// Returns the quantized mean of each list of `blocks`.
pub fn compute_centroids(matrix: &QuantizedMatrix, blocks: &Adjacency) -> QuantizedMatrix {
    QuantizedMatrix::from_fn(blocks.len(), matrix.dimension(), |block, centroid| {
        matrix.compute_mean(blocks.get(block as u32), centroid);
    })
}

/// Calls `process_block` in parallel with each block and its `count` nearest `targets`, nearest first.
/// Returns the concatenation of its outputs.
pub fn map_block_neighborhoods(
    centroids: &QuantizedMatrix,
    targets: &[u32],
    count: usize,
    process_block: impl Fn(u32, &[u32]) -> Vec<u32> + Sync,
) -> Vec<u32> {
    let count = count.min(targets.len());
    let blocks = list_indexes(centroids.row_count());
    let outputs = blocks.par_chunks(TASK_BLOCK_COUNT).flat_map(|blocks| {
        // Blocks that are near in the hierarchy come first, which tightens the selection early.
        let mut targets = targets.to_vec();
        let first_index = targets.partition_point(|&target| target < blocks[0]).saturating_sub(count / 2);
        targets.rotate_left(first_index);
        let nearest = find_nearest_rows(&PackedMatrix::new(centroids, blocks), centroids, &targets, count);
        let neighborhoods = blocks.par_iter().zip(nearest.par_chunks(count)).with_min_len(4);
        let outputs = neighborhoods.map(|(&block, nearest)| {
            let neighborhood: Vec<u32> =
                nearest.iter().map(|target| targets[target.index() as usize]).collect();
            process_block(block, &neighborhood)
        });
        outputs.collect::<Vec<_>>()
    });
    outputs.collect::<Vec<_>>().concat()
}

/// Returns the nearest block of each entry of `blocks.values()`, ignoring blocks below `min_row_count`.
fn reassign_rows(matrix: &QuantizedMatrix, blocks: &Adjacency, min_row_count: usize) -> Vec<u32> {
    let centroids = compute_centroids(matrix, blocks);
    let mut targets = list_indexes(blocks.len());
    targets.retain(|&block| blocks.get(block).len() >= min_row_count);
    if targets.is_empty() {
        targets = list_indexes(blocks.len());
    }
    map_block_neighborhoods(&centroids, &targets, NEIGHBORHOOD_BLOCK_COUNT, |block, neighborhood| {
        let rows = blocks.get(block);
        let nearest = find_nearest_rows(&PackedMatrix::new(matrix, rows), &centroids, neighborhood, 1);
        let labels = rows.iter().zip(nearest).map(|(&row, nearest)| {
            // The hierarchy quantizes each node in its own frame, so it resolves what this matrix cannot.
            let is_unresolved = nearest.distance() <= 64.0 * matrix.estimate_squared_error(row);
            if is_unresolved && rows.len() >= min_row_count {
                block
            } else {
                neighborhood[nearest.index() as usize]
            }
        });
        labels.collect()
    })
}
