//! Getting a maintenance leader to every namespace that has work, without polling idle ones.
//!
//! The committer notifies an indexer after its swaps. Indexers scan the heads when they start and when a
//! node disappears, since that node may have had a pending notification or led a namespace. An election only
//! chooses who tries: registering the job revokes any other leader.

mod head_scan;
mod scan_cache;
mod superseded_fleets;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done, select};
use pagevec_catalog::{
    ArtifactId, PlacementSummary, find_proven_version, get_epoch, list_artifacts, list_names_with_artifacts,
    list_namespace_names, read_creation_marker, read_manifest,
};
use pagevec_cluster::{Cluster, Member, Role};
use pagevec_error::{ErrorCode, Result, catch_panic};
use pagevec_serving::state::{Head, Manifest, list_committed_imports};
use pagevec_serving::{
    Control, LATE_SWAP_DELAY, LoadedVersion, Namespace, NamespaceRegistry, RepairMirror, WAKE_TIMEOUT, Wake,
    check_namespace_name, find_job_holder,
};
use pagevec_storage::{Environment, Priority, StoreError};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use self::head_scan::ScanState;
use crate::collection::garbage_collector::{TermCause, find_listing_time};
use crate::collection::mirror::{MirrorRepair, is_mirror_adoption_due};
use crate::collection::purge::is_proof_due;
use crate::collection::revocation::RevocableTasks;
use crate::jobs::JobServices;
use crate::placement::fleet_monitor::SETTLING_DELAY_DIVISOR;
use crate::placement::rebalancer::is_placement_due;
use crate::scheduling::admission::{FlushAdmission, acquire_permit, run_admitted};
use crate::scheduling::flush_policy::{FlushState, LogSize};
use crate::scheduling::indexer_monitor::spawn_indexer_monitor;
use crate::scheduling::planner::CompactionPolicy;
use crate::scheduling::scheduler::Scheduler;
use crate::scheduling::stalled_terms::{StallAdmission, is_waiting_for_writers};
use crate::scheduling::term::{CatalogClient, Term};

/// How often an indexer checks on another node that leads an unsettled namespace.
pub(crate) const STANDBY_INTERVAL: Duration = Duration::from_secs(2);
/// A takeover abandons the builds in progress, so the leader has to fail this many checks in a row.
const TAKEOVER_FAILURE_COUNT: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The delay after a failed term doubles up to this, because each attempt costs a swap and a log line.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// Bounds the error that a jump of the wall clock causes in a sleep.
const MAX_SLEEP: Duration = Duration::from_secs(600);

/// The per-namespace state of a [`Supervisor`]. It outlives the [`Namespace`], which may be closed between terms.
#[derive(Default)]
pub struct SupervisorState {
    is_supervised: AtomicBool,
    changed: Notify,
    flush: Arc<FlushState>,
    mirror_repair: Arc<MirrorRepair>,
    /// See [`Namespace::get_min_version`].
    min_version: AtomicU64,
    /// Whether a rollback of both the head and its copy before this node started is ruled out. Until then, a write
    /// leads to a listing, which finds the newer objects.
    is_head_verified: AtomicBool,
    /// The newest known version at the end of this node's last term. Before its first, the first version that it could lead, or 0.
    term_end_version: AtomicU64,
    /// A manifest's id, and the wall-clock time of its first erasure.
    first_erasure: Mutex<(Option<ArtifactId>, Option<u64>)>,
}

/// When a namespace has work next. Both are `None` if it has none.
#[derive(Clone, Copy)]
struct NextWork {
    /// Wall-clock time.
    due_ms: Option<u64>,
    flush_time: Option<Instant>,
}

impl NextWork {
    const NOW: Self = Self { due_ms: Some(0), flush_time: None };

    fn get_delay(self, environment: &Environment) -> Option<Duration> {
        let due_delay_ms = self.due_ms.map(|due_ms| due_ms.saturating_sub(environment.get_unix_time_ms()));
        let flush_delay = self.flush_time.map(|time| time.saturating_duration_since(Instant::now()));
        due_delay_ms.map(Duration::from_millis).into_iter().chain(flush_delay).min()
    }
}

/// Runs one task for each namespace that has scheduled work.
pub struct Supervisor {
    pub cluster: Arc<Cluster>,
    pub environment: Environment,
    pub namespaces: Arc<NamespaceRegistry>,
    pub catalog: CatalogClient,
    pub services: Arc<JobServices>,
    /// The wall-clock time at which this node started.
    pub start_ms: u64,
    pub states: Mutex<BTreeMap<Arc<str>, Arc<SupervisorState>>>,
    /// From the last head that this node has read of each namespace with an index.
    pub placement_summaries: Mutex<BTreeMap<String, Option<PlacementSummary>>>,
    pub scan_state: ScanState,
    pub revocable_tasks: Arc<RevocableTasks>,
}

