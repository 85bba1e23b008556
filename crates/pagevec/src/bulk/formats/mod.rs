//! Readers of the import formats.
//!
//! A reader cuts its file into chunks sequentially and cheaply. The chunks are then decoded in parallel. Chunk
//! boundaries depend only on the file, which lets a resumed import skip the parts that are already uploaded.

mod arrow_values;
mod chunk;
mod json_lines;
mod matrix;
mod options;
mod parquet;
mod read_ahead;

pub use self::chunk::*;
pub use self::matrix::Matrix;
pub use self::options::*;
pub use self::parquet::read_manifest;
use super::input::InputFile;

/// The approximate size of a chunk, and so of an uploaded part.
pub const DEFAULT_CHUNK_BYTES: usize = 32 << 20;

/// Reads and checks the header of `file`. A format that states its size is found to be truncated here.
pub fn open_file(
    file: InputFile,
    options: &ReadOptions,
    chunk_bytes: usize,
) -> anyhow::Result<(FileHeader, ChunkTasks)> {
    let matrix = match options.format.map_or_else(|| Format::from_file_name(&file.name), Ok)? {
        Format::Parquet => return parquet::open_parquet(file, options, chunk_bytes),
        Format::Jsonl => {
            return Ok((
                FileHeader::default(),
                json_lines::open_json_lines(file, options.clone(), chunk_bytes)?,
            ));
        }
        Format::Npy => Matrix::open_npy(file)?,
        Format::Fvecs => Matrix::open_fvecs(file)?,
        Format::Fbin => Matrix::open_fbin(file)?,
    };
    if let Some(name) = &options.id_column {
        anyhow::bail!("the file holds only vectors, so --id-column {name:?} does not apply");
    }
    Ok((
        FileHeader { column_names: Some(ColumnNames::new()), ..FileHeader::default() },
        matrix.into_tasks(chunk_bytes),
    ))
}
