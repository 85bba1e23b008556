//! What tells whether a head continues the history of a backup. See `journal/backup-histories.md`.
//!
//! The names of fields are the stored format of a backup: see `docs/internals/format.md`.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{HISTORY_FEATURE, Head, LostSnapshot};

/// Bounds the size of the head.
pub const MAX_BACKUP_MARK_COUNT: usize = 128;

/// The id of a backup's destination, and the generation of its command.
pub type BackupMark = (u64, u64);

/// The fields of a head that a backup records, and that its restore sets again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NamespaceHistory {
    /// See [`Head::get_origin_time_ms`].
    pub origin_time_ms: u64,
    /// See [`Head::skipped_versions`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped_versions: Vec<Range<u64>>,
    /// See [`Head::backup_marks`].
    #[serde(default)]
    pub backup_marks: Vec<BackupMark>,
    /// See [`Head::lost_snapshots`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_snapshots: Vec<LostSnapshot>,
    /// The version of the last purge, or 0.
    #[serde(rename = "purged_version")]
    pub purge_version: u64,
}

impl NamespaceHistory {
    /// Returns whether the history includes the swap that has stored `mark`. A later generation stores its mark only
    /// after this test, so that one is a proof too.
    pub fn has_mark(&self, (destination_id, generation): BackupMark) -> bool {
        self.backup_marks
            .iter()
            .any(|&(id, last_generation)| id == destination_id && last_generation >= generation)
    }
}

impl<S, I> Head<S, I> {
    /// Returns what a backup of this version records.
    pub fn get_history(&self) -> NamespaceHistory {
        NamespaceHistory {
            origin_time_ms: self.get_origin_time_ms(),
            skipped_versions: self.skipped_versions.clone(),
            backup_marks: self.backup_marks.clone(),
            lost_snapshots: self.lost_snapshots.clone(),
            purge_version: self.purge.requested_version,
        }
    }

    /// Makes this version the successor of `backup_version`, which had `history`.
    pub fn restore_history(&mut self, history: &NamespaceHistory, backup_version: u64) {
        self.features.writer.insert(HISTORY_FEATURE.to_owned());
        self.origin_time_ms = Some(history.origin_time_ms);
        self.skipped_versions = history.skipped_versions.clone();
        self.skipped_versions.push(backup_version + 1..self.version);
        self.backup_marks.clear();
        history.backup_marks.iter().for_each(|&mark| self.record_backup_mark(mark));
        self.lost_snapshots = history.lost_snapshots.clone();
        // The rows that were deleted after `backup_version` exist again.
        let purge_version = history.purge_version.min(backup_version);
        if purge_version > self.purge.requested_version {
            self.purge.record_request(purge_version);
        }
    }

    /// Stores `mark`, unless its destination has a later one. Drops the least recent destination at the limit.
    pub fn record_backup_mark(&mut self, (destination_id, generation): BackupMark) {
        self.features.writer.insert(HISTORY_FEATURE.to_owned());
        let earlier_marks = self.backup_marks.extract_if(.., |(id, _)| *id == destination_id);
        let generation = earlier_marks.map(|(_, generation)| generation).fold(generation, u64::max);
        self.backup_marks.push((destination_id, generation));
        self.backup_marks.drain(..self.backup_marks.len().saturating_sub(MAX_BACKUP_MARK_COUNT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delayed_mark_lowers_no_generation_and_only_the_least_recent_destination_is_dropped() {
        let mut head = Head::<(), ()>::default();
        for mark in
            [(0, 5), (1, 1), (0, 4)].into_iter().chain((2..=MAX_BACKUP_MARK_COUNT as u64).map(|id| (id, 1)))
        {
            head.record_backup_mark(mark);
        }
        let marks = [(0, 4), (0, 5), (0, 6), (1, 1), (2, 1)];
        assert_eq!(marks.map(|mark| head.get_history().has_mark(mark)), [true, true, false, false, true]);
    }
}
