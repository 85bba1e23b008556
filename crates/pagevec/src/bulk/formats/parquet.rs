//! Parquet files, read by their Parquet types, so that it does not matter which library wrote them.

use std::sync::Arc;

use anyhow::{Context, ensure};
use arrow_schema::{DataType, Field, TimeUnit};
use bytes::Buf;
use pagevec_index::SchemaUpdate;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_schema};
use parquet::basic::Type as PhysicalType;
use parquet::file::metadata::{ColumnChunkMetaData, FileMetaData, ParquetMetaData};
use parquet::file::reader::ChunkReader;
use serde::Deserialize;

use super::parquet_batches::read_batches;
use super::read_ahead::ReadAheadSource;
use super::spark::SparkMetadata;
use super::table_layout::{TableLayout, list_leaf_fields};
use super::{Chunk, ChunkTask, ChunkTasks, FileHeader, PANDAS_INDEX_COLUMN, ReadOptions};
use crate::bulk::input::InputFile;
use crate::bulk::manifest::{ExportOrigin, FileManifest, SINCE_VERSION_KEY, find_metadata};
use crate::bulk::protocol::{PARQUET_SCHEMA_KEY, WireSchema};

/// The end of one file and the start of the next.
const FILE_BOUNDARY: &[u8] = b"PAR1PAR1";
/// The length of the footer, and the magic bytes.
const TRAILER_BYTES: u64 = 8;

