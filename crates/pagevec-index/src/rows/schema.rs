//! The schema of a namespace and the rules by which it may change.
//!
//! The order of fields and variants is the stored format: see `docs/internals/format.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::batch::check_dimension;
use super::limits::{MAX_ATTRIBUTE_COUNT, MAX_ATTRIBUTE_NAME_BYTES, MAX_VECTOR_NORM, MIN_COSINE_VECTOR_NORM};
use super::{
    AttributeType, DisabledOption, ID_FIELD, IdType, InvalidInput, Metric, ScalarType, TextOptions,
    VECTOR_FIELD, abbreviate_text, ensure_input,
};

/// The types of a namespace. Attributes can be added, made unfilterable and given text indexes;
/// nothing else ever changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    pub dimension: usize,
    pub metric: Metric,
    pub id_type: IdType,
    pub attributes: BTreeMap<String, AttributeSchema>,
}

/// The type and options of one attribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeSchema {
    pub attribute_type: AttributeType,
    /// Whether filters may name the attribute. Only an unfilterable attribute can hold long strings.
    pub filterable: bool,
    /// Whether the rows are also stored by this attribute. It cannot be unset.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_partition_key: bool,
    #[serde(default, skip_serializing_if = "TextOptions::is_empty")]
    pub text: TextOptions,
}

/// The parts of a schema that a request declares. The rest is kept, or inferred from the rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaUpdate {
    pub metric: Option<Metric>,
    pub dimension: Option<usize>,
    pub id_type: Option<IdType>,
    pub attributes: BTreeMap<String, AttributeSchema>,
    /// Each with the name of its attribute. They are only checked, and never stored.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disabled_options: Vec<(String, DisabledOption)>,
}

impl<T: Into<AttributeType>> From<T> for AttributeSchema {
    fn from(attribute_type: T) -> Self {
        Self {
            attribute_type: attribute_type.into(),
            filterable: true,
            is_partition_key: false,
            text: TextOptions::default(),
        }
    }
}

impl From<Schema> for SchemaUpdate {
    fn from(schema: Schema) -> Self {
        let Schema { dimension, metric, id_type, attributes } = schema;
        Self {
            metric: Some(metric),
            dimension: Some(dimension),
            id_type: Some(id_type),
            attributes,
            ..Self::default()
        }
    }
}

impl Schema {
    /// Returns the attributes that no filter can name, now or later.
    pub fn list_unfilterable_names(&self) -> BTreeSet<String> {
        self.attributes
            .iter()
            .filter(|(_, attribute)| !attribute.filterable)
            .map(|(name, _)| name.clone())
            .collect()
    }

    /// Returns the type of the values in the column of the attribute `name`, for the request field `field`, which
    /// needs an array if `is_array`, and otherwise a scalar.
    pub fn get_column_type(
        &self,
        field: &str,
        name: &str,
        is_array: bool,
    ) -> Result<ScalarType, InvalidInput> {
        ensure_input!(
            ![ID_FIELD, VECTOR_FIELD].contains(&name),
            "{field} takes attributes, and {name:?} is none"
        );
        let context = format!("{field}: attribute {:?}", super::abbreviate_text(name));
        let Some(AttributeSchema { attribute_type, filterable, .. }) = self.attributes.get(name) else {
            return Err(InvalidInput::new(format!("{context} not found in the schema")));
        };
        ensure_input!(*filterable, "{context} is declared with filterable: false");
        ensure_input!(
            attribute_type.is_array == is_array,
            "{context} has the type {attribute_type}; ForEachUnique in group_by takes an array, and all else a scalar"
        );
        Ok(attribute_type.scalar)
    }

    /// A schema without attributes.
    pub fn new(dimension: usize, metric: Metric, id_type: IdType) -> Self {
        Self { dimension, metric, id_type, attributes: BTreeMap::new() }
    }

    /// Returns the union of two schemas, or the first conflict between them.
    pub fn merge(&self, other: &Self) -> Result<Self, InvalidInput> {
        let mut merged = self.clone();
        merged.apply_update(&other.clone().into())?;
        for (name, attribute) in &mut merged.attributes {
            // Unlike a declaration, `other` describes rows, which lack the indexes that it does not enable.
            if let Some(other) = other.attributes.get(name) {
                let text = &mut attribute.text;
                text.backfilled.insert_all(text.get_indexes().subtract(other.text.get_indexes()));
            }
        }
        Ok(merged)
    }

    /// Checks that distances from `vector` are defined and cannot overflow.
    pub fn check_query_vector(&self, vector: &[f32]) -> Result<(), InvalidInput> {
        self.check_vector(vector).map_err(|error| error.with_context("query"))
    }

