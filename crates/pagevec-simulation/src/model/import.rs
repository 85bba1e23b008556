//! The serial order of writes and imports. An import takes the position of its commit once it is published.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pagevec_serving::state::{Head, find_import};

use super::Model;
use crate::table::Table;
use crate::write::{Effects, Write};

/// The rows of an import that is not published yet.
#[derive(Default)]
pub struct PendingImport {
    rows: Table,
    has_repeated_ids: bool,
}

impl PendingImport {
    /// Adds a part, whose rows replace those of earlier parts.
    pub fn extend(&mut self, part: Table) {
        for (id, row) in part {
            self.has_repeated_ids |= self.rows.insert(id, row.clone()).is_some_and(|earlier| earlier != row);
        }
    }
}

impl Model {
    /// If the import `job_id` of `head` is a copy, returns the rows of the version that it has pinned in its source.
    pub fn find_copied_rows(&self, head: &Head, job_id: u64) -> Option<Arc<Table>> {
        let copy = find_import(head, job_id).ok()?.copy.as_ref()?;
        Some(self.namespaces[&copy.source].get_version(copy.export_id - 1).table)
    }
}

/// The operations since the creation of a namespace, by version, each with its effects on the visible rows.
#[derive(Default)]
pub struct SerialHistory(BTreeMap<u64, Vec<(Write, Effects)>>);

impl SerialHistory {
    pub fn append_write(&mut self, version: u64, write: Write, effects: Effects) {
        self.0.entry(version).or_default().push((write, effects));
    }

    /// Adds the rows of a restore or an import.
    pub fn append_upserts(&mut self, version: u64, upserts: Table) {
        let effects = Effects { upserted_ids: upserts.keys().copied().collect(), ..Effects::default() };
        self.append_write(version, Write { upserts, ..Write::default() }, effects);
    }

    /// Inserts `import` as one upsert at `commit_version`. Returns the rows after executing the whole history
    /// again, and the events of that execution. The log starts at `first_logged_version`.
    pub fn insert_import(
        &mut self,
        import: PendingImport,
        commit_version: u64,
        first_logged_version: u64,
    ) -> (Table, BTreeSet<String>) {
        self.append_upserts(commit_version, import.rows.clone());
        let mut events =
            BTreeSet::from_iter(import.has_repeated_ids.then(|| "import with repeated ids".into()));
        let is_imported =
            |table: &Table, id| import.rows.get(id).is_some_and(|row| table.get(id) == Some(row));
        let mut table = Table::new();
        for (&version, writes) in &self.0 {
            let state = if version >= first_logged_version { "a logged" } else { "an indexed" };
            for (write, reported) in writes {
                let imported_ids: Vec<_> = import.rows.keys().filter(|id| is_imported(&table, *id)).collect();
                let effects = write.apply(&mut table);
                assert_eq!(
                    effects.get_targets(),
                    reported.get_targets(),
                    "an import changes the result of version {version}"
                );
                for id in imported_ids {
                    if effects.matched_ids.contains(id) {
                        events.insert("import superseded by a delete filter".into());
                    }
                    if !is_imported(&table, id) {
                        events.insert(format!("import superseded by {state} write"));
                    } else if reported.matched_ids.contains(id) {
                        events.insert(format!("imported row replaces a match of {state} delete filter"));
                    }
                }
            }
        }
        (table, events)
    }
}
