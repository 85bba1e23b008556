//! The Vamana bottom layer: robust pruning, reverse edges and reachability repair.

use std::sync::atomic::{AtomicBool, Ordering};

use pagevec_vector::{Neighbor, PackedMatrix, QuantizedMatrix};
use rayon::prelude::*;

use super::adjacency::Adjacency;

/// Rows that pruning compares with each other, the pruned row included. Two SIMD panels.
const CANDIDATE_COUNT: usize = 32;
/// Candidates that are taken from distant rows instead of the neighbor list.
const FAR_CANDIDATE_COUNT: usize = 4;
/// A candidate is dropped if its squared distance to a selected one is smaller by this factor.
const ALPHA: f32 = 1.2;
/// Rows per task.
const TASK_ROW_COUNT: usize = 512;

/// Returns the edges of each row of `matrix`, nearest first. The graph is strongly connected.
pub fn build_graph(matrix: &QuantizedMatrix, neighbors: &Adjacency, degree: usize) -> Adjacency {
    let row_count = matrix.get_row_count();
    // A third of the degree is left for reverse edges.
    let forward_degree = degree - degree / 3;
    let forward = Adjacency::from_fn(row_count, TASK_ROW_COUNT, Vec::new, |candidates, row, edges| {
        list_candidates(neighbors, row, candidates);
        prune_candidates(matrix, candidates, forward_degree, edges);
    });
    let sources = Adjacency::group_pairs(row_count, row_count, |row| {
        forward.get(row).iter().map(move |edge: &Neighbor| (edge.get_index(), row))
    });
    let edges =
        Adjacency::from_fn(row_count, TASK_ROW_COUNT, <(Vec<_>, Vec<_>)>::default, |scratch, row, edges| {
            let (reverse, merged) = scratch;
            reverse.clear();
            for &source in sources.get(row) {
                let source_edges = forward.get(source);
                if !forward.get(row).iter().any(|edge| edge.get_index() == source)
                    && let Some(rank) = source_edges.iter().position(|edge| edge.get_index() == row)
                {
                    reverse.push((rank, Neighbor::new(source_edges[rank].get_distance(), source)));
                }
            }
            // Rank goes before distance, so that an outlier gets an edge from its own nearest neighbor.
            reverse.sort_unstable();
            merged.clear();
            merged.extend(
                forward.get(row).iter().copied().chain(reverse.iter().map(|&(_, edge)| edge)).take(degree),
            );
            merged.sort_unstable();
            edges.extend(merged.iter().map(|edge: &Neighbor| edge.get_index()));
        });
    drop((forward, sources));
    repair_reachability(&edges)
}

/// Replaces `candidates` with `row`, its nearest neighbors and a few distant rows.
///
/// Row numbers follow the cluster hierarchy, so offsets of geometrically growing size stand in for the far rows
/// that a Vamana search would have visited. They give a row among thousands of duplicates edges that lead out.
fn list_candidates(neighbors: &Adjacency, row: u32, candidates: &mut Vec<u32>) {
    let row_count = neighbors.len() as u32;
    candidates.clear();
    candidates.extend(neighbors.get(row).iter().take(CANDIDATE_COUNT - FAR_CANDIDATE_COUNT));
    let hash = row.wrapping_mul(0x9E37_79B9) >> 8;
    for index in 0..FAR_CANDIDATE_COUNT as u32 {
        // The first offset is a quarter to three quarters of the run. Rows differ in the smaller scales.
        let scale = if index == 0 { row_count / 4 } else { row_count >> (3 * index + row % 3) };
        let candidate = (row + scale + hash % (2 * scale + 1)) % row_count;
        if !candidates.contains(&candidate) {
            candidates.push(candidate);
        }
    }
}

/// Selects the edges of `candidates[0]`: a candidate is dropped if a selected one is much nearer to it.
fn prune_candidates(matrix: &QuantizedMatrix, candidates: &[u32], degree: usize, edges: &mut Vec<Neighbor>) {
    let mut distances = [[0.0; CANDIDATE_COUNT]; CANDIDATE_COUNT];
    PackedMatrix::new(matrix, candidates).visit_distances(matrix, candidates, |index, row_distances| {
        distances[index][..row_distances.len()].copy_from_slice(row_distances);
    });
    edges.extend((1..candidates.len()).map(|index| Neighbor::new(distances[0][index], index as u32)));
    edges.sort_unstable();
    // The distance from each candidate to the nearest selected one.
    let mut occlusions = [f32::INFINITY; CANDIDATE_COUNT];
    edges.retain_mut(|edge| {
        let index = edge.get_index() as usize;
        // Duplicates of the row occlude each other, but a search for them needs edges between them.
        let is_duplicate_edge =
            edge.get_distance() == 0.0 && (index % 8 == 1 || index >= CANDIDATE_COUNT - FAR_CANDIDATE_COUNT);
        let is_selected = is_duplicate_edge || ALPHA * occlusions[index] > edge.get_distance();
        if is_selected {
            occlusions = std::array::from_fn(|other| occlusions[other].min(distances[index][other]));
            *edge = Neighbor::new(edge.get_distance(), candidates[index]);
        }
        is_selected
    });
    // The longest edge stays, or a dense cluster would have no edge that leaves it.
    if edges.len() > degree {
        edges.drain(degree.saturating_sub(1)..edges.len() - 1);
    }
}

/// Appends edges between consecutive rows, at most two per row, until the graph is strongly connected.
///
/// If every row but the first has an edge from an earlier row and an edge to an earlier row, then by induction
/// every row is reachable from the first and reaches it. That needs no traversal, and few rows lack either.
fn repair_reachability(edges: &Adjacency) -> Adjacency {
    let has_earlier_source: Vec<AtomicBool> = (0..edges.len()).map(|_| AtomicBool::new(false)).collect();
    (0..edges.len() as u32).into_par_iter().with_min_len(8 * TASK_ROW_COUNT).for_each(|row| {
        for &target in edges.get(row).iter().filter(|&&target| target > row) {
            has_earlier_source[target as usize].store(true, Ordering::Relaxed);
        }
    });
    Adjacency::from_fn(
        edges.len(),
        8 * TASK_ROW_COUNT,
        || (),
        |(), row, list| {
            list.extend_from_slice(edges.get(row));
            if row > 0 && list.iter().all(|&target| target > row) {
                list.push(row - 1);
            }
            if has_earlier_source.get(row as usize + 1).is_some_and(|flag| !flag.load(Ordering::Relaxed)) {
                list.push(row + 1);
            }
        },
    )
}