    pub(super) fn check_vector(&self, vector: &[f32]) -> Result<(), InvalidInput> {
        self.check_same_dimension(vector.len())?;
        let squared_norm = compute_squared_norm(vector);
        let is_too_small = self.metric == Metric::Cosine && squared_norm < MIN_COSINE_VECTOR_NORM.powi(2);
        if squared_norm <= MAX_VECTOR_NORM.powi(2) && !is_too_small {
            return Ok(());
        }
        let norm = vector.iter().map(|&component| f64::from(component).powi(2)).sum::<f64>().sqrt();
        Err(InvalidInput::new(match vector.iter().position(|component| !component.is_finite()) {
            Some(index) if vector[index].is_nan() => format!("vector component {index} is NaN"),
            Some(index) => format!("vector component {index} is infinite"),
            None if norm == 0.0 => "a zero vector has no cosine distance".to_owned(),
            None if is_too_small => {
                format!(
                    "vector norm {norm:.3e} is below the cosine distance minimum of {MIN_COSINE_VECTOR_NORM:e}"
                )
            }
            None => format!("vector norm {norm:.3e} exceeds the maximum of {MAX_VECTOR_NORM:e}"),
        }))
    }

    fn check_same_dimension(&self, actual: usize) -> Result<(), InvalidInput> {
        let expected = self.dimension;
        ensure_input!(
            actual == expected,
            "vector has dimension {actual}, but the namespace has dimension {expected}"
        );
        Ok(())
    }

    pub(super) fn apply_update(&mut self, update: &SchemaUpdate) -> Result<(), InvalidInput> {
        check_dimension(self.dimension)?;
        self.check_same_dimension(update.dimension.unwrap_or(self.dimension))?;
        let metric = update.metric.unwrap_or(self.metric);
        ensure_input!(
            metric == self.metric,
            "distance_metric is {}, but the namespace uses {}",
            format_metric(metric),
            format_metric(self.metric)
        );
        let id_type = update.id_type.unwrap_or(self.id_type);
        ensure_input!(
            id_type == self.id_type,
            "id has type {id_type}, but the namespace has {} ids",
            self.id_type
        );
        update.check_disabled_options(self)?;
        update.attributes.iter().try_for_each(|(name, &declared)| self.declare_attribute(name, declared))?;
        self.check_partition_key()
    }

    /// Adds an attribute, or checks it against the existing one. An unfilterable attribute stays unfilterable,
    /// because rows written since may exceed the limit on filterable strings.
    pub fn declare_attribute(
        &mut self,
        name: &str,
        mut declared: AttributeSchema,
    ) -> Result<(), InvalidInput> {
        ensure_input!(
            declared.text.is_empty() || declared.attribute_type.scalar == ScalarType::Text,
            "attribute {:?} has type {}, but full_text_search, glob and regex need string or []string",
            abbreviate_text(name),
            declared.attribute_type
        );
        if let Some(existing) = self.attributes.get_mut(name) {
            ensure_input!(
                existing.attribute_type == declared.attribute_type,
                "attribute {name:?} has type {} and cannot change to {}",
                existing.attribute_type,
                declared.attribute_type
            );
            existing.is_partition_key |= declared.is_partition_key;
            existing.filterable &= declared.filterable;
            return (existing.text.enable_options(declared.text))
                .map_err(|error| error.with_context(format_args!("attribute {name:?}")));
        }
        ensure_input!(
            (1..=MAX_ATTRIBUTE_NAME_BYTES).contains(&name.len()),
            "attribute name {:?} must have 1 to {MAX_ATTRIBUTE_NAME_BYTES} bytes, got {}",
            abbreviate_text(name),
            name.len()
        );
        ensure_input!(
            !name.starts_with('$') && name != ID_FIELD && name != VECTOR_FIELD,
            "attribute name {name:?} is reserved"
        );
        ensure_input!(
            self.attributes.len() < MAX_ATTRIBUTE_COUNT,
            "attribute {name:?} exceeds the limit of {MAX_ATTRIBUTE_COUNT} attributes per namespace"
        );
        declared.filterable &= !std::mem::take(&mut declared.text.has_default_filterable);
        declared.text.has_default_revision = false;
        self.attributes.insert(name.to_owned(), declared);
        Ok(())
    }
}

/// Sums in independent lanes so that the loop vectorizes. NaN and infinity propagate to the result.
fn compute_squared_norm(vector: &[f32]) -> f32 {
    let (chunks, remainder) = vector.as_chunks::<16>();
    let mut sums = [0.0f32; 16];
    for chunk in chunks {
        for (sum, component) in sums.iter_mut().zip(chunk) {
            *sum += component * component;
        }
    }
    sums.iter().sum::<f32>() + remainder.iter().map(|component| component * component).sum::<f32>()
}

/// The name of a metric in the HTTP API and on the command line.
pub fn format_metric(metric: Metric) -> &'static str {
    match metric {
        Metric::Cosine => "cosine_distance",
        Metric::EuclideanSquared => "euclidean_squared",
    }
}

/// The inverse of [`format_metric`].
pub fn parse_metric(name: &str) -> Result<Metric, InvalidInput> {
    [Metric::Cosine, Metric::EuclideanSquared]
        .into_iter()
        .find(|&metric| format_metric(metric) == name)
        .ok_or_else(|| {
            let name = abbreviate_text(name);
            InvalidInput::new(format!(
                "distance_metric must be cosine_distance or euclidean_squared, got {name:?}"
            ))
        })
}
