//! Garbage collection.
//!
//! An artifact is garbage when one head proves that no later version can reference it. That proof
//! never expires, so a collector may be paused, duplicated or stale without deleting live data. The
//! grace period only spares running readers a restart.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{TryStreamExt, stream};
use pagevec_storage::{Priority, Store, StoreError};
use rustc_hash::FxHashSet;
use tokio::time::Instant;

use crate::keys::{list_artifact_directories, parse_artifact_id};
use crate::{ArtifactId, Head, JobKind, Manifest, get_epoch};

/// Lists the keys of those artifacts of `namespace` whose id is at least `first_id` and that `is_selected`
/// accepts. Also returns the number of objects that it rejected.
pub async fn list_artifacts(
    store: &Store,
    namespace: &str,
    first_id: ArtifactId,
    is_selected: impl Fn(ArtifactId) -> bool,
) -> Result<(BTreeMap<ArtifactId, Vec<String>>, usize), StoreError> {
    let listings = list_artifact_directories(namespace).map(|directory| {
        let start_after = format!("{directory}/{first_id:032x}");
        Box::pin(store.list_pages(directory.into(), Some(start_after), None, Priority::Background))
    });
    let mut pages = stream::select_all(listings);
    let (mut artifacts, mut rejected_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
    while let Some(page) = pages.try_next().await? {
        for entry in page {
            match parse_artifact_id(&entry.key) {
                Some(id) if is_selected(id) => artifacts.entry(id).or_default().push(entry.key),
                _ => rejected_count += 1,
            }
        }
    }
    Ok((artifacts, rejected_count))
}

/// The artifacts that one version references or that a later version may still reference.
pub struct Retained {
    version: u64,
    referenced_ids: FxHashSet<ArtifactId>,
    job_ids: Vec<u64>,
    newest_export_id: Option<u64>,
}

impl Retained {
    /// Derives the set from `head` and its `manifest`. The artifacts of `own_job_id` are not protected
    /// as a whole, because the caller runs that job and knows which of them it may still publish.
    pub fn new<S, I, R>(head: &Head<S, I>, manifest: &Manifest<R>, own_job_id: Option<u64>) -> Self {
        let index_ids = head.index.iter().flat_map(|index| [index.manifest_id, index.probes_id]);
        let log_ids = head.log.iter().map(|entry| entry.id);
        let exports = head.jobs.iter().filter(|job| matches!(job.kind, JobKind::Export));
        Self {
            version: head.version,
            referenced_ids: index_ids.chain(log_ids).chain(manifest.list_artifact_ids()).collect(),
            job_ids: head.jobs.iter().map(|job| job.id).filter(|&id| Some(id) != own_job_id).collect(),
            newest_export_id: exports.map(|job| job.id).max(),
        }
    }

    /// Returns whether `id` must be kept.
    pub fn contains(&self, id: ArtifactId) -> bool {
        let epoch = get_epoch(id);
        epoch > self.version
            || self.referenced_ids.contains(&id)
            || self.job_ids.contains(&epoch)
            || self.newest_export_id.is_some_and(|export_id| epoch <= export_id)
    }
}

/// The result of one collection pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Collection {
    /// Number of objects deleted.
    pub deleted_count: usize,
    /// Number of objects kept.
    pub kept_count: usize,
    /// Whether garbage remains whose grace period has not ended.
    pub has_waiting_garbage: bool,
    /// Whether an uploaded log object can still be committed. Any swap decides that.
    pub has_undecided_log: bool,
}

/// Deletes garbage once a grace period has passed since a pass first found it.
#[derive(Default)]
pub struct Collector {
    retired_at: BTreeMap<ArtifactId, Instant>,
}

impl Collector {
    /// Deletes the artifacts of `namespace` whose `grace` has ended, unless `retained` contains them or they are
    /// in progress. It lists every object, and holds only the keys of garbage in memory.
    pub async fn collect(
        &mut self,
        store: &Store,
        namespace: &str,
        retained: &Retained,
        is_in_progress: impl Fn(ArtifactId) -> bool,
        grace: Duration,
    ) -> Result<Collection, StoreError> {
        let is_undecided = |id| get_epoch(id) > retained.version;
        let is_selected = |id| is_undecided(id) || !(retained.contains(id) || is_in_progress(id));
        let (artifacts, kept_count) = list_artifacts(store, namespace, 0, is_selected).await?;
        let now = Instant::now();
        let mut collection = Collection { kept_count, ..Collection::default() };
        let mut waiting = BTreeMap::new();
        let mut keys = Vec::new();
        for (id, artifact_keys) in artifacts {
            if is_undecided(id) {
                collection.has_undecided_log = true;
            } else {
                let retired_at = self.retired_at.get(&id).copied().unwrap_or(now);
                if now >= retired_at + grace {
                    keys.extend(artifact_keys);
                    continue;
                }
                waiting.insert(id, retired_at);
            }
            collection.kept_count += artifact_keys.len();
        }
        collection.deleted_count = keys.len();
        collection.has_waiting_garbage = !waiting.is_empty();
        store.delete(keys).await?;
        self.retired_at = waiting;
        Ok(collection)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Job, LogEntry, make_artifact_id};

    fn find_retained_epochs(jobs: &[(u64, JobKind<()>)], own_job_id: Option<u64>) -> Vec<u64> {
        let entry =
            LogEntry { id: make_artifact_id(8, 0), index_length: 0, length: 0, row_count: 0, time_ms: 0 };
        let jobs = jobs.iter().cloned().map(|(id, kind)| Job { id, expires_at_ms: None, kind }).collect();
        let head = Head::<(), ()> { version: 9, log: vec![entry], jobs, ..Head::default() };
        let retained = Retained::new(&head, &Manifest::<()>::default(), own_job_id);
        (1..=10).filter(|&epoch| retained.contains(make_artifact_id(epoch, 0))).collect()
    }

    #[test]
    fn retains_referenced_and_committable_artifacts() {
        assert_eq!(find_retained_epochs(&[], None), [8, 10]);
    }

    #[test]
    fn a_job_protects_its_epoch_from_other_collectors() {
        let jobs = [(3, JobKind::Import(())), (5, JobKind::Maintenance { leader_id: 1 })];
        assert_eq!(find_retained_epochs(&jobs, None), [3, 5, 8, 10]);
        assert_eq!(find_retained_epochs(&jobs, Some(5)), [3, 8, 10]);
    }

    #[test]
    fn an_export_pins_all_earlier_epochs() {
        assert_eq!(find_retained_epochs(&[(3, JobKind::Export)], None), [1, 2, 3, 8, 10]);
    }
}
