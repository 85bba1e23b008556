//! Gives types to values that are stored as text: all of a CSV file, and strings that `--schema` declares otherwise.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{bail, ensure};
use pagevec_index::{AttributeType, Attributes, ID_FIELD, IdType, RowId, ScalarType, Schema, Value};

use super::ambiguous_numbers::{find_ambiguous_cell, may_group_by_point};
use super::datetime_format::parse_formatted_datetime;
use super::list_cells::{find_ambiguous_list, parse_python_list};
use super::types::TypeOptions;
use crate::bulk::formats::{Chunk, get_excerpt, keeps_all_digits, parse_json_value};

/// From here on, a float is the nearest one to several integers.
const MIN_ROUNDED_INTEGER: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// Below this, a float keeps the four decimal places of an amount, and a longer fraction is the expansion of a quotient.
const MIN_ROUNDED_AMOUNT: f64 = MIN_ROUNDED_INTEGER / (1 << 14) as f64;

/// What the numbers in each column of one file have shown so far.
pub type PointUsages = BTreeMap<String, PointUsage>;

#[derive(Default)]
pub struct PointUsage {
    /// A number such as `0.25` shows that the point does not separate thousands.
    has_fraction: bool,
    /// A writer of three decimal places would have written `999.000`.
    has_integer: bool,
    /// The location and the text of the first number such as `1.500`.
    first_grouped: Option<(String, String)>,
}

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

/// Parses a boolean, a JSON number or array, or a Python list of strings. `007`, `+49` and an integer of more than 64 bits are codes, not numbers.
pub fn parse_literal(text: &str) -> Option<Value> {
    match text.as_bytes().first()? {
        b'[' => parse_json_value(text).ok().flatten().or_else(|| parse_python_list(text)),
        b'-' | b'0'..=b'9' => parse_json_value(text)
            .ok()?
            .filter(|value| !matches!(value, Value::Float(_)) || text.contains(['.', 'e', 'E'])),
        _ => parse_scalar(text, ScalarType::Bool),
    }
}

/// `schema` has the types that are known so far. Text that does not fit its type remains, for validation to report.
pub fn convert_texts(
    chunk: &mut Chunk,
    schema: Option<&Schema>,
    options: &TypeOptions,
    point_usages: &mut PointUsages,
) -> anyhow::Result<()> {
    let declared = &options.schema.typed.attributes;
    let mut names = BTreeSet::from_iter(declared.keys().map(String::as_str));
    if chunk.is_untyped {
        names.extend(chunk.rows.attributes.iter().flat_map(|row| row.iter().map(|(name, _)| name)));
    }
    for name in Vec::from_iter(names.into_iter().map(str::to_owned)) {
        let known = declared.get(&name).or_else(|| schema?.attributes.get(&name));
        let known_type = known.map(|attribute| attribute.attribute_type);
        let may_be_misread = match known_type.map(|known| known.scalar) {
            Some(ScalarType::Float) => !declared.contains_key(&name),
            scalar => matches!(scalar, None | Some(ScalarType::Int | ScalarType::Uint)),
        };
        if chunk.is_untyped && may_be_misread {
            let usage = point_usages.entry(name.clone()).or_default();
            usage.has_integer |= known_type.is_some_and(|known| known.scalar != ScalarType::Float);
            // An earlier file or the namespace shows that the column has fractions.
            usage.has_fraction |= !chunk.may_have_decimal_comma
                && usage.first_grouped.is_none()
                && known_type.is_some_and(|known| known.scalar == ScalarType::Float);
            check_points(chunk, &name, usage)?;
            check_decimal_digits(chunk, &name)?;
        }
        match known_type {
            None => infer_column(chunk, &name)?,
            Some(AttributeType { scalar: ScalarType::Text, is_array: false }) => {}
            Some(expected) => {
                if chunk.is_untyped {
                    remove_blank_cells(&mut chunk.rows.attributes, &name);
                }
                convert_column(&mut chunk.rows.attributes, &name, expected, options)
            }
        }
    }
    if chunk.is_untyped && chunk.has_ids {
        let id_type = options.schema.typed.id_type.or(schema.map(|schema| schema.id_type));
        if options.schema.typed.id_type != Some(IdType::Text) {
            check_rounded_ids(chunk, id_type)?;
        }
        convert_ids(&mut chunk.rows.ids, id_type);
    }
    check_padded_cells(chunk)
}

