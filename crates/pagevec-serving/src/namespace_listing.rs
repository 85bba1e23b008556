//! Lists the namespaces that exist, and maintains the tombstones of the others.

use std::sync::Arc;

use futures::future::join_all;
use pagevec_catalog::{ListedHead, list_heads, update_tombstones};
use pagevec_cluster::Cluster;
use pagevec_error::Result;
use pagevec_storage::{Priority, Store};

use crate::request::NamespacePage;
use crate::state::{Head, HeadPair};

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

/// Lists up to `page_size` existing namespaces that start with `prefix` and follow `cursor`. `check_head` receives
/// each head and its copy, or `None` if they are unreadable, and returns a valid pair or the fault.
pub async fn list_existing_namespaces<F: Future<Output = Result<HeadPair>>>(
    cluster: &Cluster,
    store: &Store,
    prefix: &str,
    cursor: Option<&str>,
    page_size: usize,
    check_head: impl Fn(String, Option<HeadPair>) -> F,
) -> Result<NamespacePage> {
    let mut page = NamespacePage { next_cursor: cursor.map(str::to_owned), ..NamespacePage::default() };
    // A deleted namespace keeps its head, so one listing may not fill the page.
    while page.names.len() < page_size {
        let listing_size = LISTING_SIZE.max(page_size - page.names.len() + 1);
        let listing = list_heads(store, prefix, page.next_cursor.as_deref(), listing_size).await?;
        let (mut unread_heads, mut missing_keys) = (&listing.heads[..], Vec::new());
        while page.names.len() < page_size && !unread_heads.is_empty() {
            let batch;
            (batch, unread_heads) =
                unread_heads.split_at(unread_heads.len().min(page_size - page.names.len()));
            let reads = batch.iter().map(|listed| read_listed_head(store, listed, &check_head));
            for (listed, result) in batch.iter().zip(join_all(reads).await) {
                let (exists, tombstone_key) = match result {
                    Err(error) if !error.is_transient() => {
                        page.errors.insert(listed.name.clone(), error);
                        (true, None)
                    }
                    result => {
                        let (head, tombstone_key) = result?;
                        if head.schema.is_none() && head.collection_failure_ms.is_some() {
                            page.uncollected_names.push(listed.name.clone());
                        }
                        page.pending_work
                            .extend(head.get_pending_work().map(|work| (listed.name.clone(), work)));
                        (head.schema.is_some(), tombstone_key)
                    }
                };
                page.names.extend(exists.then(|| listed.name.clone()));
                missing_keys.extend(tombstone_key);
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

/// Returns the newest head of `listed`, and the key of the tombstone that it lacks.
async fn read_listed_head<F: Future<Output = Result<HeadPair>>>(
    store: &Store,
    listed: &ListedHead,
    check_head: impl Fn(String, Option<HeadPair>) -> F,
) -> Result<(Arc<Head>, Option<String>)> {
    let pair = match HeadPair::read(store, &listed.name, Priority::Query).await {
        Err(error) if error.is_transient() => return Err(error.into()),
        result => check_head(listed.name.clone(), result.ok()).await?,
    };
    let key = (pair.stored.get_tombstone_key(&listed.name))
        .filter(|key| !pair.is_copy_ahead() && listed.tombstone_key.as_ref() == Some(key));
    Ok((pair.get_newest_head().clone(), key))
}
