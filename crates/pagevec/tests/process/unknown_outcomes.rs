//! Writes that are committed although the store or the client sees a failure.

use reqwest::Method;
use serde_json::json;

use crate::support::{Node, Reply, create_serve_command, start_store};

#[tokio::test]
async fn affected_ids_are_complete_when_a_receipt_proves_the_commit() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    for id in 1..=5 {
        node.api.upsert_row("docs", id).await.expect_success();
    }
    store.configure(|settings| {
        settings.applied_error_rate = 1.0;
        settings.fault_key_substring = "docs!".to_owned();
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
    node.api.upsert_row("docs", 1).await.expect_success();
    let send_attempt = async |node: &Node, retry_count: u32| {
        let request = node.api.create_request(Method::POST, "/v2/namespaces/docs");
        let body = json!({"deletes": [1], "create_namespace": false}).to_string();
        Reply::receive(request.header("x-stainless-retry-count", retry_count).body(body)).await
    };
    send_attempt(&node, 0).await.expect_success();
    { node }.child.kill().await.unwrap();
    // The next node has never read this head, so it cannot know which records it has.
    store.configure(|settings| {
        (settings.error_rate, settings.fault_key_substring) = (1.0, "heads/".to_owned())
    });
    let node = Node::spawn(&mut create_serve_command(&store, &["--role", "query"])).await;
    let (first, retry) = tokio::join!(send_attempt(&node, 0), send_attempt(&node, 1));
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
        (Method::DELETE, "/v1/namespaces/docs/snapshots/hold?version=1", "", 404, "outcome_unknown"),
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

#[tokio::test]
async fn a_repeated_key_returns_the_first_result_of_each_step_of_a_job() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    let send_keyed = async |method: Method, suffix: &str, body: &'static str| {
        let request = node.api.create_request(method, &format!("/v1/namespaces/docs/{suffix}"));
        Reply::receive(request.header("idempotency-key", suffix).body(body)).await.expect_success()
    };
    let mut responses = Vec::new();
    for _ in 0..2 {
        let import_id = send_keyed(Method::POST, "imports", "{}").await["import_id"].take();
        send_keyed(Method::POST, &format!("imports/{import_id}/commit"), r#"{"part_count": 0}"#).await;
        send_keyed(Method::DELETE, &format!("imports/{import_id}"), "").await;
        responses.push((import_id, send_keyed(Method::POST, "exports", "").await));
    }
    assert_eq!(responses[0], responses[1]);
    for (_, export) in responses {
        send_keyed(Method::DELETE, &format!("exports/{}", export["export_id"]), "").await;
    }
}

#[tokio::test]
async fn neither_a_backlog_nor_the_memory_of_a_node_gives_a_retry_a_definite_error() {
    let store = start_store();
    let flags = ["--role", "query", "--request-memory", "8MiB", "--memory", "8MiB"];
    let node = Node::start(&store, &flags).await;
    let send_retry = |path: &str, body: serde_json::Value| {
        let request = node.api.create_request(Method::POST, path).header("x-stainless-retry-count", 1);
        Reply::receive(request.body(body.to_string()))
    };
    let import_id =
        send_retry("/v1/namespaces/docs/imports", json!({})).await.expect_success()["import_id"].take();
    let part = json!({"upsert_rows": [{"id": 2, "vector": [1, 2]}, {"id": 3, "vector": [1, 2], "year": 1}]});
    let request =
        node.api.create_request(Method::PUT, &format!("/v1/namespaces/docs/imports/{import_id}/parts/0"));
    Reply::receive(request.body(part.to_string())).await.expect_success();
    send_retry(&format!("/v1/namespaces/docs/imports/{import_id}/commit"), json!({"part_count": 1}))
        .await
        .expect_success();
    for (body, status, cause) in [
        (json!({"delete_by_filter": ["year", "Lt", 2000]}), 429, "write_backlog"),
        (json!({"deletes": Vec::from_iter(0..400_000)}), 400, "invalid_input"),
    ] {
        send_retry("/v2/namespaces/docs", body).await.expect_error(status, "outcome_unknown", cause);
    }
}

#[tokio::test]
async fn a_node_can_require_a_key_for_each_request_whose_repetition_has_an_effect() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query", "--require-idempotency-key"]).await;
    for (method, path, body) in [
        (Method::POST, "/v2/namespaces/imports", r#"{"upsert_rows": [{"id": 1, "vector": [1, 2]}]}"#),
        (Method::POST, "/v1/namespaces/imports/schema", r#"{"matter": "string"}"#),
        (Method::POST, "/v1/namespaces/imports/snapshots", r#"{"name": "hold"}"#),
        (Method::POST, "/v1/namespaces/imports/snapshots/hold/restore", ""),
        (Method::DELETE, "/v1/namespaces/imports/snapshots/hold", ""),
        (Method::POST, "/v1/namespaces/imports/purge", ""),
        (Method::DELETE, "/v2/namespaces/imports", ""),
    ] {
        let create_request = || node.api.create_request(method.clone(), path).body(body);
        Reply::receive(create_request()).await.expect_error(
            400,
            "invalid_input",
            "--require-idempotency-key",
        );
        Reply::receive(create_request().header("idempotency-key", format!("{method}{path}")))
            .await
            .expect_success();
    }
    let request = node.api.create_request(Method::POST, "/v1/namespaces/docs/imports");
    Reply::receive(request.body("{}")).await.expect_success();
}
