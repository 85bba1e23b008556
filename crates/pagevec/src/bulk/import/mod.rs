//! `pagevec import`.
//!
//! Files are cut into chunks, decoded in parallel, validated in order against the growing schema, and uploaded
//! in parallel. Every stage has a bounded queue. Nothing is visible before the commit that follows the last part.

mod ambiguous_numbers;
mod build_display;
mod builder;
mod commit_logs;
mod distinct_ids;
mod files;
mod job;
mod partitions;
mod parts;
mod resume_keys;
mod row_numbers;
mod table_logs;
#[cfg(feature = "test-support")]
mod test_support;
#[cfg(test)]
mod tests;
mod text_types;
mod types;

use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use pagevec_index::Schema;
use pagevec_node::{ConflictPolicy, ImportHistory};
use serde_json::{Value as Json, json};

use self::commit_logs::find_log_mismatch;
use self::files::{remove_markers, resolve_files};
use self::job::{ImportJob, PartMismatch};
use self::partitions::has_linked_values;
use self::parts::{PartStream, read_parts};
use self::resume_keys::{PossibleKeys, compute_resume_key, list_possible_keys};
use self::table_logs::TableCheck;
#[cfg(feature = "test-support")]
pub use self::test_support::read_file_rows;
use self::types::TypeOptions;
use super::formats::{DEFAULT_CHUNK_BYTES, ReadOptions};
use super::input::InputFile;
use super::node_pool::{NodePool, TransferArguments, is_not_found};
use super::protocol::{ImportState, MAX_PART_BYTES, WireSchema};
use super::run_until_stopped;
use crate::cli::{ConnectionArguments, listen_for_stop};
use crate::output::{eprint_line, print_line};

const REIMPORT_ADVICE: &str = "These files may already be imported, and it is not recorded whether every command \
    of that import finished. If this command repeats an interrupted one, that import is complete. To import the files \
    again, which undoes later writes and deletes of their rows, pass --confirm-reimport";
const COMMITTED_INPUT_ADVICE: &str = "An interrupted command has already committed an import of this input as it is. \
    Correct the affected rows by writes. Importing the files again, also with other names or flags, would undo later \
    writes and deletes of their rows";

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
    /// Import the files even if this may repeat an interrupted command, which undoes later writes to their rows
    #[arg(long)]
    confirm_reimport: bool,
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
    let (possible_keys, files) = (list_possible_keys(&arguments, &files), remove_markers(&files));
    let pool = NodePool::connect(&arguments.transfer).await?;
    if let Some(mismatch) =
        find_log_mismatch(&arguments.files, &files, &arguments.connection, arguments.table_check).await?
    {
        return Err(explain_refusal(mismatch.into(), &arguments, &pool, &possible_keys).await);
    }
    let mut outcome = upload_files(&arguments, &files, &pool, &possible_keys, None).await;
    // The first mismatch selects the job with this command's layout, and the second one has cancelled that job.
    for _ in 0..2 {
        if let Some(mismatch) = outcome.as_ref().err().and_then(|error| error.downcast_ref::<PartMismatch>())
        {
            eprint_line!("starting again: {mismatch}");
            outcome = upload_files(&arguments, &files, &pool, &possible_keys, Some(mismatch)).await;
        }
    }
    let job = outcome?;
    let version = job.wait_until_published().await?;
    // The acknowledgment may take effect, so from here on no signal or failure must make the caller repeat the command.
    let stop_signal = listen_for_stop()?;
    let (namespace, seconds) = (&arguments.transfer.namespace, start_time.elapsed().as_secs_f64());
    print_line!("published version {version} of namespace {namespace} after {seconds:.1} s");
    if let Err(error) = run_until_stopped(stop_signal, job.acknowledge_publication()).await {
        eprint_line!(
            "warning: the next command with these files and flags may report this publication instead of importing \
             them again: {error:#}"
        );
    }
    Ok(())
}

/// Returns `None` if the namespace does not exist.
async fn get_current_schema(pool: &NodePool, namespace_path: &str) -> anyhow::Result<Option<Schema>> {
    match pool.get_json::<WireSchema>(&format!("{namespace_path}/metadata")).await {
        Err(error) if is_not_found(&error) => Ok(None),
        metadata => Ok(Some(metadata?.parse_schema()?)),
    }
}

/// Returns whether a committed import still has one of `resume_keys`.
async fn has_committed_import(
    arguments: &ImportArguments,
    pool: &NodePool,
    resume_keys: Vec<String>,
) -> anyhow::Result<bool> {
    if resume_keys.is_empty() {
        return Ok(false);
    }
    let path = format!("{}/imports/find", arguments.transfer.format_namespace_path());
    Ok(!pool.post_json::<Json>(&path, &json!({"resume_keys": resume_keys})).await?["import_id"].is_null())
}

