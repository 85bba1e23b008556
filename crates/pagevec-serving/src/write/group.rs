//! Turning the operations of one swap into the next head and its log object.

use std::sync::Arc;

use bytes::Bytes;
use pagevec_catalog::{LogEntry, make_artifact_id};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{
    DuplicateDetector, IdList, LogEdits, PatchGroup, RowBatch, RowId, Schema, WriteRequest, write_log,
};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use super::delete_matcher::DeleteMatches;
use super::operation::{Control, Operation, adopt_schema};
use super::pending_rows::check_pending_range_delete;
use super::pending_schema::conform_write;
use super::target_resolver::WriteTargets;
use crate::later_writes::append_delete_filter;
use crate::limits::Limits;
use crate::state::{Head, create_missing_namespace_error, list_committed_imports};

/// The 8-bit vector of a near-duplicate is padded to at least this length.
const MIN_QUANTIZED_ROW_BYTES: usize = 128;
/// A log object with more deletes has digests in place of long ids. The flush finds a whole id with fewer key pages.
pub(super) const MAX_PLAIN_DELETE_COUNT: usize = 1024;

/// Decides which operations share a swap. Filters and conditions are evaluated at its base, so no earlier operation
/// of the swap may change a row that they test.
#[derive(Default)]
pub struct GroupFootprint {
    operations: Vec<Arc<Operation>>,
    /// The ids that the first `scanned_count` operations name. A group of plain writes never needs them.
    named_ids: FxHashSet<RowId>,
    scanned_count: usize,
    /// Whether an earlier operation of the swap can choose the id type, which the base then does not tell.
    creates_namespace: bool,
}

impl GroupFootprint {
    pub fn new(base: &Head) -> Self {
        Self { creates_namespace: base.schema.is_none(), ..Self::default() }
    }

    /// Adds `operation` and returns true if it can follow the others.
    pub fn try_append(&mut self, operation: &Arc<Operation>) -> bool {
        let can_follow = match (self.operations.first().map(Arc::as_ref), &**operation) {
            (None, _) => true,
            (Some(Operation::Control(_)), _) | (_, Operation::Control(_)) => false,
            (Some(first), Operation::Write(write)) => {
                let follows_filter = matches!(first, Operation::Write(first) if first.has_filter());
                !write.has_filter()
                    && (!write.depends_on_rows()
                        || !self.creates_namespace && !follows_filter && !self.shares_id(write))
            }
            _ => true,
        };
        self.operations.extend(can_follow.then(|| operation.clone()));
        can_follow
    }

    fn shares_id(&mut self, write: &WriteRequest) -> bool {
        for operation in &self.operations[self.scanned_count..] {
            if let Operation::Write(earlier) = &**operation {
                self.named_ids.extend(earlier.list_named_ids().map(normalize_id));
            }
        }
        self.scanned_count = self.operations.len();
        write.list_named_ids().any(|id| self.named_ids.contains(&normalize_id(id)))
    }
}

/// Requests are not conformed yet, and a UUID has several spellings.
fn normalize_id(id: &RowId) -> RowId {
    match id {
        RowId::Text(text) => text.parse().map_or_else(|_| id.clone(), RowId::Uuid),
        _ => id.clone(),
    }
}

/// The inputs of one swap.
pub struct Group {
    pub name: Arc<str>,
    pub base: Arc<Head>,
    /// One control operation, or any number of writes.
    pub operations: Vec<Arc<Operation>>,
    /// For each operation, the result of the checks at `base` that need more than the head.
    pub preconditions: Vec<Result<()>>,
    /// The ids that the first write's delete filter matches at `base`. No other write has a filter.
    pub delete_matches: Result<DeleteMatches>,
    /// For each operation that depends on the stored rows, those that it changes.
    pub targets: Vec<Result<Option<WriteTargets>>>,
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
    /// Whether each operation was accepted.
    pub admissions: Vec<Result<()>>,
}

impl Group {
    /// Validates each operation against the effects of the accepted ones before it.
    pub fn build_proposal(&self) -> Proposal {
        let mut head =
            Head { version: self.base.version + 1, maintenance_due_ms: Some(0), ..(*self.base).clone() };
        if self.base.maintenance_due_ms != Some(0) {
            head.log_only_until_ms = Some(self.base.maintenance_due_ms.unwrap_or(u64::MAX));
        }
        let mut writes = Vec::new();
        let mut admissions = Vec::new();
        for (index, operation) in self.operations.iter().enumerate() {
            admissions.push(match &**operation {
                _ if self.preconditions[index].is_err() => self.preconditions[index].clone(),
                Operation::Control(control) => {
                    self.admit_control(&mut head, control).map(|write| writes.push(write))
                }
                Operation::Write(request) => {
                    self.admit_write(&mut head, request.clone(), index).map(|write| writes.push(write))
                }
                Operation::RecordAttempt { .. } | Operation::FindRepetition => Ok(()),
            });
        }
        // A deleted namespace has no log, although it records attempts.
        head.log_only_until_ms = head.log_only_until_ms.filter(|_| head.schema.is_some());
        let log_object = head.schema.as_ref().and_then(|schema| self.encode_log(schema, writes));
        let log_object = log_object.map(|(entry, bytes)| {
            head.log.push(entry);
            bytes
        });
        Proposal { head, log_object, admissions }
    }

