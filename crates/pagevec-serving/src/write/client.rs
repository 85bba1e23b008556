//! Forwards an operation to the committer until its outcome is known.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{AppliedCounts, WriteIdentity};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::WriteRequest;
use pagevec_storage::Environment;
use tokio::time::{Instant, sleep};

use super::idempotency::Repetition;
use super::log_uploader::{LogUpload, LogUploader};
use super::operation::{Control, Operation};
use super::protocol::{Commit, CommitReply, Committed, create_unknown_outcome_error};
use super::repetition::{RepetitionResolver, Resolution};
use super::transfer::CommitSender;
use crate::election::Election;
use crate::namespace::{Namespace, NamespaceRegistry};
use crate::request::WriteOutcome;

const RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_BACKLOG_TIMEOUT: Duration = Duration::from_secs(25);
const BACKLOG_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Commits writes and control operations, each at most once.
pub struct CommitClient {
    pub(crate) sender: Arc<CommitSender>,
    pub(crate) environment: Environment,
    pub(crate) namespaces: Arc<NamespaceRegistry>,
    pub(crate) election: Arc<Election>,
    pub(crate) repetition_resolver: RepetitionResolver,
    pub(crate) uploader: LogUploader,
    pub(crate) timeout: Duration,
    pub(crate) max_filter_delete_count: usize,
}

impl CommitClient {
    /// Commits a write atomically. Of the attempts that `identity` relates, at most one takes effect.
    pub async fn write(
        &self,
        name: &str,
        request: WriteRequest,
        identity: Option<WriteIdentity>,
    ) -> Result<WriteOutcome> {
        self.commit_write(name, request, identity, Duration::ZERO).await
    }

    /// Like [`Self::write`], but repeats the write while a backlog refuses it. The last sixth of the write timeout is
    /// left for the commit.
    pub async fn write_after_backlog(
        &self,
        name: &str,
        request: WriteRequest,
        identity: Option<WriteIdentity>,
    ) -> Result<WriteOutcome> {
        self.commit_write(name, request, identity, MAX_BACKLOG_TIMEOUT.min(self.timeout * 5 / 6)).await
    }

    async fn commit_write(
        &self,
        name: &str,
        request: WriteRequest,
        identity: Option<WriteIdentity>,
        backlog_timeout: Duration,
    ) -> Result<WriteOutcome> {
        let (upserted_count, deleted_count) = (request.upserts.len() as u32, request.deletes.len() as u32);
        // Without a condition, the upserts can exceed `AppliedCounts::MAX_COUNT`.
        let has_upsert_condition = request.conditions.upsert.is_some();
        let committed =
            self.commit_client_operation(name, Operation::Write(request), identity, backlog_timeout).await?;
        let (matched_count, max_count) = (committed.matched_count as usize, self.max_filter_delete_count);
        let counts = committed.applied_counts.unwrap_or(AppliedCounts {
            upserted_count,
            deleted_count,
            ..Default::default()
        });
        Ok(WriteOutcome {
            version: committed.version,
            upserted_count: if has_upsert_condition { counts.upserted_count } else { upserted_count }.into(),
            patched_count: counts.patched_count.into(),
            deleted_count: u64::from(counts.deleted_count) + matched_count.min(max_count) as u64,
            has_remaining_rows: matched_count > max_count || counts.has_remaining_rows,
            targets: committed.targets,
            matched_ids: committed.matched_ids,
        })
    }

    /// Commits a client's `control`. Of the attempts that `identity` relates, at most one takes effect.
    pub async fn commit_keyed_control(
        &self,
        name: &str,
        control: impl Into<Control>,
        identity: Option<WriteIdentity>,
    ) -> Result<Committed> {
        self.commit_client_operation(name, Operation::Control(control.into()), identity, Duration::ZERO).await
    }

    /// Commits a client's `control` of an existing job, unless its preparation has failed. A job id is never reused, so
    /// such a request takes effect at most once without a record, and only a key in `identity` needs one.
    pub async fn commit_job_control(
        &self,
        name: &str,
        control: Result<Control>,
        identity: Option<WriteIdentity>,
    ) -> Result<()> {
        match (control, identity.filter(|identity| identity.key_hash.is_some())) {
            (Ok(control), identity) => self.commit_keyed_control(name, control, identity).await.map(drop),
            (Err(error), Some(identity)) if error.code != ErrorCode::WriteDiscarded => {
                self.find_earlier_result(name, identity).await?.map(drop).ok_or(error)
            }
            (Err(error), _) => Err(error),
        }
    }

    /// Decides the attempt `identity` of a control operation as far as the records do. Returns the first result of its
    /// key, or `None` if the attempt would be executed now.
    pub async fn find_earlier_result(
        &self,
        name: &str,
        identity: WriteIdentity,
    ) -> Result<Option<Committed>> {
        let committed = self
            .commit_client_operation(name, Operation::FindRepetition, Some(identity), Duration::ZERO)
            .await?;
        Ok(Some(committed).filter(|committed| committed.version > 0))
    }

    /// Records the attempt `identity`, which is about to be answered without being executed.
    pub async fn record_attempt(&self, name: &str, identity: WriteIdentity) -> Result<()> {
        let operation = Operation::RecordAttempt { max_executed_version: None };
        self.commit_client_operation(name, operation, Some(identity), Duration::ZERO).await.map(drop)
    }

