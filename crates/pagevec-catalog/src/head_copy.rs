//! The copy of a head: the object whose swap commits a version, and which reveals and repairs the loss of the head.
//!
//! A commit swaps the copy, then the head, and is then acknowledged. It starts only from a version that both objects
//! hold. So the copy is replaced only by a descendant, whatever happens to the head, and an intact head is at most
//! one version behind. Version 1 is stored in the other order, so that a missing head is always a fault.

use std::sync::Arc;

use md5::{Digest, Md5};
use pagevec_storage::{ObjectVersion, Priority, Store, StoreError, SwapError, retry_on_corruption, seal};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::creation_markers::StoredMarker;
use crate::head_store::decode_head_content;
use crate::upgrade::{UpgradeImports, upgrade_commit_order};
use crate::{Head, HeadContent, Receipts, StoredHead, format_head_copy_key, format_head_key};

/// Reads `key`, and returns its content unless it is missing or corrupt, and the token for replacing it.
pub(crate) async fn read_replaceable<T>(
    store: &Store,
    key: &str,
    priority: Priority,
    decode: impl Fn(&str, &[u8]) -> Result<T, StoreError>,
) -> Result<(Option<T>, Option<ObjectVersion>), StoreError> {
    let responses = Mutex::new(Vec::new());
    let result = retry_on_corruption(StoreError::is_corrupt, || async {
        let (bytes, object_version) = store.get(key, priority).await?.unzip();
        responses.lock().push((bytes.clone(), object_version));
        bytes.map(|bytes| decode(key, &bytes)).transpose()
    })
    .await;
    let mut responses = responses.into_inner();
    let last_response = responses.pop().unwrap_or_default();
    match result {
        Err(error) if error.is_corrupt() && responses.iter().all(|response| *response == last_response) => {
            Ok((None, last_response.1))
        }
        // The object may be intact, and hold a committed version.
        Err(error) if error.is_corrupt() => Err(StoreError::Unavailable {
            message: format!("the store sends varying damaged content: {error}"),
        }),
        result => Ok((result?, last_response.1)),
    }
}

/// Returns whether a listing shows the MD5 of `content` as the ETag of `key`.
async fn is_content_listed(store: &Store, key: &str, content: &impl Serialize) -> Result<bool, StoreError> {
    let (directory, _) = key.split_once('/').expect("the keys of a head and of its copy have a directory");
    let entries = store.list(directory, Some(&key[..key.len() - 1]), Some(1), Priority::Head).await?;
    let e_tag = format!("{:032x}", u128::from_be_bytes(Md5::digest(seal(key, content)).into()));
    Ok(entries.iter().any(|entry| entry.key == key && entry.version.get_e_tag() == Some(&e_tag)))
}

impl<S, I> Head<S, I> {
    /// Returns whether one swap has proposed both heads.
    pub fn is_same_swap(&self, other: &Self) -> bool {
        (self.version, self.swap_id) == (other.version, other.swap_id)
    }

    /// Returns whether this head was proposed as the next version after `base`.
    pub fn is_successor_of(&self, base: &Self) -> bool {
        // A recovery skips versions. A `swap_id` of 0 identifies no version.
        let is_later =
            if base.swap_id == 0 { self.version == base.version + 1 } else { self.version > base.version };
        base.version > 0 && is_later && self.base_swap_id == base.swap_id
    }
}

/// The content of a copy as it was read or written, with the token for replacing it.
#[derive(Clone, Debug)]
pub struct HeadCopy<S, I> {
    /// Has version 0 if the object is missing or corrupt.
    pub head: Arc<Head<S, I>>,
    pub(crate) receipts: Receipts,
    object_version: Option<ObjectVersion>,
}

impl<S: Serialize + DeserializeOwned, I: Serialize + UpgradeImports> HeadCopy<S, I> {
    /// Reads the copy of the head of `namespace`.
    pub async fn read(store: &Store, namespace: &str, priority: Priority) -> Result<Self, StoreError> {
        let key = format_head_copy_key(namespace);
        let (content, object_version) = read_replaceable(store, &key, priority, |key, bytes| {
            decode_head_content(store, namespace, key, bytes)
        })
        .await?;
        let (head, receipts) = content.unwrap_or_default();
        Ok(Self { head, receipts, object_version })
    }

    /// Returns the version whose commit the copy proves. Without `commits_in_copy`, it can be a proposal that has lost.
    pub fn get_proven_version(&self) -> u64 {
        self.head.version - u64::from(!self.head.commits_in_copy && self.head.version > 1)
    }

    /// The reverse of [`StoredHead::is_listed_as_copy`].
    pub async fn is_listed_as_head(&self, store: &Store, namespace: &str) -> Result<bool, StoreError> {
        is_content_listed(store, &format_head_key(namespace), &(&self.head, &self.receipts)).await
    }

    async fn swap(
        store: &Store,
        namespace: &str,
        content: &HeadContent<S, I>,
        expected: Option<&ObjectVersion>,
    ) -> Result<Option<Self>, SwapError> {
        let key = format_head_copy_key(namespace);
        let version = store.swap(&key, seal(&key, content), expected).await.into_result()?;
        let (head, receipts) = content.clone();
        Ok(version.map(|version| Self { head, receipts, object_version: Some(version) }))
    }
}

