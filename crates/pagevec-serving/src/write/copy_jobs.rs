//! The state transitions of a copy, which is an import that only an empty namespace can begin and commit.

use std::sync::Arc;

use pagevec_catalog::{IdempotencyRecord, Job};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{SchemaUpdate, SelectMode, WriteRequest};
use serde::{Deserialize, Serialize};

use super::import_jobs::{begin_import, commit_import};
use super::operation::{Control, Operation};
use crate::limits::Limits;
use crate::namespace::Namespace;
use crate::query::QueryService;
use crate::state::{
    ConflictPolicy, CopyState, Head, ImportState, JobKind, find_import, list_committed_imports, list_copies,
};
use crate::versions::VersionCache;

/// A step of a copy in its destination.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyChange {
    /// Opens the import, in place of the uploading copies from the same source, which may be abandoned. With
    /// `may_resume`, it does nothing if an import has the same [`CopyState::call`].
    Begin { declaration: SchemaUpdate, copy: CopyState, may_resume: bool },
    /// Commits the import, and ends all other uploading copies.
    Commit { job_id: u64, part_count: u32, row_count: u64 },
}

impl From<CopyChange> for Control {
    fn from(change: CopyChange) -> Self {
        Self::Copy(change)
    }
}

impl CopyChange {
    /// Applies the change to `head`, whose base [`CopyChecker`] has found empty.
    pub(super) fn apply(&self, head: &mut Head, now_ms: u64, limits: &Limits) -> Result<()> {
        match self {
            Self::Begin { declaration, copy, may_resume } => {
                if *may_resume && list_copies(head).any(|(_, other)| other.call == copy.call) {
                    return Ok(());
                }
                WriteRequest { schema: declaration.clone(), ..Default::default() }
                    .conform(head.schema.as_ref())?;
                end_uploading_copies(head, now_ms, |other| other.source == copy.source);
                let import = ImportState {
                    declaration: declaration.clone(),
                    copy: Some(copy.clone()),
                    ..Default::default()
                };
                begin_import(head, import, now_ms, limits)
            }
            Self::Commit { job_id, part_count, row_count } => {
                let import = commit_import(head, *job_id, *part_count, ConflictPolicy::Fail, now_ms)?;
                import.copy.iter_mut().for_each(|copy| copy.row_count = *row_count);
                end_uploading_copies(head, now_ms, |_| true);
                Ok(())
            }
        }
    }
}

fn end_uploading_copies(head: &mut Head, now_ms: u64, is_selected: impl Fn(&CopyState) -> bool) {
    let is_ended = |job: &mut Job<_>| matches!(&job.kind, JobKind::Import(ImportState { copy: Some(copy), commit: None, .. }) if is_selected(copy));
    if head.jobs.extract_if(.., is_ended).count() > 0 {
        head.discarded_at_ms = Some(now_ms);
    }
}

/// If `operation` publishes a copy with an idempotency key after `base`, returns the record of its result. It supersedes
/// the record of the commit, and its `applied_counts` are the bits of the row count.
pub(super) fn create_result_record(
    base: &Head,
    operation: &Operation,
    time_ms: u64,
) -> Option<IdempotencyRecord> {
    let Operation::Control(Control::Publish(change)) = operation else { return None };
    let copy = find_import(base, change.import_id?).ok()?.copy.as_ref()?;
    Some(IdempotencyRecord {
        lookup_hash: copy.call.key_hash?,
        version: base.version + 1,
        fingerprint: copy.call.fingerprint,
        time_ms,
        matched_count: 0,
        is_retry: false,
        applied_counts: Some(copy.row_count.into()),
        was_skipped: false,
    })
}

/// Checks the destination of a copy at the base version of a swap.
pub struct CopyChecker {
    pub version_cache: Arc<VersionCache>,
    pub query_service: Arc<QueryService>,
}

impl CopyChecker {
    /// Fails if `operation` is a step of a copy, and `head` has a live row or a committed import.
    pub(super) async fn check_destination(
        &self,
        namespace: &Namespace,
        head: &Arc<Head>,
        operation: &Operation,
    ) -> Result<()> {
        if !matches!(operation, Operation::Control(Control::Copy(_))) || head.schema.is_none() {
            return Ok(());
        }
        let count_rows = || async {
            let snapshot = self.version_cache.load_version(namespace, head.clone()).await?;
            self.query_service.select_conformed_rows(namespace, &snapshot, None, SelectMode::Count).await
        };
        let content = match list_committed_imports(head).next() {
            Some((job_id, _)) => format!("rows in the committed import {job_id}"),
            None if self.query_service.run_read(count_rows).await?.count > 0 => "rows".to_owned(),
            None => return Ok(()),
        };
        let message = format!(
            "the destination of a copy must be empty, but namespace {:?} has {content}",
            namespace.name
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }
}
