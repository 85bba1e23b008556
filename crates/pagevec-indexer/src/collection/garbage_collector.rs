//! When the maintenance leader collects garbage.
//!
//! Most passes delete only the artifacts that the leader has seen leave the head, which needs no listing. A
//! listing finds the rest: uploads that were never committed, and what an ended job has protected. A term ends
//! with one, unless it has only indexed writes without a failure: then the head schedules the listing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{
    ArtifactId, GarbageCollector, ListingStatistics, PinCache, Retained, raise_marker_version,
};
use pagevec_cluster::Cluster;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_serving::Control;
use pagevec_serving::state::{Head, HeadPair, Manifest};
use pagevec_storage::Priority;
use tokio::time::Instant;

use crate::building::artifact_ids::IdAllocator;
use crate::collection::purge::find_erased_version;
use crate::collection::revocation::StopRevokedJobs;
use crate::config::IndexerConfig;
use crate::scheduling::term::Term;

const MIN_PASS_INTERVAL: Duration = Duration::from_millis(500);
/// During a long term, every object is listed after this many pass intervals: 10 minutes by default.
const PASSES_PER_LISTING: u32 = 40;
/// The listing interval is also at most this fraction of the erasure deadline.
const LISTINGS_PER_ERASURE_DEADLINE: u32 = 8;
/// Listings of a large namespace are at least this far apart for each of its objects.
const LISTING_INTERVAL_PER_OBJECT: Duration = Duration::from_millis(1);
/// No job of a term reaches this number.
const SENTINEL_JOB_NUMBER: u32 = i32::MAX as u32;

/// Returns the wall-clock time of the listing that the head's fields of these names schedule.
pub fn find_listing_time(
    config: &IndexerConfig,
    discarded_at_ms: Option<u64>,
    unlisted_since_ms: Option<u64>,
) -> Option<u64> {
    let erasure_delay_ms = config.get_erasure_delay_ms();
    let listing_delay_ms = config.max_listing_delay.as_millis().min(erasure_delay_ms.into()) as u64;
    let discard_listing_ms = discarded_at_ms.map(|time_ms| time_ms + erasure_delay_ms);
    discard_listing_ms.into_iter().chain(unlisted_since_ms.map(|time_ms| time_ms + listing_delay_ms)).min()
}

/// Why a term has begun.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TermCause {
    /// Nothing but writes has happened since the last term.
    Writes,
    /// The previous term has ended without completing its work.
    Takeover,
    OtherWork,
}

/// An ended pass.
pub struct GcPass {
    state: PassState,
    position: Position,
    /// `None` if the pass did not list the objects.
    result: Result<Option<ListingStatistics>>,
    /// Whether a node has failed to confirm [`StopRevokedJobs`], so that the listing proves nothing.
    has_unconfirmed_node: bool,
}

impl GcPass {
    pub fn has_listed_objects(&self) -> bool {
        matches!(self.result, Ok(Some(_)))
    }
}

/// The events that can have made garbage so far.
#[derive(Clone, Copy, Default, PartialEq)]
struct Position {
    version: u64,
    /// The end of a job makes garbage without changing the version.
    ended_job_count: u64,
}

/// What one pass hands to the next.
#[derive(Default)]
struct PassState {
    collector: GarbageCollector,
    pins: PinCache,
    /// The id of each job that retained objects in the last pass, and the version through which those are erased.
    job_versions: Vec<(u64, u64)>,
    /// Number of objects that the last pass deleted.
    deleted_count: usize,
    /// The `proven_at_ms` of the last proof whose second listing has succeeded.
    relisted_proof_ms: Option<u64>,
}

enum ListingKind {
    Plain,
    /// A purge or the erasure deadline relies on it, so it must show an object in each directory.
    Verified,
}

/// The progress of a listing, and of the deletion of all garbage that it finds.
enum FullCollection {
    Requested,
    Listing,
    Listed { end_time: Instant, job_versions: Vec<(u64, u64)> },
}

