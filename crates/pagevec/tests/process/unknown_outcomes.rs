//! Writes that are committed although the store or the client sees a failure.

use reqwest::Method;
use serde_json::json;

use crate::support::{Node, Reply, start_store};

#[tokio::test]
async fn affected_ids_are_complete_when_a_receipt_proves_the_commit() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    for id in 1..=5 {
        node.api.upsert_row("docs", id).await.expect_success();
    }
    store.configure(|settings| {
        settings.applied_error_rate = 1.0;
        settings.fault_key_substring = "heads/".to_owned();
    });
    for (body, expected_ids) in [
        (
            json!({"deletes": [4], "delete_by_filter": ["id", "Lte", 2], "return_affected_ids": true}),
            json!([1, 2, 4]),
        ),
        (json!({"deletes": [5], "return_affected_ids": true}), json!([5])),
    ] {
        assert_eq!(node.api.post_body("docs", body).await.expect_success()["deleted_ids"], expected_ids);
    }
}

#[tokio::test]
async fn a_retry_that_cannot_look_for_its_first_attempt_denies_no_effect() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    let send_attempt = async |retry_count: u32| {
        let request = node.api.create_request(Method::POST, "/v2/namespaces/docs");
        let body = json!({"deletes": [1], "create_namespace": false}).to_string();
        Reply::receive(request.header("x-stainless-retry-count", retry_count).body(body)).await
    };
    // The node has never read this head, so it cannot know which records it has.
    store.configure(|settings| {
        (settings.error_rate, settings.fault_key_substring) = (1.0, "heads/".to_owned())
    });
    let (first, retry) = tokio::join!(send_attempt(0), send_attempt(1));
    assert!(first.status == 503 && first.body["code"] != "outcome_unknown", "{first:?}");
    retry.expect_error(503, "outcome_unknown", "an earlier attempt may have taken effect");
    assert!(retry.headers.contains_key("retry-after"));
}

#[tokio::test]
async fn only_its_bytes_give_a_retry_a_definite_error_on_any_mutating_route() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    for (method, path, body, status, code) in [
        (Method::POST, "/v2/namespaces/docs", r#"{"deletes": [1]}"#, 404, "outcome_unknown"),
        (Method::DELETE, "/v2/namespaces/docs", "", 404, "outcome_unknown"),
        (Method::POST, "/v1/namespaces/docs/schema", r#"{"matter": "string"}"#, 404, "outcome_unknown"),
        (Method::POST, "/v1/namespaces/docs/snapshots", r#"{"name": "hold"}"#, 404, "outcome_unknown"),
        (Method::DELETE, "/v1/namespaces/docs/snapshots/hold", "", 404, "outcome_unknown"),
        (Method::POST, "/v1/namespaces/docs/snapshots/hold/restore", "", 404, "outcome_unknown"),
        (Method::POST, "/v1/namespaces/docs/purge", "", 404, "outcome_unknown"),
        (Method::POST, "/v1/namespaces/docs/exports", "", 404, "outcome_unknown"),
        (
            Method::POST,
            "/v1/namespaces/docs/imports/1/commit",
            r#"{"part_count": 0}"#,
            404,
            "outcome_unknown",
        ),
        (Method::DELETE, "/v1/namespaces/docs/imports/1", "", 404, "outcome_unknown"),
        (Method::POST, "/v2/namespaces/docs", "{", 400, "malformed_json"),
        (Method::POST, "/v2/namespaces/docs/query", r#"{"top_k": 1}"#, 404, "namespace_not_found"),
        (Method::GET, "/v1/namespaces/docs/exports/1/parts/0", "", 404, "job_not_found"),
    ] {
        let request = node.api.create_request(method, path).header("x-stainless-retry-count", 1);
        Reply::receive(request.body(body)).await.expect_error(status, code, "");
    }
}
