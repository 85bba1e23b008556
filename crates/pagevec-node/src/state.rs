//! The catalog's types, instantiated with the row and run types of the index.
//!
//! The order of fields and variants is the stored format: see `docs/format.md`.

use pagevec_catalog::LogEntry;
use pagevec_index::{Extent, RunInfo, Schema, SchemaUpdate};
use serde::{Deserialize, Serialize};

use crate::error::{Error, ErrorCode};

pub type Head = pagevec_catalog::Head<Schema, ImportState>;
pub type StoredHead = pagevec_catalog::StoredHead<Schema, ImportState>;
pub type JobKind = pagevec_catalog::JobKind<ImportState>;
pub type Manifest = pagevec_catalog::Manifest<RunInfo>;
pub type Run = pagevec_catalog::Run<RunInfo>;

/// An import job as the head records it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ImportState {
    /// Lets a restarted client find its import.
    pub resume_key: Option<u128>,
    /// What the client declared. It applies to every part.
    pub declaration: SchemaUpdate,
    /// The schema that fits every stored part. The namespace adopts it at the commit.
    pub schema: Option<Schema>,
    /// `None` while parts are accepted.
    pub commit: Option<ImportCommit>,
}

/// The client's statement that an import is complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportCommit {
    pub part_count: u32,
    /// Log entries before this version are indexed first, so that the import overwrites them.
    pub version: u64,
}

/// Returns the state of the live import `job_id`.
pub fn find_import(head: &Head, job_id: u64) -> Result<&ImportState, Error> {
    match head.find_job(job_id).map(|job| &job.kind) {
        Some(JobKind::Import(import)) => Ok(import),
        _ => Err(report_missing_job(job_id)),
    }
}

pub fn report_missing_job(job_id: u64) -> Error {
    Error::new(ErrorCode::JobNotFound, format!("job {job_id} does not exist, has ended or has expired"))
}

pub fn report_missing_namespace(name: &str) -> Error {
    Error::new(ErrorCode::NamespaceNotFound, format!("namespace {name:?} does not exist"))
}

/// Returns the section of a log object that query nodes keep in memory.
pub fn get_log_index_extent(entry: &LogEntry) -> Extent {
    Extent { artifact_id: entry.id, part: 0, offset: 0, length: entry.index_length }
}
