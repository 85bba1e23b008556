//! Joining and leaving without a cold query: the new owners load their segments before traffic moves.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use pagevec_cluster::{Cluster, Member, MemberState, NodeId, Role, Rpc};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_storage::Store;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::cache::SegmentCache;
use super::config::SegmentsConfig;
use super::locator::SegmentLocator;
use super::run_set::RunSet;
use super::source::RunSetSource;
use crate::warm_list::list_namespaces_to_warm;

const LISTING_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A node of the active fleet repeats a failing load for this long even if no peer can read the namespace either.
const UNSERVED_RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const NAMESPACE_CONCURRENCY: usize = 32;

/// Asks for the active namespaces in which a node is to own segments.
#[derive(Clone, Serialize, Deserialize)]
struct ListNamespaces(NodeId);

impl Rpc for ListNamespaces {
    const METHOD: &'static str = "segments.list_namespaces";
    type Reply = Vec<Arc<str>>;
}

/// Asks a node to open these namespaces, and to reply when all of its segments are loaded.
#[derive(Clone, Serialize, Deserialize)]
struct WarmSegments(Vec<Arc<str>>);

impl Rpc for WarmSegments {
    const METHOD: &'static str = "segments.warm_segments";
    type Reply = ();
}

/// Moves segments to and from the local node when it joins and leaves.
pub struct Handover {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) store: Store,
    pub(crate) locator: Arc<SegmentLocator>,
    pub(crate) segment_cache: Arc<SegmentCache>,
    pub(crate) source: Arc<dyn RunSetSource>,
    pub(crate) config: SegmentsConfig,
}

impl Handover {
    /// Joins the cluster. The node then loads its segments in the background and becomes active.
    pub async fn join(self: &Arc<Self>) -> Result<()> {
        self.cluster
            .register_method(self, async |handover, ListNamespaces(id)| Ok(handover.list_namespaces_of(id)));
        self.cluster.register_method(self, |handover, WarmSegments(names)| handover.warm_segments(names));
        self.cluster.join().await?;
        let handover = self.clone();
        self.cluster.spawn(async move {
            timeout(handover.config.join_timeout, handover.take_over_segments()).await.ok();
            handover.cluster.set_state(MemberState::Active).await;
        });
        Ok(())
    }

    /// Whether the node has loaded its segments and is not leaving.
    pub fn is_warm(&self) -> bool {
        self.cluster.get_local_member().state == MemberState::Active
    }

    /// Has the other nodes load the local segments, and then leaves the cluster.
    pub async fn drain(self: &Arc<Self>) {
        self.cluster.set_state(MemberState::Leaving).await;
        let hand_over = |member: Member| async move {
            let request = WarmSegments(self.list_namespaces_of(member.id));
            if let Err(error) = self.cluster.call(&member, request, self.config.drain_timeout).await {
                tracing::info!(%error, peer = %member.http_address, "leaving before the peer is warm");
            }
        };
        join_all(self.list_affected_peers().into_iter().map(hand_over)).await;
        self.cluster.leave().await;
    }

    /// The other query nodes, if the local node affects placement.
    fn list_affected_peers(&self) -> Vec<Member> {
        let is_query_node = self.cluster.get_local_member().role.includes(Role::Query);
        let is_affected = |member: &&Member| {
            is_query_node
                && member.role.includes(Role::Query)
                && member.state != MemberState::Leaving
                && !self.cluster.is_local(member)
        };
        self.cluster.get_members().iter().filter(is_affected).cloned().collect()
    }

    async fn take_over_segments(self: &Arc<Self>) {
        if !self.cluster.get_local_member().role.includes(Role::Query) {
            return;
        }
        let mut missing_object_messages = BTreeSet::new();
        let mut first_failure_time = None::<Instant>;
        loop {
            // No request depends on the readiness of a standby.
            let may_wait = self.cluster.is_standby()
                || first_failure_time.is_none_or(|time| time.elapsed() < UNSERVED_RETRY_TIMEOUT);
            let Err(error) = self.load_share(&mut missing_object_messages, may_wait).await else { return };
            first_failure_time.get_or_insert_with(Instant::now);
            tracing::warn!(%error, "cannot load this node's share of the index; it stays unready and tries again");
            sleep(self.store.get_environment().add_jitter(RETRY_DELAY)).await;
        }
    }

