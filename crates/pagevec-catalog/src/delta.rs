//! The difference between two manifests. It is sent to the nodes that hold the first, and can be stored for the second.
//!
//! The names of fields and variants are the stored format: see `docs/internals/format.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::overlay::OverlayChange;
use crate::{
    ArtifactId, DeleteSet, GraphNode, Manifest, PlacementGoal, Region, RegionPath, Run, ShardAssignment,
};

/// Turns a base manifest into another one. Its size follows the change, not the number of runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestDelta<R> {
    /// [`Manifest::base_ids`] of the target.
    base_ids: Vec<ArtifactId>,
    /// By the run's index in the base.
    run_changes: BTreeMap<u32, RunChange>,
    appended_runs: Vec<Run<R>>,
    /// `None` if they are unchanged.
    regions: Option<BTreeMap<RegionPath, Region>>,
    /// The changed assignments of kept runs, by the run's index in the base.
    shard_changes: BTreeMap<u32, ShardAssignment>,
    /// The slots and the memory of the shards' nodes, or `None` if they are unchanged.
    shard_nodes: Option<[Vec<u64>; 2]>,
    placement_goal: Option<PlacementGoal>,
    /// Likewise, the changed descriptions.
    info_changes: BTreeMap<u32, R>,
    /// `None` if the graph is unchanged.
    graph_change: Option<GraphChange>,
    #[serde(default)]
    total_delete_count: u64,
    /// The changed overlays of kept runs, by the run's index in the base.
    #[serde(default)]
    overlay_changes: BTreeMap<u32, OverlayChange>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct GraphChange {
    node_count: usize,
    /// The nodes that differ from those of the base, each with its index.
    nodes: Vec<(usize, GraphNode)>,
}

impl GraphChange {
    fn from_graphs(base: &[GraphNode], target: &[GraphNode]) -> Self {
        let nodes = target.iter().enumerate().filter(|&(index, node)| base.get(index) != Some(node));
        Self { node_count: target.len(), nodes: nodes.map(|(index, node)| (index, node.clone())).collect() }
    }

