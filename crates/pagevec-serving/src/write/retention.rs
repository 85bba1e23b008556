//! The state transitions that pin, restore and discard versions. See `journal/pinned-versions.md`.

use std::sync::Arc;

use pagevec_catalog::{HISTORY_FEATURE, Job, LostSnapshot, Pin, Publication, PublicationKind};
use pagevec_error::{Error, ErrorCode, Result};
use serde::{Deserialize, Serialize};

use super::operation::advance_update_time;
use super::restore::discard_restore;
use crate::limits::Limits;
use crate::state::{
    Head, JobKind, check_finished_restore, create_missing_namespace_error, find_snapshot,
    list_committed_imports,
};

/// Starts the name of each snapshot that a namespace deletion has made.
pub const DELETION_SNAPSHOT_PREFIX: &str = "deleted-";
/// These bound the size of the head.
pub const MAX_SNAPSHOT_NAME_LENGTH: usize = 64;
pub(super) const MAX_SNAPSHOT_COUNT: usize = 64;
pub(super) const MAX_DELETION_SNAPSHOT_COUNT: usize = 16;
pub(super) const MAX_RELEASE_KEY_COUNT: usize = 128;
/// A deletion within this time after another one can be its repetition, whatever the lifetime of the snapshot.
const REPEATED_DELETION_WINDOW_MS: u64 = 24 * 3_600_000;

/// A change of what a namespace retains.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RetentionChange {
    /// With `may_be_repetition`, a deletion that soon follows another keeps the namespace as a snapshot.
    DeleteNamespace {
        may_be_repetition: bool,
    },
    CreateSnapshot {
        snapshot_name: String,
    },
    /// With `pinned_version`, it releases no other snapshot of that name.
    ReleaseSnapshot {
        snapshot_name: String,
        pinned_version: Option<u64>,
        /// The hash of the idempotency key of a release without `pinned_version`.
        unversioned_key_hash: Option<u64>,
    },
    RestoreSnapshot {
        snapshot_name: String,
        pinned_head: Arc<Head>,
    },
    Purge,
}

impl RetentionChange {
    /// Applies the change to `head`, whose version is already that of the swap.
    pub(super) fn apply(&self, name: &str, head: &mut Head, now_ms: u64, limits: &Limits) -> Result<()> {
        let was_restoring = head.restore.is_some();
        match self {
            Self::DeleteNamespace { .. } if was_restoring => discard_restore(head, now_ms),
            Self::Purge => {}
            _ => check_finished_restore(name, head)?,
        }
        let has_schema = head.schema.is_some();
        if !has_schema && !was_restoring {
            self.check_missing_namespace(name, head)?;
        }
        head.is_provisional &= !matches!(self, Self::CreateSnapshot { .. } | Self::RestoreSnapshot { .. });
        match self {
            Self::DeleteNamespace { may_be_repetition } => {
                let retention_ms = limits.deletion_retention.as_millis() as u64;
                let is_repeated =
                    head.deleted_at_ms.is_some_and(|time_ms| now_ms < time_ms + REPEATED_DELETION_WINDOW_MS);
                delete_namespace(name, head, now_ms)?;
                if *may_be_repetition && is_repeated && has_schema {
                    add_deletion_snapshot(head, now_ms, now_ms + retention_ms);
                }
            }
            Self::CreateSnapshot { snapshot_name } => {
                create_snapshot(name, head, Pin::new(head.version - 1, Some(snapshot_name.clone()), now_ms))?;
            }
            Self::ReleaseSnapshot { snapshot_name, pinned_version, unversioned_key_hash } => {
                let (job_id, snapshot_version) = match find_lost_snapshot(head, snapshot_name) {
                    Some(lost) => (None, lost.original_version),
                    None => {
                        find_snapshot(name, head, snapshot_name).map(|(id, pin)| (Some(id), pin.version))?
                    }
                };
                // Each creation publishes a version, so no two snapshots ever pin the same one.
                if let Some(version) = pinned_version.filter(|&version| version != snapshot_version) {
                    let message = format!(
                        "snapshot {snapshot_name:?} has version {snapshot_version}, not {version}; it may have been \
                         released and created again"
                    );
                    return Err(Error::new(ErrorCode::Conflict, message));
                }
                unversioned_key_hash.map_or(Ok(()), |key_hash| record_release_key(head, key_hash))?;
                head.jobs.retain(|job| Some(job.id) != job_id);
                head.lost_snapshots.retain(|lost| lost.name != *snapshot_name);
            }
            Self::RestoreSnapshot { snapshot_name, pinned_head } => {
                // Only the pin has kept the artifacts of `pinned_head` from garbage collection.
                let pin = find_snapshot(name, head, snapshot_name)?.1.clone();
                if pin.version != pinned_head.version {
                    let message = format!(
                        "snapshot {snapshot_name:?} was released and created again during the request"
                    );
                    return Err(Error::new(ErrorCode::Conflict, message));
                }
                restore_version(name, head, &pin, pinned_head, now_ms)?;
                head.restore_discarded_versions(&pin, pinned_head);
            }
            Self::Purge => {
                // An upload that is not committed can hold the rows of a write that was repeated and then deleted.
                head.close_upload_jobs();
                head.purge.record_request(head.version);
            }
        }
        Ok(())
    }

    /// Fails unless the change applies to `head`, which has no schema, but can hold the parts of a first import or a copy.
    fn check_missing_namespace(&self, name: &str, head: &Head) -> Result<()> {
        let has_import = head.jobs.iter().any(|job| matches!(job.kind, JobKind::Import(_)));
        match self {
            // The snapshot of a deletion outlives its namespace.
            Self::ReleaseSnapshot { .. } | Self::RestoreSnapshot { .. } => Ok(()),
            Self::DeleteNamespace { .. } if has_import => Ok(()),
            // The head outlives its namespace and its cancelled imports. A name without one is probably misspelled.
            Self::Purge if head.version > 1 => Ok(()),
            _ => Err(create_missing_namespace_error(name)),
        }
    }
}

