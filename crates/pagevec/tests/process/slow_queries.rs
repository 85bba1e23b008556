//! The stages of a query in its response, in the metrics and in the slow-query log.

use std::time::Duration;

use pagevec_store::Outage;
use serde_json::{Value as Json, json};
use tempfile::NamedTempFile;

use crate::support::{Node, Reply, create_serve_command, start_store, wait_until};

const STAGE_NAMES: [&str; 6] = ["queue", "version_check", "version_load", "search", "subquery", "read"];

#[tokio::test]
async fn successful_and_failed_queries_report_their_stages() {
    let (store, log_file) = (start_store(), NamedTempFile::new().unwrap());
    let mut command = create_serve_command(&store, &["--slow-query-threshold", "0s", "--log-format", "json"]);
    command.env("PAGEVEC_LOG", "info").stderr(log_file.reopen().unwrap());
    let Node { api, child: _child } = Node::spawn(&mut command).await;
    api.upsert_row("docs", 1).await.expect_success();
    store.configure(|settings| settings.added_latency_ms = 100);
    let query = json!({"rank_by": ["vector", "ANN", [1.0, 1.0]], "top_k": 1});
    let performance = &api.post_body("docs/query", &query).await.expect_success()["performance"];
    let get_stage_ms = |name: &str| performance["stage_ms"][name].as_f64().unwrap();
    assert!(get_stage_ms("search") > 0.0 && get_stage_ms("read") > 0.0, "{performance}");
    let metrics = api.get_path("/metrics").await.body;
    for name in STAGE_NAMES {
        let line = format!("pagevec_query_stage_duration_seconds_count{{stage=\"{name}\"}} 1\n");
        assert!(metrics.as_str().unwrap().contains(&line), "missing {line}");
    }

    store.configure(|settings| {
        (settings.outage, settings.fault_key_substring) = (Outage::Error, "docs!".to_owned());
    });
    let failure = api.count_rows("docs").await;
    let request_id = failure.headers["x-request-id"].to_str().unwrap();
    let find_line = || {
        let log = std::fs::read_to_string(log_file.path()).unwrap();
        let line = log.lines().find(|line| line.contains("slow query") && line.contains(request_id))?;
        serde_json::from_str::<Json>(line).ok()
    };
    wait_until("the failed query is logged", async || find_line().is_some()).await;
    let line = find_line().unwrap();
    assert!(line["status"] == 503 && line.to_string().contains("/docs/query"), "{line}");
    let durations = STAGE_NAMES.map(|name| line[format!("{name}_ms")].as_f64().unwrap());
    assert!((durations.iter().sum::<f64>() - line["duration_ms"].as_f64().unwrap()).abs() < 0.01, "{line}");
    assert!(line["version_check_ms"].as_f64() > Some(0.0) && line["read_ms"] == 0.0, "{line}");
}

#[tokio::test]
async fn query_whose_client_leaves_is_logged_and_counted() {
    let (store, log_file) = (start_store(), NamedTempFile::new().unwrap());
    let mut command = create_serve_command(&store, &["--slow-query-threshold", "0s", "--log-format", "json"]);
    command.env("PAGEVEC_LOG", "info").stderr(log_file.reopen().unwrap());
    let Node { api, child: _child } = Node::spawn(&mut command).await;
    api.upsert_row("docs", 1).await.expect_success();
    store.configure(|settings| settings.added_latency_ms = 1500);
    wait_until("a cancelled query is logged and counted", async || {
        _ = tokio::time::timeout(Duration::from_millis(200), api.count_rows("docs")).await;
        let (log, metrics) =
            (std::fs::read_to_string(log_file.path()).unwrap(), api.get_path("/metrics").await.body);
        let has_line = |text: &str, parts: [&str; 3]| {
            text.lines().any(|line| parts.iter().all(|part| line.contains(part)))
        };
        has_line(&log, ["slow query", "/docs/query", r#""status":499"#])
            && has_line(
                metrics.as_str().unwrap(),
                ["pagevec_http_requests_total", "/query", r#"status="499""#],
            )
    })
    .await;
}

#[tokio::test]
async fn load_and_reads_of_a_snapshot_query_share_one_timeout() {
    let store = start_store();
    let Node { api, child: _child } =
        Node::spawn(&mut create_serve_command(&store, &["--query-timeout", "2s"])).await;
    api.upsert_row("docs", 1).await.expect_success();
    let request = api.create_request(reqwest::Method::POST, "/v1/namespaces/docs/snapshots");
    Reply::receive(request.body(r#"{"name": "hold"}"#)).await.expect_success();
    // The head, the pinned head and the record are read in sequence.
    store.configure(|settings| settings.added_latency_ms = 800);
    let query = json!({"snapshot": "hold", "rank_by": ["vector", "ANN", [1.0, 1.0]], "top_k": 1});
    assert_eq!(api.post_body("docs/query", &query).await.body["code"], "deadline_exceeded");
}
