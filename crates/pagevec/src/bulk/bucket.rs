//! Files in a bucket, named by URLs such as `s3://bucket/directory/file`.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Context;
use pagevec_storage::{Environment, ObjectEntry, Priority, Store};

use crate::cli::ConnectionArguments;

/// Returns the URL of the bucket and the key, or `None` if `location` is a local path.
pub fn split_bucket_url(location: &str) -> Option<(&str, &str)> {
    let (_, remainder) = location.split_once("://")?;
    let key = remainder.split_once('/').map_or("", |(_, key)| key);
    Some((location[..location.len() - key.len()].trim_end_matches('/'), key))
}

/// Writes nothing, so the bucket of an input may be read-only.
pub fn open_bucket(bucket_url: &str, connection: &ConnectionArguments) -> anyhow::Result<Store> {
    Ok(Store::open(&connection.create_store_config(bucket_url)?, Environment::system(1))?)
}

/// Lists the objects in `directory` and its subdirectories, in key order.
pub async fn list_directory(store: &Store, directory: &str) -> anyhow::Result<Vec<ObjectEntry>> {
    let directory = directory.trim_end_matches('/');
    let entries = store.list(directory, None, None, Priority::Background).await?;
    let parents: BTreeSet<&Path> =
        entries.iter().flat_map(|entry| Path::new(&entry.key).ancestors().skip(1)).collect();
    // The S3 console stores a directory as an empty object `name/`, which the client lists without the slash. EMR
    // stores it as `name_$folder$`.
    let is_marker = |key: &str| {
        key == directory
            || key.ends_with("_$folder$")
            || parents.contains(Path::new(key))
            || Path::new(key).extension().is_none()
    };
    Ok(entries.iter().filter(|entry| entry.size > 0 || !is_marker(&entry.key)).cloned().collect())
}

/// Finds the size and version of one object, by listing from just before its key.
pub async fn find_object(store: &Store, key: &str) -> anyhow::Result<ObjectEntry> {
    let directory = key.rsplit_once('/').map_or("", |(parent, _)| parent);
    let mut start_after = key.to_owned();
    let last_character = start_after.pop().context("the key is empty")?;
    if let Some(previous) = (' '..last_character).next_back().filter(|&previous| previous != '/') {
        start_after.extend([previous, char::MAX]);
    }
    let entries = store.list(directory, Some(&start_after), Some(100), Priority::Background).await?;
    let entry = entries.into_iter().find(|entry| entry.key == key);
    entry.context("there is no such object; the URL of a directory must end with a slash")
}
