//! Overlapping commands with the same input or output.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::http::StatusCode;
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

async fn start_blocked_import(api: &Api, path: &Path, suffix: &'static str) -> (Child, Arc<SetOnce<()>>) {
    start_blocked_command(api, suffix, |proxy| create_import(proxy, path)).await
}

/// Starts a command, and returns once it has sent a request with `suffix`. That waits until the cell is set.
async fn start_blocked_command(
    api: &Api,
    suffix: &'static str,
    create_command: impl FnOnce(&Api) -> Command,
) -> (Child, Arc<SetOnce<()>>) {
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
    let child = create_command(&proxy).args(["--concurrency", "1"]).spawn().unwrap();
    tokio::time::timeout(TIMEOUT, arrival.notified()).await.unwrap();
    (child, release)
}

async fn finish_blocked_command((child, release): (Child, Arc<SetOnce<()>>)) {
    release.set(()).unwrap();
    let output = tokio::time::timeout(TIMEOUT, child.wait_with_output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn overlapping_imports_do_not_split_an_attribute() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--role", "query"]).await;
    let create_command = |api: &Api, id: u64, name: &str| {
        let path = directory.path().join(format!("{id}.csv"));
        std::fs::write(&path, format!("id,vector,{name}\n{id},[{id}],true\n")).unwrap();
        let mut command = create_bulk_command("import", api, "docs", path);
        command.arg("--no-discovery").stderr(std::process::Stdio::piped());
        command
    };
    let start_import = async |id, name, flags: &[&str]| {
        let create_import = |proxy: &Api| {
            let mut command = create_command(proxy, id, name);
            command.args(flags);
            command
        };
        start_blocked_command(&node.api, "/commit", create_import).await
    };
    let expect_refusal = async |(child, release): (Child, Arc<SetOnce<()>>)| {
        release.set(()).unwrap();
        let output = tokio::time::timeout(TIMEOUT, child.wait_with_output()).await.unwrap().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains("only in case or punctuation"), "{message}");
    };
    let first = start_import(1, "privileged", &[]).await;
    let before_publication = start_import(2, "Privileged", &[]).await;
    let after_publication = start_import(3, "PRIVILEGED", &[]).await;
    let equal = start_import(4, "privileged", &[]).await;
    let declared = start_import(5, "privileged_", &["--schema", r#"{"privileged_": "bool"}"#]).await;
    first.1.set(()).unwrap();
    let is_committed =
        async || node.api.get_path("/v2/namespaces/docs/metadata").await.body["schema"].is_object();
    wait_until("the first import is committed", is_committed).await;
    expect_refusal(before_publication).await;
    let _indexer = Node::start(&store, &["--role", "indexer"]).await;
    assert!(
        tokio::time::timeout(TIMEOUT, first.0.wait_with_output()).await.unwrap().unwrap().status.success()
    );
    expect_refusal(after_publication).await;
    finish_blocked_command(declared).await;
    finish_blocked_command(equal).await;
    assert_eq!(count_rows(&node.api).await, 3);
    assert_eq!(get_metadata(&node.api).await["open_import_ids"], json!([]));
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
        finish_blocked_command(faster).await;
        assert_has_vectors(&node.api, "docs").await;
        assert_eq!(get_metadata(&node.api).await["open_import_ids"], json!([]));
        node.api.post_body("docs", json!({"deletes": [5]})).await.expect_success();
        finish_blocked_command(slower).await;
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
    finish_blocked_command(import).await;
    assert_has_vectors(&node.api, "docs").await;
}

/// Delays the `POST /imports` with `request_index` of a second command, whose node has `node_arguments`, until the first
/// command has finished and a row is deleted. With `drops_response`, the request takes effect before that, and gets 502.
async fn assert_delayed_begin_keeps_delete(
    node_arguments: &[&str],
    request_index: usize,
    drops_response: bool,
) {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let (node, second_node) = tokio::join!(Node::start(&store, &[]), Node::start(&store, node_arguments));
    let path = write_vectors(directory.path());
    let first = start_blocked_import(&node.api, &path, "/commit").await;
    let (arrival, release) = (Arc::new(Notify::new()), Arc::new(SetOnce::new()));
    let state = (arrival.clone(), release.clone(), Arc::new(AtomicUsize::new(0)));
    let proxy = start_proxy(&second_node.api, move |request| {
        let (arrival, release, request_count) = state.clone();
        async move {
            if !request.path.ends_with("/imports")
                || request_count.fetch_add(1, Ordering::Relaxed) != request_index
            {
                return request.forward().await;
            }
            let delay = async {
                arrival.notify_one();
                release.wait().await;
            };
            if drops_response {
                drop(request.forward().await);
                delay.await;
                return (StatusCode::BAD_GATEWAY, Default::default());
            }
            delay.await;
            request.forward().await
        }
    })
    .await;
    let second = create_import(&proxy, &path).spawn().unwrap();
    tokio::time::timeout(TIMEOUT, arrival.notified()).await.unwrap();
    finish_blocked_command(first).await;
    node.api.post_body("docs", json!({"deletes": [5]})).await.expect_success();
    finish_blocked_command((second, release)).await;
    assert_eq!(count_rows(&node.api).await, ROW_COUNT - 1, "the deleted row is back");
    assert_eq!(get_metadata(&node.api).await["open_import_ids"], json!([]));
}

#[tokio::test]
async fn a_command_that_starts_again_follows_the_finished_import_that_it_has_left() {
    assert_delayed_begin_keeps_delete(&["--max-body-size", "16KiB"], 1, false).await;
}

#[tokio::test]
async fn a_retried_begin_follows_the_finished_import_of_its_first_attempt() {
    assert_delayed_begin_keeps_delete(&[], 0, true).await;
}

#[tokio::test]
async fn repeating_a_killed_command_keeps_a_delete_after_an_equal_command_has_finished() {
    let run_commands = async |suffix, node_arguments: &[&str]| {
        let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
        let (node, second_node) = tokio::join!(Node::start(&store, &[]), Node::start(&store, node_arguments));
        let path = write_vectors(directory.path());
        let (mut interrupted, _release) = start_blocked_import(&node.api, &path, suffix).await;
        expect_success(&mut create_import(&second_node.api, &path)).await;
        interrupted.kill().await.unwrap();
        let mut command = create_import(&node.api, &path);
        node.api.post_body("docs", json!({"deletes": [5]})).await.expect_success();
        let confirmation = expect_repetition(&mut command).await;
        assert_eq!(count_rows(&node.api).await, ROW_COUNT - 1, "the deleted row is back");
        expect_success(command.arg(confirmation)).await;
        assert_has_vectors(&node.api, "docs").await;
    };
    tokio::join!(
        run_commands("/parts/1", &[]),
        run_commands("/commit", &[]),
        run_commands("/parts/1", &["--max-body-size", "16KiB"])
    );
}

#[tokio::test]
async fn invalid_input_aborts_the_upload_that_the_command_has_left() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let (node, small_node) =
        tokio::join!(Node::start(&store, &[]), Node::start(&store, &["--max-body-size", "16KiB"]));
    let (path, mut vectors) = (directory.path().join("rows.npy"), create_vectors().repeat(4));
    *vectors.last_mut().unwrap() = f32::NAN;
    std::fs::write(&path, encode_rows(&vectors, DIMENSION)).unwrap();
    start_blocked_import(&node.api, &path, "/parts/1").await.0.kill().await.unwrap();
    let message = expect_failure(create_import(&small_node.api, &path).args(["--concurrency", "1"])).await;
    assert!(message.contains("starting again") && message.contains("nothing was imported"), "{message}");
    assert_eq!(node.api.get_path("/v1/namespaces/docs/imports/1").await.status, 404);
}

#[tokio::test]
async fn a_link_with_another_partition_value_does_not_resume_the_import_of_its_target() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let [target, link] = ["privilege=no", "privilege=yes"].map(|name| directory.path().join(name));
    let path = write_vectors(&target);
    std::os::unix::fs::symlink(&target, &link).unwrap();
    expect_success(&mut create_import(&node.api, &path)).await;
    expect_success(&mut create_import(&node.api, &link.join(path.file_name().unwrap()))).await;
    assert_eq!(list_rows(&node.api, "docs").await[0]["privilege"], "yes");
}

