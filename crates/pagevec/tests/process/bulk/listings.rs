//! Imports whose result depends on the listings of a bucket.

use super::faults::put_object;
use super::*;

async fn put_objects(store: &TestStore, prefix: &str, count: usize) {
    let api = Api::new(&store.get_endpoint());
    for index in 0..count {
        let request = api.create_request(Method::PUT, &format!("/pagevec/{prefix}{index}"));
        Reply::receive(request.body("[1]")).await.expect_success();
    }
}

fn create_import(store: &TestStore, node: &Node) -> Command {
    let mut command = create_bulk_command("import", &node.api, "docs", "s3://pagevec/table/data/");
    allow_bucket_access(command.args(["--format", "jsonl"]), store);
    command
}

#[tokio::test]
async fn an_empty_object_without_an_extension_is_not_a_directory_marker() {
    let store = start_store();
    let (node, endpoint) = (Node::start(&store, &[]).await, store.get_endpoint());
    put_object(&endpoint, "input/000000_0", encode_rows(&create_vectors(), DIMENSION)).await;
    put_object(&endpoint, "input/empty/", Vec::new()).await;
    put_object(&endpoint, "input/score=0.5/", Vec::new()).await;
    let mut command = create_bulk_command("import", &node.api, "docs", "s3://pagevec/input/");
    expect_success(allow_bucket_access(command.args(["--format", "npy", "--first-id", "0"]), &store)).await;
    put_object(&endpoint, "input/000001_0", Vec::new()).await;
    assert!(expect_failure(&mut command).await.contains("000001_0"));
}

#[tokio::test]
async fn an_iceberg_log_is_found_after_any_number_of_manifests() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    put_objects(&store, "table/data/", 1).await;
    put_objects(&store, "table/metadata/snap-", 1000).await;
    put_object(&store.get_endpoint(), "table/metadata/v1.metadata.json", "{}".into()).await;
    assert!(expect_failure(&mut create_import(&store, &node)).await.contains("deleted and overwritten rows"));
}

#[tokio::test]
async fn an_object_is_found_after_any_number_of_similar_keys() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    put_objects(&store, "table/data/shard1/", 100).await;
    put_objects(&store, "table/data/shard1", 1).await;
    expect_success(&mut create_import(&store, &node)).await;
    assert_eq!(node.api.count_rows("docs").await.body["aggregations"]["count"], 101);
}
