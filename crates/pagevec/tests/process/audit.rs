//! The audit lines.

use reqwest::Method;
use serde_json::{Value as Json, json};
use tempfile::NamedTempFile;

use crate::access::ADMIN_KEY;
use crate::support::{Node, Reply, create_serve_command, start_store, wait_until};

const FLAGS: [&str; 6] = ["--api-key", ADMIN_KEY, "--log", "off,pagevec::audit=info", "--log-format", "json"];

/// Returns the complete lines of results, without the fields that every log line has.
fn read_lines(log_file: &NamedTempFile) -> Vec<Json> {
    let parse_line = |line| {
        let mut fields: serde_json::Map<_, _> = serde_json::from_str(line).unwrap();
        fields.retain(|name, _| !["timestamp", "level", "target", "message"].contains(&name.as_str()));
        Json::from(fields)
    };
    let log = std::fs::read_to_string(log_file.path()).unwrap();
    let lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    lines.filter(|line| line.contains(r#""target":"pagevec::audit""#)).map(parse_line).collect()
}

#[tokio::test]
async fn each_change_and_export_has_one_line_without_row_contents() {
    let (store, log_file) = (start_store(), NamedTempFile::new().unwrap());
    let node = Node::spawn(create_serve_command(&store, &FLAGS).stderr(log_file.reopen().unwrap())).await;
    let api = node.api.with_key(ADMIN_KEY);
    let mut expected = Vec::new();
    let mut send = async |method: Method, path: &str, body: Json, mut line: Json| {
        let request = api.create_request(method, &path.replacen('N', "namespaces/docs", 1));
        let request = if body.is_null() { request } else { request.body(body.to_string()) };
        let response = Reply::receive(request).await.expect_success();
        (line["key"], line["namespace"], line["outcome"]) = ("api-key".into(), "docs".into(), "ok".into());
        if let Some(version) = response.get("index_version") {
            line["index_version"] = version.clone();
        }
        expected.push(line);
        response
    };
    let create_rows = |ids: &[&str]| {
        Json::from_iter(ids.iter().map(|id| json!({"id": id, "vector": [1, 2], "title": "secret"})))
    };
    let describe_write = |[upserted, patched, deleted]: [u64; 3]| json!({"operation": "write", "rows_upserted": upserted, "rows_patched": patched, "rows_deleted": deleted});
    let upserts = json!({"upsert_rows": create_rows(&["a", "b", "c"])});
    send(Method::POST, "/v2/N", upserts, describe_write([3, 0, 0])).await;
    let changes = json!({"delete_by_filter": ["id", "Gt", "a"], "patch_rows": [{"id": "a", "title": "x"}]});
    send(Method::POST, "/v2/N", changes, describe_write([0, 1, 2])).await;
    api.post_body("docs", json!({"deletes": [7]})).await.expect_error(400, "invalid_input", "id has type");
    api.count_rows("docs").await.expect_success();

    let line = json!({"operation": "create_snapshot", "snapshot": "hold"});
    let hold = send(Method::POST, "/v1/N/snapshots", json!({"name": "hold"}), line).await;
    let job_id = send(Method::POST, "/v1/N/exports", json!({}), json!({"operation": "begin_export"})).await["export_id"].take();
    let line = json!({"operation": "get_export_part", "job_id": job_id});
    send(Method::GET, &format!("/v1/N/exports/{job_id}/parts/0"), Json::Null, line).await;
    let job_id = send(Method::POST, "/v1/N/imports", json!({}), json!({"operation": "begin_import"})).await["import_id"].take();
    let part = json!({"upsert_rows": create_rows(&["d", "e"])});
    let line = json!({"operation": "put_import_part", "job_id": job_id, "row_count": 2});
    send(Method::PUT, &format!("/v1/N/imports/{job_id}/parts/0"), part, line).await;
    let line = json!({"operation": "commit_import", "job_id": job_id});
    send(Method::POST, &format!("/v1/N/imports/{job_id}/commit"), json!({"part_count": 1}), line).await;
    let is_publication = |line: &Json| line["operation"] == "publish_import";
    wait_until("the import is published", async || read_lines(&log_file).iter().any(is_publication)).await;
    let status = api.get_path(&format!("/v1/namespaces/docs/imports/{job_id}")).await.expect_success();
    let line = json!({"operation": "restore_snapshot", "snapshot": "hold"});
    send(Method::POST, "/v1/N/snapshots/hold/restore", json!({}), line).await;
    let line = json!({"operation": "release_snapshot", "snapshot": "hold"});
    send(
        Method::DELETE,
        &format!("/v1/N/snapshots/hold?version={}", hold["index_version"]),
        Json::Null,
        line,
    )
    .await;
    send(Method::POST, "/v1/N/purge", json!({}), json!({"operation": "purge"})).await;
    send(Method::DELETE, "/v2/N", Json::Null, json!({"operation": "delete_namespace"})).await;

    let (publications, lines): (Vec<_>, Vec<_>) = read_lines(&log_file).into_iter().partition(is_publication);
    let publication = json!({
        "operation": "publish_import", "namespace": "docs", "outcome": "ok", "job_id": job_id, "row_count": 2,
        "index_version": status["index_version"],
    });
    assert_eq!((publications, lines.len()), (vec![publication], expected.len()), "{lines:?}");
    for (line, expected) in lines.iter().zip(&expected) {
        let has_fields = expected.as_object().unwrap().iter().all(|(name, value)| line[name] == *value);
        assert!(has_fields && !line.to_string().contains("secret"), "expected {expected}, got {line}");
    }
    assert_eq!(lines[..3], expected[..3]);
    // `read_lines` skips the attempt lines.
    let log = std::fs::read_to_string(log_file.path()).unwrap();
    assert!(!log.contains("secret"), "the log has an attribute value: {log}");
}

#[tokio::test]
async fn a_write_whose_client_disconnects_has_an_unknown_outcome() {
    let (store, log_file) = (start_store(), NamedTempFile::new().unwrap());
    let mut command = create_serve_command(&store, &FLAGS);
    let node = Node::spawn(command.args(["--role", "query"]).stderr(log_file.reopen().unwrap())).await;
    let api = node.api.with_key(ADMIN_KEY);
    api.upsert_row("docs", 1).await.expect_success();
    // Without an indexer, a patch waits for a committed import until its client gives up.
    let post = |path: String, body: Json| api.create_request(Method::POST, &path).body(body.to_string());
    let imports = "/v1/namespaces/docs/imports";
    let job_id = Reply::receive(post(imports.into(), json!({}))).await.expect_success()["import_id"].take();
    Reply::receive(post(format!("{imports}/{job_id}/commit"), json!({"part_count": 0})))
        .await
        .expect_success();
    let patch = post("/v2/namespaces/docs".into(), json!({"patch_rows": [{"id": 1, "pages": 2}]}));
    assert!(patch.timeout(std::time::Duration::from_secs(3)).send().await.unwrap_err().is_timeout());
    let expected = json!({"key": "api-key", "operation": "write", "namespace": "docs", "outcome": "unknown"});
    wait_until("the line is written", async || read_lines(&log_file).last() == Some(&expected)).await;
}

#[tokio::test]
async fn the_lines_of_a_copy_whose_client_disconnects_name_its_source() {
    let (store, log_file, indexer_log_file) =
        (start_store(), NamedTempFile::new().unwrap(), NamedTempFile::new().unwrap());
    let start_node = async |role, log_file: &NamedTempFile| {
        Node::spawn(
            create_serve_command(&store, &FLAGS).args(["--role", role]).stderr(log_file.reopen().unwrap()),
        )
        .await
    };
    let node = start_node("query", &log_file).await;
    let api = node.api.with_key(ADMIN_KEY);
    api.upsert_row("privileged", 1).await.expect_success();
    tokio::select! {
        reply = api.post_body("docs", json!({"copy_from_namespace": "privileged"})) => panic!("{reply:?}"),
        () = wait_until("the copy is committed", async || {
            api.get_path("/v1/namespaces/docs/imports/1").await.body["state"] == "building"
        }) => {}
    }
    let _indexer = start_node("indexer", &indexer_log_file).await;
    for (log_file, operation) in [(&log_file, "write"), (&indexer_log_file, "publish_import")] {
        let find_line = || read_lines(log_file).into_iter().find(|line| line["namespace"] == "docs");
        wait_until("the line is written", async || find_line().is_some()).await;
        let line = find_line().unwrap();
        assert!(line["operation"] == operation && line["source"] == "privileged", "{line}");
    }
}

#[tokio::test]
async fn a_retry_with_an_invalid_namespace_name_has_no_line() {
    let (store, log_file) = (start_store(), NamedTempFile::new().unwrap());
    let node = Node::spawn(create_serve_command(&store, &FLAGS).stderr(log_file.reopen().unwrap())).await;
    let request = node.api.with_key(ADMIN_KEY).create_request(Method::POST, "/v1/namespaces/other%20/purge");
    let reply = Reply::receive(request.header("x-stainless-retry-count", "1").body("{}")).await;
    reply.expect_error(400, "invalid_input", "namespace");
    assert_eq!(read_lines(&log_file), Vec::<Json>::new());
}
