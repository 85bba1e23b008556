//! Assigns segments to nodes. Every node computes the same assignment from the same members and runs.
//!
//! Each run is first spread over the nodes by itself, so that publishing or retiring a run moves no
//! segment of another. A second pass applies the nodes' memory limits. See `journal/placement.md`.

use std::sync::{Arc, Weak};

use pagevec_cluster::{Member, compute_rendezvous_score};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The part of a node's memory that placement fills. The rest is for stand-ins and the log.
pub const MEMORY_FILL_RATIO: f64 = 0.85;
/// Marks a replica for which no node has room.
const NO_NODE: u16 = u16::MAX;

/// What placement needs to know of a run.
pub struct RunShape {
    pub id: u128,
    /// The size of the top layer, which every node holds.
    pub top_bytes: u64,
    pub segment_bytes: Vec<u64>,
}

impl RunShape {
    fn hash_segment(&self, segment_index: usize) -> u64 {
        xxh3_64_with_seed(&self.id.to_le_bytes(), segment_index as u64)
    }
}

/// Places runs on one fixed list of nodes, which it refers to by index.
pub struct Placer {
    nodes: Vec<Node>,
    replica_count: usize,
    /// The result of `spread_run` for each run that a live [`Placement`] contains.
    spread_runs: Mutex<FxHashMap<u128, Weak<Vec<u16>>>>,
}

struct Node {
    slot: u64,
    memory_bytes: u64,
    /// The node's fraction of the fleet's memory.
    weight: f64,
    inverse_weight: f32,
}

/// The owners of every segment of a list of runs.
pub struct Placement {
    replica_count: usize,
    /// The index of each run's first segment among all segments.
    run_offsets: Vec<usize>,
    /// `replica_count` node indexes per segment.
    owners: Vec<u16>,
    _spread_runs: Vec<Arc<Vec<u16>>>,
    /// Whether the first replica of every segment is within its owner's memory limit.
    pub is_within_memory: bool,
    /// Whether every further replica is too.
    pub has_all_replicas: bool,
}

impl Placement {
    /// The node indexes of a segment's replicas, the primary first.
    pub fn get_owners(&self, run_index: usize, segment_index: usize) -> impl Iterator<Item = usize> {
        let start = (self.run_offsets[run_index] + segment_index) * self.replica_count;
        let owners = self.owners[start..][..self.replica_count].iter();
        owners.filter(|&&node| node != NO_NODE).map(|&node| usize::from(node))
    }
}

impl Placer {
    /// `members` must not be empty.
    pub fn new(members: &[&Member], max_replica_count: usize) -> Self {
        let total_bytes: f64 = members.iter().map(|member| member.memory_bytes.max(1) as f64).sum();
        let nodes = members.iter().map(|member| {
            let weight = member.memory_bytes.max(1) as f64 / total_bytes;
            let inverse_weight = weight.recip() as f32;
            Node { slot: member.slot, memory_bytes: member.memory_bytes, weight, inverse_weight }
        });
        let replica_count = max_replica_count.clamp(1, members.len());
        Self { nodes: nodes.collect(), replica_count, spread_runs: Mutex::default() }
    }

    /// Places `runs`, oldest first. Further replicas are added for as long as memory allows.
    pub fn place(&self, runs: &[RunShape]) -> Placement {
        let spread_runs = self.get_spread_runs(runs);
        let mut owners: Vec<u16> = spread_runs.iter().flat_map(|owners| owners.iter().copied()).collect();
        let top_bytes: u64 = runs.iter().map(|run| run.top_bytes).sum();
        let mut free_bytes: Vec<u64> = (self.nodes.iter())
            .map(|node| ((node.memory_bytes as f64 * MEMORY_FILL_RATIO) as u64).saturating_sub(top_bytes))
            .collect();
        let mut is_within_memory = true;
        for rank in 0..self.replica_count {
            let mut max_free_bytes = u64::MAX;
            let segments =
                runs.iter().flat_map(|run| (0..run.segment_bytes.len()).map(move |index| (run, index)));
            for ((run, index), replicas) in segments.zip(owners.chunks_exact_mut(self.replica_count)) {
                let bytes = run.segment_bytes[index];
                let is_eligible =
                    |node: u16| free_bytes[usize::from(node)] >= bytes && !replicas[..rank].contains(&node);
                let owner = match replicas[rank] {
                    preferred if is_eligible(preferred) => Some(preferred),
                    _ if bytes > max_free_bytes => None,
                    _ => {
                        max_free_bytes = free_bytes.iter().copied().max().unwrap_or(0);
                        self.find_best_node(run.hash_segment(index), is_eligible)
                    }
                };
                match owner {
                    Some(node) => {
                        free_bytes[usize::from(node)] -= bytes;
                        replicas[rank] = node;
                    }
                    None if rank == 0 => is_within_memory = false,
                    None => replicas[rank] = NO_NODE,
                }
            }
        }
        let run_offsets = (runs.iter())
            .scan(0, |offset, run| Some(std::mem::replace(offset, *offset + run.segment_bytes.len())))
            .collect();
        let replica_count = self.replica_count;
        let has_all_replicas = is_within_memory && !owners.contains(&NO_NODE);
        Placement {
            replica_count,
            run_offsets,
            owners,
            _spread_runs: spread_runs,
            is_within_memory,
            has_all_replicas,
        }
    }

