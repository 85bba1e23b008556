//! Applies the placement table of a manifest to the live nodes. Every node computes the same replicas from the same
//! members and manifest.
//!
//! While the nodes are those that the table was made for, it applies as stored. Otherwise, until an indexer has
//! changed it, a shard stays on its node as far as that node's share of the memory reaches, and the remaining replicas
//! are hashed over the nodes that are below their shares. See `journal/placement-table.md`.

use std::sync::Arc;

use pagevec_cluster::{Member, compute_rendezvous_score};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The part of a node's memory that the top layers and its shards are planned to fill.
pub const MEMORY_FILL_RATIO: f64 = 0.85;
/// The further part of the smallest node's memory that is reserved for the segments on every node.
pub const BROADCAST_MEMORY_RATIO: f64 = 1.0 / 16.0;
/// No second replica takes a node beyond this part of its memory. The rest is for the log.
pub const MAX_MEMORY_FILL_RATIO: f64 = 11.0 / 12.0;
/// Hashing avoids a node that has this multiple of its share of the bytes.
const MAX_HASHED_IMBALANCE: f32 = 1.1;

/// The node that a shard was made for.
#[derive(Clone, Copy)]
pub struct ShardNode {
    pub slot: u64,
    /// It is 0 if the shard is no longer used.
    pub memory_bytes: u64,
}

/// One row of the placement table.
pub struct TableEntry<'a> {
    /// Identifies the segment among those of all namespaces.
    pub hash: u64,
    pub bytes: u64,
    /// Without any, all replicas are hashed.
    pub shards: &'a [u16],
}

impl TableEntry<'_> {
    fn hash_replica(&self, shard: u16) -> u64 {
        xxh3_64_with_seed(&shard.to_le_bytes(), self.hash)
    }
}

/// The node indexes of a segment's replicas, the primary first.
pub type Replicas = SmallVec<[u16; 4]>;

/// Places segments on one fixed list of nodes, which it refers to by index.
pub struct Placer {
    slots: Vec<u64>,
    memory_bytes: Vec<u64>,
    zones: Vec<Option<Arc<str>>>,
    replica_count: usize,
}

/// The nodes of the shards of one table.
pub struct ShardMatching {
    /// By shard. Nodes without a shard of the table follow as further shards.
    pub nodes: Vec<Option<u16>>,
    /// The fraction of each shard that stays on its node.
    kept_fractions: Vec<f32>,
    /// By node: the part of its share of the memory that its shard leaves free.
    spare_shares: Vec<f32>,
}

impl Placer {
    /// `members` must not be empty. A segment without shards gets `replica_count` replicas.
    pub fn new(members: &[&Member], replica_count: usize) -> Self {
        let (slots, memory_bytes, mut zones): (_, _, Vec<_>) = members
            .iter()
            .map(|member| (member.slot, member.memory_bytes.max(1), member.zone.clone()))
            .collect();
        if zones.iter().all(|zone| *zone == zones[0]) {
            zones.fill(None);
        }
        Self { slots, memory_bytes, zones, replica_count }
    }

    pub fn get_min_memory_bytes(&self) -> u64 {
        self.memory_bytes.iter().copied().min().unwrap_or(0)
    }

    /// A shard whose node has left takes a node without a shard.
    pub fn match_shards(&self, shards: &[ShardNode]) -> ShardMatching {
        let mut nodes_by_slot: FxHashMap<u64, u16> = self.slots.iter().copied().zip(0..).collect();
        let find_node =
            |shard: &ShardNode| (shard.memory_bytes > 0).then(|| nodes_by_slot.remove(&shard.slot))?;
        let mut nodes: Vec<_> = shards.iter().map(find_node).collect();
        let mut free_nodes = self.slots.iter().filter_map(|slot| nodes_by_slot.get(slot).copied());
        let mut vacant_shards: Vec<_> = (0..shards.len()).filter(|&shard| nodes[shard].is_none()).collect();
        vacant_shards.sort_by_key(|&shard| shards[shard].memory_bytes == 0);
        vacant_shards.into_iter().for_each(|shard| nodes[shard] = free_nodes.next());
        nodes.extend(free_nodes.map(Some));

        let mut spare_shares = compute_shares(self.memory_bytes.iter().copied());
        let keep_shard = |(share, node): (f32, &Option<u16>)| {
            let Some(node) = node.filter(|_| share > 0.0) else { return 0.0 };
            let kept_share = share.min(spare_shares[usize::from(node)]);
            spare_shares[usize::from(node)] -= kept_share;
            kept_share / share
        };
        let shard_shares = compute_shares(shards.iter().map(|shard| shard.memory_bytes));
        let kept_fractions = shard_shares.into_iter().zip(&nodes).map(keep_shard).collect();
        ShardMatching { nodes, kept_fractions, spare_shares }
    }

