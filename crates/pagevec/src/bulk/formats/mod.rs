//! Readers of the import formats.
//!
//! A reader cuts its file into chunks sequentially and cheaply. The chunks are then decoded in parallel. Chunk
//! boundaries depend only on the file, which lets a resumed import skip the parts that are already uploaded.

mod arrow_values;
mod json_lines;
mod matrix;
mod parquet;
mod read_ahead;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use pagevec_index::{ID_FIELD, RowBatch, SchemaUpdate, VECTOR_FIELD};

pub use self::matrix::Matrix;
pub use self::parquet::read_manifest;
use super::input::InputFile;
use super::manifest::ExportFileName;

/// The approximate size of a chunk, and so of an uploaded part.
pub const DEFAULT_CHUNK_BYTES: usize = 32 << 20;

/// A file format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Npy,
    Fvecs,
    Fbin,
    Parquet,
    Jsonl,
}

impl Format {
    fn from_file_name(name: &str) -> anyhow::Result<Self> {
        let extensions = BTreeMap::from([
            (".npy", Self::Npy),
            (".fvecs", Self::Fvecs),
            (".fbin", Self::Fbin),
            (".parquet", Self::Parquet),
            (".jsonl", Self::Jsonl),
            (".jsonl.gz", Self::Jsonl),
            (".ndjson", Self::Jsonl),
            (".json", Self::Jsonl),
        ]);
        let name = name.to_ascii_lowercase();
        let format = extensions.iter().find(|(extension, _)| name.ends_with(*extension));
        format.map(|(_, format)| *format).with_context(|| {
            format!(
                "the file name ends in none of {:?}; pass --format",
                extensions.keys().collect::<Vec<_>>()
            )
        })
    }
}

/// Flags that say how files map to rows.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ReadOptions {
    /// Format of all files [default: by extension]
    #[arg(long)]
    pub format: Option<Format>,
    /// Column of ids [default: id, or row numbers if there is no such column]
    #[arg(long, value_name = "NAME")]
    pub id_column: Option<String>,
    /// Column of vectors [default: vector]
    #[arg(long, value_name = "NAME")]
    pub vector_column: Option<String>,
    /// Column to leave out; repeatable. All other columns become attributes
    #[arg(long = "exclude-column", value_name = "NAME")]
    pub excluded_columns: Vec<String>,
    /// Id of the first row, if the files have no ids. Rows with these ids are replaced [default: 0, and replacing a row is an error]
    #[arg(long, value_name = "ID")]
    pub first_id: Option<u64>,
    /// Import files of an export although some of its files are missing
    #[arg(long)]
    pub allow_partial_export: bool,
}

pub type ColumnNames = BTreeSet<String>;

/// Whether two column names differ at most in case and in surrounding spaces or punctuation, as `id` and `_ID` do.
pub fn is_similar_name(left: &str, right: &str) -> bool {
    let normalize_name =
        |name: &str| name.trim_matches(|character: char| !character.is_alphanumeric()).to_lowercase();
    normalize_name(left) == normalize_name(right)
}

/// What a column of a table becomes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ColumnRole {
    Id,
    Vector,
    Attribute,
    Excluded,
}

impl ReadOptions {
    fn get_vector_column(&self) -> &str {
        self.vector_column.as_deref().unwrap_or(VECTOR_FIELD)
    }

    pub fn classify_column(&self, name: &str) -> ColumnRole {
        match name {
            _ if self.excluded_columns.iter().any(|excluded| excluded == name) => ColumnRole::Excluded,
            _ if name == self.get_vector_column() => ColumnRole::Vector,
            _ if name == self.id_column.as_deref().unwrap_or(ID_FIELD) => ColumnRole::Id,
            _ => ColumnRole::Attribute,
        }
    }

    /// Checks that each excluded column is among the `names` of all files, so that a typing error stores nothing.
    pub fn check_excluded_columns(&self, names: &ColumnNames) -> anyhow::Result<()> {
        match self.excluded_columns.iter().find(|name| !names.contains(*name)) {
            Some(name) => anyhow::bail!(
                "--exclude-column {name:?} is not among the columns {:?}",
                Vec::from_iter(names)
            ),
            None => Ok(()),
        }
    }

    /// Checks that a table, or a row of one, has the columns that the flags require.
    fn check_columns<'a>(&self, names: impl Iterator<Item = &'a str> + Clone) -> anyhow::Result<()> {
        let has_role = |role| names.clone().any(|name| self.classify_column(name) == role);
        let (name, flag) = match &self.id_column {
            _ if !has_role(ColumnRole::Vector) => (self.get_vector_column(), "--vector-column"),
            Some(name) if !has_role(ColumnRole::Id) => (name.as_str(), "--id-column"),
            _ => return Ok(()),
        };
        anyhow::bail!("no column {name:?} among {:?}; name the column with {flag}", names.collect::<Vec<_>>())
    }
}

/// Consecutive rows of one file, decoded but not yet validated.
#[derive(Default)]
pub struct Chunk {
    /// Unless `has_ids` is set, the ids are placeholders.
    pub rows: RowBatch,
    pub has_ids: bool,
    pub locations: RowLocations,
    /// The columns of these rows, including the excluded ones.
    pub column_names: ColumnNames,
    /// The types that the file declares.
    pub schema: SchemaUpdate,
    /// The share of the file's size that the chunk accounts for, for the progress bar.
    pub input_bytes: u64,
}

/// Where the rows of a chunk are in their file.
pub enum RowLocations {
    /// Row numbers count from 0, as in NumPy and pandas.
    Rows { first_row: u64 },
    /// Line numbers count from 1, as in an editor.
    Lines(Vec<u64>),
}

impl Default for RowLocations {
    fn default() -> Self {
        Self::Rows { first_row: 0 }
    }
}

impl RowLocations {
    pub fn describe_row(&self, index: usize) -> String {
        match self {
            Self::Rows { first_row } => format!("row {}", first_row + index as u64),
            Self::Lines(line_numbers) => format!("line {}", line_numbers[index]),
        }
    }
}

/// The deferred, blocking decoding of one chunk.
pub type ChunkTask = Box<dyn FnOnce() -> anyhow::Result<Chunk> + Send>;

/// The chunks of one file, in order. Iteration blocks.
pub type ChunkTasks = Box<dyn Iterator<Item = anyhow::Result<ChunkTask>> + Send>;

/// What is known about a file before its rows are read.
#[derive(Default)]
pub struct FileHeader {
    /// `None` if only the rows name the columns.
    pub column_names: Option<ColumnNames>,
    /// Whether `pagevec export` wrote the file.
    pub is_exported: bool,
    /// The original name of a file of a directory export.
    pub export_file_name: Option<ExportFileName>,
}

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
