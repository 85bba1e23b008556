//! Evaluates a filter on many single rows.

use std::cmp::Ordering;

use super::{Filter, TextEvaluator};
use crate::rows::{Attributes, RowId, Value};

/// A conformed filter with sorted lists, so that a row costs the logarithm of their length per element.
#[derive(Debug)]
pub struct RowMatcher {
    filter: Filter,
    has_text_conditions: bool,
}

impl RowMatcher {
    pub fn new(mut filter: Filter) -> Self {
        filter.sort_operands();
        Self { has_text_conditions: !filter.list_text_conditions().is_empty(), filter }
    }

    /// Returns the result of [`Filter::matches`].
    pub fn matches(&self, id: &RowId, attributes: &Attributes) -> bool {
        let conditions =
            if self.has_text_conditions { self.filter.list_text_conditions() } else { Vec::new() };
        self.filter.evaluate_row(id, attributes, search_sorted_list, &mut TextEvaluator::new(conditions))
    }
}

impl Filter {
    pub(super) fn sort_operands(&mut self) {
        match self {
            Self::And(children) | Self::Or(children) => children.iter_mut().for_each(Self::sort_operands),
            Self::Not(child) => child.sort_operands(),
            Self::Compare { value: Some(Value::Array(list)), .. } => list.sort_by(compare_scalars),
            Self::Compare { .. } | Self::IdIn(_) | Self::Text(_) => {}
        }
    }
}

pub(super) fn search_sorted_list(list: &[Value], value: &Value) -> bool {
    list.binary_search_by(|element| compare_scalars(element, value)).is_ok()
}

/// Only NaN has no order, and no conformed value is NaN.
fn compare_scalars(left: &Value, right: &Value) -> Ordering {
    left.partial_cmp(right).unwrap_or(Ordering::Less)
}
