//! Transfers whose requests go to several nodes.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use axum::http::StatusCode;
use futures::future::join_all;

use super::faults::{put_object, write_vectors};
use super::proxy::{start_proxy, start_refusing_proxy};
use super::*;

#[tokio::test]
async fn parts_fit_the_limit_of_the_smallest_node() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let nodes = tokio::join!(Node::start(&store, &[]), Node::start(&store, &["--max-body-size", "16KiB"]));
    let api = &nodes.0.api;
    wait_until("the nodes are connected", async || {
        api.get_path("/v1/nodes").await.body["nodes"][1].is_object()
    })
    .await;
    let mut status = api.get_path("/v1/status").await.expect_success();
    // The first member begins the job.
    for namespace in ["reversed", "original"] {
        status["members"].as_array_mut().unwrap().reverse();
        let status = status.to_string();
        let proxy = start_proxy(api, move |request| {
            let status = status.clone();
            async move {
                match request.path.starts_with("/v1/status") {
                    true => (StatusCode::OK, status.into()),
                    false => request.forward().await,
                }
            }
        })
        .await;
        let mut command = create_bulk_command("import", &proxy, namespace, write_vectors(directory.path()));
        expect_success(command.args(["--part-size", "64000"])).await;
        assert_has_vectors(api, namespace).await;
    }
}

#[tokio::test]
async fn a_restarted_node_is_used_again() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let mut status = node.api.get_path("/v1/status").await.expect_success();
    let id = status["members"][0]["id"].as_str().unwrap().to_owned();
    let part_count = Arc::new(AtomicUsize::new(0));
    // The node has another id once its advertised address has received a part.
    let counter = part_count.clone();
    let restarting_node = start_proxy(&node.api, move |request| {
        let (id, has_restarted) = (id.clone(), counter.load(SeqCst) > 0);
        async move {
            let (code, body) = request.forward().await;
            (
                code,
                if has_restarted { String::from_utf8_lossy(&body).replace(&id, "new").into() } else { body },
            )
        }
    })
    .await;
    let counter = part_count.clone();
    let advertised = start_proxy(&restarting_node, move |request| {
        counter.fetch_add((request.method == Method::PUT).into(), SeqCst);
        request.forward()
    })
    .await;
    status["members"][0]["http_address"] = advertised.url.trim_start_matches("http://").into();
    let proxy = start_proxy(&restarting_node, move |request| {
        let status = status.to_string();
        async move {
            match request.path.starts_with("/v1/status") {
                true => (StatusCode::OK, status.into()),
                false if request.method == Method::PUT => (StatusCode::BAD_GATEWAY, "".into()),
                false => request.forward().await,
            }
        }
    })
    .await;
    let mut command = create_bulk_command("import", &proxy, "docs", write_vectors(directory.path()));
    expect_success(command.args(["--part-size", "64000", "--concurrency", "1", "--retry-timeout", "20s"]))
        .await;
    assert!(part_count.load(SeqCst) > 1);
    assert_has_vectors(&node.api, "docs").await;
}

/// Imports through `node`. After the first part, `--url` fails, and the advertised address of `node` leads to
/// `successor`. Returns whether the command succeeds, and whether `successor` gets a request other than a probe.
async fn import_through_successor(node: &Node, successor: &Node, retry_timeout: &str) -> (bool, bool) {
    let (is_replaced, is_used) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(false)));
    let state = (is_replaced.clone(), is_used.clone(), successor.api.clone());
    let advertised = start_proxy(&node.api, move |request| {
        let (is_replaced, is_used, successor) = state.clone();
        async move {
            if !is_replaced.fetch_or(request.method == Method::PUT, SeqCst) {
                return request.forward().await;
            }
            is_used.fetch_or(request.path != "/healthz", SeqCst);
            request.forward_to(successor).await
        }
    })
    .await;
    let id = node.api.get_path("/healthz").await.expect_success()["node_id"].take();
    let mut status = node.api.get_path("/v1/status").await.expect_success();
    status["members"].as_array_mut().unwrap().retain(|member| member["id"] == id);
    status["members"][0]["http_address"] = advertised.url.trim_start_matches("http://").into();
    let proxy = start_proxy(&node.api, move |request| {
        let (status, is_replaced) = (status.to_string(), is_replaced.load(SeqCst));
        async move {
            match request.path.starts_with("/v1/status") {
                true => (StatusCode::OK, status.into()),
                false if is_replaced || request.method == Method::PUT => (StatusCode::BAD_GATEWAY, "".into()),
                false => request.forward().await,
            }
        }
    })
    .await;
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_bulk_command("import", &proxy, "docs", write_vectors(directory.path()));
    command.args(["--part-size", "64000", "--concurrency", "1", "--retry-timeout", retry_timeout]);
    let output = tokio::time::timeout(TIMEOUT, command.output()).await.unwrap().unwrap();
    (output.status.success(), is_used.load(SeqCst))
}

