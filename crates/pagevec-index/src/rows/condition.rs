//! The conditions of writes: filters on the stored row, whose operands can name the values being written.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use uuid::Uuid;

use super::limits::MAX_FILTER_DEPTH;
use super::patch::group_ids_by_value;
use super::{
    Attributes, Filter, ID_FIELD, IdType, InvalidInput, Operator, RowId, ScalarType, Schema, Test,
    TextCondition, Value, abbreviate_text, ensure_input,
};

const REFERENCE_KEY: &str = "$ref_new";

/// A predicate on a stored row and on the values that a write has for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    And(Vec<Condition>),
    Or(Vec<Condition>),
    Not(Box<Condition>),
    Filter(Filter),
    /// Compares the stored `attribute` with the written value of `new_attribute`, which is null if there is none.
    Reference {
        attribute: String,
        operator: Operator,
        new_attribute: String,
    },
}

/// The conditions of one write. An existing row is changed only if it satisfies that of its operation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteConditions {
    pub upsert: Option<Condition>,
    pub patch: Option<Condition>,
    pub delete: Option<Condition>,
}

impl WriteConditions {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Estimated bytes of memory that the conditions occupy.
    pub fn get_memory_bytes(&self) -> usize {
        [&self.upsert, &self.patch, &self.delete].into_iter().flatten().map(Condition::get_memory_bytes).sum()
    }

    pub(super) fn check_against(&self, schema: &Schema) -> Result<(), InvalidInput> {
        for (operation, condition) in
            [("upsert", &self.upsert), ("patch", &self.patch), ("delete", &self.delete)]
        {
            (condition.iter().try_for_each(|condition| condition.check_against(schema)))
                .map_err(|error| error.with_context(format_args!("{operation}_condition")))?;
        }
        Ok(())
    }
}

impl Condition {
    /// Parses a filter whose operands can be `{"$ref_new": name}`.
    pub fn from_json(json: &Json) -> Result<Self, InvalidInput> {
        Self::parse_node(json, 1)
    }

    fn parse_node(json: &Json, depth: usize) -> Result<Self, InvalidInput> {
        ensure_input!(depth <= MAX_FILTER_DEPTH, "nesting exceeds the depth limit of {MAX_FILTER_DEPTH}");
        let parse_children = |children: &[Json]| {
            children.iter().map(|child| Self::parse_node(child, depth + 1)).collect::<Result<_, _>>()
        };
        match json.as_array().map(Vec::as_slice) {
            Some([name, Json::Array(children)]) if name == "And" => parse_children(children).map(Self::And),
            Some([name, Json::Array(children)]) if name == "Or" => parse_children(children).map(Self::Or),
            Some([name, child]) if name == "Not" => Ok(Self::Not(Self::parse_node(child, depth + 1)?.into())),
            Some([Json::String(attribute), Json::String(operator), operand @ Json::Object(fields)])
                if !TextCondition::OPERATOR_NAMES.contains(&operator.as_str()) =>
            {
                let Some(name) = operand[REFERENCE_KEY].as_str().filter(|_| fields.len() == 1) else {
                    let actual = abbreviate_text(operand);
                    return Err(InvalidInput::new(format!(
                        "expected {{{REFERENCE_KEY:?}: name}}, got {actual}"
                    )));
                };
                let (attribute, new_attribute) = (attribute.clone(), name.to_owned());
                Ok(Self::Reference { attribute, operator: operator.parse()?, new_attribute })
            }
            _ => Filter::from_json(json).map(Self::Filter),
        }
    }

    fn check_against(&self, schema: &Schema) -> Result<(), InvalidInput> {
        schema.conform_filter(&mut self.bind_values(&Attributes::default()))?;
        for leaf in self.list_leaves() {
            if let Self::Reference { attribute, operator, new_attribute } = leaf {
                check_reference(schema, attribute, *operator, new_attribute)?;
            }
        }
        Ok(())
    }

    /// Returns the filters and the references, from left to right.
    pub fn list_leaves(&self) -> Vec<&Self> {
        match self {
            Self::And(children) | Self::Or(children) => children.iter().flat_map(Self::list_leaves).collect(),
            Self::Not(child) => child.list_leaves(),
            Self::Filter(_) | Self::Reference { .. } => vec![self],
        }
    }

    pub(super) fn has_pattern(&self) -> bool {
        self.list_leaves()
            .into_iter()
            .any(|leaf| matches!(leaf, Self::Filter(filter) if filter.has_pattern()))
    }

    /// See [`Filter::detach_patterns`].
    pub(super) fn detach_patterns(&mut self) -> Vec<Arc<TextCondition>> {
        match self {
            Self::And(children) | Self::Or(children) => {
                Filter::limit_patterns(children.iter_mut().flat_map(Self::detach_patterns))
            }
            Self::Not(child) => child.detach_patterns(),
            Self::Filter(filter) => filter.detach_patterns(),
            Self::Reference { .. } => Vec::new(),
        }
    }

