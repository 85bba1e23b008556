//! Finds the rows that a patch or a conditional write changes, at the base version of its swap.
//!
//! The replicas answer from their id and attribute columns, so this reads no row records. See `journal/patches.md`.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream, try_join};
use pagevec_catalog::AppliedCounts;
use pagevec_error::{Error, ErrorCode, Result, unwind_if_cancelled};
use pagevec_index::limits::MAX_ROW_ATTRIBUTE_BYTES;
use pagevec_index::{
    Attributes, Condition, Filter, FilterPatch, IdList, IdSet, Patch, RowId, ScalarType, Schema, SelectMatch,
    SelectMode, WriteRequest,
};
use pagevec_storage::{Priority, Store};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::condition_matcher::ConditionMatcher;
use super::operation::Operation;
use super::patch_backlog::check_patch_backlog;
use super::pending_schema::conform_write;
use crate::artifacts::Artifacts;
use crate::limits::Limits;
use crate::memory_pool::MemoryClass;
use crate::namespace::Namespace;
use crate::packing::pack_by_bytes;
use crate::query::{QueryService, ReadSet, pack_key_batches, read_current_rows};
use crate::state::{ConflictPolicy, Head, list_committed_imports};
use crate::versions::{LoadedVersion, VersionCache};

/// One select has a copy of a condition for each distinct `$ref_new` value, up to this size.
const MAX_SELECT_CONDITION_BYTES: u64 = 8 << 10;
const SELECT_CONCURRENCY: usize = 16;
/// The filter of a condition exists as bound, as rewritten for patches, and in the calls to the owners.
const FILTER_COPY_COUNT: usize = 3;
/// A number counts 8 bytes toward the limit on a row's attributes, and a record stores it in at least 2.
const MAX_LOGICAL_BYTES_PER_STORED_BYTE: usize = 4;
/// The values that one select of the check of a condition fetches.
const MAX_FETCHED_KEY_BYTES: usize = 8 << 20;
/// Only its record bounds the size of an array, so large rows take many selects.
const FETCH_CONCURRENCY: usize = 4;
/// The large rows that the check of their size reads at once.
const MAX_CHECKED_BATCH_BYTES: u64 = 16 << 20;

/// The rows that a write changes, apart from the matches of its delete filter.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteTargets {
    pub upserted_ids: Arc<IdSet>,
    pub patched_ids: Arc<IdSet>,
    pub deleted_ids: Arc<IdSet>,
    pub filter_patched_ids: Arc<IdSet>,
    /// Whether the filter of a partial patch matches further rows.
    pub has_remaining_rows: bool,
}

impl WriteTargets {
    pub fn count_rows(&self) -> AppliedCounts {
        let count = |ids: &IdSet| ids.get_ids().len() as u32;
        let overlap = self.patched_ids.get_ids().iter().filter(|id| self.filter_patched_ids.contains(id));
        AppliedCounts {
            upserted_count: count(&self.upserted_ids),
            patched_count: count(&self.patched_ids) + count(&self.filter_patched_ids)
                - overlap.count() as u32,
            deleted_count: count(&self.deleted_ids),
            has_remaining_rows: self.has_remaining_rows,
        }
    }

    /// Removes the other rows from the conformed `request`.
    pub fn restrict_request(&self, request: &mut WriteRequest) {
        let is_target: Vec<_> = request.upserts.ids.iter().map(|id| self.upserted_ids.contains(id)).collect();
        request.upserts.retain_rows(|index| is_target[index]);
        request.patches.retain(|(id, _)| self.patched_ids.contains(id));
        request.deletes.retain(|id| self.deleted_ids.contains(id));
    }
}

#[derive(Default)]
pub(super) struct ResolvedTargets {
    /// `None` unless the effect of the operation depends on the stored rows.
    pub targets: Option<WriteTargets>,
    /// An upper bound on the logical size of the attributes of each patched row, after the write.
    pub max_patched_row_bytes: usize,
}

pub struct TargetResolver {
    pub store: Store,
    pub version_cache: Arc<VersionCache>,
    pub query_service: Arc<QueryService>,
    pub limits: Limits,
}

