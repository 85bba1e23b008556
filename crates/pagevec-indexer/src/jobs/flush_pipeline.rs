//! Starts flushes. Under heavy writes, those of consecutive ranges of the log overlap. See `journal/flush-pipeline.md`.
//!
//! Only their builds are concurrent. A flush looks at the existing runs after its predecessor has been published, so
//! its deletes, patches and write sets are those of a flush that had started then.

use std::sync::Arc;

use futures::FutureExt;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_serving::IndexVersion;
use tokio::sync::watch;
use tokio::time::Instant;

use super::context::{Job, JobMode};
use super::flush::{build_flushed_runs, run_flush};
use super::flush_input::list_unpatched_sources;
use super::maintenance_job::{JobLauncher, MaintenanceJob};
use crate::building::run_builder::BuildOutput;
use crate::building::source::Size;
use crate::scheduling::flush_policy::LogSize;

#[derive(Clone, Copy, PartialEq, Eq)]
enum FlushPhase {
    Building,
    /// The predecessor has not been published yet.
    Waiting,
    Publishing,
    Published,
}

/// A flush that has been started. The channel closes when it ends.
#[derive(Clone)]
struct StartedFlush {
    flushed_version: u64,
    phase: watch::Receiver<FlushPhase>,
}

impl StartedFlush {
    async fn wait_for_publication(mut self) -> Result<()> {
        self.phase.wait_for(|&phase| phase == FlushPhase::Published).await.map(drop).map_err(|_| {
            let message = format!("the flush through version {} has failed", self.flushed_version);
            Error::new(ErrorCode::VersionRetired, message)
        })
    }

    /// A waiting flush shows that publications are the bottleneck. They take about as long for a larger range.
    fn prevents_successor(&self) -> bool {
        let has_ended = self.phase.has_changed().is_err();
        has_ended || *self.phase.borrow() == FlushPhase::Waiting
    }
}

#[derive(Default)]
pub struct FlushJob {
    /// In the order of the log, without the published ones.
    started_flushes: Vec<StartedFlush>,
}

impl MaintenanceJob for FlushJob {
    fn is_urgent(&self) -> bool {
        true
    }

    fn start_due_jobs(&mut self, launcher: &mut JobLauncher) {
        // Only the end of its job ensures that `launcher.version` has the publication of a flush.
        let running_count = launcher.count_own_jobs();
        self.started_flushes.drain(..self.started_flushes.len() - running_count);
        let Some(plan) = launcher.flush_plan else { return };
        let predecessor = self.started_flushes.last().cloned();
        let services = &launcher.factory.services;
        let log = &launcher.version.head.log;
        let first_entry_index = (predecessor.as_ref()).map_or(0, |predecessor| {
            log.partition_point(|entry| entry.version <= predecessor.flushed_version)
        });
        let Some(last_entry) = log[first_entry_index..].last() else { return };
        if predecessor.is_some()
            && (self.started_flushes.iter().any(StartedFlush::prevents_successor)
                // More flushes would take its turns at the lock, and add runs that need further compactions.
                || launcher.factory.publisher.is_background_job_publishing()
                || services.flush_policy.classify_range(&log[first_entry_index..], plan.is_searched) != LogSize::Large)
        {
            return;
        }
        if Instant::now() < plan.start_time {
            launcher.wake_times.push(plan.start_time);
            return;
        }
        if !launcher.flush_admission.try_admit(&services.admission_queues, plan.log_size) {
            return;
        }
        let permit = launcher.flush_admission.permit.take();
        let (phase, phase_receiver) = watch::channel(FlushPhase::Building);
        self.started_flushes
            .push(StartedFlush { flushed_version: last_entry.version, phase: phase_receiver });
        let range = LogRange {
            snapshot: launcher.version.clone(),
            first_entry_index,
            is_large: plan.log_size == LogSize::Large,
        };
        launcher.spawn_job(JobMode::Urgent, |job| {
            flush_range(job, range, predecessor, phase).inspect(|_| drop(permit)).boxed()
        });
    }
}

/// The log entries of `snapshot` from `first_entry_index` on. The predecessors flush the earlier ones.
struct LogRange {
    snapshot: Arc<IndexVersion>,
    first_entry_index: usize,
    /// Whether its size has started the flush.
    is_large: bool,
}

async fn flush_range(
    mut job: Job,
    range: LogRange,
    predecessor: Option<StartedFlush>,
    phase: watch::Sender<FlushPhase>,
) -> Result<()> {
    let start_head = range.snapshot.head.clone();
    let is_large = range.is_large;
    let (snapshot, output) = match predecessor {
        None => (job.retry_step(|| job.term.load_log(&range.snapshot)).await?, None),
        Some(predecessor) => {
            job.steps.is_local = false;
            let entries = &start_head.log[range.first_entry_index..];
            let build = build_range(&job, range).inspect(|_| _ = phase.send_replace(FlushPhase::Waiting));
            let publication = predecessor.wait_for_publication();
            let (output, ()) = futures::try_join!(build, publication)?;
            let current = job.retry_step(|| job.term.confirm_version()).await?;
            if !current.head.log.starts_with(entries) {
                let message = format!(
                    "the log of version {} does not start with the built range",
                    current.head.version
                );
                return Err(Error::new(ErrorCode::VersionRetired, message));
            }
            let environment = job.term.catalog.store.get_environment();
            environment.count_event_if(true, "pipelined flush");
            let (current, entry_count) =
                (job.retry_step(|| job.term.load_log(&current)).await?, entries.len());
            (Arc::new(environment.compute(move || current.truncate_log(entry_count)).await), output)
        }
    };
    phase.send_replace(FlushPhase::Publishing);
    run_flush(&job, &start_head, snapshot, output, is_large).await?;
    phase.send_replace(FlushPhase::Published);
    Ok(())
}

/// Builds the rows that `range` upserts, unless it patches one. They must fit into one run, because concurrent builds would
/// divide the root region differently.
async fn build_range(job: &Job, range: LogRange) -> Result<Option<BuildOutput>> {
    let snapshot = job.retry_step(|| job.term.load_log(&range.snapshot)).await?;
    let Some(sources) = list_unpatched_sources(&snapshot, range.first_entry_index) else {
        return Ok(None);
    };
    let size = Size::from_sources(&sources);
    if !job.run_builder.compute_capacity(snapshot.get_schema(), &snapshot.index, size.row_count).fits(size) {
        return Ok(None);
    }
    build_flushed_runs(job, snapshot, sources, range.is_large).await.map(Some)
}
