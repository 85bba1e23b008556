//! Alternating optimization: pseudo-queries choose blocks to read, and rows choose blocks to be stored in.

use pagevec_vector::{Cpu, prefetch};
use rayon::prelude::*;

use crate::build::MAX_RECORDS_PER_ROW;
use crate::build::adjacency::{Adjacency, count_labels};
use crate::build::neighbors::LIST_LENGTH;
use crate::build::votes::Votes;

/// Blocks that a pseudo-query reads.
pub const READ_COUNT: usize = 3;
/// The total weight of needed rows at which a real query is as likely to read a block as not.
const HALF_PROBABILITY_WEIGHT: f32 = 5.0;
/// Rows per task of the thread pool.
const TASK_ROW_COUNT: usize = 1_024;

/// A block that a pseudo-query reads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Read {
    pub block: u32,
    /// Bit `i` is set if entry `i` of the neighbor list comes from this read. Zero for an unused read.
    pub ranks: u32,
}

/// The reads of one pseudo-query, most useful first.
pub type Plan = [Read; READ_COUNT];

/// Returns the total weight of the list entries in the mask `ranks`. The nearer half counts double.
#[inline(always)]
pub fn compute_weight(ranks: u32) -> u32 {
    ranks.count_ones() + (ranks & 0xFFFF).count_ones()
}

/// Estimates the probability that a real query reads a block that supplies the list entries `ranks`.
#[inline(always)]
pub fn estimate_read_probability(ranks: u32) -> f32 {
    let weight = compute_weight(ranks) as f32;
    weight / (weight + HALF_PROBABILITY_WEIGHT)
}

/// The neighbor lists of all rows, as queries.
pub struct PseudoQueries<'a> {
    neighbors: &'a Adjacency,
    /// For each row, `query * LIST_LENGTH + rank` of each list entry that names it.
    demands: Adjacency,
    block_count: usize,
}

impl<'a> PseudoQueries<'a> {
    pub fn new(neighbors: &'a Adjacency, block_count: usize) -> Self {
        let demands = Adjacency::group_pairs(neighbors.len(), neighbors.len(), |query| {
            neighbors.get(query).iter().copied().zip(query * LIST_LENGTH as u32..)
        });
        Self { neighbors, demands, block_count }
    }

    /// Covers each list greedily with blocks, given the blocks that are the `holders` of each row.
    pub fn plan_reads(&self, holders: &Adjacency) -> Vec<Plan> {
        let create_scratch = || (Votes::new(self.block_count), Vec::new(), Vec::new());
        let queries = (0..self.neighbors.len() as u32).into_par_iter().with_min_len(TASK_ROW_COUNT);
        let plans = queries.map_init(create_scratch, |(votes, blocks, masks), query| {
            let rows = self.neighbors.get(query);
            rows.iter().for_each(|&row| prefetch(&holders.get(row)[..1]));
            for (&row, rank) in rows.iter().zip(0..) {
                holders.get(row).iter().for_each(|&block| votes.add(block, 1u32 << rank));
            }
            blocks.clear();
            masks.clear();
            votes.drain(|block, ranks| {
                blocks.push(block);
                masks.push(ranks);
            });
            Cpu::detect().vectorize(
                #[inline(always)]
                || cover_ranks(blocks, masks),
            )
        });
        plans.collect()
    }

    /// Returns new holders for each row: the blocks that its queries read anyway. Each row gets one, and the
    /// `copy_count` further records per row go where they save the most reads.
    pub fn place_rows(&self, holders: &Adjacency, copy_count: usize) -> Adjacency {
        let row_count = holders.len();
        let plans = self.plan_reads(holders);
        let discounts = self.compute_discounts(holders);
        let max_choice_count = (1 + 3 * copy_count).min(MAX_RECORDS_PER_ROW);
        let create_chooser = || HolderChooser::new(self.block_count);
        let choices =
            Adjacency::from_fn(row_count, TASK_ROW_COUNT, create_chooser, |chooser, row, choices| {
                if row as usize + 1 < row_count {
                    let next_demands = self.demands.get(row + 1).iter();
                    next_demands.for_each(|&demand| prefetch(&plans[demand as usize / LIST_LENGTH][..1]));
                }
                Cpu::detect().vectorize(
                    #[inline(always)]
                    || {
                        chooser.load_demands(self.demands.get(row), &plans, &discounts);
                        while choices.len() < max_choice_count
                            && let Some(choice) = chooser.choose_block()
                        {
                            choices.push(choice);
                        }
                    },
                );
                if choices.is_empty() {
                    choices.push((holders.get(row)[0], 0.0));
                }
            });
        drop(plans);
        // Gains are positive, so their bits order like their values.
        let mut gains: Vec<u32> =
            choices.iter().flat_map(|list| &list[1..]).map(|choice| choice.1.to_bits()).collect();
        let min_gain = match gains.len().checked_sub(row_count * copy_count + 1) {
            Some(index) => f32::from_bits(*gains.select_nth_unstable(index).1),
            None => 0.0,
        };
        drop(gains);
        Adjacency::from_fn(
            row_count,
            8 * TASK_ROW_COUNT,
            || (),
            |(), row, blocks| {
                let choices = choices.get(row);
                blocks.push(choices[0].0);
                blocks
                    .extend(choices[1..].iter().filter(|choice| choice.1 > min_gain).map(|choice| choice.0));
            },
        )
    }

