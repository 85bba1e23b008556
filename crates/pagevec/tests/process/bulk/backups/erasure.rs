//! The purges that a backup cannot apply at once.

use super::*;
use crate::gateways::start_store_proxy;

#[tokio::test]
async fn a_purge_during_an_import_reaches_the_first_backup_after_the_publication() {
    for has_snapshot in [false, true] {
        let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
        source.write_rows("docs", json!({"upsert_rows": create_secret_rows(0..10)})).await;
        let import_path = source.commit_import("docs", create_rows(0..1)).await;
        source.send_request(Method::POST, "/v1/namespaces/docs/purge", json!({})).await;
        if has_snapshot {
            source.create_snapshot("hold").await;
        }
        run_backup(&source, &directory).await;
        let _indexer = Node::start(&source.store, &["--role", "indexer"]).await;
        source.wait_for_import(&import_path).await;
        run_backup(&source, &directory).await;
        assert_eq!(has_secret(directory.path()), has_snapshot);
        if has_snapshot {
            source.release_snapshot("hold").await;
            run_backup(&source, &directory).await;
            assert!(!has_secret(directory.path()));
        }
    }
}

#[tokio::test]
async fn a_purge_that_a_snapshot_blocks_outlives_a_restore() {
    let (source, first_directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_secret_rows(0..10)})).await;
    source.create_snapshot("hold").await;
    source.write_rows("docs", json!({"deletes": [0]})).await;
    let purge = source.send_request(Method::POST, "/v1/namespaces/docs/purge", json!({})).await;
    run_backup(&source, &first_directory).await;

    let (target, directory) = (Deployment::start_empty().await, create_directory());
    expect_success(&mut target.create_command("restore", &first_directory)).await;
    let status = target.send_request(Method::GET, "/v1/namespaces/docs/purge", Json::Null).await;
    assert_eq!(status["requested_version"], purge["index_version"]);
    run_backup(&target, &directory).await;
    assert!(has_secret(directory.path()));
    target.release_snapshot("hold").await;
    run_backup(&target, &directory).await;
    assert!(!has_secret(directory.path()));
}

#[tokio::test]
async fn undoing_a_deletion_withdraws_its_proof_but_keeps_the_purge_of_earlier_deletes() {
    let (source, directory) = (Deployment::start_empty().await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_secret_rows(0..10)})).await;
    run_backup(&source, &directory).await;
    source.write_rows("docs", json!({"deletes": [0]})).await;
    run_backup(&source, &directory).await;
    source.delete_namespace("docs").await;
    let path = "/v1/namespaces/docs/purge";
    let purge_version = source.send_request(Method::POST, path, json!({})).await["index_version"].as_u64();
    let get_proven_version =
        async || source.send_request(Method::GET, path, Json::Null).await["erased_through_version"].as_u64();
    wait_until("the deletion is proven", async || get_proven_version().await == purge_version).await;
    let flags = ["--namespace", "docs", "--undo-deletion"];
    expect_success(source.create_command("restore", &directory).args(flags)).await;
    assert!(get_proven_version().await < purge_version && has_secret(directory.path()));
    run_backup(&source, &directory).await;
    assert!(!has_secret(directory.path()));
}

#[tokio::test]
async fn the_pending_packs_of_a_deleted_namespace_lose_the_rows_that_its_successor_lacks() {
    for is_killed in [false, true] {
        let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
        run_backup(&source, &directory).await;
        let initial_files = read_files(directory.path());
        source.write_rows("docs", json!({"upsert_rows": create_secret_rows(0..10)})).await;
        expect_failure(&mut create_failing_backup(&source, &directory).await).await;
        if is_killed {
            remove_commit(&directory, initial_files);
        }
        assert!(has_secret(directory.path()));
        source.delete_namespace("docs").await;
        source.write_rows("docs", json!({"upsert_rows": create_rows(1..10)})).await;
        run_backup(&source, &directory).await;
        assert!(!has_secret(directory.path()));
    }
}

/// Returns `directory` to its `initial_files` plus the packs of the next command, as if that had been killed.
fn remove_commit(directory: &TempDir, initial_files: BTreeMap<String, Vec<u8>>) {
    for name in read_files(directory.path()).keys().filter(|name| name.contains(".index")) {
        std::fs::remove_file(directory.path().join(name)).unwrap();
    }
    for (name, content) in initial_files {
        std::fs::write(directory.path().join(name), content).unwrap();
    }
}

#[tokio::test]
async fn a_backup_fails_if_the_listing_hides_its_files() {
    let (source, backup_store) = (Deployment::start_query_node(start_store()).await, start_store());
    source.write_rows("docs", json!({"upsert_rows": create_secret_rows(0..10)})).await;
    expect_success(allow_bucket_access(&mut source.create_command("backup", BUCKET_URL), &backup_store))
        .await;
    let endpoint = start_store_proxy(&backup_store, async |mut request| {
        request.target = request.target.replace("prefix=test", "prefix=none");
        request.forward_to_store().await
    })
    .await;
    let message = expect_failure(
        source.create_command("backup", BUCKET_URL).envs(BUCKET_KEYS).args(["--endpoint", &endpoint]),
    )
    .await;
    assert!(message.contains(r#"its listing lacks the file "catalog""#), "{message}");
}
