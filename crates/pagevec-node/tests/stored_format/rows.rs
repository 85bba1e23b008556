//! The writes that the fixture holds. Each row is a function of its number and revision, and must not change.

use std::ops::Range;

use pagevec_index::{
    AttributeSchema, AttributeType, Attributes, IdType, Metric, RowBatch, RowId, ScalarType, Schema, Uuid,
    Value, WriteRequest,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// One namespace of the fixture.
pub struct Fixture {
    pub name: &'static str,
    pub metric: Metric,
    pub code_bits: u8,
    pub max_run_row_count: u64,
    pub id_type: IdType,
    pub dimension: usize,
    pub row_count: u64,
}

/// The first has one run that is large enough for several segments and for copies. The others have a divided region.
pub const FIXTURES: [Fixture; 3] = [
    Fixture {
        name: "integers",
        metric: Metric::EuclideanSquared,
        code_bits: 2,
        max_run_row_count: 1000,
        id_type: IdType::Integer,
        dimension: 16,
        row_count: 800,
    },
    Fixture {
        name: "strings",
        metric: Metric::Cosine,
        code_bits: 1,
        max_run_row_count: 128,
        id_type: IdType::Text,
        dimension: 12,
        row_count: 240,
    },
    Fixture {
        name: "uuids",
        metric: Metric::Cosine,
        code_bits: 2,
        max_run_row_count: 128,
        id_type: IdType::Uuid,
        dimension: 5,
        row_count: 240,
    },
];

/// Only from format 3 on. Its ids are long enough for digests and key pages.
pub const LONG_IDS: Fixture = Fixture { name: "long-ids", code_bits: 2, dimension: 32, ..FIXTURES[1] };

/// Upserts every `step`-th row number of `upserts`, and deletes the row numbers `deletes`.
pub struct Write {
    pub revision: u64,
    pub upserts: Range<u64>,
    pub step: usize,
    pub deletes: Range<u64>,
}

/// They overwrite and delete rows of runs and of earlier log entries.
pub const LOGGED_WRITES: [Write; 4] = [
    Write { revision: 3, upserts: 235..250, step: 1, deletes: 60..63 },
    Write { revision: 4, upserts: 0..0, step: 1, deletes: 238..242 },
    Write { revision: 5, upserts: 30..32, step: 1, deletes: 0..0 },
    Write { revision: 7, upserts: 700..708, step: 1, deletes: 0..0 },
];
/// The only part of an import that has not been committed.
pub const STAGED_WRITE: Write = Write { revision: 6, upserts: 245..255, step: 1, deletes: 0..0 };

/// A row that has every attribute, with a string array that makes its column a page of its own.
pub const LARGE_ROW_NUMBER: u64 = 101;
pub const UNFILTERABLE_NAME: &str = "body";
/// Later rows have no attributes, which keeps the fixture small.
const LAST_ROW_WITH_ATTRIBUTES: u64 = 260;
/// Later rows are near-duplicates, whose blocks store corrections of their centroids.
const LAST_DISTINCT_ROW: u64 = 650;

const SCALAR_TYPES: [(&str, ScalarType); 7] = [
    ("b", ScalarType::Bool),
    ("i", ScalarType::Int),
    ("n", ScalarType::Uint),
    ("f", ScalarType::Float),
    ("s", ScalarType::Text),
    ("u", ScalarType::Uuid),
    ("d", ScalarType::Datetime),
];

fn hash_numbers(numbers: &[u64]) -> u64 {
    numbers.iter().fold(0, |seed, number| xxh3_64_with_seed(&number.to_le_bytes(), seed))
}

/// The values differ in their spread, so that the columns have every integer width and both dictionaries.
fn create_scalar(scalar_type: ScalarType, hash: u64) -> Value {
    match scalar_type {
        ScalarType::Bool => Value::Bool(hash.is_multiple_of(2)),
        ScalarType::Int => Value::Int((hash % 2001) as i64 - 1000),
        ScalarType::Uint => Value::Uint(hash),
        ScalarType::Float => Value::Float((hash % 41) as f64 / 8.0 - 2.5),
        ScalarType::Text => Value::Text(format!("é{}", hash % 120)),
        ScalarType::Uuid => Value::Uuid(Uuid::from_u64_pair(hash % 7, 1)),
        ScalarType::Datetime => Value::Datetime(1_700_000_000_000 + (hash % 1_000_000) as i64 * 1000),
    }
}

fn create_attributes(number: u64, revision: u64) -> Attributes {
    let mut attributes = Attributes::default();
    if number > LAST_ROW_WITH_ATTRIBUTES {
        return attributes;
    }
    let is_large = number == LARGE_ROW_NUMBER;
    for (type_index, (name, scalar_type)) in (0..).zip(SCALAR_TYPES) {
        let draw = |index| hash_numbers(&[number, revision, type_index, index]);
        if is_large || draw(0).is_multiple_of(2) {
            attributes.insert(name, create_scalar(scalar_type, draw(1)));
        }
        if is_large || draw(2).is_multiple_of(8) {
            let length = if is_large { 2 } else { draw(3) % 4 };
            let elements = (0..length).map(|index| create_scalar(scalar_type, draw(4 + index)));
            attributes.insert(format!("{name}s"), Value::Array(elements.collect()));
        }
    }
    if is_large {
        let elements = (0..6).map(|index| Value::Text(format!("{index:03000}")));
        attributes.insert("ss", Value::Array(elements.collect()));
        attributes.insert(UNFILTERABLE_NAME, Value::Text("x".repeat(4100)));
    }
    attributes
}

impl Fixture {
    /// The second write leaves stored bitmaps, and the third pending positions.
    pub fn list_indexed_writes(&self) -> [Write; 3] {
        [
            Write { revision: 0, upserts: 0..self.row_count, step: 1, deletes: 0..0 },
            Write { revision: 1, upserts: 20..24, step: 1, deletes: 30..44 },
            Write { revision: 2, upserts: 0..0, step: 1, deletes: 50..52 },
        ]
    }

    pub fn create_schema(&self) -> Schema {
        let mut schema = Schema::new(self.dimension, self.metric, self.id_type);
        for (name, scalar) in SCALAR_TYPES {
            schema.attributes.insert(name.to_owned(), scalar.into());
            schema.attributes.insert(format!("{name}s"), AttributeType { scalar, is_array: true }.into());
        }
        let unfilterable = AttributeSchema { filterable: false, ..ScalarType::Text.into() };
        schema.attributes.insert(UNFILTERABLE_NAME.to_owned(), unfilterable);
        schema
    }

    pub fn create_id(&self, number: u64) -> RowId {
        match self.id_type {
            IdType::Integer => RowId::Integer(number * 1_000_003),
            IdType::Uuid => RowId::Uuid(Uuid::from_u64_pair(hash_numbers(&[number]), number)),
            IdType::Text if self.name == LONG_IDS.name => {
                RowId::Text(format!("{:016x}", hash_numbers(&[number])).repeat(5))
            }
            IdType::Text => RowId::Text(format!("row-{number}")),
        }
    }

    /// Euclidean vectors are far from zero, so that their runs and segments store an origin.
    pub fn create_vector(&self, number: u64, revision: u64) -> Vec<f32> {
        let center = if self.metric == Metric::Cosine { 0.0 } else { 4.0 };
        let (center, spread) =
            if number > LAST_DISTINCT_ROW { (center + 1.5, 1.0 / 64.0) } else { (center, 1.0) };
        let draw = |axis| (hash_numbers(&[number, revision, axis]) % 2048) as f32 / 1024.0 - 1.0;
        (0..self.dimension as u64).map(|axis| center + spread * draw(axis)).collect()
    }

    pub fn create_rows(&self, write: &Write) -> RowBatch {
        let mut rows = RowBatch::new(self.dimension);
        for number in write.upserts.clone().step_by(write.step) {
            let vector = self.create_vector(number, write.revision);
            rows.push(self.create_id(number), &vector, create_attributes(number, write.revision));
        }
        rows
    }

    pub fn create_request(&self, write: &Write) -> WriteRequest {
        WriteRequest {
            upserts: self.create_rows(write),
            deletes: write.deletes.clone().map(|number| self.create_id(number)).collect(),
            schema: self.create_schema().into(),
            ..WriteRequest::default()
        }
    }
}
