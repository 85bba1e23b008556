//! Tombstones, which let a listing skip deleted namespaces without reading their heads.
//!
//! A tombstone is an empty object whose key states that the head with a certain ETag has no schema. That statement
//! never becomes false, so a stale tombstone matches no head, and a missing one costs only a read. A head can be
//! rolled back to one that matches, so a tombstone counts only if the copy, if any, has the length of the head.

use std::collections::{BTreeMap, BTreeSet};

use pagevec_storage::{ObjectVersion, Priority, Store, StoreError};
use xxhash_rust::xxh3::xxh3_128;

use crate::creation_markers::{MARKER_DIRECTORY, parse_marker_key};
use crate::keys::{
    HEAD_COPY_DIRECTORY, HEAD_DIRECTORY, format_head_copy_key, format_head_key, parse_head_key,
};

const TOMBSTONE_DIRECTORY: &str = "tombstones";

/// Returns `None` if the store reports no ETag.
pub(crate) fn format_tombstone_key(namespace: &str, head_version: &ObjectVersion) -> Option<String> {
    let hash = xxh3_128(head_version.get_e_tag()?.as_bytes());
    Some(format!("{TOMBSTONE_DIRECTORY}/{namespace}!{hash:032x}"))
}

/// Returns a key that follows those of `namespace` in `directory`, and precedes those of later namespaces.
fn format_end_key(directory: &str, namespace: &str) -> String {
    format!("{directory}/{namespace}!z")
}

/// A head without a tombstone, or a creation marker without a head. Its namespace may still be deleted.
pub struct ListedHead {
    /// The name of the namespace.
    pub name: String,
    /// The key that the tombstone of this head would have.
    pub tombstone_key: Option<String>,
}

/// The result of [`list_heads`].
pub struct HeadListing {
    /// In name order.
    pub heads: Vec<ListedHead>,
    /// The last name that was examined, if more may follow.
    pub next_cursor: Option<String>,
    /// Tombstones of heads that have been replaced.
    pub stale_tombstone_keys: Vec<String>,
}

/// Examines up to `limit` heads whose names start with `prefix` and follow `cursor`, and returns those without a
/// tombstone.
pub async fn list_heads(
    store: &Store,
    prefix: &str,
    cursor: Option<&str>,
    limit: usize,
) -> Result<HeadListing, StoreError> {
    let list_directory = |directory: &'static str| async move {
        let start_after =
            format!("{directory}/{prefix}!").max(format_end_key(directory, cursor.unwrap_or("")));
        store.list(directory, Some(&start_after), Some(limit), Priority::Query).await
    };
    let (entries, copies, markers, tombstones) = futures::try_join!(
        list_directory(HEAD_DIRECTORY),
        list_directory(HEAD_COPY_DIRECTORY),
        list_directory(MARKER_DIRECTORY),
        list_directory(TOMBSTONE_DIRECTORY)
    )?;
    let mut versions: BTreeMap<_, _> =
        markers.iter().filter_map(|entry| Some((parse_marker_key(&entry.key)?, None))).collect();
    versions
        .extend(entries.iter().filter_map(|entry| Some((parse_head_key(&entry.key)?, Some(&entry.version)))));
    let mut heads: Vec<_> = (versions.into_iter().take(limit))
        .map(|(name, version)| ListedHead {
            name: name.to_owned(),
            tombstone_key: version.and_then(|version| format_tombstone_key(name, version)),
        })
        .take_while(|head| head.name.starts_with(prefix))
        .collect();
    let last_name = heads.last().map(|head| head.name.clone());
    let end_key =
        last_name.as_ref().map(|name| format_end_key(TOMBSTONE_DIRECTORY, name)).unwrap_or_default();
    let next_cursor = last_name.filter(|_| heads.len() == limit);
    let mut tombstone_keys: BTreeSet<_> =
        tombstones.into_iter().map(|entry| entry.key).filter(|key| *key < end_key).collect();
    let lengths = BTreeMap::from_iter(entries.iter().chain(&copies).map(|entry| (&entry.key, entry.size)));
    let differs_from_copy = |name: &str| {
        let (head_key, copy_key) = (format_head_key(name), format_head_copy_key(name));
        lengths.get(&copy_key).is_some_and(|length| lengths.get(&head_key) != Some(length))
    };
    heads.retain(|head| {
        differs_from_copy(&head.name)
            || head.tombstone_key.as_ref().is_none_or(|key| !tombstone_keys.remove(key))
    });
    Ok(HeadListing { heads, next_cursor, stale_tombstone_keys: tombstone_keys.into_iter().collect() })
}

/// Stores the tombstones `new_keys`, and then deletes `stale_keys`.
pub async fn update_tombstones(
    store: &Store,
    new_keys: Vec<String>,
    stale_keys: Vec<String>,
) -> Result<(), StoreError> {
    store.put_empty_objects(new_keys, Priority::Warming).await?;
    store.delete(stale_keys).await
}
