use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use pagevec_index::Extent;
use pagevec_storage::Environment;

use super::*;
use crate::segments::NamespaceKey;

const MIB: usize = 1 << 20;

/// Returns a pool with an express region of 16 MiB and a general one of 48, unless `memory_mib` leaves more.
fn create_pool(memory_mib: u64) -> Arc<MemoryPool> {
    MemoryPool::new(
        MemoryPoolConfig { min_bytes: 64 << 20, max_bytes: u64::MAX },
        PageCache::new(memory_mib << 20),
    )
}

fn try_reserve(pool: &Arc<MemoryPool>, class: MemoryClass, byte_count: usize) -> Option<MemoryReservation> {
    pool.wait_for_bytes(class, byte_count).now_or_never()
}

fn enqueue_request(
    pool: &Arc<MemoryPool>,
    class: MemoryClass,
    byte_count: usize,
) -> BoxFuture<'_, MemoryReservation> {
    let mut request = pool.wait_for_bytes(class, byte_count).boxed();
    assert!((&mut request).now_or_never().is_none());
    request
}

#[tokio::test(start_paused = true)]
async fn requests_of_any_size_leave_room_for_smaller_ones() {
    let pool = create_pool(0);
    let _large = try_reserve(&pool, MemoryClass::Result, 1 << 30).unwrap();
    let _queued = enqueue_request(&pool, MemoryClass::Result, 40 * MIB);
    let fill_pool = |byte_count| {
        Vec::from_iter(std::iter::from_fn(|| try_reserve(&pool, MemoryClass::Result, byte_count)))
    };
    let reservations = [2 * MIB, MIB, MIB / 2].map(fill_pool);
    assert_eq!(reservations.each_ref().map(Vec::len), [1, 7, 7]);
    assert_eq!(pool.create_reservation(MemoryClass::Result).grow_to(MAX_EXEMPT_BYTES), Ok(()));
}

