//! `pagevec export`.

mod changes;
mod completion;
mod directory;
mod encode;
mod selection;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use pagevec_index::{PartChanges, PartId, RowBatch, VersionSide};
use tempfile::NamedTempFile;

use self::changes::find_changed_parts;
use self::completion::Completion;
pub(super) use self::directory::OutputDirectory;
use self::directory::{create_hidden_file, has_other_export, identify_local_output, publish_file};
use self::encode::create_parquet_file;
use self::selection::{Selection, SelectionArguments};
use super::bucket::split_bucket_url;
use super::formats::read_manifest;
use super::input::InputFile;
use super::manifest::{ExportFileName, compute_checksum_patch, compute_snapshot_digest};
use super::node_pool::{CLEANUP_TIMEOUT, NodePool, TransferArguments, is_not_found, is_refusal};
use super::progress::{PARTS_TEMPLATE, start_progress_bar};
use super::protocol::{ExportId, ExportResponse, FindExportsResponse, PartOutput};
use super::{run_blocking, run_until_stopped};
use crate::cli::{ConnectionArguments, listen_for_stop};
use crate::output::{eprint_line, print_line};

/// A file of a directory is assembled in memory from this many parts, which have at most about 32 MB each.
const PARTS_PER_FILE: u32 = 8;
/// Bounds the row groups of a file whose parts have few changed rows.
const MIN_PART_SIZE_RATIO: f64 = 1.0 / 128.0;
/// Files of a directory in progress at a time, so that downloads continue while one is being stored.
const PARALLEL_FILE_COUNT: usize = 2;

#[derive(Debug, clap::Args)]
pub struct ExportArguments {
    /// A local file ending in .parquet, or an empty directory, which may be s3://BUCKET/PREFIX
    output: String,
    /// Export this snapshot instead of the current version
    #[arg(long, value_name = "NAME")]
    snapshot: Option<String>,
    #[command(flatten)]
    selection: SelectionArguments,
    #[command(flatten)]
    transfer: TransferArguments,
    #[command(flatten, next_help_heading = "Output in a bucket")]
    connection: ConnectionArguments,
}

/// Writes the rows of the namespace's current version or of a snapshot as Parquet.
pub async fn run_export(arguments: ExportArguments) -> anyhow::Result<()> {
    let ExportArguments { output, snapshot, selection, transfer, connection } = arguments;
    let start_time = Instant::now();
    let pool = NodePool::connect(&transfer).await?;
    let (version, row_count) = if output.to_ascii_lowercase().ends_with(".parquet") {
        ensure!(split_bucket_url(&output).is_none(), "{output}: the output in a bucket must be a directory");
        export_to_file(pool, &transfer, snapshot, &selection, output.clone().into()).await?
    } else {
        let directory =
            OutputDirectory::open(&output, &connection).with_context(|| format!("cannot open {output}"))?;
        export_to_directory(pool, &transfer, snapshot, &selection, &directory)
            .await
            .context(output.clone())?
    };
    let seconds = start_time.elapsed().as_secs_f64();
    print_line!("wrote {row_count} rows of version {version} to {output} in {seconds:.1} s");
    Ok(())
}

async fn find_open_exports(
    pool: &NodePool,
    transfer: &TransferArguments,
    output_key: &str,
) -> anyhow::Result<Vec<u64>> {
    let path = format!("{}/exports/find", transfer.format_namespace_path());
    let body = serde_json::json!({"output_key": output_key});
    Ok(pool.post_json::<FindExportsResponse>(&path, &body).await?.export_ids)
}

/// Returns the job that has written `files`. Their footers name it, so another host can resume it. If all are damaged
/// or the bucket denies reads, it is the job with `output_key`.
async fn find_resumed_job(
    pool: &NodePool,
    transfer: &TransferArguments,
    output_key: &str,
    files: Vec<InputFile>,
) -> anyhow::Result<Option<u64>> {
    match run_blocking(move || Ok(files.iter().find_map(|file| read_manifest(file).ok()??.export_id))).await?
    {
        None => Ok(find_open_exports(pool, transfer, output_key).await?.pop()),
        export_id => Ok(export_id),
    }
}

