//! Single attempts against the `object_store` client, and the classification of their errors.

use std::error::Error as _;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryError, UpdateVersion};
use serde::{Deserialize, Serialize};

use crate::StoreError;

/// The store's token for one state of an object. S3 uses the ETag, and GCS the generation.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectVersion {
    e_tag: Option<String>,
    generation: Option<String>,
}

/// One object of a listing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ObjectEntry {
    /// The key, relative to the store URL.
    pub key: String,
    /// The length in bytes.
    pub size: u64,
    /// The time of the last write on the store's clock. S3 rounds it to seconds.
    pub last_modified_ms: u64,
    /// Changes with the content. Compare it only with the versions of other listings.
    pub version: ObjectVersion,
}

pub(crate) struct Backend {
    pub client: Arc<dyn ObjectStore>,
    /// Replaces `client` for range reads.
    pub range_client: Option<Arc<dyn ObjectStore>>,
    /// Empty, or ends with a slash.
    pub prefix: String,
}

impl Backend {
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes, StoreError> {
        let client = self.range_client.as_ref().unwrap_or(&self.client);
        let result = client.get_range(&self.resolve_key(key)?, range.clone()).await;
        let bytes = result.map_err(|error| classify_error(key, &error))?;
        if bytes.len() as u64 != range.end - range.start {
            let message = format!("the range {range:?} returned {} bytes", bytes.len());
            return Err(StoreError::Corrupt { key: key.to_owned(), message });
        }
        Ok(bytes)
    }

    pub async fn get(&self, key: &str) -> Result<Option<(Bytes, ObjectVersion)>, StoreError> {
        let response = match self.client.get(&self.resolve_key(key)?).await {
            Ok(response) => response,
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            Err(error) => return Err(classify_error(key, &error)),
        };
        let version =
            ObjectVersion { e_tag: response.meta.e_tag.clone(), generation: response.meta.version.clone() };
        Ok(Some((response.bytes().await.map_err(|error| classify_error(key, &error))?, version)))
    }

    pub async fn put(&self, key: &str, bytes: Bytes) -> Result<(), StoreError> {
        let result = self.client.put(&self.resolve_key(key)?, bytes.into()).await;
        result.map(drop).map_err(|error| classify_write_error(key, &error))
    }

    /// Returns `None` if the object does not have the `expected` version.
    pub async fn swap(
        &self,
        key: &str,
        bytes: Bytes,
        expected: Option<&ObjectVersion>,
    ) -> Result<Option<ObjectVersion>, StoreError> {
        use object_store::Error::{AlreadyExists, Precondition};
        let mode = expected.cloned().map_or(PutMode::Create, |ObjectVersion { e_tag, generation }| {
            PutMode::Update(UpdateVersion { e_tag, version: generation })
        });
        match self.client.put_opts(&self.resolve_key(key)?, bytes.into(), mode.into()).await {
            Ok(result) => Ok(Some(ObjectVersion { e_tag: result.e_tag, generation: result.version })),
            Err(Precondition { .. }) => Ok(None),
            // The crate also reports 409 as AlreadyExists, although a 409 says nothing about the object.
            Err(error @ AlreadyExists { .. }) if find_status(&error) != Some(409) => Ok(None),
            Err(error) => Err(classify_write_error(key, &error)),
        }
    }

    pub async fn list(
        &self,
        directory: &str,
        start_after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<ObjectEntry>, StoreError> {
        let path = self.resolve_key(directory)?;
        let objects = match start_after {
            Some(key) => self.client.list_with_offset(Some(&path), &self.resolve_key(key)?),
            None => self.client.list(Some(&path)),
        };
        let entries = objects.take(limit).map_ok(|object| ObjectEntry {
            key: object.location.as_ref().get(self.prefix.len()..).unwrap_or_default().to_owned(),
            size: object.size,
            last_modified_ms: object.last_modified.timestamp_millis().max(0) as u64,
            version: ObjectVersion { e_tag: object.e_tag, generation: object.version },
        });
        entries.try_collect().await.map_err(|error| classify_error(directory, &error))
    }

    /// Deletes `keys`, of which there is at least one.
    pub async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let paths = keys.iter().map(|key| self.resolve_key(key)).collect::<Result<Vec<_>, _>>()?;
        let mut results = self.client.delete_stream(futures::stream::iter(paths).map(Ok).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(classify_error(&keys[0], &error)),
            }
        }
        Ok(())
    }

    fn resolve_key(&self, key: &str) -> Result<Path, StoreError> {
        Path::parse([&self.prefix, key].concat())
            .map_err(|error| StoreError::Configuration { message: format!("invalid key {key:?}: {error}") })
    }
}

fn find_status(error: &object_store::Error) -> Option<u16> {
    std::iter::successors(error.source(), |&cause| cause.source())
        .find_map(|cause| cause.downcast_ref::<RetryError>()?.status())
        .map(|status| status.as_u16())
}

fn classify_error(key: &str, error: &object_store::Error) -> StoreError {
    use object_store::Error::{Generic, NotFound, NotImplemented, NotSupported};
    let message = format!("{key}: {error}");
    match (error, find_status(error)) {
        (NotFound { .. }, _) => StoreError::NotFound { key: key.to_owned() },
        // An in-process backend has no HTTP status, and names the class of its error directly.
        (Generic { source, .. }, None) if let Some(error) = source.downcast_ref::<StoreError>() => {
            error.clone()
        }
        (_, Some(429 | 503)) => StoreError::Throttled { message },
        (_, Some(416)) => StoreError::Corrupt { key: key.to_owned(), message: error.to_string() },
        (NotImplemented { .. } | NotSupported { .. }, _) | (_, Some(301 | 401 | 403..=405 | 501)) => {
            StoreError::Configuration { message }
        }
        _ => StoreError::Unavailable { message },
    }
}

/// A write gets 404 only if the bucket is missing.
fn classify_write_error(key: &str, error: &object_store::Error) -> StoreError {
    match classify_error(key, error) {
        StoreError::NotFound { .. } => {
            StoreError::Configuration { message: format!("the bucket does not exist: {error}") }
        }
        other => other,
    }
}
