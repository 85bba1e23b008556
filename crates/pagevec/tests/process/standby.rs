//! `serve --standby` and `pagevec promote`, and the work that `pagevec status` must not overlook.

use futures::{StreamExt, stream};
use reqwest::Method;
use serde_json::json;

use crate::access::ADMIN_KEY;
use crate::support::{
    Api, Node, Reply, create_command, create_serve_command, expect_failure, start_store, wait_until,
};

const WRITER_KEY: &str = "dummy-writer-key-0000";
/// More than one page of a promotion.
const NAMESPACE_COUNT: usize = 65;

#[tokio::test]
async fn standby_reads_until_an_admin_promotes_it() {
    let store = start_store();
    let error = expect_failure(&mut create_serve_command(&store, &["--standby"])).await;
    assert!(error.contains("start without --standby"), "{error}");
    let old_node = Node::start(&store, &["--role", "query"]).await;
    let old_api = &old_node.api;
    let create_namespace =
        async |index| _ = old_api.upsert_row(&format!("docs-{index}"), 1).await.expect_success();
    stream::iter(0..NAMESPACE_COUNT).for_each_concurrent(8, create_namespace).await;

    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("keys.json");
    let keys = json!([{"name": "writer", "key": WRITER_KEY, "access": "read-write"}]);
    std::fs::write(&path, keys.to_string()).unwrap();
    let flags =
        ["--standby", "--role", "query", "--api-key", ADMIN_KEY, "--api-keys-file", path.to_str().unwrap()];
    let node = Node::start(&store, &flags).await;
    let api = node.api.with_key(ADMIN_KEY);
    old_api.upsert_row("docs-9", 2).await.expect_success();
    assert_eq!(api.count_rows("docs-9").await.expect_success()["aggregations"]["count"], 2);
    let refusal = api.upsert_row("docs-9", 3).await;
    refusal.expect_error(503, "standby", "pagevec promote");
    assert!(refusal.headers.contains_key("retry-after"));
    let status = api.get_path("/v1/status?page_size=1").await.expect_success();
    assert!(status["is_standby"] == true && status["members"].as_array().unwrap().len() == 1, "{status}");

    let create_promotion = |key| {
        let mut command = create_command();
        command.args(["promote", "--url", &api.url, "--api-key", key]);
        command
    };
    let error = expect_failure(&mut create_promotion(WRITER_KEY)).await;
    assert!(error.contains("forbidden"), "{error}");
    old_api.upsert_row("docs-0", 2).await.expect_success();
    let output = create_promotion(ADMIN_KEY).output().await.unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success() && text.contains(&format!("namespaces: {NAMESPACE_COUNT}")),
        "{output:?}"
    );
    // The first name is the only one of the second page.
    for name in ["docs-9", "docs-0", "new"] {
        old_api.upsert_row(name, 4).await.expect_error(503, "standby", "active fleet");
    }

    drop(node);
    let node = Node::start(&store, &flags).await;
    node.api.with_key(WRITER_KEY).upsert_row("docs-9", 3).await.expect_success();
    assert_eq!(old_api.count_rows("docs-9").await.expect_success()["aggregations"]["count"], 3);
}

async fn check_status(api: &Api) -> std::process::Output {
    create_command().args(["status", "--check", "--url", &api.url]).output().await.unwrap()
}

async fn wait_for_warning(api: &Api, expected: &str) {
    let has_warning = async || {
        let output = check_status(api).await;
        !output.status.success() && String::from_utf8_lossy(&output.stdout).contains(expected)
    };
    wait_until(expected, has_warning).await;
}

#[tokio::test]
async fn status_reports_the_blocked_purge_of_a_deleted_namespace() {
    let store = start_store();
    let node = Node::start(&store, &["--replicas", "1", "--gc-grace", "0s"]).await;
    let send = async |method, path: &str| {
        Reply::receive(node.api.create_request(method, path)).await.expect_success()
    };
    // The second deletion leaves a snapshot.
    for id in 0..2 {
        node.api.upsert_row("docs", id).await.expect_success();
        send(Method::DELETE, "/v2/namespaces/docs").await;
    }
    assert!(check_status(&node.api).await.status.success());
    send(Method::POST, "/v1/namespaces/docs/purge").await;
    wait_for_warning(&node.api, "does not exist, but a purge waits").await;
}

#[tokio::test]
async fn status_reports_a_superseded_fleet_and_a_versioned_mirror() {
    let store = start_store();
    let old_node = Node::start(&store, &[]).await;
    let endpoint = store.get_endpoint();
    let flags =
        ["--standby", "--record-mirror", "s3://pagevec/mirror", "--record-mirror-endpoint", &endpoint];
    let node = Node::start(&store, &flags).await;
    assert!(
        create_command().args(["promote", "--url", &node.api.url]).output().await.unwrap().status.success()
    );
    assert_eq!(old_node.api.get_path("/v1/status").await.expect_success()["is_standby"], true);
    assert!(check_status(&node.api).await.status.success());
    let marker_url = format!("{endpoint}/pagevec/mirror/cluster/versioned");
    assert!(reqwest::Client::new().put(marker_url).body("").send().await.unwrap().status().is_success());
    wait_for_warning(&node.api, "record mirror: the bucket has or had versioning").await;
}