/// Releases the jobs that killed commands have left with `output_key`, unless the output `has_running_command`.
async fn release_abandoned_exports(
    pool: &NodePool,
    transfer: &TransferArguments,
    output_key: &str,
    has_running_command: impl FnOnce() -> bool,
) -> anyhow::Result<()> {
    let path = format!("{}/exports", transfer.format_namespace_path());
    let export_ids = find_open_exports(pool, transfer, output_key).await?;
    // A command locks its hidden file before it opens its job, so the check must follow the listing.
    if !has_running_command() {
        for export_id in export_ids {
            pool.release_job(&format!("{path}/{export_id}")).await;
        }
    }
    Ok(())
}

/// Returns the exported version and its number of rows.
async fn export_to_file(
    pool: NodePool,
    transfer: &TransferArguments,
    snapshot: Option<String>,
    arguments: &SelectionArguments,
    path: PathBuf,
) -> anyhow::Result<(u64, usize)> {
    let (file, temporary_path) = create_hidden_file(&path, &path)?.into_parts();
    let (output_key, stop_signal) = (identify_local_output(&path)?, listen_for_stop()?.boxed().shared());
    let has_running_command = || has_other_export(&temporary_path, &path, &path);
    let cleanup = release_abandoned_exports(&pool, transfer, &output_key, has_running_command);
    run_until_stopped(stop_signal.clone(), cleanup).await?;
    let job =
        ExportJob::open(pool, transfer, snapshot, (output_key, true), has_running_command, None, stop_signal)
            .await?;
    let outcome = run_until_stopped(job.stop_signal.clone(), async {
        let selection = job.open_selection(arguments).await?;
        let parts = job.list_parts(&selection).await?;
        let progress = start_progress_bar("exporting", PARTS_TEMPLATE, parts.len() as u64);
        let (file, row_count) = job.write_parts(&selection, &parts, None, file, &progress).await?;
        run_blocking(move || {
            let (offset, checksum) =
                compute_checksum_patch(&InputFile::from_path(&temporary_path.to_string_lossy())?)?;
            file.write_all_at(checksum.as_bytes(), offset)?;
            publish_file(NamedTempFile::from_parts(file, temporary_path), &path).map(|()| row_count)
        })
        .await
    })
    .await;
    job.pool.release_job(&job.path).await;
    Ok((job.export.index_version, outcome?))
}

