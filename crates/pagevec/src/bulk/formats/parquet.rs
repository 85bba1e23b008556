//! Parquet files, read by their Parquet types, so that it does not matter which library wrote them.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use arrow_array::RecordBatch;
use arrow_array::cast::AsArray;
use arrow_schema::{DataType, Field, TimeUnit};
use pagevec_index::{Attributes, IdType, ScalarType, SchemaUpdate, Value};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_schema};
use parquet::basic::Type as PhysicalType;
use parquet::file::metadata::{FileMetaData, ParquetMetaData};
use serde::Deserialize;

use super::arrow_values::{ValueReader, check_id_precision, check_vector_type, read_vector};
use super::read_ahead::ReadAheadSource;
use super::{Chunk, ChunkTask, ChunkTasks, ColumnNames, ColumnRole, FileHeader, ReadOptions, RowLocations};
use crate::bulk::input::InputFile;
use crate::bulk::manifest::{ExportFileName, FileManifest, find_metadata};
use crate::bulk::protocol::{PARQUET_SCHEMA_KEY, WireSchema};

/// The column in which pandas stores an index that has no name.
const PANDAS_INDEX_COLUMN: &str = "__index_level_0__";

/// Where a column's values come from.
enum ValueSource {
    Stored(ValueReader),
    /// pandas stores an index of evenly spaced integers in its metadata only.
    Range {
        start: i64,
        step: i64,
    },
}

/// How the columns of one file map to rows.
struct TableLayout {
    column_names: ColumnNames,
    vector_column: String,
    id: Option<(String, ValueSource)>,
    attributes: Vec<(String, ValueSource)>,
    schema: SchemaUpdate,
}

pub fn open_parquet(
    file: InputFile,
    options: &ReadOptions,
    chunk_bytes: usize,
) -> anyhow::Result<(FileHeader, ChunkTasks)> {
    let source = ReadAheadSource::new(file.clone());
    let footer = read_footer(&source)?;
    let metadata = footer.metadata().file_metadata();
    check_duration_columns(metadata, options)?;
    let layout = TableLayout::new(footer.schema(), metadata, options)?;
    let manifest = FileManifest::from_metadata(metadata);
    let export_file_name = match &manifest {
        Some(manifest) => manifest.file_name.clone(),
        None => find_metadata(metadata, PARQUET_SCHEMA_KEY).and(ExportFileName::parse_path(&file.name)),
    };
    let is_exported = manifest.is_some() || export_file_name.is_some();
    let header =
        FileHeader { column_names: Some(layout.column_names.clone()), is_exported, export_file_name };
    let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(source, footer);
    let tasks = create_tasks(builder, Arc::new(layout), file.size, chunk_bytes)?;
    // As the first chunk, the verification overlaps with decoding, and its error precedes those of the rows.
    let verification = manifest.map(|manifest| {
        Ok(Box::new(move || manifest.verify_checksum(&file).map(|()| Chunk::default())) as ChunkTask)
    });
    Ok((header, Box::new(verification.into_iter().chain(tasks))))
}

pub fn read_manifest(file: &InputFile) -> anyhow::Result<Option<FileManifest>> {
    let footer = read_footer(&ReadAheadSource::new(file.clone()))?;
    Ok(FileManifest::from_metadata(footer.metadata().file_metadata()))
}

/// Requests INT96 timestamps in milliseconds. The default, nanoseconds, wraps outside the years 1678 to 2261.
fn read_footer(source: &ReadAheadSource) -> anyhow::Result<ArrowReaderMetadata> {
    let footer = ArrowReaderMetadata::load(source, ArrowReaderOptions::new().with_skip_arrow_metadata(true))
        .context("the file is truncated or is not Parquet")?;
    let (leaves, mut fields) = (footer.parquet_schema(), footer.schema().fields().to_vec());
    for (leaf_index, leaf) in leaves.columns().iter().enumerate() {
        if leaf.physical_type() == PhysicalType::INT96 {
            let name = leaves.get_column_root(leaf_index).name();
            for field in fields.iter_mut().filter(|field| field.name() == name) {
                *field = convert_to_milliseconds(field);
            }
        }
    }
    let options = ArrowReaderOptions::new().with_schema(Arc::new(arrow_schema::Schema::new(fields)));
    Ok(ArrowReaderMetadata::try_new(footer.metadata().clone(), options)?)
}

/// Covers the nesting that [`ValueReader`] supports.
fn convert_to_milliseconds(field: &Field) -> Arc<Field> {
    Arc::new(field.clone().with_data_type(match field.data_type() {
        DataType::Timestamp(..) => DataType::Timestamp(TimeUnit::Millisecond, None),
        DataType::List(element) => DataType::List(convert_to_milliseconds(element)),
        other => other.clone(),
    }))
}

