//! The job that rewrites runs. It has no checkpoints, because its input is a few runs of full capacity at most.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pagevec_catalog::{EditInput, Layout, ManifestEdit};
use pagevec_cluster::Role;
use pagevec_error::Result;
use pagevec_serving::IndexVersion;
use pagevec_serving::state::Manifest;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::context::{Job, JobFactory, JobMode};
use super::maintenance_job::{EndedJob, JobLauncher, MaintenanceJob};
use crate::building::capacity::compute_replaceable_row_count;
use crate::building::run_builder::{BuildInput, BuildOutput};
use crate::building::source::Source;
use crate::building::step_runner::join_steps;
use crate::building::worker_pool::SLOTS_PER_WORKER;
use crate::collection::purge::{find_next_delete_version, is_proof_due};
use crate::publication::base::Base;
use crate::publication::candidate::{EditKind, ResolvedEdit};
use crate::publication::late_changes::LateChanges;
use crate::publication::prefetcher::BACKGROUND_PREFETCH_TIMEOUT;
use crate::scheduling::admission::run_admitted;
use crate::scheduling::key_conversion::plan_key_conversion;
use crate::scheduling::planner::{
    Compaction, CompactionPolicy, batch_compactions, list_input_runs, prioritize_descendants,
};
use crate::scheduling::run_locks::RunLocks;

/// Compaction jobs that may be in progress per indexer. Their inputs and outputs exist side by side.
const COMPACTIONS_PER_INDEXER: usize = 4;
/// Other jobs leave one slot for the root and one for its descendants. Under steady writes they always run.
const MIN_COMPACTION_SLOT_COUNT: usize = 2;
/// A batch of compactions has no checkpoints, so this bounds the work that a lost leader wastes.
const MAX_BATCH_ROW_COUNT: u64 = 4_000_000;
/// Time without batches after a failed compaction, so that a corrupt run does not block other regions.
const BATCHING_BACKOFF: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct CompactionJob {
    failure_time: Option<Instant>,
    /// The number of the running job that converts runs for the partition key.
    key_conversion_number: Option<u32>,
}

impl MaintenanceJob for CompactionJob {
    fn start_due_jobs(&mut self, launcher: &mut JobLauncher) {
        let JobLauncher { version, now_ms, factory, .. } = *launcher;
        let JobFactory { services, term, locks, .. } = factory;
        // A proof waits for every running job. Compactions that start later share a batch instead of lengthening the queue.
        if is_proof_due(&version.head) && factory.publisher.is_saturated() {
            return;
        }
        let index = &version.index;
        let capacity = services.run_builder.compute_capacity(version.get_schema(), index, 0);
        let omitted_ids = term.get_read_failures().list_omitted_runs(&index.manifest);
        let list_busy_ids = || {
            let ids = index.manifest.runs.iter().map(|run| run.id);
            ids.filter(|&id| locks.borrow().is_locked(id) || omitted_ids.contains(&id)).collect()
        };
        let query_nodes = services.cluster.list_members_with_role(Role::Query);
        let max_row_count = compute_replaceable_row_count(&services.config, &query_nodes, capacity.dimension);
        let has_partition_key = version.get_schema().get_partition_key().is_some();
        if has_partition_key && self.key_conversion_number.is_none() {
            let batch = plan_key_conversion(&index.manifest, &list_busy_ids(), &capacity, max_row_count);
            if !batch.is_empty() {
                self.key_conversion_number = start_batch(launcher, batch, true);
            }
        }
        let busy_ids = list_busy_ids();
        let budget = services
            .run_builder
            .fleet_monitor
            .measure_budget(&term.namespace.name, index.run_set.get_usage().size);
        // The other half holds the flushes during a push-down.
        let max_root_bytes = budget.broadcast_bytes / 2;
        let max_segment_bytes = budget.max_segment_bytes;
        let indexer_count = services.cluster.list_members_with_role(Role::Indexer).len().max(1);
        // One slot stays free for the merges of flushed runs.
        let max_conversion_count = SLOTS_PER_WORKER * indexer_count - 1;
        let policy = CompactionPolicy {
            max_root_bytes,
            max_segment_bytes,
            max_conversion_count,
            has_partition_key,
            ..launcher.policy
        };
        let backfilled_indexes = version.get_schema().list_backfilled_indexes();
        let compactions =
            policy.plan_compactions(&index.manifest, &busy_ids, &capacity, now_ms, &backfilled_indexes);
        let running_count = launcher.count_own_jobs();
        let free_count = (COMPACTIONS_PER_INDEXER * indexer_count)
            .saturating_sub(launcher.running_jobs.count_jobs())
            .max(MIN_COMPACTION_SLOT_COUNT.saturating_sub(running_count));
        let max_row_count = match self.failure_time.is_some_and(|time| time.elapsed() < BATCHING_BACKOFF) {
            true => 0,
            false => MAX_BATCH_ROW_COUNT.min(max_row_count),
        };
        let mut batches = batch_compactions(compactions, &index.manifest, max_row_count);
        prioritize_descendants(&mut batches, &index.manifest, &busy_ids);
        batches.truncate(free_count);
        if budget.has_nodes {
            self.limit_replaced_bytes(
                &mut batches,
                &index.manifest,
                &locks.borrow(),
                budget.replaceable_bytes,
            );
        }
        for batch in batches {
            start_batch(launcher, batch, false);
        }
    }

