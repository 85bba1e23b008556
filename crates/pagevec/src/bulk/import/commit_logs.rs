//! Compares the files of an import with those that Spark has committed. A streaming query lists its files in
//! `_spark_metadata/`, and a Databricks job writes `_started_ID` and `_committed_ID` beside them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufRead;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt};
use pagevec_index::Uuid;
use serde::Deserialize;
use walkdir::WalkDir;

use super::files::is_hidden_path;
use super::table_logs::{TableCheck, list_local_names};
use crate::bulk::bucket::{Bucket, split_bucket_url, visit_entries};
use crate::bulk::formats::is_spark_file;
use crate::bulk::input::InputFile;
use crate::bulk::run_blocking;
use crate::cli::ConnectionArguments;

const STREAM_LOG_DIRECTORY: &str = "_spark_metadata";
const SUCCESS_MARKER: &str = "_SUCCESS";
const CONCURRENCY: usize = 32;

/// What the logs of one directory record. Spark's file names are unique, so they survive a move of the directory.
#[derive(Default)]
struct CommitLog {
    /// By file name. `None` without the log of a streaming query.
    stream_entries: Option<BTreeMap<String, StreamEntry>>,
    removed_names: BTreeSet<String>,
    uncommitted_job_ids: Vec<String>,
    /// The files of this directory that each committed job has added, by job id.
    added_names: BTreeMap<String, BTreeSet<String>>,
    /// Whether the directory has a log or `_SUCCESS`.
    has_commit_record: bool,
}

#[derive(Deserialize)]
struct StreamEntry {
    path: String,
    action: String,
    size: Option<u64>,
}

#[derive(Deserialize)]
struct JobCommit {
    added: Option<BTreeSet<String>>,
    #[serde(default)]
    removed: Vec<String>,
}

/// The log files of one directory.
#[derive(Default)]
struct LogListing {
    /// By relative path.
    files: BTreeMap<String, InputFile>,
    /// A streaming query creates the directory of its log before its first batch.
    has_stream_log: bool,
    has_success_marker: bool,
}

fn get_file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

/// Returns the id of the Databricks job that has written the file `name`.
fn parse_job_id(name: &str) -> Option<&str> {
    Some(name.split_once("-tid-")?.1.split_once('-')?.0)
}

/// Returns the UUID in a name such as `part-00000-UUID-c000.json`. The files of a batch job share one, and each file
/// of a streaming query has its own.
fn parse_writer_id(name: &str) -> Option<Uuid> {
    let (_, suffix) = name.strip_prefix("part-").filter(|_| is_spark_file(name))?.split_once('-')?;
    suffix.get(..36)?.parse().ok()
}

pub fn is_log_file(relative_path: &str) -> bool {
    parse_batch_number(relative_path).is_some()
        || ["_started_", "_committed_"]
            .contains(&relative_path.trim_end_matches(|character: char| character.is_ascii_digit()))
}

fn parse_batch_number(relative_path: &str) -> Option<u64> {
    relative_path
        .strip_prefix(STREAM_LOG_DIRECTORY)?
        .strip_prefix('/')?
        .trim_end_matches(".compact")
        .parse()
        .ok()
}

impl CommitLog {
    /// It blocks.
    fn read_log(
        LogListing { files, has_stream_log, has_success_marker }: &LogListing,
    ) -> anyhow::Result<Self> {
        let has_commit_record = *has_stream_log || *has_success_marker || !files.is_empty();
        let mut log =
            Self { stream_entries: has_stream_log.then(BTreeMap::new), has_commit_record, ..Self::default() };
        // A compact batch includes all earlier ones.
        let compact_paths = files.keys().filter(|path| path.ends_with(".compact"));
        let first_batch_number = compact_paths.filter_map(|path| parse_batch_number(path)).max().unwrap_or(0);
        for (path, file) in files {
            let describe_error = || format!("cannot read the commit log {}", file.name);
            if let Some(job_id) = path.strip_prefix("_started_") {
                if !files.contains_key(&format!("_committed_{job_id}")) {
                    log.uncommitted_job_ids.push(job_id.to_owned());
                }
            } else if let Some(job_id) = path.strip_prefix("_committed_").filter(|_| file.size > 0) {
                let commit: JobCommit =
                    serde_json::from_reader(file.create_reader()).with_context(describe_error)?;
                log.removed_names.extend(commit.removed);
                log.added_names.extend(commit.added.map(|names| (job_id.to_owned(), names)));
            } else if parse_batch_number(path) >= Some(first_batch_number) {
                log.add_batch(file).with_context(describe_error)?;
            }
        }
        Ok(log)
    }

