//! The placement table of a manifest, which maps segments to shards and shards to query nodes.
//!
//! The names of fields and variants are the stored format: see `docs/internals/format.md`.

use std::iter::Sum;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The shards of the segments of one run. A shard is the segments that one query node holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardAssignment {
    /// The shards of each segment, the primary first. A segment without shards is on every node. It is empty if the
    /// run is unassigned.
    pub segments: Arc<Vec<Vec<u16>>>,
    /// Whether the shards were taken from other runs or mostly hashed, and have not been optimized since.
    #[serde(default)]
    pub is_inherited: bool,
}

impl ShardAssignment {
    /// Returns whether the run has been assigned, and all of its segments are on every node.
    pub fn is_broadcast(&self) -> bool {
        !self.segments.is_empty() && self.segments.iter().all(Vec::is_empty)
    }
}

/// The conditions for which the shards of a manifest were last optimized.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlacementGoal {
    /// A hash of the slots, the memory and the zones of the query nodes.
    pub fleet_hash: u64,
    /// The number of query nodes.
    pub node_count: u32,
    /// The mean number of replicas of a segment that is not hot.
    pub replica_factor: f32,
}

/// The memory that the runs of one or more namespaces need.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSize {
    /// The top layers and bases, which every query node holds.
    pub top_bytes: u64,
    /// One replica of the segments, at each code width in ascending order.
    pub segment_bytes: [u64; 3],
}

impl Sum for IndexSize {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), |sum, size| Self {
            top_bytes: sum.top_bytes + size.top_bytes,
            segment_bytes: std::array::from_fn(|width| sum.segment_bytes[width] + size.segment_bytes[width]),
        })
    }
}

/// Lets an indexer tell without the manifest whether the placement of a namespace has to change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlacementSummary {
    /// The memory that the runs need.
    pub size: IndexSize,
    /// The size of the segments that are on every node.
    pub broadcast_bytes: u64,
    /// The number of the other segments.
    pub sharded_segment_count: u32,
    /// The size of the additional replicas of hot segments.
    #[serde(default)]
    pub extra_bytes: u64,
    /// `None` if the shards need to be optimized again.
    pub goal: Option<PlacementGoal>,
    /// The largest code width of a run that can be narrowed, as an index of [`IndexSize::segment_bytes`].
    pub narrowable_width: Option<u8>,
    /// Likewise, the smallest width to which a run can be widened.
    pub next_wider_width: Option<u8>,
}
