//! Chooses the prefix of each run's codes that the query nodes hold. See `journal/spectral-codes.md`.
//!
//! Replicas come before width: a narrower code costs a few reads, but a segment without a live replica fails queries.

use std::collections::BTreeMap;

use pagevec_catalog::{ArtifactId, WidthThresholds};
use pagevec_index::CodeWidth;
use pagevec_serving::state::{Manifest, Run};

use crate::fleet_memory::ReplicaBudget;

/// Codes are widened only if they then take at most this fraction of the budget.
const WIDENING_FILL_RATIO: f64 = 0.9;
/// Both widths of a run are in memory during a publication, so one changes at most this fraction of the budget.
const MAX_CHANGED_FRACTION: f64 = 1.0 / 16.0;

pub type CodeWidthChanges = BTreeMap<ArtifactId, CodeWidth>;

/// Returns the largest width at which `runs` fit into `budget_bytes`, or else the smallest one.
fn find_fitting_width<'a>(runs: impl Iterator<Item = &'a Run> + Clone, budget_bytes: u64) -> CodeWidth {
    let fits = |&width: &CodeWidth| {
        runs.clone().map(|run| run.info.compute_memory_bytes(width)).sum::<u64>() <= budget_bytes
    };
    CodeWidth::ALL.into_iter().rfind(fits).unwrap_or(CodeWidth::Narrow)
}

fn sum_top_bytes<'a>(runs: impl Iterator<Item = &'a Run>) -> u64 {
    runs.map(|run| run.info.top.length).sum()
}

/// Returns the width of the new ones among `runs`.
pub fn choose_initial_width<'a>(
    runs: impl Iterator<Item = &'a Run> + Clone,
    budget: ReplicaBudget,
) -> CodeWidth {
    match budget.max_bytes {
        0 => CodeWidth::Full,
        _ => find_fitting_width(runs.clone(), budget.subtract_tops(sum_top_bytes(runs)).max_bytes),
    }
}

fn compute_widening_bytes(budget: ReplicaBudget) -> u64 {
    (budget.min_bytes as f64 * WIDENING_FILL_RATIO) as u64
}

pub fn compute_width_thresholds(runs: &[Run]) -> WidthThresholds {
    let total_bytes =
        CodeWidth::ALL.map(|width| runs.iter().map(|run| run.info.compute_memory_bytes(width)).sum::<u64>());
    let infos = runs.iter().map(|run| &run.info);
    let narrowable =
        infos.clone().filter(|info| info.compute_memory_bytes(CodeWidth::Narrow) < info.memory_bytes);
    let wider_widths = infos.filter_map(|info| {
        CodeWidth::ALL.into_iter().find(|&width| info.compute_memory_bytes(width) > info.memory_bytes)
    });
    WidthThresholds {
        top_bytes: sum_top_bytes(runs.iter()),
        narrowing_bytes: narrowable.map(|info| total_bytes[info.code_width as usize]).max().unwrap_or(0),
        widening_bytes: wider_widths.map(|width| total_bytes[width as usize]).min(),
    }
}

/// Returns whether [`plan_width_changes`] has a change for the runs with these `thresholds`.
pub fn needs_width_change(thresholds: WidthThresholds, budget: ReplicaBudget) -> bool {
    let budget = budget.subtract_tops(thresholds.top_bytes);
    let can_widen = thresholds.widening_bytes.is_some_and(|bytes| bytes <= compute_widening_bytes(budget));
    budget.is_complete && (budget.max_bytes < thresholds.narrowing_bytes || can_widen)
}

/// Returns the changes of the next publication.
pub fn plan_width_changes(runs: &[Run], budget: ReplicaBudget) -> CodeWidthChanges {
    let budget = budget.subtract_tops(sum_top_bytes(runs.iter()));
    let max_width = find_fitting_width(runs.iter(), budget.max_bytes);
    let min_width = find_fitting_width(runs.iter(), compute_widening_bytes(budget));
    let (mut changes, mut remaining_bytes) =
        (BTreeMap::new(), budget.min_bytes as f64 * MAX_CHANGED_FRACTION);
    for run in runs.iter().filter(|_| budget.is_complete) {
        let width = run.info.code_width.clamp(min_width, max_width);
        let memory_bytes = run.info.compute_memory_bytes(width);
        if memory_bytes != run.info.memory_bytes
            && (changes.is_empty() || memory_bytes as f64 <= remaining_bytes)
        {
            remaining_bytes -= memory_bytes as f64;
            changes.insert(run.id, width);
        }
    }
    changes
}

/// Applies `changes` to the runs that `manifest` still has, and returns their number of rows.
pub fn apply_width_changes(manifest: &mut Manifest, changes: &CodeWidthChanges) -> u64 {
    let mut row_count = 0;
    for run in &mut manifest.runs {
        if let Some(&width) = changes.get(&run.id) {
            run.info.set_code_width(width);
            row_count += u64::from(run.row_count);
        }
    }
    row_count
}
