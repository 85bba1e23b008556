//! The client operations that keep and discard versions: snapshots, purges and the deletion of a namespace.

use std::sync::Arc;

use pagevec_catalog::WriteIdentity;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_storage::{Store, VERSIONING_MESSAGE};

use crate::head::HeadReader;
use crate::namespace::{NamespaceRegistry, check_namespace_name};
use crate::state::{
    Head, Manifest, Run, create_missing_namespace_error, find_import, find_snapshot, list_committed_imports,
};
use crate::versions::VersionCache;
use crate::write::{CommitClient, DELETION_SNAPSHOT_PREFIX, MAX_SNAPSHOT_NAME_LENGTH, RetentionChange};

/// A named, pinned version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotDescription {
    /// The name.
    pub name: String,
    /// The pinned version.
    pub version: u64,
    /// After a restore from a backup, the version that it pinned at first.
    pub original_version: Option<u64>,
    /// Wall-clock time of the creation.
    pub created_at_ms: u64,
    /// Wall-clock time at which the snapshot of a namespace deletion is released. No other snapshot expires.
    pub expires_at_ms: Option<u64>,
}

/// The result of a namespace deletion.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeletionOutcome {
    /// A version at which the namespace does not exist.
    pub version: u64,
    /// The deleted rows, if the request may have been a repetition.
    pub snapshot: Option<SnapshotDescription>,
}

/// The progress of the purges of a namespace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PurgeStatus {
    /// The version of the last purge, or 0.
    pub requested_version: u64,
    /// No object holds a row that was deleted or overwritten up to this version.
    pub erased_through_version: u64,
    /// Wall-clock time at which it reached `requested_version`, if it has.
    pub finish_time_ms: Option<u64>,
    /// The snapshots that keep it below `requested_version`, once all other work is done.
    pub blocking_snapshot_names: Vec<String>,
    /// The same for exports.
    pub blocking_export_ids: Vec<u64>,
    /// The same for imports and copies that began before the purge.
    pub blocking_import_ids: Vec<u64>,
    /// Explains how the bucket retains deleted objects, if that keeps it below `requested_version`.
    pub bucket_retention: Option<&'static str>,
}

impl PurgeStatus {
    pub(crate) fn new(head: &Head) -> Self {
        let proof = &head.purge.proof;
        let job_ids = proof.blocking_job_ids.iter().copied();
        let pins = job_ids.clone().filter_map(|id| Some((id, head.find_job(id)?.get_pin()?)));
        Self {
            requested_version: head.purge.requested_version,
            erased_through_version: proof.erased_through_version,
            finish_time_ms: head.purge.proven_at_ms.filter(|_| !head.purge.is_pending()),
            blocking_snapshot_names: pins.clone().filter_map(|(_, pin)| pin.name.clone()).collect(),
            blocking_export_ids: pins.filter(|(_, pin)| pin.name.is_none()).map(|(id, _)| id).collect(),
            blocking_import_ids: job_ids.filter(|&id| find_import(head, id).is_ok()).collect(),
            bucket_retention: head.purge.is_blocked_by_versioning.then_some(VERSIONING_MESSAGE),
        }
    }
}

/// What the indexers are doing for a purge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PurgePhase {
    /// The log has writes from before the purge.
    Flushing,
    /// Runs or splitters derive from purged rows.
    Rewriting,
    /// A restore, or an import that was committed before the purge, is not published.
    Importing,
    /// The replaced objects are being deleted.
    Collecting,
}

/// The work that remains until a purge is complete or blocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PurgeProgress {
    /// The earliest phase that is unfinished.
    pub phase: PurgePhase,
    /// The live rows of the runs that must be rewritten. It is unknown if the manifest is unreadable.
    pub remaining_row_count: Option<u64>,
}

impl PurgeProgress {
    fn new(head: &Head, manifest: Option<&Manifest>) -> Self {
        let is_purged = |version: u64| version <= head.purge.requested_version;
        let needs_rewrite = |run: &&Run| {
            run.deletes.get_oldest_version().is_some_and(is_purged) || run.info.has_older_basis()
        };
        let remaining_row_count = manifest
            .map(|manifest| manifest.runs.iter().filter(needs_rewrite).map(Run::get_live_count).sum());
        let has_purged_rows = |manifest: &Manifest| {
            let mut splitters = manifest
                .regions
                .values()
                .filter(|region| region.splitter_id.and(region.get_oldest_delete_ms()).is_some());
            manifest.runs.iter().any(|run| needs_rewrite(&run))
                || splitters.any(|region| is_purged(region.oldest_delete_version))
        };
        let phase = if head.find_oldest_logged_version().is_some_and(is_purged) {
            PurgePhase::Flushing
        } else if manifest.is_none_or(has_purged_rows) {
            PurgePhase::Rewriting
        } else if head.restore.is_some()
            || list_committed_imports(head).any(|(_, commit)| is_purged(commit.version))
        {
            PurgePhase::Importing
        } else {
            PurgePhase::Collecting
        };
        Self { phase, remaining_row_count }
    }
}