impl Supervisor {
    pub fn wake_namespace(self: &Arc<Self>, request: Wake) -> Result<()> {
        check_namespace_name(&request.namespace)?;
        self.scan_state.record_wake(&request.namespace);
        let mut states = self.states.lock();
        let state = states.entry(request.namespace.clone()).or_default();
        state.flush.requested_version.fetch_max(request.flush_version, Ordering::SeqCst);
        state.changed.notify_one();
        if !state.is_supervised.swap(true, Ordering::SeqCst) {
            self.cluster.spawn(self.clone().supervise(request.namespace, state.clone()));
        }
        Ok(())
    }

    /// An indexer without a mirror ignores the request, because it could not repair anything.
    pub fn request_mirror_repair(self: &Arc<Self>, request: RepairMirror) -> Result<()> {
        let RepairMirror { namespace, damaged_parts } = request;
        check_namespace_name(&namespace)?;
        if self.catalog.store.get_mirror().is_none() {
            return Ok(());
        }
        self.states.lock().entry(namespace.clone()).or_default().mirror_repair.add_request(damaged_parts);
        self.wake_namespace(Wake { namespace, flush_version: 0 })
    }

    /// Has each queued log flushed when the budget allows it.
    pub(crate) async fn start_granted_flushes(self: Arc<Self>) {
        loop {
            self.wake_namespace(self.services.flush_policy.budget.wait_for_grant().await).ok();
        }
    }

    /// Ends the supervision of `name` and returns true, unless it has been woken meanwhile.
    fn try_end_supervision(&self, name: &str, state: &SupervisorState) -> bool {
        let mut states = self.states.lock();
        if state.changed.notified().now_or_never().is_some() {
            return false;
        }
        state.is_supervised.store(false, Ordering::SeqCst);
        if !state.is_head_verified.load(Ordering::SeqCst) {
            states.remove(name);
        }
        true
    }

    /// Leads the namespace whenever it has work and no other live leader, until no work is scheduled.
    async fn supervise(self: Arc<Self>, name: Arc<str>, state: Arc<SupervisorState>) {
        let (mut failure_count, mut retry_delay) = (0, RETRY_DELAY);
        loop {
            timeout(Duration::ZERO, state.changed.notified()).await.ok();
            // Boxed, so that the tasks of thousands of waiting namespaces stay small.
            let check = Box::pin(async {
                let namespace = self.namespaces.open(&name)?;
                namespace.observe_published_version(state.min_version.load(Ordering::SeqCst));
                let result = self.check_leader(&namespace, &state, &mut failure_count).await;
                state.min_version.store(namespace.get_min_version(), Ordering::SeqCst);
                result
            });
            let start = Instant::now();
            let result = catch_panic("the maintenance leader", check).await.flatten();
            if result.is_ok() || start.elapsed() > MAX_RETRY_DELAY {
                retry_delay = RETRY_DELAY;
            }
            match result {
                Ok(NextWork { due_ms: None, flush_time: None })
                    if self.try_end_supervision(&name, &state) =>
                {
                    return;
                }
                Ok(next_work) => {
                    while let Some(delay) =
                        next_work.get_delay(&self.environment).filter(|delay| !delay.is_zero())
                        && timeout(delay.min(MAX_SLEEP), state.changed.notified()).await.is_err()
                    {
                    }
                }
                // `VersionRetired` is a missing object. A takeover can cause that once, but not repeatedly.
                Err(error)
                    if matches!(
                        error.code,
                        ErrorCode::HeadLost
                            | ErrorCode::CorruptData
                            | ErrorCode::UnsupportedFormat
                            | ErrorCode::VersionRetired
                    ) =>
                {
                    if retry_delay > RETRY_DELAY || error.code != ErrorCode::VersionRetired {
                        tracing::error!(%error, namespace = %name, ?retry_delay, "maintenance is stopped");
                        metrics::counter!("pagevec_maintenance_failures_total").increment(1);
                    }
                    sleep(self.environment.add_jitter(retry_delay)).await;
                    retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
                }
                Err(error) => {
                    tracing::info!(%error, namespace = %name, "maintenance was interrupted");
                    sleep(self.environment.add_jitter(RETRY_DELAY)).await;
                }
            }
        }
    }

