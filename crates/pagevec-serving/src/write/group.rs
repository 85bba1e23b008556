//! Turning the operations of one swap into the next head and its log object.

use std::sync::Arc;

use bytes::Bytes;
use pagevec_catalog::{ANALYZER_REVISIONS_FEATURE, LogEntry};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Filter, Schema, WriteRequest};

use super::changed_rows::ChangedRows;
use super::delete_matcher::count_disjoint_rows;
use super::evaluation::{Evaluation, Exclusion};
use super::log_encoder::LogEncoder;
use super::log_merge::AcceptedWrite;
use super::log_uploader::UploadedWrite;
use super::operation::{Control, Operation, adopt_schema};
use super::pending_rows::check_pending_range_delete;
use super::pending_schema::conform_write;
use crate::limits::Limits;
use crate::state::{
    Head, JobKind, check_finished_restore, create_missing_namespace_error, list_committed_imports,
};

/// The inputs of one swap.
pub struct Group {
    pub name: Arc<str>,
    pub base: Arc<Head>,
    /// One control operation, or any number of writes and then of uploads.
    pub operations: Vec<Arc<Operation>>,
    /// For each operation, the result of the checks at `base` that need more than the head.
    pub preconditions: Vec<Result<()>>,
    /// What the swap writes if it publishes an import.
    pub import_write: Result<WriteRequest>,
    pub encoder: LogEncoder,
    /// See [`Limits::min_bulk_write_count`].
    pub is_bulk_load: bool,
    pub now_ms: u64,
    pub limits: Limits,
}

/// A head that is ready to be swapped in once `log_object` is stored.
pub struct Proposal {
    pub head: Head,
    /// The content of [`Head::find_own_log_entry`].
    pub log_object: Option<Bytes>,
    /// For each operation, the rows that it changes after the accepted ones before it.
    pub admissions: Vec<Result<Evaluation, Exclusion>>,
    /// See [`ChangedRows::has_corrections`].
    pub has_corrections: bool,
}

/// Returns whether the schema of `head` or of one of its imports has an analyzer revision above 0.
fn has_revised_analyzer(head: &Head) -> bool {
    let imports = head
        .jobs
        .iter()
        .filter_map(|job| if let JobKind::Import(import) = &job.kind { Some(import) } else { None });
    let schemas = head.schema.iter().chain(imports.clone().flat_map(|import| &import.schema));
    let declarations = imports.map(|import| &import.declaration.attributes);
    (schemas.map(|schema| &schema.attributes).chain(declarations).flatten())
        .any(|(_, attribute)| attribute.text.full_text_search.is_some_and(|options| options.revision > 0))
}

impl Group {
    /// Validates each operation against the effects of the accepted ones before it. `evaluations` are those at the base.
    pub fn build_proposal(&self, evaluations: Vec<Result<Evaluation, Exclusion>>) -> Proposal {
        let mut head =
            Head { version: self.base.version + 1, maintenance_due_ms: Some(0), ..(*self.base).clone() };
        if self.base.maintenance_due_ms != Some(0) {
            head.log_only_until_ms = Some(self.base.maintenance_due_ms.unwrap_or(u64::MAX));
        }
        let mut writes = Vec::new();
        let mut admissions = Vec::new();
        let mut changed_rows = ChangedRows::default();
        let accept_request = |request| AcceptedWrite { request, evaluation: Evaluation::default() };
        let own_operations =
            self.operations.iter().take_while(|operation| !matches!(***operation, Operation::Upload(_)));
        for ((operation, precondition), evaluation) in
            own_operations.zip(&self.preconditions).zip(evaluations)
        {
            let admission = precondition.clone().map_err(Exclusion::from).and_then(|()| match &**operation {
                Operation::Control(control) => Ok(accept_request(self.admit_control(&mut head, control)?)),
                Operation::Write(request) => self.admit_write(&mut head, request.clone(), |request| {
                    changed_rows
                        .correct_evaluation(&writes, request, evaluation?, &self.base, &self.limits)
                        .ok_or(Exclusion::Deferred)
                }),
                Operation::Upload(_) => unreachable!("`own_operations` has no upload"),
                Operation::RecordAttempt { .. } | Operation::FindRepetition => {
                    Ok(accept_request(WriteRequest::default()))
                }
            });
            admissions.push(admission.map(|write| writes.push(write)));
        }
        if has_revised_analyzer(&head) {
            head.features.reader.insert(ANALYZER_REVISIONS_FEATURE.to_owned());
        }
        // A deleted namespace has no log, although it records attempts.
        head.log_only_until_ms = head.log_only_until_ms.filter(|_| head.schema.is_some());
        let log_object =
            head.schema.as_ref().and_then(|schema| self.encoder.encode_log(&self.base, schema, &mut writes));
        let log_object = log_object.map(|(entry, bytes)| {
            head.log.push(LogEntry { version: head.version, time_ms: self.now_ms, ..entry });
            bytes
        });
        for (operation, precondition) in
            self.operations.iter().zip(&self.preconditions).skip(admissions.len())
        {
            let Operation::Upload(write) = &**operation else {
                unreachable!("the uploads of a swap are last")
            };
            let admission = precondition
                .clone()
                .map_err(Exclusion::from)
                .and_then(|()| self.admit_upload(&mut head, write));
            admissions.push(admission.map(|()| writes.push(accept_request(WriteRequest::default()))));
        }
        let mut writes = writes.into_iter();
        let mut take_evaluation = |()| writes.next().expect("each accepted operation has a write").evaluation;
        let admissions =
            admissions.into_iter().map(|admission| admission.map(&mut take_evaluation)).collect();
        Proposal { head, log_object, admissions, has_corrections: changed_rows.has_corrections }
    }

