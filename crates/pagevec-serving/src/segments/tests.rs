//! Real runs on simulated nodes. The clock is paused and a store read takes [`READ_LATENCY`], so a
//! search that takes less has waited for no segment.

mod log_masks;
mod overload;

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use pagevec_catalog::{DeleteSet, format_part_key};
use pagevec_cluster::{Cluster, ClusterConfig, Health, MemoryNetwork, Role};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::build::LayoutOptions;
use pagevec_index::*;
use pagevec_storage::{Environment, Priority, Retention, Store, seal};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep};

use super::*;

const NAMESPACE: &str = "test";
const DIMENSION: usize = 144;
const ROW_COUNT: u64 = 8000;
const READ_LATENCY: Duration = Duration::from_millis(200);

struct StoredRun {
    state: RunState,
    parts: BTreeMap<u32, Bytes>,
}

/// Two builds of the same rows, so that one can replace the other.
static RUNS: LazyLock<[StoredRun; 2]> = LazyLock::new(|| [1, 2].map(|id| build_run(id, ROW_COUNT)));

fn generate_vector(seed: u64) -> Vec<f32> {
    let environment = Environment::simulated(seed);
    (0..DIMENSION).map(|_| environment.draw_fraction() as f32 - 0.5).collect()
}

fn build_run(id: u128, row_count: u64) -> StoredRun {
    build_run_with_ids(id, (0..row_count).map(RowId::Integer))
}

fn build_run_with_ids(id: u128, row_ids: impl Iterator<Item = RowId>) -> StoredRun {
    let mut rows = RowBatch::new(DIMENSION);
    row_ids
        .zip(0..)
        .for_each(|(row_id, row)| rows.push(row_id, &generate_vector(row), Attributes::default()));
    let layout = LayoutOptions { segment_row_count: 200, group_row_count: 100, ..LayoutOptions::default() };
    let parts = Mutex::new(BTreeMap::new());
    let emit = |part, bytes: Vec<u8>| drop(parts.lock().insert(part, Bytes::from(bytes)));
    let info = write_run(
        id,
        &rows,
        Metric::EuclideanSquared,
        &RunOptions { code_bits: 2, layout, ..RunOptions::default() },
        &emit,
    );
    let parts = parts.into_inner();
    let top = Arc::new(RunTop::decode(&info.top, slice_part(&parts, &info.top)).unwrap());
    StoredRun {
        state: RunState {
            top,
            info,
            region: Vec::new(),
            deletes: DeleteSet::default(),
            overlay: Default::default(),
            shards: Default::default(),
        },
        parts,
    }
}

fn slice_part(parts: &BTreeMap<u32, Bytes>, extent: &Extent) -> Bytes {
    parts[&extent.part].slice(extent.offset as usize..(extent.offset + extent.length) as usize)
}

pub(super) fn decode_first_segment() -> Arc<Segment> {
    let run_set = create_run_set(0);
    let page = &run_set.get_segment(run_set.list_segments().next().unwrap()).page;
    Segment::decode(page, slice_part(&RUNS[0].parts, page)).unwrap().into()
}

fn create_run_set(run_index: usize) -> Arc<RunSet> {
    Arc::new(RunSet::new(NAMESPACE, vec![RUNS[run_index].state.clone()], Vec::new()))
}

struct TestSource {
    unsent_run_set: Mutex<Option<Arc<RunSet>>>,
    sender: UnboundedSender<RunSetChange>,
}

impl TestSource {
    fn publish_run_set(&self, run_set: Arc<RunSet>) {
        *self.unsent_run_set.lock() = None;
        self.sender.send(RunSetChange::Replaced(run_set)).unwrap();
    }
}

impl RunSetSource for TestSource {
    fn load_log_prefix(
        self: Arc<Self>,
        _: Arc<str>,
        _: &[pagevec_index::Extent],
    ) -> BoxFuture<'_, pagevec_error::Result<pagevec_index::LogView>> {
        unreachable!("the namespaces of these tests have no log")
    }

    fn refresh_run_set<'a>(&'a self, _name: &'a str) -> BoxFuture<'a, Result<()>> {
        if let Some(run_set) = self.unsent_run_set.lock().take() {
            self.sender.send(RunSetChange::Replaced(run_set)).unwrap();
        }
        Box::pin(std::future::ready(Ok(())))
    }
}

struct TestNode {
    cluster: Arc<Cluster>,
    loader: Arc<PageLoader>,
    locator: Arc<SegmentLocator>,
    source: Arc<TestSource>,
    cache: Arc<SegmentCache>,
    client: SegmentClient,
    handover: Arc<Handover>,
    run_set: Arc<RunSet>,
}

