//! Commands for a cluster that is already running. Each can be spread over several machines.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::check::{RecallOptions, TruthCase, check_histories, compute_ground_truth};
use crate::client::{Client, StoreAdmin};
use crate::dataset::{Dataset, DatasetOptions};
use crate::history::{History, read_binary_file, write_binary_file};
use crate::load::{Load, LoadOptions, audit_histories, sleep_window};
use crate::report::{self, RunReport, compute_figures};
use crate::target::Target;
use crate::testbed::NAMESPACE;
use crate::upload::Import;

/// Locates the cluster and the namespace.
#[derive(Clone, Debug, clap::Args)]
pub struct RemoteOptions {
    /// Base URLs of the query nodes
    #[arg(long, required = true, num_args = 1.., value_delimiter = ',')]
    urls: Vec<String>,
    /// The namespace
    #[arg(long, default_value = NAMESPACE)]
    namespace: String,
    /// The bearer token
    #[arg(long, env = "PAGEVEC_API_KEY", hide_env_values = true)]
    api_key: Option<String>,
    /// URL of pagevec-store, whose counters give the reads per query. Give it to one client only
    #[arg(long)]
    store_url: Option<String>,
    #[command(flatten)]
    dataset: DatasetOptions,
}

impl RemoteOptions {
    fn connect(&self) -> Result<Arc<Target>> {
        let dataset = Arc::new(Dataset::open(&self.dataset)?);
        let client = Client::new(&self.namespace, self.api_key.as_deref())?;
        let store = self.store_url.as_deref().map(StoreAdmin::new).transpose()?;
        Ok(Arc::new(Target::new(dataset, client, &self.urls, store, Arc::default())))
    }
}

/// One machine's share of some work.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    index: u64,
    count: u64,
}

impl std::str::FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("expected INDEX/COUNT")?;
        let share = Self { index: index.parse()?, count: count.parse()? };
        ensure!(share.index < share.count, "index {index} must be less than count {count}");
        Ok(share)
    }
}

impl Share {
    fn select_range(self, length: u64) -> Range<u64> {
        length * self.index / self.count..length * (self.index + 1) / self.count
    }
}

/// The step of a distributed import.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum ImportStep {
    /// Begin, upload and commit from this machine
    All,
    /// Print the id of a new import
    Begin,
    /// Generate and upload --share of the rows
    Upload,
    /// Commit, and wait until the rows are published and the nodes are warm
    Commit,
}

/// Options of the `load-generated` command.
#[derive(Clone, Debug, clap::Args)]
pub struct ImportOptions {
    /// The step to perform. Every step needs the same dataset options
    #[arg(long, value_enum, default_value_t = ImportStep::All)]
    step: ImportStep,
    /// The output of the begin step
    #[arg(long, required_if_eq_any = [("step", "upload"), ("step", "commit")])]
    import_id: Option<String>,
    /// This machine's share of the upload
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    share: Share,
    /// The lowest id of this import, which ends at --rows
    #[arg(long, default_value_t = 0)]
    first_id: u64,
    #[command(flatten)]
    remote: RemoteOptions,
}

/// Performs one step of an import of the initial rows.
pub async fn run_import(options: &ImportOptions) -> Result<()> {
    let target = options.remote.connect()?;
    let row_count = target.dataset.get_initial_row_count().checked_sub(options.first_id);
    let row_count = row_count.context("--first-id exceeds --rows")?;
    let resume_import = |id| Import::resume(&target, id, options.first_id);
    let import = resume_import(options.import_id.clone().unwrap_or_default());
    match options.step {
        ImportStep::All => {
            let import = resume_import(Import::begin(&target).await?.get_id().into());
            import.upload_parts(0..import.count_parts(row_count), row_count, |id| id).await?;
            import.commit(row_count).await?;
        }
        ImportStep::Commit => import.commit(row_count).await?,
        ImportStep::Begin => {
            println!("{}", Import::begin(&target).await?.get_id());
            return Ok(());
        }
        ImportStep::Upload => {
            return import
                .upload_parts(options.share.select_range(import.count_parts(row_count)), row_count, |id| id)
                .await;
        }
    }
    target.warm_nodes().await
}

/// Options of the `ground-truth` command.
#[derive(Clone, Debug, clap::Args)]
pub struct GroundTruthOptions {
    /// The file to write
    output: PathBuf,
    /// This machine's share of the rows
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    share: Share,
    /// Number of held-out queries
    #[arg(long, default_value_t = 2000)]
    query_count: u64,
    /// Neighbors per query; those past top_k replace rows that are deleted later
    #[arg(long, default_value_t = 40)]
    neighbor_count: usize,
    /// Also covers runs with this --filter. May be repeated
    #[arg(long, value_name = "JSON")]
    filter: Vec<String>,
    /// Number of held-out queries for each --filter [default: --query-count]
    #[arg(long)]
    filtered_query_count: Option<u64>,
    /// Also covers unfiltered runs with --short-query-fraction 1, with this many queries
    #[arg(long)]
    short_query_count: Option<u64>,
    #[command(flatten)]
    dataset: DatasetOptions,
}

/// Searches a share of the initial rows exactly.
pub fn run_ground_truth(options: &GroundTruthOptions) -> Result<()> {
    let dataset = Dataset::open(&options.dataset)?;
    let rows = options.share.select_range(dataset.get_initial_row_count());
    let short_dataset;
    let mut cases =
        vec![TruthCase { query_dataset: &dataset, filter: None, query_count: options.query_count }];
    cases.extend(options.filter.iter().map(|filter| TruthCase {
        query_dataset: &dataset,
        filter: Some(filter),
        query_count: options.filtered_query_count.unwrap_or(options.query_count),
    }));
    if let Some(query_count) = options.short_query_count {
        short_dataset =
            Dataset::open(&DatasetOptions { short_query_fraction: 1.0, ..options.dataset.clone() })?;
        cases.push(TruthCase { query_dataset: &short_dataset, filter: None, query_count });
    }
    write_binary_file(&options.output, &compute_ground_truth(&dataset, rows, options.neighbor_count, &cases)?)
}

