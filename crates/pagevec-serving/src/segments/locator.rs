//! Applies placement to the current membership.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::{Cluster, Health, Member};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::time::Instant;

use super::config::SegmentsConfig;
use super::fleet::Fleets;
use super::run_set::{Routes, RunSet, SegmentAddress};

/// Finds the replicas of segments.
pub struct SegmentLocator {
    cluster: Arc<Cluster>,
    replica_count: usize,
    fleets: Mutex<Arc<Fleets>>,
    /// When the last `replica_count` query nodes disappeared without a handover, the latest first.
    loss_times: Mutex<Vec<Instant>>,
}

impl SegmentLocator {
    pub fn new(cluster: Arc<Cluster>, config: &SegmentsConfig) -> Self {
        let replica_count = config.replica_count;
        let fleets = Fleets::new(cluster.get_members(), cluster.get_local_member(), replica_count, None);
        Self { cluster, replica_count, fleets: Mutex::new(Arc::new(fleets)), loss_times: Mutex::default() }
    }

    /// Returns the configured number of replicas.
    pub fn get_replica_count(&self) -> usize {
        self.replica_count
    }

    /// Returns the node of each shard of `run_set`, among the query nodes that are not leaving. Nodes without a shard
    /// follow as further shards.
    pub fn list_shard_members(&self, run_set: &RunSet) -> Vec<Option<Member>> {
        let fleet = &self.get_fleets().target;
        let get_member = |node: Option<u16>| Some(fleet.owners[usize::from(node?)].member.clone());
        fleet.placer.match_shards(&run_set.shard_nodes).nodes.into_iter().map(get_member).collect()
    }

    /// Returns the table that describes where the segments of `run_set` are now: the result of
    /// [`Self::list_shard_members`], and the shards of each segment by run.
    pub fn describe_placement(&self, run_set: &RunSet) -> (Vec<Option<Member>>, Vec<Vec<Vec<u16>>>) {
        let target = &self.get_routes(run_set).target;
        let (mut members, mut node_shards) = (Vec::new(), vec![0; target.fleet.owners.len()]);
        for (shard, node) in (0..).zip(&target.matching.nodes) {
            node.inspect(|&node| node_shards[usize::from(node)] = shard);
            members.push(node.map(|node| target.fleet.owners[usize::from(node)].member.clone()));
        }
        let mut shards = vec![Vec::new(); run_set.get_runs().len()];
        for address @ SegmentAddress { run_index, .. } in run_set.list_resident_segments() {
            shards[run_index].push(match target.is_broadcast(address) {
                true => Vec::new(),
                false => target.get_owner_indexes(address).map(|node| node_shards[node]).collect(),
            });
        }
        (members, shards)
    }

    /// Returns the lowest number of unsuspected nodes that a segment of `run_set` is assigned to, if it has a segment.
    pub fn count_min_replicas(&self, run_set: &RunSet) -> Option<usize> {
        let serving = &self.get_routes(run_set).serving;
        let owners = serving.fleet.owners.iter();
        let is_live: Vec<_> =
            owners.map(|owner| self.cluster.get_health(&owner.member) != Health::Suspected).collect();
        let count_replicas =
            |address| serving.get_owner_indexes(address).filter(|&node| is_live[node]).count();
        run_set.list_resident_segments().map(count_replicas).min()
    }

    pub(super) fn get_routes(&self, run_set: &RunSet) -> Arc<Routes> {
        run_set.get_routes(self.get_fleets())
    }

    /// Discards the load history of the nodes. After a rebalancing, it would send too many tasks to the new replicas.
    pub(super) fn reset_task_counts(&self) {
        self.get_fleets().serving.reset_task_counts();
    }

    /// Whether so many nodes were lost within `duration` that a segment can have lost all its replicas.
    pub(super) fn has_lost_replicas_within(&self, duration: Duration) -> bool {
        self.loss_times.lock().get(self.replica_count - 1).is_some_and(|time| time.elapsed() < duration)
    }

    fn get_fleets(&self) -> Arc<Fleets> {
        let mut fleets = self.fleets.lock();
        let members = self.cluster.get_members();
        if !Arc::ptr_eq(&fleets.members, &members) {
            let ids: FxHashSet<_> = members.iter().map(|member| member.id).collect();
            let lost_owners = fleets.target.owners.iter().filter(|owner| !ids.contains(&owner.member.id));
            let mut loss_times = self.loss_times.lock();
            loss_times.splice(..0, lost_owners.map(|_| Instant::now()));
            loss_times.truncate(self.replica_count);
            let local = self.cluster.get_local_member();
            *fleets = Arc::new(Fleets::new(members, local, self.replica_count, Some(&fleets)));
        }
        fleets.clone()
    }
}
