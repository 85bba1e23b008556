//! Segment task counts of selective requests, and deletes in steps, on real nodes in virtual time.

mod partition_key;

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use object_store::memory::InMemory;
use pagevec_cluster::MemoryNetwork;
use pagevec_index::{
    Attributes, Filter, Operator, RowBatch, RowId, SearchRequest, Strategy, Uuid, Value, WriteRequest,
};
use pagevec_node::{ErrorCode, LookupRequest, Node, NodeConfig, Role, Scope, WriteIdentity};
use pagevec_storage::{Environment, Store};
use tokio::time::{sleep, timeout};

const NAME: &str = "documents";
static SCOPE: LazyLock<Scope> = LazyLock::new(|| Scope::anonymous(NAME));
const ROW_COUNT: u64 = 6000;
const MAX_DELETE_COUNT: u64 = 500;
/// Enough virtual time for the key index to load.
const LOAD_DURATION: Duration = Duration::from_secs(2);

fn scramble_index(index: u64) -> u128 {
    u128::from(index + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835)
}

fn create_uuid(index: u64) -> RowId {
    RowId::Uuid(Uuid::from_u128(scramble_index(index)))
}

fn create_text_id(index: u64) -> RowId {
    RowId::Text(format!("documents/{:032x}", scramble_index(index)))
}

fn create_vector(index: u64) -> Vec<f32> {
    scramble_index(index).to_be_bytes()[..8].iter().map(|&byte| f32::from(byte) - 127.5).collect()
}

struct Deployment {
    nodes: Vec<Arc<Node>>,
    metrics: PrometheusHandle,
    bucket: Arc<InMemory>,
    network: Arc<MemoryNetwork>,
    configure: fn(&mut NodeConfig),
    create_id: fn(u64) -> RowId,
    _recorder_guard: metrics::LocalRecorderGuard<'static>,
}

impl Deployment {
    /// Starts three nodes, and indexes `ROW_COUNT` rows. `configure` changes the settings of each node.
    async fn start(create_id: fn(u64) -> RowId, configure: fn(&mut NodeConfig)) -> Self {
        let deployment = Self::start_empty(create_id, configure).await;
        deployment.upsert_and_index(0..ROW_COUNT).await;
        deployment
    }

    async fn start_empty(create_id: fn(u64) -> RowId, configure: fn(&mut NodeConfig)) -> Self {
        let recorder = Box::leak(Box::new(PrometheusBuilder::new().build_recorder()));
        let (metrics, _recorder_guard) = (recorder.handle(), metrics::set_default_local_recorder(recorder));
        let (bucket, network) = (Arc::new(InMemory::new()), MemoryNetwork::new(Duration::from_millis(1)));
        let mut deployment =
            Self { nodes: Vec::new(), metrics, bucket, network, configure, create_id, _recorder_guard };
        for seed in 0..3 {
            deployment.nodes.push(deployment.start_node(seed).await);
        }
        sleep(Duration::from_secs(10)).await;
        deployment
    }

    async fn start_node(&self, seed: u64) -> Arc<Node> {
        let (environment, address) = (Environment::simulated(seed), format!("node-{seed}:1"));
        let mut config = NodeConfig::new(Role::All, 256 << 20, address.clone());
        config.indexer.max_run_row_count = 250;
        config.indexer.max_probe_count = 8;
        config.indexer.flush_interval = Some(Duration::from_secs(3));
        config.segments.max_unindexed_task_count = 1;
        config.segments.min_key_shard_row_count = 1000;
        config.limits.max_exact_bytes = 0;
        config.limits.max_filter_delete_count = MAX_DELETE_COUNT as usize;
        (self.configure)(&mut config);
        let store = Store::new(self.bucket.clone(), environment.clone());
        Node::start(config, store, environment, self.network.bind(&address)).await.unwrap()
    }

    /// `matter` fits the Bloom filters of the top layer, and `document` has too many values for them.
    fn create_upsert(&self, indexes: Range<u64>) -> WriteRequest {
        let mut upserts = RowBatch::new(8);
        for index in indexes {
            let matter = if index % 2000 == 7 { 20 } else { index % 3 * 30 + 10 };
            let attributes = Attributes::from_iter([
                ("matter", Value::Text(format!("matter-name-{matter}"))),
                (
                    "document",
                    Value::Array((0..8).map(|offset| Value::Uint(index / 3 * 16 + offset)).collect()),
                ),
            ]);
            upserts.push((self.create_id)(index), &create_vector(index), attributes);
        }
        WriteRequest { upserts, ..WriteRequest::default() }
    }

    async fn upsert_and_index(&self, indexes: Range<u64>) {
        self.write_and_index(self.create_upsert(indexes)).await;
    }

    async fn write_and_index(&self, write: WriteRequest) {
        self.nodes[0].write(&SCOPE, write).await.unwrap();
        self.wait_until_settled().await;
    }

