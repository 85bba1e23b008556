//! Errors, grouped by what the caller should do next.

use pagevec_error::{Error, ErrorCode};

/// A failed store operation. Transient causes have already been retried, except in [`crate::Store::swap`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The object does not exist. A reader should restart on the current version.
    #[error("object {key} does not exist")]
    NotFound { key: String },
    /// The store's rate limit is exhausted. The caller should back off.
    #[error("the object store is throttling requests: {message}")]
    Throttled { message: String },
    /// The store failed or timed out. A write may still take effect later.
    #[error("the object store is unavailable: {message}")]
    Unavailable { message: String },
    /// The bytes failed validation. Another read may succeed.
    #[error("object {key} is corrupt: {message}")]
    Corrupt { key: String, message: String },
    /// The settings, the permissions, the key or the store itself are unsuitable. A retry cannot succeed.
    #[error("invalid object store configuration: {message}")]
    Configuration { message: String },
    /// The object is intact, but uses a format version or a feature of a later release.
    #[error("{message}")]
    UnsupportedFormat { message: String },
    /// The request was not sent, because the [`crate::WriteGate`] is closed.
    #[error(
        "this node belongs to a standby fleet, which only reads: send the request to the active fleet, or repeat it \
         after `pagevec promote`"
    )]
    Standby,
}

impl StoreError {
    /// Returns true for [`StoreError::Corrupt`].
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    /// Returns true if the request was denied, has failed or has timed out, which can affect a single node.
    pub(crate) fn is_access_failure(&self) -> bool {
        matches!(self, Self::Unavailable { .. } | Self::Configuration { .. })
    }

    /// Returns true if the same request may succeed after a delay.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Throttled { .. } | Self::Unavailable { .. })
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        let code = match error {
            StoreError::NotFound { .. } => ErrorCode::VersionRetired,
            StoreError::Throttled { .. } => ErrorCode::StoreThrottled,
            StoreError::Unavailable { .. } | StoreError::Configuration { .. } => ErrorCode::StoreUnavailable,
            StoreError::Corrupt { .. } => ErrorCode::CorruptData,
            StoreError::UnsupportedFormat { .. } => ErrorCode::UnsupportedFormat,
            StoreError::Standby => ErrorCode::Standby,
        };
        Self::new(code, error.to_string())
    }
}
