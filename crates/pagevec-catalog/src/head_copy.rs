//! The copy of a head: a second object, written after each swap, that reveals and repairs the loss of the head.
//!
//! The copy is never newer than the published version, and compare-and-swap keeps a delayed write from lowering it.

use std::sync::Arc;

use pagevec_storage::{
    ObjectVersion, Priority, Store, StoreError, SwapOutcome, retry_on_corruption, seal, unseal,
};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::creation_markers::write_creation_marker;
use crate::{Head, Receipts, StoredHead, format_head_copy_key};

/// The state of the copy as it was last read or written.
#[derive(Clone, Debug, Default)]
pub struct HeadCopy {
    /// The version of the copied head. It is 0 if the object is missing or corrupt.
    pub version: u64,
    object_version: Option<ObjectVersion>,
}

/// The body of a head or of its copy.
pub(crate) type HeadContent<S, I> = (Arc<Head<S, I>>, Receipts);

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

impl HeadCopy {
    /// Reads the copy of the head of `namespace`.
    pub async fn read<S: DeserializeOwned, I: DeserializeOwned>(
        store: &Store,
        namespace: &str,
    ) -> Result<Self, StoreError> {
        let key = format_head_copy_key(namespace);
        let (content, object_version) = read_replaceable::<HeadContent<S, I>>(store, &key, unseal).await?;
        Ok(Self { version: content.map_or(0, |(head, _)| head.version), object_version })
    }

    /// Replaces the copy with the published head `stored`, unless it is already as new.
    pub async fn update<S: Serialize + DeserializeOwned, I: Serialize + DeserializeOwned>(
        mut self,
        store: &Store,
        namespace: &str,
        stored: &StoredHead<S, I>,
    ) -> Result<Self, StoreError> {
        let (key, version) = (format_head_copy_key(namespace), stored.head.version);
        let bytes = seal(&key, &(&stored.head, &stored.receipts));
        if self.version == 0 {
            write_creation_marker(store, namespace).await?;
        }
        while self.version < version {
            self = match store.swap(&key, bytes.clone(), self.object_version.as_ref()).await {
                SwapOutcome::Applied(object_version) => {
                    Self { version, object_version: Some(object_version) }
                }
                SwapOutcome::Conflict => Self::read::<S, I>(store, namespace).await?,
                SwapOutcome::Unknown(error) => return Err(error),
            };
        }
        Ok(self)
    }
}