/// Fails if column `name` has only numbers, each of their points can separate thousands, and the delimiter or an integer
/// suggests that they do.
fn check_points(chunk: &Chunk, name: &str, usage: &mut PointUsage) -> anyhow::Result<()> {
    for (index, text) in list_cells(&chunk.rows.attributes, name) {
        if usage.has_fraction {
            break;
        } else if may_group_by_point(text) {
            usage.first_grouped.get_or_insert_with(|| (chunk.locations.describe_row(index), text.to_owned()));
        } else if parse_scalar(text, ScalarType::Float).is_none() {
            return Ok(());
        } else {
            usage.has_fraction = text.contains('.');
            usage.has_integer |= !usage.has_fraction;
        }
    }
    let Some((location, text)) = usage.first_grouped.as_ref().filter(|_| !usage.has_fraction) else {
        return Ok(());
    };
    let context = if chunk.may_have_decimal_comma { "in a file with semicolons" } else { "among integers" };
    ensure!(
        !chunk.may_have_decimal_comma && !usage.has_integer,
        "{location}: column {name:?} looks numeric, but {text:?} is ambiguous {context}; write numbers without \
         separators of thousands, or pass --schema '{{{name:?}: \"float\"}}' if the point precedes a fraction"
    );
    Ok(())
}

/// Fails if column `name` has only numbers, and the nearest float of one is another amount.
fn check_decimal_digits(chunk: &Chunk, name: &str) -> anyhow::Result<()> {
    let mut first_rounded = None;
    for (index, text) in list_cells(&chunk.rows.attributes, name) {
        let Ok(number) = text.parse::<f64>() else { return Ok(()) };
        if number.abs() >= MIN_ROUNDED_AMOUNT
            && text.contains('.')
            && !text.contains(['e', 'E'])
            && parse_literal(text).is_some()
            && !keeps_all_digits(number, text)
        {
            first_rounded.get_or_insert((index, text));
        }
    }
    let Some((index, text)) = first_rounded else { return Ok(()) };
    bail!(
        "{}: column {name:?}: the decimal {} has more digits than a float can hold; pass --schema '{{{name:?}: \"float\"}}' \
         to round it, or declare the type \"string\"",
        chunk.locations.describe_row(index),
        get_excerpt(text)
    )
}

/// Returns the row index and the trimmed text of each cell of column `name` that is not blank.
fn list_cells<'a>(rows: &'a [Attributes], name: &str) -> impl Iterator<Item = (usize, &'a str)> {
    let cells =
        rows.iter().enumerate().filter_map(move |(index, row)| Some((index, get_trimmed_text(row, name)?)));
    cells.filter(|(_, text)| !text.is_empty())
}

/// Spaces around a number are padding, but around a string they can belong to it.
fn check_padded_cells(chunk: &Chunk) -> anyhow::Result<()> {
    for (index, name) in &chunk.padded_cells {
        let text: &str = match (&chunk.rows.ids[*index], chunk.rows.attributes[*index].get(name)) {
            (RowId::Text(text), _) if name == ID_FIELD => text,
            (_, Some(Value::Text(text))) => text,
            _ => continue,
        };
        if text != text.trim() {
            bail!(
                "{}: column {name:?}: the unquoted text {:?} starts or ends with a space; pass --cell-spaces trim if \
                 such spaces are padding, or --cell-spaces keep if they belong to the text",
                chunk.locations.describe_row(*index),
                get_excerpt(text)
            );
        }
    }
    Ok(())
}

fn convert_column(rows: &mut [Attributes], name: &str, expected: AttributeType, options: &TypeOptions) {
    let is_declared = options.schema.typed.attributes.contains_key(name);
    let stays_text = |text: &str| match expected.scalar {
        _ if expected.is_array => false,
        ScalarType::Uuid => true,
        // The digits could also be a date without separators, but no such form has 13.
        ScalarType::Datetime => {
            (options.datetime_unit.is_none() && text.strip_suffix(".0").unwrap_or(text).len() != 13)
                || !matches!(parse_formatted_datetime(&options.datetime_formats, text), Ok(None))
        }
        _ => false,
    };
    for row in rows {
        let Some(text) = get_trimmed_text(row, name) else { continue };
        let parse_text =
            || parse_literal(text).or_else(|| parse_scalar(text, expected.scalar).filter(|_| is_declared));
        let value = if stays_text(text) { None } else { parse_text() }.unwrap_or_else(|| text.into());
        row.insert(name, value);
    }
}

