//! An audited request, and its encodings as a log line and as a record.

use std::borrow::Cow;
use std::net::SocketAddr;
use std::time::{Instant, SystemTime};

use axum::extract::{ConnectInfo, RawPathParams};
use axum::http::{HeaderValue, Method, Uri};
use pagevec_node::{AUDIT_LOG_TARGET, ErrorCode};
use serde::Serialize;

use super::{AuditDetails, AuditPolicy, AuditSubject};
use crate::http::extractors::{find_namespace, find_parameter};
use crate::http::telemetry::{CLIENT_CLOSED_STATUS, RequestId};
use crate::http::{ApiError, Code};

/// Limits each text that a client can choose without a valid key.
const MAX_TEXT_BYTES: usize = 256;
/// Separate from `AUDIT_LOG_TARGET`, which has one entry per request.
const ATTEMPT_TARGET: &str = "pagevec::audit::attempt";

/// The fields of a record, except the bodies.
#[derive(Serialize)]
struct RecordFields<'a> {
    timestamp: String,
    target: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    request_id: Option<Cow<'a, str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    client_address: Option<SocketAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    user: Option<Cow<'a, str>>,
    method: &'a str,
    path: Cow<'a, str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    operation: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    namespace: Option<Cow<'a, str>>,
    outcome: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    status: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<&'static str>,
    duration_ms: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    index_version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_upserted: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_patched: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_deleted: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    row_count: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    job_id: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    snapshot: Option<Cow<'a, str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    source: Option<Cow<'a, str>>,
}

fn truncate_text(text: &(impl AsRef<[u8]> + ?Sized)) -> Cow<'_, str> {
    let bytes = text.as_ref();
    String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_TEXT_BYTES)])
}

/// The request line and the recorded headers.
pub(super) struct RequestSummary {
    pub policy: AuditPolicy,
    pub start_time: Instant,
    pub request_id: Option<RequestId>,
    pub client_address: Option<ConnectInfo<SocketAddr>>,
    pub user: Option<HeaderValue>,
    pub method: Method,
    pub uri: Uri,
    pub parameters: Option<RawPathParams>,
}

/// The end of a request, or the start of a change.
pub(super) struct AuditEvent<'a> {
    pub subject: &'a AuditSubject,
    /// `None` at the start of a change.
    pub status: Option<u16>,
    pub code: Option<Code>,
    pub details: AuditDetails,
}

impl<'a> AuditEvent<'a> {
    pub fn new(subject: &'a AuditSubject, status: Option<u16>) -> Self {
        Self { subject, status, code: None, details: AuditDetails::default() }
    }

    fn get_outcome(&self) -> &'static str {
        match self.status {
            None => "started",
            Some(401 | 403) => "denied",
            Some(CLIENT_CLOSED_STATUS) => "unknown",
            _ if self.code == Some(Code::Node(ErrorCode::OutcomeUnknown)) => "unknown",
            Some(200..300) => "ok",
            _ => "error",
        }
    }

    fn collect_fields(&self) -> RecordFields<'_> {
        let Self { subject, details, .. } = self;
        let request = &subject.request;
        let find_parameter = |name| find_parameter(request.parameters.as_ref()?, name);
        let [rows_upserted, rows_patched, rows_deleted] =
            [0, 1, 2].map(|index| details.write_counts.map(|counts| counts[index]));
        let snapshot = details.snapshot.as_ref().or(subject.snapshot.get()).map(String::as_str);
        RecordFields {
            timestamp: humantime::format_rfc3339_micros(SystemTime::now()).to_string(),
            target: if self.status.is_some() { AUDIT_LOG_TARGET } else { ATTEMPT_TARGET },
            request_id: request.request_id.as_ref().map(|RequestId(id)| truncate_text(id)),
            client_address: request.client_address.map(|ConnectInfo(address)| address),
            key: subject.principal.get().map(|principal| principal.get_name()),
            user: request.user.as_ref().map(truncate_text),
            method: request.method.as_str(),
            path: truncate_text(request.uri.path()),
            operation: request.policy.get_operation(),
            namespace: request.parameters.as_ref().and_then(find_namespace).map(truncate_text),
            outcome: self.get_outcome(),
            status: self.status,
            code: self.code.map(Code::get_name),
            duration_ms: request.start_time.elapsed().as_millis() as u64,
            index_version: details.version,
            rows_upserted,
            rows_patched,
            rows_deleted,
            row_count: details.row_count,
            job_id: details.job_id.or_else(|| find_parameter("job_id")?.parse().ok()),
            snapshot: snapshot.or_else(|| find_parameter("snapshot")).map(truncate_text),
            source: subject.source.get().map(truncate_text),
        }
    }

    /// Logs the line of a request that has had an effect, or may have. The start of a change, and its end without an
    /// effect, have `ATTEMPT_TARGET`.
    pub fn log_line(&self) {
        let subject = self.subject;
        let has_result = matches!(subject.request.policy, AuditPolicy::Change(_) | AuditPolicy::Export(_))
            && subject.admission.get().is_some()
            && matches!(self.get_outcome(), "ok" | "unknown");
        if !has_result && subject.start.get().is_none() {
            return;
        }
        let fields = self.collect_fields();
        macro_rules! log_fields {
            ($target:expr) => {
                tracing::info!(
                    target: $target, key = fields.key, operation = fields.operation,
                    namespace = fields.namespace.as_deref(), outcome = fields.outcome, index_version = fields.index_version,
                    rows_upserted = fields.rows_upserted, rows_patched = fields.rows_patched, rows_deleted = fields.rows_deleted,
                    row_count = fields.row_count, job_id = fields.job_id, snapshot = fields.snapshot.as_deref(),
                    source = fields.source.as_deref(), "audit"
                )
            };
        }
        if has_result { log_fields!(AUDIT_LOG_TARGET) } else { log_fields!(ATTEMPT_TARGET) }
    }

    pub fn encode_record(&self) -> Vec<u8> {
        let bodies = [
            (r#","request":"#, self.subject.query_body.get()),
            (r#","response":"#, self.details.response.as_ref()),
        ];
        let mut line =
            serde_json::to_vec(&self.collect_fields()).expect("the fields are strings and numbers");
        line.pop();
        for (prefix, body) in bodies {
            if let Some(body) = body {
                line.extend_from_slice(prefix.as_bytes());
                line.extend_from_slice(body);
            }
        }
        line.extend_from_slice(b"}\n");
        line
    }

    /// Logs the line, or queues the record and returns its write.
    pub fn emit_event(self) -> Option<impl Future<Output = Result<(), ApiError>> + use<>> {
        let Some(log) = &self.subject.log else {
            self.log_line();
            return None;
        };
        if self.subject.request.policy.get_operation().is_none() && self.get_outcome() != "denied" {
            return None;
        }
        // Refused requests arrive without a bound, and have read and changed nothing.
        if self.subject.admission.get().is_none()
            && (log.check_availability().is_err() || log.is_queue_full())
        {
            metrics::counter!("pagevec_audit_records_dropped_total").increment(1);
            return None;
        }
        Some(log.append_line(&self.encode_record()))
    }
}
