//! The imports of formats 1 to 6, which stored no receipts.

use crate::head::HISTORY_LENGTH;
use crate::{Head, JobKind, PublicationKind};

/// Gives `head` the receipt that matches any content, unless it shows that no import was committed.
pub(super) fn add_wildcard_receipt<S, I>(head: &mut Head<S, I>) {
    // Only the commit removes the expiry of an import.
    let has_committed_import =
        head.jobs.iter().any(|job| matches!(job.kind, JobKind::Import(_)) && job.expires_at_ms.is_none());
    // Deletes may have followed the commit of a cancelled import. They end with the namespace.
    let has_recorded_commit = head.schema.is_some() && !head.import_commits.is_empty();
    // A deletion clears `finished_imports`, and a restore of its snapshot brings back only the rows.
    let may_be_restored = head.deleted_at_ms.is_some()
        && (head.publications.len() >= HISTORY_LENGTH
            || head.publications.iter().any(|publication| publication.kind == PublicationKind::Restore));
    if has_committed_import || has_recorded_commit || may_be_restored || !head.finished_imports.is_empty() {
        head.import_receipts.wildcard_version = Some(head.version);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancelled_import_gets_a_wildcard_receipt_unless_it_has_removed_the_namespace() {
        for (schema, expected_version) in [(Some(()), Some(5)), (None, None)] {
            let mut head = Head::<(), ()> { version: 5, schema, ..Head::default() };
            head.record_import_commit(2, 1, true);
            add_wildcard_receipt(&mut head);
            assert_eq!(head.import_receipts.wildcard_version, expected_version);
        }
    }
}
