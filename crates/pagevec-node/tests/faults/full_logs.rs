//! Logs that fill while no indexer runs.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagevec_cluster::MemoryNetwork;
use pagevec_error::ErrorCode;
use pagevec_index::WriteRequest;
use pagevec_node::{Node, NodeConfig, Role};
use pagevec_storage::{Environment, Store};
use tokio::time::sleep;

use crate::store_link::{Bucket, StoreLink};
use crate::workload::generate_rows;

const MEMORY_BYTES: u64 = 6 << 20;
const NAMES: [&str; 5] = ["first", "second", "third", "fourth", "fifth"];

/// Returns the number of rows that the log of `name` accepts.
async fn fill_log(node: &Node, name: &str) -> u64 {
    let mut row_count = 0;
    loop {
        let upserts = generate_rows(row_count..row_count + 100, 768);
        if let Err(error) = node.write(name, WriteRequest { upserts, ..WriteRequest::default() }).await {
            assert_eq!(error.code, ErrorCode::WriteBacklog);
            return row_count;
        }
        row_count += 100;
    }
}

#[tokio::test(start_paused = true)]
async fn full_logs_of_several_namespaces_evict_no_replica() {
    let (bucket, network) =
        (Bucket::new(Environment::simulated(0)), MemoryNetwork::new(Duration::from_millis(1)));
    let start_node = async |seed, role, memory_bytes| {
        let (environment, address) = (Environment::simulated(seed), format!("node-{seed}:1"));
        let store = Store::new(Arc::new(StoreLink::new(bucket.clone(), None)), environment.clone());
        let mut config = NodeConfig::new(role, memory_bytes, address.clone());
        config.indexer.flush_interval = Some(Duration::from_secs(1));
        Node::start(config, store, environment, network.bind(&address)).await.unwrap()
    };
    let (node, indexer) =
        (start_node(1, Role::Query, MEMORY_BYTES).await, start_node(2, Role::Indexer, 1 << 30).await);
    let upserts = generate_rows(0..2000, 64);
    node.write("indexed", WriteRequest { upserts, ..WriteRequest::default() }).await.unwrap();
    while !node.describe_namespace("indexed").await.unwrap().is_settled {
        sleep(Duration::from_secs(1)).await;
    }
    indexer.stop();
    assert_eq!(node.count("indexed", None).await.unwrap().count, 2000);
    let row_counts = join_all(NAMES.map(|name| fill_log(&node, name))).await;

    let check_log = async |index: usize| {
        assert_eq!(node.count(NAMES[index], None).await.unwrap().count, row_counts[index]);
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
