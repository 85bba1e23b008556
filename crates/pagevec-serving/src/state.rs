//! The catalog's types, instantiated with the row and run types of the index.
//!
//! The names of fields and variants are the stored format: see `docs/internals/format.md`.

use std::collections::BTreeSet;

use pagevec_catalog::{LogEntry, Pin};
use pagevec_error::{Error, ErrorCode};
use pagevec_index::{Extent, RunInfo, Schema, SchemaUpdate};
use serde::{Deserialize, Serialize};

/// The object with the rows of an uploaded part of an import.
pub const ROWS_PART: u32 = 0;
/// The object with the summary of that part.
pub const SUMMARY_PART: u32 = 1;

pub type Head = pagevec_catalog::Head<Schema, ImportState>;
pub type HeadContent = pagevec_catalog::HeadContent<Schema, ImportState>;
pub type HeadPair = pagevec_catalog::HeadPair<Schema, ImportState>;
pub type StoredHead = pagevec_catalog::StoredHead<Schema, ImportState>;
pub type JobKind = pagevec_catalog::JobKind<ImportState>;
pub type Manifest = pagevec_catalog::Manifest<RunInfo>;
pub type Run = pagevec_catalog::Run<RunInfo>;

/// An import job as the head records it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ImportState {
    /// Lets clients with the same input share the import until its publication.
    pub resume_key: Option<u128>,
    /// Distinguishes the uploads with one `resume_key` whose clients divide the rows into different parts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part_layout: Option<u64>,
    /// What the client declared. It applies to every part.
    pub declaration: SchemaUpdate,
    /// The attributes and options that the stored parts need. The commit adds those of the namespace, which adopts the
    /// result at the publication.
    pub schema: Option<Schema>,
    /// The XXH3-64 of the names of the attributes that every stored row has. `None` without rows, or if they are unknown.
    #[serde(default)]
    pub common_attribute_hashes: Option<BTreeSet<u64>>,
    /// `None` while parts are accepted.
    pub commit: Option<ImportCommit>,
    /// Set if the import copies a namespace.
    #[serde(default)]
    pub copy: Option<CopyState>,
}

/// The origin of the rows of a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyState {
    pub call: CopyCall,
    pub source: String,
    /// The job that pins the copied version in `source` until the commit.
    pub export_id: u64,
    /// Number of copied rows, or 0 before the commit.
    pub row_count: u64,
}

/// What a repeated request must have in common with a copy to continue it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyCall {
    pub key_hash: Option<u64>,
    pub fingerprint: u64,
    /// 0 with a key. Otherwise it identifies the content of the source, since a retry can belong to a later call.
    pub content_hash: u64,
}

/// The client's statement that an import is complete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportCommit {
    pub part_count: u32,
    /// The position of the import among the writes: it overwrites earlier ones, and later ones overwrite it.
    pub version: u64,
    /// Wall-clock time of the commit.
    #[serde(default)]
    pub time_ms: u64,
    #[serde(default)]
    pub conflict_policy: ConflictPolicy,
    /// Whether the indexer, and not the client, has chosen [`ConflictPolicy::Fail`].
    #[serde(default)]
    pub is_additive: bool,
    /// The last flushed version after `version`, which names the newest write set of the import.
    #[serde(default)]
    pub write_set_version: Option<u64>,
    /// The version of the last recovery or restart that has invalidated the checkpoints of the build, or 0.
    #[serde(default)]
    pub recovery_version: u64,
    /// Whether the log and the write sets can lack writes after `version`. Such an import is never published.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unrecorded_writes: bool,
}

/// What an import does if the namespace has a row with one of its ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConflictPolicy {
    /// The imported row replaces it.
    #[default]
    Replace,
    /// The import ends with an error, and none of its rows is published.
    Fail,
}

impl ImportCommit {
    /// Returns whether `entry`, of the log of `head`, wins over the import. An entry that was added by the
    /// publication of an earlier import deletes rows of that import only, and counts as a part of it.
    pub fn is_before(&self, entry: &LogEntry, head: &Head) -> bool {
        let entry_version = entry.version;
        self.version < entry_version
            && head.finished_imports.iter().all(|(_, version)| *version != entry_version)
    }

