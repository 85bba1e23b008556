//! Group commit: one log object and one new version of the head for all waiting writes.
//!
//! The committer holds no lease. If another node swaps first, or the outcome of a swap is unknown, it
//! reads the head, answers the requests whose receipts are there, and proposes the rest again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join3;
use pagevec_catalog::{
    IdempotencyRecord, Receipt, WriteIdentity, make_artifact_id, update_head_history, write_pinned_head,
};
use pagevec_cluster::{Cluster, Health};
use pagevec_error::{Error, ErrorCode, Result, catch_panic};
use pagevec_storage::{Environment, Priority, Store};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::copy_jobs::{CopyChecker, create_result_record};
use super::delete_matcher::DeleteMatcher;
use super::evaluation::{Evaluation, Exclusion, evaluate_operations};
use super::group::{Group, Proposal};
use super::idempotency::{IdempotencyStore, Repetition};
use super::import_receipts::ReceiptUpdate;
use super::import_reconciler::ImportReconciler;
use super::log_encoder::LogEncoder;
use super::log_uploader::find_bulk_write;
use super::operation::{Control, Operation};
use super::protocol::{Commit, CommitReply, Committed};
use super::queue::{
    DrainEstimator, Pending, WRITE_COPY_COUNT, WriteSize, reserve_commit_memory, sort_requests, take_group,
};
use super::retention::RetentionChange;
use super::target_resolver::TargetResolver;
use super::transfer::{AdmittedWrite, TrackedBase, WriteLeases, advance_tracked_bases};
use crate::artifacts::Artifacts;
use crate::head::{HeadReader, observe_stored_head};
use crate::indexer_notifier::{IndexerNotifier, find_job_holder};
use crate::limits::Limits;
use crate::memory_pool::{MemoryClass, MemoryPool, MemoryReservation};
use crate::namespace::{Namespace, NamespaceRegistry};
use crate::namespace_listing::spawn_tombstone_update;
use crate::patterns::compile_write_patterns;
use crate::state::{Head, StoredHead, list_committed_imports};

/// The memory of a request beside its rows.
const REQUEST_OVERHEAD_BYTES: usize = 16 << 10;
const MAX_ATTEMPT_COUNT: u32 = 8;
const CONFLICT_DELAY: Duration = Duration::from_millis(25);
/// Each log entry beyond half of their limit adds this to the interval between the swaps of writes. By default that
/// reaches 1 s, and the second half lasts for three minutes.
const PACING_DELAY_PER_ENTRY: Duration = Duration::from_micros(2500);

/// The committer's state for one namespace.
#[derive(Default)]
struct CommitQueue {
    /// The requests that wait for a swap. `None` while no committer task runs.
    arrivals: Mutex<Option<VecDeque<Pending>>>,
    arrival_count: AtomicU64,
}

/// Turns the queued requests of each namespace into swaps.
pub struct Committer {
    pub cluster: Arc<Cluster>,
    pub store: Store,
    pub environment: Environment,
    pub namespaces: Arc<NamespaceRegistry>,
    pub head_reader: Arc<HeadReader>,
    pub indexer_notifier: Arc<IndexerNotifier>,
    pub segment_cache: Arc<crate::segments::SegmentCache>,
    pub delete_matcher: DeleteMatcher,
    pub copy_checker: CopyChecker,
    pub target_resolver: Arc<TargetResolver>,
    pub import_reconciler: ImportReconciler,
    pub idempotency_store: IdempotencyStore,
    pub memory_pool: Arc<MemoryPool>,
    pub limits: Limits,
}

impl Committer {
    pub fn register_handler(self: &Arc<Self>) {
        self.cluster.register_method(self, Self::handle_commit);
        self.cluster.register_method(self, Self::handle_announcement);
        self.cluster.register_method(self, Self::handle_lease_request);
        self.cluster.register_method(self, Self::handle_lease_renewal);
    }

