//! Checks of the attributes that an import adds to a namespace. Their names and types are permanent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use anyhow::bail;
use pagevec_index::{ScalarType, Schema, Value};
use regex::Regex;

use super::datetime_format::{is_zero_date, parse_formatted_datetime};
use super::types::TypeOptions;
use crate::bulk::formats::{Chunk, ColumnNames, get_excerpt, normalize_name};

/// Its characters sort in the order of time, so it can remain a string.
static ISO_DATE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^\d{4}-\d\d-\d\d($|[T ])").expect("the pattern is valid"));
/// A date in a common notation, and optionally a time.
static LOCAL_DATE: LazyLock<Regex> = LazyLock::new(|| {
    let day = r"(0?[1-9]|[12]\d|3[01])";
    let month = r"(0?[1-9]|1[0-2])";
    let month_name = r"(jan|ene|f[eé][bv]|m[aä]r|mrz|a[bpv]r|ma[iy]|ju[iln]|aug|ago|ao[uû]|sep|o[ck]t|nov|d[eéi][cz]|янв|фев|мар|апр|ма[йя]|ию[нл]|авг|сен|окт|ноя|дек)\p{L}{0,7}\.?";
    let any_word = r"[\p{L}\p{M}]{3,13}\.?";
    let long_year = r"(1[6-9]|20)\d\d";
    let dates = [
        format!(r"({day}/{month}|{month}/{day})/({long_year}|\d\d)"),
        format!(r"({day}(-|\. ?){month}|{month}[-.]{day})(-|\. ?){long_year}"),
        // A version such as 1.2.20 has no leading zeros, and its fields rarely all have two digits.
        r"([0-2]\d|3[01])[-.]([0-2]\d|3[01])[-.]\d\d".into(),
        format!(r"({day}-{month}|{month}-{day})-\d\d"),
        // A word between a day and a year is a month of some language.
        format!(r"{long_year}([-/ ]|\. ){any_word}[-/ ]{day}\.?"),
        format!(r"{day}\.?[-/ ]{any_word}[-/ ]{long_year}"),
        format!(r"{long_year}([-/年년]|\.) ?{month}([-/月월]|\.) ?{day}[日일.]?"),
        format!(r"{day}(st|nd|rd|th|\.)?([-/ ]| de )?{month_name}([-/ ]|, | de )?({long_year}|\d\d)"),
        format!(
            r"{month_name}([-/]| +){day}(st|nd|rd|th)?([-/ ]|, )(\d\d:[\d:]+ (\w+ )?)?({long_year}|\d\d)"
        ),
    ];
    let pattern = format!(
        r"(?i)^(\d\d?:[\d:]+( ?[ap]m)?,? +)?(\p{{L}}{{2,10}},? +)?({})( г\.)?(([T:]|,? +| at )\d\d?([:.]?\d\d| ?[ap]m).{{0,80}})?$",
        dates.join("|")
    );
    Regex::new(&pattern).expect("the pattern is valid")
});

/// The new and the string attributes of an import that `--schema` does not declare.
#[derive(Default)]
pub struct NewAttributes(BTreeMap<String, DateCounts>);

/// The values of one attribute in all chunks so far.
#[derive(Default)]
struct DateCounts {
    date_count: usize,
    other_count: usize,
}

impl NewAttributes {
    /// `header_names` are the attributes that the header of the file of `chunk` lists, and `schema` has the earlier ones.
    pub fn check_chunk(
        &mut self,
        chunk: &Chunk,
        header_names: &ColumnNames,
        schema: Option<&Schema>,
        options: &TypeOptions,
    ) -> anyhow::Result<()> {
        let new_names = check_new_names(chunk, header_names, schema, options)?;
        // An earlier import can have stored ISO dates as strings.
        let attributes = schema.into_iter().flat_map(|schema| &schema.attributes);
        let strings = attributes.filter(|(name, attribute)| {
            attribute.attribute_type.scalar == ScalarType::Text
                && attribute.filterable
                && !options.schema.typed.attributes.contains_key(*name)
        });
        for name in strings.map(|(name, _)| name.as_str()).chain(new_names) {
            self.0.entry(name.to_owned()).or_default();
        }
        self.0.iter_mut().try_for_each(|(name, counts)| check_date_texts(chunk, name, counts, options))
    }
}

/// Returns the attributes of `chunk` that neither `schema` nor `--schema` has. Fails if one resembles another.
fn check_new_names<'a>(
    chunk: &'a Chunk,
    header_names: &ColumnNames,
    schema: Option<&Schema>,
    options: &TypeOptions,
) -> anyhow::Result<BTreeSet<&'a str>> {
    let is_known = |name: &str| {
        schema.is_some_and(|schema| schema.attributes.contains_key(name))
            || options.schema.typed.attributes.contains_key(name)
    };
    let rows = &chunk.rows.attributes;
    let names = rows.iter().flat_map(|row| row.iter().map(|(name, _)| name));
    let new_names = BTreeSet::from_iter(names.filter(|name| !is_known(name)));
    let known_names = schema.into_iter().flat_map(|schema| schema.attributes.keys());
    let known_names = known_names.chain(options.schema.typed.attributes.keys());
    let mut similar_names =
        BTreeMap::from_iter(known_names.map(|name| (normalize_name(name), name.as_str())));
    for &name in &new_names {
        if let Some(other) = similar_names.insert(normalize_name(name), name)
            && !(header_names.contains(name) && header_names.contains(other))
            && !rows.iter().any(|row| row.get(name).and(row.get(other)).is_some())
        {
            bail!(
                "the column is named {name:?}, which differs from the attribute {other:?} only in case or punctuation, so \
                 a filter on one would miss the other; rename the column, or declare its type with --schema to store both"
            );
        }
    }
    Ok(new_names)
}

/// Fails if most values of the attribute `name` are dates that a range filter would compare by their characters.
fn check_date_texts(
    chunk: &Chunk,
    name: &str,
    counts: &mut DateCounts,
    options: &TypeOptions,
) -> anyhow::Result<()> {
    let mut first_local_date = None;
    for (index, row) in chunk.rows.attributes.iter().enumerate() {
        for value in row.get(name).into_iter().flat_map(Value::get_elements) {
            let Value::Text(text) = value else { return Ok(()) };
            let text = text.trim();
            if ISO_DATE.is_match(text) {
                counts.date_count += 1;
            } else if LOCAL_DATE.is_match(text)
                || !matches!(parse_formatted_datetime(&options.datetime_formats, text), Ok(None))
            {
                counts.date_count += 1;
                first_local_date.get_or_insert((index, text));
            } else if !text.is_empty() && !is_zero_date(text) {
                counts.other_count += 1;
            }
        }
    }
    match first_local_date {
        Some((index, text)) if counts.date_count >= counts.other_count => bail!(
            "{}: column {name:?} has dates such as {:?}, which filters would compare as text; pass --schema \
             '{{{name:?}: \"datetime\"}}' and a --datetime-format such as %m/%d/%Y, or declare the type \"string\"",
            chunk.locations.describe_row(index),
            get_excerpt(text)
        ),
        _ => Ok(()),
    }
}