    /// Returns whether the log of `head` has an entry that the import wins over. The log hides rows of the runs,
    /// so that entry must be flushed first.
    pub fn is_blocked_by_log(&self, head: &Head) -> bool {
        head.log.iter().any(|entry| !self.is_before(entry, head))
    }
}

/// Returns the job id and the commit of each import that waits for its publication.
pub fn list_committed_imports(head: &Head) -> impl Iterator<Item = (u64, ImportCommit)> {
    head.jobs.iter().filter_map(|job| match &job.kind {
        JobKind::Import(import) => Some((job.id, import.commit?)),
        _ => None,
    })
}

/// Returns the job id and the state of each unpublished copy.
pub fn list_copies(head: &Head) -> impl Iterator<Item = (u64, &CopyState)> {
    head.jobs.iter().filter_map(|job| match &job.kind {
        JobKind::Import(import) => Some((job.id, import.copy.as_ref()?)),
        _ => None,
    })
}

/// Returns the commit of the live import `job_id`.
pub fn find_import_commit(head: &Head, job_id: u64) -> Result<ImportCommit, Error> {
    find_import(head, job_id)?.commit.ok_or_else(|| create_missing_job_error(job_id))
}

/// Returns the state of the live import `job_id`.
pub fn find_import(head: &Head, job_id: u64) -> Result<&ImportState, Error> {
    match head.find_job(job_id).map(|job| &job.kind) {
        Some(JobKind::Import(import)) => Ok(import),
        _ => Err(create_missing_job_error(job_id)),
    }
}

/// Returns the job id and the pin of the snapshot `snapshot_name` in the `head` of the namespace `name`.
pub fn find_snapshot<'a>(name: &str, head: &'a Head, snapshot_name: &str) -> Result<(u64, &'a Pin), Error> {
    let snapshot = head.list_snapshots().find(|(other_name, ..)| *other_name == snapshot_name);
    snapshot.map(|(_, job, pin)| (job.id, pin)).ok_or_else(|| {
        Error::new(
            ErrorCode::SnapshotNotFound,
            format!("namespace {name:?} has no snapshot {snapshot_name:?}"),
        )
    })
}

pub fn create_missing_job_error(job_id: u64) -> Error {
    Error::new(ErrorCode::JobNotFound, format!("job {job_id} does not exist, has ended or has expired"))
}

pub fn create_missing_namespace_error(name: &str) -> Error {
    Error::new(ErrorCode::NamespaceNotFound, format!("namespace {name:?} does not exist"))
}

/// The response to a repeated key whose request was committed at `version`, which a restore has discarded.
pub fn create_discarded_write_error(version: u64) -> Error {
    let message = format!(
        "this attempt was not applied: the request with this Idempotency-Key was committed at version {version}, but a \
         restore has replaced the rows since. To apply it again, send it with a new Idempotency-Key"
    );
    Error::new(ErrorCode::WriteDiscarded, message)
}

/// Fails while the namespace `name` is being restored from a backup. Its rows can be those of an old snapshot.
pub fn check_finished_restore(name: &str, head: &Head) -> Result<(), Error> {
    if head.restore.is_some() {
        let message = format!(
            "namespace {name:?} is being restored from a backup: wait for `pagevec restore`, or repeat it if it was \
             interrupted"
        );
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    Ok(())
}

/// Fails if the namespace `name` exists only for unpublished imports and has had no write. A reader would take it for empty.
/// A copy is a write request, so it makes its destination readable.
pub fn check_readable_namespace(name: &str, head: &Head) -> Result<(), Error> {
    check_finished_restore(name, head)?;
    if head.is_provisional
        && head.log.is_empty()
        && head.index.is_none()
        && list_copies(head).next().is_none()
    {
        let message = format!("namespace {name:?} does not exist until its first import is published");
        return Err(Error::new(ErrorCode::NamespaceNotFound, message));
    }
    Ok(())
}

/// Returns the section of a log object that query nodes keep in memory.
pub fn get_log_index_extent(entry: &LogEntry) -> Extent {
    Extent { artifact_id: entry.id, part: 0, offset: 0, length: entry.index_length }
}
