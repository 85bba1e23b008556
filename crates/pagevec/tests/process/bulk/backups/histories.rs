//! Which histories a restore skips, and which ones a backup replaces.

use super::*;
use crate::access::{ADMIN_KEY, KeyedNode, create_entry};
use crate::bulk::proxy::start_proxy;

const UNDO_FLAGS: [&str; 3] = ["--namespace", "docs", "--undo-deletion"];

#[tokio::test]
async fn a_restore_fails_for_a_namespace_that_was_created_again_but_not_after_the_restore_of_a_snapshot() {
    let (source, directory) = (Deployment::start_empty().await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..10)})).await;
    source.create_snapshot("hold").await;
    source.write_rows("docs", json!({"deletes": [1]})).await;
    expect_success(&mut source.create_command("backup", &directory)).await;
    let expected = source.read_content().await;
    source.release_snapshot("hold").await;
    source.delete_namespace("docs").await;
    source.write_rows("docs", json!({"upsert_rows": create_rows(10..11)})).await;
    for flags in [&[][..], &UNDO_FLAGS] {
        let message = expect_failure(source.create_command("restore", &directory).args(flags)).await;
        assert!(message.contains("docs: it was deleted after the backup and created again"), "{message}");
    }
    source.delete_namespace("docs").await;
    expect_success(source.create_command("restore", &directory).args(UNDO_FLAGS)).await;
    assert!(source.read_content().await == expected);

    source.send_keyed_request(Method::POST, "/v1/namespaces/docs/snapshots/hold/restore").await;
    assert_eq!(source.get_metadata("docs").await["created_at"], expected["docs"][0][2]);
    expect_success(&mut source.create_command("restore", &directory)).await;
}

#[tokio::test]
async fn a_restore_fails_for_a_namespace_that_a_snapshot_has_rolled_back() {
    let (source, directory) = (Deployment::start_empty().await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..10)})).await;
    source.create_snapshot("hold").await;
    source.write_rows("docs", json!({"upsert_rows": create_rows(10..20)})).await;
    run_backup(&source, &directory).await;
    let expected = source.read_content().await;
    // In the second round, the snapshot is that of the backup.
    for _ in 0..2 {
        source.send_keyed_request(Method::POST, "/v1/namespaces/docs/snapshots/hold/restore").await;
        let message = expect_failure(source.create_command("restore", &directory).args(UNDO_FLAGS)).await;
        assert!(message.contains("docs: the restore of a snapshot has returned it"), "{message}");
        source.release_snapshot("hold").await;
        source.delete_namespace("docs").await;
        for _ in 0..2 {
            expect_success(source.create_command("restore", &directory).args(UNDO_FLAGS)).await;
        }
        assert!(source.read_content().await == expected);
    }
}

#[tokio::test]
async fn a_restore_that_a_deletion_has_abandoned_fails() {
    let (source, directory) = (Deployment::start_empty().await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..10)})).await;
    expect_success(&mut source.create_command("backup", &directory)).await;
    source.delete_namespace("docs").await;
    let api = source.node.api.clone();
    let proxy = start_proxy(&source.node.api, move |request| {
        let deletion = api.create_request(Method::DELETE, "/v2/namespaces/docs");
        async move {
            if request.body.starts_with(br#"{"finish""#) {
                Reply::receive(deletion.header("idempotency-key", "abandon")).await.expect_success();
            }
            request.forward().await
        }
    })
    .await;
    let message = expect_failure(create_direct_command(&proxy, "restore", &directory).args(UNDO_FLAGS)).await;
    assert!(message.contains("has ended or was replaced"), "{message}");
}

#[tokio::test]
async fn a_restore_does_not_skip_a_namespace_with_a_truncated_object() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_secret_rows(0..10)})).await;
    run_backup(&source, &directory).await;
    let mut objects = read_objects(&source.store).await;
    objects.retain(|_, content| memchr::memmem::find(content, SECRET.as_bytes()).is_some());
    objects.values_mut().for_each(|content| content.truncate(content.len() - 1));
    write_objects(&source.store, objects).await;
    let message = expect_failure(&mut source.create_command("restore", &directory)).await;
    assert!(message.contains("has lost rows") && message.contains("the bucket lacks 1 of"), "{message}");
}

