//! Keeps the record mirror of a namespace equal to the record parts of its current manifest.
//!
//! Readers fall back to the main bucket, so a part leaves the mirror without a grace period, even if a pin retains
//! it. Passes never overlap, so no upload of this term follows the listing that a purge relies on. They have their own
//! backoff, so an unreachable mirror delays only purges and the end of the term. See `journal/record-mirror.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use pagevec_catalog::{
    ArtifactId, PartId, RECORD_MIRROR_FEATURE, format_mirror_key, list_mirrored_parts, register_mirror,
};
use pagevec_cluster::{Cluster, Health, Member, Role};
use pagevec_error::Result;
use pagevec_index::Extent;
use pagevec_serving::LoadedIndex;
use pagevec_serving::state::Head;
use pagevec_storage::{RecordMirror, Store, VERSIONING_MESSAGE};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::building::worker::CopyToMirror;
use crate::collection::purge::is_proof_due;
use crate::scheduling::term::Term;

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// Listings for repairs, or for the markers of other mirrors, are at least this far apart, plus a time for each part.
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(10);
const LISTING_INTERVAL_PER_PART: Duration = Duration::from_millis(1);
const COPIES_PER_INDEXER: usize = 4;
/// Bounds the time for which a purge or a new run waits for a pass.
const COPY_ROUNDS_PER_PASS: usize = 8;
const COPY_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_DAMAGED_PART_COUNT: usize = 1024;

/// The repair that query nodes have requested, with the parts that they have found damaged.
#[derive(Default)]
pub struct MirrorRepair(Mutex<Option<BTreeSet<PartId>>>);

impl MirrorRepair {
    pub fn add_request(&self, damaged_parts: Vec<PartId>) {
        let mut request = self.0.lock();
        let parts = request.get_or_insert_default();
        parts.extend(damaged_parts.into_iter().take(MAX_DAMAGED_PART_COUNT - parts.len()));
    }

    pub fn is_requested(&self) -> bool {
        self.0.lock().is_some()
    }

    pub fn take_request(&self) -> Option<BTreeSet<PartId>> {
        self.0.lock().take()
    }
}

/// What one pass hands to the next.
#[derive(Default)]
struct PassState {
    /// The length of each part that the mirror is known to hold.
    stored_lengths: BTreeMap<PartId, u64>,
    /// The keys of the markers of mirrors that this node cannot delete from.
    foreign_marker_keys: Vec<String>,
    /// Whether the mirror has been found to retain deleted objects.
    is_versioned: bool,
}

/// An ended pass.
pub struct MirrorPass {
    state: PassState,
    manifest_id: Option<ArtifactId>,
    /// The [`MirrorSchedule::requested_listing_count`] at its start, if it has listed the mirror and deleted all garbage.
    listing_count: Option<u64>,
    /// Whether the mirror holds every part of the manifest.
    result: Result<bool>,
}

/// Runs one pass at a time, for as long as the mirror may differ from the manifest.
pub struct MirrorSchedule {
    term: Arc<Term>,
    cluster: Arc<Cluster>,
    repair: Arc<MirrorRepair>,
    /// Whether any mirror can hold rows of the namespace. Only the beginning of a term changes that.
    is_enabled: bool,
    /// `None` while a pass runs.
    state: Option<PassState>,
    requested_listing_count: u64,
    completed_listing_count: u64,
    /// The id of the manifest whose parts the mirror holds, and no others.
    filled_manifest_id: Option<Option<ArtifactId>>,
    next_pass_time: Instant,
    next_listing_time: Instant,
    retry_delay: Duration,
    failure_ms: Option<u64>,
    has_last_pass_failed: bool,
}

impl MirrorSchedule {
    pub fn new(term: Arc<Term>, cluster: Arc<Cluster>, repair: Arc<MirrorRepair>, head: &Head) -> Self {
        let is_enabled = head.features.reader.contains(RECORD_MIRROR_FEATURE);
        Self {
            term,
            cluster,
            repair,
            is_enabled,
            state: Some(PassState::default()),
            requested_listing_count: 1,
            completed_listing_count: 0,
            filled_manifest_id: None,
            next_pass_time: Instant::now(),
            next_listing_time: Instant::now(),
            retry_delay: MIN_RETRY_DELAY,
            failure_ms: head.collection_failure_ms.filter(|_| is_enabled),
            has_last_pass_failed: false,
        }
    }

    /// Makes the next pass list the mirror, and delete all that the manifest of that time lacks. Returns the number
    /// of requests so far.
    pub fn request_listing(&mut self) -> u64 {
        self.requested_listing_count += 1;
        self.requested_listing_count
    }

    /// Returns whether the first `listing_count` requests are complete in every mirror that can hold rows.
    pub fn is_listing_complete(&self, listing_count: u64) -> bool {
        !self.is_enabled || (self.completed_listing_count >= listing_count && !self.has_foreign_markers())
    }

