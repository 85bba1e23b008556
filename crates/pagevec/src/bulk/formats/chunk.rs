//! What the reader of a format returns, and the rules for rows that all readers share.

use anyhow::ensure;
use pagevec_index::{Attributes, RowBatch, SchemaUpdate, Value};

use super::options::ColumnNames;
use crate::bulk::manifest::ExportOrigin;

/// Consecutive rows of one file, decoded but not yet validated.
#[derive(Default)]
pub struct Chunk {
    /// Unless `has_ids` is set, the ids are placeholders.
    pub rows: RowBatch,
    pub has_ids: bool,
    /// Whether the format has no types, so that every id and value is still text.
    pub is_untyped: bool,
    /// The row index and the attribute name, or `id`, of the first unquoted cell of each column whose surrounding spaces
    /// can be padding or text.
    pub padded_cells: Vec<(usize, String)>,
    /// Whether the delimiter is that of locales in which `1.500` is an integer.
    pub may_have_decimal_comma: bool,
    pub first_empty_record: Option<EmptyRecord>,
    pub locations: RowLocations,
    /// The columns of these rows, including the excluded ones.
    pub column_names: ColumnNames,
    /// The row index and the attribute name of each null in a JSON field or a map entry. Other rows can omit that name.
    pub null_fields: Vec<(usize, String)>,
    /// The types that the file declares.
    pub schema: SchemaUpdate,
    /// The share of the file's size that the chunk accounts for, for the progress bar.
    pub input_bytes: u64,
}

/// A CSV record without any value. It is a blank line of a spreadsheet, or a row whose vector is missing.
#[derive(Clone, Copy)]
pub struct EmptyRecord {
    pub line_number: u64,
    /// The number of rows of its chunk before it.
    pub preceding_row_count: usize,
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
    pub column_names: ColumnNames,
    /// Whether rows can name further columns.
    pub has_unlisted_columns: bool,
    pub origin: ExportOrigin,
}

pub(super) fn add_attribute(attributes: &mut Attributes, name: &str, value: Value) -> anyhow::Result<()> {
    ensure!(
        attributes.get(name).is_none_or(|earlier| *earlier == value),
        "two columns give the attribute {name:?} different values; leave one out with --exclude-column"
    );
    attributes.insert(name, value);
    Ok(())
}

/// Checks the length of a list that contains the id or the vector.
pub(super) fn check_single_element(length: usize) -> anyhow::Result<()> {
    ensure!(
        length == 1,
        "the list that contains the vector or the id has {length} elements; write one row for each vector"
    );
    Ok(())
}

pub(super) fn check_spark_vector_type(vector_type: i8) -> anyhow::Result<()> {
    const DENSE_TYPE: i8 = 1;
    ensure!(
        vector_type == DENSE_TYPE,
        "the Spark ML vector is sparse; convert the column with pyspark.ml.functions.vector_to_array"
    );
    Ok(())
}
