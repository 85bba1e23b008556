//! Backups that fail, and the commands after them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::SystemTime;

use axum::http::StatusCode;
use pagevec_index::limits::{MAX_ATTRIBUTE_COUNT, MAX_ATTRIBUTE_NAME_BYTES};

use super::*;
use crate::bulk::proxy::start_proxy;

#[tokio::test]
async fn the_largest_schema_is_restored() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    let names =
        Vec::from_iter((0..MAX_ATTRIBUTE_COUNT).map(|index| format!("{index:a<MAX_ATTRIBUTE_NAME_BYTES$}")));
    let options =
        json!({"type": "string", "full_text_search": {"stemming": true}, "glob": true, "regex": true});
    let schema = Json::from_iter(names.iter().map(|name| (name, options.clone())));
    let mut row = Json::from_iter(names.iter().map(|name| (name, "text")));
    (row["id"], row["vector"]) = (1.into(), json!([1, 2]));
    source.write_rows("docs", json!({"upsert_rows": [row], "schema": schema})).await;
    run_backup(&source, &directory).await;
    assert!(restore_content(&directory).await == source.read_content().await);
}

#[tokio::test]
async fn receipts_beyond_the_body_limit_are_restored() {
    let (source, directory) = (Deployment::start_empty().await, create_directory());
    let digests = Vec::from_iter((1..=2000).map(|digest: u128| format!("{digest:032x}")));
    let path = source.upload_import("docs", create_rows(0..1)).await;
    let commit = json!({"part_count": 1, "content_digests": digests});
    source.send_request(Method::POST, &format!("{path}/commit"), commit).await;
    source.wait_for_import(&path).await;
    run_backup(&source, &directory).await;
    let store = start_store();
    let target = Deployment { node: Node::start(&store, &["--max-body-size", "100KiB"]).await, store };
    expect_success(&mut target.create_command("restore", &directory)).await;
    let (path, body) = ("/v1/namespaces/docs/imports/receipts", json!({"content_digests": digests}));
    let expected = source.send_request(Method::POST, path, body.clone()).await["receipts"].take();
    assert!(expected.as_array().unwrap().iter().all(Json::is_object));
    assert!(target.send_request(Method::POST, path, body).await["receipts"] == expected);
}

#[tokio::test]
async fn a_restore_names_the_time_and_the_failure_of_each_namespace() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    let format_current_time = || humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..10)})).await;
    let start_time = format_current_time();
    run_backup(&source, &directory).await;
    let end_time = format_current_time();
    wait_until("the next second begins", async || format_current_time() > end_time).await;
    for namespace in ["docs", "new"] {
        source.write_rows(namespace, json!({"upsert_rows": create_rows(10..20)})).await;
    }
    expect_failure(&mut create_failing_backup(&source, &directory).await).await;

    let target = Deployment::start_empty().await;
    expect_failure(&mut target.create_command("backup", &directory)).await;
    let output = target.create_command("restore", &directory).output().await.unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    let times =
        Vec::from_iter(stdout.lines().filter_map(|line| Some(line.rsplit_once(" is of ")?.1.to_owned())));
    assert!(
        times.len() == 2 && times.iter().all(|time| (&start_time..=&end_time).contains(&time)),
        "{stdout}"
    );
    assert!(stderr.contains("warning: docs: this is an earlier backup, because its last backup has failed"));
    assert!(!output.status.success() && stderr.contains("new: the backup has nothing of it"), "{stderr}");
    assert_eq!(list_rows(&target.node.api, "docs").await.as_array().unwrap().len(), 10);
}

#[tokio::test]
async fn the_packs_of_a_failed_backup_outlast_further_failures_and_are_reused() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..10)})).await;
    expect_failure(&mut create_failing_backup(&source, &directory).await).await;
    let packs = list_packs(&directory);
    assert_eq!(packs.len(), 1);
    expect_failure(&mut create_failing_backup(&source, &directory).await).await;
    run_backup(&source, &directory).await;
    assert_eq!(list_packs(&directory), packs);
    assert!(restore_content(&directory).await == source.read_content().await);
}

