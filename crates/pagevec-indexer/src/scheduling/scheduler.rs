//! The event loop of one term. It starts jobs and garbage collection passes as tasks, and never awaits one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use pagevec_cluster::Role;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_serving::state::{Head, Manifest, find_import, list_committed_imports};
use pagevec_serving::{Control, LoadedVersion};
use pagevec_storage::{Environment, Priority};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::building::artifact_ids::get_job_number;
use crate::building::capacity::compute_batch_row_count;
use crate::building::run_builder::{BuildInput, RunBuilder};
use crate::building::worker_pool::SLOTS_PER_WORKER;
use crate::collection::garbage_collector::{GcPass, GcSchedule, TermCause, find_listing_time};
use crate::collection::purge::{PurgeVerifier, has_purged_runs, is_proof_due};
use crate::jobs::{
    Job, JobFactory, JobKind, JobServices, is_validation_due, list_stale_regions, run_compactions, run_flush,
    run_import, run_placement, run_splitter_refit, run_validation,
};
use crate::placement::rebalancer::is_placement_due;
use crate::publication::publisher::Publisher;
use crate::scheduling::admission::{FlushAdmission, run_admitted};
use crate::scheduling::flush_policy::{FlushPlan, FlushState, LogSize};
use crate::scheduling::planner::{
    CompactionPolicy, batch_compactions, list_input_runs, prioritize_descendants,
};
use crate::scheduling::retry::JobBackoff;
use crate::scheduling::run_locks::RunLocks;
use crate::scheduling::term::Term;
use crate::validation::{SearchLimits, ValidationSet};

/// Compaction jobs that may be in progress per indexer. Their inputs and outputs exist side by side.
const COMPACTIONS_PER_INDEXER: usize = 4;
/// Other jobs leave one slot for the root and one for its descendants. Under steady writes they always run.
const MIN_COMPACTION_SLOT_COUNT: usize = 2;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Time without batches after a failed compaction, so that a corrupt run does not block other regions.
const BATCHING_BACKOFF: Duration = Duration::from_secs(600);
/// Time without a validation job after a failed one, which may have read much before it met a corrupt run.
const VALIDATION_BACKOFF: Duration = Duration::from_secs(600);
/// The head is read at least this often during a term, in case a notification was lost.
const MAX_SLEEP: Duration = Duration::from_secs(10);

enum Event {
    JobEnded(u32, Duration, Result<()>),
    PassEnded(GcPass),
}

pub struct Scheduler {
    services: Arc<JobServices>,
    policy: CompactionPolicy,
    environment: Environment,
    term: Arc<Term>,
    job_factory: JobFactory,
    /// By job number.
    running_jobs: BTreeMap<u32, JobKind>,
    /// Shared with the garbage collection pass.
    next_job_number: Arc<AtomicU32>,
    /// The job id of the running import, and the token that stops its build.
    running_import: Option<(u64, CancellationToken)>,
    events: JoinSet<Event>,
    gc_schedule: GcSchedule,
    purge_verifier: PurgeVerifier,
    flush_state: Arc<FlushState>,
    admission: FlushAdmission,
    flush_backoff: JobBackoff,
    /// All other jobs share it.
    background_backoff: JobBackoff,
    /// Before this time, each compaction is a job of its own.
    batching_backoff_end: Instant,
    /// No validation job starts before this time, and the term does not wait for it.
    validation_backoff_end: Instant,
}

impl Scheduler {
    /// `head` is the first version that `term` has confirmed. The permit of `admission` serves the first flush.
    pub async fn new(
        services: Arc<JobServices>,
        term: Term,
        head: &Head,
        cause: TermCause,
        flush_state: Arc<FlushState>,
        admission: FlushAdmission,
    ) -> Result<Self> {
        if head.schema.is_none() {
            term.catalog.version_cache.spawn_refresh(&term.namespace);
        }
        let validation_set = ValidationSet::read(&term.open_artifacts(Priority::Warming), head).await?;
        let (term, locks) = (Arc::new(term), watch::Sender::new(RunLocks::new(head.get_manifest_id())));
        let publisher = Arc::new(Publisher::new(term.clone(), locks.clone(), validation_set));
        let run_builder = Arc::new(RunBuilder {
            basis_selector: Arc::default(),
            ..RunBuilder::clone(&services.run_builder)
        });
        Ok(Self {
            policy: CompactionPolicy::new(&services.config, &term.namespace.name),
            environment: term.catalog.store.get_environment().clone(),
            job_factory: JobFactory {
                run_builder,
                services: services.clone(),
                term: term.clone(),
                locks,
                publisher,
                search_limits: SearchLimits::create_limits(services.cluster.get_local_member().memory_bytes),
            },
            running_jobs: BTreeMap::new(),
            next_job_number: Arc::default(),
            running_import: None,
            events: JoinSet::new(),
            gc_schedule: GcSchedule::new(&services.config, term.clone(), head, cause),
            purge_verifier: PurgeVerifier::default(),
            flush_state,
            admission,
            flush_backoff: JobBackoff::new(),
            background_backoff: JobBackoff::new(),
            batching_backoff_end: Instant::now(),
            validation_backoff_end: Instant::now(),
            services,
            term,
        })
    }

