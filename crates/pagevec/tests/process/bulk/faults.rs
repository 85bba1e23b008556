//! The commands with interruptions, competing commands, changing inputs and failing outputs.

use std::fs::File;
use std::sync::Arc;

use axum::http::StatusCode;
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::Notify;

use super::proxy::{start_proxy, start_refusing_proxy};
use super::*;
use crate::support::send_signal;

pub fn write_vectors(directory: &Path) -> PathBuf {
    std::fs::create_dir_all(directory).unwrap();
    let path = directory.join("rows.npy");
    std::fs::write(&path, encode_rows(&create_vectors(), DIMENSION)).unwrap();
    path
}

/// An import into `docs` of about 10 parts, all of which pass through `api`.
fn create_import(api: &Api, location: impl AsRef<Path>) -> Command {
    let mut command = create_bulk_command("import", api, "docs", location);
    command.args(["--no-discovery", "--part-size", "16000"]);
    command
}

pub async fn put_object(endpoint: &str, key: &str, body: Vec<u8>) {
    let request = Api::new(endpoint).create_request(Method::PUT, &format!("/pagevec/{key}"));
    Reply::receive(request.body(body)).await.expect_success();
}

pub async fn get_metadata(api: &Api) -> Json {
    api.get_path("/v2/namespaces/docs/metadata").await.expect_success()
}

pub async fn count_rows(api: &Api) -> Json {
    api.count_rows("docs").await.body["aggregations"]["count"].take()
}

/// Stores every part of `location`, without the commit.
async fn upload_without_commit(api: &Api, location: &Path) {
    let proxy = start_refusing_proxy(api, "/commit", StatusCode::BAD_GATEWAY).await;
    let message = expect_failure(create_import(&proxy, location).args(["--retry-timeout", "1s"])).await;
    assert!(message.contains("repeat the command"), "{message}");
}

#[tokio::test]
async fn discovery_uses_no_node_of_another_cluster() {
    let (stores, directory) = ([start_store(), start_store()], tempfile::tempdir().unwrap());
    let (node, foreign_node) = tokio::join!(Node::start(&stores[0], &[]), Node::start(&stores[1], &[]));
    let get_member = async |api: &Api| api.get_path("/v1/status").await.expect_success()["members"][0].take();
    let (mut misaddressed_member, foreign_member) =
        (get_member(&node.api).await, get_member(&foreign_node.api).await);
    misaddressed_member["http_address"] = foreign_member["http_address"].clone();
    // The first is seen through a forwarded port, and the second on a copy of a bucket with its heartbeats.
    for (namespace, member) in [("forwarded", misaddressed_member), ("copied", foreign_member)] {
        let status = json!({"version": "", "index_memory_bytes": 0, "namespaces": [], "members": [member]})
            .to_string();
        let proxy = start_proxy(&node.api, move |request| {
            let status = status.clone();
            async move {
                match request.path.starts_with("/v1/status") {
                    true => (StatusCode::OK, status.into()),
                    false => request.forward().await,
                }
            }
        })
        .await;
        expect_success(&mut create_bulk_command(
            "import",
            &proxy,
            namespace,
            write_vectors(directory.path()),
        ))
        .await;
        assert_eq!(foreign_node.api.count_rows(namespace).await.status, 404);
        assert_has_vectors(&node.api, namespace).await;
    }
}

#[tokio::test]
async fn a_stored_part_is_skipped_only_if_it_has_the_same_rows() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let path = directory.path().join("rows.npy");
    let write_file = |vectors: &[f32]| {
        std::fs::write(&path, encode_rows(vectors, DIMENSION)).unwrap();
        File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    };
    write_file(&vec![1.0; ROW_COUNT * DIMENSION]);
    upload_without_commit(&node.api, &path).await;
    write_file(&create_vectors());
    upload_without_commit(&node.api, &path).await;
    let proxy = start_proxy(&node.api, |request| async {
        if request.method == Method::PUT {
            (StatusCode::FORBIDDEN, "uploaded again".into())
        } else {
            request.forward().await
        }
    })
    .await;
    expect_success(&mut create_import(&proxy, &path)).await;
    assert_has_vectors(&node.api, "docs").await;
}