    /// All node indexes in rendezvous order for one segment. Stand-ins and extra replicas follow this
    /// order, so that all coordinators choose the same ones.
    pub fn rank_nodes(&self, run: &RunShape, segment_index: usize) -> Vec<usize> {
        let key_hash = run.hash_segment(segment_index);
        let mut indexes: Vec<usize> = (0..self.nodes.len()).collect();
        indexes.sort_by_cached_key(|&index| self.nodes[index].compute_score(key_hash));
        indexes
    }

    fn get_spread_runs(&self, runs: &[RunShape]) -> Vec<Arc<Vec<u16>>> {
        let mut cache = self.spread_runs.lock();
        if cache.len() + runs.len() > cache.capacity() {
            cache.retain(|_, owners| owners.strong_count() > 0);
        }
        let get_or_spread = |run: &RunShape| {
            cache.get(&run.id).and_then(Weak::upgrade).unwrap_or_else(|| {
                let owners = Arc::new(self.spread_run(run));
                cache.insert(run.id, Arc::downgrade(&owners));
                owners
            })
        };
        runs.iter().map(get_or_spread).collect()
    }

    /// Rendezvous hashing with bounded load: for each replica rank, a node takes segments of the run
    /// only while it has less than its share of the run's bytes.
    fn spread_run(&self, run: &RunShape) -> Vec<u16> {
        let run_bytes = run.segment_bytes.iter().sum::<u64>() as f64;
        let mut owners = vec![NO_NODE; run.segment_bytes.len() * self.replica_count];
        let mut unfilled_bytes = vec![0.0; self.nodes.len()];
        for rank in 0..self.replica_count {
            for (bytes, node) in unfilled_bytes.iter_mut().zip(&self.nodes) {
                *bytes += node.weight * run_bytes;
            }
            for (index, replicas) in owners.chunks_exact_mut(self.replica_count).enumerate() {
                let key_hash = run.hash_segment(index);
                let is_unused = |node: u16| !replicas[..rank].contains(&node);
                let node = self
                    .find_best_node(key_hash, |node| {
                        unfilled_bytes[usize::from(node)] > 0.0 && is_unused(node)
                    })
                    .or_else(|| self.find_best_node(key_hash, is_unused))
                    .expect("there are no more replicas than nodes");
                unfilled_bytes[usize::from(node)] -= run.segment_bytes[index] as f64;
                replicas[rank] = node;
            }
        }
        owners
    }

    fn find_best_node(&self, key_hash: u64, is_eligible: impl Fn(u16) -> bool) -> Option<u16> {
        let (mut best_score, mut best_node) = (u32::MAX, None);
        for (index, node) in (0..NO_NODE).zip(&self.nodes) {
            let score = node.compute_score(key_hash);
            if score < best_score && is_eligible(index) {
                (best_score, best_node) = (score, Some(index));
            }
        }
        best_node
    }
}

impl Node {
    /// The bits of a non-negative float, which sort like its value. Dividing a uniform score by the
    /// weight approximates weighted rendezvous hashing without a logarithm; the load bound corrects
    /// the remaining error.
    fn compute_score(&self, key_hash: u64) -> u32 {
        (compute_rendezvous_score(self.slot, key_hash) as f32 * self.inverse_weight).to_bits()
    }
}

