//! The form of row ids in requests and responses.

use pagevec_dataset::{format_archive_id, parse_archive_id};
use serde::{Deserialize, Serialize};

use crate::dataset::Dataset;

/// An id in a request: the number, or with `--archive-rows` its string.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum WireId {
    Integer(u64),
    Text(String),
}

impl WireId {
    pub fn new(dataset: &Dataset, id: u64) -> Self {
        if dataset.get_options().archive_rows { Self::Text(format_archive_id(id)) } else { Self::Integer(id) }
    }
}

/// Reads either form of an id from a response, or the number from a binary history.
pub fn deserialize_id<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    if !deserializer.is_human_readable() {
        return u64::deserialize(deserializer);
    }
    match WireId::deserialize(deserializer)? {
        WireId::Integer(id) => Ok(id),
        WireId::Text(id) => parse_archive_id(&id)
            .ok_or_else(|| serde::de::Error::custom(format!("id {id:?} was not generated"))),
    }
}
