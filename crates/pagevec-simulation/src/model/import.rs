//! An import that is not published yet. It is ordered at its commit, so later writes win over it.

use std::collections::BTreeSet;

use crate::table::{Table, Write};

#[derive(Default)]
pub struct PendingImport {
    rows: Table,
    /// Ids whose imported rows replace the current ones, and match a later delete filter.
    deleted_ids: BTreeSet<u64>,
    has_repeated_ids: bool,
    /// The versions of the writes that superseded an imported row.
    superseding_versions: Vec<u64>,
}

impl PendingImport {
    /// Adds a part, whose rows replace those of earlier parts.
    pub fn extend(&mut self, part: Table) {
        for (id, row) in part {
            self.has_repeated_ids |= self.rows.insert(id, row.clone()).is_some_and(|earlier| earlier != row);
        }
    }

    /// Applies a `write` that follows the commit, and that upserted or deleted `affected_ids` at `version`.
    pub fn apply_later_write(&mut self, version: u64, write: &Write, affected_ids: &[u64]) {
        let row_count = self.rows.len();
        let matches = self.rows.extract_if(.., |_, row| Some(row.group) == write.deleted_group);
        self.deleted_ids.extend(matches.map(|(id, _)| id));
        for id in affected_ids {
            self.rows.remove(id);
            self.deleted_ids.remove(id);
        }
        if self.rows.len() < row_count {
            self.superseding_versions.push(version);
        }
    }

    /// Applies the import to `table`, and returns its events. The log starts at `first_logged_version`.
    pub fn publish(self, table: &mut Table, first_logged_version: u64) -> impl Iterator<Item = &'static str> {
        table.retain(|id, _| !self.deleted_ids.contains(id));
        table.extend(self.rows);
        let is_logged = |version: &u64| *version >= first_logged_version;
        let events = [
            self.has_repeated_ids.then_some("import with repeated ids"),
            (!self.deleted_ids.is_empty()).then_some("import superseded by a delete filter"),
            (!self.superseding_versions.iter().all(is_logged))
                .then_some("import superseded by an indexed write"),
            self.superseding_versions.iter().any(is_logged).then_some("import superseded by a logged write"),
        ];
        events.into_iter().flatten()
    }
}
