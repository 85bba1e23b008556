//! Orders, group counts, group limits, distance limits and shared reads, on rows of every type that span many
//! segments, key pages, the log and its patches.

mod cursors;
mod group_pages;
mod group_plans;
mod keyword_ranking;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use object_store::memory::InMemory;
use pagevec_cluster::MemoryNetwork;
use pagevec_index::{
    Attributes, Condition, Filter, Hit, Metric, Operator, Patch, RowBatch, RowId, SchemaUpdate,
    SearchRequest, Strategy, Uuid, Value, WriteConditions, WriteRequest,
};
use pagevec_node::{Scope, *};
use pagevec_simulation::{Random, Shape, check_read, rank_rows};
use pagevec_storage::{Environment, Store};
use tokio::time::sleep;

const NAME: &str = "archive";
static SCOPE: LazyLock<Scope> = LazyLock::new(|| Scope::anonymous(NAME));
const SHAPE: Shape = Shape { dimension: 32, metric: Metric::EuclideanSquared };
const SCALAR_NAMES: [&str; 8] = ["flag", "score", "size", "weight", "matter", "title", "owner", "date"];

struct Archive {
    nodes: Vec<Arc<Node>>,
    indexer: Arc<Node>,
    rows: BTreeMap<RowId, FoundRow>,
    schema: SchemaUpdate,
}

impl Archive {
    /// Indexes `rows`. Later writes stay in the log.
    async fn start(rows: Vec<FoundRow>, configure: fn(&mut NodeConfig)) -> Self {
        Self::start_with_schema(rows, SchemaUpdate::default(), configure).await
    }

    async fn start_with_schema(
        rows: Vec<FoundRow>,
        schema: SchemaUpdate,
        configure: fn(&mut NodeConfig),
    ) -> Self {
        let (bucket, network) = (Arc::new(InMemory::new()), MemoryNetwork::new(Duration::from_millis(1)));
        let mut nodes = Vec::new();
        for (seed, role) in (0..).zip([Role::Query, Role::Query, Role::Indexer]) {
            let (environment, address) = (Environment::simulated(seed), format!("node-{seed}:1"));
            let mut config = NodeConfig::new(role, 1 << 30, address.clone());
            config.indexer.max_probe_count = 32;
            config.indexer.flush_interval = Some(Duration::from_secs(3));
            configure(&mut config);
            let store = Store::new(bucket.clone(), environment.clone());
            nodes.push(Node::start(config, store, environment, network.bind(&address)).await.unwrap());
        }
        sleep(Duration::from_secs(10)).await;
        let mut archive = Self { indexer: nodes.pop().unwrap(), nodes, rows: BTreeMap::new(), schema };
        for rows in rows.chunks(rows.len().div_ceil(5)) {
            archive.write_rows(rows.to_vec(), Vec::new(), Vec::new()).await;
        }
        while !archive.nodes[0].describe_namespace(&SCOPE).await.unwrap().is_settled {
            sleep(Duration::from_secs(1)).await;
        }
        archive.indexer.stop();
        archive
    }

    async fn write_rows(&mut self, rows: Vec<FoundRow>, patches: Vec<(RowId, Patch)>, deletes: Vec<RowId>) {
        let mut upserts = RowBatch::new(SHAPE.dimension);
        for row in rows {
            upserts.push(row.id.clone(), row.vector.as_ref().unwrap(), row.attributes.clone().unwrap());
            self.rows.insert(row.id.clone(), row);
        }
        for (id, patch) in &patches {
            self.rows.entry(id.clone()).and_modify(|row| patch.apply_to(row.attributes.as_mut().unwrap()));
        }
        deletes.iter().for_each(|id| _ = self.rows.remove(id));
        let schema = SchemaUpdate { metric: Some(SHAPE.metric), ..self.schema.clone() };
        let request = WriteRequest { upserts, patches, deletes, schema, ..WriteRequest::default() };
        self.nodes[0].write(&SCOPE, request).await.unwrap();
    }

