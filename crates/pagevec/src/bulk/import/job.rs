//! The requests of one import. Other commands with the same files and flags may share the job.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use pagevec_index::{RowBatch, Schema};
use pagevec_node::{CommitImportRequest, ConflictPolicy, ErrorCode};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_128;

use super::build_display::BuildDisplay;
use super::builder::Part;
use super::parts::InvalidFile;
use super::receipts::InputDigests;
use crate::bulk::node_pool::{CLEANUP_TIMEOUT, NodePool, has_code, has_status, is_refusal};
use crate::bulk::progress::{BYTES_TEMPLATE, start_progress_bar};
use crate::bulk::protocol::{
    BeginImportRequest, BeginImportResponse, ImportState, PartResponse, WireSchema, format_digest,
};
use crate::bulk::run_blocking;
use crate::output::{eprint_line, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Any node with default settings accepts a part of this decoded size, so a request can move to a smaller node.
const MAX_UPLOAD_BYTES: usize = 36 << 20;
/// Covers the header and the checksum of an encoded part.
const ENCODING_OVERHEAD_BYTES: usize = 64;

const IMPLICIT_IDS_ADVICE: &str = "The files have no id column, so their ids are row numbers from 0. Pass a \
    --first-id above the namespace's ids to add the rows, --first-id 0 to replace rows, or --id-column. If this \
    command repeats an interrupted one, that import is already complete";

/// The job has a part with other rows than this command has read for it.
#[derive(Debug, thiserror::Error)]
#[error("an uploaded part has other rows than the files give now")]
pub struct PartMismatch {
    /// Identifies how this command divides the rows.
    part_layout: u64,
    /// See [`ImportJob::joined_import_ids`].
    joined_import_ids: Vec<u64>,
}

pub struct ImportJob {
    pool: NodePool,
    imports_path: String,
    path: String,
    /// The ids of this job and of those that the command has left after a [`PartMismatch`].
    joined_import_ids: Vec<u64>,
    /// The schema that this command began the job with.
    initial_schema: Schema,
    max_part_bytes: usize,
    /// Whether the job is shared only with commands that divide the rows in the same way.
    has_part_layout: bool,
}

impl ImportJob {
    /// Begins a job, or finds the one with `resume_key`.
    pub async fn begin(
        pool: NodePool,
        namespace_path: &str,
        initial_schema: Schema,
        resume_key: String,
        mismatch: Option<&PartMismatch>,
    ) -> anyhow::Result<Self> {
        let part_layout = mismatch.map(|mismatch| mismatch.part_layout);
        let WireSchema { distance_metric, schema } = WireSchema::new(&initial_schema);
        let request = BeginImportRequest {
            distance_metric,
            schema,
            resume_key: Some(resume_key),
            part_layout,
            joined_import_ids: mismatch
                .map(|mismatch| mismatch.joined_import_ids.clone())
                .unwrap_or_default(),
        };
        let imports_path = format!("{namespace_path}/imports");
        // A retry must get the job of the first attempt, even if an equal command has finished it meanwhile.
        let BeginImportResponse { import_id, max_part_bytes } =
            pool.post_keyed_json(&imports_path, &request).await?;
        let job = Self::attach_to_job(pool, namespace_path, import_id, initial_schema, max_part_bytes).await;
        Ok(Self {
            joined_import_ids: [request.joined_import_ids, vec![import_id]].concat(),
            has_part_layout: part_layout == Some(job.max_part_bytes as u64),
            ..job
        })
    }

    /// Continues the open job `import_id`, with parts of at most `max_part_bytes`. A [`PartMismatch`] cancels it.
    pub async fn attach_to_job(
        pool: NodePool,
        namespace_path: &str,
        import_id: u64,
        initial_schema: Schema,
        max_part_bytes: usize,
    ) -> Self {
        let imports_path = format!("{namespace_path}/imports");
        let path = format!("{imports_path}/{import_id}");
        // Any node can get any part.
        let states = pool.get_json_from_each_node(&path).await;
        let limits = states.into_iter().filter_map(|state| match state {
            ImportState::Uploading { max_part_bytes, .. } => Some(max_part_bytes),
            _ => None,
        });
        let max_part_bytes = limits.fold(max_part_bytes, usize::min);
        let max_part_bytes = max_part_bytes.saturating_sub(ENCODING_OVERHEAD_BYTES).min(MAX_UPLOAD_BYTES);
        Self {
            pool,
            imports_path,
            path,
            joined_import_ids: vec![import_id],
            initial_schema,
            max_part_bytes,
            has_part_layout: true,
        }
    }

    pub async fn get_state(&self) -> anyhow::Result<ImportState> {
        // Every node answers 500 for an import that keeps failing, so that request is not repeated.
        let request = self.pool.send_request(async |client| match client.get_json(&self.path).await {
            Err(error) if !has_status(&error, 500) => Err(error),
            state => Ok(state),
        });
        request.await.flatten()
    }

    async fn post_action(&self, action: &str, body: &impl serde::Serialize) -> anyhow::Result<()> {
        self.pool.post_action(&format!("{}/{action}", self.path), body).await
    }

    /// Returns whether the job has exactly the rows of `parts`. It is false once the job is published.
    pub async fn has_equal_parts(
        &self,
        parts: impl Stream<Item = anyhow::Result<Part>>,
        concurrency: usize,
    ) -> anyhow::Result<bool> {
        let max_bytes = self.max_part_bytes;
        let digests = parts.and_then(|part| {
            run_blocking(move || {
                let batches = part.rows.split_by_bytes(max_bytes).into_iter().filter(|rows| !rows.is_empty());
                let digests =
                    Vec::from_iter(batches.map(|rows| Some(format_digest(xxh3_128(&rows.encode())))));
                Ok(futures::stream::iter(digests).map(anyhow::Ok))
            })
        });
        // No part may follow the last one.
        let digests = digests.try_flatten().chain(futures::stream::iter([Ok(None)]));
        let comparisons = digests.enumerate().map(async |(part_index, expected)| {
            let expected = expected?;
            match self.pool.get_json::<PartResponse>(&format!("{}/parts/{part_index}", self.path)).await {
                Err(error) if has_status(&error, 400) => Ok(expected.is_none()),
                Err(error) if has_status(&error, 404) => Ok(false),
                stored => stored.map(|stored| expected.is_some() && stored.digest == expected),
            }
        });
        comparisons.buffered(concurrency).try_all(std::future::ready).await
    }

    /// Returns false if the job was already committed, so that its parts may differ from `parts`.
    pub async fn upload_and_commit(
        &self,
        parts: impl Stream<Item = anyhow::Result<Part>>,
        stored_parts: BTreeSet<u32>,
        total_bytes: u64,
        concurrency: usize,
        reimport_after: Option<u64>,
    ) -> anyhow::Result<bool> {
        if !stored_parts.is_empty() {
            eprint_line!("resuming: {} parts are already uploaded", stored_parts.len());
        }
        let start_time = Instant::now();
        let mut digests = InputDigests::default();
        let upload = async {
            let parts = parts.inspect_ok(|part| digests.add_part(part));
            let (request, row_count) =
                self.upload_parts(parts, &stored_parts, total_bytes, concurrency).await?;
            let request = CommitImportRequest {
                content_digests: Some(digests.list_digests()),
                reimport_after,
                ..request
            };
            self.post_action("commit", &request).await.map_err(|error| self.classify_refusal(error))?;
            Ok(row_count)
        };
        match upload.await {
            Ok(row_count) => {
                print_line!("uploaded {row_count} rows in {:.1} s", start_time.elapsed().as_secs_f64());
                return Ok(true);
            }
            Err(error) if has_code(&error, ErrorCode::RepeatedImport) => {
                if let Err(error) = self.handle_failure(error).await {
                    let details = digests.describe_receipts(&self.pool, &self.imports_path).await;
                    bail!(
                        "{error:#}\n{}",
                        details.unwrap_or_else(|error| format!("cannot list the receipts: {error:#}"))
                    );
                }
            }
            Err(error) => self.handle_failure(error).await?,
        }
        Ok(false)
    }

    /// Returns the request that commits the parts, and their number of rows.
    async fn upload_parts(
        &self,
        parts: impl Stream<Item = anyhow::Result<Part>>,
        stored_parts: &BTreeSet<u32>,
        total_bytes: u64,
        concurrency: usize,
    ) -> anyhow::Result<(CommitImportRequest, usize)> {
        let progress = &start_progress_bar("uploading", BYTES_TEMPLATE, total_bytes);
        let (mut schema, mut row_count) = (self.initial_schema.clone(), 0);
        let (mut on_conflict, mut distinct_names) = (ConflictPolicy::Replace, BTreeSet::new());
        let batches = parts.and_then(|part| {
            if part.has_implicit_ids {
                on_conflict = ConflictPolicy::Fail;
            }
            distinct_names.clone_from(&part.distinct_names);
            row_count += part.rows.len();
            let has_new_types = std::mem::replace(&mut schema, part.schema.clone()) != part.schema;
            async move {
                // The values alone do not imply every type, and no option.
                if has_new_types {
                    self.post_action("schema", &WireSchema::new(&part.schema)).await?;
                }
                let max_bytes = self.max_part_bytes;
                let batches = run_blocking(move || Ok(part.rows.split_by_bytes(max_bytes))).await?;
                let input_bytes = part.input_bytes / batches.len() as u64;
                let batches = batches.into_iter().filter(|rows| !rows.is_empty());
                Ok(futures::stream::iter(batches.map(move |rows| anyhow::Ok((rows, input_bytes)))))
            }
        });
        let (mut part_count, stored_row_count) = (0, &Cell::new(0));
        let uploads = batches.try_flatten().try_for_each_concurrent(concurrency, |(rows, input_bytes)| {
            let part_index = part_count;
            part_count += 1;
            async move {
                let stored = self.upload_part(part_index, rows, stored_parts.contains(&part_index)).await?;
                stored_row_count.update(|count| count + stored.row_count);
                progress.inc(input_bytes);
                Ok(())
            }
        });
        uploads.await?;
        let stored_row_count = stored_row_count.get();
        ensure!(
            stored_row_count == row_count,
            "the nodes have stored {stored_row_count} of {row_count} rows"
        );
        Ok((CommitImportRequest { part_count, on_conflict, distinct_names, ..Default::default() }, row_count))
    }

    async fn upload_part(
        &self,
        part_index: u32,
        rows: RowBatch,
        is_stored: bool,
    ) -> anyhow::Result<PartResponse> {
        let body = run_blocking(move || Ok(Bytes::from(rows.encode()))).await?;
        let path = format!("{}/parts/{part_index}", self.path);
        // A part of an earlier format has no digest, so it is sent again, and the node compares the rows.
        if is_stored
            && let stored = self.pool.get_json::<PartResponse>(&path).await?
            && let Some(digest) = &stored.digest
        {
            ensure!(*digest == format_digest(xxh3_128(&body)), self.create_mismatch_error());
            return Ok(stored);
        }
        let response =
            self.pool.put_bytes(&path, body).await.map_err(|error| self.classify_refusal(error))?;
        serde_json::from_slice(&response).with_context(|| format!("cannot decode the response of {path}"))
    }

    fn create_mismatch_error(&self) -> anyhow::Error {
        PartMismatch {
            part_layout: self.max_part_bytes as u64,
            joined_import_ids: self.joined_import_ids.clone(),
        }
        .into()
    }

    /// Converts a refusal that is due to the stored parts into a [`PartMismatch`].
    fn classify_refusal(&self, error: anyhow::Error) -> anyhow::Error {
        if has_code(&error, ErrorCode::PartMismatch) { self.create_mismatch_error() } else { error }
    }

    /// Succeeds if the request was refused because an earlier attempt or an equal command has committed the job.
    /// Invalid or repeated input cancels an uncommitted job. Any other failure leaves it for the same command to resume.
    async fn handle_failure(&self, error: anyhow::Error) -> anyhow::Result<()> {
        if (is_refusal(&error) || error.is::<PartMismatch>())
            && let Ok(ImportState::Building { .. } | ImportState::Done { .. }) = self.get_state().await
        {
            eprint_line!("resuming: the import is already committed");
            return Ok(());
        }
        // A command with other limits may still be uploading to the job.
        if error.is::<PartMismatch>() && !self.has_part_layout {
            return Err(error);
        }
        if !(error.is::<InvalidFile>()
            || error.is::<PartMismatch>()
            || has_code(&error, ErrorCode::RepeatedImport)
            || has_status(&error, 400)
            || has_status(&error, 413))
        {
            return Err(error.context("the import was interrupted; repeat the command to resume it"));
        }
        let cleanup = async {
            self.abort_job(&self.path).await?;
            // Invalid input fails every command with this resume key.
            if error.is::<InvalidFile>() { self.abort_previous_uploads().await } else { Ok(()) }
        };
        let outcome = tokio::time::timeout(CLEANUP_TIMEOUT, cleanup).await;
        match outcome.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(()) => Err(error.context("nothing was imported")),
            Err(abort_error) => bail!("{error:#}\nthe import was not cancelled: {abort_error:#}"),
        }
    }

    /// Cancels the open imports that this command has left after a [`PartMismatch`].
    async fn abort_previous_uploads(&self) -> anyhow::Result<()> {
        for import_id in self.joined_import_ids.iter().rev().skip(1) {
            match self.abort_job(&format!("{}/{import_id}", self.imports_path)).await {
                Err(error) if !has_status(&error, 404) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// Cancels the import at `path`, and fails if it is committed.
    async fn abort_job(&self, path: &str) -> anyhow::Result<()> {
        let outcome = self.pool.post_action(&format!("{path}/abort"), &json!({})).await;
        outcome.with_context(|| format!("cannot abort {path}"))
    }

    pub async fn wait_until_published(&self) -> anyhow::Result<u64> {
        let mut display = BuildDisplay::start_display();
        loop {
            let state = match self.get_state().await {
                // Only an import that may replace no row can be refused after its commit.
                Err(error) if has_status(&error, 400) => {
                    bail!("{error:#}\n{IMPLICIT_IDS_ADVICE}")
                }
                state => state.context("cannot follow the committed import")?,
            };
            match state {
                ImportState::Done { index_version } => return Ok(index_version),
                ImportState::Building { progress: Some(progress) } => display.show_progress(progress),
                _ => {}
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
