//! The backup of one namespace: an export of each changed version, which transfers only the rows that no pack has.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use pagevec_index::{RowBatch, VersionSide};
use pagevec_node::{BackupSnapshot, BackupStatus, LostSnapshot, VersionMetadata};
use reqwest::Method;
use roaring::RoaringBitmap;
use serde_json::json;

use super::comparison::{MissingRows, RowComparison};
use super::destination::BackupContext;
use super::files::is_disk_full;
use super::get_unix_time_ms;
use super::index::{
    HistoryRelation, NamespaceRecord, RowSet, VersionRecord, is_same_snapshot, list_rolled_back_versions,
};
use super::packs::{
    PackWriter, StoredPack, begin_comparison, compute_content_hashes, warn_of_unreadable_pack,
};
use super::routes::RecordBackupRequest;
use crate::bulk::export::begin_export;
use crate::bulk::node_pool::{format_namespace_path, is_not_found};
use crate::bulk::progress::{PARTS_TEMPLATE, start_progress_bar};
use crate::bulk::protocol::{PartOutput, SelectionPartRequest, SelectionResponse, decode_digests};
use crate::bulk::{run_blocking, run_until_stopped};
use crate::output::eprint_line;

/// A deletion of the namespace or an unreadable pack ends an attempt.
const MAX_ATTEMPT_COUNT: usize = 3;

#[derive(Debug, thiserror::Error)]
#[error("files that must be rewritten are unreadable")]
struct UnreadablePacks;

#[derive(Debug, thiserror::Error)]
#[error("a snapshot was released and created again")]
struct ReplacedSnapshot;

pub struct NamespaceFailure {
    pub name: String,
    pub error: anyhow::Error,
    /// The packs outside the previous backup that a later attempt should find.
    pub pending_packs: BTreeSet<String>,
}

/// Returns the record of the namespace `name`, or `None` if the cluster proves that it does not exist. Reuses `packs`.
pub async fn back_up_namespace(
    context: &BackupContext,
    name: &str,
    previous: Option<&NamespaceRecord>,
    packs: BTreeMap<String, StoredPack>,
) -> Result<Option<NamespaceRecord>, NamespaceFailure> {
    let path = format_namespace_path(name);
    let mut backup = NamespaceBackup { context, name, path, previous, packs, used_rows: RowSet::new() };
    let error = match backup.repeat_attempts().await {
        Ok(record) => return Ok(record),
        Err(error) => error,
    };
    let is_disk_full = is_disk_full(&error);
    let pending_packs = backup.packs.iter().filter(|(name, stored)| {
        let used_count = backup.used_rows.get(*name).map_or(0, RoaringBitmap::len);
        backup.is_pending_pack(name) && (!is_disk_full || 2 * used_count >= stored.pack.row_count.into())
    });
    let pending_packs = pending_packs.map(|(name, _)| name.clone()).collect();
    Err(NamespaceFailure { name: name.to_owned(), error, pending_packs })
}

struct NamespaceBackup<'a> {
    context: &'a BackupContext,
    name: &'a str,
    path: String,
    previous: Option<&'a NamespaceRecord>,
    packs: BTreeMap<String, StoredPack>,
    /// The rows of `packs` that an export has had so far.
    used_rows: RowSet,
}

