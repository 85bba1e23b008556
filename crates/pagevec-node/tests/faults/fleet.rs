//! Real nodes on simulated one-core machines, under Zipf traffic and writes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use pagevec_cluster::MemoryNetwork;
use pagevec_index::{Metric, SchemaUpdate, SearchRequest, Value, WriteRequest};
use pagevec_node::{
    ConflictPolicy, ImportStatus, IndexerConfig, Node, NodeConfig, ReadQuota, ReadResult, Role, Scope,
};
use pagevec_storage::{CpuCosts, Environment, ProcessState, RequestSizes, Store};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::client::Client;
use crate::outcomes::{Outcome, Outcomes};
use crate::store_link::{Bucket, StoreLink};
use crate::workload::{DIMENSION, Traffic, generate_query, generate_rows};

const NAME: &str = "documents";
static SCOPE: LazyLock<Scope> = LazyLock::new(|| Scope::anonymous(NAME));
const INDEXER_INDEX: usize = 1_000_000;
const ROWS_PER_NODE: u64 = 600;
const NODE_BYTES: u64 = 1 << 20;
const WRITE_INTERVAL: Duration = Duration::from_millis(500);
const ROWS_PER_WRITE: u64 = 2;
const FILTERED_TASK_EVENT: &str = "segment task with a filter";
const SETUP_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone)]
struct Machine {
    node: Arc<Node>,
    environment: Environment,
}

/// The settings of all nodes of a fleet.
#[derive(Clone, Copy, Default)]
pub struct FleetSettings {
    /// Query nodes are assigned to this many zones in turn.
    pub zone_count: Option<usize>,
    pub request_sizes: RequestSizes,
}

pub struct Fleet {
    settings: FleetSettings,
    pub bucket: Arc<Bucket>,
    pub network: Arc<MemoryNetwork>,
    pub random: Environment,
    /// The nodes that get no requests from clients although they are ready.
    pub bypassed_indexes: Mutex<BTreeSet<usize>>,
    pub traffic: Traffic,
    machines: Mutex<BTreeMap<usize, Machine>>,
    row_count: AtomicU64,
}

pub fn read_fleet_seed() -> u64 {
    std::env::var("FLEET_SEED").map_or(0, |seed| seed.parse().unwrap())
}

pub fn format_address(index: usize) -> String {
    format!("node-{index}:1")
}

fn check_hit_counts(results: &[ReadResult]) {
    for result in results {
        if let ReadResult::Hits(hits) = result {
            assert_eq!(hits.len(), 10);
        }
    }
}

async fn wait_until(condition: impl AsyncFn() -> bool) {
    let polling = async {
        while !condition().await {
            sleep(Duration::from_millis(500)).await;
        }
    };
    timeout(SETUP_TIMEOUT, polling).await.unwrap();
}

impl Fleet {
    /// Starts `node_count` query nodes and an indexer, and imports the rows. `FLEET_SEED` selects another run.
    pub async fn start(node_count: usize, traffic: Traffic) -> Self {
        Self::start_with_seed(node_count, traffic, read_fleet_seed()).await
    }

    pub async fn start_with_seed(node_count: usize, traffic: Traffic, seed: u64) -> Self {
        Box::pin(Self::start_with_settings(node_count, traffic, seed, FleetSettings::default())).await
    }

    pub async fn start_with_settings(
        node_count: usize,
        traffic: Traffic,
        seed: u64,
        settings: FleetSettings,
    ) -> Self {
        let random = Environment::simulated(seed);
        let row_count = (ROWS_PER_NODE * node_count as u64).max(4000);
        let fleet = Self {
            settings,
            bucket: Bucket::new(random.clone()),
            network: MemoryNetwork::new(Duration::from_millis(1)),
            random,
            bypassed_indexes: Mutex::default(),
            traffic,
            machines: Mutex::default(),
            row_count: row_count.into(),
        };
        fleet.start_nodes((0..node_count).chain([INDEXER_INDEX])).await;
        let node = fleet.get_machine(0).node;
        let declaration = SchemaUpdate { metric: Some(Metric::EuclideanSquared), ..SchemaUpdate::default() };
        let import_id = node.begin_import(&SCOPE, declaration, None).await.unwrap();
        node.put_import_part(&SCOPE, import_id, 0, generate_rows(0..row_count, DIMENSION)).await.unwrap();
        node.commit_import(&SCOPE, import_id, 1, ConflictPolicy::Replace).await.unwrap();
        wait_until(async || {
            matches!(node.get_import(&SCOPE, import_id).await.unwrap(), ImportStatus::Done { .. })
        })
        .await;
        fleet.bucket.identify_segments(node_count);
        fleet
    }

