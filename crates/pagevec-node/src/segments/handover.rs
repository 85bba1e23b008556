//! Joining and leaving without a cold query: the new owners load their shares before traffic moves.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, StreamExt};
use pagevec_catalog::list_recent_namespace_names;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Segments;
use crate::cluster::{Member, MemberState, NodeId, Role, Rpc};
use crate::error::Result;

const LISTING_TIMEOUT: Duration = Duration::from_secs(5);
const RECENT_NAMESPACE_COUNT: usize = 8;
const NAMESPACE_CONCURRENCY: usize = 32;

/// Reads the current manifest of a namespace and calls [`Segments::activate`] or
/// [`Segments::deactivate`].
pub type NamespaceOpener = Arc<dyn Fn(String) -> BoxFuture<'static, ()> + Send + Sync>;

/// Asks for the active namespaces in which a node is to own segments.
#[derive(Clone, Serialize, Deserialize)]
struct ListNamespaces(NodeId);

impl Rpc for ListNamespaces {
    const METHOD: &'static str = "segments.list_namespaces";
    type Reply = Vec<Arc<str>>;
}

/// Asks a node to open these namespaces, and to reply when all of its shares are loaded.
#[derive(Clone, Serialize, Deserialize)]
struct WarmShares(Vec<Arc<str>>);

impl Rpc for WarmShares {
    const METHOD: &'static str = "segments.warm_shares";
    type Reply = ();
}

impl Segments {
    /// Joins the cluster. The node then loads its share in the background and becomes active.
    ///
    /// `open_namespace` must read the current manifest of a namespace and call [`Self::activate`] or
    /// [`Self::deactivate`].
    pub async fn join<F>(
        self: &Arc<Self>,
        open_namespace: impl Fn(String) -> F + Send + Sync + 'static,
    ) -> Result<()>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        *self.namespace_opener.lock() = Some(Arc::new(move |name| open_namespace(name).boxed()));
        // The opener refers to the node, so it has to be dropped when the node stops.
        let opener_guard =
            scopeguard::guard(self.clone(), |segments| drop(segments.namespace_opener.lock().take()));
        self.cluster.spawn(async move {
            let _opener_guard = opener_guard;
            std::future::pending().await
        });
        let segments = self.clone();
        self.cluster
            .register(move |ListNamespaces(id)| std::future::ready(Ok(segments.list_namespaces_of(id))));
        let segments = self.clone();
        self.cluster.register(move |WarmShares(names)| segments.clone().warm_shares(names));

        self.cluster.join().await?;
        let segments = self.clone();
        self.cluster.spawn(async move {
            timeout(segments.config.join_timeout, segments.take_over_share()).await.ok();
            segments.cluster.set_state(MemberState::Active).await;
        });
        Ok(())
    }

    /// Whether the node has loaded its share and is not leaving.
    pub fn is_warm(&self) -> bool {
        self.cluster.get_local_member().state == MemberState::Active
    }

    /// Has the other nodes load the local share, and then leaves the cluster.
    pub async fn drain(self: &Arc<Self>) {
        self.cluster.set_state(MemberState::Leaving).await;
        let hand_over = |member: Member| async move {
            let request = WarmShares(self.list_namespaces_of(member.id));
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

    async fn take_over_share(self: &Arc<Self>) {
        let (local, mut peers) = (self.cluster.get_local_member(), self.list_affected_peers());
        if !local.role.includes(Role::Query) {
            return;
        }
        peers.retain(|member| member.state == MemberState::Active);
        // Nodes that start together all serve from the start. Otherwise each one that became active would
        // move segments between the others, which are still loading.
        if peers.is_empty() {
            self.cluster.set_state(MemberState::Warming).await;
        }
        let replies = self.cluster.broadcast(peers.clone(), ListNamespaces(local.id), LISTING_TIMEOUT).await;
        let mut names: BTreeSet<_> = replies.into_iter().flatten().collect();
        if names.is_empty() {
            // After a restart of the whole cluster, nobody knows which namespaces were in use.
            let recent_names = list_recent_namespace_names(&self.loader.store, RECENT_NAMESPACE_COUNT).await;
            names.extend(recent_names.into_iter().flatten().map(Arc::from));
        }
        if names.is_empty() {
            return;
        }
        if let Err(error) = self.clone().warm_shares(names.into_iter().collect()).await {
            tracing::warn!(%error, "warming failed; segments will be loaded on demand");
        }
        // The load bound also moves some segments between the other nodes.
        self.cluster.broadcast(peers, WarmShares(Vec::new()), self.config.drain_timeout).await;
    }

    fn list_namespaces_of(&self, id: NodeId) -> Vec<Arc<str>> {
        let mut run_sets = self.list_active_run_sets();
        run_sets.retain(|run_set| {
            let routes = self.get_routes(run_set);
            let mut owners = run_set.list_segments().flat_map(|address| routes.target.get_owners(address));
            owners.any(|owner| owner.member.id == id)
        });
        run_sets.iter().map(|run_set| run_set.namespace.name.clone()).collect()
    }

    async fn warm_shares(self: Arc<Self>, names: Vec<Arc<str>>) -> Result<()> {
        let segments = &self;
        futures::stream::iter(names)
            .for_each_concurrent(
                NAMESPACE_CONCURRENCY,
                |name| async move { segments.open_namespace(&name).await },
            )
            .await;
        let warm = |run_set: Arc<_>| async move { segments.prepare(&run_set).await };
        let loads = futures::stream::iter(self.list_active_run_sets()).map(warm);
        loads.buffer_unordered(NAMESPACE_CONCURRENCY).collect::<Vec<_>>().await.into_iter().collect()
    }

    pub(super) async fn open_namespace(&self, name: &str) {
        let opener = self.namespace_opener.lock().clone();
        if let Some(open_namespace) = opener {
            open_namespace(name.to_owned()).await;
        }
    }
}