    fn apply_to_graph(&self, base: &[GraphNode]) -> Arc<Vec<GraphNode>> {
        let mut graph = base.to_vec();
        graph.resize(self.node_count, GraphNode::default());
        self.nodes.iter().for_each(|(index, node)| graph[*index] = node.clone());
        graph.into()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum RunChange {
    Remove,
    /// The new deletes, except that `pending` is the symmetric difference from the old ones.
    ReplaceDeletes(DeleteSet),
}

impl<R: Clone + PartialEq> ManifestDelta<R> {
    /// Returns the delta from `base` to `target`. Runs with equal ids may differ only in deletes, overlay, shards and info.
    pub fn compute(base: &Manifest<R>, target: &Manifest<R>) -> Self {
        let mut target_runs = target.runs.iter().peekable();
        let (mut run_changes, mut shard_changes) = (BTreeMap::new(), BTreeMap::new());
        let mut info_changes = BTreeMap::new();
        let mut overlay_changes = BTreeMap::new();
        for (index, old) in (0..).zip(&base.runs) {
            let new = target_runs.next_if(|new| new.id == old.id);
            shard_changes
                .extend(new.filter(|new| new.shards != old.shards).map(|new| (index, new.shards.clone())));
            info_changes.extend(new.filter(|new| new.info != old.info).map(|new| (index, new.info.clone())));
            let overlay_change = new.and_then(|new| OverlayChange::from_overlays(&old.overlay, &new.overlay));
            overlay_changes.extend(overlay_change.map(|change| (index, change)));
            let change = match new {
                None => RunChange::Remove,
                Some(new) if new.deletes == old.deletes => continue,
                Some(new) => RunChange::ReplaceDeletes(new.deletes.toggle_pending(&old.deletes)),
            };
            run_changes.insert(index, change);
        }
        let regions = (target.regions != base.regions).then(|| target.regions.clone());
        let [old_nodes, new_nodes] = [base, target].map(get_shard_nodes);
        Self {
            base_ids: target.base_ids.clone(),
            run_changes,
            appended_runs: target_runs.cloned().collect(),
            shard_changes,
            info_changes,
            overlay_changes,
            graph_change: (target.graph != base.graph)
                .then(|| GraphChange::from_graphs(&base.graph, &target.graph)),
            shard_nodes: (new_nodes != old_nodes).then(|| new_nodes.map(Vec::clone)),
            placement_goal: target.placement_goal,
            total_delete_count: target.total_delete_count,
            regions,
        }
    }

    /// Returns the number of runs that are new, or have new shards or a new description.
    pub(crate) fn count_described_runs(&self) -> usize {
        self.appended_runs.len() + self.shard_changes.len().max(self.info_changes.len())
    }

    /// Returns the target. It shares the unchanged bitmaps with `base`.
    pub fn apply(&self, base: &Manifest<R>) -> Manifest<R> {
        let kept_runs = (0..).zip(&base.runs).filter_map(|(index, run)| {
            let deletes = match self.run_changes.get(&index) {
                None => run.deletes.clone(),
                Some(RunChange::Remove) => return None,
                Some(RunChange::ReplaceDeletes(deletes)) => deletes.toggle_pending(&run.deletes),
            };
            let shards = self.shard_changes.get(&index).unwrap_or(&run.shards).clone();
            let info = self.info_changes.get(&index).unwrap_or(&run.info).clone();
            let overlay_change = self.overlay_changes.get(&index);
            let overlay = overlay_change
                .map_or_else(|| run.overlay.clone(), |change| change.apply_to_overlay(&run.overlay));
            Some(Run { overlay, info, deletes, shards, ..run.clone() })
        });
        let [shard_slots, shard_memory_bytes] =
            self.shard_nodes.clone().unwrap_or_else(|| get_shard_nodes(base).map(Vec::clone));
        Manifest {
            runs: kept_runs.chain(self.appended_runs.iter().cloned()).collect(),
            regions: self.regions.as_ref().unwrap_or(&base.regions).clone(),
            shard_slots,
            shard_memory_bytes,
            placement_goal: self.placement_goal,
            total_delete_count: self.total_delete_count,
            graph: (self.graph_change.as_ref())
                .map_or_else(|| base.graph.clone(), |change| change.apply_to_graph(&base.graph)),
            base_ids: self.base_ids.clone(),
        }
    }
}

fn get_shard_nodes<R>(manifest: &Manifest<R>) -> [&Vec<u64>; 2] {
    [&manifest.shard_slots, &manifest.shard_memory_bytes]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each run is an id, its stored bitmap and its pending positions.
    fn create_manifest(runs: &[(u128, Option<u128>, &[u32])], child_count: u16) -> Manifest<()> {
        let graph = runs.iter().map(|&(id, _, positions)| (id, [positions.to_vec()].into())).collect();
        let runs = runs.iter().map(|&(id, stored, positions)| {
            let mut deletes = DeleteSet::from_positions(positions.iter().collect());
            if let Some(stored_id) = stored {
                deletes.set_stored_bitmap(stored_id, &[0].into());
            }
            let create_layer = |&position: &u32| {
                crate::OverlayLayer { artifact_id: position.into(), ..Default::default() }.into()
            };
            Run {
                id,
                overlay: crate::Overlay { layers: positions.iter().map(create_layer).collect() },
                info: (),
                has_partitioned_copy: false,
                row_count: 100,
                logical_bytes: 0,
                region: Vec::new(),
                shards: ShardAssignment { segments: vec![vec![child_count]].into(), is_inherited: false },
                deletes,
            }
        });
        let regions = [(Vec::new(), Region::new(None, child_count))].into();
        let goal = PlacementGoal { fleet_hash: child_count.into(), node_count: 1, replica_factor: 1.5 };
        Manifest {
            runs: runs.collect(),
            shard_slots: vec![7],
            shard_memory_bytes: vec![child_count.into()],
            placement_goal: Some(goal),
            graph: Arc::new(graph),
            total_delete_count: child_count.into(),
            base_ids: vec![child_count.into()],
            regions,
        }
    }

    #[test]
    fn a_delta_turns_any_manifest_into_any_other() {
        let manifests = [
            Manifest::default(),
            create_manifest(&[(1, None, &[]), (2, None, &[5]), (3, None, &[7])], 4),
            create_manifest(&[(1, None, &[9]), (2, None, &[5, 6]), (3, None, &[7]), (4, None, &[])], 4),
            create_manifest(&[(2, Some(8), &[]), (4, None, &[1]), (5, None, &[2])], 4),
            create_manifest(&[(3, None, &[7]), (1, None, &[])], 8),
        ];
        for base in &manifests {
            for target in &manifests {
                assert_eq!(&ManifestDelta::compute(base, target).apply(base), target);
            }
        }
    }
}
