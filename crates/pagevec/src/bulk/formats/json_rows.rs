//! Conversion of one JSON value into a row.

use std::fmt;

use anyhow::{Context, anyhow, ensure};
use pagevec_index::{Attributes, RowId};
use serde::Deserialize;
use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{
    DeserializeSeed, Deserializer, Error, IgnoredAny, IntoDeserializer, MapAccess, SeqAccess, Visitor,
};
use serde_json::value::RawValue;

use super::text::get_excerpt;
use super::text_values::{parse_json_value, parse_vector_text};
use super::{
    Chunk, ColumnNames, ColumnRole, ReadOptions, add_attribute, check_single_element, check_spark_vector_type,
};
use crate::wire::WireVector;

/// Each level of nested objects has its own parser, so the recursion limit of that parser does not apply.
const MAX_NESTING_DEPTH: usize = 16;

/// `text` is an object, or an array that is only a vector.
pub fn append_row(chunk: &mut Chunk, text: &[u8], options: &ReadOptions) -> anyhow::Result<()> {
    let mut row = Row::default();
    let mut deserializer =
        serde_json::Deserializer::from_str(str::from_utf8(text).context("the text is not UTF-8")?);
    let reader =
        FieldReader { row: &mut row, options, path: String::new(), role: ColumnRole::Attribute, depth: 0 };
    let outcome = deserializer.deserialize_any(reader).and_then(|()| deserializer.end());
    outcome.map_err(|error| row.error.take().unwrap_or_else(|| describe_json_error(text, &error)))?;
    options.check_columns(&row.column_names)?;
    if chunk.rows.is_empty() {
        chunk.has_ids = row.id.is_some();
    }
    ensure!(chunk.has_ids == row.id.is_some(), "either every row or no row must have an id");
    chunk.column_names.extend(row.column_names);
    chunk.null_fields.extend(row.null_names.into_iter().map(|name| (chunk.rows.len(), name)));
    Ok(chunk.rows.try_push(row.id.unwrap_or(RowId::Integer(0)), &row.vector, row.attributes)?)
}

/// `error` is from parsing `text`, which starts with a row.
pub fn describe_json_error(text: &[u8], error: &serde_json::Error) -> anyhow::Error {
    let cause =
        error.to_string().replace(" at line 1 column ", " at column ").replace(" at line ", " at its line ");
    if error.is_eof() {
        return anyhow!("the object is truncated, or spans several lines, which `jq -c .` joins: {cause}");
    }
    let line = text.split(|&byte| byte == b'\n').nth(error.line().saturating_sub(1));
    match line.and_then(|line| line.get(error.column().saturating_sub(1)..)) {
        Some(remainder) if error.is_syntax() => {
            anyhow!("invalid JSON: {cause}: {:?}", get_excerpt(&String::from_utf8_lossy(remainder)))
        }
        _ => anyhow!(cause),
    }
}

#[derive(Default)]
struct Row {
    id: Option<RowId>,
    vector: Vec<f32>,
    attributes: Attributes,
    column_names: ColumnNames,
    /// The attributes whose field is `null`.
    null_names: Vec<String>,
    /// The error of a field. The parser's own error type would keep only its text.
    error: Option<anyhow::Error>,
}

impl Row {
    /// Returns an error that ends the parsing.
    fn record_error<E: Error>(&mut self, error: anyhow::Error) -> E {
        self.error = Some(error);
        E::custom("invalid field")
    }
}

/// Adds a field to the row, or with `depth` 0 the whole row.
struct FieldReader<'a> {
    row: &'a mut Row,
    options: &'a ReadOptions,
    path: String,
    role: ColumnRole,
    depth: usize,
}

impl FieldReader<'_> {
    fn enter_field<E: Error>(&mut self, name: String) -> Result<FieldReader<'_>, E> {
        let path = if self.depth == 0 { name } else { format!("{}.{name}", self.path) };
        if self.depth > MAX_NESTING_DEPTH {
            return Err(self
                .row
                .record_error(anyhow!("field {path:?} is nested more than {MAX_NESTING_DEPTH} deep")));
        }
        if !self.row.column_names.insert(path.clone()) {
            return Err(self.row.record_error(anyhow!("duplicate field {path:?}")));
        }
        let role = self.options.classify_field(&path, self.role);
        Ok(FieldReader { row: self.row, options: self.options, path, role, depth: self.depth + 1 })
    }

    /// `json` is not an object.
    fn add_value<E: Error>(self, json: &str) -> Result<(), E> {
        let Self { row, options, path, role, .. } = self;
        let outcome = match role {
            ColumnRole::Id => parse_json_value(json)
                .and_then(|value| Ok(value.context("the id is null")?.try_into()?))
                .map(|id| row.id = Some(id)),
            ColumnRole::Attribute
                if json.strip_prefix('[').is_some_and(|rest| rest.trim_start().starts_with('{')) =>
            {
                Err(anyhow!(
                    "field {path:?} is a list of objects; if it holds the vector, pass --vector-column {path}.0.FIELD, \
                 and otherwise leave it out with --exclude-column"
                ))
            }
            ColumnRole::Attribute => match parse_json_value(json) {
                Ok(Some(value)) => {
                    add_attribute(&mut row.attributes, options.get_attribute_name(&path), value)
                }
                Ok(None) => {
                    row.null_names.push(options.get_attribute_name(&path).to_owned());
                    Ok(())
                }
                Err(error) => Err(error.context(format!("field {path:?} (see --exclude-column)"))),
            },
            ColumnRole::Vector | ColumnRole::Excluded => Ok(()),
        };
        outcome.map_err(|error| row.record_error(error))
    }
}