    /// Each attempt loads the current versions, so an object that an earlier one has added to `missing_object_messages`
    /// is lost, not retired. Without `may_wait`, a transient error fails the attempt only if a peer serves the namespaces.
    async fn load_share(
        self: &Arc<Self>,
        missing_object_messages: &mut BTreeSet<String>,
        may_wait: bool,
    ) -> Result<()> {
        let mut peers = self.list_affected_peers();
        peers.retain(|member| member.state == MemberState::Active);
        // Nodes that start together all serve from the start. Otherwise each one that became active would
        // move segments between the others, which are still loading.
        if peers.is_empty() {
            self.cluster.set_state(MemberState::Warming).await;
        }
        let peers = &peers;
        let request = ListNamespaces(self.cluster.get_local_member().id);
        // A first handshake waits for the store, which can take longer than a peer takes to become suspected.
        let replies = (self.cluster)
            .broadcast_with_response_timeout(peers.to_vec(), request, LISTING_TIMEOUT, LISTING_TIMEOUT)
            .await;
        if replies.is_empty() && !peers.is_empty() {
            let message = format!("none of {} active query nodes has listed its namespaces", peers.len());
            return Err(Error::new(ErrorCode::NodeUnreachable, message));
        }
        let mut names: BTreeSet<_> = replies.into_iter().flatten().collect();
        let is_served = !names.is_empty();
        if !is_served {
            // After a restart of the whole cluster, no node knows which namespaces were in use.
            names.extend(
                list_namespaces_to_warm(&self.store, self.cluster.is_standby())
                    .await?
                    .into_iter()
                    .map(Arc::from),
            );
        }
        if names.is_empty() {
            return Ok(());
        }
        let is_retried = |error: &Error| {
            let is_transient = should_retry(error);
            async move { is_transient && (may_wait || (is_served && self.has_warm_peer(peers).await)) }
        };
        let mut is_lost = |error: &Error| {
            error.code == ErrorCode::VersionRetired && !missing_object_messages.insert(error.message.clone())
        };
        match self.clone().warm_segments(names.into_iter().collect()).await {
            Err(error) if is_lost(&error) => {
                tracing::error!(%error, "an object of a current version is lost; the node joins without it");
            }
            Err(error) if is_retried(&error).await => return Err(error),
            Err(error) => tracing::warn!(%error, "warming failed; segments will be loaded on demand"),
            Ok(()) => {}
        }
        let has_partitioned_runs =
            |run_set: &Arc<RunSet>| run_set.get_runs().iter().any(|run| !run.is_resident());
        if self.segment_cache.list_active_run_sets().iter().any(has_partitioned_runs)
            && self.segment_cache.copy_active_keys(peers).await
            && let Err(error) = self.clone().warm_segments(Vec::new()).await
        {
            if !is_lost(&error) && is_retried(&error).await {
                return Err(error);
            }
            tracing::warn!(%error, "warming failed; the segments of partition keys will be loaded on demand");
        }
        // The load bound also moves some segments between the other nodes.
        self.cluster.broadcast(peers.to_vec(), WarmSegments(Vec::new()), self.config.drain_timeout).await;
        Ok(())
    }

    /// Without such a peer, one unreadable object would keep every node from serving the other namespaces.
    async fn has_warm_peer(&self, peers: &[Member]) -> bool {
        !self.cluster.broadcast(peers.to_vec(), WarmSegments(Vec::new()), LISTING_TIMEOUT).await.is_empty()
    }

    fn list_namespaces_of(&self, id: NodeId) -> Vec<Arc<str>> {
        let mut run_sets = self.segment_cache.list_active_run_sets();
        run_sets.retain(|run_set| {
            let routes = self.locator.get_routes(run_set);
            let mut owners = run_set.list_segments().flat_map(|address| routes.target.get_owners(address));
            owners.any(|owner| owner.member.id == id)
        });
        run_sets.iter().map(|run_set| run_set.namespace.name.clone()).collect()
    }

    async fn warm_segments(self: Arc<Self>, names: Vec<Arc<str>>) -> Result<()> {
        let (source, segment_cache) = (&self.source, &self.segment_cache);
        let refreshes =
            futures::stream::iter(names).map(|name| async move { source.refresh_run_set(&name).await });
        let mut results: Vec<_> = refreshes.buffer_unordered(NAMESPACE_CONCURRENCY).collect().await;
        let warm = |run_set: Arc<_>| async move { segment_cache.load_assigned_pages(&run_set, None).await };
        let loads = futures::stream::iter(self.segment_cache.list_active_run_sets()).map(warm);
        results.extend(loads.buffer_unordered(NAMESPACE_CONCURRENCY).collect::<Vec<_>>().await);
        let rank_error = |error: &Error| (should_retry(error), error.code != ErrorCode::VersionRetired);
        results.into_iter().filter_map(Result::err).max_by_key(rank_error).map_or(Ok(()), Err)
    }
}

/// A damaged namespace or a lack of memory does not end by itself, and must not keep a node from serving the rest.
fn should_retry(error: &Error) -> bool {
    error.is_transient() && error.code != ErrorCode::Overloaded
}