    async fn handle_commit(self: Arc<Self>, request: Commit) -> Result<CommitReply> {
        let deadline = Instant::now() + request.timeout;
        let namespace = self.namespaces.open(&request.namespace)?;
        namespace.observe_published_version(request.min_version);
        if let (Operation::FindRepetition, Some(identity)) = (&*request.operation, request.identity) {
            let stored = self.head_reader.read_stored_head(&namespace).await?;
            let repetition = self.find_repetition(&namespace, &stored, &request.operation, identity).await?;
            return Ok(repetition
                .map_or(CommitReply::Committed(Committed::from_record(0, 0, None)), CommitReply::Repeated));
        }
        let (base, memory) = match &*request.operation {
            Operation::Write(write) => {
                let Commit { request_id, base_version, text_build_bytes, .. } = request;
                let admission = match namespace.get_state::<WriteLeases>().take_lease(request_id) {
                    Some(admitted) => Ok(admitted),
                    None => {
                        let size = WriteSize { memory_bytes: write.get_memory_bytes(), text_build_bytes };
                        self.admit_write(&namespace, request_id, base_version, size).await?
                    }
                };
                match admission {
                    Ok(AdmittedWrite { base, memory }) => (Some(base), memory),
                    Err(reply) => return Ok(*reply),
                }
            }
            // Indexing must be able to publish while writes fill the pool.
            _ => (None, self.memory_pool.create_reservation(MemoryClass::Commit)),
        };
        self.queue_request(namespace, request, base, memory, deadline).await
    }

    pub(super) async fn reserve_write_memory(&self, size: WriteSize) -> Result<MemoryReservation> {
        let byte_count = REQUEST_OVERHEAD_BYTES + WRITE_COPY_COUNT * size.memory_bytes;
        reserve_commit_memory(&self.memory_pool, byte_count, size.text_build_bytes).await
    }

    /// A write has a `base`, which replaces that of `request`, and advances until its patterns are compiled.
    pub(super) async fn queue_request(
        self: &Arc<Self>,
        namespace: Arc<Namespace>,
        mut request: Commit,
        base: Option<Arc<TrackedBase>>,
        mut memory: MemoryReservation,
        deadline: Instant,
    ) -> Result<CommitReply> {
        if let Some(write) = request.operation.get_write().filter(|write| write.has_pattern()) {
            let compiled;
            (compiled, memory) = Box::pin(compile_write_patterns(&self.environment, write, memory)).await?;
            request.operation = Arc::new(Operation::Write(compiled));
        }
        request.base_version = base.map_or(request.base_version, |base| base.get_version());
        let (reply, receiver) = oneshot::channel();
        let arrival_index =
            namespace.get_state::<CommitQueue>().arrival_count.fetch_add(1, Ordering::Relaxed);
        let pending = Pending::new(request, reply, memory, arrival_index, deadline);
        let start_task = || {
            self.cluster.spawn(self.clone().run_committer(namespace.clone()));
            VecDeque::new()
        };
        namespace
            .get_state::<CommitQueue>()
            .arrivals
            .lock()
            .get_or_insert_with(start_task)
            .push_back(pending);
        receiver.await.map_err(|_| {
            Error::new(
                ErrorCode::NodeUnreachable,
                format!("the committer of namespace {:?} has stopped", namespace.name),
            )
        })?
    }

    async fn run_committer(self: Arc<Self>, namespace: Arc<Namespace>) {
        let (mut waiting, mut group) = (VecDeque::new(), Vec::new());
        let commits = self.commit_until_idle(&namespace, &mut waiting, &mut group);
        if let Err(cause) = catch_panic("the committer", commits).await {
            // The queue is closed before any reply, so that a client's next write starts a new task.
            let arrivals = namespace.get_state::<CommitQueue>().arrivals.lock().take().unwrap_or_default();
            for pending in group.into_iter().chain(waiting).chain(arrivals) {
                pending.send_reply(CommitReply::Aborted(cause.clone()));
            }
            self.indexer_notifier.notify_indexer_of_late_swap(&namespace);
        }
    }

