//! Rows as Parquet. Each part becomes one row group, so parts are encoded in parallel.

use std::io::Write;
use std::sync::Arc;

use anyhow::Context;
use arrow_array::{
    ArrayRef, BooleanArray, FixedSizeListArray, Float32Array, Float64Array, Int64Array, ListArray,
    StringArray, TimestampMillisecondArray, UInt64Array,
};
use arrow_buffer::{NullBuffer, OffsetBuffer};
use arrow_schema::{Field, SchemaRef};
use pagevec_index::{
    AttributeType, Attributes, ChangeType, ID_FIELD, IdType, RowBatch, ScalarType, Schema, VECTOR_FIELD,
    Value,
};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::{
    ArrowColumnChunk, ArrowRowGroupWriterFactory, ArrowWriterOptions, compute_leaves,
};
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::ColumnPath;

use crate::bulk::manifest::{
    CREATED_BY, EXPORT_ID_KEY, ExportFileName, FileManifest, INDEX_VERSION_KEY, SINCE_VERSION_KEY,
    SNAPSHOT_DIGEST_KEY, compute_snapshot_digest,
};
use crate::bulk::protocol::{ExportResponse, PARQUET_SCHEMA_KEY};

/// Columns are encoded in slices, because the encoder needs several bytes of scratch memory per vector component.
const SLICE_ROW_COUNT: usize = 256;

/// The name and the values of this column are those of Delta Lake's change data feed.
pub const CHANGE_TYPE_COLUMN: &str = "_change_type";

/// What the files of one export record and contain, beside its description.
#[derive(Clone, Debug, Default)]
pub struct FileOptions {
    pub snapshot_name: Option<String>,
    pub omits_vector: bool,
    /// If set, the rows are the changes since this version.
    pub since_version: Option<u64>,
}

/// Encodes row groups for one [`ParquetFile`].
pub struct RowGroupEncoder {
    schema: Schema,
    options: FileOptions,
    table: SchemaRef,
    factory: ArrowRowGroupWriterFactory,
}

/// A Parquet file being written.
pub struct ParquetFile<W: Write>(SerializedFileWriter<W>);

/// Starts a file with the columns `id`, `vector` and one per attribute. Its metadata records what the column
/// types cannot: the metric, the version, which strings are UUIDs, and which attributes are filterable.
pub fn create_parquet_file<W: Write + Send>(
    output: W,
    export: &ExportResponse,
    file_name: Option<&ExportFileName>,
    options: &FileOptions,
) -> anyhow::Result<(ParquetFile<W>, RowGroupEncoder)> {
    let schema = export.schema.parse_schema()?;
    let fields =
        convert_rows(&schema, options, RowBatch::default(), &[])?.into_iter().map(|(name, column)| {
            let is_nullable = schema.attributes.contains_key(name)
                || name == VECTOR_FIELD && options.since_version.is_some();
            Field::new(name, column.data_type().clone(), is_nullable)
        });
    let table = Arc::new(arrow_schema::Schema::new(fields.collect::<Vec<_>>()));
    // Embeddings neither repeat nor compress, and their minimum and maximum help no reader.
    let vector_path = ColumnPath::new([VECTOR_FIELD, "list", "element"].map(String::from).to_vec());
    let mut metadata = vec![
        KeyValue::new(PARQUET_SCHEMA_KEY.to_owned(), serde_json::to_string(&export.schema)?),
        KeyValue::new(INDEX_VERSION_KEY.to_owned(), export.index_version.to_string()),
        KeyValue::new(EXPORT_ID_KEY.to_owned(), export.export_id.to_string()),
    ];
    // Only the resumption of a directory export needs the digest.
    let snapshot_digest = (options.snapshot_name.as_ref().filter(|_| file_name.is_some()))
        .and_then(|name| Some(compute_snapshot_digest(export.digest_key.as_ref()?, name)));
    metadata.extend(snapshot_digest.map(|digest| KeyValue::new(SNAPSHOT_DIGEST_KEY.to_owned(), digest)));
    metadata.extend(
        options.since_version.map(|version| KeyValue::new(SINCE_VERSION_KEY.to_owned(), version.to_string())),
    );
    metadata.extend(FileManifest::create_entries(file_name));
    let properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_column_compression(vector_path.clone(), Compression::UNCOMPRESSED)
        .set_column_dictionary_enabled(vector_path.clone(), false)
        .set_column_statistics_enabled(vector_path, EnabledStatistics::None)
        .set_created_by(CREATED_BY.to_owned())
        .set_key_value_metadata(Some(metadata));
    let writer_options = ArrowWriterOptions::new().with_properties(properties.build());
    let (writer, factory) =
        ArrowWriter::try_new_with_options(output, table.clone(), writer_options)?.into_serialized_writer()?;
    Ok((ParquetFile(writer), RowGroupEncoder { schema, options: options.clone(), table, factory }))
}

impl RowGroupEncoder {
    /// In a file of changes, `change_types` has one entry per row, and either all or none of them are deletes.
    pub fn encode_rows(
        &self,
        rows: RowBatch,
        change_types: &[ChangeType],
    ) -> anyhow::Result<Vec<ArrowColumnChunk>> {
        let columns = convert_rows(&self.schema, &self.options, rows, change_types)?;
        let columns = self.table.fields().iter().zip(columns.into_iter().map(|(_, column)| column));
        // The row group's index matters only to encryption. Every column has exactly one leaf.
        let chunks = self.factory.create_column_writers(0)?.into_iter().zip(columns).map(
            |(mut writer, (field, column))| {
                for first_row in (0..column.len()).step_by(SLICE_ROW_COUNT) {
                    let slice = column.slice(first_row, SLICE_ROW_COUNT.min(column.len() - first_row));
                    compute_leaves(field, &slice)?.iter().try_for_each(|leaf| writer.write(leaf))?;
                }
                Ok(writer.close()?)
            },
        );
        chunks.collect()
    }
}

