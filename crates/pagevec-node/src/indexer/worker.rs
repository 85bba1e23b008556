//! The two tasks that any indexer runs for a maintenance leader: build a run, and partition rows.
//!
//! A task reads immutable objects and writes one new artifact, so a failed task is simply run again
//! under a new id.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::{ArtifactId, Region};
use pagevec_cluster::Rpc;
use pagevec_error::Result;
use pagevec_index::build::Splitter;
use pagevec_index::{
    ExactQuery, Extent, Metric, NeighborList, RowBatch, RunInfo, RunOptions, find_exact_neighbors, write_run,
};
use pagevec_serving::Artifacts;
use pagevec_storage::Priority;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::capacity::Size;
use super::hash_id;
use super::source::{Encoding, Source, seal_batch};
use crate::Node;

/// What both tasks need.
#[derive(Clone, Serialize, Deserialize)]
pub struct TaskInput {
    pub namespace: Arc<str>,
    pub output_id: ArtifactId,
    pub dimension: usize,
    pub sources: Vec<Source>,
    /// A flush bounds the write backlog, so it neither queues nor yields the CPU behind other tasks.
    pub is_urgent: bool,
}

#[derive(Serialize, Deserialize)]
pub struct BuildRun {
    pub input: TaskInput,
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

#[derive(Serialize, Deserialize)]
pub struct PartitionRows {
    pub input: TaskInput,
    pub region: Region,
}

impl Rpc for PartitionRows {
    const METHOD: &'static str = "indexer.partition_rows";
    /// The rows of each child that has any.
    type Reply = Vec<(u16, Source)>;
}

impl Node {
    pub(super) async fn build_run(self: Arc<Self>, task: BuildRun) -> Result<Option<BuiltRun>> {
        let BuildRun { input, metric, mut options, validation_queries } = task;
        options.buffer_bytes = self.indexer.get_transfer_bytes() as usize;
        let (size, part_bytes) = (Size::from_sources(&input.sources), options.get_part_bytes() as u64);
        // Reading, building and writing follow each other. Parts are encoded while others are uploaded.
        let output_bytes = size.byte_count * (1 + options.layout.copy_count as u64);
        let write_bytes = output_bytes.min(2 * options.buffer_bytes as u64);
        let transfer_bytes = self.indexer.estimate_read_bytes(&input.sources).max(write_bytes);
        let byte_count = size.estimate_build_bytes(input.dimension).max(size.byte_count + transfer_bytes);
        let memory = self.indexer.reserve_memory(byte_count, input.is_urgent).await;
        let (artifacts, rows) = self.read_task_input(&input).await?;
        if rows.is_empty() {
            return Ok(None);
        }
        // Under simulation the build runs inline, and must not wait for the uploads.
        let (sender, mut receiver) = mpsc::channel(if self.environment.is_simulated() { 1 << 20 } else { 1 });
        let build = move || {
            // The build outlives a cancelled task, and so does its memory.
            let _memory = memory;
            let emit = |part: u32, bytes: Vec<u8>| {
                if let Err(mpsc::error::TrySendError::Full(message)) = sender.try_send((part, bytes.into())) {
                    // The receiver is gone only if the task has already failed.
                    sender.blocking_send(message).ok();
                }
            };
            let info = write_run(input.output_id, &rows, metric, &options, &emit);
            metrics::counter!("pagevec_built_rows_total").increment(rows.len() as u64);
            BuiltRun {
                info,
                logical_bytes: rows.get_memory_bytes() as u64,
                neighbors: find_exact_neighbors(metric, &validation_queries, &rows),
            }
        };
        let parts = stream::poll_fn(move |context| receiver.poll_recv(context));
        let (built, ()) = futures::try_join!(
            async { Ok(self.compute_for_task(input.is_urgent, build).await) },
            self.upload_parts(&artifacts, input.output_id, part_bytes, parts)
        )?;
        Ok(Some(built))
    }