    /// Leads a term or checks on the leader, if work is due.
    async fn check_leader(
        &self,
        namespace: &Arc<Namespace>,
        state: &SupervisorState,
        failure_count: &mut u32,
    ) -> Result<NextWork> {
        let mut admission = FlushAdmission::default();
        let stall_queue = &self.services.admission_queues.stalled_terms;
        let mut stall_request = pin!(maybe_done(acquire_permit(stall_queue.clone())));
        loop {
            self.cluster.wait_for_standby_state(false).await;
            // The leader cannot reach an excluded node, so each would keep taking over from the other.
            while self.cluster.is_excluded() {
                sleep(STANDBY_INTERVAL).await;
            }
            let head = self.catalog.head_reader.confirm_head(namespace).await?;
            head.features.check_writer_support(&namespace.name)?;
            if head.schema.is_none() || (head.index.is_none() && head.created_at_ms >= self.start_ms) {
                state.is_head_verified.store(head.schema.is_some(), Ordering::SeqCst);
            }
            let holder = find_job_holder(&self.cluster, &namespace.name, &head)
                .filter(|_| *failure_count < TAKEOVER_FAILURE_COUNT);
            let leader = holder.or_else(|| self.cluster.elect(&namespace.name, Role::Indexer));
            let remote_leader = leader.filter(|leader| !self.cluster.is_local(leader));
            let log_only_until_ms = head.log_only_until_ms;
            if log_only_until_ms.is_some()
                && remote_leader.is_none()
                && !state.is_head_verified.load(Ordering::SeqCst)
            {
                let listing = find_proven_version(&self.catalog.store, &namespace.name, head.version).boxed();
                let queue = self.services.admission_queues.gc_passes.clone();
                namespace.observe_published_version(run_admitted(queue, listing).await?);
                state.is_head_verified.store(true, Ordering::SeqCst);
                return Ok(NextWork::NOW);
            }
            self.record_placement_summary(&namespace.name, &head);
            let fleet = self.services.run_builder.fleet_monitor.observe_fleet();
            let due_ms = match head
                .index
                .is_some_and(|index| is_placement_due(&fleet, &namespace.name, index.placement))
                || state.mirror_repair.is_requested()
                || is_mirror_adoption_due(&self.catalog.store, &head)
                || (head.version == 0 && self.has_failed_first_write(&namespace.name).await?)
            {
                true => Some(0),
                false => {
                    let loaded = self.catalog.version_cache.get_loaded_version(namespace);
                    self.find_maintenance_time(&namespace.name, loaded, state, &head).await?
                }
            };
            let now_ms = self.environment.get_unix_time_ms();
            let flush = self.services.flush_policy.plan_flush(
                &namespace.name,
                &state.flush,
                &head,
                head.purge.requested_version,
                now_ms,
            );
            let flush_time =
                log_only_until_ms.map(|_| flush.map_or_else(Instant::now, |plan| plan.start_time));
            let next_work = NextWork { due_ms, flush_time };
            if next_work.get_delay(&self.environment) != Some(Duration::ZERO) {
                return Ok(next_work);
            }
            if let Some(leader) = remote_leader {
                drop(admission);
                // Further queries report the same faults to that leader.
                state.mirror_repair.take_request();
                let flush_version = state.flush.requested_version.load(Ordering::SeqCst);
                let request = Wake { namespace: namespace.name.clone(), flush_version };
                let result = self.cluster.call(&leader, request, WAKE_TIMEOUT).await;
                *failure_count = if result.is_ok() { 0 } else { *failure_count + 1 };
                sleep(self.environment.add_jitter(STANDBY_INTERVAL)).await;
                return Ok(NextWork::NOW);
            }
            let term_end_version = state
                .term_end_version
                .compare_exchange(0, head.version, Ordering::SeqCst, Ordering::SeqCst)
                .map_or_else(|version| version, |_| head.version);
            let is_stalled = (head.collection_failure_ms.is_some()
                || is_waiting_for_writers(&self.cluster, &head))
                && head.find_maintenance_job().is_some()
                && head.version == term_end_version
                && flush.is_none_or(|plan| plan.is_deferred)
                && list_committed_imports(&head).next().is_none();
            if is_stalled && stall_request.as_mut().now_or_never().is_none() {
                admission = FlushAdmission::default();
                let flush_delay =
                    flush.map_or(MAX_SLEEP, |plan| plan.start_time.saturating_duration_since(Instant::now()));
                tokio::select! {
                    biased;
                    () = stall_request.as_mut() => {}
                    () = state.changed.notified() => {}
                    () = sleep(flush_delay.max(RETRY_DELAY)) => {}
                }
                continue;
            }
            let log_size = match flush.map_or(LogSize::Small, |plan| plan.log_size) {
                LogSize::Small if list_committed_imports(&head).next().is_some() => LogSize::Medium,
                log_size => log_size,
            };
            if admission.try_admit(&self.services.admission_queues, log_size) {
                *failure_count = 0;
                let is_log_only = due_ms.is_none_or(|due_ms| due_ms > now_ms);
                let stall_admission =
                    StallAdmission::new(stall_queue.clone(), stall_request.as_mut().take_output());
                // A request that stayed in the queue would hold a permit throughout the term.
                stall_request.set(MaybeDone::Gone);
                self.lead_term(namespace, state, &head, is_log_only, admission, stall_admission).await?;
                state.term_end_version.store(namespace.get_newest_head().version, Ordering::SeqCst);
                return Ok(NextWork::NOW);
            }
            tokio::select! {
                biased;
                () = admission.wait_for_permit() => {}
                () = state.changed.notified() => {}
            }
        }
    }