    /// Returns whether the last listing for a purge has found that the mirror retains deleted objects.
    pub fn is_versioned(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.is_versioned)
    }

    /// It is also true while a pass runs, which may find some.
    fn has_foreign_markers(&self) -> bool {
        self.state.as_ref().is_none_or(|state| !state.foreign_marker_keys.is_empty())
    }

    /// Returns the wall-clock time since which passes have failed, or found the marker of another mirror.
    pub fn get_failure_ms(&self) -> Option<u64> {
        self.failure_ms
    }

    /// Returns whether the last pass of this term has failed, and no other is running.
    pub fn is_stalled(&self) -> bool {
        self.has_last_pass_failed && self.state.is_some()
    }

    pub fn is_clean_at(&self, head: &Head) -> bool {
        !self.is_enabled || (self.state.is_some() && self.get_start_time(head).is_none())
    }

    /// Returns when the next pass starts, unless one is running or none is needed for `head`.
    pub fn get_start_time(&self, head: &Head) -> Option<Instant> {
        self.state.as_ref().filter(|_| self.is_enabled)?;
        if self.completed_listing_count < self.requested_listing_count
            || self.filled_manifest_id != Some(head.get_manifest_id())
        {
            return Some(self.next_pass_time);
        }
        self.needs_paced_listing().then(|| self.next_listing_time.max(self.next_pass_time))
    }

    fn needs_paced_listing(&self) -> bool {
        self.repair.is_requested() || self.has_foreign_markers()
    }

    /// Returns a pass to run, if one is due. `index` is that of `head`, or `None` if the namespace does not exist.
    pub fn start_pass(
        &mut self,
        head: &Head,
        index: Option<&LoadedIndex>,
    ) -> Option<BoxFuture<'static, MirrorPass>> {
        let now = Instant::now();
        self.get_start_time(head).filter(|&start_time| start_time <= now)?;
        let mut damaged_parts = BTreeSet::new();
        if self.needs_paced_listing() && now >= self.next_listing_time {
            self.request_listing();
            damaged_parts = self.repair.take_request().unwrap_or_default();
        }
        let mut state = self.state.take()?;
        let runs = index.into_iter().flat_map(|index| index.run_set.get_runs());
        let mut runs = Vec::from_iter(runs.filter(|run| run.info.is_mirrored));
        // Small runs hold the recent writes, and every query searches them.
        runs.sort_by_key(|run| run.info.row_count);
        let input = PassInput {
            term: self.term.clone(),
            cluster: self.cluster.clone(),
            extents: runs.iter().flat_map(|run| run.top.list_record_parts()).collect(),
            damaged_parts,
            is_proof_due: is_proof_due(head),
        };
        let listing_count =
            Some(self.requested_listing_count).filter(|&count| count > self.completed_listing_count);
        let manifest_id = head.get_manifest_id();
        let pass = async move {
            let deletion = input.delete_garbage(&mut state, listing_count.is_some()).await;
            let listing_count = listing_count.filter(|_| deletion.is_ok());
            let result = match deletion {
                Ok(()) => input.copy_missing_parts(&mut state).await,
                Err(error) => Err(error),
            };
            MirrorPass { state, manifest_id, listing_count, result }
        };
        Some(pass.boxed())
    }

    pub fn end_pass(&mut self, MirrorPass { state, manifest_id, listing_count, result }: MirrorPass) {
        let now = Instant::now();
        let namespace = &self.term.namespace.name;
        if let Some(listing_count) = listing_count {
            self.completed_listing_count = listing_count;
            self.next_listing_time =
                now + MIN_LISTING_INTERVAL + LISTING_INTERVAL_PER_PART * state.stored_lengths.len() as u32;
            if let Some(key) = state.foreign_marker_keys.first() {
                tracing::warn!(
                    %namespace,
                    "the object {key} names a record mirror that this indexer does not have, so deleted rows can \
                     remain there and no purge completes: set that mirror, or empty it and then delete {key}"
                );
            }
        }
        self.has_last_pass_failed = result.is_err() || !state.foreign_marker_keys.is_empty();
        let now_ms = self.term.catalog.store.get_environment().get_unix_time_ms();
        self.failure_ms = self.has_last_pass_failed.then(|| self.failure_ms.unwrap_or(now_ms));
        self.filled_manifest_id = (result == Ok(true)).then_some(manifest_id);
        self.state = Some(state);
        let Err(error) = result else {
            self.retry_delay = MIN_RETRY_DELAY;
            return;
        };
        tracing::warn!(%error, %namespace, "an update of the record mirror failed and is tried again");
        metrics::counter!("pagevec_maintenance_failures_total").increment(1);
        // A failed upload may have taken effect.
        self.request_listing();
        self.next_pass_time = now + self.retry_delay;
        self.retry_delay = MAX_RETRY_DELAY.min(2 * self.retry_delay);
    }
}