#[tokio::test]
async fn a_relative_path_repeats_the_import_if_the_omitted_directory_gives_no_attribute() {
    let run_commands = async |is_first_relative: bool| {
        let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
        let (node, partition) = (Node::start(&store, &[]).await, directory.path().join("batch=7"));
        std::fs::create_dir(&partition).unwrap();
        std::fs::write(partition.join("rows.csv"), "id,vector,batch\n1,[1],7\n").unwrap();
        let create_command = |api: &Api, is_relative| {
            let path = if is_relative { "rows.csv".into() } else { partition.join("rows.csv") };
            let mut command = create_bulk_command("import", api, "docs", path);
            command.arg("--no-discovery").current_dir(&partition);
            command
        };
        expect_success(&mut create_command(&node.api, is_first_relative)).await;
        node.api.post_body("docs", json!({"deletes": [1]})).await.expect_success();
        expect_repetition(&mut create_command(&node.api, !is_first_relative)).await;
        assert_eq!(count_rows(&node.api).await, 0, "the deleted row is back");
    };
    tokio::join!(run_commands(false), run_commands(true));
}

#[tokio::test]
async fn a_repetition_from_another_partition_directory_needs_a_confirmation() {
    let run_commands = async |first_depth: usize, second_depth: usize| {
        let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
        let (node, components) = (Node::start(&store, &[]).await, ["matter=1/", "batch=7/", "rows.jsonl"]);
        std::fs::create_dir_all(directory.path().join(components[..2].concat())).unwrap();
        let row = json!({"id": 1, "vector": [1], "matter": 1, "batch": 7});
        std::fs::write(directory.path().join(components.concat()), row.to_string()).unwrap();
        let create_command = |api: &Api, depth: usize| {
            let mut command = create_bulk_command("import", api, "docs", components[depth..].concat());
            command.arg("--no-discovery").current_dir(directory.path().join(components[..depth].concat()));
            command
        };
        expect_success(&mut create_command(&node.api, first_depth)).await;
        node.api.post_body("docs", json!({"deletes": [1]})).await.expect_success();
        let mut command = create_command(&node.api, second_depth);
        let confirmation = expect_repetition(&mut command).await;
        assert_eq!(count_rows(&node.api).await, 0, "the deleted row is back");
        assert_eq!(get_metadata(&node.api).await["open_import_ids"], json!([]));
        expect_success(command.arg(confirmation)).await;
        assert_eq!(count_rows(&node.api).await, 1);
    };
    tokio::join!(run_commands(0, 2), run_commands(1, 0), run_commands(2, 1));
}

