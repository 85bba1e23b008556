//! Decides when the placement table of a namespace changes, and divides the change into publications.
//! See `journal/placement-table.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagevec_catalog::{ArtifactId, Layout, PlacementGoal, PlacementSummary, ShardAssignment};
use pagevec_cluster::Member;
use pagevec_error::Result;
use pagevec_index::{ObservedLoads, ShardOptions, optimize_shards};
use pagevec_serving::state::{Manifest, Run};
use pagevec_serving::{LoadedIndex, SegmentLocator};

use crate::placement::code_width::{
    CodeWidthChanges, find_narrowable_width, find_next_wider_width, needs_width_change,
};
use crate::placement::fleet_monitor::{FleetState, PlacementBudget, Stability};
use crate::placement::shard_assigner::{
    MAX_UNOPTIMIZED_SEGMENT_COUNT, OPTIMIZATION_DIVISOR, create_shard_options, lacks_replicas,
    list_placed_runs, set_shard_members,
};

/// For one publication, a node loads one segment, or up to its spare memory and one part in this many of its memory.
const STEP_MEMORY_DIVISOR: u64 = 16;
/// A smaller difference between the stored and the possible replica factor is ignored.
const REPLICA_FACTOR_TOLERANCE: f32 = 0.04;
/// The segments on every node, and the additional replicas, may reach this multiple of their limits.
const MAX_EXCESS: u64 = 2;

/// What one publication changes in the placement of existing runs.
#[derive(Clone, Default)]
pub enum PlacementChange {
    #[default]
    None,
    Widths(CodeWidthChanges),
    Shards {
        /// The new node of each shard, if they change.
        members: Option<Vec<Option<Member>>>,
        assignments: BTreeMap<ArtifactId, ShardAssignment>,
        /// Set by the last publication of a rebalancing.
        goal: Option<PlacementGoal>,
    },
}

impl PlacementChange {
    /// Returns the size of the segments of `index` that get another width or other shards.
    pub fn count_replaced_bytes(&self, index: &LoadedIndex) -> u64 {
        let byte_counts = index.run_set.get_runs().iter().map(|run| match self {
            Self::None => 0,
            Self::Widths(widths) => widths.get(&run.info.id).map_or(0, |_| run.info.memory_bytes),
            Self::Shards { assignments, .. } => {
                let new_shards =
                    assignments.get(&run.info.id).into_iter().flat_map(|shards| shards.segments.iter());
                let segments = run.top.get_segments().iter().zip(run.shards.segments.iter().zip(new_shards));
                segments.filter(|(_, (old, new))| old != new).map(|(segment, _)| segment.memory_bytes).sum()
            }
        });
        byte_counts.sum()
    }

    /// Changes the runs that `manifest` still has. Returns the number of rows whose code width has changed.
    pub fn apply_to_manifest(&self, manifest: &mut Manifest) -> u64 {
        let mut row_count = 0;
        match self {
            Self::None => {}
            Self::Widths(widths) => {
                for (&width, run) in
                    manifest.runs.iter_mut().filter_map(|run| Some((widths.get(&run.id)?, run)))
                {
                    run.info.set_code_width(width);
                    row_count += u64::from(run.row_count);
                }
            }
            Self::Shards { members, assignments, goal } => {
                members.iter().for_each(|members| set_shard_members(manifest, members));
                manifest.placement_goal = *goal;
                for run in &mut manifest.runs {
                    assignments.get(&run.id).inspect(|shards| run.shards.clone_from(shards));
                }
            }
        }
        row_count
    }
}

/// Returns the summary of `index` that its head stores.
pub fn summarize_placement(index: &LoadedIndex) -> PlacementSummary {
    let (manifest, usage) = (&index.manifest, index.run_set.get_usage());
    let sum_bytes = |accepts: fn(&&Run) -> bool| -> u64 {
        Layout::Global.filter_runs(&manifest.runs).filter(accepts).map(|run| run.info.memory_bytes).sum()
    };
    let inherited_bytes = sum_bytes(|run| run.shards.is_inherited && !run.shards.is_broadcast());
    let is_optimized =
        is_table_complete(index) && inherited_bytes * OPTIMIZATION_DIVISOR < sum_bytes(|_| true);
    let sharded_runs = index.global_runs.list_runs().filter(|run| !run.shards.is_broadcast());
    PlacementSummary {
        size: usage.size,
        broadcast_bytes: usage.broadcast_bytes,
        extra_bytes: manifest.placement_goal.map_or(0, |goal| sum_extra_bytes(index, goal)),
        sharded_segment_count: sharded_runs.map(|run| run.top.get_segments().len() as u32).sum(),
        goal: manifest.placement_goal.filter(|_| is_optimized),
        narrowable_width: find_narrowable_width(&manifest.runs),
        next_wider_width: find_next_wider_width(&manifest.runs),
    }
}

