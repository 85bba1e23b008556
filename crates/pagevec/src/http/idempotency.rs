//! The request headers that relate the attempts of one write.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use axum::extract::{FromRequestParts, MatchedPath, Request};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method};
use axum::response::{IntoResponse, Response};
use pagevec_node::WriteIdentity;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::principal::Principal;
use super::{ApiError, ApiState, AuditSubject};
use crate::wire::parse_json;

const MAX_KEY_BYTES: usize = 255;
/// The SDK generates such an `X-Request-Id` for one call. Any other can be shared by the requests of a trace.
const SDK_REQUEST_ID_PREFIX: &[u8] = b"tpreq_";

/// Extracts the identity of a write, whose fingerprint covers only the method and the path so far.
#[derive(Clone, Copy)]
pub struct AttemptHeaders {
    identity: WriteIdentity,
    /// Hash of the API key's name, for a request with an idempotency key. Another client that chooses the same
    /// idempotency key must not get the first one's result as its own.
    principal_hash: Option<u64>,
}

impl AttemptHeaders {
    /// Returns the identity of the request with the inflated `body`.
    pub fn identify_write(self, body: &[u8]) -> WriteIdentity {
        let fingerprint = xxh3_64_with_seed(body, self.identity.fingerprint);
        match self.principal_hash {
            Some(hash) => WriteIdentity {
                fingerprint: xxh3_64_with_seed(&hash.to_le_bytes(), fingerprint),
                unscoped_fingerprint: Some(fingerprint),
                ..self.identity
            },
            None => WriteIdentity { fingerprint, ..self.identity },
        }
    }

    /// Parses the JSON body of `request`, and returns it with the identity. An absent body equals `{}`.
    pub async fn parse_request<T: DeserializeOwned + Send + 'static>(
        self,
        state: &ApiState,
        request: Request,
    ) -> Result<(T, Option<WriteIdentity>), ApiError> {
        self.parse_snapshot_request(state, request, |_| None).await
    }

    /// Like [`Self::parse_request`], for a body that can name a snapshot, which its audit records then name too.
    pub async fn parse_snapshot_request<T: DeserializeOwned + Send + 'static>(
        self,
        state: &ApiState,
        request: Request,
        get_snapshot_name: fn(&T) -> Option<String>,
    ) -> Result<(T, Option<WriteIdentity>), ApiError> {
        let audit_subject = AuditSubject::from_request(&request);
        let parse_body = move |bytes: &[u8]| {
            let body = parse_json(if bytes.is_empty() { b"{}" } else { bytes })?;
            if let Some(name) = get_snapshot_name(&body) {
                audit_subject.snapshot.get_or_init(|| name);
            }
            Ok((body, Some(self.identify_write(bytes))))
        };
        Ok(state.read_body(request).await?.parse(parse_body).await?.0)
    }
}

/// The repetition of a step of an import or an export undoes no write.
fn is_job_route(parts: &Parts) -> bool {
    let route = parts.extensions.get::<MatchedPath>().map_or("", MatchedPath::as_str);
    route.split('/').any(|component| matches!(component, "imports" | "exports"))
}

impl FromRequestParts<ApiState> for AttemptHeaders {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &ApiState) -> Result<Self, ApiError> {
        Self::from_parts(parts, state)
    }
}

impl AttemptHeaders {
    fn from_parts(parts: &Parts, state: &ApiState) -> Result<Self, ApiError> {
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
        if key.is_none() && state.requires_idempotency_key && !is_job_route(parts) {
            return Err(ApiError::invalid(
                "the request needs an Idempotency-Key header, because the node runs with --require-idempotency-key",
            ));
        }
        let retry_count = get_header("x-stainless-retry-count");
        let identity = WriteIdentity {
            key_hash: key.map(xxh3_64),
            fingerprint: xxh3_64(format!("{} {}", parts.method, parts.uri.path()).as_bytes()),
            unscoped_fingerprint: None,
            is_retry: retry_count.is_some_and(|count| count != b"0"),
            arrival_time_ms: SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis()
                as u64,
        };
        let principal = parts
            .extensions
            .get::<Arc<Principal>>()
            .filter(|_| key.is_some() && !state.keys.borrow().is_empty());
        Ok(Self {
            identity,
            principal_hash: principal.map(|principal| xxh3_64(principal.get_name().as_bytes())),
        })
    }
}

/// Returns whether the mutating `request` may be the retry of an SDK.
pub(super) fn is_retried_mutation(state: &ApiState, request: &mut Request) -> bool {
    let (parts, body) = std::mem::take(request).into_parts();
    // The transport of the asynchronous Python SDK repeats a `DELETE` by itself, without the mark.
    let may_lack_mark = parts.method == Method::DELETE
        && parts.headers.get("x-stainless-async").is_some_and(|value| value != "false");
    let attempt = AttemptHeaders::from_parts(&parts, state);
    *request = Request::from_parts(parts, body);
    attempt.is_ok_and(|attempt| attempt.identity.is_retry || may_lack_mark)
}

/// Adapts the `response` to a retried mutation. An SDK raises only the error of its last attempt, so that error must not
/// deny the effect of an earlier one, which can also commit later.
pub(super) fn report_failed_retry(response: Response) -> Response {
    match response.extensions().get::<ApiError>() {
        Some(error) if error.is_specific_to_attempt() => error.clone().into_unknown_outcome().into_response(),
        _ => response,
    }
}
