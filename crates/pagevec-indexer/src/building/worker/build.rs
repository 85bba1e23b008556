//! The step that builds one run.

use std::sync::Arc;

use futures::{StreamExt, stream};
use pagevec_cluster::Rpc;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{
    ExactQuery, Metric, NeighborList, RunInfo, RunOptions, estimate_text_build_factor, find_exact_neighbors,
    stream_run,
};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::context::{StepHeader, Worker};
use crate::building::source::{Size, Source};

#[derive(Serialize, Deserialize)]
pub struct BuildRun {
    pub header: StepHeader,
    pub sources: Vec<Source>,
    pub dimension: usize,
    pub metric: Metric,
    pub options: RunOptions,
    pub validation_queries: Arc<[ExactQuery]>,
}

#[derive(Serialize, Deserialize)]
pub struct BuiltRun {
    pub info: RunInfo,
    pub logical_bytes: u64,
    /// The nearest rows of the run for each validation query.
    pub neighbors: Vec<NeighborList>,
}

impl Rpc for BuildRun {
    const METHOD: &'static str = "indexer.build_run";
    /// `None` if the sources have no live row.
    type Reply = Option<BuiltRun>;
}

pub async fn build_run(worker: Arc<Worker>, request: BuildRun) -> Result<Option<BuiltRun>> {
    let BuildRun { header, sources, dimension, metric, mut options, validation_queries } = request;
    options.buffer_bytes = worker.budget.get_transfer_bytes() as usize;
    let (size, part_bytes) = (Size::from_sources(&sources), options.get_part_bytes() as u64);
    let build_bytes = size.estimate_build_bytes(dimension, estimate_text_build_factor(&options.text_indexes));
    let max_build_bytes = worker.budget.get_build_bytes();
    // This node joined after the step was sized. Another one takes it, or the next attempt of the job divides it.
    if size.row_count > 1 && build_bytes > max_build_bytes {
        let message =
            format!("the run needs {build_bytes} bytes, and this indexer's limit is {max_build_bytes}");
        return Err(Error::new(ErrorCode::Overloaded, message));
    }
    // Reading, building and writing follow each other. Parts are encoded while others are uploaded.
    let output_bytes = size.byte_count * (1 + options.layout.copy_count as u64);
    let write_bytes = output_bytes.min(2 * options.buffer_bytes as u64);
    let transfer_bytes = worker.reader.estimate_read_bytes(&sources).max(write_bytes);
    let byte_count = build_bytes.max(size.byte_count + transfer_bytes);
    let memory = worker.budget.reserve_memory(byte_count, header.is_urgent).await;
    let rows = worker.reader.read_rows(&worker.open_artifacts(&header), sources, dimension).await?;
    if rows.is_empty() {
        return Ok(None);
    }
    worker.store.get_environment().count_event_if(true, "built run");
    let ((sender, mut receiver), run_id) = (mpsc::channel(1), header.output_id);
    let build = async move {
        // A running computation outlives a cancelled step, and so does its memory.
        let (_memory, sender) = (memory, &sender);
        // The next batch is encoded once the upload of this one begins. Both calls fail only if the step has.
        let emit = |parts| async move {
            sender.send(parts).await.ok();
            sender.reserve().await.ok();
        };
        let info = stream_run(run_id, &rows, metric, &options, &emit).await;
        metrics::counter!("pagevec_built_rows_total").increment(rows.len() as u64);
        BuiltRun {
            info,
            logical_bytes: rows.get_memory_bytes() as u64,
            neighbors: find_exact_neighbors(metric, &validation_queries, &rows),
        }
    };
    let parts = stream::poll_fn(move |context| receiver.poll_recv(context)).flat_map(stream::iter);
    let (built, ()) = futures::try_join!(
        async { Ok(worker.drive_computation(&header, build).await) },
        worker.upload_parts(&header, part_bytes, parts)
    )?;
    Ok(Some(built))
}
