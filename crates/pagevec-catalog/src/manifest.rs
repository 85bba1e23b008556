//! The manifest: the runs of one index publication, their deleted rows and the region tree.
//!
//! The names of fields and variants are the stored format: see `docs/format.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ArtifactId, DeleteSet};

/// Child indexes from the root of the region tree, which is the empty path.
pub type RegionPath = Vec<u16>;

/// An immutable list of runs, each described by an `R`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest<R> {
    /// Oldest first. No id is live in two runs.
    pub runs: Vec<Run<R>>,
    /// The regions that have been divided. They guide compaction and routing.
    pub regions: BTreeMap<RegionPath, Region>,
    /// For each shard, the slot of the query node that held it at the publication.
    #[serde(default)]
    pub shard_slots: Vec<u64>,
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
    /// Rows that were deleted or overwritten after the build.
    pub deletes: DeleteSet,
    /// Where its segments belong.
    #[serde(default)]
    pub shards: ShardAssignment,
}

/// The shards of the segments of one run. A shard is the segments that one query node holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardAssignment {
    /// The number of shards that existed when the run was assigned, or 0 if it has not been.
    pub shard_count: u16,
    /// The number of those that had a node.
    pub node_count: u16,
    /// The shards of each segment, the primary first.
    pub segments: Arc<Vec<Vec<u16>>>,
}

/// How a region is divided among its children.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    /// The artifact with the children's centroids. `None` divides by id hash, for rows that are too
    /// similar to be divided by geometry.
    pub splitter_id: Option<ArtifactId>,
    /// Number of children.
    pub child_count: u16,
}

impl<R> Default for Manifest<R> {
    fn default() -> Self {
        Self { runs: Vec::new(), regions: BTreeMap::new(), shard_slots: Vec::new() }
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
    /// Returns the number of live rows in `region` and its descendants.
    pub fn count_live_rows(&self, region: &[u16]) -> u64 {
        self.runs.iter().filter(|run| run.region.starts_with(region)).map(Run::get_live_count).sum()
    }

    /// Returns every artifact that the manifest references.
    pub fn list_artifact_ids(&self) -> impl Iterator<Item = ArtifactId> {
        let run_ids = self.runs.iter().flat_map(|run| [Some(run.id), run.deletes.get_stored_id()]);
        run_ids.chain(self.regions.values().map(|region| region.splitter_id)).flatten()
    }
}