    fn get_machine(&self, index: usize) -> Machine {
        self.machines.lock()[&index].clone()
    }

    /// Starts the nodes with `indexes` together, and waits until they are ready.
    pub async fn start_nodes(&self, indexes: impl IntoIterator<Item = usize>) {
        let start_node = async |index| {
            let (environment, address) =
                (Environment::simulated(self.random.draw_u64()), format_address(index));
            let (role, memory_bytes) =
                if index == INDEXER_INDEX { (Role::Indexer, 8 << 30) } else { (Role::Query, NODE_BYTES) };
            let mut config = NodeConfig::new(role, memory_bytes, address.clone());
            config.cluster.zone = self.settings.zone_count.map(|count| format!("zone-{}", index % count));
            config.limits.max_exact_bytes = 0;
            config.indexer = IndexerConfig {
                max_run_row_count: 4000,
                min_segment_row_count: 64,
                max_probe_count: 64,
                copy_count: 0,
                flush_interval: Some(Duration::from_secs(20)),
                ..IndexerConfig::default()
            };
            let link = Arc::new(StoreLink::new(self.bucket.clone(), (role == Role::Query).then_some(index)));
            let store = Store::with_settings(link, 0, self.settings.request_sizes, environment.clone());
            let transport = self.network.bind(&address);
            let node = Node::start(config, store, environment.clone(), transport).await.unwrap();
            self.machines.lock().insert(index, Machine { node: node.clone(), environment });
            self.set_cpu_slowdown(index, if role == Role::Query { 1.0 } else { 0.0 });
            wait_until(async || node.is_ready()).await;
        };
        join_all(indexes.into_iter().map(start_node)).await;
    }

    /// With a `slowdown` of 1, a query takes about 15 ms of CPU time, as it does with 100 million rows.
    pub fn set_cpu_slowdown(&self, index: usize, slowdown: f64) {
        self.set_cpu_costs(index, slowdown, Duration::ZERO);
    }

    /// Like [`Self::set_cpu_slowdown`], and a filter takes `filter_cost` in each segment.
    pub fn set_cpu_costs(&self, index: usize, slowdown: f64, filter_cost: Duration) {
        let scale = |microseconds| Duration::from_micros(microseconds).mul_f64(slowdown);
        let per_event = vec![
            ("approximate search", scale(2000)),
            ("subquery execution", scale(1500)),
            (FILTERED_TASK_EVENT, filter_cost),
        ];
        self.get_machine(index).environment.set_cpu_costs(CpuCosts { per_poll: scale(50), per_event });
    }

    /// Returns the number of segment tasks with a filter since the last call.
    pub fn take_filtered_task_count(&self) -> u64 {
        self.take_event_counts([FILTERED_TASK_EVENT])[0]
    }

    /// Returns the number of each of `events` on all nodes since the last call.
    pub fn take_event_counts<const COUNT: usize>(&self, events: [&str; COUNT]) -> [u64; COUNT] {
        let counts = Vec::from_iter(
            self.machines.lock().values().map(|machine| machine.environment.take_event_counts()),
        );
        events.map(|event| counts.iter().filter_map(|counts| counts.get(event)).sum())
    }

    pub fn set_process_state(&self, index: usize, state: ProcessState) {
        self.get_machine(index).environment.set_process_state(state);
    }

    /// Ends a process. Its machine closes the connections, and refuses new ones.
    pub fn kill_node(&self, index: usize) {
        self.network.unbind(&format_address(index));
        self.set_process_state(index, ProcessState::Killed);
        self.machines.lock().remove(&index).unwrap().node.stop();
    }

    /// Ends a machine, so that its peers get no further packet.
    pub fn lose_machine(&self, index: usize) {
        self.network.isolate(&format_address(index));
        self.kill_node(index);
    }

    /// Ends the indexer and the writes, so that a query needs the same nodes whenever it is sent.
    pub fn freeze_version(&self) {
        self.kill_node(INDEXER_INDEX);
    }

    /// Overwrites the first 10 rows, and gives them the attribute `text` with a text index.
    pub async fn add_text(&self, text: &str) {
        let mut upserts = generate_rows(0..10, DIMENSION);
        upserts.attributes.iter_mut().for_each(|attributes| attributes.insert("text", text.into()));
        let schema = serde_json::json!({"text": {"type": "string", "full_text_search": true}});
        let schema = SchemaUpdate::from_json(&schema).unwrap();
        let request = WriteRequest { upserts, schema, ..WriteRequest::default() };
        self.draw_machine().node.write(&SCOPE, request).await.unwrap();
    }

