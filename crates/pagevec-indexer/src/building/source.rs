//! Stored rows as the input of a step: runs, log objects, import parts and partitioned batches.

use std::iter::Sum;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::{DeleteSet, LogEntry, Overlay};
use pagevec_error::{Error, Result};
use pagevec_index::build::estimate_build_bytes_per_row;
use pagevec_index::{Extent, LogIndex, RowBatch, decode_primary_rows, measure_complete_frames};
use pagevec_serving::state::Run;
use pagevec_serving::{Artifacts, LoadedIndex, LoadedVersion, list_layer_pages, pack_by_bytes};
use pagevec_storage::{Environment, seal, unseal};
use roaring::RoaringBitmap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::building::memory_budget::MemoryBudget;
use crate::building::overlay_layers::read_overlay_page;

/// A step decodes an extent as a whole, so larger log objects and import parts are divided.
pub const MAX_EXTENT_MEMORY_BYTES: u64 = 40 << 20;
const MIN_RANGE_BYTES: u64 = 1 << 20;
const OVERLAY_READ_CONCURRENCY: usize = 8;

/// An amount of rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    pub row_count: u64,
    /// Bytes of the decoded ids, vectors and attributes.
    pub byte_count: u64,
}

impl Size {
    pub fn from_run(run: &Run) -> Self {
        Self {
            row_count: run.get_live_count(),
            byte_count: run.get_live_bytes() + run.overlay.count_decoded_bytes(),
        }
    }

    pub fn from_sources(sources: &[Source]) -> Self {
        sources.iter().map(|source| source.size).sum()
    }

    /// Returns the peak memory of building a run of this size. See
    /// [`pagevec_index::estimate_text_build_factor`] for `text_factor`.
    pub fn estimate_build_bytes(self, dimension: usize, text_factor: u64) -> u64 {
        let attribute_bytes = self.byte_count.saturating_sub(self.row_count * 4 * dimension as u64);
        self.row_count * estimate_build_bytes_per_row(dimension) as u64 + (2 + text_factor) * attribute_bytes
    }
}

impl Sum for Size {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), |total, size| Self {
            row_count: total.row_count + size.row_count,
            byte_count: total.byte_count + size.byte_count,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Encoding {
    /// Row records, which carry their positions.
    Records,
    /// The output of [`encode_section`]. A row's position is its index.
    Batch,
}

/// Live rows in the bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Source {
    pub encoding: Encoding,
    pub extents: Vec<Extent>,
    /// Positions to leave out.
    pub deletes: DeleteSet,
    /// The patches that the records lack.
    #[serde(default)]
    pub overlay: Overlay,
    /// Size of the live rows. It is an estimate for a share of a run.
    pub size: Size,
}

/// Encodes `value` with a checksum, for storage at `offset` of the object `key`.
pub fn encode_section(key: &str, offset: u64, value: &impl Serialize) -> Bytes {
    seal(&format_section_context(key, offset), value)
}

pub fn decode_section<T: DeserializeOwned>(key: &str, offset: u64, bytes: &[u8]) -> Result<T> {
    Ok(unseal(&format_section_context(key, offset), bytes)?)
}

fn format_section_context(key: &str, offset: u64) -> String {
    format!("{key}@{offset}")
}

/// Packs consecutive sources into groups of at most `max_bytes`, or of one source.
pub fn group_sources(sources: Vec<Source>, max_bytes: u64) -> Vec<Vec<Source>> {
    pack_by_bytes(sources, max_bytes, |source| source.size.byte_count)
}

impl Source {
    /// Describes a run. It has no extents if all of its rows are deleted.
    pub fn from_run(index: &LoadedIndex, run_index: usize) -> Self {
        let mut source = Self::from_compaction_input(index, run_index);
        if source.size.row_count == 0 {
            source.extents.clear();
        }
        source
    }

    /// Describes the runs of the global layout, which have each live row of `index` once.
    pub fn list_global_runs(index: &LoadedIndex) -> impl Iterator<Item = Self> {
        index.global_runs.get_run_indexes().iter().map(|&run_index| Self::from_run(index, run_index))
    }

