//! Equal import commands that divide their rows into different parts.

use std::sync::Arc;

use tokio::process::Child;
use tokio::sync::{Notify, SetOnce};

use super::faults::{count_rows, get_metadata, write_vectors};
use super::proxy::start_proxy;
use super::*;

fn create_import(api: &Api, path: &Path) -> Command {
    let mut command = create_bulk_command("import", api, "docs", path);
    command.args(["--no-discovery", "--part-size", "64000", "--first-id", "0"]);
    command
}

/// Starts an import of `path`, and returns once it has sent a request with `suffix`. That waits until the cell is set.
async fn start_blocked_import(api: &Api, path: &Path, suffix: &'static str) -> (Child, Arc<SetOnce<()>>) {
    let (arrival, release) = (Arc::new(Notify::new()), Arc::new(SetOnce::new()));
    let signals = (arrival.clone(), release.clone());
    let proxy = start_proxy(api, move |request| {
        let (arrival, release) = signals.clone();
        async move {
            if request.path.ends_with(suffix) {
                arrival.notify_one();
                release.wait().await;
            }
            request.forward().await
        }
    })
    .await;
    let child = create_import(&proxy, path).args(["--concurrency", "1"]).spawn().unwrap();
    tokio::time::timeout(TIMEOUT, arrival.notified()).await.unwrap();
    (child, release)
}

async fn finish_blocked_import((child, release): (Child, Arc<SetOnce<()>>)) {
    release.set(()).unwrap();
    let output = tokio::time::timeout(TIMEOUT, child.wait_with_output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn equal_commands_with_different_limits_both_succeed_and_publish_once() {
    let run_commands = async |suffix, is_second_faster| {
        let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
        let (node, small_node) =
            tokio::join!(Node::start(&store, &[]), Node::start(&store, &["--max-body-size", "16KiB"]));
        let path = write_vectors(directory.path());
        let first = start_blocked_import(&node.api, &path, suffix).await;
        let second = start_blocked_import(&small_node.api, &path, "/commit").await;
        let (faster, slower) = if is_second_faster { (second, first) } else { (first, second) };
        finish_blocked_import(faster).await;
        assert_has_vectors(&node.api, "docs").await;
        assert_eq!(get_metadata(&node.api).await["open_import_ids"], json!([]));
        node.api.post_body("docs", json!({"deletes": [5]})).await.expect_success();
        finish_blocked_import(slower).await;
        assert_eq!(count_rows(&node.api).await, ROW_COUNT - 1, "the deleted row is back");
    };
    tokio::join!(
        run_commands("/parts/1", true),
        run_commands("/parts/1", false),
        run_commands("/commit", true)
    );
}

#[tokio::test]
async fn a_surplus_part_of_another_command_is_not_published() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let import = start_blocked_import(&node.api, &write_vectors(directory.path()), "/commit").await;
    let request = node.api.create_request(Method::PUT, "/v1/namespaces/docs/imports/1/parts/50?first_id=0");
    Reply::receive(request.body(encode_rows(&[1.0; DIMENSION], DIMENSION))).await.expect_success();
    finish_blocked_import(import).await;
    assert_has_vectors(&node.api, "docs").await;
}
