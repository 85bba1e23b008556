//! Runs each short sequence of operations around a backup in a namespace of its own, and compares it with a model.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::StreamExt;

use super::*;

const PARALLEL_CASE_COUNT: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Operation {
    Write,
    /// Deletes the first row.
    Purge,
    DeleteNamespace,
    Import,
    CancelImport,
    /// Creates the snapshot, or else releases it.
    ToggleSnapshot,
    RestoreSnapshot,
    UndoDeletion,
    RecoverHead,
    /// Returns the bucket to its state before the first backup.
    UseOlderReplica,
}

use Operation::*;

const OPERATIONS: [Operation; 10] = [
    Write,
    Purge,
    DeleteNamespace,
    Import,
    CancelImport,
    ToggleSnapshot,
    RestoreSnapshot,
    UndoDeletion,
    RecoverHead,
    UseOlderReplica,
];

/// The ids of the rows.
#[derive(Clone, Debug, PartialEq)]
struct Content {
    rows: BTreeSet<u64>,
    snapshot: Option<BTreeSet<u64>>,
}

#[derive(Clone, Debug)]
struct State {
    content: Option<Content>,
    /// Whether the history includes the first backup.
    follows_backup: bool,
    /// Whether it has a deletion of the namespace after that.
    was_deleted: bool,
    purged_ids: BTreeSet<u64>,
}

#[derive(Debug)]
struct Case {
    name: String,
    operations: [Operation; 2],
    state: State,
    replica: State,
    backup: Option<Content>,
}

fn format_row_text(name: &str, id: u64) -> String {
    format!("row {id} of {name}")
}

impl Case {
    fn new(index: usize, operations: [Operation; 2], has_snapshot: bool) -> Self {
        let rows = BTreeSet::from_iter(0..4);
        let content = Some(Content { snapshot: has_snapshot.then(|| rows.clone()), rows });
        let replica =
            State { content, follows_backup: false, was_deleted: false, purged_ids: BTreeSet::new() };
        Self { name: format!("case-{index:03}"), operations, state: replica.clone(), replica, backup: None }
    }

    fn create_rows(&self, ids: Range<u64>) -> Json {
        ids.map(|id| json!({"id": id, "vector": [1, id], "text": format_row_text(&self.name, id)})).collect()
    }

    async fn send_request(&self, cluster: &Deployment, method: Method, suffix: &str) {
        cluster.send_keyed_request(method, &format!("/v1/namespaces/{}/{suffix}", self.name)).await;
    }

    async fn create_snapshot(&self, cluster: &Deployment) {
        let path = format!("/v1/namespaces/{}/snapshots", self.name);
        cluster.send_request(Method::POST, &path, json!({"name": "hold"})).await;
    }

    fn add_row(&mut self, id: u64) {
        self.state.content.get_or_insert(Content { rows: BTreeSet::new(), snapshot: None }).rows.insert(id);
    }

    /// Does nothing if the operation does not apply to the state. `id` is that of a new row.
    async fn run_operation(
        &mut self,
        cluster: &Deployment,
        directory: &TempDir,
        operation: Operation,
        id: u64,
    ) {
        let (name, rows) = (&self.name.clone(), self.create_rows(id..id + 1));
        match (operation, self.state.content.clone()) {
            (Write, _) => {
                cluster.write_rows(name, json!({"upsert_rows": rows})).await;
                self.add_row(id);
            }
            (Import, _) => {
                cluster.wait_for_import(&cluster.commit_import(name, rows).await).await;
                self.add_row(id);
            }
            (CancelImport, _) => {
                let path = cluster.upload_import(name, rows).await;
                cluster.send_request(Method::DELETE, &path, Json::Null).await;
            }
            (Purge, Some(mut content)) => {
                let id = content.rows.pop_first().unwrap();
                cluster.write_rows(name, json!({"deletes": [id]})).await;
                self.send_request(cluster, Method::POST, "purge").await;
                self.state.purged_ids.insert(id);
                self.state.content = Some(content);
            }
            (DeleteNamespace, Some(content)) => {
                if content.snapshot.is_some() {
                    self.send_request(cluster, Method::DELETE, "snapshots/hold").await;
                }
                cluster.delete_namespace(name).await;
                self.state.purged_ids.extend(0..id);
                (self.state.content, self.state.was_deleted) = (None, true);
            }
            (ToggleSnapshot, Some(Content { rows, snapshot })) => {
                match snapshot {
                    Some(_) => self.send_request(cluster, Method::DELETE, "snapshots/hold").await,
                    None => self.create_snapshot(cluster).await,
                }
                self.state.content =
                    Some(Content { snapshot: snapshot.is_none().then(|| rows.clone()), rows });
            }
            (RestoreSnapshot, Some(Content { snapshot: Some(rows), .. })) => {
                self.send_request(cluster, Method::POST, "snapshots/hold/restore").await;
                self.state.content = Some(Content { snapshot: Some(rows.clone()), rows });
            }
            (UndoDeletion, _) => self.run_restore(cluster, directory, true).await,
            (RecoverHead, _) => {
                // It fails if an indexer commits meanwhile.
                let recover = async || {
                    create_recovery_command(&cluster.store, name).output().await.unwrap().status.success()
                };
                wait_until("the head is recovered", recover).await;
            }
            _ => {}
        }
    }