    /// Describes a run that will be removed. Only its bitmaps decide which rows are dropped, and never a count.
    pub fn from_compaction_input(index: &LoadedIndex, run_index: usize) -> Self {
        let run = &index.manifest.runs[run_index];
        let extents = index.tops[run_index].top.list_row_extents();
        Self {
            encoding: Encoding::Records,
            extents,
            deletes: run.deletes.clone(),
            overlay: run.overlay.clone(),
            size: Size::from_run(run),
        }
    }

    /// Describes a single extent of `row_count` rows, of which `excluded` are not live.
    pub fn from_extent(encoding: Encoding, extent: Extent, row_count: u64, excluded: RoaringBitmap) -> Self {
        let live_count = row_count - excluded.len();
        let size = Size { row_count: live_count, byte_count: extent.length / row_count.max(1) * live_count };
        let extents = if live_count > 0 { vec![extent] } else { Vec::new() };
        Self {
            encoding,
            extents,
            deletes: DeleteSet::from_positions(excluded),
            overlay: Overlay::default(),
            size,
        }
    }

    /// Accounts for the decoded size of all rows, which is up to 20 times the stored size. The rows that are not live
    /// count too, since they may be the smallest.
    pub fn with_memory_bytes(mut self, memory_bytes: u64) -> Self {
        if self.size.row_count > 0 {
            self.size.byte_count = self.size.byte_count.max(memory_bytes);
        }
        self
    }

    /// Returns one source per log entry, without the rows that later entries supersede.
    pub fn list_log(snapshot: &LoadedVersion) -> impl Iterator<Item = Self> {
        let entries = snapshot.log.get_entries().iter().zip(&snapshot.head.log);
        entries.map(|(loaded, entry)| {
            Self::from_log_entry(&loaded.index, entry, RoaringBitmap::clone(&loaded.superseded))
        })
    }

    /// Describes the upserted rows of a log object, apart from the positions `excluded`.
    pub fn from_log_entry(index: &LogIndex, entry: &LogEntry, excluded: RoaringBitmap) -> Self {
        let records = index.get_records();
        let mut source = Self::from_extent(Encoding::Records, records, entry.row_count.into(), excluded)
            .with_memory_bytes(entry.row_bytes);
        if let extent_count @ 2.. = source.size.byte_count.div_ceil(MAX_EXTENT_MEMORY_BYTES) {
            source.extents = index.split_records(records.length.div_ceil(extent_count));
        }
        source
    }

    pub fn count_stored_bytes(&self) -> u64 {
        self.extents.iter().map(|extent| extent.length).sum()
    }

    /// Returns one source per extent, each with an equal share of the size.
    pub fn split(&self) -> impl Iterator<Item = Self> {
        self.extents.iter().map(|&extent| {
            let share = |total: u64| total.div_ceil(self.extents.len() as u64);
            let size =
                Size { row_count: share(self.size.row_count), byte_count: share(self.size.byte_count) };
            Self {
                encoding: self.encoding,
                extents: vec![extent],
                deletes: self.deletes.clone(),
                overlay: self.overlay.clone(),
                size,
            }
        })
    }
}

/// Reads sources with as many concurrent requests as `budget` allows.
#[derive(Clone)]
pub struct SourceReader {
    pub environment: Environment,
    pub budget: Arc<MemoryBudget>,
}

impl SourceReader {
    /// Returns the peak memory of [`Self::read_rows`] beside its output.
    pub fn estimate_read_bytes(&self, sources: &[Source]) -> u64 {
        let lengths = sources.iter().flat_map(|source| &source.extents).map(|extent| extent.length);
        let longest = lengths.clone().max().unwrap_or(0);
        // An extent exists twice while its ranges are joined, and again while it is decoded.
        2 * lengths.sum::<u64>().min(longest * self.budget.get_transfer_concurrency(longest) as u64)
    }

