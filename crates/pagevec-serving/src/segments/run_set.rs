//! The runs of one manifest, and their placement.

use std::sync::{Arc, OnceLock};

use pagevec_catalog::{DeleteSet, Layout, Overlay, RegionPath, ShardAssignment, can_region_hold_key};
use pagevec_index::{CodeWidth, IndexView, PatchedAttributes, RunInfo, RunShards, RunTop, SegmentInfo};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::assignment::Assignment;
use super::fleet::{Fleet, Fleets};
use super::key_tree::KeyTree;
use super::pages::{NamespaceKey, PageKey};
use super::placement::ShardNode;
use super::usage::MemoryUsage;

/// One run of a manifest.
#[derive(Clone)]
pub struct RunState {
    pub top: Arc<RunTop>,
    pub info: RunInfo,
    pub region: RegionPath,
    pub deletes: DeleteSet,
    pub overlay: Overlay,
    pub shards: ShardAssignment,
}

impl RunState {
    /// Returns whether the segments are always in memory, and have shards. Those of the partitioned layout are in memory
    /// only while their keys have traffic, and are hashed over the nodes.
    pub(super) fn is_resident(&self) -> bool {
        Layout::Global.contains_region(&self.region)
    }
}

/// Identifies a segment within a [`RunSet`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentAddress {
    pub run_index: usize,
    pub segment_index: usize,
}

/// The runs of one manifest, oldest first.
pub struct RunSet {
    pub(super) namespace: NamespaceKey,
    runs: Vec<RunState>,
    /// The hash of the ids of `runs`, in order.
    pub(super) run_list_hash: u128,
    pub(super) stored_shards: Arc<[RunShards]>,
    pub(super) shard_nodes: Vec<ShardNode>,
    run_indexes: FxHashMap<u128, usize>,
    /// The runs of [`Layout::Partitioned`].
    key_tree: OnceLock<KeyTree>,
    pub(crate) patched_attributes: PatchedAttributes,
    usage: MemoryUsage,
    routes: Mutex<Option<Arc<Routes>>>,
}

/// Where the segments of a [`RunSet`] can be found under one membership.
pub struct Routes {
    fleets: Arc<Fleets>,
    /// Takes the traffic.
    pub serving: Arc<Assignment>,
    /// Replaces `serving` when the joins and leaves in progress have finished.
    pub target: Arc<Assignment>,
    /// The last different `serving`. Its owners may still hold what the new ones are loading.
    pub previous: Option<Arc<Assignment>>,
}

impl RunSet {
    pub fn new(namespace: &str, runs: Vec<RunState>, shard_nodes: Vec<ShardNode>) -> Self {
        let run_id_bytes: Vec<u8> = runs.iter().flat_map(|run| run.info.id.to_le_bytes()).collect();
        let mut patched_attributes = PatchedAttributes::new();
        for run in &runs {
            for (name, attribute) in run.overlay.merge_attributes() {
                Arc::make_mut(patched_attributes.entry(name.to_owned()).or_default())
                    .insert(run.info.id, attribute.segment_indexes);
            }
        }
        Self {
            run_indexes: runs.iter().map(|run| run.info.id).zip(0..).collect(),
            key_tree: OnceLock::new(),
            patched_attributes,
            namespace: NamespaceKey::new(namespace),
            run_list_hash: xxhash_rust::xxh3::xxh3_128(&run_id_bytes),
            stored_shards: runs.iter().map(|run| run.shards.segments.clone()).collect(),
            usage: MemoryUsage::measure(&runs),
            runs,
            shard_nodes,
            routes: Mutex::default(),
        }
    }

    pub fn get_runs(&self) -> &[RunState] {
        &self.runs
    }

    pub fn find_run_index(&self, run_id: u128) -> Option<usize> {
        self.run_indexes.get(&run_id).copied()
    }

    /// Returns the ascending indexes of the runs of [`Layout::Partitioned`] that can hold a key with one of `key_hashes`.
    pub(super) fn find_key_runs(&self, key_hashes: &[u64]) -> Vec<usize> {
        let regions = self.runs.iter().map(|run| &run.region[..]).enumerate();
        let regions = regions.filter(|(_, region)| Layout::Partitioned.contains_region(region));
        self.key_tree.get_or_init(|| KeyTree::new(regions)).find_runs(key_hashes)
    }

    /// Returns the index in this set of the run that has `view_index` in `view`.
    pub(crate) fn locate_view_run(&self, view: &IndexView, view_index: u32) -> usize {
        self.run_indexes[&view.get_runs()[view_index as usize].get_run_id()]
    }

    /// Returns whether `artifact_id` is a run whose records belong in the record mirror.
    pub(crate) fn is_mirrored(&self, artifact_id: u128) -> bool {
        self.find_run_index(artifact_id).is_some_and(|index| self.runs[index].info.is_mirrored)
    }

