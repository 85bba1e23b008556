//! Detecting that the local node cannot read or write the store while its peers can.
//!
//! Such a node answers pings, so it would stay elected until its heartbeat expires. It reports itself as
//! *disconnected* instead, and ranks last until its next heartbeat succeeds. In an outage of the whole store no
//! peer's probe succeeds, so nobody reports and no election changes.

use std::sync::Arc;
use std::time::Duration;

use pagevec_storage::Priority;
use serde::{Deserialize, Serialize};

use crate::directory::format_heartbeat_key;
use crate::{Cluster, Member, NodeId, Role, Rpc};

const PROBED_PEER_COUNT: usize = 3;
const PEER_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than [`PEER_PROBE_TIMEOUT`], so that a store that is equally slow for all nodes causes no report.
const LOCAL_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks a peer to read and write its heartbeat. The reply says whether both succeeded.
#[derive(Clone, Serialize, Deserialize)]
struct ProbeStore;

impl Rpc for ProbeStore {
    const METHOD: &'static str = "cluster.probe_store";
    type Reply = bool;
}

/// Tells a node that the sender, which may be that node, is disconnected.
#[derive(Clone, Serialize, Deserialize)]
struct ReportDisconnection(NodeId);

impl Rpc for ReportDisconnection {
    const METHOD: &'static str = "cluster.report_disconnection";
    type Reply = ();
}

impl Cluster {
    /// Whether `member` has reported that it cannot read or write the store while its peers can.
    pub fn is_disconnected(&self, member: &Member) -> bool {
        self.view.is_disconnected(member.id)
    }

    pub(crate) fn register_store_access_handlers(self: &Arc<Self>) {
        let cluster = self.clone();
        self.register(move |ProbeStore| {
            let cluster = cluster.clone();
            async move { Ok(cluster.probe_store(PEER_PROBE_TIMEOUT).await) }
        });
        let cluster = self.clone();
        self.register(move |ReportDisconnection(id)| {
            cluster.view.update_directory(|directory| directory.set_disconnected(id, true));
            std::future::ready(Ok(()))
        });
    }

    /// Reports the local node as disconnected if a peer's probe succeeds and a later local probe fails. That order
    /// keeps the end of a store outage from causing a report.
    pub(crate) async fn check_store_access(self: &Arc<Self>) {
        let ranked_members = self.rank(&self.local_id.to_string(), Role::Query).into_iter();
        let peers = ranked_members.filter(|member| !self.is_local(member)).take(PROBED_PEER_COUNT).collect();
        let replies = self.broadcast(peers, ProbeStore, PEER_PROBE_TIMEOUT).await;
        if replies.contains(&true) && !self.probe_store(LOCAL_PROBE_TIMEOUT).await {
            tracing::warn!(
                "this node cannot read or write the store, but its peers can; it withdraws from elections"
            );
            self.broadcast(self.get_members().to_vec(), ReportDisconnection(self.local_id), REPORT_TIMEOUT)
                .await;
        }
    }

    async fn probe_store(&self, timeout: Duration) -> bool {
        let key = format_heartbeat_key(&self.get_local_member());
        let probe = async {
            self.store.get(&key, Priority::Head).await.is_ok() && self.view.write_heartbeat().await.is_ok()
        };
        tokio::time::timeout(timeout, probe).await.unwrap_or(false)
    }
}
