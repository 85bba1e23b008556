//! Eviction order, memory accounting and single-flight loading of the page cache.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use pagevec_storage::{Environment, PageCache, Retention};
use tokio::time::{sleep, timeout};

async fn load_page(cache: &PageCache<u32>, key: u32, retention: Retention) {
    let page = cache.get_or_load(key, retention, 10, async move { Ok::<_, ()>((key, 10)) }).await;
    assert_eq!(*page.unwrap(), key);
}

fn list_cached_keys(cache: &PageCache<u32>) -> Vec<u32> {
    (0..10).filter(|key| cache.contains(key)).collect()
}

#[tokio::test]
async fn evicts_the_lowest_class_and_then_the_least_recently_used() {
    let cache = PageCache::new(30);
    load_page(&cache, 0, Retention::Primary).await;
    load_page(&cache, 1, Retention::Transient).await;
    load_page(&cache, 2, Retention::Transient).await;
    cache.get::<u32>(&1).unwrap();
    load_page(&cache, 3, Retention::Secondary).await;
    assert_eq!(list_cached_keys(&cache), [0, 1, 3]);
    assert!(cache.set_retention(&0, Retention::Transient));
    load_page(&cache, 4, Retention::Transient).await;
    assert_eq!(list_cached_keys(&cache), [1, 3, 4]);
    assert_eq!(cache.get_usage().bytes_by_retention, [20, 10, 0]);
    cache.retain(|key| *key == 3);
    assert_eq!((cache.get_usage().page_bytes, cache.get_usage().page_count), (10, 1));
}

#[tokio::test]
async fn eviction_order_equals_that_of_a_list_that_every_access_sorts() {
    let (cache, environment) = (PageCache::new(60), Environment::simulated(1));
    // The least recently used page is first.
    let mut expected_pages: Vec<(u32, Retention)> = Vec::new();
    for _ in 0..5000 {
        let key = (environment.draw_u64() % 10) as u32;
        let retention = [Retention::Transient, Retention::Secondary][environment.draw_u64() as usize % 2];
        let index = expected_pages.iter().position(|page| page.0 == key);
        match (index, environment.draw_u64() % 3) {
            (Some(index), 0) => {
                cache.set_retention(&key, retention);
                expected_pages[index].1 = retention;
            }
            (Some(index), _) => {
                load_page(&cache, key, retention).await;
                let (_, old_retention) = expected_pages.remove(index);
                expected_pages.push((key, retention.max(old_retention)));
            }
            (None, _) => {
                load_page(&cache, key, retention).await;
                expected_pages.push((key, retention));
                if expected_pages.len() > 6 {
                    let victim_index = (0..7).min_by_key(|&index| expected_pages[index].1).unwrap();
                    expected_pages.remove(victim_index);
                }
            }
        }
        let mut expected_keys = Vec::from_iter(expected_pages.iter().map(|page| page.0));
        expected_keys.sort_unstable();
        assert_eq!(list_cached_keys(&cache), expected_keys);
    }
}

#[tokio::test]
async fn load_never_evicts_a_higher_class() {
    let cache = PageCache::new(20);
    load_page(&cache, 0, Retention::Primary).await;
    load_page(&cache, 1, Retention::Transient).await;
    load_page(&cache, 1, Retention::Secondary).await;
    load_page(&cache, 2, Retention::Transient).await;
    assert_eq!(list_cached_keys(&cache), [0, 1]);
}

#[tokio::test]
async fn reservation_displaces_pages_until_it_is_dropped() {
    let cache = PageCache::new(20);
    load_page(&cache, 0, Retention::Primary).await;
    let reservation = cache.reserve(25);
    load_page(&cache, 1, Retention::Primary).await;
    assert_eq!(cache.get_usage().page_count, 0);
    drop(reservation);
    load_page(&cache, 1, Retention::Primary).await;
    assert_eq!((list_cached_keys(&cache), cache.get_usage().reserved_bytes), (vec![1], 0));
}

#[tokio::test(start_paused = true)]
async fn concurrent_callers_share_one_load_and_its_error() {
    let (cache, load_count) = (PageCache::new(20), Arc::new(AtomicUsize::new(0)));
    for expected in [Err("failed"), Ok(7)] {
        let results = join_all([Retention::Transient, Retention::Primary].map(|retention| {
            let load_count = load_count.clone();
            cache.get_or_load(0, retention, 10, async move {
                load_count.fetch_add(1, Ordering::Relaxed);
                sleep(Duration::from_secs(1)).await;
                expected.map(|page| (page, 10))
            })
        }));
        assert!(results.await.into_iter().all(|result| result.map(|page| *page) == expected));
        assert_eq!(load_count.swap(0, Ordering::Relaxed), 1);
    }
    assert_eq!(cache.get_usage().bytes_by_retention, [0, 0, 10]);
}

#[tokio::test(start_paused = true)]
async fn waiter_continues_a_cancelled_load() {
    let cache = PageCache::new(20);
    let loader = sleep(Duration::from_secs(5)).map(|()| Ok((0, 10)));
    let stalled = cache.get_or_load::<u32, ()>(0, Retention::Primary, 10, loader);
    let (result, ()) = tokio::join!(biased; timeout(Duration::from_secs(1), stalled), load_page(&cache, 0, Retention::Primary));
    assert!(result.is_err() && cache.contains(&0));
}
