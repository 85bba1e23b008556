//! The keys of the record mirror, and the markers that record in the main bucket which mirrors may hold rows.

use futures::TryStreamExt;
use pagevec_storage::{Priority, RecordMirror, Store, StoreError};
use xxhash_rust::xxh3::xxh3_64;

use crate::{ArtifactId, parse_artifact_id};

const MARKER_DIRECTORY: &str = "cluster/mirrors";
/// No key of a main bucket begins like this, so the two can share a bucket and a prefix.
const DIRECTORY_PREFIX: &str = "records/n-";

/// One object of an artifact.
pub type PartId = (ArtifactId, u32);

/// Returns the key under which the mirror holds the records of one part of a run.
pub fn format_mirror_key(namespace: &str, (id, part): PartId) -> String {
    format!("{DIRECTORY_PREFIX}{namespace}/{id:032x}-{part}")
}

/// Returns the namespace and the part of a key from [`format_mirror_key`].
pub fn parse_mirror_key(key: &str) -> Option<(&str, PartId)> {
    let (namespace, name) = key.strip_prefix(DIRECTORY_PREFIX)?.split_once('/')?;
    let part_id = (parse_artifact_id(key)?, name.split_once('-')?.1.parse().ok()?);
    (format_mirror_key(namespace, part_id) == key).then_some((namespace, part_id))
}

/// Returns the id and the length of each part of `namespace` in `mirror`, in no particular order. Fails unless the
/// listing shows an object that is stored for that purpose, because a store can answer with an empty one.
pub async fn list_mirrored_parts(
    mirror: &RecordMirror,
    namespace: &str,
) -> Result<Vec<(PartId, u64)>, StoreError> {
    let store = &mirror.store;
    // No artifact has the epoch 0. A later listing finds the sentinel of an interrupted one as garbage.
    let sentinel_id = (ArtifactId::from(store.get_environment().draw_u64()), 0);
    let sentinel_key = format_mirror_key(namespace, sentinel_id);
    store.put_empty_objects(vec![sentinel_key.clone()], Priority::Background).await?;
    let directory = format!("{DIRECTORY_PREFIX}{namespace}");
    let mut pages = Box::pin(store.list_pages(directory.into(), None, None, Priority::Background));
    let mut parts = Vec::new();
    while let Some(page) = pages.try_next().await? {
        parts.extend(page.iter().filter_map(|entry| Some((parse_mirror_key(&entry.key)?.1, entry.size))));
    }
    store.delete(vec![sentinel_key]).await?;
    match parts.extract_if(.., |(part_id, _)| *part_id == sentinel_id).count() {
        0 => Err(StoreError::Unavailable {
            message: format!("a listing of namespace {namespace} in the record mirror omits a new object"),
        }),
        _ => Ok(parts),
    }
}

/// Stores the marker of the mirror of `store`, if it has one, which must precede every upload to it. Returns the keys
/// of the markers of all other mirrors.
pub async fn register_mirror(store: &Store) -> Result<Vec<String>, StoreError> {
    let entries = store.list(MARKER_DIRECTORY, None, None, Priority::Background).await?;
    let mut keys = Vec::from_iter(entries.into_iter().map(|entry| entry.key));
    if let Some(RecordMirror { location, .. }) = store.get_mirror().map(AsRef::as_ref) {
        let own_key = format!("{MARKER_DIRECTORY}/{:016x}", xxh3_64(location.as_bytes()));
        if keys.extract_if(.., |key| *key == own_key).count() == 0 {
            store.put(&own_key, location.clone().into(), Priority::Background).await?;
        }
    }
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_keys_of_parts_are_parsed() {
        let key = format_mirror_key("..", (7 << 64, 12));
        assert_eq!(parse_mirror_key(&key), Some(("..", (7 << 64, 12))));
        for other_key in ["records/n-a/7-12", "records/n-a/notes", &key.replace("records", "00")] {
            assert_eq!(parse_mirror_key(other_key), None, "{other_key}");
        }
    }
}
