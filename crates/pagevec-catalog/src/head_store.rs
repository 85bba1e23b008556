//! Reading, swapping and listing heads.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use pagevec_storage::{ObjectVersion, Priority, Store, StoreError, SwapError, retry_on_corruption, seal};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_128;

use crate::keys::{
    HEAD_COPY_DIRECTORY, HEAD_DIRECTORY, format_head_copy_key, format_head_key, parse_head_key,
};
use crate::tombstones::format_tombstone_key;
use crate::upgrade::UpgradeImports;
use crate::{Head, Receipts, upgrade};

/// The body of a head or of its copy.
pub type HeadContent<S, I> = (Arc<Head<S, I>>, Receipts);

/// HTTP dates are rounded down to seconds.
const MODIFICATION_TIME_RESOLUTION_MS: u64 = 1000;

/// Decodes the head of `namespace` or its copy, which has just been read from `key`.
pub(crate) fn decode_head_content<S: DeserializeOwned, I: UpgradeImports>(
    store: &Store,
    namespace: &str,
    key: &str,
    bytes: &[u8],
) -> Result<HeadContent<S, I>, StoreError> {
    upgrade::decode_head_content(namespace, key, bytes, store.get_environment().get_unix_time_ms())
}

/// The content of a head object as it was read or written, with the token for replacing it.
#[derive(Clone, Debug)]
pub struct StoredHead<S, I> {
    /// The version. Queries need only this part.
    pub head: Arc<Head<S, I>>,
    /// The recently committed requests.
    pub receipts: Receipts,
    /// `None` if the object does not exist.
    object_version: Option<ObjectVersion>,
    /// The token for replacing the copy. Only [`crate::HeadPair::get_swap_base`] sets it.
    pub(crate) copy_object_version: Option<ObjectVersion>,
}

impl<S: Serialize + DeserializeOwned, I: Serialize + UpgradeImports> StoredHead<S, I> {
    /// Reads the head with a request that starts after this call. A missing object is version 0.
    pub async fn read(store: &Store, namespace: &str, priority: Priority) -> Result<Self, StoreError> {
        let key = format_head_key(namespace);
        retry_on_corruption(StoreError::is_corrupt, || async {
            let Some((bytes, object_version, last_modified_ms)) =
                store.get_with_modification_time(&key, priority).await?
            else {
                return Ok(Self {
                    head: Arc::default(),
                    receipts: Receipts::default(),
                    object_version: None,
                    copy_object_version: None,
                });
            };
            // An earlier format has committed nothing since it last replaced the head.
            let now_ms = store.get_environment().get_unix_time_ms();
            let commit_time_ms = match last_modified_ms {
                0 => now_ms,
                time_ms => now_ms.min(time_ms + MODIFICATION_TIME_RESOLUTION_MS),
            };
            let (head, receipts) = upgrade::decode_head_content(namespace, &key, &bytes, commit_time_ms)?;
            Ok(Self { head, receipts, object_version: Some(object_version), copy_object_version: None })
        })
        .await
    }

    /// Returns the key of the tombstone of this head object, if the namespace does not exist in its version.
    /// While it has [`Head::get_pending_work`] it has none, so that listings read it.
    pub fn get_tombstone_key(&self, namespace: &str) -> Option<String> {
        let has_tombstone = self.head.schema.is_none() && self.head.get_pending_work().is_none();
        format_tombstone_key(namespace, self.object_version.as_ref().filter(|_| has_tombstone)?)
    }

    /// Returns `head` as a proposed successor of this head.
    pub fn propose_successor(
        &self,
        store: &Store,
        mut head: Head<S, I>,
        receipts: Receipts,
    ) -> HeadContent<S, I> {
        // An ETag may be a hash of the body. The version makes every body unique, which rules out ABA.
        assert_eq!(head.version, self.head.version + 1, "a swap must advance the version by one");
        head.features.inherit_features(&self.head.features);
        let (swap_id, base_swap_id) = (store.get_environment().draw_u64(), self.head.swap_id);
        (
            Arc::new(Head { swap_id, base_swap_id, commits_in_copy: true, recovered_version: None, ..head }),
            receipts,
        )
    }

    /// Returns the body of the object.
    pub fn get_content(&self) -> HeadContent<S, I> {
        (self.head.clone(), self.receipts.clone())
    }

