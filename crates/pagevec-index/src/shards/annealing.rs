//! Partitions the access graph with replication, by simulated annealing.
//!
//! An edge counts once if any shard has both of its ends, so the replicas of a segment join different neighbors.
//! Moving a replica has a cost. METIS supports neither of these.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use super::access_graph::AccessGraph;
use super::replica_counts::{BROADCAST, choose_replica_counts};
use super::{PlacedRun, RunAssignment, ShardOptions, list_segments};
use crate::{FormatError, IndexView};

const MAX_SWEEP_COUNT: usize = 400;
const PRIMARY_SWEEP_COUNT: usize = 8;
/// The noise in the first sweep. Like the costs below, it is relative to the weight of all edges of a segment.
const INITIAL_TEMPERATURE: f32 = 0.1;
const NOISE_SAMPLE_COUNT: usize = 65_536;
/// The cost of joining a shard per unit of its relative bytes, and per unit of its load above the mean.
const BYTE_COST: f32 = 4.0;
const LOAD_COST: f32 = 1.0;
/// The latter if the load has been observed, which is far more accurate than its prediction.
const OBSERVED_LOAD_COST: f32 = 4.0;
/// The cost of a replica that a node has to load, and the same if the segment has been optimized before.
const MOVE_COST: f32 = 0.05;
const OPTIMIZED_MOVE_COST: f32 = 0.3;
/// The costs of a second replica in one zone, and of exceeding the capacity of a shard.
const ZONE_COST: f32 = 100.0;
const OVERFLOW_COST: f32 = 1000.0;

/// Assigns those of `runs` for which `is_movable` is set. `index` has the same runs. It takes seconds for thousands of segments.
pub fn optimize_shards(
    index: &IndexView,
    runs: &[PlacedRun],
    is_movable: &[bool],
    options: &ShardOptions,
) -> Result<Vec<RunAssignment>, FormatError> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(options.seed);
    let mut graph = AccessGraph::sample(index, &mut random)?;
    graph.visits.apply_observed_loads(runs, &options.observed_loads);
    let is_open =
        |shard: &u16| options.shards.get(usize::from(*shard)).is_some_and(|shard| shard.memory_bytes > 0);
    let replica_counts = choose_replica_counts(runs, &graph.visits, options);
    let vertices: Vec<Vertex> = (list_segments(runs).enumerate())
        .map(|(vertex, (run_index, segment_index, segment))| {
            let stored_shards = runs[run_index].shards.get(segment_index).into_iter().flatten();
            let old_shards: Vec<u16> = stored_shards.copied().filter(is_open).collect();
            Vertex {
                is_movable: is_movable[run_index],
                move_cost: if runs[run_index].is_optimized { OPTIMIZED_MOVE_COST } else { MOVE_COST },
                bytes: segment.memory_bytes,
                load: graph.visits.segment_loads[vertex],
                replica_count: if is_movable[run_index] { replica_counts[vertex] } else { old_shards.len() },
                old_shards,
            }
        })
        .collect();
    let mut partition = Partition::new(&vertices, options);
    partition.anneal_replicas(&graph, &mut random);
    partition.balance_primaries();
    let mut shards = partition.shards.into_iter();
    let assignments = runs.iter().map(|run| shards.by_ref().take(run.top.get_segments().len()).collect());
    Ok(assignments.enumerate().filter(|(run_index, _)| is_movable[*run_index]).collect())
}

/// One segment.
struct Vertex {
    is_movable: bool,
    move_cost: f32,
    bytes: u64,
    load: f32,
    replica_count: usize,
    old_shards: Vec<u16>,
}

impl Vertex {
    fn get_replica_load(&self) -> f32 {
        self.load / self.replica_count as f32
    }
}

#[derive(Clone, Default)]
struct Fill {
    bytes: u64,
    load: f32,
}

struct Partition<'a> {
    vertices: &'a [Vertex],
    options: &'a ShardOptions,
    /// By vertex.
    shards: Vec<Vec<u16>>,
    /// By shard.
    fills: Vec<Fill>,
}

