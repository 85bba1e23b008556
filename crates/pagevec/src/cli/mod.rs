//! The command line.

mod allocator;
mod audit;
mod credentials;
mod demo;
mod dev;
mod local_cluster;
mod process;
mod promote;
mod recover_head;
mod serve;
mod serve_arguments;
mod status;
mod warnings;

use std::num::NonZeroUsize;

use pagevec_store::{StoreOptions, TestStore};

pub(crate) use process::listen_for_stop;
pub use serve_arguments::ConnectionArguments;

/// Nearest-neighbor search service whose index lives in object storage
#[derive(Debug, clap::Parser)]
#[command(name = "pagevec", version)]
pub enum Command {
    /// Start a local cluster, load generated vectors, print latency and recall, and exit
    Demo(demo::DemoArguments),
    /// Run a test store, query nodes and an indexer on this machine
    Dev(dev::DevArguments),
    /// Run one node
    Serve(Box<serve_arguments::ServeArguments>),
    /// Load .npy, .fvecs, .fbin, Parquet or JSON Lines files into a namespace
    Import(Box<crate::bulk::ImportArguments>),
    /// Write the rows of one version as Parquet
    Export(crate::bulk::ExportArguments),
    /// Copy all namespaces and snapshots to a directory or bucket. A repeated backup adds only the changes
    Backup(crate::bulk::BackupArguments),
    /// Create the namespaces and snapshots of a backup that the cluster lacks
    Restore(crate::bulk::RestoreArguments),
    /// Show nodes, namespaces, versions, recall and backlog
    Status(status::StatusArguments),
    /// Make a standby fleet the one that writes, and fence the previous one
    Promote(promote::PromoteArguments),
    /// Replace a missing, corrupt or rolled-back head of a namespace
    RecoverHead(recover_head::RecoverHeadArguments),
    /// The store process of `dev` and `demo`, which therefore need no second executable
    #[command(hide = true)]
    TestStore {
        #[command(flatten)]
        options: StoreOptions,
        #[arg(long)]
        exit_with_stdin: bool,
    },
}

/// Runs `command` to its end.
pub fn run_command(command: Command) -> anyhow::Result<()> {
    // Each store read in progress holds a connection.
    pagevec_store::reserve_descriptors();
    scopeguard::defer! { crate::log_output::flush_log_lines(); }
    match command {
        Command::Demo(arguments) => run_future(None, demo::run_demo(arguments)),
        Command::Dev(arguments) => run_future(Some(NonZeroUsize::MIN), dev::run_dev(arguments)),
        Command::Serve(arguments) => run_future(
            Some(arguments.get_io_thread_count()),
            process::run_while_parent_lives(arguments.exit_with_stdin, serve::run_serve(*arguments)),
        ),
        Command::Import(arguments) => run_future(None, crate::bulk::run_import(*arguments)),
        Command::Export(arguments) => run_future(None, crate::bulk::run_export(arguments)),
        Command::Backup(arguments) => run_future(None, crate::bulk::run_backup(arguments)),
        Command::Restore(arguments) => run_future(None, crate::bulk::run_restore(arguments)),
        Command::Status(arguments) => run_future(Some(NonZeroUsize::MIN), status::run_status(arguments)),
        Command::Promote(arguments) => run_future(Some(NonZeroUsize::MIN), promote::run_promote(arguments)),
        Command::RecoverHead(arguments) => {
            run_future(Some(NonZeroUsize::MIN), recover_head::run_recover_head(arguments))
        }
        Command::TestStore { options, exit_with_stdin } => {
            let store = TestStore::start(options)?;
            let serve = async {
                let stop = process::listen_for_stop()?;
                process::announce_url(&store.get_endpoint());
                stop.await;
                Ok(())
            };
            run_future(Some(NonZeroUsize::MIN), process::run_while_parent_lives(exit_with_stdin, serve))
        }
    }
}

/// Runs `future` on a new runtime with `thread_count` workers, by default one per CPU.
fn run_future(
    thread_count: Option<NonZeroUsize>,
    future: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(thread_count) = thread_count {
        builder.worker_threads(thread_count.get());
    }
    let runtime = builder.enable_all().thread_name("pagevec-io").build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}
