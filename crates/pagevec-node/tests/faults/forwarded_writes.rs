//! Large writes through nodes that are not the committer, on links of 6.5 MB/s.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::{join, join_all};
use pagevec_cluster::MemoryNetwork;
use pagevec_error::{ErrorCode, Result};
use pagevec_index::WriteRequest;
use pagevec_node::{MemoryClass, MemoryPoolConfig, Node, NodeConfig, Role, Scope};
use pagevec_storage::{Environment, Store};
use tokio::time::{sleep, timeout};

use crate::store_link::{Bucket, StoreLink};
use crate::workload::generate_rows;

const NAME: &str = "documents";
static SCOPE: LazyLock<Scope> = LazyLock::new(|| Scope::anonymous(NAME));
const DIMENSION: usize = 768;
const LARGE_ROW_COUNT: u64 = 2000;
const LARGE_WRITE_BYTES: u64 = LARGE_ROW_COUNT * DIMENSION as u64 * 4;
const POOL_BYTES: u64 = 32 << 20;
const UNREACHABLE_ADDRESS: &str = "node-3:1";

struct Deployment {
    network: Arc<MemoryNetwork>,
    /// The committer is first.
    nodes: Vec<(String, Arc<Node>)>,
}

async fn write_rows(node: &Node, first_id: u64, row_count: u64) -> Result<()> {
    let upserts = generate_rows(first_id..first_id + row_count, DIMENSION);
    node.write(&SCOPE, WriteRequest { upserts, ..WriteRequest::default() }).await.map(drop)
}

fn make_third_node_unreachable(network: &MemoryNetwork, address: &str) -> Role {
    // An indexer is never the committer.
    let is_sender = address == UNREACHABLE_ADDRESS;
    is_sender.then(|| network.unbind(address)).map_or(Role::Query, |()| Role::Indexer)
}

impl Deployment {
    async fn start() -> Self {
        Self::start_with_pool_bytes(POOL_BYTES, |_, _| Role::Query).await
    }

    async fn start_with_unreachable_sender() -> Self {
        Self::start_with_pool_bytes(POOL_BYTES, make_third_node_unreachable).await
    }

    fn get_unreachable_sender(&self) -> &Node {
        &self.nodes.iter().find(|(address, _)| address == UNREACHABLE_ADDRESS).unwrap().1
    }

