//! Resolves delete filters to ids at the base version of a swap.

use std::sync::Arc;

use pagevec_catalog::AppliedCounts;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Filter, IdList, RowId, SelectMode, WriteRequest};
use rustc_hash::FxHashSet;

use super::operation::Operation;
use super::pending_schema::conform_write;
use super::target_resolver::WriteTargets;
use crate::namespace::Namespace;
use crate::query::QueryService;
use crate::state::Head;
use crate::versions::{LoadedVersion, VersionCache};

/// The rows that the filter of one write deletes.
#[derive(Default)]
pub struct DeleteMatches {
    pub ids: IdList,
    /// The length of `ids`, plus one if a partial delete leaves rows.
    pub count: u32,
    /// Set if the write also deletes some of `ids` by name: its counts without those.
    pub disjoint_counts: Option<AppliedCounts>,
}

impl DeleteMatches {
    /// Returns the counts that the receipt of the write needs beside [`Self::count`].
    pub fn compute_applied_counts(&self, targets: Option<&WriteTargets>) -> Option<AppliedCounts> {
        let Some(disjoint_counts) = self.disjoint_counts else {
            return targets.map(WriteTargets::count_rows);
        };
        let counts = targets.map_or(disjoint_counts, WriteTargets::count_rows);
        Some(AppliedCounts { deleted_count: disjoint_counts.deleted_count, ..counts })
    }
}

/// Returns [`DeleteMatches::disjoint_counts`] for the conformed `request`. A conditional delete skips `matched_ids`.
pub(super) fn count_disjoint_rows(request: &WriteRequest, matched_ids: &IdList) -> Option<AppliedCounts> {
    if request.deletes.is_empty() || request.conditions.delete.is_some() {
        return None;
    }
    let named_ids = FxHashSet::from_iter(request.deletes.iter().cloned().map(RowId::into_shortest_form));
    let overlap_count =
        matched_ids.iter().map(RowId::into_shortest_form).filter(|id| named_ids.contains(id)).count();
    (overlap_count > 0).then(|| AppliedCounts {
        upserted_count: (request.upserts.len() as u32).min(AppliedCounts::MAX_COUNT),
        deleted_count: (named_ids.len() - overlap_count) as u32,
        ..AppliedCounts::default()
    })
}

/// Finds the rows that a swap deletes by filter, which must be at most `max_row_count`.
pub struct DeleteMatcher {
    pub version_cache: Arc<VersionCache>,
    pub query_service: Arc<QueryService>,
    pub max_row_count: usize,
}

impl DeleteMatcher {
    /// Returns the rows that the delete filter of `operation` matches at exactly the version `head`. With
    /// `max_shared_count`, it returns at most that many, and reports any others as remaining instead of failing.
    pub(super) async fn match_delete_filter(
        &self,
        namespace: &Namespace,
        head: &Arc<Head>,
        operation: &Operation,
        max_shared_count: Option<usize>,
    ) -> Result<DeleteMatches> {
        let (mut request, base) = match operation {
            Operation::Write(request) if request.delete_filter.is_some() && head.schema.is_some() => {
                (request.clone(), head.clone())
            }
            _ => return Ok(DeleteMatches::default()),
        };
        let allows_partial_delete = request.allows_partial_delete;
        // The filter may name attributes that only the request or a committed import has.
        let conform = move || conform_write(&base, &mut request).map(|_| request);
        let mut request = self.query_service.environment.compute(conform).await?;
        let filter = request.delete_filter.take().expect("the request has a filter");
        let snapshot = self.version_cache.load_version(namespace, head.clone()).await?;
        if allows_partial_delete {
            self.check_delete_backlog(&snapshot)?;
        }
        self.check_range_delete(namespace, &snapshot, filter.clone()).await?;
        let max_count = self.max_row_count;
        if let Some(max_shared_count) = max_shared_count {
            let mode = SelectMode::Ids { limit: max_count.min(max_shared_count), uses_digests: false };
            let reply =
                self.query_service.select_conformed_rows(namespace, &snapshot, Some(filter), mode).await?;
            let count = reply.count.min(reply.ids.len() as u64 + 1) as u32;
            return Ok(DeleteMatches { ids: reply.ids, count, disjoint_counts: None });
        }
        let allows_digests = operation.omits_matched_ids();
        let max_match_count = if allows_partial_delete { u64::MAX } else { max_count as u64 };
        let mut reply = self
            .query_service
            .select_any_rows(
                namespace,
                &snapshot,
                filter.clone(),
                max_count + 1,
                max_match_count,
                allows_digests,
            )
            .await?;
        if reply.count > max_match_count {
            let message = format!(
                "delete_by_filter matches {} rows, and one write deletes at most {max_count}; set \
                 delete_by_filter_allow_partial to true, and repeat the write while rows_remaining is true",
                reply.count
            );
            return Err(Error::new(ErrorCode::InvalidInput, message));
        }
        let count = reply.ids.len() as u32;
        reply.ids.truncate(max_count);
        Ok(DeleteMatches { ids: reply.ids, count, disjoint_counts: None })
    }

    /// Fails until the previous step of a partial delete is indexed, so that the steps cannot fill the log, which
    /// would refuse every other write.
    fn check_delete_backlog(&self, snapshot: &LoadedVersion) -> Result<()> {
        let delete_count: usize =
            snapshot.log.get_entries().iter().map(|entry| entry.index.get_deletes().len()).sum();
        if delete_count < self.max_row_count {
            return Ok(());
        }
        let message = format!(
            "the unindexed log has {delete_count} deletes; a write with delete_by_filter_allow_partial resumes when \
             an indexer has reduced them to fewer than {}",
            self.max_row_count
        );
        Err(Error::new(ErrorCode::WriteBacklog, message))
    }

    /// Fails if `filter` matches a row of `snapshot` only because a missing attribute sorts before every value.
    async fn check_range_delete(
        &self,
        namespace: &Namespace,
        snapshot: &LoadedVersion,
        filter: Filter,
    ) -> Result<()> {
        let mut strict_filter = filter.clone();
        let attribute_names = strict_filter.exclude_missing_from_ranges();
        let Some(first_name) = attribute_names.first() else { return Ok(()) };
        let difference = Filter::And(vec![filter, !strict_filter]);
        let row_count = self
            .query_service
            .select_conformed_rows(namespace, snapshot, Some(difference), SelectMode::Count)
            .await?
            .count;
        if row_count == 0 {
            return Ok(());
        }
        let message = format!(
            "delete_by_filter has a range condition on {attribute_names:?} that matches {row_count} rows only \
             because they lack the attribute. To keep those rows, use \
             [\"And\", [condition, [{first_name:?}, \"NotEq\", null]]]; to delete them too, use \
             [\"Or\", [condition, [{first_name:?}, \"Eq\", null]]]"
        );
        Err(Error::new(ErrorCode::InvalidInput, message))
    }
}
