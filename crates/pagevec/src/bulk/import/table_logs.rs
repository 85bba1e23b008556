//! Refuses the files of Delta Lake, Hudi and Iceberg tables. Such a table keeps the files of deleted and overwritten
//! rows, and only its log tells which are current.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use anyhow::bail;

use crate::bulk::bucket::{Bucket, visit_entries};

const LOG_DIRECTORIES: [&str; 2] = ["_delta_log", ".hoodie"];

/// What an import does if it cannot list a directory that may hold the log of a table or of a Spark job.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct TableCheck {
    /// Import although the parent directories cannot be listed, or the output of Spark lacks _SUCCESS. This can import deleted or uncommitted rows
    #[arg(long)]
    pub skip_table_check: bool,
}

impl TableCheck {
    /// Returns the `listing` of `directory`. A failed one counts as empty only with `--skip-table-check`.
    pub fn require_listing<T: Default>(
        self,
        directory: impl Display,
        listing: Result<T, impl Display>,
    ) -> anyhow::Result<T> {
        match listing {
            Err(error) if !self.skip_table_check => bail!(
                "cannot list {directory}: {error}\nThe input may belong to a Delta Lake, Hudi or Iceberg table or to \
                 a Spark job, whose files include deleted rows. Permit the listing, or pass --skip-table-check if \
                 the input belongs to neither"
            ),
            listing => Ok(listing.unwrap_or_default()),
        }
    }
}

/// Returns the names in `directory`, or `None` if it is absent or a file. A dangling symbolic link is an error.
pub fn list_local_names(directory: &Path) -> io::Result<Option<Vec<String>>> {
    match directory.read_dir() {
        Err(error) if error.kind() == ErrorKind::NotADirectory => Ok(None),
        Err(error) if error.kind() == ErrorKind::NotFound && !directory.is_symlink() => Ok(None),
        entries => {
            entries?.map(|entry| Ok(Some(entry?.file_name().to_string_lossy().into_owned()))).collect()
        }
    }
}

pub fn is_table_log(name: &str) -> bool {
    LOG_DIRECTORIES.contains(&name)
}

/// `names` are the components of the paths in `directory`.
pub fn check_table_log<'a>(directory: &str, mut names: impl Iterator<Item = &'a str>) -> anyhow::Result<()> {
    if let Some(name) = names.find(|name| is_table_log(name)) {
        refuse_table(&format!("{name} in {directory}"))?;
    }
    Ok(())
}

fn refuse_table(log_location: &str) -> anyhow::Result<()> {
    bail!(
        "the files belong to a table with the log {log_location}, so they may include deleted and overwritten rows; \
         write the table's current version as plain Parquet, and import that"
    )
}

/// Whether `name` is like `v7.metadata.json` or `00007-UUID.metadata.json`.
fn is_iceberg_log_name(name: &str) -> bool {
    let split_name =
        name.strip_prefix('v').map_or(name.split_once('-'), |remainder| remainder.split_once('.'));
    name.ends_with(".metadata.json") && split_name.is_some_and(|(version, _)| version.parse::<u64>().is_ok())
}

type NamePredicate = fn(&str) -> bool;

/// Returns each directory that would be the log of a table that contains `path`, and a test for the names of its files.
fn list_possible_logs(path: &Path) -> Vec<(PathBuf, NamePredicate)> {
    let mut logs = Vec::<(PathBuf, NamePredicate)>::new();
    for (child, parent) in path.ancestors().zip(path.ancestors().skip(1)) {
        for name in LOG_DIRECTORIES {
            logs.push((parent.join(name), |_| true));
        }
        if child.ends_with("data") {
            logs.push((parent.join("metadata"), is_iceberg_log_name));
        }
    }
    logs
}

/// Fails if the canonical `path` is a partition or a file of a table.
pub fn check_local_ancestors(path: &Path, table_check: TableCheck) -> anyhow::Result<()> {
    for (directory, is_log_name) in list_possible_logs(path) {
        let names = table_check.require_listing(directory.display(), list_local_names(&directory))?;
        // The entry `.` makes an empty log directory count.
        if names.is_some_and(|names| is_log_name(".") || names.iter().any(|name| is_log_name(name))) {
            refuse_table(&directory.to_string_lossy())?;
        }
    }
    Ok(())
}

/// Like [`check_local_ancestors`]. It lists no directory that is in `checked_urls`, and adds the others.
pub async fn check_bucket_ancestors(
    bucket: &Bucket,
    key: &str,
    checked_urls: &mut BTreeSet<String>,
    table_check: TableCheck,
) -> anyhow::Result<()> {
    for (directory, is_log_name) in list_possible_logs(Path::new(key)) {
        let url = format!("{}/{}", bucket.url, directory.display());
        if !checked_urls.insert(url.clone()) {
            continue;
        }
        let mut has_log = false;
        let outcome = visit_entries(bucket, &directory.to_string_lossy(), None, |entry| {
            has_log = entry.key.rsplit('/').next().is_some_and(is_log_name);
            if has_log { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })
        .await;
        table_check.require_listing(&url, outcome)?;
        if has_log {
            refuse_table(&url)?;
        }
    }
    Ok(())
}
