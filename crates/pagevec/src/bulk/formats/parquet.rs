//! Parquet files, read by their Parquet types, so that it does not matter which library wrote them.

use std::sync::Arc;

use anyhow::{Context, ensure};
use arrow_array::RecordBatch;
use arrow_array::cast::AsArray;
use pagevec_index::{Attributes, IdType, RowId, ScalarType, SchemaUpdate, Value};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use parquet::file::metadata::{FileMetaData, ParquetMetaData};
use serde::Deserialize;

use super::arrow_values::{ValueReader, check_vector_type, read_vector};
use super::read_ahead::ReadAheadSource;
use super::{Chunk, ChunkTask, ChunkTasks, ColumnRole, ReadOptions, RowLocations};
use crate::bulk::input::InputFile;
use crate::bulk::protocol::{PARQUET_SCHEMA_KEY, WireSchema};

/// The prefix of the columns in which pandas stores an index that has no name.
const PANDAS_INDEX_PREFIX: &str = "__index_level_";

/// Where a column's values come from.
enum ValueSource {
    Stored(ValueReader),
    /// pandas stores a named index of evenly spaced integers in its metadata only.
    Range {
        start: i64,
        step: i64,
    },
}

/// How the columns of one file map to rows.
struct TableLayout {
    vector_column: String,
    id: Option<(String, ValueSource)>,
    attributes: Vec<(String, ValueSource)>,
    schema: SchemaUpdate,
}

pub fn open_parquet(
    file: InputFile,
    options: &ReadOptions,
    chunk_bytes: usize,
) -> anyhow::Result<ChunkTasks> {
    let file_bytes = file.size;
    let reader_options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    let builder =
        ParquetRecordBatchReaderBuilder::try_new_with_options(ReadAheadSource::new(file), reader_options)
            .context("the file is truncated or is not Parquet")?;
    let metadata = builder.metadata().clone();
    let row_count = u64::try_from(metadata.file_metadata().num_rows())?;
    let layout = Arc::new(TableLayout::new(builder.schema(), metadata.file_metadata(), options)?);
    if row_count == 0 {
        let task: ChunkTask =
            Box::new(move || Ok(Chunk { schema: layout.schema.clone(), ..Chunk::default() }));
        return Ok(Box::new(std::iter::once(Ok(task))));
    }
    let fields = builder.schema().fields().iter().enumerate();
    let used_indexes = fields.filter(|(_, field)| layout.uses_column(field.name())).map(|(index, _)| index);
    let projection = ProjectionMask::roots(builder.parquet_schema(), used_indexes);
    let batch_row_count = (chunk_bytes / estimate_row_bytes(&metadata, &projection)).max(1);
    let mut reader = builder.with_projection(projection).with_batch_size(batch_row_count).build()?;
    let mut next_row = 0;
    Ok(Box::new(std::iter::from_fn(move || {
        let first_row = next_row;
        let batch = match reader.next() {
            Some(Ok(batch)) => batch,
            Some(Err(error)) => {
                return Some(Err(error).context(format!("cannot decode the rows from row {first_row} on")));
            }
            None if first_row == row_count => return None,
            None => {
                return Some(Err(anyhow::anyhow!(
                    "the file has {first_row} rows, but its footer states {row_count}"
                )));
            }
        };
        next_row += batch.num_rows() as u64;
        let (layout, input_bytes) = (layout.clone(), file_bytes * batch.num_rows() as u64 / row_count);
        Some(Ok(Box::new(move || Ok(Chunk { input_bytes, ..layout.convert_batch(&batch, first_row)? }))
            as ChunkTask))
    })))
}

/// The decoded size of a row in the row group with the largest rows.
fn estimate_row_bytes(metadata: &ParquetMetaData, projection: &ProjectionMask) -> usize {
    let sizes = metadata.row_groups().iter().map(|group| {
        let columns =
            group.columns().iter().enumerate().filter(|(index, _)| projection.leaf_included(*index));
        let sizes = columns.map(|(_, column)| {
            let value_bytes =
                column.unencoded_byte_array_data_bytes().unwrap_or(0).max(column.uncompressed_size());
            let bytes = value_bytes.max(column.num_values().saturating_mul(4)) / group.num_rows().max(1);
            bytes as usize + size_of::<(String, Value)>()
        });
        sizes.fold(0, usize::saturating_add)
    });
    sizes.max().unwrap_or(0).max(1)
}

fn find_metadata<'a>(metadata: &'a FileMetaData, key: &str) -> Option<&'a str> {
    metadata.key_value_metadata()?.iter().find(|entry| entry.key == key)?.value.as_deref()
}

#[derive(Deserialize)]
struct PandasRangeIndex {
    name: String,
    start: i64,
    stop: i64,
    step: i64,
}

/// A tool that filters rows may copy the metadata unchanged, so the index counts only if its length is right.
fn find_pandas_range_index(metadata: &FileMetaData) -> Option<PandasRangeIndex> {
    let pandas: serde_json::Value = serde_json::from_str(find_metadata(metadata, "pandas")?).ok()?;
    let index = PandasRangeIndex::deserialize(&pandas["index_columns"][0]).ok()?;
    let end = index.step.checked_mul(metadata.num_rows())?.checked_add(index.start)?;
    (end.abs_diff(index.stop) < index.step.unsigned_abs()).then_some(index)
}

