//! Replacing a lost, corrupt or rolled-back head at an operator's request.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagevec_storage::{ObjectVersion, Priority, Store, StoreError, seal};
use rustc_hash::FxHashSet;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::complete_version::StoredObjects;
use crate::creation_markers::{raise_marker_version, read_marker_version};
use crate::head_copy::read_replaceable;
use crate::head_history::read_head_history;
use crate::head_store::decode_head_content;
use crate::upgrade::{COPY_ARTIFACT_NONCE, UpgradeImports};
use crate::{
    ArtifactId, ArtifactSize, HISTORY_FEATURE, Head, HeadContent, JobKind, LostSnapshot, Pin, Purge,
    format_head_copy_key, format_head_key, get_epoch, get_nonce, list_artifacts,
};

/// A commit in progress looks like a lost version, until it swaps the copy or deletes its log object.
const MAX_INSPECTION_COUNT: u32 = 4;
const INSPECTION_INTERVAL: Duration = Duration::from_millis(500);
/// The recovered head skips at least this many versions, because running nodes may know versions that left no object.
pub(crate) const SKIPPED_VERSION_COUNT: u64 = 1_000_000;

/// The result of [`recover_head`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The version whose rows the namespace has again. With 0, the namespace does not exist.
    pub source_version: u64,
    /// The version of the new head.
    pub version: u64,
    /// The snapshots and exports of `source_version` that were released, because their objects are missing.
    pub released_pins: Vec<Pin>,
    /// The versions whose snapshots or exports were created after `source_version`, and are discarded. Only the
    /// lost head had their names.
    pub discarded_pin_versions: Vec<u64>,
    /// See [`Head::lost_snapshots`].
    pub lost_snapshots: Vec<LostSnapshot>,
    /// The imports that were cancelled: those that lack an object, and those that are uncommitted in `source_version`,
    /// unless they have no part and no version is discarded.
    pub cancelled_import_ids: Vec<u64>,
    /// The version of a purge request after `source_version`. Deletes that it was meant for may be discarded.
    pub discarded_purge_version: Option<u64>,
    /// The keys of the missing archives of idempotency records.
    pub missing_archive_keys: Vec<String>,
}

/// What a recovery does to the imports of its head. It restarts the build of every other committed one.
pub struct ImportRecovery {
    /// The imports that lack an object, or that a discarded version has ended without a publication.
    pub removed_ids: Vec<u64>,
    /// The epochs of the stored artifacts.
    pub stored_epochs: FxHashSet<u64>,
    /// The last version that is kept, if later ones may be discarded.
    pub last_kept_version: Option<u64>,
    /// The wall-clock time.
    pub time_ms: u64,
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
        "the copy of the head is missing, damaged or of another version, so nothing proves that version \
         {source_version} is the latest: restore the copy, or pass --accept-data-loss to discard any later write"
    )]
    UnconfirmedVersion { source_version: u64 },
    #[error(
        "only a newer head has the snapshots or exports of the versions {pinned_versions:?}, which \
         --accept-data-loss discards, also if they have not been released"
    )]
    LaterPins { pinned_versions: Vec<u64> },
    #[error(
        "the snapshot or export of version {pinned_version} references the truncated or missing object {key}: restore that \
         object, or pass --accept-data-loss to release the snapshot or export"
    )]
    IncompletePin { pinned_version: u64, key: String },
    #[error(
        "version {source_version} references the truncated or missing object {key}: restore that object, or delete the head \
         and its copy and pass --accept-data-loss to discard the namespace"
    )]
    MissingObject { source_version: u64, key: String },
    #[error(
        "version {source_version} references the truncated or missing object {key}, and the newest complete version is \
         {complete_version}: wait for the replication of that object or restore it, or pass --accept-data-loss to \
         discard every write and delete after version {complete_version}"
    )]
    IncompleteVersion { source_version: u64, key: String, complete_version: u64 },
    #[error(
        "the committed import {import_id} references the truncated or missing object {key}: restore that object, or pass \
         --accept-data-loss to cancel the import"
    )]
    IncompleteImport { import_id: u64, key: String },
    #[error(
        "the object {key}, which has the idempotency records of recent writes, is missing: restore it, or pass \
         --accept-data-loss to answer the writes that may repeat one of those with outcome_unknown, until they expire"
    )]
    MissingArchive { key: String },
    #[error("{}", Vec::from_iter(.0.iter().map(ToString::to_string)).join("; furthermore, "))]
    SeveralLosses(Vec<RecoveryError>),
    #[error("cannot read the writes that followed the commit of an import: {message}")]
    UnreadableImport { message: String },
    #[error("the head changed during the recovery, so the namespace may be working again")]
    Conflict,
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// The head or one of its copies.
struct HeadObject<S, I> {
    key: String,
    /// Has version 0 if the object is missing or corrupt.
    content: HeadContent<S, I>,
    object_version: Option<ObjectVersion>,
}