fn describe_snapshots(head: &Head) -> impl Iterator<Item = SnapshotDescription> {
    head.list_snapshots().map(|(name, job, pin)| SnapshotDescription {
        name: name.to_owned(),
        version: pin.version,
        original_version: pin.original_version,
        created_at_ms: pin.created_at_ms,
        expires_at_ms: job.expires_at_ms,
    })
}

pub(crate) fn check_snapshot_name(snapshot_name: &str) -> Result<()> {
    // Clients remove `.` and `..` from a URL, so they could never release such a snapshot.
    let is_valid = check_namespace_name(snapshot_name).is_ok()
        && snapshot_name.len() <= MAX_SNAPSHOT_NAME_LENGTH
        && !snapshot_name.starts_with('.')
        && !snapshot_name.starts_with(DELETION_SNAPSHOT_PREFIX);
    is_valid.then_some(()).ok_or_else(|| {
        let message = format!(
            "a snapshot name must match [A-Za-z0-9-_.]{{1,{MAX_SNAPSHOT_NAME_LENGTH}}} and not start with \".\" or \
             {DELETION_SNAPSHOT_PREFIX:?}, got {snapshot_name:?}"
        );
        Error::new(ErrorCode::InvalidInput, message)
    })
}

/// Commits the changes of what a namespace retains. Of the attempts that `identity` relates, at most one takes effect.
pub struct RetentionService {
    pub(crate) store: Store,
    pub(crate) namespaces: Arc<NamespaceRegistry>,
    pub(crate) head_reader: Arc<HeadReader>,
    pub(crate) version_cache: Arc<VersionCache>,
    pub(crate) commit_client: Arc<CommitClient>,
}

impl RetentionService {
    /// Returns the current head of the namespace `name`.
    pub async fn confirm_head(&self, name: &str) -> Result<Arc<Head>> {
        self.head_reader.confirm_head(&self.namespaces.open(name)?).await
    }

    /// Deletes a namespace. A proxy can have repeated a request whose `identity` has no key, so soon after another
    /// deletion, that request keeps the rows as a snapshot.
    pub async fn delete_namespace(
        &self,
        name: &str,
        identity: Option<WriteIdentity>,
    ) -> Result<DeletionOutcome> {
        let keyless_identity = identity.filter(|identity| identity.key_hash.is_none());
        let change = RetentionChange::DeleteNamespace { may_be_repetition: keyless_identity.is_some() };
        let committed = self.commit_client.commit_keyed_control(name, change, identity).await?;
        let head = match committed.head {
            None if keyless_identity.is_some() => self.confirm_head(name).await.map_err(|error| {
                let message = format!(
                    "the namespace is deleted, but it is unknown whether a snapshot keeps it: {error}"
                );
                Error::new(ErrorCode::OutcomeUnknown, message)
            })?,
            head => head.unwrap_or_default(),
        };
        let snapshot = describe_snapshots(&head).find(|snapshot| snapshot.version + 1 == committed.version);
        if let Some(snapshot) = &snapshot {
            tracing::warn!(
                namespace = name,
                snapshot = snapshot.name,
                "a deletion without an Idempotency-Key soon followed another one, so a proxy may have repeated \
                 it; the snapshot can restore the namespace until it expires"
            );
        }
        Ok(DeletionOutcome { version: committed.version, snapshot })
    }

    /// Pins the current version under `snapshot_name`, and returns that version.
    pub async fn create_snapshot(
        &self,
        name: &str,
        snapshot_name: &str,
        identity: Option<WriteIdentity>,
    ) -> Result<u64> {
        check_snapshot_name(snapshot_name)?;
        let change = RetentionChange::CreateSnapshot { snapshot_name: snapshot_name.to_owned() };
        Ok(self.commit_client.commit_keyed_control(name, change, identity).await?.version - 1)
    }

    /// Lists the snapshots, oldest first. A deleted namespace can have some.
    pub async fn list_snapshots(&self, name: &str) -> Result<Vec<SnapshotDescription>> {
        let head = self.confirm_head(name).await?;
        let snapshots: Vec<_> = describe_snapshots(&head).collect();
        if head.schema.is_none() && snapshots.is_empty() {
            return Err(create_missing_namespace_error(name));
        }
        Ok(snapshots)
    }

