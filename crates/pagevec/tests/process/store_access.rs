//! Writes that the store refuses, and credentials that cannot be renewed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use axum::http::StatusCode;
use pagevec_store::{Settings, TestStore};
use rustix::process::Signal;
use serde_json::json;
use tempfile::NamedTempFile;

use crate::support::{Node, Reply, create_serve_command, send_signal, start_store};

/// Matches the keys of a head and of its copy.
const HEAD_AND_COPY: &str = "docs!";

/// Starts a node with one row, and then injects a fault for the keys that contain `key_substring`.
async fn start_with_fault(key_substring: &str, inject: fn(&mut Settings)) -> (TestStore, Node) {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    store.configure(|settings| {
        settings.fault_key_substring = key_substring.to_owned();
        inject(settings);
    });
    (store, node)
}

/// The refusal can be that of a gateway's repetition, whose first request arrives later.
#[tokio::test]
async fn a_refused_swap_is_undecided_and_names_its_cause() {
    let (store, node) = start_with_fault(HEAD_AND_COPY, |settings| settings.denied_write_rate = 1.0).await;
    let reply = node.api.post_body("docs", json!({"deletes": [1]})).await;
    reply.expect_error(500, "outcome_unknown", "AccessDenied");
    assert_eq!(store.get_stats().prefixes["test/head-copies/"].fault_count, 1);
    store.configure(|settings| *settings = Settings::new(settings.profile));
    node.api.upsert_row("docs", 2).await.expect_success();
    assert_eq!(node.api.count_rows("docs").await.expect_success()["aggregations"]["count"], 2);
}

#[tokio::test]
async fn a_denied_swap_whose_copy_was_stored_is_undecided_and_not_repeated() {
    let (store, mut node) = start_with_fault("heads/", |settings| settings.denied_write_rate = 1.0).await;
    node.api.upsert_row("docs", 2).await.expect_error(500, "outcome_unknown", "AccessDenied");
    node.api.upsert_row("docs", 3).await.expect_error(503, "store_unavailable", "AccessDenied");
    assert_eq!(store.get_stats().prefixes["test/heads/"].fault_count, 2);

    // The copy commits, so a definite error for row 2 would have been wrong. Reads need no write to the head.
    send_signal(&node.child, Signal::TERM);
    node.child.wait().await.unwrap();
    let node = Node::start(&store, &["--role", "query"]).await;
    let response = node.api.post_body("docs/query", json!({"rank_by": ["id", "asc"], "top_k": 3})).await;
    assert_eq!(response.expect_success()["rows"], json!([{"id": 1}, {"id": 2}]));
}

#[tokio::test]
async fn a_delete_whose_head_is_denied_stays_visible_and_its_key_gives_its_result() {
    let (store, mut node) = start_with_fault("heads/", |settings| settings.denied_write_rate = 1.0).await;
    let delete_row = async |node: &Node| {
        let request = node.api.create_request(reqwest::Method::POST, "/v2/namespaces/docs");
        let body = json!({"delete_by_filter": ["id", "Eq", 1]});
        Reply::receive(request.header("idempotency-key", "delete").json(&body)).await
    };
    let count_rows = async |node: &Node| {
        node.api.count_rows("docs").await.expect_success()["aggregations"]["count"].clone()
    };
    delete_row(&node).await.expect_error(500, "outcome_unknown", "AccessDenied");
    assert_eq!(count_rows(&node).await, 0);
    node.child.kill().await.unwrap();
    let node = Node::start(&store, &["--role", "query"]).await;
    assert_eq!(count_rows(&node).await, 0);

    store.configure(|settings| *settings = Settings::new(settings.profile));
    node.api.upsert_row("docs", 1).await.expect_success();
    let response = delete_row(&node).await.expect_success();
    assert_eq!((&response["index_version"], &response["rows_deleted"]), (&json!(2), &json!(1)));
    assert_eq!(count_rows(&node).await, 1);
}

#[tokio::test]
#[should_panic(expected = "the denied write has taken effect")]
async fn a_write_whose_head_is_denied_has_no_effect() {
    let (_store, node) = start_with_fault("heads/", |settings| settings.denied_write_rate = 1.0).await;
    node.api.upsert_row("docs", 2).await;
    let response = node.api.count_rows("docs").await.expect_success();
    assert_eq!(response["aggregations"]["count"], 1, "the denied write has taken effect");
}

#[tokio::test]
async fn an_unknown_outcome_names_the_last_error_of_the_store() {
    let check_cause = async |inject, cause| {
        let (_store, node) = start_with_fault(HEAD_AND_COPY, inject).await;
        node.api.upsert_row("docs", 2).await.expect_error(500, "outcome_unknown", cause);
    };
    let delay: fn(&mut Settings) =
        |settings| (settings.late_put_rate, settings.late_put_delay_ms) = (1.0, 600_000);
    // S3 also sends this 409 for a gateway's repetition of a request that is still in progress.
    let conflict: fn(&mut Settings) = |settings| settings.conflict_rate = 1.0;
    tokio::join!(check_cause(delay, "late_put_rate"), check_cause(conflict, "ConditionalRequestConflict"));
}

/// The credential is so near its expiry that `object_store` would renew it for every request.
#[tokio::test]
async fn a_failing_credential_service_fails_no_request() {
    let is_failing = Arc::new(AtomicBool::new(false));
    let serve_credential = {
        let is_failing = is_failing.clone();
        async move || {
            let expiration =
                humantime::format_rfc3339(SystemTime::now() + Duration::from_secs(290)).to_string();
            let body = json!({"AccessKeyId": "temporary", "SecretAccessKey": "dummy", "Token": "dummy", "Expiration": expiration});
            if is_failing.load(Ordering::SeqCst) {
                Err(StatusCode::INTERNAL_SERVER_ERROR)
            } else {
                Ok(body.to_string())
            }
        }
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(serve_credential)).into_future());

    let (store, token_file) = (start_store(), NamedTempFile::new().unwrap());
    let mut command = create_serve_command(&store, &["--ambient-credentials"]);
    command.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY");
    command.envs([("AWS_CONTAINER_CREDENTIALS_FULL_URI", &url), ("AWS_METADATA_ENDPOINT", &url)]);
    let node = Node::spawn(command.env("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.path())).await;
    is_failing.store(true, Ordering::SeqCst);
    // `object_store` reuses any credential for 100 ms.
    tokio::time::sleep(Duration::from_millis(200)).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    node.api.count_rows("docs").await.expect_success();
    assert_eq!(Vec::from_iter(store.get_stats().clients.into_keys()), ["temporary"]);
}
