//! The work and the memory of requests that a filter confines to a few values of the partition key.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{format_part_key, parse_artifact_id};
use pagevec_index::{
    AttributeSchema, Attributes, Filter, Operator, PartId, Patch, Ranking, RowBatch, RowId, ScalarType,
    SchemaUpdate, SearchRequest, Value, VersionSide, WriteRequest,
};
use pagevec_node::{
    ErrorCode, LookupRequest, NodeConfig, ReadQuota, ReadRequest, ReadResult, RowSelection, TextSearchRequest,
};
use pagevec_storage::{Environment, Priority, Store};
use serde_json::json;
use tokio::time::sleep;

use super::{Deployment, LOAD_DURATION, NAME, ROW_COUNT, SCOPE, create_vector};

const KEY_COUNT: u64 = 40;
/// Longer than a segment stays cached without an active key.
const IDLE_DURATION: Duration = Duration::from_secs(70);
const DEMAND_LOADS: &str = r#"pagevec_segment_loads_total{cause="demand"}"#;

/// The keys are too long for Bloom filters, and differ only after the prefix that the bounds of a segment have.
fn format_key(key_index: u64) -> String {
    format!("{}{key_index}", "matter/".repeat(40))
}

/// Key 0 has half of the rows. The rows of key 1 lack the attribute.
fn get_key_index(index: u64) -> u64 {
    if index.is_multiple_of(2) { 0 } else { index / 2 % KEY_COUNT }
}

fn create_attributes(index: u64) -> Attributes {
    let key = (get_key_index(index) != 1).then(|| ("matter", Value::Text(format_key(get_key_index(index)))));
    Attributes::from_iter(key.into_iter().chain([("rank", Value::Uint(index))]))
}

fn select_key(key_index: u64) -> Filter {
    Filter::compare("matter", Operator::Eq, Value::Text(format_key(key_index)))
}

fn create_upsert(indexes: impl Iterator<Item = u64>) -> WriteRequest {
    let mut write = WriteRequest { upserts: RowBatch::new(8), ..WriteRequest::default() };
    indexes
        .for_each(|index| write.upserts.push(index.into(), &create_vector(index), create_attributes(index)));
    let attribute = AttributeSchema { is_partition_key: true, ..ScalarType::Text.into() };
    write.schema.attributes.insert("matter".into(), attribute);
    write.schema.metric = Some(pagevec_index::Metric::EuclideanSquared);
    write
}

fn configure_node(config: &mut NodeConfig) {
    config.indexer.max_run_row_count = 500;
    config.segments.max_unindexed_task_count = 16;
    config.segments.max_inline_bytes = 0;
}

async fn start_deployment() -> Deployment {
    let deployment = Deployment::start_empty(RowId::from, configure_node).await;
    deployment.write_and_index(create_upsert(0..ROW_COUNT)).await;
    deployment
}

async fn search_ids(deployment: &Deployment, filter: &Filter) -> Vec<RowId> {
    let request = SearchRequest {
        vector: create_vector(u64::MAX - 1),
        filter: Some(filter.clone()),
        ..Default::default()
    };
    let hits = deployment.nodes[1].query(&SCOPE, request).await.unwrap().hits;
    hits.into_iter().map(|hit| hit.id).collect()
}

fn sum_transient_bytes(deployment: &Deployment) -> u64 {
    deployment.nodes.iter().map(|node| node.get_transient_memory_bytes()).sum()
}

