//! Detecting that the local node cannot read or write the store while its peers can.
//!
//! Such a node answers pings, so it would stay elected until its heartbeat expires. It reports itself as
//! *disconnected* instead, and ranks last until its next heartbeat succeeds. In an outage of the whole store no
//! peer's probe succeeds, so nobody reports and no election changes.
//!
//! Heartbeats are small, and use only one of the links to a store with several addresses. So a node is also
//! disconnected while a transfer with the key, the directory or the size of a failed one succeeds only on its peers.
//!
//! A store that fails a fraction of all requests gives any node such results by chance. So the probes of a disconnected
//! peer count as failed, which keeps the last connected query node from reporting.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_ok};
use pagevec_storage::FailedTransfer;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::directory::EXPIRY_LISTING_COUNT;
use crate::{Cluster, Member, NodeId, Role, Rpc};

const PROBED_PEER_COUNT: usize = 3;
const PEER_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than [`PEER_PROBE_TIMEOUT`], so that a store that is equally slow for all nodes causes no report.
const LOCAL_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PEER_TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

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

/// Asks a peer whether it can write an object in this directory. An older peer has no handler, so its probe fails.
#[derive(Clone, Serialize, Deserialize)]
struct ProbeUpload(String);

impl Rpc for ProbeUpload {
    const METHOD: &'static str = "cluster.probe_upload";
    type Reply = bool;
}

/// Asks a peer whether it can write and read an object of this many bytes.
#[derive(Clone, Serialize, Deserialize)]
struct ProbeTransfer(u64);

impl Rpc for ProbeTransfer {
    const METHOD: &'static str = "cluster.probe_transfer";
    type Reply = bool;
}

/// Tells a node whether the transfers of the sender fail. Unless repeated, it expires like a heartbeat.
#[derive(Clone, Serialize, Deserialize)]
struct ReportTransferFault {
    id: NodeId,
    is_failing: bool,
}

