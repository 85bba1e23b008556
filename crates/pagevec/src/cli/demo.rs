//! `pagevec demo`: loads generated vectors into a local cluster and measures it.

use std::collections::HashMap;
use std::io::{Write, stdout};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use indicatif::{ProgressBar, ProgressStyle};
use pagevec_dataset::{ExactSearch, Generator, Metric, compute_recall, npy};
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value as Json, json};
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use super::local_cluster::{LocalCluster, LocalClusterArguments};
use super::process::listen_for_stop;
use crate::client::Client;

const NAMESPACE: &str = "demo";
const TOP_K: usize = 10;
const WRITE_COUNT: u64 = 20;

#[derive(Debug, clap::Args)]
pub struct DemoArguments {
    /// Vectors to load, of 768 dimensions each
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u64).range(TOP_K as u64..))]
    rows: u64,
    /// Queries to send
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    queries: u64,
    /// Queries per second
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[command(flatten)]
    cluster: LocalClusterArguments,
}

#[derive(Deserialize)]
struct Answer {
    rows: Vec<AnswerRow>,
    index_version: u64,
    performance: Performance,
}

#[derive(Deserialize)]
struct AnswerRow {
    id: u64,
}

#[derive(Deserialize)]
struct Performance {
    store_reads: u64,
}

pub async fn run_demo(arguments: DemoArguments) -> anyhow::Result<()> {
    let (stop, mut hangup) = (listen_for_stop()?, signal(SignalKind::hangup())?);
    let directory = tempfile::Builder::new().prefix("pagevec-demo-").tempdir()?;
    let LocalClusterArguments { query_nodes, profile } = &arguments.cluster;
    writeln!(
        stdout(),
        "Starting an object store ({profile} profile), {query_nodes} query nodes and an indexer"
    )?;
    let cluster = LocalCluster::start(&arguments.cluster, 0, None).await?;
    let result = tokio::select! {
        result = run_workload(&arguments, &cluster, directory.path()) => result,
        () = stop => Err(anyhow::anyhow!("interrupted")),
        _ = hangup.recv() => Err(anyhow::anyhow!("the terminal was closed")),
    };
    cluster.stop().await;
    result
}

async fn run_workload(
    arguments: &DemoArguments,
    cluster: &LocalCluster,
    directory: &Path,
) -> anyhow::Result<()> {
    let query_nodes = &cluster.nodes[..arguments.cluster.query_nodes.into()];
    let clients = query_nodes.iter().map(|node| node.create_client()).collect::<anyhow::Result<Vec<_>>>()?;
    let generator = Generator::new(0);
    let dimension = generator.get_dimension();

    writeln!(
        stdout(),
        "Loading and indexing {} generated vectors of {dimension} dimensions",
        arguments.rows
    )?;
    let rows = generator.generate_rows(0..arguments.rows);
    let path = directory.join("rows.npy");
    std::fs::write(&path, npy::encode_rows(&rows, dimension))
        .with_context(|| format!("cannot write {}", path.display()))?;
    let start_time = Instant::now();
    let mut import = Command::new(std::env::current_exe()?);
    import.args(["import", "--url", query_nodes[0].url.as_str(), "--namespace", NAMESPACE]).arg(&path);
    let status = import.kill_on_drop(true).status().await?;
    ensure!(status.success(), "pagevec import failed ({status})");
    let load_time = start_time.elapsed();

    writeln!(stdout(), "Sending {} top-{TOP_K} queries at {} per second", arguments.queries, arguments.rate)?;
    let queries = generator.generate_queries(0..arguments.queries);
    let store = cluster.store.create_client()?;
    let initial_read_count = get_store_read_count(&store).await?;
    let (latencies, answers): (Vec<_>, Vec<_>) =
        send_queries(&clients, queries.chunks(dimension), arguments.rate).await?.into_iter().unzip();
    let total_read_count = get_store_read_count(&store).await? - initial_read_count;
    let record_read_count: u64 = answers.iter().map(|answer| answer.performance.store_reads).sum();
    let recall = compute_mean_recall(&rows, &queries, dimension, &answers)?;

    writeln!(
        stdout(),
        "Inserting and deleting {WRITE_COUNT} rows, and reading each change from the next node"
    )?;
    let new_ids = arguments.rows..arguments.rows + WRITE_COUNT;
    let write_latencies =
        try_join_all(new_ids.map(|id| verify_writes(&clients, id, generator.generate_row(id)))).await?;

    let query_count = arguments.queries as f64;
    writeln!(stdout())?;
    writeln!(stdout(), "load and index   {load_time:.1?}")?;
    writeln!(stdout(), "write latency    {}, visible at once", format_percentiles(write_latencies.concat()))?;
    writeln!(stdout(), "query latency    {}", format_percentiles(latencies))?;
    writeln!(
        stdout(),
        "recall@{TOP_K}        {recall:.3} against exact search, at version {}",
        answers[0].index_version
    )?;
    writeln!(
        stdout(),
        "reads per query  {:.1} of vectors; {:.1} at the store, with version checks and heartbeats",
        record_read_count as f64 / query_count,
        total_read_count as f64 / query_count
    )?;
    Ok(())
}

