//! Learning the current version of a namespace.
//!
//! A linearizable read needs a store read of the head that began after the request arrived. Queries on
//! a node share calls to the elected reader, and that shares its store reads among all nodes, so
//! the rate of head reads depends on neither the load nor the fleet. Each step starts after the request that
//! it serves, and only saves reads: a read by any node is equally valid. So a slow call is repeated on a
//! *backup* reader, and only after that does a node read the head itself.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::{Cluster, Member, Rpc};
use pagevec_error::Result;
use pagevec_storage::{HedgePolicy, LatencyTracker, Store};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::ambiguity::{get_ambiguous_version, observe_committed_head, record_ambiguous_version};
use super::delta::{HeadDelta, KnownHead};
use super::durability::{is_durable_head, record_durable_head};
use super::fresh_read::{FreshRead, ReadDelay};
use super::guard::{HeadGuard, HeadRead};
use super::marker_check::{get_observation_time, record_observation_time};
use super::stored::{get_newest_stored_head, observe_stored_head};
use crate::election::Election;
use crate::fallback::race_with_fallback;
use crate::indexer_notifier::IndexerNotifier;
use crate::namespace::{Namespace, NamespaceRegistry};
use crate::state::{Head, HeadPair, StoredHead};

/// Spaces the store reads of one head by one node.
const STORE_READ_DELAY: ReadDelay = ReadDelay::AfterPreviousStart(Duration::from_millis(8));
/// A rotating reader collects calls first, so that two reads serve its whole period.
const ROTATING_READ_DELAY: ReadDelay = ReadDelay::AfterFirstCall(Duration::from_millis(10));
/// Spaces the calls for one head by one node.
const CALL_DELAY: ReadDelay = ReadDelay::AfterPreviousStart(Duration::from_millis(5));
const HEDGE_POLICY: HedgePolicy = HedgePolicy {
    initial_delay: Duration::from_millis(100),
    min_delay: Duration::from_millis(20),
    latency_multiplier: 1.3,
};
/// If both calls are slow because the store is, every node falls back at once. So the time between a node's
/// own reads grows with the fleet, or they would keep the store slow.
const FALLBACK_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(2500);
const MAX_FALLBACK_INTERVAL: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks for a fresh store read of a head.
#[derive(Serialize, Deserialize)]
struct ReadHead {
    namespace: Arc<str>,
    known: KnownHead,
    /// The read fails if the head is older than this.
    min_version: u64,
    /// The [`get_observation_time`] of `min_version`.
    observation_ms: u64,
    fleet_time_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct HeadReply {
    /// `None` unless the head is newer than the known one.
    delta: Option<HeadDelta>,
    /// Whether only the copy may hold that head.
    is_pending: bool,
    /// The [`get_observation_time`] of that head.
    observation_ms: u64,
    fleet_time_ms: u64,
}

impl Rpc for ReadHead {
    const METHOD: &'static str = "namespace.read_head";
    type Reply = HeadReply;
}

/// The reads and calls that the requests to one namespace share.
#[derive(Default)]
struct ReaderState {
    store_reads: Arc<FreshRead<Arc<Head>>>,
    /// Store reads in place of those of a slow reader and a slow backup.
    fallback_reads: Arc<FreshRead<Arc<Head>, 3>>,
    calls: Arc<FreshRead<Arc<Head>>>,
    call_latency: Mutex<LatencyTracker>,
}

/// Provides linearizable reads of heads.
pub struct HeadReader {
    pub(super) cluster: Arc<Cluster>,
    pub(super) store: Store,
    namespaces: Arc<NamespaceRegistry>,
    pub(super) election: Arc<Election>,
    pub(super) indexer_notifier: Arc<IndexerNotifier>,
    pub(super) guard: HeadGuard,
}

impl HeadReader {
    /// Creates the reader, and registers its handler with `cluster`.
    pub(crate) fn new(
        cluster: Arc<Cluster>,
        store: Store,
        namespaces: Arc<NamespaceRegistry>,
        election: Arc<Election>,
        indexer_notifier: Arc<IndexerNotifier>,
    ) -> Arc<Self> {
        let guard = HeadGuard {
            cluster: cluster.clone(),
            store: store.clone(),
            indexer_notifier: indexer_notifier.clone(),
            backfill_lock: Arc::default(),
        };
        let reader = Arc::new(Self { cluster, store, namespaces, election, indexer_notifier, guard });
        reader.cluster.register_method(&reader, Self::handle_read_head);
        reader
    }

    async fn handle_read_head(self: Arc<Self>, request: ReadHead) -> Result<HeadReply> {
        self.election.observe_fleet_time(request.fleet_time_ms);
        metrics::counter!("pagevec_head_calls_served_total").increment(1);
        let namespace = self.namespaces.open(&request.namespace)?;
        namespace.observe_published_version(request.min_version);
        record_observation_time(&namespace, request.observation_ms);
        let start_ms = self.election.get_fleet_time_ms();
        let mut head = self.join_head_read(&namespace).await?;
        if request.known.conflicts_with_head(&head) {
            record_ambiguous_version(&namespace, head.version);
            head = self.join_head_read(&namespace).await?;
        }
        // The caller may implement a feature whose fields this node has not decoded.
        head.features.check_writer_support(&namespace.name)?;
        let delta = (head.version > request.known.version)
            .then(|| HeadDelta::new(Head::clone(&head), &request.known));
        let is_pending = !is_durable_head(&namespace, &head);
        let observation_ms = get_observation_time(&namespace).min(start_ms);
        Ok(HeadReply { delta, is_pending, observation_ms, fleet_time_ms: self.election.get_fleet_time_ms() })
    }

