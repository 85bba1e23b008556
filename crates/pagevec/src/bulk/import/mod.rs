//! `pagevec import`.
//!
//! Files are cut into chunks, decoded in parallel, validated in order against the growing schema, and uploaded
//! in parallel. Every stage has a bounded queue. Nothing is visible before the commit that follows the last part.

mod ambiguous_numbers;
mod build_display;
mod builder;
mod column_checks;
mod commit_logs;
mod datetime_format;
mod distinct_ids;
mod files;
mod integer_checks;
mod job;
mod list_cells;
mod partitions;
mod parts;
mod receipts;
mod row_numbers;
mod table_logs;
#[cfg(feature = "test-support")]
mod test_support;
#[cfg(test)]
mod tests;
mod text_types;
mod types;

use std::time::Instant;

use anyhow::Context;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, TryStreamExt};
use pagevec_index::Schema;
use sha2::{Digest, Sha256};

pub(super) use self::builder::Part;
use self::commit_logs::find_log_mismatch;
use self::files::{remove_markers, resolve_files};
pub(super) use self::job::ImportJob;
use self::job::PartMismatch;
use self::partitions::list_path_values;
use self::parts::{PartStream, read_parts};
use self::receipts::check_wildcard_receipt;
use self::table_logs::TableCheck;
#[cfg(feature = "test-support")]
pub use self::test_support::read_file_rows;
use self::types::TypeOptions;
use super::formats::{DEFAULT_CHUNK_BYTES, ReadOptions};
use super::input::InputFile;
use super::node_pool::{NodePool, TransferArguments, is_not_found};
use super::protocol::{ImportState, MAX_PART_BYTES, WireSchema};
use crate::cli::ConnectionArguments;
use crate::output::{eprint_line, print_line};

#[derive(Debug, clap::Args)]
pub struct ImportArguments {
    /// Paths, or URLs such as s3://BUCKET/KEY. A directory means every file below it
    #[arg(required = true, value_name = "FILE")]
    files: Vec<String>,
    #[command(flatten)]
    transfer: TransferArguments,
    #[command(flatten)]
    type_options: TypeOptions,
    /// Approximate size of an uploaded part. Lower it on a link below 3 Mbit/s
    #[arg(long, value_name = "BYTES", default_value_t = DEFAULT_CHUNK_BYTES as u64,
        value_parser = clap::value_parser!(u64).range(1..=MAX_PART_BYTES as u64))]
    part_size: u64,
    /// Import content again that was last imported at this version, which undoes later writes and deletes of its rows
    #[arg(long, value_name = "VERSION")]
    reimport_after: Option<u64>,
    #[command(flatten)]
    read_options: ReadOptions,
    #[command(flatten)]
    table_check: TableCheck,
    #[command(flatten, next_help_heading = "Files in a bucket")]
    connection: ConnectionArguments,
}

/// Imports the files, and returns once their rows are indexed and published.
pub async fn run_import(arguments: ImportArguments) -> anyhow::Result<()> {
    let start_time = Instant::now();
    let files = resolve_files(&arguments.files, &arguments.connection, arguments.table_check).await?;
    let files = remove_markers(&files);
    let pool = NodePool::connect(&arguments.transfer).await?;
    if let Some(mismatch) =
        find_log_mismatch(&arguments.files, &files, &arguments.connection, arguments.table_check).await?
    {
        return Err(mismatch.into());
    }
    check_wildcard_receipt(&pool, &arguments.transfer.format_namespace_path(), arguments.reimport_after)
        .await?;
    let job = loop {
        let (job, has_compared_parts) = commit_files(&arguments, &files, &pool).await?;
        if has_compared_parts || !files.iter().any(InputFile::may_have_preserved_time) {
            break job;
        }
        let PartStream { parts, .. } = open_parts(&arguments, &files, &pool).await?;
        if job.has_equal_parts(parts, arguments.transfer.concurrency.get()).await? {
            break job;
        }
        eprint_line!("starting again after that import: the files may have been replaced since it read them");
        job.wait_until_published().await?;
    };
    let version = job.wait_until_published().await?;
    let (namespace, seconds) = (&arguments.transfer.namespace, start_time.elapsed().as_secs_f64());
    print_line!("published version {version} of namespace {namespace} after {seconds:.1} s");
    Ok(())
}

