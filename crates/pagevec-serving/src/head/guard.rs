//! Detecting a head that is missing, corrupt or older than a published version.
//!
//! Versions only increase, so a head is rolled back exactly if it is older than a version that was known to be
//! published before the read began. A node knows such versions from its own reads, from its callers, from the
//! head's copy and from the epochs of artifacts. The check has no other state, so it passes again as soon as
//! the head is restored. See `journal/head-loss.md`.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{
    HeadCopy, Recovery, RecoveryError, backfill_creation_markers, find_proven_version, format_head_key,
    read_creation_marker,
};
use pagevec_cluster::Cluster;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{RunInfo, Schema};
use pagevec_storage::{Priority, Store, StoreError};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, oneshot};
use tokio::time::{Instant, timeout};

use crate::indexer_notifier::IndexerNotifier;
use crate::namespace::Namespace;
use crate::state::{Head, HeadPair, ImportState, StoredHead};

/// The time for which a creation waits for the backfill of the markers, before it lists its own artifacts.
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(2);
const LOG_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct GuardState {
    /// The version that a listing of the artifacts has proven.
    listed_version: OnceCell<u64>,
    /// When the current fault was last logged. `None` while the head is valid.
    fault_log_time: Mutex<Option<Instant>>,
}

/// Replaces the head of `name` directly in the bucket. See [`pagevec_catalog::recover_head`].
pub async fn recover_head(
    store: &Store,
    name: &str,
    accepts_data_loss: bool,
) -> Result<Recovery, RecoveryError> {
    pagevec_catalog::recover_head::<Schema, ImportState, RunInfo>(store, name, accepts_data_loss).await
}

/// Checks each head that is read from the store.
pub struct HeadGuard {
    pub cluster: Arc<Cluster>,
    pub store: Store,
    pub indexer_notifier: Arc<IndexerNotifier>,
    /// Holds the time at which the last backfill of the creation markers ended.
    pub backfill_lock: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

impl HeadGuard {
    /// Returns whether the last check of the head of `namespace` failed.
    pub fn has_fault(&self, namespace: &Namespace) -> bool {
        namespace.get_state::<GuardState>().fault_log_time.lock().is_some()
    }

    async fn read_head_object(&self, namespace: &Arc<Namespace>) -> Result<StoredHead> {
        StoredHead::read(&self.store, &namespace.name, Priority::Head).await.map_err(|error| {
            if !error.is_corrupt() {
                return error.into();
            }
            self.record_head_fault(namespace, ErrorCode::CorruptData, &format!("is unreadable ({error})"))
        })
    }