/// Runs one pass at a time, for as long as there may be garbage.
pub struct GcSchedule {
    cluster: Arc<Cluster>,
    term: Arc<Term>,
    grace: Duration,
    erasure_delay_ms: u64,
    relisting_delay_ms: u64,
    pass_interval: Duration,
    listing_interval: Duration,
    /// `None` while a pass runs.
    state: Option<PassState>,
    position: Position,
    /// The part count of each artifact that `position.version` references.
    part_counts: BTreeMap<ArtifactId, u32>,
    job_ids: Vec<u64>,
    /// The id, part count and retirement time of the artifacts retired since the last pass began.
    retired: Vec<(ArtifactId, u32, Instant)>,
    next_pass_time: Instant,
    next_listing_time: Instant,
    min_listing_time: Instant,
    last_listing: Option<(Position, ListingStatistics)>,
    /// The next value of [`Head::unlisted_since_ms`]. `None` once the term has to end with a listing.
    unlisted_since_ms: Option<u64>,
    full_collection: Option<FullCollection>,
    /// The next value of [`Head::collection_failure_ms`].
    failure_ms: Option<u64>,
    has_last_pass_failed: bool,
}

impl GcSchedule {
    pub fn new(
        config: &IndexerConfig,
        cluster: Arc<Cluster>,
        term: Arc<Term>,
        head: &Head,
        cause: TermCause,
    ) -> Self {
        let now_ms = term.catalog.store.get_environment().get_unix_time_ms();
        let first_write_ms =
            head.log.iter().map(|entry| entry.time_ms).chain(head.unlisted_since_ms).fold(now_ms, u64::min);
        let is_listing_due =
            find_listing_time(config, head.discarded_at_ms, Some(first_write_ms)) <= Some(now_ms);
        let (now, pass_interval) = (Instant::now(), MIN_PASS_INTERVAL.max(config.gc_grace / 2));
        let listing_interval =
            (pass_interval * PASSES_PER_LISTING).min(config.erasure_deadline / LISTINGS_PER_ERASURE_DEADLINE);
        Self {
            cluster,
            term,
            grace: config.gc_grace,
            erasure_delay_ms: config.get_erasure_delay_ms(),
            relisting_delay_ms: config.purge_relisting_delay.as_millis() as u64,
            pass_interval,
            listing_interval,
            state: Some(PassState::default()),
            position: Position::default(),
            part_counts: BTreeMap::new(),
            job_ids: Vec::new(),
            retired: Vec::new(),
            next_pass_time: now + pass_interval,
            next_listing_time: if cause == TermCause::Takeover { now } else { now + listing_interval },
            min_listing_time: now,
            last_listing: None,
            full_collection: None,
            failure_ms: head.collection_failure_ms,
            has_last_pass_failed: false,
            unlisted_since_ms: (cause == TermCause::Writes && !is_listing_due).then_some(first_write_ms),
        }
    }

    /// Makes the next pass list the objects, which finds those that a released pin has retained.
    pub fn request_listing(&mut self) {
        (self.next_listing_time, self.unlisted_since_ms) = (Instant::now(), None);
    }

    /// Has everything deleted that is garbage now.
    pub fn request_full_collection(&mut self) {
        self.request_listing();
        (self.last_listing, self.full_collection) = (None, Some(FullCollection::Requested));
    }

    /// Repeats the last [`Self::request_full_collection`] if a node that could still upload has invalidated its listing.
    pub fn repeat_invalid_collection(&mut self) {
        if self.full_collection.is_none() {
            self.request_full_collection();
        }
    }

    /// Once the last [`Self::request_full_collection`] is complete, returns [`PassState::job_versions`] of its listing.
    pub fn get_collected_job_versions(&self) -> Option<&[(u64, u64)]> {
        let Some(FullCollection::Listed { end_time, job_versions }) = &self.full_collection else {
            return None;
        };
        self.state
            .as_ref()?
            .collector
            .list_retirement_times()
            .all(|time| time > *end_time)
            .then_some(job_versions)
    }

