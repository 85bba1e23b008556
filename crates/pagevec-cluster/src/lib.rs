//! Membership, failure detection and calls between nodes.

mod credentials;
mod directory;
mod encoding;
mod fleet;
mod frames;
mod handshake;
mod incompatible_nodes;
mod member;
mod membership;
#[cfg(feature = "test-support")]
mod memory_network;
mod other_fleets;
mod partitions;
mod peer;
mod process_probes;
mod rescan;
mod rpc;
mod server;
mod starvation;
mod store_access;
mod store_latency;
mod tasks;
#[cfg(test)]
mod tests;
mod tls;
mod transport;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pagevec_storage::{Environment, Store};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use self::credentials::{Credentials, compute_node_id, read_secret};
use self::fleet::{Fleet, format_heartbeat_directory};
#[cfg(feature = "test-support")]
pub use self::frames::MessageReceiver;
use self::handshake::Connector;
use self::incompatible_nodes::list_compatible_fleet;
pub use self::member::{Member, MemberState, NodeId, Role, compute_rendezvous_score};
pub use self::membership::BROADCAST_CONCURRENCY;
#[cfg(feature = "test-support")]
pub use self::memory_network::MemoryNetwork;
use self::other_fleets::ForeignWriters;
pub use self::peer::Health;
use self::peer::Peer;
pub use self::process_probes::ProbeResult;
pub use self::rescan::request_rescan;
use self::rpc::HandlerTable;
pub use self::rpc::PROTOCOL_VERSION;
pub use self::rpc::Rpc;
use self::server::Server;
use self::starvation::StarvationState;
use self::tasks::TaskScope;
use self::tls::TlsEndpoint;
pub use self::transport::{Stream, StreamReader, StreamWriter, TcpTransport, Transport};
use self::view::MembershipView;
use pagevec_error::{Error, ErrorCode};

/// How the local node presents itself to the cluster.
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    pub role: Role,
    /// The memory budget that placement may fill.
    pub memory_bytes: u64,
    /// Unique on its host. A node that restarts with the same value replaces its predecessor.
    pub http_address: String,
    /// See [`Member::zone`].
    pub zone: Option<String>,
    /// The name of the fleet to join, which is a standby until it is promoted. `None` joins the active fleet.
    pub standby_name: Option<String>,
    /// The time between two heartbeats. A silent node expires after about four intervals.
    pub heartbeat_interval: Duration,
    protocol_version: u16,
}

impl ClusterConfig {
    pub fn new(role: Role, memory_bytes: u64, http_address: String) -> Self {
        Self {
            role,
            memory_bytes,
            http_address,
            zone: None,
            standby_name: None,
            heartbeat_interval: Duration::from_secs(5),
            protocol_version: PROTOCOL_VERSION,
        }
    }
}

/// The local node's connection to the cluster.
///
/// The life cycle is [`start`](Self::start), [`register`](Self::register), [`join`](Self::join),
/// [`leave`](Self::leave), [`stop`](Self::stop). Skipping `leave` looks like a crash to the peers.
pub struct Cluster {
    local_id: NodeId,
    fleet: Fleet,
    foreign_writers: watch::Sender<ForeignWriters>,
    /// The HTTP address of each node in [`Self::list_paused_nodes`].
    paused_nodes: Mutex<BTreeMap<NodeId, Arc<str>>>,
    /// The nodes that have left that list because the connection ended without a response.
    unanswered_ids: Mutex<BTreeSet<NodeId>>,
    /// When [`Self::probe_process_with_retries`] has last found each machine unreachable.
    unreachable_times: Mutex<BTreeMap<NodeId, Instant>>,
    /// The hash of the certificate authority, which every node derives from the bucket's secret.
    authority_hash: blake3::Hash,
    heartbeat_interval: Duration,
    store: Store,
    environment: Environment,
    connector: Arc<Connector>,
    handlers: Arc<HandlerTable>,
    call_counter: metrics::Counter,
    view: Arc<MembershipView>,
    peers: RwLock<FxHashMap<NodeId, Arc<Peer>>>,
    /// The nodes that have reported failing transfers, and the time of each one's last report.
    transfer_faults: RwLock<FxHashMap<NodeId, Instant>>,
    /// The time until which each node counts as slow: see [`store_latency`].
    slowness_reports: RwLock<FxHashMap<NodeId, Instant>>,
    starvation: StarvationState,
    /// Notified after each successful heartbeat round.
    round_finished: Notify,
    /// The nodes that peers have asked this node to probe.
    requested_probe_ids: Mutex<BTreeSet<NodeId>>,
    tasks: TaskScope,
}

