//! The runs of one manifest, and their placement.

use std::sync::Arc;

use pagevec_catalog::{DeleteSet, ShardAssignment};
use pagevec_index::{CodeWidth, RunInfo, RunTop, SegmentInfo};
use parking_lot::Mutex;
use roaring::RoaringBitmap;

use super::fleet::{Fleet, Fleets, Owner};
use super::pages::{NamespaceKey, PageKey};
use super::placement::{Placement, RunShape};

/// One run of a manifest.
#[derive(Clone)]
pub struct RunState {
    pub top: Arc<RunTop>,
    pub info: RunInfo,
    pub deletes: DeleteSet,
    pub shards: ShardAssignment,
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
    shapes: Vec<RunShape>,
    shard_slots: Vec<u64>,
    routes: Mutex<Option<Arc<Routes>>>,
}

/// A [`Placement`] with the nodes that it refers to.
pub struct Assignment {
    pub fleet: Arc<Fleet>,
    placement: Placement,
}

impl Assignment {
    /// The replicas of a segment, the primary first.
    pub fn get_owners(&self, address: SegmentAddress) -> impl Iterator<Item = &Owner> {
        self.get_owner_indexes(address).map(|index| &*self.fleet.owners[index])
    }

    /// The same as indexes into [`Fleet::owners`].
    pub fn get_owner_indexes(&self, address: SegmentAddress) -> impl Iterator<Item = usize> {
        self.placement.get_owners(address.run_index, address.segment_index)
    }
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
    pub fn new(namespace: &str, runs: Vec<RunState>, shard_slots: Vec<u64>) -> Self {
        let mut basis_ids = rustc_hash::FxHashSet::default();
        let mut count_new_basis_bytes = |top: &RunTop| {
            let is_new = top.get_basis_info().is_some_and(|info| basis_ids.insert(info.id));
            top.get_basis().filter(|_| is_new).map_or(0, |basis| basis.get_memory_bytes())
        };
        let describe_run = |run: &RunState| RunShape {
            // An artifact id is unique only within its namespace.
            id: run.info.id ^ xxhash_rust::xxh3::xxh3_128(namespace.as_bytes()),
            shards: run.shards.clone(),
            top_bytes: (run.top.get_memory_bytes() + count_new_basis_bytes(&run.top)) as u64,
            segment_bytes: run.top.get_segments().iter().map(|segment| segment.memory_bytes).collect(),
        };
        let run_id_bytes: Vec<u8> = runs.iter().flat_map(|run| run.info.id.to_le_bytes()).collect();
        Self {
            namespace: NamespaceKey::new(namespace),
            run_list_hash: xxhash_rust::xxh3::xxh3_128(&run_id_bytes),
            shapes: runs.iter().map(describe_run).collect(),
            runs,
            shard_slots,
            routes: Mutex::default(),
        }
    }

    pub fn get_runs(&self) -> &[RunState] {
        &self.runs
    }

    /// Returns the memory of one replica at the smallest code width, and of the top layers on `node_count` nodes.
    pub(super) fn compute_min_bytes(&self, node_count: usize) -> u64 {
        let top_bytes: u64 = self.shapes.iter().map(|shape| shape.top_bytes).sum();
        let segment_bytes = self.runs.iter().map(|run| run.info.compute_memory_bytes(CodeWidth::Narrow));
        top_bytes * node_count as u64 + segment_bytes.sum::<u64>()
    }

    /// Returns the size of one replica.
    pub(super) fn get_segment_bytes(&self) -> u64 {
        self.shapes.iter().flat_map(|shape| &shape.segment_bytes).sum()
    }

    pub(super) fn list_segments(&self) -> impl Iterator<Item = SegmentAddress> + Clone {
        self.shapes.iter().enumerate().flat_map(|(run_index, shape)| {
            (0..shape.segment_bytes.len())
                .map(move |segment_index| SegmentAddress { run_index, segment_index })
        })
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

    pub(super) fn get_routes(&self, fleets: Arc<Fleets>) -> Arc<Routes> {
        let mut cached = self.routes.lock();
        if let Some(routes) = cached.as_ref().filter(|routes| Arc::ptr_eq(&routes.fleets, &fleets)) {
            return routes.clone();
        }
        let mut known: Vec<_> =
            cached.iter().flat_map(|old| [old.serving.clone(), old.target.clone()]).collect();
        let mut assign = |fleet: &Arc<Fleet>| {
            known.iter().find(|assignment| Arc::ptr_eq(&assignment.fleet, fleet)).cloned().unwrap_or_else(
                || {
                    let placement = fleet.placer.place(&self.shapes, &self.shard_slots);
                    known.push(Arc::new(Assignment { fleet: fleet.clone(), placement }));
                    known[known.len() - 1].clone()
                },
            )
        };
        let (mut serving, target) = (assign(&fleets.serving), assign(&fleets.target));
        // After a restart of the whole cluster, the first active nodes cannot hold everything. Waiting
        // for a joining node to load a segment is then cheaper than loading it for every query.
        if !serving.placement.is_within_memory && target.fleet.owners.len() > serving.fleet.owners.len() {
            serving = target.clone();
        }
        let previous = cached.as_ref().and_then(|old| {
            if Arc::ptr_eq(&old.serving, &serving) { old.previous.clone() } else { Some(old.serving.clone()) }
        });
        cached.insert(Arc::new(Routes { fleets, serving, target, previous })).clone()
    }
}
