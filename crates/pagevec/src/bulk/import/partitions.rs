//! Hive-style partition columns, whose values are stored only in directory names such as `matter=m7/`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Context;
use pagevec_index::{ScalarType, SchemaUpdate};
use percent_encoding::percent_decode_str;

use super::column_checks::is_iso_time;
use super::text_types::{parse_literal, parse_scalar};
use crate::bulk::formats::{Chunk, ColumnNames, ColumnRole, ReadOptions};
use crate::bulk::input::InputFile;

/// How Hive, Spark and Arrow write a null.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

/// The partition values of all files of an import.
#[derive(Default)]
pub struct Partitions {
    values_by_path: BTreeMap<Arc<str>, BTreeMap<String, String>>,
    /// The columns with a value that is not an integer in its usual form. `007` is a string.
    text_columns: ColumnNames,
    /// The columns with a value that is no ISO 8601 date or time.
    pub undated_columns: ColumnNames,
    pub column_names: ColumnNames,
}

/// Removes each directory of `path` that a later `..` leaves.
fn remove_parent_components(path: &str) -> String {
    let mut components = Vec::new();
    for component in path.split('/') {
        match component {
            "" | "." => {}
            ".." => drop(components.pop()),
            _ => components.push(component),
        }
    }
    components.join("/")
}

/// Returns the percent-encoded name and value of each `name=value` directory of `path`.
pub fn list_path_values(path: &str) -> Vec<(String, String)> {
    let direct_path = remove_parent_components(path);
    let directory = direct_path.rsplit_once('/').map_or("", |(directory, _)| directory);
    let pairs = directory.split('/').filter_map(|component| component.split_once('='));
    pairs.filter(|(name, _)| !name.is_empty()).map(|(name, text)| (name.into(), text.into())).collect()
}

impl Partitions {
    /// A column in `stored_names` is read from the file, with its nulls, and not from its path.
    pub fn add_file(
        &mut self,
        file: &InputFile,
        stored_names: &ColumnNames,
        options: &ReadOptions,
    ) -> anyhow::Result<()> {
        let is_stored = |name: &str| {
            stored_names.contains(name)
                || stored_names.iter().any(|column| {
                    options.get_attribute_name(column) == name
                        && options.classify_column(column) == ColumnRole::Attribute
                })
        };
        let path = &file.name;
        let decode_text = |text: &str| {
            let decoded = percent_decode_str(text).decode_utf8().map(String::from);
            decoded.with_context(|| format!("{path}: the percent-encoded text {text:?} is not UTF-8"))
        };
        for (name, text) in list_path_values(path) {
            let (name, text) = (decode_text(&name)?, decode_text(&text)?);
            self.column_names.insert(name.clone());
            if text != NULL_PARTITION && !is_stored(&name) {
                if !text.parse().is_ok_and(|number: i64| number.to_string() == text) {
                    self.text_columns.insert(name.clone());
                }
                if !is_iso_time(&text) {
                    self.undated_columns.insert(name.clone());
                }
                self.values_by_path.entry(path.clone()).or_default().insert(name, text);
            }
        }
        Ok(())
    }

    /// Adds the values of `path` to the rows that lack their field. `known` has all types so far, and `declared` those of
    /// `--schema`.
    pub fn add_attributes(
        &self,
        path: &str,
        chunk: &mut Chunk,
        options: &ReadOptions,
        known: &SchemaUpdate,
        declared: &SchemaUpdate,
    ) -> anyhow::Result<()> {
        for (name, text) in self.values_by_path.get(path).into_iter().flatten() {
            let role = options.classify_column(name);
            anyhow::ensure!(
                role != ColumnRole::Id || chunk.has_ids,
                "the directory {name}={text} cannot supply ids; store them in the files, or pass --exclude-column {name:?}"
            );
            if role != ColumnRole::Attribute {
                continue;
            }
            let inferred = if self.text_columns.contains(name) { ScalarType::Text } else { ScalarType::Int };
            let scalar = known.attributes.get(name).map_or(inferred, |known| known.attribute_type.scalar);
            // Only a declaration makes a code such as `00501` or `+49` a number.
            let is_number = declared.attributes.contains_key(name) || parse_literal(text).is_some();
            let value = parse_scalar(text, scalar).filter(|_| is_number);
            // Validation converts the text, or reports that it does not have the column's type.
            let value = value.unwrap_or_else(|| text.as_str().into());
            let null_fields = chunk.null_fields.iter().filter(|(_, field_name)| field_name == name);
            let null_indexes = BTreeSet::from_iter(null_fields.map(|(index, _)| *index));
            for (index, attributes) in chunk.rows.attributes.iter_mut().enumerate() {
                if attributes.get(name).is_none() && !null_indexes.contains(&index) {
                    attributes.insert(name, value.clone());
                }
            }
        }
        Ok(())
    }
}
