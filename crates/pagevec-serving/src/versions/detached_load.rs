//! Loads that belong to no request.

use std::hash::Hash;

use futures::FutureExt;
use pagevec_cluster::Cluster;
use pagevec_storage::{SharedLoad, SingleFlight};

/// Returns the load of `key` in `loads`. A new one gets a task, so that it finishes even if all of its waiters time out.
pub fn join_detached_load<K, V, F>(
    cluster: &Cluster,
    loads: &SingleFlight<K, V>,
    key: K,
    start_load: impl FnOnce() -> F,
) -> SharedLoad<V>
where
    K: Clone + Eq + Hash + Send + 'static,
    V: Clone + Send + Sync + 'static,
    F: Future<Output = V> + Send + 'static,
{
    let mut is_new = false;
    let load = loads.join_load(key, |_| {
        is_new = true;
        start_load()
    });
    if is_new {
        cluster.spawn(load.clone().map(drop));
    }
    load
}
