//! Getting a maintenance leader to every namespace that has work, without polling idle ones.
//!
//! The committer notifies an indexer after its swaps. Indexers read the heads when they start and when a
//! node disappears, since that node may have had a pending notification or led a namespace. An election only
//! chooses who tries: registering the job revokes any other leader.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::{ArtifactId, list_namespace_names, read_manifest};
use pagevec_cluster::{Cluster, Member, Role};
use pagevec_error::{Error, ErrorCode, Result, catch_panic};
use pagevec_serving::state::{Head, Manifest, StoredHead};
use pagevec_serving::{
    LATE_SWAP_DELAY, Limits, Namespace, NamespaceRegistry, WAKE_TIMEOUT, Wake, find_job_holder,
};
use pagevec_storage::{Environment, Priority};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::jobs::JobServices;
use crate::planner::CompactionPolicy;
use crate::scheduler::Scheduler;
use crate::term::{CatalogClient, Term};

/// How often an indexer checks on another node that leads an unsettled namespace.
const STANDBY_INTERVAL: Duration = Duration::from_secs(2);
/// A takeover abandons the builds in progress, so the leader has to fail this many checks in a row.
const TAKEOVER_FAILURE_COUNT: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The delay after a failed term doubles up to this, because each attempt costs a swap and a log line.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// Bounds the error that a jump of the wall clock causes in a sleep.
const MAX_SLEEP: Duration = Duration::from_secs(600);
const SCAN_CONCURRENCY: usize = 32;

/// The per-namespace state of a [`Supervisor`].
#[derive(Default)]
struct SupervisorState {
    is_supervised: AtomicBool,
    changed: Notify,
    /// A manifest's id, and the wall-clock time of its first erasure.
    first_erasure: Mutex<(Option<ArtifactId>, Option<u64>)>,
}

/// Runs one task for each namespace that has scheduled work.
pub struct Supervisor {
    pub cluster: Arc<Cluster>,
    pub environment: Environment,
    pub namespaces: Arc<NamespaceRegistry>,
    pub catalog: CatalogClient,
    pub services: Arc<JobServices>,
    pub limits: Limits,
}

impl Supervisor {
    pub fn wake_namespace(self: &Arc<Self>, name: &str) -> Result<()> {
        let namespace = self.namespaces.open(name)?;
        namespace.get_state::<SupervisorState>().changed.notify_one();
        if !namespace.get_state::<SupervisorState>().is_supervised.swap(true, Ordering::SeqCst) {
            self.cluster.spawn(self.clone().supervise(namespace));
        }
        Ok(())
    }

    /// Leads the namespace whenever it has work and no other live leader, until no work is scheduled.
    async fn supervise(self: Arc<Self>, namespace: Arc<Namespace>) {
        let state = &namespace.get_state::<SupervisorState>();
        let (mut failure_count, mut retry_delay) = (0, RETRY_DELAY);
        loop {
            timeout(Duration::ZERO, state.changed.notified()).await.ok();
            let check = self.check_leader(&namespace, &mut failure_count);
            let start = Instant::now();
            let result = catch_panic("the maintenance leader", check).await.flatten();
            if result.is_ok() || start.elapsed() > MAX_RETRY_DELAY {
                retry_delay = RETRY_DELAY;
            }
            match result {
                Ok(Some(due_ms)) => {
                    let get_delay =
                        || Duration::from_millis(due_ms.saturating_sub(self.environment.get_unix_time_ms()));
                    while !get_delay().is_zero()
                        && timeout(get_delay().min(MAX_SLEEP), state.changed.notified()).await.is_err()
                    {
                    }
                }
                Ok(None) => {
                    // A wake-up from here on either starts another supervisor or is seen below.
                    state.is_supervised.store(false, Ordering::SeqCst);
                    let is_woken = timeout(Duration::ZERO, state.changed.notified()).await.is_ok();
                    if !is_woken || state.is_supervised.swap(true, Ordering::SeqCst) {
                        return;
                    }
                }
                // `VersionRetired` is a missing object. A takeover can cause that once, but not repeatedly.
                Err(error)
                    if matches!(
                        error.code,
                        ErrorCode::HeadLost | ErrorCode::CorruptData | ErrorCode::VersionRetired
                    ) =>
                {
                    if retry_delay > RETRY_DELAY || error.code != ErrorCode::VersionRetired {
                        tracing::error!(%error, namespace = %namespace.name, ?retry_delay, "maintenance is stopped");
                        metrics::counter!("pagevec_maintenance_failures_total").increment(1);
                    }
                    sleep(self.environment.add_jitter(retry_delay)).await;
                    retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
                }
                Err(error) => {
                    tracing::info!(%error, namespace = %namespace.name, "maintenance was interrupted");
                    sleep(self.environment.add_jitter(RETRY_DELAY)).await;
                }
            }
        }
    }

