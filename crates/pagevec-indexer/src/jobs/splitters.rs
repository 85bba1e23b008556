//! The job that fits splitters to the live rows again, so that none is derived from a deleted row.
//!
//! No row moves: a splitter only chooses the regions of later rows. See `journal/bugs/splitter-keeps-purged-near-duplicates.md`.

use std::collections::BTreeMap;
use std::future::ready;

use futures::FutureExt;
use pagevec_catalog::{ArtifactId, Region, RegionPath};
use pagevec_error::Result;
use pagevec_serving::LoadedIndex;
use pagevec_serving::state::Manifest;

use super::context::{Job, JobMode};
use super::maintenance_job::{JobLauncher, MaintenanceJob};
use crate::building::capacity::Capacity;
use crate::building::source::Source;
use crate::building::step_runner::join_steps;
use crate::building::worker::{RefitSplitter, SampleRequest};
use crate::collection::purge::{find_next_delete_version, has_purged_runs};
use crate::publication::base::Base;
use crate::publication::candidate::{EditKind, ResolvedEdit};
use crate::scheduling::planner::CompactionPolicy;

pub struct SplitterRefitJob;

impl MaintenanceJob for SplitterRefitJob {
    /// A refit for a purge waits for its rewrites, which replace the runs that the job reads.
    fn start_due_jobs(&mut self, launcher: &mut JobLauncher) {
        let JobLauncher { version, now_ms, mut policy, .. } = *launcher;
        let manifest = &version.index.manifest;
        policy.purged_version.take_if(|purged_version| has_purged_runs(manifest, *purged_version));
        if list_stale_regions(manifest, policy, now_ms).next().is_some() && launcher.count_own_jobs() == 0 {
            launcher.spawn_job(JobMode::Background, |job| run_splitter_refit(job, policy, now_ms).boxed());
        }
    }
}

/// Returns the regions whose splitters may derive from a row whose erasure `policy` requires at `now_ms`.
fn list_stale_regions(
    manifest: &Manifest,
    policy: CompactionPolicy,
    now_ms: u64,
) -> impl Iterator<Item = (&RegionPath, &Region)> {
    (manifest.regions.iter())
        .filter(move |(_, region)| policy.compute_refit_time(region).is_some_and(|time_ms| time_ms <= now_ms))
}

/// Returns the child and the index of each run with live rows below a stale child of `region`, which is at `path`.
fn list_sampled_runs(manifest: &Manifest, path: &[u16], region: Region) -> Vec<(u16, usize)> {
    let runs = manifest.runs.iter().enumerate().filter(|(_, run)| run.get_live_count() > 0);
    let runs = runs.filter_map(|(index, run)| Some((*run.region.strip_prefix(path)?.first()?, index)));
    runs.filter(|&(child, _)| child < region.child_count && region.is_stale_child(child)).collect()
}

/// Returns the new splitter of `region`, or `None` if a later job has to train one.
async fn refit_region(
    job: &Job,
    index: &LoadedIndex,
    capacity: &Capacity,
    path: &[u16],
    region: Region,
) -> Result<Option<ArtifactId>> {
    let Some(splitter_id) = region.splitter_id else { return Ok(None) };
    let max_chunk_bytes = job.config.max_partition_input_bytes.min(capacity.get_partition_bytes());
    let runs = list_sampled_runs(&index.manifest, path, region);
    let create_sample = |child| {
        let runs = runs.iter().filter(|(other, _)| *other == child);
        let sources = runs.map(|&(_, run_index)| Source::from_run(index, run_index)).collect();
        (child, SampleRequest { sources, dimension: capacity.dimension, max_chunk_bytes })
    };
    let create_request = |header| {
        let children = (0..region.child_count).filter(|&child| region.is_stale_child(child));
        RefitSplitter { header, splitter_id, samples: children.map(create_sample).collect() }
    };
    job.steps.call_worker(create_request).await
}

async fn run_splitter_refit(job: Job, policy: CompactionPolicy, now_ms: u64) -> Result<()> {
    let Base { snapshot, pin, .. } = job.pin_base().await?;
    let (index, next_delete_version) = (snapshot.index.clone(), find_next_delete_version(&snapshot.head));
    let manifest = index.manifest.clone();
    let next_delete_ms = snapshot.head.log.first().map_or(now_ms, |entry| entry.time_ms);
    let capacity = job.run_builder.compute_capacity(snapshot.get_schema(), &index, 0);
    drop(snapshot);
    let regions = Vec::from_iter(list_stale_regions(&manifest, policy, now_ms));
    let refits = regions.iter().map(|(path, region)| refit_region(&job, &index, &capacity, path, **region));
    let splitter_ids = join_steps(refits.collect()).await?;
    drop((index, pin));
    let resolve_edit = |base: Base| {
        let (current, mut resolved) =
            (&base.snapshot.index.manifest, ResolvedEdit::without_rows(EditKind::Compaction));
        let live_counts = BTreeMap::from_iter(current.runs.iter().map(|run| (run.id, run.get_live_count())));
        let is_unchanged = |(_, run_index): (u16, usize)| {
            let run = &manifest.runs[run_index];
            live_counts.get(&run.id) == Some(&run.get_live_count())
        };
        for (&(path, &old), &splitter_id) in regions.iter().zip(&splitter_ids) {
            let Some(&(mut region)) =
                current.regions.get(path).filter(|region| region.splitter_id == old.splitter_id)
            else {
                continue;
            };
            resolved.edit.lost_splitter_ids.extend(old.splitter_id);
            if list_sampled_runs(&manifest, path, old).into_iter().all(is_unchanged) {
                region.clean_child_bits |= !old.clean_child_bits;
            }
            region.oldest_delete_version =
                if region.clean_child_bits == u64::MAX { u64::MAX } else { next_delete_version };
            region.oldest_delete_ms = next_delete_ms;
            if splitter_id.is_some() {
                resolved.edit.added_regions.insert(path.clone(), Region { splitter_id, ..region });
            }
        }
        ready(Ok(resolved))
    };
    job.publish_edit(resolve_edit).await
}
