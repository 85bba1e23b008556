//! The staged parts of a committed import, as sources without duplicate ids.

use futures::{Stream, StreamExt, TryStreamExt, stream};
use pagevec_catalog::make_artifact_id;
use pagevec_error::Result;
use pagevec_index::RowId;
use pagevec_serving::Artifacts;
use roaring::RoaringBitmap;
use rustc_hash::FxHashSet;

use super::source::{Encoding, Source};
use super::{Indexer, hash_id};
use crate::import::{PartSummary, SUMMARY_PART};

const READ_CONCURRENCY: usize = 32;
/// Upper bound on the memory of one id in a hash set.
const ID_BYTES: u64 = 128;

/// Streams the summaries of the parts of an import, from the last part to the first.
pub fn read_summaries(
    artifacts: &Artifacts,
    job_id: u64,
    part_count: u32,
) -> impl Stream<Item = Result<PartSummary>> {
    let read = move |index: u32| artifacts.read_sealed(make_artifact_id(job_id, index.into()), SUMMARY_PART);
    stream::iter((0..part_count).rev()).map(read).buffered(READ_CONCURRENCY)
}

/// Returns the parts as sources, without the rows whose id recurs in a later part. An import with more ids than
/// `indexer` holds at a time takes several passes, unless its parts' id ranges are disjoint.
pub async fn list_import_sources(
    artifacts: &Artifacts,
    job_id: u64,
    part_count: u32,
    indexer: &Indexer,
) -> Result<Vec<Source>> {
    let mut parts = Vec::new();
    let mut id_ranges = Vec::<(RowId, RowId)>::new();
    let mut summaries = read_summaries(artifacts, job_id, part_count);
    while let Some(PartSummary { rows, ids }) = summaries.try_next().await? {
        id_ranges.extend(ids.iter().min().cloned().zip(ids.iter().max().cloned()));
        parts.push((rows, ids.len() as u64, RoaringBitmap::new()));
    }
    id_ranges.sort_unstable();
    let row_count: u64 = parts.iter().map(|(_, row_count, _)| row_count).sum();
    let are_disjoint = id_ranges.windows(2).all(|pair| pair[0].1 < pair[1].0);
    let max_id_count = indexer.config.max_deduplication_id_count.min(indexer.memory_bytes / 8 / ID_BYTES);
    let pass_count = if are_disjoint { 0 } else { row_count.div_ceil(max_id_count) };
    artifacts.store.get_environment().count_event_if(pass_count > 1, "several deduplication passes");
    for pass in 0..pass_count {
        let mut later_ids = FxHashSet::default();
        let mut summaries = read_summaries(artifacts, job_id, part_count);
        for (_, _, superseded) in &mut parts {
            let summary = summaries.try_next().await?.expect("the stream has one summary per part");
            for (position, id) in (0..).zip(summary.ids) {
                if hash_id(&id, 0) % pass_count == pass && !later_ids.insert(id) {
                    superseded.insert(position);
                }
            }
        }
    }
    let sources = parts.into_iter().rev().map(|(rows, row_count, superseded)| {
        Source::from_extent(Encoding::Batch, rows, row_count, superseded)
    });
    Ok(sources.collect())
}
