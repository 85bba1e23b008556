//! Scenarios without faults: compaction, overload, skew, growth and difficult data.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;

use super::run::{P99_LIMIT_MS, Run};
use crate::check::{
    check_histories, {TruthCase, compute_ground_truth},
};
use crate::cluster::Role;
use crate::dataset::QueryVector;
use crate::history::{QueryClass, QueryRequest, Window, get_time};
use crate::load::{Load, LoadOptions, sleep_window};
use crate::report::{MIN_SCORED_ANSWER_COUNT, compute_figures};
use crate::retry::{retry_request, wait_until};
use crate::target::Target;
use crate::testbed::Testbed;
use crate::upload::import_rows;

const COMPACTION_TIMEOUT: Duration = Duration::from_secs(900);
const RAMP_FACTOR: f64 = 1.25;
/// Beyond this rate one client cannot offer three times as much.
const MAX_RAMP_RATE: f64 = 20_000.0;
/// Connections, request buffers and allocator slack, which `--memory` does not cover.
const NODE_OVERHEAD_MEGABYTES: f64 = 256.0;
pub const DEMAND_LOAD_METRIC: &str = r#"pagevec_segment_loads_total{cause="demand"}"#;
const DELETED_NEIGHBOR_COUNT: usize = 1000;

fn list_files(directory: &Path) -> Vec<(PathBuf, u64)> {
    let entries =
        walkdir::WalkDir::new(directory).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    entries.filter_map(|entry| Some((entry.path().to_owned(), entry.metadata().ok()?.len()))).collect()
}

pub fn require_normal_service(run: &mut Run, window: &Window) {
    run.require_availability();
    run.require_at_most("highest p99 ms of any 10 s", run.measure_worst_p99(window), P99_LIMIT_MS);
    run.require_at_most("failed queries", run.measure(window).failed_query_count, 0.0);
}

/// Steady load for three phases.
pub async fn hold_steady_load(run: &mut Run) -> Result<()> {
    run.run_phases(3.0).await;
    let whole = run.stop_load().await?;
    require_normal_service(run, &whole);
    Ok(())
}

/// Waits until compaction and garbage collection have removed 90% of the bytes that are stored now.
async fn wait_until_replaced(run: &mut Run) -> Result<()> {
    let files = list_files(&run.get_cluster()?.store_directory);
    let total_bytes: u64 = files.iter().map(|(_, bytes)| bytes).sum();
    wait_until("the initial objects are replaced and collected", COMPACTION_TIMEOUT, async || {
        run.target.monitor.check_processes()?;
        Ok(files.iter().filter(|(path, _)| path.exists()).map(|(_, bytes)| bytes).sum::<u64>()
            <= total_bytes / 10)
    })
    .await?;
    run.add_event("old run collected");
    Ok(())
}

/// Runs the load until the largest run has been replaced and collected, which deletes and a short erasure
/// deadline bring about. Returns the whole interval.
async fn run_replacement(run: &mut Run) -> Result<Window> {
    let initial_load_count = run.get_cluster()?.sum_metric(DEMAND_LOAD_METRIC).await?;
    wait_until_replaced(run).await?;
    run.run_phases(0.5).await;
    let whole = run.stop_load().await?;
    let load_count = run.get_cluster()?.sum_metric(DEMAND_LOAD_METRIC).await? - initial_load_count;
    run.add_measurement("segments loaded while a query or probe waited", load_count);
    Ok(whole)
}

/// The largest run is replaced under load.
pub async fn replace_largest_run(run: &mut Run) -> Result<()> {
    let whole = run_replacement(run).await?;
    require_normal_service(run, &whole);
    run.add_measurement("highest p99 ms after a publication", run.measure_p99_after_publications());
    run.require_cost_at_most(
        "throttled requests per second",
        run.measure(&whole).throttled_requests_per_second,
        0.0,
    );
    Ok(())
}

/// A replacement without a grace period. It requires correct answers, and that at least `min_restart_count`
/// queries meet a deleted object.
pub async fn delete_under_running_queries(run: &mut Run, min_restart_count: f64) -> Result<()> {
    let whole = run_replacement(run).await?;
    let restart_count = run.get_cluster()?.sum_metric("pagevec_query_restarts_total").await?;
    run.require_at_least("queries restarted after a missing object", restart_count, min_restart_count);
    run.add_measurement("p99 ms", run.measure(&whole).p99_ms);
    run.add_measurement("failed queries", run.measure(&whole).failed_query_count);
    Ok(())
}