#[tokio::test]
async fn a_snapshot_that_is_released_during_a_backup_is_skipped_and_a_live_one_is_not() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..10)})).await;
    for name in ["hold", "released", "replaced"] {
        source.create_snapshot(name).await;
    }
    let (source, request_count) = (Arc::new(source), Arc::new(AtomicUsize::new(0)));
    let deployment = source.clone();
    let proxy = start_proxy(&source.node.api, move |request| {
        let (source, request_count) = (deployment.clone(), request_count.clone());
        async move {
            let body = serde_json::from_slice(&request.body).unwrap_or(Json::Null);
            match body["snapshot"].as_str() {
                // As from a gateway without a route.
                Some("hold") if request_count.fetch_add(1, Ordering::SeqCst) == 0 => {
                    return (StatusCode::NOT_FOUND, Default::default());
                }
                Some("released") => {
                    source.release_snapshot("released").await;
                }
                Some("replaced") => {
                    source.release_snapshot("replaced").await;
                    source.create_snapshot("replaced").await;
                }
                _ => {}
            }
            request.forward().await
        }
    })
    .await;
    expect_success(&mut create_direct_command(&proxy, "backup", &directory)).await;
    source.release_snapshot("replaced").await;
    assert!(restore_content(&directory).await == source.read_content().await);
}

#[tokio::test]
async fn a_backup_succeeds_after_damage_to_any_file_but_the_catalog() {
    let (source, original) = (Deployment::start_query_node(start_store()).await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..10)})).await;
    run_backup(&source, &original).await;
    // The purge makes the next backup read the rows.
    source.write_rows("docs", json!({"deletes": [0]})).await;
    source.send_request(Method::POST, "/v1/namespaces/docs/purge", json!({})).await;
    let (expected, mut files) = (source.read_content().await, read_files(original.path()));
    files.remove("catalog");
    assert_eq!(files.len(), 4);
    let check_damage = async |name: &String, content: Vec<u8>| {
        let directory = copy_directory(&original);
        std::fs::write(directory.path().join(name), content).unwrap();
        run_backup(&source, &directory).await;
        assert!(restore_content(&directory).await == expected, "{name}");
    };
    for (name, content) in &files {
        let inverted = content.iter().map(|byte| !byte).collect();
        tokio::join!(check_damage(name, content[..content.len() / 2].to_vec()), check_damage(name, inverted));
    }
}

#[tokio::test]
async fn the_retry_timeout_bounds_the_repetitions_of_a_request_that_gets_retry_after() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..1)})).await;
    for _ in 0..16 {
        source.send_request(Method::POST, "/v1/namespaces/docs/exports", json!({})).await;
    }
    // Each repetition waits for a second or more, so the default of the client would exceed `TIMEOUT`.
    let message =
        expect_failure(source.create_command("backup", &directory).args(["--retry-timeout", "2s"])).await;
    assert!(message.contains("its limit of open imports and exports"), "{message}");
}

#[tokio::test]
async fn a_standby_is_refused_before_the_destination_changes() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..1)})).await;
    let standby = Node::start(&source.store, &["--standby", "--role", "query"]).await;
    let message = expect_failure(&mut create_direct_command(&standby.api, "backup", &directory)).await;
    assert!(message.contains("is a standby") && read_files(directory.path()).is_empty(), "{message}");
}

#[tokio::test]
async fn a_backup_refuses_a_cluster_of_another_protocol_before_it_changes_the_destination() {
    let status = json!({"version": "0.3.0", "index_memory_bytes": 0, "members": [], "namespaces": []});
    let router = axum::Router::new().route("/v1/status", axum::routing::get(async || axum::Json(status)));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api = Api::new(&format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(axum::serve(listener, router).into_future());
    let directory = create_directory();
    let message = expect_failure(&mut create_direct_command(&api, "backup", &directory)).await;
    assert!(message.contains("runs release 0.3.0") && read_files(directory.path()).is_empty(), "{message}");
}
