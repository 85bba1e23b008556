//! The artifacts that garbage collection must keep: those referenced by the head, by pinned versions and by jobs.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use pagevec_storage::{Priority, Store, StoreError};
use rustc_hash::FxHashSet;
use serde::de::DeserializeOwned;

use crate::pins::PinnedHead;
use crate::{ArtifactId, Head, Manifest, Pin, get_epoch};

impl<S, I> Head<S, I> {
    /// Returns the artifacts that the head references directly. [`Manifest::list_artifact_ids`] has the others.
    pub fn list_artifact_ids(&self) -> impl Iterator<Item = ArtifactId> {
        let index_ids = self.index.iter().flat_map(|index| [index.manifest_id, index.validation_set_id]);
        let archive_ids = self.idempotency_archives.iter().map(|archive| archive.id);
        let receipt_ids = self.import_receipts.archives.iter().map(|archive| archive.id);
        index_ids.chain(archive_ids).chain(receipt_ids).chain(self.log.iter().map(|entry| entry.id))
    }

    /// Returns a version at or before every delete and overwrite in the log. The entry that the publication of an
    /// import adds has the deletes of earlier filters, so it counts from the beginning of that import.
    pub fn find_oldest_logged_version(&self) -> Option<u64> {
        let is_logged = |version| self.log.binary_search_by_key(version, |entry| entry.version).is_ok();
        let imports = self.finished_imports.iter().filter(|(_, version)| is_logged(version));
        Some(imports.map(|(job_id, _)| *job_id).fold(self.log.first()?.version, u64::min))
    }

    /// Replaces the log with that of `pinned`, and keeps the history that tells the age of its deletes.
    pub fn restore_log(&mut self, pinned: &Self) {
        self.log = pinned.log.clone();
        // An import is built only after the entries of all earlier imports are flushed.
        let import = pinned.finished_imports.back().filter(|import| !self.finished_imports.contains(import));
        if let Some(&import) =
            import.filter(|(_, version)| self.log.iter().any(|entry| entry.version == *version))
        {
            self.finished_imports.push_front(import);
        }
    }
}

/// Reads the manifest of `head`, which is empty before the first publication.
pub async fn read_manifest<S, I, R: Clone + PartialEq + DeserializeOwned>(
    store: &Store,
    namespace: &str,
    head: &Head<S, I>,
) -> Result<Manifest<R>, StoreError> {
    match head.get_manifest_id() {
        Some(id) => Manifest::read_from_store(store, namespace, id, Priority::Warming).await,
        None => Ok(Manifest::default()),
    }
}

/// The artifacts that one version or its pinned versions reference, or that a later version may still reference.
pub struct Retained {
    /// The version from which the set is derived.
    pub version: u64,
    referenced_ids: FxHashSet<ArtifactId>,
    job_ids: Vec<u64>,
    upload_job_ids: Vec<u64>,
    /// By job id. [`PinCache::resolve_pins`] must add their references before anything is deleted.
    pins: BTreeMap<u64, Pin>,
}

impl Retained {
    /// Derives the set from `head` and its `manifest`. The artifacts of `own_job_id` are not protected
    /// as a whole, because the caller runs that job and knows which of them it may still publish.
    pub fn new<S, I, R>(head: &Head<S, I>, manifest: &Manifest<R>, own_job_id: Option<u64>) -> Self {
        let pins: BTreeMap<_, _> =
            head.jobs.iter().filter_map(|job| Some((job.id, job.get_pin()?.clone()))).collect();
        let job_ids = head.jobs.iter().filter(|job| !job.is_log_upload()).map(|job| job.id);
        Self {
            version: head.version,
            referenced_ids: head.list_artifact_ids().chain(manifest.list_artifact_ids()).collect(),
            job_ids: job_ids.filter(|id| Some(*id) != own_job_id && !pins.contains_key(id)).collect(),
            upload_job_ids: head.jobs.iter().filter(|job| job.is_log_upload()).map(|job| job.id).collect(),
            pins,
        }
    }

    /// Returns the jobs that retain every artifact of their epoch, whatever it holds.
    pub fn get_job_ids(&self) -> &[u64] {
        &self.job_ids
    }

