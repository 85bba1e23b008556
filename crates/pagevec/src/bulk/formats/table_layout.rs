//! The mapping from the possibly nested columns of a Parquet file to rows.

use std::ops::Range;

use anyhow::{Context, bail, ensure};
use arrow_array::cast::AsArray;
use arrow_array::{Array, RecordBatch, StructArray};
use arrow_schema::extension::EXTENSION_TYPE_NAME_KEY;
use arrow_schema::{DataType, Field, Fields};
use pagevec_index::{Attributes, IdType, RowId, ScalarType, SchemaUpdate, Value};

use super::arrow_values::{ValueReader, check_id_precision};
use super::arrow_vectors::{check_vector_type, read_vector};
use super::spark::SparkMetadata;
use super::{Chunk, ColumnNames, ColumnRole, ReadOptions, RowLocations, add_attribute, check_single_element};

/// One step from a table towards a nested column.
#[derive(Clone)]
enum Step {
    Field(String),
    OnlyElement,
}

enum ColumnReader {
    Vector,
    Value(ValueReader),
    /// Each entry is an attribute.
    Map {
        keys: ValueReader,
        values: ValueReader,
    },
    /// pandas stores an index of evenly spaced integers in its metadata only.
    Range {
        start: i64,
        step: i64,
    },
}

struct Column {
    path: String,
    steps: Vec<Step>,
    role: ColumnRole,
    reader: ColumnReader,
}

pub struct TableLayout {
    pub column_names: ColumnNames,
    /// The indexes of the Parquet columns that are read.
    pub used_leaves: Vec<usize>,
    /// The first column that cannot be read. A missing vector column is the more likely mistake, and is reported first.
    pub type_error: Option<anyhow::Error>,
    /// The Arrow field that the writer recorded for each Parquet column. May be empty.
    original_fields: Vec<Field>,
    spark: SparkMetadata,
    leaf_count: usize,
    columns: Vec<Column>,
    options: ReadOptions,
    exported: SchemaUpdate,
    schema: SchemaUpdate,
}

/// Returns one field for each Parquet column that stores a value of `field`.
pub fn list_leaf_fields(field: &Field) -> Vec<Field> {
    match field.data_type() {
        DataType::Struct(fields) => fields.iter().flat_map(|field| list_leaf_fields(field)).collect(),
        DataType::List(child)
        | DataType::LargeList(child)
        | DataType::ListView(child)
        | DataType::LargeListView(child)
        | DataType::FixedSizeList(child, _)
        | DataType::Map(child, _) => list_leaf_fields(child),
        DataType::Dictionary(_, values) => list_leaf_fields(&field.clone().with_data_type(*values.clone())),
        _ => vec![field.clone()],
    }
}

impl TableLayout {
    /// `exported` is the schema that `pagevec export` stored in the file.
    pub fn new(
        fields: &Fields,
        original_fields: Vec<Field>,
        spark: SparkMetadata,
        exported: SchemaUpdate,
        options: &ReadOptions,
    ) -> anyhow::Result<Self> {
        let mut layout = Self {
            column_names: ColumnNames::new(),
            used_leaves: Vec::new(),
            type_error: None,
            original_fields,
            spark,
            leaf_count: 0,
            columns: Vec::new(),
            options: options.clone(),
            schema: SchemaUpdate { attributes: Default::default(), id_type: None, ..exported.clone() },
            exported,
        };
        layout.add_fields(fields, "", &[], ColumnRole::Attribute)?;
        Ok(layout)
    }

    fn add_fields(
        &mut self,
        fields: &Fields,
        prefix: &str,
        steps: &[Step],
        role: ColumnRole,
    ) -> anyhow::Result<()> {
        fields.iter().try_for_each(|field| {
            let steps = [steps, &[Step::Field(field.name().clone())]].concat();
            self.add_field(field, format!("{prefix}{}", field.name()), steps, role)
        })
    }

