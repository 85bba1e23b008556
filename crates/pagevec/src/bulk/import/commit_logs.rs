//! Refuses the files that Spark has not committed, or has overwritten. A streaming query lists its files in
//! `_spark_metadata/`, and a Databricks job writes `_started_ID` and `_committed_ID` beside them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufRead;
use std::path::Path;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt};
use pagevec_storage::{Priority, StoreError};
use serde::Deserialize;
use walkdir::WalkDir;

use crate::bulk::bucket::{Bucket, split_bucket_url};
use crate::bulk::input::InputFile;
use crate::bulk::run_blocking;

const STREAM_LOG_PREFIX: &str = "_spark_metadata/";
const CONCURRENCY: usize = 32;

/// What the logs of one directory record. Spark's file names are unique, so they survive a move of the directory.
#[derive(Default)]
struct CommitLog {
    /// `None` without the log of a streaming query.
    streamed_names: Option<BTreeSet<String>>,
    removed_names: BTreeSet<String>,
    uncommitted_job_ids: Vec<String>,
}

#[derive(Deserialize)]
struct StreamEntry {
    path: String,
    action: String,
}

#[derive(Deserialize)]
struct JobCommit {
    #[serde(default)]
    removed: Vec<String>,
}

fn get_file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

pub fn is_log_file(relative_path: &str) -> bool {
    parse_batch_number(relative_path).is_some()
        || ["_started_", "_committed_"]
            .contains(&relative_path.trim_end_matches(|character: char| character.is_ascii_digit()))
}

fn parse_batch_number(relative_path: &str) -> Option<u64> {
    relative_path.strip_prefix(STREAM_LOG_PREFIX)?.trim_end_matches(".compact").parse().ok()
}

impl CommitLog {
    /// `files` has the log files of one directory, by relative path. It blocks.
    fn read_log(files: &BTreeMap<String, InputFile>) -> anyhow::Result<Self> {
        let mut log = Self::default();
        // A compact batch includes all earlier ones.
        let compact_paths = files.keys().filter(|path| path.ends_with(".compact"));
        let first_batch_number = compact_paths.filter_map(|path| parse_batch_number(path)).max().unwrap_or(0);
        for (path, file) in files {
            let describe_error = || format!("cannot read the commit log {}", file.name);
            if let Some(job_id) = path.strip_prefix("_started_") {
                if !files.contains_key(&format!("_committed_{job_id}")) {
                    log.uncommitted_job_ids.push(job_id.to_owned());
                }
            } else if path.starts_with("_committed_") && file.size > 0 {
                let commit: JobCommit =
                    serde_json::from_reader(file.create_reader()).with_context(describe_error)?;
                log.removed_names.extend(commit.removed);
            } else if parse_batch_number(path) >= Some(first_batch_number) {
                log.add_batch(file).with_context(describe_error)?;
            }
        }
        Ok(log)
    }

    fn add_batch(&mut self, file: &InputFile) -> anyhow::Result<()> {
        let streamed_names = self.streamed_names.get_or_insert_default();
        // The first line is the version of the log's format.
        for line in file.create_reader().lines().skip(1) {
            let StreamEntry { path, action } = serde_json::from_str(&line?)?;
            let name = percent_encoding::percent_decode_str(get_file_name(&path)).decode_utf8()?.into_owned();
            match action == "delete" {
                true => self.removed_names.insert(name),
                false => streamed_names.insert(name),
            };
        }
        Ok(())
    }

    fn excludes_file(&self, name: &str) -> bool {
        self.streamed_names.as_ref().is_some_and(|names| !names.contains(name))
            || self.removed_names.contains(name)
            || self.uncommitted_job_ids.iter().any(|job_id| name.contains(&format!("-tid-{job_id}-")))
    }
}

/// The URL of a bucket, unless it is local, and a path.
type Directory = (Option<String>, String);