    /// With `has_failed`, the job may have left uploads that no head references.
    pub fn record_ended_job(&mut self, has_failed: bool) {
        self.position.ended_job_count += 1;
        self.unlisted_since_ms.take_if(|_| has_failed);
    }

    pub fn get_unlisted_since_ms(&self) -> Option<u64> {
        self.unlisted_since_ms
    }

    /// Returns the wall-clock time of the listing that must follow the proof in `head`, unless that listing has
    /// succeeded in this term and no pass is running.
    pub fn find_relisting_time(&self, head: &Head) -> Option<u64> {
        let proof_ms = head.purge.proven_at_ms.filter(|_| head.purge.needs_relisting)?;
        let is_relisted = self.state.as_ref().is_some_and(|state| state.relisted_proof_ms == Some(proof_ms));
        (!is_relisted).then_some(proof_ms + self.relisting_delay_ms)
    }

    /// Makes the next pass list the objects if [`Self::find_relisting_time`] has passed, also at an unchanged version.
    pub fn request_due_relisting(&mut self, head: &Head, now_ms: u64) {
        if self.state.is_some() && self.is_relisting_due(head, now_ms) {
            self.request_listing();
            self.last_listing = None;
        }
    }

    fn is_relisting_due(&self, head: &Head, now_ms: u64) -> bool {
        self.find_relisting_time(head).is_some_and(|due_ms| due_ms <= now_ms)
    }

    pub fn get_failure_ms(&self) -> Option<u64> {
        self.failure_ms
    }

    /// Returns whether the last pass of this term has failed, and no other is running.
    pub fn is_stalled(&self) -> bool {
        self.has_last_pass_failed && self.state.is_some()
    }

    fn is_listed_at(&self, version: u64) -> bool {
        self.last_listing.is_some_and(|(position, _)| position == Position { version, ..self.position })
    }

    pub fn is_clean_at(&self, version: u64) -> bool {
        let has_no_garbage = |state: &PassState| state.collector.list_retirement_times().next().is_none();
        let may_skip_listing = self.unlisted_since_ms.is_some() && self.retired.is_empty();
        (may_skip_listing || self.is_listed_at(version)) && self.state.as_ref().is_some_and(has_no_garbage)
    }

    pub fn has_undecided_log(&self) -> bool {
        self.last_listing.is_some_and(|(_, listing)| listing.has_undecided_log)
    }

    /// Returns when the next pass starts, unless one is running or none is needed at `version`.
    pub fn get_start_time(&self, version: u64) -> Option<Instant> {
        (self.state.is_some() && !self.is_clean_at(version)).then_some(self.next_pass_time)
    }

    /// Records what `head` has retired. An artifact of a version that this call never sees waits for a listing.
    pub fn observe_version(&mut self, head: &Head, manifest: &Manifest) {
        if head.version <= self.position.version {
            return;
        }
        let now = Instant::now();
        // The top layer is the last frame of a run. All other referenced artifacts have one part.
        let run_part_counts = manifest.runs.iter().map(|run| (run.id, run.info.top.part + 1));
        let ids = head.list_artifact_ids().chain(manifest.list_artifact_ids());
        let mut part_counts: BTreeMap<_, _> = ids.map(|id| (id, 1)).collect();
        part_counts.extend(run_part_counts);
        // Without an index, the namespace may just have been deleted and created again.
        let mut needs_listing =
            (self.position.version == 0 && head.index.is_none() && self.unlisted_since_ms.is_none())
                || self.job_ids.iter().any(|&job_id| head.find_job(job_id).is_none());
        for (&id, &part_count) in self.part_counts.iter().filter(|(id, _)| !part_counts.contains_key(id)) {
            self.retired.push((id, part_count, now));
            // A large compaction stores partitioned rows, which no head references.
            needs_listing |= part_count > 1;
        }
        if needs_listing {
            self.request_listing();
        }
        (self.position.version, self.part_counts) = (head.version, part_counts);
        self.job_ids = head.jobs.iter().map(|job| job.id).collect();
    }