    /// Returns a factor on the gains in each block that falls with its size, because a record in a large block
    /// lengthens the ranges of more queries.
    fn compute_discounts(&self, holders: &Adjacency) -> Vec<f32> {
        let sizes = count_labels(holders.get_values(), self.block_count);
        let mean_size = holders.get_values().len() as f32 / self.block_count as f32;
        sizes.iter().map(|&size| (size as f32 / mean_size + 0.1).sqrt().sqrt().recip()).collect()
    }
}

/// Greedily picks among `blocks`, each of which holds the list entries in its element of `masks`.
#[inline(always)]
fn cover_ranks(blocks: &[u32], masks: &[u32]) -> Plan {
    let (mut plan, mut uncovered) = (Plan::default(), u32::MAX);
    for read in &mut plan {
        let mut best = 0;
        for (index, mask) in masks.iter().enumerate() {
            best = best.max(compute_weight(mask & uncovered) << 16 | (0xFFFF - index as u32));
        }
        let index = (0xFFFF - (best & 0xFFFF)) as usize;
        *read = Read { block: blocks[index], ranks: masks[index] & uncovered };
        uncovered &= !read.ranks;
    }
    plan
}

/// A query that needs the row being placed.
struct Demand {
    /// The weight of the row for the query, times the probability that no chosen block supplies it.
    unmet_weight: f32,
    /// For each read: the index of its block among the candidates, and its probability.
    reads: [(u32, f32); READ_COUNT],
}

/// Chooses the blocks of one row by greedy maximum coverage of the queries that need it.
struct HolderChooser {
    /// For each block, its index in `blocks` if it is a candidate; otherwise stale.
    candidate_indexes: Vec<u32>,
    blocks: Vec<u32>,
    discounts: Vec<f32>,
    gains: Vec<f32>,
    demands: Vec<Demand>,
}

impl HolderChooser {
    fn new(block_count: usize) -> Self {
        let candidate_indexes = vec![0; block_count];
        Self {
            candidate_indexes,
            blocks: Vec::new(),
            discounts: Vec::new(),
            gains: Vec::new(),
            demands: Vec::new(),
        }
    }

    #[inline(always)]
    fn load_demands(&mut self, demands: &[u32], plans: &[Plan], discounts: &[f32]) {
        self.blocks.clear();
        self.gains.clear();
        self.gains.resize(demands.len() * READ_COUNT, 0.0);
        self.demands.clear();
        for &demand in demands {
            let rank_bit = 1 << (demand as usize % LIST_LENGTH);
            let unmet_weight = compute_weight(rank_bit) as f32;
            let mut reads = [(0, 0.0); READ_COUNT];
            for (entry, read) in reads.iter_mut().zip(&plans[demand as usize / LIST_LENGTH]) {
                let index = &mut self.candidate_indexes[read.block as usize];
                if self.blocks.get(*index as usize) != Some(&read.block) {
                    *index = self.blocks.len() as u32;
                    self.blocks.push(read.block);
                }
                // The row does not count toward the probability, or it would justify its own placement.
                *entry = (*index, estimate_read_probability(read.ranks & !rank_bit));
                self.gains[*index as usize] += unmet_weight * entry.1;
            }
            self.demands.push(Demand { unmet_weight, reads });
        }
        self.discounts.clear();
        self.discounts.extend(self.blocks.iter().map(|&block| discounts[block as usize]));
    }

    /// Returns the next best block and its gain, if that is positive.
    #[inline(always)]
    fn choose_block(&mut self) -> Option<(u32, f32)> {
        let mut best = 0;
        for (index, (gain, discount)) in self.gains.iter().zip(&self.discounts).enumerate() {
            best = best.max(i64::from((gain * discount).to_bits() as i32) << 32 | index as i64);
        }
        let (chosen, gain) = (best as u32, f32::from_bits((best >> 32) as u32));
        if gain <= 0.0 {
            return None;
        }
        self.discounts[chosen as usize] = 0.0;
        for demand in &mut self.demands {
            let probability: f32 =
                demand.reads.iter().map(|read| if read.0 == chosen { read.1 } else { 0.0 }).sum();
            if probability > 0.0 {
                let met_weight = demand.unmet_weight * probability;
                demand.unmet_weight -= met_weight;
                demand.reads.iter().for_each(|read| self.gains[read.0 as usize] -= met_weight * read.1);
            }
        }
        Some((self.blocks[chosen as usize], gain))
    }
}
