//! The error response, and the stable codes that it carries.

use std::fmt::Display;

use axum::Json;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use pagevec_index::InvalidInput;
use pagevec_node::ErrorCode;

/// Messages can quote the client's input, so they are cut to this length.
const MAX_MESSAGE_BYTES: usize = 1024;

/// The `code` of an error response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    /// A failure that the node reports, or its equivalent in the HTTP layer.
    Node(ErrorCode),
    MalformedJson,
    WrongJsonType,
    Unsupported,
    Unauthorized,
    Forbidden,
    RouteNotFound,
    MethodNotAllowed,
    RequestTimeout,
    BodyTooLarge,
    NotReady,
    AuditUnavailable,
}

impl Code {
    fn get_name_and_status(self) -> (&'static str, StatusCode) {
        match self {
            Self::MalformedJson => ("malformed_json", StatusCode::BAD_REQUEST),
            Self::WrongJsonType => ("wrong_json_type", StatusCode::UNPROCESSABLE_ENTITY),
            Self::Unsupported => ("unsupported", StatusCode::BAD_REQUEST),
            Self::Unauthorized => ("unauthorized", StatusCode::UNAUTHORIZED),
            Self::Forbidden => ("forbidden", StatusCode::FORBIDDEN),
            Self::RouteNotFound => ("route_not_found", StatusCode::NOT_FOUND),
            Self::MethodNotAllowed => ("method_not_allowed", StatusCode::METHOD_NOT_ALLOWED),
            Self::RequestTimeout => ("request_timeout", StatusCode::REQUEST_TIMEOUT),
            Self::BodyTooLarge => ("body_too_large", StatusCode::PAYLOAD_TOO_LARGE),
            Self::NotReady => ("not_ready", StatusCode::SERVICE_UNAVAILABLE),
            Self::AuditUnavailable => ("audit_unavailable", StatusCode::SERVICE_UNAVAILABLE),
            Self::Node(code) => match code {
                ErrorCode::InvalidInput => ("invalid_input", StatusCode::BAD_REQUEST),
                ErrorCode::NamespaceNotFound => ("namespace_not_found", StatusCode::NOT_FOUND),
                ErrorCode::JobNotFound => ("job_not_found", StatusCode::NOT_FOUND),
                ErrorCode::SnapshotNotFound => ("snapshot_not_found", StatusCode::NOT_FOUND),
                ErrorCode::Conflict => ("conflict", StatusCode::CONFLICT),
                ErrorCode::RepeatedImport => ("repeated_import", StatusCode::CONFLICT),
                ErrorCode::WriteDiscarded => ("write_discarded", StatusCode::CONFLICT),
                ErrorCode::PartMismatch => ("part_mismatch", StatusCode::BAD_REQUEST),
                ErrorCode::Overloaded => ("overloaded", StatusCode::TOO_MANY_REQUESTS),
                ErrorCode::WriteBacklog => ("write_backlog", StatusCode::TOO_MANY_REQUESTS),
                ErrorCode::StoreThrottled => ("store_throttled", StatusCode::SERVICE_UNAVAILABLE),
                ErrorCode::StoreUnavailable => ("store_unavailable", StatusCode::SERVICE_UNAVAILABLE),
                ErrorCode::NodeUnreachable => ("node_unreachable", StatusCode::SERVICE_UNAVAILABLE),
                ErrorCode::DeadlineExceeded => ("deadline_exceeded", StatusCode::SERVICE_UNAVAILABLE),
                ErrorCode::VersionRetired => ("version_retired", StatusCode::SERVICE_UNAVAILABLE),
                ErrorCode::HeadLost => ("head_lost", StatusCode::SERVICE_UNAVAILABLE),
                ErrorCode::UnsupportedFormat => ("unsupported_format", StatusCode::SERVICE_UNAVAILABLE),
                ErrorCode::Standby => ("standby", StatusCode::SERVICE_UNAVAILABLE),
                // Not 502 to 504, which proxies repeat.
                ErrorCode::OutcomeUnknown => ("outcome_unknown", StatusCode::INTERNAL_SERVER_ERROR),
                ErrorCode::CorruptData => ("corrupt_data", StatusCode::INTERNAL_SERVER_ERROR),
                ErrorCode::Internal => ("internal", StatusCode::INTERNAL_SERVER_ERROR),
            },
        }
    }

