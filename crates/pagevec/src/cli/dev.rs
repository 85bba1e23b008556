//! `pagevec dev`: a local cluster that runs until it is interrupted.

use std::path::PathBuf;

use super::local_cluster::{LocalCluster, LocalClusterArguments};
use super::process::listen_for_stop;
use crate::output::print_line;

#[derive(Debug, clap::Args)]
pub struct DevArguments {
    /// Port of the first query node; the others follow it. 0 selects free ports
    #[arg(long, default_value_t = 7700)]
    port: u16,
    /// Directory of the store's objects, which survive a restart [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    cluster: LocalClusterArguments,
}

pub async fn run_dev(arguments: DevArguments) -> anyhow::Result<()> {
    let mut stop = std::pin::pin!(listen_for_stop()?);
    let mut cluster = tokio::select! {
        cluster = LocalCluster::start(&arguments.cluster, arguments.port, arguments.data_dir.as_deref()) => cluster?,
        () = &mut stop => return Ok(()),
    };
    for process in cluster.nodes.iter().chain([&cluster.store]) {
        print_line!(
            "{:<14}{:<24}pid {}",
            process.name,
            process.url.origin().ascii_serialization(),
            process.id
        );
    }
    match &arguments.data_dir {
        Some(path) => print_line!("ready; data is in {}; press Ctrl-C to stop", path.display()),
        None => print_line!("ready; without --data-dir, data is discarded on exit; press Ctrl-C to stop"),
    }
    let result = tokio::select! {
        status = cluster.supervise_processes() => Err(anyhow::anyhow!("the store exited ({})", status?)),
        () = stop => Ok(()),
    };
    cluster.stop().await;
    result
}
