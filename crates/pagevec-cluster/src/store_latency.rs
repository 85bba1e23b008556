//! Detecting that the store requests of the local node are much slower than those of its peers.
//!
//! Every write and query of a namespace waits for the store requests of its committer. So such a node reports itself as
//! *slow*, and ranks after the other active nodes. It keeps its segments and its clients.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::directory::EXPIRY_LISTING_COUNT;
use crate::store_access::REPORT_TIMEOUT;
use crate::{Cluster, Member, NodeId, Rpc};

/// A node whose requests take less than this is never slow, and does not probe its peers.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(250);
const SLOW_LATENCY_FACTOR: u32 = 3;

/// Asks a peer whether it can read its heartbeat.
#[derive(Clone, Serialize, Deserialize)]
struct ProbeLatency;

impl Rpc for ProbeLatency {
    const METHOD: &'static str = "cluster.probe_latency";
    type Reply = bool;
}

/// Tells a node that the sender, which may be that node, is slow. Unless repeated, it expires like a heartbeat.
#[derive(Clone, Serialize, Deserialize)]
struct ReportSlowness(NodeId);

impl Rpc for ReportSlowness {
    const METHOD: &'static str = "cluster.report_slowness";
    type Reply = ();
}

impl Cluster {
    pub(crate) fn is_slow(&self, member: &Member) -> bool {
        self.slowness_reports.read().get(&member.id).is_some_and(|&expiry_time| Instant::now() < expiry_time)
    }

    pub(crate) fn register_store_latency_handlers(self: &Arc<Self>) {
        self.register_method(self, async |cluster, ProbeLatency| {
            Ok(cluster.view.read_heartbeat().await.is_ok())
        });
        self.register_method(self, async |cluster, ReportSlowness(id)| {
            let now = Instant::now();
            let mut reports = cluster.slowness_reports.write();
            reports.retain(|_, expiry_time| now < *expiry_time);
            reports.insert(id, now + cluster.heartbeat_interval * EXPIRY_LISTING_COUNT);
            Ok(())
        });
    }

    /// Reports the local node as slow if most probed peers read the store in a fraction of `latency`, which is that of
    /// the fastest request of its last heartbeat round.
    pub(crate) async fn check_store_latency(self: Arc<Self>, latency: Duration) {
        if latency < MIN_SLOW_LATENCY {
            return;
        }
        let peers = self.list_probed_peers();
        let probes = peers.iter().map(|peer| {
            // A timeout of the call itself would count against the health of the peer.
            tokio::time::timeout(
                latency / SLOW_LATENCY_FACTOR,
                self.call(peer, ProbeLatency, latency + REPORT_TIMEOUT),
            )
        });
        let fast_count = join_all(probes).await.iter().filter(|reply| matches!(reply, Ok(Ok(true)))).count();
        if 2 * fast_count > peers.len() {
            if !self.is_slow(&self.get_local_member()) {
                tracing::warn!(
                    ?latency,
                    "the store is much slower for this node than for its peers; it ranks last in elections"
                );
            }
            self.broadcast(self.get_members().to_vec(), ReportSlowness(self.local_id), REPORT_TIMEOUT).await;
        }
    }
}