    /// Releases a snapshot, and returns the version that did it. Only `pinned_version` or a key in `identity` keeps a
    /// repetition from releasing a new snapshot of that name.
    pub async fn release_snapshot(
        &self,
        name: &str,
        snapshot_name: &str,
        pinned_version: Option<u64>,
        identity: Option<WriteIdentity>,
    ) -> Result<u64> {
        let unversioned_identity =
            identity.filter(|identity| identity.key_hash.is_some() && pinned_version.is_none());
        let change = RetentionChange::ReleaseSnapshot {
            snapshot_name: snapshot_name.to_owned(),
            pinned_version,
            unversioned_key_hash: unversioned_identity.and_then(|identity| identity.key_hash),
        };
        let result = self.commit_client.commit_keyed_control(name, change, identity).await;
        match (result, unversioned_identity) {
            (Err(error), Some(identity)) if error.code == ErrorCode::SnapshotNotFound => {
                self.record_refused_release(name, identity).await?.ok_or(error)
            }
            (result, _) => Ok(result?.version),
        }
    }

    /// Consumes the key of a release that has found no snapshot, so that a delayed attempt cannot release a later one.
    /// Returns the version of the release if another attempt has been committed first.
    async fn record_refused_release(&self, name: &str, identity: WriteIdentity) -> Result<Option<u64>> {
        // A record would create a head, after which a purge of a misspelled name would succeed.
        if self.confirm_head(name).await?.version == 0 {
            return Ok(None);
        }
        let find_result = async {
            self.commit_client.record_attempt(name, identity).await?;
            self.commit_client.find_earlier_result(name, identity).await
        };
        match find_result.await {
            Err(error) if error.code == ErrorCode::SnapshotNotFound => Ok(None),
            result => Ok(result?.map(|committed| committed.version)),
        }
    }

    /// Replaces the rows and the schema with those of a snapshot, and returns the version that did it.
    pub async fn restore_snapshot(
        &self,
        name: &str,
        snapshot_name: &str,
        identity: Option<WriteIdentity>,
    ) -> Result<u64> {
        // Without the snapshot, the committer still answers the repetition of a key.
        let pinned_head = match find_snapshot(name, &*self.confirm_head(name).await?, snapshot_name) {
            Ok((_, pin)) => Arc::new(pin.read_head(&self.store, name).await?),
            Err(_) => Arc::default(),
        };
        let change =
            RetentionChange::RestoreSnapshot { snapshot_name: snapshot_name.to_owned(), pinned_head };
        let version = self.commit_client.commit_keyed_control(name, change, identity).await?.version;
        self.version_cache.spawn_refresh(&*self.namespaces.open(name)?);
        Ok(version)
    }

    /// Starts to erase all deleted and overwritten rows. Returns the version that
    /// [`PurgeStatus::erased_through_version`] reaches when that is complete.
    pub async fn purge_namespace(&self, name: &str, identity: Option<WriteIdentity>) -> Result<u64> {
        Ok(self.commit_client.commit_keyed_control(name, RetentionChange::Purge, identity).await?.version)
    }

    /// Returns the progress of the purges, also after the deletion of the namespace. Fails if `name` has no head.
    pub async fn get_purge_status(&self, name: &str) -> Result<PurgeStatus> {
        Ok(PurgeStatus::new(&*self.confirm_existing_head(name).await?))
    }

    /// Like [`Self::get_purge_status`], with the remaining work if the indexers have any.
    pub async fn get_purge_progress(&self, name: &str) -> Result<(PurgeStatus, Option<PurgeProgress>)> {
        let head = self.confirm_existing_head(name).await?;
        let mut progress = None;
        if head.purge.proof.purged_version < head.purge.requested_version {
            let loaded = self.version_cache.get_loaded_version(&*self.namespaces.open(name)?);
            progress =
                Some(match loaded.filter(|loaded| loaded.index.manifest_id == head.get_manifest_id()) {
                    Some(loaded) => PurgeProgress::new(&head, Some(&loaded.index.manifest)),
                    None => {
                        let manifest = self.version_cache.read_manifest(name, head.get_manifest_id()).await;
                        PurgeProgress::new(&head, manifest.ok().as_ref())
                    }
                });
        }
        Ok((PurgeStatus::new(&head), progress))
    }

    async fn confirm_existing_head(&self, name: &str) -> Result<Arc<Head>> {
        Some(self.confirm_head(name).await?)
            .filter(|head| head.version > 0)
            .ok_or_else(|| create_missing_namespace_error(name))
    }

    /// Explains how the bucket retains deleted objects, if it is known to.
    pub async fn find_bucket_retention(&self) -> Result<Option<&'static str>> {
        Ok(self.store.is_versioned().await?.then_some(VERSIONING_MESSAGE))
    }
}
