//! Filters over ids and attributes.
//!
//! A filter is parsed, then conformed to the namespace's schema once per request, then resolved against each
//! segment's columns, then evaluated 64 rows at a time. [`Filter::matches`] defines the semantics.

mod conform;
mod delete_guard;
mod id_set;
mod matcher;
mod paged;
mod patched;
mod required_values;
mod resolve;
mod text;
mod text_evaluator;

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use id_set::IdSet;
pub use matcher::RowMatcher;
pub(crate) use paged::{IdCondition, PagedKeys, PatchedMatches};
pub use patched::RewriteCache;
pub use resolve::ResolvedFilter;
pub use text::TextCondition;
pub(crate) use text::TextMatcher;
pub(crate) use text_evaluator::TextEvaluator;

use super::{Attributes, ID_FIELD, InvalidInput, RowId, Value, abbreviate_text};

/// A predicate on rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Filter {
    And(Vec<Filter>),
    Or(Vec<Filter>),
    Not(Box<Filter>),
    /// A condition on an attribute or on `id`. A `value` of `None` is null: the attribute is missing.
    Compare {
        attribute: String,
        operator: Operator,
        value: Option<Value>,
    },
    /// Membership in a set of ids, which may be large.
    IdIn(Arc<IdSet>),
    Text(Arc<TextCondition>),
}

/// The operator of a condition. A missing value sorts before all others, so `Lt` and `Lte` match it.
/// Each `Not` operator is the exact complement of its counterpart and therefore matches a missing value too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operator {
    Eq,
    NotEq,
    /// The value, or any element of an array, is in a list.
    In,
    NotIn,
    Lt,
    Lte,
    Gt,
    Gte,
    /// An array has the given element.
    Contains,
    NotContains,
    /// An array has any element of a list.
    ContainsAny,
    NotContainsAny,
}

/// What an operator tests, apart from negation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Test {
    Member,
    Less,
    LessOrEqual,
}

impl Operator {
    pub const ALL: [Self; 12] = [
        Self::Eq,
        Self::NotEq,
        Self::In,
        Self::NotIn,
        Self::Lt,
        Self::Lte,
        Self::Gt,
        Self::Gte,
        Self::Contains,
        Self::NotContains,
        Self::ContainsAny,
        Self::NotContainsAny,
    ];

    /// Returns the underlying test and whether the operator negates it.
    pub(crate) fn decompose(self) -> (Test, bool) {
        match self {
            Self::Eq | Self::In | Self::Contains | Self::ContainsAny => (Test::Member, false),
            Self::NotEq | Self::NotIn | Self::NotContains | Self::NotContainsAny => (Test::Member, true),
            Self::Lt => (Test::Less, false),
            Self::Gte => (Test::Less, true),
            Self::Lte => (Test::LessOrEqual, false),
            Self::Gt => (Test::LessOrEqual, true),
        }
    }
}

impl FromStr for Operator {
    type Err = InvalidInput;

    fn from_str(name: &str) -> Result<Self, InvalidInput> {
        Self::ALL.into_iter().find(|operator| format!("{operator:?}") == name).ok_or_else(|| {
            let name = abbreviate_text(name);
            InvalidInput::new(format!(
                "operator {name:?} is not supported, expected one of {:?} or [{}]",
                Self::ALL,
                TextCondition::OPERATOR_NAMES.join(", ")
            ))
        })
    }
}

impl Filter {
    /// A condition with a non-null operand.
    pub fn compare(attribute: impl Into<String>, operator: Operator, value: impl Into<Value>) -> Self {
        Self::Compare { attribute: attribute.into(), operator, value: Some(value.into()) }
    }

    /// Matches the rows with the given ids. Clones share the set and its lookup table.
    pub fn id_in(ids: Vec<RowId>) -> Self {
        Self::IdIn(Arc::new(IdSet::new(ids)))
    }

    /// Returns the attributes whose columns the evaluation needs. A text condition has sections of its own.
    pub(crate) fn list_column_names(&self) -> BTreeSet<&str> {
        let comparisons = self.list_conditions().into_iter().filter(|leaf| !matches!(leaf, Self::Text(_)));
        comparisons.flat_map(Self::list_attribute_names).collect()
    }

    /// Returns the attributes on which the result depends.
    pub fn list_attribute_names(&self) -> BTreeSet<&str> {
        match self {
            Self::And(children) | Self::Or(children) => {
                children.iter().flat_map(Self::list_attribute_names).collect()
            }
            Self::Not(child) => child.list_attribute_names(),
            Self::Compare { attribute, .. } if attribute != ID_FIELD => BTreeSet::from([attribute.as_str()]),
            Self::Text(condition) => BTreeSet::from([condition.attribute.as_str()]),
            Self::Compare { .. } | Self::IdIn(_) => BTreeSet::new(),
        }
    }