impl SearchBackend for TestNode {
    type Error = Error;

    async fn scan(&self, query: Arc<ScanQuery>, tasks: Vec<SegmentTask>) -> Result<Vec<ScanReply>> {
        self.client.scan(&self.run_set, &self.create_view(), query, tasks).await
    }

    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>> {
        Ok(extents
            .iter()
            .map(|extent| slice_part(&RUNS[extent.artifact_id as usize - 1].parts, extent))
            .collect())
    }
}

impl TestNode {
    fn create_view(&self) -> IndexView {
        self.run_set.select_global_runs().create_view(Metric::EuclideanSquared, DIMENSION)
    }

    async fn search(&self, seed: u64, strategy: Strategy) -> Result<Vec<RowId>> {
        let index = Arc::new(self.create_view());
        let request = SearchRequest {
            vector: generate_vector(ROW_COUNT + seed),
            top_k: 10,
            strategy,
            ..SearchRequest::default()
        };
        let output = Search::new(index, request, DEFAULT_EFFORT).run(&LogView::default(), self).await?;
        Ok(output.hits.into_iter().map(|hit| hit.id).collect())
    }

    /// Runs 20 searches in sequence. Returns their results and the longest latency.
    async fn run_searches(&self) -> (Vec<Vec<RowId>>, Duration) {
        let (mut results, mut max_latency) = (Vec::new(), Duration::ZERO);
        for seed in 0..20 {
            let start = Instant::now();
            results.push(self.search(seed, Strategy::LookAhead).await.unwrap());
            max_latency = max_latency.max(start.elapsed());
            sleep(Duration::from_millis(5)).await;
        }
        (results, max_latency)
    }

    async fn assert_warm_searches(&self, expected: &[Vec<RowId>]) {
        let (results, max_latency) = self.run_searches().await;
        assert_eq!(results, expected);
        assert!(max_latency < READ_LATENCY, "{max_latency:?}");
    }

    fn get_cached_bytes(&self, retention: Retention) -> u64 {
        self.loader.cache.get_usage().bytes_by_retention[retention as usize]
    }
}

/// Returns the segments that each node holds or is loading.
fn list_resident_segments(nodes: &[TestNode]) -> Vec<Vec<pages::PageKey>> {
    let list_keys = |TestNode { run_set, loader, .. }: &TestNode| {
        let keys = run_set.list_segments().map(|address| run_set.get_page_key(address));
        keys.filter(|key| loader.cache.contains(key) || loader.is_loading(key)).collect()
    };
    nodes.iter().map(list_keys).collect()
}

struct Fixture {
    network: Arc<MemoryNetwork>,
    bucket: Arc<ThrottledStore<InMemory>>,
    store: Store,
    config: SegmentsConfig,
}

impl Fixture {
    /// Each node gets `memory_ratio` times the size of one run.
    async fn new(memory_ratio: f64, replica_count: usize) -> Self {
        let throttle = ThrottleConfig { wait_get_per_call: READ_LATENCY, ..ThrottleConfig::default() };
        let bucket = Arc::new(ThrottledStore::new(InMemory::new(), throttle));
        let store = Store::new(bucket.clone(), Environment::simulated(1));
        for run in RUNS.iter() {
            for (&part, bytes) in &run.parts {
                let key = format_part_key(NAMESPACE, run.state.info.id, part);
                store.put(&key, bytes.clone(), Priority::Background).await.unwrap();
            }
        }
        let memory_bytes = (RUNS[0].state.info.memory_bytes as f64 * memory_ratio) as u64;
        let config = SegmentsConfig { replica_count, ..SegmentsConfig::new(memory_bytes) };
        Self { network: MemoryNetwork::new(Duration::from_millis(1)), bucket, store, config }
    }

