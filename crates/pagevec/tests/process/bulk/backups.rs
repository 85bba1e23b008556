//! `pagevec backup` and `pagevec restore`.

mod erasure;
mod failures;
mod fault_points;
mod histories;
#[cfg(target_os = "linux")]
mod memory;
mod model;
mod support;

use std::collections::BTreeMap;
use std::ops::Range;

use pagevec_storage::Priority;
use rustix::process::Signal;
use tempfile::TempDir;

use self::support::*;
use super::*;
use crate::head_recovery::{create_recovery_command, open_bucket};
use crate::support::send_signal;

const NODE_FLAGS: &[&str] = &["--gc-grace", "0s"];
const SECRET: &str = "memorandum-7f3a-privileged";

/// A bucket and its only node.
struct Deployment {
    node: Node,
    store: TestStore,
}

impl Deployment {
    async fn start_empty() -> Self {
        let store = start_store();
        Self { node: Node::start(&store, NODE_FLAGS).await, store }
    }

    /// Without an indexer, only requests change the bucket.
    async fn start_query_node(store: TestStore) -> Self {
        Self { node: Node::start(&store, &["--role", "query"]).await, store }
    }

    fn create_command(&self, subcommand: &str, location: impl AsRef<Path>) -> Command {
        let mut command = create_command();
        command.args([subcommand, "--url", &self.node.api.url]).arg(location.as_ref());
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    async fn write_rows(&self, namespace: &str, body: Json) -> u64 {
        self.node.api.post_body(namespace, body).await.expect_success()["index_version"].as_u64().unwrap()
    }

    async fn send_request(&self, method: Method, path: &str, body: Json) -> Json {
        let request = self.node.api.create_request(method, path);
        let request = if body.is_null() { request } else { request.body(body.to_string()) };
        Reply::receive(request).await.expect_success()
    }

    /// Returns the version of the new snapshot of `docs`.
    async fn create_snapshot(&self, name: &str) -> Json {
        let path = "/v1/namespaces/docs/snapshots";
        self.send_request(Method::POST, path, json!({"name": name})).await["index_version"].take()
    }

    async fn get_metadata(&self, namespace: &str) -> Json {
        self.node.api.get_path(&format!("/v2/namespaces/{namespace}/metadata")).await.expect_success()
    }

    /// Waits for the proof, which follows a rewrite of each run with a deleted row.
    async fn purge_rows(&self) {
        let purge = self.send_request(Method::POST, "/v1/namespaces/docs/purge", json!({})).await;
        let is_complete = async || {
            let metadata = self.get_metadata("docs").await;
            metadata["erased_through_version"] == purge["index_version"]
                || metadata["purge"]["blocking_snapshots"] != json!([])
        };
        wait_until("the purge is complete or blocked by a snapshot", is_complete).await;
    }

    /// Returns all that a restore must reproduce, by namespace.
    async fn read_content(&self) -> BTreeMap<String, Json> {
        let api = &self.node.api;
        let mut content = BTreeMap::new();
        for entry in api.get_path("/v1/namespaces").await.expect_success()["namespaces"].as_array().unwrap() {
            let name = entry["id"].as_str().unwrap();
            let list = api.get_path(&format!("/v1/namespaces/{name}/snapshots")).await.expect_success();
            let mut snapshots = Vec::new();
            for snapshot in list["snapshots"].as_array().unwrap() {
                let query = json!({
                    "rank_by": ["id", "asc"], "limit": 10_000, "include_attributes": true, "snapshot": snapshot["name"],
                });
                let rows =
                    api.post_body(&format!("{name}/query"), query).await.expect_success()["rows"].take();
                let version =
                    snapshot["original_index_version"].as_u64().or(snapshot["index_version"].as_u64());
                snapshots.push(json!([snapshot["name"], snapshot["created_at"], version, rows]));
            }
            let metadata = self.get_metadata(name).await;
            let metadata = ["schema", "distance_metric", "created_at"].map(|field| &metadata[field]);
            content.insert(name.to_owned(), json!([metadata, snapshots, list_rows(api, name).await]));
        }
        content
    }
}

fn create_rows(ids: Range<u64>) -> Json {
    let create_row = |id: u64| {
        let vector = Vec::from_iter((0..64).map(|index| (id * 64 + index).pow(2) % 1009 + 1));
        json!({"id": id, "vector": vector, "matter": format!("m{}", id % 3), "text": format!("document {id}")})
    };
    ids.map(create_row).collect()
}

fn read_files(directory: &Path) -> BTreeMap<String, Vec<u8>> {
    let entries = std::fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries
        .map(|entry| (entry.file_name().into_string().unwrap(), std::fs::read(entry.path()).unwrap()))
        .collect()
}

fn has_secret(directory: &Path) -> bool {
    read_files(directory).values().any(|content| memchr::memmem::find(content, SECRET.as_bytes()).is_some())
}

/// Runs a backup, and returns the bytes of its new files.
async fn measure_backup(deployment: &Deployment, directory: &Path) -> usize {
    let old_files = read_files(directory);
    expect_success(&mut deployment.create_command("backup", directory)).await;
    let new_files = read_files(directory).into_iter().filter(|(name, _)| !old_files.contains_key(name));
    new_files.map(|(_, content)| content.len()).sum()
}

#[tokio::test]
async fn a_restore_after_the_loss_of_the_bucket_has_every_row_schema_hold_and_receipt() {
    let source = Deployment::start_empty().await;
    let directory = tempfile::tempdir().unwrap();
    let backup_directory = &directory.path().join("backup");
    std::fs::create_dir(backup_directory).unwrap();
    let schema = json!({
        "matter": {"type": "string", "partition_key": true}, "text": {"type": "string", "full_text_search": true},
    });
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..600), "schema": schema})).await;
    for namespace in ["deleted", "recreated", "empty"] {
        source.node.api.upsert_row(namespace, 1).await.expect_success();
    }
    source.create_snapshot("first").await;
    source.create_snapshot("same-rows").await;
    let base_bytes = measure_backup(&source, backup_directory).await;

    let input_path = directory.path().join("rows.jsonl");
    let lines =
        create_rows(1000..1010).as_array().unwrap().iter().map(|row| format!("{row}\n")).collect::<String>();
    std::fs::write(&input_path, lines).unwrap();
    expect_success(&mut create_bulk_command("import", &source.node.api, "docs", &input_path)).await;
    let patch = json!({"deletes": [3, 1001], "patch_rows": [{"id": 5, "tag": "privileged"}]});
    source.write_rows("docs", patch).await;
    source.create_snapshot("second").await;
    source
        .write_rows(
            "docs",
            json!({"delete_by_filter": ["id", "Lt", 100], "upsert_rows": create_rows(600..610)}),
        )
        .await;
    source.purge_rows().await;
    for namespace in ["deleted", "recreated"] {
        source.send_request(Method::DELETE, &format!("/v2/namespaces/{namespace}"), Json::Null).await;
    }
    source.write_rows("recreated", json!({"upsert_rows": [{"id": "a", "vector": [1, 2, 3]}]})).await;
    source.write_rows("empty", json!({"deletes": [1]})).await;
    let increment_bytes = measure_backup(&source, backup_directory).await;
    assert!(increment_bytes < base_bytes / 10, "{increment_bytes} bytes follow a base of {base_bytes}");
    let expected = source.read_content().await;
    assert_eq!(Vec::from_iter(expected.keys()), ["docs", "empty", "recreated"]);
    let lost_version = source.write_rows("docs", json!({"upsert_rows": create_rows(700..701)})).await;
    drop(source);

    let target = Deployment::start_empty().await;
    let files = read_files(backup_directory);
    let message = expect_failure(&mut target.create_command("backup", backup_directory)).await;
    assert!(message.contains("docs: the cluster has neither version"), "{message}");
    assert_eq!(read_files(backup_directory).len(), files.len());
    expect_success(&mut target.create_command("restore", backup_directory)).await;
    assert!(target.read_content().await == expected);
    let search = json!({"rank_by": ["text", "BM25", "605"], "top_k": 5, "filters": ["matter", "Eq", "m2"]});
    assert_eq!(target.node.api.post_body("docs/query", search).await.expect_success()["rows"][0]["id"], 605);
    expect_repetition(&mut create_bulk_command("import", &target.node.api, "docs", &input_path)).await;

    assert!(target.write_rows("docs", json!({"deletes": [200]})).await > lost_version);
    target.send_request(Method::DELETE, "/v2/namespaces/recreated", Json::Null).await;
    let changed = target.read_content().await;
    expect_success(&mut target.create_command("restore", backup_directory)).await;
    assert!(target.read_content().await == changed, "a repeated restore has undone a delete");
    let flags = ["--namespace", "recreated", "--undo-deletion"];
    expect_success(target.create_command("restore", backup_directory).args(flags)).await;
    assert_eq!(target.read_content().await["recreated"], expected["recreated"]);
    assert!(measure_backup(&target, backup_directory).await < base_bytes / 10);
}

