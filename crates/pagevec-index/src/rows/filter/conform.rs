//! Validation of a filter against a schema.

use std::sync::Arc;

use super::{Filter, Operator, TextCondition};
use crate::rows::datetime::has_submilliseconds;
use crate::rows::limits::{
    MAX_FILTER_DEPTH, MAX_FILTER_ID_COUNT, MAX_FILTER_NODE_COUNT, MAX_FILTER_PATTERN_COUNT,
    MAX_FILTER_TOKEN_COUNT, MAX_FILTER_VALUE_COUNT,
};
use crate::rows::{ID_FIELD, InvalidInput, RowId, ScalarType, Schema, Value, abbreviate_text, ensure_input};

impl Schema {
    /// Checks the filter's size, attributes and operators, and converts its operands to the schema's types.
    ///
    /// An unknown attribute is an error: with a misspelled name, `Lt` and `NotEq` would match every row.
    pub fn conform_filter(&self, filter: &mut Filter) -> Result<(), InvalidInput> {
        let mut validator = Validator::new(self);
        validator.conform_node(filter, 1).map_err(|error| error.with_context("filter"))
    }

    /// Does the part of [`Self::conform_filter`] that can take long, so that a later call of it is short.
    pub fn conform_id_conditions(&self, filter: &mut Filter) -> Result<(), InvalidInput> {
        let mut validator = Validator::new(self);
        validator.conform_id_nodes(filter).map_err(|error| error.with_context("filter"))
    }
}

struct Validator<'a> {
    schema: &'a Schema,
    node_count: usize,
    value_count: usize,
    id_count: usize,
    pattern_count: usize,
    token_count: usize,
}

impl<'a> Validator<'a> {
    fn new(schema: &'a Schema) -> Self {
        Self { schema, node_count: 0, value_count: 0, id_count: 0, pattern_count: 0, token_count: 0 }
    }

    fn conform_id_nodes(&mut self, filter: &mut Filter) -> Result<(), InvalidInput> {
        match filter {
            Filter::And(children) | Filter::Or(children) => {
                children.iter_mut().try_for_each(|child| self.conform_id_nodes(child))
            }
            Filter::Not(child) => self.conform_id_nodes(child),
            Filter::Compare { attribute, .. } if attribute == ID_FIELD => self.conform_node(filter, 1),
            Filter::Compare { .. } | Filter::IdIn(_) | Filter::Text(_) => Ok(()),
        }
    }

    fn conform_node(&mut self, filter: &mut Filter, depth: usize) -> Result<(), InvalidInput> {
        // There are fewer of these than of conditions.
        let is_branch = matches!(filter, Filter::And(children) | Filter::Or(children) if children.len() > 1);
        self.node_count += usize::from(!is_branch);
        ensure_input!(depth <= MAX_FILTER_DEPTH, "nesting exceeds the depth limit of {MAX_FILTER_DEPTH}");
        ensure_input!(
            self.node_count <= MAX_FILTER_NODE_COUNT,
            "more than {MAX_FILTER_NODE_COUNT} conditions"
        );
        match filter {
            Filter::And(children) | Filter::Or(children) => {
                children.iter_mut().try_for_each(|child| self.conform_node(child, depth + 1))
            }
            // This is the conformed form of one `NotIn` condition, so it counts as one node.
            Filter::Not(child) if matches!(**child, Filter::IdIn(_)) => {
                self.node_count -= 1;
                self.conform_node(child, depth)
            }
            Filter::Not(child) => self.conform_node(child, depth + 1),
            Filter::IdIn(set) => {
                if set.get_ids().iter().any(|id| id.get_id_type() != self.schema.id_type) {
                    *filter = Filter::id_in(self.conform_ids(set.get_ids().iter().cloned().map(Ok))?);
                }
                Ok(())
            }
            Filter::Text(condition) => self.conform_text_condition(condition).map_err(|error| {
                let name = abbreviate_text(&condition.attribute);
                error.with_context(format_args!("{} on {name:?}", condition.get_operator_name()))
            }),
            Filter::Compare { attribute, operator, value } => {
                let (name, operator) = (abbreviate_text(&attribute), *operator);
                let add_context =
                    |error: InvalidInput| error.with_context(format_args!("{operator:?} on {name:?}"));
                check_operand_shape(operator, value.as_ref()).map_err(add_context)?;
                if attribute != ID_FIELD {
                    return self
                        .conform_attribute_condition(attribute, operator, value.as_mut())
                        .map_err(add_context);
                }
                if let Some(operand) = value {
                    *filter = self.conform_id_condition(operator, operand).map_err(add_context)?;
                }
                Ok(())
            }
        }
    }