    /// Tries once to replace this head with `content`.
    ///
    /// `Ok(None)` means that this head was replaced, possibly by a gateway's earlier attempt of this swap. Then, and
    /// after an error with `may_take_effect`, only a head newer than this one tells the outcome.
    pub async fn swap(
        &self,
        store: &Store,
        namespace: &str,
        content: &HeadContent<S, I>,
    ) -> Result<Option<Self>, SwapError> {
        let key = format_head_key(namespace);
        let version =
            store.swap(&key, seal(&key, content), self.object_version.as_ref()).await.into_result()?;
        let (head, receipts) = content.clone();
        Ok(version.map(|version| Self {
            head,
            receipts,
            object_version: Some(version),
            copy_object_version: None,
        }))
    }
}

/// Lists the names that have a head, deleted namespaces included, in ascending order.
pub async fn list_namespace_names(store: &Store) -> Result<Vec<String>, StoreError> {
    list_namespace_names_after(store, None, usize::MAX).await
}

/// Like [`list_namespace_names`], for the first `limit` names that follow `cursor`.
pub async fn list_namespace_names_after(
    store: &Store,
    cursor: Option<&str>,
    limit: usize,
) -> Result<Vec<String>, StoreError> {
    let start_after = cursor.map(format_head_key);
    let pages = store.list_pages(HEAD_DIRECTORY.into(), start_after, None, Priority::Background);
    let (mut pages, mut names) = (pin!(pages), Vec::new());
    while names.len() < limit
        && let Some(page) = pages.try_next().await?
    {
        names.extend(page.iter().filter_map(|entry| parse_head_key(&entry.key)).map(str::to_owned));
    }
    names.truncate(limit);
    Ok(names)
}

/// Like [`list_namespace_names`], and with a hash of the ETags of each head and its copy. A name has none if either is
/// missing, or if there are fewer than `min_head_count` heads.
pub async fn list_head_fingerprints(
    store: &Store,
    min_head_count: usize,
) -> Result<Vec<(String, Option<u128>)>, StoreError> {
    let heads = store.list(HEAD_DIRECTORY, None, None, Priority::Background).await?;
    let mut copy_versions = BTreeMap::new();
    if heads.len() >= min_head_count {
        let copies = store.list(HEAD_COPY_DIRECTORY, None, None, Priority::Background).await?;
        copy_versions.extend(copies.into_iter().map(|copy| (copy.key, copy.version)));
    }
    let compute_fingerprint = |name: &str, head_version: &ObjectVersion| {
        let copy_e_tag = copy_versions.get(&format_head_copy_key(name))?.get_e_tag()?;
        Some(xxh3_128(format!("{} {copy_e_tag}", head_version.get_e_tag()?).as_bytes()))
    };
    let named_heads = heads.iter().filter_map(|head| Some((parse_head_key(&head.key)?, &head.version)));
    Ok(named_heads.map(|(name, version)| (name.to_owned(), compute_fingerprint(name, version))).collect())
}

/// Returns the `count` namespaces with the latest swaps, among those in the first page of a listing.
pub async fn list_recent_namespace_names(store: &Store, count: usize) -> Result<Vec<String>, StoreError> {
    const PAGE_SIZE: usize = 1000;
    let mut entries = store.list(HEAD_DIRECTORY, None, Some(PAGE_SIZE), Priority::Warming).await?;
    entries.sort_by_key(|entry| std::cmp::Reverse(entry.last_modified_ms));
    Ok(entries.iter().filter_map(|entry| parse_head_key(&entry.key)).take(count).map(str::to_owned).collect())
}

/// Fails if the store gives the artifacts of `namespace` the directories of another name, or the reverse. A listing
/// would then miss garbage, or take the live objects of another namespace for it.
pub(crate) async fn check_exclusive_directories(store: &Store, namespace: &str) -> Result<(), StoreError> {
    if !store.removes_trailing_dots() {
        return Ok(());
    }
    let short_name = namespace.trim_end_matches('.');
    let prefix = format!("{HEAD_DIRECTORY}/{short_name}.");
    let mut pages =
        pin!(store.list_pages(HEAD_DIRECTORY.into(), Some(prefix.clone()), None, Priority::Background));
    while let Some(page) = pages.try_next().await? {
        let mut names = page.iter().filter_map(|entry| parse_head_key(&entry.key));
        if let Some(name) = names.find(|name| name.trim_end_matches('.') == short_name) {
            let message = format!(
                "the store removes trailing dots, so the namespaces {short_name:?} and {name:?} share their \
                 directories: copy {name:?} to another name, and delete its head and the copy of that head"
            );
            return Err(StoreError::Configuration { message });
        }
        if page.last().is_some_and(|entry| !entry.key.starts_with(&prefix)) {
            break;
        }
    }
    Ok(())
}