impl<S: Serialize + DeserializeOwned, I: Serialize + UpgradeImports> HeadObject<S, I> {
    /// Fails if this build may not change the content, which a recovery would store again or discard.
    async fn read_key(store: &Store, namespace: &str, key: String) -> Result<Self, StoreError> {
        let (content, object_version) = read_replaceable(store, &key, Priority::Head, |key, bytes| {
            decode_head_content(store, namespace, key, bytes)
        })
        .await?;
        let (head, receipts): HeadContent<S, I> = content.unwrap_or_default();
        head.features.check_writer_support(namespace)?;
        Ok(Self { key, content: (head, receipts), object_version })
    }

    /// Returns whether `body` has replaced the object as it was read.
    async fn swap_body(&self, store: &Store, body: Bytes) -> Result<bool, StoreError> {
        Ok(store.swap(&self.key, body, self.object_version.as_ref()).await.into_result()?.is_some())
    }
}

/// Returns the last version whose writes `head` includes.
fn get_content_version<S, I>(head: &Head<S, I>) -> u64 {
    head.recovered_version.unwrap_or(head.version)
}

/// What the bucket holds of one namespace.
struct Inspection<S, I> {
    head: HeadObject<S, I>,
    copy: HeadObject<S, I>,
    /// The newest readable content.
    source: HeadContent<S, I>,
    marker_version: u64,
    /// The greatest epoch of an artifact, or `marker_version` if that is greater.
    max_epoch: u64,
    /// Set unless `source` has every acknowledged write.
    possible_loss: Option<RecoveryError>,
}

async fn inspect_namespace<S: Serialize + DeserializeOwned, I: Serialize + UpgradeImports>(
    store: &Store,
    namespace: &str,
) -> Result<Inspection<S, I>, RecoveryError> {
    // In this order, completed commits cannot make the copy seem older than the artifacts or the head.
    let mut max_epoch = 0;
    let is_copy_artifact = |id| {
        max_epoch = get_epoch(id).max(max_epoch);
        get_nonce(id) == COPY_ARTIFACT_NONCE
    };
    let (copy_artifacts, _) = list_artifacts(store, namespace, 0, is_copy_artifact).await?;
    let marker_version = read_marker_version(store, namespace).await?;
    let max_epoch = max_epoch.max(marker_version);
    let artifact = match copy_artifacts.into_values().flatten().next_back() {
        Some(key) => HeadObject::read_key(store, namespace, key).await?.content,
        None => HeadContent::default(),
    };
    let head = HeadObject::read_key(store, namespace, format_head_key(namespace)).await?;
    let copy = HeadObject::read_key(store, namespace, format_head_copy_key(namespace)).await?;
    if head.object_version.is_none() && copy.object_version.is_none() && max_epoch == 0 {
        return Err(RecoveryError::NamespaceNotFound);
    }
    // Among equal versions the last one wins: only the object that is swapped second proves an acknowledgement.
    let mut contents = [&copy.content, &artifact, &head.content];
    if head.content.0.version == 1 {
        contents.reverse();
    }
    let source = contents.into_iter().max_by_key(|(head, _)| (get_content_version(head), head.version));
    let source = source.cloned().unwrap_or_default();
    let (source_version, proven_version) = (source.0.version, max_epoch.max(1));
    let is_confirmed = [&copy.content.0, &artifact.0].iter().any(|copy| {
        copy.is_same_swap(&source.0) || (copy.version == source_version && !copy.commits_in_copy)
    });
    let possible_loss = if source_version < proven_version {
        Some(RecoveryError::DataLoss { source_version, proven_version })
    } else {
        (!is_confirmed).then_some(RecoveryError::UnconfirmedVersion { source_version })
    };
    Ok(Inspection { head, copy, source, marker_version, max_epoch, possible_loss })
}

