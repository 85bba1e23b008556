//! Encodes writes as one log object, on the committer or on the node that has received them.

use std::sync::Arc;

use bytes::Bytes;
use pagevec_catalog::{ArtifactId, LogEntry};
use pagevec_index::{DuplicateDetector, PatchGroup, Schema, write_log};
use parking_lot::Mutex;

use super::log_merge::{AcceptedWrite, merge_delete_filters, merge_writes};
use crate::later_writes::append_delete_filter;
use crate::state::{Head, list_committed_imports};

/// The 8-bit vector of a near-duplicate is padded to at least this length.
const MIN_QUANTIZED_ROW_BYTES: usize = 128;

/// The default `max_expanded_patch_bytes` is this multiple of the default `max_log_patch_bytes`.
const EXPANDED_PATCH_DIVISOR: usize = 32;

/// Returns what `group` counts toward the limit on unindexed patches: its memory, or a fraction of what a flush stores.
fn measure_patch_group(group: &PatchGroup) -> u64 {
    let expanded_bytes = group.ids.len() * group.patch.values.get_logical_bytes();
    group.get_memory_bytes().max(expanded_bytes / EXPANDED_PATCH_DIVISOR) as u64
}

/// The inputs of the log object `id` beside its writes.
pub struct LogEncoder {
    pub name: Arc<str>,
    pub id: ArtifactId,
    pub duplicate_detector: Arc<Mutex<DuplicateDetector>>,
    pub log_byte_limit: u64,
}

impl LogEncoder {
    /// Returns the object and its entry, whose `version` and `time_ms` are 0, or `None` if `writes` change nothing.
    pub fn encode_log(
        &self,
        base: &Head,
        schema: &Schema,
        writes: &mut [AcceptedWrite],
    ) -> Option<(LogEntry, Bytes)> {
        // The filter also applies to the rows of committed imports, which cannot be matched yet.
        let has_import = list_committed_imports(base).next().is_some();
        let delete_filter = if has_import { merge_delete_filters(writes) } else { None };
        let (rows, edits) = merge_writes(schema.dimension, writes);
        let patch_bytes = edits.patches.iter().map(measure_patch_group).sum();
        if rows.is_empty() && edits.deletes.is_empty() && patch_bytes == 0 && delete_filter.is_none() {
            return None;
        }
        let mut near_duplicates = self.duplicate_detector.lock().find_near_duplicates(&rows, schema.metric);
        // Their 8-bit vectors only save reads, so they must not bring the log near its limit.
        let spare_bytes = (self.log_byte_limit / 2).saturating_sub(base.get_log_index_bytes());
        near_duplicates.truncate(spare_bytes as usize / schema.dimension.max(MIN_QUANTIZED_ROW_BYTES));
        let delete_count = edits.deletes.len() as u32;
        let (mut bytes, index_length) =
            write_log(self.id, &rows, edits, schema.metric, &near_duplicates, &schema.list_text_indexes());
        if let Some(mut filter) = delete_filter {
            // Imports without `common_attribute_hashes` cannot be checked, so their rows that lack the attribute are kept.
            filter.exclude_missing_from_ranges();
            // See `check_imported_text_indexes`.
            filter.assume_indexed_values();
            append_delete_filter(&self.name, self.id, &filter, &mut bytes);
        }
        let entry = LogEntry {
            id: self.id,
            version: 0,
            index_length,
            length: bytes.len() as u64,
            row_count: rows.len() as u32,
            delete_count,
            row_bytes: rows.get_memory_bytes() as u64,
            patch_bytes,
            time_ms: 0,
        };
        Some((entry, bytes.into()))
    }
}
