//! Refuses the commit of an import that repeats earlier content after a write. See `journal/import-receipts.md`.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use pagevec_catalog::{
    ArtifactId, ImportReceipt, ImportReceipts, ReceiptArchive, RepeatableImport, get_epoch, make_artifact_id,
};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::ContentDigest;
use serde::{Deserialize, Serialize};

use super::operation::{Control, Operation};
use super::restore::RestoreChange;
use crate::artifacts::Artifacts;
use crate::state::{Head, find_import};

/// A commit merges the archives of ended imports once there are this many.
pub(super) const MAX_SETTLED_ARCHIVE_COUNT: usize = 8;

/// That of a digest and its receipt, with room for the other fields of a request.
const MAX_RECEIPT_JSON_BYTES: usize = 128;

type ReceiptTable = BTreeMap<ContentDigest, ImportReceipt>;

/// What identifies the rows of an import.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ImportContent {
    /// Those of its files or parts. `None` if they are unknown, which matches every receipt.
    pub digests: Option<BTreeSet<ContentDigest>>,
    /// A hash of all parts in order, with their attributes. `None` if it is unknown.
    pub fingerprint: Option<u128>,
}

/// All receipts of one version.
#[derive(Default)]
pub struct StoredReceipts {
    /// Those of the imports that have ended.
    settled: ReceiptTable,
    pending: ReceiptTable,
    /// The archives that the bucket lacks. Each counts as a receipt that matches any content.
    lost_ids: Vec<ArtifactId>,
}

impl StoredReceipts {
    /// Reads the archives of `head`.
    pub async fn read_archives(artifacts: &Artifacts, head: &Head) -> Result<Self> {
        let archives = &head.import_receipts.archives;
        let reads = archives.iter().map(|archive| artifacts.read_sealed::<ReceiptTable>(archive.id, 0));
        let mut stored = Self::default();
        for (archive, result) in archives.iter().zip(join_all(reads).await) {
            if result.as_ref().is_err_and(|error| error.code == ErrorCode::VersionRetired) {
                stored.lost_ids.push(archive.id);
                continue;
            }
            let table =
                if archive.pending_job_id.is_some() { &mut stored.pending } else { &mut stored.settled };
            for (digest, mut receipt) in result? {
                receipt.was_discarded |= archive.was_discarded;
                let merged = table.entry(digest).or_insert(receipt);
                *merged = merged.merge_with(receipt);
            }
        }
        Ok(stored)
    }

    /// Returns the receipt of `digest` among the archives that exist.
    pub fn find_receipt(&self, digest: &ContentDigest) -> Option<ImportReceipt> {
        let receipts = [&self.settled, &self.pending].into_iter().filter_map(|table| table.get(digest));
        receipts.copied().reduce(ImportReceipt::merge_with)
    }

    /// Returns the newest archive that the bucket lacks.
    pub fn get_lost_archive_id(&self) -> Option<ArtifactId> {
        self.lost_ids.iter().copied().max()
    }

    /// Returns the digests of the files that were committed at `version`, and their sum, unless that import was discarded.
    fn list_file_digests(&self, version: u64) -> BTreeSet<ContentDigest> {
        let receipts = self.settled.iter().chain(&self.pending);
        receipts
            .filter(|(digest, receipt)| {
                receipt.version == version && !receipt.was_discarded && !digest.is_sample()
            })
            .map(|(digest, _)| *digest)
            .collect()
    }

    /// Returns the versions of the receipts that match a digest of `content` for which `is_compared` holds.
    fn list_matching_versions(
        &self,
        content: &ImportContent,
        is_compared: fn(&ContentDigest) -> bool,
    ) -> BTreeSet<u64> {
        match &content.digests {
            Some(digests) => (digests.iter().filter(|digest| is_compared(digest)))
                .filter_map(|digest| Some(self.find_receipt(digest)?.version))
                .collect(),
            None => {
                self.settled.values().chain(self.pending.values()).map(|receipt| receipt.version).collect()
            }
        }
    }
}

/// The receipts of one version, as a backup records them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupReceipts {
    table: ReceiptTable,
    /// See [`ImportReceipts::wildcard_version`].
    wildcard_version: Option<u64>,
}

