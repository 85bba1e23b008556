//! The manifest: the runs of one index publication, their deleted rows and the region tree.
//!
//! The names of fields and variants are the stored format: see `docs/internals/format.md`.

mod key_split;
mod layout;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::key_split::{KeySplit, can_region_hold_key, is_isolated_region};
pub use self::layout::Layout;
use crate::{ArtifactId, DeleteSet, Overlay, PlacementGoal, ShardAssignment};

/// Stands for the memory of each node that `shard_memory_bytes` lacks.
const UNKNOWN_MEMORY_BYTES: u64 = 1 << 44;

/// Child indexes from the root of the region tree, which is the empty path.
pub type RegionPath = Vec<u16>;

/// The id of a run, and the indexes of the nodes that it has edges to in each layer. A vacant node has no layers.
pub type GraphNode = (ArtifactId, Arc<[Vec<u32>]>);

/// An immutable list of runs, each described by an `R`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest<R> {
    /// Oldest first. No id is live in two runs of one layout.
    pub runs: Vec<Run<R>>,
    /// The regions that have been divided. They guide compaction and routing.
    pub regions: BTreeMap<RegionPath, Region>,
    /// For each shard, the slot of the query node that it was made for.
    #[serde(default)]
    pub shard_slots: Vec<u64>,
    /// Likewise, the memory of that node. It is 0 for a shard that is no longer used.
    #[serde(default)]
    pub shard_memory_bytes: Vec<u64>,
    /// `None` while the shards are being rebalanced.
    #[serde(default)]
    pub placement_goal: Option<PlacementGoal>,
    /// The proximity graph over the centroids of the runs. Queries measure every run that it lacks.
    #[serde(default)]
    pub graph: Arc<Vec<GraphNode>>,
    /// Number of rows that this publication and the earlier ones have deleted or overwritten.
    #[serde(default)]
    pub total_delete_count: u64,
    /// If this manifest is stored as a delta: a whole manifest, and then the deltas that lead from it to the base.
    #[serde(skip)]
    pub base_ids: Vec<ArtifactId>,
}

/// One proximity graph and the rows deleted from it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run<R> {
    /// The run artifact.
    pub id: ArtifactId,
    /// What a reader needs to open the run.
    pub info: R,
    /// Number of rows, deleted ones included.
    pub row_count: u32,
    /// Size of the ids, vectors and attributes, without copies.
    pub logical_bytes: u64,
    /// The region whose rows the run holds.
    pub region: RegionPath,
    /// For a global run below the root: whether the partitioned layout has its live rows too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_partitioned_copy: bool,
    /// Rows that were deleted or overwritten after the build.
    pub deletes: DeleteSet,
    /// Attributes that were patched after the build.
    #[serde(default, skip_serializing_if = "Overlay::is_empty")]
    pub overlay: Overlay,
    /// Where its segments belong.
    #[serde(default)]
    pub shards: ShardAssignment,
}

/// How a region is divided among its children.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    /// The artifact with the children's centroids. See [`Self::get_split`].
    pub splitter_id: Option<ArtifactId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_split: Option<KeySplit>,
    /// Number of children.
    pub child_count: u16,
    /// A version at or before each delete of a row that the splitter may derive from.
    #[serde(default)]
    pub oldest_delete_version: u64,
    /// The wall-clock time of the oldest such delete, if there is one. 0 is unknown.
    #[serde(default)]
    pub oldest_delete_ms: u64,
    /// Bit `child % 64` is 0 if that child may have had such a delete.
    #[serde(default)]
    pub clean_child_bits: u64,
}

/// What assigns a row to a child of a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Split {
    /// The nearest centroid of this splitter artifact.
    Centroids(ArtifactId),
    /// For rows that are too similar to be divided by geometry.
    IdHash,
    /// Only in [`Layout::Partitioned`].
    KeyHash(KeySplit),
}

