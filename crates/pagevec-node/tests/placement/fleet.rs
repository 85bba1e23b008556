//! Real nodes in virtual time on one thread, with the work that each of them does.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::join_all;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use pagevec_cluster::MemoryNetwork;
use pagevec_index::{Metric, SchemaUpdate, SearchRequest, WriteRequest};
use pagevec_node::{
    ConflictPolicy, ImportStatus, IndexerConfig, Node, NodeConfig, PublicationKind, Role, Scope,
};
use pagevec_storage::{Environment, Store};
use tokio::time::{sleep, timeout};

use crate::workload::{DIMENSION, Traffic, generate_query, generate_rows};

pub const NAME: &str = "documents";
pub static SCOPE: LazyLock<Scope> = LazyLock::new(|| Scope::anonymous(NAME));
pub const INDEXER_INDEX: usize = 1_000_000;
const INDEXER_MEMORY_BYTES: u64 = 8 << 30;
const READ_LATENCY: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(1200);
/// Each node coordinates one query in this time, as 200 nodes do at 2,000 queries per second.
const QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// The fixed work of a task, in scanned codes.
const CODES_PER_TASK: f64 = 256.0;

/// The work of the segment owners during some traffic.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub calls_per_query: f64,
    pub tasks_per_query: f64,
    /// The busiest node relative to the mean: in the calls that it sends and serves, and in its scan work.
    pub message_imbalance: f64,
    pub scan_imbalance: f64,
}

pub struct Fleet {
    bucket: Arc<ThrottledStore<InMemory>>,
    network: Arc<MemoryNetwork>,
    pub indexer_config: IndexerConfig,
    /// By index, each with the metrics that it has registered at its start.
    nodes: BTreeMap<usize, (Arc<Node>, PrometheusHandle)>,
    /// All other metrics.
    shared_metrics: PrometheusHandle,
    _recorder_guard: metrics::LocalRecorderGuard<'static>,
    pub random: Environment,
    /// Query nodes that start are spread over this many zones.
    pub zone_count: usize,
    /// The rate at which nodes that start load segments in the background.
    pub warming_bytes_per_second: Option<u64>,
}