    /// Adds the attribute `name` to the schema and to one new row.
    pub async fn add_attribute(&self, name: &str) {
        let id = self.row_count.fetch_add(1, Ordering::Relaxed);
        let mut upserts = generate_rows(id..id + 1, DIMENSION);
        upserts.attributes[0].insert(name, Value::Uint(id));
        let request = WriteRequest { upserts, ..WriteRequest::default() };
        self.draw_machine().node.write(&SCOPE, request).await.unwrap();
    }

    pub async fn create_snapshot(&self, snapshot_name: &str) {
        let node = self.draw_machine().node;
        node.get_retention_service().create_snapshot(NAME, snapshot_name, None).await.unwrap();
    }

    pub async fn find_committer(&self) -> usize {
        let committer = self.draw_machine().node.describe_namespace(&SCOPE).await.unwrap().committer_address;
        *self.machines.lock().keys().find(|&&index| *format_address(index) == *committer).unwrap()
    }

    /// Chooses a ready query node, as a load balancer does.
    fn draw_machine(&self) -> Machine {
        let (machines, bypassed_indexes) = (self.machines.lock(), self.bypassed_indexes.lock());
        loop {
            let position = self.random.draw_u64() as usize % machines.range(..INDEXER_INDEX).count();
            let (index, machine) = machines.iter().nth(position).unwrap();
            if machine.node.is_ready() && !bypassed_indexes.contains(index) {
                return machine.clone();
            }
        }
    }

    fn send_write(&self) {
        let Machine { node, environment } = self.draw_machine();
        let first_id = self.row_count.fetch_add(ROWS_PER_WRITE, Ordering::Relaxed);
        let upserts = generate_rows(first_id..first_id + ROWS_PER_WRITE, DIMENSION);
        let request = WriteRequest { upserts, ..WriteRequest::default() };
        tokio::spawn(environment.bind_task(async move { node.write(&SCOPE, request).await }));
    }

    /// Sends one query. The result is `None` if its own coordinator ends first.
    pub fn send_query(&self, vector_seed: u64, second: u64) -> BoxFuture<'static, Option<Outcome>> {
        self.send_client_query(Client::DEFAULT, vector_seed, second)
    }

    fn send_client_query(
        &self,
        client: Client,
        vector_seed: u64,
        second: u64,
    ) -> BoxFuture<'static, Option<Outcome>> {
        let Machine { node, environment } = self.draw_machine();
        let vector = generate_query(self.traffic, &Environment::simulated(vector_seed));
        let (sent_at, (sender, receiver)) = (Instant::now(), oneshot::channel());
        tokio::spawn(environment.bind_task(async move {
            let requests = (client.create_requests)(SearchRequest { vector, ..SearchRequest::default() });
            let scope = Scope::new(client.key_name, NAME);
            let query = async {
                match client.snapshot_name {
                    None => node.read_batch(&scope, &requests, &ReadQuota::default()).await,
                    Some(name) => {
                        node.read_snapshot(&scope, &node.open_snapshot(&scope, name).await?, &requests).await
                    }
                }
            };
            let result = query.await;
            sender.send((result, sent_at.elapsed().as_millis()))
        }));
        Box::pin(async move {
            let (result, latency_ms) = receiver.await.ok()?;
            let error_code =
                result.map(|outcome| check_hit_counts(&outcome.results)).err().map(|error| error.code);
            Some(Outcome { second, latency_ms, error_code, vector_seed })
        })
    }

    /// Sends `rate` queries per second at random times, and returns after the last one. The result waits for the
    /// responses.
    pub async fn send_queries(&self, rate: usize, seconds: u64) -> BoxFuture<'static, Outcomes> {
        self.send_client_queries(Client::DEFAULT, rate, seconds).await
    }

    /// Like [`Self::send_queries`], with the requests of `client`.
    pub async fn send_client_queries(
        &self,
        client: Client,
        rate: usize,
        seconds: u64,
    ) -> BoxFuture<'static, Outcomes> {
        let (start, mut queries) = (Instant::now(), Vec::new());
        let (mut offset, mut write_offset) = (Duration::ZERO, Duration::ZERO);
        while offset.as_secs() < seconds {
            sleep_until(start + offset).await;
            if offset >= write_offset && self.machines.lock().contains_key(&INDEXER_INDEX) {
                self.send_write();
                write_offset += WRITE_INTERVAL;
            }
            queries.push(self.send_client_query(client, self.random.draw_u64(), offset.as_secs()));
            offset += Duration::from_secs_f64(-(1.0 - self.random.draw_fraction()).ln() / rate as f64);
        }
        join_all(queries).map(|outcomes| Outcomes(outcomes.into_iter().flatten().collect())).boxed()
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.machines.lock().values().for_each(|machine| machine.node.stop());
    }
}