    /// Returns the live rows of `sources`, in order.
    pub async fn read_rows(
        &self,
        artifacts: &Artifacts,
        sources: Vec<Source>,
        dimension: usize,
    ) -> Result<RowBatch> {
        let mut rows = RowBatch::new(dimension);
        rows.vectors.reserve_exact(Size::from_sources(&sources).row_count as usize * dimension);
        let mut reads = Vec::new();
        for source in sources {
            let deleted = Arc::new(artifacts.read_deletes(&source.deletes).await?);
            reads.extend(
                source
                    .extents
                    .into_iter()
                    .map(|extent| (extent, source.encoding, deleted.clone(), source.overlay.clone())),
            );
        }
        let longest = reads.iter().map(|(extent, ..)| extent.length).max().unwrap_or(0);
        let read_extent = |(extent, encoding, deleted, overlay): (
            Extent,
            Encoding,
            Arc<RoaringBitmap>,
            Overlay,
        )| async move {
            match encoding {
                Encoding::Records => self.read_records(artifacts, extent, deleted, &overlay, dimension).await,
                Encoding::Batch => self.read_batch(artifacts, extent, deleted).await,
            }
        };
        let mut batches =
            stream::iter(reads).map(read_extent).buffered(self.budget.get_transfer_concurrency(longest));
        while let Some(batch) = batches.try_next().await? {
            rows.append(batch);
        }
        Ok(rows)
    }

    async fn read_batch(
        &self,
        artifacts: &Artifacts,
        extent: Extent,
        deleted: Arc<RoaringBitmap>,
    ) -> Result<RowBatch> {
        let decode_batch = |bytes: Bytes| {
            let (key, deleted) = (artifacts.format_key(extent.artifact_id, extent.part), deleted.clone());
            self.environment.compute(move || {
                let mut batch: RowBatch = decode_section(&key, extent.offset, &bytes)?;
                batch.retain_rows(|index| !deleted.contains(index as u32));
                Ok::<_, Error>(batch)
            })
        };
        artifacts.read_decoded(extent, decode_batch).await
    }

    /// Reads `extent` in ranges that fit into the transfer memory, since a larger indexer may have written it.
    async fn read_records(
        &self,
        artifacts: &Artifacts,
        mut extent: Extent,
        deleted: Arc<RoaringBitmap>,
        overlay: &Overlay,
        dimension: usize,
    ) -> Result<RowBatch> {
        let (mut rows, mut range_bytes) =
            (None::<RowBatch>, self.budget.get_transfer_bytes().max(MIN_RANGE_BYTES));
        while extent.length > 0 {
            let range = Extent { length: extent.length.min(range_bytes), ..extent };
            let decode_range = |bytes: Bytes| {
                let deleted = deleted.clone();
                self.environment.compute(move || {
                    // The next range repeats an incomplete record. In the last range, one is an error.
                    let tail_bytes =
                        if range == extent { 0 } else { bytes.len() - measure_complete_frames(&bytes) };
                    let records = Extent { length: range.length - tail_bytes as u64, ..range };
                    let (positions, batch) = decode_primary_rows(
                        &records,
                        &bytes[..bytes.len() - tail_bytes],
                        dimension,
                        &deleted,
                    )?;
                    Ok::<_, Error>((records.length, positions, batch))
                })
            };
            let (decoded_bytes, positions, mut batch) = artifacts.read_decoded(range, decode_range).await?;
            apply_overlay(artifacts, overlay, extent.artifact_id, positions, &mut batch).await?;
            match &mut rows {
                Some(rows) => rows.append(batch),
                None => rows = Some(batch),
            }
            if decoded_bytes == 0 {
                range_bytes *= 2;
            }
            extent.offset += decoded_bytes;
            extent.length -= decoded_bytes;
        }
        Ok(rows.unwrap_or_else(|| RowBatch::new(dimension)))
    }
}

/// Turns `rows`, the records at `positions` of the run `run_id`, into the rows that the run has with `overlay`.
async fn apply_overlay(
    artifacts: &Artifacts,
    overlay: &Overlay,
    run_id: u128,
    positions: Vec<u32>,
    rows: &mut RowBatch,
) -> Result<()> {
    let Some((&first, &last)) = positions.iter().min().zip(positions.iter().max()) else { return Ok(()) };
    let extents =
        Vec::from_iter(overlay.layers.iter().flat_map(|layer| list_layer_pages(layer, first..=last)));
    let mut rows = Vec::from_iter(positions.into_iter().zip(&mut rows.attributes));
    rows.sort_unstable_by_key(|&(position, _)| position);
    let mut pages = stream::iter(extents)
        .map(|extent| read_overlay_page(artifacts, extent))
        .buffered(OVERLAY_READ_CONCURRENCY);
    while let Some(page) = pages.try_next().await? {
        page.patch_rows(run_id, &mut rows)?;
    }
    Ok(())
}
