mod authorization;
mod encoding;
mod encryption;
mod partitions;
mod protocol_versions;

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use pagevec_storage::Priority;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the expiry of a silent node and the removal of its heartbeat.
const EXPIRY_DELAY: Duration = Duration::from_secs(45);

#[derive(Serialize, Deserialize)]
struct Echo {
    payload: Bytes,
    delay: Duration,
}

impl Rpc for Echo {
    const METHOD: &'static str = "test.echo";
    type Reply = Bytes;
}

fn create_echo(delay: Duration) -> Echo {
    Echo { payload: Bytes::from_static(b"payload"), delay }
}

async fn call_echo(caller: &Arc<Cluster>, callee: &Cluster) -> Result<Bytes, Error> {
    caller.call(&callee.get_local_member(), create_echo(Duration::ZERO), TIMEOUT).await
}

/// Asserts that each of `nodes` has exactly `nodes` as its members, and can call all of them.
async fn assert_one_cluster(nodes: &[Arc<Cluster>]) {
    let mut expected_members: Vec<_> = nodes.iter().map(|node| node.get_local_member()).collect();
    expected_members.sort_by_key(|member| member.slot);
    for caller in nodes {
        assert_eq!(*caller.get_members(), expected_members);
        for callee in nodes {
            call_echo(caller, callee).await.unwrap();
        }
    }
}

struct Fixture {
    network: Arc<MemoryNetwork>,
    store: Store,
    role: Role,
    state: MemberState,
    protocol_version: u16,
    standby_name: Option<String>,
    running_handler_count: Arc<AtomicUsize>,
}

impl Fixture {
    fn new() -> Self {
        let store = Store::new(Arc::new(InMemory::new()), Environment::simulated(1));
        let network = MemoryNetwork::new(Duration::from_millis(1));
        Self {
            network,
            store,
            role: Role::All,
            state: MemberState::Active,
            protocol_version: PROTOCOL_VERSION,
            standby_name: None,
            running_handler_count: Arc::default(),
        }
    }

    async fn start_node_with(
        &self,
        name: &str,
        store: &Store,
        transport: Arc<dyn Transport>,
    ) -> Arc<Cluster> {
        let mut config = ClusterConfig::new(self.role, 1 << 30, format!("{name}:80"));
        config.protocol_version = self.protocol_version;
        config.standby_name = self.standby_name.clone();
        let cluster =
            Cluster::start(config, store.clone(), store.get_environment().clone(), transport).await.unwrap();
        let running_handler_count = self.running_handler_count.clone();
        cluster.register(move |request: Echo| {
            running_handler_count.fetch_add(1, Ordering::Relaxed);
            let guard = scopeguard::guard(running_handler_count.clone(), |count| {
                count.fetch_sub(1, Ordering::Relaxed);
            });
            async move {
                let _guard = guard;
                sleep(request.delay).await;
                Ok(request.payload)
            }
        });
        cluster.join().await.unwrap();
        cluster.set_state(self.state).await;
        cluster
    }

    async fn start_node(&self, name: &str) -> Arc<Cluster> {
        self.start_node_with(name, &self.store, self.network.bind(&format!("{name}:1"))).await
    }

    async fn start_nodes(&self, count: usize) -> Vec<Arc<Cluster>> {
        let names: Vec<_> = (0..count).map(|index| format!("peer{index}")).collect();
        futures::future::join_all(names.iter().map(|name| self.start_node(name))).await
    }

