//! Corrects the matches of a filter at the base of a swap for the earlier writes of that swap.
//!
//! A write acts on each row independently. So its evaluation at the base holds for every row that no earlier write has
//! changed, and only the others are tested again. See `journal/shared-filter-commits.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagevec_index::limits::MAX_ROW_ATTRIBUTE_BYTES;
use pagevec_index::{Filter, ID_FIELD, IdSet, Patch, RowId, Value, WriteRequest};
use rustc_hash::FxHashMap;

use super::evaluation::{Evaluation, StableMatches, is_stable, list_conjuncts};
use super::log_merge::AcceptedWrite;
use crate::limits::Limits;
use crate::state::Head;

/// Bounds the memory of [`ChangedRows`]. No filter follows more changes than this in one swap.
const MAX_CHANGE_COUNT: usize = 65_536;
/// Bounds the CPU time of one swap: the sum over its filters and changed rows of the filter's bytes and of
/// [`ChangedRow::estimate_compared_bytes`].
const MAX_COMPARED_BYTES: usize = 1 << 30;
/// Tokenizing a byte takes about as long as comparing this many.
const TEXT_BYTE_COST: usize = 128;

/// A live row after the earlier writes.
struct ChangedRow {
    id: RowId,
    /// The known attributes. The others are those of the base, or are missing if the row `is_upserted`.
    patch: Arc<Patch>,
    is_upserted: bool,
    /// An upper bound on the logical size of all its attributes.
    max_attribute_bytes: usize,
}

impl ChangedRow {
    fn knows_attribute(&self, name: &str) -> bool {
        self.is_upserted || self.patch.get_change(name).is_some()
    }

    /// Returns whether a filter on the attributes `names` has the result that it has at the base.
    fn keeps_attributes(&self, names: &BTreeSet<&str>) -> bool {
        !self.is_upserted && !names.iter().any(|name| self.knows_attribute(name))
    }

    /// Returns the work of [`Self::evaluate_filter`] on the values of the row, without that on the filter's own bytes.
    fn estimate_compared_bytes(&self, filter: &Filter) -> usize {
        let find_value = |name| self.patch.values.get(name);
        match filter {
            Filter::And(children) | Filter::Or(children) => {
                children.iter().map(|child| self.estimate_compared_bytes(child)).sum()
            }
            Filter::Not(child) => self.estimate_compared_bytes(child),
            // Each further element of an array is compared with the whole operand again.
            Filter::Compare { attribute, .. } => {
                match find_value(attribute).map(|value| value.get_elements().len()) {
                    Some(element_count @ 2..) => (element_count - 1) * filter.get_memory_bytes(),
                    _ => 0,
                }
            }
            Filter::Text(condition) => {
                TEXT_BYTE_COST * find_value(&condition.attribute).map_or(0, Value::get_logical_bytes)
            }
            Filter::IdIn(_) => 0,
        }
    }

    /// Returns `None` if the result depends on an unknown attribute.
    fn evaluate_filter(&self, filter: &Filter) -> Option<bool> {
        match filter {
            Filter::And(children) | Filter::Or(children) => combine_results(
                children.iter().map(|child| self.evaluate_filter(child)),
                matches!(filter, Filter::Or(_)),
            ),
            Filter::Not(child) => self.evaluate_filter(child).map(|is_match| !is_match),
            Filter::Compare { attribute, .. }
                if attribute != ID_FIELD && !self.knows_attribute(attribute) =>
            {
                None
            }
            Filter::Text(condition) if !self.knows_attribute(&condition.attribute) => None,
            condition => Some(condition.matches(&self.id, &self.patch.values)),
        }
    }
}

/// The three-valued disjunction of `results` if `deciding_value` is true, and otherwise their conjunction.
fn combine_results(results: impl Iterator<Item = Option<bool>>, deciding_value: bool) -> Option<bool> {
    let mut combined = Some(!deciding_value);
    for result in results {
        if result == Some(deciding_value) {
            return result;
        }
        combined = combined.and(result);
    }
    combined
}

/// A conformed filter with what is known of its results at the base.
struct EvaluatedFilter<'a> {
    attribute_names: BTreeSet<&'a str>,
    conjuncts: Vec<Conjunct<'a>>,
    base_ids: &'a IdSet,
}

struct Conjunct<'a> {
    filter: &'a Filter,
    attribute_names: BTreeSet<&'a str>,
    /// Set if this conjunct is stable, and the matches of all stable ones together are known.
    stable_ids: Option<&'a IdSet>,
}

impl<'a> EvaluatedFilter<'a> {
    fn new(filter: &'a Filter, base_ids: &'a IdSet, stable_matches: Option<&'a StableMatches>) -> Self {
        let conjuncts = list_conjuncts(filter).into_iter().map(|filter| Conjunct {
            filter,
            attribute_names: filter.list_attribute_names(),
            stable_ids: stable_matches
                .filter(|matches| is_stable(filter, &matches.patched_names))
                .map(|matches| &matches.ids),
        });
        Self { attribute_names: filter.list_attribute_names(), conjuncts: conjuncts.collect(), base_ids }
    }

