//! Creation markers, which tell a new namespace from one that has lost its head and the copy, without a listing.
//!
//! A marker is stored before the first copy of a head, and never deleted. Namespaces of format 1 have none, so a
//! missing marker counts only after [`backfill_creation_markers`] has completed once.
//!
//! It holds a published version, or is empty. A committer stores it beside the head for each change by a client, and
//! garbage collection raises it before it deletes the artifacts whose epochs prove that version. Every PUT is
//! conditional, so a delayed one cannot lower it. A failed PUT leaves the earlier version, which only proves less.

use std::collections::BTreeSet;

use futures::{TryStreamExt, stream};
use pagevec_storage::{ObjectVersion, Priority, Store, StoreError, seal, unseal};

use crate::head_copy::read_replaceable;
use crate::keys::{ARTIFACT_KEY_END, format_part_key, make_artifact_id, parse_artifact_directory};

/// Exists once every namespace with artifacts has a marker. A deletion of the markers by prefix removes it too.
const BACKFILL_KEY: &str = "created/!complete";
pub(crate) const MARKER_DIRECTORY: &str = "created";
const VERSION_ARTIFACT_NONCE: u64 = u64::MAX - 2;
const MAX_SWAP_COUNT: u32 = 4;
const BACKFILL_CONCURRENCY: usize = 32;
const BACKFILL_PAGE_SIZE: usize = 1000;

fn format_marker_key(namespace: &str) -> String {
    format!("{MARKER_DIRECTORY}/{namespace}!marker")
}

/// Returns the namespace name if `key` is that of a marker.
pub(crate) fn parse_marker_key(key: &str) -> Option<&str> {
    key.strip_prefix(MARKER_DIRECTORY)?.strip_prefix('/')?.strip_suffix("!marker")
}

/// A marker as it was read, with the token for replacing it. The default is a missing marker.
#[derive(Debug, Default)]
pub struct StoredMarker {
    /// `None` if the object is missing or corrupt.
    version: Option<u64>,
    object_version: Option<ObjectVersion>,
}

impl StoredMarker {
    /// Reads the marker of `namespace`.
    pub async fn read(store: &Store, namespace: &str) -> Result<Self, StoreError> {
        let (version, object_version) =
            read_replaceable(store, &format_marker_key(namespace), Priority::Head, decode_marker).await?;
        Ok(Self { version, object_version })
    }

    /// Returns the version, or 0 if the marker is missing, empty or corrupt.
    pub fn get_version(&self) -> u64 {
        self.version.unwrap_or(0)
    }

    /// Like [`raise_marker_version`], but takes only one request if the object is unchanged.
    pub async fn raise_version(
        &self,
        store: &Store,
        namespace: &str,
        version: u64,
    ) -> Result<(), StoreError> {
        match self.swap_version(store, namespace, version).await? {
            true => Ok(()),
            false => Box::pin(raise_marker_version(store, namespace, version)).await,
        }
    }

    /// Stores `version`, unless this marker has at least that version. Returns false if the object has been replaced.
    async fn swap_version(&self, store: &Store, namespace: &str, version: u64) -> Result<bool, StoreError> {
        let (key, expected) = (format_marker_key(namespace), self.object_version.as_ref());
        Ok(self.version >= Some(version)
            || store.swap_with_retries(&key, seal(&key, &version), expected).await?.is_some())
    }
}

/// Stores a published `version` in the marker of `namespace`, unless the marker has a later one.
pub async fn raise_marker_version(store: &Store, namespace: &str, version: u64) -> Result<(), StoreError> {
    for _ in 0..MAX_SWAP_COUNT {
        if StoredMarker::read(store, namespace).await?.swap_version(store, namespace, version).await? {
            return Ok(());
        }
    }
    Err(StoreError::Unavailable {
        message: format!("other nodes keep replacing {}", format_marker_key(namespace)),
    })
}

/// Stores an empty artifact whose epoch is the published `version`, for a caller that cannot raise the marker. It is
/// garbage, so the marker replaces it.
pub async fn store_version_artifact(store: &Store, namespace: &str, version: u64) -> Result<(), StoreError> {
    let key = format_part_key(namespace, make_artifact_id(version, VERSION_ARTIFACT_NONCE), 0);
    store.put_empty_objects(vec![key], Priority::Head).await
}

fn decode_marker(key: &str, bytes: &[u8]) -> Result<u64, StoreError> {
    if bytes.is_empty() { Ok(0) } else { unseal(key, bytes) }
}

/// Reads the marker of `namespace`, and returns its [`StoredMarker::get_version`].
pub(crate) async fn read_marker_version(store: &Store, namespace: &str) -> Result<u64, StoreError> {
    Ok(StoredMarker::read(store, namespace).await?.get_version())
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
    let create_marker =
        |name: String| async move { StoredMarker::default().raise_version(store, &name, 0).await };
    stream::iter(names.into_iter().map(Ok))
        .try_for_each_concurrent(BACKFILL_CONCURRENCY, create_marker)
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
