//! The state transitions of an import before its publication.

use std::collections::BTreeSet;

use pagevec_catalog::ImportRecovery;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Schema, SchemaUpdate, WriteRequest};
use serde::{Deserialize, Serialize};

use super::operation::{add_client_job, adopt_schema, check_job_bytes, is_maintenance};
use super::pending_schema::{conform_import_part, merge_pending_schemas};
use crate::limits::Limits;
use crate::state::{
    ConflictPolicy, Head, ImportCommit, ImportState, JobKind, create_missing_job_error, find_import,
    list_committed_imports,
};

/// A client's request to open an import.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ImportRequest {
    pub declaration: SchemaUpdate,
    /// See [`WriteRequest::filterable_names`].
    pub filterable_names: Vec<String>,
    /// An unfinished import with this key is resumed instead.
    pub resume_key: Option<u128>,
    /// If set, an uploading import is resumed only if it has this [`ImportState::part_layout`].
    pub part_layout: Option<u64>,
    /// The imports that the client has shared before. A committed one is resumed, also after its publication.
    pub joined_import_ids: Vec<u64>,
}

impl ImportRequest {
    /// Returns the id of the import of `head` that the request resumes.
    pub fn find_resumed_import(&self, head: &Head) -> Option<u64> {
        let resume_key = self.resume_key?;
        let open = list_equal_imports(head, resume_key).find(|(_, import)| {
            import.commit.is_some() || self.part_layout.is_none() || self.part_layout == import.part_layout
        });
        let mut joined_ids = self.joined_import_ids.iter().map(|&job_id| head.resolve_import_id(job_id));
        let joined_id = joined_ids.find(|&job_id| is_import_committed(head, job_id).unwrap_or(false));
        joined_id.or(open.map(|(job_id, _)| job_id))
    }

    /// Opens the import in `head`. Fails with `Conflict` if the request resumes one.
    pub(super) fn apply(&self, head: &mut Head, now_ms: u64, limits: &Limits) -> Result<()> {
        if let Some(job_id) = self.find_resumed_import(head) {
            return Err(Error::new(ErrorCode::Conflict, format!("import {job_id} has the same resume_key")));
        }
        let Self { mut declaration, filterable_names, resume_key, part_layout, .. } = self.clone();
        if let Some(schema) = &head.schema {
            WriteRequest { filterable_names, ..Default::default() }.conform(Some(schema))?;
            declaration.check_disabled_options(schema)?;
        }
        declaration.disabled_options.clear();
        begin_import(
            head,
            ImportState { resume_key, part_layout, declaration, ..Default::default() },
            now_ms,
            limits,
        )
    }
}

/// Returns true for a published import too, and fails for an unknown `job_id`.
fn is_import_committed(head: &Head, job_id: u64) -> Result<bool> {
    Ok(head.find_import_version(job_id).is_some() || find_import(head, job_id)?.commit.is_some())
}

fn list_equal_imports(head: &Head, resume_key: u128) -> impl Iterator<Item = (u64, &ImportState)> {
    head.jobs.iter().filter_map(move |job| match &job.kind {
        JobKind::Import(import) if import.resume_key == Some(resume_key) => Some((job.id, import)),
        _ => None,
    })
}

/// Ends the other uploads with the resume key of `job_id`. A second publication would undo the writes after the first.
fn supersede_equal_uploads(head: &mut Head, job_id: u64, now_ms: u64) -> Result<()> {
    supersede_uploads_with_key(head, find_import(head, job_id)?.resume_key, job_id, now_ms);
    Ok(())
}

fn supersede_uploads_with_key(head: &mut Head, resume_key: Option<u128>, job_id: u64, now_ms: u64) {
    let Some(resume_key) = resume_key else { return };
    let uploads =
        list_equal_imports(head, resume_key).filter(|(id, import)| *id != job_id && import.commit.is_none());
    for upload_id in Vec::from_iter(uploads.map(|(id, _)| id)) {
        head.record_superseded_import(upload_id, job_id);
        discard_import(head, now_ms);
    }
}

/// Fails if the schemas of the import `job_id` do not fit in `head`, even without the other uploads of its input.
pub(super) fn admit_import_schemas(head: &mut Head, job_id: u64, now_ms: u64) -> Result<()> {
    check_job_bytes(head).or_else(|_| {
        supersede_equal_uploads(head, job_id, now_ms)?;
        check_job_bytes(head)
    })
}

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
    add_client_job(head, JobKind::Import(import.clone()), now_ms, limits).or_else(|_| {
        supersede_uploads_with_key(head, import.resume_key, head.version, now_ms);
        add_client_job(head, JobKind::Import(import), now_ms, limits)
    })?;
    admit_import_schemas(head, head.version, now_ms)
}

