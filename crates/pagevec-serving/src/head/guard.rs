//! Detecting a head that is missing, corrupt or older than a published version.
//!
//! Versions only increase, so a head is rolled back exactly if it is older than a version that was known to be
//! published before the read began. A node knows such versions from its own reads, from its callers, from the
//! head's copy and from the epochs of artifacts. The check has no other state, so it passes again as soon as
//! the head is restored. See `journal/head-loss.md`.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{
    Recovery, RecoveryError, backfill_creation_markers, find_proven_version, format_head_key,
    read_creation_marker,
};
use pagevec_cluster::Cluster;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{RunInfo, Schema};
use pagevec_storage::{Priority, Store, StoreError};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, oneshot};
use tokio::time::{Instant, timeout};

use super::copy::{HeadCopier, HeadCopyState, get_proven_version, observe_proven_version};
use crate::election::Election;
use crate::indexer_notifier::IndexerNotifier;
use crate::namespace::Namespace;
use crate::state::{ImportState, StoredHead};

const COPY_PREFETCH_TIMEOUT: Duration = Duration::from_millis(200);
/// The time for which a creation waits for the backfill of the markers, before it lists its own artifacts.
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(2);
const LOG_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct GuardState {
    artifact_listing: OnceCell<()>,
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
    pub election: Arc<Election>,
    pub copier: Arc<HeadCopier>,
    pub indexer_notifier: Arc<IndexerNotifier>,
    /// Holds the time at which the last backfill of the creation markers ended.
    pub backfill_lock: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

impl HeadGuard {
    /// Returns whether the last check of the head of `namespace` failed.
    pub fn has_fault(&self, namespace: &Namespace) -> bool {
        namespace.get_state::<GuardState>().fault_log_time.lock().is_some()
    }

    /// Reads the head object, and fails if it is corrupt or older than a published version. With `is_for_swap`,
    /// a namespace without a head and a copy is also checked for a creation marker, and then for artifacts.
    pub async fn read_checked_head(
        &self,
        namespace: &Arc<Namespace>,
        is_for_swap: bool,
    ) -> Result<StoredHead> {
        let (name, guard) = (&*namespace.name, &namespace.get_state::<GuardState>());
        let read_head = || async {
            let min_version = namespace.get_min_version();
            match StoredHead::read(&self.store, name, Priority::Head).await {
                Err(error) if error.is_corrupt() => Err(self.record_head_fault(
                    namespace,
                    ErrorCode::CorruptData,
                    &format!("is unreadable ({error})"),
                )),
                result => Ok((result?, min_version)),
            }
        };
        // Only the committer reads the copy beside the head, and briefly, so a failing store gets few more retries.
        let prefetch = async {
            if namespace.get_state::<HeadCopyState>().has_expired()
                && self.cluster.is_local(&self.election.elect_committer(namespace))
            {
                timeout(COPY_PREFETCH_TIMEOUT, self.copier.refresh_head_copy(namespace)).await.ok();
            }
            Ok(())
        };
        let ((mut stored, mut min_version), ()) = futures::try_join!(read_head(), prefetch)?;
        self.copier.refresh_head_copy(namespace).await?;
        // A bucket of format 1 has no copy, and a deletion by prefix may have removed both objects.
        if namespace.get_state::<HeadCopyState>().is_missing() && (is_for_swap || stored.head.version > 0) {
            let list_artifacts = || async {
                if stored.head.version == 0 && !self.may_have_existed(name).await? {
                    return Ok(());
                }
                let version = find_proven_version(&self.store, name, stored.head.version).await;
                version.map(|version| observe_proven_version(namespace, version))
            };
            guard.artifact_listing.get_or_try_init(list_artifacts).await?;
        }
        // The proof may be of a version that was published after the first read.
        if (min_version..get_proven_version(namespace)).contains(&stored.head.version) {
            (stored, min_version) = read_head().await?;
        }
        if self.copier.roll_forward(namespace, &stored, min_version).await? {
            self.indexer_notifier.notify_indexer(namespace);
            (stored, min_version) = read_head().await?;
        }
        let (version, copy) = (stored.head.version, namespace.get_state::<HeadCopyState>().get_copy());
        // The copy follows another head of this version, so the head was rolled back and then swapped again.
        if copy.version == version + 1 && version > 0 && !copy.is_successor_of(&stored.head) {
            min_version = copy.version;
        }
        if version < min_version {
            let state = if version == 0 {
                "is missing".into()
            } else {
                format!("is rolled back to version {version}")
            };
            let cause = format!("{state}, although version {min_version} was published");
            return Err(self.record_head_fault(namespace, ErrorCode::HeadLost, &cause));
        }
        if is_for_swap && version == 0 && name.ends_with('.') && self.store.removes_trailing_dots() {
            let message = format!(
                "namespace {name:?} cannot be created, because the store removes the trailing dots of path segments"
            );
            return Err(Error::new(ErrorCode::InvalidInput, message));
        }
        if guard.fault_log_time.lock().take().is_some() {
            tracing::info!(namespace = name, version, "the head is valid again");
        }
        Ok(stored)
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
