//! The `pagevec-bench` command line.

use anyhow::{Result, bail};
use clap::Parser;
use pagevec_bench::{benchmark, filter_sweep, generate, remote, scenario, store};
use tokio::signal::unix::{SignalKind, signal};

/// Benchmarks and fault scenarios for pagevec
#[derive(Parser)]
#[command(version, args_override_self = true)]
enum Command {
    /// Starts a local cluster, loads a dataset and measures steady load
    Benchmark(Box<benchmark::BenchmarkOptions>),
    /// Runs named fault and growth scenarios on local clusters
    Scenario(scenario::ScenarioOptions),
    /// Measures filtered queries over matters, custodians and dates on a local cluster
    #[command(
        mut_arg("rate", |argument| argument.default_value("100")),
        mut_arg("seconds", |argument| argument.default_value("5")),
        mut_arg("recall_queries", |argument| argument.default_value("200"))
    )]
    Filters(Box<filter_sweep::FilterSweepOptions>),
    /// Writes generated rows and queries as .npy files
    Generate(generate::GenerateOptions),
    /// Runs the test store with a lossless codec for generated rows
    Store(Box<store::CodecStoreOptions>),
    /// Imports a dataset into a running cluster, from one machine or many
    LoadGenerated(remote::ImportOptions),
    /// Computes exact neighbors among a share of the rows, for `report --ground-truth`
    GroundTruth(remote::GroundTruthOptions),
    /// Applies load to a running cluster and writes the history
    Run(Box<remote::RunOptions>),
    /// Looks up every id that the histories wrote, such as after a restart of all machines
    Audit(remote::AuditOptions),
    /// Checks histories and prints their merged figures
    Report(remote::ReportOptions),
}

async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Benchmark(options) => benchmark::run_benchmark(&options).await,
        Command::Scenario(options) => scenario::run_scenarios(&options).await,
        Command::Filters(options) => filter_sweep::run_filter_sweep(&options).await,
        Command::Generate(options) => {
            tokio::task::spawn_blocking(move || generate::run_generate(&options)).await?
        }
        Command::Store(options) => store::run_store(*options).await,
        Command::LoadGenerated(options) => remote::run_import(&options).await,
        Command::GroundTruth(options) => {
            tokio::task::spawn_blocking(move || remote::run_ground_truth(&options)).await?
        }
        Command::Run(options) => remote::run_load(&options).await,
        Command::Audit(options) => remote::run_audit(&options).await,
        Command::Report(options) => tokio::task::spawn_blocking(move || remote::run_report(&options)).await?,
    }
}

fn main() -> Result<()> {
    let command = Command::parse();
    // Every request in flight holds a socket.
    pagevec_store::reserve_descriptors();
    let runtime = tokio::runtime::Runtime::new()?;
    // Dropping the command's future on a signal kills its child processes.
    let result = runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            result = run_command(command) => result,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    });
    runtime.shutdown_background();
    result
}
