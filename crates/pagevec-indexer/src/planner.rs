//! The compaction policy. It is a pure function of the manifest.
//!
//! The regions form a buffer tree. New rows enter at the root. Within a region, runs of similar size are
//! merged. When the result would be too large, or a divided region holds too large a share of the rows
//! below it, the rows move to its children. So any point of the vector space is covered by one large run
//! and a few much smaller ones.

use std::collections::BTreeMap;

use pagevec_catalog::{ArtifactId, RegionPath};
use pagevec_serving::state::{Manifest, Run};
use rustc_hash::FxHashSet;

use crate::capacity::{CHILD_LOAD, Capacity};
use crate::source::Size;

/// The largest run of a leaf is rebuilt when the others hold this share of its rows. A neighbor outside
/// that run costs about one read, so the share bounds the extra reads per query.
const BASE_MERGE_SHARE: f64 = 0.2;
/// A smaller run is merged when at least two runs below it hold this share of its rows.
const TIER_MERGE_SHARE: f64 = 0.5;
/// A divided region passes its rows on when they reach this share of the rows below it.
const PUSH_DOWN_SHARE: f64 = 0.15;
/// A run with this share of deleted rows is rebuilt.
const MAX_DELETED_SHARE: f64 = 0.2;
/// A region that is divided by id hash is rebuilt when it has this many times the children that its rows need.
/// Every query in such a region searches all children.
const MAX_HASH_CHILD_RATIO: f64 = 8.0;

/// Runs that are to be rewritten into one region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Compaction {
    pub region: RegionPath,
    /// Indexes into the manifest's runs.
    pub run_indexes: Vec<usize>,
    /// Whether the rows move to the region's children even if they fit into one run.
    pub is_push_down: bool,
    /// Whether the runs are those of the region's descendants, which are removed from the region tree.
    pub removes_children: bool,
}

/// Returns the compactions that are due among the runs outside `busy_ids`. Runs with a delete at or before
/// `erasure_cutoff_ms` are rewritten.
pub fn plan_compactions(
    manifest: &Manifest,
    busy_ids: &FxHashSet<ArtifactId>,
    capacity: &Capacity,
    erasure_cutoff_ms: u64,
) -> Vec<Compaction> {
    let mut run_indexes_by_region = BTreeMap::<&[u16], Vec<usize>>::new();
    let mut descendant_row_counts = BTreeMap::<&[u16], u64>::new();
    for (index, run) in manifest.runs.iter().enumerate() {
        run_indexes_by_region.entry(&run.region).or_default().push(index);
        for depth in 0..run.region.len() {
            *descendant_row_counts.entry(&run.region[..depth]).or_default() += run.get_live_count();
        }
    }
    let measure =
        |indexes: &[usize]| indexes.iter().map(|&index| Size::from_run(&manifest.runs[index])).sum::<Size>();
    let plan_region = |(region, mut indexes): (&[u16], Vec<usize>)| {
        indexes.sort_by_key(|&index| std::cmp::Reverse(manifest.runs[index].get_live_count()));
        let descendant_row_count = descendant_row_counts.get(region);
        let base_index = descendant_row_count.is_none().then_some(indexes[0]);
        indexes.retain(|&index| !busy_ids.contains(&manifest.runs[index].id));
        let row_count = measure(&indexes).row_count as f64;
        if descendant_row_count.is_some_and(|&count| row_count > count as f64 * PUSH_DOWN_SHARE) {
            return Some(Compaction {
                region: region.to_vec(),
                run_indexes: indexes,
                is_push_down: true,
                removes_children: false,
            });
        }
        let first = (0..indexes.len()).find(|&rank| {
            let (run, smaller) = (&manifest.runs[indexes[rank]], &indexes[rank + 1..]);
            let share = measure(smaller).row_count as f64 / run.get_live_count() as f64;
            let is_merge_due = match base_index == Some(indexes[rank]) {
                true => share >= BASE_MERGE_SHARE,
                false => share >= TIER_MERGE_SHARE && smaller.len() >= 2,
            };
            is_merge_due || needs_rewrite(run, erasure_cutoff_ms)
        })?;
        let is_push_down = !capacity.fits(measure(&indexes[first..]));
        indexes.drain(..if is_push_down { 0 } else { first });
        Some(Compaction {
            region: region.to_vec(),
            run_indexes: indexes,
            is_push_down,
            removes_children: false,
        })
    };
    let mut compactions: Vec<_> = run_indexes_by_region.into_iter().filter_map(plan_region).collect();
    if let Some(merge) = plan_hash_region_merge(manifest, capacity) {
        // No other compaction reads or writes the descendants, so that all of their runs become available.
        compactions.retain(|other| {
            !other.region.starts_with(&merge.region) || (other.region == merge.region && !other.is_push_down)
        });
        if merge.run_indexes.iter().all(|&index| !busy_ids.contains(&manifest.runs[index].id)) {
            compactions.push(merge);
        }
    }
    // Only the first few may start. Every query searches the root's runs. Among the other regions the oldest run
    // goes first, or else regions that keep falling due would starve the rest past the erasure deadline.
    compactions.sort_by_key(|compaction| {
        (!compaction.region.is_empty(), compaction.run_indexes.iter().min().copied())
    });
    compactions
}

