//! The runs that a search reads, and how they overlap in space.

use std::sync::Arc;

use pagevec_vector::Metric;
use rustc_hash::FxHashSet;

use crate::RunTop;

/// The runs of one manifest.
#[derive(Debug)]
pub struct IndexView {
    metric: Metric,
    dimension: usize,
    runs: Vec<Arc<RunTop>>,
    /// The path of each run's region in the tree of regions, and whether no run lies below that region.
    regions: Vec<(Vec<u16>, bool)>,
    row_count: u64,
    max_exact_bytes: u64,
}

impl IndexView {
    /// Primary records of this size, and their copies, fit in a few ranges.
    pub const DEFAULT_MAX_EXACT_BYTES: u64 = 640_000;

    /// Creates the view of `runs`, each with the path of its region. A region contains those whose paths extend
    /// its own. A [`SegmentTask`](super::SegmentTask) names a run by its index in `runs`.
    pub fn new(metric: Metric, dimension: usize, runs: Vec<(Arc<RunTop>, &[u16])>) -> Self {
        let row_count = runs.iter().map(|(run, _)| u64::from(run.get_row_count())).sum();
        let divided_paths: FxHashSet<&[u16]> =
            runs.iter().flat_map(|(_, path)| (0..path.len()).map(|depth| &path[..depth])).collect();
        let (runs, regions) =
            runs.into_iter().map(|(run, path)| (run, (path.to_vec(), !divided_paths.contains(path)))).unzip();
        Self { metric, dimension, runs, regions, row_count, max_exact_bytes: Self::DEFAULT_MAX_EXACT_BYTES }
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
