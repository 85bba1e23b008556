//! Chooses the runs that one job adds to the partitioned layout. See `journal/partition-key.md`.
//!
//! Such a job adds a run to every partitioned leaf, so there are few large ones, and one at a time.

use std::collections::BTreeMap;

use pagevec_catalog::ArtifactId;
use pagevec_serving::state::Manifest;
use rustc_hash::FxHashSet;

use super::planner::Compaction;
use crate::building::capacity::Capacity;
use crate::building::source::Size;

/// A job has no checkpoints, so a lost leader wastes one part in this many of the conversion.
const JOB_COUNT: u64 = 16;
const MIN_JOB_RUN_COUNT: u64 = 2;

/// Returns rewrites of the unconverted runs outside `busy_ids`, of at most `max_row_count` rows or else of one run.
/// The smallest come first, since a merge with new runs would convert them in many small jobs.
pub fn plan_key_conversion(
    manifest: &Manifest,
    busy_ids: &FxHashSet<ArtifactId>,
    capacity: &Capacity,
    max_row_count: u64,
) -> Vec<Compaction> {
    let runs = manifest.runs.iter().enumerate();
    let mut runs =
        Vec::from_iter(runs.filter(|(_, run)| run.is_unconverted() && !busy_ids.contains(&run.id)));
    runs.sort_by_key(|(_, run)| run.get_live_count());
    let share_row_count = manifest.count_live_rows(&[]).div_ceil(JOB_COUNT);
    let max_row_count = max_row_count.min(share_row_count.max(MIN_JOB_RUN_COUNT * capacity.row_count));
    let mut run_indexes_by_region = BTreeMap::<_, Vec<_>>::new();
    let mut row_count = 0;
    for (index, run) in runs {
        row_count += run.get_live_count();
        if row_count > max_row_count && !run_indexes_by_region.is_empty() {
            break;
        }
        run_indexes_by_region.entry(&run.region).or_default().push(index);
    }
    let create_compaction = |(region, run_indexes): (&Vec<u16>, Vec<usize>)| Compaction {
        region: region.clone(),
        is_push_down: !capacity
            .fits(run_indexes.iter().map(|&index| Size::from_run(&manifest.runs[index])).sum()),
        run_indexes,
        removes_children: false,
    };
    run_indexes_by_region.into_iter().map(create_compaction).collect()
}