fn sum_extra_bytes(index: &LoadedIndex, goal: PlacementGoal) -> u64 {
    let segments = index
        .run_set
        .get_runs()
        .iter()
        .flat_map(|run| run.top.get_segments().iter().zip(&*run.shards.segments));
    let base_count = goal.replica_factor.ceil() as usize;
    segments
        .map(|(segment, shards)| segment.memory_bytes * shards.len().saturating_sub(base_count) as u64)
        .sum()
}

/// Whether every segment is assigned, and only to shards that are still used.
fn is_table_complete(index: &LoadedIndex) -> bool {
    let (usage, memory_bytes) = (index.run_set.get_usage(), &index.manifest.shard_memory_bytes);
    let is_valid = |(shard, &bytes): (usize, &u64)| bytes == 0 || memory_bytes.get(shard) > Some(&0);
    usage.unassigned_bytes == 0 && usage.shard_bytes.iter().enumerate().all(is_valid)
}

/// Returns whether the placement job has work in the namespace `name`. An index of an older format has no `summary`.
pub fn is_placement_due(fleet: &FleetState, name: &str, summary: Option<PlacementSummary>) -> bool {
    let budget = fleet.compute_budget(name, summary.unwrap_or_default().size);
    let has_work = |summary| needs_width_change(&summary, &budget) || needs_rebalancing(&summary, &budget);
    budget.is_open && summary.map_or(budget.stability == Stability::Lasting, has_work)
}

pub fn needs_rebalancing(summary: &PlacementSummary, budget: &PlacementBudget) -> bool {
    let is_current = |goal: PlacementGoal| {
        let (factor, possible_factor) = (goal.replica_factor, budget.goal.replica_factor);
        goal.fleet_hash == budget.goal.fleet_hash
            && (factor - possible_factor).abs() <= REPLICA_FACTOR_TOLERANCE
            && factor >= possible_factor.floor()
    };
    let is_outdated = summary.sharded_segment_count > MAX_UNOPTIMIZED_SEGMENT_COUNT
        && !summary.goal.is_some_and(is_current);
    let has_lost_nodes = summary.goal.is_some_and(|goal| goal.node_count > budget.goal.node_count);
    (is_outdated
        || lacks_replicas(summary.sharded_segment_count, summary.goal, budget)
        || budget.is_unbalanced
        || summary.extra_bytes > MAX_EXCESS * budget.extra_bytes
        || summary.broadcast_bytes > MAX_EXCESS * budget.broadcast_bytes)
        && budget.stability >= if has_lost_nodes { Stability::Lasting } else { Stability::Settled }
}

/// Returns the change that stores where the current nodes hold the segments of `index`, unless its table was made for
/// those nodes. It moves no data.
pub fn adopt_current_placement(
    index: &LoadedIndex,
    locator: &SegmentLocator,
    fleet_hash: u64,
) -> Option<PlacementChange> {
    let (members, shards) = locator.describe_placement(&index.run_set);
    let mut current = Manifest::default();
    set_shard_members(&mut current, &members);
    if is_table_complete(index) && current.list_shard_nodes().eq(index.manifest.list_shard_nodes()) {
        return None;
    }
    let changed_runs =
        index.manifest.runs.iter().zip(shards).filter(|(run, shards)| *run.shards.segments != *shards);
    let assignments = changed_runs.map(|(run, shards)| {
        let kept_count = run.shards.segments.iter().zip(&shards).filter(|(old, new)| old == new).count();
        let is_inherited = run.shards.is_inherited || 2 * kept_count < shards.len();
        (run.id, ShardAssignment { segments: Arc::new(shards), is_inherited })
    });
    let assignments: BTreeMap<_, _> = assignments.collect();
    // A node that takes over a whole shard changes nothing that was optimized, except for the zone.
    let is_replacement = assignments.is_empty()
        && current.shard_memory_bytes == index.manifest.shard_memory_bytes
        && members.iter().flatten().all(|member| member.zone.is_none());
    let goal = index
        .manifest
        .placement_goal
        .filter(|_| is_replacement)
        .map(|goal| PlacementGoal { fleet_hash, ..goal });
    Some(PlacementChange::Shards { members: Some(members), assignments, goal })
}

/// The optimized shards of the runs of one manifest.
pub struct RebalancingPlan {
    shards: BTreeMap<ArtifactId, Vec<Vec<u16>>>,
    shard_memory_bytes: Vec<u64>,
    spare_memory_ratio: f64,
    pub goal: PlacementGoal,
}

/// The change of one segment's shards.
struct Move {
    run_index: usize,
    segment_index: usize,
    bytes: i64,
    sources: Vec<usize>,
    destinations: Vec<usize>,
}

