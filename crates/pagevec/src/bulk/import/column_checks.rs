//! Checks of the attributes that an import adds to a namespace. Their names and types are permanent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use anyhow::{bail, ensure};
use pagevec_index::{
    AttributeType, Attributes, ScalarType, Schema, SchemaUpdate, Value, describe_similar_names,
    normalize_name,
};
use regex::Regex;

use super::ambiguous_numbers::{find_ambiguous_cell, is_placeholder};
use super::datetime_format::{is_zero_date, parse_formatted_datetime};
use super::list_cells::{find_ambiguous_list, is_empty_cell, is_list_cell};
use super::text_types::parse_literal;
use super::types::TypeOptions;
use crate::bulk::formats::{Chunk, ColumnNames, get_excerpt};

/// The distinct values of each kind that [`TextCounts`] tells apart.
const MAX_DISTINCT_TEXT_COUNT: usize = 16;

/// Its characters sort in the order of time, so it can remain a string if a file or the namespace has that type.
static SORTABLE_DATE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^\d{4}-\d\d-\d\d(T\d\d(:\d\d)*([.,]\d+)?(Z|\+00(:?00)?)?)?$").expect("the pattern is valid")
});
/// An ISO 8601 or SQL date, and optionally a time and an offset.
static ISO_TIME: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^\d{4}-(0[1-9]|1[0-2])-(0[1-9]|[12]\d|3[01])([T ]\d\d:\d\d(:\d\d([.,]\d+)?)? ?(Z|UTC|GMT|[-+]\d\d(:?\d\d)?)?)?$")
        .expect("the pattern is valid")
});
/// A date in a common notation, and optionally a time.
static LOCAL_DATE: LazyLock<Regex> = LazyLock::new(|| {
    let day = r"(0?[1-9]|[12]\d|3[01])";
    let month = r"(0?[1-9]|1[0-2])";
    let month_name = r"(jan|ene|f[eé][bv]|m[aä]r|mrz|a[bpv]r|ma[iy]|ju[iln]|aug|ago|ao[uû]|sep|o[ck]t|nov|d[eéi][cz]|янв|фев|мар|апр|ма[йя]|ию[нл]|авг|сен|окт|ноя|дек)\p{L}{0,7}\.?";
    let english_month = "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)";
    let any_word = r"[\p{L}\p{M}]{3,13}\.?";
    let long_year = r"(1[6-9]|20)\d\d";
    let dates = [
        format!(r"({day}/{month}|{month}/{day})/({long_year}|\d\d)"),
        format!(r"({day}(-|\. ?){month}|{month}[-.]{day})(-|\. ?){long_year}"),
        // A version such as 1.2.20 has no leading zeros, and its fields rarely all have two digits.
        r"([0-2]\d|3[01])[-.]([0-2]\d|3[01])[-.]\d\d".into(),
        format!(r"({day}-{month}|{month}-{day})-\d\d"),
        format!(r"({day} {month}|{month} {day}) {long_year}|{long_year} {month} {day}"),
        // The Buddhist calendar of Thailand, and the eras of Japan and Taiwan.
        format!(r"{day}/{month}/25\d\d|\p{{Han}}{{2}}(\d{{1,3}}|元)年{month}月{day}日"),
        // A week of ISO 8601.
        format!(r"{long_year}-W[0-5]\d(-[1-7])?"),
        // EXIF, the basic form of ISO 8601, PDF, and the JSON of .NET.
        format!(r"{long_year}:[01]\d:[0-3]\d"),
        format!(r"{long_year}[01]\d[0-3]\d(T\d{{4}}| \d\d:\d\d)[\d:.]*(Z|[-+][\d:]+)?"),
        format!(r"D:{long_year}[01]\d[0-3]\d[-+\dZ']*|/Date\(-?\d+([-+]\d{{4}})?\)/"),
        // A word between a day and a year is a month of some language.
        format!(r"{long_year}([-/ ]|\. ){any_word}[-/ ]{day}\.?"),
        format!(r"{day}\.?[-/ ]{any_word}[-/ ]{long_year}"),
        format!(r"{long_year}([-/年년]|\.) ?{month}([-/月월]|\.) ?{day}[日일.]?"),
        format!(
            r"{day}(st|nd|rd|th|er|[.º°])?([-/ ]| de | of | day of )?{month_name}([-/ ]|, ?| del? )?({long_year}|\d\d)"
        ),
        format!(
            r"{month_name}([-/]| +){day}(st|nd|rd|th)?([-/ ]|, ?)(\d\d:[\d:]+ (\w+ )?)?({long_year}|\d\d)"
        ),
    ];
    let time = r"([T:]|,? +| at )\d\d?([:.]?\d\d| ?[ap]m)";
    let worded_time = r",? +(([-–@]|\p{L}{1,3}\.?|a las) +|\p{Han}{2})?\d\d?[:.h時时]\d\d";
    let pattern = format!(
        r"(?i)^(\d\d?:[\d:]+( ?[ap]m)?,? +)?(\p{{L}}{{2,10}},? +)?({})( ?г\.| r\.)?(({time}|{worded_time}).{{0,80}})?$|^{english_month}[-/ ]{long_year}$",
        dates.join("|")
    );
    Regex::new(&pattern).expect("the pattern is valid")
});

