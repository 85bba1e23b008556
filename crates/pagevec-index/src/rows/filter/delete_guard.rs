//! Analyses that find filters of deletes and patches which probably match more rows than the client intends.

use std::collections::BTreeSet;

use super::{Filter, Operator};
use crate::rows::{ID_FIELD, InvalidInput, ensure_input};

impl Filter {
    /// Fails if the filter has no condition, or if an empty list makes it match every row.
    pub fn check_has_condition(&self) -> Result<(), InvalidInput> {
        const HINT: &str = r#"to select every row, use ["id", "NotEq", null]"#;
        ensure_input!(self.has_condition(), "the filter has no condition; {HINT}");
        ensure_input!(
            self.evaluate_constant() != Some(true),
            "an empty list leaves the filter with no condition, so that it matches every row; {HINT}"
        );
        Ok(())
    }

    fn has_condition(&self) -> bool {
        match self {
            Self::And(children) | Self::Or(children) => children.iter().any(Self::has_condition),
            Self::Not(child) => child.has_condition(),
            Self::Compare { .. } | Self::IdIn(_) | Self::Text(_) => true,
        }
    }

    /// Returns the result for every row, if empty lists alone determine it.
    fn evaluate_constant(&self) -> Option<bool> {
        match self {
            Self::And(children) | Self::Or(children) => {
                let absorbing_value = matches!(self, Self::Or(_));
                let values: Vec<_> = children.iter().map(Self::evaluate_constant).collect();
                if values.contains(&Some(absorbing_value)) {
                    return Some(absorbing_value);
                }
                (!values.contains(&None)).then_some(!absorbing_value)
            }
            Self::Not(child) => child.evaluate_constant().map(|value| !value),
            Self::Compare { operator, value, .. } => {
                value.as_ref()?.get_elements().is_empty().then_some(operator.decompose().1)
            }
            Self::IdIn(set) => set.get_ids().is_empty().then_some(false),
            Self::Text(_) => None,
        }
    }

    /// Rewrites each range condition that a missing attribute satisfies, such as `Lt`, or `Gte` under `Not`, to
    /// require the attribute. Returns the names of those attributes.
    pub fn exclude_missing_from_ranges(&mut self) -> BTreeSet<String> {
        self.rewrite_ranges(false)
    }

    /// `is_negated` tells whether the filter is under an odd number of `Not` nodes.
    fn rewrite_ranges(&mut self, is_negated: bool) -> BTreeSet<String> {
        match self {
            Self::And(children) | Self::Or(children) => {
                children.iter_mut().flat_map(|child| child.rewrite_ranges(is_negated)).collect()
            }
            Self::Not(child) => child.rewrite_ranges(!is_negated),
            Self::Compare { attribute, operator, .. } if attribute != ID_FIELD => {
                let (attribute, operator) = (attribute.clone(), *operator);
                let add_null_test = |operator| {
                    vec![self.clone(), Self::Compare { attribute: attribute.clone(), operator, value: None }]
                };
                *self = match (operator, is_negated) {
                    (Operator::Lt | Operator::Lte, false) => Self::And(add_null_test(Operator::NotEq)),
                    (Operator::Gt | Operator::Gte, true) => Self::Or(add_null_test(Operator::Eq)),
                    _ => return BTreeSet::new(),
                };
                BTreeSet::from([attribute])
            }
            Self::Compare { .. } | Self::IdIn(_) | Self::Text(_) => BTreeSet::new(),
        }
    }
}
