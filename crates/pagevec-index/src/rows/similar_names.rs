//! Attribute names that a user can take for one.

use super::{InvalidInput, Schema};

/// Removes the case, the Unicode form, the punctuation and the spaces from a column name.
pub fn normalize_name(name: &str) -> String {
    let name = icu_normalizer::ComposingNormalizerBorrowed::new_nfkc().normalize(name);
    name.replace(|character: char| !character.is_alphanumeric(), "").to_lowercase()
}

impl Schema {
    /// Fails if `name` is no attribute, but differs from one only as [`normalize_name`] ignores.
    pub fn check_distinct_name(&self, name: &str) -> Result<(), InvalidInput> {
        if self.attributes.contains_key(name) {
            return Ok(());
        }
        let normalized = normalize_name(name);
        match self.attributes.keys().find(|other| normalize_name(other) == normalized) {
            Some(other) => Err(InvalidInput::new(describe_similar_names(name, other))),
            None => Ok(()),
        }
    }
}

/// Returns the message for an imported column `name` that resembles the attribute `other`.
pub fn describe_similar_names(name: &str, other: &str) -> String {
    format!(
        "the column is named {name:?}, which differs from the attribute {other:?} only in case or punctuation, so a \
         filter on one would miss the other; rename the column, or declare its type with --schema to store both"
    )
}
