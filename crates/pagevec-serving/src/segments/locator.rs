//! Applies placement to the current membership.

use std::sync::Arc;

use pagevec_cluster::{Cluster, MemberState, Role};
use parking_lot::Mutex;

use super::config::SegmentsConfig;
use super::fleet::Fleets;
use super::placement::MEMORY_FILL_RATIO;
use super::run_set::{Routes, RunSet};

/// Finds the replicas of segments.
pub struct SegmentLocator {
    cluster: Arc<Cluster>,
    replica_count: usize,
    max_mirror_count: usize,
    state: Mutex<LocatorState>,
}

struct LocatorState {
    fleets: Arc<Fleets>,
    /// The size of one replica of all namespaces that are active on this node.
    active_bytes: u64,
}

impl SegmentLocator {
    pub fn new(cluster: Arc<Cluster>, config: &SegmentsConfig) -> Self {
        let SegmentsConfig { replica_count, max_mirror_count, .. } = *config;
        let fleets = Fleets::new(cluster.get_members(), cluster.get_local_member(), replica_count, 0, None);
        let state = Mutex::new(LocatorState { fleets: Arc::new(fleets), active_bytes: 0 });
        Self { cluster, replica_count, max_mirror_count, state }
    }

    /// Records that the active manifest of a namespace has changed from `old` to `new`.
    pub(super) fn replace_active_run_set(&self, old: Option<&RunSet>, new: Option<&RunSet>) {
        let [old_bytes, new_bytes] = [old, new].map(|run_set| run_set.map_or(0, RunSet::get_segment_bytes));
        let mut state = self.state.lock();
        state.active_bytes = state.active_bytes + new_bytes - old_bytes;
        self.update_fleets(&mut state);
    }

    /// Nodes can disagree about the mirrors, since each counts the namespaces that it knows. That costs a repeated
    /// call at worst.
    fn update_fleets(&self, state: &mut LocatorState) {
        let members = self.cluster.get_members();
        let serving = members
            .iter()
            .filter(|member| member.role.includes(Role::Query) && member.state != MemberState::Joining);
        let usable_bytes = serving.map(|member| member.memory_bytes as f64).sum::<f64>() * MEMORY_FILL_RATIO;
        let copy_count = usable_bytes / (state.active_bytes * self.replica_count as u64).max(1) as f64;
        let mirror_count = (copy_count as usize).saturating_sub(1).min(self.max_mirror_count);
        if !Arc::ptr_eq(&state.fleets.members, &members) || state.fleets.mirror_count != mirror_count {
            let local = self.cluster.get_local_member();
            state.fleets =
                Arc::new(Fleets::new(members, local, self.replica_count, mirror_count, Some(&state.fleets)));
        }
    }

    /// Returns the configured number of replicas.
    pub fn get_replica_count(&self) -> usize {
        self.replica_count
    }

    /// Returns the query nodes that are not leaving, and the indexes of those that hold each segment of `run_set`.
    pub fn locate_segments(&self, run_set: &RunSet) -> (Vec<pagevec_cluster::Member>, Vec<Vec<usize>>) {
        let target = &self.get_routes(run_set).target;
        let members = target.fleet.owners.iter().map(|owner| owner.member.clone()).collect();
        (
            members,
            run_set.list_segments().map(|address| target.get_owner_indexes(address).collect()).collect(),
        )
    }

    pub(super) fn get_routes(&self, run_set: &RunSet) -> Arc<Routes> {
        let fleets = {
            let mut state = self.state.lock();
            if !Arc::ptr_eq(&state.fleets.members, &self.cluster.get_members()) {
                self.update_fleets(&mut state);
            }
            state.fleets.clone()
        };
        run_set.get_routes(fleets)
    }
}
