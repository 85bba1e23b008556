//! The step that builds one run.

use std::sync::Arc;

use futures::stream;
use pagevec_cluster::Rpc;
use pagevec_error::Result;
use pagevec_index::{ExactQuery, Metric, NeighborList, RunInfo, RunOptions, find_exact_neighbors, write_run};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::context::{StepHeader, Worker};
use crate::source::{Size, Source};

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
    // Reading, building and writing follow each other. Parts are encoded while others are uploaded.
    let output_bytes = size.byte_count * (1 + options.layout.copy_count as u64);
    let write_bytes = output_bytes.min(2 * options.buffer_bytes as u64);
    let transfer_bytes = worker.reader.estimate_read_bytes(&sources).max(write_bytes);
    let byte_count = size.estimate_build_bytes(dimension).max(size.byte_count + transfer_bytes);
    let memory = worker.budget.reserve_memory(byte_count, header.is_urgent).await;
    let rows = worker.reader.read_rows(&worker.open_artifacts(&header), sources, dimension).await?;
    if rows.is_empty() {
        return Ok(None);
    }
    // Under simulation the build runs inline, and must not wait for the uploads.
    let (sender, mut receiver) =
        mpsc::channel(if worker.store.get_environment().is_simulated() { 1 << 20 } else { 1 });
    let run_id = header.output_id;
    let build = move || {
        // The build outlives a cancelled step, and so does its memory.
        let _memory = memory;
        let emit = |part: u32, bytes: Vec<u8>| {
            if let Err(mpsc::error::TrySendError::Full(message)) = sender.try_send((part, bytes)) {
                // The receiver is gone only if the step has already failed.
                sender.blocking_send(message).ok();
            }
        };
        let info = write_run(run_id, &rows, metric, &options, &emit);
        metrics::counter!("pagevec_built_rows_total").increment(rows.len() as u64);
        BuiltRun {
            info,
            logical_bytes: rows.get_memory_bytes() as u64,
            neighbors: find_exact_neighbors(metric, &validation_queries, &rows),
        }
    };
    let parts = stream::poll_fn(move |context| receiver.poll_recv(context));
    let (built, ()) = futures::try_join!(
        async { Ok(worker.run_computation(&header, build).await) },
        worker.upload_parts(&header, part_bytes, parts)
    )?;
    Ok(Some(built))
}
