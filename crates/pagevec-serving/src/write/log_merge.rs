//! Merges the writes of one swap into the content of its log object.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use pagevec_index::{
    Filter, IdList, LogEdits, Operator, Patch, PatchGroup, RowBatch, RowId, Value, WriteRequest,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::evaluation::Evaluation;

/// A log object with more deletes has digests in place of long ids. The flush finds a whole id with fewer key pages.
pub const MAX_PLAIN_DELETE_COUNT: usize = 1024;

/// A write with its effect after the earlier writes of its swap.
pub struct AcceptedWrite {
    /// Conformed, and without the rows that its conditions skip.
    pub request: WriteRequest,
    pub evaluation: Evaluation,
}

impl AcceptedWrite {
    pub fn count_deletes(&self) -> usize {
        self.request.deletes.len() + self.evaluation.delete_matches.ids.len()
    }

    pub fn count_changes(&self) -> usize {
        let patch_count = self.request.patches.len() + self.evaluation.get_filter_patched_ids().len();
        self.request.upserts.len() + patch_count + self.count_deletes()
    }
}

/// Returns the combined effect of `writes` on each id, and takes the rows out of their requests.
pub fn merge_writes(dimension: usize, writes: &mut [AcceptedWrite]) -> (RowBatch, LogEdits) {
    let delete_count: usize = writes.iter().map(AcceptedWrite::count_deletes).sum();
    let convert_id =
        |id: RowId| if delete_count > MAX_PLAIN_DELETE_COUNT { id.into_shortest_form() } else { id };
    let mut rows = RowBatch::new(dimension);
    let mut deletes = IdList::default();
    // The writes are visited from the last one, so these describe the later changes.
    let mut patches = Vec::new();
    let mut row_patches = Vec::new();
    let mut named_ids = FxHashSet::default();
    let mut matched_ids = FxHashSet::default();
    let mut filter_patches = FxHashMap::<RowId, Vec<Arc<Patch>>>::default();
    for (write_index, AcceptedWrite { request, evaluation }) in writes.iter_mut().enumerate().rev() {
        let mut upserts = take(&mut request.upserts);
        let mut is_live = Vec::new();
        for (id, attributes) in upserts.ids.iter().zip(&mut upserts.attributes) {
            let is_last = named_ids.insert(id.clone());
            let is_deleted = matched_ids.contains(id);
            is_live.push(is_last && !is_deleted);
            // The upsert has replaced the row of any pending import, which only a delete by name also does.
            deletes.extend((is_last && is_deleted).then(|| convert_id(id.clone())));
            filter_patches.get(id).into_iter().flatten().rev().for_each(|patch| patch.apply_to(attributes));
        }
        if !upserts.is_empty() {
            upserts.retain_rows(|index| is_live[index]);
            rows.append(upserts);
        }
        deletes.extend(
            take(&mut request.deletes).into_iter().filter(|id| named_ids.insert(id.clone())).map(convert_id),
        );
        // Patches by name have distinct ids, so only a filter patch between them fixes their order.
        row_patches.append(&mut request.patches);
        if let Some(by_filter) = request.filter_patch.take() {
            let group = PatchGroup {
                ids: evaluation.get_filter_patched_ids().to_vec(),
                patch: by_filter.patch.into(),
            };
            for id in group.ids.iter().filter(|_| write_index > 0) {
                filter_patches.entry(id.clone()).or_default().push(group.patch.clone());
            }
            patches.extend(PatchGroup::from_rows(take(&mut row_patches)));
            patches.push(group);
        }
        // No write precedes the first, whose matches can be many.
        if write_index > 0 {
            matched_ids.extend(evaluation.delete_matches.ids.iter());
        }
    }
    let mut patches =
        Vec::from_iter(PatchGroup::from_rows(row_patches).into_iter().chain(patches.into_iter().rev()));
    for group in &mut patches {
        group.ids.retain(|id| !named_ids.contains(id) && !matched_ids.contains(id));
    }
    patches.retain(|group| !group.ids.is_empty());
    let named_count = deletes.len();
    let all_matched_ids = writes.iter().flat_map(|write| write.evaluation.delete_matches.ids.iter());
    deletes.extend(all_matched_ids.filter(|id| !named_ids.contains(id)).map(convert_id));
    (rows, LogEdits { matched_delete_count: deletes.len() - named_count, deletes, patches })
}

/// Takes the delete filters of `writes`, and returns their disjunction if there is any.
///
/// A row of a pending import survives if no later write names its id and no later filter matches it. That does not
/// depend on the order of those writes.
pub fn merge_delete_filters(writes: &mut [AcceptedWrite]) -> Option<Filter> {
    let mut alternatives = Vec::new();
    // The publication of an import evaluates a list faster than as many conditions.
    let mut values_by_attribute = BTreeMap::<String, Vec<Value>>::new();
    for filter in writes.iter_mut().filter_map(|write| write.request.delete_filter.take()) {
        match filter {
            Filter::Compare { attribute, operator: Operator::Eq, value: Some(value) } => {
                values_by_attribute.entry(attribute).or_default().push(value);
            }
            other => alternatives.push(other),
        }
    }
    for (attribute, values) in values_by_attribute {
        alternatives.push(Filter::compare(attribute, Operator::In, Value::Array(values)));
    }
    if alternatives.len() > 1 { Some(Filter::Or(alternatives)) } else { alternatives.pop() }
}
