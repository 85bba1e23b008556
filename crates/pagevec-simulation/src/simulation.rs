//! The state of one simulation, and its checks of convergence.

use std::collections::{BTreeMap, BTreeSet};

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use pagevec_cluster::MemoryNetwork;
use pagevec_index::{Hit, Metric};
use pagevec_serving::state::Head;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::bucket::{Access, Bucket, Interception, StoreFaults};
use crate::model::{Model, NamespaceModel, parse_part_key};
use crate::random::Random;
use crate::table::{Row, Shape};
use crate::topology::{Process, Topology};
use crate::write::{Patch, Write};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);
pub const GROUP_COUNT: u64 = 4;

/// A cluster, its bucket and the model. Every client operation checks its result, and panics on a violation.
pub struct Simulation {
    pub(crate) topology: Topology,
    pub(crate) random: Random,
    pub(crate) bucket: Arc<Bucket>,
    pub(crate) network: Arc<MemoryNetwork>,
    pub(crate) processes: Mutex<BTreeMap<usize, Process>>,
    /// The first answer to each query, by namespace, version and request.
    pub(crate) answers: Mutex<BTreeMap<(String, u64, String), Vec<Hit>>>,
    /// The attempts whose response no client waits for.
    pub(crate) delayed_attempts: Mutex<JoinSet<()>>,
    /// That of the nodes that start next.
    pub(crate) mirror_location: Mutex<Option<&'static str>>,
    /// Every content that a fault has given to an object of the mirror.
    pub(crate) damaged_mirror_objects: Mutex<BTreeSet<Vec<u8>>>,
    next_serial: AtomicU64,
}

impl Simulation {
    pub(crate) async fn start(random: Random, topology: Topology) -> Arc<Self> {
        let simulation = Arc::new(Self {
            mirror_location: Mutex::new(topology.mirror_location),
            damaged_mirror_objects: Mutex::default(),
            topology,
            bucket: Bucket::new(random.clone()),
            network: MemoryNetwork::new(Duration::from_millis(1)),
            random,
            processes: Mutex::default(),
            answers: Mutex::default(),
            delayed_attempts: Mutex::default(),
            next_serial: AtomicU64::new(0),
        });
        (0..simulation.topology.list_standby_nodes().start).for_each(|index| simulation.restart_node(index));
        simulation.wait_until_ready().await;
        simulation
    }

    /// Returns the indexes of the nodes that have a process.
    pub fn list_nodes(&self) -> std::vec::IntoIter<usize> {
        Vec::from_iter(self.processes.lock().keys().copied()).into_iter()
    }

    pub(crate) fn with_model<T>(&self, access: impl FnOnce(&mut Model) -> T) -> T {
        access(&mut self.bucket.content.lock().model)
    }

    pub(crate) fn with_namespace<T>(&self, name: &str, access: impl FnOnce(&mut NamespaceModel) -> T) -> T {
        self.with_model(|model| access(model.open_namespace(name)))
    }

    pub(crate) fn count_event(&self, event: impl Into<String>) {
        self.with_model(|model| model.count_event(event));
    }

    /// Returns the head that is in the bucket now.
    pub fn get_head(&self, name: &str) -> Head {
        self.with_namespace(name, |namespace| namespace.head.clone())
    }

    /// Returns the length of the head object.
    pub fn get_head_length(&self, name: &str) -> usize {
        self.with_namespace(name, |namespace| namespace.head_length)
    }

    /// Returns the shape of the namespace, or a random one if it does not exist.
    pub fn choose_shape(&self, name: &str) -> Shape {
        let shape =
            self.with_namespace(name, |namespace| namespace.get_version(namespace.head.version).shape);
        shape.unwrap_or_else(|| Shape {
            dimension: self.random.choose(&[2, 5]),
            metric: self.random.choose(&[Metric::Cosine, Metric::EuclideanSquared]),
        })
    }

    /// Returns a write that upserts `ids` with random content. Equal vectors and equal distances are common.
    pub fn generate_upserts(&self, shape: Shape, ids: impl IntoIterator<Item = u64>) -> Write {
        let draw_coordinate = |_| self.random.draw_integer(1..=6) as f32 * self.random.choose(&[-1.0, 1.0]);
        let generate_row = || Row {
            vector: (0..shape.dimension).map(draw_coordinate).collect(),
            group: self.random.draw_integer(0..=GROUP_COUNT - 1),
            serial: self.next_serial.fetch_add(1, Ordering::Relaxed),
        };
        Write { upserts: ids.into_iter().map(|id| (id, generate_row())).collect(), ..Write::default() }
    }