/// Ramps the load up to find the capacity, then offers three times as much.
pub async fn offer_triple_capacity(run: &mut Run) -> Result<()> {
    let (normal_rate, mut peak_rate) = (run.options.load.rate / 4.0, 0.0f64);
    let max_rate = if run.is_small { run.options.load.rate } else { MAX_RAMP_RATE };
    let mut rate = normal_rate;
    run.control_load(|control| control.query_rate = rate);
    run.run_phases(0.25).await;
    let baseline = run.run_phases(0.25).await;
    while rate <= max_rate {
        run.control_load(|control| control.query_rate = rate);
        let step = run.run_phases(0.15).await;
        sleep_window(2.0 * P99_LIMIT_MS / 1000.0).await;
        let figures = run.measure(&step);
        peak_rate = peak_rate.max(figures.successful_queries_per_second);
        if figures.successful_queries_per_second < 0.9 * rate {
            break;
        }
        rate *= RAMP_FACTOR;
    }
    run.add_event(format!("3 x {peak_rate:.0} queries/s"));
    run.control_load(|control| control.query_rate = 3.0 * peak_rate);
    let overload = run.run_phases(1.0).await;
    run.add_event("normal load");
    run.control_load(|control| control.query_rate = normal_rate);
    let after = run.run_phases(0.8).await;
    run.stop_load().await?;
    let figures = run.measure(&overload);
    run.add_measurement("peak queries per second", peak_rate);
    run.require_at_least(
        "throughput, relative to the peak",
        figures.successful_queries_per_second / peak_rate,
        0.8,
    );
    run.require_at_most("p99 ms of refusals", figures.refusal_p99_ms, P99_LIMIT_MS);
    run.require_cost_at_most("failures without Retry-After", figures.failures_without_retry_after, 0.0);
    let budget_megabytes = run.get_cluster()?.node_memory_bytes as f64 / 1e6 + NODE_OVERHEAD_MEGABYTES;
    run.require_cost_at_most(
        "peak RSS of a query node in MB",
        figures.query_peak_megabytes,
        budget_megabytes,
    );
    run.require_at_most("p99 ms of successful queries", figures.successful_p99_ms, 1000.0);
    run.require_at_most("seconds until normal p99", run.measure_recovery_seconds(&baseline, &after), 10.0);
    Ok(())
}

/// 90% of the queries have one topic, which changes twice.
pub async fn move_hot_topic(run: &mut Run) -> Result<()> {
    for hot_topic in [0, 7, 23] {
        run.add_event(format!("topic {hot_topic}"));
        run.control_load(|control| control.hot_topic = hot_topic);
        run.run_phases(1.0).await;
    }
    let whole = run.stop_load().await?;
    require_normal_service(run, &whole);
    Ok(())
}

/// Returns the mean reported reads of `--seconds` of read-only load on the namespace as it is now.
async fn measure_reads(run: &Run, target: &Arc<Target>) -> Result<f64> {
    let options = LoadOptions {
        write_rate: 0.0,
        seconds: run.options.load.seconds.min(10.0),
        ..run.options.load.clone()
    };
    let earlier_histories = [run.recorder.history.lock().clone()];
    let load = Load::start(target.clone(), &options, &earlier_histories, None).await?;
    sleep_window(options.seconds).await;
    let histories = [load.finish().await?];
    Ok(compute_figures(&histories, &histories[0].window, target.dataset.get_dimension())
        .reported_reads_per_query)
}

