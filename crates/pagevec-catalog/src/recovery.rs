//! Replacing a lost, corrupt or rolled-back head at an operator's request.

use std::sync::Arc;

use pagevec_storage::{Priority, Store, StoreError, SwapOutcome, seal, unseal, unseal_upgrading};
use rustc_hash::FxHashSet;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::head_copy::{get_copy_artifact_id, read_replaceable};
use crate::{
    Head, HeadContent, JobKind, Manifest, format_head_copy_key, format_head_key, format_part_key, get_epoch,
    list_artifacts, read_manifest, version_1,
};

/// The recovered head skips at least this many versions, because running nodes may know versions that left no object.
const SKIPPED_VERSION_COUNT: u64 = 1_000_000;

/// The result of [`recover_head`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The version whose rows the namespace has again. With 0, the namespace does not exist.
    pub source_version: u64,
    /// The version of the new head.
    pub version: u64,
}

/// The reason why [`recover_head`] has not replaced the head.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum RecoveryError {
    #[error("the bucket has no object of this namespace")]
    NamespaceNotFound,
    #[error(
        "the bucket has objects of version {proven_version}, but the newest readable head or copy has version \
         {source_version} (0 is an empty namespace): restore a newer head, or pass --accept-data-loss to \
         discard every write after version {source_version}"
    )]
    DataLoss { source_version: u64, proven_version: u64 },
    #[error(
        "version {source_version} references the missing object {key}: restore that object, or delete the head \
         and its copy and pass --accept-data-loss to discard the namespace"
    )]
    MissingObject { source_version: u64, key: String },
    #[error("the head changed during the recovery, so the namespace may be working again")]
    Conflict,
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Publishes the newest content among the head and its copies as a new version. Nodes may be running.
/// If the bucket proves a later version, that requires `accepts_data_loss`, and its objects become garbage.
pub async fn recover_head<S, I, R>(
    store: &Store,
    namespace: &str,
    accepts_data_loss: bool,
) -> Result<Recovery, RecoveryError>
where
    S: Clone + Serialize + DeserializeOwned,
    I: Clone + Serialize + DeserializeOwned,
    R: Clone + PartialEq + DeserializeOwned,
{
    let (head_key, copy_key) = (format_head_key(namespace), format_head_copy_key(namespace));
    // In this order, concurrent writes cannot make an intact head seem older than the other two.
    let mut max_epoch = 0;
    let is_copy_artifact = |id| {
        max_epoch = get_epoch(id).max(max_epoch);
        id == get_copy_artifact_id(get_epoch(id))
    };
    let (copy_artifacts, _) = list_artifacts(store, namespace, 0, is_copy_artifact).await?;
    let mut artifact = None;
    if let Some(key) = copy_artifacts.values().flatten().next_back() {
        (artifact, _) = read_replaceable::<HeadContent<S, I>>(store, key, unseal).await?;
    }
    let (copy, _) = read_replaceable::<HeadContent<S, I>>(store, &copy_key, unseal).await?;
    let (current, object_version) =
        read_replaceable(store, &head_key, unseal_upgrading::<version_1::HeadObject, _>).await?;
    // A log object precedes its swap. Only a copy of format 3 shows that the last one was never acknowledged.
    let has_complete_copy = copy.as_ref().is_some_and(|(head, _)| head.swap_id != 0)
        && (artifact.is_some() || copy_artifacts.is_empty());
    let proven_version = max_epoch.saturating_sub(has_complete_copy.into()).max(1);
    // Among equal versions the last one wins, because the copy can be a proposal whose swap failed.
    let source = [copy, artifact, current].into_iter().flatten().max_by_key(|(head, _)| head.version);
    if source.is_none() && object_version.is_none() && max_epoch == 0 {
        return Err(RecoveryError::NamespaceNotFound);
    }
    let (source, receipts) = source.unwrap_or_default();
    let source_version = source.version;
    if source_version < proven_version && !accepts_data_loss {
        return Err(RecoveryError::DataLoss { source_version, proven_version });
    }
    if let Some(key) = find_missing_artifact::<S, I, R>(store, namespace, &source).await? {
        return Err(RecoveryError::MissingObject { source_version, key });
    }
    // The clock keeps a second recovery above the first, even if no object proves the version of the first.
    let time_ms = store.get_environment().get_unix_time_ms();
    let version = time_ms.max(source_version.max(proven_version) + SKIPPED_VERSION_COUNT);
    let mut head = Head {
        version,
        maintenance_due_ms: Some(0),
        log_only_until_ms: None,
        ..Arc::unwrap_or_clone(source)
    };
    // The leader's plans may derive from a discarded version.
    head.jobs.retain(|job| !matches!(job.kind, JobKind::Maintenance { .. }));
    let bytes = seal(&head_key, &(&head, &receipts));
    match store.swap(&head_key, bytes.clone(), object_version.as_ref()).await {
        SwapOutcome::Applied(_) => Ok(Recovery { source_version, version }),
        // A gateway can have repeated the applied request.
        SwapOutcome::Conflict => match store.get(&head_key, Priority::Head).await? {
            Some((stored, _)) if stored == bytes => Ok(Recovery { source_version, version }),
            _ => Err(RecoveryError::Conflict),
        },
        SwapOutcome::Refused(error) | SwapOutcome::Unknown(error) => Err(error.into()),
    }
}

/// Returns the first key of an artifact that `head` references and of which the bucket has no object.
async fn find_missing_artifact<S, I, R: Clone + PartialEq + DeserializeOwned>(
    store: &Store,
    namespace: &str,
    head: &Head<S, I>,
) -> Result<Option<String>, StoreError> {
    let manifest: Manifest<R> = match read_manifest(store, namespace, head).await {
        Err(StoreError::NotFound { key }) => return Ok(Some(key)),
        result => result?,
    };
    let mut missing_ids: FxHashSet<_> =
        head.list_artifact_ids().chain(manifest.list_artifact_ids()).collect();
    let mark_as_present = |id| {
        missing_ids.remove(&id);
        false
    };
    list_artifacts(store, namespace, 0, mark_as_present).await?;
    Ok(missing_ids.into_iter().min().map(|id| format_part_key(namespace, id, 0)))
}
