//! The flags that map files and their columns to rows.

use std::collections::BTreeSet;

use pagevec_index::{ID_FIELD, VECTOR_FIELD, normalize_name};

use super::Format;
use super::separators::parse_separator;

/// The column in which pandas stores an index that has no name.
pub(super) const PANDAS_INDEX_COLUMN: &str = "__index_level_0__";
/// The attribute for a column `id` that does not supply the ids.
const ORIGINAL_ID_ATTRIBUTE: &str = "original_id";
/// The most column names that an error message lists.
const MAX_LISTED_NAME_COUNT: usize = 50;

/// Flags that say how files map to rows.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ReadOptions {
    /// Format of all files [default: by extension]
    #[arg(long)]
    pub format: Option<Format>,
    /// Column of ids [default: id, or row numbers if there is no such column]
    #[arg(long, value_name = "NAME")]
    pub id_column: Option<String>,
    /// Column of vectors, or a path such as response.data.0.embedding [default: vector]
    #[arg(long, value_name = "NAME")]
    pub vector_column: Option<String>,
    /// Column to leave out; repeatable. All other columns become attributes
    #[arg(long = "exclude-column", value_name = "NAME")]
    pub excluded_columns: Vec<String>,
    /// Struct, map or object whose fields become the attributes FIELD, instead of NAME.FIELD; repeatable
    #[arg(long = "unnest-column", value_name = "NAME")]
    pub unnested_columns: Vec<String>,
    /// Delimiter of CSV files: one character, \t, or a code point such as U+0014 [default: by the header]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_separator)]
    pub delimiter: Option<char>,
    /// Quote of CSV files, in the same form [default: þ if the header has U+0014 and does not start with ", else "]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_separator, conflicts_with = "no_quoting")]
    pub quote: Option<char>,
    /// Read double quotes in CSV and TSV files as ordinary text
    #[arg(long)]
    pub no_quoting: bool,
    /// Spaces around unquoted text in CSV and TSV files [default: trim if the header has a space after each delimiter, else an error]
    #[arg(long, value_name = "ACTION")]
    pub cell_spaces: Option<CellSpaces>,
    /// Id of the first row, if the files have no ids. Rows with these ids are replaced [default: 0, and replacing a row is an error]
    #[arg(long, value_name = "ID")]
    pub first_id: Option<u64>,
    /// Import files of an export although some of its files are missing
    #[arg(long)]
    pub allow_partial_export: bool,
}

/// What happens to the spaces around an unquoted cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CellSpaces {
    Trim,
    Keep,
}

pub type ColumnNames = BTreeSet<String>;

/// Whether two column names differ at most as `id` and `_ID`, or `Date Sent` and `DATESENT` do.
pub fn is_similar_name(left: &str, right: &str) -> bool {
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
    pub(super) fn get_vector_column(&self) -> &str {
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

    /// Classifies a nested column. It is excluded with its parent, unless it is the id or the vector.
    pub(super) fn classify_field(&self, path: &str, parent_role: ColumnRole) -> ColumnRole {
        match self.classify_column(path) {
            ColumnRole::Attribute => parent_role,
            role => role,
        }
    }

    /// Whether the id or the vector is nested in the column `path`.
    pub(super) fn has_key_column_within(&self, path: &str) -> bool {
        self.id_column.iter().chain(&self.vector_column).any(|column| strip_parent(column, path).is_some())
    }

    pub fn get_attribute_name<'a>(&self, path: &'a str) -> &'a str {
        let names = self.unnested_columns.iter().filter_map(|parent| strip_parent(path, parent));
        match names.min_by_key(|name| name.len()).unwrap_or(path) {
            ID_FIELD => ORIGINAL_ID_ATTRIBUTE,
            name => name,
        }
    }

    /// Checks that the columns that flags name are among the `names` of all files, so that a typing error stores nothing.
    pub fn check_named_columns(&self, names: &ColumnNames) -> anyhow::Result<()> {
        if let Some(name) = self.excluded_columns.iter().find(|name| !names.contains(*name)) {
            anyhow::bail!("--exclude-column {name:?} is not among the columns {}", format_names(names));
        }
        for parent in &self.unnested_columns {
            anyhow::ensure!(
                names.iter().any(|name| strip_parent(name, parent).is_some()),
                "--unnest-column {parent:?} has no fields among the columns {}",
                format_names(names)
            );
        }
        Ok(())
    }

    /// Checks that a table, or a row of one, has the columns that the flags require.
    pub(super) fn check_columns(&self, names: &ColumnNames) -> anyhow::Result<()> {
        let has_role = |role| names.iter().any(|name| self.classify_column(name) == role);
        let (name, flag) = match &self.id_column {
            _ if !has_role(ColumnRole::Vector) => (self.get_vector_column(), "--vector-column"),
            Some(name) if !has_role(ColumnRole::Id) => (name.as_str(), "--id-column"),
            _ => return Ok(()),
        };
        anyhow::bail!("no column {name:?} among {}; name the column with {flag}", format_names(names))
    }
}

fn strip_parent<'a>(path: &'a str, parent: &str) -> Option<&'a str> {
    path.strip_prefix(parent)?.strip_prefix('.')
}

pub fn format_names(names: &ColumnNames) -> String {
    let listed = Vec::from_iter(names.iter().take(MAX_LISTED_NAME_COUNT));
    match names.len() - listed.len() {
        0 => format!("{listed:?}"),
        omitted_count => format!("{listed:?} and {omitted_count} more"),
    }
}
