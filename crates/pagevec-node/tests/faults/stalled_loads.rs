//! Loads beside those of objects that stall or are slow.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pagevec_storage::{Environment, Priority, RequestSizes, Store};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::store_link::{Bucket, StoreLink};

const OBJECT_BYTES: u64 = 9 << 20;

/// Stores `fast/0` and 24 objects under `slow/`, whose reads take `slow_latency`, and keeps reading `fast/0` at `read_priority`.
async fn start_store(slow_latency: Duration, read_priority: Priority) -> (Arc<Bucket>, Store, Vec<String>) {
    let bucket = Bucket::new(Environment::simulated(0));
    *bucket.slow_keys.lock() = Some(("slow/", slow_latency));
    let store = Store::new(Arc::new(StoreLink::new(bucket.clone(), Some(0))), Environment::simulated(1));
    let slow_keys = Vec::from_iter((0..24).map(|index| format!("slow/{index}")));
    let bytes = Bytes::from(vec![7; OBJECT_BYTES as usize]);
    for key in slow_keys.iter().map(String::as_str).chain(["fast/0"]) {
        store.put(key, bytes.clone(), Priority::Background).await.unwrap();
    }
    let reader = store.clone();
    tokio::spawn(async move {
        loop {
            reader.get_range("fast/0", 1..2, read_priority).await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
    });
    sleep(Duration::from_millis(100)).await;
    (bucket, store, slow_keys)
}

/// The stalled loads fill the warming window, the in-flight bytes without queries, and then the caller's permits.
#[tokio::test(start_paused = true)]
async fn stalled_loads_release_their_resources_and_end_after_the_stall() {
    for (read_priority, permit_count) in [(Priority::Query, 100), (Priority::Head, 100), (Priority::Head, 1)]
    {
        let (bucket, store, slow_keys) = start_store(Duration::from_secs(3600), read_priority).await;
        let permits = Semaphore::new(permit_count);
        let load_object = async |key: &str| {
            let load =
                store.get_range_with_permit(key, 0..OBJECT_BYTES, Priority::Warming, || permits.acquire());
            assert_eq!(load.await.unwrap().0.len() as u64, OBJECT_BYTES);
        };
        let load_fast_objects = async {
            for max_seconds in [5, 2, 2] {
                let result = timeout(Duration::from_secs(max_seconds), load_object("fast/0")).await;
                assert!(result.is_ok(), "a load waits for stalled ones: {read_priority:?}, {permit_count}");
                sleep(Duration::from_secs(7)).await;
            }
            *bucket.slow_keys.lock() = None;
        };
        tokio::join!(biased; join_all(slow_keys.iter().map(|key| load_object(key))), load_fast_objects);
    }
}

#[tokio::test(start_paused = true)]
async fn load_of_a_slow_object_ends() {
    let (_, store, slow_keys) = start_store(Duration::from_secs(6), Priority::Query).await;
    let load = store.get_range(&slow_keys[0], 0..OBJECT_BYTES, Priority::Warming);
    assert!(timeout(Duration::from_secs(120), load).await.unwrap().is_ok());
}

#[tokio::test(start_paused = true)]
async fn long_load_without_an_overdue_request_sends_no_probe() {
    let (bucket, store, slow_keys) = start_store(Duration::from_millis(1500), Priority::Query).await;
    store.get_range(&slow_keys[0], 0..OBJECT_BYTES, Priority::Warming).await.unwrap();
    let window_bytes = RequestSizes::default().warming_bytes_per_thread;
    assert_eq!(bucket.read_counts.lock()["slow"] as u64, OBJECT_BYTES / window_bytes);
}
