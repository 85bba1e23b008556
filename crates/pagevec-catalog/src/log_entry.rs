//! The head's reference to a log object. It is stored as a tuple: see `docs/internals/format.md`.

use serde::{Deserialize, Serialize};

use crate::{ArtifactId, get_epoch};

/// A committed log object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredLogEntry", into = "LogEntryTuple")]
pub struct LogEntry {
    /// The log artifact, which has a single part. Its epoch is at most `version`, and protects the object from garbage
    /// collection until the commit. It does not order the log.
    pub id: ArtifactId,
    /// The version that committed the entry.
    pub version: u64,
    /// Length of the leading section that query nodes keep in memory.
    pub index_length: u64,
    /// Length of the object.
    pub length: u64,
    /// Number of upserted rows.
    pub row_count: u32,
    /// Number of deleted ids, or 0 if it is unknown.
    pub delete_count: u32,
    /// Memory of the upserted rows once they are decoded, or 0 if it is unknown.
    pub row_bytes: u64,
    /// Memory of the patches on a query node.
    pub patch_bytes: u64,
    /// Wall-clock time of the commit.
    pub time_ms: u64,
}

impl LogEntry {
    /// Returns the size of the decoded index section. Each id adds a table slot, and a deleted one is also expanded.
    pub fn estimate_index_bytes(&self) -> u64 {
        self.index_length
            + 32 * u64::from(self.row_count)
            + 56 * u64::from(self.delete_count)
            + self.patch_bytes
    }
}

/// The stored fields in their order. It decodes from a tuple or from a map.
#[derive(Deserialize)]
struct StoredLogEntry {
    id: ArtifactId,
    index_length: u64,
    length: u64,
    row_count: u32,
    #[serde(default)]
    deletes: u32,
    #[serde(default)]
    row_bytes: u64,
    #[serde(default)]
    patch_bytes: u64,
    time_ms: u64,
    /// `version` minus the epoch of `id`, which takes one byte instead of up to nine.
    #[serde(default)]
    version_offset: u64,
}

type LogEntryTuple = (ArtifactId, u64, u64, u32, u32, u64, u64, u64, u64);

impl From<StoredLogEntry> for LogEntry {
    fn from(stored: StoredLogEntry) -> Self {
        Self {
            id: stored.id,
            version: get_epoch(stored.id).wrapping_add(stored.version_offset),
            index_length: stored.index_length,
            length: stored.length,
            row_count: stored.row_count,
            delete_count: stored.deletes,
            row_bytes: stored.row_bytes,
            patch_bytes: stored.patch_bytes,
            time_ms: stored.time_ms,
        }
    }
}

impl From<LogEntry> for LogEntryTuple {
    fn from(entry: LogEntry) -> Self {
        (
            entry.id,
            entry.index_length,
            entry.length,
            entry.row_count,
            entry.delete_count,
            entry.row_bytes,
            entry.patch_bytes,
            entry.time_ms,
            entry.version.wrapping_sub(get_epoch(entry.id)),
        )
    }
}

#[cfg(test)]
mod tests {
    use pagevec_storage::{seal, unseal};

    use super::*;
    use crate::make_artifact_id;

    #[test]
    fn the_version_is_stored_independently_of_the_epoch() {
        for version in [7, 8, 1 << 41] {
            let entry = LogEntry { id: make_artifact_id(7, 3), version, time_ms: 5, ..LogEntry::default() };
            assert_eq!(unseal("key", &seal("key", &entry)), Ok(entry));
        }
    }
}