#[tokio::test]
async fn a_purge_reaches_the_next_backup_and_a_backup_blocks_no_purge() {
    let source = Deployment::start_empty().await;
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut rows = create_rows(0..100);
    rows[7]["text"] = SECRET.into();
    source.write_rows("docs", json!({"upsert_rows": rows})).await;
    measure_backup(&source, directory).await;
    source.write_rows("docs", json!({"deletes": [7]})).await;
    source.purge_rows().await;
    assert!(source.get_metadata("docs").await["purge"]["finish_time"].is_string() && has_secret(directory));
    measure_backup(&source, directory).await;
    assert!(!has_secret(directory));

    source.write_rows("docs", json!({"upsert_rows": rows})).await;
    source.write_rows("docs", json!({"patch_rows": [{"id": 9, "text": SECRET}]})).await;
    source.write_rows("docs", json!({"upsert_rows": create_rows(100..150)})).await;
    let version = source.create_snapshot("hold").await;
    measure_backup(&source, directory).await;
    source.write_rows("docs", json!({"deletes": [7], "patch_rows": [{"id": 9, "text": "redacted"}]})).await;
    source.purge_rows().await;
    measure_backup(&source, directory).await;
    assert!(has_secret(directory));
    let path = format!("/v1/namespaces/docs/snapshots/hold?version={version}");
    source.send_request(Method::DELETE, &path, Json::Null).await;
    measure_backup(&source, directory).await;
    assert!(!has_secret(directory));

    let target = Deployment::start_empty().await;
    expect_success(&mut target.create_command("restore", directory)).await;
    assert!(target.read_content().await == source.read_content().await);
}