    /// Commits until the queue is empty, and closes it. Unanswered requests are in `waiting` or in `group`.
    async fn commit_until_idle(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        waiting: &mut VecDeque<Pending>,
        group: &mut Vec<Pending>,
    ) {
        let mut known = self.head_reader.get_stored_head(namespace);
        let mut estimator = DrainEstimator::default();
        let mut paced_version = None;
        loop {
            {
                let mut queue = namespace.get_state::<CommitQueue>().arrivals.lock();
                waiting.extend(queue.iter_mut().flat_map(|arrivals| arrivals.drain(..)));
                if waiting.is_empty() {
                    *queue = None;
                    return;
                }
            }
            let _upload = namespace.track_upload();
            known.take_if(|stored| stored.head.version < namespace.get_min_version());
            let is_cached = known.is_some();
            let stored = match known.take() {
                Some(stored) => Ok(stored),
                None => self.head_reader.read_stored_head(namespace).await,
            };
            let stored = match stored {
                Ok(stored) => stored,
                Err(error) => {
                    waiting.drain(..).for_each(|pending| pending.fail(error.clone()));
                    continue;
                }
            };
            advance_tracked_bases(namespace, &stored);
            *waiting = waiting.drain(..).filter_map(|pending| pending.resolve(&stored)).collect();
            if !self.remove_repetitions(namespace, &stored, is_cached, waiting).await {
                continue;
            }
            sort_requests(waiting);
            if waiting.front().is_some_and(|pending| !pending.is_control())
                && paced_version != Some(stored.head.version)
                && let Some(delay) = self.find_pacing_delay(&namespace.name, &stored.head)
            {
                (paced_version, known) = (Some(stored.head.version), Some(stored));
                tokio::time::sleep(delay).await;
                continue;
            }
            estimator.refuse_late_writes(waiting, &self.limits);
            *group = take_group(waiting, &stored.head, &self.limits);
            if group.is_empty() {
                known = Some(stored);
                continue;
            }
            match self.commit_group(namespace, &stored, group, waiting, &mut estimator).await {
                Ok(stored) => known = Some(stored),
                Err(error) => {
                    let delay = CONFLICT_DELAY * group[0].attempt_count;
                    for mut pending in group.drain(..).rev() {
                        pending.attempt_count += 1;
                        match pending.attempt_count < MAX_ATTEMPT_COUNT {
                            true => waiting.push_front(pending),
                            false => pending.fail(error.clone()),
                        }
                    }
                    tokio::time::sleep(self.environment.add_jitter(delay)).await;
                }
            }
        }
    }

    /// Returns how long the next writes wait for further ones, so that the log has entries left when a long flush ends.
    /// Without a responsive leader, that would only postpone their refusal.
    fn find_pacing_delay(&self, name: &str, head: &Head) -> Option<Duration> {
        let max_count = self.limits.max_log_entry_count;
        let excess_count =
            head.log.len().checked_sub(max_count / 2).filter(|_| head.log.len() < max_count)?;
        find_job_holder(&self.cluster, name, head)
            .filter(|leader| self.cluster.get_health(leader) == Health::Responsive)?;
        let age_ms = self.environment.get_unix_time_ms().saturating_sub(head.log.last()?.time_ms);
        (PACING_DELAY_PER_ENTRY * excess_count as u32).checked_sub(Duration::from_millis(age_ms))
    }

    /// Like [`IdempotencyStore::find_repetition`], and accounts for the requests that were committed without a record.
    async fn find_repetition(
        &self,
        namespace: &Namespace,
        stored: &StoredHead,
        operation: &Operation,
        identity: WriteIdentity,
    ) -> Result<Option<Repetition>> {
        let window_start_ms =
            identity.arrival_time_ms.saturating_sub(self.limits.idempotency.retention.as_millis() as u64);
        let is_keyless_control = identity.key_hash.is_none()
            && matches!(operation, Operation::Control(_) | Operation::FindRepetition);
        let records = &stored.receipts.idempotency;
        let unrecorded_through_ms = records
            .unrecorded_through_ms
            .max(records.unrecorded_controls_through_ms.filter(|_| is_keyless_control));
        let may_lack_record = identity.is_retry && unrecorded_through_ms >= Some(window_start_ms);
        let repetition = self.idempotency_store.find_repetition(namespace, stored, identity).await?;
        let missing_keys_ms = (records.unrecorded_keys_through_ms)
            .filter(|_| identity.key_hash.is_some() && changes_rows(operation))
            .and_then(|time_ms| time_ms.checked_sub(window_start_ms));
        Ok(match (repetition, missing_keys_ms) {
            (Some(Repetition::Keyed(record)), _) if is_undone(operation, &stored.head, record.version) => {
                Some(Repetition::Discarded(record))
            }
            (None, Some(remaining_ms)) => {
                Some(Repetition::MissingKeys { remaining_seconds: remaining_ms / 1000 + 1 })
            }
            _ => repetition.or(may_lack_record.then_some(Repetition::Evicted)),
        })
    }

