//! `serve --standby` and `pagevec promote`.

use futures::{StreamExt, stream};
use serde_json::json;

use crate::access::ADMIN_KEY;
use crate::support::{Node, create_command, create_serve_command, expect_failure, start_store};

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