#[tokio::test]
async fn an_interrupted_backup_to_a_bucket_leaves_the_previous_one_and_its_rows_are_reused() {
    let source = Deployment::start_empty().await;
    let backup_store = &start_store();
    let create_command = |deployment: &Deployment, subcommand| {
        let mut command = deployment.create_command(subcommand, "s3://pagevec/test");
        allow_bucket_access(&mut command, backup_store);
        command
    };
    let target = Deployment::start_empty().await;
    assert!(expect_failure(&mut create_command(&target, "restore")).await.contains("has no complete backup"));
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..50)})).await;
    expect_success(&mut create_command(&source, "backup")).await;
    let expected = source.read_content().await;

    source.write_rows("docs", json!({"upsert_rows": create_rows(50..550), "deletes": [1]})).await;
    source.create_snapshot("hold").await;
    let get_written_bytes = || backup_store.get_stats().total.write_bytes;
    let initial_bytes = get_written_bytes();
    source.store.configure(|settings| settings.profile = Profile::Brief);
    let mut backup = create_command(&source, "backup").spawn().unwrap();
    let bucket = open_bucket(backup_store);
    let list_files = async || bucket.list("", None, None, Priority::Head).await.unwrap();
    let has_new_pack =
        async || list_files().await.iter().filter(|file| file.key.ends_with(".digests")).count() == 2;
    wait_until("the new rows are stored", has_new_pack).await;
    // The export of the snapshot cannot begin.
    send_signal(&source.node.child, Signal::STOP);
    backup.kill().await.unwrap();
    send_signal(&source.node.child, Signal::CONT);
    source.store.configure(|settings| settings.profile = Profile::Instant);
    let interrupted_bytes = get_written_bytes() - initial_bytes;
    expect_success(&mut create_command(&target, "restore")).await;
    assert!(target.read_content().await == expected);

    expect_success(&mut create_command(&source, "backup")).await;
    assert!(get_written_bytes() - initial_bytes < interrupted_bytes * 11 / 10);
    assert_eq!(source.get_metadata("docs").await["open_export_ids"], json!([]));
    assert_eq!(list_files().await.len(), 7);
}