    /// Calls `prepare_node` with each bound address. It returns the role of that node.
    async fn start_with_pool_bytes(pool_bytes: u64, prepare_node: fn(&MemoryNetwork, &str) -> Role) -> Self {
        let (bucket, network) =
            (Bucket::new(Environment::simulated(0)), MemoryNetwork::new(Duration::from_millis(10)));
        let mut nodes = Vec::new();
        for seed in 1..=3 {
            let (environment, address) = (Environment::simulated(seed), format!("node-{seed}:1"));
            let store = Store::new(Arc::new(StoreLink::new(bucket.clone(), None)), environment.clone());
            let transport = network.bind(&address);
            let mut config = NodeConfig::new(prepare_node(&network, &address), 1 << 30, address.clone());
            config.limits.retained_receipt_count = 4;
            config.segments.memory_pool = MemoryPoolConfig { min_bytes: pool_bytes, max_bytes: pool_bytes };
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
        self.get_node(0).count(&SCOPE, None).await.unwrap().count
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
    let deployment = Deployment::start_with_unreachable_sender().await;
    write_rows(deployment.get_unreachable_sender(), 1, LARGE_ROW_COUNT).await.unwrap();
    assert_eq!(deployment.count_rows().await, 1 + LARGE_ROW_COUNT);
}

#[tokio::test(start_paused = true)]
async fn node_that_accepts_no_connection_sends_a_large_write_once_and_into_reserved_memory() {
    const WRITE_COUNT: u64 = 3;
    let deployment = Deployment::start_with_unreachable_sender().await;
    let (network, sender) = (&deployment.network, deployment.get_unreachable_sender());
    let initial_bytes = network.get_delivered_bytes();
    // The pool has room for one of them.
    let writes =
        (0..WRITE_COUNT).map(|index| write_rows(sender, 1 + index * LARGE_ROW_COUNT, LARGE_ROW_COUNT));
    let pool = deployment.get_node(0).get_memory_pool();
    let check_reservation = async {
        while network.get_delivered_bytes() - initial_bytes < LARGE_WRITE_BYTES / 2 {
            sleep(Duration::from_millis(10)).await;
        }
        assert!(pool.get_used_bytes() as u64 > LARGE_WRITE_BYTES, "the transfer has no reservation");
    };
    let (results, ()) = deployment.run_beside_small_writes(join(join_all(writes), check_reservation)).await;
    assert_eq!(results, [Ok(()), Ok(()), Ok(())]);
    let sent_bytes = network.get_delivered_bytes() - initial_bytes;
    assert!(sent_bytes < WRITE_COUNT * LARGE_WRITE_BYTES * 5 / 4, "{sent_bytes} bytes were sent");
    assert_eq!(deployment.count_rows().await, 1 + WRITE_COUNT * LARGE_ROW_COUNT);
}

#[tokio::test(start_paused = true)]
async fn lease_of_a_silent_sender_expires() {
    let deployment = Deployment::start_with_unreachable_sender().await;
    let (network, pool) = (&deployment.network, deployment.get_node(0).get_memory_pool());
    let initial_bytes = network.get_delivered_bytes();
    let write = write_rows(deployment.get_unreachable_sender(), 1, LARGE_ROW_COUNT);
    let isolate_sender = async {
        while network.get_delivered_bytes() - initial_bytes < LARGE_WRITE_BYTES / 2 {
            sleep(Duration::from_millis(10)).await;
        }
        network.isolate(UNREACHABLE_ADDRESS);
        sleep(Duration::from_secs(1)).await;
        assert!(pool.get_used_bytes() as u64 > LARGE_WRITE_BYTES);
        sleep(Duration::from_millis(1100)).await;
        assert_eq!(pool.get_used_bytes(), 0);
        network.heal();
    };
    assert_eq!(join(write, isolate_sender).await.0, Ok(()));
    assert_eq!(deployment.count_rows().await, 1 + LARGE_ROW_COUNT);
}

#[tokio::test(start_paused = true)]
async fn lease_lasts_for_a_transfer_of_several_seconds() {
    const ROW_COUNT: u64 = 4 * LARGE_ROW_COUNT;
    let deployment = Deployment::start_with_pool_bytes(128 << 20, make_third_node_unreachable).await;
    let (network, pool) = (&deployment.network, deployment.get_node(0).get_memory_pool());
    let initial_bytes = network.get_delivered_bytes();
    let check_reservation = async {
        while network.get_delivered_bytes() - initial_bytes < LARGE_WRITE_BYTES * 7 / 2 {
            sleep(Duration::from_millis(10)).await;
        }
        assert!(pool.get_used_bytes() as u64 > 4 * LARGE_WRITE_BYTES, "the lease has expired");
    };
    join(write_rows(deployment.get_unreachable_sender(), 1, ROW_COUNT), check_reservation).await.0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn exports_whose_logs_fill_the_pool_can_read_their_parts() {
    let deployment = Deployment::start().await;
    let node = deployment.get_node(0);
    write_rows(node, 1, LARGE_ROW_COUNT).await.unwrap();
    let export = node.begin_export(&SCOPE).await.unwrap();
    let pool = node.get_memory_pool();
    // The versions of other exports hold such reservations between their requests.
    let byte_count = pool.get_max_reservation_bytes() - pool.get_used_bytes();
    let _memory = pool.reserve_bytes(MemoryClass::Body, byte_count).await.unwrap();
    let parts = (0..export.part_count).map(|index| node.get_export_part(&SCOPE, export.job_id, index));
    let row_count: usize = join_all(parts).await.into_iter().map(|rows| rows.unwrap().len()).sum();
    assert_eq!(row_count as u64, 1 + LARGE_ROW_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_running_export_yields_its_memory_to_a_request_that_does_not_fit_beside_it() {
    let deployment = Deployment::start().await;
    let (node, pool) = (deployment.get_node(0), deployment.get_node(0).get_memory_pool());
    let deletes = (1..300_000).map(pagevec_index::RowId::Integer).collect();
    node.write(&SCOPE, WriteRequest { deletes, ..WriteRequest::default() }).await.unwrap();
    let export = node.begin_export(&SCOPE).await.unwrap();
    assert!(pool.get_used_bytes() as u64 > POOL_BYTES / 32, "the log fits the express region");
    let read_parts = async |delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        let start_time = tokio::time::Instant::now();
        while start_time.elapsed() < Duration::from_secs(7) {
            assert_eq!(node.get_export_part(&SCOPE, export.job_id, 0).await.unwrap().len(), 1);
        }
    };
    let reserve_pool =
        async { pool.reserve_bytes(MemoryClass::Body, pool.get_max_reservation_bytes()).await.map(drop) };
    assert_eq!(join(join_all([0, 15, 30, 45].map(read_parts)), reserve_pool).await.1, Ok(()));
}