impl Cluster {
    /// Reads the cluster secret and the membership, and accepts connections. Other nodes do not learn
    /// of this one until it joins.
    pub async fn start(
        config: ClusterConfig,
        store: Store,
        environment: Environment,
        transport: Arc<dyn Transport>,
    ) -> Result<Arc<Self>, Error> {
        let rpc_address = transport.get_address();
        let load_identity = || async {
            let (secret, fleet) = futures::join!(read_secret(&store), Fleet::select_fleet(&store, &config));
            let fleet = fleet?;
            let directory = format_heartbeat_directory(fleet.name.as_deref());
            let heartbeats = list_compatible_fleet(&store, &directory, &config, &*transport).boxed().await?;
            let credentials = Credentials::load(&store, &environment, secret?, fleet.is_standby()).await?;
            Ok((fleet, heartbeats, credentials))
        };
        let (fleet, heartbeats, credentials) =
            store.retry_while_congested(Error::is_transient, load_identity).await?;
        let authority_hash = blake3::hash(&credentials.authority);
        let local = Member {
            id: compute_node_id(&credentials.certificate),
            role: config.role,
            state: MemberState::Joining,
            memory_bytes: config.memory_bytes,
            slot: Member::compute_slot(&rpc_address, &config.http_address),
            generation: 0,
            zone: config.zone.map(Arc::from),
            rpc_address: rpc_address.into(),
            http_address: config.http_address.into(),
        };
        let tls = TlsEndpoint::new(credentials, config.protocol_version)
            .map_err(|error| Error::new(ErrorCode::Internal, format!("cannot configure TLS: {error}")))?;
        let local_id = local.id;
        let heartbeat_directory = format_heartbeat_directory(fleet.name.as_deref());
        let view =
            Arc::new(MembershipView::new(store.clone(), heartbeat_directory, local, config.protocol_version));
        view.directory.lock().read_only_promotion_number = fleet.get_standby_promotion_number();
        let cluster = Arc::new(Self {
            local_id,
            fleet,
            foreign_writers: watch::Sender::default(),
            paused_nodes: Mutex::default(),
            unanswered_ids: Mutex::default(),
            unreachable_times: Mutex::default(),
            authority_hash,
            heartbeat_interval: config.heartbeat_interval,
            connector: Arc::new(Connector::new(view.clone(), transport, tls)),
            tasks: TaskScope { environment: environment.clone(), stopped: CancellationToken::new() },
            store,
            environment,
            handlers: Arc::new(HandlerTable::new()),
            call_counter: metrics::counter!("pagevec_rpc_calls_total", "direction" => "sent"),
            view,
            peers: RwLock::default(),
            transfer_faults: RwLock::default(),
            slowness_reports: RwLock::default(),
            starvation: StarvationState::default(),
            round_finished: Notify::new(),
            requested_probe_ids: Mutex::default(),
        });
        cluster.view.record_listing(heartbeats, false);
        cluster
            .view
            .update_directory(|directory| directory.local.generation = directory.compute_next_generation());
        let server = Server {
            connector: cluster.connector.clone(),
            handlers: cluster.handlers.clone(),
            tasks: cluster.tasks.clone(),
        };
        cluster.spawn(server::accept_connections(Arc::new(server)));
        Ok(cluster)
    }