    fn end_job(&mut self, job: EndedJob) {
        job.locks.send_modify(|locks| locks.unlock_inputs(job.number));
        self.key_conversion_number.take_if(|number| *number == job.number);
        if job.has_failed {
            self.failure_time = Some(Instant::now());
        }
    }
}

impl CompactionJob {
    /// The query nodes hold a run and its replacement during a publication. Keeps those of `batches` whose inputs have at
    /// most `max_bytes` together with those of the running jobs, and one job each for the root and for its descendants.
    /// A conversion is not that job, since a purge would wait for all its batches.
    fn limit_replaced_bytes(
        &self,
        batches: &mut Vec<Vec<Compaction>>,
        manifest: &Manifest,
        locks: &RunLocks,
        max_bytes: u64,
    ) {
        let mut inputs = manifest.runs.iter().filter_map(|run| Some((run, locks.find_job_number(run.id)?)));
        let mut replaced_bytes: u64 = inputs.clone().map(|(run, _)| run.info.memory_bytes).sum();
        let mut has_descendant_job =
            inputs.any(|(run, number)| !run.region.is_empty() && Some(number) != self.key_conversion_number);
        batches.retain(|batch| {
            // A rejected batch counts too, so that smaller ones do not overtake it.
            replaced_bytes += list_input_runs(batch, manifest).map(|run| run.info.memory_bytes).sum::<u64>();
            batch[0].region.is_empty()
                || !std::mem::replace(&mut has_descendant_job, true)
                || replaced_bytes <= max_bytes
        });
    }
}

/// Locks the inputs of `batch` and starts its job, whose number it returns. It returns `None` after a concurrent
/// publication, the end of whose job leads to a new plan.
fn start_batch(launcher: &mut JobLauncher, batch: Vec<Compaction>, is_key_conversion: bool) -> Option<u32> {
    let JobLauncher { version, now_ms, factory, .. } = *launcher;
    let index = &version.index;
    let inputs = list_input_runs(&batch, &index.manifest);
    let input_ids = inputs.clone().map(|run| run.id).collect();
    let splitter_ids = index.manifest.regions.values().filter_map(|region| region.splitter_id);
    let read_ids = inputs
        .flat_map(|run| run.overlay.list_artifact_ids().chain(run.deletes.get_stored_id()))
        .chain(splitter_ids)
        .collect();
    let number = launcher.running_jobs.get_next_number();
    if !factory
        .locks
        .send_if_modified(|locks| locks.lock_inputs(number, index.manifest_id, input_ids, read_ids))
    {
        return None;
    }
    let queue = factory.services.admission_queues.compactions.clone();
    launcher.spawn_job(JobMode::Background, |job| {
        let task = run_compactions(job, version.clone(), batch, is_key_conversion, now_ms).boxed();
        if index.manifest.regions.is_empty() { run_admitted(queue, task).boxed() } else { task }
    });
    Some(number)
}

