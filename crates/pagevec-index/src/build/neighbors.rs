//! The approximate k-nearest-neighbor graph, from matrix products between blocks and the rows near them.
//!
//! See `journal/graph-build.md`.

use std::cmp::Reverse;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};

use pagevec_vector::{
    Cpu, Neighbor, PackedMatrix, QuantizedMatrix, find_nearest_rows, list_indexes_within_limits, prefetch,
};
use rayon::prelude::*;

use super::adjacency::{Adjacency, invert_permutation, list_indexes};
use super::centroids::Centroids;
use super::votes::Votes;

/// Entries in the list of a row, the row itself included.
pub const LIST_LENGTH: usize = 32;
/// Blocks that a row probes in each round.
const PROBE_COUNT: usize = 12;
/// Nearest blocks of a block, among which its rows choose their first probes.
const NEIGHBORHOOD_BLOCK_COUNT: usize = 512;
/// Each of these block counts that a run exceeds adds a round. Smaller runs gain nothing from them.
const ROUND_BLOCK_COUNTS: [usize; 2] = [512, 2_048];
/// Leading entries of a list that vote for probes.
const VOTER_COUNT: usize = 16;
/// Rows per task of the thread pool.
const TASK_ROW_COUNT: usize = 1_024;

/// The nearest rows of every row.
pub struct NeighborGraph {
    /// For each row: the row itself and then its neighbors, nearest first.
    pub lists: Adjacency,
    /// For each row: the squared distance to the last entry of a full list, or `f32::MAX`.
    pub squared_radii: Vec<f32>,
}

/// Finds the neighbors of the rows of `matrix`, which `blocks` partitions.
///
/// A row probes a block by being multiplied with its rows; the distances update the lists at both ends. The
/// first probes are the blocks with the nearest centroids. Later ones hold the neighbors of its neighbors.
pub fn find_neighbors(matrix: &QuantizedMatrix, blocks: &Adjacency) -> NeighborGraph {
    let row_count = matrix.get_row_count();
    let lists = NeighborLists::new(matrix);
    lists.probe_blocks(blocks, blocks);
    if blocks.len() > 1 {
        let (labels, mut rounds) = (blocks.label_values(), Vec::new());
        for _ in 0..=ROUND_BLOCK_COUNTS.partition_point(|&count| count < blocks.len()) {
            let probes = match rounds.is_empty() {
                true => choose_probes_by_centroid(matrix, blocks),
                false => choose_probes_by_votes(&lists, &labels, blocks.len(), &rounds),
            };
            lists.probe_blocks(blocks, &probes.invert(blocks.len()));
            rounds.push(probes);
        }
    }
    NeighborGraph {
        lists: Adjacency::from_fn(
            row_count,
            TASK_ROW_COUNT,
            || (),
            |(), row, list| {
                lists.visit_rows(row, LIST_LENGTH, |_, neighbor| list.push(neighbor));
            },
        ),
        squared_radii: (0..row_count as u32).map(|row| lists.get_limit(row)).collect(),
    }
}

/// Returns, for each row, the other blocks with the nearest centroids.
fn choose_probes_by_centroid(matrix: &QuantizedMatrix, blocks: &Adjacency) -> Adjacency {
    let probe_count = PROBE_COUNT.min(blocks.len() - 1);
    let centroids = Centroids::new(matrix, blocks);
    let targets = list_indexes(blocks.len());
    let probes = centroids.map_neighborhoods(&targets, NEIGHBORHOOD_BLOCK_COUNT, |block, neighborhood| {
        let others: Vec<u32> = neighborhood.iter().copied().filter(|&other| other != block).collect();
        let nearest = find_nearest_rows(
            &PackedMatrix::new(matrix, blocks.get(block)),
            &centroids.matrix,
            &others,
            probe_count,
        );
        nearest.iter().map(|nearest| others[nearest.get_index() as usize]).collect()
    });
    let indexes = invert_permutation(blocks.get_values());
    Adjacency::from_fn(
        indexes.len(),
        8 * TASK_ROW_COUNT,
        || (),
        |(), row, list| {
            list.extend_from_slice(&probes[indexes[row as usize] as usize * probe_count..][..probe_count]);
        },
    )
}

/// Returns, for each row, the blocks that hold most neighbors of its neighbors, except those of `earlier_rounds`.
fn choose_probes_by_votes(
    lists: &NeighborLists,
    labels: &[u32],
    block_count: usize,
    earlier_rounds: &[Adjacency],
) -> Adjacency {
    let row_count = labels.len();
    let neighbor_blocks: Vec<[u32; VOTER_COUNT]> = (0..row_count as u32)
        .into_par_iter()
        .with_min_len(TASK_ROW_COUNT)
        .map(|row| {
            let mut blocks = [labels[row as usize]; VOTER_COUNT];
            lists.visit_rows(row, VOTER_COUNT, |rank, neighbor| blocks[rank] = labels[neighbor as usize]);
            blocks
        })
        .collect();
    let create_scratch = || (Votes::new(block_count), Vec::new());
    Adjacency::from_fn(row_count, TASK_ROW_COUNT, create_scratch, |(votes, ranking), row, probes| {
        lists.visit_rows(row, VOTER_COUNT, |_, neighbor| prefetch(&neighbor_blocks[neighbor as usize]));
        lists.visit_rows(row, VOTER_COUNT, |rank, neighbor| {
            let weight = 1_024 / (4 + rank as u32);
            neighbor_blocks[neighbor as usize].iter().for_each(|&block| votes.add(block, weight));
        });
        votes.remove(labels[row as usize]);
        earlier_rounds.iter().flat_map(|probes| probes.get(row)).for_each(|&block| votes.remove(block));
        ranking.clear();
        votes.drain(|block, count| ranking.push(Reverse(u64::from(count) << 32 | u64::from(block))));
        if ranking.len() > PROBE_COUNT {
            ranking.select_nth_unstable(PROBE_COUNT);
        }
        probes.extend(ranking.iter().take(PROBE_COUNT).map(|entry| entry.0 as u32));
    })
}