    /// Maintains the namespace until it is idle. An error ends the term and cancels its jobs.
    pub async fn run_until_idle(mut self, head_changed: &Notify) -> Result<()> {
        loop {
            let wake_time = match self.start_due_work().await {
                Ok(Some(wake_time)) => wake_time,
                Ok(None) => return Ok(()),
                // A store outage or a lost node must not cost the builds in progress.
                Err(error) if error.is_transient() || error.code == ErrorCode::OutcomeUnknown => {
                    tracing::debug!(%error, namespace = %self.term.namespace.name, "cannot plan maintenance");
                    Instant::now() + RETRY_DELAY
                }
                Err(error) => return Err(error),
            };
            self.admission.permit = None;
            tokio::select! {
                biased;
                Some(event) = self.events.join_next() => {
                    match event.map_err(|error| Error::new(ErrorCode::Internal, error.to_string()))? {
                        Event::JobEnded(number, duration, result) => self.end_job(number, duration, result)?,
                        Event::PassEnded(pass) => self.gc_schedule.end_pass(pass),
                    }
                }
                () = self.admission.wait_for_permit() => {}
                () = head_changed.notified() => {}
                () = sleep_until(wake_time) => {}
            }
        }
    }

    /// Returns when to look again, or `None` once the term has ended because the namespace is idle.
    async fn start_due_work(&mut self) -> Result<Option<Instant>> {
        let (head, snapshot) = self.term.confirm_head_and_version().await?;
        let (now, now_ms) = (Instant::now(), self.environment.get_unix_time_ms());
        if let Some(job) = head
            .jobs
            .iter()
            .find(|job| self.services.config.get_expiry_ms(job).is_some_and(|time_ms| time_ms <= now_ms))
        {
            self.term.commit_control(Control::ExpireJob { job_id: job.id }).await?;
            return Ok(Some(now));
        }
        // Before the flush, a run would be rewritten twice.
        let is_flushed =
            |&version: &u64| head.find_oldest_logged_version().is_none_or(|oldest| version < oldest);
        self.policy.purged_version = self.purge_verifier.select_purged_version(&head).filter(is_flushed);
        let backoff_end =
            [self.flush_backoff.end, self.background_backoff.end].into_iter().filter(|&end| now < end).min();
        let flush = self.services.flush_policy.plan_flush(&self.flush_state, &head, now_ms);
        let is_flush_pending = flush.is_some_and(|plan| !plan.is_deferred);
        let mut flush_time = None;
        if let Some(snapshot) = &snapshot {
            if let Some(plan) = flush.filter(|_| now >= self.flush_backoff.end) {
                flush_time = self.start_flush(snapshot, plan);
            }
            if now >= self.background_backoff.end {
                self.start_placement(snapshot);
                self.start_import(snapshot);
                self.start_compactions(snapshot, now_ms);
                self.start_splitter_refit(&snapshot.index.manifest, now_ms);
                self.start_validation(snapshot, self.running_jobs.is_empty() && !is_flush_pending);
            }
        }
        let empty_manifest = Manifest::default();
        let manifest = snapshot.as_ref().map_or(&empty_manifest, |snapshot| &snapshot.index.manifest);
        self.gc_schedule.observe_version(&head, manifest);
        self.gc_schedule.request_due_relisting(&head, now_ms);
        let (oldest_number, next_number) =
            (self.running_jobs.keys().next().copied(), self.next_job_number.load(Ordering::SeqCst));
        if let Some(proof) = self.purge_verifier.advance_proof(
            &head,
            manifest,
            oldest_number,
            next_number,
            &mut self.gc_schedule,
        ) {
            // The probe follows the deletions, because versioning can be enabled at any time.
            let is_bucket_versioned = self.term.catalog.store.probe_versioning().await?;
            let control = Control::RecordErasure { job_id: self.term.id, proof, is_bucket_versioned };
            self.term.commit_control(control).await?;
            return Ok(Some(now));
        }
        let is_idle = self.running_jobs.is_empty() && !is_flush_pending && backoff_end.is_none();
        if is_idle && !is_proof_due(&head) && self.gc_schedule.is_clean_at(head.version) {
            if self.gc_schedule.has_undecided_log() {
                self.term.commit_control(Control::Advance).await?;
                return Ok(Some(now));
            }
            self.term.commit_control(self.create_settle_control(&head, manifest, now_ms)).await?;
            return Ok(None);
        }
        self.start_gc_pass(&head, manifest, is_flush_pending);
        let time_ms = self.gc_schedule.get_failure_ms();
        if time_ms != head.collection_failure_ms {
            self.term
                .commit_control(Control::RecordCollectionFailure { job_id: self.term.id, time_ms })
                .await?;
        }
        let wake_times = [backoff_end, flush_time, self.gc_schedule.get_start_time(head.version)];
        Ok(Some(wake_times.into_iter().flatten().fold(now + MAX_SLEEP, Instant::min)))
    }