impl RebalancingPlan {
    /// The table of `index` must have been made for the current nodes.
    pub fn compute(
        index: &LoadedIndex,
        locator: &SegmentLocator,
        budget: &PlacementBudget,
        observed_loads: Arc<ObservedLoads>,
        seed: u64,
    ) -> Result<Self> {
        let (runs, members) = (list_placed_runs(index), locator.list_shard_members(&index.run_set));
        let options = ShardOptions {
            observed_loads,
            ..create_shard_options(index, &index.manifest, &members, budget, seed)
        };
        let assignments = optimize_shards(&index.view, &runs, &vec![true; runs.len()], &options)?;
        let shards =
            assignments.into_iter().map(|(run_index, shards)| (runs[run_index].top.get_run_id(), shards));
        Ok(Self {
            shards: shards.collect(),
            shard_memory_bytes: index.manifest.shard_memory_bytes.clone(),
            spare_memory_ratio: budget.spare_memory_ratio,
            goal: budget.goal,
        })
    }

    /// Returns the next publication on the way from `index` to the plan, and whether it is the last.
    pub fn plan_step(&self, index: &LoadedIndex) -> (PlacementChange, bool) {
        let runs = &index.manifest.runs;
        let (selected, is_last) =
            select_moves(self.list_moves(index), &self.shard_memory_bytes, self.spare_memory_ratio);
        let mut assignments = BTreeMap::new();
        for Move { run_index, segment_index, .. } in selected {
            let run = &runs[run_index];
            let assignment = assignments.entry(run.id).or_insert_with(|| run.shards.clone());
            Arc::make_mut(&mut assignment.segments)[segment_index]
                .clone_from(&self.shards[&run.id][segment_index]);
        }
        for run in
            runs.iter().filter(|run| is_last && run.shards.is_inherited && self.shards.contains_key(&run.id))
        {
            assignments.entry(run.id).or_insert_with(|| run.shards.clone()).is_inherited = false;
        }
        (PlacementChange::Shards { members: None, assignments, goal: is_last.then_some(self.goal) }, is_last)
    }

    fn list_moves(&self, index: &LoadedIndex) -> Vec<Move> {
        let subtract_shards = |left: &[u16], right: &[u16]| {
            left.iter().filter(|shard| !right.contains(shard)).map(|&shard| usize::from(shard)).collect()
        };
        let mut moves = Vec::new();
        for (run_index, run) in index.run_set.get_runs().iter().enumerate() {
            let pairs = run.shards.segments.iter().zip(self.shards.get(&run.info.id).into_iter().flatten());
            moves.extend(pairs.enumerate().filter(|(_, (old, new))| old != new).map(
                |(segment_index, (old, new))| Move {
                    run_index,
                    segment_index,
                    bytes: run.top.get_segments()[segment_index].memory_bytes as i64,
                    sources: subtract_shards(old, new),
                    destinations: subtract_shards(new, old),
                },
            ));
        }
        // Hot segments gain replicas, and are the most urgent.
        moves.sort_by_key(|change| change.sources.len() as isize - change.destinations.len() as isize);
        moves
    }
}

impl Move {
    fn add_bytes(&self, shard_bytes: &mut [i64], sign: i64) {
        self.sources.iter().for_each(|&shard| shard_bytes[shard] -= sign * self.bytes);
        self.destinations.iter().for_each(|&shard| shard_bytes[shard] += sign * self.bytes);
    }
}

/// Returns those of `pending` that the nodes with `memory_bytes` load at once, and whether they are all. A shard that is
/// above its final size by more than its spare memory gets no segment while any other move is possible.
fn select_moves(mut pending: Vec<Move>, memory_bytes: &[u64], spare_ratio: f64) -> (Vec<Move>, bool) {
    let (mut excess_bytes, mut loaded_bytes) = (vec![0; memory_bytes.len()], vec![0; memory_bytes.len()]);
    pending.iter().for_each(|change| change.add_bytes(&mut excess_bytes, -1));
    let (mut selected, mut max_excess_bytes) = (Vec::new(), 0);
    loop {
        let previous_count = selected.len();
        selected.extend(pending.extract_if(.., |change| {
            let is_selected = change.destinations.iter().all(|&shard| {
                let spare_bytes = (memory_bytes[shard] as f64 * spare_ratio) as i64;
                let max_bytes = spare_bytes + (memory_bytes[shard] / STEP_MEMORY_DIVISOR) as i64;
                excess_bytes[shard] - spare_bytes <= max_excess_bytes
                    && loaded_bytes[shard] + change.bytes <= max_bytes.max(change.bytes)
            });
            if is_selected {
                change.add_bytes(&mut excess_bytes, 1);
                change.destinations.iter().for_each(|&shard| loaded_bytes[shard] += change.bytes);
            }
            is_selected
        }));
        if selected.is_empty() && max_excess_bytes == 0 {
            max_excess_bytes = i64::MAX;
        } else if selected.len() == previous_count {
            return (selected, pending.is_empty());
        }
    }
}
