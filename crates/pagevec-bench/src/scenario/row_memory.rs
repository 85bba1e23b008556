//! The memory of rows with long ids, attributes and text, on the only query node.

use anyhow::{Context, Result, ensure};
use pagevec_dataset::ArchiveAttributes;
use reqwest::Method;
use serde_json::{Value, json};

use super::run::Run;
use super::workloads::require_normal_service;
use crate::client::send_request;
use crate::cluster::Role;
use crate::retry::retry_request;

const MAX_BYTES_PER_ROW: f64 = 220.0;
/// The codes of the column and one page of its dictionary.
const MAX_TEXT_FILTER_BYTES_PER_ROW: f64 = 16.0;

/// Measures the memory before and after a filter on the text, and then holds the load for two phases.
pub async fn measure_row_memory(run: &mut Run) -> Result<()> {
    let (initial_bytes, transient_bytes) = read_bytes_per_row(run).await?;
    run.require_cost_at_most(
        "bytes of memory per row and replica",
        initial_bytes - transient_bytes,
        MAX_BYTES_PER_ROW,
    );
    run.add_measurement("bytes per row of evictable pages", transient_bytes);

    let (target, text) = (run.target.clone(), ArchiveAttributes::generate(0).text);
    let body = json!({"filters": ["text", "NotEq", text], "aggregate_by": {"count": ["Count"]}});
    let build_request = || target.client.build_request(Method::POST, &target.pick_node().url, 2, "/query");
    retry_request(|| send_request::<Value>(build_request().json(&body))).await?;
    let added_bytes = read_bytes_per_row(run).await?.0 - initial_bytes;
    run.require_cost_at_most(
        "bytes per row that a filter on text adds",
        added_bytes,
        MAX_TEXT_FILTER_BYTES_PER_ROW,
    );

    run.run_phases(2.0).await;
    let whole = run.stop_load().await?;
    run.add_measurement("record reads per query", run.measure(&whole).reported_reads_per_query);
    require_normal_service(run, &whole);
    Ok(())
}

/// Returns all index memory, and the part of it that only caches pages.
async fn read_bytes_per_row(run: &mut Run) -> Result<(f64, f64)> {
    let row_count = run.target.dataset.get_initial_row_count();
    let cluster = run.get_cluster()?;
    let nodes = cluster.list_nodes(Role::Query);
    ensure!(nodes.len() == 1, "row-memory needs --query-nodes 1, got {}", nodes.len());
    let metrics = cluster.read_metrics(nodes[0]).await?;
    let total_bytes =
        metrics.get("pagevec_index_memory_bytes").context("pagevec_index_memory_bytes is missing")?;
    // Release 0.1.0 lacks this series.
    let transient_bytes = metrics.get("pagevec_transient_memory_bytes").unwrap_or(&0.0);
    Ok((total_bytes / row_count as f64, transient_bytes / row_count as f64))
}
