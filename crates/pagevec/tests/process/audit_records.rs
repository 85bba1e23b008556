//! The records of `--audit-level`.

use std::io::{BufRead, BufReader};

use reqwest::Method;
use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::Signal;
use serde_json::{Value as Json, json};

use crate::access::{KeyedNode, create_entry};
use crate::support::{Reply, send_signal, wait_until};

const QUERY_PATH: &str = "/v2/namespaces/docs/query";

async fn start_node(flags: &[&str]) -> KeyedNode {
    let entries = json!([
        create_entry("reviewer", json!({"actions": ["query"], "filters": ["id", "Gt", 1]})),
        create_entry("expired", json!({"access": "admin", "expires_at": "2020-01-01T00:00:00Z"})),
    ]);
    KeyedNode::start(entries, flags).await
}

async fn write_rows(node: &KeyedNode) -> Reply {
    let rows = Json::from_iter(
        (1..=3).map(|id| json!({"id": id, "vector": [1, id], "pages": 7, "text": "lien privileged"})),
    );
    let schema = json!({"text": {"type": "string", "full_text_search": true}});
    node.admin.post_body("docs", json!({"upsert_rows": rows, "schema": schema})).await
}

pub fn parse_records(text: &str) -> Vec<Json> {
    let lines = text.lines().map(|line| serde_json::from_str::<Json>(line).unwrap());
    lines.filter(|line| line["target"] == "pagevec::audit").collect()
}

/// `null` in `expected` stands for an absent field.
#[track_caller]
pub fn expect_fields(record: &Json, expected: Json) {
    let has_fields = expected.as_object().unwrap().iter().all(|(name, value)| record[name] == *value);
    assert!(has_fields, "expected {expected}, got {record}");
}

async fn check_level(level: &str) {
    let node = start_node(&["--audit-level", level]).await;
    let mut record_count = 0;
    // A record precedes its response, so nothing is polled.
    let mut expect_record = |expected| {
        let records = parse_records(&node.read_log());
        record_count += 1;
        assert_eq!(records.len(), record_count, "{records:?}");
        expect_fields(&records[record_count - 1], expected);
    };
    let version = write_rows(&node).await.expect_success()["index_version"].take();
    expect_record(
        json!({"operation": "write", "rows_upserted": 3, "index_version": version, "request": null}),
    );
    let hold = node.admin.create_request(Method::POST, "/v1/namespaces/docs/snapshots");
    Reply::receive(hold.json(&json!({"name": "hold"}))).await.expect_success();
    expect_record(json!({"operation": "create_snapshot", "snapshot": "hold"}));

    let search = json!({"rank_by": ["vector", "ANN", [1, 3]], "include_attributes": true});
    let ranking = json!({"rank_by": ["text", "BM25", "lien\n\"a\""], "top_k": 1});
    let count = json!({"aggregate_by": {"count": ["Count"]}});
    let groups = json!({"aggregate_by": {"count": ["Count"]}, "group_by": ["pages"]});
    let reviewer = node.create_client("reviewer");
    for (query, row_count, response) in [
        (search.clone(), 2, json!({"ids": [3, 2]})),
        (ranking.clone(), 1, json!({"ids": [2]})),
        (json!({"top_k": 9}), 2, json!({"ids": [2, 3]})),
        (groups, 0, json!({"group_count": 1})),
        (
            json!({"queries": [search, count]}),
            2,
            json!({"results": [{"ids": [3, 2]}, {"aggregations": {"count": 2}}]}),
        ),
        (
            json!({"queries": [search, ranking], "rerank_by": ["RRF"]}),
            2,
            json!({"results": [{"ids": [2, 3]}]}),
        ),
    ] {
        let request = reviewer.create_request(Method::POST, QUERY_PATH).header("x-forwarded-user", "u17");
        let reply = Reply::receive(request.body(format!("{query:#}\r\n"))).await;
        expect_record(json!({
            "operation": "query", "key": "reviewer", "user": "u17", "namespace": "docs", "outcome": "ok", "status": 200,
            "request_id": reply.headers["x-request-id"].to_str().unwrap(), "snapshot": query["snapshot"],
            "index_version": reply.body["index_version"], "row_count": row_count,
            "request": (level != "metadata").then_some(&query), "response": (level == "request-response").then_some(response),
        }));
    }
    let reply = node.admin.post_body("docs/query", json!({"top_k": 9, "snapshot": "hold"})).await;
    expect_record(json!({"snapshot": "hold", "index_version": reply.body["index_version"], "row_count": 3}));
    let query = json!({"rank_by": ["vector", "ANN", [1, 3]], "top_k": 2, "include_ground_truth": true});
    let recall = node.admin.create_request(Method::POST, "/v1/namespaces/docs/_debug/recall");
    Reply::receive(recall.json(&query)).await.expect_success();
    let response = (level == "request-response").then(|| json!({"results": [{"ids": [3, 2]}]}));
    expect_record(json!({"operation": "measure_recall", "row_count": 2, "response": response}));

    let query = json!({"top_k": 1, "filters": ["unknown", "Eq", 1]});
    reviewer.post_body("docs/query", &query).await;
    expect_record(
        json!({"outcome": "error", "code": "invalid_input", "request": (level != "metadata").then_some(query)}),
    );
    reviewer.post_body("docs/query", json!({"api_key": "dummy-misplaced-key"})).await;
    expect_record(json!({"outcome": "error", "code": "unsupported", "request": null}));
    for (key_name, path, status, recorded_name) in [
        ("reviewer", "/v1/namespaces/docs/metadata", 403, Some("reviewer")),
        ("expired", "/metrics", 401, Some("expired")),
        ("unknown", "/v1/namespaces", 401, None),
    ] {
        node.admin.get_path(path).await.expect_success();
        node.create_client(key_name).get_path(path).await;
        expect_record(json!({"outcome": "denied", "status": status, "key": recorded_name, "path": path}));
    }
    let log = node.read_log();
    assert!(!log.contains("dummy-") && !log.contains("privileged"), "{log}");
    assert!(parse_records(&log)[0]["client_address"].as_str().unwrap().starts_with("127.0.0.1:"));
}

