//! A link to the store that is much slower than the timeouts of single reads assume.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::MemoryNetwork;
use pagevec_index::WriteRequest;
use pagevec_node::{Node, NodeConfig, Role};
use pagevec_storage::{Environment, Store};
use tokio::time::{sleep, timeout};

use crate::store_link::{Bucket, StoreLink};
use crate::workload::generate_rows;

#[tokio::test(start_paused = true)]
async fn large_log_loads_on_a_slow_link() {
    let environment = Environment::simulated(1);
    let bucket = Bucket::new(environment.clone());
    let store = Store::new(Arc::new(StoreLink::new(bucket.clone(), Some(0))), environment.clone());
    let config = NodeConfig::new(Role::Query, 1 << 30, "node:1".to_owned());
    let transport = MemoryNetwork::new(Duration::from_millis(1)).bind("node:1");
    let node = Node::start(config, store, environment, transport).await.unwrap();
    for first_id in (0..30_000).step_by(200) {
        let upserts = generate_rows(first_id..first_id + 200, 768);
        node.write("documents", WriteRequest { upserts, ..WriteRequest::default() }).await.unwrap();
    }
    // The sections have about 30 MB, and so take 30 s.
    *bucket.transfer_time_per_byte.lock() = Duration::from_micros(1);
    let count_rows = async {
        loop {
            match node.count("documents", None).await {
                Ok(outcome) => return outcome.count,
                Err(_) => sleep(Duration::from_secs(1)).await,
            }
        }
    };
    assert_eq!(timeout(Duration::from_secs(60), count_rows).await, Ok(30_000));
    node.stop();
}
