//! The backup of one namespace: an export of each changed version, which transfers only the rows that no pack has.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use pagevec_index::{RowBatch, VersionSide};
use pagevec_node::{BackupSnapshot, BackupStatus, VersionMetadata};
use reqwest::Method;
use roaring::RoaringBitmap;
use serde_json::json;

use super::catalog::{NamespaceRecord, RowSet, VersionRecord};
use super::destination::BackupContext;
use super::packs::{PackWriter, RowLocator, StoredPack, compute_content_hashes};
use crate::bulk::export::begin_export;
use crate::bulk::node_pool::{format_namespace_path, is_not_found};
use crate::bulk::progress::{PARTS_TEMPLATE, start_progress_bar};
use crate::bulk::protocol::{PartOutput, SelectionPartRequest, SelectionResponse, decode_digests};
use crate::bulk::{run_blocking, run_until_stopped};

/// A deletion of the namespace or the release of a snapshot ends an attempt.
const MAX_ATTEMPT_COUNT: usize = 3;

/// Returns the record of the namespace `name`, or `None` if the cluster proves that it does not exist.
pub async fn back_up_namespace(
    context: &BackupContext,
    name: &str,
    previous: Option<&NamespaceRecord>,
) -> anyhow::Result<Option<NamespaceRecord>> {
    let packs = context.find_reusable_packs(name, previous).await;
    let mut backup = NamespaceBackup { context, name, path: format_namespace_path(name), previous, packs };
    for _ in 1..MAX_ATTEMPT_COUNT {
        match backup.create_record().await {
            // A later command releases the exports of this one.
            Err(error) if is_not_found(&error) => {
                context.catalog.check_generation(&context.directory).await?
            }
            outcome => return outcome,
        };
    }
    backup.create_record().await
}

struct NamespaceBackup<'a> {
    context: &'a BackupContext,
    name: &'a str,
    path: String,
    previous: Option<&'a NamespaceRecord>,
    packs: BTreeMap<String, StoredPack>,
}

/// One part of an export.
struct ComparedPart {
    /// The rows that packs have.
    stored_rows: RowSet,
    new_rows: RowBatch,
    new_hashes: Vec<u128>,
}