#[tokio::test]
async fn a_restore_does_not_skip_a_namespace_that_lacks_an_object() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_secret_rows(0..10)})).await;
    run_backup(&source, &directory).await;
    expect_success(&mut source.create_command("restore", &directory)).await;
    let expected = source.read_content().await;
    let mut objects = read_objects(&source.store).await;
    objects.retain(|_, content| memchr::memmem::find(content, SECRET.as_bytes()).is_some());
    open_bucket(&source.store).delete(objects.into_keys().collect()).await.unwrap();
    let message = expect_failure(&mut source.create_command("restore", &directory)).await;
    assert!(message.contains("has lost rows") && message.contains("the bucket lacks 1 of"), "{message}");

    source.delete_namespace("docs").await;
    let _indexer = Node::start(&source.store, &["--role", "indexer"]).await;
    expect_success(source.create_command("restore", &directory).args(UNDO_FLAGS)).await;
    assert!(source.read_content().await == expected);
}

#[tokio::test]
async fn a_deletion_is_undone_although_its_snapshot_lacks_an_object() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    source.node.api.upsert_row("docs", 1).await.expect_success();
    source.delete_namespace("docs").await;
    source.write_rows("docs", json!({"upsert_rows": create_secret_rows(0..10)})).await;
    run_backup(&source, &directory).await;
    let expected = source.read_content().await;
    let deletion = source.send_request(Method::DELETE, "/v2/namespaces/docs", Json::Null).await;
    assert!(deletion["snapshot"].is_object());
    let mut objects = read_objects(&source.store).await;
    objects.retain(|_, content| memchr::memmem::find(content, SECRET.as_bytes()).is_some());
    assert!(!objects.is_empty());
    open_bucket(&source.store).delete(objects.into_keys().collect()).await.unwrap();
    let _indexer = Node::start(&source.store, &["--role", "indexer"]).await;
    expect_success(
        source.create_command("restore", &directory).args(UNDO_FLAGS).args(["--retry-timeout", "30s"]),
    )
    .await;
    assert!(source.read_content().await == expected);
}

#[tokio::test]
async fn a_backup_during_a_first_import_is_continued_after_its_cancellation() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    let import_path = source.commit_import("docs", create_rows(0..10)).await;
    source.write_rows("docs", json!({"deletes": [7]})).await;
    assert!(run_backup(&source, &directory).await.contains("docs: 0 rows"));
    source.send_request(Method::DELETE, &import_path, Json::Null).await;
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..5)})).await;
    assert!(run_backup(&source, &directory).await.contains("docs: 5 rows"));
}

#[tokio::test]
async fn a_backup_and_its_restore_name_each_committed_import_that_they_lack() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..2)})).await;
    source.upload_import("docs", create_rows(10..20)).await;
    let import_paths = [
        source.commit_import("docs", create_rows(2..5)).await,
        source.commit_import("new", create_rows(0..5)).await,
    ];
    let list_warnings = async |deployment: &Deployment, subcommand| {
        let output = deployment.create_command(subcommand, &directory).output().await.unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        Vec::from_iter(
            stderr.lines().filter_map(|line| Some(line.split_once(", which were committed")?.0.to_owned())),
        )
    };
    let format_warning = |name: &str, paths: &[&String]| {
        let ids = Vec::from_iter(paths.iter().map(|path| path.rsplit_once('/').unwrap().1));
        format!("warning: {name}: the backup can lack the rows of the imports [{}]", ids.join(", "))
    };
    let expected = [format_warning("docs", &[&import_paths[0]]), format_warning("new", &[&import_paths[1]])];
    assert_eq!(list_warnings(&source, "backup").await, expected);
    let target = Deployment::start_empty().await;
    assert_eq!(list_warnings(&target, "restore").await, expected);

    // A namespace that fails keeps the imports of its previous backup.
    let later_path = source.commit_import("docs", create_rows(5..8)).await;
    expect_failure(&mut create_failing_backup(&source, &directory).await).await;
    assert_eq!(list_warnings(&target, "restore").await, expected);

    source.send_request(Method::DELETE, &import_paths[1], Json::Null).await;
    let expected = [format_warning("docs", &[&import_paths[0], &later_path])];
    assert_eq!(list_warnings(&source, "backup").await, expected);
    assert_eq!(list_warnings(&target, "restore").await, expected);
}

