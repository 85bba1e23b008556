//! Drives the planner through a year of growth and deletes, without I/O, and prints one table row per policy.
//!
//! ```sh
//! cargo run --release -p pagevec-indexer --example compaction_model [DAY_COUNT]
//! ```
//!
//! Inserts and deletes are uniform over the regions, partitions are equal, and builds take no time.

use std::collections::{BTreeMap, BTreeSet};

use pagevec_catalog::{DeleteSet, RegionPath};
use pagevec_index::{FORMAT_VERSION, RunInfo};
use pagevec_indexer::{
    Capacity, CompactionPolicy, IndexerConfig, Size, choose_child_count, choose_copy_count,
};
use pagevec_serving::state::{Manifest, Run};
use roaring::RoaringBitmap;
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const IMPORTED_ROW_COUNT: u64 = 4_000_000_000;
const INSERTS_PER_DAY: u64 = 30_000_000;
const DIMENSION: usize = 768;
const ROW_BYTES: f64 = 4.0 * DIMENSION as f64;
const DAY_MS: u64 = 86_400_000;
/// The root is planned after every flush, and the other regions this often.
const STEPS_PER_DAY: u64 = 12;
/// 162 CPU-microseconds per row, at $0.04 per core-hour.
const DOLLARS_PER_BUILT_ROW: f64 = 162e-6 / 3600.0 * 0.04;
const DOLLARS_PER_PUT: f64 = 5e-6;

/// The work of one day.
#[derive(Default)]
struct Work {
    built_row_count: u64,
    /// Rows in log objects, partitions and runs, with their copies.
    written_row_count: u64,
    put_count: u64,
    /// Flushes and compactions.
    change_count: u64,
}

struct Model {
    config: IndexerConfig,
    policy: CompactionPolicy,
    capacity: Capacity,
    has_sequential_copy: bool,
    now_ms: u64,
    next_run_id: u128,
    work: Work,
}

impl Model {
    fn create_run(&mut self, region: RegionPath, row_count: u32) -> Run {
        self.next_run_id += 1;
        let info = RunInfo { frame_version: FORMAT_VERSION, ..RunInfo::default() };
        Run {
            overlay: Default::default(),
            has_partitioned_copy: false,
            id: self.next_run_id,
            info,
            row_count,
            logical_bytes: 0,
            region,
            deletes: DeleteSet::default(),
            shards: Default::default(),
        }
    }

    fn count_write(&mut self, row_count: u64) {
        self.work.written_row_count += row_count;
        self.work.put_count += (row_count * ROW_BYTES as u64).div_ceil(self.config.max_run_part_bytes as u64);
    }

    /// Returns the runs that a job builds from `row_count` rows in or below `region`.
    fn build_region(
        &mut self,
        region: RegionPath,
        row_count: u64,
        is_push_down: bool,
        region_row_counts: &FxHashMap<&[u16], u64>,
    ) -> Vec<Run> {
        let size = Size { row_count, byte_count: 0 };
        if row_count == 0 {
            return Vec::new();
        }
        if !is_push_down && self.capacity.fits(size) {
            let region_row_count = region_row_counts.get(&region[..]).copied().unwrap_or(0);
            let copy_count = choose_copy_count(row_count, region_row_count, self.config.copy_count) as u64;
            self.count_write(
                row_count * (1 + copy_count + u64::from(self.has_sequential_copy && copy_count > 0)),
            );
            self.work.built_row_count += row_count;
            return vec![self.create_run(region, row_count as u32)];
        }
        self.count_write(row_count);
        let create_path = |child: u64| [&region[..], &[child as u16]].concat();
        let is_published = |child: &u64| region_row_counts.contains_key(&create_path(*child)[..]);
        let child_count = match (0..u16::MAX.into()).take_while(is_published).count() {
            0 => choose_child_count(self.capacity.measure_load(size), self.config.max_region_child_count)
                .into(),
            count => count as u64,
        };
        let build_child = |child| {
            self.build_region(create_path(child), (row_count + child) / child_count, false, region_row_counts)
        };
        (0..child_count).flat_map(build_child).collect()
    }

