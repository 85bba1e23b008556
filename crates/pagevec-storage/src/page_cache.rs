//! A memory-bounded cache of decoded index pages.

use std::any::Any;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, Ready, ready};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use scopeguard::ScopeGuard;

use crate::SingleFlight;

type AnyValue = Arc<dyn Any + Send + Sync>;
/// A cached page, or its load.
type PageLoad<T, E> = Either<Ready<Result<Arc<T>, E>>, BoxFuture<'static, Result<Arc<T>, E>>>;

/// The eviction class of a page. Lower classes are evicted first, and never displace higher ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Retention {
    /// Loaded for a request, or no longer owned.
    Transient,
    /// A further replica that this node owns.
    Secondary,
    /// The first replica, which this node owns.
    Primary,
}

/// The memory that a [`PageCache`] accounts for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PageCacheUsage {
    /// The limit on `page_bytes + reserved_bytes`. Only reservations can exceed it.
    pub capacity_bytes: u64,
    /// The size of all cached pages.
    pub page_bytes: u64,
    /// The size of the cached pages, indexed by `Retention as usize`.
    pub bytes_by_retention: [u64; 3],
    /// The size of all live [`Reservation`]s.
    pub reserved_bytes: u64,
    /// The number of cached pages.
    pub page_count: usize,
}

/// Holds values of any type by key. A key must always be used with the same value and error types.
/// Clones share the pages.
#[derive(Clone)]
pub struct PageCache<K>(Arc<Mutex<State<K>>>);

struct State<K> {
    pages: FxHashMap<K, Page>,
    /// The keys of `pages` by [`Page::rank`]. A hit does not move its page, so [`State::find_victim`] does.
    eviction_order: BTreeMap<Rank, K>,
    /// Each yields the page or the error.
    loads: SingleFlight<K, Result<AnyValue, AnyValue>>,
    /// The retention with which each loading page will be inserted.
    load_retentions: FxHashMap<K, Retention>,
    access_count: u64,
    usage: PageCacheUsage,
    max_transient_bytes: u64,
}

/// The retention, and the value of `access_count` at some access.
type Rank = (Retention, u64);

struct Page {
    value: AnyValue,
    byte_count: u64,
    rank: Rank,
    /// The value of `access_count` at the last access.
    last_access: u64,
}