    /// Returns the bytes that each node has for its shard, beside `common_bytes` that every node holds.
    pub fn list_capacities(&self, common_bytes: u64) -> Vec<u64> {
        self.memory_bytes.iter().map(|&bytes| compute_shard_capacity(bytes, common_bytes)).collect()
    }

    /// Returns the largest fraction of a node's memory that is used if `free_bytes` of its capacity are left.
    pub fn compute_max_fill_ratio(&self, free_bytes: &[u64]) -> f64 {
        let free_ratios =
            free_bytes.iter().zip(&self.memory_bytes).map(|(&free, &total)| free as f64 / total as f64);
        MAX_MEMORY_FILL_RATIO - free_ratios.fold(MAX_MEMORY_FILL_RATIO, f64::min)
    }

    /// Returns the replicas of `entries`, and whether the first replica of each is within `free_bytes` of its node.
    /// First replicas take the memory first. Then come those that stay on their shard's node, so that the replicas of a
    /// lost node displace no others unless their segment has none left.
    pub fn place_segments(
        &self,
        entries: &[TableEntry],
        matching: &ShardMatching,
        free_bytes: &mut [u64],
    ) -> (Vec<Replicas>, bool) {
        let (mut all_replicas, mut is_within_memory) = (vec![Replicas::new(); entries.len()], true);
        // The hash of each replica that has no node yet, and its shard's node if it stays there.
        let list_pending = |entry: &TableEntry| -> SmallVec<[(u64, Option<u16>); 2]> {
            let unassigned_count = if entry.shards.is_empty() { self.replica_count } else { 0 };
            let shards = entry.shards.iter().copied().chain((0..=u16::MAX).rev().take(unassigned_count));
            shards.map(|shard| (entry.hash_replica(shard), matching.find_home(entry, shard))).collect()
        };
        let mut all_pending: Vec<_> = entries.iter().map(list_pending).collect();
        let total_bytes: u64 =
            entries.iter().zip(&all_pending).map(|(entry, pending)| entry.bytes * pending.len() as u64).sum();
        let balanced_free_bytes: Vec<u64> =
            (compute_shares(self.memory_bytes.iter().copied()).into_iter().zip(&*free_bytes))
                .map(|(share, bytes)| {
                    bytes.saturating_sub((MAX_HASHED_IMBALANCE * share * total_bytes as f32).ceil() as u64)
                })
                .collect();
        let (node_count, usual_count) = (self.slots.len(), self.replica_count.min(self.slots.len()));
        let passes = [
            (1, false),
            (1, true),
            (usual_count, false),
            (node_count, false),
            (usual_count, true),
            (node_count, true),
        ];
        for (max_count, is_hashed) in passes {
            for ((entry, replicas), pending) in entries.iter().zip(&mut all_replicas).zip(&mut all_pending) {
                pending.retain(|&mut (hash, home)| {
                    let overflows = |node: u16| free_bytes[usize::from(node)] < entry.bytes;
                    let rank_node = |&node: &u16| {
                        let is_unbalanced =
                            free_bytes[usize::from(node)] <= balanced_free_bytes[usize::from(node)];
                        let score = self.compute_score(node, hash, matching);
                        (
                            overflows(node),
                            self.shares_zone(node, replicas),
                            Some(node) != home,
                            is_unbalanced,
                            score,
                        )
                    };
                    let is_eligible =
                        |&node: &u16| replicas.is_empty() || !(overflows(node) || replicas.contains(&node));
                    let node = match is_hashed {
                        _ if replicas.len() >= max_count => None,
                        true => (0..self.slots.len() as u16).filter(is_eligible).min_by_key(rank_node),
                        false => home.filter(|&node| {
                            is_eligible(&node) && !overflows(node) && !self.shares_zone(node, replicas)
                        }),
                    };
                    let Some(node) = node else { return true };
                    is_within_memory &= !overflows(node);
                    free_bytes[usize::from(node)] = free_bytes[usize::from(node)].saturating_sub(entry.bytes);
                    replicas.push(node);
                    false
                });
            }
        }
        (all_replicas, is_within_memory)
    }