    /// Returns a patch of the group, the serial or both.
    pub fn generate_patch(&self) -> Patch {
        let group = self.random.draw_bool(0.7).then(|| self.random.draw_integer(0..=GROUP_COUNT - 1));
        let has_serial = group.is_none() || self.random.draw_bool(0.7);
        Patch { group, serial: has_serial.then(|| self.next_serial.fetch_add(1, Ordering::Relaxed)) }
    }

    /// Replaces the faults of the store.
    pub fn set_store_faults(&self, faults: StoreFaults) {
        tracing::debug!(?faults, "changing the store faults");
        *self.bucket.faults.lock() = faults;
    }

    /// Stops the next store request for which `matcher` accepts the node index, the kind and the key.
    pub fn intercept<M>(&self, matcher: M) -> impl Future<Output = Interception> + use<M>
    where
        M: FnMut(usize, Access, &str) -> bool + Send + 'static,
    {
        let receiver = self.bucket.intercept(Box::new(matcher));
        async { receiver.await.expect("the bucket outlives the scenario") }
    }

    /// Returns the number of store requests so far, without those for membership.
    pub fn count_data_requests(&self) -> u64 {
        self.bucket.traffic.lock().data_request_count
    }

    /// Returns how many of those repeated a GET for which their node was already waiting.
    pub fn count_hedged_reads(&self) -> u64 {
        self.bucket.traffic.lock().hedged_read_count
    }

    /// Returns the key and the length of each data object of the namespace.
    pub fn list_objects(&self, name: &str) -> BTreeMap<String, usize> {
        let content = self.bucket.content.lock();
        let objects =
            content.objects.iter().filter(|(key, _)| parse_part_key(key).is_some_and(|part| part.0 == name));
        objects.map(|(key, bytes)| (key.clone(), bytes.len())).collect()
    }

    /// Returns the keys that start with `prefix`.
    pub fn list_keys(&self, prefix: &str) -> Vec<String> {
        self.bucket.content.lock().objects.keys().filter(|key| key.starts_with(prefix)).cloned().collect()
    }

    /// Returns whether any object of the bucket contains `needle`.
    pub fn contains_bytes(&self, needle: &[u8]) -> bool {
        self.bucket
            .content
            .lock()
            .objects
            .values()
            .any(|bytes| bytes.windows(needle.len()).any(|window| window == needle))
    }

    /// Waits for `condition`, and panics if it does not hold within two minutes.
    pub async fn wait_until(&self, description: &str, condition: impl Fn() -> bool) {
        let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
        while !condition() {
            assert!(
                Instant::now() < deadline,
                "timed out after {CONVERGENCE_TIMEOUT:?} waiting until {description}"
            );
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until every node is ready and sees all others.
    pub async fn wait_until_ready(&self) {
        let is_ready = |index| {
            self.get_node(index)
                .is_some_and(|node| node.is_ready() && node.list_members().len() == self.list_nodes().len())
        };
        self.wait_until("every node is ready", || self.list_nodes().all(is_ready)).await;
    }

    /// Waits until the log is indexed, and compaction and garbage collection have ended.
    pub async fn wait_until_settled(&self, name: &str) {
        let is_settled = |namespace: &mut NamespaceModel| namespace.head.maintenance_due_ms != Some(0);
        self.wait_until(&format!("{name} is settled"), || self.with_namespace(name, is_settled)).await;
        let head = self.get_head(name);
        assert!(head.log.is_empty(), "{name} is settled with {} log entries", head.log.len());
    }

    /// Panics unless the head references every object of the namespace.
    pub fn assert_no_garbage(&self, name: &str) {
        let referenced_ids = self.with_namespace(name, |namespace| namespace.referenced_ids.clone());
        let mut objects = self.list_objects(name);
        objects.retain(|key, _| parse_part_key(key).is_some_and(|(_, id)| !referenced_ids.contains(&id)));
        assert!(
            objects.is_empty(),
            "version {} of {name} has garbage: {objects:?}",
            self.get_head(name).version
        );
    }
}