pub fn open_parquet(
    file: InputFile,
    options: &ReadOptions,
    chunk_bytes: usize,
) -> anyhow::Result<(FileHeader, ChunkTasks)> {
    let source = ReadAheadSource::new(file.clone());
    let footer = read_footer(&source)?;
    check_not_concatenated(&source, &file, footer.metadata())?;
    let metadata = footer.metadata().file_metadata();
    let manifest = FileManifest::from_metadata(metadata);
    anyhow::ensure!(
        manifest.is_none() || find_metadata(metadata, SINCE_VERSION_KEY).is_none(),
        "the file has the changes of an export with --since, and an import cannot apply its deletes; send its rows as \
         writes, by their _change_type"
    );
    let layout = create_layout(&footer, options)?;
    let header = FileHeader {
        column_names: layout.column_names.clone(),
        has_unlisted_columns: layout.has_map(),
        origin: ExportOrigin::from_metadata(metadata, &file.name),
    };
    let tasks = create_tasks(source, footer, Arc::new(layout), file.size, chunk_bytes)?;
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

/// Fails for the output of `cat a.parquet b.parquet`. Its footer is that of `b`, whose offsets address the pages of `a`.
fn check_not_concatenated(
    source: &ReadAheadSource,
    file: &InputFile,
    metadata: &ParquetMetaData,
) -> anyhow::Result<()> {
    let footer_bytes = source.get_bytes(file.size - TRAILER_BYTES, size_of::<u32>())?.get_u32_le();
    let footer_offset = file.size.saturating_sub(TRAILER_BYTES + u64::from(footer_bytes));
    let column_ends = metadata.row_groups().iter().flat_map(|group| group.columns()).map(get_end_offset);
    // All earlier files fit into the bytes that the footer does not account for. Most writers leave none.
    let unreferenced_bytes = footer_offset.saturating_sub(column_ends.max().unwrap_or(0));
    for start in (0..unreferenced_bytes).step_by(file.get_buffer_bytes()) {
        let end = unreferenced_bytes.min(start + file.get_buffer_bytes() as u64) + FILE_BOUNDARY.len() as u64;
        ensure!(
            memchr::memmem::find(&file.read_range(start..end)?, FILE_BOUNDARY).is_none(),
            "the file is a concatenation of Parquet files, and its footer describes only the last; import the \
             original files"
        );
    }
    Ok(())
}

/// Returns the offset after the pages and the offset index of `column`.
fn get_end_offset(column: &ColumnChunkMetaData) -> u64 {
    let page_offset = column.dictionary_page_offset().filter(|&offset| offset > 0);
    let page_end = page_offset.unwrap_or(column.data_page_offset()).saturating_add(column.compressed_size());
    let index_end = (column.offset_index_offset().unwrap_or(0))
        .saturating_add(column.offset_index_length().unwrap_or(0).into());
    page_end.max(index_end).max(0) as u64
}

/// Requests the types of [`restore_times`].
fn read_footer(source: &ReadAheadSource) -> anyhow::Result<ArrowReaderMetadata> {
    let footer = ArrowReaderMetadata::load(source, ArrowReaderOptions::new().with_skip_arrow_metadata(true))
        .context("the file is truncated or is not Parquet")?;
    let mut original_fields = list_original_fields(footer.metadata().file_metadata()).into_iter();
    let mut leaves = (footer.parquet_schema().columns().iter())
        .map(|leaf| (leaf.physical_type(), original_fields.next().map(|field| field.data_type().clone())));
    let fields =
        Vec::from_iter(footer.schema().fields().iter().map(|field| restore_times(field, &mut leaves)));
    let options = ArrowReaderOptions::new().with_schema(Arc::new(arrow_schema::Schema::new(fields)));
    Ok(ArrowReaderMetadata::try_new(footer.metadata().clone(), options)?)
}

/// Reads INT96 timestamps in milliseconds, because nanoseconds wrap outside the years 1678 to 2261. Restores the types
/// that arrow-rs stores as plain integers, such as timestamps in seconds.
///
/// `leaves` continues with the physical type and the writer's Arrow type of each Parquet column of `field`.
fn restore_times(
    field: &Field,
    leaves: &mut dyn Iterator<Item = (PhysicalType, Option<DataType>)>,
) -> Arc<Field> {
    Arc::new(field.clone().with_data_type(match field.data_type() {
        DataType::Struct(fields) => {
            DataType::Struct(fields.iter().map(|field| restore_times(field, leaves)).collect())
        }
        DataType::List(element) => DataType::List(restore_times(element, leaves)),
        DataType::Map(entries, is_sorted) => DataType::Map(restore_times(entries, leaves), *is_sorted),
        stored => match leaves.next() {
            Some((PhysicalType::INT96, _)) => DataType::Timestamp(TimeUnit::Millisecond, None),
            Some((
                _,
                Some(original @ (DataType::Timestamp(..) | DataType::Date64 | DataType::Time32(_))),
            )) if stored.is_integer() => original,
            _ => stored.clone(),
        },
    }))
}

/// Returns the Arrow field that the writer recorded for each Parquet column.
fn list_original_fields(metadata: &FileMetaData) -> Vec<Field> {
    // A tool that rewrites a file can copy Arrow metadata that no longer describes it.
    let original = parquet_to_arrow_schema(metadata.schema_descr(), metadata.key_value_metadata());
    original
        .map_or(Vec::new(), |table| table.fields.iter().flat_map(|field| list_leaf_fields(field)).collect())
}

fn create_layout(footer: &ArrowReaderMetadata, options: &ReadOptions) -> anyhow::Result<TableLayout> {
    let metadata = footer.metadata().file_metadata();
    let exported = match find_metadata(metadata, PARQUET_SCHEMA_KEY) {
        Some(json) => serde_json::from_str::<WireSchema>(json)?.parse_record()?,
        None => SchemaUpdate::default(),
    };
    let mut layout = TableLayout::new(
        footer.schema().fields(),
        list_original_fields(metadata),
        SparkMetadata::from_metadata(metadata),
        exported,
        options,
    )?;
    // Every data frame has a range without a name, so that is a column only if --id-column asks for it.
    let requested_name = options.id_column.clone().filter(|name| name == PANDAS_INDEX_COLUMN);
    if let Some(index) = find_pandas_range_index(metadata)
        && let Some(name) = index.name.clone().or(requested_name)
    {
        if metadata.num_rows() == 0 || index.has_length(metadata.num_rows()) {
            layout.add_range_index(name, index.start, index.step);
        } else {
            // Row numbers would look like the lost values, but belong to other rows.
            ensure!(
                layout.has_ids() || options.first_id.is_some() || layout.column_names.contains(&name),
                "the pandas index {name:?} describes another number of rows than the file has, so its values were \
                 lost by partitioning, appending or filtering; write the frame with index=True, or pass --first-id to \
                 number the rows"
            );
        }
    }
    options.check_columns(&layout.column_names)?;
    layout.type_error.take().map_or(Ok(layout), Err)
}

fn create_tasks(
    source: ReadAheadSource,
    footer: ArrowReaderMetadata,
    layout: Arc<TableLayout>,
    file_bytes: u64,
    chunk_bytes: usize,
) -> anyhow::Result<ChunkTasks> {
    let metadata = footer.metadata().clone();
    let row_count = u64::try_from(metadata.file_metadata().num_rows())?;
    if row_count == 0 {
        ensure!(
            metadata.row_groups().iter().all(|group| group.num_rows() == 0),
            "the file has rows, but its footer states 0"
        );
        let task: ChunkTask = Box::new(move || Ok(layout.create_chunk(0)));
        return Ok(Box::new(std::iter::once(Ok(task))));
    }
    let projection = ProjectionMask::leaves(footer.parquet_schema(), layout.used_leaves.iter().copied());
    let mut reader = read_batches(source, footer, projection, chunk_bytes);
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
        Some(Ok(Box::new(move || Ok(Chunk { input_bytes, ..layout.convert_batch(batch, first_row)? }))
            as ChunkTask))
    })))
}

#[derive(Deserialize)]
struct PandasRangeIndex {
    name: Option<String>,
    start: i64,
    stop: i64,
    step: i64,
}

impl PandasRangeIndex {
    /// A tool that partitions or filters rows may copy the metadata unchanged.
    fn has_length(&self, row_count: i64) -> bool {
        let end = self.step.checked_mul(row_count).and_then(|length| length.checked_add(self.start));
        end.is_some_and(|end| end.abs_diff(self.stop) < self.step.unsigned_abs())
    }
}

fn find_pandas_range_index(metadata: &FileMetaData) -> Option<PandasRangeIndex> {
    let pandas: serde_json::Value = serde_json::from_str(find_metadata(metadata, "pandas")?).ok()?;
    PandasRangeIndex::deserialize(&pandas["index_columns"][0]).ok()
}