    fn create_settle_control(&self, head: &Head, manifest: &Manifest, now_ms: u64) -> Control {
        let delay_ms = self.policy.erasure_delay_ms;
        let unlisted_since_ms = self.gc_schedule.get_unlisted_since_ms();
        let discarded_at_ms =
            head.discarded_at_ms.filter(|time_ms| now_ms < time_ms + delay_ms || unlisted_since_ms.is_some());
        let listing_ms = find_listing_time(&self.services.config, discarded_at_ms, unlisted_since_ms);
        let erasure_times = self.policy.find_manifest_erasure_time(manifest).into_iter().chain(listing_ms);
        let relisting_ms = self.gc_schedule.find_relisting_time(head);
        let due_ms = erasure_times
            .chain(relisting_ms)
            .chain(head.jobs.iter().filter_map(|job| self.services.config.get_expiry_ms(job)))
            .min();
        Control::Settle {
            expected_version: head.version,
            due_ms,
            discarded_at_ms,
            unlisted_since_ms,
            needs_relisting: relisting_ms.is_some(),
        }
    }

    fn start_gc_pass(&mut self, head: &Head, manifest: &Manifest, is_flush_pending: bool) {
        // A job's artifacts are protected until `end_job`. By then a published one is in `head`, because
        // `end_job` does not run between the confirmation of `head` and here.
        let (term_id, next_number) = (self.term.id, self.next_job_number.clone());
        let first_future_number = next_number.load(Ordering::SeqCst);
        let running_numbers: Vec<_> = self.running_jobs.keys().copied().collect();
        let is_in_progress = move |id| {
            // A larger number is the nonce of a log object whose swap lost to the registration of this term.
            let new_numbers = first_future_number..next_number.load(Ordering::SeqCst);
            get_job_number(term_id, id)
                .is_some_and(|number| new_numbers.contains(&number) || running_numbers.contains(&number))
        };
        let retained_ids = self.job_factory.locks.borrow().list_retained_ids();
        if let Some(pass) =
            self.gc_schedule.start_pass(head, manifest, &retained_ids, is_flush_pending, is_in_progress)
        {
            let pass = run_admitted(self.services.admission_queues.gc_passes.clone(), pass.boxed());
            self.events.spawn(self.environment.bind_task(pass.map(Event::PassEnded)));
        }
    }

    /// Starts the flush if it is due and admitted. Returns its start time if that is in the future.
    fn start_flush(&mut self, snapshot: &Arc<LoadedVersion>, plan: FlushPlan) -> Option<Instant> {
        if self.running_jobs.values().any(|&kind| kind == JobKind::Flush) {
            return None;
        }
        if Instant::now() < plan.start_time {
            return Some(plan.start_time);
        }
        if self.admission.try_admit(&self.services.admission_queues, plan.log_size) {
            let (permit, is_large) = (self.admission.permit.take(), plan.log_size == LogSize::Large);
            self.spawn_job(JobKind::Flush, |job| {
                run_flush(job, snapshot.clone(), is_large).inspect(|_| drop(permit)).boxed()
            });
        }
        None
    }

