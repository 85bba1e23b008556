//! Decodes this crate's objects of every stored format into the current types. See [`pagevec_catalog::upgrade`].

use pagevec_catalog::upgrade::UpgradeImports;
use pagevec_index::Filter;
use pagevec_storage::{StoreError, read_format_version, unseal};

use crate::later_writes::{LoggedFilter, StoredWriteSet};
use crate::state::{ImportState, JobKind};

impl UpgradeImports for ImportState {
    /// Format 1 stored no filters and no write sets, so any write after the commit of an import can have deleted some of
    /// its rows without a trace. Only the commits of that format lack `time_ms`.
    fn upgrade_imports<S>(head: &mut pagevec_catalog::Head<S, Self>, format_version: u32) {
        if format_version > 6 {
            return;
        }
        let last_write_version = find_last_possible_write(head);
        for job in &mut head.jobs {
            if let JobKind::Import(Self { commit: Some(commit), .. }) = &mut job.kind {
                commit.has_unrecorded_writes = commit.time_ms == 0 && commit.version < last_write_version;
            }
        }
    }
}

/// Returns the newest version that `head` does not attribute to a job or to a publication, or 0.
fn find_last_possible_write<S>(head: &pagevec_catalog::Head<S, ImportState>) -> u64 {
    let mut control_versions =
        Vec::from_iter(head.publications.iter().map(|publication| publication.version));
    for job in &head.jobs {
        control_versions.push(job.id);
        if let JobKind::Import(import) = &job.kind {
            control_versions.extend(import.commit.map(|commit| commit.version));
        }
    }
    (1..=head.version).rfind(|version| !control_versions.contains(version)).unwrap_or(0)
}

/// Format 2 stored the matches of a delete filter like deletes by id.
fn has_unmarked_matches(bytes: &[u8]) -> bool {
    read_format_version(bytes) == Some(2)
}

/// Decodes the delete filter at the end of a log object.
pub(crate) fn decode_logged_filter(context: &str, bytes: &[u8]) -> Result<LoggedFilter, StoreError> {
    let filter: Filter = unseal(context, bytes)?;
    Ok(LoggedFilter { filter, has_unmarked_matches: has_unmarked_matches(bytes) })
}

pub(crate) fn decode_write_set(key: &str, bytes: &[u8]) -> Result<StoredWriteSet, StoreError> {
    let mut stored: StoredWriteSet = unseal(key, bytes)?;
    let writes = &mut stored.writes;
    if has_unmarked_matches(bytes) {
        writes.is_ambiguous = !writes.delete_filters.is_empty() && !writes.ids.is_empty();
    }
    Ok(stored)
}

#[cfg(test)]
mod tests {
    use pagevec_catalog::Job;
    use pagevec_storage::{seal, seal_body};

    use super::*;
    use crate::later_writes::WriteSet;
    use crate::state::{Head, ImportCommit, find_import_commit};

    #[test]
    fn only_a_commit_of_format_1_that_a_possible_write_follows_has_unrecorded_writes() {
        // The maintenance job accounts for version 6.
        for (time_ms, version, format_version, expected) in
            [(0, 6, 1, false), (0, 7, 1, true), (0, 7, 6, true), (0, 7, 7, false), (1000, 7, 6, false)]
        {
            let commit = Some(ImportCommit { version: 5, time_ms, ..ImportCommit::default() });
            let import = JobKind::Import(ImportState { commit, ..ImportState::default() });
            let jobs = [(2, import), (6, JobKind::Maintenance { leader_id: 1 })].map(|(id, kind)| Job {
                id,
                expires_at_ms: None,
                kind,
            });
            let mut head = Head { version, jobs: jobs.into(), ..Head::default() };
            ImportState::upgrade_imports(&mut head, format_version);
            let actual = find_import_commit(&head, 2).unwrap().has_unrecorded_writes;
            assert_eq!(actual, expected, "time_ms {time_ms}, version {version}, format {format_version}");
        }
    }

    #[test]
    fn only_a_write_set_of_format_2_with_ids_and_filters_is_ambiguous() {
        for (format_version, id_count, filter_count, expected) in
            [(2, 1, 1, true), (2, 0, 1, false), (2, 1, 0, false), (3, 1, 1, false)]
        {
            let writes = WriteSet {
                ids: vec![1.into(); id_count],
                delete_filters: vec![Filter::And(Vec::new()); filter_count],
                ..WriteSet::default()
            };
            let sealed = seal("key", &StoredWriteSet { previous_version: None, writes });
            let stored = decode_write_set("key", &seal_body("key", format_version, &sealed[16..])).unwrap();
            assert_eq!(stored.writes.is_ambiguous, expected);
        }
    }
}
