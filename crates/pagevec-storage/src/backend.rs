//! Single attempts against the `object_store` client.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::failure::{classify_error, classify_swap_error, is_unconfirmed_absence, proves_existence};
use crate::versioning::RetentionSigns;
use crate::{StoreError, SwapError};

/// The store's token for one state of an object. S3 uses the ETag, and GCS the generation.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectVersion {
    e_tag: Option<String>,
    generation: Option<String>,
}

impl ObjectVersion {
    /// Returns the ETag without its quotes, which some stores omit in listings.
    pub fn get_e_tag(&self) -> Option<&str> {
        Some(self.e_tag.as_ref()?.trim_matches('"')).filter(|e_tag| !e_tag.is_empty())
    }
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

/// The position at which a listing continues.
pub(crate) struct ListCursor {
    pub start_after: Option<String>,
    pub page_token: Option<String>,
}

pub(crate) struct Backend {
    pub client: Arc<dyn ObjectStore>,
    /// The same client. An in-process store has no page tokens.
    pub paginated_client: Option<Arc<dyn PaginatedListStore>>,
    /// Empty, or ends with a slash.
    pub prefix: String,
    pub retention_signs: Arc<RetentionSigns>,
}

impl Backend {
    pub fn in_process(client: Arc<dyn ObjectStore>) -> Self {
        Self { client, paginated_client: None, prefix: String::new(), retention_signs: Arc::default() }
    }

    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes, StoreError> {
        let result = self.client.get_range(&self.resolve_key(key)?, range.clone()).await;
        let bytes = result.map_err(|error| classify_error(key, &error))?;
        if bytes.len() as u64 != range.end - range.start {
            let message = format!("the range {range:?} returned {} bytes", bytes.len());
            return Err(StoreError::Corrupt { key: key.to_owned(), message });
        }
        Ok(bytes)
    }

    /// Returns the content, the version and the modification time in milliseconds.
    pub async fn get(&self, key: &str) -> Result<Option<(Bytes, ObjectVersion, u64)>, StoreError> {
        let response = match self.client.get(&self.resolve_key(key)?).await {
            Ok(response) => response,
            Err(error @ object_store::Error::NotFound { .. }) if !is_unconfirmed_absence(&error) => {
                return Ok(None);
            }
            Err(error) => return Err(classify_error(key, &error)),
        };
        let version =
            ObjectVersion { e_tag: response.meta.e_tag.clone(), generation: response.meta.version.clone() };
        let last_modified_ms = response.meta.last_modified.timestamp_millis().max(0) as u64;
        Ok(Some((
            response.bytes().await.map_err(|error| classify_error(key, &error))?,
            version,
            last_modified_ms,
        )))
    }

    pub async fn put(&self, key: &str, payload: PutPayload) -> Result<(), StoreError> {
        let result = self.client.put(&self.resolve_key(key)?, payload).await;
        result.map(drop).map_err(|error| classify_error(key, &error))
    }

    /// Returns `None` if the object does not have the `expected` version.
    pub async fn swap(
        &self,
        key: &str,
        bytes: Bytes,
        expected: Option<&ObjectVersion>,
    ) -> Result<Option<ObjectVersion>, SwapError> {
        use object_store::Error::{AlreadyExists, Precondition};
        let mode = expected.cloned().map_or(PutMode::Create, |ObjectVersion { e_tag, generation }| {
            PutMode::Update(UpdateVersion { e_tag, version: generation })
        });
        let path = self.resolve_key(key).map_err(SwapError::without_effect)?;
        match self.client.put_opts(&path, bytes.into(), mode.into()).await {
            Ok(result) => Ok(Some(ObjectVersion { e_tag: result.e_tag, generation: result.version })),
            Err(error @ Precondition { .. }) if !is_unconfirmed_absence(&error) => Ok(None),
            Err(error @ AlreadyExists { .. }) if proves_existence(&error) => Ok(None),
            Err(error) => Err(classify_swap_error(key, &error)),
        }
    }

    /// Returns at most `limit` objects, and a cursor unless the listing has ended. Any page can be short or empty.
    pub async fn list_page(
        &self,
        directory: &str,
        cursor: &ListCursor,
        limit: usize,
    ) -> Result<(Vec<ObjectEntry>, Option<ListCursor>), StoreError> {
        let path = self.resolve_key(directory)?;
        let offset = cursor.start_after.as_deref().map(|key| self.resolve_key(key)).transpose()?;
        let convert_object = |object: ObjectMeta| ObjectEntry {
            key: self.strip_prefix(object.location.as_ref()).to_owned(),
            size: object.size,
            last_modified_ms: object.last_modified.timestamp_millis().max(0) as u64,
            version: ObjectVersion { e_tag: object.e_tag, generation: object.version },
        };
        let convert_error = |error| classify_error(directory, &error);
        let Some(client) = &self.paginated_client else {
            let objects = self.client.list_with_offset(Some(&path), &offset.unwrap_or_default());
            let page: Vec<_> =
                objects.take(limit).map_ok(convert_object).try_collect().await.map_err(convert_error)?;
            let last_key = page.get(limit - 1).map(|entry| entry.key.clone());
            return Ok((page, last_key.map(|key| ListCursor { start_after: Some(key), page_token: None })));
        };
        let options = PaginatedListOptions {
            offset: offset.map(String::from),
            max_keys: Some(limit),
            page_token: cursor.page_token.clone(),
            ..PaginatedListOptions::default()
        };
        let prefix = (!path.is_root()).then(|| format!("{path}/"));
        let page = client.list_paginated(prefix.as_deref(), options).await.map_err(convert_error)?;
        // Azure ends a listing with an empty token.
        let next_cursor = (page.page_token.filter(|token| !token.is_empty()))
            .map(|token| ListCursor { start_after: cursor.start_after.clone(), page_token: Some(token) });
        // Azurite ignores the offset.
        let entries = page.result.objects.into_iter().map(convert_object);
        Ok((entries.filter(|entry| Some(&entry.key) > cursor.start_after.as_ref()).collect(), next_cursor))
    }

    /// Deletes the objects of `remaining_keys`, and removes each deleted one from it. A bulk delete reports
    /// errors per key, so a repetition of the whole batch might never succeed.
    pub async fn delete(&self, remaining_keys: &Mutex<BTreeSet<String>>) -> Result<(), StoreError> {
        let paths =
            remaining_keys.lock().iter().map(|key| self.resolve_key(key)).collect::<Result<Vec<_>, _>>()?;
        let mut results = self.client.delete_stream(futures::stream::iter(paths).map(Ok).boxed());
        let mut outcome = Ok(());
        while let Some(result) = results.next().await {
            match result {
                Ok(path) => drop(remaining_keys.lock().remove(self.strip_prefix(path.as_ref()))),
                // GCS and Azure report each missing object. A 404 of the whole request names no key of it.
                Err(ref error @ object_store::Error::NotFound { ref path, .. })
                    if !is_unconfirmed_absence(error)
                        && remaining_keys.lock().remove(self.strip_prefix(path)) => {}
                Err(error) => outcome = Err(classify_error("bulk delete", &error)),
            }
        }
        outcome
    }

    fn strip_prefix<'a>(&self, path: &'a str) -> &'a str {
        path.get(self.prefix.len()..).unwrap_or_default()
    }

    fn resolve_key(&self, key: &str) -> Result<Path, StoreError> {
        Path::parse([&self.prefix, key].concat())
            .map_err(|error| StoreError::Configuration { message: format!("invalid key {key:?}: {error}") })
    }
}