    fn add_field(
        &mut self,
        field: &Field,
        path: String,
        steps: Vec<Step>,
        parent_role: ColumnRole,
    ) -> anyhow::Result<()> {
        ensure!(self.column_names.insert(path.clone()), "duplicate column {path:?}");
        let role = self.options.classify_field(&path, parent_role);
        let has_key_column = self.options.has_key_column_within(&path);
        match (field.data_type(), role) {
            (_, ColumnRole::Id | ColumnRole::Vector) => {}
            (DataType::Struct(fields), _) => {
                return self.add_fields(fields, &format!("{path}."), &steps, role);
            }
            (DataType::List(element), _) if has_key_column => {
                let steps = [&steps[..], &[Step::OnlyElement]].concat();
                return self.add_field(element, format!("{path}.0"), steps, role);
            }
            _ => {}
        }
        let leaves = self.leaf_count..self.leaf_count + list_leaf_fields(field).len();
        self.leaf_count = leaves.end;
        match self.create_reader(field, &path, role, leaves.clone()) {
            Ok(Some(reader)) => {
                self.used_leaves.extend(leaves);
                self.add_column(Column { path, steps, role, reader });
            }
            Ok(None) => {}
            Err(error) => _ = self.type_error.get_or_insert(error.context(format!("column {path:?}"))),
        }
        Ok(())
    }

    /// Returns `None` if the column contributes nothing.
    fn create_reader(
        &self,
        field: &Field,
        path: &str,
        role: ColumnRole,
        leaves: Range<usize>,
    ) -> anyhow::Result<Option<ColumnReader>> {
        // Parquet stores a duration or a period as a plain integer. Only the Arrow field has its unit.
        let originals = self.original_fields.get(leaves).unwrap_or_default();
        let is_period = |leaf: &Field| {
            leaf.metadata().get(EXTENSION_TYPE_NAME_KEY).is_some_and(|name| name == "pandas.period")
        };
        let duration =
            originals.iter().map(Field::data_type).find(|leaf| matches!(leaf, DataType::Duration(_)));
        Ok(match (role, field.data_type()) {
            (ColumnRole::Excluded, _) => None,
            _ if let Some(duration) = duration => {
                bail!(
                    "type {duration} is not supported; store it as a number, or leave the column out with --exclude-column"
                )
            }
            _ if originals.iter().any(is_period) => bail!(
                "a pandas Period is not supported; convert it with to_timestamp(), or leave the column out with \
                 --exclude-column"
            ),
            _ if self.spark.interval_paths.contains(path) => bail!(
                "a Spark interval is not supported; cast it to a number in Spark, or leave the column out with \
                 --exclude-column"
            ),
            (ColumnRole::Vector, data_type) => {
                check_vector_type(data_type).map(|()| Some(ColumnReader::Vector))?
            }
            (ColumnRole::Id, _) => {
                Some(ColumnReader::Value(ValueReader::new(field, &self.spark)?.context("every id is null")?))
            }
            (_, DataType::Map(entries, _)) if let DataType::Struct(entry) = entries.data_type() => {
                let readers =
                    ValueReader::new(&entry[0], &self.spark)?.zip(ValueReader::new(&entry[1], &self.spark)?);
                readers.map(|(keys, values)| ColumnReader::Map { keys, values })
            }
            _ => ValueReader::new(field, &self.spark)?.map(ColumnReader::Value),
        })
    }

    pub fn add_range_index(&mut self, path: String, start: i64, step: i64) {
        let role = self.options.classify_column(&path);
        if role != ColumnRole::Vector
            && self.column_names.insert(path.clone())
            && role != ColumnRole::Excluded
        {
            self.add_column(Column {
                path,
                steps: Vec::new(),
                role,
                reader: ColumnReader::Range { start, step },
            });
        }
    }

    fn add_column(&mut self, column: Column) {
        let stored_type = match column.reader {
            ColumnReader::Vector | ColumnReader::Map { .. } => return self.columns.push(column),
            ColumnReader::Value(reader) => reader.attribute_type,
            ColumnReader::Range { .. } => ScalarType::Int.into(),
        };
        if column.role == ColumnRole::Id {
            self.schema.id_type = match stored_type.scalar {
                ScalarType::Text if self.exported.id_type == Some(IdType::Uuid) => self.exported.id_type,
                ScalarType::Text => Some(IdType::Text),
                ScalarType::Uuid => Some(IdType::Uuid),
                _ => Some(IdType::Integer),
            };
        } else {
            let declared = self.exported.attributes.get(&column.path).copied().unwrap_or(stored_type.into());
            self.schema.attributes.insert(self.options.get_attribute_name(&column.path).to_owned(), declared);
        }
        self.columns.push(column);
    }

    pub fn has_ids(&self) -> bool {
        self.schema.id_type.is_some()
    }