impl<K: Clone + Eq + Hash + Send + 'static> PageCache<K> {
    /// Creates an empty cache.
    pub fn new(capacity_bytes: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            pages: FxHashMap::default(),
            eviction_order: BTreeMap::new(),
            loads: SingleFlight::default(),
            load_retentions: FxHashMap::default(),
            access_count: 0,
            usage: PageCacheUsage { capacity_bytes, ..PageCacheUsage::default() },
            max_transient_bytes: u64::MAX,
        })))
    }

    /// Returns the cached page and marks it as recently used.
    pub fn get<T: Any + Send + Sync>(&self, key: &K) -> Option<Arc<T>> {
        self.0.lock().touch_page(key, Retention::Transient).map(downcast_page)
    }

    /// Returns true if the page is cached, without marking it as used.
    pub fn contains(&self, key: &K) -> bool {
        self.0.lock().pages.contains_key(key)
    }

    /// Returns true if a load of the page is in progress.
    pub fn is_loading(&self, key: &K) -> bool {
        self.0.lock().loads.contains_key(key)
    }

    /// Returns the cached page, or awaits `loader`, which yields the page and its size in bytes.
    ///
    /// Concurrent callers share one load and its result. The load continues while any caller waits for it. The
    /// page's retention is raised to at least `retention`. Room for `estimated_bytes` is freed before the load.
    /// A page that does not fit beside higher classes is returned but not cached.
    pub async fn get_or_load<T, E>(
        &self,
        key: K,
        retention: Retention,
        estimated_bytes: u64,
        loader: impl Future<Output = Result<(T, u64), E>> + Send + 'static,
    ) -> Result<Arc<T>, E>
    where
        T: Any + Send + Sync,
        E: Any + Clone + Send + Sync,
    {
        self.try_join_load(key, retention, estimated_bytes, || Ok(loader))?.await
    }

    /// Like [`Self::get_or_load`], but registers the load before it returns. `start_load` is called only for a new
    /// load, and can refuse it. It must not use the cache.
    pub fn try_join_load<T, E, F, S>(
        &self,
        key: K,
        retention: Retention,
        estimated_bytes: u64,
        start_load: S,
    ) -> Result<PageLoad<T, E>, E>
    where
        T: Any + Send + Sync,
        E: Any + Clone + Send + Sync,
        F: Future<Output = Result<(T, u64), E>> + Send + 'static,
        S: FnOnce() -> Result<F, E>,
    {
        let mut state = self.0.lock();
        if let Some(value) = state.touch_page(&key, retention) {
            return Ok(Either::Left(ready(Ok(downcast_page(value)))));
        }
        let mut is_new = false;
        let load = state.loads.try_join_load(key.clone(), |key| {
            is_new = true;
            start_load().map(|loader| self.insert_when_loaded(key.clone(), retention, loader))
        })?;
        if is_new {
            state.load_retentions.insert(key, retention);
            state.make_room(estimated_bytes, retention);
        } else if let Some(load_retention) = state.load_retentions.get_mut(&key) {
            *load_retention = retention.max(*load_retention);
        }
        let downcast_error = |error| E::clone(&downcast_page(error));
        Ok(Either::Right(load.map(move |result| result.map(downcast_page).map_err(downcast_error)).boxed()))
    }

    fn insert_when_loaded<T: Any + Send + Sync, E: Any + Send + Sync>(
        &self,
        key: K,
        retention: Retention,
        loader: impl Future<Output = Result<(T, u64), E>> + Send + 'static,
    ) -> BoxFuture<'static, Result<AnyValue, AnyValue>> {
        let registration = scopeguard::guard((self.0.clone(), key), |(state, key)| {
            state.lock().load_retentions.remove(&key);
        });
        Box::pin(async move {
            metrics::counter!("pagevec_page_cache_loads_total").increment(1);
            let (page, byte_count) = loader.await.map_err(|error| Arc::new(error) as AnyValue)?;
            let page: AnyValue = Arc::new(page);
            let (state, key) = ScopeGuard::into_inner(registration);
            let mut state = state.lock();
            let retention = state.load_retentions.remove(&key).unwrap_or(retention);
            state.insert_page(key, page.clone(), byte_count, retention);
            Ok(page)
        })
    }

    /// Raises or lowers the retention of a cached or loading page. Returns true if the page is cached.
    pub fn set_retention(&self, key: &K, retention: Retention) -> bool {
        let mut state = self.0.lock();
        if let Some(load_retention) = state.load_retentions.get_mut(key) {
            *load_retention = retention;
        }
        state.update_rank(key, retention).is_some()
    }

    /// Removes a cached page. Existing references to it stay valid.
    pub fn remove(&self, key: &K) {
        // The page is freed after the lock is released.
        let _page = self.0.lock().remove_page(key);
    }

    /// Removes every cached page for which `should_keep` returns false. It must not use the cache.
    pub fn retain(&self, mut should_keep: impl FnMut(&K) -> bool) {
        let keys: Vec<K> =
            self.0.lock().eviction_order.values().filter(|key| !should_keep(key)).cloned().collect();
        keys.iter().for_each(|key| self.remove(key));
    }

    /// Counts `byte_count` of memory held elsewhere against the capacity, evicting pages of any class.
    pub fn reserve(&self, byte_count: u64) -> Reservation {
        let mut state = self.0.lock();
        state.usage.reserved_bytes += byte_count;
        state.make_room(0, Retention::Primary);
        let cache = self.0.clone();
        Reservation(Some(Box::new(move || cache.lock().usage.reserved_bytes -= byte_count)))
    }

    /// Limits the transient pages to `max_bytes`, evicting them as needed, or removes that limit.
    pub fn set_transient_limit(&self, max_bytes: Option<u64>) {
        let mut state = self.0.lock();
        state.max_transient_bytes = max_bytes.unwrap_or(u64::MAX);
        state.make_room(0, Retention::Transient);
    }

    /// Returns the current memory accounting.
    pub fn get_usage(&self) -> PageCacheUsage {
        let state = self.0.lock();
        PageCacheUsage { page_count: state.pages.len(), ..state.usage }
    }
}