#[tokio::test]
async fn a_restarted_node_is_used_after_all_other_nodes_have_failed() {
    let store = start_store();
    let (node, successor) = (Node::start(&store, &[]).await, Node::start(&store, &[]).await);
    assert_eq!(import_through_successor(&node, &successor, "20s").await, (true, true));
    assert_has_vectors(&node.api, "docs").await;
}

#[tokio::test]
async fn a_node_on_a_copy_of_the_bucket_does_not_replace_a_failed_one() {
    let (store, copy) = (start_store(), start_store());
    let (node, key) = (Node::start(&store, &[]).await, "test/cluster/secret");
    let request = Api::new(&store.get_endpoint()).create_request(Method::GET, &format!("/pagevec/{key}"));
    let secret = request.send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap();
    put_object(&copy.get_endpoint(), key, secret.into()).await;
    let successor = Node::start(&copy, &[]).await;
    assert_eq!(import_through_successor(&node, &successor, "3s").await, (false, false));
}

#[tokio::test]
async fn concurrent_part_requests_load_the_exported_version_once() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    let post_json = async |path: &str, body: Json| {
        let request = node.api.create_request(Method::POST, &format!("/v1/namespaces/docs/{path}"));
        Reply::receive(request.json(&body)).await.expect_success()
    };
    node.api.upsert_row("docs", 0).await.expect_success();
    let initial_bytes = store.get_stats().total.write_bytes;
    let ids = Vec::from_iter((1..100_000u64).map(|index| index << 32));
    node.api.post_body("docs", json!({"deletes": ids})).await.expect_success();
    let log_bytes = store.get_stats().total.write_bytes - initial_bytes;
    post_json("snapshots", json!({"name": "hold"})).await;
    let indexer = Node::start(&store, &["--role", "indexer"]).await;
    wait_until("the log is indexed", async || {
        node.api.get_path("/v2/namespaces/docs/metadata").await.body["index"]["status"] == "up-to-date"
    })
    .await;
    let export = post_json("exports", json!({"snapshot": "hold"})).await;
    let path = format!("/v1/namespaces/docs/exports/{}/parts/0", export["export_id"]);
    store.configure(|settings| settings.profile = Profile::Brief);
    let initial_bytes = store.get_stats().total.read_bytes;
    for response in join_all((0..16).map(|_| indexer.api.create_request(Method::GET, &path).send())).await {
        assert_eq!(response.unwrap().status(), 200);
    }
    let load_count = (store.get_stats().total.read_bytes - initial_bytes) / log_bytes;
    assert!(load_count <= 1, "the log was read {load_count} times");
}

#[tokio::test]
async fn a_part_that_exceeds_the_limit_of_one_node_is_sent_to_another() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let smaller_node = start_refusing_proxy(&node.api, "/parts/0", StatusCode::PAYLOAD_TOO_LARGE).await;
    let mut status = node.api.get_path("/v1/status").await.expect_success();
    status["members"][0]["http_address"] = smaller_node.url.trim_start_matches("http://").into();
    let proxy = start_proxy(&node.api, move |request| {
        let status = status.to_string();
        async move {
            match request.path.starts_with("/v1/status") {
                true => (StatusCode::OK, status.into()),
                false => request.forward().await,
            }
        }
    })
    .await;
    expect_success(&mut create_bulk_command("import", &proxy, "docs", write_vectors(directory.path()))).await;
    assert_has_vectors(&node.api, "docs").await;
}
