//! Signs GET requests, and reuses the signature of each object.
//!
//! Signature version 4 must cover only `Host` and the `x-amz-*` headers. Without `Range`, it is the same for
//! every read of an object, and the service accepts it for several minutes.

use std::sync::Arc;
use std::time::Duration;

use http::HeaderMap;
use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpService,
};
use quick_cache::sync::Cache;
use tokio::time::Instant;

/// Far below both the accepted age of a signature and the remaining lifetime of a temporary credential.
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(60);
const SIGNATURE_CAPACITY: usize = 4096;

struct Signature {
    headers: HeaderMap,
    expiry: Instant,
}

#[derive(Debug, Clone)]
pub(super) struct SigningService {
    credentials: AwsCredentialProvider,
    region: String,
    transport: HttpClient,
    /// Keyed by path and query. The host and the `x-amz-*` headers are the same for every request.
    signatures: Arc<Cache<String, Arc<Signature>>>,
}

impl SigningService {
    pub fn new(credentials: AwsCredentialProvider, region: String, transport: HttpClient) -> Self {
        Self { credentials, region, transport, signatures: Arc::new(Cache::new(SIGNATURE_CAPACITY)) }
    }

    async fn get_signature(&self, request: &HttpRequest) -> object_store::Result<Arc<Signature>> {
        let uri = request.uri();
        let (target, now) = (uri.path_and_query().map_or("", |target| target.as_str()), Instant::now());
        if let Some(signature) = self.signatures.get(target).filter(|signature| now < signature.expiry) {
            return Ok(signature);
        }
        let credential = self.credentials.get_credential().await?;
        let mut signed = HttpRequest::new(HttpRequestBody::empty());
        *signed.uri_mut() = uri.clone();
        for (name, value) in request.headers().iter().filter(|(name, _)| name.as_str().starts_with("x-amz-"))
        {
            signed.headers_mut().insert(name, value.clone());
        }
        AwsAuthorizer::new(&credential, "s3", &self.region).try_authorize(&mut signed, None)?;
        let headers = signed.into_parts().0.headers;
        let signature = Arc::new(Signature { headers, expiry: now + SIGNATURE_LIFETIME });
        self.signatures.insert(target.to_owned(), signature.clone());
        Ok(signature)
    }
}

impl HttpConnector for SigningService {
    fn connect(&self, _options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for SigningService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let signature = self.get_signature(&request).await;
        for (name, value) in
            &signature.map_err(|error| HttpError::new(HttpErrorKind::Request, error))?.headers
        {
            request.headers_mut().insert(name, value.clone());
        }
        self.transport.execute(request).await
    }
}
