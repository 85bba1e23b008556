//! The imports of formats 1 to 6, which stored no receipts.

use crate::head::HISTORY_LENGTH;
use crate::{Head, JobKind, PublicationKind};

/// Gives `head` the receipt that matches any content, unless it shows that no import was committed.
pub(super) fn add_wildcard_receipt<S, I>(head: &mut Head<S, I>) {
    // Only the commit removes the expiry of an import.
    let has_committed_import =
        head.jobs.iter().any(|job| matches!(job.kind, JobKind::Import(_)) && job.expires_at_ms.is_none());
    // A deletion clears `finished_imports`, and a restore of its snapshot brings back only the rows.
    let may_be_restored = head.deleted_at_ms.is_some()
        && (head.publications.len() >= HISTORY_LENGTH
            || head.publications.iter().any(|publication| publication.kind == PublicationKind::Restore));
    if has_committed_import || may_be_restored || !head.finished_imports.is_empty() {
        head.import_receipts.wildcard_version = Some(head.version);
    }
}
