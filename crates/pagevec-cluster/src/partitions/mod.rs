//! Detecting lasting partitions between nodes that all still reach the store.
//!
//! Heartbeats do not show such a fault. So a node probes the peers that it suspects, and stores a report of those that
//! stay unreachable. Every node lists the same reports, and excludes the same nodes from its view. A healthy cluster
//! sends no probe. See `journal/partitions.md`.

mod exclusion;
mod report;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagevec_error::Error;
use pagevec_storage::Priority;
use serde::{Deserialize, Serialize};
use tokio::time::{MissedTickBehavior, interval, sleep};

pub use self::exclusion::choose_excluded_nodes;
use self::report::format_report_keys;
pub use self::report::{Report, shorten_id};
use crate::{Cluster, Health, Member, NodeId, Rpc};

/// A peer is reported after this many failed probes in a row, one per heartbeat interval.
const REPORTED_FAILURE_COUNT: u32 = 3;
/// The further probes of a peer that has failed fewer. They cost no message while it stays silent.
const RECHECKS_PER_ROUND: u32 = 20;
/// A silent peer fails a probe much earlier, so only a peer that is busy sending uses this time.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);

/// Tests the link to a peer, and asks it to probe the nodes that the sender has just failed to reach.
#[derive(Clone, Default, Serialize, Deserialize)]
struct ProbeLink(Vec<NodeId>);

impl Rpc for ProbeLink {
    const METHOD: &'static str = "cluster.probe_link";
    type Reply = ();
}

impl Cluster {
    /// Whether the other nodes have removed the local node from their views because of a lasting partition.
    pub fn is_excluded(&self) -> bool {
        self.view.directory.lock().is_local_excluded()
    }

    /// The peers that still write heartbeats, but are excluded because of a lasting partition.
    pub fn list_excluded_peers(&self) -> Vec<Member> {
        self.view.directory.lock().list_excluded_peers()
    }

    pub(crate) fn register_link_probe_handler(self: &Arc<Self>) {
        self.register_method(self, async |cluster, ProbeLink(ids)| {
            cluster.requested_probe_ids.lock().extend(ids);
            Ok(())
        });
    }

    pub(crate) async fn monitor_links(self: Arc<Self>) {
        let mut failure_counts = BTreeMap::<NodeId, u32>::new();
        let mut rounds = interval(self.heartbeat_interval);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                _ = rounds.tick() => {}
                () = self.recheck_unreported_peers(&mut failure_counts) => {}
            }
            let failed_ids = self.find_unreachable_peers(failure_counts.keys().copied()).await;
            let count_failure = |id| (id, failure_counts.get(&id).map_or(1, |count| count + 1));
            failure_counts = failed_ids.into_iter().map(count_failure).collect();
            if let Err(error) = self.store_report(&failure_counts).await {
                tracing::warn!(%error, "cannot store the report of unreachable peers");
            }
        }
    }

    /// Removes the unreported peers of `failure_counts` that answer between two rounds, and never returns. A node that
    /// stalls periodically can miss the probe of each round.
    async fn recheck_unreported_peers(self: &Arc<Self>, failure_counts: &mut BTreeMap<NodeId, u32>) {
        let mut peers =
            if failure_counts.is_empty() { Vec::new() } else { self.view.directory.lock().list_live_peers() };
        loop {
            peers.retain(|peer| {
                failure_counts.get(&peer.id).is_some_and(|&count| count < REPORTED_FAILURE_COUNT)
            });
            if peers.is_empty() {
                return std::future::pending().await;
            }
            sleep(self.heartbeat_interval / RECHECKS_PER_ROUND).await;
            let failed_ids = self.probe_links(&peers, ProbeLink::default()).await;
            for peer in peers.iter().filter(|peer| !failed_ids.contains(&peer.id)) {
                failure_counts.remove(&peer.id);
            }
        }
    }

    /// Probes the doubtful peers. After a new failure it probes all others too, which finds the extent of a partition.
    async fn find_unreachable_peers(
        self: &Arc<Self>,
        known_ids: impl Iterator<Item = NodeId>,
    ) -> Vec<NodeId> {
        let known_ids: BTreeSet<_> = known_ids.collect();
        let mut requested_ids = std::mem::take(&mut *self.requested_probe_ids.lock());
        requested_ids.extend(self.view.directory.lock().list_reporter_ids());
        let peers = self.view.directory.lock().list_live_peers();
        let (doubtful_peers, other_peers): (Vec<_>, Vec<_>) = peers.into_iter().partition(|peer| {
            known_ids.contains(&peer.id)
                || requested_ids.contains(&peer.id)
                || self.get_health(peer) == Health::Suspected
        });
        let mut failed_ids = self.probe_links(&doubtful_peers, ProbeLink::default()).await;
        if failed_ids.iter().any(|id| !known_ids.contains(id)) {
            failed_ids.extend(self.probe_links(&other_peers, ProbeLink(failed_ids.clone())).await);
        }
        failed_ids
    }

    /// Returns the ids of the `peers` that do not answer.
    async fn probe_links(self: &Arc<Self>, peers: &[Member], probe: ProbeLink) -> Vec<NodeId> {
        let calls = peers.iter().map(|peer| {
            self.call_with_response_timeout(peer, probe.clone(), PROBE_TIMEOUT, PROBE_TIMEOUT / 2)
        });
        join_all(calls)
            .await
            .iter()
            .zip(peers)
            .filter(|(result, _)| result.is_err())
            .map(|(_, peer)| peer.id)
            .collect()
    }

    /// Makes the listed reports of the local node match `failure_counts`.
    async fn store_report(&self, failure_counts: &BTreeMap<NodeId, u32>) -> Result<(), Error> {
        let (keys, listed_keys) = {
            let directory = self.view.directory.lock();
            // A peer without heartbeats is about to expire anyway.
            let ids = failure_counts.iter().filter(|&(&id, &count)| {
                count >= REPORTED_FAILURE_COUNT && directory.has_recent_heartbeat(id)
            });
            (
                format_report_keys(&self.view.heartbeat_directory, self.local_id, ids.map(|(&id, _)| id)),
                directory.list_local_report_keys(),
            )
        };
        self.store
            .put_empty_objects(keys.difference(&listed_keys).cloned().collect(), Priority::Head)
            .await?;
        self.view.delete_keys(listed_keys.difference(&keys).cloned().collect()).await
    }
}
