//! Reads and writes of the immutable objects of one namespace.

use std::sync::Arc;

use bytes::Bytes;
use pagevec_catalog::{ArtifactId, DeleteSet, format_mirror_key, format_part_key};
use pagevec_error::{Error, Result};
use pagevec_index::{Extent, verify_checksums};
use pagevec_storage::{Priority, Store, StoreError, retry_on_corruption, seal, unseal};
use roaring::RoaringBitmap;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Access to the artifacts of one namespace at one priority.
#[derive(Clone)]
pub struct Artifacts {
    pub store: Store,
    pub namespace: Arc<str>,
    pub priority: Priority,
}

impl Artifacts {
    pub fn new(store: &Store, namespace: &Arc<str>, priority: Priority) -> Self {
        Self { store: store.clone(), namespace: namespace.clone(), priority }
    }

    pub fn format_key(&self, id: ArtifactId, part: u32) -> String {
        format_part_key(&self.namespace, id, part)
    }

    /// Reads `extent` without verifying it.
    pub async fn read(&self, extent: Extent) -> Result<Bytes> {
        let key = self.format_key(extent.artifact_id, extent.part);
        Ok(self.store.get_range(&key, extent.offset..extent.offset + extent.length, self.priority).await?)
    }

    /// Reads whole records of a mirrored run, from the record mirror if this node has one and that delivers them intact.
    pub async fn read_mirrored(&self, extent: Extent) -> Result<Bytes> {
        let Some(mirror) = self.store.get_mirror() else { return self.read(extent).await };
        let key = format_mirror_key(&self.namespace, (extent.artifact_id, extent.part));
        let is_intact = |bytes: &[u8]| verify_checksums(&extent, bytes).is_ok();
        // Few reads fall back, so that one does not enlarge this future.
        let main_read = async { Box::pin(self.read(extent)).await };
        let range = extent.offset..extent.offset + extent.length;
        mirror.read_with_fallback(&key, range, self.priority, is_intact, main_read).await
    }

    /// Reads `extent` and decodes it, again if `decode` finds the bytes corrupt.
    pub async fn read_decoded<T, F>(&self, extent: Extent, decode: impl Fn(Bytes) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        retry_on_corruption(Error::is_corrupt, || async { decode(self.read(extent).await?).await }).await
    }

    /// Reads a whole object that [`Self::put_sealed`] wrote.
    pub async fn read_sealed<T: DeserializeOwned>(&self, id: ArtifactId, part: u32) -> Result<T> {
        self.read_object(id, part, unseal).await
    }

    /// Reads a whole object, and passes its key and its bytes to `decode`.
    pub async fn read_object<T>(
        &self,
        id: ArtifactId,
        part: u32,
        decode: fn(&str, &[u8]) -> Result<T, StoreError>,
    ) -> Result<T> {
        let key = self.format_key(id, part);
        let result = retry_on_corruption(StoreError::is_corrupt, || async {
            let object = self.store.get(&key, self.priority).await?;
            decode(&key, &object.ok_or_else(|| StoreError::NotFound { key: key.clone() })?.0)
        });
        Ok(result.await?)
    }

    /// Returns all deleted positions of `deletes`.
    pub async fn read_deletes(&self, deletes: &DeleteSet) -> Result<RoaringBitmap> {
        Ok(match deletes.get_stored_id() {
            Some(id) => self.read_sealed::<RoaringBitmap>(id, 0).await? | &**deletes.get_pending(),
            None => RoaringBitmap::clone(deletes.get_pending()),
        })
    }

    pub async fn put(&self, id: ArtifactId, part: u32, bytes: Bytes) -> Result<()> {
        Ok(self.store.put(&self.format_key(id, part), bytes, self.priority).await?)
    }

    pub async fn put_sealed<T: Serialize + Sync>(&self, id: ArtifactId, part: u32, value: &T) -> Result<()> {
        self.put(id, part, seal(&self.format_key(id, part), value)).await
    }
}
