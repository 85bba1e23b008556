//! A line of `name=value` settings.

use anyhow::{Context, Result};
use pagevec_index::{DEFAULT_EFFORT, SearchParameters, SearchRequest};
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

/// `effort` and fields of `SearchParameters`.
pub struct Settings {
    effort: u8,
    overrides: Map<String, Value>,
}

impl Settings {
    /// Every other name in `line` must be a field of `V`.
    pub fn parse<V: DeserializeOwned>(line: &str) -> Result<(Self, V)> {
        let mut settings = Map::new();
        for setting in line.split_whitespace() {
            let (name, value) =
                setting.split_once('=').with_context(|| format!("{setting:?} is not name=value"))?;
            settings.insert(name.to_owned(), serde_json::from_str(value).unwrap_or_else(|_| value.into()));
        }
        let effort = settings.remove("effort").map_or(Ok(DEFAULT_EFFORT), serde_json::from_value)?;
        let names = serde_json::to_value(SearchParameters::new(&SearchRequest::default(), effort))?;
        let (overrides, fields) = settings.into_iter().partition(|(name, _)| names.get(name).is_some());
        Ok((Self { effort, overrides }, serde_json::from_value(Value::Object(fields))?))
    }

    /// Returns the parameters for requests like `template`.
    pub fn create_parameters(&self, template: &SearchRequest) -> Result<SearchParameters> {
        let mut parameters = serde_json::to_value(SearchParameters::new(template, self.effort))?;
        self.overrides.iter().for_each(|(name, value)| parameters[name] = value.clone());
        Ok(serde_json::from_value(parameters)?)
    }
}
