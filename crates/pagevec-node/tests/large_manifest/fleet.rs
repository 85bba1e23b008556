//! Real nodes in virtual time on one thread, which write to the large namespace.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagevec_cluster::MemoryNetwork;
use pagevec_index::{Attributes, RowBatch, RowId, WriteRequest};
use pagevec_node::{IndexerConfig, Node, NodeConfig, Role};
use pagevec_storage::{Environment, Store};
use tokio::time::{sleep, timeout};
use tracing::subscriber::DefaultGuard;

use crate::bucket::Bucket;
use crate::lock_observer::LockObserver;
use crate::namespace::{DIMENSION, ROWS_PER_RUN, SCOPE, generate_vector};

const MEMORY_BYTES: u64 = 64 << 30;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(600);

pub struct Fleet {
    pub network: Arc<MemoryNetwork>,
    pub nodes: Vec<Arc<Node>>,
    pub lock_observer: LockObserver,
    _subscription: DefaultGuard,
    bucket: Arc<Bucket>,
    config: IndexerConfig,
    run_count: u64,
    next_id: u64,
    random: Environment,
}

async fn wait_until(description: &str, condition: impl AsyncFn() -> bool) {
    let polling = async {
        while !condition().await {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(TIMEOUT, polling).await.unwrap_or_else(|_| panic!("timed out waiting until {description}"));
}

impl Fleet {
    /// Starts query nodes and one indexer, and waits until all have loaded the namespace of `run_count` runs.
    pub async fn start(
        bucket: &Arc<Bucket>,
        run_count: u64,
        query_node_count: u64,
        indexer: &IndexerConfig,
    ) -> Self {
        let environment = Environment::simulated(query_node_count);
        let (lock_observer, _subscription) = LockObserver::install(environment.clone());
        let mut fleet = Self {
            network: MemoryNetwork::new(Duration::from_millis(1)),
            nodes: Vec::new(),
            lock_observer,
            _subscription,
            bucket: bucket.clone(),
            config: indexer.clone(),
            run_count,
            next_id: run_count * ROWS_PER_RUN,
            random: Environment::simulated(0),
        };
        fleet.add_nodes(query_node_count, Some(environment)).await;
        fleet
    }

    /// Starts query nodes, and an indexer if it has an environment.
    pub async fn add_nodes(&mut self, query_node_count: u64, indexer_environment: Option<Environment>) {
        let first_index = self.nodes.len() as u64;
        let query_nodes = (first_index..first_index + query_node_count)
            .map(|index| (Role::Query, Environment::simulated(index)));
        let roles: Vec<_> =
            query_nodes.chain(indexer_environment.map(|environment| (Role::Indexer, environment))).collect();
        let node_count = self.nodes.len() + roles.len();
        let start_node = async |(index, (role, environment)): (u64, (Role, Environment))| {
            let address = format!("node-{index}:1");
            let config = NodeConfig {
                indexer: self.config.clone(),
                ..NodeConfig::new(role, MEMORY_BYTES, address.clone())
            };
            let store = Store::new(self.bucket.clone(), environment.clone());
            let node = Node::start(config, store, environment, self.network.bind(&address)).await.unwrap();
            wait_until("the node is ready", async || {
                node.is_ready() && node.list_members().len() >= node_count
            })
            .await;
            node.describe_namespace(&SCOPE).await.unwrap();
            node
        };
        let nodes = join_all((first_index..).zip(roles).map(start_node)).await;
        self.nodes.extend(nodes);
    }

    /// Inserts and overwrites rows of random runs, and waits until they are indexed. Returns the number of
    /// publications so far.
    pub async fn flush_rows(&mut self, insert_count: u64, overwrite_count: u64) -> usize {
        let draw_old_id = |_| self.random.draw_u64() % (self.run_count * ROWS_PER_RUN);
        let mut ids: Vec<u64> =
            (0..overwrite_count).map(draw_old_id).chain(self.next_id..self.next_id + insert_count).collect();
        self.next_id += insert_count;
        ids.sort_unstable();
        ids.dedup();
        let mut upserts = RowBatch::new(DIMENSION);
        for id in ids {
            upserts.push(
                RowId::Integer(id),
                &generate_vector(id % self.run_count, &self.random),
                Attributes::default(),
            );
        }
        let node = &self.nodes[0];
        node.write(&SCOPE, WriteRequest { upserts, ..WriteRequest::default() }).await.unwrap();
        let describe_namespace = async || node.describe_namespace(&SCOPE).await.unwrap();
        wait_until("the log is indexed", async || describe_namespace().await.unindexed_row_count == 0).await;
        describe_namespace().await.publications.len()
    }
}
