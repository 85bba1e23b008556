//! The behavior that the protocol requires of a store, checked against each available one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use pagevec_storage::Priority::{Background, Head, Query};
use pagevec_storage::{
    Credentials, Environment, ObjectVersion, RecordMirror, S3Settings, Store, StoreConfig, StoreError,
    SwapOutcome, retry_on_corruption, seal, unseal,
};
use pagevec_store::{ShardOptions, StoreOptions, TestStore};

async fn connect_to_test_store(server: &TestStore, bucket: &str) -> Result<Store, StoreError> {
    let (url, credentials) = (format!("s3://{bucket}/contract"), Credentials::from_keys("test", "test"));
    Store::connect(&StoreConfig::new(url, Some(server.get_endpoint()), credentials), Environment::system(1))
        .await
}

/// Connects to a new prefix in the bucket whose name is PAGEVEC_TEST_BUCKET followed by `bucket_suffix`.
async fn connect_to_external_store(bucket_suffix: &str) -> Result<Store, StoreError> {
    let endpoint = std::env::var("PAGEVEC_TEST_ENDPOINT").expect("PAGEVEC_TEST_ENDPOINT is not set");
    let read_variable =
        |name: &str, default: &str| std::env::var(name).unwrap_or_else(|_| default.to_owned());
    let credentials = Credentials::from_keys(
        read_variable("PAGEVEC_TEST_ACCESS_KEY_ID", "test"),
        read_variable("PAGEVEC_TEST_SECRET_ACCESS_KEY", "test"),
    );
    let (scheme, bucket) =
        (read_variable("PAGEVEC_TEST_SCHEME", "s3"), read_variable("PAGEVEC_TEST_BUCKET", "pagevec"));
    let environment = Environment::system(1);
    let url = format!("{scheme}://{bucket}{bucket_suffix}/contract/{:016x}", environment.draw_u64());
    let mut config = StoreConfig::new(url, Some(endpoint), credentials);
    config.s3_settings = S3Settings::from_variables(|name| std::env::var(name).ok());
    config.ca_bundle = std::env::var("AWS_CA_BUNDLE").ok().map(|path| std::fs::read(path).unwrap());
    Store::connect(&config, environment).await
}

async fn list_keys(
    store: &Store,
    directory: &str,
    start_after: Option<&str>,
    limit: Option<usize>,
) -> Vec<String> {
    let entries = store.list(directory, start_after, limit, Background).await.unwrap();
    entries.into_iter().map(|entry| entry.key).collect()
}

async fn check_contract(store: &Store) {
    check_objects(store).await;
    check_listings(store).await;
}

async fn check_objects(store: &Store) {
    store.verify_conditional_writes().await.unwrap();
    check_reads(store).await;
    check_swaps(store).await;
    check_concurrent_increments(store).await;
    delete_all_objects(store).await;
}

async fn delete_all_objects(store: &Store) {
    store.delete(list_keys(store, "", None, None).await).await.unwrap();
    assert_eq!(list_keys(store, "", None, None).await, [""; 0]);
}

async fn check_reads(store: &Store) {
    let object: Bytes = (0..20_000_000u32).map(|index| (index % 251) as u8).collect();
    let (key, length) = ("reads/a b+c=%41.bin", object.len());
    store.put(key, object.clone(), Background).await.unwrap();
    for range in [0..1, 5..5, 1000..400_000, length - 1..length, 3..length] {
        let bytes = store.get_range(key, range.start as u64..range.end as u64, Query).await.unwrap();
        assert!(bytes == object[range.clone()], "range {range:?} differs");
    }
    assert!(
        store.get_range(key, length as u64 - 1..length as u64 + 1, Query).await.unwrap_err().is_corrupt()
    );
    let error = store.get_range("reads/missing", 0..1, Query).await.unwrap_err();
    assert_eq!(error, StoreError::NotFound { key: "reads/missing".to_owned() });
    assert_eq!(store.get("reads/missing", Head).await, Ok(None));
    store.put("reads/empty", Bytes::new(), Head).await.unwrap();
    assert_eq!(store.get("reads/empty", Head).await.unwrap().unwrap().0, "");
    assert!(matches!(store.get("reads/../other", Head).await, Err(StoreError::Configuration { .. })));
}

/// Repeats a swap whose outcome is unknown. Some stores close the connection after a 412, before the next request.
async fn swap_head(store: &Store, body: &'static str, expected: Option<&ObjectVersion>) -> SwapOutcome {
    match store.swap("head", body.into(), expected).await {
        SwapOutcome::Unknown(_) => store.swap("head", body.into(), expected).await,
        outcome => outcome,
    }
}