    /// Answers and removes the requests of `waiting` that `stored` shows to be possible repetitions. Returns false if that
    /// needs the current head, and `is_cached` is set: a stale one can reference a collected archive, or have the key of a
    /// write that a restore or a recovery has undone.
    async fn remove_repetitions(
        &self,
        namespace: &Namespace,
        stored: &StoredHead,
        is_cached: bool,
        waiting: &mut VecDeque<Pending>,
    ) -> bool {
        // Requests with and without a key read different archives.
        let (mut index, mut lookup_errors) = (0, [None::<Error>, None]);
        while let Some(identity) = waiting.get(index).map(|pending| pending.request.identity) {
            let lookup_error =
                &mut lookup_errors[usize::from(identity.is_some_and(|identity| identity.key_hash.is_some()))];
            let lookup = match (identity, &*lookup_error) {
                (None, _) => Ok(None),
                (Some(identity), Some(error)) if identity.may_be_repetition() => Err(error.clone()),
                (Some(identity), _) => {
                    let operation = waiting[index].request.operation.clone();
                    self.find_repetition(namespace, stored, &operation, identity).await
                }
            };
            let operation = &waiting[index].request.operation;
            let lookup = lookup.map(|found| found.filter(|repetition| operation.is_prevented_by(repetition)));
            let mut remove_request = || waiting.remove(index).expect("index is within the queue");
            match lookup {
                Ok(None) => index += 1,
                Ok(Some(Repetition::Keyed(_) | Repetition::Discarded(_))) | Err(_) if is_cached => {
                    return false;
                }
                Ok(Some(repetition)) => remove_request().send_reply(CommitReply::Repeated(repetition)),
                Err(error) => remove_request().fail(lookup_error.insert(error).clone()),
            }
        }
        true
    }

