//! Writes a dataset directory, for tools that read `.npy` files.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pagevec_dataset::npy;

use crate::dataset::{Dataset, DatasetOptions, QueryVector};

const CHUNK_ROW_COUNT: u64 = 8192;

/// Options of the `generate` command.
#[derive(Clone, Debug, clap::Args)]
pub struct GenerateOptions {
    /// Directory for base.npy and queries.npy
    output_directory: PathBuf,
    /// Number of held-out queries
    #[arg(long, default_value_t = 130_000)]
    query_count: u64,
    #[command(flatten)]
    dataset: DatasetOptions,
}

/// Writes the initial rows and the first held-out queries.
pub fn run_generate(options: &GenerateOptions) -> Result<()> {
    let (dataset, directory) = (Dataset::open(&options.dataset)?, &options.output_directory);
    std::fs::create_dir_all(directory)?;
    write_vectors(
        &directory.join("base.npy"),
        dataset.get_initial_row_count(),
        dataset.get_dimension(),
        |rows| dataset.read_rows(rows),
    )?;
    write_vectors(&directory.join("queries.npy"), options.query_count, dataset.get_dimension(), |indices| {
        dataset.read_queries(indices.map(|index| QueryVector::HeldOut { index, row_index: 0 }))
    })
}

fn write_vectors(
    path: &Path,
    count: u64,
    dimension: usize,
    read: impl Fn(Range<u64>) -> Result<Vec<f32>>,
) -> Result<()> {
    let mut file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
    file.write_all(&npy::encode_header(count, dimension))?;
    for start in (0..count).step_by(CHUNK_ROW_COUNT as usize) {
        file.write_all(bytemuck::cast_slice(&read(start..count.min(start + CHUNK_ROW_COUNT))?))?;
    }
    Ok(())
}