    /// Returns a pass to run, if one is due. `is_in_progress` tells the artifacts that this term may
    /// still publish. Those that it has published must be in `head` and its `manifest`, or else they would be
    /// protected by neither. [`Self::observe_version`] must have seen `head`.
    pub fn start_pass<P: Fn(ArtifactId) -> bool>(
        &mut self,
        head: &Head,
        manifest: &Manifest,
        pinned_ids: &[ArtifactId],
        is_flush_pending: bool,
        first_running_job_number: u32,
        is_in_progress: P,
    ) -> Option<impl Future<Output = GcPass> + use<P>> {
        let (now, grace, position) =
            (Instant::now(), self.grace, Position { version: head.version, ..self.position });
        self.get_start_time(head.version).filter(|&start_time| start_time <= now)?;
        let now_ms = self.term.catalog.store.get_environment().get_unix_time_ms();
        let relisted_proof_ms = head.purge.proven_at_ms.filter(|_| self.is_relisting_due(head, now_ms));
        let mut state = self.state.take()?;
        let mut retained = Retained::new(head, manifest, Some(self.term.id));
        retained.add_artifacts(pinned_ids);
        // The collector forgets what is retained, and only a listing would find it again.
        let pinned_ids: rustc_hash::FxHashSet<_> = pinned_ids.iter().collect();
        for (id, part_count, retirement_time) in
            self.retired.extract_if(.., |(id, ..)| !pinned_ids.contains(id))
        {
            state.collector.add_retired(&self.term.namespace.name, id, part_count, retirement_time);
        }
        let may_be_last_pass =
            !is_flush_pending && state.collector.list_retirement_times().all(|time| time + grace <= now);
        let should_list = ((may_be_last_pass && self.unlisted_since_ms.is_none())
            || now >= self.next_listing_time)
            && now >= self.min_listing_time
            && !self.is_listed_at(head.version);
        if should_list {
            (self.next_listing_time, self.unlisted_since_ms) = (now + self.listing_interval, None);
        }
        if should_list && matches!(self.full_collection, Some(FullCollection::Requested)) {
            self.full_collection = Some(FullCollection::Listing);
        }
        let term = self.term.clone();
        let proves_erasure = relisted_proof_ms.is_some()
            || matches!(self.full_collection, Some(FullCollection::Listing))
            || head.discarded_at_ms.is_some_and(|time_ms| time_ms + self.erasure_delay_ms <= now_ms);
        let listing_kind =
            should_list.then_some(if proves_erasure { ListingKind::Verified } else { ListingKind::Plain });
        let revocation = (should_list && proves_erasure)
            .then(|| {
                StopRevokedJobs::new(term.namespace.name.clone(), head, term.id, first_running_job_number)
            })
            .map(|request| (request, self.cluster.clone()));
        Some(async move {
            let has_unconfirmed_node = match revocation {
                Some((request, cluster)) => !request.send_to_nodes(&cluster).await,
                None => false,
            };
            let result = state.run_pass(&term, grace, retained, listing_kind, is_in_progress).await;
            if let Err(error) = &result {
                tracing::warn!(%error, namespace = %term.namespace.name, "garbage collection failed and is tried again");
                metrics::counter!("pagevec_maintenance_failures_total").increment(1);
            }
            if matches!(result, Ok(Some(_))) {
                state.relisted_proof_ms = relisted_proof_ms.or(state.relisted_proof_ms);
            }
            GcPass { state, position, result, has_unconfirmed_node }
        })
    }