/// The new and the string attributes of an import that `--schema` does not declare.
#[derive(Default)]
pub struct NewAttributes {
    text_counts: BTreeMap<String, TextCounts>,
    /// The new ones that have resembled no other. The commit repeats that check, since the namespace can change meanwhile.
    pub distinct_names: BTreeSet<String>,
}

/// The values of one attribute in all chunks so far.
#[derive(Default)]
struct TextCounts {
    dates: TextCount,
    /// The values that are neither dates nor placeholders.
    others: TextCount,
    first_placeholder: Option<String>,
    /// The CSV cells that look like lists, and the others that are not empty.
    lists: TextCount,
    scalars: TextCount,
    /// Whether this import has added the attribute, and all its values are placeholders.
    has_only_placeholders: bool,
}

#[derive(Default)]
struct TextCount {
    value_count: usize,
    distinct_texts: BTreeSet<String>,
}

impl TextCount {
    fn add_text(&mut self, text: &str) {
        self.value_count += 1;
        if self.distinct_texts.len() < MAX_DISTINCT_TEXT_COUNT && !self.distinct_texts.contains(text) {
            self.distinct_texts.insert(text.to_owned());
        }
    }
}

impl TextCounts {
    /// A sparse column repeats a few words, such as `open`, for its missing dates.
    fn has_mostly_dates(&self) -> bool {
        self.dates.value_count >= self.others.value_count
            || self.dates.distinct_texts.len() > self.others.distinct_texts.len()
    }
}

/// Adds to `types` the attributes of `rows` that it lacks and that hold only ISO 8601 or SQL times. As a string,
/// `2020-01-01` would precede the operand `2020-01-01T00:00:00`. Returns their names. `undated_names` have other values elsewhere.
pub fn infer_datetime_types(
    rows: &[Attributes],
    undated_names: &ColumnNames,
    types: &mut SchemaUpdate,
) -> ColumnNames {
    let mut inferred_names = ColumnNames::new();
    let names = rows.iter().flat_map(|row| row.iter().map(|(name, _)| name));
    let untyped_names = BTreeSet::from_iter(names.filter(|name| !types.attributes.contains_key(*name)));
    for name in untyped_names.into_iter().filter(|name| !undated_names.contains(*name)) {
        let mut values = rows.iter().filter_map(|row| row.get(name));
        let is_time = |value: &Value| matches!(value, Value::Text(text) if is_iso_time(text));
        // A code such as 4010-01-02 has no usual year. 0001 and 9999 are the limits of databases.
        let has_usual_year = |text: &str| matches!(text[..4].parse(), Ok(1 | 1600..2200 | 9999));
        if values.clone().flat_map(Value::get_elements).all(is_time)
            && values.clone().flat_map(Value::list_strings).any(has_usual_year)
            && let Some(value) = values.find(|value| !value.get_elements().is_empty())
        {
            let attribute_type = AttributeType { scalar: ScalarType::Datetime, is_array: value.is_array() };
            types.attributes.insert(name.to_owned(), attribute_type.into());
            inferred_names.insert(name.to_owned());
        }
    }
    inferred_names
}

