//! Gives the new runs of a manifest their shards. See `journal/placement-table.md`.

use std::sync::Arc;

use pagevec_catalog::{PlacementGoal, ShardAssignment};
use pagevec_cluster::Member;
use pagevec_error::Result;
use pagevec_index::{GraphNode, IndexView, PlacedRun, Shard, ShardOptions, inherit_shards, optimize_shards};
use pagevec_serving::state::Manifest;
use pagevec_serving::{LoadedIndex, SegmentLocator, compute_shard_capacity};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::placement::fleet_monitor::PlacementBudget;

/// With at most this many segments in shards, hashing is as good as an optimized table.
pub const MAX_UNOPTIMIZED_SEGMENT_COUNT: u32 = 4;
/// Shards are optimized for runs that have at least one part in this many of the bytes of their namespace.
pub const OPTIMIZATION_DIVISOR: u64 = 4;

pub fn count_sharded_segments(manifest: &Manifest) -> u32 {
    manifest
        .runs
        .iter()
        .flat_map(|run| run.shards.segments.iter())
        .filter(|shards| !shards.is_empty())
        .count() as u32
}

/// Whether so few segments have shards that the nodes of the shards can change without a rebalancing.
fn can_replace_fleet(manifest: &Manifest) -> bool {
    count_sharded_segments(manifest) <= MAX_UNOPTIMIZED_SEGMENT_COUNT
}

/// Whether `segment_count` segments that were placed for `goal` may have fewer replicas than `budget` allows.
pub fn lacks_replicas(segment_count: u32, goal: Option<PlacementGoal>, budget: &PlacementBudget) -> bool {
    let count_replicas = |goal: PlacementGoal| goal.node_count.min(goal.replica_factor as u32);
    segment_count > 0 && goal.map_or(1, count_replicas) < count_replicas(budget.goal)
}

/// Makes `members` the nodes of the shards of `manifest`.
pub fn set_shard_members(manifest: &mut Manifest, members: &[Option<Member>]) {
    let describe_shard = |member: &Option<Member>| {
        member.as_ref().map_or((0, 0), |node| (node.slot, node.memory_bytes.max(1)))
    };
    (manifest.shard_slots, manifest.shard_memory_bytes) = members.iter().map(describe_shard).unzip();
}

/// Copies the shards of the runs that `manifest` lacks them for from `preview`, whose segments are prefetched.
pub fn copy_shards(preview: &Manifest, manifest: &mut Manifest) {
    if can_replace_fleet(manifest) {
        manifest.shard_slots.clone_from(&preview.shard_slots);
        manifest.shard_memory_bytes.clone_from(&preview.shard_memory_bytes);
        manifest.placement_goal = preview.placement_goal;
    }
    let assignments: FxHashMap<_, _> = preview.runs.iter().map(|run| (run.id, &run.shards)).collect();
    for run in manifest.runs.iter_mut().filter(|run| run.shards.segments.is_empty()) {
        run.shards = assignments.get(&run.id).copied().cloned().unwrap_or_default();
    }
}

/// Returns the manifest of `draft`, which follows `base`, with `graph` and shards for all global runs. They are inherited,
/// unless the added runs are a large part of the namespace. Then the time is that of [`optimize_shards`].
pub fn assign_runs(
    base: &LoadedIndex,
    draft: &LoadedIndex,
    graph: Arc<Vec<GraphNode>>,
    locator: &SegmentLocator,
    budget: &PlacementBudget,
    seed: u64,
) -> Result<Manifest> {
    let (mut manifest, members) =
        (Manifest { graph, ..draft.manifest.clone() }, locator.list_shard_members(&draft.run_set));
    let base_ids: FxHashSet<_> = base.manifest.runs.iter().map(|run| run.id).collect();
    let is_added: Vec<bool> =
        draft.global_runs.list_runs().map(|run| !base_ids.contains(&run.info.id)).collect();
    if !is_added.contains(&true) {
        return Ok(manifest);
    }
    if can_replace_fleet(&manifest) {
        set_shard_members(&mut manifest, &members);
        if !lacks_replicas(count_sharded_segments(&manifest), manifest.placement_goal, budget) {
            manifest.placement_goal = Some(budget.goal);
        }
    }
    let (runs, options) =
        (list_placed_runs(draft), create_shard_options(draft, &manifest, &members, budget, seed));
    let byte_counts = draft.global_runs.list_runs().map(|run| run.info.memory_bytes);
    let added_bytes: u64 =
        byte_counts.clone().zip(&is_added).map(|(bytes, &is_added)| bytes * u64::from(is_added)).sum();
    let is_inherited = added_bytes * OPTIMIZATION_DIVISOR < byte_counts.sum();
    let assignments = match is_inherited {
        true => inherit_shards(draft.view.get_metric(), &list_placed_runs(base), &runs, &is_added, &options),
        false => {
            let view = IndexView::clone(&draft.view).with_graph(&manifest.graph, [&*draft.view]);
            optimize_shards(&view, &runs, &is_added, &options)?
        }
    };
    for (placed_index, segments) in assignments {
        let run_index = draft.global_runs.get_run_indexes()[placed_index];
        manifest.runs[run_index].shards = ShardAssignment { segments: Arc::new(segments), is_inherited };
    }
    Ok(manifest)
}

/// Returns the runs of the global layout. The query nodes hash the segments of the others.
pub fn list_placed_runs(index: &LoadedIndex) -> Vec<PlacedRun<'_>> {
    let runs = index.global_runs.list_runs();
    runs.map(|run| PlacedRun {
        top: &run.top,
        region: &run.region,
        shards: &run.shards.segments,
        is_optimized: !run.shards.is_inherited,
    })
    .collect()
}

/// Describes the shards of `manifest`, which has the runs of `index`. `members` are their current nodes.
pub fn create_shard_options(
    index: &LoadedIndex,
    manifest: &Manifest,
    members: &[Option<Member>],
    budget: &PlacementBudget,
    seed: u64,
) -> ShardOptions {
    let common_bytes = index.run_set.get_usage().size.top_bytes + budget.broadcast_bytes;
    let create_shard = |((_, memory_bytes), member): ((u64, u64), &Option<Member>)| Shard {
        memory_bytes,
        capacity_bytes: compute_shard_capacity(memory_bytes, common_bytes),
        zone: member.as_ref().and_then(|member| member.zone.clone()),
    };
    ShardOptions {
        shards: manifest.list_shard_nodes().zip(members).map(create_shard).collect(),
        replica_factor: budget.goal.replica_factor,
        broadcast_bytes: budget.broadcast_bytes,
        extra_bytes: budget.extra_bytes,
        observed_loads: Arc::default(),
        seed,
    }
}
