//! Joining, leaving and heartbeats.
//!
//! The bucket is the source of the membership: each node makes one GET, one PUT and one LIST per interval,
//! whatever the size of the cluster. Changes of state are also announced directly, so that they take
//! effect at once. Membership only steers requests; no safety property depends on it.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use pagevec_error::Error;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Cluster, Member, MemberState, Rpc};

const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// The duration of a heartbeat round after which the node checks whether it alone has lost the store.
const SLOW_ROUND_THRESHOLD: Duration = Duration::from_secs(1);
/// The calls of one broadcast that are in progress at once.
pub const BROADCAST_CONCURRENCY: usize = 64;

/// Tells a peer the sender's record. The reply is the peer's record, and its [`Cluster::list_absent_nodes`], whose
/// heartbeats a new node may never see.
#[derive(Clone, Serialize, Deserialize)]
struct Announce(Member);

impl Rpc for Announce {
    const METHOD: &'static str = "cluster.announce";
    type Reply = (Member, Vec<Member>);
}

impl Cluster {
    /// Makes the node a member, in the state [`MemberState::Joining`].
    pub async fn join(self: &Arc<Self>) -> Result<(), Error> {
        let cluster = self.clone();
        self.register(move |Announce(member)| {
            cluster.view.update_directory(|directory| directory.record_announcement(member));
            std::future::ready(Ok((cluster.get_local_member(), cluster.list_absent_nodes())))
        });
        self.register_store_access_handlers();
        self.register_store_latency_handlers();
        self.register_starvation_handlers();
        self.register_link_probe_handler();
        self.watch_promotions();
        // Each node writes before it lists, so of two nodes that start together at least one sees the
        // other and announces itself.
        self.store.retry_while_congested(Error::is_transient, || self.view.write_heartbeat()).await?;
        self.store.retry_while_congested(Error::is_transient, || self.view.list_heartbeats(false)).await?;
        self.announce().await;
        self.spawn(self.clone().send_heartbeats());
        self.spawn(self.clone().delete_stale_heartbeats());
        self.spawn(self.clone().check_failed_transfers());
        self.spawn(self.clone().monitor_links());
        self.spawn(self.clone().connect_to_members());
        Ok(())
    }

    /// Connects to each new member, so that no query waits for a handshake, and every node sees a process end.
    async fn connect_to_members(self: Arc<Self>) {
        loop {
            let members = self.get_members();
            for member in members.iter().filter(|member| !self.is_local(member)) {
                self.get_peer(member).open_connection(&self.connector, &self.tasks);
            }
            self.wait_for_membership_change(&members).await;
        }
    }

    /// Advances the state of the local node, and tells the peers and the bucket.
    pub async fn set_state(self: &Arc<Self>, state: MemberState) {
        self.view.update_directory(|directory| directory.local.state = directory.local.state.max(state));
        tokio::join!(biased; self.announce(), self.store_local_record());
    }

    /// Replaces the heartbeat after a change of its key. After a failure, the next round does that.
    pub(crate) async fn store_local_record(&self) {
        let replacement = async {
            self.view.write_heartbeat().await?;
            self.view.delete_earlier_heartbeats().await
        };
        if let Err(error) = replacement.await {
            tracing::warn!(%error, "cannot store the new state of this node");
        }
    }

    /// Removes the node from the membership. It still answers calls until [`Self::stop`].
    pub async fn leave(self: &Arc<Self>) {
        self.set_state(MemberState::Left).await;
    }

    /// Calls each of `members`, and returns the replies of those that answered.
    pub async fn broadcast<R: Rpc + Clone + Sync>(
        self: &Arc<Self>,
        members: Vec<Member>,
        request: R,
        timeout: Duration,
    ) -> Vec<R::Reply> {
        self.broadcast_with_response_timeout(members, request, timeout, Duration::ZERO).await
    }

    /// Like [`Self::broadcast`], with the calls of [`Self::call_with_response_timeout`].
    pub async fn broadcast_with_response_timeout<R: Rpc + Clone + Sync>(
        self: &Arc<Self>,
        members: Vec<Member>,
        request: R,
        timeout: Duration,
        response_timeout: Duration,
    ) -> Vec<R::Reply> {
        let request = &request;
        futures::stream::iter(members)
            .map(|member| async move {
                self.call_with_response_timeout(&member, request.clone(), timeout, response_timeout).await
            })
            .buffer_unordered(BROADCAST_CONCURRENCY)
            .filter_map(|result| std::future::ready(result.ok()))
            .collect()
            .await
    }

    async fn announce(self: &Arc<Self>) {
        let peers = self.get_members().iter().filter(|member| !self.is_local(member)).cloned().collect();
        self.announce_to(peers).await;
    }

    async fn announce_to(self: &Arc<Self>, peers: Vec<Member>) {
        let replies = self.broadcast(peers, Announce(self.get_local_member()), ANNOUNCEMENT_TIMEOUT).await;
        self.view.update_directory(|directory| {
            for (member, absent_nodes) in replies {
                directory.record_announcement(member);
                directory.record_absent_nodes(absent_nodes);
            }
        });
    }

    async fn send_heartbeats(self: Arc<Self>) {
        loop {
            // Jitter spreads the requests of nodes that started together.
            let interval = self.heartbeat_interval.mul_f64(0.9 + 0.2 * self.environment.draw_fraction());
            self.sleep_and_check_starvation(interval).await;
            let round = self.run_heartbeat_round().shared();
            let check = async {
                if !matches!(tokio::time::timeout(SLOW_ROUND_THRESHOLD, round.clone()).await, Ok(Ok(()))) {
                    self.check_store_access().await;
                }
            };
            if let (Err(error), ()) = tokio::join!(biased; round.clone(), check) {
                tracing::warn!(%error, "heartbeat failed; the membership is kept as it is");
            } else if self.view.is_disconnected(self.local_id) {
                self.view.update_directory(|directory| directory.set_disconnected(self.local_id, false));
                self.announce().await;
            }
            self.retry_rejected_announcements();
        }
    }

    /// A peer on the same bucket also rejects this node if the local heartbeat was deleted during the handshake.
    fn retry_rejected_announcements(self: &Arc<Self>) {
        let (cluster, peers) = (self.clone(), self.view.directory.lock().list_rejecting_peers());
        if !peers.is_empty() {
            self.spawn(async move { cluster.announce_to(peers).await });
        }
    }

    /// A failed renewal ends the round, because those of the peers may be failing too. It begins with a read, so that a
    /// node that cannot read expires like one that cannot write.
    async fn run_heartbeat_round(self: &Arc<Self>) -> Result<(), Error> {
        let start_time = Instant::now();
        self.poll_promotion().await?;
        let read_end = Instant::now();
        self.view.write_heartbeat().await?;
        let write_end = Instant::now();
        self.view.list_heartbeats(true).await?;
        let latency = (read_end - start_time).min(write_end - read_end).min(write_end.elapsed());
        self.spawn(self.clone().check_store_latency(latency));
        self.peers.write().retain(|_, peer| peer.is_in_use() || Arc::strong_count(peer) > 1);
        self.round_finished.notify_one();
        Ok(())
    }

    /// Runs beside the heartbeats, because a node that awaited a stalled delete would expire.
    async fn delete_stale_heartbeats(self: Arc<Self>) {
        loop {
            self.round_finished.notified().await;
            let stale_keys = self.view.directory.lock().list_stale_keys();
            let deletion = self.view.delete_keys(stale_keys).await;
            if let Err(error) = deletion.and(self.view.delete_earlier_heartbeats().await) {
                tracing::warn!(%error, "cannot delete stale heartbeats");
            }
        }
    }
}