/// Includes the lost snapshots, which backups keep until a client releases them.
fn list_permanent_names(head: &Head) -> Vec<&str> {
    let snapshots = head.list_snapshots().filter(|(_, job, _)| job.expires_at_ms.is_none());
    snapshots
        .map(|(name, ..)| name)
        .chain(head.lost_snapshots.iter().map(|lost| lost.name.as_str()))
        .collect()
}

/// Keeps the key beyond its idempotency record, so that no repetition releases a later snapshot of the same name.
fn record_release_key(head: &mut Head, key_hash: u64) -> Result<()> {
    if head.unversioned_release_keys.contains(&key_hash) {
        let message = "a release with this Idempotency-Key has already released an earlier snapshot; to release \
                       this one, send its index_version as ?version=";
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    head.features.writer.insert(HISTORY_FEATURE.to_owned());
    let keys = &mut head.unversioned_release_keys;
    keys.push(key_hash);
    keys.drain(..keys.len().saturating_sub(MAX_RELEASE_KEY_COUNT));
    Ok(())
}

fn find_lost_snapshot<'a>(head: &'a Head, snapshot_name: &str) -> Option<&'a LostSnapshot> {
    head.lost_snapshots.iter().find(|lost| lost.name == snapshot_name)
}

fn add_snapshot(head: &mut Head, pin: Pin, expires_at_ms: Option<u64>) {
    head.jobs.push(Job { id: head.version, expires_at_ms, kind: JobKind::Pin(pin) });
}

pub(super) fn create_snapshot(name: &str, head: &mut Head, pin: Pin) -> Result<()> {
    let snapshot_name = pin.name.as_deref().unwrap_or_default();
    let message = if let Ok((_, pin)) = find_snapshot(name, head, snapshot_name) {
        format!("namespace {name:?} already has the snapshot {snapshot_name:?}, of version {}", pin.version)
    } else if let Some(LostSnapshot { original_version, .. }) = find_lost_snapshot(head, snapshot_name) {
        format!(
            "namespace {name:?} has lost the snapshot {snapshot_name:?} of version {original_version}, which backups \
             keep until it is released"
        )
    } else if list_permanent_names(head).len() >= MAX_SNAPSHOT_COUNT {
        format!("namespace {name:?} has reached the limit of {MAX_SNAPSHOT_COUNT} snapshots")
    } else {
        add_snapshot(head, pin, None);
        return Ok(());
    };
    Err(Error::new(ErrorCode::Conflict, message))
}

fn delete_namespace(name: &str, head: &mut Head, now_ms: u64) -> Result<()> {
    let snapshot_names = list_permanent_names(head);
    if !snapshot_names.is_empty() {
        let message = format!(
            "namespace {name:?} cannot be deleted until its snapshots are released: {snapshot_names:?}"
        );
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    // The snapshot of a deletion can bring the receipts back.
    let has_confirmation = head.import_receipts.min_confirmation_version.is_some()
        || head.import_receipts.archives.iter().any(|archive| archive.is_confirmed);
    let history_feature = head.features.writer.take(HISTORY_FEATURE);
    *head = Head {
        version: head.version,
        jobs: head.list_snapshots().map(|(_, job, _)| job.clone()).collect(),
        maintenance_due_ms: head.maintenance_due_ms,
        collection_failure_ms: head.collection_failure_ms,
        discarded_at_ms: Some(now_ms),
        deleted_at_ms: Some(now_ms),
        purge: head.purge.clone(),
        origin_time_ms: Some(head.get_origin_time_ms()),
        skipped_versions: head.skipped_versions.clone(),
        discarded_versions: head.discarded_versions.clone(),
        backup_marks: head.backup_marks.clone(),
        unversioned_release_keys: head.unversioned_release_keys.clone(),
        ..Head::default()
    };
    head.features.writer.extend(history_feature);
    if has_confirmation {
        head.revoke_import_confirmations();
    }
    Ok(())
}

fn add_deletion_snapshot(head: &mut Head, now_ms: u64, expires_at_ms: u64) {
    let snapshot_name = format!("{DELETION_SNAPSHOT_PREFIX}{}", head.version);
    add_snapshot(head, Pin::new(head.version - 1, Some(snapshot_name), now_ms), Some(expires_at_ms));
    head.jobs.drain(..head.jobs.len().saturating_sub(MAX_DELETION_SNAPSHOT_COUNT));
}

fn restore_version(name: &str, head: &mut Head, pin: &Pin, pinned: &Head, now_ms: u64) -> Result<()> {
    if let Some((job_id, _)) = list_committed_imports(head).next() {
        let message = format!(
            "import {job_id} of namespace {name:?} is committed but not published: wait for it, or cancel it"
        );
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    // The leader's plans derive from the replaced index and log.
    head.jobs.retain(|job| !matches!(job.kind, JobKind::Maintenance { .. }));
    head.restore_import_receipts(pinned);
    (head.schema, head.index) = (pinned.schema.clone(), pinned.index);
    head.restore_log(pinned);
    // The pinned head of a snapshot from a backup has the creation time of a step of that restore.
    if pin.original_version.is_none() {
        head.created_at_ms = pinned.created_at_ms;
    }
    head.discarded_at_ms = Some(now_ms);
    advance_update_time(head, now_ms);
    if let Some(&measured) = pinned.publications.back() {
        let (version, kind) = (head.version, PublicationKind::Restore);
        head.record_publication(Publication { version, time_ms: now_ms, kind, ..measured }, None);
    }
    Ok(())
}
