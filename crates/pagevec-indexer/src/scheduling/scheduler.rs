//! The event loop of one term. It starts jobs and garbage collection passes as tasks, and never awaits one.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::Schema;
use pagevec_serving::Control;
use pagevec_serving::state::{Head, Manifest};
use pagevec_storage::{Environment, Priority};
use tokio::sync::{Notify, watch};
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep_until};

use crate::building::artifact_ids::get_job_number;
use crate::building::run_builder::RunBuilder;
use crate::collection::garbage_collector::{GcPass, GcSchedule, TermCause, find_listing_time};
use crate::collection::mirror::{MirrorPass, MirrorRepair, MirrorSchedule};
use crate::collection::purge::{PurgeVerifier, is_proof_due};
use crate::jobs::{EndedJob, JobFactory, JobLauncher, JobServices, MaintenanceJob, create_job_kinds};
use crate::publication::publisher::Publisher;
use crate::scheduling::admission::{FlushAdmission, run_admitted};
use crate::scheduling::flush_policy::FlushState;
use crate::scheduling::planner::CompactionPolicy;
use crate::scheduling::retry::JobBackoff;
use crate::scheduling::run_locks::RunLocks;
use crate::scheduling::running_jobs::{JobOutcome, RunningJobs};
use crate::scheduling::stalled_terms::{StallAdmission, has_unfenced_writers, is_waiting_for_writers};
use crate::scheduling::term::Term;
use crate::validation::{SearchLimits, ValidationSet};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The head is read at least this often during a term, in case a notification was lost.
pub const MAX_SLEEP: Duration = Duration::from_secs(10);

pub struct Scheduler {
    services: Arc<JobServices>,
    policy: CompactionPolicy,
    environment: Environment,
    term: Arc<Term>,
    job_factory: JobFactory,
    job_kinds: Vec<Box<dyn MaintenanceJob>>,
    running_jobs: RunningJobs,
    gc_passes: JoinSet<GcPass>,
    gc_schedule: GcSchedule,
    mirror_passes: JoinSet<MirrorPass>,
    mirror_schedule: MirrorSchedule,
    purge_verifier: PurgeVerifier,
    flush_state: Arc<FlushState>,
    admission: FlushAdmission,
    urgent_backoff: JobBackoff,
    /// All other jobs share it.
    background_backoff: JobBackoff,
}