/// Publishes the newest content among the head and its copies as a new version. Nodes may be running. Unless the copy
/// has that content and no artifact is newer, this requires `accepts_data_loss`, and newer objects become garbage.
/// If that content lacks an object, it also requires `accepts_data_loss`, and publishes the newest complete version.
/// Without that flag, the error names every loss. `list_import_parts` returns the artifact id and the part of each object
/// that the committed imports of a head require. `recover_imports` returns the ids of the imports that it removes.
pub async fn recover_head<S, I, R>(
    store: &Store,
    namespace: &str,
    accepts_data_loss: bool,
    list_import_parts: impl AsyncFnOnce(&Head<S, I>) -> Result<Vec<(ArtifactId, u32)>, RecoveryError>,
    measure_run: fn(&R) -> ArtifactSize,
    recover_imports: impl FnOnce(&mut Head<S, I>, ImportRecovery) -> Vec<u64>,
) -> Result<Recovery, RecoveryError>
where
    S: Clone + Serialize + DeserializeOwned,
    I: Clone + Serialize + UpgradeImports,
    R: Clone + PartialEq + DeserializeOwned,
{
    let mut inspection_count = 0;
    let inspection: Inspection<S, I> = loop {
        let inspection = inspect_namespace(store, namespace).await?;
        inspection_count += 1;
        if accepts_data_loss || inspection.possible_loss.is_none() || inspection_count == MAX_INSPECTION_COUNT
        {
            break inspection;
        }
        tokio::time::sleep(INSPECTION_INTERVAL).await;
    };
    let Inspection {
        head: current,
        copy,
        source: (source, mut receipts),
        marker_version,
        max_epoch,
        mut possible_loss,
    } = inspection;
    let mut head = Head::clone(&source);
    let objects = StoredObjects::list_objects(store, namespace, measure_run).await?;
    let discarded_pin_versions =
        if possible_loss.is_some() { objects.list_later_pinned_versions(source.version) } else { Vec::new() };
    if let Some(key) = objects.find_missing_key(&source).await? {
        let mut candidates = vec![(source.clone(), receipts), current.content.clone(), copy.content.clone()];
        candidates.extend(read_head_history(store, namespace).await?);
        let Some((complete, complete_receipts)) = objects.find_complete_version(&source, candidates).await?
        else {
            let error = RecoveryError::MissingObject { source_version: source.version, key };
            return Err(possible_loss.filter(|_| !accepts_data_loss).unwrap_or(error));
        };
        let (source_version, complete_version) = (source.version, complete.version);
        possible_loss = Some(RecoveryError::IncompleteVersion { source_version, key, complete_version });
        head = Head { swap_id: source.swap_id, ..complete };
        receipts = complete_receipts;
    }
    let source_version = head.version;
    let last_kept_version = possible_loss.is_some().then_some(source_version);
    let mut losses = Vec::from_iter(possible_loss);
    if !discarded_pin_versions.is_empty() {
        losses.push(RecoveryError::LaterPins { pinned_versions: discarded_pin_versions.clone() });
    }
    let mut incomplete_ids = Vec::new();
    for part in list_import_parts(&head).await? {
        let import_id = get_epoch(part.0);
        if let Some(key) = objects.find_missing_part(part).filter(|_| !incomplete_ids.contains(&import_id)) {
            // Its cancellation could delete the namespace.
            if head.is_provisional {
                return Err(RecoveryError::MissingObject { source_version, key });
            }
            incomplete_ids.push(import_id);
            losses.push(RecoveryError::IncompleteImport { import_id, key });
        }
    }
    // An older head can have an import that was cancelled or refused later.
    let has_ended = |id| source.find_job(id).is_none() && source.find_import_version(id).is_none();
    let import_ids = head.jobs.iter().filter(|job| matches!(job.kind, JobKind::Import(_))).map(|job| job.id);
    let removed_ids = import_ids.filter(|&id| has_ended(id)).chain(incomplete_ids).collect();
    let mut released_pins = Vec::new();
    for job in head.jobs.clone() {
        if let Some(pin) = job.get_pin()
            && let Some(key) = objects.find_missing_key_of_pin::<S, I>(pin).await?
        {
            losses.push(RecoveryError::IncompletePin { pinned_version: pin.version, key });
            head.jobs.retain(|other| other.id != job.id);
            if let Some(name) = pin.name.clone().filter(|_| job.expires_at_ms.is_none()) {
                let original_version = pin.original_version.unwrap_or(pin.version);
                head.lost_snapshots.push(LostSnapshot { name, original_version });
                head.features.writer.insert(HISTORY_FEATURE.to_owned());
            }
            released_pins.push(pin.clone());
        }
    }
    let missing_archive_keys =
        objects.recover_idempotency_records(&mut head, &mut receipts.idempotency).await?;
    if let Some(key) = missing_archive_keys.first().cloned() {
        losses.push(RecoveryError::MissingArchive { key });
        head.features.writer.insert(HISTORY_FEATURE.to_owned());
    }
    if !accepts_data_loss && !losses.is_empty() {
        return Err(if losses.len() == 1 { losses.remove(0) } else { RecoveryError::SeveralLosses(losses) });
    }
    // A proof holds for the bucket that was listed, and a replica can keep what its source has deleted.
    let requested_version = source.purge.requested_version;
    head.purge = Purge { requested_version: requested_version.min(source_version), ..Purge::default() };
    let discarded_purge_version = (requested_version > source_version).then_some(requested_version);
    let commits_in_copy = head.commits_in_copy || current.content.0.commits_in_copy;
    // The leader's plans may derive from a discarded version.
    head.jobs.retain(|job| !matches!(job.kind, JobKind::Maintenance { .. }));
    // A discarded version may have closed them.
    head.close_upload_jobs();
    // The marker or an artifact keeps a second recovery above the first. If it is lost too, only the clock can.
    let time_ms = store.get_environment().get_unix_time_ms();
    let max_version = source.version.max(current.content.0.version).max(copy.content.0.version);
    let max_version = max_version.max(head.restore.map_or(0, |progress| progress.backup_version));
    let version = time_ms.max(max_version.max(max_epoch) + SKIPPED_VERSION_COUNT);
    head.skipped_versions.push(source_version + 1..version);
    let mut head = Head {
        version,
        commits_in_copy: true,
        swap_id: store.get_environment().draw_u64(),
        base_swap_id: head.swap_id,
        recovered_version: Some(get_content_version(&head)),
        maintenance_due_ms: Some(0),
        log_only_until_ms: None,
        ..head
    };
    let cancelled_import_ids = recover_imports(
        &mut head,
        ImportRecovery { removed_ids, stored_epochs: objects.list_epochs(), last_kept_version, time_ms },
    );
    let lost_snapshots = head.lost_snapshots.clone();
    let content = (Arc::new(head), receipts);
    if copy.content.0.version == 0 {
        raise_marker_version(store, namespace, marker_version).await?;
    }
    let objects = if commits_in_copy { [copy, current] } else { [current, copy] };
    replace_objects(store, namespace, objects, &source, &content).await?;
    Ok(Recovery {
        source_version,
        version,
        released_pins,
        discarded_pin_versions,
        lost_snapshots,
        cancelled_import_ids,
        discarded_purge_version,
        missing_archive_keys,
    })
}