/// Returns `None` if the namespace does not exist.
async fn get_current_schema(pool: &NodePool, namespace_path: &str) -> anyhow::Result<Option<Schema>> {
    match pool.get_json::<WireSchema>(&format!("{namespace_path}/metadata")).await {
        Err(error) if is_not_found(&error) => Ok(None),
        metadata => Ok(Some(metadata?.parse_schema()?)),
    }
}

/// Returns the key under which equal commands share an unpublished import. With another key, a command only uploads
/// its parts again: receipts decide whether it may commit them.
fn compute_resume_key(arguments: &ImportArguments, files: &[InputFile]) -> String {
    let ImportArguments { type_options, part_size, read_options, reimport_after, .. } = arguments;
    let mut hasher =
        Sha256::new_with_prefix(format!("{:?}", (type_options, part_size, read_options, reimport_after)));
    for file in files {
        hasher.update(format!("{:?}", (&file.revision, file.size, list_path_values(&file.name))));
    }
    BASE64_STANDARD.encode(hasher.finalize())
}

async fn open_parts(
    arguments: &ImportArguments,
    files: &[InputFile],
    pool: &NodePool,
) -> anyhow::Result<PartStream> {
    let ImportArguments { read_options, type_options, part_size, transfer, .. } = arguments;
    let current_schema = get_current_schema(pool, &transfer.format_namespace_path()).await?;
    let concurrency = transfer.concurrency.get();
    read_parts(files.to_vec(), read_options, type_options, current_schema, *part_size as usize, concurrency)
        .await
}

/// Like [`upload_files`], but starts again if the stored parts differ.
async fn commit_files(
    arguments: &ImportArguments,
    files: &[InputFile],
    pool: &NodePool,
) -> anyhow::Result<(ImportJob, bool)> {
    let mut outcome = upload_files(arguments, files, pool, None).await;
    // The first mismatch selects the job with this command's layout, and the second one has cancelled that job.
    for _ in 0..2 {
        if let Some(mismatch) = outcome.as_ref().err().and_then(|error| error.downcast_ref::<PartMismatch>())
        {
            eprint_line!("starting again: {mismatch}");
            outcome = upload_files(arguments, files, pool, Some(mismatch)).await;
        }
    }
    outcome
}

/// Begins or resumes the import, and returns once it is committed. The flag tells whether this command has uploaded or
/// compared every part.
async fn upload_files(
    arguments: &ImportArguments,
    files: &[InputFile],
    pool: &NodePool,
    mismatch: Option<&PartMismatch>,
) -> anyhow::Result<(ImportJob, bool)> {
    let namespace_path = &arguments.transfer.format_namespace_path();
    let total_bytes = files.iter().map(|file| file.size).sum();
    let concurrency = arguments.transfer.concurrency.get();
    let PartStream { mut parts, id_notice } = open_parts(arguments, files, pool).await?;
    // The first part supplies the dimension and the id type, and most mistakes show before a job exists.
    let first_part = parts.try_next().await?.context("the files have no rows")?;
    let resume_key = compute_resume_key(arguments, files);
    let job = ImportJob::begin(pool.clone(), namespace_path, first_part.schema.clone(), resume_key, mismatch)
        .await?;
    let mut has_compared_parts = false;
    match job.get_state().await? {
        ImportState::Uploading { parts: stored_parts, .. } => {
            let parts = futures::stream::iter([Ok(first_part)]).chain(parts);
            let stored_parts = stored_parts.into_iter().collect();
            has_compared_parts = job
                .upload_and_commit(parts, stored_parts, total_bytes, concurrency, arguments.reimport_after)
                .await?;
            if let Some(notice) = id_notice.get() {
                eprint_line!("{notice}");
            }
        }
        ImportState::Building { .. } => eprint_line!("resuming: every part is already uploaded"),
        ImportState::Done { .. } => eprint_line!("resuming: an equal command has published these files"),
    }
    Ok((job, has_compared_parts))
}
