//! Why a committed import has ended without a publication. It is stored as one integer: see `docs/internals/format.md`.

use serde::{Deserialize, Serialize};

/// The reason for an entry of [`crate::Head::refused_imports`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub enum ImportRefusal {
    /// An object of the import stayed missing or damaged.
    MissingObject,
    /// The import may not replace rows, and would replace at least this number, which is positive.
    Conflicts(u64),
    /// The stored data does not determine which of its rows the writes after its commit have deleted.
    AmbiguousWrites,
}

impl From<u64> for ImportRefusal {
    fn from(stored: u64) -> Self {
        match stored {
            0 => Self::MissingObject,
            u64::MAX => Self::AmbiguousWrites,
            conflict_count => Self::Conflicts(conflict_count),
        }
    }
}

impl From<ImportRefusal> for u64 {
    fn from(refusal: ImportRefusal) -> Self {
        match refusal {
            ImportRefusal::MissingObject => 0,
            ImportRefusal::AmbiguousWrites => Self::MAX,
            ImportRefusal::Conflicts(conflict_count) => conflict_count,
        }
    }
}
