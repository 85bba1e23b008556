//! The runs that a search reads, and how they overlap in space.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagevec_vector::Metric;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Basis, BasisId, RunTop};

/// The shards that hold each segment of a run. It is empty for a run that has not been assigned.
pub type RunShards = Arc<Vec<Vec<u16>>>;
/// The indexes of a run and of one of its segments.
pub(crate) type SegmentKey = (u32, u32);

/// The runs of one manifest.
#[derive(Clone, Debug)]
pub struct IndexView {
    metric: Metric,
    dimension: usize,
    runs: Vec<Arc<RunTop>>,
    bases: BTreeMap<BasisId, Arc<Basis>>,
    /// The path of each run's region in the tree of regions, and whether no run lies below that region.
    regions: Vec<(Vec<u16>, bool)>,
    /// Each run's fraction of the rows in and below its region.
    region_fractions: Vec<f32>,
    /// The shards of each run's segments. Runs may be missing at the end.
    shards: Vec<RunShards>,
    shard_count: usize,
    typical_segment_row_count: f32,
    row_count: u64,
    max_exact_bytes: u64,
}

impl IndexView {
    /// Primary records of this size, and their copies, fit in a few ranges.
    pub const DEFAULT_MAX_EXACT_BYTES: u64 = 640_000;

    /// Creates the view of `runs`, each with the path of its region. A region contains those whose paths extend
    /// its own. A [`SegmentTask`](super::SegmentTask) names a run by its index in `runs`.
    pub fn new(metric: Metric, dimension: usize, runs: Vec<(Arc<RunTop>, &[u16])>) -> Self {
        let row_count: u64 = runs.iter().map(|(run, _)| u64::from(run.get_row_count())).sum();
        let bases =
            runs.iter().filter_map(|(run, _)| run.get_basis_id().zip(run.get_basis().cloned())).collect();
        let divided_paths: FxHashSet<&[u16]> =
            runs.iter().flat_map(|(_, path)| (0..path.len()).map(|depth| &path[..depth])).collect();
        let squared_row_counts = runs
            .iter()
            .flat_map(|(run, _)| run.get_segments())
            .map(|segment| u64::from(segment.row_count).pow(2) as f32);
        let typical_segment_row_count = squared_row_counts.sum::<f32>() / (row_count as f32).max(1.0);
        let mut region_row_counts = FxHashMap::<&[u16], u64>::default();
        for (run, path) in &runs {
            for depth in 0..=path.len() {
                *region_row_counts.entry(&path[..depth]).or_default() += u64::from(run.get_row_count());
            }
        }
        let region_fractions = runs
            .iter()
            .map(|(run, path)| run.get_row_count() as f32 / region_row_counts[path] as f32)
            .collect();
        let (runs, regions) =
            runs.into_iter().map(|(run, path)| (run, (path.to_vec(), !divided_paths.contains(path)))).unzip();
        Self {
            metric,
            dimension,
            runs,
            bases,
            regions,
            region_fractions,
            shards: Vec::new(),
            shard_count: 0,
            typical_segment_row_count,
            row_count,
            max_exact_bytes: Self::DEFAULT_MAX_EXACT_BYTES,
        }
    }

    /// Sets the shards of each run, whose calls the router then counts as a cost.
    pub fn with_shards(self, shards: Vec<RunShards>) -> Self {
        let max_shard = shards.iter().flat_map(|run| run.iter().flatten()).max();
        Self { shard_count: max_shard.map_or(0, |&shard| usize::from(shard) + 1), shards, ..self }
    }

    /// Returns the mean, over the rows, of the size of their segment.
    pub(super) fn get_typical_segment_row_count(&self) -> f32 {
        self.typical_segment_row_count
    }

    pub(crate) fn get_shard_count(&self) -> usize {
        self.shard_count
    }

    /// Returns the shards that hold a segment.
    pub fn get_shards(&self, (run_index, segment_index): SegmentKey) -> &[u16] {
        self.shards
            .get(run_index as usize)
            .and_then(|run| run.get(segment_index as usize))
            .map_or(&[], Vec::as_slice)
    }

    /// Returns all segments in order.
    pub fn list_segments(&self) -> impl Iterator<Item = SegmentKey> {
        (0..).zip(&self.runs).flat_map(|(run_index, run)| {
            (0..run.get_segments().len() as u32).map(move |index| (run_index, index))
        })
    }

    /// Takes the run and the estimated fraction of the neighbors of some segments, and returns a correction factor
    /// for each.
    ///
    /// A run that has few of its region's rows has wide groups, whose centroids are far from every query. Yet it
    /// holds about that fraction of the region's neighbors.
    pub(super) fn compute_sparse_run_factors(&self, segments: &[(u32, f32)]) -> Vec<f32> {
        let get_path = |run: u32| &self.regions[run as usize].0;
        let compute_factor = |run: u32| {
            let (mut own_sum, mut region_sum) = (1e-30, 0.0);
            for &(other, fraction) in
                segments.iter().filter(|(other, _)| get_path(*other).starts_with(get_path(run)))
            {
                region_sum += fraction;
                own_sum += if other == run { fraction } else { 0.0 };
            }
            (self.region_fractions[run as usize] * region_sum / own_sum).max(1.0)
        };
        let mut factors = FxHashMap::default();
        let get_factor = |&(run, _): &(u32, f32)| match self.region_fractions[run as usize] < 0.5 {
            true => *factors.entry(run).or_insert_with(|| compute_factor(run)),
            false => 1.0,
        };
        segments.iter().map(get_factor).collect()
    }

    /// Replaces [`Self::DEFAULT_MAX_EXACT_BYTES`].
    pub fn with_max_exact_bytes(self, max_exact_bytes: u64) -> Self {
        Self { max_exact_bytes, ..self }
    }

    /// Returns the bytes of primary records up to which a namespace is always searched exhaustively.
    pub fn get_max_exact_bytes(&self) -> u64 {
        self.max_exact_bytes
    }

    pub fn get_metric(&self) -> Metric {
        self.metric
    }

    pub fn get_dimension(&self) -> usize {
        self.dimension
    }

    /// Returns the distinct bases of the runs.
    pub fn get_bases(&self) -> &BTreeMap<BasisId, Arc<Basis>> {
        &self.bases
    }

    pub fn get_runs(&self) -> &[Arc<RunTop>] {
        &self.runs
    }

    /// Returns the number of rows in the runs, deleted ones included.
    pub fn get_row_count(&self) -> u64 {
        self.row_count
    }

    /// Returns the runs that cover any of the `region_count` nearest undivided regions. `distances` has the
    /// distance to the centroid of each run.
    pub(super) fn list_covering_runs(&self, distances: &[f32], region_count: usize) -> Vec<u32> {
        let mut paths: Vec<&[u16]> = Vec::new();
        for _ in 0..region_count {
            let regions = self.regions.iter().zip(distances);
            let nearest = regions
                .filter(|((path, is_leaf), _)| *is_leaf && !paths.contains(&&path[..]))
                .min_by(|left, right| left.1.total_cmp(right.1));
            paths.extend(nearest.map(|((path, _), _)| &path[..]));
        }
        let is_covering = |region: &[u16]| paths.iter().any(|path| path.starts_with(region));
        (0..).zip(&self.regions).filter(|(_, (path, _))| is_covering(path)).map(|(index, _)| index).collect()
    }
}