pub async fn wait_until(description: &str, condition: impl AsyncFn() -> bool) {
    let polling = async {
        while !condition().await {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(TIMEOUT, polling).await.unwrap_or_else(|_| panic!("timed out waiting until {description}"));
}

fn read_counter(metrics: &PrometheusHandle, name: &str) -> f64 {
    let parse_line = |line: &str| line.strip_prefix(name)?.rsplit_once(' ')?.1.parse::<f64>().ok();
    metrics.render().lines().filter_map(parse_line).sum()
}

impl Fleet {
    /// Creates a fleet without nodes.
    pub fn new(max_run_row_count: u64) -> Self {
        let recorder = Box::leak(Box::new(PrometheusBuilder::new().build_recorder()));
        let throttle = ThrottleConfig { wait_get_per_call: READ_LATENCY, ..ThrottleConfig::default() };
        Self {
            bucket: Arc::new(ThrottledStore::new(InMemory::new(), throttle)),
            network: MemoryNetwork::new(Duration::from_millis(1)),
            indexer_config: IndexerConfig {
                max_run_row_count,
                min_segment_row_count: 128,
                max_probe_count: 256,
                copy_count: 0,
                flush_interval: Some(Duration::from_secs(1)),
                ..IndexerConfig::default()
            },
            nodes: BTreeMap::new(),
            shared_metrics: recorder.handle(),
            _recorder_guard: metrics::set_default_local_recorder(recorder),
            random: Environment::simulated(0),
            zone_count: 1,
            warming_bytes_per_second: None,
        }
    }

    pub async fn start_indexer(&mut self) {
        self.start_nodes(Role::Indexer, INDEXER_INDEX..INDEXER_INDEX + 1, INDEXER_MEMORY_BYTES).await;
    }

    /// Starts the nodes with `indexes` together, and waits until they are ready.
    pub async fn start_nodes(&mut self, role: Role, indexes: Range<usize>, memory_bytes: u64) {
        let start_node = async |index| {
            let (environment, address) =
                (Environment::simulated(self.random.draw_u64()), format!("node-{index}:1"));
            let mut config = NodeConfig::new(role, memory_bytes, address.clone());
            (config.indexer, config.limits.max_exact_bytes) = (self.indexer_config.clone(), 0);
            config.cluster.zone = (self.zone_count > 1).then(|| format!("zone-{}", index % self.zone_count));
            self.warming_bytes_per_second.inspect(|&rate| config.segments.warming_bytes_per_second = rate);
            let (store, recorder) = (
                Store::new(self.bucket.clone(), environment.clone()),
                PrometheusBuilder::new().build_recorder(),
            );
            let mut start = Box::pin(Node::start(config, store, environment, self.network.bind(&address)));
            let node =
                poll_fn(|context| metrics::with_local_recorder(&recorder, || start.as_mut().poll(context)))
                    .await;
            (index, (node.unwrap(), recorder.handle()))
        };
        let nodes = join_all(indexes.map(start_node)).await;
        self.nodes.extend(nodes);
        let is_ready =
            |(node, _): &(Arc<Node>, _)| node.is_ready() && node.list_members().len() == self.nodes.len();
        wait_until("all nodes are ready", async || self.nodes.values().all(is_ready)).await;
    }

    /// Ends the processes of the nodes with `indexes`.
    pub fn stop_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.network.unbind(&format!("node-{index}:1"));
            self.nodes.remove(&index).unwrap().0.stop();
        }
    }

    pub fn list_query_nodes(&self) -> Vec<&Arc<Node>> {
        self.nodes.range(..INDEXER_INDEX).map(|(_, (node, _))| node).collect()
    }

    /// Returns the sum of a counter over the running nodes. `name` may include labels.
    pub fn sum_counter(&self, name: &str) -> f64 {
        let handles = self.nodes.values().map(|(_, metrics)| metrics).chain([&self.shared_metrics]);
        handles.map(|metrics| read_counter(metrics, name)).sum()
    }

    pub async fn import_rows(&self, name: &str, row_count: u64, dimension: usize) {
        let node = self.list_query_nodes()[0];
        let declaration = SchemaUpdate { metric: Some(Metric::EuclideanSquared), ..SchemaUpdate::default() };
        let import_id = node.begin_import(&Scope::anonymous(name), declaration, None).await.unwrap();
        node.put_import_part(&Scope::anonymous(name), import_id, 0, generate_rows(0..row_count, dimension))
            .await
            .unwrap();
        node.commit_import(&Scope::anonymous(name), import_id, 1, ConflictPolicy::Replace).await.unwrap();
        let is_done = async || {
            matches!(
                node.get_import(&Scope::anonymous(name), import_id).await.unwrap(),
                ImportStatus::Done { .. }
            )
        };
        wait_until("the import is done", is_done).await;
    }

    /// Writes the rows with `ids`, and waits until they are indexed.
    pub async fn flush_rows(&self, ids: Range<u64>) {
        let node = self.list_query_nodes()[0];
        node.write(
            &SCOPE,
            WriteRequest { upserts: generate_rows(ids, DIMENSION), ..WriteRequest::default() },
        )
        .await
        .unwrap();
        wait_until("the log is indexed", async || {
            node.describe_namespace(&SCOPE).await.unwrap().unindexed_bytes == 0
        })
        .await;
    }

    /// Returns the version of each recent publication of the placement job.
    pub async fn list_placement_versions(&self) -> Vec<u64> {
        let publications = self.list_query_nodes()[0].describe_namespace(&SCOPE).await.unwrap().publications;
        publications
            .iter()
            .filter(|entry| entry.kind == PublicationKind::Placement)
            .map(|entry| entry.version)
            .collect()
    }

    /// Waits for the delay after which the placement job follows a change of the fleet, and then for that job.
    pub async fn wait_for_rebalancing(&self) {
        sleep(self.indexer_config.fleet_resize_delay + Duration::from_secs(10)).await;
        let node = self.list_query_nodes()[0];
        wait_until("the namespace is settled", async || {
            node.describe_namespace(&SCOPE).await.unwrap().is_settled
        })
        .await;
    }

    /// Has each query node coordinate `round_count` queries, all of which must succeed.
    pub async fn measure_load(&self, traffic: Traffic, round_count: u32) -> Load {
        let read_counts = || {
            [
                "pagevec_subqueries_total",
                "pagevec_subqueries_served_total",
                "pagevec_segment_tasks_served_total",
                "pagevec_segment_codes_scanned_total",
            ]
            .map(|name| {
                self.nodes
                    .range(..INDEXER_INDEX)
                    .map(|(_, (_, metrics))| read_counter(metrics, name))
                    .collect::<Vec<_>>()
            })
        };
        let (nodes, initial_counts) = (&self.list_query_nodes(), read_counts());
        let (node_count, query_count) = (nodes.len() as u32, nodes.len() as u32 * round_count);
        let send_query = async |index: u32| {
            sleep(QUERY_INTERVAL * index / node_count).await;
            let request =
                SearchRequest { vector: generate_query(traffic, &self.random), ..SearchRequest::default() };
            assert_eq!(
                nodes[(index % node_count) as usize].query(&SCOPE, request).await.unwrap().hits.len(),
                10
            );
        };
        join_all((0..query_count).map(send_query)).await;

        let final_counts = read_counts();
        let get_count =
            |counter: usize, node: usize| final_counts[counter][node] - initial_counts[counter][node];
        let sum_counts = |get_value: &dyn Fn(usize) -> f64| (0..nodes.len()).map(get_value).sum::<f64>();
        let compute_imbalance = |get_value: &dyn Fn(usize) -> f64| {
            (0..nodes.len()).map(get_value).fold(0.0, f64::max) * f64::from(node_count)
                / sum_counts(get_value)
        };
        Load {
            calls_per_query: sum_counts(&|node| get_count(0, node)) / f64::from(query_count),
            tasks_per_query: sum_counts(&|node| get_count(2, node)) / f64::from(query_count),
            message_imbalance: compute_imbalance(&|node| get_count(0, node) + get_count(1, node)),
            scan_imbalance: compute_imbalance(&|node| {
                CODES_PER_TASK * get_count(2, node) + get_count(3, node)
            }),
        }
    }
}
