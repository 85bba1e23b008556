//! The interface between the scheduler and the kinds of jobs.

use std::sync::Arc;

use futures::future::BoxFuture;
use pagevec_error::Result;
use pagevec_serving::IndexVersion;
use tokio::sync::watch;
use tokio::time::Instant;

use super::context::{Job, JobFactory, JobMode};
use crate::collection::garbage_collector::GcSchedule;
use crate::scheduling::admission::FlushAdmission;
use crate::scheduling::flush_policy::FlushPlan;
use crate::scheduling::planner::CompactionPolicy;
use crate::scheduling::run_locks::RunLocks;
use crate::scheduling::running_jobs::RunningJobs;

/// One kind of job, with the state that it keeps during a term.
pub trait MaintenanceJob: Send + Sync {
    /// Whether writers wait for this kind. The failures of other kinds then do not delay it.
    fn is_urgent(&self) -> bool {
        false
    }

    /// Passes each job that is due to [`JobLauncher::spawn_job`]. It is called after every event of the term.
    fn start_due_jobs(&mut self, launcher: &mut JobLauncher);

    /// Releases what [`Self::start_due_jobs`] has reserved for a job.
    fn end_job(&mut self, _job: EndedJob) {}
}

/// The state of the term from which one kind plans its jobs.
pub struct JobLauncher<'a> {
    /// The version that the scheduler has just confirmed.
    pub version: &'a Arc<IndexVersion>,
    pub now_ms: u64,
    pub policy: CompactionPolicy,
    /// `None` if the log needs no flush.
    pub flush_plan: Option<FlushPlan>,
    pub flush_admission: &'a mut FlushAdmission,
    pub factory: &'a JobFactory,
    pub running_jobs: &'a mut RunningJobs,
    /// The index of the planning kind in [`super::create_job_kinds`].
    pub kind_index: usize,
    /// The times at which a job becomes due without any event.
    pub wake_times: &'a mut Vec<Instant>,
}

impl JobLauncher<'_> {
    /// Counts the running jobs of the planning kind.
    pub fn count_own_jobs(&self) -> usize {
        self.running_jobs.count_jobs_of_kind(self.kind_index)
    }

    pub fn spawn_job(&mut self, mode: JobMode, run_job: impl FnOnce(Job) -> BoxFuture<'static, Result<()>>) {
        self.running_jobs.spawn_job(self.kind_index, |number| run_job(self.factory.create_job(number, mode)));
    }
}

pub struct EndedJob<'a> {
    pub number: u32,
    pub has_failed: bool,
    pub locks: &'a watch::Sender<RunLocks>,
    pub gc_schedule: &'a mut GcSchedule,
}
