//! Nodes under a limit on their resident memory.

mod deletes;
mod expansions;
mod indexer;
mod patches;
mod requests;

use std::time::Duration;

use pagevec_store::TestStore;
use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value as Json, json};

use crate::support::{Api, Node, Reply, send_signal, wait_until};

async fn start_node(store: &TestStore, role: &str, memory_mib: u64, flags: &[&str]) -> Node {
    Node::start(store, &[&["--role", role, "--memory", &format!("{memory_mib}MiB")], flags].concat()).await
}

fn read_status_mib(node: &Node, field: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.child.id().unwrap())).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix(field)).expect("the node is running");
    value.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

/// Returns the kernel's high-water mark of the resident set, which misses no short peak.
fn read_peak_rss_mib(node: &Node) -> u64 {
    read_status_mib(node, "VmHWM:")
}

/// Runs `workload`. Like a cgroup, but without its privileges, kills any of `nodes` that exceeds `limit_mib`.
async fn enforce_memory_limit(nodes: &[&Node], limit_mib: u64, workload: impl Future<Output = ()>) {
    let check_nodes = || {
        for (index, node) in nodes.iter().enumerate() {
            let peak_mib = read_peak_rss_mib(node);
            if peak_mib > limit_mib {
                send_signal(&node.child, Signal::KILL);
                panic!("node {index} reached {peak_mib} MiB, and the limit is {limit_mib}");
            }
        }
    };
    let mut workload = std::pin::pin!(workload);
    while tokio::time::timeout(Duration::from_millis(10), &mut workload).await.is_err() {
        check_nodes();
    }
    check_nodes();
    println!("peak RSS in MiB: {:?}", nodes.iter().copied().map(read_peak_rss_mib).collect::<Vec<_>>());
}

/// Returns `count` comma-separated items.
fn join_items(count: u64, format_item: impl Fn(u64) -> String) -> String {
    (0..count).map(format_item).collect::<Vec<_>>().join(",")
}

fn format_vector(id: u64, dimension: u64) -> String {
    let hash_component = |index: u64| xxhash_rust::xxh3::xxh3_64_with_seed(&index.to_le_bytes(), id);
    format!("[{}]", join_items(dimension, |index| (1 + hash_component(index) % 9).to_string()))
}

/// Returns the `upsert_rows` field for rows that each take 2 KB as JSON and 40 KB once decoded.
fn format_array_rows(first_id: u64, row_count: u64) -> String {
    let labels = join_items(1000, |index| (index % 7).to_string());
    let format_row = |id| format!(r#"{{"id":{id},"vector":{},"labels":[{labels}]}}"#, format_vector(id, 8));
    format!(r#""upsert_rows":[{}]"#, join_items(row_count, |index| format_row(first_id + index)))
}

/// Uploads and commits `parts` to the namespace `docs`, and returns the path of the import.
async fn commit_import(api: &Api, parts: impl IntoIterator<Item = String>) -> String {
    let send = async |method, path: &str, body: String| {
        Reply::receive(api.create_request(method, path).body(body)).await.expect_success()
    };
    let import_id = send(Method::POST, "/v1/namespaces/docs/imports", "{}".into()).await["import_id"].take();
    let (path, mut part_count) = (format!("/v1/namespaces/docs/imports/{import_id}"), 0);
    for part in parts {
        send(Method::PUT, &format!("{path}/parts/{part_count}"), format!("{{{part}}}")).await;
        part_count += 1;
    }
    send(Method::POST, &format!("{path}/commit"), json!({"part_count": part_count}).to_string()).await;
    path
}

async fn wait_for_import(api: &Api, path: &str) {
    wait_until("the import is done", async || api.get_path(path).await.body["state"] == "done").await;
}

async fn wait_for_flush(api: &Api, version: &Json) {
    wait_until("the log is indexed", async || {
        let versions = api.get_path("/v1/namespaces/docs/versions").await.expect_success()["versions"].take();
        versions.as_array().unwrap().iter().any(|entry| entry["index_version"].as_u64() > version.as_u64())
    })
    .await;
}

async fn get_row_count(api: &Api) -> Json {
    api.count_rows("docs").await.expect_success()["aggregations"]["count"].take()
}