    pub fn has_map(&self) -> bool {
        self.columns.iter().any(|column| matches!(column.reader, ColumnReader::Map { .. }))
    }

    pub fn create_chunk(&self, first_row: u64) -> Chunk {
        Chunk {
            has_ids: self.has_ids(),
            locations: RowLocations::Rows { first_row },
            column_names: self.column_names.clone(),
            schema: self.schema.clone(),
            ..Chunk::default()
        }
    }

    pub fn convert_batch(&self, batch: RecordBatch, first_row: u64) -> anyhow::Result<Chunk> {
        let (mut chunk, table) = (self.create_chunk(first_row), StructArray::from(batch));
        let mut vector = Vec::new();
        for row_index in 0..table.len() {
            let row_number = first_row + row_index as u64;
            let mut row = Row {
                number: row_number,
                id: RowId::Integer(0),
                vector: &mut vector,
                attributes: Attributes::default(),
            };
            for column in &self.columns {
                find_cell(&table, row_index, &column.steps)
                    .and_then(|cell| self.read_cell(column, cell, &mut row, &mut chunk))
                    .map_err(|error| match column.role {
                        ColumnRole::Attribute => error.context(format!("column {:?}", column.path)),
                        _ => error,
                    })
                    .with_context(|| chunk.locations.describe_row(row_index))?;
            }
            let outcome = chunk.rows.try_push(row.id, row.vector, row.attributes);
            outcome.with_context(|| chunk.locations.describe_row(row_index))?;
        }
        Ok(chunk)
    }

    fn read_cell(
        &self,
        column: &Column,
        cell: Option<Cell>,
        row: &mut Row,
        chunk: &mut Chunk,
    ) -> anyhow::Result<()> {
        let value = match (&column.reader, cell) {
            (ColumnReader::Vector, _) => {
                let (array, index) = cell.context("the vector is null")?;
                return read_vector(array, index, row.vector);
            }
            (_, None) => None,
            (ColumnReader::Range { start, step }, _) => Some(Value::Int(start + step * row.number as i64)),
            (ColumnReader::Value(reader), Some((array, index))) => reader.read_value(array, index)?,
            (ColumnReader::Map { keys, values }, Some((array, index))) => {
                let entries = array.as_map().value(index);
                for index in 0..entries.len() {
                    let path = match keys.read_value(entries.column(0), index)?.context("a key is null")? {
                        Value::Text(key) => format!("{}.{key}", column.path),
                        key => format!("{}.{key}", column.path),
                    };
                    if self.options.classify_column(&path) != ColumnRole::Excluded {
                        let name = self.options.get_attribute_name(&path);
                        if let Some(value) = values.read_value(entries.column(1), index)? {
                            add_attribute(&mut row.attributes, name, value)?;
                            let types = &mut chunk.schema.attributes;
                            types.entry(name.to_owned()).or_insert(values.attribute_type.into());
                        } else {
                            chunk.null_fields.push((chunk.rows.len(), name.to_owned()));
                        }
                    }
                    chunk.column_names.insert(path);
                }
                None
            }
        };
        if column.role == ColumnRole::Id {
            let (id, (array, _)) = value.zip(cell).context("the id is null")?;
            check_id_precision(array.data_type(), &id)?;
            row.id = id.try_into()?;
        } else if let Some(value) = value {
            add_attribute(&mut row.attributes, self.options.get_attribute_name(&column.path), value)?;
        }
        Ok(())
    }
}

struct Row<'a> {
    number: u64,
    id: RowId,
    vector: &'a mut Vec<f32>,
    attributes: Attributes,
}

/// An array, and an index in it.
type Cell<'a> = (&'a dyn Array, usize);

/// Returns `None` if the value, or one that contains it, is null.
fn find_cell<'a>(
    mut array: &'a dyn Array,
    mut index: usize,
    steps: &[Step],
) -> anyhow::Result<Option<Cell<'a>>> {
    for step in steps {
        match step {
            Step::Field(name) => array = &array.as_struct()[name.as_str()],
            Step::OnlyElement => {
                let lists = array.as_list::<i32>();
                check_single_element(lists.value_length(index) as usize)?;
                (array, index) = (lists.values(), lists.value_offsets()[index] as usize);
            }
        }
        if array.is_null(index) {
            return Ok(None);
        }
    }
    Ok(Some((array, index)))
}
