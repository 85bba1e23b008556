//! Orders storage blocks and their records so that the range covering a query's rows is short.

use std::cmp::Reverse;

use rayon::prelude::*;

use super::cover::{Plan, READ_COUNT, compute_weight, estimate_read_probability};
use crate::build::adjacency::{Adjacency, list_indexes};
use crate::build::votes::Votes;

/// Strongest links of a block that may make it adjacent to another.
const LINK_COUNT: usize = 16;
/// Barycenter iterations inside a block.
const ITERATION_COUNT: usize = 12;
/// The weight that holds a record at its coordinate, which keeps pairs from swapping forever.
const INERTIA: f32 = 0.5;

/// Reorders the sorted lists of `blocks` and their rows for the `plans` of the lists in `neighbors`.
/// Empty blocks are dropped.
pub fn order_records(mut blocks: Adjacency, neighbors: &Adjacency, plans: &[Plan]) -> Adjacency {
    // For each block, the indexes of its reads in the flattened plans.
    let reads = Adjacency::group_pairs(blocks.len(), plans.len(), |query| {
        let reads = plans[query as usize].iter().zip(query * READ_COUNT as u32..);
        reads.filter(|(read, _)| read.ranks != 0).map(|(read, index)| (read.block, index))
    });
    blocks.split_lists_mut().into_par_iter().enumerate().with_min_len(8).for_each(|(block, rows)| {
        order_rows(rows, reads.get(block as u32), neighbors, plans);
    });
    let mut order = chain_blocks(&reads, plans);
    order.retain(|&block| !blocks.get(block).is_empty());
    blocks.select_lists(&order)
}

/// Returns a block order in which blocks that are read together are adjacent, so that their reads can merge.
///
/// Links are taken strongest first whenever they join the ends of two paths.
fn chain_blocks(reads: &Adjacency, plans: &[Plan]) -> Vec<u32> {
    let block_count = reads.len();
    let links = Adjacency::from_fn(
        block_count,
        64,
        || Votes::new(block_count),
        |votes, block, links| {
            for &index in reads.get(block) {
                let plan = &plans[index as usize / READ_COUNT];
                let probability = estimate_read_probability(plan[index as usize % READ_COUNT].ranks);
                for other in plan.iter().filter(|other| other.ranks != 0 && other.block != block) {
                    votes.add(other.block, probability * estimate_read_probability(other.ranks));
                }
            }
            votes.drain(|other, strength: f32| links.push((Reverse(strength.to_bits()), block, other)));
            links.sort_unstable();
            links.truncate(LINK_COUNT);
        },
    );
    let mut links = links.into_parts().1;
    links.sort_unstable();
    // For a block at an end of a path, the block at its other end.
    let mut opposite_ends = list_indexes(block_count);
    let mut adjacent_blocks = vec![Vec::new(); block_count];
    for (_, left, right) in links {
        let (left_end, right_end) = (opposite_ends[left as usize], opposite_ends[right as usize]);
        if left_end != right && [left, right].iter().all(|&block| adjacent_blocks[block as usize].len() < 2) {
            adjacent_blocks[left as usize].push(right);
            adjacent_blocks[right as usize].push(left);
            opposite_ends[left_end as usize] = right_end;
            opposite_ends[right_end as usize] = left_end;
        }
    }
    let mut order = Vec::with_capacity(block_count);
    for start in 0..block_count as u32 {
        if adjacent_blocks[start as usize].len() < 2 && start <= opposite_ends[start as usize] {
            let steps = std::iter::successors(Some((start, start)), |&(previous, block)| {
                adjacent_blocks[block as usize]
                    .iter()
                    .find(|&&next| next != previous)
                    .map(|&next| (block, next))
            });
            order.extend(steps.map(|(_, block)| block));
        }
    }
    order
}

/// Reorders the sorted `rows` of a block, moving each toward the rows that the same `reads` need.
fn order_rows(rows: &mut [u32], reads: &[u32], neighbors: &Adjacency, plans: &[Plan]) {
    // For each read of two or more rows: their indexes in `rows` and their weights.
    let mut members = Adjacency::<(u32, f32)>::default();
    let (mut probabilities, mut list) = (Vec::new(), Vec::new());
    for &index in reads {
        let query = index / READ_COUNT as u32;
        let mut ranks = plans[query as usize][index as usize % READ_COUNT].ranks;
        if ranks.count_ones() > 1 {
            probabilities.push(estimate_read_probability(ranks));
            list.clear();
            while ranks != 0 {
                let rank = ranks.trailing_zeros();
                let row = neighbors.get(query)[rank as usize];
                list.push((
                    rows.partition_point(|&other| other < row) as u32,
                    compute_weight(1 << rank) as f32,
                ));
                ranks &= ranks - 1;
            }
            members.push(&list);
        }
    }
    let mut order: Vec<u64> = (0..rows.len() as u64).collect();
    let mut coordinates = vec![0.0; rows.len()];
    // For each row: the weighted sum of the coordinates that attract it, and the sum of the weights.
    let mut attractions = vec![(0.0, 0.0); rows.len()];
    for _ in 0..ITERATION_COUNT {
        // Ranks as coordinates keep the rows from collapsing to one point.
        for (rank, &key) in order.iter().enumerate() {
            coordinates[key as u32 as usize] = 1.0 + rank as f32;
            attractions[key as u32 as usize] = (INERTIA * (1.0 + rank as f32), INERTIA);
        }
        for (members, probability) in members.iter().zip(&probabilities) {
            let (moment, total_weight) =
                members.iter().fold((0.0, 0.0), |(moment, total), &(index, weight)| {
                    (moment + weight * coordinates[index as usize], total + weight)
                });
            for &(index, weight) in members {
                let center_of_others =
                    (moment - weight * coordinates[index as usize]) / (total_weight - weight);
                attractions[index as usize].0 += probability * weight * center_of_others;
                attractions[index as usize].1 += probability * weight;
            }
        }
        for ((key, (moment, weight)), index) in order.iter_mut().zip(&attractions).zip(0..) {
            *key = u64::from((moment / weight).to_bits()) << 32 | index;
        }
        order.sort_unstable();
    }
    let ordered_rows: Vec<u32> = order.iter().map(|&key| rows[key as u32 as usize]).collect();
    rows.copy_from_slice(&ordered_rows);
}
