//! The imports that formats 1 to 3 have published. Their resume keys are lost, so only a conflict with one of their rows
//! reveals a repetition.

use crate::head::HISTORY_LENGTH;
use crate::{Head, PublicationKind};

impl<S, I> Head<S, I> {
    /// Returns a wall-clock time at or after each publication of an import by formats 1 to 3, which discarded its resume
    /// key, or 0 without one.
    pub fn find_unidentified_import_ms(&self) -> u64 {
        self.unidentified_import_ms.unwrap_or_else(|| {
            let is_identified = |job_id| {
                self.import_commits.iter().any(|(id, ..)| *id == job_id)
                    || self.unacknowledged_imports.iter().any(|import| import.id == job_id)
            };
            let Some((_, version)) = self.finished_imports.iter().rfind(|(id, _)| !is_identified(*id)) else {
                return 0;
            };
            let publication = self.publications.iter().find(|publication| publication.version >= *version);
            publication.map_or(self.updated_at_ms, |publication| publication.time_ms)
        })
    }

    /// Returns false only if each of those imports has an id that still has a row.
    pub fn may_have_deleted_import(&self) -> bool {
        self.bound_unidentified_rows(self.version) == Some(0)
    }

    /// Accounts for a publication that flushes the log up to `flushed_version`, before it is applied. An import that
    /// `replaces_rows` can remove their ids, because it omits the rows that a later filter matches.
    pub fn record_unidentified_deletes(&mut self, flushed_version: u64, replaces_rows: bool) {
        self.unidentified_row_count =
            self.bound_unidentified_rows(flushed_version).map(|count| if replaces_rows { 0 } else { count });
    }

    /// Returns `unidentified_row_count` after the log entries up to `version`, or `None` without such an import.
    fn bound_unidentified_rows(&self, version: u64) -> Option<u64> {
        let import_ms = Some(self.find_unidentified_import_ms()).filter(|time_ms| *time_ms > 0)?;
        let indexed_count =
            self.unidentified_row_count.unwrap_or_else(|| self.bound_published_rows(import_ms));
        let entries = self.log.iter().filter(|entry| entry.version <= version);
        Some(entries.fold(indexed_count, |count, entry| match (entry.delete_count, entry.row_bytes) {
            // Formats 1 and 2 record neither.
            (0, 0) if entry.patch_bytes == 0 => 0,
            (delete_count, _) => count.saturating_sub(delete_count.into()),
        }))
    }

    /// Derives `unidentified_row_count` from the publications of earlier releases, which have only net row counts.
    fn bound_published_rows(&self, import_ms: u64) -> u64 {
        if self.publications.len() >= HISTORY_LENGTH {
            return 0;
        }
        let first_logged_version = self.log.first().map_or(u64::MAX, |entry| entry.version);
        let (mut added_counts, mut previous_count, mut flush_version) = (Vec::new(), 0, 0);
        for publication in &self.publications {
            let may_delete_rows = match publication.kind {
                PublicationKind::Flush | PublicationKind::Restore => {
                    flush_version = publication.version;
                    true
                }
                // A filter that followed its commit is in the log, or was flushed while its job was open.
                PublicationKind::Import => {
                    first_logged_version <= publication.version
                        || (self.finished_imports.iter()).any(|&(job_id, version)| {
                            version == publication.version && job_id < flush_version
                        })
                }
                _ => false,
            };
            if may_delete_rows && !added_counts.is_empty() {
                return 0;
            }
            if publication.kind == PublicationKind::Import && publication.time_ms <= import_ms {
                added_counts.push(publication.row_count.saturating_sub(previous_count));
            }
            previous_count = publication.row_count;
        }
        added_counts.into_iter().min().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use PublicationKind::{Compaction, Flush, Import};

    use super::*;
    use crate::{LogEntry, Publication, make_artifact_id};

    /// Returns a head of an earlier release with these kinds and row counts of publications.
    fn create_head(publications: &[(PublicationKind, u64)]) -> Head<(), ()> {
        let mut head = Head::default();
        for &(kind, row_count) in publications {
            publish_index(&mut head, kind, row_count);
            head.unidentified_import_ms = None;
        }
        head
    }

    fn publish_index(head: &mut Head<(), ()>, kind: PublicationKind, row_count: u64) {
        head.version += 1;
        let version = head.version;
        let publication = Publication {
            version,
            time_ms: version,
            kind,
            recall: None,
            probe_count: 0,
            effort: 0,
            run_count: 1,
            row_count,
            mean_query_recall: None,
            perturbed_query_recall: None,
            exclusion_query_recall: None,
            max_extra_effort: 0,
            alarm: None,
        };
        head.record_publication(publication, (kind == Import).then_some(version));
    }

    fn append_entry(head: &mut Head<(), ()>, delete_count: u32, row_bytes: u64) {
        head.version += 1;
        let id = make_artifact_id(head.version, 0);
        head.log.push(LogEntry { id, version: head.version, delete_count, row_bytes, ..LogEntry::default() });
    }

    #[test]
    fn net_row_counts_do_not_prove_that_an_imported_row_remains() {
        let truncated_history =
            [&[(Import, 5), (Flush, 0)][..], &[(Compaction, 0); 63], &[(Import, 5)]].concat();
        for (publications, expected) in [
            (&[(Flush, 5), (Flush, 0)][..], false),
            (&[(Flush, 1), (Import, 5), (Compaction, 5), (Import, 9)], false),
            (&[(Flush, 1), (Import, 1)], true),
            (&[(Import, 5), (Flush, 5)], true),
            (&truncated_history, true),
        ] {
            assert_eq!(create_head(publications).may_have_deleted_import(), expected, "{publications:?}");
        }
    }

    #[test]
    fn a_later_import_that_was_open_during_a_flush_can_remove_the_rows() {
        let mut head = create_head(&[(Flush, 0), (Import, 5), (Import, 6)]);
        head.unidentified_import_ms = Some(2);
        assert!(!head.may_have_deleted_import());
        head.finished_imports[1].0 = 0;
        assert!(head.may_have_deleted_import());
    }

    #[test]
    fn a_log_entry_of_format_2_can_delete_any_number_of_rows() {
        let mut head = create_head(&[(Import, 5)]);
        append_entry(&mut head, 0, 100);
        assert!(!head.may_have_deleted_import());
        append_entry(&mut head, 0, 0);
        assert!(head.may_have_deleted_import());
    }

    #[test]
    fn deletes_are_counted_across_any_number_of_flushes() {
        let mut head = create_head(&[(Import, 100)]);
        for _ in 0..100 {
            assert!(!head.may_have_deleted_import());
            append_entry(&mut head, 1, 100);
            head.record_unidentified_deletes(head.version, false);
            head.log.clear();
            publish_index(&mut head, Flush, 100);
        }
        assert!(head.may_have_deleted_import());
    }
}
