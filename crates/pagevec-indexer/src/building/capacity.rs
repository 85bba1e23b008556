//! How large a run may be, given the memory of the indexers and of the query nodes.

use pagevec_catalog::Layout;
use pagevec_cluster::{Member, Role};
use pagevec_index::{Schema, estimate_text_build_factor};
use pagevec_serving::MEMORY_FILL_RATIO;
use pagevec_serving::state::Manifest;
use serde::{Deserialize, Serialize};

use crate::building::memory_budget::BUILD_MEMORY_FRACTION;
use crate::building::source::Size;
use crate::config::IndexerConfig;

/// New children start at this fraction of the capacity, which leaves room for imbalance and growth.
pub const CHILD_LOAD: f64 = 0.6;
/// Fewer children make the tree deep, and a large fraction of the rows then waits in inner regions.
const MIN_CHILD_COUNT: u16 = 4;
/// A namespace with a partition key keeps its rows in the root until they fill one part in this many of a run.
const PARTITIONED_RUN_DIVISOR: u64 = 256;
/// However full the query nodes are, a run may take this share of their memory, or this many rows.
pub const MIN_FLEET_SHARE: f64 = 1.0 / 16.0;
const MIN_FLEET_ROW_COUNT: u64 = 16_384;
/// Memory of a row on its owner beside the code: scalars, id, locations and its share of the block layer.
const ROW_OVERHEAD_BYTES: usize = 56;
/// Fewer segments mean fewer codes and calls per query. A fleet that is too full for a second replica needs finer
/// units to balance its memory. See `journal/placement.md`.
pub const MIN_SEGMENTS_PER_NODE: u64 = 3;
const BALANCED_SEGMENTS_PER_NODE: u64 = 12;
/// A new replica takes long to load more rows, so a larger segment must be a small fraction of its node.
const MAX_COARSE_SEGMENT_ROW_COUNT: u64 = 262_144;
const MAX_SEGMENT_BYTES: f64 = (256 << 20) as f64;

/// The limits on one run. An import's plan stores them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Capacity {
    pub dimension: usize,
    /// See [`estimate_text_build_factor`].
    #[serde(default)]
    pub text_factor: u64,
    pub row_count: u64,
    pub build_bytes: u64,
    pub segment_row_count: usize,
}

impl Capacity {
    /// Returns how many runs of full capacity `size` amounts to.
    pub fn measure_load(&self, size: Size) -> f64 {
        let memory_load =
            size.estimate_build_bytes(self.dimension, self.text_factor) as f64 / self.build_bytes as f64;
        memory_load.max(size.row_count as f64 / self.row_count as f64)
    }

    /// Returns the bytes of rows that one step can partition.
    pub fn get_partition_bytes(&self) -> u64 {
        self.build_bytes / 3
    }

    /// Returns the size from which a namespace with a partition key gets its second layout.
    pub fn get_min_partitioned_row_count(&self) -> u64 {
        self.row_count.div_ceil(PARTITIONED_RUN_DIVISOR)
    }

    pub fn fits(&self, size: Size) -> bool {
        size.row_count <= 1 || self.measure_load(size) <= 1.0
    }
}

/// Returns the number of children for a region whose rows amount to `load` runs of full capacity.
pub fn choose_child_count(load: f64, max_child_count: u16) -> u16 {
    ((load / CHILD_LOAD).ceil() as u16).min(max_child_count).max(MIN_CHILD_COUNT)
}

/// Returns the copies per row of a run of `row_count` rows, in a region with `region_row_count` published rows.
/// Copies save reads only where a query finds several of its neighbors in the same run.
pub fn choose_copy_count(row_count: u64, region_row_count: u64, max_copy_count: usize) -> usize {
    match region_row_count / row_count.max(1) {
        0..4 => max_copy_count,
        4..12 => max_copy_count.min(1),
        _ => 0,
    }
}