    /// Reads the head and its copy, and fails if the head is corrupt or lost. With `checks_creation`, a namespace
    /// without both objects is also checked for a creation marker, and then for artifacts. `copy_sender` receives the
    /// committed version as soon as the copy shows it.
    pub async fn read_checked_pair(
        &self,
        namespace: &Arc<Namespace>,
        checks_creation: bool,
        mut copy_sender: Option<oneshot::Sender<Arc<Head>>>,
    ) -> Result<HeadPair> {
        metrics::counter!("pagevec_head_reads_total").increment(1);
        let (name, guard) = (&*namespace.name, &namespace.get_state::<GuardState>());
        let (pair, min_version) = loop {
            let min_version = namespace.get_min_version();
            let read_copy = async {
                let copy = HeadCopy::read(&self.store, name, Priority::Head).await?;
                if let Some(sender) = copy_sender.take()
                    && copy.head.commits_in_copy
                    && copy.head.version >= min_version
                {
                    _ = sender.send(copy.head.clone());
                }
                Ok(copy)
            };
            let (stored, copy) = futures::try_join!(self.read_head_object(namespace), read_copy)?;
            let min_version = min_version.max(copy.get_proven_version());
            namespace.observe_published_version(min_version);
            let mut pair = HeadPair { stored, copy };
            // The copy may be of a version that was committed after the read of the head.
            if !pair.is_consistent() {
                pair.stored = self.read_head_object(namespace).await?;
            }
            let version = pair.stored.head.version;
            // A bucket of format 1 has no copy, and a deletion by prefix may have removed both objects.
            if pair.copy.head.version == 0 && (checks_creation || version > 0) {
                let list_artifacts = || async {
                    if version == 0 && !self.may_have_existed(name).await? {
                        return Ok(0);
                    }
                    find_proven_version(&self.store, name, version).await
                };
                let listed_version = *guard.listed_version.get_or_try_init(list_artifacts).await?;
                if listed_version > min_version.max(version) {
                    namespace.observe_published_version(listed_version);
                    continue;
                }
            }
            // Only the swap of the head commits a proposal of format 3.
            if pair.is_copy_ahead() && !pair.copy.head.commits_in_copy {
                let result = pair.synchronize_objects(&self.store, name).await;
                let Some(synchronized) = result.map_err(StoreError::from)? else { continue };
                pair = synchronized;
            }
            break (pair, min_version);
        };
        let version = pair.stored.head.version;
        if !pair.is_consistent() || pair.get_newest_head().version < min_version {
            let min_version = min_version.max(pair.copy.head.version);
            let cause = match version {
                0 => format!("is missing, although version {min_version} was published"),
                _ if version == min_version => {
                    format!("differs from its copy, although both have version {version}")
                }
                _ => format!(
                    "is rolled back to version {version}, although version {min_version} was published"
                ),
            };
            return Err(self.record_head_fault(namespace, ErrorCode::HeadLost, &cause));
        }
        if checks_creation && version == 0 && name.ends_with('.') && self.store.removes_trailing_dots() {
            let message = format!(
                "namespace {name:?} cannot be created, because the store removes the trailing dots of path segments"
            );
            return Err(Error::new(ErrorCode::InvalidInput, message));
        }
        if guard.fault_log_time.lock().take().is_some() {
            tracing::info!(namespace = name, version, "the head is valid again");
        }
        Ok(pair)
    }

    /// Returns false if the creation markers prove that `name` has never been created.
    async fn may_have_existed(&self, name: &str) -> Result<bool, StoreError> {
        if let Some(has_marker) = read_creation_marker(&self.store, name).await? {
            return Ok(has_marker);
        }
        let (store, lock, request_time) = (self.store.clone(), self.backfill_lock.clone(), Instant::now());
        let (sender, receiver) = oneshot::channel();
        self.cluster.spawn(async move {
            let mut end_time = lock.lock().await;
            if *end_time < Some(request_time) {
                if let Err(error) = backfill_creation_markers(&store).await {
                    tracing::warn!(%error, "cannot store the creation markers of existing namespaces");
                }
                *end_time = Some(Instant::now());
            }
            _ = sender.send(());
        });
        timeout(BACKFILL_TIMEOUT, receiver).await.ok();
        Ok(read_creation_marker(&self.store, name).await?.unwrap_or(true))
    }

    /// Counts and logs a failed check of the head, and returns its error.
    fn record_head_fault(&self, namespace: &Arc<Namespace>, code: ErrorCode, cause: &str) -> Error {
        let name = &*namespace.name;
        let key = format_head_key(name);
        let message = format!(
            "the head of namespace {name:?} {cause}. Queries, writes and garbage collection are stopped: restore \
             the latest content of the object {key}, or run `pagevec recover-head --namespace {name}`"
        );
        metrics::counter!("pagevec_head_check_failures_total").increment(1);
        let mut log_time = namespace.get_state::<GuardState>().fault_log_time.lock();
        if log_time.is_none_or(|time| time.elapsed() >= LOG_INTERVAL) {
            *log_time = Some(Instant::now());
            tracing::error!(namespace = name, "{message}");
            // The indexer polls the head, so that maintenance resumes without another request.
            self.indexer_notifier.notify_indexer(namespace);
        }
        Error::new(code, message)
    }
}
