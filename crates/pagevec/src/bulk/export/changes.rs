//! Finds the changes since a snapshot, by a hash join of the row digests of both versions in temporary files. See
//! `journal/changes-between-versions.md`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Read, Seek, Write};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt};
use pagevec_index::{ChangeSet, JoinEntry, PartId, VersionSide};

use super::OutputPart;
use super::selection::Selection;
use crate::bulk::node_pool::NodePool;
use crate::bulk::progress::{PARTS_TEMPLATE, start_progress_bar};
use crate::bulk::protocol::{PartOutput, SinceResponse, decode_digests};
use crate::bulk::run_blocking;

/// The join has one partition in memory at a time.
const PARTS_PER_PARTITION: usize = 32;
/// Each partition is an open file.
const MAX_PARTITION_COUNT: usize = 512;

/// The entries of a join, divided by the hash of their ids. Its methods block.
struct PartitionFiles(Vec<BufWriter<File>>);

impl PartitionFiles {
    fn create(partition_count: usize) -> anyhow::Result<Self> {
        let files = (0..partition_count).map(|_| tempfile::tempfile().map(BufWriter::new));
        Ok(Self(files.collect::<Result<_, _>>()?))
    }

    /// Appends the digests that `body` encodes, and returns their number.
    fn append_part(&mut self, part: PartId, body: &[u8]) -> anyhow::Result<usize> {
        let digests = decode_digests(body)?;
        for (row_index, &digest) in (0..).zip(&digests) {
            let partition_index = digest.id_hash as usize % self.0.len();
            let entry = JoinEntry::new(digest, part, row_index);
            self.0[partition_index].write_all(bytemuck::bytes_of(&entry))?;
        }
        Ok(digests.len())
    }

    fn join_partitions(self) -> anyhow::Result<ChangeSet> {
        let mut changes = ChangeSet::default();
        for writer in self.0 {
            let mut file = writer.into_inner()?;
            let entry_count = file.stream_position()? as usize / size_of::<JoinEntry>();
            let mut entries = bytemuck::zeroed_vec::<JoinEntry>(entry_count);
            file.rewind()?;
            file.read_exact(bytemuck::cast_slice_mut(&mut entries))?;
            changes.join_entries(&mut entries)?;
        }
        Ok(changes)
    }
}

/// Returns the parts of `selection` that have rows which differ from the snapshot `since`.
pub async fn find_changed_parts(
    pool: &NodePool,
    selection: &Selection,
    since: SinceResponse,
    concurrency: usize,
) -> anyhow::Result<Vec<OutputPart>> {
    let list_parts = |side, part_count| (0..part_count).map(move |index| PartId { side, index });
    let parts = Vec::from_iter(
        list_parts(VersionSide::Base, since.part_count)
            .chain(list_parts(VersionSide::Target, selection.description.export.part_count)),
    );
    let describe_files = || format!("cannot compare the versions in {}", std::env::temp_dir().display());
    let progress = start_progress_bar("comparing", PARTS_TEMPLATE, parts.len() as u64);
    let partition_count = parts.len().div_ceil(PARTS_PER_PARTITION).clamp(1, MAX_PARTITION_COUNT);
    let mut files = PartitionFiles::create(partition_count).with_context(describe_files)?;
    let downloads = futures::stream::iter(parts).map(async |part| {
        anyhow::Ok((part, selection.download_part(pool, part, PartOutput::Digests, None).await?))
    });
    let mut downloads = downloads.buffer_unordered(concurrency);
    let mut row_counts = BTreeMap::new();
    while let Some((part, body)) = downloads.try_next().await? {
        let append = run_blocking(move || Ok((files.append_part(part, &body)?, files)));
        let (row_count, extended_files) = append.await.with_context(describe_files)?;
        files = extended_files;
        row_counts.insert(part, row_count);
        progress.inc(1);
    }
    let changes = run_blocking(move || files.join_partitions()).await.with_context(describe_files)?;
    let describe_part = |(id, changes): (PartId, pagevec_index::PartChanges)| OutputPart {
        id,
        size_ratio: changes.row_indexes.len() as f64 / row_counts[&id] as f64,
        changes: Some(changes),
    };
    Ok(changes.parts.into_iter().map(describe_part).collect())
}
