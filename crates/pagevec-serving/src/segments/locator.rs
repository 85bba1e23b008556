//! Applies placement to the current membership.

use std::sync::Arc;

use pagevec_cluster::Cluster;
use parking_lot::Mutex;

use super::fleet::Fleets;
use super::run_set::{Routes, RunSet};

/// Finds the replicas of segments.
pub struct SegmentLocator {
    cluster: Arc<Cluster>,
    replica_count: usize,
    fleets: Mutex<Arc<Fleets>>,
}

impl SegmentLocator {
    pub fn new(cluster: Arc<Cluster>, replica_count: usize) -> Self {
        let fleets = Fleets::new(cluster.get_members(), cluster.get_local_member(), replica_count, None);
        Self { cluster, replica_count, fleets: Mutex::new(Arc::new(fleets)) }
    }

    pub(super) fn get_routes(&self, run_set: &RunSet) -> Arc<Routes> {
        let fleets = {
            let mut fleets = self.fleets.lock();
            let members = self.cluster.get_members();
            if !Arc::ptr_eq(&fleets.members, &members) {
                *fleets = Arc::new(Fleets::new(
                    members,
                    self.cluster.get_local_member(),
                    self.replica_count,
                    Some(&fleets),
                ));
            }
            fleets.clone()
        };
        run_set.get_routes(fleets)
    }
}