impl<S: Serialize + DeserializeOwned, I: Serialize + UpgradeImports> StoredHead<S, I> {
    /// Like [`Self::swap`], for the copy of a head that [`HeadPair::get_swap_base`] has returned.
    pub async fn swap_copy(
        &self,
        store: &Store,
        namespace: &str,
        content: &HeadContent<S, I>,
    ) -> Result<Option<HeadCopy<S, I>>, SwapError> {
        HeadCopy::swap(store, namespace, content, self.copy_object_version.as_ref()).await
    }

    /// Returns whether a listing shows that the copy has the content of this head, without a read of the copy. It is
    /// always false on a store whose ETags are not the MD5 of the content.
    pub async fn is_listed_as_copy(&self, store: &Store, namespace: &str) -> Result<bool, StoreError> {
        is_content_listed(store, &format_head_copy_key(namespace), &self.get_content()).await
    }

    /// Returns the pair for which [`HeadPair::get_swap_base`] has returned this head.
    pub fn into_pair(self) -> HeadPair<S, I> {
        let ((head, receipts), object_version) = (self.get_content(), self.copy_object_version.clone());
        HeadPair { stored: self, copy: HeadCopy { head, receipts, object_version } }
    }
}

/// A head and its copy. The two reads are not atomic.
#[derive(Clone, Debug)]
pub struct HeadPair<S, I> {
    /// The head object.
    pub stored: StoredHead<S, I>,
    /// The copy.
    pub copy: HeadCopy<S, I>,
}

impl<S: Clone + Serialize + DeserializeOwned, I: Clone + Serialize + UpgradeImports> HeadPair<S, I> {
    /// Reads both objects concurrently.
    pub async fn read(store: &Store, namespace: &str, priority: Priority) -> Result<Self, StoreError> {
        let (stored, copy) = futures::try_join!(
            StoredHead::read(store, namespace, priority),
            HeadCopy::read(store, namespace, priority)
        )?;
        Ok(Self { stored, copy })
    }

    /// Returns whether both objects hold the same version.
    pub fn is_synchronized(&self) -> bool {
        self.copy.head.is_same_swap(&self.stored.head)
    }

    /// Returns whether the head lacks the last version: its swap is pending, has failed or was rolled back.
    pub fn is_copy_ahead(&self) -> bool {
        let (head, copy) = (&self.stored.head, &self.copy.head);
        // A delayed proposal without `commits_in_copy` can reach the copy after the head has that field.
        copy.is_successor_of(head) && (copy.commits_in_copy || !head.commits_in_copy)
    }

    /// Returns whether commits can explain both objects. If not, and the head was read last, it has been lost.
    pub fn is_consistent(&self) -> bool {
        let (head, copy) = (&self.stored.head, &self.copy.head);
        head.version > copy.version
            || (head.version == copy.version && !copy.commits_in_copy)
            || copy.is_same_swap(head)
            || copy.is_successor_of(head)
    }

    /// Returns the newer content of a consistent pair.
    pub fn get_newest_head(&self) -> &Arc<Head<S, I>> {
        if self.is_copy_ahead() { &self.copy.head } else { &self.stored.head }
    }

    /// Fails unless this build may replace both objects. See [`crate::Features::check_writer_support`].
    pub fn check_writer_support(&self, namespace: &str) -> Result<(), StoreError> {
        self.stored.head.features.check_writer_support(namespace)?;
        self.copy.head.features.check_writer_support(namespace)
    }

    /// Returns the head if a commit may start from it.
    pub fn get_swap_base(&self) -> Option<StoredHead<S, I>> {
        let (head, copy) = (&self.stored.head, &self.copy.head);
        (self.is_synchronized() && (head.version == 0 || (head.commits_in_copy && copy.commits_in_copy)))
            .then(|| {
                let mut base = self.stored.clone();
                base.copy_object_version = self.copy.object_version.clone();
                base
            })
    }

    /// Tries once to give the older object of a consistent pair the content of the newer one. Returns `None` if
    /// another request has replaced that object first.
    pub async fn synchronize_objects(
        self,
        store: &Store,
        namespace: &str,
    ) -> Result<Option<Self>, SwapError> {
        self.check_writer_support(namespace).map_err(SwapError::without_effect)?;
        if self.is_copy_ahead() {
            let content = (self.copy.head.clone(), self.copy.receipts.clone());
            return Ok(self
                .stored
                .swap(store, namespace, &content)
                .await?
                .map(|stored| Self { stored, ..self }));
        }
        if self.is_synchronized() && (self.copy.head.commits_in_copy || !self.stored.head.commits_in_copy) {
            return Ok(Some(self));
        }
        if self.copy.head.version == 0 {
            StoredMarker::default()
                .raise_version(store, namespace, self.stored.head.version)
                .await
                .map_err(SwapError::without_effect)?;
        }
        let (content, expected) = (self.stored.get_content(), self.copy.object_version.as_ref());
        Ok(HeadCopy::swap(store, namespace, &content, expected).await?.map(|copy| Self { copy, ..self }))
    }

    /// Like [`Self::synchronize_objects`], but first makes the swap of the copy the one that commits.
    pub async fn prepare_swap(self, store: &Store, namespace: &str) -> Result<Option<Self>, SwapError> {
        self.check_writer_support(namespace).map_err(SwapError::without_effect)?;
        let Some(pair) = upgrade_commit_order(store, namespace, self).await? else { return Ok(None) };
        pair.synchronize_objects(store, namespace).await
    }
}