    /// The node opens the namespace only when a component asks for it.
    async fn start_node(&self, index: usize, role: Role) -> TestNode {
        let (store, environment) = (self.store.clone(), self.store.get_environment().clone());
        let config = ClusterConfig::new(role, self.config.memory_bytes, format!("peer{index}:80"));
        let transport = self.network.bind(&format!("peer{index}:1"));
        let cluster = Cluster::start(config, store.clone(), environment.clone(), transport).await.unwrap();
        let config = self.config.clone();
        let loader = Arc::new(PageLoader::new(cluster.clone(), store.clone(), &config));
        let locator = Arc::new(SegmentLocator::new(cluster.clone(), &config));
        let (run_set, (sender, changes)) = (create_run_set(0), unbounded_channel());
        let source = Arc::new(TestSource { unsent_run_set: Mutex::new(Some(run_set.clone())), sender });
        let cache = SegmentCache::start(
            cluster.clone(),
            locator.clone(),
            loader.clone(),
            source.clone(),
            changes,
            config.warming_bytes_per_second,
        );
        SegmentServer::register_handlers(
            &cluster,
            environment,
            config.clone(),
            loader.clone(),
            cache.clone(),
        );
        let handover = Arc::new(Handover {
            cluster: cluster.clone(),
            store,
            locator: locator.clone(),
            segment_cache: cache.clone(),
            source: source.clone(),
            config,
        });
        let client = SegmentClient::new(
            cluster.clone(),
            locator.clone(),
            loader.clone(),
            cache.clone(),
            self.config.clone(),
        );
        let node = TestNode { cluster, loader, locator, source, cache, client, handover, run_set };
        node.handover.join().await.unwrap();
        while !node.handover.is_warm() {
            sleep(Duration::from_millis(10)).await;
        }
        node
    }

    async fn start_warm_nodes(&self, count: usize) -> Vec<TestNode> {
        let nodes = join_all((0..count).map(|index| self.start_node(index, Role::Query))).await;
        nodes.iter().for_each(|node| node.source.publish_run_set(node.run_set.clone()));
        sleep(Duration::from_secs(10)).await;
        nodes
    }
}

#[tokio::test(start_paused = true)]
async fn answers_do_not_depend_on_placement() {
    let fixture = Fixture::new(2.0, 2).await;
    let indexer = fixture.start_node(9, Role::Indexer).await;
    let (expected, _) = indexer.run_searches().await;
    let expected_exact = indexer.search(0, Strategy::Exhaustive).await.unwrap();

    let nodes = fixture.start_warm_nodes(5).await;
    for node in [&nodes[0], &nodes[4], &indexer] {
        node.assert_warm_searches(&expected).await;
        assert_eq!(node.search(0, Strategy::Exhaustive).await.unwrap(), expected_exact);
    }
    for retention in [Retention::Primary, Retention::Secondary] {
        let cached_bytes: u64 = nodes.iter().map(|node| node.get_cached_bytes(retention)).sum();
        assert_eq!(cached_bytes, RUNS[0].state.info.memory_bytes);
    }
}

#[tokio::test(start_paused = true)]
async fn subqueries_make_idle_owners_load_their_shares() {
    let fixture = Fixture::new(1.0, 2).await;
    let nodes = join_all((0..4).map(|index| fixture.start_node(index, Role::Query))).await;
    sleep(Duration::from_secs(1)).await;
    nodes[0].search(0, Strategy::LookAhead).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    let primary_bytes: u64 = nodes.iter().map(|node| node.get_cached_bytes(Retention::Primary)).sum();
    assert_eq!(primary_bytes, RUNS[0].state.info.memory_bytes);
}

#[tokio::test(start_paused = true)]
async fn an_idle_node_loads_segments_into_freed_memory_only_after_a_subquery() {
    let nodes = Fixture::new(1.5, 1).await.start_warm_nodes(1).await;
    let (node, run_bytes) = (&nodes[0], RUNS[0].state.info.memory_bytes);
    let reservation = node.loader.cache.reserve(run_bytes);
    sleep(Duration::from_secs(10)).await;
    let resident_segments = list_resident_segments(&nodes);
    drop(reservation);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(list_resident_segments(&nodes), resident_segments);
    node.search(0, Strategy::LookAhead).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(node.get_cached_bytes(Retention::Primary), run_bytes);

    drop(node.loader.cache.reserve(run_bytes));
    sleep(Duration::from_secs(10)).await;
    assert_eq!(node.get_cached_bytes(Retention::Primary), run_bytes);
}