#[tokio::test]
async fn a_command_imports_again_after_a_shared_import_without_later_writes() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let (node, path) = (Node::start(&store, &[]).await, write_vectors(directory.path()));
    start_blocked_import(&node.api, &path, "/commit").await.0.kill().await.unwrap();
    let mut command = create_import(&node.api, &path);
    expect_success(&mut command).await;
    let message = expect_success(&mut command).await;
    assert!(!message.contains("resuming"), "{message}");
}

#[tokio::test]
async fn cancelling_a_superseded_import_cancels_its_successor() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    let send_request = async |method, suffix: &str, body: Json| {
        let request = node.api.create_request(method, &format!("/v1/namespaces/docs/imports{suffix}"));
        Reply::receive(request.json(&body)).await.expect_success()
    };
    for part_layout in [1, 2] {
        let body =
            json!({"resume_key": "key", "part_layout": part_layout, "distance_metric": "cosine_distance"});
        assert_eq!(send_request(Method::POST, "", body).await["import_id"], part_layout);
    }
    send_request(Method::PUT, "/2/parts/0", json!({"upsert_rows": [{"id": 1, "vector": [1]}]})).await;
    send_request(Method::POST, "/2/commit", json!({"part_count": 1})).await;
    Reply::receive(node.api.create_request(Method::DELETE, "/v1/namespaces/docs/imports/1"))
        .await
        .expect_success();
    assert_eq!(node.api.get_path("/v1/namespaces/docs/imports/2").await.status, 404);
}

#[tokio::test]
async fn a_delayed_export_keeps_the_job_of_a_later_export_to_its_file() {
    for suffix in ["/exports", "/exports/find"] {
        let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
        let node = Node::start(&store, &["--role", "query"]).await;
        node.api.upsert_row("docs", 1).await.expect_success();
        let create_export = |api: &Api| {
            let mut command =
                create_bulk_command("export", api, "docs", directory.path().join("rows.parquet"));
            command.arg("--no-discovery");
            command
        };
        let first = start_blocked_command(&node.api, suffix, create_export).await;
        let second = start_blocked_command(&node.api, "/parts/0", create_export).await;
        finish_blocked_command(first).await;
        finish_blocked_command(second).await;
    }
}
