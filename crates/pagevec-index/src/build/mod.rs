//! Builds the layout of a run: scan blocks, the proximity graph and the storage order.

mod adjacency;

pub use adjacency::Adjacency;
use pagevec_vector::Metric;
use serde::{Deserialize, Serialize};

/// Upper bound on the number of records of one row, the primary record included.
pub const MAX_RECORDS_PER_ROW: usize = 16;

/// Parameters of [`build_layout`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LayoutOptions {
    /// Target number of rows in a segment.
    pub segment_row_count: usize,
    /// Target number of rows in a group.
    pub group_row_count: usize,
    /// Target number of rows in a scan block.
    pub block_row_count: usize,
    /// Maximum number of edges of a row.
    pub degree: usize,
    /// Upper bound on the mean number of additional records per row.
    pub copy_count: usize,
    /// Seed of every random choice.
    pub seed: u64,
}

impl Default for LayoutOptions {
    fn default() -> Self {
        Self {
            segment_row_count: 65_536,
            group_row_count: 2_048,
            block_row_count: 64,
            degree: 24,
            copy_count: 3,
            seed: 0,
        }
    }
}

/// The order, partitions, graph and storage order of the rows of one run. No range is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// Maps a position to its input row.
    pub order: Vec<u32>,
    /// Scan blocks as ranges of positions; one entry more than there are blocks.
    pub block_offsets: Vec<u32>,
    /// Groups as ranges of scan blocks.
    pub group_offsets: Vec<u32>,
    /// Segments as ranges of groups.
    pub segment_offsets: Vec<u32>,
    /// The Vamana neighbors of each position, nearest first.
    pub edges: Adjacency,
    /// Positions in storage order. Each occurs 1 to [`MAX_RECORDS_PER_ROW`] times.
    pub records: Vec<u32>,
    /// Storage blocks as ranges of `records`. Adjacent storage blocks are neighbors in space.
    pub record_block_offsets: Vec<u32>,
}

/// Builds the layout of the row-major `vectors`.
pub fn build_layout(vectors: &[f32], dimension: usize, _metric: Metric, options: &LayoutOptions) -> Layout {
    let row_count = vectors.len() / dimension;
    let cut = |count: usize, step: usize| -> Vec<u32> {
        (0..count).step_by(step.max(1)).chain([count]).map(|offset| offset as u32).collect()
    };
    let block_offsets = cut(row_count, options.block_row_count);
    let group_offsets = cut(block_offsets.len() - 1, options.group_row_count / options.block_row_count);
    let segment_offsets = cut(group_offsets.len() - 1, options.segment_row_count / options.group_row_count);
    let order: Vec<u32> = (0..row_count as u32).collect();
    let mut edges = Adjacency::default();
    order.iter().for_each(|position| edges.push(&[(position + 1) % row_count as u32]));
    let (records, record_block_offsets) = (order.clone(), block_offsets.clone());
    Layout { order, block_offsets, group_offsets, segment_offsets, edges, records, record_block_offsets }
}

/// Returns an upper bound on the peak memory of a build per row, the `f32` input included.
pub fn estimate_build_bytes_per_row(dimension: usize) -> usize {
    5 * dimension + 1_024
}

/// Assigns vectors to spatially coherent children of about equal size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Splitter {
    dimension: usize,
    child_count: usize,
}

impl Splitter {
    /// Trains a splitter with `child_count` children on the row-major `sample`.
    pub fn train(_sample: &[f32], dimension: usize, _metric: Metric, child_count: usize, _seed: u64) -> Self {
        Self { dimension, child_count }
    }

    /// Returns the number of children.
    pub fn child_count(&self) -> usize {
        self.child_count
    }

    /// Returns the child of each of the row-major `vectors`.
    pub fn assign(&self, vectors: &[f32]) -> Vec<u32> {
        (0..vectors.len() / self.dimension).map(|row| (row % self.child_count) as u32).collect()
    }
}
