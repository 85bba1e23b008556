//! What the tests of histories and faults share.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::StreamExt;

use super::*;
use crate::bulk::proxy::start_proxy;

pub const BUCKET_URL: &str = "s3://pagevec/test";
pub const BUCKET_KEYS: [(&str, &str); 2] = [("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")];

impl Deployment {
    pub(super) async fn send_keyed_request(&self, method: Method, path: &str) -> Json {
        let request = self.node.api.create_request(method, path);
        Reply::receive(request.header("idempotency-key", rand::random::<u64>())).await.expect_success()
    }

    pub(super) async fn delete_namespace(&self, namespace: &str) {
        self.send_keyed_request(Method::DELETE, &format!("/v2/namespaces/{namespace}")).await;
    }

    pub(super) async fn release_snapshot(&self, name: &str) {
        self.send_keyed_request(Method::DELETE, &format!("/v1/namespaces/docs/snapshots/{name}")).await;
    }

    /// Returns the path of the import.
    pub(super) async fn upload_import(&self, namespace: &str, rows: Json) -> String {
        let path = format!("/v1/namespaces/{namespace}/imports");
        let path = format!("{path}/{}", self.send_request(Method::POST, &path, json!({})).await["import_id"]);
        self.send_request(Method::PUT, &format!("{path}/parts/0"), json!({"upsert_rows": rows})).await;
        path
    }

    /// Returns the path of the import.
    pub(super) async fn commit_import(&self, namespace: &str, rows: Json) -> String {
        let path = self.upload_import(namespace, rows).await;
        let commit = json!({"part_count": 1, "on_conflict": "replace"});
        self.send_request(Method::POST, &format!("{path}/commit"), commit).await;
        path
    }

    pub(super) async fn wait_for_import(&self, path: &str) {
        let is_published = async || self.send_request(Method::GET, path, Json::Null).await["state"] == "done";
        wait_until("the import is published", is_published).await;
    }
}

/// Only the first row has [`SECRET`].
pub fn create_secret_rows(ids: Range<u64>) -> Json {
    let mut rows = create_rows(ids);
    rows[0]["text"] = SECRET.into();
    rows
}

pub fn create_directory() -> TempDir {
    tempfile::tempdir().unwrap()
}

pub fn copy_directory(source: impl AsRef<Path>) -> TempDir {
    let directory = create_directory();
    for (name, content) in read_files(source.as_ref()) {
        std::fs::write(directory.path().join(name), content).unwrap();
    }
    directory
}

/// Returns the names of the packs of which both files exist.
pub fn list_packs(directory: &TempDir) -> BTreeSet<String> {
    let names = read_files(directory.path()).into_keys();
    names.filter_map(|name| Some(name.strip_suffix(".digests")?.to_owned())).collect()
}

/// Returns the objects of a bucket by key, without those of its nodes.
pub async fn read_objects(store: &TestStore) -> BTreeMap<String, Bytes> {
    let bucket = &open_bucket(store);
    let mut entries = bucket.list("", None, None, Priority::Head).await.unwrap();
    entries.retain(|entry| !entry.key.starts_with("nodes/"));
    let reads = futures::stream::iter(entries).map(async |entry| {
        bucket.get(&entry.key, Priority::Head).await.unwrap().map(|(content, _)| (entry.key, content))
    });
    reads.buffered(16).filter_map(std::future::ready).collect().await
}

pub async fn write_objects(store: &TestStore, objects: BTreeMap<String, Bytes>) {
    let bucket = &open_bucket(store);
    let write =
        async |(key, content): (String, Bytes)| bucket.put(&key, content, Priority::Head).await.unwrap();
    futures::stream::iter(objects).for_each_concurrent(16, write).await;
}

/// Returns a command that sends every request to `api`.
pub fn create_direct_command(api: &Api, subcommand: &str, location: impl AsRef<Path>) -> Command {
    let mut command = create_command();
    command.args([subcommand, "--url", &api.url, "--no-discovery"]).arg(location.as_ref());
    command
}

/// Returns a backup for which the cluster is unavailable once the current rows of a namespace are stored.
pub(super) async fn create_failing_backup(deployment: &Deployment, directory: &TempDir) -> Command {
    let proxy = start_proxy(&deployment.node.api, async |request| {
        if request.method == Method::POST && request.path.ends_with("/backup") {
            return (reqwest::StatusCode::BAD_GATEWAY, Bytes::new());
        }
        request.forward().await
    })
    .await;
    let mut command = create_direct_command(&proxy, "backup", directory);
    command.args(["--retry-timeout", "0s"]);
    command
}

/// Runs a command that must succeed, and returns its stdout.
pub async fn expect_output(command: &mut Command) -> String {
    let output = tokio::time::timeout(TIMEOUT, command.output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub(super) async fn run_backup(deployment: &Deployment, directory: &TempDir) -> String {
    expect_output(&mut deployment.create_command("backup", directory)).await
}

/// Returns the content of an empty cluster after the restore of `directory`.
pub async fn restore_content(directory: &TempDir) -> BTreeMap<String, Json> {
    let target = Deployment::start_empty().await;
    expect_success(&mut target.create_command("restore", directory)).await;
    target.read_content().await
}
