//! The flags that declare types, and their application to rows.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use pagevec_index::{
    AttributeSchema, AttributeType, Attributes, ID_FIELD, Metric, ScalarType, Schema, SchemaUpdate,
    VECTOR_FIELD, Value, parse_metric,
};
use serde_json::Value as Json;

use super::datetime_format::{DatetimeFormat, format_number, is_zero_date, parse_formatted_datetime};
use crate::bulk::formats::{ColumnNames, RowLocations, format_names, is_similar_name};
use crate::bulk::protocol::list_filterable_names;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct TypeOptions {
    /// cosine_distance or euclidean_squared [default: that of the namespace or of an exported file, else cosine_distance]
    #[arg(long, value_parser = parse_metric)]
    pub metric: Option<Metric>,
    /// Types and options, as in a write request: '{"sent": "datetime", "text": {"filterable": false}}'
    #[arg(long, value_name = "JSON", value_parser = parse_schema_flag, default_value = "{}", hide_default_value = true)]
    pub schema: DeclaredSchema,
    /// Unit of the numbers in datetime attributes [default: ms, and a number that suggests another unit is an error]
    #[arg(long, value_name = "UNIT")]
    pub datetime_unit: Option<DatetimeUnit>,
    /// Form of the values in datetime attributes beside ISO 8601: a strftime pattern such as %m/%d/%Y, or rfc2822; repeatable
    #[arg(long = "datetime-format", value_name = "FORMAT", value_parser = DatetimeFormat::parse_flag)]
    pub datetime_formats: Vec<DatetimeFormat>,
}

/// The value of `--schema`.
#[derive(Clone, Debug, Default)]
pub struct DeclaredSchema {
    pub typed: SchemaUpdate,
    /// The options of each attribute that is declared without a type.
    untyped: BTreeMap<String, AttributeSchema>,
    pub filterable_names: Vec<String>,
}

pub fn parse_schema_flag(text: &str) -> anyhow::Result<DeclaredSchema> {
    let (mut json, mut untyped_names): (Json, _) = (serde_json::from_str(text)?, Vec::new());
    for (name, entry) in json.as_object_mut().into_iter().flatten() {
        if entry.is_object() && entry["type"].is_null() && name != ID_FIELD && name != VECTOR_FIELD {
            // With a provisional type, the options are validated like those of any other entry.
            entry["type"] = "string".into();
            untyped_names.push(name.clone());
        }
    }
    let mut typed = SchemaUpdate::from_json(&json)?;
    let untyped = untyped_names.iter().filter_map(|name| typed.attributes.remove_entry(name)).collect();
    Ok(DeclaredSchema { typed, untyped, filterable_names: list_filterable_names(&json) })
}

/// The discriminant is the length in nanoseconds.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum DatetimeUnit {
    S = 1_000_000_000,
    Ms = 1_000_000,
    Us = 1_000,
    Ns = 1,
}

impl DatetimeUnit {
    /// Converts Unix times to datetimes. An overflow saturates, which validation then reports as out of range.
    fn convert_value(self, value: &Value) -> Value {
        let nanoseconds = match *value {
            Value::Int(number) => i128::from(number) * self as i128,
            Value::Uint(number) => i128::from(number) * self as i128,
            // A float resolves about a microsecond, so 0.123 s may be stored as 0.1229999.
            Value::Float(number) | Value::RoundedFloat(number) => {
                ((number * (f64::from(self as u32) / 1e3)).round() as i128).saturating_mul(1_000)
            }
            _ => return value.clone(),
        };
        Value::Datetime(nanoseconds.div_euclid(Self::Ms as i128).try_into().unwrap_or(i64::MAX))
    }
}

impl TypeOptions {
    /// The flags override the types that a file stores, and so does the schema so far. Values are then converted:
    /// pandas, for example, stores an integer column as floats in exactly those files where it has gaps.
    pub fn choose_types(
        &self,
        current: Option<&Schema>,
        mut stored: SchemaUpdate,
        rows: &[Attributes],
    ) -> SchemaUpdate {
        let DeclaredSchema { typed, untyped, .. } = &self.schema;
        typed.remove_disabled_options(&mut stored);
        stored.disabled_options = typed.disabled_options.clone();
        // Only an export stores a dimension, and options.
        let mut exported =
            if stored.dimension.is_some() { stored.attributes.clone() } else { BTreeMap::new() };
        if let Some(schema) = current {
            exported.retain(|name, _| !schema.attributes.contains_key(name));
            stored.id_type = None;
            stored.attributes.extend(schema.attributes.clone());
        }
        stored.attributes.extend(typed.attributes.clone());
        for (name, &declared) in untyped {
            if let Some(attribute) = stored.attributes.get_mut(name) {
                attribute.filterable &= declared.filterable;
                attribute.is_partition_key |= declared.is_partition_key;
                if !declared.text.is_empty() {
                    attribute.text = declared.text;
                }
                continue;
            }
            // Validation would infer a filterable string, and refuse a long one. It can infer every other type.
            let mut values = rows.iter().filter_map(|row| row.get(name));
            if let Some(value) = values.find(|value| matches!(value.get_elements(), [Value::Text(_), ..])) {
                let attribute_type = AttributeType { scalar: ScalarType::Text, is_array: value.is_array() };
                stored.attributes.insert(name.clone(), AttributeSchema { attribute_type, ..declared });
            }
        }
        for (name, exported) in exported {
            stored.attributes.entry(name).and_modify(|attribute| add_exported_options(attribute, exported));
        }
        stored.metric = self.metric.or(stored.metric);
        stored.dimension = typed.dimension.or(stored.dimension);
        stored.id_type = typed.id_type.or(stored.id_type);
        stored
    }

