//! Small requests whose work is a product: rows times patch bytes, values times segments, or states times text.

use futures::future::join_all;

use super::*;
use crate::support::start_store;

const LIMIT_MIB: u64 = 256;

async fn upsert_rows(api: &Api, row_count: u64, schema: Json, create_row: impl Fn(u64) -> Json) -> Json {
    let rows = (0..row_count).map(|id| {
        let mut row = create_row(id);
        (row["id"], row["vector"]) = (id.into(), json!([1, id]));
        row
    });
    let write = json!({"upsert_rows": Vec::from_iter(rows), "schema": schema});
    api.post_body("docs", write).await.expect_success()["index_version"].take()
}

async fn patch_by_filter(api: &Api, filter: Json, patch: Json) -> Reply {
    api.post_body("docs", json!({"patch_by_filter": {"filters": filter, "patch": patch}})).await
}

async fn count_groups(api: &Api, group_by: Json) -> Json {
    let query = json!({"aggregate_by": {"rows": ["Count"]}, "group_by": group_by});
    api.post_body("docs/query", query).await.expect_success()["aggregation_groups"].take()
}

async fn count_matches(api: &Api, namespace: &str, filter: Json) -> Reply {
    api.post_body(
        &format!("{namespace}/query"),
        json!({"aggregate_by": {"count": ["Count"]}, "filters": filter}),
    )
    .await
}

