//! Turns the parts of an import into sources without repeated ids. The leader reads no id itself.
//!
//! Workers partition the ids by hash until one step can hold a partition, and then search each partition for
//! duplicates. Parts with disjoint id ranges need neither.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::BoxFuture;
use pagevec_error::Result;
use pagevec_serving::pack_by_bytes;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::building::source::{Encoding, Source};
use crate::building::step_runner::{StepRunner, join_steps};
use crate::building::worker::{
    DescribeParts, FindDuplicates, ID_BYTES, IdBlock, IdLocation, PartDescription, PartPositions,
    PartitionIds,
};
use crate::config::IndexerConfig;
use crate::transfer::staged::PartSection;

/// The sizes of the steps. The names of fields are the stored format.
#[derive(Serialize, Deserialize)]
pub struct DeduplicationPlan {
    parts_per_step: u32,
    ids_per_step: u64,
    max_partition_count: u64,
}

impl DeduplicationPlan {
    /// `build_bytes` is the memory that one step may take on the smallest indexer.
    pub fn new(config: &IndexerConfig, build_bytes: u64) -> Self {
        Self {
            parts_per_step: config.max_described_part_count,
            ids_per_step: config.max_deduplication_id_count.min(build_bytes / 4 / ID_BYTES),
            max_partition_count: config.max_region_child_count.max(2).into(),
        }
    }
}

/// Returns the parts as sources, without the rows whose id recurs in a later part.
pub async fn list_import_sources(
    steps: &StepRunner,
    plan: DeduplicationPlan,
    import_id: u64,
    part_count: u32,
) -> Result<Vec<Source>> {
    let max_step_bytes = plan.ids_per_step * ID_BYTES;
    let plan = &steps.run_once("plan_deduplication", async { Ok(plan) }).await?;
    let describe_parts = |start: u32| async move {
        let end = part_count.min(start.saturating_add(plan.parts_per_step));
        let call =
            steps.call_worker(move |header| DescribeParts { header, import_id, part_indexes: start..end });
        steps.run_once(&format!("describe_parts/{start}"), call).await
    };
    let descriptions = (0..part_count).step_by(plan.parts_per_step as usize).map(describe_parts).collect();
    let parts: Vec<_> = join_steps(descriptions).await?.into_iter().flatten().collect();

    let mut id_ranges: Vec<_> = parts.iter().filter_map(|part| part.id_range.as_ref()).collect();
    id_ranges.sort_unstable();
    let search = DuplicateSearch { steps, plan, max_step_bytes, duplicates: Mutex::default() };
    if id_ranges.windows(2).any(|pair| pair[0].1 >= pair[1].0) {
        let mut blocks = Vec::new();
        for (part_index, part) in (0..).zip(&parts) {
            blocks.push(IdBlock {
                location: IdLocation::Summary { import_id, part_index },
                memory_bytes: part.id_memory_bytes,
            });
        }
        let leaf_count =
            parts.iter().map(|part| part.id_memory_bytes).sum::<u64>().div_ceil(plan.ids_per_step * ID_BYTES);
        steps
            .artifacts
            .store
            .get_environment()
            .count_event_if(leaf_count > 1, "several deduplication passes");
        search.search_partition(blocks, String::new(), leaf_count).await?;
    }
    let mut duplicates = search.duplicates.into_inner();
    let sources = (0..)
        .zip(parts)
        .flat_map(|(index, part)| list_part_sources(part, &duplicates.remove(&index).unwrap_or_default()));
    Ok(sources.collect())
}

/// Returns one source per section of `part`. The positions in `duplicates` count from the start of the part.
fn list_part_sources(mut part: PartDescription, duplicates: &RoaringBitmap) -> Vec<Source> {
    if part.sections.is_empty() {
        part.sections.push(PartSection {
            rows: part.rows,
            row_count: part.row_count as u32,
            memory_bytes: 0,
        });
    }
    let mut end = 0;
    let describe_section = |PartSection { rows, row_count, memory_bytes }| {
        let start = end;
        end += row_count;
        let excluded = duplicates.range(start..end).map(|position| position - start).collect();
        Source::from_extent(Encoding::Batch, rows, row_count.into(), excluded).with_memory_bytes(memory_bytes)
    };
    part.sections.into_iter().map(describe_section).collect()
}

struct DuplicateSearch<'a> {
    steps: &'a StepRunner,
    plan: &'a DeduplicationPlan,
    /// The limit of the current indexers, which can be smaller than those that stored `plan`.
    max_step_bytes: u64,
    duplicates: Mutex<PartPositions>,
}

impl DuplicateSearch<'_> {
    /// Searches `blocks`, the ids of the partition `path`, in `leaf_count` steps. That count does not follow the
    /// actual size of the partition, which one frequent id can keep from shrinking: a step holds each id once.
    fn search_partition(
        &self,
        blocks: Vec<IdBlock>,
        path: String,
        leaf_count: u64,
    ) -> BoxFuture<'_, Result<()>> {
        async move {
            let (steps, path) = (self.steps, &path);
            if leaf_count <= 1 {
                let call = steps.call_worker(|header| FindDuplicates { header, blocks: blocks.clone() });
                for (part_index, positions) in steps.run_once(&format!("find_duplicates{path}"), call).await?
                {
                    *self.duplicates.lock().entry(part_index).or_default() |= positions;
                }
                return Ok(());
            }
            // Each level has another `leaf_count`, and so another hash function.
            let (partition_count, seed) = (leaf_count.min(self.plan.max_partition_count), leaf_count);
            let partition_chunk = |(index, chunk): (usize, Vec<IdBlock>)| async move {
                let pieces = pack_by_bytes(chunk, self.max_step_bytes, |block| block.memory_bytes);
                let call = steps.call_workers(pieces, |header, blocks| PartitionIds {
                    header,
                    blocks,
                    partition_count,
                    seed,
                });
                steps.run_once(&format!("partition_ids{path}/{index}"), call).await
            };
            let chunks = pack_by_bytes(blocks, self.plan.ids_per_step * ID_BYTES, |block| block.memory_bytes);
            let replies = join_steps(chunks.into_iter().enumerate().map(partition_chunk).collect()).await?;
            let mut partitions = BTreeMap::<u16, Vec<IdBlock>>::new();
            for (index, block) in replies.into_iter().flatten() {
                partitions.entry(index).or_default().push(block);
            }
            let searches = partitions.into_iter().map(|(index, blocks)| {
                self.search_partition(blocks, format!("{path}/{index}"), leaf_count.div_ceil(partition_count))
            });
            join_steps(searches.collect()).await.map(drop)
        }
        .boxed()
    }
}
