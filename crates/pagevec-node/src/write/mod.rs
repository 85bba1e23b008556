//! The write path: forwarding an operation to the committer until its outcome is known.

mod committer;
mod delete_guard;
mod group;
mod idempotency;
mod operation;
mod repetition;

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::WriteIdentity;
use pagevec_index::{RowId, WriteRequest};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

pub use self::committer::{CommitQueue, register_commit_handler};
pub use self::idempotency::IdempotencyLimits;
use self::idempotency::Repetition;
pub use self::operation::{Control, IndexChange, Operation};
use crate::cluster::Rpc;
use crate::error::{Error, ErrorCode, Result};
use crate::namespace::Namespace;
use crate::state::Head;
use crate::{Node, WriteOutcome};

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Asks a node to commit an operation. Any node can; the elected committer avoids conflicts.
#[derive(Serialize, Deserialize)]
struct Commit {
    namespace: Arc<str>,
    request_id: u64,
    /// A version at and before which no attempt of this request was committed.
    base_version: u64,
    operation: Arc<Operation>,
    identity: Option<WriteIdentity>,
}

impl Rpc for Commit {
    const METHOD: &'static str = "write.commit";
    type Reply = CommitReply;
}

#[derive(Serialize, Deserialize)]
enum CommitReply {
    Committed(Committed),
    /// This attempt took no effect, because the client may have sent the write before.
    Repeated(Repetition),
    /// This attempt took no effect, because the head at `version` has dropped receipts newer than the base.
    StaleBase {
        version: u64,
    },
    /// The committer panicked, before or after a swap. The request is not repeated, since it may be the cause.
    Aborted(Error),
}

/// The result of a committed operation.
#[derive(Serialize, Deserialize)]
pub struct Committed {
    pub version: u64,
    matched_count: u32,
    /// `None` if only a receipt tells of the commit, and the delete filter matched any row.
    matched_ids: Option<Vec<RowId>>,
    /// The head at `version`, for a control operation that was not recognized from its receipt.
    pub head: Option<Arc<Head>>,
}

impl Committed {
    /// The result as a receipt or an idempotency record has it, which is without ids.
    fn from_record(version: u64, matched_count: u32) -> Self {
        Self { version, matched_count, matched_ids: (matched_count == 0).then(Vec::new), head: None }
    }
}

impl Node {
    /// Commits a write atomically. The first write creates the namespace.
    pub async fn write(self: &Arc<Self>, name: &str, request: WriteRequest) -> Result<WriteOutcome> {
        self.write_with_identity(name, request, None).await
    }

    /// Like [`Self::write`]. Of the attempts that `identity` relates, at most one takes effect.
    pub async fn write_with_identity(
        self: &Arc<Self>,
        name: &str,
        request: WriteRequest,
        identity: Option<WriteIdentity>,
    ) -> Result<WriteOutcome> {
        let (upserted_count, delete_count) = (request.upserts.len() as u64, request.deletes.len() as u64);
        let committed = self.commit_client_operation(name, Operation::Write(request), identity).await?;
        Ok(WriteOutcome {
            version: committed.version,
            upserted_count,
            deleted_count: delete_count + u64::from(committed.matched_count),
            matched_ids: committed.matched_ids,
        })
    }

    /// Deletes a namespace, and returns the version that did it. Its objects are collected later.
    pub async fn delete_namespace(self: &Arc<Self>, name: &str) -> Result<u64> {
        self.delete_namespace_with_identity(name, None).await
    }

    /// Like [`Self::delete_namespace`]. Of the attempts that `identity` relates, at most one takes effect.
    pub async fn delete_namespace_with_identity(
        self: &Arc<Self>,
        name: &str,
        identity: Option<WriteIdentity>,
    ) -> Result<u64> {
        let operation = Operation::Control(Control::DeleteNamespace);
        Ok(self.commit_client_operation(name, operation, identity).await?.version)
    }

    async fn commit_client_operation(
        self: &Arc<Self>,
        name: &str,
        operation: Operation,
        identity: Option<WriteIdentity>,
    ) -> Result<Committed> {
        let (namespace, operation) = (self.namespaces.open(name)?, Arc::new(operation));
        match self.commit(&namespace, operation.clone(), identity).await? {
            Ok(committed) => Ok(committed),
            Err(repetition) => self.resolve_repetition(&namespace, &operation, identity, repetition).await,
        }
    }

    pub(crate) async fn commit_control(
        &self,
        namespace: &Arc<Namespace>,
        control: Control,
    ) -> Result<Committed> {
        let outcome = self.commit(namespace, Arc::new(Operation::Control(control)), None).await?;
        Ok(outcome.expect("an operation without an identity is never a repetition"))
    }

    /// Commits `operation` at most once, through as many committers as it takes.
    async fn commit(
        &self,
        namespace: &Arc<Namespace>,
        operation: Arc<Operation>,
        identity: Option<WriteIdentity>,
    ) -> Result<Result<Committed, Repetition>> {
        let request_id = self.environment.draw_u64();
        let deadline = Instant::now() + self.limits.write_timeout;
        let mut base_version = namespace.get_newest_head().version;
        // Once an attempt has ended without an outcome, it can still be committed at any time. From then
        // on the base must not advance, and a refusal of a later attempt proves nothing.
        let mut is_undecided = false;
        loop {
            let request = Commit {
                namespace: namespace.name.clone(),
                request_id,
                base_version,
                operation: operation.clone(),
                identity,
            };
            let timeout = deadline.saturating_duration_since(Instant::now());
            let (error, can_retry) =
                match self.cluster.call(&self.elect_committer(namespace), request, timeout).await {
                    Ok(CommitReply::Committed(committed)) => return Ok(Ok(committed)),
                    Ok(CommitReply::Repeated(repetition)) => return Ok(Err(repetition)),
                    Ok(CommitReply::Aborted(cause)) => return Err(report_unknown_outcome(&cause)),
                    Ok(CommitReply::StaleBase { version }) => {
                        base_version = version;
                        let message = "later requests have displaced the record of this request's attempts";
                        (Error::new(ErrorCode::Overloaded, message), !is_undecided)
                    }
                    Err(error)
                        if matches!(error.code, ErrorCode::NodeUnreachable | ErrorCode::OutcomeUnknown) =>
                    {
                        is_undecided = true;
                        (error, true)
                    }
                    Err(error) => {
                        let can_retry = is_undecided && error.is_transient();
                        (error, can_retry)
                    }
                };
            if !can_retry || Instant::now() + 2 * RETRY_DELAY >= deadline {
                return Err(if is_undecided { report_unknown_outcome(&error) } else { error });
            }
            sleep(self.environment.add_jitter(RETRY_DELAY)).await;
        }
    }
}

fn report_unknown_outcome(cause: &Error) -> Error {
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