    /// Returns whether a run of `previous` is now assigned to other shards.
    pub(super) fn has_moved_segments(&self, previous: &Self) -> bool {
        let previous_shards: FxHashMap<_, _> =
            previous.runs.iter().map(|run| (run.info.id, &run.shards.segments)).collect();
        self.runs.iter().any(|run| {
            previous_shards.get(&run.info.id).is_some_and(|&shards| *shards != run.shards.segments)
        })
    }

    /// Returns the memory of one replica at the smallest code width, and of the top layers on `node_count` nodes.
    pub(super) fn compute_min_bytes(&self, node_count: usize) -> u64 {
        self.usage.size.top_bytes * node_count as u64
            + self.usage.size.segment_bytes[CodeWidth::Narrow as usize]
    }

    pub fn get_usage(&self) -> &MemoryUsage {
        &self.usage
    }

    pub(super) fn list_segments(&self) -> impl Iterator<Item = SegmentAddress> + Clone {
        self.list_segments_of_runs(|_| true)
    }

    fn list_segments_of_runs(
        &self,
        is_listed: impl Fn(&RunState) -> bool + Clone,
    ) -> impl Iterator<Item = SegmentAddress> + Clone {
        self.runs.iter().enumerate().filter(move |(_, run)| is_listed(run)).flat_map(|(run_index, run)| {
            (0..run.top.get_segments().len())
                .map(move |segment_index| SegmentAddress { run_index, segment_index })
        })
    }

    pub(super) fn list_resident_segments(&self) -> impl Iterator<Item = SegmentAddress> + Clone {
        self.list_segments_of_runs(|run| run.is_resident())
    }

    /// Returns the segments of the partitioned layout alone that may hold the key with `key_hash`.
    pub(super) fn list_key_segments(&self, key_hash: u64) -> impl Iterator<Item = SegmentAddress> {
        self.list_segments_of_runs(move |run| {
            !run.is_resident() && can_region_hold_key(&run.region, key_hash)
        })
        .filter(move |address| {
            self.runs[address.run_index].top.get_key_hash_range(address.segment_index).contains(&key_hash)
        })
    }

    /// Returns a hash that identifies a segment among those of all namespaces, whose run ids can be equal.
    pub(super) fn hash_segment(&self, address: SegmentAddress) -> u64 {
        let seed = xxh3_64_with_seed(
            &self.runs[address.run_index].info.id.to_le_bytes(),
            address.segment_index as u64,
        );
        xxh3_64_with_seed(self.namespace.name.as_bytes(), seed)
    }

    pub(super) fn get_segment(&self, address: SegmentAddress) -> &SegmentInfo {
        &self.runs[address.run_index].top.get_segments()[address.segment_index]
    }

    pub(super) fn get_page_key(&self, address: SegmentAddress) -> PageKey {
        self.namespace.get_segment_key(self.get_segment(address).into())
    }

    pub(super) fn get_pending_deletes(&self, run_index: usize) -> Option<Arc<RoaringBitmap>> {
        let pending = self.runs[run_index].deletes.get_pending();
        (!pending.is_empty()).then(|| pending.clone())
    }

    /// No lock is held while routes are computed, so several threads may compute the same ones.
    pub(super) fn get_routes(&self, fleets: Arc<Fleets>) -> Arc<Routes> {
        let cached = self.routes.lock().clone();
        if let Some(routes) = cached.as_ref().filter(|routes| Arc::ptr_eq(&routes.fleets, &fleets)) {
            return routes.clone();
        }
        let mut known: Vec<_> =
            cached.iter().flat_map(|old| [old.serving.clone(), old.target.clone()]).collect();
        let mut assign = |fleet: &Arc<Fleet>| {
            known.iter().find(|assignment| Arc::ptr_eq(&assignment.fleet, fleet)).cloned().unwrap_or_else(
                || {
                    known.push(Arc::new(Assignment::new(self, fleet.clone())));
                    known[known.len() - 1].clone()
                },
            )
        };
        let (mut serving, target) = (assign(&fleets.serving), assign(&fleets.target));
        // After a restart of the whole cluster, the first active nodes cannot hold everything. Waiting
        // for a joining node to load a segment is then cheaper than loading it for every query.
        if !serving.is_within_memory && target.fleet.owners.len() > serving.fleet.owners.len() {
            serving = target.clone();
        }
        let previous = cached.as_ref().and_then(|old| {
            if Arc::ptr_eq(&old.serving, &serving) { old.previous.clone() } else { Some(old.serving.clone()) }
        });
        self.routes.lock().insert(Arc::new(Routes { fleets, serving, target, previous })).clone()
    }
}
