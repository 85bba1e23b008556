//! Creation markers, which tell a new namespace from one that has lost its head and the copy, without a listing.
//!
//! A marker is stored before the first copy of a head, and never deleted. Namespaces of format 1 have none, so a
//! missing marker counts only after [`backfill_creation_markers`] has completed once.
//!
//! It holds a published version, or is empty. A committer stores it beside the head for each change by a client, and
//! garbage collection raises it before it deletes the artifacts whose epochs prove that version. A failed or delayed
//! PUT can leave a lower version, which only makes it prove less.

use std::collections::BTreeSet;

use pagevec_storage::{Priority, Store, StoreError, seal, unseal};

use crate::head_copy::read_replaceable;
use crate::keys::{ARTIFACT_KEY_END, parse_artifact_directory};

/// Exists once every namespace with artifacts has a marker. A deletion of the markers by prefix removes it too.
const BACKFILL_KEY: &str = "created/!complete";
pub(crate) const MARKER_DIRECTORY: &str = "created";
const MAX_SWAP_COUNT: u32 = 4;
const BACKFILL_PAGE_SIZE: usize = 1000;

fn format_marker_key(namespace: &str) -> String {
    format!("{MARKER_DIRECTORY}/{namespace}!marker")
}

/// Returns the namespace name if `key` is that of a marker.
pub(crate) fn parse_marker_key(key: &str) -> Option<&str> {
    key.strip_prefix(MARKER_DIRECTORY)?.strip_prefix('/')?.strip_suffix("!marker")
}

/// Stores the marker of `namespace`, with a `version` that has been published.
pub async fn write_creation_marker(store: &Store, namespace: &str, version: u64) -> Result<(), StoreError> {
    let key = format_marker_key(namespace);
    store.put(&key, seal(&key, &version), Priority::Head).await
}

/// Like [`write_creation_marker`], but conditional, so that it never replaces a later version.
pub async fn raise_marker_version(store: &Store, namespace: &str, version: u64) -> Result<(), StoreError> {
    let key = format_marker_key(namespace);
    let mut last_error = StoreError::Unavailable { message: format!("other nodes keep replacing {key}") };
    for _ in 0..MAX_SWAP_COUNT {
        let (stored_version, object_version) =
            read_replaceable(store, &key, Priority::Head, decode_marker).await?;
        if stored_version >= Some(version) {
            return Ok(());
        }
        match store.swap(&key, seal(&key, &version), object_version.as_ref()).await.into_result() {
            Ok(Some(_)) => return Ok(()),
            Ok(None) => {}
            Err(error) => last_error = error.cause,
        }
    }
    Err(last_error)
}

fn decode_marker(key: &str, bytes: &[u8]) -> Result<u64, StoreError> {
    if bytes.is_empty() { Ok(0) } else { unseal(key, bytes) }
}

/// Returns the version in the marker of `namespace`, or 0 if the marker is missing, empty or corrupt.
pub async fn read_marker_version(store: &Store, namespace: &str) -> Result<u64, StoreError> {
    let (version, _) =
        read_replaceable(store, &format_marker_key(namespace), Priority::Head, decode_marker).await?;
    Ok(version.unwrap_or(0))
}

/// Returns whether `namespace` has ever been created, or `None` before [`backfill_creation_markers`].
pub async fn read_creation_marker(store: &Store, namespace: &str) -> Result<Option<bool>, StoreError> {
    // In the other order, the backfill could store the marker and complete between the two reads.
    if store.get(BACKFILL_KEY, Priority::Head).await?.is_none() {
        return Ok(None);
    }
    Ok(Some(store.get(&format_marker_key(namespace), Priority::Head).await?.is_some()))
}

/// Stores a marker for each namespace that has artifacts, unless that has been done for this bucket.
pub async fn backfill_creation_markers(store: &Store) -> Result<(), StoreError> {
    if store.get(BACKFILL_KEY, Priority::Head).await?.is_some() {
        return Ok(());
    }
    let mut names = list_names_with_artifacts(store, Priority::Warming).await?;
    if !names.is_empty() {
        // An existing marker can hold a version.
        let markers = store.list(MARKER_DIRECTORY, None, None, Priority::Warming).await?;
        for name in markers.iter().filter_map(|entry| parse_marker_key(&entry.key)) {
            names.remove(name);
        }
    }
    store
        .put_empty_objects(names.iter().map(|name| format_marker_key(name)).collect(), Priority::Warming)
        .await?;
    store.put_empty_objects(vec![BACKFILL_KEY.to_owned()], Priority::Head).await
}

/// Returns the namespaces that have an artifact. It lists at most two pages of each of their directories.
pub async fn list_names_with_artifacts(
    store: &Store,
    priority: Priority,
) -> Result<BTreeSet<String>, StoreError> {
    let (mut names, mut cursor) = (BTreeSet::new(), None::<String>);
    loop {
        let page = store.list("", cursor.as_deref(), Some(BACKFILL_PAGE_SIZE), priority).await?;
        for entry in &page {
            names.extend(parse_artifact_directory(&entry.key).map(|(_, name)| name.to_owned()));
        }
        let last_key = page.get(BACKFILL_PAGE_SIZE - 1).map(|entry| entry.key.as_str());
        let Some(last_key) = last_key.filter(|&key| key < ARTIFACT_KEY_END) else { break };
        // Ids are hexadecimal, so `z` skips the rest of a namespace's directory.
        cursor = Some(match parse_artifact_directory(last_key) {
            Some((directory, _)) => format!("{directory}/z"),
            None => last_key.to_owned(),
        });
    }
    Ok(names)
}
