//! The compaction policy. It is a pure function of the manifest and the time. See `journal/compaction-policy.md`.
//!
//! The regions form a tree. New rows enter at the root, whose runs are on every query node. Within a region, runs
//! of similar size are merged. When the root's runs grow too large, their rows move directly to the leaves, and a
//! leaf that outgrows one run is divided. So any point of the vector space is covered by one large run, the
//! *base run* of a leaf, and a few much smaller ones. No run stays in between: too many queries would probe it for
//! two replicas, and too few for a replica on every node. See `journal/recent-writes.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use pagevec_catalog::{ArtifactId, Layout, Region, RegionPath, Split};
use pagevec_index::TextIndexes;
use pagevec_serving::state::{Manifest, Run};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::building::capacity::{CHILD_LOAD, Capacity};
use crate::building::source::Size;
use crate::config::IndexerConfig;

/// A run other than a base run is merged when at least two smaller runs hold this fraction of its rows.
const TIER_MERGE_THRESHOLD: f64 = 0.5;
/// A run is rebuilt at the latest when this fraction of its rows is deleted.
const MAX_DELETED_FRACTION: f64 = 0.2;
/// A run is rebuilt at the latest when its overlay takes this fraction of its memory, plus [`FREE_OVERLAY_BYTES`].
const MAX_OVERLAY_FRACTION: f64 = 0.25;
const FREE_OVERLAY_BYTES: u64 = 4 << 20;
/// Likewise when its overlay has more layers than this. A subquery names one page of each.
const MAX_OVERLAY_LAYER_COUNT: usize = 32;
/// With more runs per region below it, compaction is lagging, and the root pushes down only when it is full.
const MAX_MEAN_REGION_RUN_COUNT: usize = 4;
/// A region that is divided by id hash is rebuilt when it has this many times the children that its rows need.
/// Every query in such a region searches all children.
const MAX_HASH_CHILD_RATIO: f64 = 8.0;

/// Runs that are to be rewritten into one region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Compaction {
    pub region: RegionPath,
    /// Indexes into the manifest's runs.
    pub run_indexes: Vec<usize>,
    /// Whether the rows move to the leaves below the region even if they fit into one run.
    pub is_push_down: bool,
    /// Whether the runs are those of the region's descendants, which are removed from the region tree.
    pub removes_children: bool,
}

/// The thresholds at which the runs of one namespace are rewritten.
#[derive(Clone, Copy, Debug)]
pub struct CompactionPolicy {
    /// A base run is rebuilt at the latest when the other runs of its leaf hold this fraction of its rows.
    pub merge_threshold: f64,
    /// The root pushes its rows down at the latest when they reach this fraction of the rows below it.
    pub push_down_threshold: f64,
    /// It also does when one replica of its runs takes more memory than this.
    pub max_root_bytes: u64,
    /// A run is converted if its mean segment takes more memory than this, and a new one would be much smaller.
    pub max_segment_bytes: u64,
    /// The limit on concurrent conversions, of such runs and of those with an older format or basis.
    pub max_conversion_count: usize,
    /// Whether the rows leave the root even while they fit into one run.
    pub has_partition_key: bool,
    /// Whether new runs are built for a record mirror. A run that differs in this is converted.
    pub has_mirror: bool,
    /// A run is rewritten at the latest when its oldest delete has this age.
    pub erasure_delay_ms: u64,
    /// A run with a delete up to this version is rewritten at once.
    pub purged_version: Option<u64>,
    /// Distinguishes the jitter of namespaces. With `None`, regions that grow at the same rate are all due at
    /// once; only the `compaction_model` example uses that, for comparison.
    pub jitter_seed: Option<u64>,
}

/// Totals over the descendants of a region.
#[derive(Default)]
struct Descendants {
    /// A row in both layouts counts once.
    row_count: u64,
    run_count: usize,
    /// Regions that have runs.
    region_count: usize,
}

impl CompactionPolicy {
    pub fn new(config: &IndexerConfig, namespace_name: &str) -> Self {
        Self {
            merge_threshold: config.merge_threshold,
            push_down_threshold: config.merge_threshold / 4.0,
            max_root_bytes: u64::MAX,
            max_segment_bytes: u64::MAX,
            max_conversion_count: 1,
            has_partition_key: false,
            has_mirror: false,
            erasure_delay_ms: config.get_erasure_delay_ms(),
            purged_version: None,
            jitter_seed: Some(xxh3_64(namespace_name.as_bytes())),
        }
    }

