//! Jobs whose client has ended before their last step.

use axum::http::StatusCode;

use super::faults::get_metadata;
use super::proxy::start_proxy;
use super::*;

async fn send_request(api: &Api, method: Method, path: &str, body: Json) -> Reply {
    Reply::receive(api.create_request(method, &format!("/v1/namespaces/docs{path}")).json(&body)).await
}

async fn send_deletion(api: &Api, path: &str) -> Reply {
    Reply::receive(api.create_request(Method::DELETE, path)).await
}

#[tokio::test]
async fn deleting_a_namespace_that_has_only_an_upload_erases_its_parts() {
    let store = start_store();
    let node = Node::start(&store, &["--gc-grace", "1s"]).await;
    let has_parts = async || {
        let listing = Api::new(&store.get_endpoint()).create_request(Method::GET, "/pagevec?list-type=2");
        listing.send().await.unwrap().text().await.unwrap().contains("/n-docs/")
    };
    // The second deletion could be a repetition, but has no version to keep as a snapshot.
    for _ in 0..2 {
        let id =
            send_request(&node.api, Method::POST, "/imports", json!({})).await.expect_success()["import_id"]
                .take();
        let rows = json!({"upsert_rows": [{"id": 1, "vector": [1]}]});
        send_request(&node.api, Method::PUT, &format!("/imports/{id}/parts/0"), rows).await.expect_success();
        assert!(has_parts().await);
        send_request(&node.api, Method::POST, "/purge", json!({})).await.expect_success();
        let get_purge_status = async || node.api.get_path("/v1/namespaces/docs/purge").await.expect_success();
        wait_until("the purge names the import", async || {
            get_purge_status().await["blocking_import_ids"] == json!([id])
        })
        .await;
        assert!(has_parts().await && get_purge_status().await["finish_time"].is_null());
        send_deletion(&node.api, "/v2/namespaces/docs").await.expect_success();
        wait_until("the purge is complete", async || get_purge_status().await["finish_time"].is_string())
            .await;
        assert!(!has_parts().await);
    }
    wait_until("the parts are erased", async || !has_parts().await).await;
    assert_eq!(node.api.get_path("/v1/namespaces/docs/snapshots").await.status, 404);
    assert_eq!(send_deletion(&node.api, "/v2/namespaces/docs").await.status, 404);
}

#[tokio::test]
async fn an_import_with_another_layout_replaces_its_upload_at_the_job_limit() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    let begin_import = async |key: u32, part_layout: u32| {
        let body = json!({"resume_key": key.to_string(), "part_layout": part_layout});
        send_request(&node.api, Method::POST, "/imports", body).await
    };
    for key in 0..16 {
        begin_import(key, 1).await.expect_success();
    }
    assert_eq!(begin_import(16, 1).await.status, 429);
    assert_eq!(begin_import(0, 2).await.expect_success()["import_id"], 17);
    assert_eq!(begin_import(1, 1).await.expect_success()["import_id"], 2);
}

#[tokio::test]
async fn an_export_releases_a_job_that_no_response_has_named() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    let proxy = start_proxy(&node.api, |request| async {
        let (is_lost, response) = (request.path.ends_with("/exports"), request.forward().await);
        if is_lost { (StatusCode::BAD_GATEWAY, Default::default()) } else { response }
    })
    .await;
    for name in ["rows.parquet", "directory"] {
        let mut command = create_bulk_command("export", &proxy, "docs", directory.path().join(name));
        expect_failure(command.args(["--no-discovery", "--retry-timeout", "0s"])).await;
        assert_eq!(get_metadata(&node.api).await["open_export_ids"], json!([]));
    }
}

#[tokio::test]
#[should_panic(expected = "the failed export has kept its job")]
async fn an_export_that_gets_no_response_at_all_leaves_no_job() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    let has_begun = std::sync::Arc::new(std::sync::OnceLock::new());
    let proxy = start_proxy(&node.api, move |request| {
        let has_begun = has_begun.clone();
        async move {
            if has_begun.get().is_none() {
                let (is_lost, response) = (request.path.ends_with("/exports"), request.forward().await);
                if !is_lost {
                    return response;
                }
                assert_eq!(response.0, StatusCode::OK);
                has_begun.get_or_init(|| ());
            }
            (StatusCode::BAD_GATEWAY, Default::default())
        }
    })
    .await;
    let mut command = create_bulk_command("export", &proxy, "docs", directory.path());
    let message = expect_failure(command.args(["--no-discovery", "--retry-timeout", "0s"])).await;
    assert!(message.contains("an export may stay open"), "{message}");
    let export_count = get_metadata(&node.api).await["open_export_ids"].as_array().unwrap().len();
    assert!(export_count <= 1, "the command has opened {export_count} exports");
    assert_eq!(export_count, 0, "the failed export has kept its job");
}

#[tokio::test]
#[should_panic(expected = "the listing omits a namespace with stored rows")]
async fn a_namespace_that_has_only_an_upload_is_listed() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("other", 1).await.expect_success();
    let id = send_request(&node.api, Method::POST, "/imports", json!({})).await.expect_success()["import_id"]
        .take();
    let rows = json!({"upsert_rows": [{"id": 1, "vector": [1]}]});
    send_request(&node.api, Method::PUT, &format!("/imports/{id}/parts/0"), rows).await.expect_success();
    let page = node.api.get_path("/v1/namespaces").await.expect_success();
    let names = Vec::from_iter(page["namespaces"].as_array().unwrap().iter().map(|entry| &entry["id"]));
    assert_eq!(names.last(), Some(&&json!("other")));
    assert_eq!(names, ["docs", "other"], "the listing omits a namespace with stored rows");
}

