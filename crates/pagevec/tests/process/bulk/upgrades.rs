//! Imports into the bucket in `tests/imported_bucket/`. The commit `fb4cb34`, of format 3, has imported the rows 1 and 2
//! into its namespace `docs`.

use std::fs::File;
use std::time::{SystemTime, UNIX_EPOCH};

use super::faults::{get_metadata, put_object};
use super::repetitions::upload_rows;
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
    // No modification time shows that a file is new.
    let future_time = UNIX_EPOCH + std::time::Duration::from_secs(1 << 32);
    let confirmation = expect_repetition(&mut cluster.create_import(&[1, 2], future_time)).await;
    cluster.wait_until_indexed().await;
    assert_eq!(expect_repetition(&mut cluster.create_import(&[1, 2], UNIX_EPOCH)).await, confirmation);
    assert_eq!(cluster.list_ids().await, [2]);
    assert_eq!(get_metadata(&cluster.node.api).await["open_import_ids"], json!([]));
    expect_success(cluster.create_import(&[1, 2], UNIX_EPOCH).arg(confirmation)).await;
    expect_success(&mut cluster.create_import(&[3, 4], UNIX_EPOCH)).await;
    assert_eq!(cluster.list_ids().await, [1, 2, 3, 4]);
}

#[tokio::test]
async fn repeating_an_import_of_format_3_whose_rows_are_all_deleted_keeps_the_deletes() {
    let cluster = UpgradedCluster::start_with_deletes(&[1, 2]).await;
    // The deletes are first in the log, and then indexed.
    for _ in 0..2 {
        expect_repetition(&mut cluster.create_import(&[1, 2], UNIX_EPOCH)).await;
        assert!(cluster.list_ids().await.is_empty(), "the deleted rows are back");
        cluster.wait_until_indexed().await;
    }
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
async fn the_committer_refuses_an_unconfirmed_import_after_one_of_format_3() {
    let cluster = UpgradedCluster::start_with_role("query", &[1]).await;
    let rows = json!([{"id": 1, "vector": [1, 2]}]);
    let path = upload_rows(&cluster.node.api, rows).await;
    let commit = cluster.node.api.create_request(Method::POST, &format!("{path}/commit"));
    let reply = Reply::receive(commit.json(&json!({"part_count": 1}))).await;
    reply.expect_error(409, "repeated_import", "an earlier release");
}
