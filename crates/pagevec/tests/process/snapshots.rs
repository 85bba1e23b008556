//! Snapshots and purges through the HTTP API and the command line.

use pagevec_storage::Priority;
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::access::ADMIN_KEY;
use crate::head_recovery::open_bucket;
use crate::support::{Api, Node, Reply, create_command, start_store, wait_until};

async fn post_json(api: &Api, route: &str, body: Json) -> Reply {
    let request = api.create_request(Method::POST, &format!("/v1/namespaces/docs/{route}"));
    Reply::receive(request.body(body.to_string())).await
}

async fn send_delete(api: &Api, path: &str) -> Reply {
    Reply::receive(api.create_request(Method::DELETE, path)).await
}

#[tokio::test]
async fn a_held_row_can_be_exported_and_is_purged_from_every_object_after_the_release() {
    const SECRET: &str = "memorandum-7f3a-privileged";
    const VECTOR: [f32; 2] = [8191.375, -2047.625];
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let (node, bucket) = (Node::start(&store, &["--gc-grace", "0s"]).await, open_bucket(&store));
    let api = &node.api;
    let mut rows: Vec<_> =
        (1..500).map(|id| json!({"id": id, "vector": [1, id], "title": "public"})).collect();
    rows.push(json!({"id": 0, "vector": VECTOR, "title": SECRET}));
    rows[4]["title"] = SECRET.into();
    api.post_body("docs", json!({"upsert_rows": rows})).await.expect_success();
    let get_metadata = async || api.get_path("/v2/namespaces/docs/metadata").await.expect_success();
    wait_until("the rows are indexed", async || get_metadata().await["is_settled"] == true).await;
    for name in ["", "..", "a/b", "deleted-3", &"x".repeat(65)] {
        post_json(api, "snapshots", json!({"name": name})).await.expect_error(
            400,
            "invalid_input",
            "snapshot name",
        );
    }
    let hold = post_json(api, "snapshots", json!({"name": "hold"})).await.expect_success();
    api.post_body("docs", json!({"deletes": [0], "patch_rows": [{"id": 5, "title": "redacted"}]}))
        .await
        .expect_success();
    send_delete(api, "/v2/namespaces/docs").await.expect_error(409, "conflict", "hold");
    post_json(api, "purge", json!({"dry_run": true})).await.expect_error(400, "unsupported", "dry_run");
    let purge = post_json(api, "purge", json!({})).await.expect_success();
    let is_blocked = async || get_metadata().await["purge"]["blocking_snapshots"] == json!(["hold"]);
    wait_until("the snapshot is named", is_blocked).await;
    assert_eq!(get_metadata().await["erased_through_version"], hold["index_version"]);

    let mut export = create_command();
    export.args(["export", "--url", &api.url, "--namespace", "docs", "--snapshot", "hold"]);
    let output = export.arg(directory.path().join("hold.parquet")).output().await.unwrap();
    let expected = format!("wrote 500 rows of version {}", hold["index_version"]);
    assert!(String::from_utf8_lossy(&output.stdout).contains(&expected), "{output:?}");

    let patterns = [SECRET.as_bytes().to_vec(), VECTOR.map(f32::to_le_bytes).concat()];
    let find_patterns = async || {
        let mut is_found = [false; 2];
        for entry in bucket.list("", None, None, Priority::Head).await.unwrap() {
            let bytes = bucket.get(&entry.key, Priority::Head).await.unwrap().unzip().0.unwrap_or_default();
            for (is_found, pattern) in is_found.iter_mut().zip(&patterns) {
                *is_found |= bytes.windows(pattern.len()).any(|window| window == pattern);
            }
        }
        is_found
    };
    assert_eq!(find_patterns().await, [true; 2]);
    send_delete(api, &format!("/v1/namespaces/docs/snapshots/hold?version={}", hold["index_version"]))
        .await
        .expect_success();
    let is_complete = async || get_metadata().await["erased_through_version"] == purge["index_version"];
    wait_until("the purge is complete", is_complete).await;
    assert_eq!(find_patterns().await, [false; 2]);
    post_json(api, "snapshots/hold/restore", json!({})).await.expect_error(404, "snapshot_not_found", "hold");
}

