//! Detecting a head that is missing, corrupt or older than a published version.
//!
//! Versions only increase, so a head is rolled back exactly if it is older than a version that was known to be
//! published before the read began. A node knows such versions from its own reads, from its callers, from the
//! head's copy, from the epochs of artifacts and from the creation marker. The check has no other state, so it passes again as soon as
//! the head is restored. See `journal/head-loss.md`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join, select};
use pagevec_catalog::{
    HeadCopy, Recovery, RecoveryError, backfill_creation_markers, find_proposed_version, find_proven_version,
    format_head_key, read_creation_marker, store_version_artifact,
};
use pagevec_cluster::{Cluster, request_rescan};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{RunInfo, Schema};
use pagevec_storage::{Priority, Store, StoreError};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::fresh_read::{FreshRead, ReadDelay};
use crate::artifacts::Artifacts;
use crate::indexer_notifier::IndexerNotifier;
use crate::later_writes::list_import_parts;
use crate::namespace::Namespace;
use crate::object_check::measure_run;
use crate::state::{Head, HeadPair, ImportState, StoredHead};
use crate::write::recover_imports;

/// The time for which a creation waits for the backfill of the markers, before it lists its own artifacts.
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a query waits for the head once it has the copy, or the reverse. MinIO blocks the reads of an object while
/// it waits for the body of a conditional PUT, also if the sender is lost.
pub const SECOND_OBJECT_TIMEOUT: Duration = Duration::from_millis(750);
/// Spaces a node's listings of the artifacts while the head does not answer.
const LISTING_DELAY: ReadDelay = ReadDelay::AfterPreviousStart(Duration::from_millis(250));
const LOG_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct GuardState {
    /// The version that a listing has proven for a head of formats 1 to 4, which may never have had a copy.
    listed_version: OnceCell<u64>,
    /// The shared calls of [`find_proposed_version`].
    artifact_listings: Arc<FreshRead<u64, 2>>,
    /// When the current fault was last logged. `None` while the head is valid.
    fault_log_time: Mutex<Option<Instant>>,
}

/// Replaces the head of `name` directly in the bucket, and has the indexers look for its work. See
/// [`pagevec_catalog::recover_head`].
pub async fn recover_head(
    store: &Store,
    name: &str,
    accepts_data_loss: bool,
) -> Result<Recovery, RecoveryError> {
    let artifacts = Artifacts::new(store, &name.into(), Priority::Head);
    let recovery = pagevec_catalog::recover_head::<Schema, ImportState, RunInfo>(
        store,
        name,
        accepts_data_loss,
        async |head| {
            let parts = list_import_parts(&artifacts, head).await;
            parts.map_err(|error| RecoveryError::UnreadableImport { message: error.message })
        },
        measure_run,
        recover_imports,
    )
    .await?;
    if let Err(error) = pagevec_catalog::raise_marker_version(store, name, recovery.version).await {
        tracing::warn!(%error, namespace = name, "cannot store the recovered version in the marker");
        if let Err(error) = store_version_artifact(store, name, recovery.version).await {
            tracing::warn!(%error, namespace = name, "cannot store the recovered version in an artifact");
        }
    }
    request_rescan(store).await?;
    Ok(recovery)
}

/// The result of [`HeadGuard::read_committed_head`].
pub enum HeadRead {
    Pair(Box<HeadPair>),
    /// The committed version, while one of the two objects does not answer.
    Single(Arc<Head>),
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

    async fn read_copy(&self, namespace: &Namespace) -> Result<HeadCopy<Schema, ImportState>> {
        Ok(HeadCopy::read(&self.store, &namespace.name, Priority::Head).await?)
    }

    async fn read_pair(&self, namespace: &Arc<Namespace>) -> Result<HeadPair> {
        let (stored, copy) = futures::try_join!(self.read_head_object(namespace), self.read_copy(namespace))?;
        Ok(HeadPair { stored, copy })
    }

    /// Reads the head and its copy, and fails if the head is corrupt or lost. A namespace without both objects is also
    /// checked for a creation marker, and then for artifacts.
    pub async fn read_checked_pair(&self, namespace: &Arc<Namespace>) -> Result<HeadPair> {
        metrics::counter!("pagevec_head_reads_total").increment(1);
        let min_version = namespace.get_min_version();
        self.check_pair(namespace, self.read_pair(namespace).await?, min_version, true).await
    }

