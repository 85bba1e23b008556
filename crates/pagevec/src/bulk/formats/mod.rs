//! Readers of the import formats.
//!
//! A reader cuts its file into chunks sequentially and cheaply. The chunks are then decoded in parallel. Chunk
//! boundaries depend only on the file, which lets a resumed import skip the parts that are already uploaded.

mod arrow_values;
mod arrow_vectors;
mod chunk;
mod csv;
mod format;
mod json;
mod json_rows;
mod line_ending;
mod matrix;
mod options;
mod parquet;
mod parquet_batches;
mod quote_scanner;
mod read_ahead;
mod separators;
mod spark;
mod table_layout;
mod text;
mod text_values;

use anyhow::Context;

pub use self::chunk::*;
pub use self::format::Format;
use self::matrix::ElementType;
pub use self::matrix::Matrix;
pub use self::options::*;
pub use self::parquet::read_manifest;
pub use self::spark::is_spark_file;
pub use self::text::get_excerpt;
pub use self::text_values::{keeps_all_digits, parse_json_value};
use super::input::InputFile;

/// The approximate size of a chunk, and so of an uploaded part.
pub const DEFAULT_CHUNK_BYTES: usize = 32 << 20;

/// Reads and checks the header of `file`. A format that states its size is found to be truncated here.
pub fn open_file(
    file: InputFile,
    options: &ReadOptions,
    chunk_bytes: usize,
) -> anyhow::Result<(FileHeader, ChunkTasks)> {
    anyhow::ensure!(
        file.size > 0 || spark::is_first_part(&file.name),
        "the file has 0 bytes, so it may be truncated; copy it again, or leave it out if it has no rows"
    );
    match (options.format, Format::from_file_name(&file.name)) {
        (Some(format), Ok(named)) if format != named => open_format(file, format, options, chunk_bytes)
            .with_context(|| {
                format!("--format is {format:?}, but the extension is that of {named:?}").to_lowercase()
            }),
        (format, named) => open_format(file, format.map_or(named, Ok)?, options, chunk_bytes),
    }
}

fn open_format(
    file: InputFile,
    format: Format,
    options: &ReadOptions,
    chunk_bytes: usize,
) -> anyhow::Result<(FileHeader, ChunkTasks)> {
    let matrix = match format {
        Format::Parquet => return parquet::open_parquet(file, options, chunk_bytes),
        Format::Jsonl => return json::open_json(&file, options, chunk_bytes),
        Format::Csv => return csv::open_csv(&file, options, chunk_bytes),
        Format::Npy => Matrix::open_npy(file)?,
        Format::Fvecs => Matrix::open_vecs(file, ElementType::FLOAT32)?,
        Format::Bvecs => Matrix::open_vecs(file, ElementType::UINT8)?,
        Format::Fbin => Matrix::open_bin(file, ElementType::FLOAT32)?,
        Format::U8bin => Matrix::open_bin(file, ElementType::UINT8)?,
        Format::I8bin => Matrix::open_bin(file, ElementType::INT8)?,
    };
    if let Some(name) = &options.id_column {
        anyhow::bail!("the file holds only vectors, so --id-column {name:?} does not apply");
    }
    Ok((FileHeader::default(), matrix.into_tasks(chunk_bytes)))
}