    async fn run_restore(&mut self, cluster: &Deployment, directory: &TempDir, undoes_deletion: bool) {
        let mut command = cluster.create_command("restore", directory);
        command.args(["--namespace", &self.name]).args(undoes_deletion.then_some("--undo-deletion"));
        let output = command.output().await.unwrap();
        let State { follows_backup, was_deleted, .. } = self.state;
        // The snapshot precedes the last write before the backup, so its restore has undone a row of that backup.
        let fails_to_undo_rollback = undoes_deletion && self.operations[0] == RestoreSnapshot;
        let must_succeed = match &self.state.content {
            Some(Content { snapshot: Some(_), .. }) if fails_to_undo_rollback => false,
            Some(_) => follows_backup && !was_deleted,
            None => follows_backup || undoes_deletion,
        };
        assert_eq!(output.status.success(), must_succeed, "{self:?}: {output:?}");
        if self.state.content.is_none() && undoes_deletion {
            let (content, purged_ids) = (self.backup.clone(), BTreeSet::new());
            self.state = State { content, follows_backup: true, was_deleted: false, purged_ids };
        }
    }

    async fn read_content(&self, cluster: &Deployment) -> Option<Content> {
        let read_ids = async |snapshot: Option<&str>| {
            let query = json!({"rank_by": ["id", "asc"], "limit": 100, "snapshot": snapshot});
            let reply = cluster.node.api.post_body(&format!("{}/query", self.name), query).await;
            let rows = (reply.status != 404).then(|| reply.expect_success()["rows"].take())?;
            Some(rows.as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap()).collect())
        };
        Some(Content { rows: read_ids(None).await?, snapshot: read_ids(Some("hold")).await })
    }
}

async fn run_for_each_case(cases: &mut [Case], run: impl AsyncFn(&mut Case)) {
    futures::stream::iter(cases).for_each_concurrent(PARALLEL_CASE_COUNT, |case| run(case)).await;
}

/// Starts a cluster on a new bucket, in which the namespaces `older_names` have only their `older_objects`.
async fn replace_bucket(
    cluster: Deployment,
    older_objects: &BTreeMap<String, Bytes>,
    older_names: &[String],
) -> Deployment {
    let Deployment { mut node, store } = cluster;
    node.child.kill().await.unwrap();
    let is_older = |key: &String| older_names.iter().any(|name| key.contains(name));
    let mut objects = read_objects(&store).await;
    objects.retain(|key, _| !is_older(key));
    objects.extend(older_objects.clone().into_iter().filter(|(key, _)| is_older(key)));
    let store = start_store();
    write_objects(&store, objects).await;
    Deployment { node: Node::start(&store, &[]).await, store }
}

async fn check_sequences(has_snapshot: bool) {
    let sequences = OPERATIONS.into_iter().flat_map(|first| OPERATIONS.map(|second| [first, second]));
    let cases = &mut Vec::from_iter(
        sequences.zip(0..).map(|(operations, index)| Case::new(index, operations, has_snapshot)),
    );
    let (mut cluster, directory) = (Deployment::start_query_node(start_store()).await, &create_directory());
    run_for_each_case(cases, async |case| {
        cluster.write_rows(&case.name, json!({"upsert_rows": case.create_rows(0..4)})).await;
        if has_snapshot {
            case.create_snapshot(&cluster).await;
        }
    })
    .await;
    let older_objects = read_objects(&cluster.store).await;
    run_for_each_case(cases, async |case| {
        case.run_operation(&cluster, directory, Write, 4).await;
        case.backup = case.state.content.clone();
        case.state.follows_backup = true;
    })
    .await;
    run_backup(&cluster, directory).await;

    for step_index in 0..2 {
        let mut older_names = Vec::new();
        for case in cases.iter_mut().filter(|case| case.operations[step_index] == UseOlderReplica) {
            case.state = case.replica.clone();
            older_names.push(case.name.clone());
        }
        cluster = replace_bucket(cluster, &older_objects, &older_names).await;
        run_for_each_case(cases, async |case| {
            // These commits take the replica beyond the version of the backup.
            for _ in 0..if older_names.contains(&case.name) { 8 } else { 0 } {
                cluster.write_rows(&case.name, json!({"deletes": [99]})).await;
            }
            case.run_operation(&cluster, directory, case.operations[step_index], 5 + step_index as u64).await;
        })
        .await;
    }
    run_for_each_case(cases, async |case| {
        case.run_restore(&cluster, directory, false).await;
        assert_eq!(case.read_content(&cluster).await, case.state.content, "{case:?}");
    })
    .await;

    let message = expect_failure(&mut cluster.create_command("backup", directory)).await;
    let (files, target) = (read_files(directory.path()), Deployment::start_empty().await);
    run_for_each_case(cases, async |case| {
        let State { content, follows_backup, purged_ids, .. } = &case.state;
        assert_eq!(message.contains(&case.name), !follows_backup, "{case:?}: {message}");
        let expected = if *follows_backup { content } else { &case.backup };
        let output =
            target.create_command("restore", directory).args(["--namespace", &case.name]).output().await;
        assert_eq!(output.unwrap().status.success(), expected.is_some(), "{case:?}");
        assert_eq!(&case.read_content(&target).await, expected, "{case:?}");
        let live_ids =
            expected.iter().flat_map(|content| content.rows.iter().chain(content.snapshot.iter().flatten()));
        for id in purged_ids.difference(&live_ids.copied().collect()).filter(|_| *follows_backup) {
            let text = format_row_text(&case.name, *id);
            let has_row = |content: &Vec<u8>| memchr::memmem::find(content, text.as_bytes()).is_some();
            assert!(!files.values().any(has_row), "the backup has row {id} of {case:?}");
        }
    })
    .await;
}

#[tokio::test]
async fn each_pair_of_operations_after_a_backup_matches_the_model() {
    check_sequences(false).await;
}

#[tokio::test]
async fn each_pair_of_operations_after_a_backup_with_a_snapshot_matches_the_model() {
    check_sequences(true).await;
}