impl<'a> Partition<'a> {
    fn new(vertices: &'a [Vertex], options: &'a ShardOptions) -> Self {
        let (shards, fills) = (vec![Vec::new(); vertices.len()], vec![Fill::default(); options.shards.len()]);
        let mut partition = Self { vertices, options, shards, fills };
        for (index, vertex) in vertices.iter().enumerate() {
            vertex
                .old_shards
                .iter()
                .take(vertex.replica_count)
                .for_each(|&shard| partition.add_replica(index, shard));
        }
        partition
    }

    fn add_replica(&mut self, index: usize, shard: u16) {
        let (vertex, fill) = (&self.vertices[index], &mut self.fills[usize::from(shard)]);
        (fill.bytes, fill.load) = (fill.bytes + vertex.bytes, fill.load + vertex.get_replica_load());
        self.shards[index].push(shard);
    }

    fn remove_oldest_replica(&mut self, index: usize) {
        let (vertex, fill) =
            (&self.vertices[index], &mut self.fills[usize::from(self.shards[index].remove(0))]);
        (fill.bytes, fill.load) = (fill.bytes - vertex.bytes, fill.load - vertex.get_replica_load());
    }

    fn anneal_replicas(&mut self, graph: &AccessGraph, random: &mut impl RngExt) {
        let (vertices, options, open_shards) = (self.vertices, self.options, self.options.list_open_shards());
        let is_sharded = |index: usize| vertices[index].replica_count != BROADCAST;
        let movable: Vec<(usize, Vec<(u32, f32)>)> = (0..vertices.len())
            .into_par_iter()
            .filter(|&index| vertices[index].is_movable && is_sharded(index))
            .map(|index| (index, graph.list_edges(index, is_sharded)))
            .collect();
        let sum_replicas = |get_value: fn(&Vertex) -> f32| {
            let sharded = vertices.iter().filter(|vertex| vertex.replica_count != BROADCAST);
            sharded
                .map(|vertex| get_value(vertex) * vertex.replica_count as f32)
                .sum::<f32>()
                .max(f32::MIN_POSITIVE)
        };
        let (total_bytes, total_load) =
            (sum_replicas(|vertex| vertex.bytes as f32), sum_replicas(Vertex::get_replica_load));
        let typical_bytes = sum_replicas(|vertex| (vertex.bytes as f32).powi(2)) / total_bytes;
        let fleet_bytes: f32 = options.shards.iter().map(|shard| shard.memory_bytes as f32).sum();
        let inverse_shares: Vec<f32> =
            options.shards.iter().map(|shard| fleet_bytes / shard.memory_bytes as f32).collect();

        let sweep_count = MAX_SWEEP_COUNT.min(8 * movable.len());
        let noise_offset_count = NOISE_SAMPLE_COUNT.min(sweep_count * movable.len()) + 1;
        let noise_samples: Vec<f32> = (0..noise_offset_count + open_shards.len())
            .map(|_| -(1.0 - random.random::<f32>()).ln())
            .collect();
        let unit_load_cost = if options.observed_loads.is_empty() { LOAD_COST } else { OBSERVED_LOAD_COST };
        let list_zone_shards = |shard: usize| -> Vec<u16> {
            open_shards
                .iter()
                .copied()
                .filter(|&other| options.count_zone_conflicts(shard as u16, &[other]) > 0)
                .collect()
        };
        let zone_shards: Vec<_> = (0..options.shards.len()).map(list_zone_shards).collect();
        let mut gains = vec![0.0; options.shards.len()];
        for sweep in 1..=sweep_count {
            let progress = sweep as f32 / sweep_count as f32;
            let temperature = INITIAL_TEMPERATURE * (1.001 - progress);
            for &(index, ref edges) in &movable {
                let vertex = &vertices[index];
                // A small segment hardly affects the balance, so it follows its edges.
                let scaled_bytes = typical_bytes.max(vertex.bytes as f32);
                // Early sweeps tolerate imbalance, so that segments can move without an exchange.
                let byte_cost =
                    BYTE_COST * (0.1 + 0.9 * progress * progress) * vertex.bytes as f32 / scaled_bytes;
                let overflow_cost = if progress > 0.9 { OVERFLOW_COST } else { 0.0 };
                let load_cost =
                    unit_load_cost * vertex.get_replica_load() / total_load * total_bytes / scaled_bytes;
                for _ in 0..vertex.replica_count {
                    if self.shards[index].len() == vertex.replica_count {
                        self.remove_oldest_replica(index);
                    }
                    self.compute_gains(index, edges, &mut gains);
                    for &shard in
                        self.shards[index].iter().flat_map(|&replica| &zone_shards[usize::from(replica)])
                    {
                        gains[usize::from(shard)] -= ZONE_COST;
                    }
                    let noises = &noise_samples[random.random_range(0..noise_offset_count)..];
                    let mut best = (f32::NEG_INFINITY, 0);
                    for (&shard, noise) in open_shards.iter().zip(noises) {
                        let shard_index = usize::from(shard);
                        let (fill, inverse_share) = (&self.fills[shard_index], inverse_shares[shard_index]);
                        let relative_bytes =
                            (fill.bytes + vertex.bytes / 2) as f32 / total_bytes * inverse_share;
                        let relative_load =
                            (fill.load + vertex.get_replica_load() / 2.0) / total_load * inverse_share;
                        let overflows =
                            fill.bytes + vertex.bytes > options.shards[shard_index].capacity_bytes;
                        let cost = byte_cost * relative_bytes
                            + load_cost * (relative_load - 1.0).max(0.0)
                            + overflow_cost * f32::from(overflows);
                        let score = gains[shard_index] + (temperature * noise - cost).max(f32::MIN);
                        best = if score > best.0 { (score, shard) } else { best };
                    }
                    self.add_replica(index, best.1);
                }
            }
        }
    }