#[tokio::test]
async fn the_restore_of_a_rolled_back_namespace_is_no_successor_of_the_undone_backup() {
    let source = Deployment::start_query_node(start_store()).await;
    let [kept, undone, latest] = [(); 3].map(|()| create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..2)})).await;
    run_backup(&source, &kept).await;
    source.send_request(Method::POST, "/v1/namespaces/docs/snapshots", json!({"name": "early"})).await;
    source.write_rows("docs", json!({"upsert_rows": create_rows(2..9)})).await;
    run_backup(&source, &undone).await;
    source.send_keyed_request(Method::POST, "/v1/namespaces/docs/snapshots/early/restore").await;
    assert!(run_backup(&source, &latest).await.contains("docs: 2 rows"));

    let target = Deployment::start_empty().await;
    expect_success(&mut target.create_command("restore", &latest)).await;
    let mut restore = target.create_command("restore", &undone);
    restore.args(["--namespace", "docs", "--undo-deletion"]);
    assert!(expect_failure(&mut restore).await.contains("would overwrite an existing namespace"));
    for directory in [&kept, &latest] {
        assert!(
            expect_output(&mut target.create_command("restore", directory)).await.contains("a successor")
        );
        run_backup(&target, directory).await;
    }
    target.release_snapshot("early").await;
    target.delete_namespace("docs").await;
    assert!(expect_output(&mut restore).await.contains("restored 9 rows"));
}

#[tokio::test]
async fn a_copy_of_a_destination_is_continued_and_does_not_vouch_for_the_original() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..2)})).await;
    run_backup(&source, &directory).await;
    let (replica_store, copy) = (start_store(), copy_directory(&directory));
    write_objects(&replica_store, read_objects(&source.store).await).await;
    source.write_rows("docs", json!({"deletes": [0]})).await;
    run_backup(&source, &directory).await;
    expect_success(&mut source.create_command("restore", &copy)).await;

    let replica = Deployment::start_query_node(replica_store).await;
    for _ in 0..3 {
        run_backup(&replica, &copy).await;
    }
    expect_diverged_history(&replica, directory.path()).await;
}