    /// Checks the results against the rows, and against those of the other node.
    async fn read_checked(&self, requests: &[ReadRequest]) -> BatchOutcome {
        let (rows, quota) = (Vec::from_iter(self.rows.values().cloned()), ReadQuota::default());
        let outcome = self.nodes[0].read_batch(&SCOPE, requests, &quota).await.unwrap();
        for (request, result) in requests.iter().zip(&outcome.results) {
            check_read(SHAPE, &rows, request, result);
        }
        assert_eq!(
            self.nodes[1].read_batch(&SCOPE, requests, &quota).await.unwrap().results,
            outcome.results
        );
        outcome
    }

    async fn search_checked(&self, request: ReadRequest) -> (Vec<Hit>, QueryStatistics) {
        let mut outcome = self.read_checked(&[request]).await;
        let Some(ReadResult::Hits(hits)) = outcome.results.pop() else { unreachable!() };
        (hits, outcome.statistics)
    }
}

fn draw_vector(random: &Random, center: &[f32], radius: f32) -> Vec<f32> {
    center
        .iter()
        .map(|value| value + radius * (random.draw_integer(0..=2000) as f32 / 1000.0 - 1.0))
        .collect()
}

/// Each attribute but `date` has many ties. `title` is long enough for a dictionary in pages.
fn draw_attributes(random: &Random) -> Attributes {
    let draw = |max| random.draw_integer(0..=max);
    let values = [
        ("flag", Value::Bool(draw(1) == 1)),
        ("score", Value::Int(draw(40) as i64 - 20)),
        ("size", Value::Uint(u64::MAX - draw(300) * 1000)),
        ("weight", Value::Float(random.choose(&[-0.0, 0.0, -2.5, 1e-9, 0.7, -1e300]))),
        ("matter", Value::Text(format!("m{}", "é".repeat(draw(6) as usize)))),
        ("title", Value::Text(format!("{:x>1000}{}", "", draw(900)))),
        ("owner", Value::Uuid(Uuid::from_u128(u128::from(draw(9)) << 100))),
        ("date", Value::Datetime(1000 * draw(1 << 31) as i64 - 800_000_000_000)),
        ("tags", Value::Array((0..draw(3)).map(|_| Value::Text(format!("t{}", draw(4)))).collect())),
    ];
    values.into_iter().filter(|_| random.draw_bool(0.9)).collect()
}

fn create_search(vector: &[f32], top_k: usize) -> SearchRequest {
    let (include_vector, include_attributes) = (true, true);
    SearchRequest {
        vector: vector.to_vec(),
        top_k,
        include_vector,
        include_attributes,
        ..SearchRequest::default()
    }
}

fn draw_read(random: &Random) -> ReadRequest {
    let draw_names =
        |min_count| (0..random.draw_integer(min_count..=2)).map(|_| random.choose(&SCALAR_NAMES).to_owned());
    let filter = random.choose(&[
        None,
        Some(Filter::compare("score", Operator::Lt, 5)),
        Some(Filter::compare("tags", Operator::Contains, "t1")),
        Some(Filter::compare("matter", Operator::Eq, "mé")),
    ]);
    let limit = random.choose(&[1, 7, 150, 5000]);
    let group_limit =
        GroupLimit { attributes: draw_names(1).collect(), max_row_count: random.choose(&[1, 3]) };
    match random.draw_index(5) {
        0 | 1 => {
            let mut keys =
                Vec::from_iter(draw_names(0).map(|attribute| GroupKey { attribute, is_per_element: false }));
            if keys.is_empty() || random.draw_bool(0.3) {
                let key = GroupKey { attribute: "tags".to_owned(), is_per_element: true };
                keys.insert(random.draw_index(keys.len() + 1), key);
            }
            ReadRequest::GroupCounts(GroupCountRequest { filter, keys, limit })
        }
        2 | 3 => ReadRequest::Lookup(LookupRequest {
            filter,
            limit,
            offset: limit / 4,
            sort_keys: draw_names(0)
                .map(|attribute| SortKey { attribute, is_descending: random.draw_bool(0.5) })
                .collect(),
            group_limit: random.draw_bool(0.5).then_some(group_limit),
            descending: random.draw_bool(0.5),
            include_vector: true,
            include_attributes: true,
            attribute_names: None,
        }),
        _ => {
            let request = SearchRequest {
                filter,
                strategy: random.choose(&[Strategy::LookAhead, Strategy::Exhaustive]),
                distance_limit: random.draw_bool(0.3).then_some(14.0),
                ..create_search(&draw_vector(random, &[0.0; SHAPE.dimension], 1.0), limit.min(40))
            };
            ReadRequest::Search { request, offset: random.draw_index(2), group_limit: Some(group_limit) }
        }
    }
}

