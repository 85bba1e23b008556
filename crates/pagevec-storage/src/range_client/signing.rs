//! Signs GET requests, and reuses the signature of each object.
//!
//! Signature version 4 must cover only `Host` and the `x-amz-*` headers. Without `Range`, it is the same for
//! every read of an object, and the service accepts it for several minutes.

use std::sync::Arc;
use std::time::Duration;

use http::Method;
use object_store::aws::{AmazonS3, AwsAuthorizer};
use object_store::client::{HttpRequest, HttpRequestBody};
use object_store::path::Path;
use object_store::signer::Signer;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use quick_cache::sync::Cache;
use tokio::sync::OnceCell;
use tokio::time::Instant;

/// Far below both the accepted age of a signature and the remaining lifetime of a temporary credential.
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(60);
const SIGNATURE_CAPACITY: usize = 4096;
/// The bytes that the canonical form of a path escapes.
const ESCAPED_BYTES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/');

/// The signed requests for whole objects.
pub(super) struct SignedRequests {
    client: AmazonS3,
    region: String,
    /// Ends with a slash.
    bucket_url: OnceCell<String>,
    /// By key, each with its expiry.
    requests: Cache<String, Arc<(HttpRequest, Instant)>>,
}

impl SignedRequests {
    pub fn new(client: AmazonS3, region: String) -> Self {
        Self { client, region, bucket_url: OnceCell::new(), requests: Cache::new(SIGNATURE_CAPACITY) }
    }

    /// Returns the request for `key`, unless it is absent or has expired.
    pub fn get_request(&self, key: &str) -> Option<HttpRequest> {
        self.requests.get(key).filter(|entry| Instant::now() < entry.1).map(|entry| entry.0.clone())
    }

    /// Signs a request for the object at `path`, and keeps it under `key`.
    pub async fn sign_request(&self, key: &str, path: &Path) -> object_store::Result<HttpRequest> {
        let expiry = Instant::now() + SIGNATURE_LIFETIME;
        // The crate reveals the endpoint that it has resolved only in a presigned URL.
        let resolve_bucket_url = async || {
            let mut url = self.client.signed_url(Method::GET, &Path::ROOT, SIGNATURE_LIFETIME).await?;
            url.set_query(None);
            object_store::Result::<String>::Ok(url.into())
        };
        let bucket_url = self.bucket_url.get_or_try_init(resolve_bucket_url).await?;
        let url = format!("{bucket_url}{}", utf8_percent_encode(path.as_ref(), ESCAPED_BYTES));
        let mut request = (http::Request::get(url).body(HttpRequestBody::empty()))
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        let credential = self.client.credentials().get_credential().await?;
        AwsAuthorizer::new(&credential, "s3", &self.region).try_authorize(&mut request, None)?;
        self.requests.insert(key.to_owned(), Arc::new((request.clone(), expiry)));
        Ok(request)
    }
}