    /// Also retains `ids`, which the caller is still reading.
    pub fn add_artifacts(&mut self, ids: &[ArtifactId]) {
        self.referenced_ids.extend(ids);
    }

    /// Returns whether `id` can be an uploaded log object that awaits its commit. [`Self::contains`] omits those, because
    /// an object that has left the log is never committed again.
    pub fn may_await_commit(&self, id: ArtifactId) -> bool {
        self.upload_job_ids.contains(&get_epoch(id))
    }

    /// Returns whether `id` must be kept.
    pub fn contains(&self, id: ArtifactId) -> bool {
        let epoch = get_epoch(id);
        epoch > self.version || self.referenced_ids.contains(&id) || self.job_ids.contains(&epoch)
    }
}

/// What a pinned version retains, which never changes.
#[derive(Default)]
struct PinContent {
    artifact_ids: Vec<ArtifactId>,
    erased_version: u64,
}

/// The content of each pinned version, by the id of its head.
#[derive(Default)]
pub struct PinCache(BTreeMap<ArtifactId, PinContent>);

impl PinCache {
    /// Adds the references of its pins to `retained`. Returns the job id and `find_erased_version` of
    /// each pin that retains more than the head does.
    pub async fn resolve_pins<
        S: DeserializeOwned,
        I: DeserializeOwned,
        R: Clone + PartialEq + DeserializeOwned,
    >(
        &mut self,
        store: &Store,
        namespace: &str,
        retained: &mut Retained,
        find_erased_version: fn(&Head<S, I>, &Manifest<R>) -> u64,
    ) -> Result<Vec<(u64, u64)>, StoreError> {
        self.0.retain(|id, _| retained.pins.values().any(|pin| pin.head_id == *id));
        let mut erased_versions = Vec::new();
        for (&job_id, pin) in &retained.pins {
            let content = match self.0.entry(pin.head_id) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    entry.insert(match pin.read_artifact::<S, I>(store, namespace).await {
                        Err(StoreError::NotFound { .. }) if pin.may_lack_head => PinContent::default(),
                        result => {
                            let PinnedHead { head, omits_imports } = result?;
                            let manifest: Manifest<R> = read_manifest(store, namespace, &head).await?;
                            let artifact_ids =
                                head.list_artifact_ids().chain(manifest.list_artifact_ids()).collect();
                            let erased_version =
                                if omits_imports { 0 } else { find_erased_version(&head, &manifest) };
                            PinContent { artifact_ids, erased_version }
                        }
                    })
                }
            };
            if !content.artifact_ids.iter().all(|id| retained.referenced_ids.contains(id)) {
                // The import of a restored snapshot has no deletes, although its rows are older.
                let restored_version = pin.original_version.map(|_| pin.erased_version.unwrap_or(0));
                erased_versions
                    .push((job_id, content.erased_version.min(restored_version.unwrap_or(u64::MAX))));
            }
        }
        for (head_id, content) in &self.0 {
            retained.referenced_ids.extend(content.artifact_ids.iter().chain([head_id]));
        }
        Ok(erased_versions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Job, JobKind, LogEntry, make_artifact_id};

    fn find_retained_epochs(jobs: &[(u64, JobKind<()>)], own_job_id: Option<u64>) -> Vec<u64> {
        let entry = LogEntry { id: make_artifact_id(8, 0), version: 9, ..LogEntry::default() };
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
    fn a_restored_log_entry_of_an_import_keeps_the_age_of_its_deletes() {
        let log = [7, 8].map(|version| LogEntry {
            id: make_artifact_id(5, version),
            version,
            ..LogEntry::default()
        });
        let finished_imports = [(1, 2), (3, 8)].into();
        let pinned = Head::<(), ()> { log: log.into(), finished_imports, ..Head::default() };
        let mut head = Head::default();
        head.restore_log(&pinned);
        assert_eq!([pinned, head].map(|head| head.find_oldest_logged_version()), [Some(3); 2]);
    }

    #[test]
    fn a_pin_protects_no_epoch_as_a_whole() {
        assert_eq!(find_retained_epochs(&[(3, JobKind::Pin(Pin::new(2, None, 0)))], None), [8, 10]);
    }
}