#[tokio::test(start_paused = true)]
async fn requests_for_few_keys_visit_only_the_segments_of_those_keys() {
    let deployment = start_deployment().await;
    let publications = deployment.nodes[0].describe_namespace(&SCOPE).await.unwrap().publications;
    assert!(publications.iter().any(|publication| publication.partition_query_recall >= Some(0.95)));
    let (row_count, segment_count) = deployment.count_tasks(deployment.count_rows(None)).await;
    assert!(row_count == ROW_COUNT && segment_count >= 12, "{row_count} rows in {segment_count} segments");

    let key_list = Value::Array([5, 6, 77].map(|key_index| Value::Text(format_key(key_index))).into());
    let is_early = Filter::compare("rank", Operator::Lt, Value::Uint(ROW_COUNT / 2));
    let is_missing = Filter::Compare { attribute: "matter".into(), operator: Operator::Eq, value: None };
    for (filter, max_task_count) in [
        (select_key(7), 1),
        (is_missing, 1),
        (Filter::And(vec![is_early, select_key(8)]), 1),
        (Filter::compare("matter", Operator::In, key_list), 3),
        (Filter::Or(vec![select_key(9), select_key(10)]), 2),
    ] {
        let mut indexes = Vec::from_iter(
            (0..ROW_COUNT).filter(|&index| filter.matches(&index.into(), &create_attributes(index))),
        );
        let (row_count, task_count) =
            deployment.count_tasks(deployment.count_rows(Some(filter.clone()))).await;
        assert!(
            row_count == indexes.len() as u64 && task_count <= max_task_count,
            "{row_count} rows, {task_count} tasks"
        );

        let lookup = LookupRequest { filter: Some(filter.clone()), limit: 10, ..Default::default() };
        let (outcome, task_count) = deployment.count_tasks(deployment.nodes[2].lookup(&SCOPE, lookup)).await;
        assert!(
            outcome
                .unwrap()
                .rows
                .into_iter()
                .map(|row| row.id)
                .eq(indexes[..10].iter().map(|&index| index.into()))
        );
        assert!(task_count <= max_task_count, "{task_count} tasks for a page");

        let query = create_vector(u64::MAX - 1);
        indexes.sort_by_key(|&index| {
            create_vector(index)
                .iter()
                .zip(&query)
                .map(|(left, right)| (left - right).powi(2))
                .sum::<f32>()
                .to_bits()
        });
        let (ids, task_count) = deployment.count_tasks(search_ids(&deployment, &filter)).await;
        assert_eq!(ids, Vec::from_iter(indexes[..10].iter().map(|&index| RowId::from(index))));
        assert!(task_count <= max_task_count, "{task_count} tasks for a search");
    }
}

#[tokio::test(start_paused = true)]
async fn keyword_search_of_a_key_visits_one_segment_twice_and_counts_only_its_rows() {
    let deployment =
        Deployment::start_empty(RowId::from, |config| config.indexer.max_run_row_count = 500).await;
    let mut write = create_upsert(0..ROW_COUNT);
    write.upserts.attributes.iter_mut().for_each(|attributes| attributes.insert("text", "lien".into()));
    let schema = SchemaUpdate::from_json(&json!({"text": {"type": "string", "full_text_search": true}}));
    write.schema.attributes.extend(schema.unwrap().attributes);
    deployment.write_and_index(write).await;
    let requests = [ReadRequest::TextSearch(TextSearchRequest {
        ranking: Ranking::from_json(&json!(["text", "BM25", "lien"])).unwrap(),
        filter: Some(select_key(7)),
        top_k: 1,
        offset: 0,
        group_limit: None,
        include_vector: false,
        include_attributes: false,
    })];
    let quota = ReadQuota::default();
    let (outcome, task_count) =
        deployment.count_tasks(deployment.nodes[1].read_batch(&SCOPE, &requests, &quota)).await;
    let Some(ReadResult::Hits(hits)) = outcome.unwrap().results.pop() else { unreachable!() };
    assert_eq!(task_count, 2);
    let key_row_count = (ROW_COUNT / 2 / KEY_COUNT) as f32;
    assert!((hits[0].distance - (0.5 / (key_row_count + 0.5)).ln_1p()).abs() < 1e-7, "{hits:?}");
}

#[tokio::test(start_paused = true)]
async fn a_scope_whose_filter_names_a_key_visits_only_the_segments_of_that_key() {
    let deployment = start_deployment().await;
    let scope = SCOPE.clone().with_row_filter(Some(select_key(7).into()));
    let node = &deployment.nodes[1];
    let (outcome, task_count) = deployment.count_tasks(node.count(&scope, None)).await;
    assert_eq!((outcome.unwrap().count, task_count), (ROW_COUNT / 2 / KEY_COUNT, 1));
    let request = SearchRequest { vector: create_vector(u64::MAX - 1), ..Default::default() };
    let (outcome, task_count) = deployment.count_tasks(node.query(&scope, request)).await;
    let ids = Vec::from_iter(outcome.unwrap().hits.into_iter().map(|hit| hit.id));
    assert_eq!((ids, task_count), (search_ids(&deployment, &select_key(7)).await, 1));
}

