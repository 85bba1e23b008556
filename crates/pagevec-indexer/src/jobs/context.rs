//! The components that one job uses.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::IndexSize;
use pagevec_cluster::Cluster;
use pagevec_error::Result;
use pagevec_serving::{SegmentClient, SegmentLocator};
use pagevec_storage::Priority;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::building::artifact_ids::IdAllocator;
use crate::building::checkpoints::Checkpoints;
use crate::building::memory_budget::SelectBudget;
use crate::building::run_builder::RunBuilder;
use crate::building::step_runner::{StepMode, StepRunner};
use crate::building::worker_pool::WorkerPool;
use crate::config::IndexerConfig;
use crate::publication::base::Base;
use crate::publication::candidate::{CandidateBuilder, ResolvedEdit};
use crate::publication::delete_resolver::DeleteResolver;
use crate::publication::prefetcher::Prefetcher;
use crate::publication::publisher::{JobTicket, Publisher};
use crate::scheduling::admission::AdmissionQueues;
use crate::scheduling::flush_policy::FlushPolicy;
use crate::scheduling::retry::retry_transient;
use crate::scheduling::run_locks::RunLocks;
use crate::scheduling::term::Term;
use crate::validation::SearchLimits;
use crate::validation::validator::Validator;

/// Calibration costs several times as much as the recall check, so only one job in this many may start it to save effort.
const LOWER_EFFORT_PERIOD: u32 = 32;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Selects the resources of a job.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum JobMode {
    /// Writers wait for the job, so it has separate budgets and publishes first.
    Urgent,
    Background,
    /// A background job whose steps have checkpoints.
    Import {
        import_id: u64,
        recovery_version: u64,
    },
}

/// What the jobs of all namespaces share.
pub struct JobServices {
    pub config: Arc<IndexerConfig>,
    pub cluster: Arc<Cluster>,
    pub segment_locator: Arc<SegmentLocator>,
    pub segment_client: Arc<SegmentClient>,
    pub worker_pool: Arc<WorkerPool>,
    pub run_builder: Arc<RunBuilder>,
    pub validator: Arc<Validator>,
    pub flush_policy: FlushPolicy,
    pub admission_queues: AdmissionQueues,
    /// Separate from `background_select_budget`, so that a flush never waits for the selects of an import.
    pub flush_select_budget: Arc<SelectBudget>,
    pub background_select_budget: Arc<SelectBudget>,
}

/// Creates the jobs of one term.
pub struct JobFactory {
    pub services: Arc<JobServices>,
    pub run_builder: Arc<RunBuilder>,
    pub term: Arc<Term>,
    pub locks: watch::Sender<RunLocks>,
    pub publisher: Arc<Publisher>,
    /// See [`SearchLimits::create_limits`].
    pub search_limits: [Arc<SearchLimits>; 3],
}

/// One job. It uses the last five fields in their order.
pub struct Job {
    pub ticket: JobTicket,
    pub config: Arc<IndexerConfig>,
    /// The time after which an import that lacks an object is discarded.
    pub job_lifetime: Duration,
    pub term: Arc<Term>,
    pub locks: watch::Sender<RunLocks>,
    pub steps: StepRunner,
    pub run_builder: Arc<RunBuilder>,
    pub resolver: DeleteResolver,
    pub candidate_builder: CandidateBuilder,
    pub publisher: Arc<Publisher>,
}

impl JobFactory {
    pub fn create_job(&self, number: u32, mode: JobMode) -> Job {
        let (services, term) = (&self.services, &self.term);
        let (environment, artifacts) =
            (term.catalog.store.get_environment(), term.open_artifacts(Priority::Background));
        let ids = Arc::new(IdAllocator::for_job(term.id, number, environment));
        let (output_ids, step_mode) = match mode {
            JobMode::Urgent => (ids.clone(), StepMode::Urgent),
            JobMode::Background => (ids.clone(), StepMode::Background),
            JobMode::Import { import_id, recovery_version } => (
                Arc::new(IdAllocator::for_import(import_id, environment)),
                StepMode::Stored(
                    Checkpoints::new(artifacts.clone(), import_id).with_recovery_version(recovery_version),
                ),
            ),
        };
        Job {
            ticket: JobTicket {
                number,
                start: Instant::now(),
                is_flush: mode == JobMode::Urgent,
                replaced_fraction: 0.0,
            },
            config: services.config.clone(),
            job_lifetime: services.flush_policy.limits.job_lifetime,
            term: term.clone(),
            locks: self.locks.clone(),
            steps: StepRunner::new(services.worker_pool.clone(), artifacts, output_ids, step_mode),
            run_builder: self.run_builder.clone(),
            resolver: DeleteResolver {
                segments: services.segment_client.clone(),
                artifacts: term.open_artifacts(Priority::Warming),
                config: services.config.clone(),
                budget: match mode {
                    JobMode::Urgent => services.flush_select_budget.clone(),
                    _ => services.background_select_budget.clone(),
                },
            },
            candidate_builder: CandidateBuilder {
                config: services.config.clone(),
                prefetcher: Prefetcher {
                    cluster: services.cluster.clone(),
                    environment: environment.clone(),
                    version_cache: term.catalog.version_cache.clone(),
                    namespace: term.namespace.clone(),
                    requested_manifest_id: Default::default(),
                },
                segment_locator: services.segment_locator.clone(),
                fleet_monitor: services.run_builder.fleet_monitor.clone(),
                validator: services.validator.clone(),
                artifacts: term.open_artifacts(Priority::Warming),
                ids,
                term_id: term.id,
                may_lower_effort: number.is_multiple_of(LOWER_EFFORT_PERIOD),
                search_limits: self.search_limits[usize::from(mode != JobMode::Urgent)].clone(),
                rebase_search_limits: self.search_limits[2].clone(),
                stored_deletes: Default::default(),
            },
            publisher: self.publisher.clone(),
        }
    }
}

impl Job {
    /// See [`Publisher::publish_edit`].
    pub async fn publish_edit<'a, F: Future<Output = Result<ResolvedEdit<'a>>>>(
        &self,
        resolve_edit: impl Fn(Base) -> F,
    ) -> Result<()> {
        self.publisher.publish_edit(self.ticket, &self.candidate_builder, resolve_edit).await
    }

    /// Like [`Self::publish_edit`], for an edit that retires or moves `replaced_bytes` of the segments of `size`.
    pub async fn publish_replacement<'a, F: Future<Output = Result<ResolvedEdit<'a>>>>(
        &self,
        size: IndexSize,
        replaced_bytes: u64,
        resolve_edit: impl Fn(Base) -> F,
    ) -> Result<()> {
        let budget = self.run_builder.fleet_monitor.measure_budget(&self.term.namespace.name, size);
        let replaced_fraction = replaced_bytes as f64 / budget.replaceable_bytes.max(1) as f64;
        let ticket = JobTicket { replaced_fraction, ..self.ticket };
        self.publisher.publish_edit(ticket, &self.candidate_builder, resolve_edit).await
    }

    /// See [`Publisher::pin_base`].
    pub async fn pin_base(&self) -> Result<Base> {
        self.retry_step(|| self.publisher.pin_base(self.ticket)).await
    }

    /// Repeats `step` after a transient error, so that the work before it is not lost.
    pub async fn retry_step<T, F: Future<Output = Result<T>>>(&self, step: impl Fn() -> F) -> Result<T> {
        retry_transient(self.term.catalog.store.get_environment(), RETRY_DELAY, step).await
    }
}
