//! Partitions the access graph with replication, by simulated annealing.
//!
//! An edge counts once if any shard has both of its ends, so the replicas of a segment join different neighbors.
//! Existing replicas never move. METIS supports neither of these.

use rand::RngExt;

use super::access_graph::AccessGraph;

const SWEEP_COUNT: usize = 400;
/// The noise in the first sweep, relative to the weight of all edges of a segment.
const INITIAL_TEMPERATURE: f32 = 0.1;
/// The cost of joining a shard per unit of its relative bytes, and per unit of its load above the mean.
const BYTE_PENALTY: f32 = 4.0;
const LOAD_PENALTY: f32 = 1.0;

/// The bytes and the load of each shard, relative to its fair amount.
struct Fills {
    /// Per segment, its fraction of all bytes and of all load.
    sizes: Vec<[f32; 2]>,
    inverse_weights: Vec<f32>,
    fills: Vec<[f32; 2]>,
}

impl Fills {
    fn get_increment(&self, segment: usize, shard: usize) -> [f32; 2] {
        self.sizes[segment].map(|size| size * self.inverse_weights[shard])
    }

    fn add_replica(&mut self, segment: usize, shard: u16, sign: f32) {
        let increments = self.get_increment(segment, shard.into());
        self.fills[usize::from(shard)]
            .iter_mut()
            .zip(increments)
            .for_each(|(fill, increment)| *fill += sign * increment);
    }
}

/// Gives each of the `added` segments `replica_count` shards of positive weight.
pub(super) fn anneal_replicas(
    graph: &AccessGraph,
    byte_counts: &[u64],
    added: &[usize],
    shards: &mut [Vec<u16>],
    shard_weights: &[f32],
    replica_count: usize,
    random: &mut impl RngExt,
) {
    let total_bytes = (byte_counts.iter().sum::<u64>() * replica_count as u64) as f32;
    let total_load = (graph.loads.iter().sum::<f32>() * replica_count as f32).max(f32::MIN_POSITIVE);
    let total_weight: f32 = shard_weights.iter().sum();
    let mut fills = Fills {
        sizes: byte_counts
            .iter()
            .zip(&graph.loads)
            .map(|(&bytes, load)| [bytes as f32 / total_bytes, load / total_load])
            .collect(),
        inverse_weights: shard_weights.iter().map(|weight| total_weight / weight).collect(),
        fills: vec![[0.0; 2]; shard_weights.len()],
    };
    for (segment, shards) in shards.iter().enumerate() {
        shards.iter().take(replica_count).for_each(|&shard| fills.add_replica(segment, shard, 1.0));
    }
    let mut gains = vec![0.0; shard_weights.len()];
    let sweep_count = SWEEP_COUNT.min(8 * added.len());
    for sweep in 1..=sweep_count {
        let progress = sweep as f32 / sweep_count as f32;
        let temperature = INITIAL_TEMPERATURE * (1.001 - progress);
        for segment in added.iter().flat_map(|&segment| std::iter::repeat_n(segment, replica_count)) {
            if shards[segment].len() == replica_count {
                fills.add_replica(segment, shards[segment].remove(0), -1.0);
            }
            gains.fill(0.0);
            for &(other, weight) in &graph.edges[segment] {
                let other_shards = &shards[other as usize];
                if !other_shards.iter().any(|shard| shards[segment].contains(shard)) {
                    other_shards.iter().for_each(|&shard| gains[usize::from(shard)] += weight);
                }
            }
            let mut best = (f32::NEG_INFINITY, 0);
            for shard in (0..gains.len())
                .filter(|&shard| shard_weights[shard] > 0.0 && !shards[segment].contains(&(shard as u16)))
            {
                let ([bytes, load], [added_bytes, added_load]) =
                    (fills.fills[shard], fills.get_increment(segment, shard));
                // Early sweeps tolerate imbalance, so that segments can move without an exchange.
                let penalty = BYTE_PENALTY * (0.1 + 0.9 * progress * progress) * (bytes + added_bytes / 2.0)
                    + LOAD_PENALTY * added_load / added_bytes * (load + added_load / 2.0 - 1.0).max(0.0);
                let noise = -temperature * (1.0 - random.random::<f32>()).ln();
                let score = (gains[shard] - penalty + noise).max(f32::MIN);
                best = if score > best.0 { (score, shard as u16) } else { best };
            }
            fills.add_replica(segment, best.1, 1.0);
            shards[segment].push(best.1);
        }
    }
}