#[tokio::test]
async fn a_restore_from_a_damaged_file_hides_the_namespace_until_it_is_repeated() {
    let source = Deployment::start_empty().await;
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..50)})).await;
    source.node.api.upsert_row("taken", 1).await.expect_success();
    source.create_snapshot("hold").await;
    measure_backup(&source, directory).await;
    source.write_rows("docs", json!({"upsert_rows": create_rows(50..60), "deletes": [1]})).await;
    measure_backup(&source, directory).await;
    let is_new_pack = |(name, _): &(String, _)| name.starts_with("00000002") && name.ends_with(".rows");
    let (name, mut content) = read_files(directory).into_iter().find(is_new_pack).unwrap();
    content[100] ^= 1;
    std::fs::write(directory.join(&name), content).unwrap();

    let target = Deployment::start_empty().await;
    target.node.api.upsert_row("taken", 2).await.expect_success();
    let message = expect_failure(&mut target.create_command("restore", directory)).await;
    assert!(
        message.contains(&format!("{name} is damaged")) && message.contains("would overwrite"),
        "{message}"
    );
    assert_eq!(list_rows(&target.node.api, "taken").await[0]["id"], 2);
    assert_ne!(target.node.api.count_rows("docs").await.status, 200);
    target.node.api.upsert_row("docs", 1).await.expect_error(409, "conflict", "is being restored");
    let message = expect_failure(&mut target.create_command("backup", directory)).await;
    assert!(message.contains("docs: its restore is unfinished"), "{message}");

    std::fs::remove_file(directory.join(&name)).unwrap();
    measure_backup(&source, directory).await;
    target.send_request(Method::DELETE, "/v2/namespaces/taken", Json::Null).await;
    expect_success(&mut target.create_command("restore", directory)).await;
    assert!(target.read_content().await == source.read_content().await);

    std::fs::remove_file(directory.join("catalog")).unwrap();
    assert!(
        expect_failure(&mut source.create_command("backup", directory)).await.contains("it is not empty")
    );
}

/// Checks that both commands refuse `docs`, because `deployment` lacks writes of the backup in `directory`.
async fn expect_diverged_history(deployment: &Deployment, directory: &Path) {
    let message = expect_failure(&mut deployment.create_command("backup", directory)).await;
    assert!(message.contains("docs: the cluster has neither version"), "{message}");
    let message = expect_failure(&mut deployment.create_command("restore", directory)).await;
    assert!(message.contains("would overwrite an existing namespace"), "{message}");
}

#[tokio::test]
async fn a_cluster_that_is_restored_from_an_older_backup_does_not_replace_a_newer_one() {
    let source = Deployment::start_empty().await;
    let directory = tempfile::tempdir().unwrap();
    let older_directory = &directory.path().join("older");
    let newer_directory = &directory.path().join("newer");
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..2)})).await;
    expect_success(&mut source.create_command("backup", older_directory)).await;
    source.write_rows("docs", json!({"upsert_rows": create_rows(2..4), "deletes": [0]})).await;
    source.create_snapshot("hold").await;
    expect_success(&mut source.create_command("backup", newer_directory)).await;

    let first_target = Deployment::start_empty().await;
    expect_success(&mut first_target.create_command("restore", older_directory)).await;
    expect_diverged_history(&first_target, newer_directory).await;
    expect_success(&mut first_target.create_command("backup", older_directory)).await;
    let second_target = Deployment::start_empty().await;
    expect_success(&mut second_target.create_command("restore", older_directory)).await;
    expect_diverged_history(&second_target, newer_directory).await;

    second_target.send_request(Method::DELETE, "/v2/namespaces/docs", Json::Null).await;
    expect_failure(&mut second_target.create_command("backup", newer_directory)).await;
    let flags = ["--namespace", "docs", "--undo-deletion"];
    expect_success(second_target.create_command("restore", newer_directory).args(flags)).await;
    assert!(second_target.read_content().await == source.read_content().await);
    expect_success(&mut second_target.create_command("backup", newer_directory)).await;
}

