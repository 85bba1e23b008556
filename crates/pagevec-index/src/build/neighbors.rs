//! The approximate k-nearest-neighbor graph, from matrix products between blocks and the rows near them.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};

use pagevec_vector::{
    Neighbor, PackedMatrix, QuantizedMatrix, find_nearest_rows, list_indexes_within_limits,
};
use rayon::prelude::*;

use super::adjacency::{Adjacency, list_indexes};
use super::blocks::{compute_centroids, map_block_neighborhoods};

/// Entries in the list of a row, the row itself included.
const LIST_LENGTH: usize = 32;
/// Other blocks that each row is compared with.
const PROBE_COUNT: usize = 32;
/// Probes that are processed before the others.
const NEAR_PROBE_COUNT: usize = 4;
/// Nearest blocks of a block, among which its rows choose their probes.
const NEIGHBORHOOD_BLOCK_COUNT: usize = 1_024;

/// The nearest rows of every row.
pub struct NeighborGraph {
    list_length: usize,
    lists: Vec<u32>,
}

impl NeighborGraph {
    pub fn row_count(&self) -> usize {
        self.lists.len() / self.list_length
    }

    /// Returns `row` itself and then its neighbors, nearest first.
    #[inline]
    pub fn get(&self, row: u32) -> &[u32] {
        let list = &self.lists[row as usize * self.list_length..][..self.list_length];
        if list[list.len() - 1] == u32::MAX {
            &list[..list.partition_point(|&row| row != u32::MAX)]
        } else {
            list
        }
    }
}

/// Finds the neighbors of the rows of `matrix`, which `blocks` partitions.
///
/// Each row probes its nearest blocks. The distances to their rows update the lists at both ends.
pub fn find_neighbors(matrix: &QuantizedMatrix, blocks: &Adjacency) -> NeighborGraph {
    let row_count = matrix.row_count();
    let list_length = LIST_LENGTH.min(row_count);
    let probing_rows = list_probing_rows(matrix, blocks);
    let mut entries = vec![Neighbor::NONE; row_count * list_length];
    let lists = NeighborLists {
        lists: entries.chunks_mut(list_length).map(Mutex::new).collect(),
        limits: (0..row_count).map(|_| AtomicU32::new(f32::MAX.to_bits())).collect(),
    };
    // Nearer blocks come first, so that the limits reject most of the distances from the others.
    for probing_rows in [blocks].into_iter().chain(&probing_rows) {
        (0..blocks.len() as u32).into_par_iter().with_min_len(4).for_each(|block| {
            lists.compare_rows(matrix, blocks.get(block), probing_rows.get(block));
        });
    }
    drop((lists, probing_rows));
    let mut lists = vec![u32::MAX; entries.len()];
    let pairs = lists.par_chunks_mut(list_length).zip(entries.par_chunks(list_length)).enumerate();
    pairs.with_min_len(1_024).for_each(|(row, (list, entries))| {
        for (neighbor, entry) in list.iter_mut().zip(entries).filter(|(_, entry)| **entry != Neighbor::NONE) {
            *neighbor = entry.index() ^ row as u32;
        }
    });
    NeighborGraph { list_length, lists }
}

/// Returns, for the near and for the far probes, the rows of other blocks that probe each block.
fn list_probing_rows(matrix: &QuantizedMatrix, blocks: &Adjacency) -> Vec<Adjacency> {
    if blocks.len() == 1 {
        return Vec::new();
    }
    let probe_count = PROBE_COUNT.min(blocks.len() - 1);
    let centroids = compute_centroids(matrix, blocks);
    let targets = list_indexes(blocks.len());
    let probes =
        map_block_neighborhoods(&centroids, &targets, NEIGHBORHOOD_BLOCK_COUNT, |block, neighborhood| {
            let others: Vec<u32> = neighborhood.iter().copied().filter(|&other| other != block).collect();
            let nearest = find_nearest_rows(
                &PackedMatrix::new(matrix, blocks.get(block)),
                &centroids,
                &others,
                probe_count,
            );
            nearest.iter().map(|nearest| others[nearest.index() as usize]).collect()
        });
    let near_count = probe_count.min(NEAR_PROBE_COUNT);
    let phases = [0..near_count, near_count..probe_count].into_iter().filter(|ranks| !ranks.is_empty());
    let group_rows = |ranks: std::ops::Range<usize>| {
        Adjacency::group_pairs(blocks.len(), matrix.row_count(), |row| {
            probes[row as usize * probe_count..][ranks.clone()].iter().map(move |&block| (block, row))
        })
    };
    phases.map(group_rows).collect()
}

/// Sorted lists that all threads insert into. A list ends as the least entries of a fixed set under a total
/// order, so it does not depend on the order of insertion.
struct NeighborLists<'a> {
    /// The index of an entry is the XOR of both rows. A row therefore comes first in its own list, and
    /// identical vectors choose adjacent rows instead of all choosing the same ones.
    lists: Vec<Mutex<&'a mut [Neighbor]>>,
    /// The bits of the last distance of each list.
    limits: Vec<AtomicU32>,
}

impl NeighborLists<'_> {
    fn compare_rows(&self, matrix: &QuantizedMatrix, columns: &[u32], rows: &[u32]) {
        let packed = PackedMatrix::new(matrix, columns);
        let mut column_limits: Vec<f32> = columns.iter().map(|&column| self.get_limit(column)).collect();
        column_limits.resize(packed.lane_count(), 0.0);
        let mut accepted = Vec::new();
        packed.visit_distances(
            matrix,
            rows,
            #[inline(always)]
            |index, distances| {
                let row = rows[index];
                let mut row_limit = self.get_limit(row);
                list_indexes_within_limits(distances, &column_limits, row_limit, &mut accepted);
                for &lane in &accepted {
                    let entry = Neighbor::new(distances[lane], row ^ columns[lane]);
                    if entry.distance() <= column_limits[lane] {
                        column_limits[lane] = self.insert_entry(columns[lane], entry);
                    }
                    if entry.distance() <= row_limit {
                        row_limit = self.insert_entry(row, entry);
                    }
                }
            },
        );
    }

    #[inline(always)]
    fn get_limit(&self, row: u32) -> f32 {
        f32::from_bits(self.limits[row as usize].load(Ordering::Relaxed))
    }

    /// Inserts `entry` into the list of `row`, unless it is present or too far. Returns the new limit.
    #[inline(always)]
    fn insert_entry(&self, row: u32, entry: Neighbor) -> f32 {
        let mut list = self.lists[row as usize].lock().expect("list updates do not panic");
        let last_index = list.len() - 1;
        let index = list.iter().filter(|&&other| other < entry).count();
        if index <= last_index && list[index] != entry {
            list.copy_within(index..last_index, index + 1);
            list[index] = entry;
            self.limits[row as usize].store(list[last_index].distance().to_bits(), Ordering::Relaxed);
        }
        list[last_index].distance()
    }
}
