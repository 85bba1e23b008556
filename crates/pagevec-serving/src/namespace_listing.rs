//! Lists the namespaces that exist, and maintains the tombstones of the others.

use futures::future::try_join_all;
use pagevec_catalog::{list_heads, update_tombstones};
use pagevec_cluster::Cluster;
use pagevec_error::Result;
use pagevec_storage::{Priority, Store};

use crate::request::NamespacePage;
use crate::state::StoredHead;

/// The heads that one LIST request returns.
const LISTING_SIZE: usize = 1000;

/// Stores and deletes tombstones in the background. After a failure, the next listing tries again.
pub fn spawn_tombstone_update(
    cluster: &Cluster,
    store: &Store,
    new_keys: Vec<String>,
    stale_keys: Vec<String>,
) {
    if new_keys.is_empty() && stale_keys.is_empty() {
        return;
    }
    let store = store.clone();
    cluster.spawn(async move {
        if let Err(error) = update_tombstones(&store, new_keys, stale_keys).await {
            tracing::debug!(%error, "cannot update tombstones");
        }
    });
}

/// Lists up to `page_size` existing namespaces that start with `prefix` and follow `cursor`.
pub async fn list_existing_namespaces(
    cluster: &Cluster,
    store: &Store,
    prefix: &str,
    cursor: Option<&str>,
    page_size: usize,
) -> Result<NamespacePage> {
    let mut page = NamespacePage { names: Vec::new(), next_cursor: cursor.map(str::to_owned) };
    // A deleted namespace keeps its head, so one listing may not fill the page.
    while page.names.len() < page_size {
        let listing_size = LISTING_SIZE.max(page_size - page.names.len() + 1);
        let listing = list_heads(store, prefix, page.next_cursor.as_deref(), listing_size).await?;
        let (mut unread_heads, mut missing_keys) = (&listing.heads[..], Vec::new());
        while page.names.len() < page_size && !unread_heads.is_empty() {
            let batch;
            (batch, unread_heads) =
                unread_heads.split_at(unread_heads.len().min(page_size - page.names.len()));
            let reads = batch.iter().map(|listed| StoredHead::read(store, &listed.name, Priority::Query));
            for (listed, stored) in batch.iter().zip(try_join_all(reads).await?) {
                page.names.extend(stored.head.schema.is_some().then(|| listed.name.clone()));
                let key = stored.get_tombstone_key(&listed.name);
                missing_keys.extend(key.filter(|key| listed.tombstone_key.as_ref() == Some(key)));
            }
        }
        spawn_tombstone_update(cluster, store, missing_keys, listing.stale_tombstone_keys);
        page.next_cursor =
            if unread_heads.is_empty() { listing.next_cursor } else { page.names.last().cloned() };
        if page.next_cursor.is_none() {
            break;
        }
    }
    Ok(page)
}
