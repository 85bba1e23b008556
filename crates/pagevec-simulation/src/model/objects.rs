//! The objects of the bucket, by key.

use std::collections::BTreeMap;

use bytes::Bytes;
use pagevec_catalog::{ArtifactId, format_part_key, parse_artifact_id};

pub type Objects = BTreeMap<String, Bytes>;

/// Returns the namespace and the artifact of a data object.
pub fn parse_part_key(key: &str) -> Option<(&str, ArtifactId)> {
    Some((key.split('/').nth(1)?.strip_prefix("n-")?, parse_artifact_id(key)?))
}

pub fn read_artifact<'a>(objects: &'a Objects, name: &str, id: ArtifactId) -> (String, &'a Bytes) {
    let key = format_part_key(name, id, 0);
    let bytes = objects.get(&key).unwrap_or_else(|| panic!("a new head references the missing object {key}"));
    (key, bytes)
}
