//! Logs that fill while no indexer runs.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use pagevec_cluster::MemoryNetwork;
use pagevec_error::ErrorCode;
use pagevec_index::{Filter, WriteRequest};
use pagevec_node::{Node, NodeConfig, Role, Scope};
use pagevec_storage::{Environment, Store};
use tokio::time::{sleep, timeout};

use crate::store_link::{Bucket, StoreLink};
use crate::workload::generate_rows;

pub const MEMORY_BYTES: u64 = 6 << 20;
const NAMES: [&str; 5] = ["first", "second", "third", "fourth", "fifth"];

/// Returns the number of rows that the log of `name` accepts.
async fn fill_log(node: &Node, name: &str) -> u64 {
    let mut row_count = 0;
    loop {
        let upserts = generate_rows(row_count..row_count + 100, 768);
        if let Err(error) =
            node.write(&Scope::anonymous(name), WriteRequest { upserts, ..WriteRequest::default() }).await
        {
            assert_eq!(error.code, ErrorCode::WriteBacklog);
            return row_count;
        }
        row_count += 100;
    }
}

pub struct Deployment {
    bucket: Arc<Bucket>,
    pub network: Arc<MemoryNetwork>,
}

impl Deployment {
    pub fn new() -> Self {
        Self {
            bucket: Bucket::new(Environment::simulated(0)),
            network: MemoryNetwork::new(Duration::from_millis(1)),
        }
    }

    pub async fn start_node(&self, seed: u64, role: Role, memory_bytes: u64) -> Arc<Node> {
        self.start_configured_node(seed, role, memory_bytes, |_| {}).await
    }

    pub async fn start_configured_node(
        &self,
        seed: u64,
        role: Role,
        memory_bytes: u64,
        configure: impl FnOnce(&mut NodeConfig),
    ) -> Arc<Node> {
        let (environment, address) = (Environment::simulated(seed), format!("node-{seed}:1"));
        let link = StoreLink::new(self.bucket.clone(), (role == Role::Query).then_some(seed as usize));
        let store = Store::new(Arc::new(link), environment.clone());
        let mut config = NodeConfig::new(role, memory_bytes, address.clone());
        config.indexer.flush_interval = Some(Duration::from_secs(1));
        configure(&mut config);
        Node::start(config, store, environment, self.network.bind(&address)).await.unwrap()
    }

    /// Writes the namespace `indexed` through `node`, and runs an indexer until it is settled.
    pub async fn build_index(&self, node: &Node, row_count: u64, dimension: usize) {
        let indexer = self.start_node(2, Role::Indexer, 1 << 30).await;
        let upserts = generate_rows(0..row_count, dimension);
        node.write(&Scope::anonymous("indexed"), WriteRequest { upserts, ..WriteRequest::default() })
            .await
            .unwrap();
        while !node.describe_namespace(&Scope::anonymous("indexed")).await.unwrap().is_settled {
            sleep(Duration::from_secs(1)).await;
        }
        indexer.stop();
    }

    /// Fills the logs of `names`, and returns a node that has loaded none of them, and their row counts.
    async fn restart_with_full_logs(&self, names: &[&str]) -> (Arc<Node>, Vec<u64>) {
        let writer = self.start_node(1, Role::Query, MEMORY_BYTES).await;
        let row_counts = join_all(names.iter().map(|name| fill_log(&writer, name))).await;
        writer.stop();
        sleep(Duration::from_secs(60)).await;
        (self.start_node(3, Role::Query, MEMORY_BYTES).await, row_counts)
    }
}