async fn get_store_read_count(store: &Client) -> anyhow::Result<u64> {
    store.get_json::<Json>("/_admin/stats").await?["read_count"]
        .as_u64()
        .context("the store reported no read_count")
}

async fn search_vector(client: &Client, vector: &[f32]) -> anyhow::Result<Answer> {
    let body = json!({"rank_by": ["vector", "ANN", vector], "top_k": TOP_K});
    client.send_json(Method::POST, &format!("/v2/namespaces/{NAMESPACE}/query"), &body).await
}

/// Sends the queries in an open loop. Each latency starts at the query's scheduled time.
async fn send_queries(
    clients: &[Client],
    queries: impl ExactSizeIterator<Item = &[f32]>,
    rate: u32,
) -> anyhow::Result<Vec<(Duration, Answer)>> {
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len}")?;
    let progress = ProgressBar::new(queries.len() as u64).with_style(style);
    let start_time = Instant::now();
    let progress = &progress;
    let results = try_join_all(queries.enumerate().map(|(index, vector)| async move {
        let send_time = start_time + Duration::from_secs(index as u64) / rate;
        tokio::time::sleep_until(send_time).await;
        let answer = search_vector(&clients[index % clients.len()], vector).await?;
        progress.inc(1);
        anyhow::Ok((send_time.elapsed(), answer))
    }))
    .await;
    progress.finish_and_clear();
    results
}

fn compute_mean_recall(
    rows: &[f32],
    queries: &[f32],
    dimension: usize,
    answers: &[Answer],
) -> anyhow::Result<f64> {
    let search = ExactSearch::new(queries, dimension, Metric::Cosine, TOP_K);
    search.add_rows(0, rows);
    let mut recall_sum = 0.0;
    for ((query, expected), answer) in queries.chunks(dimension).zip(search.into_neighbors()).zip(answers) {
        let mut distances = HashMap::new();
        for row in &answer.rows {
            let vector = rows
                .chunks(dimension)
                .nth(row.id as usize)
                .with_context(|| format!("unknown id {}", row.id))?;
            distances.insert(row.id, Metric::Cosine.compute_distance(query, vector));
        }
        recall_sum += compute_recall(&expected, distances.into_values());
    }
    Ok(recall_sum / answers.len() as f64)
}

/// Inserts and deletes one row, checks each change on another node, and returns both write latencies.
async fn verify_writes(clients: &[Client], id: u64, vector: Vec<f32>) -> anyhow::Result<Vec<Duration>> {
    let (writer, reader) =
        (&clients[id as usize % clients.len()], &clients[(id as usize + 1) % clients.len()]);
    let mut latencies = Vec::new();
    for (body, is_expected) in
        [(json!({"upsert_rows": [{"id": id, "vector": vector}]}), true), (json!({"deletes": [id]}), false)]
    {
        let start_time = Instant::now();
        writer.send_json::<Json>(Method::POST, &format!("/v2/namespaces/{NAMESPACE}"), &body).await?;
        latencies.push(start_time.elapsed());
        let is_present = search_vector(reader, &vector).await?.rows.iter().any(|row| row.id == id);
        ensure!(is_present == is_expected, "a query did not reflect an acknowledged write of id {id}");
    }
    Ok(latencies)
}

fn format_percentiles(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    let get_percentile_ms =
        |percent: usize| latencies[(latencies.len() * percent).div_ceil(100) - 1].as_millis();
    format!("p50 {} ms, p99 {} ms", get_percentile_ms(50), get_percentile_ms(99))
}