#[cfg(test)]
mod tests {
    use pagevec_cluster::{MemberState, NodeId, Role};

    use super::*;

    const MEGABYTE: u64 = 1_000_000;

    fn create_placer(memory_bytes: &[u64]) -> Placer {
        let members: Vec<_> = (memory_bytes.iter().zip(0..))
            .map(|(&memory_bytes, index)| Member {
                id: NodeId(index),
                role: Role::Query,
                state: MemberState::Active,
                memory_bytes,
                rpc_address: "".into(),
                http_address: "".into(),
                slot: Member::compute_slot("host:1", &format!("host:{index}")),
                generation: 0,
            })
            .collect();
        Placer::new(&members.iter().collect::<Vec<_>>(), 2)
    }

    fn create_runs(run_count: u128, segment_count: usize, bytes: u64) -> Vec<RunShape> {
        (0..run_count)
            .map(|id| RunShape { id, top_bytes: 0, segment_bytes: vec![bytes; segment_count] })
            .collect()
    }

    fn list_owners(placer: &Placer, runs: &[RunShape]) -> Vec<Vec<usize>> {
        let placement = &placer.place(runs);
        let list_run = |(run_index, run): (usize, &RunShape)| {
            (0..run.segment_bytes.len()).map(move |index| placement.get_owners(run_index, index).collect())
        };
        runs.iter().enumerate().flat_map(list_run).collect()
    }

    fn count_segments(owners: &[Vec<usize>], node: usize) -> usize {
        owners.iter().filter(|replicas| replicas.contains(&node)).count()
    }

    #[test]
    fn a_small_run_is_balanced_with_two_distinct_replicas() {
        let owners = list_owners(&create_placer(&[64 * MEGABYTE; 10]), &create_runs(1, 125, 2 * MEGABYTE));
        assert!(owners.iter().all(|replicas| replicas.len() == 2 && replicas[0] != replicas[1]));
        for node in 0..10 {
            assert!(owners.iter().filter(|replicas| replicas[0] == node).count() <= 13);
            assert!(count_segments(&owners, node) <= 27);
        }
    }

    #[test]
    fn load_follows_memory() {
        let placer = create_placer(&[100, 100, 100, 100, 200, 200].map(|size| size * MEGABYTE));
        let owners = list_owners(&placer, &create_runs(1, 160, MEGABYTE));
        assert!(count_segments(&owners, 0).abs_diff(40) <= 3 && count_segments(&owners, 5).abs_diff(80) <= 3);
    }

    #[test]
    fn second_replicas_take_only_the_memory_that_is_left() {
        let placer = create_placer(&[20 * MEGABYTE; 10]);
        let runs = create_runs(150, 1, MEGABYTE);
        let owners = list_owners(&placer, &runs);
        assert!(placer.place(&runs).is_within_memory);
        assert!(!placer.place(&runs).has_all_replicas && placer.place(&runs[..50]).has_all_replicas);
        assert!((0..10).all(|node| count_segments(&owners, node) == 17));

        let runs = create_runs(200, 1, MEGABYTE);
        assert!(!placer.place(&runs).is_within_memory);
        assert!(list_owners(&placer, &runs).iter().all(|replicas| replicas.len() == 1));
    }

    #[test]
    fn retiring_a_run_moves_no_other_segment() {
        let placer = create_placer(&[1000 * MEGABYTE; 40]);
        let runs = create_runs(500, 8, MEGABYTE);
        assert_eq!(list_owners(&placer, &runs)[8..], list_owners(&placer, &runs[1..]));
    }

    #[test]
    fn losing_a_node_moves_few_replicas_between_the_others() {
        let runs = create_runs(7500, 8, MEGABYTE);
        let before = list_owners(&create_placer(&[10_000 * MEGABYTE; 40]), &runs);
        let after = list_owners(&create_placer(&[10_000 * MEGABYTE; 39]), &runs);
        let moved_count: usize = (before.iter().zip(&after))
            .map(|(old, new)| new.iter().filter(|node| !old.contains(node)).count())
            .sum();
        let lost_count = count_segments(&before, 39);
        assert!(moved_count < 2 * lost_count, "{moved_count} moved, {lost_count} lost");
    }
}
