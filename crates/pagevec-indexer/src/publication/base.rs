//! A published version, as the starting point of a job's change.

use std::sync::{Arc, OnceLock};

use pagevec_catalog::ArtifactId;
use pagevec_serving::IndexVersion;

use crate::validation::ValidationSet;

/// A published version, and what the leader has recorded up to its index.
#[derive(Clone)]
pub struct Base {
    pub snapshot: Arc<IndexVersion>,
    pub pin: Arc<VersionPin>,
    pub validation_set: Arc<ValidationSet>,
    pub cursor: Arc<HistoryCursor>,
    /// The rows that publications have deleted from the inputs of the job: see `RunLocks::get_late_deletes`.
    pub late_delete_count: usize,
}

/// Garbage collection retains the artifacts of the version until this is dropped.
pub struct VersionPin(pub Arc<IndexVersion>);

impl VersionPin {
    pub fn list_artifact_ids(&self) -> impl Iterator<Item = ArtifactId> {
        self.0.head.list_artifact_ids().chain(self.0.index.manifest.list_artifact_ids())
    }
}

/// A position among the publications of a term. It keeps the hashes of the ids that later ones delete.
#[derive(Default)]
pub struct HistoryCursor {
    /// An import does not list all rows that it replaces, so ids that were found under another count may be stale.
    pub import_count: u32,
    next: OnceLock<(Vec<u64>, Arc<Self>)>,
}

impl HistoryCursor {
    /// Records the next publication, and returns the position after it.
    pub fn append_publication(&self, deleted_hashes: Vec<u64>, is_import: bool) -> Arc<Self> {
        let next =
            Arc::new(Self { import_count: self.import_count + u32::from(is_import), next: OnceLock::new() });
        assert!(self.next.set((deleted_hashes, next.clone())).is_ok(), "two publications follow one index");
        next
    }

    /// Returns the hashes of the ids that were deleted or overwritten between this position and `end`.
    pub fn list_deleted_hashes(&self, end: &Self) -> Vec<u64> {
        let (mut cursor, mut hashes) = (self, Vec::new());
        while !std::ptr::eq(cursor, end)
            && let Some((deleted_hashes, next)) = cursor.next.get()
        {
            hashes.extend(deleted_hashes);
            cursor = next;
        }
        hashes
    }
}

impl Drop for HistoryCursor {
    /// Avoids one stack frame per publication.
    fn drop(&mut self) {
        while let Some(mut next) = self.next.take().and_then(|(_, next)| Arc::into_inner(next)) {
            self.next = std::mem::take(&mut next.next);
        }
    }
}
