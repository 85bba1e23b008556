//! Searches the store's files for the bytes of deleted rows.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use pagevec_store::{Outage, Profile, StoreOptions, TestStore};
use rand::prelude::*;
use rustc_hash::FxHashMap;
use serde_json::{Value as Json, json};

use crate::support::{Node, create_command, start_store, wait_until};

const MARKER_BYTES: usize = 12;
const DIMENSION: usize = 16;

fn create_vector(number: u32) -> Vec<f32> {
    let mut random = StdRng::seed_from_u64(number.into());
    (0..DIMENSION).map(|_| random.random_range(-1.0..1.0)).collect()
}

fn format_id(number: u32) -> String {
    format!("id-{number:09}")
}

fn create_row(number: u32) -> Json {
    json!({"id": format_id(number), "vector": create_vector(number), "secret": format!("pw-{number:09}")})
}

/// Returns the rows among `numbers` whose vector, attribute or id occurs in any file, with the kind of occurrence.
fn find_stored_rows(directory: &Path, numbers: impl Iterator<Item = u32>) -> BTreeSet<(u32, &'static str)> {
    let mut markers = FxHashMap::default();
    for number in numbers {
        let vector_bytes = bytemuck::cast_slice(&create_vector(number))[..MARKER_BYTES].to_vec();
        markers.insert(vector_bytes, (number, "vector"));
        markers.insert(format!("pw-{number:09}").into_bytes(), (number, "attribute"));
        markers.insert(format_id(number).into_bytes(), (number, "id"));
    }
    let mut found = BTreeSet::new();
    // Garbage collection deletes files during the walk.
    for entry in walkdir::WalkDir::new(directory).into_iter().flatten() {
        let bytes = std::fs::read(entry.path()).unwrap_or_default();
        found.extend(bytes.windows(MARKER_BYTES).filter_map(|window| markers.get(window)));
    }
    found
}

#[tokio::test]
async fn deleted_and_overwritten_rows_leave_the_bucket() {
    let (store_directory, input_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let options =
        StoreOptions { data_directory: Some(store_directory.path().into()), ..StoreOptions::default() };
    let store = TestStore::start(options).unwrap();
    let node = Node::start(&store, &["--erasure-deadline", "4s", "--gc-grace", "500ms"]).await;
    let write = async |body: Json| node.api.post_body("docs", body).await.expect_success();
    let create_rows = |numbers: Range<u32>| numbers.map(create_row).collect::<Vec<_>>();
    let is_settled =
        async || node.api.get_path("/v2/namespaces/docs/metadata").await.body["is_settled"] == true;

    let path = input_directory.path().join("rows.jsonl");
    std::fs::write(&path, create_rows(0..3000).iter().map(|row| format!("{row}\n")).collect::<String>())
        .unwrap();
    let mut import = create_command();
    import
        .args(["import", "--url", &node.api.url, "--namespace", "docs", "--metric", "euclidean_squared"])
        .arg(&path);
    assert!(import.output().await.unwrap().status.success());
    write(json!({"upsert_rows": create_rows(3000..3200)})).await;
    wait_until("the rows are indexed", is_settled).await;
    write(json!({"upsert_rows": create_rows(3200..3300)})).await;
    assert_eq!(find_stored_rows(store_directory.path(), 0..3300).len(), 3 * 3300);

    // Too few rows are deleted to trigger compaction by themselves, so only the deadline can remove them.
    let deleted: BTreeSet<u32> = (0..3300).step_by(20).collect();
    let (by_filter, by_id): (Vec<u32>, Vec<u32>) = deleted.iter().partition(|&number| number % 40 == 0);
    let secrets: Vec<_> = by_filter.iter().map(|&number| create_row(number)["secret"].take()).collect();
    let ids: Vec<_> = by_id.into_iter().map(format_id).collect();
    let overwrite = json!({"id": format_id(1), "vector": create_vector(5000)});
    write(json!({"delete_by_filter": ["secret", "In", secrets], "deletes": ids, "upsert_rows": [overwrite]}))
        .await;
    wait_until("the bytes have left the bucket", async || {
        find_stored_rows(store_directory.path(), deleted.iter().copied().chain([1]))
            == BTreeSet::from([(1, "id")])
    })
    .await;
    let kept = (2..3300).filter(|number| !deleted.contains(number));
    assert_eq!(find_stored_rows(store_directory.path(), kept.clone()).len(), 3 * kept.count());

    let request = node.api.create_request(reqwest::Method::DELETE, "/v2/namespaces/docs");
    assert!(request.send().await.unwrap().status().is_success());
    wait_until("the namespace has left the bucket", async || {
        find_stored_rows(store_directory.path(), 0..3300).is_empty()
    })
    .await;
}

#[tokio::test]
async fn a_pending_purge_reports_its_phase_and_its_remaining_rows() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    let start_indexer = async |gc_grace| {
        Node::start(&store, &["--role", "indexer", "--flush-interval", "100ms", "--gc-grace", gc_grace]).await
    };
    let write = async |body: Json| node.api.post_body("docs", body).await.expect_success();
    let request_purge = async || {
        let request = node.api.create_request(reqwest::Method::POST, "/v1/namespaces/docs/purge");
        assert!(request.send().await.unwrap().status().is_success());
    };
    let get_progress = async || {
        let status = node.api.get_path("/v1/namespaces/docs/purge").await.expect_success();
        json!([status["phase"], status["remaining_rows"], status["finish_time"].is_string()])
    };
    let is_settled =
        async || node.api.get_path("/v2/namespaces/docs/metadata").await.body["is_settled"] == true;
    let indexer = start_indexer("0s").await;
    for body in
        [json!({"upsert_rows": Vec::from_iter((0..300).map(create_row))}), json!({"deletes": [format_id(0)]})]
    {
        write(body).await;
        wait_until("the write is indexed", is_settled).await;
    }
    assert_eq!(get_progress().await, json!([null, null, false]));
    drop(indexer);
    request_purge().await;
    assert_eq!(get_progress().await, json!(["rewriting", 299, false]));
    write(json!({"deletes": [format_id(1)]})).await;
    request_purge().await;
    assert_eq!(get_progress().await, json!(["flushing", 299, false]));
    for (gc_grace, expected) in [("1h", json!(["collecting", 0, false])), ("0s", json!([null, null, true]))] {
        let _indexer = start_indexer(gc_grace).await;
        wait_until(&format!("the progress is {expected}"), async || get_progress().await == expected).await;
    }
}