    /// Makes one attempt, and moves the requests that it defers to `waiting`. Unless it must be repeated, answers and removes
    /// every other request of `group` and returns the newest head.
    async fn commit_group(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        base: &Arc<StoredHead>,
        group: &mut Vec<Pending>,
        waiting: &mut VecDeque<Pending>,
        estimator: &mut DrainEstimator,
    ) -> Result<Arc<StoredHead>> {
        let start_time = Instant::now();
        let operations: Vec<_> = group.iter().map(|pending| pending.request.operation.clone()).collect();
        let evaluations = evaluate_operations(self, namespace, &base.head, &operations).await;
        let mut preconditions = Vec::new();
        for pending in &*group {
            preconditions.push(self.check_preconditions(namespace, base, &pending.request).await);
        }
        let artifacts = Artifacts::new(&self.store, &namespace.name, Priority::Head);
        let receipt_update = ReceiptUpdate::check_commit(&artifacts, &base.head, &operations[0]).await;
        if let Err(error) = &receipt_update {
            preconditions[0] = Err(error.clone());
        }
        let bulk_writes =
            group.iter().chain(&*waiting).map(|pending| &*pending.request.operation).filter(|operation| {
                matches!(operation, Operation::Upload(_))
                    || find_bulk_write(operation, self.limits.min_upload_bytes).is_some()
            });
        let min_bulk_write_count = self.limits.min_bulk_write_count;
        let is_bulk_load = bulk_writes.take(min_bulk_write_count).count() == min_bulk_write_count;
        let inputs = Group {
            is_bulk_load,
            preconditions,
            name: namespace.name.clone(),
            base: base.head.clone(),
            operations,
            import_write: self
                .import_reconciler
                .reconcile_import(namespace, &base.head, &group[0].request.operation)
                .await,
            encoder: LogEncoder {
                name: namespace.name.clone(),
                id: make_artifact_id(base.head.version + 1, self.environment.draw_u64()),
                duplicate_detector: Arc::clone(namespace.get_state()),
                log_byte_limit: self
                    .limits
                    .get_log_byte_limit(&self.cluster)
                    .min(self.segment_cache.get_log_capacity()),
            },
            now_ms: self.environment.get_unix_time_ms(),
            limits: self.limits.clone(),
        };
        let proposal = self.environment.compute(move || inputs.build_proposal(evaluations)).await;
        self.count_group_events(&base.head, group, &proposal);
        let Proposal { mut head, log_object, admissions, .. } = proposal;
        let version = head.version;
        let log_id = head.find_own_log_entry().map(|entry| entry.id);
        let mut results = Vec::new();
        for admission in admissions {
            let index = results.len();
            match admission {
                Ok(evaluation) => {
                    results.push(Ok(create_result(version, &group[index].request.operation, evaluation)))
                }
                Err(Exclusion::Refused(error)) => results.push(Err(error)),
                Err(Exclusion::Deferred) => waiting.push_back(group.remove(index).mark_deferred(false)),
                Err(Exclusion::TooManyMatches) => waiting.push_back(group.remove(index).mark_deferred(true)),
            }
        }
        let conflict = || {
            let message =
                format!("another node committed version {version} of namespace {:?} first", namespace.name);
            Error::new(ErrorCode::Overloaded, message)
        };

        let stored = if results.iter().any(Result::is_ok) {
            let mut receipts = base.receipts.clone();
            for (Pending { request, .. }, result) in group.iter().zip(&results) {
                let Ok(Committed { version, matched_count, applied_counts, .. }) = *result else { continue };
                let receipt =
                    Receipt { request_id: request.request_id, version, matched_count, applied_counts };
                receipts.record(receipt, self.limits.retained_receipt_count);
                let time_ms = self.environment.get_unix_time_ms();
                receipts.idempotency.records.extend(create_result_record(
                    &base.head,
                    &request.operation,
                    time_ms,
                ));
                if let Some(identity) = request.identity {
                    let was_skipped = matches!(*request.operation, Operation::RecordAttempt { .. });
                    let record =
                        IdempotencyRecord { was_skipped, ..identity.create_record(receipt, time_ms) };
                    receipts.idempotency.records.push(record);
                }
            }
            let version_cache = &self.target_resolver.version_cache;
            let _index_section = head.find_own_log_entry().zip(log_object.as_ref()).map(|(entry, object)| {
                let recent_logs = &version_cache.log_fetcher.recent_logs;
                recent_logs.insert_section(&namespace.name, entry.id, object, entry.index_length)
            });
            let preload =
                version_cache.broadcast_preload(namespace, &base.head, &head, self.limits.write_timeout);
            let store_log = self.store_log_object(namespace, &head, log_object);
            let update_archives = async {
                let marker =
                    self.head_reader.verify_base(namespace, &base.head).await?.ok_or_else(conflict)?;
                self.idempotency_store
                    .update_archives(namespace, &base.head, &head, &mut receipts.idempotency)
                    .await
                    .map(|archives| (archives, marker))
            };
            let (log_result, archives, ()) = join3(store_log, update_archives, preload).await;
            if archives.is_err() {
                // A recovery would take the object for a lost write.
                self.head_reader.discard_log_object(namespace, &head);
                self.indexer_notifier.notify_indexer(namespace);
            }
            let (archives, marker) = log_result.and(archives)?;
            self.idempotency_store.set_archives(namespace, &mut head, archives);
            if let Ok(Some(update)) = receipt_update {
                head.import_receipts = update.store_archives(&artifacts).await?;
            }
            write_pinned_head(&self.store, &namespace.name, &base.head, &head).await?;
            let outcome = self.head_reader.swap_head(namespace, base, &marker, head, receipts).await;
            if outcome.is_err() {
                for (pending, result) in group.iter_mut().zip(results.drain(..)) {
                    pending.undecided_version = Some(version);
                    pending.undecided_result = result.ok();
                    pending.undecided_log_id = log_id;
                }
                self.indexer_notifier.notify_indexer_of_late_swap(namespace);
            }
            metrics::counter!("pagevec_head_swaps_total").increment(1);
            // Whatever the reply says, the swap may have been applied.
            self.indexer_notifier.notify_indexer(namespace);
            let stored = match outcome {
                Err(failure) if failure.is_permanent => {
                    group.drain(..).for_each(|pending| pending.fail_permanently(failure.error.clone()));
                    return Ok(base.clone());
                }
                outcome => outcome.map_err(|failure| failure.error)?.ok_or_else(conflict)?,
            };
            let [new_keys, stale_keys] =
                [&stored, base].map(|head| Vec::from_iter(head.get_tombstone_key(&namespace.name)));
            spawn_tombstone_update(&self.cluster, &self.store, new_keys, stale_keys);
            if let Some(update) = update_head_history(&self.store, &namespace.name, base, &stored) {
                self.cluster.spawn(async move {
                    if let Err(error) = update.await {
                        tracing::warn!(%error, "cannot update the history of a head");
                    }
                });
            }
            // This swap has taken the version that any undecided one needed.
            group.iter_mut().for_each(|pending| pending.undecided_version = None);
            let own_head = stored.head.clone();
            (observe_stored_head(namespace, stored), own_head)
        } else {
            // A refusal is valid only if it was decided on the current head, and no swap proves that here.
            let stored = self.head_reader.read_stored_head(namespace).await?;
            if stored.head.version != base.head.version {
                return Err(conflict());
            }
            (stored, base.head.clone())
        };
        let (newest, own_head) = stored;
        estimator.record_swap(start_time.elapsed(), group);
        for (pending, result) in group.drain(..).zip(results) {
            let head = matches!(*pending.request.operation, Operation::Control(_)).then(|| own_head.clone());
            match result {
                Ok(committed) => pending.send_reply(CommitReply::Committed(Committed { head, ..committed })),
                Err(error) => pending.fail(error),
            }
        }
        Ok(newest)
    }

