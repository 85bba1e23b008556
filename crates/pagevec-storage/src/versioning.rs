//! Detects a bucket that keeps noncurrent object versions, which no deletion by a node removes.
//! See `journal/erasure-proofs.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use http::{HeaderMap, Method};
use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};

use crate::{Priority, Store, StoreError, self_test};

/// An empty object that declares that the bucket retains deleted objects. A node stores it when it detects versioning,
/// because noncurrent versions outlast that setting. An operator stores it for retention that no response shows.
const VERSIONING_MARKER_KEY: &str = "cluster/versioned";

/// Explains to operators and clients why a versioned bucket gets no erasure proof.
pub const VERSIONING_MESSAGE: &str = "the bucket has or had versioning, which Object Lock requires, or the object \
    cluster/versioned declares that it retains deleted objects, or it is on GCS or Azure, whose soft delete no response \
    shows. Deleted rows can remain in noncurrent object versions, so no purge raises erased_through_version and \
    --erasure-deadline does not hold";

/// What the responses of a store have shown.
#[derive(Debug, Default)]
pub(crate) struct RetentionSigns {
    has_seen_versioning: AtomicBool,
    /// Whether the provider can retain deleted objects without showing it, as GCS does by default.
    pub may_hide_retention: AtomicBool,
}

/// Returns whether the `headers` of a response to `method` show that versioning is enabled or suspended.
/// GCS sends a generation with and without versioning, so its responses show nothing.
fn shows_versioning(method: &Method, headers: &HeaderMap) -> bool {
    headers.get("x-amz-delete-marker").is_some_and(|value| value == "true")
        || (method == Method::GET && headers.contains_key("x-amz-version-id"))
        || headers.contains_key("x-ms-version-id")
}

/// Wraps a connector, and each client that it creates, to apply [`shows_versioning`] to every response.
#[derive(Debug)]
pub(crate) struct VersioningObserver<T> {
    pub inner: T,
    pub signs: Arc<RetentionSigns>,
}

impl<T: HttpConnector> HttpConnector for VersioningObserver<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(VersioningObserver {
            inner: self.inner.connect(options)?,
            signs: self.signs.clone(),
        }))
    }
}

#[async_trait::async_trait]
impl HttpService for VersioningObserver<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let method = request.method().clone();
        let response = self.inner.execute(request).await?;
        if shows_versioning(&method, response.headers()) {
            self.signs.has_seen_versioning.store(true, Ordering::Relaxed);
        }
        // GCS also has an S3 endpoint.
        if response.headers().contains_key("x-goog-generation") {
            self.signs.may_hide_retention.store(true, Ordering::Relaxed);
        }
        Ok(response)
    }
}

impl Store {
    fn has_seen_versioning(&self) -> bool {
        self.get_backend().retention_signs.has_seen_versioning.load(Ordering::Relaxed)
    }

    async fn has_versioning_marker(&self) -> Result<bool, StoreError> {
        Ok(self.get(VERSIONING_MARKER_KEY, Priority::Warming).await?.is_some())
    }

    /// Returns whether a response to this client or the marker shows versioning. Writes nothing.
    pub async fn is_versioned(&self) -> Result<bool, StoreError> {
        Ok(self.has_seen_versioning() || self.has_versioning_marker().await?)
    }

    /// Like [`Self::is_versioned`], but first tests whether a deletion leaves a delete marker, which is the only sign of
    /// suspended versioning on MinIO. Records a positive result in the bucket.
    pub async fn probe_versioning(&self) -> Result<bool, StoreError> {
        if self.has_versioning_marker().await? {
            return Ok(true);
        }
        let key = format!("{}/{:032x}", self_test::DIRECTORY, self.get_environment().draw_u128());
        self.put(&key, Bytes::new(), Priority::Warming).await?;
        self.delete(vec![key.clone()]).await?;
        self.get(&key, Priority::Warming).await?;
        let is_versioned = self.has_seen_versioning();
        if is_versioned {
            self.put(VERSIONING_MARKER_KEY, Bytes::new(), Priority::Warming).await?;
        }
        Ok(is_versioned)
    }

    /// Returns whether the bucket may retain deleted objects: it is versioned, or its provider would not show that.
    pub async fn probe_retention(&self) -> Result<bool, StoreError> {
        Ok(self.probe_versioning().await?
            || self.get_backend().retention_signs.may_hide_retention.load(Ordering::Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;

    use super::*;
    use crate::Environment;

    #[tokio::test(start_paused = true)]
    async fn versioning_is_reported_to_other_nodes_until_the_marker_is_deleted() {
        let bucket = Arc::new(InMemory::new());
        let [store, other_store] =
            [1, 2].map(|seed| Store::new(bucket.clone(), Environment::simulated(seed)));
        assert_eq!(store.probe_versioning().await, Ok(false));
        store.get_backend().retention_signs.has_seen_versioning.store(true, Ordering::Relaxed);
        assert_eq!(store.probe_versioning().await, Ok(true));
        assert_eq!(other_store.probe_versioning().await, Ok(true));
        assert_eq!(other_store.is_versioned().await, Ok(true));
        store.delete(vec![VERSIONING_MARKER_KEY.to_owned()]).await.unwrap();
        assert_eq!(other_store.probe_versioning().await, Ok(false));
        assert_eq!(store.list(self_test::DIRECTORY, None, None, Priority::Head).await, Ok(Vec::new()));
    }
}