/// Options of the `run` command.
#[derive(Clone, Debug, clap::Args)]
pub struct RunOptions {
    /// The history file to write
    output: PathBuf,
    /// Unix time in seconds at which the warm-up starts, so that several clients overlap
    #[arg(long)]
    start_time: Option<f64>,
    /// The histories of all earlier runs that wrote to the namespace
    #[arg(long, num_args = 1..)]
    earlier: Vec<PathBuf>,
    /// Starts at the first held-out query instead of after those of --earlier
    #[arg(long)]
    restart_queries: bool,
    /// Deletes the initial ids that match this filter, and prolongs the run until that ends. Needs --change-fraction 0
    #[arg(long, value_name = "JSON")]
    delete_filter: Option<String>,
    #[command(flatten)]
    remote: RemoteOptions,
    #[command(flatten)]
    load: LoadOptions,
}

fn read_histories(paths: &[PathBuf]) -> Result<Vec<History>> {
    paths.iter().map(|path| read_binary_file(path)).collect()
}

/// Removes the queries of `histories`, which their own reports check, and the option that affects only those.
fn remove_queries(histories: &mut [History], dataset: &DatasetOptions) {
    for history in histories {
        history.queries = Vec::new();
        history.dataset.short_query_fraction = dataset.short_query_fraction;
    }
}

/// Applies load, writes the history and prints this client's latency.
pub async fn run_load(options: &RunOptions) -> Result<()> {
    ensure!(
        options.delete_filter.is_none() || options.load.change_fraction == 0.0,
        "--delete-filter needs --change-fraction 0, because a step does not name the ids that it deletes"
    );
    let target = options.remote.connect()?;
    let mut earlier_histories = read_histories(&options.earlier)?;
    if options.restart_queries {
        remove_queries(&mut earlier_histories, target.dataset.get_options());
    }
    let load = Load::start(target.clone(), &options.load, &earlier_histories, options.start_time).await?;
    let delete_rows = async {
        match &options.delete_filter {
            Some(filter) if options.load.client_index == 0 => {
                load.recorder.record_filter_deletion(filter).await
            }
            _ => Ok(()),
        }
    };
    let (_, deletion_result) = tokio::join!(sleep_window(options.load.seconds), delete_rows);
    // Later runs need the writes of this one, even if its audit fails.
    let recorder = load.recorder.clone();
    let result = load.finish().await;
    write_binary_file(&options.output, &*recorder.history.lock())?;
    let history = deletion_result.and(result)?;
    let figures =
        compute_figures(std::slice::from_ref(&history), &history.window, target.dataset.get_dimension());
    for (name, value) in figures.list_values().into_iter().filter(|(_, value)| !value.is_nan()) {
        println!("{name:<34} {:>11}", report::format_value(value));
    }
    Ok(())
}

/// Options of the `audit` command.
#[derive(Clone, Debug, clap::Args)]
pub struct AuditOptions {
    /// The histories of all runs that wrote to the namespace
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    #[command(flatten)]
    remote: RemoteOptions,
}

/// Fails unless the namespace holds exactly what the writes of the histories left.
pub async fn run_audit(options: &AuditOptions) -> Result<()> {
    let target = options.remote.connect()?;
    let mut histories = read_histories(&options.histories)?;
    remove_queries(&mut histories, target.dataset.get_options());
    let audit = audit_histories(target.clone(), &histories).await?;
    println!("looked up {} written ids", audit.lookups.iter().map(|it| it.request.len()).sum::<usize>());
    histories.push(audit);
    let (check, _) = tokio::task::block_in_place(|| check_histories(&histories, &target.dataset))?;
    report::print_check(&check);
    report::require_no_violations(&check)
}

/// Options of the `report` command.
#[derive(Clone, Debug, clap::Args)]
pub struct ReportOptions {
    /// The histories of the clients that ran at the same time
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    /// The histories of all earlier runs that wrote to the namespace
    #[arg(long, num_args = 1..)]
    earlier: Vec<PathBuf>,
    /// Leaves the requests to these nodes (indices into --urls) out of the figures, but checks them
    #[arg(long, value_delimiter = ',')]
    lost_nodes: Vec<usize>,
    /// Directory for the report and the plot
    #[arg(long, default_value = "target/bench")]
    output_directory: PathBuf,
    #[command(flatten)]
    recall: RecallOptions,
}

/// Merges, checks and scores histories. Fails if they break a promise.
pub fn run_report(options: &ReportOptions) -> Result<()> {
    let mut histories = read_histories(&[&options.earlier[..], &options.histories].concat())?;
    for history in &mut histories {
        history.outages.extend(options.lost_nodes.iter().map(|&node_index| (node_index, 0.0..f64::INFINITY)));
    }
    let dataset = Dataset::open(&histories[options.earlier.len()].dataset)?;
    remove_queries(&mut histories[..options.earlier.len()], dataset.get_options());
    let (check, model) = check_histories(&histories, &dataset)?;
    std::fs::create_dir_all(&options.output_directory)?;
    let measured = &histories[options.earlier.len()..];
    let reports =
        [RunReport::new("run", measured, &dataset, &model, &options.recall, &options.output_directory)?];
    report::write_json_report(&options.output_directory, &json!({"check": check, "runs": reports}))?;
    report::print_reports(&check, &reports);
    report::require_no_violations(&check)
}