    fn conform_text_condition(&mut self, condition: &mut Arc<TextCondition>) -> Result<(), InvalidInput> {
        condition.conform_to(self.schema)?;
        if condition.is_pattern() {
            self.pattern_count += 1;
        } else {
            self.token_count += condition.count_conditions();
        }
        ensure_input!(
            self.pattern_count <= MAX_FILTER_PATTERN_COUNT,
            "more than {MAX_FILTER_PATTERN_COUNT} patterns"
        );
        ensure_input!(
            self.token_count <= MAX_FILTER_TOKEN_COUNT,
            "more than {MAX_FILTER_TOKEN_COUNT} tokens"
        );
        Ok(())
    }

    fn conform_attribute_condition(
        &mut self,
        attribute: &str,
        operator: Operator,
        operand: Option<&mut Value>,
    ) -> Result<(), InvalidInput> {
        let Some(declared) = self.schema.attributes.get(attribute) else {
            return Err(InvalidInput::new("attribute not found in the schema"));
        };
        ensure_input!(declared.filterable, "attribute is declared with filterable: false");
        let Some(operand) = operand else { return Ok(()) };
        let attribute_type = declared.attribute_type;
        if attribute_type.is_array {
            ensure_input!(
                requires_array_attribute(operator) || matches!(operator, Operator::In | Operator::NotIn),
                "operator does not apply to type {attribute_type}; use Contains or ContainsAny"
            );
        } else {
            ensure_input!(
                !requires_array_attribute(operator),
                "operator needs an array, got type {attribute_type}"
            );
        }
        self.value_count += operand.get_elements().len();
        ensure_input!(
            self.value_count <= MAX_FILTER_VALUE_COUNT,
            "more than {MAX_FILTER_VALUE_COUNT} values"
        );
        for element in operand.get_elements_mut() {
            let is_rounded = attribute_type.scalar == ScalarType::Datetime
                && matches!(element, Value::Text(text) if has_submilliseconds(text));
            element.conform_scalar(attribute_type.scalar)?;
            // A stored value equal to `element` can have been written with a time before, at or after the operand.
            ensure_input!(
                !is_rounded,
                "the operand has a fraction of a millisecond, but stored datetimes are rounded down to milliseconds; \
                 send at most 3 fractional digits, such as {element}"
            );
        }
        Ok(())
    }

    /// Rewrites a list of ids as an [`IdSet`](super::IdSet), whose lookup table all segments share.
    fn conform_id_condition(&mut self, operator: Operator, operand: &Value) -> Result<Filter, InvalidInput> {
        ensure_input!(!requires_array_attribute(operator), "operator needs an array attribute");
        self.id_count += operand.get_elements().len();
        ensure_input!(self.id_count <= MAX_FILTER_ID_COUNT, "more than {MAX_FILTER_ID_COUNT} ids");
        let mut ids = self.conform_ids(operand.get_elements().iter().cloned().map(RowId::try_from))?;
        Ok(match operator {
            Operator::Eq | Operator::In => Filter::id_in(ids),
            Operator::NotIn => !Filter::id_in(ids),
            _ => Filter::compare(ID_FIELD, operator, ids.swap_remove(0)),
        })
    }

    fn conform_ids(
        &self,
        ids: impl Iterator<Item = Result<RowId, InvalidInput>>,
    ) -> Result<Vec<RowId>, InvalidInput> {
        ids.map(|id| {
            let mut id = id?;
            id.conform(self.schema.id_type)?;
            Ok(id)
        })
        .collect()
    }
}

fn requires_array_attribute(operator: Operator) -> bool {
    matches!(
        operator,
        Operator::Contains | Operator::NotContains | Operator::ContainsAny | Operator::NotContainsAny
    )
}

/// A list operator also takes a bare scalar, as a list of one.
fn check_operand_shape(operator: Operator, operand: Option<&Value>) -> Result<(), InvalidInput> {
    match operand {
        None => {
            ensure_input!(
                matches!(operator, Operator::Eq | Operator::NotEq),
                "only Eq and NotEq accept null"
            );
        }
        Some(operand) => {
            let accepts_list = matches!(
                operator,
                Operator::In | Operator::NotIn | Operator::ContainsAny | Operator::NotContainsAny
            );
            ensure_input!(
                accepts_list || !operand.is_array(),
                "expected one value, got {}",
                abbreviate_text(operand)
            );
        }
    }
    Ok(())
}