    /// Returns the node of each of `count` equal parts of something that `seed` identifies, and that no table lists.
    pub fn place_parts(&self, seed: u64, count: u64) -> Vec<u16> {
        let entries: Vec<_> =
            (0..count).map(|index| TableEntry { hash: seed ^ index, bytes: 1, shards: &[0] }).collect();
        let mut free_counts: Vec<u64> = (compute_shares(self.memory_bytes.iter().copied()).into_iter())
            .map(|share| (share * count as f32).ceil() as u64)
            .collect();
        self.place_segments(&entries, &self.match_shards(&[]), &mut free_counts)
            .0
            .into_iter()
            .flatten()
            .collect()
    }

    /// Returns the replicas of something that `hash` identifies, and that takes no reserved memory. A change of the nodes
    /// moves only the replicas that it must.
    pub fn hash_replicas(&self, hash: u64) -> Replicas {
        let scores = self.slots.iter().zip(&self.memory_bytes).map(|(&slot, &memory_bytes)| {
            (compute_rendezvous_score(slot, hash) as f32 / memory_bytes as f32).to_bits()
        });
        let scores = Vec::from_iter(scores);
        let mut replicas = Replicas::new();
        for _ in 0..self.replica_count {
            let nodes = (0..scores.len() as u16).filter(|node| !replicas.contains(node));
            replicas.extend(
                nodes.min_by_key(|&node| (self.shares_zone(node, &replicas), scores[usize::from(node)])),
            );
        }
        replicas
    }

    fn shares_zone(&self, node: u16, replicas: &[u16]) -> bool {
        let zone = &self.zones[usize::from(node)];
        zone.is_some() && replicas.iter().any(|&other| self.zones[usize::from(other)] == *zone)
    }

    /// The bits of a non-negative float, which sort like its value. Dividing a uniform score by the node's weight
    /// approximates weighted rendezvous hashing without a logarithm.
    fn compute_score(&self, node: u16, hash: u64, matching: &ShardMatching) -> u32 {
        let weight = matching.spare_shares[usize::from(node)].max(1e-12);
        (compute_rendezvous_score(self.slots[usize::from(node)], hash) as f32 / weight).to_bits()
    }
}

impl ShardMatching {
    /// Returns what is left of the nodes' `free_bytes`, if each shard stays on its node as a whole and fits there.
    pub fn subtract_whole_shards(&self, shard_bytes: &[u64], mut free_bytes: Vec<u64>) -> Option<Vec<u64>> {
        for (shard, &bytes) in shard_bytes.iter().enumerate().filter(|(_, bytes)| **bytes > 0) {
            self.kept_fractions.get(shard).filter(|fraction| **fraction == 1.0)?;
            let node = usize::from(self.nodes[shard]?);
            free_bytes[node] = free_bytes[node].checked_sub(bytes)?;
        }
        Some(free_bytes)
    }

    /// Returns the node of `shard`, if the replica of `entry` stays there.
    fn find_home(&self, entry: &TableEntry, shard: u16) -> Option<u16> {
        let kept_fraction = *self.kept_fractions.get(usize::from(shard))?;
        let position = f32::from(entry.hash_replica(shard) as u16) / 65_536.0;
        self.nodes[usize::from(shard)].filter(|_| position < kept_fraction)
    }
}

/// Returns the limit on the shard of a node with `memory_bytes`, beside `common_bytes` that every node holds.
pub fn compute_shard_capacity(memory_bytes: u64, common_bytes: u64) -> u64 {
    ((memory_bytes as f64 * MAX_MEMORY_FILL_RATIO) as u64).saturating_sub(common_bytes)
}

/// Returns the bytes that a log can take on each of `nodes`, if top layers and shards take `fill_ratio` of the fullest.
pub fn compute_log_capacity(nodes: &[Member], fill_ratio: f64) -> u64 {
    let free_ratio = 1.0 - (fill_ratio + BROADCAST_MEMORY_RATIO).min(MAX_MEMORY_FILL_RATIO);
    nodes.iter().map(|node| (node.memory_bytes as f64 * free_ratio) as u64).fold(u64::MAX, u64::min)
}

fn compute_shares(byte_counts: impl Iterator<Item = u64> + Clone) -> Vec<f32> {
    let total_bytes = byte_counts.clone().sum::<u64>().max(1) as f64;
    byte_counts.map(|bytes| (bytes as f64 / total_bytes) as f32).collect()
}

#[cfg(test)]
mod tests;
