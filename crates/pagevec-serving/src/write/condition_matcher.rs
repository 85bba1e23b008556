//! Evaluates a condition on fetched values, for a write whose rows have many distinct `$ref_new` values.

use std::sync::Arc;

use pagevec_error::unwind_if_cancelled;
use pagevec_index::{
    Attributes, Condition, Filter, ID_FIELD, IdSet, InvalidInput, RowId, RowMatcher, Schema,
};

/// A [`Condition`] with the results of its leaves without a reference.
pub struct ConditionMatcher {
    condition: Condition,
    schema: Schema,
    /// The matching rows of each of [`Self::list_filters`].
    filter_matches: Vec<Arc<IdSet>>,
}

impl ConditionMatcher {
    pub fn new(condition: &Condition, schema: &Schema) -> Self {
        Self { condition: condition.clone(), schema: schema.clone(), filter_matches: Vec::new() }
    }

    /// Returns the leaves without a reference. They are not yet conformed.
    pub fn list_filters(&self) -> Vec<Filter> {
        let leaves = self.condition.list_leaves().into_iter();
        leaves
            .filter_map(|leaf| if let Condition::Filter(filter) = leaf { Some(filter.clone()) } else { None })
            .collect()
    }

    pub fn set_filter_matches(&mut self, filter_matches: Vec<Arc<IdSet>>) {
        self.filter_matches = filter_matches;
    }

    /// Returns the stored attributes that the references test.
    pub fn list_tested_names(&self) -> Vec<String> {
        let names = self.condition.list_leaves().into_iter().filter_map(|leaf| match leaf {
            Condition::Reference { attribute, .. } if attribute != ID_FIELD => Some(attribute.clone()),
            _ => None,
        });
        std::collections::BTreeSet::from_iter(names).into_iter().collect()
    }

    /// Evaluates the condition for a write of `new_values` to the row `id`, which has `stored_values`.
    pub fn matches_row(
        &self,
        id: &RowId,
        stored_values: &Attributes,
        new_values: &Attributes,
    ) -> Result<bool, InvalidInput> {
        let mut filter_matches = self.filter_matches.iter();
        evaluate_node(&self.condition, &mut |leaf| {
            if let Condition::Filter(_) = leaf {
                return Ok(filter_matches.next().expect("each filter has its matches").contains(id));
            }
            unwind_if_cancelled();
            let mut filter = leaf.bind_values(new_values);
            self.schema.conform_filter(&mut filter).map_err(|error| error.with_context("$ref_new"))?;
            Ok(RowMatcher::new(filter).matches(id, stored_values))
        })
    }
}

/// Calls `evaluate_leaf` for every leaf, in the order of [`Condition::list_leaves`].
fn evaluate_node(
    node: &Condition,
    evaluate_leaf: &mut impl FnMut(&Condition) -> Result<bool, InvalidInput>,
) -> Result<bool, InvalidInput> {
    match node {
        Condition::And(children) => {
            children.iter().try_fold(true, |result, child| Ok(result & evaluate_node(child, evaluate_leaf)?))
        }
        Condition::Or(children) => {
            children.iter().try_fold(false, |result, child| Ok(result | evaluate_node(child, evaluate_leaf)?))
        }
        Condition::Not(child) => Ok(!evaluate_node(child, evaluate_leaf)?),
        Condition::Filter(_) | Condition::Reference { .. } => evaluate_leaf(node),
    }
}
