//! The replicas of the segments of one manifest on one list of nodes.

use std::sync::{Arc, OnceLock};

use pagevec_index::RunShards;
use rustc_hash::FxHashMap;

use super::fleet::{Fleet, Owner};
use super::placement::{BROADCAST_MEMORY_RATIO, Placer, Replicas, ShardMatching, TableEntry};
use super::run_set::{RunSet, SegmentAddress};
use crate::packing::pack_by_bytes;

/// A fleet hashes the segments that the table has on every node if they exceed its reserve by this factor.
const MAX_BROADCAST_EXCESS: f64 = 4.0;

/// Adjacent segments of a partitioned run have the same nodes, so that a search needs few calls. They take about this
/// many bytes, or this fraction of the smallest node if that is less.
const MAX_HASHED_CHUNK_BYTES: u64 = 64 << 20;
const HASHED_CHUNK_MEMORY_DIVISOR: u64 = 32;

/// Returns the replicas of the segments of each run that is not resident, by run index.
fn hash_partitioned_runs(run_set: &RunSet, placer: &Placer) -> FxHashMap<usize, Vec<Replicas>> {
    let chunk_bytes = (placer.get_min_memory_bytes() / HASHED_CHUNK_MEMORY_DIVISOR)
        .next_power_of_two()
        .min(MAX_HASHED_CHUNK_BYTES);
    let mut replicas_by_run = FxHashMap::default();
    for (run_index, run) in run_set.get_runs().iter().enumerate().filter(|(_, run)| !run.is_resident()) {
        let mut run_replicas = Vec::new();
        let segment_sizes = run.top.get_segments().iter().map(|segment| segment.memory_bytes);
        for chunk in pack_by_bytes(segment_sizes, chunk_bytes, |&bytes| bytes) {
            let hash = run_set.hash_segment(SegmentAddress { run_index, segment_index: run_replicas.len() });
            run_replicas.extend(std::iter::repeat_n(placer.hash_replicas(hash), chunk.len()));
        }
        replicas_by_run.insert(run_index, run_replicas);
    }
    replicas_by_run
}

/// Maps segments to nodes.
pub struct Assignment {
    pub fleet: Arc<Fleet>,
    pub(super) matching: ShardMatching,
    stored_shards: Arc<[RunShards]>,
    /// By run and segment. `None` if the table applies as stored, so that nothing is computed per segment.
    adapted_replicas: Option<Vec<Vec<Replicas>>>,
    /// The same for the runs that are not resident, which the table lacks.
    hashed_replicas: FxHashMap<usize, Vec<Replicas>>,
    /// Whether the first replica of every segment is within its node's memory limit.
    pub(super) is_within_memory: bool,
    /// The fraction of its memory that the top layers and the segments take on the fullest node.
    pub(super) max_fill_ratio: f64,
    /// The node of each shard of the key index, once a lookup has needed it.
    pub(super) key_shard_nodes: OnceLock<Vec<u16>>,
}