    /// Returns the compactions that are due at `now_ms` among the runs outside `busy_ids`, most urgent first.
    /// A run that lacks any of `backfilled_indexes` is converted.
    pub fn plan_compactions(
        &self,
        manifest: &Manifest,
        busy_ids: &FxHashSet<ArtifactId>,
        capacity: &Capacity,
        now_ms: u64,
        backfilled_indexes: &TextIndexes,
    ) -> Vec<Compaction> {
        let mut run_indexes_by_region = BTreeMap::<&[u16], Vec<usize>>::new();
        for (index, run) in manifest.runs.iter().enumerate() {
            run_indexes_by_region.entry(&run.region).or_default().push(index);
        }
        let planner = Planner {
            policy: self,
            runs: &manifest.runs,
            busy_ids,
            capacity,
            now_ms,
            backfilled_indexes,
            is_partitioned_layout_complete: manifest.is_partitioned_layout_complete(),
        };
        let mut descendants = FxHashMap::<&[u16], Descendants>::default();
        for (region, indexes) in &run_indexes_by_region {
            let row_count = planner.measure_runs(indexes).row_count;
            for depth in 0..region.len() {
                let totals = descendants.entry(&region[..depth]).or_default();
                if depth > 0 || Layout::Global.contains_region(region) {
                    totals.row_count += row_count;
                }
                totals.run_count += indexes.len();
                totals.region_count += 1;
            }
        }
        let mut compactions: Vec<_> = (run_indexes_by_region.into_iter())
            .filter_map(|(region, indexes)| planner.plan_region(region, indexes, descendants.get(region)))
            .collect();
        compactions.extend(planner.plan_conversions(&compactions));
        if let Some(merge) = plan_hash_region_merge(manifest, capacity) {
            // No other compaction reads or writes the descendants, so that all of their runs become available.
            compactions.retain(|other| {
                !other.region.starts_with(&merge.region)
                    || (other.region == merge.region && !other.is_push_down)
            });
            if !merge.run_indexes.iter().any(|&index| planner.is_busy(index)) {
                compactions.push(merge);
            }
        }
        // Only the first few may start. Every query searches the root's runs, and erasure has a deadline.
        // A region that waits accumulates runs, so the others cannot starve it.
        compactions.sort_by_cached_key(|Compaction { region, run_indexes, .. }| {
            let erasure_ms = self.find_erasure_time(run_indexes.iter().map(|&index| &manifest.runs[index]));
            (
                !region.is_empty(),
                erasure_ms.filter(|&time_ms| time_ms <= now_ms).unwrap_or(u64::MAX),
                Reverse(run_indexes.len()),
                run_indexes.iter().min().copied(),
            )
        });
        compactions
    }

    /// Returns the earliest wall-clock time at which one of `runs` is rewritten to erase its deleted rows.
    pub fn find_erasure_time<'a>(&self, runs: impl IntoIterator<Item = &'a Run>) -> Option<u64> {
        runs.into_iter().filter_map(|run| self.compute_erasure_time(run)).min()
    }

    /// Returns the wall-clock time at which the splitter of `region` is fitted to the live rows again.
    pub fn compute_refit_time(&self, region: &Region) -> Option<u64> {
        let oldest_ms = region.splitter_id.and(region.get_oldest_delete_ms())?;
        let is_purged = Some(region.oldest_delete_version) <= self.purged_version;
        Some(if is_purged { 0 } else { oldest_ms.saturating_add(self.erasure_delay_ms) })
    }

    /// Returns the earliest wall-clock time at which a run or a splitter of `manifest` is replaced for its deletes.
    pub fn find_manifest_erasure_time(&self, manifest: &Manifest) -> Option<u64> {
        let refit_times = manifest.regions.values().filter_map(|region| self.compute_refit_time(region));
        refit_times.chain(self.find_erasure_time(&manifest.runs)).min()
    }

    /// Each region has a periodic schedule with a pseudorandom phase, and a run takes the last scheduled time
    /// within the delay. The period is a little shorter than the delay, so that a delete during a rewrite does
    /// not cause another one at once.
    fn compute_erasure_time(&self, run: &Run) -> Option<u64> {
        if Some(run.deletes.get_oldest_version()?) <= self.purged_version {
            return Some(0);
        }
        let latest_ms = run.deletes.get_oldest_ms()?.saturating_add(self.erasure_delay_ms);
        let Some(seed) = self.jitter_seed else { return Some(latest_ms) };
        let period_ms = (self.erasure_delay_ms / 8 * 7).max(1);
        let phase = run.region.iter().fold(seed, |hash, child| xxh3_64_with_seed(&child.to_le_bytes(), hash));
        Some(latest_ms - (latest_ms % period_ms + phase % period_ms) % period_ms)
    }

    /// Returns between half and all of `threshold`, as a fixed function of the id of `run`.
    fn add_jitter(&self, threshold: f64, run: &Run) -> f64 {
        let hash = self.jitter_seed.map_or(0, |seed| xxh3_64_with_seed(&run.id.to_le_bytes(), seed));
        threshold * (1.0 - 0.5 * hash as f64 / u64::MAX as f64)
    }
}