    async fn wait_until_settled(&self) {
        let wait_until_idle = async {
            while !self.nodes[0].describe_namespace(&SCOPE).await.unwrap().is_settled {
                sleep(Duration::from_millis(500)).await;
            }
        };
        timeout(Duration::from_secs(1200), wait_until_idle).await.unwrap();
    }

    fn get_counter(&self, name: &str) -> u64 {
        self.metrics
            .render()
            .lines()
            .find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
            .unwrap_or(0)
    }

    /// Returns the output of `operation`, and the segment tasks that all nodes have sent during it.
    async fn count_tasks<T>(&self, operation: impl Future<Output = T>) -> (T, u64) {
        let initial_count = self.get_counter("pagevec_segment_tasks_total");
        (operation.await, self.get_counter("pagevec_segment_tasks_total") - initial_count)
    }

    async fn count_rows(&self, filter: Option<Filter>) -> u64 {
        self.nodes[0].count(&SCOPE, filter).await.unwrap().count
    }

    /// Returns whether each row with one of `indexes` exists, from one lookup per row.
    async fn look_up_rows(&self, indexes: Range<u64>) -> Vec<bool> {
        let mut outcomes = Vec::new();
        for id in indexes.map(self.create_id) {
            let filter = Some(Filter::compare("id", Operator::Eq, id.clone()));
            let outcome =
                self.nodes[0].lookup(&SCOPE, LookupRequest { filter, limit: 10, ..Default::default() }).await;
            let rows = outcome.unwrap().rows;
            assert!(rows.len() <= 1 && rows.iter().all(|row| row.id == id));
            outcomes.push(!rows.is_empty());
        }
        outcomes
    }

