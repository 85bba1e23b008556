//! A link to the store that is much slower than the timeouts of single reads assume.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::MemoryNetwork;
use pagevec_index::WriteRequest;
use pagevec_node::{Node, NodeConfig, Role, Scope};
use pagevec_storage::{Environment, Store};
use tokio::time::{sleep, timeout};

use crate::store_link::{Bucket, StoreLink};
use crate::workload::generate_rows;

async fn start_node() -> (Arc<Bucket>, Arc<Node>) {
    let environment = Environment::simulated(1);
    let bucket = Bucket::new(environment.clone());
    let store = Store::new(Arc::new(StoreLink::new(bucket.clone(), Some(0))), environment.clone());
    let config = NodeConfig::new(Role::Query, 1 << 30, "node:1".to_owned());
    let transport = MemoryNetwork::new(Duration::from_millis(1)).bind("node:1");
    (bucket, Node::start(config, store, environment, transport).await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn node_starts_after_a_minute_of_store_timeouts() {
    let environment = Environment::simulated(1);
    let bucket = Bucket::new(environment.clone());
    let store = Store::new(Arc::new(StoreLink::new(bucket.clone(), Some(0))), environment.clone());
    let config = NodeConfig::new(Role::Query, 1 << 30, "node:1".to_owned());
    let transport = MemoryNetwork::new(Duration::from_millis(1)).bind("node:1");
    let normal_latency_ms = std::mem::replace(&mut *bucket.latency_ms.lock(), 5000..6000);
    let end_fault = async {
        sleep(Duration::from_secs(60)).await;
        *bucket.latency_ms.lock() = normal_latency_ms;
    };
    let (node, ()) = tokio::join!(Node::start(config, store, environment, transport), end_fault);
    node.unwrap().stop();
}

/// Writes log objects whose index sections have about 1 KB per row.
async fn write_log(node: &Node, name: &str, row_count: u64) {
    for first_id in (0..row_count).step_by(200) {
        let upserts = generate_rows(first_id..first_id + 200, 768);
        node.write(&Scope::anonymous(name), WriteRequest { upserts, ..WriteRequest::default() })
            .await
            .unwrap();
    }
}

/// Counts a log of `row_count` rows while the log loads of `stalled_names` get no response from the store.
async fn count_beside_stalled_loads(stalled_names: &[&str], row_count: u64) {
    let (bucket, node) = start_node().await;
    for name in stalled_names {
        write_log(&node, name, 20_000).await;
    }
    write_log(&node, "documents", row_count).await;
    for name in stalled_names {
        bucket.stalled_key_patterns.lock().push(format!("/n-{name}/"));
        assert!(
            timeout(Duration::from_millis(500), node.count(&Scope::anonymous(name), None)).await.is_err()
        );
    }
    let outcome = timeout(Duration::from_secs(2), node.count(&Scope::anonymous("documents"), None)).await;
    assert_eq!(outcome.expect("the count waits for another namespace").unwrap().count, row_count);
    node.stop();
}

#[tokio::test(start_paused = true)]
async fn stalled_log_load_blocks_no_store_read_of_another_namespace() {
    // The committer holds only the last 8 MiB of these sections.
    count_beside_stalled_loads(&["archive"], 12_000).await;
}

#[tokio::test(start_paused = true)]
async fn stalled_log_loads_block_no_fetch_from_the_committer() {
    count_beside_stalled_loads(&["archive", "mail"], 2_000).await;
}

#[tokio::test(start_paused = true)]
async fn large_log_loads_on_a_slow_link() {
    let (bucket, node) = start_node().await;
    write_log(&node, "documents", 30_000).await;
    // The sections have about 30 MB, and so take 30 s.
    *bucket.transfer_time_per_byte.lock() = Duration::from_micros(1);
    let count_rows = async {
        loop {
            match node.count(&Scope::anonymous("documents"), None).await {
                Ok(outcome) => return outcome.count,
                Err(_) => sleep(Duration::from_secs(1)).await,
            }
        }
    };
    assert_eq!(timeout(Duration::from_secs(60), count_rows).await, Ok(30_000));
    node.stop();
}

/// Asserts that 8,000 rows are indexed within ten minutes, if each PUT transfers `bytes_per_second`.
async fn flush_over_uplink(bytes_per_second: u32) {
    let (bucket, network) =
        (Bucket::new(Environment::simulated(0)), MemoryNetwork::new(Duration::from_millis(1)));
    let start_role = async |role, number: u64| {
        let (environment, address) = (Environment::simulated(number), format!("node:{number}"));
        let store = Store::new(Arc::new(StoreLink::new(bucket.clone(), None)), environment.clone());
        let transport = network.bind(&address);
        Node::start(NodeConfig::new(role, 4 << 30, address), store, environment, transport).await.unwrap()
    };
    let node = start_role(Role::Query, 1).await;
    write_log(&node, "documents", 8_000).await;
    let _indexer = start_role(Role::Indexer, 2).await;
    *bucket.upload_time_per_byte.lock() = Duration::from_secs(1) / bytes_per_second;
    sleep(Duration::from_secs(600)).await;
    let unindexed_bytes =
        node.describe_namespace(&Scope::anonymous("documents")).await.unwrap().unindexed_bytes;
    assert!(unindexed_bytes == 0, "{unindexed_bytes} bytes remain unindexed");
}

#[tokio::test(start_paused = true)]
async fn flush_finishes_on_an_uplink_of_3_mb_per_second() {
    flush_over_uplink(3_000_000).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bytes remain unindexed")]
async fn flush_finishes_on_an_uplink_of_200_kb_per_second() {
    flush_over_uplink(200_000).await;
}