#[tokio::test(start_paused = true)]
async fn a_second_replica_hides_a_node_that_is_cut_off() {
    let fixture = Fixture::new(0.7, 2).await;
    let nodes = fixture.start_warm_nodes(5).await;
    let (expected, _) = nodes[0].run_searches().await;
    fixture.network.isolate("peer3:1");
    for _ in 0..5 {
        nodes[0].assert_warm_searches(&expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_without_a_live_replica_fails_quickly_and_loads_elsewhere_within_seconds() {
    let fixture = Fixture::new(0.5, 1).await;
    let nodes = fixture.start_warm_nodes(5).await;
    let (expected, _) = nodes[0].run_searches().await;
    let resident_segments = list_resident_segments(&nodes);
    fixture.network.isolate("peer3:1");
    for max_latency_ms in [700, 10, 10] {
        let start = Instant::now();
        let error = nodes[0].search(0, Strategy::LookAhead).await.unwrap_err();
        assert!(
            error.code == ErrorCode::NodeUnreachable && error.message.contains("no live replica"),
            "{error}"
        );
        assert!(start.elapsed() < Duration::from_millis(max_latency_ms), "{:?}", start.elapsed());
        sleep(Duration::from_millis(800)).await;
    }
    assert_eq!(list_resident_segments(&nodes), resident_segments);
    assert_eq!(nodes[0].run_searches().await.0, expected);
    nodes[0].assert_warm_searches(&expected).await;
    sleep(Duration::from_secs(30)).await;
    nodes[0].assert_warm_searches(&expected).await;
}

#[tokio::test(start_paused = true)]
async fn joins_and_leaves_cause_no_cold_search() {
    let fixture = Fixture::new(0.7, 1).await;
    let nodes = fixture.start_warm_nodes(4).await;
    let (expected, _) = nodes[0].run_searches().await;
    let search_forever = async {
        loop {
            nodes[0].assert_warm_searches(&expected).await;
        }
    };
    let replace_nodes = async {
        for (index, node) in nodes.iter().enumerate().skip(1) {
            node.handover.drain().await;
            node.cluster.stop();
            let successor = fixture.start_node(10 + index, Role::Query).await;
            assert!(successor.get_cached_bytes(Retention::Primary) > 0);
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        () = search_forever => {}
        () = replace_nodes => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_joins_on_a_slow_store_is_warm_only_with_its_share() {
    for latency_ms in [0, 400, 1000, 1900] {
        let fixture = Fixture::new(0.7, 1).await;
        let _nodes = fixture.start_warm_nodes(3).await;
        let latency = Duration::from_millis(latency_ms);
        fixture.bucket.config_mut(|config| {
            (config.wait_put_per_call, config.wait_list_per_call) = (latency, latency);
        });
        let joiner = fixture.start_node(10, Role::Query).await;
        let initial_bytes = joiner.get_cached_bytes(Retention::Primary);
        joiner.source.publish_run_set(joiner.run_set.clone());
        sleep(Duration::from_secs(60)).await;
        assert!(initial_bytes > 0, "latency_ms {latency_ms}");
        assert_eq!(joiner.get_cached_bytes(Retention::Primary), initial_bytes, "latency_ms {latency_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_only_peers_are_silent_is_warm_once_they_expire() {
    let fixture = Fixture::new(2.0, 1).await;
    for (index, node) in fixture.start_warm_nodes(2).await.iter().enumerate() {
        fixture.network.isolate(&format!("peer{index}:1"));
        node.cluster.stop();
    }
    let start = Instant::now();
    let joiner = fixture.start_node(10, Role::Query).await;
    assert!(start.elapsed() < Duration::from_secs(30), "{:?}", start.elapsed());
    joiner.search(0, Strategy::LookAhead).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_prepared_run_displaces_second_replicas_and_starts_warm() {
    let fixture = Fixture::new(0.7, 2).await;
    let mut nodes = fixture.start_warm_nodes(4).await;
    let (expected, _) = nodes[0].run_searches().await;
    let candidate = create_run_set(1);
    let run_sets: Vec<_> = nodes.iter().map(|_| create_run_set(1)).collect();
    for (node, run_set) in nodes.iter().zip(&run_sets) {
        node.cache.prepare(run_set, 4, Some(3)).await.unwrap();
    }
    nodes[0].assert_warm_searches(&expected).await;

    nodes.iter().zip(run_sets).for_each(|(node, run_set)| node.source.publish_run_set(run_set));
    nodes[0].run_set = candidate;
    nodes[0].assert_warm_searches(&expected).await;

    sleep(Duration::from_secs(30)).await;
    let cached_bytes: u64 = nodes.iter().map(|node| node.loader.cache.get_usage().page_bytes).sum();
    assert_eq!(cached_bytes, 2 * RUNS[1].state.info.memory_bytes);
}

#[tokio::test(start_paused = true)]
async fn a_skipped_or_abandoned_candidate_stops_displacing_second_replicas() {
    const NEXT_TERM_ID: u128 = 1 << 64;
    for (manifest_id, base_manifest_id, is_obsolete) in [(5, 3, false), (5, 4, true), (NEXT_TERM_ID, 3, true)]
    {
        let nodes = Fixture::new(0.7, 2).await.start_warm_nodes(4).await;
        let resident_segments = list_resident_segments(&nodes);
        for node in &nodes {
            node.cache.prepare(&create_run_set(1), 4, Some(3)).await.unwrap();
            node.cache.prepare(&create_run_set(0), manifest_id, Some(base_manifest_id)).await.unwrap();
        }
        sleep(Duration::from_secs(10)).await;
        assert_eq!(list_resident_segments(&nodes) == resident_segments, is_obsolete);
    }
}

#[tokio::test(start_paused = true)]
async fn a_select_applies_deletes_on_nodes_smaller_than_the_run() {
    let fixture = Fixture::new(0.15, 2).await;
    let nodes = fixture.start_warm_nodes(2).await;
    let key = format_part_key(NAMESPACE, 7, 0);
    let stored: RoaringBitmap = (0..1000).collect();
    fixture.store.put(&key, seal(&key, &stored), Priority::Background).await.unwrap();
    let mut deletes = DeleteSet::from_positions((5000..5010).collect());
    deletes.set_stored_bitmap(7, &stored);
    let run_set = RunSet::new(NAMESPACE, vec![RunState { deletes, ..RUNS[0].state.clone() }], Vec::new());
    let query = SelectQuery { filter: None, mode: SelectMode::Count };
    assert_eq!(
        nodes[0].client.select(&Arc::new(run_set).select_all_runs(), query).await.unwrap().count,
        ROW_COUNT - 1010
    );
}

#[tokio::test(start_paused = true)]
async fn excess_cold_bytes_are_refused_unless_one_subquery_needs_them() {
    let fixture = Fixture::new(0.05, 1).await;
    let node = fixture.start_node(0, Role::Query).await;
    node.search(0, Strategy::LookAhead).await.unwrap();
    let results = join_all((0..20).map(|seed| node.search(seed, Strategy::LookAhead))).await;
    let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    assert!((1..20).contains(&errors.len()), "{errors:?}");
    assert!(
        errors.iter().all(|error| error.code == ErrorCode::Overloaded && error.message.contains("cold")),
        "{errors:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_collected_run_is_an_explicit_error() {
    let fixture = Fixture::new(1.0, 2).await;
    let nodes = join_all((0..3).map(|index| fixture.start_node(index, Role::Query))).await;
    let keys = RUNS[0].parts.keys().map(|&part| format_part_key(NAMESPACE, 1, part)).collect();
    fixture.store.delete(keys).await.unwrap();
    let error = nodes[0].search(0, Strategy::LookAhead).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::VersionRetired, "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_lost_run_that_a_peer_holds_keeps_no_joining_node_unready() {
    let fixture = Fixture::new(2.0, 2).await;
    let _nodes = fixture.start_warm_nodes(1).await;
    let keys = RUNS[0].parts.keys().map(|&part| format_part_key(NAMESPACE, 1, part)).collect();
    fixture.store.delete(keys).await.unwrap();
    let start = Instant::now();
    fixture.start_node(1, Role::Query).await;
    assert!(start.elapsed() < Duration::from_secs(5), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn former_owners_serve_the_segments_of_a_lost_object_until_it_is_restored() {
    let fixture = Fixture::new(2.0, 2).await;
    let mut nodes = fixture.start_warm_nodes(3).await;
    let (expected, _) = nodes[0].run_searches().await;
    let keys: Vec<_> = RUNS[0].parts.keys().map(|&part| format_part_key(NAMESPACE, 1, part)).collect();
    fixture.store.delete(keys.clone()).await.unwrap();
    for index in 3..8 {
        nodes.push(fixture.start_node(index, Role::Query).await);
    }
    sleep(Duration::from_secs(600)).await;
    for node in &nodes {
        assert_eq!(node.search(0, Strategy::LookAhead).await.unwrap(), expected[0]);
        let query = SelectQuery { filter: None, mode: SelectMode::Count };
        assert_eq!(
            node.client.select(&node.run_set.select_all_runs(), query).await.unwrap().count,
            ROW_COUNT
        );
    }
    for (key, bytes) in keys.iter().zip(RUNS[0].parts.values()) {
        fixture.store.put(key, bytes.clone(), Priority::Background).await.unwrap();
    }
    sleep(Duration::from_secs(45)).await;
    let cached_bytes: u64 = nodes.iter().map(|node| node.loader.cache.get_usage().page_bytes).sum();
    assert_eq!(cached_bytes, 2 * RUNS[0].state.info.memory_bytes);
    nodes[0].assert_warm_searches(&expected).await;
}

#[tokio::test(start_paused = true)]
async fn the_segments_of_a_lost_object_stay_available_after_a_node_has_joined() {
    let fixture = Fixture::new(2.0, 1).await;
    let nodes = fixture.start_warm_nodes(1).await;
    let keys = RUNS[0].parts.keys().map(|&part| format_part_key(NAMESPACE, 1, part)).collect();
    fixture.store.delete(keys).await.unwrap();
    let expected = nodes[0].search(0, Strategy::Exhaustive).await.unwrap();
    let _joined_node = fixture.start_node(1, Role::Query).await;
    sleep(Duration::from_secs(60)).await;
    let result = nodes[0].search(0, Strategy::Exhaustive).await;
    assert_eq!(result.expect("the last holder has released a lost segment"), expected);
}

#[tokio::test(start_paused = true)]
async fn an_exhaustive_search_fails_soon_after_all_replicas_fall_silent() {
    let fixture = Fixture::new(2.0, 2).await;
    let _nodes = fixture.start_warm_nodes(3).await;
    let indexer = fixture.start_node(9, Role::Indexer).await;
    indexer.search(0, Strategy::Exhaustive).await.unwrap();
    (0..3).for_each(|index| fixture.network.isolate(&format!("peer{index}:1")));
    let start = Instant::now();
    let error = indexer.search(0, Strategy::Exhaustive).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::NodeUnreachable, "{error}");
    assert!(start.elapsed() < Duration::from_secs(3), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn congestion_adds_no_replica() {
    for congested_count in [4, 1] {
        let nodes = Fixture::new(1.0, 1).await.start_warm_nodes(4).await;
        let (expected, _) = nodes[0].run_searches().await;
        let fleet = nodes[0].locator.get_routes(&nodes[0].run_set).serving.fleet.clone();
        let report_congestion = async {
            loop {
                for owner in &fleet.owners[..congested_count] {
                    owner.observations.lock().latency.record(Duration::from_millis(100), Instant::now());
                }
                sleep(Duration::from_millis(1)).await;
            }
        };
        let search = async {
            sleep(Duration::from_millis(100)).await;
            for _ in 0..5 {
                nodes[0].assert_warm_searches(&expected).await;
            }
        };
        tokio::select! {
            () = report_congestion => {}
            () = search => {}
        }
        let extra_bytes: u64 = nodes.iter().map(|node| node.get_cached_bytes(Retention::Transient)).sum();
        assert_eq!(extra_bytes, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_stall_of_the_network_loads_no_segment() {
    let fixture = Fixture::new(1.0, 1).await;
    let nodes = fixture.start_warm_nodes(5).await;
    let resident_segments = list_resident_segments(&nodes);
    let (expected, _) = nodes[0].run_searches().await;
    fixture.network.isolate("peer0:1");
    let searches = join_all((0..20).map(|seed| nodes[0].search(seed, Strategy::LookAhead)));
    let heal = async {
        sleep(Duration::from_millis(400)).await;
        fixture.network.heal();
    };
    let results: Result<Vec<_>> = tokio::join!(searches, heal).0.into_iter().collect();
    assert_eq!(results.unwrap(), expected);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(list_resident_segments(&nodes), resident_segments);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_start_together_load_each_replica_once() {
    const SHARE_SECONDS: u64 = 10;
    let mut fixture = Fixture::new(1.0, 2).await;
    let run_bytes = RUNS[0].state.info.memory_bytes;
    fixture.config.warming_bytes_per_second = 2 * run_bytes / 12 / SHARE_SECONDS;
    fixture.store.put("heads/test!head", Bytes::new(), Priority::Head).await.unwrap();
    let start = Instant::now();
    let nodes = join_all((0..12).map(|index| fixture.start_node(index, Role::Query))).await;
    assert!(start.elapsed() < Duration::from_secs(SHARE_SECONDS * 3 / 2), "{:?}", start.elapsed());
    let cached_bytes: u64 = nodes.iter().map(|node| node.loader.cache.get_usage().page_bytes).sum();
    // A node may start one load before it has heard from all the others.
    assert!((2 * run_bytes..2 * run_bytes * 21 / 20).contains(&cached_bytes), "{cached_bytes}");
}

#[tokio::test(start_paused = true)]
async fn equal_run_ids_in_two_namespaces_are_placed_apart() {
    let fixture = Fixture::new(1.0, 2).await;
    let nodes = fixture.start_warm_nodes(3).await;
    let run = build_run(RUNS[0].state.info.id, 500);
    for (&part, bytes) in &run.parts {
        let key = format_part_key("other", run.state.info.id, part);
        fixture.store.put(&key, bytes.clone(), Priority::Background).await.unwrap();
    }
    let other_run_set = Arc::new(RunSet::new("other", vec![run.state], Vec::new()));
    for (run_set, expected_count) in [(&other_run_set, 500), (&nodes[0].run_set, ROW_COUNT)] {
        let query = SelectQuery { filter: None, mode: SelectMode::Count };
        assert_eq!(
            nodes[0].client.select(&run_set.select_all_runs(), query).await.unwrap().count,
            expected_count
        );
    }
}

/// Runs 25 searches per second on 24 nodes with room for about two replicas of each segment. The first four nodes are cut
/// off for `stall_duration`, and so is every node that loads a segment, as if the load saturated its link.
/// Returns the number of loads and of failed searches in each of three periods of 10 s.
async fn count_loads_after_stall(stall_duration: Duration) -> [(usize, usize); 3] {
    const TICK: Duration = Duration::from_millis(20);
    const TICKS_PER_PERIOD: usize = 500;
    let fixture = Fixture::new(0.1266, 2).await;
    let nodes: Vec<_> = fixture.start_warm_nodes(24).await.into_iter().map(Arc::new).collect();
    let mut stall_ends = vec![Instant::now(); nodes.len()];
    stall_ends[..4].fill(Instant::now() + stall_duration);
    let mut loading_keys = vec![Vec::new(); nodes.len()];
    let (mut counts, mut searches) = ([(0, 0); 3], Vec::new());
    for tick in 0..counts.len() * TICKS_PER_PERIOD {
        fixture.network.heal();
        for (index, node) in nodes.iter().enumerate() {
            let keys = node.run_set.list_segments().map(|address| node.run_set.get_page_key(address));
            let keys: Vec<_> = keys.filter(|key| node.loader.is_loading(key)).collect();
            for _ in keys.iter().filter(|key| !loading_keys[index].contains(*key)) {
                counts[tick / TICKS_PER_PERIOD].0 += 1;
                stall_ends[index] = Instant::now() + stall_duration;
            }
            loading_keys[index] = keys;
            if Instant::now() < stall_ends[index] {
                fixture.network.isolate(&format!("peer{index}:1"));
            }
        }
        if tick % 2 == 0 {
            let node = nodes[tick / 2 % nodes.len()].clone();
            let search = async move { node.search(tick as u64, Strategy::LookAhead).await };
            searches.push((tick / TICKS_PER_PERIOD, tokio::spawn(search)));
        }
        sleep(TICK).await;
    }
    fixture.network.heal();
    for (period, search) in searches {
        counts[period].1 += usize::from(search.await.unwrap().is_err());
    }
    counts
}

/// The loads once fed each other, at over 1,000 per period. See `journal/stand-ins.md`.
#[tokio::test(start_paused = true)]
async fn stalls_load_no_segment_and_cause_no_later_failure() {
    for stall_ms in [800, 2000] {
        let counts = count_loads_after_stall(Duration::from_millis(stall_ms)).await;
        assert!(counts[0].0 == 0 && counts[1..] == [(0, 0); 2], "loads and failures: {counts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn searches_outlast_a_stall_of_all_replicas() {
    let fixture = Fixture::new(0.7, 2).await;
    let nodes = fixture.start_warm_nodes(5).await;
    let (expected, _) = nodes[0].run_searches().await;
    let resident_segments = list_resident_segments(&nodes);
    fixture.network.isolate("peer0:1");
    // The later searches start after the suspicion.
    let search_later = async |seed: u64| {
        sleep(Duration::from_millis(70 * seed)).await;
        nodes[0].search(seed, Strategy::LookAhead).await.unwrap()
    };
    let heal = async {
        sleep(Duration::from_millis(1600)).await;
        fixture.network.heal();
    };
    assert_eq!(tokio::join!(join_all((0..20).map(search_later)), heal).0, expected);
    assert_eq!(list_resident_segments(&nodes), resident_segments);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_loads_no_segment() {
    for memory_ratio in [1.1, 0.5] {
        let fixture = Fixture::new(memory_ratio, 1).await;
        let nodes = fixture.start_warm_nodes(5).await;
        let resident_segments = list_resident_segments(&nodes);
        fixture.network.isolate("peer0:1");
        for seed in 0..5 {
            let error = nodes[0].search(seed, Strategy::LookAhead).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::NodeUnreachable, "{error}");
        }
        assert_eq!(list_resident_segments(&nodes), resident_segments);
    }
}

#[tokio::test(start_paused = true)]
async fn second_replicas_serve_a_cold_namespace_while_a_node_is_cut_off() {
    let fixture = Fixture::new(1.0, 2).await;
    let nodes = join_all((0..4).map(|index| fixture.start_node(index, Role::Query))).await;
    fixture.network.isolate("peer2:1");
    let (results, _) = nodes[0].run_searches().await;
    fixture.network.heal();
    assert_eq!(nodes[1].run_searches().await.0, results);
}

#[tokio::test(start_paused = true)]
async fn segments_with_a_replica_on_every_node_take_one_call() {
    let nodes = Fixture::new(1.5, 36).await.start_warm_nodes(36).await;
    let TestNode { cluster, locator, run_set, .. } = &nodes[7];
    let (routes, mut exclusions) = (locator.get_routes(run_set), routing::Exclusions::default());
    // The failures exhaust the preferred nodes, and then all others.
    for failed_count in 0..nodes.len() {
        let router =
            routing::ReplicaRouter::new(cluster, run_set, &routes, &exclusions, Health::Unresponsive, None);
        let groups = router.route(run_set.list_segments(), routing::RoutingGoal::FewCalls).unwrap();
        assert_eq!((groups.len(), cluster.is_local(&groups[0].owner.member)), (1, failed_count == 0));
        assert!(!exclusions.failed.contains(&groups[0].owner.member.id));
        exclusions.failed.push(groups[0].owner.member.id);
    }
}

#[tokio::test(start_paused = true)]
async fn owners_of_a_popular_segment_get_fewer_other_tasks() {
    const QUERY_COUNT: usize = 4000;
    let fixture = Fixture::new(0.5, 2).await;
    let nodes = fixture.start_warm_nodes(10).await;
    let TestNode { cluster, locator, run_set, .. } = fixture.start_node(10, Role::Indexer).await;
    let (routes, exclusions) = (locator.get_routes(&run_set), routing::Exclusions::default());
    let addresses: Vec<_> = run_set.list_segments().collect();
    let mut task_counts = BTreeMap::<_, usize>::new();
    for index in 0..QUERY_COUNT {
        // One segment gets a fifth of the tasks, which is exactly the share of its two owners.
        let address = addresses[if index % 5 == 0 { 0 } else { index / 5 % addresses.len() }];
        let router =
            routing::ReplicaRouter::new(&cluster, &run_set, &routes, &exclusions, Health::Suspected, None);
        let groups = router.route([address].into_iter(), routing::RoutingGoal::FewCalls).unwrap();
        *task_counts.entry(groups[0].owner.member.id).or_default() += 1;
    }
    let max_count = task_counts.values().max().unwrap();
    assert!(*max_count < QUERY_COUNT / nodes.len() * 13 / 10, "{task_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_second_replica_hides_a_lost_node_beyond_the_hedge_budget() {
    let fixture = Fixture::new(1.0, 2).await;
    let nodes = fixture.start_warm_nodes(5).await;
    fixture.network.isolate("peer3:1");
    let start = Instant::now();
    // More calls stall than the budget of hedges covers.
    let results = join_all((0..200).map(|seed| nodes[0].search(seed, Strategy::LookAhead))).await;
    assert!(results.iter().all(Result::is_ok) && start.elapsed() < READ_LATENCY, "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn loads_of_deletes_and_of_large_columns_outlast_their_callers() {
    let TestNode { loader, run_set, .. } = Fixture::new(2.0, 2).await.start_node(0, Role::Query).await;
    let (namespace, call_timeout) = (&run_set.namespace, READ_LATENCY / 4);
    for (length, is_detached) in [(64 << 10, false), (5 << 20, true)] {
        let extent = Extent { artifact_id: 7, part: 0, offset: 0, length };
        assert!(
            tokio::time::timeout(call_timeout, loader.load_pages(namespace, vec![extent])).await.is_err()
        );
        assert_eq!(loader.is_loading(&namespace.get_page_key(extent)), is_detached);
    }
    let load = loader.load_deletes(namespace, 8, Retention::Transient, Priority::Query);
    assert!(tokio::time::timeout(call_timeout, load).await.is_err());
    assert!(loader.is_loading(&namespace.get_deletes_key(8)));
}
