//! The decoding and validation of an import on one thread, for the fuzz target.

use bytes::Bytes;
use pagevec_index::RowBatch;

use super::builder::PartBuilder;
use crate::bulk::formats::{ReadOptions, open_file};
use crate::bulk::input::InputFile;

/// Returns the rows that an import of the file would upload.
pub fn read_file_rows(
    name: &str,
    bytes: Bytes,
    vector_column: &str,
    chunk_bytes: usize,
) -> anyhow::Result<RowBatch> {
    let options = ReadOptions { vector_column: Some(vector_column.to_owned()), ..ReadOptions::default() };
    let file = InputFile::from_bytes(name, bytes);
    let (header, tasks) = open_file(file.clone(), &options, chunk_bytes)?;
    let mut builder = PartBuilder::new(None, options, Default::default(), &[file], &[header])?;
    let mut rows = RowBatch::default();
    for task in tasks {
        builder.build_part(0, name, task?()?)?.into_iter().for_each(|part| rows.append(part.rows));
    }
    builder.finish_validation().map(|_| rows)
}
