//! Large writes through nodes that are not the committer, on links of 6.5 MB/s.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use pagevec_cluster::MemoryNetwork;
use pagevec_error::{ErrorCode, Result};
use pagevec_index::WriteRequest;
use pagevec_node::{MemoryClass, MemoryPoolConfig, Node, NodeConfig, Role};
use pagevec_storage::{Environment, Store};
use tokio::time::{sleep, timeout};

use crate::store_link::{Bucket, StoreLink};
use crate::workload::generate_rows;

const NAME: &str = "documents";
const DIMENSION: usize = 768;
const LARGE_ROW_COUNT: u64 = 2000;
const LARGE_WRITE_BYTES: u64 = LARGE_ROW_COUNT * DIMENSION as u64 * 4;

struct Deployment {
    network: Arc<MemoryNetwork>,
    /// The committer is first.
    nodes: Vec<(String, Arc<Node>)>,
}

async fn write_rows(node: &Node, first_id: u64, row_count: u64) -> Result<()> {
    let upserts = generate_rows(first_id..first_id + row_count, DIMENSION);
    node.write(NAME, WriteRequest { upserts, ..WriteRequest::default() }).await.map(drop)
}

impl Deployment {
    async fn start() -> Self {
        Self::start_with(|_, _| Role::Query).await
    }

    /// Calls `prepare_node` with each bound address. It returns the role of that node.
    async fn start_with(prepare_node: fn(&MemoryNetwork, &str) -> Role) -> Self {
        let (bucket, network) =
            (Bucket::new(Environment::simulated(0)), MemoryNetwork::new(Duration::from_millis(10)));
        let mut nodes = Vec::new();
        for seed in 1..=3 {
            let (environment, address) = (Environment::simulated(seed), format!("node-{seed}:1"));
            let store = Store::new(Arc::new(StoreLink::new(bucket.clone(), None)), environment.clone());
            let transport = network.bind(&address);
            let mut config = NodeConfig::new(prepare_node(&network, &address), 1 << 30, address.clone());
            config.limits.retained_receipt_count = 4;
            config.segments.memory_pool = MemoryPoolConfig { min_bytes: 32 << 20, max_bytes: 32 << 20 };
            let node = Node::start(config, store, environment, transport).await.unwrap();
            nodes.push((address, node));
        }
        sleep(Duration::from_secs(10)).await;
        for (_, node) in &nodes {
            write_rows(node, 0, 1).await.unwrap();
        }
        nodes.sort_by_key(|(_, node)| node.list_namespace_health().is_empty());
        Self { network, nodes }
    }

    fn get_node(&self, index: usize) -> &Node {
        &self.nodes[index].1
    }

    async fn count_rows(&self) -> u64 {
        self.get_node(0).count(NAME, None).await.unwrap().count
    }

    /// Runs `task` while the committer commits one small write after another.
    async fn run_beside_small_writes<T>(&self, task: impl Future<Output = T>) -> T {
        let small_writes = async {
            loop {
                write_rows(self.get_node(0), 0, 1).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            output = task => output,
            () = small_writes => unreachable!(),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn committer_receives_no_large_write_before_it_has_the_memory() {
    let deployment = Deployment::start().await;
    let (pool, network) = (deployment.get_node(0).get_memory_pool(), &deployment.network);
    let memory = pool.reserve_bytes(MemoryClass::Commit, pool.get_max_reservation_bytes()).await.unwrap();
    let initial_bytes = network.get_delivered_bytes();
    let write_through = |index: usize| {
        write_rows(deployment.get_node(index), index as u64 * LARGE_ROW_COUNT, LARGE_ROW_COUNT)
    };
    for result in join_all([1, 2].map(write_through)).await {
        assert_eq!(result.unwrap_err().code, ErrorCode::Overloaded);
    }
    let sent_bytes = network.get_delivered_bytes() - initial_bytes;
    assert!(sent_bytes < LARGE_WRITE_BYTES / 10, "{sent_bytes} bytes were sent");

    drop(memory);
    assert_eq!(join_all([1, 2].map(write_through)).await, [Ok(()), Ok(())]);
    assert_eq!(deployment.count_rows().await, 1 + 2 * LARGE_ROW_COUNT);
}

#[tokio::test(start_paused = true)]
async fn large_write_is_sent_once_while_small_writes_replace_all_receipts() {
    let deployment = Deployment::start().await;
    let initial_bytes = deployment.network.get_delivered_bytes();
    deployment.run_beside_small_writes(write_rows(deployment.get_node(1), 1, LARGE_ROW_COUNT)).await.unwrap();
    let sent_bytes = deployment.network.get_delivered_bytes() - initial_bytes;
    assert!(sent_bytes < LARGE_WRITE_BYTES * 3 / 2, "{sent_bytes} bytes were sent");
    assert_eq!(deployment.count_rows().await, 1 + LARGE_ROW_COUNT);
}

#[tokio::test(start_paused = true)]
async fn sender_that_falls_silent_during_the_transfer_loses_its_reservation() {
    let deployment = Deployment::start().await;
    let pool = deployment.get_node(0).get_memory_pool();
    let write = timeout(Duration::from_secs(5), write_rows(deployment.get_node(1), 1, LARGE_ROW_COUNT));
    let isolate_sender = async {
        sleep(Duration::from_millis(300)).await;
        assert!(pool.get_used_bytes() as u64 > LARGE_WRITE_BYTES);
        deployment.network.isolate(&deployment.nodes[1].0);
        sleep(Duration::from_secs(3)).await;
        assert_eq!(pool.get_used_bytes(), 0);
    };
    assert_eq!(join(write, isolate_sender).await.0, Ok(Ok(())));
    deployment.network.heal();
    assert_eq!(deployment.count_rows().await, 1 + LARGE_ROW_COUNT);
}

#[tokio::test(start_paused = true)]
async fn large_write_of_a_node_that_accepts_no_connection_commits() {
    let deployment = Deployment::start_with(|network, address| {
        // An indexer is never the committer.
        let is_sender = address == "node-3:1";
        is_sender.then(|| network.unbind(address)).map_or(Role::Query, |()| Role::Indexer)
    })
    .await;
    let (_, sender) = deployment.nodes.iter().find(|(address, _)| address == "node-3:1").unwrap();
    write_rows(sender, 1, LARGE_ROW_COUNT).await.unwrap();
    assert_eq!(deployment.count_rows().await, 1 + LARGE_ROW_COUNT);
}
