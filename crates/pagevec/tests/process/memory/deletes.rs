//! Bulk deletes that are not indexed yet.

use futures::future::join_all;

use super::*;
use crate::support::start_store;

#[tokio::test]
async fn concurrent_counts_share_the_ids_of_the_log() {
    let store = start_store();
    let nodes = join_all([0, 1].map(|_| start_node(&store, "query", 192, &[]))).await;
    let (api, indexer) = (&nodes[0].api, start_node(&store, "indexer", 512, &[]).await);
    let rows = join_items(30_000, |id| format!(r#"{{"id":{id},"vector":{}}}"#, format_vector(id, 8)));
    wait_for_import(api, &commit_import(api, [format!(r#""upsert_rows":[{rows}]"#)]).await).await;
    drop(indexer);
    let workload = async {
        let deletes: Vec<u64> = (0..700_000).map(|index| 3 * index).collect();
        api.post_body("docs", json!({"deletes": deletes})).await.expect_success();
        assert_eq!(join_all((0..100).map(|_| get_row_count(api))).await, [20_000; 100]);
    };
    enforce_memory_limit(&[&nodes[0], &nodes[1]], 2 * 192, workload).await;
}

#[tokio::test]
async fn a_bulk_delete_of_long_ids_blocks_no_request() {
    const ROW_COUNT: u64 = 240_000;
    const PART_ROW_COUNT: u64 = 10_000;
    let store = start_store();
    let nodes = join_all([0, 1].map(|_| start_node(&store, "query", 32, &[]))).await;
    let (api, indexer) = (&nodes[0].api, start_node(&store, "indexer", 2048, &["--threads", "8"]).await);
    let format_id = |index: u64| format!("{index:0500}");
    let format_row = |index| {
        let (id, vector) = (format_id(index), format_vector(index, 8));
        format!(r#"{{"id":"{id}","vector":{vector},"remainder":{}}}"#, index % 8)
    };
    let format_part = |first_index| {
        format!(r#""upsert_rows":[{}]"#, join_items(PART_ROW_COUNT, |index| format_row(first_index + index)))
    };
    let parts = (0..ROW_COUNT).step_by(PART_ROW_COUNT as usize).map(format_part);
    let import = async { wait_for_import(api, &commit_import(api, parts).await).await };
    enforce_memory_limit(&[&nodes[0], &nodes[1]], 320, import).await;
    drop(indexer);

    let upsert_row = async |index| {
        let body = format!(r#"{{"upsert_rows":[{}]}}"#, format_row(index));
        api.post_body("docs", body).await.expect_success()["index_version"].take()
    };
    let check_rows = async || {
        assert_eq!(get_row_count(api).await, ROW_COUNT / 8 + 2);
        let rows = api.post_body("docs/query", json!({"limit": 5})).await.expect_success()["rows"].take();
        assert_eq!(rows, json!([0, 2, 3, 8, 16].map(|index| json!({"id": format_id(index)}))));
        let search = format!(r#"{{"rank_by":["vector","ANN",{}],"top_k":20}}"#, format_vector(1, 8));
        let rows = api.post_body("docs/query", search).await.expect_success()["rows"].take();
        let indexes =
            rows.as_array().unwrap().iter().map(|row| row["id"].as_str().unwrap().parse::<u64>().unwrap());
        assert_eq!(indexes.filter(|index| index % 8 == 0 || [2, 3].contains(index)).count(), 20);
    };
    let workload = async {
        // The rows 1, 2 and 3 are written before, with and after the delete.
        upsert_row(1).await;
        let body =
            format!(r#"{{"delete_by_filter":["remainder","Gt",0],"upsert_rows":[{}]}}"#, format_row(2));
        assert_eq!(api.post_body("docs", body).await.expect_success()["rows_deleted"], ROW_COUNT / 8 * 7);
        let version = upsert_row(3).await;
        check_rows().await;
        let indexer = start_node(&store, "indexer", 128, &[]).await;
        enforce_memory_limit(&[&indexer], 2 * 128, wait_for_flush(api, &version)).await;
        check_rows().await;
    };
    // The deleted ids alone have 100 MiB.
    enforce_memory_limit(&[&nodes[0], &nodes[1]], 320, workload).await;
}

/// Deletes a million rows with one request, and flushes that on a small indexer. `format_id` returns JSON.
async fn check_largest_delete(format_id: fn(u64) -> String) {
    const DELETE_COUNT: u64 = 1_000_000;
    const PART_ROW_COUNT: u64 = 50_000;
    const MEMORY_MIB: u64 = 128;
    let store = start_store();
    let query_node = start_node(&store, "query", 4096, &[]).await;
    let (api, mut indexer) =
        (&query_node.api, start_node(&store, "indexer", 4096, &["--threads", "8"]).await);
    let format_row = |index| {
        let (id, vector) = (format_id(index), format_vector(index, 8));
        format!(r#"{{"id":{id},"vector":{vector},"remainder":{}}}"#, index % 21)
    };
    let format_part = |first_index| {
        format!(r#""upsert_rows":[{}]"#, join_items(PART_ROW_COUNT, |index| format_row(first_index + index)))
    };
    let parts = (0..=DELETE_COUNT).step_by(PART_ROW_COUNT as usize).map(format_part);
    wait_for_import(api, &commit_import(api, parts).await).await;
    send_signal(&indexer.child, Signal::TERM);
    indexer.child.wait().await.unwrap();

    let reply =
        api.post_body("docs", json!({"delete_by_filter": ["remainder", "Gt", 0]})).await.expect_success();
    assert_eq!(reply["rows_deleted"], DELETE_COUNT);
    let indexer = start_node(&store, "indexer", MEMORY_MIB, &[]).await;
    enforce_memory_limit(&[&indexer], 2 * MEMORY_MIB, wait_for_flush(api, &reply["index_version"])).await;
    // It reads the objects of the large indexer in several ranges each.
    let compaction = wait_until("the run is compacted", async || {
        let versions = api.get_path("/v1/namespaces/docs/versions").await.expect_success()["versions"].take();
        versions.as_array().unwrap().iter().any(|entry| entry["kind"] == "compaction")
    });
    enforce_memory_limit(&[&indexer], 2 * MEMORY_MIB, compaction).await;
    assert_eq!(get_row_count(api).await, PART_ROW_COUNT);
    let lookup = json!({"limit": 1, "filters": ["remainder", "Gt", 0]});
    assert_eq!(api.post_body("docs/query", lookup).await.expect_success()["rows"], json!([]));
}

#[tokio::test]
async fn a_small_indexer_flushes_a_million_deleted_integers() {
    check_largest_delete(|index| index.to_string()).await;
}

#[tokio::test]
async fn a_small_indexer_flushes_a_million_deleted_strings() {
    check_largest_delete(|index| format!(r#""{index:064}""#)).await;
}

#[tokio::test]
async fn a_small_indexer_flushes_named_deletes_of_long_ids() {
    const MEMORY_MIB: u64 = 96;
    let store = start_store();
    let query_node = start_node(&store, "query", 4096, &[]).await;
    let api = &query_node.api;
    let rows =
        join_items(2000, |index| format!(r#"{{"id":"{index:0512}","vector":{}}}"#, format_vector(index, 8)));
    let mut indexer = start_node(&store, "indexer", MEMORY_MIB, &[]).await;
    wait_for_import(api, &commit_import(api, [format!(r#""upsert_rows":[{rows}]"#)]).await).await;
    send_signal(&indexer.child, Signal::TERM);
    indexer.child.wait().await.unwrap();
    // They have 98 MiB.
    let ids = join_items(200_000, |index| format!(r#""{:0512}""#, 2 * index));
    let reply = api.post_body("docs", format!(r#"{{"deletes":[{ids}]}}"#)).await.expect_success();
    assert_eq!(get_row_count(api).await, 1000);
    let indexer = start_node(&store, "indexer", MEMORY_MIB, &[]).await;
    enforce_memory_limit(&[&indexer], 2 * MEMORY_MIB, wait_for_flush(api, &reply["index_version"])).await;
    assert_eq!(get_row_count(api).await, 1000);
}

#[tokio::test]
async fn a_filter_delete_during_an_import_transfers_no_id() {
    const ROW_COUNT: u64 = 240_000;
    const PART_ROW_COUNT: u64 = 6_000;
    const MEMORY_MIB: u64 = 64;
    let store = start_store();
    let node = start_node(&store, "query", MEMORY_MIB, &["--copies", "0"]).await;
    let format_row = |index| {
        format!(r#"{{"id":"{index:x<480}","vector":{},"matter":{}}}"#, format_vector(index, 4), index.min(1))
    };
    let format_part = |first_index| {
        format!(r#""upsert_rows":[{}]"#, join_items(PART_ROW_COUNT, |index| format_row(first_index + index)))
    };
    let path =
        commit_import(&node.api, (0..ROW_COUNT).step_by(PART_ROW_COUNT as usize).map(format_part)).await;
    node.api.post_body("docs", json!({"delete_by_filter": ["matter", "Eq", 1]})).await.expect_success();
    let indexer = start_node(&store, "indexer", MEMORY_MIB, &["--copies", "0"]).await;
    // A quarter of the ids that one filter may delete, and a quarter of the documented headroom.
    enforce_memory_limit(&[&node, &indexer], MEMORY_MIB + 256, wait_for_import(&node.api, &path)).await;
    assert_eq!(get_row_count(&node.api).await, 1);
}
