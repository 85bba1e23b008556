//! Assigns segments to shards, so that a query needs few of them. A shard is what one query node holds.
//!
//! See `journal/shards.md`.

mod access_graph;
mod annealing;

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

use self::access_graph::AccessGraph;
use self::annealing::anneal_replicas;
use crate::{FormatError, IndexView};

/// A segment that at least this fraction of the queries visits is worth a replica in every shard. Those of recent
/// writes are, since each covers much of the vector space.
const MIN_BROADCAST_VISIT_RATE: f32 = 0.05;
/// Such segments may take this fraction of the other bytes of a shard.
const BROADCAST_BYTE_FRACTION: f64 = 1.0 / 16.0;

/// Parameters of [`assign_shards`].
pub struct ShardOptions {
    /// The relative size of each shard. A shard of weight 0 gets no further segment. At least one is positive.
    pub shard_weights: Vec<f32>,
    /// Shards per segment.
    pub replica_count: usize,
    pub seed: u64,
}

/// Fills the empty lists in `shards`, which has the shards of each of [`IndexView::list_segments`]. The first shard
/// of a list holds the primary replica.
pub fn assign_shards(
    index: &IndexView,
    shards: &mut [Vec<u16>],
    options: &ShardOptions,
) -> Result<(), FormatError> {
    let added: Vec<usize> = (0..shards.len()).filter(|&segment| shards[segment].is_empty()).collect();
    let open_shards: Vec<u16> = (0..)
        .zip(&options.shard_weights)
        .filter(|(_, weight)| **weight > 0.0)
        .map(|(shard, _)| shard)
        .collect();
    let byte_counts: Vec<u64> = index
        .get_runs()
        .iter()
        .flat_map(|run| run.get_segments())
        .map(|segment| segment.memory_bytes)
        .collect();
    let mut random = Xoshiro256PlusPlus::seed_from_u64(options.seed);
    let graph = AccessGraph::sample(index, &added, &mut random)?;
    let replica_count = options.replica_count.clamp(1, open_shards.len());
    anneal_replicas(&graph, &byte_counts, &added, shards, &options.shard_weights, replica_count, &mut random);
    balance_primaries(&byte_counts, &added, shards, &options.shard_weights);

    let shard_bytes = byte_counts.iter().sum::<u64>() * replica_count as u64 / open_shards.len() as u64;
    let broadcast = (0..shards.len()).filter(|&segment| shards[segment].len() > replica_count);
    let mut free_bytes = ((shard_bytes as f64 * BROADCAST_BYTE_FRACTION) as u64)
        .saturating_sub(broadcast.map(|segment| byte_counts[segment]).sum());
    for segment in added {
        if graph.visit_rates[segment] >= MIN_BROADCAST_VISIT_RATE && byte_counts[segment] <= free_bytes {
            free_bytes -= byte_counts[segment];
            let others: Vec<_> =
                open_shards.iter().filter(|shard| !shards[segment].contains(shard)).collect();
            shards[segment].extend(others);
        }
    }
    Ok(())
}

/// Orders the shards of the `added` segments so that the primary replicas alone are balanced too. They are all that
/// remains when memory is short.
fn balance_primaries(byte_counts: &[u64], added: &[usize], shards: &mut [Vec<u16>], shard_weights: &[f32]) {
    let mut fills = vec![0.0; shard_weights.len()];
    let existing = (0..shards.len()).filter(|segment| added.binary_search(segment).is_err());
    for (segment, is_added) in
        existing.map(|segment| (segment, false)).chain(added.iter().map(|&segment| (segment, true)))
    {
        if is_added {
            shards[segment].sort_by(|&left, &right| {
                f32::total_cmp(&fills[usize::from(left)], &fills[usize::from(right)])
            });
        }
        let primary = usize::from(shards[segment][0]);
        fills[primary] += byte_counts[segment] as f32 / shard_weights[primary];
    }
}