#[tokio::test]
async fn lowered_erasure_deadline_applies_after_a_restart_without_a_write() {
    let directory = tempfile::tempdir().unwrap();
    let options = StoreOptions { data_directory: Some(directory.path().into()), ..StoreOptions::default() };
    let store = TestStore::start(options).unwrap();
    let node = Node::start(&store, &["--gc-grace", "0s"]).await;
    let rows: Vec<_> = (0..200).map(create_row).collect();
    for body in [json!({"upsert_rows": rows}), json!({"deletes": [format_id(31)]})] {
        node.api.post_body("docs", body).await.expect_success();
        let is_settled =
            async || node.api.get_path("/v2/namespaces/docs/metadata").await.body["is_settled"] == true;
        wait_until("the write is indexed", is_settled).await;
    }
    let is_erased = async || find_stored_rows(directory.path(), 31..32).is_empty();
    assert!(!is_erased().await);
    drop(node);
    let _node = Node::start(&store, &["--gc-grace", "0s", "--erasure-deadline", "3s"]).await;
    wait_until("the row has left the bucket", is_erased).await;
}

#[tokio::test]
async fn mirror_in_a_directory_bucket_serves_queries_and_delays_a_purge_during_its_outage() {
    const BUCKET: &str = "records--use1-az4--x-s3";
    let directory = tempfile::tempdir().unwrap();
    let mirror = TestStore::start(StoreOptions {
        data_directory: Some(directory.path().into()),
        bucket: BUCKET.into(),
        profile: Profile::Express,
        ..StoreOptions::default()
    })
    .unwrap();
    let store = start_store();
    let url = format!("s3://{BUCKET}/test");
    let flags =
        ["--gc-grace", "0s", "--record-mirror", &url, "--record-mirror-endpoint", &mirror.get_endpoint()];
    let node = Node::start(&store, &flags).await;
    let rows = Vec::from_iter((0..5000).map(create_row));
    node.api.post_body("docs", json!({"upsert_rows": rows})).await.expect_success();
    let get_metadata = async || node.api.get_path("/v2/namespaces/docs/metadata").await.body;
    wait_until("the rows are indexed", async || get_metadata().await["is_settled"] == true).await;
    assert_eq!(find_stored_rows(directory.path(), 0..5000).len(), 3 * 5000);

    let query = json!({"rank_by": ["vector", "ANN", create_vector(9000)], "top_k": 10});
    let get_rows = async || node.api.post_body("docs/query", &query).await.expect_success()["rows"].take();
    let expected_rows = get_rows().await;
    let has_counted = async |name: &str| {
        let metrics = node.api.get_path("/metrics").await.body;
        metrics.as_str().unwrap().lines().any(|line| line.starts_with(name) && !line.ends_with(" 0"))
    };
    assert!(has_counted(r#"pagevec_mirror_reads_total{result="hit"}"#).await);
    mirror.configure(|settings| settings.outage = Outage::Hang);
    assert_eq!(get_rows().await, expected_rows);

    mirror.configure(|settings| settings.denied_write_rate = 1.0);
    mirror.configure(|settings| settings.outage = Outage::Off);
    node.api.post_body("docs", json!({"deletes": [format_id(31)]})).await.expect_success();
    let request = node.api.create_request(reqwest::Method::POST, "/v1/namespaces/docs/purge");
    assert!(request.json(&json!({})).send().await.unwrap().status().is_success());
    wait_until("the failure is reported", async || has_counted("pagevec_maintenance_failures_total").await)
        .await;
    let is_purged =
        async || !node.api.get_path("/v1/namespaces/docs/purge").await.body["finish_time"].is_null();
    assert!(!is_purged().await && !find_stored_rows(directory.path(), 31..32).is_empty());
    wait_until("the status names the cause", async || {
        let status = node.api.get_path("/v1/status").await.expect_success();
        status["failed_namespaces"].to_string().contains("a purge waits, because the deletion of objects")
    })
    .await;
    assert_eq!(node.api.get_path("/v1/namespaces/docs/purge").await.body["is_collection_failing"], true);
    mirror.configure(|settings| settings.denied_write_rate = 0.0);
    wait_until("the purge is complete", is_purged).await;
    assert!(find_stored_rows(directory.path(), 31..32).is_empty());
}
