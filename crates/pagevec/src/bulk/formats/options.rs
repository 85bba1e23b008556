//! The flags that map files and their columns to rows.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use pagevec_index::{ID_FIELD, VECTOR_FIELD};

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
    pub(super) fn from_file_name(name: &str) -> anyhow::Result<Self> {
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
    pub(super) fn check_columns<'a>(
        &self,
        names: impl Iterator<Item = &'a str> + Clone,
    ) -> anyhow::Result<()> {
        let has_role = |role| names.clone().any(|name| self.classify_column(name) == role);
        let (name, flag) = match &self.id_column {
            _ if !has_role(ColumnRole::Vector) => (self.get_vector_column(), "--vector-column"),
            Some(name) if !has_role(ColumnRole::Id) => (name.as_str(), "--id-column"),
            _ => return Ok(()),
        };
        anyhow::bail!("no column {name:?} among {:?}; name the column with {flag}", names.collect::<Vec<_>>())
    }
}