#[tokio::test]
async fn no_accepted_release_removes_a_new_snapshot_when_it_is_repeated() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    let api = &node.api;
    let create_hold = async || {
        let hold = post_json(api, "snapshots", json!({"name": "hold"})).await.expect_success();
        format!("?version={}", hold["index_version"])
    };
    let create_release = |query: &str| {
        api.create_request(Method::DELETE, &format!("/v1/namespaces/docs/snapshots/hold{query}"))
    };
    let send_keyed = |query: &str, key| Reply::receive(create_release(query).header("idempotency-key", key));
    api.upsert_row("docs", 1).await.expect_success();
    let first_query = create_hold().await;
    for query in ["", "?version=", "?version=-1", "?index_version=1"] {
        Reply::receive(create_release(query)).await.expect_error(400, "invalid_input", "version");
    }
    Reply::receive(create_release(&first_query)).await.expect_success();
    create_hold().await;
    Reply::receive(create_release(&first_query)).await.expect_error(409, "conflict", "created again");
    let keyed_response = send_keyed("", "first").await.expect_success();

    // Versions continue after the deletion of the namespace.
    send_delete(api, "/v2/namespaces/docs").await.expect_success();
    api.upsert_row("docs", 1).await.expect_success();
    let third_query = create_hold().await;
    Reply::receive(create_release(&first_query)).await.expect_error(409, "conflict", "created again");
    assert_eq!(send_keyed("", "first").await.expect_success(), keyed_response);
    // The release of another version is not an earlier attempt of this retry.
    Reply::receive(create_release(&third_query).header("x-stainless-retry-count", 1)).await.expect_success();

    send_keyed(&create_hold().await, "second").await.expect_success();
    send_keyed(&create_hold().await, "second").await.expect_error(400, "invalid_input", "");
}

#[tokio::test]
async fn a_delayed_attempt_of_a_refused_release_keeps_a_new_snapshot() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    let api = &node.api;
    let send_release = |key: &str, retry_count: u32| {
        let request = api.create_request(Method::DELETE, "/v1/namespaces/docs/snapshots/hold");
        Reply::receive(request.header("idempotency-key", key).header("x-stainless-retry-count", retry_count))
    };
    send_release("misspelled", 0).await.expect_error(404, "snapshot_not_found", "hold");
    post_json(api, "purge", json!({})).await.expect_error(404, "namespace_not_found", "docs");

    api.upsert_row("docs", 1).await.expect_success();
    send_release("marked", 1).await.expect_error(404, "outcome_unknown", "hold");
    send_release("unmarked", 0).await.expect_error(404, "snapshot_not_found", "hold");
    post_json(api, "snapshots", json!({"name": "hold"})).await.expect_success();
    for key in ["marked", "unmarked"] {
        send_release(key, 0).await.expect_error(404, "snapshot_not_found", "Idempotency-Key");
    }
    send_release("new", 0).await.expect_success();
}

#[tokio::test]
async fn a_copy_needs_a_key_that_covers_its_source() {
    const KEY: &str = "dummy-writer-key-0000";
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let keys_path = directory.path().join("keys.json");
    let keys = json!([{"name": "acme", "key": KEY, "access": "read-write", "namespace_prefixes": ["acme-"]}]);
    std::fs::write(&keys_path, keys.to_string()).unwrap();
    let node =
        Node::start(&store, &["--api-key", ADMIN_KEY, "--api-keys-file", keys_path.to_str().unwrap()]).await;
    for name in ["acme-docs", "other"] {
        node.api.with_key(ADMIN_KEY).upsert_row(name, 1).await.expect_success();
    }
    let api = node.api.with_key(KEY);
    api.post_body("acme-copy", json!({"copy_from_namespace": "other"})).await.expect_error(
        403,
        "forbidden",
        "other",
    );
    api.post_body("acme-copy", json!({"copy_from_namespace": "acme-docs"})).await.expect_success();
}
