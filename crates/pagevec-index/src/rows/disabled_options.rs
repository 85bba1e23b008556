//! The schema options that a request declares as `false`. An absent option keeps its state, but none can be disabled.

use pagevec_text::LATEST_ANALYZER_REVISION;
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use super::{AttributeSchema, InvalidInput, Schema, SchemaUpdate, ensure_input};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DisabledOption {
    PartitionKey,
    FullTextSearch,
    Glob,
    Regex,
    /// The entry names this earlier revision of the analyzer.
    RevisionsAbove(u8),
}

impl DisabledOption {
    /// Returns those of the valid schema `entry` of an attribute.
    pub(super) fn list_declared(entry: &Json) -> impl Iterator<Item = Self> {
        let revision = entry["full_text_search"]["revision"].as_u64().map(|revision| revision as u8);
        let revision = revision.filter(|&revision| revision < LATEST_ANALYZER_REVISION);
        [Self::PartitionKey, Self::FullTextSearch, Self::Glob, Self::Regex]
            .into_iter()
            .filter(|option| entry[option.get_name()] == false)
            .chain(revision.map(Self::RevisionsAbove))
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::PartitionKey => "partition_key",
            Self::FullTextSearch => "full_text_search",
            Self::Glob => "glob",
            Self::Regex => "regex",
            Self::RevisionsAbove(_) => "a later revision of full_text_search",
        }
    }

    fn apply_to(self, mut attribute: AttributeSchema) -> AttributeSchema {
        let text = &mut attribute.text;
        match self {
            Self::PartitionKey => attribute.is_partition_key = false,
            Self::FullTextSearch => text.full_text_search = None,
            Self::Glob => text.glob = false,
            Self::Regex => text.regex = false,
            Self::RevisionsAbove(revision) => {
                text.full_text_search
                    .iter_mut()
                    .for_each(|options| options.revision = options.revision.min(revision));
            }
        }
        attribute
    }
}

impl SchemaUpdate {
    /// Fails if `current` has an option that the update disables.
    pub fn check_disabled_options(&self, current: &Schema) -> Result<(), InvalidInput> {
        for (name, option) in &self.disabled_options {
            ensure_input!(
                current.attributes.get(name).is_none_or(|&attribute| option.apply_to(attribute) == attribute),
                "attribute {name:?} has {}, which cannot be disabled; omit the option, or write the values to a new \
                 attribute",
                option.get_name()
            );
        }
        Ok(())
    }

    /// Removes the options that the update disables from `defaults`, such as the schema in an exported file.
    pub fn remove_disabled_options(&self, defaults: &mut Self) {
        for (name, option) in &self.disabled_options {
            defaults
                .attributes
                .entry(name.clone())
                .and_modify(|attribute| *attribute = option.apply_to(*attribute));
        }
    }
}