    /// Closes all connections, ends the tasks of [`Self::spawn`] and drops the handlers.
    pub fn stop(&self) {
        self.tasks.stopped.cancel();
        self.handlers.clear();
    }

    /// Runs `task` in the background until it ends or the node stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(task);
    }

    /// Sets the handler of one call. Its future is dropped if the caller gives up or disconnects, so
    /// work that must finish belongs in a task of its own.
    pub fn register<R, F>(&self, handler: impl Fn(R) -> F + Send + Sync + 'static)
    where
        R: Rpc,
        F: Future<Output = Result<R::Reply, Error>> + Send + 'static,
    {
        self.handlers
            .insert::<R>(Arc::new(move |request| handler(request).boxed()), self.environment.clone());
    }

    /// Like [`Self::register`], for a `handler` that takes `component` as its first argument.
    pub fn register_method<T, R, F>(
        &self,
        component: &Arc<T>,
        handler: impl Fn(Arc<T>, R) -> F + Send + Sync + 'static,
    ) where
        T: Send + Sync + 'static,
        R: Rpc,
        F: Future<Output = Result<R::Reply, Error>> + Send + 'static,
    {
        let component = component.clone();
        self.register(move |request| handler(component.clone(), request));
    }

    /// Calls `member`, which may be the local node. The request is sent at most once. Other nodes
    /// accept calls only after the caller's [`Self::join`].
    ///
    /// Fails with [`ErrorCode::NodeUnreachable`] when `timeout` passes or, earlier, when the peer is
    /// suspected. The handler may have run in both cases. An expired node is not called.
    pub async fn call<R: Rpc>(
        self: &Arc<Self>,
        member: &Member,
        request: R,
        timeout: Duration,
    ) -> Result<R::Reply, Error> {
        self.call_with_response_timeout(member, request, timeout, Duration::ZERO).await
    }

    /// Like [`Self::call`], but a suspected peer that is connected is still called and awaited until it has not
    /// responded for `response_timeout`.
    pub async fn call_with_response_timeout<R: Rpc>(
        self: &Arc<Self>,
        member: &Member,
        request: R,
        timeout: Duration,
        response_timeout: Duration,
    ) -> Result<R::Reply, Error> {
        if self.has_expired(member) {
            let message = format!("the heartbeat of the node {} has expired", member.http_address);
            return Err(Error::new(ErrorCode::NodeUnreachable, message));
        }
        let exchange = async {
            if self.is_local(member) {
                return self.handlers.handle_local(request).await;
            }
            self.call_counter.increment(1);
            let payload = rpc::encode_request(request, &self.environment).await?;
            let reply = self
                .get_peer(member)
                .call(&self.connector, &self.tasks, payload, timeout, response_timeout)
                .await?;
            rpc::decode_reply::<R>(reply, &self.environment).await
        };
        tokio::time::timeout(timeout, exchange).await.unwrap_or_else(|_| {
            let (method, address) = (R::METHOD, &member.http_address);
            let message = format!("the node {address} did not answer {method} within {timeout:?}");
            Err(Error::new(ErrorCode::NodeUnreachable, message))
        })
    }

    /// Like [`Self::call`], but fails at once if `member` is not [`Health::Responsive`].
    pub async fn call_if_responsive<R: Rpc>(
        self: &Arc<Self>,
        member: &Member,
        request: R,
        timeout: Duration,
    ) -> Result<R::Reply, Error> {
        if self.get_health(member) != Health::Responsive {
            let message = format!("the node {} is unresponsive", member.http_address);
            return Err(Error::new(ErrorCode::NodeUnreachable, message));
        }
        self.call(member, request, timeout).await
    }

    /// A node that was once connected, but is no longer in the directory, expired long ago.
    fn has_expired(&self, member: &Member) -> bool {
        if self.view.contains_member(member) {
            return false;
        }
        let is_expired = self.view.directory.lock().is_peer_expired(member.id);
        is_expired.unwrap_or_else(|| self.connector.is_authorized(member))
    }

    fn get_peer(&self, member: &Member) -> Arc<Peer> {
        if let Some(peer) = self.peers.read().get(&member.id) {
            return peer.clone();
        }
        let create_peer = || Arc::new(Peer::new(member.clone()));
        self.peers.write().entry(member.id).or_insert_with(create_peer).clone()
    }

    /// Returns a public id of the bucket at `location`. Other buckets differ in their secret, and copies in their location.
    pub fn compute_bucket_id(&self, location: &str) -> String {
        blake3::keyed_hash(self.authority_hash.as_bytes(), location.as_bytes()).to_hex()[..32].to_owned()
    }

    /// The current record of the local node.
    pub fn get_local_member(&self) -> Member {
        self.view.get_local_member()
    }

    pub fn is_local(&self, member: &Member) -> bool {
        member.id == self.local_id
    }

    /// The live nodes, the local one and suspected ones included, in the same order on every node.
    pub fn get_members(&self) -> Arc<Vec<Member>> {
        self.view.get_members()
    }

    /// Returns those of [`Self::get_members`] that do the work of `role`.
    pub fn list_members_with_role(&self, role: Role) -> Vec<Member> {
        self.get_members().iter().filter(|member| member.role.includes(role)).cloned().collect()
    }

    /// Waits until [`Self::get_members`] has changed since it returned `known`.
    pub async fn wait_for_membership_change(&self, known: &Arc<Vec<Member>>) {
        self.view.wait_for_change(known).await;
    }

    /// A peer that is not a member is [`Health::Suspected`].
    pub fn get_health(&self, member: &Member) -> Health {
        if !self.is_local(member) && !self.view.contains_member(member) {
            return Health::Suspected;
        }
        self.peers.read().get(&member.id).map_or(Health::Responsive, |peer| peer.get_health())
    }

    /// Whether a peer has closed its connection within `period`. If its process has ended, it is about to be removed.
    pub fn has_just_lost_connection(&self, period: Duration) -> bool {
        self.peers.read().values().any(|peer| peer.has_closed_within(period))
    }

    /// The members that do the work of `role`, in rendezvous order for `key`. Slow and starved members follow the other active
    /// ones, those that are joining or leaving follow them, and suspected or disconnected members come last.
    pub fn rank(&self, key: &str, role: Role) -> Vec<Member> {
        let key_hash = xxh3_64(key.as_bytes());
        let mut members = self.list_members_with_role(role);
        members.sort_by_cached_key(|member| self.compute_rank_key(member, key_hash));
        members
    }

    /// The first member of [`Self::rank`], cheap enough to compute for every query.
    pub fn elect(&self, key: &str, role: Role) -> Option<Member> {
        let key_hash = xxh3_64(key.as_bytes());
        let members = self.get_members();
        let mut best = None;
        for member in members.iter().filter(|member| member.role.includes(role)) {
            // The health is looked up only for a member that could win.
            let lower_bound = (false, false, false, compute_rendezvous_score(member.slot, key_hash));
            if best.is_none_or(|(best_key, _)| lower_bound < best_key) {
                let rank_key = self.compute_rank_key(member, key_hash);
                best = best.filter(|(best_key, _)| *best_key <= rank_key).or(Some((rank_key, member)));
            }
        }
        best.map(|(_, member)| member.clone())
    }

    fn compute_rank_key(&self, member: &Member, key_hash: u64) -> (bool, bool, bool, u32) {
        let is_unavailable = self.get_health(member) == Health::Suspected
            || self.is_disconnected(member)
            || (self.is_local(member) && self.is_excluded());
        let score = compute_rendezvous_score(member.slot, key_hash);
        let is_slow = self.is_slow(member) || self.is_starved(member);
        (is_unavailable, member.state != MemberState::Active, is_slow, score)
    }
}