async fn check_random_reads(seed: u64, create_id: fn(u64) -> RowId) {
    let random = &Random::new(seed);
    let draw_row = |number| FoundRow {
        id: create_id(number),
        vector: Some(draw_vector(random, &[0.0; SHAPE.dimension], 1.0)),
        attributes: Some(draw_attributes(random)),
    };
    let configure = |config: &mut NodeConfig| {
        config.indexer.max_run_row_count = 400;
        // The replies of all runs then exceed one stage.
        config.segments.memory_pool = MemoryPoolConfig { min_bytes: 4 << 20, max_bytes: 4 << 20 };
    };
    let mut archive = Archive::start((0..1500).map(draw_row).collect(), configure).await;
    for round in 0..3 {
        for _ in 0..10 {
            archive.read_checked(&Vec::from_iter((0..10).map(|_| draw_read(random)))).await;
        }
        check_column_values(&archive, seed + round).await;
        let draw_patch = |number| {
            let (mut patch, values) = (Patch::default(), draw_attributes(random));
            for name in SCALAR_NAMES.into_iter().chain(["tags"]).filter(|_| random.draw_bool(0.4)) {
                patch.set_attribute(name, values.get(name).cloned());
            }
            (create_id(number), patch)
        };
        let list_numbers = |remainder| (0..1600).filter(move |number| number % (7 + round) == remainder);
        let (rows, patches) =
            (list_numbers(0).map(draw_row).collect(), list_numbers(1).map(draw_patch).collect());
        archive.write_rows(rows, patches, list_numbers(2).map(create_id).collect()).await;
    }
    check_memory_limit(&archive.nodes[0]).await;
}

/// Lookups of some attributes read records only for floats that are zero, for arrays, and for dictionaries in pages.
async fn check_column_values(archive: &Archive, seed: u64) {
    let random = &Random::new(seed);
    for _ in 0..40 {
        let ReadRequest::Lookup(lookup) = draw_read(random) else { continue };
        let names =
            BTreeSet::from_iter(SCALAR_NAMES.into_iter().chain(["tags"]).filter(|_| random.draw_bool(0.3)));
        let attribute_names = Some(names.iter().map(|&name| name.to_owned()).collect());
        let request = ReadRequest::Lookup(LookupRequest { include_vector: false, attribute_names, ..lookup });
        let outcome = archive.read_checked(&[request]).await;
        if names.is_disjoint(&["weight", "tags", "title"].into()) {
            assert_eq!(outcome.statistics.store_reads, 0, "{names:?}");
        }
    }
}

