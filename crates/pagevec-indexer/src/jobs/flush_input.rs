//! What a flush indexes: the rows of the log, the patches for overlays, and a new copy of each other patched row.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_error::Result;
use pagevec_index::{Extent, IdUnion, Patch, SelectMatch};
use pagevec_serving::LoadedVersion;
use pagevec_serving::state::Run;
use pagevec_storage::Priority;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::context::Job;
use crate::building::overlay_layers::EncodedPatch;
use crate::building::patched_rows::PatchedRows;
use crate::building::source::{Encoding, Source, encode_section};
use crate::publication::patch_resolver::{LocatedPatch, locate_patches};

const OBJECT_CONCURRENCY: usize = 2;
/// An overlay adds at most this to a record, plus the mean size of the rows of its run.
const MIN_RECORD_GROWTH_BYTES: u64 = 256;

pub struct FlushInput {
    pub sources: Vec<Source>,
    /// The ids whose rows in the existing runs the flush deletes.
    pub masked_ids: IdUnion,
    /// The patched rows that stay in their runs.
    pub overlay_patches: Vec<LocatedPatch>,
    /// The keys of the objects with patched rows, which are garbage after the build.
    pub temporary_keys: Vec<String>,
}

/// Bounds what the overlay of one run adds to any record. Compactions and exports divide a run by its stored bytes.
struct RecordGrowth<'a> {
    max_bytes_by_name: BTreeMap<&'a str, u64>,
    remaining_bytes: u64,
    /// The result for each known patch, by its address. Many rows can share a large one.
    results: FxHashMap<usize, bool>,
}

impl<'a> RecordGrowth<'a> {
    fn new(run: &'a Run) -> Self {
        let attributes = run.overlay.merge_attributes().into_iter();
        let max_bytes = MIN_RECORD_GROWTH_BYTES + run.logical_bytes / u64::from(run.row_count);
        Self {
            max_bytes_by_name: attributes
                .map(|(name, attribute)| (name, attribute.max_record_bytes))
                .collect(),
            remaining_bytes: max_bytes.saturating_sub(run.overlay.compute_max_record_bytes()),
            results: FxHashMap::default(),
        }
    }

    /// Accounts for `patch`, or returns false if the overlay cannot take it.
    fn try_add_patch(&mut self, patch: &'a Patch, max_patch_bytes: u64) -> bool {
        let address = std::ptr::from_ref(patch).addr();
        let result = self.results.get(&address).copied();
        let result = result.unwrap_or_else(|| self.try_add_new_patch(patch, max_patch_bytes));
        *self.results.entry(address).or_insert(result)
    }

    fn try_add_new_patch(&mut self, patch: &'a Patch, max_patch_bytes: u64) -> bool {
        let encoded = EncodedPatch::new(patch);
        let sizes = encoded.list_changes(0).map(|change| change.measure_record_bytes());
        let sizes = Vec::from_iter(patch.list_changes().map(|(name, _)| name).zip(sizes));
        let measure_growth = |(name, bytes): &(&str, u64)| {
            bytes.saturating_sub(*self.max_bytes_by_name.get(name).unwrap_or(&0))
        };
        let growth_bytes: u64 = sizes.iter().map(measure_growth).sum();
        if growth_bytes > self.remaining_bytes
            || sizes.iter().map(|(_, bytes)| bytes).sum::<u64>() > max_patch_bytes
        {
            return false;
        }
        self.remaining_bytes -= growth_bytes;
        for (name, bytes) in sizes {
            let max_bytes = self.max_bytes_by_name.entry(name).or_default();
            *max_bytes = bytes.max(*max_bytes);
        }
        true
    }
}

