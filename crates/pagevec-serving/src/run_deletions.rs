//! The deleted rows in the runs of a namespace, for monitoring. It needs no loaded version.

use std::sync::Arc;

use pagevec_catalog::{ArtifactId, Layout};
use pagevec_error::Result;
use parking_lot::Mutex;

use crate::namespace::Namespace;
use crate::state::{Head, Manifest};
use crate::versions::VersionCache;

/// The deleted and overwritten rows that the runs of one manifest hold.
#[derive(Clone, Copy, Default)]
pub struct RunDeletions {
    pub row_count: u64,
    /// Wall-clock time of the oldest deletion.
    pub oldest_time_ms: Option<u64>,
}

#[derive(Default)]
struct CacheEntry {
    /// The result for the manifest that was seen last, and its id.
    deletions: Mutex<Option<(ArtifactId, RunDeletions)>>,
    /// Held during a background read of a manifest.
    read_lock: Arc<tokio::sync::Mutex<()>>,
}

impl RunDeletions {
    /// Counts the deletions of `manifest`, which is that of `head`, and caches the result.
    pub(crate) fn record_manifest(namespace: &Namespace, head: &Head, manifest: &Manifest) -> Self {
        let delete_sets = manifest
            .runs
            .iter()
            .filter(|run| run.deletes.get_count() > 0 || !run.overlay.is_empty())
            .map(|run| &run.deletes);
        // The layouts are compacted separately, so either can hold a row that the other has dropped.
        let count_deleted_rows =
            |layout: Layout| layout.filter_runs(&manifest.runs).map(|run| run.deletes.get_count()).sum();
        let deletions = Self {
            row_count: Layout::ALL.map(count_deleted_rows).into_iter().max().unwrap_or(0),
            oldest_time_ms: delete_sets.filter_map(|set| set.get_oldest_ms()).min(),
        };
        *namespace.get_state::<CacheEntry>().deletions.lock() =
            head.get_manifest_id().map(|id| (id, deletions));
        deletions
    }
}

impl VersionCache {
    fn find_run_deletions(&self, namespace: &Namespace, head: &Head) -> Option<RunDeletions> {
        let Some(manifest_id) = head.get_manifest_id() else { return Some(RunDeletions::default()) };
        let cached = *namespace.get_state::<CacheEntry>().deletions.lock();
        cached.filter(|(id, _)| *id == manifest_id).map(|(_, deletions)| deletions).or_else(|| {
            let snapshot = self.get_loaded_version(namespace)?;
            (snapshot.index.manifest_id == Some(manifest_id))
                .then(|| RunDeletions::record_manifest(namespace, head, &snapshot.index.manifest))
        })
    }

    /// Returns the deletions in the runs of `head`. It reads their manifest unless this node has seen it.
    pub async fn read_run_deletions(&self, namespace: &Namespace, head: &Head) -> Result<RunDeletions> {
        if let Some(deletions) = self.find_run_deletions(namespace, head) {
            return Ok(deletions);
        }
        let manifest = self.read_manifest(&namespace.name, head.get_manifest_id()).await?;
        Ok(RunDeletions::record_manifest(namespace, head, &manifest))
    }

    /// Like [`Self::read_run_deletions`], but reads in the background. Meanwhile it returns the result for the manifest
    /// that was seen last, if any.
    pub fn poll_run_deletions(&self, namespace: &Arc<Namespace>, head: &Arc<Head>) -> Option<RunDeletions> {
        if let Some(deletions) = self.find_run_deletions(namespace, head) {
            return Some(deletions);
        }
        let entry = namespace.get_state::<CacheEntry>();
        if let Ok(guard) = entry.read_lock.clone().try_lock_owned() {
            let (cache, namespace, head) = (self.clone(), namespace.clone(), head.clone());
            self.cluster.spawn(async move {
                let _guard = guard;
                if let Err(error) = cache.read_run_deletions(&namespace, &head).await {
                    tracing::debug!(%error, namespace = &*namespace.name, "cannot count the unerased rows");
                }
            });
        }
        entry.deletions.lock().map(|(_, deletions)| deletions)
    }
}
