//! The runs that a search reads.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagevec_vector::Metric;

use super::nearest_runs::RunGraph;
use super::region_tree::RegionTree;
use crate::run_graph::LoadedGraph;
use crate::{Basis, BasisId, Filter, GraphNode, PatchedAttributes, RunTop, SegmentPruner};

/// The shards that hold each segment of a run. It is empty for a run that has not been assigned.
pub type RunShards = Arc<Vec<Vec<u16>>>;
/// The indexes of a run and of one of its segments.
pub(crate) type SegmentKey = (u32, u32);

/// About what a record holds besides its vector: the frame, the edges and the id.
const RECORD_OVERHEAD_BYTES: u64 = 128;
/// Besides its groups, a segment costs the router as much as this many group centroids.
const SEGMENT_ROUTING_COST: usize = 32;

/// The runs of one manifest.
#[derive(Clone, Debug)]
pub struct IndexView {
    metric: Metric,
    dimension: usize,
    runs: Vec<Arc<RunTop>>,
    bases: BTreeMap<BasisId, Arc<Basis>>,
    /// One run for each combination of a basis and a dimension.
    pub(super) representative_runs: Vec<Arc<RunTop>>,
    run_ids: Vec<u128>,
    pub(super) graph: RunGraph,
    pub(super) regions: RegionTree,
    /// The shards of each run's segments. Runs may be missing at the end.
    shards: Vec<RunShards>,
    /// The mean, over the rows, of the size of their segment.
    pub(super) typical_segment_row_count: f32,
    /// About the work of a router that expands every segment, in group centroids.
    pub(super) max_routing_cost: usize,
    /// The smallest positive radius of a group.
    pub(super) min_group_radius: f32,
    row_count: u64,
    /// The bytes of primary records up to which a namespace is always searched exhaustively.
    pub max_exact_bytes: u64,
    patched_attributes: PatchedAttributes,
    /// The sorted hashes of the partition keys to which the searches of this view are confined.
    key_hashes: Option<Arc<[u64]>>,
}

impl IndexView {
    /// Primary records of this size, and their copies, fit in a few ranges.
    pub const DEFAULT_MAX_EXACT_BYTES: u64 = 640_000;

    /// Creates the view of `runs`, each with the path of its region. A region contains those whose paths extend
    /// its own. A [`SegmentTask`](super::SegmentTask) names a run by its index in `runs`.
    pub fn new(metric: Metric, dimension: usize, runs: Vec<(Arc<RunTop>, &[u16])>) -> Self {
        let mut representatives = BTreeMap::new();
        representatives.extend(runs.iter().map(|(run, _)| ((run.get_basis_id(), run.dimension), run)));
        let representative_runs: Vec<_> = representatives.into_values().cloned().collect();
        let bases =
            representative_runs.iter().filter_map(|run| run.get_basis_id().zip(run.get_basis().cloned()));
        let row_count: u64 = runs.iter().map(|(run, _)| u64::from(run.get_row_count())).sum();
        let squared_row_counts = runs
            .iter()
            .flat_map(|(run, _)| run.get_segments())
            .map(|segment| u64::from(segment.row_count).pow(2) as f32);
        let typical_segment_row_count = squared_row_counts.sum::<f32>() / (row_count as f32).max(1.0);
        let radii =
            runs.iter().flat_map(|(run, _)| (0..run.groups.len()).map(|group| run.groups.get_radius(group)));
        let min_group_radius = radii.filter(|&radius| radius > 0.0).fold(f32::INFINITY, f32::min);
        let max_routing_cost = runs
            .iter()
            .map(|(run, _)| run.groups.len() + SEGMENT_ROUTING_COST * run.get_segments().len())
            .sum();
        let run_ids: Vec<_> = runs.iter().map(|(run, _)| run.get_run_id()).collect();
        Self {
            metric,
            dimension,
            bases: bases.collect(),
            representative_runs,
            graph: RunGraph::new(Arc::default(), &run_ids),
            run_ids,
            regions: RegionTree::new(runs.iter().map(|(run, path)| (*path, run.get_row_count()))),
            runs: runs.into_iter().map(|(run, _)| run).collect(),
            shards: Vec::new(),
            patched_attributes: Default::default(),
            key_hashes: None,
            typical_segment_row_count,
            max_routing_cost,
            min_group_radius,
            row_count,
            max_exact_bytes: Self::DEFAULT_MAX_EXACT_BYTES,
        }
    }

    /// Sets the segments that have overlays, which their summaries cannot rule out.
    pub fn with_patched_attributes(self, patched_attributes: PatchedAttributes) -> Self {
        Self { patched_attributes, ..self }
    }

    /// Returns the names of the attributes that any overlay changes.
    pub fn list_patched_attributes(&self) -> impl Iterator<Item = &str> {
        self.patched_attributes.keys().map(String::as_str)
    }

    /// Makes searches skip the segments that have none of the sorted `key_hashes`. Their filters must exclude other keys.
    pub fn with_key_hashes(self, key_hashes: Option<Arc<[u64]>>) -> Self {
        Self { key_hashes, ..self }
    }

    pub fn get_key_hashes(&self) -> Option<&[u64]> {
        self.key_hashes.as_deref()
    }

    /// Returns the test for the segments in which `filter` can match.
    pub(super) fn create_pruner(&self, filter: Option<&Filter>) -> SegmentPruner {
        SegmentPruner::new(filter, &self.patched_attributes).with_key_hashes(self.key_hashes.as_ref())
    }

    /// Sets the shards of each run, whose calls the router then counts as a cost.
    pub fn with_shards(self, shards: Vec<RunShards>) -> Self {
        Self { shards, ..self }
    }

    /// Sets the graph that queries descend. They measure every run that `nodes` lacks. If one of `known_views` has the
    /// same graph, its copy of the centroids is shared.
    pub fn with_graph<'a>(
        self,
        nodes: &Arc<Vec<GraphNode>>,
        known_views: impl IntoIterator<Item = &'a Self>,
    ) -> Self {
        let known_graphs = known_views.into_iter().map(|view| &view.graph);
        let mut equal_graphs = known_graphs.filter(|graph| graph.loaded.nodes == *nodes);
        let shared = (equal_graphs.find(|graph| graph.has_all_runs()))
            .map(|graph| RunGraph::new(graph.loaded.clone(), &self.run_ids))
            .filter(RunGraph::has_all_runs);
        let load_graph = || RunGraph::new(LoadedGraph::new(nodes.clone(), &self.runs).into(), &self.run_ids);
        Self { graph: shared.unwrap_or_else(load_graph), ..self }
    }

    /// Returns whether `row_count` rows are so few that every search of them is exhaustive.
    pub fn is_always_exhaustive(&self, row_count: u64) -> bool {
        row_count * (4 * self.dimension as u64 + RECORD_OVERHEAD_BYTES) <= self.max_exact_bytes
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

    /// Replaces [`Self::DEFAULT_MAX_EXACT_BYTES`].
    pub fn with_max_exact_bytes(self, max_exact_bytes: u64) -> Self {
        Self { max_exact_bytes, ..self }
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
}