    /// Applies the compactions that are due in `manifest`.
    fn compact_runs(&mut self, manifest: &mut Manifest) {
        let compactions = self.policy.plan_compactions(
            manifest,
            &FxHashSet::default(),
            &self.capacity,
            self.now_ms,
            &Default::default(),
        );
        if compactions.is_empty() {
            return;
        }
        let mut region_row_counts = FxHashMap::<&[u16], u64>::default();
        for run in &manifest.runs {
            for depth in 0..=run.region.len() {
                *region_row_counts.entry(&run.region[..depth]).or_default() += run.get_live_count();
            }
        }
        let (mut removed_ids, mut added_runs) = (FxHashSet::default(), Vec::new());
        for compaction in compactions {
            let inputs = compaction.run_indexes.iter().map(|&index| &manifest.runs[index]);
            removed_ids.extend(inputs.clone().map(|run| run.id));
            let row_count = inputs.map(Run::get_live_count).sum();
            added_runs.extend(self.build_region(
                compaction.region,
                row_count,
                compaction.is_push_down,
                &region_row_counts,
            ));
            self.work.change_count += 1;
        }
        manifest.runs.retain(|run| !removed_ids.contains(&run.id));
        manifest.runs.append(&mut added_runs);
    }

    /// Flushes the inserts of one step into `root`, and moves the runs that it pushes down to `descendants`.
    fn insert_rows(&mut self, root: &mut Manifest, descendants: &mut Manifest) {
        let flush_ms = self.config.get_flush_interval().as_millis() as u64;
        let row_count = INSERTS_PER_DAY * flush_ms / DAY_MS;
        let region_row_counts = FxHashMap::from_iter([(&[][..], IMPORTED_ROW_COUNT)]);
        for _ in 0..DAY_MS / STEPS_PER_DAY / flush_ms {
            self.now_ms += flush_ms;
            self.work.written_row_count += row_count;
            self.work.change_count += 1;
            root.runs.extend(self.build_region(Vec::new(), row_count, false, &region_row_counts));
            self.compact_runs(root);
            for run in root.runs.extract_if(1.., |run| !run.region.is_empty()) {
                self.partition_root_output(run.row_count.into(), descendants);
            }
        }
    }

    /// Divides the rows that the root has pushed to its one placeholder child among the leaves of `descendants`.
    fn partition_root_output(&mut self, row_count: u64, descendants: &mut Manifest) {
        let leaves: BTreeSet<_> = descendants.runs.iter().map(|run| run.region.clone()).collect();
        let leaf_count = leaves.len() as u64;
        self.work.put_count += leaf_count;
        let create_run = |(index, path)| self.create_run(path, ((row_count + index) / leaf_count) as u32);
        descendants.runs.extend((0..leaf_count).zip(leaves).map(create_run));
    }

    fn delete_rows(&self, manifest: &mut Manifest, delete_count: u64) {
        let probability = delete_count as f64 / manifest.count_live_rows(&[]) as f64;
        for run in &mut manifest.runs {
            let rounding = xxh3_64_with_seed(&run.id.to_le_bytes(), self.now_ms) as f64 / u64::MAX as f64;
            let count = (run.get_live_count() as f64 * probability + rounding) as u32;
            let (first_position, mut positions) = (run.deletes.get_count() as u32, RoaringBitmap::new());
            positions.insert_range(first_position..first_position + count);
            run.deletes.insert_positions(&positions, self.now_ms);
        }
    }

