//! Divides the rows of a Parquet file into batches by their decoded size.

use arrow_array::RecordBatch;
use arrow_schema::ArrowError;
use arrow_select::concat::concat_batches;
use pagevec_index::Value;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder};
use parquet::basic::{Encoding, Type as PhysicalType};
use parquet::column::page::{Page, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::ByteArrayType;
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::serialized_reader::SerializedPageReader;

use super::read_ahead::ReadAheadSource;

/// Returns the columns of `projection` in batches of about `chunk_bytes`. The iterator blocks.
pub fn read_batches(
    source: ReadAheadSource,
    footer: ArrowReaderMetadata,
    projection: ProjectionMask,
    chunk_bytes: usize,
) -> Batches {
    let reads = plan_reads(footer.metadata(), &projection, chunk_bytes);
    let open_read = move |read: RowGroupRead| -> Result<Batches, ArrowError> {
        let mut byte_count = read.byte_count;
        for &group_index in &read.group_indexes {
            let columns = footer.metadata().row_group(group_index).columns().iter().enumerate();
            for (_, column) in columns.filter(|(index, _)| projection.leaf_included(*index)) {
                byte_count = byte_count.saturating_add(bound_text_expansion(&source, column)?);
            }
        }
        let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(source.clone(), footer.clone())
            .with_projection(projection.clone())
            .with_batch_size(read.row_count.div_ceil(byte_count.div_ceil(chunk_bytes).max(1)).max(1))
            .with_row_groups(read.group_indexes)
            .build()?;
        // One long entry makes all batches small.
        Ok(if byte_count > read.byte_count {
            merge_batches(Box::new(reader), chunk_bytes / 2)
        } else {
            Box::new(reader)
        })
    };
    Box::new(
        reads.into_iter().flat_map(move |read| {
            open_read(read).unwrap_or_else(|error| Box::new(std::iter::once(Err(error))))
        }),
    )
}

/// Returns an upper bound on the decoded strings of `column` if it has no size statistics, and a dictionary or delta
/// encoding. Otherwise it returns 0.
fn bound_text_expansion(
    source: &ReadAheadSource,
    column: &ColumnChunkMetaData,
) -> Result<usize, ParquetError> {
    if column.column_type() != PhysicalType::BYTE_ARRAY || column.unencoded_byte_array_data_bytes().is_some()
    {
        return Ok(0);
    }
    let value_count = column.num_values().max(0) as usize;
    let mut pages = SerializedPageReader::new(source.clone().into(), column, value_count, None)?;
    if column.encodings().any(|encoding| encoding == Encoding::DELTA_BYTE_ARRAY) {
        let reader = ColumnReaderImpl::new(column.column_descr_ptr(), Box::new(pages));
        return Ok(find_max_length(reader)?.saturating_mul(value_count));
    }
    let page = pages.get_next_page()?;
    let Some(Page::DictionaryPage { buf: dictionary, .. }) = page else { return Ok(0) };
    let (mut entries, mut max_length) = (&dictionary[..], 0);
    while let Some((length, remainder)) = entries.split_first_chunk() {
        let length = u32::from_le_bytes(*length) as usize;
        (entries, max_length) = (remainder.get(length..).unwrap_or_default(), max_length.max(length));
    }
    Ok(max_length.saturating_mul(value_count))
}

/// Returns the length of the longest value of `reader`, of which it holds only a few rows at a time.
fn find_max_length(mut reader: ColumnReaderImpl<ByteArrayType>) -> Result<usize, ParquetError> {
    const BATCH_ROW_COUNT: usize = 64;
    let (mut values, mut max_length) = (Vec::new(), 0);
    while reader.read_records(BATCH_ROW_COUNT, Some(&mut Vec::new()), Some(&mut Vec::new()), &mut values)?.0
        > 0
    {
        max_length = values.drain(..).map(|value| value.len()).fold(max_length, usize::max);
    }
    Ok(max_length)
}

/// Concatenates consecutive `batches` until they have `min_bytes`, as [`estimate_row_bytes`] counts them.
fn merge_batches(mut batches: Batches, min_bytes: usize) -> Batches {
    let mut merge_next = move || {
        let (mut merged, mut byte_count) = (Vec::new(), 0);
        while byte_count <= min_bytes
            && let Some(batch) = batches.next().transpose()?
        {
            byte_count += batch.get_array_memory_size()
                + batch.num_rows() * batch.num_columns() * size_of::<(String, Value)>();
            merged.push(batch);
        }
        merged.first().map(|first| concat_batches(first.schema_ref(), &merged)).transpose()
    };
    Box::new(std::iter::from_fn(move || merge_next().transpose()))
}

type Batches = Box<dyn Iterator<Item = Result<RecordBatch, ArrowError>> + Send>;

/// Consecutive row groups that fit into one chunk, or one row group that is divided into chunks.
struct RowGroupRead {
    group_indexes: Vec<usize>,
    row_count: usize,
    /// The estimated size of the decoded rows.
    byte_count: usize,
}

fn plan_reads(
    metadata: &ParquetMetaData,
    projection: &ProjectionMask,
    chunk_bytes: usize,
) -> Vec<RowGroupRead> {
    let mut reads = Vec::<RowGroupRead>::new();
    for (index, group) in metadata.row_groups().iter().enumerate() {
        let row_count = group.num_rows().max(0) as usize;
        let byte_count = estimate_row_bytes(group, projection).saturating_mul(row_count);
        match reads.last_mut() {
            Some(read) if read.byte_count.saturating_add(byte_count) <= chunk_bytes => {
                read.group_indexes.push(index);
                read.row_count += row_count;
                read.byte_count += byte_count;
            }
            _ => reads.push(RowGroupRead { group_indexes: vec![index], row_count, byte_count }),
        }
    }
    reads
}

fn estimate_row_bytes(group: &RowGroupMetaData, projection: &ProjectionMask) -> usize {
    let columns = group.columns().iter().enumerate().filter(|(index, _)| projection.leaf_included(*index));
    let sizes = columns.map(|(_, column)| {
        let value_bytes =
            column.unencoded_byte_array_data_bytes().unwrap_or(0).max(column.uncompressed_size());
        let bytes = value_bytes.max(column.num_values().saturating_mul(4)) / group.num_rows().max(1);
        bytes.max(0) as usize + size_of::<(String, Value)>()
    });
    sizes.fold(0, usize::saturating_add).max(1)
}
