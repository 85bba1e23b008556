//! Integers that are valid one by one, but together show that the file has another notation.

use std::collections::BTreeSet;

use anyhow::{bail, ensure};
use chrono::{Datelike, NaiveDateTime};
use pagevec_index::{ScalarType, SchemaUpdate, Value};

use super::datetime_format::format_number;
use super::types::TypeOptions;
use crate::bulk::formats::Chunk;

/// The forms of 12 digits. As Unix milliseconds they are before 2002, and less than 5% of those have such digits.
const NUMERIC_DATETIME_FORMATS: [&str; 2] = ["%Y%m%d%H%M", "%y%m%d%H%M%S"];
const NUMERIC_DATETIME_LENGTH: usize = 12;
/// Fewer components, as in `[0,5,0,25]`, are also an ordinary vector of integers.
const MIN_FRACTION_COUNT: usize = 3;

/// The `datetime` attributes of an import whose numbers have shown that they are Unix times.
pub type UnixTimeColumns = BTreeSet<String>;

/// Fails if all numbers of a `datetime` attribute so far have the digits of a date and a time, and no flag has a form for them.
pub fn check_numeric_datetimes(
    chunk: &Chunk,
    types: &SchemaUpdate,
    options: &TypeOptions,
    unix_time_columns: &mut UnixTimeColumns,
) -> anyhow::Result<()> {
    if options.datetime_unit.is_some() || options.datetime_formats.iter().any(|format| format.is_numeric) {
        return Ok(());
    }
    for (name, attribute) in &types.attributes {
        if attribute.attribute_type.scalar != ScalarType::Datetime || unix_time_columns.contains(name) {
            continue;
        }
        let values =
            chunk.rows.attributes.iter().filter_map(|row| row.get(name)).flat_map(Value::get_elements);
        // 0 is a placeholder in both notations.
        let texts = values.filter_map(format_number).filter(|text| text != "0");
        let Some(first_text) = texts.clone().next() else { continue };
        let has_format = |format: &&str| {
            texts.clone().all(|text| {
                text.len() == NUMERIC_DATETIME_LENGTH
                    && NaiveDateTime::parse_from_str(&text, format)
                        .is_ok_and(|time| (1900..2100).contains(&time.year()))
            })
        };
        if let Some(format) = NUMERIC_DATETIME_FORMATS.into_iter().find(has_format) {
            bail!(
                "attribute {name:?} has numbers such as {first_text}, which can be Unix milliseconds or the digits of a \
                 date and a time; pass --datetime-unit ms, or a --datetime-format such as {format}"
            );
        }
        unix_time_columns.insert(name.clone());
    }
    Ok(())
}

/// Fails if the vectors of `chunk`, which determine the dimension, are fractions below 1 that were divided at their
/// decimal commas. The text of a single vector does not show that if no fraction exceeds 255.
pub fn check_divided_fractions(chunk: &Chunk) -> anyhow::Result<()> {
    let (pairs, _) = chunk.rows.vectors.as_chunks::<2>();
    let is_fraction = |&[whole, digits]: &[f32; 2]| whole == 0.0 && digits >= 0.0 && digits.fract() == 0.0;
    let fraction_count = pairs.iter().filter(|[_, digits]| *digits > 1.0).count();
    ensure!(
        !(chunk.rows.dimension.is_multiple_of(2)
            && pairs.iter().all(is_fraction)
            && fraction_count >= MIN_FRACTION_COUNT
            && 2 * fraction_count > pairs.len()),
        "every second component of the vectors is 0, so they may have decimal commas; write components like 0.5, or \
         pass --schema '{{\"vector\": \"[{}]f32\"}}' if they are integers",
        chunk.rows.dimension
    );
    Ok(())
}
