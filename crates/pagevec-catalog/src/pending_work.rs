//! The unfinished work of a head that `pagevec status` must see, also if the namespace does not exist.

use crate::Head;

/// What a head still waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PendingWork {
    /// A restore from a backup has begun.
    pub is_restoring: bool,
    /// The last purge is incomplete.
    pub is_purge_pending: bool,
    /// That purge waits for the end of a snapshot, an export or an import, or a bucket retains deleted objects.
    pub is_purge_blocked: bool,
    /// The garbage collection or the update of the record mirror fails.
    pub has_collection_failure: bool,
}

impl<S, I> Head<S, I> {
    /// Returns `None` if the head has no such work.
    pub fn get_pending_work(&self) -> Option<PendingWork> {
        let work = PendingWork {
            is_restoring: self.restore.is_some(),
            is_purge_pending: self.purge.is_pending(),
            is_purge_blocked: (self.purge.is_pending() && self.purge.is_blocked_by_versioning)
                || self.purge.proof.blocking_job_ids.iter().any(|&job_id| self.find_job(job_id).is_some()),
            has_collection_failure: self.collection_failure_ms.is_some(),
        };
        (work != PendingWork::default()).then_some(work)
    }
}