impl<W: Write + Send> ParquetFile<W> {
    pub fn append_row_group(&mut self, chunks: Vec<ArrowColumnChunk>) -> anyhow::Result<()> {
        let mut row_group = self.0.next_row_group()?;
        chunks.into_iter().try_for_each(|chunk| chunk.append_to_row_group(&mut row_group))?;
        row_group.close()?;
        Ok(())
    }

    /// Writes the footer and returns the output.
    pub fn finish_file(self) -> anyhow::Result<W> {
        Ok(self.0.into_inner()?)
    }
}

/// Returns the name and the values of each column. A deleted row has only its id.
fn convert_rows<'a>(
    schema: &'a Schema,
    options: &FileOptions,
    mut rows: RowBatch,
    change_types: &[ChangeType],
) -> anyhow::Result<Vec<(&'a str, ArrayRef)>> {
    let is_deleted = change_types.contains(&ChangeType::Delete);
    if is_deleted {
        rows.vectors.clear();
        rows.attributes.fill(Attributes::default());
    }
    let id_type = if schema.id_type == IdType::Integer { ScalarType::Uint } else { ScalarType::Text };
    let ids: Vec<Value> = rows.ids.into_iter().map(Value::from).collect();
    let mut columns = vec![(ID_FIELD, convert_scalars(id_type, ids.iter().map(Some))?)];
    if !options.omits_vector {
        let components = Arc::new(Float32Array::from(rows.vectors));
        let field = create_element_field(components.as_ref());
        let vectors: ArrayRef = if options.since_version.is_none() {
            Arc::new(FixedSizeListArray::try_new(field, schema.dimension.try_into()?, components, None)?)
        } else if is_deleted {
            Arc::new(ListArray::new_null(field, ids.len()))
        } else {
            // pyarrow cannot read a null from a Parquet column of lists with a fixed size.
            let offsets = OffsetBuffer::from_repeated_length(schema.dimension, ids.len());
            Arc::new(ListArray::try_new(field, offsets, components, None)?)
        };
        columns.push((VECTOR_FIELD, vectors));
    }
    for (name, attribute) in &schema.attributes {
        let values: Vec<_> = rows.attributes.iter().map(|attributes| attributes.get(name)).collect();
        let column = convert_values(attribute.attribute_type, &values)
            .with_context(|| format!("attribute {name:?}"))?;
        columns.push((name, column));
    }
    if options.since_version.is_some() {
        let names = change_types.iter().map(|change_type| match change_type {
            ChangeType::Insert => "insert",
            ChangeType::Update => "update_postimage",
            ChangeType::Delete => "delete",
        });
        columns.push((CHANGE_TYPE_COLUMN, Arc::new(StringArray::from_iter_values(names))));
    }
    Ok(columns)
}

fn create_element_field(elements: &dyn arrow_array::Array) -> Arc<Field> {
    Arc::new(Field::new("element", elements.data_type().clone(), false))
}

fn convert_values(attribute_type: AttributeType, values: &[Option<&Value>]) -> anyhow::Result<ArrayRef> {
    if !attribute_type.is_array {
        return convert_scalars(attribute_type.scalar, values.iter().copied());
    }
    let elements = convert_scalars(
        attribute_type.scalar,
        values.iter().flatten().flat_map(|value| value.get_elements()).map(Some),
    )?;
    let offsets = OffsetBuffer::from_lengths(
        values.iter().map(|value| value.map_or(0, |value| value.get_elements().len())),
    );
    let nulls = NullBuffer::from_iter(values.iter().map(Option::is_some));
    Ok(Arc::new(ListArray::try_new(create_element_field(&elements), offsets, elements, Some(nulls))?))
}

fn convert_scalars<'a>(
    scalar: ScalarType,
    values: impl Iterator<Item = Option<&'a Value>>,
) -> anyhow::Result<ArrayRef> {
    macro_rules! collect_array {
        ($array:ty, $($pattern:pat => $element:expr),+) => {
            values
                .map(|value| match value {
                    None => Ok(None),
                    $(Some($pattern) => Ok(Some($element)),)+
                    Some(other) => Err(anyhow::anyhow!("expected {scalar}, got {other}")),
                })
                .collect::<anyhow::Result<$array>>()?
        };
    }
    Ok(match scalar {
        ScalarType::Bool => Arc::new(collect_array!(BooleanArray, Value::Bool(value) => *value)),
        ScalarType::Int => Arc::new(collect_array!(Int64Array, Value::Int(value) => *value)),
        ScalarType::Uint => Arc::new(collect_array!(UInt64Array, Value::Uint(value) => *value)),
        ScalarType::Float => Arc::new(collect_array!(Float64Array, Value::Float(value) => *value)),
        ScalarType::Text | ScalarType::Uuid => Arc::new(
            collect_array!(StringArray, Value::Text(text) => text.clone(), Value::Uuid(uuid) => uuid.to_string()),
        ),
        ScalarType::Datetime => Arc::new(
            collect_array!(TimestampMillisecondArray, Value::Datetime(ms) => *ms).with_timezone("UTC"),
        ),
    })
}
