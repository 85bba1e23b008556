//! The copy of a head: a second object that reveals and repairs the loss of the head.
//!
//! It is written at the same time as the head, so it holds a *proposal*: its previous version is published and its
//! objects are stored, but its own swap may have failed. Compare-and-swap keeps a delayed write from lowering it.

use pagevec_storage::{
    ObjectVersion, Priority, Store, StoreError, SwapError, retry_on_corruption, seal, unseal,
};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::creation_markers::write_creation_marker;
use crate::{
    ArtifactId, Head, HeadContent, StoredHead, format_head_copy_key, format_part_key, make_artifact_id,
};

/// The state of the copy as it was last read or written.
#[derive(Clone, Debug, Default)]
pub struct HeadCopy {
    /// The version of the copied head. It is 0 if the object is missing or corrupt.
    pub version: u64,
    /// See [`Head::swap_id`].
    pub swap_id: u64,
    base_swap_id: u64,
    object_version: Option<ObjectVersion>,
}

/// Reads `key`, and returns its content unless it is missing or corrupt, and the token for replacing it.
pub(crate) async fn read_replaceable<T>(
    store: &Store,
    key: &str,
    decode: fn(&str, &[u8]) -> Result<T, StoreError>,
) -> Result<(Option<T>, Option<ObjectVersion>), StoreError> {
    let last_version = Mutex::new(None);
    let content = retry_on_corruption(StoreError::is_corrupt, || async {
        let (bytes, object_version) = store.get(key, Priority::Head).await?.unzip();
        *last_version.lock() = object_version;
        bytes.map(|bytes| decode(key, &bytes)).transpose()
    });
    let content = content.await.or_else(|error| if error.is_corrupt() { Ok(None) } else { Err(error) })?;
    Ok((content, last_version.into_inner()))
}

pub(crate) fn get_copy_artifact_id(version: u64) -> ArtifactId {
    make_artifact_id(version, u64::MAX)
}

/// Stores the published head `stored` as an artifact, for a commit whose copy cannot be replaced. Recovery lists it.
pub async fn write_copy_artifact<S: Serialize, I: Serialize>(
    store: &Store,
    namespace: &str,
    stored: &StoredHead<S, I>,
) -> Result<(), StoreError> {
    let key = format_part_key(namespace, get_copy_artifact_id(stored.head.version), 0);
    store.put(&key, seal(&key, &(&stored.head, &stored.receipts)), Priority::Head).await
}

impl HeadCopy {
    fn new<S, I>(head: &Head<S, I>, object_version: Option<ObjectVersion>) -> Self {
        Self { version: head.version, swap_id: head.swap_id, base_swap_id: head.base_swap_id, object_version }
    }

    /// Reads the copy of the head of `namespace`.
    pub async fn read<S: DeserializeOwned, I: DeserializeOwned>(
        store: &Store,
        namespace: &str,
    ) -> Result<Self, StoreError> {
        let key = format_head_copy_key(namespace);
        let (content, object_version) = read_replaceable::<HeadContent<S, I>>(store, &key, unseal).await?;
        Ok(Self::new(&content.unwrap_or_default().0, object_version))
    }

    /// Returns the version whose publication the copy proves. Version 1 is copied only after its swap.
    pub fn get_proven_version(&self) -> u64 {
        if self.version > 1 { self.version - 1 } else { self.version }
    }

    /// Returns whether the copy is that of `head`.
    pub fn is_copy_of<S, I>(&self, head: &Head<S, I>) -> bool {
        (self.version, self.swap_id) == (head.version, head.swap_id)
    }

    /// Returns whether the copy was proposed as the next version after `head`.
    pub fn is_successor_of<S, I>(&self, head: &Head<S, I>) -> bool {
        head.version > 0 && (self.version, self.base_swap_id) == (head.version + 1, head.swap_id)
    }

    /// Returns whether the copy has every write of the published `head`.
    pub fn includes_head<S, I>(&self, head: &Head<S, I>) -> bool {
        self.version > head.version || self.is_copy_of(head)
    }

    /// Replaces an older copy with `content`. With `is_published`, also replaces another proposal of its version.
    pub async fn update<S: Serialize + DeserializeOwned, I: Serialize + DeserializeOwned>(
        mut self,
        store: &Store,
        namespace: &str,
        content: &HeadContent<S, I>,
        is_published: bool,
    ) -> Result<Self, SwapError> {
        if self.version == 0 {
            write_creation_marker(store, namespace).await.map_err(SwapError::without_effect)?;
        }
        while self.version < content.0.version || (is_published && !self.includes_head(&content.0)) {
            self = match self.replace_content(store, namespace, content).await? {
                Some(copy) => copy,
                // The conflict can be that of a gateway's repetition.
                None => Self::read::<S, I>(store, namespace)
                    .await
                    .map_err(|cause| SwapError { cause, may_take_effect: true })?,
            };
        }
        Ok(self)
    }

    /// Tries once to replace exactly this copy with `content`. Returns `None` after a conflict.
    pub async fn replace_content<S: Serialize, I: Serialize>(
        &self,
        store: &Store,
        namespace: &str,
        content: &HeadContent<S, I>,
    ) -> Result<Option<Self>, SwapError> {
        let key = format_head_copy_key(namespace);
        let version =
            store.swap(&key, seal(&key, content), self.object_version.as_ref()).await.into_result()?;
        Ok(version.map(|version| Self::new(&content.0, Some(version))))
    }

    /// Reads the copy, and repeats its swap if it is the successor of `base`. For a swap that was never applied,
    /// this equals its late arrival. Also returns whether it has replaced the head.
    pub async fn roll_forward<S: Serialize + DeserializeOwned, I: Serialize + DeserializeOwned>(
        store: &Store,
        namespace: &str,
        base: &StoredHead<S, I>,
    ) -> Result<(Self, bool), StoreError> {
        let key = format_head_copy_key(namespace);
        let (content, object_version) = read_replaceable::<HeadContent<S, I>>(store, &key, unseal).await?;
        let content = content.unwrap_or_default();
        let copy = Self::new(&content.0, object_version);
        let is_applied =
            copy.is_successor_of(&base.head) && base.swap(store, namespace, &content).await?.is_some();
        Ok((copy, is_applied))
    }
}