/// Heads are never deleted, so the contract says nothing about an update of a missing object.
async fn check_swaps(store: &Store) {
    let SwapOutcome::Applied(first) = swap_head(store, "1", None).await else { panic!("create failed") };
    assert_eq!(store.get("head", Head).await, Ok(Some(("1".into(), first.clone()))));
    assert_eq!(swap_head(store, "2", None).await, SwapOutcome::Conflict);
    assert!(matches!(swap_head(store, "3", Some(&first)).await, SwapOutcome::Applied(next) if next != first));
    assert_eq!(swap_head(store, "4", Some(&first)).await, SwapOutcome::Conflict);
    assert_eq!(store.get("head", Head).await.unwrap().unwrap().0, "3");
}

/// Each writer appends its id to a list until it finds the id there. A lost update would drop an id.
async fn check_concurrent_increments(store: &Store) {
    let read_list = async || match store.get("list", Head).await.unwrap() {
        Some((bytes, version)) => (unseal::<Vec<u32>>("list", &bytes).unwrap(), Some(version)),
        None => (Vec::new(), None),
    };
    let append_id = async |id| loop {
        let (mut list, version) = read_list().await;
        if list.contains(&id) {
            break;
        }
        list.push(id);
        store.swap("list", seal("list", &list), version.as_ref()).await;
    };
    join_all((0..20).map(append_id)).await;
    let mut list = read_list().await.0;
    list.sort_unstable();
    assert_eq!(list, Vec::from_iter(0..20));
}

async fn check_listings(store: &Store) {
    let keys: Vec<String> = (0..1100).map(|index| format!("listing/{:02}/{index:04}", index / 100)).collect();
    for batch in keys.chunks(50) {
        try_join_all(batch.iter().map(|key| store.put(key, "abc".into(), Background))).await.unwrap();
    }
    store.put("listing-sibling/a", "abc".into(), Background).await.unwrap();
    assert_eq!(list_keys(store, "listing", None, None).await, keys);
    assert_eq!(list_keys(store, "listing/", Some(&keys[7]), Some(1001)).await, keys[8..1009]);
    assert_eq!(list_keys(store, "listing/10", None, None).await, keys[1000..]);
    assert_eq!(list_keys(store, "absent", None, None).await, [""; 0]);

    let before = store.list("listing", None, Some(1), Head).await.unwrap().remove(0);
    assert!(
        before.size == 3
            && before.last_modified_ms.abs_diff(store.get_environment().get_unix_time_ms()) < 3_600_000
    );
    store.put(&keys[0], "xyz".into(), Background).await.unwrap();
    assert_ne!(store.list("listing", None, Some(1), Head).await.unwrap()[0].version, before.version);

    store.delete([&keys[1..], &["listing/missing".to_owned()]].concat()).await.unwrap();
    assert_eq!(list_keys(store, "listing", None, None).await, keys[..1]);
    delete_all_objects(store).await;
}

#[tokio::test]
async fn in_memory_store_meets_the_contract() {
    check_contract(&Store::new(Arc::new(InMemory::new()), Environment::system(1))).await;
}

#[tokio::test]
async fn test_store_meets_the_contract() {
    let server = TestStore::start(StoreOptions::default()).unwrap();
    check_contract(&connect_to_test_store(&server, "pagevec").await.unwrap()).await;
}

/// S3 behaves this way and MinIO does not, so it is not part of the contract.
#[tokio::test]
async fn an_update_of_a_missing_object_is_a_conflict() {
    let server = TestStore::start(StoreOptions::default()).unwrap();
    let in_memory_store = Store::new(Arc::new(InMemory::new()), Environment::system(1));
    for store in [in_memory_store, connect_to_test_store(&server, "pagevec").await.unwrap()] {
        let SwapOutcome::Applied(version) = swap_head(&store, "1", None).await else {
            panic!("create failed")
        };
        assert_eq!(store.swap("missing", "2".into(), Some(&version)).await, SwapOutcome::Conflict);
        assert_eq!(store.get("missing", Head).await, Ok(None));
    }
}

#[tokio::test]
#[ignore = "run by scripts/test-external-store.sh"]
async fn external_store_meets_the_contract_for_objects() {
    check_objects(&connect_to_external_store("").await.unwrap()).await;
    let error = connect_to_external_store("-absent").await.err().unwrap();
    assert!(matches!(error, StoreError::Configuration { .. }), "{error}");
}

