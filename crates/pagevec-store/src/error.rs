//! S3 error responses.

use hyper::StatusCode;
use serde::{Deserialize, Serialize};

pub(crate) type Result<T, E = S3Error> = std::result::Result<T, E>;

/// The variant names are S3's wire codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ErrorCode {
    AccessDenied,
    ConditionalRequestConflict,
    EntityTooSmall,
    ExpiredToken,
    IncompleteBody,
    InternalError,
    InvalidArgument,
    InvalidPart,
    InvalidPartOrder,
    InvalidRange,
    InvalidRequest,
    MalformedXML,
    NoSuchBucket,
    NoSuchKey,
    NoSuchUpload,
    NotImplemented,
    PreconditionFailed,
    ServiceUnavailable,
    SlowDown,
}

impl ErrorCode {
    pub(crate) fn get_status(self) -> StatusCode {
        match self {
            Self::EntityTooSmall
            | Self::ExpiredToken
            | Self::IncompleteBody
            | Self::InvalidArgument
            | Self::InvalidPart
            | Self::InvalidPartOrder
            | Self::InvalidRequest
            | Self::MalformedXML => StatusCode::BAD_REQUEST,
            Self::AccessDenied => StatusCode::FORBIDDEN,
            Self::NoSuchBucket | Self::NoSuchKey | Self::NoSuchUpload => StatusCode::NOT_FOUND,
            Self::ConditionalRequestConflict => StatusCode::CONFLICT,
            Self::PreconditionFailed => StatusCode::PRECONDITION_FAILED,
            Self::InvalidRange => StatusCode::RANGE_NOT_SATISFIABLE,
            Self::InternalError => StatusCode::INTERNAL_SERVER_ERROR,
            Self::NotImplemented => StatusCode::NOT_IMPLEMENTED,
            Self::ServiceUnavailable | Self::SlowDown => StatusCode::SERVICE_UNAVAILABLE,
        }
    }

    pub(crate) fn with_message(self, message: impl ToString) -> S3Error {
        S3Error { code: self, message: message.to_string() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename = "Error", rename_all = "PascalCase")]
pub(crate) struct S3Error {
    pub code: ErrorCode,
    pub message: String,
}

impl S3Error {
    pub(crate) fn no_such_key(key: &str) -> Self {
        ErrorCode::NoSuchKey.with_message(format!("key {key} does not exist"))
    }
}

impl From<std::io::Error> for S3Error {
    fn from(error: std::io::Error) -> Self {
        ErrorCode::InternalError.with_message(format!("disk I/O failed: {error}"))
    }
}

impl From<tokio::task::JoinError> for S3Error {
    fn from(error: tokio::task::JoinError) -> Self {
        ErrorCode::InternalError.with_message(error)
    }
}

impl From<hyper::http::Error> for S3Error {
    fn from(error: hyper::http::Error) -> Self {
        ErrorCode::InternalError.with_message(error)
    }
}
