//! The data model: ids, attributes, schemas and filters, with their validation and their in-memory columns.

mod attributes;
mod batch;
mod change_set;
mod columns;
mod condition;
mod content_digest;
mod datetime;
mod disabled_options;
mod filter;
mod id;
mod id_digest;
mod id_list;
mod id_union;
mod json;
pub mod limits;
mod partition_key;
mod patch;
mod ranking;
mod row_digest;
mod schema;
mod similar_names;
mod text_options;
mod value;
mod write;

pub use attributes::Attributes;
pub use batch::RowBatch;
pub use change_set::{ChangeSet, ChangeType, JoinEntry, PartChanges, PartId, VersionSide};
pub use columns::{AttributeColumn, IdColumn, ValueKey};
pub(crate) use columns::{
    IdHash, IdHashTables, Key, KeyArray, NumberSet, PackedIntegers, RowMask, fill_low_bits, iterate_set_bits,
    retain_set_bits,
};
pub use condition::{Condition, WriteConditions};
pub use content_digest::ContentDigest;
pub use disabled_options::DisabledOption;
pub use filter::{Filter, IdSet, Operator, ResolvedFilter, RewriteCache, RowMatcher, TextCondition};
pub(crate) use filter::{IdCondition, PagedKeys, PatchedMatches, Test, TextMatcher};
pub use id::{IdType, RowId};
pub use id_digest::IdDigest;
pub(crate) use id_digest::IdReference;
pub use id_list::IdList;
pub use id_union::IdUnion;
pub use pagevec_vector::Metric;
pub use partition_key::hash_partition_key;
pub use patch::{FilterPatch, Patch, PatchGroup};
pub(crate) use ranking::Clause;
pub use ranking::Ranking;
pub use row_digest::RowDigest;
pub use schema::{AttributeSchema, Schema, SchemaUpdate, format_metric, parse_metric};
pub use similar_names::{describe_similar_names, normalize_name};
pub use text_options::{TextIndexSet, TextIndexes, TextOptions, estimate_text_build_factor};
pub use uuid::Uuid;
pub use value::{AttributeType, ScalarType, Value};
pub use write::WriteRequest;

/// The name under which a row's id appears in requests and filters.
pub const ID_FIELD: &str = "id";
/// The name under which a row's vector appears in requests.
pub const VECTOR_FIELD: &str = "vector";

/// A request that breaks a rule of the data model. Repeating it cannot succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
#[error("{message}")]
pub struct InvalidInput {
    pub message: String,
    /// The index of the offending row in its batch, if one row is the cause.
    pub row_index: Option<usize>,
}

impl From<InvalidInput> for pagevec_error::Error {
    fn from(error: InvalidInput) -> Self {
        Self::new(pagevec_error::ErrorCode::InvalidInput, error.to_string())
    }
}

impl InvalidInput {
    pub fn new(message: impl Into<String>) -> Self {
        Self { message: message.into(), row_index: None }
    }

    /// Prefixes the message with the location of the error.
    pub fn with_context(self, context: impl std::fmt::Display) -> Self {
        Self { message: format!("{context}: {}", self.message), ..self }
    }
}

/// Returns an [`InvalidInput`] error with a formatted message unless the condition holds.
macro_rules! ensure_input {
    ($condition:expr, $($message:tt)+) => {
        let is_valid: bool = $condition;
        if !is_valid {
            return Err($crate::rows::InvalidInput::new(format!($($message)+)));
        }
    };
}
use ensure_input;

/// Shortens user input for an error message.
fn abbreviate_text(text: impl ToString) -> String {
    const MAX_CHARACTER_COUNT: usize = 80;
    let mut text = text.to_string();
    if let Some((offset, _)) = text.char_indices().nth(MAX_CHARACTER_COUNT) {
        text.replace_range(offset.., "...");
    }
    text
}