impl TargetResolver {
    /// Evaluates `operation` at `head`. Its delete filter has already deleted `matched_ids`. With `max_shared_count`, its
    /// patch filter yields at most that many rows, and reports any others as remaining instead of failing.
    pub(super) async fn resolve_targets(
        &self,
        namespace: &Namespace,
        head: &Arc<Head>,
        operation: &Operation,
        matched_ids: &IdList,
        max_shared_count: Option<usize>,
    ) -> Result<ResolvedTargets> {
        let (mut request, base) = match operation {
            Operation::Write(request) if request.depends_on_rows() => (request.clone(), head.clone()),
            _ => return Ok(ResolvedTargets::default()),
        };
        let conform = move || conform_write(&base, &mut request).map(|schema| (request, schema));
        let (request, schema) = &self.store.get_environment().compute(conform).await?;
        if head.schema.is_none() {
            let upserted_ids = IdSet::new(request.upserts.ids.clone()).into();
            let deletes = request.deletes.iter().filter(|_| request.conditions.delete.is_none());
            let deleted_ids = IdSet::new(deletes.cloned().collect()).into();
            let targets = Some(WriteTargets { upserted_ids, deleted_ids, ..WriteTargets::default() });
            return Ok(ResolvedTargets { targets, max_patched_row_bytes: 0 });
        }
        check_patch_backlog(&self.limits, head, request, 0)?;
        let is_kept = request.delete_filter.as_ref().map(|_| !Filter::id_in(matched_ids.iter().collect()));
        let resolve = || async {
            let snapshot = self.version_cache.load_version(namespace, head.clone()).await?;
            let is_kept = is_kept.clone();
            let rows =
                StoredRows { resolver: self, namespace, snapshot, schema, is_kept, filter_patch: None };
            rows.check_pending_imports(request).await?;
            rows.find_targets(request, max_shared_count).await
        };
        let resolved = self.query_service.run_read(resolve).await?;
        let match_count =
            resolved.targets.as_ref().map_or(0, |targets| targets.filter_patched_ids.get_ids().len());
        check_patch_backlog(&self.limits, head, request, match_count)?;
        Ok(resolved)
    }
}

/// The rows of a version, after the filter operations of one write.
struct StoredRows<'a> {
    resolver: &'a TargetResolver,
    namespace: &'a Namespace,
    snapshot: LoadedVersion,
    /// Includes the attributes that the write adds.
    schema: &'a Schema,
    /// Matches the rows that the delete filter has left.
    is_kept: Option<Filter>,
    filter_patch: Option<(Arc<IdSet>, Arc<Patch>)>,
}

fn collect_ids(matches: &[SelectMatch]) -> Arc<IdSet> {
    IdSet::new(matches.iter().map(|found| found.id.clone()).collect()).into()
}