#[tokio::test]
async fn each_query_failure_and_denial_has_one_record_with_the_fields_of_its_level() {
    tokio::join!(check_level("metadata"), check_level("request"), check_level("request-response"));
}

#[tokio::test]
async fn no_row_is_returned_while_the_audit_log_is_blocked() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("audit");
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    let pipe = std::fs::File::options().read(true).write(true).open(&path).unwrap();
    let node = start_node(&["--audit-level", "request", "--audit-log", path.to_str().unwrap()]).await;
    let is_ready = async || node.admin.get_path("/readyz").await.status == 200;
    wait_until("the node is ready", is_ready).await;
    write_rows(&node).await.expect_success();

    // The record exceeds the capacity of the pipe.
    let query = json!({"top_k": 1, "filters": ["id", "In", Vec::from_iter(0..250_000)]});
    node.admin.post_body("docs/query", &query).await.expect_error(503, "audit_unavailable", "audit log");
    node.admin.count_rows("docs").await.expect_error(503, "audit_unavailable", "audit log");
    node.admin.upsert_row("docs", 4).await.expect_error(503, "audit_unavailable", "audit log");
    node.admin.get_path("/readyz").await.expect_error(503, "not_ready", "audit log");
    let metrics = node.admin.get_path("/metrics").await.expect_success();
    assert!(metrics.as_str().unwrap().contains("pagevec_audit_records_dropped_total 2\n"));

    let mut lines = BufReader::new(pipe).lines().flat_map(|line| parse_records(&line.unwrap()));
    expect_fields(&lines.next().unwrap(), json!({"operation": "write"}));
    expect_fields(&lines.next().unwrap(), json!({"request": query}));
    wait_until("the node is ready again", is_ready).await;
    assert_eq!(node.admin.count_rows("docs").await.expect_success()["aggregations"]["count"], 3);
    expect_fields(&lines.next().unwrap(), json!({"operation": "query", "outcome": "ok"}));
}

/// Returns a directory in memory. A sync on a busy disk can take longer than a response waits for its record.
pub fn create_log_directory() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

#[tokio::test]
async fn sighup_reopens_the_audit_log_and_a_failed_write_is_repeated() {
    let directory = create_log_directory();
    let path = directory.path().join("audit.jsonl");
    let node = start_node(&["--audit-level", "metadata", "--audit-log", path.to_str().unwrap()]).await;
    write_rows(&node).await.expect_success();
    let rotated_path = path.with_extension("1");
    std::fs::rename(&path, &rotated_path).unwrap();
    std::fs::create_dir(&path).unwrap();
    send_signal(&node.node.child, Signal::HUP);
    // A committed write is acknowledged, although its record cannot be written yet.
    let mut write_count = 1;
    wait_until("the node cannot open the log", async || {
        node.admin.upsert_row("docs", 4).await.expect_success();
        write_count += 1;
        node.read_log().contains("cannot write the audit log")
    })
    .await;
    node.admin.count_rows("docs").await.expect_error(503, "audit_unavailable", "audit log");

    std::fs::remove_dir(&path).unwrap();
    wait_until("queries are answered", async || node.admin.count_rows("docs").await.status == 200).await;
    let [old, new] = [rotated_path, path].map(|path| parse_records(&std::fs::read_to_string(path).unwrap()));
    assert_eq!(old.len(), write_count - 1);
    assert_eq!(Vec::from_iter(new.iter().map(|record| &record["operation"])), ["write", "query"]);
    assert_eq!(parse_records(&node.read_log()), Vec::<Json>::new());
}