#[tokio::test(start_paused = true)]
async fn a_row_whose_key_is_patched_is_found_under_its_new_key_before_and_after_the_flush() {
    let deployment = start_deployment().await;
    let moved_id = search_ids(&deployment, &select_key(7)).await.swap_remove(0);
    let mut patch = Patch::default();
    patch.set_attribute("matter", Some(Value::Text(format_key(99))));
    let write = WriteRequest { patches: vec![(moved_id.clone(), patch)], ..WriteRequest::default() };
    deployment.nodes[0].write(&SCOPE, write).await.unwrap();
    for _ in ["in the log", "flushed"] {
        assert_eq!(search_ids(&deployment, &select_key(99)).await, std::slice::from_ref(&moved_id));
        assert!(!search_ids(&deployment, &select_key(7)).await.contains(&moved_id));
        assert_eq!(deployment.count_rows(Some(select_key(99))).await, 1);
        assert_eq!(deployment.count_rows(Some(select_key(7))).await, ROW_COUNT / 2 / KEY_COUNT - 1);
        deployment.wait_until_settled().await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_keys_with_traffic_or_a_hint_stay_in_memory_across_compactions_and_new_nodes() {
    let mut deployment = start_deployment().await;
    sleep(IDLE_DURATION).await;
    let idle_bytes = sum_transient_bytes(&deployment);
    let count_demand_loads = async |deployment: &Deployment, key_index| {
        let initial_count = deployment.get_counter(DEMAND_LOADS);
        assert_eq!(search_ids(deployment, &select_key(key_index)).await.len(), 10);
        deployment.get_counter(DEMAND_LOADS) - initial_count
    };
    assert_eq!(count_demand_loads(&deployment, 7).await, 1);
    sleep(IDLE_DURATION).await;
    let small_key_bytes = sum_transient_bytes(&deployment) - idle_bytes;
    assert_eq!(count_demand_loads(&deployment, 7).await, 0);

    deployment.nodes[2].warm_namespace(&SCOPE, Some(&format_key(0))).await.unwrap();
    sleep(IDLE_DURATION).await;
    assert!(sum_transient_bytes(&deployment) - idle_bytes > 4 * small_key_bytes);
    assert_eq!(count_demand_loads(&deployment, 0).await, 0);

    // Every run is replaced.
    deployment.write_and_index(create_upsert(0..ROW_COUNT)).await;
    sleep(IDLE_DURATION).await;
    assert_eq!(count_demand_loads(&deployment, 0).await + count_demand_loads(&deployment, 7).await, 0);

    // The first node of every segment changes.
    for index in 0..deployment.nodes.len() {
        let node = deployment.start_node(3 + index as u64).await;
        while !node.is_ready() {
            sleep(LOAD_DURATION).await;
        }
        let old_node: Arc<_> = std::mem::replace(&mut deployment.nodes[index], node);
        old_node.drain().await;
        old_node.stop();
    }
    assert_eq!(count_demand_loads(&deployment, 0).await + count_demand_loads(&deployment, 7).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_lost_object_keeps_no_joining_node_unready_while_a_key_is_active() {
    let configure = |config: &mut NodeConfig| {
        configure_node(config);
        config.indexer.max_run_part_bytes = 4096;
    };
    let deployment = Deployment::start_empty(RowId::from, configure).await;
    deployment.write_and_index(create_upsert(0..ROW_COUNT)).await;
    search_ids(&deployment, &select_key(0)).await;
    sleep(IDLE_DURATION).await;
    // The last part of a run has its top layer, without which the node would load nothing of the namespace.
    let store = Store::new(deployment.bucket.clone(), Environment::simulated(9));
    let keys = Vec::from_iter(
        store.list("", None, None, Priority::Head).await.unwrap().into_iter().map(|entry| entry.key),
    );
    let ids = BTreeSet::from_iter(keys.iter().filter_map(|key| parse_artifact_id(key)));
    for id in ids {
        let part_count = keys.iter().filter(|key| parse_artifact_id(key) == Some(id)).count() as u32;
        store
            .delete((0..part_count - 1).map(|part| format_part_key(NAME, id, part)).collect())
            .await
            .unwrap();
    }
    let node = deployment.start_node(3).await;
    sleep(Duration::from_secs(20)).await;
    assert!(node.is_ready());
}

#[tokio::test(start_paused = true)]
async fn a_search_of_one_key_survives_the_loss_of_any_node() {
    let mut deployment = start_deployment().await;
    let expected_ids = search_ids(&deployment, &select_key(0)).await;
    sleep(LOAD_DURATION).await;
    for index in [0, 2] {
        deployment.nodes[index].stop();
        assert_eq!(search_ids(&deployment, &select_key(0)).await, expected_ids);
        deployment.nodes[index] = deployment.start_node(3 + index as u64).await;
        sleep(IDLE_DURATION).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_hint_for_a_key_needs_a_partition_key_and_a_value_of_its_type() {
    let deployment = Deployment::start_empty(RowId::from, |_| {}).await;
    let node = &deployment.nodes[0];
    let mut write = create_upsert(0..10);
    write.schema.attributes.clear();
    node.write(&SCOPE, write).await.unwrap();
    let error = node.warm_namespace(&SCOPE, Some("7")).await.unwrap_err();
    assert!(error.code == ErrorCode::InvalidInput && error.message.contains("no partition key"), "{error}");

    let mut write = WriteRequest::default();
    write
        .schema
        .attributes
        .insert("tenant".into(), AttributeSchema { is_partition_key: true, ..ScalarType::Uint.into() });
    node.write(&SCOPE, write).await.unwrap();
    node.warm_namespace(&SCOPE, Some("7")).await.unwrap();
    let error = node.warm_namespace(&SCOPE, Some("-7")).await.unwrap_err();
    assert!(error.code == ErrorCode::InvalidInput && error.message.contains("expected uint"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn the_first_flush_of_a_delete_visits_one_segment_in_each_layout() {
    let deployment = start_deployment().await;
    let initial_count = deployment.get_counter("pagevec_select_tasks_total");
    let write = WriteRequest { deletes: vec![RowId::from(ROW_COUNT / 2)], ..WriteRequest::default() };
    deployment.write_and_index(write).await;
    assert_eq!(deployment.get_counter("pagevec_select_tasks_total") - initial_count, 2);
    assert_eq!(
        deployment.count_rows(Some(select_key(0))).await,
        (0..ROW_COUNT).filter(|&index| get_key_index(index) == 0).count() as u64 - 1
    );
}

#[tokio::test(start_paused = true)]
async fn a_flush_does_not_wait_for_a_key_index_without_memory() {
    let deployment = Deployment::start_empty(RowId::from, |config| {
        configure_node(config);
        config.segments.memory_bytes = 64 << 10;
    })
    .await;
    deployment.write_and_index(create_upsert(0..ROW_COUNT)).await;
    let initial_count = deployment.get_counter("pagevec_key_lookups_total");
    let write = WriteRequest { deletes: vec![RowId::from(ROW_COUNT / 2)], ..WriteRequest::default() };
    deployment.write_and_index(write).await;
    let lookup_count = deployment.get_counter("pagevec_key_lookups_total") - initial_count;
    assert!((1..=6).contains(&lookup_count), "{lookup_count} lookups");
    assert!(deployment.get_counter("pagevec_key_index_loads_refused_total") > 0);
    assert_eq!(deployment.count_rows(None).await, ROW_COUNT - 1);
}

/// Exports the matches of `filter`. Returns their number, and the bytes and the requests that the parts have read.
async fn measure_export(deployment: &Deployment, filter: Option<Filter>) -> [u64; 3] {
    let count_reads = || {
        ["requested_bytes", "requests"].map(|name| {
            deployment.get_counter(&format!(
                r#"pagevec_store_{name}_total{{operation="get",priority="background"}}"#
            ))
        })
    };
    let node = &deployment.nodes[0];
    let job_id = node.begin_export(&SCOPE).await.unwrap().job_id;
    let service = node.get_export_service();
    let selection = RowSelection { filter, ..RowSelection::default() };
    deployment.wait_until_settled().await;
    let [initial_bytes, initial_read_count] = count_reads();
    let description = service.describe_selection(NAME, job_id, &selection).await.unwrap();
    let mut row_count = 0;
    for index in 0..description.target.part_count {
        let part = PartId { side: VersionSide::Target, index };
        let (rows, _) = service.get_selection_part(NAME, job_id, &selection, part).await.unwrap();
        row_count += rows.len() as u64;
    }
    let [byte_count, read_count] = count_reads();
    node.finish_export(&SCOPE, job_id).await.unwrap();
    [row_count, byte_count - initial_bytes, read_count - initial_read_count]
}

#[tokio::test(start_paused = true)]
async fn an_export_of_a_key_reads_only_the_records_of_that_key() {
    let deployment = start_deployment().await;
    let [row_count, total_bytes, _] = measure_export(&deployment, None).await;
    assert_eq!(row_count, ROW_COUNT);
    let [row_count, byte_count, read_count] = measure_export(&deployment, Some(select_key(7))).await;
    assert_eq!(row_count, ROW_COUNT / 2 / KEY_COUNT);
    assert!(
        read_count == 1 && byte_count * ROW_COUNT <= 2 * total_bytes * row_count,
        "{read_count} reads of {byte_count} bytes"
    );
    let [row_count, byte_count, _] = measure_export(&deployment, Some(select_key(0))).await;
    assert!(
        byte_count * ROW_COUNT * 10 <= 12 * total_bytes * row_count,
        "{byte_count} of {total_bytes} bytes"
    );
    assert_eq!(measure_export(&deployment, Some(select_key(77))).await, [0; 3]);
}
