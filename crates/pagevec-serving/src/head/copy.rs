//! Reading the copy of a head, and updating it before a commit is acknowledged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use pagevec_catalog::{HeadCopy, write_copy_artifact};
use pagevec_cluster::Cluster;
use pagevec_error::{Error, ErrorCode, Result, catch_panic};
use pagevec_index::Schema;
use pagevec_storage::{Environment, Store, StoreError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::stored::get_newest_stored_head;
use super::swap::SwapFailure;
use crate::election::Election;
use crate::namespace::Namespace;
use crate::state::{HeadContent, ImportState, StoredHead};

/// How long the committer, which normally writes the copy itself, relies on its knowledge of the copy.
const COMMITTER_CACHE_LIFETIME: Duration = Duration::from_secs(60);
/// The same for any other node.
const CACHE_LIFETIME: Duration = Duration::from_secs(2);
/// The time for which a commit waits for one update of the copy.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// A node's view of the copy of one head.
#[derive(Default)]
pub struct HeadCopyState {
    newest: Mutex<HeadCopy>,
    /// When `newest` is read again in the background, and when it is no longer relied on.
    refresh_and_expiry_times: Mutex<Option<(Instant, Instant)>>,
    /// When another node last returned a head that it had checked.
    peer_check_time: Mutex<Option<Instant>>,
    read_lock: tokio::sync::Mutex<()>,
    /// The swap id of the last proposal that this node wrote to the copy.
    proposed_swap_id: Mutex<Option<u64>>,
    /// The newest published version that a recovery is known to keep.
    recoverable_version: AtomicU64,
    write_lock: tokio::sync::Mutex<()>,
    is_repairing: AtomicBool,
}

/// The part of [`Namespace::get_min_version`] that comes from reading the copy or listing the artifacts.
#[derive(Default)]
struct ProvenVersion(AtomicU64);

pub fn get_proven_version(namespace: &Namespace) -> u64 {
    namespace.get_state::<ProvenVersion>().0.load(Ordering::SeqCst)
}

/// Like [`Namespace::observe_published_version`], but a head read in progress is also checked against `version`.
pub fn observe_proven_version(namespace: &Namespace, version: u64) {
    namespace.observe_published_version(version);
    namespace.get_state::<ProvenVersion>().0.fetch_max(version, Ordering::SeqCst);
}

impl HeadCopyState {
    /// Records that another node has returned a checked head.
    /// It is as new as the copy, so the nodes that replace a failed committer need not all read it.
    pub fn record_peer_check(&self) {
        *self.peer_check_time.lock() = Some(Instant::now());
    }

    /// Returns whether this node has looked for the copy, and has never found a valid one.
    pub fn is_missing(&self) -> bool {
        let has_been_read = self.refresh_and_expiry_times.lock().is_some();
        has_been_read && self.newest.lock().version == 0
    }

    pub fn has_expired(&self) -> bool {
        self.refresh_and_expiry_times.lock().is_none_or(|(_, expiry_time)| Instant::now() >= expiry_time)
    }

    /// Returns the copy as this node last saw it.
    pub fn get_copy(&self) -> HeadCopy {
        self.newest.lock().clone()
    }
}

/// Reads and writes the copies of heads.
pub struct HeadCopier {
    pub cluster: Arc<Cluster>,
    pub store: Store,
    pub environment: Environment,
    pub election: Arc<Election>,
}

impl HeadCopier {
    /// Gives the head guard a recent version of the copy. Under steady queries, no caller waits for a read.
    pub async fn refresh_head_copy(self: &Arc<Self>, namespace: &Arc<Namespace>) -> Result<()> {
        let (state, now) = (&namespace.get_state::<HeadCopyState>(), Instant::now());
        if let Some((refresh_time, expiry_time)) = &mut *state.refresh_and_expiry_times.lock()
            && now < *expiry_time
        {
            if now >= *refresh_time {
                *refresh_time = *expiry_time;
                let (copier, namespace) = (self.clone(), namespace.clone());
                self.cluster.spawn(async move { drop(copier.read_head_copy(&namespace).await) });
            }
            return Ok(());
        }
        if state.peer_check_time.lock().is_some_and(|time| now < time + CACHE_LIFETIME) {
            return Ok(());
        }
        let _lock = state.read_lock.lock().await;
        if !state.has_expired() {
            return Ok(());
        }
        self.read_head_copy(namespace).await
    }

    async fn read_head_copy(&self, namespace: &Namespace) -> Result<()> {
        let copy = HeadCopy::read::<Schema, ImportState>(&self.store, &namespace.name).await?;
        observe_proven_version(namespace, copy.get_proven_version());
        self.observe_head_copy(namespace, copy);
        Ok(())
    }

    fn observe_head_copy(&self, namespace: &Namespace, copy: HeadCopy) {
        namespace.observe_published_version(copy.get_proven_version());
        let is_committer = self.cluster.is_local(&self.election.elect_committer(namespace));
        let (now, lifetime) =
            (Instant::now(), if is_committer { COMMITTER_CACHE_LIFETIME } else { CACHE_LIFETIME });
        let mut newest = namespace.get_state::<HeadCopyState>().newest.lock();
        // A withdrawn proposal lowers the version by one.
        if copy.version >= newest.get_proven_version() {
            *newest = copy;
        }
        *namespace.get_state::<HeadCopyState>().refresh_and_expiry_times.lock() =
            Some((now + lifetime / 2, now + lifetime));
    }

    /// Repeats the swap of the copy if `stored` is its base, and returns whether the head must be read again.
    /// Either that swap has not been applied, or it was acknowledged and then rolled back.
    pub async fn roll_forward(
        &self,
        namespace: &Namespace,
        stored: &StoredHead,
        min_version: u64,
    ) -> Result<bool> {
        let state = namespace.get_state::<HeadCopyState>();
        let copy = state.get_copy();
        // The proposer knows whether it had acknowledged the swap before it read `stored`.
        let is_unacknowledged =
            *state.proposed_swap_id.lock() == Some(copy.swap_id) && min_version < copy.version;
        if is_unacknowledged || !copy.is_successor_of(&stored.head) {
            return Ok(false);
        }
        let (copy, is_applied) = HeadCopy::roll_forward(&self.store, &namespace.name, stored).await?;
        self.environment.count_event_if(is_applied, "head rolled forward");
        if is_applied {
            let version = copy.version;
            tracing::warn!(namespace = %namespace.name, version, "the head was one version behind its copy, and is rolled forward");
        }
        self.observe_head_copy(namespace, copy);
        Ok(true)
    }

    async fn update_copy(
        &self,
        namespace: &Namespace,
        content: &HeadContent,
        is_published: bool,
    ) -> Result<HeadCopy, SwapFailure> {
        let state = namespace.get_state::<HeadCopyState>();
        let update = state.get_copy().update(&self.store, &namespace.name, content, is_published);
        let copy = timeout(WRITE_TIMEOUT, catch_panic("the head copy writer", update)).await.map_err(
            |_| {
                let message = format!("the copy of the head was not stored within {WRITE_TIMEOUT:?}");
                Error::new(ErrorCode::StoreUnavailable, message)
            },
        )???;
        if copy.is_copy_of(&content.0) {
            *state.proposed_swap_id.lock() = Some(copy.swap_id);
        }
        self.observe_head_copy(namespace, copy.clone());
        Ok(copy)
    }

    /// Swaps the head from `base` to `proposal`, and writes the copy at the same time. Returns the outcome of the
    /// swap, and the copy if it holds `proposal`. The latter is an error only if that is unknown.
    pub async fn swap_and_copy(
        &self,
        namespace: &Namespace,
        base: &StoredHead,
        proposal: &HeadContent,
    ) -> (Result<Option<StoredHead>, SwapFailure>, Result<Option<HeadCopy>>) {
        // No copy precedes the first head, so that a missing head is always a fault.
        let write_copy = async {
            if base.head.version == 0 {
                return Ok(None);
            }
            match self.update_copy(namespace, proposal, false).await {
                Err(failure) if failure.may_take_effect => Err(failure.error),
                result => Ok(result.ok().filter(|copy| copy.is_copy_of(&proposal.0))),
            }
        };
        let (outcome, copy) = futures::join!(base.swap(&self.store, &namespace.name, proposal), write_copy);
        if let (Ok(Some(stored)), Ok(Some(_))) = (&outcome, &copy) {
            namespace
                .get_state::<HeadCopyState>()
                .recoverable_version
                .fetch_max(stored.head.version, Ordering::SeqCst);
        }
        (outcome.map_err(SwapFailure::from), copy)
    }

    /// Replaces `copy`, which holds a proposal that cannot be swapped in, with its `base`. Returns false if the copy
    /// has changed since.
    pub async fn withdraw_proposal(
        &self,
        namespace: &Namespace,
        copy: HeadCopy,
        base: &StoredHead,
    ) -> Result<bool> {
        let copy = copy
            .replace_content(&self.store, &namespace.name, &base.get_content())
            .await
            .map_err(StoreError::from)?;
        Ok(copy.map(|copy| self.observe_head_copy(namespace, copy)).is_some())
    }

    /// Ensures that a recovery keeps `version`, which this node has swapped in or read.
    pub async fn make_recoverable(self: &Arc<Self>, namespace: &Arc<Namespace>, version: u64) -> Result<()> {
        let state = namespace.get_state::<HeadCopyState>();
        let is_recoverable = || version <= state.recoverable_version.load(Ordering::SeqCst);
        if is_recoverable() {
            return Ok(());
        }
        let _lock = state.write_lock.lock().await;
        if is_recoverable() {
            return Ok(());
        }
        let stored = get_newest_stored_head(namespace).expect("a copy is requested for an observed head");
        if self.update_copy(namespace, &stored.get_content(), true).await.is_err() {
            metrics::counter!("pagevec_head_copy_timeouts_total").increment(1);
            self.start_head_copy(namespace);
            write_copy_artifact(&self.store, &namespace.name, &stored).await?;
        }
        state.recoverable_version.fetch_max(stored.head.version, Ordering::SeqCst);
        Ok(())
    }

    /// Copies the node's newest head object in the background, unless a task is already doing so.
    pub fn start_head_copy(self: &Arc<Self>, namespace: &Arc<Namespace>) {
        if !namespace.get_state::<HeadCopyState>().is_repairing.swap(true, Ordering::SeqCst) {
            self.cluster.spawn(self.clone().repair_copy(namespace.clone()));
        }
    }

    async fn repair_copy(self: Arc<Self>, namespace: Arc<Namespace>) {
        let get_content = || {
            get_newest_stored_head(&namespace)
                .expect("a copy is requested for an observed head")
                .get_content()
        };
        let mut retry_delay = MIN_RETRY_DELAY;
        while let Err(SwapFailure { error, .. }) = self.update_copy(&namespace, &get_content(), true).await {
            if retry_delay == MAX_RETRY_DELAY {
                tracing::warn!(%error, namespace = %namespace.name, "cannot update the copy of the head");
            }
            sleep(self.environment.add_jitter(retry_delay)).await;
            retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
        }
        namespace.get_state::<HeadCopyState>().is_repairing.store(false, Ordering::SeqCst);
    }
}