/// Resumes the export whose files exist, or begins one. Returns the exported version and its number of rows.
async fn export_to_directory(
    pool: NodePool,
    transfer: &TransferArguments,
    snapshot: Option<String>,
    arguments: &SelectionArguments,
    directory: &OutputDirectory,
) -> anyhow::Result<(u64, usize)> {
    const NOT_RESUMABLE: &str = "the directory is not empty, and its files are not from an unfinished export";
    let _lock = directory.lock_output().await?;
    let mut existing_files = directory.list_files().await?;
    if let Some(completion) =
        Completion::find_record(directory, transfer, &snapshot, arguments, &existing_files).await?
    {
        eprint_line!("resuming: an interrupted command has already written all files");
        return completion.finish_export(directory, &pool).await;
    }
    let output_key = directory.identify_output()?;
    let readable_files = Vec::from_iter(existing_files.values().flatten().cloned());
    let job_id = if existing_files.is_empty() {
        None
    } else {
        Some(
            find_resumed_job(&pool, transfer, &output_key, readable_files.clone())
                .await?
                .context(NOT_RESUMABLE)?,
        )
    };
    let output = (output_key, false);
    let stop_signal = listen_for_stop()?.boxed().shared();
    let job = match ExportJob::open(pool, transfer, snapshot, output, || false, job_id, stop_signal).await {
        Err(error) if job_id.is_some() && is_not_found(&error) => return Err(error.context(NOT_RESUMABLE)),
        job => job?,
    };
    if job_id.is_some() {
        job.check_resumed_snapshot(transfer, readable_files).await?;
    }
    let plan = run_until_stopped(job.stop_signal.clone(), async {
        let selection = job.open_selection(arguments).await?;
        let export_name = selection.format_export_name(&transfer.namespace);
        let mut existing_names = existing_files.keys().filter_map(|name| ExportFileName::parse_path(name));
        if let Some(name) = existing_names.find(|name| name.export_name != export_name) {
            anyhow::bail!(
                "{NOT_RESUMABLE} with these options: {name} has another version, or other values of --filters, \
                 --exclude-attributes or --since; to abandon that export, remove its files and send DELETE {}",
                job.path
            );
        }
        Ok((job.list_parts(&selection).await?, selection, export_name))
    })
    .await;
    if plan.is_err() && job_id.is_none() {
        job.pool.release_job(&job.path).await;
    }
    let (parts, selection, export_name) = plan?;
    let progress = start_progress_bar("exporting", PARTS_TEMPLATE, parts.len() as u64);
    let file_parts = divide_among_files(&parts);
    let file_count = file_parts.len() as u32;
    let existing_count = existing_files.len();
    let files = (1..=file_count).map(|file_number| {
        let name = ExportFileName { export_name: export_name.clone(), file_number, file_count };
        (existing_files.remove(&name.to_string()), name)
    });
    let files: Vec<_> = files.collect();
    ensure!(existing_files.is_empty(), NOT_RESUMABLE);
    if existing_count > 0 {
        eprint_line!("resuming: {existing_count} of {file_count} files exist, and will be verified");
    }
    let expected_names = Vec::from_iter(files.iter().map(|(_, name)| name.to_string()));
    let is_resumable = Cell::new(existing_count > 0);
    let writes =
        futures::stream::iter(files).map(async |(existing_file, name): (Option<_>, ExportFileName)| {
            let parts = file_parts[name.file_number as usize - 1];
            if let Some(file) = existing_file {
                let expected_name = name.clone();
                match run_blocking(move || verify_file(&file?, &expected_name)).await {
                    Ok(row_count) => {
                        progress.inc(parts.len() as u64);
                        return Ok(row_count);
                    }
                    Err(error) => progress.suspend(|| eprint_line!("rewriting {name}: {error:#}")),
                }
            }
            let (content, row_count) =
                job.write_parts(&selection, parts, Some(&name), Vec::new(), &progress).await?;
            let content = run_blocking(move || insert_checksum(content)).await?;
            directory.write_file(&name.to_string(), content).await?;
            is_resumable.set(true);
            Ok(row_count)
        });
    let row_counts: Vec<usize> = match run_until_stopped(
        job.stop_signal.clone(),
        writes.buffer_unordered(PARALLEL_FILE_COUNT).try_collect(),
    )
    .await
    {
        Ok(row_counts) => row_counts,
        // A write that has failed or was abandoned may have stored its file.
        Err(error)
            if is_resumable.get() || directory.list_files().await.is_ok_and(|files| !files.is_empty()) =>
        {
            return Err(error.context("the export was interrupted; repeat the command to resume it"));
        }
        Err(error) => {
            // Without a file, no later command can resume the job.
            job.pool.release_job(&job.path).await;
            return Err(error.context("nothing was exported"));
        }
    };
    // Both lists are sorted, because the numbers in the names are padded.
    if !directory.list_files().await?.keys().eq(&expected_names) {
        job.pool.release_job(&job.path).await;
        anyhow::bail!(
            "another program has added or removed files during the export; export to a directory of its own"
        );
    }
    progress.finish_and_clear();
    Completion::new(&job, transfer, arguments, expected_names, row_counts.iter().sum())
        .finish_export(directory, &job.pool)
        .await
}

/// A part, or its changed rows. It becomes one row group.
struct OutputPart {
    id: PartId,
    changes: Option<PartChanges>,
    /// The share of the part's rows that the output has.
    size_ratio: f64,
}