    fn count_group_events(&self, base: &Head, group: &[Pending], proposal: &Proposal) {
        let accepted = group.iter().zip(&proposal.admissions).filter(|(_, admission)| admission.is_ok());
        let writes = accepted.filter_map(|(pending, _)| pending.request.operation.get_write());
        let is_shared = writes.clone().filter(|write| write.has_filter()).count() > 1;
        let logs_several_filters = list_committed_imports(base).next().is_some()
            && writes.filter(|write| write.delete_filter.is_some()).count() > 1;
        let has_deferral =
            proposal.admissions.iter().any(|admission| matches!(admission, Err(Exclusion::Deferred)));
        let new_entries = proposal.head.list_new_log_entries();
        for (has_occurred, event) in [
            (is_shared, "shared filter commit"),
            (logs_several_filters, "shared filter commit during an import"),
            (new_entries.len() > usize::from(proposal.log_object.is_some()), "committed log upload"),
            (new_entries.len() > 1, "commit of several log objects"),
            (has_deferral, "write deferred after its evaluation"),
            (proposal.has_corrections, "filter with corrected matches"),
        ] {
            self.environment.count_event_if(has_occurred, event);
        }
    }

    async fn check_preconditions(
        &self,
        namespace: &Namespace,
        base: &StoredHead,
        request: &Commit,
    ) -> Result<()> {
        if let (Operation::RecordAttempt { .. }, Some(identity)) = (&*request.operation, request.identity)
            && !identity.may_be_repetition()
            && self.idempotency_store.find_repetition(namespace, base, identity).await?.is_none()
        {
            return Err(Error::new(ErrorCode::Conflict, "no recorded retry lacks its first attempt"));
        }
        if let Some(WriteIdentity { key_hash: Some(_), .. }) = request.identity {
            let is_control = matches!(*request.operation, Operation::Control(_));
            self.idempotency_store.check_key_capacity(namespace, &base.head, is_control)?;
        }
        self.copy_checker.check_destination(namespace, &base.head, &request.operation).await
    }

    /// Stores the object of [`Head::find_commit_artifact_id`]. `bytes` is [`Proposal::log_object`].
    async fn store_log_object(&self, namespace: &Namespace, head: &Head, bytes: Option<Bytes>) -> Result<()> {
        let Some(id) = head.find_commit_artifact_id() else { return Ok(()) };
        let artifacts = Artifacts::new(&self.store, &namespace.name, Priority::Head);
        artifacts.put(id, 0, bytes.unwrap_or_default()).await
    }
}

/// Returns whether `operation` changes rows, so that a second execution can undo a write, and a restore can undo the first.
fn changes_rows(operation: &Operation) -> bool {
    match operation {
        Operation::Write(_) | Operation::Upload(_) => true,
        Operation::Control(Control::Retention(change)) => {
            matches!(
                change,
                RetentionChange::DeleteNamespace { .. } | RetentionChange::RestoreSnapshot { .. }
            )
        }
        _ => false,
    }
}

/// Returns whether a restore has undone `operation`, which `version` has committed. Only that of a backup undoes the
/// changes of snapshots and the purges.
fn is_undone(operation: &Operation, head: &Head, version: u64) -> bool {
    let is_retention_change = matches!(operation, Operation::Control(Control::Retention(_)));
    (changes_rows(operation) && head.is_version_discarded(version))
        || (is_retention_change && head.skipped_versions.iter().any(|range| range.contains(&version)))
}

fn create_result(version: u64, operation: &Operation, evaluation: Evaluation) -> Committed {
    let Evaluation { delete_matches, targets, .. } = evaluation;
    let applied_counts = delete_matches.compute_applied_counts(targets.as_ref());
    Committed {
        version,
        matched_count: delete_matches.count,
        applied_counts: applied_counts.or(operation.get_resumed_import_id().map(Into::into)),
        matched_ids: (!operation.omits_matched_ids()).then_some(delete_matches.ids),
        targets,
        head: None,
    }
}
