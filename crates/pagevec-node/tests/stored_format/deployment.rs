//! Real nodes in virtual time on a bucket in memory, which is loaded from or saved to a directory.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use pagevec_cluster::MemoryNetwork;
use pagevec_node::{IndexerConfig, Limits, Node, NodeConfig, Role, Scope};
use pagevec_storage::{Environment, FORMAT_VERSION, Priority, RecordMirror, Store};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use walkdir::WalkDir;

use crate::rows::{Fixture, LONG_IDS};

const MEMORY_BYTES: u64 = 64 << 20;
const SETTLE_TIMEOUT: Duration = Duration::from_secs(300);

fn format_fixture_directory(name: &str) -> String {
    format!("{}/tests/stored_format/{name}", env!("CARGO_MANIFEST_DIR"))
}

/// Returns every earlier format version, and the current one if it has a fixture `{prefix}_{version}`.
pub fn list_stored_versions(prefix: &str) -> RangeInclusive<u8> {
    let has_fixture = Path::new(&format_fixture_directory(&format!("{prefix}_{FORMAT_VERSION}"))).exists();
    1..=FORMAT_VERSION as u8 - u8::from(!has_fixture)
}

pub struct Deployment {
    pub store: Store,
    bucket: Arc<InMemory>,
    network: Arc<MemoryNetwork>,
    /// Draws the seeds of the nodes.
    environment: Environment,
    /// The offset of the wall clock of the nodes that start later.
    pub clock_offset_ms: i64,
    /// The limits of the nodes that start later.
    pub limits: Limits,
    /// Whether the nodes that start later have a record mirror, which shares the bucket.
    pub has_mirror: bool,
    /// That of the nodes that start later.
    pub standby_name: Option<&'static str>,
    /// In the order in which the nodes started.
    pub node_environments: Mutex<Vec<Environment>>,
}

impl Deployment {
    /// Nodes derive their ids from `seed`, so the writer and the readers of a bucket need different seeds.
    pub fn new(seed: u64) -> Self {
        let (bucket, environment) = (Arc::new(InMemory::new()), Environment::simulated(seed));
        let store = Store::new(bucket.clone(), environment.clone());
        Self {
            store,
            bucket,
            network: MemoryNetwork::new(Duration::from_millis(1)),
            environment,
            clock_offset_ms: 0,
            limits: Limits::default(),
            has_mirror: false,
            standby_name: None,
            node_environments: Mutex::default(),
        }
    }

    /// Stores each file of the fixture of the format `version`, with its relative path as the key.
    pub async fn load(version: u8) -> Self {
        Self::load_namespace(version, "").await
    }

    /// Like [`Self::load`], for the keys that contain `name`.
    pub async fn load_namespace(version: u8, name: &str) -> Self {
        Self::load_directory(&format!("version_{version}"), name).await
    }

    /// Like [`Self::load_namespace`], for the fixture `directory_name`.
    pub async fn load_directory(directory_name: &str, name: &str) -> Self {
        let directory = &format_fixture_directory(directory_name);
        let deployment = Self::new(2);
        let entries = WalkDir::new(directory).into_iter().map(Result::unwrap);
        for entry in entries.filter(|entry| entry.file_type().is_file()) {
            let key = entry.path().strip_prefix(directory).unwrap().to_str().unwrap();
            if key.contains(name) {
                let bytes = std::fs::read(entry.path()).unwrap();
                deployment.store.put(key, bytes.into(), Priority::Head).await.unwrap();
            }
        }
        deployment
    }

    /// Writes every object but the heartbeats as the fixture `directory_name`, which must not exist.
    pub async fn save_directory(&self, directory_name: &str) {
        let directory = &format_fixture_directory(directory_name);
        std::fs::create_dir(directory).unwrap_or_else(|error| panic!("cannot create {directory}: {error}"));
        let objects: Vec<_> = self.bucket.list(None).try_collect().await.unwrap();
        for key in objects.iter().map(|object| object.location.as_ref()) {
            if !key.starts_with("nodes") {
                let (bytes, _) = self.store.get(key, Priority::Head).await.unwrap().unwrap();
                let path = Path::new(directory).join(key);
                std::fs::create_dir_all(path.parent().unwrap()).unwrap();
                std::fs::write(path, bytes).unwrap();
            }
        }
    }

    pub async fn start_query_node(&self) -> Arc<Node> {
        self.start_node(Role::Query, IndexerConfig::default()).await
    }

    /// Starts an indexer with the settings of `fixture`, and thresholds that a few hundred rows reach.
    pub async fn start_indexer(&self, fixture: &Fixture) -> Arc<Node> {
        let mut config = IndexerConfig {
            code_bits: fixture.code_bits,
            copy_count: 1,
            max_run_row_count: fixture.max_run_row_count,
            min_segment_row_count: 24,
            max_probe_count: 8,
            max_pending_delete_count: 2,
            // The small runs of the fixture are not due for a merge.
            merge_threshold: 1.0,
            flush_interval: Some(Duration::from_secs(1)),
            gc_grace: Duration::ZERO,
            ..IndexerConfig::default()
        };
        if fixture.name == LONG_IDS.name {
            (config.min_shared_run_count, config.min_basis_row_count, config.key_pages.page_bytes) =
                (0, 40, 500);
        }
        self.start_node(Role::Indexer, config).await
    }

    async fn start_node(&self, role: Role, indexer: IndexerConfig) -> Arc<Node> {
        let seed = self.environment.draw_u64();
        let (environment, address) = (Environment::simulated(seed), format!("node-{seed}:1"));
        let mut config = NodeConfig { indexer, ..NodeConfig::new(role, MEMORY_BYTES, address.clone()) };
        config.limits = self.limits.clone();
        config.cluster.standby_name = self.standby_name.map(Into::into);
        // Every lookup calls the key index, which does not cover runs of format 1.
        config.segments.max_unindexed_task_count = 0;
        // Even a filter delete of two rows then logs digests of long ids.
        config.limits.max_filter_delete_count = 100;
        environment.set_clock_offset_ms(self.clock_offset_ms);
        self.node_environments.lock().push(environment.clone());
        let store = Store::new(self.bucket.clone(), environment.clone());
        if self.has_mirror {
            store.attach_mirror(RecordMirror::new(self.bucket.clone(), "mirror".into(), environment.clone()));
        }
        Node::start(config, store, environment, self.network.bind(&address)).await.unwrap()
    }
}

/// Waits until indexing, compaction and garbage collection have ended.
pub async fn wait_until_settled(node: &Arc<Node>, name: &str) {
    let settled = async {
        while !node.describe_namespace(&Scope::anonymous(name)).await.unwrap().is_settled {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(SETTLE_TIMEOUT, settled).await.unwrap_or_else(|_| panic!("{name} has not settled"));
}
