//! Artifact ids and object keys.

use xxhash_rust::xxh3::xxh3_64;

/// Identifies a set of immutable objects. The high 64 bits are the *epoch*: the head version that
/// commits a log object, or that registered the job which writes the artifact. The garbage
/// collector derives from the epoch whether an unreferenced artifact can still be committed.
pub type ArtifactId = u128;

/// Number of key prefixes that all namespaces and versions share. It is part of the stored format.
pub(crate) const PREFIX_COUNT: u64 = 32;
/// Follows the key of every artifact.
pub(crate) const ARTIFACT_KEY_END: &str = "20";
pub(crate) const HEAD_DIRECTORY: &str = "heads";
pub(crate) const HEAD_COPY_DIRECTORY: &str = "head-copies";
/// Sorts before every character of a namespace name, so that heads are listed in name order, and
/// keeps the names `.` and `..` from being path segments.
const HEAD_SUFFIX: &str = "!head";

/// Combines an epoch with a `nonce` that is unique within it.
pub fn make_artifact_id(epoch: u64, nonce: u64) -> ArtifactId {
    (u128::from(epoch) << 64) | u128::from(nonce)
}

/// Returns the epoch of `id`.
pub fn get_epoch(id: ArtifactId) -> u64 {
    (id >> 64) as u64
}

/// Returns the nonce of `id`.
pub fn get_nonce(id: ArtifactId) -> u64 {
    id as u64
}

/// Returns the key of one object of an artifact. The parts of an artifact rotate through all prefixes.
pub fn format_part_key(namespace: &str, id: ArtifactId, part: u32) -> String {
    let prefix = xxh3_64(&id.to_le_bytes()).wrapping_add(part.into()) % PREFIX_COUNT;
    format!("{prefix:02x}/n-{namespace}/{id:032x}-{part}")
}

/// Returns a glob pattern that matches the keys of all parts of an artifact.
pub(crate) fn format_artifact_pattern(namespace: &str, id: ArtifactId) -> String {
    format!("*/n-{namespace}/{id:032x}-*")
}

/// Returns the artifact of a key from [`format_part_key`].
pub fn parse_artifact_id(key: &str) -> Option<ArtifactId> {
    let (id, part) = key.rsplit_once('/')?.1.split_once('-')?;
    part.parse::<u32>().ok()?;
    ArtifactId::from_str_radix(id, 16).ok()
}

/// Returns the directory and the namespace of a key from [`format_part_key`].
pub(crate) fn parse_artifact_directory(key: &str) -> Option<(&str, &str)> {
    parse_artifact_id(key)?;
    let directory = key.rsplit_once('/')?.0;
    Some((directory, directory.split_once('/')?.1.strip_prefix("n-")?))
}

pub(crate) fn list_artifact_directories(namespace: &str) -> impl Iterator<Item = String> {
    (0..PREFIX_COUNT).map(move |prefix| format!("{prefix:02x}/n-{namespace}"))
}

/// Returns the key of the head of `namespace`.
pub fn format_head_key(namespace: &str) -> String {
    format!("{HEAD_DIRECTORY}/{namespace}{HEAD_SUFFIX}")
}

/// Returns the key of the head's copy. It sorts before the head, so a tool that copies a live bucket in key
/// order never produces a copy that is newer than its head.
pub fn format_head_copy_key(namespace: &str) -> String {
    format!("{HEAD_COPY_DIRECTORY}/{namespace}!copy")
}

/// Returns the namespace name if `key` is that of a head.
pub fn parse_head_key(key: &str) -> Option<&str> {
    key.strip_prefix(HEAD_DIRECTORY)?.strip_prefix('/')?.strip_suffix(HEAD_SUFFIX)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn parts_cover_every_directory_and_name_their_artifact() {
        let id = make_artifact_id(7, u64::MAX);
        let keys: Vec<_> = (0..32).map(|part| format_part_key("..", id, part)).collect();
        let directories: BTreeSet<_> =
            keys.iter().map(|key| key.rsplit_once('/').unwrap().0.into()).collect();
        assert_eq!(directories, list_artifact_directories("..").collect());
        assert!(keys.iter().all(|key| parse_artifact_id(key) == Some(id)));
        assert!(keys.iter().all(|key| key.as_str() < ARTIFACT_KEY_END));
        assert_eq!((get_epoch(id), get_nonce(id)), (7, u64::MAX));
    }

    #[test]
    fn head_keys_sort_in_name_order() {
        let names = [".", "a", "a-b", "a.b", "a0"];
        assert!(names.map(format_head_key).is_sorted());
        assert_eq!(parse_head_key(&format_head_key("a.b")), Some("a.b"));
    }
}
