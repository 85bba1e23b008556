//! Chooses the prefix of each run's codes that the query nodes hold. See `journal/spectral-codes.md`.
//!
//! All open namespaces get the same width. Replicas come before width: a narrower code costs a few reads, but a segment
//! without a live replica fails queries.

use std::collections::BTreeMap;

use pagevec_catalog::{ArtifactId, IndexSize, Layout, PlacementSummary};
use pagevec_index::CodeWidth;
use pagevec_serving::state::Run;
use pagevec_serving::{LoadedIndex, compute_shard_capacity};

use crate::placement::fleet_monitor::{FleetMonitor, PlacementBudget};

/// Codes are widened only if they then take at most this fraction of the budget.
const WIDENING_FILL_RATIO: f64 = 0.9;
/// Both widths of a run are in memory during a publication, so one changes at most this fraction of the budget.
const MAX_CHANGED_FRACTION: f64 = 1.0 / 16.0;
/// One part in this many of a node takes the rows that arrive until narrower codes are published.
const GROWTH_MEMORY_DIVISOR: u64 = 32;

pub type CodeWidthChanges = BTreeMap<ArtifactId, CodeWidth>;

/// Returns the largest width at which the open namespaces fit into `limit_bytes`, or else the smallest one.
fn find_fitting_width(budget: &PlacementBudget, limit_bytes: u64) -> CodeWidth {
    let fits = |&width: &CodeWidth| budget.demand_bytes[width as usize] <= limit_bytes;
    CodeWidth::ALL.into_iter().rfind(fits).unwrap_or(CodeWidth::Narrow)
}

/// Returns whether the placement table of `index` nearly fills a node, if the other namespaces are spread evenly. Segments
/// are indivisible and shards are uneven, so that happens within `budget`, and further rows would displace second replicas.
pub fn has_full_shard(index: &LoadedIndex, budget: &PlacementBudget) -> bool {
    let usage = index.run_set.get_usage();
    let memory_sizes = &index.manifest.shard_memory_bytes;
    // During a start, the budget lacks the nodes that have not joined yet.
    let has_all_nodes =
        memory_sizes.iter().filter(|&&bytes| bytes > 0).count() <= budget.goal.node_count as usize;
    let own_bytes = usage.size.segment_bytes[CodeWidth::Full as usize].max(1);
    let demand_ratio = (budget.demand_bytes[CodeWidth::Full as usize] as f64 / own_bytes as f64).max(1.0);
    let mean_bytes = usage.shard_bytes.iter().sum::<u64>() as f64 / f64::from(budget.goal.node_count.max(1));
    let common_bytes =
        usage.size.top_bytes + usage.broadcast_bytes + (mean_bytes * (demand_ratio - 1.0)) as u64;
    has_all_nodes
        && usage.shard_bytes.iter().zip(memory_sizes).any(|(&shard_bytes, &memory_bytes)| {
            shard_bytes
                > compute_shard_capacity(memory_bytes, common_bytes + memory_bytes / GROWTH_MEMORY_DIVISOR)
        })
}

/// Returns the smallest and the largest width that a run may keep.
fn find_width_range(budget: &PlacementBudget) -> [CodeWidth; 2] {
    let find_width = |bytes: u64, ratio: f64| find_fitting_width(budget, (bytes as f64 * ratio) as u64);
    let min_width = if budget.is_complete {
        find_width(budget.min_bytes, WIDENING_FILL_RATIO)
    } else {
        CodeWidth::Narrow
    };
    let max_width = if budget.has_full_shard && budget.has_nodes {
        find_width(budget.max_bytes, WIDENING_FILL_RATIO)
    } else if budget.is_complete {
        find_width(budget.max_bytes, 1.0)
    } else {
        CodeWidth::Full
    };
    [min_width, max_width]
}

/// Returns the width of new runs of the namespace `name`, if `added_runs` join those of `index`.
pub fn choose_initial_width(
    monitor: &FleetMonitor,
    name: &str,
    index: &LoadedIndex,
    added_runs: &[Run],
) -> CodeWidth {
    let added_sizes = added_runs.iter().map(|run| IndexSize {
        top_bytes: run.info.top.length,
        segment_bytes: match Layout::Global.contains_region(&run.region) {
            true => CodeWidth::ALL.map(|width| run.info.compute_memory_bytes(width)),
            false => [0; 3],
        },
    });
    let budget = monitor.measure_budget(name, added_sizes.chain([index.run_set.get_usage().size]).sum());
    if !budget.has_nodes {
        return CodeWidth::Full;
    }
    // Between these two, a wider run would undo the narrowing for a full shard.
    let [min_width, max_width] = [WIDENING_FILL_RATIO, 1.0]
        .map(|ratio| find_fitting_width(&budget, (budget.max_bytes as f64 * ratio) as u64));
    let is_narrowed = has_full_shard(index, &budget)
        || find_next_wider_width(&index.manifest.runs).is_some_and(|width| width <= max_width as u8);
    if is_narrowed { min_width } else { max_width }
}

/// Returns [`PlacementSummary::narrowable_width`].
pub fn find_narrowable_width(runs: &[Run]) -> Option<u8> {
    let infos = runs.iter().map(|run| &run.info);
    let narrowable = infos.filter(|info| info.compute_memory_bytes(CodeWidth::Narrow) < info.memory_bytes);
    narrowable.map(|info| info.code_width as u8).max()
}

/// Returns [`PlacementSummary::next_wider_width`].
pub fn find_next_wider_width(runs: &[Run]) -> Option<u8> {
    let find_wider_width = |Run { info, .. }: &Run| {
        CodeWidth::ALL.into_iter().find(|&width| info.compute_memory_bytes(width) > info.memory_bytes)
    };
    runs.iter().filter_map(find_wider_width).map(|width| width as u8).min()
}

/// Returns whether [`plan_width_changes`] has a change for the runs with this `summary`.
pub fn needs_width_change(summary: &PlacementSummary, budget: &PlacementBudget) -> bool {
    let [min_width, max_width] = find_width_range(budget).map(|width| width as u8);
    summary.narrowable_width.is_some_and(|width| width > max_width)
        || summary.next_wider_width.is_some_and(|width| width <= min_width)
}

/// Returns the changes of the next publication.
pub fn plan_width_changes(runs: &[Run], budget: &PlacementBudget) -> CodeWidthChanges {
    let [min_width, max_width] = find_width_range(budget);
    let (mut changes, mut remaining_bytes) =
        (BTreeMap::new(), budget.min_bytes as f64 * MAX_CHANGED_FRACTION);
    for run in runs {
        let (width, single_run) =
            (run.info.code_width.clamp(min_width, max_width), std::slice::from_ref(run));
        let is_due = find_narrowable_width(single_run).is_some_and(|old_width| old_width > width as u8)
            || find_next_wider_width(single_run).is_some_and(|next_width| next_width <= width as u8);
        let memory_bytes = run.info.compute_memory_bytes(width) as f64;
        if is_due && (changes.is_empty() || memory_bytes <= remaining_bytes) {
            remaining_bytes -= memory_bytes;
            changes.insert(run.id, width);
        }
    }
    changes
}
