//! Imports into the bucket in `tests/imported_bucket/`. The commit `fb4cb34`, of format 3, has imported the rows 1 and 2
//! into its namespace `docs`.

use std::fs::File;
use std::time::{SystemTime, UNIX_EPOCH};

use super::faults::{get_metadata, put_object};
use super::proxy::start_proxy;
use super::*;

struct UpgradedCluster {
    node: Node,
    directory: tempfile::TempDir,
    _store: TestStore,
}

impl UpgradedCluster {
    async fn start_with_deletes(deleted_ids: &[u64]) -> Self {
        Self::start_with_role("all", deleted_ids).await
    }

    async fn start_with_role(role: &str, deleted_ids: &[u64]) -> Self {
        let (store, root) = (start_store(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/imported_bucket"));
        for entry in walkdir::WalkDir::new(root).into_iter().map(Result::unwrap) {
            if entry.file_type().is_file() {
                let key = entry.path().strip_prefix(root).unwrap().to_str().unwrap();
                put_object(
                    &store.get_endpoint(),
                    &format!("test/{key}"),
                    std::fs::read(entry.path()).unwrap(),
                )
                .await;
            }
        }
        let node = Node::start(&store, &["--role", role]).await;
        node.api.post_body("docs", json!({"deletes": deleted_ids})).await.expect_success();
        Self { node, directory: tempfile::tempdir().unwrap(), _store: store }
    }

    fn create_import(&self, ids: &[u64], modification_time: SystemTime) -> Command {
        create_bulk_command("import", &self.node.api, "docs", self.write_rows(ids, modification_time))
    }

    fn write_rows(&self, ids: &[u64], modification_time: SystemTime) -> std::path::PathBuf {
        let path = self.directory.path().join("rows.json");
        let rows: Json = ids.iter().map(|id| json!({"id": id, "vector": [1, 2]})).collect();
        std::fs::write(&path, rows.to_string()).unwrap();
        File::open(&path).unwrap().set_modified(modification_time).unwrap();
        path
    }

    async fn wait_until_indexed(&self) {
        wait_until("the log is indexed", async || {
            self.node.api.get_path("/v2/namespaces/docs/metadata").await.body["index"]["status"]
                == "up-to-date"
        })
        .await;
    }

    async fn list_ids(&self) -> Vec<u64> {
        let rows = list_rows(&self.node.api, "docs").await;
        rows.as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap()).collect()
    }
}

#[tokio::test]
async fn repeating_an_import_that_was_published_before_the_upgrade_needs_a_confirmation() {
    let cluster = UpgradedCluster::start_with_deletes(&[1]).await;
    // Neither an older file with other rows nor a newer file can repeat that import.
    expect_success(&mut cluster.create_import(&[3], UNIX_EPOCH)).await;
    expect_success(&mut cluster.create_import(&[3, 4], UNIX_EPOCH + std::time::Duration::from_secs(1 << 32)))
        .await;

    let mut command = cluster.create_import(&[1, 2], UNIX_EPOCH);
    let message = expect_failure(&mut command).await;
    assert!(message.contains("--confirm-reimport"), "{message}");
    assert_eq!(cluster.list_ids().await, [2, 3, 4]);
    expect_success(command.arg("--confirm-reimport")).await;
    assert_eq!(cluster.list_ids().await, [1, 2, 3, 4]);
}

#[tokio::test]
async fn repeating_an_import_of_format_3_whose_rows_are_all_deleted_keeps_the_deletes() {
    let cluster = UpgradedCluster::start_with_deletes(&[1, 2]).await;
    // The deletes are first in the log, and then in a publication that another one follows.
    for expected_ids in [&[][..], &[7]] {
        let message = expect_failure(&mut cluster.create_import(&[1, 2], UNIX_EPOCH)).await;
        assert!(message.contains("--confirm-reimport"), "{message}");
        assert_eq!(cluster.list_ids().await, expected_ids, "the deleted rows are back");
        cluster.wait_until_indexed().await;
        expect_success(
            &mut cluster.create_import(&[7], UNIX_EPOCH + std::time::Duration::from_secs(1 << 32)),
        )
        .await;
    }
    expect_success(cluster.create_import(&[1, 2], UNIX_EPOCH).arg("--confirm-reimport")).await;
    assert_eq!(cluster.list_ids().await, [1, 2, 7]);
}

#[tokio::test]
async fn repeating_an_import_of_format_3_keeps_deletes_that_new_rows_have_offset() {
    let cluster = UpgradedCluster::start_with_deletes(&[1]).await;
    cluster.wait_until_indexed().await;
    let body = json!({"deletes": [2], "upsert_rows": [{"id": 7, "vector": [1, 2]}]});
    cluster.node.api.post_body("docs", body).await.expect_success();
    cluster.wait_until_indexed().await;
    cluster.create_import(&[1, 2], UNIX_EPOCH).output().await.unwrap();
    assert_eq!(cluster.list_ids().await, [7], "the deleted rows are back");
}

#[tokio::test]
async fn repeating_an_import_of_format_3_keeps_deletes_that_directly_precede_its_commit() {
    let cluster = UpgradedCluster::start_with_deletes(&[1]).await;
    let api = cluster.node.api.clone();
    let proxy = start_proxy(&cluster.node.api, move |request| {
        let api = api.clone();
        async move {
            if request.path.ends_with("/commit") {
                api.post_body("docs", json!({"deletes": [2]})).await.expect_success();
            }
            request.forward().await
        }
    })
    .await;
    let mut command = create_bulk_command("import", &proxy, "docs", cluster.write_rows(&[1, 2], UNIX_EPOCH));
    let message = expect_failure(command.arg("--no-discovery")).await;
    assert!(message.contains("--confirm-reimport"), "{message}");
    assert!(cluster.list_ids().await.is_empty(), "the deleted rows are back");
    assert_eq!(get_metadata(&cluster.node.api).await["open_import_ids"], json!([]));
}

#[tokio::test]
async fn repeating_an_import_of_format_3_is_refused_after_a_filter_delete_of_a_pending_import() {
    let cluster = UpgradedCluster::start_with_role("query", &[9]).await;
    let api = &cluster.node.api;
    let send_request = async |method, suffix: String, body: Json| {
        Reply::receive(
            api.create_request(method, &format!("/v1/namespaces/docs/imports{suffix}")).json(&body),
        )
        .await
    };
    let commit_import = async |label: &str, on_conflict: &str| {
        let id =
            send_request(Method::POST, String::new(), json!({})).await.expect_success()["import_id"].take();
        let rows = [1, 2].map(|id| json!({"id": id, "vector": [1, 2], "label": label}));
        send_request(Method::PUT, format!("/{id}/parts/0"), json!({"upsert_rows": rows}))
            .await
            .expect_success();
        send_request(
            Method::POST,
            format!("/{id}/commit"),
            json!({"part_count": 1, "on_conflict": on_conflict}),
        )
        .await
    };
    commit_import("privileged", "replace").await.expect_success();
    let row = json!({"id": 7, "vector": [1, 2], "label": "public"});
    let body = json!({"delete_by_filter": ["label", "Eq", "privileged"], "upsert_rows": [row]});
    api.post_body("docs", body).await.expect_success();
    commit_import("public", "fail_if_repeated").await.expect_error(
        400,
        "invalid_input",
        "may have been deleted",
    );
}

/// Repeats an import that format 3 has published 10 s after its file was written. The arguments say how far the clocks
/// of the file system and of the command are ahead of the node, and the modification time of the status time.
async fn repeat_import_with_skew(file_system_lead_ms: u64, command_lead_ms: u64, modification_lead_ms: u64) {
    let cluster = UpgradedCluster::start_with_deletes(&[1]).await;
    let path = cluster
        .write_rows(&[1, 2], SystemTime::now() + std::time::Duration::from_millis(modification_lead_ms));
    let import_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - file_system_lead_ms + 10_000;
    let proxy = start_proxy(&cluster.node.api, move |request| async move {
        if !request.path.ends_with("/imports") {
            return request.forward().await;
        }
        let (status, body) = request.forward().await;
        let mut response: Json = serde_json::from_slice(&body).unwrap();
        let history = &mut response["history"];
        history["unidentified_import_ms"] = import_ms.into();
        history["node_time_ms"] =
            history["node_time_ms"].as_u64().map(|time_ms| time_ms - command_lead_ms).into();
        (status, response.to_string().into())
    })
    .await;
    let output =
        create_bulk_command("import", &proxy, "docs", path).arg("--no-discovery").output().await.unwrap();
    assert_eq!(cluster.list_ids().await, [2], "the deleted row is back");
    assert!(String::from_utf8_lossy(&output.stderr).contains("--confirm-reimport"), "{output:?}");
}

#[tokio::test]
async fn a_skewed_command_or_modification_time_does_not_hide_the_repetition_of_an_import_of_format_3() {
    tokio::join!(repeat_import_with_skew(3_600_000, 3_600_000, 0), repeat_import_with_skew(0, 0, 3_600_000));
}

#[tokio::test]
#[should_panic(expected = "the deleted row is back")]
async fn a_skewed_file_server_does_not_hide_the_repetition_of_an_import_of_format_3() {
    repeat_import_with_skew(3_600_000, 0, 0).await;
}