/// Kills the export of `create_command` at its release, which takes effect if `is_released`. Returns the command.
pub(super) async fn kill_releasing_export(
    api: &Api,
    is_released: bool,
    create_command: impl Fn(&Api) -> Command,
) -> Command {
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let proxy = start_proxy(api, move |request| {
        let sender = sender.clone();
        async move {
            if request.method != Method::DELETE || sender.is_closed() {
                return request.forward().await;
            }
            if is_released {
                assert_eq!(request.forward().await.0, StatusCode::OK);
            }
            sender.send(()).unwrap();
            std::future::pending().await
        }
    })
    .await;
    let mut command = create_command(&proxy);
    let mut child = command.arg("--no-discovery").spawn().unwrap();
    tokio::time::timeout(TIMEOUT, receiver.recv()).await.unwrap();
    child.kill().await.unwrap();
    command
}

async fn repeat_export_that_was_killed_after_its_release(output: &Path) {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    let mut command = kill_releasing_export(&node.api, true, |api| {
        let mut command = create_bulk_command("export", api, "docs", output);
        allow_bucket_access(&mut command, &store);
        command
    })
    .await;
    let result = command.output().await.unwrap();
    assert!(result.status.success(), "the repetition has failed: {result:?}");
    assert!(result.stdout.starts_with(b"wrote 1 rows of version 1 "), "{result:?}");
    assert!(expect_failure(&mut command).await.contains("not empty"));
}

#[tokio::test]
async fn a_directory_export_that_was_killed_after_its_release_can_be_repeated() {
    let directory = tempfile::tempdir().unwrap();
    repeat_export_that_was_killed_after_its_release(directory.path()).await;
    assert_eq!(list_paths(directory.path()).len(), 1);
}

#[tokio::test]
#[should_panic(expected = "the repetition has failed")]
async fn a_bucket_export_that_was_killed_after_its_release_can_be_repeated() {
    repeat_export_that_was_killed_after_its_release(Path::new("s3://pagevec/backup")).await;
}

#[tokio::test]
async fn a_directory_export_resumes_after_the_release_of_its_snapshot() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    let hold =
        send_request(&node.api, Method::POST, "/snapshots", json!({"name": "hold"})).await.expect_success();
    let create_export = |api: &Api, snapshot_name| {
        let mut command = create_bulk_command("export", api, "docs", directory.path());
        command.args(["--snapshot", snapshot_name]);
        command
    };
    kill_releasing_export(&node.api, false, |api| create_export(api, "hold")).await;
    send_deletion(
        &node.api,
        &format!("/v1/namespaces/docs/snapshots/hold?version={}", hold["index_version"]),
    )
    .await
    .expect_success();
    assert!(expect_failure(&mut create_export(&node.api, "other")).await.contains("is not snapshot"));
    expect_success(&mut create_export(&node.api, "hold")).await;
    assert_eq!(get_metadata(&node.api).await["open_export_ids"], json!([]));
}

#[tokio::test]
async fn the_files_of_a_directory_export_confirm_no_guessed_snapshot_name() {
    // A recipient who guesses the name can repeat the export in a cluster of its own.
    let export_snapshot = async || {
        let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
        let node = Node::start(&store, &["--role", "query"]).await;
        node.api.upsert_row("docs", 1).await.expect_success();
        send_request(&node.api, Method::POST, "/snapshots", json!({"name": "hold"})).await.expect_success();
        let mut command = create_bulk_command("export", &node.api, "docs", directory.path());
        expect_success(command.args(["--snapshot", "hold"])).await;
        let content = std::fs::read(&list_paths(directory.path())[0]).unwrap();
        let pattern = regex::bytes::Regex::new("[0-9a-f]{64}").unwrap();
        pattern.find(&content).expect("the file has a digest").as_bytes().to_vec()
    };
    assert!(export_snapshot().await != export_snapshot().await, "the file confirms a guessed snapshot name");
}

#[tokio::test]
async fn the_files_of_an_export_name_its_version_and_resume_it_although_damaged() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    let hold = send_request(&node.api, Method::POST, "/snapshots", json!({"name": "hold"})).await;
    let write = node.api.upsert_row("docs", 2).await;
    for (flags, reply) in [(&[][..], write), (&["--snapshot", "hold"], hold)] {
        let directory = tempfile::tempdir().unwrap();
        let create_export = |api: &Api| {
            let mut command = create_bulk_command("export", api, "docs", directory.path());
            command.args(flags);
            command
        };
        kill_releasing_export(&node.api, false, create_export).await;
        let version = &reply.expect_success()["index_version"];
        let expected_path = directory.path().join(format!("docs-{version}-000001-of-000001.parquet"));
        let expected_content = std::fs::read(&expected_path).unwrap();
        std::fs::write(&expected_path, "damaged").unwrap();
        expect_success(&mut create_export(&node.api)).await;
        assert_eq!(std::fs::read(&expected_path).unwrap(), expected_content);
        assert_eq!(list_paths(directory.path()), [expected_path]);
        assert!(
            expect_failure(&mut create_export(&node.api)).await.contains("not from an unfinished export")
        );
    }
}
