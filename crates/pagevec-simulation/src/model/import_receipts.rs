//! Checks that no import repeats a part after a write or another import, unless its client has confirmed that.
//!
//! The model compares the ids and vectors that clients have sent, and reads no stored receipt.

use std::collections::{BTreeMap, BTreeSet};

use pagevec_serving::state::{Head, list_committed_imports};

use super::NamespaceModel;
use crate::table::Table;

/// Job ids by the version of their commit.
type Commits = BTreeMap<u64, u64>;

#[derive(Default)]
pub struct ImportReceiptModel {
    /// The parts that clients have sent, by job id and part index.
    pub parts: BTreeMap<u64, BTreeMap<u32, Table>>,
    /// The values of `reimport_after` that clients have sent, by job id.
    pub confirmations: BTreeMap<u64, BTreeSet<u64>>,
    /// The commits that each version must have receipts for.
    commits_by_version: BTreeMap<u64, Commits>,
}

impl ImportReceiptModel {
    fn list_parts(&self, job_id: u64) -> impl Iterator<Item = &Table> {
        self.parts.get(&job_id).into_iter().flat_map(BTreeMap::values).filter(|part| !part.is_empty())
    }

    fn has_part(&self, job_id: u64, part: &Table) -> bool {
        self.list_parts(job_id).any(|other| {
            other.keys().eq(part.keys()) && other.iter().all(|(id, row)| row.vector == part[id].vector)
        })
    }

    /// Returns whether any other import has had a part of `job_id`.
    pub fn shares_part(&self, job_id: u64) -> bool {
        let mut other_ids = self.parts.keys().filter(|other_id| **other_id != job_id);
        other_ids.any(|&other_id| self.list_parts(job_id).any(|part| self.has_part(other_id, part)))
    }
}

impl NamespaceModel {
    /// Checks the import that `head`, the successor of the current head, commits. Returns the event of a repetition.
    pub(super) fn check_import_commit(
        &mut self,
        name: &str,
        head: &Head,
        restored_version: Option<u64>,
    ) -> Option<&'static str> {
        let model = &mut self.import_receipts;
        let base_version = restored_version.unwrap_or(self.head.version);
        let base_commits = model.commits_by_version.get(&base_version).filter(|_| head.schema.is_some());
        let mut commits = base_commits.cloned().unwrap_or_default();
        let mut event = None;
        if let Some((job_id, _)) =
            list_committed_imports(head).find(|(_, commit)| commit.version == head.version)
        {
            let find_version = |part| {
                commits
                    .iter()
                    .rfind(|(_, other_id)| model.has_part(**other_id, part))
                    .map(|(version, _)| *version)
            };
            let versions = BTreeSet::from_iter(model.list_parts(job_id).filter_map(find_version));
            if let Some((oldest_version, latest_version)) = versions.first().zip(versions.last()) {
                // After a restore, the confirmation can be the version of that restore instead.
                let confirmed_version =
                    (*latest_version).max(head.import_receipts.min_confirmation_version.unwrap_or(0));
                let write_version = self.committed_writes.last().map(|(version, ..)| version);
                let needs_confirmation = write_version.max(commits.keys().next_back()) > Some(oldest_version);
                assert!(
                    !needs_confirmation
                        || model
                            .confirmations
                            .get(&job_id)
                            .is_some_and(|sent| sent.contains(&confirmed_version)),
                    "import {job_id} of {name} repeats the commit of version {latest_version} without a confirmation"
                );
                event = Some(if needs_confirmation {
                    "confirmed reimport"
                } else {
                    "reimport without a later write"
                });
            }
            commits.insert(head.version, job_id);
        }
        model.commits_by_version.insert(head.version, commits);
        event
    }
}