    /// Returns whether `name`, which has no head, has log objects that were uploaded for version 1. The swap that
    /// begins a term makes them garbage. A marker or any other artifact would show that a head was lost.
    async fn has_failed_first_write(&self, name: &str) -> Result<bool> {
        let (artifacts, other_count) =
            list_artifacts(&self.catalog.store, name, 0, |id| get_epoch(id) == 1).await?;
        Ok(!artifacts.is_empty()
            && other_count == 0
            && read_creation_marker(&self.catalog.store, name).await? == Some(false))
    }

    /// Leads a term that `head` has called for. With `is_log_only`, its log is the only work.
    async fn lead_term(
        &self,
        namespace: &Arc<Namespace>,
        state: &SupervisorState,
        head: &Head,
        is_log_only: bool,
        admission: FlushAdmission,
        stall_admission: StallAdmission,
    ) -> Result<()> {
        let term =
            Term::begin_term(self.catalog.clone(), namespace.clone(), self.cluster.get_local_member().id)
                .await?;
        let (term_id, first_head) = (term.id, term.confirm_head().await?);
        let is_write = |version| first_head.log.iter().rev().any(|entry| entry.version == version);
        let cause = match head.find_maintenance_job() {
            Some(_) => TermCause::Takeover,
            None if is_log_only && (head.version + 1..term.id).all(is_write) => TermCause::Writes,
            None => TermCause::OtherWork,
        };
        let scheduler = Scheduler::new(
            self.services.clone(),
            term,
            &first_head,
            cause,
            state.flush.clone(),
            state.mirror_repair.clone(),
            admission,
        )
        .await?;
        // The write gate does not cover the record mirror, and a superseded fleet can publish no build.
        let maintenance = async {
            tokio::select! {
                biased;
                () = self.cluster.wait_for_standby_state(true) => Err(StoreError::Standby.into()),
                result = scheduler.run_until_idle(&state.changed, stall_admission) => result,
            }
        };
        if let Err(error) =
            self.revocable_tasks.run_task(namespace.name.clone(), term_id, None, maintenance).await
        {
            // If another leader has completed a purge meanwhile, uploads of this term may have followed its listing.
            // Any control operation leads to another one.
            let head = self.catalog.head_reader.confirm_head(namespace).await;
            if head.is_ok_and(|head| {
                head.find_job(term_id).is_none() && head.purge.proof != first_head.purge.proof
            }) {
                self.catalog.commit_client.commit_control(namespace, Control::Advance).await?;
            }
            return Err(error);
        }
        state.is_head_verified.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// Returns the wall-clock time from which `head` has work. The stored time follows from the erasure deadline
    /// of the last leader, and this node's may be shorter.
    async fn find_maintenance_time(
        &self,
        name: &str,
        loaded: Option<Arc<LoadedVersion>>,
        state: &SupervisorState,
        head: &Head,
    ) -> Result<Option<u64>> {
        // A settled head of an earlier format has no valid proof of its purges.
        if is_proof_due(head) {
            return Ok(Some(0));
        }
        let stored_ms =
            head.log_only_until_ms.or(head.maintenance_due_ms).filter(|&time_ms| time_ms != u64::MAX);
        if stored_ms.is_none_or(|due_ms| due_ms <= self.environment.get_unix_time_ms()) {
            return Ok(stored_ms);
        }
        let policy = CompactionPolicy::new(&self.services.config, name);
        let (manifest_id, mut first_erasure_ms) = *state.first_erasure.lock();
        if manifest_id != head.get_manifest_id() {
            let find_erasure_time = |manifest: &Manifest| policy.find_manifest_erasure_time(manifest);
            first_erasure_ms = match loaded {
                Some(loaded) if loaded.index.manifest_id == head.get_manifest_id() => {
                    find_erasure_time(&loaded.index.manifest)
                }
                _ => find_erasure_time(&read_manifest(&self.catalog.store, name, head).await?),
            };
            *state.first_erasure.lock() = (head.get_manifest_id(), first_erasure_ms);
        }
        let listing_ms =
            find_listing_time(&self.services.config, head.discarded_at_ms, head.unlisted_since_ms);
        Ok([first_erasure_ms, listing_ms, stored_ms].into_iter().flatten().min())
    }

    /// Scans the heads at startup and whenever a member disappears, an indexer fails, a head is recovered or the fleet
    /// is promoted, and again for the swaps that were in flight.
    pub(crate) async fn watch_for_orphaned_namespaces(self: Arc<Self>) {
        let mut rescans = self.cluster.subscribe_to_rescans();
        let indexer_failed = spawn_indexer_monitor(&self.cluster);
        // A predecessor in this node's slot has not left either.
        let mut has_departure = self.cluster.get_local_member().generation > 0;
        loop {
            let known = self.cluster.get_members();
            let (departure, rescan) = (pin!(self.wait_for_departure(known)), pin!(rescans.changed()));
            let failure = pin!(indexer_failed.notified());
            let mut trigger = select(departure, select(rescan, failure));
            self.scan_heads_until_success().await;
            if timeout(LATE_SWAP_DELAY, &mut trigger).await.is_err() {
                self.scan_heads_until_success().await;
                let scan_first_writes = async {
                    while has_departure && let Err(error) = self.scan_failed_first_writes().await {
                        tracing::warn!(%error, "cannot scan the bucket for the objects of failed first writes");
                        sleep(self.environment.add_jitter(LATE_SWAP_DELAY)).await;
                    }
                    std::future::pending().await
                };
                tokio::select! {
                    biased;
                    _ = trigger => {}
                    () = scan_first_writes => {}
                }
            }
            has_departure = true;
        }
    }

    fn record_placement_summary(&self, name: &str, head: &Head) {
        match head.index {
            Some(index) => self.placement_summaries.lock().insert(name.to_owned(), index.placement),
            None => self.placement_summaries.lock().remove(name),
        };
    }

    /// Records the query nodes, and wakes the namespaces whose placement no longer suits them.
    pub(crate) async fn watch_fleet(self: Arc<Self>) {
        let interval =
            (self.services.config.fleet_resize_delay / SETTLING_DELAY_DIVISOR / 4).max(RETRY_DELAY);
        loop {
            let (known, fleet) =
                (self.cluster.get_members(), self.services.run_builder.fleet_monitor.observe_fleet());
            for (name, _) in self
                .placement_summaries
                .lock()
                .iter()
                .filter(|entry| is_placement_due(&fleet, entry.0, *entry.1))
            {
                self.wake_namespace(Wake { namespace: name.as_str().into(), flush_version: 0 }).ok();
            }
            timeout(interval, self.cluster.wait_for_membership_change(&known)).await.ok();
        }
    }

    async fn wait_for_departure(&self, mut known: Arc<Vec<Member>>) {
        let list_ids = |members: &[Member]| members.iter().map(|member| member.id).collect::<BTreeSet<_>>();
        loop {
            self.cluster.wait_for_membership_change(&known).await;
            let members = self.cluster.get_members();
            if !list_ids(&known).is_subset(&list_ids(&members)) {
                return;
            }
            known = members;
        }
    }

    /// Wakes the namespaces whose committer has ended between their first upload and their first swap.
    async fn scan_failed_first_writes(self: &Arc<Self>) -> Result<()> {
        if !self.cluster.rank("", Role::Indexer).iter().take(2).any(|member| self.cluster.is_local(member)) {
            return Ok(());
        }
        let mut names = list_names_with_artifacts(&self.catalog.store, Priority::Background).await?;
        for name in list_namespace_names(&self.catalog.store).await? {
            names.remove(&name);
        }
        for name in names.into_iter().filter(|name| check_namespace_name(name).is_ok()) {
            if self.has_failed_first_write(&name).await? {
                self.wake_namespace(Wake { namespace: name.into(), flush_version: 0 })?;
            }
        }
        Ok(())
    }

    async fn scan_heads_until_success(self: &Arc<Self>) {
        while let Err(error) = self.scan_heads().await {
            tracing::warn!(%error, "cannot scan the namespaces for work");
            sleep(self.environment.add_jitter(RETRY_DELAY)).await;
        }
    }
}