/// Returns the parts of each file. There is at least one file.
fn divide_among_files(parts: &[OutputPart]) -> Vec<&[OutputPart]> {
    let mut files = Vec::new();
    let mut first_index = 0;
    let mut file_size = 0.0;
    for (index, part) in parts.iter().enumerate() {
        let part_size = part.size_ratio.max(MIN_PART_SIZE_RATIO);
        if file_size + part_size > PARTS_PER_FILE.into() {
            files.push(&parts[first_index..index]);
            first_index = index;
            file_size = 0.0;
        }
        file_size += part_size;
    }
    files.push(&parts[first_index..]);
    files
}

/// Checks that `file` is the undamaged file `expected_name`, and returns its row count. It blocks.
fn verify_file(file: &InputFile, expected_name: &ExportFileName) -> anyhow::Result<usize> {
    let manifest = read_manifest(file)?.context("the file has no checksum")?;
    ensure!(manifest.file_name.as_ref() == Some(expected_name), "the file was exported under another name");
    manifest.verify_checksum(file)?;
    Ok(manifest.row_count.try_into()?)
}

fn insert_checksum(content: Vec<u8>) -> anyhow::Result<Vec<u8>> {
    let content = Bytes::from(content);
    let (offset, checksum) = compute_checksum_patch(&InputFile::from_bytes("export", content.clone()))?;
    let mut content = Vec::from(content);
    content[offset as usize..][..checksum.len()].copy_from_slice(checksum.as_bytes());
    Ok(content)
}

/// A version that the cluster keeps readable until the job is released.
struct ExportJob {
    pool: NodePool,
    path: String,
    export: ExportResponse,
    snapshot: Option<String>,
    concurrency: usize,
    stop_signal: StopSignal,
}

pub(super) type StopSignal = Shared<BoxFuture<'static, ()>>;

/// Posts `body` to `path`, and describes the new job. Releases it after a failure or `stop_signal`, with
/// `release_unknown_job` if no response has named it.
pub(super) async fn begin_export(
    pool: &NodePool,
    path: &str,
    body: serde_json::Value,
    stop_signal: &StopSignal,
    release_unknown_job: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<ExportResponse> {
    // Without the key, each attempt whose response is lost would leave a job open.
    let request = pool.post_keyed_json(path, &body);
    // The release needs the job id, so the request outlasts a signal.
    let cleanup_deadline = stop_signal.clone().then(|()| tokio::time::sleep(CLEANUP_TIMEOUT));
    let response = run_until_stopped(cleanup_deadline, request).await;
    if response.as_ref().is_err_and(|error| !is_refusal(error)) {
        let outcome = tokio::time::timeout(CLEANUP_TIMEOUT, release_unknown_job).await;
        if let Err(error) = outcome.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            eprint_line!(
                "warning: an export may stay open until it expires or the command is repeated: {error:#}"
            );
        }
    }
    let ExportId { export_id } = response?;
    let job_path = format!("{path}/{export_id}");
    let outcome = run_until_stopped(stop_signal.clone(), pool.get_json(&job_path)).await;
    if outcome.is_err() {
        pool.release_job(&job_path).await;
    }
    outcome
}

impl ExportJob {
    /// Resumes the job `job_id`, or begins a new one. That releases the other jobs with `output_key`,
    /// unless this one `shares_output`.
    async fn open(
        pool: NodePool,
        transfer: &TransferArguments,
        snapshot: Option<String>,
        (output_key, shares_output): (String, bool),
        has_running_command: impl FnOnce() -> bool,
        job_id: Option<u64>,
        stop_signal: StopSignal,
    ) -> anyhow::Result<Self> {
        let path = format!("{}/exports", transfer.format_namespace_path());
        let export: ExportResponse = match job_id {
            Some(job_id) => {
                run_until_stopped(stop_signal.clone(), pool.get_json(&format!("{path}/{job_id}"))).await?
            }
            None => {
                let body = serde_json::json!({
                    "snapshot": snapshot,
                    "output_key": output_key,
                    "shares_output": shares_output,
                    "omit_description": true,
                });
                let cleanup = release_abandoned_exports(&pool, transfer, &output_key, has_running_command);
                begin_export(&pool, &path, body, &stop_signal, cleanup).await?
            }
        };
        // An export of the current version pins the version before that of its job.
        ensure!(
            snapshot.is_some() || export.index_version + 1 >= export.export_id,
            "the directory has an unfinished export of a snapshot: pass --snapshot"
        );
        Ok(Self {
            pool,
            path: format!("{path}/{}", export.export_id),
            export,
            snapshot,
            concurrency: transfer.concurrency.get(),
            stop_signal,
        })
    }