#[tokio::test]
async fn a_snapshot_that_a_recovery_has_lost_stays_in_the_backup_until_it_is_released() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_secret_rows(0..10)})).await;
    let objects = read_objects(&source.store).await;
    let version = source.create_snapshot("hold").await;
    let is_pinned_head = |key: &String| key.contains("/n-docs/") && !objects.contains_key(key);
    let lost_keys = Vec::from_iter(read_objects(&source.store).await.into_keys().filter(is_pinned_head));
    source.write_rows("docs", json!({"deletes": [0]})).await;
    source.send_request(Method::POST, "/v1/namespaces/docs/purge", json!({})).await;
    run_backup(&source, &directory).await;
    let expected = source.read_content().await;
    let (mut objects, store) = (read_objects(&source.store).await, start_store());
    objects.retain(|key, _| !lost_keys.contains(key));
    write_objects(&store, objects).await;
    expect_success(create_recovery_command(&store, "docs").arg("--accept-data-loss")).await;

    let replica = Deployment::start_query_node(store).await;
    let message = expect_failure(&mut replica.create_command("restore", &directory)).await;
    assert!(message.contains(r#"the cluster has lost the snapshots ["hold"]"#), "{message}");
    let api = &replica.node.api;
    let creation =
        api.create_request(Method::POST, "/v1/namespaces/docs/snapshots").body(r#"{"name": "hold"}"#);
    Reply::receive(creation).await.expect_error(409, "conflict", "has lost the snapshot");
    let deletion = api.create_request(Method::DELETE, "/v2/namespaces/docs");
    Reply::receive(deletion).await.expect_error(409, "conflict", "hold");
    for _ in 0..2 {
        let warnings = expect_success(&mut replica.create_command("backup", &directory)).await;
        assert!(warnings.contains("the backup keeps it until it is released"), "{warnings}");
    }
    assert!(restore_content(&directory).await == expected);

    let path = format!("/v1/namespaces/docs/snapshots/hold?version={version}");
    replica.send_request(Method::DELETE, &path, Json::Null).await;
    run_backup(&replica, &directory).await;
    assert!(!has_secret(directory.path()));
}

#[tokio::test]
async fn only_an_admin_key_changes_the_import_of_a_restore() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..10)})).await;
    run_backup(&source, &directory).await;
    let target = KeyedNode::start(json!([create_entry("loader", json!({"actions": ["import"]}))]), &[]).await;
    let loader = target.create_client("loader");
    let (sender, mut statuses) = tokio::sync::mpsc::unbounded_channel();
    let proxy = start_proxy(&target.admin, move |request| {
        let (loader, sender) = (loader.clone(), sender.clone());
        async move {
            if let Some(import_path) = request.path.strip_suffix("/parts/0") {
                for (method, suffix, body) in [
                    (Method::PUT, "/parts/0", json!({"upsert_rows": create_rows(20..21)}).to_string()),
                    (Method::POST, "/schema", json!({"schema": {"other": "string"}}).to_string()),
                    (Method::POST, "/commit", json!({"part_count": 0}).to_string()),
                    (Method::POST, "/abort", json!({}).to_string()),
                    (Method::DELETE, "", String::new()),
                ] {
                    let request = loader.create_request(method, &format!("{import_path}{suffix}")).body(body);
                    sender.send(Reply::receive(request).await.status).unwrap();
                }
            }
            request.forward().await
        }
    })
    .await;
    expect_success(create_direct_command(&proxy, "restore", &directory).args(["--api-key", ADMIN_KEY])).await;
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| statuses.try_recv().ok())), [409; 5]);
    assert!(list_rows(&target.admin, "docs").await == list_rows(&source.node.api, "docs").await);
}

#[tokio::test]
async fn a_backup_of_format_1_is_continued() {
    let target = Deployment::start_empty().await;
    let directory = copy_directory(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/process/bulk/backup_1"));
    let packs = list_packs(&directory);
    expect_failure(&mut target.create_command("backup", &directory)).await;
    let output = expect_output(&mut target.create_command("restore", &directory)).await;
    assert!(output.contains("is of an unknown time before"), "{output}");
    target.node.api.upsert_row("docs", 3).await.expect_success();
    run_backup(&target, &directory).await;
    assert!(list_packs(&directory).is_superset(&packs));
    assert!(restore_content(&directory).await == target.read_content().await);
}

#[tokio::test]
async fn the_key_of_a_write_that_the_restored_backup_has_repeats_its_result() {
    let (source, directory) = (Deployment::start_empty().await, create_directory());
    let delete_row = |id: u64| {
        let request = source.node.api.create_request(Method::POST, "/v2/namespaces/docs");
        Reply::receive(request.header("idempotency-key", id).json(&json!({"deletes": [id]})))
    };
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..10)})).await;
    let first_result = delete_row(1).await.expect_success();
    expect_success(&mut source.create_command("backup", &directory)).await;
    delete_row(2).await.expect_success();
    source.delete_namespace("docs").await;
    expect_success(source.create_command("restore", &directory).args(UNDO_FLAGS)).await;
    assert_eq!(delete_row(1).await.expect_success()["index_version"], first_result["index_version"]);
    delete_row(2).await.expect_error(409, "write_discarded", "a restore has replaced the rows");
}
