//! `pagevec backup` and `pagevec restore`. See `journal/backups.md`.
//!
//! A backup stores each distinct row once, in *packs*. Its *index* lists the rows of each version by their positions in
//! those, so no version depends on an earlier backup, and the cluster retains nothing between two backups.

mod catalog;
mod cleanup;
mod comparison;
mod destination;
mod external_sort;
mod files;
mod index;
mod namespace_backup;
mod packs;
mod restore;
pub(super) mod routes;

use std::num::NonZeroUsize;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::ensure;

pub use self::destination::{BackupArguments, run_backup};
pub use self::restore::{RestoreArguments, run_restore};
use super::node_pool::PoolArguments;
use crate::cli::ConnectionArguments;
use crate::output::eprint_line;

/// Namespaces in progress at a time. A small one mostly waits for commits.
const PARALLEL_NAMESPACE_COUNT: usize = 4;

/// Flags that `backup` and `restore` share.
#[derive(Debug, clap::Args)]
struct SharedArguments {
    #[command(flatten)]
    pool: PoolArguments,
    /// Parts of a namespace in transfer at a time
    #[arg(long, value_name = "COUNT", default_value = "8")]
    concurrency: NonZeroUsize,
    #[command(flatten, next_help_heading = "Backup in a bucket")]
    connection: ConnectionArguments,
}

fn get_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// Rounds down to seconds.
fn format_time(time_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time_ms)).to_string()
}

/// Prints the error of each namespace in `failures`, and fails with `consequence` if there is one.
fn report_failures(failures: &[(String, anyhow::Error)], consequence: &str) -> anyhow::Result<()> {
    for (name, error) in failures {
        eprint_line!("{name}: {error:#}");
    }
    ensure!(failures.is_empty(), "{} namespaces have failed: {consequence}", failures.len());
    Ok(())
}