impl BackupReceipts {
    /// Returns only the receipt that matches any content.
    pub fn omit_digests(&self) -> Self {
        Self { table: ReceiptTable::new(), ..*self }
    }

    /// Divides the receipts of digests into parts of at most `max_bytes` of JSON.
    pub fn split_by_bytes(&self, max_bytes: usize) -> Vec<Self> {
        let entries = Vec::from_iter(self.table.clone());
        let chunks = entries.chunks((max_bytes / MAX_RECEIPT_JSON_BYTES).max(1));
        chunks.map(|chunk| Self { table: chunk.iter().copied().collect(), ..*self }).collect()
    }

    /// Reads the receipts that a restore of `pinned` must have.
    pub(crate) async fn read_archives(artifacts: &Artifacts, pinned: &Head) -> Result<Self> {
        let mut head = Head::default();
        head.restore_import_receipts(pinned);
        let stored = StoredReceipts::read_archives(artifacts, &head).await?;
        let lost_version = stored.get_lost_archive_id().map(get_epoch);
        Ok(Self {
            table: stored.settled,
            wildcard_version: head.import_receipts.wildcard_version.max(lost_version),
        })
    }
}

/// The receipts after the commit of an import, or after a step of a restore has begun.
pub(super) struct ReceiptUpdate {
    receipts: ImportReceipts,
    new_tables: Vec<(ArtifactId, ReceiptTable)>,
}

impl ReceiptUpdate {
    /// Returns the update for the successor of `base`, if `operation` commits the rows of a client's import. Fails with
    /// `RepeatedImport` if that lacks a confirmation.
    pub(super) async fn check_commit(
        artifacts: &Artifacts,
        base: &Head,
        operation: &Operation,
    ) -> Result<Option<Self>> {
        if base.restore.is_some() {
            let Operation::Control(Control::Restore(change)) = operation else { return Ok(None) };
            if let RestoreChange::AddReceipts { receipts, .. } = change {
                let mut table = StoredReceipts::read_archives(artifacts, base).await?.settled;
                table.extend(&receipts.table);
                return Ok(Some(Self::from_backup(artifacts, base, &BackupReceipts { table, ..*receipts })));
            }
            return Ok(change
                .find_new_receipts(base)
                .map(|receipts| Self::from_backup(artifacts, base, receipts)));
        }
        let Operation::Control(Control::CommitImport { job_id, content, reimport_after, .. }) = operation
        else {
            return Ok(None);
        };
        let is_uploading = find_import(base, *job_id).is_ok_and(|import| import.commit.is_none());
        if !is_uploading || content.digests.as_ref().is_some_and(BTreeSet::is_empty) {
            return Ok(None);
        }
        let stored = StoredReceipts::read_archives(artifacts, base).await?;
        let matching_versions = stored.list_matching_versions(content, |_| true);
        let repeated_versions = stored.list_matching_versions(content, |digest| !digest.is_sample());
        let lost_archive_id = stored.get_lost_archive_id();
        let wildcard_version = base.import_receipts.wildcard_version.max(lost_archive_id.map(get_epoch));
        let latest_version = matching_versions.last().copied().max(wildcard_version);
        // A later file of that import can have overwritten the rows of a repeated or overlapping one.
        let omits_files = (base.import_receipts.repeatable_import).is_some_and(|import| {
            let file_digests = stored.list_file_digests(import.version);
            // A file that overlaps the only file of that import is a new version of it.
            let versions = if file_digests.len() > 1 { &matching_versions } else { &repeated_versions };
            versions.contains(&import.version)
                && !file_digests.is_subset(content.digests.as_ref().unwrap_or(&BTreeSet::new()))
        });
        // The cancellation of a confirmed import leaves the writes before it in effect.
        let is_confirmation_pending = (base.import_receipts.archives.iter()).any(|archive| {
            archive.is_confirmed
                && archive.pending_job_id.is_some()
                && matching_versions.contains(&get_epoch(archive.id))
        });
        let undoes_no_write = wildcard_version.is_none()
            && !omits_files
            && !is_confirmation_pending
            && base.import_receipts.repeatable_import.is_some_and(|import| {
                matching_versions.first() == Some(&import.version)
                    && import
                        .required_fingerprint
                        .is_none_or(|required| content.fingerprint == Some(required))
            });
        let min_confirmation_version = base.import_receipts.min_confirmation_version;
        let required_version = (latest_version.filter(|_| !undoes_no_write))
            .map(|version| version.max(min_confirmation_version.unwrap_or(0)));
        if let Some(version) = required_version.filter(|version| *reimport_after != Some(*version)) {
            let cause = match lost_archive_id {
                Some(id) => format!(
                    "the object {}, which has receipts of imports, is missing",
                    artifacts.format_key(id, 0)
                ),
                None if wildcard_version.is_some() => {
                    "an earlier release has imported rows without a receipt".into()
                }
                None if omits_files => "it repeats rows of the last import, but not all of its files".into(),
                None if is_confirmation_pending => {
                    "a confirmed import of the same content is not published yet".into()
                }
                None if repeated_versions.is_empty() => {
                    "an earlier import had some of the same rows, and the namespace has changed since".into()
                }
                None => "an earlier import had the same content, and the namespace has changed since".into(),
            };
            return Err(create_refusal(&artifacts.namespace, &cause, version));
        }

        let version = base.version + 1;
        // The new receipts replace the matching ones, so only the fingerprint protects the attributes of this import.
        let repeated_version = required_version.or(matching_versions.last().copied());
        let repeatable_import = match repeated_version {
            Some(_) if content.fingerprint.is_none() => None,
            _ => Some(RepeatableImport {
                version,
                required_fingerprint: repeated_version.and(content.fingerprint),
            }),
        };
        let mut archives = base.import_receipts.archives.clone();
        archives.retain(|archive| !stored.lost_ids.contains(&archive.id));
        let settled_count = archives.iter().filter(|archive| archive.pending_job_id.is_none()).count();
        let wildcard_version = content.digests.is_none().then_some(version);
        let receipts =
            ImportReceipts { archives, wildcard_version, repeatable_import, min_confirmation_version };
        let mut update = Self { receipts, new_tables: Vec::new() };
        let draw_id = || make_artifact_id(version, artifacts.store.get_environment().draw_u64());
        if settled_count >= MAX_SETTLED_ARCHIVE_COUNT {
            let settled = update.receipts.archives.extract_if(.., |archive| archive.pending_job_id.is_none());
            let is_confirmed = settled.filter(|archive| archive.is_confirmed).count() > 0;
            update.add_archive(
                ReceiptArchive { id: draw_id(), is_confirmed, ..Default::default() },
                stored.settled,
            );
        }
        let archive = ReceiptArchive {
            id: draw_id(),
            pending_job_id: Some(*job_id),
            is_confirmed: required_version.is_some(),
            was_discarded: false,
        };
        let receipt = ImportReceipt { version, was_discarded: false };
        update.add_archive(
            archive,
            content.digests.iter().flatten().map(|&digest| (digest, receipt)).collect(),
        );
        Ok(Some(update))
    }

