//! Garbage collection.
//!
//! An artifact is garbage when one head proves that no later version can reference it. That proof
//! never expires, so a collector may be paused, duplicated or stale without deleting live data. The
//! grace period only spares running readers a restart.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{FutureExt, Stream, TryStreamExt, stream};
use pagevec_storage::{ObjectEntry, Priority, Store, StoreError, send_with_fallback};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::creation_markers::read_marker_version;
use crate::head_store::check_exclusive_directories;
use crate::keys::{PREFIX_COUNT, list_artifact_directories, parse_artifact_id};
use crate::{ArtifactId, Retained, format_part_key, get_epoch, make_artifact_id};

/// A listing that a request waits for is repeated after this time, with the longer timeouts of background work.
const SLOW_LISTING_DELAY: Duration = Duration::from_secs(1);

fn list_artifact_pages<'a>(
    store: &'a Store,
    namespace: &str,
    first_id: ArtifactId,
    priority: Priority,
) -> impl Stream<Item = Result<Vec<ObjectEntry>, StoreError>> + use<'a> {
    stream::select_all(list_artifact_directories(namespace).map(|directory| {
        let start_after = format!("{directory}/{first_id:032x}");
        Box::pin(store.list_pages(directory.into(), Some(start_after), None, priority))
    }))
}

/// Lists the keys of those artifacts of `namespace` whose id is at least `first_id` and that `is_selected`
/// accepts. Also returns the number of objects that it rejected.
pub async fn list_artifacts(
    store: &Store,
    namespace: &str,
    first_id: ArtifactId,
    mut is_selected: impl FnMut(ArtifactId) -> bool,
) -> Result<(BTreeMap<ArtifactId, Vec<String>>, usize), StoreError> {
    let mut pages = list_artifact_pages(store, namespace, first_id, Priority::Background);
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

/// Returns the length of each object of the artifacts of `namespace` that `is_selected` accepts, by its key.
pub async fn list_artifact_lengths(
    store: &Store,
    namespace: &str,
    is_selected: impl Fn(ArtifactId) -> bool,
) -> Result<FxHashMap<String, u64>, StoreError> {
    let mut pages = list_artifact_pages(store, namespace, 0, Priority::Background);
    let mut lengths = FxHashMap::default();
    while let Some(mut page) = pages.try_next().await? {
        page.retain(|entry| parse_artifact_id(&entry.key).is_some_and(&is_selected));
        lengths.extend(page.into_iter().map(|entry| (entry.key, entry.size)));
    }
    Ok(lengths)
}

/// Returns the version whose publication the existence of `id` proves. A log object precedes the swap of its epoch.
fn get_proven_version(id: ArtifactId) -> u64 {
    get_epoch(id).saturating_sub(1)
}

/// Returns the newest version that the artifacts and the marker of `namespace` prove, or `known_version` if that is newer.
pub async fn find_proven_version(
    store: &Store,
    namespace: &str,
    known_version: u64,
) -> Result<u64, StoreError> {
    let version = find_artifact_version(store, namespace, known_version).await?;
    // The marker is read last, because it replaces the artifacts that were collected during the listing.
    Ok(version.max(read_marker_version(store, namespace).await?))
}

/// Like [`find_proven_version`], for a caller that reads the marker itself afterwards.
pub async fn find_artifact_version(
    store: &Store,
    namespace: &str,
    known_version: u64,
) -> Result<u64, StoreError> {
    Ok(find_max_epoch(store, namespace, known_version + 1).await? - 1)
}

/// Like [`find_proven_version`], but also counts a version whose log object may never have been committed.
pub async fn find_proposed_version(
    store: &Store,
    namespace: &str,
    known_version: u64,
) -> Result<u64, StoreError> {
    let version = find_max_epoch(store, namespace, known_version).await?;
    Ok(version.max(read_marker_version(store, namespace).await?))
}

/// Returns the largest epoch of the artifacts of `namespace`, or `min_epoch` if that is larger.
async fn find_max_epoch(store: &Store, namespace: &str, min_epoch: u64) -> Result<u64, StoreError> {
    let list_epochs = async |priority| {
        let mut pages = list_artifact_pages(store, namespace, make_artifact_id(min_epoch + 1, 0), priority);
        let mut epoch = min_epoch;
        while let Some(page) = pages.try_next().await? {
            let ids = page.iter().filter_map(|entry| parse_artifact_id(&entry.key));
            epoch = ids.map(get_epoch).fold(epoch, u64::max);
        }
        Ok(epoch)
    };
    let [listing, slow_listing] = [Priority::Query, Priority::Background].map(list_epochs);
    send_with_fallback(listing.boxed(), SLOW_LISTING_DELAY, slow_listing, Result::is_ok).await
}

/// What a listing of all objects of a namespace has found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ListingStatistics {
    /// Number of objects that are not garbage.
    pub kept_count: usize,
    /// Whether an uploaded log object can still be committed. Any swap decides that.
    pub has_undecided_log: bool,
    /// A version that has been published. A head that is read afterwards and is older has been rolled back.
    pub proven_version: u64,
}