    /// Applies `control`, and returns the write that the same swap commits.
    fn admit_control(&self, head: &mut Head, control: &Control) -> Result<WriteRequest> {
        let write = self.import_write.clone()?;
        control.apply(&self.name, head, self.now_ms, &self.limits)?;
        Ok(write)
    }

    fn admit_write(&self, head: &mut Head, mut request: WriteRequest, index: usize) -> Result<WriteRequest> {
        if request.requires_existing_namespace && head.schema.is_none() {
            return Err(create_missing_namespace_error(&self.name));
        }
        let schema = conform_write(head, &mut request)?;
        if index == 0
            && let Err(error) = &self.delete_matches
        {
            return Err(error.clone());
        }
        if let Some(filter) = &request.delete_filter {
            check_pending_range_delete(head, filter)?;
        }
        if let Some(targets) = self.targets[index].clone()? {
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
            return Err(Error::new(ErrorCode::WriteBacklog, message));
        }
        // The writes of one swap share an update time.
        head.updated_at_ms = self.base.updated_at_ms;
        adopt_schema(head, schema, self.now_ms);
        head.import_receipts.repeatable_import = None;
        head.is_provisional &= request.upserts.is_empty() && request.schema == Default::default();
        Ok(request)
    }

    fn encode_log(&self, schema: &Schema, writes: Vec<WriteRequest>) -> Option<(LogEntry, Bytes)> {
        // The filter also applies to the rows of committed imports, which cannot be matched yet.
        let has_import = list_committed_imports(&self.base).next().is_some();
        let delete_filter =
            writes.first().filter(|_| has_import).and_then(|write| write.delete_filter.clone());
        let matched_ids = match (writes.first(), &self.delete_matches) {
            (Some(WriteRequest { delete_filter: Some(_), .. }), Ok(matches)) => &matches.ids,
            _ => &IdList::default(),
        };
        let filter_patch =
            match (writes.first().and_then(|write| write.filter_patch.as_ref()), &self.targets[0]) {
                (Some(by_filter), Ok(Some(targets))) => Some(PatchGroup {
                    ids: targets.filter_patched_ids.get_ids().to_vec(),
                    patch: by_filter.patch.clone().into(),
                }),
                _ => None,
            };
        let (rows, edits) = merge_writes(schema.dimension, matched_ids, filter_patch, writes);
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
        let (mut bytes, index_length) = write_log(id, &rows, edits, schema.metric, &near_duplicates);
        if let Some(mut filter) = delete_filter {
            // Imports without `common_attribute_hashes` cannot be checked, so their rows that lack the attribute are kept.
            filter.exclude_missing_from_ranges();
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

/// Keeps the last effect on each id. The deletes of `matched_ids`, and then `filter_patch`, precede all `writes`.
fn merge_writes(
    dimension: usize,
    matched_ids: &IdList,
    filter_patch: Option<PatchGroup>,
    writes: Vec<WriteRequest>,
) -> (RowBatch, LogEdits) {
    let delete_count = matched_ids.len() + writes.iter().map(|write| write.deletes.len()).sum::<usize>();
    let convert_id =
        |id: RowId| if delete_count > MAX_PLAIN_DELETE_COUNT { id.into_shortest_form() } else { id };
    let mut rows = RowBatch::new(dimension);
    let (mut deletes, mut row_patches) = (IdList::default(), Vec::new());
    let mut decided_ids = FxHashSet::default();
    for mut write in writes.into_iter().rev() {
        if !write.upserts.is_empty() {
            let is_last: Vec<_> = write.upserts.ids.iter().map(|id| decided_ids.insert(id.clone())).collect();
            write.upserts.retain_rows(|index| is_last[index]);
            rows.append(write.upserts);
        }
        deletes.extend(write.deletes.into_iter().filter(|id| decided_ids.insert(id.clone())).map(convert_id));
        row_patches.append(&mut write.patches);
    }
    // An upsert or a delete of a patched id is the later change: see `GroupFootprint`.
    let mut patches: Vec<_> = filter_patch.into_iter().chain(PatchGroup::from_rows(row_patches)).collect();
    patches.iter_mut().for_each(|group| group.ids.retain(|id| !decided_ids.contains(id)));
    patches.retain(|group| !group.ids.is_empty());
    let named_count = deletes.len();
    deletes.extend(matched_ids.iter().filter(|id| !decided_ids.contains(id)).map(convert_id));
    (rows, LogEdits { matched_delete_count: deletes.len() - named_count, deletes, patches })
}
