//! Finds the rows of an export that the packs have, by a sort-merge join of their content hashes in temporary files.
//!
//! Only the rows without a match are kept, so nothing in memory is larger than the index of the backup.

use std::io;

use anyhow::anyhow;
use bytemuck::{Pod, Zeroable};
use futures::Stream;
use roaring::RoaringBitmap;

use super::external_sort::{ExternalSorter, SortedRecords};
use super::index::RowSet;
use crate::bulk::run_blocking;

/// The memory of each of the two sorts of a comparison.
pub const SORT_MEMORY_BYTES: usize = 4 << 20;
/// The command can be stopped after this many rows of the join.
const ROWS_PER_JOIN_STEP: usize = 1 << 16;

/// A row of a pack or of a part of the export. `source_index` numbers the packs first, and then the parts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
struct HashedRow {
    content_hash: [u64; 2],
    source_index: u32,
    position: u32,
}

/// A [`HashedRow`] that is ordered by its location.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
struct UnmatchedRow {
    source_index: u32,
    position: u32,
    content_hash: [u64; 2],
}

/// The rows of one part that no pack has.
#[derive(Debug, PartialEq)]
pub struct MissingRows {
    pub part_index: u32,
    /// Ascending.
    pub row_indexes: Vec<u32>,
    pub content_hashes: Vec<u128>,
}

/// Takes the hashes of all packs, and then those of all parts.
pub struct RowComparison {
    /// The name and the row count of each pack.
    packs: Vec<(String, u32)>,
    rows: ExternalSorter<HashedRow>,
    memory_bytes: usize,
}

/// Runs `step` on `state` off the I/O threads. The error is a text, so that it does not count as a full destination.
async fn run_step<S: Send + 'static, T: Send + 'static>(
    state: S,
    step: impl FnOnce(S) -> io::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let describe_error =
        |error| anyhow!("cannot compare the rows in TMPDIR, {}: {error}", std::env::temp_dir().display());
    run_blocking(move || step(state).map_err(describe_error)).await
}

impl RowComparison {
    pub fn new(memory_bytes: usize) -> Self {
        Self { packs: Vec::new(), rows: ExternalSorter::new(memory_bytes), memory_bytes }
    }

    pub fn has_packs(&self) -> bool {
        !self.packs.is_empty()
    }

    /// Of several packs with one row, the first is used.
    pub async fn add_pack(mut self, name: &str, content_hashes: Vec<u128>) -> anyhow::Result<Self> {
        let source_index = self.packs.len() as u32;
        self.packs.push((name.to_owned(), content_hashes.len() as u32));
        self.add_rows(source_index, content_hashes).await
    }

    pub async fn add_part(self, part_index: u32, content_hashes: Vec<u128>) -> anyhow::Result<Self> {
        let source_index = self.packs.len() as u32 + part_index;
        self.add_rows(source_index, content_hashes).await
    }

    async fn add_rows(self, source_index: u32, content_hashes: Vec<u128>) -> anyhow::Result<Self> {
        run_step(self, move |mut comparison| {
            for (hash, position) in content_hashes.into_iter().zip(0..) {
                let content_hash = bytemuck::cast(hash);
                comparison.rows.add_record(HashedRow { content_hash, source_index, position })?;
            }
            Ok(comparison)
        })
        .await
    }

    /// Returns the rows of the packs that the parts have, and the other rows of the parts.
    pub async fn join_rows(
        self,
    ) -> anyhow::Result<(RowSet, impl Stream<Item = anyhow::Result<MissingRows>>)> {
        let Self { packs, rows, memory_bytes } = self;
        let pack_count = packs.len() as u32;
        let mut join = Join {
            rows: run_step(rows, ExternalSorter::sort_records).await?,
            unmatched_rows: ExternalSorter::new(memory_bytes),
            pack_count,
        };
        while join.rows.peek_record().is_some() {
            join = run_step(join, Join::match_next_rows).await?;
        }
        let mut unmatched_rows = run_step(join.unmatched_rows, ExternalSorter::sort_records).await?;
        let mut stored_rows = RowSet::new();
        for ((name, row_count), source_index) in packs.into_iter().zip(0..) {
            let unused_rows;
            (unused_rows, unmatched_rows) = take_source_rows(unmatched_rows, source_index).await?;
            let mut positions = RoaringBitmap::from_iter(0..row_count);
            positions -= RoaringBitmap::from_iter(unused_rows.iter().map(|row| row.position));
            positions.optimize();
            // A clone has no spare capacity.
            stored_rows.extend((!positions.is_empty()).then(|| (name, positions.clone())));
        }
        let take_next_part = move |unmatched_rows: SortedRecords<UnmatchedRow>| async move {
            let Some(&UnmatchedRow { source_index, .. }) = unmatched_rows.peek_record() else {
                return Ok(None);
            };
            let (rows, unmatched_rows) = take_source_rows(unmatched_rows, source_index).await?;
            let (row_indexes, content_hashes) =
                rows.iter().map(|row| (row.position, bytemuck::cast::<_, u128>(row.content_hash))).unzip();
            let part_index = source_index - pack_count;
            Ok(Some((MissingRows { part_index, row_indexes, content_hashes }, unmatched_rows)))
        };
        Ok((stored_rows, futures::stream::try_unfold(unmatched_rows, take_next_part)))
    }
}