impl NamespaceBackup<'_> {
    /// Fails unless the cluster continues the history of the previous backup. An empty cluster that replaces a lost one
    /// would otherwise erase the backup.
    async fn get_status(&self) -> anyhow::Result<BackupStatus> {
        let path = format!("{}/backup", self.path);
        let status: BackupStatus =
            run_until_stopped(self.context.stop_signal.clone(), self.context.pool.get_json(&path)).await?;
        ensure!(status.restore.is_none(), "its restore is unfinished");
        if let Some(previous) = self.previous {
            ensure!(
                previous.is_ancestor_of(&status),
                "the cluster has neither version {} of the backup nor a successor of it: restore the namespace first, \
                 or back up this cluster to another destination",
                previous.version
            );
        }
        Ok(status)
    }

    async fn create_record(&mut self) -> anyhow::Result<Option<NamespaceRecord>> {
        if !self.get_status().await?.is_readable {
            return Ok(None);
        }
        let mut known_versions =
            Vec::from_iter(self.previous.into_iter().flat_map(NamespaceRecord::list_versions).cloned());
        known_versions.retain(|version| version.rows.keys().all(|name| self.packs.contains_key(name)));
        let (version, current) = self.back_up_version(None, &known_versions).await?;
        // It follows the export, so it has each snapshot that protects a row which that version lacks.
        let status = self.get_status().await?;
        known_versions.push(current.clone());
        let mut snapshots = Vec::new();
        for snapshot in status.snapshots {
            let record = match self.find_unchanged_snapshot(&snapshot) {
                Some(record) => record.clone(),
                None => {
                    let (pinned_version, record) =
                        self.back_up_version(Some(&snapshot.name), &known_versions).await?;
                    ensure!(
                        pinned_version == snapshot.version,
                        "snapshot {:?} was created again",
                        snapshot.name
                    );
                    known_versions.push(record.clone());
                    record
                }
            };
            snapshots.push((snapshot, record));
        }
        let mut record = NamespaceRecord {
            origin_time_ms: status.origin_time_ms,
            skipped_versions: status.skipped_versions,
            version,
            purged_version: self.previous.map_or(0, |previous| previous.purged_version),
            current,
            snapshots,
            packs: BTreeMap::new(),
        };
        let must_erase = status.purge_version > record.purged_version
            || self.has_unblocked_purge(&record)
            || self.was_recreated(&record);
        record.purged_version = record.purged_version.max(status.purge_version.min(version));
        run_until_stopped(self.context.stop_signal.clone(), self.compact_packs(&mut record, must_erase))
            .await?;
        Ok(Some(record))
    }

    fn find_unchanged_snapshot(&self, snapshot: &BackupSnapshot) -> Option<&VersionRecord> {
        let (_, record) = self.previous?.snapshots.iter().find(|(other, _)| other == snapshot)?;
        record.rows.keys().all(|name| self.packs.contains_key(name)).then_some(record)
    }

    /// Returns whether `record` lacks a snapshot that has kept rows of the previous backup from a purge.
    fn has_unblocked_purge(&self, record: &NamespaceRecord) -> bool {
        let is_released = |snapshot: &BackupSnapshot| {
            record.snapshots.iter().all(|(other, _)| other.original_version != snapshot.original_version)
        };
        let mut snapshots = self.previous.into_iter().flat_map(|previous| &previous.snapshots);
        snapshots
            .any(|(snapshot, _)| snapshot.original_version < record.purged_version && is_released(snapshot))
    }

    /// Returns whether the namespace of the previous backup has been deleted. Its packs can have rows of `record` too.
    fn was_recreated(&self, record: &NamespaceRecord) -> bool {
        self.previous.is_some_and(|previous| {
            previous.current.metadata.created_at_ms != record.current.metadata.created_at_ms
        })
    }

    /// Exports a snapshot or else the current version, and returns that version and its record.
    async fn back_up_version(
        &mut self,
        snapshot_name: Option<&str>,
        known_versions: &[VersionRecord],
    ) -> anyhow::Result<(u64, VersionRecord)> {
        let BackupContext { pool, directory, stop_signal, .. } = self.context;
        let exports_path = format!("{}/exports", self.path);
        // The key releases the export of a killed command.
        let output_key = directory.identify_output()?;
        let body = json!({"snapshot": snapshot_name, "output_key": output_key, "omit_description": true});
        let export = begin_export(pool, &exports_path, body, stop_signal, async { Ok(()) }).await?;
        let job_path = format!("{exports_path}/{}", export.export_id);
        let outcome = run_until_stopped(stop_signal.clone(), async {
            let metadata: VersionMetadata = pool.get_json(&format!("{job_path}/backup")).await?;
            let rows =
                match known_versions.iter().find(|known| known.metadata.content_id == metadata.content_id) {
                    Some(known) => known.rows.clone(),
                    None => self.store_rows(&job_path).await?,
                };
            Ok(VersionRecord { schema: export.schema.clone(), metadata, rows })
        })
        .await;
        pool.release_job(&job_path).await;
        Ok((export.index_version, outcome?))
    }

    fn create_pack_writer(&self) -> PackWriter {
        PackWriter::new(self.context.directory.clone(), self.context.catalog.generation, self.name)
    }

    async fn add_packs(&mut self, writer: PackWriter) -> anyhow::Result<()> {
        let packs = writer.finish_packs().await?;
        let byte_count: u64 = packs.values().map(|stored| stored.pack.byte_count + stored.digest_bytes).sum();
        self.context.written_bytes.update(|written_bytes| written_bytes + byte_count);
        self.packs.extend(packs);
        Ok(())
    }

    /// Stores the rows of an export that no pack has, and returns all of its rows.
    async fn store_rows(&mut self, job_path: &str) -> anyhow::Result<RowSet> {
        let context = self.context;
        let selection_path = &format!("{job_path}/selection");
        let SelectionResponse { export, .. } = context.pool.post_json(selection_path, &json!({})).await?;
        let locator = Arc::new(RowLocator::read_locations(&context.directory, &self.packs).await?);
        let progress = start_progress_bar("backing up", PARTS_TEMPLATE, export.part_count.into());
        let parts = futures::stream::iter(0..export.part_count)
            .map(|part_index| compare_part(context, selection_path, part_index, locator.clone()));
        let mut parts = std::pin::pin!(parts.buffer_unordered(context.concurrency));
        let mut writer = self.create_pack_writer();
        let mut rows = RowSet::new();
        while let Some(ComparedPart { stored_rows, new_rows, new_hashes }) = parts.try_next().await? {
            for (pack_name, positions) in stored_rows {
                *rows.entry(pack_name).or_default() |= positions;
            }
            if !new_rows.is_empty() {
                let (pack_name, positions) = writer.append_rows(new_rows, new_hashes).await?;
                rows.entry(pack_name).or_default().insert_range(positions);
            }
            progress.inc(1);
        }
        self.add_packs(writer).await?;
        rows.values_mut().for_each(|positions| _ = positions.optimize());
        Ok(rows)
    }

    /// Gives `record` the packs that it needs. Rewrites those of which it needs less than half, and with `must_erase`
    /// each one that has any other row.
    async fn compact_packs(&mut self, record: &mut NamespaceRecord, must_erase: bool) -> anyhow::Result<()> {
        let mut live_rows = RowSet::new();
        for (pack_name, positions) in record.list_versions().flat_map(|version| &version.rows) {
            *live_rows.entry(pack_name.clone()).or_default() |= positions;
        }
        let mut writer = self.create_pack_writer();
        let directory = &self.context.directory;
        let sparse_packs = live_rows.iter().filter_map(|(name, positions)| {
            let pack = self.packs[name].pack;
            let min_live_count = if must_erase { pack.row_count } else { pack.row_count.div_ceil(2) };
            (positions.len() < min_live_count.into()).then_some((name, pack, positions))
        });
        let reads =
            futures::stream::iter(Vec::from_iter(sparse_packs)).map(async |(name, pack, positions)| {
                let rows = pack.read_rows(directory, name, positions.clone()).await;
                let rows = rows.context("if a file is damaged, delete it, and repeat the backup")?;
                anyhow::Ok((name, positions, hash_rows(rows).await?))
            });
        let mut reads = std::pin::pin!(reads.buffered(self.context.concurrency));
        while let Some((name, live_positions, (rows, hashes))) = reads.try_next().await? {
            let (new_name, new_positions) = writer.append_rows(rows, hashes).await?;
            for version in
                record.snapshots.iter_mut().map(|(_, version)| version).chain([&mut record.current])
            {
                let Some(positions) = version.rows.remove(name) else { continue };
                let moves = live_positions.iter().zip(new_positions.clone());
                let moved = RoaringBitmap::from_iter(
                    moves.filter(|(old, _)| positions.contains(*old)).map(|(_, new)| new),
                );
                let positions = version.rows.entry(new_name.clone()).or_default();
                *positions |= moved;
                positions.optimize();
            }
        }
        self.add_packs(writer).await?;
        let pack_names = record.list_versions().flat_map(|version| version.rows.keys());
        record.packs = pack_names.map(|name| (name.clone(), self.packs[name].pack)).collect();
        Ok(())
    }
}