    /// Returns the number of leaf conditions, to which the cost of an evaluation is about proportional.
    pub fn count_conditions(&self) -> usize {
        const IDS_PER_CONDITION: usize = 1024;
        const VALUES_PER_CONDITION: usize = 128;
        match self {
            Self::And(children) | Self::Or(children) => children.iter().map(Self::count_conditions).sum(),
            Self::Not(child) => child.count_conditions(),
            // Each segment searches its dictionary for each value.
            Self::Compare { value, .. } => {
                1 + value.as_ref().map_or(0, |value| value.get_elements().len()) / VALUES_PER_CONDITION
            }
            // Its first use builds a table. See `journal/client-isolation.md`.
            Self::IdIn(set) => 1 + set.get_ids().len() / IDS_PER_CONDITION,
            Self::Text(condition) => condition.count_conditions(),
        }
    }

    /// Returns whether an evaluation on many rows or patches takes too long for an I/O thread. The size of a set of ids
    /// hardly affects that time.
    pub fn is_costly(&self) -> bool {
        const MAX_INLINE_CONDITION_COUNT: usize = 64;
        let count_conditions =
            |leaf: &Self| if let Self::IdIn(_) = leaf { 1 } else { leaf.count_conditions() };
        self.list_conditions().into_iter().map(count_conditions).sum::<usize>() > MAX_INLINE_CONDITION_COUNT
            || !self.list_text_conditions().is_empty()
    }

    /// Estimated bytes of memory that the filter occupies.
    pub fn get_memory_bytes(&self) -> usize {
        let heap_bytes = match self {
            Self::And(children) | Self::Or(children) => children.iter().map(Self::get_memory_bytes).sum(),
            Self::Not(child) => child.get_memory_bytes(),
            Self::Compare { attribute, value, .. } => {
                attribute.len()
                    + value
                        .as_ref()
                        .map_or(0, |value| size_of_val(value.get_elements()) + value.get_logical_bytes())
            }
            Self::IdIn(set) => set.get_ids().iter().map(RowId::get_memory_bytes).sum(),
            Self::Text(condition) => condition.get_memory_bytes(),
        };
        size_of::<Self>() + heap_bytes
    }

    /// Evaluates the filter on one row. Both must conform to the same schema. For many rows, use a [`RowMatcher`].
    pub fn matches(&self, id: &RowId, attributes: &Attributes) -> bool {
        self.evaluate_row(
            id,
            attributes,
            <[Value]>::contains,
            &mut TextEvaluator::new(self.list_text_conditions()),
        )
    }

    fn evaluate_row<'a>(
        &'a self,
        id: &RowId,
        attributes: &Attributes,
        search_list: ListSearch,
        text_evaluator: &mut TextEvaluator<'a>,
    ) -> bool {
        let mut evaluate_child =
            |child: &'a Self| child.evaluate_row(id, attributes, search_list, text_evaluator);
        match self {
            Self::And(children) => children.iter().all(evaluate_child),
            Self::Or(children) => children.iter().any(evaluate_child),
            Self::Not(child) => !evaluate_child(child),
            Self::IdIn(ids) => ids.contains(id),
            Self::Text(condition) => {
                text_evaluator.matches_value(condition, attributes.get(&condition.attribute))
            }
            Self::Compare { attribute, operator, value } if attribute == ID_FIELD => {
                compare_values(Some(&id.clone().into()), *operator, value.as_ref(), search_list)
            }
            Self::Compare { attribute, operator, value } => {
                compare_values(attributes.get(attribute), *operator, value.as_ref(), search_list)
            }
        }
    }
}

/// Returns whether a list has a value.
type ListSearch = fn(&[Value], &Value) -> bool;

fn compare_values(
    actual: Option<&Value>,
    operator: Operator,
    operand: Option<&Value>,
    search_list: ListSearch,
) -> bool {
    let (test, is_negated) = operator.decompose();
    let is_match = match (test, actual, operand) {
        (Test::Member, Some(actual), Some(operand)) => {
            actual.get_elements().iter().any(|element| search_list(operand.get_elements(), element))
        }
        (Test::Member, ..) => actual == operand,
        (Test::Less, ..) => actual.partial_cmp(&operand) == Some(Ordering::Less),
        (Test::LessOrEqual, ..) => actual <= operand,
    };
    is_match != is_negated
}

impl std::ops::Not for Filter {
    type Output = Self;

    fn not(self) -> Self {
        Self::Not(Box::new(self))
    }
}