/// One call of [`CompactionPolicy::plan_compactions`].
struct Planner<'a> {
    policy: &'a CompactionPolicy,
    runs: &'a [Run],
    busy_ids: &'a FxHashSet<ArtifactId>,
    capacity: &'a Capacity,
    now_ms: u64,
    backfilled_indexes: &'a TextIndexes,
    is_partitioned_layout_complete: bool,
}

impl Planner<'_> {
    fn is_busy(&self, index: usize) -> bool {
        self.busy_ids.contains(&self.runs[index].id)
    }

    fn measure_runs(&self, indexes: &[usize]) -> Size {
        indexes.iter().map(|&index| Size::from_run(&self.runs[index])).sum()
    }

    /// Returns the compaction that is due among the runs `indexes` of `region`. A leaf has no `descendants`.
    fn plan_region(
        &self,
        region: &[u16],
        mut indexes: Vec<usize>,
        descendants: Option<&Descendants>,
    ) -> Option<Compaction> {
        indexes.sort_by_key(|&index| Reverse(self.runs[index].get_live_count()));
        let largest_index = indexes[0];
        indexes.retain(|&index| !self.is_busy(index));
        let mut is_push_down = !indexes.is_empty()
            && match descendants {
                Some(descendants) => {
                    !region.is_empty() || self.is_root_due(&indexes, largest_index, descendants)
                }
                None => {
                    region.is_empty()
                        && self.policy.has_partition_key
                        && self.measure_runs(&indexes).row_count
                            >= self.capacity.get_min_partitioned_row_count()
                }
            };
        if !is_push_down {
            // No query reads an incomplete layout, and each job of the conversion would rebuild its base runs.
            let has_base_run = descendants.is_none()
                && (self.is_partitioned_layout_complete || Layout::Global.contains_region(region));
            let first = (0..indexes.len()).find(|&rank| {
                let (run, smaller) = (&self.runs[indexes[rank]], &indexes[rank + 1..]);
                let fraction = self.measure_runs(smaller).row_count as f64 / run.get_live_count() as f64;
                let is_merge_due = match has_base_run && indexes[rank] == largest_index {
                    true => fraction >= self.policy.add_jitter(self.policy.merge_threshold, run),
                    false => fraction >= TIER_MERGE_THRESHOLD && smaller.len() >= 2,
                };
                is_merge_due || self.is_due_for_deletes(run) || self.is_due_for_overlay(run)
            })?;
            is_push_down = !self.capacity.fits(self.measure_runs(&indexes[first..]));
            indexes.drain(..if is_push_down { 0 } else { first });
        }
        Some(Compaction {
            region: region.to_vec(),
            run_indexes: indexes,
            is_push_down,
            removes_children: false,
        })
    }

    /// Returns whether the runs `indexes` of the root, whose largest run is `largest_index`, are pushed down.
    fn is_root_due(&self, indexes: &[usize], largest_index: usize, descendants: &Descendants) -> bool {
        let memory_bytes: u64 = indexes.iter().map(|&index| self.runs[index].info.memory_bytes).sum();
        let threshold = self.policy.add_jitter(self.policy.push_down_threshold, &self.runs[largest_index]);
        memory_bytes > self.policy.max_root_bytes
            || (self.measure_runs(indexes).row_count as f64 > descendants.row_count as f64 * threshold
                && descendants.run_count <= descendants.region_count * MAX_MEAN_REGION_RUN_COUNT)
    }

    fn is_due_for_deletes(&self, run: &Run) -> bool {
        let max_count = f64::from(run.row_count) * self.policy.add_jitter(MAX_DELETED_FRACTION, run);
        run.deletes.get_count() as f64 >= max_count
            || self.policy.compute_erasure_time(run).is_some_and(|time_ms| time_ms <= self.now_ms)
    }

    fn is_due_for_overlay(&self, run: &Run) -> bool {
        let max_bytes = run.info.memory_bytes as f64 * self.policy.add_jitter(MAX_OVERLAY_FRACTION, run);
        run.overlay.count_stored_bytes() > max_bytes as u64 + FREE_OVERLAY_BYTES
            || run.overlay.layers.len() > MAX_OVERLAY_LAYER_COUNT
    }

    fn needs_conversion(&self, run: &Run) -> bool {
        let segment_count = run.shards.segments.len() as u64;
        run.info.has_older_format()
            || run.info.has_older_basis()
            || !run.info.has_text_indexes(self.backfilled_indexes)
            || run.info.is_mirrored != self.policy.has_mirror
            || (run.info.memory_bytes.checked_div(segment_count) > Some(self.policy.max_segment_bytes)
                && u64::from(run.row_count) / segment_count > 2 * self.capacity.segment_row_count as u64)
    }

    /// Returns rewrites of the oldest runs that need a conversion. Such runs that are already the input of a job or of
    /// one of `planned` count toward `max_conversion_count`.
    fn plan_conversions(&self, planned: &[Compaction]) -> Vec<Compaction> {
        let planned_indexes: FxHashSet<_> =
            planned.iter().flat_map(|compaction| &compaction.run_indexes).collect();
        let (converting, waiting): (Vec<_>, Vec<_>) = (0..self.runs.len())
            .filter(|&index| self.needs_conversion(&self.runs[index]))
            .partition(|index| self.is_busy(*index) || planned_indexes.contains(index));
        let plan_conversion = |index: usize| Compaction {
            region: self.runs[index].region.clone(),
            run_indexes: vec![index],
            is_push_down: !self.capacity.fits(self.measure_runs(&[index])),
            removes_children: false,
        };
        waiting
            .into_iter()
            .take(self.policy.max_conversion_count.saturating_sub(converting.len()))
            .map(plan_conversion)
            .collect()
    }
}

