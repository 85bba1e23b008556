//! Rewrites a filter for rows whose stored attributes lack a patch.
//!
//! A condition on a patched attribute has a known result for each patched row. So the rewritten filter selects these
//! rows by id, and no segment, column or record has to know of patches.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use pagevec_error::unwind_if_cancelled;

use super::matcher::search_sorted_list;
use super::{Filter, IdSet, TextEvaluator, compare_values};
use crate::rows::Patch;

/// A part of a filter that is rewritten separately may add this fraction of the bytes that the whole may.
const PART_LIMIT_DIVISOR: usize = 32;

impl Filter {
    /// Returns the filter that matches every row, or none.
    pub fn from_constant(is_match: bool) -> Self {
        if is_match { Self::And(Vec::new()) } else { Self::Or(Vec::new()) }
    }

    /// Returns the filter that matches a row before `patches` if and only if `self` matches it afterwards. The sets
    /// of ids must be disjoint, and every use of `cache` must have the same `patches`.
    pub fn rewrite_for_patches(self, patches: &[(Arc<IdSet>, Arc<Patch>)], cache: &RewriteCache) -> Self {
        self.try_rewrite_for_patches(patches, cache, usize::MAX).expect("no filter has usize::MAX bytes")
    }

    /// Like [`Self::rewrite_for_patches`], which copies the conditions that remain open once for each combination of
    /// results of the others. If those copies exceed `max_added_bytes`, it rewrites parts of the filter separately,
    /// each with its own sets of ids. Returns `None` if these exceed `max_added_bytes` too.
    pub fn try_rewrite_for_patches(
        self,
        patches: &[(Arc<IdSet>, Arc<Patch>)],
        cache: &RewriteCache,
        max_added_bytes: usize,
    ) -> Option<Self> {
        // The other conjuncts stay at the top, where key indexes and summaries can use them.
        let (affected, mut conjuncts): (Vec<_>, Vec<_>) =
            self.into_conjuncts().into_iter().partition(|filter| filter.is_affected_by(patches));
        if !affected.is_empty() {
            let (filter, mut remaining_bytes) = (Self::And(affected), max_added_bytes);
            conjuncts.push(cache.split_filter(&filter, patches, max_added_bytes).or_else(|| {
                filter.rewrite_parts(
                    patches,
                    cache,
                    max_added_bytes / PART_LIMIT_DIVISOR,
                    &mut remaining_bytes,
                )
            })?);
        }
        Some(Self::And(conjuncts))
    }

    fn is_affected_by(&self, patches: &[(Arc<IdSet>, Arc<Patch>)]) -> bool {
        let names = self.list_attribute_names();
        names.iter().any(|name| patches.iter().any(|(_, patch)| patch.get_change(name).is_some()))
    }

    /// Rewrites the operands of this node in two halves, and divides each further while its copies exceed
    /// `max_part_bytes`. A single condition has at most one copy. Subtracts the added bytes from `remaining_bytes`.
    fn rewrite_parts(
        self,
        patches: &[(Arc<IdSet>, Arc<Patch>)],
        cache: &RewriteCache,
        max_part_bytes: usize,
        remaining_bytes: &mut usize,
    ) -> Option<Self> {
        let mut rewrite_part = |part: Self| {
            if !part.is_affected_by(patches) {
                return Some(part);
            }
            let max_bytes = if matches!(part, Self::Compare { .. } | Self::Text(_)) {
                usize::MAX
            } else {
                max_part_bytes
            };
            let Some(result) = part.clone().split_by_patch(patches, cache, max_bytes) else {
                return part.rewrite_parts(patches, cache, max_part_bytes, remaining_bytes);
            };
            let added_bytes = result.get_memory_bytes().saturating_sub(part.get_memory_bytes());
            *remaining_bytes = remaining_bytes.checked_sub(added_bytes)?;
            Some(result)
        };
        let (combine, mut children): (fn(_) -> Self, _) = match self {
            Self::And(children) => (Self::And, children),
            Self::Or(children) => (Self::Or, children),
            Self::Not(child) => return Some(!rewrite_part(*child)?),
            condition => return rewrite_part(condition),
        };
        if children.len() > 2 {
            let second_half = children.split_off(children.len() / 2);
            children = vec![combine(children), combine(second_half)];
        }
        children.into_iter().map(rewrite_part).collect::<Option<_>>().map(combine)
    }

    /// Returns a set that has the id of every matching row, if the filter requires one.
    pub fn find_required_ids(&self) -> Option<&IdSet> {
        match self {
            Self::And(children) => children.iter().find_map(Self::find_required_ids),
            Self::IdIn(set) if !set.has_digests() => Some(set),
            _ => None,
        }
    }

    /// Returns the bytes that a clone allocates. It shares the sets of ids.
    fn count_cloned_bytes(&self) -> usize {
        match self {
            Self::And(children) | Self::Or(children) => {
                size_of::<Self>() + children.iter().map(Self::count_cloned_bytes).sum::<usize>()
            }
            Self::Not(child) => size_of::<Self>() + child.count_cloned_bytes(),
            Self::Compare { .. } | Self::Text(_) => self.get_memory_bytes(),
            Self::IdIn(_) => size_of::<Self>(),
        }
    }

    fn into_conjuncts(self) -> Vec<Self> {
        match self {
            Self::And(children) => children.into_iter().flat_map(Self::into_conjuncts).collect(),
            other => vec![other],
        }
    }