impl Region {
    /// Describes a division that derives from live rows only.
    pub fn new(splitter_id: Option<ArtifactId>, child_count: u16) -> Self {
        Self {
            splitter_id,
            key_split: None,
            child_count,
            oldest_delete_version: u64::MAX,
            oldest_delete_ms: 0,
            clean_child_bits: u64::MAX,
        }
    }

    pub fn from_key_split(split: KeySplit) -> Self {
        Self { key_split: Some(split), ..Self::new(None, split.list_children().len() as u16) }
    }

    pub fn get_split(&self) -> Split {
        self.splitter_id.map(Split::Centroids).or(self.key_split.map(Split::KeyHash)).unwrap_or(Split::IdHash)
    }

    /// Returns the path elements of the children.
    pub fn list_children(&self) -> Vec<u16> {
        self.key_split.map_or_else(|| (0..self.child_count).collect(), KeySplit::list_children)
    }

    /// Returns whether the splitter may derive from a deleted row of `child`.
    pub fn is_stale_child(&self, child: u16) -> bool {
        self.clean_child_bits >> (child % 64) & 1 == 0
    }

    /// Returns the wall-clock time from which the erasure deadline of the splitter runs.
    pub fn get_oldest_delete_ms(&self) -> Option<u64> {
        (self.oldest_delete_version != u64::MAX).then_some(self.oldest_delete_ms)
    }

    pub(crate) fn record_delete(&mut self, child: u16, version: u64, time_ms: u64) {
        self.oldest_delete_ms =
            self.get_oldest_delete_ms().map_or(time_ms, |oldest_ms| oldest_ms.min(time_ms));
        self.oldest_delete_version = self.oldest_delete_version.min(version);
        self.clean_child_bits &= !(1 << (child % 64));
    }
}

impl<R> Default for Manifest<R> {
    fn default() -> Self {
        Self {
            runs: Vec::new(),
            regions: BTreeMap::new(),
            shard_slots: Vec::new(),
            shard_memory_bytes: Vec::new(),
            placement_goal: None,
            graph: Arc::default(),
            total_delete_count: 0,
            base_ids: Vec::new(),
        }
    }
}

impl<R> Run<R> {
    /// Returns the number of rows that are not deleted.
    pub fn get_live_count(&self) -> u64 {
        u64::from(self.row_count) - self.deletes.get_count()
    }

    /// Returns the share of `logical_bytes` that is not deleted.
    pub fn get_live_bytes(&self) -> u64 {
        self.logical_bytes / u64::from(self.row_count) * self.get_live_count()
    }
}

impl<R> Manifest<R> {
    /// Returns the number of live rows in `region` and its descendants. A row in both layouts counts once.
    pub fn count_live_rows(&self, region: &[u16]) -> u64 {
        let runs = self.runs.iter().filter(|run| run.region.starts_with(region));
        Layout::from_region(region).unwrap_or(Layout::Global).count_live_rows(runs)
    }

    /// Returns the slot and the memory of each shard's node.
    pub fn list_shard_nodes(&self) -> impl Iterator<Item = (u64, u64)> {
        let memory_bytes =
            self.shard_memory_bytes.iter().copied().chain(std::iter::repeat(UNKNOWN_MEMORY_BYTES));
        self.shard_slots.iter().copied().zip(memory_bytes)
    }

    /// Returns every artifact that the manifest references.
    pub fn list_artifact_ids(&self) -> impl Iterator<Item = ArtifactId> {
        let run_ids = self.runs.iter().flat_map(|run| [Some(run.id), run.deletes.get_stored_id()]);
        let splitter_ids = self.regions.values().map(|region| region.splitter_id);
        let overlay_ids =
            BTreeSet::from_iter(self.runs.iter().flat_map(|run| run.overlay.list_artifact_ids()));
        run_ids.chain(splitter_ids).flatten().chain(overlay_ids).chain(self.base_ids.iter().copied())
    }
}