/// Returns the merge of the first region that is divided by id hash among far too many children.
fn plan_hash_region_merge(manifest: &Manifest, capacity: &Capacity) -> Option<Compaction> {
    let mut hash_regions = manifest.regions.iter().filter(|(_, region)| region.splitter_id.is_none());
    hash_regions.find_map(|(path, region)| {
        let is_descendant = |run: &Run| run.region.len() > path.len() && run.region.starts_with(path);
        let run_indexes: Vec<_> =
            (0..manifest.runs.len()).filter(|&index| is_descendant(&manifest.runs[index])).collect();
        let size = run_indexes.iter().map(|&index| Size::from_run(&manifest.runs[index])).sum();
        let needed_child_count = capacity.measure_load(size) / CHILD_LOAD;
        let is_due =
            !run_indexes.is_empty() && needed_child_count * MAX_HASH_CHILD_RATIO < region.child_count.into();
        is_due.then(|| Compaction {
            region: path.clone(),
            run_indexes,
            is_push_down: false,
            removes_children: true,
        })
    })
}

fn needs_rewrite(run: &Run, erasure_cutoff_ms: u64) -> bool {
    run.deletes.get_count() as f64 >= f64::from(run.row_count) * MAX_DELETED_SHARE
        || run.deletes.get_oldest_ms().is_some_and(|oldest_ms| oldest_ms <= erasure_cutoff_ms)
}

#[cfg(test)]
mod tests {
    use pagevec_catalog::{DeleteSet, Region};
    use pagevec_index::{Extent, RunInfo};

    use super::*;

    const CAPACITY: Capacity =
        Capacity { dimension: 1, row_count: 1500, build_bytes: u64::MAX, segment_row_count: 1 };

    fn create_manifest(runs: &[(&[u16], u32)]) -> Manifest {
        let runs = (0..).zip(runs).map(|(id, &(region, row_count))| {
            let top = Extent { artifact_id: id, part: 0, offset: 0, length: 0 };
            let info = RunInfo { id, row_count, top, ..RunInfo::default() };
            Run {
                id,
                info,
                row_count,
                logical_bytes: 0,
                region: region.to_vec(),
                deletes: DeleteSet::default(),
            }
        });
        Manifest { runs: runs.collect(), ..Manifest::default() }
    }

    fn plan(manifest: &Manifest, busy_ids: &[ArtifactId]) -> Vec<(Vec<usize>, bool)> {
        let compactions = plan_compactions(manifest, &busy_ids.iter().copied().collect(), &CAPACITY, 100);
        compactions.into_iter().map(|compaction| (compaction.run_indexes, compaction.is_push_down)).collect()
    }

    fn plan_leaf(row_counts: &[u32], busy_ids: &[ArtifactId]) -> Vec<(Vec<usize>, bool)> {
        plan(
            &create_manifest(&row_counts.iter().map(|&count| (&[][..], count)).collect::<Vec<_>>()),
            busy_ids,
        )
    }

    #[test]
    fn merges_small_runs_before_the_base() {
        assert_eq!(plan_leaf(&[1000, 10, 10], &[]), []);
        assert_eq!(plan_leaf(&[1000, 100, 10, 10, 10], &[]), [(vec![2, 3, 4], false)]);
        assert_eq!(plan_leaf(&[1000, 190, 10], &[]), [(vec![0, 1, 2], false)]);
        assert_eq!(plan_leaf(&[1000, 190, 10], &[0]), []);
    }

    #[test]
    fn pushes_down_what_is_too_large() {
        assert_eq!(plan_leaf(&[1400, 300], &[]), [(vec![0, 1], true)]);
        assert_eq!(plan(&create_manifest(&[(&[0], 500), (&[1], 500), (&[], 150)]), &[]), []);
        assert_eq!(plan(&create_manifest(&[(&[0], 500), (&[1], 500), (&[], 151)]), &[]), [(vec![2], true)]);
    }

    #[test]
    fn orders_the_root_first_and_then_the_oldest_run() {
        let mut manifest = create_manifest(&[(&[1], 500), (&[0], 500), (&[], 10)]);
        manifest.runs.iter_mut().for_each(|run| run.deletes.insert_positions(&[0].into(), 0));
        assert_eq!(plan(&manifest, &[]), [(vec![2], false), (vec![0], false), (vec![1], false)]);
    }

    #[test]
    fn merges_the_children_of_a_hash_region_with_few_rows() {
        let mut manifest = create_manifest(&[(&[0], 500), (&[200], 500), (&[], 10)]);
        for (splitter_id, child_count, is_due) in [(Some(9), 256, false), (None, 4, false), (None, 256, true)]
        {
            manifest.regions.insert(Vec::new(), Region { splitter_id, child_count });
            assert_eq!(plan(&manifest, &[]), Vec::from_iter(is_due.then(|| (vec![0, 1], false))));
        }
        assert_eq!(plan(&manifest, &[1]), []);
    }

    #[test]
    fn rewrites_runs_for_their_deletes() {
        for (count, oldest_ms, expected_count) in [(1, 101, 0), (1, 100, 1), (200, 101, 1), (1000, 101, 1)] {
            let mut manifest = create_manifest(&[(&[], 1000)]);
            manifest.runs[0].deletes.insert_positions(&(0..count).collect(), oldest_ms);
            assert_eq!(plan(&manifest, &[]).len(), expected_count);
        }
    }
}