    /// Removes the `stored` types of the columns that have no value in `rows`, if a writer can have guessed them: pandas
    /// stores any empty column as floats, and DuckDB and Polars as strings, integers or booleans.
    pub fn remove_unused_types(&self, stored: &mut SchemaUpdate, rows: &[Attributes]) {
        stored.attributes.retain(|name, attribute| {
            attribute.attribute_type.is_array
                || matches!(attribute.attribute_type.scalar, ScalarType::Datetime | ScalarType::Uuid)
                || self.schema.untyped.contains_key(name)
                || rows.iter().any(|row| row.get(name).is_some())
        });
    }

    /// Applies the entries without a type to the inferred `schema`.
    pub fn apply_untyped_entries(&self, schema: &mut Schema) -> anyhow::Result<()> {
        for (name, &declared) in &self.schema.untyped {
            let attribute = schema.attributes.get(name).with_context(|| {
                format!(
                    "--schema needs a \"type\" for {name:?}, because the first rows have no such attribute"
                )
            })?;
            schema.declare_attribute(
                name,
                AttributeSchema { attribute_type: attribute.attribute_type, ..declared },
            )?;
        }
        Ok(())
    }

    /// Applies `--datetime-unit` and `--datetime-format`. Other values remain, for validation to convert or to report.
    pub fn convert_datetimes(
        &self,
        types: &SchemaUpdate,
        rows: &mut [Attributes],
        locations: &RowLocations,
    ) -> anyhow::Result<()> {
        let has_formats = !self.datetime_formats.is_empty();
        if self.datetime_unit.is_none() && !has_formats {
            return Ok(());
        }
        for (name, _) in types.attributes.iter().filter(|(_, attribute)| is_datetime(attribute)) {
            for (index, row) in rows.iter_mut().enumerate() {
                let Some(value) = row.get(name) else { continue };
                let describe_cell = || format!("{}: attribute {name:?}", locations.describe_row(index));
                match self.convert_datetime(value).with_context(describe_cell)? {
                    Value::Text(text) if has_formats && is_zero_date(&text) => {
                        row.retain(|other| other != name)
                    }
                    value => row.insert(name, value),
                }
            }
        }
        Ok(())
    }

    fn convert_datetime(&self, value: &Value) -> anyhow::Result<Value> {
        let converted = match value {
            Value::Array(elements) => {
                let elements = elements.iter().map(|element| self.convert_datetime(element));
                Some(Value::Array(elements.collect::<anyhow::Result<_>>()?))
            }
            Value::Text(text) => parse_formatted_datetime(&self.datetime_formats, text)?.map(Value::Datetime),
            _ => self.convert_number(value)?,
        };
        Ok(converted.unwrap_or_else(|| value.clone()))
    }

    /// Beside a format such as `%Y%m%d%H%M`, a number is read like the same digits in CSV: it is a Unix time only if it
    /// matches no format and `--datetime-unit` is set.
    fn convert_number(&self, value: &Value) -> anyhow::Result<Option<Value>> {
        let unix_time = self.datetime_unit.map(|unit| unit.convert_value(value));
        let has_numeric_format = self.datetime_formats.iter().any(|format| format.is_numeric);
        let Some(text) = has_numeric_format.then(|| format_number(value)).flatten() else {
            return Ok(unix_time);
        };
        let formatted_time = parse_formatted_datetime(&self.datetime_formats, &text)?.map(Value::Datetime);
        Ok(formatted_time.or(unix_time).or(Some(Value::Text(text))))
    }

    /// Checks that no flag has missed the column that it was meant for. Declaring an unused attribute is allowed.
    pub fn check_flags_applied(&self, schema: &Schema, column_names: &ColumnNames) -> anyhow::Result<()> {
        let declared = &self.schema.typed.attributes;
        for name in declared.keys().filter(|name| !column_names.contains(*name)) {
            let mut undeclared = column_names
                .iter()
                .filter(|name| schema.attributes.contains_key(*name) && !declared.contains_key(*name));
            if let Some(column) = undeclared.find(|column| is_similar_name(column, name)) {
                bail!("--schema declares {name:?}, but the column is named {column:?}");
            }
        }
        let flags = [
            ("--datetime-unit", self.datetime_unit.is_some()),
            ("--datetime-format", !self.datetime_formats.is_empty()),
        ];
        let has_datetime_column =
            column_names.iter().any(|name| schema.attributes.get(name).is_some_and(is_datetime));
        for (flag, is_set) in flags {
            ensure!(
                !is_set || has_datetime_column,
                "{flag} applies to no attribute of the files; declare one of {} as datetime with --schema",
                format_names(column_names)
            );
        }
        Ok(())
    }
}

/// Makes the declaration `attribute` extend the `exported` one, as it would extend that of a namespace.
fn add_exported_options(attribute: &mut AttributeSchema, exported: AttributeSchema) {
    if attribute.attribute_type != exported.attribute_type {
        return;
    }
    attribute.filterable &= exported.filterable;
    attribute.is_partition_key |= exported.is_partition_key;
    let text = &mut attribute.text;
    text.has_default_filterable = false;
    text.full_text_search = text.full_text_search.or(exported.text.full_text_search);
    text.glob |= exported.text.glob;
    text.regex |= exported.text.regex;
}

fn is_datetime(attribute: &AttributeSchema) -> bool {
    attribute.attribute_type.scalar == ScalarType::Datetime
}