    /// Like [`Self::read_checked_pair`], without the check of the marker, and tolerates one blocked object. The
    /// other one holds the committed version if listings rule out a later one.
    pub async fn read_committed_head(&self, namespace: &Arc<Namespace>) -> Result<HeadRead> {
        metrics::counter!("pagevec_head_reads_total").increment(1);
        let min_version = namespace.get_min_version();
        let wait_for_timeout = async |head: &Head| {
            sleep(SECOND_OBJECT_TIMEOUT).await;
            head.commits_in_copy && head.version >= min_version && !self.has_fault(namespace)
        };
        let pair = match select(pin!(self.read_head_object(namespace)), pin!(self.read_copy(namespace))).await
        {
            Either::Left((stored, read_copy)) => {
                let stored = stored?;
                tokio::select! {
                    biased;
                    copy = read_copy => HeadPair { stored, copy: copy? },
                    true = async {
                        wait_for_timeout(&stored.head).await
                            && stored.is_listed_as_copy(&self.store, &namespace.name).await == Ok(true)
                    } => return Ok(HeadRead::Single(stored.head)),
                }
            }
            Either::Right((copy, read_head)) => {
                let copy = copy?;
                let verify_copy = async {
                    sleep(SECOND_OBJECT_TIMEOUT / 2).await;
                    self.is_copy_current(namespace, &copy).await == Ok(true)
                };
                tokio::select! {
                    biased;
                    stored = read_head => HeadPair { stored: stored?, copy },
                    (true, true) = join(wait_for_timeout(&copy.head), verify_copy),
                        if copy.head.recovered_version.is_none() =>
                    {
                        return Ok(HeadRead::Single(copy.head));
                    }
                }
            }
        };
        Ok(HeadRead::Pair(self.check_pair(namespace, pair, min_version, false).await?.into()))
    }

    /// Returns whether listings rule out a rollback of `copy`: the head has its content, or no later version was proposed.
    async fn is_copy_current(
        &self,
        namespace: &Namespace,
        copy: &HeadCopy<Schema, ImportState>,
    ) -> Result<bool> {
        if copy.is_listed_as_head(&self.store, &namespace.name).await? {
            return Ok(true);
        }
        let (store, name, version) = (self.store.clone(), namespace.name.clone(), copy.head.version);
        let create_listing = || async move { Ok(find_proposed_version(&store, &name, version).await?) };
        let listings = &namespace.get_state::<GuardState>().artifact_listings;
        Ok(listings.join(&self.cluster, LISTING_DELAY, create_listing).await? <= version)
    }

    /// Returns the version that other objects prove if the copy of `pair` is missing or rolled back, and else 0.
    async fn find_version_without_copy(&self, namespace: &Namespace, pair: &HeadPair) -> Result<u64> {
        let (name, head, copy_version) = (&*namespace.name, &pair.stored.head, pair.copy.head.version);
        let list_artifacts = || find_proven_version(&self.store, name, head.version);
        Ok(match (head.commits_in_copy, copy_version) {
            // The head may be of a version that was committed after the read of the copy.
            (true, _)
                if copy_version < head.version
                    && self.read_copy(namespace).await?.head.version < head.version =>
            {
                list_artifacts().await?
            }
            (false, 0) if head.version > 0 => {
                *namespace.get_state::<GuardState>().listed_version.get_or_try_init(list_artifacts).await?
            }
            (false, 0) if self.may_have_existed(name).await? => list_artifacts().await?,
            _ => 0,
        })
    }

    /// Checks `pair`, whose reads began after the publication of `min_version`.
    async fn check_pair(
        &self,
        namespace: &Arc<Namespace>,
        mut pair: HeadPair,
        mut min_version: u64,
        checks_creation: bool,
    ) -> Result<HeadPair> {
        let (name, guard) = (&*namespace.name, &namespace.get_state::<GuardState>());
        loop {
            // A recovery withdraws its version from the copy if it finds a newer head.
            if pair.copy.head.recovered_version.is_none() {
                min_version = min_version.max(pair.copy.get_proven_version());
            }
            namespace.observe_published_version(min_version);
            // The copy may be of a version that was committed after the read of the head.
            if !pair.is_consistent() {
                pair.stored = self.read_head_object(namespace).await?;
            }
            let version = pair.stored.head.version;
            if version >= min_version && (checks_creation || version > 0) {
                let proven_version = self.find_version_without_copy(namespace, &pair).await?;
                if proven_version > version {
                    (pair, min_version) = (self.read_pair(namespace).await?, proven_version);
                    continue;
                }
            }
            // Only the swap of the head commits a proposal of formats 2 to 4.
            if pair.is_copy_ahead() && !pair.copy.head.commits_in_copy {
                let result = pair.synchronize_objects(&self.store, name).await;
                let Some(synchronized) = result.map_err(StoreError::from)? else {
                    pair = self.read_pair(namespace).await?;
                    continue;
                };
                pair = synchronized;
            }
            break;
        }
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