    fn add_batch(&mut self, file: &InputFile) -> anyhow::Result<()> {
        let stream_entries = self.stream_entries.get_or_insert_default();
        // The first line is the version of the log's format.
        for line in file.create_reader().lines().skip(1) {
            let mut entry: StreamEntry = serde_json::from_str(&line?)?;
            entry.path = percent_encoding::percent_decode_str(&entry.path).decode_utf8()?.into_owned();
            let name = get_file_name(&entry.path).to_owned();
            if entry.action == "delete" {
                self.removed_names.insert(name);
            } else {
                stream_entries.insert(name, entry);
            }
        }
        Ok(())
    }

    fn excludes_file(&self, name: &str, size: u64) -> bool {
        let has_size = |entry: &StreamEntry| entry.size.is_none_or(|logged_size| logged_size == size);
        self.stream_entries.as_ref().is_some_and(|entries| !entries.get(name).is_some_and(has_size))
            || self.removed_names.contains(name)
            || self.uncommitted_job_ids.iter().any(|job_id| parse_job_id(name) == Some(job_id))
    }

    /// Whether a committed job has written the file `name` of this directory, but does not list it.
    fn is_from_failed_task(&self, name: &str) -> bool {
        parse_job_id(name)
            .and_then(|job_id| self.added_names.get(job_id))
            .is_some_and(|names| !names.contains(name))
    }

    /// Returns the name and the writer's path of each current file of this log, which is in `log_directory`, that
    /// belongs in `directory` or below it.
    fn list_current_files(&self, log_directory: &Directory, directory: &Directory) -> Vec<(&str, &str)> {
        let (log_path, path) = (Path::new(&log_directory.1), Path::new(&directory.1));
        let partition = match path.strip_prefix(log_path) {
            _ if log_directory.0 != directory.0 => return Vec::new(),
            _ if log_path.starts_with(path) => String::new(),
            Ok(partition) => format!("/{}/", partition.display()),
            Err(_) => return Vec::new(),
        };
        (self.stream_entries.iter().flatten())
            .map(|(name, entry)| (name.as_str(), entry.path.as_str()))
            .chain(self.added_names.values().flatten().map(|name| (get_file_name(name), name.as_str())))
            .filter(|(name, path)| path.contains(&partition) && !self.removed_names.contains(*name))
            .collect()
    }
}

/// The URL of a bucket, unless it is local, and a path.
type Directory = (Option<String>, String);

/// Returns the URL of the bucket, unless `location` is local, and its key or canonical path.
fn split_location(location: &str) -> anyhow::Result<(Option<String>, PathBuf)> {
    Ok(match split_bucket_url(location) {
        Some((bucket_url, key)) => (Some(bucket_url.to_owned()), key.trim_end_matches('/').into()),
        None => (None, std::fs::canonicalize(location).with_context(|| format!("cannot open {location}"))?),
    })
}

/// Returns the directory that the argument `location` stands for, if it is no file. The shell's expansion of
/// `directory/*` includes the log, which therefore stands for its parent.
fn locate_argument(location: &str) -> anyhow::Result<Directory> {
    let (bucket_url, mut path) = split_location(location)?;
    if path.ends_with(STREAM_LOG_DIRECTORY) {
        path.pop();
    }
    Ok((bucket_url, path.to_string_lossy().into_owned()))
}

/// Returns the name of `file`, its directory, and the parent of each partition directory from there on. With symbolic
/// links, those of the canonical path precede those of the given one.
fn locate_file(file: &InputFile) -> anyhow::Result<(String, Vec<Directory>)> {
    let (bucket_url, path) = split_location(&file.name)?;
    let list_directories = |path: &Path| {
        let parents = path.ancestors().skip(1).map(|parent| parent.to_string_lossy().into_owned());
        let partition_count =
            parents.clone().take_while(|parent| get_file_name(parent).contains('=')).count();
        Vec::from_iter(parents.take(partition_count + 1).map(|parent| (bucket_url.clone(), parent)))
    };
    let mut directories = list_directories(&path);
    if bucket_url.is_none() {
        for (_, directory) in list_directories(&std::path::absolute(&*file.name)?) {
            directories.push(locate_argument(&directory)?);
        }
    }
    Ok((get_file_name(&path.to_string_lossy()).to_owned(), directories))
}