    /// Sets the gain of each shard for a further replica of vertex `index`. It is negative infinity where it has one.
    fn compute_gains(&self, index: usize, edges: &[(u32, f32)], gains: &mut [f32]) {
        gains.fill(0.0);
        let Vertex { old_shards, move_cost, replica_count, .. } = &self.vertices[index];
        old_shards.iter().for_each(|&shard| gains[usize::from(shard)] = *move_cost);
        self.shards[index].iter().for_each(|&shard| gains[usize::from(shard)] = f32::NEG_INFINITY);
        for &(other, weight) in edges {
            let other_shards = &self.shards[other as usize];
            let shared_count = other_shards.iter().filter(|&&shard| gains[usize::from(shard)] < 0.0).count();
            // If few shards had both of two hot segments, those shards would get all of their queries.
            if shared_count == 0 || shared_count + 1 < other_shards.len().min(*replica_count) {
                other_shards.iter().for_each(|&shard| gains[usize::from(shard)] += weight);
            }
        }
    }

    /// Orders the shards of the moved segments so that the primary replicas alone are balanced too. They are all that
    /// remains when memory is short.
    fn balance_primaries(&mut self) {
        let (mut primary_bytes, mut moved) = (vec![0; self.options.shards.len()], Vec::new());
        for (vertex, shards) in
            self.vertices.iter().zip(&mut self.shards).filter(|(_, shards)| !shards.is_empty())
        {
            let is_kept = vertex.old_shards.len() == shards.len()
                && shards.iter().all(|shard| vertex.old_shards.contains(shard));
            if is_kept {
                shards.clone_from(&vertex.old_shards);
            }
            primary_bytes[usize::from(shards[0])] += vertex.bytes;
            moved.extend((!is_kept).then_some((vertex.bytes, shards)));
        }
        for _ in 0..PRIMARY_SWEEP_COUNT {
            for (bytes, shards) in &mut moved {
                primary_bytes[usize::from(shards[0])] -= *bytes;
                let get_fill = |&shard: &u16| {
                    let shard = usize::from(shard);
                    (primary_bytes[shard] + *bytes / 2) as f64
                        / self.options.shards[shard].memory_bytes as f64
                };
                shards.sort_by(|left, right| get_fill(left).total_cmp(&get_fill(right)));
                primary_bytes[usize::from(shards[0])] += *bytes;
            }
        }
    }
}