fn downcast_page<T: Any + Send + Sync>(value: AnyValue) -> Arc<T> {
    value.downcast().expect("a page cache key is used with one value type")
}

impl<K: Clone + Eq + Hash> State<K> {
    fn touch_page(&mut self, key: &K, min_retention: Retention) -> Option<AnyValue> {
        self.access_count += 1;
        let page = self.pages.get_mut(key)?;
        page.last_access = self.access_count;
        let value = page.value.clone();
        if page.rank.0 < min_retention {
            self.update_rank(key, min_retention);
        }
        Some(value)
    }

    /// Moves the page to the position of `retention` and its last access. Returns `None` if it is not cached.
    fn update_rank(&mut self, key: &K, retention: Retention) -> Option<()> {
        let page = self.pages.get_mut(key)?;
        let key = self.eviction_order.remove(&page.rank)?;
        self.usage.bytes_by_retention[page.rank.0 as usize] -= page.byte_count;
        page.rank = (retention, page.last_access);
        self.usage.bytes_by_retention[retention as usize] += page.byte_count;
        self.eviction_order.insert(page.rank, key);
        Some(())
    }

    /// Returns the least recently used page of the lowest retention.
    fn find_victim(&mut self) -> Option<K> {
        loop {
            let (&(retention, ranked_access), key) = self.eviction_order.first_key_value()?;
            let key = key.clone();
            if self.pages[&key].last_access == ranked_access {
                return Some(key);
            }
            self.update_rank(&key, retention);
        }
    }

    fn insert_page(&mut self, key: K, value: AnyValue, byte_count: u64, retention: Retention) {
        if self.make_room(byte_count, retention) {
            self.access_count += 1;
            let rank = (retention, self.access_count);
            self.usage.page_bytes += byte_count;
            self.usage.bytes_by_retention[retention as usize] += byte_count;
            self.eviction_order.insert(rank, key.clone());
            self.pages.insert(key, Page { value, byte_count, rank, last_access: self.access_count });
        }
    }

    fn remove_page(&mut self, key: &K) -> Option<Page> {
        let page = self.pages.remove(key)?;
        self.eviction_order.remove(&page.rank);
        self.usage.page_bytes -= page.byte_count;
        self.usage.bytes_by_retention[page.rank.0 as usize] -= page.byte_count;
        Some(page)
    }

    /// Evicts pages of at most `retention` until `byte_count` fits. If it cannot fit, evicts nothing.
    fn make_room(&mut self, byte_count: u64, retention: Retention) -> bool {
        let mut available_bytes = self.usage.capacity_bytes.saturating_sub(self.usage.reserved_bytes);
        let protected_bytes: u64 = self.usage.bytes_by_retention[retention as usize + 1..].iter().sum();
        if retention == Retention::Transient {
            available_bytes = available_bytes.min(protected_bytes.saturating_add(self.max_transient_bytes));
        }
        if protected_bytes + byte_count > available_bytes {
            return false;
        }
        while self.usage.page_bytes + byte_count > available_bytes
            && let Some(key) = self.find_victim()
        {
            self.remove_page(&key);
            metrics::counter!("pagevec_page_cache_evictions_total").increment(1);
        }
        true
    }
}

/// Returns its bytes to the [`PageCache`] when dropped. A cached page must not contain one.
pub struct Reservation(Option<Box<dyn FnOnce() + Send + Sync>>);

impl Drop for Reservation {
    fn drop(&mut self) {
        if let Some(release) = self.0.take() {
            release();
        }
    }
}