/// 16 copies of each read retain more than the pool has. The size of one search depends on its read plan.
async fn check_memory_limit(node: &Node) {
    let (pool, attribute) = (node.get_memory_pool(), "title".to_owned());
    let keys = vec![GroupKey { attribute: attribute.clone(), is_per_element: false }];
    let sort_keys = vec![SortKey { attribute: attribute.clone(), is_descending: true }];
    let group_limit = Some(GroupLimit { attributes: vec![attribute], max_row_count: 1 });
    for request in [
        ReadRequest::GroupCounts(GroupCountRequest { filter: None, keys, limit: 250 }),
        ReadRequest::Lookup(LookupRequest { sort_keys, limit: 250, ..LookupRequest::default() }),
        ReadRequest::Search { request: create_search(&[0.0; SHAPE.dimension], 100), offset: 0, group_limit },
    ] {
        let read_copies = async |count| {
            let quota = ReadQuota::new(pool.create_reservation(MemoryClass::Result));
            node.read_batch(&SCOPE, &vec![request.clone(); count], &quota).await
        };
        if !matches!(request, ReadRequest::Search { .. }) {
            read_copies(1).await.unwrap();
        }
        let error = read_copies(16).await.unwrap_err();
        assert!(error.message.contains("memory"), "{error}");
        assert_eq!(pool.get_used_bytes(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn reads_with_integer_ids_equal_the_model() {
    check_random_reads(1, RowId::Integer).await;
}

#[tokio::test(start_paused = true)]
async fn reads_with_ids_in_pages_equal_the_model() {
    check_random_reads(2, |number| RowId::Text(format!("{:/>400}", number * 7919 % 1601))).await;
}

/// Returns 60 documents of 250 near-identical chunks, 60 of 12 chunks and 300 of one chunk.
async fn start_with_chunked_documents(random: &Random) -> Archive {
    let mut rows = Vec::new();
    for document in 0..420 {
        let center = draw_vector(random, &[0.0; SHAPE.dimension], 1.0);
        for _ in 0..[250, 12, 1, 1, 1, 1, 1][document % 7] {
            rows.push(FoundRow {
                id: RowId::Integer(rows.len() as u64),
                vector: Some(draw_vector(random, &center, 0.03)),
                attributes: Some(Attributes::from_iter([("document", Value::Int(document as i64))])),
            });
        }
    }
    Archive::start(rows, |config| config.indexer.max_run_row_count = 6000).await
}

fn limit_per_document(max_row_count: usize) -> Option<GroupLimit> {
    Some(GroupLimit { attributes: vec!["document".to_owned()], max_row_count })
}

#[tokio::test(start_paused = true)]
async fn searches_among_chunked_documents_keep_their_recall_and_share_reads() {
    let random = &Random::new(3);
    let archive = &start_with_chunked_documents(random).await;
    let vectors = Vec::from_iter((0..20).map(|_| draw_vector(random, &[0.0; SHAPE.dimension], 1.0)));
    for (top_k, group_limit, has_distance_limit) in
        [(10, limit_per_document(1), false), (30, limit_per_document(3), false), (1000, None, true)]
    {
        let (mut found_count, mut expected_count, mut round_count) = (0, 0, 0);
        for vector in &vectors {
            let mut expected = rank_rows(SHAPE, archive.rows.values(), vector, group_limit.as_ref());
            expected.truncate(if has_distance_limit { random.choose(&[1, 5, 300]) } else { top_k });
            let distance_limit = has_distance_limit.then(|| expected[expected.len() - 1].0 as f32 * 1.000_01);
            let request = SearchRequest { distance_limit, ..create_search(vector, top_k) };
            let (hits, statistics) = archive
                .search_checked(ReadRequest::Search { request, offset: 0, group_limit: group_limit.clone() })
                .await;
            found_count += expected.iter().filter(|(_, row)| hits.iter().any(|hit| hit.id == row.id)).count();
            expected_count += expected.len();
            round_count += statistics.read_rounds as usize;
        }
        println!("top_k {top_k}: {found_count} of {expected_count} rows in {round_count} rounds");
        assert!(found_count as f64 >= 0.95 * expected_count as f64);
        assert!(round_count <= 2 * vectors.len(), "the rounds must not grow with the number of documents");
    }
    check_pages_are_disjoint(archive, &vectors[..5]).await;
    check_reads_are_shared(archive, random, &vectors[0]).await;
}

async fn check_pages_are_disjoint(archive: &Archive, vectors: &[Vec<f32>]) {
    for vector in vectors {
        let list_ids = async |offset, top_k| {
            let (request, group_limit) = (create_search(vector, top_k), limit_per_document(2));
            let (hits, _) =
                archive.search_checked(ReadRequest::Search { request, offset, group_limit }).await;
            BTreeSet::from_iter(hits.into_iter().map(|hit| hit.id))
        };
        let mut ids = BTreeSet::new();
        for (offset, top_k) in [(0, 7), (7, 15), (15, 40), (40, 60)] {
            ids.extend(list_ids(offset, top_k).await);
        }
        assert_eq!(ids, list_ids(0, 60).await);
    }
}

async fn check_reads_are_shared(archive: &Archive, random: &Random, center: &[f32]) {
    let requests = Vec::from_iter((0..10).map(|_| {
        let request = create_search(&draw_vector(random, center, 0.1), 10);
        ReadRequest::Search { request, offset: 0, group_limit: None }
    }));
    let (shared, mut separate_read_count) = (archive.read_checked(&requests).await, 0);
    for (request, result) in requests.into_iter().zip(shared.results) {
        let (hits, statistics) = archive.search_checked(request).await;
        assert_eq!(ReadResult::Hits(hits), result);
        separate_read_count += statistics.store_reads;
    }
    assert!(2 * shared.statistics.store_reads <= separate_read_count, "{:?}", shared.statistics);
}

/// Returns rows with long ids and five values of `score`.
fn create_scored_rows(row_count: i64) -> Vec<FoundRow> {
    let random = &Random::new(4);
    let create_row = |number| FoundRow {
        id: RowId::Text(format!("{number:0>200}")),
        vector: Some(draw_vector(random, &[0.0; SHAPE.dimension], 1.0)),
        attributes: Some(Attributes::from_iter([("score", Value::Int(number % 5))])),
    };
    (0..row_count).map(create_row).collect()
}

/// Returns patches that give the first rows of `archive` these `scores`.
fn create_score_patches(archive: &Archive, scores: impl Iterator<Item = i64>) -> Vec<(RowId, Patch)> {
    let create_patch = |(id, score): (&RowId, i64)| {
        let mut patch = Patch::default();
        patch.set_attribute("score", Some(Value::Int(score)));
        (id.clone(), patch)
    };
    archive.rows.keys().zip(scores).map(create_patch).collect()
}

fn count_by_score() -> ReadRequest {
    let keys = vec![GroupKey { attribute: "score".to_owned(), is_per_element: false }];
    ReadRequest::GroupCounts(GroupCountRequest { filter: None, keys, limit: 10_000 })
}

#[tokio::test(start_paused = true)]
async fn reads_by_an_attribute_succeed_with_thousands_of_distinct_patches() {
    let mut archive = Archive::start(create_scored_rows(2000), |_| {}).await;
    let patches = create_score_patches(&archive, 0..);
    archive.write_rows(Vec::new(), patches, Vec::new()).await;
    let sort_keys = vec![SortKey { attribute: "score".to_owned(), is_descending: true }];
    let lookup = ReadRequest::Lookup(LookupRequest {
        sort_keys,
        limit: 10,
        include_vector: true,
        include_attributes: true,
        ..LookupRequest::default()
    });
    let scores = Value::Array((0..20_000).rev().map(|number| Value::Int(7 * number)).collect());
    let filter = Some(Filter::compare("score", Operator::In, scores));
    let request = SearchRequest { filter, ..create_search(&[0.0; SHAPE.dimension], 10) };
    let search = ReadRequest::Search { request, offset: 0, group_limit: None };
    archive.read_checked(&[lookup, count_by_score(), search]).await;
}

#[tokio::test(start_paused = true)]
async fn ordered_page_reads_no_skipped_record() {
    let archive = Archive::start(create_scored_rows(600), |_| {}).await;
    let count_read_bytes = async |offset| {
        let request = LookupRequest {
            sort_keys: vec![SortKey { attribute: "score".to_owned(), is_descending: false }],
            offset,
            limit: offset + 1,
            include_vector: true,
            include_attributes: true,
            ..LookupRequest::default()
        };
        archive.read_checked(&[ReadRequest::Lookup(request)]).await.statistics.store_read_bytes
    };
    let first_page_bytes = count_read_bytes(0).await;
    assert!(count_read_bytes(500).await <= 2 * first_page_bytes);
    assert_eq!(count_read_bytes(600).await, 0);
}

fn configure_small_pool(config: &mut NodeConfig) {
    config.indexer.max_run_row_count = 400;
    config.segments.memory_pool = MemoryPoolConfig { min_bytes: 4 << 20, max_bytes: 4 << 20 };
}

async fn read_with_quota(node: &Node, requests: &[ReadRequest]) -> Result<BatchOutcome> {
    let quota = ReadQuota::new(node.get_memory_pool().create_reservation(MemoryClass::Result));
    node.read_batch(&SCOPE, requests, &quota).await
}

#[tokio::test(start_paused = true)]
async fn sixteen_small_group_counts_fit_in_one_request() {
    let archive = Archive::start(create_scored_rows(1500), configure_small_pool).await;
    let requests = vec![count_by_score(); 16];
    let outcome = read_with_quota(&archive.nodes[0], &requests).await.unwrap();
    assert_eq!(outcome.results, archive.read_checked(&requests).await.results);
}

#[tokio::test(start_paused = true)]
async fn many_conditions_are_accepted_with_thousands_of_distinct_patches() {
    let mut archive =
        Archive::start(create_scored_rows(5000), |config| config.limits.max_log_patch_bytes *= 2).await;
    archive.write_rows(Vec::new(), create_score_patches(&archive, 0..), Vec::new()).await;
    let conditions = (0..1000).map(|score| Filter::compare("score", Operator::Eq, 3 * score));
    archive.read_checked(&[ReadRequest::Count(Some(Filter::Or(conditions.collect())))]).await;

    let (attribute, new_attribute) = ("score".to_owned(), "score".to_owned());
    let patch = Some(Condition::Reference { attribute, operator: Operator::Lt, new_attribute });
    let request = WriteRequest {
        patches: create_score_patches(&archive, (0..3000).rev()),
        conditions: WriteConditions { patch, ..WriteConditions::default() },
        ..WriteRequest::default()
    };
    archive.nodes[0].write(&SCOPE, request).await.unwrap();
    // The scores below 1,500 have risen, and no other has changed.
    let count_scores = async |operator, score: i64| {
        archive.nodes[1].count(&SCOPE, Some(Filter::compare("score", operator, score))).await.unwrap().count
    };
    assert_eq!((count_scores(Operator::Lt, 1500).await, count_scores(Operator::Eq, 2999).await), (0, 2));
}

/// No flush would end a refusal in a snapshot.
#[tokio::test(start_paused = true)]
async fn snapshot_accepts_a_full_list_that_hundreds_of_patched_conditions_leave_open() {
    let mut rows = create_scored_rows(300);
    rows[0].attributes.as_mut().unwrap().insert("size", Value::Int(0));
    let mut archive = Archive::start(rows, |_| {}).await;
    archive.write_rows(Vec::new(), create_score_patches(&archive, 0..), Vec::new()).await;
    let create_pair = |value: i64| {
        Filter::And(["score", "size"].map(|name| Filter::compare(name, Operator::Eq, value)).into())
    };
    let list = Filter::compare("size", Operator::In, Value::Array((0..60_000).map(Value::Int).collect()));
    let count = ReadRequest::Count(Some(Filter::Or((0..300).map(create_pair).chain([list]).collect())));
    let node = &archive.nodes[0];
    node.get_retention_service().create_snapshot(NAME, "hold", None).await.unwrap();
    let snapshot = node.open_snapshot(&SCOPE, "hold").await.unwrap();
    let requests = [count];
    let outcome = node.read_snapshot(&SCOPE, &snapshot, &requests).await.unwrap();
    assert_eq!(outcome.results, archive.read_checked(&requests).await.results);
}

#[tokio::test(start_paused = true)]
async fn text_filter_loads_one_page_of_the_text_of_a_log_object() {
    const ROW_COUNT: usize = 1000;
    const TEXT_BYTES: usize = 1500;
    let mut rows = create_scored_rows(ROW_COUNT as _);
    let mut archive = Archive::start(rows[..10].to_vec(), |_| {}).await;
    let create_text = |index: usize| Value::Text(format!("{:x<TEXT_BYTES$}", index * 7919 % ROW_COUNT));
    for (index, row) in rows.iter_mut().enumerate() {
        row.attributes.as_mut().unwrap().insert("text", create_text(index));
    }
    archive.write_rows(rows, Vec::new(), Vec::new()).await;
    archive.read_checked(&[ReadRequest::Count(None)]).await;
    let initial_bytes = archive.nodes[0].get_index_memory_bytes();
    let filter = Some(Filter::compare("text", Operator::Lt, create_text(3)));
    let request = SearchRequest { filter: filter.clone(), ..create_search(&[0.0; SHAPE.dimension], 10) };
    let search = ReadRequest::Search { request, offset: 0, group_limit: None };
    archive.read_checked(&[ReadRequest::Count(filter), search]).await;
    let added_bytes = archive.nodes[0].get_index_memory_bytes() - initial_bytes;
    assert!(added_bytes < 16 * ROW_COUNT as u64, "the filter adds {added_bytes} bytes");
}
