//! The response to an attempt that the committer has recognized as a possible repetition, and has not committed.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{IdempotencyRecord, WriteIdentity};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Attributes, Filter, Patch, RowId, SelectMode, WriteRequest};
use pagevec_storage::{Environment, Priority, Store};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout};

use super::idempotency::{EqualRequests, Repetition};
use super::operation::Operation;
use super::protocol::{Committed, create_unknown_outcome_error};
use super::target_resolver::{TargetResolver, WriteTargets};
use crate::artifacts::Artifacts;
use crate::head::HeadReader;
use crate::memory_pool::MemoryClass;
use crate::namespace::Namespace;
use crate::packing::pack_by_bytes;
use crate::patterns::compile_write_patterns;
use crate::query::{QueryService, ReadSet, read_current_rows};
use crate::state::{Head, JobKind, create_discarded_write_error};
use crate::versions::{LoadedVersion, VersionCache};

/// These bound the matches and the row records that one comparison holds in memory.
const MAX_SELECTED_ID_COUNT: usize = 32_768;
const MAX_COMPARED_BATCH_BYTES: u64 = 2 << 20;

/// The decision on a repeated attempt.
pub(super) struct Resolution {
    pub response: Result<Committed>,
    /// The [`Operation::RecordAttempt`] to commit before the response.
    pub recording: Option<Operation>,
}

fn create_ambiguous_attempt_error() -> Error {
    Error::new(
        ErrorCode::OutcomeUnknown,
        "this attempt was not applied, because it could undo a later write or repeat its own effect: an equal \
         request has been committed. Without an Idempotency-Key header, it is unknown whether that request was \
         another attempt of this call. To apply it regardless, send it with a new Idempotency-Key",
    )
}

fn repeat_keyed_result(identity: WriteIdentity, record: IdempotencyRecord) -> Result<Committed> {
    if identity.fingerprint == record.fingerprint || identity.unscoped_fingerprint == Some(record.fingerprint)
    {
        // Of all keyed requests, only a release records its refusal.
        if record.was_skipped {
            let message = "a release with this Idempotency-Key has found no snapshot";
            return Err(Error::new(ErrorCode::SnapshotNotFound, message));
        }
        return Ok(Committed::from_record(record.version, record.matched_count, record.applied_counts));
    }
    let message = format!(
        "the Idempotency-Key belongs to a different request, committed at version {}; use a new key for each \
         write, and the same body and API key name for each of its attempts",
        record.version
    );
    Err(Error::new(ErrorCode::InvalidInput, message))
}

/// Decides whether a repeated attempt succeeds.
pub struct RepetitionResolver {
    pub store: Store,
    pub environment: Environment,
    pub head_reader: Arc<HeadReader>,
    pub version_cache: Arc<VersionCache>,
    pub query_service: Arc<QueryService>,
    pub target_resolver: Arc<TargetResolver>,
    pub retry_window: Duration,
}

impl RepetitionResolver {
    pub(super) async fn resolve_repetition(
        &self,
        namespace: &Arc<Namespace>,
        operation: &Operation,
        identity: WriteIdentity,
        repetition: Repetition,
        deadline: Instant,
    ) -> Resolution {
        let response = match repetition {
            Repetition::Keyed(record) => repeat_keyed_result(identity, record),
            Repetition::Ambiguous(requests) => {
                return self
                    .resolve_ambiguous_attempt(namespace, operation, identity.is_retry, requests, deadline)
                    .await;
            }
            Repetition::Discarded(record) => {
                repeat_keyed_result(identity, record).and(Err(create_discarded_write_error(record.version)))
            }
            Repetition::MissingKeys { remaining_seconds } => {
                let message = format!(
                    "this attempt was not applied, and an earlier one may have taken effect: recover-head has found \
                     the records of some Idempotency-Key values missing. Send a new write without a key, or wait \
                     {remaining_seconds} s until they have expired"
                );
                Err(Error::new(ErrorCode::OutcomeUnknown, message))
            }
            Repetition::Evicted => {
                let message = format!(
                    "this retry was not applied, and an earlier attempt may have taken effect: after an upgrade or \
                     many writes, idempotency records of the last {:?} are missing",
                    self.retry_window
                );
                Err(Error::new(ErrorCode::OutcomeUnknown, message))
            }
        };
        Resolution { response, recording: None }
    }

