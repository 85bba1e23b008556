//! A resumable best-first search of the graph, for queries and for insertions.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use pagevec_vector::{Neighbor, prefetch};
use smallvec::SmallVec;

/// This many nodes are expanded together, so that their cache misses overlap.
const EXPANSION_BATCH_SIZE: usize = 8;

/// A graph, and the distances of its nodes from one point.
pub(crate) trait GraphQuery {
    fn get_edges(&self, node: u32, layer: usize) -> &[u32];

    /// Calls `visit` once for each of `nodes`.
    fn measure_nodes(&mut self, nodes: &[u32], visit: impl FnMut(Neighbor));
}

#[derive(Clone, Copy, PartialEq)]
enum NodeState {
    Unmeasured,
    Measured,
    /// The node's edges in layer 0 have been followed.
    Expanded,
}

/// The nodes that a search has measured and not yet returned.
pub(crate) struct Frontier {
    states: Vec<NodeState>,
    unmeasured_count: usize,
    candidates: BinaryHeap<Reverse<Neighbor>>,
    /// The nodes for the next call of [`GraphQuery::measure_nodes`].
    batch: Vec<u32>,
}

impl Frontier {
    pub fn new(node_count: usize) -> Self {
        Self {
            states: vec![NodeState::Unmeasured; node_count],
            unmeasured_count: node_count,
            candidates: BinaryHeap::new(),
            batch: Vec::new(),
        }
    }

    /// Measures those of `nodes` that are not measured yet.
    pub fn add_nodes(&mut self, query: &mut impl GraphQuery, nodes: impl IntoIterator<Item = u32>) {
        self.enqueue_nodes(nodes);
        self.measure_batch(query);
    }

    /// Removes the `count` nearest nodes that the edges of `layer` lead to, and returns them nearest first. It also follows
    /// the edges of nodes that are less than `distance_factor` times as far as the last of those.
    pub fn take_nearest(
        &mut self,
        query: &mut impl GraphQuery,
        layer: usize,
        count: usize,
        distance_factor: f32,
    ) -> Vec<Neighbor> {
        if self.unmeasured_count == 0 {
            return std::iter::from_fn(|| self.candidates.pop()).take(count).map(|node| node.0).collect();
        }
        let (mut nearest, mut farther) = (BinaryHeap::<Neighbor>::new(), Vec::new());
        loop {
            let mut edge_lists = SmallVec::<[&[u32]; EXPANSION_BATCH_SIZE]>::new();
            while edge_lists.len() < EXPANSION_BATCH_SIZE.min(count)
                && let Some(&Reverse(candidate)) = self.candidates.peek()
                && (nearest.peek().filter(|_| nearest.len() == count))
                    .is_none_or(|last| candidate.get_distance() < distance_factor * last.get_distance())
            {
                self.candidates.pop();
                if nearest.len() < count {
                    nearest.push(candidate);
                } else if let Some(mut last) = nearest.peek_mut().filter(|last| candidate < **last) {
                    farther.push(Reverse(std::mem::replace(&mut *last, candidate)));
                } else {
                    farther.push(Reverse(candidate));
                }
                let state = &mut self.states[candidate.get_index() as usize];
                if layer > 0 || std::mem::replace(state, NodeState::Expanded) != NodeState::Expanded {
                    let edges = query.get_edges(candidate.get_index(), layer);
                    prefetch(edges);
                    edge_lists.push(edges);
                }
            }
            if edge_lists.is_empty() {
                self.candidates.extend(farther);
                return nearest.into_sorted_vec();
            }
            edge_lists.into_iter().for_each(|edges| self.enqueue_nodes(edges.iter().copied()));
            self.measure_batch(query);
        }
    }

    /// Like [`Self::take_nearest`], but leaves the nodes as candidates for the next layer.
    pub fn find_nearest(&mut self, query: &mut impl GraphQuery, layer: usize, count: usize) -> Vec<Neighbor> {
        let nearest = self.take_nearest(query, layer, count, 1.0);
        self.candidates.extend(nearest.iter().copied().map(Reverse));
        nearest
    }

    /// Returns the nodes that are measured and not taken.
    pub fn list_candidates(&self) -> impl Iterator<Item = Neighbor> {
        self.candidates.iter().map(|candidate| candidate.0)
    }

    fn enqueue_nodes(&mut self, nodes: impl IntoIterator<Item = u32>) {
        for node in nodes {
            if let Some(state @ NodeState::Unmeasured) = self.states.get_mut(node as usize) {
                *state = NodeState::Measured;
                self.batch.push(node);
            }
        }
    }

    fn measure_batch(&mut self, query: &mut impl GraphQuery) {
        query.measure_nodes(&self.batch, |neighbor| self.candidates.push(Reverse(neighbor)));
        self.unmeasured_count -= self.batch.len();
        self.batch.clear();
    }
}
