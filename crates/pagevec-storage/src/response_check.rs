//! Rejects responses with a success status that are not the store's confirmation.
//!
//! S3 can send an error with status 200, and a gateway its own page. `object_store` would take either for the last,
//! empty page of a listing, or for the confirmation of a PUT.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use http::header::AUTHORIZATION;
use http::{Method, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

const MAX_QUOTED_LENGTH: usize = 512;

/// Wraps a connector, and each client that it creates.
#[derive(Debug)]
pub(crate) struct ResponseCheck<T> {
    pub inner: T,
    /// Set when the store refuses a credential as expired.
    pub is_credential_expired: Arc<AtomicBool>,
}

impl<T: HttpConnector> HttpConnector for ResponseCheck<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let is_credential_expired = self.is_credential_expired.clone();
        Ok(HttpClient::new(ResponseCheck { inner: self.inner.connect(options)?, is_credential_expired }))
    }
}

#[async_trait::async_trait]
impl HttpService for ResponseCheck<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_confirmation = select_body_check(&request);
        let response = self.inner.execute(request).await?;
        let is_confirmation = is_confirmation.filter(|_| response.status().is_success());
        if is_confirmation.is_none() && response.status() != StatusCode::BAD_REQUEST {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let bytes = body.bytes().await?;
        let text = String::from_utf8_lossy(&bytes);
        self.is_credential_expired.fetch_or(text.contains("<Code>ExpiredToken<"), Ordering::Relaxed);
        if is_confirmation.is_some_and(|is_confirmation| !is_confirmation(text.trim())) {
            let message =
                format!("status {} has an unexpected body: {text:.MAX_QUOTED_LENGTH$}", head.status);
            return Err(HttpError::new_boxed(HttpErrorKind::Decode, message.into()));
        }
        Ok(HttpResponse::from_parts(head, bytes.into()))
    }
}

/// Returns the test for the body of a successful response to `request`, unless its reader validates that body.
fn select_body_check(request: &HttpRequest) -> Option<fn(&str) -> bool> {
    // The PUT to an instance metadata service is not authorized, and returns a token.
    if request.method() == Method::PUT && request.headers().contains_key(AUTHORIZATION) {
        return Some(str::is_empty);
    }
    let mut parameters = request.uri().query()?.split('&');
    parameters.any(|parameter| matches!(parameter, "list-type=2" | "comp=list")).then_some(is_listing_page)
}

/// XML escapes `<` in keys, so each of these patterns can only be a tag.
fn is_listing_page(body: &str) -> bool {
    (body.ends_with("</ListBucketResult>") || body.ends_with("</EnumerationResults>"))
        && !body.contains("<Error>")
        && (!body.contains("<IsTruncated>true<")
            || body.split_once("<NextContinuationToken>").is_some_and(|(_, token)| !token.starts_with('<')))
}
