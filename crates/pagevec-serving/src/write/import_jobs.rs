//! The state transitions of an import before its publication.

use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::WriteRequest;

use super::operation::{add_client_job, adopt_schema, check_job_bytes};
use super::pending_schema::merge_pending_schemas;
use crate::limits::Limits;
use crate::state::{ConflictPolicy, Head, ImportCommit, ImportState, JobKind, create_missing_job_error};

fn find_import_mut(head: &mut Head, job_id: u64) -> Result<&mut ImportState> {
    match head.jobs.iter_mut().find(|job| job.id == job_id).map(|job| &mut job.kind) {
        Some(JobKind::Import(import)) => Ok(import),
        _ => Err(create_missing_job_error(job_id)),
    }
}

pub(super) fn find_uploading_import(head: &mut Head, job_id: u64) -> Result<&mut ImportState> {
    Some(find_import_mut(head, job_id)?)
        .filter(|import| import.commit.is_none())
        .ok_or_else(|| Error::new(ErrorCode::InvalidInput, format!("import {job_id} is already committed")))
}

pub(super) fn begin_import(head: &mut Head, import: ImportState, now_ms: u64, limits: &Limits) -> Result<()> {
    let import = ImportState { schema: head.schema.clone(), ..import };
    add_client_job(head, JobKind::Import(import), now_ms, limits)?;
    check_job_bytes(head)
}

/// Gives the uploading import `job_id` its position among the writes, and returns it.
pub(super) fn commit_import(
    head: &mut Head,
    job_id: u64,
    part_count: u32,
    conflict_policy: ConflictPolicy,
    now_ms: u64,
) -> Result<&mut ImportState> {
    let version = head.version;
    let import = find_uploading_import(head, job_id)?;
    import.commit =
        Some(ImportCommit { part_count, version, time_ms: now_ms, conflict_policy, write_set_version: None });
    // Without parts, nothing has applied the declaration yet.
    let mut declaration = WriteRequest { schema: import.declaration.clone(), ..Default::default() };
    let schema = declaration.conform(import.schema.as_ref())?;
    import.schema = Some(schema.clone());
    if head.schema.is_none() {
        adopt_schema(head, schema, now_ms);
    }
    merge_pending_schemas(head)?;
    check_job_bytes(head)?;
    head.jobs.iter_mut().filter(|job| job.id == job_id).for_each(|job| job.expires_at_ms = None);
    find_import_mut(head, job_id)
}