    /// Starts the import that was committed first, unless one is running. Stops one that has been cancelled.
    fn start_import(&mut self, snapshot: &LoadedVersion) {
        let head = &snapshot.head;
        if let Some((import_id, cancellation)) = &self.running_import {
            if head.find_job(*import_id).is_none() {
                cancellation.cancel();
            }
        } else if let Some((import_id, commit)) =
            list_committed_imports(head).min_by_key(|(_, commit)| commit.version)
            && !commit.is_blocked_by_log(head)
            // The import stores the validation set, and that of an earlier manifest has the vectors of deleted rows.
            && self.job_factory.locks.borrow().get_manifest_id() == head.get_manifest_id()
        {
            let cancellation = self.running_import.insert((import_id, CancellationToken::new())).1.clone();
            let mut input = BuildInput::new(snapshot, self.job_factory.publisher.get_validation_set());
            // A delete filter since the commit needs its columns, even if the head has made them unfilterable.
            if let Some(schema) = find_import(head, import_id).ok().and_then(|import| import.schema.clone()) {
                input.schema = schema;
            }
            self.spawn_job(JobKind::Import { import_id, recovery_version: commit.recovery_version }, |job| {
                run_import(job, input, import_id, commit, cancellation).boxed()
            });
        }
    }

    fn start_placement(&mut self, snapshot: &LoadedVersion) {
        let (fleet, name) =
            (self.services.run_builder.fleet_monitor.observe_fleet(), &self.term.namespace.name);
        if snapshot.head.index.is_some_and(|index| is_placement_due(&fleet, name, index.placement))
            && !self.running_jobs.values().any(|&kind| kind == JobKind::Placement)
        {
            self.spawn_job(JobKind::Placement, |job| run_placement(job).boxed());
        }
    }

    /// A refit for a purge waits for its rewrites, which replace the runs that the job reads.
    fn start_splitter_refit(&mut self, manifest: &Manifest, now_ms: u64) {
        let is_rewritten = |&version: &u64| !has_purged_runs(manifest, version);
        let policy = CompactionPolicy {
            purged_version: self.policy.purged_version.filter(is_rewritten),
            ..self.policy
        };
        if list_stale_regions(manifest, policy, now_ms).next().is_some()
            && !self.running_jobs.values().any(|&kind| kind == JobKind::SplitterRefit)
        {
            self.spawn_job(JobKind::SplitterRefit, |job| run_splitter_refit(job, policy, now_ms).boxed());
        }
    }

    fn start_validation(&mut self, snapshot: &LoadedVersion, is_idle: bool) {
        if Instant::now() >= self.validation_backoff_end
            && !self.running_jobs.values().any(|&kind| kind == JobKind::Validation)
            && is_validation_due(
                &snapshot.index.manifest,
                &self.job_factory.publisher.get_validation_set(),
                is_idle,
            )
        {
            let queue = self.services.admission_queues.compactions.clone();
            self.spawn_job(JobKind::Validation, |job| {
                run_admitted(queue, run_validation(job).boxed()).boxed()
            });
        }
    }