#[tokio::test]
async fn a_path_with_other_partition_values_is_another_import() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let partition = directory.path().join("matter=m7");
    upload_without_commit(&node.api, &write_vectors(&partition)).await;
    let stderr = expect_success(create_import(&node.api, "rows.npy").current_dir(partition)).await;
    assert_has_vectors(&node.api, "docs").await;
    assert!(!stderr.contains("resuming"), "{stderr}");
}

#[tokio::test]
async fn a_refusal_that_is_not_due_to_the_input_keeps_the_upload() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let (node, path) = (Node::start(&store, &["--role", "query"]).await, write_vectors(directory.path()));
    for status in [StatusCode::UNAUTHORIZED, StatusCode::NOT_FOUND] {
        expect_failure(&mut create_import(&start_refusing_proxy(&node.api, "/parts/3", status).await, &path))
            .await;
        assert_eq!(node.api.get_path("/v1/namespaces/docs/imports/1").await.body["state"], "uploading");
    }
}

#[tokio::test]
async fn repeating_a_command_that_was_killed_after_its_commit_keeps_a_delete() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--role", "query"]).await;
    let mut command = create_import(&node.api, write_vectors(directory.path()));
    let mut child = command.args(["--first-id", "0"]).spawn().unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await.unwrap();
    assert!(line.unwrap().starts_with("uploaded"));
    child.kill().await.unwrap();
    let _indexer = Node::start(&store, &["--role", "indexer"]).await;
    wait_until("the import is published", async || count_rows(&node.api).await == ROW_COUNT).await;
    node.api.post_body("docs", json!({"deletes": [5]})).await.expect_success();

    let confirmation = expect_repetition(&mut command).await;
    assert_eq!(count_rows(&node.api).await, ROW_COUNT - 1);
    expect_success(command.arg(confirmation)).await;
    assert_has_vectors(&node.api, "docs").await;
}

#[tokio::test]
async fn a_slower_equal_command_follows_the_committed_import() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--role", "query"]).await;
    let (path, events) = (write_vectors(directory.path()), Arc::new([(); 2].map(|()| Notify::new())));
    let proxy_events = events.clone();
    let proxy = start_proxy(&node.api, move |request| {
        let events = proxy_events.clone();
        async move {
            if request.path.ends_with("/parts/0") {
                let [arrival, release] = &*events;
                arrival.notify_one();
                release.notified().await;
            }
            request.forward().await
        }
    })
    .await;
    let ([arrival, release], mut slow) = (&*events, create_import(&proxy, &path).spawn().unwrap());
    tokio::time::timeout(TIMEOUT, arrival.notified()).await.unwrap();
    let mut fast = create_import(&node.api, &path).spawn().unwrap();
    let mut fast_lines = BufReader::new(fast.stdout.take().unwrap()).lines();
    assert!(fast_lines.next_line().await.unwrap().unwrap().starts_with("uploaded"));
    release.notify_one();
    let mut slow_lines = BufReader::new(slow.stderr.take().unwrap()).lines();
    assert_eq!(slow_lines.next_line().await.unwrap().unwrap(), "resuming: the import is already committed");
    let abort = node.api.create_request(Method::POST, "/v1/namespaces/docs/imports/1/abort");
    Reply::receive(abort).await.expect_error(400, "invalid_input", "already committed");

    let _indexer = Node::start(&store, &["--role", "indexer"]).await;
    for mut child in [slow, fast] {
        assert!(tokio::time::timeout(TIMEOUT, child.wait()).await.unwrap().unwrap().success());
    }
    assert_has_vectors(&node.api, "docs").await;
}

#[tokio::test]
async fn an_object_that_is_replaced_during_the_import_is_not_published() {
    let store = start_store();
    let (node, endpoint) = (Node::start(&store, &[]).await, store.get_endpoint());
    put_object(&endpoint, "rows.npy", encode_rows(&vec![1.0; ROW_COUNT * DIMENSION], DIMENSION)).await;
    let proxy = start_proxy(&node.api, move |request| {
        let endpoint = endpoint.clone();
        async move {
            if request.path.ends_with("/imports") {
                put_object(&endpoint, "rows.npy", encode_rows(&create_vectors(), DIMENSION)).await;
            }
            request.forward().await
        }
    })
    .await;
    let mut command = create_import(&proxy, "s3://pagevec/rows.npy");
    let message = expect_failure(allow_bucket_access(command.args(["--concurrency", "1"]), &store)).await;
    assert!(message.contains("changed or replaced"), "{message}");
    assert_eq!(node.api.count_rows("docs").await.status, 404);
}