    /// Estimated bytes of memory that the condition occupies.
    pub fn get_memory_bytes(&self) -> usize {
        let measure = |leaf: &Self| {
            if let Self::Filter(filter) = leaf { filter.get_memory_bytes() } else { size_of::<Self>() }
        };
        self.list_leaves().into_iter().map(measure).sum()
    }

    /// Estimated bytes of memory of the result of [`Self::bind_values`], in which each reference is a copy.
    pub fn estimate_filter_bytes(&self, new_values: &Attributes) -> usize {
        let value_bytes: BTreeMap<_, _> = (new_values.iter())
            .map(|(name, value)| (name, size_of_val(value.get_elements()) + value.get_logical_bytes()))
            .collect();
        let measure_operand = |leaf: &Self| match leaf {
            Self::Reference { new_attribute, .. } => value_bytes.get(new_attribute.as_str()).copied(),
            _ => None,
        };
        self.get_memory_bytes() + self.list_leaves().into_iter().filter_map(measure_operand).sum::<usize>()
    }

    /// Groups the written `rows` by the values that the condition references, and returns those values.
    pub fn group_rows<'a>(
        &self,
        rows: impl Iterator<Item = (&'a RowId, &'a Attributes)>,
    ) -> Vec<(Vec<RowId>, Attributes)> {
        let names: BTreeSet<_> = self
            .list_leaves()
            .into_iter()
            .filter_map(|leaf| match leaf {
                Self::Reference { new_attribute, .. } => Some(new_attribute.as_str()),
                _ => None,
            })
            .collect();
        group_ids_by_value(rows.map(|(id, values)| {
            let get_value =
                |name| if name == ID_FIELD { Some(id.clone().into()) } else { values.get(name).cloned() };
            (id.clone(), names.iter().filter_map(|&name| Some((name, get_value(name)?))).collect())
        }))
    }

    /// Returns the filter on the stored row, for a write that has `new_values`. It is not yet conformed.
    pub fn bind_values(&self, new_values: &Attributes) -> Filter {
        let bind_children =
            |children: &[Self]| children.iter().map(|child| child.bind_values(new_values)).collect();
        match self {
            Self::And(children) => Filter::And(bind_children(children)),
            Self::Or(children) => Filter::Or(bind_children(children)),
            Self::Not(child) => !child.bind_values(new_values),
            Self::Filter(filter) => filter.clone(),
            Self::Reference { attribute, operator, new_attribute } => match new_values.get(new_attribute) {
                Some(value) => Filter::compare(attribute, *operator, Value::clone(value)),
                None => create_null_test(attribute, *operator),
            },
        }
    }
}

/// Fails unless `operator` can compare `attribute` with some value of `new_attribute`. A row without a new value compares
/// with null, which would otherwise hide the mistake and can satisfy the condition.
fn check_reference(
    schema: &Schema,
    attribute: &str,
    operator: Operator,
    new_attribute: &str,
) -> Result<(), InvalidInput> {
    schema.conform_filter(&mut create_null_test(attribute, Operator::Eq))?;
    let new_type = match (new_attribute, schema.id_type) {
        (ID_FIELD, IdType::Integer) => Some(ScalarType::Uint.into()),
        (ID_FIELD, IdType::Uuid) => Some(ScalarType::Uuid.into()),
        (ID_FIELD, IdType::Text) => Some(ScalarType::Text.into()),
        _ => schema.attributes.get(new_attribute).map(|declared| declared.attribute_type),
    };
    let name = abbreviate_text(new_attribute);
    let Some(new_type) = new_type else {
        return Err(InvalidInput::new(format!(
            "{REFERENCE_KEY} names the attribute {name:?}, which is not in the schema"
        )));
    };
    let conform_example = |value| {
        let operand = if new_type.is_array { Value::Array(vec![value]) } else { value };
        schema.conform_filter(&mut Filter::compare(attribute, operator, operand))
    };
    // Each example converts to every type to which some value of its own type does.
    let result = match new_type.scalar {
        ScalarType::Bool => conform_example(Value::Bool(false)),
        ScalarType::Int | ScalarType::Uint | ScalarType::Float => conform_example(Value::Int(0)),
        ScalarType::Text => conform_example(Value::Text(Uuid::nil().to_string()))
            .or_else(|_| conform_example("2000-01-01".into())),
        ScalarType::Uuid => conform_example(Value::Uuid(Uuid::nil())),
        ScalarType::Datetime => conform_example(Value::Datetime(0)),
    };
    result.map_err(|error| {
        error.with_context(format_args!("{REFERENCE_KEY} {name:?} has type {new_type}; for example"))
    })
}

/// Returns the comparison of `attribute` with null, which sorts before every value and is in no list.
fn create_null_test(attribute: &str, operator: Operator) -> Filter {
    let (test, is_negated) = operator.decompose();
    if test == Test::LessOrEqual || matches!(operator, Operator::Eq | Operator::NotEq) {
        let operator = if is_negated { Operator::NotEq } else { Operator::Eq };
        Filter::Compare { attribute: attribute.to_owned(), operator, value: None }
    } else {
        Filter::from_constant(is_negated)
    }
}
