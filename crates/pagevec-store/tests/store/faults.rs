//! Latency, limits and injected faults.

use std::time::{Duration, Instant};

use futures::future::join_all;
use object_store::{Error, UpdateVersion};
use pagevec_store::{Outage, Profile};
use serde_json::json;

use crate::*;

#[tokio::test]
async fn brief_profile_never_responds_early() {
    let (store, client) = start_store();
    put_object(&client, "key", generate_bytes(9_000_000), PutMode::Create).await.unwrap();
    store.configure(|settings| settings.profile = Profile::Brief);
    let measure_read = async |length| {
        let start = Instant::now();
        client.get_range(&"key".into(), 0..length).await.unwrap();
        start.elapsed()
    };
    let latencies = join_all((0..100).map(|_| measure_read(1))).await;
    assert!(latencies.iter().all(|latency| *latency >= Duration::from_millis(20)));
    assert!(latencies.iter().any(|latency| *latency >= Duration::from_millis(60)));
    assert!(measure_read(9_000_000).await >= Duration::from_millis(120));
}

#[tokio::test]
async fn limits_throttle_reads_and_writes_separately() {
    let (store, client) = start_store();
    assert!(post_config(&store, json!({"prefix_read_limit": 0})).await.status().is_success());
    put_keys(&client, &["a/key"]).await;
    assert_error_contains(get_object(&client, "a/key").await, "SlowDown");
    post_config(&store, json!({"prefix_read_limit": null, "prefix_write_limit": 0})).await;
    assert_error_contains(
        put_object(&client, "a/key", generate_bytes(20 << 20), PutMode::Overwrite).await,
        "SlowDown",
    );
    assert_error_contains(client.delete(&"a/key".into()).await, "SlowDown");
    assert_eq!(get_object(&client, "a/key").await.unwrap(), "a/key");
    assert_eq!(store.get_stats().prefixes["a/"].throttled_count, 3);
}

#[tokio::test]
async fn invalid_config_is_refused_and_changes_nothing() {
    let (store, client) = start_store();
    for (patch, expected) in [
        (json!({"outage": "error", "eror_rate": 1}), "eror_rate"),
        (json!({"outage": "error", "error_rate": 1.5}), "1.5"),
        (json!({"outage": "error", "profile": "slow"}), "slow"),
    ] {
        let response = post_config(&store, patch).await;
        assert_eq!(response.status(), 400);
        assert!(response.text().await.unwrap().contains(expected));
    }
    put_keys(&client, &["key"]).await;
}

#[tokio::test]
async fn errors_have_no_effect_and_respect_the_key_filter() {
    let (store, client) = start_store();
    post_config(&store, json!({"error_rate": 1, "fault_key_substring": "heads/"})).await;
    assert_error_contains(put_object(&client, "heads/a", "x", PutMode::Create).await, "InternalError");
    put_keys(&client, &["data/a"]).await;
    assert_eq!(list_keys(&client, "").await.unwrap(), ["data/a"]);
    assert_eq!(store.get_stats().total.fault_count, 1);
}

#[tokio::test]
async fn applied_error_stores_the_object() {
    let (store, client) = start_store();
    store.configure(|settings| settings.applied_error_rate = 1.0);
    assert_error_contains(put_object(&client, "key", "x", PutMode::Create).await, "InternalError");
    assert_eq!(get_object(&client, "key").await.unwrap(), "x");
}

#[tokio::test]
async fn late_put_takes_effect_only_if_its_condition_still_holds() {
    let (store, client) = start_store();
    let version = UpdateVersion::from(put_object(&client, "contended", "0", PutMode::Create).await.unwrap());
    post_config(&store, json!({"late_put_rate": 1, "late_put_delay_ms": 1500})).await;
    assert!(put_object(&client, "contended", "late", PutMode::Update(version)).await.is_err());
    post_config(&store, json!({"late_put_delay_ms": 2000})).await;
    let start = Instant::now();
    assert!(put_object(&client, "free", "late", PutMode::Create).await.is_err());
    store.configure(|settings| settings.late_put_rate = 0.0);
    put_object(&client, "contended", "1", PutMode::Overwrite).await.unwrap();
    wait_until(async || get_object(&client, "free").await.is_ok()).await;
    assert!(start.elapsed() >= Duration::from_secs(2));
    assert_eq!(get_object(&client, "contended").await.unwrap(), "1");
}