impl<'de> DeserializeSeed<'de> for FieldReader<'_> {
    type Value = ();

    /// Most of the text is the vector, so it and the fields around it are parsed in one pass. Other fields are
    /// parsed from their text, which gives exact numbers.
    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        if self.role == ColumnRole::Vector {
            return deserializer.deserialize_any(VectorVisitor).map(|vector| self.row.vector = vector);
        }
        if self.options.has_key_column_within(&self.path) && self.role != ColumnRole::Id {
            return deserializer.deserialize_any(self);
        }
        let json = <&RawValue>::deserialize(deserializer)?;
        match self.role == ColumnRole::Attribute && json.get().starts_with('{') {
            true => json.deserialize_map(self).map_err(Error::custom),
            false => self.add_value(json.get()),
        }
    }
}

impl<'de> Visitor<'de> for FieldReader<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.depth {
            0 => formatter.write_str("a JSON object for each row"),
            _ => write!(formatter, "an object as field {:?}", self.path),
        }
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<(), A::Error> {
        while let Some(name) = map.next_key()? {
            map.next_value_seed(self.enter_field(name)?)?;
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut sequence: A) -> Result<(), A::Error> {
        if self.depth == 0 {
            let name = self.options.get_vector_column().to_owned();
            return self.enter_field(name)?.deserialize(SeqAccessDeserializer::new(sequence));
        }
        let has_first = sequence.next_element_seed(self.enter_field("0".to_owned())?)?.is_some();
        check_single_element(usize::from(has_first) + count_elements(sequence)?).map_err(Error::custom)
    }

    // A scalar field `text` arrives here if the vector's own name is `text.embedding`.
    fn visit_unit<E: Error>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<(), E> {
        self.add_value(&serde_json::Value::from(text).to_string())
    }
}

fn count_elements<'de, A: SeqAccess<'de>>(sequence: A) -> Result<usize, A::Error> {
    Ok(Vec::<IgnoredAny>::deserialize(SeqAccessDeserializer::new(sequence))?.len())
}

#[derive(Deserialize)]
struct SparkVector {
    r#type: Option<i8>,
    values: Option<WireVector>,
}

/// The first element of a vector's array.
#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a number as the first element of the vector")]
enum FirstElement {
    Component(f32),
    /// A model returns a matrix of one row for one input.
    Vector(Vec<f32>),
}

/// Reads a vector as in a write, as text, or as the object of Spark ML.
struct VectorVisitor;

impl<'de> Visitor<'de> for VectorVisitor {
    type Value = Vec<f32>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a vector: an array of numbers, or its text")
    }

    fn visit_unit<E: Error>(self) -> Result<Vec<f32>, E> {
        Ok(WireVector::deserialize(().into_deserializer())?.0)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Vec<f32>, E> {
        parse_vector_text(text).map_err(E::custom)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<f32>, A::Error> {
        match sequence.next_element()? {
            None => Ok(Vec::new()),
            Some(FirstElement::Component(first)) => {
                let WireVector(mut vector) = WireVector::deserialize(SeqAccessDeserializer::new(sequence))?;
                vector.insert(0, first);
                Ok(vector)
            }
            Some(FirstElement::Vector(vector)) => {
                check_single_element(1 + count_elements(sequence)?).map(|()| vector).map_err(Error::custom)
            }
        }
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Vec<f32>, A::Error> {
        match SparkVector::deserialize(MapAccessDeserializer::new(map))? {
            SparkVector { r#type: Some(vector_type), values: Some(values) } => {
                check_spark_vector_type(vector_type).map(|()| values.0).map_err(Error::custom)
            }
            _ => Err(Error::custom(
                "the vector is an object; name the array in it with --vector-column NAME.FIELD, or write a pandas \
                 frame with orient=\"records\"",
            )),
        }
    }
}