#[tokio::test]
async fn a_recovery_of_a_version_before_a_backup_does_not_replace_that_backup() {
    let source = Deployment::start_query_node(start_store()).await;
    let directory = tempfile::tempdir().unwrap();
    let older_directory = &directory.path().join("older");
    let newer_directory = &directory.path().join("newer");
    let bucket = open_bucket(&source.store);
    let list_keys = async || {
        let entries = bucket.list("", None, None, Priority::Head).await.unwrap();
        Vec::from_iter(entries.into_iter().map(|entry| entry.key))
    };
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..2)})).await;
    expect_success(&mut source.create_command("backup", older_directory)).await;
    let replicated_keys = list_keys().await;
    source.write_rows("docs", json!({"upsert_rows": create_rows(2..4), "deletes": [0]})).await;
    expect_success(&mut source.create_command("backup", newer_directory)).await;
    let Deployment { node, store } = source;
    drop(node);
    let mut missing_keys = list_keys().await;
    missing_keys.retain(|key| !replicated_keys.contains(key));
    bucket.delete(missing_keys).await.unwrap();

    expect_success(create_recovery_command(&store, "docs").arg("--accept-data-loss")).await;
    let replica = Deployment::start_query_node(store).await;
    expect_diverged_history(&replica, newer_directory).await;
    expect_success(&mut replica.create_command("backup", older_directory)).await;
}

#[tokio::test]
async fn a_complete_replica_of_a_version_before_a_backup_does_not_replace_that_backup() {
    let source = Deployment::start_query_node(start_store()).await;
    let directory = tempfile::tempdir().unwrap();
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..2)})).await;
    let store = start_store();
    let source_bucket = open_bucket(&source.store);
    let replica_bucket = open_bucket(&store);
    for entry in source_bucket.list("", None, None, Priority::Head).await.unwrap() {
        if !entry.key.starts_with("nodes/")
            && let Some((content, _)) = source_bucket.get(&entry.key, Priority::Head).await.unwrap()
        {
            replica_bucket.put(&entry.key, content, Priority::Head).await.unwrap();
        }
    }
    source.write_rows("docs", json!({"deletes": [0]})).await;
    expect_success(&mut source.create_command("backup", directory.path())).await;
    let lost_version = source.write_rows("docs", json!({"deletes": [1]})).await;

    let replica = Deployment::start_query_node(store).await;
    for _ in 0..lost_version {
        replica.write_rows("docs", json!({"upsert_rows": create_rows(2..3)})).await;
    }
    let output = replica.create_command("backup", directory.path()).output().await.unwrap();
    assert!(!output.status.success(), "the replica has replaced the newer backup");
}

#[tokio::test]
async fn a_deleted_namespace_leaves_the_next_backup_although_its_successor_has_most_of_its_rows() {
    let source = Deployment::start_empty().await;
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut rows = create_rows(0..10);
    rows[9]["text"] = SECRET.into();
    source.write_rows("docs", json!({"upsert_rows": rows})).await;
    measure_backup(&source, directory).await;
    assert!(has_secret(directory));
    source.send_request(Method::DELETE, "/v2/namespaces/docs", Json::Null).await;
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..9)})).await;
    measure_backup(&source, directory).await;
    assert!(!has_secret(directory));
}

/// `backup_1/` is never written again. It has a namespace whose snapshot has a row that was deleted later.
#[tokio::test]
async fn a_backup_of_format_1_is_restored() {
    let target = Deployment::start_empty().await;
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/process/bulk/backup_1");
    expect_success(&mut target.create_command("restore", directory)).await;
    let content = target.read_content().await;
    let rows = [1.0, 2.0].map(|id| json!({"id": id as u64, "vector": [1.0, id]}));
    assert_eq!(content["docs"][1][0][3], json!(rows));
    assert_eq!(content["docs"][2], json!([rows[1]]));
}