pub fn is_iso_time(text: &str) -> bool {
    text.is_ascii() && ISO_TIME.is_match(text)
}

impl NewAttributes {
    /// `header_names` are the attributes that the header of the file of `chunk` lists, and `schema` has the earlier ones.
    pub fn check_chunk(
        &mut self,
        chunk: &Chunk,
        header_names: &ColumnNames,
        schema: Option<&Schema>,
        types: &SchemaUpdate,
        options: &TypeOptions,
    ) -> anyhow::Result<()> {
        let new_names = check_new_names(chunk, header_names, schema, options, &mut self.distinct_names)?;
        // An earlier import can have stored ISO dates as strings.
        let attributes = schema.into_iter().flat_map(|schema| &schema.attributes);
        let strings = attributes.filter(|(name, attribute)| {
            attribute.attribute_type.scalar == ScalarType::Text
                && attribute.filterable
                && !options.schema.typed.attributes.contains_key(*name)
        });
        for (name, _) in strings {
            self.text_counts.entry(name.to_owned()).or_default();
        }
        for name in new_names {
            if types.attributes.get(name).is_none_or(|it| it.attribute_type.scalar != ScalarType::Datetime) {
                self.text_counts.insert(
                    name.to_owned(),
                    TextCounts { has_only_placeholders: true, ..TextCounts::default() },
                );
            }
        }
        self.text_counts.iter_mut().try_for_each(|(name, counts)| {
            check_placeholder_type(chunk, name, counts)?;
            check_list_texts(chunk, name, counts)?;
            check_date_texts(chunk, name, counts, options)
        })
    }
}

/// Returns the attributes of `chunk` that neither `schema` nor `--schema` has. Fails if one resembles another.
fn check_new_names<'a>(
    chunk: &'a Chunk,
    header_names: &ColumnNames,
    schema: Option<&Schema>,
    options: &TypeOptions,
    distinct_names: &mut BTreeSet<String>,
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
        let Some(other) = similar_names.insert(normalize_name(name), name) else {
            distinct_names.insert(name.to_owned());
            continue;
        };
        ensure!(
            (header_names.contains(name) && header_names.contains(other))
                || rows.iter().any(|row| row.get(name).and(row.get(other)).is_some()),
            describe_similar_names(name, other)
        );
        distinct_names.remove(other);
    }
    Ok(new_names)
}

/// Fails if the placeholders of earlier chunks have made the attribute `name` a string, and `chunk` has its numbers or lists.
fn check_placeholder_type(chunk: &Chunk, name: &str, counts: &mut TextCounts) -> anyhow::Result<()> {
    if !counts.has_only_placeholders {
        return Ok(());
    }
    let values =
        chunk.rows.attributes.iter().enumerate().filter_map(|(index, row)| Some((index, row.get(name)?)));
    let (mut row_indexes, mut texts) = (Vec::new(), Vec::new());
    for (index, value) in values {
        match value {
            Value::Text(text) if is_empty_cell(text.trim()) => {}
            Value::Text(text) if chunk.is_untyped => {
                row_indexes.push(index);
                texts.push(text.trim());
            }
            _ => counts.has_only_placeholders = false,
        }
    }
    if texts.is_empty() {
        return Ok(());
    }
    counts.has_only_placeholders = false;
    let first_literal = texts.iter().all(|text| parse_literal(text).is_some()).then_some(0);
    let cell_index = first_literal.or_else(|| Some(find_ambiguous_cell(&texts)?.0));
    let Some(cell_index) = cell_index.or_else(|| find_ambiguous_list(&texts)) else { return Ok(()) };
    let (index, text) = (row_indexes[cell_index], texts[cell_index]);
    bail!(
        "{}: column {name:?} has placeholders such as NULL beside values such as {:?}, which would all be strings; leave \
         missing values empty, or declare the type, as in --schema '{{{name:?}: \"string\"}}'",
        chunk.locations.describe_row(index),
        get_excerpt(text)
    )
}

