//! The steps that find the rows of an import whose id recurs in a later part.

use std::collections::BTreeMap;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use pagevec_cluster::Rpc;
use pagevec_error::Result;
use pagevec_index::{Extent, RowId};
use pagevec_serving::Artifacts;
use roaring::RoaringBitmap;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::context::{StepHeader, Worker, hash_id};
use crate::building::source::decode_section;
use crate::transfer::staged::{
    PartSection, PartSummary, choose_read_concurrency, read_summaries, read_summary,
};

/// Upper bound on the memory of one id in a hash set, unless it is a string of over 64 bytes.
pub const ID_BYTES: u64 = 128;
const ID_OVERHEAD_BYTES: u64 = 64;

/// Row positions by the index of their import part.
pub type PartPositions = BTreeMap<u32, RoaringBitmap>;
/// An id, the index of its part, and its position in the part.
type IdEntry = (RowId, u32, u32);

/// Stored ids in the order of their parts.
#[derive(Clone, Serialize, Deserialize)]
pub struct IdBlock {
    pub location: IdLocation,
    pub memory_bytes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum IdLocation {
    /// The summary of an uploaded part.
    Summary { import_id: u64, part_index: u32 },
    /// A section that [`PartitionIds`] wrote.
    Section(Extent),
}

/// Reads the summaries of consecutive parts.
#[derive(Serialize, Deserialize)]
pub struct DescribeParts {
    pub header: StepHeader,
    pub import_id: u64,
    pub part_indexes: Range<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct PartDescription {
    pub rows: Extent,
    pub row_count: u64,
    pub id_memory_bytes: u64,
    /// The smallest and the largest id, unless the part is empty.
    pub id_range: Option<(RowId, RowId)>,
    /// See [`PartSummary::sections`].
    #[serde(default)]
    pub sections: Vec<PartSection>,
}

impl Rpc for DescribeParts {
    const METHOD: &'static str = "indexer.describe_parts";
    type Reply = Vec<PartDescription>;
}

/// Distributes the ids of `blocks` among `partition_count` partitions by hash, in order.
#[derive(Serialize, Deserialize)]
pub struct PartitionIds {
    pub header: StepHeader,
    pub blocks: Vec<IdBlock>,
    pub partition_count: u64,
    pub seed: u64,
}

impl Rpc for PartitionIds {
    const METHOD: &'static str = "indexer.partition_ids";
    /// The ids of each partition that has any.
    type Reply = Vec<(u16, IdBlock)>;
}

/// Finds the rows of `blocks` whose id recurs later in `blocks`.
#[derive(Serialize, Deserialize)]
pub struct FindDuplicates {
    pub header: StepHeader,
    pub blocks: Vec<IdBlock>,
}

impl Rpc for FindDuplicates {
    const METHOD: &'static str = "indexer.find_duplicates";
    type Reply = PartPositions;
}

pub async fn describe_parts(worker: Arc<Worker>, request: DescribeParts) -> Result<Vec<PartDescription>> {
    let describe_part = |PartSummary { rows, ids, sections, .. }| PartDescription {
        rows,
        sections,
        row_count: ids.len() as u64,
        id_memory_bytes: ids.iter().map(estimate_id_bytes).sum(),
        id_range: ids.iter().min().cloned().zip(ids.iter().max().cloned()),
    };
    let artifacts = worker.open_artifacts(&request.header);
    read_summaries(&artifacts, request.import_id, request.part_indexes)
        .map_ok(describe_part)
        .try_collect()
        .await
}

pub async fn partition_ids(worker: Arc<Worker>, request: PartitionIds) -> Result<Vec<(u16, IdBlock)>> {
    let PartitionIds { header, blocks, partition_count, seed } = request;
    let (artifacts, byte_count) = (worker.open_artifacts(&header), estimate_memory_bytes(&blocks));
    let _memory = worker.budget.reserve_memory(2 * byte_count, header.is_urgent).await;
    let entries: Vec<_> = read_blocks(&artifacts, blocks).try_collect().await?;
    let mut writer = worker.create_section_writer(&header, byte_count);
    let partition = move || {
        let mut partitions = vec![Vec::new(); partition_count as usize];
        for entry in entries.into_iter().flatten() {
            partitions[(hash_id(&entry.0, seed) % partition_count) as usize].push(entry);
        }
        let mut blocks = Vec::new();
        for (index, entries) in (0..).zip(partitions).filter(|(_, entries)| !entries.is_empty()) {
            let location = IdLocation::Section(writer.append_section(&entries));
            blocks.push((
                index,
                IdBlock {
                    location,
                    memory_bytes: entries.iter().map(|entry| estimate_id_bytes(&entry.0)).sum(),
                },
            ));
        }
        (blocks, writer)
    };
    let (blocks, writer) = worker.run_computation(&header, partition).await;
    worker.upload_sections(writer).await?;
    Ok(blocks)
}

pub async fn find_duplicates(worker: Arc<Worker>, request: FindDuplicates) -> Result<PartPositions> {
    let FindDuplicates { header, mut blocks } = request;
    let artifacts = worker.open_artifacts(&header);
    // The plan can be that of a larger indexer. Then each pass holds a share of the ids.
    let byte_count = estimate_memory_bytes(&blocks);
    let pass_count = byte_count.div_ceil(worker.budget.get_build_bytes()).max(1);
    let _memory = worker.budget.reserve_memory(byte_count / pass_count, header.is_urgent).await;
    blocks.reverse();
    let (mut duplicates, seed) = (PartPositions::new(), header.output_id as u64);
    for pass_index in 0..pass_count {
        let (mut reads, mut later_ids) = (read_blocks(&artifacts, blocks.clone()), FxHashSet::default());
        while let Some(entries) = reads.try_next().await? {
            let insert_entries = move || {
                for (id, part_index, position) in entries.into_iter().rev() {
                    if hash_id(&id, seed) % pass_count == pass_index && !later_ids.insert(id) {
                        duplicates.entry(part_index).or_default().insert(position);
                    }
                }
                (later_ids, duplicates)
            };
            (later_ids, duplicates) = worker.store.get_environment().compute(insert_entries).await;
        }
    }
    Ok(duplicates)
}

fn estimate_id_bytes(id: &RowId) -> u64 {
    if let RowId::Text(text) = id { ID_BYTES.max(ID_OVERHEAD_BYTES + text.len() as u64) } else { ID_BYTES }
}

fn estimate_memory_bytes(blocks: &[IdBlock]) -> u64 {
    blocks.iter().map(|block| block.memory_bytes).sum()
}

fn read_blocks(artifacts: &Artifacts, blocks: Vec<IdBlock>) -> BoxStream<'_, Result<Vec<IdEntry>>> {
    let environment = artifacts.store.get_environment();
    let concurrency =
        choose_read_concurrency(blocks.iter().map(|block| block.memory_bytes).max().unwrap_or(0));
    let reads = stream::iter(blocks).map(|block| read_block(artifacts, block.location)).buffered(concurrency);
    reads
        .inspect_ok(|entries| {
            entries.iter().for_each(|_| environment.count_event_if(true, "deduplicated id"))
        })
        .boxed()
}

async fn read_block(artifacts: &Artifacts, location: IdLocation) -> Result<Vec<IdEntry>> {
    match location {
        IdLocation::Summary { import_id, part_index } => {
            let ids = read_summary(artifacts, import_id, part_index).await?.ids;
            Ok((0..).zip(ids).map(|(position, id)| (id, part_index, position)).collect())
        }
        IdLocation::Section(extent) => {
            let key = artifacts.format_key(extent.artifact_id, extent.part);
            artifacts.read_decoded(extent, |bytes| ready(decode_section(&key, extent.offset, &bytes))).await
        }
    }
}
