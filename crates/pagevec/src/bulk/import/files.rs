//! Expands the command's paths and URLs into files.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, ensure};
use pagevec_storage::ObjectEntry;
use walkdir::WalkDir;

use super::commit_logs::is_log_file;
use super::table_logs::{
    TableCheck, check_bucket_ancestors, check_local_ancestors, check_table_log, is_table_log,
};
use crate::bulk::bucket::{Bucket, find_object, list_directory, split_bucket_url};
use crate::bulk::input::InputFile;
use crate::cli::ConnectionArguments;
use crate::output::eprint_line;

/// Returns the files in the order of `locations`. A directory stands for all files below it, in numeric order.
/// The result still needs [`remove_markers`].
pub async fn resolve_files(
    locations: &[String],
    connection: &ConnectionArguments,
    table_check: TableCheck,
) -> anyhow::Result<Vec<InputFile>> {
    let (mut files, mut buckets, mut checked_urls) = (Vec::new(), BTreeMap::new(), BTreeSet::new());
    for location in locations.iter().filter(|location| locations.len() == 1 || !is_job_marker(location)) {
        let Some((bucket_url, key)) = split_bucket_url(location) else {
            files.extend(resolve_local_path(location, table_check)?);
            continue;
        };
        if !buckets.contains_key(bucket_url) {
            buckets.insert(bucket_url, Bucket::open(bucket_url, connection)?);
        }
        let bucket = &buckets[bucket_url];
        let entries = resolve_key(bucket, location, key).await?;
        check_bucket_ancestors(bucket, key, &mut checked_urls, table_check).await?;
        files.extend(entries.iter().map(|entry| InputFile::from_object(bucket, entry)));
    }
    Ok(files)
}

/// Omits the files that mark the end of a job. Among files without extensions, an empty one like `DONE` can be truncated.
pub fn remove_markers(files: &[InputFile]) -> Vec<InputFile> {
    let mut files = remove_success_markers(files);
    if files.iter().all(|file| file.may_be_marker() || file.has_extension()) {
        for marker in files.extract_if(.., |file| file.may_be_marker()) {
            eprint_line!("skipping the empty file {}", marker.name);
        }
    }
    files
}

fn remove_success_markers(files: &[InputFile]) -> Vec<InputFile> {
    files.iter().filter(|file| file.name.rsplit('/').next() != Some("_SUCCESS")).cloned().collect()
}

async fn resolve_key(bucket: &Bucket, location: &str, key: &str) -> anyhow::Result<Vec<ObjectEntry>> {
    let may_be_object = !key.is_empty() && !key.ends_with('/');
    let object = match may_be_object {
        true => find_object(&bucket.store, key).await.with_context(|| format!("cannot open {location}"))?,
        false => None,
    };
    // A listing shows the marker `name/` of a directory as the empty object `name`.
    let entries = match &object {
        Some(entry) if entry.size > 0 => Vec::new(),
        _ => list_directory(&bucket.store, key, is_ignored_path)
            .await
            .with_context(|| format!("cannot list {location}"))?,
    };
    if may_be_object && entries.is_empty() {
        return Ok(vec![object.with_context(|| format!("cannot open {location}: there is no such object"))?]);
    }
    let entries = select_data_files(location, entries, |entry| &entry.key[key.len()..])?;
    for file in entries.iter().map(|entry| InputFile::from_object(bucket, entry)) {
        ensure!(
            !file.may_be_marker() || has_marker_name(&file.name),
            "{} is an empty object that can have the name of a directory, whose files MinIO then omits from every \
             listing; delete that object, or name the files and directories to import",
            file.name
        );
    }
    Ok(entries)
}

/// Whether `path` has a usual name of an empty file that reports the state of a job, or keeps its directory.
fn has_marker_name(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path).to_lowercase();
    ["done", "success", "complete", "completed", "finished", "ready", "ok", "placeholder"].contains(&&*name)
}

/// Whether Spark, Hadoop or Dask wrote the file beside the data. The shell's expansion of `directory/*` includes these.
fn is_job_marker(path: &str) -> bool {
    let name = path.trim_end_matches('/').rsplit('/').next().unwrap_or(path);
    ["_metadata", "_common_metadata", "_spark_metadata"].contains(&name)
        || name.ends_with(".crc")
        || is_log_file(name)
}