#[tokio::test(start_paused = true)]
async fn full_logs_of_several_namespaces_evict_no_replica() {
    let deployment = Deployment::new();
    let node = deployment.start_node(1, Role::Query, MEMORY_BYTES).await;
    deployment.build_index(&node, 2000, 64).await;
    assert_eq!(node.count(&Scope::anonymous("indexed"), None).await.unwrap().count, 2000);
    let row_counts = join_all(NAMES.map(|name| fill_log(&node, name))).await;

    let check_log = async |index: usize| {
        assert_eq!(node.count(&Scope::anonymous(NAMES[index]), None).await.unwrap().count, row_counts[index]);
        let memory_bytes = node.get_index_memory_bytes();
        assert!(memory_bytes <= MEMORY_BYTES, "the index has {memory_bytes} bytes");
        let health = &node.collect_node_health().await[0];
        assert!(health.assigned_segment_count > 0);
        assert_eq!(health.missing_segment_count, 0);
    };
    join_all((0..NAMES.len()).map(check_log)).await;
    for index in 0..NAMES.len() {
        check_log(index).await;
    }
    node.stop();
}

#[tokio::test(start_paused = true)]
async fn stalled_loads_of_large_logs_block_no_other_namespace() {
    let deployment = Deployment::new();
    let (node, row_counts) = deployment.restart_with_full_logs(&NAMES[..4]).await;
    let stalled_names = &NAMES[1..4];
    *deployment.bucket.stalled_key_patterns.lock() =
        stalled_names.iter().map(|name| format!("/n-{name}/")).collect();
    let query_repeatedly = async |name| {
        loop {
            node.count(&Scope::anonymous(name), None).await.expect_err("the reads of this log stall");
        }
    };
    let query_healthy_log = async {
        sleep(Duration::from_secs(1)).await;
        node.count(&Scope::anonymous(NAMES[0]), None).await.map(|reply| reply.count)
    };
    tokio::select! {
        biased;
        row_count = query_healthy_log => assert_eq!(row_count, Ok(row_counts[0])),
        _ = join_all(stalled_names.iter().copied().map(query_repeatedly)) => unreachable!(),
    }
    node.stop();
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the logs have evicted second replicas")]
async fn full_logs_that_are_all_queried_evict_no_second_replica() {
    let deployment = Deployment::new();
    let nodes = join_all([1, 3].map(|seed| deployment.start_node(seed, Role::Query, MEMORY_BYTES))).await;
    sleep(Duration::from_secs(10)).await;
    deployment.build_index(&nodes[0], 10_000, 768).await;
    let count_missing_segments = async || {
        nodes[0].count(&Scope::anonymous("indexed"), None).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let health = nodes[0].collect_node_health().await;
        assert!(health.iter().all(|node| node.assigned_segment_count > 0));
        health.iter().map(|node| node.missing_segment_count).max().unwrap()
    };
    assert_eq!(count_missing_segments().await, 0);
    join_all(NAMES.map(|name| fill_log(&nodes[0], name))).await;
    for name in NAMES {
        for node in &nodes {
            node.count(&Scope::anonymous("indexed"), None).await.unwrap();
            node.count(&Scope::anonymous(name), None).await.unwrap();
        }
    }
    assert_eq!(count_missing_segments().await, 0, "the logs have evicted second replicas");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write waits for the delete filter")]
async fn a_slow_delete_filter_delays_no_other_write() {
    let deployment = Deployment::new();
    let write_row = async |node: &Node, id| {
        let upserts = generate_rows(id..id + 1, 8);
        node.write(&Scope::anonymous(NAMES[0]), WriteRequest { upserts, ..WriteRequest::default() })
            .await
            .unwrap();
    };
    let writer = deployment.start_node(1, Role::Query, MEMORY_BYTES).await;
    write_row(&writer, 0).await;
    writer.stop();
    sleep(Duration::from_secs(60)).await;
    // Only the filter needs the log.
    *deployment.bucket.stalled_key_patterns.lock() = vec![format!("/n-{}/", NAMES[0])];
    let node = deployment.start_node(3, Role::Query, MEMORY_BYTES).await;
    write_row(&node, 1).await;
    let delete_filter = Some(Filter::id_in(vec![0.into()]));
    let write_beside_delete = async {
        sleep(Duration::from_millis(100)).await;
        let result = timeout(Duration::from_secs(1), write_row(&node, 2)).await;
        result.expect("the write waits for the delete filter");
    };
    _ = join(
        node.write(&Scope::anonymous(NAMES[0]), WriteRequest { delete_filter, ..WriteRequest::default() }),
        write_beside_delete,
    )
    .await;
}
