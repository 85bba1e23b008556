//! Indexers stay within twice their `--memory`, which by default is the memory of the machine.

use pagevec_dataset::npy::encode_rows;

use super::*;
use crate::support::{create_command, start_store};

const MEMORY_MIB: u64 = 160;

#[tokio::test]
async fn a_flush_is_sized_by_the_decoded_rows() {
    let store = start_store();
    let query_node = start_node(&store, "query", 4096, &[]).await;
    let api = &query_node.api;
    // One log object, whose rows alone exceed the limit.
    let reply = api.post_body("docs", format!("{{{}}}", format_array_rows(0, 11_000))).await.expect_success();
    let indexer = start_node(&store, "indexer", MEMORY_MIB, &[]).await;
    enforce_memory_limit(&[&indexer], 2 * MEMORY_MIB, wait_for_flush(api, &reply["index_version"])).await;
    assert_eq!(get_row_count(api).await, 11_000);
}

#[tokio::test]
async fn an_import_is_sized_by_the_decoded_rows() {
    let store = start_store();
    let query_node = start_node(&store, "query", 4096, &[]).await;
    let api = &query_node.api;
    // The second part replaces rows of two sections of the first.
    let path = commit_import(api, [format_array_rows(0, 11_000), format_array_rows(5_400, 200)]).await;
    let indexer = start_node(&store, "indexer", MEMORY_MIB, &[]).await;
    enforce_memory_limit(&[&indexer], 2 * MEMORY_MIB, wait_for_import(api, &path)).await;
    assert_eq!(get_row_count(api).await, 11_000);
    let lookup = json!({"limit": 400, "filters": ["id", "Gte", 5_300]});
    let expected: Json = (5_300..5_700).map(|id| json!({"id": id})).collect();
    assert_eq!(api.post_body("docs/query", lookup).await.expect_success()["rows"], expected);
}

#[tokio::test]
async fn an_import_resumes_on_a_smaller_indexer() {
    let store = start_store();
    let query_node = start_node(&store, "query", 4096, &[]).await;
    let api = &query_node.api;
    let path = commit_import(api, (0..12).map(|index| format_array_rows(index * 900, 900))).await;
    let mut large_indexer = start_node(&store, "indexer", 8192, &["--threads", "1"]).await;
    wait_until("the plan is stored", async || {
        api.get_path(&path).await.body["progress"]["partitioned_row_count"].as_u64() > Some(0)
    })
    .await;
    large_indexer.child.kill().await.unwrap();
    assert_eq!(api.get_path(&path).await.body["state"], "building");
    let indexer = start_node(&store, "indexer", MEMORY_MIB, &[]).await;
    enforce_memory_limit(&[&indexer], 2 * MEMORY_MIB, wait_for_import(api, &path)).await;
    assert_eq!(get_row_count(api).await, 12 * 900);
}

#[tokio::test]
async fn an_import_reads_long_ids_in_bounded_groups() {
    let store = start_store();
    let query_node = start_node(&store, "query", 4096, &[]).await;
    let api = &query_node.api;
    // All parts have the same ids, so that the build is short.
    let rows = join_items(20_000, |id| format!(r#"{{"id":"{id:0512}","vector":{}}}"#, format_vector(id, 8)));
    let path = commit_import(api, std::iter::repeat_n(format!(r#""upsert_rows":[{rows}]"#), 32)).await;
    let indexer = start_node(&store, "indexer", MEMORY_MIB, &[]).await;
    enforce_memory_limit(&[&indexer], 2 * MEMORY_MIB, wait_for_import(api, &path)).await;
    assert_eq!(get_row_count(api).await, 20_000);
}

#[tokio::test]
async fn the_concurrent_parts_of_an_import_command_fit_the_memory_of_the_indexer() {
    const INDEXER_MIB: u64 = 32;
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let _indexer = start_node(&store, "indexer", INDEXER_MIB, &[]).await;
    let query_node = start_node(&store, "query", 1024, &[]).await;
    let (path, content) = (directory.path().join("rows.npy"), encode_rows(&vec![1.0_f32; 768 * 10_000], 768));
    std::fs::write(&path, &content).unwrap();
    // The indexer holds each part until it is stored.
    store.configure(|settings| settings.added_latency_ms = 200);
    let mut command = create_command();
    command.args(["import", "--url", &query_node.api.url, "--namespace", "docs", "--part-size", "3000000"]);
    let _child = command.arg(path).kill_on_drop(true).spawn().unwrap();
    let mut peak_bytes = 0;
    wait_until("the parts are stored", async || {
        let nodes = query_node.api.get_path("/v1/nodes").await.expect_success()["nodes"].take();
        let sizes =
            nodes.as_array().unwrap().iter().map(|node| node["memory_pool_used_bytes"].as_u64().unwrap());
        peak_bytes = sizes.fold(peak_bytes, u64::max);
        store.get_stats().total.write_bytes >= content.len() as u64
    })
    .await;
    assert!((1..=INDEXER_MIB << 20).contains(&peak_bytes), "the parts have reserved {peak_bytes} bytes");
}