    pub(super) async fn partition_rows(self: Arc<Self>, task: PartitionRows) -> Result<Vec<(u16, Source)>> {
        let PartitionRows { input, region } = task;
        let row_bytes = Size::from_sources(&input.sources).byte_count;
        let byte_count = row_bytes + self.indexer.estimate_read_bytes(&input.sources).max(2 * row_bytes);
        let _memory = self.indexer.reserve_memory(byte_count, input.is_urgent).await;
        let (artifacts, rows) = self.read_task_input(&input).await?;
        let splitter: Option<Splitter> = match region.splitter_id {
            Some(id) => Some(artifacts.read_sealed(id, 0).await?),
            None => None,
        };
        let (id, key_artifacts) = (input.output_id, artifacts.clone());
        let part_bytes = self.indexer.config.partition_object_bytes;
        let partition = move || {
            let assign_by_hash = |row_id| (hash_id(row_id, id as u64) % u64::from(region.child_count)) as u32;
            let children = match splitter {
                Some(splitter) => splitter.assign(&rows.vectors),
                None => rows.ids.iter().map(assign_by_hash).collect(),
            };
            encode_children(&key_artifacts, id, &rows, &children, region.child_count, part_bytes)
        };
        let (parts, sources) = self.compute_for_task(input.is_urgent, partition).await;
        self.upload_parts(
            &artifacts,
            id,
            part_bytes,
            stream::iter((0..).zip(parts.into_iter().map(Bytes::from))),
        )
        .await?;
        Ok(sources)
    }

    async fn read_task_input(&self, input: &TaskInput) -> Result<(Artifacts, RowBatch)> {
        let priority = if input.is_urgent { Priority::Warming } else { Priority::Background };
        let artifacts = Artifacts { store: self.store.clone(), namespace: input.namespace.clone(), priority };
        let mut rows = RowBatch::new(input.dimension);
        rows.vectors.reserve_exact(Size::from_sources(&input.sources).row_count as usize * input.dimension);
        self.read_sources(&artifacts, input.sources.clone(), &mut rows).await?;
        Ok((artifacts, rows))
    }

    async fn compute_for_task<T: Send + 'static>(
        &self,
        is_urgent: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match is_urgent {
            true => self.environment.compute(work).await,
            false => self.environment.compute_background(work).await,
        }
    }

    async fn upload_parts(
        &self,
        artifacts: &Artifacts,
        id: ArtifactId,
        part_bytes: u64,
        parts: impl futures::Stream<Item = (u32, Bytes)>,
    ) -> Result<()> {
        let concurrency = self.indexer.get_transfer_concurrency(part_bytes);
        parts
            .map(Ok)
            .try_for_each_concurrent(concurrency, |(part, bytes)| artifacts.put(id, part, bytes))
            .await
    }
}

/// Packs the rows of each child, as one sealed batch, into the parts of the artifact `id`.
fn encode_children(
    artifacts: &Artifacts,
    id: ArtifactId,
    rows: &RowBatch,
    children: &[u32],
    child_count: u16,
    part_bytes: u64,
) -> (Vec<Vec<u8>>, Vec<(u16, Source)>) {
    let mut row_indexes = vec![Vec::new(); child_count.into()];
    children.iter().enumerate().for_each(|(index, &child)| row_indexes[child as usize].push(index));
    let mut parts = Vec::<Vec<u8>>::new();
    let mut sources = Vec::new();
    for (child, indexes) in (0..).zip(row_indexes).filter(|(_, indexes)| !indexes.is_empty()) {
        let mut batch = RowBatch::new(rows.dimension);
        batch.vectors.reserve_exact(indexes.len() * rows.dimension);
        for index in indexes {
            batch.push(rows.ids[index].clone(), rows.get_vector(index), rows.attributes[index].clone());
        }
        if parts.last().is_none_or(|part| part.len() as u64 >= part_bytes) {
            // Untouched capacity takes no memory, whereas growing the part would copy it.
            parts.push(Vec::with_capacity(rows.get_memory_bytes().min(2 * part_bytes as usize)));
        }
        let part = parts.len() - 1;
        let offset = parts[part].len() as u64;
        let bytes = seal_batch(&artifacts.format_key(id, part as u32), offset, &batch);
        parts[part].extend_from_slice(&bytes);
        let extent = Extent { artifact_id: id, part: part as u32, offset, length: bytes.len() as u64 };
        sources.push((
            child,
            Source::from_extent(Encoding::Batch, extent, batch.len() as u64, Default::default()),
        ));
    }
    (parts, sources)
}
