//! The HTTP client that the command line uses to talk to a node.

use std::path::PathBuf;
use std::sync::Once;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::{Method, StatusCode, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::output::eprint_line;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Ends a request to a node that is paused or cut off. It applies until the response starts, and then to each read,
/// so that a download on a slow link can take longer.
pub const READ_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_WARNING_DELAY: Duration = Duration::from_secs(10);
const DEFAULT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Flags that select a node and authenticate to it.
#[derive(Clone, Debug, clap::Args)]
pub struct ClientArguments {
    /// Base URL of any query node
    #[arg(long, env = "PAGEVEC_URL", default_value = "http://127.0.0.1:7700")]
    pub url: Url,
    /// Bearer key, if the node requires one
    #[arg(long, env = "PAGEVEC_API_KEY", hide_env_values = true)]
    pub api_key: Option<String>,
    /// PEM certificate to trust instead of the system's roots
    #[arg(long, env = "PAGEVEC_CA_CERTIFICATE", value_name = "FILE")]
    pub ca_certificate: Option<PathBuf>,
}

/// An error response. Callers that need the code downcast to it.
#[derive(Debug, Deserialize, thiserror::Error)]
#[error("{error} ({code}, HTTP {status})")]
pub struct ResponseError {
    #[serde(skip)]
    pub status: u16,
    /// The time for which the client has repeated the request.
    #[serde(skip)]
    pub retry_duration: Duration,
    pub code: String,
    pub error: String,
}

/// A connection pool to one node.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    arguments: ClientArguments,
    idempotency_key: Option<String>,
    retry_timeout: Duration,
}

/// The ids in the response of `/healthz`.
#[derive(Deserialize)]
pub struct NodeIdentity {
    pub node_id: String,
    pub bucket_id: Option<String>,
}

impl Client {
    /// Creates a client. No connection is opened yet.
    pub fn new(arguments: &ClientArguments) -> anyhow::Result<Self> {
        let url = &arguments.url;
        anyhow::ensure!(
            matches!(url.scheme(), "http" | "https"),
            "--url {url} must start with http:// or https://"
        );
        let mut builder =
            reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT).read_timeout(READ_TIMEOUT);
        if let Some(path) = &arguments.ca_certificate {
            let pem = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            builder = builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(&pem)?);
        } else if url.scheme() == "http" {
            // Loading the system's roots is slow, and fails on machines that have none.
            builder = builder.tls_certs_only([]);
        }
        if matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]")) {
            builder = builder.no_proxy();
        }
        Ok(Self {
            http: builder.build()?,
            arguments: arguments.clone(),
            idempotency_key: None,
            retry_timeout: RETRY_TIMEOUT,
        })
    }

    /// Returns a client of another node that shares this one's pool and key.
    pub fn with_url(&self, url: Url) -> Self {
        Self { arguments: ClientArguments { url, ..self.arguments.clone() }, ..self.clone() }
    }

    /// Returns a client that sends `key` as the `Idempotency-Key` of its requests.
    pub fn with_idempotency_key(self, key: &str) -> Self {
        Self { idempotency_key: Some(key.to_owned()), ..self }
    }

    /// Returns a client that repeats a refused request for at most `timeout`.
    pub fn limit_retries(self, timeout: Duration) -> Self {
        Self { retry_timeout: self.retry_timeout.min(timeout), ..self }
    }

    /// Sends a GET request for `path`, which starts with a slash, and decodes the JSON response.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        decode_response(path, &self.send_bytes(Method::GET, path, Bytes::new()).await?)
    }

    /// Sends `body` as JSON and decodes the JSON response.
    pub async fn send_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        let body = serde_json::to_vec(body)?.into();
        decode_response(path, &self.send_request(method, path, "application/json", body).await?)
    }

    /// Sends a binary `body` and returns the response body.
    pub async fn send_bytes(&self, method: Method, path: &str, body: Bytes) -> anyhow::Result<Bytes> {
        self.send_request(method, path, "application/octet-stream", body).await
    }

    /// Sends one GET request without a key, and returns whether its status is a success.
    pub async fn probe_path(&self, path: &str) -> anyhow::Result<bool> {
        Ok(self.http.get(self.format_url(path)).send().await?.status().is_success())
    }

    /// Asks the node for its ids, without sending the key.
    pub async fn get_node_identity(&self) -> anyhow::Result<NodeIdentity> {
        Ok(self.http.get(self.format_url("/healthz")).send().await?.json().await?)
    }

    fn format_url(&self, path: &str) -> String {
        format!("{}{path}", self.arguments.url.as_str().trim_end_matches('/'))
    }

    /// Repeats only requests that the node refused with `Retry-After`, which means that they had no effect.
    async fn send_request(
        &self,
        method: Method,
        path: &str,
        content_type: &str,
        body: Bytes,
    ) -> anyhow::Result<Bytes> {
        let url = self.format_url(path);
        let mut first_refusal_time = None;
        loop {
            let mut request =
                self.http.request(method.clone(), &url).header(CONTENT_TYPE, content_type).body(body.clone());
            if let Some(key) = &self.arguments.api_key {
                request = request.bearer_auth(key);
            }
            if let Some(key) = &self.idempotency_key {
                request = request.header("idempotency-key", key);
            }
            let describe_failure = || format!("{method} {url} failed");
            let response =
                request.send().await.map_err(reqwest::Error::without_url).with_context(describe_failure)?;
            let status = response.status();
            let retry_delay = response.headers().get(RETRY_AFTER).map(|value| {
                value
                    .to_str()
                    .ok()
                    .and_then(|text| text.parse().ok())
                    .map_or(DEFAULT_RETRY_DELAY, Duration::from_secs)
            });
            let response_body = response.bytes().await.with_context(describe_failure)?;
            if status.is_success() {
                return Ok(response_body);
            }
            let retry_duration = first_refusal_time.get_or_insert_with(Instant::now).elapsed();
            let error = ResponseError { retry_duration, ..decode_error(status, &response_body) };
            match retry_delay {
                Some(delay) if delay < self.retry_timeout.saturating_sub(retry_duration) => {
                    if retry_duration >= RETRY_WARNING_DELAY {
                        static WARNING: Once = Once::new();
                        WARNING.call_once(|| eprint_line!("warning: repeating {method} {path}: {error}"));
                    }
                    tokio::time::sleep(delay.mul_f64(rand::random_range(1.0..1.5))).await;
                }
                _ => return Err(error.into()),
            }
        }
    }
}

fn decode_response<T: DeserializeOwned>(path: &str, body: &[u8]) -> anyhow::Result<T> {
    serde_json::from_slice(body).with_context(|| format!("cannot decode the response of {path}"))
}

fn decode_error(status: StatusCode, body: &[u8]) -> ResponseError {
    let error = serde_json::from_slice(body).unwrap_or_else(|_| ResponseError {
        status: 0,
        retry_duration: Duration::ZERO,
        code: "unknown".to_owned(),
        error: String::from_utf8_lossy(body).chars().take(200).collect(),
    });
    ResponseError { status: status.as_u16(), ..error }
}
