//! A *pack* is two immutable files: rows, and their content hashes in the same order.
//!
//! The names of fields and files are the stored format: see `docs/internals/format.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::ensure;
use futures::StreamExt;
use pagevec_index::{RowBatch, RowDigest};
use pagevec_storage::{seal, unseal};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_64;

use super::comparison::{RowComparison, SORT_MEMORY_BYTES};
use crate::bulk::export::OutputDirectory;
use crate::bulk::run_blocking;
use crate::output::eprint_line;

/// A pack is stored once its rows reach this size. A purge rewrites whole packs.
const MIN_PACK_BYTES: usize = 16 << 20;
const PARALLEL_WRITE_COUNT: usize = 4;
const PARALLEL_DIGEST_READ_COUNT: u64 = 32;
/// A pack of small rows has megabytes of digests.
const PARALLEL_DIGEST_READ_BYTES: u64 = 8 << 20;
pub const ROWS_SUFFIX: &str = ".rows";
pub const DIGESTS_SUFFIX: &str = ".digests";

/// Describes the file with the rows of a pack.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pack {
    pub row_count: u32,
    pub byte_count: u64,
    checksum: u64,
}

/// The content of the second file, which is stored after the first. So it can be used without an index.
#[derive(Serialize, Deserialize)]
pub struct PackDigests {
    pub pack: Pack,
    content_hashes: Vec<u128>,
}

/// Returns the part of a pack's name that identifies its namespace.
pub fn format_namespace_tag(namespace: &str) -> String {
    format!("{:016x}", xxh3_64(namespace.as_bytes()))
}

pub fn compute_content_hashes(rows: &RowBatch) -> Vec<u128> {
    let hash_row = |index| RowDigest::new(&rows.ids[index], rows.get_vector(index), &rows.attributes[index]);
    (0..rows.len()).map(|index| hash_row(index).content_hash).collect()
}

pub fn warn_of_unreadable_pack(error: &anyhow::Error) {
    eprint_line!("warning: storing the rows of a pack again: {error:#}");
}

impl Pack {
    /// Reads the rows at `positions` of the pack `name`.
    pub async fn read_rows(
        self,
        directory: &OutputDirectory,
        name: &str,
        positions: RoaringBitmap,
    ) -> anyhow::Result<RowBatch> {
        let decode = move |content: &[u8]| {
            ensure!(xxh3_64(content) == self.checksum, "its checksum differs from that in the index");
            let mut rows = RowBatch::decode(content)?;
            rows.retain_rows(|position| positions.contains(position as u32));
            Ok(rows)
        };
        directory.read_verified(&format!("{name}{ROWS_SUFFIX}"), self.byte_count, decode).await
    }
}

impl PackDigests {
    /// Reads the file of the pack `name`, which has `size` bytes.
    pub async fn read_digests(directory: &OutputDirectory, name: &str, size: u64) -> anyhow::Result<Self> {
        let context = name.to_owned();
        let decode = move |content: &[u8]| Ok(unseal(&context, content)?);
        directory.read_verified(&format!("{name}{DIGESTS_SUFFIX}"), size, decode).await
    }
}

/// Returns a comparison with the rows of `packs`. The rows of an unreadable file count as missing.
pub async fn begin_comparison(
    directory: &OutputDirectory,
    packs: &BTreeMap<String, StoredPack>,
) -> anyhow::Result<RowComparison> {
    let mut comparison = RowComparison::new(SORT_MEMORY_BYTES);
    let max_digest_bytes = packs.values().map(|stored| stored.digest_bytes).fold(1, u64::max);
    let read_count = (PARALLEL_DIGEST_READ_BYTES / max_digest_bytes).clamp(1, PARALLEL_DIGEST_READ_COUNT);
    let reads = futures::stream::iter(packs)
        .map(|(name, stored)| PackDigests::read_digests(directory, name, stored.digest_bytes));
    let mut reads = reads.buffered(read_count as usize).zip(futures::stream::iter(packs.keys()));
    while let Some((digests, name)) = reads.next().await {
        if let Ok(digests) = digests.inspect_err(warn_of_unreadable_pack) {
            comparison = comparison.add_pack(name, digests.content_hashes).await?;
        }
    }
    Ok(comparison)
}