/// Gives the uploading import `job_id` its position among the writes, and returns it.
pub(super) fn commit_import(
    head: &mut Head,
    job_id: u64,
    part_count: u32,
    conflict_policy: ConflictPolicy,
    now_ms: u64,
) -> Result<&mut ImportState> {
    let import = find_uploading_import(head, job_id)?.clone();
    // Without parts, nothing has applied the declaration yet.
    let mut declaration = WriteRequest { schema: import.declaration.clone(), ..Default::default() };
    let mut schema = conform_import_part(head, &import, &mut declaration)?;
    match &head.schema {
        Some(current) => schema = current.merge(&schema)?,
        None => {
            // The indexers and the later writes need the types of the id and the vector.
            adopt_schema(head, Schema::new(schema.dimension, schema.metric, schema.id_type), now_ms);
            head.is_provisional = true;
        }
    }
    let commit = ImportCommit {
        part_count,
        version: head.version,
        time_ms: now_ms,
        conflict_policy,
        is_additive: false,
        write_set_version: None,
        recovery_version: 0,
        has_unrecorded_writes: false,
    };
    *find_import_mut(head, job_id)? = ImportState { schema: Some(schema), commit: Some(commit), ..import };
    head.record_import_commit(job_id, part_count, conflict_policy == ConflictPolicy::Replace);
    head.import_receipts.repeatable_import = None;
    supersede_equal_uploads(head, job_id, now_ms)?;
    merge_pending_schemas(head)?;
    check_job_bytes(head)?;
    head.jobs.iter_mut().filter(|job| job.id == job_id).for_each(|job| job.expires_at_ms = None);
    find_import_mut(head, job_id)
}

/// Like [`commit_import`] for a client's request, which succeeds without effect if it repeats the commit.
pub(super) fn commit_client_import(
    head: &mut Head,
    job_id: u64,
    part_count: u32,
    conflict_policy: ConflictPolicy,
    distinct_names: &BTreeSet<String>,
    now_ms: u64,
) -> Result<()> {
    let is_committed = is_import_committed(head, job_id)?;
    let requested = (job_id, part_count, conflict_policy == ConflictPolicy::Replace);
    let problem = match head.import_commits.iter().find(|(id, ..)| *id == job_id) {
        Some(&recorded @ (_, part_count, may_replace_rows)) if recorded != requested => {
            let on_conflict = if may_replace_rows { "replace" } else { "fail" };
            format!("is already committed with part_count {part_count} and on_conflict {on_conflict:?}")
        }
        _ if is_committed => return Ok(()),
        _ if find_import(head, job_id)?.copy.is_some() => {
            "belongs to a copy, which only its own request commits".into()
        }
        _ => {
            check_distinct_names(head, job_id, distinct_names)?;
            return commit_import(head, job_id, part_count, conflict_policy, now_ms).map(drop);
        }
    };
    Err(Error::new(ErrorCode::Conflict, format!("import {job_id} {problem}")))
}

/// Fails if an attribute of the import `job_id` in `names` resembles one of the namespace or of a committed import.
fn check_distinct_names(head: &Head, job_id: u64, names: &BTreeSet<String>) -> Result<()> {
    let future = merge_pending_schemas(head)?;
    let schemas = future.as_ref().or(head.schema.as_ref()).zip(find_import(head, job_id)?.schema.as_ref());
    let Some((current, imported)) = schemas else { return Ok(()) };
    let mut names = imported.attributes.keys().filter(|name| names.contains(*name));
    Ok(names.try_for_each(|name| current.check_distinct_name(name))?)
}

/// Makes the build of an import start again from its parts, from `version` on.
pub(super) fn discard_checkpoints(commit: &mut ImportCommit, version: u64) {
    commit.recovery_version = version;
    // Only a checkpoint exempts an additive import from the check of `Fail`.
    if std::mem::take(&mut commit.is_additive) {
        commit.conflict_policy = ConflictPolicy::Replace;
    }
}

/// Restarts the builds of the committed imports, whose checkpoints can name missing objects or derive from discarded
/// versions. Removes the imports that the recovery cannot keep, and returns their ids.
pub(crate) fn recover_imports(head: &mut Head, recovery: ImportRecovery) -> Vec<u64> {
    let mut cancelled_ids = Vec::new();
    for job in &mut head.jobs {
        let JobKind::Import(import) = &mut job.kind else { continue };
        let is_discarded = match import.commit {
            Some(commit) => recovery.last_kept_version.is_some_and(|version| commit.version > version),
            // The version that has extended its schema for a stored part leaves no object, so it can be lost unnoticed.
            None => recovery.last_kept_version.is_some() || recovery.stored_epochs.contains(&job.id),
        };
        if is_discarded || recovery.removed_ids.contains(&job.id) {
            cancelled_ids.push(job.id);
        } else if let Some(commit) = &mut import.commit {
            discard_checkpoints(commit, head.version);
        }
    }
    for &job_id in &cancelled_ids {
        head.jobs.retain(|job| job.id != job_id);
        discard_import(head, recovery.time_ms);
    }
    if recovery.last_kept_version.is_some() {
        head.revoke_import_confirmations();
    }
    cancelled_ids
}

/// Accounts for an import that has left `head` without being published.
pub(super) fn discard_import(head: &mut Head, now_ms: u64) {
    head.discarded_at_ms = Some(now_ms);
    head.settle_import_receipts();
    if head.is_provisional && list_committed_imports(head).next().is_none() {
        // The log and the index have no rows, and the leader's plans derive from them.
        head.jobs.retain(|job| !is_maintenance(job));
        (head.schema, head.is_provisional, head.index) = (None, false, None);
        head.origin_time_ms = Some(head.get_origin_time_ms());
        head.log.clear();
        head.publications.clear();
        head.import_receipts = Default::default();
    }
}
