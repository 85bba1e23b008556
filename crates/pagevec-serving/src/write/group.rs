//! Turning the operations of one swap into the next head and its log object.

use std::sync::Arc;

use bytes::Bytes;
use pagevec_catalog::{LogEntry, make_artifact_id};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{DuplicateDetector, Schema, WriteRequest, write_log};
use parking_lot::Mutex;

use super::changed_rows::ChangedRows;
use super::delete_matcher::count_disjoint_rows;
use super::evaluation::{Evaluation, Exclusion};
use super::log_merge::{AcceptedWrite, merge_delete_filters, merge_writes};
use super::operation::{Control, Operation, adopt_schema};
use super::pending_rows::check_pending_range_delete;
use super::pending_schema::conform_write;
use crate::later_writes::append_delete_filter;
use crate::limits::Limits;
use crate::state::{Head, create_missing_namespace_error, list_committed_imports};

/// The 8-bit vector of a near-duplicate is padded to at least this length.
const MIN_QUANTIZED_ROW_BYTES: usize = 128;

/// The inputs of one swap.
pub struct Group {
    pub name: Arc<str>,
    pub base: Arc<Head>,
    /// One control operation, or any number of writes.
    pub operations: Vec<Arc<Operation>>,
    /// For each operation, the result of the checks at `base` that need more than the head.
    pub preconditions: Vec<Result<()>>,
    /// What the swap writes if it publishes an import.
    pub import_write: Result<WriteRequest>,
    pub duplicate_detector: Arc<Mutex<DuplicateDetector>>,
    pub log_nonce: u64,
    pub log_byte_limit: u64,
    pub now_ms: u64,
    pub limits: Limits,
}

/// A head that is ready to be swapped in once `log_object` is stored.
pub struct Proposal {
    pub head: Head,
    /// The content of the last entry of `head.log`, if this swap adds it.
    pub log_object: Option<Bytes>,
    /// For each operation, the rows that it changes after the accepted ones before it.
    pub admissions: Vec<Result<Evaluation, Exclusion>>,
    /// See [`ChangedRows::has_corrections`].
    pub has_corrections: bool,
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
        for ((operation, precondition), evaluation) in
            self.operations.iter().zip(&self.preconditions).zip(evaluations)
        {
            let accept_request = |request| AcceptedWrite { request, evaluation: Evaluation::default() };
            let admission = precondition.clone().map_err(Exclusion::from).and_then(|()| match &**operation {
                Operation::Control(control) => Ok(accept_request(self.admit_control(&mut head, control)?)),
                Operation::Write(request) => self.admit_write(&mut head, request.clone(), |request| {
                    changed_rows
                        .correct_evaluation(&writes, request, evaluation?, &self.base, &self.limits)
                        .ok_or(Exclusion::Deferred)
                }),
                Operation::RecordAttempt { .. } | Operation::FindRepetition => {
                    Ok(accept_request(WriteRequest::default()))
                }
            });
            admissions.push(admission.map(|write| writes.push(write)));
        }
        // A deleted namespace has no log, although it records attempts.
        head.log_only_until_ms = head.log_only_until_ms.filter(|_| head.schema.is_some());
        let log_object = head.schema.as_ref().and_then(|schema| self.encode_log(schema, &mut writes));
        let log_object = log_object.map(|(entry, bytes)| {
            head.log.push(entry);
            bytes
        });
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
        let (entry_count, byte_count) = (head.log.len(), head.get_log_index_bytes());
        // The log exceeds its limit by at most one entry. That is the largest, so a bulk write blocks no small one.
        let largest_bytes = head.log.iter().map(LogEntry::estimate_index_bytes).max().unwrap_or(0);
        let counted_bytes = byte_count - largest_bytes.saturating_sub(bound_index_bytes(&request));
        if entry_count >= self.limits.max_log_entry_count || counted_bytes >= self.log_byte_limit {
            let message = format!(
                "the unindexed log of namespace {:?} is full: {entry_count} of {} entries, {byte_count} of {} bytes \
                 of codes and ids; writes resume when an indexer has caught up",
                self.name, self.limits.max_log_entry_count, self.log_byte_limit
            );
            return Err(Error::new(ErrorCode::WriteBacklog, message).into());
        }
        // The writes of one swap share an update time.
        head.updated_at_ms = self.base.updated_at_ms;
        adopt_schema(head, schema, self.now_ms);
        head.import_receipts.repeatable_import = None;
        head.is_provisional &= request.upserts.is_empty() && request.schema == Default::default();
        Ok(AcceptedWrite { request, evaluation })
    }

    fn encode_log(&self, schema: &Schema, writes: &mut [AcceptedWrite]) -> Option<(LogEntry, Bytes)> {
        // The filter also applies to the rows of committed imports, which cannot be matched yet.
        let has_import = list_committed_imports(&self.base).next().is_some();
        let delete_filter = if has_import { merge_delete_filters(writes) } else { None };
        let (rows, edits) = merge_writes(schema.dimension, writes);
        let patch_bytes = edits.patches.iter().map(|group| group.get_memory_bytes() as u64).sum();
        if rows.is_empty() && edits.deletes.is_empty() && patch_bytes == 0 && delete_filter.is_none() {
            return None;
        }
        let version = self.base.version + 1;
        let id = make_artifact_id(version, self.log_nonce);
        let mut near_duplicates = self.duplicate_detector.lock().find_near_duplicates(&rows, schema.metric);
        // Their 8-bit vectors only save reads, so they must not bring the log near its limit.
        let spare_bytes = (self.log_byte_limit / 2).saturating_sub(self.base.get_log_index_bytes());
        near_duplicates.truncate(spare_bytes as usize / schema.dimension.max(MIN_QUANTIZED_ROW_BYTES));
        let (delete_count, row_bytes) = (edits.deletes.len() as u32, rows.get_memory_bytes() as u64);
        let (mut bytes, index_length) =
            write_log(id, &rows, edits, schema.metric, &near_duplicates, &schema.list_text_indexes());
        if let Some(mut filter) = delete_filter {
            // Imports without `common_attribute_hashes` cannot be checked, so their rows that lack the attribute are kept.
            filter.exclude_missing_from_ranges();
            // See `check_imported_text_indexes`.
            filter.assume_indexed_values();
            append_delete_filter(&self.name, id, &filter, &mut bytes);
        }
        let (length, row_count) = (bytes.len() as u64, rows.len() as u32);
        let time_ms = self.now_ms;
        Some((
            LogEntry {
                id,
                version,
                index_length,
                length,
                row_count,
                delete_count,
                row_bytes,
                patch_bytes,
                time_ms,
            },
            bytes.into(),
        ))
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
