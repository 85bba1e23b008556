//! Degraded states in `pagevec status` and in the metrics.

use pagevec_store::TestStore;
use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value as Json, json};

use crate::support::{Api, Node, Reply, create_command, send_signal, start_store, wait_until};

/// Waits until `pagevec status` has a warning with the text `expected`, or none at all. Returns its report.
async fn wait_for_warning(api: &Api, expected: Option<&str>) -> Json {
    let mut report = Json::Null;
    wait_until(&format!("the warning is {expected:?}"), async || {
        let output =
            create_command().args(["status", "--check", "--json", "--url", &api.url]).output().await.unwrap();
        report = serde_json::from_slice(&output.stdout).unwrap();
        let is_healthy = report["warnings"] == json!([]);
        assert_eq!(output.status.success(), is_healthy, "{report}");
        expected.map_or(is_healthy, |text| report["warnings"].to_string().contains(text))
    })
    .await;
    report
}

/// Returns the value of the gauge `name` for the namespace `docs`.
async fn fetch_gauge(api: &Api, name: &str) -> Option<f64> {
    let (metrics, prefix) =
        (api.get_path("/metrics").await.body, format!("{name}{{pagevec_namespace=\"docs\"}} "));
    metrics.as_str().unwrap().lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
}

#[tokio::test]
async fn status_and_metrics_follow_the_state_of_the_cluster() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    let api = &node.api;
    let wait_for_gauge = async |name: &str, predicate: fn(f64) -> bool| {
        wait_until(name, async || fetch_gauge(api, name).await.is_some_and(predicate)).await;
    };
    for id in 0..40 {
        api.upsert_row("docs", id).await.expect_success();
    }
    assert_eq!(fetch_gauge(api, "pagevec_log_fill_ratio").await, Some(40.0 / 768.0));
    assert_eq!(fetch_gauge(api, "pagevec_recall").await, None);
    wait_for_gauge("pagevec_backlog_age_seconds", |seconds| seconds > 0.0).await;
    let report = wait_for_warning(api, Some("there is no indexer")).await;
    assert!(report["nodes"][0]["process"]["resident_bytes"].as_u64() > Some(1 << 20), "{report}");
    assert!(create_command().args(["status", "--url", &api.url]).output().await.unwrap().status.success());

    let indexer = Node::start(&store, &["--role", "indexer", "--gc-grace", "0s"]).await;
    wait_for_gauge("pagevec_recall", |recall| recall >= 0.95).await;
    wait_for_gauge("pagevec_backlog_age_seconds", |seconds| seconds == 0.0).await;
    wait_for_warning(api, Some("a segment has 1 of 2 replicas")).await;
    let mut second_node = Node::start(&store, &["--role", "query"]).await;
    let ratio = wait_for_warning(api, None).await["capacity_used_ratio"].as_f64();
    assert!(ratio > Some(0.0));
    wait_until("the indexer reports the memory of the query nodes", async || {
        let reports = tokio::join!(wait_for_warning(api, None), wait_for_warning(&indexer.api, None));
        reports.0["capacity_used_ratio"] == reports.1["capacity_used_ratio"]
    })
    .await;
    send_signal(&second_node.child, Signal::STOP);
    wait_for_warning(api, Some("a segment has 1 of 2 replicas")).await;
    second_node.child.kill().await.unwrap();
    wait_until("the second node has left", async || {
        api.get_path("/v1/status").await.expect_success()["members"].as_array().unwrap().len() == 2
    })
    .await;

    let send = async |method, path: &str, body: &str| {
        Reply::receive(api.create_request(method, path).body(body.to_owned())).await.expect_success()
    };
    let hold = send(Method::POST, "/v1/namespaces/docs/snapshots", r#"{"name": "hold"}"#).await;
    api.post_body("docs", json!({"deletes": [3]})).await.expect_success();
    assert_eq!(fetch_gauge(api, "pagevec_purge_pending").await, Some(0.0));
    wait_for_gauge("pagevec_unindexed_bytes", |byte_count| byte_count == 0.0).await;
    wait_for_gauge("pagevec_pending_erasure_rows", |row_count| row_count == 1.0).await;
    wait_for_gauge("pagevec_pending_erasure_age_seconds", |seconds| seconds > 0.0).await;
    send(Method::POST, "/v1/namespaces/docs/purge", "").await;
    wait_for_warning(api, Some("a purge waits")).await;
    assert_eq!(fetch_gauge(api, "pagevec_purge_pending").await, Some(1.0));
    send(
        Method::DELETE,
        &format!("/v1/namespaces/docs/snapshots/hold?version={}", hold["index_version"]),
        "",
    )
    .await;
    wait_for_gauge("pagevec_purge_pending", |value| value == 0.0).await;
    wait_for_gauge("pagevec_pending_erasure_rows", |row_count| row_count == 0.0).await;

    send(Method::DELETE, "/v2/namespaces/docs", "").await;
    assert_eq!(fetch_gauge(api, "pagevec_log_fill_ratio").await, None);
}