    /// Applies `control`, and returns the write that the same swap commits.
    fn admit_control(&self, head: &mut Head, control: &Control) -> Result<WriteRequest> {
        let write = self.import_write.clone()?;
        control.apply(&self.name, head, self.now_ms, &self.limits)?;
        Ok(write)
    }

    /// `evaluate_request` returns the rows that the conformed request changes.
    fn admit_write(
        &self,
        head: &mut Head,
        mut request: WriteRequest,
        evaluate_request: impl FnOnce(&WriteRequest) -> Result<Evaluation, Exclusion>,
    ) -> Result<AcceptedWrite, Exclusion> {
        check_finished_restore(&self.name, head)?;
        if request.requires_existing_namespace && head.schema.is_none() {
            return Err(create_missing_namespace_error(&self.name).into());
        }
        // The filter was conformed to the schema of the base.
        if request.has_filter() && head.schema != self.base.schema {
            return Err(Exclusion::Deferred);
        }
        let schema = conform_write(head, &mut request)?;
        let mut evaluation = evaluate_request(&request)?;
        if let Some(filter) = &request.delete_filter {
            check_pending_range_delete(head, filter)?;
            evaluation.delete_matches.disjoint_counts =
                count_disjoint_rows(&request, &evaluation.delete_matches.ids);
        }
        if let Some(targets) = &evaluation.targets {
            targets.restrict_request(&mut request);
        }
        self.check_log_capacity(head, bound_index_bytes(&request))?;
        // The log stores the filter for those imports.
        if request.delete_filter.as_ref().is_some_and(Filter::has_glob_escape)
            && list_committed_imports(head).next().is_some()
        {
            head.features.reader.insert(ANALYZER_REVISIONS_FEATURE.to_owned());
        }
        self.record_write(head, schema);
        head.is_provisional &= request.upserts.is_empty() && request.schema == Default::default();
        Ok(AcceptedWrite { request, evaluation })
    }

    /// Appends the entry of `write`.
    fn admit_upload(&self, head: &mut Head, write: &UploadedWrite) -> Result<(), Exclusion> {
        // An earlier write of this swap has changed the schema.
        let schema = head.schema.clone().filter(|_| write.can_follow(head)).ok_or(Exclusion::Deferred)?;
        self.check_log_capacity(head, write.entry.estimate_index_bytes())?;
        self.record_write(head, schema);
        head.is_provisional = false;
        head.log.push(LogEntry { version: head.version, time_ms: self.now_ms, ..write.entry });
        Ok(())
    }

    /// Fails unless a write of `index_bytes` can follow the log of `head`.
    fn check_log_capacity(&self, head: &Head, index_bytes: u64) -> Result<()> {
        let entry_count = head.log.len();
        let byte_count = head.get_log_index_bytes();
        // The log exceeds its limit by at most one entry. That is the largest, so a bulk write blocks no small one.
        let largest_bytes = head.log.iter().map(LogEntry::estimate_index_bytes).max().unwrap_or(0);
        let counted_bytes = byte_count - largest_bytes.saturating_sub(index_bytes);
        if entry_count >= self.limits.max_log_entry_count || counted_bytes >= self.encoder.log_byte_limit {
            let message = format!(
                "the unindexed log of namespace {:?} is full: {entry_count} of {} entries, {byte_count} of {} bytes \
                 of codes and ids; writes resume when an indexer has caught up",
                self.name, self.limits.max_log_entry_count, self.encoder.log_byte_limit
            );
            return Err(Error::new(ErrorCode::WriteBacklog, message));
        }
        Ok(())
    }

    /// Makes the changes to `head` that all accepted writes have in common.
    fn record_write(&self, head: &mut Head, schema: Schema) {
        // The writes of one swap share an update time.
        head.updated_at_ms = self.base.updated_at_ms;
        adopt_schema(head, schema, self.now_ms);
        head.import_receipts.repeatable_import = None;
        if self.is_bulk_load {
            head.renew_upload_job(self.now_ms);
            // Only a leader ends that job.
            head.log_only_until_ms = None;
        }
    }
}

/// Returns an upper estimate of what `request` adds to [`Head::get_log_index_bytes`].
fn bound_index_bytes(request: &WriteRequest) -> u64 {
    if request.has_filter() {
        return u64::MAX;
    }
    let (row_count, delete_count) = (request.upserts.len() as u32, request.deletes.len() as u32);
    let index_length = request.get_memory_bytes() as u64;
    LogEntry { index_length, row_count, delete_count, ..LogEntry::default() }.estimate_index_bytes()
}
