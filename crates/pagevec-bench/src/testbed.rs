//! A local cluster with the initial rows loaded and its nodes warm.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;

use crate::check::RecallOptions;
use crate::client::Client;
use crate::cluster::{Cluster, ClusterOptions, Role};
use crate::dataset::{Dataset, DatasetOptions};
use crate::load::LoadOptions;
use crate::retry::retry_request;
use crate::target::Target;
use crate::upload::{import_rows, write_initial_rows};

/// The namespace of local clusters, and the default for remote ones.
pub const NAMESPACE: &str = "bench";

/// Everything that defines a run on a local cluster.
#[derive(Clone, Debug, clap::Args)]
pub struct TestbedOptions {
    /// Directory for the report, the plots and the processes' logs
    #[arg(long, default_value = "target/bench")]
    pub output_directory: PathBuf,
    /// Loads the initial rows through the write API, with attributes, instead of importing them
    #[arg(long)]
    pub load_by_writes: bool,
    #[command(flatten)]
    pub dataset: DatasetOptions,
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub load: LoadOptions,
    #[command(flatten)]
    pub recall: RecallOptions,
}

/// Measurements from before the load.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SetupFigures {
    pub row_count: u64,
    /// The RSS of all query nodes before any rows existed. Absent if the store already had the rows.
    pub empty_rss_megabytes: Option<f64>,
    /// Absent if the store already had the rows.
    pub load_seconds: Option<f64>,
    pub indexer_cpu_seconds: f64,
    pub written_bytes_per_row: f64,
}

/// A cluster and the namespace on it.
pub struct Testbed {
    pub cluster: Cluster,
    pub target: Arc<Target>,
    pub setup: SetupFigures,
}

impl Testbed {
    /// Starts a cluster with the dataset's initial rows.
    pub async fn start(options: &TestbedOptions) -> Result<Self> {
        let dataset = Arc::new(Dataset::open(&options.dataset)?);
        let row_count = dataset.get_initial_row_count();
        ensure!(row_count > 0, "--rows must be positive");
        Self::start_with_rows(options, dataset, row_count, async |target| {
            if options.load_by_writes {
                write_initial_rows(target).await
            } else {
                import_rows(target, row_count, |id| id).await
            }
        })
        .await
    }

    /// Starts a cluster, and calls `load_rows` unless the store directory already has `row_count` rows.
    pub async fn start_with_rows(
        options: &TestbedOptions,
        dataset: Arc<Dataset>,
        row_count: u64,
        load_rows: impl AsyncFnOnce(&Target) -> Result<()>,
    ) -> Result<Self> {
        let client = Client::new(NAMESPACE, None)?;
        let log_directory = options.output_directory.join("logs");
        let cluster = Cluster::start(&options.cluster, row_count, client.clone(), &log_directory).await?;
        let urls: Vec<_> = cluster
            .list_nodes(Role::Query)
            .into_iter()
            .map(|node| cluster.get_endpoint(node).url.to_string())
            .collect();
        let target = Arc::new(Target::new(
            dataset,
            client,
            &urls,
            Some(cluster.store.clone()),
            cluster.monitor.clone(),
        ));
        let mut setup = SetupFigures { row_count, ..SetupFigures::default() };
        match retry_request(|| target.client.count(&urls[0])).await {
            Ok((_, count)) => {
                ensure!(count == row_count, "--store-directory has {count} rows, expected {row_count}")
            }
            Err(failure) if failure.status == Some(404) => {
                eprintln!("loading {row_count} rows");
                setup.empty_rss_megabytes =
                    Some(cluster.monitor.read_usage(Role::Query).resident_bytes as f64 / 1e6);
                let start = Instant::now();
                load_rows(&target).await?;
                target.wait_until_indexed().await?;
                setup.load_seconds = Some(start.elapsed().as_secs_f64());
                setup.indexer_cpu_seconds = cluster.monitor.read_usage(Role::Indexer).cpu_seconds;
                setup.written_bytes_per_row =
                    cluster.store.get_statistics().await?.total.write_bytes as f64 / row_count as f64;
                eprintln!(
                    "loaded in {:.1?}: {:.0} rows per indexer CPU-second, {:.0} bytes written per row",
                    start.elapsed(),
                    row_count as f64 / setup.indexer_cpu_seconds,
                    setup.written_bytes_per_row
                );
            }
            Err(failure) => return Err(failure.into()),
        }
        // Warming makes each node confirm the head once per node, and those latencies set its hedge delay.
        cluster.store.configure(&json!({"profile": options.cluster.profile})).await?;
        target.warm_nodes().await?;
        Ok(Self { cluster, target, setup })
    }
}