    pub fn end_pass(&mut self, pass: GcPass) {
        let now = Instant::now();
        self.has_last_pass_failed = pass.result.is_err();
        if self.has_last_pass_failed {
            // Only a later listing finds what this pass has missed.
            self.request_listing();
            self.failure_ms.get_or_insert(self.term.catalog.store.get_environment().get_unix_time_ms());
        } else if let Ok(Some(listing)) = pass.result {
            self.last_listing = Some((pass.position, listing));
            self.min_listing_time = now + LISTING_INTERVAL_PER_OBJECT * listing.kept_count as u32;
        }
        // A pass also succeeds while all garbage is in its grace period.
        let has_collected =
            pass.state.deleted_count > 0 || pass.state.collector.list_retirement_times().next().is_none();
        if pass.result.is_ok() && self.last_listing.is_some() && has_collected {
            self.failure_ms = None;
        }
        match self.full_collection {
            Some(FullCollection::Listing) if pass.has_unconfirmed_node => self.full_collection = None,
            Some(FullCollection::Listing) if matches!(pass.result, Ok(Some(_))) => {
                let job_versions = pass.state.job_versions.clone();
                self.full_collection = Some(FullCollection::Listed { end_time: now, job_versions });
            }
            Some(FullCollection::Requested | FullCollection::Listing) => self.request_full_collection(),
            _ => {}
        }
        (self.state, self.next_pass_time) = (Some(pass.state), now + self.pass_interval);
    }
}

impl PassState {
    async fn run_pass(
        &mut self,
        term: &Term,
        grace: Duration,
        mut retained: Retained,
        listing_kind: Option<ListingKind>,
        is_in_progress: impl Fn(ArtifactId) -> bool,
    ) -> Result<Option<ListingStatistics>> {
        let (store, name) = (&term.catalog.store, &term.namespace.name);
        self.deleted_count = 0;
        self.job_versions = self.pins.resolve_pins(store, name, &mut retained, find_erased_version).await?;
        // The epoch of an import has its parts, and the log objects of the swaps that lost to its registration.
        self.job_versions.extend(retained.get_job_ids().iter().map(|&job_id| (job_id, job_id - 1)));
        let mut listing = None;
        if let Some(kind) = listing_kind {
            let statistics = match kind {
                ListingKind::Plain => {
                    self.collector.list_garbage(store, name, &retained, is_in_progress).await?
                }
                ListingKind::Verified => {
                    let id = IdAllocator::for_job(term.id, SENTINEL_JOB_NUMBER, store.get_environment())
                        .allocate_id();
                    self.collector
                        .list_garbage_with_sentinels(store, name, &retained, is_in_progress, id)
                        .await?
                }
            };
            term.namespace.observe_published_version(statistics.proven_version);
            listing = Some(statistics);
        }
        if listing.is_some() || self.collector.list_retirement_times().any(|time| time.elapsed() >= grace) {
            // This fails if the head has been lost. The older head that an operator may recover needs the garbage.
            let head = term.catalog.head_reader.confirm_head(&term.namespace).await?;
            if head.find_job(term.id).is_none() {
                return Ok(None);
            }
            if self.collector.list_retirement_times().any(|time| time.elapsed() >= grace) {
                // `retained` derives from a durable version. So only a recovery, which revokes the job, can need more.
                if read_stored_head(term, retained.version).await?.find_job(term.id).is_none() {
                    return Ok(None);
                }
                raise_marker_version(store, name, retained.version).await?;
                self.deleted_count = self.collector.delete_expired(store, &retained, grace).await?;
                metrics::counter!("pagevec_collected_objects_total").increment(self.deleted_count as u64);
            }
        }
        Ok(listing)
    }
}

/// Returns the content of the head object. Fails unless both it and its copy have reached `version`, because a recovery
/// from an older one needs the garbage.
async fn read_stored_head(term: &Term, version: u64) -> Result<Arc<Head>> {
    let read_head = async || {
        let pair = HeadPair::read(&term.catalog.store, &term.namespace.name, Priority::Head).await?;
        pair.check_writer_support(&term.namespace.name)?;
        let HeadPair { stored, copy } = pair;
        Result::<_>::Ok(
            (stored.head.version.min(copy.get_proven_version()) >= version).then_some(stored.head),
        )
    };
    if let Some(head) = read_head().await? {
        return Ok(head);
    }
    term.commit_control(Control::Advance).await?;
    read_head().await?.ok_or_else(|| {
        Error::new(
            ErrorCode::StoreUnavailable,
            format!("the head or its copy is older than version {version}"),
        )
    })
}
