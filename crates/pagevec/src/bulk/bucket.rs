//! Files in a bucket, named by URLs such as `s3://bucket/directory/file`.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::TryStreamExt;
use pagevec_storage::{Environment, ObjectEntry, Priority, Store, StoreError};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_128;

use super::transfer_window::TransferWindow;
use crate::cli::ConnectionArguments;

/// The longest range of one request, which a link of 2 Mbit/s completes within the timeout of the store client.
pub const MAX_RANGE_BYTES: u64 = 4 << 20;
/// About a quarter of that timeout.
const TARGET_READ_DURATION: Duration = Duration::from_secs(4);
const MAX_DOWNLOAD_COUNT: usize = 10;
/// The store client expects 16 Mbit/s for each request. This factor lowers that to 1 Mbit/s.
const SLOW_LINK_FACTOR: u64 = 16;

/// Returns the URL of the bucket and the key, or `None` if `location` is a local path. The key has no leading
/// slash and at most one trailing slash, so it is a prefix of the keys that the store lists for it.
pub fn split_bucket_url(location: &str) -> Option<(&str, &str)> {
    let (_, remainder) = location.split_once("://")?;
    let key = remainder.split_once('/').map_or("", |(_, key)| key);
    let bucket_url = location[..location.len() - key.len()].trim_end_matches('/');
    let key = key.trim_start_matches('/');
    Some((bucket_url, &key[..key.len().min(key.trim_end_matches('/').len() + 1)]))
}

/// The root of a bucket.
#[derive(Clone)]
pub struct Bucket {
    pub url: Arc<str>,
    pub store: Store,
    read_window: Arc<TransferWindow>,
    /// Whether a write has failed with the usual timeouts. From then on, each write holds the lock.
    has_slow_link: Arc<tokio::sync::Mutex<bool>>,
}

impl Bucket {
    /// Writes nothing, so the bucket of an input may be read-only.
    pub fn open(url: &str, connection: &ConnectionArguments) -> anyhow::Result<Self> {
        Ok(Self::new(url, Store::open(&connection.create_store_config(url)?, Environment::system(1))?))
    }

    fn new(url: &str, store: Store) -> Self {
        let read_window = Arc::new(TransferWindow::new(TARGET_READ_DURATION));
        Self { url: url.into(), store, read_window, has_slow_link: Arc::default() }
    }

    /// A file is one request, so a slow link needs longer timeouts, and one write at a time.
    pub async fn write_object(&self, key: &str, content: Bytes) -> Result<(), StoreError> {
        if !*self.has_slow_link.lock().await {
            match self.store.put(key, content.clone(), Priority::Background).await {
                Err(StoreError::Unavailable { .. }) => {}
                outcome => return outcome,
            }
        }
        let mut has_slow_link = self.has_slow_link.lock().await;
        *has_slow_link = true;
        self.store.put_over_slow_link(key, content, SLOW_LINK_FACTOR).await
    }

    /// Downloads `range` once, so the result can be damaged.
    pub async fn download_range(&self, key: &str, range: Range<u64>) -> Result<Bytes, StoreError> {
        let byte_count = range.end - range.start;
        self.read_window.run_request(byte_count, self.store.get_range(key, range, Priority::Background)).await
    }

    /// S3 has no checksum for a range, so it is downloaded until one content has arrived two times more than any other.
    pub async fn read_confirmed_range(&self, key: &str, range: Range<u64>) -> Result<Bytes, StoreError> {
        let mut counts = FxHashMap::<u128, usize>::default();
        for _ in 0..MAX_DOWNLOAD_COUNT {
            let bytes = self.download_range(key, range.clone()).await?;
            let digest = xxh3_128(&bytes);
            let count = counts.remove(&digest).unwrap_or(0) + 1;
            if count >= counts.values().max().unwrap_or(&0) + 2 {
                return Ok(bytes);
            }
            counts.insert(digest, count);
        }
        let message = format!("{MAX_DOWNLOAD_COUNT} downloads of the bytes {range:?} disagree");
        Err(StoreError::Corrupt { key: key.to_owned(), message })
    }
}

/// Lists the objects in `directory` and its subdirectories, in key order. Those whose relative path `is_ignored` may
/// change meanwhile.
pub async fn list_directory(
    store: &Store,
    directory: &str,
    is_ignored: fn(&str) -> bool,
) -> anyhow::Result<Vec<ObjectEntry>> {
    let directory = directory.trim_end_matches('/');
    let entries = list_confirmed_entries(store, directory, is_ignored).await?;
    let parents: BTreeSet<&Path> =
        entries.iter().flat_map(|entry| Path::new(&entry.key).ancestors().skip(1)).collect();
    // The S3 console stores a directory as an empty object `name/`, which the client lists without the slash. EMR
    // stores it as `name_$folder$`.
    let mut objects = Vec::new();
    for entry in &entries {
        let (key, path) = (&entry.key, Path::new(&entry.key));
        let is_marker = entry.size == 0
            && (key == directory
                || key.ends_with("_$folder$")
                || path.ends_with("_SUCCESS")
                || parents.contains(path)
                || is_directory(store, key).await?);
        if !is_marker {
            objects.push(entry.clone());
        }
    }
    Ok(objects)
}

