//! Audit records through signals and a full disk, and the limits of their contents.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value as Json, json};
use tokio::process::Command;

use crate::access::{ADMIN_KEY, KeyedNode, create_entry};
use crate::audit_records::{create_log_directory, expect_fields, parse_records};
use crate::support::{Node, Reply, create_serve_command, send_signal, start_store, wait_until};

/// Returns a command that runs `command` after the shell's `statement`, with the same process id.
pub fn wrap_command(command: &Command, statement: &str) -> Command {
    let (command, mut shell) = (command.as_std(), Command::new("/bin/sh"));
    shell
        .args(["-c", &format!(r#"{statement} && exec "$@""#), "sh"])
        .arg(command.get_program())
        .args(command.get_args());
    shell.env_clear().envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    shell.stdin(Stdio::null()).kill_on_drop(true);
    shell
}

/// Fails for a line that is not JSON.
fn parse_lines(text: &str) -> Vec<Json> {
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap_or_else(|_| panic!("not JSON: {line}")))
        .collect()
}

/// Returns the outcomes that are recorded for a copy during which the node gets `signal`.
async fn interrupt_copy(signal: Signal, flags: &[&str]) -> Vec<Json> {
    let flags = [
        &[
            "--role",
            "query",
            "--write-timeout",
            "3s",
            "--drain-delay",
            "0s",
            "--log",
            "off,pagevec::audit=info",
        ],
        flags,
    ];
    let mut node =
        KeyedNode::start(json!([create_entry("analyst", json!({"access": "read-write"}))]), &flags.concat())
            .await;
    wait_until("the source is written", async || node.admin.upsert_row("privileged", 1).await.status == 200)
        .await;
    // Without an indexer, the copy waits for its publication.
    let copy = node.create_client("analyst").create_request(Method::POST, "/v2/namespaces/docs");
    let copy = tokio::spawn(copy.json(&json!({"copy_from_namespace": "privileged"})).send());
    wait_until("the copy has opened its import", async || {
        copy.is_finished() || node.admin.get_path("/v1/namespaces/docs/imports/1").await.status == 200
    })
    .await;
    send_signal(&node.node.child, signal);
    node.node.child.wait().await.unwrap();
    let records = parse_lines(&node.read_log()).into_iter().filter(|record| record["namespace"] == "docs");
    let get_outcome = |mut record: Json| {
        expect_fields(&record, json!({"key": "analyst", "operation": "write", "source": "privileged"}));
        record["outcome"].take()
    };
    records.map(get_outcome).collect()
}

#[tokio::test]
async fn a_change_has_a_record_although_its_node_is_stopped_or_killed() {
    let check_signals = async |flags| {
        let (killed, stopped) =
            tokio::join!(interrupt_copy(Signal::KILL, flags), interrupt_copy(Signal::TERM, flags));
        assert_eq!(killed[0], "started");
        assert!(stopped.len() == 2 && stopped[0] == "started", "{stopped:?}");
    };
    tokio::join!(check_signals(&[]), check_signals(&["--audit-level", "metadata"]));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_full_disk_leaves_only_whole_records() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let (store, directory) = (start_store(), create_log_directory());
    let [path, rotated_path] = ["audit", "audit.1"].map(|name| directory.path().join(name));
    // A power loss has cut a line short.
    let partial_line = r#"{"timestamp":"#;
    std::fs::write(&path, partial_line).unwrap();
    let flags = [
        "--role",
        "query",
        "--api-key",
        ADMIN_KEY,
        "--audit-level",
        "metadata",
        "--audit-log",
        path.to_str().unwrap(),
    ];
    let mut command = wrap_command(&create_serve_command(&store, &flags), "trap '' XFSZ");
    let mut node = Node::spawn(command.stderr(Stdio::piped())).await;
    let api = node.api.with_key(ADMIN_KEY);
    let read_file = |path: &Path| std::fs::read_to_string(path).unwrap_or_default();
    api.upsert_row("docs", 1).await.expect_success();
    wait_until("the write is recorded", async || read_file(&path).contains("rows_upserted")).await;

    let process_id = Pid::from_raw(node.child.id().unwrap() as i32);
    let limit_file_size =
        |current| prlimit(process_id, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    let full_content = read_file(&path);
    limit_file_size(Some(full_content.len() as u64 + 50));
    api.post_body("docs", json!({"deletes": [1]})).await.expect_success();
    api.upsert_row("docs", 2).await.expect_error(503, "audit_unavailable", "audit log");
    std::fs::rename(&path, &rotated_path).unwrap();
    send_signal(&node.child, Signal::HUP);
    wait_until("the new file is opened", async || path.exists()).await;
    limit_file_size(None);
    wait_until("the delete is recorded", async || read_file(&path).contains("rows_deleted")).await;
    node.child.start_kill().unwrap();

    assert_eq!(read_file(&rotated_path), full_content);
    assert_eq!(parse_lines(full_content.strip_prefix(&format!("{partial_line}\n")).unwrap()).len(), 2);
    let records = parse_lines(&read_file(&path));
    assert_eq!([&records[0]["outcome"], &records[1]["outcome"]], ["started", "ok"]);
    // The delete would have had a record even if the node had been killed while the disk was full.
    let stderr = String::from_utf8(node.child.wait_with_output().await.unwrap().stderr).unwrap();
    assert!(
        stderr.lines().any(|line| serde_json::from_str(line).is_ok_and(|line: Json| line == records[0])),
        "{stderr}"
    );
}

#[tokio::test]
async fn records_have_no_cursor_and_a_bounded_size() {
    let entries = json!([create_entry("reader", json!({"access": "read-only"}))]);
    let node = KeyedNode::start(entries, &["--role", "query", "--audit-level", "request-response"]).await;
    let rows =
        Json::from_iter((1..=3).map(|id| json!({"id": id, "vector": [1, id], "subject": "privileged"})));
    node.admin.post_body("docs", json!({"upsert_rows": rows})).await.expect_success();
    let mut query = json!({"rank_by": ["subject", "asc"], "top_k": 1});
    query["cursor"] = node.admin.post_body("docs/query", &query).await.expect_success()["next_cursor"].take();
    for body in [
        query.to_string(),
        json!({"queries": [query]}).to_string(),
        json!({"aggregate_by": {"count": ["Count"]}, "group_by": ["subject"]}).to_string(),
        format!("{query}{}", " ".repeat(1 << 20)),
        json!({"top_k": 1, "filters": ["id", "In", Vec::from_iter(0..400_000)]}).to_string(),
    ] {
        node.admin.post_body("docs/query", body).await.expect_success();
    }
    let log = node.read_log();
    assert!(log.len() < 10_000, "{} bytes", log.len());
    assert!(!log.contains(query["cursor"].as_str().unwrap()) && !log.contains("privileged"), "{log}");
}

#[tokio::test]
async fn records_name_the_version_the_snapshot_and_the_source_that_were_read() {
    let fields = json!({"access": "read-write", "namespace_prefixes": ["acme-"]});
    let node = KeyedNode::start(
        json!([create_entry("tenant", fields)]),
        &["--role", "query", "--audit-level", "metadata"],
    )
    .await;
    let expect_record = |expected| expect_fields(parse_records(&node.read_log()).last().unwrap(), expected);
    let post_json = async |path: &str, body: Json| {
        let request = node.admin.create_request(Method::POST, &format!("/v1/namespaces/docs/{path}"));
        Reply::receive(request.json(&body)).await.expect_success()
    };
    node.admin.upsert_row("docs", 1).await.expect_success();
    let hold_version = post_json("snapshots", json!({"name": "hold"})).await["index_version"].take();
    let version = node.admin.upsert_row("docs", 2).await.expect_success()["index_version"].take();
    post_json("_debug/recall", json!({"num": 1})).await;
    expect_record(json!({"operation": "measure_recall", "index_version": version}));
    let export = post_json("exports", json!({})).await;
    let path = format!("exports/{}", export["export_id"]);
    node.admin.get_path(&format!("/v1/namespaces/docs/{path}/parts/0")).await.expect_success();
    expect_record(json!({"operation": "get_export_part", "index_version": export["index_version"]}));
    for (side, version, snapshot) in
        [("base", &hold_version, Some("hold")), ("target", &export["index_version"], None)]
    {
        let body = json!({"selection": {"since": "hold"}, "since_version": hold_version, "side": side, "output": "rows"});
        post_json(&format!("{path}/selection/parts/0"), body).await;
        expect_record(
            json!({"operation": "get_export_part", "index_version": version, "snapshot": snapshot}),
        );
    }
    node.create_client("tenant").post_body("acme-copy", json!({"copy_from_namespace": "docs"})).await;
    expect_record(json!({"outcome": "denied", "source": "docs"}));
}

#[tokio::test]
async fn the_denials_of_a_node_without_keys_have_records() {
    let (store, log_file) = (start_store(), tempfile::NamedTempFile::new().unwrap());
    let mut command =
        create_serve_command(&store, &["--role", "query", "--audit-level", "metadata", "--log", "off"]);
    let node = Node::spawn(command.stderr(log_file.reopen().unwrap())).await;
    for (name, value) in [("origin", "http://localhost"), ("host", "other.invalid")] {
        let request = node.api.create_request(Method::GET, "/v1/namespaces").header(name, value);
        Reply::receive(request).await.expect_error(403, "forbidden", "without API keys");
    }
    let records = parse_lines(&std::fs::read_to_string(log_file.path()).unwrap());
    assert_eq!(Vec::from_iter(records.iter().map(|record| &record["outcome"])), ["denied"; 2]);
}

#[tokio::test]
async fn a_blocked_stderr_refuses_only_the_requests_that_need_a_record() {
    for audit_flags in [&[][..], &["--audit-level", "metadata"]] {
        let store = start_store();
        let mut command =
            create_serve_command(&store, &["--role", "query", "--log", "info,pagevec::access=debug"]);
        let mut node = Node::spawn(command.args(audit_flags).stderr(Stdio::piped())).await;
        let api = &node.api;
        api.upsert_row("docs", 1).await.expect_success();
        // The access lines of these requests exceed the capacity of the pipe.
        let fill_pipe = async {
            for _ in 0..1000 {
                api.get_path("/v1/namespaces/docs/schema").await.expect_success();
            }
        };
        tokio::time::timeout(Duration::from_secs(120), fill_pipe).await.expect("the node has stopped");
        api.upsert_row("docs", 2).await.expect_error(503, "audit_unavailable", "audit log");
        api.get_path("/metrics").await.expect_success();
        if audit_flags.is_empty() {
            assert_eq!(api.count_rows("docs").await.expect_success()["aggregations"]["count"], 1);
        }

        let mut stderr = node.child.stderr.take().unwrap();
        tokio::spawn(async move { tokio::io::copy(&mut stderr, &mut tokio::io::sink()).await });
        wait_until("writes succeed again", async || api.upsert_row("docs", 3).await.status == 200).await;
        assert_eq!(api.count_rows("docs").await.expect_success()["aggregations"]["count"], 2);
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_full_disk_under_stderr_refuses_changes_and_loses_no_audit_line() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let (store, log_file) = (start_store(), tempfile::NamedTempFile::new().unwrap());
    let serve_command =
        create_serve_command(&store, &["--role", "query", "--log", "warn,pagevec::audit=info"]);
    let node =
        Node::spawn(wrap_command(&serve_command, "trap '' XFSZ").stderr(log_file.reopen().unwrap())).await;
    let read_log = || std::fs::read_to_string(log_file.path()).unwrap();
    node.api.upsert_row("docs", 1).await.expect_success();
    wait_until("the write is recorded", async || read_log().contains("rows_upserted")).await;

    let process_id = Pid::from_raw(node.child.id().unwrap() as i32);
    let limit_file_size =
        |current| prlimit(process_id, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit_file_size(Some(read_log().len() as u64));
    let response = node.api.post_body("docs", json!({"deletes": [1]})).await;
    response.expect_error(503, "audit_unavailable", "audit log");
    let count_attempt_lines = || read_log().matches("started").count();
    assert_eq!(count_attempt_lines(), 1);
    limit_file_size(None);
    wait_until("the refused delete is recorded", async || count_attempt_lines() == 2).await;
    node.api.upsert_row("docs", 2).await.expect_success();
    assert_eq!(node.api.count_rows("docs").await.expect_success()["aggregations"]["count"], 2);
}
