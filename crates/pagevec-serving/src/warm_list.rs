//! The namespaces that the query nodes load after all of them have restarted.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::list_recent_namespace_names;
use pagevec_cluster::{Cluster, Role};
use pagevec_storage::{Priority, Store, StoreError, seal, unseal};
use tokio::sync::Mutex;

use crate::namespace::{Namespace, NamespaceRegistry};
use crate::state::StoredHead;

/// Beside the heartbeats, because it describes the nodes and not the data.
const WARM_LIST_KEY: &str = "nodes/!warm";
const MAX_LISTED_NAMESPACE_COUNT: usize = 32;
const RECENTLY_WRITTEN_NAMESPACE_COUNT: usize = 8;
const HEAD_READ_CONCURRENCY: usize = 32;
const UPDATE_INTERVAL: Duration = Duration::from_secs(300);

/// The queries that this node has coordinated. Each update halves the count.
#[derive(Default)]
struct QueryCount(AtomicU64);

pub(crate) fn record_query(namespace: &Namespace) {
    namespace.get_state::<QueryCount>().0.fetch_add(1, Ordering::Relaxed);
}

/// Returns the namespaces that had the most queries, and some that were written recently. It takes two requests.
///
/// Release 0.2.0 stores no list. A standby then takes the largest namespaces, whose loads would stall the most queries.
pub(crate) async fn list_namespaces_to_warm(
    store: &Store,
    is_standby: bool,
) -> Result<Vec<String>, StoreError> {
    let mut other_names = list_recent_namespace_names(store, usize::MAX).await?;
    let mut names =
        Vec::from_iter(other_names.drain(..other_names.len().min(RECENTLY_WRITTEN_NAMESPACE_COUNT)));
    if names.is_empty() {
        return Ok(names);
    }
    match store.get(WARM_LIST_KEY, Priority::Warming).await? {
        Some((bytes, _)) => match unseal::<Vec<String>>(WARM_LIST_KEY, &bytes) {
            Ok(listed_names) => names.extend(listed_names),
            Err(error) => tracing::warn!(%error, "cannot decode the list of the namespaces to warm"),
        },
        None if is_standby => names.extend(select_largest_namespaces(store, other_names).await?),
        None => {}
    }
    Ok(names)
}

async fn select_largest_namespaces(store: &Store, names: Vec<String>) -> Result<Vec<String>, StoreError> {
    let read_row_count = |name: String| async move {
        match StoredHead::read(store, &name, Priority::Warming).await {
            Ok(stored) => Ok(stored.head.index.map(|index| (Reverse(index.calibrated_row_count), name))),
            Err(error) if error.is_transient() && !error.is_corrupt() => Err(error),
            Err(_) => Ok(None),
        }
    };
    let reads = stream::iter(names).map(read_row_count).buffer_unordered(HEAD_READ_CONCURRENCY);
    let candidates = BTreeSet::from_iter(reads.try_collect::<Vec<_>>().await?.into_iter().flatten());
    Ok(candidates.into_iter().take(MAX_LISTED_NAMESPACE_COUNT).map(|(_, name)| name).collect())
}

/// Stores the list while this is the elected query node, whose queries are a sample of all.
pub struct WarmListWriter {
    cluster: Arc<Cluster>,
    store: Store,
    namespaces: Arc<NamespaceRegistry>,
    stored_names: Mutex<BTreeSet<Arc<str>>>,
}

impl WarmListWriter {
    pub(crate) fn start_writer(
        cluster: &Arc<Cluster>,
        store: &Store,
        namespaces: &Arc<NamespaceRegistry>,
    ) -> Arc<Self> {
        let writer = Arc::new(Self {
            cluster: cluster.clone(),
            store: store.clone(),
            namespaces: namespaces.clone(),
            stored_names: Mutex::default(),
        });
        let task_writer = writer.clone();
        cluster.spawn(async move {
            loop {
                tokio::time::sleep(UPDATE_INTERVAL).await;
                task_writer.update_list().await;
            }
        });
        writer
    }

    /// Replaces the list if it has changed. A failure leaves it to the next update.
    pub async fn update_list(&self) {
        let names = self.select_namespaces();
        let is_elected =
            self.cluster.elect("", Role::Query).is_some_and(|member| self.cluster.is_local(&member));
        let mut stored_names = self.stored_names.lock().await;
        if !is_elected || self.cluster.is_standby() || names.is_empty() || names == *stored_names {
            return;
        }
        match self.store.put(WARM_LIST_KEY, seal(WARM_LIST_KEY, &names), Priority::Warming).await {
            Ok(()) => *stored_names = names,
            Err(error) => tracing::warn!(%error, "cannot store the list of the namespaces to warm"),
        }
    }

    /// Ranks the open namespaces that have an index by their queries, and then by their last use.
    fn select_namespaces(&self) -> BTreeSet<Arc<str>> {
        let mut candidates = Vec::new();
        for (namespace, _) in self.namespaces.list_by_last_use() {
            let counter = &namespace.get_state::<QueryCount>().0;
            let query_count = counter.load(Ordering::Relaxed);
            // The last query stays counted, so that a night without traffic does not change the list.
            counter.fetch_sub(query_count / 2, Ordering::Relaxed);
            if namespace.get_newest_head().index.is_some() {
                candidates.push((query_count, namespace.name.clone()));
            }
        }
        candidates.sort_by_key(|(query_count, _)| *query_count);
        candidates.into_iter().rev().take(MAX_LISTED_NAMESPACE_COUNT).map(|(_, name)| name).collect()
    }
}