/// Fails if CSV cells of the string attribute `name` are lists. Only among varied text can such a cell be text too.
fn check_list_texts(chunk: &Chunk, name: &str, counts: &mut TextCounts) -> anyhow::Result<()> {
    let mut lists = Vec::new();
    for (index, row) in chunk.rows.attributes.iter().enumerate().filter(|_| chunk.is_untyped) {
        let Some(Value::Text(text)) = row.get(name) else { continue };
        match text.trim() {
            text if is_empty_cell(text) => {}
            text if is_list_cell(text) => {
                counts.lists.add_text(get_excerpt(text));
                lists.push((index, text));
            }
            text => counts.scalars.add_text(get_excerpt(text)),
        }
    }
    let scalar_count = counts.scalars.distinct_texts.len();
    let has_mostly_lists = counts.lists.distinct_texts.len() >= scalar_count;
    let has_strings = |text| parse_literal(text).is_some_and(|list| list.list_strings().next().is_some());
    let Some((index, text)) = lists.into_iter().find(|(_, text)| {
        // One element in square brackets is also a label, such as `[REDACTED]`.
        (scalar_count == 0 && text.starts_with('{'))
            || (has_mostly_lists && text.contains(','))
            || (scalar_count < MAX_DISTINCT_TEXT_COUNT && has_strings(text))
    }) else {
        return Ok(());
    };
    bail!(
        "{}: column {name:?} looks like lists, such as {:?}, but other cells or the namespace make it a string; write only \
         values like [\"a\", \"b\"] to an attribute of type []string, or pass --schema '{{{name:?}: \"string\"}}' if they are text",
        chunk.locations.describe_row(index),
        get_excerpt(text)
    )
}

/// Fails if most values of the attribute `name` are dates, and a range filter would misplace one of them or another value.
fn check_date_texts(
    chunk: &Chunk,
    name: &str,
    counts: &mut TextCounts,
    options: &TypeOptions,
) -> anyhow::Result<()> {
    let mut first_local_date = None;
    for (index, row) in chunk.rows.attributes.iter().enumerate() {
        for value in row.get(name).into_iter().flat_map(Value::get_elements) {
            let Value::Text(text) = value else { return Ok(()) };
            let text = text.trim();
            if SORTABLE_DATE.is_match(text) && !is_zero_date(text) {
                counts.dates.add_text(text);
            } else if LOCAL_DATE.is_match(text)
                || !matches!(parse_formatted_datetime(&options.datetime_formats, text), Ok(None))
            {
                counts.dates.add_text(text);
                first_local_date.get_or_insert((index, text));
            } else if text.is_empty() || is_zero_date(text) || is_placeholder(text) {
                counts.first_placeholder.get_or_insert_with(|| get_excerpt(text).to_owned());
            } else {
                counts.others.add_text(get_excerpt(text));
            }
        }
    }
    if counts.dates.value_count == 0 || !counts.has_mostly_dates() {
        return Ok(());
    }
    // A word stands for a missing date only among more distinct dates.
    let words = &counts.others.distinct_texts;
    let word = words.first().filter(|_| counts.dates.distinct_texts.len() > words.len());
    match (first_local_date, counts.first_placeholder.as_ref().or(word)) {
        (Some((index, text)), _) => bail!(
            "{}: column {name:?} has dates such as {:?}, which filters would compare as text; pass --schema \
             '{{{name:?}: \"datetime\"}}' and a --datetime-format such as %m/%d/%Y, or declare the type \"string\"",
            chunk.locations.describe_row(index),
            get_excerpt(text)
        ),
        (None, Some(text)) => bail!(
            "column {name:?} has dates such as {:?} beside {text:?}, which range filters would match like a date; leave \
             missing values empty or null, or pass --schema '{{{name:?}: \"string\"}}' if they are text",
            counts.dates.distinct_texts.first().map_or("", String::as_str)
        ),
        _ => Ok(()),
    }
}