    /// Leads a term or checks on the leader, if work is due. Returns the wall-clock time of the next check.
    async fn check_leader(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        failure_count: &mut u32,
    ) -> Result<Option<u64>> {
        let head = self.catalog.head_reader.confirm_head(namespace).await?;
        let due_ms = self.find_maintenance_time(namespace, &head).await?;
        if due_ms.is_none_or(|due_ms| due_ms > self.environment.get_unix_time_ms()) {
            return Ok(due_ms);
        }
        let holder =
            find_job_holder(&self.cluster, &head).filter(|_| *failure_count < TAKEOVER_FAILURE_COUNT);
        match holder.or_else(|| self.cluster.elect(&namespace.name, Role::Indexer)) {
            Some(leader) if !self.cluster.is_local(&leader) => {
                let result = self.cluster.call(&leader, Wake(namespace.name.clone()), WAKE_TIMEOUT).await;
                *failure_count = if result.is_ok() { 0 } else { *failure_count + 1 };
                sleep(self.environment.add_jitter(STANDBY_INTERVAL)).await;
            }
            _ => {
                *failure_count = 0;
                let (leader_id, is_takeover) =
                    (self.cluster.get_local_member().id, head.find_maintenance_job().is_some());
                let term = Term::begin_term(self.catalog.clone(), namespace.clone(), leader_id).await?;
                let scheduler =
                    Scheduler::new(self.services.clone(), self.limits.clone(), term, is_takeover).await?;
                scheduler.run_until_idle(&namespace.get_state::<SupervisorState>().changed).await?;
            }
        }
        Ok(Some(0))
    }

    /// Returns the wall-clock time from which `head` has work. The stored time follows from the erasure deadline
    /// of the last leader, and this node's may be shorter.
    async fn find_maintenance_time(&self, namespace: &Namespace, head: &Head) -> Result<Option<u64>> {
        let Some(stored_ms) =
            head.maintenance_due_ms.filter(|&due_ms| due_ms > self.environment.get_unix_time_ms())
        else {
            return Ok(head.maintenance_due_ms);
        };
        let policy = CompactionPolicy::new(&self.services.config, &namespace.name);
        let (manifest_id, mut first_erasure_ms) =
            *namespace.get_state::<SupervisorState>().first_erasure.lock();
        if manifest_id != head.get_manifest_id() {
            let find_erasure_time = |manifest: &Manifest| policy.find_erasure_time(&manifest.runs);
            first_erasure_ms = match self.catalog.snapshot_cache.get_snapshot(namespace) {
                Some(loaded) if loaded.index.manifest_id == head.get_manifest_id() => {
                    find_erasure_time(&loaded.index.manifest)
                }
                _ => find_erasure_time(&read_manifest(&self.catalog.store, &namespace.name, head).await?),
            };
            *namespace.get_state::<SupervisorState>().first_erasure.lock() =
                (head.get_manifest_id(), first_erasure_ms);
        }
        let listing_ms = head.discarded_at_ms.map(|time_ms| time_ms + policy.erasure_delay_ms);
        Ok([first_erasure_ms, listing_ms, Some(stored_ms)].into_iter().flatten().min())
    }

    /// Scans the heads at startup and whenever a member disappears, and again for the swaps that were in flight.
    pub(crate) async fn watch_for_orphaned_namespaces(self: Arc<Self>) {
        loop {
            let known = self.cluster.get_members();
            let mut departure = pin!(self.wait_for_departure(known));
            self.scan_heads_until_success().await;
            if timeout(LATE_SWAP_DELAY, &mut departure).await.is_err() {
                self.scan_heads_until_success().await;
                departure.await;
            }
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

    async fn scan_heads_until_success(self: &Arc<Self>) {
        while let Err(error) = self.scan_heads().await {
            tracing::warn!(%error, "cannot scan the namespaces for work");
            sleep(self.environment.add_jitter(RETRY_DELAY)).await;
        }
    }

    async fn scan_heads(self: &Arc<Self>) -> Result<()> {
        let mut names =
            list_namespace_names(&self.catalog.store, "", None, None, Priority::Background).await?;
        // The election skips a node that is still joining, so two indexers look at each name.
        names.retain(|name| {
            self.cluster.rank(name, Role::Indexer).iter().take(2).any(|member| self.cluster.is_local(member))
        });
        let check_head = |name: String| async move {
            match StoredHead::read(&self.catalog.store, &name, Priority::Background).await {
                Ok(stored) if stored.head.maintenance_due_ms.is_none() => {}
                Err(error) if !error.is_corrupt() => return Err(error.into()),
                // The supervisor retries a corrupt head, which must not keep the scan from the other namespaces.
                _ => self.wake_namespace(&name)?,
            }
            Ok::<_, Error>(())
        };
        stream::iter(names).map(Ok).try_for_each_concurrent(SCAN_CONCURRENCY, check_head).await
    }
}
