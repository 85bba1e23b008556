//! The error type of every node operation, shaped by what the caller should do next.

mod cancellation;

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use serde::{Deserialize, Serialize};

pub use self::cancellation::{CancellationFlag, unwind_if_cancelled};

/// The result of a node operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure with a stable code and a message that names the cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// What the caller should do next.
    pub code: ErrorCode,
    /// The cause, with its parameters and values.
    pub message: String,
}

/// The stable error codes. After any code but `OutcomeUnknown` and `WriteDiscarded`, a write has taken no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request is wrong and must be changed.
    InvalidInput,
    /// The namespace does not exist.
    NamespaceNotFound,
    /// The import or export does not exist, was cancelled or has expired.
    JobNotFound,
    /// The node has no capacity for the request now. Retry later.
    Overloaded,
    /// The unindexed log is full. Retry later.
    WriteBacklog,
    /// The store limits the request rate. Retry later.
    StoreThrottled,
    /// The store failed or did not answer in time. Retry later.
    StoreUnavailable,
    /// Another node failed or did not answer in time. Retry.
    NodeUnreachable,
    /// The request did not finish within its deadline. Retry.
    DeadlineExceeded,
    /// An object of the version being read has been collected. Retry.
    VersionRetired,
    /// The write may or may not take effect. Repeating it can undo a later write to the same id.
    OutcomeUnknown,
    /// Stored bytes failed verification on every attempt.
    CorruptData,
    /// A defect in pagevec.
    Internal,
    /// The head is missing or older than a published version. An operator must restore it.
    HeadLost,
    /// The namespace has no snapshot with that name.
    SnapshotNotFound,
    /// The state of the namespace forbids the request, as a snapshot forbids its deletion.
    Conflict,
    /// The namespace uses a format version or a feature of a later release. An operator must upgrade the node.
    UnsupportedFormat,
    /// The import repeats the content of an earlier one, and could undo a later write. It needs a confirmation.
    RepeatedImport,
    /// The stored parts of the import are not those of the request.
    PartMismatch,
    /// The fleet of the node only reads. The request had no effect, and can succeed after a promotion.
    Standby,
    /// An earlier attempt with the same idempotency key was committed, but a restore has replaced the rows since.
    WriteDiscarded,
}

impl Error {
    /// Creates an error.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    pub fn is_corrupt(&self) -> bool {
        self.code == ErrorCode::CorruptData
    }

    /// Whether an object was missing or damaged. A missing one is lost only if its version was still retained.
    pub fn is_missing_or_corrupt(&self) -> bool {
        matches!(self.code, ErrorCode::VersionRetired | ErrorCode::CorruptData)
    }

    /// Whether the operation took no effect of its own and may succeed later.
    pub fn is_transient(&self) -> bool {
        use ErrorCode::*;
        matches!(
            self.code,
            Overloaded
                | WriteBacklog
                | StoreThrottled
                | StoreUnavailable
                | NodeUnreachable
                | DeadlineExceeded
                | VersionRetired
        )
    }
}

/// Runs `task`, and turns its panic into an error that names `task_name`. A task that others wait for, or that
/// runs once per namespace, must not end without releasing them.
pub async fn catch_panic<T>(task_name: &str, task: impl Future<Output = T>) -> Result<T> {
    let outcome = AssertUnwindSafe(task).catch_unwind().await;
    outcome.map_err(|_| Error::new(ErrorCode::Internal, format!("{task_name} panicked")))
}