#[tokio::test]
async fn damaged_downloads_are_not_published() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    put_object(&store.get_endpoint(), "input/rows.npy", encode_rows(&create_vectors(), DIMENSION)).await;
    store
        .configure(|settings| (settings.corrupt_rate, settings.fault_key_substring) = (1.0, "input/".into()));
    let mut command = create_bulk_command("import", &node.api, "docs", "s3://pagevec/input/");
    let message = expect_failure(allow_bucket_access(&mut command, &store)).await;
    assert!(message.contains("disagree"), "{message}");
    assert_eq!(node.api.count_rows("docs").await.status, 404);
}

#[tokio::test]
async fn a_prefix_without_a_slash_is_a_directory_unless_it_is_in_a_table() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    put_object(&store.get_endpoint(), "table/day/rows.npy", encode_rows(&create_vectors(), DIMENSION)).await;
    let mut command = create_import(&node.api, "s3://pagevec/table/day");
    expect_success(allow_bucket_access(&mut command, &store)).await;
    assert_has_vectors(&node.api, "docs").await;
    put_object(&store.get_endpoint(), "table/_delta_log/0.json", "{}".into()).await;
    assert!(expect_failure(&mut command).await.contains("deleted and overwritten rows"));
}

#[tokio::test]
async fn parts_fit_the_limits_of_the_node() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--max-body-size", "16KiB"]).await;
    expect_success(&mut create_bulk_command("import", &node.api, "docs", write_vectors(directory.path())))
        .await;
    assert_has_vectors(&node.api, "docs").await;
}

#[tokio::test]
async fn a_later_file_declares_the_types_of_its_columns() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    let mut command = create_import(&node.api, "matrix_none.parquet");
    command
        .arg("empty_columns.parquet")
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/import_files"));
    expect_success(&mut command).await;
    let schema = get_metadata(&node.api).await["schema"].take();
    // `pages` has only empty lists, and `score` only nulls.
    assert_eq!((&schema["pages"]["type"], &schema["score"]), (&json!("[]int"), &Json::Null));
}

#[tokio::test]
async fn an_export_that_cannot_be_resumed_leaves_no_job() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    store.configure(|settings| {
        (settings.denied_write_rate, settings.fault_key_substring) = (1.0, "backup/".into())
    });
    let mut command = create_bulk_command("export", &node.api, "docs", "s3://pagevec/backup");
    expect_failure(allow_bucket_access(&mut command, &store)).await;
    assert_eq!(get_metadata(&node.api).await["open_export_ids"], json!([]));

    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let proxy = start_proxy(&node.api, move |request| {
        let is_stalled = request.path.contains("/parts/") && sender.send(()).is_ok();
        async move { if is_stalled { std::future::pending().await } else { request.forward().await } }
    })
    .await;
    let mut command = create_bulk_command("export", &proxy, "docs", directory.path().join("rows.parquet"));
    let mut child = command.arg("--no-discovery").spawn().unwrap();
    tokio::time::timeout(TIMEOUT, receiver.recv()).await.unwrap();
    send_signal(&child, Signal::TERM);
    assert_eq!(child.wait().await.unwrap().code(), Some(1));
    assert_eq!(get_metadata(&node.api).await["open_export_ids"], json!([]));
    assert_eq!(list_paths(directory.path()), Vec::<PathBuf>::new());
}

#[tokio::test]
async fn an_export_fails_if_another_writes_to_its_directory() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    let foreign_path = directory.path().join("docs-9-000001-of-000001.parquet");
    let proxy = start_proxy(&node.api, move |request| {
        if request.path.contains("/parts/") {
            File::create(&foreign_path).unwrap();
        }
        request.forward()
    })
    .await;
    let message =
        expect_failure(create_bulk_command("export", &proxy, "docs", directory.path()).arg("--no-discovery"))
            .await;
    assert!(message.contains("another program"), "{message}");
}

