//! Learning the current version of a namespace.
//!
//! A linearizable read needs a store read of the head that began after the request arrived. Queries on
//! a node share calls to the committer, and the committer shares its store reads among all nodes, so
//! the rate of head reads depends on neither the load nor the fleet. The committer only saves reads:
//! a read by any node is equally valid. So a slow call is repeated on a *backup*, the next node in the
//! committer's rendezvous order, and only after that does a node read the head itself.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use pagevec_storage::Priority;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Namespace;
use crate::Node;
use crate::cluster::{Health, Member, Role, Rpc};
use crate::error::{Error, ErrorCode, Result};
use crate::state::{Head, StoredHead};

/// Minimum time between the starts of two store reads of one head by one node.
const STORE_READ_INTERVAL: Duration = Duration::from_millis(8);
/// Minimum time between two calls to the committer. It grows with the fleet, which caps the committer's load.
const MIN_CALL_INTERVAL: Duration = Duration::from_millis(5);
const CALL_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(150);
/// The time after which a call is repeated, until the committer's usual latency is known.
const INITIAL_HEDGE_DELAY: Duration = Duration::from_millis(100);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
/// If both calls are slow because the store is, every node falls back at once. So the time between a node's
/// own reads grows with the fleet, or they would keep the store slow.
const FALLBACK_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(2500);
const MAX_FALLBACK_INTERVAL: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks for a fresh store read of a head. The reply is `None` unless it is newer than `known_version`.
#[derive(Serialize, Deserialize)]
struct ReadHead {
    namespace: Arc<str>,
    known_version: u64,
}

impl Rpc for ReadHead {
    const METHOD: &'static str = "namespace.read_head";
    type Reply = Option<Arc<Head>>;
}

pub fn register_head_handlers(node: &Arc<Node>) {
    node.register(async |node, request: ReadHead| {
        let head = node.join_head_read(&node.namespaces.open(&request.namespace)?).await?;
        Ok((head.version > request.known_version).then_some(head))
    });
}

impl Node {
    /// Returns the node that should swap the head of `namespace`.
    pub(crate) fn elect_committer(&self, namespace: &Namespace) -> Member {
        self.cluster.elect(&namespace.name, Role::Query).unwrap_or_else(|| self.cluster.get_local_member())
    }

    /// Returns a version at least as new as every version that was published before this call.
    pub(crate) async fn confirm_head(self: &Arc<Self>, namespace: &Arc<Namespace>) -> Result<Arc<Head>> {
        let interval =
            MIN_CALL_INTERVAL.max(CALL_INTERVAL_PER_MEMBER * self.cluster.get_members().len() as u32);
        let create_read = || self.clone().read_head_through_committer(namespace.clone());
        namespace.confirmations.join(&self.cluster, interval, create_read).await
    }

    async fn read_head_through_committer(self: Arc<Self>, namespace: Arc<Namespace>) -> Result<Arc<Head>> {
        let committer = self.elect_committer(&namespace);
        if self.cluster.is_local(&committer) {
            return self.join_head_read(&namespace).await;
        }
        let hedge_delay = namespace.committer_latency.lock().get_hedge_delay();
        let hedge_delay = hedge_delay.map_or(INITIAL_HEDGE_DELAY, |delay| delay.max(MIN_HEDGE_DELAY));
        let committer_read = async {
            let start = Instant::now();
            let head = self.request_head(&committer, &namespace).await?;
            namespace.committer_latency.lock().record_latency(start.elapsed());
            Ok(head)
        };
        let backup_read = async {
            let members = self.cluster.rank(&namespace.name, Role::Query);
            let backup = members.iter().find(|member| member.id != committer.id).unwrap_or(&committer);
            let own_read = self.join_fallback_read(&namespace);
            race_with_fallback(self.request_head(backup, &namespace), hedge_delay, own_read).await
        };
        race_with_fallback(committer_read, hedge_delay, backup_read).await
    }

    /// Joins the store reads of `member`. Fails at once if it is known to be unresponsive.
    async fn request_head(&self, member: &Member, namespace: &Namespace) -> Result<Arc<Head>> {
        if self.cluster.get_health(member) != Health::Responsive {
            let message = format!("the node {} is unresponsive", member.http_address);
            return Err(Error::new(ErrorCode::NodeUnreachable, message));
        }
        let known = namespace.get_newest_head();
        let request = ReadHead { namespace: namespace.name.clone(), known_version: known.version };
        let reply = self.cluster.call(member, request, CALL_TIMEOUT).await?;
        Ok(namespace.observe_head(reply.unwrap_or(known)))
    }

    async fn join_fallback_read(self: &Arc<Self>, namespace: &Arc<Namespace>) -> Result<Arc<Head>> {
        let interval =
            MAX_FALLBACK_INTERVAL.min(FALLBACK_INTERVAL_PER_MEMBER * self.cluster.get_members().len() as u32);
        let create_read = || self.clone().read_head(namespace.clone());
        namespace.fallback_reads.join(&self.cluster, interval, create_read).await
    }

    async fn join_head_read(self: &Arc<Self>, namespace: &Arc<Namespace>) -> Result<Arc<Head>> {
        let create_read = || self.clone().read_head(namespace.clone());
        namespace.store_reads.join(&self.cluster, STORE_READ_INTERVAL, create_read).await
    }

    async fn read_head(self: Arc<Self>, namespace: Arc<Namespace>) -> Result<Arc<Head>> {
        Ok(self.read_stored_head(&namespace).await?.head.clone())
    }

    /// Reads the head object from the store.
    pub(crate) async fn read_stored_head(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
    ) -> Result<Arc<StoredHead>> {
        metrics::counter!("pagevec_head_reads_total").increment(1);
        let stored = StoredHead::read(&self.store, &namespace.name, Priority::Head).await?;
        // A swap with an unknown outcome can be applied after the indexers have looked for work.
        if stored.head.maintenance_due_ms == Some(0) && stored.head.find_maintenance_job().is_none() {
            self.notify_indexer(namespace);
        }
        Ok(namespace.observe_stored_head(stored))
    }
}

/// Returns the first success of `primary` and `fallback`, or the last error. `fallback` starts when
/// `primary` fails or has taken `delay`.
pub(super) async fn race_with_fallback<T>(
    primary: impl Future<Output = Result<T>> + Send,
    delay: Duration,
    fallback: impl Future<Output = Result<T>> + Send,
) -> Result<T> {
    let mut primary = primary.boxed();
    match tokio::time::timeout(delay, &mut primary).await {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(_)) => fallback.await,
        Err(_) => Ok(select_ok([primary, fallback.boxed()]).await?.0),
    }
}