/// Returns a store whose namespace `docs` has 40 indexed rows, one of which is deleted. No node runs.
async fn store_unerased_row() -> TestStore {
    let store = start_store();
    let mut node = Node::start(&store, &["--flush-interval", "100ms"]).await;
    let rows: Json = (0..40).map(|id| json!({"id": id, "vector": [id, 1]})).collect();
    for body in [json!({"upsert_rows": rows}), json!({"deletes": [3]})] {
        node.api.post_body("docs", body).await.expect_success();
        wait_until("the log is empty", async || {
            fetch_gauge(&node.api, "pagevec_unindexed_bytes").await == Some(0.0)
        })
        .await;
    }
    send_signal(&node.child, Signal::TERM);
    node.child.wait().await.unwrap();
    store
}

#[tokio::test]
async fn a_node_that_has_not_loaded_a_namespace_reports_its_erasure_and_its_replicas() {
    let store = store_unerased_row().await;
    let query_node = Node::start(&store, &["--role", "query"]).await;
    query_node.api.count_rows("docs").await.expect_success();
    // At most one of them leads the namespace.
    let indexers = [0; 2].map(|_| Node::start(&store, &["--role", "indexer"]));
    for indexer in futures::future::join_all(indexers).await {
        let status = indexer.api.get_path("/v1/status").await.expect_success();
        assert_eq!(status["namespaces"][0]["health"]["pending_erasure_row_count"], 1, "{status}");
        wait_for_warning(&indexer.api, Some("a segment has 1 of 2 replicas")).await;
    }
}

#[tokio::test]
async fn a_committer_that_has_not_loaded_a_namespace_exports_its_pending_erasure() {
    let store = store_unerased_row().await;
    let mut writer = Node::start(&store, &["--role", "query"]).await;
    for index in 0..8 {
        writer.api.upsert_row(&format!("other-{index}"), 1).await.expect_success();
    }
    send_signal(&writer.child, Signal::TERM);
    writer.child.wait().await.unwrap();
    // Without a warm list, a node that starts loads only the namespaces of the eight most recently stored heads.
    let send_request = async |method, key: &str, body: Vec<u8>| {
        let url = format!("{}/pagevec/test/{key}", store.get_endpoint());
        let response = reqwest::Client::new().request(method, url).body(body).send().await.unwrap();
        response.error_for_status().unwrap().bytes().await.unwrap().to_vec()
    };
    send_request(Method::DELETE, "nodes/!warm", Vec::new()).await;
    for key in (0..8).map(|index| format!("heads/other-{index}!head")) {
        send_request(Method::PUT, &key, send_request(Method::GET, &key, Vec::new()).await).await;
    }

    let node = Node::start(&store, &["--role", "query"]).await;
    // This request reads only the head.
    node.api.get_path("/v1/namespaces/docs/snapshots").await.expect_success();
    wait_until("the gauge exists", async || {
        let row_count = fetch_gauge(&node.api, "pagevec_pending_erasure_rows").await;
        row_count.inspect(|&row_count| assert_eq!(row_count, 1.0)).is_some()
    })
    .await;
    assert_eq!(
        node.api.get_path("/v1/nodes").await.expect_success()["nodes"][0]["assigned_segment_count"],
        0
    );
}

#[tokio::test]
async fn the_late_erasure_of_an_overwritten_or_patched_row_is_reported() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query", "--erasure-deadline", "2s"]).await;
    node.api.upsert_row("inserted", 1).await.expect_success();
    for (name, body) in [
        ("upserted", json!({"upsert_rows": [{"id": 1, "vector": [3, 4]}]})),
        ("patched", json!({"patch_rows": [{"id": 1, "title": "b"}]})),
    ] {
        let row = json!({"id": 1, "vector": [1, 2], "title": "a"});
        node.api.post_body(name, json!({"upsert_rows": [row]})).await.expect_success();
        node.api.post_body(name, body).await.expect_success();
    }
    wait_until("the erasure of both rows is late", async || {
        let warnings = wait_for_warning(&node.api, Some("there is no indexer")).await["warnings"].clone();
        let is_late = |name| {
            let mut texts = warnings.as_array().unwrap().iter().map(Json::to_string);
            texts.any(|text| text.contains(name) && text.contains("not erased yet"))
        };
        assert!(!is_late("inserted"), "{warnings}");
        is_late("upserted") && is_late("patched")
    })
    .await;
}