    /// Returns the cached head object, if a swap may start from it without a checked read.
    pub(crate) fn get_stored_head(&self, namespace: &Namespace) -> Option<Arc<StoredHead>> {
        let min_version = namespace.get_min_version().max(get_ambiguous_version(namespace) + 1);
        get_newest_stored_head(namespace)
            .filter(|stored| stored.head.version >= min_version && !self.guard.has_fault(namespace))
            .filter(|stored| self.is_fenced(&stored.head))
            .filter(|stored| stored.head.features.check_writer_support(&namespace.name).is_ok())
    }

    /// Returns a version at least as new as every version that was published before this call.
    pub async fn confirm_head(self: &Arc<Self>, namespace: &Arc<Namespace>) -> Result<Arc<Head>> {
        let create_read = || self.clone().call_head_reader(namespace.clone());
        namespace.get_state::<ReaderState>().calls.join(&self.cluster, CALL_DELAY, create_read).await
    }

    /// If the call fails or is slower than the earlier ones, also asks the backup, and then the store.
    async fn call_head_reader(self: Arc<Self>, namespace: Arc<Namespace>) -> Result<Arc<Head>> {
        let reader = self.election.elect_head_reader(&namespace);
        if self.cluster.is_local(&reader) {
            return self.join_head_read(&namespace).await;
        }
        let latency = &namespace.get_state::<ReaderState>().call_latency;
        let hedge_delay = latency.lock().compute_hedge_delay(&HEDGE_POLICY);
        let timed_call = async {
            let start = Instant::now();
            let head = self.request_head(&reader, &namespace).await?;
            latency.lock().record_latency(start.elapsed());
            Ok(head)
        };
        let backup_read = async {
            let backup = self.election.elect_backup_reader(&namespace, &reader);
            let own_read = self.join_fallback_read(&namespace);
            race_with_fallback(self.request_head(&backup, &namespace), hedge_delay, own_read).await
        };
        race_with_fallback(timed_call, hedge_delay, backup_read).await
    }

    async fn request_head(
        self: &Arc<Self>,
        member: &Member,
        namespace: &Arc<Namespace>,
    ) -> Result<Arc<Head>> {
        let known = namespace.get_newest_head();
        let request = ReadHead {
            namespace: namespace.name.clone(),
            known: KnownHead::new(&known),
            observation_ms: get_observation_time(namespace),
            min_version: namespace.get_min_version(),
            fleet_time_ms: self.election.get_fleet_time_ms(),
        };
        let HeadReply { delta, is_pending, observation_ms, fleet_time_ms } =
            self.cluster.call_if_responsive(member, request, CALL_TIMEOUT).await?;
        self.election.observe_fleet_time(fleet_time_ms);
        let head = delta.map(|delta| delta.restore_head(&known).into()).unwrap_or(known);
        if !is_pending {
            record_durable_head(namespace, &head);
        }
        let head = observe_committed_head(namespace, head);
        record_observation_time(namespace, observation_ms);
        self.replace_ambiguous_head(namespace, head).await
    }

    async fn join_fallback_read(self: &Arc<Self>, namespace: &Arc<Namespace>) -> Result<Arc<Head>> {
        let interval =
            MAX_FALLBACK_INTERVAL.min(FALLBACK_INTERVAL_PER_MEMBER * self.cluster.get_members().len() as u32);
        let create_read = || self.clone().read_head(namespace.clone());
        namespace
            .get_state::<ReaderState>()
            .fallback_reads
            .join(&self.cluster, ReadDelay::AfterPreviousStart(interval), create_read)
            .await
    }

    async fn join_head_read(self: &Arc<Self>, namespace: &Arc<Namespace>) -> Result<Arc<Head>> {
        let create_read = || self.clone().read_head(namespace.clone());
        let delay = if self.election.is_reader_rotating() { ROTATING_READ_DELAY } else { STORE_READ_DELAY };
        namespace.get_state::<ReaderState>().store_reads.join(&self.cluster, delay, create_read).await
    }

    async fn read_head(self: Arc<Self>, namespace: Arc<Namespace>) -> Result<Arc<Head>> {
        let head = match self.read_head_and_marker(&namespace).await? {
            HeadRead::Pair(pair) => {
                if !pair.is_synchronized() {
                    self.schedule_repair(&namespace, pair.get_newest_head().version);
                }
                self.observe_pair(&namespace, &pair)
            }
            HeadRead::Single(head) => self.observe_head(&namespace, head),
        };
        self.replace_ambiguous_head(&namespace, head).await
    }

    /// Reads and checks both objects. If neither exists, also checks that the namespace has never been created.
    pub(crate) async fn read_head_pair(&self, namespace: &Arc<Namespace>) -> Result<HeadPair> {
        let pair = self.guard.read_checked_pair(namespace).await?;
        self.observe_pair(namespace, &pair);
        Ok(pair)
    }

    fn observe_pair(&self, namespace: &Arc<Namespace>, pair: &HeadPair) -> Arc<Head> {
        if let Some(base) = pair.get_swap_base() {
            observe_stored_head(namespace, base);
        }
        self.observe_head(namespace, pair.get_newest_head().clone())
    }

    fn observe_head(&self, namespace: &Arc<Namespace>, head: Arc<Head>) -> Arc<Head> {
        let head = observe_committed_head(namespace, head);
        self.indexer_notifier.observe_head(namespace, &head);
        head
    }
}