#[tokio::test]
async fn conflicts_affect_only_conditional_writes() {
    let (store, client) = start_store();
    store.configure(|settings| settings.conflict_rate = 1.0);
    assert_error_contains(put_object(&client, "key", "x", PutMode::Create).await, "409");
    assert!(matches!(get_object(&client, "key").await, Err(Error::NotFound { .. })));
    put_keys(&client, &["key"]).await;
}

#[tokio::test]
async fn cut_body_fails_after_the_headers() {
    let (store, client) = start_store();
    store.configure(|settings| settings.cut_body_rate = 1.0);
    for length in [1, 1_000, 1_000_000] {
        put_object(&client, "key", generate_bytes(length), PutMode::Overwrite).await.unwrap();
        assert!(client.get(&"key".into()).await.unwrap().bytes().await.is_err());
    }
}

#[tokio::test]
async fn corruption_inverts_one_bit_in_transit() {
    let (store, client) = start_store();
    let content = generate_bytes(1_000_000);
    put_object(&client, "key", content.clone(), PutMode::Create).await.unwrap();
    for expected_bit_count in [1, 0] {
        store.configure(|settings| settings.corrupt_rate = f64::from(expected_bit_count));
        let received = get_object(&client, "key").await.unwrap();
        let bit_count: u32 =
            received.iter().zip(&content).map(|(left, right)| (left ^ right).count_ones()).sum();
        assert_eq!(bit_count, expected_bit_count);
    }
}

#[tokio::test]
async fn outage_fails_or_holds_requests() {
    let (store, client) = start_store();
    store.configure(|settings| settings.outage = Outage::Error);
    assert_error_contains(list_keys(&client, "").await, "ServiceUnavailable");
    store.configure(|settings| settings.outage = Outage::Hang);
    let held_client = client.clone();
    let held_put = tokio::spawn(async move { put_object(&held_client, "key", "x", PutMode::Create).await });
    wait_until(async || fetch_stats(&store).await.total.fault_count == 2).await;
    assert!(!held_put.is_finished());
    post_config(&store, json!({"outage": "off"})).await;
    assert_error_contains(held_put.await.unwrap(), "ServiceUnavailable");
    assert!(list_keys(&client, "").await.unwrap().is_empty());
}

#[tokio::test]
async fn stalled_client_sends_and_receives_nothing_until_the_stall_ends() {
    let (store, client) = start_store();
    let other_client = create_named_client(&store.get_endpoint(), "other");
    // The body exceeds the socket buffers, so most of it is still in the store when the stall begins.
    let content = generate_bytes(64 << 20);
    put_object(&other_client, "large", content.clone(), PutMode::Create).await.unwrap();
    let response = client.get(&"large".into()).await.unwrap();
    put_keys(&client, &["first"]).await;
    post_config(&store, json!({"stalled_client": "test"})).await;

    let body = tokio::spawn(response.bytes());
    // One PUT uses the idle connection, and the other a new one.
    let puts = ["second", "third"].map(|key| {
        let client = client.clone();
        tokio::spawn(async move { put_keys(&client, &[key]).await })
    });
    for _ in 0..3 {
        assert_eq!(get_object(&other_client, "large").await.unwrap(), content);
    }
    assert_eq!(store.get_stats().clients["test"].write_count, 1);
    assert!(!body.is_finished() && !puts.iter().any(|put| put.is_finished()));

    post_config(&store, json!({"stalled_client": null})).await;
    assert_eq!(body.await.unwrap().unwrap(), content);
    assert!(join_all(puts).await.iter().all(Result::is_ok));
    assert_eq!(list_keys(&other_client, "").await.unwrap(), ["first", "large", "second", "third"]);
}