/// Outside a string column, a cell of only spaces is a missing value.
fn remove_blank_cells(rows: &mut [Attributes], name: &str) {
    for row in rows.iter_mut().filter(|row| get_trimmed_text(row, name) == Some("")) {
        row.retain(|other_name| other_name != name);
    }
}

fn get_trimmed_text<'a>(row: &'a Attributes, name: &str) -> Option<&'a str> {
    let Value::Text(text) = row.get(name)? else { return None };
    Some(text.trim())
}

/// Converts a column only if its values are all numbers, all booleans, or all arrays of one kind.
fn infer_column(chunk: &mut Chunk, name: &str) -> anyhow::Result<()> {
    let rows = &mut chunk.rows.attributes;
    let (row_indexes, texts): (Vec<_>, Vec<_>) = list_cells(rows, name).unzip();
    if let Some((index, kind)) = find_ambiguous_cell(&texts) {
        bail!(
            "{}: column {name:?} looks {kind}, but {:?} is ambiguous; write values like -1234.5 or true and leave \
             missing ones empty, or declare the type, as in --schema '{{{name:?}: \"string\"}}'",
            chunk.locations.describe_row(row_indexes[index]),
            get_excerpt(texts[index])
        );
    }
    let Some(values) = texts.iter().copied().map(parse_literal).collect::<Option<Vec<_>>>() else {
        let Some(index) = find_ambiguous_list(&texts) else { return Ok(()) };
        bail!(
            "{}: column {name:?} looks like lists, such as {:?}, but not all are JSON arrays; write values like [\"a\", \"b\"] \
             and leave missing ones empty, or pass --schema '{{{name:?}: \"string\"}}' if they are text",
            chunk.locations.describe_row(row_indexes[index]),
            get_excerpt(texts[index])
        );
    };
    let values = Vec::from_iter(row_indexes.into_iter().zip(values));
    let shapes = BTreeSet::from_iter(values.iter().map(|(_, value)| value.is_array()));
    let elements = values.iter().flat_map(|(_, value)| value.get_elements());
    let kinds = BTreeSet::from_iter(
        elements.map(|value| (matches!(value, Value::Bool(_)), matches!(value, Value::Text(_)))),
    );
    if shapes.len() == 1 && kinds.len() <= 1 {
        remove_blank_cells(rows, name);
        values.into_iter().for_each(|(index, value)| rows[index].insert(name, value));
    }
    Ok(())
}

/// Fails if the writer has held the ids as floats, which lose digits.
fn check_rounded_ids(chunk: &Chunk, id_type: Option<IdType>) -> anyhow::Result<()> {
    for (index, id) in chunk.rows.ids.iter().enumerate() {
        let RowId::Text(text) = id else { continue };
        let text = text.trim();
        // A hexadecimal id such as 12e45 has no sign after the letter.
        let has_exponent = text.contains("e+") || text.contains("E+");
        let is_rounded = (has_exponent || (text.ends_with(".0") && id_type != Some(IdType::Text)))
            && (text.replace(',', ".").parse())
                .is_ok_and(|number: f64| has_exponent || number >= MIN_ROUNDED_INTEGER);
        ensure!(
            !is_rounded,
            "{}: the id {text} may be rounded; write the ids as integers, or pass --schema '{{\"id\": \"string\"}}' if it is text",
            chunk.locations.describe_row(index)
        );
    }
    Ok(())
}

fn convert_ids(ids: &mut [RowId], id_type: Option<IdType>) {
    // pandas writes 7.0 for an integer column that had gaps.
    let parse_id = |id: &RowId| match id {
        RowId::Text(text) => {
            let digits = text.trim().strip_suffix(".0").unwrap_or(text.trim());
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
    } else if id_type == Some(IdType::Uuid) {
        for id in ids {
            if let RowId::Text(text) = id {
                *id = text.trim().into();
            }
        }
    }
}
