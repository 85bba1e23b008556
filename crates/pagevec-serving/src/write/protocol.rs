//! The call from a commit client to a committer.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{AppliedCounts, WriteIdentity};
use pagevec_cluster::Rpc;
use pagevec_error::{Error, ErrorCode};
use pagevec_index::IdList;
use serde::{Deserialize, Serialize};

use super::idempotency::Repetition;
use super::operation::Operation;
use super::target_resolver::WriteTargets;
use crate::state::Head;

/// Asks a node to commit an operation. Any node can; the elected committer avoids conflicts.
#[derive(Serialize, Deserialize)]
pub struct Commit {
    pub namespace: Arc<str>,
    pub request_id: u64,
    /// A version at and before which no attempt of this request was committed.
    pub base_version: u64,
    /// The commit fails if the head is older than this.
    pub min_version: u64,
    pub operation: Arc<Operation>,
    /// The memory for building the text indexes of a write, by the newest schema that the sender knows.
    pub text_build_bytes: usize,
    pub identity: Option<WriteIdentity>,
    /// How long the sender waits for the reply.
    pub timeout: Duration,
}

impl Rpc for Commit {
    const METHOD: &'static str = "write.commit";
    type Reply = CommitReply;
}

#[derive(Serialize, Deserialize)]
pub enum CommitReply {
    Committed(Committed),
    /// This attempt took no effect, because the client may have sent the write before.
    Repeated(Repetition),
    /// This attempt took no effect, because the head at `version` has dropped receipts newer than the base.
    StaleBase {
        version: u64,
    },
    /// This attempt took no effect, because the job of its log object has ended or the schema has changed.
    StaleUpload,
    /// The outcome is unknown, and a repetition would fail too: the committer panicked, or the store denies its swaps.
    Aborted(Error),
}

/// The result of a committed operation.
#[derive(Serialize, Deserialize)]
pub struct Committed {
    pub version: u64,
    pub(super) matched_count: u32,
    /// `None` if the request omits them, or if only a receipt tells of a commit whose delete filter matched any row.
    pub(super) matched_ids: Option<IdList>,
    /// Set if the write has a patch or a condition, or deletes a row both by its id and by its filter.
    pub(super) applied_counts: Option<AppliedCounts>,
    /// The ids behind `applied_counts`, unless only a receipt tells of the commit.
    pub(super) targets: Option<WriteTargets>,
    /// The head at `version`, for a control operation that was not recognized from its receipt.
    pub head: Option<Arc<Head>>,
}

impl Committed {
    /// Returns the row count if this is the recorded result of a published copy.
    pub fn get_copied_row_count(&self) -> Option<u64> {
        self.applied_counts.map(u64::from)
    }

    /// Returns the id of the job that the operation has opened or resumed.
    pub fn get_job_id(&self) -> u64 {
        self.applied_counts.map_or(self.version, u64::from)
    }

    /// The result as a receipt or an idempotency record has it, which is without ids.
    pub(super) fn from_record(
        version: u64,
        matched_count: u32,
        applied_counts: Option<AppliedCounts>,
    ) -> Self {
        Self {
            version,
            matched_count,
            matched_ids: (matched_count == 0).then(IdList::default),
            applied_counts,
            targets: None,
            head: None,
        }
    }
}

pub fn create_unknown_outcome_error(cause: &Error) -> Error {
    match cause.code {
        ErrorCode::OutcomeUnknown => cause.clone(),
        // The message of `cause` can quote row values, and an unknown outcome is logged.
        ErrorCode::InvalidInput => Error::new(
            ErrorCode::OutcomeUnknown,
            "the write may or may not take effect: one attempt got no reply, and a later one was invalid_input",
        ),
        _ => Error::new(ErrorCode::OutcomeUnknown, format!("the write may or may not take effect: {cause}")),
    }
}