    /// Fails unless the resumed job exports the requested snapshot. If that was released, one of `files` must name it.
    async fn check_resumed_snapshot(
        &self,
        transfer: &TransferArguments,
        files: Vec<InputFile>,
    ) -> anyhow::Result<()> {
        let Some(name) = &self.snapshot else { return Ok(()) };
        let list_path = format!("{}/snapshots", transfer.format_namespace_path());
        let list: serde_json::Value =
            run_until_stopped(self.stop_signal.clone(), self.pool.get_json(&list_path)).await?;
        let mut snapshots = list["snapshots"].as_array().into_iter().flatten();
        let is_match = match snapshots.find(|snapshot| snapshot["name"] == *name) {
            Some(snapshot) => snapshot["index_version"] == self.export.index_version,
            None => {
                let find_digest =
                    move || Ok(files.iter().find_map(|file| read_manifest(file).ok()??.snapshot_digest));
                let digest = run_until_stopped(self.stop_signal.clone(), run_blocking(find_digest)).await?;
                let mut keys =
                    self.export.digest_key.iter().cloned().chain([self.export.export_id.to_string()]);
                keys.any(|key| digest == Some(compute_snapshot_digest(key, name)))
            }
        };
        ensure!(
            is_match,
            "the directory has an unfinished export of version {}, which is not snapshot {name:?}; to abandon it, \
             remove its files and send DELETE {}",
            self.export.index_version,
            self.path
        );
        Ok(())
    }

    async fn open_selection(&self, arguments: &SelectionArguments) -> anyhow::Result<Selection> {
        Selection::open(&self.pool, &self.path, self.export.clone(), arguments.clone()).await
    }

    async fn list_parts(&self, selection: &Selection) -> anyhow::Result<Vec<OutputPart>> {
        if let Some(since) = selection.description.since {
            return find_changed_parts(&self.pool, selection, since, self.concurrency).await;
        }
        let describe_part = |index| OutputPart {
            id: PartId { side: VersionSide::Target, index },
            changes: None,
            size_ratio: 1.0,
        };
        Ok((0..selection.description.export.part_count).map(describe_part).collect())
    }

    /// Writes `parts` to `output` as one Parquet file. Returns the output and the number of rows.
    async fn write_parts<W: Write + Send + 'static>(
        &self,
        selection: &Selection,
        parts: &[OutputPart],
        file_name: Option<&ExportFileName>,
        output: W,
        progress: &ProgressBar,
    ) -> anyhow::Result<(W, usize)> {
        let options = selection.create_file_options(self.snapshot.clone());
        let (mut file, encoder) =
            create_parquet_file(output, &selection.description.export, file_name, &options)?;
        let encoder = Arc::new(encoder);
        let row_groups = futures::stream::iter(parts).map(async |OutputPart { id, changes, .. }| {
            let row_indexes = changes.as_ref().map(|changes| changes.row_indexes.iter().collect());
            let change_types =
                Vec::from_iter(changes.iter().flat_map(|changes| changes.list_change_types(id.side)));
            let body = selection.download_part(&self.pool, *id, PartOutput::Rows, row_indexes).await?;
            let encoder = encoder.clone();
            run_blocking(move || {
                let rows = RowBatch::decode(&body)?;
                drop(body);
                Ok((rows.len(), encoder.encode_rows(rows, &change_types)?))
            })
            .await
        });
        let (mut row_groups, mut total_row_count) = (row_groups.buffered(self.concurrency), 0);
        while let Some((row_count, chunks)) = row_groups.try_next().await? {
            if row_count > 0 {
                file = run_blocking(move || file.append_row_group(chunks).map(|()| file)).await?;
            }
            total_row_count += row_count;
            progress.inc(1);
        }
        Ok((file.finish_file()?, total_row_count))
    }
}
