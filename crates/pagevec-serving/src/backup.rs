//! What a backup reads besides the rows, and the requests of a restore. See `journal/backups.md`.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{BackupMark, Job, NamespaceHistory, RecoveryError, RestoreProgress};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_storage::{Priority, seal};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::artifacts::Artifacts;
use crate::head::recover_head;
use crate::retention::{RetentionService, check_snapshot_name};
use crate::state::{
    ConflictPolicy, Head, check_finished_restore, check_readable_namespace, create_missing_job_error,
    list_committed_imports,
};
use crate::write::{BackupReceipts, BackupSnapshot, Control, RestoreChange};

/// Leaves room for the versions that follow a restore.
const MAX_BACKUP_VERSION: u64 = 1 << 62;
const MAX_RECOVERY_COUNT: usize = 8;
const RECOVERY_RETRY_DELAY: Duration = Duration::from_millis(200);

/// The state of a namespace name, which need not exist.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupStatus {
    /// The current version, or 0 if the name was never used.
    pub version: u64,
    /// Whether clients can read the namespace.
    pub is_readable: bool,
    /// Wall-clock time of the write that created the namespace. It changes when a client creates it again.
    pub created_at_ms: u64,
    /// See [`Head::get_history`].
    pub history: NamespaceHistory,
    /// See [`Head::discarded_versions`].
    pub discarded_versions: Vec<std::ops::Range<u64>>,
    /// Those that do not expire, oldest first.
    pub snapshots: Vec<BackupSnapshot>,
    /// The imports that are committed, and whose rows the version lacks.
    pub unpublished_import_ids: Vec<u64>,
    /// Set during a restore.
    pub restore: Option<RestoreProgress>,
}

impl BackupStatus {
    fn new(name: &str, head: &Head) -> Self {
        let snapshots = head.list_snapshots().filter(|(_, job, _)| job.expires_at_ms.is_none());
        let snapshots = snapshots.map(|(name, _, pin)| BackupSnapshot {
            name: name.to_owned(),
            version: pin.version,
            original_version: pin.original_version.unwrap_or(pin.version),
            created_at_ms: pin.created_at_ms,
        });
        Self {
            version: head.version,
            is_readable: head.schema.is_some() && check_readable_namespace(name, head).is_ok(),
            created_at_ms: head.created_at_ms,
            history: head.get_history(),
            discarded_versions: head.discarded_versions.clone(),
            snapshots: snapshots.collect(),
            unpublished_import_ids: list_committed_imports(head).map(|(job_id, _)| job_id).collect(),
            restore: head.restore,
        }
    }
}

/// The state of an exported version, besides its schema and its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionMetadata {
    /// Two versions of a namespace with the same value have the same rows.
    pub content_id: u64,
    /// Wall-clock time of the write that created the namespace.
    pub created_at_ms: u64,
    /// What the imports have committed.
    pub receipts: BackupReceipts,
    /// The version has no row that was deleted or overwritten up to this one. `None` if that is unknown.
    #[serde(default)]
    pub erased_version: Option<u64>,
}

impl RetentionService {
    /// Describes the current version of `name`.
    pub async fn get_backup_status(&self, name: &str) -> Result<BackupStatus> {
        let head = self.head_reader.confirm_durable_head(&self.namespaces.open(name)?).await?;
        Ok(BackupStatus::new(name, &head))
    }

    /// Describes the version that the export `job_id` pins.
    pub async fn get_version_metadata(&self, name: &str, job_id: u64) -> Result<VersionMetadata> {
        let current = self.confirm_head(name).await?;
        let pin = current.find_job(job_id).and_then(Job::get_pin).filter(|pin| pin.name.is_none());
        let pin = pin.ok_or_else(|| create_missing_job_error(job_id))?;
        let head: Head = pin.read_head(&self.store, name).await?;
        // The rows that an import overwrites stay readable until its publication.
        let replacing_commits = list_committed_imports(&head)
            .filter(|(_, commit)| commit.conflict_policy == ConflictPolicy::Replace);
        let erased_version = match pin.original_version {
            Some(_) => pin.erased_version.unwrap_or(0),
            None => replacing_commits.map(|(_, commit)| commit.version - 1).fold(head.version, u64::min),
        };
        let artifacts = Artifacts::new(&self.store, &Arc::from(name), Priority::Background);
        let content = (head.deleted_at_ms, head.created_at_ms, &head.schema, head.updated_at_ms);
        Ok(VersionMetadata {
            content_id: xxh3_64(&seal("", &content)),
            created_at_ms: head.created_at_ms,
            receipts: BackupReceipts::read_archives(&artifacts, &head).await?,
            erased_version: Some(erased_version),
        })
    }

