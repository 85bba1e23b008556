//! The connections and the redirects of range reads.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use http::header::{LOCATION, RANGE};
use http::uri::Authority;
use http::{HeaderMap, Response, StatusCode, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::TokioIo;
use object_store::client::{HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tower_service::Service;

use super::connection::Connection;
use super::pool::Pool;
use crate::config::CONNECT_TIMEOUT;

const DEFAULT_ENDPOINT: &str = "https://s3.amazonaws.com";

/// Returns `None` if the environment selects a proxy for `endpoint`, or the system has no CA certificates.
pub(crate) fn create_transport(endpoint: Option<&str>) -> Option<HttpClient> {
    let uri: Uri = endpoint.unwrap_or(DEFAULT_ENDPOINT).parse().ok()?;
    if Matcher::from_env().intercept(&uri).is_some() {
        return None;
    }
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
    let tls = HttpsConnectorBuilder::new()
        .with_provider_and_platform_verifier(rustls::crypto::aws_lc_rs::default_provider())
        .ok()?;
    let connector = tls.https_or_http().enable_http1().wrap_connector(tcp);
    Some(HttpClient::new(Transport { connector, pools: Mutex::default() }))
}

type Stream = TokioIo<<HttpsConnector<HttpConnector> as Service<Uri>>::Response>;
type HostPool = Pool<Box<Connection<Stream>>>;

#[derive(Debug)]
struct Transport {
    connector: HttpsConnector<HttpConnector>,
    pools: Mutex<FxHashMap<Authority, Arc<HostPool>>>,
}

impl Transport {
    async fn connect(&self, uri: &Uri) -> io::Result<Box<Connection<Stream>>> {
        let stream = self.connector.clone().call(uri.clone()).await.map_err(io::Error::other)?;
        Ok(Box::new(Connection::new(TokioIo::new(stream))))
    }

    async fn send_request(&self, uri: &Uri, headers: &HeaderMap) -> io::Result<Response<Bytes>> {
        let authority = uri.authority().ok_or_else(|| io::Error::other(format!("URL {uri} has no host")))?;
        let pool = self.pools.lock().entry(authority.clone()).or_default().clone();
        let (mut connection, is_reused) = pool.acquire_connection(self.connect(uri)).await?;
        let mut result = connection.send_get(uri, headers).await;
        if result.is_err() && is_reused && !connection.has_received_bytes() {
            // The server closed the connection while it was idle.
            connection = pool.open_connection(self.connect(uri)).await?;
            result = connection.send_get(uri, headers).await;
        }
        if connection.is_reusable() {
            pool.release_connection(connection);
        }
        result
    }

    /// Follows at most one temporary redirect, with the same scheme and without the signature.
    async fn send_with_redirect(&self, request: &HttpRequest) -> io::Result<Response<Bytes>> {
        let response = self.send_request(request.uri(), request.headers()).await?;
        let location = (response.headers().get(LOCATION))
            .filter(|_| response.status() == StatusCode::TEMPORARY_REDIRECT)
            .and_then(|location| Uri::try_from(location.as_bytes()).ok())
            .filter(|location| location.scheme() == request.uri().scheme());
        let Some(location) = location else { return Ok(response) };
        let range = request.headers().get(RANGE).map(|range| (RANGE, range.clone()));
        Box::pin(self.send_request(&location, &range.into_iter().collect())).await
    }
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.send_with_redirect(&request).await;
        Ok(response.map_err(|error| HttpError::new(HttpErrorKind::Interrupted, error))?.map(Into::into))
    }
}