    fn from_backup(artifacts: &Artifacts, base: &Head, backup: &BackupReceipts) -> Self {
        let receipts = ImportReceipts {
            wildcard_version: backup.wildcard_version,
            // Any version of the backup can have confirmed an import that is lost.
            min_confirmation_version: Some(base.version + 1),
            ..Default::default()
        };
        let mut update = Self { receipts, new_tables: Vec::new() };
        let id = make_artifact_id(base.version + 1, artifacts.store.get_environment().draw_u64());
        update.add_archive(ReceiptArchive { id, ..Default::default() }, backup.table.clone());
        update
    }

    fn add_archive(&mut self, archive: ReceiptArchive, table: ReceiptTable) {
        self.receipts.archives.push(archive);
        self.new_tables.push((archive.id, table));
    }

    /// Stores the new archives, and returns the receipts of the proposed head.
    pub(super) async fn store_archives(self, artifacts: &Artifacts) -> Result<ImportReceipts> {
        for (id, table) in &self.new_tables {
            artifacts.put_sealed(*id, 0, table).await?;
        }
        Ok(self.receipts)
    }
}

fn create_refusal(name: &str, cause: &str, version: u64) -> Error {
    let message = format!(
        "the import could undo writes and deletes in namespace {name:?}: {cause}; to import the rows regardless, \
         pass --reimport-after {version}, or commit with reimport_after {version}"
    );
    Error::new(ErrorCode::RepeatedImport, message)
}
