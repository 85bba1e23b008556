//! Refuses the files of Delta Lake, Hudi and Iceberg tables. Such a table keeps the files of deleted and overwritten
//! rows, and only its log tells which are current.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use pagevec_storage::{Priority, StoreError};

use crate::bulk::bucket::Bucket;

const LOG_DIRECTORIES: [&str; 2] = ["_delta_log", ".hoodie"];
/// Iceberg keeps its log in `metadata/`, beside `data/`.
const ICEBERG_LOG_SUFFIX: &str = ".metadata.json";
const MAX_LISTED_COUNT: usize = 1000;

/// `names` are the components of the paths in `directory`.
pub fn check_table_log<'a>(directory: &str, mut names: impl Iterator<Item = &'a str>) -> anyhow::Result<()> {
    if let Some(name) = names.find(|name| LOG_DIRECTORIES.contains(name)) {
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

/// Returns each directory that would be the log of a table that contains `path`, and the suffix of its files.
fn list_possible_logs(path: &Path) -> impl Iterator<Item = (PathBuf, &'static str)> {
    let logs =
        path.ancestors().skip(1).flat_map(|ancestor| LOG_DIRECTORIES.map(|name| (ancestor.join(name), "")));
    let data_directories = path.ancestors().filter(|ancestor| ancestor.ends_with("data"));
    logs.chain(data_directories.map(|directory| (directory.with_file_name("metadata"), ICEBERG_LOG_SUFFIX)))
}

/// Fails if the canonical `path` is a partition or a file of a table.
pub fn check_local_ancestors(path: &Path) -> anyhow::Result<()> {
    for (directory, suffix) in list_possible_logs(path) {
        let mut entries = directory.read_dir().into_iter().flatten().flatten();
        if (suffix.is_empty() && directory.is_dir())
            || entries.any(|entry| entry.file_name().to_string_lossy().ends_with(suffix))
        {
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
) -> anyhow::Result<()> {
    for (directory, suffix) in list_possible_logs(Path::new(key)) {
        let url = format!("{}/{}", bucket.url, directory.display());
        if !checked_urls.insert(url.clone()) {
            continue;
        }
        let entries = match bucket
            .store
            .list(&directory.to_string_lossy(), None, Some(MAX_LISTED_COUNT), Priority::Background)
            .await
        {
            // A policy may permit listings of the input's own prefix only.
            Err(StoreError::Configuration { .. }) => continue,
            entries => entries.with_context(|| format!("cannot list {url}"))?,
        };
        if entries.iter().any(|entry| entry.key.ends_with(suffix)) {
            refuse_table(&url)?;
        }
    }
    Ok(())
}