struct RetiredArtifact {
    retirement_time: Instant,
    keys: Vec<String>,
}

/// The known garbage of one namespace, which is deleted after a grace period.
#[derive(Default)]
pub struct GarbageCollector {
    artifacts: BTreeMap<ArtifactId, RetiredArtifact>,
}

impl GarbageCollector {
    /// Adds an artifact that the head has not referenced since `retirement_time`. This needs no store request.
    pub fn add_retired(
        &mut self,
        namespace: &str,
        id: ArtifactId,
        part_count: u32,
        retirement_time: Instant,
    ) {
        let keys = (0..part_count).map(|part| format_part_key(namespace, id, part)).collect();
        self.artifacts.insert(id, RetiredArtifact { retirement_time, keys });
    }

    /// Finds all garbage, including the artifacts that no head has ever referenced: those that `retained` does
    /// not contain and that are not in progress. It lists every object, and holds only the keys of garbage.
    pub async fn list_garbage(
        &mut self,
        store: &Store,
        namespace: &str,
        retained: &Retained,
        is_in_progress: impl Fn(ArtifactId) -> bool,
    ) -> Result<ListingStatistics, StoreError> {
        check_exclusive_directories(store, namespace).await?;
        let mut max_id = 0;
        let is_garbage = |id| {
            max_id = ArtifactId::max(max_id, id);
            !(retained.contains(id) || retained.may_await_commit(id) || is_in_progress(id))
        };
        let (artifacts, kept_count) = list_artifacts(store, namespace, 0, is_garbage).await?;
        let proven_version = get_proven_version(max_id).max(read_marker_version(store, namespace).await?);
        // Known garbage remains, because a store can omit objects from a listing.
        let retirement_time = Instant::now();
        for (id, keys) in artifacts {
            let artifact =
                self.artifacts.entry(id).or_insert(RetiredArtifact { retirement_time, keys: Vec::new() });
            artifact.keys.extend(keys);
            artifact.keys.sort();
            artifact.keys.dedup();
        }
        let has_undecided_log = get_epoch(max_id) > retained.version;
        Ok(ListingStatistics { kept_count, has_undecided_log, proven_version })
    }

    /// Like [`Self::list_garbage`], but fails unless the listing shows the empty artifact `sentinel_id`, which has a part
    /// in each directory meanwhile. That id must be unused, and not in `retained`.
    pub async fn list_garbage_with_sentinels(
        &mut self,
        store: &Store,
        namespace: &str,
        retained: &Retained,
        is_in_progress: impl Fn(ArtifactId) -> bool,
        sentinel_id: ArtifactId,
    ) -> Result<ListingStatistics, StoreError> {
        let keys = Vec::from_iter(
            (0..PREFIX_COUNT as u32).map(|part| format_part_key(namespace, sentinel_id, part)),
        );
        store.put_empty_objects(keys.clone(), Priority::Background).await?;
        let listed_count = &AtomicU64::new(0);
        let is_kept = move |id| {
            listed_count.fetch_add((id == sentinel_id).into(), Ordering::Relaxed);
            id == sentinel_id || is_in_progress(id)
        };
        let result = self.list_garbage(store, namespace, retained, is_kept).await;
        store.delete(keys).await?;
        match (result?, listed_count.load(Ordering::Relaxed)) {
            (listing, PREFIX_COUNT..) => Ok(listing),
            (_, count) => Err(StoreError::Unavailable {
                message: format!(
                    "a listing of namespace {namespace} shows only {count} of {PREFIX_COUNT} new objects"
                ),
            }),
        }
    }

    /// Returns the retirement time of each artifact that is not deleted yet.
    pub fn list_retirement_times(&self) -> impl Iterator<Item = Instant> {
        self.artifacts.values().map(|artifact| artifact.retirement_time)
    }

    /// Deletes the garbage whose `grace` has ended, and returns the number of objects. An artifact that
    /// `retained` contains is forgotten, so only a listing finds it after its pin is released.
    pub async fn delete_expired(
        &mut self,
        store: &Store,
        retained: &Retained,
        grace: Duration,
    ) -> Result<usize, StoreError> {
        self.artifacts.retain(|&id, _| !retained.contains(id));
        let now = Instant::now();
        let is_expired = |artifact: &RetiredArtifact| now >= artifact.retirement_time + grace;
        let expired = self.artifacts.values().filter(|artifact| is_expired(artifact));
        let keys: Vec<_> = expired.flat_map(|artifact| artifact.keys.clone()).collect();
        let deleted_count = keys.len();
        store.delete(keys).await?;
        self.artifacts.retain(|_, artifact| !is_expired(artifact));
        Ok(deleted_count)
    }
}