    /// The attempt belongs to the call of one of `requests`, or to a new call. Success is correct in both cases only
    /// if executing it now would change nothing. A retry's client also relies on the counts, so they too must be
    /// equal in both cases. Nobody waits for the response to a first attempt that follows its retry.
    async fn resolve_ambiguous_attempt(
        &self,
        namespace: &Arc<Namespace>,
        operation: &Operation,
        is_retry: bool,
        requests: EqualRequests,
        deadline: Instant,
    ) -> Resolution {
        // The record must be committed by the deadline too.
        let comparison_timeout = deadline.saturating_duration_since(Instant::now()) * 2 / 3;
        let comparison = self.evaluate_redundant_write(namespace, operation, requests.version);
        let response = (timeout(comparison_timeout, comparison).await.unwrap_or(Ok(None)))
            .map_err(|error| create_unknown_outcome_error(&error))
            .and_then(|committed| committed.ok_or_else(create_ambiguous_attempt_error));
        let create_recording = |max_executed_version| Some(Operation::RecordAttempt { max_executed_version });
        let has_fixed_counts =
            matches!(operation, Operation::Write(write) if !write.has_filter() && !write.depends_on_rows());
        let recording = match (&response, is_retry) {
            // The first attempt can be executed until the record is committed, and so after the reported version.
            (Ok(committed), true)
                if has_fixed_counts
                    || requests.common_counts
                        == Some((committed.matched_count, committed.applied_counts)) =>
            {
                create_recording(Some(requests.version))
            }
            (Ok(_), true) => {
                return Resolution { response: Err(create_ambiguous_attempt_error()), recording: None };
            }
            // If this is a new call, the delayed attempt may now be executed in its place: its outcome is unknown.
            (Err(_), false) => create_recording(None),
            (Ok(_), false) | (Err(_), true) => None,
        };
        Resolution { response, recording }
    }

    /// Returns the result of `operation` at the current version, if it is a write that would change nothing. An
    /// equal write was committed at `executed_version`.
    async fn evaluate_redundant_write(
        &self,
        namespace: &Arc<Namespace>,
        operation: &Operation,
        executed_version: u64,
    ) -> Result<Option<Committed>> {
        let Operation::Write(request) = operation else { return Ok(None) };
        let head = self.query_service.run_read(|| self.head_reader.confirm_durable_head(namespace)).await?;
        if head.schema.is_none() || has_import_after(&head, executed_version) {
            return Ok(None);
        }
        let snapshot = self.version_cache.load_version(namespace, head.clone()).await?;
        let memory = self.query_service.memory_pool.create_reservation(MemoryClass::Commit);
        let (request, _memory) = compile_write_patterns(&self.environment, request, memory).await?;
        let operation = Operation::Write(request);
        let targets = self
            .target_resolver
            .resolve_targets(namespace, &head, &operation, &Default::default(), None)
            .await?
            .targets;
        let applied_counts = targets.as_ref().map(WriteTargets::count_rows);
        let Operation::Write(mut request) = operation else { unreachable!("the operation is a write") };
        let schema = snapshot.get_schema().clone();
        let conform = move || (request.conform(Some(&schema)).as_ref() == Ok(&schema)).then_some(request);
        let Some(request) = self.environment.compute(conform).await else { return Ok(None) };
        let matched_count = match &request.delete_filter {
            Some(filter) => self.count_rows(namespace, &snapshot, filter.clone()).await?,
            None => 0,
        };
        // The upserts can restore the matched rows, but `targets` assumes that there are none.
        let max_matched_count = if targets.is_some() { 0 } else { request.upserts.len() as u64 };
        let is_applied = matched_count <= max_matched_count
            && matched_count <= self.target_resolver.limits.max_filter_delete_count as u64
            && self.is_write_applied(namespace, &snapshot, request, targets).await?;
        Ok(is_applied.then(|| Committed::from_record(head.version, matched_count as u32, applied_counts)))
    }

