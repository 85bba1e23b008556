//! `pagevec recover-head`, with a node running.

use pagevec_storage::{Credentials, Environment, Priority, Store, StoreConfig};
use pagevec_store::TestStore;
use serde_json::json;
use tokio::process::Command;

use crate::support::{Node, create_command, expect_failure, start_store, wait_until};

const STORE_URL: &str = "s3://pagevec/test";
const HEAD_KEY: &str = "heads/docs!head";
const COPY_KEY: &str = "head-copies/docs!copy";

pub fn open_bucket(store: &TestStore) -> Store {
    let config =
        StoreConfig::new(STORE_URL, Some(store.get_endpoint()), Credentials::from_keys("test", "test"));
    Store::open(&config, Environment::system(1)).unwrap()
}

pub fn create_recovery_command(store: &TestStore, namespace: &str) -> Command {
    let mut command = create_command();
    command.args([
        "recover-head",
        "--namespace",
        namespace,
        "--store",
        STORE_URL,
        "--endpoint",
        &store.get_endpoint(),
    ]);
    command.envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")]);
    command
}

async fn assert_row_count(node: &Node, expected: u64) {
    assert_eq!(node.api.count_rows("docs").await.expect_success()["aggregations"]["count"], expected);
}

#[tokio::test]
async fn deleted_or_corrupt_head_is_recovered_from_its_copy() {
    let store = start_store();
    let (node, bucket) = (Node::start(&store, &["--gc-grace", "0s"]).await, open_bucket(&store));
    for row_count in 1..=2 {
        node.api.upsert_row("docs", row_count).await.expect_success();
        if row_count == 1 {
            bucket.delete(vec![HEAD_KEY.into()]).await.unwrap();
            node.api.upsert_row("docs", 9).await.expect_error(503, "head_lost", "is missing");
        } else {
            bucket.put(HEAD_KEY, "text".into(), Priority::Head).await.unwrap();
            node.api.upsert_row("docs", 9).await.expect_error(500, "corrupt_data", "recover-head");
        }
        assert!(create_recovery_command(&store, "docs").output().await.unwrap().status.success());
        assert_row_count(&node, row_count).await;
    }
    let is_settled =
        async || node.api.get_path("/v2/namespaces/docs/metadata").await.body["is_settled"] == true;
    wait_until("the rows are indexed", is_settled).await;
    assert_row_count(&node, 2).await;
    let metrics = node.api.get_path("/metrics").await.body;
    let count = metrics
        .as_str()
        .unwrap()
        .lines()
        .find_map(|line| line.strip_prefix("pagevec_head_check_failures_total "));
    assert!(count.unwrap().parse::<u64>().unwrap() >= 2);
    assert!(expect_failure(&mut create_recovery_command(&store, "other")).await.contains("has no object"));
}

#[tokio::test]
async fn recovery_that_discards_writes_must_be_explicit() {
    let store = start_store();
    let (node, bucket) = (Node::start(&store, &["--role", "query"]).await, open_bucket(&store));
    node.api.upsert_row("docs", 1).await.expect_success();
    let (old_head, _) = bucket.get(HEAD_KEY, Priority::Head).await.unwrap().unwrap();
    for id in 2..5 {
        node.api.upsert_row("docs", id).await.expect_success();
    }
    let recover_explicitly = async || {
        let mut command = create_recovery_command(&store, "docs");
        assert!(expect_failure(&mut command).await.contains("--accept-data-loss"));
        command.arg("--accept-data-loss").output().await.unwrap()
    };
    bucket.put(HEAD_KEY, old_head.clone(), Priority::Head).await.unwrap();
    bucket.delete(vec![COPY_KEY.into()]).await.unwrap();
    assert!(recover_explicitly().await.status.success());
    assert_row_count(&node, 1).await;

    bucket.delete(vec![HEAD_KEY.into(), COPY_KEY.into()]).await.unwrap();
    assert!(recover_explicitly().await.status.success());
    node.api.count_rows("docs").await.expect_error(404, "namespace_not_found", "docs");
    node.api.upsert_row("docs", 7).await.expect_success();
    assert_row_count(&node, 1).await;

    // After garbage collection, the old head references a deleted log object.
    let _indexer = Node::start(&store, &["--role", "indexer", "--gc-grace", "0s"]).await;
    let is_settled =
        async || node.api.get_path("/v2/namespaces/docs/metadata").await.body["is_settled"] == true;
    wait_until("the garbage is collected", is_settled).await;
    drop((node, _indexer));
    bucket.put(HEAD_KEY, old_head, Priority::Head).await.unwrap();
    bucket.delete(vec![COPY_KEY.into()]).await.unwrap();
    let output = recover_explicitly().await;
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("missing object"));
}

#[tokio::test]
async fn listings_and_the_status_show_a_corrupt_or_missing_head_beside_the_other_namespaces() {
    let store = start_store();
    let (mut node, bucket) = (Node::start(&store, &["--role", "query"]).await, open_bucket(&store));
    for name in ["contracts", "docs", "emails"] {
        node.api.upsert_row(name, 1).await.expect_success();
        node.api.upsert_row(name, 2).await.expect_success();
    }
    bucket.put(HEAD_KEY, "text".into(), Priority::Head).await.unwrap();
    for (deleted_key, code) in
        [(None, "corrupt_data"), (Some(HEAD_KEY), "head_lost"), (Some(COPY_KEY), "head_lost")]
    {
        bucket.delete(deleted_key.into_iter().map(String::from).collect()).await.unwrap();
        if deleted_key == Some(COPY_KEY) {
            node = Node::start(&store, &["--role", "query"]).await;
        }
        let page = node.api.get_path("/v1/namespaces?page_size=2").await.expect_success();
        assert_eq!(page["namespaces"][0], json!({"id": "contracts"}));
        assert_eq!((&page["namespaces"][1]["code"], &page["next_cursor"]), (&json!(code), &json!("docs")));
        let status = node.api.get_path("/v1/status").await.expect_success();
        assert_eq!(status["namespaces"][1]["id"], "emails");
        assert_eq!(status["failed_namespaces"][0]["code"], code);
        let output = create_command().args(["status", "--url", &node.api.url]).output().await.unwrap();
        assert!(String::from_utf8(output.stdout).unwrap().contains("ERROR docs: the head"));
    }
}

#[tokio::test]
async fn listings_show_a_rolled_back_head() {
    let store = start_store();
    let (node, bucket) = (Node::start(&store, &["--role", "query"]).await, open_bucket(&store));
    node.api.upsert_row("docs", 1).await.expect_success();
    let (old_head, _) = bucket.get(HEAD_KEY, Priority::Head).await.unwrap().unwrap();
    for id in 2..4 {
        node.api.upsert_row("docs", id).await.expect_success();
    }
    bucket.put(HEAD_KEY, old_head, Priority::Head).await.unwrap();
    for node in [node, Node::start(&store, &["--role", "query"]).await] {
        let page = node.api.get_path("/v1/namespaces").await.expect_success();
        assert_eq!(page["namespaces"][0]["code"], "head_lost");
    }
}
