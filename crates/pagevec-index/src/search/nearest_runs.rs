//! Lists the runs by their distance from a query, by descending the graph over their centroids.

use std::sync::Arc;

use pagevec_vector::{CellDistance, Neighbor};

use super::IndexView;
use super::model::compute_routing_distance;
use super::rotated_queries::TopQueries;
use crate::run_graph::{Frontier, GraphQuery, LoadedGraph};

/// See [`Frontier::take_nearest`]. It widens the search for queries from which many runs are about equally far.
const DISTANCE_FACTOR: f32 = 1.06;
/// Up to this many nodes, a descent would measure most of them, at several times the cost of one pass over all.
const MAX_FLAT_NODE_COUNT: usize = 512;

/// A graph, matched with the runs of one view. Each run that it lacks gets a node without edges, after the stored ones,
/// which every query measures.
#[derive(Clone, Debug)]
pub(super) struct RunGraph {
    pub loaded: Arc<LoadedGraph>,
    /// The index of each node's run.
    node_runs: Vec<Option<u32>>,
}

impl RunGraph {
    pub fn new(loaded: Arc<LoadedGraph>, run_ids: &[u128]) -> Self {
        let mut node_runs = vec![None; loaded.nodes.len()];
        for (run, run_id) in (0..).zip(run_ids) {
            match loaded.nodes_by_run_id.get(run_id) {
                Some(&node) => node_runs[node as usize] = Some(run),
                None => node_runs.push(Some(run)),
            }
        }
        Self { loaded, node_runs }
    }

    /// Returns whether the view has the run of every stored node that is not vacant.
    pub fn has_all_runs(&self) -> bool {
        self.loaded
            .nodes
            .iter()
            .zip(&self.node_runs)
            .all(|((_, layers), run)| layers.is_empty() || run.is_some())
    }
}

/// Measures the centroids of runs for one query.
pub(super) struct RunQuery {
    index: Arc<IndexView>,
    pub queries: TopQueries,
    /// Each measured run, with the squared distance of its centroid.
    pub distances: Vec<(u32, f32)>,
    /// A buffer for entries of [`LoadedGraph::cells`].
    cells: Vec<(u32, u32)>,
}

impl GraphQuery for RunQuery {
    #[inline]
    fn get_edges(&self, node: u32, layer: usize) -> &[u32] {
        self.index.graph.loaded.get_edges(node, layer)
    }

    fn measure_nodes(&mut self, nodes: &[u32], mut visit: impl FnMut(Neighbor)) {
        let RunGraph { loaded, node_runs } = &self.index.graph;
        let mut record_distances = |node: u32, (routing_distance, squared_distance)| {
            if let Some(run) = node_runs[node as usize] {
                self.distances.push((run, squared_distance));
                visit(Neighbor::new(routing_distance, node));
            }
        };
        self.cells.clear();
        for &node in nodes {
            if let Some(&Some(cell)) = loaded.cells.get(node as usize) {
                self.cells.push(cell);
            } else if let Some(run) = node_runs[node as usize] {
                let run = &self.index.get_runs()[run as usize];
                let record_cell = |_, distances| record_distances(node, distances);
                run.cells.measure_cells(
                    &self.queries.center_query(run),
                    0..1,
                    compute_distances,
                    record_cell,
                );
            }
        }
        self.cells.sort_by_key(|&(table_index, _)| table_index);
        for cells in self.cells.chunk_by(|left, right| left.0 == right.0) {
            let table = &loaded.tables[cells[0].0 as usize];
            let query = self.queries.get_query(table.basis_id, &table.origin);
            let record_cell = |cell: usize, distances| record_distances(table.nodes[cell], distances);
            let indexes = cells.iter().map(|&(_, cell)| cell as usize);
            table.centroids.measure_cells(&query, indexes, compute_distances, record_cell);
        }
    }
}

#[inline(always)]
fn compute_distances(cell: CellDistance) -> (f32, f32) {
    (compute_routing_distance(cell), cell.squared_distance)
}

/// The state of one query in the graph.
pub(super) struct NearestRuns {
    pub query: RunQuery,
    frontier: Frontier,
    /// The largest routing distance of a run that was taken.
    max_taken_distance: f32,
}

impl NearestRuns {
    /// Descends to layer 0 with a beam of `width` nodes, since a query between several topics needs an entry node in each.
    pub fn new(index: &Arc<IndexView>, queries: TopQueries, width: usize) -> Self {
        let RunGraph { loaded, node_runs } = &index.graph;
        let mut query = RunQuery { index: index.clone(), queries, distances: Vec::new(), cells: Vec::new() };
        let mut frontier = Frontier::new(node_runs.len());
        if node_runs.len() <= MAX_FLAT_NODE_COUNT {
            frontier.add_nodes(&mut query, 0..node_runs.len() as u32);
            return Self { query, frontier, max_taken_distance: f32::NEG_INFINITY };
        }
        frontier.add_nodes(&mut query, loaded.entry_node);
        for layer in (1..loaded.entry_node.map_or(0, |node| loaded.nodes[node as usize].1.len())).rev() {
            frontier.find_nearest(&mut query, layer, width);
        }
        frontier.add_nodes(&mut query, loaded.nodes.len() as u32..node_runs.len() as u32);
        Self { query, frontier, max_taken_distance: f32::NEG_INFINITY }
    }

    /// Measures all remaining runs, and returns how many of them are nearer than a run that was taken.
    pub fn measure_all_runs(&mut self) -> usize {
        let node_count = self.query.index.graph.node_runs.len() as u32;
        self.frontier.add_nodes(&mut self.query, 0..node_count);
        self.frontier.list_candidates().filter(|node| node.get_distance() < self.max_taken_distance).count()
    }

    /// Returns the next `count` runs, nearest first, or all that remain.
    pub fn take_runs(&mut self, count: usize) -> Vec<u32> {
        let mut nearest = self.frontier.take_nearest(&mut self.query, 0, count, DISTANCE_FACTOR);
        if nearest.len() < count {
            // Pruning does not guarantee a path to every node.
            self.measure_all_runs();
            nearest.extend(self.frontier.take_nearest(&mut self.query, 0, count - nearest.len(), 1.0));
        }
        self.max_taken_distance =
            nearest.iter().map(|node| node.get_distance()).fold(self.max_taken_distance, f32::max);
        let node_runs = &self.query.index.graph.node_runs;
        nearest.into_iter().filter_map(|node| node_runs[node.get_index() as usize]).collect()
    }
}
