//! Gives types to values that are stored as text: all of a CSV file, and strings that `--schema` declares otherwise.

use std::collections::BTreeSet;

use pagevec_index::{AttributeType, Attributes, IdType, RowId, ScalarType, Schema, Value};

use super::types::TypeOptions;
use crate::bulk::formats::{Chunk, parse_json_value};

/// Parses a number or a boolean whose type is certain, so `007` is 7.
pub fn parse_scalar(text: &str, scalar: ScalarType) -> Option<Value> {
    match scalar {
        ScalarType::Int => text.parse().ok().map(Value::Int),
        ScalarType::Uint => text.parse().ok().map(Value::Uint),
        ScalarType::Float => Value::parse_float(text).ok(),
        ScalarType::Bool => text.to_ascii_lowercase().parse().ok().map(Value::Bool),
        ScalarType::Text | ScalarType::Uuid | ScalarType::Datetime => None,
    }
}

/// Parses a boolean, or a JSON number or array. `007`, `+49` and an integer of more than 64 bits are codes, not numbers.
pub fn parse_literal(text: &str) -> Option<Value> {
    match text.as_bytes().first()? {
        b'-' | b'0'..=b'9' | b'[' => parse_json_value(text)
            .ok()?
            .filter(|value| !matches!(value, Value::Float(_)) || text.contains(['.', 'e', 'E'])),
        _ => parse_scalar(text, ScalarType::Bool),
    }
}

/// `schema` has the types that are known so far. Text that does not fit its type remains, for validation to report.
pub fn convert_texts(chunk: &mut Chunk, schema: Option<&Schema>, options: &TypeOptions) {
    let (declared, rows) = (&options.schema.typed.attributes, &mut chunk.rows.attributes);
    let mut names = BTreeSet::from_iter(declared.keys().map(String::as_str));
    if chunk.is_untyped {
        names.extend(rows.iter().flat_map(|row| row.iter().map(|(name, _)| name)));
    }
    for name in Vec::from_iter(names.into_iter().map(str::to_owned)) {
        let known = declared.get(&name).or_else(|| schema?.attributes.get(&name));
        let Some(expected) = known.map(|attribute| attribute.attribute_type) else {
            infer_column(rows, &name);
            continue;
        };
        let stays_text = match expected.scalar {
            ScalarType::Text | ScalarType::Uuid => true,
            // The digits could also be a date without separators.
            ScalarType::Datetime => options.datetime_unit.is_none(),
            _ => false,
        };
        if expected.is_array || !stays_text {
            convert_column(rows, &name, expected, declared.contains_key(&name));
        }
    }
    if chunk.is_untyped && chunk.has_ids {
        convert_ids(
            &mut chunk.rows.ids,
            options.schema.typed.id_type.or(schema.map(|schema| schema.id_type)),
        );
    }
}

fn convert_column(rows: &mut [Attributes], name: &str, expected: AttributeType, is_declared: bool) {
    for row in rows {
        let Some(Value::Text(text)) = row.get(name) else { continue };
        let value =
            parse_literal(text).or_else(|| parse_scalar(text, expected.scalar).filter(|_| is_declared));
        if let Some(value) = value {
            row.insert(name, value);
        }
    }
}

/// Converts a column only if its values are all numbers, all booleans, or all arrays of one kind.
fn infer_column(rows: &mut [Attributes], name: &str) {
    let mut values = Vec::new();
    for (index, row) in rows.iter().enumerate() {
        if let Some(Value::Text(text)) = row.get(name) {
            let Some(value) = parse_literal(text) else { return };
            values.push((index, value));
        }
    }
    let shapes = BTreeSet::from_iter(values.iter().map(|(_, value)| value.is_array()));
    let elements = values.iter().flat_map(|(_, value)| value.get_elements());
    let kinds = BTreeSet::from_iter(
        elements.map(|value| (matches!(value, Value::Bool(_)), matches!(value, Value::Text(_)))),
    );
    if shapes.len() <= 1 && kinds.len() <= 1 {
        values.into_iter().for_each(|(index, value)| rows[index].insert(name, value));
    }
}

fn convert_ids(ids: &mut [RowId], id_type: Option<IdType>) {
    // pandas writes 7.0 for an integer column that had gaps.
    let parse_id = |id: &RowId| match id {
        RowId::Text(text) => {
            let digits = text.strip_suffix(".0").unwrap_or(text);
            digits.parse().ok().filter(|number: &u64| number.to_string() == digits)
        }
        _ => None,
    };
    if id_type
        .map_or_else(|| ids.iter().all(|id| parse_id(id).is_some()), |id_type| id_type == IdType::Integer)
    {
        for id in ids {
            if let Some(number) = parse_id(id) {
                *id = RowId::Integer(number);
            }
        }
    }
}