    async fn count_rows(
        &self,
        namespace: &Namespace,
        snapshot: &LoadedVersion,
        filter: Filter,
    ) -> Result<u64> {
        Ok(self
            .query_service
            .select_conformed_rows(namespace, snapshot, Some(filter), SelectMode::Count)
            .await?
            .count)
    }

    /// Returns whether the conformed `request` would leave every row of `snapshot` unchanged.
    async fn is_write_applied(
        &self,
        namespace: &Namespace,
        snapshot: &LoadedVersion,
        mut request: WriteRequest,
        targets: Option<WriteTargets>,
    ) -> Result<bool> {
        if let Some(targets) = targets {
            targets.restrict_request(&mut request);
            let row_patches = Vec::from_iter(request.patches.iter().map(|(id, patch)| (id, patch)));
            let mut filter_patches = Vec::new();
            if let Some(by_filter) = &request.filter_patch {
                filter_patches
                    .extend(targets.filter_patched_ids.get_ids().iter().map(|id| (id, &by_filter.patch)));
            }
            let has_changes = |patch: &&Patch, _: &[f32], attributes: &Attributes| {
                patch.list_changes().all(|(name, value)| attributes.get(name) == value)
            };
            for patches in [row_patches, filter_patches] {
                if !self.compare_rows(namespace, snapshot, &patches, has_changes).await? {
                    return Ok(false);
                }
            }
        }
        let WriteRequest { upserts, deletes, delete_filter, .. } = request;
        if !deletes.is_empty() || delete_filter.is_some() {
            let deleted = Filter::Or(delete_filter.into_iter().chain([Filter::id_in(deletes)]).collect());
            let filter = Filter::And(vec![deleted, !Filter::id_in(upserts.ids.clone())]);
            if self.count_rows(namespace, snapshot, filter).await? > 0 {
                return Ok(false);
            }
        }
        let is_equal = |&index: &usize, vector: &[f32], attributes: &Attributes| {
            let mut components = vector.iter().zip(upserts.get_vector(index));
            components.all(|(actual, expected)| actual.to_bits() == expected.to_bits())
                && *attributes == upserts.attributes[index]
        };
        self.compare_rows(namespace, snapshot, &Vec::from_iter(upserts.ids.iter().zip(0..)), is_equal).await
    }

    /// Returns whether each of the distinct ids in `expectations` has a live row whose vector and attributes
    /// `is_expected` accepts.
    async fn compare_rows<T>(
        &self,
        namespace: &Namespace,
        snapshot: &LoadedVersion,
        expectations: &[(&RowId, T)],
        is_expected: impl Fn(&T, &[f32], &Attributes) -> bool,
    ) -> Result<bool> {
        for chunk in expectations.chunks(MAX_SELECTED_ID_COUNT) {
            let expected_by_id = FxHashMap::from_iter(chunk.iter().map(|(id, expected)| (*id, expected)));
            let filter = Some(Filter::id_in(chunk.iter().map(|&(id, _)| id.clone()).collect()));
            let service = &self.query_service;
            let matches = service
                .select_conformed_rows(namespace, snapshot, filter, SelectMode::Positions)
                .await?
                .matches;
            if matches.len() < chunk.len() {
                return Ok(false);
            }
            for batch in pack_by_bytes(matches, MAX_COMPARED_BATCH_BYTES, |found| found.record.length) {
                let reads = ReadSet::new(Artifacts::new(&self.store, &namespace.name, Priority::Query));
                let mut rows = read_current_rows(&service.segment_client, snapshot, &reads, &batch).await?;
                for (index, attributes) in std::mem::take(&mut rows.attributes).into_iter().enumerate() {
                    let id = &rows.ids[index];
                    let expected = expected_by_id.get(id);
                    if !expected
                        .is_some_and(|expected| is_expected(expected, rows.get_vector(index), &attributes))
                    {
                        return Ok(false);
                    }
                }
            }
        }
        Ok(true)
    }
}

/// Returns whether an unpublished import will replace rows that were written at `version`.
fn has_import_after(head: &Head, version: u64) -> bool {
    head.jobs.iter().any(|job| match &job.kind {
        JobKind::Import(import) => import.commit.as_ref().is_some_and(|commit| commit.version > version),
        _ => false,
    })
}
