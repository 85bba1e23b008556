//! The rows that a flush indexes: those of the log, and a new copy of each patched row.

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_error::Result;
use pagevec_index::{Extent, IdUnion, SelectMatch};
use pagevec_serving::LoadedVersion;
use pagevec_storage::Priority;
use roaring::RoaringBitmap;

use super::context::Job;
use crate::building::patched_rows::PatchedRows;
use crate::building::source::{Encoding, Source, encode_section};

const OBJECT_CONCURRENCY: usize = 2;

pub struct FlushInput {
    pub sources: Vec<Source>,
    /// The ids whose rows in the existing runs the flush deletes.
    pub masked_ids: IdUnion,
    /// The keys of the objects with patched rows, which are garbage after the build.
    pub temporary_keys: Vec<String>,
}

/// Describes the log of `snapshot`. It reads the patched rows, and stores them with their patches applied.
pub async fn prepare_flush_input(job: &Job, snapshot: &LoadedVersion) -> Result<FlushInput> {
    let (log, patches) = (&snapshot.log, snapshot.log.get_patches());
    let (mut sources, mut patched_rows) = (Vec::new(), Vec::new());
    for (loaded, entry) in log.get_entries().iter().zip(&snapshot.head.log) {
        let mut excluded = RoaringBitmap::clone(&loaded.superseded);
        for (position, id) in (0..).zip(loaded.index.list_upserted_ids()).take_while(|_| !patches.is_empty())
        {
            if patches.find_patch(&id).is_some() && excluded.insert(position) {
                let record = loaded.index.get_segment().get_record(position as usize);
                patched_rows.push(SelectMatch { id, run_id: entry.id, position, record });
            }
        }
        sources.push(Source::from_log_entry(&loaded.index, entry, excluded));
    }
    let indexed_ids: Vec<_> = patches.list_ids().filter(|id| !log.masks(id)).cloned().collect();
    patched_rows
        .extend(job.retry_step(|| job.resolver.find_ids(&snapshot.index.run_set, 0, &indexed_ids)).await?);
    let uploads = PatchedRows::pack_matches(snapshot, patched_rows)?
        .into_iter()
        .map(|rows| store_patched_rows(job, snapshot, rows));
    let copies: Vec<_> =
        stream::iter(Vec::from_iter(uploads)).buffered(OBJECT_CONCURRENCY).try_collect().await?;
    let (temporary_keys, copy_sources): (_, Vec<_>) = copies.into_iter().unzip();
    sources.extend(copy_sources);
    Ok(FlushInput { sources, masked_ids: log.list_changed_ids(), temporary_keys })
}

/// Returns the key and the description of a new object with the current form of `rows`.
async fn store_patched_rows(
    job: &Job,
    snapshot: &LoadedVersion,
    rows: PatchedRows,
) -> Result<(String, Source)> {
    let artifacts = job.term.open_artifacts(Priority::Background);
    let rows = rows.read_rows(&artifacts, snapshot).await?;
    let artifact_id = job.candidate_builder.ids.allocate_id();
    let key = artifacts.format_key(artifact_id, 0);
    let bytes = encode_section(&key, 0, &rows);
    let extent = Extent { artifact_id, part: 0, offset: 0, length: bytes.len() as u64 };
    artifacts.put(artifact_id, 0, bytes).await?;
    let source = Source::from_extent(Encoding::Batch, extent, rows.len() as u64, RoaringBitmap::new());
    Ok((key, source.with_memory_bytes(rows.get_memory_bytes() as u64)))
}
