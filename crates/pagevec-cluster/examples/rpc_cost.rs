//! Measures the CPU time of a call between nodes, and the delay that large messages add to small ones.
//!
//! Run `cargo run --release -p pagevec-cluster --example rpc_cost`. Each node has a runtime of its own,
//! and the calls use loopback TCP. CPU time is read from `/proc`, so it needs Linux.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use object_store::memory::InMemory;
use pagevec_cluster::{Cluster, ClusterConfig, Member, Role, Rpc, TcpTransport};
use pagevec_storage::{Environment, Store};
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};

const OWNER_COUNT: usize = 6;
const QUERY_COUNT: usize = 2000;
const QUERY_INTERVAL: Duration = Duration::from_millis(2);
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Probe(Bytes);

impl Rpc for Probe {
    const METHOD: &'static str = "example.probe";
    type Reply = Bytes;
}

fn start_node(index: usize, store: &Store) -> (Runtime, Arc<Cluster>) {
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let cluster = runtime.block_on(async {
        let transport = Arc::new(TcpTransport::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap());
        let config = ClusterConfig::new(Role::Query, 1 << 30, format!("node{index}"));
        Cluster::start(config, store.clone(), store.get_environment().clone(), transport).await.unwrap()
    });
    cluster.register(|Probe(payload)| async move { Ok(Bytes::copy_from_slice(&payload[..1024])) });
    runtime.block_on(cluster.join()).unwrap();
    (runtime, cluster)
}

fn read_cpu_time() -> Duration {
    let threads = std::fs::read_dir("/proc/self/task").unwrap();
    let statistics =
        threads.filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("schedstat")).ok());
    statistics.filter_map(|line| line.split(' ').next()?.parse().ok()).map(Duration::from_nanos).sum()
}

/// Returns the sorted latencies of queries that each call all of `owners` with 2 KB.
async fn run_queries(caller: Arc<Cluster>, owners: Vec<Member>) -> Vec<Duration> {
    let payload = Bytes::from(vec![1; 2048]);
    let mut latencies = Vec::new();
    for _ in 0..QUERY_COUNT {
        tokio::time::sleep(QUERY_INTERVAL).await;
        let start = Instant::now();
        try_join_all(owners.iter().map(|owner| caller.call(owner, Probe(payload.clone()), TIMEOUT)))
            .await
            .unwrap();
        latencies.push(start.elapsed());
    }
    latencies.sort();
    latencies
}

fn main() {
    let store = Store::new(Arc::new(InMemory::new()), Environment::system(2));
    let nodes: Vec<_> = (0..=OWNER_COUNT).map(|index| start_node(index, &store)).collect();
    let (runtime, caller) = &nodes[0];
    let owners: Vec<_> = nodes[1..].iter().map(|(_, cluster)| cluster.get_local_member()).collect();
    let measure = |owners: &[Member]| {
        let start_cpu_time = read_cpu_time();
        let latencies =
            runtime.block_on(runtime.spawn(run_queries(caller.clone(), owners.to_vec()))).unwrap();
        (read_cpu_time() - start_cpu_time, latencies[QUERY_COUNT / 2], latencies[QUERY_COUNT * 99 / 100])
    };

    let (timer_cpu_time, ..) = measure(&[]);
    let (cpu_time, p50, p99) = measure(&owners);
    let call_cpu_time = cpu_time.saturating_sub(timer_cpu_time) / (QUERY_COUNT * OWNER_COUNT) as u32;
    println!("{OWNER_COUNT} calls per query: {call_cpu_time:?} of CPU per call, p50 {p50:?}, p99 {p99:?}");

    let (sender, receiver) = (caller.clone(), owners[0].clone());
    runtime.spawn(async move {
        let payload = Bytes::from(vec![1; 64 << 20]);
        while sender.call(&receiver, Probe(payload.clone()), TIMEOUT).await.is_ok() {}
    });
    let (_, p50, p99) = measure(&owners);
    println!("beside a stream of 64 MB messages: p50 {p50:?}, p99 {p99:?}");
}