/// Sorted lists that all threads insert into. A list ends as the least entries of a fixed set under a total
/// order, so it does not depend on the order of insertion.
struct NeighborLists<'a> {
    matrix: &'a QuantizedMatrix,
    /// The index of an entry is the XOR of both rows. A row therefore comes first in its own list, and
    /// identical vectors choose adjacent rows instead of all choosing the same ones.
    lists: Vec<Mutex<[Neighbor; LIST_LENGTH]>>,
    /// The bits of the last distance of each list.
    limits: Vec<AtomicU32>,
}

impl<'a> NeighborLists<'a> {
    fn new(matrix: &'a QuantizedMatrix) -> Self {
        let rows = (0..matrix.get_row_count()).into_par_iter().with_min_len(TASK_ROW_COUNT);
        let create_entry =
            |_| (Mutex::new([Neighbor::NONE; LIST_LENGTH]), AtomicU32::new(f32::MAX.to_bits()));
        let (lists, limits) = rows.map(create_entry).unzip();
        Self { matrix, lists, limits }
    }

    /// Calls `visit` with the rank and the row of each of the first `count` entries in the list of `row`.
    fn visit_rows(&self, row: u32, count: usize, mut visit: impl FnMut(usize, u32)) {
        let list = self.lock_list(row);
        let entries = list[..count].iter().take_while(|&&entry| entry != Neighbor::NONE);
        entries.enumerate().for_each(|(rank, entry)| visit(rank, entry.get_index() ^ row));
    }

    /// Compares the rows of each block with its `probing_rows`.
    fn probe_blocks(&self, blocks: &Adjacency, probing_rows: &Adjacency) {
        (0..blocks.len() as u32).into_par_iter().with_min_len(4).for_each(|block| {
            if !probing_rows.get(block).is_empty() {
                self.compare_rows(blocks.get(block), probing_rows.get(block));
            }
        });
    }

    fn compare_rows(&self, columns: &[u32], rows: &[u32]) {
        let packed = PackedMatrix::new(self.matrix, columns);
        // Within a block each pair occurs twice, so updating one end is enough.
        let is_own_block = rows[0] == columns[0];
        let get_column_limit = |&column: &u32| if is_own_block { -1.0 } else { self.get_limit(column) };
        let mut column_limits: Vec<f32> = columns.iter().map(get_column_limit).collect();
        column_limits.resize(packed.get_lane_count(), 0.0);
        let (mut lanes, mut updates) = (Vec::new(), Vec::new());
        packed.visit_distances(
            self.matrix,
            rows,
            #[inline(always)]
            |index, distances| {
                if let Some(&later_row) = rows.get(index + 12) {
                    prefetch(&self.limits[later_row as usize..][..1]);
                }
                let (row, row_limit) = (rows[index], self.get_limit(rows[index]));
                list_indexes_within_limits(distances, &column_limits, row_limit, &mut lanes);
                for &lane in &lanes {
                    let entry = Neighbor::new(distances[lane], row ^ columns[lane]);
                    if entry.get_distance() <= column_limits[lane] {
                        column_limits[lane] = self.insert_entries(columns[lane], [entry]);
                    }
                    if entry.get_distance() <= row_limit {
                        updates.push((row, entry));
                    }
                }
            },
        );
        // The lists of the probing rows are not in cache, so their updates wait until they can be prefetched.
        Cpu::detect().vectorize(
            #[inline(always)]
            || {
                let mut runs = updates.chunk_by(|left, right| left.0 == right.0);
                let mut later_runs = runs.clone().skip(4);
                for run in &mut runs {
                    if let Some(later_run) = later_runs.next() {
                        prefetch(&self.lists[later_run[0].0 as usize..][..1]);
                    }
                    self.insert_entries(run[0].0, run.iter().map(|update| update.1));
                }
            },
        );
    }

    #[inline(always)]
    fn get_limit(&self, row: u32) -> f32 {
        f32::from_bits(self.limits[row as usize].load(Ordering::Relaxed))
    }

    #[inline(always)]
    fn lock_list(&self, row: u32) -> std::sync::MutexGuard<'_, [Neighbor; LIST_LENGTH]> {
        self.lists[row as usize].lock().expect("list updates do not panic")
    }

    /// Inserts `entries` into the list of `row`, and returns its new limit.
    #[inline(always)]
    fn insert_entries(&self, row: u32, entries: impl IntoIterator<Item = Neighbor>) -> f32 {
        let mut list = self.lock_list(row);
        for entry in entries {
            entry.insert_into(&mut list);
        }
        let limit = list[LIST_LENGTH - 1].get_distance();
        self.limits[row as usize].store(limit.to_bits(), Ordering::Relaxed);
        limit
    }
}