/// Returns the sum of the counter `name` over all labels.
async fn read_metric(api: &Api, name: &str) -> u64 {
    let text = api.create_request(Method::GET, "/metrics").send().await.unwrap().text().await.unwrap();
    let lines = text.lines().filter(|line| line.starts_with(name));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

#[tokio::test]
async fn groups_and_orders_do_not_copy_a_patch_for_each_row() {
    let store = start_store();
    let node = start_node(&store, "query", 128, &[]).await;
    let api = &node.api;
    upsert_rows(api, 10_000, json!({}), |id| json!({"matter": id % 2, "readers": [0]})).await;
    let patch = json!({"readers": Vec::from_iter(1..=600), "title": "t".repeat(4000)});
    patch_by_filter(api, json!(["id", "Gte", 2]), patch).await.expect_success();
    api.post_body("docs", json!({"patch_rows": [{"id": 3, "matter": 0}]})).await.expect_success();
    let workload = async {
        let create_group = |matter, reader| json!({"matter": matter, "reader": reader, "rows": if reader == 0 { 1 } else { 5000 - 2 * matter }});
        let expected = (0..2).flat_map(|matter| (0..=600).map(move |reader| create_group(matter, reader)));
        let groups = count_groups(api, json!(["matter", {"reader": ["ForEachUnique", "readers"]}])).await;
        assert_eq!(groups, Json::from_iter(expected));
        let query = json!({"rank_by": ["title", "desc"], "top_k": 3});
        let rows = api.post_body("docs/query", query).await.expect_success()["rows"].take();
        assert!(rows.as_array().unwrap().iter().all(|row| row["id"].as_u64() >= Some(2)), "{rows}");
    };
    enforce_memory_limit(&[&node], LIMIT_MIB, workload).await;
}

#[tokio::test]
async fn groups_do_not_fetch_the_arrays_that_a_patch_replaces() {
    let store = start_store();
    let writer = start_node(&store, "query", 1024, &[]).await;
    for first_id in (0..12_000).step_by(2000) {
        let labels = join_items(1000, |index| index.to_string());
        let format_row = |id| format!(r#"{{"id":{},"vector":[1,2],"labels":[{labels}]}}"#, first_id + id);
        let write = format!(r#"{{"upsert_rows":[{}]}}"#, join_items(2000, format_row));
        writer.api.post_body("docs", write).await.expect_success();
    }
    patch_by_filter(&writer.api, json!(["id", "Gte", 0]), json!({"labels": [7]})).await.expect_success();
    let node = start_node(&store, "query", 512, &[]).await;
    let workload = async {
        let groups = count_groups(&node.api, json!([{"label": ["ForEachUnique", "labels"]}])).await;
        assert_eq!(groups, json!([{"label": 7, "rows": 12_000}]));
    };
    enforce_memory_limit(&[&node], LIMIT_MIB, workload).await;
}

#[tokio::test]
async fn concurrent_filters_on_distinct_patches_wait_for_memory() {
    let store = start_store();
    let node = start_node(&store, "query", 128, &["--request-memory", "64MiB"]).await;
    let format_id = |index: u64| format!("{index:0500}");
    let rows = (0..6000).map(|index| json!({"id": format_id(index), "vector": [1, index], "score": 0}));
    node.api.post_body("docs", json!({"upsert_rows": Json::from_iter(rows)})).await.expect_success();
    let patches = (0..6000).map(|index| json!({"id": format_id(index), "score": index}));
    node.api.post_body("docs", json!({"patch_rows": Json::from_iter(patches)})).await.expect_success();
    let check_count = async |min_score: u64| {
        let reply = count_matches(&node.api, "docs", json!(["score", "Gte", min_score])).await;
        assert!(reply.status == 429 || reply.body["aggregations"]["count"] == 6000 - min_score, "{reply:?}");
        reply.status
    };
    let workload = async { assert!(join_all((0..150).map(check_count)).await.contains(&200)) };
    enforce_memory_limit(&[&node], LIMIT_MIB, workload).await;
}

#[tokio::test]
async fn filter_patch_is_limited_by_its_rows_times_its_bytes() {
    let store = start_store();
    let node = start_node(&store, "query", 128, &[]).await;
    let schema = json!({"note": {"type": "string", "filterable": false}});
    upsert_rows(&node.api, 3000, schema, |_| json!({"revision": 1})).await;
    let patch =
        json!({"filters": ["revision", "Eq", 1], "patch": {"revision": 2, "note": "x".repeat(900_000)}});
    let reply = node.api.post_body("docs", json!({"patch_by_filter": patch})).await;
    reply.expect_error(400, "invalid_input", "at most 1193 with these 900020 bytes");
    let write = json!({"patch_by_filter": patch, "patch_by_filter_allow_partial": true});
    let response = node.api.post_body("docs", &write).await.expect_success();
    assert_eq!((&response["rows_patched"], &response["rows_remaining"]), (&json!(1193), &json!(true)));
    // The second step passes the limit of the log, so the third waits for a flush.
    node.api.post_body("docs", &write).await.expect_success();
    node.api.post_body("docs", &write).await.expect_error(429, "write_backlog", "bytes of patches");
}

#[tokio::test]
async fn condition_with_distinct_values_takes_few_subqueries() {
    const ROW_COUNT: u64 = 6000;
    let store = start_store();
    let node = start_node(&store, "query", 256, &[]).await;
    let indexer = start_node(&store, "indexer", 256, &[]).await;
    let api = &node.api;
    let create_row = |id: u64| json!({"revision": (!id.is_multiple_of(11)).then_some(id), "matter": id % 7});
    let version = upsert_rows(api, ROW_COUNT, json!({}), create_row).await;
    wait_for_flush(api, &version).await;
    drop(indexer);
    patch_by_filter(api, json!(["id", "Lt", 100]), json!({"revision": 50})).await.expect_success();
    let get_revision = |id: u64| match id {
        0..100 => Some(50),
        100..200 => Some(150),
        _ => (!id.is_multiple_of(11)).then_some(id),
    };
    let get_new_revision = |id: u64| id + id % 3;
    let patches =
        (0..ROW_COUNT + 10).map(|id| json!({"id": id, "revision": get_new_revision(id), "is_new": true}));
    let write = json!({
        "patch_by_filter": {"filters": ["And", [["id", "Gte", 100], ["id", "Lt", 200]]], "patch": {"revision": 150}},
        "patch_rows": Json::from_iter(patches),
        "patch_condition": ["And", [["Not", ["matter", "Eq", 3]], ["revision", "Lt", {"$ref_new": "revision"}]]],
    });
    let initial_count = read_metric(api, "pagevec_subqueries_served_total").await;
    api.post_body("docs", write).await.expect_success();
    let subquery_count = read_metric(api, "pagevec_subqueries_served_total").await - initial_count;
    assert!(subquery_count <= 20, "{subquery_count} subqueries");
    let query = json!({"rank_by": ["id", "asc"], "top_k": ROW_COUNT, "filters": ["is_new", "Eq", true]});
    let rows = api.post_body("docs/query", query).await.expect_success()["rows"].take();
    let expected = (0..ROW_COUNT).filter(|&id| id % 7 != 3 && get_revision(id) < Some(get_new_revision(id)));
    assert!(rows.as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap()).eq(expected));
}

#[tokio::test]
async fn condition_with_distinct_arrays_takes_few_subqueries() {
    const ROW_COUNT: u64 = 4000;
    let store = start_store();
    let node = start_node(&store, "query", 256, &[]).await;
    let indexer = start_node(&store, "indexer", 256, &[]).await;
    let api = &node.api;
    let create_readers = |id: u64| match id % 5 {
        0 => None,
        1 => Some(Vec::new()),
        2 => Some(vec![id]),
        _ => Some(vec![id + 2, id, id + 2]),
    };
    let create_row = |id: u64| json!({"readers": create_readers(id), "owner": id});
    let version = upsert_rows(api, ROW_COUNT, json!({"readers": "[]int", "owner": "int"}), create_row).await;
    wait_for_flush(api, &version).await;
    drop(indexer);
    patch_by_filter(api, json!(["id", "Lt", 100]), json!({"readers": [50, 51]})).await.expect_success();
    let get_readers = |id: u64| if id < 100 { Some(vec![50, 51]) } else { create_readers(id) };
    let get_new_readers = |id: u64| (!id.is_multiple_of(13)).then(|| vec![ROW_COUNT + 9, id + id % 3]);
    let patches = (0..ROW_COUNT).map(|id| json!({"id": id, "readers": get_new_readers(id), "is_new": true}));
    let operand = json!({"$ref_new": "readers"});
    let write = json!({
        "patch_rows": Json::from_iter(patches),
        "patch_condition": ["Or", [["readers", "NotContainsAny", operand], ["owner", "In", operand]]],
    });
    let initial_count = read_metric(api, "pagevec_subqueries_served_total").await;
    api.post_body("docs", write).await.expect_success();
    let subquery_count = read_metric(api, "pagevec_subqueries_served_total").await - initial_count;
    assert!(subquery_count <= 20, "{subquery_count} subqueries");
    let query = json!({"rank_by": ["id", "asc"], "top_k": ROW_COUNT, "filters": ["is_new", "Eq", true]});
    let rows = api.post_body("docs/query", query).await.expect_success()["rows"].take();
    let expected = (0..ROW_COUNT).filter(|&id| {
        let new_readers = get_new_readers(id).unwrap_or_default();
        !get_readers(id).iter().flatten().any(|reader| new_readers.contains(reader))
            || new_readers.contains(&id)
    });
    assert!(rows.as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap()).eq(expected));
}

#[tokio::test]
async fn delete_filters_during_an_import_are_evaluated_in_batches() {
    let store = start_store();
    let node = start_node(&store, "query", 128, &[]).await;
    upsert_rows(&node.api, 1, json!({}), |_| json!({"document": 0})).await;
    let format_row = |index| format!(r#"{{"id":{0},"vector":[1,{0}],"document":{0}}}"#, index + 1);
    let path =
        commit_import(&node.api, [format!(r#""upsert_rows":[{}]"#, join_items(300, format_row))]).await;
    for document in 1..=100 {
        let values = join_items(65_000, |index| (1000 + index).to_string());
        let write = format!(r#"{{"delete_by_filter":["document","In",[{values},{document}]]}}"#);
        node.api.post_body("docs", write).await.expect_success();
    }
    let indexer = start_node(&store, "indexer", 128, &[]).await;
    enforce_memory_limit(&[&node, &indexer], LIMIT_MIB, wait_for_import(&node.api, &path)).await;
    assert_eq!(get_row_count(&node.api).await, 201);
}

#[tokio::test]
async fn costly_pattern_shares_its_thread_with_other_namespaces() {
    let store = start_store();
    let node = start_node(&store, "query", 256, &["--threads", "1", "--query-timeout", "30s"]).await;
    let (api, schema) = (&node.api, json!({"text": {"type": "string", "regex": true}}));
    upsert_rows(api, 4000, schema.clone(), |_| json!({"text": "the lessor’s notice terminal ".repeat(30)}))
        .await;
    let write =
        json!({"upsert_rows": [{"id": 1, "vector": [1, 2], "text": "late payment"}], "schema": schema});
    api.post_body("other", write).await.expect_success();
    let count_other_rows = async {
        for _ in 0..3 {
            let response =
                count_matches(api, "other", json!(["text", "Regex", "pay"])).await.expect_success();
            assert_eq!(response["aggregations"]["count"], 1);
        }
    };
    tokio::select! {
        biased;
        reply = count_matches(api, "docs", json!(["text", "Regex", r"(?is)\w+.{0,20}\bterminal\b\d"])) => {
            panic!("the other namespace has waited for {reply:?}")
        }
        () = count_other_rows => {}
    }
}

#[tokio::test]
async fn patch_of_large_text_rows_reads_no_record() {
    const NOTE_BYTES: usize = 300_000;
    let store = start_store();
    let node = start_node(&store, "query", 128, &[]).await;
    let schema = json!({"note": {"type": "string", "filterable": false}});
    upsert_rows(&node.api, 20, schema, |id| json!({"note": "x".repeat(NOTE_BYTES), "page": id})).await;
    let count_store_bytes = || read_metric(&node.api, "pagevec_store_requested_bytes_total");
    let initial_bytes = count_store_bytes().await;
    let reply = patch_by_filter(&node.api, json!(["page", "Gte", 0]), json!({"is_reviewed": true})).await;
    assert_eq!(reply.expect_success()["rows_patched"], 20);
    assert!(count_store_bytes().await - initial_bytes < NOTE_BYTES as u64);
    let reply =
        patch_by_filter(&node.api, json!(["page", "Eq", 0]), json!({"pages": vec![1; 100_000]})).await;
    reply.expect_error(400, "invalid_input", "the attributes would have");
}

#[tokio::test]
async fn bulk_delete_during_imports_builds_one_write_set_at_a_time() {
    let store = start_store();
    let node = start_node(&store, "query", 512, &[]).await;
    let version = upsert_rows(&node.api, 1, json!({}), |_| json!({})).await;
    for id in 1..=12 {
        commit_import(&node.api, [format!(r#""upsert_rows":[{{"id":{id},"vector":[1,{id}]}}]"#)]).await;
    }
    let deletes = Vec::from_iter(12..500_000);
    node.api.post_body("docs", json!({"deletes": deletes})).await.expect_success();
    // The imports wait for the flush of the upsert, which also has the delete.
    let indexer = start_node(&store, "indexer", 128, &[]).await;
    enforce_memory_limit(&[&indexer], LIMIT_MIB, wait_for_flush(&node.api, &version)).await;
}