    async fn commit_client_operation(
        &self,
        name: &str,
        operation: Operation,
        identity: Option<WriteIdentity>,
        backlog_timeout: Duration,
    ) -> Result<Committed> {
        let (namespace, operation) = (self.namespaces.open(name)?, Arc::new(operation));
        let start_time = Instant::now();
        let deadline = start_time + self.timeout;
        // A recording shares the id, so that its receipt keeps a delayed copy of the operation from being executed.
        let request_id = self.environment.draw_u64();
        if let Some(identity) = identity {
            self.environment.label_id(request_id, identity.get_lookup_hash());
        }
        let mut upload = self.uploader.upload_write(&namespace, &operation).await;
        'attempt: loop {
            let mut repetition = match self
                .commit(&namespace, request_id, operation.clone(), &mut upload, identity, deadline)
                .await
            {
                Ok(Ok(committed)) => return Ok(committed),
                Ok(Err(repetition)) => repetition,
                Err(error)
                    if error.code == ErrorCode::WriteBacklog
                        && start_time.elapsed() + BACKLOG_RETRY_DELAY <= backlog_timeout =>
                {
                    sleep(BACKLOG_RETRY_DELAY).await;
                    continue;
                }
                Err(error) => return Err(error),
            };
            let attempt = identity.expect("an operation without an identity is never a repetition");
            loop {
                let Resolution { response, recording } = (self.repetition_resolver)
                    .resolve_repetition(&namespace, &operation, attempt, repetition, deadline)
                    .await;
                let Some(recording) = recording else { return response };
                let outcome = self
                    .commit(&namespace, request_id, Arc::new(recording), &mut None, identity, deadline)
                    .await;
                // Concurrent attempts have been matched with all recorded retries, so this one follows them as a new call.
                if outcome.as_ref().is_err_and(|error| error.code == ErrorCode::Conflict) {
                    continue 'attempt;
                }
                // A success is valid only with its record, which keeps a delayed first attempt from being executed.
                let committed = response?;
                match outcome.map_err(|error| create_unknown_outcome_error(&error))? {
                    Ok(_) => return Ok(committed),
                    Err(newer_repetition) => repetition = newer_repetition,
                }
            }
        }
    }

    /// Commits `control` in a swap of its own.
    pub async fn commit_control(&self, namespace: &Arc<Namespace>, control: Control) -> Result<Committed> {
        let outcome = self
            .commit(
                namespace,
                self.environment.draw_u64(),
                Arc::new(Operation::Control(control)),
                &mut None,
                None,
                Instant::now() + self.timeout,
            )
            .await?;
        Ok(outcome.expect("an operation without an identity is never a repetition"))
    }

    /// Commits `operation` at most once, through as many committers as it takes. While `upload` is set, the attempts send it
    /// in place of `operation`.
    async fn commit(
        &self,
        namespace: &Arc<Namespace>,
        request_id: u64,
        operation: Arc<Operation>,
        upload: &mut Option<LogUpload>,
        identity: Option<WriteIdentity>,
        deadline: Instant,
    ) -> Result<Result<Committed, Repetition>> {
        let mut base_version = namespace.get_newest_head().version;
        // Once an attempt has ended without an outcome, it can still be committed at any time. From then
        // on the base must not advance, and a refusal of a later attempt proves nothing.
        let mut is_undecided = false;
        // The last attempt is usually cut short by the deadline, which tells nothing about the cause.
        let mut reported_error = None;
        // An object that has left the log is garbage, so only calls with the same base may commit it.
        upload.take_if(|upload| upload.may_be_committed);
        loop {
            let sent_operation = upload.as_ref().map_or(&operation, |upload| &upload.operation);
            let text_build_bytes = match &**sent_operation {
                Operation::Write(write) => {
                    write.estimate_text_build_bytes(namespace.get_newest_head().schema.as_ref())
                }
                _ => 0,
            };
            let request = Commit {
                namespace: namespace.name.clone(),
                request_id,
                base_version,
                min_version: namespace.get_min_version(),
                operation: sent_operation.clone(),
                text_build_bytes,
                identity,
                timeout: deadline.saturating_duration_since(Instant::now()),
            };
            // The caller can be dropped during the call.
            upload.iter_mut().for_each(|upload| upload.may_be_committed = true);
            let reply = self.sender.send_commit(&self.election.elect_committer(namespace), request).await;
            let may_be_committed = match &reply {
                Ok(reply) => matches!(reply, CommitReply::Committed(_) | CommitReply::Aborted(_)),
                Err(error) => matches!(error.code, ErrorCode::NodeUnreachable | ErrorCode::OutcomeUnknown),
            };
            upload.iter_mut().for_each(|upload| upload.may_be_committed = is_undecided || may_be_committed);
            let (error, can_retry) = match reply {
                Ok(CommitReply::StaleUpload) => {
                    self.environment.count_event_if(true, "stale log upload");
                    *upload = None;
                    continue;
                }
                Ok(CommitReply::Committed(committed)) => {
                    namespace.observe_published_version(committed.version);
                    return Ok(Ok(committed));
                }
                Ok(CommitReply::Repeated(repetition)) => return Ok(Err(repetition)),
                Ok(CommitReply::Aborted(cause)) => return Err(create_unknown_outcome_error(&cause)),
                Ok(CommitReply::StaleBase { version }) => {
                    let message =
                        format!("version {version} no longer has all receipts since version {base_version}");
                    base_version = version;
                    (Error::new(ErrorCode::Overloaded, message), !is_undecided)
                }
                Err(error) if may_be_committed => {
                    is_undecided = true;
                    (error, true)
                }
                Err(error) => {
                    let can_retry = is_undecided && error.is_transient();
                    (error, can_retry)
                }
            };
            if error.code != ErrorCode::NodeUnreachable {
                reported_error = Some(error.clone());
            }
            if !can_retry || Instant::now() + 2 * RETRY_DELAY >= deadline {
                let error = reported_error.unwrap_or(error);
                return Err(if is_undecided { create_unknown_outcome_error(&error) } else { error });
            }
            sleep(self.environment.add_jitter(RETRY_DELAY)).await;
        }
    }
}
