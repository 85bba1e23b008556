//! The head's references to the *import receipts*, which record what content each import has committed.
//!
//! The names of fields are the stored format: see `docs/internals/format.md`.

use serde::{Deserialize, Serialize};

use crate::{ArtifactId, HISTORY_FEATURE, Head, get_epoch};

/// What the committer needs to recognize a repeated import.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportReceipts {
    /// A digest can be in several of them.
    pub archives: Vec<ReceiptArchive>,
    /// The version of a receipt that matches any content, because that of an import up to this version is unknown.
    pub wildcard_version: Option<u64>,
    /// The last committed import, unless a write has followed it.
    pub repeatable_import: Option<RepeatableImport>,
    /// No confirmation below this version is valid. A restore or a recovery has then brought back receipts whose
    /// versions may have confirmed an import before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_confirmation_version: Option<u64>,
}

/// An artifact of one part, which maps content digests to their [`ImportReceipt`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptArchive {
    /// Its epoch is the version that added the archive to the head. No receipt in it is newer.
    pub id: ArtifactId,
    /// The import of all its receipts, until that is published or discarded.
    pub pending_job_id: Option<u64>,
    /// Whether an import of its receipts needed a confirmation.
    pub is_confirmed: bool,
    /// Whether that import has ended without a publication.
    pub was_discarded: bool,
}

/// The commits of one content digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportReceipt {
    /// The version of the last one.
    pub version: u64,
    /// Whether all of their imports have ended without a publication.
    pub was_discarded: bool,
}

impl ImportReceipt {
    /// Combines two receipts of one digest.
    pub fn merge_with(self, other: Self) -> Self {
        Self {
            version: self.version.max(other.version),
            was_discarded: self.was_discarded && other.was_discarded,
        }
    }
}

/// An import whose repetition undoes no write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepeatableImport {
    /// The version of its commit.
    pub version: u64,
    /// Set if the import was a repetition itself, and so may have changed attributes. Only parts with this fingerprint
    /// cannot undo that change.
    pub required_fingerprint: Option<u128>,
}

impl<S, I> Head<S, I> {
    /// Updates the archives of the imports that this version publishes or discards.
    pub fn settle_import_receipts(&mut self) {
        for archive in &mut self.import_receipts.archives {
            let has_ended = |job_id: &mut u64| self.jobs.iter().all(|job| job.id != *job_id);
            let Some(job_id) = archive.pending_job_id.take_if(has_ended) else { continue };
            archive.was_discarded = self.finished_imports.iter().all(|(id, _)| *id != job_id);
            // The writes that the import was allowed to undo remain in effect.
            if archive.was_discarded && archive.is_confirmed {
                self.import_receipts.repeatable_import = None;
            }
        }
    }

    /// Replaces the receipts with those of `pinned`. Its unpublished imports count as discarded: it lacks their rows, but
    /// has the deletes that followed their commits.
    pub fn restore_import_receipts(&mut self, pinned: &Self) {
        let replaced = std::mem::replace(&mut self.import_receipts, pinned.import_receipts.clone());
        let receipts = &mut self.import_receipts;
        receipts.repeatable_import = None;
        receipts.min_confirmation_version =
            receipts.min_confirmation_version.max(replaced.min_confirmation_version);
        for archive in &mut receipts.archives {
            archive.was_discarded |= archive.pending_job_id.take().is_some();
        }
        if replaced
            .archives
            .iter()
            .any(|archive| archive.is_confirmed && get_epoch(archive.id) > pinned.version)
        {
            self.revoke_import_confirmations();
        }
    }

    /// Makes each repeated import need a confirmation that no client can have sent before this version.
    pub fn revoke_import_confirmations(&mut self) {
        self.import_receipts.repeatable_import = None;
        self.import_receipts.min_confirmation_version = Some(self.version);
        self.features.writer.insert(HISTORY_FEATURE.to_owned());
    }
}