/// Returns the leading `rows` that have `source_index`, and the remaining ones.
async fn take_source_rows(
    rows: SortedRecords<UnmatchedRow>,
    source_index: u32,
) -> anyhow::Result<(Vec<UnmatchedRow>, SortedRecords<UnmatchedRow>)> {
    run_step(rows, move |mut rows| {
        let mut source_rows = Vec::new();
        while rows.peek_record().is_some_and(|row| row.source_index == source_index) {
            source_rows.extend(rows.next().transpose()?);
        }
        Ok((source_rows, rows))
    })
    .await
}

struct Join {
    rows: SortedRecords<HashedRow>,
    unmatched_rows: ExternalSorter<UnmatchedRow>,
    pack_count: u32,
}

impl Join {
    /// Among the rows with one hash, the first of a pack matches all those of parts.
    fn match_next_rows(mut self) -> io::Result<Self> {
        let is_in_pack = |row: &HashedRow| row.source_index < self.pack_count;
        let mut equal_rows = Vec::new();
        for _ in 0..ROWS_PER_JOIN_STEP {
            let Some(&first_row) = self.rows.peek_record() else { break };
            while self.rows.peek_record().is_some_and(|row| row.content_hash == first_row.content_hash) {
                equal_rows.extend(self.rows.next().transpose()?);
            }
            if is_in_pack(&first_row) && !equal_rows.iter().all(is_in_pack) {
                equal_rows.retain(|row| is_in_pack(row) && *row != first_row);
            }
            for HashedRow { content_hash, source_index, position } in equal_rows.drain(..) {
                self.unmatched_rows.add_record(UnmatchedRow { source_index, position, content_hash })?;
            }
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;

    use super::*;

    fn compute_hashes(ids: impl IntoIterator<Item = u32>) -> Vec<u128> {
        ids.into_iter().map(|id| xxhash_rust::xxh3::xxh3_128(&id.to_le_bytes())).collect()
    }

    #[tokio::test]
    async fn each_row_of_the_export_is_either_stored_once_or_missing() {
        for memory_bytes in [10 * size_of::<HashedRow>(), SORT_MEMORY_BYTES] {
            let mut comparison = RowComparison::new(memory_bytes);
            for (name, ids) in [("first", 0..300), ("unused", 900..950), ("overlapping", 200..500)] {
                comparison = comparison.add_pack(name, compute_hashes(ids)).await.unwrap();
            }
            let parts =
                [(2, vec![7, 2000, 499, 2001]), (0, Vec::from_iter(250..350)), (1, vec![]), (3, vec![600])];
            for (part_index, ids) in parts {
                comparison = comparison.add_part(part_index, compute_hashes(ids)).await.unwrap();
            }
            let (stored_rows, missing_rows) = comparison.join_rows().await.unwrap();
            let expected_rows = [("first", (250..300).chain([7])), ("overlapping", (100..150).chain([299]))];
            let expected_rows = expected_rows.map(|(name, positions)| (name.to_owned(), positions.collect()));
            assert_eq!(stored_rows, RowSet::from(expected_rows));
            assert_eq!(
                missing_rows.try_collect::<Vec<_>>().await.unwrap(),
                [
                    MissingRows {
                        part_index: 2,
                        row_indexes: vec![1, 3],
                        content_hashes: compute_hashes([2000, 2001])
                    },
                    MissingRows {
                        part_index: 3,
                        row_indexes: vec![0],
                        content_hashes: compute_hashes([600])
                    },
                ]
            );
        }
    }
}
