//! Assigns segments to nodes. Every node computes the same replicas from the same members and manifest.
//!
//! The manifest names the shards of each segment and the node of each shard. Rendezvous hashing covers what has
//! changed since: it spreads the segments of a lost node, and gives an added node its part. See `journal/shards.md`.

use pagevec_catalog::ShardAssignment;
use pagevec_cluster::{Member, compute_rendezvous_score};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The part of a node's memory that placement fills. The rest is for publications and the log.
pub const MEMORY_FILL_RATIO: f64 = 0.85;

/// What placement needs to know of a run.
pub struct RunShape {
    pub id: u128,
    /// The size of the top layer, which every node holds.
    pub top_bytes: u64,
    pub segment_bytes: Vec<u64>,
    pub shards: ShardAssignment,
}

impl RunShape {
    fn hash_key(&self, key: usize) -> u64 {
        xxh3_64_with_seed(&self.id.to_le_bytes(), key as u64)
    }

    fn get_shards(&self, segment_index: usize) -> &[u16] {
        self.shards.segments.get(segment_index).map_or(&[], Vec::as_slice)
    }

    /// Whether the run is in so few of the shards that its segments in one shard can move together.
    fn is_concentrated(&self) -> bool {
        let mut shards: Vec<u16> = self.shards.segments.concat();
        shards.sort_unstable();
        shards.dedup();
        4 * shards.len() < self.shards.shard_count.into()
    }
}

/// Returns the index in `node_slots` of the node that holds each shard. A shard whose node has left takes a node
/// without a shard, and any further such nodes follow as new shards.
pub fn match_shards(shard_slots: &[u64], node_slots: &[u64]) -> Vec<Option<usize>> {
    let mut free_nodes = (0..node_slots.len()).filter(|&node| !shard_slots.contains(&node_slots[node]));
    let find_node = |slot| node_slots.iter().position(|other| other == slot).or_else(|| free_nodes.next());
    let mut nodes: Vec<_> = shard_slots.iter().map(find_node).collect();
    nodes.extend(free_nodes.map(Some));
    nodes
}

/// Places runs on one fixed list of nodes, which it refers to by index.
pub struct Placer {
    slots: Vec<u64>,
    memory_bytes: Vec<u64>,
    replica_count: usize,
    mirror_count: usize,
}

type Replicas = SmallVec<[u16; 8]>;

/// The nodes of every segment of a list of runs.
pub struct Placement {
    /// The index of each run's first segment among all segments.
    run_offsets: Vec<usize>,
    replicas: Vec<Replicas>,
    /// Whether the first replica of every segment is within its node's memory limit.
    pub is_within_memory: bool,
}

impl Placement {
    /// The node indexes of a segment's replicas: the primary first, and those in spare memory last.
    pub fn get_owners(&self, run_index: usize, segment_index: usize) -> impl Iterator<Item = usize> {
        self.replicas[self.run_offsets[run_index] + segment_index].iter().map(|&node| usize::from(node))
    }
}

impl Placer {
    /// `members` must not be empty. Each also holds the segments of `mirror_count` others, as far as they fit.
    pub fn new(members: &[&Member], max_replica_count: usize, mirror_count: usize) -> Self {
        let (slots, memory_bytes) =
            members.iter().map(|member| (member.slot, member.memory_bytes.max(1))).unzip();
        Self { slots, memory_bytes, replica_count: max_replica_count.clamp(1, members.len()), mirror_count }
    }