#[tokio::test]
async fn a_second_export_to_a_local_output_does_not_fail_the_running_one() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    for (name, may_share_output) in [("rows.parquet", true), ("directory", false)] {
        let (path, arrival, release) =
            (directory.path().join(name), Arc::new(Notify::new()), Arc::new(Notify::new()));
        let signals = (arrival.clone(), release.clone());
        let proxy = start_proxy(&node.api, move |request| {
            let (arrival, release) = signals.clone();
            async move {
                if request.path.ends_with("/parts/0") {
                    arrival.notify_one();
                    release.notified().await;
                }
                request.forward().await
            }
        })
        .await;
        let first =
            create_bulk_command("export", &proxy, "docs", &path).arg("--no-discovery").spawn().unwrap();
        tokio::time::timeout(TIMEOUT, arrival.notified()).await.unwrap();
        let second = create_bulk_command("export", &node.api, "docs", &path).output().await.unwrap();
        release.notify_one();
        let first = tokio::time::timeout(TIMEOUT, first.wait_with_output()).await.unwrap().unwrap();
        assert!(first.status.success(), "{first:?}");
        assert_eq!(second.status.success(), may_share_output, "{second:?}");
        assert_eq!(String::from_utf8_lossy(&second.stderr).contains("another export"), !may_share_output);
        assert_eq!(get_metadata(&node.api).await["open_export_ids"], json!([]));
    }
    assert_eq!(list_paths(directory.path()).len(), 2);
    assert_eq!(list_paths(&directory.path().join("directory")).len(), 1);
}

#[tokio::test]
async fn the_hidden_file_of_a_killed_export_is_removed_under_any_name_of_its_directory() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    let proxy = start_refusing_proxy(&node.api, "/parts/0", StatusCode::BAD_GATEWAY).await;
    let mut killed = create_bulk_command("export", &proxy, "docs", ".");
    let mut child = killed.arg("--no-discovery").current_dir(directory.path()).spawn().unwrap();
    wait_until("the export has begun", async || {
        get_metadata(&node.api).await["open_export_ids"] != json!([])
    })
    .await;
    let message =
        expect_failure(&mut create_bulk_command("export", &node.api, "docs", directory.path())).await;
    assert!(message.contains("another export"), "{message}");
    child.kill().await.unwrap();
    // Earlier releases have other names.
    std::fs::write(directory.path().join(".pagevec-export-0123456789abcdef-a"), "rows").unwrap();
    assert_eq!(list_paths(directory.path()).len(), 2);
    expect_success(&mut create_bulk_command("export", &node.api, "docs", directory.path())).await;
    assert_eq!(list_paths(directory.path()).len(), 1);
}

#[tokio::test]
async fn closed_output_streams_do_not_fail_a_transfer() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    for (subcommand, path) in
        [("import", write_vectors(directory.path())), ("export", directory.path().join("rows.parquet"))]
    {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = create_bulk_command(subcommand, &node.api, "docs", path);
        let status = command.stdout(writer.try_clone().unwrap()).stderr(writer).status();
        assert_eq!(
            tokio::time::timeout(TIMEOUT, status).await.unwrap().unwrap().code(),
            Some(0),
            "{subcommand}"
        );
    }
}

#[tokio::test]
async fn a_namespace_named_with_dots_is_imported_and_exported() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let output = directory.path().join("export");
    expect_success(&mut create_bulk_command("import", &node.api, "..", write_vectors(directory.path())))
        .await;
    expect_success(&mut create_bulk_command("export", &node.api, "..", &output)).await;
    expect_success(&mut create_bulk_command("import", &node.api, ".", &output)).await;
    assert_has_vectors(&node.api, "~.").await;
    let listing = node.api.get_path("/v1/namespaces").await.expect_success();
    assert_eq!([0, 1].map(|index| listing["namespaces"][index]["id"].clone()), [".", ".."]);
}

#[tokio::test]
async fn a_repeated_export_releases_the_job_of_a_killed_one() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let (node, path) =
        (Node::start(&store, &["--role", "query"]).await, directory.path().join("rows.parquet"));
    node.api.upsert_row("docs", 1).await.expect_success();
    let proxy = start_refusing_proxy(&node.api, "/parts/0", StatusCode::BAD_GATEWAY).await;
    let mut child =
        create_bulk_command("export", &proxy, "docs", &path).arg("--no-discovery").spawn().unwrap();
    let has_job = async || get_metadata(&node.api).await["open_export_ids"] != json!([]);
    wait_until("the export has begun", has_job).await;
    child.kill().await.unwrap();
    expect_success(&mut create_bulk_command("export", &node.api, "docs", &path)).await;
    assert!(!has_job().await, "the killed export has left its job");
}