#[tokio::test(start_paused = true)]
async fn classes_take_turns_and_a_cancelled_request_blocks_none() {
    let pool = create_pool(0);
    let running = try_reserve(&pool, MemoryClass::Result, 40 * MIB).unwrap();
    let [cancelled, last] = [40 * MIB, 8 * MIB].map(|size| enqueue_request(&pool, MemoryClass::Result, size));
    let body = enqueue_request(&pool, MemoryClass::Body, 40 * MIB);
    drop(running);
    let body = body.now_or_never().unwrap();
    drop(cancelled);
    let last = last.now_or_never().unwrap();
    assert_eq!(pool.get_used_bytes(), 48 * MIB);
    drop((body, last));
    assert_eq!(pool.get_used_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_class_at_its_limit_blocks_no_other() {
    let pool = create_pool(8192);
    let _running = try_reserve(&pool, MemoryClass::Result, 2048 * MIB).unwrap();
    let _queued = enqueue_request(&pool, MemoryClass::Result, 100 * MIB);
    assert!(try_reserve(&pool, MemoryClass::Body, 100 * MIB).is_some());
    assert_eq!(pool.create_reservation(MemoryClass::Body).grow_to(100 * MIB), Ok(()));
}

#[tokio::test(start_paused = true)]
async fn scans_take_an_eighth_of_the_node_or_run_alone() {
    for (memory_mib, expected_count) in [(8, 1), (256, 3)] {
        let pool = create_pool(memory_mib);
        let scans = Vec::from_iter(std::iter::from_fn(|| try_reserve(&pool, MemoryClass::Scan, 10 * MIB)));
        assert_eq!(scans.len(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn growth_fails_at_once_and_permanently_only_beyond_the_capacity() {
    let pool = create_pool(0);
    let other = try_reserve(&pool, MemoryClass::Result, 20 * MIB).unwrap();
    let mut reservation = pool.create_reservation(MemoryClass::Body);
    let mut resize = |mib| {
        reservation.resize_to(mib * MIB).map(|()| pool.get_used_bytes() / MIB).map_err(|error| error.code)
    };
    let expected = [Ok(21), Ok(48), Err(ErrorCode::Overloaded), Err(ErrorCode::InvalidInput), Ok(25)];
    assert_eq!([1, 28, 29, 49, 5].map(&mut resize), expected);
    drop(other);
    assert_eq!(resize(48), Ok(48));
}

#[tokio::test(start_paused = true)]
async fn reservations_evict_only_transient_pages() {
    let pool = create_pool(200);
    let retentions = [Retention::Primary, Retention::Secondary, Retention::Transient, Retention::Transient];
    let get_key = |offset| NamespaceKey::new("name").get_page_key(Extent { offset, ..Extent::default() });
    let load_pages = async || {
        for (offset, retention) in (0..).zip(retentions) {
            let load = async { Result::<_>::Ok(((), 40 << 20)) };
            pool.cache.get_or_load(get_key(offset), retention, 0, load).await.unwrap();
        }
    };
    let get_cached_mib = || pool.cache.get_usage().bytes_by_retention.map(|byte_count| byte_count >> 20);
    load_pages().await;
    let _log = pool.cache.reserve(20 << 20);
    assert_eq!((pool.get_capacity_bytes(), get_cached_mib()), (100 * MIB, [80, 40, 40]));
    let mut reservation = try_reserve(&pool, MemoryClass::Result, 50 * MIB).unwrap();
    assert_eq!(get_cached_mib(), [40, 40, 40]);
    reservation.grow_to(75 * MIB).unwrap();
    let commit = try_reserve(&pool, MemoryClass::Commit, 75 * MIB).unwrap();
    load_pages().await;
    assert_eq!(get_cached_mib(), [0, 40, 40]);
    drop((reservation, commit));
    load_pages().await;
    assert_eq!(get_cached_mib(), [80, 40, 40]);
}

/// Each task holds a body on one node, and then needs every later class on the other.
#[tokio::test(start_paused = true)]
async fn writes_between_saturated_nodes_do_not_deadlock() {
    let (pools, environment) = (&[create_pool(0), create_pool(0)], &Environment::simulated(5));
    let run_write = |index: usize| async move {
        let mut reservations = Vec::new();
        for class in
            [MemoryClass::Body, MemoryClass::Commit, MemoryClass::Match, MemoryClass::Scan, MemoryClass::Load]
        {
            let pool = &pools[(index + usize::from(class != MemoryClass::Body)) % 2];
            reservations.push(pool.wait_for_bytes(class, (64 * MIB) >> (environment.draw_u64() % 10)).await);
            tokio::time::sleep(environment.add_jitter(Duration::from_millis(20))).await;
        }
    };
    timeout(Duration::from_secs(600), join_all((0..400).map(run_write))).await.unwrap();
    assert_eq!(pools.each_ref().map(|pool| pool.get_used_bytes()), [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn one_of_the_bodies_that_fill_the_pool_can_always_grow() {
    let pool = create_pool(0);
    let mut bodies = Vec::from_iter(std::iter::from_fn(|| try_reserve(&pool, MemoryClass::Body, 4 * MIB)));
    while bodies.len() > 4 {
        let mut first = bodies.pop().unwrap();
        assert_eq!(first.grow_to(36 * MIB), Ok(()));
        assert_eq!(bodies[0].grow_to(36 * MIB).unwrap_err().code, ErrorCode::Overloaded);
        assert_eq!(first.grow_to(40 * MIB), Ok(()));
        assert_eq!(first.create_sibling(MemoryClass::Result).grow_to(8 * MIB), Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn the_read_buffers_of_pages_take_no_more_than_the_memory_of_the_node() {
    let pool = MemoryPool::new(MemoryPoolConfig::default(), PageCache::new(48 << 20));
    let loads = Vec::from_iter(std::iter::from_fn(|| try_reserve(&pool, MemoryClass::Load, MIB)));
    assert_eq!(loads.len(), 48);
    assert!(try_reserve(&pool, MemoryClass::Body, MIB).is_some());
}

#[tokio::test(start_paused = true)]
async fn a_retained_reservation_waits_to_grow_and_leaves_the_overcommit_to_requests() {
    let pool = create_pool(0);
    let [retained, mut request] =
        [4, 40].map(|mib| try_reserve(&pool, MemoryClass::Body, mib * MIB).unwrap());
    let mut growth = retained.grow_or_wait(20 * MIB).boxed();
    assert!((&mut growth).now_or_never().is_none());
    let _commit = try_reserve(&pool, MemoryClass::Commit, 8 * MIB).unwrap();
    assert_eq!(request.grow_to(44 * MIB), Ok(()));
    drop(request);
    assert_eq!(growth.await.unwrap().get_byte_count(), 20 * MIB);
}

#[tokio::test(start_paused = true)]
async fn a_body_waits_to_grow_for_filters_but_not_for_other_bodies() {
    let pool = create_pool(0);
    let [mut overcommitted, mut queued, mut refused] =
        [(); 3].map(|()| try_reserve(&pool, MemoryClass::Body, 8 * MIB).unwrap());
    let filter = try_reserve(&pool, MemoryClass::Filter, 24 * MIB).unwrap();
    assert_eq!(overcommitted.wait_for_growth(14 * MIB).now_or_never(), Some(Ok(())));
    let mut growth = queued.wait_for_growth(14 * MIB).boxed();
    assert_eq!((&mut growth).now_or_never(), None);
    assert_eq!(refused.wait_for_growth(14 * MIB).now_or_never(), Some(Err(create_overload_error())));
    drop(filter);
    assert_eq!(growth.now_or_never(), Some(Ok(())));
    assert_eq!((queued.get_byte_count(), pool.get_used_bytes()), (14 * MIB, 36 * MIB));
}

#[tokio::test(start_paused = true)]
async fn growing_bodies_do_not_deadlock_at_the_class_limit() {
    let pool = create_pool(16 << 10);
    let [mut overcommitted, mut queued, mut refused] =
        [250, 200, 300].map(|mib| try_reserve(&pool, MemoryClass::Body, mib * MIB).unwrap());
    assert_eq!(overcommitted.grow_to(400 * MIB), Ok(()));
    let mut growth = queued.wait_for_growth(400 * MIB).boxed();
    assert_eq!((&mut growth).now_or_never(), None);
    // The two waiters would hold 500 MiB, beside which neither can get 400.
    assert_eq!(refused.wait_for_growth(400 * MIB).now_or_never(), Some(Err(create_overload_error())));
    drop((overcommitted, refused));
    assert_eq!(growth.now_or_never(), Some(Ok(())));
}

#[tokio::test(start_paused = true)]
async fn suspended_bodies_wait_for_other_requests_without_blocking_any() {
    let pool = create_pool(0);
    let [mut overcommitted, mut first, mut second, mut refused] =
        [2, 8, 8, 30].map(|mib| try_reserve(&pool, MemoryClass::Body, mib * MIB).unwrap());
    assert_eq!(overcommitted.grow_to(10 * MIB), Ok(()));
    let mut growths =
        [&mut first, &mut second].map(|body| body.suspend_for_growth(8 * MIB, 20 * MIB).boxed());
    assert!(growths.iter_mut().all(|growth| growth.now_or_never().is_none()));
    assert_eq!(refused.suspend_for_growth(MIB, 40 * MIB).now_or_never(), Some(Err(create_overload_error())));
    assert!(try_reserve(&pool, MemoryClass::Result, 2 * MIB).is_some());
    drop((overcommitted, refused));
    assert_eq!(join_all(growths).now_or_never(), Some(vec![Ok(()), Ok(())]));
    assert_eq!(pool.get_used_bytes(), 40 * MIB);
}

#[tokio::test(start_paused = true)]
async fn import_parts_fit_the_memory_of_the_node_or_run_alone() {
    let pool = MemoryPool::new(MemoryPoolConfig::default(), PageCache::new(32 << 20));
    let _export = try_reserve(&pool, MemoryClass::Body, 40 * MIB).unwrap();
    for (part_mib, expected_count) in [(1, 24), (8, 3), (80, 1)] {
        let parts = Vec::from_iter(std::iter::from_fn(|| {
            try_reserve(&pool, MemoryClass::ImportPart, part_mib * MIB)
        }));
        assert_eq!(parts.len(), expected_count);
        assert!(try_reserve(&pool, MemoryClass::Body, 40 * MIB).is_some());
    }
}
