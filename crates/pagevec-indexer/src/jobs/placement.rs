//! The job that changes what the query nodes hold: the shards of segments, and the resident prefix of their codes.
//!
//! Rows keep their positions, so it rewrites and locks no run.

use futures::FutureExt;
use pagevec_catalog::PlacementSummary;
use pagevec_error::Result;
use pagevec_serving::LoadedIndex;

use super::context::{Job, JobMode};
use super::maintenance_job::{JobLauncher, MaintenanceJob};
use crate::placement::code_width::{has_full_shard, needs_width_change, plan_width_changes};
use crate::placement::fleet_monitor::{FleetState, PlacementBudget};
use crate::placement::rebalancer::{
    PlacementChange, RebalancingPlan, adopt_current_placement, is_placement_due, needs_rebalancing,
    summarize_placement,
};
use crate::publication::candidate::{EditKind, ResolvedEdit};

pub struct PlacementJob;

impl MaintenanceJob for PlacementJob {
    fn start_due_jobs(&mut self, launcher: &mut JobLauncher) {
        let fleet = launcher.factory.services.run_builder.fleet_monitor.observe_fleet();
        let name = &launcher.factory.term.namespace.name;
        let is_due = |summary: Option<PlacementSummary>| {
            is_placement_due(&fleet, name, summary)
                || summary.is_some_and(|summary| {
                    let budget = compute_index_budget(&fleet, name, &launcher.version.index);
                    budget.is_open && needs_width_change(&summary, &budget)
                })
        };
        if launcher.count_own_jobs() == 0
            && launcher.version.head.index.is_some_and(|index| is_due(index.placement))
        {
            launcher.spawn_job(JobMode::Background, |job| run_placement(job).boxed());
        }
    }
}

/// Does the first of these that is due: storing the current nodes, one change of widths, or a whole rebalancing.
async fn run_placement(job: Job) -> Result<()> {
    let (snapshot, environment) =
        (job.term.confirm_version().await?, job.term.catalog.store.get_environment());
    let (index, has_summary) =
        (snapshot.index.clone(), snapshot.head.index.is_none_or(|index| index.placement.is_some()));
    drop(snapshot);
    let ((summary, budget), locator) =
        (measure_placement(&job, &index), job.candidate_builder.segment_locator.clone());
    let needs_rebalancing = needs_rebalancing(&summary, &budget);
    if needs_rebalancing
        && let Some(change) = adopt_current_placement(&index, &locator, budget.goal.fleet_hash)
    {
        return publish_change(&job, &change).await;
    }
    let widths = plan_width_changes(&index.manifest.runs, &budget);
    if !widths.is_empty() || !has_summary {
        let (namespace, run_count) = (&job.term.namespace.name, widths.len());
        tracing::info!(%namespace, run_count, code_width = ?widths.values().next(), "changing the resident code width");
        return publish_change(&job, &PlacementChange::Widths(widths)).await;
    }
    if !needs_rebalancing {
        return Ok(());
    }

    let traffic = &job.run_builder.fleet_monitor.traffic;
    let (loads, seed) = (traffic.get_observed_loads(&job.term.namespace.name), environment.draw_u64());
    let plan = environment
        .compute_background(move || RebalancingPlan::compute(&index, &locator, &budget, loads, seed))
        .await?;
    environment.count_event_if(true, "rebalancing");
    loop {
        let index = job.retry_step(|| job.term.confirm_version()).await?.index.clone();
        let (summary, budget) = measure_placement(&job, &index);
        // The plan assumes these nodes and segment sizes. The next job continues from the table that this one has reached.
        if budget.goal.fleet_hash != plan.goal.fleet_hash || needs_width_change(&summary, &budget) {
            return Ok(());
        }
        let (change, is_last) = plan.plan_step(&index);
        drop(index);
        publish_change(&job, &change).await?;
        if is_last {
            traffic.record_rebalancing(&job.term.namespace.name);
            tracing::info!(namespace = %job.term.namespace.name, node_count = plan.goal.node_count, "rebalanced the segments");
            return Ok(());
        }
    }
}

fn compute_index_budget(fleet: &FleetState, name: &str, index: &LoadedIndex) -> PlacementBudget {
    let budget = fleet.compute_budget(name, index.run_set.get_usage().size);
    PlacementBudget { has_full_shard: has_full_shard(index, &budget), ..budget }
}

fn measure_placement(job: &Job, index: &LoadedIndex) -> (PlacementSummary, PlacementBudget) {
    let fleet = job.run_builder.fleet_monitor.observe_fleet();
    (summarize_placement(index), compute_index_budget(&fleet, &job.term.namespace.name, index))
}

async fn publish_change(job: &Job, change: &PlacementChange) -> Result<()> {
    let builder = &job.candidate_builder;
    let prefetch = || async {
        let base = job.term.confirm_version().await?;
        Ok((builder.prefetch_placement(&base, change).await?, change.count_replaced_bytes(&base.index)))
    };
    let (ref preview, replaced_bytes) = job.retry_step(prefetch).await?;
    let size = preview.run_set.get_usage().size;
    let resolve_edit = |_| async move {
        let mut resolved = ResolvedEdit::without_rows(EditKind::Placement);
        (resolved.preview, resolved.placement) = (Some(preview.clone()), change.clone());
        Ok(resolved)
    };
    job.publish_replacement(size, replaced_bytes, resolve_edit).await
}