    async fn load_id_shards(&self) {
        assert_eq!(self.look_up_rows(0..30).await, [true; 30]);
        sleep(LOAD_DURATION).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_id_lookup_and_an_overwrite_visit_only_the_segments_of_their_ids() {
    for create_id in [create_uuid, create_text_id] {
        let deployment = Deployment::start(create_id, |config| config.indexer.max_probe_count = 1).await;
        let (_, segment_count) = deployment.count_tasks(deployment.count_rows(None)).await;
        assert!(segment_count >= 30, "{segment_count} segments");
        deployment.load_id_shards().await;
        assert_eq!(deployment.count_tasks(deployment.look_up_rows(100..150)).await, (vec![true; 50], 50));
        assert_eq!(deployment.count_tasks(deployment.look_up_rows(9000..9050)).await, (vec![false; 50], 0));

        // The recall check of the flush sends scan tasks too.
        let initial_count = deployment.get_counter("pagevec_select_tasks_total");
        deployment.upsert_and_index(ROW_COUNT - 3..ROW_COUNT + 20).await;
        let task_count = deployment.get_counter("pagevec_select_tasks_total") - initial_count;
        assert!((1..=6).contains(&task_count), "{task_count} tasks for 3 overwrites");
        assert_eq!(deployment.count_rows(None).await, ROW_COUNT + 20);
        assert_eq!(deployment.look_up_rows(ROW_COUNT - 5..ROW_COUNT + 20).await, [true; 25]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_selective_filter_visits_only_matching_segments_and_its_answer_does_not_depend_on_the_cache() {
    let deployment = Deployment::start(create_text_id, |_| {}).await;
    let cases = [
        (Filter::compare("matter", Operator::Eq, "matter-name-20"), 3),
        (Filter::compare("matter", Operator::Eq, "matter-name-30"), 0),
        (Filter::compare("document", Operator::Contains, Value::Uint(16_000)), 3),
        (Filter::compare("document", Operator::Contains, Value::Uint(16_009)), 0),
        (Filter::id_in((5..9).map(create_text_id).collect()), 4),
    ];
    let search_rows = async |filter: &Filter, strategy| {
        let request = SearchRequest {
            vector: create_vector(77),
            filter: Some(filter.clone()),
            strategy,
            ..Default::default()
        };
        let hits = deployment.nodes[1].query(&SCOPE, request).await.unwrap().hits;
        hits.into_iter().map(|hit| hit.id).collect::<Vec<_>>()
    };
    for (filter, match_count) in cases {
        let cold_ids = search_rows(&filter, Strategy::default()).await;
        assert_eq!(cold_ids.len() as u64, match_count);
        sleep(LOAD_DURATION).await;
        let (row_count, task_count) =
            deployment.count_tasks(deployment.count_rows(Some(filter.clone()))).await;
        assert!(
            row_count == match_count && task_count <= match_count,
            "{task_count} tasks to count {filter:?}"
        );
        // The first stage of an approximate search has one task, and does not call the key index.
        for (strategy, max_task_count) in
            [(Strategy::default(), match_count + 1), (Strategy::Exhaustive, match_count)]
        {
            let (ids, task_count) = deployment.count_tasks(search_rows(&filter, strategy)).await;
            assert_eq!(ids, cold_ids);
            assert!(task_count <= max_task_count, "{task_count} tasks for {strategy:?} with {filter:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lookups_stay_exact_when_the_node_of_a_shard_stops() {
    let mut deployment = Deployment::start(create_uuid, |_| {}).await;
    deployment.load_id_shards().await;
    // At most two of the four shards are on the remaining node.
    deployment.nodes.drain(1..).for_each(|node| node.stop());
    sleep(Duration::from_millis(1)).await;
    assert_eq!(deployment.look_up_rows(200..230).await, [true; 30]);
    assert!(deployment.get_counter("pagevec_key_lookup_failures_total") > 0);
    sleep(Duration::from_secs(120)).await;
    deployment.load_id_shards().await;
    assert_eq!(deployment.count_tasks(deployment.look_up_rows(200..230)).await, (vec![true; 30], 30));
}

#[tokio::test(start_paused = true)]
async fn lookups_stay_exact_without_memory_for_the_key_index() {
    let deployment = Deployment::start(create_uuid, |config| config.segments.memory_bytes = 128 << 10).await;
    deployment.load_id_shards().await;
    assert_eq!(deployment.look_up_rows(ROW_COUNT - 1..ROW_COUNT + 1).await, [true, false]);
    assert!(deployment.get_counter("pagevec_key_index_loads_refused_total") > 0);
}

#[tokio::test(start_paused = true)]
async fn a_partial_delete_removes_a_large_matter_in_steps_and_refuses_no_other_write() {
    // The ids of two steps would fill the log.
    let deployment =
        Deployment::start(create_text_id, |config| config.limits.max_log_index_bytes = 40_000).await;
    let (node, filter) = (&deployment.nodes[2], Filter::compare("matter", Operator::Eq, "matter-name-10"));
    // This makes the matter exactly four steps, so the last one is full and leaves no rows.
    deployment.upsert_and_index(ROW_COUNT..ROW_COUNT + 1).await;
    let mut request = WriteRequest { delete_filter: Some(filter.clone()), ..WriteRequest::default() };
    let error = node.write(&SCOPE, request.clone()).await.unwrap_err();
    assert!(
        error.code == ErrorCode::InvalidInput && error.to_string().contains("matches 2000 rows"),
        "{error}"
    );

    request.allows_partial_delete = true;
    let (mut other_write_count, mut refusal_count) = (0, 0);
    for step in 1..=4 {
        let identity = WriteIdentity { key_hash: Some(step), fingerprint: 100, ..WriteIdentity::default() };
        let send_step = || node.write_with_identity(&SCOPE, request.clone(), Some(identity));
        let outcome = loop {
            let index = ROW_COUNT + 3 * other_write_count + 2;
            node.write(&SCOPE, deployment.create_upsert(index..index + 1)).await.unwrap();
            other_write_count += 1;
            match send_step().await {
                Err(error) if error.code == ErrorCode::WriteBacklog => refusal_count += 1,
                result => break result.unwrap(),
            }
            sleep(Duration::from_millis(500)).await;
        };
        assert_eq!(outcome.matched_ids.as_ref().unwrap().len() as u64, MAX_DELETE_COUNT);
        for outcome in [outcome, send_step().await.unwrap()] {
            assert_eq!((outcome.deleted_count, outcome.has_remaining_rows), (MAX_DELETE_COUNT, step < 4));
        }
        assert_eq!(deployment.count_rows(Some(filter.clone())).await, (4 - step) * MAX_DELETE_COUNT);
    }
    assert!(refusal_count > 0);
    assert_eq!(deployment.count_rows(None).await, ROW_COUNT + 1 + other_write_count - 4 * MAX_DELETE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_retry_of_a_partial_delete_without_a_key_reports_no_count_and_deletes_none() {
    let deployment = Deployment::start(create_uuid, |_| {}).await;
    let delete_filter = Some(Filter::compare("matter", Operator::Eq, "matter-name-40"));
    let request = WriteRequest { delete_filter, allows_partial_delete: true, ..WriteRequest::default() };
    for is_retry in [false, true] {
        let identity = WriteIdentity { fingerprint: 2, is_retry, ..WriteIdentity::default() };
        let outcome = deployment.nodes[1].write_with_identity(&SCOPE, request.clone(), Some(identity)).await;
        let expected = if is_retry { Err(ErrorCode::OutcomeUnknown) } else { Ok(true) };
        assert_eq!(outcome.map(|outcome| outcome.has_remaining_rows).map_err(|error| error.code), expected);
        assert_eq!(deployment.count_rows(None).await, ROW_COUNT - MAX_DELETE_COUNT);
    }
}