    /// Stores `mark` in the head. Returns the state after it, without the snapshots that were created later: a head with
    /// the mark can lack those.
    pub async fn record_backup(&self, name: &str, mark: BackupMark) -> Result<BackupStatus> {
        let namespace = self.namespaces.open(name)?;
        let version =
            self.commit_client.commit_control(&namespace, Control::RecordBackup(mark)).await?.version;
        let mut status = self.get_backup_status(name).await?;
        status.snapshots.retain(|snapshot| snapshot.version < version);
        Ok(status)
    }

    /// Fails unless no restore has the job `job_id`, or can get it later.
    pub async fn check_client_job(&self, name: &str, job_id: u64) -> Result<()> {
        let head = self.confirm_head(name).await?;
        check_finished_restore(name, &head)?;
        if job_id > head.version { Err(create_missing_job_error(job_id)) } else { Ok(()) }
    }

    /// Commits one request of a restore, and returns the state after it.
    pub async fn change_restore(&self, name: &str, change: RestoreChange) -> Result<BackupStatus> {
        match &change {
            RestoreChange::Begin { backup_version, .. } if *backup_version > MAX_BACKUP_VERSION => {
                let message =
                    format!("backup_version is {backup_version}, and the limit is {MAX_BACKUP_VERSION}");
                return Err(Error::new(ErrorCode::InvalidInput, message));
            }
            RestoreChange::AddSnapshot { snapshot, .. } => check_snapshot_name(&snapshot.name)?,
            RestoreChange::Finish { history, .. } => {
                history.lost_snapshots.iter().try_for_each(|lost| check_snapshot_name(&lost.name))?;
            }
            _ => {}
        }
        self.commit_client.commit_control(&self.namespaces.open(name)?, change.into()).await?;
        let mut last_error = RecoveryError::Conflict;
        for _ in 0..MAX_RECOVERY_COUNT {
            let status = self.get_backup_status(name).await?;
            if status.restore.is_none_or(|progress| progress.has_skipped_versions(status.version)) {
                return Ok(status);
            }
            // A commit raises the version by one, and only a recovery by more.
            match recover_head(&self.store, name, affects_only_deleted_rows(&last_error)).await {
                Ok(recovery) => {
                    for pin in recovery.released_pins {
                        tracing::warn!(
                            namespace = name,
                            snapshot = pin.name,
                            "the restore has released an incomplete snapshot"
                        );
                    }
                }
                Err(RecoveryError::Store(error)) => return Err(error.into()),
                // A commit in progress can cause any of them.
                Err(error) => {
                    last_error = error;
                    tokio::time::sleep(RECOVERY_RETRY_DELAY).await;
                }
            }
        }
        if last_error == RecoveryError::Conflict {
            let message =
                format!("other commits keep the restore from raising the version of namespace {name:?}");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        let message =
            format!("namespace {name:?} needs `pagevec recover-head` before its restore: {last_error}");
        Err(Error::new(ErrorCode::Conflict, message))
    }
}

/// Returns whether `error` names only missing objects that the deletion of a namespace has left. A restore begins
/// without rows and permanent snapshots, so it loses nothing with them.
fn affects_only_deleted_rows(error: &RecoveryError) -> bool {
    match error {
        RecoveryError::SeveralLosses(losses) => losses.iter().all(affects_only_deleted_rows),
        _ => matches!(error, RecoveryError::IncompletePin { .. } | RecoveryError::MissingArchive { .. }),
    }
}
