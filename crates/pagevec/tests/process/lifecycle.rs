//! Killing, replacing and stopping nodes.

use std::process::Stdio;

use futures::future::join_all;
use pagevec_dataset::Generator;
use pagevec_store::TestStore;
use rustix::process::Signal;
use serde_json::{Value as Json, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::{Api, Node, TIMEOUT, create_serve_command, send_signal, start_store, wait_until};

async fn start_query_nodes(store: &TestStore, node_count: usize) -> Vec<Node> {
    join_all((0..node_count).map(|_| Node::start(store, &["--role", "query"]))).await
}

async fn write_rows(api: &Api, generator: &Generator, ids: std::ops::Range<u64>, deletes: &[u64]) {
    let rows: Vec<_> =
        ids.map(|id| json!({"id": id, "vector": generator.generate_row(id), "matter": id % 7})).collect();
    api.post_body("docs", json!({"upsert_rows": rows, "deletes": deletes})).await.expect_success();
}

/// Returns the version and the rows of searches with and without a filter, a lookup and a count.
async fn collect_answers(api: &Api, generator: &Generator) -> Vec<Json> {
    let searches = generator.generate_queries(0..20);
    let searches = searches.chunks(generator.get_dimension()).enumerate().map(|(index, vector)| {
        let filter = (index % 2 == 0).then(|| json!(["matter", "Eq", index % 7]));
        json!({"rank_by": ["vector", "ANN", vector], "top_k": 10, "filters": filter, "include_attributes": true})
    });
    let others =
        [json!({"rank_by": ["id", "asc"], "top_k": 50}), json!({"aggregate_by": {"count": ["Count"]}})];
    let mut answers = Vec::new();
    for body in searches.chain(others) {
        let answer = api.post_body("docs/query", body).await.expect_success();
        answers.push(json!([answer["index_version"], answer["rows"], answer["aggregations"]]));
    }
    answers
}

#[tokio::test]
async fn empty_replacements_of_all_nodes_give_the_same_answers() {
    let (store, generator) = (start_store(), Generator::new(1));
    let mut nodes = start_query_nodes(&store, 3).await;
    let mut indexer = Node::start(&store, &["--role", "indexer"]).await;
    for (index, node) in (0..).zip(&nodes) {
        write_rows(&node.api, &generator, index * 3000..(index + 1) * 3000, &[]).await;
    }
    let api = nodes[0].api.clone();
    wait_until("the rows are indexed", async || {
        api.get_path("/v2/namespaces/docs/metadata").await.expect_success()["index"]["status"] == "up-to-date"
    })
    .await;
    // These rows and deletes stay in the log, and the version stops advancing.
    indexer.child.kill().await.unwrap();
    write_rows(&api, &generator, 9000..9100, &[0, 1, 2]).await;
    let expected = collect_answers(&api, &generator).await;
    assert_eq!(expected.last().unwrap()[2]["count"], 9097);
    let versions = api.get_path("/v1/namespaces/docs/versions").await.expect_success();
    assert!(versions["versions"][0]["recall"].as_f64().unwrap() >= 0.95, "{versions}");

    for node in &mut nodes {
        node.child.kill().await.unwrap();
    }
    for node in start_query_nodes(&store, 2).await {
        assert!(collect_answers(&node.api, &generator).await == expected);
    }
}

#[tokio::test]
async fn sigterm_finishes_the_request_in_progress() {
    let store = start_store();
    let mut node = Node::start(&store, &[]).await;
    let body = json!({"upsert_rows": [{"id": 1, "vector": [1, 2]}]}).to_string();
    let mut stream =
        tokio::net::TcpStream::connect(node.api.url.strip_prefix("http://").unwrap()).await.unwrap();
    let head = format!(
        "POST /v2/namespaces/docs HTTP/1.1\r\nhost: localhost\r\nexpect: 100-continue\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();

    send_signal(&node.child, Signal::TERM);
    wait_until("the listener is closed", async || !node.api.is_listening().await).await;
    stream.write_all(body.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    assert!(tokio::time::timeout(TIMEOUT, node.child.wait()).await.unwrap().unwrap().success());

    let successor = Node::start(&store, &[]).await;
    assert_eq!(successor.api.count_rows("docs").await.expect_success()["aggregations"]["count"], 1);
}

#[tokio::test]
async fn a_draining_node_is_unready_but_answers() {
    let store = start_store();
    let node = Node::start(&store, &["--drain-delay", "1h"]).await;
    send_signal(&node.child, Signal::TERM);
    wait_until("the node is unready", async || node.api.get_path("/readyz").await.status == 503).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    node.api.count_rows("docs").await.expect_success();
}

#[tokio::test]
async fn logs_carry_request_ids_and_metrics_carry_no_client_text() {
    let store = start_store();
    let mut command = create_serve_command(&store, &["--log", "info", "--log-format", "json"]);
    let mut node = Node::spawn(command.stderr(Stdio::piped())).await;
    let reply = node.api.post_body("docs", json!({"forged\n{\"level\":\"ERROR\"}": 1})).await;
    node.api.get_path("/forged").await;
    let metrics = node.api.get_path("/metrics").await.expect_success();
    let metrics = metrics.as_str().unwrap();
    assert!(
        metrics.contains(r#"route="/v2/namespaces/{namespace}",status="400",code="unsupported"} 1"#),
        "{metrics}"
    );
    assert!(!metrics.contains("forged"));

    send_signal(&node.child, Signal::TERM);
    let mut log = String::new();
    node.child.stderr.take().unwrap().read_to_string(&mut log).await.unwrap();
    let lines: Vec<Json> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let line = lines.iter().find(|line| line["code"] == "unsupported").unwrap();
    assert_eq!(line["span"]["request_id"], reply.headers["x-request-id"].to_str().unwrap());
}

/// Returns the nice value of each thread of `node` that runs builds.
fn list_build_nice_values(node: &Node) -> Vec<i32> {
    let read_nice_value = |thread: std::io::Result<std::fs::DirEntry>| {
        let thread = thread.ok()?;
        let name = std::fs::read_to_string(thread.path().join("comm")).ok()?;
        let id = rustix::process::Pid::from_raw(thread.file_name().to_str()?.parse().ok()?);
        rustix::process::getpriority_process(id).ok().filter(|_| name.starts_with("background-"))
    };
    let threads = std::fs::read_dir(format!("/proc/{}/task", node.child.id().unwrap())).unwrap();
    threads.filter_map(read_nice_value).collect()
}

#[tokio::test]
async fn builds_keep_a_share_of_a_busy_machine() {
    let (store, inherited_value) = (start_store(), rustix::process::getpriority_process(None).unwrap());
    for (role, expected_value) in [("indexer", inherited_value), ("all", inherited_value.max(5))] {
        let node = Node::start(&store, &["--role", role]).await;
        let description = format!("the builds of the role {role} have the nice value {expected_value}");
        wait_until(&description, async || list_build_nice_values(&node) == [expected_value; 2]).await;
    }
}