/// Returns whether the runs of `head` have been built without regard to the mirror of `store`.
pub fn is_mirror_adoption_due(store: &Store, head: &Head) -> bool {
    store.get_mirror().is_some()
        && head.index.is_some()
        && !head.features.reader.contains(RECORD_MIRROR_FEATURE)
}

/// Warns if the mirror of `store` retains deleted objects, and marks a versioned one for `pagevec status`. The passes
/// report an unreachable mirror, and each purge probes again.
pub async fn probe_mirror_retention(store: Store) {
    if let Some(mirror) = store.get_mirror()
        && mirror.store.probe_retention().await == Ok(true)
    {
        tracing::warn!(mirror = %mirror.location, "{VERSIONING_MESSAGE}");
    }
}

struct PassInput {
    term: Arc<Term>,
    cluster: Arc<Cluster>,
    /// The records that belong in the mirror, most urgent first.
    extents: Vec<Extent>,
    damaged_parts: BTreeSet<PartId>,
    is_proof_due: bool,
}

fn get_part_id(extent: &Extent) -> PartId {
    (extent.artifact_id, extent.part)
}

impl PassInput {
    /// Deletes the parts that do not belong in the mirror, are damaged, or have a wrong length.
    async fn delete_garbage(&self, state: &mut PassState, should_list: bool) -> Result<()> {
        let store = &self.term.catalog.store;
        let namespace = &self.term.namespace.name;
        if should_list {
            state.foreign_marker_keys = register_mirror(store).await?;
        }
        let Some(mirror) = store.get_mirror() else { return Ok(()) };
        if should_list {
            state.stored_lengths = list_mirrored_parts(mirror, namespace).await?.into_iter().collect();
        }
        let lengths =
            BTreeMap::from_iter(self.extents.iter().map(|extent| (get_part_id(extent), extent.length)));
        let is_garbage = |part_id: &PartId, length: &mut u64| {
            lengths.get(part_id) != Some(length) || self.damaged_parts.contains(part_id)
        };
        let garbage = state.stored_lengths.extract_if(.., is_garbage);
        let keys = garbage.map(|(part_id, _)| format_mirror_key(namespace, part_id)).collect();
        mirror.store.delete(keys).await?;
        if should_list && self.is_proof_due {
            state.is_versioned = mirror.store.probe_retention().await?;
        }
        Ok(())
    }

    /// Copies some of the parts that the mirror lacks, on all indexers. Returns whether those were all.
    async fn copy_missing_parts(&self, state: &mut PassState) -> Result<bool> {
        let Some(mirror) = self.term.catalog.store.get_mirror() else { return Ok(true) };
        let cluster = &self.cluster;
        let mut workers = cluster.list_members_with_role(Role::Indexer);
        workers.retain(|worker| {
            !cluster.is_local(worker)
                && cluster.get_health(worker) != Health::Suspected
                && !cluster.is_disconnected(worker)
        });
        workers.insert(0, cluster.get_local_member());
        let concurrency = COPIES_PER_INDEXER * workers.len();
        let mut extents = self.extents.clone();
        extents.retain(|extent| !state.stored_lengths.contains_key(&get_part_id(extent)));
        let mut outcome = Ok(extents.len() <= concurrency * COPY_ROUNDS_PER_PASS);
        extents.truncate(concurrency * COPY_ROUNDS_PER_PASS);
        let mut copies = FuturesUnordered::new();
        let mut next_index = 0;
        loop {
            // After a failure no further copy starts, and those in progress end before the next listing.
            while outcome.is_ok()
                && copies.len() < concurrency
                && let Some(&extent) = extents.get(next_index)
            {
                copies.push(self.copy_part(mirror, &workers[next_index % workers.len()], extent));
                next_index += 1;
            }
            match copies.next().await {
                Some(Ok(extent)) => _ = state.stored_lengths.insert(get_part_id(&extent), extent.length),
                Some(Err(error)) => outcome = Err(error),
                None => return outcome,
            }
        }
    }

    /// Returns `extent` once the mirror holds it.
    async fn copy_part(&self, mirror: &RecordMirror, worker: &Member, extent: Extent) -> Result<Extent> {
        let namespace = self.term.namespace.name.clone();
        let request = CopyToMirror { namespace, extent, mirror_location: mirror.location.clone() };
        let mut result = self.cluster.call(worker, request.clone(), COPY_TIMEOUT).await;
        if result.is_err() && !self.cluster.is_local(worker) {
            result = self.cluster.call(&self.cluster.get_local_member(), request, COPY_TIMEOUT).await;
        }
        result.map(|()| extent)
    }
}
