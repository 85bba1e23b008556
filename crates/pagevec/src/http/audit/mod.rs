//! Auditing. Without `--audit-level`, each request that changes, pins or exports rows has a log line. With it, those
//! requests, queries and denials have a record in the [`AuditLog`] instead.

mod destination;
mod event;
mod log;
mod query_body;

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use axum::extract::{RawPathParams, Request};
use axum::http::Method;
use axum::response::{IntoResponse, Response};
use pagevec_node::WriteOutcome;
use serde::Serialize;

use self::event::{AuditEvent, RequestSummary};
use self::log::flush_audit_lines;
pub use self::log::{AuditLevel, AuditLog};
use self::query_body::encode_query_body;
use super::principal::Principal;
use super::telemetry::CLIENT_CLOSED_STATUS;
use super::{ApiError, ApiState, Authorization};

/// Selects the requests of a route that are audited, and names their operation.
#[derive(Clone, Copy, Default)]
pub(super) enum AuditPolicy {
    #[default]
    Denials,
    /// The response has rows, and is withheld until its record is written.
    Read(&'static str),
    /// Also has a line without an audit level.
    Export(&'static str),
    /// Like an export, but no failure of the log withholds the response, because the change is committed by then.
    /// Its start has a record too, which remains if the node is killed before the response.
    Change(&'static str),
}

impl AuditPolicy {
    pub(super) fn get_operation(self) -> Option<&'static str> {
        match self {
            Self::Denials => None,
            Self::Read(operation) | Self::Export(operation) | Self::Change(operation) => Some(operation),
        }
    }
}

/// What is known about a request before its result. The record has it without a response too.
pub struct AuditSubject {
    log: Option<Arc<AuditLog>>,
    request: RequestSummary,
    pub(super) principal: OnceLock<Arc<Principal>>,
    /// Set once the request reaches its handler.
    admission: OnceLock<()>,
    /// Set once the start of a change is recorded.
    start: OnceLock<()>,
    /// The namespace that a write copies.
    pub source: OnceLock<String>,
    pub snapshot: OnceLock<String>,
    query_body: OnceLock<Vec<u8>>,
}

impl AuditSubject {
    /// Returns the subject that [`audit_request`] logs for `request`.
    pub fn from_request(request: &Request) -> Arc<Self> {
        request.extensions().get().cloned().expect("every route with a key has the middleware")
    }

    fn has_log_lines(&self) -> bool {
        self.log.is_none() && matches!(self.request.policy, AuditPolicy::Change(_) | AuditPolicy::Export(_))
    }

    fn includes_level(&self, level: AuditLevel) -> bool {
        self.log.as_ref().is_some_and(|log| log.level >= level)
    }

    /// Records that a change is about to be executed. It must not be executed after an error.
    pub(super) async fn record_start(&self) -> Result<(), ApiError> {
        if !matches!(self.request.policy, AuditPolicy::Change(_)) || self.start.set(()).is_err() {
            return Ok(());
        }
        let event = AuditEvent::new(self, None);
        let Some(log) = &self.log else {
            event.log_line();
            return flush_audit_lines().await;
        };
        log.check_availability()?;
        log.append_with_fallback(event.encode_record()).await
    }

    /// Returns `parser`, extended to record a body that it accepts. Any other body could hold a secret.
    pub fn wrap_parser<T, P: FnOnce(&[u8]) -> Result<T, ApiError>>(
        self: &Arc<Self>,
        parser: P,
    ) -> impl FnOnce(&[u8]) -> Result<T, ApiError> + use<T, P> {
        let subject = self.clone();
        move |bytes| {
            let parsed = parser(bytes)?;
            if subject.includes_level(AuditLevel::Request) {
                subject.query_body.get_or_init(|| encode_query_body(bytes));
            }
            Ok(parsed)
        }
    }

    /// Returns the size of the recorded body.
    pub(super) fn get_memory_bytes(&self) -> usize {
        self.query_body.get().map_or(0, Vec::len)
    }

    /// Returns the JSON of `summary`, if the audit level includes responses.
    pub(super) fn encode_response(&self, summary: &impl Serialize) -> Result<Option<Vec<u8>>, ApiError> {
        let is_included = self.includes_level(AuditLevel::RequestResponse);
        is_included.then(|| serde_json::to_vec(summary).map_err(ApiError::internal)).transpose()
    }
}

/// What only the handler knows about the result of an audited request.
#[derive(Clone, Default)]
pub struct AuditDetails {
    pub version: Option<u64>,
    pub job_id: Option<u64>,
    pub snapshot: Option<String>,
    pub row_count: Option<u64>,
    /// The upserted, patched and deleted rows of a write.
    pub write_counts: Option<[u64; 3]>,
    /// From [`AuditSubject::encode_response`].
    pub response: Option<Vec<u8>>,
}

impl AuditDetails {
    pub fn from_version(version: u64) -> Self {
        Self { version: Some(version), ..Self::default() }
    }

    pub fn from_row_count(row_count: usize) -> Self {
        Self { row_count: Some(row_count as u64), ..Self::default() }
    }

    pub fn from_write(outcome: &WriteOutcome) -> Self {
        let write_counts = Some([outcome.upserted_count, outcome.patched_count, outcome.deleted_count]);
        Self { write_counts, ..Self::from_version(outcome.version) }
    }

    /// Passes the details to [`audit_request`] with `response`.
    pub fn attach_to(self, response: impl IntoResponse) -> Response {
        (axum::Extension(self), response).into_response()
    }
}

/// Passes `request` to `serve_request`, and records its outcome.
pub(super) async fn audit_request<F: Future<Output = Response>>(
    state: &ApiState,
    policy: AuditPolicy,
    parameters: Option<RawPathParams>,
    mut request: Request,
    serve_request: impl FnOnce(Request) -> F,
) -> Response {
    let summary = RequestSummary {
        policy,
        start_time: Instant::now(),
        request_id: request.extensions().get().cloned(),
        client_address: request.extensions().get().copied(),
        user: request.headers().get("x-forwarded-user").cloned(),
        method: request.method().clone(),
        uri: request.uri().clone(),
        parameters,
    };
    let subject = Arc::new(AuditSubject {
        log: state.audit_log.clone(),
        request: summary,
        principal: OnceLock::new(),
        admission: OnceLock::new(),
        start: OnceLock::new(),
        source: OnceLock::new(),
        snapshot: OnceLock::new(),
        query_body: OnceLock::new(),
    });
    request.extensions_mut().insert(subject.clone());
    // A client cannot avoid the record by closing its connection.
    let event = AuditEvent::new(&subject, Some(CLIENT_CLOSED_STATUS));
    let event = scopeguard::guard(event, |event| drop(event.emit_event()));
    let mut response = serve_request(request).await;
    let event = AuditEvent {
        status: Some(response.status().as_u16()),
        code: response.extensions().get::<ApiError>().map(|error| error.code),
        details: response.extensions_mut().remove().unwrap_or_default(),
        ..scopeguard::ScopeGuard::into_inner(event)
    };
    let result = match event.emit_event() {
        Some(write) => write.await,
        None if subject.has_log_lines() => flush_audit_lines().await,
        None => Ok(()),
    };
    match result {
        Err(error) if response.status().is_success() && !matches!(policy, AuditPolicy::Change(_)) => {
            error.into_response()
        }
        _ => response,
    }
}

/// The last check of an audited route. It refuses the request while the audit log is unavailable.
pub(super) async fn admit_audited_request(state: &ApiState, request: &mut Request) -> Result<(), ApiError> {
    if let Some(log) = &state.audit_log {
        log.wait_for_capacity().await?;
    } else if AuditSubject::from_request(request).has_log_lines() {
        flush_audit_lines().await?;
    }
    AuditSubject::from_request(request).admission.get_or_init(|| ());
    // The other audited methods have a body, after which their operation begins.
    if matches!(*request.method(), Method::GET | Method::HEAD | Method::DELETE) {
        Authorization::from_request(request)?.begin_operation().await?;
    }
    Ok(())
}
