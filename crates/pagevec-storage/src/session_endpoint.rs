//! Sends the `CreateSession` requests of a directory bucket (S3 Express One Zone) to the configured endpoint.
//!
//! `object_store` sends them to the zonal endpoint of AWS even if all other requests go elsewhere.

use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpService,
};
use tower::BoxError;

/// What a `CreateSession` request is built from.
#[derive(Clone, Debug)]
pub(crate) struct SessionEndpoint {
    pub bucket_url: String,
    pub region: String,
    pub credentials: AwsCredentialProvider,
}

impl SessionEndpoint {
    async fn create_request(&self) -> Result<HttpRequest, BoxError> {
        let mut request =
            http::Request::get(format!("{}?session", self.bucket_url)).body(HttpRequestBody::empty())?;
        let credential = self.credentials.get_credential().await?;
        AwsAuthorizer::new(&credential, "s3", &self.region).try_authorize(&mut request, None)?;
        Ok(request)
    }
}

/// Wraps a connector, and each client that it creates.
#[derive(Debug)]
pub(crate) struct SessionRouter<T> {
    pub inner: T,
    /// `None` leaves all requests unchanged.
    pub endpoint: Option<SessionEndpoint>,
}

impl<T: HttpConnector> HttpConnector for SessionRouter<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let inner = self.inner.connect(options)?;
        Ok(match &self.endpoint {
            None => inner,
            endpoint => HttpClient::new(SessionRouter { inner, endpoint: endpoint.clone() }),
        })
    }
}

#[async_trait::async_trait]
impl HttpService for SessionRouter<HttpClient> {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(endpoint) = self.endpoint.as_ref().filter(|_| request.uri().query() == Some("session")) {
            let result = endpoint.create_request().await;
            request = result.map_err(|error| HttpError::new_boxed(HttpErrorKind::Request, error))?;
        }
        self.inner.execute(request).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;

    use super::*;
    use crate::{Credentials, StoreConfig};

    /// Records the URL of each request, and sends none.
    #[derive(Clone, Debug, Default)]
    struct RecordingConnector(Arc<Mutex<Vec<String>>>);

    impl HttpConnector for RecordingConnector {
        fn connect(&self, _options: &ClientOptions) -> object_store::Result<HttpClient> {
            Ok(HttpClient::new(self.clone()))
        }
    }

    #[async_trait::async_trait]
    impl HttpService for RecordingConnector {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            self.0.lock().push(request.uri().to_string());
            Err(HttpError::new_boxed(HttpErrorKind::Request, "the request is not sent".into()))
        }
    }

    #[tokio::test]
    async fn sessions_are_created_at_the_configured_endpoint() {
        let connector = RecordingConnector::default();
        let endpoint = Some("http://127.0.0.1:1/".to_owned());
        let config =
            StoreConfig::new("s3://a--use1-az4--x-s3/b", endpoint, Credentials::from_keys("id", "secret"));
        config.build_backend(connector.clone()).unwrap().get_range("key", 0..1).await.unwrap_err();
        assert_eq!(*connector.0.lock(), ["http://127.0.0.1:1/a--use1-az4--x-s3?session"]);
    }
}