/// Returns the name of `file`, its directory, and the parent of each partition directory from there on.
fn locate_file(file: &InputFile) -> anyhow::Result<(String, Vec<Directory>)> {
    let (bucket_url, path) = match split_bucket_url(&file.name) {
        Some((bucket_url, key)) => (Some(bucket_url.to_owned()), key.into()),
        None => (None, std::fs::canonicalize(&*file.name)?),
    };
    let mut directories = Vec::new();
    for directory in path.ancestors().skip(1).map(Path::to_string_lossy) {
        directories.push((bucket_url.clone(), directory.to_string()));
        if !get_file_name(&directory).contains('=') {
            break;
        }
    }
    Ok((get_file_name(&path.to_string_lossy()).to_owned(), directories))
}

fn list_local_logs(directory: &str) -> anyhow::Result<BTreeMap<String, InputFile>> {
    let entries = WalkDir::new(directory).follow_links(true).min_depth(1).max_depth(2).into_iter();
    let mut files = BTreeMap::new();
    // A user may lack the permission to list the directory of an input.
    for entry in entries
        .filter_entry(|entry| entry.depth() == 2 || entry.file_name().to_string_lossy().starts_with('_'))
        .flatten()
    {
        let relative_path = entry.path().strip_prefix(directory)?.to_string_lossy();
        if is_log_file(&relative_path) {
            files.insert(relative_path.into_owned(), InputFile::from_path(&entry.path().to_string_lossy())?);
        }
    }
    Ok(files)
}

async fn list_bucket_logs(bucket: &Bucket, directory: &str) -> anyhow::Result<BTreeMap<String, InputFile>> {
    let prefix = if directory.is_empty() { String::new() } else { format!("{directory}/") };
    let (first_key, mut files) = (format!("{prefix}_"), BTreeMap::new());
    let pages =
        bucket.store.list_pages(directory.into(), Some(first_key.clone()), None, Priority::Background);
    let mut pages = std::pin::pin!(pages);
    while let Some(page) = pages.next().await {
        let entries = match page {
            // A policy may permit listings of the input's own prefix only.
            Err(StoreError::Configuration { .. }) => break,
            entries => entries.with_context(|| format!("cannot list {}/{directory}", bucket.url))?,
        };
        for entry in entries.iter().filter(|entry| is_log_file(&entry.key[prefix.len()..])) {
            files.insert(entry.key[prefix.len()..].to_owned(), InputFile::from_object(bucket, entry));
        }
        if entries.last().is_some_and(|entry| !entry.key.starts_with(&first_key)) {
            break;
        }
    }
    Ok(files)
}

/// Fails if a commit log excludes one of `files`. Such a file can also be the valid output of another writer, so
/// omitting it could lose rows. `buckets` has the bucket of each file, by URL.
pub async fn check_commit_logs(files: &[InputFile], buckets: &BTreeMap<&str, Bucket>) -> anyhow::Result<()> {
    let locations: Vec<_> = files.iter().map(locate_file).collect::<anyhow::Result<_>>()?;
    let directories = BTreeSet::from_iter(locations.iter().flat_map(|(_, directories)| directories));
    let reads = directories.into_iter().map(async |directory| {
        let log_files = match directory {
            (Some(bucket_url), path) => list_bucket_logs(&buckets[bucket_url.as_str()], path).await?,
            (None, path) => list_local_logs(path)?,
        };
        anyhow::Ok((directory, run_blocking(move || CommitLog::read_log(&log_files)).await?))
    });
    let logs: BTreeMap<_, _> = futures::stream::iter(reads).buffered(CONCURRENCY).try_collect().await?;
    let excluded_names: Vec<&str> = files
        .iter()
        .zip(&locations)
        .filter(|(_, (name, directories))| {
            directories.iter().any(|directory| logs[directory].excludes_file(name))
        })
        .map(|(file, _)| &*file.name)
        .collect();
    ensure!(
        excluded_names.is_empty(),
        "Spark's commit log does not list the following files as current. If a task failed or they were overwritten, \
         move them away or name only the other files. If their rows are valid, move them to a directory without the \
         log, and name that too:\n{}",
        excluded_names.join("\n")
    );
    Ok(())
}
