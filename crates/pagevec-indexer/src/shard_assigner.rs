//! Gives the new runs of a manifest their shards, and moves old runs gradually after the fleet has been resized.

use std::sync::Arc;

use pagevec_catalog::ShardAssignment;
use pagevec_error::Result;
use pagevec_index::{ShardOptions, assign_shards};
use pagevec_serving::state::{Manifest, Run};
use pagevec_serving::{LoadedIndex, SegmentLocator, match_shards};

/// A run is assigned again once the number of query nodes has changed by more than this factor.
const RESIZE_FACTOR: f64 = 4.0 / 3.0;
/// One publication stops moving runs once it has moved this fraction of the bytes.
const MAX_MOVED_FRACTION: f64 = 0.03;

/// Copies the shards of the runs that `manifest` lacks them for from `preview`, whose segments are prefetched.
pub fn copy_shards(preview: &Manifest, manifest: &mut Manifest) {
    let assignments: rustc_hash::FxHashMap<_, _> =
        preview.runs.iter().map(|run| (run.id, &run.shards)).collect();
    for run in manifest.runs.iter_mut().filter(|run| run.shards.shard_count == 0) {
        run.shards = assignments.get(&run.id).copied().cloned().unwrap_or_default();
    }
    if manifest.shard_slots.len() < preview.shard_slots.len() {
        manifest.shard_slots = preview.shard_slots.clone();
    }
}

/// Returns the manifest of `draft` with shards for the runs that `is_added` accepts.
pub fn assign_runs(
    draft: &LoadedIndex,
    is_added: impl Fn(&Run) -> bool,
    locator: &SegmentLocator,
    seed: u64,
) -> Result<Manifest> {
    let (mut manifest, replica_count) = (draft.manifest.clone(), locator.get_replica_count());
    let (nodes, segment_nodes) = locator.locate_segments(&draft.run_set);
    if manifest.runs.iter().all(&is_added) {
        manifest.shard_slots.clear();
    }
    let shard_nodes =
        match_shards(&manifest.shard_slots, &nodes.iter().map(|node| node.slot).collect::<Vec<_>>());
    manifest.shard_slots.resize(shard_nodes.len(), 0);
    let (mut node_shards, mut shard_weights) = (vec![0; nodes.len()], vec![0.0; shard_nodes.len()]);
    for (shard, node) in shard_nodes.iter().enumerate().filter_map(|(shard, node)| Some((shard, (*node)?))) {
        (manifest.shard_slots[shard], node_shards[node]) = (nodes[node].slot, shard as u16);
        shard_weights[shard] = nodes[node].memory_bytes.max(1) as f32;
    }

    let is_selected = select_runs(&manifest.runs, is_added, nodes.len());
    let get_shards = |(key, nodes): ((u32, u32), Vec<usize>)| match is_selected[key.0 as usize] {
        true => Vec::new(),
        false if draft.view.get_shards(key).len() > replica_count => draft.view.get_shards(key).to_vec(),
        false => nodes.iter().take(replica_count).map(|&node| node_shards[node]).collect(),
    };
    let mut shards: Vec<Vec<u16>> = draft.view.list_segments().zip(segment_nodes).map(get_shards).collect();
    assign_shards(&draft.view, &mut shards, &ShardOptions { shard_weights, replica_count, seed })?;
    let mut shards = shards.into_iter();
    for ((run, top), is_selected) in manifest.runs.iter_mut().zip(draft.view.get_runs()).zip(is_selected) {
        let segments = Arc::new(shards.by_ref().take(top.get_segments().len()).collect());
        if is_selected {
            run.shards = ShardAssignment {
                shard_count: shard_nodes.len() as u16,
                node_count: nodes.len() as u16,
                segments,
            };
        }
    }
    Ok(manifest)
}

/// Returns whether each of `runs` is to be assigned on a fleet of `node_count` nodes.
fn select_runs(runs: &[Run], is_added: impl Fn(&Run) -> bool, node_count: usize) -> Vec<bool> {
    let mut movable_bytes =
        MAX_MOVED_FRACTION * runs.iter().map(|run| run.info.memory_bytes as f64).sum::<f64>();
    let select_run = |run: &Run| {
        let ratio = f64::from(run.shards.node_count) / node_count as f64;
        let is_moved =
            !is_added(run) && movable_bytes > 0.0 && !(1.0 / RESIZE_FACTOR..=RESIZE_FACTOR).contains(&ratio);
        movable_bytes -= if is_moved { run.info.memory_bytes as f64 } else { 0.0 };
        is_moved || is_added(run)
    };
    runs.iter().map(select_run).collect()
}