pub fn resolve_local_path(location: &str, table_check: TableCheck) -> anyhow::Result<Vec<InputFile>> {
    let root = Path::new(location);
    let canonical_root = root.canonicalize().with_context(|| format!("cannot open {location}"))?;
    check_local_ancestors(&canonical_root, table_check)?;
    // A symbolic link can lead out of a table. The components before a `..` are not ancestors of `root`.
    for ancestor in root.ancestors() {
        let (Some(parent), Some(name)) = (ancestor.parent(), ancestor.file_name()) else { break };
        let parent = parent.join(".").canonicalize().with_context(|| format!("cannot open {location}"))?;
        check_local_ancestors(&parent.join(name), table_check)?;
    }
    if !root.is_dir() {
        return Ok(vec![InputFile::from_path(location)?]);
    }
    // The shell's expansion of `directory/*` includes these directories.
    ensure!(
        !root.ends_with("_temporary"),
        "{location} holds the unfinished output of a job; pass its parent directory"
    );
    let mut paths = Vec::new();
    let is_ignored = |path: &Path| {
        path.strip_prefix(root).is_ok_and(|relative_path| is_ignored_path(&relative_path.to_string_lossy()))
    };
    let mut entries = WalkDir::new(location).follow_links(true).into_iter();
    while let Some(entry) = entries.next() {
        let entry = match entry {
            Err(error) if error.path().is_some_and(is_ignored) => continue,
            entry => entry.with_context(|| format!("cannot list {location}"))?,
        };
        let (path, is_directory) = (entry.path(), entry.file_type().is_dir());
        if is_ignored(path) {
            paths.push(path.to_string_lossy().into_owned());
            if is_directory && !may_name_data(&entry.file_name().to_string_lossy()) {
                entries.skip_current_dir();
            }
        } else if !is_directory {
            paths.push(path.to_str().with_context(|| format!("the path {path:?} is not UTF-8"))?.to_owned());
        }
    }
    let paths = select_data_files(location, paths, |path| &path[location.len()..])?;
    // A symbolic link can lead into a table.
    let mut checked_directories = BTreeSet::new();
    for path in &paths {
        let target = std::fs::canonicalize(path).with_context(|| format!("cannot open {path}"))?;
        if checked_directories.insert(target.parent().map(ToOwned::to_owned)) {
            check_local_ancestors(&target, table_check)?;
        }
    }
    paths.iter().map(|path| InputFile::from_path(path)).collect()
}

/// Spark and Hadoop leave markers, checksums and unfinished output beside the data.
pub fn is_hidden_path(relative_path: &str) -> bool {
    relative_path
        .split('/')
        .any(|name| name.starts_with('.') || (name.starts_with('_') && !name.contains('=')))
}

/// Returns whether the path is hidden, and is not the log of a table whose files could be read.
fn is_ignored_path(relative_path: &str) -> bool {
    relative_path.split('/').find(|name| is_hidden_path(name)).is_some_and(|name| !is_table_log(name))
}

/// Returns whether a user can have given `name` to data. People also start names with `_`, to sort them first.
fn may_name_data(name: &str) -> bool {
    !name.starts_with('.') && name != "_temporary" && !is_job_marker(name)
}

/// Names the hidden files and directories among `skipped_paths`. Fails if one can hold rows of the same table as
/// `data_paths`. All paths are relative to `directory`.
fn check_skipped_paths(directory: &str, skipped_paths: &[&str], data_paths: &[&str]) -> anyhow::Result<()> {
    let extensions = BTreeSet::from_iter(data_paths.iter().filter_map(|path| Path::new(path).extension()));
    let mut paths_by_root = BTreeMap::<_, Vec<_>>::new();
    for path in skipped_paths.iter().map(|path| path.trim_start_matches('/')) {
        let visible_length: usize =
            path.split_inclusive('/').take_while(|name| !is_hidden_path(name)).map(str::len).sum();
        let root_length = path[visible_length..].find('/').map_or(path.len(), |index| visible_length + index);
        paths_by_root.entry(&path[..root_length]).or_default().push(&path[visible_length..]);
    }
    let directory = directory.trim_end_matches('/');
    for (root, paths) in paths_by_root {
        if is_job_marker(root) || Path::new(root).ends_with("_SUCCESS") {
            continue;
        }
        // A directory with a log is a table of its own.
        let is_log = |name| is_table_log(name) || name == "_spark_metadata";
        let has_log = paths.iter().any(|path| path.split('/').nth(1).is_some_and(is_log));
        let is_data = |path: &&str| {
            path.split('/').all(may_name_data)
                && Path::new(path).extension().is_some_and(|extension| extensions.contains(extension))
        };
        ensure!(
            has_log || !paths.iter().any(is_data),
            "{directory}/{root} can hold rows, but Spark and Hadoop skip names that start with _; name the files and \
             directories to import, or rename it: without the _ to import it, or with a leading . to skip it"
        );
        eprint_line!("skipping {directory}/{root}, because its name starts with . or _");
    }
    Ok(())
}

fn select_data_files<T>(
    directory: &str,
    mut entries: Vec<T>,
    get_relative_path: impl Fn(&T) -> &str,
) -> anyhow::Result<Vec<T>> {
    let skipped_entries =
        Vec::from_iter(entries.extract_if(.., |entry| is_ignored_path(get_relative_path(entry))));
    check_table_log(directory, entries.iter().flat_map(|entry| get_relative_path(entry).split('/')))?;
    ensure!(!entries.is_empty(), "{directory} has no files, apart from names that start with . or _");
    let [skipped_paths, data_paths] =
        [&skipped_entries, &entries].map(|entries| Vec::from_iter(entries.iter().map(&get_relative_path)));
    check_skipped_paths(directory, &skipped_paths, &data_paths)?;
    entries.sort_by(|left, right| {
        alphanumeric_sort::compare_str(get_relative_path(left), get_relative_path(right))
    });
    Ok(entries)
}