impl Rpc for ReportTransferFault {
    const METHOD: &'static str = "cluster.report_transfer_fault";
    type Reply = ();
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
        self.is_node_disconnected(member.id)
    }

    fn is_node_disconnected(&self, id: NodeId) -> bool {
        let is_valid = |time: &Instant| time.elapsed() < self.heartbeat_interval * EXPIRY_LISTING_COUNT;
        self.view.is_disconnected(id) || self.transfer_faults.read().get(&id).is_some_and(is_valid)
    }

    /// Returns false while the local node is disconnected.
    pub fn has_store_access(&self) -> bool {
        !self.is_node_disconnected(self.local_id)
    }

    pub(crate) fn register_store_access_handlers(self: &Arc<Self>) {
        self.register_method(self, async |cluster, ProbeObject(key)| {
            Ok(cluster.store.probe_object(&key).await && cluster.has_store_access())
        });
        self.register_method(self, async |cluster, ProbeUpload(directory)| {
            Ok(cluster.probe_upload(&directory).await && cluster.has_store_access())
        });
        self.register_method(self, async |cluster, ProbeTransfer(byte_count)| {
            Ok(cluster.probe_transfer(byte_count).await && cluster.has_store_access())
        });
        self.register_method(self, async |cluster, ReportTransferFault { id, is_failing }| {
            match is_failing {
                true => cluster.transfer_faults.write().insert(id, Instant::now()),
                false => cluster.transfer_faults.write().remove(&id),
            };
            Ok(())
        });
        let cluster = self.clone();
        self.register(move |ProbeStore| {
            let cluster = cluster.clone();
            async move { Ok(cluster.probe_store(PEER_PROBE_TIMEOUT).await && cluster.has_store_access()) }
        });
        let cluster = self.clone();
        self.register(move |ReportDisconnection(id)| {
            cluster.view.update_directory(|directory| directory.set_disconnected(id, true));
            std::future::ready(Ok(()))
        });
    }

    /// Reports the local node as disconnected if the renewal of a heartbeat fails only locally.
    pub(crate) async fn check_store_access(self: &Arc<Self>) {
        if self
            .fails_only_locally(ProbeStore, PEER_PROBE_TIMEOUT, self.probe_store(LOCAL_PROBE_TIMEOUT))
            .await
        {
            tracing::warn!(
                "this node cannot read or write the store, but its peers can; it withdraws from elections"
            );
            self.broadcast(self.get_members().to_vec(), ReportDisconnection(self.local_id), REPORT_TIMEOUT)
                .await;
        }
    }

    /// Checks the last failed transfer once per heartbeat interval. It keeps to one transfer, and keeps reporting it,
    /// for as long as that fails only locally.
    pub(crate) async fn check_failed_transfers(self: Arc<Self>) {
        let mut local_fault = None;
        loop {
            self.sleep_and_check_idle_node(self.heartbeat_interval).await;
            let was_failing = local_fault.is_some();
            let Some(transfer) = local_fault.take().or_else(|| self.store.take_failed_transfer()) else {
                continue;
            };
            let is_failing = {
                let mut check = pin!(self.is_local_fault(&transfer));
                loop {
                    match timeout(self.heartbeat_interval, &mut check).await {
                        Ok(is_failing) => break is_failing,
                        Err(_) if was_failing => self.report_transfer_fault(true).await,
                        Err(_) => {}
                    }
                }
            };
            if is_failing || was_failing {
                self.report_transfer_fault(is_failing).await;
            }
            if is_failing {
                tracing::warn!(
                    transfer.key,
                    transfer.byte_count,
                    "a store transfer fails on this node but not on its peers; it withdraws from elections"
                );
                local_fault = Some(transfer);
            }
        }
    }

    /// Returns whether a probe with the key, the directory or the size of `transfer` fails only locally.
    async fn is_local_fault(self: &Arc<Self>, transfer: &FailedTransfer) -> bool {
        let (key, byte_count) = (&transfer.key, transfer.byte_count);
        let local_read =
            async { timeout(LOCAL_PROBE_TIMEOUT, self.store.probe_object(key)).await == Ok(true) };
        if self.fails_only_locally(ProbeObject(key.clone()), PEER_PROBE_TIMEOUT, local_read).await {
            return true;
        }
        // The first local probe saves the peers their transfers if the fault has ended.
        if let Some(directory) = &transfer.upload_directory
            && !self.probe_upload(directory).await
            && self
                .fails_only_locally(
                    ProbeUpload(directory.clone()),
                    PEER_PROBE_TIMEOUT,
                    self.probe_upload(directory),
                )
                .await
        {
            return true;
        }
        !self.probe_transfer(byte_count).await
            && self
                .fails_only_locally(
                    ProbeTransfer(byte_count),
                    PEER_TRANSFER_TIMEOUT,
                    self.probe_transfer(byte_count),
                )
                .await
    }

    /// `!` sorts before every namespace name and artifact id, so the listings that start at one omit the probe's key.
    async fn probe_upload(&self, directory: &str) -> bool {
        let key = format!("{directory}/!probe-{:016x}", self.get_local_member().slot);
        let has_succeeded = timeout(LOCAL_PROBE_TIMEOUT, self.store.probe_upload(&key)).await == Ok(true);
        let store = self.store.clone();
        self.spawn(async move { _ = store.delete(vec![key]).await });
        has_succeeded
    }

    async fn probe_transfer(&self, byte_count: u64) -> bool {
        let key = format!("cluster/probe-{:016x}", self.get_local_member().slot);
        let has_succeeded = self.store.probe_transfer(&key, byte_count).await;
        timeout(LOCAL_PROBE_TIMEOUT, self.store.delete(vec![key])).await.ok();
        has_succeeded
    }

    async fn report_transfer_fault(self: &Arc<Self>, is_failing: bool) {
        let report = ReportTransferFault { id: self.local_id, is_failing };
        self.broadcast(self.get_members().to_vec(), report, REPORT_TIMEOUT).await;
    }

    /// Returns whether `local_probe` fails between two successes of `probe` on one of [`PROBED_PEER_COUNT`] peers. The first
    /// rules out the end of a store outage. The second rules out its start, and that the peer has disconnected meanwhile.
    async fn fails_only_locally(
        self: &Arc<Self>,
        probe: impl Rpc<Reply = bool> + Clone + Sync,
        timeout: Duration,
        local_probe: impl Future<Output = bool>,
    ) -> bool {
        let probe_peer = |peer: Member| {
            let probe = probe.clone();
            Box::pin(
                async move { (self.call(&peer, probe, timeout).await == Ok(true)).then_some(peer).ok_or(()) },
            )
        };
        let first_probes = Vec::from_iter(self.list_probed_peers().into_iter().map(probe_peer));
        let second_probes =
            Vec::from_iter(join_all(first_probes).await.into_iter().flatten().map(probe_peer));
        !second_probes.is_empty() && !local_probe.await && select_ok(second_probes).await.is_ok()
    }

    pub(crate) fn list_probed_peers(&self) -> Vec<Member> {
        let mut peers = self.rank(&self.local_id.to_string(), Role::Query);
        peers.retain(|member| !self.is_local(member));
        peers.truncate(PROBED_PEER_COUNT);
        peers
    }

    async fn probe_store(&self, timeout: Duration) -> bool {
        matches!(tokio::time::timeout(timeout, self.view.renew_heartbeat()).await, Ok(Ok(())))
    }
}