#[tokio::test]
#[ignore = "run by scripts/test-external-store.sh"]
async fn external_store_meets_the_contract_for_listings() {
    check_listings(&connect_to_external_store("").await.unwrap()).await;
}

#[tokio::test]
async fn missing_bucket_is_refused_at_startup() {
    let server = TestStore::start(StoreOptions::default()).unwrap();
    let error = connect_to_test_store(&server, "absent").await.err().unwrap();
    assert!(matches!(error, StoreError::Configuration { .. }), "{error}");
}

#[tokio::test]
async fn injected_faults_never_reach_a_reader() {
    let server = TestStore::start(StoreOptions::default()).unwrap();
    let store = connect_to_test_store(&server, "pagevec").await.unwrap();
    let value = vec![7u8; 100_000];
    let sealed = seal("part", &value);
    server.configure(|settings| {
        (settings.error_rate, settings.applied_error_rate, settings.conflict_rate) = (0.1, 0.1, 0.1);
    });
    store.put("part", sealed.clone(), Background).await.unwrap();
    check_concurrent_increments(&store).await;
    store.delete((0..1000).map(|index| format!("missing/{index}")).collect()).await.unwrap();
    server.configure(|settings| (settings.cut_body_rate, settings.corrupt_rate) = (0.1, 0.01));
    for _ in 0..500 {
        let read = || async {
            unseal::<Vec<u8>>("part", &store.get_range("part", 0..sealed.len() as u64, Query).await?)
        };
        assert!(retry_on_corruption(StoreError::is_corrupt, read).await.unwrap() == value);
    }
    assert!(server.get_stats().total.fault_count > 0);
}

#[tokio::test]
async fn range_reads_follow_redirects_between_shards() {
    let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let shards: Vec<_> = listeners
        .iter()
        .map(|listener| listener.local_addr().unwrap().to_string().parse().unwrap())
        .collect();
    let start_shard = |(index, listener)| {
        let sharding =
            ShardOptions { shards: shards.clone(), shard_index: Some(index), ..ShardOptions::default() };
        TestStore::start_with_listener(listener, StoreOptions { sharding, ..StoreOptions::default() })
            .unwrap()
    };
    let servers: Vec<TestStore> = listeners.into_iter().enumerate().map(start_shard).collect();
    let store = connect_to_test_store(&servers[0], "pagevec").await.unwrap();
    for key in (0..40).map(|index| format!("{index}/part")) {
        store.put(&key, "abc".into(), Background).await.unwrap();
        assert_eq!(store.get_range(&key, 1..3, Query).await.unwrap(), "bc");
    }
    assert!(servers.iter().all(|server| server.get_stats().total.read_count > 0));
}

#[tokio::test(start_paused = true)]
async fn transfer_probe_succeeds_although_a_concurrent_one_deletes_its_object() {
    let config = ThrottleConfig { wait_get_per_call: Duration::from_millis(20), ..ThrottleConfig::default() };
    let store = Store::new(Arc::new(ThrottledStore::new(InMemory::new(), config)), Environment::simulated(1));
    let deletion = async {
        tokio::time::sleep(config.wait_get_per_call / 2).await;
        store.delete(vec!["probe".to_owned()]).await.unwrap();
    };
    assert!(tokio::join!(biased; store.probe_transfer("probe", 1000), deletion).0);
}

#[tokio::test]
async fn directory_bucket_serves_as_a_mirror_with_sessions_and_unordered_listings() {
    const BUCKET: &str = "records--use1-az4--x-s3";
    let server = TestStore::start(StoreOptions { bucket: BUCKET.into(), ..StoreOptions::default() }).unwrap();
    let credentials = Credentials::from_keys("test", "test");
    let config =
        StoreConfig::new(format!("s3://{BUCKET}/contract"), Some(server.get_endpoint()), credentials);
    let store = RecordMirror::open(&config, Environment::system(1)).unwrap().store;
    check_reads(&store).await;
    let keys = Vec::from_iter((0..1100).map(|index| format!("unordered/{index:04}")));
    store.put_empty_objects(keys.clone(), Background).await.unwrap();
    let mut listed_keys = list_keys(&store, "unordered", None, None).await;
    assert!(!listed_keys.is_sorted());
    listed_keys.sort();
    assert_eq!(listed_keys, keys);
    let error = store.list("unordered", Some(&keys[0]), None, Background).await.unwrap_err();
    assert!(error.to_string().contains("does not support start-after"), "{error}");
    store.delete(keys).await.unwrap();
    assert_eq!(list_keys(&store, "unordered", None, None).await, [""; 0]);
}
