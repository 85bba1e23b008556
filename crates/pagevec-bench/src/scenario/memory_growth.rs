//! A namespace that outgrows the memory of its query nodes, which are then multiplied.

use anyhow::{Context, Result};

use super::run::{P99_LIMIT_MS, Run};
use crate::cluster::Role;

/// 40 nodes of 64 GB have this much memory per row after four billion rows have grown for a year.
const FINAL_BYTES_PER_ROW: f64 = 171.0;
const MAX_READ_RATIO: f64 = 1.3;

/// Returns the reads per query of one phase, after the maintenance has ended.
async fn measure_settled_reads(run: &Run) -> Result<f64> {
    run.target.wait_until_settled().await?;
    let window = run.run_phases(1.0).await;
    Ok(run.measure(&window).reported_reads_per_query)
}

/// Writes under query load until a row has [`FINAL_BYTES_PER_ROW`], and then adds nodes until it has `--bytes-per-row` again.
pub async fn outgrow_memory(run: &mut Run) -> Result<()> {
    let growth_ratio = run.options.cluster.bytes_per_row as f64 / FINAL_BYTES_PER_ROW;
    let final_row_count = run.target.dataset.get_initial_row_count() as f64 * growth_ratio;
    let initial_bits = run.target.read_metadata_number("code_bits").await?;
    run.target.wait_for_row_count(final_row_count as u64).await?;
    run.add_event("writes end");
    run.control_load(|control| control.write_request_rate = 0.0);
    let narrow_reads = measure_settled_reads(run).await?;
    run.add_measurement(
        "bits per dimension at the final size",
        run.target.read_metadata_number("code_bits").await?,
    );
    let metrics = run.get_cluster()?.read_metrics(0).await?;
    let capacity_ratio =
        metrics.get("pagevec_capacity_used_ratio").context("pagevec_capacity_used_ratio is missing")?;
    run.add_measurement("pagevec_capacity_used_ratio", *capacity_ratio);

    run.add_event("nodes join");
    let (target, node_count) = (run.target.clone(), f64::from(run.options.cluster.query_nodes));
    let cluster = run.get_cluster()?;
    let added_count = (node_count * (growth_ratio - 1.0)).round() as usize;
    for node in (0..added_count).map(|_| cluster.add_node(Role::Query)).collect::<Result<Vec<_>>>()? {
        cluster.wait_until_ready(node).await?;
        target.add_node(cluster.get_endpoint(node));
    }
    let narrow_bits = run.target.read_metadata_number("code_bits").await?;
    target
        .wait_for_metadata("the codes are widened", |metadata| {
            metadata["code_bits"].as_f64() > Some(narrow_bits)
        })
        .await?;
    let wide_reads = measure_settled_reads(run).await?;
    run.add_measurement("bits per dimension at the start", initial_bits);
    run.add_measurement(
        "bits per dimension with the added nodes",
        run.target.read_metadata_number("code_bits").await?,
    );

    let whole = run.stop_load().await?;
    let figures = run.measure(&whole);
    run.require_availability();
    run.require_at_most("p99 ms", figures.p99_ms, P99_LIMIT_MS);
    run.add_measurement("highest p99 ms of any 10 s", run.measure_worst_p99(&whole));
    run.require_at_most("refused or failed writes", figures.failed_write_count, 0.0);
    run.add_measurement("reads per query with the added nodes", wide_reads);
    run.require_cost_at_most(
        "reads without them, relative to that",
        narrow_reads / wide_reads,
        MAX_READ_RATIO,
    );
    Ok(())
}
