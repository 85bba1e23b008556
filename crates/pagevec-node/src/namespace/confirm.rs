//! Learning the current version of a namespace.
//!
//! A linearizable read needs a store read of the head that began after the request arrived. Queries on
//! a node share calls to the committer, and the committer shares its store reads among all nodes, so
//! the rate of head reads depends on neither the load nor the fleet. In a large fleet, relays share calls
//! in the same way. Each step starts after the request that it serves, and only saves reads:
//! a read by any node is equally valid. So a slow call is repeated on a *backup*, the next node in the
//! committer's rendezvous order, and only after that does a node read the head itself.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select;
use pagevec_storage::LatencyTracker;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Namespace;
use super::fresh_read::FreshRead;
use crate::Node;
use crate::cluster::{Member, Role, Rpc};
use crate::error::{ErrorCode, Result};
use crate::state::{Head, StoredHead};

/// Minimum time between the starts of two store reads of one head by one node.
const STORE_READ_INTERVAL: Duration = Duration::from_millis(8);
/// Minimum time between two calls for one head by one node.
const MIN_CALL_INTERVAL: Duration = Duration::from_millis(5);
/// Spaces the calls of each relay, so that the committer receives at most 1,000 per second from all of them.
const CALL_INTERVAL_PER_GROUP: Duration = Duration::from_millis(1);
/// The time after which a call is repeated, until its usual latency is known.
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
    /// The read fails if the head is older than this.
    min_version: u64,
    /// Whether the receiver is to ask the committer instead of the store.
    should_relay: bool,
}

impl Rpc for ReadHead {
    const METHOD: &'static str = "namespace.read_head";
    type Reply = Option<Arc<Head>>;
}

/// The shared calls of a node to the committer, or to its relay.
#[derive(Default)]
pub struct HeadCalls {
    calls: Arc<FreshRead<Arc<Head>>>,
    latency: Mutex<LatencyTracker>,
}

pub fn register_head_handlers(node: &Arc<Node>) {
    node.register(async |node, request: ReadHead| {
        metrics::counter!("pagevec_head_calls_served_total").increment(1);
        let namespace = node.namespaces.open(&request.namespace)?;
        namespace.head_guard.observe_published_version(request.min_version);
        let head = match request.should_relay {
            true => node.join_committer_call(&namespace).await?,
            false => node.join_head_read(&namespace).await?,
        };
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
        if self.count_relay_groups() == 0 {
            return self.join_committer_call(namespace).await;
        }
        let create_read = || self.clone().read_head_through_relay(namespace.clone());
        namespace.relay_calls.calls.join(&self.cluster, MIN_CALL_INTERVAL, create_read).await
    }

    async fn read_head_through_relay(self: Arc<Self>, namespace: Arc<Namespace>) -> Result<Arc<Head>> {
        let Some(relay) = self.elect_relay(&namespace).filter(|relay| !self.cluster.is_local(relay)) else {
            return self.join_committer_call(&namespace).await;
        };
        let call = self.request_head(&relay, &namespace, true);
        self.hedge_head_call(&namespace, &namespace.relay_calls, call).await
    }

    async fn join_committer_call(self: &Arc<Self>, namespace: &Arc<Namespace>) -> Result<Arc<Head>> {
        let interval = MIN_CALL_INTERVAL.max(CALL_INTERVAL_PER_GROUP * self.count_relay_groups() as u32);
        let create_read = || self.clone().read_head_through_committer(namespace.clone());
        namespace.committer_calls.calls.join(&self.cluster, interval, create_read).await
    }

    async fn read_head_through_committer(self: Arc<Self>, namespace: Arc<Namespace>) -> Result<Arc<Head>> {
        let committer = self.elect_committer(&namespace);
        if self.cluster.is_local(&committer) {
            return self.join_head_read(&namespace).await;
        }
        let call = self.request_head(&committer, &namespace, false);
        self.hedge_head_call(&namespace, &namespace.committer_calls, call).await
    }

    /// If `call` fails or is slower than the earlier `calls`, also asks the backup, and then the store.
    async fn hedge_head_call(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        calls: &HeadCalls,
        call: impl Future<Output = Result<Arc<Head>>> + Send,
    ) -> Result<Arc<Head>> {
        let hedge_delay = calls.latency.lock().get_hedge_delay();
        let hedge_delay = hedge_delay.map_or(INITIAL_HEDGE_DELAY, |delay| delay.max(MIN_HEDGE_DELAY));
        let timed_call = async {
            let start = Instant::now();
            let head = call.await?;
            calls.latency.lock().record_latency(start.elapsed());
            Ok(head)
        };
        let backup_read = async {
            let committer = self.elect_committer(namespace);
            let members = self.cluster.rank(&namespace.name, Role::Query);
            let backup = members.iter().find(|member| member.id != committer.id).unwrap_or(&committer);
            let own_read = self.join_fallback_read(namespace);
            race_with_fallback(self.request_head(backup, namespace, false), hedge_delay, own_read).await
        };
        race_with_fallback(timed_call, hedge_delay, backup_read).await
    }

    async fn request_head(
        &self,
        member: &Member,
        namespace: &Namespace,
        should_relay: bool,
    ) -> Result<Arc<Head>> {
        let known = namespace.get_newest_head();
        let request = ReadHead {
            namespace: namespace.name.clone(),
            known_version: known.version,
            min_version: namespace.head_guard.get_min_version(),
            should_relay,
        };
        let reply = self.cluster.call_if_responsive(member, request, CALL_TIMEOUT).await?;
        let head = namespace.observe_head(reply.unwrap_or(known));
        if !self.cluster.is_local(member) {
            namespace.head_copy.record_peer_check();
        }
        Ok(head)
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
        Ok(self.read_and_observe_head(&namespace, false).await?.head.clone())
    }

    /// Reads the head object from the store, as the base of a swap.
    pub(crate) async fn read_stored_head(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
    ) -> Result<Arc<StoredHead>> {
        self.read_and_observe_head(namespace, true).await
    }

    async fn read_and_observe_head(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        is_for_swap: bool,
    ) -> Result<Arc<StoredHead>> {
        metrics::counter!("pagevec_head_reads_total").increment(1);
        let stored = self.read_checked_head(namespace, is_for_swap).await?;
        // A swap with an unknown outcome can be applied after the indexers have looked for work.
        if stored.head.maintenance_due_ms == Some(0) && stored.head.find_maintenance_job().is_none() {
            self.notify_indexer(namespace);
        }
        let stored = namespace.observe_stored_head(stored);
        if stored.head.version > 0 && namespace.head_copy.is_missing() {
            self.start_head_copy(namespace);
        }
        Ok(stored)
    }
}

/// Returns the first success of `primary` and `fallback`, or the last error. `fallback` starts when
/// `primary` fails or has taken `delay`. A lost head is final, because another node may know fewer versions.
pub(super) async fn race_with_fallback<T>(
    primary: impl Future<Output = Result<T>> + Send,
    delay: Duration,
    fallback: impl Future<Output = Result<T>> + Send,
) -> Result<T> {
    let mut primary = primary.boxed();
    let should_fall_back =
        |result: &Result<T>| result.as_ref().is_err_and(|error| error.code != ErrorCode::HeadLost);
    let (result, other) = match tokio::time::timeout(delay, &mut primary).await {
        Ok(result) if should_fall_back(&result) => return fallback.await,
        Ok(result) => return result,
        Err(_) => select(primary, fallback.boxed()).await.factor_first(),
    };
    if should_fall_back(&result) { other.await } else { result }
}
