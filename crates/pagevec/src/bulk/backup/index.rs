//! The index of a backup, which lists the content of each namespace.
//!
//! The names of fields are the stored format: see `docs/internals/format.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pagevec_node::{
    BackupMark, BackupSnapshot, BackupStatus, LostSnapshot, NamespaceHistory, VersionMetadata,
};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::packs::Pack;
use crate::bulk::protocol::WireSchema;
use crate::output::eprint_line;

/// The positions of rows, by the name of their pack.
pub type RowSet = BTreeMap<String, RoaringBitmap>;

#[derive(Default, Serialize, Deserialize)]
pub struct BackupIndex {
    /// The last successful backup of each namespace, by name.
    pub namespaces: BTreeMap<String, NamespaceRecord>,
    /// The namespaces for which the command of this index has failed, by name.
    pub failures: BTreeMap<String, FailureRecord>,
    /// The ids of the imports that were committed, but not published, when the backup of their namespace began. One that
    /// exists only for such imports is not in `namespaces`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unpublished_imports: BTreeMap<String, Vec<u64>>,
}

#[derive(Serialize, Deserialize)]
pub struct FailureRecord {
    /// Wall-clock time of the failure.
    pub time_ms: u64,
    pub message: String,
    /// The packs that no version lists, and that the next command can reuse. Some may not exist.
    pub pending_packs: BTreeSet<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamespaceRecord {
    /// No pack has a row that was deleted up to its `purge_version`, unless a version of this record has it.
    #[serde(flatten)]
    pub history: NamespaceHistory,
    /// What the command has stored in the head after the export of `current`. Format 1 has none.
    #[serde(default)]
    pub mark: Option<BackupMark>,
    /// `current` has each write that was acknowledged before this wall-clock time. Format 1 has none.
    #[serde(default)]
    pub export_time_ms: Option<u64>,
    /// The version of `current`.
    pub version: u64,
    pub current: VersionRecord,
    /// Oldest first.
    pub snapshots: Vec<(BackupSnapshot, VersionRecord)>,
    pub packs: BTreeMap<String, Pack>,
}

/// All content of one version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionRecord {
    pub schema: WireSchema,
    pub metadata: VersionMetadata,
    pub rows: RowSet,
}

/// How a namespace of a cluster relates to its backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryRelation {
    /// It has the version of the backup, or a later one.
    Successor,
    /// It was deleted after that version.
    Deleted,
    /// It was deleted after that version, and created again.
    Recreated,
    /// The restore of a snapshot has undone that version.
    RolledBack,
    /// Nothing proves that it ever had that version.
    Diverged,
}

impl BackupIndex {
    /// Returns the names of the packs that a restore needs.
    pub fn list_committed_packs(&self) -> impl Iterator<Item = &String> {
        self.namespaces.values().flat_map(|record| record.packs.keys())
    }

    pub fn list_pending_packs(&self) -> impl Iterator<Item = &String> {
        self.failures.values().flat_map(|failure| &failure.pending_packs)
    }
}

impl NamespaceRecord {
    /// Returns the versions of the snapshots, and then the current one.
    pub fn list_versions(&self) -> impl Iterator<Item = &VersionRecord> {
        self.snapshots.iter().map(|(_, version)| version).chain([&self.current])
    }

    pub fn compare_history(&self, status: &BackupStatus) -> HistoryRelation {
        let has_same_origin = status.history.origin_time_ms == self.history.origin_time_ms;
        let is_ancestor = self.mark.map_or(has_same_origin, |mark| status.history.has_mark(mark))
            && status.version >= self.version
            && !status.history.skipped_versions.iter().any(|versions| versions.contains(&self.version));
        if !is_ancestor {
            HistoryRelation::Diverged
        } else if !status.is_readable {
            HistoryRelation::Deleted
        } else if status.created_at_ms != self.current.metadata.created_at_ms {
            HistoryRelation::Recreated
        } else if list_rolled_back_versions(status).any(|versions| versions.contains(&self.version)) {
            HistoryRelation::RolledBack
        } else {
            HistoryRelation::Successor
        }
    }

    /// Returns the content of a snapshot that the cluster has lost.
    pub fn find_lost_snapshot(&self, lost: &LostSnapshot) -> Option<&(BackupSnapshot, VersionRecord)> {
        self.snapshots.iter().find(|(snapshot, _)| is_same_snapshot(snapshot, lost))
    }

    /// Returns whether the packs of `self`, which is the predecessor of `next`, can have a purged row that `next` lacks.
    pub fn has_purged_rows(&self, next: &Self) -> bool {
        let purge_version = next.history.purge_version;
        // Format 1 has recorded a purge as done while an unpublished import kept its rows readable.
        let applied_version = self.mark.map_or(0, |_| self.history.purge_version);
        let has_released_purged_rows = |version: &VersionRecord| {
            version.metadata.erased_version.unwrap_or(0) < purge_version
                && next.list_versions().all(|other| other.rows != version.rows)
        };
        purge_version > applied_version || self.list_versions().any(has_released_purged_rows)
    }

    pub fn describe_content(&self) -> String {
        let row_count: u64 = self.current.rows.values().map(RoaringBitmap::len).sum();
        format!("{row_count} rows of version {} and {} snapshots", self.version, self.snapshots.len())
    }
}

/// Returns the versions that the restores of snapshots have undone.
pub fn list_rolled_back_versions(status: &BackupStatus) -> impl Iterator<Item = Range<u64>> {
    // The restore of a backup discards versions too, and then ends a range of skipped ones.
    let is_rollback = |discarded: &&Range<u64>| {
        status.history.skipped_versions.iter().all(|skipped| skipped.end != discarded.end)
    };
    status.discarded_versions.iter().filter(is_rollback).cloned()
}

pub fn is_same_snapshot(snapshot: &BackupSnapshot, lost: &LostSnapshot) -> bool {
    snapshot.name == lost.name && snapshot.original_version == lost.original_version
}

/// Prints an entry of [`BackupIndex::unpublished_imports`].
pub fn warn_of_unpublished_imports(name: &str, import_ids: &[u64], remedy: &str) {
    eprint_line!(
        "warning: {name}: the backup can lack the rows of the imports {import_ids:?}, which were committed but not \
         published when it began; {remedy}"
    );
}
