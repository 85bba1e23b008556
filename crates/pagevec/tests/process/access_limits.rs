//! Known issues of keys, audit records and keyless repetitions. Each test is expected to fail.

use reqwest::Method;
use serde_json::json;

use crate::access::{KeyedNode, create_entry};
use crate::support::{Node, Reply, start_store, wait_until};

#[tokio::test]
#[should_panic(expected = "the repetition has restored the deleted row")]
async fn a_keyless_write_that_a_proxy_repeats_undoes_no_later_write() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    node.api.post_body("docs", json!({"deletes": [1]})).await.expect_success();
    node.api.upsert_row("docs", 1).await;
    let response = node.api.count_rows("docs").await.expect_success();
    assert_eq!(response["aggregations"]["count"], 0, "the repetition has restored the deleted row");
}

#[tokio::test]
#[should_panic(expected = "the repetition has deleted the new namespace")]
async fn a_deletion_that_the_asynchronous_sdk_repeats_keeps_a_new_namespace() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    for id in [1, 2] {
        node.api.upsert_row("docs", id).await.expect_success();
        let request = node.api.create_request(Method::DELETE, "/v2/namespaces/docs");
        Reply::receive(
            request.header("x-stainless-async", "async:asyncio").header("x-stainless-retry-count", 0),
        )
        .await;
    }
    assert_ne!(node.api.count_rows("docs").await.status, 404, "the repetition has deleted the new namespace");
}

#[tokio::test]
#[should_panic(expected = "the response reveals the write of a hidden row")]
async fn a_filtered_key_does_not_observe_the_writes_of_other_rows() {
    let entry = create_entry("counsel", json!({"actions": ["query"], "filters": ["id", "Eq", 1]}));
    let node = KeyedNode::start(json!([entry]), &["--role", "query"]).await;
    let client = node.create_client("counsel");
    node.admin.upsert_row("docs", 1).await.expect_success();
    let first = client.count_rows("docs").await.expect_success();
    node.admin.upsert_row("docs", 2).await.expect_success();
    let second = client.count_rows("docs").await.expect_success();
    assert_eq!(
        first["index_version"], second["index_version"],
        "the response reveals the write of a hidden row"
    );
}

#[tokio::test]
#[should_panic(expected = "an audit record has the id of the purged row")]
async fn a_purge_erases_an_id_from_the_audit_records() {
    let entries = json!([create_entry("reader", json!({"access": "read-only"}))]);
    let node = KeyedNode::start(entries, &["--audit-level", "request-response"]).await;
    let write = json!({"upsert_rows": [{"id": "privileged-17", "vector": [1, 2]}]});
    node.admin.post_body("docs", write).await.expect_success();
    node.admin.post_body("docs/query", json!({"top_k": 1})).await.expect_success();
    node.admin.post_body("docs", json!({"deletes": ["privileged-17"]})).await.expect_success();
    let path = "/v1/namespaces/docs/purge";
    Reply::receive(node.admin.create_request(Method::POST, path)).await.expect_success();
    wait_until("the purge is complete", async || {
        !node.admin.get_path(path).await.body["finish_time"].is_null()
    })
    .await;
    assert!(!node.read_log().contains("privileged-17"), "an audit record has the id of the purged row");
}