impl NamespaceBackup<'_> {
    async fn repeat_attempts(&mut self) -> anyhow::Result<Option<NamespaceRecord>> {
        for _ in 1..MAX_ATTEMPT_COUNT {
            match self.create_record().await {
                // A later command releases the exports of this one.
                Err(error) if is_not_found(&error) || error.is::<UnreadablePacks>() => {
                    self.context.catalog.check_generation(&self.context.directory).await?
                }
                outcome => return outcome,
            };
        }
        self.create_record().await
    }

    fn is_pending_pack(&self, name: &str) -> bool {
        self.previous.is_none_or(|previous| !previous.packs.contains_key(name))
    }

    fn has_packs_of(&self, version: &VersionRecord) -> bool {
        version.rows.keys().all(|name| self.packs.contains_key(name))
    }

    /// Fails unless the cluster continues the history of the previous backup. An empty cluster that replaces a lost one
    /// would otherwise erase the backup.
    fn check_status(&self, status: BackupStatus) -> anyhow::Result<BackupStatus> {
        ensure!(status.restore.is_none(), "its restore is unfinished");
        if let Some(previous) = self.previous {
            ensure!(
                previous.compare_history(&status) != HistoryRelation::Diverged,
                "the cluster has neither version {} of the backup nor a successor of it: restore the namespace first, \
                 or back up this cluster to another destination",
                previous.version
            );
        }
        Ok(status)
    }

    async fn get_status(&self) -> anyhow::Result<BackupStatus> {
        let BackupContext { pool, stop_signal, .. } = self.context;
        let path = format!("{}/backup", self.path);
        self.check_status(run_until_stopped(stop_signal.clone(), pool.get_json(&path)).await?)
    }

    /// Stores the mark of this command in the head. [`Self::get_status`] must have succeeded.
    async fn record_mark(&self) -> anyhow::Result<BackupStatus> {
        let BackupContext { pool, stop_signal, mark, .. } = self.context;
        let (path, request) = (format!("{}/backup", self.path), RecordBackupRequest { mark: *mark });
        self.check_status(run_until_stopped(stop_signal.clone(), pool.post_json(&path, &request)).await?)
    }

    async fn create_record(&mut self) -> anyhow::Result<Option<NamespaceRecord>> {
        // Each import that is committed before this time is in the export, or unpublished in the status.
        let export_time_ms = Some(get_unix_time_ms());
        let BackupStatus { is_readable, unpublished_import_ids, .. } = self.get_status().await?;
        self.context.unpublished_imports.borrow_mut().insert(self.name.to_owned(), unpublished_import_ids);
        if !is_readable {
            return Ok(None);
        }
        let mut known_versions =
            Vec::from_iter(self.previous.into_iter().flat_map(NamespaceRecord::list_versions).cloned());
        known_versions.retain(|version| self.has_packs_of(version));
        let (version, current) = self.back_up_version(None, &known_versions).await?;
        // It follows the export, so it has each snapshot that protects a row which that version lacks.
        let status = self.record_mark().await?;
        // The restore of this record lacks their writes, so it must not count as a successor of a backup that has them.
        let rolled_back_versions =
            Vec::from_iter(list_rolled_back_versions(&status).filter(|versions| versions.end <= version));
        let BackupStatus { snapshots: live_snapshots, mut history, .. } = status;
        history.skipped_versions.extend(rolled_back_versions);
        known_versions.push(current.clone());
        let mut snapshots = Vec::new();
        for snapshot in live_snapshots {
            if let Some(record) = self.back_up_snapshot(&snapshot, &known_versions).await? {
                known_versions.push(record.clone());
                snapshots.push((snapshot, record));
            }
        }
        for lost in std::mem::take(&mut history.lost_snapshots) {
            match self.find_lost_snapshot(&lost)? {
                Some(snapshot) => snapshots.push(snapshot.clone()),
                None => history.lost_snapshots.push(lost),
            }
        }
        snapshots.sort_by_key(|(snapshot, _)| snapshot.original_version);
        // A restore by an earlier release has dropped the request.
        let previous_purge_version = self.previous.map_or(0, |previous| previous.history.purge_version);
        history.purge_version = history.purge_version.max(previous_purge_version);
        let mark = Some(self.context.mark);
        let mut record = NamespaceRecord {
            history,
            mark,
            export_time_ms,
            version,
            current,
            snapshots,
            packs: BTreeMap::new(),
        };
        run_until_stopped(self.context.stop_signal.clone(), self.compact_packs(&mut record)).await?;
        Ok(Some(record))
    }

    /// Returns `None` if a client has released the snapshot meanwhile.
    async fn back_up_snapshot(
        &mut self,
        snapshot: &BackupSnapshot,
        known_versions: &[VersionRecord],
    ) -> anyhow::Result<Option<VersionRecord>> {
        let mut previous_snapshots = self.previous.into_iter().flat_map(|previous| &previous.snapshots);
        if let Some((_, record)) = previous_snapshots.find(|(other, _)| other == snapshot)
            && self.has_packs_of(record)
            && record.metadata.erased_version.is_some()
        {
            return Ok(Some(record.clone()));
        }
        match self.back_up_version(Some(snapshot), known_versions).await {
            Err(error) if is_not_found(&error) || error.is::<ReplacedSnapshot>() => {
                let BackupStatus { snapshots, history, .. } = self.get_status().await?;
                let is_lost = history.lost_snapshots.iter().any(|lost| is_same_snapshot(snapshot, lost));
                if is_lost || snapshots.contains(snapshot) { Err(error) } else { Ok(None) }
            }
            outcome => Ok(Some(outcome?.1)),
        }
    }

    /// Returns the copy that the previous backup has of a snapshot which no client has released.
    fn find_lost_snapshot(
        &self,
        lost: &LostSnapshot,
    ) -> anyhow::Result<Option<&(BackupSnapshot, VersionRecord)>> {
        let copy = self.previous.and_then(|previous| previous.find_lost_snapshot(lost));
        let LostSnapshot { name, original_version } = lost;
        let description = format!("the cluster has lost the snapshot {name:?} of version {original_version}");
        ensure!(
            copy.is_none_or(|(_, version)| self.has_packs_of(version)),
            "{description}, and a file of its backup is missing or damaged: repair that, or release the snapshot"
        );
        let consequence = if copy.is_some() { "keeps it until it is released" } else { "lacks it too" };
        eprint_line!("warning: {}: {description}; the backup {consequence}", self.name);
        Ok(copy)
    }

    /// Exports a snapshot or else the current version, and returns that version and its record.
    async fn back_up_version(
        &mut self,
        snapshot: Option<&BackupSnapshot>,
        known_versions: &[VersionRecord],
    ) -> anyhow::Result<(u64, VersionRecord)> {
        let BackupContext { pool, directory, stop_signal, .. } = self.context;
        let exports_path = format!("{}/exports", self.path);
        // The key releases the export of a killed command.
        let output_key = directory.identify_output()?;
        let snapshot_name = snapshot.map(|snapshot| &snapshot.name);
        let body = json!({"snapshot": snapshot_name, "output_key": output_key, "omit_description": true});
        let export = begin_export(pool, &exports_path, body, stop_signal, async { Ok(()) }).await?;
        let job_path = format!("{exports_path}/{}", export.export_id);
        let outcome = run_until_stopped(stop_signal.clone(), async {
            ensure!(
                snapshot.is_none_or(|snapshot| snapshot.version == export.index_version),
                ReplacedSnapshot
            );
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

    /// Keeps the packs of `writer` for later attempts, also if its caller has failed.
    async fn add_packs(&mut self, writer: PackWriter) -> anyhow::Result<()> {
        let (packs, result) = writer.finish_packs().await;
        for (name, stored) in &packs {
            self.used_rows.entry(name.clone()).or_default().insert_range(..stored.pack.row_count);
        }
        let byte_count: u64 = packs.values().map(|stored| stored.pack.byte_count + stored.digest_bytes).sum();
        self.context.written_bytes.update(|written_bytes| written_bytes + byte_count);
        self.packs.extend(packs);
        result
    }

    /// Stores the rows of an export that no pack has, and returns all of its rows.
    async fn store_rows(&mut self, job_path: &str) -> anyhow::Result<RowSet> {
        let context = self.context;
        let selection_path = &format!("{job_path}/selection");
        let SelectionResponse { export, .. } = context.pool.post_json(selection_path, &json!({})).await?;
        let comparison = begin_comparison(&context.directory, &self.packs).await?;
        let (mut rows, parts) = if comparison.has_packs() {
            let comparison = add_parts(context, selection_path, export.part_count, comparison).await?;
            let (stored_rows, missing_rows) = comparison.join_rows().await?;
            (stored_rows, missing_rows.map_ok(|rows| (rows.part_index, Some(rows))).left_stream())
        } else {
            let parts = (0..export.part_count).map(|part_index| Ok((part_index, None)));
            (RowSet::new(), futures::stream::iter(parts).right_stream())
        };
        for (pack_name, positions) in &rows {
            *self.used_rows.entry(pack_name.clone()).or_default() |= positions;
        }
        let progress = start_progress_bar("backing up", PARTS_TEMPLATE, export.part_count.into());
        let downloads = parts.map_ok(|(part_index, missing_rows)| {
            progress.set_position(part_index.into());
            download_rows(context, selection_path, part_index, missing_rows)
        });
        let mut downloads = std::pin::pin!(downloads.try_buffer_unordered(context.concurrency));
        let mut writer = self.create_pack_writer();
        let transfer = async {
            while let Some((new_rows, new_hashes)) = downloads.try_next().await? {
                if !new_rows.is_empty() {
                    let (pack_name, positions) = writer.append_rows(new_rows, new_hashes).await?;
                    rows.entry(pack_name).or_default().insert_range(positions);
                }
            }
            anyhow::Ok(())
        };
        let result = transfer.await;
        result.and(self.add_packs(writer).await)?;
        rows.values_mut().for_each(|positions| _ = positions.optimize());
        Ok(rows)
    }

    /// Gives `record` the packs that it needs. Rewrites those of which it needs less than half, and those whose other rows
    /// can be purged or belong to a deleted namespace.
    async fn compact_packs(&mut self, record: &mut NamespaceRecord) -> anyhow::Result<()> {
        let created_at_ms = record.current.metadata.created_at_ms;
        let must_erase_all = self.previous.is_some_and(|previous| {
            previous.has_purged_rows(record) || previous.current.metadata.created_at_ms != created_at_ms
        });
        // No index tells from which version the rows of a pending pack are.
        let must_erase_pending =
            record.history.purge_version > 0 || record.history.origin_time_ms != created_at_ms;
        let mut live_rows = RowSet::new();
        for (pack_name, positions) in record.list_versions().flat_map(|version| &version.rows) {
            *live_rows.entry(pack_name.clone()).or_default() |= positions;
        }
        live_rows.retain(|name, positions| {
            let row_count = self.packs[name].pack.row_count;
            let must_erase = must_erase_all || (must_erase_pending && self.is_pending_pack(name));
            positions.len() < if must_erase { row_count } else { row_count.div_ceil(2) }.into()
        });
        let mut writer = self.create_pack_writer();
        let result = self.move_rows(&live_rows, record, &mut writer).await;
        result.and(self.add_packs(writer).await)?;
        let pack_names = record.list_versions().flat_map(|version| version.rows.keys());
        record.packs = pack_names.map(|name| (name.clone(), self.packs[name].pack)).collect();
        Ok(())
    }

    /// Appends `rows` to `writer`, and gives the versions of `record` their new positions. Forgets the unreadable packs.
    async fn move_rows(
        &mut self,
        rows: &RowSet,
        record: &mut NamespaceRecord,
        writer: &mut PackWriter,
    ) -> anyhow::Result<()> {
        let directory = &self.context.directory;
        let packs =
            Vec::from_iter(rows.iter().map(|(name, positions)| (name, self.packs[name].pack, positions)));
        let reads = futures::stream::iter(packs).map(async |(name, pack, positions)| {
            let read = async { hash_rows(pack.read_rows(directory, name, positions.clone()).await?).await };
            (name, positions, read.await)
        });
        let mut reads = std::pin::pin!(reads.buffered(self.context.concurrency));
        let mut result = Ok(());
        while let Some((name, live_positions, read)) = reads.next().await {
            let Ok((rows, hashes)) = read.inspect_err(warn_of_unreadable_pack) else {
                self.packs.remove(name);
                result = Err(UnreadablePacks.into());
                continue;
            };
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
        result
    }
}

async fn hash_rows(rows: RowBatch) -> anyhow::Result<(RowBatch, Vec<u128>)> {
    run_blocking(move || {
        let hashes = compute_content_hashes(&rows);
        Ok((rows, hashes))
    })
    .await
}

async fn download_part(
    context: &BackupContext,
    selection_path: &str,
    part_index: u32,
    output: PartOutput,
    row_indexes: Option<Vec<u32>>,
) -> anyhow::Result<Bytes> {
    let (path, side) = (&format!("{selection_path}/parts/{part_index}"), VersionSide::default());
    let request =
        SelectionPartRequest { selection: json!({}), since_version: None, side, output, row_indexes };
    let body = Bytes::from(serde_json::to_vec(&request)?);
    context.pool.send_request(async |client| client.send_bytes(Method::POST, path, body.clone()).await).await
}

/// Adds the digests of each part of an export to `comparison`.
async fn add_parts(
    context: &BackupContext,
    selection_path: &str,
    part_count: u32,
    mut comparison: RowComparison,
) -> anyhow::Result<RowComparison> {
    let progress = start_progress_bar("comparing", PARTS_TEMPLATE, part_count.into());
    let downloads = futures::stream::iter(0..part_count).map(async |part_index| {
        let body = download_part(context, selection_path, part_index, PartOutput::Digests, None).await?;
        anyhow::Ok((part_index, decode_digests(&body)?.iter().map(|digest| digest.content_hash).collect()))
    });
    let mut downloads = std::pin::pin!(downloads.buffer_unordered(context.concurrency));
    while let Some((part_index, content_hashes)) = downloads.try_next().await? {
        comparison = comparison.add_part(part_index, content_hashes).await?;
        progress.inc(1);
    }
    Ok(comparison)
}

/// Downloads `missing_rows`, or else all rows of the part, and returns them with their content hashes.
async fn download_rows(
    context: &BackupContext,
    selection_path: &str,
    part_index: u32,
    missing_rows: Option<MissingRows>,
) -> anyhow::Result<(RowBatch, Vec<u128>)> {
    let (row_indexes, expected_hashes) =
        missing_rows.map(|rows| (rows.row_indexes, rows.content_hashes)).unzip();
    let body = download_part(context, selection_path, part_index, PartOutput::Rows, row_indexes).await?;
    let (rows, hashes) = hash_rows(run_blocking(move || Ok(RowBatch::decode(&body)?)).await?).await?;
    ensure!(
        expected_hashes.is_none_or(|expected_hashes| hashes == expected_hashes),
        "the rows of {selection_path}/parts/{part_index} differ from their digests"
    );
    Ok((rows, hashes))
}
