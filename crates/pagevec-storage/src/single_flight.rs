//! Shares one load among the concurrent callers that need the same key.

use std::collections::hash_map::Entry;
use std::convert::Infallible;
use std::hash::Hash;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::shared_load::{SharedLoad, WeakLoad};

/// The loads in progress, by key. A load is removed when it finishes or is cancelled.
pub struct SingleFlight<K, V>(Arc<Mutex<State<K, V>>>);

struct State<K, V> {
    loads: FxHashMap<K, Load<V>>,
    started_load_count: u64,
}

struct Load<V> {
    id: u64,
    handle: WeakLoad<V>,
}

impl<K, V> Default for SingleFlight<K, V> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State { loads: FxHashMap::default(), started_load_count: 0 })))
    }
}

impl<K: Clone + Eq + Hash + Send + 'static, V: Clone + Send + Sync + 'static> SingleFlight<K, V> {
    pub fn contains_key(&self, key: &K) -> bool {
        self.0.lock().loads.contains_key(key)
    }

    /// Returns the load of `key`. If there is none, calls `start_load`, which must not use this instance.
    pub fn join_load<F>(&self, key: K, start_load: impl FnOnce(&K) -> F) -> SharedLoad<V>
    where
        F: Future<Output = V> + Send + 'static,
    {
        let Ok(load) = self.try_join_load(key, |key| Ok::<_, Infallible>(start_load(key)));
        load
    }

    /// Like [`Self::join_load`], but `start_load` can refuse a new load.
    pub fn try_join_load<F, E>(
        &self,
        key: K,
        start_load: impl FnOnce(&K) -> Result<F, E>,
    ) -> Result<SharedLoad<V>, E>
    where
        F: Future<Output = V> + Send + 'static,
    {
        let mut state = self.0.lock();
        if let Some(load) = state.loads.get(&key).and_then(|load| load.handle.upgrade()) {
            return Ok(load);
        }
        let future = start_load(&key)?;
        state.started_load_count += 1;
        let id = state.started_load_count;
        let registration = scopeguard::guard((self.0.clone(), key.clone()), move |(state, key)| {
            // Between the drop of the last handle and this call, another load can replace the entry.
            if let Entry::Occupied(entry) = state.lock().loads.entry(key)
                && entry.get().id == id
            {
                entry.remove();
            }
        });
        let load = SharedLoad::new(future.inspect(move |_| drop(registration)));
        state.loads.extend(load.downgrade().map(|handle| (key, Load { id, handle })));
        Ok(load)
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test]
    async fn load_is_shared_until_it_finishes_or_loses_its_last_handle() {
        let loads = SingleFlight::default();
        let (first, second) = (loads.join_load('a', |_| ready(1)), loads.join_load('a', |_| ready(2)));
        assert_eq!(loads.join_load('b', |_| ready(3)).await, 3);
        drop(first);
        assert_eq!(second.clone().await, 1);
        assert_eq!(loads.join_load('a', |_| ready(4)).await, 4);
        drop(loads.join_load('a', |_| pending()));
        assert!(loads.0.lock().loads.is_empty());
    }

    #[tokio::test]
    async fn cancelled_load_does_not_remove_its_successor() {
        let (loads, successor) = (Arc::new(SingleFlight::default()), Arc::new(Mutex::new(None)));
        let start_successor = scopeguard::guard((loads.clone(), successor.clone()), |(loads, successor)| {
            *successor.lock() = Some(loads.join_load('a', |_| ready(2)));
        });
        drop(loads.join_load('a', |_| pending().inspect(move |_| drop(start_successor))));
        assert_eq!(loads.join_load('a', |_| ready(3)).await, 2);
    }
}
