//! One log line for each request that changes, pins or exports rows. It has no id, value or filter.

use std::sync::{Arc, OnceLock};

use axum::extract::{RawPathParams, Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use pagevec_node::{AUDIT_LOG_TARGET, ErrorCode, WriteOutcome};

use super::extractors::{find_namespace, find_parameter};
use super::{ApiError, Authenticated, Code};

/// The names in the body of an audited request. A handler sets them first, so the line has them without a response too.
#[derive(Default)]
pub struct AuditSubject {
    /// The namespace that a write copies.
    pub source: OnceLock<String>,
    pub snapshot: OnceLock<String>,
}

impl AuditSubject {
    /// Returns the subject that [`audit_request`] logs for `request`.
    pub fn from_request(request: &Request) -> Arc<Self> {
        request.extensions().get().cloned().unwrap_or_default()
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

/// Is logged when it is dropped, so that a client cannot avoid the line by closing its connection.
struct AuditLine<'a> {
    key_name: &'a str,
    operation: &'static str,
    namespace: &'a str,
    /// `None` if the request has had no effect.
    outcome: Option<&'static str>,
    subject: Arc<AuditSubject>,
    details: AuditDetails,
}

impl Drop for AuditLine<'_> {
    fn drop(&mut self) {
        let Self { key_name, operation, namespace, outcome: Some(outcome), subject, details } = &*self else {
            return;
        };
        let [rows_upserted, rows_patched, rows_deleted] =
            [0, 1, 2].map(|index| details.write_counts.map(|counts| counts[index]));
        tracing::info!(
            target: AUDIT_LOG_TARGET, key = key_name, operation, namespace, outcome, index_version = details.version,
            rows_upserted, rows_patched, rows_deleted, row_count = details.row_count, job_id = details.job_id,
            snapshot = details.snapshot.as_ref().or(subject.snapshot.get()), source = subject.source.get(), "audit"
        );
    }
}

/// Middleware that logs the audited requests which succeed, or whose outcome is unknown.
pub async fn audit_request(
    State(operation): State<&'static str>,
    Authenticated(principal): Authenticated,
    parameters: RawPathParams,
    mut request: Request,
    next: Next,
) -> Response {
    let job_id = find_parameter(&parameters, "job_id").and_then(|text| text.parse().ok());
    let snapshot = find_parameter(&parameters, "snapshot").map(str::to_owned);
    let mut line = AuditLine {
        key_name: principal.get_name(),
        operation,
        namespace: find_namespace(&parameters).unwrap_or_default(),
        outcome: Some("unknown"),
        subject: request.extensions_mut().get_or_insert_default::<Arc<AuditSubject>>().clone(),
        details: AuditDetails { job_id, snapshot: snapshot.clone(), ..AuditDetails::default() },
    };
    let mut response = next.run(request).await;
    match response.extensions().get::<ApiError>() {
        None => line.outcome = response.status().is_success().then_some("ok"),
        Some(error) if error.code == Code::Node(ErrorCode::OutcomeUnknown) => {}
        Some(_) => line.outcome = None,
    }
    if let Some(details) = response.extensions_mut().remove::<AuditDetails>() {
        line.details = AuditDetails {
            job_id: details.job_id.or(job_id),
            snapshot: details.snapshot.or(snapshot),
            ..details
        };
    }
    response
}