impl Scheduler {
    /// `head` is the first version that `term` has confirmed. The permit of `admission` serves the first flush.
    pub async fn new(
        services: Arc<JobServices>,
        term: Term,
        head: &Head,
        cause: TermCause,
        flush_state: Arc<FlushState>,
        mirror_repair: Arc<MirrorRepair>,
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
            policy: CompactionPolicy {
                has_mirror: term.catalog.store.get_mirror().is_some(),
                ..CompactionPolicy::new(&services.config, &term.namespace.name)
            },
            environment: term.catalog.store.get_environment().clone(),
            job_factory: JobFactory {
                run_builder,
                services: services.clone(),
                term: term.clone(),
                locks,
                publisher,
                search_limits: SearchLimits::create_limits(services.cluster.get_local_member().memory_bytes),
            },
            job_kinds: create_job_kinds(),
            running_jobs: RunningJobs::new(term.catalog.store.get_environment().clone()),
            gc_passes: JoinSet::new(),
            gc_schedule: GcSchedule::new(
                &services.config,
                services.cluster.clone(),
                term.clone(),
                head,
                cause,
            ),
            mirror_passes: JoinSet::new(),
            mirror_schedule: MirrorSchedule::new(term.clone(), services.cluster.clone(), mirror_repair, head),
            purge_verifier: PurgeVerifier::default(),
            flush_state,
            admission,
            urgent_backoff: JobBackoff::new(),
            background_backoff: JobBackoff::new(),
            services,
            term,
        })
    }

    /// Maintains the namespace until it is idle, or is stalled and `stall_admission` refuses it. An error ends the term
    /// and cancels its jobs.
    pub async fn run_until_idle(
        mut self,
        head_changed: &Notify,
        mut stall_admission: StallAdmission,
    ) -> Result<()> {
        loop {
            let wake_time = match self.start_due_work(&mut stall_admission).await {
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
                Some(outcome) = self.running_jobs.join_next() => self.end_job(outcome.map_err(convert_join_error)?)?,
                Some(pass) = self.gc_passes.join_next() => self.end_gc_pass(pass.map_err(convert_join_error)?),
                Some(pass) = self.mirror_passes.join_next() => self.mirror_schedule.end_pass(pass.map_err(convert_join_error)?),
                () = self.admission.wait_for_permit() => {}
                () = head_changed.notified() => {}
                () = sleep_until(wake_time) => {}
            }
        }
    }

    /// Returns when to look again, or `None` once the term has ended because the namespace is idle or stalled.
    async fn start_due_work(&mut self, stall_admission: &mut StallAdmission) -> Result<Option<Instant>> {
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
        let purged_version = self.purge_verifier.select_purged_version(&head);
        self.policy.purged_version = purged_version.filter(is_flushed);
        let backoff_end =
            [self.urgent_backoff.end, self.background_backoff.end].into_iter().filter(|&end| now < end).min();
        // A log that is not loaded may lack them.
        if let Some(indexes) = head.schema.as_ref().map(Schema::list_backfilled_indexes)
            && !indexes.is_empty()
            && !self.term.get_loaded_version().is_some_and(|version| version.has_log_text_indexes(&indexes))
        {
            self.flush_state.requested_version.fetch_max(head.version, Ordering::SeqCst);
        }
        let flush = self.services.flush_policy.plan_flush(
            &self.term.namespace.name,
            &self.flush_state,
            &head,
            // A flush for each later purge would take the publisher's lock from the current rewrite.
            purged_version.unwrap_or(head.purge.requested_version),
            now_ms,
        );
        let is_flush_pending = flush.is_some_and(|plan| !plan.is_deferred);
        let mut wake_times = Vec::from_iter(backoff_end);
        for (kind_index, kind) in self.job_kinds.iter_mut().enumerate() {
            let backoff = if kind.is_urgent() { &self.urgent_backoff } else { &self.background_backoff };
            if let Some(version) = &snapshot
                && now >= backoff.end
            {
                kind.start_due_jobs(&mut JobLauncher {
                    version,
                    now_ms,
                    policy: self.policy,
                    flush_plan: flush,
                    flush_admission: &mut self.admission,
                    factory: &self.job_factory,
                    running_jobs: &mut self.running_jobs,
                    kind_index,
                    wake_times: &mut wake_times,
                });
            }
        }
        let empty_manifest = Manifest::default();
        let manifest = snapshot.as_ref().map_or(&empty_manifest, |snapshot| &snapshot.index.manifest);
        self.gc_schedule.observe_version(&head, manifest);
        self.gc_schedule.request_due_relisting(&head, now_ms);
        if has_unfenced_writers(&self.services.cluster) {
            self.purge_verifier.cancel_attempt();
        } else if let Some(proof) = self.purge_verifier.advance_proof(
            &head,
            manifest,
            self.running_jobs.get_oldest_number(),
            self.running_jobs.get_next_number(),
            &mut self.gc_schedule,
            &mut self.mirror_schedule,
        ) {
            // The probe follows the deletions, because versioning can be enabled at any time.
            let is_bucket_versioned =
                self.term.catalog.store.probe_retention().await? || self.mirror_schedule.is_versioned();
            let control = Control::RecordErasure { job_id: self.term.id, proof, is_bucket_versioned };
            self.term.commit_control(control).await?;
            return Ok(Some(now));
        }
        // The work on omitted runs is only postponed.
        let is_idle = self.running_jobs.count_jobs() == 0
            && !is_flush_pending
            && backoff_end.is_none()
            && self.term.get_read_failures().list_omitted_runs(manifest).is_empty();
        // The listing that follows finds the uploads that were never committed.
        if is_idle && let Some(job) = head.find_newest_upload_job() {
            self.term.commit_control(Control::ExpireJob { job_id: job.id }).await?;
            return Ok(Some(now));
        }
        let is_clean = self.gc_schedule.is_clean_at(head.version) && self.mirror_schedule.is_clean_at(&head);
        if is_idle && !is_proof_due(&head) && is_clean {
            if self.gc_schedule.has_undecided_log() {
                self.term.commit_control(Control::Advance).await?;
                return Ok(Some(now));
            }
            self.term.commit_control(self.create_settle_control(&head, manifest, now_ms)).await?;
            return Ok(None);
        }
        let time_ms = self.gc_schedule.get_failure_ms().or(self.mirror_schedule.get_failure_ms());
        let is_stalled = self.gc_schedule.is_stalled()
            || self.mirror_schedule.is_stalled()
            || is_waiting_for_writers(&self.services.cluster, &head);
        if !(is_idle && is_stalled) {
            stall_admission.release_unused_permit(is_stalled || head.collection_failure_ms.is_some());
        }
        let should_end = is_idle && is_stalled && !stall_admission.try_admit();
        // Before the term ends, each schedule completes its work unless it fails.
        let is_gc_done =
            should_end && (self.gc_schedule.is_stalled() || self.gc_schedule.is_clean_at(head.version));
        let is_mirror_done =
            should_end && (self.mirror_schedule.is_stalled() || self.mirror_schedule.is_clean_at(&head));
        if is_gc_done && is_mirror_done && time_ms == head.collection_failure_ms {
            return Ok(None);
        }
        if !is_gc_done {
            self.start_gc_pass(&head, manifest, is_flush_pending);
            wake_times.extend(self.gc_schedule.get_start_time(head.version));
        }
        if !is_mirror_done {
            let index = snapshot.as_ref().map(|snapshot| &*snapshot.index);
            if let Some(pass) = self.mirror_schedule.start_pass(&head, index) {
                self.mirror_passes.spawn(self.environment.bind_task(pass));
            }
            wake_times.extend(self.mirror_schedule.get_start_time(&head));
        }
        if time_ms != head.collection_failure_ms {
            self.term
                .commit_control(Control::RecordCollectionFailure { job_id: self.term.id, time_ms })
                .await?;
        }
        Ok(Some(wake_times.into_iter().fold(now + MAX_SLEEP, Instant::min)))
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
        let term_id = self.term.id;
        let is_running = self.running_jobs.track_numbers();
        let is_in_progress = move |id| get_job_number(term_id, id).is_some_and(&is_running);
        let first_running_number =
            self.running_jobs.get_oldest_number().unwrap_or(self.running_jobs.get_next_number());
        let retained_ids = self.job_factory.locks.borrow().list_retained_ids();
        if let Some(pass) = self.gc_schedule.start_pass(
            head,
            manifest,
            &retained_ids,
            is_flush_pending,
            first_running_number,
            is_in_progress,
        ) {
            let pass = run_admitted(self.services.admission_queues.gc_passes.clone(), pass.boxed());
            self.gc_passes.spawn(self.environment.bind_task(pass));
        }
    }

    fn end_gc_pass(&mut self, pass: GcPass) {
        // Whatever calls for a listing, such as a late upload or an erasure deadline, also concerns the mirror.
        if pass.has_listed_objects() {
            self.mirror_schedule.request_listing();
        }
        self.gc_schedule.end_pass(pass);
    }

    fn end_job(&mut self, JobOutcome { number, kind_index, duration, result }: JobOutcome) -> Result<()> {
        self.gc_schedule.record_ended_job(result.is_err());
        let kind = &mut self.job_kinds[kind_index];
        kind.end_job(EndedJob {
            number,
            has_failed: result.is_err(),
            locks: &self.job_factory.locks,
            gc_schedule: &mut self.gc_schedule,
        });
        let backoff = if kind.is_urgent() { &mut self.urgent_backoff } else { &mut self.background_backoff };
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
                self.term.get_read_failures().record_error(&error);
                backoff.record_failure(error.code, duration);
            }
            _ => {}
        }
        Ok(())
    }
}

fn convert_join_error(error: JoinError) -> Error {
    Error::new(ErrorCode::Internal, error.to_string())
}