/// Describes the rows that the log of `snapshot` upserts from `first_entry_index` on, unless it also patches one.
pub fn list_unpatched_sources(snapshot: &LoadedVersion, first_entry_index: usize) -> Option<Vec<Source>> {
    let patches = snapshot.log.get_patches();
    let entries = snapshot.log.get_entries().iter().zip(&snapshot.head.log).skip(first_entry_index);
    let create_source = |(loaded, entry): (&pagevec_index::LogEntry, _)| {
        let is_patched = !patches.is_empty()
            && loaded.index.list_upserted_ids().any(|id| patches.find_patch(&id).is_some());
        (!is_patched)
            .then(|| Source::from_log_entry(&loaded.index, entry, RoaringBitmap::clone(&loaded.superseded)))
    };
    entries.map(create_source).collect()
}

/// Describes the log of `snapshot`. It reads the patched rows of the log, and those whose patch is too large for an
/// overlay, and stores them with their patches applied.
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
    let mut indexed_patches =
        Vec::from_iter(patches.list_patches().filter(|(id, _)| !log.masks(id)).cloned());
    indexed_patches.sort_unstable_by(|(left, _), (right, _)| left.cmp(right));
    let index = &snapshot.index;
    let runs = index.run_set.select_all_runs();
    let located_patches = job.retry_step(|| locate_patches(job, &runs, &indexed_patches)).await?;
    let text_indexes = snapshot.get_schema().list_text_indexes();
    let mut growth_by_run = BTreeMap::new();
    let mut overlay_patches = Vec::new();
    let mut overlay_id_count = 0;
    let partition_key = snapshot.get_schema().get_partition_key();
    // The copies of a row in both layouts get an overlay each, or are both replaced.
    for copies in located_patches.chunk_by(|(left, _), (right, _)| left.id == right.id) {
        let (first_row, patch) = &copies[0];
        let try_add_copy = |(row, _): &LocatedPatch| {
            let run_index =
                index.run_set.find_run_index(row.run_id).expect("the row was found in these runs");
            growth_by_run
                .entry(run_index)
                .or_insert_with(|| RecordGrowth::new(&index.manifest.runs[run_index]))
                .try_add_patch(patch, job.config.max_overlay_patch_bytes)
        };
        // An overlay has no postings, and the region of a partitioned row depends on its key.
        let needs_rewrite = patch
            .list_changes()
            .any(|(name, _)| text_indexes.contains_key(name) || Some(name) == partition_key);
        if !needs_rewrite && copies.iter().all(try_add_copy) {
            overlay_patches.extend_from_slice(copies);
            overlay_id_count += 1;
        } else {
            patched_rows.push(first_row.clone());
        }
    }
    let environment = job.resolver.artifacts.store.get_environment();
    environment.count_event_if(overlay_id_count < indexed_patches.len(), "rewritten patched row");
    let masked_ids = log.list_changed_ids(patched_rows.iter().map(|row| row.id.clone()));
    let uploads = PatchedRows::pack_matches(snapshot, patched_rows, overlay_id_count)?
        .into_iter()
        .map(|rows| store_patched_rows(job, snapshot, rows));
    let copies: Vec<_> =
        stream::iter(Vec::from_iter(uploads)).buffered(OBJECT_CONCURRENCY).try_collect().await?;
    let (temporary_keys, copy_sources): (_, Vec<_>) = copies.into_iter().unzip();
    sources.extend(copy_sources);
    Ok(FlushInput { sources, masked_ids, overlay_patches, temporary_keys })
}

/// Returns the key and the description of a new object with the current form of `rows`.
async fn store_patched_rows(
    job: &Job,
    snapshot: &LoadedVersion,
    rows: PatchedRows,
) -> Result<(String, Source)> {
    let artifacts = job.term.open_artifacts(Priority::Background);
    let rows = rows.read_rows(&artifacts, &job.resolver.segments, snapshot).await?;
    let artifact_id = job.candidate_builder.ids.allocate_id();
    let key = artifacts.format_key(artifact_id, 0);
    let bytes = encode_section(&key, 0, &rows);
    let extent = Extent { artifact_id, part: 0, offset: 0, length: bytes.len() as u64 };
    artifacts.put(artifact_id, 0, bytes).await?;
    let source = Source::from_extent(Encoding::Batch, extent, rows.len() as u64, RoaringBitmap::new());
    Ok((key, source.with_memory_bytes(rows.get_memory_bytes() as u64)))
}
