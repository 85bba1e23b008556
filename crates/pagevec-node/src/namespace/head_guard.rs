//! Detecting a head that is missing, corrupt or older than a published version.
//!
//! Versions only increase, so a head is rolled back exactly if it is older than a version that was known to be
//! published before the read began. A node knows such versions from its own reads, from its callers, from the
//! head's copy and from the epochs of artifacts. The check has no other state, so it passes again as soon as
//! the head is restored. See `journal/head-loss.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use pagevec_catalog::{Recovery, RecoveryError, find_proven_version, format_head_key};
use pagevec_index::{RunInfo, Schema};
use pagevec_storage::{Priority, Store};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};

use super::Namespace;
use crate::Node;
use crate::error::{Error, ErrorCode, Result};
use crate::state::{ImportState, StoredHead};

const COPY_PREFETCH_TIMEOUT: Duration = Duration::from_millis(200);
const LOG_INTERVAL: Duration = Duration::from_secs(60);

/// What a node knows about the published versions of one namespace, apart from the head.
#[derive(Default)]
pub struct HeadGuard {
    min_version: AtomicU64,
    /// The part of `min_version` that comes from reading the copy or listing the artifacts.
    proven_version: AtomicU64,
    artifact_listing: OnceCell<()>,
    /// When the current fault was last logged. `None` while the head is valid.
    fault_log_time: Mutex<Option<Instant>>,
}

impl HeadGuard {
    /// Returns the newest version that is known to have been published.
    pub fn get_min_version(&self) -> u64 {
        self.min_version.load(Ordering::SeqCst)
    }

    /// Makes every head read that starts later fail unless it finds at least `version`.
    pub fn observe_published_version(&self, version: u64) {
        self.min_version.fetch_max(version, Ordering::SeqCst);
    }

    pub fn has_fault(&self) -> bool {
        self.fault_log_time.lock().is_some()
    }

    /// Like [`Self::observe_published_version`], but a head read in progress is also checked against `version`.
    pub(super) fn observe_proven_version(&self, version: u64) {
        self.observe_published_version(version);
        self.proven_version.fetch_max(version, Ordering::SeqCst);
    }
}

/// Replaces the head of `name` directly in the bucket. See [`pagevec_catalog::recover_head`].
pub async fn recover_head(
    store: &Store,
    name: &str,
    accepts_data_loss: bool,
) -> Result<Recovery, RecoveryError> {
    pagevec_catalog::recover_head::<Schema, ImportState, RunInfo>(store, name, accepts_data_loss).await
}

impl Node {
    /// Reads the head object, and fails if it is corrupt or older than a published version. With `is_for_swap`,
    /// a namespace without a head and a copy is also checked for artifacts, which costs a listing.
    pub(super) async fn read_checked_head(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        is_for_swap: bool,
    ) -> Result<StoredHead> {
        let (name, guard) = (&*namespace.name, &namespace.head_guard);
        let read_head = || async {
            let min_version = guard.get_min_version();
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
            if namespace.head_copy.has_expired() && self.cluster.is_local(&self.elect_committer(namespace)) {
                timeout(COPY_PREFETCH_TIMEOUT, self.refresh_head_copy(namespace)).await.ok();
            }
            Ok(())
        };
        let ((mut stored, mut min_version), ()) = futures::try_join!(read_head(), prefetch)?;
        self.refresh_head_copy(namespace).await?;
        // A bucket of format 1 has no copy, and a deletion by prefix may have removed both objects.
        if namespace.head_copy.is_missing() && (is_for_swap || stored.head.version > 0) {
            let list_artifacts = || async {
                let version = find_proven_version(&self.store, name, stored.head.version).await;
                version.map(|version| guard.observe_proven_version(version))
            };
            guard.artifact_listing.get_or_try_init(list_artifacts).await?;
        }
        // The proof may be of a version that was published after the first read.
        if (min_version..guard.proven_version.load(Ordering::SeqCst)).contains(&stored.head.version) {
            (stored, min_version) = read_head().await?;
        }
        let version = stored.head.version;
        if version < min_version {
            let state = if version == 0 {
                "is missing".into()
            } else {
                format!("is rolled back to version {version}")
            };
            let cause = format!("{state}, although version {min_version} was published");
            return Err(self.record_head_fault(namespace, ErrorCode::HeadLost, &cause));
        }
        if guard.fault_log_time.lock().take().is_some() {
            tracing::info!(namespace = name, version, "the head is valid again");
        }
        Ok(stored)
    }

    /// Counts and logs a failed check of the head, and returns its error.
    fn record_head_fault(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        code: ErrorCode,
        cause: &str,
    ) -> Error {
        let name = &*namespace.name;
        let key = format_head_key(name);
        let message = format!(
            "the head of namespace {name:?} {cause}. Queries, writes and garbage collection are stopped: restore \
             the latest content of the object {key}, or run `pagevec recover-head --namespace {name}`"
        );
        metrics::counter!("pagevec_head_check_failures_total").increment(1);
        let mut log_time = namespace.head_guard.fault_log_time.lock();
        if log_time.is_none_or(|time| time.elapsed() >= LOG_INTERVAL) {
            *log_time = Some(Instant::now());
            tracing::error!(namespace = name, "{message}");
            // The indexer polls the head, so that maintenance resumes without another request.
            self.notify_indexer(namespace);
        }
        Error::new(code, message)
    }
}