/// Parquet stores a duration as a plain integer. Only the Arrow metadata has its unit, which differs between writers.
fn check_duration_columns(metadata: &FileMetaData, options: &ReadOptions) -> anyhow::Result<()> {
    // A tool that rewrites a file can copy Arrow metadata that no longer describes it.
    let Ok(table) = parquet_to_arrow_schema(metadata.schema_descr(), metadata.key_value_metadata()) else {
        return Ok(());
    };
    for field in
        table.fields().iter().filter(|field| options.classify_column(field.name()) != ColumnRole::Excluded)
    {
        if let Some(unit) = find_duration_unit(field.data_type()) {
            bail!(
                "column {:?}: type {} is not supported; store it as a number, or leave the column out with \
                 --exclude-column",
                field.name(),
                DataType::Duration(unit)
            );
        }
    }
    Ok(())
}

fn find_duration_unit(data_type: &DataType) -> Option<TimeUnit> {
    match data_type {
        DataType::Duration(unit) => Some(*unit),
        DataType::Dictionary(_, value_type) => find_duration_unit(value_type),
        DataType::List(element) | DataType::LargeList(element) | DataType::FixedSizeList(element, _) => {
            find_duration_unit(element.data_type())
        }
        _ => None,
    }
}

fn create_tasks(
    builder: ParquetRecordBatchReaderBuilder<ReadAheadSource>,
    layout: Arc<TableLayout>,
    file_bytes: u64,
    chunk_bytes: usize,
) -> anyhow::Result<ChunkTasks> {
    let metadata = builder.metadata().clone();
    let row_count = u64::try_from(metadata.file_metadata().num_rows())?;
    if row_count == 0 {
        ensure!(
            metadata.row_groups().iter().all(|group| group.num_rows() == 0),
            "the file has rows, but its footer states 0"
        );
        let task: ChunkTask = Box::new(move || Ok(layout.create_chunk(0)));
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

#[derive(Deserialize)]
struct PandasRangeIndex {
    name: Option<String>,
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
        let mut column_names: ColumnNames = table.fields().iter().map(|field| field.name().clone()).collect();
        // Every data frame has a range without a name, so that is a column only if --id-column asks for it.
        let requested_name = options.id_column.clone().filter(|name| name == PANDAS_INDEX_COLUMN);
        let range_index = find_pandas_range_index(metadata)
            .and_then(|PandasRangeIndex { name, start, step, .. }| {
                Some((name.or(requested_name)?, ValueSource::Range { start, step }))
            })
            .filter(|(name, _)| column_names.insert(name.clone()));
        options.check_columns(column_names.iter().map(String::as_str))?;
        let exported = match find_metadata(metadata, PARQUET_SCHEMA_KEY) {
            Some(json) => serde_json::from_str::<WireSchema>(json)?.parse_update()?,
            None => SchemaUpdate::default(),
        };
        let mut layout = Self {
            column_names,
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
                ColumnRole::Vector => check_vector_type(field.data_type()).with_context(describe_column)?,
                _ => match ValueReader::new(field).with_context(describe_column)? {
                    Some(reader) => layout.add_column(name, role, ValueSource::Stored(reader), &exported),
                    None => ensure!(role != ColumnRole::Id, "column {name:?}: every id is null"),
                },
            }
        }
        if let Some((name, source)) = range_index {
            layout.add_column(&name, options.classify_column(&name), source, &exported);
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

    fn create_chunk(&self, first_row: u64) -> Chunk {
        Chunk {
            has_ids: self.id.is_some(),
            locations: RowLocations::Rows { first_row },
            column_names: self.column_names.clone(),
            schema: self.schema.clone(),
            ..Chunk::default()
        }
    }

    fn convert_batch(&self, batch: &RecordBatch, first_row: u64) -> anyhow::Result<Chunk> {
        let mut chunk = self.create_chunk(first_row);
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
        let id_column = self.id.as_ref().and_then(|(name, _)| batch.column_by_name(name));
        let mut append_row = |row: usize| -> anyhow::Result<()> {
            let id = match &mut ids {
                Some(ids) => ids[row].take().context("the id is null")?,
                None => Value::Uint(0),
            };
            id_column.map_or(Ok(()), |column| check_id_precision(column.data_type(), &id))?;
            read_vector(vectors, row, &mut vector)?;
            let values = self.attributes.iter().zip(&mut columns);
            let attributes: Attributes =
                values.filter_map(|((name, _), values)| Some((name, values[row].take()?))).collect();
            Ok(chunk.rows.try_push(id.try_into()?, &vector, attributes)?)
        };
        (0..batch.num_rows())
            .try_for_each(|row| append_row(row).with_context(|| chunk.locations.describe_row(row)))?;
        Ok(chunk)
    }
}
