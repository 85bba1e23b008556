//! Reading the copy of a head, and updating it before a commit is acknowledged.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use pagevec_catalog::HeadCopy;
use pagevec_cluster::Cluster;
use pagevec_error::{Result, catch_panic};
use pagevec_index::Schema;
use pagevec_storage::{Environment, Store};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::stored::get_newest_stored_head;
use crate::election::Election;
use crate::namespace::Namespace;
use crate::state::ImportState;

/// How long the committer, which normally writes the copy itself, relies on its knowledge of the copy.
const COMMITTER_CACHE_LIFETIME: Duration = Duration::from_secs(60);
/// The same for any other node.
const CACHE_LIFETIME: Duration = Duration::from_secs(2);
/// A commit is durable without its copy, so it is acknowledged after this time while the attempts continue.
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
    /// The commits that wait for the copy, by version. `None` while no task writes it.
    waiters: Mutex<Option<Vec<Waiter>>>,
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

type Waiter = (u64, oneshot::Sender<()>);

impl HeadCopyState {
    /// Records that another node has returned a checked head.
    /// It is as new as the copy, so the nodes that replace a failed committer need not all read it.
    pub fn record_peer_check(&self) {
        *self.peer_check_time.lock() = Some(Instant::now());
    }

    /// Returns whether this node has looked for the copy, and has never found a valid one.
    pub fn is_missing(&self) -> bool {
        let has_been_read = self.refresh_and_expiry_times.lock().is_some();
        has_been_read && self.get_version() == 0
    }

    pub fn has_expired(&self) -> bool {
        self.refresh_and_expiry_times.lock().is_none_or(|(_, expiry_time)| Instant::now() >= expiry_time)
    }

    /// Returns the newest version that the copy is known to have had.
    pub fn get_version(&self) -> u64 {
        self.newest.lock().version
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
        observe_proven_version(namespace, copy.version);
        self.observe_head_copy(namespace, copy);
        Ok(())
    }

    fn observe_head_copy(&self, namespace: &Namespace, copy: HeadCopy) {
        namespace.observe_published_version(copy.version);
        let is_committer = self.cluster.is_local(&self.election.elect_committer(namespace));
        let (now, lifetime) =
            (Instant::now(), if is_committer { COMMITTER_CACHE_LIFETIME } else { CACHE_LIFETIME });
        let mut newest = namespace.get_state::<HeadCopyState>().newest.lock();
        if copy.version >= newest.version {
            *newest = copy;
        }
        *namespace.get_state::<HeadCopyState>().refresh_and_expiry_times.lock() =
            Some((now + lifetime / 2, now + lifetime));
    }

    /// Waits up to [`WRITE_TIMEOUT`] until the copy includes `version`.
    pub async fn wait_for_version(self: &Arc<Self>, namespace: &Arc<Namespace>, version: u64) {
        if namespace.get_state::<HeadCopyState>().get_version() < version
            && timeout(WRITE_TIMEOUT, self.request_head_copy(namespace, version)).await.is_err()
        {
            metrics::counter!("pagevec_head_copy_timeouts_total").increment(1);
        }
    }

    /// Copies the node's newest head object in the background, unless a task is already doing so.
    pub fn start_head_copy(self: &Arc<Self>, namespace: &Arc<Namespace>) {
        if namespace.get_state::<HeadCopyState>().waiters.lock().is_none() {
            drop(self.request_head_copy(namespace, 1));
        }
    }

    /// Starts to copy the node's newest head object. The receiver completes when the copy includes `version`.
    fn request_head_copy(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        version: u64,
    ) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let start_task = || {
            self.cluster.spawn(self.clone().write_head_copies(namespace.clone()));
            Vec::new()
        };
        namespace
            .get_state::<HeadCopyState>()
            .waiters
            .lock()
            .get_or_insert_with(start_task)
            .push((version, sender));
        receiver
    }

    async fn write_head_copies(self: Arc<Self>, namespace: Arc<Namespace>) {
        let (state, mut retry_delay) = (&namespace.get_state::<HeadCopyState>(), MIN_RETRY_DELAY);
        loop {
            let stored =
                get_newest_stored_head(&namespace).expect("a copy is requested for an observed head");
            let update = state.newest.lock().clone().update(&self.store, &namespace.name, &stored);
            match catch_panic("the head copy writer", update).await.and_then(|result| Ok(result?)) {
                Ok(copy) => {
                    self.observe_head_copy(&namespace, copy);
                    retry_delay = MIN_RETRY_DELAY;
                }
                Err(error) => {
                    if retry_delay == MAX_RETRY_DELAY {
                        tracing::warn!(%error, namespace = %namespace.name, "cannot update the copy of the head");
                    }
                    sleep(self.environment.add_jitter(retry_delay)).await;
                    retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
                }
            }
            let (copied_version, mut waiters) = (state.get_version(), state.waiters.lock());
            let mut pending = waiters.take().unwrap_or_default();
            for (_, sender) in pending.extract_if(.., |(version, _)| *version <= copied_version) {
                _ = sender.send(());
            }
            if pending.is_empty() {
                return;
            }
            *waiters = Some(pending);
        }
    }
}
