//! Degraded states in `pagevec status` and in the metrics.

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
    send(Method::POST, "/v1/namespaces/docs/snapshots", r#"{"name": "hold"}"#).await;
    api.post_body("docs", json!({"deletes": [3]})).await.expect_success();
    assert_eq!(fetch_gauge(api, "pagevec_purge_pending").await, Some(0.0));
    wait_for_gauge("pagevec_unindexed_bytes", |byte_count| byte_count == 0.0).await;
    wait_for_gauge("pagevec_pending_erasure_rows", |row_count| row_count == 1.0).await;
    wait_for_gauge("pagevec_pending_erasure_age_seconds", |seconds| seconds > 0.0).await;
    send(Method::POST, "/v1/namespaces/docs/purge", "").await;
    wait_for_warning(api, Some("a purge waits")).await;
    assert_eq!(fetch_gauge(api, "pagevec_purge_pending").await, Some(1.0));
    send(Method::DELETE, "/v1/namespaces/docs/snapshots/hold", "").await;
    wait_for_gauge("pagevec_purge_pending", |value| value == 0.0).await;
    wait_for_gauge("pagevec_pending_erasure_rows", |row_count| row_count == 0.0).await;

    send(Method::DELETE, "/v2/namespaces/docs", "").await;
    assert_eq!(fetch_gauge(api, "pagevec_log_fill_ratio").await, None);
}