    fn start_compactions(&mut self, snapshot: &Arc<LoadedVersion>, now_ms: u64) {
        let (index, locks) = (&snapshot.index, self.job_factory.locks.clone());
        let capacity = self.services.run_builder.compute_capacity(index, 0);
        let busy_ids =
            index.manifest.runs.iter().map(|run| run.id).filter(|&id| locks.borrow().is_locked(id)).collect();
        let (fleet_monitor, name) = (&self.services.run_builder.fleet_monitor, &self.term.namespace.name);
        let budget = fleet_monitor.measure_budget(name, index.run_set.get_usage().size);
        // The other half holds the flushes during a push-down.
        let (max_root_bytes, max_segment_bytes) = (budget.broadcast_bytes / 2, budget.max_segment_bytes);
        let indexer_count = self.services.cluster.list_members_with_role(Role::Indexer).len().max(1);
        // One slot stays free for the merges of flushed runs.
        let max_conversion_count = SLOTS_PER_WORKER * indexer_count - 1;
        let policy =
            CompactionPolicy { max_root_bytes, max_segment_bytes, max_conversion_count, ..self.policy };
        let compactions = policy.plan_compactions(&index.manifest, &busy_ids, &capacity, now_ms);
        let running_count = self.running_jobs.values().filter(|&&kind| kind == JobKind::Compaction).count();
        let free_count = (COMPACTIONS_PER_INDEXER * indexer_count)
            .saturating_sub(self.running_jobs.len())
            .max(MIN_COMPACTION_SLOT_COUNT.saturating_sub(running_count));
        let query_nodes = self.services.cluster.list_members_with_role(Role::Query);
        let max_row_count = match Instant::now() < self.batching_backoff_end {
            true => 0,
            false => compute_batch_row_count(&self.services.config, &query_nodes, capacity.dimension),
        };
        let mut batches = batch_compactions(compactions, &index.manifest, max_row_count);
        prioritize_descendants(&mut batches, &index.manifest, &busy_ids);
        for batch in batches.into_iter().take(free_count) {
            let inputs = list_input_runs(&batch, &index.manifest);
            let input_ids = inputs.clone().map(|run| run.id).collect();
            let splitter_ids = index.manifest.regions.values().filter_map(|region| region.splitter_id);
            let read_ids = inputs.filter_map(|run| run.deletes.get_stored_id()).chain(splitter_ids).collect();
            let number = self.next_job_number.load(Ordering::SeqCst);
            // After a concurrent publication, the end of its job leads to a new plan.
            if locks
                .send_if_modified(|locks| locks.lock_inputs(number, index.manifest_id, input_ids, read_ids))
            {
                let queue = self.services.admission_queues.compactions.clone();
                self.spawn_job(JobKind::Compaction, |job| {
                    let task = run_compactions(job, snapshot.clone(), batch, now_ms).boxed();
                    if index.manifest.regions.is_empty() { run_admitted(queue, task).boxed() } else { task }
                });
            }
        }
    }

    fn spawn_job(&mut self, kind: JobKind, run_job: impl FnOnce(Job) -> BoxFuture<'static, Result<()>>) {
        let number = self.next_job_number.fetch_add(1, Ordering::SeqCst);
        let job = self.job_factory.create_job(number, kind);
        let start = job.ticket.start;
        let task = run_job(job).map(move |result| Event::JobEnded(number, start.elapsed(), result));
        self.events.spawn(self.environment.bind_task(task));
        self.running_jobs.insert(number, kind);
    }

    fn end_job(&mut self, number: u32, duration: Duration, result: Result<()>) -> Result<()> {
        let kind = self.running_jobs.remove(&number).expect("each job ends once");
        self.gc_schedule.record_ended_job(result.is_err());
        match kind {
            JobKind::Flush | JobKind::Placement | JobKind::SplitterRefit => {}
            JobKind::Validation if result.is_err() => {
                self.validation_backoff_end = Instant::now() + VALIDATION_BACKOFF
            }
            JobKind::Validation => {}
            JobKind::Compaction => {
                self.job_factory.locks.send_modify(|locks| locks.unlock_inputs(number));
                if result.is_err() {
                    self.batching_backoff_end = Instant::now() + BATCHING_BACKOFF;
                }
            }
            JobKind::Import { .. } => {
                self.running_import = None;
                self.job_factory.locks.send_modify(RunLocks::release_import_locks);
                self.gc_schedule.request_listing();
            }
        }
        let backoff =
            if kind == JobKind::Flush { &mut self.flush_backoff } else { &mut self.background_backoff };
        match result {
            Ok(()) => backoff.record_success(),
            // Only the end of the term keeps a publication from being applied later.
            Err(error) if error.code == ErrorCode::OutcomeUnknown => return Err(error),
            // With `JobNotFound`, the import was cancelled or refused, or the term is over.
            Err(error) if error.code != ErrorCode::JobNotFound => {
                let namespace = &self.term.namespace.name;
                tracing::warn!(%error, %namespace, "a maintenance task failed and is planned again");
                metrics::counter!("pagevec_maintenance_failures_total").increment(1);
                self.environment.count_event_if(true, "failed job");
                backoff.record_failure(error.code, duration);
            }
            _ => {}
        }
        Ok(())
    }
}
