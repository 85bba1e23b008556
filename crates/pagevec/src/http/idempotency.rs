//! The request headers that relate the attempts of one write.

use std::time::{SystemTime, UNIX_EPOCH};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method};
use pagevec_node::{IdempotencyLimits, WriteIdentity};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{ApiError, ApiState};

const MAX_KEY_BYTES: usize = 255;
/// The SDK generates such an `X-Request-Id` for one call. Any other can be shared by the requests of a trace.
const SDK_REQUEST_ID_PREFIX: &[u8] = b"tpreq_";
/// The SDK's default, which a repeated request can take in addition to the read timeout.
const SDK_CONNECT_TIMEOUT_SECONDS: f64 = 5.0;

/// Extracts the identity of a write, whose fingerprint covers only the method and the path so far.
#[derive(Clone, Copy)]
pub struct AttemptHeaders(WriteIdentity);

impl AttemptHeaders {
    /// Returns the identity of the request with the inflated `body`.
    pub fn identify_write(self, body: &[u8]) -> WriteIdentity {
        WriteIdentity { fingerprint: xxh3_64_with_seed(body, self.0.fingerprint), ..self.0 }
    }
}

impl FromRequestParts<ApiState> for AttemptHeaders {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &ApiState) -> Result<Self, ApiError> {
        let get_header = |name| parts.headers.get(name).map(HeaderValue::as_bytes);
        let key_count = parts.headers.get_all("idempotency-key").iter().count();
        if key_count > 1 {
            return Err(ApiError::invalid(format!("expected one Idempotency-Key header, got {key_count}")));
        }
        let key = get_header("idempotency-key");
        if let Some(length) = key.map(<[u8]>::len).filter(|length| !(1..=MAX_KEY_BYTES).contains(length)) {
            return Err(ApiError::invalid(format!(
                "the Idempotency-Key header must have 1 to {MAX_KEY_BYTES} bytes, got {length}"
            )));
        }
        let key = key.or(get_header("x-request-id").filter(|id| id.starts_with(SDK_REQUEST_ID_PREFIX)));
        let retry_count = get_header("x-stainless-retry-count");
        let unmarked_retry_window_ms = get_unmarked_retry_window_ms(parts).filter(|_| key.is_none());
        // Only a request of the same kind of client can be an earlier attempt.
        let client_suffix = if unmarked_retry_window_ms.is_some() { " async" } else { "" };
        Ok(Self(WriteIdentity {
            key_hash: key.map(xxh3_64),
            fingerprint: xxh3_64(format!("{} {}{client_suffix}", parts.method, parts.uri.path()).as_bytes()),
            is_retry: retry_count.is_some_and(|count| count != b"0"),
            arrival_time_ms: SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis()
                as u64,
            max_delay_ms: retry_count
                .map_or(0, |_| IdempotencyLimits::default().retry_window.as_millis() as u64),
            unmarked_retry_window_ms,
        }))
    }
}

/// Below the asynchronous Python SDK, aiohttp repeats a `DELETE` with equal headers if the connection breaks before
/// the read timeout. Returns `None` for every other request.
fn get_unmarked_retry_window_ms(parts: &Parts) -> Option<u64> {
    let get_header = |name| parts.headers.get(name)?.to_str().ok();
    let is_repeatable = parts.method == Method::DELETE
        && get_header("x-stainless-lang")? == "python"
        && get_header("x-stainless-async")?.starts_with("async");
    let read_timeout_seconds =
        get_header("x-stainless-read-timeout").and_then(|text| text.parse().ok()).unwrap_or(f64::INFINITY);
    is_repeatable.then_some(((read_timeout_seconds + SDK_CONNECT_TIMEOUT_SECONDS) * 1000.0) as u64)
}