    /// Returns the cells of one table row.
    fn simulate_days(&mut self, day_count: u64, deletes_per_day: u64) -> String {
        let runs = self.build_region(Vec::new(), IMPORTED_ROW_COUNT, false, &FxHashMap::default());
        let mut descendants = Manifest { runs, ..Manifest::default() };
        // Two million plans of the whole manifest would take hours, so one run represents the root's descendants.
        let placeholder = self.create_run(vec![0], IMPORTED_ROW_COUNT as u32);
        let mut root = Manifest { runs: vec![placeholder], ..Manifest::default() };
        let (mut days, mut run_counts, mut unmerged_percents) = (Vec::new(), Vec::new(), Vec::new());
        self.work = Work::default();
        for _ in 0..day_count {
            for _ in 0..STEPS_PER_DAY {
                self.insert_rows(&mut root, &mut descendants);
                self.delete_rows(&mut descendants, deletes_per_day / STEPS_PER_DAY);
                self.compact_runs(&mut descendants);
            }
            days.push(std::mem::take(&mut self.work));
            let runs = descendants.runs.iter().chain(&root.runs[1..]);
            run_counts.push(runs.clone().count() as f64);
            unmerged_percents.push(100.0 * compute_unmerged_fraction(runs));
        }
        let compute_mean =
            |get_count: fn(&Work) -> u64| days.iter().map(get_count).sum::<u64>() as f64 / day_count as f64;
        let terabytes: Vec<_> =
            days.iter().map(|day| day.written_row_count as f64 * ROW_BYTES / 1e12).collect();
        let built_row_count = compute_mean(|day| day.built_row_count);
        format!(
            "{} | {} | {:.1} | {:.0} | {} | {:.0} | {:.0}",
            format_mean_and_peak(&run_counts, 0),
            format_mean_and_peak(&unmerged_percents, 1),
            built_row_count / INSERTS_PER_DAY as f64,
            compute_mean(|day| day.written_row_count) / INSERTS_PER_DAY as f64,
            format_mean_and_peak(&terabytes, 1),
            compute_mean(|day| day.change_count),
            30.0 * (built_row_count * DOLLARS_PER_BUILT_ROW
                + compute_mean(|day| day.put_count) * DOLLARS_PER_PUT),
        )
    }
}

/// Returns the fraction of the live rows that are not in the base run of a leaf.
fn compute_unmerged_fraction<'a>(runs: impl Iterator<Item = &'a Run>) -> f64 {
    let (mut largest_counts, mut row_count) = (BTreeMap::<&[u16], u64>::new(), 0);
    for run in runs {
        let largest_count = largest_counts.entry(&run.region).or_default();
        *largest_count = run.get_live_count().max(*largest_count);
        row_count += run.get_live_count();
    }
    let leaves = largest_counts
        .iter()
        .filter(|(path, _)| !largest_counts.contains_key(&[path, &[0][..]].concat()[..]));
    1.0 - leaves.map(|(_, count)| count).sum::<u64>() as f64 / row_count as f64
}

fn format_mean_and_peak(values: &[f64], precision: usize) -> String {
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    format!("{mean:.precision$} / {:.precision$}", values.iter().copied().fold(0.0, f64::max))
}

/// Returns the model of `--merge-percent`, or of release 0.1.0 for `None`.
fn create_model(merge_percent: Option<u8>) -> Model {
    let merge_threshold = f64::from(merge_percent.unwrap_or(20)) / 100.0;
    let config = IndexerConfig { merge_threshold, ..IndexerConfig::default() };
    let mut policy = CompactionPolicy::new(&config, "documents");
    if merge_percent.is_none() {
        (policy.push_down_threshold, policy.jitter_seed) = (0.15, None);
    }
    let capacity = Capacity {
        text_factor: 0,
        dimension: DIMENSION,
        row_count: config.max_run_row_count,
        build_bytes: u64::MAX,
        segment_row_count: 1,
    };
    let has_sequential_copy = merge_percent.is_some();
    Model { config, policy, capacity, has_sequential_copy, now_ms: 0, next_run_id: 0, work: Work::default() }
}

fn main() {
    let day_count =
        std::env::args().nth(1).map_or(365, |text| text.parse().expect("DAY_COUNT must be an integer"));
    println!("Pairs are the mean and the peak over {day_count} days.\n");
    println!(
        "| Deletes per day | Merge percent | Runs | Rows outside base runs, % | Builds per insert \
         | Write amplification | TB written per day | Flushes and compactions per day | CPU and PUTs, $ per month |"
    );
    println!("{}|", "|---".repeat(9));
    let mut threads = Vec::new();
    for deletes_per_day in [0, INSERTS_PER_DAY / 10] {
        for merge_percent in [None, Some(4), Some(8), Some(20), Some(100)] {
            threads.push(std::thread::spawn(move || {
                let name =
                    merge_percent.map_or("20, as in 0.1.0".to_owned(), |percent: u8| percent.to_string());
                let cells = create_model(merge_percent).simulate_days(day_count, deletes_per_day);
                format!("| {deletes_per_day} | {name} | {cells} |")
            }));
        }
    }
    for thread in threads {
        println!("{}", thread.join().expect("the model does not panic"));
    }
}