    /// Returns the text of the `code` field.
    pub fn get_name(self) -> &'static str {
        self.get_name_and_status().0
    }
}

/// A failed request. Its response is `{"status": "error", "code": ..., "error": ...}`.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: Code,
    pub message: String,
    status: StatusCode,
    /// Whether the cause can be the stored state or the connection, although the status blames the request.
    depends_on_state: bool,
}

impl ApiError {
    /// Creates an error.
    pub fn new(code: Code, message: impl Display) -> Self {
        let mut message = message.to_string();
        if message.len() > MAX_MESSAGE_BYTES {
            message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
            message.push_str("...");
        }
        Self { code, message, status: code.get_name_and_status().1, depends_on_state: false }
    }

    /// Marks the error as one that the bytes and the credentials of the request do not determine.
    pub fn restrict_to_attempt(self) -> Self {
        Self { depends_on_state: true, ..self }
    }

    /// Returns whether the error denies an effect that another attempt with the same bytes and credentials can have.
    pub fn is_specific_to_attempt(&self) -> bool {
        self.code != Code::Node(ErrorCode::OutcomeUnknown)
            && (self.depends_on_state || matches!(self.status.as_u16(), 408 | 429 | 500..))
    }

    /// Reports the failure of a write that may have been committed all the same. The status stays, so that a client
    /// retries as it would have.
    pub fn into_unknown_outcome(self) -> Self {
        let (code, cause) = (self.code.get_name(), &self.message);
        let message =
            format!("an earlier attempt may have taken effect, and this one failed with {code}: {cause}");
        Self { status: self.status, ..Self::new(Code::Node(ErrorCode::OutcomeUnknown), message) }
    }

    /// Creates the error for a request whose values are wrong.
    pub fn invalid(message: impl Display) -> Self {
        Self::new(Code::Node(ErrorCode::InvalidInput), message)
    }

    /// Creates the error for a request that uses a feature which pagevec lacks.
    pub fn unsupported(message: impl Display) -> Self {
        Self::new(Code::Unsupported, message)
    }

    /// Creates the error for a defect in pagevec.
    pub fn internal(message: impl Display) -> Self {
        Self::new(Code::Node(ErrorCode::Internal), message)
    }
}

impl From<pagevec_node::Error> for ApiError {
    fn from(error: pagevec_node::Error) -> Self {
        Self::new(Code::Node(error.code), error.message).restrict_to_attempt()
    }
}

impl From<InvalidInput> for ApiError {
    fn from(error: InvalidInput) -> Self {
        Self::invalid(error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let (name, status) = (self.code.get_name(), self.status);
        let body = serde_json::json!({"status": "error", "code": name, "error": self.message});
        let mut response = (status, Json(body)).into_response();
        let headers = response.headers_mut();
        match status {
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                headers.insert(RETRY_AFTER, HeaderValue::from_static("1"))
            }
            StatusCode::UNAUTHORIZED => headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer")),
            // The SDKs repeat 409 and every 5xx unless told otherwise, and a repeated write can undo a later one.
            StatusCode::CONFLICT | StatusCode::INTERNAL_SERVER_ERROR => {
                headers.insert("x-should-retry", HeaderValue::from_static("false"))
            }
            _ => None,
        };
        response.extensions_mut().insert(self);
        response
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unknown_outcome_forbids_retries_and_a_refusal_invites_them() {
        let unknown = ApiError::new(Code::Node(ErrorCode::OutcomeUnknown), "").into_response();
        assert_eq!(unknown.status(), 500);
        assert_eq!(unknown.headers()["x-should-retry"], "false");
        assert!(!unknown.headers().contains_key(RETRY_AFTER));
        for code in [ErrorCode::Overloaded, ErrorCode::WriteBacklog, ErrorCode::StoreThrottled] {
            assert_eq!(ApiError::new(Code::Node(code), "").into_response().headers()[RETRY_AFTER], "1");
        }
    }
}
