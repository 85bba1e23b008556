//! The progress of a restore from a backup. See `journal/backups.md`.
//!
//! The names of fields are the stored format: see `docs/internals/format.md`.

use serde::{Deserialize, Serialize};

use crate::Head;
use crate::recovery::SKIPPED_VERSION_COUNT;

/// An unfinished restore. Its *steps* import one version of the backup each, so the rows of the head can be those of an
/// old snapshot. Clients can neither read nor change them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreProgress {
    /// The version that began the restore. Each later request names it.
    pub id: u64,
    /// Identifies the content of the backup.
    pub backup_checksum: u64,
    /// The last version in the backup.
    pub backup_version: u64,
    /// The last step that has begun.
    pub step: Option<RestoreStep>,
}

impl RestoreProgress {
    /// Returns whether `version` is far above the backup, as after a recovery: clients know versions that the backup lacks.
    pub fn has_skipped_versions(&self, version: u64) -> bool {
        version >= self.id.max(self.backup_version) + SKIPPED_VERSION_COUNT
    }
}

/// The import of one version of a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreStep {
    /// Counts from 0.
    pub index: u32,
    /// The job of the import.
    pub import_id: u64,
}

impl<S, I> Head<S, I> {
    /// Returns the wall-clock time of the first creation of the namespace. It outlives deletions and restores, so it tells
    /// whether this head continues the history of a backup.
    pub fn get_origin_time_ms(&self) -> u64 {
        self.origin_time_ms.unwrap_or(self.created_at_ms)
    }
}