/// Returns the directory whose log includes `path`, if there is one and an import of `root` does not skip it.
fn find_log_owner<'a>(path: &'a Path, root: &str) -> Option<&'a Path> {
    let (name, parent) = (path.file_name()?.to_str()?, path.parent()?);
    let owner = if parent.ends_with(STREAM_LOG_DIRECTORY) {
        parent.parent()
    } else {
        is_log_file(name).then_some(parent)
    };
    owner.filter(|owner| !is_hidden_below(owner, root))
}

fn is_hidden_below(path: &Path, root: &str) -> bool {
    path.strip_prefix(root).is_ok_and(|relative_path| is_hidden_path(&relative_path.to_string_lossy()))
}

fn find_local_log_directories(root: &str) -> anyhow::Result<BTreeSet<Directory>> {
    let is_skipped = |path: &Path| {
        let owner = path.parent().filter(|_| path.ends_with(STREAM_LOG_DIRECTORY)).unwrap_or(path);
        is_hidden_below(owner, root)
    };
    let mut owners = BTreeSet::new();
    for entry in WalkDir::new(root).follow_links(true).min_depth(1) {
        let entry = match entry {
            Err(error) if error.path().is_some_and(is_skipped) => continue,
            entry => entry.with_context(|| format!("cannot list {root}"))?,
        };
        owners.extend(find_log_owner(entry.path(), root).map(Path::to_owned));
    }
    owners.iter().map(|owner| locate_argument(&owner.to_string_lossy())).collect()
}

/// Returns the directories with a log in or below `path`, which is local without a `bucket`. All their files may be lost.
async fn find_log_directories(bucket: Option<&Bucket>, path: &str) -> anyhow::Result<BTreeSet<Directory>> {
    let Some(bucket) = bucket else { return find_local_log_directories(path) };
    let mut directories = BTreeSet::new();
    visit_entries(bucket, path, None, |entry| {
        let owner = find_log_owner(Path::new(&entry.key), path);
        directories
            .extend(owner.map(|owner| (Some(bucket.url.to_string()), owner.to_string_lossy().into_owned())));
        ControlFlow::Continue(())
    })
    .await
    .with_context(|| format!("cannot list {}/{path}", bucket.url))?;
    Ok(directories)
}

fn list_local_logs(directory: &Path, table_check: TableCheck) -> anyhow::Result<LogListing> {
    let list_names = |path: &Path| table_check.require_listing(path.display(), list_local_names(path));
    let batch_names = list_names(&directory.join(STREAM_LOG_DIRECTORY))?;
    let batch_paths = batch_names.iter().flatten().map(|name| format!("{STREAM_LOG_DIRECTORY}/{name}"));
    let mut files = BTreeMap::new();
    for relative_path in list_names(directory)?.into_iter().flatten().chain(batch_paths) {
        if is_log_file(&relative_path) {
            let file = InputFile::from_path(&directory.join(&relative_path).to_string_lossy())?;
            files.insert(relative_path, file);
        }
    }
    Ok(LogListing {
        files,
        has_stream_log: batch_names.is_some(),
        has_success_marker: directory.join(SUCCESS_MARKER).exists(),
    })
}

async fn list_bucket_logs(
    bucket: &Bucket,
    directory: &str,
    table_check: TableCheck,
) -> anyhow::Result<LogListing> {
    let prefix = if directory.is_empty() { String::new() } else { format!("{directory}/") };
    let mut listing = LogListing::default();
    let outcome = visit_entries(bucket, directory, Some(&format!("{prefix}_")), |entry| {
        let relative_path = &entry.key[prefix.len()..];
        // The marker of a directory is listed without its slash, or has the suffix of EMR.
        listing.has_stream_log |=
            Path::new(relative_path.trim_end_matches("_$folder$")).starts_with(STREAM_LOG_DIRECTORY);
        listing.has_success_marker |= relative_path == SUCCESS_MARKER;
        if is_log_file(relative_path) {
            listing.files.insert(relative_path.to_owned(), InputFile::from_object(bucket, entry));
        }
        ControlFlow::Continue(())
    })
    .await;
    table_check.require_listing(format!("{}/{prefix}", bucket.url), outcome)?;
    Ok(listing)
}

/// The difference between the files of an import and those that Spark has committed.
#[derive(Debug, thiserror::Error)]
#[error("{cause}; {remedy}:\n{}", Vec::from_iter(.paths.iter().map(String::as_str)).join("\n"))]
pub struct LogMismatch {
    cause: &'static str,
    remedy: &'static str,
    paths: BTreeSet<String>,
}