#[tokio::test]
async fn an_export_releases_the_jobs_of_concurrent_killed_ones() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let (node, path) =
        (Node::start(&store, &["--role", "query"]).await, directory.path().join("rows.parquet"));
    node.api.upsert_row("docs", 1).await.expect_success();
    let proxy = start_refusing_proxy(&node.api, "/parts/0", StatusCode::BAD_GATEWAY).await;
    let mut children = Vec::new();
    for index in 0..2 {
        children.push(
            create_bulk_command("export", &proxy, "docs", &path).arg("--no-discovery").spawn().unwrap(),
        );
        let has_job = async || get_metadata(&node.api).await["open_export_ids"][index].is_u64();
        wait_until("the export has begun", has_job).await;
    }
    for mut child in children {
        child.kill().await.unwrap();
    }
    expect_success(&mut create_bulk_command("export", &node.api, "docs", &path)).await;
    assert_eq!(get_metadata(&node.api).await["open_export_ids"], json!([]));
}

#[tokio::test]
async fn an_export_whose_version_cannot_be_loaded_leaves_no_job() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    // The key of a pinned head has this nonce.
    store.configure(|settings| {
        (settings.corrupt_rate, settings.fault_key_substring) = (1.0, "fffffffffffffffe".into())
    });
    let mut command = create_bulk_command("export", &node.api, "docs", directory.path());
    let message = expect_failure(command.args(["--retry-timeout", "0s"])).await;
    assert!(message.contains("fffffffffffffffe"), "{message}");
    assert_eq!(get_metadata(&node.api).await["open_export_ids"], json!([]));
}

#[tokio::test]
async fn a_signal_while_an_export_is_opened_leaves_no_job() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    let (arrival, release) = (Arc::new(Notify::new()), Arc::new(Notify::new()));
    let signals = (arrival.clone(), release.clone());
    let proxy = start_proxy(&node.api, move |request| {
        let (arrival, release) = signals.clone();
        async move {
            let (path, response) = (request.path.clone(), request.forward().await);
            if path.ends_with("/exports") {
                arrival.notify_one();
                release.notified().await;
            }
            if path.contains("/parts/") { std::future::pending().await } else { response }
        }
    })
    .await;
    let mut child = create_bulk_command("export", &proxy, "docs", directory.path())
        .arg("--no-discovery")
        .spawn()
        .unwrap();
    tokio::time::timeout(TIMEOUT, arrival.notified()).await.unwrap();
    send_signal(&child, Signal::TERM);
    release.notify_one();
    assert!(!child.wait().await.unwrap().success());
    assert_eq!(get_metadata(&node.api).await["open_export_ids"], json!([]));
}

#[tokio::test]
async fn the_key_of_a_released_export_repeats_a_result_without_a_description() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    let begin_export = async || {
        let request = node.api.create_request(Method::POST, "/v1/namespaces/docs/exports");
        let request = request.header("idempotency-key", "key").json(&json!({"omit_description": true}));
        Reply::receive(request).await.expect_success()
    };
    let response = begin_export().await;
    let path = format!("/v1/namespaces/docs/exports/{}", response["export_id"]);
    Reply::receive(node.api.create_request(Method::DELETE, &path)).await.expect_success();
    assert_eq!(begin_export().await, response);
    assert_eq!(get_metadata(&node.api).await["open_export_ids"], json!([]));
}

#[tokio::test]
async fn a_different_part_without_a_digest_restarts_the_upload() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let path = directory.path().join("rows.npy");
    let write_file = |vectors: &[f32]| {
        std::fs::write(&path, encode_rows(vectors, DIMENSION)).unwrap();
        File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    };
    write_file(&vec![1.0; ROW_COUNT * DIMENSION]);
    upload_without_commit(&node.api, &path).await;
    write_file(&create_vectors());
    let proxy = start_proxy(&node.api, |request| async {
        if request.method != Method::GET || !request.path.contains("/parts/") {
            return request.forward().await;
        }
        let (status, body) = request.forward().await;
        let mut summary: Json = serde_json::from_slice(&body).unwrap();
        summary["digest"] = Json::Null;
        (status, summary.to_string().into())
    })
    .await;
    expect_success(&mut create_import(&proxy, &path)).await;
    assert_has_vectors(&node.api, "docs").await;
}