impl TableLayout {
    fn new(
        table: &arrow_schema::Schema,
        metadata: &FileMetaData,
        options: &ReadOptions,
    ) -> anyhow::Result<Self> {
        let range_index =
            find_pandas_range_index(metadata).filter(|index| table.index_of(&index.name).is_err());
        let names = table
            .fields()
            .iter()
            .map(|field| field.name())
            .chain(range_index.iter().map(|index| &index.name));
        options.check_columns(names.map(String::as_str))?;
        let exported = match find_metadata(metadata, PARQUET_SCHEMA_KEY) {
            Some(json) => serde_json::from_str::<WireSchema>(json)?.parse_update()?,
            None => SchemaUpdate::default(),
        };
        let mut layout = Self {
            vector_column: options.get_vector_column().to_owned(),
            id: None,
            attributes: Vec::new(),
            schema: SchemaUpdate { attributes: Default::default(), id_type: None, ..exported },
        };
        for (index, field) in table.fields().iter().enumerate() {
            let (name, role) = (field.name(), options.classify_column(field.name()));
            ensure!(table.index_of(name)? == index, "duplicate column {name:?}");
            let describe_column = || format!("column {name:?}");
            match role {
                ColumnRole::Excluded => {}
                ColumnRole::Attribute if name.starts_with(PANDAS_INDEX_PREFIX) => {}
                ColumnRole::Vector => check_vector_type(field.data_type()).with_context(describe_column)?,
                _ => match ValueReader::new(field).with_context(describe_column)? {
                    Some(reader) => layout.add_column(name, role, ValueSource::Stored(reader), &exported),
                    None => ensure!(role != ColumnRole::Id, "column {name:?}: every id is null"),
                },
            }
        }
        if let Some(PandasRangeIndex { name, start, step, .. }) = range_index {
            layout.add_column(
                &name,
                options.classify_column(&name),
                ValueSource::Range { start, step },
                &exported,
            );
        }
        Ok(layout)
    }

    fn add_column(&mut self, name: &str, role: ColumnRole, source: ValueSource, exported: &SchemaUpdate) {
        let stored_type = match source {
            ValueSource::Stored(reader) => reader.attribute_type,
            ValueSource::Range { .. } => ScalarType::Int.into(),
        };
        if role == ColumnRole::Id {
            self.schema.id_type = match stored_type.scalar {
                ScalarType::Text if exported.id_type == Some(IdType::Uuid) => exported.id_type,
                ScalarType::Text => Some(IdType::Text),
                ScalarType::Uuid => Some(IdType::Uuid),
                _ => Some(IdType::Integer),
            };
            self.id = Some((name.to_owned(), source));
        } else if role == ColumnRole::Attribute {
            let declared = exported.attributes.get(name).copied().unwrap_or(stored_type.into());
            self.schema.attributes.insert(name.to_owned(), declared);
            self.attributes.push((name.to_owned(), source));
        }
    }

    fn uses_column(&self, name: &str) -> bool {
        name == self.vector_column || self.id.iter().chain(&self.attributes).any(|column| column.0 == name)
    }

    fn convert_batch(&self, batch: &RecordBatch, first_row: u64) -> anyhow::Result<Chunk> {
        let locations = RowLocations::Rows { first_row };
        let mut chunk =
            Chunk { has_ids: self.id.is_some(), locations, schema: self.schema.clone(), ..Chunk::default() };
        let read_column = |(name, source): &(String, ValueSource)| -> anyhow::Result<Vec<Option<Value>>> {
            let rows = 0..batch.num_rows();
            match *source {
                ValueSource::Range { start, step } => Ok(rows
                    .map(|row| Some(Value::Int(start + step * (first_row as i64 + row as i64))))
                    .collect()),
                ValueSource::Stored(reader) => {
                    let column = &batch[name.as_str()];
                    let describe_value =
                        |row| format!("{}: column {name:?}", chunk.locations.describe_row(row));
                    rows.map(|row| reader.read_value(column, row).with_context(|| describe_value(row)))
                        .collect()
                }
            }
        };
        let mut ids = self.id.as_ref().map(read_column).transpose()?;
        let mut columns = self.attributes.iter().map(read_column).collect::<anyhow::Result<Vec<_>>>()?;
        let (vectors, mut vector) = (batch[self.vector_column.as_str()].as_list::<i32>(), Vec::new());
        chunk.rows.vectors.reserve(vectors.values().len());
        let mut append_row = |row: usize| -> anyhow::Result<()> {
            let id = match &mut ids {
                Some(ids) => ids[row].take().context("the id is null")?.try_into()?,
                None => RowId::Integer(0),
            };
            read_vector(vectors, row, &mut vector)?;
            let values = self.attributes.iter().zip(&mut columns);
            let attributes: Attributes =
                values.filter_map(|((name, _), values)| Some((name, values[row].take()?))).collect();
            Ok(chunk.rows.try_push(id, &vector, attributes)?)
        };
        (0..batch.num_rows())
            .try_for_each(|row| append_row(row).with_context(|| chunk.locations.describe_row(row)))?;
        Ok(chunk)
    }
}
