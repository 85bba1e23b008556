//! Stored rows as the input of a task: runs, log objects, import parts and partitioned batches.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::DeleteSet;
use pagevec_error::{Error, Result};
use pagevec_index::{Extent, RowBatch, decode_primary_rows};
use pagevec_serving::{Artifacts, LoadedIndex, Snapshot};
use pagevec_storage::{seal, unseal};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::Indexer;
use super::capacity::Size;
use crate::Node;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Encoding {
    /// Row records, which carry their positions.
    Records,
    /// The output of [`seal_batch`]. A row's position is its index.
    Batch,
}

/// Live rows in the bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Source {
    pub encoding: Encoding,
    pub extents: Vec<Extent>,
    /// Positions to leave out.
    pub deletes: DeleteSet,
    /// Size of the live rows. It is an estimate for a share of a run.
    pub size: Size,
}

/// Encodes `rows` for storage at `offset` of the object `key`.
pub fn seal_batch(key: &str, offset: u64, rows: &RowBatch) -> Bytes {
    seal(&format_batch_context(key, offset), rows)
}

fn format_batch_context(key: &str, offset: u64) -> String {
    format!("{key}@{offset}")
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

    /// Describes a run that will be removed. Only its bitmaps decide which rows are dropped, and never a count.
    pub fn from_compaction_input(index: &LoadedIndex, run_index: usize) -> Self {
        let run = &index.manifest.runs[run_index];
        let extents = index.tops[run_index].top.list_row_extents();
        Self { encoding: Encoding::Records, extents, deletes: run.deletes.clone(), size: Size::from_run(run) }
    }

    /// Describes a single extent of `row_count` rows, of which `excluded` are not live.
    pub fn from_extent(encoding: Encoding, extent: Extent, row_count: u64, excluded: RoaringBitmap) -> Self {
        let live_count = row_count - excluded.len();
        let size = Size { row_count: live_count, byte_count: extent.length / row_count.max(1) * live_count };
        let extents = if live_count > 0 { vec![extent] } else { Vec::new() };
        Self { encoding, extents, deletes: DeleteSet::from_positions(excluded), size }
    }

    /// Returns one source per log entry, without the rows that later entries supersede.
    pub fn list_log(snapshot: &Snapshot) -> impl Iterator<Item = Self> {
        snapshot.log.get_entries().iter().zip(&snapshot.head.log).map(|(loaded, entry)| {
            let superseded = RoaringBitmap::clone(&loaded.superseded);
            Self::from_extent(
                Encoding::Records,
                loaded.index.get_records(),
                entry.row_count.into(),
                superseded,
            )
        })
    }

    /// Returns one source per extent, each with an equal share of the size.
    pub fn split(&self) -> impl Iterator<Item = Self> {
        self.extents.iter().map(|&extent| {
            let share = |total: u64| total.div_ceil(self.extents.len() as u64);
            let size =
                Size { row_count: share(self.size.row_count), byte_count: share(self.size.byte_count) };
            Self { encoding: self.encoding, extents: vec![extent], deletes: self.deletes.clone(), size }
        })
    }
}

impl Indexer {
    /// Returns the peak memory of [`Node::read_sources`] beside its output.
    pub(super) fn estimate_read_bytes(&self, sources: &[Source]) -> u64 {
        let lengths = sources.iter().flat_map(|source| &source.extents).map(|extent| extent.length);
        let longest = lengths.clone().max().unwrap_or(0);
        // An extent exists twice while its ranges are joined, and again while it is decoded.
        2 * lengths.sum::<u64>().min(longest * self.get_transfer_concurrency(longest) as u64)
    }
}

impl Node {
    /// Appends the live rows of `sources` to `rows`, in order.
    pub(crate) async fn read_sources(
        &self,
        artifacts: &Artifacts,
        sources: Vec<Source>,
        rows: &mut RowBatch,
    ) -> Result<()> {
        let mut reads = Vec::new();
        for source in sources {
            let deleted = Arc::new(artifacts.read_deletes(&source.deletes).await?);
            reads.extend(source.extents.into_iter().map(|extent| (extent, source.encoding, deleted.clone())));
        }
        let longest = reads.iter().map(|(extent, ..)| extent.length).max().unwrap_or(0);
        let dimension = rows.dimension;
        let read_extent = |(extent, encoding, deleted): (Extent, Encoding, Arc<RoaringBitmap>)| {
            artifacts.read_decoded(extent, move |bytes| {
                let (key, deleted) = (artifacts.format_key(extent.artifact_id, extent.part), deleted.clone());
                self.environment.compute(move || {
                    let (positions, mut batch) = match encoding {
                        Encoding::Records => decode_primary_rows(&extent, &bytes, dimension)?,
                        Encoding::Batch => {
                            let batch: RowBatch = unseal(&format_batch_context(&key, extent.offset), &bytes)?;
                            ((0..batch.len() as u32).collect(), batch)
                        }
                    };
                    batch.retain_rows(|index| !deleted.contains(positions[index]));
                    Ok::<_, Error>(batch)
                })
            })
        };
        let mut batches =
            stream::iter(reads).map(read_extent).buffered(self.indexer.get_transfer_concurrency(longest));
        while let Some(batch) = batches.try_next().await? {
            rows.append(batch);
        }
        Ok(())
    }
}
