//! The schema options that enable text filters on an attribute, and the indexes that they need.
//!
//! The names of fields are the stored format: see `docs/internals/format.md`.

use std::collections::BTreeMap;

use pagevec_text::{AnalyzerOptions, BM25_B, BM25_K1, LATEST_ANALYZER_REVISION};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value as Json, json};

use super::{AttributeSchema, InvalidInput, Schema, SchemaUpdate, Value, abbreviate_text, ensure_input};

/// The text options of one attribute. They can be enabled, but never disabled. Only the analyzer's revision can change,
/// and only upwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextOptions {
    pub full_text_search: Option<AnalyzerOptions>,
    pub glob: bool,
    pub regex: bool,
    /// The indexes that were enabled after the attribute existed. A segment without one of them may have values, so it
    /// must be rewritten. A segment without any other enabled index has no value.
    pub backfilled: TextIndexSet,
    /// Set in a declaration without `filterable`, which makes only a new attribute unfilterable.
    pub has_default_filterable: bool,
    /// Set in a declaration of `full_text_search` without `revision`. An existing index then keeps its revision.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_default_revision: bool,
}

/// Some of the text indexes of one attribute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextIndexSet {
    /// The analyzer of the inverted index.
    pub tokens: Option<AnalyzerOptions>,
    /// The strings that patterns are matched against.
    pub has_strings: bool,
}

/// By the name of the attribute.
pub type TextIndexes = BTreeMap<String, TextIndexSet>;

/// Returns an upper bound on the memory for building `indexes`, per byte of the rows' attributes.
///
/// Not included: about 20 MB per thread.
pub fn estimate_text_build_factor(indexes: &TextIndexes) -> u64 {
    indexes.values().map(TextIndexSet::estimate_build_factor).max().unwrap_or(0)
}