    async fn count_heartbeats(&self) -> usize {
        self.store.list("nodes", None, None, Priority::Head).await.unwrap().len()
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_start_together_agree_and_then_stay_silent() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(20).await;
    for node in &nodes {
        assert_eq!(node.get_members().len(), 20);
        assert_eq!(node.get_members(), nodes[0].get_members());
        assert_eq!(node.elect("key", Role::Query).as_ref(), nodes[0].rank("key", Role::Query).first());
    }
    sleep(Duration::from_secs(1)).await;
    let delivered_bytes = fixture.network.get_delivered_bytes();
    sleep(Duration::from_secs(600)).await;
    assert_eq!(fixture.network.get_delivered_bytes(), delivered_bytes);
    assert_eq!(fixture.count_heartbeats().await, 20);
    assert_eq!(fixture.network.get_connection_count(), 20 * 19);
    assert_one_cluster(&nodes).await;
    assert_eq!(fixture.network.get_connection_count(), 20 * 19);
}

#[tokio::test(start_paused = true)]
async fn a_leave_takes_effect_at_once() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(3).await;
    nodes[2].leave().await;
    assert_eq!(nodes[0].get_members().len(), 2);
    assert_eq!(fixture.count_heartbeats().await, 2);
    sleep(EXPIRY_DELAY).await;
    assert_eq!(nodes[0].get_members().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_silent_node_expires_and_its_heartbeat_is_deleted() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(3).await;
    fixture.network.isolate("peer2:1");
    nodes[2].stop();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(nodes[0].get_members().len(), 3);
    sleep(EXPIRY_DELAY).await;
    assert_eq!(nodes[0].get_members().len(), 2);
    assert_eq!(fixture.count_heartbeats().await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_refused_connection_removes_the_node_at_once() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(2).await;
    fixture.network.unbind("peer1:1");
    nodes[1].stop();
    let error =
        nodes[0].call(&nodes[1].get_local_member(), create_echo(Duration::ZERO), TIMEOUT).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::NodeUnreachable);
    sleep(Duration::from_millis(100)).await;
    assert_eq!(nodes[0].get_members().len(), 1);
    // The next listing shows the node's last heartbeat for the first time.
    sleep(Duration::from_secs(6)).await;
    assert_eq!(nodes[0].get_members().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_restarted_node_replaces_its_predecessor() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(2).await;
    fixture.network.isolate("peer1:1");
    nodes[1].stop();
    let successor = fixture.start_node_with("peer1", &fixture.store, fixture.network.bind("peer1:2")).await;
    assert_eq!(successor.get_local_member().slot, nodes[1].get_local_member().slot);
    assert_eq!(nodes[0].get_members().len(), 2);
    assert!(nodes[0].get_members().contains(&successor.get_local_member()));
    sleep(Duration::from_secs(6)).await;
    assert_eq!(fixture.count_heartbeats().await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_one_way_partition_fails_calls_early_and_a_probe_recovers() {
    for (source, destination) in [("peer0:1", "peer1:1"), ("peer1:1", "peer0:1")] {
        let fixture = Fixture::new();
        let nodes = fixture.start_nodes(2).await;
        let peer = nodes[1].get_local_member();
        fixture.network.block_link(source, destination);
        let start = Instant::now();
        let error = nodes[0].call(&peer, create_echo(Duration::ZERO), TIMEOUT).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::NodeUnreachable);
        assert!(start.elapsed() < Duration::from_secs(1), "{:?}", start.elapsed());
        for key in ["a", "b", "c", "d"] {
            assert_eq!(nodes[0].elect(key, Role::Query), Some(nodes[0].get_local_member()));
        }
        sleep(EXPIRY_DELAY).await;
        assert_eq!(nodes[0].get_health(&peer), Health::Suspected);
        fixture.network.heal();
        sleep(Duration::from_secs(2)).await;
        nodes[0].call(&peer, create_echo(Duration::ZERO), TIMEOUT).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_call_survives_a_short_partition() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(2).await;
    let peer = nodes[1].get_local_member();
    let call = nodes[0].call(&peer, create_echo(Duration::from_secs(300)), Duration::from_secs(600));
    let partition = async {
        sleep(Duration::from_secs(100)).await;
        assert_eq!(nodes[0].get_health(&peer), Health::Responsive);
        fixture.network.isolate("peer1:1");
        sleep(Duration::from_secs(3)).await;
        assert_eq!(nodes[0].get_health(&peer), Health::Suspected);
        fixture.network.heal();
    };
    tokio::join!(call, partition).0.unwrap();
    assert_eq!(nodes[0].get_health(&peer), Health::Responsive);
}

#[tokio::test(start_paused = true)]
async fn a_timeout_cancels_the_remote_handler() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(2).await;
    let error =
        nodes[0].call(&nodes[1].get_local_member(), create_echo(10 * TIMEOUT), TIMEOUT).await.unwrap_err();
    assert!(error.message.contains("did not answer test.echo within 10s"), "{error}");
    assert_eq!(fixture.running_handler_count.load(Ordering::Relaxed), 1);
    sleep(Duration::from_millis(10)).await;
    assert_eq!(fixture.running_handler_count.load(Ordering::Relaxed), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tcp_carries_small_and_large_messages_concurrently() {
    let fixture = Fixture::new();
    let mut nodes = Vec::new();
    for name in ["first", "second"] {
        let transport = TcpTransport::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap();
        nodes.push(fixture.start_node_with(name, &fixture.store, Arc::new(transport)).await);
    }
    let (caller, peer) = (&nodes[0], &nodes[1].get_local_member());
    let calls = (0..200_usize).map(|index| async move {
        let payload = Bytes::from(vec![index as u8; if index % 100 == 0 { 8 << 20 } else { index * 500 }]);
        let request = Echo { payload: payload.clone(), delay: Duration::ZERO };
        assert_eq!(caller.call(peer, request, 100 * TIMEOUT).await.unwrap(), payload);
    });
    futures::future::join_all(calls).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_outage_expires_nobody() {
    let bucket = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
    let fixture = Fixture { store: Store::new(bucket.clone(), Environment::simulated(1)), ..Fixture::new() };
    let nodes = fixture.start_nodes(5).await;
    let members = nodes[0].get_members();
    // Listings still succeed, and show no new heartbeat.
    for put_delay in [Duration::from_secs(3600), Duration::ZERO] {
        bucket.config_mut(|config| config.wait_put_per_call = put_delay);
        let change = tokio::time::timeout(4 * EXPIRY_DELAY, nodes[0].wait_for_membership_change(&members));
        assert!(change.await.is_err(), "{:?}", nodes[0].get_members());
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_outage_changes_no_election() {
    let bucket = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
    let fixture = Fixture { store: Store::new(bucket.clone(), Environment::simulated(1)), ..Fixture::new() };
    let nodes = fixture.start_nodes(5).await;
    let expected_ranking = nodes[0].rank("key", Role::Query);
    for outage_seconds in 1..=30 {
        for (delay_seconds, duration_seconds) in [(3600, outage_seconds), (0, 15)] {
            let delay = Duration::from_secs(delay_seconds);
            bucket.config_mut(|config| {
                (config.wait_put_per_call, config.wait_get_per_call) = (delay, delay);
            });
            for _ in 0..10 * duration_seconds {
                sleep(Duration::from_millis(100)).await;
                nodes.iter().for_each(|node| assert_eq!(node.rank("key", Role::Query), expected_ranking));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_member_is_connected_before_its_first_call() {
    let fixture = Fixture::new();
    let mut nodes = fixture.start_nodes(3).await;
    nodes.push(fixture.start_node("late").await);
    sleep(Duration::from_millis(100)).await;
    assert_eq!(fixture.network.get_connection_count(), 4 * 3);
    assert_one_cluster(&nodes).await;
    assert_eq!(fixture.network.get_connection_count(), 4 * 3);
}

#[tokio::test(start_paused = true)]
async fn suspicions_of_stalled_peers_open_no_connection() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(3).await;
    for (peer_index, stall_seconds) in [(1, 1), (2, 3), (1, 2), (2, 1)] {
        fixture.network.isolate(&format!("peer{peer_index}:1"));
        let start = Instant::now();
        assert_eq!(
            call_echo(&nodes[0], &nodes[peer_index]).await.unwrap_err().code,
            ErrorCode::NodeUnreachable
        );
        assert!(start.elapsed() < Duration::from_secs(1), "{:?}", start.elapsed());
        sleep(Duration::from_secs(stall_seconds)).await;
        fixture.network.heal();
        sleep(Duration::from_millis(50)).await;
        assert_one_cluster(&nodes).await;
    }
    assert_eq!(fixture.network.get_connection_count(), 3 * 2);
}

#[tokio::test(start_paused = true)]
async fn a_process_that_has_left_does_not_hide_its_successor() {
    let fixture = Fixture::new();
    let mut nodes = fixture.start_nodes(3).await;
    // The crash gives the second process a higher generation than the third.
    for is_graceful in [false, true, true] {
        if is_graceful {
            nodes[2].leave().await;
        }
        nodes[2].stop();
        nodes[2] = fixture.start_node("peer2").await;
        assert_one_cluster(&nodes).await;
        sleep(Duration::from_secs(7)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_machine_behind_a_proxy_counts_as_paused_only_once() {
    let fixture = Fixture::new();
    let (node, proxy) = (fixture.start_node("node").await, fixture.network.bind("lost:1"));
    assert_eq!(node.probe_process(&node.get_local_member()).await, ProbeResult::Responsive);
    let member = Member { id: NodeId(1), rpc_address: "lost:1".into(), ..node.get_local_member() };
    tokio::spawn(async move {
        while let Ok(_stream) = proxy.accept().await {
            sleep(TIMEOUT).await;
        }
    });
    for expected in [ProbeResult::Paused, ProbeResult::Unreachable, ProbeResult::Unreachable] {
        assert_eq!(node.probe_process(&member).await, expected);
        sleep(2 * TIMEOUT).await;
        assert!(node.list_paused_nodes().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_timeout_does_not_hide_a_paused_process() {
    let fixture = Fixture::new();
    let (node, _listener) = (fixture.start_node("node").await, fixture.network.bind("paused:1"));
    let member = Member { id: NodeId(1), rpc_address: "paused:1".into(), ..node.get_local_member() };
    fixture.network.isolate("paused:1");
    let heal_network = async {
        sleep(Duration::from_millis(2_500)).await;
        fixture.network.heal();
    };
    let (result, ()) = tokio::join!(node.probe_process_with_retries(&member), heal_network);
    assert_eq!(result, ProbeResult::Paused, "the first connection has timed out");

    fixture.network.isolate("paused:1");
    sleep(Duration::from_secs(120)).await;
    assert_eq!(node.probe_process_with_retries(&member).await, ProbeResult::Unreachable);
    fixture.network.heal();
    assert_eq!(node.probe_process(&member).await, ProbeResult::Paused, "a reconnection has timed out");
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_was_just_unreachable_gets_one_further_probe() {
    let fixture = Fixture::new();
    let node = fixture.start_node("node").await;
    let member = Member { id: NodeId(1), rpc_address: "lost:1".into(), ..node.get_local_member() };
    let count_probes = async |expected_result| {
        let connection_count = fixture.network.get_connection_count();
        assert_eq!(node.probe_process_with_retries(&member).await, expected_result);
        fixture.network.get_connection_count() - connection_count
    };
    fixture.network.lose_address("lost:1");
    for (delay_seconds, expected_count) in [(0, 3), (20, 1), (20, 1), (40, 3)] {
        sleep(Duration::from_secs(delay_seconds)).await;
        assert_eq!(count_probes(ProbeResult::Unreachable).await, expected_count);
    }
    // Any other result ends the series.
    drop(fixture.network.bind("lost:1"));
    assert_eq!(count_probes(ProbeResult::Stopped).await, 1);
    fixture.network.lose_address("lost:1");
    assert_eq!(count_probes(ProbeResult::Unreachable).await, 3);
    let _listener = fixture.network.bind("lost:1");
    assert_eq!(count_probes(ProbeResult::Paused).await, 1);
}

#[tokio::test(start_paused = true)]
async fn an_unreachable_member_always_gets_three_probes() {
    let fixture = Fixture::new();
    let node = fixture.start_node("node").await;
    let member = node.get_local_member();
    fixture.network.lose_address(&member.rpc_address);
    for expected_count in [3, 6] {
        assert_eq!(node.probe_process_with_retries(&member).await, ProbeResult::Unreachable);
        assert_eq!(fixture.network.get_connection_count(), expected_count);
    }
}