impl Assignment {
    pub(super) fn new(run_set: &RunSet, fleet: Arc<Fleet>) -> Self {
        let (placer, usage) = (&fleet.placer, run_set.get_usage());
        let max_broadcast_bytes =
            placer.get_min_memory_bytes() as f64 * BROADCAST_MEMORY_RATIO * MAX_BROADCAST_EXCESS;
        let keeps_broadcast = usage.broadcast_bytes as f64 <= max_broadcast_bytes;
        let mut free_bytes = placer
            .list_capacities(usage.size.top_bytes + if keeps_broadcast { usage.broadcast_bytes } else { 0 });
        let (matching, stored_shards) =
            (placer.match_shards(&run_set.shard_nodes), run_set.stored_shards.clone());
        let hashed_replicas = hash_partitioned_runs(run_set, placer);
        if keeps_broadcast
            && usage.unassigned_bytes == 0
            && let Some(free_bytes) = matching.subtract_whole_shards(&usage.shard_bytes, free_bytes.clone())
        {
            let max_fill_ratio = placer.compute_max_fill_ratio(&free_bytes);
            return Self {
                fleet,
                matching,
                stored_shards,
                adapted_replicas: None,
                hashed_replicas,
                key_shard_nodes: OnceLock::new(),
                is_within_memory: true,
                max_fill_ratio,
            };
        }

        metrics::counter!("pagevec_placement_adaptations_total").increment(1);
        let create_entry = |address: SegmentAddress| {
            let shards = stored_shards[address.run_index].get(address.segment_index).map(Vec::as_slice);
            let (hash, bytes) = (run_set.hash_segment(address), run_set.get_segment(address).memory_bytes);
            let entry = TableEntry { hash, bytes, shards: shards.unwrap_or_default() };
            (!keeps_broadcast || shards != Some(&[])).then_some((address, entry))
        };
        let (addresses, entries): (Vec<_>, Vec<_>) =
            run_set.list_resident_segments().filter_map(create_entry).unzip();
        let (all_replicas, is_within_memory) = placer.place_segments(&entries, &matching, &mut free_bytes);
        let max_fill_ratio = placer.compute_max_fill_ratio(&free_bytes);
        let mut adapted: Vec<_> = run_set
            .get_runs()
            .iter()
            .map(|run| vec![Replicas::new(); run.top.get_segments().len()])
            .collect();
        for (address, replicas) in addresses.into_iter().zip(all_replicas) {
            adapted[address.run_index][address.segment_index] = replicas;
        }
        Self {
            fleet,
            matching,
            stored_shards,
            adapted_replicas: Some(adapted),
            hashed_replicas,
            key_shard_nodes: OnceLock::new(),
            is_within_memory,
            max_fill_ratio,
        }
    }

    /// The replicas of a segment, the primary first. If it is on every node, the local one is the primary.
    pub fn get_owners(&self, address: SegmentAddress) -> impl Iterator<Item = &Owner> {
        self.get_owner_indexes(address).map(|index| &*self.fleet.owners[index])
    }

    /// The same as indexes into [`Fleet::owners`].
    pub fn get_owner_indexes(&self, address: SegmentAddress) -> impl ExactSizeIterator<Item = usize> {
        let (entries, node_count) = (self.get_entries(address), self.fleet.owners.len());
        let has_nodes =
            self.adapted_replicas.is_some() || self.hashed_replicas.contains_key(&address.run_index);
        let first_node = self.fleet.local_index.unwrap_or(address.run_index);
        (0..if entries.is_empty() { node_count } else { entries.len() }).map(move |rank| {
            match entries.get(rank) {
                None => (first_node + rank) % node_count,
                Some(&node) if has_nodes => node.into(),
                Some(&shard) => {
                    self.matching.nodes[usize::from(shard)].expect("each used shard has a node").into()
                }
            }
        })
    }

    /// Returns whether a segment is on every node, whichever nodes there are.
    pub fn is_broadcast(&self, address: SegmentAddress) -> bool {
        self.get_entries(address).is_empty()
    }

    /// Returns the number of a segment's shards that have a node, if some have none. Their replicas come first.
    pub fn count_surviving_replicas(&self, address: SegmentAddress) -> Option<usize> {
        self.adapted_replicas.as_ref()?;
        let shards = self.stored_shards[address.run_index].get(address.segment_index)?;
        let has_node =
            |shard: &&u16| self.matching.nodes.get(usize::from(**shard)).is_some_and(Option::is_some);
        Some(shards.iter().filter(has_node).count()).filter(|&count| count < shards.len())
    }

    /// Returns the adapted or hashed nodes of a segment, or else its stored shards.
    fn get_entries(&self, SegmentAddress { run_index, segment_index }: SegmentAddress) -> &[u16] {
        if let Some(replicas) = self.hashed_replicas.get(&run_index) {
            return &replicas[segment_index];
        }
        match &self.adapted_replicas {
            Some(replicas) => &replicas[run_index][segment_index],
            None => &self.stored_shards[run_index][segment_index],
        }
    }
}
