//! The log entry of the swap that publishes an import, which reconciles its rows with the delete filters in the log.
//!
//! A filter deletes an imported row if and only if that row matches. But the log hides the ids that the filter
//! matched among the replaced rows, and the new manifest lacks the filters that were committed after its base.

use std::sync::Arc;

use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Filter, RowId, SelectMode, SelectQuery, WriteRequest};
use pagevec_storage::{Priority, Store};

use super::log_merge::MAX_PLAIN_DELETE_COUNT;
use super::operation::{Control, Operation};
use crate::artifacts::Artifacts;
use crate::later_writes::{LaterEntries, WriteSet, read_delete_filters};
use crate::limits::Limits;
use crate::namespace::Namespace;
use crate::packing::pack_by_bytes;
use crate::query::{ReadSet, read_records};
use crate::segments::SegmentClient;
use crate::state::{Head, find_import_commit};
use crate::versions::VersionCache;

/// The ids of this many rows take at most 32 MiB.
const MAX_HIDDEN_ROW_COUNT: usize = 65_536;
/// The encoded delete filters that a swap evaluates at once. Decoded, they take up to 16 times as much.
const MAX_FILTER_BATCH_BYTES: u64 = 8 << 20;

pub struct ImportReconciler {
    pub store: Store,
    pub version_cache: Arc<VersionCache>,
    pub segment_client: Arc<SegmentClient>,
    pub limits: Limits,
}

impl ImportReconciler {
    /// If `operation` publishes an import after `head`, returns the write that the same swap must commit. It deletes
    /// the imported rows that late filters match, and upserts those that the matches of filters would hide.
    ///
    /// Fails with `InvalidInput` if the deletes are too many, which a newer base resolves, and with
    /// `WriteBacklog` if the upserts are, which a flush resolves.
    pub(super) async fn reconcile_import(
        &self,
        namespace: &Namespace,
        head: &Arc<Head>,
        operation: &Operation,
    ) -> Result<WriteRequest> {
        let mut write = WriteRequest::default();
        let Operation::Control(Control::Publish(change)) = operation else { return Ok(write) };
        let commit = change.import_id.and_then(|id| find_import_commit(head, id).ok());
        let Some(commit) = commit.filter(|_| !head.log.is_empty()) else { return Ok(write) };
        self.store.get_environment().count_event_if(true, "import publication beside a log");
        let snapshot = self.version_cache.load_version(namespace, head.clone()).await?;
        let open_artifacts = |priority| Artifacts::new(&self.store, &namespace.name, priority);
        let entries = LaterEntries::new(&snapshot, commit);
        let filters = entries.list_filters(change.base_version);
        let mut writes = WriteSet::default();
        entries.add_ids(&mut writes);
        let WriteSet { ids, matched_ids, .. } = writes;
        if filters.is_empty() && matched_ids.is_empty() {
            return Ok(write);
        }
        let (schema, manifest_id) = (snapshot.get_schema(), Some(change.index.manifest_id));
        let index = self.version_cache.load_index(namespace, schema, manifest_id, None).await?;
        let (is_unnamed, max_count) = (!Filter::id_in(ids), self.limits.max_filter_delete_count);
        let imported_runs = index.global_runs.skip_runs_before(change.first_added_run_index);
        let select_imported_rows = |filter: &Filter, mode| {
            let filter = Some(Filter::And(vec![filter.clone(), is_unnamed.clone()]));
            self.segment_client.select(&imported_runs, SelectQuery { filter, mode })
        };
        let exclude_deleted =
            |filter, deletes: &[RowId]| Filter::And(vec![filter, !Filter::id_in(deletes.to_vec())]);
        // No write is committed meanwhile, so further filters cannot keep the import unpublished.
        for batch in pack_by_bytes(filters, MAX_FILTER_BATCH_BYTES, |filter| filter.extent.length) {
            let writes = read_delete_filters(&open_artifacts(Priority::Head), commit, batch).await?;
            let is_deleted = exclude_deleted(Filter::Or(writes.delete_filters), &write.deletes);
            // Each select that returns ids follows a count, which bounds its size.
            let limit = select_imported_rows(&is_deleted, SelectMode::Count).await?.count as usize;
            let match_count = write.deletes.len() + limit;
            if match_count > max_count {
                let message =
                    format!("delete filters match {match_count} imported rows, and the limit is {max_count}");
                return Err(Error::new(ErrorCode::InvalidInput, message));
            }
            let mode = SelectMode::Ids { limit, uses_digests: match_count > MAX_PLAIN_DELETE_COUNT };
            write.deletes.extend(select_imported_rows(&is_deleted, mode).await?.ids.iter());
        }
        if !matched_ids.is_empty() {
            let is_hidden = exclude_deleted(Filter::id_in(matched_ids), &write.deletes);
            let match_count = select_imported_rows(&is_hidden, SelectMode::Count).await?.count;
            let create_backlog_error = || {
                let message =
                    format!("the unindexed matches of delete filters hide {match_count} imported rows");
                Error::new(ErrorCode::WriteBacklog, message)
            };
            if match_count > max_count.min(MAX_HIDDEN_ROW_COUNT) as u64 {
                return Err(create_backlog_error());
            }
            let reply = select_imported_rows(&is_hidden, SelectMode::Positions).await?;
            if reply.matches.iter().map(|found| found.record.length).sum::<u64>()
                > self.limits.max_group_bytes as u64
            {
                return Err(create_backlog_error());
            }
            let reads = ReadSet::new(open_artifacts(Priority::Warming));
            let records = Vec::from_iter(reply.matches.iter().map(|found| found.record));
            write.upserts = read_records(&reads, None, &records, schema.dimension).await?;
        }
        Ok(write)
    }
}