/// Sustained ingest for one phase. Afterwards the reads are compared with a bulk build of the same rows.
pub async fn grow_namespace(run: &mut Run) -> Result<()> {
    let window = run.run_phases(1.0).await;
    let whole = run.stop_load().await?;
    let figures = run.measure(&whole);
    let last_reads =
        run.measure(&(window.end - 0.05 * run.options.load.seconds..window.end)).reported_reads_per_query;
    run.require_at_most("p99 ms", figures.p99_ms, P99_LIMIT_MS);
    run.add_measurement("highest p99 ms of any 10 s", run.measure_worst_p99(&whole));
    run.require_availability();
    run.require_at_most("refused or failed writes", figures.failed_write_count, 0.0);
    run.target.wait_until_settled().await?;
    let settled_reads = measure_reads(run, &run.target).await?;
    run.stop_cluster();

    let dataset = run.target.dataset.clone();
    let histories = [run.recorder.history.lock().clone()];
    let (_, model) = check_histories(&histories, &dataset)?;
    let source_rows = 0..model.get_totals(u64::MAX).1;
    let live_rows: Vec<u64> =
        source_rows.filter(|&source_row| model.get_live_id(source_row, u64::MAX).is_some()).collect();
    let row_count = live_rows.len() as u64;
    let mut options = run.options.clone();
    options.cluster.store_directory = None;
    options.output_directory.push("bulk-build");
    let bulk_build = Testbed::start_with_rows(&options, dataset, row_count, async |target| {
        import_rows(target, row_count, move |id| live_rows[id as usize]).await
    });
    let bulk_build = bulk_build.await?;
    let bulk_reads = measure_reads(run, &bulk_build.target).await?;
    run.add_measurement("live rows", row_count as f64);
    run.add_measurement("reads per query after a bulk build", bulk_reads);
    run.add_measurement("reads in the last 5% of the ingest, relative to that", last_reads / bulk_reads);
    run.require_cost_at_most("reads after the ingest, relative to that", settled_reads / bulk_reads, 1.5);
    Ok(())
}

/// Deletes the nearest rows of some queries, and repeats those queries until the deletes are indexed.
pub async fn delete_neighborhoods(run: &mut Run) -> Result<()> {
    let dataset = run.target.dataset.clone();
    // At most a tenth of the rows is deleted.
    let query_count = (dataset.get_initial_row_count() / 10 / DELETED_NEIGHBOR_COUNT as u64).max(1);
    let rows = 0..dataset.get_initial_row_count();
    let case = TruthCase { query_dataset: &dataset, filter: None, query_count };
    let ground_truth = compute_ground_truth(&dataset, rows, DELETED_NEIGHBOR_COUNT, &[case])?.remove(0);
    run.add_event(format!("delete {query_count} neighborhoods"));
    let recorder = &run.recorder;
    let send_vector = |vector| {
        recorder.record_query(QueryRequest { vector, class: QueryClass::DeletedNeighborhood }, get_time())
    };
    let send_query = |index| send_vector(QueryVector::HeldOut { index, row_index: 0 });
    for (index, neighbors) in (0..).zip(&ground_truth.neighbors) {
        retry_request(|| recorder.record_deletes(neighbors.iter().map(|neighbor| neighbor.id))).await?;
        send_query(index).await;
    }
    // The deleted rows nearest to the first query are further queries inside its neighborhood.
    for rows in ground_truth.neighbors[0][..MIN_SCORED_ANSWER_COUNT].chunks(MIN_SCORED_ANSWER_COUNT / 10) {
        let row_queries = rows.iter().map(|row| send_vector(QueryVector::SourceRow(row.id)));
        tokio::join!(join_all((0..query_count).map(send_query)), join_all(row_queries), run.run_phases(0.2));
    }
    let whole = run.stop_load().await?;
    run.require_availability();
    run.require_at_most("p99 ms", run.measure(&whole).p99_ms, P99_LIMIT_MS);
    Ok(())
}

/// An indexer with a tenth of the data's size as its memory imports the data and then rewrites it.
pub async fn compact_with_small_indexer(run: &mut Run) -> Result<()> {
    wait_until_replaced(run).await?;
    run.stop_load().await?;
    let memory_bytes = (run.options.cluster.indexer_memory_mib << 20) as f64;
    let data_bytes =
        run.target.dataset.get_initial_row_count() as f64 * run.target.dataset.get_dimension() as f64 * 4.0;
    run.require_at_least("vector bytes, relative to the indexer's memory", data_bytes / memory_bytes, 10.0);
    let peak_bytes = run.target.monitor.read_usage(Role::Indexer).peak_process_bytes as f64;
    run.require_cost_at_most(
        "peak RSS of the indexer, relative to its memory",
        peak_bytes / memory_bytes,
        1.0,
    );
    Ok(())
}

/// Plain beam search, which must miss the latency limit to show that the store's latency matters.
pub async fn hop_sequentially(run: &mut Run) -> Result<()> {
    run.run_phases(1.0).await;
    let whole = run.stop_load().await?;
    run.require_at_least("p99 ms", run.measure(&whole).p99_ms, P99_LIMIT_MS);
    Ok(())
}
