//! The log entry of the swap that publishes an import, which reconciles its rows with the delete filters in the log.
//!
//! A filter deletes an imported row if and only if that row matches. But the log hides the ids that the filter
//! matched among the replaced rows, and the new manifest lacks the filters that were committed after its base.

use std::sync::Arc;

use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Filter, SelectMode, SelectQuery, WriteRequest};
use pagevec_storage::{Priority, Store};

use super::operation::{Control, Operation};
use crate::artifacts::Artifacts;
use crate::later_writes::{WriteSet, read_logged_writes};
use crate::limits::Limits;
use crate::namespace::Namespace;
use crate::query::{ReadSet, read_matches};
use crate::segments::SegmentClient;
use crate::snapshot::SnapshotCache;
use crate::state::{Head, find_import_commit};

pub struct ImportReconciler {
    pub store: Store,
    pub snapshot_cache: Arc<SnapshotCache>,
    pub segment_client: Arc<SegmentClient>,
    pub limits: Limits,
}

impl ImportReconciler {
    /// If `operation` publishes an import after `head`, returns the write that the same swap must commit. It deletes
    /// the imported rows that late filters match, and upserts those that the matches of filters would hide.
    ///
    /// Fails with `InvalidInput` if the deletes are too many, which a newer base resolves, and with `WriteBacklog`
    /// if the upserts are, which a flush resolves.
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
        let snapshot = self.snapshot_cache.load_snapshot(namespace, head.clone()).await?;
        let open_artifacts = |priority| Artifacts::new(&self.store, &namespace.name, priority);
        let WriteSet { ids, delete_filters, matched_ids, .. } =
            read_logged_writes(&open_artifacts(Priority::Head), &snapshot, commit, change.base_version)
                .await?;
        if delete_filters.is_empty() && matched_ids.is_empty() {
            return Ok(write);
        }
        let (schema, manifest_id) = (snapshot.get_schema(), Some(change.index.manifest_id));
        let index = self.snapshot_cache.load_index(namespace, schema, manifest_id, None).await?;
        let (is_unnamed, max_count) = (!Filter::id_in(ids), self.limits.max_filter_delete_count);
        let select_imported_rows = |filter| {
            let filter = Some(Filter::And(vec![filter, is_unnamed.clone()]));
            let query =
                SelectQuery { filter, mode: SelectMode::FirstById { limit: max_count, descending: false } };
            self.segment_client.select_from_run(&index.run_set, change.first_added_run_index, query)
        };
        if !delete_filters.is_empty() {
            let reply = select_imported_rows(Filter::Or(delete_filters.clone())).await?;
            if reply.count > max_count as u64 {
                let message = format!(
                    "delete filters match {} imported rows, and the limit is {max_count}",
                    reply.count
                );
                return Err(Error::new(ErrorCode::InvalidInput, message));
            }
            write.deletes = reply.matches.into_iter().map(|found| found.id).collect();
        }
        if !matched_ids.is_empty() {
            let is_hidden = Filter::And(vec![Filter::id_in(matched_ids), !Filter::Or(delete_filters)]);
            let reply = select_imported_rows(is_hidden).await?;
            let byte_count: u64 = reply.matches.iter().map(|found| found.record.length).sum();
            if reply.count > reply.matches.len() as u64 || byte_count > self.limits.max_group_bytes as u64 {
                let message =
                    format!("the unindexed matches of delete filters hide {} imported rows", reply.count);
                return Err(Error::new(ErrorCode::WriteBacklog, message));
            }
            let reads = ReadSet::new(open_artifacts(Priority::Warming));
            write.upserts = read_matches(&reads, &reply.matches, schema.dimension).await?;
        }
        Ok(write)
    }
}