/// Returns the runs that `compactions` replace.
pub fn list_input_runs<'a>(
    compactions: &'a [Compaction],
    manifest: &'a Manifest,
) -> impl Iterator<Item = &'a Run> + Clone {
    compactions.iter().flat_map(|compaction| &compaction.run_indexes).map(|&index| &manifest.runs[index])
}

/// Packs consecutive `compactions` into batches of at most `max_row_count` rows, or of one compaction. A batch is one
/// job. Each publication has a recall check, so their number limits the rate of compaction.
pub fn batch_compactions(
    compactions: Vec<Compaction>,
    manifest: &Manifest,
    max_row_count: u64,
) -> Vec<Vec<Compaction>> {
    let (mut batches, mut free_row_count) = (Vec::<Vec<Compaction>>::new(), 0);
    for compaction in compactions {
        let row_count: u64 =
            compaction.run_indexes.iter().map(|&index| u64::from(manifest.runs[index].row_count)).sum();
        // The root must not wait for other builds, and a manifest edit removes the children of one region at most.
        let is_exclusive = compaction.region.is_empty() || compaction.removes_children;
        match batches.last_mut().filter(|_| !is_exclusive && row_count <= free_row_count) {
            Some(batch) => batch.push(compaction),
            None => {
                batches.push(vec![compaction]);
                free_row_count = if is_exclusive { 0 } else { max_row_count };
            }
        }
        free_row_count = free_row_count.saturating_sub(row_count);
    }
    batches
}

/// Moves the most urgent batch below the root to the front, unless one is in progress. Under steady writes a compaction
/// of the root is always due, and would take every slot from the merges and the erasure of the other regions.
pub fn prioritize_descendants(
    batches: &mut [Vec<Compaction>],
    manifest: &Manifest,
    busy_ids: &FxHashSet<ArtifactId>,
) {
    if !manifest.runs.iter().any(|run| !run.region.is_empty() && busy_ids.contains(&run.id))
        && let Some(index) = batches.iter().position(|batch| !batch[0].region.is_empty())
    {
        batches[..=index].rotate_right(1);
    }
}

/// Returns the merge of the first region that is divided by id hash among far too many children.
fn plan_hash_region_merge(manifest: &Manifest, capacity: &Capacity) -> Option<Compaction> {
    let mut hash_regions = manifest
        .regions
        .iter()
        .filter(|(_, region)| region.get_split() == Split::IdHash && region.child_count > 1);
    hash_regions.find_map(|(path, region)| {
        let is_descendant = |run: &Run| run.region.len() > path.len() && run.region.starts_with(path);
        let run_indexes: Vec<_> =
            (0..manifest.runs.len()).filter(|&index| is_descendant(&manifest.runs[index])).collect();
        let runs = run_indexes.iter().map(|&index| &manifest.runs[index]);
        let size =
            Layout::from_region(path).unwrap_or(Layout::Global).filter_runs(runs).map(Size::from_run).sum();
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

#[cfg(test)]
mod tests;