/// Stores `content`, which derives from `source`, in both objects. The swap of `first` competes with those of the
/// committers. That of `second` competes only with their delayed requests.
async fn replace_objects<S: Serialize + DeserializeOwned, I: Serialize + UpgradeImports>(
    store: &Store,
    namespace: &str,
    [first, mut second]: [HeadObject<S, I>; 2],
    source: &Head<S, I>,
    content: &HeadContent<S, I>,
) -> Result<(), RecoveryError> {
    // A gateway can have repeated the applied request.
    if !first.swap_body(store, seal(&first.key, content)).await?
        && !HeadObject::read_key(store, namespace, first.key.clone())
            .await?
            .content
            .0
            .is_same_swap(&content.0)
    {
        return Err(RecoveryError::Conflict);
    }
    while !second.swap_body(store, seal(&second.key, content)).await? {
        second = HeadObject::read_key(store, namespace, second.key).await?;
        let current = &second.content.0;
        if current.version >= content.0.version {
            break;
        }
        // A copy without `commits_in_copy` and a head of version 1 can be proposals that have lost.
        let has_other_writes = if current.commits_in_copy || second.key == format_head_key(namespace) {
            get_content_version(current) > get_content_version(source)
                || (current.version == source.version && current.version > 1 && !current.is_same_swap(source))
        } else {
            current.version > source.version + 1
        };
        if has_other_writes {
            // `first` was deleted or rolled back after those writes, so its precondition has missed them. An empty
            // body makes it count as lost again.
            let first = HeadObject::read_key(store, namespace, first.key).await?;
            if first.content.0.is_same_swap(&content.0) {
                first.swap_body(store, Bytes::new()).await?;
            }
            return Err(RecoveryError::Conflict);
        }
    }
    Ok(())
}