    /// Returns `None` if it is unknown whether `row` matches.
    fn evaluate_row(&self, row: &ChangedRow) -> Option<bool> {
        let was_match = !row.is_upserted && self.base_ids.contains(&row.id);
        if row.keeps_attributes(&self.attribute_names) {
            return Some(was_match);
        }
        let results = self.conjuncts.iter().map(|conjunct| match conjunct.stable_ids {
            Some(ids) if !row.is_upserted => Some(ids.contains(&row.id)),
            _ if was_match && row.keeps_attributes(&conjunct.attribute_names) => Some(true),
            _ => row.evaluate_filter(conjunct.filter),
        });
        combine_results(results, false)
    }
}

/// The combined effect of the accepted writes of a swap. A swap without filters never builds it.
#[derive(Default)]
pub struct ChangedRows {
    /// By the shortest form of the id, since a large delete matches digests. `None` is a deleted row.
    rows: FxHashMap<RowId, Option<ChangedRow>>,
    /// The number of writes that `rows` includes.
    applied_count: usize,
    compared_bytes: usize,
    /// What the filter patches add to upserted rows. The log object has a copy of a value for each of them.
    copied_patch_bytes: usize,
    /// Whether any filter matches other rows than at the base.
    pub has_corrections: bool,
}

fn create_key(id: &RowId) -> RowId {
    id.clone().into_shortest_form()
}

impl ChangedRows {
    /// Turns the `evaluation` of the conformed `request` at the base into that after `earlier_writes`. Returns `None` if
    /// that is unknown, or if the request may have to be refused there. A later swap then decides it.
    pub fn correct_evaluation(
        &mut self,
        earlier_writes: &[AcceptedWrite],
        request: &WriteRequest,
        mut evaluation: Evaluation,
        base: &Head,
        limits: &Limits,
    ) -> Option<Evaluation> {
        // No earlier write names a tested id: see `GroupFootprint`.
        let may_differ = match request.has_filter() {
            true => !earlier_writes.is_empty(),
            false => {
                request.depends_on_rows() && earlier_writes.iter().any(|write| write.request.has_filter())
            }
        };
        if !may_differ {
            return Some(evaluation);
        }
        if earlier_writes.iter().map(AcceptedWrite::count_changes).sum::<usize>() > MAX_CHANGE_COUNT {
            return None;
        }
        if request.allows_partial_delete {
            let logged_counts = base.log.iter().map(|entry| entry.delete_count as usize);
            let delete_count: usize =
                logged_counts.chain(earlier_writes.iter().map(AcceptedWrite::count_deletes)).sum();
            // See `DeleteMatcher::check_delete_backlog`.
            if delete_count >= limits.max_filter_delete_count {
                return None;
            }
        }
        earlier_writes[self.applied_count..].iter().for_each(|write| self.apply_write(write));
        if request.list_tested_ids().any(|id| self.rows.contains_key(&create_key(id))) {
            return None;
        }
        // The patch filter was evaluated without the rows that the delete filter matches at the base.
        let base_deleted_ids = IdSet::new(evaluation.delete_matches.ids.iter().collect());
        let mut deleted_ids = IdSet::default();
        if let Some(filter) = &request.delete_filter {
            let evaluated =
                EvaluatedFilter::new(filter, &base_deleted_ids, evaluation.stable_delete_matches.as_ref());
            let range_names = filter.clone().exclude_missing_from_ranges();
            deleted_ids =
                self.correct_matches(filter, &base_deleted_ids, limits.max_filter_delete_count, |row| {
                    // A row must not match only because it lacks the attribute of a range condition.
                    let is_checked = || {
                        row.keeps_attributes(&evaluated.attribute_names)
                            || range_names.iter().all(|name| row.patch.values.get(name).is_some())
                    };
                    evaluated.evaluate_row(row).filter(|&is_match| !is_match || is_checked())
                })?;
            evaluation.delete_matches.ids = deleted_ids.get_ids().iter().cloned().collect();
            evaluation.delete_matches.count = deleted_ids.get_ids().len() as u32;
        }
        if let Some((by_filter, targets)) = request.filter_patch.as_ref().zip(evaluation.targets.as_mut()) {
            let base_ids = &targets.filter_patched_ids;
            let evaluated =
                EvaluatedFilter::new(&by_filter.filter, base_ids, evaluation.stable_patch_matches.as_ref());
            let added_bytes = by_filter.patch.values.get_logical_bytes();
            let ids = self.correct_matches(
                &by_filter.filter,
                base_ids,
                limits.count_patchable_rows(added_bytes),
                |row| {
                    let is_match = if deleted_ids.contains(&row.id) {
                        false
                    } else if base_deleted_ids.contains(&row.id) {
                        row.evaluate_filter(&by_filter.filter)?
                    } else {
                        evaluated.evaluate_row(row)?
                    };
                    (!is_match || row.max_attribute_bytes + added_bytes <= MAX_ROW_ATTRIBUTE_BYTES)
                        .then_some(is_match)
                },
            )?;
            let is_upserted =
                |id: &&RowId| matches!(self.rows.get(&create_key(id)), Some(Some(row)) if row.is_upserted);
            let upserted_count = ids.get_ids().iter().filter(is_upserted).count();
            let copied_bytes = self.copied_patch_bytes + upserted_count * by_filter.patch.get_memory_bytes();
            if copied_bytes > limits.max_group_bytes {
                return None;
            }
            self.copied_patch_bytes = copied_bytes;
            targets.filter_patched_ids = ids.into();
        }
        Some(evaluation)
    }

