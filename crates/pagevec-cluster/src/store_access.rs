//! Detecting that the local node cannot read or write the store while its peers can.
//!
//! Such a node answers pings, so it would stay elected until its heartbeat expires. It reports itself as
//! *disconnected* instead, and ranks last until its next heartbeat succeeds. In an outage of the whole store no
//! peer's probe succeeds, so nobody reports and no election changes.
//!
//! Heartbeats use only one of the links to a store with several addresses, so failed range reads are checked too.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};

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

/// Asks a peer whether it can read the object with this key.
#[derive(Clone, Serialize, Deserialize)]
struct ProbeObject(String);

impl Rpc for ProbeObject {
    const METHOD: &'static str = "cluster.probe_object";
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

    /// Returns false while the local node is disconnected, or cannot read an object that a peer can.
    pub fn has_store_access(&self) -> bool {
        !self.view.is_disconnected(self.local_id) && !self.has_unreachable_object.load(Ordering::Relaxed)
    }

    pub(crate) fn register_store_access_handlers(self: &Arc<Self>) {
        self.register_method(self, async |cluster, ProbeObject(key)| {
            Ok(cluster.store.probe_object(&key).await)
        });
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
        if self.probe_peers(ProbeStore).await && !self.probe_store(LOCAL_PROBE_TIMEOUT).await {
            tracing::warn!(
                "this node cannot read or write the store, but its peers can; it withdraws from elections"
            );
            self.broadcast(self.get_members().to_vec(), ReportDisconnection(self.local_id), REPORT_TIMEOUT)
                .await;
        }
    }

    /// Once per heartbeat interval, repeats the last failed range read on peers and then locally. It keeps to one
    /// key for as long as only the local read fails.
    pub(crate) async fn check_failed_reads(self: Arc<Self>) {
        let mut unreachable_key = None;
        loop {
            tokio::time::sleep(self.heartbeat_interval).await;
            if let Some(key) = unreachable_key.take().or_else(|| self.store.take_failed_read_key())
                && self.probe_peers(ProbeObject(key.clone())).await
                && !tokio::time::timeout(LOCAL_PROBE_TIMEOUT, self.store.probe_object(&key))
                    .await
                    .unwrap_or(false)
            {
                tracing::warn!(key, "this node cannot read an object that its peers can; it is not ready");
                unreachable_key = Some(key);
            }
            self.has_unreachable_object.store(unreachable_key.is_some(), Ordering::Relaxed);
        }
    }

    /// Returns whether `probe` succeeds on any of [`PROBED_PEER_COUNT`] peers.
    async fn probe_peers(self: &Arc<Self>, probe: impl Rpc<Reply = bool> + Clone + Sync) -> bool {
        let ranked_members = self.rank(&self.local_id.to_string(), Role::Query).into_iter();
        let peers = ranked_members.filter(|member| !self.is_local(member)).take(PROBED_PEER_COUNT).collect();
        self.broadcast(peers, probe, PEER_PROBE_TIMEOUT).await.contains(&true)
    }

    async fn probe_store(&self, timeout: Duration) -> bool {
        matches!(tokio::time::timeout(timeout, self.view.renew_heartbeat()).await, Ok(Ok(())))
    }
}