/// Finds the `files` that a commit log excludes, or else the files that it lists but the directories among `arguments`
/// lack. An excluded file can also be the valid output of another writer, so omitting it could lose rows.
pub async fn find_log_mismatch(
    arguments: &[String],
    files: &[InputFile],
    connection: &ConnectionArguments,
    table_check: TableCheck,
) -> anyhow::Result<Option<LogMismatch>> {
    let locations: Vec<_> = files.iter().map(locate_file).collect::<anyhow::Result<_>>()?;
    let file_paths = BTreeSet::from_iter(files.iter().map(|file| &*file.name));
    let mut buckets = BTreeMap::new();
    for url in
        BTreeSet::from_iter(arguments.iter().filter_map(|argument| Some(split_bucket_url(argument)?.0)))
    {
        buckets.insert(url.to_owned(), Bucket::open(url, connection)?);
    }
    // The input includes every file in and below these.
    let mut whole_directories = BTreeSet::new();
    for argument in arguments.iter().filter(|argument| !file_paths.contains(argument.as_str())) {
        let (url, path) = locate_argument(argument)?;
        whole_directories.extend(find_log_directories(url.as_ref().map(|url| &buckets[url]), &path).await?);
        whole_directories.insert((url, path));
    }
    let directories = BTreeSet::from_iter(
        locations.iter().flat_map(|(_, directories)| directories).chain(&whole_directories),
    );
    let reads = directories.into_iter().map(async |directory| {
        let listing = match directory {
            (Some(bucket_url), path) => list_bucket_logs(&buckets[bucket_url], path, table_check).await?,
            (None, path) => list_local_logs(Path::new(path), table_check)?,
        };
        anyhow::Ok((directory, run_blocking(move || CommitLog::read_log(&listing)).await?))
    });
    let logs: BTreeMap<_, _> = futures::stream::iter(reads).buffered(CONCURRENCY).try_collect().await?;
    let excluded_paths: BTreeSet<_> = files
        .iter()
        .zip(&locations)
        .filter(|(file, (name, directories))| {
            directories.iter().any(|directory| logs[directory].excludes_file(name, file.size))
                || directories.first().is_some_and(|directory| logs[directory].is_from_failed_task(name))
        })
        .map(|(file, _)| file.name.to_string())
        .collect();
    if !excluded_paths.is_empty() {
        return Ok(Some(LogMismatch {
            cause: "Spark's commit log does not list the following files as current, or lists another size",
            remedy: "if a task failed or they were overwritten, move them away or name only the other files. If they \
                are truncated, copy them again. If their rows are valid, move them to a directory without the log, \
                and name that too",
            paths: excluded_paths,
        }));
    }
    // A copy to a bucket drops the empty log of a streaming query that has committed no batch.
    let named_paths = BTreeSet::from_iter(arguments.iter().map(String::as_str));
    let unrecorded_files = files.iter().zip(&locations).filter(|(file, (_, directories))| {
        !named_paths.contains(&*file.name)
            && !directories.iter().any(|directory| logs[directory].has_commit_record)
    });
    let (writer_ids, paths): (Vec<_>, BTreeSet<_>) = unrecorded_files
        .filter_map(|(file, (name, _))| Some((parse_writer_id(name)?, file.name.to_string())))
        .unzip();
    if !paths.is_empty()
        && !table_check.skip_table_check
        && BTreeSet::from_iter(&writer_ids).len() == writer_ids.len()
    {
        return Ok(Some(LogMismatch {
            cause: "the following files of Spark have neither `_SUCCESS` nor `_spark_metadata` beside them, so they can \
                be the uncommitted output of a streaming query",
            remedy: "copy that record too. If their job has succeeded, name the files, or pass --skip-table-check",
            paths,
        }));
    }
    let names = BTreeSet::from_iter(locations.iter().map(|(name, _)| name.as_str()));
    let mut missing_paths = BTreeSet::new();
    for (&log_directory, log) in
        logs.iter().filter(|(_, log)| log.stream_entries.is_some() || !log.added_names.is_empty())
    {
        let directories = match whole_directories.contains(log_directory) {
            true => vec![log_directory],
            false => whole_directories.iter().collect(),
        };
        for directory in directories {
            let logged_files = log.list_current_files(log_directory, directory).into_iter();
            missing_paths.extend(
                logged_files.filter(|(name, _)| !names.contains(name)).map(|(_, path)| path.to_owned()),
            );
        }
    }
    Ok((!missing_paths.is_empty()).then_some(LogMismatch {
        cause: "Spark's commit log lists the following files, which are missing from the input",
        remedy: "restore them. To import without their rows, name only the remaining files or the complete \
            partitions, and not the directory of the log or `_spark_metadata`",
        paths: missing_paths,
    }))
}