    /// Places `runs`, oldest first. Each rank of replicas takes the memory that the ranks before it have left.
    pub fn place(&self, runs: &[RunShape], shard_slots: &[u64]) -> Placement {
        let shard_nodes = match_shards(shard_slots, &self.slots);
        let mut node_shards = vec![0; self.slots.len()];
        (0..)
            .zip(&shard_nodes)
            .for_each(|(shard, node)| node.iter().for_each(|&node| node_shards[node] = shard));
        let get_node = |shard: &u16| shard_nodes.get(usize::from(*shard)).copied().flatten();
        let segments: Vec<(&RunShape, usize, bool)> = (runs.iter().map(|run| (run, run.is_concentrated())))
            .flat_map(|(run, is_concentrated)| {
                (0..run.segment_bytes.len()).map(move |index| (run, index, is_concentrated))
            })
            .collect();
        let top_bytes: u64 = runs.iter().map(|run| run.top_bytes).sum();
        let mut free_bytes: Vec<u64> = (self.memory_bytes.iter())
            .map(|&bytes| ((bytes as f64 * MEMORY_FILL_RATIO) as u64).saturating_sub(top_bytes))
            .collect();
        let (mut all_replicas, mut is_within_memory) = (vec![Replicas::new(); segments.len()], true);
        for rank in 0..self.replica_count {
            // Replicas that are where the manifest has them go first, so that a lost node's displace none of them.
            let mut displaced = Vec::new();
            for (&(run, index, is_concentrated), replicas) in segments.iter().zip(&mut all_replicas) {
                let (shard, bytes) = (run.get_shards(index).get(rank), run.segment_bytes[index]);
                let key_hash = run.hash_key(match shard {
                    Some(&shard) if is_concentrated => !usize::from(shard),
                    _ => index + (rank << 24),
                });
                let is_new_node = |node: usize| node_shards[node] >= run.shards.shard_count;
                let has_new_node = shard_nodes.len() > run.shards.shard_count.into();
                let is_taken_over =
                    has_new_node && self.find_best_node(key_hash, |_| true).is_some_and(is_new_node);
                let node = shard.and_then(get_node).filter(|_| !is_taken_over);
                if !node.is_some_and(|node| try_add_replica(replicas, node, bytes, &mut free_bytes)) {
                    displaced.push((replicas, key_hash, bytes, run.get_shards(index)));
                }
            }
            for (replicas, key_hash, bytes, shards) in displaced {
                let is_eligible =
                    |node: usize| free_bytes[node] >= bytes && !replicas.contains(&(node as u16));
                let later_shards =
                    shards.get(rank + 1..self.replica_count.min(shards.len())).unwrap_or_default();
                let node = self
                    .find_best_node(key_hash, |node| {
                        is_eligible(node) && !later_shards.contains(&node_shards[node])
                    })
                    .or_else(|| self.find_best_node(key_hash, is_eligible));
                if !node.is_some_and(|node| try_add_replica(replicas, node, bytes, &mut free_bytes))
                    && rank == 0
                {
                    is_within_memory = false;
                    replicas.extend(self.find_best_node(key_hash, |_| true).map(|node| node as u16));
                }
            }
        }
        let has_all_replicas =
            is_within_memory && all_replicas.iter().all(|replicas| replicas.len() == self.replica_count);
        for (&(run, index, _), replicas) in segments.iter().zip(&mut all_replicas) {
            for node in run.get_shards(index).iter().filter_map(get_node) {
                try_add_replica(replicas, node, run.segment_bytes[index], &mut free_bytes);
            }
        }
        for distance in (1..=self.mirror_count).filter(|_| has_all_replicas) {
            for (&(run, index, _), replicas) in segments.iter().zip(&mut all_replicas) {
                for rank in 0..self.replica_count {
                    let node = (usize::from(replicas[rank]) + distance) % self.slots.len();
                    try_add_replica(replicas, node, run.segment_bytes[index], &mut free_bytes);
                }
            }
        }
        let run_offsets = (runs.iter())
            .scan(0, |offset, run| Some(std::mem::replace(offset, *offset + run.segment_bytes.len())))
            .collect();
        Placement { run_offsets, replicas: all_replicas, is_within_memory }
    }

    fn find_best_node(&self, key_hash: u64, is_eligible: impl Fn(usize) -> bool) -> Option<usize> {
        (0..self.slots.len())
            .filter(|&node| is_eligible(node))
            .min_by_key(|&node| self.compute_score(node, key_hash))
    }

    /// The bits of a non-negative float, which sort like its value. Dividing a uniform score by the node's memory
    /// approximates weighted rendezvous hashing without a logarithm.
    fn compute_score(&self, node: usize, key_hash: u64) -> u32 {
        (compute_rendezvous_score(self.slots[node], key_hash) as f32 / self.memory_bytes[node] as f32)
            .to_bits()
    }
}

/// Adds `node` to `replicas`, unless it is among them or has fewer than `bytes` free.
fn try_add_replica(replicas: &mut Replicas, node: usize, bytes: u64, free_bytes: &mut [u64]) -> bool {
    let is_added = free_bytes[node] >= bytes && !replicas.contains(&(node as u16));
    if is_added {
        free_bytes[node] -= bytes;
        replicas.push(node as u16);
    }
    is_added
}

#[cfg(test)]
mod tests;