async fn hash_rows(rows: RowBatch) -> anyhow::Result<(RowBatch, Vec<u128>)> {
    run_blocking(move || {
        let hashes = compute_content_hashes(&rows);
        Ok((rows, hashes))
    })
    .await
}

/// Downloads the digests of a part, and then its rows that `locator` lacks.
async fn compare_part(
    context: &BackupContext,
    selection_path: &str,
    part_index: u32,
    locator: Arc<RowLocator>,
) -> anyhow::Result<ComparedPart> {
    let path = &format!("{selection_path}/parts/{part_index}");
    let download_part = async |output, row_indexes| {
        let side = VersionSide::default();
        let request =
            SelectionPartRequest { selection: json!({}), since_version: None, side, output, row_indexes };
        let body = Bytes::from(serde_json::to_vec(&request)?);
        context
            .pool
            .send_request(async |client| client.send_bytes(Method::POST, path, body.clone()).await)
            .await
    };
    let download_rows = async |row_indexes| {
        let body = download_part(PartOutput::Rows, row_indexes).await?;
        run_blocking(move || Ok(RowBatch::decode(&body)?)).await
    };
    if locator.is_empty() {
        let (new_rows, new_hashes) = hash_rows(download_rows(None).await?).await?;
        return Ok(ComparedPart { stored_rows: RowSet::new(), new_rows, new_hashes });
    }
    let digests = download_part(PartOutput::Digests, None).await?;
    let (stored_rows, missing_rows) = run_blocking(move || {
        let mut stored_rows = BTreeMap::<&str, RoaringBitmap>::new();
        let mut missing_rows = Vec::new();
        for (digest, row_index) in decode_digests(&digests)?.iter().zip(0..) {
            match locator.find_row(digest.content_hash) {
                Some((pack_name, position)) => _ = stored_rows.entry(pack_name).or_default().insert(position),
                None => missing_rows.push((row_index, digest.content_hash)),
            }
        }
        Ok((
            stored_rows.into_iter().map(|(name, positions)| (name.to_owned(), positions)).collect(),
            missing_rows,
        ))
    })
    .await?;
    let (row_indexes, expected_hashes): (Vec<u32>, Vec<u128>) = missing_rows.into_iter().unzip();
    let rows = match row_indexes.is_empty() {
        true => RowBatch::default(),
        false => download_rows(Some(row_indexes)).await?,
    };
    let (new_rows, new_hashes) = hash_rows(rows).await?;
    ensure!(new_hashes == expected_hashes, "the rows of {path} differ from their digests");
    Ok(ComparedPart { stored_rows, new_rows, new_hashes })
}