/// A pack of which both files exist.
#[derive(Clone, Copy)]
pub struct StoredPack {
    pub pack: Pack,
    pub digest_bytes: u64,
}

/// The rows of a pack that is not stored yet.
struct OpenPack {
    name: String,
    rows: RowBatch,
    content_hashes: Vec<u128>,
    byte_count: usize,
}

impl OpenPack {
    async fn store_files(self, directory: Arc<OutputDirectory>) -> anyhow::Result<(String, StoredPack)> {
        let Self { name, rows, content_hashes, .. } = self;
        let (content, pack) = run_blocking(move || {
            let content = rows.encode();
            let pack = Pack {
                row_count: rows.len() as u32,
                byte_count: content.len() as u64,
                checksum: xxh3_64(&content),
            };
            Ok((content, pack))
        })
        .await?;
        directory.create_file(&format!("{name}{ROWS_SUFFIX}"), content).await?;
        let digests = seal(&name, &PackDigests { pack, content_hashes });
        let digest_bytes = digests.len() as u64;
        directory.create_file(&format!("{name}{DIGESTS_SUFFIX}"), digests.into()).await?;
        Ok((name, StoredPack { pack, digest_bytes }))
    }
}

/// Collects rows of one namespace into new packs.
pub struct PackWriter {
    directory: Arc<OutputDirectory>,
    name_prefix: String,
    open_pack: Option<OpenPack>,
    writes: JoinSet<anyhow::Result<(String, StoredPack)>>,
    stored_packs: BTreeMap<String, StoredPack>,
}

impl PackWriter {
    pub fn new(directory: Arc<OutputDirectory>, generation: u64, namespace: &str) -> Self {
        let name_prefix = format!("{generation:08}-{}", format_namespace_tag(namespace));
        Self {
            directory,
            name_prefix,
            open_pack: None,
            writes: JoinSet::new(),
            stored_packs: BTreeMap::new(),
        }
    }

    /// Returns the name of the pack that gets `rows`, and their positions in it.
    pub async fn append_rows(
        &mut self,
        rows: RowBatch,
        content_hashes: Vec<u128>,
    ) -> anyhow::Result<(String, Range<u32>)> {
        let is_full =
            |pack: &mut OpenPack| pack.byte_count >= MIN_PACK_BYTES || pack.rows.dimension != rows.dimension;
        if let Some(pack) = self.open_pack.take_if(is_full) {
            self.wait_for_writes(PARALLEL_WRITE_COUNT - 1).await?;
            self.writes.spawn(pack.store_files(self.directory.clone()));
        }
        let pack = self.open_pack.get_or_insert_with(|| OpenPack {
            name: format!("{}-{:016x}", self.name_prefix, rand::random::<u64>()),
            rows: RowBatch::new(rows.dimension),
            content_hashes: Vec::new(),
            byte_count: 0,
        });
        let start = pack.rows.len() as u32;
        pack.byte_count += rows.get_memory_bytes();
        pack.rows.append(rows);
        pack.content_hashes.extend(content_hashes);
        Ok((pack.name.clone(), start..pack.rows.len() as u32))
    }

    async fn wait_for_writes(&mut self, max_remaining_count: usize) -> anyhow::Result<()> {
        while self.writes.len() > max_remaining_count {
            self.stored_packs.extend(self.writes.join_next().await.transpose()?.transpose()?);
        }
        Ok(())
    }

    /// Stores the remaining rows, and waits for every write, also after a failure. Returns the stored packs and the first
    /// error.
    pub async fn finish_packs(mut self) -> (BTreeMap<String, StoredPack>, anyhow::Result<()>) {
        if let Some(pack) = self.open_pack.take() {
            self.writes.spawn(pack.store_files(self.directory.clone()));
        }
        let mut result = Ok(());
        while !self.writes.is_empty() {
            result = result.and(self.wait_for_writes(0).await);
        }
        (self.stored_packs, result)
    }
}