    fn split_by_patch(
        mut self,
        patches: &[(Arc<IdSet>, Arc<Patch>)],
        cache: &RewriteCache,
        mut max_added_bytes: usize,
    ) -> Option<Self> {
        self.sort_operands();
        // Patches that give every condition the same result share one alternative.
        let (conditions, mut classes, mut results) = (self.list_conditions(), BTreeMap::new(), Vec::new());
        let mut text_evaluator = TextEvaluator::new(self.list_text_conditions());
        for (ids, patch) in patches {
            unwind_if_cancelled();
            text_evaluator.begin_row();
            results.clear();
            results.extend(
                conditions.iter().map(|condition| condition.evaluate_patch(patch, &mut text_evaluator)),
            );
            match classes.get_mut(&results) {
                None => _ = classes.insert(results.clone(), vec![ids]),
                Some(id_sets) => id_sets.push(ids),
            }
        }
        let (mut alternatives, mut matching_sets, mut excluded_sets) = (Vec::new(), Vec::new(), Vec::new());
        for (results, id_sets) in classes {
            let remainder = self.substitute_results(&mut results.into_iter());
            if remainder == Self::from_constant(true) {
                matching_sets.extend(id_sets);
                continue;
            }
            if remainder != Self::from_constant(false) {
                max_added_bytes = max_added_bytes.checked_sub(remainder.count_cloned_bytes())?;
                alternatives.extend(cache.unite_sets(&id_sets).map(|ids| Self::And(vec![ids, remainder])));
            }
            excluded_sets.extend(id_sets);
        }
        alternatives.extend(cache.unite_sets(&matching_sets));
        alternatives.push(Self::And(
            [self].into_iter().chain(cache.unite_sets(&excluded_sets).map(|ids| !ids)).collect(),
        ));
        Some(Self::Or(alternatives))
    }

    /// Returns the result of this node, if it compares an attribute that `patch` changes. Its list must be sorted.
    fn evaluate_patch<'a>(&'a self, patch: &Patch, text_evaluator: &mut TextEvaluator<'a>) -> Option<bool> {
        if let Self::Text(condition) = self {
            return Some(text_evaluator.matches_value(condition, patch.get_change(&condition.attribute)?));
        }
        let Self::Compare { attribute, operator, value } = self else { return None };
        Some(compare_values(patch.get_change(attribute)?, *operator, value.as_ref(), search_sorted_list))
    }

    /// Returns what remains to be tested on a row, given the known `results` of [`Self::list_conditions`].
    fn substitute_results(&self, results: &mut impl Iterator<Item = Option<bool>>) -> Self {
        match self {
            Self::And(children) | Self::Or(children) => {
                let is_conjunction = matches!(self, Self::And(_));
                let mut children: Vec<_> =
                    children.iter().map(|child| child.substitute_results(results)).collect();
                children.retain(|child| *child != Self::from_constant(is_conjunction));
                match is_conjunction {
                    _ if children.contains(&Self::from_constant(!is_conjunction)) => {
                        Self::from_constant(!is_conjunction)
                    }
                    true => Self::And(children),
                    false => Self::Or(children),
                }
            }
            Self::Not(child) => match child.substitute_results(results) {
                Self::And(children) if children.is_empty() => Self::from_constant(false),
                Self::Or(children) if children.is_empty() => Self::from_constant(true),
                child => !child,
            },
            _ => results.next().flatten().map_or_else(|| self.clone(), Self::from_constant),
        }
    }
}

/// Sets, and their union.
type Union = (Vec<Arc<IdSet>>, Arc<IdSet>);

/// The last few results for one list of patches. Filters that share a union also share its lookup tables.
#[derive(Debug, Default)]
pub struct RewriteCache {
    filters: Mutex<VecDeque<(Filter, Filter)>>,
    unions: Mutex<VecDeque<Union>>,
}

impl RewriteCache {
    const CAPACITY: usize = 4;
    const MAX_FILTER_BYTES: usize = 1024;

    fn split_filter(
        &self,
        filter: &Filter,
        patches: &[(Arc<IdSet>, Arc<Patch>)],
        max_added_bytes: usize,
    ) -> Option<Filter> {
        let lock_filters = || self.filters.lock().expect("a comparison does not panic");
        if let Some((_, result)) = lock_filters().iter().find(|(known, _)| known == filter) {
            return Some(result.clone());
        }
        let result = filter.clone().split_by_patch(patches, self, max_added_bytes)?;
        if filter.get_memory_bytes() <= Self::MAX_FILTER_BYTES {
            let mut filters = lock_filters();
            filters.truncate(Self::CAPACITY - 1);
            filters.push_front((filter.clone(), result.clone()));
        }
        Some(result)
    }

    /// Returns the filter for the ids of `sets`, if there is any set.
    pub(crate) fn unite_sets(&self, sets: &[&Arc<IdSet>]) -> Option<Filter> {
        if sets.len() < 2 {
            return sets.first().map(|&set| Filter::IdIn(set.clone()));
        }
        let mut unions = self.unions.lock().expect("a union does not panic");
        let has_sets =
            |(known, _): &&Union| known.iter().map(Arc::as_ptr).eq(sets.iter().map(|set| Arc::as_ptr(set)));
        if let Some((_, union)) = unions.iter().find(has_sets) {
            return Some(Filter::IdIn(union.clone()));
        }
        let union = Arc::new(IdSet::new(sets.iter().flat_map(|set| set.get_ids()).cloned().collect()));
        unions.truncate(Self::CAPACITY - 1);
        unions.push_front((sets.iter().map(|&set| set.clone()).collect(), union.clone()));
        Some(Filter::IdIn(union))
    }
}