/// Returns `refusal`, unless an earlier release has accepted the input and committed it under one of `possible_keys`.
/// The remedy, which follows the first semicolon, would then change the key, and so undo later writes.
async fn explain_refusal(
    refusal: anyhow::Error,
    arguments: &ImportArguments,
    pool: &NodePool,
    possible_keys: &PossibleKeys,
) -> anyhow::Error {
    let resume_keys = &possible_keys.exact_keys | &possible_keys.legacy_keys;
    let warning = match has_committed_import(arguments, pool, Vec::from_iter(resume_keys)).await {
        Ok(false) => return refusal,
        Ok(true) => COMMITTED_INPUT_ADVICE.to_owned(),
        Err(error) => format!("cannot determine whether this input is already imported: {error:#}"),
    };
    let message = format!("{refusal:#}");
    let (summary, details) = message.split_at(message.find('\n').unwrap_or(message.len()));
    anyhow!("{}{details}\n{warning}", summary.split_once("; ").map_or(summary, |(cause, _)| cause))
}

/// Returns why the committed import with `history` cannot count as that of this command, if it cannot.
fn find_ambiguity(
    history: &ImportHistory,
    files: &[InputFile],
    confirms_reimport: bool,
) -> Option<&'static str> {
    if history.is_ambiguous {
        Some("the namespace has changed since an equal import")
    } else if history.has_legacy_key && files.iter().any(has_linked_values) {
        Some("an equal import may lack the name=value directories of the symbolic links")
    } else {
        (confirms_reimport && history.may_have_finished_client)
            .then_some("an equal command may have finished")
    }
}

/// Begins or resumes the import, and returns once it is committed.
async fn upload_files(
    arguments: &ImportArguments,
    files: &[InputFile],
    pool: &NodePool,
    possible_keys: &PossibleKeys,
    mismatch: Option<&PartMismatch>,
) -> anyhow::Result<ImportJob> {
    let namespace_path = &arguments.transfer.format_namespace_path();
    let current_schema = get_current_schema(pool, namespace_path).await?;
    let total_bytes = files.iter().map(|file| file.size).sum();
    let concurrency = arguments.transfer.concurrency.get();
    let ImportArguments { read_options, type_options, part_size, .. } = arguments;
    let read_first_part = async {
        let mut stream = read_parts(
            files.to_vec(),
            read_options,
            type_options,
            current_schema,
            *part_size as usize,
            concurrency,
        )
        .await?;
        anyhow::Ok((stream.parts.try_next().await?.context("the files have no rows")?, stream))
    };
    // The first part supplies the dimension and the id type, and most mistakes show before a job exists.
    let (first_part, PartStream { parts, id_notice, partition_values, alternative_partition_values }) =
        match read_first_part.await {
            Err(error) => return Err(explain_refusal(error, arguments, pool, possible_keys).await),
            Ok(start) => start,
        };
    let resume_key = compute_resume_key(arguments, files, &partition_values);
    let begin_job = || {
        let schema = first_part.schema.clone();
        ImportJob::begin(
            pool.clone(),
            namespace_path,
            schema,
            resume_key.clone(),
            possible_keys.clone().apply_partition_values(&partition_values),
            mismatch,
        )
    };
    let mut job = begin_job().await?;
    // Each of the keys can have such an import.
    while let Some(cause) = find_ambiguity(&job.history, files, arguments.confirm_reimport) {
        ensure!(arguments.confirm_reimport, "nothing was imported: {cause}\n{REIMPORT_ADVICE}");
        job.wait_until_published().await?;
        job.release_resume_key().await?;
        job = begin_job().await?;
    }
    // Formats 1 to 3 have discarded the key of a published import. A repetition of one would replace its rows.
    let is_older = |file: &InputFile| {
        file.modified_at_ms.saturating_sub(job.clock_lead_ms) < job.history.unidentified_import_ms
    };
    job.may_be_repetition = files.iter().all(is_older) && !arguments.confirm_reimport;
    if job.may_be_repetition && !first_part.has_implicit_ids {
        job.conflict_advice = Some(REIMPORT_ADVICE);
    }
    match job.get_state().await? {
        ImportState::Uploading { parts: stored_parts, .. } => {
            let alternative_keys = alternative_partition_values
                .iter()
                .map(|values| compute_resume_key(arguments, files, values));
            // No conflict would reveal the repetition of an import whose rows are all deleted.
            let refusal_cause = if job.may_be_repetition && job.history.may_have_deleted_import {
                Some(ConflictPolicy::DELETED_IMPORT_MESSAGE)
            } else if arguments.confirm_reimport || files.iter().any(has_linked_values) {
                None
            } else {
                let is_imported = has_committed_import(arguments, pool, alternative_keys.collect()).await?;
                is_imported.then_some(
                    "an import of these files is committed under paths with other name=value directories",
                )
            };
            if let Some(cause) = refusal_cause {
                if stored_parts.is_empty() {
                    job.abort_upload().await?;
                }
                bail!("nothing was imported: {cause}\n{REIMPORT_ADVICE}");
            }
            let parts = futures::stream::iter([Ok(first_part)]).chain(parts);
            job.upload_and_commit(parts, stored_parts.into_iter().collect(), total_bytes, concurrency)
                .await?;
            if let Some(notice) = id_notice.get() {
                eprint_line!("{notice}");
            }
        }
        ImportState::Building { .. } => eprint_line!("resuming: every part is already uploaded"),
        ImportState::Done { .. } => eprint_line!(
            "resuming: an equal command has already published these files, so later writes remain; to import \
             the files again, run the command once more with --confirm-reimport"
        ),
    }
    Ok(job)
}