/// Returns the limits on new runs when `added_row_count` rows join those of `manifest`.
///
/// A run and its replacement are both in memory during a publication, so a run must fit into the
/// memory that is left beside one replica of everything.
pub fn compute_capacity(
    config: &IndexerConfig,
    members: &[Member],
    local_memory_bytes: u64,
    schema: &Schema,
    manifest: &Manifest,
    added_row_count: u64,
) -> Capacity {
    let list_members = |role| members.iter().filter(move |member| member.role.includes(role));
    let query_nodes: Vec<_> = list_members(Role::Query).collect();
    let fleet_bytes = query_nodes.iter().map(|member| member.memory_bytes).sum::<u64>() as f64;
    let row_bytes = estimate_row_bytes(config, schema.dimension);
    // Partitioned runs are in memory only while they have traffic.
    let run_bytes = Layout::Global
        .filter_runs(&manifest.runs)
        .map(|run| run.info.memory_bytes + run.overlay.count_stored_bytes())
        .sum::<u64>() as f64;
    let spare_bytes = fleet_bytes * MEMORY_FILL_RATIO - run_bytes - added_row_count as f64 * row_bytes;
    let fleet_row_count = match query_nodes.is_empty() {
        true => u64::MAX,
        false => MIN_FLEET_ROW_COUNT.max((spare_bytes.max(fleet_bytes * MIN_FLEET_SHARE) / row_bytes) as u64),
    };
    let indexer_bytes =
        list_members(Role::Indexer).map(|member| member.memory_bytes).fold(local_memory_bytes, u64::min);
    let is_full = spare_bytes < fleet_bytes * MEMORY_FILL_RATIO / 2.0;
    let node_row_count = (manifest.count_live_rows(&[]) + added_row_count) / query_nodes.len().max(1) as u64;
    Capacity {
        dimension: schema.dimension,
        text_factor: estimate_text_build_factor(&schema.list_text_indexes()),
        row_count: fleet_row_count.min(config.max_run_row_count),
        build_bytes: (indexer_bytes as f64 * BUILD_MEMORY_FRACTION) as u64,
        segment_row_count: choose_segment_row_count(node_row_count, row_bytes, is_full)
            .max(config.min_segment_row_count),
    }
}

/// Returns the rows that one publication may replace. Like those of one run, they must fit into the memory of the
/// `query_nodes` beside their replacement.
pub fn compute_replaceable_row_count(
    config: &IndexerConfig,
    query_nodes: &[Member],
    dimension: usize,
) -> u64 {
    let fleet_bytes = query_nodes.iter().map(|member| member.memory_bytes).sum::<u64>() as f64;
    (fleet_bytes * MIN_FLEET_SHARE / estimate_row_bytes(config, dimension)) as u64
}

fn estimate_row_bytes(config: &IndexerConfig, dimension: usize) -> f64 {
    (dimension * usize::from(config.code_bits) / 8 + ROW_OVERHEAD_BYTES) as f64
}

/// Returns the size of new segments, if each query node has `node_row_count` rows in one replica.
fn choose_segment_row_count(node_row_count: u64, row_bytes: f64, is_full: bool) -> usize {
    let coarse_count =
        if is_full { 0 } else { MAX_COARSE_SEGMENT_ROW_COUNT.min(node_row_count / MIN_SEGMENTS_PER_NODE) };
    let row_count = coarse_count.max(node_row_count / BALANCED_SEGMENTS_PER_NODE);
    row_count.min((MAX_SEGMENT_BYTES / row_bytes) as u64) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_grow_with_the_rows_per_node_up_to_a_size_in_bytes() {
        for (node_row_count, row_bytes, is_full, expected) in [
            (240_000, 256.0, false, 80_000),
            (240_000, 256.0, true, 20_000),
            (2_400_000, 256.0, false, 262_144),
            (6_000_000, 256.0, false, 500_000),
            (100_000_000, 256.0, false, 1 << 20),
            (100_000_000, 1024.0, true, 1 << 18),
        ] {
            assert_eq!(choose_segment_row_count(node_row_count, row_bytes, is_full), expected);
        }
    }
}
