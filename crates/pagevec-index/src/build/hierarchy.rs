//! Gathers scan blocks into groups and segments, and orders siblings so that neighbors are adjacent.

use pagevec_vector::{Metric, QuantizedMatrix, compute_squared_distance};
use rayon::prelude::*;

use super::LayoutOptions;
use super::adjacency::{Adjacency, list_indexes};
use super::frame::Vectors;
use super::partition::Partitioner;

/// The order of the scan blocks and the ranges that groups and segments cover.
pub struct Hierarchy {
    pub block_order: Vec<u32>,
    pub group_offsets: Vec<u32>,
    pub segment_offsets: Vec<u32>,
}

/// Clusters `blocks` of the rows of `matrix` by their centroids, weighted by their sizes.
pub fn build_hierarchy(matrix: &QuantizedMatrix, blocks: &Adjacency, options: &LayoutOptions) -> Hierarchy {
    let dimension = matrix.get_dimension();
    let mut centroids = vec![0.0; blocks.len() * dimension];
    centroids.par_chunks_mut(dimension).enumerate().with_min_len(16).for_each(|(block, centroid)| {
        matrix.compute_mean(blocks.get(block as u32), centroid);
    });
    let block_sizes: Vec<u32> = blocks.iter().map(|rows| rows.len() as u32).collect();
    let vectors = Vectors { values: &centroids, dimension, metric: Metric::EuclideanSquared };
    let partition_blocks = |blocks: &[u32], target_weight: usize, max_load: f32| {
        let partitioner = Partitioner {
            vectors,
            vector_rows: None,
            weights: Some(&block_sizes),
            target_weight,
            max_weight: target_weight.saturating_add(target_weight / 2),
            max_load: Some(max_load),
            iteration_count: 10,
            seed: options.seed,
        };
        order_parts(vectors, &partitioner.partition_rows(blocks))
    };
    let segments = partition_blocks(&list_indexes(block_sizes.len()), options.segment_row_count, 1.2);
    let segments: Vec<Adjacency> = (0..segments.len() as u32)
        .into_par_iter()
        .map(|segment| partition_blocks(segments.get(segment), options.group_row_count, 1.4))
        .collect();
    let mut segment_offsets = vec![0];
    for groups in &segments {
        segment_offsets.push(segment_offsets[segment_offsets.len() - 1] + groups.len() as u32);
    }
    let mut groups = Adjacency::concatenate(segments);
    groups.split_lists_mut().into_par_iter().with_min_len(4).for_each(|blocks| {
        order_by_proximity(blocks, |block| &centroids[block as usize * dimension..][..dimension]);
    });
    let (group_offsets, block_order) = groups.into_parts();
    Hierarchy { block_order, group_offsets, segment_offsets }
}

/// Reorders `parts` by the proximity of their means.
fn order_parts(vectors: Vectors, parts: &Adjacency) -> Adjacency {
    let dimension = vectors.dimension;
    let mut means = vec![0.0; parts.len() * dimension];
    for (mean, rows) in means.chunks_mut(dimension).zip(parts.iter()) {
        for &row in rows {
            let values = &vectors.values[row as usize * dimension..][..dimension];
            mean.iter_mut().zip(values).for_each(|(sum, value)| *sum += value / rows.len() as f32);
        }
    }
    let mut order = list_indexes(parts.len());
    order_by_proximity(&mut order, |part| &means[part as usize * dimension..][..dimension]);
    parts.select_lists(&order)
}

/// Reorders `items` into a path on which each is followed by the nearest remaining one.
fn order_by_proximity<'a>(items: &mut [u32], get_vector: impl Fn(u32) -> &'a [f32]) {
    /// Items considered for each step. They arrive in hierarchy order, so the near ones are early.
    const WINDOW_LENGTH: usize = 128;
    for index in 1..items.len() {
        let previous = get_vector(items[index - 1]);
        let nearest = (index..items.len().min(index + WINDOW_LENGTH))
            .min_by_key(|&other| compute_squared_distance(previous, get_vector(items[other])).to_bits());
        items[index..=nearest.unwrap_or(index)].rotate_right(1);
    }
}
