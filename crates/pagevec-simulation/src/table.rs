//! Rows as the model sees them, and their conversion to requests.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagevec_index::{
    AttributeSchema, AttributeType, Attributes, Filter, IdType, Metric, Operator, RowBatch, RowId,
    ScalarType, SchemaUpdate, Value,
};

use crate::labels::{create_label, create_label_filter, declare_label};

/// The live rows of one version, by id.
pub type Table = BTreeMap<u64, Row>;

/// The part of a schema that differs between the incarnations of a namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// Length of each vector.
    pub dimension: usize,
    /// The distance.
    pub metric: Metric,
}

impl Shape {
    pub(crate) fn declare_schema(self, is_partition_key: bool) -> SchemaUpdate {
        let (metric, dimension) = (Some(self.metric), Some(self.dimension));
        let attribute_type = AttributeType { scalar: ScalarType::Int, is_array: false };
        let mut attributes = BTreeMap::from([(
            "group".to_owned(),
            AttributeSchema { is_partition_key, ..attribute_type.into() },
        )]);
        attributes.extend(declare_label());
        SchemaUpdate {
            metric,
            dimension,
            id_type: Some(IdType::Integer),
            attributes,
            ..SchemaUpdate::default()
        }
    }

    /// Computes the distance without the product's kernels. Coordinates are small integers, so a squared
    /// Euclidean distance is exact.
    pub(crate) fn compute_distance(self, left: &[f32], right: &[f32]) -> f64 {
        let dot = |left: &[f32], right: &[f32]| -> f64 {
            left.iter().zip(right).map(|(left, right)| f64::from(left * right)).sum()
        };
        match self.metric {
            Metric::Cosine => 1.0 - dot(left, right) / (dot(left, left) * dot(right, right)).sqrt(),
            Metric::EuclideanSquared => dot(left, left) + dot(right, right) - 2.0 * dot(left, right),
        }
    }
}

/// The content of a row.
#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    /// Small nonzero integers.
    pub vector: Arc<[f32]>,
    /// The attribute that filters compare.
    pub group: u64,
    /// Unique in a simulation, so that a stale copy never equals the current row.
    pub serial: u64,
}

impl Row {
    pub(crate) fn create_attributes(&self) -> Attributes {
        let mut attributes = Attributes::default();
        attributes.insert("group", Value::Int(self.group as i64));
        attributes.insert("serial", Value::Int(self.serial as i64));
        if let Some((name, label)) = create_label(self.group) {
            attributes.insert(name, label);
        }
        attributes
    }

    pub(crate) fn is_in_group(&self, group: Option<u64>) -> bool {
        group.is_none_or(|group| group == self.group)
    }
}

pub fn create_group_filter(group: Option<u64>) -> Option<Filter> {
    group.map(|group| {
        create_label_filter(group)
            .unwrap_or_else(|| Filter::compare("group", Operator::Eq, Value::Int(group as i64)))
    })
}

pub fn create_batch(shape: Shape, rows: &Table) -> RowBatch {
    let mut batch = RowBatch::new(shape.dimension);
    rows.iter().for_each(|(id, row)| batch.push(RowId::Integer(*id), &row.vector, row.create_attributes()));
    batch
}

pub fn get_integer_id(id: &RowId) -> u64 {
    match id {
        RowId::Integer(id) => *id,
        other => panic!("id {other:?} was never written"),
    }
}

/// Panics unless the row is live in `table` with exactly this content, and returns its id.
pub fn check_row(table: &Table, id: &RowId, vector: Option<&[f32]>, attributes: Option<&Attributes>) -> u64 {
    let id = get_integer_id(id);
    let row = table.get(&id).unwrap_or_else(|| panic!("row {id} was returned, but is not live"));
    assert_eq!(attributes, Some(&row.create_attributes()), "row {id} has stale attributes");
    assert_eq!(vector, Some(&*row.vector), "row {id} has a stale vector");
    id
}