impl TextIndexSet {
    /// Like [`estimate_text_build_factor`], per byte of one attribute's text.
    pub(super) fn estimate_build_factor(&self) -> u64 {
        /// Random words of 7 characters take 7.4, and prose far less. See `journal/text-indexes.md`.
        const TOKENS_FACTOR: u64 = 8;
        const STRINGS_FACTOR: u64 = 1;
        let terms_per_word = self.tokens.map_or(0, |options| 1 + u64::from(options.has_unstemmed_terms()));
        TOKENS_FACTOR * terms_per_word + STRINGS_FACTOR * u64::from(self.has_strings)
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the indexes that `other` lacks.
    pub fn subtract(self, other: Self) -> Self {
        Self {
            tokens: self.tokens.filter(|_| self.tokens != other.tokens),
            has_strings: self.has_strings && !other.has_strings,
        }
    }

    pub(super) fn insert_all(&mut self, other: Self) {
        self.tokens = choose_later_analyzer(self.tokens, other.tokens);
        self.has_strings |= other.has_strings;
    }
}

/// Returns the one with the higher revision, or `current` if they are equal.
fn choose_later_analyzer(
    current: Option<AnalyzerOptions>,
    other: Option<AnalyzerOptions>,
) -> Option<AnalyzerOptions> {
    other.into_iter().chain(current).max_by_key(|options| options.revision)
}

/// The options of `full_text_search` that have only one valid value.
fn list_fixed_options() -> [(&'static str, Json); 3] {
    [("tokenizer", json!("word_v4")), ("k1", json!(BM25_K1)), ("b", json!(BM25_B))]
}

impl TextOptions {
    pub fn is_empty(&self) -> bool {
        self.get_indexes().is_empty()
    }

    pub fn get_indexes(&self) -> TextIndexSet {
        TextIndexSet { tokens: self.full_text_search, has_strings: self.glob || self.regex }
    }

    /// Adds the options of `declared` to those of an existing attribute.
    pub(super) fn enable_options(&mut self, mut declared: Self) -> Result<(), InvalidInput> {
        if let Some((current, requested)) = self.full_text_search.zip(declared.full_text_search) {
            ensure_input!(
                current == AnalyzerOptions { revision: current.revision, ..requested },
                "full_text_search is {} and cannot change to {}; write the values to a new attribute",
                json!(current),
                json!(requested)
            );
            if declared.has_default_revision || requested.revision < current.revision {
                declared.full_text_search = Some(current);
                declared.backfilled.tokens = declared.backfilled.tokens.and(Some(current));
            }
        }
        self.backfilled.insert_all(declared.backfilled);
        self.backfilled.insert_all(declared.get_indexes().subtract(self.get_indexes()));
        self.full_text_search = declared.full_text_search.or(self.full_text_search);
        self.glob |= declared.glob;
        self.regex |= declared.regex;
        Ok(())
    }

    /// Parses the value of `full_text_search`.
    pub(super) fn parse_analyzer(&mut self, json: &Json) -> Result<(), InvalidInput> {
        let mut fields = match json {
            Json::Bool(false) => return Ok(()),
            Json::Bool(true) => Map::new(),
            Json::Object(fields) => fields.clone(),
            other => {
                let actual = abbreviate_text(other);
                return Err(InvalidInput::new(format!("expected a boolean or an object, got {actual}")));
            }
        };
        fields.retain(|_, value| !value.is_null());
        self.has_default_revision = !fields.contains_key("revision");
        fields.entry("revision").or_insert(LATEST_ANALYZER_REVISION.into());
        for (name, expected) in list_fixed_options() {
            let Some(actual) = fields.remove(name) else { continue };
            let actual = Value::decode_rounded_float(&actual).map_or(actual, |value| value.to_json());
            ensure_input!(actual == expected, "{name} must be {expected}, got {}", abbreviate_text(&actual));
        }
        let options = AnalyzerOptions::deserialize(Json::Object(fields))
            .map_err(|error| InvalidInput::new(format!("{:.400}", error.to_string())))?;
        options.check_consistency()?;
        self.full_text_search = Some(options);
        Ok(())
    }

    /// Adds the enabled options to the schema `entry` of an attribute.
    pub(super) fn write_json(&self, entry: &mut Json) {
        if let Some(options) = self.full_text_search {
            entry["full_text_search"] = json!(AnalyzerOptions { revision: 0, ..options });
            for (name, value) in list_fixed_options() {
                entry["full_text_search"][name] = value;
            }
            if !self.has_default_revision {
                entry["full_text_search"]["revision"] = options.revision.into();
            }
        }
        for (name, is_enabled) in [("glob", self.glob), ("regex", self.regex)] {
            if is_enabled {
                entry[name] = true.into();
            }
        }
    }
}

impl From<pagevec_text::InvalidText> for InvalidInput {
    fn from(error: pagevec_text::InvalidText) -> Self {
        Self::new(error.to_string())
    }
}

impl SchemaUpdate {
    /// Reads the update as the record of an existing namespace. Records had no `revision` while only 0 existed.
    pub fn assume_recorded_revisions(&mut self) {
        self.disabled_options.clear();
        for AttributeSchema { text, .. } in self.attributes.values_mut() {
            if std::mem::take(&mut text.has_default_revision) {
                text.full_text_search.iter_mut().for_each(|options| options.revision = 0);
            }
        }
    }
}

impl Schema {
    /// Returns the indexes that a new segment must have.
    pub fn list_text_indexes(&self) -> TextIndexes {
        self.select_text_indexes(TextOptions::get_indexes)
    }

    /// Returns [`TextOptions::backfilled`] of each attribute.
    pub fn list_backfilled_indexes(&self) -> TextIndexes {
        self.select_text_indexes(|options| options.backfilled)
    }

    fn select_text_indexes(&self, select: impl Fn(&TextOptions) -> TextIndexSet) -> TextIndexes {
        let sets = self.attributes.iter().map(|(name, attribute)| (name, select(&attribute.text)));
        sets.filter(|(_, set)| !set.is_empty()).map(|(name, set)| (name.clone(), set)).collect()
    }

    /// Enables the text options of `other` too, so that rows which are built with this schema need no backfill there.
    pub fn inherit_text_options(&mut self, other: &Self) {
        for (name, &attribute) in other.attributes.iter().filter(|(_, attribute)| !attribute.text.is_empty())
        {
            let AttributeSchema { text, .. } = self.attributes.entry(name.clone()).or_insert(attribute);
            text.full_text_search = text.full_text_search.or(attribute.text.full_text_search);
            text.glob |= attribute.text.glob;
            text.regex |= attribute.text.regex;
        }
    }
}