impl StoredRows<'_> {
    /// Fails if the result can depend on the rows of a committed import, which precede the write but are not
    /// visible yet. An import that replaces no row cannot change a visible one.
    async fn check_pending_imports(&self, request: &WriteRequest) -> Result<()> {
        let imports = list_committed_imports(&self.snapshot.head);
        let Some((may_replace, job_id)) =
            imports.map(|(job_id, commit)| (commit.conflict_policy == ConflictPolicy::Replace, job_id)).max()
        else {
            return Ok(());
        };
        if !may_replace && request.filter_patch.is_none() {
            let ids: Vec<_> = request.list_tested_ids().cloned().collect();
            if ids.len() == self.select_rows(Filter::id_in(ids)).await?.len() {
                return Ok(());
            }
        }
        let message = format!(
            "the result of this patch or conditional write can depend on the rows of import {job_id}; it is \
             accepted once that import is published or cancelled"
        );
        Err(Error::new(ErrorCode::WriteBacklog, message))
    }

    async fn find_targets(
        mut self,
        request: &WriteRequest,
        max_shared_count: Option<usize>,
    ) -> Result<ResolvedTargets> {
        let (mut targets, mut patched_rows) = (WriteTargets::default(), Vec::new());
        if let Some(filter_patch) = &request.filter_patch {
            (targets.filter_patched_ids, targets.has_remaining_rows) =
                self.match_filter(filter_patch, max_shared_count).await?;
            patched_rows = self.select_rows(Filter::IdIn(targets.filter_patched_ids.clone())).await?;
            self.filter_patch = Some((targets.filter_patched_ids.clone(), filter_patch.patch.clone().into()));
        }
        let (WriteRequest { upserts, patches, deletes, conditions, .. }, no_values) =
            (request, Attributes::default());
        // An upsert also applies to an absent row, so the select finds the rows that prevent one.
        let upserted_rows =
            upserts.ids.iter().zip(&upserts.attributes).filter(|_| conditions.upsert.is_some());
        let (kept_rows, named_rows, deleted_rows) = try_join!(
            self.find_rows(conditions.upsert.as_ref(), false, upserted_rows.collect()),
            self.find_rows(
                conditions.patch.as_ref(),
                true,
                patches.iter().map(|(id, patch)| (id, &patch.values)).collect()
            ),
            self.find_rows(
                conditions.delete.as_ref(),
                true,
                deletes.iter().filter(|_| conditions.delete.is_some()).map(|id| (id, &no_values)).collect()
            ),
        )?;
        let kept_ids = collect_ids(&kept_rows);
        targets.upserted_ids =
            IdSet::new(upserts.ids.iter().filter(|id| !kept_ids.contains(id)).cloned().collect()).into();
        targets.patched_ids = collect_ids(&named_rows);
        targets.deleted_ids = match conditions.delete {
            Some(_) => collect_ids(&deleted_rows),
            None => IdSet::new(deletes.clone()).into(),
        };
        patched_rows.extend(named_rows);
        let max_patched_row_bytes = self.check_row_sizes(request, &targets, patched_rows).await?;
        Ok(ResolvedTargets { targets: Some(targets), max_patched_row_bytes })
    }

    /// Turns a conformed filter on these rows into one on the rows of the snapshot.
    fn rewrite_filter(&self, mut filter: Filter) -> Filter {
        if self.filter_patch.is_some() {
            filter = filter.rewrite_for_patches(self.filter_patch.as_slice(), &Default::default());
        }
        match &self.is_kept {
            Some(is_kept) => Filter::And(vec![filter, is_kept.clone()]),
            None => filter,
        }
    }

    /// `filter` must bound the number of its matches by a list of ids.
    async fn select_rows(&self, filter: Filter) -> Result<Vec<SelectMatch>> {
        let (service, filter) = (&self.resolver.query_service, Some(self.rewrite_filter(filter)));
        Ok(service
            .select_conformed_rows(self.namespace, &self.snapshot, filter, SelectMode::Positions)
            .await?
            .matches)
    }

    /// Returns the ids that `filter_patch` changes, and whether further rows match.
    async fn match_filter(
        &self,
        filter_patch: &FilterPatch,
        max_shared_count: Option<usize>,
    ) -> Result<(Arc<IdSet>, bool)> {
        let patch_bytes = filter_patch.patch.values.get_logical_bytes();
        let max_count = self.resolver.limits.count_patchable_rows(patch_bytes);
        // The steps of a partial patch end only if they remove rows from the matches.
        let is_divisible = filter_patch.allows_partial && filter_patch.changes_matches();
        let max_match_count = if is_divisible { u64::MAX } else { max_count as u64 };
        let (service, filter) =
            (&self.resolver.query_service, self.rewrite_filter(filter_patch.filter.clone()));
        if let Some(max_shared_count) = max_shared_count {
            let mode = SelectMode::Ids { limit: max_count.min(max_shared_count), uses_digests: false };
            let reply =
                service.select_conformed_rows(self.namespace, &self.snapshot, Some(filter), mode).await?;
            return Ok((IdSet::new(reply.ids.iter().collect()).into(), reply.count > reply.ids.len() as u64));
        }
        let reply = service
            .select_any_rows(self.namespace, &self.snapshot, filter, max_count, max_match_count, false)
            .await?;
        if reply.count > max_match_count {
            let message = format!(
                "patch_by_filter matches {} rows, and one write patches at most {max_count} with these {patch_bytes} \
                 bytes; add a condition that excludes the patched rows, set patch_by_filter_allow_partial to true, and repeat the write while \
                 rows_remaining is true",
                reply.count
            );
            return Err(Error::new(ErrorCode::InvalidInput, message));
        }
        Ok((IdSet::new(reply.ids.iter().collect()).into(), reply.count > max_count as u64))
    }

    /// Returns those of the written `rows` that exist, and for which `condition`, if any, is `expected_value`.
    async fn find_rows(
        &self,
        condition: Option<&Condition>,
        expected_value: bool,
        rows: Vec<(&RowId, &Attributes)>,
    ) -> Result<Vec<SelectMatch>> {
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        let select_existing =
            || self.select_rows(Filter::id_in(rows.iter().map(|&(id, _)| id.clone()).collect()));
        let Some(condition) = condition else { return select_existing().await };
        let (mut groups, condition_bytes) =
            (condition.group_rows(rows.iter().copied()), condition.get_memory_bytes() as u64);
        if groups.len() as u64 * condition_bytes > MAX_SELECT_CONDITION_BYTES {
            // In the order of their rows, each of the several selects needs few segments and key pages.
            let existing = select_existing().await?;
            let ranks: FxHashMap<_, _> = existing.iter().map(|found| &found.id).zip(0usize..).collect();
            groups.iter_mut().for_each(|(ids, _)| ids.retain(|id| ranks.contains_key(id)));
            groups.retain(|(ids, _)| !ids.is_empty());
            groups.sort_by_cached_key(|(ids, _)| ranks[&ids[0]]);
            let select_count = groups
                .len()
                .min(groups.len() * condition_bytes as usize / MAX_SELECT_CONDITION_BYTES as usize);
            let matcher = ConditionMatcher::new(condition, self.schema);
            if matcher.list_filters().len() + 1 < select_count {
                return self.compare_fetched_values(matcher, expected_value, existing, groups).await;
            }
        }
        let select_batch = async |groups: Vec<(Vec<RowId>, Attributes)>| {
            let filter_bytes: usize =
                groups.iter().map(|(_, values)| condition.estimate_filter_bytes(values)).sum();
            let (pool, byte_count) =
                (&self.resolver.query_service.memory_pool, FILTER_COPY_COUNT * filter_bytes);
            pool.check_size(byte_count).map_err(|error| {
                Error::new(error.code, format!("condition with its $ref_new values: {}", error.message))
            })?;
            let _memory = pool.reserve_bytes(MemoryClass::Match, byte_count).await?;
            let all_ids = Filter::id_in(groups.iter().flat_map(|(ids, _)| ids).cloned().collect());
            let (is_single, mut alternatives) = (groups.len() == 1, Vec::new());
            for (ids, new_values) in groups {
                let mut filter = condition.bind_values(&new_values);
                self.schema.conform_filter(&mut filter).map_err(|error| error.with_context("$ref_new"))?;
                // The negation does not count toward the limits on the client's condition.
                let filter = if expected_value { filter } else { !filter };
                alternatives.push(if is_single {
                    filter
                } else {
                    Filter::And(vec![Filter::id_in(ids), filter])
                });
            }
            self.select_rows(Filter::And(vec![all_ids, Filter::Or(alternatives)])).await
        };
        let batches = pack_by_bytes(groups, MAX_SELECT_CONDITION_BYTES, |_| condition_bytes);
        let selects = Vec::from_iter(batches.into_iter().map(&select_batch));
        stream::iter(selects).buffered(SELECT_CONCURRENCY).try_concat().await
    }

    /// Returns those of the existing `rows` for which `matcher` gives `expected_value`. `groups` has their new values.
    async fn compare_fetched_values(
        &self,
        mut matcher: ConditionMatcher,
        expected_value: bool,
        rows: Vec<SelectMatch>,
        groups: Vec<(Vec<RowId>, Attributes)>,
    ) -> Result<Vec<SelectMatch>> {
        let (service, all_ids) = (&self.resolver.query_service, collect_ids(&rows));
        let mut filter_matches = Vec::new();
        for mut filter in matcher.list_filters() {
            self.schema.conform_filter(&mut filter)?;
            let filter = Filter::And(vec![Filter::IdIn(all_ids.clone()), filter]);
            filter_matches.push(collect_ids(&self.select_rows(filter).await?));
        }
        matcher.set_filter_matches(filter_matches);
        let mut new_values = FxHashMap::default();
        for (ids, values) in groups {
            new_values.extend(ids.into_iter().map(|id| (id, values.clone())));
        }
        // No stored row has an attribute that this write adds.
        let stored_schema = self.snapshot.get_schema();
        let find_column =
            |name: String| Some((stored_schema.attributes.get(&name)?.attribute_type.scalar, name));
        let (types, names): (Vec<_>, Vec<_>) =
            matcher.list_tested_names().into_iter().filter_map(find_column).unzip();
        let matcher = Arc::new(matcher);
        let compare_batch = async |batch: Vec<SelectMatch>| {
            let keys = service.fetch_stored_keys(self.namespace, &self.snapshot, &names, &batch).await?;
            let new_values = Vec::from_iter(batch.iter().map(|row| new_values[&row.id].clone()));
            let (matcher, names, types) = (matcher.clone(), names.clone(), types.clone());
            let (patches, filter_patch) =
                (self.snapshot.log.get_patches().clone(), self.filter_patch.clone());
            let compare_rows = move || {
                let mut matches = Vec::new();
                for ((row, keys), new_values) in batch.into_iter().zip(keys).zip(new_values) {
                    unwind_if_cancelled();
                    let values =
                        keys.iter().zip(&types).map(|(key, &scalar_type)| key.to_filtered_value(scalar_type));
                    let mut values: Attributes =
                        names.iter().zip(values).filter_map(|(name, value)| Some((name, value?))).collect();
                    patches.patch_attributes(&row.id, &mut values);
                    if let Some((_, patch)) = filter_patch.as_ref().filter(|(ids, _)| ids.contains(&row.id)) {
                        patch.apply_to(&mut values);
                    }
                    if matcher.matches_row(&row.id, &values, &new_values)? == expected_value {
                        matches.push(row);
                    }
                }
                Result::<_>::Ok(matches)
            };
            self.resolver.store.get_environment().compute(compare_rows).await
        };
        let batches = pack_key_batches(&self.snapshot, &names, rows, MAX_FETCHED_KEY_BYTES);
        let comparisons = Vec::from_iter(batches.into_iter().map(&compare_batch));
        stream::iter(comparisons).buffered(FETCH_CONCURRENCY).try_concat().await
    }

    /// Returns the function from the size of a record to an upper bound on the logical size of its attributes.
    fn create_size_bound(&self) -> impl Fn(usize) -> usize {
        let types = self.schema.attributes.values().map(|declared| declared.attribute_type);
        let numeric_types = Vec::from_iter(types.filter(|attribute_type| {
            !matches!(attribute_type.scalar, ScalarType::Text | ScalarType::Uuid | ScalarType::Bool)
        }));
        let has_numeric_array = numeric_types.iter().any(|attribute_type| attribute_type.is_array);
        move |record_bytes| match has_numeric_array {
            true => MAX_LOGICAL_BYTES_PER_STORED_BYTE * record_bytes,
            false => record_bytes + size_of::<u64>() * numeric_types.len(),
        }
    }

    /// Fails if a patch brings one of `rows` above the limit on its attributes, and otherwise returns an upper bound
    /// on their sizes. It reads only very large rows.
    async fn check_row_sizes(
        &self,
        request: &WriteRequest,
        targets: &WriteTargets,
        mut rows: Vec<SelectMatch>,
    ) -> Result<usize> {
        let named_patches: FxHashMap<_, _> = request.patches.iter().map(|(id, patch)| (id, patch)).collect();
        let list_patches = |id: &RowId| {
            let filter_patch = self.filter_patch.as_ref().filter(|(ids, _)| ids.contains(id));
            let named_patch = named_patches.get(id).copied().filter(|_| targets.patched_ids.contains(id));
            [filter_patch.map(|(_, patch)| &**patch), named_patch]
        };
        let run_set = &self.snapshot.index.run_set;
        let mut max_row_bytes = 0;
        let mut overlay_bytes = FxHashMap::default();
        let (bound_logical_bytes, mut patch_sizes) = (self.create_size_bound(), FxHashMap::default());
        rows.retain(|found| {
            let record_bytes = found.record.length
                + *overlay_bytes.entry(found.run_id).or_insert_with(|| {
                    run_set
                        .find_run_index(found.run_id)
                        .map_or(0, |index| run_set.get_runs()[index].overlay.compute_max_record_bytes())
                });
            let logged_patch = self.snapshot.log.get_patches().find_patch(&found.id);
            let patches = list_patches(&found.id).into_iter().flatten().chain(logged_patch);
            let added_bytes: usize = patches
                .map(|patch| {
                    *patch_sizes
                        .entry(std::ptr::from_ref(patch).addr())
                        .or_insert_with(|| patch.values.get_logical_bytes())
                })
                .sum();
            let row_bytes = bound_logical_bytes(record_bytes as usize) + added_bytes;
            max_row_bytes = max_row_bytes.max(row_bytes);
            row_bytes > MAX_ROW_ATTRIBUTE_BYTES
        });
        for batch in pack_by_bytes(rows, MAX_CHECKED_BATCH_BYTES, |found| found.record.length) {
            let reads =
                ReadSet::new(Artifacts::new(&self.resolver.store, &self.namespace.name, Priority::Warming));
            let stored = read_current_rows(
                &self.resolver.query_service.segment_client,
                &self.snapshot,
                &reads,
                &batch,
            )
            .await?;
            for (id, mut attributes) in stored.ids.iter().zip(stored.attributes) {
                list_patches(id).into_iter().flatten().for_each(|patch| patch.apply_to(&mut attributes));
                let size = attributes.get_logical_bytes();
                if size > MAX_ROW_ATTRIBUTE_BYTES {
                    let message = format!(
                        "patch of id {id}: the attributes would have {size} bytes, the limit is {MAX_ROW_ATTRIBUTE_BYTES}"
                    );
                    return Err(Error::new(ErrorCode::InvalidInput, message));
                }
            }
        }
        Ok(max_row_bytes)
    }
}