/// Runs `compactions` and publishes them together. They were planned on `snapshot` at `now_ms`, and their inputs are
/// locked for `job`. Without `is_key_conversion`, a compaction of only unconverted runs leaves them so.
async fn run_compactions(
    job: Job,
    snapshot: Arc<IndexVersion>,
    compactions: Vec<Compaction>,
    is_key_conversion: bool,
    now_ms: u64,
) -> Result<()> {
    let (job, index) = (&job, &snapshot.index);
    let input_ids = list_input_runs(&compactions, &index.manifest).map(|run| run.id).collect();
    let size = index.run_set.get_usage().size;
    let input_bytes = list_input_runs(&compactions, &index.manifest).map(|run| run.info.memory_bytes).sum();
    // No delete that reaches the inputs from now on was committed before this time.
    let oldest_ms = snapshot.head.log.first().map_or(now_ms, |entry| entry.time_ms);
    let oldest_version = find_next_delete_version(&snapshot.head);
    let removed_region =
        compactions.iter().find(|compaction| compaction.removes_children).map(|merge| merge.region.clone());
    let validation_set = job.publisher.get_validation_set();
    let build_compaction = |(Compaction { region, run_indexes, is_push_down, .. }, uses_key): (_, bool)| {
        let sources =
            run_indexes.iter().map(|&run_index| Source::from_compaction_input(index, run_index)).collect();
        let mut input = BuildInput {
            region,
            is_push_down,
            removed_region: removed_region.clone(),
            ..BuildInput::new(&snapshot, validation_set.clone())
        };
        input.partition_key.take_if(|_| !uses_key);
        job.run_builder.build_runs(&job.steps, input, sources)
    };
    let builds = list_builds(&index.manifest, compactions, is_key_conversion)
        .into_iter()
        .map(build_compaction)
        .collect();
    drop(snapshot);
    let output = &join_steps(builds).await?.into_iter().reduce(merge_outputs).expect("a batch is not empty");
    let edit = &ManifestEdit {
        removed_region,
        ..output.create_edit(EditInput::Runs(input_ids), oldest_ms, oldest_version)
    };

    let (builder, mut preview) = (&job.candidate_builder, None);
    if output.runs.iter().map(|run| run.info.memory_bytes).sum::<u64>() > job.config.max_serial_prefetch_bytes
    {
        let prefetch = || async {
            let base = job.term.confirm_version().await?;
            builder.prefetch_preview(&base, edit, BACKGROUND_PREFETCH_TIMEOUT).await
        };
        preview = Some(job.retry_step(prefetch).await?);
    }
    let changes = &Mutex::new(LateChanges { preview, ..LateChanges::default() });
    let resolve_edit = |base: Base| async move {
        let mut changes = changes.lock().await;
        changes.resolve_deletes(job, &base, edit).await?;
        changes.resolve_patches(job, &base, edit).await?;
        let edit = ManifestEdit {
            deleted_positions: changes.deleted_positions.clone(),
            overlays: changes.overlays.clone(),
            ..edit.clone()
        };
        Ok(ResolvedEdit {
            preview: changes.preview.clone(),
            ..ResolvedEdit::new(EditKind::Compaction, edit, &output.ground_truth)
        })
    };
    job.publish_replacement(size, input_bytes, resolve_edit).await
}

/// Returns the builds that replace the inputs of `compactions` in each layout of `manifest`, and whether each uses the
/// partition key, if there is one.
fn list_builds(
    manifest: &Manifest,
    compactions: Vec<Compaction>,
    is_key_conversion: bool,
) -> Vec<(Compaction, bool)> {
    let is_unconverted = |index: &usize| manifest.runs[*index].is_unconverted();
    let mut builds = Vec::new();
    let mut converted_indexes = Vec::new();
    for mut compaction in compactions {
        let Compaction { region, run_indexes, .. } = &mut compaction;
        let uses_key = region.is_empty() || is_key_conversion || !run_indexes.iter().all(is_unconverted);
        if region.is_empty() {
            // The merge of all descendants has each row in two inputs, and the root is in both layouts.
            run_indexes.retain(|&index| Layout::Global.contains_region(&manifest.runs[index].region));
        } else if uses_key {
            converted_indexes.extend(run_indexes.iter().copied().filter(is_unconverted));
        }
        builds.push((compaction, uses_key));
    }
    if !converted_indexes.is_empty() {
        let region = vec![Layout::PARTITIONED_CHILD_INDEX];
        let is_push_down = manifest.regions.contains_key(&region);
        builds.push((
            Compaction { region, run_indexes: converted_indexes, is_push_down, removes_children: false },
            true,
        ));
    }
    builds
}

fn merge_outputs(mut output: BuildOutput, other: BuildOutput) -> BuildOutput {
    output.runs.extend(other.runs);
    output.regions.extend(other.regions);
    output.lost_splitter_ids.extend(other.lost_splitter_ids);
    output.ground_truth.merge_task(&other.ground_truth);
    output
}