/// Lists `directory` until two consecutive listings have the same keys. MinIO omits the
/// directories that it cannot open, without an error.
async fn list_confirmed_entries(
    store: &Store,
    directory: &str,
    is_ignored: fn(&str) -> bool,
) -> anyhow::Result<Vec<ObjectEntry>> {
    const MAX_LISTING_COUNT: usize = 5;
    let mut previous_keys = None;
    for _ in 0..MAX_LISTING_COUNT {
        let entries = store.list(directory, None, None, Priority::Background).await?;
        let compared_entries = entries.iter().filter(|entry| !is_ignored(&entry.key[directory.len()..]));
        let keys = Some(BTreeSet::from_iter(compared_entries.map(|entry| entry.key.clone())));
        if keys == previous_keys {
            return Ok(entries);
        }
        previous_keys = keys;
    }
    anyhow::bail!(
        "{MAX_LISTING_COUNT} consecutive listings disagree: files are being added or removed, or the store omits some"
    )
}

/// Passes each object in `directory` whose key starts with `key_prefix` to `visit_entry`, at least once, until that
/// breaks. It lists twice, because one listing can omit objects.
pub async fn visit_entries(
    bucket: &Bucket,
    directory: &str,
    key_prefix: Option<&str>,
    mut visit_entry: impl FnMut(&ObjectEntry) -> ControlFlow<()>,
) -> Result<(), StoreError> {
    let has_prefix = |entry: &&ObjectEntry| key_prefix.is_none_or(|prefix| entry.key.starts_with(prefix));
    for _ in 0..2 {
        let pages =
            bucket.store.list_pages(directory.into(), key_prefix.map(Into::into), None, Priority::Background);
        let mut pages = std::pin::pin!(pages);
        while let Some(entries) = pages.try_next().await? {
            if entries.iter().filter(has_prefix).try_for_each(&mut visit_entry).is_break() {
                return Ok(());
            }
            if entries.last().is_some_and(|entry| !has_prefix(&entry)) {
                break;
            }
        }
    }
    Ok(())
}

/// Distinguishes the marker `key/` from the empty object `key`. A read of `key` could not, because S3 denies the read
/// of an absent object if a policy restricts listings.
async fn is_directory(store: &Store, key: &str) -> Result<bool, StoreError> {
    Ok(!store.list(key, None, Some(1), Priority::Background).await?.is_empty())
}

/// Finds the size and version of one object. Only a second listing confirms its absence.
pub async fn find_object(store: &Store, key: &str) -> anyhow::Result<Option<ObjectEntry>> {
    match list_object(store, key).await? {
        None => list_object(store, key).await,
        entry => Ok(entry),
    }
}

/// Lists from just before `key`.
async fn list_object(store: &Store, key: &str) -> anyhow::Result<Option<ObjectEntry>> {
    let directory = key.rsplit_once('/').map_or("", |(parent, _)| parent);
    let mut start_after = key.to_owned();
    let last_character = start_after.pop().context("the key is empty")?;
    if let Some(previous) = (' '..last_character).next_back().filter(|&previous| previous != '/') {
        start_after.extend([previous, char::MAX]);
    }
    // The first entries normally suffice, but any number of keys can lie between `start_after` and `key`.
    for limit in [Some(100), None] {
        let pages =
            store.list_pages(directory.into(), Some(start_after.clone()), limit, Priority::Background);
        let mut pages = std::pin::pin!(pages);
        while let Some(entries) = pages.try_next().await? {
            if entries.iter().any(|entry| entry.key.as_str() >= key) {
                return Ok(entries.into_iter().find(|entry| entry.key == key));
            }
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_object_is_written_over_a_slow_link() {
        // 20 MB at 2 Mbit/s.
        let config =
            ThrottleConfig { wait_put_per_call: Duration::from_secs(80), ..ThrottleConfig::default() };
        let store =
            Store::new(Arc::new(ThrottledStore::new(InMemory::new(), config)), Environment::system(1));
        let bucket = Bucket::new("s3://backup", store);
        bucket.write_object("file", vec![0; 20_000_000].into()).await.unwrap();
        assert_eq!(find_object(&bucket.store, "file").await.unwrap().unwrap().size, 20_000_000);
    }
}