    /// Returns the unchanged rows of `base_ids` and the live changed rows that `evaluate_row` accepts, unless they exceed
    /// `max_count`.
    fn correct_matches(
        &mut self,
        filter: &Filter,
        base_ids: &IdSet,
        max_count: usize,
        evaluate_row: impl Fn(&ChangedRow) -> Option<bool>,
    ) -> Option<IdSet> {
        let add_bytes = |sum: usize, bytes| Some(sum + bytes).filter(|&sum| sum <= MAX_COMPARED_BYTES);
        let compared_bytes = add_bytes(self.compared_bytes, self.rows.len() * filter.get_memory_bytes())?;
        let mut value_bytes = self.rows.values().flatten().map(|row| row.estimate_compared_bytes(filter));
        self.compared_bytes = value_bytes.try_fold(compared_bytes, add_bytes)?;
        let is_unchanged = |id: &&RowId| !self.rows.contains_key(&create_key(id));
        let mut ids = Vec::from_iter(base_ids.get_ids().iter().filter(is_unchanged).cloned());
        for row in self.rows.values().flatten() {
            ids.extend(evaluate_row(row)?.then(|| row.id.clone()));
        }
        let ids = (ids.len() <= max_count).then(|| IdSet::new(ids))?;
        self.has_corrections |= ids != *base_ids;
        Some(ids)
    }

    fn apply_write(&mut self, AcceptedWrite { request, evaluation }: &AcceptedWrite) {
        self.rows.extend(evaluation.delete_matches.ids.iter().map(|id| (id.into_shortest_form(), None)));
        if let Some(by_filter) = &request.filter_patch {
            let patch = Arc::new(by_filter.patch.clone());
            for id in evaluation.get_filter_patched_ids() {
                self.patch_row(id, &patch, evaluation.max_patched_row_bytes);
            }
        }
        for (id, patch) in &request.patches {
            self.patch_row(id, &patch.clone().into(), evaluation.max_patched_row_bytes);
        }
        for (id, attributes) in request.upserts.ids.iter().zip(&request.upserts.attributes) {
            let row = ChangedRow {
                id: id.clone(),
                patch: Patch { values: attributes.clone(), ..Patch::default() }.into(),
                is_upserted: true,
                max_attribute_bytes: attributes.get_logical_bytes(),
            };
            self.rows.insert(create_key(id), Some(row));
        }
        self.rows.extend(request.deletes.iter().map(|id| (create_key(id), None)));
        self.applied_count += 1;
    }

    /// `max_attribute_bytes` bounds the size of the patched row if this is its first change.
    fn patch_row(&mut self, id: &RowId, patch: &Arc<Patch>, max_attribute_bytes: usize) {
        let combine_patches = |row: &mut Option<ChangedRow>| {
            let row = row.as_mut().expect("no patch applies to a deleted row");
            row.patch = row.patch.combine_with(patch).into();
            row.max_attribute_bytes += patch.values.get_logical_bytes();
        };
        self.rows.entry(create_key(id)).and_modify(combine_patches).or_insert_with(|| {
            Some(ChangedRow { id: id.clone(), patch: patch.clone(), is_upserted: false, max_attribute_bytes })
        });
    }
}

#[cfg(test)]
mod tests {
    use pagevec_index::Attributes;
    use serde_json::json;

    use super::*;

    #[test]
    fn filter_is_deferred_if_the_changed_values_are_too_large_to_test() {
        let text = Value::Text("lien ".repeat(2000));
        let readers = Value::Array((0..2000).map(Value::Int).collect());
        let values = Attributes::from_iter([("text", text), ("readers", readers)]);
        let patch = Arc::new(Patch { values, ..Patch::default() });
        let is_evaluated = |filter: serde_json::Value| {
            let mut changed = ChangedRows::default();
            (0..700).for_each(|id| changed.patch_row(&RowId::Integer(id), &patch, 0));
            changed
                .correct_matches(&Filter::from_json(&filter).unwrap(), &IdSet::default(), 0, |_| Some(false))
                .is_some()
        };
        let phrase = json!(["text", "ContainsTokenSequence", "late payment"]);
        assert!(is_evaluated(phrase.clone()));
        assert!(!is_evaluated(json!(["Or", vec![phrase; 300]])));
        assert!(is_evaluated(json!(["readers", "Contains", 7])));
        assert!(!is_evaluated(json!(["readers", "ContainsAny", Vec::from_iter(0..1000)])));
    }
}
