//! The job that completes the ground truth, and the recall checks that other jobs have cut short.

use std::future::ready;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagevec_cluster::Role;
use pagevec_error::Result;
use pagevec_serving::pack_by_bytes;
use pagevec_serving::state::Manifest;
use roaring::RoaringBitmap;
use tokio::time::Instant;

use super::context::{Job, JobMode};
use super::maintenance_job::{EndedJob, JobLauncher, MaintenanceJob};
use crate::building::source::Source;
use crate::building::worker::ScanRows;
use crate::publication::base::Base;
use crate::publication::candidate::{EditKind, ResolvedEdit};
use crate::scheduling::admission::run_admitted;
use crate::validation::{SetUpdate, ValidationSet};

/// No step starts after this time, which bounds the work that a lost leader repeats.
const SCAN_DURATION: Duration = Duration::from_secs(60);
/// A step reads one run, or several of this many times `IndexerConfig::ground_truth_scan_bytes`.
const STEP_BYTES_FACTOR: u64 = 8;
const MAX_STEP_RUN_COUNT: u64 = 256;
/// Time without a validation job after a failed one, which may have read much before it met a corrupt run.
const VALIDATION_BACKOFF: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct ValidationJob {
    failure_time: Option<Instant>,
}

impl MaintenanceJob for ValidationJob {
    fn start_due_jobs(&mut self, launcher: &mut JobLauncher) {
        let manifest = &launcher.version.index.manifest;
        // The term does not wait for the end of the backoff.
        if self.failure_time.is_some_and(|time| time.elapsed() < VALIDATION_BACKOFF)
            || launcher.count_own_jobs() > 0
            || !launcher.factory.term.get_read_failures().list_omitted_runs(manifest).is_empty()
        {
            return;
        }
        let is_idle = launcher.running_jobs.count_jobs() == 0
            && launcher.flush_plan.is_none_or(|plan| plan.is_deferred);
        let set = launcher.factory.publisher.get_validation_set();
        if is_validation_due(manifest, &set, is_idle) {
            let queue = launcher.factory.services.admission_queues.compactions.clone();
            launcher.spawn_job(JobMode::Background, |job| {
                run_admitted(queue, run_validation(job).boxed()).boxed()
            });
        }
    }

    fn end_job(&mut self, job: EndedJob) {
        if job.has_failed {
            self.failure_time = Some(Instant::now());
        }
    }
}

/// Returns whether the index of `manifest` and `set` needs the job. With `is_idle`, no other job will measure it.
fn is_validation_due(manifest: &Manifest, set: &ValidationSet, is_idle: bool) -> bool {
    set.partial_check_count > 0 || (set.is_rebased && is_idle) || set.list_due_runs(manifest).next().is_some()
}

async fn run_validation(job: Job) -> Result<()> {
    let update = scan_due_runs(&job, job.pin_base().await?).await?;
    let create_edit =
        || ResolvedEdit { set_update: Some(&update), ..ResolvedEdit::without_rows(EditKind::Validation) };
    let check_start = Instant::now();
    job.publish_edit(|_| ready(Ok(create_edit()))).await?;
    drop(update);
    // Flushes that keep missing their deadline show slow query nodes, which must not get checks without a pause.
    if job.publisher.get_validation_set().partial_check_count > 0 {
        tokio::time::sleep(check_start.elapsed()).await;
    }
    Ok(())
}

/// Runs one step per indexer at a time, which leaves half of the worker slots to other jobs.
async fn scan_due_runs(job: &Job, base: Base) -> Result<SetUpdate> {
    let (index, schema, set) = (&base.snapshot.index, base.snapshot.get_schema(), &base.validation_set);
    let runs = (set.list_due_runs(&index.manifest))
        .map(|run_index| (index.manifest.runs[run_index].id, Source::from_run(index, run_index)));
    let step_bytes = STEP_BYTES_FACTOR * job.config.ground_truth_scan_bytes;
    let batches = pack_by_bytes(runs, step_bytes, |(_, source)| {
        source.count_stored_bytes().max(step_bytes / MAX_STEP_RUN_COUNT)
    });
    let scan_batch = |batch: Vec<_>| async move {
        let (run_ids, sources): (Vec<_>, Vec<Source>) = batch.into_iter().unzip();
        let (numbers, queries) = set.list_pending_queries(&run_ids);
        let create_request = |header| ScanRows {
            header,
            sources: sources.clone(),
            dimension: schema.dimension,
            metric: schema.metric,
            queries: queries.clone(),
        };
        let lists = job.steps.call_worker(create_request).await?;
        job.term.catalog.store.get_environment().count_event_if(true, "background ground truth scan");
        Result::<_>::Ok((run_ids, numbers.into_iter().zip(lists).collect()))
    };
    let indexer_count = job.candidate_builder.prefetcher.cluster.list_members_with_role(Role::Indexer).len();
    let (deadline, mut updated_set) = (Instant::now() + SCAN_DURATION, ValidationSet::clone(set));
    let batches = stream::iter(batches).take_while(move |_| ready(Instant::now() < deadline)).boxed();
    let mut results = batches.map(scan_batch).buffer_unordered(indexer_count.max(1));
    while let Some((run_ids, lists)) = results.try_next().await? {
        updated_set.record_scan(&run_ids, lists);
    }
    Ok(SetUpdate::new(updated_set, &index.manifest, RoaringBitmap::new(), base.cursor.clone()))
}
